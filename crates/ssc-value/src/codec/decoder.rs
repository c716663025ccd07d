//! The input of generated decoders.
//!
//! Each inlined function handles only the usual encoding and calls another one for the rest, which keeps modules small.

use std::fmt;
use std::mem::ManuallyDrop;
use std::sync::Arc;

use super::error::{Failure, FoundItem};
use crate::cbor::{ARRAY, BREAK, Head, MAX_DEPTH, NULL, Reader};

/// The error of a decoding function. Its [`Decoder`] has the cause.
#[derive(Debug)]
pub struct Failed(());

/// The result of a decoding function.
pub type Decoded<T> = Result<T, Failed>;

/// A position in CBOR input.
pub struct Decoder<'a> {
    /// The unread input is `position..end`. Unlike a slice, it advances with one store.
    position: *const u8,
    end: *const u8,
    /// For a message, returns whether a client has sent it. It is `None` for a stored value.
    pub(super) is_from_client: Option<fn() -> bool>,
    /// Set by each [`Failed`], and taken by its receiver.
    failure: ManuallyDrop<Option<Box<Failure>>>,
    /// The buffer that contains the input, if decoded values may share it.
    pub(super) buffer: Option<&'a Arc<Vec<u8>>>,
}

/// Skips one item of at most `depth` levels, and returns its number of levels. The error is `None` for excess depth.
fn skip_item(reader: &mut Reader, depth: u32) -> Result<u32, Option<crate::cbor::Error>> {
    let (mut remaining_count, item_count) = match reader.read_untagged_head()? {
        Head::Array(count) => (count, 1),
        Head::Map(count) => (count, 2),
        _ => return Ok(0),
    };
    let (depth, mut level_count) = (depth.checked_sub(1).ok_or(None)?, 0);
    while reader.has_next(&mut remaining_count) {
        for _ in 0..item_count {
            if !reader.skip_common_scalar() {
                level_count = level_count.max(skip_item(reader, depth)?);
            }
        }
    }
    Ok(level_count + 1)
}

impl<'a> Decoder<'a> {
    #[inline(always)]
    pub(super) fn new(input: &'a [u8], is_from_client: Option<fn() -> bool>) -> Self {
        let range = input.as_ptr_range();
        Self { position: range.start, end: range.end, is_from_client, failure: ManuallyDrop::new(None), buffer: None }
    }

    /// Returns the length of the unread input, which identifies a position.
    #[inline(always)]
    pub fn get_remaining_bytes(&self) -> usize {
        self.end.addr().wrapping_sub(self.position.addr())
    }

    #[inline(always)]
    pub(super) fn get_remainder(&self) -> &'a [u8] {
        // SAFETY: `position..end` is a suffix of the input.
        unsafe { std::slice::from_raw_parts(self.position, self.get_remaining_bytes()) }
    }

    #[inline(always)]
    pub(super) fn is_at_end(&self) -> bool {
        self.position == self.end
    }

    #[inline(always)]
    pub(super) fn is_stored(&self) -> bool {
        self.is_from_client.is_none()
    }

    /// Consumes `count` bytes, if there are that many.
    #[inline(always)]
    pub(super) fn take_bytes(&mut self, count: usize) -> Option<&'a [u8]> {
        let (bytes, remainder) = self.get_remainder().split_at_checked(count)?;
        self.position = self.position.with_addr(remainder.as_ptr().addr());
        Some(bytes)
    }

    #[inline(always)]
    pub(super) fn take_array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.take_bytes(N)?.try_into().ok()
    }

    /// Consumes `expected` if the input starts with it.
    #[inline(always)]
    pub fn skip_literal<const N: usize>(&mut self, expected: &[u8; N]) -> bool {
        let Some(actual) = self.get_remainder().first_chunk::<N>() else { return false };
        // A comparison of arrays would call `memcmp`.
        let mut offset = 0;
        macro_rules! compare_words {
            ($($word:ty)*) => {$(
                while let (Some(left), Some(right)) = (actual[offset..].first_chunk(), expected[offset..].first_chunk()) {
                    if <$word>::from_ne_bytes(*left) != <$word>::from_ne_bytes(*right) {
                        return false;
                    }
                    offset += size_of::<$word>();
                }
            )*};
        }
        compare_words!(u64 u32 u16 u8);
        self.take_bytes(N).is_some()
    }

    /// Consumes the next item if it is null.
    #[inline(always)]
    pub fn skip_null(&mut self) -> bool {
        self.skip_literal(&[NULL[0]])
    }

    /// Runs `read`, and consumes nothing if it returns `None`.
    #[inline(always)]
    pub(super) fn try_read<T>(&mut self, read: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        let start = self.position;
        let value = read(self);
        if value.is_none() {
            self.position = start;
        }
        value
    }

    /// Runs `read`. If it returns `None`, the next item is not the `expected` one.
    #[inline(always)]
    pub(super) fn read_expected<T>(
        &mut self,
        expected: &'static str,
        read: impl FnOnce(&mut Self) -> Option<T>,
    ) -> Decoded<T> {
        let start = self.position;
        read(self).ok_or_else(|| self.refuse_item(start, expected))
    }

    /// Reads a head of `major_type` with a definite argument.
    #[inline(always)]
    pub(super) fn take_argument(&mut self, major_type: u8) -> Option<u64> {
        match self.take_bytes(1)?[0] ^ major_type {
            information @ ..24 => Some(information.into()),
            24 => Some(self.take_bytes(1)?[0].into()),
            25 => Some(u16::from_be_bytes(self.take_array()?).into()),
            26 => Some(u32::from_be_bytes(self.take_array()?).into()),
            27 => self.take_array().map(convert_big_endian),
            _ => None,
        }
    }

    #[inline(always)]
    pub(super) fn take_string(&mut self, major_type: u8) -> Option<&'a [u8]> {
        let length = self.take_argument(major_type)?;
        self.take_bytes(length.try_into().ok()?)
    }

    pub(super) fn take_head(&mut self) -> Option<Head<'a>> {
        let mut reader = Reader::new(self.get_remainder());
        let head = reader.read_head().ok()?;
        self.take_bytes(self.get_remaining_bytes() - reader.get_remaining_bytes()).map(|_| head)
    }

    /// Reads any item of at most `depth` levels, and returns its encoding and its number of levels.
    #[inline(never)]
    pub fn read_any_item(&mut self, depth: u32) -> Decoded<(&'a [u8], u32)> {
        let (input, mut reader) = (self.get_remainder(), Reader::new(self.get_remainder()));
        match skip_item(&mut reader, depth) {
            Ok(level_count) => {
                Ok((self.take_bytes(input.len() - reader.get_remaining_bytes()).unwrap_or_default(), level_count))
            }
            Err(Some(error)) => Err(self.fail_at(input.len(), format_args!("{error}"))),
            Err(None) => Err(self.refuse_depth()),
        }
    }

    /// Runs `decode`. If that fails in a message, it skips the item, or all input if that is malformed, and returns the cause.
    #[inline(always)]
    pub fn decode_or_skip_item<T>(
        &mut self,
        depth: u32,
        decode: impl FnOnce(&mut Self, u32) -> Decoded<T>,
    ) -> Decoded<Result<T, String>> {
        let start = self.position;
        match decode(self, depth) {
            Err(_) if !self.is_stored() => Ok(Err(self.skip_invalid_item(start, depth))),
            result => result.map(Ok),
        }
    }

    #[cold]
    #[inline(never)]
    fn skip_invalid_item(&mut self, start: *const u8, depth: u32) -> String {
        let cause = self.take_failure().cause;
        self.position = start;
        if self.read_any_item(depth).is_err() {
            (self.position, *self.failure) = (self.end, None);
        }
        cause
    }

    /// Returns the levels that remain within a container.
    #[inline(always)]
    pub fn enter_container(&mut self, depth: u32) -> Decoded<u32> {
        depth.checked_sub(1).ok_or_else(|| self.refuse_depth())
    }

    /// Reads the head of an array or a map. A negative count means that a break ends the container.
    #[inline(never)]
    pub(super) fn read_count(&mut self, major_type: u8) -> Decoded<isize> {
        self.read_expected(if major_type == ARRAY { "an array" } else { "a map" }, |decoder| {
            if decoder.skip_literal(&[major_type | 31]) {
                return Some(-1);
            }
            // Every element takes at least one byte.
            let count = decoder.take_argument(major_type)?;
            (count <= decoder.get_remaining_bytes() as u64).then_some(count as isize)
        })
    }

    /// Like [`Self::read_count`], for a container that usually has `usual_count` members.
    #[inline(always)]
    pub(super) fn read_usual_count(&mut self, major_type: u8, usual_count: usize) -> Decoded<isize> {
        if usual_count < 24 && self.skip_literal(&[major_type | usual_count as u8]) {
            return Ok(usual_count as isize);
        }
        self.read_count(major_type)
    }

    /// Returns whether the container has another member, and counts it.
    #[inline(always)]
    pub fn has_next(&mut self, remaining_count: &mut isize) -> bool {
        if *remaining_count < 0 && self.skip_break() {
            *remaining_count = 0;
        }
        // Do not subtract the result of the comparison: `SimplifyComparisonIntegral` of rustc 1.95 and 1.96 miscompiles that.
        if *remaining_count == 0 {
            return false;
        }
        *remaining_count = remaining_count.wrapping_sub(1);
        true
    }

    #[cold]
    #[inline(never)]
    fn skip_break(&mut self) -> bool {
        self.skip_literal(&[BREAK])
    }

    /// Fails at the item that starts `remaining_bytes` before the end of the input.
    #[cold]
    #[inline(never)]
    pub(super) fn fail_at(&mut self, remaining_bytes: usize, cause: fmt::Arguments) -> Failed {
        *self.failure = Some(Box::new(Failure { remaining_bytes, cause: fmt::format(cause), missing_field: None }));
        Failed(())
    }

    /// Fails because the struct that starts `remaining_bytes` before the end of the input lacks the field `name`.
    #[cold]
    #[inline(never)]
    pub fn refuse_missing_field(&mut self, remaining_bytes: usize, name: &'static str) -> Failed {
        let cause = format!("missing field `{name}`");
        *self.failure = Some(Box::new(Failure { remaining_bytes, cause, missing_field: Some(name) }));
        Failed(())
    }

    #[cold]
    #[inline(never)]
    fn refuse_item(&mut self, start: *const u8, expected: &'static str) -> Failed {
        self.position = start;
        let input = self.get_remainder();
        self.fail_at(input.len(), format_args!("expected {expected}, found {}", FoundItem(input)))
    }

    #[cold]
    #[inline(never)]
    fn refuse_depth(&mut self) -> Failed {
        self.fail_at(usize::MAX, format_args!("the value is nested more than {MAX_DEPTH} levels deep"))
    }

    /// Returns the cause of a [`Failed`], or else that input remains.
    #[cold]
    #[inline(never)]
    pub(super) fn take_failure(&mut self) -> Box<Failure> {
        self.failure.take().unwrap_or_else(|| {
            let cause = format!("{} bytes follow the CBOR value", self.get_remaining_bytes());
            Box::new(Failure { remaining_bytes: usize::MAX, cause, missing_field: None })
        })
    }
}

/// It is not inlined, because Wasm needs many instructions to reverse 8 bytes.
#[inline(never)]
fn convert_big_endian(bytes: [u8; 8]) -> u64 {
    u64::from_be_bytes(bytes)
}
