//! Which groups may speak for a name. It confines a group with more than f Byzantine members to the names that it may
//! have hosted.
//!
//! The *successors* of a group are those to which it moves names. A group may speak for a name if a chain of successors
//! leads to it from the group of the slot. A group uses a successor only after all groups have acknowledged it.
//!
//! The exception is an added group of which it has not heard, as a sender or as a successor. That group hosts no name, because
//! a destination exchanges successors in the same way before it accepts an offer.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use ssc_types::{GroupId, HashRange, ServiceName, Slot, StateError, StateWrite};

use super::messages::{MoveMessage, send_move_message};
use super::route_pages::follow_stored_pages;
use crate::block::context::BlockContext;
use crate::state::keys::Table;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Trust {
    successors: BTreeMap<GroupId, BTreeSet<GroupId>>,
    /// For each peer, the number of own successors in the last request to it, and whether it has answered that.
    requests: BTreeMap<GroupId, (usize, bool)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Announcement {
    /// All successors of the sender.
    successors: BTreeSet<GroupId>,
    /// In an answer, the number of successors in the request.
    acknowledged_count: Option<usize>,
}

impl Trust {
    /// Returns whether `group` has sent an announcement, or is a successor in one.
    fn knows_group(&self, group: GroupId) -> bool {
        self.successors.iter().any(|(parent, successors)| *parent == group || successors.contains(&group))
    }

    /// Iterates over the groups that have sent an announcement to `own_group`, if that has a successor.
    pub(super) fn iter_page_receivers(&self, own_group: GroupId) -> impl Iterator<Item = GroupId> {
        let has_successor = self.successors.contains_key(&own_group);
        self.successors.keys().copied().take_while(move |_| has_successor).filter(move |peer| *peer != own_group)
    }

    pub(super) fn get_successors(&self, group: GroupId) -> BTreeSet<GroupId> {
        self.successors.get(&group).cloned().unwrap_or_default()
    }

    /// Returns `group` and the groups from which a chain of successors leads to it.
    fn collect_ancestors(&self, group: GroupId) -> BTreeSet<GroupId> {
        let (mut ancestors, mut unvisited) = (BTreeSet::from([group]), vec![group]);
        while let Some(group) = unvisited.pop() {
            let parents = self.successors.iter().filter(|(_, successors)| successors.contains(&group));
            unvisited.extend(parents.map(|(parent, _)| *parent).filter(|parent| ancestors.insert(*parent)));
        }
        ancestors
    }
}

/// Returns whether `source` may send this call, as the host of its caller or as an earlier host of its callee.
pub fn may_send_call(context: &BlockContext, source: GroupId, caller: &ServiceName, callee: &ServiceName) -> bool {
    // Most moved callers have moved once, which needs no search.
    let successors = context.state.moves.trust.successors.get(&context.registry.route_service(caller));
    successors.is_some_and(|successors| successors.contains(&source))
        || [caller, callee]
            .iter()
            .any(|name| may_speak_for(context, source, &[HashRange::from_hash(name.compute_hash())]))
}

/// Returns whether `names` are not empty, and `group` may have hosted all of them.
pub(super) fn may_speak_for(context: &BlockContext, group: GroupId, names: &[HashRange]) -> bool {
    let ancestors = context.state.moves.trust.collect_ancestors(group);
    let is_inherited = |range: &HashRange| {
        let slots = range.get_slots();
        let boundaries = context.registry.groups.iter().map(|group| group.first_slot);
        let mut first_slots = boundaries.filter(|slot| slots.contains(slot)).chain([*slots.start()]);
        first_slots.all(|slot| ancestors.contains(&context.registry.route_slot(slot)))
    };
    !names.is_empty() && names.iter().all(is_inherited)
}

/// Returns `false` for a retired group, and for an added group that cannot have hosted a name yet.
pub fn may_host_names(context: &BlockContext, group: GroupId) -> bool {
    !context.registry.is_retired(group)
        && (group <= context.registry.route_slot(Slot::MAX) || context.state.moves.trust.knows_group(group))
}

/// Stores the last announcement of the `retired` group. Its `successor` in the registry forwards calls for its names, so it
/// counts as one of `destinations`, and publishes its routes.
pub(super) fn inherit_successors(
    context: &mut BlockContext,
    retired: GroupId,
    successor: GroupId,
    destinations: &BTreeSet<GroupId>,
) {
    let successors = &mut context.state.moves.trust.successors;
    successors.entry(retired).or_default().extend(destinations.iter().chain([&successor]));
    if successor == context.group {
        successors.entry(successor).or_default();
    }
    write_trust(context);
}

pub(super) fn add_successor(context: &mut BlockContext, successor: GroupId) {
    if context.state.moves.trust.successors.entry(context.group).or_default().insert(successor) {
        write_trust(context);
    }
}

/// Exchanges the successors with each group that lacks one, and returns a possible host that has not answered yet.
pub(super) fn exchange_successors(context: &mut BlockContext) -> Option<GroupId> {
    let count = context.state.moves.trust.successors.get(&context.group).map_or(0, BTreeSet::len);
    let (own_group, mut awaited_peer, mut has_sent) = (context.group, None, false);
    for (peer, _) in context.registry.iter_active_groups().filter(|(peer, _)| *peer != own_group) {
        let request = context.state.moves.trust.requests.get(&peer).filter(|(sent_count, _)| *sent_count == count);
        let is_answered = request.map(|(_, is_answered)| *is_answered);
        if is_answered.is_none() {
            context.state.moves.trust.requests.insert(peer, (count, false));
            send_announcement(context, peer, None);
            has_sent = true;
        }
        awaited_peer =
            awaited_peer.or_else(|| (is_answered != Some(true) && may_host_names(context, peer)).then_some(peer));
    }
    if has_sent {
        write_trust(context);
    }
    awaited_peer
}

pub(super) fn handle_announcement(
    context: &mut BlockContext,
    peer: GroupId,
    announcement: Announcement,
) -> Result<(), StateError> {
    let Announcement { successors, acknowledged_count } = announcement;
    let (trust, count) = (&mut context.state.moves.trust, successors.len());
    let valid_successors = successors.into_iter().filter(|group| group.to_index() < ssc_types::MAX_GROUP_COUNT);
    trust.successors.entry(peer).or_default().extend(valid_successors);
    match (acknowledged_count, trust.requests.get_mut(&peer)) {
        (Some(count), Some((sent_count, is_answered))) => *is_answered |= count == *sent_count,
        (Some(_), None) => {}
        (None, _) => send_announcement(context, peer, Some(count)),
    }
    write_trust(context);
    // A group without names refreshes no route until its exchange is complete.
    if acknowledged_count.is_some()
        && !context.state.moves.hosts_names(context.group)
        && exchange_successors(context).is_none()
    {
        follow_stored_pages(context)?;
    }
    Ok(())
}

/// Repeats the exchange with `peer`, which may have lost it, unless no name has ever moved.
pub(super) fn reset_trust(context: &mut BlockContext, peer: GroupId) {
    if context.state.moves.trust.requests.remove(&peer).is_some() {
        exchange_successors(context);
        // A retired peer gets no new request, so the exchange may not have stored the removal.
        if context.registry.is_retired(peer) {
            write_trust(context);
        }
    }
}

fn send_announcement(context: &mut BlockContext, peer: GroupId, acknowledged_count: Option<usize>) {
    let successors = context.state.moves.trust.get_successors(context.group);
    send_move_message(context, peer, &MoveMessage::Announcement(Announcement { successors, acknowledged_count }));
}

fn write_trust(context: &mut BlockContext) {
    context.tree.put_record(&Table::Trust.build_key(&[]), &context.state.moves.trust, false);
}
