//! The protocol version of a state, and the record that ends it.

use serde::{Deserialize, Serialize};
use ssc_store::StateTree;
use ssc_types::{Member, PROTOCOL_VERSION, PublicKey, StateError, StateRead, StateWrite, codec};

use crate::state::keys::{Key, Table, build_record_error, read_record};

/// Returns the protocol version that this process executes.
pub fn get_build_version() -> u32 {
    #[cfg(feature = "test-release")]
    if std::env::var_os("SSC_TEST_RELEASE").is_some() {
        return PROTOCOL_VERSION + 1;
    }
    PROTOCOL_VERSION
}

/// Returns the rest of the record of the counters, which starts with the protocol version, if that is `expected`.
pub fn strip_version<'a>(key: &[u8], value: &'a [u8], expected: u32) -> Result<&'a [u8], StateError> {
    match postcard::take_from_bytes::<u32>(value).map_err(|error| build_record_error(key, error))? {
        (version, content) if version == expected => Ok(content),
        (version, _) => Err(StateError::Io(format!("it has protocol version {version}; expected version {expected}"))),
    }
}

/// Gives the state of the version before `version` that number, and lets its blocks execute again.
pub fn start_version(tree: &mut StateTree, version: u32) -> Result<(), StateError> {
    let key = Table::Counters.build_key(&[]);
    if let Some(value) = tree.get(&key)? {
        tree.put(&key, [&codec::encode(&version), strip_version(&key, &value, version - 1)?].concat().into());
    }
    tree.delete(&FrozenState::build_key());
    Ok(())
}

/// Marks the last state of a protocol version, and holds the content of its handover.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FrozenState {
    /// The group key of the next epoch.
    pub key: PublicKey,
    /// The members of the next epoch.
    pub members: Vec<Member>,
}

impl FrozenState {
    pub fn build_key() -> Key {
        Table::KeyGeneration.build_key(&[2])
    }

    pub fn load(tree: &StateTree) -> Result<Option<Self>, StateError> {
        read_record(tree, &Self::build_key())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn state_of_another_version_is_refused_by_name_whatever_its_layout() {
        assert_eq!(
            strip_version(&[], &[5, 0xff], 4).unwrap_err().to_string(),
            "cannot read the state: it has protocol version 5; expected version 4"
        );
    }
}
