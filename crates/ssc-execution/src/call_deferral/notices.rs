//! The declined calls of a callee that has moved. They still reach it through the group that has declined them.
//!
//! **Invariant:** the declined calls that a host counts at a handoff count in each later host, until they are forwarded. A *notice*
//! precedes the handoff, and its end follows those calls. A deletion travels along the notices in the opposite direction.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use ssc_store::StateTree;
use ssc_types::{GroupId, HashRanges, ServiceName, StateError, StateWrite};

use super::{DeferralMessage, Section, discard_declined_calls, send_deferral_message};
use crate::context::BlockContext;
use crate::cost::STATE_ENTRY_FUEL;
use crate::moving::may_hold_calls;

#[derive(Debug, Serialize, Deserialize)]
struct SentNotice {
    callee: ServiceName,
    /// Whether a creation has been forwarded. The remaining calls are meant for the service that it creates.
    has_creation: bool,
}

/// The notices that have not ended, by peer and ID. A handoff raises the sequence numbers of its destination, so the IDs of the
/// notices of a callee increase.
pub(super) struct Notices {
    sent: BTreeMap<(GroupId, u64), SentNotice>,
    received: BTreeMap<(GroupId, u64), ServiceName>,
}

impl Notices {
    pub fn load(tree: &StateTree) -> Result<Self, StateError> {
        Ok(Self {
            sent: Section::SentNotice.read_records(tree)?,
            received: Section::ReceivedNotice.read_records(tree)?,
        })
    }

    /// Iterates over the sender and the ID of each received notice of `callee`.
    pub fn iter_received(&self, callee: &ServiceName) -> impl Iterator<Item = (GroupId, u64)> {
        self.received.iter().filter(move |(_, name)| *name == callee).map(|(key, _)| *key)
    }
}

/// Tells `destination` which of `names` have declined calls. It must precede their handoff and the forwarding of their queues.
pub fn send_notices(context: &mut BlockContext, destination: GroupId, names: &HashRanges) {
    let deferrals = &context.state.call_deferrals;
    let callees = deferrals.iter_declined_callees().chain(deferrals.notices.received.values());
    let callees = callees.filter(|callee| names.contains_hash(callee.compute_hash()));
    for callee in BTreeSet::from_iter(callees.cloned()) {
        context.charge_fuel(STATE_ENTRY_FUEL);
        let notice_id = context.state.counters.allocate_sequence();
        let notice = SentNotice { callee: callee.clone(), has_creation: false };
        context.tree.put_record(&Section::SentNotice.build_key(destination, &[notice_id]), &notice, true);
        context.state.call_deferrals.notices.sent.insert((destination, notice_id), notice);
        send_deferral_message(context, destination, &DeferralMessage::Notice { notice_id, callee });
    }
}

/// Ends the sent notices whose calls this group has forwarded or queued.
pub fn end_notices(context: &mut BlockContext) {
    let deferrals = &context.state.call_deferrals;
    if deferrals.notices.sent.is_empty() {
        return;
    }
    let mut first_ids = BTreeMap::from_iter(deferrals.iter_declined_callees().map(|callee| (callee, 0)));
    for (&(_, id), callee) in &deferrals.notices.received {
        first_ids.entry(callee).and_modify(|first_id| *first_id = id.min(*first_id)).or_insert(id);
    }
    let ended_notices = deferrals.notices.sent.iter().filter(|((_, id), SentNotice { callee, .. })| {
        first_ids.get(callee).is_none_or(|first_id| first_id > id) && !may_hold_calls(context, context.group, callee)
    });
    for key @ (peer, notice_id) in Vec::from_iter(ended_notices.map(|(key, _)| *key)) {
        context.tree.delete(&Section::SentNotice.build_key(peer, &[notice_id]));
        context.state.call_deferrals.notices.sent.remove(&key);
        send_deferral_message(context, peer, &DeferralMessage::NoticeEnd { notice_id });
    }
}

pub(super) fn handle_notice(context: &mut BlockContext, peer: GroupId, notice_id: u64, callee: ServiceName) {
    if context.state.moves.is_incoming_name(peer, &callee) {
        context.charge_fuel(STATE_ENTRY_FUEL);
        context.tree.put_record(&Section::ReceivedNotice.build_key(peer, &[notice_id]), &callee, false);
        context.state.call_deferrals.notices.received.insert((peer, notice_id), callee);
    }
}

pub(super) fn handle_notice_end(context: &mut BlockContext, peer: GroupId, notice_id: u64) {
    if context.state.call_deferrals.notices.received.remove(&(peer, notice_id)).is_some() {
        context.tree.delete(&Section::ReceivedNotice.build_key(peer, &[notice_id]));
    }
}

/// Notes that this group sends a creation of `callee` to another group.
#[cold]
pub(super) fn record_creation(context: &mut BlockContext, callee: &ServiceName) {
    let notices = context.state.call_deferrals.notices.sent.iter_mut();
    for ((peer, id), notice) in notices.filter(|(_, notice)| notice.callee == *callee) {
        notice.has_creation = true;
        context.tree.put_record(&Section::SentNotice.build_key(*peer, &[*id]), notice, false);
    }
}

pub(super) fn handle_notice_deletion(context: &mut BlockContext, key: (GroupId, u64)) -> Result<(), StateError> {
    match context.state.call_deferrals.notices.sent.get(&key) {
        Some(SentNotice { callee, has_creation: false })
            if context.state.moves.routes.route_service(callee) != context.group =>
        {
            discard_declined_calls(context, &callee.clone(), key.1)
        }
        _ => Ok(()),
    }
}
