//! Finds the service to which a key of the state tree belongs, for diagnostics.

use ssc_types::{ServiceName, StateError, StateRead};

use crate::state::keys::{Table, build_storage_prefix, decode_record, scan_records};
use crate::state::services::Service;

/// The meaning of a key of the state tree.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KeyOwner {
    /// The record that holds the module and the storage size of a service.
    ServiceRecord(ServiceName),
    /// An entry in the storage of a service, with the key that the service uses.
    Storage(ServiceName, Vec<u8>),
    /// Any other key. Its first byte names its table.
    System,
}

/// Returns the owner of `key`. For a storage key, the cost is linear in the number of services.
pub fn find_key_owner(state: &impl StateRead, key: &[u8]) -> Result<KeyOwner, StateError> {
    let parse_name = |key: &[u8]| str::from_utf8(&key[1..]).ok()?.parse().ok();
    let mut owner = None;
    if key.first() == Some(&(Table::Service as u8)) {
        owner = parse_name(key).map(KeyOwner::ServiceRecord);
    } else if is_storage_key(key) {
        scan_records(state, &Table::Service.build_key(&[]), &Table::Service.get_end_key(), |name_key, value| {
            let prefix = build_storage_prefix(decode_record::<Service>(name_key, value)?.id);
            owner = key
                .strip_prefix(&prefix[..])
                .and_then(|key| Some(KeyOwner::Storage(parse_name(name_key)?, key.into())));
            Ok(owner.is_none())
        })?;
    }
    Ok(owner.unwrap_or(KeyOwner::System))
}

/// Returns whether `key` is that of a storage entry of a service.
pub fn is_storage_key(key: &[u8]) -> bool {
    key.first() == Some(&(Table::Storage as u8))
}
