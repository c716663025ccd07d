//! The JSON form of an outcome.

use serde::Serialize;
use serde_json::value::RawValue;
use ssc_types::{CallOutcome, FailureReason, RejectionReason, RequestOutcome, UnknownReason};

use super::convert_to_json;

/// The start of the CBOR map `{"Err": ...}`.
const ERROR_REPLY_PREFIX: &[u8] = b"\xa1\x63Err";

/// A [`RequestOutcome`] as the command line and the gateway print it.
#[derive(Debug, Serialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
#[expect(missing_docs, reason = "the variants and fields are those of RequestOutcome")]
pub enum Outcome {
    Replied { reply: Box<RawValue>, is_error: bool },
    Rejected { reason: RejectionReason, message: String },
    Failed { reason: FailureReason, has_committed: bool, message: String },
    Expired,
    Pending,
    Unknown { message: String },
    Withheld { message: String },
    Moved { next_group: ssc_types::GroupId },
}

impl From<RequestOutcome> for Outcome {
    fn from(outcome: RequestOutcome) -> Self {
        match outcome {
            RequestOutcome::Completed(CallOutcome::Replied(value)) => {
                Self::Replied { reply: convert_to_json(&value), is_error: value.starts_with(ERROR_REPLY_PREFIX) }
            }
            RequestOutcome::Completed(CallOutcome::Rejected(rejection)) => {
                Self::Rejected { reason: rejection.reason, message: rejection.message }
            }
            RequestOutcome::Completed(CallOutcome::Failed(failure)) => {
                Self::Failed { reason: failure.reason, has_committed: failure.has_committed, message: failure.message }
            }
            RequestOutcome::Expired => Self::Expired,
            RequestOutcome::Moved(route) => Self::Moved { next_group: route.group },
            RequestOutcome::Pending => Self::Pending,
            RequestOutcome::Unknown(reason @ UnknownReason::OutcomeWithheld) => {
                Self::Withheld { message: reason.to_string() }
            }
            RequestOutcome::Unknown(reason) => Self::Unknown { message: reason.to_string() },
        }
    }
}
