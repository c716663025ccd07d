//! Records the errors that a decoder creates. An untagged enum discards one for each variant that it tries in vain.

use std::cell::RefCell;

use serde::de::DeserializeOwned;

use super::ambiguity::{NO_VARIANT_PREFIX, REJECTED_POSITION};
use super::{Error, Reader, hash_bytes};

/// The distinct messages, and for each input the indices of its messages, followed by 1 if it decodes and by 0 otherwise.
///
/// A message omits the integers and texts of the input. One that serde has not worded is empty.
pub type ErrorTraces = (Vec<String>, Vec<Vec<u32>>);

#[derive(Default)]
struct Recorder {
    messages: Vec<String>,
    /// The hash of each of `messages`.
    hashes: Vec<u64>,
    indices: Vec<u32>,
}

thread_local! {
    static RECORDER: RefCell<Option<Recorder>> = const { RefCell::new(None) };
}

/// Returns whether [`trace_errors`] is running.
#[inline(never)]
pub fn is_tracing_errors() -> bool {
    RECORDER.with_borrow(Option::is_some)
}

/// Decodes `input` in one pass, and returns no bytes. It has the signature of a round trip.
pub fn decode_once<T: DeserializeOwned>(input: &[u8]) -> Result<Vec<u8>, Error> {
    Reader::new(input).read_value::<T>().map(|_| Vec::new())
}

/// Runs `decode`, which calls [`decode_once`], for each of `inputs`.
pub fn trace_errors<'a>(
    inputs: impl Iterator<Item = &'a [u8]>,
    decode: fn(&[u8]) -> Result<Vec<u8>, Error>,
) -> ErrorTraces {
    RECORDER.set(Some(Recorder::default()));
    REJECTED_POSITION.set(usize::MAX);
    let mut traces = Vec::new();
    for input in inputs {
        let is_decoded = decode(input).is_ok();
        let mut trace = RECORDER.with_borrow_mut(|slot| std::mem::take(&mut slot.get_or_insert_default().indices));
        trace.push(is_decoded.into());
        traces.push(trace);
    }
    REJECTED_POSITION.set(0);
    (RECORDER.take().unwrap_or_default().messages, traces)
}

/// Returns the parts of `message` before and after the data that it quotes.
fn strip_input_data(message: &str) -> [&str; 2] {
    let has_prefix = |prefixes: &[&str]| prefixes.iter().any(|prefix| message.starts_with(prefix));
    for prefix in ["invalid type: integer", "invalid value: integer", "invalid length"] {
        if let Some(remainder) = message.strip_prefix(prefix) {
            return [prefix, &remainder[remainder.bytes().position(|byte| byte == b',').unwrap_or(0)..]];
        }
    }
    if has_prefix(&["missing field", "invalid type: ", "invalid value: ", "duplicate field", NO_VARIANT_PREFIX]) {
        return [message, ""];
    }
    [if has_prefix(&["unknown variant", "unknown field"]) { "unknown name" } else { "" }, ""]
}

pub(super) fn record_error(message: &str) {
    RECORDER.with_borrow_mut(|recorder| {
        let Some(Recorder { messages, hashes, indices }) = recorder else { return };
        let [prefix, suffix] = strip_input_data(message);
        let hash = hash_bytes(hash_bytes(0, prefix.as_bytes()), suffix.as_bytes());
        let index = hashes.iter().position(|other| *other == hash).unwrap_or(hashes.len());
        if index == hashes.len() {
            hashes.push(hash);
            messages.push(String::from(prefix) + suffix);
        }
        indices.push(index as u32);
    });
}
