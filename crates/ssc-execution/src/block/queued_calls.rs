//! The queued calls that end without a turn, and the lanes that wait for an unavailable group.

use std::collections::BTreeSet;

use ssc_types::{CallOutcome, GroupId, RejectionReason, ServiceName, StateError, Timestamp};

use crate::block::context::BlockContext;
use crate::moves::reject_held_call;
use crate::resources::cost::{DATA_BYTE_FUEL, STATE_ENTRY_FUEL, TASK_FUEL};
use crate::scheduler::task::{CallOrigin, LaneId, Origin, QueuedCall};
use crate::state::keys::Key;
use crate::state::outcomes::{build_rejection, reject_missing_service};

/// The expiry of calls uses at most this fraction of the fuel of a block.
const EXPIRY_FUEL_DIVISOR: u64 = 4;

pub fn reject_late_call(deadline: Timestamp, time: Timestamp) -> CallOutcome {
    let message = format!("the start deadline {} ms passed; the block time is {} ms", deadline.0, time.0);
    build_rejection(RejectionReason::DeadlinePassed, message)
}

impl BlockContext<'_> {
    /// Rejects the stored calls whose start deadline has passed. Rewriting their segments is paced like other overwrites.
    pub fn expire_queued_calls(&mut self) -> Result<(), StateError> {
        let is_queue_due =
            |context: &Self| context.state.scheduler.get_next_deadline().is_some_and(|time| time < context.time);
        if !is_queue_due(self) && self.find_late_call().is_none() {
            return Ok(());
        }
        let (mut total_bytes, budget_bytes) = (0, self.compute_stage_budget_bytes());
        let end_fuel = self.output.statistics.fuel_used + self.limits.max_block_fuel.div_ceil(EXPIRY_FUEL_DIVISOR);
        while is_queue_due(self) && total_bytes < budget_bytes && self.output.statistics.fuel_used < end_fuel {
            let (calls, written_bytes) = self.state.scheduler.take_expired_calls(self.tree, self.time)?;
            total_bytes += written_bytes;
            self.state.disk.add_written_bytes(written_bytes);
            self.charge_fuel(STATE_ENTRY_FUEL + written_bytes * DATA_BYTE_FUEL);
            for call in calls {
                let deadline = call.payload.start_deadline.expect("an expired call has a deadline");
                self.reject_queued_call(&call, reject_late_call(deadline, self.time))?;
            }
        }
        self.add_write_debt(total_bytes, self.compute_write_budget_bytes());
        while self.output.statistics.fuel_used < end_fuel
            && let Some((deadline, key)) = self.find_late_call()
        {
            let call_bytes = reject_held_call(self, &key, reject_late_call(deadline, self.time))?;
            self.charge_fuel(TASK_FUEL + call_bytes * DATA_BYTE_FUEL);
        }
        Ok(())
    }

    /// Returns the deadline and the key of a held call whose start deadline has passed.
    fn find_late_call(&self) -> Option<(Timestamp, Key)> {
        let (deadline, key) = self.state.call_deadlines.get_first_entry()?;
        (deadline < self.time).then(|| (deadline, Key::from_slice(key)))
    }

    /// Ends the call `origin` of this group, which has not been sent to `destination`, and grants its credit to waiters.
    pub fn reject_unsent_call(
        &mut self,
        destination: GroupId,
        origin: CallOrigin,
        rejection: CallOutcome,
    ) -> Result<(), StateError> {
        if let Some(callee) = self.deliver_response(destination, origin.invocation, origin.handle, rejection)? {
            self.grant_credits(callee)?;
        }
        Ok(())
    }

    /// Rejects the queued calls of `name`, which has been deleted, so that none waits for a later service of that name.
    /// A creation and the later calls of its caller are meant for that service, and stay.
    pub fn reject_queued_calls(&mut self, name: &ServiceName) -> Result<(), StateError> {
        let mut creators = BTreeSet::new();
        let calls = self.state.scheduler.take_calls(self.tree, name, |call| {
            creators.extend(call.is_creation().then(|| call.caller.clone()));
            !creators.contains(&call.caller)
        })?;
        let rewritten_bytes = self.state.scheduler.get_call_bytes(name);
        self.charge_fuel(rewritten_bytes * DATA_BYTE_FUEL);
        self.state.disk.add_written_bytes(rewritten_bytes);
        calls.iter().try_for_each(|call| self.reject_queued_call(call, reject_missing_service(name)))
    }

    /// The call has reserved the space of a rejection, so its lane may be blocked.
    fn reject_queued_call(&mut self, call: &QueuedCall, rejection: CallOutcome) -> Result<(), StateError> {
        self.charge_fuel(TASK_FUEL + call.payload.argument.len() as u64 * DATA_BYTE_FUEL);
        self.send_outcome(Origin::Call(call.origin), rejection)
    }

    /// Tells the scheduler which lanes are blocked until an unavailable group returns.
    pub fn update_stalled_lanes(&mut self) {
        let groups = self.state.counters.unavailable_groups.iter();
        let ids = groups.flat_map(|group| [LaneId::Calls(*group), LaneId::SealedGroupCalls(0, *group)]);
        let ids = ids.filter(|id| self.is_call_lane_blocked(*id)).collect();
        self.state.scheduler.set_stalled_lanes(ids);
    }
}
