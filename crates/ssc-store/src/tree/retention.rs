//! Decides which checkpoints keep their files: the recent ones, and those that syncing peers have leased.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ssc_types::{CheckpointId, Digest, Height, MemberIndex, MonotonicTime};

use crate::checkpoint::Checkpoint;

struct Lease {
    checkpoint: Arc<Checkpoint>,
    expiry: MonotonicTime,
    /// The number of newer checkpoints that the lease survives, however often it is renewed.
    remaining_checkpoints: u64,
}

pub(super) struct Retention {
    lease_timeout: Duration,
    min_lease_checkpoints: u64,
    flush_log_bytes: u64,
    /// Oldest first: the predecessor of the durable checkpoint, and all later ones.
    recent: VecDeque<Arc<Checkpoint>>,
    leases: BTreeMap<(MemberIndex, CheckpointId), Lease>,
}

impl Retention {
    pub fn new(settings: &super::TreeSettings, flush_log_bytes: u64) -> Self {
        Self {
            lease_timeout: settings.lease_timeout,
            min_lease_checkpoints: settings.min_lease_checkpoints,
            flush_log_bytes: flush_log_bytes.max(1),
            recent: VecDeque::new(),
            leases: BTreeMap::new(),
        }
    }

    pub fn add_checkpoint(&mut self, checkpoint: Arc<Checkpoint>) {
        self.recent.push_back(checkpoint);
        self.leases.retain(|_, lease| {
            lease.remaining_checkpoints.checked_sub(1).map(|count| lease.remaining_checkpoints = count).is_some()
        });
    }

    /// Forgets the checkpoints that `durable` supersedes, and returns the blobs that must stay.
    pub fn collect_live_blobs(&mut self, durable: CheckpointId) -> BTreeSet<Digest> {
        while self.recent.get(1).is_some_and(|successor| successor.id.height < durable.height) {
            self.recent.pop_front();
        }
        let leased = self.leases.values().map(|lease| &lease.checkpoint);
        self.recent.iter().chain(leased).flat_map(|checkpoint| checkpoint.iter_blobs()).collect()
    }

    /// Replaces the leases of `peer` by `ids`, unless that names none. Only recent checkpoints get a new lease.
    pub fn set_leases(&mut self, now: MonotonicTime, peer: MemberIndex, ids: [Option<CheckpointId>; 2]) {
        if ids == [None; 2] {
            return;
        }
        self.leases.retain(|(holder, id), _| *holder != peer || ids.contains(&Some(*id)));
        for checkpoint in self.recent.iter().filter(|checkpoint| ids.contains(&Some(checkpoint.id))) {
            self.leases.entry((peer, checkpoint.id)).or_insert_with(|| {
                // A larger state takes longer to fetch. The log that this allows is about as large as the state.
                let extra_checkpoints = checkpoint.manifest.compute_table_bytes() / self.flush_log_bytes;
                Lease {
                    checkpoint: checkpoint.clone(),
                    expiry: now,
                    remaining_checkpoints: self.min_lease_checkpoints + extra_checkpoints,
                }
            });
        }
        self.renew_lease(now, peer);
    }

    pub fn renew_lease(&mut self, now: MonotonicTime, peer: MemberIndex) {
        for (_, lease) in self.leases.iter_mut().filter(|((holder, _), _)| *holder == peer) {
            lease.expiry = now + self.lease_timeout;
        }
    }

    /// Drops the expired leases, and returns the height of the oldest checkpoint that is or can be leased.
    pub fn get_oldest_height(&mut self, now: MonotonicTime) -> Height {
        self.leases.retain(|_, lease| now < lease.expiry);
        let leased = self.leases.values().map(|lease| &lease.checkpoint);
        self.recent.front().into_iter().chain(leased).map(|checkpoint| checkpoint.id.height).min().unwrap_or(0)
    }
}
