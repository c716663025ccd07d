//! The keys of *former states*: services that were deleted or replaced by an import.
//!
//! An update can have effects in other services, also through a timer or a later update. So a key that had an effect stays
//! under its old service ID until it expires, and no later service of the name runs it again.

use std::ops::ControlFlow;

use ssc_types::{
    Bytes, CallOutcome, Digest, Domain, Failure, FailureReason, HashRange, IdempotencyKey, MethodCall, Provenance,
    PublicKey, ServiceName, StateError, StateRead, StateWrite, Timestamp, codec,
};

use super::{
    GROUP_ID, KeyRecord, KeyState, KeyStore, RECORD_FUEL, RECORD_OVERHEAD_BYTES, Section, compute_key_digest,
    is_same_call, open_key_store, reject_reused_key,
};
use crate::block::context::BlockContext;
use crate::state::expiring_usage::ExpiringUsage;
use crate::state::keys::{Key, decode_record, read_record, scan_records};
use crate::state::outcomes::{build_failure, measure_outcome};

fn build_index_key(name_hash: u64, service_id: u64) -> Key {
    Section::FormerStates.build_key(GROUP_ID, [name_hash.to_be_bytes(), service_id.to_be_bytes()].as_flattened())
}

fn build_marker_key(name: &ServiceName) -> Key {
    Section::FormerNameHashes.build_key(GROUP_ID, &name.compute_hash().to_be_bytes())
}

/// Returns what a former state keeps of a large `outcome`.
fn build_compact_outcome(outcome: &CallOutcome) -> CallOutcome {
    CallOutcome::Replied(Bytes::copy_from_slice(&Digest::hash_value(Domain::IdempotentCall, outcome).0))
}

impl KeyRecord {
    /// Returns whether an import or a migration has stored the record.
    fn is_copied(&self) -> bool {
        self.start_sequence == 0
    }

    /// Returns whether this record of a former state is of another run than the copied record `current`.
    fn is_other_run(&self, current: &Self) -> bool {
        let Some(outcome) = current.get_outcome() else { return false };
        let is_error = !current.may_have_effects()
            || matches!(outcome, CallOutcome::Replied(value) if value.starts_with(b"\xa1\x63Err"));
        (is_error || !self.is_copied())
            && self.get_outcome().is_none_or(|former| former != outcome && *former != build_compact_outcome(outcome))
    }

    /// A record from an export of version 2 has `has_effects` whatever its update did.
    fn may_have_effects(&self) -> bool {
        self.has_effects
            && !matches!(self.get_outcome(), Some(CallOutcome::Failed(Failure { has_committed: false, .. })))
    }
}

impl KeyStore<'_> {
    /// Makes the service a former state of `name`, if it has keys. Returns whether it has.
    pub fn insert_former_state(&mut self, name: &ServiceName, service_id: u64) -> Result<bool, StateError> {
        let mut has_keys = self.has_unassigned_keys(name, service_id)?;
        let [start, end] = [Section::Keys, Section::KnownAccounts].map(|section| section.build_key(service_id, &[]));
        scan_records(self.tree, &start, &end, |_, _| {
            has_keys = true;
            Ok(false)
        })?;
        if has_keys {
            // The retention of a running key starts only when its invocation has been aborted.
            let expiry = self.time.add_ms(2 * self.limits.idempotency_retention_ms);
            let provenance = codec::encode(&self.read_provenance(name, service_id)?);
            self.tree.put_expiring(&Section::Provenance.build_key(service_id, &[]), provenance, expiry);
            self.tree.put_expiring(&Section::FormerName.build_key(service_id, &[]), codec::encode(name), expiry);
            let entry = codec::encode(&(name, service_id));
            self.tree.put_expiring(&build_index_key(name.compute_hash(), service_id), entry, expiry);
            self.tree.put_expiring(&build_marker_key(name), Bytes::new(), expiry);
        }
        Ok(has_keys)
    }

    /// Lets the next erasure of a former state delete all its keys.
    pub fn remove_former_state(&mut self, name: &ServiceName, service_id: u64) {
        self.tree.delete(&build_index_key(name.compute_hash(), service_id));
        for section in [Section::Provenance, Section::FormerName] {
            self.tree.delete(&section.build_key(service_id, &[]));
        }
    }

    /// Returns the names and service IDs of the first `max_count` former states in `ranges`, in the order of their hashes.
    pub fn list_former_states(
        &self,
        ranges: &[HashRange],
        max_count: usize,
    ) -> Result<Vec<(ServiceName, u64)>, StateError> {
        let mut states = Vec::new();
        for range in ranges {
            scan_records(
                self.tree,
                &build_index_key(range.first, 0),
                &build_index_key(range.last, u64::MAX),
                |key, value| {
                    if states.len() < max_count {
                        states.push(decode_record(key, value)?);
                    }
                    Ok(states.len() < max_count)
                },
            )?;
        }
        Ok(states)
    }

    pub(super) fn list_former_ids(&self, name: &ServiceName) -> Result<Vec<u64>, StateError> {
        if self.tree.get(&build_marker_key(name))?.is_none() {
            return Ok(Vec::new());
        }
        let states = self.list_former_states(&[HashRange::from_hash(name.compute_hash())], usize::MAX)?;
        Ok(states.into_iter().filter(|(other, _)| other == name).map(|(_, service_id)| service_id).collect())
    }

    /// Returns the provenance of a former state of `name` in which `key` may have had an effect that the record `current`
    /// does not describe, and the digest of that call.
    pub(super) fn find_former_key(
        &self,
        name: &ServiceName,
        former_ids: &[u64],
        account: &PublicKey,
        key: &IdempotencyKey,
        current: Option<&KeyRecord>,
    ) -> Result<Option<(Provenance, Digest)>, StateError> {
        for &service_id in former_ids {
            let provenance = self.find_provenance(service_id)?.expect("it expires with the entry of the former state");
            let record =
                self.find_key_record(service_id, &provenance, &compute_key_digest(&provenance, account, key))?;
            if let Some(record) = record.filter(KeyRecord::may_have_effects)
                && current.is_none_or(|current| record.is_other_run(current))
            {
                return Ok(Some((provenance, record.binding.call_digest)));
            }
        }
        if current.is_some() || self.find_unassigned_key_expiry()?.is_none() {
            return Ok(None);
        }
        // A service that was deleted before the migration has left only unassigned keys.
        let provenance = Provenance::new(name.clone());
        let record =
            self.find_unassigned_key(&compute_key_digest(&provenance, account, key), Some(Timestamp(u64::MAX)))?;
        Ok(record.filter(KeyRecord::may_have_effects).map(|record| (provenance, record.binding.call_digest)))
    }
}

/// If `key` has had an effect in a former state of the service of `call`, which the record `current` does not describe,
/// returns whether that update had the method and the argument of `call`.
pub(super) fn look_up_former_key(
    context: &mut BlockContext,
    account: &PublicKey,
    key: &IdempotencyKey,
    call: &MethodCall,
    current: Option<&KeyRecord>,
) -> Result<Option<bool>, StateError> {
    if current.is_some_and(|record| !record.is_copied()) {
        return Ok(None);
    }
    let former_ids = open_key_store(context).list_former_ids(&call.service)?;
    context.charge_fuel(former_ids.len() as u64 * RECORD_FUEL);
    let former_key = open_key_store(context).find_former_key(&call.service, &former_ids, account, key, current)?;
    Ok(former_key.map(|(provenance, call_digest)| is_same_call(&provenance, call, call_digest)))
}

/// Returns the outcome of an update for which [`look_up_former_key`] has returned `is_same_call`.
pub(super) fn build_former_outcome(name: &ServiceName, key: &IdempotencyKey, is_same_call: bool) -> CallOutcome {
    if !is_same_call {
        return reject_reused_key(key);
    }
    let message = format!(
        "an update with this idempotency key ran before service {name} was deleted or replaced; its writes are gone, its \
         effects on other services remain, and it does not run again"
    );
    build_failure(FailureReason::Aborted, true, message)
}

/// Reduces the entries of a former state of `name` in `range` to what prevents a second run, and frees the rest of their capacity.
pub(super) fn compact_former_keys(
    context: &mut BlockContext,
    name: &ServiceName,
    service_id: u64,
    range: std::ops::Range<&[u8]>,
) -> Result<(), StateError> {
    let successor = context.state.services.find_service(context.tree, name)?;
    let (prefix, mut entries) = (Section::Keys.build_key(service_id, &[]), Vec::new());
    context.tree.scan_with_expiries(range.start, range.end, |key, value, expiry| {
        entries.push((Key::from_slice(key), Bytes::copy_from_slice(value), expiry));
        ControlFlow::Continue(())
    })?;
    let mut freed_usage = ExpiringUsage::default();
    for (key, value, expiry) in entries {
        let Some(key_digest) = key.strip_prefix(&prefix[..]) else {
            context.tree.delete(&key);
            continue;
        };
        let mut record: KeyRecord = decode_record(&key, &value)?;
        let (Some(outcome), Some(expiry)) = (record.get_outcome(), expiry) else { continue };
        let copy = successor.map(|service| read_record(context.tree, &Section::Keys.build_key(service.id, key_digest)));
        let is_imported = copy
            .transpose()?
            .flatten()
            .is_some_and(|copy: KeyRecord| copy.has_effects && copy.get_outcome() == Some(outcome));
        let mut freed_bytes = measure_outcome(outcome);
        if is_imported || !record.may_have_effects() {
            context.tree.delete(&key);
            freed_bytes += RECORD_OVERHEAD_BYTES;
        } else if freed_bytes > RECORD_OVERHEAD_BYTES {
            record.state = KeyState::Completed { sequence: 0, outcome: build_compact_outcome(outcome) };
            context.tree.put_expiring(&key, codec::encode(&record), expiry);
        } else {
            continue;
        }
        freed_usage.add_amount(freed_bytes, expiry, context.limits.idempotency_retention_ms);
    }
    open_key_store(context).release_key_bytes(service_id, &freed_usage)
}
