//! The Rust SDK for services: Wasm modules with persistent storage that call each other.
//!
//! ```
//! use ssc_sdk::{CallError, Cell, ServiceName};
//!
//! #[ssc_sdk::service]
//! pub struct Counter {
//!     count: Cell<u64>,
//! }
//!
//! #[ssc_sdk::service]
//! impl Counter {
//!     #[update]
//!     fn add(&mut self, amount: u64) -> u64 {
//!         self.count.update(|count| {
//!             *count += amount;
//!             *count
//!         })
//!     }
//!
//!     #[update]
//!     async fn add_to(&mut self, other: ServiceName, amount: u64) -> Result<u64, CallError> {
//!         CounterClient::new(other).add(amount).await
//!     }
//!
//!     #[query]
//!     fn get_count(&self) -> u64 {
//!         self.count.get().unwrap_or(0)
//!     }
//! }
//! ```
//!
//! Every invocation starts from the module's initial memory, so only storage persists. The code between two
//! suspensions is one transaction of writes and outgoing calls. A panic discards the current transaction. An `Err`
//! discards it only if the invocation has not suspended yet. Other invocations of the service run while one is
//! suspended.
//!
//! The crate compiles on every target, so that clients can share types with services. Functions that need the host
//! panic outside `wasm32`.

// The macros name this crate.
extern crate self as ssc_sdk;

pub mod http;
pub mod schema;
pub mod storage;

#[cfg(any(target_arch = "wasm32", test))]
mod allocator;
mod argument;
mod authorization;
mod call;
mod client;
mod context;
mod credit;
mod error;
mod event;
mod executor;
mod export;
mod external;
mod handle;
mod host;
mod lifecycle;
mod random;
mod schedule;
mod signal;
mod signature;
mod tail_call;
mod timer;
mod types;

pub use authorization::Request;
pub use call::{Call, call, get_credit, get_one_way_failure_count, join, join_all, send, wait_for_credit};
pub use client::{Argument, Awaited, Delayed, Delivery, Multicast, NamedTimer, OneWay};
pub use context::{get_block_time_ms, get_caller, get_device, get_service_name, get_time_ms, write_log};
pub use credit::{AfterCredit, PendingCall, PendingSend};
pub use error::{CallError, Failure, FailureReason, Refusal, Rejection, RejectionReason};
pub use event::{emit_event, has_been_subscribed, purge_events_before, revoke_subscriptions};
pub use external::{ExternalCall, call_external};
pub use http::{HttpRequest, HttpResponse};
pub use lifecycle::{
    ModuleDigest, create_service, delete_service, force_delete_service, force_upgrade_service, upgrade_service,
};
pub use random::draw_random_bytes;
pub use schedule::Schedule;
pub use signal::{SignalError, send_signal, take_signal, wait_for_signal};
pub use signature::{SignatureAlgorithm, SignatureError, verify_signature};
pub use ssc_sdk_macros::{Key, Value, interface, ordered, service};
pub use ssc_value::codec::{Encode as EventValue, OrderedValue};
pub use ssc_value::{
    BytesRef, Declared, Decode, Dynamic, Encode, Encoded, SharedBytes, UnknownFields, UnknownVariant, Uuid, Value,
    ValueError, cbor, codec,
};
pub use storage::{Cell, Key, Log, Map};
pub use tail_call::TailCall;
pub use timer::{Wait, cancel_timer, set_named_timer, set_timer, sleep};
pub use types::{Bytes, Caller, PublicKey, ServiceName};

/// Items that the macros use. They are not a stable interface.
#[doc(hidden)]
pub mod macro_support {
    pub use crate::argument::{
        check_argument, decode_argument, deliver_arguments, read_owned_argument, read_parameters,
    };
    pub use crate::authorization::{Decision, MethodSignature, read_request};
    pub use crate::executor::{resume_task, start_task};
    pub use crate::export::*;
    pub use crate::timer::set_timer_check;
    pub use ssc_sdk_macros::OrderedValue;
}
