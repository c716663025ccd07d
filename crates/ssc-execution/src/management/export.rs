//! Snapshots: the storage and the timers of a service at one instant, read in pages while the service runs.
//!
//! The first write to a key after the snapshot saves the earlier value, its *preimage*. A page is the current state
//! with the preimages laid over it. Preimages expire with the snapshot, so an abandoned export needs no cleanup.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use ssc_types::{
    Bytes, RejectionReason, ServiceName, SnapshotDescription, SnapshotPage, StateEntry, StateError, StateRead,
    StateWrite, Timestamp, codec,
};

use super::{CommandResult, SUCCESS, build_command_error, build_reply};
use crate::context::BlockContext;
use crate::cost::{DATA_BYTE_FUEL, STATE_ENTRY_FUEL};
use crate::keys::{
    Key, Table, build_storage_end, build_storage_prefix, decode_record, join_key, read_key_number, read_record,
    scan_records,
};
use crate::services::Service;
use crate::task::MethodTimer;

/// A snapshot lasts this long, and 1 ms longer per [`BYTES_PER_LIFETIME_MS`] of storage.
const MIN_LIFETIME_MS: u64 = 600_000;
const BYTES_PER_LIFETIME_MS: u64 = 1 << 10;
/// The preimages may exceed twice the storage by this much. Beyond that the snapshot is dropped, never a write.
const MIN_PREIMAGE_BYTES: u64 = 64 << 20;
/// The preimages of one transaction. A deletion costs the same fuel for any size, so fuel does not bound them.
const MAX_TRANSACTION_PREIMAGE_BYTES: u64 = 32 << 20;
/// A page ends with the entry that reaches this size. With the largest entry it still fits a request.
const PAGE_BYTES: usize = 768 << 10;
/// What an entry counts beside its key and value, against both limits.
const ENTRY_OVERHEAD_BYTES: usize = 64;

#[derive(Debug, Serialize, Deserialize)]
struct Snapshot {
    expiry: Timestamp,
    /// How many more bytes of preimages it may save.
    free_bytes: u64,
}

/// Entries of the state tree. `None` is a key that was absent at the time of the snapshot.
type Entries = BTreeMap<Key, Option<Bytes>>;

fn measure_entry(key: &[u8], value: Option<&Bytes>) -> usize {
    key.len() + value.map_or(0, Bytes::len) + ENTRY_OVERHEAD_BYTES
}

fn build_preimage_key(snapshot_id: u64, key: &[u8]) -> Key {
    join_key(&Table::Preimage.build_key(&[snapshot_id]), key)
}

impl BlockContext<'_> {
    pub(super) fn start_export(&mut self, name: &ServiceName, allows_suspended: bool) -> CommandResult {
        let mut service = self.require_service(name)?;
        let has_suspended_invocations = self.state.invocations.get_suspended_bytes(service.id) > 0;
        if has_suspended_invocations && !allows_suspended {
            let message = format!(
                "service {name} has suspended invocations; pause it until they end, or allow the export without them"
            );
            return Err(build_command_error(RejectionReason::Conflict, message));
        }
        service.snapshot_id = self.state.counters.allocate_sequence();
        self.state.services.set_service(name, Some(service));
        let expiry = self.time.add_ms(MIN_LIFETIME_MS + service.storage_bytes / BYTES_PER_LIFETIME_MS);
        let snapshot = Snapshot { expiry, free_bytes: 2 * service.storage_bytes + MIN_PREIMAGE_BYTES };
        self.tree.put_expiring(&Table::Snapshot.build_key(&[service.snapshot_id]), codec::encode(&snapshot), expiry);
        Ok(build_reply(&SnapshotDescription {
            id: service.snapshot_id,
            time: self.time,
            module: self.read_module_digest(service.module_id)?,
            formats: self.read_metadata(&service)?.formats,
            has_suspended_invocations,
        }))
    }

    pub(super) fn finish_export(&mut self, name: &ServiceName, id: u64) -> CommandResult {
        let service = self.require_service(name)?;
        if service.snapshot_id == id {
            self.state.services.set_service(name, Some(Service { snapshot_id: 0, ..service }));
        }
        Ok(SUCCESS)
    }

    /// Must precede a write to `keys` of the state tree while `service` has a snapshot. It may end that snapshot.
    #[cold]
    pub fn save_preimages(&mut self, service: &mut Service, keys: impl Iterator<Item = Key>) -> Result<(), StateError> {
        let snapshot_key = Table::Snapshot.build_key(&[service.snapshot_id]);
        let Some(mut snapshot) = read_record::<Snapshot>(self.tree, &snapshot_key)? else {
            service.snapshot_id = 0;
            return Ok(());
        };
        let min_free_bytes = snapshot.free_bytes.saturating_sub(MAX_TRANSACTION_PREIMAGE_BYTES);
        for key in keys {
            self.charge_fuel(STATE_ENTRY_FUEL);
            let preimage_key = build_preimage_key(service.snapshot_id, &key);
            if self.tree.get(&preimage_key)?.is_some() {
                continue;
            }
            let value = self.tree.get(&key)?;
            let bytes = measure_entry(&key, value.as_ref()) as u64;
            self.charge_fuel(bytes * DATA_BYTE_FUEL);
            let Some(free_bytes) = snapshot.free_bytes.checked_sub(bytes).filter(|bytes| *bytes >= min_free_bytes)
            else {
                service.snapshot_id = 0;
                return Ok(());
            };
            snapshot.free_bytes = free_bytes;
            self.tree.put_expiring(&preimage_key, codec::encode(&value), snapshot.expiry);
        }
        self.tree.put_expiring(&snapshot_key, codec::encode(&snapshot), snapshot.expiry);
        Ok(())
    }

    /// Returns the page that starts at `cursor`, a key of the state tree, and the number of entries that it visited.
    pub(super) fn read_snapshot(
        &mut self,
        name: &ServiceName,
        id: u64,
        cursor: &[u8],
    ) -> CommandResult<(SnapshotPage, usize)> {
        let service = self.require_service(name)?;
        if service.snapshot_id != id || self.tree.get(&Table::Snapshot.build_key(&[id]))?.is_none() {
            let message = format!("snapshot {id} of {name} has expired, was outgrown by writes or was replaced");
            return Err(build_command_error(RejectionReason::Conflict, message));
        }
        let storage_prefix = build_storage_prefix(service.id);
        let timer_end = Table::MethodTimer.build_key(&[service.id + 1]);
        let is_in_timers = cursor < &timer_end[..];
        let (start, end) = match is_in_timers {
            true => (Table::MethodTimer.build_key(&[service.id]), timer_end),
            false => (storage_prefix.clone(), build_storage_end(service.id)),
        };
        let (merged, next_key) = self.read_merged(id, cursor.clamp(&start[..], &end[..]), &end)?;
        let visited_count = merged.len();
        let mut entries = Vec::new();
        for (key, value) in merged {
            let Some(value) = value else { continue };
            if !is_in_timers {
                entries.push(StateEntry::Value { key: Bytes::copy_from_slice(&key[storage_prefix.len()..]), value });
            } else if read_key_number(&key, 2) < id {
                // The snapshot ID and the sequence numbers of timers come from one counter.
                let MethodTimer { method, argument } = decode_record(&key, &value)?;
                entries.push(StateEntry::Timer { due_time: Timestamp(read_key_number(&key, 1)), method, argument });
            }
        }
        let next = next_key.or(is_in_timers.then_some(storage_prefix)).map(|key| Bytes::copy_from_slice(&key));
        Ok((SnapshotPage { entries: codec::encode(&entries), next }, visited_count))
    }

    /// Returns the first entries of a key range at the time of the snapshot, and the key after them if it has more.
    fn read_merged(&self, snapshot_id: u64, start: &[u8], end: &[u8]) -> Result<(Entries, Option<Key>), StateError> {
        let (mut entries, mut next_key) = (Entries::new(), None);
        let mut scan_page = |prefix: &[u8], end: &[u8], next_key: &mut Option<Key>| {
            let mut bytes = 0;
            scan_records(self.tree, &join_key(prefix, start), &join_key(prefix, end), |full_key, value| {
                let key = Key::from_slice(&full_key[prefix.len()..]);
                if bytes >= PAGE_BYTES {
                    *next_key = Some(key);
                    return Ok(false);
                }
                let value = if prefix.is_empty() {
                    Some(Bytes::copy_from_slice(value))
                } else {
                    decode_record(full_key, value)?
                };
                bytes += measure_entry(&key, value.as_ref());
                entries.insert(key, value);
                Ok(true)
            })
        };
        scan_page(&[], end, &mut next_key)?;
        let scanned_end = next_key.clone().unwrap_or_else(|| Key::from_slice(end));
        scan_page(&Table::Preimage.build_key(&[snapshot_id]), &scanned_end, &mut next_key)?;
        let mut bytes = 0;
        let first_excess = entries.iter().find(|(key, value)| {
            let is_full = bytes >= PAGE_BYTES;
            bytes += measure_entry(key, value.as_ref());
            is_full
        });
        let next_key = first_excess.map(|(key, _)| key.clone()).into_iter().chain(next_key).min();
        if let Some(next_key) = &next_key {
            entries.split_off(next_key);
        }
        Ok((entries, next_key))
    }
}
