//! Which members of a group carry its streams and clients.
//!
//! A quorum does not wait for a slow member, but a stream or a request passes through one member only. Each member
//! therefore measures its *response delay*, the mean wait of a message for the end of the current round of its event
//! loop, and reports it to its peers. All members execute the same blocks, so load raises their delays alike.
//!
//! A member is on *standby* while it leads, lags, drains, has stopped reporting, or has a much longer delay than the median. It
//! still votes and signs. Reports are hints: a member that lies about itself is no worse than one that drops slices.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use ssc_types::{MemberIndex, MonotonicTime};

/// The least time between two measurements. They are taken at commits, so an idle group sends no reports.
const REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// A member that has not reported during this many own measurements is on standby.
const MAX_MISSED_REPORT_COUNT: u32 = 3;
/// A delay is slow above this margin plus a multiple of the median of the peers.
const SLOW_MARGIN_US: f64 = 150.0;
const STANDBY_MULTIPLE: f64 = 2.5;
/// It is lower because the leader delays every block, and has less work than its peers.
const RESIGNATION_MULTIPLE: f64 = 1.5;
/// How many of the last 8 measurements must be slow.
const MIN_SLOW_COUNT: u32 = 6;
/// How many consecutive measurements end a standby for slowness.
const RECOVERY_COUNT: u32 = 64;

/// What a member tells its peers about itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadReport {
    /// Its smoothed response delay.
    pub response_delay_us: u32,
    /// Whether it lags or is slow.
    pub is_standby: bool,
    /// The pause between blocks that it uses as the leader.
    pub pause_us: u32,
    /// Whether its disk has recently limited its batches.
    pub is_disk_slow: bool,
}

#[derive(Clone, Copy, Default)]
struct PeerLoad {
    report: Option<LoadReport>,
    missed_report_count: u32,
}

pub(crate) struct LoadBalancer {
    /// By member. The own entry stays empty.
    peers: Vec<PeerLoad>,
    own_member: MemberIndex,
    interval_start_time: MonotonicTime,
    /// The sum of the squared durations of the rounds since then, in square microseconds.
    squared_duration_sum: u128,
    response_delay_us: u32,
    /// One bit per measurement, the newest lowest, for each of the two thresholds.
    standby_history: u8,
    resignation_history: u8,
    /// The time since the last measurement in which a block waited for the slow own disk.
    disk_wait: Duration,
    /// One bit per measurement: whether that took half of the interval, while a quorum of peers had fast disks.
    disk_history: u8,
    /// The number of measurements until the own standby ends.
    standby_count: u32,
    pub resignation_count: u64,
}

impl LoadBalancer {
    pub fn new(own_member: MemberIndex, member_count: usize, now: MonotonicTime) -> Self {
        Self {
            peers: vec![PeerLoad::default(); member_count],
            own_member,
            interval_start_time: now,
            squared_duration_sum: 0,
            response_delay_us: 0,
            standby_history: 0,
            resignation_history: 0,
            disk_wait: Duration::ZERO,
            disk_history: 0,
            standby_count: 0,
            resignation_count: 0,
        }
    }

    pub fn observe_round(&mut self, duration: Duration) {
        self.squared_duration_sum += duration.as_micros().pow(2);
    }

    /// Records a log write or a wait for a checkpoint, on a disk that limits the own batches.
    pub fn observe_disk_wait(&mut self, duration: Duration) {
        self.disk_wait += duration;
    }

    /// Records that this replica lags or drains. Returns whether that starts a standby, which lasts at least one whole interval.
    pub fn observe_lag(&mut self) -> bool {
        let is_new = self.standby_count == 0;
        self.standby_count = self.standby_count.max(2);
        is_new
    }

    pub fn handle_report(&mut self, member: MemberIndex, report: LoadReport) {
        self.peers[usize::from(member)] = PeerLoad { report: Some(report), missed_report_count: 0 };
    }

    /// Takes a measurement if one is due, and returns whether it did.
    pub fn measure_delay(&mut self, now: MonotonicTime) -> bool {
        let elapsed = now.saturating_sub(self.interval_start_time);
        if elapsed < REPORT_INTERVAL {
            return false;
        }
        self.interval_start_time = now;
        let sample_us = std::mem::take(&mut self.squared_duration_sum) / (2 * elapsed.as_micros());
        let sample_us = sample_us.min(REPORT_INTERVAL.as_micros()) as u32;
        self.response_delay_us = (self.response_delay_us + sample_us) / 2;

        let median_us = self.compute_median_delay_us();
        let exceeds = |multiple: f64| {
            median_us.is_some_and(|median_us| {
                f64::from(self.response_delay_us) > multiple * f64::from(median_us) + SLOW_MARGIN_US
            })
        };
        let [needs_standby, needs_resignation] = [STANDBY_MULTIPLE, RESIGNATION_MULTIPLE].map(exceeds);
        self.standby_history = self.standby_history << 1 | u8::from(needs_standby);
        self.resignation_history = self.resignation_history << 1 | u8::from(needs_resignation);
        let is_disk_bound = 2 * std::mem::take(&mut self.disk_wait) > elapsed;
        let fast_disk_count = self.iter_current_reports().filter(|report| !report.is_disk_slow).count();
        let quorum_size = 2 * ((self.peers.len() - 1) / 3) + 1;
        self.disk_history = self.disk_history << 1 | u8::from(is_disk_bound && fast_disk_count >= quorum_size);
        self.standby_count = if self.is_slow() { RECOVERY_COUNT } else { self.standby_count.saturating_sub(1) };
        for peer in &mut self.peers {
            peer.missed_report_count = peer.missed_report_count.saturating_add(1);
        }
        true
    }

    fn iter_current_reports(&self) -> impl Iterator<Item = LoadReport> {
        self.peers
            .iter()
            .filter(|peer| peer.missed_report_count < MAX_MISSED_REPORT_COUNT)
            .filter_map(|peer| peer.report)
    }

    /// Returns the median of the current reports, if they are so many that it is not below all honest ones.
    fn compute_median_delay_us(&self) -> Option<u32> {
        let mut delays: Vec<_> = self.iter_current_reports().map(|report| report.response_delay_us).collect();
        delays.sort_unstable();
        delays.get((delays.len() / 2).max((self.peers.len() - 1) / 3)).copied()
    }

    /// Returns whether this replica is so slow that it should carry no streams and clients.
    pub fn is_slow(&self) -> bool {
        self.standby_history.count_ones() >= MIN_SLOW_COUNT
    }

    /// Returns whether this replica is so slow that it should not lead.
    pub fn should_resign(&self) -> bool {
        self.resignation_history.count_ones() >= MIN_SLOW_COUNT
    }

    /// Returns whether the own disk would pace the group under this replica, although a quorum of peers has fast ones.
    pub fn is_disk_bound(&self) -> bool {
        self.disk_history.count_ones() >= MIN_SLOW_COUNT
    }

    pub fn build_report(&self, pause: Duration, is_disk_slow: bool) -> LoadReport {
        LoadReport {
            is_disk_slow,
            response_delay_us: self.response_delay_us,
            is_standby: self.standby_count > 0,
            pause_us: pause.as_micros() as u32,
        }
    }

    pub fn count_slow_disks(&self) -> usize {
        self.peers.iter().filter(|peer| peer.report.is_some_and(|report| report.is_disk_slow)).count()
    }

    pub fn iter_standby_members(&self, leader: MemberIndex) -> impl Iterator<Item = MemberIndex> {
        (0..self.peers.len() as MemberIndex).filter(move |&member| self.is_standby(member, leader))
    }

    /// Returns whether `member` is on standby while `leader` leads.
    pub fn is_standby(&self, member: MemberIndex, leader: MemberIndex) -> bool {
        let PeerLoad { report, missed_report_count } = self.peers[usize::from(member)];
        if member == leader {
            self.peers.len() > 1
        } else if member == self.own_member {
            self.standby_count > 0
        } else {
            missed_report_count >= MAX_MISSED_REPORT_COUNT || report.is_some_and(|report| report.is_standby)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs `count` intervals in which the peers report `peer_delays_us`, and the own rounds take `round_ms` each.
    fn run_intervals(balancer: &mut LoadBalancer, count: u32, round_ms: u32, peer_delays_us: &[u32]) {
        for _ in 0..count {
            for (member, &response_delay_us) in (1..).zip(peer_delays_us) {
                balancer.handle_report(member, LoadReport { response_delay_us, ..LoadReport::default() });
            }
            (0..500 / round_ms).for_each(|_| balancer.observe_round(Duration::from_millis(round_ms.into())));
            assert!(balancer.measure_delay(balancer.interval_start_time + REPORT_INTERVAL));
        }
    }

    #[test]
    fn member_that_stays_slower_than_its_peers_is_on_standby_until_it_recovers() {
        let mut balancer = LoadBalancer::new(0, 7, Duration::ZERO);
        run_intervals(&mut balancer, 5, 50, &[500; 6]);
        assert!(!balancer.is_standby(0, 1) && !balancer.should_resign());
        run_intervals(&mut balancer, 1, 50, &[500; 6]);
        assert!(balancer.is_standby(0, 1) && balancer.should_resign());
        run_intervals(&mut balancer, 60, 1, &[500; 6]);
        assert!(balancer.is_standby(0, 1) && !balancer.should_resign());
        run_intervals(&mut balancer, 15, 1, &[500; 6]);
        assert!(!balancer.is_standby(0, 1));
    }

    #[test]
    fn load_on_all_members_changes_nothing_even_if_f_peers_lie() {
        for peer_delays_us in [&[25_000; 6][..], &[0, 0, 25_000, 25_000], &[0, 0], &[u32::MAX; 6]] {
            let mut balancer = LoadBalancer::new(0, 7, Duration::ZERO);
            run_intervals(&mut balancer, 20, 50, peer_delays_us);
            assert!(!balancer.is_standby(0, 1) && !balancer.should_resign(), "{peer_delays_us:?}");
        }
    }

    #[test]
    fn leader_silent_member_and_lagging_member_are_on_standby() {
        let mut balancer = LoadBalancer::new(0, 4, Duration::ZERO);
        run_intervals(&mut balancer, MAX_MISSED_REPORT_COUNT, 1, &[500; 2]);
        assert_eq!([0, 1, 2, 3].map(|member| balancer.is_standby(member, 1)), [false, true, false, true]);
        assert!(balancer.observe_lag() && !balancer.observe_lag() && balancer.is_standby(0, 1));
        run_intervals(&mut balancer, 2, 1, &[500; 3]);
        assert_eq!([0, 1, 2, 3].map(|member| balancer.is_standby(member, 1)), [false, true, false, false]);
        assert!(!LoadBalancer::new(0, 1, Duration::ZERO).is_standby(0, 0));
    }
}
