//! Writes the items of RFC 8949, each head in its shortest form.

use std::any::type_name;
use std::mem::ManuallyDrop;

use serde::Serialize;

use super::ambiguity::Samples;
use super::annotation::strip_pointers;
use super::digest::{hash_bytes, hash_integer};
use super::discriminants::DiscriminantTypes;
use super::{
    ARRAY, Annotation, Encoding, Error, ItemKind, MAX_DEPTH, NULL, SOME_HEAD, TEXT, UNSIGNED, describe_excess_depth,
};

/// CBOR output. With `RECORDS_TYPES`, it also hashes the items with their serde types, which CBOR does not distinguish.
pub struct Writer<const RECORDS_TYPES: bool = false> {
    pub(super) output: Vec<u8>,
    remaining_depth: u32,
    max_depth: u32,
    /// With `RECORDS_TYPES`, a hash of the items and their types. Otherwise, a hash of the indices of the enum variants.
    pub(super) digest: u64,
    /// With `RECORDS_TYPES`, the Rust type of the latest item that has started.
    pub(super) item_type: &'static str,
    /// Only a writer with `RECORDS_TYPES` has any, and its owner takes them.
    pub(super) samples: ManuallyDrop<Option<Box<Samples>>>,
    /// In the order of their offsets. They are owned like `samples`.
    pub(super) annotations: ManuallyDrop<Option<Vec<Annotation>>>,
    /// They are owned like `samples`.
    pub(super) discriminant_types: ManuallyDrop<DiscriminantTypes>,
    /// Whether a `char` is a text string instead of its code point.
    pub(super) writes_char_as_text: bool,
}

const MAX_HEAD_BYTES: usize = 9;

#[cold]
#[inline(never)]
fn grow_output(output: &mut Vec<u8>, byte_count: usize) {
    output.reserve(byte_count);
}

/// Appends a head and `content`.
#[inline(always)]
fn append_item(output: &mut Vec<u8>, major_type: u8, argument: u64, content: &[u8]) {
    // A slice has at most `isize::MAX` bytes, so no sum overflows.
    let (length, required_bytes) = (output.len(), content.len().wrapping_add(MAX_HEAD_BYTES));
    if output.capacity().wrapping_sub(length) < required_bytes {
        grow_output(output, required_bytes);
    }
    // SAFETY: `required_bytes` are allocated after `length`, and the new length covers only written bytes.
    unsafe {
        let start = output.as_mut_ptr().add(length);
        let head_bytes = store_head(start, major_type, argument);
        start.add(head_bytes).copy_from_nonoverlapping(content.as_ptr(), content.len());
        output.set_len(length.wrapping_add(head_bytes).wrapping_add(content.len()));
    }
}

/// Returns the size of the head.
///
/// # Safety
///
/// [`MAX_HEAD_BYTES`] must be writable at `start`.
#[inline(always)]
unsafe fn store_head(start: *mut u8, major_type: u8, argument: u64) -> usize {
    if argument >= 24 {
        // SAFETY: The caller provides the bytes.
        return unsafe { store_long_head(start, major_type, argument) };
    }
    // SAFETY: The caller provides the bytes.
    unsafe { start.write(major_type | argument as u8) };
    1
}

/// # Safety
///
/// As for [`store_head`].
#[inline]
unsafe fn store_long_head(start: *mut u8, major_type: u8, argument: u64) -> usize {
    // SAFETY: The caller provides the bytes.
    let Ok(short) = u16::try_from(argument) else { return unsafe { store_wide_head(start, major_type, argument) } };
    let (word, head_bytes) = match u32::from(short) {
        value @ ..0x100 => (value << 8 | 24, 2),
        value => (value << 16 | value & 0xff00 | 25, 3),
    };
    // SAFETY: The caller provides the bytes.
    unsafe { start.cast::<[u8; 4]>().write((word | u32::from(major_type)).to_le_bytes()) };
    head_bytes
}

/// # Safety
///
/// As for [`store_head`].
#[inline(never)]
unsafe fn store_wide_head(start: *mut u8, major_type: u8, argument: u64) -> usize {
    let (information, word, head_bytes) = if argument >> 32 == 0 { (26, argument << 32, 5) } else { (27, argument, 9) };
    // SAFETY: The caller provides the bytes.
    unsafe {
        start.write(major_type | information);
        start.add(1).cast::<[u8; 8]>().write(word.to_be_bytes());
    }
    head_bytes
}

#[inline(never)]
fn append_byte(output: &mut Vec<u8>, byte: u8) {
    output.push(byte);
}

#[inline(never)]
fn append_head(output: &mut Vec<u8>, major_type: u8, argument: u64) {
    append_item(output, major_type, argument, &[]);
}

#[inline(never)]
fn append_string(output: &mut Vec<u8>, major_type: u8, content: &[u8]) {
    append_item(output, major_type, content.len() as u64, content);
}

#[inline(never)]
fn hash_head(seed: u64, initial_byte: u8, argument: u64) -> u64 {
    hash_integer(seed.wrapping_mul(2 * u64::from(initial_byte) + 1), argument)
}

impl Writer {
    /// Starts a reply or an event. A `char` is text in it, because a client may not know its type.
    #[inline]
    pub fn for_client() -> Self {
        Self { writes_char_as_text: true, ..Self::default() }
    }
}

impl Default for Writer {
    #[inline]
    fn default() -> Self {
        Self::new(MAX_DEPTH)
    }
}

impl<const RECORDS_TYPES: bool> Writer<RECORDS_TYPES> {
    #[inline]
    pub(super) fn new(max_depth: u32) -> Self {
        Self {
            output: Vec::with_capacity(512),
            remaining_depth: max_depth,
            max_depth,
            digest: 0,
            item_type: "",
            discriminant_types: ManuallyDrop::default(),
            writes_char_as_text: false,
            annotations: ManuallyDrop::new(None),
            samples: ManuallyDrop::new(None),
        }
    }

    /// Starts an array that consists of the next `count` values.
    #[inline]
    pub fn start_array(&mut self, count: usize) -> Result<(), Error> {
        self.write_head(ARRAY, count as u64);
        self.enter_container()
    }

    /// Appends `value`, and returns its encoding.
    #[inline]
    pub fn write_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<Encoding<'_>, Error> {
        let start = self.output.len();
        self.digest = 0;
        self.write_item(value)?;
        Ok(Encoding { bytes: &self.output[start..], variant_digest: self.digest })
    }

    #[inline]
    pub(super) fn write_item<T: Serialize + ?Sized>(&mut self, item: &T) -> Result<(), Error> {
        if !RECORDS_TYPES {
            return item.serialize(self);
        }
        let start = self.output.len();
        self.item_type = type_name::<T>();
        self.digest = self.discriminant_types.hash_item(self.digest, item);
        if type_name::<T>() == "str" || type_name::<T>().ends_with("::AdjacentlyTaggedEnumVariant") {
            self.annotate_item(ItemKind::Tag, "");
        }
        item.serialize(&mut *self).map(|()| self.record_sample(type_name::<T>(), start))
    }

    #[inline(never)]
    fn record_sample(&mut self, type_name: &'static str, start: usize) {
        if let Some(samples) = &mut *self.samples {
            samples.add_item(type_name, &self.output, start);
        }
    }

    /// Returns all output.
    #[inline]
    pub fn into_bytes(self) -> Vec<u8> {
        self.output
    }

    #[inline]
    pub(super) fn record_type(&mut self, name: &str) {
        if RECORDS_TYPES {
            self.record_variant(name, 0);
        }
    }

    /// Only `index` distinguishes two variants of the enum `name` that have the same serde name.
    #[inline]
    pub(super) fn record_variant(&mut self, name: &str, index: u32) {
        let seed = self.digest ^ u64::from(index);
        self.digest = if RECORDS_TYPES {
            hash_bytes(seed, name.as_bytes())
        } else {
            seed.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(23)
        };
    }

    #[inline]
    pub(super) fn record_integer(&mut self, initial_byte: u8, value: u64) {
        if RECORDS_TYPES {
            self.digest = hash_head(self.digest, initial_byte, value);
        }
    }

    /// Describes the item that starts next, and returns the index of its annotation, if those are recorded.
    #[inline]
    pub(super) fn annotate_item(&mut self, kind: ItemKind, name: &str) -> Option<usize> {
        if RECORDS_TYPES { self.append_annotation(kind, name) } else { None }
    }

    #[inline(never)]
    fn append_annotation(&mut self, kind: ItemKind, name: &str) -> Option<usize> {
        let (annotations, offset) = (self.annotations.as_mut()?, self.output.len());
        if annotations.last().is_none_or(|last| last.offset != offset) {
            let type_digest = hash_bytes(hash_bytes(0, strip_pointers(self.item_type)), name.as_bytes());
            annotations.push(Annotation { offset, kind, type_digest, skipped_fields: Vec::new(), is_optional: false });
        }
        Some(annotations.len() - 1)
    }

    /// Marks the item at `offset` as the content of a `Some`.
    #[inline(never)]
    fn annotate_option(&mut self, offset: usize) {
        let annotations = self.annotations.iter_mut().flatten().rev();
        annotations.take_while(|item| item.offset >= offset).for_each(|item| item.is_optional |= item.offset == offset);
    }

    /// Adds the field `name` to the type of the struct with the annotation `index`.
    #[inline(never)]
    pub(super) fn annotate_field(&mut self, index: Option<usize>, name: &'static str, is_skipped: bool) {
        if let Some((annotations, index)) = self.annotations.as_mut().zip(index) {
            annotations[index].type_digest = hash_bytes(annotations[index].type_digest, name.as_bytes());
            annotations[index].skipped_fields.extend(is_skipped.then_some(name));
        }
    }

    #[inline]
    pub(super) fn enter_container(&mut self) -> Result<(), Error> {
        if self.remaining_depth == 0 {
            return Err(describe_excess_depth(self.max_depth));
        }
        self.remaining_depth -= 1;
        Ok(())
    }

    #[inline]
    pub(super) fn leave_container(&mut self) {
        self.remaining_depth = self.remaining_depth.wrapping_add(1);
    }

    #[inline]
    pub(super) fn write_byte(&mut self, byte: u8) {
        self.record_integer(0xff, byte.into());
        if RECORDS_TYPES { append_byte(&mut self.output, byte) } else { self.output.push(byte) }
    }

    #[inline]
    pub(super) fn write_head(&mut self, major_type: u8, argument: u64) {
        if RECORDS_TYPES {
            self.record_integer(major_type, argument);
            append_head(&mut self.output, major_type, argument)
        } else {
            append_item(&mut self.output, major_type, argument, &[])
        }
    }

    #[inline]
    pub(super) fn write_string(&mut self, major_type: u8, content: &[u8]) {
        if RECORDS_TYPES {
            self.digest = hash_bytes(self.digest ^ u64::from(major_type), content);
            append_string(&mut self.output, major_type, content)
        } else {
            append_item(&mut self.output, major_type, content.len() as u64, content)
        }
    }

    pub(super) fn write_char(&mut self, value: char) {
        self.record_integer(UNSIGNED, value.into());
        if self.writes_char_as_text {
            append_string(&mut self.output, TEXT, value.encode_utf8(&mut [0; 4]).as_bytes());
        } else {
            append_head(&mut self.output, UNSIGNED, value.into());
        }
    }

    /// Writes the content of a `Some`, with a tag if it would otherwise read as `None`.
    #[inline]
    pub(super) fn write_some<T: Serialize + ?Sized>(&mut self, content: &T) -> Result<(), Error> {
        let start = self.output.len();
        self.write_item(content)?;
        if RECORDS_TYPES {
            self.annotate_option(start);
        }
        let encoded = &self.output[start..];
        match encoded.first() {
            Some(first) if *first == NULL[0] || *first == SOME_HEAD[0] => {
                let length = encoded.len();
                self.insert_some_head(length)
            }
            _ => Ok(()),
        }
    }

    /// The last `content_bytes` of the output are a null with zero or more tags, each of which is a level.
    #[cold]
    fn insert_some_head(&mut self, content_bytes: usize) -> Result<(), Error> {
        if content_bytes / SOME_HEAD.len() >= self.remaining_depth as usize {
            return Err(describe_excess_depth(self.max_depth));
        }
        self.output.pop();
        self.output.extend_from_slice(&[SOME_HEAD[0], SOME_HEAD[1], NULL[0]]);
        Ok(())
    }
}
