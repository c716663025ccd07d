//! Requests of clients.

mod delegation;
mod lists;
mod validation;

use bytes::Bytes;
pub use delegation::*;
pub use lists::*;
use serde::{Deserialize, Serialize};
pub use validation::*;

use crate::codec::define_byte_array;
use crate::{
    ClusterId, Command, DiagnosticQuery, Digest, Domain, GroupId, Inspection, MethodName, MoveOrder, MoveScope,
    PublicKey, Purpose, Scope, ServiceName, Signature, SignedStatement, Statement, SubscriptionRequest, Timestamp,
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

/// The only method that an unsigned update may name. A service opts in by exporting it.
pub const HTTP_UPDATE_METHOD: &str = "__http_update";

/// A method of a service and its CBOR argument.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MethodCall {
    /// The callee.
    pub service: ServiceName,
    /// The method.
    pub method: MethodName,
    /// The CBOR argument.
    #[serde(deserialize_with = "crate::codec::deserialize_shared")]
    pub argument: Bytes,
}

/// What a request asks the group to do. Most actions [need a signature](Self::requires_signature).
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
    /// Asks a service for its events. The reply is a [`crate::Grant`].
    Subscribe(SubscriptionRequest),
    /// Runs a command of an owner or a controller at most once.
    Manage {
        /// The service.
        service: ServiceName,
        /// The command.
        command: Command,
    },
    /// Reads what the group knows about services and modules, as a certified read.
    Inspect(Inspection),
    /// Keeps an uploaded module although no service uses it, or ends that.
    PinModule {
        /// The digest of the module.
        module: Digest,
        /// A namespace that the sender owns. Each has its own pin.
        namespace: String,
        /// Whether the pin exists afterwards.
        is_pinned: bool,
    },
    /// Reads logs or unfinished invocations of services that the sender may manage.
    Diagnose(DiagnosticQuery),
    /// Ends a suspended invocation with a failure. The sender must be allowed to manage its service.
    Abort {
        /// The service.
        service: ServiceName,
        /// The ID of the invocation.
        invocation: u64,
    },
    /// Lets other groups move these names to this group, until none has done so for a day.
    PermitMove(MoveScope),
    /// Starts a move that its destination has permitted. The reply is a [`crate::MoveStatus`].
    StartMove(MoveOrder),
    /// Like [`Self::UploadModule`], which gives every namespace of the sender access to the module, but for one namespace.
    UploadNamespaceModule {
        /// A namespace that the sender owns.
        namespace: String,
        /// The module.
        wasm: Bytes,
    },
    /// Like [`Self::Subscribe`], for a subscriber that cannot compare the service ID of the grant with that of its start
    /// index. The grant reports whether that index [is ambiguous](crate::Grant::is_index_ambiguous).
    SubscribeWithoutServiceId(SubscriptionRequest),
    /// Leases the external calls of a service, or reports their results.
    Worker(Box<crate::WorkerRequest>),
    /// Starts or polls the removal of deleted bytes from the tables, for an operator. The reply is a [`crate::ScrubPhase`].
    Scrub {
        /// Whether it replaces the last scrub of the group.
        is_new: bool,
    },
    /// A [`Self::Scrub`] that omits the copies of services that other groups are moving here, and so does not depend on those
    /// groups. The reply is the phase and a list of them. Protocol version 4 lacks it.
    HostedScrub {
        /// Whether it replaces the last scrub of the group.
        is_new: bool,
    },
}

impl Action {
    /// Returns the method that an update, a query or a subscription runs.
    pub fn get_call(&self) -> Option<&MethodCall> {
        match self {
            Self::Update(call) | Self::Query(call) => Some(call),
            Self::Subscribe(subscription) | Self::SubscribeWithoutServiceId(subscription) => {
                Some(&subscription.authorization)
            }
            _ => None,
        }
    }

    /// Returns the name whose host must answer, if there is one.
    pub fn get_service(&self) -> Option<&ServiceName> {
        match self {
            Self::Update(_) | Self::Query(_) | Self::Subscribe(_) | Self::SubscribeWithoutServiceId(_) => {
                self.get_call().map(|call| &call.service)
            }
            Self::Deploy { service, .. }
            | Self::Delete(service)
            | Self::Manage { service, .. }
            | Self::Abort { service, .. }
            | Self::StartMove(MoveOrder { scope: MoveScope::Service(service), .. }) => Some(service),
            Self::Inspect(inspection) => inspection.get_service(),
            Self::Diagnose(query) => query.get_service(),
            Self::Worker(request) => Some(&request.service),
            Self::Lookup(_)
            | Self::UploadModule(_)
            | Self::UploadNamespaceModule { .. }
            | Self::PinModule { .. }
            | Self::Scrub { .. }
            | Self::HostedScrub { .. }
            | Self::PermitMove(_)
            | Self::StartMove(_) => None,
        }
    }

    /// Returns the query method that a query or a subscription runs.
    pub fn get_query(&self) -> Option<&MethodCall> {
        self.get_call().filter(|_| !matches!(self, Self::Update(_)))
    }

    /// Returns whether the action is anything but a query, a subscription or an update of [`HTTP_UPDATE_METHOD`].
    pub fn requires_signature(&self) -> bool {
        match self {
            Self::Update(call) => call.method.as_str() != HTTP_UPDATE_METHOD,
            _ => self.get_query().is_none(),
        }
    }

    /// Returns whether the action is answered in the block that orders it, and has no record of its outcome.
    pub fn is_read(&self) -> bool {
        matches!(self, Self::Query(_) | Self::Diagnose(_) | Self::Lookup(_) | Self::Inspect(_))
            || self.is_subscription()
    }

    /// Returns whether the action asks for the events of a service.
    pub fn is_subscription(&self) -> bool {
        matches!(self, Self::Subscribe(_) | Self::SubscribeWithoutServiceId(_))
    }

    /// Returns the digest of the action together with the `options` of its request.
    pub fn compute_digest(&self, options: Option<&RequestOptions>) -> Digest {
        match options {
            None => Digest::hash_value(Domain::Action, self),
            Some(options) => Digest::hash_value(Domain::Action, &(self, options)),
        }
    }
}

/// The signed content of a request with the action reduced to its digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestReference {
    /// The nonce of the request.
    pub nonce: Nonce,
    /// The expiry of the request.
    pub expiry: Timestamp,
    /// The result of [`Action::compute_digest`].
    pub action_digest: Digest,
}

impl RequestReference {
    /// Returns the ID of the request if `sender` sent it to `group` of `cluster`.
    pub fn compute_id(&self, cluster: ClusterId, group: GroupId, sender: Option<&PublicKey>) -> RequestId {
        self.visit_id_parts(cluster, group, sender, |parts| RequestId(Digest::hash_parts(Domain::Request, parts).0))
    }

    /// Passes the encoding of `(cluster, group, sender, self)`, which the ID hashes, to `visit` in parts. The serializer
    /// would write it byte by byte.
    #[inline]
    pub fn visit_id_parts<T>(
        &self,
        cluster: ClusterId,
        group: GroupId,
        sender: Option<&PublicKey>,
        visit: impl FnOnce(&[&[u8]]) -> T,
    ) -> T {
        let (mut group_buffer, mut expiry_buffer) = ([0; 4], [0; 10]);
        let group = postcard::to_slice(&(group, sender.is_some()), &mut group_buffer).expect("a u16 takes 3 bytes");
        let expiry = postcard::to_slice(&self.expiry, &mut expiry_buffer).expect("a u64 takes 10 bytes");
        visit(&[&cluster.0, group, sender.map_or(&[], |key| &key.0), &self.nonce.0, expiry, &self.action_digest.0])
    }
}

/// The signer of a request and its signature over the request ID.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Authentication {
    /// The key that signs the request: the sender, or the device of the delegation.
    pub signer: PublicKey,
    /// The signature over [`RequestId::build_statement`].
    pub signature: Signature,
    /// Further signed content.
    pub options: Option<Box<RequestOptions>>,
}

impl Authentication {
    /// Returns the authentication of a request without options.
    pub fn new(signer: PublicKey, signature: Signature) -> Self {
        Self { signer, signature, options: None }
    }
}

/// The parts of a signed request that most requests omit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestOptions {
    /// Makes the account of the delegation the sender.
    pub delegation: Option<Delegation>,
    /// Only an update may have one.
    pub idempotency_key: Option<IdempotencyKey>,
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
    /// `None` for a public query or an anonymous update.
    pub authentication: Option<Authentication>,
}

impl Request {
    /// Returns the account that sends the request, or `None` if it is unsigned.
    pub fn get_sender(&self) -> Option<&PublicKey> {
        let signer = &self.authentication.as_ref()?.signer;
        Some(self.get_delegation().map_or(signer, |delegation| &delegation.terms.account))
    }

    /// Returns the options, if the request has any.
    pub fn get_options(&self) -> Option<&RequestOptions> {
        self.authentication.as_ref()?.options.as_deref()
    }

    /// Returns the delegation, if a device has signed the request.
    pub fn get_delegation(&self) -> Option<&Delegation> {
        self.get_options()?.delegation.as_ref()
    }

    /// Returns the idempotency key, if the request has one.
    pub fn get_idempotency_key(&self) -> Option<&IdempotencyKey> {
        self.get_options()?.idempotency_key.as_ref()
    }

    /// Returns the number of [`Self::iter_signed_statements`].
    pub fn count_signatures(&self) -> u64 {
        u64::from(self.authentication.is_some()) + u64::from(self.get_delegation().is_some())
    }

    /// Returns the content that a lookup of this request supplies.
    pub fn compute_reference(&self) -> RequestReference {
        let action_digest = self.action.compute_digest(self.get_options());
        RequestReference { nonce: self.nonce, expiry: self.expiry, action_digest }
    }

    /// Returns the ID of this request in `group` of `cluster`.
    pub fn compute_id(&self, cluster: ClusterId, group: GroupId) -> RequestId {
        self.compute_reference().compute_id(cluster, group, self.get_sender())
    }

    /// Iterates over the signatures to verify for this request, whose ID is `id`: its own and that of its delegation.
    pub fn iter_signed_statements(
        &self,
        cluster: ClusterId,
        group: GroupId,
        id: &RequestId,
    ) -> impl Iterator<Item = SignedStatement> + use<> {
        let request = self.authentication.as_ref().map(|Authentication { signer, signature, .. }| SignedStatement {
            key: *signer,
            statement: id.build_statement(cluster, group),
            signature: *signature,
        });
        let delegation = self.get_delegation().map(|Delegation { terms, signature }| SignedStatement {
            key: terms.account,
            statement: terms.build_statement(cluster),
            signature: *signature,
        });
        request.into_iter().chain(delegation)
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
    /// The sender of an unsigned request.
    Anonymous,
    /// The holder of a key.
    User(PublicKey),
    /// A service.
    Service(ServiceName),
    /// A device that acts for a user. Services see the user as the caller, but it manages nothing.
    Device {
        /// The key of the user.
        account: PublicKey,
        /// The key that has signed the request.
        device: Box<PublicKey>,
    },
}
