//! Signals, draws, and external calls with two workers that lose leases, retry and report late.

use std::time::Duration;

use ssc_types::{
    Action, Attempt, AttemptResult, Bytes, ClusterId, ExternalCallId, GroupId, IdempotencyKey, LeasedCall,
    RejectionReason, WorkerCommand, WorkerRequest,
};

use crate::checker::{Violation, check_draws, check_external_call, check_signal_counts};
use crate::client::Record;
use crate::export::decode_cbor;
use crate::guest::{InvocationId, ServiceIndex, build_call};
use crate::scenario::Scenario;
use crate::simulation::Simulation;
use crate::workload::Operation;

const SIGNAL_NAME_COUNT: u8 = 2;
const SIGNAL_COUNT: u8 = 6;
const CALL_COUNT: usize = 10;
const WORKER_COUNT: usize = 2;
const DRAWING_UPDATE_COUNT: usize = 5;
/// How long the workers run after the last call may have started.
const WORKER_EXTRA_DURATION: Duration = Duration::from_secs(3);

#[derive(Clone, Debug)]
pub enum WaitIntent {
    SendSignal(u8),
    /// It has no timeout within a run, so a lost wake-up violates liveness.
    WaitForSignal(u8),
    CountSignals(u8),
    CallExternal {
        timeout_ms: u32,
    },
    /// Reads what the call of this step ID has stored.
    ReadResult(InvocationId),
    /// Draws `count` times in a row, and replies with the last result.
    Draw {
        count: u8,
    },
    Work(WorkerCommand),
}

/// One request of this workload.
#[derive(Clone, Debug)]
pub struct WaitStep {
    pub id: InvocationId,
    pub service: ServiceIndex,
    pub intent: WaitIntent,
}

/// A request that the simulated server has received. Its response is the request followed by the lease number.
#[derive(Clone, Debug)]
pub struct ReceivedRequest {
    /// The step ID and the time of the call.
    pub request: Bytes,
    pub call_id: ExternalCallId,
    pub lease_number: u32,
    pub cluster: ClusterId,
}

impl ReceivedRequest {
    pub fn build_response(&self) -> Bytes {
        [&self.request[..], &self.lease_number.to_le_bytes()].concat().into()
    }
}

/// The part of the workload that outlasts a restore.
#[derive(Default)]
pub struct ExternalWorld {
    calls: Vec<WaitStep>,
    received_requests: Vec<ReceivedRequest>,
    worker_end_time: Duration,
}

impl WaitStep {
    pub fn get_idempotency_key(&self) -> Option<IdempotencyKey> {
        use WaitIntent::*;
        matches!(self.intent, SendSignal(_) | WaitForSignal(_) | CallExternal { .. } | Draw { .. })
            .then(|| format!("wait-{}", self.id).parse().expect("the key is valid"))
    }

    pub fn build_action(&self, scenario: &Scenario) -> Action {
        let service = &scenario.services[self.service];
        match self.intent.clone() {
            WaitIntent::SendSignal(name) => Action::Update(build_call(service, "send_signal", vec![name])),
            WaitIntent::WaitForSignal(name) => Action::Update(build_call(service, "wait_for_signal", vec![name])),
            WaitIntent::CountSignals(name) => Action::Query(build_call(service, "count_signals", vec![name])),
            WaitIntent::CallExternal { timeout_ms } => {
                let argument = [self.id, timeout_ms].map(u32::to_le_bytes).concat();
                Action::Update(build_call(service, "call_external", argument))
            }
            WaitIntent::ReadResult(id) => Action::Query(build_call(service, "read_result", id.to_le_bytes().into())),
            WaitIntent::Draw { count } => Action::Update(build_call(service, "draw", vec![count])),
            WaitIntent::Work(command) => {
                let endpoint = "run".parse().expect("the name is valid");
                Action::Worker(Box::new(WorkerRequest { service: service.clone(), endpoint, command }))
            }
        }
    }
}

impl Simulation {
    fn schedule_wait_step(&mut self, delay: Duration, service: ServiceIndex, intent: WaitIntent) {
        let step = WaitStep { id: self.workload.create_invocation(service).id, service, intent };
        if let WaitIntent::CallExternal { .. } = step.intent {
            self.workload.external_world.calls.push(step.clone());
        }
        self.schedule_operation(delay, Operation::WaitStep(step));
    }

    pub fn schedule_signals(&mut self) {
        let service = self.random.draw_index(self.scenario.permanent_service_count);
        for name in (0..SIGNAL_COUNT).map(|index| index % SIGNAL_NAME_COUNT) {
            for intent in [WaitIntent::SendSignal(name), WaitIntent::WaitForSignal(name)] {
                let delay = self.random.draw_up_to(self.scenario.fault_phase_duration);
                self.schedule_wait_step(delay, service, intent);
            }
        }
    }

    pub fn schedule_draws(&mut self) {
        for _ in 0..DRAWING_UPDATE_COUNT {
            let service = self.random.draw_index(self.scenario.permanent_service_count);
            let (delay, count) =
                (self.random.draw_up_to(self.scenario.fault_phase_duration), self.random.draw_scaled(1, 40) as u8);
            self.schedule_wait_step(delay, service, WaitIntent::Draw { count });
        }
    }

    /// Schedules draws in `group`, whose upgrade starts now.
    pub fn schedule_upgrade_draws(&mut self, group: GroupId) {
        let mut services = 0..self.scenario.permanent_service_count;
        let Some(service) = services.find(|service| self.scenario.get_known_host(*service) == group) else { return };
        self.count_occurrence("draw_beside_upgrade");
        for _ in 0..2 {
            let delay = self.random.draw_duration_ms(1, 1000);
            self.schedule_wait_step(delay, service, WaitIntent::Draw { count: 20 });
        }
    }

    pub fn schedule_external_calls(&mut self) {
        let service = self.random.draw_index(self.scenario.permanent_service_count);
        let duration = self.scenario.fault_phase_duration;
        for _ in 0..CALL_COUNT {
            let (delay, timeout_ms) = (self.random.draw_up_to(duration), self.random.draw_scaled(100, 20_000) as u32);
            self.schedule_wait_step(delay, service, WaitIntent::CallExternal { timeout_ms });
        }
        self.workload.external_world.worker_end_time = self.queue.get_time() + duration + WORKER_EXTRA_DURATION;
        for _ in 0..WORKER_COUNT {
            self.schedule_wait_step(Duration::ZERO, service, WaitIntent::Work(WorkerCommand::WaitForCalls(0)));
        }
    }

    /// Starts the steps that follow the answered `step`.
    pub fn continue_wait_step(&mut self, step: &WaitStep, record: &Record) {
        let command = match (&step.intent, record.get_reply()) {
            (WaitIntent::SendSignal(_), None) if record.is_rejected_for(RejectionReason::ServicePaused) => {
                return self.schedule_wait_step(Duration::from_millis(500), step.service, step.intent.clone());
            }
            (WaitIntent::Work(WorkerCommand::WaitForCalls(_)), Some(reply)) if decode_cbor(reply) => {
                let (max_count, duration_ms) =
                    (self.random.draw_scaled(1, 4) as u32, self.random.draw_scaled(50, 3000));
                WorkerCommand::Lease { max_count, duration_ms }
            }
            (WaitIntent::Work(WorkerCommand::WaitForCalls(_)), _) => WorkerCommand::WaitForCalls(3000),
            // Like a worker of version 4, this one lets such leases expire.
            (WaitIntent::Work(WorkerCommand::Lease { .. }), Some(reply))
                if ssc_value::cbor::decode::<ssc_types::MovedLeases>(reply).is_ok() =>
            {
                WorkerCommand::WaitForCalls(3000)
            }
            (WaitIntent::Work(WorkerCommand::Lease { .. }), reply) => {
                let calls: Vec<LeasedCall> = reply.map(|reply| decode_cbor(reply)).unwrap_or_default();
                calls.into_iter().for_each(|call| self.send_leased_call(step.service, call));
                WorkerCommand::WaitForCalls(3000)
            }
            _ => return,
        };
        if self.queue.get_time() < self.workload.external_world.worker_end_time {
            let delay = self.random.draw_duration_ms(1, 1000);
            self.schedule_wait_step(delay, step.service, WaitIntent::Work(command));
        }
    }

    fn send_leased_call(&mut self, service: ServiceIndex, call: LeasedCall) {
        let LeasedCall { id, lease_number, request, .. } = call;
        let request = ReceivedRequest { request, call_id: id, lease_number, cluster: self.scenario.registry.cluster };
        let result = match self.random.draw_index(8) {
            0 => Some(AttemptResult::InvalidRequest("invalid".into())),
            1 | 2 => {
                Some(AttemptResult::Retry { delay_ms: self.random.draw_scaled(1, 1000) as u32, cause: "503".into() })
            }
            3 | 4 => None,
            _ => Some(AttemptResult::Response(request.build_response())),
        };
        if !matches!(result, Some(AttemptResult::InvalidRequest(_))) {
            self.workload.external_world.received_requests.push(request);
        }
        if let Some(result) = result {
            let (delay, attempt) = (self.random.draw_duration_ms(1, 3000), Attempt { id, lease_number, result });
            self.schedule_wait_step(delay, service, WaitIntent::Work(WorkerCommand::Report(vec![attempt])));
        }
    }

    /// Compares what the services have stored with what clients and the server have seen. All waits must have ended.
    pub fn check_timed_waits(&mut self) -> Result<(), Violation> {
        let indices = (0..self.processes.len()).filter(|_| self.scenario.registry.restored_from.is_none());
        if check_draws(&self.clients.records, indices.filter_map(|index| self.get_details(index)))? {
            self.count_occurrence("draw");
        }
        let first_audit = self.clients.records.len();
        for call in self.workload.external_world.calls.clone() {
            self.schedule_wait_step(Duration::ZERO, call.service, WaitIntent::ReadResult(call.id));
        }
        let signal_service = self.clients.records.iter().find_map(|record| match &record.operation {
            Operation::WaitStep(WaitStep { service, intent: WaitIntent::SendSignal(_), .. }) => Some(*service),
            _ => None,
        });
        for (service, name) in signal_service.into_iter().cycle().zip(0..SIGNAL_NAME_COUNT) {
            self.schedule_wait_step(Duration::ZERO, service, WaitIntent::CountSignals(name));
        }
        self.wait_for_operations("the audit of signals and external calls")?;
        for index in first_audit..self.clients.records.len() {
            let (records, world) = (&self.clients.records, &self.workload.external_world);
            let Operation::WaitStep(step) = &records[index].operation else { continue };
            let reply = records[index].get_reply().map_or(&[][..], |reply| reply);
            let occurrence = match step.intent {
                WaitIntent::ReadResult(id) => {
                    check_external_call(id, reply, &world.received_requests, self.scenario.registry.cluster)?
                }
                WaitIntent::CountSignals(name) => check_signal_counts(name, reply, records)?,
                _ => continue,
            };
            self.count_occurrence(occurrence);
        }
        Ok(())
    }
}
