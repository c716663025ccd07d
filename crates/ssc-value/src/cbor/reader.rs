//! Reads the items of RFC 8949. Strings of indefinite length are not supported.

use serde::Deserialize;

use super::Error;

const BREAK: u8 = 0xff;
/// Bounds the recursion, because a service has a stack of 64 KiB.
const MAX_DEPTH: u32 = 64;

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
    input: &'a [u8],
    depth: u32,
}

#[cold]
fn describe_truncation() -> Error {
    Error::new(format_args!("the CBOR input ends within an item"))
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
    pub fn new(input: &'a [u8]) -> Self {
        Self { input, depth: 0 }
    }

    /// Returns whether all input is consumed.
    pub fn is_at_end(&self) -> bool {
        self.input.is_empty()
    }

    /// Fails unless all input is consumed.
    pub fn check_end(&self) -> Result<(), Error> {
        match self.input.len() {
            0 => Ok(()),
            length => Err(Error::new(format_args!("{length} bytes follow the CBOR value"))),
        }
    }

    /// Decodes the next item.
    pub fn read_value<T: Deserialize<'a>>(&mut self) -> Result<T, Error> {
        T::deserialize(self)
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
        if self.depth == MAX_DEPTH {
            return Err(Error::new(format_args!("the CBOR value is nested more than {MAX_DEPTH} levels deep")));
        }
        self.depth += 1;
        let result = read(self);
        self.depth -= 1;
        result
    }

    #[inline]
    fn read_array<const N: usize>(&mut self) -> Result<[u8; N], Error> {
        let (bytes, remainder) = self.input.split_first_chunk().ok_or_else(describe_truncation)?;
        self.input = remainder;
        Ok(*bytes)
    }

    /// Every byte, element or entry takes at least one byte, so a larger count is a truncation.
    #[inline]
    fn check_count(&self, count: u64) -> Result<usize, Error> {
        if count <= self.input.len() as u64 { Ok(count as usize) } else { Err(describe_truncation()) }
    }

    #[inline]
    fn read_slice(&mut self, length: u64) -> Result<&'a [u8], Error> {
        let slice;
        (slice, self.input) = self.input.split_at(self.check_count(length)?);
        Ok(slice)
    }

    /// Reads the start of the next item, which includes the content of a string.
    #[inline(never)]
    pub fn read_head(&mut self) -> Result<Head<'a>, Error> {
        let [initial_byte] = self.read_array()?;
        let describe_unsupported = || Error::new(format_args!("unsupported CBOR initial byte {initial_byte}"));
        let argument = match initial_byte & 0x1f {
            small @ 0..24 => small.into(),
            24 => u8::from_be_bytes(self.read_array()?).into(),
            25 => u16::from_be_bytes(self.read_array()?).into(),
            26 => u32::from_be_bytes(self.read_array()?).into(),
            27 => u64::from_be_bytes(self.read_array()?),
            _ if initial_byte == 0x9f => return Ok(Head::Array(None)),
            _ if initial_byte == 0xbf => return Ok(Head::Map(None)),
            _ => return Err(describe_unsupported()),
        };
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
                _ => return Err(describe_unsupported()),
            },
        })
    }

    /// Skips one item with all that it contains, and returns its encoding.
    pub fn read_item(&mut self) -> Result<&'a [u8], Error> {
        let start = self.input;
        let mut remaining_count = match self.read_head()? {
            Head::Array(count) => count,
            Head::Map(count) => count.map(|count| 2 * count),
            Head::Tag(_) => Some(1),
            _ => Some(0),
        };
        while self.has_next(&mut remaining_count) {
            self.read_nested(Self::read_item)?;
        }
        Ok(&start[..start.len() - self.input.len()])
    }
}
