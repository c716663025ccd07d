//! Which group hosts a name. Routes cover intervals of [`ServiceName::compute_hash`], so a slot and a single service
//! are routed alike, and adjacent intervals of one group take one entry.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{GroupId, Registry, ServiceName, Slot};

/// The number of bits of a name hash after its slot.
const SLOT_SHIFT: u32 = u64::BITS - Slot::BITS;

/// An inclusive interval of name hashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HashRange {
    /// The lowest hash.
    pub first: u64,
    /// The highest hash.
    pub last: u64,
}

impl HashRange {
    /// All hashes.
    pub const ALL: Self = Self { first: 0, last: u64::MAX };

    /// Returns the interval that contains only `hash`.
    pub fn from_hash(hash: u64) -> Self {
        Self { first: hash, last: hash }
    }

    /// Returns the hashes of the slots from `first` to `last`.
    pub fn from_slots(first: Slot, last: Slot) -> Self {
        Self { first: u64::from(first) << SLOT_SHIFT, last: u64::from(last) << SLOT_SHIFT | u64::MAX >> Slot::BITS }
    }

    /// Returns the slots that the interval touches.
    pub fn get_slots(self) -> std::ops::RangeInclusive<Slot> {
        (self.first >> SLOT_SHIFT) as Slot..=(self.last >> SLOT_SHIFT) as Slot
    }
}

/// A set of name hashes, as sorted intervals that neither overlap nor touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<HashRange>")]
pub struct HashRanges(Vec<HashRange>);

impl From<Vec<HashRange>> for HashRanges {
    fn from(mut ranges: Vec<HashRange>) -> Self {
        ranges.retain(|range| range.first <= range.last);
        ranges.sort_unstable();
        ranges.dedup_by(|next, previous| {
            let is_touching = next.first <= previous.last.saturating_add(1);
            if is_touching {
                previous.last = previous.last.max(next.last);
            }
            is_touching
        });
        Self(ranges)
    }
}

impl From<HashRange> for HashRanges {
    fn from(range: HashRange) -> Self {
        vec![range].into()
    }
}

impl FromIterator<HashRange> for HashRanges {
    fn from_iter<Ranges: IntoIterator<Item = HashRange>>(ranges: Ranges) -> Self {
        Vec::from_iter(ranges).into()
    }
}

impl HashRanges {
    /// Returns whether the set has no hash.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the intervals in increasing order.
    pub fn get_ranges(&self) -> &[HashRange] {
        &self.0
    }

    /// Returns whether the set has `hash`.
    pub fn contains_hash(&self, hash: u64) -> bool {
        self.iter_within(HashRange::from_hash(hash)).next().is_some()
    }

    fn iter_within(&self, bounds: HashRange) -> impl Iterator<Item = HashRange> {
        let candidates = &self.0[self.0.partition_point(|range| range.last < bounds.first)..];
        let overlapping = candidates.iter().take_while(move |range| range.first <= bounds.last);
        overlapping
            .map(move |range| HashRange { first: range.first.max(bounds.first), last: range.last.min(bounds.last) })
    }

    /// Returns whether the sets have a common hash.
    pub fn has_overlap(&self, other: &Self) -> bool {
        self.0.iter().any(|range| other.iter_within(*range).next().is_some())
    }

    /// Returns the hashes that are also in `other`.
    pub fn compute_intersection(&self, other: &Self) -> Self {
        self.0.iter().flat_map(|range| other.iter_within(*range)).collect()
    }

    /// Removes the hashes that are also in `other`, and returns them.
    pub fn take_intersection(&mut self, other: &Self) -> Self {
        let gap_starts = [Some(0)].into_iter().chain(other.0.iter().map(|range| range.last.checked_add(1)));
        let gap_ends = other.0.iter().map(|range| range.first.checked_sub(1)).chain([Some(u64::MAX)]);
        let gaps = gap_starts.zip(gap_ends).filter_map(|(first, last)| Some(HashRange { first: first?, last: last? }));
        let intersection = self.compute_intersection(other);
        *self = self.compute_intersection(&gaps.collect());
        intersection
    }
}

/// The group to ask about an interval of names. It hosts them, or knows a newer route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// The group.
    pub group: GroupId,
    /// The hashes of the names.
    pub range: HashRange,
}

/// A route for every name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RouteTable {
    /// The first hash of each route, increasing from 0. Neighbours have different groups.
    starts: Vec<(u64, GroupId)>,
}

impl RouteTable {
    /// Returns the routes before any move.
    pub fn from_registry(registry: &Registry) -> Self {
        let slots = registry.groups.iter().map(|group| group.first_slot);
        let route_slot = |slot| registry.resolve_group(registry.route_slot(slot));
        Self::from_starts(slots.map(|slot| (HashRange::from_slots(slot, slot).first, route_slot(slot))))
    }

    /// Returns the table with the first hash and the group of each route. One of them must start at 0.
    pub fn from_starts(starts: impl IntoIterator<Item = (u64, GroupId)>) -> Self {
        let mut starts = Vec::from_iter(starts);
        starts.sort_unstable();
        starts.dedup_by_key(|(_, group)| *group);
        assert_eq!(starts.first().map(|(hash, _)| *hash), Some(0), "the first route must start at hash 0");
        Self { starts }
    }

    /// Returns the first hash and the group of each route, in increasing order.
    pub fn get_starts(&self) -> &[(u64, GroupId)] {
        &self.starts
    }

    #[inline]
    fn find_index(&self, hash: u64) -> usize {
        self.starts.partition_point(|(first, _)| *first <= hash) - 1
    }

    /// Returns the group of the name with `hash`.
    #[inline]
    pub fn route_hash(&self, hash: u64) -> GroupId {
        self.starts[self.find_index(hash)].1
    }

    /// Returns the group of `service`.
    #[inline]
    pub fn route_service(&self, service: &ServiceName) -> GroupId {
        if let [(_, group)] = self.starts[..] { group } else { self.route_hash(service.compute_hash()) }
    }

    /// Returns the route that contains `hash`.
    pub fn find_route(&self, hash: u64) -> Route {
        self.iter_routes(hash).next().expect("every hash has a route")
    }

    /// Iterates over the route that contains `hash` and all after it.
    pub fn iter_routes(&self, hash: u64) -> impl Iterator<Item = Route> {
        (self.find_index(hash)..self.starts.len()).map(|index| {
            let (first, group) = self.starts[index];
            let last = self.starts.get(index + 1).map_or(u64::MAX, |(next, _)| next - 1);
            Route { group, range: HashRange { first, last } }
        })
    }

    /// Partitions `hashes` by their groups.
    pub fn split_by_group(&self, hashes: &HashRanges) -> BTreeMap<GroupId, HashRanges> {
        let mut parts = BTreeMap::<_, Vec<_>>::new();
        for &HashRange { first, last } in hashes.get_ranges() {
            for Route { group, range } in self.iter_routes(first).take_while(|route| route.range.first <= last) {
                let part = HashRange { first: first.max(range.first), last: last.min(range.last) };
                parts.entry(group).or_default().push(part);
            }
        }
        parts.into_iter().map(|(group, ranges)| (group, ranges.into())).collect()
    }

    /// Returns those of `hashes` that are routed to `group`.
    pub fn select_hashes(&self, hashes: &HashRanges, group: GroupId) -> HashRanges {
        self.split_by_group(hashes).remove(&group).unwrap_or_default()
    }

    /// Returns a checksum of the names of `group`. The wrapping sum for sets that partition all names is 0.
    pub fn compute_checksum(&self, group: GroupId) -> u64 {
        let mix_bits = |hash: u64| (hash ^ hash >> 31).wrapping_mul(0x9e37_79b9_7f4a_7c15).swap_bytes();
        self.iter_routes(0).filter(|route| route.group == group).fold(0, |sum, Route { range, .. }| {
            sum.wrapping_add(mix_bits(range.last.wrapping_add(1))).wrapping_sub(mix_bits(range.first))
        })
    }

    /// Replaces the routes of the names in `route`.
    pub fn set_route(&mut self, Route { group, range }: Route) {
        if range.first > range.last {
            return;
        }
        let successor = range.last.checked_add(1).map(|hash| (hash, self.route_hash(hash)));
        let start_index = self.starts.partition_point(|(first, _)| *first < range.first);
        let end_index = self.find_index(range.last.saturating_add(1)) + 1;
        self.starts.splice(start_index..end_index, [(range.first, group)].into_iter().chain(successor));
        self.starts.dedup_by_key(|(_, group)| *group);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Both ends of the hash space, where an interval can overflow.
    const HASHES: [u64; 8] = [0, 1, 2, 3, 4, u64::MAX - 2, u64::MAX - 1, u64::MAX];

    fn generate_ranges() -> impl Strategy<Value = Vec<HashRange>> {
        let hash = || prop::sample::select(&HASHES[..]);
        prop::collection::vec((hash(), hash()).prop_map(|(first, last)| HashRange { first, last }), 0..6)
    }

    fn contains_hash(ranges: &[HashRange], hash: u64) -> bool {
        ranges.iter().any(|range| (range.first..=range.last).contains(&hash))
    }

    proptest! {
        #[test]
        fn set_operations_agree_with_membership(left in generate_ranges(), right in generate_ranges()) {
            let (mut difference, other) = (HashRanges::from(left.clone()), HashRanges::from(right.clone()));
            let has_overlap = difference.has_overlap(&other);
            let intersection = difference.take_intersection(&other);
            prop_assert_eq!(has_overlap, !intersection.is_empty());
            for hash in HASHES {
                let (is_left, is_right) = (contains_hash(&left, hash), contains_hash(&right, hash));
                prop_assert_eq!(intersection.contains_hash(hash), is_left && is_right);
                prop_assert_eq!(difference.contains_hash(hash), is_left && !is_right);
            }
        }

        #[test]
        fn newest_route_applies_and_equal_neighbours_merge(ranges in generate_ranges()) {
            let mut table = RouteTable::from_starts([(0, GroupId(0))]);
            (1..).zip(&ranges).for_each(|(group, &range)| table.set_route(Route { group: GroupId(group), range }));
            let parts = table.split_by_group(&HashRange::ALL.into());
            for hash in HASHES {
                let index = ranges.iter().rposition(|range| contains_hash(&[*range], hash));
                let expected_group = GroupId(index.map_or(0, |index| index as u16 + 1));
                prop_assert_eq!(table.route_hash(hash), expected_group);
                prop_assert!(parts.iter().all(|(group, part)| part.contains_hash(hash) == (*group == expected_group)));
            }
            ranges.iter().for_each(|&range| table.set_route(Route { group: GroupId(0), range }));
            prop_assert_eq!(table.get_starts(), [(0, GroupId(0))]);
        }
    }
}
