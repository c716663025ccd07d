//! The execution of one block. The other modules add the steps of its phases to [`BlockContext`].

use ssc_store::StateTree;
use ssc_types::{GroupId, Limits, Registry, Timestamp};

use crate::group_state::GroupState;
use crate::modules::ModuleCache;
use crate::requests::Replies;
use crate::service_load::LoadSample;
use crate::{BlockStatistics, ExecutionError, LogLine, Payload};

pub struct BlockContext<'a> {
    pub registry: &'a Registry,
    pub limits: &'a Limits,
    pub group: GroupId,
    /// The block time, which can decrease. Timers and retention use the other times in `state.clock`.
    pub time: Timestamp,
    pub tree: &'a mut StateTree,
    pub state: &'a mut GroupState,
    pub modules: &'a mut ModuleCache,
    pub speculator: &'a mut crate::speculation::Speculator,
    pub output: &'a mut BlockOutput,
}

/// What a block produces beside its writes.
#[derive(Default)]
pub struct BlockOutput {
    pub replies: Replies,
    pub events: crate::events::BlockEvents,
    pub statistics: BlockStatistics,
    pub logs: Vec<LogLine>,
    pub errors: crate::error_reports::ErrorReports,
    pub load_sample: LoadSample,
    pub speculation_counts: crate::SpeculationCounts,
}

impl BlockContext<'_> {
    /// Without `needs_replies`, reads are skipped unless one can change the state. Whether that one is answered
    /// depends on the budget that the other reads leave.
    pub fn execute_payloads(&mut self, payloads: &[&Payload], needs_replies: bool) -> Result<(), ExecutionError> {
        self.state.outcomes.remove_expired(self.state.clock.served_time);
        self.apply_disk_reports(payloads);
        self.repair_streams(payloads)?;
        for slice in payloads.iter().flat_map(|payload| &payload.slices) {
            self.induct_slice(slice)?;
        }
        self.state.update_unavailable_groups(self.registry, self.state.clock.timer_time);
        self.reclaim_deleted_services()?;
        self.reclaim_unused()?;
        self.grant_all_credits()?;
        self.expire_credit_waits()?;
        self.fire_timers()?;
        let admission = self.admit_requests(payloads)?;
        self.prefetch_state(admission.reads.iter().map(|(_, request)| *request).filter(|_| needs_replies));
        self.run_tasks()?;
        self.state.service_states.flush_writes(self.tree)?;
        self.write_error_reports()?;
        self.record_pending_requests(&admission.accepted);
        let read_plan = self.plan_reads(admission.reads)?;
        let must_replay_reads = read_plan.can_change_state || !admission.diagnostic_queries.is_empty();
        if must_replay_reads || needs_replies {
            self.answer_reads(read_plan)?;
        }
        let BlockStatistics { fuel_used, query_fuel_used, .. } = self.output.statistics;
        self.tree.add_replay_fuel(fuel_used + if must_replay_reads { query_fuel_used } else { 0 });
        self.state.write_changes(self.tree, self.limits);
        self.answer_diagnostic_queries(admission.diagnostic_queries)?;
        self.state.outcomes.finish_block(self.tree);

        let (statistics, state) = (&mut self.output.statistics, &self.state);
        statistics.backlogged_service_count = state.scheduler.get_active_count();
        statistics.queued_request_bytes = state.scheduler.get_request_bytes();
        statistics.open_call_count = state.credits.count_open_calls();
        statistics.suspended_bytes = state.invocations.get_total_suspended_bytes();
        statistics.storage_bytes = state.counters.storage_bytes;
        Ok(())
    }

    /// Charges `fuel` to the block and to the running task.
    pub fn charge_fuel(&mut self, fuel: u64) {
        self.output.statistics.fuel_used += fuel;
    }
}
