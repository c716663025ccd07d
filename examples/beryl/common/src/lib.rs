//! What the Beryl services share: their interfaces to each other, authorization, and the timeline.

mod access;
mod timeline;

pub use access::*;
use ssc_sdk::{Bytes, CallError, PublicKey, TailCall, Value};
pub use timeline::*;

/// Why a method changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Value)]
#[value(closed)]
pub enum Error {
    /// The caller may not use the method.
    NotAuthorized,
    /// An amount is zero or overflows a balance, or the named transfer is not unsettled.
    InvalidArgument,
    /// The balance is below the amount.
    InsufficientFunds,
    /// The sender's profile has cancelled the transfer.
    Cancelled,
    /// The service cannot set a timer now.
    Busy,
    /// The recipient has no account.
    NoSuchUser,
}

/// What happened to a call from one service to another. Only `Applied` and `Unknown` can have had an effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Value)]
#[value(closed)]
pub enum Delivery {
    /// The callee applied it with this sequence number.
    Applied(u64),
    /// The sender's group did not accept it.
    Refused,
    /// The callee's group proved that it never ran.
    Rejected,
    /// It failed before it committed anything.
    Failed,
    /// The callee returned an [`Error`].
    Denied,
    /// An earlier call of the chain did not succeed.
    NotSent,
    /// It failed after it had committed.
    Unknown,
}

impl From<CallError> for Delivery {
    fn from(error: CallError) -> Self {
        match error {
            _ if error.may_have_committed() => Self::Unknown,
            CallError::Refused(_) => Self::Refused,
            CallError::Rejected(_) => Self::Rejected,
            _ => Self::Failed,
        }
    }
}

impl From<Result<Result<u64, Error>, CallError>> for Delivery {
    fn from(result: Result<Result<u64, Error>, CallError>) -> Self {
        result.map_or_else(Self::from, |reply| reply.map_or(Self::Denied, Self::Applied))
    }
}

/// Numbers the updates of a service and sums them up, so that a client can audit them with one read.
#[derive(Clone, Copy, Debug, Default, Value)]
#[value(array)]
pub struct Head {
    /// The number of the latest update. The first has number 1.
    pub sequence: u64,
    /// A sum over the ID and the number of every update. It detects faults; it is not a cryptographic commitment.
    pub checksum: u64,
}

impl Head {
    /// Counts the update with the client-chosen `id`, and returns its sequence number.
    pub fn add_update(&mut self, id: u64) -> u64 {
        self.sequence += 1;
        let product = (id ^ self.sequence.wrapping_mul(0x9e37_79b9_7f4a_7c15)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        self.checksum = self.checksum.wrapping_add(product ^ (product >> 31));
        self.sequence
    }
}

/// A payment from one user to another.
#[derive(Clone, Debug, Value)]
#[value(array)]
pub struct Transfer {
    /// Chosen by the sender.
    pub id: u64,
    /// The sequence number of the debit in the sender's profile.
    pub sequence: u64,
    pub sender: PublicKey,
    /// The index of the profile service that holds the recipient's account.
    pub recipient_profile: u32,
    pub recipient: PublicKey,
    pub amount: u64,
}

/// The number of the record in the payments service, and the result of `credit_transfer`.
pub type ForwardedTransfer = TailCall<u64, Result<u64, Error>>;

/// What other services call on a room.
#[ssc_sdk::interface]
pub trait RoomApi {
    /// Appends a message for `author`. Only a profile may call it.
    #[update]
    fn append_message(id: u64, author: PublicKey, text: Bytes) -> Result<u64, Error>;
}

/// What other services call on a payments service.
#[ssc_sdk::interface]
pub trait PaymentsApi {
    /// Records a debited transfer and credits it.
    #[update]
    fn forward_transfer(transfer: Transfer, memo: Bytes) -> Result<ForwardedTransfer, Error>;

    /// Like `forward_transfer`, but awaits the credit. The benchmark compares the two.
    #[update]
    fn forward_without_tail_call(transfer: Transfer, memo: Bytes) -> Result<ForwardedTransfer, Error>;

    /// Returns whether `profile` is missing after all earlier credits of this service have reached its name.
    #[update]
    fn is_profile_missing(profile: u32) -> Result<bool, Error>;
}

/// What other services call on a profile.
#[ssc_sdk::interface]
pub trait ProfileApi {
    /// Credits a transfer that `sender_profile` has debited. Only a payments service may call it.
    #[update]
    fn credit_transfer(sender_profile: u32, transfer: Transfer, memo: Bytes) -> Result<u64, Error>;

    /// Returns the number of the credit of the calling profile's transfer, or ensures that there never will be one.
    #[update]
    fn cancel_transfer(sequence: u64) -> Result<Option<u64>, Error>;

    /// Credits the order `id` of `user`, unless it has already. Only a top-up service may call it.
    #[update]
    fn credit_top_up(user: PublicKey, id: u64, amount: u64) -> Result<(), Error>;

    /// Returns whether `user` can receive transfers.
    #[query]
    fn has_account(user: PublicKey) -> bool;
}
