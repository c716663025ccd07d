//! The fuel table. One unit stands for about a nanosecond or less.

use wasmparser::Operator;

/// Every transaction.
pub const TRANSACTION: u64 = 200;
/// Each mutable global, and each page of memory at the start of a transaction.
pub const RESET_ITEM: u64 = 8;
/// Each line of memory that a transaction wrote, charged at its end.
pub const DIRTY_LINE: u64 = 24;
/// Each `memory.grow` that succeeds, and each resumption with a grown memory.
pub const GROW: u64 = 4000;
/// Each page above the initial size, when it is added and at each resumption.
pub const GROWN_PAGE: u64 = 8000;
/// Each `memory.copy` or `memory.fill`, besides its bytes.
pub const BULK_OPERATION: u64 = 12;
/// Copying or filling costs one unit per `1 << COPIED_BYTES_SHIFT` bytes.
pub const COPIED_BYTES_SHIFT: u32 = 3;
/// Each call of an import, besides the costs below and the bytes that it copies.
pub const HOST_CALL: u64 = 40;
/// Each `storage_get`.
pub const STORAGE_READ: u64 = 1000;
/// Each `storage_put` or `storage_delete`.
pub const STORAGE_WRITE: u64 = 1000;
/// Each `storage_scan`.
pub const SCAN: u64 = 3000;
/// Each entry that a scan returns.
pub const SCANNED_ENTRY: u64 = 100;
/// Each `call`, `wait_for_credit`, `sleep` or `set_timer`.
pub const MESSAGE: u64 = 1500;
/// Each `get_credit` or `log`.
pub const LOOKUP: u64 = 300;
/// Each handle that `suspend` lists.
pub const WAIT_HANDLE: u64 = 20;
/// Each byte that is stored or sent: keys, values, arguments, replies, log lines and continuations.
pub const STORED_BYTE: u64 = 2;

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

/// Returns the cost of one instruction.
pub fn get_instruction_cost(operator: &Operator) -> u64 {
    use Operator::*;
    match operator {
        Nop | Block { .. } | Else | End => 0,
        Call { .. } | BrTable { .. } => 4,
        CallIndirect { .. } => 10,
        I32DivS | I32DivU | I32RemS | I32RemU | I64DivS | I64DivU | I64RemS | I64RemU => 8,
        F32Div | F64Div | F32Sqrt | F64Sqrt => 8,
        _ => 1,
    }
}
