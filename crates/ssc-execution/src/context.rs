//! The execution of one block. The other modules add the steps of its phases to [`BlockContext`].

use smallvec::SmallVec;
use ssc_store::StateTree;
use ssc_types::{GroupId, Limits, Registry, Timestamp};

use crate::cost::TASK_FUEL;
use crate::group_state::{GroupState, is_group_blocked};
use crate::modules::ModuleCache;
use crate::requests::Replies;
use crate::service_load::LoadSample;
use crate::service_state::PREFETCHED_SERVICE_COUNT;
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
        let must_replay_reads = self.prepare_reads(&admission.reads)? || !admission.diagnostic_queries.is_empty();
        if must_replay_reads || needs_replies {
            self.answer_reads(admission.reads)?;
            self.state.service_states.flush_writes(self.tree)?;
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

    /// Runs tasks until none is runnable or the block is full. Every block can run at least one.
    fn run_tasks(&mut self) -> Result<(), ExecutionError> {
        let max_reply_bytes = self.output.replies.get_bytes() + self.limits.max_block_reply_bytes.div_ceil(2);
        let max_fuel = self.limits.max_block_fuel;
        // Tasks keep half of the fuel, whatever uploads and aborts have used.
        let max_fuel = max_fuel.max(self.output.statistics.fuel_used + max_fuel.div_ceil(2));
        loop {
            let has_room =
                self.output.statistics.fuel_used < max_fuel && self.output.replies.get_bytes() < max_reply_bytes;
            if has_room && self.run_next_task()? {
                continue;
            }
            // No waiter may be left with available credit, because no event would wake it.
            if !self.grant_all_credits()? || !has_room {
                return Ok(());
            }
        }
    }

    /// Loads the records and rows of the services that run next into the CPU cache, so that their misses overlap.
    fn prefetch_services(&mut self) {
        let GroupState { scheduler, services, service_states, .. } = &mut *self.state;
        let names = scheduler.take_activated(PREFETCHED_SERVICE_COUNT);
        let ids: SmallVec<[u64; PREFETCHED_SERVICE_COUNT]> =
            names.filter_map(|name| services.find_cached_id(name)).collect();
        service_states.prefetch_services(&ids);
    }

    fn run_next_task(&mut self) -> Result<bool, ExecutionError> {
        if self.output.statistics.transaction_count.is_multiple_of(PREFETCHED_SERVICE_COUNT as u64 / 2) {
            self.prefetch_services();
        }
        let GroupState { scheduler, streams, .. } = &mut *self.state;
        let is_blocked = |group| is_group_blocked(streams, self.limits, self.group, group);
        let Some((queue_index, service, task)) =
            scheduler.pop_task(self.tree, self.limits.max_block_fuel, is_blocked)?
        else {
            return Ok(false);
        };
        let start_fuel = self.output.statistics.fuel_used;
        self.charge_fuel(TASK_FUEL);
        self.run_task(&service, task)?;
        let fuel = self.output.statistics.fuel_used - start_fuel;
        self.output.load_sample.observe_entry(self.time, &service, fuel);
        self.state.scheduler.charge_fuel(queue_index, fuel, self.limits.max_block_fuel);
        Ok(true)
    }

    /// Charges `fuel` to the block and to the running task.
    pub fn charge_fuel(&mut self, fuel: u64) {
        self.output.statistics.fuel_used += fuel;
    }
}
