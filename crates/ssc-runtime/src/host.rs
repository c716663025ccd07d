//! What a transaction needs from its environment.

use ssc_types::{
    Bytes, CallOutcome, Caller, Direction, EndpointName, FailureReason, MethodName, Refusal, ScanVisitor, ServiceName,
    StateError, Timestamp,
};

/// Identifies an open call, sleep or wait for credit within one invocation. It must be less than 2^31.
pub type Handle = u32;

/// Why a [`Host`] method ends the transaction.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HostError {
    /// The guest is at fault. The transaction ends as [`End::Failed`](crate::End::Failed) with these values.
    #[error("{1}")]
    Trap(FailureReason, String),
    /// A local failure, which becomes [`RuntimeError::State`](crate::RuntimeError::State).
    #[error(transparent)]
    State(#[from] StateError),
}

/// A call that a guest asks for. The argument has at most [`ssc_types::MAX_PAYLOAD_BYTES`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutgoingCall<'a> {
    /// The callee.
    pub service: ServiceName,
    /// The method of the callee.
    pub method: MethodName,
    /// The CBOR argument.
    pub argument: &'a [u8],
    /// Whether the response is discarded. The guest then gets 0 instead of the handle.
    pub is_one_way: bool,
    /// The block time after which the callee's group must not start the call.
    pub start_deadline: Option<Timestamp>,
}

/// The result of a handle that is ready.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HandleResult {
    /// The response to a call.
    Outcome(CallOutcome),
    /// A wait for credit timed out.
    Refused(Refusal),
    /// A sleep is over, or credit is available.
    Ready,
}

/// The value of a storage entry. Neither variant needs a copy before the one into the guest's memory.
#[derive(Clone, Debug)]
pub enum StorageValue<'a> {
    /// A value in a buffer of the host.
    Borrowed(&'a [u8]),
    /// A value with its own reference count.
    Shared(Bytes),
}

impl StorageValue<'_> {
    /// Returns the value as `Bytes`, for which a borrowed one is copied.
    pub fn into_bytes(self) -> Bytes {
        match self {
            Self::Borrowed(value) => Bytes::copy_from_slice(value),
            Self::Shared(value) => value,
        }
    }
}

impl std::ops::Deref for StorageValue<'_> {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Self::Borrowed(value) => value,
            Self::Shared(value) => value,
        }
    }
}

/// The environment of one transaction. Every method must be deterministic.
///
/// Before it calls a method, the runtime charges fuel, validates names and sizes, and fails a query that writes,
/// calls or waits. Handles, buffered writes, quotas and credits belong to the implementation.
pub trait Host {
    /// Returns the CBOR argument. After a suspension it may be empty.
    fn get_argument(&self) -> &[u8];

    /// Returns who started the invocation.
    fn get_caller(&self) -> &Caller;

    /// Returns the method of the request that `ssc_authorize` decides about, or `None` in any other transaction.
    fn get_requested_method(&self) -> Option<&MethodName> {
        None
    }

    /// Returns the name of the running service.
    fn get_service_name(&self) -> &ServiceName;

    /// Returns the timer time, which never decreases.
    fn get_time(&self) -> Timestamp;

    /// Returns the block time, which is lower after a correction of the clocks.
    fn get_block_time(&self) -> Timestamp {
        self.get_time()
    }

    /// Returns the value of `key` in the storage of the service, including the writes of this transaction.
    fn get_value(&mut self, key: &[u8]) -> Result<Option<StorageValue<'_>>, HostError>;

    /// Sets the value of `key`.
    ///
    /// Returns the size of the old value if the host had to read it, and otherwise 0. It must be deterministic.
    fn put_value(&mut self, key: &[u8], value: &[u8]) -> Result<usize, HostError>;

    /// Removes the value of `key`, if it has one. Returns the same size as [`Self::put_value`].
    fn delete_value(&mut self, key: &[u8]) -> Result<usize, HostError>;

    /// Visits the entries with `start <= key < end`, with the keys that the guest used, until `visit` breaks.
    /// If `end` is given, it is greater than `start`.
    fn scan_values(
        &mut self,
        start: &[u8],
        end: Option<&[u8]>,
        direction: Direction,
        visit: &mut ScanVisitor,
    ) -> Result<(), HostError>;

    /// Removes the entries with `start <= key < end`. If `end` is given, it is greater than `start`.
    ///
    /// Returns the number and the size of those that it has read, which are bounded.
    fn delete_range(&mut self, _start: &[u8], _end: Option<&[u8]>) -> Result<(usize, usize), HostError> {
        Err(HostError::Trap(ssc_types::FailureReason::Trapped, "this host has no range deletions".into()))
    }

    /// Removes the retained events before `end_index` if the transaction commits.
    fn purge_events(&mut self, _end_index: u64) -> Result<(), HostError> {
        Err(HostError::Trap(ssc_types::FailureReason::Trapped, "this host retains no events".into()))
    }

    /// Accepts or refuses a call, which is sent if the transaction commits.
    fn start_call(&mut self, call: OutgoingCall<'_>) -> Result<Result<Handle, Refusal>, HostError>;

    /// Returns how many discarded responses to the service were rejections or failures.
    fn get_one_way_failure_count(&self) -> u64;

    /// Returns the number of calls to `service` that would be accepted now.
    fn get_credit(&mut self, service: &ServiceName) -> Result<u32, HostError>;

    /// Starts a wait until a call to `service` with `argument_bytes` would be accepted.
    fn wait_for_credit(
        &mut self,
        service: ServiceName,
        argument_bytes: u32,
        timeout_ms: u64,
    ) -> Result<Result<Handle, Refusal>, HostError>;

    /// Starts a wait of `duration_ms` in block time.
    fn start_sleep(&mut self, duration_ms: u64) -> Result<Result<Handle, Refusal>, HostError>;

    /// Schedules a call of the service to its own `method` after `delay_ms` in block time.
    ///
    /// If it is accepted and `name` is not empty, it replaces the pending timer with that name.
    fn set_timer(
        &mut self,
        name: &[u8],
        method: MethodName,
        argument: &[u8],
        delay_ms: u64,
    ) -> Result<Result<(), Refusal>, HostError>;

    /// As [`Self::set_timer`], for a named timer that recurs or has retries. It traps if `schedule` is invalid.
    fn set_scheduled_timer(
        &mut self,
        _name: &[u8],
        _method: MethodName,
        _argument: &[u8],
        _schedule: &[u8],
        _delay_ms: u64,
    ) -> Result<Result<(), Refusal>, HostError> {
        Err(HostError::Trap(ssc_types::FailureReason::Trapped, "this host has no scheduled timers".into()))
    }

    /// Cancels the timer `name` if the transaction commits. Returns whether it was pending.
    fn cancel_timer(&mut self, name: &[u8]) -> Result<bool, HostError>;

    /// Starts a wait that ends at the next signal `name` or after `timeout_ms`. If `is_pending`, it is ready at once.
    fn wait_for_signal(&mut self, _name: &[u8], _is_pending: bool, _timeout_ms: u64) -> Result<Handle, Refusal> {
        Err(Refusal::LimitExceeded)
    }

    /// Ends all waits of the service for the signal `name` if the transaction commits.
    fn wake_signal_waiters(&mut self, _name: &[u8]) {}

    /// Accepts or refuses an external call, which workers can lease if the transaction suspends.
    fn call_external(&mut self, _endpoint: EndpointName, _request: &[u8], _timeout_ms: u64) -> Result<Handle, Refusal> {
        Err(Refusal::LimitExceeded)
    }

    /// Starts a draw of random bytes, which never times out.
    fn draw_random_bytes(&mut self) -> Result<Handle, Refusal> {
        Err(Refusal::LimitExceeded)
    }

    /// Is called for each refusal that an import returns. `subject` describes the call, timer or wait.
    fn observe_refusal(&mut self, _subject: std::fmt::Arguments, _refusal: Refusal) {}

    /// Is called when the guest reports that it has dropped a refused call without reading the refusal.
    fn observe_discarded_refusal(&mut self) {}

    /// Emits an event of at most [`ssc_types::MAX_EVENT_BYTES`] if the transaction commits, and returns its index.
    fn emit_event(&mut self, value: &[u8]) -> u64;

    /// Returns whether the service has ever admitted a subscriber.
    fn has_been_subscribed(&self) -> bool;

    /// Ends the subscriptions to the service if the transaction commits.
    fn revoke_subscriptions(&mut self);

    /// Returns the result of `handle` and releases the handle, or returns `None` if it is not ready.
    fn take_result(&mut self, handle: Handle) -> Result<Option<HandleResult>, HostError>;

    /// Releases `handle`. Its call still runs, and the response is discarded.
    fn drop_handle(&mut self, handle: Handle) -> Result<(), HostError>;

    /// Records a log line of at most [`MAX_MESSAGE_BYTES`](crate::MAX_MESSAGE_BYTES).
    fn write_log(&mut self, message: &str);
}
