//! Limits that are the same in every cluster.

use ssc_types::MAX_PAYLOAD_BYTES;

/// The size of a Wasm page.
pub const PAGE_BYTES: usize = 1 << 16;
/// The maximum size of the linear memory. Beyond it, `memory.grow` fails the transaction.
pub const MAX_MEMORY_BYTES: usize = 32 << 20;
/// The maximum initial size of the linear memory.
pub const MAX_INITIAL_MEMORY_BYTES: usize = 16 << 20;
/// The maximum total of the frame sizes that the rewrite assigns to the active functions.
pub const MAX_STACK_BYTES: usize = 512 << 10;
/// The maximum size of a continuation.
pub const MAX_CONTINUATION_BYTES: usize = 4 << 20;
/// The maximum size of the part of a reply that precedes the result of its tail call.
pub const MAX_REPLY_PREFIX_BYTES: usize = MAX_PAYLOAD_BYTES / 2;
/// The maximum size of a storage key.
pub const MAX_KEY_BYTES: usize = 512;
/// The maximum size of the name of a timer.
pub const MAX_TIMER_NAME_BYTES: usize = 256;
/// The maximum size of the name of a signal.
pub const MAX_SIGNAL_NAME_BYTES: usize = 256;
/// The start of the storage key under which the pending signals of a name are counted. No UTF-8 text starts like it.
pub const SIGNAL_KEY_PREFIX: &[u8] = b"\xffsignal\0";
/// The maximum size of a storage value.
pub const MAX_VALUE_BYTES: usize = MAX_PAYLOAD_BYTES + 4096;
/// A scan stops after the entry with which its result reaches this size.
pub const MAX_SCAN_BYTES: usize = 1 << 20;
/// The maximum number of handles that one suspension waits for.
pub const MAX_WAIT_HANDLES: usize = 65_536;
/// The length to which log lines and panic messages are truncated.
pub const MAX_MESSAGE_BYTES: usize = 1024;

/// A static limit of a module.
#[derive(Clone, Copy)]
pub(crate) struct Limit {
    subject: &'static str,
    pub maximum: usize,
}

impl Limit {
    pub const MODULE_BYTES: Self = Self::new("the module size in bytes", ssc_types::MAX_MODULE_BYTES);
    pub const INITIAL_PAGES: Self = Self::new("initial memory pages", MAX_INITIAL_MEMORY_BYTES / PAGE_BYTES);
    pub const TYPES: Self = Self::new("types", 512);
    pub const PARAMETERS: Self = Self::new("parameters of a type", 32);
    pub const RESULTS: Self = Self::new("results of a type", 8);
    pub const IMPORTS: Self = Self::new("imports", 64);
    pub const EXPORTS: Self = Self::new("exports", 512);
    pub const FUNCTIONS: Self = Self::new("functions", 10_000);
    pub const GLOBALS: Self = Self::new("globals", 256);
    pub const TABLE_ELEMENTS: Self = Self::new("table elements", 4096);
    pub const SEGMENTS: Self = Self::new("segments of one kind", 4096);
    pub const FUNCTION_BYTES: Self = Self::new("the size of a function in bytes", 256 << 10);
    pub const LOCALS: Self = Self::new("locals of a function", 2000);
    pub const TOTAL_LOCALS: Self = Self::new("locals of all functions", 200_000);
    pub const OPERANDS: Self = Self::new("the operand stack height", 256);
    pub const NESTING: Self = Self::new("the nesting depth of blocks", 1024);
    pub const COMPILE_COST: Self = Self::new("the compile cost", 2_000_000);

    const fn new(subject: &'static str, maximum: usize) -> Self {
        Self { subject, maximum }
    }

    /// Returns an error if `actual` exceeds the limit.
    pub fn check_value(self, actual: impl TryInto<u64>) -> Result<(), crate::ModuleError> {
        let (actual, limit) = (actual.try_into().unwrap_or(u64::MAX), self.maximum as u64);
        if actual <= limit {
            return Ok(());
        }
        Err(crate::ModuleError::LimitExceeded { subject: self.subject, limit, actual })
    }
}

const _: () = assert!(MAX_INITIAL_MEMORY_BYTES < MAX_MEMORY_BYTES && 2 * MAX_VALUE_BYTES < MAX_CONTINUATION_BYTES);
