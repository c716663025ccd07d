//! The *weight* of a service, which is what the balancer evens out. It equals the load, except for dominant services.
//!
//! A service cannot be divided, and all its callers wait for the blocks of one group. So its weight includes a headroom
//! that grows with its share of a group. A service that fills a group weighs as much as that group, because the rest of its
//! load says nothing about what the other groups have to carry. No weight depends on the group of the service.

use ssc_types::Slot;

use crate::group_load::GroupLoad;

/// Differences in weight are relative to the mean of the groups, or to this tenth of a core if that is greater.
pub const MIN_SCALE: f64 = 100e6;
/// All headrooms together are at most this fraction of the load of the cluster, which bounds their cost in capacity.
const MAX_HEADROOM_FRACTION: f64 = 0.03;

pub struct GroupWeight {
    /// The slot and the weight of each of the busiest services.
    pub hot_services: Vec<(Slot, f64)>,
    /// The weight of all other services.
    pub remainder: f64,
}

impl GroupWeight {
    /// The loads of services are estimates from another period, so their sum can exceed the load of the group.
    fn from_load(GroupLoad { load, hot_services, .. }: &GroupLoad) -> Self {
        let hot_load: f64 = hot_services.iter().map(|(_, load)| load).sum();
        let factor = if hot_load > *load { load / hot_load } else { 1.0 };
        let hot_services = hot_services.iter().map(|(slot, load)| (*slot, load * factor)).collect();
        Self { hot_services, remainder: (load - hot_load).max(0.0) }
    }

    fn iter_hot_weights(&self) -> impl Iterator<Item = f64> {
        self.hot_services.iter().map(|(_, weight)| *weight)
    }

    pub fn find_max_service_weight(&self) -> f64 {
        self.iter_hot_weights().fold(0.0, f64::max)
    }

    pub fn compute_total(&self) -> f64 {
        self.remainder + self.iter_hot_weights().sum::<f64>()
    }
}

pub struct Weights {
    pub groups: Vec<GroupWeight>,
    /// The mean weight of the groups.
    pub mean: f64,
}

impl Weights {
    pub fn from_loads(loads: &[GroupLoad]) -> Self {
        let mut groups = Vec::from_iter(loads.iter().map(GroupWeight::from_load));
        let share = compute_fair_share(&groups).max(1.0);
        let compute_headroom = |load: f64| (load * load / share).min(share - load).max(0.0);
        let total_headroom: f64 = groups.iter().flat_map(GroupWeight::iter_hot_weights).map(compute_headroom).sum();
        let factor = (MAX_HEADROOM_FRACTION * share * groups.len() as f64 / total_headroom.max(1.0)).min(1.0);
        update_hot_weights(&mut groups, |load| load + factor * compute_headroom(load));
        let max_weight = compute_fair_share(&groups).max(MIN_SCALE);
        update_hot_weights(&mut groups, |weight| weight.min(max_weight));
        let mean = groups.iter().map(GroupWeight::compute_total).sum::<f64>() / groups.len() as f64;
        Self { groups, mean }
    }

    pub fn get_scale(&self) -> f64 {
        self.mean.max(MIN_SCALE)
    }

    /// Returns by which fraction of the scale group `index` exceeds both the mean and its heaviest service.
    pub fn compute_excess(&self, index: usize) -> f64 {
        let group = &self.groups[index];
        (group.compute_total() - group.find_max_service_weight().max(self.mean)) / self.get_scale()
    }
}

/// Returns the mean weight of the groups that remain after each service that exceeds that mean has got its own.
fn compute_fair_share(groups: &[GroupWeight]) -> f64 {
    let mut weights = Vec::from_iter(groups.iter().flat_map(GroupWeight::iter_hot_weights));
    weights.sort_unstable_by(f64::total_cmp);
    let (mut total, mut group_count) =
        (groups.iter().map(GroupWeight::compute_total).sum::<f64>(), groups.len() as f64);
    while let Some(weight) = weights.pop_if(|weight| group_count > 1.0 && *weight > total / group_count) {
        (total, group_count) = (total - weight, group_count - 1.0);
    }
    total / group_count
}

fn update_hot_weights(groups: &mut [GroupWeight], compute_weight: impl Fn(f64) -> f64) {
    for (_, weight) in groups.iter_mut().flat_map(|group| &mut group.hot_services) {
        *weight = compute_weight(*weight);
    }
}
