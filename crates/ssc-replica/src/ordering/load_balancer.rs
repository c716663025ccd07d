//! Which members of a group carry its streams and clients, and which should not lead.
//!
//! A quorum does not wait for a slow member, but a stream or a request passes through one member only, and every block
//! through the leader. Each member therefore reports how long a message waits for the end of a round of its event loop,
//! and on the [link](super::link_delay) from each peer. All members execute the same blocks, so load raises those delays
//! alike. A member is *slow* if its rounds, or most links to it or from it, take much longer than the others.
//!
//! Under load those delays hide a host that loses half of its CPU time, so members also report their steal time. It depends neither on
//! the load nor on the role, so a small difference suffices: the leader resigns, and at a larger one a member is slow.
//! [Packet loss](super::packet_loss) counts as steal time as far as it significantly exceeds that of the peers.
//!
//! A member is on *standby* while it leads, lags, drains, has stopped reporting or is slow. It still votes and signs.
//! Each member judges only itself, by medians that f peers cannot move beyond the honest reports. So they cannot make a
//! correct leader resign, and a member that lies about itself is no worse than one that drops slices.

use std::time::Duration;

use ssc_types::{MemberIndex, MonotonicTime, View, compute_quorum_size};

use super::link_delay::{LinkDelay, MeanWait};
use super::packet_loss::PacketLoss;
use crate::dissemination::message::LoadReport;

/// The least time between two measurements. They are taken at commits, so an idle group sends no reports.
const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// A member that has not reported during this many own measurements is on standby.
const MAX_MISSED_REPORT_COUNT: u32 = 4;
/// It stays there for this many reports, because the first ones may precede the certificates that show its lag.
const RETURN_REPORT_COUNT: u32 = 3;
/// For how many report intervals a lag keeps a member on standby. They span at least two measurements.
const LAG_STANDBY_COUNT: u32 = 10;
/// A delay is excessive if it exceeds the others by this margin plus a multiple of the typical one.
const EXCESS_MARGIN_US: f64 = 300.0;
const EXCESS_MULTIPLE: f64 = 1.5;
/// A member stays slow until its excess is below that threshold divided by this.
const RECOVERY_DIVISOR: f64 = 4.0;
/// In how many of the last 64 measurements an excessive delay must not have fallen, so that one stall changes no view.
const MIN_EXCESS_COUNT: u32 = 3;
/// The time constant with which the steal time is forgotten.
const STEAL_SMOOTHING_DURATION: Duration = Duration::from_millis(1500);
/// The steal time of a member is compared with this multiple of that of its peers; see `journal/steal-time.md`.
const STEAL_MULTIPLE: f64 = 1.25;
/// An excess loss of 1% of the packets counts as this many percent of steal time; see `journal/bugs/lossy-leader.md`.
const LOSS_MULTIPLE: f64 = 4.0;
/// The excess in thousandths at which a leader resigns, and at which a member is slow. It stays slow down to half of that.
const LEADER_STEAL_MARGIN: f64 = 40.0;
const SLOW_STEAL_MARGIN: f64 = 200.0;
/// The least time between two measurements of the disk.
const DISK_INTERVAL: Duration = Duration::from_millis(500);
/// In how many of the last 8 of those the disk must have been the limit.
const MIN_DISK_BOUND_COUNT: u32 = 6;

#[derive(Clone, Default)]
struct PeerLoad {
    report: Option<LoadReport>,
    missed_report_count: u32,
    /// The number of reports until the standby after a silence ends.
    pending_report_count: u32,
    link: LinkDelay,
}

impl PeerLoad {
    fn get_current_report(&self) -> Option<&LoadReport> {
        self.report.as_ref().filter(|_| self.missed_report_count < MAX_MISSED_REPORT_COUNT)
    }
}

#[derive(Default)]
pub(crate) struct LoadBalancer {
    /// By member. The own entry stays empty.
    peers: Vec<PeerLoad>,
    own_member: MemberIndex,
    /// The current view and its leader.
    leadership: Option<(View, MemberIndex)>,
    interval_start_time: MonotonicTime,
    /// The busy time since the last measurement, and its part of the interval before.
    busy_time: Duration,
    busy_percent: u8,
    round_wait: MeanWait,
    response_delay_us: u32,
    link_delays_us: Vec<u32>,
    excess_us: u32,
    /// One bit per measurement, the newest lowest: whether the delay was excessive and has not fallen.
    excess_history: u64,
    is_slow: bool,
    has_extra_load: bool,
    steal_permille: f64,
    packet_loss: PacketLoss,
    /// By how much the packet loss exceeded that of the peers at the last measurement.
    loss_excess_permille: f64,
    /// The same for the sum of steal time and weighted packet loss.
    steal_excess_permille: f64,
    has_high_steal: bool,
    /// The number of report intervals until the standby for a lag ends.
    lag_count: u32,
    /// Only a commit sets it, so a member resigns at most once while its group certifies nothing.
    may_resign: bool,
    disk_interval_start_time: MonotonicTime,
    /// The time since then in which a block waited for the slow own disk.
    disk_wait: Duration,
    /// One bit per interval: whether that took half of it, while a quorum of peers had fast disks.
    disk_history: u8,
    pub resignation_count: u64,
}

impl LoadBalancer {
    pub fn new(own_member: MemberIndex, member_count: usize, now: MonotonicTime) -> Self {
        Self {
            peers: vec![PeerLoad::default(); member_count],
            own_member,
            interval_start_time: now,
            link_delays_us: vec![0; member_count],
            disk_interval_start_time: now,
            ..Self::default()
        }
    }

    /// Follows a resize, and forgets all measurements.
    pub fn set_member_count(&mut self, member_count: usize, now: MonotonicTime) {
        *self = Self { resignation_count: self.resignation_count, ..Self::new(self.own_member, member_count, now) };
    }

    fn get_fault_tolerance(&self) -> usize {
        (self.peers.len() - 1) / 3
    }

    /// Returns whether `view` is new. The previous leader may be paused, so it is on standby until its next report, unless it is
    /// `resigned_leader`.
    pub fn enter_view(&mut self, view: View, leader: MemberIndex, resigned_leader: Option<MemberIndex>) -> bool {
        let previous = self.leadership.replace((view, leader));
        if let Some((_, member)) = previous.filter(|(_, member)| *member != leader && Some(*member) != resigned_leader)
            && let Some(peer) = self.peers.get_mut(usize::from(member))
        {
            peer.pending_report_count = peer.pending_report_count.max(1);
        }
        previous != self.leadership
    }

    /// Records that `member` answers no ping, which counts like missed reports.
    pub fn observe_silence(&mut self, member: MemberIndex) {
        if let Some(peer) = self.peers.get_mut(usize::from(member)) {
            peer.missed_report_count = peer.missed_report_count.max(MAX_MISSED_REPORT_COUNT);
        }
    }

    /// Returns whether `peer` has stopped reporting.
    pub fn is_silent(&self, peer: MemberIndex) -> bool {
        self.peers[usize::from(peer)].missed_report_count >= MAX_MISSED_REPORT_COUNT
    }

    /// Sets whether this replica carries the streams as the leader. The threshold then rises by the excess of its rounds, and at
    /// most doubles. So it does not rise for packet loss or for a stall between two rounds.
    pub fn set_extra_load(&mut self, has_extra_load: bool) {
        self.has_extra_load = has_extra_load;
    }

    pub fn observe_round(&mut self, duration: Duration) {
        self.round_wait.observe_stall(duration, Duration::ZERO);
    }

    pub fn observe_busy_time(&mut self, duration: Duration) {
        self.busy_time += duration;
    }

    /// Returns the utilization of the busiest member that a block needs: `leader`, or the last of the least busy quorum.
    /// With f false reports, that is at most the utilization of an honest member or the claim of the leader.
    pub fn compute_quorum_utilization(&self, leader: MemberIndex) -> f64 {
        let mut percents = self.collect_values(|_, report| Some(report.busy_percent.into()));
        percents.push(self.busy_percent.into());
        percents.sort_unstable();
        let quorum_percent = percents[compute_quorum_size(self.peers.len()).min(percents.len()) - 1];
        let leader_report = self.iter_current_reports().find(|(member, _)| *member == usize::from(leader));
        let leader_percent = leader_report.map_or(0, |(_, report)| report.busy_percent.into());
        f64::from(quorum_percent.max(leader_percent).min(100)) / 100.0
    }

    pub fn observe_steal(&mut self, fraction: f64, duration: Duration) {
        let weight = duration.div_duration_f64(duration + STEAL_SMOOTHING_DURATION);
        self.steal_permille += weight * (1000.0 * fraction.clamp(0.0, 1.0) - self.steal_permille);
    }

    pub fn sample_packet_loss(&mut self, now: MonotonicTime, poll_counts: impl FnMut(MemberIndex) -> (u32, i32)) {
        self.packet_loss.sample_links(now, self.peers.len(), poll_counts);
    }

    pub fn get_steal_percent(&self) -> u8 {
        (self.steal_permille / 10.0) as u8
    }

    /// Records the arrival of a packet that `member` sent at `send_time_us` of its own clock.
    pub fn observe_arrival(&mut self, now: MonotonicTime, member: MemberIndex, send_time_us: u64) {
        self.peers[usize::from(member)].link.observe_arrival(now, send_time_us);
    }

    /// Forgets the clock of `member`, which may have restarted.
    pub fn reset_link(&mut self, member: MemberIndex) {
        self.peers[usize::from(member)].link = LinkDelay::default();
    }

    /// Records a log write or a wait for a checkpoint, on a disk that limits the own batches.
    pub fn observe_disk_wait(&mut self, duration: Duration) {
        self.disk_wait += duration;
    }

    /// Records that this replica lags or drains. Returns whether that starts a standby.
    pub fn observe_lag(&mut self) -> bool {
        std::mem::replace(&mut self.lag_count, LAG_STANDBY_COUNT) == 0
    }

    pub fn handle_report(&mut self, member: MemberIndex, report: LoadReport) {
        if report.link_delays_us.len() == self.peers.len() {
            let is_silent = self.is_silent(member);
            let peer = &mut self.peers[usize::from(member)];
            peer.pending_report_count =
                if is_silent { RETURN_REPORT_COUNT } else { peer.pending_report_count.saturating_sub(1) };
            (peer.report, peer.missed_report_count) = (Some(report), 0);
        }
    }

    /// Takes a measurement if one is due, and returns whether it did. If `is_host_saturated`, delays vary with the queues
    /// of shared cores and disks more than with the machine, and the threshold doubles.
    pub fn measure_delays(&mut self, now: MonotonicTime, leader: MemberIndex, is_host_saturated: bool) -> bool {
        let elapsed = now.saturating_sub(self.interval_start_time);
        if elapsed < REPORT_INTERVAL {
            return false;
        }
        self.interval_start_time = now;
        self.busy_percent = (100.0 * std::mem::take(&mut self.busy_time).div_duration_f64(elapsed)) as u8;
        self.response_delay_us = self.round_wait.update_mean_us(elapsed);
        self.link_delays_us = self.peers.iter_mut().map(|peer| peer.link.wait.update_mean_us(elapsed)).collect();

        let (excess_us, typical_us) = self.compare_delays_us(leader).unwrap_or_default();
        let base_threshold_us = EXCESS_MULTIPLE * f64::from(typical_us) + EXCESS_MARGIN_US;
        let allowance_us = match (is_host_saturated, self.has_extra_load) {
            (true, _) => base_threshold_us,
            (false, true) => base_threshold_us.min(self.compute_round_excess_us().into()),
            (false, false) => 0.0,
        };
        let threshold_us = base_threshold_us + allowance_us;
        let has_fallen = excess_us < std::mem::replace(&mut self.excess_us, excess_us);
        self.excess_history = self.excess_history << 1 | u64::from(f64::from(excess_us) > threshold_us && !has_fallen);
        self.is_slow = f64::from(excess_us) > threshold_us / if self.is_slow { RECOVERY_DIVISOR } else { 1.0 };
        let reports = self.peers.iter().filter_map(PeerLoad::get_current_report).filter(|report| report.can_lead());
        let counts = reports.map(|report| &report.packet_counts[..]);
        let fault_tolerance = self.get_fault_tolerance();
        self.loss_excess_permille = self.packet_loss.measure_excess_permille(self.own_member, fault_tolerance, counts);
        self.steal_excess_permille = self.compare_steal_permille().unwrap_or(0.0);
        self.has_high_steal =
            self.steal_excess_permille > SLOW_STEAL_MARGIN / if self.has_high_steal { 2.0 } else { 1.0 };

        self.may_resign = true;
        let interval_count = elapsed.div_duration_f64(REPORT_INTERVAL) as u32;
        self.lag_count = self.lag_count.saturating_sub(interval_count.min(LAG_STANDBY_COUNT / 2));
        for peer in &mut self.peers {
            peer.missed_report_count = peer.missed_report_count.saturating_add(1);
        }
        // A member that is cut off from its leader gets the certificates late, from other members.
        if leader != self.own_member && self.peers[usize::from(leader)].missed_report_count >= MAX_MISSED_REPORT_COUNT {
            self.observe_lag();
        }
        true
    }

    /// Takes a measurement of the disk if one is due, and returns whether it did.
    pub fn measure_disk_wait(&mut self, now: MonotonicTime) -> bool {
        let elapsed = now.saturating_sub(self.disk_interval_start_time);
        if elapsed < DISK_INTERVAL {
            return false;
        }
        self.disk_interval_start_time = now;
        let is_disk_bound = 2 * std::mem::take(&mut self.disk_wait) > elapsed;
        let fast_disk_count = self.iter_current_reports().filter(|(_, report)| !report.is_disk_slow).count();
        self.disk_history =
            self.disk_history << 1 | u8::from(is_disk_bound && fast_disk_count > 2 * self.get_fault_tolerance());
        true
    }

    fn iter_current_reports(&self) -> impl Iterator<Item = (usize, &LoadReport)> {
        self.peers.iter().enumerate().filter_map(|(member, peer)| Some((member, peer.get_current_report()?)))
    }

    /// Returns the values of the peers with a current report, in increasing order.
    fn collect_values(&self, compute_value: impl Fn(usize, &LoadReport) -> Option<u32>) -> Vec<u32> {
        let mut values =
            Vec::from_iter(self.iter_current_reports().filter_map(|(peer, report)| compute_value(peer, report)));
        values.sort_unstable();
        values
    }

    /// Returns the median of the values of the peers, if they are so many that it is not below all honest ones.
    fn compute_upper_median(&self, compute_value: impl Fn(usize, &LoadReport) -> Option<u32>) -> Option<u32> {
        let values = self.collect_values(compute_value);
        values.get((values.len() / 2).max(self.get_fault_tolerance())).copied()
    }

    /// Returns the median of the values of the peers, if they are so many that it is not above all honest ones.
    fn compute_lower_median(&self, compute_value: impl Fn(usize, &LoadReport) -> Option<u32>) -> Option<u32> {
        let values = self.collect_values(compute_value);
        values.iter().rev().nth((values.len() / 2).max(self.get_fault_tolerance())).copied()
    }

    /// Returns by how much the wait for the own rounds exceeds that of the peers.
    fn compute_round_excess_us(&self) -> u32 {
        let response_delay_us = self.compute_upper_median(|_, report| Some(report.response_delay_us));
        response_delay_us.map_or(0, |delay_us| self.response_delay_us.saturating_sub(delay_us))
    }

    /// Returns by how much the own delay exceeds that of the peers, and their typical delay.
    fn compare_delays_us(&self, leader: MemberIndex) -> Option<(u32, u32)> {
        let compute_delay_from = |sender: usize| {
            self.compute_upper_median(|peer, report| (peer != sender).then_some(report.link_delays_us[sender]))
        };
        let compute_delay_to = |receiver: usize, report: &LoadReport| {
            self.compute_upper_median(|peer, _| (peer != receiver).then_some(report.link_delays_us[peer]))
        };
        let inbound_us = self
            .compute_lower_median(|peer, _| Some(self.link_delays_us[peer].saturating_sub(compute_delay_from(peer)?)));
        let outbound_us = self.compute_lower_median(|peer, report| {
            Some(report.link_delays_us[usize::from(self.own_member)].saturating_sub(compute_delay_to(peer, report)?))
        });
        // The links of the leader carry more packets, so they lose more.
        let link_excess_us = inbound_us.max(outbound_us).unwrap_or(0) / if leader == self.own_member { 2 } else { 1 };
        let response_delay_us = self.compute_upper_median(|_, report| Some(report.response_delay_us))?;
        let excess_us = link_excess_us.max(self.compute_round_excess_us());
        Some((excess_us, response_delay_us.max(self.compute_upper_median(compute_delay_to).unwrap_or(0))))
    }

    /// Returns by how much the own steal time and packet loss exceed those of f + 1 peers that could lead, of which one is honest.
    fn compare_steal_permille(&self) -> Option<f64> {
        let values = self.collect_values(|_, report| report.can_lead().then_some(report.steal_permille.into()));
        let own_permille = self.steal_permille + LOSS_MULTIPLE * self.loss_excess_permille;
        Some(own_permille - STEAL_MULTIPLE * f64::from(*values.get(self.get_fault_tolerance())?))
    }

    /// Returns whether this replica is so slow that it should carry no streams and clients.
    pub fn is_slow(&self) -> bool {
        self.is_slow || self.has_high_steal
    }

    fn is_repeatedly_slow(&self, min_excess_count: u32) -> bool {
        self.is_slow && self.excess_history.count_ones() >= min_excess_count
    }

    /// Returns whether a leader returns its streams, which may be the cause of its delays. That happens one excess before
    /// it would resign, so carrying them does not postpone a resignation.
    pub fn poll_repeated_slowness(&mut self) -> bool {
        let is_slow = self.is_repeatedly_slow(MIN_EXCESS_COUNT - 1);
        if is_slow {
            self.excess_history = (1 << (MIN_EXCESS_COUNT - 1)) - 1;
        }
        is_slow
    }

    /// Returns whether this replica, which leads, resigns now: it is repeatedly slow and an honest peer is not, such a peer has
    /// less steal time, or its disk would pace the group. Each certificate needs the header of the leader, so a quorum cannot leave that disk behind.
    pub fn poll_resignation(&mut self) -> bool {
        let successor_count = self.iter_current_reports().filter(|(_, report)| report.can_lead()).count();
        // The view of a paused member ends only by a timeout, which a small gain is not worth.
        let next_leader = (self.own_member + 1) % self.peers.len() as MemberIndex;
        let is_due = self.may_resign
            && (self.is_repeatedly_slow(MIN_EXCESS_COUNT) && successor_count > self.get_fault_tolerance()
                || self.has_high_steal
                || self.steal_excess_permille > LEADER_STEAL_MARGIN && !self.is_lagging(next_leader)
                || self.disk_history.count_ones() >= MIN_DISK_BOUND_COUNT);
        if is_due {
            let (excess_us, response_delay_us) = (self.excess_us, self.response_delay_us);
            tracing::info!(
                excess_us,
                response_delay_us,
                steal_permille = self.steal_permille as u16,
                loss_excess_permille = self.loss_excess_permille as u16,
                "resigning, because this replica responds much slower than its peers"
            );
            self.may_resign = false;
            self.resignation_count += 1;
        }
        is_due
    }

    pub fn build_report(&self, pause: Duration, is_disk_slow: bool, carried_pair_count: u16) -> LoadReport {
        LoadReport {
            is_disk_slow,
            carried_pair_count,
            response_delay_us: self.response_delay_us,
            link_delays_us: self.link_delays_us.clone(),
            is_lagging: self.lag_count > 0,
            is_slow: self.is_slow(),
            steal_permille: self.steal_permille as u16,
            packet_counts: self.packet_loss.list_counts(),
            busy_percent: self.busy_percent,
            pause_us: pause.as_micros() as u32,
        }
    }

    pub fn count_slow_disks(&self) -> usize {
        self.peers.iter().flat_map(|peer| &peer.report).filter(|report| report.is_disk_slow).count()
    }

    pub fn iter_standby_members(&self, leader: MemberIndex) -> impl Iterator<Item = MemberIndex> {
        (0..self.peers.len() as MemberIndex).filter(move |&member| self.is_standby(member, leader))
    }

    /// Returns whether `peer` lags, drains or has stopped reporting.
    pub fn is_lagging(&self, peer: MemberIndex) -> bool {
        self.is_silent(peer) || self.peers[usize::from(peer)].report.as_ref().is_some_and(|report| report.is_lagging)
    }

    /// Like [`Self::is_lagging`], but also during the first reports after a silence.
    pub fn may_lag(&self, peer: MemberIndex) -> bool {
        self.peers.get(usize::from(peer)).is_some_and(|entry| entry.pending_report_count > 0 || self.is_lagging(peer))
    }

    /// Returns those of `connected_peers` that are slow and do not lag, if each quorum has one of them.
    pub fn list_needed_slow_peers(&self, connected_peers: &[MemberIndex]) -> Vec<MemberIndex> {
        let current_peers = connected_peers.iter().copied().filter(|&peer| !self.may_lag(peer));
        let (slow_peers, fast_peers): (Vec<_>, Vec<_>) =
            current_peers.partition(|&peer| self.has_reported_slowness(peer));
        if fast_peers.len() < 2 * self.get_fault_tolerance() { slow_peers } else { Vec::new() }
    }

    fn has_reported_slowness(&self, peer: MemberIndex) -> bool {
        self.peers.get(usize::from(peer)).and_then(|peer| peer.report.as_ref()).is_some_and(|report| report.is_slow)
    }

    /// Returns whether `member` is on standby while `leader` leads.
    pub fn is_standby(&self, member: MemberIndex, leader: MemberIndex) -> bool {
        if member == leader {
            self.peers.len() > 1
        } else if member == self.own_member {
            self.lag_count > 0 || self.is_slow()
        } else {
            self.may_lag(member) || self.has_reported_slowness(member)
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Runs `count` intervals of member 0 under leader 1. The delay of a message is given by its sender and receiver.
    fn run_intervals(balancer: &mut LoadBalancer, count: u32, get_delay_ms: impl Fn(u8, u8) -> u32) {
        let members = 0..balancer.peers.len() as MemberIndex;
        for _ in 0..count {
            let start_time = balancer.interval_start_time;
            for peer in members.clone().skip(1) {
                let link_delays_us = members.clone().map(|sender| 5 * get_delay_ms(sender, peer).pow(2)).collect();
                balancer.handle_report(peer, LoadReport { link_delays_us, ..LoadReport::default() });
                for delay in [Duration::ZERO, Duration::from_millis(get_delay_ms(peer, 0).into())] {
                    balancer.observe_arrival(start_time + delay, peer, start_time.as_micros() as u64);
                }
            }
            assert!(balancer.measure_delays(start_time + REPORT_INTERVAL, 1, false));
        }
    }

    #[test]
    fn member_with_delays_in_either_direction_is_slow_until_it_recovers() {
        for (member_count, is_inbound) in [(4, true), (4, false), (7, true), (7, false)] {
            let mut balancer = LoadBalancer::new(0, member_count, Duration::ZERO);
            run_intervals(&mut balancer, MIN_EXCESS_COUNT, |sender, receiver| {
                50 * u32::from(0 == if is_inbound { receiver } else { sender })
            });
            assert!(balancer.is_standby(0, 1) && balancer.poll_resignation());
            assert!(!balancer.poll_resignation(), "a second resignation needs a commit");
            run_intervals(&mut balancer, 100, |_, _| 0);
            assert!(!balancer.is_standby(0, 1) && !balancer.poll_resignation());
        }
    }

    #[test]
    fn utilization_is_that_of_the_leader_or_of_the_last_member_of_the_quorum() {
        for (percents, expected) in [
            (&[20, 30, 40, 50, 100, 255][..], 0.5),
            (&[90, 30, 40, 50, 100, 255], 0.9),
            (&[20, 30, 40, 95], 0.95),
            (&[20, 255], 1.0),
        ] {
            let mut balancer = LoadBalancer::new(0, 7, Duration::ZERO);
            for (peer, &busy_percent) in (1..).zip(percents) {
                let report = LoadReport { busy_percent, link_delays_us: vec![0; 7], ..LoadReport::default() };
                balancer.handle_report(peer, report);
            }
            assert_eq!(balancer.compute_quorum_utilization(1), expected, "{percents:?}");
        }
    }

    #[test]
    fn one_stall_starts_a_standby_and_only_repeated_ones_end_a_view() {
        let mut balancer = LoadBalancer::new(0, 7, Duration::ZERO);
        for round_count in 1..=MIN_EXCESS_COUNT {
            balancer.observe_round(Duration::from_millis(200));
            run_intervals(&mut balancer, 20, |_, _| 0);
            assert!(balancer.is_standby(0, 1));
            assert_eq!(balancer.poll_resignation(), round_count == MIN_EXCESS_COUNT);
        }
    }

    #[test]
    fn standby_ends_within_10_s_after_the_longest_stalls_at_any_commit_rate() {
        for commit_count in [1, 10, 100] {
            let mut balancer = LoadBalancer::new(0, 7, Duration::ZERO);
            for _ in 0..30 {
                balancer.observe_round(Duration::from_millis(250));
                run_intervals(&mut balancer, 1, |_, _| 0);
            }
            assert!(balancer.is_slow());
            for _ in 0..commit_count {
                (1..7).for_each(|peer| {
                    balancer.handle_report(peer, LoadReport { link_delays_us: vec![0; 7], ..LoadReport::default() })
                });
                balancer.measure_delays(
                    balancer.interval_start_time + Duration::from_secs(10) / commit_count,
                    1,
                    false,
                );
            }
            assert!(!balancer.is_slow(), "{commit_count} commits");
        }
    }

    #[test]
    fn delays_of_other_members_do_not_make_a_member_slow() {
        for (member_count, slow_count) in [(4, 1), (4, 2), (4, 3), (7, 2), (7, 4), (7, 6)] {
            for is_inbound in [true, false] {
                let mut balancer = LoadBalancer::new(0, member_count, Duration::ZERO);
                let slow_members = 1..=slow_count;
                run_intervals(&mut balancer, 100, |sender, receiver| {
                    50 * u32::from(slow_members.contains(if is_inbound { &receiver } else { &sender }))
                });
                assert!(!balancer.is_slow(), "{slow_count} of {member_count} members, is_inbound = {is_inbound}");
            }
        }
    }

    #[test]
    fn f_peers_with_any_reports_and_send_times_cannot_make_a_correct_leader_resign() {
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let (fault_tolerance, round_ms) = (random.random_range(1..=4), random.random_range(0..100));
            let mut balancer = LoadBalancer::new(0, 3 * usize::from(fault_tolerance) + 1, Duration::ZERO);
            let lies = [0, random.random(), u32::MAX];
            let lies = [&lies[..], &lies[..1], &lies[2..]][seed as usize % 3];
            for now in (1..100).map(|index| index * REPORT_INTERVAL) {
                for peer in 1..=3 * fault_tolerance {
                    let is_faulty = peer <= fault_tolerance;
                    let mut draw_delay_us =
                        || if is_faulty { *lies.choose(&mut random).unwrap() } else { 5 * round_ms * round_ms };
                    let link_delays_us = (0..=3 * fault_tolerance).map(|_| draw_delay_us()).collect();
                    let report =
                        LoadReport { response_delay_us: draw_delay_us(), link_delays_us, ..LoadReport::default() };
                    balancer.handle_report(peer, report);
                    balancer.observe_arrival(
                        now,
                        peer,
                        if is_faulty { random.random() } else { now.as_micros() as u64 },
                    );
                }
                balancer.observe_round(Duration::from_millis(round_ms.into()));
                assert!(balancer.measure_delays(now, 0, false) && !balancer.poll_resignation(), "seed {seed}");
            }
        }
    }

    #[test]
    fn leader_resigns_for_steal_time_only_if_f_plus_one_peers_have_less() {
        for (own_permille, peer_permilles, resigns, is_slow) in [
            (30, [0; 6], false, false),
            (60, [0; 6], true, false),
            (400, [0, 0, 300, 300, 400, 400], false, false),
            (400, [0, 0, 200, 500, 500, 500], true, false),
            (400, [0, 0, 100, 500, 500, 500], true, true),
        ] {
            let mut balancer = LoadBalancer::new(0, 7, Duration::ZERO);
            for (peer, steal_permille) in (1..).zip(peer_permilles) {
                let link_delays_us = vec![0; 7];
                balancer.handle_report(peer, LoadReport { steal_permille, link_delays_us, ..LoadReport::default() });
            }
            balancer.observe_steal(f64::from(own_permille) / 1000.0, Duration::from_secs(100));
            assert!(balancer.measure_delays(REPORT_INTERVAL, 0, false));
            assert_eq!((balancer.poll_resignation(), balancer.is_slow()), (resigns, is_slow), "{peer_permilles:?}");
        }
    }

    /// The member count, and the packets per interval on a link of the leader and on one between followers.
    const TRAFFIC_CASES: [(u8, u32, u32); 6] = [(4, 3, 1), (4, 30, 1), (4, 30, 10), (7, 3, 1), (7, 30, 1), (7, 30, 10)];

    /// Runs a group under leader 0, in which the loss of each link starts after 5 s and lasts for 20 s. The last `liar_count` members
    /// report no loss. Returns the time from that start to the resignation.
    fn measure_resignation_delay(
        seed: u64,
        (member_count, leader_packet_count, follower_packet_count): (u8, u32, u32),
        liar_count: u8,
        get_loss_fraction: impl Fn(u8, u8) -> f64,
    ) -> Option<Duration> {
        let (mut random, start_time) = (StdRng::seed_from_u64(seed), Duration::from_secs(5));
        let create_balancer = |member| LoadBalancer::new(member, member_count.into(), Duration::ZERO);
        let mut balancers = Vec::from_iter((0..member_count).map(create_balancer));
        (1..250).map(|index| index * REPORT_INTERVAL).find_map(|now| {
            for sender in 0..member_count {
                let balancer = &mut balancers[usize::from(sender)];
                balancer.sample_packet_loss(now, |receiver| {
                    let count = if sender.min(receiver) == 0 { leader_packet_count } else { follower_packet_count };
                    let sent_count = count * u32::from(sender != receiver);
                    let fraction = if now > start_time { get_loss_fraction(sender, receiver) } else { 0.0 };
                    (sent_count, (0..sent_count).filter(|_| random.random_bool(fraction)).count() as i32)
                });
                if sender == 0 {
                    assert!(balancer.measure_delays(now, 0, false));
                    continue;
                }
                let mut report = balancer.build_report(Duration::ZERO, false, 0);
                if sender >= member_count - liar_count {
                    report.packet_counts.fill((u32::MAX, 0));
                }
                balancers[0].handle_report(sender, report);
            }
            balancers[0].poll_resignation().then(|| now - start_time)
        })
    }

    #[test]
    fn equal_packet_loss_on_all_links_causes_no_resignation_at_any_packet_rates() {
        for (case, seed) in TRAFFIC_CASES.into_iter().flat_map(|case| (0..10).map(move |seed| (case, seed))) {
            for (fraction, liar_count) in [(0.01, 1), (0.03, (case.0 - 1) / 3), (0.05, 1), (0.1, 0), (0.2, 0)] {
                let delay = measure_resignation_delay(seed, case, liar_count, |_, _| fraction);
                assert_eq!(delay, None, "seed {seed}, {case:?}, fraction {fraction}");
            }
        }
    }

    #[test]
    fn leader_resigns_within_2_s_for_packet_loss_on_most_links_but_not_on_f() {
        // The fewer packets the followers exchange, the higher is the loss that differs significantly from theirs.
        for (case, fraction) in [((7, 10, 2), 0.05), ((7, 10, 1), 0.1), ((4, 30, 10), 0.05), ((4, 10, 2), 0.1)] {
            for seed in 0..10 {
                let delay =
                    measure_resignation_delay(
                        seed,
                        case,
                        0,
                        |sender, receiver| {
                            if sender.min(receiver) == 0 { fraction } else { 0.0 }
                        },
                    );
                assert!(delay.is_some_and(|delay| delay.as_secs() < 2), "seed {seed}, {case:?}: {delay:?}");
                for (link_count, fraction) in [((case.0 - 1) / 3, 1.0), (case.0, 0.005)] {
                    let delay = measure_resignation_delay(seed, case, 0, |sender, receiver| {
                        if sender == 0 && receiver <= link_count { fraction } else { 0.0 }
                    });
                    assert_eq!(delay, None, "seed {seed}, {case:?}, {link_count} links lose {fraction}");
                }
            }
        }
    }

    #[test]
    fn leader_hands_over_to_a_silent_member_only_for_a_high_steal_time() {
        for (own_fraction, resigns) in [(0.1, false), (0.3, true)] {
            let mut balancer = LoadBalancer::new(0, 7, Duration::ZERO);
            balancer.observe_steal(own_fraction, Duration::from_secs(100));
            run_intervals(&mut balancer, 1, |_, _| 0);
            balancer.peers[1].missed_report_count = MAX_MISSED_REPORT_COUNT;
            assert_eq!(balancer.poll_resignation(), resigns, "own_fraction = {own_fraction}");
        }
    }

    #[test]
    fn leader_that_returns_its_streams_resigns_only_at_a_further_excess() {
        let mut balancer = LoadBalancer::new(0, 7, Duration::ZERO);
        for round_count in 1..MIN_EXCESS_COUNT {
            balancer.observe_round(Duration::from_millis(200));
            run_intervals(&mut balancer, 1, |_, _| 0);
            assert_eq!(balancer.poll_repeated_slowness(), round_count == MIN_EXCESS_COUNT - 1);
        }
        run_intervals(&mut balancer, 5, |_, _| 0);
        assert!(balancer.is_slow() && !balancer.poll_resignation());
        balancer.observe_round(Duration::from_millis(200));
        run_intervals(&mut balancer, 1, |_, _| 0);
        assert!(balancer.poll_resignation());
    }

    #[test]
    fn extra_load_raises_the_threshold_only_for_long_rounds() {
        // Each delay gives a mean wait between the threshold of 0.3 ms and twice that.
        for (has_extra_load, round_ms, link_ms, is_slow) in
            [(false, 10, 0, true), (true, 10, 0, false), (true, 12, 0, true), (true, 0, 10, true)]
        {
            let mut balancer = LoadBalancer::new(0, 7, Duration::ZERO);
            balancer.set_extra_load(has_extra_load);
            for _ in 0..200 {
                balancer.observe_round(Duration::from_millis(round_ms));
                run_intervals(&mut balancer, 1, |sender, _| link_ms * u32::from(sender == 0));
            }
            assert_eq!(balancer.is_slow(), is_slow, "{has_extra_load}, {round_ms} ms, {link_ms} ms");
        }
    }

    #[test]
    fn previous_leader_is_on_standby_until_it_reports() {
        let mut balancer = LoadBalancer::new(0, 4, Duration::ZERO);
        assert!(balancer.enter_view(1, 1, None) && !balancer.enter_view(1, 1, None) && balancer.enter_view(2, 2, None));
        assert!(balancer.is_standby(1, 2) && !balancer.is_lagging(1) && !balancer.is_standby(3, 2));
        run_intervals(&mut balancer, 1, |_, _| 0);
        assert!(!balancer.is_standby(1, 2));
    }

    #[test]
    fn silent_member_stays_on_standby_for_its_first_reports_and_resigned_leader_does_not() {
        let mut balancer = LoadBalancer::new(0, 4, Duration::ZERO);
        balancer.enter_view(1, 1, None);
        balancer.enter_view(2, 2, Some(1));
        balancer.observe_silence(3);
        assert!(!balancer.is_standby(1, 2));
        for _ in 0..=RETURN_REPORT_COUNT {
            assert!(balancer.is_standby(3, 2));
            run_intervals(&mut balancer, 1, |_, _| 0);
        }
        assert!(!balancer.is_standby(3, 2));
    }

    #[test]
    fn leader_silent_member_lagging_member_and_member_without_its_leader_are_on_standby() {
        let mut balancer = LoadBalancer::new(0, 4, Duration::ZERO);
        balancer.peers[3].missed_report_count = MAX_MISSED_REPORT_COUNT;
        assert_eq!([0, 1, 2, 3].map(|member| balancer.is_standby(member, 1)), [false, true, false, true]);
        assert!(balancer.observe_lag() && !balancer.observe_lag() && balancer.is_standby(0, 1));
        run_intervals(&mut balancer, LAG_STANDBY_COUNT, |_, _| 0);
        assert_eq!([0, 1, 2, 3].map(|member| balancer.is_standby(member, 1)), [false, true, false, false]);
        balancer.peers[1].missed_report_count = MAX_MISSED_REPORT_COUNT;
        assert!(balancer.measure_delays(100 * REPORT_INTERVAL, 1, false) && balancer.is_standby(0, 1));
        assert!(!LoadBalancer::new(0, 1, Duration::ZERO).is_standby(0, 0));
    }

    /// Runs `count` intervals in which the first peers report `peer_delays_us`, and the own rounds take `round_ms` each.
    fn run_rounds(balancer: &mut LoadBalancer, count: u32, round_ms: u32, peer_delays_us: &[u32]) {
        for _ in 0..count {
            for (peer, &response_delay_us) in (1..).zip(peer_delays_us) {
                let link_delays_us = vec![0; balancer.link_delays_us.len()];
                balancer.handle_report(peer, LoadReport { response_delay_us, link_delays_us, ..LoadReport::default() });
            }
            (0..100 / round_ms).for_each(|_| balancer.observe_round(Duration::from_millis(round_ms.into())));
            assert!(balancer.measure_delays(balancer.interval_start_time + REPORT_INTERVAL, 1, false));
        }
    }

    #[test]
    fn member_with_long_rounds_stays_on_standby_until_its_delay_is_far_below_the_threshold() {
        let mut balancer = LoadBalancer::new(0, 7, Duration::ZERO);
        run_rounds(&mut balancer, 100, 50, &[500; 6]);
        assert!(balancer.is_standby(0, 1) && balancer.poll_resignation());
        while balancer.excess_us > 500 {
            run_rounds(&mut balancer, 1, 1, &[500; 6]);
        }
        assert!(balancer.is_standby(0, 1) && !balancer.poll_resignation());
        run_rounds(&mut balancer, 30, 1, &[500; 6]);
        assert!(!balancer.is_standby(0, 1));
    }

    #[test]
    fn load_on_all_members_changes_nothing_even_if_f_peers_lie_and_others_are_silent() {
        for peer_delays_us in [&[25_000; 6][..], &[0, 0, 25_000, 25_000], &[0, 0, 25_000], &[0, 0], &[u32::MAX; 6]] {
            let mut balancer = LoadBalancer::new(0, 7, Duration::ZERO);
            for _ in 0..100 {
                run_rounds(&mut balancer, 1, 50, peer_delays_us);
                assert!(!balancer.is_standby(0, 1) && !balancer.poll_resignation(), "{peer_delays_us:?}");
            }
        }
    }

    #[test]
    fn member_is_on_standby_once_it_has_missed_enough_reports() {
        let mut balancer = LoadBalancer::new(0, 4, Duration::ZERO);
        for count in 1..=MAX_MISSED_REPORT_COUNT {
            run_rounds(&mut balancer, 1, 1, &[500; 2]);
            assert_eq!([2, 3].map(|member| balancer.is_standby(member, 1)), [false, count == MAX_MISSED_REPORT_COUNT]);
        }
    }
}
