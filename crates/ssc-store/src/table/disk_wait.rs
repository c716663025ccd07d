//! Tells the owner of a thread when that thread waits for the disk, so that it can run another one meanwhile.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::Duration;

/// Observes the reads of the state that may wait for the disk. Its methods must not read the state.
pub trait DiskWaitObserver {
    /// Precedes such a read.
    fn begin_wait(&self);

    /// Follows it, also after an error.
    fn end_wait(&self);
}

thread_local! {
    static OBSERVER: RefCell<Option<Arc<dyn DiskWaitObserver>>> = const { RefCell::new(None) };
    static WAIT_COUNT: Cell<usize> = const { Cell::new(0) };
    static TOTAL_WAIT: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Replaces the observer of the calling thread.
pub fn set_disk_wait_observer(observer: Arc<dyn DiskWaitObserver>) {
    OBSERVER.set(Some(observer));
}

/// Calls `work`, and returns its result and the number of reads of the calling thread that have waited for the disk.
pub fn count_disk_waits<T>(work: impl FnOnce() -> T) -> (T, usize) {
    let start_count = WAIT_COUNT.get();
    (work(), WAIT_COUNT.get() - start_count)
}

/// Returns whether the calling thread has an observer, and so expects its reads to need the disk.
#[inline]
pub(crate) fn expects_disk_waits() -> bool {
    OBSERVER.with_borrow(Option::is_some)
}

/// Returns how long the calling thread has waited for the disk since its start.
pub fn get_thread_disk_wait() -> Duration {
    TOTAL_WAIT.get()
}

pub(crate) fn record_disk_wait(duration: Duration) {
    TOTAL_WAIT.set(TOTAL_WAIT.get() + duration);
    WAIT_COUNT.set(WAIT_COUNT.get() + 1);
}

pub(super) fn observe_disk_wait<T>(read: impl FnOnce() -> T) -> T {
    OBSERVER.with_borrow(|observer| {
        observer.as_ref().inspect(|observer| observer.begin_wait());
        let result = read();
        observer.as_ref().inspect(|observer| observer.end_wait());
        result
    })
}
