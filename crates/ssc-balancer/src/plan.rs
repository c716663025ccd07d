//! Chooses ranges of slots whose moves even out weight and size.
//!
//! The *cost* of a group is the square of the distance of its weight from the mean, plus that of its size above its
//! target. **Invariant:** each move lowers the sum of the costs by a minimum. So a plan ends, and no move only shifts an
//! excess to another group, or trades it for a greater one in the other dimension.

use ssc_types::{DEFAULT_MOVE_BYTES_PER_SECOND, GroupId, Slot};

use crate::group_load::GroupLoad;
use crate::slots::{SLOT_COUNT, SlotLayout, SlotMove};
use crate::weights::Weights;

/// The load per second, with the corrections for dominant services, and the size in bytes.
pub type Usage = [f64; 2];
pub const WEIGHT: usize = 0;
const SIZE: usize = 1;

/// Differences in size are relative to the target of the group, or to this value if that is greater.
const MIN_SIZE_SCALE: f64 = (1 << 20) as f64;
/// A group gets no slots if one service has this fraction of the mean weight.
const FILLED_GROUP_FRACTION: f64 = 0.9;
/// About how long a move takes beside its copy.
const MOVE_OVERHEAD_S: f64 = 1.0;
/// Slots return to a group that they have left only from one whose excess is this multiple of the tolerance.
const RETURN_TOLERANCE_MULTIPLE: f64 = 2.0;
/// With this many contiguous ranges, a plan divides none, so that the route tables keep room for single services.
const MAX_RANGE_COUNT: usize = SLOT_COUNT / 4;

/// The limits of a plan.
#[derive(Clone, Copy, Debug)]
pub struct PlanSettings {
    /// The fraction by which a group may exceed the mean.
    pub tolerance: f64,
    /// The highest number of moves.
    pub max_move_count: usize,
    /// The limit of the copy out of and into each group.
    pub max_bytes_per_s: u64,
}

impl Default for PlanSettings {
    fn default() -> Self {
        Self { tolerance: 0.1, max_move_count: 64, max_bytes_per_s: DEFAULT_MOVE_BYTES_PER_SECOND }
    }
}

/// A move with the expected usage of its slots.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PlannedMove {
    /// The move.
    pub slots: SlotMove,
    /// The usage.
    pub usage: Usage,
}

impl PlannedMove {
    /// Applies the move to the usage of each group.
    pub fn update_usages(&self, usages: &mut [Usage]) {
        add_usage(&mut usages[self.slots.source.to_index()], -1.0, self.usage);
        add_usage(&mut usages[self.slots.destination.to_index()], 1.0, self.usage);
    }
}

/// Returns the usage of each group, and the moves out of all groups whose load or size exceeds the mean by more than the
/// tolerance. `layout` must have the usages of all groups.
pub fn plan_rebalance(
    loads: &[GroupLoad],
    layout: SlotLayout,
    settings: PlanSettings,
) -> (Vec<Usage>, Vec<PlannedMove>) {
    let sizes =
        Vec::from_iter(layout.usages.iter().map(|usages| usages.iter().map(|(_, usage)| usage.bytes).sum::<u64>()));
    let target_bytes = sizes.iter().sum::<u64>() as f64 / sizes.len() as f64;
    let build_limits = |size| GroupLimits {
        bytes: size as f64,
        target_bytes,
        max_copied_bytes: f64::INFINITY,
        max_added_bytes: f64::INFINITY,
    };
    // This plan evens out sizes too, so it must not prefer short copies.
    let settings = PlanSettings { max_bytes_per_s: u64::MAX, ..settings };
    let planner = Planner::new(&Weights::from_loads(loads), sizes.into_iter().map(build_limits), layout, settings);
    let excesses = (0..loads.len()).flat_map(|index| [(index, WEIGHT), (index, SIZE)]);
    (planner.groups.iter().map(|group| group.usage).collect(), planner.plan_moves(excesses.collect()))
}

/// What a plan may do with one group.
pub struct GroupLimits {
    pub bytes: f64,
    /// The size up to which the group has no cost.
    pub target_bytes: f64,
    /// The size of its moves, beyond the last of their slots.
    pub max_copied_bytes: f64,
    /// The size of the slots that it gets. With 0, it gets none.
    pub max_added_bytes: f64,
}

struct Group {
    usage: Usage,
    target: Usage,
    scale: Usage,
    copy_budget_bytes: f64,
    free_bytes: f64,
    /// The recent moves out of the group.
    departures: Vec<SlotMove>,
}

impl Group {
    fn get_excess(&self, dimension: usize) -> f64 {
        (self.usage[dimension] - self.target[dimension]) / self.scale[dimension]
    }

    /// Returns the cost after `sign * usage` is added.
    fn compute_cost(&self, sign: f64, usage: Usage) -> f64 {
        let [weight, size] =
            [WEIGHT, SIZE].map(|index| self.get_excess(index) + sign * usage[index] / self.scale[index]);
        weight.powi(2) + size.max(0.0).powi(2)
    }
}

/// Contiguous slots of one group.
#[derive(Clone, Copy)]
struct SlotRange {
    first: Slot,
    last: Slot,
    usage: Usage,
}

pub struct Planner {
    settings: PlanSettings,
    groups: Vec<Group>,
    /// The group of each slot that may move.
    hosts: Vec<Option<GroupId>>,
    slots: Vec<Usage>,
    may_divide_ranges: bool,
}

impl Planner {
    /// The weight of the busiest services counts for their slots, and the remainder equally for all services.
    pub fn new(
        weights: &Weights,
        limits: impl Iterator<Item = GroupLimits>,
        SlotLayout { hosts, usages }: SlotLayout,
        settings: PlanSettings,
    ) -> Self {
        let mut slots = vec![[0.0; 2]; SLOT_COUNT];
        for (index, (weight, usages)) in weights.groups.iter().zip(&usages).enumerate() {
            let service_count: u64 = usages.iter().map(|(_, usage)| usage.service_count).sum();
            let service_weight = weight.remainder / service_count.max(1) as f64;
            let parts = usages
                .iter()
                .map(|(slot, usage)| (*slot, [service_weight * usage.service_count as f64, usage.bytes as f64]));
            let parts = parts.chain(weight.hot_services.iter().map(|(slot, weight)| (*slot, [*weight, 0.0])));
            for (slot, usage) in parts.filter(|(slot, _)| hosts[usize::from(*slot)].to_index() == index) {
                add_usage(&mut slots[usize::from(slot)], 1.0, usage);
            }
        }
        let groups = weights.groups.iter().zip(limits).map(|(weight, limits)| Group {
            usage: [weight.compute_total(), limits.bytes],
            target: [weights.mean, limits.target_bytes],
            scale: [weights.get_scale(), limits.target_bytes.max(MIN_SIZE_SCALE)],
            copy_budget_bytes: limits.max_copied_bytes,
            // The load of a service that fills its group may be far above its weight.
            free_bytes: match weight.find_max_service_weight() > weights.get_scale() * FILLED_GROUP_FRACTION {
                true => 0.0,
                false => limits.max_added_bytes,
            },
            departures: Vec::new(),
        });
        let may_divide_ranges = hosts.chunk_by(PartialEq::eq).count() < MAX_RANGE_COUNT;
        Self {
            settings,
            groups: groups.collect(),
            hosts: hosts.into_iter().map(Some).collect(),
            slots,
            may_divide_ranges,
        }
    }

    /// Keeps the slots of `slots` out of all further moves.
    pub fn exclude_slots(&mut self, slots: &SlotMove) {
        self.hosts[slots.get_indices()].fill(None);
    }

    /// Records an earlier move, which is undone only for an excess that errors of measurement cannot explain.
    pub fn record_departure(&mut self, slots: SlotMove) {
        if let Some(group) = self.groups.get_mut(slots.source.to_index()) {
            group.departures.push(slots);
        }
    }

    /// `candidates` has indices of groups, each with a dimension. Those above the tolerance are reduced to half of it.
    pub fn plan_moves(mut self, mut candidates: Vec<(usize, usize)>) -> Vec<PlannedMove> {
        let PlanSettings { tolerance, max_move_count, .. } = self.settings;
        let (mut moves, mut excesses) = (Vec::new(), Vec::new());
        while moves.len() < max_move_count {
            let get_excess = |&(index, dimension): &(usize, usize)| self.groups[index].get_excess(dimension);
            excesses.extend(candidates.extract_if(.., |entry| get_excess(entry) > tolerance));
            excesses.sort_by(|left, right| get_excess(left).total_cmp(&get_excess(right)));
            let Some(&(source, dimension)) = excesses.last().filter(|entry| get_excess(entry) > tolerance / 2.0) else {
                break;
            };
            match self.find_best_move(source, dimension) {
                Some(planned) => {
                    self.apply_move(&planned);
                    moves.push(planned);
                }
                None => _ = excesses.pop(),
            }
        }
        moves
    }

    fn apply_move(&mut self, PlannedMove { slots, usage }: &PlannedMove) {
        for (id, sign) in [(slots.source, -1.0), (slots.destination, 1.0)] {
            let group = &mut self.groups[id.to_index()];
            add_usage(&mut group.usage, sign, *usage);
            group.copy_budget_bytes -= usage[SIZE];
        }
        self.groups[slots.destination.to_index()].free_bytes -= usage[SIZE];
        // The moves of a plan run in any order.
        self.exclude_slots(slots);
    }

    /// Returns the move with the highest gain per duration. One that takes its destination beyond the tolerance is the last
    /// resort, so a dominant service stays while its neighbours can leave. It comes first if the source needs one anyway.
    fn find_best_move(&self, source_index: usize, dimension: usize) -> Option<PlannedMove> {
        let (source_id, tolerance) = (GroupId(source_index as u16), self.settings.tolerance);
        let source = Some(&self.groups[source_index]).filter(|source| source.copy_budget_bytes > 0.0)?;
        let (units, mut best) = (self.list_units(source_id), None);
        let get_room = |group: &Group| (tolerance / 2.0 - group.get_excess(dimension)) * group.scale[dimension];
        let is_destination = |group: &Group| group.free_bytes.min(group.copy_budget_bytes).min(get_room(group)) > 0.0;
        let destinations = (0..).map(GroupId).zip(&self.groups).filter(|(_, group)| is_destination(group));
        let max_room = destinations.clone().map(|(_, group)| get_room(group)).fold(0.0, f64::max);
        let large_usages = units.iter().flatten().map(|unit| unit.usage[dimension]).filter(|usage| *usage > max_room);
        let needs_large_move = large_usages.clone().count() > 1
            && large_usages.sum::<f64>() > source.target[dimension] + tolerance * source.scale[dimension];
        let largest_unit = *units.iter().flatten().max_by(|a, b| a.usage[dimension].total_cmp(&b.usage[dimension]))?;
        let allows_return = source.get_excess(dimension) > RETURN_TOLERANCE_MULTIPLE * tolerance;
        for (destination_id, destination) in destinations {
            let room = get_room(destination);
            let difference =
                (source.get_excess(dimension) - destination.get_excess(dimension)) * source.scale[dimension];
            let mut limits = [
                f64::INFINITY,
                source.copy_budget_bytes.min(destination.copy_budget_bytes).min(destination.free_bytes),
            ];
            limits[dimension] = limits[dimension].min(room).min(difference / 2.0);
            let compute_cost = |usage| source.compute_cost(-1.0, usage) + destination.compute_cost(1.0, usage);
            let cost = compute_cost([0.0; 2]);
            for SlotRange { first, last, usage } in units.iter().flat_map(|units| iter_candidates(units, limits)) {
                let gain = cost - compute_cost(usage);
                let duration_s = MOVE_OVERHEAD_S + usage[SIZE] / self.settings.max_bytes_per_s as f64;
                let is_needed = needs_large_move && usage[dimension] > max_room && first != largest_unit.first;
                let rank = (is_needed, usage[dimension] <= room, gain / duration_s);
                // The error in the weight of a large service must not pass for a gain.
                let lowers_maximum = usage[dimension] < difference - tolerance / 2.0 * source.scale[dimension];
                let is_valid =
                    gain > tolerance * tolerance / 2.0 && lowers_maximum && usage[SIZE] <= destination.free_bytes;
                let overlaps = |slots: &SlotMove| slots.first_slot <= last && first <= slots.last_slot;
                if is_valid
                    && best.is_none_or(|(other, _)| rank > other)
                    && (allows_return || !destination.departures.iter().any(overlaps))
                {
                    let slots =
                        SlotMove { source: source_id, destination: destination_id, first_slot: first, last_slot: last };
                    best = Some((rank, PlannedMove { slots, usage }));
                }
            }
        }
        best.map(|(_, planned)| planned)
    }

    /// For each contiguous range of `group`, returns its indivisible parts. Each has one slot with services, and they cover
    /// the range, so no move leaves a route without services behind.
    fn list_units(&self, group: GroupId) -> Vec<Vec<SlotRange>> {
        let mut ranges = Vec::<Vec<SlotRange>>::new();
        for slot in (0..=Slot::MAX).filter(|slot| self.hosts[usize::from(*slot)] == Some(group)) {
            let unit = SlotRange { first: slot, last: slot, usage: self.slots[usize::from(slot)] };
            let Some(units) = ranges.last_mut().filter(|units| units[units.len() - 1].last + 1 == slot) else {
                ranges.push(vec![unit]);
                continue;
            };
            match units.last_mut() {
                Some(last) if !self.may_divide_ranges || [last.usage, unit.usage].contains(&[0.0; 2]) => {
                    last.last = slot;
                    add_usage(&mut last.usage, 1.0, unit.usage);
                }
                _ => units.push(unit),
            }
        }
        ranges
    }
}

fn add_usage(sum: &mut Usage, sign: f64, usage: Usage) {
    *sum = [WEIGHT, SIZE].map(|dimension| sum[dimension] + sign * usage[dimension]);
}

/// Yields each of the adjacent `units`, and the longest range that ends with it and stays within `limits`.
fn iter_candidates(units: &[SlotRange], limits: Usage) -> impl Iterator<Item = SlotRange> {
    let (mut start, mut usage) = (0, [0.0; 2]);
    units.iter().enumerate().flat_map(move |(end, unit)| {
        add_usage(&mut usage, 1.0, unit.usage);
        while start < end && (usage[WEIGHT] > limits[WEIGHT] || usage[SIZE] > limits[SIZE]) {
            add_usage(&mut usage, -1.0, units[start].usage);
            start += 1;
        }
        [*unit, SlotRange { first: units[start].first, last: unit.last, usage }]
    })
}

#[cfg(test)]
mod tests {
    use ssc_types::SlotUsage;

    use super::*;

    /// Returns the plan for 4 groups with equal shares of the slots, and the usage of each group after it.
    fn plan_moves(get_usage: impl Fn(usize) -> Usage) -> (Vec<SlotMove>, Vec<Usage>) {
        let measure_groups = |hosts: &[GroupId]| {
            let load = GroupLoad { load: 0.0, hot_services: Vec::new(), storage_bytes: 0.0, free_bytes: 0.0 };
            let (mut loads, mut usages) = (vec![load; 4], vec![Vec::new(); 4]);
            for (slot, host) in (0..=Slot::MAX).zip(hosts).filter(|(slot, _)| get_usage((*slot).into()) != [0.0; 2]) {
                let ([load, bytes], group) = (get_usage(slot.into()), &mut loads[host.to_index()]);
                (group.load, group.storage_bytes) = (group.load + load, group.storage_bytes + bytes);
                group.hot_services.push((slot, load));
                usages[host.to_index()].push((slot, SlotUsage { service_count: 1, bytes: bytes as u64 }));
            }
            (loads, SlotLayout { hosts: hosts.to_vec(), usages })
        };
        let list_moves = |hosts: &[GroupId]| {
            let (loads, layout) = measure_groups(hosts);
            Vec::from_iter(plan_rebalance(&loads, layout, PlanSettings::default()).1.iter().map(|entry| entry.slots))
        };
        let mut hosts = Vec::from_iter((0..SLOT_COUNT).map(|slot| GroupId((slot >> 14) as u16)));
        let moves = list_moves(&hosts);
        for entry in moves.iter().rev() {
            assert!(hosts[entry.get_indices()].iter().all(|host| *host == entry.source));
            hosts[entry.get_indices()].fill(entry.destination);
        }
        assert_eq!(list_moves(&hosts), [], "a second plan must be empty");
        (moves, measure_groups(&hosts).0.iter().map(|group| [group.load, group.storage_bytes]).collect())
    }

    #[test]
    fn even_or_negligible_usage_needs_no_move() {
        assert_eq!(plan_moves(|slot| [1e4 + (slot % 7) as f64, 1e6]).0, []);
        assert_eq!(plan_moves(|slot| if slot < 100 { [100.0, 100.0] } else { [0.0; 2] }).0, []);
    }

    #[test]
    fn load_and_size_are_evened_out_together() {
        let (moves, groups) =
            plan_moves(|slot| [if slot < 16_384 { 1e5 } else { 1e4 }, if slot > 50_000 { 1e7 } else { 1e6 }]);
        assert!(moves.len() <= 12, "{moves:?}");
        for dimension in [WEIGHT, SIZE] {
            let mean = groups.iter().map(|usage| usage[dimension]).sum::<f64>() / 4.0;
            assert!(groups.iter().all(|usage| usage[dimension] <= 1.15 * mean), "{groups:?}");
        }
    }

    #[test]
    fn dominant_service_stays_and_two_of_them_are_separated() {
        assert_eq!(plan_moves(|slot| if slot == 5 { [1e9, 1e12] } else { [0.0; 2] }).0, []);
        let (moves, groups) = plan_moves(|slot| if slot == 5 || slot == 900 { [1e9, 1e3] } else { [0.0; 2] });
        assert_eq!((moves.len(), groups[0][WEIGHT]), (1, 1e9));
        // A move may include empty slots, but no idle neighbour.
        let (moves, groups) = plan_moves(|slot| if slot == 5 || slot == 900 { [1e9, 1e3] } else { [0.0, 1e3] });
        assert_eq!((moves.len(), moves[0].get_indices().len(), groups[0][WEIGHT]), (1, 1, 1e9));
    }
}
