//! The checkpoint that a sync completes, and how the sync moves it while the group writes.
//!
//! Merges rewrite the state several times faster than the group writes it, and peers keep old files only within a
//! budget. So a sync *follows* the checkpoints one by one: it fetches the manifest and the flushed tables of each, and
//! runs every merge step whose inputs it has. The remaining bandwidth fetches the other tables in key order, so all runs
//! are local up to some key, and stay so. The link thus carries the state once, plus the flushes.
//!
//! A merge cannot read the partly fetched table at the end of that range. So the step waits for it, and the sync then catches up.
//!
//! A sync that cannot keep up with the flushes *holds* its target instead, and fetches the deepest level first, which
//! changes least. So does one that gains nothing for long.
//! Once the peers have deleted a file of it, it jumps to the newest checkpoint and follows again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use ssc_types::{CheckpointId, Digest};

use super::job::Task;
use super::{Download, StateSync};
use crate::checkpoint::Checkpoint;

/// The number of successors whose flushed tables are fetched at the same time.
const MAX_SUCCESSOR_COUNT: usize = 3;
/// A sync follows while it lags by at most this many checkpoints, plus one per this many tables. That is about what the
/// lease budget of a peer keeps.
const MIN_LAG_LIMIT: usize = 4;
const TABLES_PER_LAG_CHECKPOINT: usize = 48;
/// A sync that gains nothing in as many checkpoints as it has tables reports its rates, and after this multiple of them holds its target.
const HOLD_STALL_MULTIPLE: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    /// `has_kept_up` is set once the sync has advanced to the newest checkpoint.
    Following {
        has_kept_up: bool,
    },
    Holding,
}

/// Whether following the checkpoints reduces the missing bytes.
#[derive(Clone, Copy, Default)]
pub(super) struct Convergence {
    min_missing_bytes: Option<u64>,
    /// The number of checkpoints since that minimum.
    stalled_count: usize,
    /// Set from a wait for a table until the sync has reached the newest checkpoint again. Meanwhile other tables get only
    /// the bandwidth that would otherwise be lost.
    pub has_waited: bool,
}

/// The files to complete.
pub(super) struct Target {
    /// `None` for the repair of one file.
    checkpoint: Option<Arc<Checkpoint>>,
    mode: Mode,
    /// The consecutive checkpoints after it whose manifests are loaded.
    successors: VecDeque<Arc<Checkpoint>>,
    pub tables: BTreeMap<Digest, TargetTable>,
    /// The tables whose download has not started, by rank.
    pub queue: VecDeque<Digest>,
    /// The partly fetched table that is completed before the merge steps replace it.
    pub awaited_table: Option<Digest>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct TargetTable {
    pub length: u64,
    /// The index in the order of fetching.
    pub rank: usize,
}

impl Target {
    fn new(checkpoint: Arc<Checkpoint>, mode: Mode, successors: VecDeque<Arc<Checkpoint>>) -> Self {
        let mut ordered = Vec::from_iter(checkpoint.manifest.iter_tables());
        if mode != Mode::Holding {
            ordered.sort_by_key(|table| &table.first_key);
        }
        let ranks = ordered.iter().enumerate();
        let tables =
            ranks.map(|(rank, table)| (table.digest, TargetTable { length: table.get_length(), rank })).collect();
        let queue = ordered.iter().map(|table| table.digest).collect();
        Self { checkpoint: Some(checkpoint), mode, successors, tables, queue, awaited_table: None }
    }

    pub fn for_repair(digest: Digest) -> Self {
        let tables = [(digest, TargetTable::default())].into();
        let queue = [digest].into();
        Self { checkpoint: None, mode: Mode::Holding, successors: VecDeque::new(), tables, queue, awaited_table: None }
    }

    pub fn get_id(&self) -> Option<CheckpointId> {
        self.checkpoint.as_ref().map(|checkpoint| checkpoint.id)
    }

    /// Returns the last of the target and its successors.
    fn get_last_id(&self) -> Option<CheckpointId> {
        self.successors.back().map(|successor| successor.id).or(self.get_id())
    }

    /// Returns the blobs of the target, and those of its successors that no merge writes.
    pub fn collect_needed_blobs(&self) -> BTreeSet<Digest> {
        let roots = self.checkpoint.iter().chain(&self.successors).map(|checkpoint| checkpoint.id.root);
        let flushed = self.successors.iter().flat_map(|successor| iter_flushed_tables(successor));
        self.tables.keys().copied().chain(roots).chain(flushed).collect()
    }
}

fn iter_flushed_tables(checkpoint: &Checkpoint) -> impl Iterator<Item = Digest> {
    checkpoint.manifest.get_flushed_tables().iter().map(|table| table.digest)
}

impl StateSync {
    /// Returns whether the sync follows and has fallen behind by more than one checkpoint.
    pub(super) fn is_lagging(&self) -> bool {
        self.newer_checkpoints.len() > 1 && self.target.as_ref().is_some_and(|target| target.mode != Mode::Holding)
    }

    /// Starts the next step towards a newer target, if one is due. No job may be in flight.
    pub(super) fn steer_target(&mut self) {
        let is_chain_broken = self.is_unavailable(|digest| self.get_rank(digest).is_none());
        let is_jump_in_progress = self.candidate.is_some() && self.is_jumping;
        let Some(target) = self.target.as_ref().filter(|_| !is_jump_in_progress) else {
            if self.candidate.is_none_or(|candidate| candidate != self.newest && is_chain_broken) {
                self.load_candidate(self.newest, true);
            }
            return;
        };
        let Some(checkpoint) = target.checkpoint.clone().filter(|checkpoint| checkpoint.id != self.newest) else {
            return;
        };
        let lag_limit = MIN_LAG_LIMIT + target.tables.len() / TABLES_PER_LAG_CHECKPOINT;
        let stall_limit = MIN_LAG_LIMIT.max(target.tables.len());
        self.rate_monitor.has_stalled |= self.convergence.stalled_count >= stall_limit;
        match target.mode {
            Mode::Following { .. } if self.convergence.stalled_count >= HOLD_STALL_MULTIPLE * stall_limit => {
                self.candidate = None;
                self.replace_target(Target::new(checkpoint, Mode::Holding, VecDeque::new()));
            }
            Mode::Following { .. } if !is_chain_broken && self.newer_checkpoints.len() <= lag_limit => {
                let is_local = |digest| self.complete_blobs.contains(&digest);
                let successor = target.successors.front().filter(|next| iter_flushed_tables(next).all(is_local));
                let successor = successor.cloned();
                if self.candidate.is_none()
                    && target.successors.len() < MAX_SUCCESSOR_COUNT
                    && let Some(&next) = self.newer_checkpoints.iter().find(|id| Some(**id) > target.get_last_id())
                {
                    self.load_candidate(next, false);
                }
                self.list_next_manifests().into_iter().for_each(|digest| self.start_download(digest));
                if let Some(successor) = successor
                    && (self.newer_checkpoints.len() >= lag_limit || !self.await_partial_table(&successor))
                {
                    self.tasks.push(Task::Merge { checkpoint, successor });
                }
            }
            Mode::Following { has_kept_up: false } => {
                self.candidate = None;
                self.replace_target(Target::new(checkpoint, Mode::Holding, VecDeque::new()));
            }
            Mode::Holding if !self.is_unavailable(|digest| target.tables.contains_key(digest)) => {}
            Mode::Holding | Mode::Following { has_kept_up: true } => self.load_candidate(self.newest, true),
        }
    }

    /// Returns the manifests that are fetched in parallel, because each takes two round trips.
    pub(super) fn list_next_manifests(&self) -> Vec<Digest> {
        let is_following = !(self.candidate.is_some() && self.is_jumping)
            && self.target.as_ref().is_some_and(|target| target.mode != Mode::Holding);
        self.newer_checkpoints.iter().take(MAX_SUCCESSOR_COUNT).filter(|_| is_following).map(|id| id.root).collect()
    }

    /// Returns whether the merge steps wait for the first incomplete table, whose fetched part is lost if `successor` lacks it.
    /// They wait for at most one table per checkpoint.
    fn await_partial_table(&mut self, successor: &Checkpoint) -> bool {
        let first_download = self.downloads.iter().find(|download| self.get_rank(&download.digest).is_some());
        let Some(&Download { digest, present_bytes, .. }) = first_download else { return false };
        let is_replaced = successor.manifest.iter_tables().all(|table| table.digest != digest);
        let is_needed = is_replaced && present_bytes > 0 && !self.is_unavailable(|other| *other == digest);
        let target = self.target.as_mut().expect("a successor belongs to a target");
        // Before the lag from the last wait has ended, only a table that is mostly present is worth another one.
        let is_affordable = !self.convergence.has_waited || 2 * present_bytes >= target.tables[&digest].length;
        if is_needed && is_affordable && target.awaited_table.is_none() {
            (target.awaited_table, self.convergence.has_waited) = (Some(digest), true);
        }
        is_needed && target.awaited_table == Some(digest)
    }

    pub(super) fn load_candidate(&mut self, id: CheckpointId, is_jumping: bool) {
        (self.candidate, self.is_jumping) = (Some(id), is_jumping);
        if is_jumping {
            self.convergence = Convergence::default();
            self.target.iter_mut().for_each(|target| target.successors.clear());
            self.abandon_unneeded_blobs();
        }
        self.tasks.push(Task::ReadManifest(id));
    }

    /// Handles the manifest of the candidate.
    pub(super) fn handle_candidate(&mut self, checkpoint: Arc<Checkpoint>) {
        self.candidate = None;
        let predecessor = checkpoint.manifest.chain.named_checkpoint;
        match self.target.as_mut().filter(|_| !self.is_jumping) {
            Some(target) if Some(predecessor) == target.get_last_id() => {
                target.successors.push_back(checkpoint.clone());
                iter_flushed_tables(&checkpoint).for_each(|digest| self.start_download(digest));
            }
            Some(target) if Some(predecessor) > target.get_last_id() => {
                self.newer_checkpoints.insert(predecessor);
            }
            _ => self.replace_target(Target::new(checkpoint, Mode::Following { has_kept_up: false }, VecDeque::new())),
        }
    }

    /// Makes the first successor the target, after its merge steps have run.
    pub(super) fn advance_target(&mut self) {
        let Target { mode, mut successors, .. } = self.target.take().expect("merge steps belong to a target");
        let next = successors.pop_front().expect("merge steps lead to a successor");
        let mode = if next.id == self.newest { Mode::Following { has_kept_up: true } } else { mode };
        self.replace_target(Target::new(next, mode, successors));
        let missing_bytes = self.get_progress().missing_bytes;
        let convergence = &mut self.convergence;
        convergence.has_waited &= !self.newer_checkpoints.is_empty();
        convergence.stalled_count += 1;
        if convergence.min_missing_bytes.is_none_or(|min_bytes| missing_bytes < min_bytes) {
            (convergence.min_missing_bytes, convergence.stalled_count) = (Some(missing_bytes), 0);
        }
    }

    fn replace_target(&mut self, target: Target) {
        self.newer_checkpoints.retain(|id| Some(*id) > target.get_id());
        self.convergence.has_waited &= target.mode != Mode::Holding;
        let moved_checkpoint = target.checkpoint.clone().filter(|_| target.mode != Mode::Holding);
        self.target = Some(target);
        self.collect_garbage();
        if let Some(checkpoint) = moved_checkpoint {
            self.rate_monitor.observe_target(self.now, &checkpoint, self.fetched_bytes + self.merged_bytes);
        }
    }

    /// Returns whether a blob that `is_needed` accepts is missing on most peers, or none of them sends it.
    fn is_unavailable(&self, is_needed: impl Fn(&Digest) -> bool) -> bool {
        let is_stalled = |download: &Download| download.is_stalled(self.now, 2 * self.settings.request_timeout);
        let mut needed = self.downloads.iter().filter(|download| is_needed(&download.digest));
        needed.any(|download| is_stalled(download) || 2 * download.lacking_peers.len() > self.peers.len())
    }
}
