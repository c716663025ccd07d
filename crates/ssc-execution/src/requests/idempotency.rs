//! Idempotency keys: of all updates that one account sends to one service with one key, only the first runs.
//!
//! The others get its outcome, at once or when it completes. An outcome is kept for `idempotency_retention_ms` after
//! the completion and is never evicted earlier. A rejection, which proves that nothing ran, frees the key, and so does
//! a `StorageFull` before the first commit.
//!
//! Keys are part of the state of a service. They are one key range under its ID, and a key is looked up when its update
//! leaves the queue, first in the state on which that update would run, and then in the former states of its name.
//!
//! A device that the service does not admit learns only whether its key exists. The account key gets every stored outcome.

mod argument;
mod former;
mod moving;
mod pace;
mod quota;
mod transfer;
mod unassigned;

use serde::{Deserialize, Serialize};
use ssc_store::StateTree;
use ssc_types::{
    Bytes, CallOutcome, Caller, Digest, Domain, Failure, FailureReason, IdempotencyKey, KeyBinding, Limits, MethodCall,
    Provenance, PublicKey, Registry, RejectionReason, Request, RequestOutcome, ServiceName, StateError, StateWrite,
    Timestamp, UnknownReason, codec,
};

use self::argument::{iter_stored_forms, select_stored_form};
use self::former::{build_former_outcome, look_up_former_key};
pub use self::moving::{MovedKeyUsage, RunningKey};
pub use self::quota::RECORD_OVERHEAD_BYTES;
pub use self::transfer::{erase_idempotency_keys, import_known_account};
use crate::ExecutionError;
use crate::block::context::BlockContext;
use crate::block::disk_space::DiskLevel;
use crate::moves::{find_foreign_route, find_retention_start};
use crate::requests::authorization::{Decision, WITHHELD_OUTCOME, authorize_update};
use crate::resources::cost::DATA_BYTE_FUEL;
use crate::scheduler::task::{LaneId, Origin, RequestOrigin};
use crate::state::keys::{Key, Table, decode_record, read_record, read_required};
use crate::state::outcomes::{build_rejection, measure_outcome, reject_missing_service};

/// Further retries of a running update are answered as overloaded, and get the outcome in a later attempt.
const MAX_WAITING_REQUEST_COUNT: usize = 8;
/// The reads and writes of one key.
const RECORD_FUEL: u64 = 8_000;
/// The service ID of the records of the whole group.
pub const GROUP_ID: u64 = 0;

/// The byte after the service ID in a key of [`Table::Idempotency`].
#[derive(Clone, Copy)]
enum Section {
    /// Digest of account, [`ssc_types::Provenance::key_name`] and key → [`KeyRecord`].
    Keys = 0,
    /// Account → the time after which its next key renews this record.
    KnownAccounts = 1,
    /// Account → the size of the keys that it added while the share of the service was contended.
    AccountBytes = 2,
    /// The [`ssc_types::Provenance`], unless the service was created under its name.
    Provenance = 3,
    /// The size of all keys.
    KeyBytes = 4,
    /// The number of known accounts.
    KnownAccountCount = 5,
    /// Digest → completion time, call digest and outcome of a migrated key whose service is unknown. Only in the group.
    UnassignedKeys = 6,
    /// How much of the paced reserve has been used or has lapsed.
    PacedBytes = 8,
    /// The name of a former state.
    FormerName = 9,
    /// Name hash, service ID → the name and the service ID of a former state. Only in the group.
    FormerStates = 10,
    /// Name hash → nothing, while it may have former states, which saves other names a scan. Only in the group.
    FormerNameHashes = 11,
    /// The expiry of the last unassigned key. Only in the group.
    UnassignedKeyExpiry = 0x40,
    /// Move ID → the next unassigned key that it sends, if any. Only in the group.
    UnassignedKeyCursors = 0x41,
}

impl Section {
    fn build_key(self, service_id: u64, suffix: &[u8]) -> Key {
        let mut key = Table::Idempotency.build_key(&[service_id]);
        key.push(self as u8);
        key.extend_from_slice(suffix);
        key
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct KeyRecord {
    binding: KeyBinding,
    /// Orders the start of the first update with snapshots, whose IDs come from the same counter.
    start_sequence: u64,
    /// Whether its first transaction has changed anything.
    has_effects: bool,
    state: KeyState,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum KeyState {
    /// The retries that wait for the first update. One that protocol version 3 has accepted has its device, which no hook has admitted.
    Running(Vec<(RequestOrigin, Option<PublicKey>)>),
    Completed {
        sequence: u64,
        outcome: CallOutcome,
    },
}

impl KeyRecord {
    /// Returns the record of an update that precedes every snapshot.
    fn from_outcome(binding: KeyBinding, outcome: CallOutcome, has_effects: bool) -> Self {
        Self { binding, start_sequence: 0, has_effects, state: KeyState::Completed { sequence: 0, outcome } }
    }

    fn get_outcome(&self) -> Option<&CallOutcome> {
        if let KeyState::Completed { outcome, .. } = &self.state { Some(outcome) } else { None }
    }
}

/// Identifies a key and its owner. It is the value of [`Table::IdempotentRequest`].
#[derive(Debug, Serialize, Deserialize)]
pub struct KeyReference {
    key_digest: Digest,
    name: ServiceName,
    account: PublicKey,
    service_id: u64,
}

impl KeyReference {
    fn build_record_key(&self) -> Key {
        Section::Keys.build_key(self.service_id, &self.key_digest.0)
    }
}

fn build_reference_key(origin: &RequestOrigin) -> Key {
    Table::IdempotentRequest.build_request_key(origin.expiry, &origin.id)
}

/// Returns whether `outcome` proves that the update had no effect, and a later attempt can have one.
pub(super) fn is_refusal(outcome: &CallOutcome) -> bool {
    matches!(
        outcome,
        CallOutcome::Rejected(_)
            | CallOutcome::Failed(Failure { reason: FailureReason::StorageFull, has_committed: false, .. })
    )
}

/// The stored keys of a group and their accounting. It reaches no other state, and runs no guest.
pub struct KeyStore<'a> {
    registry: &'a Registry,
    limits: &'a Limits,
    /// The time by which records expire.
    time: Timestamp,
    tree: &'a mut StateTree,
}

impl KeyStore<'_> {
    fn find_key_record(
        &self,
        service_id: u64,
        provenance: &Provenance,
        key_digest: &Digest,
    ) -> Result<Option<KeyRecord>, StateError> {
        let record = read_record(self.tree, &Section::Keys.build_key(service_id, &key_digest.0))?;
        if record.is_some() { Ok(record) } else { self.find_unassigned_key(key_digest, provenance.unassigned_key_time) }
    }

    /// Returns the unassigned key with `key_digest`, if it completed up to `max_time`.
    fn find_unassigned_key(
        &self,
        key_digest: &Digest,
        max_time: Option<Timestamp>,
    ) -> Result<Option<KeyRecord>, StateError> {
        if let Some(max_time) = max_time
            && let Some((completion_time, call_digest, outcome)) = read_record::<(Timestamp, _, _)>(
                self.tree,
                &Section::UnassignedKeys.build_key(GROUP_ID, &key_digest.0),
            )?
            && completion_time <= max_time
        {
            return Ok(Some(KeyRecord::from_outcome(KeyBinding::new(call_digest), outcome, true)));
        }
        Ok(None)
    }

    fn read_running_key(&self, origin: &RequestOrigin) -> Result<(KeyReference, KeyRecord), StateError> {
        let reference_key = build_reference_key(origin);
        let reference: KeyReference = decode_record(&reference_key, &read_required(self.tree, &reference_key)?)?;
        let record_key = reference.build_record_key();
        Ok((reference, decode_record(&record_key, &read_required(self.tree, &record_key)?)?))
    }

    /// Notes what a transaction of the request `origin`, which holds a key, has done. `has_effects` covers the earlier
    /// transactions too. Returns the outcome that replaces that of the transaction, if the key cannot be kept.
    pub fn observe_keyed_transaction(
        &mut self,
        origin: &RequestOrigin,
        has_effects: bool,
    ) -> Result<Option<CallOutcome>, StateError> {
        if has_effects {
            return Ok(None);
        }
        let (reference, mut record) = self.read_running_key(origin)?;
        record.has_effects = false;
        self.tree.put(&reference.build_record_key(), codec::encode(&record));
        self.refuse_key_without_effects(&reference)
    }
}

/// Runs `call` if the request `origin` is the first with `key`. Otherwise answers the request or makes it wait.
/// `expiry_rejection` is that of a device whose delegation has expired.
pub fn run_keyed_update(
    context: &mut BlockContext,
    origin: RequestOrigin,
    (caller, expiry_rejection): (Caller, Option<CallOutcome>),
    key: &IdempotencyKey,
    call: &MethodCall,
) -> Result<(), ExecutionError> {
    let name = &call.service;
    let (account, is_device) = match caller {
        Caller::User(account) => (account, false),
        Caller::Device { account, .. } => (account, true),
        Caller::Anonymous | Caller::Service(_) => unreachable!("an update with an idempotency key is signed"),
    };
    context.charge_fuel(RECORD_FUEL + call.argument.len() as u64 * DATA_BYTE_FUEL);
    let Some(service) = context.state.services.find_service(context.tree, name)? else {
        let outcome = match look_up_former_key(context, &account, key, call, None)? {
            // No hook can admit a device, so its outcome must not depend on the argument.
            Some(is_same_call) => build_former_outcome(name, key, is_same_call || is_device),
            None => reject_missing_service(name),
        };
        return Ok(context.send_outcome(Origin::Request(origin), outcome)?);
    };
    let provenance = open_key_store(context).read_provenance(name, service.id)?;
    let key_digest = compute_key_digest(&provenance, &account, key);
    let reference = KeyReference { key_digest, name: name.clone(), account, service_id: service.id };
    let record = open_key_store(context).find_key_record(service.id, &provenance, &key_digest)?;
    context.charge_fuel(record.as_ref().and_then(KeyRecord::get_outcome).map_or(0, measure_outcome) * DATA_BYTE_FUEL);
    let outcome = match (look_up_former_key(context, &account, key, call, record.as_ref())?, record) {
        (None, None) => {
            let argument = select_stored_form(&call.argument, context.registry.get_protocol_version());
            let call_digest = compute_call_digest(&provenance, call, &argument);
            return start_first_update(context, origin, (caller, expiry_rejection), &reference, call_digest, call);
        }
        _ if expiry_rejection.is_some() => WITHHELD_OUTCOME,
        _ if is_device
            && !matches!(authorize_update(context, service, &origin, &caller, call)?, Decision::Admitted) =>
        {
            WITHHELD_OUTCOME
        }
        (Some(is_same_call), _) => build_former_outcome(name, key, is_same_call),
        (None, Some(record)) if !is_same_call(&provenance, call, record.binding.call_digest) => reject_reused_key(key),
        (None, Some(record)) => return Ok(answer_retry(context, origin, &reference, record)?),
    };
    Ok(context.send_outcome(Origin::Request(origin), outcome)?)
}

/// Stores the new key `reference` and starts `call`, unless the update is rejected or the key does not fit.
fn start_first_update(
    context: &mut BlockContext,
    origin: RequestOrigin,
    (caller, mut refusal): (Caller, Option<CallOutcome>),
    reference: &KeyReference,
    call_digest: Digest,
    call: &MethodCall,
) -> Result<(), ExecutionError> {
    if refusal.is_none() {
        refusal = context.reject_new_update(&origin, &caller, call)?;
    }
    if refusal.is_none() {
        refusal = open_key_store(context).refuse_new_key(reference)?;
    }
    if let Some(refusal) = refusal {
        // The update has overtaken the held ones, of which one may have its key and still run.
        if context.state.scheduler.has_lane(&call.service, LaneId::HeldRequests) {
            context.withdraw_request(&origin);
            return Ok(());
        }
        return Ok(context.send_outcome(Origin::Request(origin), refusal)?);
    }
    let record = KeyRecord {
        binding: KeyBinding::new(call_digest),
        start_sequence: context.state.counters.allocate_sequence(),
        has_effects: true,
        state: KeyState::Running(Vec::new()),
    };
    context.tree.put(&reference.build_record_key(), codec::encode(&record));
    context.tree.put_new(&build_reference_key(&origin), codec::encode(reference));
    let origin = Origin::Request(RequestOrigin { holds_idempotency_key: true, ..origin });
    context.start_method(&call.service, origin, caller, 0, &call.method, &call.argument)
}

/// Gives the retry `origin` the outcome of `record`, or makes it wait for that.
fn answer_retry(
    context: &mut BlockContext,
    origin: RequestOrigin,
    reference: &KeyReference,
    mut record: KeyRecord,
) -> Result<(), StateError> {
    match record.state {
        KeyState::Completed { outcome, .. }
            if reserve_retry_capacity(context, &reference.name, &origin, measure_outcome(&outcome))? =>
        {
            return context.send_retry_outcome(origin, outcome);
        }
        KeyState::Running(ref mut retries) if retries.len() < MAX_WAITING_REQUEST_COUNT => {
            retries.push((origin, None));
            context.tree.put(&reference.build_record_key(), codec::encode(&record));
        }
        _ => context.withdraw_request(&origin),
    }
    Ok(())
}

fn reject_reused_key(key: &IdempotencyKey) -> CallOutcome {
    let message = format!(
        "the idempotency key {:?} was used with another method or argument, and that update has run",
        key.to_string()
    );
    build_rejection(RejectionReason::IdempotencyKeyReused, message)
}

fn compute_key_digest(provenance: &Provenance, account: &PublicKey, key: &IdempotencyKey) -> Digest {
    Digest::hash_value(Domain::IdempotencyKey, &(account, &provenance.key_name, key))
}

fn compute_call_digest(provenance: &Provenance, call: &MethodCall, argument: &Bytes) -> Digest {
    Digest::hash_value(Domain::IdempotentCall, &(&provenance.key_name, &call.method, argument))
}

/// Returns whether `call` repeats the update with `stored_digest`.
fn is_same_call(provenance: &Provenance, call: &MethodCall, stored_digest: Digest) -> bool {
    iter_stored_forms(&call.argument).any(|argument| compute_call_digest(provenance, call, &argument) == stored_digest)
}

/// Returns whether the retry `origin` may keep a copy of `outcome_bytes`. It may whenever a new update of `name` could.
fn reserve_retry_capacity(
    context: &mut BlockContext,
    name: &ServiceName,
    origin: &RequestOrigin,
    outcome_bytes: u64,
) -> Result<bool, StateError> {
    let has_disk_space = context.has_disk_space(DiskLevel::Reserve, outcome_bytes);
    let retention_end = context.state.requests.compute_retention_end(origin.expiry);
    let usage = &mut context.state.requests.usage;
    Ok(usage.has_retry_capacity(outcome_bytes)
        || (has_disk_space
            && usage.reserve_large_reply(context.tree, name, outcome_bytes, retention_end, false)?.is_ok()))
}

/// Returns `outcome`, unless it is `Expired` and an accepted update may have the idempotency key of `request`.
pub fn qualify_expiry(
    context: &mut BlockContext,
    request: &Request,
    outcome: RequestOutcome,
) -> Result<RequestOutcome, StateError> {
    let (RequestOutcome::Expired, Some(key), Some(account), Some(name)) =
        (&outcome, request.get_idempotency_key(), request.get_sender(), request.action.get_service())
    else {
        return Ok(outcome);
    };
    // A queued update has no key record yet.
    let mut may_be_used = find_foreign_route(context, &request.action).is_some()
        || context.state.scheduler.get_service_request_bytes(name) > 0;
    let service = context.state.services.find_service(context.tree, name)?;
    let keys = open_key_store(context);
    if let Some(service) = service {
        let provenance = keys.read_provenance(name, service.id)?;
        may_be_used |=
            keys.find_key_record(service.id, &provenance, &compute_key_digest(&provenance, account, key))?.is_some();
    }
    may_be_used =
        may_be_used || keys.find_former_key(name, &keys.list_former_ids(name)?, account, key, None)?.is_some();
    Ok(if may_be_used { RequestOutcome::Unknown(UnknownReason::RetryExpired) } else { outcome })
}

/// Stores the `outcome` of the request `origin` under its key, and completes the retries that wait for it.
pub fn complete_idempotency_key(
    context: &mut BlockContext,
    origin: &RequestOrigin,
    outcome: &CallOutcome,
) -> Result<(), StateError> {
    let (reference, mut record) = open_key_store(context).read_running_key(origin)?;
    context.tree.delete(&build_reference_key(origin));
    if let KeyState::Running(retries) = record.state {
        for (retry, device) in retries {
            let is_withheld = device.is_some() && record.binding.has_undeclared_device_policy();
            let outcome = if is_withheld { WITHHELD_OUTCOME } else { outcome.clone() };
            context.send_retry_outcome(retry, outcome)?;
        }
    }
    if is_refusal(outcome) {
        context.tree.delete(&reference.build_record_key());
        return Ok(());
    }
    let outcome = open_key_store(context).charge_outcome(&reference, outcome, record.has_effects)?;
    record.state = KeyState::Completed { sequence: context.state.counters.allocate_sequence(), outcome };
    let expiry = find_retention_start(context, reference.service_id)?.add_ms(context.limits.idempotency_retention_ms);
    context.tree.put_expiring(&reference.build_record_key(), codec::encode(&record), expiry);
    Ok(())
}

pub fn open_key_store<'a>(context: &'a mut BlockContext) -> KeyStore<'a> {
    KeyStore {
        registry: context.registry,
        limits: context.limits,
        time: context.state.clock.served_time,
        tree: context.tree,
    }
}
