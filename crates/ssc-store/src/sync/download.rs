//! The transfer of one blob.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use ssc_types::{Digest, MemberIndex, MonotonicTime};

use super::BlobPart;
use super::job::{PartialBlob, Task, Writeback};
use crate::blob::ChunkList;

/// A response does not match the hash of the requested part.
pub(super) struct InvalidPart;

pub(super) struct Download {
    pub digest: Digest,
    /// The parts to fetch, each with the time of its latest open request. Empty while a task is awaited.
    pub missing_parts: BTreeMap<BlobPart, Option<MonotonicTime>>,
    /// The peers that do not have the blob, and when each last said so.
    pub lacking_peers: BTreeMap<MemberIndex, MonotonicTime>,
    /// The time of the first request since the last valid response.
    pub waiting_since: Option<MonotonicTime>,
    /// The content bytes that are on the local disk or queued for it.
    pub present_bytes: u64,
    blob: Option<PartialBlob>,
}

impl Download {
    pub fn new(digest: Digest) -> Self {
        Self {
            digest,
            missing_parts: BTreeMap::new(),
            lacking_peers: BTreeMap::new(),
            waiting_since: None,
            present_bytes: 0,
            blob: None,
        }
    }

    pub fn set_missing_chunks(&mut self, blob: PartialBlob, indices: &[usize]) {
        self.present_bytes = blob.chunks.get_content_length();
        for range in indices.iter().map(|index| blob.chunks.get_chunk_range(*index)) {
            let length = (range.end - range.start) as u32;
            self.missing_parts.insert(BlobPart::Chunk { blob: self.digest, offset: range.start, length }, None);
            self.present_bytes -= u64::from(length);
        }
        self.blob = Some(blob);
    }

    /// Returns whether the requests have had no valid response for `timeout`.
    pub fn is_stalled(&self, now: MonotonicTime, timeout: Duration) -> bool {
        self.waiting_since.is_some_and(|time| now >= time + timeout)
    }

    /// Lets any peer be asked for `part` at once.
    pub fn release_part(&mut self, part: BlobPart) {
        self.missing_parts.entry(part).and_modify(|request_time| *request_time = None);
    }

    /// Verifies `data` as the missing `part`, and returns the tasks that store it.
    pub fn accept_part(&mut self, part: BlobPart, data: Bytes) -> Result<Vec<Task>, InvalidPart> {
        let digest = self.digest;
        let (BlobPart::Chunk { offset, .. }, Some(blob)) = (part, &self.blob) else {
            let chunks = ChunkList::verify(data, digest).ok_or(InvalidPart)?;
            self.missing_parts.remove(&part);
            return Ok(vec![Task::Inspect { digest, chunks: Some(chunks) }]);
        };
        if !blob.chunks.matches_chunk(blob.chunks.compute_chunk_index(offset), &data) {
            return Err(InvalidPart);
        }
        self.missing_parts.remove(&part);
        self.present_bytes += data.len() as u64;
        let mut tasks = vec![Task::Write { file: blob.file.clone(), offset, data }];
        tasks.extend(
            self.missing_parts.is_empty().then(|| Task::FinishWrites(Writeback { digest, file: blob.file.clone() })),
        );
        Ok(tasks)
    }

    /// Returns the task that names the blob, once, if all its chunks have been accepted.
    pub fn take_install_task(&mut self) -> Option<Task> {
        let blob = self.blob.take_if(|_| self.missing_parts.is_empty())?;
        Some(Task::Install { digest: self.digest, file: blob.file })
    }
}
