//! The threads that follow the schedule.
//!
//! Each thread takes the operations that are due, whatever the state of earlier ones, and polls them itself until they
//! end. An operation thus changes threads only inside the client, and its memory is freed where it was allocated.

use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use futures_util::stream::{FuturesUnordered, StreamExt};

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
/// A thread looks at the schedule again after this many operations have ended.
const MAX_TURN_COMPLETION_COUNT: usize = 256;
const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_millis(20);

struct Cursor {
    schedule: Schedule,
    next_operation: Option<PlannedOperation>,
    /// The latest time at which a thread is going to wake up.
    last_wake_time: Duration,
}

impl Cursor {
    fn take_due_operations(&mut self, now: Duration, operations: &mut Vec<PlannedOperation>) {
        let (now_us, mut turn_bytes) = (now.as_micros() as u64, 0);
        while let Some(planned) =
            self.next_operation.take_if(|planned| planned.intended_us < now_us && turn_bytes < MAX_TURN_BYTES)
        {
            turn_bytes += OPERATION_COST_BYTES + planned.payload_bytes;
            operations.push(planned);
            self.next_operation = self.schedule.next();
        }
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

/// Runs the future of `start_operation` for each operation of `schedule` at its time after `start`, on `thread_count`
/// threads. It blocks until the schedule ends or `is_cancelled`, and leaves the outstanding futures to the runtime.
pub fn follow_schedule<F: Future<Output = ()> + Send + 'static>(
    mut schedule: Schedule,
    start: Instant,
    thread_count: usize,
    start_operation: impl Fn(PlannedOperation) -> F + Sync,
    is_cancelled: impl Fn() -> bool + Sync,
) {
    let cursor = Mutex::new(Cursor { next_operation: schedule.next(), schedule, last_wake_time: Duration::ZERO });
    let lock_cursor = || cursor.lock().expect("no holder panics");
    let runtime = tokio::runtime::Handle::current();
    let run_thread = || {
        let _guards = (runtime.enter(), ssc_allocator::ThreadCache::enable());
        let waker = Waker::from(Arc::new(ThreadWaker(std::thread::current())));
        let (mut outstanding, mut due_operations, mut wake_time) =
            (FuturesUnordered::new(), Vec::new(), Duration::ZERO);
        while !is_cancelled() {
            match &mut *lock_cursor() {
                Cursor { next_operation: None, .. } => break,
                _ if outstanding.len() * thread_count >= MAX_OUTSTANDING_COUNT => {}
                cursor => cursor.take_due_operations(start.elapsed(), &mut due_operations),
            }
            let was_any_due = !due_operations.is_empty();
            outstanding.extend(due_operations.drain(..).map(&start_operation));
            let mut poll_completion = || outstanding.poll_next_unpin(&mut Context::from_waker(&waker));
            let has_more_completions =
                (0..MAX_TURN_COMPLETION_COUNT).all(|_| poll_completion() == Poll::Ready(Some(())));
            if !was_any_due && !has_more_completions {
                let now = start.elapsed();
                if now >= wake_time {
                    wake_time = lock_cursor().reserve_wake_time(now);
                }
                std::thread::park_timeout((wake_time - now).min(CANCELLATION_POLL_INTERVAL));
            }
        }
        runtime.spawn(outstanding.collect::<()>());
    };
    std::thread::sleep(start.saturating_duration_since(Instant::now() + CANCELLATION_POLL_INTERVAL));
    std::thread::scope(|scope| (0..thread_count).for_each(|_| _ = scope.spawn(run_thread)));
}
