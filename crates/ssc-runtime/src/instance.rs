//! The one instance of a module, which runs a transaction and returns to its initial state.

use std::cell::Cell;
use std::mem::take;
use std::ptr::NonNull;
use std::sync::Arc;

use corosensei::stack::DefaultStack;
use ssc_types::{Bytes, FailureReason};
use wasmtime::{InstancePre, Store, Trap};

use crate::continuation::{encode_continuation, restore_continuation};
use crate::dispatcher::Dispatcher;
use crate::guest::{
    Fuel, InstanceState, Interruption, RequestedEnd, StoreState, TransactionState, check_limit, create_trap,
};
use crate::memory::{Counter, GuestMemory, MemoryImage};
use crate::validate::{EntryPoint, ParsedModule};
use crate::{
    End, Host, MAX_CONTINUATION_BYTES, MAX_MEMORY_BYTES, MAX_STACK_BYTES, PAGE_BYTES, RuntimeError, Transaction, fuel,
    rewrite,
};

/// The native stack that guest code may use. It is address space only: a page is resident once a guest reaches it.
///
/// The injected counter must stop a recursion before this limit does. A frame of Winch has only the locals, the operands and
/// the parameters and results of one call. The counter has 8 bytes for each, and the factor leaves 1 KiB.
pub const GUEST_STACK_BYTES: usize = 128 * MAX_STACK_BYTES;
/// The native stack for the imports and the host, below the deepest guest frame.
const HOST_STACK_BYTES: usize = 8 << 20;
/// The capacity of [`InstanceState::buffer`] that is kept between transactions.
const RETAINED_BUFFER_BYTES: usize = 64 << 10;
/// Larger fuel limits are reduced to this, so that the signed counter cannot overflow.
const MAX_FUEL: u64 = 1 << 62;

thread_local! {
    /// Guests run on this stack, so that the stack size of the calling thread does not matter.
    static NATIVE_STACK: Cell<Option<Box<DefaultStack>>> = const { Cell::new(None) };
}

/// What all instances of a module share.
pub struct InstanceTemplate {
    image: Arc<MemoryImage>,
    /// The bits of each mutable global.
    initial_globals: Vec<u64>,
    shadow_stack_bytes: usize,
    declared_max_pages: u32,
    can_resume: bool,
}

impl InstanceTemplate {
    pub fn new(module: &ParsedModule) -> Self {
        Self {
            image: Arc::new(MemoryImage::new(module.initial_pages as usize * PAGE_BYTES, &module.data)),
            initial_globals: module
                .globals
                .iter()
                .filter(|global| global.is_mutable)
                .map(|global| global.initial_bits)
                .collect(),
            shadow_stack_bytes: module.get_shadow_stack_bytes(),
            declared_max_pages: module.declared_max_pages,
            can_resume: module.entry_points.iter().any(|(entry_point, _)| *entry_point == EntryPoint::Resume),
        }
    }

    pub fn get_initial_bytes(&self) -> usize {
        self.image.size_bytes
    }

    /// Returns the size of the memory image.
    pub fn measure_bytes(&self) -> usize {
        self.image.content.len()
    }
}

/// The input of [`Instance::run`].
pub struct Invocation<'a> {
    pub function_index: u32,
    pub is_query: bool,
    pub continuation: Option<&'a [u8]>,
    pub fuel_limit: u64,
}

pub struct Instance {
    store: Store<StoreState>,
    dispatcher: Dispatcher,
    initial_globals: Vec<u64>,
    /// For each mutable global, its bits XOR its initial bits.
    global_differences: Vec<u64>,
    shadow_stack_bytes: usize,
}

impl Instance {
    pub fn new(code: &InstancePre<StoreState>, template: &InstanceTemplate) -> Result<Self, RuntimeError> {
        let mut store = Store::new(code.module().engine(), StoreState::default());
        let instance = code.instantiate(&mut store)?;
        let memories = [rewrite::MEMORY_EXPORT, rewrite::CONTROL_EXPORT]
            .map(|name| instance.get_memory(&mut store, name).expect("the rewrite exports the memory"));
        memories[0].grow(&mut store, ((MAX_MEMORY_BYTES - template.image.size_bytes) / PAGE_BYTES) as u64)?;
        let [base, control] = memories.map(|memory| NonNull::new(memory.data_ptr(&store)).expect("a memory is mapped"));
        let dispatcher = Dispatcher::new(&mut store, instance)?;
        // SAFETY: Both memories are new, have their maximum size, and live as long as the store that owns the result.
        // Guest code does not run while the state of the store is borrowed.
        let memory = unsafe { GuestMemory::new(base, control, Arc::clone(&template.image)) }?;
        store.data_mut().instance = Some(InstanceState {
            memory,
            declared_max_pages: template.declared_max_pages,
            can_resume: template.can_resume,
            reply: Bytes::new(),
            handles: Vec::new(),
            buffer: Vec::new(),
            pending_buffer: Vec::new(),
        });
        let (initial_globals, shadow_stack_bytes) = (template.initial_globals.clone(), template.shadow_stack_bytes);
        let global_differences = vec![0; initial_globals.len()];
        Ok(Self { store, dispatcher, initial_globals, global_differences, shadow_stack_bytes })
    }

    /// Runs one transaction and resets the instance. After an error or a panic, the instance must be dropped.
    #[inline(always)]
    pub fn run(&mut self, invocation: &Invocation, host: &mut dyn Host) -> Result<Transaction, RuntimeError> {
        let fuel_limit = invocation.fuel_limit.min(MAX_FUEL);
        let mut fuel = Fuel(fuel_limit as i64);
        let requested_end = self.execute_entry(invocation, &mut fuel, host);
        if requested_end.is_err() {
            self.get_state().memory.mark_last_line();
            fuel.0 -= fuel::TRAP as i64;
        }
        let line_count = self.get_state().memory.collect_dirty_ranges();
        let line_charge = fuel.charge_cost(line_count as u64 * fuel::DIRTY_LINE);
        let end = match requested_end.and_then(|end| line_charge.and_then(|()| self.build_end(end, &mut fuel))) {
            Ok(end) => end,
            Err(Interruption::Failed(reason, message)) => End::Failed { reason, message },
            Err(Interruption::OutOfFuel) => End::Failed {
                reason: FailureReason::OutOfFuel,
                message: format!("the transaction exceeded its fuel limit of {fuel_limit}"),
            },
            Err(Interruption::Local(error)) => return Err(error),
        };
        self.reset_state()?;
        Ok(Transaction { fuel_used: fuel_limit - fuel.0.max(0) as u64, end })
    }

    pub fn measure_bytes(&self) -> usize {
        self.store.data().instance.as_ref().map_or(0, |state| state.memory.measure_bytes())
    }

    fn get_state(&mut self) -> &mut InstanceState {
        self.store.data_mut().instance.as_mut().expect("the instance is initialized")
    }

    fn execute_entry(
        &mut self,
        invocation: &Invocation,
        fuel: &mut Fuel,
        host: &mut dyn Host,
    ) -> Result<RequestedEnd, Interruption> {
        self.write_globals(|initial_bits, _| initial_bits);
        let item_count = self.get_state().memory.get_bytes().len() / PAGE_BYTES + self.initial_globals.len();
        fuel.charge_cost(fuel::TRANSACTION + item_count as u64 * fuel::RESET_ITEM)?;
        if let Some(continuation) = invocation.continuation {
            fuel.charge_cost(fuel::compute_copy_cost(continuation.len()))?;
            let grown_pages = self.restore_state(continuation)?;
            if grown_pages > 0 {
                fuel.charge_cost(fuel::GROW + grown_pages as u64 * fuel::GROWN_PAGE)?;
            }
        }
        let mut stack = NATIVE_STACK.take().map_or_else(create_native_stack, Ok)?;
        let memory = &mut self.get_state().memory;
        memory.set_counter(Counter::Fuel, fuel.0);
        memory.set_counter(Counter::Stack, MAX_STACK_BYTES as i64);

        // SAFETY: Only the lifetime changes. Imports use the pointer during the call below, and never afterwards.
        let host = unsafe { std::mem::transmute::<NonNull<dyn Host + '_>, NonNull<dyn Host>>(NonNull::from(host)) };
        let is_query = invocation.is_query;
        self.store.data_mut().transaction =
            Some(TransactionState { is_query, requested_end: None, pending_result: None, host });
        let result = corosensei::on_stack(&mut *stack, || {
            self.dispatcher.call_function(&mut self.store, invocation.function_index)
        });
        NATIVE_STACK.set(Some(stack));
        let transaction = &mut self.store.data_mut().transaction;
        let requested_end = transaction.as_ref().and_then(|state| state.requested_end);
        *transaction = None;

        fuel.0 = self.get_state().memory.get_counter(Counter::Fuel);
        match result {
            Ok(()) => requested_end.ok_or_else(|| create_trap("the export returned without calling reply or suspend")),
            Err(error) => Err(self.classify_error(error, fuel)),
        }
    }

    /// Maps an error of the engine to the cause. Traps that engines distinguish differently share a message.
    #[cold]
    fn classify_error(&mut self, error: wasmtime::Error, fuel: &Fuel) -> Interruption {
        let error = match error.downcast::<Interruption>() {
            Ok(interruption) => return interruption,
            Err(error) => error,
        };
        create_trap(match error.downcast_ref::<Trap>() {
            // A check of a counter traps as a load does.
            Some(Trap::MemoryOutOfBounds | Trap::UnreachableCodeReached) if fuel.0 < 0 => {
                return Interruption::OutOfFuel;
            }
            Some(Trap::MemoryOutOfBounds) if self.get_state().memory.get_counter(Counter::Stack) < 0 => {
                let message = format!("the call stack exceeded its limit of {MAX_STACK_BYTES} bytes");
                return Interruption::Failed(FailureReason::LimitExceeded, message);
            }
            Some(Trap::UnreachableCodeReached) => "the guest executed unreachable",
            Some(Trap::MemoryOutOfBounds) if self.has_shadow_stack_overflowed() => {
                let message = format!("the stack in linear memory exceeded its {} bytes", self.shadow_stack_bytes);
                return Interruption::Failed(FailureReason::LimitExceeded, message);
            }
            Some(Trap::MemoryOutOfBounds) => "out-of-bounds memory access",
            Some(Trap::TableOutOfBounds | Trap::IndirectCallToNull | Trap::BadSignature) => "invalid indirect call",
            Some(Trap::IntegerDivisionByZero | Trap::IntegerOverflow | Trap::BadConversionToInteger) => {
                "invalid integer division or conversion"
            }
            _ => return Interruption::Local(error.into()),
        })
    }

    /// Returns whether the stack pointer of a module with the stack-first layout has passed address 0.
    fn has_shadow_stack_overflowed(&mut self) -> bool {
        self.shadow_stack_bytes > 0 && (u64::from_le_bytes(self.get_state().memory.get_globals()[0]) as i32) < 0
    }

    fn build_end(&mut self, requested_end: RequestedEnd, fuel: &mut Fuel) -> Result<End, Interruption> {
        let (handles, mode) = match requested_end {
            RequestedEnd::Reply { is_error } => {
                return Ok(End::Replied { value: take(&mut self.get_state().reply), is_error });
            }
            RequestedEnd::TailCall { handle } => {
                return Ok(End::TailCall { prefix: take(&mut self.get_state().reply), handle });
            }
            RequestedEnd::Suspend { mode } => (take(&mut self.get_state().handles), mode),
        };
        self.read_globals();
        let state = self.store.data_mut().instance.as_mut().expect("the instance is initialized");
        state.buffer.clear();
        let differences = self.global_differences.iter().copied();
        encode_continuation(&state.memory, self.shadow_stack_bytes, differences, &mut state.buffer);
        check_limit("the continuation size in bytes", state.buffer.len(), MAX_CONTINUATION_BYTES)?;
        fuel.charge_cost(fuel::compute_store_cost(state.buffer.len()))?;
        Ok(End::Suspended { continuation: Bytes::copy_from_slice(&state.buffer), handles, mode })
    }

    /// Applies `continuation`, and returns by how many pages its memory exceeds the initial size.
    fn restore_state(&mut self, continuation: &[u8]) -> Result<usize, RuntimeError> {
        let state = self.store.data_mut().instance.as_mut().expect("the instance is initialized");
        restore_continuation(continuation, &mut state.memory, &mut self.global_differences)?;
        let grown_bytes = state.memory.get_bytes().len() - state.memory.get_image().size_bytes;
        self.write_globals(|initial_bits, difference| initial_bits ^ difference);
        Ok(grown_bytes / PAGE_BYTES)
    }

    fn reset_state(&mut self) -> Result<(), RuntimeError> {
        let state = self.get_state();
        state.memory.reset_to_image()?;
        for buffer in [&mut state.buffer, &mut state.pending_buffer] {
            buffer.clear();
            buffer.shrink_to(RETAINED_BUFFER_BYTES);
        }
        Ok(())
    }

    fn read_globals(&mut self) {
        let globals =
            self.store.data_mut().instance.as_mut().expect("the instance is initialized").memory.get_globals();
        for ((difference, initial_bits), global) in
            self.global_differences.iter_mut().zip(&self.initial_globals).zip(globals)
        {
            *difference = u64::from_le_bytes(*global) ^ initial_bits;
        }
    }

    /// Sets each mutable global to `compute_bits(initial_bits, difference)`.
    fn write_globals(&mut self, compute_bits: impl Fn(u64, u64) -> u64) {
        let globals =
            self.store.data_mut().instance.as_mut().expect("the instance is initialized").memory.get_globals();
        for ((difference, initial_bits), global) in
            self.global_differences.iter().zip(&self.initial_globals).zip(globals)
        {
            *global = compute_bits(*initial_bits, *difference).to_le_bytes();
        }
    }
}

#[cold]
fn create_native_stack() -> Result<Box<DefaultStack>, RuntimeError> {
    DefaultStack::new(GUEST_STACK_BYTES + HOST_STACK_BYTES)
        .map(Box::new)
        .map_err(|error| RuntimeError::Engine(format!("cannot map the stack for guests: {error}")))
}
