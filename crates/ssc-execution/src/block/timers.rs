//! Commits and starts the timers that run a method.

use ssc_types::{Caller, ServiceName, StateError, StateRead, StateWrite};

use crate::ExecutionError;
use crate::block::context::BlockContext;
use crate::block::disk_space::{DiskLevel, SMALL_OVERWRITE_BYTES, SMALL_STEP_BYTES};
use crate::block::error_reports::ErrorKind;
use crate::lifecycle::save_preimages;
use crate::resources::cost::DATA_BYTE_FUEL;
use crate::scheduler::task::Origin;
use crate::scheduler::timers::{CancelledTimer, MethodTimer, TIMER_TASK_BYTES, TimerEffects, build_name_key};
use crate::scheduler::waits::{Timer, TimerKey};
use crate::state::keys::{Table, read_record};
use crate::state::services::Service;

impl BlockContext<'_> {
    pub fn commit_timers(&mut self, name: &ServiceName, service_id: u64, effects: TimerEffects) {
        if effects.is_empty() {
            return;
        }
        for (name_key, CancelledTimer { key, is_queued, .. }) in effects.cancelled {
            self.tree.delete(&name_key);
            self.tree.delete(&key.build_method_key(service_id));
            if !is_queued {
                self.tree.delete(&key.build_key());
            }
            self.state.counters.timer_count -= 1;
        }
        for (key, timer) in effects.continued.into_values() {
            self.tree.put(&key.build_method_key(service_id), timer.encode());
            if let Some((name_key, value)) = timer.build_name_record(service_id, key) {
                self.tree.put(&name_key, value);
            }
        }
        for (key, timer) in effects.unnamed.into_iter().chain(effects.named.into_values()) {
            self.tree.put_new(&key.build_method_key(service_id), timer.encode());
            if let Some((name_key, value)) = timer.build_name_record(service_id, key) {
                self.tree.put_new(&name_key, value);
            }
            self.insert_timer(key, &Timer::Method(name.clone(), service_id));
        }
    }

    /// Runs a due timer, unless it was cancelled while it was queued.
    pub fn start_timer(&mut self, name: &ServiceName, service_id: u64, key: TimerKey) -> Result<(), ExecutionError> {
        self.output.started_timer_sequence = key.sequence;
        let (timer_key, key) = (key, key.build_method_key(service_id));
        let Some(record) = self.tree.get(&key)? else { return Ok(self.add_cancelled_tasks(service_id, -1)?) };
        let timer = MethodTimer::decode(&key, &record)?;
        self.output.task_lineage = timer.lineage;
        self.output.is_started_timer_unchecked = timer.is_unchecked;
        let mut service = self.state.services.find_same_service(self.tree, name, service_id)?;
        let bytes = timer.measure_size();
        if let Some(service) = service.filter(|_| timer.schedule.is_some()) {
            // The record is rewritten before and after the run.
            if bytes > SMALL_OVERWRITE_BYTES && !self.has_disk_space(DiskLevel::Files, 2 * bytes) {
                return Ok(self.postpone_timer(name, (service_id, timer_key), bytes)?);
            }
            return self.start_timer_run(name, service, timer_key, timer);
        }
        if let Some(service) = service.as_mut().filter(|service| service.snapshot_id != 0) {
            save_preimages(self, service, std::iter::once(key.clone()))?;
        }
        if !timer.name.is_empty() {
            self.tree.delete(&build_name_key(service_id, &timer.name));
        }
        self.state.counters.storage_bytes -= bytes;
        self.state.counters.timer_count -= 1;
        let Some(service) = service else {
            self.tree.delete(&key);
            self.charge_fuel(bytes * DATA_BYTE_FUEL);
            let cause = format!("{}: its service was deleted", timer.method);
            self.report_errors(name, service_id, ErrorKind::FailedTimer, cause, 1);
            return Ok(());
        };
        let (timer_count, storage_bytes) = (service.timer_count - 1, service.storage_bytes - bytes);
        self.state.services.set_service(name, Some(Service { timer_count, storage_bytes, ..service }));
        self.output.started_timer_bytes = bytes;
        self.start_method(name, Origin::Timer, Caller::Service(name.clone()), 0, &timer.method, &timer.argument)?;
        self.output.started_timer_bytes = 0;
        // A transaction finds a stored timer only by its name, so the record can outlast it.
        if !std::mem::take(&mut self.output.is_started_timer_postponed) {
            self.tree.delete(&key);
            return Ok(());
        }
        if let Some((name_key, value)) = timer.build_name_record(service_id, timer_key) {
            self.tree.put(&name_key, value);
        }
        self.state.counters.storage_bytes += bytes;
        self.state.counters.timer_count += 1;
        self.state.services.set_service(name, Some(service));
        Ok(self.postpone_timer(name, (service_id, timer_key), bytes)?)
    }

    /// Deletes the records of a timer that has not started, and frees its part of the group's storage.
    pub fn delete_timer(&mut self, service_id: u64, key: TimerKey, timer: &MethodTimer) -> Result<(), StateError> {
        let name_key = timer.build_name_record(service_id, key).map(|(key, _)| key);
        let due_key = self.tree.get(&key.build_key())?.map(|_| key.build_key());
        [key.build_method_key(service_id)]
            .into_iter()
            .chain(name_key)
            .chain(due_key)
            .for_each(|key| self.tree.delete(&key));
        let counters = &mut self.state.counters;
        counters.storage_bytes -= timer.measure_size();
        counters.timer_count -= 1;
        counters.first_timer.take_if(|_| counters.timer_count == 0);
        Ok(())
    }

    /// Checks that the service may set the named timers of `effects`. A timer that is cancelled while it is queued leaves
    /// its task, which no quota counts, and a paused or slow service can accumulate any number of those.
    pub fn check_cancelled_tasks(
        &self,
        service_id: u64,
        effects: &TimerEffects,
    ) -> Result<Result<(), String>, StateError> {
        let task_count = if effects.named.is_empty() { 0 } else { self.count_cancelled_tasks(service_id)? };
        let bytes = task_count * TIMER_TASK_BYTES;
        if bytes <= SMALL_STEP_BYTES {
            return Ok(Ok(()));
        }
        let level =
            if bytes < self.state.disk.compute_allowance_bytes() { DiskLevel::Files } else { DiskLevel::Growth };
        let result = self.check_disk_space(level, bytes);
        Ok(result.map_err(|cause| {
            format!("the queue of the service still holds {task_count} cancelled timers, and {cause}")
        }))
    }

    fn count_cancelled_tasks(&self, service_id: u64) -> Result<u64, StateError> {
        Ok(read_record(self.tree, &Table::CancelledTimerCount.build_key(&[service_id]))?.unwrap_or(0))
    }

    /// The count lacks the tasks that protocol version 2 has cancelled, and those of a deleted service.
    pub fn add_cancelled_tasks(&mut self, service_id: u64, change: i64) -> Result<(), StateError> {
        if change == 0 {
            return Ok(());
        }
        let (key, count) =
            (Table::CancelledTimerCount.build_key(&[service_id]), self.count_cancelled_tasks(service_id)?);
        match count.saturating_add_signed(change) {
            0 if count == 0 => {}
            0 => self.tree.delete(&key),
            new_count => self.tree.put_record(&key, &new_count, false),
        }
        Ok(())
    }
}
