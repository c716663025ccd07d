//! Reads the items of RFC 8949. Strings of indefinite length are not supported.

use serde::Deserialize;

use super::omitted_fields::FieldEncoder;
use super::round_trip::VariantHasher;
use super::{BREAK, Error, MAX_DEPTH, describe_excess_depth};

/// The start of an item. A count of `None` means that a break ends the container.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Head<'a> {
    /// A non-negative integer.
    Unsigned(u64),
    /// The integer `-1 - n`.
    Negative(u64),
    /// A byte string.
    Bytes(&'a [u8]),
    /// Not yet validated as UTF-8.
    Text(&'a [u8]),
    /// An array of this many elements.
    Array(Option<usize>),
    /// A map of this many entries.
    Map(Option<usize>),
    /// A tag, which applies to the next item.
    Tag(u64),
    /// A boolean.
    Bool(bool),
    /// Null.
    Null,
    /// A float of any width.
    Float(f64),
}

/// A position in CBOR input.
#[derive(Clone)]
pub struct Reader<'a> {
    pub(super) input: &'a [u8],
    depth: u32,
    /// The option types whose content has refused the null within a `SOME_TAG`. They read such an item as `None`, which
    /// is what a `deserialize_with` function expects that wraps its result in `Some`.
    pub(super) flat_option_types: Vec<&'static str>,
    /// The types of the items that it has decoded, if it checks a round trip.
    pub(super) variant_hashers: Option<Vec<VariantHasher>>,
    /// Whether it has decoded a tuple from an array with fewer elements.
    pub(super) has_short_tuple: bool,
    /// Those of the last enum that it has decoded from an empty name.
    pub(super) probed_variants: &'static [&'static str],
    /// The length of the unread input at the start of the map value whose type it records.
    pub(super) probed_remaining_bytes: usize,
    /// That type, if it is an `Option`, a map or a custom type.
    pub(super) probed_type: &'static str,
    /// Encodes that value after it has been decoded.
    pub(super) probed_encoder: Option<FieldEncoder>,
    /// The result of `probed_encoder`.
    pub(super) probed_head: Option<u8>,
}

#[cold]
#[inline(never)]
fn describe_surplus(length: usize) -> Error {
    Error::new(format_args!("{length} bytes follow the CBOR value"))
}

#[cold]
#[inline(never)]
fn describe_truncation() -> Error {
    Error::new(format_args!("the CBOR input ends within an item"))
}

#[cold]
#[inline(never)]
fn describe_unsupported(initial_byte: u8) -> Error {
    Error::new(format_args!("unsupported CBOR initial byte {initial_byte}"))
}

/// The size of the item that starts with each byte, or 0 if that byte does not determine it.
const SCALAR_BYTES: [u8; 256] = {
    let (mut sizes, mut byte) = ([0; 256], 0);
    while byte < sizes.len() {
        sizes[byte] = match (byte >> 5, byte as u8 & 0x1f) {
            (0 | 1, 0..24) | (7, 20..=22) => 1,
            (0 | 1, information @ 24..28) | (7, information @ 25..28) => 1 + (1 << (information & 3)),
            (2 | 3, length @ 0..24) => 1 + length,
            _ => 0,
        };
        byte += 1;
    }
    sizes
};

/// Splits the argument of a head from `input`, which follows an initial byte with this `additional_information`.
#[inline(always)]
fn split_argument(additional_information: u8, input: &[u8]) -> Option<(u64, &[u8])> {
    if additional_information < 24 {
        return Some((additional_information.into(), input));
    }
    if additional_information > 27 {
        return None;
    }
    let (bytes, remainder) = input.split_at_checked(1 << (additional_information & 3))?;
    Some((bytes.iter().fold(0, |argument, byte| argument << 8 | u64::from(*byte)), remainder))
}

fn convert_half_float(bits: u16) -> f64 {
    let (exponent, fraction) = (bits >> 10 & 0x1f, f64::from(bits & 0x3ff));
    let magnitude = match exponent {
        0 => fraction / f64::from(1 << 24),
        31 if fraction == 0.0 => f64::INFINITY,
        31 => f64::NAN,
        _ => (fraction + 1024.0) * f64::from(1u32 << exponent) / f64::from(1 << 25),
    };
    if bits >> 15 == 0 { magnitude } else { -magnitude }
}

impl<'a> Reader<'a> {
    /// Starts at the first byte of `input`.
    #[inline]
    pub fn new(input: &'a [u8]) -> Self {
        Self {
            input,
            depth: 0,
            flat_option_types: Vec::new(),
            variant_hashers: None,
            has_short_tuple: false,
            probed_variants: &[],
            probed_remaining_bytes: 0,
            probed_type: "",
            probed_encoder: None,
            probed_head: None,
        }
    }

    /// Returns whether all input is consumed.
    pub fn is_at_end(&self) -> bool {
        self.input.is_empty()
    }

    /// Returns the length of the unread input.
    #[inline]
    pub fn get_remaining_bytes(&self) -> usize {
        self.input.len()
    }

    /// Fails unless all input is consumed.
    #[inline]
    pub fn check_end(&self) -> Result<(), Error> {
        match self.input.len() {
            0 => Ok(()),
            length => Err(describe_surplus(length)),
        }
    }

    /// Decodes the next item, and repeats that whenever a failure has extended `flat_option_types`.
    #[inline(never)]
    pub fn read_value<T: Deserialize<'a>>(&mut self) -> Result<T, Error> {
        let input = self.input;
        loop {
            let type_count = self.flat_option_types.len();
            self.input = input;
            match T::deserialize(&mut *self) {
                Err(_) if self.flat_option_types.len() > type_count => {}
                result => return result,
            }
        }
    }

    /// Consumes the next byte if it is `expected`.
    #[inline]
    pub fn skip_byte(&mut self, expected: u8) -> bool {
        let is_match = self.input.first() == Some(&expected);
        if is_match {
            self.input = &self.input[1..];
        }
        is_match
    }

    /// Returns whether the container has another element or entry, and counts it.
    #[inline]
    pub fn has_next(&mut self, remaining_count: &mut Option<usize>) -> bool {
        match remaining_count {
            Some(0) => false,
            Some(count) => {
                *count -= 1;
                true
            }
            None if self.skip_byte(BREAK) => {
                *remaining_count = Some(0);
                false
            }
            None => true,
        }
    }

    /// Runs `read` one level deeper.
    #[inline]
    pub fn read_nested<T>(&mut self, read: impl FnOnce(&mut Self) -> Result<T, Error>) -> Result<T, Error> {
        let depth = self.depth;
        if depth >= MAX_DEPTH {
            return Err(describe_excess_depth());
        }
        self.depth = depth + 1;
        let result = read(self);
        self.depth = depth;
        result
    }

    /// Reads a head of `major_type` with a definite argument. It consumes nothing if the input starts otherwise.
    #[inline(always)]
    pub(super) fn read_argument(&mut self, major_type: u8) -> Option<u64> {
        let (initial_byte, remainder) = self.input.split_first()?;
        let argument;
        (argument, self.input) = split_argument(initial_byte ^ major_type, remainder)?;
        Some(argument)
    }

    /// Every byte, element or entry takes at least one byte, so a larger count is a truncation.
    #[inline]
    pub(super) fn check_count(&self, count: u64) -> Result<usize, Error> {
        if count <= self.input.len() as u64 { Ok(count as usize) } else { Err(describe_truncation()) }
    }

    #[inline]
    pub(super) fn read_slice(&mut self, length: u64) -> Result<&'a [u8], Error> {
        let slice;
        (slice, self.input) = self.input.split_at(self.check_count(length)?);
        Ok(slice)
    }

    /// Reads the start of the next item, which includes the content of a string.
    #[inline(never)]
    pub fn read_head(&mut self) -> Result<Head<'a>, Error> {
        let (&initial_byte, remainder) = self.input.split_first().ok_or_else(describe_truncation)?;
        let Some((argument, remainder)) = split_argument(initial_byte & 0x1f, remainder) else {
            self.input = remainder;
            return match initial_byte {
                0x9f => Ok(Head::Array(None)),
                0xbf => Ok(Head::Map(None)),
                _ if initial_byte & 0x1f < 28 => Err(describe_truncation()),
                _ => Err(describe_unsupported(initial_byte)),
            };
        };
        self.input = remainder;
        Ok(match initial_byte >> 5 {
            0 => Head::Unsigned(argument),
            1 => Head::Negative(argument),
            2 => Head::Bytes(self.read_slice(argument)?),
            3 => Head::Text(self.read_slice(argument)?),
            4 => Head::Array(Some(self.check_count(argument)?)),
            5 => Head::Map(Some(self.check_count(argument)?)),
            6 => Head::Tag(argument),
            _ => match initial_byte {
                0xf4 | 0xf5 => Head::Bool(initial_byte == 0xf5),
                0xf6 => Head::Null,
                0xf9 => Head::Float(convert_half_float(argument as u16)),
                0xfa => Head::Float(f32::from_bits(argument as u32).into()),
                0xfb => Head::Float(f64::from_bits(argument)),
                _ => return Err(describe_unsupported(initial_byte)),
            },
        })
    }

    /// Skips the next item if it is a complete integer, short string or simple value. That takes less fuel than [`Self::read_head`].
    #[inline(always)]
    pub(crate) fn skip_common_scalar(&mut self) -> bool {
        let Some(&initial_byte) = self.input.first() else { return false };
        let item_bytes = usize::from(SCALAR_BYTES[usize::from(initial_byte)]);
        let Some(remainder) = self.input.get(item_bytes..).filter(|_| item_bytes != 0) else { return false };
        self.input = remainder;
        true
    }

    /// Reads the first head that is not a tag.
    pub(crate) fn read_untagged_head(&mut self) -> Result<Head<'a>, Error> {
        loop {
            match self.read_head()? {
                Head::Tag(_) => {}
                head => return Ok(head),
            }
        }
    }

    /// Like [`Self::read_item`], without a limit on the depth and without recursion.
    pub fn read_item_of_any_depth(&mut self) -> Result<&'a [u8], Error> {
        // For each open container that a break ends: the items that follow it, and the items per element or entry.
        let (start, mut missing_count, mut containers) = (self.input, 1u64, Vec::new());
        loop {
            while missing_count > 0 {
                missing_count -= 1;
                match self.read_untagged_head()? {
                    Head::Array(Some(count)) => missing_count += count as u64,
                    Head::Map(Some(count)) => missing_count += 2 * count as u64,
                    Head::Array(None) => containers.push((std::mem::take(&mut missing_count), 1)),
                    Head::Map(None) => containers.push((std::mem::take(&mut missing_count), 2)),
                    _ => {}
                }
            }
            let Some((following_count, item_count)) = containers.pop() else {
                return Ok(&start[..start.len() - self.input.len()]);
            };
            missing_count = if self.skip_byte(BREAK) {
                following_count
            } else {
                containers.push((following_count, item_count));
                item_count
            };
        }
    }

    /// Skips one item with all that it contains, and returns its encoding.
    pub fn read_item(&mut self) -> Result<&'a [u8], Error> {
        let start = self.input;
        let mut remaining_count = match self.read_untagged_head()? {
            Head::Array(count) => count,
            Head::Map(count) => count.map(|count| 2 * count),
            _ => Some(0),
        };
        while self.has_next(&mut remaining_count) {
            self.read_nested(Self::read_item)?;
        }
        Ok(&start[..start.len() - self.input.len()])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skipping_a_common_scalar_consumes_what_reading_its_head_does() {
        let mut skipped_count = 0;
        for (initial_byte, length) in (0..=u8::MAX).flat_map(|byte| (1..=32).map(move |length| (byte, length))) {
            let input = vec![initial_byte; length];
            let (mut skipping, mut reading) = (Reader::new(&input), Reader::new(&input));
            if skipping.skip_common_scalar() {
                assert!(!matches!(reading.read_head().unwrap(), Head::Array(_) | Head::Map(_) | Head::Tag(_)));
                skipped_count += usize::from(length == 32);
            }
            assert_eq!(skipping.get_remaining_bytes(), reading.get_remaining_bytes(), "{input:x?}");
        }
        assert_eq!(skipped_count, 2 * 28 + 2 * 24 + 6);
    }
}
