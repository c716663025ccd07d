//! The counters from which a command shows its progress.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// The sizes of the files of one command. A clone shares them.
#[derive(Clone, Debug, Default)]
pub struct Progress {
    total_bytes: Arc<AtomicU64>,
    finished_bytes: Arc<AtomicU64>,
    copied_bytes: Arc<AtomicU64>,
}

impl Progress {
    /// Returns the size of the finished files, and of all that are known so far.
    pub fn get_finished_and_total_bytes(&self) -> (u64, u64) {
        let finished_bytes = self.finished_bytes.load(Ordering::Relaxed);
        (finished_bytes, self.total_bytes.load(Ordering::Relaxed).max(finished_bytes))
    }

    /// Returns the size of the files that the destination did not have.
    pub fn get_copied_bytes(&self) -> u64 {
        self.copied_bytes.load(Ordering::Relaxed)
    }

    /// Adds files to the total.
    pub fn add_total_bytes(&self, bytes: u64) {
        self.total_bytes.fetch_add(bytes, Ordering::Relaxed);
    }

    pub(crate) fn finish_file(&self, bytes: u64, is_copied: bool) {
        self.finished_bytes.fetch_add(bytes, Ordering::Relaxed);
        self.copied_bytes.fetch_add(if is_copied { bytes } else { 0 }, Ordering::Relaxed);
    }

    pub(crate) fn begin_attempt(&self) {
        self.total_bytes.store(0, Ordering::Relaxed);
        self.finished_bytes.store(0, Ordering::Relaxed);
    }
}
