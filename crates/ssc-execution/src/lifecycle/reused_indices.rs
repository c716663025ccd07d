//! The event indices that a name has used more than once, because of a deletion, an import or a restore.
//!
//! **Invariant:** if a subscriber can have got a start index from an earlier service of a name, and the current service has
//! other events below that index, then the [`AmbiguousIndices`] of the name contain it. A subscription with such an index
//! and no service ID gets a gap.
//!
//! A [record](records) belongs to the hash of a name. It outlives its service, never expires, and moves with the name. A cluster that lacks
//! the records of some earlier services needs none, because all its indices above 0 are ambiguous.

mod records;

use records::{IndexRecords, read_indices};
use serde::{Deserialize, Serialize};
use ssc_store::StateTree;
use ssc_types::{Event, EventIndex, HashRanges, ServiceName, StateError};

use crate::block::context::BlockContext;
use crate::requests::idempotency::open_key_store;
use crate::resources::cost::STATE_ENTRY_FUEL;
use crate::state::keys::read_record;
use crate::state::services::Service;

/// In a cluster that an earlier protocol version created, any name may have had a deletion or an import without a record.
/// Migrations and restores keep that version in the registry.
const FIRST_RECORDING_VERSION: u32 = 3;
/// A group keeps the records of at most this many single names, and of one per this many bytes of `group_storage_bytes`.
const MAX_RECORD_COUNT: u64 = 1 << 20;
const STORAGE_BYTES_PER_RECORD: u64 = 1 << 10;

/// The start indices above `first_reused_index`, up to and including `earlier_end_index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AmbiguousIndices {
    first_reused_index: EventIndex,
    /// The highest next index of the earlier services, or `EventIndex::MAX` if it is unknown.
    earlier_end_index: EventIndex,
}

impl AmbiguousIndices {
    /// Returns the indices of a copy with `next_index`, whose original may have emitted any number of further events.
    fn for_copy(next_index: EventIndex) -> Self {
        Self { first_reused_index: next_index, earlier_end_index: EventIndex::MAX }
    }

    fn compute_union(self, other: Option<Self>) -> Self {
        other.map_or(self, |other| Self {
            first_reused_index: self.first_reused_index.min(other.first_reused_index),
            earlier_end_index: self.earlier_end_index.max(other.earlier_end_index),
        })
    }
}

impl BlockContext<'_> {
    /// In a restored cluster, any name may have had further services after the backup.
    fn has_complete_index_records(&self) -> bool {
        self.registry.restored_from.is_none() && self.registry.protocol_version >= FIRST_RECORDING_VERSION
    }

    fn read_ambiguous_indices(&self, name: &ServiceName) -> Result<Option<AmbiguousIndices>, StateError> {
        read_indices(self.tree, name.compute_hash())
    }

    fn open_index_records(&mut self) -> IndexRecords<'_, StateTree> {
        let max_count = MAX_RECORD_COUNT.min(self.limits.group_storage_bytes / STORAGE_BYTES_PER_RECORD);
        IndexRecords { state: self.tree, max_count }
    }

    pub fn write_ambiguous_indices(&mut self, name: &ServiceName, indices: AmbiguousIndices) -> Result<(), StateError> {
        if self.has_complete_index_records() {
            let merged_count = self.open_index_records().write_record(name.compute_hash(), indices)?;
            self.charge_fuel(merged_count * STATE_ENTRY_FUEL);
        }
        Ok(())
    }

    /// Returns whether `start_index` can refer to the events of an earlier service of `name`.
    pub fn is_index_ambiguous(&self, name: &ServiceName, start_index: EventIndex) -> Result<bool, StateError> {
        if !self.has_complete_index_records() {
            return Ok(start_index > 0);
        }
        Ok(self.read_ambiguous_indices(name)?.is_some_and(|indices| {
            indices.first_reused_index < start_index && start_index <= indices.earlier_end_index
        }))
    }

    /// Records that a later service of `name` reuses all indices of the deleted `service`. Any reply can have revealed one.
    pub fn record_deleted_indices(&mut self, name: &ServiceName, service: &Service) -> Result<(), StateError> {
        let previous = self.read_ambiguous_indices(name)?;
        if previous.is_some() || service.events.next_index > 0 {
            let deleted = AmbiguousIndices { first_reused_index: 0, earlier_end_index: service.events.next_index };
            self.write_ambiguous_indices(name, deleted.compute_union(previous))?;
        }
        Ok(())
    }

    /// Returns the indices of `name` once the staged service `imported` has taken it. It must precede the deletion of a
    /// service that the import replaces.
    pub fn compute_imported_indices(
        &mut self,
        name: &ServiceName,
        imported: &Service,
    ) -> Result<AmbiguousIndices, StateError> {
        let provenance = open_key_store(self).find_provenance(imported.id)?;
        let has_same_name = provenance.is_some_and(|provenance| provenance.source == *name);
        // Any export may come from another cluster, whose records of this name do not travel with it.
        let mut first_reused_index = 0;
        if let Some(replaced) = self.state.services.find_service(self.tree, name)?
            && let Some(index) = imported.events.next_index.min(replaced.events.next_index).checked_sub(1)
        {
            // An event has the time of its block, so an equal one shows that two services of one name have one history up to it.
            let read_event = |service| read_record::<Event>(self.tree, &self.build_event_key(service, index));
            let event = read_event(imported)?;
            let has_same_history = has_same_name && event.is_some() && event == read_event(&replaced)?;
            first_reused_index = if has_same_history { imported.events.next_index } else { 0 };
        }
        Ok(AmbiguousIndices::for_copy(first_reused_index).compute_union(self.read_ambiguous_indices(name)?))
    }

    /// Returns the records of `names`, which leave this group, and deletes those that no other name needs.
    pub fn take_ambiguous_indices(&mut self, names: &HashRanges) -> Result<Vec<(u64, AmbiguousIndices)>, StateError> {
        let records = self.open_index_records().take_records(names)?;
        self.charge_fuel(records.len() as u64 * STATE_ENTRY_FUEL);
        Ok(records)
    }

    /// Stores those `records` of a handoff that belong to its `names`.
    pub fn install_ambiguous_indices(
        &mut self,
        names: &HashRanges,
        records: &[(u64, AmbiguousIndices)],
    ) -> Result<(), StateError> {
        let merged_count = self.open_index_records().install_records(names, records)?;
        self.charge_fuel((records.len() as u64 + merged_count) * STATE_ENTRY_FUEL);
        Ok(())
    }
}
