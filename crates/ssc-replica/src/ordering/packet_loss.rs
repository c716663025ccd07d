//! Whether the links of a member lose significantly more packets than those of its peers.
//!
//! The links between followers carry few packets, so a count of zero losses says little about them. A member therefore
//! compares a lower confidence bound of its own loss with an upper one of the loss that its peers report.

use std::time::Duration;

use ssc_types::{MemberIndex, MonotonicTime};

/// The least time between two samples of the counters.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// The time constant with which the counts decay.
const DECAY_DURATION: Duration = Duration::from_millis(1000);
/// The distances of the bounds from the square root of a decayed count of losses, whose standard deviation is about 0.35.
const LOWER_BOUND_DISTANCE: f64 = 0.5;
const UPPER_BOUND_DISTANCE: f64 = 1.2;
/// The units per packet of the counts in a report.
const REPORT_SCALE: f64 = 10.0;

#[derive(Clone, Copy, Default)]
struct PacketCounts {
    sent_count: f64,
    lost_count: f64,
}

impl PacketCounts {
    fn compute_sum(counts: impl Iterator<Item = Self>) -> Self {
        counts.fold(Self::default(), |sum, counts| Self {
            sent_count: sum.sent_count + counts.sent_count,
            lost_count: sum.lost_count + counts.lost_count,
        })
    }

    /// Returns the loss after `distance` is added to the square root of `lost_count`.
    fn compute_bound_permille(self, distance: f64) -> f64 {
        1000.0 * (self.lost_count.sqrt() + distance).max(0.0).powi(2) / self.sent_count.max(1.0)
    }
}

/// Returns an upper bound of the loss of f + 1 peers together, on the links that do not end at `own_member`. Faulty peers may
/// understate their loss, so the f reports with the lowest bounds do not count.
fn compute_upper_bound_permille<'a>(
    own_member: MemberIndex,
    fault_tolerance: usize,
    reports: impl Iterator<Item = &'a [(u32, u32)]>,
) -> f64 {
    let mut peers = Vec::from_iter(reports.map(|links| {
        let links = links.iter().enumerate().filter(|(receiver, _)| *receiver != usize::from(own_member));
        PacketCounts::compute_sum(links.map(|(_, &(sent_count, lost_count))| PacketCounts {
            sent_count: f64::from(sent_count) / REPORT_SCALE,
            lost_count: f64::from(lost_count) / REPORT_SCALE,
        }))
    }));
    let compute_bound = |counts: PacketCounts| counts.compute_bound_permille(UPPER_BOUND_DISTANCE);
    peers.sort_unstable_by(|left, right| compute_bound(*left).total_cmp(&compute_bound(*right)));
    compute_bound(PacketCounts::compute_sum(peers.into_iter().skip(fault_tolerance).take(fault_tolerance + 1)))
}

#[derive(Default)]
pub(super) struct PacketLoss {
    /// By receiver.
    links: Vec<PacketCounts>,
    sample_time: MonotonicTime,
    /// The lower bound of the own loss at the last measurement.
    lower_bound_permille: f64,
}

impl PacketLoss {
    /// Takes a sample if one is due. `poll_counts` returns how many packets to a member were sent and lost since its last call.
    pub fn sample_links(
        &mut self,
        now: MonotonicTime,
        member_count: usize,
        mut poll_counts: impl FnMut(MemberIndex) -> (u32, i32),
    ) {
        let elapsed = now.saturating_sub(self.sample_time);
        if elapsed < SAMPLE_INTERVAL {
            return;
        }
        self.sample_time = now;
        self.links.resize(member_count, PacketCounts::default());
        let weight = (-elapsed.div_duration_f64(DECAY_DURATION)).exp();
        for (member, link) in (0..).zip(&mut self.links) {
            let (sent_count, lost_count) = poll_counts(member);
            link.sent_count = weight * link.sent_count + f64::from(sent_count);
            link.lost_count = (weight * link.lost_count + f64::from(lost_count)).max(0.0);
        }
    }

    /// Returns the counts for a report.
    pub fn list_counts(&self) -> Vec<(u32, u32)> {
        let scale_count = |count: f64| (REPORT_SCALE * count).round() as u32;
        self.links.iter().map(|link| (scale_count(link.sent_count), scale_count(link.lost_count))).collect()
    }

    /// Takes a measurement, and returns by how much the own loss significantly exceeds that in the `reports` of the peers.
    /// The f worst own links do not count, because faulty peers may drop packets.
    pub fn measure_excess_permille<'a>(
        &mut self,
        own_member: MemberIndex,
        fault_tolerance: usize,
        reports: impl Iterator<Item = &'a [(u32, u32)]>,
    ) -> f64 {
        let mut links = self.links.clone();
        links.sort_unstable_by(|left, right| {
            right.compute_bound_permille(0.0).total_cmp(&left.compute_bound_permille(0.0))
        });
        let counts = PacketCounts::compute_sum(links.into_iter().skip(fault_tolerance));
        let current_permille = counts.compute_bound_permille(-LOWER_BOUND_DISTANCE);
        // The reports date from the previous measurement, so they may precede the start of a loss on all links.
        let own_permille = std::mem::replace(&mut self.lower_bound_permille, current_permille).min(current_permille);
        (own_permille - compute_upper_bound_permille(own_member, fault_tolerance, reports)).max(0.0)
    }
}
