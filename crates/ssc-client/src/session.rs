//! The operations in progress in one group.
//!
//! An operation ends with a certified outcome from any of its attempts. Everything else that a replica says, and its
//! silence, only decides where and when the request is sent again (see [`retry`]).

pub(crate) mod events;
mod member;
mod pacing;
mod receive;
mod restart;
mod retirement;
mod retry;
mod sequence_map;
mod unsent_queue;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ssc_crypto::SigningKey;
use ssc_transport::Endpoint;
use ssc_types::{
    CertifiedReplies, ClientMessage, GroupId, Registry, ReplicaId, RequestOutcome, RequestTag, ServerMessage,
    Statement, Timestamp,
};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use self::events::{EventLease, EventStreams};
use self::member::Member;
use self::pacing::{LatencyEstimate, MedianEstimate, RetryBudget};
use self::sequence_map::SequenceMap;
use crate::group_health::HealthTable;
use crate::responder::{Responder, WakeOnDrop};
use crate::{CertifiedOutcome, ClientError, ClientSettings, PreparedRequest};

/// The number of recent heights whose verified header is remembered.
const CERTIFICATE_CACHE_SIZE: usize = 256;
/// How often queued operations look for a replica and a retry token.
const QUEUE_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A connection on which a status request stays unanswered for this long without progress is closed.
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
/// A group counts as unreachable if the dials of its members stay unanswered for this long.
const SILENT_DIAL_DURATION: Duration = Duration::from_millis(500);
/// The ratio of timer entries to operations above which the stale entries are dropped.
const MAX_TIMERS_PER_OPERATION: usize = 3;
/// A busy thread writes to a group this often within its smoothed latency.
const WRITES_PER_LATENCY: u32 = 8;
/// Requests of this total size are written at once.
const FULL_WRITE_BYTES: usize = 8 << 10;
/// The typical size of a signed request without its payload.
const REQUEST_OVERHEAD_BYTES: usize = 160;

pub(crate) type OperationResult = Result<CertifiedOutcome<RequestOutcome>, ClientError>;

/// A request for the status of one replica, or an admin command.
pub(crate) struct StatusRequest {
    pub(crate) message: ClientMessage,
    pub(crate) responder: oneshot::Sender<Result<ServerMessage, ClientError>>,
}

type OperationId = u64;
/// One bit per member index.
type MemberSet = u16;

const _: () = assert!(ssc_types::GROUP_SIZES[ssc_types::GROUP_SIZES.len() - 1] <= MemberSet::BITS as usize);

/// What a caller hands to the I/O thread.
pub(crate) struct Submission {
    pub(crate) request: PreparedRequest,
    /// The key of a signed read, which gets a new nonce and signature for each attempt.
    pub(crate) signer: Option<Box<SigningKey>>,
    pub(crate) responder: Responder,
    pub(crate) responders: Responders,
    /// When the operation ends without an outcome.
    pub(crate) deadline: Instant,
    /// Its part of the client's capacity, which the I/O thread takes. With `fail_fast`, the caller holds it instead.
    #[expect(dead_code, reason = "dropping it returns the capacity")]
    pub(crate) permit: Option<OwnedSemaphorePermit>,
}

impl Submission {
    /// Returns whether the operation has waited for the lifetime of its request or for half of its timeout. A queue whose oldest
    /// entry is stale starts its newest one first, because in a lasting overload each would otherwise start too late.
    pub(crate) fn is_stale(&self, now: Instant, settings: &ClientSettings) -> bool {
        let age = settings.timeout.saturating_sub(self.deadline.saturating_duration_since(now));
        age >= settings.request_lifetime.min(settings.timeout / 2)
    }
}

/// Who gets further results of an operation, before its outcome is delivered.
#[derive(Default)]
pub(crate) struct Responders {
    /// Gets the reply with a proof of its own.
    pub(crate) proof: Option<oneshot::Sender<CertifiedReplies>>,
    /// Gets the lease of a subscription, if it is granted one.
    pub(crate) lease: Option<oneshot::Sender<EventLease>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// In one of the queues of the session.
    Queued,
    /// Waiting for the answer to the newest attempt. Older attempts may be open too.
    Sent { member: usize, tag: RequestTag },
    /// Waiting for the end of a backoff.
    BackingOff,
    /// A copy was answered with `Replayed`. That is the outcome, unless an open attempt gets another one before the timer.
    HoldingReplayed,
}

struct Operation {
    submission: Submission,
    start_time: Instant,
    /// The expiry of the request at `start_time`.
    first_expiry: Timestamp,
    phase: Phase,
    /// The time of the one entry in `Session::timers` that is not stale.
    timer: Instant,
    /// When the newest attempt times out even if its member delivers other replies.
    attempt_deadline: Instant,
    attempt_count: u32,
    open_attempt_count: u32,
    timeout_count: u32,
    backoff_count: u32,
    /// The members that were asked. It is cleared when only these can be asked again.
    tried_members: MemberSet,
    overloaded_members: MemberSet,
    /// Whether an attempt ended without a decline, so that the request may be running.
    has_lost_attempt: bool,
    /// In [`Phase::HoldingReplayed`], the outcome and its proof.
    held_reply: Option<Box<(CertifiedOutcome<RequestOutcome>, Option<CertifiedReplies>)>>,
}

impl Operation {
    fn get_service(&self) -> Option<&ssc_types::ServiceName> {
        self.submission.request.get_request().action.get_call().map(|call| &call.service)
    }
}

/// The member that receives first attempts. Consecutive requests stay with one member, so that they share a write, a
/// batch and a reply proof, and then move on to spread the load.
struct Rotation {
    member: usize,
    start_time: Instant,
    sent_bytes: usize,
}

pub(crate) struct Session {
    registry: Arc<Registry>,
    settings: Arc<ClientSettings>,
    health: HealthTable,
    /// Until this time, a request that fails shows an overload and not a failed group.
    overloaded_until: Instant,
    group: GroupId,
    members: Vec<Member>,
    rotation: Rotation,
    operations: SequenceMap<Operation>,
    next_operation: OperationId,
    /// They become operations together, at `next_write_time` at the latest.
    submissions: Vec<Submission>,
    /// Their estimated size.
    submission_bytes: usize,
    next_write_time: Instant,
    /// Completion leaves its entry behind, which is cheaper than removing it.
    timers: BinaryHeap<Reverse<(Instant, OperationId)>>,
    /// Operations that wait for a member to make their first attempt.
    unsent_queue: unsent_queue::UnsentQueue,
    /// Whether a request has had another flow than 0, so that several users share the connections.
    has_flows: bool,
    /// Operations that wait for a member and a retry token.
    retry_queue: VecDeque<OperationId>,
    events: EventStreams,
    latency: LatencyEstimate,
    /// Of updates and of reads.
    median_latencies: [MedianEstimate; 2],
    budget: RetryBudget,
    restart: restart::Restart,
    /// Statements whose signature was verified, indexed by height modulo the length.
    verified_statements: Vec<Option<Statement>>,
    /// The last decline or connection error, for error messages.
    last_failure: String,
    /// The request queues that have new results.
    queue_wakers: Vec<WakeOnDrop>,
}

impl Session {
    pub(crate) fn new(
        registry: Arc<Registry>,
        settings: Arc<ClientSettings>,
        health: HealthTable,
        group: GroupId,
        now: Instant,
    ) -> Self {
        let member_count = registry.groups[group.to_index()].members.len();
        Self {
            registry,
            settings,
            health,
            overloaded_until: now,
            group,
            members: (0..member_count as u8).map(|member| Member::new(ReplicaId { group, member }, now)).collect(),
            rotation: Rotation { member: rand::random_range(0..member_count.max(1)), start_time: now, sent_bytes: 0 },
            operations: SequenceMap::default(),
            next_operation: 0,
            submissions: Vec::new(),
            submission_bytes: 0,
            next_write_time: now,
            timers: BinaryHeap::new(),
            unsent_queue: Default::default(),
            has_flows: false,
            retry_queue: VecDeque::new(),
            events: EventStreams::default(),
            latency: LatencyEstimate::default(),
            median_latencies: Default::default(),
            budget: RetryBudget::new(now),
            restart: Default::default(),
            verified_statements: vec![None; CERTIFICATE_CACHE_SIZE],
            last_failure: "no replica has answered".into(),
            queue_wakers: Vec::new(),
        }
    }

    /// Follows a newer registry. A member with a new key or address is dialed at once.
    pub(crate) fn set_registry(&mut self, now: Instant, endpoint: &mut Endpoint, registry: Arc<Registry>) {
        let (group, member_count) = (self.group, registry.groups[self.group.to_index()].members.len());
        if registry.is_retired(group) {
            self.finish_retired_operations(&registry);
        } else if registry.get_scope(group).epoch > self.registry.get_scope(group).epoch {
            self.record_handover(now);
        }
        for index in member_count..self.members.len() {
            self.disconnect_member(now, endpoint, index, "a resize has dropped it");
        }
        self.members.truncate(member_count);
        let added_members = self.members.len() as u8..member_count as u8;
        self.members.extend(added_members.map(|member| Member::new(ReplicaId { group, member }, now)));
        self.rotation.member %= member_count.max(1);
        for member in &mut self.members {
            if registry.get_member(member.id) != self.registry.get_member(member.id) {
                (member.redial_time, member.failure_count, member.has_mismatch) = (now, 0, false);
            }
        }
        if registry.get_group_version(self.group) > self.registry.get_group_version(self.group) {
            self.record_upgrade(now, endpoint.get_history());
        }
        self.registry = registry;
    }

    /// Returns whether no member is connected, and a dial has failed or has been silent for [`SILENT_DIAL_DURATION`].
    pub(crate) fn is_unreachable(&self, now: Instant) -> bool {
        !self.members.iter().any(|member| member.is_connected)
            && self.members.iter().any(|member| {
                member.failure_count > 0
                    || member.connection.is_some() && now >= member.dial_time + SILENT_DIAL_DURATION
            })
    }

    /// Returns whether an operation or a status request is in progress.
    pub(crate) fn has_waiters(&self) -> bool {
        !self.operations.is_empty() || self.members.iter().any(|member| !member.status_waiters.is_empty())
    }

    pub(crate) fn get_operation_count(&self) -> usize {
        self.operations.len()
    }

    /// Returns the least interval between two writes of first attempts by a busy thread.
    pub(crate) fn get_write_interval(&self) -> Duration {
        (self.latency.get_mean().unwrap_or_default() / WRITES_PER_LATENCY).min(self.settings.max_coalescing_delay)
    }

    pub(crate) fn push_submission(&mut self, submission: Submission) {
        self.submission_bytes += REQUEST_OVERHEAD_BYTES + submission.request.get_payload_bytes();
        self.submissions.push(submission);
    }

    /// Starts the operations of the submissions, or returns the time until which they wait for others.
    fn start_submissions(&mut self, now: Instant, endpoint: &mut Endpoint, is_busy: bool) -> Option<Instant> {
        if self.submissions.is_empty() {
            return None;
        }
        if is_busy && self.submission_bytes < FULL_WRITE_BYTES && now < self.next_write_time {
            return Some(self.next_write_time);
        }
        (self.submission_bytes, self.next_write_time) = (0, now + self.get_write_interval());
        let next_submissions = Vec::with_capacity(self.submissions.len());
        for submission in std::mem::replace(&mut self.submissions, next_submissions) {
            self.start_operation(now, endpoint, submission);
        }
        None
    }

    fn start_operation(&mut self, now: Instant, endpoint: &mut Endpoint, submission: Submission) {
        self.restart.record_operation(now);
        self.has_flows |= submission.request.flow != 0;
        if self.members.is_empty() {
            let result = retirement::build_retired_result(&self.registry, &submission);
            return self.queue_wakers.extend(submission.responder.send_result(result));
        }
        if now >= submission.deadline {
            let (group, reference) = (self.group, submission.request.get_reference());
            let cause = format!("the timeout of {:?} passed before the request was sent", self.settings.timeout);
            let error = ClientError::Unavailable { group, reference, cause };
            return self.queue_wakers.extend(submission.responder.send_result(Err(error)));
        }
        let id = self.next_operation;
        self.next_operation += 1;
        let operation = Operation {
            first_expiry: submission.request.get_request().expiry,
            submission,
            start_time: now,
            phase: Phase::Queued,
            timer: now,
            attempt_deadline: now,
            attempt_count: 0,
            open_attempt_count: 0,
            timeout_count: 0,
            backoff_count: 0,
            tried_members: 0,
            overloaded_members: 0,
            has_lost_attempt: false,
            held_reply: None,
        };
        self.operations.insert(id, operation);
        self.dial_members(now, endpoint);
        if !(self.unsent_queue.is_empty() && self.try_first_attempt(now, endpoint, id)) {
            self.enqueue_operation(now, id);
        }
    }

    pub(crate) fn request_status(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        member: usize,
        request: StatusRequest,
    ) {
        let replica = ReplicaId { group: self.group, member: member as u8 };
        match self.members.get_mut(member) {
            Some(member) => member.request_status(now, endpoint, request),
            None => {
                let error = ClientError::Unreachable { replica, cause: "a resize has dropped it".into() };
                let _ = request.responder.send(Err(error));
            }
        }
    }

    /// Runs the due timers, drains the queues, and returns when it must be called again.
    pub(crate) fn advance(&mut self, now: Instant, endpoint: &mut Endpoint, is_busy: bool) -> Option<Instant> {
        let write_deadline = self.start_submissions(now, endpoint, is_busy);
        for index in 0..self.members.len() {
            if self.members[index].is_status_overdue(now, endpoint, self.settings.timeout) {
                self.disconnect_member(now, endpoint, index, &format!("no status arrived within {STATUS_TIMEOUT:?}"));
            }
            self.enforce_attempt_limit(now, endpoint, index);
            self.members[index].update_receive_time(now, endpoint);
        }
        self.run_timers(now, endpoint);
        if !self.operations.is_empty() {
            self.dial_members(now, endpoint);
        }
        self.drain_queues(now, endpoint);
        self.budget.refill_tokens(now);
        self.wake_queues();

        let has_queue = !(self.unsent_queue.is_empty() && self.retry_queue.is_empty());
        let queue_deadline = has_queue.then(|| now + QUEUE_POLL_INTERVAL);
        self.timers
            .peek()
            .map(|Reverse((time, _))| *time)
            .into_iter()
            .chain(queue_deadline)
            .chain(write_deadline)
            .chain(self.events.advance(now))
            .min()
    }

    pub(crate) fn wake_queues(&mut self) {
        self.queue_wakers.clear();
    }

    /// Under load, the heap is rebuilt before its stale entries are due, which is cheaper than popping each.
    fn run_timers(&mut self, now: Instant, endpoint: &mut Endpoint) {
        if self.timers.len() > MAX_TIMERS_PER_OPERATION * self.operations.len() {
            self.operations.shrink_to(MAX_TIMERS_PER_OPERATION * self.timers.len());
            self.timers.clear();
            self.timers.extend(self.operations.iter().map(|(id, operation)| Reverse((operation.timer, id))));
        }
        if self.timers.peek().is_none_or(|Reverse((time, _))| *time > now) {
            return;
        }
        while let Some(&Reverse((time, id))) = self.timers.peek() {
            let is_stale = self.operations.get(&id).is_none_or(|operation| operation.timer != time);
            if !is_stale && time > now {
                break;
            }
            self.timers.pop();
            if !is_stale {
                self.handle_timer(now, endpoint, id);
            }
        }
    }

    fn dial_members(&mut self, now: Instant, endpoint: &mut Endpoint) {
        for member in &mut self.members {
            if member.connection.is_none() && now >= member.redial_time {
                member.start_dial(now, endpoint);
            }
        }
    }

    /// Returns f + 1, the number of members of which at least one is honest.
    fn get_witness_count(&self) -> u32 {
        self.registry.groups[self.group.to_index()].get_fault_tolerance() as u32 + 1
    }

    fn get_operation(&mut self, id: OperationId) -> &mut Operation {
        self.operations.get_mut(&id).unwrap_or_else(|| panic!("operation {id} is finished"))
    }

    /// Replaces the timer of operation `id`. It fires after `delay`, or at the deadline of the operation.
    fn set_timer(&mut self, now: Instant, id: OperationId, delay: Duration) {
        let operation = self.get_operation(id);
        let time = now + delay.min(operation.submission.deadline.saturating_duration_since(now));
        operation.timer = time;
        self.timers.push(Reverse((time, id)));
    }

    fn finish_operation(&mut self, id: OperationId, result: OperationResult) {
        if let Some(operation) = self.operations.remove(&id) {
            let has_failed = matches!(result, Err(ClientError::Unknown { .. } | ClientError::Unavailable { .. }))
                && Instant::now() >= self.overloaded_until;
            self.health[self.group.to_index()].record_result(result.is_ok(), has_failed);
            self.queue_wakers.extend(operation.submission.responder.send_result(result));
        }
    }

    fn finish_with_reply(
        &mut self,
        id: OperationId,
        outcome: CertifiedOutcome<RequestOutcome>,
        proof: Option<CertifiedReplies>,
    ) {
        if let Some((responder, proof)) = self.get_operation(id).submission.responders.proof.take().zip(proof) {
            let _ = responder.send(proof);
        }
        self.finish_operation(id, Ok(outcome));
    }

    fn finish_as_unknown(&mut self, id: OperationId, cause: String) {
        let reference = self.get_operation(id).submission.request.get_reference();
        self.finish_operation(id, Err(ClientError::Unknown { group: self.group, reference, cause }));
    }

    fn finish_as_unavailable(&mut self, id: OperationId) {
        let reference = self.get_operation(id).submission.request.get_reference();
        let cause = self.last_failure.clone();
        self.finish_operation(id, Err(ClientError::Unavailable { group: self.group, reference, cause }));
    }
}
