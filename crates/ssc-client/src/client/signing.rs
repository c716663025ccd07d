//! Signing with delegations and idempotency keys, and the recovery from a wrong clock.

use std::sync::Arc;
use std::time::Instant;

use ssc_crypto::SigningKey;
use ssc_types::{
    Action, CallOutcome, CertifiedReplies, ClusterId, Delegation, DelegationTerms, FailureReason, GroupId,
    IdempotencyKey, MAX_DELEGATION_LIFETIME_MS, MethodCall, PublicKey, RequestOptions, RequestOutcome,
    RequestReference, Timestamp, UnknownReason,
};
use tokio::sync::oneshot;

use super::Client;
use crate::request::{compute_nonce_prefix, generate_nonce};
use crate::session::Responders;
use crate::{CertifiedOutcome, ClientError, EventLease, Hops, PreparedRequest};

/// No hop starts in the last part of the timeout, which is the timeout divided by this. A request that the deadline
/// interrupts has an unknown outcome, while `Moved` proves that the update never ran.
const LAST_HOP_DIVISOR: u32 = 8;

/// What accompanies the outcome of [`Client::run_signed`].
pub(super) struct Attachments {
    /// The lease of a subscription, if it is granted one.
    pub(super) lease: Option<EventLease>,
    /// The reply with a proof of its own, if that was requested.
    proof: Option<CertifiedReplies>,
}

/// Signs `terms` for `cluster` with the key of their account.
pub fn sign_delegation(cluster: ClusterId, account_key: &SigningKey, terms: DelegationTerms) -> Delegation {
    Delegation { signature: account_key.sign(&terms.build_statement(cluster)), terms }
}

/// Returns whether another request with the same idempotency key may still run after `outcome`.
fn leaves_key_free(outcome: &CallOutcome) -> bool {
    match outcome {
        CallOutcome::Replied(_) => false,
        CallOutcome::Rejected(_) => true,
        CallOutcome::Failed(failure) => failure.reason == FailureReason::StorageFull && !failure.has_committed,
    }
}

impl Client {
    /// Returns the account for which `key` signs: that of the delegation, or else its own.
    pub fn get_account(&self, key: &SigningKey) -> PublicKey {
        self.1.as_ref().map_or_else(|| key.get_public_key(), |delegation| delegation.terms.account)
    }

    /// Returns a clone whose signed requests carry `delegation`. Its device key then acts as its account.
    pub fn with_delegation(&self, delegation: Delegation) -> Self {
        Self(self.0.clone(), Some(Arc::new(delegation)), self.2)
    }

    /// Runs an update at most once among all requests of the account to the service with `idempotency_key`, and
    /// returns the outcome of the first. After any error, calling it again with the same key is safe.
    pub async fn update_idempotently(
        &self,
        key: &SigningKey,
        call: MethodCall,
        idempotency_key: IdempotencyKey,
    ) -> Result<CertifiedOutcome, ClientError> {
        self.run_update(key, call, Some(idempotency_key), |_| {}).await
    }

    /// Runs an update, and passes each signed request to `on_prepared` before it is sent. There is a further one only if
    /// the clock was wrong or the service has moved, and the update cannot run twice.
    pub async fn run_update(
        &self,
        key: &SigningKey,
        call: MethodCall,
        idempotency_key: Option<IdempotencyKey>,
        on_prepared: impl FnMut(&PreparedRequest),
    ) -> Result<CertifiedOutcome, ClientError> {
        let group = self.route_service(&call.service);
        Ok(self.run_signed(Some(key), group, Action::Update(call), idempotency_key, on_prepared).await?.0)
    }

    /// Runs an unsigned update of [`ssc_types::HTTP_UPDATE_METHOD`] at most once.
    pub async fn run_anonymous_update(&self, call: MethodCall) -> Result<CertifiedOutcome, ClientError> {
        Ok(self.run_signed(None, self.route_service(&call.service), Action::Update(call), None, |_| {}).await?.0)
    }

    /// Like [`Self::prepare_request`], for an update that may have an idempotency key.
    pub fn prepare_keyed_request(
        &self,
        key: Option<&SigningKey>,
        group: GroupId,
        action: Action,
        idempotency_key: Option<IdempotencyKey>,
    ) -> PreparedRequest {
        let registry = self.get_registry();
        let mut nonce = generate_nonce();
        if let Some(key) = key.filter(|_| !action.is_read()) {
            let prefix = compute_nonce_prefix(registry.cluster, group, &self.get_account(key));
            nonce.0[..prefix.len()].copy_from_slice(&prefix);
        }
        let options = RequestOptions { delegation: self.1.as_deref().cloned(), idempotency_key };
        let (signer, expiry) = (key.map(|key| (key, options)), self.compute_expiry(group));
        PreparedRequest::with_options(registry.cluster, group, signer, action, nonce, expiry).with_flow(self.2)
    }

    fn compute_expiry(&self, group: GroupId) -> Timestamp {
        let lifetime_ms = self.0.settings.request_lifetime.as_millis() as u64;
        self.get_group_time(group).add_ms(lifetime_ms.min(self.get_registry().limits.max_request_lifetime_ms / 2))
    }

    /// Runs a public query for a third party, as [`Self::query`] does. Returns the request that got the outcome, and what
    /// [`Self::relay`] returns for it.
    pub async fn relay_query(&self, call: MethodCall) -> Result<(PreparedRequest, CertifiedReplies), ClientError> {
        let (group, mut last_request) = (self.route_service(&call.service), None);
        let on_prepared = |request: &PreparedRequest| last_request = Some(request.clone());
        let (_, attachments) = self.run_requests(None, group, Action::Query(call), None, true, on_prepared).await?;
        Ok(last_request.zip(attachments.proof).expect("an outcome has a request and the requested proof"))
    }

    /// Returns the time of the system clock with the client's newest correction.
    pub fn get_time(&self) -> Timestamp {
        self.0.clock.read_corrected_time(None)
    }

    fn get_group_time(&self, group: GroupId) -> Timestamp {
        self.0.clock.read_corrected_time(Some(group))
    }

    /// Certifies the time of `group` with a lookup, whose outcome does not matter. After an error, the correction stays.
    pub(super) async fn refresh_correction(&self, key: &SigningKey, group: GroupId, deadline: Instant) {
        let reference =
            RequestReference { nonce: generate_nonce(), expiry: Timestamp(0), action_digest: Default::default() };
        // It has no delegation, which replicas would decline if the clock is wrong.
        let (cluster, action) = (self.get_registry().cluster, Action::Lookup(reference));
        let request = PreparedRequest::new(cluster, group, Some(key), action, generate_nonce(), Timestamp(0));
        if let Ok(certified) = self.run_operation(request, Some(key), Responders::default(), deadline).await {
            self.0.clock.set_correction(group, certified.time);
        }
    }

    /// [`Self::run_signed`] for an action without options.
    pub(crate) async fn run_action(
        &self,
        key: &SigningKey,
        group: GroupId,
        action: Action,
    ) -> Result<CertifiedOutcome, ClientError> {
        self.run_observed_action(key, group, action, |_| {}).await
    }

    /// Like [`Self::run_update`], for any `action`. It goes to `group`, and follows its service from there.
    pub async fn run_observed_action(
        &self,
        key: &SigningKey,
        group: GroupId,
        action: Action,
        on_prepared: impl FnMut(&PreparedRequest),
    ) -> Result<CertifiedOutcome, ClientError> {
        Ok(self.run_signed(Some(key), group, action, None, on_prepared).await?.0)
    }

    /// [`Self::run_requests`] without a proof.
    pub(super) fn run_signed(
        &self,
        key: Option<&SigningKey>,
        group: GroupId,
        action: Action,
        idempotency_key: Option<IdempotencyKey>,
        on_prepared: impl FnMut(&PreparedRequest),
    ) -> impl Future<Output = Result<(CertifiedOutcome, Attachments), ClientError>> {
        self.run_requests(key, group, action, idempotency_key, false, on_prepared)
    }

    /// Signs and sends `action`, and does so once more if the first request has only shown that the clock was wrong.
    /// It follows the service of an update to another group only on the proof that the previous request never runs.
    /// All its requests share one deadline.
    async fn run_requests(
        &self,
        key: Option<&SigningKey>,
        mut group: GroupId,
        action: Action,
        idempotency_key: Option<IdempotencyKey>,
        needs_proof: bool,
        mut on_prepared: impl FnMut(&PreparedRequest),
    ) -> Result<(CertifiedOutcome, Attachments), ClientError> {
        let (deadline, service) = (self.compute_deadline(), action.get_service());
        // A read has its route checked if its request is slow or fails, unless that was done before the request.
        let mut may_check_route = action.is_read();
        // The error of the first request, and whether that request can still run.
        let mut first_failure: Option<(ClientError, bool)> = None;
        let mut hops = Hops::default();
        loop {
            if let Some(service) = self.find_service_to_check(&action, group) {
                group = Box::pin(self.check_route(service, group, deadline)).await;
                may_check_route = false;
            }
            let result = async {
                if let Some(key) = key {
                    if self.0.clock.is_correction_stale(group) || self.is_delegation_untimely(group) {
                        Box::pin(self.refresh_correction(key, group, deadline)).await;
                    }
                    self.check_delegation_expiry(group)?;
                }
                let request = self.prepare_keyed_request(key, group, action.clone(), idempotency_key.clone());
                on_prepared(&request);
                let (lease_responder, lease) = action.is_subscription().then(oneshot::channel).unzip();
                let (proof_responder, proof) = needs_proof.then(oneshot::channel).unzip();
                let responders = Responders { proof: proof_responder, lease: lease_responder };
                let (signer, reference) = (key.filter(|_| action.is_read()), request.get_reference());
                let certified = self.run_operation(request, signer, responders, deadline).await?;
                let lease = lease.and_then(|mut lease| lease.try_recv().ok());
                let proof = proof.and_then(|mut proof| proof.try_recv().ok());
                Ok((self.require_completion(certified, || reference)?, Attachments { lease, proof }))
            };
            let route_change = async {
                match service.filter(|_| may_check_route) {
                    Some(service) => Box::pin(self.wait_for_route_change(service, group, deadline)).await,
                    None => std::future::pending().await,
                }
            };
            let result = tokio::select! {
                biased;
                result = result => result,
                next_group = route_change => {
                    (group, may_check_route) = (next_group, false);
                    continue;
                }
            };
            let error = match result {
                Ok(success) => {
                    return match first_failure {
                        Some((first_error, true)) if leaves_key_free(&success.0.outcome) => Err(first_error),
                        _ => Ok(success),
                    };
                }
                Err(error) => error,
            };
            if let Some(service) = service.filter(|_| may_check_route)
                && matches!(error, ClientError::Unknown { .. } | ClientError::Unavailable { .. })
                && Instant::now() < deadline
                && let next_group = Box::pin(self.check_route(service, group, deadline)).await
                && next_group != group
            {
                (group, may_check_route) = (next_group, false);
                continue;
            }
            let hop_deadline = deadline - self.0.settings.timeout / LAST_HOP_DIVISOR;
            if let ClientError::Moved { next_group, .. } = error
                && Box::pin(self.run_until_deadline(hop_deadline, self.wait_for_next_hop(&mut hops))).await
                    == Some(true)
            {
                group = next_group;
                continue;
            }
            if let Some((first_error, may_run)) = first_failure {
                let claims_no_execution = matches!(
                    error,
                    ClientError::Expired { .. }
                        | ClientError::Moved { .. }
                        | ClientError::Invalid(_)
                        | ClientError::ClockSkew { has_expired: true, .. }
                );
                return Err(if may_run && claims_no_execution { first_error } else { error });
            }
            let ClientError::ClockSkew { reference, group_time, has_expired, .. } = error else { return Err(error) };
            // A faulty replica could keep a request and submit it when its expiry is near. Its key must last until then.
            let retention_ms = self.get_registry().limits.idempotency_retention_ms;
            let is_covered = idempotency_key.is_some() && reference.expiry <= group_time.add_ms(retention_ms);
            let may_run = !has_expired && !action.is_read();
            if may_run && !is_covered {
                return Err(error);
            }
            first_failure = Some((error, may_run));
        }
    }

    /// Returns whether the delegation has expired or lasts too long by the client's time. Replicas decline such a request
    /// without a certified time, so only [`Self::refresh_correction`] can show that the clock is wrong.
    pub(super) fn is_delegation_untimely(&self, group: GroupId) -> bool {
        self.1.as_ref().map(|delegation| delegation.terms.expiry).is_some_and(|expiry| {
            expiry < self.get_group_time(group)
                || expiry.get_ms_since(self.compute_expiry(group)) > MAX_DELEGATION_LIFETIME_MS
        })
    }

    fn check_delegation_expiry(&self, group: GroupId) -> Result<(), ClientError> {
        let time = self.get_group_time(group);
        match self.1.as_ref().filter(|delegation| delegation.terms.expiry < time) {
            Some(delegation) => Err(ClientError::Invalid(format!(
                "the delegation expired at {} ms, and the time is {} ms; the account must sign a new one",
                delegation.terms.expiry.0, time.0
            ))),
            None => Ok(()),
        }
    }

    /// Corrects the clock and returns the error, if `certified` shows that the request `reference` had a wrong clock.
    pub(super) fn check_clock(
        &self,
        reference: RequestReference,
        certified: &CertifiedOutcome<RequestOutcome>,
    ) -> Result<(), ClientError> {
        let CertifiedOutcome { ref outcome, group, time: group_time, .. } = *certified;
        let local_time = self.0.clock.read_local_time();
        let is_skewed = match outcome {
            RequestOutcome::Unknown(UnknownReason::ExpiryTooLate) => true,
            RequestOutcome::Expired
            | RequestOutcome::Unknown(UnknownReason::RetentionPassed | UnknownReason::RetryExpired) => {
                // Another operation may have corrected the clock since this request was signed.
                (self.get_group_time(group).min(local_time)..group_time).contains(&reference.expiry)
            }
            _ => false,
        };
        if !is_skewed {
            return Ok(());
        }
        self.0.clock.set_correction(group, group_time);
        let has_expired = *outcome == RequestOutcome::Expired;
        Err(ClientError::ClockSkew { group, reference, group_time, local_time, has_expired })
    }
}
