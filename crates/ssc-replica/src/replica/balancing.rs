//! Exchanges load reports, and moves streams and leadership away from members on standby.

use std::time::Duration;

use ssc_types::{Height, MemberIndex, Now, ReplicaId};

use super::Replica;
use crate::dissemination::message::LoadReport;
use crate::dissemination::message::PeerMessage;
use crate::ordering::leader_streams::LeaderLoad;

/// How far, in blocks and in block time, execution may trail the certificates while the replica admits requests.
const MAX_LAG_BLOCK_COUNT: Height = 3;
const MAX_LAG_MS: u64 = 200;
/// The group stalls if batches wait for a block for this long, plus this many times the usual duration of the first phase.
const MIN_STALL_DURATION: Duration = Duration::from_millis(200);
const STALL_PREPARE_LATENCY_COUNT: u32 = 4;

/// Which controllers currently act on a replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ControllerStatus {
    /// Whether batches wait for a pause after each certificate.
    pub is_pausing: bool,
    /// Whether the replica is on standby because it responds much slower than its peers.
    pub is_slow: bool,
    /// Whether the replica leads and carries the streams.
    pub is_carrying_leader: bool,
    /// Whether the admission window is below its initial size.
    pub is_window_reduced: bool,
    /// How often the replica has resigned as the leader because it was slow.
    pub resignation_count: u64,
    /// What a block is charged for each storage read.
    pub read_fuel: u64,
    /// Whether the share of a service is reduced because it takes longer than its fuel.
    pub has_slow_service: bool,
}

impl Replica {
    /// Returns which controllers act.
    pub fn get_controller_status(&self) -> ControllerStatus {
        ControllerStatus {
            is_pausing: !self.pacer.get_pause().is_zero(),
            is_slow: self.load_balancer.is_slow(),
            is_carrying_leader: self.is_leader() && self.leader_streams.is_carrying(),
            is_window_reduced: self.clients.admission.is_window_reduced(),
            resignation_count: self.load_balancer.resignation_count,
            read_fuel: self.state.get_executor_status().map_or(0, |status| status.get_group_costs().read_fuel),
            has_slow_service: self
                .state
                .get_executor_status()
                .is_some_and(|status| !status.get_group_costs().slow_services.is_empty()),
        }
    }

    /// Records the time from the arrival of a burst of inputs until the driver had sent what they caused.
    pub fn observe_round(&mut self, duration: Duration) {
        self.load_balancer.observe_round(duration);
        self.paced_batches.observe_round(duration);
    }

    /// Records that a block has waited for the own disk. It counts only while that disk limits the own batches.
    pub(super) fn observe_disk_wait(&mut self, duration: Duration) {
        if self.write_throttle.is_disk_slow() {
            self.load_balancer.observe_disk_wait(duration);
        }
    }

    /// Sets how much the driver's thread waits for a core: 0 if it has one of its own, and 1 if it waits most of the time.
    pub fn set_cpu_contention(&mut self, contention: f64) {
        self.pacer.set_cpu_contention(contention);
    }

    /// Records that the hypervisor has withheld `fraction` of the CPU time of the host during the last `duration`.
    pub fn observe_steal(&mut self, fraction: f64, duration: Duration) {
        self.load_balancer.observe_steal(fraction, duration);
    }

    /// Samples the packet loss if that is due. `poll_counts` returns how many packets to a member were sent and lost since its last call.
    pub fn sample_packet_loss(&mut self, now: Now, mut poll_counts: impl FnMut(ReplicaId) -> (u32, i32)) {
        let own_id = self.config.id;
        self.load_balancer.sample_packet_loss(now.monotonic, |member| poll_counts(ReplicaId { member, ..own_id }));
    }

    /// Returns the leader. The next block waits for it, so the driver writes to it first.
    pub fn get_leader(&self) -> ReplicaId {
        ReplicaId { member: self.consensus.get_status().leader, ..self.config.id }
    }

    pub(super) fn is_leader(&self) -> bool {
        self.get_leader() == self.config.id
    }

    /// A quorum does not wait for its slowest members, and their replies and slices would be late by their lag.
    pub(super) fn is_execution_delayed(&self) -> bool {
        self.exceeds_lag(MAX_LAG_BLOCK_COUNT, MAX_LAG_MS)
    }

    pub(super) fn is_standby(&self, member: MemberIndex) -> bool {
        self.load_balancer.is_standby(member, self.consensus.get_status().leader)
    }

    /// Iterates over the peers whose batches the next block waits for.
    pub(super) fn iter_batch_senders(&self) -> impl Iterator<Item = MemberIndex> + Clone {
        self.outbox.get_connected_peers().iter().copied().filter(|&peer| !self.is_standby(peer))
    }

    pub(super) fn build_load_report(&self) -> PeerMessage {
        let (pause, is_disk_slow) = (self.pacer.get_pause(), self.write_throttle.is_disk_slow());
        let pair_count = if self.is_leader() { self.leader_streams.get_pair_count() } else { 0 };
        PeerMessage::Load(self.load_balancer.build_report(pause, is_disk_slow, pair_count))
    }

    pub(super) fn handle_load_report(&mut self, now: Now, member: MemberIndex, report: LoadReport) {
        self.idle_time.observe_report(now.monotonic, member);
        let leader = self.consensus.get_status().leader;
        if member == leader {
            self.pacer.set_pause(Duration::from_micros(report.pause_us.into()));
            self.leader_streams.follow_leader(report.carried_pair_count);
        }
        self.load_balancer.handle_report(member, report);
        self.consensus.set_member_silent(member, false);
        self.clients.admission.set_quorum_utilization(self.load_balancer.compute_quorum_utilization(leader));
    }

    /// Sends a report if one is due. At a commit, it shares a packet with the next batch.
    pub(super) fn report_load(&mut self, now: Now) {
        let leader = self.consensus.get_status().leader;
        let is_host_saturated = self.pacer.is_contended() || self.write_throttle.is_group_slow();
        let has_extra_load = self.is_leader() && self.leader_streams.is_carrying();
        self.load_balancer.set_extra_load(has_extra_load);
        if !self.load_balancer.measure_delays(now.monotonic, leader, is_host_saturated) {
            return;
        }
        // Only a commit renews this, so a member that has no commit to report on keeps its views.
        for &peer in self.outbox.get_connected_peers() {
            if peer != leader && self.load_balancer.is_silent(peer) {
                self.consensus.set_member_silent(peer, true);
            }
        }
        self.clients.admission.set_quorum_utilization(self.load_balancer.compute_quorum_utilization(leader));
        if self.is_leader() && self.config.get_group().members.len() > 1 {
            let is_slow =
                if has_extra_load { self.load_balancer.poll_repeated_slowness() } else { self.load_balancer.is_slow() };
            let load = LeaderLoad { is_slow, block_cost: self.pacer.get_block_cost() };
            self.leader_streams.update_pair_count(now.monotonic, load, self.exchange.get_group_count());
        }
        if self.load_balancer.measure_disk_wait(now.monotonic) && leader == self.config.id.member {
            self.pacer.update_pause();
        }
        // A member that fetches its state misses blocks, so its peers must take it for absent.
        if self.state.get_pipeline().is_some() {
            self.outbox.broadcast(&self.build_load_report());
        }
    }

    /// Reports a lag at once, and tells the exchange who is on standby. A slow member resigns before its first proposal.
    pub(super) fn balance_load(&mut self, now: Now) {
        let status = self.consensus.get_status();
        let resigned_leader = self.consensus.get_resigned_leader();
        if self.load_balancer.enter_view(status.view, status.leader, resigned_leader) {
            self.leader_streams.handle_view_change(now.monotonic, resigned_leader);
            self.consensus.iter_silent_members().for_each(|member| self.load_balancer.observe_silence(member));
        }
        if self.consensus.is_leading() && self.load_balancer.poll_resignation() {
            self.consensus.resign(now);
        }
        self.write_throttle
            .set_peers_slow(self.load_balancer.count_slow_disks() + 1 >= self.config.get_group().get_quorum_size());
        if (self.is_execution_delayed() || self.availability.is_draining()) && self.load_balancer.observe_lag() {
            self.outbox.broadcast(&self.build_load_report());
        }
        if self.is_leader() {
            self.consensus.set_lagging_members(|member| member != status.leader && self.load_balancer.may_lag(member));
        }
        self.exchange.set_standby_members(self.load_balancer.iter_standby_members(status.leader));
        let is_standby =
            |member| !self.config.get_group().has_index(member) || self.load_balancer.is_standby(member, status.leader);
        let previous_carrier = self.leader_streams.poll_previous_carrier(now.monotonic, is_standby);
        let leader_carrier = (status.leader, self.leader_streams.get_pair_count().into());
        self.exchange.set_preferred_carriers(&[leader_carrier, previous_carrier.unwrap_or_default()]);
        let max_block_interval = MIN_STALL_DURATION + STALL_PREPARE_LATENCY_COUNT * self.pacer.get_prepare_latency();
        if self.is_execution_delayed()
            || self.is_sending_slices()
            || now.monotonic > self.availability.last_progress_time + max_block_interval
        {
            self.exchange.observe_stall(now);
        }
    }
}
