//! The slots that added groups get, and those that leave the groups which are removed.

use std::collections::BTreeMap;

use ssc_types::{GroupId, Slot};

use crate::slots::{SLOT_COUNT, SlotMove};

/// Returns the slots of each of `groups`.
fn list_slots(hosts: &[GroupId], groups: &[GroupId]) -> BTreeMap<GroupId, Vec<Slot>> {
    let mut slots = BTreeMap::from_iter(groups.iter().map(|group| (*group, Vec::new())));
    for (slot, group) in (0..=Slot::MAX).zip(hosts) {
        slots.entry(*group).and_modify(|slots| slots.push(slot));
    }
    slots
}

/// Joins the moves of adjacent slots. Each entry has a slot and its destination.
fn join_moves(hosts: &[GroupId], entries: impl Iterator<Item = (Slot, GroupId)>) -> Vec<SlotMove> {
    let mut moves = Vec::<SlotMove>::new();
    for (slot, destination) in entries {
        let source = hosts[usize::from(slot)];
        match moves.last_mut() {
            Some(last) if (last.source, last.destination) == (source, destination) && last.last_slot + 1 == slot => {
                last.last_slot = slot
            }
            _ => moves.push(SlotMove { source, destination, first_slot: slot, last_slot: slot }),
        }
    }
    moves
}

/// Returns the moves that bring each of `groups` from `first_group` on to an equal share of the slots. They come from the groups
/// that have the most. `hosts` has the group of each slot.
pub fn plan_shares(hosts: &[GroupId], first_group: GroupId, groups: &[GroupId]) -> Vec<SlotMove> {
    let (slots, share) = (list_slots(hosts, groups), SLOT_COUNT / groups.len());
    let missing = slots.range(first_group..).map(|(group, slots)| (*group, share.saturating_sub(slots.len())));
    let destinations = Vec::from_iter(missing.flat_map(|(group, count)| std::iter::repeat_n(group, count)));
    let mut kept_counts = Vec::from_iter(slots.values().map(Vec::len));
    for _ in 0..destinations.len() {
        *kept_counts.iter_mut().max().expect("a cluster has a group") -= 1;
    }
    let leaving_slots = slots.values().zip(kept_counts).flat_map(|(slots, kept_count)| &slots[kept_count..]);
    join_moves(hosts, leaving_slots.copied().zip(destinations))
}

/// Returns the moves that take all slots from `sources` to those of `destinations` that have the fewest.
pub fn plan_evacuation(hosts: &[GroupId], sources: &[GroupId], destinations: &[GroupId]) -> Vec<SlotMove> {
    let leaving_slots = Vec::from_iter(list_slots(hosts, sources).into_values().flatten());
    let mut counts =
        Vec::from_iter(list_slots(hosts, destinations).into_iter().map(|(group, slots)| (slots.len(), group)));
    let mut receivers = Vec::from_iter(leaving_slots.iter().map(|_| {
        let (count, group) = counts.iter_mut().min().expect("group 0 stays");
        *count += 1;
        *group
    }));
    receivers.sort_unstable();
    join_moves(hosts, leaving_slots.into_iter().zip(receivers))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interrupted_evacuation_levels_the_remaining_groups() {
        let mut hosts = Vec::from_iter((0..SLOT_COUNT).map(|slot| GroupId([0, 1, 1, 2, 3, 3, 3, 4][slot >> 13])));
        let (sources, destinations) = ([1, 4].map(GroupId), [0, 2, 3].map(GroupId));
        while let Some(entry) = plan_evacuation(&hosts, &sources, &destinations).pop() {
            assert!(hosts[entry.get_indices()].iter().all(|group| *group == entry.source));
            hosts[entry.get_indices()].fill(entry.destination);
        }
        let counts = Vec::from_iter(list_slots(&hosts, &destinations).values().map(Vec::len));
        assert_eq!(counts, [20_480, 20_480, 24_576]);
    }

    #[test]
    fn repeated_and_interrupted_growth_gives_equal_shares_in_few_ranges() {
        let (mut hosts, mut old_count) = (vec![GroupId(0); SLOT_COUNT], 1);
        for group_count in [2, 4, 8, 9, 13] {
            let (first_group, mut moved_count) = (GroupId(old_count as u16), 0);
            // Only the last move of each plan finishes before the interruption.
            while let Some(entry) =
                plan_shares(&hosts, first_group, &Vec::from_iter((0..group_count as u16).map(GroupId))).pop()
            {
                assert!(hosts[entry.get_indices()].iter().all(|group| *group == entry.source));
                assert!(entry.source < first_group && entry.destination >= first_group);
                hosts[entry.get_indices()].fill(entry.destination);
                moved_count += entry.get_indices().len();
            }
            let share = SLOT_COUNT / group_count;
            assert_eq!(moved_count, (group_count - old_count) * share);
            for group in (0..group_count as u16).map(GroupId) {
                assert!((share..=share + 1).contains(&hosts.iter().filter(|host| **host == group).count()));
            }
            assert!(hosts.chunk_by(PartialEq::eq).count() <= 3 * group_count);
            old_count = group_count;
        }
    }
}
