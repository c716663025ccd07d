//! Which replicas carry the two streams between a pair of groups.
//!
//! Each group orders its members for the pair, and *link* r joins the members of rank r on both sides. Link 0 carries
//! both streams on one connection. The order starts at a member that depends on the pair, which spreads the pairs
//! evenly, and its stride varies, which spreads the pairs of a failed member over several others.

use ssc_types::{GROUP_SIZES, GroupId, MemberIndex, Registry};

/// The members of one group in the order of their rank for one pair of groups.
#[derive(Clone, Copy, Debug)]
pub(super) struct MemberOrder {
    member_count: usize,
    /// By rank.
    members: [MemberIndex; GROUP_SIZES[GROUP_SIZES.len() - 1]],
}

impl MemberOrder {
    fn new(member_count: usize, group: GroupId, peer: GroupId) -> Self {
        let pair_index = group.to_index() + peer.to_index();
        let is_coprime = |stride: &usize| (1..member_count).all(|rank| !(rank * stride).is_multiple_of(member_count));
        let strides: Vec<usize> = (1..=member_count).filter(is_coprime).collect();
        let stride = strides[pair_index / member_count % strides.len()];
        let members = std::array::from_fn(|rank| ((pair_index + rank * stride) % member_count) as MemberIndex);
        Self { member_count, members }
    }

    /// Returns the member of `rank`, which wraps around.
    pub fn get_member(&self, rank: usize) -> MemberIndex {
        self.members[if rank < self.member_count { rank } else { rank % self.member_count }]
    }

    pub fn iter_ranked_members(&self) -> impl Iterator<Item = (usize, MemberIndex)> {
        self.members[..self.member_count].iter().copied().enumerate()
    }

    pub fn iter_members(&self) -> std::ops::Range<MemberIndex> {
        0..self.member_count as MemberIndex
    }

    /// Returns the rank of `member`, or the member count if it is no member.
    pub fn get_rank(&self, member: MemberIndex) -> usize {
        self.iter_ranked_members().position(|(_, other)| other == member).unwrap_or(self.member_count)
    }

    pub fn get_fault_tolerance(&self) -> usize {
        (self.member_count - 1) / 3
    }

    /// Returns how many of the first `link_count` links the faulty members can be part of.
    fn count_faulty_links(&self, link_count: usize) -> usize {
        let fault_tolerance = self.get_fault_tolerance();
        fault_tolerance * (link_count / self.member_count) + fault_tolerance.min(link_count % self.member_count)
    }
}

/// The part of one replica in the links between its group and one peer group.
#[derive(Clone, Copy, Debug)]
pub(super) struct Assignment {
    pub own_order: MemberOrder,
    pub peer_order: MemberOrder,
    pub own_rank: usize,
    /// The smallest number of links that includes one between two honest replicas.
    link_count: usize,
}

impl Assignment {
    pub fn new(registry: &Registry, own_group: GroupId, own_member: MemberIndex, peer: GroupId) -> Self {
        // A retired group has no members, and no link to it is used.
        let count_members = |group: GroupId| registry.groups[group.to_index()].members.len().max(1);
        let own_order = MemberOrder::new(count_members(own_group), own_group, peer);
        let peer_order = MemberOrder::new(count_members(peer), peer, own_group);
        let link_count = (1..)
            .find(|&count| own_order.count_faulty_links(count) + peer_order.count_faulty_links(count) < count)
            .expect("fewer than a third of each group is faulty");
        Self { own_order, peer_order, own_rank: own_order.get_rank(own_member), link_count }
    }

    pub fn get_own_member(&self) -> MemberIndex {
        self.own_order.get_member(self.own_rank)
    }

    /// Returns the member of the peer group from which this replica pulls until a redirect or a failure.
    pub fn get_default_server(&self) -> MemberIndex {
        self.peer_order.get_member(self.own_rank)
    }

    pub fn has_links(&self) -> bool {
        self.own_rank < self.link_count
    }

    /// Iterates over the rank and the remote member of each link of this replica.
    pub fn iter_links(&self) -> impl Iterator<Item = (usize, MemberIndex)> {
        let ranks = (self.own_rank..self.link_count).step_by(self.own_order.member_count);
        ranks.map(|rank| (rank, self.peer_order.get_member(rank)))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use ssc_types::{Group, Member};

    use super::*;

    fn build_registry(group_sizes: &[usize]) -> Registry {
        let member = Member { key: Default::default(), address: String::new() };
        let build_group = |&size: &usize| Group::new(member.key, vec![member.clone(); size]);
        Registry {
            cluster: Default::default(),
            protocol_version: ssc_types::PROTOCOL_VERSION,
            activated_version: None,
            version: 1,
            update_digest: Default::default(),
            operators: Default::default(),
            monitors: Vec::new(),
            backup_keys: Vec::new(),
            restored_from: None,
            namespaces: Default::default(),
            limits: Default::default(),
            groups: group_sizes.iter().map(build_group).collect(),
        }
    }

    fn collect_links(registry: &Registry, group: u16, peer: u16) -> BTreeSet<(MemberIndex, MemberIndex)> {
        let mut links = BTreeSet::new();
        for member in 0..registry.groups[usize::from(group)].members.len() as MemberIndex {
            let assignment = Assignment::new(registry, GroupId(group), member, GroupId(peer));
            links.extend(assignment.iter_links().map(|(_, remote)| (member, remote)));
        }
        links
    }

    #[test]
    fn both_sides_agree_on_links_that_no_faulty_members_cover() {
        for (left_size, right_size) in GROUP_SIZES.into_iter().flat_map(|left| GROUP_SIZES.map(|right| (left, right))) {
            let registry = build_registry(&[left_size, right_size]);
            let links = collect_links(&registry, 0, 1);
            assert_eq!(links, collect_links(&registry, 1, 0).into_iter().map(|(right, left)| (left, right)).collect());
            for faulty_mask in (0u32..1 << left_size).filter(|mask| mask.count_ones() as usize == (left_size - 1) / 3) {
                let honest_links = links.iter().filter(|(left, _)| faulty_mask >> left & 1 == 0);
                let right_members: BTreeSet<_> = honest_links.map(|(_, right)| right).collect();
                assert!(right_members.len() > (right_size - 1) / 3, "sizes {left_size} and {right_size}");
            }
        }
    }

    #[test]
    fn pairs_are_spread_evenly_over_members() {
        for group_sizes in [vec![7; 142], [vec![7], vec![1; 59]].concat()] {
            let registry = build_registry(&group_sizes);
            let peer_count = group_sizes.len() - 1;
            for member in 0..7 {
                let assignments =
                    (1..=peer_count).map(|peer| Assignment::new(&registry, GroupId(0), member, GroupId(peer as u16)));
                let pair_count = assignments.filter(|assignment| assignment.own_rank == 0).count();
                assert!((peer_count / 7..=peer_count.div_ceil(7)).contains(&pair_count), "{pair_count} pairs");
            }
        }
    }
}
