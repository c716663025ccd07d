//! The registry records that the I/O threads of a client, and of its siblings, have learned.
//!
//! **Invariant:** a thread has all records that the history had when its latest command was queued. An idle thread has no
//! connection that brings them, and all members that it knows may have been replaced.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError};

use ssc_crypto::RegistryHistory;

#[derive(Clone)]
pub(crate) struct SharedHistory {
    history: Arc<Mutex<RegistryHistory>>,
    change_count: Arc<AtomicU64>,
}

impl SharedHistory {
    pub(crate) fn new(history: RegistryHistory) -> Self {
        Self { history: Arc::new(Mutex::new(history)), change_count: Arc::default() }
    }

    pub(crate) fn get_history(&self) -> RegistryHistory {
        self.history.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub(crate) fn get_registry(&self) -> Arc<ssc_types::Registry> {
        self.history.lock().unwrap_or_else(PoisonError::into_inner).get_registry().clone()
    }

    /// Returns how many merges have added a record. It takes no lock.
    pub(crate) fn get_change_count(&self) -> u64 {
        self.change_count.load(Ordering::Acquire)
    }

    pub(crate) fn merge_history(&self, other: &RegistryHistory) {
        // The count changes under the lock, so that no caller sees a record before it.
        let mut history = self.history.lock().unwrap_or_else(PoisonError::into_inner);
        if history.merge(other) {
            self.change_count.fetch_add(1, Ordering::Release);
        }
    }
}
