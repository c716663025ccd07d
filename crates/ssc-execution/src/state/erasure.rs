//! The records of a pending erasure: range tombstones, and a purge of events.
//!
//! They are entries of the service's own storage, after [`RESERVED_PREFIX`], which is longer than any key of a guest. So
//! transactions, snapshots, moves, backups and deletions carry them like rows. A move first erases the earlier ones.
//!
//! **Invariants:** the tombstones of one *level* are disjoint, and none ends within another. They may be empty. A range deletion uses a
//! further level instead of rewriting very many. A stored row within a tombstone of any level is *dead*: no reader returns it, and it only waits for
//! its deletion. Without [`Service::is_erasing`](super::services::Service::is_erasing), a service has none of these records.

use ssc_runtime::MAX_KEY_BYTES;
use ssc_types::{Bytes, EventIndex, StateError, StateRead};

use crate::state::keys::{Key, build_storage_key, build_storage_prefix, join_key, scan_records};

/// Follows each key of a guest, and no bound of its scans follows it.
pub const RESERVED_PREFIX: [u8; MAX_KEY_BYTES + 1] = [0xff; _];

/// Each level adds a search to every access, for no fuel of the guest.
pub const LEVEL_COUNT: u8 = 2;

/// The value of [`build_purge_key`]: the events that are purged, and may still be stored.
pub type PurgedEvents = std::ops::Range<EventIndex>;

/// Returns the storage key of the [`PurgedEvents`], which follows the tombstones of level 0.
pub fn build_purge_key() -> Key {
    join_key(&RESERVED_PREFIX, &[1])
}

/// The keys with `start <= key < end`. Its entry has `end` in the key, and `start` as the value.
#[derive(Clone, Debug)]
pub struct RangeTombstone {
    pub start: Bytes,
    pub end: Bytes,
}

impl RangeTombstone {
    /// Returns the storage key of the tombstone of `level` that ends at `end`.
    pub fn build_key(level: u8, end: &[u8]) -> Key {
        join_key(&join_key(&RESERVED_PREFIX, &[2 * level]), end)
    }

    /// Returns the storage key that follows the tombstones of `level`.
    pub fn build_end_key(level: u8) -> Key {
        join_key(&RESERVED_PREFIX, &[2 * level + 1])
    }

    /// Returns the storage keys of the tombstones above level 0, which few services ever have.
    pub fn build_upper_key_range() -> std::ops::Range<Key> {
        Self::build_key(1, &[])..Self::build_end_key(LEVEL_COUNT - 1)
    }

    /// Returns the storage key that precedes exactly the tombstones of `level` that end after `key`.
    pub fn build_search_key(level: u8, key: &[u8]) -> Key {
        join_key(&Self::build_key(level, key), &[0])
    }

    pub fn decode_level(storage_key: &[u8]) -> u8 {
        storage_key[RESERVED_PREFIX.len()] / 2
    }

    pub fn decode(storage_key: &[u8], value: &[u8]) -> Self {
        let [start, end] = [value, &storage_key[RESERVED_PREFIX.len() + 1..]].map(Bytes::copy_from_slice);
        Self { start, end }
    }
}

/// Returns a tombstone that contains `tree_key`, a storage key of the service `service_id` as it is in the state tree.
pub fn find_stored_tombstone(
    state: &impl StateRead,
    service_id: u64,
    tree_key: &[u8],
) -> Result<Option<RangeTombstone>, StateError> {
    let prefix_length = build_storage_prefix(service_id).len();
    let (key, mut tombstone) = (&tree_key[prefix_length..], None);
    for level in (0..LEVEL_COUNT).rev() {
        let [start, end] = [RangeTombstone::build_search_key(level, key), RangeTombstone::build_end_key(level)];
        scan_records(
            state,
            &build_storage_key(service_id, &start),
            &build_storage_key(service_id, &end),
            |next_key, value| {
                tombstone =
                    Some(RangeTombstone::decode(&next_key[prefix_length..], value)).filter(|next| next.start <= key);
                Ok(false)
            },
        )?;
        if tombstone.is_some() {
            break;
        }
    }
    Ok(tombstone)
}

/// Returns whether the service has a row that is not dead from `start` to `end`, which are keys of the state tree.
pub fn has_live_row(state: &impl StateRead, service_id: u64, (mut start, end): (Key, Key)) -> Result<bool, StateError> {
    while start < end {
        let mut first_key = None;
        scan_records(state, &start, &end, |key, _| {
            first_key = Some(Key::from_slice(key));
            Ok(false)
        })?;
        let Some(key) = first_key else { break };
        let Some(tombstone) = find_stored_tombstone(state, service_id, &key)? else { return Ok(true) };
        start = build_storage_key(service_id, &tombstone.end);
    }
    Ok(false)
}
