//! Overlaps the disk reads of a block. It changes no result.
//!
//! Only a guest knows which keys it reads, and transactions run one at a time. So while many reads wait for the disk,
//! a block first *probes* its new tasks and its queries: it runs each without effects, up to the first value that is
//! not in memory, and starts that read. Once all these reads are complete, the next round repeats the stopped probes.

use ssc_runtime::{Entry, Handle, HandleResult, Host, HostError, OutgoingCall};
use ssc_store::StateTree;
use ssc_types::{
    Action, Bytes, Caller, Direction, FailureReason, MethodCall, MethodName, Refusal, Request, ScanVisitor,
    ServiceName, Timestamp,
};

use crate::ExecutionError;
use crate::context::BlockContext;
use crate::delegation::build_caller;
use crate::row_cache::{KeyRange, KeySpace, RowCache};
use crate::storage::StorageBuffer;
use crate::task::Task;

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

impl BlockContext<'_> {
    /// Loads what the new tasks and `reads` will need from the disk, if recent blocks have waited for it.
    pub fn prefetch_state<'a>(&mut self, reads: impl Iterator<Item = &'a Request>) {
        let disk_read_count = self.tree.get_recent_disk_read_count();
        if disk_read_count < MIN_DISK_READ_COUNT {
            return;
        }
        let tasks = self.state.scheduler.iter_new_tasks().filter_map(|(service, task)| Probe::from_task(service, task));
        let mut probes = Vec::from_iter(tasks.chain(reads.filter_map(Probe::from_read)).take(MAX_PROBE_COUNT));
        if probes.len() as u64 > disk_read_count * MAX_PROBES_PER_DISK_READ {
            return;
        }
        let mut remaining_fuel = self.limits.max_block_fuel;
        for _ in 0..MAX_ROUND_COUNT {
            self.tree.begin_prefetch();
            let mut next_probes = Vec::new();
            for probe in probes {
                // The transaction itself reports an error that is not a started read.
                if remaining_fuel > 0 && !self.run_probe(&probe, &mut remaining_fuel, &mut next_probes).unwrap_or(false)
                {
                    next_probes.push(probe);
                }
            }
            self.tree.finish_prefetch();
            next_probes.retain(|probe| self.registry.route_service(&probe.call.service) == self.group);
            probes = next_probes;
        }
    }

    /// Appends the calls of `probe` to `calls` and returns `true`, or returns `false` if it stopped at a read.
    fn run_probe(
        &mut self,
        probe: &Probe,
        remaining_fuel: &mut u64,
        calls: &mut Vec<Probe>,
    ) -> Result<bool, ExecutionError> {
        let Self { tree, state, modules, time, .. } = self;
        let service = state.services.find_service(*tree, &probe.call.service)?;
        let Some(service) = service.filter(|service| state.counters.resident_modules.is_resident(service.module_id))
        else {
            return Ok(true);
        };
        let (runtime, module) = modules.load_module(*tree, service.module_id)?;
        let Some(method) = module.find_method(probe.call.method.as_str()) else { return Ok(true) };
        let storage = StorageBuffer::new(KeySpace::without_loads(service.id), Default::default());
        let (rows, old_call_count) = (&mut state.rows, calls.len());
        let mut host = ProbeHost { probe, time: *time, tree, rows, storage, calls, is_stopped: false };
        let fuel_used = runtime.run(module, Entry::Method(method), MAX_PROBE_FUEL, &mut host)?.fuel_used;
        *remaining_fuel = remaining_fuel.saturating_sub(fuel_used);
        let is_stopped = host.is_stopped;
        if is_stopped {
            calls.truncate(old_call_count);
        }
        Ok(!is_stopped)
    }
}

/// Accepts every call and wait, and discards all effects.
struct ProbeHost<'a> {
    probe: &'a Probe,
    time: Timestamp,
    tree: &'a StateTree,
    rows: &'a mut RowCache,
    storage: StorageBuffer,
    calls: &'a mut Vec<Probe>,
    is_stopped: bool,
}

impl ProbeHost<'_> {
    /// Returns a trap, because the runtime discards its instance after a state error.
    fn stop_probe(&mut self) -> HostError {
        self.is_stopped = true;
        HostError::Trap(FailureReason::Aborted, String::new())
    }

    /// A write reads the old value only for its size, so the probe continues without it.
    fn set_value(&mut self, key: &[u8], value: Option<Bytes>) -> Result<(), HostError> {
        let _ = self.storage.set_value(self.tree, self.rows, key, value);
        Ok(())
    }
}

/// No handle of a probe becomes ready, so all can be the same.
const PROBE_HANDLE: Handle = 1;

impl Host for ProbeHost<'_> {
    fn get_argument(&self) -> &[u8] {
        &self.probe.call.argument
    }

    fn get_caller(&self) -> &Caller {
        &self.probe.caller
    }

    fn get_service_name(&self) -> &ServiceName {
        &self.probe.call.service
    }

    fn get_time(&self) -> Timestamp {
        self.time
    }

    fn get_value(&mut self, key: &[u8]) -> Result<Option<Bytes>, HostError> {
        self.storage.get_value(self.tree, self.rows, key).map_err(|_| self.stop_probe())
    }

    fn put_value(&mut self, key: &[u8], value: &[u8]) -> Result<usize, HostError> {
        self.set_value(key, Some(Bytes::copy_from_slice(value))).map(|()| 0)
    }

    fn delete_value(&mut self, key: &[u8]) -> Result<usize, HostError> {
        self.set_value(key, None).map(|()| 0)
    }

    fn scan_values(
        &mut self,
        start: &[u8],
        end: Option<&[u8]>,
        direction: Direction,
        visit: &mut ScanVisitor,
    ) -> Result<(), HostError> {
        let range = KeyRange { start, end, direction };
        self.storage.scan_values(self.tree, self.rows, range, visit).map_err(|_| self.stop_probe())
    }

    fn start_call(&mut self, call: OutgoingCall<'_>) -> Result<Result<Handle, Refusal>, HostError> {
        let OutgoingCall { service, method, argument, .. } = call;
        if argument.len() <= MAX_CALL_ARGUMENT_BYTES && self.calls.len() < MAX_PROBE_COUNT {
            let call = MethodCall { service, method, argument: Bytes::copy_from_slice(argument) };
            self.calls.push(Probe { caller: Caller::Service(self.probe.call.service.clone()), call });
        }
        Ok(Ok(PROBE_HANDLE))
    }

    fn get_one_way_failure_count(&self) -> u64 {
        0
    }

    fn get_credit(&mut self, _: &ServiceName) -> Result<u32, HostError> {
        Ok(1)
    }

    fn wait_for_credit(&mut self, _: ServiceName, _: u32, _: u64) -> Result<Result<Handle, Refusal>, HostError> {
        Ok(Ok(PROBE_HANDLE))
    }

    fn start_sleep(&mut self, _: u64) -> Result<Result<Handle, Refusal>, HostError> {
        Ok(Ok(PROBE_HANDLE))
    }

    fn cancel_timer(&mut self, _: &[u8]) -> Result<bool, HostError> {
        Ok(false)
    }

    fn set_timer(&mut self, _: &[u8], _: MethodName, _: &[u8], _: u64) -> Result<Result<(), Refusal>, HostError> {
        Ok(Ok(()))
    }

    fn take_result(&mut self, _: Handle) -> Result<Option<HandleResult>, HostError> {
        Ok(None)
    }

    fn drop_handle(&mut self, _: Handle) -> Result<(), HostError> {
        Ok(())
    }

    fn emit_event(&mut self, _: &[u8]) -> u64 {
        0
    }

    fn has_been_subscribed(&self) -> bool {
        false
    }

    fn revoke_subscriptions(&mut self) {}

    fn write_log(&mut self, _: &str) {}
}
