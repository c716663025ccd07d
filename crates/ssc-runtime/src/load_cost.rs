//! What loading a module costs. It is a function of the module alone, so replicated decisions may depend on it.

use crate::memory::{DIRTY_MAP_BYTES, RETAINED_GROWN_BYTES};
use crate::validate::ParsedModule;
use crate::{PAGE_BYTES, fuel};

/// The machine code and the module, per unit of compile cost.
const CODE_BYTES_PER_COMPILE_COST: u64 = 32;
const COUNTER_BYTES: usize = 64;

/// The time and the memory that a loaded module takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LoadCost {
    /// The fuel of validation, compilation and instantiation.
    pub fuel: u64,
    /// The same fuel if its code is in the [`CodeCache`](crate::CodeCache).
    pub reload_fuel: u64,
    /// An estimate of the resident memory between transactions, if the guest has touched all of its own.
    pub memory_bytes: u64,
}

/// Returns the resident memory of an idle instance with `initial_bytes` of guest memory, if the guest has touched all of it.
pub(crate) fn estimate_instance_bytes(initial_bytes: usize) -> usize {
    initial_bytes + RETAINED_GROWN_BYTES + COUNTER_BYTES + DIRTY_MAP_BYTES
}

impl LoadCost {
    /// Appends the cost to the stored `code` of its module.
    pub(crate) fn append_to_code(self, code: &mut Vec<u8>) {
        code.extend([self.fuel, self.reload_fuel, self.memory_bytes].map(u64::to_le_bytes).as_flattened());
    }

    /// Reverses [`Self::append_to_code`].
    pub(crate) fn split_from_code(stored: &[u8]) -> Option<(&[u8], Self)> {
        let (code, trailer) = stored.split_last_chunk::<24>()?;
        let [fuel, reload_fuel, memory_bytes] =
            std::array::from_fn(|index| u64::from_le_bytes(trailer.as_chunks().0[index]));
        Some((code, Self { fuel, reload_fuel, memory_bytes }))
    }

    pub(crate) fn new(module: &ParsedModule, wasm_bytes: usize) -> Self {
        let element_count: usize = module.elements.iter().map(|(_, items)| items.len()).sum();
        let image_bytes = module.data.iter().map(|(address, data)| address + data.len()).max().unwrap_or(0);
        let instance_bytes = estimate_instance_bytes(module.initial_pages as usize * PAGE_BYTES);
        Self {
            fuel: fuel::MODULE_LOAD
                + module.compile_cost * fuel::COMPILE_COST_UNIT
                + module.functions.len() as u64 * fuel::COMPILED_FUNCTION
                + (element_count + module.entry_points.len()) as u64 * fuel::TRAMPOLINE
                + (wasm_bytes + image_bytes) as u64 * fuel::LOADED_BYTE,
            reload_fuel: fuel::MODULE_RELOAD
                + module.compile_cost * fuel::RELOADED_COST_UNIT
                + (wasm_bytes + image_bytes) as u64 * fuel::RELOADED_BYTE,
            memory_bytes: (instance_bytes + image_bytes) as u64 + module.compile_cost * CODE_BYTES_PER_COMPILE_COST,
        }
    }
}
