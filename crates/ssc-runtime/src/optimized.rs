//! The instance of optimized code, which runs on the memories of a baseline instance.
//!
//! A store has one compiler, so there are two. All state of a guest is in its two memories, which both stores map, and
//! the host's state moves to the store whose code runs. Baseline code never calls optimized code.

use std::cell::RefCell;
use std::mem;
use std::sync::Arc;

use wasmtime::{Caller, InstancePre, LinearMemory, MemoryCreator, MemoryType, Store};

use crate::dispatcher::Dispatcher;
use crate::guest::StoreState;
use crate::memory::Counter;

/// The time that a call from optimized code to baseline code loses, as the fuel whose baseline code loses as much.
const BRIDGE_FUEL: u64 = 1000;

thread_local! {
    /// The memories that the running instantiation takes, the next one last.
    static LENT_MEMORIES: RefCell<Vec<LentMemory>> = const { RefCell::new(Vec::new()) };
}

/// The baseline instance. The store of the optimized instance owns it, so the lent memories outlive all their uses.
pub struct Baseline {
    pub store: Store<StoreState>,
    pub dispatcher: Dispatcher,
    /// The function index at each table index.
    pub table: Arc<[u32]>,
    /// The fuel that its code has used since this field was last reset.
    pub used_fuel: u64,
}

/// A memory of the baseline instance at its maximum size.
pub struct LentMemory {
    pub address: usize,
    pub size_bytes: usize,
}

// SAFETY: The memory belongs to an engine with the same reservation and guard sizes, and it never moves.
unsafe impl LinearMemory for LentMemory {
    fn byte_size(&self) -> usize {
        self.size_bytes
    }

    fn byte_capacity(&self) -> usize {
        self.size_bytes
    }

    fn grow_to(&mut self, size_bytes: usize) -> wasmtime::Result<()> {
        wasmtime::bail!("a lent memory cannot grow to {size_bytes} bytes")
    }

    fn as_ptr(&self) -> *mut u8 {
        std::ptr::with_exposed_provenance_mut(self.address)
    }
}

pub struct MemoryLender;

// SAFETY: See `LentMemory`.
unsafe impl MemoryCreator for MemoryLender {
    fn new_memory(
        &self,
        _: MemoryType,
        _: usize,
        max_bytes: Option<usize>,
        _: Option<usize>,
        _: usize,
    ) -> Result<Box<dyn LinearMemory>, String> {
        match LENT_MEMORIES.with_borrow_mut(Vec::pop) {
            Some(memory) if max_bytes == Some(memory.size_bytes) => Ok(Box::new(memory)),
            _ => Err(format!("no memory of {max_bytes:?} bytes is lent")),
        }
    }
}

/// Instantiates `compiled` on `memories`, which must be those of `baseline`.
pub fn instantiate_optimized(
    compiled: &InstancePre<StoreState>,
    baseline: Baseline,
    memories: [LentMemory; 2],
) -> wasmtime::Result<(Store<StoreState>, wasmtime::Instance)> {
    let state = StoreState { baseline: Some(Box::new(baseline)), ..StoreState::default() };
    let mut store = Store::new(compiled.module().engine(), state);
    LENT_MEMORIES.set(memories.into_iter().rev().collect());
    let instance = compiled.instantiate(&mut store)?;
    Ok((store, instance))
}

/// The import by which a stub runs the baseline code of `callee`; see [`crate::memory::CALLEE_OFFSET`].
pub fn run_baseline(mut caller: Caller<'_, StoreState>, callee: i32) -> wasmtime::Result<()> {
    let state = caller.data_mut();
    let get_fuel =
        |state: &StoreState| state.instance.as_ref().map_or(0, |state| state.memory.get_counter(Counter::Fuel));
    let (mut baseline, start_fuel) = (state.baseline.take().expect("only optimized code has stubs"), get_fuel(state));
    mem::swap(state, baseline.store.data_mut());
    let function_index = u32::try_from(callee).unwrap_or_else(|_| baseline.table[!callee as usize]);
    let result = baseline.dispatcher.call_function(&mut baseline.store, function_index);
    mem::swap(state, baseline.store.data_mut());
    baseline.used_fuel += start_fuel.abs_diff(get_fuel(state)) + BRIDGE_FUEL;
    state.baseline = Some(baseline);
    result
}
