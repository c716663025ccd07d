//! The operator empties, closes and retires a group under load and faults, while other moves try to bring names back.
//! A group that is added afterwards must then find and trust the hosts of those names.

use std::time::Duration;

use ssc_types::{Action, GroupId, Inspection, MoveScope, RegistryChange, Retirement, RetirementStatus, Route, Slot};

use crate::checker::{Property, Violation, check_history, require};
use crate::event::Event;
use crate::export::decode_cbor;
use crate::simulation::Simulation;
use crate::workload::Operation;

/// The number of inspections after which a closed group must have drained. It covers the lifetime and the retention of requests.
const MAX_ROUND_COUNT: usize = 600;
const ROUND_INTERVAL: Duration = Duration::from_secs(1);

impl Simulation {
    pub fn run_shrink_scenario(&mut self) -> Result<(), Violation> {
        (self.workload.emits_events, self.scenario.moves.moves_slots) = (true, true);
        self.scenario.growth_count =
            usize::from(self.scenario.registry.groups.len() == 1 || self.random.draw_bool(0.3));
        self.repair_all()?;
        self.deploy_services()?;
        self.run_fault_phase()?;
        self.end_faults()?;
        loop {
            let open_groups = self.operator.history.get_registry().list_open_groups();
            let group = self.random.draw_item(&open_groups[1..]);
            self.remove_group(group, &Vec::from_iter(open_groups.iter().copied().filter(|other| *other != group)))?;
            if self.random.draw_bool(0.7) {
                self.count_occurrence("growth_after_retirement");
                self.scenario.growth_count = 1;
                self.start_faults_and_transfers();
                self.schedule_growth();
                self.run_for(self.scenario.fault_phase_duration)?;
                self.end_faults()?;
            }
            if self.operator.history.get_registry().list_open_groups().len() == 1 || self.random.draw_bool(0.6) {
                break;
            }
            self.count_occurrence("repeated_shrink");
        }
        self.schedule_transfers(Duration::ZERO);
        self.wait_for_operations("the transfers after the shrink")?;
        self.wait_for_convergence()?;
        self.check_new_backup()?;
        check_history(&self.collect_history()?)
    }

    fn schedule_transfers(&mut self, max_delay: Duration) {
        let service_count = self.scenario.permanent_service_count;
        for index in 0..24 {
            let operation = self.workload.create_transfer(index % service_count, self.random.draw_index(service_count));
            let delay = self.random.draw_up_to(max_delay);
            self.schedule_operation(delay, operation);
        }
    }

    fn start_faults_and_transfers(&mut self) {
        self.is_fault_phase = true;
        self.fault_phase_end = self.queue.get_time() + self.scenario.fault_phase_duration;
        self.schedule_transfers(self.scenario.fault_phase_duration);
        self.queue.schedule_after(self.random.draw_up_to(self.scenario.mean_fault_interval), Event::InjectFault);
    }

    fn end_faults(&mut self) -> Result<(), Violation> {
        self.repair_all()?;
        self.finish_growth()?;
        self.wait_for_operations("the operations of a fault phase")?;
        self.finish_replacements()
    }

    /// Waits until `is_done`, and repairs all faults once their phase has ended.
    fn wait_across_faults(&mut self, description: &str, is_done: impl Fn(&Self) -> bool) -> Result<(), Violation> {
        if self.is_fault_phase {
            let has_ended = |simulation: &Self| simulation.queue.get_time() >= simulation.fault_phase_end;
            self.wait_until(Property::Liveness, description, |simulation| {
                has_ended(simulation) || is_done(simulation)
            })?;
            if has_ended(self) {
                self.repair_all()?;
            }
        }
        self.wait_until(Property::Liveness, description, is_done)
    }

    fn inspect_group<T: serde::de::DeserializeOwned>(
        &mut self,
        group: GroupId,
        inspection: Inspection,
    ) -> Result<T, Violation> {
        let index = self.clients.records.len();
        self.schedule_inspection(group, inspection);
        self.wait_across_faults("an inspection", |simulation| simulation.clients.records[index].completion.is_some())?;
        Ok(decode_cbor(self.clients.records[index].get_reply().expect("an inspection has a reply")))
    }

    /// Starts a move for each range of names that `group` hosts, unless it has an unfinished one.
    fn move_names_away(&mut self, group: GroupId, destinations: &[GroupId]) -> Result<(), Violation> {
        if self.inspect_group::<Vec<ssc_types::MoveStatus>>(group, Inspection::ListMoves)?.is_empty() {
            let routes: Vec<Route> = self.inspect_group(group, Inspection::ListRoutes(0))?;
            for slots in routes.iter().filter(|route| route.group == group).map(|route| route.range.get_slots()) {
                let scope = MoveScope::Slots { first: *slots.start(), last: *slots.end() };
                let destination = self.random.draw_item(destinations);
                self.schedule_move(scope, [group, destination], Duration::ZERO);
            }
        }
        Ok(())
    }

    /// Orders a move of many slots into `group`, as a balancer does that lacks the newest registry.
    fn move_names_back(&mut self, group: GroupId, sources: &[GroupId], max_delay: Duration) {
        let (source, first) =
            (self.random.draw_item(sources), self.random.draw_index(usize::from(Slot::MAX / 2)) as Slot);
        self.schedule_move(MoveScope::Slots { first, last: first + Slot::MAX / 2 }, [source, group], max_delay);
    }

    /// Returns the last statement of `group` if it can be retired, or else the cause.
    fn check_retirement(
        &mut self,
        group: GroupId,
        others: &[GroupId],
    ) -> Result<Result<Retirement, String>, Violation> {
        let mut retirement = Retirement::default();
        for peer in [&[group], others, &[group]].concat() {
            match self.inspect_group(peer, Inspection::DescribeRetirement(group))? {
                RetirementStatus::Blocked(cause) => return Ok(Err(cause)),
                RetirementStatus::Drained(statement) => retirement = statement,
                RetirementStatus::Independent => {}
            }
        }
        Ok(Ok(retirement))
    }

    fn remove_group(&mut self, group: GroupId, others: &[GroupId]) -> Result<(), Violation> {
        tracing::info!(time = ?self.queue.get_time(), %group, "the operator closes a group");
        self.start_faults_and_transfers();
        self.move_names_away(group, others)?;
        self.move_names_back(group, others, self.scenario.fault_phase_duration / 4);
        let delay = self.random.draw_up_to(self.scenario.fault_phase_duration / 2);
        self.run_for(delay)?;
        let successor = self.random.draw_item(others);
        self.sign_change(RegistryChange::CloseGroup { group, successor });
        let (mut round_count, mut has_drained) = (0, false);
        let retirement = loop {
            match self.check_retirement(group, others)? {
                Ok(retirement) if has_drained => break retirement,
                // The retention has outlasted the faults and the load, so they start again.
                Ok(_) => {
                    self.end_faults()?;
                    has_drained = true;
                    if self.random.draw_bool(0.3) && self.list_faulty_members(group).is_empty() {
                        self.count_occurrence("handover_of_closed_group");
                        let change = self.start_joining_members(group, &[]);
                        self.sign_change(RegistryChange::ChangeMembers(change));
                        self.finish_replacements()?;
                    }
                    self.start_faults_and_transfers();
                    self.move_names_back(group, others, Duration::from_millis(500));
                    let delay = self.random.draw_up_to(Duration::from_millis(500));
                    self.run_for(delay)?;
                }
                Err(cause) => {
                    round_count += 1;
                    require!(round_count < MAX_ROUND_COUNT, Property::Liveness, "group {group} must stay: {cause}");
                    if cause.contains("hosts names") {
                        self.move_names_away(group, others)?;
                    }
                    self.run_for(ROUND_INTERVAL)?;
                }
            }
        };
        tracing::info!(time = ?self.queue.get_time(), %group, "the operator retires a group");
        self.count_occurrence(if self.is_fault_phase { "retirement_under_faults" } else { "retirement" });
        let processes = self.list_group_processes(group);
        self.sign_change(RegistryChange::RetireGroup {
            group,
            epoch: self.operator.get_group(group).epoch,
            retirement,
        });
        // Its hosts are switched off before any other group has the update, or keep running without it.
        if self.random.draw_bool(0.7) {
            for index in processes {
                self.cut_power(index);
                self.processes[index].is_destroyed = true;
            }
        }
        self.wait_across_faults("the end of the faults", |simulation| !simulation.is_fault_phase)?;
        self.end_faults()
    }

    /// Sends `operation` to the successor of its group, if that is retired and the registry proves that its request has not run.
    /// Returns `false` if the operation needs no further request.
    pub fn follow_retirement(&mut self, operation: usize, expiry: Option<ssc_types::Timestamp>) -> bool {
        let (registry, record) = (self.operator.history.get_registry(), &mut self.clients.records[operation]);
        let Some(retirement) = &registry.groups[record.group.to_index()].retirement else { return true };
        if record.completion.is_some() {
            return false;
        }
        let may_have_run = expiry.is_some_and(|expiry| expiry <= retirement.max_request_expiry)
            && !matches!(record.operation, Operation::MoveStep(_))
            && matches!(record.operation.build_action(&self.scenario), Action::Update(_));
        assert!(!may_have_run, "group {} is retired before the outcome of {record:?} has expired", record.group);
        record.group = registry.resolve_group(record.group);
        self.clients.discard_request(operation);
        self.count_occurrence("followed_retirement");
        true
    }
}
