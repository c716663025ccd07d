//! The operator adds groups under load, and moves slots to them while other groups may still lack the update.

use std::time::Duration;

use ssc_crypto::{RegistryHistory, deal_cluster};
use ssc_types::{Group, GroupId, MoveScope, RegistryChange, Slot};

use crate::checker::{Property, Violation};
use crate::event::Event;
use crate::fault::Repair;
use crate::simulation::Simulation;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Simulation {
    /// Schedules the growth of the fault phase. It must precede the choice of the workload.
    pub fn schedule_growth(&mut self) {
        for _ in 0..std::mem::take(&mut self.scenario.growth_count) {
            self.scenario.moves.moves_slots = true;
            self.growth_step_count += 1;
            self.queue.schedule_after(self.random.draw_up_to(self.scenario.fault_phase_duration / 2), Event::AddGroup);
        }
    }

    pub fn add_group(&mut self) {
        // A handover before the update makes the order of the records matter.
        let has_handover = !self.operator.history.get_position().epochs.is_empty();
        if self.is_fault_phase && self.scenario.membership_change_count > 1 && !has_handover {
            return self.queue.schedule_after(POLL_INTERVAL, Event::AddGroup);
        }
        let group = GroupId(self.operator.history.get_registry().groups.len() as u16);
        tracing::info!(time = ?self.queue.get_time(), %group, "the operator adds a group");
        self.count_occurrence("added_group");
        let group_size = self.random.draw_item(&[1, 4]);
        let (mut dealt, keys) =
            deal_cluster(&[group_size], |id| format!("{group}.{}", id.member), self.random.draw_bytes());
        let Group { key, members, .. } = dealt.groups.remove(0);
        self.sign_change(RegistryChange::AddGroup { group, key, members });
        let genesis = self.operator.history.build_genesis(group).expect("the update adds the group");
        if genesis.get_history().get_position() != self.operator.history.get_position() {
            self.count_occurrence("genesis_without_handover");
        }
        self.replica_checker.add_group();
        for mut process in crate::scenario::Scenario::create_last_groups(&mut self.random, &genesis, keys) {
            process.history = self.shuffle_records();
            let event = Event::Repair(Repair::Restart(self.processes.len()));
            self.queue.schedule_after(self.random.draw_duration_ms(1, 1000), event);
            self.processes.push(process);
        }
        let mut sources = self.operator.history.get_registry().list_open_groups();
        sources.pop();
        self.growth_step_count += sources.len();
        for source in sources {
            self.queue.schedule_after(Duration::ZERO, Event::MoveShare(source, group));
        }
        self.finish_growth_step(group);
    }

    /// Returns the records of the operator in a random valid order, as a host may have learned them.
    fn shuffle_records(&mut self) -> RegistryHistory {
        let (mut history, records) =
            (RegistryHistory::from(self.scenario.registry.clone()), self.operator.history.get_records());
        while history.get_records().len() < records.len() {
            let _ = history.add_record(records[self.random.draw_index(records.len())].clone());
        }
        history
    }

    fn has_applied_group(&self, group: GroupId, added_group: GroupId) -> bool {
        let processes = self.list_group_processes(group).into_iter().map(|index| &self.processes[index]);
        let mut replicas =
            processes.filter(|process| process.is_correct()).filter_map(|process| process.running.as_ref());
        replicas.any(|running| running.replica.get_applied_registry().get_group(added_group).is_some())
    }

    pub fn move_share(&mut self, source: GroupId, destination: GroupId) {
        if !self.has_applied_group(source, destination) {
            if self.replica_checker.get_certified_height(destination) > 0 {
                self.count_occurrence("group_ahead_of_update");
            }
            return self.queue.schedule_after(POLL_INTERVAL, Event::MoveShare(source, destination));
        }
        let groups = self.operator.history.get_registry().list_open_groups();
        if groups.iter().any(|group| *group < destination && !self.has_applied_group(*group, destination)) {
            self.count_occurrence("move_ahead_of_update");
        }
        let first = self.random.draw_index(usize::from(Slot::MAX / 2)) as Slot;
        self.schedule_move(
            MoveScope::Slots { first, last: first + Slot::MAX / 2 },
            [source, destination],
            POLL_INTERVAL,
        );
        self.finish_growth_step(source);
    }

    /// May start a fault in `group`.
    fn finish_growth_step(&mut self, group: GroupId) {
        self.growth_step_count -= 1;
        if !self.scenario.faults.is_empty() && self.random.draw_bool(0.5) {
            let processes = self.list_group_processes(group);
            let event =
                Event::StartFault(self.random.draw_item(&self.scenario.faults), self.random.draw_item(&processes));
            self.queue.schedule_after(self.random.draw_duration_ms(1, 1000), event);
        }
    }

    /// Waits until all moves of the growth are among the operations.
    pub fn finish_growth(&mut self) -> Result<(), Violation> {
        self.wait_until(Property::Liveness, "the updates that add groups", |simulation| {
            simulation.growth_step_count == 0
        })
    }
}
