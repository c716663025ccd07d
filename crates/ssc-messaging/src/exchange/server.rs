//! Serves the stream to one peer group, and probes that group when its acknowledgement is overdue.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ssc_types::{MemberIndex, MonotonicTime, StateError, StateRead, StreamGeneration};

use super::context::{Context, MemberSet};
use super::{MAX_WINDOW_BYTES, StreamMessage, SubscriptionId};
use crate::lingering::LastSlice;
use crate::{CertifiedStreams, StreamIndex};

/// The minimum interval between two subscriptions of one replica, each of which can ask for a window of old messages.
const SUBSCRIPTION_INTERVAL: Duration = Duration::from_millis(50);
/// Messages linger for at most this many induction latencies, so the wait grows only with the load that it saves.
const MAX_LINGER_LATENCY_COUNT: u32 = 8;
/// The resolution of the age of unacknowledged messages.
const AGE_RESOLUTION: Duration = Duration::from_millis(50);
/// The maximum number of distinct ages of unacknowledged messages.
const MAX_AGE_COUNT: usize = 64;
/// How long no acknowledgement advances before a replica probes a member beyond its links, and then the next one.
const FALLBACK_INTERVAL: Duration = Duration::from_secs(5);
/// The interval grows up to this while a backlog is acknowledged slowly. Further subscriptions would divide a slow link.
const MAX_FALLBACK_INTERVAL: Duration = Duration::from_secs(120);
/// The interval also covers the time that the slices in transit take at this rate of one connection.
const SLOW_CONNECTION_BYTES_PER_S: u64 = 16 << 10;

#[derive(Clone, Copy, Debug)]
pub(super) struct Subscription {
    pub id: SubscriptionId,
    pub generation: StreamGeneration,
    pub next_index: StreamIndex,
    pub ack_index: StreamIndex,
    pub window_bytes: i64,
}

#[derive(Clone, Copy, Debug)]
struct Subscriber {
    subscription: Option<Subscription>,
    /// When the newest subscription is first served.
    start_time: MonotonicTime,
    /// The member that the subscriber was last told to pull from.
    announced_carrier: Option<MemberIndex>,
    last_slice: Option<LastSlice>,
}

#[derive(Debug, Default)]
pub(super) struct Server {
    subscribers: BTreeMap<MemberIndex, Subscriber>,
    /// The end indices of unacknowledged ranges and when they were certified, oldest first.
    unacknowledged_ranges: VecDeque<(StreamIndex, MonotonicTime)>,
    /// The highest certified acknowledgement, and when it last changed.
    last_ack: (StreamIndex, MonotonicTime),
    /// The members that were probed in the interval that ends at `probe_interval_end`.
    probed_members: MemberSet,
    probe_interval_end: MonotonicTime,
    /// Whether the state has lacked messages that a subscriber waits for.
    pub has_missed_messages: bool,
}

impl Server {
    pub fn get_subscribers(&self) -> MemberSet {
        self.subscribers.iter().filter_map(|(&member, subscriber)| subscriber.subscription.map(|_| member)).collect()
    }

    pub fn subscribe(&mut self, now: MonotonicTime, member: MemberIndex, mut subscription: Subscription) {
        subscription.window_bytes = subscription.window_bytes.min(MAX_WINDOW_BYTES as i64);
        let start_time = match self.subscribers.get(&member).map(|subscriber| subscriber.start_time) {
            Some(start_time) if start_time > now => start_time,
            Some(start_time) => now.max(start_time + SUBSCRIPTION_INTERVAL),
            None => now,
        };
        self.subscribers.insert(
            member,
            Subscriber { subscription: Some(subscription), start_time, announced_carrier: None, last_slice: None },
        );
    }

    pub fn unsubscribe(&mut self, member: MemberIndex) {
        self.subscribers.entry(member).and_modify(|subscriber| subscriber.subscription = None);
    }

    pub fn extend_window(&mut self, member: MemberIndex, released_bytes: u32) {
        if let Some(Subscriber { subscription: Some(subscription), .. }) = self.subscribers.get_mut(&member) {
            subscription.window_bytes =
                (subscription.window_bytes + i64::from(released_bytes)).min(MAX_WINDOW_BYTES as i64);
        }
    }

    /// Records that the stream has `end_index` certified messages, of which those below `ack_index` are acknowledged.
    pub fn handle_certified(&mut self, now: MonotonicTime, end_index: StreamIndex, ack_index: StreamIndex) {
        if ack_index != self.last_ack.0 {
            self.last_ack = (ack_index, now);
        }
        let ranges = &mut self.unacknowledged_ranges;
        while ranges.pop_front_if(|(range_end, _)| *range_end <= ack_index).is_some() {}
        let is_full = ranges.len() == MAX_AGE_COUNT;
        match ranges.back_mut() {
            Some((range_end, time)) if *range_end == end_index || is_full || now < *time + AGE_RESOLUTION => {
                *range_end = end_index;
            }
            _ if ack_index < end_index => ranges.push_back((end_index, now)),
            _ => {}
        }
    }

    pub fn handle_new_generation(&mut self) {
        self.unacknowledged_ranges.clear();
    }

    /// Tells the subscribers when another member should serve them, or this one again.
    pub fn send_redirects(&mut self, context: &mut Context) {
        for (&member, subscriber) in self.subscribers.iter_mut().filter(|(_, entry)| entry.subscription.is_some()) {
            let (carrier, own_member) = (context.find_carrier(None), context.assignment.get_own_member());
            if subscriber.announced_carrier.replace(carrier).unwrap_or(own_member) != carrier {
                context.send_message(member, StreamMessage::Redirect(carrier));
            }
        }
    }

    /// Sends each subscriber what it lacks, as far as its window allows.
    pub fn send_slices(
        &mut self,
        context: &mut Context,
        streams: &CertifiedStreams,
        state: &impl StateRead,
    ) -> Result<(), StateError> {
        let (peer, max_bytes) = (context.peer, context.settings.max_slice_bytes);
        let head = streams.snapshot.get_head(peer);
        let (pair, peer_count) = (&streams.snapshot.pairs[peer.to_index()], streams.snapshot.pairs.len() as u32 - 1);
        let linger_interval = context
            .settings
            .max_linger_interval
            .min(context.settings.linger_interval_per_group * peer_count)
            .min(MAX_LINGER_LATENCY_COUNT * context.induction_latency);
        for (&member, Subscriber { subscription, start_time, last_slice, .. }) in &mut self.subscribers {
            let Some(subscription) = subscription.as_mut().filter(|_| context.poll_deadline(*start_time)) else {
                continue;
            };
            if context.is_broken || subscription.generation != context.generation {
                continue;
            }
            let acknowledged_index = streams.snapshot.get_acknowledged_index(peer);
            if subscription.next_index < acknowledged_index {
                // The subscriber lags, or its group has lost the blocks that inducted these messages.
                subscription.next_index = acknowledged_index;
                context.send_message(member, StreamMessage::ProbeReply(streams.build_head_slice(peer)));
            }
            let deadline =
                last_slice.and_then(|last| last.find_linger_deadline(pair, subscription.next_index, linger_interval));
            if deadline.is_some_and(|deadline| !context.poll_deadline(deadline)) {
                continue;
            }
            while subscription.window_bytes > 0
                && (subscription.next_index < head.end_index || subscription.ack_index < head.ack_index)
            {
                let start_index = subscription.next_index.min(head.end_index);
                // An uncertified block may have deleted the messages. Its certificate causes another step.
                let Some((slice, stop_index)) = streams.build_slice(state, peer, start_index, max_bytes)? else {
                    self.has_missed_messages = true;
                    break;
                };
                subscription.next_index = subscription.next_index.max(stop_index);
                subscription.ack_index = subscription.ack_index.max(head.ack_index);
                subscription.window_bytes -= slice.get_size_bytes() as i64;
                *last_slice = (stop_index == head.end_index).then(|| LastSlice::new(context.now, pair));
                context.send_message(member, StreamMessage::Slice { subscription: subscription.id, slice });
            }
        }
        Ok(())
    }

    /// Returns the member to probe besides the links while the stream is stalled. It rotates through the peer group,
    /// because faulty members and honest ones that are catching up can together cover all links.
    fn choose_fallback_member(&self, context: &mut Context, streams: &CertifiedStreams) -> Option<MemberIndex> {
        let (_, time) = self.unacknowledged_ranges.front().filter(|_| context.is_active && !context.is_broken)?;
        let stall_time = self.last_ack.1.max(*time);
        let backlog_bytes = streams.snapshot.pairs[context.peer.to_index()].unacknowledged_bytes;
        let transit_s = backlog_bytes.min(2 * context.settings.window_bytes as u64) / SLOW_CONNECTION_BYTES_PER_S;
        let interval = (2 * (stall_time - *time))
            .max(Duration::from_secs(transit_s))
            .clamp(FALLBACK_INTERVAL, MAX_FALLBACK_INTERVAL);
        context.poll_deadline(stall_time + interval).then(|| {
            let interval_count = (context.now - stall_time).as_millis() / interval.as_millis();
            context.assignment.peer_order.get_member(context.assignment.own_rank + interval_count as usize)
        })
    }

    /// Probes the links of this replica if an acknowledgement is overdue or the stream is broken. Returns the members
    /// to keep connected.
    pub fn send_probes(&mut self, context: &mut Context, streams: &CertifiedStreams) -> MemberSet {
        let overdue_time = self.unacknowledged_ranges.front().map(|(_, time)| *time + context.settings.probe_timeout);
        let Some(start_time) = context.is_broken.then_some(MonotonicTime::ZERO).or(overdue_time) else {
            return MemberSet::default();
        };
        let fallback_member = self.choose_fallback_member(context, streams);
        let has_links = context.assignment.has_links() || fallback_member.is_some();
        if !context.is_active || !has_links || !context.poll_timeout(start_time) {
            return MemberSet::default();
        }
        let links: MemberSet =
            context.assignment.iter_links().map(|(_, member)| member).chain(fallback_member).collect();
        if context.now >= self.probe_interval_end {
            self.probe_interval_end = context.now + context.settings.probe_timeout;
            self.probed_members = MemberSet::default();
        }
        context.poll_deadline(self.probe_interval_end);
        for member in links.subtract(self.probed_members).iter() {
            if context.connected_peers.contains(member) {
                self.probed_members.set(member, true);
                let ack_index = streams.snapshot.get_acknowledged_index(context.peer);
                context.send_message(
                    member,
                    StreamMessage::Probe { head: streams.build_head_slice(context.peer), ack_index },
                );
            }
        }
        links
    }
}
