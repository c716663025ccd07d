//! Requests that are ready to send, and their certified outcomes.

use std::sync::Arc;

use serde::Deserialize;
use ssc_crypto::SigningKey;
use ssc_types::{
    Action, Authentication, Bytes, CallOutcome, ClusterId, Digest, FlowIndex, GroupId, Height, Nonce, PublicKey,
    Registry, Request, RequestId, RequestOptions, RequestReference, Signature, Timestamp,
};

use crate::{ClientError, ReplyError, decode_cbor};

/// A signed request with its ID. However often it is submitted, an update runs at most once.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PreparedRequest {
    group: GroupId,
    /// Shared, so that the futures and queues that hold the request stay small.
    request: Arc<Request>,
    id: RequestId,
    action_digest: Digest,
    pub(crate) flow: FlowIndex,
}

impl PreparedRequest {
    /// Creates a request to `group` of `cluster`, signed with `key` unless it is a public query.
    pub fn new(
        cluster: ClusterId,
        group: GroupId,
        key: Option<&SigningKey>,
        action: Action,
        nonce: Nonce,
        expiry: Timestamp,
    ) -> Self {
        Self::with_options(cluster, group, key.map(|key| (key, RequestOptions::default())), action, nonce, expiry)
    }

    /// Like [`Self::new`], with options for a signed request. It expires with its delegation at the latest.
    pub fn with_options(
        cluster: ClusterId,
        group: GroupId,
        signer: Option<(&SigningKey, RequestOptions)>,
        action: Action,
        nonce: Nonce,
        expiry: Timestamp,
    ) -> Self {
        let (key, options) = signer.unzip();
        let options = options.filter(|options| *options != RequestOptions::default()).map(Box::new);
        let authentication =
            key.map(|key| Authentication { signer: key.get_public_key(), signature: Signature::default(), options });
        let mut request = Request { nonce, expiry, action, authentication };
        request.expiry = request.get_delegation().map_or(expiry, |delegation| expiry.min(delegation.terms.expiry));
        let mut prepared = Self::from_request(cluster, group, request);
        if let Some((key, authentication)) = key.zip(Arc::make_mut(&mut prepared.request).authentication.as_mut()) {
            authentication.signature = key.sign(&prepared.id.build_statement(cluster, group));
        }
        prepared
    }

    /// Returns this read with a new nonce and `expiry`.
    pub(crate) fn renew(&self, cluster: ClusterId, key: &SigningKey, expiry: Timestamp) -> Self {
        let signer = Some((key, self.request.get_options().cloned().unwrap_or_default()));
        Self::with_options(cluster, self.group, signer, self.request.action.clone(), generate_nonce(), expiry)
            .with_flow(self.flow)
    }

    /// Wraps a request that was signed elsewhere or stored earlier.
    pub fn from_request(cluster: ClusterId, group: GroupId, request: Request) -> Self {
        let reference = request.compute_reference();
        let id = reference.compute_id(cluster, group, request.get_sender());
        Self { group, request: request.into(), id, action_digest: reference.action_digest, flow: 0 }
    }

    /// Sends the request in `flow`. Only an overload of the default, flow 0, makes the client hold back other requests.
    pub fn with_flow(self, flow: FlowIndex) -> Self {
        Self { flow, ..self }
    }

    /// Returns the group to which the request is addressed.
    pub fn get_group(&self) -> GroupId {
        self.group
    }

    /// Returns the request as it is transmitted.
    pub fn get_request(&self) -> &Request {
        &self.request
    }

    /// Returns the ID of the request.
    pub fn get_id(&self) -> RequestId {
        self.id
    }

    /// Returns what a lookup of the request needs.
    pub fn get_reference(&self) -> RequestReference {
        RequestReference { nonce: self.request.nonce, expiry: self.request.expiry, action_digest: self.action_digest }
    }

    /// Returns whether the signatures of the request and of its delegation, as far as it has those, are valid in `cluster`.
    pub fn is_signature_valid(&self, cluster: ClusterId) -> bool {
        let mut statements = self.request.iter_signed_statements(cluster, self.group, &self.id);
        statements.all(|statement| ssc_crypto::verify_signature(&statement))
    }

    /// Returns why every honest member of `cluster` declines this request as invalid.
    pub(crate) fn find_defect(&self, cluster: ClusterId) -> Option<String> {
        if let Err(error) = ssc_types::validate_request(&self.request) {
            return Some(error.to_string());
        }
        (!self.is_signature_valid(cluster))
            .then(|| format!("a signature is not valid for group {} of cluster {cluster}", self.group))
    }

    /// Returns the error for this request, which is invalid in the cluster of `registry`. A restore changes the cluster
    /// ID, so there a request that has run is invalid too, unless it is signed for the new ID.
    pub(crate) fn build_invalid_error(&self, registry: &Registry, cause: String) -> ClientError {
        let is_signed_for_cluster = || {
            let mut statements = self.request.iter_signed_statements(registry.cluster, self.group, &self.id);
            statements.next().is_none_or(|statement| ssc_crypto::verify_signature(&statement))
        };
        if self.is_read_only() || registry.restored_from.is_none() || is_signed_for_cluster() {
            return ClientError::Invalid(cause);
        }
        let cause = format!("the request may have run before the cluster was restored, and is invalid now: {cause}");
        ClientError::Unknown { group: self.group, reference: self.get_reference(), cause }
    }

    pub(crate) fn is_read_only(&self) -> bool {
        self.request.action.is_read()
    }

    /// Returns the protocol version that a replica needs to decode the request, if some released version cannot. Such a replica
    /// closes the connection, which other operations share.
    pub(crate) fn get_required_version(&self) -> Option<u32> {
        matches!(self.request.action, Action::HostedScrub { .. }).then_some(5)
    }

    pub(crate) fn get_payload_bytes(&self) -> usize {
        match &self.request.action {
            Action::Update(call) | Action::Query(call) => call.argument.len(),
            Action::Subscribe(subscription) | Action::SubscribeWithoutServiceId(subscription) => {
                subscription.authorization.argument.len()
            }
            Action::UploadModule(payload)
            | Action::UploadNamespaceModule { wasm: payload, .. }
            | Action::Deploy { argument: payload, .. } => payload.len(),
            Action::Manage { command, .. } => command.measure_size().1,
            Action::Worker(request) => request.command.measure_size().1,
            Action::Lookup(_)
            | Action::Delete(_)
            | Action::Diagnose(_)
            | Action::Abort { .. }
            | Action::Inspect(_)
            | Action::PinModule { .. }
            | Action::Scrub { .. }
            | Action::HostedScrub { .. }
            | Action::PermitMove(_)
            | Action::StartMove(_) => 0,
        }
    }
}

pub(crate) fn generate_nonce() -> Nonce {
    Nonce(rand::random::<u128>().to_le_bytes())
}

/// Returns the first bytes of the nonce of an update that `account` sends to `group` of `cluster`.
///
/// A reference omits these three parts of a request ID, and with any other values a lookup certifies the absence of another
/// request. The prefix lets a lookup detect that.
pub(crate) fn compute_nonce_prefix(cluster: ClusterId, group: GroupId, account: &PublicKey) -> [u8; 4] {
    let group_bytes = u32::from(group.0).to_le_bytes();
    std::array::from_fn(|index| cluster.0[index] ^ group_bytes[index] ^ account.0[index])
}

/// An outcome whose certificate and proof the client has verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CertifiedOutcome<T = CallOutcome> {
    /// The outcome.
    pub outcome: T,
    /// The group that certified it.
    pub group: GroupId,
    /// The block that certified it. After a retry, this may be later than the block that ran the request.
    pub height: Height,
    /// The time of that block.
    pub time: Timestamp,
}

impl CertifiedOutcome {
    /// Returns the CBOR value that the method returned.
    pub fn get_reply(&self) -> Result<&Bytes, ReplyError> {
        match &self.outcome {
            CallOutcome::Replied(value) => Ok(value),
            CallOutcome::Rejected(rejection) => Err(ReplyError::Rejected(rejection.clone())),
            CallOutcome::Failed(failure) => Err(ReplyError::Failed(failure.clone())),
        }
    }

    /// Decodes the value that the method returned.
    pub fn decode_reply<'a, T: Deserialize<'a>>(&'a self) -> Result<T, ReplyError> {
        Ok(decode_cbor(self.get_reply()?)?)
    }
}
