//! Units of runnable work, and where their outcomes go.

use serde::{Deserialize, Serialize};
use ssc_runtime::Handle;
use ssc_types::{
    Bytes, Caller, Digest, GroupId, IdempotencyKey, MethodName, Nonce, RequestId, ServiceName, Timestamp,
    prefetch_value,
};

use crate::resources::cost::TASK_OVERHEAD_BYTES;
use crate::scheduler::waits::TimerKey;

/// Identifies an invocation within its group. Neither ID is ever reused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct InvocationKey {
    pub service_id: u64,
    pub invocation_id: u64,
}

/// Identifies an open call in the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "EncodedCallOrigin", into = "EncodedCallOrigin")]
pub struct CallOrigin {
    pub group: GroupId,
    pub invocation: InvocationKey,
    pub handle: Handle,
    /// Whether the response has only the start of an error, and no other reply value.
    pub is_one_way: bool,
    /// The generation of the stream that delivered the call. It is 0 before the induction, and within a group.
    pub generation: ssc_types::StreamGeneration,
}

/// The service ID of a relay whose group has chosen its invocation ID. Its handle counts the hops of the call.
pub const RELAY_SERVICE_ID: u64 = 0;

impl CallOrigin {
    /// Returns whether a move has diverted the call from the group whose window it takes.
    #[inline]
    pub fn is_relay(&self) -> bool {
        self.invocation.service_id == RELAY_SERVICE_ID
    }
}

/// The last field is twice the generation, plus 1 for a one-way call.
type EncodedCallOrigin = (GroupId, InvocationKey, Handle, u64);

impl From<CallOrigin> for EncodedCallOrigin {
    fn from(origin: CallOrigin) -> Self {
        (origin.group, origin.invocation, origin.handle, origin.generation << 1 | u64::from(origin.is_one_way))
    }
}

impl From<EncodedCallOrigin> for CallOrigin {
    fn from((group, invocation, handle, bits): EncodedCallOrigin) -> Self {
        Self { group, invocation, handle, is_one_way: bits & 1 == 1, generation: bits >> 1 }
    }
}

/// What recording and certifying the outcome of a request needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestOrigin {
    pub id: RequestId,
    pub nonce: Nonce,
    pub expiry: Timestamp,
    /// Whether the request is the first with its idempotency key.
    pub holds_idempotency_key: bool,
}

/// Where the outcome of an invocation goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    Request(RequestOrigin),
    Call(CallOrigin),
    /// A timer's outcome is only reported, if it is an error.
    Timer,
}

impl Origin {
    /// Returns whether a client or a service can receive the value of a reply.
    pub fn receives_reply(&self) -> bool {
        !matches!(self, Self::Timer | Self::Call(CallOrigin { is_one_way: true, .. }))
    }
}

/// An accepted call that has not started.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueuedCall {
    pub origin: CallOrigin,
    pub caller: ServiceName,
    /// The number of calls in the chain that ends with this one, and its [`Lineage`](crate::state::lineage::Lineage).
    pub depth: u32,
    pub payload: CallPayload,
}

impl QueuedCall {
    pub fn is_creation(&self) -> bool {
        self.payload.method.as_str() == "__create"
    }
}

/// The part of a call that a fan-out repeats.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallPayload {
    pub method: MethodName,
    pub argument: Bytes,
    pub start_deadline: Option<Timestamp>,
}

/// What an accepted request does to its service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    Update(MethodName),
    Deploy(Digest),
    Delete,
    /// The argument is the encoded command.
    Manage,
    KeyedUpdate(MethodName, Box<IdempotencyKey>),
    /// The update of a device, with its idempotency key and the expiry of its delegation.
    DelegatedUpdate(MethodName, Box<(Option<IdempotencyKey>, Timestamp)>),
}

impl Operation {
    /// Returns the method of an update.
    pub fn get_method(&self) -> Option<&MethodName> {
        match self {
            Self::Update(method) | Self::KeyedUpdate(method, _) | Self::DelegatedUpdate(method, _) => Some(method),
            Self::Deploy(_) | Self::Delete | Self::Manage => None,
        }
    }
}

/// An accepted request that has not started.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueuedRequest {
    pub origin: RequestOrigin,
    pub caller: Caller,
    pub accepted_time: Timestamp,
    pub operation: Operation,
    pub argument: Bytes,
}

/// Work for one service that needs at most one transaction. It is moved about ten times, so its large variants are boxed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Task {
    Resume(InvocationKey),
    Request(Box<QueuedRequest>),
    /// The ID of the service, and the key of its timer, which may have been cancelled since.
    Timer(u64, TimerKey),
    Call(Box<QueuedCall>),
}

/// Identifies one FIFO among those of a service. The discriminants order the lanes, and the declaration order gives the stored tags.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[repr(u8)]
pub enum LaneId {
    #[default]
    Resumes = 0,
    Calls(GroupId) = 7,
    Timers = 8,
    Requests = 9,
    /// [`Self::SealedGroupCalls`] as protocol version 2 stored it, without the group.
    SealedCalls(u32) = 10,
    /// Calls that precede those of a higher rank and all in [`Self::Calls`], because their path has changed or an upgrade has held
    /// them. The group is that of the first call.
    SealedGroupCalls(u32, GroupId) = 11,
    /// The commands of the pending upgrade. It runs once per block.
    Upgrade = 1,
    /// The tasks that wait for the pending upgrade.
    HeldCalls = 2,
    HeldTimers = 3,
    HeldRequests = 4,
    /// The tasks that have waited for an upgrade.
    ReleasedTimers = 5,
    ReleasedRequests = 6,
}

impl LaneId {
    pub fn is_sealed(self) -> bool {
        matches!(self, Self::SealedCalls(_) | Self::SealedGroupCalls(..))
    }
}

impl Task {
    /// Starts to load the request or the call into the CPU cache.
    #[inline]
    pub fn prefetch_content(&self) {
        match self {
            Self::Request(request) => prefetch_value::<QueuedRequest>(request),
            Self::Call(call) => prefetch_value::<QueuedCall>(call),
            Self::Resume(_) | Self::Timer(..) => {}
        }
    }

    pub fn get_argument(&self) -> &[u8] {
        match self {
            Self::Request(request) => &request.argument,
            Self::Call(call) => &call.payload.argument,
            Self::Resume(_) | Self::Timer(..) => &[],
        }
    }

    pub fn get_start_deadline(&self) -> Option<Timestamp> {
        if let Self::Call(call) = self { call.payload.start_deadline } else { None }
    }

    pub fn get_lane_id(&self) -> LaneId {
        match self {
            Self::Resume(_) => LaneId::Resumes,
            Self::Request(_) => LaneId::Requests,
            Self::Timer(..) => LaneId::Timers,
            Self::Call(call) => LaneId::Calls(call.origin.group),
        }
    }
}

/// Returns what a call, request or timer with an argument of `argument_bytes` counts against its limit.
pub fn compute_task_bytes(argument_bytes: usize) -> u32 {
    u32::try_from(argument_bytes + TASK_OVERHEAD_BYTES).unwrap_or(u32::MAX)
}
