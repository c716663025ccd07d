//! Clients that send each operation to random replicas until they hold a certified outcome, and record what they saw.

use std::collections::BTreeSet;
use std::time::Duration;

use ssc_client::{PreparedRequest, verify_events, verify_replies};
use ssc_replica::ClientId;
use ssc_types::{
    Action, Bytes, CallOutcome, CertifiedEvents, CertifiedReplies, ClientMessage, DeclineReason, EventBatch, Failure,
    GroupId, IdempotencyKey, Nonce, RejectionReason, RequestOptions, RequestOutcome, RequestTag, ServerMessage,
    UnknownReason, codec,
};

use crate::checker::{Property, Violation, require};
use crate::event::{Event, ProcessIndex};
use crate::guest::ServiceIndex;
use crate::simulation::Simulation;
use crate::workload::Operation;

/// How long a client first waits for an answer. The timeout doubles up to three times.
const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(400);
/// The share of acknowledged updates that a client sends again.
const REPLAY_PROBABILITY: f64 = 0.1;
const WITHHELD_OUTCOME: RequestOutcome = RequestOutcome::Unknown(UnknownReason::OutcomeWithheld);

/// What the client of one operation saw.
#[derive(Clone, Debug)]
pub struct Record {
    pub operation: Operation,
    pub group: GroupId,
    /// When the first request of the operation was sent.
    pub first_start_time: Duration,
    /// When the request that was answered was first sent.
    pub start_time: Duration,
    /// The first final outcome and when it arrived.
    pub completion: Option<(RequestOutcome, Duration)>,
}

impl Record {
    pub fn get_outcome(&self) -> &RequestOutcome {
        &self.completion.as_ref().expect("the operation is answered").0
    }

    pub fn get_end_time(&self) -> Duration {
        self.completion.as_ref().expect("the operation is answered").1
    }

    pub fn is_rejected_for(&self, reason: RejectionReason) -> bool {
        matches!(self.get_outcome(), RequestOutcome::Completed(CallOutcome::Rejected(error)) if error.reason == reason)
    }

    pub fn is_withheld(&self) -> bool {
        *self.get_outcome() == WITHHELD_OUTCOME
    }

    pub fn is_unknown_or_expired(&self) -> bool {
        matches!(self.get_outcome(), RequestOutcome::Unknown(_) | RequestOutcome::Expired)
    }

    pub fn get_failure(&self) -> Option<&Failure> {
        let RequestOutcome::Completed(CallOutcome::Failed(failure)) = self.get_outcome() else { return None };
        Some(failure)
    }

    pub fn get_reply(&self) -> Option<&Bytes> {
        match &self.completion {
            Some((RequestOutcome::Completed(CallOutcome::Replied(value)), _)) => Some(value),
            _ => None,
        }
    }
}

#[derive(Default)]
struct Attempts {
    /// The index of the current request in [`Clients::requests`].
    request: Option<usize>,
    count: u32,
    timeout_count: u32,
    idempotency_key: Option<IdempotencyKey>,
}

#[derive(Default)]
pub struct Clients {
    /// Whether clients send only to running replicas, as a client does that sees its connections close.
    pub avoids_stopped_replicas: bool,
    /// Whether they also avoid replicas that are paused, lead or are slow, as a client does that gets `Standby`.
    pub avoids_standby_replicas: bool,
    /// If set, they take these replicas for paused, instead of those that are.
    pub suspected_processes: Option<BTreeSet<ProcessIndex>>,
    /// The error of the clock from which expiries are derived.
    pub clock_offset_ms: i64,
    /// By operation.
    pub records: Vec<Record>,
    /// The records of an earlier cluster that bind the one that was restored from it.
    pub inherited_records: Vec<Record>,
    /// The verified events that arrived during leases on permanent services.
    pub live_batches: Vec<(ServiceIndex, EventBatch)>,
    attempts: Vec<Attempts>,
    /// Each request with the index of its operation.
    requests: Vec<(usize, PreparedRequest)>,
    /// The index of the request and the attempt, by tag.
    tags: Vec<(usize, u32)>,
}

impl Clients {
    pub fn set_idempotency_key(&mut self, operation: usize, key: IdempotencyKey) {
        self.attempts[operation].idempotency_key = Some(key);
    }

    pub fn discard_request(&mut self, operation: usize) {
        self.attempts[operation].request = None;
    }

    pub fn iter_unanswered(&self) -> impl Iterator<Item = &Record> {
        self.records.iter().filter(|record| record.completion.is_none())
    }
}

impl Simulation {
    /// Makes a client start `operation` after `delay`.
    pub fn schedule_operation(&mut self, delay: Duration, operation: Operation) {
        if let Operation::KeyedUpdate { invocation, is_retry: false } = &operation {
            self.schedule_retries(delay, invocation);
        }
        let (group, start_time) = (operation.get_group(&self.scenario), self.queue.get_time() + delay);
        self.queue.schedule_after(delay, Event::SubmitOperation { operation: self.clients.records.len(), attempt: 0 });
        self.clients.records.push(Record {
            operation,
            group,
            first_start_time: start_time,
            start_time,
            completion: None,
        });
        self.clients.attempts.push(Attempts::default());
    }

    /// Discards the outcome of `operation`, and sends its request again, or a new one if `signs_again`.
    pub fn repeat_operation(&mut self, operation: usize, signs_again: bool) {
        self.clients.records[operation].completion = None;
        let attempts = &mut self.clients.attempts[operation];
        attempts.request.take_if(|_| signs_again);
        self.queue.schedule_after(Duration::ZERO, Event::SubmitOperation { operation, attempt: attempts.count });
    }

    fn prepare_request(&mut self, operation: usize) -> usize {
        let (scenario, record) = (&self.scenario, &mut self.clients.records[operation]);
        let action = record.operation.build_action(scenario);
        let is_signed = match action {
            Action::Query(_) => self.random.draw_bool(0.2),
            Action::Update(_) => action.requires_signature(),
            _ => true,
        };
        let max_lifetime_ms = scenario.registry.limits.max_request_lifetime_ms * 3 / 4;
        let may_expire = self.is_fault_phase && self.random.draw_bool(0.1);
        let lifetime_ms = if may_expire { self.random.draw_scaled(5, 2000) } else { max_lifetime_ms };
        let client_time = self.queue.get_wall_time().add_offset_ms(self.clients.clock_offset_ms);
        let (nonce, expiry) = (Nonce(self.random.draw_bytes()), client_time.add_ms(lifetime_ms));
        let idempotency_key =
            self.clients.attempts[operation].idempotency_key.clone().or(record.operation.get_idempotency_key());
        let (device_key, delegation) = match &record.operation {
            Operation::DeviceStep(step) => step.create_device(scenario, expiry).unzip(),
            _ => (None, None),
        };
        let key = (device_key.as_ref().or(is_signed.then_some(&scenario.user_key)))
            .map(|key| (key, RequestOptions { delegation, idempotency_key }));
        record.start_time = self.queue.get_time();
        let request =
            PreparedRequest::with_options(scenario.registry.cluster, record.group, key, action, nonce, expiry);
        self.clients.requests.push((operation, request));
        self.clients.requests.len() - 1
    }

    pub fn submit_operation(&mut self, operation: usize, attempt: u32) {
        if self.clients.attempts[operation].count != attempt {
            return;
        }
        let request = self.clients.attempts[operation].request.map(|index| &self.clients.requests[index].1);
        if !self.follow_retirement(operation, request.map(|request| request.get_request().expiry)) {
            return;
        }
        let request_index = self.clients.attempts[operation].request.unwrap_or_else(|| self.prepare_request(operation));
        let attempts = &mut self.clients.attempts[operation];
        (attempts.request, attempts.count) = (Some(request_index), attempt + 1);
        if self.clients.records[operation].completion.is_none() {
            let timeout = (ATTEMPT_TIMEOUT + 20 * self.scenario.network_delay) * (1 << attempts.timeout_count.min(3));
            attempts.timeout_count += 1;
            self.queue.schedule_after(timeout, Event::SubmitOperation { operation, attempt: attempt + 1 });
        }
        self.clients.tags.push((request_index, attempt + 1));
        self.send_request(self.clients.tags.len() as RequestTag - 1, Duration::ZERO);
    }

    /// Sends the request of `tag` to a random replica after `extra_delay`.
    fn send_request(&mut self, tag: RequestTag, extra_delay: Duration) {
        let (operation, ref request) = self.clients.requests[self.clients.tags[tag as usize].0];
        let message = Box::new(ClientMessage::Submit { tag, request: request.get_request().clone() });
        let mut recipients = self.list_group_processes(request.get_group());
        if recipients.is_empty() {
            return;
        }
        let is_running = |index: &ProcessIndex| self.processes[*index].running.is_some();
        if self.clients.avoids_stopped_replicas && recipients.iter().any(is_running) {
            recipients.retain(is_running);
        }
        let is_preferred = |index: &ProcessIndex| {
            let process = &self.processes[*index];
            process.running.as_ref().is_some_and(|running| {
                !self.clients.suspected_processes.as_ref().map_or(process.is_paused, |set| set.contains(index))
                    && running.replica.get_leader() != process.config.id
                    && !running.replica.get_controller_status().is_slow
            })
        };
        if self.clients.avoids_standby_replicas && recipients.iter().any(is_preferred) {
            recipients.retain(is_preferred);
        }
        let recipient = self.random.draw_item(&recipients);
        tracing::trace!(time = ?self.queue.get_time(), operation, tag, replica = %self.processes[recipient].config.id, "submit");
        let (delay, client) = (self.draw_network_delay(recipient), ClientId(operation as u64 % 3));
        self.queue.schedule_after(delay + extra_delay, Event::DeliverRequest { recipient, client, message });
    }

    /// Sends the operation again soon, if `tag` is its newest attempt.
    fn retry_attempt(&mut self, tag: RequestTag) {
        let (request_index, attempt) = self.clients.tags[tag as usize];
        let operation = self.clients.requests[request_index].0;
        if self.clients.records[operation].completion.is_none() {
            self.queue
                .schedule_after(self.random.draw_duration_ms(50, 400), Event::SubmitOperation { operation, attempt });
        }
    }

    pub fn handle_server_message(&mut self, sender: ProcessIndex, message: &[u8]) -> Result<(), Violation> {
        let (replica, is_honest) = (self.processes[sender].config.id, self.processes[sender].adversary.is_none());
        let message = codec::decode(message).expect("replicas encode valid messages");
        tracing::trace!(time = ?self.queue.get_time(), %replica, "answers {:.500}", format!("{message:?}"));
        match message {
            ServerMessage::Declined { tag, reason } => {
                let is_invalid = matches!(reason, DeclineReason::Invalid(_));
                require!(!is_invalid, Property::NoCrash, "replica {replica} declined a valid request: {reason}");
                self.count_occurrence("decline");
                self.retry_attempt(tag);
            }
            ServerMessage::Replies(replies) => {
                let find_request = |tag: RequestTag| {
                    let (_, request) = &self.clients.requests[self.clients.tags.get(tag as usize)?.0];
                    Some((request.get_id(), request.get_request().nonce))
                };
                let registry = self.operator.build_registry_at(replica.group, replies.header.epoch);
                match verify_replies(&registry, replica.group, &replies, find_request) {
                    Ok(()) => self.handle_certified_replies(replica.group, replies)?,
                    Err(error) => {
                        require!(!is_honest, Property::Agreement, "replica {replica} sent invalid replies: {error}");
                        self.count_occurrence("forged_reply");
                    }
                }
            }
            ServerMessage::Events(events) => self.handle_events(sender, *events)?,
            ServerMessage::Status(_)
            | ServerMessage::Standby
            | ServerMessage::Admin(_)
            | ServerMessage::LeasesEnded(_) => {}
        }
        Ok(())
    }

    fn handle_events(&mut self, sender: ProcessIndex, events: CertifiedEvents) -> Result<(), Violation> {
        let (replica, is_honest) = (self.processes[sender].config.id, self.processes[sender].adversary.is_none());
        let registry = self.operator.build_registry_at(replica.group, events.header.epoch);
        if let Err(error) = verify_events(&registry, replica.group, &events) {
            require!(!is_honest, Property::Events, "replica {replica} sent invalid events: {error}");
        } else if let Some(service) = self.scenario.services.iter().position(|name| *name == events.service) {
            self.count_occurrence("live_events");
            self.clients.live_batches.push((service, events.batch));
        }
        Ok(())
    }

    fn handle_certified_replies(&mut self, group: GroupId, replies: CertifiedReplies) -> Result<(), Violation> {
        self.replica_checker.check_summary(group, &replies.header)?;
        replies.replies.into_iter().try_for_each(|reply| self.handle_outcome(reply.tag, reply.outcome))
    }

    fn handle_outcome(&mut self, tag: RequestTag, outcome: RequestOutcome) -> Result<(), Violation> {
        let request_index = self.clients.tags[tag as usize].0;
        let operation = self.clients.requests[request_index].0;
        let (record, attempts) = (&mut self.clients.records[operation], &mut self.clients.attempts[operation]);
        let is_payment = record.operation.is_payment();
        let is_update = record.operation.get_invocation().is_some() || is_payment;
        let expiry = self.clients.requests[request_index].1.get_request().expiry;
        let is_from_clock_step =
            expiry.get_ms_since(self.queue.get_wall_time()) > self.scenario.registry.limits.max_request_lifetime_ms;
        let has_run = outcome == WITHHELD_OUTCOME
            || (matches!(record.operation, Operation::Update { .. })
                && outcome == RequestOutcome::Unknown(UnknownReason::RetentionPassed));
        match (&outcome, &record.completion) {
            _ if attempts.request != Some(request_index) => {}
            (RequestOutcome::Completed(_) | RequestOutcome::Expired | RequestOutcome::Moved(_), Some((first, _)))
                if is_update =>
            {
                let is_consistent = *first == outcome || matches!(first, RequestOutcome::Unknown(_));
                require!(
                    is_consistent,
                    Property::ExactlyOnce,
                    "operation {operation} has outcomes {first:?} and {outcome:?}"
                );
            }
            (_, Some(_)) | (RequestOutcome::Pending, _) => {}
            (RequestOutcome::Moved(route), _) => {
                (record.group, attempts.request) = (route.group, None);
                self.retry_attempt(tag);
                self.count_occurrence("followed_route");
                // A faulty replica submits the old request again, perhaps after its service has returned.
                let delay = self.random.draw_up_to(self.scenario.fault_phase_duration);
                self.send_request(tag, delay);
            }
            (RequestOutcome::Unknown(UnknownReason::Overloaded | UnknownReason::ServiceMoving), _) => {
                self.retry_attempt(tag)
            }
            (RequestOutcome::Unknown(UnknownReason::HttpQuotaExceeded), _) => {
                self.count_occurrence("http_quota_exceeded");
                self.retry_attempt(tag)
            }
            (RequestOutcome::Unknown(UnknownReason::ExpiryTooLate), _) if !is_from_clock_step => {
                self.retry_attempt(tag)
            }
            (RequestOutcome::Expired | RequestOutcome::Unknown(_), _) if !record.operation.may_expire() && !has_run => {
                attempts.request = None;
                self.retry_attempt(tag);
            }
            _ => {
                record.completion = Some((outcome, self.queue.get_time()));
                attempts.count += 1;
                if is_payment || (is_update && self.random.draw_bool(REPLAY_PROBABILITY)) {
                    let event = Event::SubmitOperation { operation, attempt: attempts.count };
                    self.queue.schedule_after(self.random.draw_duration_ms(1, 8000), event);
                }
                self.continue_workload(operation);
            }
        }
        Ok(())
    }
}
