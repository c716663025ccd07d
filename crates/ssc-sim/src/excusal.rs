//! The operator excuses members from a key generation: faulty ones, and correct ones that are down or merely believed to be.

use std::collections::BTreeSet;
use std::time::Duration;

use ssc_types::{MemberChange, MemberIndex, RegistryChange};

use crate::checker::{Property, Violation};
use crate::fault::{Fault, Repair};
use crate::simulation::Simulation;

impl Simulation {
    /// Returns the members that the operator excuses from `change` in the fault phase. Half of them crash.
    pub fn draw_excused_members(&mut self, change: &MemberChange) -> BTreeSet<MemberIndex> {
        let probability = self.scenario.excusal_probability;
        if probability == 0.0 || !self.is_fault_phase || !self.random.draw_bool(probability) {
            return BTreeSet::new();
        }
        let excused_members = self.choose_excused_members(change);
        for &member in &excused_members {
            let index = self.find_process(&self.operator.get_group(change.group).members[usize::from(member)]);
            if self.random.draw_bool(0.5) {
                self.start_fault(Fault::LongCrash, index);
            }
        }
        excused_members
    }

    /// Excuses the faulty members that stay, and random others as far as the group then has at most f faults.
    fn choose_excused_members(&mut self, change: &MemberChange) -> BTreeSet<MemberIndex> {
        let group = self.operator.get_group(change.group).clone();
        let next_members = change.build_next_members(&group.members).expect("the operator names valid indices");
        let mut candidates = self.list_faulty_members(change.group);
        for _ in 0..group.get_fault_tolerance() {
            candidates.push(self.random.draw_index(group.members.len()) as MemberIndex);
        }
        let mut excused_members = BTreeSet::new();
        for member in candidates.into_iter().filter(|member| group.is_staying(*member, &next_members)) {
            let index = self.find_process(&group.members[usize::from(member)]);
            if self.has_fault_budget(index) && excused_members.insert(member) {
                self.processes[index].excusal_epoch = Some(group.epoch);
                let is_faulty = self.processes[index].is_faulty();
                self.count_occurrence(if is_faulty { "excused_faulty_member" } else { "excused_correct_member" });
            }
        }
        excused_members
    }

    /// Stops members of a healthy group, so that they block a replacement. It must finish once an update excuses them, and
    /// they must vote again after their restart.
    pub fn check_excusal(&mut self) -> Result<(), Violation> {
        let registry = self.operator.history.get_registry().clone();
        let group = registry.iter_groups().find_map(|(id, group)| (group.members.len() > 1).then_some(id));
        let Some(group) = group.filter(|_| self.scenario.excusal_probability > 0.0) else { return Ok(()) };
        let entry = self.operator.get_group(group).clone();
        let replaced_member = self.random.draw_index(entry.members.len()) as MemberIndex;
        let change = self.start_joining_members(group, &[replaced_member]);
        let excused_members = self.choose_excused_members(&change);
        let processes = excused_members.iter().map(|member| self.find_process(&entry.members[usize::from(*member)]));
        let processes = Vec::from_iter(processes);
        processes.iter().for_each(|index| self.cut_power(*index));
        self.sign_change(RegistryChange::ChangeMembers(change.clone()));
        if !excused_members.is_empty() {
            self.count_occurrence("blocked_replacement");
            self.run_for(Duration::from_secs(1))?;
            self.sign_change(RegistryChange::ChangeMembers(MemberChange { excused_members, ..change }));
        }
        self.wait_until(Property::Membership, "the replacement without the excused members", |simulation| {
            simulation.operator.get_group(group).epoch > entry.epoch
        })?;
        for service in 0..self.scenario.permanent_service_count {
            let operation = self.workload.create_transfer(service, 0);
            self.schedule_operation(Duration::ZERO, operation);
        }
        self.wait_for_operations("the transfers without the excused members")?;
        processes.into_iter().try_for_each(|index| self.apply_repair(Repair::Restart(index)))?;
        self.wait_for_convergence()
    }
}
