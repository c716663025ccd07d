//! The fuel table. One unit stands for about a nanosecond or less.

use wasmparser::Operator;

/// Every transaction.
pub const TRANSACTION: u64 = 200;
/// Each transaction whose guest code traps or is interrupted, which takes a signal or an unwind.
pub const TRAP: u64 = 4000;
/// Each mutable global, and each page of memory at the start of a transaction.
pub const RESET_ITEM: u64 = 8;
/// Each line of memory that a transaction wrote, charged at its end.
pub const DIRTY_LINE: u64 = 24;
/// Each `memory.grow` that succeeds, and each resumption with a grown memory.
pub const GROW: u64 = 4000;
/// Each page above the initial size, when it is added and at each resumption.
pub const GROWN_PAGE: u64 = 16_000;
/// A load costs one more unit per `1 << LOADED_MEMORY_SHIFT` bytes of memory, because it may then miss the cache.
pub const LOADED_MEMORY_SHIFT: u32 = 20;
/// Each `block` that has no instruction but `nop`. Baseline code stores the operands at a `block` and loads them at an
/// `end`, so this is the only sequence of free instructions whose time grows with its length.
pub const EMPTY_BLOCK: u64 = 4;
/// Each `memory.copy` or `memory.fill`, besides the bytes of one that is longer than 64.
pub const BULK_OPERATION: u64 = 13;
/// Copying or filling costs one unit per `1 << COPIED_BYTES_SHIFT` bytes.
pub const COPIED_BYTES_SHIFT: u32 = 3;
/// Each call of an import, besides the costs below and the bytes that it copies.
pub const HOST_CALL: u64 = 40;
/// Each `storage_get`.
pub const STORAGE_READ: u64 = 1000;
/// Each `storage_put` or `storage_delete`.
pub const STORAGE_WRITE: u64 = 1000;
/// Each `storage_scan` with a `max_count` above 0.
pub const SCAN: u64 = 3000;
/// Each entry that a scan returns.
pub const SCANNED_ENTRY: u64 = 100;
/// Parsing the schedule of `set_scheduled_timer`, and finding its first occurrence.
pub const SCHEDULE: u64 = 100_000;
/// Each `call`, `wait_for_credit`, `sleep`, `set_timer`, `emit_event` or `revoke_subscriptions`.
pub const MESSAGE: u64 = 1500;
/// Each `get_credit` or `log`.
pub const LOOKUP: u64 = 300;
/// Each handle that `suspend` lists.
pub const WAIT_HANDLE: u64 = 20;
/// Each byte that is stored or sent: keys, values, arguments, replies, log lines and continuations.
pub const STORED_BYTE: u64 = 2;
/// Each byte of an event, which is stored, hashed and sent to subscribers.
pub const EVENT_BYTE: u64 = 16;
/// Each load of a module, besides the four costs below.
pub const MODULE_LOAD: u64 = 1_000_000;
/// Each unit of the compile cost of a loaded module.
pub const COMPILE_COST_UNIT: u64 = 400;
/// Each function of a loaded module.
pub const COMPILED_FUNCTION: u64 = 20_000;
/// Each table element and entry point of a loaded module.
pub const TRAMPOLINE: u64 = 200_000;
/// Each byte of a loaded module, and of its memory up to the end of its data.
pub const LOADED_BYTE: u64 = 2;
/// Each load of a module whose code is stored, besides the two costs below.
pub const MODULE_RELOAD: u64 = 200_000;
/// Each unit of the compile cost of such a module.
pub const RELOADED_COST_UNIT: u64 = 4;
/// Each of its bytes that [`LOADED_BYTE`] counts.
pub const RELOADED_BYTE: u64 = 1;

/// Returns the cost of copying `byte_count` bytes.
pub fn compute_copy_cost(byte_count: usize) -> u64 {
    byte_count as u64 >> COPIED_BYTES_SHIFT
}

/// Returns the cost of storing or sending `byte_count` bytes.
pub fn compute_store_cost(byte_count: usize) -> u64 {
    byte_count as u64 * STORED_BYTE
}

/// Returns the cost of entering a function with `local_count` locals, parameters included.
pub fn compute_entry_cost(local_count: u32) -> u64 {
    2 + u64::from(local_count) / 4
}

/// Returns whether the cost of `operator` grows with the size of the memory.
pub fn is_load(operator: &Operator) -> bool {
    use Operator::*;
    matches!(operator, I32Load { .. } | I32Load8S { .. } | I32Load8U { .. } | I32Load16S { .. } | I32Load16U { .. })
        || matches!(operator, I64Load { .. } | I64Load8S { .. } | I64Load8U { .. } | I64Load16S { .. })
        || matches!(
            operator,
            I64Load16U { .. } | I64Load32S { .. } | I64Load32U { .. } | F32Load { .. } | F64Load { .. }
        )
}

/// Returns the cost of one instruction in a memory of less than 1 MiB.
pub fn get_instruction_cost(operator: &Operator) -> u64 {
    use Operator::*;
    match operator {
        Nop | Block { .. } | Else | End => 0,
        Call { .. } | BrTable { .. } => 4,
        CallIndirect { .. } => 10,
        MemoryCopy { .. } | MemoryFill { .. } => BULK_OPERATION,
        I32DivS | I32DivU | I32RemS | I32RemU | I64DivS | I64DivU | I64RemS | I64RemU => 8,
        F32Div | F64Div | F32Sqrt | F64Sqrt => 8,
        _ => 1,
    }
}
