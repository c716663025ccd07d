//! The operator resizes groups, and leaves it to the registry to refuse a change that could lose the last block.

use ssc_types::{GROUP_SIZES, GroupId, Member, MemberChange, MemberIndex, PublicKey, RegistryChange, Replacement};

use crate::simulation::Simulation;

impl Simulation {
    /// Draws a size for `group` and members to replace with it. Returns whether the operator has signed that change.
    pub fn resize_group(&mut self, group: GroupId) -> bool {
        let entry = self.operator.get_group(group).clone();
        let member_count = entry.members.len();
        let next_count = member_count.saturating_add_signed(self.random.draw_item(&[-6, -3, -3, -3, 3, 3, 3, 6]));
        if !GROUP_SIZES.contains(&next_count) || !self.tolerates_faults(group, None, Some(next_count)) {
            return false;
        }
        let replacement_probability = self.random.draw_item(&[0.0, 0.0, 0.2, 1.0]);
        let mut indices = Vec::from_iter(0..next_count as MemberIndex);
        indices.retain(|index| usize::from(*index) >= member_count || self.random.draw_bool(replacement_probability));
        let placeholder = Member { key: PublicKey::default(), address: String::new() };
        let draft = MemberChange {
            member_count: Some(next_count as u8),
            replacements: indices.iter().map(|&index| Replacement { index, member: placeholder.clone() }).collect(),
            ..MemberChange::new(group, entry.epoch)
        };
        if entry.clone().apply_member_change(&draft).is_err() {
            self.count_occurrence("refused_resize");
            return false;
        }
        tracing::info!(time = ?self.queue.get_time(), %group, member_count, next_count, "the operator resizes a group");
        self.operator.candidate_sizes.push((next_count, (group, entry.epoch)));
        let change = MemberChange { member_count: draft.member_count, ..self.start_joining_members(group, &indices) };
        let excused_members = self.draw_excused_members(&change);
        self.sign_change(RegistryChange::ChangeMembers(MemberChange { excused_members, ..change }));
        true
    }
}
