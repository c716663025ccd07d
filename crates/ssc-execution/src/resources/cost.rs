//! The fuel that the scheduler charges for work outside Wasm. One unit is at most about one nanosecond.
//!
//! These values determine which block runs a task, so they are part of the protocol.

/// Taking a task from its queue and sending its outcome.
pub const TASK_FUEL: u64 = 1_500;
/// Sending a call and handling its response.
pub const CALL_FUEL: u64 = 300;
/// Storing a suspended invocation, and later reading and deleting it.
pub const SUSPENSION_FUEL: u64 = 10_000;
/// Rewriting one slot of a suspended invocation.
pub const SLOT_FUEL: u64 = 40;
/// Decoding one slot of an invocation, and applying its deltas.
pub const SLOT_LOAD_FUEL: u64 = 100;
/// Examining one wait for credit, or one callee that has waiters.
pub const WAITER_FUEL: u64 = 40;
/// Copying and hashing one byte of an argument or a module.
pub const DATA_BYTE_FUEL: u64 = 1;
/// Hashing, recording and sending one byte of an outcome.
pub const OUTCOME_BYTE_FUEL: u64 = 2;
/// Storing one line of a log.
pub const LOG_LINE_FUEL: u64 = 1_000;
/// Validating and rewriting one byte of an uploaded module, and validating the result.
pub const MODULE_BYTE_FUEL: u64 = 60;
/// Reading and writing the records of a service and its modules for one deployment.
pub const DEPLOYMENT_FUEL: u64 = 20_000;
/// Describing one service or module.
pub const DESCRIPTION_FUEL: u64 = 10_000;
/// Exporting, importing, saving or examining one storage entry, beside its bytes.
pub const STATE_ENTRY_FUEL: u64 = 1_000;
/// Comparing one name or item with a schema.
pub const SCHEMA_STEP_FUEL: u64 = 10;

/// A task is long if it uses more than `max_block_fuel` divided by this. A block runs one per service.
pub const LONG_TASK_DIVISOR: u64 = 8;
/// A task of a slow service starts a cooldown if its estimated nanoseconds exceed `max_block_fuel` divided by this.
pub const COOLDOWN_TASK_DIVISOR: u64 = 2;
/// That estimate omits this many reads of the task. If so few take long, the disks are slow for all services, and cooldowns would
/// only serialize waits that otherwise overlap.
pub const COOLDOWN_EXEMPT_READ_COUNT: u64 = 32;
/// A service is heavy in a block once its tasks have used more than `max_block_fuel` divided by this.
pub const HEAVY_QUEUE_DIVISOR: u64 = 256;
/// The further tasks of heavy services share `max_block_fuel` divided by this, plus as much as all other tasks use.
pub const HEAVY_BUDGET_DIVISOR: u64 = 4;
/// The scheduler keeps the debt of an idle service if it exceeds `max_block_fuel` divided by the number of active services,
/// within these bounds. The services that return without a debt thus delay a new one by about one block.
pub const MIN_DEBT_DIVISORS: (u64, u64) = (16, 1024);

/// What a queued call, request or timer counts beside its argument, against credits and quotas.
pub const TASK_OVERHEAD_BYTES: usize = 256;
/// What a suspended invocation and each of its slots count beside their data, against `max_suspended_bytes`.
pub const SLOT_OVERHEAD_BYTES: u64 = 256;
/// What a storage entry counts beside its key and value, against quotas.
pub const ENTRY_OVERHEAD_BYTES: usize = 16;
/// What visiting an entry counts beside its size, against the budget of a removal or an erasure.
pub const ENTRY_COST_BYTES: u64 = 1 << 10;
/// What the records of a service count beside its controllers and storage formats, against the capacity.
pub const SERVICE_OVERHEAD_BYTES: u64 = 512;
/// What a controller and its index entry count against the capacity.
pub const CONTROLLER_BYTES: u64 = 256;
/// Finding the next occurrence of a scheduled timer, and replacing its three records.
pub const RESCHEDULE_FUEL: u64 = 100_000;
/// Each day that the search of a cron expression passes.
pub const CRON_DAY_FUEL: u64 = 50;
/// The longest search of a cron expression that matches no date.
pub const INVALID_SCHEDULE_FUEL: u64 = 5_000_000;
/// Finding one range tombstone, and splitting or merging it.
pub const TOMBSTONE_SEARCH_FUEL: u64 = 3_000;
