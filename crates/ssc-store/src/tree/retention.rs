//! Decides which files and how much log of superseded checkpoints stay for syncing peers.
//!
//! All leases together pin at most a fixed number of bytes plus a fraction of the state, whatever the peers do. The
//! budget goes first to what a peer cannot compute itself: the log, the manifests and the flushed tables, newest first.
//! The rest goes to the outputs of merges. The [`Pins`] of backups have their own budget.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use ssc_types::{Digest, Height, MemberIndex, MonotonicTime, codec};

use super::pins::Pins;
use crate::SizeScale;
use crate::checkpoint::Checkpoint;

/// Leases pin up to this fraction of the size of the tables, beside [`super::TreeSettings::lease_bytes`].
pub(super) const LEASED_TABLE_DIVISOR: u64 = 16;

struct Lease {
    /// The peer needs the checkpoints from this height on, and the log after it.
    height: Height,
    /// False once the peer fetches the log.
    needs_files: bool,
    expiry: MonotonicTime,
}

#[derive(Clone, Copy)]
struct Blob {
    length: u64,
    /// For a manifest or a flushed table, the height of the checkpoint that added it.
    origin_height: Option<Height>,
    /// The height of the first known checkpoint that has it.
    first_height: Height,
}

/// What a checkpoint needs beyond its successor.
struct Superseded {
    height: Height,
    successor_height: Height,
    log_bytes: u64,
    blobs: BTreeMap<Digest, Blob>,
}

#[derive(Default)]
pub(super) struct Retention {
    lease_timeout: Duration,
    lease_bytes: u64,
    size_scale: SizeScale,
    newest_height: Height,
    newest_blobs: BTreeMap<Digest, Blob>,
    /// Oldest first.
    superseded: VecDeque<Superseded>,
    leases: BTreeMap<MemberIndex, Lease>,
    pub pins: Pins,
    /// A lease has ended since [`Self::collect_live_blobs`] was called.
    pub has_ended_lease: bool,
}

impl Retention {
    pub fn new(settings: &super::TreeSettings) -> Self {
        Self { lease_timeout: settings.lease_timeout, lease_bytes: settings.lease_bytes, ..Self::default() }
    }

    /// Adds the newest checkpoint, whose blocks since the previous one have `log_bytes`.
    pub fn add_checkpoint(&mut self, Checkpoint { id, manifest }: &Checkpoint, log_bytes: u64) {
        self.size_scale = manifest.forecast.size_scale;
        let mut blobs = std::mem::take(&mut self.newest_blobs);
        let root = (id.root, codec::compute_encoded_size(manifest) as u64, Some(id.height));
        let flushed =
            manifest.get_flushed_tables().iter().map(|table| (table.digest, table.get_length(), Some(id.height)));
        let tables = manifest.iter_tables().map(|table| (table.digest, table.get_length(), None));
        for (digest, length, origin_height) in flushed.chain(tables).chain([root]) {
            let blob = blobs.remove(&digest).unwrap_or(Blob { length, origin_height, first_height: id.height });
            self.newest_blobs.entry(digest).or_insert(blob);
        }
        let height = std::mem::replace(&mut self.newest_height, id.height);
        // A predecessor leaves at least its manifest.
        if !blobs.is_empty() {
            self.superseded.push_back(Superseded { height, successor_height: id.height, log_bytes, blobs });
        }
    }

    /// Forgets what neither a restart at `durable_height` nor a lease or a pin within the budget needs, and returns the blobs
    /// that must stay. The predecessor of the durable checkpoint counts as leased, for a sync that is starting.
    pub fn collect_live_blobs(&mut self, durable_height: Height) -> BTreeSet<Digest> {
        self.has_ended_lease = false;
        let old_count = self.superseded.partition_point(|old| old.height < durable_height);
        let predecessor_height = old_count.checked_sub(1).map_or(0, |index| self.superseded[index].height);
        let log_height = self.leases.values().map(|lease| lease.height).fold(predecessor_height, Ord::min);
        let file_leases = self.leases.values().filter(|lease| lease.needs_files);
        let file_height = file_leases.map(|lease| lease.height).fold(Height::MAX, Ord::min);
        let is_essential = |blob: &Blob| blob.origin_height >= Some(file_height.min(predecessor_height));

        for Superseded { height, blobs, .. } in self.superseded.range(..old_count) {
            for (digest, blob) in blobs {
                self.pins.add_replaced_file(*digest, blob.length, blob.first_height..=*height);
            }
        }

        let table_bytes: u64 = self.newest_blobs.values().map(|blob| blob.length).sum();
        let mut budget_bytes = self.size_scale.scale_bytes(self.lease_bytes) + table_bytes / LEASED_TABLE_DIVISOR;
        let mut try_charge = |bytes| budget_bytes.checked_sub(bytes).map(|rest| budget_bytes = rest).is_some();
        let kept = self.superseded.range(..old_count).rev().take_while(|old| {
            let essential_bytes: u64 =
                old.blobs.values().filter(|blob| is_essential(blob)).map(|blob| blob.length).sum();
            old.successor_height > log_height && try_charge(old.log_bytes.saturating_add(essential_bytes))
        });
        let kept_count = kept.count().max(old_count.min(1));
        self.superseded.drain(..old_count - kept_count);
        for Superseded { height, blobs, .. } in self.superseded.range_mut(..kept_count) {
            blobs.retain(|_, blob| is_essential(blob) || (*height >= file_height && try_charge(blob.length)));
        }
        let mut live_blobs =
            self.superseded.iter().flat_map(|old| old.blobs.keys()).chain(self.newest_blobs.keys()).copied().collect();
        self.pins.select_files(&mut live_blobs);
        live_blobs
    }

    /// Returns whether a file stays that only checkpoints below `height` may have.
    pub fn keeps_files_before(&self, height: Height) -> bool {
        self.superseded.front().is_some_and(|old| old.height < height) || self.pins.keeps_files_before(height)
    }

    /// Replaces the lease of `peer` by one of the checkpoints from `height` on.
    pub fn lease_checkpoints(&mut self, now: MonotonicTime, peer: MemberIndex, height: Height) {
        self.leases.insert(peer, Lease { height, needs_files: true, expiry: now + self.lease_timeout });
    }

    /// Replaces the lease of `peer`, if it has one, by one of the log after `height`.
    pub fn lease_log(&mut self, now: MonotonicTime, peer: MemberIndex, height: Height) {
        let renewed = Lease { height, needs_files: false, expiry: now + self.lease_timeout };
        self.leases.entry(peer).and_modify(|lease| *lease = renewed);
    }

    /// Drops the expired leases and pins, and returns the height of the oldest retained checkpoint.
    pub fn get_oldest_height(&mut self, now: MonotonicTime) -> Height {
        self.pins.remove_expired_pins(now);
        let expired_count = self.leases.extract_if(.., |_, lease| now >= lease.expiry).count();
        self.has_ended_lease |= expired_count > 0 && !self.superseded.is_empty();
        self.superseded.front().map_or(self.newest_height, |old| old.height)
    }
}
