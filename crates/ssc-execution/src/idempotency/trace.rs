//! The storage entries that a trial or a keyed update accesses, if its module imports `get_device`.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use ssc_types::{Caller, Digest, Domain, PublicKey, ReadSummary};

use crate::cost::TRACED_BYTE_FUEL;

/// A trace ignores the values beyond this size and is then no evidence, because the fuel limit of a guest does not cover it.
const MAX_TRACED_BYTES: u64 = 4 << 20;
/// What each traced key or value counts beside its bytes.
const ACCESS_OVERHEAD_BYTES: u64 = 64;

/// The forms in which the SDK stores a key: as `Bytes` in a storage key, as a `PublicKey`, as text, and as a `[u8; 32]` in a value.
/// The second can be a prefix of the first.
const KEY_ENCODINGS: [KeyEncoding; 4] = [
    |key| Vec::from_iter(key.0.split(|byte| *byte == 0)).join(&[0, 0xff][..]),
    |key| key.0.to_vec(),
    |key| hex::encode(key.0).into_bytes(),
    |key| ssc_value::cbor::encode(&key.0),
];

type KeyEncoding = fn(&PublicKey) -> Vec<u8>;

/// The offsets of a public key within a storage key or a value.
#[derive(Clone, Copy, Debug)]
struct KeyMatch {
    start: usize,
    end: usize,
    encode: KeyEncoding,
}

pub(super) fn contains_device(caller: &Caller, bytes: &[u8]) -> bool {
    find_device(caller, bytes).is_some()
}

fn find_device(caller: &Caller, bytes: &[u8]) -> Option<KeyMatch> {
    let Caller::Device { device, .. } = caller else { return None };
    find_key(device, bytes)
}

fn find_key(key: &PublicKey, bytes: &[u8]) -> Option<KeyMatch> {
    if bytes.len() < key.0.len() {
        return None;
    }
    KEY_ENCODINGS.into_iter().find_map(|encode| {
        let pattern = encode(key);
        memchr::memmem::find(bytes, &pattern).map(|start| KeyMatch { start, end: start + pattern.len(), encode })
    })
}

/// The SDK starts each key with the name of its field and a zero byte.
pub(super) fn get_field_name(key: &[u8]) -> &[u8] {
    key.split(|byte| *byte == 0).next().unwrap_or_default()
}

/// Returns an element of [`ReadSummary::fingerprints`], which is never 0.
fn compute_fingerprint(value: &impl Serialize) -> u32 {
    u32::from_le_bytes(*Digest::hash_value(Domain::IdempotentCall, value).0.first_chunk().expect("it has 32 bytes")) | 1
}

/// The accesses to one key, or the scans from it. A *lookup* is an access whose key contains the device.
#[derive(Debug, Default)]
struct KeyAccess {
    device_match: Option<KeyMatch>,
    hit_count: u32,
    /// The hits from the first call of `get_device` on.
    checked_hit_count: u32,
    /// Covers all values that were read before the first write.
    value_digest: Digest,
    /// Whether one of those values, or a scanned key, contains the device.
    has_device_in_value: bool,
    /// Whether one of them contains the account key, if that has signed.
    has_account_in_value: bool,
    /// `Some` if a write followed a read, with whether the written value contains the device.
    has_device_in_write: Option<bool>,
}

impl KeyAccess {
    fn is_lookup(&self) -> bool {
        self.device_match.is_some()
    }

    fn is_rewritten(&self) -> bool {
        self.has_device_in_write.is_some()
    }

    /// Covers `key` without the device, and the values that were read.
    fn compute_value_fingerprint(&self, key: &[u8]) -> u32 {
        let key_parts =
            self.device_match.map_or((key, None), |device| (&key[..device.start], Some(&key[device.end..])));
        compute_fingerprint(&(0u8, key_parts, self.value_digest))
    }
}

/// Covers a rewritten `key` that is no lookup, and whether its value contains the device.
fn compute_rewrite_fingerprint(key: &[u8], has_device: bool) -> u32 {
    compute_fingerprint(&(1u8, key, has_device))
}

/// Maps a key that a probe reads to the key whose value it gets.
pub(super) type KeyAliases = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(Debug, Default)]
pub struct StorageTrace {
    accesses: BTreeMap<Vec<u8>, KeyAccess>,
    last_read_key: Option<Vec<u8>>,
    aliases: KeyAliases,
    traced_bytes: u64,
    has_read_time: Cell<bool>,
    /// Whether no read of the storage has followed a read of the time.
    ends_at_time_read: Cell<bool>,
}

impl StorageTrace {
    pub(super) fn with_aliases(aliases: KeyAliases) -> Self {
        Self { aliases, ..Self::default() }
    }

    pub fn find_alias(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.aliases.get(key).cloned()
    }

    /// Counts `bytes`, and returns whether the trace is within [`MAX_TRACED_BYTES`].
    fn reserve_bytes(&mut self, bytes: &[u8]) -> bool {
        self.traced_bytes += bytes.len() as u64 + ACCESS_OVERHEAD_BYTES;
        self.is_complete()
    }

    fn is_complete(&self) -> bool {
        self.traced_bytes <= MAX_TRACED_BYTES
    }

    pub(super) fn compute_fuel(&self) -> u64 {
        self.traced_bytes.min(MAX_TRACED_BYTES) * TRACED_BYTE_FUEL
    }

    pub fn record_time_read(&self) {
        self.has_read_time.set(true);
        self.ends_at_time_read.set(true);
    }

    /// Records a read of `key`, or the start of a scan from it, whose `value` is then `None`.
    pub fn record_read(&mut self, caller: &Caller, key: &[u8], value: Option<&[u8]>, has_read_device: bool) {
        if !self.reserve_bytes(key) {
            return;
        }
        let access = self.accesses.entry(key.into()).or_default();
        access.device_match = find_device(caller, key);
        access.checked_hit_count += u32::from(value.is_some() && has_read_device);
        access.hit_count += u32::from(value.is_some());
        self.last_read_key = Some(key.into());
        self.ends_at_time_read.set(false);
        if let Some(value) = value {
            self.record_value(caller, value);
        }
    }

    /// Adds `value` to the result of the last read.
    pub fn record_value(&mut self, caller: &Caller, value: &[u8]) {
        if !self.reserve_bytes(value) {
            return;
        }
        let access = self.last_read_key.as_ref().and_then(|key| self.accesses.get_mut(key));
        if let Some(access) = access.filter(|access| !access.is_rewritten()) {
            access.value_digest = Digest::hash_parts(Domain::IdempotentCall, &[&access.value_digest.0, value]);
            access.has_device_in_value |= contains_device(caller, value);
            access.has_account_in_value |= matches!(caller, Caller::User(key) if find_key(key, value).is_some());
        }
    }

    pub fn record_write(&mut self, caller: &Caller, key: &[u8], value: Option<&[u8]>) {
        self.aliases.remove(key);
        if self.accesses.contains_key(key)
            && self.reserve_bytes(value.unwrap_or_default())
            && let Some(access) = self.accesses.get_mut(key)
        {
            access.has_device_in_write = Some(value.is_some_and(|value| contains_device(caller, value)));
        }
    }

    /// Returns what the key of an update keeps of this trace. A missing fingerprint can only withhold an outcome.
    pub(super) fn build_summary(&self) -> ReadSummary {
        if !self.is_complete() {
            return ReadSummary { device_entry_count: u32::MAX, ..ReadSummary::default() };
        }
        let list_fingerprints = |(key, access): (&Vec<u8>, &KeyAccess)| match access.has_device_in_write {
            Some(has_device) if !access.is_lookup() => BTreeSet::from([has_device, access.has_device_in_value])
                .into_iter()
                .map(|has_device| compute_rewrite_fingerprint(key, has_device))
                .collect(),
            _ => vec![access.compute_value_fingerprint(key)],
        };
        let mut fingerprints = self.accesses.iter().flat_map(list_fingerprints);
        ReadSummary {
            device_entry_count: self.count_device_entries(|access| !access.is_rewritten()),
            fingerprints: std::array::from_fn(|_| fingerprints.next().unwrap_or(0)),
        }
    }

    fn count_device_entries(&self, is_included: impl Fn(&KeyAccess) -> bool) -> u32 {
        let has_device =
            |access: &KeyAccess| access.has_device_in_value || (access.is_lookup() && access.hit_count > 0);
        self.accesses.values().filter(|access| has_device(access) && is_included(access)).count() as u32
    }

    /// Returns whether as many entries contain the device as the first update has read without rewriting them.
    pub(super) fn has_device_entries(&self, first_reads: &ReadSummary) -> bool {
        self.is_complete()
            && self.count_device_entries(|access| !(access.is_lookup() && access.is_rewritten()))
                >= first_reads.device_entry_count
    }

    /// Returns whether the first update has rewritten `key`, and its value contains the device as it did before or after.
    fn is_rewritten_by(&self, first_reads: &ReadSummary, key: &[u8]) -> bool {
        first_reads.fingerprints.contains(&compute_rewrite_fingerprint(key, self.accesses[key].has_device_in_value))
    }

    fn is_unchanged_since(&self, first_reads: &ReadSummary, key: &[u8]) -> bool {
        first_reads.fingerprints.contains(&self.accesses[key].compute_value_fingerprint(key))
    }

    /// Returns whether each read has the value that the first update got, or is of an entry that it has rewritten.
    /// Unless `includes_shared_entries`, only a lookup counts as unchanged. An entry that may expire never does.
    pub(super) fn has_first_inputs(&self, first_reads: &ReadSummary, includes_shared_entries: bool) -> bool {
        !self.has_expirable_entry()
            && self.accesses.iter().all(|(key, access)| {
                self.is_rewritten_by(first_reads, key)
                    || ((includes_shared_entries || access.is_lookup()) && self.is_unchanged_since(first_reads, key))
            })
    }

    /// Returns whether the transaction has read the time, and an entry of its device or a value that contains its signer.
    pub(super) fn has_expirable_entry(&self) -> bool {
        self.has_read_time.get()
            && (self.count_device_entries(|_| true) > 0
                || self.accesses.values().any(|access| access.has_account_in_value))
    }

    pub(super) fn ends_at_time_read(&self) -> bool {
        self.ends_at_time_read.get()
    }

    /// Returns whether the transaction has read the time and a shared value that contains the device, such as a list of sessions.
    pub(super) fn has_expirable_device_value(&self) -> bool {
        self.has_read_time.get()
            && self.accesses.values().any(|access| access.has_device_in_value && !access.is_lookup())
    }

    /// Returns whether a shared value may say something else about the device than it did about the first signer. That is
    /// so if it contains either, unless the update has rewritten it alike, or it is unchanged and `accepts_unchanged_values`.
    pub(super) fn has_other_device_values(&self, first_reads: &ReadSummary, accepts_unchanged_values: bool) -> bool {
        self.accesses.iter().any(|(key, access)| {
            let had_signer = first_reads.fingerprints.contains(&compute_rewrite_fingerprint(key, true));
            (access.has_device_in_value || had_signer)
                && !access.is_lookup()
                && !self.is_rewritten_by(first_reads, key)
                && !(accepts_unchanged_values && self.is_unchanged_since(first_reads, key))
        })
    }

    /// Returns whether the last read is of an entry that the first update has rewritten.
    pub(super) fn ends_at_rewritten_entry(&self, first_reads: &ReadSummary) -> bool {
        self.last_read_key.as_ref().is_some_and(|key| self.is_rewritten_by(first_reads, key))
    }

    /// Returns whether the transaction has accessed the storage or read the time.
    pub(super) fn has_inputs(&self) -> bool {
        !self.accesses.is_empty() || self.has_read_time.get()
    }

    pub(super) fn has_same_last_read(&self, other: &Self) -> bool {
        self.last_read_key == other.last_read_key
    }

    /// Returns whether this trace reads a key that `other` does not.
    pub(super) fn has_additional_read(&self, other: &Self) -> bool {
        self.accesses.keys().any(|key| !other.accesses.contains_key(key))
    }

    /// Counts those of `DeviceReads::hit_count` whose entry the transaction has then written, such as a counter.
    pub(super) fn count_rewritten_hits(&self) -> u32 {
        let accesses = self.accesses.values().filter(|access| access.is_rewritten() && access.is_lookup());
        accesses.map(|access| access.checked_hit_count).sum()
    }

    /// Returns the aliases with which `probe` reads the rewritten entries of the device.
    pub(super) fn build_aliases(&self, probe: &PublicKey) -> KeyAliases {
        let build_alias = |(key, access): (&Vec<u8>, &KeyAccess)| {
            let KeyMatch { start, end, encode } = access.device_match.filter(|_| access.is_rewritten())?;
            Some(([&key[..start], &encode(probe), &key[end..]].concat(), key.clone()))
        };
        self.accesses.iter().filter_map(build_alias).collect()
    }

    /// Returns whether this trace has the last read of `other`, or looks its own device up in the same field.
    pub(super) fn reaches_last_read(&self, other: &Self) -> bool {
        let Some(last_key) = &other.last_read_key else { return true };
        let prefix = &last_key[..other.accesses[last_key].device_match.map_or(last_key.len(), |device| device.start)];
        let lookup_fields = BTreeSet::from_iter(
            self.accesses.iter().filter_map(|(key, access)| Some(get_field_name(&key[..access.device_match?.start]))),
        );
        self.accesses.contains_key(last_key) || lookup_fields.contains(get_field_name(prefix))
    }
}
