//! The input and the output of one run of a guest.

use ssc_types::{Bytes, FailureReason};

use crate::Handle;

/// Whether a method may change state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MethodKind {
    /// It may write, call and wait.
    Update,
    /// It only reads.
    Query,
}

/// A method of the module whose [`find_method`](crate::Module::find_method) returned it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Method {
    /// Whether the method may change state.
    pub kind: MethodKind,
    /// The index of the method among the entry points of the module.
    pub index: u32,
}

/// Where a transaction starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entry<'a> {
    /// The start of a method.
    Method(Method),
    /// `ssc_authorize`, which runs as a query. If the module does not export it, the transaction replies with CBOR `null`.
    Authorize,
    /// `ssc_init`. If the module does not export it, the transaction replies with CBOR `null`.
    Init,
    /// `ssc_post_upgrade`. If the module does not export it, the transaction replies with CBOR `null`.
    PostUpgrade,
    /// The continuation of an earlier transaction of the same module.
    Resume(&'a [u8]),
}

/// When a suspended invocation resumes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitMode {
    /// When all of its handles are ready.
    All,
    /// When any of its handles is ready.
    Any,
}

/// How a transaction ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum End {
    /// The invocation is finished.
    Replied {
        /// The CBOR reply.
        value: Bytes,
        /// Whether the reply is the application's error.
        is_error: bool,
    },
    /// The invocation waits.
    Suspended {
        /// The input of [`Entry::Resume`].
        continuation: Bytes,
        /// The handles as the guest listed them: not empty, but possibly repeated or unknown to the host.
        handles: Vec<Handle>,
        /// When to resume.
        mode: WaitMode,
    },
    /// The guest is finished, and the host replies once it has the outcome of a call.
    TailCall {
        /// The CBOR reply without its last item, which is that outcome.
        prefix: Bytes,
        /// The handle of the call, which may be unknown to the host.
        handle: Handle,
    },
    /// The guest trapped or exceeded a limit. The host must discard the effects of the transaction.
    Failed {
        /// The cause.
        reason: FailureReason,
        /// A deterministic description of the cause.
        message: String,
    },
}

/// The result of running a guest up to its reply, suspension or failure. It is the same on every replica.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transaction {
    /// The fuel used, which is at most the limit.
    pub fuel_used: u64,
    /// How the transaction ended.
    pub end: End,
}
