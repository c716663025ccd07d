//! The threads that follow the schedule.
//!
//! Each thread takes the operations that are due, whatever the state of earlier ones, and polls them itself until they
//! end. An operation thus changes threads only inside the client, and its memory is freed where it was allocated.
//!
//! A sleeping thread wakes up late if the hypervisor withholds its core. *Backup* threads on further cores therefore take the
//! operations that are overdue. They otherwise hold none, so no result wakes them.

use std::sync::{Arc, Mutex};
use std::task::{Context, Wake, Waker};
use std::time::{Duration, Instant};

use super::generator::{Generator, Sender};
use crate::schedule::{PlannedOperation, Schedule};

/// The schedule pauses at this many outstanding operations, which shows as send lag.
const MAX_OUTSTANDING_COUNT: usize = 4_000_000;
/// Operations share one wake-up if they are due within this time per operation per second: 0.1 ms at 10,000 per second.
const PACING_INTERVAL_PER_RATE: Duration = Duration::from_nanos(10);
const MAX_PACING_INTERVAL: Duration = Duration::from_micros(500);
/// A thread takes operations that are due together up to this total cost, which takes about 0.6 ms to sign.
const MAX_TURN_BYTES: u32 = 128 << 10;
/// The payload size that costs as much as the rest of an operation.
const OPERATION_COST_BYTES: u32 = 2048;
/// A thread looks at the schedule again after this many operations have ended. With more than a turn can start, the
/// replies of a large block would delay the schedule. With fewer, a saturated generator would show no send lag.
const MAX_TURN_COMPLETION_COUNT: u64 = (MAX_TURN_BYTES / OPERATION_COST_BYTES) as u64;
const MAX_BACKUP_THREAD_COUNT: usize = 4;
/// How often a backup thread looks at the schedule, and by how much an operation must then be overdue.
const BACKUP_DELAY: Duration = Duration::from_millis(2);
const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_millis(20);

struct Cursor {
    schedule: Schedule,
    next_operation: Option<PlannedOperation>,
    /// The latest time at which a thread is going to wake up.
    last_wake_time: Duration,
}

impl Cursor {
    /// Returns whether the turn is full, so that further operations may be due.
    fn take_due_operations(&mut self, now: Duration, operations: &mut Vec<PlannedOperation>) -> bool {
        let (now_us, mut turn_bytes) = (now.as_micros() as u64, 0);
        while let Some(planned) =
            self.next_operation.take_if(|planned| planned.intended_us < now_us && turn_bytes < MAX_TURN_BYTES)
        {
            turn_bytes += OPERATION_COST_BYTES + planned.payload_bytes;
            operations.push(planned);
            self.next_operation = self.schedule.next();
        }
        turn_bytes >= MAX_TURN_BYTES
    }

    /// Returns when the calling thread wakes up. The threads take turns, one pacing interval apart.
    fn reserve_wake_time(&mut self, now: Duration) -> Duration {
        let interval = (PACING_INTERVAL_PER_RATE * self.schedule.get_rate() as u32).min(MAX_PACING_INTERVAL);
        let due_us = self.next_operation.as_ref().map_or(0, |planned| planned.intended_us + 1);
        self.last_wake_time = (self.last_wake_time.max(now) + interval).max(Duration::from_micros(due_us));
        self.last_wake_time
    }
}

struct ThreadWaker(std::thread::Thread);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

/// Starts each operation of `schedule` at its time after `start`, on `thread_count` threads, until `should_stop`. It blocks
/// until all have ended, until none has ended for `drain_timeout` after the schedule, or until `is_cancelled`.
pub fn follow_schedule(
    generator: &Generator,
    mut schedule: Schedule,
    start: Instant,
    thread_count: usize,
    drain_timeout: Duration,
    should_stop: impl Fn() -> bool + Sync,
    is_cancelled: impl Fn() -> bool + Sync,
) {
    let cursor = Mutex::new(Cursor { next_operation: schedule.next(), schedule, last_wake_time: Duration::ZERO });
    let lock_cursor = || cursor.lock().expect("no holder panics");
    let run_thread = |is_backup: bool| {
        let _cache = ssc_allocator::ThreadCache::enable();
        let waker = Waker::from(Arc::new(ThreadWaker(std::thread::current())));
        let (mut sender, mut context) = (Sender::new(generator), Context::from_waker(&waker));
        let (mut due_operations, mut wake_time) = (Vec::new(), Duration::ZERO);
        while !is_cancelled() && !should_stop() {
            let is_turn_full = match &mut *lock_cursor() {
                Cursor { next_operation: None, .. } => break,
                _ if sender.get_outstanding_count() * thread_count >= MAX_OUTSTANDING_COUNT => false,
                Cursor { next_operation: Some(planned), .. }
                    if is_backup && start.elapsed() < Duration::from_micros(planned.intended_us) + BACKUP_DELAY =>
                {
                    false
                }
                cursor => cursor.take_due_operations(start.elapsed(), &mut due_operations),
            };
            sender.start_operations(due_operations.drain(..));
            let has_more_completions = sender.poll_operations(&mut context, MAX_TURN_COMPLETION_COUNT);
            // The operations that became due during a turn wait for the next, because small turns cost more.
            if !is_turn_full && !has_more_completions {
                let now = start.elapsed();
                if now >= wake_time {
                    wake_time = if is_backup { now + BACKUP_DELAY } else { lock_cursor().reserve_wake_time(now) };
                }
                park_thread(&sender, now, wake_time);
            }
        }
        let (mut ended_count, mut deadline) = (0, start.elapsed() + drain_timeout);
        while sender.get_outstanding_count() > 0 && start.elapsed() < deadline && !is_cancelled() {
            if !sender.poll_operations(&mut context, MAX_TURN_COMPLETION_COUNT) {
                park_thread(&sender, start.elapsed(), deadline);
            }
            if std::mem::replace(&mut ended_count, generator.get_counts().ended_count) < ended_count {
                deadline = start.elapsed() + drain_timeout;
            }
        }
    };
    std::thread::sleep(start.saturating_duration_since(Instant::now() + CANCELLATION_POLL_INTERVAL));
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let backup_count = core_count.saturating_sub(thread_count).min(MAX_BACKUP_THREAD_COUNT);
    std::thread::scope(|scope| {
        for index in 0..thread_count + backup_count {
            scope.spawn(move || run_thread(index >= thread_count));
        }
    });
}

/// Sleeps until `wake_time` at the latest, or until `sender` has a result or a request to resend.
fn park_thread(sender: &Sender<'_>, now: Duration, wake_time: Duration) {
    let wake_time = sender.get_resend_time().map_or(wake_time, |time| time.min(wake_time));
    std::thread::park_timeout(wake_time.saturating_sub(now).min(CANCELLATION_POLL_INTERVAL));
}
