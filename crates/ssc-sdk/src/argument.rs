//! Converts between the parameters of a method and the argument of an invocation.
//!
//! An unknown field in the argument of a client is an error. In that of a service it is skipped, because calls and timers
//! connect different versions of a type during an upgrade.

use std::borrow::Cow;

use crate::codec::support::{Decoded, Decoder, decode_parameters, normalize_argument};
use crate::codec::{self, Destination};
use crate::{Caller, Encode, ValueError, get_caller, host};

/// The encoded names of the parameters of a method.
type Names = &'static [&'static str];

/// Fails the invocation because of `error`.
#[cold]
#[inline(never)]
pub(crate) fn refuse_value(problem: &str, error: ValueError) -> ! {
    host::abort(&format!("{problem}: {error}"))
}

fn refuse_argument<T>(error: ValueError) -> T {
    refuse_value("invalid argument", error)
}

/// Returns the argument of a call or timer with the tuple `arguments`.
///
/// # Panics
///
/// If it is nested too deeply. Generated clients also run outside a module, where they cannot abort an invocation.
#[inline]
pub fn encode_arguments(arguments: &impl Encode) -> Vec<u8> {
    codec::encode(arguments, Destination::Argument).unwrap_or_else(|error| refuse_arguments(error))
}

/// Like `encode_arguments`, but it passes the argument to `deliver`, and needs no allocation for a short one.
#[inline(never)]
pub fn deliver_arguments<R>(arguments: &impl Encode, deliver: impl FnOnce(&[u8]) -> R) -> R {
    match codec::encode_into(arguments, Destination::Argument, &mut host::OutputBuffer::uninit()) {
        Ok(argument) => deliver(&argument),
        Err(error) => refuse_arguments(error),
    }
}

#[cold]
#[inline(never)]
fn refuse_arguments(error: ValueError) -> ! {
    panic!("cannot send the argument: {error}")
}

pub(crate) fn is_called_by_client() -> bool {
    !matches!(get_caller(), Caller::Service(_))
}

/// Returns the argument of the invocation as an array.
#[inline(always)]
fn read_argument(buffer: &mut host::InputBuffer, names: Names) -> Cow<'_, [u8]> {
    let mut argument = host::get_argument(buffer);
    normalize_argument(&mut argument, names).unwrap_or_else(refuse_argument);
    argument
}

/// Like `read_argument`, for parameters that borrow from the argument.
#[inline(never)]
pub fn read_owned_argument(names: Names) -> Vec<u8> {
    read_argument(&mut host::InputBuffer::uninit(), names).into_owned()
}

/// Returns the parameters that `read` takes from `argument`, or fails the invocation.
#[inline(always)]
pub fn decode_argument<'a, T>(
    argument: &'a [u8],
    names: Names,
    read: impl FnOnce(&mut Decoder<'a>, u32) -> Decoded<T>,
) -> T {
    decode_parameters(argument, names, is_called_by_client, read).unwrap_or_else(refuse_argument)
}

/// Returns the owned parameters of the invocation. Its argument is freed, which keeps it out of a continuation.
#[inline(always)]
pub fn read_parameters<T>(names: Names, read: impl FnOnce(&mut Decoder, u32) -> Decoded<T>) -> T {
    decode_argument(&read_argument(&mut host::InputBuffer::uninit(), names), names, read)
}

/// Fails unless `read` accepts `argument` from a service.
pub fn check_argument(
    argument: &[u8],
    names: Names,
    read: fn(&mut Decoder, u32) -> Decoded<()>,
) -> Result<(), ValueError> {
    let mut argument = Cow::Borrowed(argument);
    normalize_argument(&mut argument, names)?;
    decode_parameters(&argument, names, || false, read)
}
