//! All local state for one peer group: the puller, the server and the connections that they need.

use std::time::Duration;

use ssc_crypto::verify_signature;
use ssc_types::{GroupId, MemberIndex, MonotonicTime, Registry, ReplicaId, SignedStatement, StateError, StateRead};

use super::context::{Context, MemberSet};
use super::inbox::Progress;
use super::puller::Puller;
use super::server::{Server, Subscription};
use super::{ExchangeAction, ExchangeError, StreamMessage, SubscriptionId};
use crate::{CertifiedStreams, Continuity, MessageList, Slice, SliceError, StreamIndex};

/// A server ignores a head that the previous carrier has delivered. That can be the newest head that the next carrier knows,
/// and those of three further blocks.
const MAX_ANNOUNCED_HEAD_COUNT: u32 = 5;
/// How long an unused connection stays open.
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
/// The minimum interval between two conflicting heads of one group in own batches.
const CONFLICT_INTERVAL: Duration = Duration::from_millis(250);

/// What the exchange knows about the own group.
pub(super) struct OwnGroup {
    pub registry: std::sync::Arc<Registry>,
    pub id: GroupId,
    /// The newest certified block, once there is one.
    pub streams: Option<CertifiedStreams>,
}

impl OwnGroup {
    /// Returns the certified streams, unless they precede the update that has added `peer`.
    fn find_streams(&self, peer: GroupId) -> Option<&CertifiedStreams> {
        self.streams.as_ref().filter(|streams| streams.snapshot.has_group(peer))
    }

    /// Returns `false` while the own group is known to lack the update that has added `peer`, or if that is retired.
    pub fn can_induct_from(&self, peer: GroupId) -> bool {
        !self.registry.is_retired(peer) && self.streams.as_ref().is_none_or(|streams| streams.snapshot.has_group(peer))
    }

    /// Returns the streams to serve. After a handover there are none until the first certificate of the new epoch.
    fn get_current_streams(&self, peer: GroupId) -> Option<&CertifiedStreams> {
        self.find_streams(peer).filter(|streams| streams.epoch == self.registry.groups[self.id.to_index()].epoch)
    }

    fn has_exchanged_messages(&self, peer: GroupId) -> bool {
        self.find_streams(peer).is_some_and(|CertifiedStreams { snapshot, .. }| {
            snapshot.get_head(peer).end_index > 0 || snapshot.get_inducted_index(peer) > 0
        })
    }

    pub fn get_continuity(&self, peer: GroupId) -> Continuity {
        self.find_streams(peer).map(|streams| streams.snapshot.get_head(peer).continuity).unwrap_or_default()
    }

    /// Returns whether the head of `slice` proves a rollback, unless this replica lags.
    fn is_conflicting(&self, source: GroupId, slice: &Slice) -> bool {
        let pair = self.find_streams(source).map(|streams| &streams.snapshot.pairs[source.to_index()]);
        pair.is_some_and(|pair| pair.incoming.find_fault(pair.head.end_index, &slice.head).is_some())
    }

    /// Returns whether `slice` is from an epoch that has ended. An honest server may not know that yet.
    fn is_outdated(&self, source: GroupId, slice: &Slice) -> bool {
        slice.epoch < self.registry.groups[source.to_index()].epoch
    }

    /// Checks all of `slice` from `source` but its messages and its signature.
    fn check_structure(&self, source: GroupId, slice: &Slice) -> Result<(), SliceError> {
        if slice.source != source {
            return Err(SliceError::InvalidSource(slice.source));
        }
        slice.check_addressing(&self.registry, self.id)?;
        slice.check_structure(self.id)
    }

    /// Like [`Self::check_structure`], and returns the signature that remains to be verified.
    fn check_slice(&self, source: GroupId, slice: &Slice) -> Result<SignedStatement, SliceError> {
        self.check_structure(source, slice)?;
        slice.get_signed_statement(self.registry.cluster, self.id)
    }
}

#[derive(Debug, Default)]
pub(super) struct PeerGroup {
    pub puller: Puller,
    pub server: Server,
    /// The members for which [`ExchangeAction::Connect`] is in force.
    dialed_members: MemberSet,
    disconnect_time: Option<MonotonicTime>,
    next_conflict_time: MonotonicTime,
    /// Whether the messages of the last slice did not continue the stream, because of a forgery or a fork.
    has_mismatched_messages: bool,
    announced_heads: AnnouncedHeads,
}

/// The heads that the server of one subscription has been sent.
#[derive(Debug, Default)]
struct AnnouncedHeads {
    subscription: SubscriptionId,
    /// It is 0 once that server has subscribed in return.
    remaining_count: u32,
    /// That of the last one.
    end_index: StreamIndex,
}

impl PeerGroup {
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        own_group: &OwnGroup,
        member: MemberIndex,
        message: StreamMessage,
    ) -> Result<(), ExchangeError> {
        match message {
            StreamMessage::Subscribe { subscription: id, generation, next_index, ack_index, window_bytes } => {
                self.server.subscribe(
                    context.now,
                    member,
                    Subscription { id, generation, next_index, ack_index, window_bytes },
                );
                self.puller.handle_subscriber(context, member);
            }
            StreamMessage::ExtendWindow { released_bytes } => self.server.extend_window(member, released_bytes),
            StreamMessage::Unsubscribe => self.server.unsubscribe(member),
            StreamMessage::Slice { subscription, slice } if own_group.is_outdated(context.peer, &slice) => {
                if self.puller.is_subscribed(member, subscription) {
                    self.puller.select_next_server(context);
                }
            }
            StreamMessage::Probe { head, .. } | StreamMessage::ProbeReply(head)
                if own_group.is_outdated(context.peer, &head) => {}
            StreamMessage::Slice { slice, .. }
            | StreamMessage::Probe { head: slice, .. }
            | StreamMessage::ProbeReply(slice)
                if context.is_broken || slice.head.continuity.generation != context.generation => {}
            StreamMessage::Slice { subscription, slice } if self.puller.is_subscribed(member, subscription) => {
                let result = self.handle_slice(context, own_group, member, slice);
                result.inspect_err(|_| self.puller.handle_forgery(context))?;
            }
            // On a slow link, each slice may arrive after a takeover has replaced its subscription.
            StreamMessage::Slice { slice, .. } if self.puller.get_server().is_some() => {
                if let Ok(signed) = own_group.check_slice(context.peer, &slice) {
                    self.puller.inbox.push_late_slice(slice, &signed, context.settings)?;
                }
            }
            StreamMessage::Slice { .. } => {}
            StreamMessage::Redirect(target) => self.puller.handle_redirect(context, member, target),
            StreamMessage::Probe { head, ack_index } => {
                self.handle_announcement(context, own_group, member, &head, false)?;
                if let Some(streams) = own_group.get_current_streams(context.peer)
                    && streams.snapshot.get_head(context.peer).ack_index > ack_index
                {
                    context.send_message(member, StreamMessage::ProbeReply(streams.build_head_slice(context.peer)));
                }
            }
            StreamMessage::ProbeReply(head) => {
                let is_from_carrier = self.server.get_subscribers().contains(member);
                self.handle_announcement(context, own_group, member, &head, is_from_carrier)?;
            }
        }
        Ok(())
    }

    fn handle_slice(
        &mut self,
        context: &mut Context,
        own_group: &OwnGroup,
        member: MemberIndex,
        slice: Slice,
    ) -> Result<(), ExchangeError> {
        // The batch computes the signed statement, and only for the last of the slices that it merges.
        own_group.check_structure(context.peer, &slice)?;
        if std::mem::take(&mut self.has_mismatched_messages) || own_group.is_conflicting(context.peer, &slice) {
            self.submit_conflicting_head(context, &slice, &own_group.check_slice(context.peer, &slice)?)?;
        }
        let result = self.puller.handle_slice(context, member, slice);
        self.has_mismatched_messages =
            matches!(result, Err(ExchangeError::InvalidSlice(SliceError::WrongAccumulator(_))));
        result
    }

    /// Queues the head of `slice` for a batch, so that execution decides whether it proves a rollback.
    fn submit_conflicting_head(
        &mut self,
        context: &Context,
        slice: &Slice,
        signed: &SignedStatement,
    ) -> Result<(), ExchangeError> {
        if context.is_active && context.now >= self.next_conflict_time {
            if !verify_signature(signed) {
                return Err(ExchangeError::InvalidSignature);
            }
            self.next_conflict_time = context.now + CONFLICT_INTERVAL;
            let (start_index, messages) = (slice.head.end_index, MessageList::default());
            self.puller.inbox.conflicting_head =
                Some(Box::new(Slice { start_index, messages, range_proof: Vec::new(), ..slice.clone() }));
        }
        Ok(())
    }

    fn handle_announcement(
        &mut self,
        context: &Context,
        own_group: &OwnGroup,
        member: MemberIndex,
        slice: &Slice,
        is_from_carrier: bool,
    ) -> Result<(), ExchangeError> {
        let signed = own_group.check_slice(context.peer, slice)?;
        if own_group.is_conflicting(context.peer, slice) {
            self.submit_conflicting_head(context, slice, &signed)?;
        }
        let progress = Progress { end_index: slice.head.end_index, ack_index: slice.head.ack_index };
        if self.puller.is_new_announcement(context, member, progress) {
            if !verify_signature(&signed) {
                return Err(ExchangeError::InvalidSignature);
            }
            self.puller.handle_announcement(context, member, progress, is_from_carrier);
        }
        Ok(())
    }

    pub fn advance(
        &mut self,
        context: &mut Context,
        own_group: &OwnGroup,
        state: &impl StateRead,
    ) -> Result<(), StateError> {
        let is_pair_used = own_group.registry.groups.len() <= context.settings.max_full_mesh_group_count
            || own_group.has_exchanged_messages(context.peer)
            || !self.server.get_subscribers().is_empty();
        self.puller.advance(context, is_pair_used);
        self.server.send_redirects(context);
        let mut required_members: MemberSet =
            self.puller.get_server().into_iter().chain(self.puller.get_next_server()).collect();
        let mut result = Ok(());
        if let Some(streams) = own_group.get_current_streams(context.peer) {
            self.announce_carrier(context, streams);
            required_members = required_members.union(self.server.send_probes(context, streams));
            result = self.server.send_slices(context, streams, state);
        }
        self.update_connections(context, required_members);
        result
    }

    /// Sends the first unacknowledged heads to a server that has not subscribed in return. It may be pulling from a paused member.
    fn announce_carrier(&mut self, context: &mut Context, streams: &CertifiedStreams) {
        let (subscription, peer) = (self.puller.get_subscription(), context.peer);
        if self.announced_heads.subscription != subscription {
            self.announced_heads =
                AnnouncedHeads { subscription, remaining_count: MAX_ANNOUNCED_HEAD_COUNT, end_index: 0 };
        }
        let AnnouncedHeads { remaining_count, end_index, .. } = &mut self.announced_heads;
        let Some(server) = self.puller.get_server().filter(|_| *remaining_count > 0) else { return };
        let head_index = streams.snapshot.get_head(peer).end_index;
        if self.server.get_subscribers().contains(server) {
            *remaining_count = 0;
        } else if streams.snapshot.get_acknowledged_index(peer).max(*end_index) < head_index
            && context.find_carrier(None) == context.assignment.get_own_member()
        {
            (*remaining_count, *end_index) = (*remaining_count - 1, head_index);
            context.send_message(server, StreamMessage::ProbeReply(streams.build_head_slice(peer)));
        }
    }

    fn update_connections(&mut self, context: &mut Context, required_members: MemberSet) {
        let group = context.peer;
        let new_members = required_members.subtract(self.dialed_members);
        context.actions.extend(new_members.iter().map(|member| ExchangeAction::Connect(ReplicaId { group, member })));
        self.dialed_members = self.dialed_members.union(required_members);
        let idle_members = self.dialed_members.subtract(required_members).subtract(self.server.get_subscribers());
        if idle_members.is_empty() {
            self.disconnect_time = None;
        } else if context.poll_deadline(*self.disconnect_time.get_or_insert(context.now + IDLE_CONNECTION_TIMEOUT)) {
            context
                .actions
                .extend(idle_members.iter().map(|member| ExchangeAction::Disconnect(ReplicaId { group, member })));
            self.dialed_members = self.dialed_members.subtract(idle_members);
            self.disconnect_time = None;
        }
    }
}
