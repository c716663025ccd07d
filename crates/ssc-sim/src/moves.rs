//! Moves of services and slots under load, with a fault in the source or the destination at any step.
//!
//! The history checker needs no knowledge of them: every promise must hold as if nothing had moved.

use std::collections::BTreeSet;
use std::time::Duration;

use ssc_types::{
    Action, GroupId, Inspection, MoveOrder, MovePhase, MoveScope, MoveStatus, RejectionReason, ServiceName,
};

use crate::checker::{Property, Violation, require};
use crate::client::Record;
use crate::event::Event;
use crate::export::decode_cbor;
use crate::guest::ServiceIndex;
use crate::simulation::Simulation;
use crate::workload::Operation;

/// The moves of a run.
#[derive(Clone, Debug, Default)]
pub struct MovePlan {
    /// The services that are moved by name.
    pub services: BTreeSet<ServiceIndex>,
    /// Each such service with the groups that have permitted its move so far.
    pub destinations: BTreeSet<(ServiceName, GroupId)>,
    /// Whether ranges of slots move too, and so any name.
    pub moves_slots: bool,
}

/// One request of the client of a move.
#[derive(Clone, Debug)]
pub struct MoveStep {
    /// The group that gets the request first.
    pub group: GroupId,
    pub action: Action,
    /// The order that follows a permit.
    order: Option<(GroupId, MoveOrder)>,
    /// The phase in the previous status.
    phase: Option<MovePhase>,
}

/// Checks that only another order has kept a move from finishing.
pub fn check_moves(records: &[Record]) -> Result<(), Violation> {
    for record in records {
        if let Operation::MoveStep(step) = &record.operation
            && step.order.is_none()
        {
            let phase = record.get_reply().map(|reply| decode_cbor::<MoveStatus>(reply).phase);
            let is_expected = match &phase {
                Some(MovePhase::Failed(cause)) => cause.contains("cancelled"),
                Some(_) => true,
                None => record.is_rejected_for(RejectionReason::Conflict),
            };
            require!(is_expected, Property::Liveness, "a move has the phase {phase:?} in {:?}", record.get_outcome());
        }
    }
    Ok(())
}

impl Simulation {
    /// Schedules moves in half of the runs with several groups.
    pub fn schedule_moves(&mut self) {
        let group_count = self.scenario.registry.groups.len();
        if group_count == 1 || self.random.draw_bool(0.5) {
            return;
        }
        self.scenario.moves.moves_slots |= self.scenario.outage_group.is_none() && self.random.draw_bool(0.4);
        for _ in 0..self.random.draw_scaled(2, 24) {
            let service = self.random.draw_index(self.scenario.services.len());
            let name = self.scenario.services[service].clone();
            let [source, destination] = [(); 2].map(|()| GroupId(self.random.draw_index(group_count) as u16));
            let scope = if self.scenario.moves.moves_slots && self.random.draw_bool(0.6) {
                let (slot, width) = (name.compute_slot(), self.random.draw_index(30_000) as u16);
                MoveScope::Slots { first: slot.saturating_sub(width), last: slot.saturating_add(width) }
            } else {
                self.scenario.moves.services.insert(service);
                MoveScope::Service(name)
            };
            self.schedule_move(scope, [source, destination], self.scenario.fault_phase_duration / 2);
        }
    }

    /// Returns the group of `service` once all moves have ended.
    pub fn find_host(&mut self, service: ServiceIndex) -> Result<GroupId, Violation> {
        if !self.scenario.moves.moves_slots && !self.scenario.moves.services.contains(&service) {
            return Ok(self.scenario.get_service_group(service));
        }
        self.schedule_operation(Duration::ZERO, Operation::Read(service));
        self.wait_for_operations("the read of a moved service")?;
        Ok(self.clients.records.last().expect("the read is recorded").group)
    }

    pub fn schedule_move(&mut self, scope: MoveScope, [source, destination]: [GroupId; 2], max_delay: Duration) {
        let (action, max_bytes_per_second) =
            (Action::PermitMove(scope.clone()), self.random.draw_scaled(8000, 1 << 20));
        let order = Some((source, MoveOrder { scope, destination, max_bytes_per_second }));
        let delay = self.random.draw_up_to(max_delay);
        self.schedule_move_step(delay, MoveStep { group: destination, action, order, phase: None });
    }

    fn schedule_move_step(&mut self, delay: Duration, step: MoveStep) {
        self.schedule_operation(delay, Operation::MoveStep(Box::new(step)));
    }

    /// Starts the step after the answered `step`, until the move has ended.
    pub fn continue_move(&mut self, step: &MoveStep, record: &Record) {
        if let Some((group, order)) = step.order.clone() {
            if let MoveScope::Service(name) = &order.scope {
                self.scenario.moves.destinations.insert((name.clone(), order.destination));
            }
            let action = Action::StartMove(order);
            return self.schedule_move_step(Duration::ZERO, MoveStep { group, action, order: None, phase: None });
        }
        let Some(status) = record.get_reply().map(|reply| decode_cbor::<MoveStatus>(reply)) else { return };
        if step.phase.as_ref() != Some(&status.phase) && status.source != status.destination {
            self.observe_move_phase(&status);
        }
        if !status.has_ended() {
            let action = Action::Inspect(Inspection::DescribeMove(status.id));
            let delay = self.random.draw_duration_ms(5, 500);
            self.schedule_move_step(
                delay,
                MoveStep { group: status.source, action, order: None, phase: Some(status.phase) },
            );
        }
    }

    /// Counts a new phase, and adds calls and a fault to it.
    fn observe_move_phase(&mut self, status: &MoveStatus) {
        self.count_occurrence(match status.phase {
            MovePhase::Scanning | MovePhase::Waiting(_) => "move_waiting",
            MovePhase::Copying => "move_copying",
            MovePhase::Installing => "move_installing",
            MovePhase::Finished if status.service_count > 1 => "moved_slots",
            MovePhase::Finished => "moved_name",
            MovePhase::Failed(_) => "move_cancelled",
        });
        let [caller, callee] = [(); 2].map(|()| self.random.draw_index(self.scenario.permanent_service_count));
        for _ in 0..3 {
            let delay = self.random.draw_up_to(40 * self.scenario.network_delay);
            let operation = self.workload.create_transfer(caller, callee);
            self.schedule_operation(delay, operation);
        }
        if !self.scenario.faults.is_empty() && self.random.draw_bool(0.2) {
            let group = self.random.draw_item(&[status.source, status.destination]);
            let processes = self.list_group_processes(group);
            let event =
                Event::StartFault(self.random.draw_item(&self.scenario.faults), self.random.draw_item(&processes));
            self.queue.schedule_after(self.random.draw_up_to(16 * self.scenario.network_delay), event);
        }
    }
}
