//! Decodes the argument of an invocation, which is an array by position, a map by parameter name, null or empty.

use std::borrow::Cow;

use super::error::{Failure, PathSegment, format_name, format_path};
use super::support::{Decoded, Decoder, Encoder};
use super::{Destination, ValueError};
use crate::cbor::{ARRAY, MAP, MAX_DEPTH, NULL, TEXT};

/// Converts `argument` to an array of the parameters `names`, unless it is one.
#[inline(always)]
pub fn normalize_argument(argument: &mut Cow<[u8]>, names: &[&str]) -> Result<(), ValueError> {
    if argument.first().is_some_and(|byte| byte & 0xe0 == ARRAY) {
        return Ok(());
    }
    convert_argument(argument, names)
}

#[inline(never)]
fn convert_argument(argument: &mut Cow<[u8]>, names: &[&str]) -> Result<(), ValueError> {
    *argument = match &**argument {
        [] | [0xf6] => Cow::Borrowed(&[ARRAY]),
        map => Cow::Owned(convert_map(map, names)?),
    };
    Ok(())
}

#[cold]
#[inline(never)]
fn convert_map(map: &[u8], names: &[&str]) -> Result<Vec<u8>, ValueError> {
    if map[0] & 0xe0 != MAP {
        return Err(describe_expected_argument(names));
    }
    let (mut decoder, mut values) = (Decoder::new(map, None), vec![None; names.len()]);
    let mut read_entries = || -> Decoded<()> {
        let mut remaining_count = decoder.read_count(MAP)?;
        while decoder.has_next(&mut remaining_count) {
            let name = decoder.read_expected("a parameter name", |decoder| decoder.take_string(TEXT))?;
            let (value, _) = decoder.read_any_item(MAX_DEPTH - 1)?;
            match names.iter().position(|known| known.as_bytes() == name) {
                Some(index) if values[index].is_none() => values[index] = Some(value),
                Some(_) => {
                    return Err(decoder.fail_at(map.len(), format_args!("duplicate parameter `{}`", format_name(name))));
                }
                None if value == NULL => {}
                None => return Err(decoder.refuse_name(map.len(), "parameter", name, names)),
            }
        }
        Ok(())
    };
    if read_entries().is_err() || !decoder.is_at_end() {
        return Err(decoder.take_error(map));
    }
    let mut encoder = Encoder::new(Destination::Argument);
    encoder.write_head(ARRAY, names.len() as u64);
    values.into_iter().for_each(|value| encoder.write_raw(value.unwrap_or(NULL)));
    encoder.into_bytes()
}

/// Returns what `read` takes from `array`, which is a normalized argument. `read` decodes it like an `array` struct.
#[inline(always)]
pub fn decode_parameters<'a, T>(
    array: &'a [u8],
    names: &'static [&'static str],
    is_from_client: fn() -> bool,
    read: impl FnOnce(&mut Decoder<'a>, u32) -> Decoded<T>,
) -> Result<T, ValueError> {
    let mut decoder = Decoder::new(array, Some(is_from_client));
    match read(&mut decoder, MAX_DEPTH) {
        Ok(parameters) if decoder.is_at_end() => Ok(parameters),
        _ => Err(describe_failure(&mut decoder, array, names)),
    }
}

fn describe_expected_argument(names: &[&str]) -> ValueError {
    let (count, names) = (names.len(), names.join(", "));
    ValueError::new(format_args!("expected a map or an array of at most {count} values for the parameters ({names})"))
}

#[cold]
#[inline(never)]
fn describe_failure(decoder: &mut Decoder, array: &[u8], names: &[&str]) -> ValueError {
    let failure = decoder.take_failure();
    let Failure { remaining_bytes, cause, missing_field } = &*failure;
    let describe_missing = |name| ValueError::new(format_args!("parameter `{name}` is missing"));
    let path = failure.find_path(array);
    let [PathSegment::Element(index), path @ ..] = &path[..] else {
        return missing_field.map_or_else(|| ValueError::new(format_args!("{cause}")), describe_missing);
    };
    match (names.get(*index), path) {
        (None, _) => describe_expected_argument(names),
        (Some(name), []) if array[array.len() - remaining_bytes..].starts_with(NULL) => describe_missing(name),
        (Some(name), []) => ValueError::new(format_args!("parameter `{name}`: {cause}")),
        (Some(name), _) => ValueError::new(format_args!("parameter `{name}` at `{}`: {cause}", format_path(path))),
    }
}
