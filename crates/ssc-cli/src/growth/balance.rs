//! Chooses ranges of slots whose moves even out load and size.
//!
//! Each step takes the move that most reduces the sum of the squared usages of the groups. So a move that only shifts an
//! excess to another group, or trades it for a greater one in the other dimension, is never chosen.

use ssc_types::{GroupId, Slot};

use super::slot_moves::SlotMove;

/// Fuel per second, and bytes.
pub type Usage = [f64; 2];

/// Differences are relative to the mean of the groups, or to these values if they are greater.
const MIN_SCALES: Usage = [10e6, (1 << 20) as f64];

/// The measurements of a cluster.
pub struct Measurement {
    /// By group. They include what no move of slots changes.
    pub groups: Vec<Usage>,
    /// By slot.
    pub hosts: Vec<GroupId>,
    /// By slot.
    pub slots: Vec<Usage>,
}

/// A slot that has services.
struct Entry {
    slot: Slot,
    /// It differs between two entries unless their group also hosts all slots between them.
    range_index: usize,
    usage: Usage,
}

fn combine(left: Usage, right: Usage, operation: impl Fn(f64, f64) -> f64) -> Usage {
    [0, 1].map(|dimension| operation(left[dimension], right[dimension]))
}

impl Measurement {
    /// Applies and returns the next move out of a group that exceeds the mean by more than the fraction `tolerance`.
    pub fn take_next_move(&mut self, tolerance: f64) -> Option<(SlotMove, Usage)> {
        let total = self.groups.iter().fold([0.0; 2], |sum, usage| combine(sum, *usage, |sum, value| sum + value));
        let mean = total.map(|sum| sum / self.groups.len() as f64);
        let scales = combine(mean, MIN_SCALES, f64::max);
        let get_excess =
            |group: usize, dimension: usize| (self.groups[group][dimension] - mean[dimension]) / scales[dimension];
        let mut excesses = Vec::from_iter((0..self.groups.len()).flat_map(|group| [(group, 0), (group, 1)]));
        excesses.retain(|&(group, dimension)| get_excess(group, dimension) > tolerance);
        excesses.sort_by(|left, right| get_excess(right.0, right.1).total_cmp(&get_excess(left.0, left.1)));
        let (entry, usage) = excesses.into_iter().find_map(|(source, dimension)| {
            let entries = self.list_entries(GroupId(source as u16));
            let (mut best, mut best_gain) = (None, tolerance * tolerance / 4.0);
            for destination in (0..self.groups.len()).filter(|group| get_excess(*group, dimension) < 0.0) {
                let limit = scales[dimension] * get_excess(source, dimension).min(-get_excess(destination, dimension));
                let difference = combine(self.groups[source], self.groups[destination], |left, right| left - right);
                for (first_slot, last_slot, usage) in iter_ranges(&entries, dimension, limit) {
                    let gains = combine(usage, difference, |moved, difference| moved * (difference - moved));
                    let gain: f64 = combine(gains, scales, |gain, scale| gain / (scale * scale)).iter().sum();
                    if gain > best_gain {
                        let [source, destination] = [source, destination].map(|index| GroupId(index as u16));
                        (best, best_gain) =
                            (Some((SlotMove { source, destination, first_slot, last_slot }, usage)), gain);
                    }
                }
            }
            best
        })?;
        for (group, sign) in [(entry.source, -1.0), (entry.destination, 1.0)] {
            self.groups[group.to_index()] =
                combine(self.groups[group.to_index()], usage, |sum, moved| sum + sign * moved);
        }
        // The moves of a plan run in any order, so no later one may cover these slots.
        self.hosts[entry.get_indices()].fill(GroupId(u16::MAX));
        Some((entry, usage))
    }

    fn list_entries(&self, group: GroupId) -> Vec<Entry> {
        let (mut entries, mut range_index) = (Vec::new(), 0);
        for (slot, (&host, &usage)) in (0..=Slot::MAX).zip(self.hosts.iter().zip(&self.slots)) {
            if host != group {
                range_index += 1;
            } else if usage != [0.0; 2] {
                entries.push(Entry { slot, range_index, usage });
            }
        }
        entries
    }
}

/// For each entry, yields the longest range that ends with it and stays within `limit`, or else that entry alone.
fn iter_ranges(entries: &[Entry], dimension: usize, limit: f64) -> impl Iterator<Item = (Slot, Slot, Usage)> {
    let (mut start, mut sum) = (0, [0.0; 2]);
    entries.iter().enumerate().map(move |(end, entry)| {
        sum = combine(sum, entry.usage, |sum, value| sum + value);
        while start < end && (sum[dimension] > limit || entries[start].range_index != entry.range_index) {
            sum = combine(sum, entries[start].usage, |sum, value| sum - value);
            start += 1;
        }
        (entries[start].slot, entry.slot, sum)
    })
}

#[cfg(test)]
mod tests {
    use super::super::slot_moves::SLOT_COUNT;
    use super::*;

    /// Returns the plan for 4 groups with equal shares of the slots, and the usage of each group after it.
    fn plan_moves(get_usage: impl Fn(usize) -> Usage) -> (Vec<SlotMove>, Vec<Usage>) {
        let slots = Vec::from_iter((0..SLOT_COUNT).map(get_usage));
        let sum_groups = |hosts: &[GroupId]| {
            let mut groups = vec![[0.0; 2]; 4];
            for (host, usage) in hosts.iter().zip(&slots) {
                groups[host.to_index()] = combine(groups[host.to_index()], *usage, |sum, value| sum + value);
            }
            groups
        };
        let list_moves = |hosts: &[GroupId]| {
            let mut measurement =
                Measurement { groups: sum_groups(hosts), hosts: hosts.to_vec(), slots: slots.clone() };
            Vec::from_iter(std::iter::from_fn(|| measurement.take_next_move(0.1)).map(|(entry, _)| entry))
        };
        let mut hosts = Vec::from_iter((0..SLOT_COUNT).map(|slot| GroupId((slot >> 14) as u16)));
        let moves = list_moves(&hosts);
        for entry in moves.iter().rev() {
            assert!(hosts[entry.get_indices()].iter().all(|host| *host == entry.source));
            hosts[entry.get_indices()].fill(entry.destination);
        }
        assert_eq!(list_moves(&hosts), [], "a second plan must be empty");
        (moves, sum_groups(&hosts))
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
        for dimension in [0, 1] {
            let mean = groups.iter().map(|usage| usage[dimension]).sum::<f64>() / 4.0;
            assert!(groups.iter().all(|usage| usage[dimension] <= 1.15 * mean), "{groups:?}");
        }
    }

    #[test]
    fn dominant_service_stays_and_two_of_them_are_separated() {
        assert_eq!(plan_moves(|slot| if slot == 5 { [1e9, 1e12] } else { [0.0; 2] }).0, []);
        let (moves, groups) = plan_moves(|slot| if slot == 5 || slot == 900 { [1e9, 1e3] } else { [0.0; 2] });
        assert_eq!((moves.len(), moves[0].get_indices().len(), groups[0][0]), (1, 1, 1e9));
    }
}
