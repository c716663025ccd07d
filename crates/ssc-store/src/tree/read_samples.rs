//! Measures what an uncached read waits now, independently of the rows that blocks read. It affects no summary.

use std::time::Duration;

use super::StateTree;
use super::job::Task;
use crate::checkpoint::Manifest;
use crate::file_system::Directory;
use crate::job_scope::JobToken;
use crate::table::{TableReader, get_thread_disk_wait, hash_key};

/// A request for [`StateTree::request_read_sample`].
#[derive(Clone, Copy)]
pub struct ReadSampleRequest {
    /// The number of entries to read.
    pub entry_count: usize,
    /// The sample ends once its reads have waited this long together.
    pub max_total_wait: Duration,
}

#[derive(Default)]
pub(super) struct ReadSampler {
    request: Option<ReadSampleRequest>,
    is_job_in_flight: bool,
    mean_wait: Option<Duration>,
}

impl ReadSampler {
    pub fn poll_task(&mut self, seed: u64) -> Option<Task> {
        let request = self.request.take()?;
        self.is_job_in_flight = true;
        Some(Task::SampleReads { request, seed })
    }

    pub fn handle_output(&mut self, mean_wait: Option<Duration>) {
        (self.is_job_in_flight, self.mean_wait) = (false, mean_wait);
    }
}

impl StateTree {
    /// Schedules a job that reads entries at pseudorandom offsets of the tables, unless one is in flight.
    pub fn request_read_sample(&mut self, request: ReadSampleRequest) {
        self.read_sampler.request = Some(request).filter(|_| !self.read_sampler.is_job_in_flight);
    }

    /// Returns the mean wait per entry of the last such job once, unless it has failed.
    pub fn take_read_sample(&mut self) -> Option<Duration> {
        self.read_sampler.mean_wait.take()
    }
}

/// Returns `None` after a cancellation, and after a read error, which the lookup that needs that block reports.
pub(super) fn sample_reads(
    directory: &Directory,
    manifest: &Manifest,
    (request, seed): (ReadSampleRequest, u64),
    token: &JobToken,
) -> Option<Duration> {
    let (reader, start_wait) = (TableReader::new(directory.clone(), 0, 1), get_thread_disk_wait());
    let total_bytes = manifest.iter_tables().map(|table| table.get_length()).sum();
    for index in 0..request.entry_count as u64 {
        let position = hash_key([seed, index].map(u64::to_le_bytes).as_flattened());
        let Some(mut offset) = position.checked_rem(total_bytes) else { break };
        let table = manifest
            .iter_tables()
            .find(|table| offset.checked_sub(table.get_length()).map(|remainder| offset = remainder).is_none())?;
        reader.open_table(table).read_entry_at(offset).ok()?;
        if token.is_cancelled() {
            return None;
        }
        let total_wait = get_thread_disk_wait() - start_wait;
        if total_wait >= request.max_total_wait {
            return Some(total_wait / (index as u32 + 1));
        }
    }
    (get_thread_disk_wait() - start_wait).checked_div(request.entry_count as u32)
}
