//! The step at which the source gives up a batch. All that the copy lacks travels in one message.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use ssc_runtime::Handle;
use ssc_types::{
    Bytes, GroupId, MovePhase, Provenance, RejectionReason, RequestId, ServiceName, StateError, StateRead, StateWrite,
};

use super::conditions::request_conditions;
use super::copy::compute_stream_allowance;
use super::ended_calls::hand_off_ended_calls;
use super::former_states::{hand_off_former_states, prepare_former_states};
use super::messages::SourceMessage;
use super::relays::{RelayTarget, build_moved_caller_key, create_relay, take_foreign_request, write_relay};
use super::retained_batch::retain_batch;
use super::route_pages::publish_routes;
use super::routes::{RoutedCall, route_call, set_routes};
use super::single_names::remove_single_names;
use super::source::{Batch, OutgoingMove, Stage, StepResult, list_live_members, restart_batch, send_to_destination};
use super::space::reserve_handoff_space;
use crate::block::call_windows::add_moved_caller_bytes;
use crate::block::context::BlockContext;
use crate::block::disk_space::{DiskLevel, SMALL_STEP_BYTES};
use crate::calls::invocation::Invocation;
use crate::calls::invocation_table::{build_blob_key, read_invocation};
use crate::lifecycle::{MovedRecords, discard_imports, read_moved_records, read_moved_schemas, remove_service};
use crate::requests::idempotency::{RunningKey, open_key_store};
use crate::resources::cost::{DEPLOYMENT_FUEL, STATE_ENTRY_FUEL, SUSPENSION_FUEL};
use crate::scheduler::task::{CallOrigin, InvocationKey, Origin, RequestOrigin, Task};
use crate::scheduler::timers::MethodTimer;
use crate::scheduler::waits::TimerKey;
use crate::state::clock::GroupClock;
use crate::state::keys::{Table, read_key_number, scan_records};
use crate::state::outcomes::build_rejection;
use crate::state::services::Service;

/// The timers, invocations and queued calls of one batch. One block of each group handles all of them. It also bounds the
/// unconfirmed handoffs of a source together.
pub(super) const MAX_HANDOFF_BYTES: u64 = 64 << 20;
/// What a timer, an invocation and each of its slots count beside their records.
const ITEM_OVERHEAD_BYTES: u64 = 128;

/// A service with the IDs and the timer times of the source.
#[derive(Debug, Serialize, Deserialize)]
pub struct MovedService {
    pub name: ServiceName,
    pub service: Service,
    pub records: MovedRecords,
    pub provenance: Option<Provenance>,
    /// The encoded [`MethodTimer`]s in their order.
    pub timers: Vec<(TimerKey, Bytes)>,
    pub invocations: Vec<MovedInvocation>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct MovedInvocation {
    pub id: u64,
    pub invocation: Invocation,
    pub blobs: Vec<(Handle, Bytes)>,
    pub idempotency_key: Option<RunningKey>,
    /// Its request and the retries that wait for it, each with the relay that awaits its outcome.
    pub requests: Vec<(RequestId, CallOrigin)>,
}

impl MovedService {
    pub fn iter_module_ids(&self) -> impl Iterator<Item = u64> {
        let suspensions = self.invocations.iter().filter_map(|moved| moved.invocation.suspension.as_ref());
        self.records.iter_module_ids(&self.service).chain(suspensions.map(|suspension| suspension.frame.module_id))
    }
}

/// Returns the highest hash up to which the services of `batch` fill half of a handoff, unless all do or they cannot be divided.
pub(super) fn find_last_handoff_hash(context: &mut BlockContext, batch: &Batch) -> Result<Option<u64>, StateError> {
    let mut services = list_live_members(context, batch)?;
    services.sort_by_cached_key(|(name, _)| name.compute_hash());
    let (first_hash, mut bytes) = (services.first().map(|(name, _)| name.compute_hash()), 0);
    if services.len() < 2 {
        return Ok(None);
    }
    for (name, service) in services {
        let hash = name.compute_hash();
        bytes += context.state.scheduler.get_call_bytes(&name);
        read_moved_service(context, name, service, &mut bytes)?;
        if bytes > MAX_HANDOFF_BYTES / 2 && Some(hash) > first_hash {
            return Ok(Some(hash - 1));
        }
    }
    Ok(None)
}

/// Hands the batch off, unless the destination still needs a module or the keys of a former state.
pub(super) fn hand_off_batch(context: &mut BlockContext, outgoing: &mut OutgoingMove) -> StepResult {
    if !prepare_former_states(context, outgoing)? {
        outgoing.next_work_time = context.state.clock.timer_time;
        return Ok(Ok(()));
    }
    let (destination, names) = (outgoing.status.destination, outgoing.batch.names.clone());
    let scheduler = &context.state.scheduler;
    let queues = scheduler.iter_services().filter(|name| names.contains_hash(name.compute_hash()));
    let queues = BTreeSet::from_iter(queues.cloned());
    let call_bytes = queues.iter().map(|name| scheduler.get_call_bytes(name)).sum();
    let (mut services, mut bytes) = (Vec::new(), call_bytes);
    for (name, service) in list_live_members(context, &outgoing.batch)? {
        services.push(read_moved_service(context, name, service, &mut bytes)?);
    }
    if bytes > MAX_HANDOFF_BYTES {
        if find_last_handoff_hash(context, &outgoing.batch)?.is_some() {
            return restart_batch(context, outgoing).map(Ok);
        }
        return Ok(Err(format!(
            "timers, suspended invocations and queued calls exceed {MAX_HANDOFF_BYTES} bytes; let some finish"
        )));
    }
    // The stream gets a copy of all of it, all but the calls are also retained, and the originals take space until their merge.
    if bytes > SMALL_STEP_BYTES.max(compute_stream_allowance(context) / 2)
        && let Err(cause) = context.check_disk_space(DiskLevel::Files, 2 * bytes - call_bytes)
    {
        return Ok(Err(format!(
            "group {} cannot store its timers, invocations and calls for the handoff: {cause}",
            context.group
        )));
    }
    let module_ids = BTreeSet::from_iter(services.iter().flat_map(MovedService::iter_module_ids));
    outgoing.batch.unsent_modules = &module_ids - &outgoing.batch.sent_modules;
    // Both requests travel together.
    if !outgoing.batch.unsent_modules.is_empty()
        || !(reserve_handoff_space(context, outgoing, bytes)? & request_conditions(context, outgoing, &services)?)
    {
        outgoing.next_work_time = context.state.clock.timer_time;
        return Ok(Ok(()));
    }

    // The destination would give a draw another value.
    if services.iter().any(|moved| context.state.draws.has_assigned_draw(moved.service.id)) {
        context.output.leaving_service_ids.extend(services.iter().map(|moved| moved.service.id));
        outgoing.next_work_time = context.state.clock.timer_time;
        return Ok(Ok(()));
    }

    (outgoing.batch.stage, outgoing.status.phase) = (Stage::HandedOff, MovePhase::Installing);
    let schemas = read_moved_schemas(context, module_ids)?;
    send_to_destination(context, outgoing, SourceMessage::Schemas(schemas));
    send_key_usages(context, outgoing, &services)?;
    retain_batch(context, outgoing, &services)?;
    services.iter_mut().try_for_each(|moved| detach_service(context, moved, destination))?;
    hand_off_former_states(context, outgoing)?;
    let ended_calls = hand_off_ended_calls(context, &names)?;
    if !ended_calls.is_empty() {
        send_to_destination(context, outgoing, SourceMessage::EndedCalls(ended_calls));
    }
    let ambiguous_indices = context.take_ambiguous_indices(&names)?;
    if !ambiguous_indices.is_empty() {
        send_to_destination(context, outgoing, SourceMessage::AmbiguousIndices(ambiguous_indices));
    }
    let fences =
        Vec::from_iter(context.state.moves.call_fences.list_fences(&names).into_iter().map(|(_, fence)| fence.clone()));
    if !fences.is_empty() {
        send_to_destination(context, outgoing, SourceMessage::CallFences(fences));
    }
    remove_single_names(context, &names)?;
    discard_imports(context, &names)?;
    outgoing.names.take_intersection(&names);
    outgoing.status.service_count += services.len() as u64;
    let mut queued_tasks = Vec::new();
    for name in queues {
        context.state.disk.add_written_bytes(context.state.scheduler.get_call_bytes(&name));
        queued_tasks.push((context.state.scheduler.take_tasks(&name, context.tree)?, name));
    }
    sort_invocations(&mut services, queued_tasks.iter().flat_map(|(tasks, _)| tasks));
    let counters = &mut context.state.counters;
    let (last_service_id, last_sequence) = (counters.last_service_id, counters.allocate_sequence());
    let GroupClock { block_time, timer_time, .. } = context.state.clock;
    let handoff = SourceMessage::Handoff { services, last_service_id, last_sequence, block_time, timer_time };
    // The pages precede the handoff, so a destination that hosts the names can prove it.
    set_routes(context, &names, destination);
    publish_routes(context, &names);
    send_to_destination(context, outgoing, handoff);
    queued_tasks.into_iter().try_for_each(|(tasks, name)| forward_queue(context, name, tasks))?;
    for (peer, _) in context.registry.iter_groups() {
        context.state.moves.redirects.entry(peer).or_default().extend(names.get_ranges());
    }
    Ok(Ok(()))
}

/// Sends what the idempotency keys of `services` and of the former states count.
fn send_key_usages(
    context: &mut BlockContext,
    outgoing: &mut OutgoingMove,
    services: &[MovedService],
) -> Result<(), StateError> {
    let former_states = open_key_store(context).list_former_states(outgoing.batch.names.get_ranges(), usize::MAX)?;
    let mut usages = Vec::new();
    for id in services.iter().map(|moved| moved.service.id).chain(former_states.into_iter().map(|(_, id)| id)) {
        usages.extend(open_key_store(context).read_key_usage(id)?.map(|usage| (id, usage)));
    }
    if !usages.is_empty() {
        send_to_destination(context, outgoing, SourceMessage::KeyUsages(usages));
    }
    Ok(())
}

/// Orders the runnable invocations like their resumptions in `tasks`. The destination queues them in that order.
fn sort_invocations<'a>(services: &mut [MovedService], tasks: impl Iterator<Item = &'a Task>) {
    let ids = tasks.filter_map(|task| if let Task::Resume(key) = task { Some(key.invocation_id) } else { None });
    let indices = BTreeMap::from_iter(ids.zip(0_usize..));
    services.iter_mut().for_each(|moved| moved.invocations.sort_by_key(|invocation| indices.get(&invocation.id)));
}

/// Adds the size of what it reads to `bytes`. The result is incomplete if that exceeds [`MAX_HANDOFF_BYTES`].
fn read_moved_service(
    context: &mut BlockContext,
    name: ServiceName,
    service: Service,
    bytes: &mut u64,
) -> Result<MovedService, StateError> {
    let mut timers = Vec::new();
    for (key, value) in read_counted_entries(context, Table::MethodTimer, service.id, bytes)? {
        let due_time = ssc_types::Timestamp(read_key_number(&key, 1));
        timers.push((TimerKey { due_time, sequence: read_key_number(&key, 2) }, value));
    }
    let mut invocations = Vec::new();
    for (key, base) in read_counted_entries(context, Table::Invocation, service.id, bytes)? {
        let id = read_key_number(&key, 1);
        let invocation =
            read_invocation(context.tree, InvocationKey { service_id: service.id, invocation_id: id }, &base)?;
        *bytes += u64::from(invocation.slots.live_count) * ITEM_OVERHEAD_BYTES;
        let blobs = read_counted_entries(context, Table::Blob, id, bytes)?;
        let blobs = blobs.into_iter().map(|(key, blob)| (read_key_number(&key, 1) as Handle, blob)).collect();
        invocations.push(MovedInvocation { id, invocation, blobs, idempotency_key: None, requests: Vec::new() });
    }
    let (records, provenance) =
        (read_moved_records(context, &name, &service)?, open_key_store(context).find_provenance(service.id)?);
    Ok(MovedService { name, service, records, provenance, timers, invocations })
}

fn read_counted_entries(
    context: &BlockContext,
    table: Table,
    id: u64,
    bytes: &mut u64,
) -> Result<Vec<(crate::state::keys::Key, Bytes)>, StateError> {
    let mut entries = Vec::new();
    scan_records(context.tree, &table.build_key(&[id]), &table.build_key(&[id + 1]), |key, value| {
        *bytes += value.len() as u64 + ITEM_OVERHEAD_BYTES;
        entries.extend((*bytes <= MAX_HANDOFF_BYTES).then(|| (key.into(), Bytes::copy_from_slice(value))));
        Ok(*bytes <= MAX_HANDOFF_BYTES)
    })?;
    Ok(entries)
}

/// Removes the service from this group, and leaves relays for it.
fn detach_service(
    context: &mut BlockContext,
    moved: &mut MovedService,
    destination: GroupId,
) -> Result<(), StateError> {
    let service_id = moved.service.id;
    context.charge_fuel(DEPLOYMENT_FUEL + moved.timers.len() as u64 * STATE_ENTRY_FUEL);
    for (key, value) in &moved.timers {
        context.delete_timer(service_id, *key, &MethodTimer::decode(&key.build_method_key(service_id), value)?)?;
    }
    for invocation in &mut moved.invocations {
        context.charge_fuel(SUSPENSION_FUEL);
        detach_slots(context, InvocationKey { service_id, invocation_id: invocation.id }, invocation, destination)?;
        detach_origin(context, invocation, destination)?;
    }
    // The destination does not know the jumps of this group.
    let slots = moved.invocations.iter_mut().flat_map(|moved| &mut moved.invocation.slots.entries);
    let sleeps = slots.filter_map(|slot| slot.state.get_timer_mut());
    for key in moved.timers.iter_mut().map(|(key, _)| key).chain(sleeps) {
        key.due_time = context.state.timer_jumps.compute_due_time(&context.state.clock, *key);
    }
    remove_service(context, &moved.name, &moved.service)
}

fn detach_slots(
    context: &mut BlockContext,
    key: InvocationKey,
    moved: &mut MovedInvocation,
    destination: GroupId,
) -> Result<(), StateError> {
    context.state.invocations.remove_invocation(context.tree, key)?;
    let slots = &mut moved.invocation.slots;
    context.settle_slots(key, &mut slots.clone(), slots.last_handle, true);
    moved.blobs.iter().for_each(|(handle, _)| context.tree.delete(&build_blob_key(key, *handle)));
    let generation = context.state.streams.get_generation(destination);
    for slot in &slots.entries {
        if let Some((callee, bytes)) = &slot.state.get_open_call() {
            context.state.credits.release_credit(*callee, key.service_id, *bytes);
            let (invocation, handle) = (build_moved_caller_key(key.invocation_id), slot.handle);
            let origin = CallOrigin { group: destination, invocation, handle, is_one_way: false, generation };
            add_moved_caller_bytes(context, callee.group, (*bytes).into());
            write_relay(context, callee.group, key, handle, &RelayTarget::MovedCaller { origin, bytes: *bytes });
        }
    }
    Ok(())
}

/// Makes the outcome of a suspended invocation return to this group.
fn detach_origin(
    context: &mut BlockContext,
    moved: &mut MovedInvocation,
    destination: GroupId,
) -> Result<(), StateError> {
    let Some(suspension) = &mut moved.invocation.suspension else { return Ok(()) };
    match suspension.frame.origin {
        Origin::Timer => {}
        origin @ Origin::Call(CallOrigin { is_one_way, .. }) => {
            let relay = create_relay(context, destination, &RelayTarget::Origin(origin), 0);
            suspension.frame.origin = Origin::Call(CallOrigin { is_one_way, ..relay });
        }
        Origin::Request(origin) => {
            moved.idempotency_key =
                origin.holds_idempotency_key.then(|| open_key_store(context).take_running_key(&origin)).transpose()?;
            let retries = moved.idempotency_key.iter().flat_map(RunningKey::iter_retries);
            for request in [RequestOrigin { holds_idempotency_key: false, ..origin }].into_iter().chain(retries) {
                let target = take_foreign_request(context, &request.id).map_or(Origin::Request(request), Origin::Call);
                moved.requests.push((request.id, create_relay(context, destination, &RelayTarget::Origin(target), 0)));
            }
        }
    }
    Ok(())
}

/// Passes on the queued `tasks` of a name that has been handed off.
fn forward_queue(context: &mut BlockContext, name: ServiceName, tasks: Vec<Task>) -> Result<(), StateError> {
    let route = context.state.moves.routes.find_route(name.compute_hash());
    for task in tasks {
        match task {
            Task::Call(call) => {
                let routed = RoutedCall { callee: name.clone(), call: *call, expected_group: None };
                route_call(context, name.compute_hash(), routed, 0)?;
            }
            // Only a migrated request holds its key before it starts.
            Task::Request(request) if request.origin.holds_idempotency_key => {
                let message = format!("service {name} has moved to group {}", route.group);
                let outcome = build_rejection(RejectionReason::Conflict, message);
                context.send_outcome(Origin::Request(request.origin), outcome)?;
            }
            Task::Request(request) => context.complete_moved_request(&request.origin, route),
            // The timer of a deleted service of this name still has to free its space.
            Task::Timer(id, key) if context.tree.get(&key.build_method_key(id))?.is_some() => {
                context.state.scheduler.push_task(&name, task);
            }
            Task::Timer(..) | Task::Resume(_) => {}
        }
    }
    Ok(())
}
