//! Requests of clients.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::define_byte_array;
use crate::{
    ClusterId, Digest, Domain, GroupId, MethodName, PublicKey, Purpose, Scope, ServiceName, Signature, SignedStatement,
    Statement, Timestamp,
};

define_byte_array!(
    /// Random bytes that make a request unique and salt its leaf in the reply tree.
    Nonce,
    16
);

define_byte_array!(
    /// The hash of the signed content of a request, its cluster and its group.
    RequestId,
    32
);

/// A method of a service and its CBOR argument.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MethodCall {
    /// The callee.
    pub service: ServiceName,
    /// The method.
    pub method: MethodName,
    /// The CBOR argument.
    pub argument: Bytes,
}

/// What a request asks the group to do. Only a query may be unsigned.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Runs an update method at most once.
    Update(MethodCall),
    /// Runs a query method as a certified read.
    Query(MethodCall),
    /// Certifies the status of an earlier request of the same sender without running it.
    Lookup(RequestReference),
    /// Stores a module in the group under its [`Domain::Module`] digest. The sender must own a namespace.
    UploadModule(Bytes),
    /// Creates a service, or replaces its module and keeps its state.
    Deploy {
        /// The service.
        service: ServiceName,
        /// The digest of an uploaded module.
        module: Digest,
        /// The CBOR argument of the module's `init` method, or of `post_upgrade` if the service exists.
        argument: Bytes,
    },
    /// Deletes a service and its state, and answers its open calls.
    Delete(ServiceName),
}

/// The signed content of a request with the action reduced to its digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestReference {
    /// The nonce of the request.
    pub nonce: Nonce,
    /// The expiry of the request.
    pub expiry: Timestamp,
    /// The [`Domain::Action`] digest of its action.
    pub action_digest: Digest,
}

impl RequestReference {
    /// Returns the ID of the request if `sender` sent it to `group` of `cluster`.
    pub fn compute_id(&self, cluster: ClusterId, group: GroupId, sender: Option<&PublicKey>) -> RequestId {
        RequestId(Digest::hash_value(Domain::Request, &(cluster, group, sender, self)).0)
    }
}

/// The sender of a request and its signature over the request ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Authentication {
    /// The key of the sender.
    pub sender: PublicKey,
    /// The signature over [`RequestId::build_statement`].
    pub signature: Signature,
}

/// A request as it is transmitted. The cluster and group are bound by its ID and are not repeated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// Makes the request unique.
    pub nonce: Nonce,
    /// The last block time at which the group accepts the request.
    pub expiry: Timestamp,
    /// What to do.
    pub action: Action,
    /// `None` for a public query.
    pub authentication: Option<Authentication>,
}

impl Request {
    /// Returns the key of the sender, or `None` for a public query.
    pub fn get_sender(&self) -> Option<&PublicKey> {
        self.authentication.as_ref().map(|authentication| &authentication.sender)
    }

    /// Returns the content that a lookup of this request supplies.
    pub fn compute_reference(&self) -> RequestReference {
        let action_digest = Digest::hash_value(Domain::Action, &self.action);
        RequestReference { nonce: self.nonce, expiry: self.expiry, action_digest }
    }

    /// Returns the ID of this request in `group` of `cluster`.
    pub fn compute_id(&self, cluster: ClusterId, group: GroupId) -> RequestId {
        self.compute_reference().compute_id(cluster, group, self.get_sender())
    }

    /// Returns the signature to verify for this request, whose ID is `id`, or `None` for a public query.
    pub fn get_signed_statement(&self, cluster: ClusterId, group: GroupId, id: &RequestId) -> Option<SignedStatement> {
        let Authentication { sender, signature } = self.authentication?;
        Some(SignedStatement { key: sender, statement: id.build_statement(cluster, group), signature })
    }
}

impl RequestId {
    /// Returns the bytes that the sender signs.
    pub fn build_statement(&self, cluster: ClusterId, group: GroupId) -> Statement {
        Scope { cluster, group, epoch: 0 }.build_statement(Purpose::Request, &Digest(self.0))
    }
}

/// Who started an invocation.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Caller {
    /// The sender of a public query.
    Anonymous,
    /// The holder of a key.
    User(PublicKey),
    /// A service.
    Service(ServiceName),
}
