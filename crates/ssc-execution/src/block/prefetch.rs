//! Overlaps the disk reads of a block. It changes no result.
//!
//! Only a guest knows which keys it reads, and transactions run one at a time. So while many reads wait for the disk,
//! a block first *probes* its new tasks and its queries: it runs each without effects, up to the first value that is
//! not in memory, and starts that read. Once all these reads are complete, the next round repeats the stopped probes.

use ssc_runtime::Entry;
use ssc_types::{Action, Caller, MethodCall, Request, ServiceName};

use crate::ExecutionError;
use crate::block::context::BlockContext;
use crate::calls::invocation::Slots;
use crate::guest::host::{BlockView, NewCall, TransactionHost, TransactionState, TreeAccess};
use crate::requests::delegation::build_caller;
use crate::scheduler::task::Task;

/// Blocks are probed from this [`StateTree::get_recent_disk_read_count`] on, and with at most this many probes per
/// such read. A probe takes about a tenth of the time of a read from a fast disk.
const MIN_DISK_READ_COUNT: u64 = 16;
const MAX_PROBES_PER_DISK_READ: u64 = 8;
/// The longest chain of dependent reads that is prefetched.
const MAX_ROUND_COUNT: usize = 4;
const MAX_PROBE_COUNT: usize = 8192;
const MAX_PROBE_FUEL: u64 = 1 << 20;
/// A probe ignores its calls with longer arguments.
const MAX_CALL_ARGUMENT_BYTES: usize = 2 << 10;

/// The first transaction of an invocation that the block is likely to run.
struct Probe {
    caller: Caller,
    call: MethodCall,
}

impl Probe {
    fn from_task(service: &ServiceName, task: &Task) -> Option<Self> {
        let (caller, method, argument) = match task {
            Task::Call(call) => (Caller::Service(call.caller.clone()), &call.payload.method, &call.payload.argument),
            Task::Request(request) if let Some(method) = request.operation.get_method() => {
                (request.caller.clone(), method, &request.argument)
            }
            _ => return None,
        };
        Some(Self {
            caller,
            call: MethodCall { service: service.clone(), method: method.clone(), argument: argument.clone() },
        })
    }

    fn from_read(request: &Request) -> Option<Self> {
        let Action::Query(call) = &request.action else { return None };
        Some(Self { caller: build_caller(request), call: call.clone() })
    }
}

/// Loads what the new tasks and `reads` will need from the disk, if recent blocks have waited for it.
pub fn prefetch_state<'a>(context: &mut BlockContext, reads: impl Iterator<Item = &'a Request>) {
    let disk_read_count = context.tree.get_recent_disk_read_count();
    if disk_read_count < MIN_DISK_READ_COUNT {
        return;
    }
    let tasks = context.state.scheduler.iter_new_tasks().filter_map(|(service, task)| Probe::from_task(service, task));
    let mut probes = Vec::from_iter(tasks.chain(reads.filter_map(Probe::from_read)).take(MAX_PROBE_COUNT));
    if probes.len() as u64 > disk_read_count * MAX_PROBES_PER_DISK_READ {
        return;
    }
    let mut remaining_fuel = context.limits.max_block_fuel;
    for _ in 0..MAX_ROUND_COUNT {
        context.tree.begin_prefetch();
        let mut next_probes = Vec::new();
        for probe in probes {
            // The transaction itself reports an error that is not a started read.
            if remaining_fuel > 0 && !run_probe(context, &probe, &mut remaining_fuel, &mut next_probes).unwrap_or(false)
            {
                next_probes.push(probe);
            }
        }
        context.tree.finish_prefetch();
        next_probes.retain(|probe| context.state.moves.routes.route_service(&probe.call.service) == context.group);
        probes = next_probes;
    }
}

/// Appends the calls of `probe` to `calls` and returns `true`, or returns `false` if it stopped at a read.
fn run_probe(
    context: &mut BlockContext,
    probe: &Probe,
    remaining_fuel: &mut u64,
    calls: &mut Vec<Probe>,
) -> Result<bool, ExecutionError> {
    let BlockContext { registry, tree, state, modules, time, .. } = context;
    let service = state.services.find_service(*tree, &probe.call.service)?;
    let Some(service) = service.filter(|service| state.counters.resident_modules.is_resident(service.module_id)) else {
        return Ok(true);
    };
    let (runtime, module) = modules.load_module(*tree, service.module_id)?;
    let Some(method) = module.find_method(probe.call.method.as_str()) else { return Ok(true) };
    let block = BlockView {
        registry,
        routes: &state.moves.routes,
        time: *time,
        timer_time: state.clock.timer_time,
        tree: TreeAccess(Some(tree)),
    };
    let (MethodCall { service: name, argument, .. }, mut slots) = (&probe.call, Slots::default());
    let transaction = &mut TransactionState::new(name, service, &probe.caller, argument, &mut slots);
    let result = state.service_states.probe_storage(&block.tree, &service, |storage| {
        let mut host = TransactionHost { block, storage, ledgers: None, transaction };
        host.run_entry((runtime, module), Entry::Method(method), MAX_PROBE_FUEL)
    });
    *remaining_fuel = remaining_fuel.saturating_sub(result?.fuel_used);
    if transaction.effects.has_failed_read {
        return Ok(false);
    }
    for NewCall { service, payload, .. } in transaction.effects.calls.drain(..) {
        if payload.argument.len() <= MAX_CALL_ARGUMENT_BYTES && calls.len() < MAX_PROBE_COUNT {
            let call = MethodCall { service, method: payload.method, argument: payload.argument };
            calls.push(Probe { caller: Caller::Service(name.clone()), call });
        }
    }
    Ok(true)
}
