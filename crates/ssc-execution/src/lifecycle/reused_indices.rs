//! The event indices that a name has used more than once, because of a deletion, an import or a restore.
//!
//! **Invariant:** if a subscriber can have got a start index from an earlier service of a name, and the current service has
//! other events below that index, then the [`AmbiguousIndices`] of the name contain it. A subscription with such an index
//! and no service ID gets a gap.
//!
//! A record belongs to the hash of a name. It outlives its service, never expires, and moves with the name.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use ssc_store::StateTree;
use ssc_types::{Event, EventIndex, HashRanges, ServiceName, StateError, StateWrite};

use crate::block::context::BlockContext;
use crate::moves::build_prefix_end;
use crate::requests::idempotency::open_key_store;
use crate::resources::cost::STATE_ENTRY_FUEL;
use crate::state::keys::{Key, Table, build_record_error, decode_record, read_key_number, read_record, scan_records};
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

/// Returns the next event index of each service that has events, by the hash of its name and its ID.
pub fn list_next_event_indices(tree: &StateTree) -> Result<BTreeMap<(u64, u64), EventIndex>, StateError> {
    let mut next_indices = BTreeMap::new();
    scan_records(tree, &Table::Service.build_key(&[]), &Table::Service.get_end_key(), |key, value| {
        let name = String::from_utf8_lossy(&key[1..]).parse::<ServiceName>();
        let name_hash = name.map_err(|error| build_record_error(key, error))?.compute_hash();
        let Service { id, events, .. } = decode_record(key, value)?;
        next_indices.extend((events.next_index > 0).then_some(((name_hash, id), events.next_index)));
        Ok(true)
    })?;
    Ok(next_indices)
}

/// Records the `cut_indices` of the backup of a cluster that was not itself restored, for the services that `tree` still has
/// after the blocks of the restore. A later restore changes nothing, because no `first_reused_index` exceeds the next index
/// of its service.
pub fn record_first_restore(
    tree: &mut StateTree,
    cut_indices: &BTreeMap<(u64, u64), EventIndex>,
) -> Result<(), StateError> {
    for service @ (name_hash, _) in list_next_event_indices(tree)?.into_keys() {
        let Some(&next_index) = cut_indices.get(&service) else { continue };
        let key = build_record_key(name_hash);
        let indices = AmbiguousIndices::for_copy(next_index).compute_union(read_record(tree, &key)?);
        tree.put_record(&key, &indices, false);
    }
    Ok(())
}

impl BlockContext<'_> {
    /// In a restored cluster, any name may have had a service with any number of events after the backup.
    fn read_ambiguous_indices(&self, name: &ServiceName) -> Result<Option<AmbiguousIndices>, StateError> {
        let record: Option<AmbiguousIndices> = read_record(self.tree, &build_record_key(name.compute_hash()))?;
        Ok(match self.registry.restored_from {
            Some(_) => Some(AmbiguousIndices::for_copy(record.map_or(0, |record| record.first_reused_index))),
            None => record,
        })
    }

    pub fn write_ambiguous_indices(&mut self, name: &ServiceName, indices: AmbiguousIndices) {
        let key = build_record_key(name.compute_hash());
        match self.registry.restored_from {
            Some(_) if indices.first_reused_index == 0 => self.tree.delete(&key),
            _ => self.tree.put_record(&key, &indices, false),
        }
    }

    /// Returns whether `start_index` can refer to the events of an earlier service of `name`.
    pub fn is_index_ambiguous(&self, name: &ServiceName, start_index: EventIndex) -> Result<bool, StateError> {
        if self.registry.protocol_version < FIRST_RECORDING_VERSION {
            return Ok(start_index > 0);
        }
        Ok(self.read_ambiguous_indices(name)?.is_some_and(|indices| {
            indices.first_reused_index < start_index && start_index <= indices.earlier_end_index
        }))
    }

    /// Records that a later service of `name` reuses all indices of the deleted `service`, if a subscriber can know one.
    pub fn record_deleted_indices(&mut self, name: &ServiceName, service: &Service) -> Result<(), StateError> {
        let previous = self.read_ambiguous_indices(name)?;
        if previous.is_some() || (service.events.has_been_subscribed && service.events.next_index > 0) {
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
        let mut first_reused_index = imported.events.next_index;
        if let Some(replaced) = self.state.services.find_service(self.tree, name)?
            && let Some(index) = first_reused_index.min(replaced.events.next_index).checked_sub(1)
        {
            // An event has the time of its block, so an equal one shows that two services of one name have one history up to it.
            let provenance = open_key_store(self).find_provenance(imported.id)?;
            let has_same_name = provenance.is_some_and(|provenance| provenance.source == *name);
            let read_event = |service| read_record::<Event>(self.tree, &self.build_event_key(service, index));
            let event = read_event(imported)?;
            if !has_same_name || event.is_none() || event != read_event(&replaced)? {
                first_reused_index = 0;
            }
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
