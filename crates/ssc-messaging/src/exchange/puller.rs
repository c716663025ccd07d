//! Whether this replica pulls the stream from one peer group, and from which server.
//!
//! The preferred carrier pulls, or else the live member of lowest rank that is not on standby. It leaves its server at once if the connection closes or
//! a slice is forged, and follows a redirect once it is connected to the new server.
//! Silent faults are found by the source, whose probes announce the certified head on every link: a replica that does
//! not see an announced head arrive in time subscribes to the announcer. Links of higher rank wait longer, so usually
//! one takes over, and it stops when it sees a member of lower rank pull.
//!
//! A paused server sends no redirect. The member that replaces it therefore announces the head along with its own
//! subscription, which counts as a redirect if the old server is silent and has not delivered that head.

use std::time::Duration;

use ssc_types::{MemberIndex, MonotonicTime};

use super::context::{Context, MemberSet};
use super::inbox::{Inbox, Progress};
use super::{ExchangeError, StreamMessage, SubscriptionId};
use crate::{Slice, SliceError};

/// How long after a forgery or a stall a puller does not return to its preferred server, and ignores redirects to suspected ones.
const PREFERRED_SERVER_PENALTY: Duration = Duration::from_secs(30);
/// How long after a stop in favour of a member of lower rank a takeover prevents the next stop. That member may be faulty.
const YIELD_INTERVAL: Duration = Duration::from_secs(10);
/// How long a stream is idle before its puller stops in favour of the preferred carrier, which no batch shows to pull.
const IDLE_YIELD_DELAY: Duration = Duration::from_secs(1);
/// A subscription that lasts this long resets the backoff.
const STABLE_SUBSCRIPTION_AGE: Duration = Duration::from_secs(5);
/// How long a slice in a peer's batch counts as evidence that the peer pulls.
const OBSERVATION_LIFETIME: Duration = Duration::from_secs(1);
/// The minimum interval between two redirects that a puller follows.
const REDIRECT_INTERVAL: Duration = Duration::from_millis(500);
/// The wait before a takeover from an announcer that is on no link. It exceeds the time in which the links end a stall,
/// so a faulty announcer cannot disturb them.
const FALLBACK_TAKEOVER_DELAY: Duration = Duration::from_secs(2);
/// How long a new preferred carrier waits for the subscriber that the previous carrier redirects to it. That one is the right server.
const SUBSCRIBER_WAIT: Duration = Duration::from_millis(200);
/// Timeouts double at most this often.
const MAX_BACKOFF_EXPONENT: u32 = 3;

/// The server that this replica pulls from.
#[derive(Clone, Copy, Debug)]
struct Upstream {
    server: MemberIndex,
    /// When the subscription was sent, or from when it may be sent.
    start_time: MonotonicTime,
    is_subscribed: bool,
}

/// A certified head that a server has announced and that has not arrived.
#[derive(Clone, Copy, Debug)]
struct Announcement {
    server: MemberIndex,
    takeover_delay: Duration,
    /// Whether the server says that it has started to carry the pair of streams.
    is_from_carrier: bool,
    progress: Progress,
    time: MonotonicTime,
    /// The size of the inducted messages at `time`.
    inducted_bytes: u64,
}

#[derive(Debug, Default)]
pub(super) struct Puller {
    pub inbox: Inbox,
    upstream: Option<Upstream>,
    subscription: SubscriptionId,
    /// When the subscription was last started or extended, or has delivered a slice.
    last_activity_time: MonotonicTime,
    /// At most one per server, oldest first.
    announcements: Vec<Announcement>,
    /// The origin and time of the last slice of this stream in a peer's batch.
    last_observation: Option<(MemberIndex, MonotonicTime)>,
    failed_server_count: u32,
    induction_timeout_count: u32,
    /// The target of the last redirect, which replaces the default server until its connection closes.
    redirect_target: Option<MemberIndex>,
    /// From when the redirect is followed, unless that has happened.
    pending_redirect_time: Option<MonotonicTime>,
    next_redirect_time: MonotonicTime,
    has_used_preferred_server: bool,
    preferred_server_penalty_end: MonotonicTime,
    /// The servers that may have caused a stall or a forgery during that penalty.
    suspected_servers: MemberSet,
    /// Set from a takeover from another puller until the first slice. A redirect before that slice probably names its server.
    suspects_redirect_target: bool,
    next_yield_time: MonotonicTime,
    /// Whether this replica pulls because of a stall.
    has_taken_over: bool,
    /// Since when this replica pulls although another member is the preferred carrier.
    replacement_time: Option<MonotonicTime>,
    /// What `next_yield_time` becomes at a takeover.
    yield_interval_end: MonotonicTime,
    /// Until this time the server of the last takeover may deliver before another announcer replaces it.
    next_takeover_time: MonotonicTime,
    /// The member that appeared to pull at the last takeover. While a backlog remains, this replica does not yield to it.
    displaced_puller: Option<MemberIndex>,
    /// The last member that has subscribed to this replica, and when.
    last_subscriber: Option<(MemberIndex, MonotonicTime)>,
    /// The end of the wait for a subscriber.
    subscriber_deadline: Option<MonotonicTime>,
}

fn precedes_own_member(context: &Context, member: MemberIndex) -> bool {
    context.get_priority_rank(member) < context.get_priority_rank(context.assignment.get_own_member())
}

impl Puller {
    pub fn get_server(&self) -> Option<MemberIndex> {
        self.upstream.map(|upstream| upstream.server)
    }

    pub fn get_subscription(&self) -> SubscriptionId {
        self.subscription
    }

    /// Returns the server to connect to before the puller leaves its current one.
    pub fn get_next_server(&self) -> Option<MemberIndex> {
        self.redirect_target.filter(|_| self.pending_redirect_time.is_some())
    }

    fn get_preferred_server(&self, context: &Context) -> MemberIndex {
        self.redirect_target.unwrap_or(context.assignment.get_default_server())
    }

    /// Returns whether every member that would pull before this one is down. Those before the last puller count as down.
    fn is_responsible(&self, context: &Context) -> bool {
        let own_member = context.assignment.get_own_member();
        let last_puller = self.last_observation.map(|(origin, _)| origin);
        context.find_carrier(last_puller.filter(|&origin| precedes_own_member(context, origin))) == own_member
    }

    fn unsubscribe(&mut self, context: &mut Context) {
        if let Some(upstream) = self.upstream.take().filter(|upstream| upstream.is_subscribed) {
            if context.now >= upstream.start_time + STABLE_SUBSCRIPTION_AGE {
                self.failed_server_count = 0;
            }
            context.send_message(upstream.server, StreamMessage::Unsubscribe);
        }
    }

    fn select_server(&mut self, context: &mut Context, server: MemberIndex, delay: Duration) {
        self.unsubscribe(context);
        self.pending_redirect_time = None;
        self.upstream = Some(Upstream { server, start_time: context.now + delay, is_subscribed: false });
    }

    /// Moves to the next server: at once for as many servers as may be faulty, then with a delay.
    pub fn select_next_server(&mut self, context: &mut Context) {
        let Some(server) = self.get_server() else { return };
        self.unsubscribe(context);
        self.failed_server_count = self.failed_server_count.saturating_add(1);
        let order = &context.assignment.peer_order;
        let is_backing_off = self.failed_server_count as usize > order.get_fault_tolerance();
        let delay = if is_backing_off { context.settings.connect_timeout } else { Duration::ZERO };
        self.select_server(context, order.get_member(order.get_rank(server) + 1), delay);
    }

    /// Starts or extends the penalty, and suspects the current server.
    fn penalize_server(&mut self, context: &Context) {
        if context.now >= self.preferred_server_penalty_end {
            self.suspected_servers = MemberSet::default();
        }
        self.preferred_server_penalty_end = context.now + PREFERRED_SERVER_PENALTY;
        match self.get_server() {
            Some(server) => self.suspected_servers.set(server, true),
            None => self.suspects_redirect_target = true,
        }
    }

    fn stop_pulling(&mut self, context: &mut Context) {
        self.unsubscribe(context);
        // When this replica pulls again, the target may be paused.
        (self.redirect_target, self.pending_redirect_time) = (None, None);
        (self.has_taken_over, self.replacement_time) = (false, None);
        self.reset_inbox();
    }

    /// Drops the received slices, and the announcements that they have satisfied.
    fn reset_inbox(&mut self) {
        let received = self.inbox.get_received_progress();
        self.announcements.retain(|announcement| !received.covers(announcement.progress));
        self.inbox.reset();
    }

    pub fn handle_connected(&mut self, context: &mut Context, member: MemberIndex) {
        if !self.has_used_preferred_server {
            self.handle_server_available(context, member);
        }
    }

    pub fn handle_disconnected(&mut self, context: &mut Context, member: MemberIndex) {
        self.announcements.retain(|announcement| announcement.server != member);
        self.redirect_target.take_if(|target| *target == member);
        if self.get_server() == Some(member) {
            self.select_next_server(context);
        }
    }

    /// Handles a subscription of `member` to the reverse stream.
    pub fn handle_subscriber(&mut self, context: &mut Context, member: MemberIndex) {
        self.last_subscriber = Some((member, context.now));
        self.handle_server_available(context, member);
    }

    /// Returns to the preferred server, if that is `member`, so that one connection carries both streams again.
    fn handle_server_available(&mut self, context: &mut Context, member: MemberIndex) {
        if member == self.get_preferred_server(context)
            && self.upstream.is_some_and(|upstream| upstream.server != member || !upstream.is_subscribed)
            && context.now >= self.preferred_server_penalty_end
        {
            self.select_server(context, member, Duration::ZERO);
        }
    }

    /// Handles the advice of `server` to pull from `target`, unless that is suspected. A server that loses packets causes
    /// takeovers and may win them, so its advice must still count afterwards.
    pub fn handle_redirect(&mut self, context: &Context, server: MemberIndex, target: MemberIndex) {
        if self.get_server() != Some(server) || !context.assignment.peer_order.iter_members().contains(&target) {
            return;
        }
        if self.suspects_redirect_target {
            self.suspected_servers.set(target, true);
        }
        if context.now >= self.preferred_server_penalty_end || !self.suspected_servers.contains(target) {
            self.redirect_target = Some(target);
            self.pending_redirect_time = (target != server).then_some(self.next_redirect_time);
        }
    }

    /// Forgets who pulled last, because that member may now come after others.
    pub fn handle_standby_change(&mut self) {
        self.last_observation = None;
    }

    /// Returns whether `subscription` with `server` is the current one.
    pub fn is_subscribed(&self, server: MemberIndex, subscription: SubscriptionId) -> bool {
        subscription == self.subscription
            && self.upstream.is_some_and(|upstream| upstream.is_subscribed && upstream.server == server)
    }

    /// Queues a well-formed slice of the current subscription.
    pub fn handle_slice(
        &mut self,
        context: &mut Context,
        server: MemberIndex,
        slice: Slice,
    ) -> Result<(), ExchangeError> {
        (self.last_activity_time, self.suspects_redirect_target) = (context.now, false);
        match self.inbox.push_slice(slice, context.settings) {
            // An honest server skips acknowledged messages, which this replica may not have seen certified yet.
            Err(ExchangeError::InvalidSlice(SliceError::Gap { .. })) => {
                self.select_server(context, server, context.settings.connect_timeout);
                Ok(())
            }
            result => result,
        }
    }

    /// Leaves a server that has sent a forged slice, and drops all that was built on it.
    pub fn handle_forgery(&mut self, context: &mut Context) {
        self.inbox.discard_forged_slices();
        if self.get_server() == Some(self.get_preferred_server(context)) {
            self.penalize_server(context);
        }
        self.select_next_server(context);
    }

    /// Drops the slices under the old key of the source, which induction refuses, and subscribes again.
    pub fn handle_handover(&mut self, context: &mut Context) {
        self.reset_inbox();
        if let Some(server) = self.get_server() {
            self.select_server(context, server, Duration::ZERO);
        }
    }

    /// Forgets all about the discarded stream. The next step subscribes to the new one.
    pub fn handle_new_generation(&mut self, context: &mut Context) {
        self.unsubscribe(context);
        *self = Self { subscription: self.subscription, ..Self::default() };
    }

    pub fn handle_induction(&mut self) {
        self.induction_timeout_count = 0;
    }

    /// Returns whether the observation needs [`Self::handle_other_puller`].
    pub fn record_observation(&mut self, now: MonotonicTime, origin: MemberIndex, slice: &Slice) -> bool {
        // A member that reconnects resends its old batches before it has caught up and pulls again.
        let head = Progress { end_index: slice.head.end_index, ack_index: slice.head.ack_index };
        if self.inbox.get_certified_progress().covers(head) {
            return false;
        }
        self.last_observation = Some((origin, now));
        self.upstream.is_some() && now >= self.next_yield_time
    }

    pub fn handle_other_puller(&mut self, context: &mut Context, origin: MemberIndex) {
        let has_backlog = self.inbox.held_bytes > context.settings.window_bytes / 2;
        if precedes_own_member(context, origin)
            && !self.is_responsible(context)
            && !(has_backlog && self.displaced_puller == Some(origin))
        {
            self.yield_interval_end = context.now + YIELD_INTERVAL;
            self.stop_pulling(context);
        }
    }

    /// Returns whether the announcement of `progress` by `server` is news worth verifying.
    pub fn is_new_announcement(&self, context: &Context, server: MemberIndex, progress: Progress) -> bool {
        context.is_active
            && !self.inbox.get_received_progress().covers(progress)
            && self.announcements.iter().all(|announcement| announcement.server != server)
    }

    pub fn handle_announcement(
        &mut self,
        context: &Context,
        server: MemberIndex,
        progress: Progress,
        is_from_carrier: bool,
    ) {
        let inducted_bytes = self.inbox.get_inducted_bytes();
        let link = context.assignment.iter_links().find(|&(_, remote)| remote == server);
        let takeover_delay =
            link.map_or(FALLBACK_TAKEOVER_DELAY, |(rank, _)| context.settings.takeover_stagger * (rank as u32 + 1));
        self.announcements.push(Announcement {
            server,
            takeover_delay,
            is_from_carrier,
            progress,
            time: context.now,
            inducted_bytes,
        });
    }

    /// Unless `is_pair_used`, the puller starts only for a stall.
    pub fn advance(&mut self, context: &mut Context, is_pair_used: bool) {
        if !context.is_active || context.is_broken {
            self.announcements.clear();
            return self.stop_pulling(context);
        }
        if self.upstream.is_none() && is_pair_used && self.is_responsible(context) {
            self.start_pulling(context);
        } else {
            self.subscriber_deadline = None;
        }
        self.yield_idle_stream(context);
        self.follow_new_carrier(context);
        if let (Some(target), Some(time)) = (self.redirect_target, self.pending_redirect_time)
            && context.connected_peers.contains(target)
            && context.poll_deadline(time)
        {
            self.next_redirect_time = context.now + REDIRECT_INTERVAL;
            self.select_server(context, target, Duration::ZERO);
        }
        self.check_announcements(context);
        self.check_induction_timeout(context);
        self.maintain_subscription(context);
    }

    /// Selects the first server. A preferred carrier replaces one that still pulls, so it can wait and save a handshake.
    fn start_pulling(&mut self, context: &mut Context) {
        if context.preferred_carrier == Some(context.assignment.get_own_member()) {
            let deadline = *self.subscriber_deadline.get_or_insert(context.now + SUBSCRIBER_WAIT);
            let subscriber = self.last_subscriber.filter(|&(member, time)| {
                context.now < time + SUBSCRIBER_WAIT && context.connected_peers.contains(member)
            });
            match subscriber.filter(|_| context.now >= self.preferred_server_penalty_end) {
                Some((member, _)) => self.redirect_target = Some(member),
                None if !context.poll_deadline(deadline) => return,
                None => {}
            }
        }
        self.subscriber_deadline = None;
        self.select_server(context, self.get_preferred_server(context), Duration::ZERO);
    }

    fn yield_idle_stream(&mut self, context: &mut Context) {
        if self.upstream.is_none()
            || self.has_taken_over
            || context.preferred_carrier.is_none()
            || self.is_responsible(context)
        {
            self.replacement_time = None;
        } else if self.inbox.held_bytes == 0 {
            let start_time = self.last_activity_time.max(*self.replacement_time.get_or_insert(context.now));
            if context.poll_deadline(start_time + IDLE_YIELD_DELAY) {
                self.stop_pulling(context);
            }
        }
    }

    /// Takes the announcement of a new carrier as a redirect, if the current server is silent and has not delivered it.
    fn follow_new_carrier(&mut self, context: &mut Context) {
        let (Some(server), received) = (self.get_server(), self.inbox.get_received_progress()) else { return };
        let silence_end_time = self.last_activity_time + context.settings.takeover_timeout / 2;
        if let Some(announcement) = self.announcements.iter_mut().find(|announcement| {
            announcement.is_from_carrier
                && announcement.server != server
                && !received.covers(announcement.progress)
                && context.poll_deadline(silence_end_time.max(announcement.time + context.settings.takeover_stagger))
        }) {
            announcement.is_from_carrier = false;
            let target = announcement.server;
            self.handle_redirect(context, server, target);
        }
    }

    /// Subscribes to the link with the oldest overdue announcement. The other announcements stay, so that a faulty link
    /// cannot displace an honest one by announcing again.
    fn check_announcements(&mut self, context: &mut Context) {
        // A received slice may be forged, so an announcement stays until it is certified.
        let (certified, received) = (self.inbox.get_certified_progress(), self.inbox.get_received_progress());
        self.announcements.retain(|announcement| !certified.covers(announcement.progress));

        let is_being_pulled = self.upstream.is_some_and(|upstream| upstream.is_subscribed)
            || self.last_observation.is_some_and(|(_, time)| context.now < time + OBSERVATION_LIFETIME);
        let timeout = context.settings.takeover_timeout.max(2 * context.induction_latency) * u32::from(is_being_pulled);
        while let Some(index) = self.announcements.iter().position(|announcement| {
            let deadline = announcement.time + timeout + announcement.takeover_delay;
            !received.covers(announcement.progress) && context.poll_timeout(deadline.max(self.next_takeover_time))
        }) {
            let announcement = self.announcements.remove(index);
            if !self.is_draining_backlog(context, &announcement) {
                tracing::debug!(source = %context.peer, server = announcement.server, "taking over a stalled stream");
                // The announcer may redirect to the server that has caused the stall.
                self.penalize_server(context);
                if !self.may_have_slices_in_transit(context, &announcement) {
                    self.select_server(context, announcement.server, Duration::ZERO);
                }
                (self.has_taken_over, self.next_yield_time) = (true, self.yield_interval_end);
                self.displaced_puller = self.last_observation.map(|(origin, _)| origin);
                self.next_takeover_time = context.now + context.settings.takeover_timeout / 2;
            }
        }
    }

    /// Returns whether a new subscription to the announcer would only make it send its window again.
    ///
    /// A connection is FIFO, so only a probe that arrives long after the last activity shows that the server sends nothing.
    fn may_have_slices_in_transit(&self, context: &Context, announcement: &Announcement) -> bool {
        self.is_subscribed(announcement.server, self.subscription)
            && announcement.time < self.last_activity_time + context.settings.probe_timeout
    }

    /// Returns whether the stream has moved as fast since `announcement` as honest replicas would move it.
    ///
    /// They induct a window per induction latency. In an overloaded group, streams also wait for room in batches.
    fn is_draining_backlog(&self, context: &Context, announcement: &Announcement) -> bool {
        let settings = context.settings;
        let is_overloaded = 2 * context.induction_latency > settings.takeover_timeout;
        let min_bytes = if is_overloaded { settings.max_slice_bytes / 4 } else { settings.window_bytes };
        self.inbox.get_inducted_bytes().saturating_sub(announcement.inducted_bytes) > min_bytes as u64
            || self.inbox.held_bytes > settings.window_bytes / 2
    }

    /// Pulls again from the certified index if an own batch was lost or its slices were no-ops.
    fn check_induction_timeout(&mut self, context: &mut Context) {
        let (Some(batch_time), Some(server)) = (self.inbox.get_oldest_batch_time(), self.get_server()) else { return };
        let backoff = 1 << self.induction_timeout_count.min(MAX_BACKOFF_EXPONENT);
        let timeout = context.settings.induction_timeout.max(3 * context.induction_latency) * backoff;
        if context.poll_timeout(batch_time + timeout) {
            self.induction_timeout_count = self.induction_timeout_count.saturating_add(1);
            self.reset_inbox();
            self.select_server(context, server, Duration::ZERO);
        }
    }

    fn maintain_subscription(&mut self, context: &mut Context) {
        let Some(Upstream { server, start_time, is_subscribed }) = self.upstream else { return };
        if is_subscribed {
            if self.inbox.released_bytes > context.settings.window_bytes as i64 / 2 {
                self.last_activity_time = context.now;
                let released_bytes = std::mem::take(&mut self.inbox.released_bytes).try_into().unwrap_or(u32::MAX);
                context.send_message(server, StreamMessage::ExtendWindow { released_bytes });
            }
        } else if !context.connected_peers.contains(server) {
            let cycle_count =
                self.failed_server_count / (context.assignment.peer_order.get_fault_tolerance() as u32 + 1);
            let timeout = context.settings.connect_timeout * (1 << cycle_count.min(MAX_BACKOFF_EXPONENT));
            if context.poll_deadline(start_time + timeout) {
                self.select_next_server(context);
                self.maintain_subscription(context);
            }
        } else if context.poll_deadline(start_time) {
            self.subscribe(context, server);
        }
    }

    fn subscribe(&mut self, context: &mut Context, server: MemberIndex) {
        self.upstream = Some(Upstream { server, start_time: context.now, is_subscribed: true });
        self.has_used_preferred_server |= server == self.get_preferred_server(context);
        self.subscription = self.subscription.wrapping_add(1);
        (self.inbox.released_bytes, self.last_activity_time) = (0, context.now);
        let Progress { end_index: next_index, ack_index } = self.inbox.get_received_progress();
        let window_bytes = context.settings.window_bytes as i64 - self.inbox.held_bytes as i64;
        let (subscription, generation) = (self.subscription, context.generation);
        let message = StreamMessage::Subscribe { subscription, generation, next_index, ack_index, window_bytes };
        context.send_message(server, message);
    }
}
