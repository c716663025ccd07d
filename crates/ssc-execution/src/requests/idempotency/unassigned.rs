//! The completed keys of protocol version 1, which did not record their service. They are stored in the group.
//!
//! A service whose provenance has `unassigned_key_time` looks its keys up there too, and any name gets that provenance by
//! the import of an old export. So every move carries all unassigned keys of its source. A key digest covers the service
//! name, so the keys of other services match nothing.

use ssc_types::{Bytes, ServiceName, StateError, StateWrite, Timestamp, codec};

use super::{GROUP_ID, KeyStore, Section};
use crate::state::keys::{Key, read_record};

fn build_cursor_key(move_id: u64) -> Key {
    Section::UnassignedKeyCursors.build_key(GROUP_ID, &move_id.to_be_bytes())
}

impl KeyStore<'_> {
    /// Returns the range of the state tree that holds the unassigned keys.
    pub fn build_unassigned_key_range() -> std::ops::Range<Key> {
        Section::UnassignedKeys.build_key(GROUP_ID, &[])..Section::PacedBytes.build_key(GROUP_ID, &[])
    }

    /// Returns the expiry of the last unassigned key, unless all have expired.
    pub(super) fn find_unassigned_key_expiry(&self) -> Result<Option<Timestamp>, StateError> {
        read_record(self.tree, &Section::UnassignedKeyExpiry.build_key(GROUP_ID, &[]))
    }

    /// Returns whether keys of the service may be outside its key range.
    pub fn has_unassigned_keys(&self, name: &ServiceName, service_id: u64) -> Result<bool, StateError> {
        Ok(self.find_unassigned_key_expiry()?.is_some()
            && self.read_provenance(name, service_id)?.unassigned_key_time.is_some())
    }

    /// Stores an entry of [`Self::build_unassigned_key_range`] that another group has sent.
    pub fn store_unassigned_key(&mut self, key: &[u8], value: Bytes, lifetime_ms: u64) -> Result<(), StateError> {
        let expiry = self.time.add_ms(lifetime_ms);
        self.tree.put_expiring(key, value, expiry);
        if self.find_unassigned_key_expiry()? < Some(expiry) {
            self.tree.put_expiring(
                &Section::UnassignedKeyExpiry.build_key(GROUP_ID, &[]),
                codec::encode(&expiry),
                expiry,
            );
        }
        Ok(())
    }

    /// Returns the key from which move `move_id` has not sent the unassigned keys, or `None` if none remains.
    pub fn find_unassigned_key_cursor(&self, move_id: u64) -> Result<Option<Key>, StateError> {
        if self.find_unassigned_key_expiry()?.is_none() {
            return Ok(None);
        }
        let cursor = read_record(self.tree, &build_cursor_key(move_id))?;
        Ok(cursor.unwrap_or_else(|| Some(Self::build_unassigned_key_range().start)))
    }

    /// Sets the result of [`Self::find_unassigned_key_cursor`].
    pub fn write_unassigned_key_cursor(&mut self, move_id: u64, cursor: Option<Key>) -> Result<(), StateError> {
        if let Some(expiry) = self.find_unassigned_key_expiry()? {
            self.tree.put_expiring(&build_cursor_key(move_id), codec::encode(&cursor), expiry);
        }
        Ok(())
    }
}
