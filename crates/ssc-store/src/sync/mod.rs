//! State sync: fetches a certified checkpoint, or one corrupt file, from the other members of the group.
//!
//! - The checkpoint root names the manifest, the manifest names the tables, and each file's digest names the
//!   hashes of its chunks. So every response is verified on arrival, and a faulty peer costs only time.
//! - Local files are verified and reused, down to single chunks. This is also how a sync resumes after a crash.
//! - A damaged file is repaired in place, and is verified again while no peer sends its missing parts.
//! - Every request leases the target on the peer. [`target`] moves it along with the checkpoints of the group.
//! - The local checkpoint stays intact until the new one is durable, or until both together take too much space.
//!   One from which the local log leads to the target always stays, because only such a replay may restore that target.

mod download;
mod job;
mod merging;
mod peer;
mod protocol;
mod rate_monitor;
mod target;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use download::{Download, InvalidPart};
use job::{Output, Task, Writeback};
pub use job::{SyncJob, SyncJobResult};
use peer::Peer;
pub use protocol::{BlobPart, ServeJob, SyncRequest, SyncResponse};
use rate_monitor::RateMonitor;
use ssc_types::{CheckpointId, Digest, Height, Limits, MemberIndex, MonotonicTime, SyncProgress};
use target::{Convergence, Target};

use crate::file_system::Directory;
use crate::job_scope::JobScope;
use crate::table::Geometry;
use crate::{FileSystem, StoreError};

/// Bounds the list of the checkpoints after the target. A manifest names its predecessor, so none is lost.
const MAX_NEWER_CHECKPOINT_COUNT: usize = 4096;
/// The longest idle time that `max_bytes_per_s` credits. It exceeds the interval at which the caller polls.
const MAX_BURST_DURATION: Duration = Duration::from_millis(200);
/// After this time without a valid response, the local copies of the missing files are read again.
const VERIFICATION_INTERVAL: Duration = Duration::from_millis(500);

/// The local settings of a state sync.
#[derive(Clone, Debug)]
pub struct SyncSettings {
    /// The maximum number of open requests to one peer. A response has up to 256 KiB.
    pub max_requests_per_peer: usize,
    /// The number of tables that are fetched or verified at the same time.
    pub max_active_files: usize,
    /// No requests are sent while this many received bytes wait for the disk.
    pub max_buffered_bytes: usize,
    /// Once this many bytes are stored, the sync deletes the files of the local checkpoint that the target lacks. It
    /// also does so once the disk has less than twice `max_buffered_bytes` available. [`StateSync::set_replayable_height`] has the exception.
    pub max_duplicate_bytes: u64,
    /// After this delay plus its own latency, a peer with nothing else to send is asked for a part that another peer owes.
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
            max_duplicate_bytes: 96 << 20,
            hedging_delay: Duration::from_millis(200),
            request_timeout: Duration::from_secs(3),
            max_bytes_per_s: None,
        }
    }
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
    geometry: Geometry,
    job_scope: JobScope,
    phase: Phase,
    target: Option<Target>,
    /// The checkpoint with which the sync has started.
    first_target: CheckpointId,
    /// The newest certified checkpoint.
    newest: CheckpointId,
    /// When it was reported.
    newest_time: MonotonicTime,
    /// The known checkpoints after the target.
    newer_checkpoints: BTreeSet<CheckpointId>,
    /// The checkpoint whose manifest is being loaded.
    candidate: Option<CheckpointId>,
    /// The candidate replaces the target, instead of becoming its last successor.
    is_jumping: bool,
    keeps_local_checkpoint: bool,
    /// The last of the consecutive blocks from `first_target` on that the local log had at the start.
    replayable_height: Option<Height>,
    /// In order of priority: manifests and flushed tables, then the tables of the target by rank.
    downloads: Vec<Download>,
    /// The blobs that are complete on the local disk.
    complete_blobs: BTreeSet<Digest>,
    peers: BTreeMap<MemberIndex, Peer>,
    tasks: Vec<Task>,
    is_job_in_flight: bool,
    writebacks: VecDeque<Writeback>,
    is_writeback_in_flight: bool,
    buffered_bytes: usize,
    /// The part of `buffered_bytes` that no job has taken.
    queued_bytes: usize,
    fetched_bytes: u64,
    /// The size of the tables that local merge steps have installed.
    merged_bytes: u64,
    rate_monitor: RateMonitor,
    convergence: Convergence,
    /// The time from which `max_bytes_per_s` allows the next request.
    next_request_time: MonotonicTime,
    next_verification_time: MonotonicTime,
    now: MonotonicTime,
}

impl StateSync {
    /// Starts to fetch checkpoint `target`, which a certified header must name.
    pub fn new(
        file_system: Arc<dyn FileSystem>,
        target: CheckpointId,
        settings: SyncSettings,
        limits: &Limits,
    ) -> Self {
        Self {
            directory: Directory(file_system),
            settings,
            geometry: Geometry::new(limits),
            job_scope: JobScope::default(),
            phase: Phase::Fetching,
            target: None,
            first_target: target,
            newest: target,
            newest_time: MonotonicTime::ZERO,
            candidate: None,
            newer_checkpoints: BTreeSet::new(),
            is_jumping: false,
            keeps_local_checkpoint: true,
            replayable_height: None,
            downloads: Vec::new(),
            complete_blobs: BTreeSet::new(),
            peers: BTreeMap::new(),
            tasks: Vec::new(),
            is_job_in_flight: false,
            writebacks: VecDeque::new(),
            is_writeback_in_flight: false,
            buffered_bytes: 0,
            queued_bytes: 0,
            fetched_bytes: 0,
            merged_bytes: 0,
            rate_monitor: RateMonitor::default(),
            convergence: Convergence::default(),
            next_request_time: MonotonicTime::ZERO,
            next_verification_time: MonotonicTime::ZERO,
            now: MonotonicTime::ZERO,
        }
    }

    /// Starts to fetch the damaged chunks of the state file `digest`. If the damage is permanent and all peers have
    /// deleted the file, this never completes; a full sync to a newer checkpoint then reuses the other files.
    pub fn repair_file(file_system: Arc<dyn FileSystem>, digest: Digest, settings: SyncSettings) -> Self {
        // A repair runs no merge step, so the limits do not matter.
        let sync = Self::new(file_system, CheckpointId::default(), settings, &Limits::default());
        Self { target: Some(Target::for_repair(digest)), ..sync }
    }

    /// Reports a certified checkpoint. The sync moves towards it if it is newer.
    pub fn set_target(&mut self, checkpoint: CheckpointId) {
        if checkpoint > self.newest {
            (self.newest, self.newest_time) = (checkpoint, self.now);
            self.newer_checkpoints.insert(checkpoint);
            if self.newer_checkpoints.len() > MAX_NEWER_CHECKPOINT_COUNT {
                self.newer_checkpoints.pop_first();
            }
        }
    }

    /// Returns the checkpoint that is being fetched, or that the directory holds once the sync is complete.
    pub fn get_target(&self) -> CheckpointId {
        self.target.as_ref().and_then(Target::get_id).or(self.candidate).unwrap_or(self.newest)
    }

    /// Returns whether the sync has yet to replace the local checkpoint.
    pub fn is_fetching(&self) -> bool {
        self.phase == Phase::Fetching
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
        let tables = self.target.iter().flat_map(|target| &target.tables);
        let incomplete = tables.clone().filter(|(digest, _)| !self.complete_blobs.contains(digest));
        let incomplete_bytes: u64 = incomplete.map(|(_, table)| table.length).sum();
        let started = self.downloads.iter().filter(|download| self.get_rank(&download.digest).is_some());
        SyncProgress {
            checkpoint_height: self.get_target().height,
            total_bytes: tables.map(|(_, table)| table.length).sum(),
            missing_bytes: incomplete_bytes.saturating_sub(started.map(|download| download.present_bytes).sum()),
            insufficient_rates: self
                .rate_monitor
                .insufficient_rates
                .filter(|_| self.now < self.newest_time + rate_monitor::WINDOW),
        }
    }

    /// Returns the bytes of the valid responses that were needed.
    pub fn get_fetched_bytes(&self) -> u64 {
        self.fetched_bytes
    }

    /// Reports, before the first job, that the local log has the blocks from that of the target through `height`.
    ///
    /// A checkpoint is certified before it is durable, so after a restart of its signers, only their older checkpoints and
    /// their logs may restore it. A sync therefore keeps the local checkpoint while the log has the block of the newest one.
    pub fn set_replayable_height(&mut self, height: Option<Height>) {
        self.replayable_height = height;
    }

    fn is_replayable(&self) -> bool {
        Some(self.newest.height) <= self.replayable_height
    }

    /// Returns whether the caller should open the local checkpoint instead: the sync has neither a manifest nor a valid
    /// response, or its target is replayable and no peer has sent a part of some file for `timeout`.
    pub fn is_stalled(&self, timeout: Duration) -> bool {
        let is_waiting = self.downloads.iter().any(|download| download.is_stalled(self.now, timeout));
        (self.target.is_none() && self.fetched_bytes == 0)
            || (self.is_replayable() && is_waiting && !self.is_job_in_flight)
    }

    /// Handles the passing of time. Call it every 100 ms, also without connected peers.
    pub fn handle_timeout(&mut self, now: MonotonicTime) {
        if now >= self.next_verification_time && !self.is_job_in_flight {
            self.next_verification_time = now + VERIFICATION_INTERVAL;
            let incomplete = self.downloads.iter().filter(|download| !download.missing_parts.is_empty());
            self.tasks.extend(incomplete.map(|download| Task::Verify(download.digest)));
        }
    }

    /// Returns the next request for the connected member `peer`. Call it after every input, and every 100 ms.
    pub fn poll_request(&mut self, peer: MemberIndex, now: MonotonicTime) -> Option<SyncRequest> {
        self.now = now;
        let urgent_count =
            self.downloads.iter().take_while(|download| self.get_rank(&download.digest).is_none()).count();
        // Each successor takes several jobs in sequence, so a sync that lags keeps those short.
        let is_disk_busy = self.is_writeback_in_flight || self.buffered_bytes > self.settings.max_buffered_bytes / 4;
        let active_count = if self.writebacks.len() > 1 || (self.is_lagging() && is_disk_busy) {
            urgent_count
        } else {
            self.downloads.len()
        };
        let state = self.peers.entry(peer).or_default();
        if !state.poll_capacity(now, &self.settings)
            // The next job is fetched while one is written.
            || self.queued_bytes >= self.settings.max_buffered_bytes.div_ceil(2)
            || self.buffered_bytes >= self.settings.max_buffered_bytes
            || now < self.next_request_time
        {
            return None;
        }
        let awaited_table = self.target.as_ref().and_then(|target| target.awaited_table);
        let is_overdue = |time: MonotonicTime| now >= time + self.settings.hedging_delay;
        let latency = state.last_latency;
        // Only the credit of `max_bytes_per_s` can be saved for the urgent parts. Unused capacity of a link is lost.
        let is_saving_credit =
            self.convergence.has_waited && self.next_request_time > now.saturating_sub(MAX_BURST_DURATION);
        let (_, (part, request_time)) = self.downloads[..active_count]
            .iter_mut()
            .enumerate()
            .filter(|(_, download)| download.lacking_peers.get(&peer).is_none_or(|time| is_overdue(*time)))
            .flat_map(|(index, download)| download.missing_parts.iter_mut().map(move |part| (index, part)))
            .filter(|(_, (part, request_time))| {
                request_time.is_none_or(|time| is_overdue(time + latency)) && !state.has_request(part)
            })
            .filter(|(index, (part, _))| {
                !is_saving_credit
                    || *index < urgent_count
                    || Some(part.get_blob()) == awaited_table
                    || matches!(part, BlobPart::ChunkList(_))
            })
            // Parts that another peer owes come last, unless the next checkpoint waits for them.
            .min_by_key(|(index, (part, request_time))| {
                let is_awaited = Some(part.get_blob()) == awaited_table;
                (request_time.filter(|_| (*index >= urgent_count && !is_awaited) || !state.is_fast()), !is_awaited)
            })?;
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
                self.next_verification_time = now + VERIFICATION_INTERVAL;
                if matches!(part, BlobPart::Chunk { .. }) {
                    self.buffered_bytes += byte_count;
                    self.queued_bytes += byte_count;
                }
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

    /// Returns the next job. At most one writeback and one other job are in flight.
    pub fn poll_job(&mut self) -> Option<SyncJob> {
        let tasks = self.poll_writeback().or_else(|| self.poll_tasks())?;
        Some(SyncJob {
            token: self.job_scope.create_token(),
            directory: self.directory.clone(),
            geometry: self.geometry,
            tasks,
        })
    }

    fn poll_writeback(&mut self) -> Option<Vec<Task>> {
        let writeback = self.writebacks.pop_front_if(|_| !self.is_writeback_in_flight)?;
        self.is_writeback_in_flight = true;
        Some(vec![Task::WriteBack(writeback)])
    }

    fn poll_tasks(&mut self) -> Option<Vec<Task>> {
        if self.is_job_in_flight {
            return None;
        }
        if self.phase == Phase::Fetching {
            self.plan_tasks();
        }
        let tasks = Some(std::mem::take(&mut self.tasks)).filter(|tasks| !tasks.is_empty())?;
        (self.is_job_in_flight, self.queued_bytes) = (true, 0);
        Some(tasks)
    }

    /// Handles the result of a job. Results of another sync's jobs are ignored. After an error the process must stop.
    pub fn handle_job_result(&mut self, now: MonotonicTime, result: SyncJobResult) -> Result<(), StoreError> {
        let Some(mut outputs) = self.job_scope.accept_result(result.0).transpose()? else { return Ok(()) };
        self.now = now;
        self.is_job_in_flight &= matches!(outputs[..], [Output::WrittenBack(_)]);
        // A move of the target must see the results for single blobs, and a manifest the move by merge steps.
        outputs.sort_by_key(|output| (matches!(output, Output::Manifest(_)), matches!(output, Output::Merged(_))));
        outputs.into_iter().for_each(|output| self.handle_output(output));
        Ok(())
    }

    fn handle_output(&mut self, output: Output) {
        match output {
            Output::Manifest(checkpoint) if self.candidate == Some(checkpoint.id) => self.handle_candidate(checkpoint),
            Output::MissingManifest(id) if self.candidate == Some(id) => {
                self.complete_blobs.remove(&id.root);
                self.start_download(id.root);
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
            Output::Unsynced(writeback) => self.writebacks.push_back(writeback),
            Output::WrittenBack(digest) => {
                self.is_writeback_in_flight = false;
                let task = self.find_download(digest).and_then(Download::take_install_task);
                self.tasks.extend(task);
            }
            Output::Complete(digest) => self.finish_download(digest),
            Output::Merged(blobs) => {
                self.merged_bytes += blobs.iter().map(|blob| blob.length).sum::<u64>();
                self.complete_blobs.extend(blobs.iter().map(|blob| blob.digest));
                self.advance_target();
            }
            Output::Published => self.phase = Phase::Complete,
            Output::Manifest(_) | Output::MissingManifest(_) | Output::Incomplete | Output::Collected => {}
        }
    }

    fn get_leases(&self) -> [Option<CheckpointId>; 2] {
        [self.target.as_ref().and_then(Target::get_id), self.candidate]
    }

    /// Returns `None` unless `digest` is a table of the target.
    fn get_rank(&self, digest: &Digest) -> Option<usize> {
        self.target.as_ref()?.tables.get(digest).map(|table| table.rank)
    }

    fn find_download(&mut self, digest: Digest) -> Option<&mut Download> {
        self.downloads.iter_mut().find(|download| download.digest == digest)
    }

    fn start_download(&mut self, digest: Digest) {
        if !self.complete_blobs.contains(&digest) && self.find_download(digest).is_none() {
            let index = self.downloads.partition_point(|other| self.get_rank(&other.digest) <= self.get_rank(&digest));
            self.downloads.insert(index, Download::new(digest));
            self.tasks.push(Task::Inspect { digest, chunks: None });
        }
    }

    fn finish_download(&mut self, digest: Digest) {
        self.downloads.retain(|download| download.digest != digest);
        self.complete_blobs.insert(digest);
        self.tasks.extend(self.candidate.filter(|candidate| candidate.root == digest).map(Task::ReadManifest));
    }

    /// Queues the tasks that are due.
    fn plan_tasks(&mut self) {
        while self.downloads.iter().filter_map(|download| self.get_rank(&download.digest)).count()
            < self.settings.max_active_files
            && let Some(digest) = self.target.as_mut().and_then(|target| target.queue.pop_front())
        {
            self.start_download(digest);
        }
        let has_all_tables = self.downloads.iter().all(|download| self.get_rank(&download.digest).is_none());
        if let Some(target) = self.target.as_ref().filter(|target| has_all_tables && target.queue.is_empty()) {
            // The tree deletes the files of the successors when it opens.
            self.tasks = vec![Task::Publish(target.get_id())];
            self.downloads.clear();
            self.phase = Phase::Publishing;
            return;
        }
        if self.keeps_local_checkpoint
            && !self.is_replayable()
            && (self.fetched_bytes + self.merged_bytes > self.settings.max_duplicate_bytes || self.is_space_short())
        {
            self.keeps_local_checkpoint = false;
            self.collect_garbage();
            // A resumed sync has that manifest, so it frees space before it writes a newer one.
            if self.target.is_none() && self.candidate.is_none() {
                self.load_candidate(self.first_target, true);
            }
        }
        self.steer_target();
    }

    /// Other replicas may share the disk, so this is measured before each job. The buffered chunks are written before a
    /// deletion, and the log and the local merges get as much again.
    fn is_space_short(&self) -> bool {
        self.directory
            .0
            .measure_available_bytes()
            .is_some_and(|bytes| bytes < 2 * self.settings.max_buffered_bytes as u64)
    }

    /// Forgets the blobs that neither the target nor the candidate needs, and returns the others. No job may be in flight.
    fn abandon_unneeded_blobs(&mut self) -> BTreeSet<Digest> {
        let mut needed = self.target.as_ref().map(Target::collect_needed_blobs).unwrap_or_default();
        needed.extend(self.candidate.map(|candidate| candidate.root));
        needed.extend(self.list_next_manifests());
        self.complete_blobs.retain(|digest| needed.contains(digest));
        self.tasks.retain(|task| match task {
            Task::Inspect { digest, .. } | Task::Verify(digest) | Task::Install { digest, .. } => {
                needed.contains(digest)
            }
            _ => true,
        });
        self.writebacks.retain(|writeback| needed.contains(&writeback.digest));
        let mut downloads = std::mem::take(&mut self.downloads);
        downloads.retain(|download| needed.contains(&download.digest));
        downloads.sort_by_key(|download| self.get_rank(&download.digest));
        self.downloads = downloads;
        needed
    }

    /// Deletes the blobs that are not needed, once the target is a checkpoint. No job may be in flight.
    fn collect_garbage(&mut self) {
        if let Some(target) = self.target.as_ref().and_then(Target::get_id) {
            let needed_blobs = self.abandon_unneeded_blobs();
            self.tasks.push(Task::Collect {
                target,
                needed_blobs,
                keeps_local_checkpoint: self.keeps_local_checkpoint,
            });
        }
    }
}
