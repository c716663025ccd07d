//! Imports. Pages are staged under a service ID that no name refers to, so nothing can run on a partial state.
//!
//! The last command compares the checksum of the staged pages with the announced one, and binds the name in one step.

use serde::{Deserialize, Serialize};
use ssc_runtime::{MAX_KEY_BYTES, MAX_TIMER_NAME_BYTES, MAX_VALUE_BYTES};
use ssc_types::{
    Bytes, Caller, Digest, HashRanges, ImportPlan, ImportProgress, MAX_EVENT_BYTES, MAX_PAYLOAD_BYTES, RejectionReason,
    ServiceName, StateEntry, StateError, StateRead, StateWrite, Timestamp, codec, extend_export_checksum,
};

use super::access::read_metadata;
use super::import_checks::{find_unfit_value, read_unfit_value, write_unfit_value};
use super::module_access::{grant_module, require_usable_module};
use super::module_store::{acquire_module, release_module};
use super::retention::{Retained, Retention, is_reclaim_due, schedule_reclaim};
use super::schema::{StorageFormats, load_schema, read_service_type};
use super::upgrade::{PreparedUpgrade, prepare_import};
use super::withdrawn_modules::is_unchecked_timer;
use super::workers::{read_workers, write_workers};
use super::{
    CommandError, CommandResult, Metadata, SUCCESS, allocate_service, build_command_error, build_reply, delete_service,
    fail_storage_full, index_controllers, measure_records, require_free_name, require_no_work, write_metadata,
};
use crate::block::context::BlockContext;
use crate::guest::storage::compute_entry_bytes;
use crate::lifecycle::reclaim::start_reclaiming;
use crate::moves::parse_service_key;
use crate::moves::start_call_fence;
use crate::requests::idempotency::{KeyStore, import_known_account, open_key_store};
use crate::resources::cost::{DATA_BYTE_FUEL, RESCHEDULE_FUEL, SCHEMA_STEP_FUEL, STATE_ENTRY_FUEL};
use crate::scheduler::schedule::Schedule;
use crate::scheduler::timers::{MethodTimer, find_named_timer};
use crate::scheduler::waits::{Timer, TimerKey};
use crate::state::keys::{
    Table, build_storage_prefix, decode_record, join_key, read_record, read_required, scan_records,
};
use crate::state::outcomes::measure_outcome;
use crate::state::services::Service;

/// Bounds the work of one page. An export has at most 12,288 entries per page.
const MAX_PAGE_ENTRY_COUNT: usize = 16_384;
/// Bounds the work of [`skip_repeated_runs`].
const MAX_ADVANCED_TIMER_COUNT: usize = 1024;
/// Bounds its memory and its reads. It counts the imported timers and their namesakes.
const MAX_ADVANCED_TIMER_BYTES: u64 = 32 << 20;
/// Keeps an imported counter or time from overflowing, and exact in JavaScript.
const MAX_COUNTER: u64 = 1 << 52;

#[derive(Debug, Serialize, Deserialize)]
pub struct Import {
    plan: ImportPlan,
    service: Service,
    page_count: u64,
    /// The checksum of the staged pages.
    checksum: Digest,
    last_key: Option<Bytes>,
    /// The staged timers, which are not scheduled yet.
    timers: Vec<TimerKey>,
    changed_time: Timestamp,
}

/// What an import does to an existing service of its name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Replacement {
    Forbidden,
    /// It replaces that service if the export is its own, and if it has no unfinished work.
    Checked,
    Forced,
}

fn reject_page(cause: impl std::fmt::Display) -> CommandError {
    build_command_error(RejectionReason::InvalidRequest, format!("invalid page of an import: {cause}"))
}

pub(super) fn start_import(
    context: &mut BlockContext,
    name: &ServiceName,
    caller: &Caller,
    plan: ImportPlan,
) -> CommandResult {
    if !plan.may_replace {
        if let Some(service) = context.state.services.find_service(context.tree, name)?
            && read_metadata(context.tree, service.id)?.import_checksum == Some(plan.checksum)
        {
            return Ok(build_reply(&ImportProgress::Finished));
        }
        require_free_name(context, name)?;
    }
    let earlier_import = find_import(context, name)?;
    // The checksum does not bind the module or the formats, which another key may have chosen.
    if let Some(import) = &earlier_import
        && import.plan == (ImportPlan { may_replace: import.plan.may_replace, ..plan.clone() })
    {
        return Ok(build_reply(&ImportProgress::Staged(import.page_count)));
    }
    StorageFormats::decode(&plan.formats)
        .map_err(|cause| build_command_error(RejectionReason::InvalidRequest, cause))?;
    let module_id = require_usable_module(context, &plan.module, caller, name.get_namespace())?;
    load_schema(context, module_id)?;
    let record_bytes = measure_records(&plan.formats);
    context.check_capacity(record_bytes, false).map_err(fail_storage_full)?;
    if let Some(import) = earlier_import {
        discard_import(context, name, import)?;
    }
    context.add_group_bytes(record_bytes);
    acquire_module(context, module_id)?;
    grant_module(context, module_id, name.get_namespace());
    let mut service = allocate_service(context, module_id);
    context.assign_import_id(&mut service);
    schedule_reclaim(context, context.state.clock.served_time, &Retained::Import(name.clone(), service.id));
    let (checksum, changed_time) = (plan.initial_checksum, context.state.clock.served_time);
    let import = Import { plan, service, page_count: 0, checksum, last_key: None, timers: Vec::new(), changed_time };
    context.tree.put(&Table::Import.build_name_key(name), codec::encode(&import));
    Ok(build_reply(&ImportProgress::Staged(0)))
}

pub(super) fn import_page(
    context: &mut BlockContext,
    name: &ServiceName,
    checksum: &Digest,
    index: u64,
    page: &[u8],
) -> CommandResult {
    let mut import = require_import(context, name, checksum)?;
    if index < import.page_count {
        return Ok(SUCCESS);
    }
    if index > import.page_count {
        return Err(reject_page(format_args!("its index is {index}; expected {}", import.page_count)));
    }
    context.charge_fuel(2 * page.len() as u64 * DATA_BYTE_FUEL);
    if !postcard::take_from_bytes(page).is_ok_and(|(count, _): (usize, _)| count <= MAX_PAGE_ENTRY_COUNT) {
        return Err(reject_page(format_args!("expected at most {MAX_PAGE_ENTRY_COUNT} entries")));
    }
    let entries: Vec<StateEntry> = codec::decode(page).map_err(reject_page)?;
    context.charge_fuel(entries.len() as u64 * STATE_ENTRY_FUEL);
    let (schema, formats) = (load_schema(context, import.service.module_id)?, &import.plan.formats);
    context.charge_fuel(measure_records(formats) as u64 * SCHEMA_STEP_FUEL);
    let formats = StorageFormats::decode(formats).map_err(reject_page)?;
    let unfit_value = find_unfit_value(context, (&schema, &formats), &entries);
    let (mut writes, mut growth_bytes) = (Vec::new(), 0);
    let storage_prefix = build_storage_prefix(import.service.id);
    // The entries that are stored once the whole page is known to fit.
    let (mut deferred_entries, mut key_bytes) = (Vec::new(), 0);
    let old_service = import.service;
    let mut timer_names = std::collections::BTreeSet::new();
    for (entry_index, entry) in entries.into_iter().enumerate() {
        let (timer_name, schedule) = match &entry {
            StateEntry::NamedTimer { name, .. } => (name.clone(), None),
            StateEntry::ScheduledTimer { name, schedule, .. } => {
                (name.clone(), Some(import_schedule(context, name, schedule)?))
            }
            _ => Default::default(),
        };
        match entry {
            StateEntry::Head(ref head) => {
                if (index, entry_index) != (0, 0) || head.next_event_index.max(head.one_way_failure_count) > MAX_COUNTER
                {
                    return Err(reject_page(format_args!("a head is not first, or has a counter over {MAX_COUNTER}")));
                }
                import.service.one_way_failure_count = head.one_way_failure_count;
                context.import_event_head(&mut import.service, head);
                deferred_entries.push(entry);
            }
            StateEntry::Event { index, ref event } => {
                let events = &mut import.service.events;
                if index >= events.next_index || event.value.len() > MAX_EVENT_BYTES {
                    return Err(reject_page(format_args!("event {index} is too large or follows the newest one")));
                }
                if events.next_index - index <= context.limits.max_retained_event_count {
                    events.usage.add_to_current_pass(event.value.len());
                    deferred_entries.push(entry);
                }
            }
            StateEntry::IdempotencyKey { ref outcome, .. } | StateEntry::KeyWithoutEffects { ref outcome, .. } => {
                if measure_outcome(outcome) > MAX_PAYLOAD_BYTES as u64 {
                    return Err(reject_page("the outcome of an idempotency key is too large"));
                }
                key_bytes += KeyStore::measure_key(outcome);
                deferred_entries.push(entry);
            }
            StateEntry::KnownAccount(_) => deferred_entries.push(entry),
            StateEntry::Timer { due_time, method, argument }
            | StateEntry::NamedTimer { due_time, method, argument, .. }
            | StateEntry::ScheduledTimer { due_time, method, argument, .. } => {
                let max_count = context.limits.max_service_timer_count;
                if argument.len() > MAX_PAYLOAD_BYTES || import.timers.len() as u64 >= max_count {
                    return Err(reject_page(format_args!("a timer is too large, or there are over {max_count}")));
                }
                if due_time.0 > MAX_COUNTER {
                    return Err(reject_page(format_args!("the due time of a timer exceeds {MAX_COUNTER} ms")));
                }
                let due_time = context.state.clock.convert_to_timer_time(due_time);
                let key = TimerKey { due_time, sequence: context.state.counters.allocate_sequence() };
                import.timers.push(key);
                let mut timer = MethodTimer {
                    method,
                    argument,
                    name: timer_name,
                    schedule,
                    lineage: Default::default(),
                    is_unchecked: false,
                };
                timer.is_unchecked = is_unchecked_timer(&formats.interface, &timer);
                growth_bytes += timer.measure_size();
                writes.push((key.build_method_key(import.service.id), timer.encode()));
                if let Some((name_key, value)) = timer.build_name_record(import.service.id, key) {
                    if timer.name.len() > MAX_TIMER_NAME_BYTES
                        || !timer_names.insert(timer.name)
                        || context.tree.get(&name_key)?.is_some()
                    {
                        return Err(reject_page("the name of a timer is too long or not unique"));
                    }
                    writes.push((name_key, value));
                }
            }
            StateEntry::Value { key, value } => {
                if key.len() > MAX_KEY_BYTES || value.len() > MAX_VALUE_BYTES || import.last_key.as_ref() >= Some(&key)
                {
                    return Err(reject_page("an entry is too large or out of order"));
                }
                let tree_key = join_key(&storage_prefix, &key);
                growth_bytes += compute_entry_bytes(&tree_key, &value);
                import.last_key = Some(key);
                writes.push((tree_key, value));
            }
        }
    }
    // An exported service may have used the headroom of suspended invocations.
    let event_bytes = import.service.events.usage.compute_growth_bytes(&old_service.events.usage);
    context
        .check_growth(&context.limits.into(), &old_service, growth_bytes as i64 + event_bytes, true)
        .map_err(fail_storage_full)?;
    context.check_disk_growth((growth_bytes + key_bytes) as i64 + event_bytes).map_err(fail_storage_full)?;
    if key_bytes > 0 {
        open_key_store(context).charge_imported_keys(old_service.id, key_bytes)?.map_err(fail_storage_full)?;
    }
    context.add_group_bytes(event_bytes);
    context.state.disk.add_written_bytes((growth_bytes + key_bytes).saturating_add_signed(event_bytes));
    deferred_entries.into_iter().try_for_each(|entry| store_deferred_entry(context, &import.service, entry))?;
    writes.into_iter().for_each(|(key, value)| context.tree.put_new(&key, value));
    context.state.counters.storage_bytes += growth_bytes;
    import.service.storage_bytes += growth_bytes;
    if let Some(cause) = unfit_value
        && read_unfit_value(context.tree, old_service.id)?.is_none()
    {
        write_unfit_value(context.tree, old_service.id, &cause);
    }
    import.checksum = extend_export_checksum(&import.checksum, page);
    (import.page_count, import.changed_time) = (index + 1, context.state.clock.served_time);
    context.tree.put(&Table::Import.build_name_key(name), codec::encode(&import));
    Ok(SUCCESS)
}

fn import_schedule(context: &mut BlockContext, timer_name: &[u8], schedule: &[u8]) -> CommandResult<Box<Schedule>> {
    let schedule: Box<Schedule> = codec::decode(schedule).map_err(reject_page)?;
    if timer_name.is_empty() || schedule.run_key.is_some() || schedule.get_max_delay_ms() > MAX_COUNTER {
        return Err(reject_page(format_args!(
            "a scheduled timer has no name, is running, or has a delay over {MAX_COUNTER} ms"
        )));
    }
    context.charge_fuel(RESCHEDULE_FUEL);
    schedule.check_parts().map(|()| schedule).map_err(reject_page)
}

fn store_deferred_entry(context: &mut BlockContext, service: &Service, entry: StateEntry) -> Result<(), StateError> {
    match entry {
        StateEntry::Head(head) => open_key_store(context).write_provenance(service.id, &head.provenance),
        StateEntry::Event { index, event } => context.import_event(service, index, &event),
        StateEntry::IdempotencyKey { key_digest, binding, outcome } => {
            open_key_store(context).import_key(service.id, &key_digest, binding, outcome, true);
        }
        StateEntry::KeyWithoutEffects { key_digest, binding, outcome } => {
            open_key_store(context).import_key(service.id, &key_digest, binding, outcome, false);
        }
        StateEntry::KnownAccount(account) => import_known_account(context, service.id, &account)?,
        _ => unreachable!("{entry:?} is not deferred"),
    }
    Ok(())
}

pub(super) fn finish_import(
    context: &mut BlockContext,
    name: &ServiceName,
    checksum: &Digest,
    replacement: Replacement,
    is_paused: bool,
) -> CommandResult {
    let mut import = require_import(context, name, checksum)?;
    if import.checksum != *checksum {
        let message = format!("the {} staged pages do not have the checksum {checksum}", import.page_count);
        return Err(build_command_error(RejectionReason::InvalidRequest, message));
    }
    // An export of a service that already had such a value is still a backup of all others.
    if let Some(cause) = read_unfit_value(context.tree, import.service.id)?
        && (replacement != Replacement::Forced || context.state.services.find_service(context.tree, name)?.is_some())
    {
        let remedy = "repair the file, or import it under a free name with --replace --force";
        let message = format!("the module of the export cannot read it: {cause}; {remedy}");
        return Err(build_command_error(RejectionReason::IncompatibleSchema, message));
    }
    let ambiguous_indices = context.compute_imported_indices(name, &import.service)?;
    let (mut controllers, mut workers) = (Vec::new(), Vec::new());
    let replaced =
        context.state.services.find_service(context.tree, name)?.filter(|_| replacement != Replacement::Forbidden);
    let PreparedUpgrade { formats, reinterpreted_methods, checks_arguments, .. } =
        prepare_import(context, (name, replaced), import.service.module_id, &import.plan.formats)?;
    if let Some(replaced) = replaced {
        if replacement == Replacement::Checked {
            require_same_service(context, name, &replaced, &import)?;
            require_no_work(context, name)?;
        }
        if !is_paused {
            skip_repeated_runs(context, (name, &replaced), &mut import)?;
        }
        controllers = read_metadata(context.tree, replaced.id)?.controllers;
        workers = read_workers(context.tree, replaced.id)?;
        delete_service(context, name)?;
    }
    require_free_name(context, name)?;
    close_import(context, name, &import);
    context.charge_fuel(import.timers.len() as u64 * STATE_ENTRY_FUEL);
    for key in &import.timers {
        context.insert_timer(*key, &Timer::Method(name.clone(), import.service.id));
    }
    context.write_ambiguous_indices(name, ambiguous_indices)?;
    let service = Service { timer_count: import.timers.len() as u64, checks_arguments, ..import.service };
    start_call_fence(context, name, reinterpreted_methods)?;
    context.state.services.set_service(name, Some(service));
    context.state.scheduler.set_paused(name, is_paused);
    // Replicas may still hold the leases of an earlier service of this name.
    context.output.events.revoke_leases(name, &service);
    let (deployed_time, import_checksum) = (context.time, Some(*checksum));
    write_workers(context, service.id, &workers)?;
    index_controllers(context, name, &controllers, true);
    write_metadata(
        context,
        &service,
        &Metadata { controllers, previous_module_id: None, deployed_time, formats, import_checksum },
        0,
    );
    Ok(SUCCESS)
}

/// Advances each overdue recurring timer of `import` beyond the runs that its namesake in the service `replaced` has had. Rejects
/// the import, without a change, if that service may have run another of its timers.
fn skip_repeated_runs(
    context: &mut BlockContext,
    (name, replaced): (&ServiceName, &Service),
    import: &mut Import,
) -> CommandResult<()> {
    let (service_id, timer_time) = (import.service.id, context.state.clock.timer_time);
    let overdue_keys = Vec::from_iter(import.timers.iter_mut().filter(|key| key.due_time <= timer_time));
    let (mut advanced_timers, mut read_bytes) = (Vec::new(), 0);
    for key in overdue_keys.iter().take(MAX_ADVANCED_TIMER_COUNT).map(|key| key.build_method_key(service_id)) {
        let mut timer = MethodTimer::decode(&key, &read_required(context.tree, &key)?)?;
        context.charge_fuel(RESCHEDULE_FUEL + timer.measure_size() * DATA_BYTE_FUEL);
        let namesake = find_named_timer(context.tree, replaced.id, &timer.name)?.map(|(_, timer)| timer);
        read_bytes += timer.measure_size() + namesake.as_ref().map_or(0, MethodTimer::measure_size);
        if read_bytes > MAX_ADVANCED_TIMER_BYTES {
            break;
        }
        let Some((schedule, namesake)) = timer.schedule.as_mut().zip(namesake.and_then(|timer| timer.schedule)) else {
            break;
        };
        let Some(time) = schedule.skip_runs_of(&namesake) else { break };
        advanced_timers.push((context.state.clock.convert_to_timer_time(time), timer));
    }
    let overdue_count = overdue_keys.len();
    if advanced_timers.len() == overdue_count {
        for (key, (due_time, timer)) in overdue_keys.into_iter().zip(advanced_timers) {
            context.tree.delete(&key.build_method_key(service_id));
            key.due_time = due_time;
            context.tree.put(&key.build_method_key(service_id), timer.encode());
            timer
                .build_name_record(service_id, *key)
                .into_iter()
                .for_each(|(key, value)| context.tree.put(&key, value));
        }
        return Ok(());
    }
    let message = format!(
        "{overdue_count} timers of the export are overdue, so {name} may already have run them; import with --paused, and \
         they run again at `ssc service resume`"
    );
    Err(build_command_error(RejectionReason::Conflict, message))
}

/// Rejects `import` unless it is the export of a service with the name and type of `replaced`, and has not created it.
fn require_same_service(
    context: &mut BlockContext,
    name: &ServiceName,
    replaced: &Service,
    import: &Import,
) -> CommandResult<()> {
    if read_metadata(context.tree, replaced.id)?.import_checksum == Some(import.checksum) {
        let message =
            format!("service {name} was already imported from this export; discard its later updates with --force");
        return Err(build_command_error(RejectionReason::Conflict, message));
    }
    let old_type = read_service_type(context.tree, replaced.module_id)?;
    let new_type = read_service_type(context.tree, import.service.module_id)?;
    let cause = match open_key_store(context).find_provenance(import.service.id)? {
        None => "does not name its service".to_owned(),
        Some(provenance) if provenance.source != *name => format!("is that of the service {}", provenance.source),
        Some(_) if old_type != new_type => format!("has the service type {new_type:?} instead of {old_type:?}"),
        Some(_) => return Ok(()),
    };
    let message = format!("the export {cause}; check the file, or replace {name} with --force");
    Err(build_command_error(RejectionReason::Conflict, message))
}

pub(super) fn cancel_import(context: &mut BlockContext, name: &ServiceName) -> CommandResult {
    if let Some(import) = find_import(context, name)? {
        discard_import(context, name, import)?;
    }
    Ok(SUCCESS)
}

/// Discards the staged imports of `names`, which leave this group. No command could finish or cancel them.
pub fn discard_imports(context: &mut BlockContext, names: &HashRanges) -> Result<(), StateError> {
    let mut import_names = Vec::new();
    scan_records(context.tree, &Table::Import.build_key(&[]), &Table::Import.get_end_key(), |key, _| {
        import_names.extend(Some(parse_service_key(key)?).filter(|name| names.contains_hash(name.compute_hash())));
        Ok(true)
    })?;
    // Each record has the formats and the timer keys of its import, so only one is decoded at a time.
    import_names.iter().try_for_each(|name| {
        let key = Table::Import.build_name_key(name);
        let import = decode_record(&key, &read_required(context.tree, &key)?)?;
        discard_import(context, name, import)
    })
}

/// Discards the import with the service ID `id` if it has had no page for long enough.
pub(super) fn reclaim_import(context: &mut BlockContext, name: &ServiceName, id: u64) -> Result<Retention, StateError> {
    match find_import(context, name)?.filter(|import| import.service.id == id) {
        Some(import) if !is_reclaim_due(context, import.changed_time) => Ok(Retention::Since(import.changed_time)),
        Some(import) => discard_import(context, name, import).map(|()| Retention::Ended),
        None => Ok(Retention::Ended),
    }
}

/// Treats the staged state as a deleted service, whose gradual removal also deletes and uncounts its timers. They are never scheduled.
fn discard_import(context: &mut BlockContext, name: &ServiceName, import: Import) -> Result<(), StateError> {
    close_import(context, name, &import);
    context.state.counters.timer_count += import.timers.len() as u64;
    start_reclaiming(context, &import.service);
    release_module(context, import.service.module_id)
}

fn close_import(context: &mut BlockContext, name: &ServiceName, import: &Import) {
    context.tree.delete(&Table::Import.build_name_key(name));
    context.tree.delete(&Table::UnfitImport.build_key(&[import.service.id]));
    context.add_group_bytes(-measure_records(&import.plan.formats));
}

fn find_import(context: &BlockContext, name: &ServiceName) -> Result<Option<Import>, StateError> {
    read_record(context.tree, &Table::Import.build_name_key(name))
}

fn require_import(context: &BlockContext, name: &ServiceName, checksum: &Digest) -> CommandResult<Import> {
    find_import(context, name)?.filter(|import| import.plan.checksum == *checksum).ok_or_else(|| {
        build_command_error(
            RejectionReason::Conflict,
            format!("the import into {name} was finished, cancelled or replaced"),
        )
    })
}
