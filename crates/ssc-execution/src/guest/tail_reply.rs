//! The reply of an invocation that has ended with a tail call.
//!
//! The guest supplies a *prefix*: a CBOR value without its last item. The group appends the *result*, which is the outcome of
//! the call in the encoding of the SDK's `Result<T, CallError>`. So every outcome of the callee arrives within a reply, and no
//! callee can make that malformed.

use serde::Serialize;
use ssc_runtime::{End, MAX_REPLY_PREFIX_BYTES};
use ssc_types::{Bytes, CallOutcome, Failure, FailureReason, MAX_PAYLOAD_BYTES, Rejection, RejectionReason};
use ssc_value::cbor;

/// The start of the CBOR map `{"Ok": value}`.
const OK_PREFIX: &[u8] = b"\xa1\x62Ok";
/// The start of the CBOR map `{"Err": value}`.
pub const ERROR_PREFIX: &[u8] = b"\xa1\x63Err";
/// The start of an array of two elements.
const PAIR_HEAD: &[u8] = b"\x82";

// An error fits behind every prefix.
const _: () = assert!(2 * MAX_REPLY_PREFIX_BYTES <= MAX_PAYLOAD_BYTES);

/// The enums of the SDK are closed, so each later reason is a number.
#[derive(Serialize)]
enum Reason<T> {
    Other(u8),
    #[serde(untagged)]
    Named(T),
}

impl<T> Reason<T> {
    fn new(reason: T, code: u8, last_named_code: u8) -> Self {
        if code <= last_named_code { Self::Named(reason) } else { Self::Other(code) }
    }
}

#[derive(Serialize)]
enum CallError<'a> {
    Rejected { reason: Reason<RejectionReason>, message: &'a str },
    Failed { reason: Reason<FailureReason>, has_committed: bool, message: &'a str },
    InvalidReply(String),
}

fn check_single_item(value: &[u8]) -> Result<(), cbor::Error> {
    let mut reader = cbor::Reader::new(value);
    reader.read_item_of_any_depth()?;
    reader.check_end()
}

/// Returns `prefix` followed by the result for `outcome`.
pub fn append_result(prefix: &[u8], outcome: &CallOutcome) -> Vec<u8> {
    let error = match *outcome {
        CallOutcome::Replied(ref value) => match check_single_item(value) {
            Ok(()) => return [prefix, OK_PREFIX, value].concat(),
            Err(error) => CallError::InvalidReply(error.into_message()),
        },
        CallOutcome::Rejected(Rejection { reason, ref message }) => {
            let reason = Reason::new(reason, reason as u8, RejectionReason::DeadlinePassed as u8);
            CallError::Rejected { reason, message }
        }
        CallOutcome::Failed(Failure { reason, has_committed, ref message }) => {
            let reason = Reason::new(reason, reason as u8, FailureReason::Aborted as u8);
            CallError::Failed { reason, has_committed, message }
        }
    };
    [prefix, &cbor::encode(&Err::<(), _>(error))].concat()
}

/// Returns the result in `reply`, if that has the form of a `TailCall`, alone or in `Ok`.
fn find_tail_result(reply: &[u8]) -> Option<&[u8]> {
    let pair = reply.strip_prefix(OK_PREFIX).unwrap_or(reply).strip_prefix(PAIR_HEAD)?;
    let mut reader = cbor::Reader::new(pair);
    Some(&pair[reader.read_item_of_any_depth().ok()?.len()..])
}

/// Returns the encoded error with which a chain of at most `max_count` tail calls in `reply` has ended: a `CallError`, or the `Err`
/// of the last callee. Any list of two results has that form, so only a declared type gives an exact `max_count`.
pub fn find_tail_error(mut reply: &[u8], max_count: usize) -> Option<&[u8]> {
    for _ in 0..max_count {
        let result = find_tail_result(reply)?;
        reply = result.strip_prefix(OK_PREFIX).unwrap_or(result);
        if let Some(error) = reply.strip_prefix(ERROR_PREFIX) {
            return Some(error);
        }
    }
    None
}

/// Returns whether `reply` has the form of a `TailCall` whose call was refused.
pub fn is_refused_tail_call(reply: &[u8]) -> bool {
    find_tail_result(reply)
        .and_then(|result| result.strip_prefix(ERROR_PREFIX))
        .is_some_and(|error| error.starts_with(b"\xa1\x67Refused"))
}

/// Like [`append_result`], but a failure replaces an `outcome` with which the reply would exceed [`MAX_PAYLOAD_BYTES`].
pub fn build_tail_reply(prefix: &[u8], outcome: &CallOutcome) -> Bytes {
    let reply = append_result(prefix, outcome);
    if reply.len() <= MAX_PAYLOAD_BYTES {
        return reply.into();
    }
    let message = format!(
        "the tail call ran, but the reply with its result has {} bytes; the limit is {MAX_PAYLOAD_BYTES}",
        reply.len()
    );
    let failure = Failure { reason: FailureReason::LimitExceeded, has_committed: true, message };
    append_result(prefix, &CallOutcome::Failed(failure)).into()
}

/// Returns the end of a scheduled timer's run whose tail call has `outcome`. An error of that call is one of the run.
pub fn build_run_end(outcome: CallOutcome) -> End {
    let message = match outcome {
        CallOutcome::Replied(value) => return End::Replied { value, is_error: false },
        CallOutcome::Rejected(rejection) => format!("its tail call was rejected: {}", rejection.message),
        CallOutcome::Failed(failure) => format!("its tail call failed: {}", failure.message),
    };
    End::Failed { reason: FailureReason::Aborted, message }
}
