//! Limits that determine execution. They are part of the registry, so all replicas agree on them.

use std::fmt;

use serde::ser::SerializeTuple;
use serde::{Deserialize, Serialize, Serializer};

/// The maximum size of an argument or a reply.
pub const MAX_PAYLOAD_BYTES: usize = 1 << 20;
/// The maximum size of an uploaded module. Rust output of about this size reaches the limit of the compile cost.
pub const MAX_MODULE_BYTES: usize = 3 << 20;
/// The maximum size of an encoded request.
pub const MAX_REQUEST_BYTES: usize = MAX_MODULE_BYTES + 1024;
/// The maximum size of any message on a connection.
pub const MAX_FRAME_BYTES: usize = 8 << 20;
/// Requests from this size on travel in paced batches of their own, which smaller requests overtake.
pub const MIN_PACED_REQUEST_BYTES: usize = 8 << 10;

const _: () = assert!(MAX_PAYLOAD_BYTES < MAX_REQUEST_BYTES && 2 * MAX_REQUEST_BYTES < MAX_FRAME_BYTES);

/// The configurable limits of a cluster. The simulator randomizes them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// How far the expiry of a request may lie after the block time.
    pub max_request_lifetime_ms: u64,
    /// How long an outcome is kept after the later of its expiry and its completion.
    pub outcome_retention_ms: u64,
    /// How long after its completion the outcome of an update is kept under its idempotency key.
    pub idempotency_retention_ms: u64,
    /// The size of the idempotency keys of a group and their outcomes. One service may use half of it.
    pub max_idempotency_bytes: u64,
    /// How long an event is kept for subscribers that resume.
    pub event_retention_ms: u64,
    /// How many of the newest events of one service are kept.
    pub max_retained_event_count: u64,
    /// The longest time for which one authorization of a subscriber is valid.
    pub subscription_lease_ms: u64,
    /// The maximum total size of the batches of a block. A block always has room for one batch.
    pub max_block_bytes: u64,
    /// The size of recent writes at which the state tree flushes them and makes a checkpoint.
    pub flush_bytes: u64,
    /// The size of the log since the last flush at which the state tree flushes regardless of `flush_bytes`.
    pub flush_log_bytes: u64,
    /// The fuel after which a block starts no further transaction. Queries have a second budget of this size.
    pub max_block_fuel: u64,
    /// The fuel of one transaction of an update.
    pub max_transaction_fuel: u64,
    /// The fuel of one query.
    pub max_query_fuel: u64,
    /// The size of the outcomes after which a block answers no further read. Updates may use half of it.
    pub max_block_reply_bytes: u64,
    /// The size of the accepted requests that have not started. One service may use half of it.
    pub max_queued_request_bytes: u64,
    /// The maximum length of a chain of calls.
    pub max_call_depth: u64,
    /// How often one invocation may suspend.
    pub max_await_count: u64,
    /// The open calls, waits and untaken results of one invocation, and the one-way calls of one transaction.
    pub max_handle_count: u64,
    /// The size of the suspended invocations of a group and their untaken results. One service may use half of it.
    pub max_suspended_bytes: u64,
    /// The maximum duration of `sleep` and of `wait_for_credit`.
    pub max_wait_ms: u64,
    /// The maximum delay of a timer.
    pub max_timer_delay_ms: u64,
    /// The timers and sleeps that one service may have pending.
    pub max_service_timer_count: u64,
    /// The pending `wait_for_credit` calls of a group. One callee may use half of them.
    pub max_credit_waiter_count: u64,
    /// The open calls to one service, divided equally among the source groups.
    pub callee_credit_count: u64,
    /// The size of the open calls to one service, divided equally among the source groups.
    pub callee_credit_bytes: u64,
    /// The open calls to one group, divided equally among the source groups.
    pub group_credit_count: u64,
    /// The size of the open calls to one group, divided equally among the source groups.
    pub group_credit_bytes: u64,
    /// How long a group may leave a message unacknowledged before calls to it are refused.
    pub acknowledgement_timeout_ms: u64,
    /// The size of the unacknowledged responses to a group at which none of its calls is started.
    pub max_unacknowledged_response_bytes: u64,
    /// How long the acknowledgement of stream messages waits for a reverse message to carry it.
    pub stream_ack_delay_ms: u64,
    /// The size of inducted stream messages at which they are acknowledged at once.
    pub stream_ack_bytes: u64,
    /// The storage quota of one service.
    pub service_storage_bytes: u64,
    /// The total size of the storage and the modules of a group.
    pub group_storage_bytes: u64,
    /// How long an unused module or an import without progress is kept.
    pub reclaim_delay_ms: u64,
    /// The size of the retained outcomes of a group. Large replies may use half of it, and those of one service a quarter.
    pub max_outcome_bytes: u64,
    /// The anonymous updates of one service per second, and as a burst. Each 16 KiB of an argument count as another.
    pub max_http_update_rate: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_request_lifetime_ms: 300_000,
            outcome_retention_ms: 300_000,
            idempotency_retention_ms: 86_400_000,
            max_idempotency_bytes: 64 << 30,
            event_retention_ms: 86_400_000,
            max_retained_event_count: 65_536,
            subscription_lease_ms: 60_000,
            max_block_bytes: 4 << 20,
            flush_bytes: 16 << 20,
            flush_log_bytes: 32 << 20,
            max_block_fuel: 100_000_000,
            max_transaction_fuel: 50_000_000,
            max_query_fuel: 25_000_000,
            max_block_reply_bytes: 5 << 20,
            max_queued_request_bytes: 16 << 20,
            max_call_depth: 32,
            max_await_count: 65_536,
            max_handle_count: 16_384,
            max_suspended_bytes: 2 << 30,
            max_wait_ms: 3_600_000,
            max_timer_delay_ms: 366 * 86_400_000,
            max_service_timer_count: 65_536,
            max_credit_waiter_count: 16_384,
            callee_credit_count: 65_536,
            callee_credit_bytes: 128 << 20,
            group_credit_count: 262_144,
            group_credit_bytes: 1 << 30,
            acknowledgement_timeout_ms: 3_000,
            max_unacknowledged_response_bytes: 8 << 20,
            stream_ack_delay_ms: 250,
            stream_ack_bytes: 256 << 10,
            service_storage_bytes: 64 << 30,
            group_storage_bytes: 1 << 40,
            reclaim_delay_ms: 3_600_000,
            max_outcome_bytes: 16 << 30,
            max_http_update_rate: 1_000,
        }
    }
}

/// A limit outside its valid range.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("limits.{name} is {value}; expected {minimum} to {maximum}")]
pub struct LimitError {
    /// The field of [`Limits`].
    pub name: &'static str,
    /// Its value.
    pub value: u64,
    /// The lowest valid value.
    pub minimum: u64,
    /// The highest valid value.
    pub maximum: u64,
}

/// How an update of the registry may change a limit. `docs/limits.md` gives the reason for each restriction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LimitMutability {
    /// It may take any value of its range.
    Mutable,
    /// It may only increase.
    IncreaseOnly,
    /// It may only decrease.
    DecreaseOnly,
    /// It keeps the value of the cluster file.
    Fixed,
}

impl fmt::Display for LimitMutability {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Mutable => "can change",
            Self::IncreaseOnly => "can only increase",
            Self::DecreaseOnly => "can only decrease",
            Self::Fixed => "cannot change",
        })
    }
}

/// Why a limit of a running cluster cannot take a value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LimitChangeError {
    /// No limit has the name.
    #[error("there is no limit {0:?}; `ssc registry limits` lists them")]
    UnknownName(String),
    /// The value is outside the range of the limit.
    #[error(transparent)]
    Range(#[from] LimitError),
    /// The change would break a promise to clients or the stored state.
    #[error("limits.{name} is {current} and {mutability} on a running cluster")]
    Restricted {
        /// The field of [`Limits`].
        name: &'static str,
        /// Its current value.
        current: u64,
        /// The permitted changes.
        mutability: LimitMutability,
    },
}

/// One field of [`Limits`].
pub struct LimitDefinition {
    /// The name of the field.
    pub name: &'static str,
    /// How it may change on a running cluster.
    pub mutability: LimitMutability,
    minimum: u64,
    maximum: u64,
    get_field: fn(&mut Limits) -> &mut u64,
}

impl LimitDefinition {
    fn check_range(&self, value: u64) -> Result<(), LimitError> {
        let Self { name, minimum, maximum, .. } = *self;
        if (minimum..=maximum).contains(&value) { Ok(()) } else { Err(LimitError { name, value, minimum, maximum }) }
    }
}

macro_rules! define_limits {
    ($($field:ident: $minimum:expr, $maximum:expr, $mutability:ident;)*) => {
        const DEFINITIONS: &[LimitDefinition] = &[$(LimitDefinition {
            name: stringify!($field),
            mutability: LimitMutability::$mutability,
            minimum: $minimum,
            maximum: $maximum,
            get_field: |limits| &mut limits.$field,
        }),*];

        impl Limits {
            /// Iterates over all limits and their values.
            pub fn iter_values(&self) -> impl Iterator<Item = (&'static LimitDefinition, u64)> + use<> {
                let Self { $($field),* } = *self;
                DEFINITIONS.iter().zip([$($field),*])
            }
        }
    };
}

/// The number of limits of protocol version 1. They are the first rows of the table below.
const ORIGINAL_LIMIT_COUNT: usize = 34;

// The order of the rows is part of the genesis header, so a new limit is appended.
define_limits! {
    max_request_lifetime_ms: 1, 1 << 40, IncreaseOnly;
    outcome_retention_ms: 1, 1 << 40, DecreaseOnly;
    idempotency_retention_ms: 1, 1 << 40, Fixed;
    max_idempotency_bytes: 1, 1 << 56, Mutable;
    event_retention_ms: 1, 1 << 40, IncreaseOnly;
    max_retained_event_count: 1, 1 << 32, Fixed;
    subscription_lease_ms: 1, 3_600_000, Fixed;
    max_block_bytes: 1, 8 << 20, Fixed;
    flush_bytes: 1, 1 << 40, Fixed;
    flush_log_bytes: 1, 1 << 40, Fixed;
    max_block_fuel: 1, 1 << 40, Mutable;
    max_transaction_fuel: 10_000, 1 << 40, Mutable;
    max_query_fuel: 10_000, 1 << 40, Mutable;
    max_block_reply_bytes: 1, 5 << 20, Mutable;
    max_queued_request_bytes: 1, 1 << 40, Mutable;
    max_call_depth: 1, 1 << 16, Mutable;
    max_await_count: 1, 1 << 24, Mutable;
    max_handle_count: 1, 1 << 16, Mutable;
    max_suspended_bytes: 1, 1 << 56, Mutable;
    max_wait_ms: 1, 1 << 40, Mutable;
    max_timer_delay_ms: 1, 1 << 40, Mutable;
    max_service_timer_count: 1, 1 << 32, Mutable;
    max_credit_waiter_count: 1, 1 << 20, Mutable;
    callee_credit_count: 1, 1 << 32, Fixed;
    callee_credit_bytes: 1, 1 << 40, Fixed;
    group_credit_count: 1, 1 << 32, Fixed;
    group_credit_bytes: 1, 1 << 40, Fixed;
    acknowledgement_timeout_ms: 1, 1 << 40, Mutable;
    max_unacknowledged_response_bytes: 1, 1 << 40, Mutable;
    stream_ack_delay_ms: 1, 500, Mutable;
    stream_ack_bytes: 1, 1 << 40, Mutable;
    service_storage_bytes: 1, 1 << 56, Mutable;
    group_storage_bytes: 1, 1 << 56, Mutable;
    reclaim_delay_ms: 1, 1 << 40, Mutable;
    max_outcome_bytes: 1, 1 << 56, Mutable;
    max_http_update_rate: 1, 1_000_000, Mutable;
}

impl Limits {
    /// Checks that each limit allows progress and cannot overflow the arithmetic of execution.
    pub fn validate(&self) -> Result<(), LimitError> {
        self.iter_values().try_for_each(|(definition, value)| definition.check_range(value))
    }

    /// Sets the limit `name` of a running cluster to `value`, or changes nothing.
    pub fn change_limit(&mut self, name: &str, value: u64) -> Result<(), LimitChangeError> {
        let definition = DEFINITIONS.iter().find(|definition| definition.name == name);
        let definition = definition.ok_or_else(|| LimitChangeError::UnknownName(name.into()))?;
        definition.check_range(value)?;
        let (field, mutability) = ((definition.get_field)(self), definition.mutability);
        let is_permitted = match mutability {
            LimitMutability::Mutable => true,
            LimitMutability::IncreaseOnly => value >= *field,
            LimitMutability::DecreaseOnly => value <= *field,
            LimitMutability::Fixed => value == *field,
        };
        if !is_permitted {
            return Err(LimitChangeError::Restricted { name: definition.name, current: *field, mutability });
        }
        *field = value;
        Ok(())
    }

    /// Returns what stands for the limits in a digest. A limit that was added after protocol version 1 is part of it only
    /// if it differs from its default, so a cluster file that lacks it keeps its digests.
    pub fn build_digest_input(&self) -> impl Serialize {
        DigestInput(self)
    }
}

struct DigestInput<'a>(&'a Limits);

impl Serialize for DigestInput<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut tuple = serializer.serialize_tuple(DEFINITIONS.len())?;
        let values = self.0.iter_values().zip(Limits::default().iter_values());
        for (index, ((definition, value), (_, default_value))) in values.enumerate() {
            if index < ORIGINAL_LIMIT_COUNT {
                tuple.serialize_element(&value)?;
            } else if value == default_value {
                tuple.serialize_element(&())?;
            } else {
                // The number of groups follows the limits and is never 0, so the encoding is unambiguous.
                tuple.serialize_element(&(0u8, definition.name, value))?;
            }
        }
        tuple.end()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn validation_names_the_limit_and_its_range() {
        assert_eq!(Limits::default().validate(), Ok(()));
        let error = Limits { max_call_depth: 0, ..Limits::default() }.validate().unwrap_err();
        assert_eq!(error.to_string(), "limits.max_call_depth is 0; expected 1 to 65536");
        assert!(Limits { max_block_fuel: u64::MAX, ..Limits::default() }.validate().is_err());
    }

    #[test]
    fn change_respects_the_name_the_range_and_the_mutability() {
        let mut limits = Limits::default();
        for (name, value, expected) in [
            ("storage", 1, "there is no limit \"storage\""),
            ("max_call_depth", 0, "expected 1 to 65536"),
            ("flush_bytes", 1, "is 16777216 and cannot change"),
            ("event_retention_ms", 1, "can only increase"),
            ("outcome_retention_ms", 300_001, "can only decrease"),
        ] {
            let error = limits.change_limit(name, value).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
        limits.change_limit("max_service_timer_count", 7).unwrap();
        assert_eq!(limits, Limits { max_service_timer_count: 7, ..Limits::default() });
    }

    #[test]
    fn digest_input_of_the_defaults_is_that_of_version_1_and_covers_every_limit() {
        let encode = |limits: &Limits| crate::codec::encode(&limits.build_digest_input());
        let encoded = encode(&Limits::default());
        let (first_values, last_values): ([u64; 32], [u64; 2]) = crate::codec::decode(&encoded).unwrap();
        assert_eq!((first_values[0], last_values), (300_000, [1 << 40, 3_600_000]));
        assert_eq!(crate::codec::encode(&(first_values, last_values)), encoded);
        for definition in DEFINITIONS {
            let mut limits = Limits::default();
            *(definition.get_field)(&mut limits) += 1;
            assert_ne!(encode(&limits), encoded, "{}", definition.name);
        }
    }
}
