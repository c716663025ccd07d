//! Where and when a request is sent.
//!
//! | Event | Next attempt |
//! |---|---|
//! | Closed connection, `Unavailable`, invalid message | At once to a healthy member that was not asked, else after a backoff |
//! | Timeout, member silent | At once to a healthy member that was not asked, else with a token |
//! | Timeout, member delivers other replies | After a second timeout, with a token |
//! | `Overloaded` | After a backoff, with a token. With `fail_fast`, at once until f + 1 members have recently declined |
//! | `ServiceMoving` | After a backoff, with a token |
//!
//! An attempt after a backoff takes a token of the retry budget. An immediate attempt needs none, because the failure
//! that caused it also diverts new requests from the member that failed.
//!
//! A member that is silent, slow or lies is suspected. It gets only probes, which are copies of requests that another
//! member gets too, so that no operation waits for it. A timely certified reply ends the suspicion. A member on standby
//! gets probes too, until it replies without reporting that.
//!
//! Small requests overtake large ones on the links of a member, so only replies to large requests show that it carries those.

use std::time::{Duration, Instant};

use ssc_transport::{Endpoint, Priority, compute_backoff};
use ssc_types::{Action, ClientMessage, FLOW_INDEX_SHIFT, MIN_PACED_REQUEST_BYTES, WorkerCommand};

use super::member::{Attempt, MAX_STANDBY_PROBE_BYTES, Member};
use super::restart::MAX_RESTART_BACKOFF_COUNT;
use super::{MemberSet, OperationId, Phase, REQUEST_OVERHEAD_BYTES, Rotation, Session};

/// First attempts move to the next member after this time or [`ROTATION_BYTES`]. Each member that holds requests sends a
/// packet per block, so this interval must exceed the latency of an update with calls.
const ROTATION_INTERVAL: Duration = Duration::from_millis(500);
const ROTATION_BYTES: usize = 32 << 10;
const INITIAL_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
const MAX_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(8);
/// The attempt timeout grows by this per byte of the request, which is 1 Mbit/s. The progress of an upload is not visible
/// behind buffers, and a copy that is sent before its end halves its speed.
const TIMEOUT_PER_BYTE: Duration = Duration::from_micros(8);
/// How often a queued operation checks its timeouts and whether its caller still waits.
const QUEUED_CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Session {
    /// Returns the first member from the rotation on that is not in `excluded`, accepts requests and is not suspected.
    /// Members on standby come last.
    fn find_healthy_member(&self, now: Instant, endpoint: &Endpoint, excluded: MemberSet) -> Option<usize> {
        let is_healthy = |index: usize| excluded & 1 << index == 0 && !self.members[index].is_suspected();
        self.find_member(now, endpoint, |index| is_healthy(index) && !self.members[index].is_standby(now))
            .or_else(|| self.find_member(now, endpoint, is_healthy))
    }

    /// Returns a member that accepts requests, preferring healthy members and then those not in `tried`.
    fn find_best_member(&self, now: Instant, endpoint: &Endpoint, tried: MemberSet) -> Option<usize> {
        self.find_healthy_member(now, endpoint, tried)
            .or_else(|| self.find_member(now, endpoint, |index| tried & 1 << index == 0))
            .or_else(|| self.find_member(now, endpoint, |_| true))
    }

    fn find_member(&self, now: Instant, endpoint: &Endpoint, predicate: impl Fn(usize) -> bool) -> Option<usize> {
        let mut indices = (self.rotation.member..self.members.len()).chain(0..self.rotation.member);
        indices.find(|&index| predicate(index) && self.members[index].can_send(now, endpoint))
    }

    /// Returns the members that have recently declined all requests, or those for the service of operation `id`.
    fn collect_decliners(&self, now: Instant, id: OperationId) -> MemberSet {
        let service = self.operations[&id].get_service();
        self.collect_members(|member| {
            member.is_declining(now) || service.is_some_and(|service| member.is_declining_service(now, service))
        })
    }

    fn collect_members(&self, is_included: impl Fn(&Member) -> bool) -> MemberSet {
        self.members.iter().rev().fold(0, |set, member| set << 1 | MemberSet::from(is_included(member)))
    }

    /// Returns whether f + 1 members have recently declined a request for overload.
    fn is_group_overloaded(&self, now: Instant) -> bool {
        self.collect_members(|member| member.is_overloaded(now)).count_ones() >= self.get_witness_count()
    }

    fn is_request_large(&self, id: OperationId) -> bool {
        self.operations[&id].submission.request.get_payload_bytes() >= MIN_PACED_REQUEST_BYTES
    }

    /// Like [`Self::find_healthy_member`]. For a large request, the members at which one has timed out come last.
    fn choose_member(&self, now: Instant, endpoint: &Endpoint, id: OperationId, excluded: MemberSet) -> Option<usize> {
        let member = self.find_healthy_member(now, endpoint, excluded)?;
        if !self.members[member].is_slow_for_large_requests(now) || !self.is_request_large(id) {
            return Some(member);
        }
        let slow_members = self.collect_members(|member| member.is_slow_for_large_requests(now));
        self.find_healthy_member(now, endpoint, excluded | slow_members).or(Some(member))
    }

    /// Sends operation `id`, defers it or fails it. Returns false if it must wait for a member.
    pub(super) fn try_first_attempt(&mut self, now: Instant, endpoint: &mut Endpoint, id: OperationId) -> bool {
        if self.rotation.sent_bytes >= ROTATION_BYTES || now >= self.rotation.start_time + ROTATION_INTERVAL {
            let member = (self.rotation.member + 1) % self.members.len();
            self.rotation = Rotation { member, start_time: now, sent_bytes: 0 };
        }
        // While f + 1 members decline, a suspected one would only hold the request.
        let decliners = self.collect_decliners(now, id);
        let is_confirmed = decliners.count_ones() >= self.get_witness_count();
        // A member on standby would add no capacity to an overloaded group, only its lag to the latency.
        let is_overloaded = is_confirmed && self.fails_fast(now) && self.is_group_overloaded(now);
        let chosen = self.choose_member(now, endpoint, id, decliners);
        let member = match chosen.filter(|&member| !(is_overloaded && self.members[member].is_standby(now))) {
            None if is_confirmed && self.fails_fast(now) => {
                self.finish_as_unavailable(id);
                return true;
            }
            // Only the service is overloaded, so the operation must not hold up those behind it.
            None if is_confirmed && self.find_healthy_member(now, endpoint, 0).is_some() => {
                self.start_backoff(now, id);
                return true;
            }
            member => member.or_else(|| self.find_member(now, endpoint, |_| true)),
        };
        if let Some(member) = member {
            self.rotation.member = member;
            self.send_probe(now, endpoint, id, member);
            self.send_wait_copies(now, endpoint, id, member);
            self.rotation.sent_bytes += self.send_attempt(now, endpoint, id, member);
            return true;
        }
        // Another group may know new addresses, while other replicas have taken over the old ones.
        let is_unreachable = self.registry.groups.len() == 1 && self.members.iter().all(|member| member.has_mismatch)
            || self.fails_fast(now) && !self.expects_member(now, endpoint);
        if is_unreachable {
            self.finish_as_unavailable(id);
        }
        is_unreachable
    }

    /// Returns whether a member accepts requests, or soon will. With several flows, a full connection may be the work of another one.
    fn expects_member(&self, now: Instant, endpoint: &Endpoint) -> bool {
        self.members.iter().any(|member| {
            member.is_connecting()
                || member.can_send(now, endpoint)
                || self.has_flows && member.is_connected && !member.is_declining(now)
        })
    }

    /// Sends a copy of operation `id` to a member whose probe is due. The operation waits for `chosen_member`.
    fn send_probe(&mut self, now: Instant, endpoint: &mut Endpoint, id: OperationId, chosen_member: usize) {
        let payload_bytes = self.operations[&id].submission.request.get_payload_bytes();
        let mut others = (0..self.members.len()).filter(|index| *index != chosen_member);
        if let Some(member) = others.find(|index| self.members[*index].poll_probe(now, endpoint, payload_bytes)) {
            self.send_attempt(now, endpoint, id, member);
        }
    }

    /// Sends operation `id` to f members beside `chosen_member` if it waits for external calls. Its member is rightly silent for
    /// that time, so no timeout can tell that it hangs.
    fn send_wait_copies(&mut self, now: Instant, endpoint: &mut Endpoint, id: OperationId, chosen_member: usize) {
        let action = &self.operations[&id].submission.request.get_request().action;
        if !matches!(action, Action::Worker(request) if matches!(request.command, WorkerCommand::WaitForCalls(_))) {
            return;
        }
        while let excluded = self.operations[&id].tried_members | 1 << chosen_member
            && excluded.count_ones() < self.get_witness_count()
            && let Some(member) = self.find_member(now, endpoint, |index| excluded & 1 << index == 0)
        {
            self.send_attempt(now, endpoint, id, member);
        }
    }

    /// Sends operation `id` to `member`, and returns the size of the message.
    fn send_attempt(&mut self, now: Instant, endpoint: &mut Endpoint, id: OperationId, member: usize) -> usize {
        let is_large = self.is_request_large(id);
        let operation = self.operations.get_mut(&id).expect("only an operation in progress is sent");
        let submission = &mut operation.submission;
        if let Some(signer) = submission.signer.as_deref().filter(|_| operation.attempt_count > 0) {
            let expiry = operation.first_expiry.add_ms((now - operation.start_time).as_millis() as u64);
            submission.request = submission.request.renew(self.registry.cluster, signer, expiry);
        }
        let target = &mut self.members[member];
        let tag = u64::from(submission.request.flow) << FLOW_INDEX_SHIFT | target.next_tag;
        let request = submission.request.get_request();
        target.next_tag += 1;
        let attempt =
            Attempt { operation: id, id: submission.request.get_id(), nonce: request.nonce, send_time: now, is_large };
        target.attempts.insert(tag, attempt);
        let message = ClientMessage::encode_submit(tag, request);
        let size = message.len();
        endpoint.send(target.connection.expect("the member is connected"), message, Priority::Bulk);

        operation.phase = Phase::Sent { member, tag };
        operation.attempt_count += 1;
        operation.open_attempt_count += 1;
        operation.tried_members |= 1 << member;
        self.set_attempt_timer(now, id);
        size
    }

    /// Returns the timeout of a small attempt, and the most that a transfer adds to it.
    fn compute_timeout_parts(&self) -> (Duration, Duration) {
        // After f silent members, the request must still reach an honest one in time.
        let max_transfer_duration =
            self.settings.request_lifetime.min(self.settings.timeout) / self.get_witness_count();
        (self.latency.compute_timeout().max(self.settings.min_attempt_timeout), max_transfer_duration)
    }

    /// Returns the timeout of a small attempt of operation `id` at a member that delivers no reply at all.
    pub(super) fn compute_silence_timeout(&self, id: OperationId) -> Duration {
        let median = &self.median_latencies[usize::from(self.operations[&id].submission.request.is_read_only())];
        let timeout = self.latency.compute_timeout().min(median.compute_silence_timeout().unwrap_or(Duration::MAX));
        timeout.max(self.settings.min_attempt_timeout)
    }

    /// Returns until when the only open `attempt` at `member` waits because its request or its reply is in transfer. A copy
    /// would share the same slow links.
    fn compute_transfer_deadline(&self, endpoint: &Endpoint, member: usize, attempt: &Attempt) -> Option<Instant> {
        let connection = self.members[member].connection.filter(|_| self.members[member].attempts.len() == 1)?;
        let duration = endpoint.get_transfer_time(connection)?.checked_duration_since(attempt.send_time)?;
        let (base_timeout, max_transfer_duration) = self.compute_timeout_parts();
        // The member then sends a request to each of its peers.
        let transfer_count = if attempt.is_large { self.members.len() as u32 } else { 1 };
        Some(attempt.send_time + base_timeout + max_transfer_duration.min(transfer_count * duration))
    }

    fn set_attempt_timer(&mut self, now: Instant, id: OperationId) {
        let (base_timeout, max_upload_duration) = self.compute_timeout_parts();
        let silence_timeout = self.compute_silence_timeout(id);
        let operation = self.get_operation(id);
        let upload_duration = TIMEOUT_PER_BYTE * operation.submission.request.get_payload_bytes() as u32;
        let timeout = base_timeout + upload_duration.min(max_upload_duration);
        let backed_off_timeout = timeout.saturating_mul(1 << operation.timeout_count.min(8)).min(MAX_ATTEMPT_TIMEOUT);
        let full_timeout = backed_off_timeout.max(timeout);
        operation.attempt_deadline = now + full_timeout;
        let delay = if operation.timeout_count == 0 { timeout - base_timeout + silence_timeout } else { full_timeout };
        self.set_timer(now, id, delay);
    }

    pub(super) fn enqueue_operation(&mut self, now: Instant, id: OperationId) {
        let operation = self.get_operation(id);
        operation.phase = Phase::Queued;
        if operation.attempt_count == 0 {
            let request = &operation.submission.request;
            let (flow, request_bytes) = (request.flow, REQUEST_OVERHEAD_BYTES + request.get_payload_bytes());
            self.unsent_queue.push_operation(id, flow, request_bytes);
        } else {
            self.retry_queue.push_back(id);
        }
        self.set_timer(now, id, QUEUED_CHECK_INTERVAL.min(self.settings.connect_timeout));
    }

    pub(super) fn drain_queues(&mut self, now: Instant, endpoint: &mut Endpoint) {
        let needs_token = !self.restart.is_active(now);
        while let Some(&id) = self.retry_queue.front() {
            if let Some(operation) = self.operations.get(&id).filter(|operation| operation.phase == Phase::Queued) {
                let member = self.find_best_member(now, endpoint, operation.tried_members);
                let Some(member) = member.filter(|_| !needs_token || self.budget.has_token()) else { break };
                if operation.tried_members & 1 << member != 0 {
                    self.get_operation(id).tried_members = 0;
                }
                if needs_token {
                    self.budget.consume_token();
                }
                self.send_attempt(now, endpoint, id, member);
            }
            self.retry_queue.pop_front();
        }
        while let Some(first) = self.unsent_queue.peek_operation(false).map(|id| self.operations.get(&id)) {
            let is_stale = first.is_some_and(|operation| operation.submission.is_stale(now, &self.settings));
            let id = self.unsent_queue.peek_operation(is_stale).expect("the queue has an operation");
            if self.operations.get(&id).is_some() && !self.try_first_attempt(now, endpoint, id) {
                break;
            }
            self.unsent_queue.pop_operation(is_stale);
        }
    }

    pub(super) fn handle_timer(&mut self, now: Instant, endpoint: &mut Endpoint, id: OperationId) {
        let operation = &self.operations[&id];
        let age = now - operation.start_time;
        if operation.submission.responder.is_closed() {
            self.operations.remove(&id);
            return;
        }
        if now >= operation.submission.deadline && operation.phase != Phase::HoldingReplayed {
            if operation.attempt_count == 0 {
                return self.finish_as_unavailable(id);
            }
            let mut cause = format!("no certified outcome arrived within {:?}", self.settings.timeout);
            if operation.open_attempt_count == 0 {
                cause = format!("{cause}; last error: {}", self.last_failure);
            }
            return self.finish_as_unknown(id, cause);
        }
        match operation.phase {
            Phase::Sent { member, tag } => {
                let attempt = &self.members[member].attempts[&tag];
                match self.compute_transfer_deadline(endpoint, member, attempt).filter(|deadline| *deadline > now) {
                    Some(deadline) => self.set_timer(now, id, deadline - now),
                    None => self.check_attempt(now, endpoint, id, member, attempt.send_time),
                }
            }
            Phase::HoldingReplayed => {
                let (outcome, proof) = *self.get_operation(id).held_reply.take().expect("the phase has a reply");
                self.finish_with_reply(id, outcome, proof);
            }
            Phase::BackingOff => self.enqueue_operation(now, id),
            Phase::Queued => {
                if operation.attempt_count == 0 && self.has_connect_timeout(now, age) {
                    return self.finish_as_unavailable(id);
                }
                self.set_timer(now, id, QUEUED_CHECK_INTERVAL);
            }
        }
    }

    /// Times out the attempt of operation `id` at its deadline, or earlier if `member` is silent.
    fn check_attempt(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        id: OperationId,
        member: usize,
        send_time: Instant,
    ) {
        let remaining_duration = self.operations[&id].attempt_deadline.saturating_duration_since(now);
        if remaining_duration.is_zero() {
            return self.handle_attempt_timeout(now, endpoint, id, member, send_time);
        }
        // A member may stop just after a reply to another request. Only a later request shows that.
        let (silence_timeout, state) = (self.compute_silence_timeout(id), &self.members[member]);
        let recent_time = now.checked_sub(silence_timeout).filter(|_| state.is_suspected());
        let start_time = recent_time.unwrap_or(send_time).max(send_time);
        if state.last_reply_time > Some(start_time) {
            self.set_timer(now, id, silence_timeout.min(remaining_duration));
        } else {
            self.handle_attempt_timeout(now, endpoint, id, member, start_time);
        }
    }

    fn handle_attempt_timeout(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        id: OperationId,
        member: usize,
        send_time: Instant,
    ) {
        let is_silent_since = |reply_time: Option<Instant>| reply_time.is_none_or(|time| time <= send_time);
        let is_silent = is_silent_since(self.members[member].last_reply_time);
        let is_link_slow = self.is_request_large(id) && is_silent_since(self.members[member].last_large_reply_time);
        let is_new_suspicion = is_silent && !self.members[member].is_suspected();
        // The next member may be one of f silent ones too, so its timeout is no longer.
        let is_counted = !is_silent || self.operations[&id].attempt_count + 1 >= self.get_witness_count();
        self.get_operation(id).timeout_count += u32::from(is_counted);
        if is_silent {
            self.members[member].record_suspicion(now);
        }
        if is_link_slow {
            self.members[member].record_large_request_timeout(now);
        }
        if is_silent || is_link_slow {
            if self.try_immediate_attempt(now, endpoint, id) {
                if is_new_suspicion {
                    self.probe_unconfirmed_members(now, endpoint, id, send_time);
                }
                return;
            }
        } else if self.operations[&id].timeout_count == 1 {
            return self.set_attempt_timer(now, id);
        }
        self.enqueue_operation(now, id);
    }

    /// Sends operation `id` to the members without a reply since `send_time`, which come last until they reply. Members often fail
    /// together, and the rotation would otherwise find each of them by another timeout.
    fn probe_unconfirmed_members(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        id: OperationId,
        send_time: Instant,
    ) {
        let payload_bytes = self.operations[&id].submission.request.get_payload_bytes();
        // With f = 1, no other member is faulty.
        if self.get_witness_count() <= 2 || payload_bytes > MAX_STANDBY_PROBE_BYTES {
            return;
        }
        for index in 0..self.members.len() {
            let member = &mut self.members[index];
            if member.last_reply_time < Some(send_time) && !member.is_suspected() && member.can_send(now, endpoint) {
                member.record_standby(now);
                if self.operations[&id].tried_members & 1 << index == 0 {
                    self.send_attempt(now, endpoint, id, index);
                }
            }
        }
    }

    fn try_immediate_attempt(&mut self, now: Instant, endpoint: &mut Endpoint, id: OperationId) -> bool {
        let excluded = self.operations[&id].tried_members | self.collect_decliners(now, id);
        let member = self.choose_member(now, endpoint, id, excluded);
        member.map(|member| self.send_attempt(now, endpoint, id, member)).is_some()
    }

    /// Continues operation `id`, whose newest attempt has ended without an outcome.
    pub(super) fn retry_operation(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        id: OperationId,
        is_overloaded: bool,
    ) {
        let operation = &self.operations[&id];
        let decliners = operation.overloaded_members | self.collect_decliners(now, id);
        let is_confirmed =
            decliners.count_ones() >= self.get_witness_count() || is_overloaded && self.is_group_overloaded(now);
        let may_retry_at_once = !is_overloaded || self.settings.fail_fast && !is_confirmed;
        let may_be_running = operation.open_attempt_count > 0
            || operation.has_lost_attempt && !operation.submission.request.is_read_only();
        if may_retry_at_once && self.try_immediate_attempt(now, endpoint, id) {
            return;
        }
        // Fewer than f + 1 declines may all be lies, so a member that is merely suspected or not yet connected counts.
        let has_alternative = self.expects_member(now, endpoint);
        if self.fails_fast(now) && !may_be_running && (is_confirmed || !has_alternative) {
            return self.finish_as_unavailable(id);
        }
        self.start_backoff(now, id);
    }

    pub(super) fn start_backoff(&mut self, now: Instant, id: OperationId) {
        let max_count = if self.restart.is_active(now) { MAX_RESTART_BACKOFF_COUNT } else { u32::MAX };
        let operation = self.get_operation(id);
        operation.backoff_count = operation.backoff_count.min(max_count);
        let backoff = compute_backoff(INITIAL_BACKOFF, MAX_BACKOFF, operation.backoff_count);
        operation.backoff_count += 1;
        operation.phase = Phase::BackingOff;
        self.set_timer(now, id, backoff);
    }
}
