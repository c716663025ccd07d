//! The upgrades that take several blocks, and the tasks that wait for them.
//!
//! A service has a [`PendingUpgrade`] exactly while its queue has a task in [`LaneId::Upgrade`]. That task is the command itself,
//! which runs again in each block. So it is authorized, counted, diagnosed and moved like any queued task.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use ssc_types::{CallOutcome, Digest, MethodName, ServiceName, StateError, StateRead, StateWrite, Timestamp};

use super::checks::ModulePair;
use super::reencoding::check_encoded_items;
use super::scan::Scan;
use crate::ExecutionError;
use crate::block::context::BlockContext;
use crate::calls::invocation_table::InvocationTable;
use crate::guest::host::{NewCall, TransactionState};
use crate::guest::storage::StorageEffects;
use crate::lifecycle::release_module;
use crate::lifecycle::type_cache::{load_cached_formats, load_cached_schema};
use crate::lifecycle::withdrawn_modules::load_withdrawn_schemas;
use crate::moves::parse_service_key;
use crate::resources::cost::{DATA_BYTE_FUEL, TASK_FUEL};
use crate::scheduler::task::{LaneId, Task};
use crate::scheduler::timers::MethodTimer;
use crate::state::description::{DescribeState, StateDescription, describe_fields};
use crate::state::keys::{Table, build_record_error, decode_record, scan_records};
use crate::state::services::Service;

/// Beyond this number of callers with held calls, the calls of all callers are held.
const MAX_HELD_CALLER_COUNT: usize = 1024;

#[derive(Debug, Serialize, Deserialize)]
pub struct PendingUpgrade {
    /// Covers the command and its options. An equal command shares the progress.
    pub command_digest: Digest,
    pub service_id: u64,
    /// The new module, to which it holds a reference.
    pub module_id: u64,
    pub scan: Scan,
    /// The timer time at which the drain is refused, once it has started.
    pub drain_deadline: Option<Timestamp>,
    /// The modules whose invocations the last step waited for. It is empty while the scan has work.
    pub awaited_module_ids: Vec<u64>,
    /// The methods that do not start.
    pub held_methods: BTreeSet<MethodName>,
    /// The name hashes of the callers whose calls must stay behind a held call or the command. `None` stands for all.
    pub held_callers: Option<BTreeSet<u64>>,
}

impl PendingUpgrade {
    pub fn hold_caller(&mut self, caller: &ServiceName) {
        self.held_callers.iter_mut().for_each(|callers| _ = callers.insert(caller.compute_hash()));
        self.held_callers.take_if(|callers| callers.len() > MAX_HELD_CALLER_COUNT);
    }
}

/// The content of [`Table::PendingUpgrade`].
#[derive(Debug, Default)]
pub struct PendingUpgrades {
    upgrades: BTreeMap<ServiceName, PendingUpgrade>,
    changed_names: BTreeSet<ServiceName>,
}

impl PendingUpgrades {
    pub fn load(state: &impl StateRead) -> Result<Self, StateError> {
        let (table, mut upgrades) = (Table::PendingUpgrade, BTreeMap::new());
        scan_records(state, &table.build_key(&[]), &table.get_end_key(), |key, value| {
            let (mut upgrade, review): (PendingUpgrade, _) =
                postcard::take_from_bytes(value).map_err(|error| build_record_error(key, error))?;
            if !review.is_empty() {
                upgrade.scan.review = decode_record(key, review)?;
            }
            upgrades.insert(parse_service_key(key)?, upgrade);
            Ok(true)
        })?;
        Ok(Self { upgrades, ..Self::default() })
    }

    #[inline]
    pub fn contains_service(&self, name: &ServiceName) -> bool {
        self.upgrades.contains_key(name)
    }

    pub(super) fn has_command(&self, name: &ServiceName, command_digest: Digest) -> bool {
        self.upgrades.get(name).is_some_and(|upgrade| upgrade.command_digest == command_digest)
    }

    pub(super) fn take_upgrade(&mut self, name: &ServiceName, command_digest: Digest) -> Option<PendingUpgrade> {
        self.has_command(name, command_digest).then(|| self.upgrades.remove(name))?
    }

    /// Removes the upgrade of `name`, if it has encoded items to check.
    fn take_unchecked_upgrade(&mut self, name: &ServiceName) -> Option<PendingUpgrade> {
        (!self.upgrades.get(name)?.scan.review.encoded_items.is_empty()).then(|| self.upgrades.remove(name))?
    }

    pub(super) fn put_upgrade(&mut self, name: &ServiceName, upgrade: PendingUpgrade) {
        self.changed_names.insert(name.clone());
        self.upgrades.insert(name.clone(), upgrade);
    }

    /// Returns the timer time at which an upgrade makes progress without further input, which is not before `timer_time`.
    pub fn compute_next_work_time(&self, invocations: &InvocationTable, timer_time: Timestamp) -> Option<Timestamp> {
        let compute_work_time = |upgrade: &PendingUpgrade| {
            let is_suspended = |module_id: &u64| invocations.has_suspended_module(upgrade.service_id, *module_id);
            let ids = &upgrade.awaited_module_ids;
            let is_waiting = upgrade.scan.refusal.is_none()
                && upgrade.scan.review.samples.is_empty()
                && !ids.is_empty()
                && ids.iter().all(is_suspended);
            upgrade.drain_deadline.filter(|_| is_waiting).map_or(timer_time, |deadline| deadline.max(timer_time))
        };
        self.upgrades.values().map(compute_work_time).min()
    }

    pub fn finish_block(&mut self, state: &mut impl StateWrite) {
        for name in std::mem::take(&mut self.changed_names) {
            let key = Table::PendingUpgrade.build_name_key(&name);
            match self.upgrades.get(&name) {
                Some(upgrade) => state.put_record(&key, &(upgrade, &upgrade.scan.review), false),
                None => state.delete(&key),
            }
        }
    }
}

/// Forgets the pending upgrade of `name`, and lets its held tasks start. Its commands stay queued.
pub fn discard_pending_upgrade(context: &mut BlockContext, name: &ServiceName) -> Result<(), StateError> {
    let Some(upgrade) = context.state.upgrades.upgrades.remove(name) else { return Ok(()) };
    context.state.upgrades.changed_names.insert(name.clone());
    context.state.scheduler.release_held_tasks(context.tree, name)?;
    release_module(context, upgrade.module_id)
}

/// Ends the pending upgrade of `name`, whose task is running, and sends `outcome` to its queued commands.
pub fn end_pending_upgrade(
    context: &mut BlockContext,
    name: &ServiceName,
    outcome: CallOutcome,
) -> Result<(), StateError> {
    if !context.state.upgrades.contains_service(name) {
        return Ok(());
    }
    for origin in context.state.scheduler.take_upgrade_commands(context.tree, name)? {
        context.charge_fuel(TASK_FUEL);
        context.send_outcome(origin, outcome.clone())?;
    }
    discard_pending_upgrade(context, name)
}

/// Runs or holds a `task` of the service `name`, which has a pending upgrade.
#[cold]
pub fn run_task_during_upgrade(
    context: &mut BlockContext,
    name: &ServiceName,
    task: Task,
) -> Result<(), ExecutionError> {
    if let Some(lane_id) = select_held_lane(context, name, &task)? {
        let bytes = task.get_argument().len() as u64;
        context.charge_fuel(bytes * DATA_BYTE_FUEL);
        context.state.disk.add_written_bytes(bytes);
        context.state.scheduler.push_lane_task(name, lane_id, task);
        return Ok(());
    }
    context.run_task(name, task)?;
    if !context.state.scheduler.has_lane(name, LaneId::Upgrade) {
        discard_pending_upgrade(context, name)?;
    }
    // No other guest can run while a transaction commits.
    if let Some(mut upgrade) = context.state.upgrades.take_unchecked_upgrade(name) {
        check_encoded_items(context, name, &mut upgrade)?;
        context.state.upgrades.put_upgrade(name, upgrade);
    }
    Ok(())
}

fn select_held_lane(context: &mut BlockContext, name: &ServiceName, task: &Task) -> Result<Option<LaneId>, StateError> {
    let (scheduler, PendingUpgrades { upgrades, changed_names }) =
        (&context.state.scheduler, &mut context.state.upgrades);
    let upgrade = upgrades.get_mut(name).expect("the service has a pending upgrade");
    Ok(match task {
        Task::Resume(_) => None,
        _ if scheduler.is_running_upgrade(name) => None,
        Task::Request(request) => {
            let is_held = request.operation.get_method().is_some_and(|method| upgrade.held_methods.contains(method));
            (is_held && !scheduler.is_paused(name)).then_some(LaneId::HeldRequests)
        }
        Task::Timer(..) if upgrade.held_methods.is_empty() => None,
        Task::Timer(service_id, key) => {
            let key = key.build_method_key(*service_id);
            let timer = context.tree.get(&key)?.map(|record| MethodTimer::decode(&key, &record)).transpose()?;
            let is_held = |timer: MethodTimer| {
                upgrade.held_methods.contains(&timer.method) || scheduler.has_lane(name, LaneId::HeldTimers)
            };
            timer.is_some_and(is_held).then_some(LaneId::HeldTimers)
        }
        Task::Call(call) if upgrade.held_methods.contains(&call.payload.method) => {
            upgrade.hold_caller(&call.caller);
            changed_names.insert(name.clone());
            Some(LaneId::HeldCalls)
        }
        Task::Call(call) => {
            let is_held =
                upgrade.held_callers.as_ref().is_none_or(|hashes| hashes.contains(&call.caller.compute_hash()));
            is_held.then_some(LaneId::HeldCalls)
        }
    })
}

/// Passes the effects of `transaction`, which commits, to the scan of its service's pending upgrade.
#[cold]
pub fn check_transaction_during_upgrade(
    context: &mut BlockContext,
    transaction: &TransactionState,
) -> Result<(), StateError> {
    let TransactionState { name, service, effects, .. } = transaction;
    check_effects(
        context,
        name,
        service,
        Some(&effects.storage),
        effects.timers.iter().flat_map(|timers| timers.iter_new_timers()),
        &effects.calls,
    )
}

/// Passes a `timer` that gets a new key outside any transaction to the scan of its service's pending upgrade.
pub fn check_timer_during_upgrade(
    context: &mut BlockContext,
    name: &ServiceName,
    service: &Service,
    timer: &MethodTimer,
) -> Result<(), StateError> {
    check_effects(context, name, service, None, std::iter::once(timer), &[])
}

fn check_effects<'a>(
    context: &mut BlockContext,
    name: &ServiceName,
    service: &Service,
    storage: Option<&StorageEffects>,
    timers: impl Iterator<Item = &'a MethodTimer>,
    calls: &'a [NewCall],
) -> Result<(), StateError> {
    let upgrade = context.state.upgrades.upgrades.get(name).filter(|upgrade| upgrade.scan.checks_transactions());
    let Some(new_module_id) = upgrade.map(|upgrade| upgrade.module_id) else { return Ok(()) };
    let (deployed, new) =
        (&load_cached_schema(context, service.module_id)?, &load_cached_schema(context, new_module_id)?);
    let (formats, withdrawn) = (&load_cached_formats(context, service.id)?, &load_withdrawn_schemas(context, service)?);
    let writes = storage.map(|storage| context.state.service_states.copy_written_values(storage)).unwrap_or_default();
    let writes = writes.iter().map(|(key, value)| (&key[..], &value[..]));
    let (group, has_holds) = (context.group, context.state.moves.has_holds());
    let own_calls = calls.iter().filter(|call| call.service == *name);
    let own_calls = own_calls.map(|call| (call, call.callee.group == group && !has_holds));
    let PendingUpgrades { upgrades, changed_names } = &mut context.state.upgrades;
    let scan = &mut upgrades.get_mut(name).expect("the upgrade is pending").scan;
    let fuel = scan.check_transaction(ModulePair { deployed, new, formats, withdrawn }, writes, timers, own_calls);
    changed_names.insert(name.clone());
    context.charge_fuel(fuel);
    Ok(())
}

impl DescribeState for PendingUpgrades {
    fn describe_state(&self, description: &mut StateDescription) -> Result<(), StateError> {
        describe_fields!(
            description,
            PendingUpgrades = self,
            loaded: [upgrades, changed_names],
        );
        Ok(())
    }
}
