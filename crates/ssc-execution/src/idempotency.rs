//! Idempotency keys: of all updates that one account sends to one service with one key, only the first runs.
//!
//! The others get its outcome, at once or when it completes. An outcome is kept for `idempotency_retention_ms` after
//! the completion and is never evicted earlier, so a full table refuses new keys. A rejection, which proves that
//! nothing ran, frees the key, and so does a `StorageFull` before the first commit.
//!
//! Once half of the share of a service is used, it is *contended*. An account then holds at most as much as it leaves
//! free. Anybody can create accounts, so the rest is also reserved for updates that the service lets have an effect.
//!
//! Records expire in the state tree without a write, so their size is counted in buckets that expire with them.

use serde::{Deserialize, Serialize};
use ssc_types::{
    CallOutcome, Digest, Domain, Failure, FailureReason, IdempotencyKey, MethodCall, PublicKey, RejectionReason,
    ServiceName, StateError, StateWrite, Timestamp, codec,
};

use crate::context::BlockContext;
use crate::cost::OUTCOME_BYTE_FUEL;
use crate::keys::{Key, Table, decode_record, join_key, read_record, read_required};
use crate::requests::{build_rejection, measure_outcome};
use crate::task::RequestOrigin;
use crate::transaction::build_failure;

/// What a key counts beside its outcome.
const RECORD_OVERHEAD_BYTES: u64 = 128;
/// An outcome of at most this size is kept even if the table has filled up since its request was accepted.
const MAX_RESERVED_OUTCOME_BYTES: u64 = 1 << 10;
/// Further retries of a running update are answered as overloaded, and get the outcome in a later attempt.
const MAX_WAITING_REQUEST_COUNT: usize = 8;
const BUCKET_COUNT: u64 = 24;
/// The reads and writes of one key.
const RECORD_FUEL: u64 = 8_000;

#[derive(Debug, Serialize, Deserialize)]
struct KeyRecord {
    /// Covers the method and the argument.
    call_digest: Digest,
    /// The retries that wait for the first request. `None` once the outcome is in [`Table::IdempotentOutcome`].
    waiting_requests: Option<Vec<RequestOrigin>>,
}

/// The size of the records that expire up to each time, in increasing order of time.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Usage {
    buckets: Vec<(Timestamp, u64)>,
}

impl Usage {
    fn get_bytes(&self) -> u64 {
        self.buckets.iter().map(|(_, bytes)| bytes).sum()
    }
}

/// The unexpired usages that limit a new key, each with its key in the state tree.
struct Usages {
    service: (Key, Usage),
    group: (Key, Usage),
    /// `None` unless the share of the service is contended.
    account: Option<(Key, Usage)>,
}

/// A key without a record, which [`BlockContext::record_running_key`] stores once its request is queued.
pub struct NewKey {
    key_digest: Digest,
    call_digest: Digest,
    account: PublicKey,
}

/// What an idempotency key means for a new request.
pub enum KeyStatus {
    /// The request runs.
    New(NewKey),
    /// The request waits for an earlier one.
    Waiting,
    /// The request has its answer.
    Answered,
}

fn build_account_usage_key(account: &PublicKey, service: &ServiceName) -> Key {
    join_key(&join_key(&[Table::AccountIdempotencyUsage as u8], &account.0), service.as_str().as_bytes())
}

/// Returns whether `outcome` proves that the update had no effect, and a later attempt can have one.
fn is_refusal(outcome: &CallOutcome) -> bool {
    matches!(
        outcome,
        CallOutcome::Rejected(_)
            | CallOutcome::Failed(Failure { reason: FailureReason::StorageFull, has_committed: false, .. })
    )
}

impl BlockContext<'_> {
    /// Answers the request `origin` or makes it wait, unless it is the first with its key.
    pub fn check_idempotency_key(
        &mut self,
        origin: &RequestOrigin,
        account: &PublicKey,
        key: &IdempotencyKey,
        call: &MethodCall,
    ) -> Result<KeyStatus, StateError> {
        let key_digest = Digest::hash_value(Domain::IdempotencyKey, &(account, &call.service, key));
        let call_digest = Digest::hash_value(Domain::IdempotentCall, call);
        let record_key = Table::Idempotency.build_digest_key(&key_digest);
        self.charge_fuel(RECORD_FUEL);
        let outcome = match read_record::<KeyRecord>(self.tree, &record_key)? {
            None => {
                let usages = self.read_usages(&call.service, Some(account))?;
                match self.check_key_capacity(&usages, RECORD_OVERHEAD_BYTES, 0) {
                    Ok(()) => return Ok(KeyStatus::New(NewKey { key_digest, call_digest, account: *account })),
                    Err(message) => Some(build_failure(FailureReason::StorageFull, false, message)),
                }
            }
            Some(record) if record.call_digest != call_digest => {
                let message =
                    format!("the idempotency key {:?} was used with another method or argument", key.to_string());
                Some(build_rejection(RejectionReason::IdempotencyKeyReused, message))
            }
            Some(KeyRecord { waiting_requests: Some(mut requests), .. })
                if requests.len() < MAX_WAITING_REQUEST_COUNT =>
            {
                requests.push(*origin);
                self.tree.put(&record_key, codec::encode(&KeyRecord { call_digest, waiting_requests: Some(requests) }));
                return Ok(KeyStatus::Waiting);
            }
            Some(KeyRecord { waiting_requests: None, .. })
                if self.output.replies.get_bytes() < self.limits.max_block_reply_bytes.div_ceil(4) =>
            {
                let outcome_key = Table::IdempotentOutcome.build_digest_key(&key_digest);
                Some(decode_record(&outcome_key, &read_required(self.tree, &outcome_key)?)?)
            }
            Some(_) => None,
        };
        match outcome {
            Some(outcome) => self.complete_retry(origin, outcome),
            None => self.answer_overloaded(origin),
        }
        Ok(KeyStatus::Answered)
    }

    /// Binds `key` to the queued request `origin`.
    pub fn record_running_key(&mut self, origin: &RequestOrigin, service: &ServiceName, key: NewKey) {
        let record = KeyRecord { call_digest: key.call_digest, waiting_requests: Some(Vec::new()) };
        self.tree.put(&Table::Idempotency.build_digest_key(&key.key_digest), codec::encode(&record));
        let request_key = Table::IdempotentRequest.build_request_key(origin.expiry, &origin.id);
        self.tree.put_new(&request_key, codec::encode(&(key.key_digest, service, key.account)));
    }

    /// Stores the `outcome` of the request `origin` under its key, and completes the retries that wait for it.
    pub fn complete_idempotency_key(
        &mut self,
        origin: &RequestOrigin,
        outcome: &CallOutcome,
    ) -> Result<(), StateError> {
        let request_key = Table::IdempotentRequest.build_request_key(origin.expiry, &origin.id);
        let (key_digest, service, account): (Digest, ServiceName, PublicKey) =
            decode_record(&request_key, &read_required(self.tree, &request_key)?)?;
        self.tree.delete(&request_key);
        let record_key = Table::Idempotency.build_digest_key(&key_digest);
        let mut record: KeyRecord = decode_record(&record_key, &read_required(self.tree, &record_key)?)?;
        for request in record.waiting_requests.take().into_iter().flatten() {
            self.complete_retry(&request, outcome.clone());
        }
        if is_refusal(outcome) {
            self.tree.delete(&record_key);
            return Ok(());
        }
        let (usages, outcome_bytes) = (self.read_usages(&service, Some(&account))?, measure_outcome(outcome));
        let outcome = match self.check_key_capacity(&usages, outcome_bytes, self.limits.max_idempotency_bytes / 8) {
            Err(cause) if outcome_bytes > MAX_RESERVED_OUTCOME_BYTES => {
                let message = format!("the update ran, but its outcome of {outcome_bytes} bytes was not kept: {cause}");
                &build_failure(FailureReason::StorageFull, true, message)
            }
            _ => outcome,
        };
        let expiry = self.time.add_ms(self.limits.idempotency_retention_ms);
        self.tree.put_expiring(&record_key, codec::encode(&record), expiry);
        self.tree.put_expiring(&Table::IdempotentOutcome.build_digest_key(&key_digest), codec::encode(outcome), expiry);
        self.add_usage(usages, RECORD_OVERHEAD_BYTES + measure_outcome(outcome), expiry);
        Ok(())
    }

    fn complete_retry(&mut self, origin: &RequestOrigin, outcome: CallOutcome) {
        self.charge_fuel(measure_outcome(&outcome) * OUTCOME_BYTE_FUEL);
        self.complete_request(origin, outcome);
    }

    /// Returns the outcome that replaces that of a keyed update without effects, if the share of `service` is contended.
    pub fn refuse_key_without_effects(&self, service: &ServiceName) -> Result<Option<CallOutcome>, StateError> {
        Ok(self.is_contended(&self.read_usages(service, None)?).then(|| {
            let message = format!(
                "the update had no effect, and the idempotency keys use over half of the service's share of \
                 max_idempotency_bytes = {}, so its outcome is not kept",
                self.limits.max_idempotency_bytes
            );
            build_failure(FailureReason::StorageFull, false, message)
        }))
    }

    fn read_usage(&self, key: Key) -> Result<(Key, Usage), StateError> {
        let mut usage: Usage = read_record(self.tree, &key)?.unwrap_or_default();
        usage.buckets.retain(|(end_time, _)| *end_time >= self.time);
        Ok((key, usage))
    }

    fn read_usages(&self, service: &ServiceName, account: Option<&PublicKey>) -> Result<Usages, StateError> {
        let mut usages = Usages {
            service: self.read_usage(Table::IdempotencyUsage.build_name_key(service))?,
            group: self.read_usage(Table::IdempotencyUsage.build_key(&[]))?,
            account: None,
        };
        if let Some(account) = account.filter(|_| self.is_contended(&usages)) {
            usages.account = Some(self.read_usage(build_account_usage_key(account, service))?);
        }
        Ok(usages)
    }

    fn is_contended(&self, usages: &Usages) -> bool {
        usages.service.1.get_bytes() + usages.group.1.get_bytes() > self.limits.max_idempotency_bytes / 2
    }

    /// Checks that, with `bytes` more, the records of a service are not larger than the unused part of the limit, and
    /// the counted records of an account not larger than the unused part of the share of the service.
    fn check_key_capacity(&self, usages: &Usages, bytes: u64, extra_capacity_bytes: u64) -> Result<(), String> {
        let (service_bytes, group_bytes) = (usages.service.1.get_bytes(), usages.group.1.get_bytes());
        let account_bytes = usages.account.as_ref().map_or(0, |(_, usage)| usage.get_bytes());
        let max_bytes = self.limits.max_idempotency_bytes;
        if service_bytes + group_bytes + 2 * (account_bytes + bytes) <= max_bytes + extra_capacity_bytes {
            return Ok(());
        }
        Err(format!(
            "the idempotency keys exceed their share of max_idempotency_bytes = {max_bytes}: the account counts \
             {account_bytes} bytes, the service {service_bytes} and the group {group_bytes}"
        ))
    }

    fn add_usage(&mut self, usages: Usages, bytes: u64, expiry: Timestamp) {
        let bucket_ms = self.limits.idempotency_retention_ms.div_ceil(BUCKET_COUNT);
        let end_time = Timestamp(expiry.0.next_multiple_of(bucket_ms));
        for (key, mut usage) in [usages.service, usages.group].into_iter().chain(usages.account) {
            match usage.buckets.last_mut() {
                Some((last_end_time, last_bytes)) if *last_end_time >= end_time => *last_bytes += bytes,
                _ => usage.buckets.push((end_time, bytes)),
            }
            self.tree.put_expiring(&key, codec::encode(&usage), end_time);
        }
    }
}
