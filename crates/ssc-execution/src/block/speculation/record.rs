//! Runs the transaction of one task on a worker, and records it as a [`Speculation`].

use ssc_runtime::{DevicePolicy, End, Entry};
use ssc_types::{Caller, MethodName, ServiceName};

use super::Worker;
use crate::calls::invocation::Slots;
use crate::guest::host::{TransactionHost, TransactionState};
use crate::guest::run_cost::{GuestRun, RunCost};
use crate::guest::speculation::{EntryPoint, Resumption, Speculation, VisibleCounters};
use crate::guest::storage::StorageView;
use crate::requests::authorization::find_refusal;
use crate::resources::cost::{DATA_BYTE_FUEL, OUTCOME_BYTE_FUEL, SUSPENSION_FUEL, TASK_FUEL};
use crate::scheduler::LentTasks;
use crate::scheduler::task::{LaneId, QueuedCall, Task};
use crate::scheduler::timers::MethodTimer;
use crate::state::row_cache::{RowCache, RowReader};
use crate::state::services::Service;
use crate::state::write_log::WriteLog;

/// What a task runs. A queued task never changes, but an invocation can until it resumes.
pub(super) enum Input {
    Lent { lane_index: usize, task_index: usize },
    Timer(Box<MethodTimer>),
    Resume(Box<Resumption>),
}

/// Returns whether a transaction with `end` commits, unless it exceeds a limit of the group.
pub fn is_commit_expected(end: &End, is_resumption: bool) -> bool {
    match end {
        End::Replied { is_error, .. } => !is_error || is_resumption,
        End::Suspended { .. } | End::TailCall { .. } => true,
        End::Failed { .. } => false,
    }
}

impl Worker<'_> {
    /// Runs a guest on a speculative host. Returns `None` if only an exact run can give its result.
    pub(super) fn run_guest(
        &mut self,
        (module_id, entry, fuel_limit): (u64, Entry, u64),
        (rows, log): (&mut RowCache, &mut WriteLog),
        transaction: &mut TransactionState,
    ) -> Option<GuestRun> {
        let storage = StorageView::new(RowReader::new(&self.block.tree, &transaction.service, rows, self.budget), log);
        let mut host = TransactionHost { block: self.block, storage, ledgers: None, transaction };
        let own_limit = fuel_limit.min(self.max_transaction_fuel);
        let result = host.run_entry(self.modules.find_module(module_id)?, entry, own_limit).ok()?;
        self.fuel.charge_fuel(result.cost.compute_total_fuel(self.read_fuel));
        let is_exact = own_limit == fuel_limit || !matches!(result.end, End::Failed { .. });
        (is_exact && !transaction.effects.is_abandoned).then_some(result)
    }

    /// Runs the hook, if the module has one, for the request to `method` that `request` will run. Returns its cost if it has
    /// admitted the request, has not logged, and has not depended on the record of the service.
    ///
    /// The hook is a transaction of its own, so none of its effects can be committed with `request`.
    pub(super) fn admit_request(
        &mut self,
        (method, fuel_limit): (&MethodName, u64),
        storage: (&mut RowCache, &mut WriteLog),
        request: &TransactionState,
    ) -> Option<RunCost> {
        let TransactionState { name, service, caller, argument, max_read_count, max_search_count, .. } = *request;
        if self.modules.find_module(service.module_id)?.1.get_device_policy() != DevicePolicy::Hook {
            return Some(RunCost::default());
        }
        let mut slots = Slots::default();
        let hook = TransactionState::new(name, service, caller, argument, &mut slots);
        let mut hook = TransactionState { requested_method: Some(method), max_read_count, max_search_count, ..hook };
        let result = self.run_guest((service.module_id, Entry::Authorize, fuel_limit), storage, &mut hook)?;
        request.effects.depends_on_block.set(hook.effects.depends_on_block.get());
        let is_independent = hook.effects.log.is_empty() && !hook.effects.has_read_record.get();
        (is_independent && find_refusal(name, &result.end).is_none()).then_some(result.cost)
    }

    /// Runs one transaction, and changes `service` and `log` as its commit is expected to. Returns it with an estimate
    /// of what the block will charge for its task.
    pub(super) fn run_transaction(
        &mut self,
        (name, service): (&ServiceName, &mut Service),
        (rows, log): (&mut RowCache, &mut WriteLog),
        (lane_id, input): (LaneId, Input),
        lent_tasks: &LentTasks,
    ) -> Option<(Speculation, RunCost)> {
        let task = match &input {
            Input::Lent { lane_index, task_index } => {
                lent_tasks.get_task(*lane_index, task_index + 1).inspect(|task| task.prefetch_content());
                lent_tasks.get_task(*lane_index, *task_index)
            }
            Input::Timer(_) | Input::Resume(_) => None,
        };
        let mut find_entry =
            |name: &str| Some(Entry::Method(self.modules.find_module(service.module_id)?.1.find_method(name)?));
        let (entry, caller, depth, argument): (_, _, _, &[u8]) = match (&input, task) {
            (_, Some(Task::Request(request))) => {
                (find_entry(request.operation.get_method()?.as_str())?, request.caller.clone(), 0, &request.argument)
            }
            // An upgrade can run several times, after which the later speculations would not match their tasks.
            (_, Some(Task::Call(call))) if call.payload.method.as_str().starts_with("__") => return None,
            (_, Some(Task::Call(call))) => {
                let QueuedCall { caller, depth, payload, .. } = &**call;
                (find_entry(payload.method.as_str())?, Caller::Service(caller.clone()), *depth, &payload.argument)
            }
            (Input::Timer(timer), _) => {
                (find_entry(timer.method.as_str())?, Caller::Service(name.clone()), 0, &timer.argument)
            }
            (Input::Resume(resumption), _) => {
                (Entry::Resume(&resumption.continuation), resumption.frame.caller.clone(), resumption.frame.depth, &[])
            }
            _ => unreachable!("the prediction resolves timers and resumptions"),
        };
        // A timer stops counting when it starts.
        service.timer_count = service.timer_count.saturating_sub((lane_id == LaneId::Timers).into());
        let resumption = if let Input::Resume(resumption) = &input { Some(resumption) } else { None };
        let module_id = resumption.map_or(service.module_id, |resumption| resumption.frame.module_id);
        let mut slots = resumption.map(|resumption| resumption.slots.clone()).unwrap_or_default();
        let mut transaction = TransactionState::new(name, *service, &caller, argument, &mut slots);
        transaction.depth = depth;
        transaction.key = resumption.map_or(transaction.key, |resumption| resumption.key);
        let admission_cost = match task {
            Some(Task::Request(request)) => {
                let hook = (request.operation.get_method()?, self.block.registry.limits.max_query_fuel);
                Some(self.admit_request(hook, (rows, log), &transaction)?)
            }
            _ => None,
        };
        let code = (module_id, entry, self.block.registry.limits.max_transaction_fuel);
        let result = self.run_guest(code, (rows, log), &mut transaction)?;

        let mut fuel = TASK_FUEL + argument.len() as u64 * DATA_BYTE_FUEL;
        fuel += match &result.end {
            End::Replied { value, .. } => value.len() as u64 * OUTCOME_BYTE_FUEL,
            End::Suspended { .. } | End::TailCall { .. } => SUSPENSION_FUEL,
            End::Failed { .. } => 0,
        };
        self.fuel.charge_fuel(fuel);
        let cost = RunCost { fuel, read_count: 0 } + result.cost + admission_cost.unwrap_or_default();
        let effects = &mut transaction.effects;
        let counters = effects.has_read_record.get().then(|| VisibleCounters::new(service));
        if is_commit_expected(&result.end, resumption.is_some()) {
            service.events.next_index += effects.events.values.len() as u64;
            service.timer_count = effects.count_timers(service);
        } else {
            effects.storage.write_range.end = effects.storage.write_range.start;
            log.truncate_writes(effects.storage.write_range.start);
        }
        let storage = effects.storage.clone();
        let has_other_effects = !effects.has_only_storage_effects() || *transaction.slots != Slots::default();
        let other_effects =
            has_other_effects.then(|| Box::new((std::mem::take(effects), std::mem::take(transaction.slots))));
        let entry_point = if let Entry::Method(method) = entry {
            EntryPoint::Method(method)
        } else {
            let Input::Resume(resumption) = input else { unreachable!("any other input runs a method") };
            EntryPoint::Resume(resumption)
        };
        let speculation =
            Speculation { lane_id, module_id, entry_point, admission_cost, counters, result, storage, other_effects };
        Some((speculation, cost))
    }
}
