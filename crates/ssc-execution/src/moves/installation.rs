//! The step at which the destination becomes the host of a batch. Every ID and time is translated into its own.

use ssc_messaging::Callee;
use ssc_types::{HashRange, MAX_CLOCK_SKEW_MS, Refusal, StateError, StateWrite, Timestamp};

use super::destination::{IncomingBatch, read_staged_service};
use super::ended_calls::take_ended_calls;
use super::handoff::{MovedInvocation, MovedService};
use super::holds::{HoldKind, start_hold};
use super::key_expiry::schedule_key_expiries;
use super::relays::{RelayTarget, build_moved_caller_key, insert_foreign_request, write_relay};
use super::route_pages::publish_routes;
use super::routes::set_routes;
use super::single_names::record_single_names;
use crate::block::context::BlockContext;
use crate::calls::invocation::SlotState;
use crate::calls::invocation_table::{InvocationEntry, build_blob_key};
use crate::calls::timed_waits::WaitSubject;
use crate::lifecycle::install_moved_records;
use crate::requests::idempotency::open_key_store;
use crate::resources::cost::{DEPLOYMENT_FUEL, STATE_ENTRY_FUEL, SUSPENSION_FUEL};
use crate::scheduler::task::{InvocationKey, Origin, Task};
use crate::scheduler::timers::{MethodTimer, TimerEffects};
use crate::state::keys::Table;
use crate::state::services::Service;

/// `block_time` and `timer_time` are those of the handoff in the source.
///
/// **Invariant:** each wait keeps the delay that remained at the handoff. No group can tell the transit time of the handoff
/// from a difference of the clocks, so a wait is late by that time, and never early.
pub(super) fn install_batch(
    context: &mut BlockContext,
    batch: &IncomingBatch,
    mut services: Vec<MovedService>,
    (block_time, timer_time): (Timestamp, Timestamp),
) -> Result<(), StateError> {
    let (names, mut open_callees) = (&batch.offer.names, Vec::new());
    let timer_offset_ms = context.state.clock.timer_time.get_ms_since(timer_time);
    translate_timer_keys(context, &mut services, timer_offset_ms);
    // Between clocks that agree, an interval keeps its phase, which each move would otherwise shift for good.
    let phase_offset_ms = Some(context.time.get_ms_since(block_time)).filter(|ms| *ms > MAX_CLOCK_SKEW_MS).unwrap_or(0);
    for moved in services {
        // A correct source sends no other service.
        if names.contains_hash(moved.name.compute_hash())
            && moved.iter_module_ids().all(|id| batch.module_ids.contains_key(&id))
        {
            install_service(context, batch, moved, phase_offset_ms, &mut open_callees)?;
        }
    }
    let ended_calls = take_ended_calls(context, names)?;
    open_callees.extend(ended_calls.into_iter().map(|[_, callee_hash]| HashRange::from_hash(callee_hash)));
    record_single_names(context, names);
    set_routes(context, names, context.group);
    publish_routes(context, names);
    start_hold(context, HoldKind::Arrival, batch.source, names.clone());
    start_hold(context, HoldKind::Callers(names.clone()), batch.source, open_callees.into());
    Ok(())
}

fn install_service(
    context: &mut BlockContext,
    batch: &IncomingBatch,
    moved: MovedService,
    phase_offset_ms: u64,
    open_callees: &mut Vec<HashRange>,
) -> Result<(), StateError> {
    let MovedService { name, service: previous, records, provenance, timers, invocations } = moved;
    context.charge_fuel(DEPLOYMENT_FUEL + timers.len() as u64 * STATE_ENTRY_FUEL);
    let staged_key = batch.build_staged_key(previous.id);
    let staged = read_staged_service(context, &staged_key)?;
    context.tree.delete(&staged_key);
    let mut effects = TimerEffects::default();
    for (key, value) in timers {
        let mut timer = MethodTimer::decode(&staged_key, &value)?;
        timer.schedule.iter_mut().for_each(|schedule| schedule.shift_interval(phase_offset_ms));
        effects.add_timer(key, timer);
    }
    let service = Service {
        id: staged.id,
        module_id: batch.module_ids[&previous.module_id],
        storage_bytes: staged.storage_bytes.strict_add_signed(effects.growth_bytes),
        events: context.continue_events(&previous),
        snapshot_id: 0,
        ..previous
    };
    context.add_group_bytes(effects.growth_bytes + service.events.usage.compute_growth_bytes(&staged.events.usage));
    context.commit_timers(&name, service.id, effects);
    context.state.services.set_service(&name, Some(service));
    // A listing in this block scans the state tree.
    context.tree.put_record(&Table::Service.build_name_key(&name), &service, false);
    install_moved_records(context, &name, &service, records, &batch.module_ids)?;
    if let Some(provenance) = &provenance {
        open_key_store(context).write_provenance(service.id, provenance);
    }
    schedule_key_expiries(context, service.id);
    invocations.into_iter().for_each(|moved| install_invocation(context, batch, service.id, moved, open_callees));
    Ok(())
}

/// Gives all timers, sleeps and credit waits of `services` the times and sequence numbers of this group. They keep their order.
fn translate_timer_keys(context: &mut BlockContext, services: &mut [MovedService], timer_offset_ms: u64) {
    let mut keys = Vec::<(&mut u64, &mut Timestamp)>::new();
    for MovedService { timers, invocations, .. } in services {
        keys.extend(timers.iter_mut().map(|(key, _)| (&mut key.sequence, &mut key.due_time)));
        let slots = invocations.iter_mut().flat_map(|moved| &mut moved.invocation.slots.entries);
        keys.extend(slots.filter_map(|slot| match &mut slot.state {
            SlotState::Sleep(key) => Some((&mut key.sequence, &mut key.due_time)),
            SlotState::TimedWait { timer: key, subject } => {
                if let WaitSubject::External(call) = &mut **subject {
                    call.available_time = call.available_time.add_ms(timer_offset_ms);
                }
                Some((&mut key.sequence, &mut key.due_time))
            }
            SlotState::CreditWait(wait) => Some((&mut wait.sequence, &mut wait.deadline)),
            _ => None,
        }));
    }
    keys.sort_by_key(|(sequence, _)| **sequence);
    for (sequence, time) in keys {
        (*sequence, *time) = (context.state.counters.allocate_sequence(), time.add_ms(timer_offset_ms));
    }
}

fn install_invocation(
    context: &mut BlockContext,
    batch: &IncomingBatch,
    service_id: u64,
    moved: MovedInvocation,
    open_callees: &mut Vec<HashRange>,
) {
    let MovedInvocation { id: previous_id, mut invocation, blobs, idempotency_key, requests } = moved;
    let key = InvocationKey { service_id, invocation_id: context.state.counters.allocate_sequence() };
    context.charge_fuel(SUSPENSION_FUEL);
    let routes = context.state.moves.routes.clone();
    let reroute = |callee: &mut Callee| callee.group = routes.route_hash(callee.name_hash);
    for slot in &mut invocation.slots.entries {
        // Its size stays in the window of the stream that has carried it.
        if let SlotState::Call { bytes, .. } | SlotState::ShortcutCall { bytes, .. } = &mut slot.state {
            *bytes = 0;
        }
        match &mut slot.state {
            SlotState::Call { callee, bytes } | SlotState::ShortcutCall { callee, bytes, .. } => {
                reroute(callee);
                context.state.credits.acquire_credit(*callee, service_id, *bytes);
            }
            // Its call would use the window of this group. The invocation has yet to see the result of its wait.
            SlotState::Reservation { callee, bytes } => {
                reroute(callee);
                if context.state.credits.accepts_call(*callee, service_id, *bytes) {
                    context.state.credits.acquire_credit(*callee, service_id, *bytes);
                } else {
                    context.output.statistics.refused_call_count += 1;
                    slot.state = SlotState::Refused(Refusal::NoCredit);
                }
            }
            SlotState::CreditWait(wait) => reroute(&mut wait.callee),
            // A correct source hands off no draw with a coin, which could block the handovers of this group.
            SlotState::Draw(coin) => {
                context.output.statistics.reassigned_draw_count += u64::from(coin.take().is_some())
            }
            _ => {}
        }
        if let Some((callee, _)) = slot.state.get_open_call() {
            open_callees.push(HashRange::from_hash(callee.name_hash));
            let target = RelayTarget::Slot { source: callee.group, invocation: key, handle: slot.handle };
            write_relay(context, batch.source, build_moved_caller_key(previous_id), slot.handle, &target);
        }
    }
    context.settle_slots(key, &mut invocation.slots, 0, false);
    blobs.into_iter().for_each(|(handle, blob)| context.tree.put_new(&build_blob_key(key, handle), blob));
    requests.into_iter().for_each(|(id, relay)| insert_foreign_request(context, id, relay));
    if let Some(suspension) = &mut invocation.suspension {
        suspension.frame.module_id = batch.module_ids[&suspension.frame.module_id];
        if let (Origin::Request(origin), Some(running_key)) = (suspension.frame.origin, idempotency_key) {
            open_key_store(context).install_running_key(service_id, &origin, running_key);
        }
        if suspension.missing_count == 0 {
            context.state.scheduler.push_task(&invocation.service, Task::Resume(key));
        }
    }
    context.state.invocations.put_entry(context.tree, key, InvocationEntry::new(invocation));
}
