//! Writes the items of RFC 8949, each head in its shortest form.

use std::borrow::Cow;
use std::mem::{ManuallyDrop, MaybeUninit};

use super::{Destination, Encode, ValueError};
use crate::cbor::{BYTES, NEGATIVE, NEGATIVE_BIGNUM_TAG, NULL, POSITIVE_BIGNUM_TAG, TAG, UNSIGNED};

const MAX_HEAD_BYTES: usize = 9;

/// CBOR output. It keeps the first error, so that encoding functions need not return one.
pub struct Encoder {
    /// The output is `start..position`, in a buffer that extends to `end`.
    position: *mut u8,
    end: *mut u8,
    start: *mut u8,
    /// Whether the buffer is the allocation of a `Vec<u8>` that the encoder owns.
    is_allocated: bool,
    pub(super) destination: Destination,
    /// See [`encode_without_defaults`](super::encode_without_defaults).
    pub omits_defaults: bool,
    error: ManuallyDrop<Option<ValueError>>,
}

/// Returns the end of the head. It has no call, so a guest runs it without a stack check.
///
/// # Safety
///
/// [`MAX_HEAD_BYTES`] must be writable at `start`.
#[cfg_attr(target_arch = "wasm32", inline(never))]
#[cfg_attr(not(target_arch = "wasm32"), inline)]
unsafe fn store_head(start: *mut u8, major_type: u8, argument: u64) -> *mut u8 {
    // SAFETY: The caller provides the bytes.
    unsafe {
        if let Ok(word) = u32::try_from(argument) {
            return store_short_head(start, major_type, word);
        }
        start.write(major_type | 27);
        start.add(1).cast::<[u8; 8]>().write(argument.to_be_bytes());
        start.add(9)
    }
}

/// # Safety
///
/// As for [`store_head`].
#[inline(always)]
unsafe fn store_short_head(start: *mut u8, major_type: u8, argument: u32) -> *mut u8 {
    // SAFETY: The caller provides the bytes.
    unsafe {
        if argument < 0x100 {
            // Both sizes are frequent, so a branch would often be mispredicted.
            start.cast::<[u8; 2]>().write([major_type | argument.min(24) as u8, argument as u8]);
            start.add(if argument < 24 { 1 } else { 2 })
        } else if argument < 0x1_0000 {
            start.cast::<[u8; 3]>().write([major_type | 25, (argument >> 8) as u8, argument as u8]);
            start.add(3)
        } else {
            start.write(major_type | 26);
            start.add(1).cast::<[u8; 4]>().write(argument.to_be_bytes());
            start.add(5)
        }
    }
}

/// Returns the end of the string.
///
/// # Safety
///
/// [`MAX_HEAD_BYTES`] and the length of `content` must be writable at `start`.
#[inline(never)]
unsafe fn store_string(start: *mut u8, major_type: u8, content: &[u8]) -> *mut u8 {
    // SAFETY: The caller provides the bytes.
    unsafe {
        let start = match u32::try_from(content.len()) {
            Ok(length) => store_short_head(start, major_type, length),
            Err(_) => store_head(start, major_type, content.len() as u64),
        };
        start.copy_from_nonoverlapping(content.as_ptr(), content.len());
        start.add(content.len())
    }
}

/// Like [`encode`](super::encode), but it allocates only if the encoding does not fit into `buffer`.
#[inline(always)]
pub fn encode_into<'a, T: Encode + ?Sized, const N: usize>(
    value: &T,
    destination: Destination,
    buffer: &'a mut MaybeUninit<[u8; N]>,
) -> Result<Cow<'a, [u8]>, ValueError> {
    let mut encoder = Encoder::with_buffer(buffer.as_mut_ptr().cast(), N, destination);
    value.encode_item(&mut encoder, destination.get_max_depth());
    if encoder.is_allocated || encoder.error.is_some() {
        return encoder.take_result().map(Cow::Owned);
    }
    // SAFETY: The output is the initialized start of `buffer`.
    Ok(Cow::Borrowed(unsafe { std::slice::from_raw_parts(encoder.start, encoder.get_output().len()) }))
}

impl Drop for Encoder {
    #[inline(always)]
    fn drop(&mut self) {
        if self.is_allocated {
            drop(self.take_output());
        }
    }
}

impl Encoder {
    /// Starts a value for `destination`.
    #[inline]
    pub fn new(destination: Destination) -> Self {
        let mut encoder = Self::with_buffer(std::ptr::dangling_mut(), 0, destination);
        encoder.set_output(Vec::with_capacity(512));
        encoder
    }

    /// The `capacity` bytes at `start` must outlive the result.
    #[inline(always)]
    fn with_buffer(start: *mut u8, capacity: usize, destination: Destination) -> Self {
        let (end, error) = (start.wrapping_add(capacity), ManuallyDrop::new(None));
        Self { position: start, end, start, is_allocated: false, destination, omits_defaults: false, error }
    }

    /// Returns all output, or the first error.
    #[inline]
    pub fn into_bytes(mut self) -> Result<Vec<u8>, ValueError> {
        self.take_result()
    }

    #[inline(never)]
    fn take_result(&mut self) -> Result<Vec<u8>, ValueError> {
        self.error.take().map_or(Ok(self.take_output()), Err)
    }

    #[inline(always)]
    pub(crate) fn get_output(&self) -> &[u8] {
        // SAFETY: The bytes before `position` are written.
        unsafe { std::slice::from_raw_parts(self.start, self.position.offset_from_unsigned(self.start)) }
    }

    /// Leaves the encoder without a buffer.
    #[inline(never)]
    pub(crate) fn take_output(&mut self) -> Vec<u8> {
        let output = match std::mem::take(&mut self.is_allocated) {
            // SAFETY: These are the parts that `set_output` has stored.
            true => unsafe {
                Vec::from_raw_parts(self.start, self.get_output().len(), self.end.offset_from_unsigned(self.start))
            },
            false => self.get_output().to_vec(),
        };
        [self.start, self.position, self.end] = [std::ptr::dangling_mut(); 3];
        output
    }

    /// Continues after `output`. An allocated buffer must have been taken.
    #[inline(always)]
    pub(crate) fn set_output(&mut self, output: Vec<u8>) {
        let (start, length, capacity) = output.into_raw_parts();
        [self.start, self.position, self.end] = [start, start.wrapping_add(length), start.wrapping_add(capacity)];
        self.is_allocated = true;
    }

    #[cold]
    #[inline(never)]
    pub(super) fn record_error(&mut self, cause: std::fmt::Arguments) {
        self.error.get_or_insert_with(|| ValueError::new(cause));
    }

    #[cold]
    #[inline(never)]
    pub(super) fn refuse_depth(&mut self) {
        let max_depth = self.destination.get_max_depth();
        self.record_error(format_args!("the value is nested more than {max_depth} levels deep"));
    }

    /// Returns the levels that remain within a container. If there are none, the caller must return.
    #[inline(always)]
    pub fn enter_container(&mut self, depth: u32) -> Option<u32> {
        if depth == 0 {
            self.refuse_depth();
        }
        depth.checked_sub(1)
    }

    #[cold]
    #[inline(never)]
    fn grow_output(&mut self, byte_count: usize) {
        let mut output = self.take_output();
        output.reserve(byte_count);
        self.set_output(output);
    }

    /// Returns the end of the output, after which `byte_count` bytes are allocated.
    #[inline(always)]
    fn reserve_bytes(&mut self, byte_count: usize) -> *mut u8 {
        if self.end.addr().wrapping_sub(self.position.addr()) < byte_count {
            self.grow_output(byte_count);
        }
        self.position
    }

    /// Returns the size of the output.
    #[inline(always)]
    pub fn get_length(&self) -> usize {
        self.get_output().len()
    }

    /// If the field `value` equals `default`, or is null without one, it removes one entry from the head of the map that ends at
    /// `head_end`, and returns `true`.
    #[cold]
    #[inline(never)]
    pub fn omit_default_field<T: Encode>(&mut self, head_end: usize, value: &T, default: Option<fn() -> T>) -> bool {
        if default.is_none() && !value.needs_some_tag() {
            return false;
        }
        let (start, depth) = (self.get_length(), self.destination.get_max_depth());
        // A default may contain the field that has it.
        self.omits_defaults = false;
        value.encode_item(self, depth);
        let value_end = self.get_length();
        match default {
            Some(build_default) => build_default().encode_item(self, depth),
            None => self.write_raw(NULL),
        }
        self.omits_defaults = true;
        self.finish_omission(head_end, start, value_end)
    }

    /// Removes the two items from `start` on, of which the first ends at `value_end`, and returns whether they were equal.
    #[inline(never)]
    fn finish_omission(&mut self, head_end: usize, start: usize, value_end: usize) -> bool {
        let mut output = self.take_output();
        let is_equal = output[start..value_end] == output[value_end..];
        output.truncate(start);
        if is_equal {
            // The head ends with its count in big-endian order, which is not 0.
            for byte in output[..head_end].iter_mut().rev() {
                *byte = byte.wrapping_sub(1);
                if *byte != u8::MAX {
                    break;
                }
            }
        }
        self.set_output(output);
        is_equal
    }

    /// Appends `bytes`, which are already encoded.
    #[inline(always)]
    pub fn write_raw(&mut self, bytes: &[u8]) {
        let start = self.reserve_bytes(bytes.len());
        // SAFETY: The bytes are reserved.
        unsafe {
            start.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len());
            self.position = start.add(bytes.len());
        }
    }

    #[inline(always)]
    pub(crate) fn write_head(&mut self, major_type: u8, argument: u64) {
        // SAFETY: The bytes are reserved.
        self.position = unsafe { store_head(self.reserve_bytes(MAX_HEAD_BYTES), major_type, argument) };
    }

    #[inline(always)]
    pub(super) fn write_string(&mut self, major_type: u8, content: &[u8]) {
        // A slice has at most `isize::MAX` bytes, so the sum does not overflow.
        let start = self.reserve_bytes(content.len().wrapping_add(MAX_HEAD_BYTES));
        // SAFETY: The bytes are reserved.
        self.position = unsafe { store_string(start, major_type, content) };
    }

    #[inline]
    pub(super) fn write_unsigned(&mut self, value: u64) {
        self.write_head(UNSIGNED, value);
    }

    #[inline]
    pub(super) fn write_signed(&mut self, value: i64) {
        self.write_head(if value < 0 { NEGATIVE } else { UNSIGNED }, value.max(!value) as u64);
    }

    pub(super) fn write_wide_unsigned(&mut self, value: u128) {
        self.write_magnitude(UNSIGNED, POSITIVE_BIGNUM_TAG, value);
    }

    pub(super) fn write_wide_signed(&mut self, value: i128) {
        match u128::try_from(value) {
            Ok(value) => self.write_wide_unsigned(value),
            Err(_) => self.write_magnitude(NEGATIVE, NEGATIVE_BIGNUM_TAG, !value as u128),
        }
    }

    fn write_magnitude(&mut self, major_type: u8, bignum_tag: u64, magnitude: u128) {
        if let Ok(magnitude) = u64::try_from(magnitude) {
            return self.write_head(major_type, magnitude);
        }
        self.write_head(TAG, bignum_tag);
        self.write_string(BYTES, &magnitude.to_be_bytes()[magnitude.leading_zeros() as usize / 8..]);
    }
}
