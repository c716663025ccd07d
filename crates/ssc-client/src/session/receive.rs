//! Handling of all that arrives from a replica.

use std::time::{Duration, Instant};

use ssc_crypto::{split_proof, verify_signature};
use ssc_transport::{Endpoint, EventKind};
use ssc_types::{
    Bytes, CallOutcome, CertifiedReplies, DeclineReason, Digest, FLOW_INDEX_SHIFT, Height, Reply, RequestOutcome,
    RequestTag, ServerMessage, SignedStatement, Timestamp, UnknownReason, codec,
};

use super::member::{Attempt, Member};
use super::{OperationId, Phase, Session};
use crate::verification::compute_event_statement;
use crate::{CertifiedOutcome, VerificationError, compute_certified_statement};

/// A connection is closed if it has this many more unanswered attempts than the session has operations.
const MAX_ORPHANED_ATTEMPT_COUNT: usize = 8192;
/// A reply is slow if it takes this much more than twice the latency of most members.
const SLOW_MARGIN: Duration = Duration::from_millis(50);
/// A decline proves nothing, so it shows an overload only for this long after a certified reply of its group.
const OVERLOAD_EVIDENCE_DURATION: Duration = Duration::from_secs(2);
/// The most characters of a replica's own text that reach an error message.
const MAX_CAUSE_LENGTH: usize = 300;

impl Session {
    pub(crate) fn handle_event(&mut self, now: Instant, endpoint: &mut Endpoint, member: usize, event: EventKind) {
        // A resize or a retirement may have dropped the member since the event.
        let Some(state) = self.members.get_mut(member) else { return };
        if self.restart.is_active(now) {
            state.limit_backoffs(super::restart::MAX_RESTART_BACKOFF_COUNT);
        }
        match event {
            EventKind::Connected => self.members[member].handle_connected(endpoint),
            EventKind::Closed(error) => {
                self.members[member].has_mismatch = error.is_mismatch();
                self.disconnect_member(now, endpoint, member, &error.to_string());
            }
            EventKind::Message(message) => {
                if let Err(cause) = self.handle_message(now, endpoint, member, &message) {
                    tracing::warn!("replica {} sent an invalid message: {cause}", self.members[member].id);
                    self.members[member].record_suspicion(now);
                    self.disconnect_member(now, endpoint, member, &cause);
                }
            }
            EventKind::Signal(_) => {}
        }
    }

    /// Closes the connection to `member` if its unanswered attempts exceed their bound.
    pub(super) fn enforce_attempt_limit(&mut self, now: Instant, endpoint: &mut Endpoint, member: usize) {
        let attempt_count = self.members[member].attempts.len();
        if attempt_count > self.operations.len() + MAX_ORPHANED_ATTEMPT_COUNT {
            self.disconnect_member(now, endpoint, member, &format!("{attempt_count} requests are unanswered"));
        }
    }

    pub(super) fn disconnect_member(&mut self, now: Instant, endpoint: &mut Endpoint, member: usize, cause: &str) {
        let id = self.members[member].id;
        let address = &self.registry.get_member(id).expect("sessions hold members of the registry").address;
        self.last_failure = format!("replica {id} at {address}: {cause}");
        self.events.end_leases(now, member, None);
        let attempts = self.members[member].disconnect(now, endpoint, cause);
        let mut attempts = Vec::from_iter(attempts.iter());
        attempts.sort_unstable_by_key(|(tag, _)| *tag);
        for (tag, attempt) in attempts {
            if let Some(is_newest) = self.close_attempt(member, tag, attempt) {
                self.get_operation(attempt.operation).has_lost_attempt = true;
                if is_newest {
                    self.retry_operation(now, endpoint, attempt.operation, false);
                }
            }
        }
    }

    /// Returns whether `attempt` is the one for which its operation waits, or `None` if the operation is finished.
    fn close_attempt(&mut self, member: usize, tag: RequestTag, attempt: &Attempt) -> Option<bool> {
        let operation = self.operations.get_mut(&attempt.operation)?;
        operation.open_attempt_count -= 1;
        Some(operation.phase == Phase::Sent { member, tag })
    }

    fn handle_message(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        member: usize,
        message: &Bytes,
    ) -> Result<(), String> {
        match codec::decode(message).map_err(|error| error.to_string())? {
            // An honest member may have queued them before the handover. The requests are sent again.
            ServerMessage::Replies(replies) if replies.header.epoch < self.registry.get_scope(self.group).epoch => {
                self.disconnect_member(now, endpoint, member, "its replies are from an epoch that has ended");
            }
            ServerMessage::Replies(replies) => {
                self.verify_replies(member, &replies).map_err(|error| error.to_string())?;
                self.deliver_replies(now, endpoint, member, replies);
            }
            ServerMessage::Declined { tag, reason } => {
                let attempt = self.members[member].attempts.remove(&tag);
                let attempt = attempt.ok_or_else(|| VerificationError::UnknownTag(tag).to_string())?;
                self.handle_decline(now, endpoint, member, tag, &attempt, reason);
            }
            ServerMessage::Events(events) if events.header.epoch < self.registry.get_scope(self.group).epoch => {
                self.events.end_leases(now, member, Some(&events.service));
            }
            ServerMessage::Events(events) if self.events.admit_batch(now, member, &events.service, &events.batch) => {
                let signed = compute_event_statement(&self.registry, self.group, &events);
                signed
                    .and_then(|signed| self.verify_header(events.header.height, &signed))
                    .map_err(|error| error.to_string())?;
                self.events.insert_batch(now, *events);
            }
            ServerMessage::Events(_) => {}
            ServerMessage::LeasesEnded(service) => self.events.end_leases(now, member, Some(&service)),
            ServerMessage::Standby => self.members[member].record_standby(now),
            message @ (ServerMessage::Status(_) | ServerMessage::Admin(_)) => {
                let (request, _) = self.members[member].status_waiters.pop_front().ok_or("no status was requested")?;
                self.members[member].failure_count = 0;
                let _ = request.responder.send(Ok(message));
            }
        }
        Ok(())
    }

    fn verify_replies(&mut self, member: usize, replies: &CertifiedReplies) -> Result<(), VerificationError> {
        let attempts = &self.members[member].attempts;
        let find_request = |tag| attempts.get(&tag).map(|attempt| (attempt.id, attempt.nonce));
        let signed = compute_certified_statement(&self.registry, self.group, replies, find_request)?;
        self.verify_header(replies.header.height, &signed)
    }

    fn verify_header(&mut self, height: Height, signed: &SignedStatement) -> Result<(), VerificationError> {
        let cache_index = height as usize % self.verified_statements.len();
        if self.verified_statements[cache_index] != Some(signed.statement) {
            if !verify_signature(signed) {
                return Err(VerificationError::Signature);
            }
            self.verified_statements[cache_index] = Some(signed.statement);
        }
        Ok(())
    }

    fn deliver_replies(&mut self, now: Instant, endpoint: &mut Endpoint, member: usize, replies: CertifiedReplies) {
        let attempts = replies.replies.iter().filter_map(|reply| self.members[member].attempts.get(&reply.tag));
        let latency = attempts.map(|attempt| now - attempt.send_time).min().unwrap_or_default();
        let is_slow = self.is_latency_slow(latency);
        self.members[member].record_reply(now, latency, is_slow);
        self.members[member].raise_attempt_limit(replies.replies.len());
        self.restart.record_reply(now);
        let (height, time) = (replies.header.height, replies.header.time);
        let mut single_proofs = self.split_reply_proof(member, &replies).into_iter();
        for reply in replies.replies {
            let single_proof = single_proofs.next();
            // A block may hold several leaves for one request, and a faulty replica may give them the same tag.
            let Some(attempt) = self.members[member].attempts.remove(&reply.tag) else { continue };
            if attempt.is_large {
                self.members[member].last_large_reply_time = Some(now);
            }
            let Some(is_newest) = self.close_attempt(member, reply.tag, &attempt) else { continue };
            let id = attempt.operation;
            match reply.outcome {
                RequestOutcome::Unknown(reason) if self.is_transient(now, endpoint, id, reason) => {
                    self.last_failure = reason.to_string();
                    let is_overloaded = reason == UnknownReason::Overloaded;
                    if is_overloaded {
                        self.get_operation(id).overloaded_members = !0;
                    }
                    if is_newest && reason == UnknownReason::ServiceMoving {
                        (self.settings.report_wait)(reason);
                        self.start_backoff(now, id);
                    } else if is_newest {
                        self.retry_operation(now, endpoint, id, is_overloaded);
                    }
                }
                outcome => {
                    self.latency.record_sample(now - attempt.send_time);
                    let is_read = self.operations[&id].submission.request.is_read_only();
                    self.median_latencies[usize::from(is_read)].record_sample(now - attempt.send_time);
                    self.budget.record_completion();
                    let proof = self.operations[&id].submission.responders.proof.is_some().then(|| CertifiedReplies {
                        replies: vec![Reply { tag: 0, leaf_index: reply.leaf_index, outcome: outcome.clone() }],
                        proof: single_proof.expect("the proof is split if an operation needs its part"),
                        ..replies
                    });
                    self.open_lease(now, member, id, &outcome, time);
                    let is_replayed = matches!(outcome, RequestOutcome::Unknown(UnknownReason::Replayed));
                    let outcome = CertifiedOutcome { outcome, group: self.group, height, time };
                    if !is_replayed || self.operations[&id].open_attempt_count == 0 {
                        self.finish_with_reply(id, outcome, proof);
                    } else if self.operations[&id].phase != Phase::HoldingReplayed {
                        // All members are silent during a slow block, so the others get one more timeout to finish it.
                        let operation = self.get_operation(id);
                        (operation.phase, operation.held_reply) =
                            (Phase::HoldingReplayed, Some(Box::new((outcome, proof))));
                        self.set_timer(now, id, self.compute_silence_timeout(id));
                    }
                }
            }
        }
    }

    /// Opens the lease before the next message of `member` is handled, which may hold its first events.
    fn open_lease(&mut self, now: Instant, member: usize, id: OperationId, outcome: &RequestOutcome, time: Timestamp) {
        let submission = &mut self.operations.get_mut(&id).expect("the operation is in progress").submission;
        if let Some(responder) = submission.responders.lease.take()
            && let Some(call) = submission.request.get_request().action.get_call()
            && let RequestOutcome::Completed(CallOutcome::Replied(value)) = outcome
            && let Ok(grant) = codec::decode(value)
            && let Some(lease) = self.events.open_lease(now, member, &call.service, &grant, time)
        {
            let _ = responder.send(lease);
        }
    }

    /// Returns a proof for each of the verified `replies`, or none if no operation needs one.
    fn split_reply_proof(&self, member: usize, replies: &CertifiedReplies) -> Vec<Vec<Digest>> {
        let mut attempts = replies.replies.iter().map(|reply| (reply, &self.members[member].attempts[&reply.tag]));
        let leaves = attempts
            .clone()
            .map(|(reply, attempt)| (reply.leaf_index, reply.outcome.compute_leaf(&attempt.id, &attempt.nonce)));
        let needs_proof =
            |id| self.operations.get(&id).is_some_and(|operation| operation.submission.responders.proof.is_some());
        if !attempts.any(|(_, attempt)| needs_proof(attempt.operation)) {
            return Vec::new();
        }
        split_proof(replies.leaf_count, &Vec::from_iter(leaves), &replies.proof).expect("the proof is verified")
    }

    /// Returns whether `latency` is far above the last latency of most members.
    fn is_latency_slow(&self, latency: Duration) -> bool {
        let is_faster = |member: &&Member| member.last_latency.is_some_and(|other| latency > 2 * other + SLOW_MARGIN);
        2 * self.members.iter().filter(is_faster).count() > self.members.len()
    }

    fn is_transient(&mut self, now: Instant, endpoint: &Endpoint, id: OperationId, reason: UnknownReason) -> bool {
        // Without a signer, all attempts are one request, and an open one may carry its only reply.
        matches!(reason, UnknownReason::Overloaded | UnknownReason::ServiceMoving)
            || reason == UnknownReason::Replayed
                && (self.operations[&id].submission.signer.is_some() || self.has_live_attempt(now, endpoint, id))
    }

    /// Returns whether operation `id` has an open attempt at a member from which a byte has arrived within the silence timeout.
    fn has_live_attempt(&mut self, now: Instant, endpoint: &Endpoint, id: OperationId) -> bool {
        let (timeout, mut live_count) =
            (self.compute_silence_timeout(id), self.operations[&id].open_attempt_count as usize);
        for member in &mut self.members {
            if live_count > 0 && now >= member.update_receive_time(now, endpoint) + timeout {
                live_count -= member.attempts.iter().filter(|(_, attempt)| attempt.operation == id).count();
            }
        }
        live_count > 0
    }

    fn handle_decline(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        member: usize,
        tag: RequestTag,
        attempt: &Attempt,
        reason: DeclineReason,
    ) {
        let cause = match &reason {
            DeclineReason::Invalid(text) => sanitize_text(text),
            other => other.to_string(),
        };
        self.last_failure = format!("replica {}: {cause}", self.members[member].id);
        if matches!(reason, DeclineReason::Overloaded { .. } | DeclineReason::ServiceOverloaded)
            && let Some(reply_time) = self.members.iter().filter_map(|member| member.last_reply_time).max()
        {
            self.overloaded_until = reply_time + OVERLOAD_EVIDENCE_DURATION;
        }
        match reason {
            DeclineReason::Overloaded { .. } | DeclineReason::ServiceOverloaded if tag >> FLOW_INDEX_SHIFT != 0 => {}
            DeclineReason::Overloaded { retry_after_ms } => {
                self.members[member].record_overload(now, Duration::from_millis(retry_after_ms.into()));
            }
            DeclineReason::Unavailable => self.members[member].record_decline(now, Duration::ZERO),
            DeclineReason::ServiceOverloaded => {
                if let Some(service) =
                    self.operations.get(&attempt.operation).and_then(|operation| operation.get_service())
                {
                    self.members[member].record_service_decline(now, service);
                }
            }
            DeclineReason::WaitExpired | DeclineReason::Invalid(_) => {}
        }
        let Some(is_newest) = self.close_attempt(member, tag, attempt) else { return };
        let id = attempt.operation;
        let operation = self.get_operation(id);
        match reason {
            DeclineReason::Overloaded { .. } | DeclineReason::ServiceOverloaded => {
                operation.overloaded_members |= 1 << member
            }
            // No number of members proves it, because they may withhold a resize that has raised f.
            DeclineReason::Invalid(_) => {
                let request = &self.operations[&id].submission.request;
                if let Some(cause) = request.find_defect(self.registry.cluster) {
                    return self.finish_operation(id, Err(request.build_invalid_error(&self.registry, cause)));
                }
                self.members[member].record_suspicion(now);
                self.get_operation(id).has_lost_attempt = true;
            }
            DeclineReason::WaitExpired => operation.has_lost_attempt = true,
            DeclineReason::Unavailable => {}
        }
        if is_newest {
            self.retry_operation(
                now,
                endpoint,
                id,
                matches!(reason, DeclineReason::Overloaded { .. } | DeclineReason::ServiceOverloaded),
            );
        }
    }
}

/// Makes the text of a replica safe to print.
fn sanitize_text(text: &str) -> String {
    text.chars().filter(|character| !character.is_control()).take(MAX_CAUSE_LENGTH).collect()
}
