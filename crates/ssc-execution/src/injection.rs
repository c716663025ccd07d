//! Call outcomes that a test injects. They are not replicated, so a replica never enables the feature `injection`.

use std::sync::{Arc, Mutex, MutexGuard};

use ssc_types::{CallOutcome, MethodName, Refusal, ServiceName};

use crate::task::CallOrigin;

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
    /// Each with its callee and method, oldest first.
    calls: Vec<(ServiceName, MethodName, Injection)>,
    responses: Vec<(CallOrigin, CallOutcome)>,
}

impl Injections {
    /// Applies `injection` to the next call to `method` of `callee` that no earlier injection takes.
    pub fn push_injection(&self, callee: ServiceName, method: MethodName, injection: Injection) {
        self.lock_pending().calls.push((callee, method, injection));
    }

    fn lock_pending(&self) -> MutexGuard<'_, PendingInjections> {
        self.0.lock().expect("no holder of the lock panics")
    }

    /// A refusal takes effect when its call is sent, and only after the injections before it. The others take effect
    /// when their call starts.
    fn take_injection(&self, service: &ServiceName, method: &MethodName, is_sending: bool) -> Option<Injection> {
        let calls = &mut self.lock_pending().calls;
        let is_refusal = |injection: &Injection| matches!(injection, Injection::Refuse(_));
        let index = calls.iter().position(|(callee, callee_method, injection)| {
            callee == service && callee_method == method && (is_sending || !is_refusal(injection))
        })?;
        (is_refusal(&calls[index].2) == is_sending).then(|| calls.remove(index).2)
    }

    /// Returns the refusal of a call that is being sent.
    pub(crate) fn check_call(&self, service: &ServiceName, method: &MethodName) -> Result<(), Refusal> {
        match self.take_injection(service, method, true) {
            Some(Injection::Refuse(refusal)) => Err(refusal),
            _ => Ok(()),
        }
    }

    /// Returns the response to a call that is about to start, if it must not run.
    pub(crate) fn intercept_call(
        &self,
        service: &ServiceName,
        method: &MethodName,
        origin: CallOrigin,
    ) -> Option<CallOutcome> {
        match self.take_injection(service, method, false)? {
            Injection::Respond(outcome) => return Some(outcome),
            Injection::ReplaceResponse(outcome) => self.lock_pending().responses.push((origin, outcome)),
            Injection::Refuse(_) => {}
        }
        None
    }

    pub(crate) fn replace_response(&self, origin: CallOrigin, outcome: &mut CallOutcome) {
        let responses = &mut self.lock_pending().responses;
        if let Some(index) = responses.iter().position(|(replaced, _)| *replaced == origin) {
            *outcome = responses.remove(index).1;
        }
    }
}
