//! The validation of requests, their records, and the leaves of the reply tree. Nothing here reaches other state.

pub(crate) mod authorization;
pub mod delegated_updates;
pub(crate) mod delegation;
pub(crate) mod diagnostics;
pub(crate) mod http_quota;
pub(crate) mod idempotency;
pub mod ledger;
pub(crate) mod reads;
pub mod record_table;
mod replies;
pub mod usage;

use ssc_types::{
    AUTHORIZATION_METHOD, Action, Inspection, MAX_INSPECTION_BYTES, MAX_LIST_BYTES, MAX_MODULE_BYTES,
    MAX_PAYLOAD_BYTES, MAX_SERVICE_NAME_BYTES, Request, SubscriptionRequest, codec,
};

pub use self::ledger::RequestLedger;
pub use self::replies::Replies;
use crate::RequestError;
use crate::requests::delegation::check_delegation;

/// The size above which an outcome has its own key, so that deduplication never reads much.
pub const MAX_INLINE_OUTCOME_BYTES: u64 = 1 << 10;

/// Checks all that does not depend on state or time, except for the signature itself.
pub fn validate_request(request: &Request) -> Result<(), RequestError> {
    if request.authentication.is_none() && request.action.requires_signature() {
        return Err(RequestError::MissingSignature);
    }
    if let Some((authentication, delegation)) = request.authentication.as_ref().zip(request.get_delegation()) {
        check_delegation(request, authentication.signer, delegation)?;
    }
    if request.get_idempotency_key().is_some() && !matches!(request.action, Action::Update(_)) {
        return Err(RequestError::MisplacedIdempotencyKey);
    }
    let (subject, actual_bytes, max_bytes) = match &request.action {
        Action::Subscribe(subscription) | Action::SubscribeWithoutServiceId(subscription)
            if subscription.authorization.method.as_str() != AUTHORIZATION_METHOD =>
        {
            return Err(RequestError::WrongAuthorizationMethod);
        }
        Action::Update(call)
        | Action::Query(call)
        | Action::Subscribe(SubscriptionRequest { authorization: call, .. })
        | Action::SubscribeWithoutServiceId(SubscriptionRequest { authorization: call, .. }) => {
            ("argument", call.argument.len(), MAX_PAYLOAD_BYTES)
        }
        Action::Deploy { argument, .. } => ("argument", argument.len(), MAX_PAYLOAD_BYTES),
        Action::Diagnose(query) => query.find_oversized_parameter().unwrap_or_default(),
        Action::UploadNamespaceModule { namespace, .. } if namespace.len() > MAX_SERVICE_NAME_BYTES => {
            ("namespace", namespace.len(), MAX_SERVICE_NAME_BYTES)
        }
        Action::UploadModule(wasm) | Action::UploadNamespaceModule { wasm, .. } => {
            ("module", wasm.len(), MAX_MODULE_BYTES)
        }
        Action::Manage { command, .. } => command.measure_size(),
        Action::Worker(request) => request.command.measure_size(),
        Action::Inspect(Inspection::FindBrokenStream(_)) => {
            ("list of stream heads", request.measure_queued_bytes(), MAX_LIST_BYTES)
        }
        Action::Inspect(inspection) => ("inspection", codec::compute_encoded_size(inspection), MAX_INSPECTION_BYTES),
        Action::PinModule { namespace, .. } => ("namespace", namespace.len(), MAX_SERVICE_NAME_BYTES),
        Action::Scrub { .. }
        | Action::StartHostedScrub
        | Action::Lookup(_)
        | Action::Delete(_)
        | Action::Abort { .. }
        | Action::PermitMove(_)
        | Action::StartMove(_) => {
            return Ok(());
        }
    };
    if actual_bytes > max_bytes { Err(RequestError::TooLarge { subject, actual_bytes, max_bytes }) } else { Ok(()) }
}
