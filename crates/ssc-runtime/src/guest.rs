//! The state of a running transaction, and the checked access to it that the imports share.

use std::ptr::NonNull;

use ssc_types::{Bytes, FailureReason};
use wasmtime::Caller;

use crate::memory::{Counter, GuestMemory};
use crate::{Handle, Host, HostError, RuntimeError, WaitMode, fuel};

/// Why an import ends the transaction.
#[derive(Debug, thiserror::Error)]
pub enum Interruption {
    #[error("out of fuel")]
    OutOfFuel,
    #[error("{1}")]
    Failed(FailureReason, String),
    #[error(transparent)]
    Local(#[from] RuntimeError),
}

impl From<HostError> for Interruption {
    fn from(error: HostError) -> Self {
        match error {
            HostError::Trap(reason, message) => Self::Failed(reason, message),
            HostError::State(error) => Self::Local(error.into()),
        }
    }
}

/// Returns the interruption for a guest that violates the ABI.
#[cold]
pub fn create_trap(message: impl Into<String>) -> Interruption {
    Interruption::Failed(FailureReason::Trapped, message.into())
}

/// Fails the transaction if `actual` exceeds `limit`.
#[inline]
pub fn check_limit(subject: &str, actual: usize, limit: usize) -> Result<(), Interruption> {
    if actual <= limit { Ok(()) } else { Err(describe_excess(subject, actual, limit)) }
}

#[cold]
fn describe_excess(subject: &str, actual: usize, limit: usize) -> Interruption {
    Interruption::Failed(FailureReason::LimitExceeded, format!("{subject} is {actual}, above the limit of {limit}"))
}

/// What the guest has asked for when its export returns. [`InstanceState`] has the reply or the handles.
#[derive(Clone, Copy)]
pub enum RequestedEnd {
    Reply { is_error: bool },
    Suspend { mode: WaitMode },
    TailCall { handle: crate::Handle },
}

/// The newest value that did not fit into the guest's buffer.
pub enum PendingResult {
    Argument,
    /// It is in [`InstanceState::pending_buffer`].
    Buffer,
    Value(Bytes),
}

/// The state that one transaction starts with afresh.
pub struct TransactionState {
    pub is_query: bool,
    pub requested_end: Option<RequestedEnd>,
    pub pending_result: Option<PendingResult>,
    /// Borrowed for the duration of the transaction, with the lifetime erased.
    pub host: NonNull<dyn Host>,
}

// SAFETY: `Instance::run` removes this value from the store before it returns, so it never changes threads.
unsafe impl Send for TransactionState {}

/// The parts of an instance that its imports use.
pub struct InstanceState {
    pub memory: GuestMemory,
    pub declared_max_pages: u32,
    pub can_resume: bool,
    pub reply: Bytes,
    pub handles: Vec<Handle>,
    /// Reused for results and continuations.
    pub buffer: Vec<u8>,
    pub pending_buffer: Vec<u8>,
}

/// The data of a store. Both parts are present while guest code runs.
#[derive(Default)]
pub struct StoreState {
    pub instance: Option<InstanceState>,
    pub transaction: Option<TransactionState>,
}

/// The remaining fuel.
pub struct Fuel(pub i64);

impl Fuel {
    pub fn charge_cost(&mut self, cost: u64) -> Result<(), Interruption> {
        self.0 -= cost as i64;
        if self.0 < 0 { Err(Interruption::OutOfFuel) } else { Ok(()) }
    }
}

/// A range of guest memory as an import receives it, not yet checked.
#[derive(Clone, Copy)]
pub struct Span {
    pub address: u32,
    pub length: u32,
}

impl Span {
    pub fn new(address: u32, length: u32) -> Self {
        Self { address, length }
    }

    pub fn read_from(self, memory: &GuestMemory) -> Result<&[u8], Interruption> {
        let start = self.address as usize;
        memory.get_bytes().get(start..start + self.length as usize).ok_or_else(|| self.create_bounds_trap())
    }

    /// Copies `value` to the start of the span and returns true, or returns false if it does not fit.
    pub fn write_to(self, memory: &mut GuestMemory, value: &[u8]) -> Result<bool, Interruption> {
        if value.len() > self.length as usize {
            return Ok(false);
        }
        let written = Self::new(self.address, value.len() as u32);
        memory.write_bytes(self.address as usize, value).map(|()| true).ok_or_else(|| written.create_bounds_trap())
    }

    #[cold]
    fn create_bounds_trap(self) -> Interruption {
        create_trap(format!("an import got {} bytes at address {}, outside the memory", self.length, self.address))
    }
}

/// What one call of an import works on.
pub struct Guest<'a> {
    pub fuel: Fuel,
    pub host: &'a mut dyn Host,
    pub instance: &'a mut InstanceState,
    pub is_query: bool,
    pub requested_end: &'a mut Option<RequestedEnd>,
    pub pending_result: &'a mut Option<PendingResult>,
}

impl Guest<'_> {
    /// Fails a query that calls the import `name`.
    pub fn require_update(&self, name: &str) -> Result<(), Interruption> {
        if self.is_query { Err(create_trap(format!("a query may not use {name}"))) } else { Ok(()) }
    }

    /// Returns the length of [`InstanceState::buffer`], and copies it to `destination` or keeps it for `copy_result`.
    pub fn return_buffer(&mut self, destination: Span) -> Result<i32, Interruption> {
        let InstanceState { memory, buffer, pending_buffer, .. } = self.instance;
        let length = buffer.len();
        self.fuel.charge_cost(fuel::compute_copy_cost(length))?;
        if !destination.write_to(memory, buffer)? {
            std::mem::swap(buffer, pending_buffer);
            *self.pending_result = Some(PendingResult::Buffer);
        }
        Ok(length as i32)
    }
}

/// Runs the body of an import: loads the fuel, charges for the call, and stores the fuel.
#[inline(always)]
pub fn run_import<R>(
    caller: &mut Caller<'_, StoreState>,
    body: impl FnOnce(&mut Guest) -> Result<R, Interruption>,
) -> wasmtime::Result<R> {
    let StoreState { instance: Some(instance), transaction: Some(transaction), .. } = caller.data_mut() else {
        unreachable!("guest code runs only within a transaction");
    };
    let TransactionState { is_query, requested_end, pending_result, host } = transaction;
    // SAFETY: `Instance::run` holds the exclusive borrow of the host while guest code runs, and imports do not nest.
    let host = unsafe { host.as_mut() };
    let fuel = Fuel(instance.memory.get_counter(Counter::Fuel));
    let mut guest = Guest { fuel, host, instance, is_query: *is_query, requested_end, pending_result };
    let result = guest.fuel.charge_cost(fuel::HOST_CALL).and_then(|()| body(&mut guest));
    guest.instance.memory.set_counter(Counter::Fuel, guest.fuel.0);
    Ok(result?)
}
