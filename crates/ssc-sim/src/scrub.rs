//! A scrub beside the faults, moves and exports of a seed, and the search of all disks for a marker that was deleted before it.

use std::time::Duration;

use ssc_types::{AdminCommand, AdminReply, GroupId, Height, MoveScope, ScrubPhase};

use crate::checker::{Property, Violation, find_file_with_bytes, require};
use crate::client::Record;
use crate::event::ProcessIndex;
use crate::export::decode_cbor;
use crate::guest::{InvocationId, ServiceIndex};
use crate::local_steps::{LocalIntent, LocalStep, RowChange};
use crate::simulation::Simulation;
use crate::workload::Operation;

/// The guest stores it in its copy of the rows, if that many rows have this value.
const MARKER: [u8; 64] = [0xa7; _];
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_POLL_COUNT: usize = 240;

/// The updates that write and remove the marker.
#[derive(Default)]
pub struct ScrubPlan {
    /// The step in progress, and whether it is the removal.
    step: Option<(InvocationId, bool)>,
    write_time: Duration,
    removal_time: Duration,
    service: ServiceIndex,
    groups: Vec<GroupId>,
}

impl Simulation {
    pub fn schedule_scrub(&mut self) {
        let (service, write_time) =
            (self.random.draw_index(self.scenario.permanent_service_count), self.queue.get_time());
        let source = self.scenario.get_service_group(service);
        let destination = GroupId((source.0 + 1) % self.scenario.registry.groups.len() as u16);
        if source != destination {
            self.scenario.moves.services.insert(service);
            let scope = MoveScope::Service(self.scenario.services[service].clone());
            self.schedule_move(scope, [source, destination], self.scenario.fault_phase_duration);
        }
        self.workload.scrub = ScrubPlan { service, write_time, ..ScrubPlan::default() };
        self.schedule_marker_change(Duration::ZERO, false);
    }

    fn schedule_marker_change(&mut self, delay: Duration, is_removal: bool) {
        let value = if is_removal { 0 } else { MARKER[0].into() };
        let changes = vec![RowChange { value, start: 0, end: MARKER.len() as u32 }];
        let intent = LocalIntent::ChangeRows { changes, should_trap: false };
        let step = self.schedule_local_step(delay, self.workload.scrub.service, intent);
        self.workload.scrub.step = Some((step.id, is_removal));
    }

    /// Removes the marker some time after its write, and then starts an export and the scrub of each group at random times.
    pub fn continue_scrub(&mut self, step: &LocalStep, record: &Record) {
        let Some((_, is_removal)) = self.workload.scrub.step.filter(|(id, _)| *id == step.id) else { return };
        if record.get_reply().is_none() {
            self.schedule_marker_change(POLL_INTERVAL, is_removal);
        } else if !is_removal {
            let delay = self.random.draw_up_to(self.scenario.fault_phase_duration * 3 / 4);
            self.schedule_marker_change(delay, true);
        } else {
            let groups = Vec::from_iter(self.operator.history.get_registry().iter_groups().map(|(group, _)| group));
            for &group in &groups {
                let delay = self.random.draw_duration_ms(1, 3000);
                self.schedule_operation(delay, Operation::Scrub { group, is_new: true });
            }
            let (delay, service) = (self.random.draw_duration_ms(1, 3000), step.service);
            self.schedule_operation(delay, Operation::StartExport { service, allows_incomplete: true });
            (self.workload.scrub.removal_time, self.workload.scrub.groups) = (self.queue.get_time(), groups);
        }
    }

    /// Waits for the scrub as `ssc cluster scrub` does, and searches the disks of all correct members.
    pub fn check_scrub(&mut self) -> Result<(), Violation> {
        for group in self.workload.scrub.groups.clone() {
            self.wait_for_scrub(group)?;
        }
        let ScrubPlan { write_time, removal_time, service, .. } = self.workload.scrub;
        let export_times = self.clients.records.iter().filter_map(|record| {
            let is_export =
                matches!(record.operation, Operation::StartExport { service: other, .. } if other == service);
            (is_export && record.get_reply().is_some()).then(|| (record.first_start_time, record.get_end_time()))
        });
        let export_times = Vec::from_iter(export_times);
        // The snapshot and the imported copy of such an export have the marker.
        if export_times.iter().any(|(start_time, end_time)| *start_time <= removal_time && *end_time >= write_time) {
            return Ok(());
        }
        self.count_occurrence("scrub");
        if !export_times.is_empty() {
            self.count_occurrence("scrub_beside_export");
        }
        if self.scenario.moves.services.contains(&service) {
            self.count_occurrence("scrub_beside_move");
        }
        for index in (0..self.processes.len()).filter(|index| self.is_correct_member(*index)) {
            let (id, name) =
                (self.processes[index].config.id, find_file_with_bytes(&self.processes[index].disk, &MARKER));
            require!(name.is_none(), Property::Erasure, "after a scrub, replica {id} has a removed row in {name:?}");
        }
        Ok(())
    }

    fn is_correct_member(&self, index: ProcessIndex) -> bool {
        self.processes[index].adversary.is_none() && !self.is_retired(index)
    }

    fn wait_for_scrub(&mut self, group: GroupId) -> Result<(), Violation> {
        let mut phase = ScrubPhase::Erasing;
        for _ in 0..MAX_POLL_COUNT {
            let index = self.clients.records.len();
            self.schedule_operation(POLL_INTERVAL, Operation::Scrub { group, is_new: false });
            self.wait_for_operations("the poll of a scrub")?;
            phase = decode_cbor(self.clients.records[index].get_reply().expect("the operator may scrub"));
            if let ScrubPhase::Merged(height) = phase {
                let mut members = self.list_group_processes(group);
                members.retain(|index| self.is_correct_member(*index) && !self.poll_member_scrub(*index, height));
                if members.is_empty() {
                    return Ok(());
                }
            }
        }
        Err(Violation {
            property: Property::Liveness,
            message: format!("the scrub of group {group} stays at {phase:?}"),
        })
    }

    /// Returns whether the process `index` has deleted its files from before `height`.
    fn poll_member_scrub(&mut self, index: ProcessIndex, height: Height) -> bool {
        let (now, key) = (self.read_clocks(index), self.scenario.user_key.get_public_key());
        self.processes[index].running.as_mut().is_some_and(|running| {
            let reply = running.replica.handle_admin_command(now, Some(key), AdminCommand::Scrub { height });
            matches!(reply, Ok(AdminReply::Progress { is_finished: true }))
        })
    }
}
