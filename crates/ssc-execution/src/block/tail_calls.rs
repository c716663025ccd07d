//! Sends and inducts the notices and copies of the [shortcut](crate::calls::shortcut), within the bounds of streams and disks.

use ssc_runtime::Handle;
use ssc_types::{Bytes, CallOutcome, GroupId, StateError};

use crate::block::context::BlockContext;
use crate::block::disk_space::DiskLevel;
use crate::calls::invocation::SlotState;
use crate::calls::shortcut::{MAX_REPLY_PART_BYTES, ReplyPart, Shortcut, ShortcutTarget, compute_tail_call_digest};
use crate::guest::host::TransactionState;
use crate::guest::tail_reply::append_result;
use crate::resources::cost::{CALL_FUEL, OUTCOME_BYTE_FUEL};
use crate::scheduler::task::{CallOrigin, InvocationKey, Origin};
use crate::state::outcomes::measure_outcome;

/// A stream gets no part while its unacknowledged responses take `max_unacknowledged_response_bytes` divided by this.
const STREAM_SHARE_DIVISOR: u64 = 4;
/// A group stores no part while its suspended invocations take `max_suspended_bytes` divided by this.
const SUSPENDED_SHARE_DIVISOR: u64 = 4;
/// The size of a part in a stream or a slot, beside its content.
const PART_OVERHEAD_BYTES: u64 = 64;

impl BlockContext<'_> {
    /// Counts the tail call with which `transaction` commits, if it has one, and sends the notice with `prefix` to `origin`.
    /// Returns the handle of that call and the target that it must carry.
    pub fn send_notice(
        &mut self,
        transaction: &TransactionState,
        origin: Origin,
        prefix: &Bytes,
    ) -> Option<(Handle, ShortcutTarget)> {
        let handle = transaction.slots.get_tail_call()?;
        self.output.statistics.tail_call_count += 1;
        // A call of an earlier transaction has left without a target.
        let call = transaction.effects.calls.iter().rfind(|call| call.handle == handle && !call.is_one_way)?;
        let Origin::Call(caller) = origin else { return None };
        #[cfg(feature = "injection")]
        if self.state.injections.as_ref().is_some_and(|injections| injections.replaces_response(caller)) {
            return None;
        }
        // A response within a group takes no block, and a held call keeps no target.
        if call.callee.group == self.group
            || caller.group == self.group
            || caller.is_relay()
            || self.state.moves.may_hold_call(call.callee.name_hash)
        {
            return None;
        }
        let tail_call =
            CallOrigin { group: self.group, invocation: transaction.key, handle, is_one_way: false, generation: 0 };
        let digest = compute_tail_call_digest(self.state.outbox.get_block_digest(), tail_call);
        let target =
            ShortcutTarget { group: caller.group, invocation: caller.invocation, handle: caller.handle, digest };
        let notice = Shortcut::Notice(ReplyPart { callee_group: call.callee.group, digest, bytes: prefix.clone() });
        // After a repair, a new call may have the ID of `caller`.
        let is_open = caller.generation == self.state.streams.get_generation(caller.group);
        (is_open && self.push_reply_part(target, notice)).then_some((handle, target))
    }

    /// Sends a copy of `outcome`, if the call `origin` has a target.
    #[inline]
    pub fn send_copy(&mut self, origin: CallOrigin, outcome: &CallOutcome) -> Result<(), StateError> {
        let target = self.state.shortcut_targets.take_target(self.tree, origin);
        let Some(target) = target.filter(|_| measure_outcome(outcome) <= MAX_REPLY_PART_BYTES as u64) else {
            return Ok(());
        };
        let bytes = append_result(&[], outcome).into();
        let copy = Shortcut::Copy(ReplyPart { callee_group: self.group, digest: target.digest, bytes });
        if target.group == self.group {
            return self.induct_reply_part(self.group, target.invocation, target.handle, copy);
        }
        self.push_reply_part(target, copy);
        Ok(())
    }

    /// Appends `part` to the stream to the group of `target`, or drops it and returns `false`. No credit covers a part, so
    /// it uses only space that no call or response needs.
    fn push_reply_part(&mut self, target: ShortcutTarget, part: Shortcut) -> bool {
        let (group, bytes) = (target.group, part.get_bytes().len());
        let is_sent = bytes <= MAX_REPLY_PART_BYTES
            && self.registry.get_group(group).is_some()
            && !self.state.counters.unavailable_groups.contains(&group)
            && self.state.streams.get_unacknowledged_response_bytes(group)
                < self.limits.max_unacknowledged_response_bytes.div_ceil(STREAM_SHARE_DIVISOR)
            && self.reserve_part_space(&part);
        if is_sent {
            self.charge_fuel(CALL_FUEL + bytes as u64 * OUTCOME_BYTE_FUEL);
            self.state.outbox.push_reply_part(&mut self.state.streams, target, part);
        }
        is_sent
    }

    fn reserve_part_space(&mut self, part: &Shortcut) -> bool {
        let bytes = part.get_bytes().len() as u64 + PART_OVERHEAD_BYTES;
        let has_space = self.has_disk_space(DiskLevel::Growth, bytes);
        if has_space {
            self.state.disk.add_written_bytes(bytes);
        }
        has_space
    }

    /// Stores the `part` from `source` in the slot of its open call, and queues the resume that a joined reply may cause.
    pub fn induct_reply_part(
        &mut self,
        source: GroupId,
        key: InvocationKey,
        handle: Handle,
        part: Shortcut,
    ) -> Result<(), StateError> {
        if self.state.invocations.get_total_suspended_bytes()
            >= self.limits.max_suspended_bytes / SUSPENDED_SHARE_DIVISOR
            || !self.reserve_part_space(&part)
        {
            return Ok(());
        }
        let invocation = self.state.invocations.find_partial_invocation(self.tree, key)?;
        if let Some(slot) = invocation.and_then(|invocation| invocation.slots.find_slot(handle))
            && let Some((callee, bytes)) = slot.state.get_open_call()
            && !slot.is_dropped
            && part.is_valid_from(source, callee.group)
            && let Some(shortcut) = part.join_part(slot.state.get_shortcut())
        {
            let state = SlotState::ShortcutCall { callee, bytes, shortcut: Box::new(shortcut) };
            self.output.statistics.shortcut_reply_count += u64::from(state.is_ready());
            self.complete_found_slot(key, handle, state)?;
        }
        Ok(())
    }
}
