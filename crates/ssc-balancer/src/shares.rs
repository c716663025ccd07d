//! The slots that added groups get.

use ssc_types::{GroupId, Slot};

use crate::slots::{SLOT_COUNT, SlotMove};

/// Returns the moves that bring each group from `first_group` on to an equal share of the slots. They come from the groups
/// that have the most. `hosts` has the group of each slot.
pub fn plan_shares(hosts: &[GroupId], first_group: GroupId, group_count: usize) -> Vec<SlotMove> {
    let (mut slots, share) = (vec![Vec::new(); group_count], SLOT_COUNT / group_count);
    for (slot, group) in (0..=Slot::MAX).zip(hosts).filter(|(_, group)| group.to_index() < group_count) {
        slots[group.to_index()].push(slot);
    }
    let iter_missing =
        |index: usize| std::iter::repeat_n(GroupId(index as u16), share.saturating_sub(slots[index].len()));
    let mut destinations = Vec::from_iter((first_group.to_index()..group_count).flat_map(iter_missing)).into_iter();
    let mut kept_counts = Vec::from_iter(slots.iter().map(Vec::len));
    for _ in 0..destinations.len() {
        *kept_counts.iter_mut().max().expect("a cluster has a group") -= 1;
    }
    let mut moves = Vec::<SlotMove>::new();
    for (source, (slots, kept_count)) in (0..).map(GroupId).zip(slots.iter().zip(kept_counts)) {
        for (&slot, destination) in slots[kept_count..].iter().zip(&mut destinations) {
            match moves.last_mut() {
                Some(last)
                    if (last.source, last.destination) == (source, destination) && last.last_slot + 1 == slot =>
                {
                    last.last_slot = slot
                }
                _ => moves.push(SlotMove { source, destination, first_slot: slot, last_slot: slot }),
            }
        }
    }
    moves
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_and_interrupted_growth_gives_equal_shares_in_few_ranges() {
        let (mut hosts, mut old_count) = (vec![GroupId(0); SLOT_COUNT], 1);
        for group_count in [2, 4, 8, 9, 13] {
            let (first_group, mut moved_count) = (GroupId(old_count as u16), 0);
            // Only the last move of each plan finishes before the interruption.
            while let Some(entry) = plan_shares(&hosts, first_group, group_count).pop() {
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
