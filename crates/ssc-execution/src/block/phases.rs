//! The order of the phases of a block. Each phase uses the [`BlockContext`], which uses none of them.

use crate::block::admission::Admission;
use crate::block::call_windows::{apply_received_grants, send_grants};
use crate::block::context::BlockContext;
use crate::block::speculation::Speculator;
use crate::block::stream_repair::repair_streams;
use crate::block::waves::run_tasks;
use crate::lifecycle::reclaim::reclaim_deleted_services;
use crate::lifecycle::reclaim_unused;
use crate::moves::{advance_moves, answer_move_peers, drain_next_members, mirror_writes};
use crate::requests::Replies;
use crate::requests::diagnostics::answer_diagnostic_queries;
use crate::requests::reads::{answer_reads, plan_reads};
use crate::{BlockInput, BlockStatistics, ExecutionError};

/// What the replay of a transaction takes beyond its fuel, at the 3 fuel per nanosecond of a guest that only computes: its
/// decoding, scheduling and commit. It only brings checkpoints forward. See `journal/restart-time.md`.
const TRANSACTION_REPLAY_FUEL: u64 = 50_000;

/// Without `needs_replies`, reads are skipped unless one can change the state. Whether that one is answered
/// depends on the budget that the other reads leave.
///
/// With `is_restoring`, no timer fires and no task runs. Only the registry of the new cluster shows that the old one may have
/// done that work too.
pub fn execute_payloads(
    context: &mut BlockContext,
    speculator: &mut Speculator,
    input: &BlockInput,
    needs_replies: bool,
    is_restoring: bool,
) -> Result<(), ExecutionError> {
    let payloads = input.payloads;
    context.output.replies = Replies::with_capacity(payloads.iter().map(|payload| payload.requests.len()).sum());
    context.state.requests.begin_block(context.limits, context.state.clock);
    context.apply_disk_reports(payloads);
    let (capacity_bytes, allowance) = (context.get_disk_capacity_bytes(), context.find_outcome_allowance());
    context.state.requests.usage.set_bounds(context.limits, capacity_bytes, allowance);
    // The limits of the previous block are not stored, so they must not affect this one.
    context.state.credits.set_disk_limits(None);
    context.state.call_windows.copy_grants(&mut context.state.credits);
    if !repair_streams(context, payloads)? {
        advance_moves(context)?;
    }
    // A handoff reads invocations from the state tree, so no slot may change before it.
    context.apply_coin_proofs(payloads)?;
    context.induct_payloads(payloads)?;
    context.state.update_unavailable_groups(context.registry, context.state.clock.timer_time);
    apply_received_grants(context);
    context.limit_outgoing_calls();
    reclaim_deleted_services(context)?;
    reclaim_unused(context)?;
    context.erase_dead_entries()?;
    context.grant_all_credits()?;
    context.expire_credit_waits()?;
    context.queue_deferred_resumptions()?;
    context.expire_queued_calls()?;
    context.update_stalled_lanes();
    if !is_restoring {
        context.fire_timers()?;
    }
    let admission = Admission::admit_requests(context, payloads)?;
    run_tasks(context, speculator, !is_restoring)?;
    context.answer_worker_polls()?;
    context.assign_coin(input.epoch)?;
    context.state.service_states.flush_writes(context.tree)?;
    drain_next_members(context)?;
    context.advance_scrub()?;
    context.write_error_reports()?;
    context.state.requests.write_changes(context.tree)?;
    let read_plan = plan_reads(context, admission.reads)?;
    let must_replay_reads = read_plan.can_change_state || !admission.diagnostic_queries.is_empty();
    let transaction_fuel = context.output.statistics.transaction_count * TRANSACTION_REPLAY_FUEL;
    if must_replay_reads || needs_replies {
        answer_reads(context, speculator, read_plan)?;
    }
    let BlockStatistics { fuel_used, query_fuel_used, .. } = context.output.statistics;
    context.tree.add_replay_fuel(transaction_fuel + fuel_used + if must_replay_reads { query_fuel_used } else { 0 });
    answer_move_peers(context, payloads.iter().find_map(|payload| payload.loaded_module_id))?;
    send_grants(context);
    context.state.write_changes(context.tree, context.limits);
    mirror_writes(context)?;
    answer_diagnostic_queries(context, admission.diagnostic_queries)?;
    context.state.requests.write_changes(context.tree)?;
    context.state.requests.usage.finish_block(context.tree);

    let (statistics, state) = (&mut context.output.statistics, &context.state);
    statistics.backlogged_service_count = state.scheduler.get_active_count();
    statistics.called_service_count = state.scheduler.count_called_services();
    statistics.queued_request_bytes = state.scheduler.get_request_bytes();
    statistics.open_call_count = state.credits.count_open_calls();
    statistics.suspended_bytes = state.invocations.get_total_suspended_bytes();
    statistics.storage_bytes = state.counters.storage_bytes;
    Ok(())
}
