//! The phase of a replica, which decides whether it accepts requests and carries streams.

use std::collections::BTreeSet;

use ssc_consensus::Phase;
use ssc_types::{Height, MonotonicTime, Now, ReplicaPhase};

use super::Replica;

/// How far the applied block time may trail the certified one while the replica accepts requests.
const MAX_SERVING_LAG_MS: u64 = 1000;
/// The stall timeout covers at least this many log writes. A block needs two, each of which may wait for an earlier one.
const STALL_TIMEOUT_WRITE_COUNT: u32 = 6;

/// Whether the replica takes work, and the times from which that follows.
pub(super) struct Availability {
    pub is_serving: bool,
    /// The highest certified height that the replica knew when `is_serving` last changed.
    change_height: Height,
    /// Set during a drain: when the admitted requests are given back to their clients.
    pub drain_deadline: Option<MonotonicTime>,
    /// The commands that hold the drain. `None` stands for a signal or the operators, and only a cancellation removes it.
    pub drain_holders: BTreeSet<Option<u64>>,
    /// When a block was last applied, or there was last no work.
    pub last_progress_time: MonotonicTime,
    /// The height of the last vote that has left the replica. Unlike the phase, it shows that the replica can vote.
    pub voted_height: Height,
}

impl Availability {
    pub fn new(now: MonotonicTime) -> Self {
        Self {
            is_serving: false,
            change_height: 0,
            drain_deadline: None,
            drain_holders: BTreeSet::new(),
            last_progress_time: now,
            voted_height: 0,
        }
    }

    /// Returns whether the block at `height` is part of a replay or a catch-up, which ends only after serving starts.
    pub fn is_replayed(&self, height: Height) -> bool {
        !self.is_serving || height <= self.change_height
    }

    pub fn is_draining(&self) -> bool {
        self.drain_deadline.is_some()
    }
}

impl Replica {
    pub(super) fn is_catching_up(&self) -> bool {
        self.exceeds_lag(8, MAX_SERVING_LAG_MS)
    }

    /// Returns whether execution trails the certificates by more than `block_count` blocks and `duration_ms` of block time.
    pub(super) fn exceeds_lag(&self, block_count: Height, duration_ms: u64) -> bool {
        let Some(applied) = self.get_applied_header() else { return true };
        // In an idle group the time of the applied block is old, so a lag of a few blocks says nothing.
        self.consensus.get_highest_certificate().is_some_and(|certificate| {
            certificate.header.height > applied.height + block_count
                && certificate.header.time.0.abs_diff(applied.time.0) > duration_ms
        })
    }

    fn is_quorum_connected(&self) -> bool {
        self.outbox.get_connected_peers().len() + 1 >= self.config.get_group().get_quorum_size()
    }

    pub(super) fn get_phase(&self, now: Now) -> ReplicaPhase {
        if self.upgrade.has_ended_version() {
            return ReplicaPhase::Starting;
        } else if self.state.get_pipeline().is_none() {
            return ReplicaPhase::Syncing;
        }
        let has_quorum = self.is_quorum_connected();
        let stall_timeout =
            self.config.settings.stall_timeout.max(STALL_TIMEOUT_WRITE_COUNT * self.log_writer.get_write_latency());
        // The blocks around an upgrade wait for a checkpoint, and then for empty caches.
        let is_upgrading = self.get_applied_header().is_some_and(ssc_types::Header::is_frozen);
        let upgrade_pause =
            std::time::Duration::from_millis(if is_upgrading { ssc_types::MAX_UPGRADE_PAUSE_MS } else { 0 });
        let is_stalled = now.monotonic > self.availability.last_progress_time + stall_timeout + upgrade_pause;
        let phase = self.consensus.get_status().phase;
        match if self.is_serving_through_handover(phase) { Phase::Active } else { phase } {
            Phase::Starting => ReplicaPhase::Starting,
            Phase::Observing => self.get_observer_phase(),
            _ if self.is_catching_up() => ReplicaPhase::CatchingUp,
            Phase::CatchingUp => ReplicaPhase::CatchingUp,
            Phase::Recovering => ReplicaPhase::Recovering,
            Phase::Active if self.log.may_restart_recovering() => ReplicaPhase::Recovering,
            Phase::Active if !has_quorum || (is_stalled && !self.pool.is_empty()) => ReplicaPhase::NoQuorum,
            Phase::Active => ReplicaPhase::Serving,
        }
    }

    pub(super) fn update_availability(&mut self, now: Now) {
        if self.pool.is_empty() {
            self.availability.last_progress_time = now.monotonic;
        }
        let phase = self.get_phase(now);
        if self.availability.is_serving != (phase == ReplicaPhase::Serving) {
            self.availability.is_serving = !self.availability.is_serving;
            self.availability.change_height =
                self.consensus.get_highest_certificate().map_or(0, |certificate| certificate.header.height);
            tracing::info!(?phase, height = self.log.get_certified_height(), "availability changed");
            self.exchange.set_active(now, self.availability.is_serving);
            if !self.availability.is_serving {
                self.decline_all_requests();
            }
        }
        if !self.availability.is_serving && self.clients.waiters.get_count() > 0 {
            self.decline_unserved_waiters(phase == ReplicaPhase::NoQuorum && self.is_quorum_connected());
        }
    }
}
