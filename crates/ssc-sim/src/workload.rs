//! The operations that clients perform.

use ssc_types::{Action, Digest, Domain, GroupId, MethodCall};

use crate::guest::{Delivery, Invocation, InvocationId, MODULES, ServiceIndex};
use crate::random::Random;
use crate::scenario::Scenario;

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
}

impl Operation {
    pub fn get_group(&self, scenario: &Scenario) -> GroupId {
        match *self {
            Self::UploadModule { group, .. } => group,
            Self::Update { invocation: Invocation { service, .. }, .. }
            | Self::Deploy { service, .. }
            | Self::Delete(service)
            | Self::Read(service)
            | Self::ListJournal(service) => scenario.get_service_group(service),
        }
    }

    /// Returns whether the client accepts that the operation has expired or has an unknown outcome.
    pub fn may_expire(&self) -> bool {
        matches!(self, Self::Update { must_run: false, .. })
    }

    /// Returns whether the operation may involve a service of `group`.
    pub fn involves_group(&self, scenario: &Scenario, group: GroupId) -> bool {
        fn involves_group(invocation: &Invocation, scenario: &Scenario, group: GroupId) -> bool {
            scenario.get_service_group(invocation.service) == group
                || invocation.calls.iter().any(|call| involves_group(call, scenario, group))
        }
        match self {
            Self::Update { invocation, .. } => involves_group(invocation, scenario, group),
            _ => self.get_group(scenario) == group,
        }
    }

    pub fn build_action(&self, scenario: &Scenario) -> Action {
        let build_call = |service: ServiceIndex, method: &str, argument: Vec<u8>| MethodCall {
            service: scenario.services[service].clone(),
            method: method.parse().expect("the method name is valid"),
            argument: argument.into(),
        };
        match self {
            Self::UploadModule { version, .. } => Action::UploadModule(MODULES[*version].clone()),
            Self::Delete(service) => Action::Manage {
                service: scenario.services[*service].clone(),
                command: ssc_types::Command::ForceDelete,
            },
            Self::Deploy { service, version } => Action::Deploy {
                service: scenario.services[*service].clone(),
                module: Digest::hash_parts(Domain::Module, &[&MODULES[*version]]),
                argument: Default::default(),
            },
            Self::Update { invocation, .. } => {
                Action::Update(build_call(invocation.service, "run", invocation.encode_argument(&scenario.services)))
            }
            Self::Read(service) => Action::Query(build_call(*service, "read", Vec::new())),
            Self::ListJournal(service) => Action::Query(build_call(*service, "list", Vec::new())),
        }
    }
}

/// Generates operations whose invocations have distinct IDs.
#[derive(Default)]
pub struct Workload {
    last_id: InvocationId,
}

impl Workload {
    pub fn create_invocation(&mut self, service: ServiceIndex) -> Invocation {
        self.last_id += 1;
        Invocation { id: self.last_id, service, ..Invocation::default() }
    }

    /// Returns an update of `service` that must run, and that transfers money to `recipient`.
    pub fn create_transfer(&mut self, service: ServiceIndex, recipient: ServiceIndex) -> Operation {
        let calls = vec![Invocation { amount: 1, ..self.create_invocation(recipient) }];
        Operation::Update { invocation: Invocation { calls, ..self.create_invocation(service) }, must_run: true }
    }

    pub fn draw_operation(&mut self, random: &mut Random, scenario: &Scenario) -> Operation {
        let (service, version) = (draw_service(random, scenario), random.draw_index(MODULES.len()));
        let is_transient = scenario.is_transient(service);
        match random.draw_index(100) {
            0..2 => Operation::UploadModule { group: scenario.get_service_group(service), version },
            2..5 => Operation::Deploy { service, version },
            5..35 if !is_transient => Operation::Read(service),
            5..30 => Operation::Delete(service),
            30..65 if is_transient => Operation::Deploy { service, version },
            _ => {
                let invocation = self.draw_invocation(random, scenario, service, 0, self.last_id + MAX_TREE_SIZE);
                Operation::Update { invocation, must_run: false }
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
        for index in 0..if has_calls { random.draw_scaled(1, 6) } else { 0 } {
            // Consecutive calls often have the same callee, which tests their order and exhausts its credits.
            if scenario.is_transient(service) {
                callee = draw_transient_service(random, scenario);
            } else if index == 0 || random.draw_bool(0.4) {
                callee = draw_service(random, scenario);
            }
            let is_timer = random.draw_bool(0.05);
            let mut call =
                self.draw_invocation(random, scenario, if is_timer { service } else { callee }, depth + 1, max_id);
            call.delivery = match is_timer {
                true => Delivery::Timer,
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
