//! Moves of services and slots under load, with a fault in the source or the destination at any step.
//!
//! The history checker needs no knowledge of them: every promise must hold as if nothing had moved.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ssc_types::{
    Action, Command, GroupId, Inspection, MoveOrder, MovePhase, MoveScope, MoveStatus, RejectionReason,
    ServiceDescription, ServiceName,
};

use crate::checker::History;
use crate::checker::{Property, Violation, require};
use crate::client::Record;
use crate::event::Event;
use crate::export::decode_cbor;
use crate::guest::{ServiceIndex, build_call};
use crate::scenario::Scenario;
use crate::simulation::Simulation;
use crate::workload::Operation;

/// The moves of a run.
#[derive(Clone, Debug, Default)]
pub struct MovePlan {
    /// The services that are moved by name.
    pub services: BTreeSet<ServiceIndex>,
    /// The groups of the services when all moves had ended before an outage. Clients start there.
    pub hosts: BTreeMap<ServiceIndex, GroupId>,
    /// Each such service with the groups to which it has been handed off since.
    pub destinations: BTreeSet<(ServiceName, GroupId)>,
    /// Whether clocks may have stepped, so that a destination may refuse a move for its time.
    pub has_clock_step: bool,
    /// Whether ranges of slots move too, and so any name.
    pub moves_slots: bool,
}

/// One request of the client of a move, or one that examines a moving service.
#[derive(Clone, Debug)]
pub struct MoveStep {
    /// The group that gets the request first.
    pub group: GroupId,
    pub action: Action,
    /// The order that follows a permit.
    order: Option<(GroupId, MoveOrder)>,
    /// The phase in the previous status.
    phase: Option<MovePhase>,
    /// The copied bytes in the previous status, and the time of the first status with that count.
    progress: Option<(u64, Duration)>,
    /// The service of a move by name.
    service: Option<ServiceName>,
    /// [`MovePlan::has_clock_step`] at the start of the step.
    has_clock_step: bool,
}

impl Scenario {
    /// Returns the group to which clients first send their requests for `service`.
    pub fn get_known_host(&self, service: ServiceIndex) -> GroupId {
        self.moves.hosts.get(&service).copied().unwrap_or_else(|| self.get_service_group(service))
    }
}

impl MoveStep {
    fn new(group: GroupId, action: Action) -> Self {
        Self { group, action, order: None, phase: None, progress: None, service: None, has_clock_step: false }
    }

    /// Returns since when the move that it polls has copied nothing.
    pub fn get_progress_time(&self) -> Option<Duration> {
        self.progress.map(|(_, time)| time)
    }

    /// Returns whether it polls a move that may include `name`.
    pub fn polls_move_of(&self, name: &ServiceName) -> bool {
        matches!(self.action, Action::Inspect(Inspection::DescribeMove(_)))
            && self.service.as_ref().is_none_or(|service| service == name)
    }

    /// Returns whether its reply is a [`MoveStatus`].
    fn has_status(&self) -> bool {
        matches!(self.action, Action::StartMove(_) | Action::Inspect(Inspection::DescribeMove(_)))
    }
}

/// Checks that only another order, an upgrade, a closure or a clock step has kept a move from finishing, and the requests that overlap moves.
pub fn check_moves(History { records, closed_groups, has_upgrade, .. }: &History) -> Result<(), Violation> {
    let mut time_reads = Vec::new();
    for record in records {
        let Operation::MoveStep(step) = &record.operation else { continue };
        let outcome = record.get_outcome();
        match &step.action {
            _ if step.has_status() => {
                let status = record.get_reply().map(|reply| decode_cbor::<MoveStatus>(reply));
                let is_closed = status.as_ref().is_some_and(|status| closed_groups.contains(&status.destination));
                let phase = status.map(|status| status.phase);
                let is_expected = match &phase {
                    Some(MovePhase::Failed(cause)) => {
                        cause.contains("cancelled")
                            || (*has_upgrade && cause.contains("upgraded"))
                            || (is_closed && cause.contains("is closed"))
                            || (step.has_clock_step && cause.contains("must not decrease"))
                    }
                    Some(_) => true,
                    None => record.is_rejected_for(RejectionReason::Conflict),
                };
                require!(is_expected, Property::Liveness, "a move has the phase {phase:?} in {outcome:?}");
            }
            Action::Delete(name) => {
                let is_refused = record.is_rejected_for(RejectionReason::Conflict);
                require!(
                    is_refused,
                    Property::Backpressure,
                    "the deletion of {name} with a queued call got {outcome:?}"
                );
            }
            Action::Query(call) => {
                let reply = record.get_reply().and_then(|reply| reply.first_chunk());
                require!(
                    reply.is_some(),
                    Property::NoCrash,
                    "the read of the time of {} got {outcome:?}",
                    call.service
                );
                time_reads.extend(reply.map(|bytes| (&call.service, record, u64::from_le_bytes(*bytes))));
            }
            action => require!(record.get_reply().is_some(), Property::NoCrash, "{action:?} got {outcome:?}"),
        }
    }
    for (name, record, time_ms) in &time_reads {
        let earlier_reads =
            time_reads.iter().filter(|other| other.0 == *name && other.1.get_end_time() < record.start_time);
        let max_ms = earlier_reads.map(|(.., time_ms)| *time_ms).max().unwrap_or(0);
        require!(max_ms <= *time_ms, Property::ServiceTime, "the time of {name} fell from {max_ms} to {time_ms} ms");
    }
    Ok(())
}

impl Simulation {
    /// Schedules moves in half of the runs with several groups.
    pub fn schedule_moves(&mut self) {
        if self.scenario.registry.groups.len() == 1 || self.random.draw_bool(0.5) {
            return;
        }
        self.scenario.moves.moves_slots |= self.scenario.outage_group.is_none() && self.random.draw_bool(0.4);
        let services = Vec::from_iter(0..self.scenario.services.len());
        self.schedule_service_moves(&services, 24, self.scenario.fault_phase_duration / 2);
    }

    /// Schedules 2 to `max_count` moves, each of one of `services` or of the slots around it. They may overlap.
    fn schedule_service_moves(&mut self, services: &[ServiceIndex], max_count: u64, max_delay: Duration) {
        let group_count = self.scenario.registry.groups.len();
        for _ in 0..self.random.draw_scaled(2, max_count) {
            let service = self.random.draw_item(services);
            let name = self.scenario.services[service].clone();
            let [source, destination] = [(); 2].map(|()| GroupId(self.random.draw_index(group_count) as u16));
            let scope = if self.scenario.moves.moves_slots && self.random.draw_bool(0.6) {
                let (slot, width) = (name.compute_slot(), self.random.draw_index(30_000) as u16);
                MoveScope::Slots { first: slot.saturating_sub(width), last: slot.saturating_add(width) }
            } else {
                self.scenario.moves.services.insert(service);
                MoveScope::Service(name)
            };
            self.schedule_move(scope, [source, destination], max_delay);
        }
    }

    /// Finishes some moves, so that the outage which follows must not affect a service that has left its group.
    pub fn move_services_before_outage(&mut self, group: GroupId) -> Result<(), Violation> {
        let services = Vec::from_iter(0..self.scenario.services.len());
        self.schedule_service_moves(&services, 24, Duration::from_secs(1));
        self.wait_for_operations("the moves before the outage")?;
        let service = services.into_iter().find(|service| self.scenario.get_service_group(*service) == group);
        let service = service.expect("each group has a permanent service");
        let destination = GroupId((group.0 + 1) % self.scenario.registry.groups.len() as u16);
        self.scenario.moves.services.insert(service);
        let scope = MoveScope::Service(self.scenario.services[service].clone());
        self.schedule_move(scope, [group, destination], Duration::from_secs(1));
        self.wait_for_operations("the move out of the group of the outage")?;
        self.wait_for_convergence()?;
        for service in 0..self.scenario.permanent_service_count {
            let host = self.find_host(service)?;
            self.scenario.moves.hosts.insert(service, host);
            self.scenario.moves.destinations.retain(|(name, _)| *name != self.scenario.services[service]);
            if self.scenario.get_service_group(service) == group && host != group {
                self.count_occurrence("moved_from_outage");
            }
        }
        Ok(())
    }

    /// Schedules moves within `duration` and reads of the times of their services, in half of the runs with several groups.
    pub fn schedule_moves_across_clock_step(&mut self, duration: Duration) {
        if self.scenario.registry.groups.len() == 1 || self.random.draw_bool(0.5) {
            return;
        }
        self.count_occurrence("move_across_clock_step");
        self.scenario.moves.has_clock_step = true;
        let services = [(); 2].map(|()| self.random.draw_index(self.scenario.permanent_service_count));
        self.schedule_service_moves(&services, 8, duration);
    }

    /// Moves a paused service with a queued call and the caller, while unforced deletions of that service must be refused.
    pub fn run_paused_move_phase(&mut self) -> Result<(), Violation> {
        if self.scenario.registry.groups.len() == 1 || self.random.draw_bool(0.6) {
            return Ok(());
        }
        let callee = self.random.draw_index(self.scenario.permanent_service_count);
        let (caller, name) =
            ((callee + 1) % self.scenario.permanent_service_count, self.scenario.services[callee].clone());
        let pause = self.clients.records.len();
        self.run_move_step(callee, Action::Manage { service: name.clone(), command: Command::Pause })?;
        let (transfer_index, transfer) = (self.clients.records.len(), self.workload.create_transfer(caller, callee));
        self.schedule_operation(Duration::ZERO, transfer);
        // The transfer ends only if its call is refused.
        while self.clients.records[transfer_index].completion.is_none() {
            let record = self.run_move_step(callee, Action::Inspect(Inspection::DescribeService(name.clone())))?;
            if record.get_reply().is_none_or(|reply| decode_cbor::<ServiceDescription>(reply).queued_call_count > 0) {
                break;
            }
        }
        if self.clients.records[transfer_index].completion.is_none() {
            self.count_occurrence("deletion_during_move");
            self.schedule_service_moves(&[callee, callee, caller], 8, Duration::from_secs(2));
            while self.clients.iter_unanswered().any(|record| matches!(record.operation, Operation::MoveStep(_))) {
                self.run_move_step(callee, Action::Delete(name.clone()))?;
            }
        }
        self.schedule_operation(Duration::ZERO, Operation::Resume { service: callee, pause });
        self.wait_for_operations("the transfer to a moved service")?;
        self.wait_for_convergence()
    }

    /// Sends `action` to the host of `service`, and returns its answered record.
    fn run_move_step(&mut self, service: ServiceIndex, action: Action) -> Result<Record, Violation> {
        let (index, step) =
            (self.clients.records.len(), MoveStep::new(self.scenario.get_service_group(service), action));
        self.schedule_move_step(Duration::ZERO, step);
        self.wait_until(Property::Liveness, "a request to a moving service", |simulation| {
            simulation.clients.records[index].completion.is_some()
        })?;
        Ok(self.clients.records[index].clone())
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
        let service = if let MoveScope::Service(name) = &scope { Some(name.clone()) } else { None };
        let order = Some((source, MoveOrder { scope, destination, max_bytes_per_second }));
        let delay = self.random.draw_up_to(max_delay);
        self.schedule_move_step(delay, MoveStep { order, service, ..MoveStep::new(destination, action) });
    }

    pub fn schedule_inspection(&mut self, group: GroupId, inspection: Inspection) {
        self.schedule_move_step(Duration::ZERO, MoveStep::new(group, Action::Inspect(inspection)));
    }

    fn schedule_move_step(&mut self, delay: Duration, step: MoveStep) {
        let step = MoveStep { has_clock_step: self.scenario.moves.has_clock_step, ..step };
        self.schedule_operation(delay, Operation::MoveStep(Box::new(step)));
    }

    /// Starts the step after the answered `step`, until the move has ended.
    pub fn continue_move(&mut self, step: &MoveStep, record: &Record) {
        let service = step.service.clone();
        if let Some((group, order)) = step.order.clone() {
            let step = MoveStep { service, ..MoveStep::new(group, Action::StartMove(order)) };
            return self.schedule_move_step(Duration::ZERO, step);
        }
        let Some(reply) = record.get_reply().filter(|_| step.has_status()) else { return };
        let status: MoveStatus = decode_cbor(reply);
        if let Some(name) = &service {
            if matches!(status.phase, MovePhase::Installing | MovePhase::Finished) {
                self.scenario.moves.destinations.insert((name.clone(), status.destination));
            }
            if step.has_clock_step {
                let action = Action::Query(build_call(name, "time", Vec::new()));
                self.schedule_move_step(Duration::ZERO, MoveStep::new(status.source, action));
            }
        }
        if step.phase.as_ref() != Some(&status.phase) && status.source != status.destination {
            self.observe_move_phase(&status);
        }
        if !status.has_ended() {
            let action = Action::Inspect(Inspection::DescribeMove(status.id));
            let delay = self.random.draw_duration_ms(5, 500);
            let progress = step.progress.filter(|(copied_bytes, _)| *copied_bytes >= status.copied_bytes);
            let progress = progress.or(Some((status.copied_bytes, self.queue.get_time())));
            self.schedule_move_step(
                delay,
                MoveStep { service, phase: Some(status.phase), progress, ..MoveStep::new(status.source, action) },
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
            let processes = self.list_group_processes(self.operator.history.get_registry().resolve_group(group));
            let event =
                Event::StartFault(self.random.draw_item(&self.scenario.faults), self.random.draw_item(&processes));
            self.queue.schedule_after(self.random.draw_up_to(16 * self.scenario.network_delay), event);
        }
    }
}
