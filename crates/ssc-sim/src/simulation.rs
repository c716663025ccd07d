//! One run: deployment, a phase of faults under load, the repair of all faults, and the audit.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hasher};
use std::time::Duration;

use ssc_messaging::StreamSnapshot;
use ssc_types::{GroupId, ReplicaPhase};

use crate::byzantine::Behaviour;
use crate::checker::{History, Property, ReplicaChecker, Violation, check_history, require};
use crate::client::{Clients, Record};
use crate::event::{Event, EventQueue};
use crate::guest::{EntryKind, decode_entries};
use crate::membership::Operator;
use crate::network::Network;
use crate::process::{Input, Process};
use crate::random::Random;
use crate::scenario::Scenario;
use crate::workload::{Operation, Workload};

/// How long each step that must finish may take once the environment is healthy.
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(120);
/// How long f faulty replicas on each side may stall a stream.
const MAX_STREAM_STALL: Duration = Duration::from_secs(2);
/// How long a stream is idle before its delay is checked.
const IDLE_STREAM_AGE: Duration = Duration::from_secs(6);
/// The interval at which the end of a step is checked.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The whole simulated world. The modules of its parts extend it with their behaviour.
pub struct Simulation {
    pub scenario: Scenario,
    pub random: Random,
    pub queue: EventQueue,
    pub processes: Vec<Process>,
    pub network: Network,
    pub clients: Clients,
    pub operator: Operator,
    /// The scheduled steps of growth.
    pub growth_step_count: usize,
    pub is_fault_phase: bool,
    /// It stays set after a violation within an event, after which the run cannot continue.
    pub is_handling_event: bool,
    /// When the fault phase of a shrink ends.
    pub fault_phase_end: Duration,
    pub replica_checker: ReplicaChecker,
    /// Covers every message that a replica sends, and its time.
    pub trace_hasher: DefaultHasher,
    pub occurrence_counts: BTreeMap<String, u64>,
    /// The time from the end of the faults to the convergence of all replicas and streams.
    pub recovery_duration: Duration,
    pub workload: Workload,
    pub backup_answers: crate::backup::BackupAnswers,
}

impl Simulation {
    pub fn new(seed: u64) -> Self {
        let mut random = Random::new(seed);
        let (scenario, processes) = Scenario::generate(&mut random);
        Self {
            replica_checker: ReplicaChecker::new(scenario.registry.groups.len()),
            operator: Operator::new(scenario.registry.clone().into()),
            scenario,
            random,
            queue: EventQueue::default(),
            processes,
            network: Network::default(),
            clients: Clients::default(),
            is_fault_phase: false,
            is_handling_event: false,
            fault_phase_end: Duration::ZERO,
            growth_step_count: 0,
            trace_hasher: DefaultHasher::new(),
            occurrence_counts: BTreeMap::new(),
            recovery_duration: Duration::ZERO,
            workload: Workload::default(),
            backup_answers: Default::default(),
        }
    }

    pub fn get_trace_digest(&self) -> u64 {
        self.trace_hasher.finish()
    }

    /// Counts a fault or a rare state, so that a report shows what the seeds have covered.
    pub fn count_occurrence(&mut self, name: &str) {
        *self.occurrence_counts.entry(name.to_owned()).or_default() += 1;
    }

    pub fn run_scenario(&mut self) -> Result<(), Violation> {
        self.workload.emits_events = true;
        self.list_behaviours().into_iter().for_each(|behaviour| self.count_occurrence(&format!("{behaviour:?}")));
        tracing::debug!(scenario = ?self.scenario, settings = ?self.processes[0].config.settings);
        self.repair_all()?;
        self.deploy_services()?;
        match self.run_phases() {
            Ok(()) => check_history(&self.collect_history()?),
            Err(violation) if self.is_handling_event => Err(violation),
            Err(violation) => Err(self.append_history_check(violation)),
        }
    }

    fn run_phases(&mut self) -> Result<(), Violation> {
        match self.scenario.outage_group {
            Some(group) => self.run_outage(group)?,
            None => self.run_fault_phase()?,
        }
        let repair_time = self.queue.get_time();
        tracing::info!(time = ?repair_time, "all faults end");
        self.repair_all()?;
        self.finish_growth()?;
        self.wait_for_operations("the operations of the fault phase")?;
        self.finish_replacements()?;
        self.finish_upgrades()?;
        let service_count = self.scenario.permanent_service_count;
        for service in 0..service_count {
            let operation = self.workload.create_transfer(service, (service + 1) % service_count);
            self.schedule_operation(Duration::ZERO, operation);
        }
        self.wait_for_operations("the transfers after the faults")?;
        self.wait_for_convergence()?;
        self.recovery_duration = self.queue.get_time() - repair_time;
        if self.scenario.has_scrub {
            self.check_scrub()?;
            self.wait_for_convergence()?;
        }
        self.check_timed_waits()?;
        self.check_recurring_timers()?;
        self.check_stream_delay()?;
        self.check_handover_pause()?;
        self.check_excusal()?;
        self.run_paused_move_phase()?;
        self.run_clock_phase()?;
        self.check_reported_costs()
    }

    /// Checks the delay of the first message on an idle stream, if the only faulty replicas are those that attack streams.
    pub fn check_stream_delay(&mut self) -> Result<(), Violation> {
        let behaviours = self.list_behaviours();
        let is_stream_attack =
            |behaviour: &Behaviour| matches!(behaviour, Behaviour::SliceWithholder | Behaviour::SliceForger);
        if self.scenario.registry.groups.len() == 1 || behaviours.is_empty() || !behaviours.iter().all(is_stream_attack)
        {
            return Ok(());
        }
        self.count_occurrence("stream_delay_check");
        // Latency estimates and backoffs from the fault phase expire first.
        self.run_for(IDLE_STREAM_AGE)?;
        let (sender, recipient) = self.random.draw_item(&[(0, 1), (1, 0)]);
        // A cluster that has grown from one group may have a single permanent service.
        if self.scenario.is_transient(1) {
            return Ok(());
        }
        let (source, destination) = (self.find_host(sender)?, self.find_host(recipient)?);
        if source == destination {
            return Ok(());
        }
        let get_end_index =
            |simulation: &Self| simulation.read_streams(source, |streams| streams.get_head(destination).end_index);
        let end_index = get_end_index(self);
        let operation = self.workload.create_transfer(sender, recipient);
        self.schedule_operation(Duration::ZERO, operation);
        self.wait_until(Property::Liveness, "the call on an idle stream", |simulation| {
            get_end_index(simulation) > end_index
        })?;
        let start_time = self.queue.get_time();
        self.wait_until(Property::Liveness, "the induction of the call on an idle stream", |simulation| {
            simulation.read_streams(destination, |streams| streams.get_inducted_index(source)) > end_index
        })?;
        // The bound excludes the time in which the two groups certify the call and order its slice.
        let delay = self.queue.get_time() - start_time;
        let max_delay = MAX_STREAM_STALL + 16 * self.scenario.network_delay + 4 * self.scenario.job_delays[0];
        require!(
            delay <= max_delay,
            Property::Liveness,
            "the stream from group {source} to {destination} stalled for {delay:?}"
        );
        self.wait_for_operations("the transfer on an idle stream")?;
        self.wait_for_convergence()
    }

    /// Returns the highest index that `read` finds in the streams of the replicas of `group`.
    fn read_streams(&self, group: GroupId, read: impl Fn(&StreamSnapshot) -> u64) -> u64 {
        let processes = self.processes.iter().filter(|process| process.config.id.group == group);
        let snapshots = processes.filter_map(|process| process.running.as_ref()?.replica.get_stream_snapshot());
        snapshots.map(|snapshot| read(&snapshot)).max().unwrap_or(0)
    }

    fn list_behaviours(&self) -> Vec<Behaviour> {
        self.processes.iter().filter_map(|process| Some(process.adversary.as_ref()?.behaviour)).collect()
    }

    pub fn deploy_services(&mut self) -> Result<(), Violation> {
        let first_upload = self.clients.records.len();
        for index in 0..self.scenario.registry.groups.len() {
            self.schedule_operation(
                POLL_INTERVAL,
                Operation::UploadModule { group: GroupId(index as u16), version: 0 },
            );
        }
        self.wait_for_operations("the uploads")?;
        (0..self.scenario.services.len())
            .for_each(|service| self.schedule_operation(Duration::ZERO, Operation::Deploy { service, version: 0 }));
        self.wait_for_operations("the deployments")?;
        let failure = self.clients.records[first_upload..].iter().find(|record| record.get_reply().is_none());
        require!(failure.is_none(), Property::NoCrash, "the deployment failed: {failure:?}");
        Ok(())
    }

    /// Schedules the operations of the scenario in bursts, which fill batches, queues and windows.
    fn schedule_workload(&mut self) {
        self.schedule_moves();
        let mut delay = Duration::ZERO;
        for _ in 0..self.scenario.operation_count {
            if self.random.draw_bool(self.scenario.burst_start_probability) {
                delay = self.random.draw_up_to(self.scenario.fault_phase_duration);
            }
            let operation = self.workload.draw_operation(&mut self.random, &self.scenario);
            let jitter = self.random.draw_up_to(4 * self.scenario.network_delay);
            self.schedule_operation(delay + jitter, operation);
        }
        self.schedule_device_sessions();
        self.schedule_signals();
        self.schedule_external_calls();
        self.schedule_draws();
        self.schedule_row_changes();
        self.schedule_purges();
        self.schedule_recurring_timer();
    }

    pub fn run_fault_phase(&mut self) -> Result<(), Violation> {
        self.is_fault_phase = true;
        self.schedule_growth();
        self.schedule_workload();
        self.schedule_membership_changes();
        self.schedule_upgrades();
        if self.scenario.has_scrub {
            self.schedule_scrub();
        }
        self.queue.schedule_after(self.random.draw_up_to(self.scenario.mean_fault_interval), Event::InjectFault);
        self.run_for(self.scenario.fault_phase_duration)
    }

    /// Takes the quorum of `group` away under load, until all operations that avoid it have finished.
    fn run_outage(&mut self, group: GroupId) -> Result<(), Violation> {
        self.count_occurrence("QuorumLoss");
        self.move_services_before_outage(group)?;
        self.schedule_workload();
        let delay = self.random.draw_up_to(self.scenario.fault_phase_duration / 2);
        self.run_for(delay)?;
        let fault_tolerance = self.scenario.registry.groups[group.to_index()].get_fault_tolerance();
        let mut processes = self.list_group_processes(group);
        processes.retain(|&index| self.processes[index].adversary.is_none());
        for _ in 0..=fault_tolerance {
            let index = processes.swap_remove(self.random.draw_index(processes.len()));
            self.cut_power(index);
        }
        let outage_time = self.queue.get_time();
        self.run_for(self.scenario.fault_phase_duration)?;
        // The client of a waiting move polls its status without end.
        let end_time = self.queue.get_time();
        let is_later_poll =
            |record: &Record| matches!(record.operation, Operation::MoveStep(_)) && record.first_start_time > end_time;
        self.wait_until(Property::Isolation, "the operations that avoid the group without quorum", |simulation| {
            // An upgrade needs the calls that follow a handoff, so it waits for a move that was unfinished at the outage.
            let awaits_arrival = |record: &Record| {
                let Operation::Deploy { service, .. } = record.operation else { return false };
                let name = &simulation.scenario.services[service];
                simulation.clients.iter_unanswered().any(|other| {
                    other.group == group
                        && matches!(&other.operation, Operation::MoveStep(step) if step.polls_move_of(name))
                })
            };
            simulation.clients.iter_unanswered().all(|record| {
                record.group == group
                    || awaits_arrival(record)
                    || is_later_poll(record)
                    || record.operation.involves_group(&simulation.scenario, group)
            })
        })?;
        let answered = self
            .clients
            .records
            .iter()
            .find(|record| record.group == group && record.start_time > outage_time && record.completion.is_some());
        require!(answered.is_none(), Property::Isolation, "group {group} answered {answered:?} without quorum");
        Ok(())
    }

    pub fn wait_for_operations(&mut self, description: &str) -> Result<(), Violation> {
        self.wait_until(Property::Liveness, description, |simulation| {
            simulation.clients.iter_unanswered().next().is_none()
        })
    }

    /// Waits until every honest replica serves at the newest height, with all messages acknowledged and no work left.
    pub fn wait_for_convergence(&mut self) -> Result<(), Violation> {
        self.wait_until(Property::Liveness, "the convergence of replicas and streams", |simulation| {
            simulation.processes.iter().enumerate().all(|(index, process)| {
                let is_current = simulation.get_status(index).is_some_and(|status| {
                    let height = simulation.replica_checker.get_certified_height(status.replica.group);
                    status.phase == ReplicaPhase::Serving && status.height == height
                });
                let is_drained = process.running.as_ref().is_some_and(|running| running.replica.is_drained());
                process.adversary.is_some() || simulation.is_retired(index) || (is_current && is_drained)
            })
        })
    }

    /// Waits for all operations, reads all journals, and returns them with the records of the clients.
    pub fn collect_history(&mut self) -> Result<History, Violation> {
        self.wait_for_operations("the audit")?;
        self.collect_unfinished_history()
    }

    /// Like [`Self::collect_history`], but other operations may stay unanswered.
    pub fn collect_unfinished_history(&mut self) -> Result<History, Violation> {
        let first_audit = self.clients.records.len();
        for service in 0..self.scenario.permanent_service_count {
            self.schedule_operation(Duration::ZERO, Operation::ListJournal(service));
        }
        self.wait_until(Property::Liveness, "the audit", |simulation| {
            simulation.clients.records[first_audit..].iter().all(|record| record.completion.is_some())
        })?;
        let mut records = std::mem::take(&mut self.clients.records);
        let mut journals = Vec::new();
        for audit in records.split_off(first_audit) {
            require!(audit.get_reply().is_some(), Property::NoCrash, "the audit failed: {audit:?}");
            journals.extend(audit.get_reply().map(|value| decode_entries(value)));
        }
        for entry in journals.iter().flatten().filter(|entry| entry.kind > EntryKind::Started) {
            self.count_occurrence(&match entry.kind {
                EntryKind::Repeated => "copied_anonymous_update".into(),
                kind => format!("call_{kind:?}").to_lowercase(),
            });
        }
        if (0..self.processes.len())
            .filter_map(|index| self.get_details(index))
            .any(|details| details.counters.shortcut_reply_count > 0)
        {
            self.count_occurrence("shortcut_reply");
        }
        records.append(&mut self.clients.inherited_records);
        let live_batches = std::mem::take(&mut self.clients.live_batches);
        let max_retained_event_count = self.scenario.registry.limits.max_retained_event_count;
        let forgeries = self.workload.forgeries.clone();
        let registry = self.operator.history.get_registry();
        let closed_groups = registry.iter_groups().filter(|(_, group)| group.is_closed()).map(|(id, _)| id).collect();
        let has_upgrade = self.scenario.has_upgrade;
        Ok(History { records, journals, live_batches, max_retained_event_count, forgeries, closed_groups, has_upgrade })
    }

    pub fn wait_until(
        &mut self,
        property: Property,
        description: &str,
        is_done: impl Fn(&Self) -> bool,
    ) -> Result<(), Violation> {
        let end_time = self.queue.get_time() + LIVENESS_TIMEOUT;
        while !is_done(self) {
            require!(self.queue.get_time() < end_time, property, "timeout in {description}: {}", self.describe_state());
            self.run_for(POLL_INTERVAL)?;
        }
        Ok(())
    }

    fn describe_state(&self) -> String {
        let describe_process = |(index, process): (usize, &Process)| {
            let role = process
                .adversary
                .as_ref()
                .map_or(format!("{:?}", process.disk_damage), |adversary| format!("{:?}", adversary.behaviour));
            let state = self.get_status(index).map_or("down".to_owned(), |status| {
                let epoch = process.config.keys.handovers.len();
                format!("{:?} epoch {epoch} view {} height {}", status.phase, status.view, status.height)
            });
            format!("{} ({role}) {state}", process.config.id)
        };
        let processes: Vec<String> = self.processes.iter().enumerate().map(describe_process).collect();
        format!("{} operations are unanswered; {}", self.clients.iter_unanswered().count(), processes.join(", "))
    }

    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        let end_time = self.queue.get_time() + duration;
        self.is_handling_event = true;
        while let Some(event) = self.queue.pop_event(end_time) {
            match event {
                Event::Step(process) => self.step_process(process)?,
                Event::RunJob { process, incarnation, job } => self.run_job(process, incarnation, job),
                Event::FinishJob { process, incarnation, result } => self.finish_job(process, incarnation, result),
                Event::DeliverPeerMessage { connection, recipient, message } => {
                    self.deliver_peer_message(connection, recipient, message)
                }
                Event::DeliverDisconnect { connection, recipient } => self.deliver_disconnect(connection, recipient),
                Event::DeliverRequest { recipient, client, message } => {
                    self.push_input(recipient, Input::ClientMessage(client, message))
                }
                Event::DeliverReply { sender, message } => self.handle_server_message(sender, &message)?,
                Event::UpdateConnections => self.update_connections(),
                Event::SubmitOperation { operation, attempt } => self.submit_operation(operation, attempt),
                Event::ChangeMembers => self.change_members(),
                Event::UpgradeGroup => self.upgrade_random_group(),
                Event::FinishTrial { process, incarnation, result } => self.finish_trial(process, incarnation, result),
                Event::AddGroup => self.add_group(),
                Event::MoveShare(source, destination) => self.move_share(source, destination),
                Event::PollRegistry => self.poll_registry(),
                Event::InjectFault => self.inject_fault(),
                Event::StartFault(fault, process) => self.start_fault(fault, process),
                Event::Repair(repair) => self.apply_repair(repair)?,
            }
        }
        self.is_handling_event = false;
        Ok(())
    }
}
