//! Suspicions, timeouts and timeout certificates (C5).
//!
//! A suspicion is not binding, so a replica that was paused or cut off keeps voting in the current view. It times out
//! only together with f others. Suspicions and timeouts are held for the current view only; a replica that sends one
//! for another view is told, or asked for, the certificates that prove the later view.
//!
//! The pings for a leader go to all peers, because members often fail together. The view of one that has not answered either is
//! suspected at once. That changes only when a replica suspects, on which safety does not depend.

use ssc_types::{Height, MemberIndex, MonotonicTime, Now, Signature, View};

use super::{Connection, Consensus, Phase, ViewState};
use crate::{Lock, Message, MessageError, Recipient, SignedTimeout, TimeoutCertificate, build_timeout_statement};

/// A suspicion expires after this many resend intervals.
const SUSPICION_LIFETIME_MULTIPLE: u32 = 3;
/// A leader that would have to apply more certified blocks than this before its own resigns, unless it is alone.
const MAX_LEADER_LAG_BLOCKS: Height = 32;

impl Consensus {
    /// Suspects the leader of censorship or slowness. The suspicion expires unless the call is repeated.
    pub fn suspect_leader(&mut self, now: Now) {
        self.set_time(now);
        self.view_state.misbehaviour_expiry = self.compute_suspicion_expiry();
        self.advance();
    }

    /// Ends the current view, which this replica must lead, once its blocks are certified.
    pub fn resign(&mut self, now: Now) {
        self.set_time(now);
        self.view_state.has_resigned = true;
        self.advance();
    }

    /// Records that a bulk transfer with `member` has advanced. A ping may wait behind it, but `member` is neither paused nor cut off.
    pub fn observe_transfer(&mut self, now: Now, member: MemberIndex) {
        self.set_member_silent(member, false);
        if member == self.get_leader() {
            self.failure_detector.handle_leader_message(now.monotonic);
        }
    }

    /// Sets whether `member` counts as paused or cut off. Its next message ends that.
    pub fn set_member_silent(&mut self, member: MemberIndex, is_silent: bool) {
        if let Some(peer) = self.peers.get_mut(usize::from(member)) {
            (peer.is_silent, peer.ping_time) = (is_silent, None);
        }
    }

    /// Iterates over the members that count as paused or cut off.
    pub fn iter_silent_members(&self) -> impl Iterator<Item = MemberIndex> {
        (0..).zip(&self.peers).filter(|(_, peer)| peer.is_silent).map(|(member, _)| member)
    }

    /// Returns the leader of the previous view, if it has ended that view itself.
    pub fn get_resigned_leader(&self) -> Option<MemberIndex> {
        self.resigned_leader
    }

    /// Returns whether this replica leads the current view, and neither drains nor has resigned.
    pub fn is_leading(&self) -> bool {
        self.is_leader() && !self.is_stepping_down()
    }

    pub(super) fn is_stepping_down(&self) -> bool {
        self.is_draining || self.view_state.has_resigned || self.peer_clocks.is_outlier()
    }

    fn compute_suspicion_expiry(&self) -> MonotonicTime {
        self.now.monotonic + self.settings.resend_interval * SUSPICION_LIFETIME_MULTIPLE
    }

    /// Adds or renews the entry of `from` in the list of suspicions that `select_list` returns.
    pub(super) fn record_suspicion(
        &mut self,
        from: MemberIndex,
        view: View,
        select_list: fn(&mut ViewState) -> &mut Vec<(MemberIndex, MonotonicTime)>,
    ) -> Result<(), MessageError> {
        if self.reconcile_view(from, view) {
            let expiry = self.compute_suspicion_expiry();
            let suspicions = select_list(&mut self.view_state);
            suspicions.retain(|(member, _)| *member != from);
            suspicions.push((from, expiry));
        }
        Ok(())
    }

    pub(super) fn handle_ping(&mut self, from: MemberIndex) -> Result<(), MessageError> {
        if self.consume_response_budget(from) {
            self.send(Recipient::Member(from), Message::Pong);
        }
        Ok(())
    }

    /// Pings a leader that sends nothing, and reports it to the peers once it counts as unresponsive.
    fn run_failure_detector(&mut self, expects_certificate: bool) {
        // The first certificate also provides the first measurements of the network.
        if !expects_certificate || self.is_leader() || !self.is_participating() || self.highest_certificate.is_none() {
            return self.failure_detector.cancel_wait();
        }
        let (now, is_silent) = (self.now.monotonic, self.peers[usize::from(self.get_leader())].is_silent);
        let has_skipped_wait = is_silent && self.failure_detector.skip_wait(now);
        if !has_skipped_wait && !self.failure_detector.poll_interval(now, self.view_timer.get_backoff_factor()) {
            return;
        }
        if self.failure_detector.is_leader_unresponsive() {
            self.send(Recipient::AllPeers, Message::LeaderUnresponsive { view: self.safety.view });
        } else {
            self.send(Recipient::AllPeers, Message::Ping);
            for (_, peer) in (0..).zip(&mut self.peers).filter(|(member, _)| *member != self.member) {
                peer.ping_time.get_or_insert(now);
            }
        }
    }

    /// Counts the peers that suspect the leader or report it as unresponsive.
    fn count_peer_suspicions(&self) -> usize {
        let has_reported = |member: MemberIndex| {
            let mut reports = self.view_state.unresponsive_reports.iter();
            reports.any(|&(peer, expiry)| peer == member && expiry > self.now.monotonic)
        };
        let peers = (0..self.peers.len() as MemberIndex).filter(|member| *member != self.member);
        peers.filter(|&member| self.has_suspicion_from(member) || has_reported(member)).count()
    }

    pub(super) fn handle_peer_timeout(
        &mut self,
        from: MemberIndex,
        view: View,
        lock: Lock,
        signature: Signature,
    ) -> Result<(), MessageError> {
        let timeout = SignedTimeout { member: from, lock_rank: lock.get_rank(), signature };
        if timeout.lock_rank.view > view {
            return Err(MessageError::LockAfterTimeout { view, lock_view: timeout.lock_rank.view });
        }
        // The own lock then ranks at least as high as every lock in the timeout certificate, as C1 requires.
        self.handle_lock(lock)?;
        if !self.reconcile_view(from, view) {
            return Ok(());
        }
        let timeouts = &mut self.view_state.timeouts;
        let Err(index) = timeouts.binary_search_by_key(&from, |timeout| timeout.member) else { return Ok(()) };
        if from != self.member {
            self.verifier.verify_timeout(view, &timeout)?;
        }
        timeouts.insert(index, timeout);
        self.coordinator.reset_signer(self.now.monotonic, from);
        if timeouts.len() == self.verifier.group.get_quorum_size() {
            let certificate = TimeoutCertificate { view, timeouts: std::mem::take(timeouts) };
            self.enter_view(view + 1, Some(certificate));
        }
        Ok(())
    }

    /// Returns whether `view` is the current one. If not, starts an exchange of certificates with `peer`.
    fn reconcile_view(&mut self, peer: MemberIndex, view: View) -> bool {
        if view < self.safety.view {
            self.answer_with_progress(peer);
        } else if view > self.safety.view {
            self.request_progress(peer);
        }
        view == self.safety.view
    }

    pub(super) fn enter_view(&mut self, view: View, timeout_certificate: Option<TimeoutCertificate>) {
        let has_timeout_certificate = timeout_certificate.is_some();
        let (now, leader) = (self.now.monotonic, self.get_leader());
        let interval = self.failure_detector.compute_interval(now, self.view_timer.get_backoff_factor());
        for peer in &mut self.peers {
            peer.is_silent |= peer.ping_time.is_some_and(|time| now >= time + interval);
        }
        let has_resigned = if self.is_leader() { self.must_resign() } else { self.has_suspicion_from(leader) };
        self.resigned_leader = (has_resigned && view == self.safety.view + 1).then_some(leader);
        self.failure_detector.cancel_wait();
        self.view_timer.handle_view_change(has_timeout_certificate && !self.is_leader_absent());
        self.safety.enter_view(view, timeout_certificate);
        self.is_safety_dirty = true;
        self.view_state = ViewState::default();
        self.signer.discard_nonces();
        // The replica drops the unfinished requests of earlier views.
        self.tree.cancel_requests();
        self.coordinator.handle_view_change();
        self.rejoins.clear_pending();
        self.recovery.handle_view_change();
        if has_timeout_certificate {
            // Peers thus reach the view before any message of it from this replica.
            self.send_progress(Recipient::AllPeers, false);
        }
    }

    /// Runs the view timer, and sends the suspicion and the timeout that are due.
    pub(super) fn advance_view_change(&mut self) {
        let expects_certificate = self.expects_certificate();
        self.view_timer.update(self.now.monotonic, expects_certificate);
        self.run_failure_detector(expects_certificate);
        let is_suspecting = self.is_suspecting();
        if self.is_participating() {
            let own_count = usize::from(is_suspecting || self.failure_detector.is_leader_unresponsive());
            if self.count_peer_suspicions() + own_count > self.verifier.group.get_fault_tolerance() {
                self.time_out();
            }
        }
        if self.safety.has_timed_out && self.get_phase() == Phase::Active {
            if !std::mem::replace(&mut self.view_state.has_sent_timeout, true) {
                self.send_timeout(Recipient::Member(self.member));
                self.send_timeout(Recipient::AllPeers);
            }
        } else if is_suspecting && !self.view_state.has_sent_suspicion {
            self.send(Recipient::AllPeers, Message::Suspicion { view: self.safety.view });
        }
        self.view_state.has_sent_suspicion = is_suspecting;
    }

    pub(super) fn time_out(&mut self) {
        self.safety.has_timed_out = true;
        self.is_safety_dirty = true;
    }

    fn send_timeout(&mut self, to: Recipient) {
        let (view, lock) = (self.safety.view, self.safety.lock.clone());
        let signature = self.identity.sign(&build_timeout_statement(&self.verifier.scope, view, lock.get_rank()));
        self.send_after_persist(to, Message::Timeout { view, lock, signature });
    }

    pub(super) fn resend_suspicion_or_timeout(&mut self, to: Recipient) {
        if self.view_state.has_sent_timeout && self.get_phase() == Phase::Active {
            self.send_timeout(to);
        } else if self.is_suspecting() {
            self.send(to, Message::Suspicion { view: self.safety.view });
        }
    }

    fn expects_certificate(&self) -> bool {
        let certified_height = self.get_certified_height();
        let certified_view = self.highest_certificate.as_ref().map_or(0, |certificate| certificate.header.view);
        self.get_phase() != Phase::Starting
            && (self.has_work
                || self.view_state.proposal.is_some()
                || self.safety.lock.get_rank().height > certified_height
                || certified_view < self.safety.view
                || self.get_heartbeat_time() <= self.now.monotonic)
    }

    /// A leader suspects itself only to resign.
    pub(super) fn is_suspecting(&self) -> bool {
        if self.is_leader() {
            return self.must_resign();
        }
        let now = self.now.monotonic;
        self.is_leader_absent()
            || self.view_timer.has_expired(now)
            || self.view_state.misbehaviour_expiry > now
            || self.rejoins.iter_due(now, 4 * self.view_timer.get_timeout()).next().is_some()
    }

    /// Returns whether the leader is disconnected or has resigned.
    fn is_leader_absent(&self) -> bool {
        let leader = self.get_leader();
        if leader == self.member {
            return self.must_resign();
        }
        self.peers[usize::from(leader)].connection == Connection::Closed
            || self.get_connection_deadline().is_some_and(|deadline| deadline <= self.now.monotonic)
            || self.has_suspicion_from(leader)
    }

    /// Returns the time until which a leader that has not connected since the start is assumed to be starting too.
    pub(super) fn get_connection_deadline(&self) -> Option<MonotonicTime> {
        let is_unconnected = self.peers[usize::from(self.get_leader())].connection == Connection::NeverOpened;
        is_unconnected.then(|| self.start_time + 2 * self.settings.min_view_timeout)
    }

    pub(super) fn has_suspicion_from(&self, member: MemberIndex) -> bool {
        self.view_state.timeouts.iter().any(|timeout| timeout.member == member)
            || self.view_state.suspicions.iter().any(|&(peer, expiry)| peer == member && expiry > self.now.monotonic)
    }

    /// Returns whether this replica cannot lead the current view: it lags, recovers, drains, or led it before a restart.
    pub(super) fn must_resign(&self) -> bool {
        let lock = self.safety.lock.get_rank();
        let highest = lock.max(self.safety.highest_vote);
        let view = self.safety.view;
        let get_start_rank = || self.verifier.get_start_block().unwrap_or_default().rank;
        let has_led_before =
            highest.view == view && highest > self.view_state.proposal_rank.unwrap_or_else(get_start_rank);
        match self.get_phase() {
            Phase::Observing | Phase::Starting => false,
            Phase::CatchingUp | Phase::Recovering => true,
            Phase::Active => {
                let has_open_block = self.view_state.proposal.is_some()
                    || (lock.view == view
                        && self.view_state.proposal_rank.is_some()
                        && lock.height > self.get_certified_height());
                has_led_before
                    || (self.is_stepping_down() && !has_open_block)
                    || (lock.view < view && self.safety.timeout_certificate.is_none())
                    || (self.peers.len() > 1
                        && self.get_certified_height() > self.applied_height + MAX_LEADER_LAG_BLOCKS)
            }
        }
    }
}
