//! Dispatches one task: it ends in a rejection, a lifecycle instruction or a [transaction](crate::block::transaction).

use ssc_runtime::Entry;
use ssc_types::{CallOutcome, Caller, MethodCall, MethodName, Rejection, RejectionReason, ServiceName, codec};

use crate::ExecutionError;
use crate::block::context::BlockContext;
use crate::block::error_reports::ErrorKind;
use crate::block::queued_calls::reject_late_call;
use crate::block::transaction::Step;
use crate::calls::invocation::Frame;
use crate::lifecycle::{
    Instruction, check_task_argument, delay_during_arrival, run_instruction, withdraw_during_arrival,
};
use crate::requests::authorization::{Decision, authorize_update};
use crate::requests::delegation::reject_expired_delegation;
use crate::requests::idempotency::run_keyed_update;
use crate::scheduler::task::{Operation, Origin, QueuedCall, QueuedRequest, RequestOrigin, Task};
use crate::state::outcomes::{build_rejection, reject_missing_service};

impl BlockContext<'_> {
    pub fn run_task(&mut self, name: &ServiceName, task: Task) -> Result<(), ExecutionError> {
        match task {
            Task::Resume(key) => self.resume_invocation(name, key),
            Task::Call(call) => self.start_call(name, call),
            Task::Timer(service_id, key) => self.start_timer(name, service_id, key),
            Task::Request(request) => {
                let QueuedRequest { origin, caller, accepted_time, operation, argument } = *request;
                self.output.request_accepted_time = accepted_time;
                let instruction = match operation {
                    Operation::Update(method) => {
                        return self.start_update(
                            origin,
                            caller,
                            &MethodCall { service: name.clone(), method, argument },
                        );
                    }
                    Operation::KeyedUpdate(method, key) => {
                        let call = MethodCall { service: name.clone(), method, argument };
                        return run_keyed_update(self, origin, (caller, None), &key, &call);
                    }
                    Operation::DelegatedUpdate(method, terms) => {
                        let call = MethodCall { service: name.clone(), method, argument };
                        let rejection = reject_expired_delegation(self, Some(terms.1));
                        return match (&terms.0, rejection) {
                            (Some(key), rejection) => run_keyed_update(self, origin, (caller, rejection), key, &call),
                            (None, Some(rejection)) => Ok(self.send_outcome(Origin::Request(origin), rejection)?),
                            (None, None) => self.start_update(origin, caller, &call),
                        };
                    }
                    Operation::Delete => Instruction::Delete,
                    Operation::Deploy(module) => Instruction::Deploy(module, argument.clone()),
                    Operation::Manage => match codec::decode(&argument) {
                        Ok(command) => Instruction::Command(command),
                        Err(_) => {
                            let message = "an earlier protocol version has queued the command; repeat it".into();
                            let rejection = build_rejection(RejectionReason::InvalidRequest, message);
                            return Ok(self.send_outcome(Origin::Request(origin), rejection)?);
                        }
                    },
                };
                let request = QueuedRequest { origin, caller, accepted_time, operation, argument };
                if withdraw_during_arrival(self, name, origin, &request.caller, &instruction)? {
                    return Ok(());
                }
                run_instruction(self, name, &Task::Request(Box::new(request)), instruction)
            }
        }
    }

    fn start_update(&mut self, origin: RequestOrigin, caller: Caller, call: &MethodCall) -> Result<(), ExecutionError> {
        match self.reject_new_update(&origin, &caller, call)? {
            Some(rejection) => Ok(self.send_outcome(Origin::Request(origin), rejection)?),
            None => self.start_method(&call.service, Origin::Request(origin), caller, 0, &call.method, &call.argument),
        }
    }

    /// Returns the rejection of an update that is no retry, if its service is paused, is missing or refuses it.
    pub fn reject_new_update(
        &mut self,
        origin: &RequestOrigin,
        caller: &Caller,
        call: &MethodCall,
    ) -> Result<Option<CallOutcome>, ExecutionError> {
        let name = &call.service;
        if self.state.scheduler.is_paused(name) {
            return Ok(Some(build_rejection(RejectionReason::ServicePaused, format!("service {name} is paused"))));
        }
        let Some(service) = self.state.services.find_service(self.tree, name)? else {
            return Ok(Some(reject_missing_service(name)));
        };
        Ok(match authorize_update(self, service, origin, caller, call)? {
            Decision::Refused(rejection) => Some(rejection),
            Decision::Admitted | Decision::Undeclared => None,
        })
    }

    fn start_call(&mut self, name: &ServiceName, call: Box<QueuedCall>) -> Result<(), ExecutionError> {
        let QueuedCall { origin, ref caller, depth, ref payload } = *call;
        #[cfg(feature = "injection")]
        if let Some(injections) = &self.state.injections
            && let Some(outcome) = injections.intercept_call(name, &payload.method, origin)
        {
            return Ok(self.send_outcome(Origin::Call(origin), outcome)?);
        }
        if let Some(deadline) = payload.start_deadline.filter(|deadline| self.time > *deadline) {
            return Ok(self.send_outcome(Origin::Call(origin), reject_late_call(deadline, self.time))?);
        }
        if let Some(instruction) = Instruction::parse_call(caller, &payload.method, &payload.argument) {
            if delay_during_arrival(self, name, &call, &instruction)? {
                return Ok(());
            }
            return run_instruction(self, name, &Task::Call(call), instruction);
        }
        let origin = Origin::Call(origin);
        // The other reserved methods are for clients, and rely on the hook, which no call runs.
        if payload.method.as_str().starts_with("__") {
            let message = format!("the method {} is reserved, and no service can call it", payload.method);
            return Ok(self.send_outcome(origin, build_rejection(RejectionReason::NoSuchMethod, message))?);
        }
        self.start_method(name, origin, Caller::Service(caller.clone()), depth, &payload.method, &payload.argument)
    }

    pub fn start_method(
        &mut self,
        name: &ServiceName,
        origin: Origin,
        caller: Caller,
        depth: u32,
        method: &MethodName,
        argument: &[u8],
    ) -> Result<(), ExecutionError> {
        let Some(service) = self.state.services.find_service(self.tree, name)? else {
            return Ok(self.send_outcome(origin, reject_missing_service(name))?);
        };
        let mut module_id = service.module_id;
        if service.checks_arguments {
            match check_task_argument(self, (name, &service), (origin, &caller), (method, argument))? {
                Ok(selected_id) => module_id = selected_id,
                Err(rejection) => {
                    if let (Origin::Timer, CallOutcome::Rejected(Rejection { message, .. })) = (origin, &rejection) {
                        self.report_errors(name, service.id, ErrorKind::FailedTimer, message.clone(), 1);
                    }
                    return Ok(self.send_outcome(origin, rejection)?);
                }
            }
        }
        self.charge_module_load(module_id)?;
        let (_, module) = self.modules.load_module(self.tree, module_id)?;
        let Some(method) = module.find_method(method.as_str()) else {
            let message = format!("service {name} has no method {method}");
            if origin == Origin::Timer {
                self.report_errors(name, service.id, ErrorKind::FailedTimer, message.clone(), 1);
            }
            return Ok(self.send_outcome(origin, build_rejection(RejectionReason::NoSuchMethod, message))?);
        };
        let frame = Frame { origin, caller, module_id, depth, await_count: 0 };
        self.start_invocation(Step { name, service, frame, entry: Entry::Method(method), argument }).map(drop)
    }
}
