//! The checks of a request that need no state, so a client can repeat them.

use crate::{
    AUTHORIZATION_METHOD, Action, Delegation, Inspection, MAX_DELEGATION_LIFETIME_MS, MAX_INSPECTION_BYTES,
    MAX_LIST_BYTES, MAX_MODULE_BYTES, MAX_PAYLOAD_BYTES, MAX_SERVICE_NAME_BYTES, PublicKey, Request, ServiceName,
    ServicePrefix, SubscriptionRequest, Timestamp, codec,
};

/// Why a request is invalid in every state. The messages enter headers.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    /// The action requires a signature.
    #[error("only a query, a subscription or an HTTP request may be unsigned")]
    MissingSignature,
    /// The delegation does not cover the request.
    #[error(transparent)]
    Delegation(#[from] DelegationError),
    /// A request other than an update has an idempotency key.
    #[error("only an update may have an idempotency key")]
    MisplacedIdempotencyKey,
    /// A subscription names another method than the one that authorizes it.
    #[error("a subscription must name the method {}", AUTHORIZATION_METHOD)]
    WrongAuthorizationMethod,
    /// The argument or the module is too large.
    #[error("the {subject} has {actual_bytes} bytes; the maximum is {max_bytes}")]
    TooLarge {
        /// `argument` or `module`.
        subject: &'static str,
        /// Its size.
        actual_bytes: usize,
        /// The limit.
        max_bytes: usize,
    },
}

/// Why a delegation does not cover a request.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DelegationError {
    /// Another key than the device has signed the request.
    #[error("the delegation is for the device {device}, but {signer} has signed the request")]
    WrongDevice {
        /// The device of the delegation.
        device: PublicKey,
        /// The signer of the request.
        signer: PublicKey,
    },
    /// The request could be accepted after the delegation has expired.
    #[error("the delegation expires at {} ms, before the request", .0.0)]
    Expired(Timestamp),
    /// The delegation lasts too long.
    #[error("the delegation expires at {} ms, more than {MAX_DELEGATION_LIFETIME_MS} ms after the request", .0.0)]
    TooLong(Timestamp),
    /// The service is outside the scope.
    #[error("the scope {scope} of the delegation does not contain the service {service}")]
    OutOfScope {
        /// The scope of the delegation.
        scope: ServicePrefix,
        /// The service of the request.
        service: ServiceName,
    },
    /// A read-only device has sent an update.
    #[error("the delegation is read-only")]
    ReadOnly,
    /// The action is neither a call, a subscription nor a lookup.
    #[error("a device key may only call methods, subscribe and look up requests; sign with the account key")]
    NeedsAccountKey,
}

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
        | Action::HostedScrub { .. }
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

/// Returns whether another key than the device of its delegation has signed `request`.
///
/// The ID covers the device but not the signer, so anybody can make such a copy of a delegated request. An outcome for the
/// copy would be certified as that of the original.
pub fn has_wrong_signer(request: &Request) -> bool {
    let signed_terms = request.authentication.as_ref().zip(request.get_delegation());
    signed_terms.is_some_and(|(authentication, delegation)| authentication.signer != delegation.terms.device)
}

/// Checks all but the signatures. The request's own expiry then enforces that of the delegation.
fn check_delegation(request: &Request, signer: PublicKey, delegation: &Delegation) -> Result<(), DelegationError> {
    let terms = &delegation.terms;
    if has_wrong_signer(request) {
        return Err(DelegationError::WrongDevice { device: terms.device, signer });
    }
    if request.expiry > terms.expiry {
        return Err(DelegationError::Expired(terms.expiry));
    }
    if terms.expiry.get_ms_since(request.expiry) > MAX_DELEGATION_LIFETIME_MS {
        return Err(DelegationError::TooLong(terms.expiry));
    }
    match (&request.action, request.action.get_call()) {
        (Action::Lookup(_), _) => Ok(()),
        (_, None) => Err(DelegationError::NeedsAccountKey),
        (Action::Update(_), _) if terms.is_read_only => Err(DelegationError::ReadOnly),
        (_, Some(call)) if terms.scope.contains_service(&call.service) => Ok(()),
        (_, Some(call)) => {
            Err(DelegationError::OutOfScope { scope: terms.scope.clone(), service: call.service.clone() })
        }
    }
}
