//! The CBOR arguments and replies of the Beryl services, as a client that does not link their code sees them.

use anyhow::{Context, Result, anyhow};
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes as ByteSlice;
use ssc_types::{Bytes, CallOutcome, MethodCall, ServiceName};

/// Returns the call of `method` with `parameters`, a tuple of the positional parameters.
pub fn build_call(service: &ServiceName, method: &str, parameters: &impl Serialize) -> MethodCall {
    let method = method.parse().expect("the method names of Beryl are valid");
    MethodCall { service: service.clone(), method, argument: encode_cbor(parameters) }
}

/// Returns the CBOR encoding of `value`.
pub fn encode_cbor(value: &impl Serialize) -> Bytes {
    ssc_client::encode_cbor(value).expect("the parameters of Beryl have a CBOR encoding")
}

/// Decodes the CBOR value `bytes`.
pub fn decode_cbor<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    ssc_client::decode_cbor(bytes).context("the reply has an unexpected type")
}

/// Returns the value of a call that must have replied.
pub fn require_reply(outcome: CallOutcome) -> Result<Bytes> {
    match outcome {
        CallOutcome::Replied(value) => Ok(value),
        CallOutcome::Rejected(rejection) => Err(rejection.into()),
        CallOutcome::Failed(failure) => Err(failure.into()),
    }
}

/// Decodes the reply of an update method, whose error is an error of the caller.
pub fn decode_success<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    decode_cbor::<Result<T, BerylError>>(bytes)?.map_err(|error| anyhow!("the service returned {error:?}"))
}

/// The error of a Beryl method. It has changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[expect(missing_docs, reason = "examples/beryl documents the variants")]
pub enum BerylError {
    NotAuthorized,
    InvalidArgument,
    InsufficientFunds,
    Cancelled,
    Busy,
    NoSuchUser,
}

/// What happened to a call from one Beryl service to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[expect(missing_docs, reason = "examples/beryl documents the variants")]
pub enum Delivery {
    Applied(u64),
    Refused,
    Rejected,
    Failed,
    Denied,
    NotSent,
    Unknown,
}

/// The reply of `send_chat`.
#[derive(Debug, Deserialize)]
pub struct ChatReceipt {
    /// The sequence number in the profile.
    pub sequence: u64,
    /// The call to the room.
    pub room: Delivery,
}

/// The reply of `transfer`.
#[derive(Debug, Deserialize)]
pub struct TransferReceipt {
    /// The sequence number in the sender's profile.
    pub sequence: u64,
    /// The call to the payments service.
    pub payments: Delivery,
    /// The call to the recipient's profile.
    pub recipient: Delivery,
}

/// The reply of `post`.
#[derive(Debug, Deserialize)]
pub struct PostReceipt {
    /// The sequence number in the author's feed.
    pub sequence: u64,
    /// The sequence numbers of the successful deliveries, in the order of the targets.
    pub delivered: Vec<u64>,
    /// The indices of the other targets, in increasing order, and what happened to their calls.
    pub refused: Vec<(u32, Delivery)>,
}

/// The sequence number and the checksum of a service.
pub type Head = (u64, u64);

/// A page of a profile: sequence number, ID and data.
pub type Page<'a> = (u64, u64, &'a ByteSlice);

/// An entry of a timeline: sequence number, ID, author, origin, size of the whole text, and start of the text.
pub type Entry<'a> = (u64, u64, &'a ByteSlice, Option<(u32, u64)>, u32, &'a ByteSlice);

/// The number of bytes of each entry that `get_latest` returns.
pub const PREVIEW_BYTES: usize = 64;

/// One page of the reply of `sum_balances`.
#[derive(Debug, Deserialize)]
pub struct BalanceSum {
    /// The sum of the balances of the page.
    pub balance: u64,
    /// The sum of the unsettled transfers, on the last page only.
    pub unsettled_amount: u64,
    /// The first user of the next page.
    pub next_user: Option<serde_bytes::ByteBuf>,
}
