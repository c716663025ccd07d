//! The tasks of timers that wait for disk space. Such a timer keeps its record and its key, and counts as queued, so nothing that
//! removes it looks for its task here.
//!
//! **Invariant:** while the files have no space, all waiting timers together write three records per [`RETRY_DELAY_MS`].
//!
//! **Invariant:** the group has one [`Timer::Retry`] and one [`RetryRange`] exactly while a task waits.
//!
//! A task can outlast its service and a scrub. So only [`Table::WaitingTimerService`] has the name, and is erased with the service.

use ssc_types::{ServiceName, StateError, StateRead, StateWrite};

use crate::block::context::BlockContext;
use crate::block::disk_space::DiskLevel;
use crate::resources::cost::{DATA_BYTE_FUEL, RESCHEDULE_FUEL};
use crate::scheduler::task::Task;
use crate::scheduler::waits::{Timer, TimerKey};
use crate::state::keys::{Table, decode_record, read_key_number, read_record, scan_records};

/// The delay between the checks for space, and between the attempts of one timer.
const RETRY_DELAY_MS: u64 = 60_000;

/// The ID of a service, and the key of its timer.
pub type WaitingTimer = (u64, TimerKey);
/// A sequence that is not after the first waiting task, and the end of the tasks that are being queued again.
pub type RetryRange = (u64, u64);

impl BlockContext<'_> {
    /// Lets the task of the timer `key`, whose `bytes` have been read, wait for disk space.
    #[cold]
    pub fn postpone_timer(&mut self, name: &ServiceName, timer: WaitingTimer, bytes: u64) -> Result<(), StateError> {
        self.charge_fuel(RESCHEDULE_FUEL + bytes * DATA_BYTE_FUEL);
        let (range_key, sequence) = (Table::WaitingTimer.build_key(&[]), self.state.counters.allocate_sequence());
        self.tree.put_record(&Table::WaitingTimer.build_key(&[sequence]), &timer, true);
        self.tree.put_record(&Table::WaitingTimerService.build_key(&[timer.0]), name, false);
        if read_record::<RetryRange>(self.tree, &range_key)?.is_none() {
            self.tree.put_record(&range_key, &(sequence, sequence), false);
            self.insert_retry(RETRY_DELAY_MS);
        }
        Ok(())
    }

    /// Handles the due [`Timer::Retry`]: queues up to `max_count` waiting tasks. Without space, it stops at the first whose timer exists.
    #[cold]
    pub fn retry_waiting_timers(&mut self, max_count: usize) -> Result<(), StateError> {
        self.state.counters.timer_count -= 1;
        let has_space = self.has_disk_space(DiskLevel::Files, 0);
        let range_key = Table::WaitingTimer.build_key(&[]);
        let (first, end): RetryRange = read_record(self.tree, &range_key)?.unwrap_or_default();
        // A timer that the disks refuse again gets a sequence after the range.
        let end = if first < end { end } else { self.state.counters.allocate_sequence() };
        let (mut timers, mut next) = (Vec::<(u64, WaitingTimer)>::new(), None);
        let start_key = Table::WaitingTimer.build_key(&[first]);
        scan_records(self.tree, &start_key, &Table::WaitingTimer.get_end_key(), |key, value| {
            let (sequence, timer): (_, WaitingTimer) = (read_key_number(key, 0), decode_record(key, value)?);
            if sequence < end
                && timers.len() < max_count
                && (has_space || self.tree.get(&timer.1.build_method_key(timer.0))?.is_none())
            {
                timers.push((sequence, timer));
            } else {
                next = Some(sequence);
            }
            Ok(next.is_none())
        })?;
        let is_truncated = timers.len() == max_count;
        for (sequence, (service_id, key)) in timers {
            self.tree.delete(&Table::WaitingTimer.build_key(&[sequence]));
            if let Some(name) = read_record(self.tree, &Table::WaitingTimerService.build_key(&[service_id]))? {
                self.state.scheduler.push_task(&name, Task::Timer(service_id, key));
            }
        }
        match next {
            Some(next) => {
                self.tree.put_record(&range_key, &(next, if is_truncated { end } else { next }), false);
                self.insert_retry(if is_truncated && next < end { 1 } else { RETRY_DELAY_MS });
            }
            None => self.tree.delete(&range_key),
        }
        Ok(())
    }

    /// Deletes the name of a deleted service. Its waiting tasks are then dropped at their retry.
    pub fn erase_waiting_timer_service(&mut self, service_id: u64) -> Result<(), StateError> {
        let key = Table::WaitingTimerService.build_key(&[service_id]);
        if self.tree.get(&key)?.is_some() {
            self.tree.delete(&key);
        }
        Ok(())
    }

    fn insert_retry(&mut self, delay_ms: u64) {
        let due_time = self.state.clock.timer_time.add_ms(delay_ms);
        let sequence = self.state.counters.allocate_sequence();
        self.insert_timer(TimerKey { due_time, sequence }, &Timer::Retry);
    }
}
