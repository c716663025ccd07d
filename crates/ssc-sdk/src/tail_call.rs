//! Replies that end with the result of a call.

use crate::codec::support::{Decoded, Decoder, Encoder, SchemaWriter};
use crate::export::{ReplyProbe, encode_reply};
use crate::{Call, CallError, Decode, Encode, Value, host};

/// A reply of a value and the result of a call. It has the encoding of `(V, Result<T, CallError>)`.
///
/// An update may return it, alone or in `Ok`, without awaiting the call. That commits the transaction, and the group adds
/// the result without running the service again. A calling service in another group usually gets the reply one block
/// earlier than after an await.
#[derive(Debug)]
#[must_use = "return it from the update, or the response to its call is discarded"]
pub struct TailCall<V, T> {
    value: V,
    result: CallResult<T>,
}

#[derive(Debug)]
enum CallResult<T> {
    Pending(Call<T>),
    Ready(Result<T, CallError>),
}

impl<V, T> TailCall<V, T> {
    /// Returns the reply of `value` and the result of `call`. If `call` was refused, that is its result.
    pub fn new(value: V, call: Call<T>) -> Self {
        match call.get_refusal() {
            Some(refusal) => Self::from_parts(value, Err(refusal.into())),
            None => Self { value, result: CallResult::Pending(call) },
        }
    }

    /// Returns the reply of `value` and a known `result`.
    pub fn from_parts(value: V, result: Result<T, CallError>) -> Self {
        Self { value, result: CallResult::Ready(result) }
    }

    /// Returns the value and the result of a received reply.
    ///
    /// # Panics
    ///
    /// If this invocation has created it from an accepted call.
    pub fn into_parts(self) -> (V, Result<T, CallError>) {
        let CallResult::Ready(result) = self.result else { refuse_pending_call() };
        (self.value, result)
    }
}

#[cold]
fn refuse_pending_call() -> ! {
    panic!("a TailCall with a pending call can only be returned from an update, alone or in `Ok`")
}

impl<T: Encode> Encode for CallResult<T> {
    type Markers = <Result<T, CallError> as Encode>::Markers;

    fn encode_item(&self, encoder: &mut Encoder, depth: u32) {
        let Self::Ready(result) = self else { refuse_pending_call() };
        result.encode_item(encoder, depth);
    }

    fn describe_type(schema: &mut SchemaWriter) {
        Result::<T, CallError>::describe_type(schema);
    }
}

/// No service has decoded the reply of the callee, so a wrong type must not hide the value before it.
impl<'a, T: Value> Decode<'a> for CallResult<T> {
    fn decode_item(decoder: &mut Decoder<'a>, depth: u32) -> Decoded<Self> {
        let result = decoder.decode_or_skip_item(depth, Result::decode_item)?;
        Ok(Self::Ready(result.unwrap_or_else(|cause| Err(CallError::InvalidReply(cause)))))
    }
}

impl<V: Encode, T: Encode> Encode for TailCall<V, T> {
    type Markers = <(V, Result<T, CallError>) as Encode>::Markers;

    fn encode_item(&self, encoder: &mut Encoder, depth: u32) {
        (&self.value, &self.result).encode_item(encoder, depth);
    }

    fn describe_type(schema: &mut SchemaWriter) {
        schema.begin_tail_call();
        V::describe_type(schema);
        CallResult::<T>::describe_type(schema);
    }
}

impl<'a, V: Decode<'a>, T: Value> Decode<'a> for TailCall<V, T> {
    fn decode_item(decoder: &mut Decoder<'a>, depth: u32) -> Decoded<Self> {
        Decode::decode_item(decoder, depth).map(|(value, result)| Self { value, result })
    }
}

/// Ends the invocation if `result` is pending. `reply` ends with a unit, which the outcome of the call replaces.
#[inline(never)]
fn send_if_pending<T>(reply: impl Encode, result: &CallResult<T>) -> bool {
    let CallResult::Pending(call) = result else { return false };
    let mut buffer = host::OutputBuffer::uninit();
    let encoded = encode_reply(&reply, &mut buffer);
    let prefix = &encoded[..encoded.len() - 1];
    host::reply_with_call(prefix, call.get_handle_id().expect("the call of a TailCall was awaited to its end"));
    std::mem::forget(encoded);
    true
}

impl<V: Encode, T> ReplyProbe<'_, TailCall<V, T>> {
    /// Ends the invocation and returns `true`, if the call is pending.
    pub fn send_tail_call(&self) -> bool {
        send_if_pending((&self.0.value, ()), &self.0.result)
    }
}

impl<V: Encode, T, E> ReplyProbe<'_, Result<TailCall<V, T>, E>> {
    /// Ends the invocation and returns `true`, if the reply is `Ok` and its call is pending.
    pub fn send_tail_call(&self) -> bool {
        self.0.as_ref().is_ok_and(|reply| send_if_pending(Ok::<_, ()>((&reply.value, ())), &reply.result))
    }
}
