//! Call outcomes that a test injects. They are not replicated, so a replica never enables the feature `injection`.

use std::sync::{Arc, Mutex, MutexGuard};

use ssc_types::{CallOutcome, MethodName, Refusal, ServiceName};

use crate::scheduler::task::CallOrigin;

/// What happens to one call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Injection {
    /// The sender's group refuses it.
    Refuse(Refusal),
    /// The callee's group responds with this outcome, and does not run it.
    Respond(CallOutcome),
    /// The callee runs, and its group then responds with this outcome.
    ReplaceResponse(CallOutcome),
}

/// The injections that have not taken effect. The groups of a cluster share them through clones.
#[derive(Clone, Debug, Default)]
pub struct Injections(Arc<Mutex<PendingInjections>>);

#[derive(Debug, Default)]
struct PendingInjections {
    /// Oldest first.
    calls: Vec<PendingInjection>,
    responses: Vec<(CallOrigin, CallOutcome)>,
}

#[derive(Debug)]
struct PendingInjection {
    callee: ServiceName,
    method: MethodName,
    injection: Injection,
    /// Whether a call that has been sent takes it when it starts.
    is_assigned: bool,
}

impl PendingInjection {
    fn matches_call(&self, service: &ServiceName, method: &MethodName) -> bool {
        self.callee == *service && self.method == *method
    }

    fn is_refusal(&self) -> bool {
        matches!(self.injection, Injection::Refuse(_))
    }
}

impl Injections {
    /// Applies `injection` to the next call to `method` of `callee` that no earlier injection takes.
    pub fn push_injection(&self, callee: ServiceName, method: MethodName, injection: Injection) {
        self.lock_pending().calls.push(PendingInjection { callee, method, injection, is_assigned: false });
    }

    fn lock_pending(&self) -> MutexGuard<'_, PendingInjections> {
        self.0.lock().expect("no holder of the lock panics")
    }

    /// Returns the refusal of a call that is being sent after `earlier_count` such calls of the same transaction.
    pub(crate) fn check_call(
        &self,
        service: &ServiceName,
        method: &MethodName,
        earlier_count: usize,
    ) -> Result<(), Refusal> {
        let calls = &mut self.lock_pending().calls;
        let mut unassigned =
            calls.iter().enumerate().filter(|(_, call)| call.matches_call(service, method) && !call.is_assigned);
        if let Some((index, &PendingInjection { injection: Injection::Refuse(refusal), .. })) =
            unassigned.nth(earlier_count)
        {
            calls.remove(index);
            return Err(refusal);
        }
        Ok(())
    }

    /// Assigns the next injection to a call whose transaction commits, so that later calls skip it.
    pub(crate) fn assign_injection(&self, service: &ServiceName, method: &MethodName) {
        let calls = &mut self.lock_pending().calls;
        if let Some(call) = calls.iter_mut().find(|call| call.matches_call(service, method) && !call.is_assigned) {
            call.is_assigned = !call.is_refusal();
        }
    }

    fn take_response_injection(&self, service: &ServiceName, method: &MethodName) -> Option<Injection> {
        let calls = &mut self.lock_pending().calls;
        let index = calls.iter().position(|call| call.matches_call(service, method) && !call.is_refusal())?;
        Some(calls.remove(index).injection)
    }

    /// Returns the response to a call that is about to start, if it must not run.
    pub(crate) fn intercept_call(
        &self,
        service: &ServiceName,
        method: &MethodName,
        origin: CallOrigin,
    ) -> Option<CallOutcome> {
        match self.take_response_injection(service, method)? {
            Injection::Respond(outcome) => return Some(outcome),
            Injection::ReplaceResponse(outcome) => self.lock_pending().responses.push((origin, outcome)),
            Injection::Refuse(_) => {}
        }
        None
    }

    pub(crate) fn replaces_response(&self, origin: CallOrigin) -> bool {
        self.lock_pending().responses.iter().any(|(replaced, _)| *replaced == origin)
    }

    pub(crate) fn replace_response(&self, origin: CallOrigin, outcome: &mut CallOutcome) {
        let responses = &mut self.lock_pending().responses;
        if let Some(index) = responses.iter().position(|(replaced, _)| *replaced == origin) {
            *outcome = responses.remove(index).1;
        }
    }
}
