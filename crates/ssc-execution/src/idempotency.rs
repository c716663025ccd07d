//! Idempotency keys: of all updates that one account sends to one service with one key, only the first runs.
//!
//! The others get its outcome, at once or when it completes. An outcome is kept for `idempotency_retention_ms` after
//! the completion and is never evicted earlier, so a full table refuses new keys. A rejection, which proves that
//! nothing ran, frees the key.
//!
//! Records expire in the state tree without a write, so their size is counted in buckets that expire with them.

use serde::{Deserialize, Serialize};
use ssc_types::{
    CallOutcome, Digest, Domain, FailureReason, IdempotencyKey, MethodCall, PublicKey, RejectionReason, ServiceName,
    StateError, StateWrite, Timestamp, codec,
};

use crate::context::BlockContext;
use crate::cost::OUTCOME_BYTE_FUEL;
use crate::keys::{Key, Table, decode_record, read_record, read_required};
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

/// A key without a record, which [`BlockContext::record_running_key`] stores once its request is queued.
pub struct NewKey {
    key_digest: Digest,
    call_digest: Digest,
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

fn build_usage_keys(service: &ServiceName) -> [Key; 2] {
    [Table::IdempotencyUsage.build_name_key(service), Table::IdempotencyUsage.build_key(&[])]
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
            None => match self.check_key_capacity(&self.read_usages(&call.service)?, RECORD_OVERHEAD_BYTES, 0) {
                Ok(()) => return Ok(KeyStatus::New(NewKey { key_digest, call_digest })),
                Err(message) => Some(build_failure(FailureReason::StorageFull, false, message)),
            },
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
        self.tree.put_new(&request_key, codec::encode(&(key.key_digest, service)));
    }

    /// Stores the `outcome` of the request `origin` under its key, and completes the retries that wait for it.
    pub fn complete_idempotency_key(
        &mut self,
        origin: &RequestOrigin,
        outcome: &CallOutcome,
    ) -> Result<(), StateError> {
        let request_key = Table::IdempotentRequest.build_request_key(origin.expiry, &origin.id);
        let (key_digest, service): (Digest, ServiceName) =
            decode_record(&request_key, &read_required(self.tree, &request_key)?)?;
        self.tree.delete(&request_key);
        let record_key = Table::Idempotency.build_digest_key(&key_digest);
        let mut record: KeyRecord = decode_record(&record_key, &read_required(self.tree, &record_key)?)?;
        for request in record.waiting_requests.take().into_iter().flatten() {
            self.complete_retry(&request, outcome.clone());
        }
        if matches!(outcome, CallOutcome::Rejected(_)) {
            self.tree.delete(&record_key);
            return Ok(());
        }
        let (usages, outcome_bytes) = (self.read_usages(&service)?, measure_outcome(outcome));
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
        self.add_usage(&service, usages, RECORD_OVERHEAD_BYTES + measure_outcome(outcome), expiry);
        Ok(())
    }

    fn complete_retry(&mut self, origin: &RequestOrigin, outcome: CallOutcome) {
        self.charge_fuel(measure_outcome(&outcome) * OUTCOME_BYTE_FUEL);
        self.complete_request(origin, outcome);
    }

    /// Returns the unexpired usage of `service` and that of the group.
    fn read_usages(&self, service: &ServiceName) -> Result<[Usage; 2], StateError> {
        let [service_usage, group_usage] = build_usage_keys(service).map(|key| {
            let mut usage: Usage = read_record(self.tree, &key)?.unwrap_or_default();
            usage.buckets.retain(|(end_time, _)| *end_time >= self.time);
            Ok::<_, StateError>(usage)
        });
        Ok([service_usage?, group_usage?])
    }

    /// Checks that, with `bytes` more, the records of a service are not larger than the unused part of the limit.
    fn check_key_capacity(&self, usages: &[Usage; 2], bytes: u64, extra_capacity_bytes: u64) -> Result<(), String> {
        let ([service_bytes, group_bytes], max_bytes) =
            (usages.each_ref().map(Usage::get_bytes), self.limits.max_idempotency_bytes);
        if service_bytes + group_bytes + 2 * bytes <= max_bytes + extra_capacity_bytes {
            return Ok(());
        }
        Err(format!(
            "the idempotency keys exceed the service's share of max_idempotency_bytes = {max_bytes}: the service uses \
             {service_bytes} bytes and the group {group_bytes}"
        ))
    }

    fn add_usage(&mut self, service: &ServiceName, usages: [Usage; 2], bytes: u64, expiry: Timestamp) {
        let bucket_ms = self.limits.idempotency_retention_ms.div_ceil(BUCKET_COUNT);
        let end_time = Timestamp(expiry.0.next_multiple_of(bucket_ms));
        for (key, mut usage) in build_usage_keys(service).into_iter().zip(usages) {
            match usage.buckets.last_mut() {
                Some((last_end_time, last_bytes)) if *last_end_time >= end_time => *last_bytes += bytes,
                _ => usage.buckets.push((end_time, bytes)),
            }
            self.tree.put_expiring(&key, codec::encode(&usage), end_time);
        }
    }
}
