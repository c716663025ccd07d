//! The operations that clients perform.

use std::collections::BTreeMap;
use std::time::Duration;

use ssc_types::{Action, Command, EventIndex, GroupId, IdempotencyKey, RejectionReason};

use crate::anonymous_updates::{Forgeries, sign_argument};
use crate::checker::decode_grant;
use crate::devices::{DeviceStep, Intent, Signer};
use crate::export::{Export, ExportStep, Purpose};
use crate::guest::{
    Delivery, Invocation, InvocationId, MODULES, ServiceIndex, build_call, build_subscription, compute_module_digest,
};
use crate::local_steps::{LocalStep, RecurringTimer};
use crate::random::Random;
use crate::scenario::Scenario;
use crate::scrub::ScrubPlan;
use crate::simulation::Simulation;
use crate::timed_waits::{ExternalWorld, WaitStep};

/// The maximum length of a chain of calls.
const MAX_CALL_DEPTH: u32 = 3;
/// The number of invocations of one update after which none gets further calls.
const MAX_TREE_SIZE: u32 = 16;

#[derive(Clone, Debug)]
pub enum Operation {
    UploadModule {
        group: GroupId,
        version: usize,
    },
    /// Creates a service, or upgrades it.
    Deploy {
        service: ServiceIndex,
        version: usize,
    },
    /// Deletes a transient service.
    Delete(ServiceIndex),
    /// Runs a tree of invocations. If `must_run`, the client signs it again after a certified expiry.
    Update {
        invocation: Invocation,
        must_run: bool,
    },
    /// Reads the length and the last entry of a journal.
    Read(ServiceIndex),
    /// Reads a whole journal.
    ListJournal(ServiceIndex),
    /// Runs a tree of invocations on a permanent service under an idempotency key. The client signs it again until it has
    /// an outcome. Unless `is_retry`, other clients send it too.
    KeyedUpdate {
        invocation: Invocation,
        is_retry: bool,
    },
    /// Pauses a permanent service. The client then examines and resumes it.
    Pause(ServiceIndex),
    Resume {
        service: ServiceIndex,
        /// The index of the operation that paused it.
        pause: usize,
    },
    /// Asks for the events of a permanent service.
    Subscribe {
        service: ServiceIndex,
        start_index: Option<EventIndex>,
    },
    /// Takes a snapshot of a permanent service, which the client then reads and imports.
    StartExport {
        service: ServiceIndex,
        allows_incomplete: bool,
    },
    ExportStep(Box<ExportStep>),
    MoveStep(Box<crate::moves::MoveStep>),
    DeviceStep(DeviceStep),
    WaitStep(WaitStep),
    LocalStep(LocalStep),
    /// Starts or polls the scrub of a group.
    Scrub {
        group: GroupId,
        is_new: bool,
    },
}

impl Operation {
    pub fn get_group(&self, scenario: &Scenario) -> GroupId {
        match *self {
            Self::UploadModule { group, .. } | Self::Scrub { group, .. } => group,
            Self::MoveStep(ref step) => step.group,
            Self::ExportStep(ref step) => scenario.registry.route_service(&step.service),
            Self::Update { invocation: Invocation { service, .. }, .. }
            | Self::Deploy { service, .. }
            | Self::KeyedUpdate { invocation: Invocation { service, .. }, .. }
            | Self::Pause(service)
            | Self::Resume { service, .. }
            | Self::Subscribe { service, .. }
            | Self::StartExport { service, .. }
            | Self::DeviceStep(DeviceStep { service, .. })
            | Self::WaitStep(WaitStep { service, .. })
            | Self::LocalStep(LocalStep { service, .. })
            | Self::Delete(service)
            | Self::Read(service)
            | Self::ListJournal(service) => scenario.get_known_host(service),
        }
    }

    /// Returns the root invocation of an update.
    pub fn get_invocation(&self) -> Option<&Invocation> {
        let (Self::Update { invocation, .. } | Self::KeyedUpdate { invocation, .. }) = self else { return None };
        Some(invocation)
    }

    pub fn get_idempotency_key(&self) -> Option<IdempotencyKey> {
        match self {
            Self::KeyedUpdate { invocation, .. } => Some(invocation.build_idempotency_key()),
            Self::ExportStep(step) => step.get_idempotency_key(),
            Self::DeviceStep(step) => step.get_idempotency_key(),
            Self::WaitStep(step) => step.get_idempotency_key(),
            Self::LocalStep(step) => step.get_idempotency_key(),
            _ => None,
        }
    }

    /// Returns whether the client accepts that the operation has expired or has an unknown outcome.
    pub fn may_expire(&self) -> bool {
        matches!(self, Self::Update { must_run: false, .. })
            || (self.is_payment() && self.get_idempotency_key().is_none())
    }

    pub fn is_payment(&self) -> bool {
        matches!(self, Self::DeviceStep(DeviceStep { intent: Intent::Pay { .. }, .. }))
    }

    /// Returns whether the operation may run or call a service that `group` has hosted since [`crate::moves::MovePlan::hosts`].
    pub fn involves_group(&self, scenario: &Scenario, group: GroupId) -> bool {
        fn involves_group(invocation: &Invocation, scenario: &Scenario, group: GroupId) -> bool {
            scenario.get_known_host(invocation.service) == group
                || scenario.moves.destinations.contains(&(scenario.services[invocation.service].clone(), group))
                || invocation.calls.iter().any(|call| involves_group(call, scenario, group))
        }
        if let Self::DeviceStep(DeviceStep { service, .. })
        | Self::WaitStep(WaitStep { service, .. })
        | Self::LocalStep(LocalStep { service, .. }) = *self
        {
            return involves_group(&Invocation { service, ..Invocation::default() }, scenario, group);
        }
        self.get_invocation().is_some_and(|invocation| involves_group(invocation, scenario, group))
    }

    pub fn build_action(&self, scenario: &Scenario) -> Action {
        let names = &scenario.services;
        let build_command =
            |service: ServiceIndex, command| Action::Manage { service: names[service].clone(), command };
        match *self {
            Self::UploadModule { version, .. } => Action::UploadModule(MODULES[version].clone()),
            Self::Delete(service) => build_command(service, Command::ForceDelete),
            Self::Deploy { service, version } => Action::Deploy {
                service: names[service].clone(),
                module: compute_module_digest(version),
                argument: Default::default(),
            },
            Self::Update { ref invocation, .. } | Self::KeyedUpdate { ref invocation, .. } => {
                let (service, argument) = (&names[invocation.service], invocation.encode_argument(names));
                Action::Update(match invocation.is_anonymous {
                    true => build_call(service, ssc_types::HTTP_UPDATE_METHOD, sign_argument(service, &argument)),
                    false => build_call(service, "run", argument),
                })
            }
            Self::Read(service) => Action::Query(build_call(&names[service], "read", Vec::new())),
            Self::ListJournal(service) => Action::Query(build_call(&names[service], "list", Vec::new())),
            Self::Pause(service) => build_command(service, Command::Pause),
            Self::Resume { service, .. } => build_command(service, Command::Resume),
            Self::Subscribe { service, start_index } => build_subscription(&names[service], start_index),
            Self::StartExport { service, allows_incomplete } => {
                build_command(service, Command::StartExport { allows_incomplete })
            }
            Self::Scrub { is_new, .. } => Action::Scrub { is_new },
            Self::ExportStep(ref step) => step.action.clone(),
            Self::MoveStep(ref step) => step.action.clone(),
            Self::DeviceStep(step) => step.build_action(scenario),
            Self::WaitStep(ref step) => step.build_action(scenario),
            Self::LocalStep(ref step) => step.build_action(scenario),
        }
    }
}

/// Generates operations whose invocations have distinct IDs.
#[derive(Default)]
pub struct Workload {
    last_id: InvocationId,
    /// Whether all invocations emit events, which subscriptions and exports rely on.
    pub emits_events: bool,
    pub keyed_updates: Vec<Invocation>,
    /// By the index of their first operation.
    pub exports: BTreeMap<usize, Export>,
    pub external_world: ExternalWorld,
    pub recurring_timers: Vec<(LocalStep, RecurringTimer)>,
    pub forgeries: Forgeries,
    pub scrub: ScrubPlan,
}

impl Workload {
    pub fn create_invocation(&mut self, service: ServiceIndex) -> Invocation {
        self.last_id += 1;
        Invocation { id: self.last_id, service, emits_events: self.emits_events, ..Invocation::default() }
    }

    /// Returns an update of `service` that must run, and that transfers money to `recipient`.
    pub fn create_transfer(&mut self, service: ServiceIndex, recipient: ServiceIndex) -> Operation {
        let calls = vec![Invocation { amount: 1, ..self.create_invocation(recipient) }];
        Operation::Update { invocation: Invocation { calls, ..self.create_invocation(service) }, must_run: true }
    }

    pub fn draw_operation(&mut self, random: &mut Random, scenario: &Scenario) -> Operation {
        let (service, version) = (draw_service(random, scenario), random.draw_index(MODULES.len()));
        let is_transient = scenario.is_transient(service);
        match random.draw_index(if is_transient { 100 } else { 110 }) {
            0..2 => Operation::UploadModule { group: scenario.get_service_group(service), version },
            2..5 => Operation::Deploy { service, version },
            5..35 if !is_transient => Operation::Read(service),
            5..30 => Operation::Delete(service),
            30..65 if is_transient => Operation::Deploy { service, version },
            100..102 => Operation::Pause(service),
            102..104 => Operation::StartExport { service, allows_incomplete: random.draw_bool(0.5) },
            104.. => {
                let start_index = random.draw_bool(0.8).then(|| random.draw_scaled(1, 256) - 1);
                Operation::Subscribe { service, start_index }
            }
            _ => {
                let invocation = self.draw_invocation(random, scenario, service, 0, self.last_id + MAX_TREE_SIZE);
                if is_transient || random.draw_bool(0.75) {
                    let is_anonymous = invocation.id.is_multiple_of(4);
                    return Operation::Update {
                        invocation: Invocation { is_anonymous, ..invocation },
                        must_run: false,
                    };
                }
                self.keyed_updates.push(invocation.clone());
                Operation::KeyedUpdate { invocation, is_retry: false }
            }
        }
    }

    fn draw_invocation(
        &mut self,
        random: &mut Random,
        scenario: &Scenario,
        service: ServiceIndex,
        depth: u32,
        max_id: InvocationId,
    ) -> Invocation {
        let mut invocation = self.create_invocation(service);
        invocation.should_trap = random.draw_bool(0.05);
        invocation.wait_ms = if random.draw_bool(0.1) { random.draw_scaled(1, 2000) as u16 } else { 0 };
        invocation.padding_bytes = random.draw_scaled(1, scenario.max_padding_bytes) as usize;
        let call_probability = if depth == 0 { 0.7 } else { 0.2 };
        let has_calls = depth < MAX_CALL_DEPTH && self.last_id < max_id && random.draw_bool(call_probability);
        let mut callee = service;
        let call_count = if has_calls { random.draw_scaled(1, 6) } else { 0 };
        let has_tail_call = depth < MAX_CALL_DEPTH && random.draw_bool(0.25);
        for index in 0..call_count + u64::from(has_tail_call) {
            // Consecutive calls often have the same callee, which tests their order and exhausts its credits.
            if scenario.is_transient(service) {
                callee = draw_transient_service(random, scenario);
            } else if index == 0 || random.draw_bool(0.4) {
                callee = draw_service(random, scenario);
            }
            let is_timer = index < call_count && random.draw_bool(0.05);
            let mut call =
                self.draw_invocation(random, scenario, if is_timer { service } else { callee }, depth + 1, max_id);
            call.delivery = match is_timer {
                true => Delivery::Timer,
                false if index == call_count => Delivery::Tail,
                false if random.draw_bool(0.2) => Delivery::OneWay,
                false => Delivery::Awaited,
            };
            call.has_unknown_method = random.draw_bool(0.05);
            call.delay_ms = if is_timer || random.draw_bool(0.1) { random.draw_scaled(1, 2000) as u32 } else { 0 };
            // Only an awaited call is refunded, and the balance of a transient service is lost.
            let may_lose_money = call.delivery != Delivery::Awaited && (call.should_trap || call.may_be_rejected());
            if !may_lose_money && !scenario.is_transient(call.service) {
                call.amount = random.draw_scaled(1, 1000) as i32;
            }
            invocation.calls.push(call);
        }
        invocation
    }
}

impl Simulation {
    /// Counts what the answered `operation` has covered, and starts the operations that follow it.
    pub fn continue_workload(&mut self, operation: usize) {
        let record = self.clients.records[operation].clone();
        let is_paused = record.is_rejected_for(RejectionReason::ServicePaused);
        match &record.operation {
            Operation::Update { .. } if is_paused => self.count_occurrence("update_while_paused"),
            Operation::Update { invocation, .. } if invocation.is_anonymous && record.get_reply().is_some() => {
                self.count_occurrence("anonymous_update")
            }
            Operation::KeyedUpdate { is_retry: true, .. } if !is_paused => self.count_occurrence("keyed_retry"),
            Operation::Deploy { .. } if format!("{:?}", record.get_outcome()).contains("--drain-timeout-ms") => {
                self.count_occurrence("drain_timeout")
            }
            Operation::DeviceStep(_) if record.is_withheld() => self.count_occurrence("withheld_outcome"),
            Operation::DeviceStep(_) if record.is_rejected_for(RejectionReason::NotAuthorized) => {
                self.count_occurrence("refused_device")
            }
            Operation::DeviceStep(DeviceStep { signer: Signer::Phone, intent: Intent::Pay { .. }, .. })
                if record.get_reply().is_some() =>
            {
                self.count_occurrence("payment_before_revocation");
            }
            &Operation::Pause(service) => {
                let duration = 30 * self.scenario.network_delay + self.random.draw_duration_ms(20, 2000);
                let update =
                    Operation::Update { invocation: self.workload.create_invocation(service), must_run: false };
                let call =
                    self.workload.create_transfer((service + 1) % self.scenario.permanent_service_count, service);
                self.schedule_operation(Duration::ZERO, Operation::Read(service));
                self.schedule_operation(Duration::ZERO, update);
                self.schedule_operation(duration / 4, call);
                self.schedule_operation(duration * 3 / 4, Operation::Read(service));
                self.schedule_operation(duration, Operation::Resume { service, pause: operation });
            }
            &Operation::StartExport { service, .. } => match record.get_reply() {
                Some(reply) => self.start_export(operation, service, reply),
                None => self.count_occurrence("export_refused"),
            },
            Operation::MoveStep(step) => self.continue_move(step, &record),
            Operation::LocalStep(step) => self.continue_scrub(step, &record),
            Operation::WaitStep(step) => self.continue_wait_step(step, &record),
            // An added group has only the modules of the services that have moved to it.
            Operation::ExportStep(_) if record.is_rejected_for(ssc_types::RejectionReason::NoSuchModule) => {
                self.schedule_operation(Duration::ZERO, Operation::UploadModule { group: record.group, version: 0 });
                self.schedule_operation(Duration::from_secs(1), record.operation.clone());
            }
            Operation::ExportStep(step) => {
                match step.purpose {
                    Purpose::Retry(_) if record.get_reply().is_some() => self.count_occurrence("imported_key"),
                    Purpose::Retry(_) if record.get_failure().is_some_and(|failure| failure.has_committed) => {
                        self.count_occurrence("imported_key_of_suspended_update");
                    }
                    Purpose::ListJournal => self.count_occurrence("import"),
                    _ => {}
                }
                self.continue_export(step, record.get_reply());
            }
            Operation::Subscribe { start_index: Some(index), .. } if let Ok(grant) = decode_grant(&record) => {
                if grant.backlog.first_index > *index {
                    self.count_occurrence("event_gap");
                } else if !grant.backlog.events.is_empty() {
                    self.count_occurrence("event_backlog");
                }
            }
            _ => {}
        }
    }

    /// Makes other clients send the keyed update `invocation` too, while it runs and later.
    pub fn schedule_retries(&mut self, delay: Duration, invocation: &Invocation) {
        for _ in 0..self.random.draw_item(&[1, 1, 2, 2, 3, 10]) {
            let delay = delay + self.random.draw_duration_ms(1, 4000);
            self.schedule_operation(delay, Operation::KeyedUpdate { invocation: invocation.clone(), is_retry: true });
        }
    }
}

fn draw_transient_service(random: &mut Random, scenario: &Scenario) -> ServiceIndex {
    scenario.permanent_service_count + random.draw_index(scenario.services.len() - scenario.permanent_service_count)
}

fn draw_service(random: &mut Random, scenario: &Scenario) -> ServiceIndex {
    if random.draw_bool(scenario.transient_service_probability) {
        draw_transient_service(random, scenario)
    } else {
        random.draw_index(scenario.permanent_service_count)
    }
}
