//! The encoding of the state entries of this crate: a base value, followed by an extension unless that is the default.

use serde::{Deserialize, Serialize};
use ssc_types::{StateError, StateWrite, codec};

pub(crate) fn write_entry<E: Serialize + Default + PartialEq>(
    state: &mut impl StateWrite,
    key: &[u8],
    (base, extension): (&impl Serialize, &E),
    is_new: bool,
) {
    if *extension == E::default() {
        state.put_record(key, base, is_new);
    } else {
        state.put_record(key, &(base, extension), is_new);
    }
}

/// Returns the base value and the extension. State files are checksummed, so a failure means a format mismatch.
pub(crate) fn decode_entry<'a, B: Deserialize<'a>, E: Deserialize<'a> + Default>(
    key: &[u8],
    value: &'a [u8],
) -> Result<(B, E), StateError> {
    let build_error = |cause: String| StateError::Io(format!("stream entry with key {key:02x?}: {cause}"));
    match postcard::take_from_bytes(value).map_err(|error| build_error(error.to_string()))? {
        (base, []) => Ok((base, E::default())),
        (base, remainder) => Ok((base, codec::decode(remainder).map_err(|error| build_error(error.to_string()))?)),
    }
}
