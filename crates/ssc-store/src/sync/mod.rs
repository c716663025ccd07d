//! State sync: fetches a certified checkpoint, or one corrupt file, from the other members of the group.
//!
//! - The checkpoint root names the manifest, the manifest names the tables, and each file's digest names the
//!   hashes of its chunks. So every response is verified on arrival, and a faulty peer costs only time.
//! - Local files are verified and reused, down to single chunks. This is also how a sync resumes after a crash.
//! - Tables are fetched deepest level first, because those change least.
//! - Every request leases the target on the peer. The target moves to a newer checkpoint only if that costs at most
//!   half the progress since its last move, or if the peers no longer have it. So while its lease lasts, a sync
//!   converges at any write rate and fetches at most twice the state.
//! - The local checkpoint stays intact until the new one is complete and durable.

mod download;
mod job;
mod peer;
mod protocol;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use download::{Download, InvalidPart};
use job::{Output, Task};
pub use job::{SyncJob, SyncJobResult};
use peer::Peer;
pub use protocol::{BlobPart, ServeJob, SyncRequest, SyncResponse};
use ssc_types::{CheckpointId, Digest, MemberIndex, MonotonicTime, SyncProgress, codec};

use crate::blob::{format_blob_name, format_partial_name};
use crate::checkpoint::Checkpoint;
use crate::file_system::Directory;
use crate::job_scope::JobScope;
use crate::{FileSystem, StoreError};

/// Bounds the share of the bandwidth that the manifests of newer checkpoints take.
const TABLE_BYTES_PER_MANIFEST_BYTE: u64 = 16;
/// The longest idle time that `max_bytes_per_s` credits. It exceeds the interval at which the caller polls.
const MAX_BURST_DURATION: Duration = Duration::from_millis(200);

/// The local settings of a state sync.
#[derive(Clone, Debug)]
pub struct SyncSettings {
    /// The maximum number of open requests to one peer. A response has up to 256 KiB.
    pub max_requests_per_peer: usize,
    /// The number of tables that are fetched or verified at the same time.
    pub max_active_files: usize,
    /// No requests are sent while this many received bytes wait for the disk.
    pub max_buffered_bytes: usize,
    /// After this delay, a peer with nothing else to send is asked for a part that another peer owes.
    pub hedging_delay: Duration,
    /// After this time a request counts as lost, and the peer gets fewer requests.
    pub request_timeout: Duration,
    /// The highest rate at which chunks are requested. There is no limit by default, because the group tolerates one
    /// fault less until the sync ends. Set it if a sync saturates a shared link; see `journal/recovery.md`.
    pub max_bytes_per_s: Option<NonZeroU64>,
}

impl Default for SyncSettings {
    fn default() -> Self {
        Self {
            max_requests_per_peer: 8,
            max_active_files: 16,
            max_buffered_bytes: 32 << 20,
            hedging_delay: Duration::from_millis(200),
            request_timeout: Duration::from_secs(3),
            max_bytes_per_s: None,
        }
    }
}

/// The files to complete.
struct Target {
    /// `None` for the repair of one file.
    id: Option<CheckpointId>,
    /// The length of each table.
    tables: BTreeMap<Digest, u64>,
    /// The tables whose download has not started, deepest level first.
    queue: VecDeque<Digest>,
    /// The bytes that were missing when this became the target.
    initial_missing_bytes: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Fetching,
    Publishing,
    Complete,
}

/// The requesting side of a state sync. No state tree may run jobs in the same directory meanwhile.
pub struct StateSync {
    directory: Directory,
    settings: SyncSettings,
    job_scope: JobScope,
    phase: Phase,
    target: Option<Target>,
    /// The newest certified checkpoint.
    newest: CheckpointId,
    /// The checkpoint whose manifest is being loaded, to decide whether it becomes the target.
    candidate: Option<CheckpointId>,
    last_candidate: Option<CheckpointId>,
    /// The value of `fetched_bytes` from which another candidate is worth the cost of its manifest.
    next_candidate_bytes: u64,
    /// In order of priority.
    downloads: Vec<Download>,
    /// The blobs that are complete on the local disk.
    complete_blobs: BTreeSet<Digest>,
    /// Those of them that this sync has fetched, and deletes again if the target moves past them.
    fetched_blobs: BTreeSet<Digest>,
    peers: BTreeMap<MemberIndex, Peer>,
    tasks: Vec<Task>,
    is_job_in_flight: bool,
    buffered_bytes: usize,
    fetched_bytes: u64,
    /// The time from which `max_bytes_per_s` allows the next request.
    next_request_time: MonotonicTime,
    now: MonotonicTime,
}

impl StateSync {
    /// Starts to fetch checkpoint `target`, which a certified header must name.
    pub fn new(file_system: Arc<dyn FileSystem>, target: CheckpointId, settings: SyncSettings) -> Self {
        Self {
            directory: Directory(file_system),
            settings,
            job_scope: JobScope::default(),
            phase: Phase::Fetching,
            target: None,
            newest: target,
            candidate: None,
            last_candidate: None,
            next_candidate_bytes: 0,
            downloads: Vec::new(),
            complete_blobs: BTreeSet::new(),
            fetched_blobs: BTreeSet::new(),
            peers: BTreeMap::new(),
            tasks: Vec::new(),
            is_job_in_flight: false,
            buffered_bytes: 0,
            fetched_bytes: 0,
            next_request_time: MonotonicTime::ZERO,
            now: MonotonicTime::ZERO,
        }
    }

    /// Starts to fetch the damaged chunks of the state file `digest`. This never completes if all peers have
    /// deleted the file; a full sync to a newer checkpoint then reuses the other files.
    pub fn repair_file(file_system: Arc<dyn FileSystem>, digest: Digest, settings: SyncSettings) -> Self {
        let target =
            Target { id: None, tables: [(digest, 0)].into(), queue: [digest].into(), initial_missing_bytes: 0 };
        Self { target: Some(target), ..Self::new(file_system, CheckpointId::default(), settings) }
    }

    /// Reports a certified checkpoint. The sync moves to it if it is newer and that pays off.
    pub fn set_target(&mut self, checkpoint: CheckpointId) {
        self.newest = self.newest.max(checkpoint);
    }

    /// Returns the checkpoint that is being fetched, or that the directory holds once the sync is complete.
    pub fn get_target(&self) -> CheckpointId {
        self.target.as_ref().and_then(|target| target.id).or(self.candidate).unwrap_or(self.newest)
    }

    /// Returns true once all files are durable, and the tree can be opened.
    pub fn is_complete(&self) -> bool {
        self.phase == Phase::Complete
    }

    /// Returns the size of the received chunks that wait for the disk.
    pub fn get_buffered_bytes(&self) -> usize {
        self.buffered_bytes
    }

    /// Returns the progress. Local files count as missing until they are verified.
    pub fn get_progress(&self) -> SyncProgress {
        let tables = self.target.as_ref().map(|target| &target.tables);
        SyncProgress {
            checkpoint_height: self.get_target().height,
            total_bytes: tables.map_or(0, |tables| tables.values().sum()),
            missing_bytes: tables.map_or(0, |tables| self.compute_missing_bytes(tables)),
        }
    }

    /// Returns the bytes of the valid responses that were needed.
    pub fn get_fetched_bytes(&self) -> u64 {
        self.fetched_bytes
    }

    /// Returns the next request for the connected member `peer`. Call it after every input, and every 100 ms.
    pub fn poll_request(&mut self, peer: MemberIndex, now: MonotonicTime) -> Option<SyncRequest> {
        self.now = now;
        let state = self.peers.entry(peer).or_default();
        if !state.poll_capacity(now, &self.settings)
            || self.buffered_bytes >= self.settings.max_buffered_bytes
            || now < self.next_request_time
        {
            return None;
        }
        let is_overdue = |time: MonotonicTime| now >= time + self.settings.hedging_delay;
        let (part, request_time) = self
            .downloads
            .iter_mut()
            .filter(|download| download.lacking_peers.get(&peer).is_none_or(|time| is_overdue(*time)))
            .flat_map(|download| &mut download.missing_parts)
            .filter(|(part, request_time)| request_time.is_none_or(is_overdue) && !state.has_request(part))
            .min_by_key(|(_, request_time)| **request_time)?;
        *request_time = Some(now);
        let part = *part;
        state.add_request(now, part);
        if let (Some(rate), BlobPart::Chunk { length, .. }) = (self.settings.max_bytes_per_s, part) {
            let duration = Duration::from_nanos(u64::from(length) * 1_000_000_000 / rate);
            self.next_request_time = self.next_request_time.max(now.saturating_sub(MAX_BURST_DURATION)) + duration;
        }
        self.find_download(part.get_blob())?.waiting_since.get_or_insert(now);
        Some(SyncRequest { part, leases: self.get_leases() })
    }

    /// Handles a response of `peer`. An invalid one delays further requests to that peer.
    pub fn handle_response(&mut self, peer: MemberIndex, now: MonotonicTime, response: SyncResponse) {
        self.now = now;
        let SyncResponse { part, data } = response;
        let state = self.peers.entry(peer).or_default();
        let send_time = state.remove_request(&part);
        let Some(download) = self.downloads.iter_mut().find(|download| download.missing_parts.contains_key(&part))
        else {
            return;
        };
        let byte_count = data.as_ref().map_or(0, |data| data.len());
        match data.map(|data| download.accept_part(part, data)) {
            Some(Ok(tasks)) => {
                state.record_response(send_time.map_or(Duration::MAX, |time| now.saturating_sub(time)), &self.settings);
                download.lacking_peers.remove(&peer);
                download.waiting_since = None;
                self.buffered_bytes += if matches!(part, BlobPart::Chunk { .. }) { byte_count } else { 0 };
                self.fetched_bytes += byte_count as u64;
                self.tasks.extend(tasks);
            }
            failure if send_time.is_some() => {
                if matches!(failure, Some(Err(InvalidPart))) {
                    state.record_failure(now, &self.settings);
                }
                download.lacking_peers.insert(peer, now);
                download.release_part(part);
            }
            _ => {}
        }
    }

    /// Lets other peers take over the open requests of `peer`.
    pub fn handle_peer_disconnected(&mut self, peer: MemberIndex) {
        for part in self.peers.remove(&peer).into_iter().flat_map(Peer::into_requests) {
            self.downloads.iter_mut().for_each(|download| download.release_part(part));
        }
        for download in &mut self.downloads {
            download.lacking_peers.remove(&peer);
        }
    }

    /// Returns the next job, unless one is in flight.
    pub fn poll_job(&mut self) -> Option<SyncJob> {
        if self.is_job_in_flight {
            return None;
        }
        if self.phase == Phase::Fetching {
            self.start_table_downloads();
            self.select_candidate();
            self.publish_if_complete();
        }
        let tasks = Some(std::mem::take(&mut self.tasks)).filter(|tasks| !tasks.is_empty())?;
        self.is_job_in_flight = true;
        Some(SyncJob { token: self.job_scope.create_token(), directory: self.directory.clone(), tasks })
    }

    /// Handles the result of a job. Results of another sync's jobs are ignored. After an error the process must stop.
    pub fn handle_job_result(&mut self, now: MonotonicTime, result: SyncJobResult) -> Result<(), StoreError> {
        let Some(outputs) = self.job_scope.accept_result(result.0).transpose()? else { return Ok(()) };
        self.now = now;
        self.is_job_in_flight = false;
        // A manifest can move the target, which must see the other results of the job first.
        let (manifests, others): (Vec<_>, _) =
            outputs.into_iter().partition(|output| matches!(output, Output::Manifest(_)));
        others.into_iter().chain(manifests).for_each(|output| self.handle_output(output));
        Ok(())
    }

    fn handle_output(&mut self, output: Output) {
        match output {
            Output::Manifest(checkpoint) if self.candidate == Some(checkpoint.id) => {
                self.evaluate_candidate(&checkpoint)
            }
            Output::MissingManifest(id) if self.candidate == Some(id) => {
                self.downloads.insert(0, Download::new(id.root));
                self.tasks.push(Task::Inspect { digest: id.root, chunks: None });
            }
            Output::MissingChunkList(digest) => {
                if let Some(download) = self.find_download(digest) {
                    download.missing_parts.insert(BlobPart::ChunkList(digest), None);
                }
            }
            Output::MissingChunks { digest, blob, indices } => {
                if let Some(download) = self.find_download(digest) {
                    download.set_missing_chunks(blob, &indices);
                }
            }
            Output::Written { byte_count } => self.buffered_bytes -= byte_count,
            Output::Verified(digest) => self.finish_download(digest),
            Output::Installed(digest) => {
                self.fetched_blobs.insert(digest);
                self.finish_download(digest);
            }
            Output::Published => self.phase = Phase::Complete,
            Output::Manifest(_) | Output::MissingManifest(_) | Output::Removed => {}
        }
    }

    fn get_leases(&self) -> [Option<CheckpointId>; 2] {
        [self.target.as_ref().and_then(|target| target.id), self.candidate]
    }

    fn is_repair(&self) -> bool {
        self.target.as_ref().is_some_and(|target| target.id.is_none())
    }

    fn find_download(&mut self, digest: Digest) -> Option<&mut Download> {
        self.downloads.iter_mut().find(|download| download.digest == digest)
    }

    fn finish_download(&mut self, digest: Digest) {
        self.downloads.retain(|download| download.digest != digest);
        self.complete_blobs.insert(digest);
        self.tasks.extend(self.candidate.filter(|candidate| candidate.root == digest).map(Task::ReadManifest));
    }

    fn compute_missing_bytes(&self, tables: &BTreeMap<Digest, u64>) -> u64 {
        let incomplete = tables.iter().filter(|(digest, _)| !self.complete_blobs.contains(digest));
        let started = self.downloads.iter().filter(|download| tables.contains_key(&download.digest));
        let incomplete_bytes: u64 = incomplete.map(|(_, length)| length).sum();
        incomplete_bytes.saturating_sub(started.map(|download| download.present_bytes).sum())
    }

    fn start_table_downloads(&mut self) {
        while self.downloads.len() < self.settings.max_active_files
            && let Some(digest) = self.target.as_mut().and_then(|target| target.queue.pop_front())
        {
            if !self.complete_blobs.contains(&digest) && self.find_download(digest).is_none() {
                self.downloads.push(Download::new(digest));
                self.tasks.push(Task::Inspect { digest, chunks: None });
            }
        }
    }

    /// Returns whether a blob that `is_needed` accepts is missing on most peers, or none of them sends it.
    fn is_unavailable(&self, is_needed: impl Fn(&Digest) -> bool) -> bool {
        self.downloads.iter().filter(|download| is_needed(&download.digest)).any(|download| {
            let is_stalled =
                download.waiting_since.is_some_and(|time| self.now >= time + 2 * self.settings.request_timeout);
            is_stalled || 2 * download.lacking_peers.len() > self.peers.len()
        })
    }

    fn is_target_unavailable(&self) -> bool {
        self.target.as_ref().is_some_and(|target| self.is_unavailable(|digest| target.tables.contains_key(digest)))
    }

    /// Starts to load the manifest of the newest checkpoint, if that may improve the target.
    fn select_candidate(&mut self) {
        let is_due = match self.candidate {
            _ if self.is_repair() => false,
            Some(candidate) => candidate != self.newest && self.is_unavailable(|digest| *digest == candidate.root),
            None if self.last_candidate != Some(self.newest) && self.fetched_bytes >= self.next_candidate_bytes => true,
            None => self.get_target() != self.newest && self.is_target_unavailable(),
        };
        if is_due {
            (self.candidate, self.last_candidate) = (Some(self.newest), Some(self.newest));
            self.discard_unneeded_blobs();
            self.tasks.push(Task::ReadManifest(self.newest));
        }
    }

    fn evaluate_candidate(&mut self, checkpoint: &Checkpoint) {
        let tables = checkpoint.manifest.iter_tables().map(|table| (table.digest, table.get_length())).collect();
        let missing_bytes = self.compute_missing_bytes(&tables);
        let is_profitable = self.target.as_ref().is_none_or(|target| {
            2 * missing_bytes <= target.initial_missing_bytes + self.compute_missing_bytes(&target.tables)
        });
        if is_profitable || self.is_target_unavailable() {
            let queue = checkpoint.manifest.iter_tables().map(|table| table.digest).collect();
            self.target = Some(Target { id: Some(checkpoint.id), tables, queue, initial_missing_bytes: missing_bytes });
        }
        self.candidate = None;
        self.next_candidate_bytes = self.fetched_bytes
            + TABLE_BYTES_PER_MANIFEST_BYTE * codec::compute_encoded_size(&checkpoint.manifest) as u64;
        self.discard_unneeded_blobs();
    }

    /// Abandons the downloads, and deletes the fetched blobs, that neither the target nor the candidate has.
    /// No job may be in flight.
    fn discard_unneeded_blobs(&mut self) {
        let roots = self.get_leases().map(|id| id.map(|id| id.root));
        let is_needed = |digest: &Digest| {
            roots.contains(&Some(*digest))
                || self.target.as_ref().is_some_and(|target| target.tables.contains_key(digest))
        };
        for Download { digest, .. } in self.downloads.extract_if(.., |download| !is_needed(&download.digest)) {
            self.tasks.retain(|task| !matches!(task, Task::Inspect { digest: other, .. } | Task::Install { digest: other, .. } if *other == digest));
            self.tasks.push(Task::Remove(format_partial_name(digest)));
        }
        for digest in self.fetched_blobs.extract_if(.., |digest| !is_needed(digest)) {
            self.complete_blobs.remove(&digest);
            self.tasks.push(Task::Remove(format_blob_name(digest)));
        }
    }

    fn publish_if_complete(&mut self) {
        let Some(target) = &self.target else { return };
        if target.queue.is_empty()
            && self.downloads.iter().all(|download| !target.tables.contains_key(&download.digest))
        {
            let id = target.id;
            self.candidate = None;
            self.discard_unneeded_blobs();
            self.tasks.push(Task::Publish(id));
            self.phase = Phase::Publishing;
        }
    }
}
