//! All local state for one peer group: the puller, the server and the connections that they need.

use std::time::Duration;

use ssc_crypto::verify_signature;
use ssc_types::{GroupId, MemberIndex, MonotonicTime, Registry, ReplicaId, SignedStatement, StateError, StateRead};

use super::context::{Context, MemberSet};
use super::inbox::Progress;
use super::puller::Puller;
use super::server::{Server, Subscription};
use super::{ExchangeAction, ExchangeError, StreamMessage};
use crate::{CertifiedStreams, Slice, SliceError};

/// How long an unused connection stays open.
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);

/// What the exchange knows about the own group.
pub(super) struct OwnGroup {
    pub registry: std::sync::Arc<Registry>,
    pub id: GroupId,
    /// The newest certified block, once there is one.
    pub streams: Option<CertifiedStreams>,
}

impl OwnGroup {
    /// Returns the streams to serve. After a handover there are none until the first certificate of the new epoch.
    fn get_current_streams(&self) -> Option<&CertifiedStreams> {
        self.streams.as_ref().filter(|streams| streams.epoch == self.registry.groups[self.id.to_index()].epoch)
    }

    /// Returns whether `slice` is from an epoch that has ended. An honest server may not know that yet.
    fn is_outdated(&self, source: GroupId, slice: &Slice) -> bool {
        slice.epoch < self.registry.groups[source.to_index()].epoch
    }

    /// Checks all of `slice` from `source` but its messages and its signature, which it returns.
    fn check_slice(&self, source: GroupId, slice: &Slice) -> Result<SignedStatement, SliceError> {
        if slice.source != source {
            return Err(SliceError::InvalidSource(slice.source));
        }
        slice.check_addressing(&self.registry, self.id)?;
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
            StreamMessage::Subscribe { subscription: id, next_index, ack_index, window_bytes } => {
                self.server.subscribe(context.now, member, Subscription { id, next_index, ack_index, window_bytes });
                self.puller.handle_server_available(context, member);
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
            StreamMessage::Slice { subscription, slice } if self.puller.is_subscribed(member, subscription) => {
                let result = own_group.check_slice(context.peer, &slice).map_err(ExchangeError::from);
                let result = result.and_then(|_| self.puller.handle_slice(context, member, slice));
                result.inspect_err(|_| self.puller.handle_forgery(context))?;
            }
            StreamMessage::Slice { .. } => {}
            StreamMessage::Redirect(target) => self.puller.handle_redirect(context, member, target),
            StreamMessage::Probe { head, ack_index } => {
                self.handle_announcement(context, own_group, member, &head)?;
                if let Some(streams) = own_group.get_current_streams()
                    && streams.snapshot.get_head(context.peer).ack_index > ack_index
                {
                    context.send_message(member, StreamMessage::ProbeReply(streams.build_head_slice(context.peer)));
                }
            }
            StreamMessage::ProbeReply(head) => self.handle_announcement(context, own_group, member, &head)?,
        }
        Ok(())
    }

    fn handle_announcement(
        &mut self,
        context: &Context,
        own_group: &OwnGroup,
        member: MemberIndex,
        slice: &Slice,
    ) -> Result<(), ExchangeError> {
        let signed = own_group.check_slice(context.peer, slice)?;
        let progress = Progress { end_index: slice.head.end_index, ack_index: slice.head.ack_index };
        if let Some(link_rank) = self.puller.find_announcing_link(context, member, progress) {
            if !verify_signature(&signed) {
                return Err(ExchangeError::InvalidSignature);
            }
            self.puller.handle_announcement(context.now, member, link_rank, progress);
        }
        Ok(())
    }

    pub fn advance(
        &mut self,
        context: &mut Context,
        own_group: &OwnGroup,
        state: &impl StateRead,
    ) -> Result<(), StateError> {
        self.puller.advance(context);
        self.server.send_redirects(context);
        let mut required_members: MemberSet =
            self.puller.get_server().into_iter().chain(self.puller.get_next_server()).collect();
        let mut result = Ok(());
        if let Some(streams) = own_group.get_current_streams() {
            required_members = required_members.union(self.server.send_probes(context, streams));
            result = self.server.send_slices(context, streams, state);
        }
        self.update_connections(context, required_members);
        result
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
