//! The admission of requests, their records, and the leaves of the reply tree.
//!
//! A request that changes state has a record from the block that accepts it until the retention period has passed
//! after both its expiry and its completion. A request is accepted only up to its expiry and only without a record,
//! so it runs at most once, and the absence of a record within the retention period proves that it never ran.
//!
//! Block time can return to the confirmed time. So retention counts from the confirmation of the expiry, and a request
//! that is answered as expired before then gets a record too.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use ssc_types::{
    AUTHORIZATION_METHOD, Action, Bytes, CallOutcome, Caller, Digest, GroupId, MAX_INSPECTION_BYTES, MAX_MODULE_BYTES,
    MAX_PAYLOAD_BYTES, MAX_SERVICE_NAME_BYTES, PublicKey, Registry, Rejection, RejectionReason, Request, RequestId,
    RequestOutcome, StateError, StateWrite, SubscriptionRequest, Timestamp, UnknownReason, codec,
};

use crate::context::BlockContext;
use crate::delegation::{build_caller, check_delegation, has_wrong_signer};
use crate::keys::{Table, decode_record, read_record, read_required};
use crate::management::reject_unauthorized;
use crate::task::{Operation, QueuedRequest, RequestOrigin, Task};
use crate::{Payload, RequestError};

/// The size above which an outcome has its own key, so that deduplication never reads much.
pub const MAX_INLINE_OUTCOME_BYTES: u64 = 1 << 10;

/// Checks all that does not depend on state or time, except for the signature itself.
pub fn validate_request(registry: &Registry, group: GroupId, request: &Request) -> Result<(), RequestError> {
    if request.authentication.is_none() && request.action.get_query().is_none() {
        return Err(RequestError::MissingSignature);
    }
    if let Some((authentication, delegation)) = request.authentication.as_ref().zip(request.get_delegation()) {
        check_delegation(request, authentication.signer, delegation)?;
    }
    if request.get_idempotency_key().is_some() && !matches!(request.action, Action::Update(_)) {
        return Err(RequestError::MisplacedIdempotencyKey);
    }
    let (service, subject, actual_bytes, max_bytes) = match &request.action {
        Action::Subscribe(subscription) if subscription.authorization.method.as_str() != AUTHORIZATION_METHOD => {
            return Err(RequestError::WrongAuthorizationMethod);
        }
        Action::Update(call)
        | Action::Query(call)
        | Action::Subscribe(SubscriptionRequest { authorization: call, .. }) => {
            (Some(&call.service), "argument", call.argument.len(), MAX_PAYLOAD_BYTES)
        }
        Action::Deploy { service, argument, .. } => (Some(service), "argument", argument.len(), MAX_PAYLOAD_BYTES),
        Action::Delete(service) | Action::Abort { service, .. } => (Some(service), "argument", 0, 0),
        Action::Diagnose(query) => {
            let (subject, actual_bytes, max_bytes) = query.find_oversized_parameter().unwrap_or_default();
            (query.get_service(), subject, actual_bytes, max_bytes)
        }
        Action::UploadModule(wasm) => (None, "module", wasm.len(), MAX_MODULE_BYTES),
        Action::Manage { service, command } => {
            let (subject, actual_bytes, max_bytes) = command.measure_size();
            (Some(service), subject, actual_bytes, max_bytes)
        }
        Action::Inspect(inspection) => {
            (inspection.get_service(), "inspection", codec::compute_encoded_size(inspection), MAX_INSPECTION_BYTES)
        }
        Action::PinModule { namespace, .. } => (None, "namespace", namespace.len(), MAX_SERVICE_NAME_BYTES),
        Action::Lookup(_) => return Ok(()),
    };
    if actual_bytes > max_bytes {
        return Err(RequestError::TooLarge { subject, actual_bytes, max_bytes });
    }
    match service.map(|service| (service, registry.route_service(service))) {
        Some((service, host_group)) if host_group != group => {
            Err(RequestError::WrongGroup { service: service.clone(), host_group, group })
        }
        _ => Ok(()),
    }
}

pub fn build_rejection(reason: RejectionReason, message: String) -> CallOutcome {
    CallOutcome::Rejected(Rejection { reason, message })
}

/// Returns the size of the value or the message of `outcome`.
pub fn measure_outcome(outcome: &CallOutcome) -> u64 {
    let bytes = match outcome {
        CallOutcome::Replied(value) => value.len(),
        CallOutcome::Rejected(rejection) => rejection.message.len(),
        CallOutcome::Failed(failure) => failure.message.len(),
    };
    bytes as u64
}

#[derive(Debug, Serialize, Deserialize)]
enum RequestRecord<Outcome = CallOutcome> {
    Pending,
    Completed(Outcome),
    /// The outcome is in [`Table::LargeOutcome`].
    CompletedLarge,
    /// It was answered as expired while its expiry was not confirmed.
    Expired,
}

/// The leaves of the current block.
#[derive(Debug, Default)]
pub struct Replies {
    outcomes: Vec<(RequestId, RequestOutcome)>,
    leaves: Vec<Digest>,
    bytes: u64,
    /// The requests that the block has seen, each with whether it has completed them.
    is_completed: HashMap<RequestId, bool>,
}

impl Replies {
    pub fn get_bytes(&self) -> u64 {
        self.bytes
    }

    pub fn push_reply(&mut self, origin: &RequestOrigin, outcome: RequestOutcome) {
        self.push_hashed_reply(origin, &outcome.compute_digest(), outcome);
    }

    pub fn push_hashed_reply(&mut self, origin: &RequestOrigin, outcome_digest: &Digest, outcome: RequestOutcome) {
        if let RequestOutcome::Completed(outcome) = &outcome {
            self.bytes += measure_outcome(outcome);
        }
        self.leaves.push(RequestOutcome::compute_leaf_from_digest(outcome_digest, &origin.id, &origin.nonce));
        self.outcomes.push((origin.id, outcome));
    }

    pub fn into_parts(self) -> (Vec<(RequestId, RequestOutcome)>, Vec<Digest>) {
        (self.outcomes, self.leaves)
    }
}

/// The requests of a block that need more work after the tasks have run.
#[derive(Default)]
pub struct Admission<'a> {
    /// The requests that were queued.
    pub accepted: Vec<RequestOrigin>,
    /// Queries, lookups and duplicates of completed requests.
    pub reads: Vec<(RequestOrigin, &'a Request)>,
    pub diagnostic_queries: Vec<(RequestOrigin, &'a Request)>,
}

impl BlockContext<'_> {
    pub fn admit_requests<'a>(&mut self, payloads: &[&'a Payload]) -> Result<Admission<'a>, StateError> {
        let request_count = payloads.iter().map(|payload| payload.requests.len()).sum();
        let replies = &mut self.output.replies;
        replies.is_completed.reserve(request_count);
        replies.outcomes.reserve(request_count);
        replies.leaves.reserve(request_count);
        let mut admission = Admission::default();
        for (id, request) in payloads.iter().flat_map(|payload| &payload.requests) {
            if has_wrong_signer(request) {
                continue;
            }
            let std::collections::hash_map::Entry::Vacant(entry) = self.output.replies.is_completed.entry(*id) else {
                continue;
            };
            entry.insert(false);
            self.admit_request(
                RequestOrigin { id: *id, nonce: request.nonce, expiry: request.expiry, holds_idempotency_key: false },
                request,
                &mut admission,
            )?;
        }
        Ok(admission)
    }

    fn admit_request<'a>(
        &mut self,
        origin: RequestOrigin,
        request: &'a Request,
        admission: &mut Admission<'a>,
    ) -> Result<(), StateError> {
        // An invalid request is invalid in every block, so its rejection needs no record.
        if let Err(error) = validate_request(self.registry, self.group, request) {
            let outcome = build_rejection(RejectionReason::InvalidRequest, error.to_string());
            let outcome = match request.action {
                // Any other outcome would be read as that of the request which the lookup names.
                Action::Lookup(_) => RequestOutcome::Unknown(UnknownReason::NotReceived),
                _ => RequestOutcome::Completed(outcome),
            };
            self.output.replies.push_reply(&origin, outcome);
            return Ok(());
        }
        // Clients may or may not share a step of the replicas' clocks. A request from such a step keeps its outcome.
        if origin.expiry.get_ms_since(self.time.max(self.state.clock.wall_time)) > self.limits.max_request_lifetime_ms
            && self.read_request_record(origin.expiry, &origin.id)?.is_none()
        {
            self.output.replies.push_reply(&origin, RequestOutcome::Unknown(UnknownReason::ExpiryTooLate));
            return Ok(());
        }
        if let Action::Diagnose(_) = request.action {
            admission.diagnostic_queries.push((origin, request));
            return Ok(());
        }
        let (Some(sender), false) = (request.get_sender(), request.action.is_read()) else {
            admission.reads.push((origin, request));
            return Ok(());
        };
        match self.read_request_record(origin.expiry, &origin.id)? {
            Some(RequestRecord::Pending) => {}
            Some(_) => admission.reads.push((origin, request)),
            None if self.time > origin.expiry => {
                let outcome = self.record_absence(origin.expiry, &origin.id);
                self.output.replies.push_reply(&origin, outcome);
            }
            None => {
                if self.accept_request(origin, sender, request)? {
                    admission.accepted.push(origin);
                }
            }
        }
        Ok(())
    }

    /// Queues a new request and returns `true`, or answers it at once.
    fn accept_request(
        &mut self,
        origin: RequestOrigin,
        sender: &PublicKey,
        request: &Request,
    ) -> Result<bool, StateError> {
        // Owners can still delete and repair their services.
        if !self.has_outcome_capacity(!matches!(request.action, Action::Update(_)) && self.owns_any_namespace(sender)) {
            self.answer_overloaded(&origin);
            return Ok(false);
        }
        let (service, operation, argument) = match &request.action {
            Action::Update(call) => {
                let operation = match request.get_idempotency_key() {
                    Some(key) => Operation::KeyedUpdate(call.method.clone(), Box::new(key.clone())),
                    None => Operation::Update(call.method.clone()),
                };
                (&call.service, operation, call.argument.clone())
            }
            Action::Deploy { service, module, argument } => (service, Operation::Deploy(*module), argument.clone()),
            Action::Delete(service) => (service, Operation::Delete, Bytes::new()),
            Action::UploadModule(wasm) => return self.accept_upload(&origin, sender, wasm).map(|()| false),
            Action::Manage { service, command } => (service, Operation::Manage, codec::encode(command)),
            Action::PinModule { module, namespace, is_pinned } => {
                let outcome = self.pin_module(sender, module, namespace, *is_pinned)?;
                self.complete_request(&origin, outcome);
                return Ok(false);
            }
            Action::Abort { service, invocation } => {
                return self.accept_abort(&origin, sender, service, *invocation).map(|()| false);
            }
            Action::Query(_) | Action::Lookup(_) | Action::Diagnose(_) | Action::Subscribe(_) | Action::Inspect(_) => {
                unreachable!("reads are not accepted")
            }
        };
        let is_management = operation.get_method().is_none();
        if is_management && !self.may_manage(&Caller::User(*sender), service)? {
            self.complete_request(&origin, reject_unauthorized(&Caller::User(*sender), service));
            return Ok(false);
        }
        // A flood of updates must not keep out the command that pauses or repairs their service.
        let max_bytes = self.limits.max_queued_request_bytes * if is_management { 2 } else { 1 };
        if !self.state.scheduler.has_request_capacity(service, max_bytes) {
            self.answer_overloaded(&origin);
            return Ok(false);
        }
        let request =
            QueuedRequest { origin, caller: build_caller(request), accepted_time: self.time, operation, argument };
        self.state.scheduler.push_task(service, Task::Request(request));
        Ok(true)
    }

    /// Completes an upload in this block, so that it precedes every deployment that is ordered after it.
    fn accept_upload(&mut self, origin: &RequestOrigin, sender: &PublicKey, wasm: &[u8]) -> Result<(), StateError> {
        if !self.owns_any_namespace(sender) {
            let message = format!("key {sender} owns no namespace");
            self.complete_request(origin, build_rejection(RejectionReason::NotAuthorized, message));
        } else if self.output.statistics.fuel_used >= self.limits.max_block_fuel {
            self.answer_overloaded(origin);
        } else {
            let outcome = self.upload_module(wasm)?;
            self.complete_request(origin, outcome);
        }
        Ok(())
    }

    pub fn owns_any_namespace(&self, key: &PublicKey) -> bool {
        self.registry.namespaces.values().any(|owners| owners.contains(key))
    }

    pub fn answer_overloaded(&mut self, origin: &RequestOrigin) {
        self.output.statistics.overloaded_request_count += 1;
        self.output.replies.push_reply(origin, RequestOutcome::Unknown(UnknownReason::Overloaded));
    }

    /// Forgets a queued request that has not run, and answers it as overloaded, so that it may be sent again.
    pub fn withdraw_request(&mut self, origin: &RequestOrigin) {
        self.tree.delete(&Table::Request.build_request_key(origin.expiry, &origin.id));
        self.output.replies.is_completed.insert(origin.id, true);
        self.answer_overloaded(origin);
    }

    /// Records the outcome of a request and adds its leaf.
    pub fn complete_request(&mut self, origin: &RequestOrigin, outcome: CallOutcome) {
        let retention_end = self.compute_retention_end(origin.expiry);
        self.count_outcome(measure_outcome(&outcome), retention_end);
        let record = if measure_outcome(&outcome) > MAX_INLINE_OUTCOME_BYTES {
            let key = Table::LargeOutcome.build_request_key(origin.expiry, &origin.id);
            self.tree.put_expiring(&key, codec::encode(&outcome), retention_end);
            RequestRecord::CompletedLarge
        } else {
            RequestRecord::Completed(&outcome)
        };
        let key = Table::Request.build_request_key(origin.expiry, &origin.id);
        codec::visit_encoding(&record, |value| self.tree.put_expiring_slice(&key, value, retention_end));
        self.output.replies.is_completed.insert(origin.id, true);
        self.output.replies.push_reply(origin, RequestOutcome::Completed(outcome));
    }

    /// Records those of the `accepted` requests that this block has not completed.
    pub fn record_pending_requests(&mut self, accepted: &[RequestOrigin]) {
        for origin in accepted.iter().filter(|origin| !self.output.replies.is_completed[&origin.id]) {
            let key = Table::Request.build_request_key(origin.expiry, &origin.id);
            self.tree.put_record(&key, &<RequestRecord>::Pending, false);
        }
    }

    /// Returns what the state proves about the request `id` that expires at `expiry`.
    pub fn look_up_request(&mut self, expiry: Timestamp, id: &RequestId) -> Result<RequestOutcome, StateError> {
        Ok(match self.read_request_record(expiry, id)? {
            None => self.record_absence(expiry, id),
            Some(RequestRecord::Expired) => RequestOutcome::Expired,
            Some(RequestRecord::Pending) => RequestOutcome::Pending,
            Some(RequestRecord::Completed(outcome)) => RequestOutcome::Completed(outcome),
            Some(RequestRecord::CompletedLarge) => {
                let key = Table::LargeOutcome.build_request_key(expiry, id);
                RequestOutcome::Completed(decode_record(&key, &read_required(self.tree, &key)?)?)
            }
        })
    }

    fn read_request_record(&self, expiry: Timestamp, id: &RequestId) -> Result<Option<RequestRecord>, StateError> {
        read_record(self.tree, &Table::Request.build_request_key(expiry, id))
    }

    pub fn compute_retention_end(&self, expiry: Timestamp) -> Timestamp {
        self.state.clock.compute_served_expiry(expiry).add_ms(self.limits.outcome_retention_ms)
    }

    /// Returns the outcome of a request without a record, and makes `Expired` final.
    fn record_absence(&mut self, expiry: Timestamp, id: &RequestId) -> RequestOutcome {
        if (self.state.clock.confirmed_time..self.time).contains(&expiry) {
            let key = Table::Request.build_request_key(expiry, id);
            if !self.has_outcome_capacity(false) {
                return RequestOutcome::Unknown(UnknownReason::Overloaded);
            }
            let retention_end = self.compute_retention_end(expiry);
            self.tree.put_expiring(&key, codec::encode(&<RequestRecord>::Expired), retention_end);
            self.count_outcome(0, retention_end);
        }
        self.explain_absence(expiry)
    }

    pub fn explain_absence(&self, expiry: Timestamp) -> RequestOutcome {
        match self.state.clock.confirmed_time.get_ms_since(expiry) {
            _ if self.time <= expiry => RequestOutcome::Unknown(UnknownReason::NotReceived),
            age_ms if age_ms <= self.limits.outcome_retention_ms => RequestOutcome::Expired,
            _ => RequestOutcome::Unknown(UnknownReason::RetentionPassed),
        }
    }
}
