//! The checks of the promises. They see what replicas and clients did, and know nothing of the injected faults.

mod devices;
mod draws;
mod events;
mod exports;
mod files;
mod history;
mod idempotency;
mod keys;
mod local_steps;
mod pauses;
mod replicas;
mod timed_waits;

use serde::Serialize;

pub(crate) use self::draws::{check_coin_share, check_draws};
pub(crate) use self::events::decode_grant;
pub(crate) use self::files::{check_state_files, find_file_with_bytes};
pub(crate) use self::history::{History, check_history, check_unfinished_history};
pub(crate) use self::keys::check_key_file;
pub(crate) use self::local_steps::check_timer_runs;
pub(crate) use self::replicas::ReplicaChecker;
pub(crate) use self::timed_waits::{check_external_call, check_signal_counts};

/// What a check protects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Property {
    /// A group has one header per height.
    Agreement,
    /// An acknowledged update is never lost.
    Durability,
    /// A request or call runs at most once, gets one response, and did not run if that response says so.
    ExactlyOnce,
    /// Calls between two services run in the order in which they were sent.
    Order,
    /// A read reflects all that was acknowledged before it started.
    FreshReads,
    /// A group without quorum commits nothing, and other groups keep serving.
    Isolation,
    /// An accepted call is never dropped, and a refused one never runs.
    Backpressure,
    /// A replica that lost its disk catches up before it votes, and no replica contradicts its own votes.
    Recovery,
    /// The time of a service never decreases, in whichever group it is read.
    ServiceTime,
    /// The balances of all services add up to zero.
    Conservation,
    /// The updates with one idempotency key run at most once, and get one outcome.
    Idempotency,
    /// Exactly the signers that a service admits run updates and get stored outcomes, and no refusal denies an update that ran.
    Authorization,
    /// A paused service starts nothing, and only a paused service rejects updates as paused.
    Pauses,
    /// A subscriber gets exactly the retained events of committed transactions, each with its index.
    Events,
    /// No read returns a row of a removed range, and a removal keeps all other rows.
    Erasure,
    /// A recurring timer survives failed runs, runs at most once per occurrence, and never overlaps itself.
    Timers,
    /// Each signal is pending or was taken once.
    Signals,
    /// An external call has one key and one result, which the server has given. No server has received a rejected one.
    ExternalCalls,
    /// A draw has one coin, of which no correct member reveals a share before the draw is certified.
    Randomness,
    /// An imported service has the storage, timers, events and idempotency keys of one instant of its source.
    Exports,
    /// A complete backup is fresh, consistent and restorable, and a healthy cluster completes one.
    Backups,
    /// Block time is near the true time.
    BlockTime,
    /// A replacement ends unless a next member is faulty, all correct ones hold the new key, and old secrets are erased.
    Membership,
    /// After the faults end, all operations finish, all streams drain and all honest replicas serve.
    Liveness,
    /// No replica panics, stops without a disk fault, or refuses the message of an honest peer or client.
    NoCrash,
}

/// A failed check.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[error("{property:?}: {message}")]
pub struct Violation {
    /// The property that does not hold.
    pub property: Property,
    /// The evidence.
    pub message: String,
}

/// Returns a [`Violation`] of `$property` unless `$condition` holds.
macro_rules! require {
    ($condition:expr, $property:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::checker::Violation { property: $property, message: format!($($message)+) });
        }
    };
}
pub(crate) use require;
