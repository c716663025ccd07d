//! Loads into the caches what a wave of a disk-bound replica would otherwise read one at a time. It changes no result.
//!
//! The tasks of one service run in order, so their reads cannot overlap. If most of them wait for the disk, workers first
//! *probe* the queued ones: each runs on the state before the wave, and its effects are discarded.

use std::collections::hash_map::Entry;
use std::sync::atomic::{AtomicUsize, Ordering};

use foldhash::HashMap;
use parking_lot::Mutex;
use ssc_store::count_disk_waits;
use ssc_types::{ServiceName, StateRead};

use super::prediction::predict_turn;
use super::tasks::MAX_PREDICTED_BYTES;
use super::{Speculator, share_tree};
use crate::block::context::BlockContext;
use crate::block::group_state::GroupState;
use crate::resources::cost::HEAVY_BUDGET_DIVISOR;
use crate::resources::disk_meter::CONCURRENT_READ_COUNT;
use crate::scheduler::task::Task;
use crate::scheduler::{LentTasks, QueueIndex};
use crate::state::keys::{Key, Table};
use crate::state::row_cache::RowCache;
use crate::state::services::Service;
use crate::state::write_log::WriteLog;

/// A service is *cold* if its tasks wait for the disk at least once per this many.
const MAX_TASKS_PER_WAIT: usize = 2;
/// Probing fewer tasks of a service saves less than one read.
const MIN_PROBED_TASK_COUNT: usize = 4;
/// Probes reach this many tasks ahead, and continue once fewer than [`CONCURRENT_READ_COUNT`] of those remain.
const MAX_PROBED_TASK_COUNT: usize = 256;
const MAX_COLD_SERVICE_COUNT: usize = 4096;
/// A block runs about this many short tasks.
const MAX_LOADED_RECORD_COUNT: usize = 4096;

/// For the ID of each cold service, the number of its queued tasks that have been probed.
#[derive(Default)]
pub(super) struct Lookahead(HashMap<u64, usize>);

impl Lookahead {
    pub fn observe_turn(&mut self, service_id: u64, task_count: usize, wait_count: usize) {
        if self.0.len() > MAX_COLD_SERVICE_COUNT {
            self.0.clear();
        }
        let is_cold = wait_count * MAX_TASKS_PER_WAIT >= task_count;
        match self.0.entry(service_id) {
            Entry::Occupied(mut entry) if *entry.get() > 0 => *entry.get_mut() = entry.get().saturating_sub(task_count),
            Entry::Occupied(entry) if !is_cold => _ = entry.remove(),
            Entry::Vacant(entry) if is_cold && wait_count > 0 => _ = entry.insert(0),
            _ => {}
        }
    }
}

struct ProbedService {
    queue: QueueIndex,
    name: ServiceName,
    record: Service,
    tasks: LentTasks,
    rows: Mutex<RowCache>,
    probe_count: AtomicUsize,
    wait_count: AtomicUsize,
}

impl Speculator {
    /// Reads `keys` concurrently. The serial execution reports a read error.
    fn load_keys(&mut self, context: &BlockContext, keys: Vec<Key>) {
        if keys.len() > 1 {
            let tree = &*context.tree;
            self.last_use_time = Some(context.state.clock.timer_time);
            self.pool.run_blocking_jobs(vec![(); CONCURRENT_READ_COUNT], keys.iter(), |(), key| _ = tree.get(key));
        }
    }

    /// Loads the records of the services and timers of `wave`, if the replica is disk-bound.
    pub fn load_wave_records(&mut self, context: &BlockContext, wave: &[QueueIndex]) {
        if !self.is_disk_bound(context.tree) {
            return;
        }
        let (GroupState { scheduler, services, .. }, mut keys) = (&*context.state, Vec::new());
        for &queue in wave {
            let name = scheduler.get_service(queue);
            keys.extend((!services.is_cached(name)).then(|| Table::Service.build_name_key(name)));
            for (.., task) in scheduler.iter_turn_tasks(queue, |_| false).take(CONCURRENT_READ_COUNT) {
                if let Task::Timer(service_id, key) = task {
                    keys.push(key.build_method_key(*service_id));
                }
            }
            if keys.len() >= MAX_LOADED_RECORD_COUNT {
                break;
            }
        }
        self.load_keys(context, keys);
    }

    /// Probes the next tasks of the cold services among `queues`, of which the block can run `remaining_fuel`.
    pub(super) fn probe_tasks(&mut self, context: &mut BlockContext, queues: &[QueueIndex], remaining_fuel: u64) {
        let (mut services, mut probes, mut budget_bytes) = (Vec::new(), Vec::new(), MAX_PREDICTED_BYTES);
        let mut inputs = Vec::new();
        for &queue in queues {
            let GroupState { scheduler, services: records, .. } = &mut *context.state;
            inputs.clear();
            if let Ok(Some(record)) = records.find_service(context.tree, scheduler.get_service(queue))
                && let Some(&probed_count @ ..CONCURRENT_READ_COUNT) = self.lookahead.0.get(&record.id)
                && let Some((name, _)) =
                    predict_turn(context, queue, MAX_PROBED_TASK_COUNT, &mut budget_bytes, &mut inputs)
                && inputs.len() >= 2 * probed_count + MIN_PROBED_TASK_COUNT
            {
                probes.extend(inputs.drain(..).enumerate().skip(probed_count).map(|input| (services.len(), input)));
                let mut tasks = LentTasks::default();
                context.state.scheduler.lend_tasks(queue, &mut tasks);
                let rows = Mutex::new(context.state.service_states.rows.take_rows(record.id));
                services.push(ProbedService {
                    queue,
                    name,
                    record,
                    tasks,
                    rows,
                    probe_count: 0.into(),
                    wait_count: 0.into(),
                });
            }
        }
        if probes.is_empty() {
            return;
        }
        probes.sort_by_key(|(_, (task_index, _))| *task_index);
        let max_fuel = remaining_fuel.min(context.limits.max_block_fuel / HEAVY_BUDGET_DIVISOR);
        self.task_fuel += self.use_workers(context, CONCURRENT_READ_COUNT, max_fuel, |context, pool, workers| {
            pool.run_blocking_jobs(
                share_tree(workers, context.tree),
                probes.into_iter(),
                |worker, (index, (_, input))| {
                    let ProbedService { name, record, tasks, rows, probe_count, wait_count, .. } = &services[index];
                    if !worker.fuel.is_exhausted() {
                        let ((), count) = count_disk_waits(|| {
                            worker.borrow_rows(rows, |worker, rows| {
                                worker.run_transaction(
                                    (name, &mut { *record }),
                                    (rows, &mut WriteLog::default()),
                                    input,
                                    tasks,
                                );
                            })
                        });
                        probe_count.fetch_add(1, Ordering::Relaxed);
                        wait_count.fetch_add(count, Ordering::Relaxed);
                    }
                },
            );
        });
        for ProbedService { queue, name, record, mut tasks, rows, probe_count, wait_count } in services {
            context.state.scheduler.return_tasks(queue, &mut tasks);
            context.state.service_states.rows.return_rows(record.id, rows.into_inner());
            let (probe_count, wait_count) = (probe_count.into_inner(), wait_count.into_inner());
            context.output.warm_meter.observe_reads((&name, record.id), 0, wait_count);
            self.counts.probe_count += probe_count as u64;
            if wait_count * MAX_TASKS_PER_WAIT >= probe_count {
                *self.lookahead.0.entry(record.id).or_default() += probe_count;
            } else {
                self.lookahead.0.remove(&record.id);
            }
        }
    }
}
