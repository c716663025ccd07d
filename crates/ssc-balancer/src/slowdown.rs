//! The *slowdown* of a group: how many times as long its quorum takes for the same block as the median group.
//!
//! Groups execute different blocks, and the fixed part of the time of a block is unknown. If it were all, the slowdown would be the
//! ratio of the times per block. If it were nothing, it would be the ratio of the times per load. So these two ratios bound it.
//! Steal time also delays the wake-ups between two executions, so both bounds are at least the ratio of the steal factors, if that exceeds 1.
//!
//! **Invariant:** an estimate starts at 1, and changes only while it is outside those bounds. On equal hosts they include 1 at any
//! load, so a difference in load, such as the one that the balancer itself causes, never counts as one in speed.

use crate::group_load::{BlockCost, GroupLoad, compute_median};

/// The number of intervals over which an estimate is smoothed.
const SMOOTHING_INTERVAL_COUNT: u32 = 30;
/// At the start, the estimate of 1 counts as this many intervals.
const INITIAL_INTERVAL_COUNT: u32 = 3;
/// An estimate up to this has no effect, and one from its square on has the full effect.
const NEGLIGIBLE_SLOWDOWN: f64 = 1.15;
/// The most that one interval counts for. It bounds the effect of a stall, and how much load a group loses.
const MAX_SLOWDOWN: f64 = 3.0;

#[derive(Clone, Default)]
struct Estimate {
    log_slowdown: f64,
    interval_count: u32,
}

#[derive(Default)]
pub struct SlowdownEstimator {
    groups: Vec<Estimate>,
}

impl SlowdownEstimator {
    /// Adds an interval. `loads` has an entry for each group. The estimate of an idle group stays.
    pub fn observe_loads(&mut self, loads: &[GroupLoad]) {
        if loads.len() != self.groups.len() {
            self.groups = vec![Estimate::default(); loads.len()];
        }
        let costs =
            Vec::from_iter(loads.iter().enumerate().filter_map(|(index, load)| Some((index, load.block_cost?))));
        for &(index, cost) in costs.iter().filter(|_| costs.len() > 1) {
            let others = costs.iter().filter(|(other_index, _)| *other_index != index);
            let (lower_bounds, upper_bounds): (Vec<_>, Vec<_>) =
                others.map(|(_, other)| compute_slowdown_bounds(cost, *other)).unzip();
            let [lower, upper] = [lower_bounds, upper_bounds]
                .map(|bounds| compute_median(bounds).clamp(1.0 / NEGLIGIBLE_SLOWDOWN, MAX_SLOWDOWN).ln());
            let Estimate { log_slowdown, interval_count } = &mut self.groups[index];
            *interval_count = (*interval_count + 1).min(SMOOTHING_INTERVAL_COUNT - INITIAL_INTERVAL_COUNT);
            let error = log_slowdown.max(lower).min(upper) - *log_slowdown;
            *log_slowdown += error / f64::from(INITIAL_INTERVAL_COUNT + *interval_count);
        }
    }

    /// Iterates over the factor, of at least 1, by which the capacity of each group is divided.
    pub fn iter_slowdowns(&self) -> impl Iterator<Item = f64> {
        self.groups.iter().map(|Estimate { log_slowdown, .. }| {
            log_slowdown.min(2.0 * (log_slowdown - NEGLIGIBLE_SLOWDOWN.ln())).max(0.0).exp()
        })
    }
}

/// Returns the least and the greatest factor by which the group with `cost` can be slower than that with `other`.
fn compute_slowdown_bounds(cost: BlockCost, other: BlockCost) -> (f64, f64) {
    let (block_ratio, load_ratio) = (cost.us_per_block / other.us_per_block, cost.us_per_load / other.us_per_load);
    let min_ratio = Some(cost.steal_factor / other.steal_factor).filter(|ratio| *ratio > 1.0).unwrap_or(0.0);
    (block_ratio.min(load_ratio).max(min_ratio), block_ratio.max(load_ratio).max(min_ratio))
}
