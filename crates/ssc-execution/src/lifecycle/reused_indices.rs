//! The event indices that a name has used more than once, because of a deletion, an import or a restore.
//!
//! **Invariant:** if a subscriber can have got a start index from an earlier service of a name, and the current service has
//! other events below that index, then the [`AmbiguousIndices`] of the name contain it. A subscription with such an index
//! and no service ID gets a gap.
//!
//! A record belongs to the hash of a name. It outlives its service, never expires, and moves with the name. A cluster that lacks
//! the records of some earlier services needs none, because all its indices above 0 are ambiguous.

use serde::{Deserialize, Serialize};
use ssc_types::{Event, EventIndex, HashRanges, ServiceName, StateError, StateWrite};

use crate::block::context::BlockContext;
use crate::moves::build_prefix_end;
use crate::requests::idempotency::open_key_store;
use crate::resources::cost::STATE_ENTRY_FUEL;
use crate::state::keys::{Key, Table, decode_record, read_key_number, read_record, scan_records};
use crate::state::services::Service;

/// In a cluster that an earlier protocol version created, any name may have had a deletion or an import without a record.
/// Migrations and restores keep that version in the registry.
const FIRST_RECORDING_VERSION: u32 = 3;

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

fn build_record_key(name_hash: u64) -> Key {
    Table::AmbiguousIndices.build_key(&[name_hash])
}

impl BlockContext<'_> {
    /// In a restored cluster, any name may have had further services after the backup.
    fn has_complete_index_records(&self) -> bool {
        self.registry.restored_from.is_none() && self.registry.protocol_version >= FIRST_RECORDING_VERSION
    }

    fn read_ambiguous_indices(&self, name: &ServiceName) -> Result<Option<AmbiguousIndices>, StateError> {
        read_record(self.tree, &build_record_key(name.compute_hash()))
    }

    pub fn write_ambiguous_indices(&mut self, name: &ServiceName, indices: AmbiguousIndices) {
        if self.has_complete_index_records() {
            self.tree.put_record(&build_record_key(name.compute_hash()), &indices, false);
        }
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
            self.write_ambiguous_indices(name, deleted.compute_union(previous));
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

    /// Deletes and returns the records of `names`, which leave this group.
    pub fn take_ambiguous_indices(&mut self, names: &HashRanges) -> Result<Vec<(u64, AmbiguousIndices)>, StateError> {
        let mut records = Vec::new();
        for range in names.get_ranges() {
            let end = build_prefix_end(&build_record_key(range.last));
            scan_records(self.tree, &build_record_key(range.first), &end, |key, value| {
                records.push((read_key_number(key, 0), decode_record(key, value)?));
                Ok(true)
            })?;
        }
        self.charge_fuel(records.len() as u64 * STATE_ENTRY_FUEL);
        records.iter().for_each(|(name_hash, _)| self.tree.delete(&build_record_key(*name_hash)));
        Ok(records)
    }

    /// Stores those `records` of a handoff that belong to its `names`.
    pub fn install_ambiguous_indices(&mut self, names: &HashRanges, records: &[(u64, AmbiguousIndices)]) {
        self.charge_fuel(records.len() as u64 * STATE_ENTRY_FUEL);
        for (name_hash, indices) in records.iter().filter(|(name_hash, _)| names.contains_hash(*name_hash)) {
            self.tree.put_record(&build_record_key(*name_hash), indices, false);
        }
    }
}
