//! The connection to one replica, and what the client has observed about it.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use ssc_transport::{ConnectionId, Endpoint, Priority, compute_backoff};
use ssc_types::{ClientMessage, Nonce, ReplicaId, RequestId, RequestTag, ServiceName, codec};

use super::sequence_map::SequenceMap;
use super::{OperationId, StatusRequest};
use crate::ClientError;

const INITIAL_DELAY: Duration = Duration::from_millis(20);
/// The longest redial delay, and the longest time for which a decline diverts requests from a replica.
const MAX_DELAY: Duration = Duration::from_secs(1);
/// How long a replica gets no requests for a service that it reports to be overloaded.
const SERVICE_DECLINE_DURATION: Duration = Duration::from_millis(50);
/// How long after a decline for overload the attempts at a replica stay limited.
const OVERLOAD_DURATION: Duration = Duration::from_millis(500);
/// The lowest such limit. Fewer attempts bring too few replies to clock the next ones.
const MIN_ATTEMPT_LIMIT: usize = 8;
/// The interval at which a suspected replica gets a copy of a request.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// How long other replicas are preferred to one that reports to be on standby.
const STANDBY_DURATION: Duration = Duration::from_secs(2);
/// A replica on standby gets a probe in the second half of that time, which renews the report without delaying an
/// operation. That needs this many first attempts since its last report or probe, which bounds the share of copies.
const STANDBY_PROBE_ATTEMPT_COUNT: u32 = 32;
pub(super) const MAX_STANDBY_PROBE_BYTES: usize = 4 << 10;
/// How long a replica gets no large requests after one has timed out there. No probe ends that, because only a large one could.
const LARGE_REQUEST_PENALTY: Duration = Duration::from_secs(60);
/// The number of consecutive slow messages after which a replica is suspected. One may hold only awaited calls.
const MAX_SLOW_MESSAGE_COUNT: u32 = 3;
/// A connection with more unsent bytes gets no further requests, which keeps its queue below the transport's limits.
const MAX_BACKLOG_BYTES: usize = 1 << 20;
/// It exceeds the keep-alive frames of a timeout.
const MIN_PROGRESS_BYTES: u64 = 16 << 10;
/// A faulty member that keeps sending delays a status request or command by no more than this.
const MAX_COMMAND_DURATION: Duration = Duration::from_secs(300);

/// A request that was sent on the current connection and is not answered yet. It outlives its operation, because its
/// leaf is needed to verify the other replies under the same proof.
pub(super) struct Attempt {
    pub(super) operation: OperationId,
    pub(super) id: RequestId,
    pub(super) nonce: Nonce,
    pub(super) send_time: Instant,
    /// Whether the replica paces the request to its peers, while smaller ones pass.
    pub(super) is_large: bool,
}

pub(super) struct Member {
    pub(super) id: ReplicaId,
    pub(super) connection: Option<ConnectionId>,
    pub(super) is_connected: bool,
    /// By their tags.
    pub(super) attempts: SequenceMap<Attempt>,
    pub(super) next_tag: RequestTag,
    /// The status requests and admin commands with their start times, in the order of the answers.
    pub(super) status_waiters: VecDeque<(StatusRequest, Instant)>,
    /// For the first of those: the last time at which the connection had made progress, and its received bytes then.
    status_progress: Option<(Instant, u64)>,
    /// The received bytes of the connection, and the time since which they have not changed.
    receive_progress: (u64, Instant),
    /// Whether the last connection failed because of a wrong cluster file, key or version.
    pub(super) has_mismatch: bool,
    pub(super) last_reply_time: Option<Instant>,
    pub(super) last_large_reply_time: Option<Instant>,
    large_request_penalty_end: Instant,
    /// The start of the last dial.
    pub(super) dial_time: Instant,
    pub(super) redial_time: Instant,
    /// Connection failures since the last message.
    pub(super) failure_count: u32,
    /// Until this time the replica gets no requests, because it declined one.
    declining_until: Instant,
    decline_count: u32,
    /// Until this time the replica counts as overloaded, and gets requests only while it has fewer than `attempt_limit`.
    overloaded_until: Instant,
    attempt_limit: Option<usize>,
    /// The service that it last reported to be overloaded, and the time until which it gets no requests for it.
    overloaded_service: Option<(ServiceName, Instant)>,
    standby_until: Instant,
    /// The first attempts at other replicas since `standby_until` was set.
    bypassing_attempt_count: u32,
    /// The lowest latency among the replies of its last message.
    pub(super) last_latency: Option<Duration>,
    slow_message_count: u32,
    /// Set while other replicas are preferred, because this one was silent or slow, or sent an invalid message.
    next_probe_time: Option<Instant>,
}

impl Member {
    pub(super) fn new(id: ReplicaId, now: Instant) -> Self {
        Self {
            id,
            connection: None,
            is_connected: false,
            attempts: SequenceMap::default(),
            next_tag: 0,
            status_waiters: VecDeque::new(),
            status_progress: None,
            receive_progress: (0, now),
            has_mismatch: false,
            last_reply_time: None,
            last_large_reply_time: None,
            large_request_penalty_end: now,
            dial_time: now,
            redial_time: now,
            failure_count: 0,
            declining_until: now,
            decline_count: 0,
            overloaded_until: now,
            attempt_limit: None,
            overloaded_service: None,
            standby_until: now,
            bypassing_attempt_count: 0,
            last_latency: None,
            slow_message_count: 0,
            next_probe_time: None,
        }
    }

    pub(super) fn start_dial(&mut self, now: Instant, endpoint: &mut Endpoint) {
        if now > self.redial_time + MAX_DELAY {
            // The failures are from before an idle period and say nothing about the present.
            (self.failure_count, self.has_mismatch) = (0, false);
        }
        (self.connection, self.dial_time) = (Some(endpoint.dial(self.id)), now);
    }

    /// Returns whether a dial is in progress and no recent one has failed.
    pub(super) fn is_connecting(&self) -> bool {
        self.connection.is_some() && !self.is_connected && self.failure_count == 0
    }

    pub(super) fn is_declining(&self, now: Instant) -> bool {
        now < self.declining_until
            || self.is_overloaded(now) && self.attempt_limit.is_some_and(|limit| self.attempts.len() >= limit)
    }

    pub(super) fn is_overloaded(&self, now: Instant) -> bool {
        now < self.overloaded_until
    }

    /// Limits the attempts to those that the replica has not declined, so that the excess is refused or waits in the client,
    /// and not in the socket. With few attempts, the replica gets no request for `retry_after`.
    pub(super) fn record_overload(&mut self, now: Instant, retry_after: Duration) {
        let has_many_attempts = self.attempts.len() >= MIN_ATTEMPT_LIMIT;
        self.attempt_limit = match self.attempt_limit.filter(|_| self.is_overloaded(now)) {
            Some(limit) => Some(MIN_ATTEMPT_LIMIT.max(limit - 1)),
            None => has_many_attempts.then_some(self.attempts.len()),
        };
        (self.overloaded_until, self.failure_count, self.next_probe_time) = (now + OVERLOAD_DURATION, 0, None);
        if !has_many_attempts {
            self.record_decline(now, retry_after);
        }
    }

    /// Lets two attempts follow each of `reply_count` that are about to close. So the replica gets at most twice what it completes.
    pub(super) fn raise_attempt_limit(&mut self, reply_count: usize) {
        if let Some(limit) = &mut self.attempt_limit {
            *limit = (*limit + reply_count).min(2 * self.attempts.len()).max(*limit);
        }
    }

    pub(super) fn is_declining_service(&self, now: Instant, service: &ServiceName) -> bool {
        self.overloaded_service.as_ref().is_some_and(|(name, end_time)| now < *end_time && name == service)
    }

    pub(super) fn record_service_decline(&mut self, now: Instant, service: &ServiceName) {
        if !self.is_declining_service(now, service) {
            let duration = SERVICE_DECLINE_DURATION.mul_f64(rand::random_range(1.0..1.5));
            self.overloaded_service = Some((service.clone(), now + duration));
        }
    }

    pub(super) fn is_standby(&self, now: Instant) -> bool {
        now < self.standby_until
    }

    pub(super) fn record_standby(&mut self, now: Instant) {
        (self.standby_until, self.bypassing_attempt_count) = (now + STANDBY_DURATION, 0);
    }

    pub(super) fn is_slow_for_large_requests(&self, now: Instant) -> bool {
        now < self.large_request_penalty_end
    }

    pub(super) fn record_large_request_timeout(&mut self, now: Instant) {
        self.large_request_penalty_end = now + LARGE_REQUEST_PENALTY;
    }

    pub(super) fn is_suspected(&self) -> bool {
        self.next_probe_time.is_some()
    }

    /// Returns whether the replica is suspected or on standby and gets a probe now, and then schedules the next one.
    pub(super) fn poll_probe(&mut self, now: Instant, endpoint: &Endpoint, payload_bytes: usize) -> bool {
        self.bypassing_attempt_count = self.bypassing_attempt_count.saturating_add(1);
        let is_standby_ending = self.bypassing_attempt_count >= STANDBY_PROBE_ATTEMPT_COUNT
            && payload_bytes <= MAX_STANDBY_PROBE_BYTES
            && self.is_standby(now)
            && !self.is_standby(now + STANDBY_DURATION / 2);
        if !(is_standby_ending || self.next_probe_time.is_some_and(|time| now >= time)) || !self.can_send(now, endpoint)
        {
            return false;
        }
        if is_standby_ending {
            self.record_standby(now);
        }
        self.next_probe_time = self.next_probe_time.map(|_| now + PROBE_INTERVAL);
        true
    }

    pub(super) fn can_send(&self, now: Instant, endpoint: &Endpoint) -> bool {
        self.is_connected
            && !self.is_declining(now)
            && self.connection.is_some_and(|connection| endpoint.get_queued_bytes(connection) < MAX_BACKLOG_BYTES)
    }

    pub(super) fn request_status(&mut self, now: Instant, endpoint: &mut Endpoint, request: StatusRequest) {
        if self.connection.is_none() {
            self.start_dial(now, endpoint);
        }
        self.status_waiters.push_back((request, now));
        self.send_status_requests(endpoint, 1);
    }

    /// Returns whether the first status request has timed out. It or its answer may wait behind large messages, so its timeout starts
    /// again while the connection makes progress, until the `client_timeout` or [`MAX_COMMAND_DURATION`] has passed.
    pub(super) fn is_status_overdue(&mut self, now: Instant, endpoint: &Endpoint, client_timeout: Duration) -> bool {
        let Some((request, start_time)) = self.status_waiters.front() else { return false };
        let mut start_time = *start_time;
        // The answers to backup commands are large and follow each other.
        let is_backup = matches!(request.message, ClientMessage::Backup(_));
        let max_duration = if is_backup { MAX_COMMAND_DURATION } else { client_timeout.min(MAX_COMMAND_DURATION) };
        if let Some(connection) = self.connection.filter(|_| now < start_time + max_duration) {
            let bytes = endpoint.get_received_bytes(connection);
            let progress = self.status_progress.get_or_insert((now, bytes));
            if bytes.abs_diff(progress.1) >= MIN_PROGRESS_BYTES {
                *progress = (now, bytes);
            }
            start_time = start_time.max(progress.0).max(endpoint.get_transfer_time(connection).unwrap_or(start_time));
        }
        now >= start_time + super::STATUS_TIMEOUT
    }

    /// Returns the time since which no byte has arrived, at the resolution of the calls of this method.
    pub(super) fn update_receive_time(&mut self, now: Instant, endpoint: &Endpoint) -> Instant {
        let bytes = self.connection.map_or(0, |connection| endpoint.get_received_bytes(connection));
        if bytes != self.receive_progress.0 {
            self.receive_progress = (bytes, now);
        }
        self.receive_progress.1
    }

    pub(super) fn handle_connected(&mut self, endpoint: &mut Endpoint) {
        (self.is_connected, self.has_mismatch) = (true, false);
        self.send_status_requests(endpoint, self.status_waiters.len());
    }

    /// Sends nothing before the connection is established: a dial that waits for its host name has no queue.
    fn send_status_requests(&self, endpoint: &mut Endpoint, count: usize) {
        if let Some(connection) = self.connection.filter(|_| self.is_connected) {
            for (request, _) in self.status_waiters.range(self.status_waiters.len() - count..) {
                endpoint.send(connection, codec::encode(&request.message), Priority::High);
            }
        }
    }

    /// Records a verified message whose fastest reply took `latency`. Only a message that is not slow ends a suspicion.
    pub(super) fn record_reply(&mut self, now: Instant, latency: Duration, is_slow: bool) {
        (self.last_reply_time, self.last_latency) = (Some(now), Some(latency));
        (self.failure_count, self.decline_count) = (0, 0);
        // A replica that is still on standby says so after its replies.
        (self.standby_until, self.bypassing_attempt_count) = (now, 0);
        self.slow_message_count = if is_slow { self.slow_message_count.saturating_add(1) } else { 0 };
        if !is_slow {
            self.next_probe_time = None;
        } else if self.slow_message_count >= MAX_SLOW_MESSAGE_COUNT {
            self.record_suspicion(now);
        }
    }

    /// Diverts requests for `retry_after`, or for a backoff that grows until the replica delivers a certified reply.
    pub(super) fn record_decline(&mut self, now: Instant, retry_after: Duration) {
        // The replica is not silent, and a request that it declines loses no time.
        (self.failure_count, self.next_probe_time) = (0, None);
        if now >= self.declining_until {
            let requested_delay = retry_after.min(MAX_DELAY).mul_f64(rand::random_range(1.0..1.5));
            self.declining_until =
                now + requested_delay.max(compute_backoff(INITIAL_DELAY / 2, MAX_DELAY / 4, self.decline_count));
            self.decline_count = self.decline_count.saturating_add(1);
        }
    }

    /// Keeps the next redial delay and the next diversion from doubling more than `max_count` times.
    pub(super) fn limit_backoffs(&mut self, max_count: u32) {
        (self.failure_count, self.decline_count) =
            (self.failure_count.min(max_count), self.decline_count.min(max_count));
    }

    pub(super) fn record_suspicion(&mut self, now: Instant) {
        self.next_probe_time.get_or_insert(now + PROBE_INTERVAL);
    }

    /// Closes the connection, fails the status requests with `cause`, and returns the unanswered attempts.
    pub(super) fn disconnect(&mut self, now: Instant, endpoint: &mut Endpoint, cause: &str) -> SequenceMap<Attempt> {
        if let Some(connection) = self.connection.take() {
            endpoint.close(connection);
        }
        self.is_connected = false;
        self.redial_time = now + compute_backoff(INITIAL_DELAY, MAX_DELAY, self.failure_count);
        self.failure_count = self.failure_count.saturating_add(1);
        for (StatusRequest { responder, .. }, _) in self.status_waiters.drain(..) {
            let _ = responder.send(Err(ClientError::Unreachable { replica: self.id, cause: cause.into() }));
        }
        std::mem::take(&mut self.attempts)
    }
}

#[cfg(test)]
mod tests {
    use ssc_types::GroupId;

    use super::*;

    const ROUND_DURATION: Duration = Duration::from_millis(100);

    /// Offers `offered_count` requests to a replica that completes `capacity` of them. Returns how many are sent.
    fn run_round(member: &mut Member, now: Instant, offered_count: usize, capacity: usize) -> usize {
        let first_tag = member.next_tag;
        while member.attempts.len() < offered_count && !member.is_declining(now) {
            let (id, nonce) = (RequestId::default(), Nonce([0; 16]));
            let attempt = Attempt { operation: 0, id, nonce, send_time: now, is_large: false };
            member.attempts.insert(member.next_tag, attempt);
            member.next_tag += 1;
        }
        for tag in (first_tag..member.next_tag).skip(capacity) {
            member.attempts.remove(&tag);
            member.record_overload(now, ROUND_DURATION / 2);
        }
        member.raise_attempt_limit(member.attempts.len());
        member.attempts = SequenceMap::default();
        (member.next_tag - first_tag) as usize
    }

    #[test]
    fn overloaded_replica_gets_its_capacity_and_at_most_twice_that() {
        let mut now = Instant::now();
        let mut member = Member::new(ReplicaId { group: GroupId(0), member: 0 }, now);
        for (capacity, expected_count) in [(100, 200), (20, 40), (400, 800), (10_000, 5000)] {
            let mut run_next_round = || {
                now += ROUND_DURATION;
                run_round(&mut member, now, 5000, capacity)
            };
            (0..5).for_each(|_| _ = run_next_round());
            (0..20).for_each(|_| assert_eq!(run_next_round(), expected_count, "capacity = {capacity}"));
        }
    }
}
