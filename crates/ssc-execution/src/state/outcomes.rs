//! Builds and measures the outcomes of calls and requests.

use ssc_types::{CallOutcome, Failure, FailureReason, Rejection, RejectionReason, ServiceName};

pub fn build_failure(reason: FailureReason, has_committed: bool, message: String) -> CallOutcome {
    CallOutcome::Failed(Failure { reason, has_committed, message })
}

pub fn reject_missing_service(name: &ServiceName) -> CallOutcome {
    build_rejection(RejectionReason::NoSuchService, format!("there is no service {name}"))
}

pub fn build_rejection(reason: RejectionReason, message: String) -> CallOutcome {
    CallOutcome::Rejected(Rejection { reason, message })
}

/// Returns the size of the value or the message of `outcome`.
pub fn measure_outcome(outcome: &CallOutcome) -> u64 {
    let bytes = match outcome {
        CallOutcome::Replied(value) => value.len(),
        CallOutcome::Rejected(rejection) => rejection.message.len(),
        CallOutcome::Failed(failure) => failure.message.len(),
    };
    bytes as u64
}
