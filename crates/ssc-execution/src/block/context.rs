//! What the transactions of one block read and write. [`crate::block::phases`] drives them.

use ssc_store::StateTree;
use ssc_types::{
    CallOutcome, GroupId, Limits, PublicKey, Registry, RequestOutcome, Route, ServiceName, Timestamp, UnknownReason,
};

use crate::block::group_state::GroupState;
use crate::guest::modules::ModuleCache;
use crate::guest::run_cost::RunCost;
use crate::requests::Replies;
use crate::requests::authorization::build_request_outcome;
use crate::resources::disk_meter::limit_read_fuel;
use crate::resources::service_load::LoadSample;
use crate::scheduler::task::RequestOrigin;
use crate::{BlockStatistics, LogLine};

pub struct BlockContext<'a> {
    pub registry: &'a Registry,
    pub limits: &'a Limits,
    pub group: GroupId,
    /// The block time, which can decrease. Timers and retention use the other times in `state.clock`.
    pub time: Timestamp,
    pub tree: &'a mut StateTree,
    pub state: &'a mut GroupState,
    pub modules: &'a mut ModuleCache,
    pub output: &'a mut BlockOutput,
}

/// What a block produces beside its writes.
#[derive(Default)]
pub struct BlockOutput {
    pub replies: Replies,
    pub events: crate::block::events::BlockEvents,
    pub statistics: BlockStatistics,
    pub logs: Vec<LogLine>,
    pub errors: crate::block::error_reports::ErrorReports,
    pub load_sample: LoadSample,
    pub turn_times: crate::resources::service_meter::TurnTimes,
    /// The executor lends it to the block.
    pub warm_meter: crate::resources::warm_meter::WarmMeter,
    /// The read fuel of the running task, if its service is warm.
    pub warm_read_fuel: u64,
    /// The storage reads of the running task.
    pub task_read_count: u64,
    /// The storage that the timer of the running task has freed by its start, or 0.
    pub started_timer_bytes: u64,
    /// Whether the first transaction of that timer was discarded, and waits for disk space.
    pub is_started_timer_postponed: bool,
    /// The sequence of the timer that has started last.
    pub started_timer_sequence: u64,
    /// The `is_unchecked` of the timer that has started last.
    pub is_started_timer_unchecked: bool,
    /// The block time at which the request that has started last was accepted.
    pub request_accepted_time: Timestamp,
    /// That of the running request or timer.
    pub task_lineage: crate::state::lineage::Lineage,
    /// The run of a scheduled timer, until its invocation takes it.
    pub started_timer_run: Option<Box<crate::calls::invocation::TimerRun>>,
    /// The names of the signals that the running transaction has committed.
    pub sent_signals: std::collections::BTreeSet<ssc_types::Bytes>,
    /// The services whose handoff waits for their draws. This block assigns them no further coin.
    pub leaving_service_ids: std::collections::BTreeSet<u64>,
    /// The size of the held calls that this block has released.
    pub released_call_bytes: u64,
    /// The slots of the invocations that a completion or a resumption of this block may have loaded.
    pub loaded_slot_count: u64,
    /// The least read fuel of the running phase.
    pub min_read_fuel: u64,
    pub query_read_count: u64,
    pub speculation_counts: crate::SpeculationCounts,
    /// See [`crate::Executor::set_block_checks`].
    pub is_reuse_checked: bool,
}

impl BlockContext<'_> {
    /// Charges `fuel` to the block and to the running task.
    pub fn charge_fuel(&mut self, fuel: u64) {
        self.output.statistics.fuel_used += fuel;
    }

    /// Returns what the block is charged for `read_count` storage reads, beyond the fuel of their transaction. A block has room for the
    /// reads that are in flight at once, because fewer would take as long.
    #[inline]
    pub fn compute_read_fuel(&self, read_count: u64) -> u64 {
        read_count
            * limit_read_fuel(self.state.costs.get_group_costs().read_fuel.max(self.output.min_read_fuel), self.limits)
    }

    /// Charges the `cost` of a run in a task of `service`, whose reads have waited `wait_count` times on this thread.
    #[inline]
    pub fn charge_run(&mut self, service: (&ServiceName, u64), cost: RunCost, wait_count: usize) {
        let fuel = self.compute_read_fuel(cost.read_count);
        self.charge_fuel(cost.fuel + fuel);
        self.output.task_read_count += cost.read_count;
        if fuel > 0 {
            self.output.warm_read_fuel += if self.state.costs.get_group_costs().is_warm(service.1) { fuel } else { 0 };
            self.output.warm_meter.observe_reads(service, cost.read_count, wait_count);
        }
    }

    pub fn owns_any_namespace(&self, key: &PublicKey) -> bool {
        self.registry.namespaces.values().any(|owners| owners.contains(key))
    }

    pub fn answer_overloaded(&mut self, origin: &RequestOrigin) {
        self.output.statistics.overloaded_request_count += 1;
        self.output.replies.push_reply(origin, RequestOutcome::Unknown(UnknownReason::Overloaded));
    }

    /// Forgets an accepted request that has not run, and answers it as overloaded, so that it may be sent again.
    pub fn withdraw_request(&mut self, origin: &RequestOrigin) {
        self.state.requests.remove_request(origin);
        self.answer_overloaded(origin);
    }

    /// Records that an accepted request will never run, because this group does not host its service, and adds its leaf.
    pub fn complete_moved_request(&mut self, origin: &RequestOrigin, route: Route) {
        self.state.requests.record_route(origin, route);
        self.output.replies.push_reply(origin, RequestOutcome::Moved(route));
    }

    /// Records the outcome of an accepted request and adds its leaf.
    pub fn complete_request(&mut self, origin: &RequestOrigin, outcome: CallOutcome) {
        self.state.requests.record_outcome(self.tree, origin, &outcome);
        self.output.replies.push_reply(origin, build_request_outcome(outcome));
    }
}
