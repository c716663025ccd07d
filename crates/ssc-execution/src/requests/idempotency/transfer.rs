//! The export, import and erasure of the idempotency keys of a service.
//!
//! A completed key never changes, so a snapshot needs no preimages of keys: their sequence numbers tell what it holds.

use ssc_types::{
    CallOutcome, Digest, FailureReason, KeyBinding, Provenance, PublicKey, ServiceName, StateEntry, StateError,
    StateWrite, codec,
};

use super::former::compact_former_keys;
use super::quota::RECORD_OVERHEAD_BYTES;
use super::{KeyRecord, KeyState, KeyStore, RECORD_FUEL, Section, open_key_store};
use crate::block::context::BlockContext;
use crate::lifecycle::reclaim::read_page;
use crate::state::keys::{Key, decode_record, read_record};
use crate::state::outcomes::{build_failure, measure_outcome};

impl KeyStore<'_> {
    /// Returns the provenance of a service that was imported or has unassigned keys.
    pub fn find_provenance(&self, service_id: u64) -> Result<Option<Provenance>, StateError> {
        read_record(self.tree, &Section::Provenance.build_key(service_id, &[]))
    }

    pub fn read_provenance(&self, name: &ServiceName, service_id: u64) -> Result<Provenance, StateError> {
        Ok(self.find_provenance(service_id)?.unwrap_or_else(|| Provenance::new(name.clone())))
    }

    pub fn write_provenance(&mut self, service_id: u64, provenance: &Provenance) {
        self.tree.put(&Section::Provenance.build_key(service_id, &[]), codec::encode(provenance));
    }

    /// Returns the range of the state tree that holds the keys and the known accounts of a service.
    pub fn build_exported_key_range(service_id: u64) -> (Key, Key) {
        (Section::Keys.build_key(service_id, &[]), Section::AccountBytes.build_key(service_id, &[]))
    }

    /// Converts an entry of [`Self::build_exported_key_range`] to what it was at the time of the snapshot.
    pub fn export_key_entry(snapshot_id: u64, key: &[u8], value: &[u8]) -> Result<Option<StateEntry>, StateError> {
        let (prefix, suffix) = key.split_last_chunk().expect("the key ends with a digest or an account");
        if prefix.last() == Some(&(Section::KnownAccounts as u8)) {
            return Ok(Some(StateEntry::KnownAccount(PublicKey(*suffix))));
        }
        let record: KeyRecord = decode_record(key, value)?;
        let (key_digest, binding) = (Digest(*suffix), record.binding);
        let outcome = match record.state {
            _ if record.start_sequence > snapshot_id => return Ok(None),
            KeyState::Completed { sequence, outcome } if sequence < snapshot_id && !record.has_effects => {
                return Ok(Some(StateEntry::KeyWithoutEffects { key_digest, binding, outcome }));
            }
            KeyState::Completed { sequence, outcome } if sequence < snapshot_id => outcome,
            _ => {
                build_failure(FailureReason::Aborted, true, "the service was exported while the update awaited".into())
            }
        };
        Ok(Some(StateEntry::IdempotencyKey { key_digest, binding, outcome }))
    }

    /// Returns what a key with `outcome` counts against `max_idempotency_bytes`.
    pub fn measure_key(outcome: &CallOutcome) -> u64 {
        RECORD_OVERHEAD_BYTES + measure_outcome(outcome)
    }

    /// Stores a key that [`Self::charge_imported_keys`] has counted. Its retention period starts again.
    pub fn import_key(
        &mut self,
        service_id: u64,
        key_digest: &Digest,
        binding: KeyBinding,
        outcome: CallOutcome,
        has_effects: bool,
    ) {
        let record = KeyRecord::from_outcome(binding, outcome, has_effects);
        let expiry = self.time.add_ms(self.limits.idempotency_retention_ms);
        self.tree.put_expiring(&Section::Keys.build_key(service_id, &key_digest.0), codec::encode(&record), expiry);
    }
}

pub fn import_known_account(
    context: &mut BlockContext,
    service_id: u64,
    account: &PublicKey,
) -> Result<(), StateError> {
    context.charge_fuel(RECORD_FUEL / 2);
    open_key_store(context).register_account(service_id, account, true)
}

/// Deletes one page of the keys of a deleted service from `cursor` on, and returns the next key of the state tree.
/// A former state keeps those that must not run again.
pub fn erase_idempotency_keys(
    context: &mut BlockContext,
    service_id: u64,
    cursor: &[u8],
    budget_bytes: &mut u64,
) -> Result<Option<Key>, StateError> {
    if let Some(name) = read_record(context.tree, &Section::FormerName.build_key(service_id, &[]))? {
        let end = Section::Provenance.build_key(service_id, &[]);
        let next_key = read_page(context, cursor, &end, budget_bytes)?.next_key;
        compact_former_keys(context, &name, service_id, cursor..next_key.as_ref().unwrap_or(&end))?;
        if next_key.is_some() {
            return Ok(next_key);
        }
        let mut keys = open_key_store(context);
        if keys.insert_former_state(&name, service_id)? {
            return keys.release_counters(service_id, &[Section::KnownAccountCount]).map(|()| None);
        }
        keys.remove_former_state(&name, service_id);
    }
    let page = read_page(context, cursor, &Section::KeyBytes.build_key(service_id, &[]), budget_bytes)?;
    let record_prefix = Section::Keys.build_key(service_id, &[]);
    for (key, _) in &page.entries {
        // A migrated request holds its key while it is queued, and needs the record when it completes.
        let record: Option<KeyRecord> =
            if key.starts_with(&record_prefix) { read_record(context.tree, key)? } else { None };
        if record.is_none_or(|record| record.get_outcome().is_some()) {
            context.tree.delete(key);
        }
    }
    if page.next_key.is_none() {
        open_key_store(context).release_counters(service_id, &[Section::KeyBytes, Section::KnownAccountCount])?;
    }
    Ok(page.next_key)
}
