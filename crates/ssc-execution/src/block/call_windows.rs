//! The byte windows that groups grant each other for calls. `journal/call-windows.md` has the reasons.
//!
//! **Invariant:** an accepted call has reserved disk space in its destination.
//!
//! Each window starts as the *full* one of the credits, so groups with large disks exchange no message. A destination whose disks
//! are too small for that sends a smaller *grant*. It reserves the space of its largest grant until the source *confirms* the newest
//! one, behind all calls that exceed it. A call counts in the window of the stream that has carried it until its response, also after
//! a move of its caller. The calls that a move forwards have the reservation of that move.
//!
//! The calls that exceed a smaller grant are in the files before its confirmation, so they are *exempt* from it. Otherwise the queue
//! of one paused service would stop all calls from their source.

use serde::{Deserialize, Serialize};
use ssc_messaging::{Credits, Grant};
use ssc_store::StateTree;
use ssc_types::{GroupId, StateError, StateWrite, codec};

use crate::block::context::BlockContext;
use crate::calls::message_kind::MessageKind;
use crate::moves::may_host_names;
use crate::state::keys::{Table, decode_record, read_key_number, scan_records};

/// The windows of all sources take at most this fraction of the capacity.
const CAPACITY_DIVISOR: u64 = 16;
/// Refunds also reach a group without any space.
const MIN_WINDOW_BYTES: u64 = 16 << 10;
/// After an exemption, this fraction of the window is in use: the share of one callee.
const COUNTED_EXCESS_DIVISOR: u64 = 2;
/// Stands for the full window, whose size depends on the number of groups.
const FULL_WINDOW: u64 = u64::MAX;

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum WindowMessage {
    Grant { grant_id: u64, window_bytes: u64 },
    Confirmation { grant_id: u64 },
}

/// Both windows between this group and one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PeerWindows {
    /// The last grant to the peer. In the entry of this group, the window that its capacity allows.
    granted_bytes: u64,
    /// The largest window that the peer may still use.
    reserved_bytes: u64,
    /// The ID of the last grant to the peer.
    grant_id: u64,
    /// The last grant from the peer.
    received_bytes: u64,
    /// The part of `received_bytes` that new calls may use.
    usable_bytes: u64,
    /// The ID of the last grant from the peer, until this group confirms it.
    unconfirmed_id: Option<u64>,
    /// The size of the open calls to the peer whose callers have left this group.
    moved_caller_bytes: u64,
    /// See [`Grant::largest_moved_call_bytes`].
    largest_moved_call_bytes: u64,
    /// See [`Grant::exempt_bytes`].
    exempt_bytes: u64,
    /// The invocations from this ID on have no exempt call.
    exemption_end_id: u64,
}

const INITIAL_WINDOWS: PeerWindows = PeerWindows {
    granted_bytes: FULL_WINDOW,
    reserved_bytes: FULL_WINDOW,
    grant_id: 0,
    received_bytes: FULL_WINDOW,
    usable_bytes: FULL_WINDOW,
    unconfirmed_id: None,
    moved_caller_bytes: 0,
    largest_moved_call_bytes: 0,
    exempt_bytes: 0,
    exemption_end_id: 0,
};

impl PeerWindows {
    fn build_grant(&self) -> Grant {
        let Self { usable_bytes: window_bytes, moved_caller_bytes, largest_moved_call_bytes, exempt_bytes, .. } = *self;
        Grant { window_bytes, moved_caller_bytes, largest_moved_call_bytes, exempt_bytes }
    }
}

/// The windows of a group, by peer. Every change is written to the state tree at once.
#[derive(Debug)]
pub struct CallWindows(Vec<PeerWindows>);

impl CallWindows {
    pub fn load(tree: &StateTree, group_count: usize) -> Result<Self, StateError> {
        let mut windows = vec![INITIAL_WINDOWS; group_count];
        scan_records(tree, &Table::CallWindow.build_key(&[]), &Table::CallWindow.get_end_key(), |key, value| {
            if let Some(entry) = windows.get_mut(read_key_number(key, 0) as usize) {
                *entry = decode_record(key, value)?;
            }
            Ok(true)
        })?;
        Ok(Self(windows))
    }

    pub fn set_group_count(&mut self, group_count: usize) {
        self.0.resize(group_count, INITIAL_WINDOWS);
    }

    /// Copies the windows into `credits`, which does not store them.
    pub fn copy_grants(&self, credits: &mut Credits) {
        (0..).zip(&self.0).for_each(|(peer, windows)| credits.set_grant(GroupId(peer), windows.build_grant()));
    }

    /// Iterates over the groups other than `own_group`, each with the largest size that its open calls to that group can have.
    pub fn iter_reservations(&self, credits: &Credits, own_group: GroupId) -> impl Iterator<Item = (GroupId, u64)> {
        let peers = (0..).map(GroupId).zip(&self.0).filter(move |(peer, _)| *peer != own_group);
        peers.map(|(peer, windows)| (peer, credits.compute_max_open_bytes(windows.reserved_bytes)))
    }
}

fn change_windows(context: &mut BlockContext, peer: GroupId, apply_change: impl FnOnce(&mut PeerWindows)) {
    let Some(windows) = context.state.call_windows.0.get_mut(peer.to_index()) else { return };
    let (previous, key) = (*windows, Table::CallWindow.build_key(&[peer.0.into()]));
    apply_change(windows);
    match *windows {
        _ if *windows == previous => {}
        INITIAL_WINDOWS => context.tree.delete(&key),
        _ => context.tree.put_record(&key, windows, false),
    }
    context.state.credits.set_grant(peer, windows.build_grant());
}

fn send_window_message(context: &mut BlockContext, peer: GroupId, message: &WindowMessage) {
    let encoding = codec::encode(&(MessageKind::Window as u8, message));
    context.state.disk.add_written_bytes(encoding.len() as u64);
    context.state.outbox.close_messages(&mut context.state.streams, peer);
    context.state.streams.push_message(peer, encoding, false);
}

fn send_grant(context: &mut BlockContext, peer: GroupId, window_bytes: u64) {
    let grant_id = context.state.counters.allocate_sequence();
    // An added group inducts this grant before it gets its first service, and may never start.
    let may_have_calls = may_host_names(context, peer);
    change_windows(context, peer, |windows| {
        windows.reserved_bytes = if may_have_calls { windows.reserved_bytes.max(window_bytes) } else { window_bytes };
        (windows.granted_bytes, windows.grant_id) = (window_bytes, grant_id);
    });
    send_window_message(context, peer, &WindowMessage::Grant { grant_id, window_bytes });
}

/// Handles the `encoding` that follows [`MessageKind::Window`]. A malformed message changes nothing.
#[cold]
pub fn induct_window_message(context: &mut BlockContext, peer: GroupId, encoding: &[u8]) {
    let Some(&previous) = context.state.call_windows.0.get(peer.to_index()) else { return };
    match codec::decode(encoding) {
        Ok(WindowMessage::Grant { grant_id, window_bytes }) => {
            if window_bytes < previous.usable_bytes {
                exempt_excess_calls(context, peer, window_bytes);
            }
            change_windows(context, peer, |windows| {
                windows.usable_bytes = windows.usable_bytes.min(window_bytes);
                (windows.received_bytes, windows.unconfirmed_id) = (window_bytes, Some(grant_id));
            });
        }
        Ok(WindowMessage::Confirmation { grant_id })
            if grant_id == previous.grant_id && previous.granted_bytes < previous.reserved_bytes =>
        {
            context.state.scheduler.source_usage.limit_source(peer, previous.granted_bytes / COUNTED_EXCESS_DIVISOR);
            change_windows(context, peer, |windows| windows.reserved_bytes = windows.granted_bytes);
        }
        Ok(WindowMessage::Confirmation { .. }) | Err(_) => {}
    }
}

/// Exempts the calls that were sent to `peer`, if they exceed what it reserves for a window of `window_bytes`.
fn exempt_excess_calls(context: &mut BlockContext, peer: GroupId, window_bytes: u64) {
    let sent_bytes = context.state.credits.get_open_bytes(peer).saturating_sub(context.state.moves.get_held_bytes());
    if sent_bytes > context.state.credits.compute_max_open_bytes(window_bytes) {
        let end_id = context.state.counters.allocate_sequence();
        change_windows(context, peer, |windows| {
            windows.exempt_bytes += sent_bytes.saturating_sub(window_bytes / COUNTED_EXCESS_DIVISOR);
            windows.exemption_end_id = end_id;
        });
    }
}

/// Ends the exemption of a call of `bytes` to `peer`, if the invocation `invocation_id` can have sent it before the grant.
#[inline]
pub fn end_exemption(context: &mut BlockContext, peer: GroupId, invocation_id: u64, bytes: u32) {
    if invocation_id < context.state.call_windows.0[peer.to_index()].exemption_end_id {
        change_windows(context, peer, |windows| {
            windows.exempt_bytes = windows.exempt_bytes.saturating_sub(bytes.into());
        });
    }
}

/// Adds the `bytes` of one call to the size of the open calls to `peer` whose callers have left this group.
pub fn add_moved_caller_bytes(context: &mut BlockContext, peer: GroupId, bytes: i64) {
    change_windows(context, peer, |windows| {
        windows.moved_caller_bytes = windows.moved_caller_bytes.strict_add_signed(bytes);
        windows.largest_moved_call_bytes =
            windows.largest_moved_call_bytes.max(bytes.max(0) as u64).min(windows.moved_caller_bytes);
    });
}

/// Repeats the grant to `peer` in a repaired stream. After a rollback of either group, `peer` may use any earlier one.
pub fn repeat_grant(context: &mut BlockContext, peer: GroupId) {
    change_windows(context, peer, |windows| (windows.reserved_bytes, windows.unconfirmed_id) = (FULL_WINDOW, None));
    send_grant(context, peer, context.state.call_windows.0[peer.to_index()].granted_bytes);
}

/// Releases the space that is reserved for the calls of the retired `peer`.
pub fn close_windows(context: &mut BlockContext, peer: GroupId) {
    change_windows(context, peer, |windows| (windows.granted_bytes, windows.reserved_bytes) = (0, 0));
}

/// Starts to use the larger grants, and confirms the new ones. It follows the induction.
pub fn apply_received_grants(context: &mut BlockContext) {
    for (peer, _) in context.registry.iter_groups() {
        let PeerWindows { received_bytes, usable_bytes, unconfirmed_id, exempt_bytes, .. } =
            context.state.call_windows.0[peer.to_index()];
        // An unused credit reservation ends without a response.
        if exempt_bytes > 0 && context.state.credits.get_open_bytes(peer) == 0 {
            change_windows(context, peer, |windows| windows.exempt_bytes = 0);
        }
        // Held calls continue to a new host, which has reserved only the earlier grant.
        if usable_bytes < received_bytes && !context.state.moves.has_refresh_from(peer) {
            change_windows(context, peer, |windows| windows.usable_bytes = received_bytes);
        }
        let (credits, held_bytes) = (&context.state.credits, context.state.moves.get_held_bytes());
        // All open calls but the held ones precede the confirmation in the stream.
        if let Some(grant_id) = unconfirmed_id
            && (held_bytes == 0 || credits.get_open_bytes(peer) <= credits.compute_max_open_bytes(received_bytes))
        {
            change_windows(context, peer, |windows| windows.unconfirmed_id = None);
            send_window_message(context, peer, &WindowMessage::Confirmation { grant_id });
        }
    }
}

/// Returns the largest window that disks of `capacity_bytes` allow.
pub fn compute_max_window(credits: &Credits, capacity_bytes: u64) -> u64 {
    credits.divide_among_sources(capacity_bytes / CAPACITY_DIVISOR).max(MIN_WINDOW_BYTES)
}

/// Returns the window that follows `window_bytes` on disks that allow `max_bytes`. Replicas on one file system change each other's
/// capacity with their reservations, so a window shrinks with a margin, and grows only if it can double.
fn compute_next_window(window_bytes: u64, max_bytes: u64, full_bytes: u64) -> u64 {
    let current_bytes = window_bytes.min(full_bytes);
    let next_bytes =
        if max_bytes < full_bytes { (max_bytes - max_bytes / 8).max(MIN_WINDOW_BYTES) } else { full_bytes };
    if (current_bytes..current_bytes.saturating_mul(2)).contains(&max_bytes) {
        window_bytes
    } else if next_bytes < full_bytes {
        next_bytes
    } else {
        FULL_WINDOW
    }
}

/// Sends the grants that the capacity or a move has changed. It follows the redirects of its block.
pub fn send_grants(context: &mut BlockContext) {
    let (own_group, credits) = (context.group, &context.state.credits);
    let own_bytes = compute_next_window(
        context.state.call_windows.0[own_group.to_index()].granted_bytes,
        compute_max_window(credits, context.get_disk_capacity_bytes()),
        credits.get_full_window_bytes(),
    );
    change_windows(context, own_group, |own| (own.granted_bytes, own.reserved_bytes) = (own_bytes, own_bytes));
    // The destination of a move reserves the grants of its source, so they must suit its disks, and not grow after the offer.
    let (moves, CallWindows(windows)) = (&context.state.moves, &context.state.call_windows);
    let destination_windows =
        moves.iter_destinations().map(|destination| windows[destination.to_index()].received_bytes);
    let (window_bytes, may_grow) = (destination_windows.fold(own_bytes, u64::min), !moves.has_open_offer());
    for (peer, _) in context.registry.iter_active_groups().filter(|(peer, _)| *peer != own_group) {
        let granted_bytes = context.state.call_windows.0[peer.to_index()].granted_bytes;
        if window_bytes < granted_bytes || (may_grow && window_bytes > granted_bytes) {
            send_grant(context, peer, window_bytes);
        }
    }
}

/// Returns the disk capacity that the grant from `peer` proves it to have.
pub fn compute_min_capacity(context: &BlockContext, peer: GroupId) -> u64 {
    let credits = &context.state.credits;
    let window_bytes =
        context.state.call_windows.0[peer.to_index()].received_bytes.min(credits.get_full_window_bytes());
    window_bytes * credits.count_budget_parts() * CAPACITY_DIVISOR
}

/// Returns a group that may still send calls within a larger window than `destination` grants to this group, among the available
/// or the unavailable ones.
pub fn find_larger_window(context: &BlockContext, destination: GroupId, is_available: bool) -> Option<GroupId> {
    let CallWindows(windows) = &context.state.call_windows;
    context.registry.iter_groups().map(|(peer, _)| peer).filter(|peer| *peer != context.group).find(|peer| {
        windows[peer.to_index()].reserved_bytes > windows[destination.to_index()].received_bytes
            && context.state.counters.unavailable_groups.contains(peer) != is_available
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_fits_the_disks_and_ignores_small_changes_of_their_capacity() {
        const FULL_BYTES: u64 = 256 << 20;
        for (window_bytes, max_bytes, expected_bytes) in [
            (FULL_WINDOW, 1 << 50, FULL_WINDOW),
            (FULL_WINDOW, FULL_BYTES, FULL_WINDOW),
            (FULL_WINDOW, 8 << 20, 7 << 20),
            (7 << 20, 7 << 20, 7 << 20),
            (7 << 20, 13 << 20, 7 << 20),
            (7 << 20, 16 << 20, 14 << 20),
            (7 << 20, FULL_BYTES, FULL_WINDOW),
            (7 << 20, 0, MIN_WINDOW_BYTES),
        ] {
            assert_eq!(compute_next_window(window_bytes, max_bytes, FULL_BYTES), expected_bytes);
        }
    }
}
