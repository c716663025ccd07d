//! Turns the result of a request into output and an exit code.

use anyhow::Result;
use serde::Serialize;
use ssc_client::json::Outcome;
use ssc_client::{CertifiedOutcome, Client, ClientError, SigningKey};
use ssc_types::{GroupId, Height, RejectionReason, RequestId, RequestOutcome, UnknownReason};

use crate::cluster::RequestArguments;
use crate::output::{ExitStatus, Printer, print_diagnostic};
use crate::reference::{Reference, get_id_prefix};

#[derive(Serialize)]
struct CertifyingBlock {
    height: Height,
    time_ms: u64,
}

/// The `--json` output of a request.
#[derive(Serialize)]
pub struct Report {
    #[serde(flatten)]
    outcome: Outcome,
    group: GroupId,
    #[serde(flatten)]
    block: Option<CertifyingBlock>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reference: Option<Reference>,
    /// The options with which `ssc lookup` acts as the sender.
    #[serde(skip)]
    sender_options: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    request_id: Option<RequestId>,
}

impl Report {
    fn new(outcome: Outcome, group: GroupId) -> Self {
        Self { outcome, group, block: None, reference: None, sender_options: String::new(), request_id: None }
    }

    /// Returns an error if the request is invalid or the client has failed during a read.
    pub fn from_lookup(result: Result<CertifiedOutcome<RequestOutcome>, ClientError>) -> Result<Self> {
        let error = match result {
            Ok(CertifiedOutcome { outcome, group, height, time }) => {
                let block = Some(CertifyingBlock { height, time_ms: time.0 });
                return Ok(Self { block, ..Self::new(outcome.into(), group) });
            }
            Err(error) => error,
        };
        match error {
            ClientError::Expired { group } => Ok(Self::new(Outcome::Expired, group)),
            ClientError::Moved { group, next_group } => Ok(Self::new(Outcome::Moved { next_group }, group)),
            ClientError::OutcomeWithheld { group } => {
                Ok(Self::new(RequestOutcome::Unknown(UnknownReason::OutcomeWithheld).into(), group))
            }
            ClientError::HttpQuotaExceeded { group } => {
                Ok(Self::new(RequestOutcome::Unknown(UnknownReason::HttpQuotaExceeded).into(), group))
            }
            ClientError::Unknown { group, reference, cause } => {
                Ok(Self::create_unknown(Reference { group, request: reference, id_prefix: None }, cause))
            }
            ClientError::Unavailable { group, reference, .. } | ClientError::ClockSkew { group, reference, .. } => {
                Ok(Self::create_unknown(Reference { group, request: reference, id_prefix: None }, error.to_string()))
            }
            ClientError::Invalid(_)
            | ClientError::Internal(_)
            | ClientError::Unreachable { .. }
            | ClientError::Admin { .. } => Err(error.into()),
        }
    }

    /// Like [`Self::from_lookup`], for any other request.
    pub fn from_result(result: Result<CertifiedOutcome, ClientError>) -> Result<Self> {
        Self::from_lookup(result.map(|CertifiedOutcome { outcome, group, height, time }| CertifiedOutcome {
            outcome: RequestOutcome::Completed(outcome),
            group,
            height,
            time,
        }))
    }

    pub fn create_unknown(reference: Reference, message: String) -> Self {
        Self::new(Outcome::Unknown { message }, reference.group).with_reference(Some(reference))
    }

    pub fn get_reference(&self) -> Option<Reference> {
        self.reference
    }

    /// Sets the request that the user can look up, if there is one.
    pub fn with_reference(self, reference: Option<Reference>) -> Self {
        Self { reference, ..self }
    }

    /// Completes the reference of an error, whose request `key` has signed through `client`.
    pub fn with_sender(self, client: &Client, key: &SigningKey) -> Self {
        let add_id = |reference: Reference| Reference {
            id_prefix: Some(get_id_prefix(reference.compute_id(client, key))),
            ..reference
        };
        Self { reference: self.reference.map(add_id), ..self }
    }

    /// Makes the printed commands use the cluster and the account of `arguments`.
    pub fn with_options(self, arguments: &RequestArguments) -> Self {
        Self { sender_options: arguments.format_options(), ..self }
    }

    /// Sets the request that the user can trace.
    pub fn with_request_id(self, id: RequestId) -> Self {
        Self { request_id: Some(id), ..self }
    }

    /// Prints the reply, or `success_text` in its stead, to standard output, and any other outcome to standard error.
    pub fn print(&self, printer: Printer, success_text: Option<&str>) -> ExitStatus {
        printer.print_json(self);
        let (status, diagnostic) = match &self.outcome {
            Outcome::Replied { reply, is_error: false } => {
                printer.print_text(success_text.unwrap_or(reply.get()));
                return ExitStatus::Success;
            }
            Outcome::Replied { reply, is_error: true } => {
                printer.print_text(reply);
                (ExitStatus::RepliedError, "the method returned an error".into())
            }
            Outcome::Rejected { reason: RejectionReason::IdempotencyKeyReused, message } => {
                (ExitStatus::NotExecuted, format!("rejected: {message}"))
            }
            Outcome::Rejected { message, .. } => (ExitStatus::NotExecuted, format!("rejected, never ran: {message}")),
            Outcome::Failed { has_committed, message, .. } => {
                let effect = if *has_committed { "after it had committed a transaction" } else { "without any effect" };
                (ExitStatus::Failed, format!("failed {effect}: {message}"))
            }
            Outcome::Expired => (ExitStatus::NotExecuted, "the request expired and never ran".into()),
            Outcome::Moved { next_group } => (
                ExitStatus::NotExecuted,
                format!("the request never ran, because its service has moved to group {next_group}"),
            ),
            Outcome::Withheld { message } => {
                print_diagnostic(format_args!("error: {message}"));
                return ExitStatus::Unknown;
            }
            Outcome::Pending => (ExitStatus::Unknown, "the request is accepted and has not finished".into()),
            Outcome::Unknown { message } => (ExitStatus::Unknown, format!("the outcome is unknown: {message}")),
        };
        print_diagnostic(format_args!("error: {diagnostic}"));
        if let (ExitStatus::Unknown, Some(id)) = (status, self.request_id) {
            print_diagnostic(format_args!("To see what it waits for: ssc trace {id}"));
        }
        if let (ExitStatus::Unknown, Some(reference)) = (status, &self.reference) {
            print_diagnostic(format_args!(
                "The request may still run. Before sending it again: ssc lookup {reference}{}",
                self.sender_options
            ));
        }
        status
    }
}
