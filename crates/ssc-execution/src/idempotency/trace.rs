//! The storage keys that a transaction accesses after it has called `get_device`.

use std::collections::{BTreeMap, BTreeSet};

use ssc_types::{Caller, PublicKey};

/// Returns the offset of the device of `caller` in `key`.
pub(super) fn find_device_offset(caller: &Caller, key: &[u8]) -> Option<usize> {
    let Caller::Device { device, .. } = caller else { return None };
    key.windows(device.0.len()).position(|window| window == device.0)
}

/// The SDK starts each key with the name of its field and a zero byte.
pub(super) fn get_field_name(key: &[u8]) -> &[u8] {
    key.split(|byte| *byte == 0).next().unwrap_or_default()
}

#[derive(Debug, Default)]
struct KeyAccess {
    device_offset: Option<usize>,
    hit_count: u32,
    /// Whether a write followed a read.
    is_rewritten: bool,
}

/// Maps a key that a probe reads to the key whose value it gets.
pub(super) type KeyAliases = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(Debug, Default)]
pub struct StorageTrace {
    accesses: BTreeMap<Vec<u8>, KeyAccess>,
    last_read_key: Option<Vec<u8>>,
    aliases: KeyAliases,
}

impl StorageTrace {
    pub(super) fn with_aliases(aliases: KeyAliases) -> Self {
        Self { aliases, ..Self::default() }
    }

    pub fn find_alias(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.aliases.get(key).cloned()
    }

    pub fn record_read(&mut self, caller: &Caller, key: &[u8], is_hit: bool) {
        let access = self.accesses.entry(key.into()).or_default();
        access.device_offset = find_device_offset(caller, key);
        access.hit_count += u32::from(is_hit);
        self.last_read_key = Some(key.into());
    }

    pub fn record_write(&mut self, key: &[u8]) {
        self.aliases.remove(key);
        if let Some(access) = self.accesses.get_mut(key) {
            access.is_rewritten = true;
        }
    }

    pub(super) fn has_reads(&self) -> bool {
        self.last_read_key.is_some()
    }

    /// Counts the hits of the entries of the device that the transaction has then written, such as a counter.
    pub(super) fn count_rewritten_hits(&self) -> u32 {
        let accesses = self.accesses.values().filter(|access| access.is_rewritten && access.device_offset.is_some());
        accesses.map(|access| access.hit_count).sum()
    }

    /// Returns the aliases with which `probe` reads the rewritten entries of the device.
    pub(super) fn build_aliases(&self, probe: &PublicKey) -> KeyAliases {
        let build_alias = |(key, access): (&Vec<u8>, &KeyAccess)| {
            let offset = access.device_offset.filter(|_| access.is_rewritten)?;
            Some(([&key[..offset], &probe.0, &key[offset + probe.0.len()..]].concat(), key.clone()))
        };
        self.accesses.iter().filter_map(build_alias).collect()
    }

    /// Returns whether this trace has the last read of `other`, or looks its own device up in the same field.
    pub(super) fn reaches_last_read(&self, other: &Self) -> bool {
        let Some(last_key) = &other.last_read_key else { return true };
        let prefix = &last_key[..other.accesses[last_key].device_offset.unwrap_or(last_key.len())];
        let lookup_fields = BTreeSet::from_iter(
            self.accesses.iter().filter_map(|(key, access)| Some(get_field_name(&key[..access.device_offset?]))),
        );
        self.accesses.contains_key(last_key) || lookup_fields.contains(get_field_name(prefix))
    }
}
