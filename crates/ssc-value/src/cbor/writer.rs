//! Writes the items of RFC 8949, each head in its shortest form.

use std::any::type_name;
use std::mem::ManuallyDrop;

use serde::Serialize;

use super::ambiguity::Samples;
use super::digest::hash_bytes;
use super::{ARRAY, Error, MAX_DEPTH, NULL, SOME_HEAD, describe_excess_depth};

/// CBOR output. With `RECORDS_TYPES`, it also hashes the serde types of the items, which CBOR does not distinguish.
pub struct Writer<const RECORDS_TYPES: bool = false> {
    pub(super) output: Vec<u8>,
    remaining_depth: u32,
    max_depth: u32,
    pub(super) has_map: bool,
    /// The sum of the hashes of the types.
    pub(super) type_digest: u64,
    /// Only a writer with `RECORDS_TYPES` has any, and its owner takes them.
    pub(super) samples: ManuallyDrop<Option<Box<Samples>>>,
}

// Fuel is charged in advance, also for branches that are not taken, so each range of lengths has its own function.

#[inline(never)]
fn append_byte(output: &mut Vec<u8>, byte: u8) {
    output.push(byte);
}

#[inline(never)]
fn append_long_head(output: &mut Vec<u8>, major_type: u8, argument: u64) {
    match argument {
        ..=0xff => append_sized_head::<2, _>(output, major_type | 24, move || [argument as u8]),
        0x100..=0xffff => append_sized_head::<3, _>(output, major_type | 25, move || (argument as u16).to_be_bytes()),
        0x1_0000..=0xffff_ffff => {
            append_sized_head::<5, _>(output, major_type | 26, move || (argument as u32).to_be_bytes())
        }
        _ => append_sized_head::<9, _>(output, major_type | 27, move || argument.to_be_bytes()),
    }
}

#[inline(never)]
fn append_sized_head<const N: usize, A: AsRef<[u8]>>(
    output: &mut Vec<u8>,
    initial_byte: u8,
    encode_argument: impl FnOnce() -> A,
) {
    let mut head = [initial_byte; N];
    head[1..].copy_from_slice(encode_argument().as_ref());
    output.extend_from_slice(&head);
}

#[inline(always)]
fn append_head(output: &mut Vec<u8>, major_type: u8, argument: u64) {
    if argument < 24 {
        append_byte(output, major_type | argument as u8);
    } else {
        append_long_head(output, major_type, argument);
    }
}

#[inline(never)]
fn append_string(output: &mut Vec<u8>, major_type: u8, content: &[u8]) {
    append_head(output, major_type, content.len() as u64);
    output.extend_from_slice(content);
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
            has_map: false,
            type_digest: 0,
            samples: ManuallyDrop::new(None),
        }
    }

    /// Returns whether the output has a map at any depth.
    #[inline]
    pub fn has_map(&self) -> bool {
        self.has_map
    }

    /// Starts an array that consists of the next `count` values.
    #[inline]
    pub fn start_array(&mut self, count: usize) -> Result<(), Error> {
        self.write_head(ARRAY, count as u64);
        self.enter_container()
    }

    /// Appends `value`, and returns its encoding.
    #[inline]
    pub fn write_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<&[u8], Error> {
        let start = self.output.len();
        self.write_item(value)?;
        Ok(&self.output[start..])
    }

    #[inline]
    pub(super) fn write_item<T: Serialize + ?Sized>(&mut self, item: &T) -> Result<(), Error> {
        if !RECORDS_TYPES {
            return item.serialize(self);
        }
        let start = self.output.len();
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
            self.type_digest = self.type_digest.wrapping_add(hash_bytes(0, name.as_bytes()));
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
        append_byte(&mut self.output, byte);
    }

    #[inline]
    pub(super) fn write_head(&mut self, major_type: u8, argument: u64) {
        append_head(&mut self.output, major_type, argument);
    }

    #[inline]
    pub(super) fn write_string(&mut self, major_type: u8, content: &[u8]) {
        append_string(&mut self.output, major_type, content);
    }

    /// Writes the content of a `Some`, with a tag if it would otherwise read as `None`.
    #[inline]
    pub(super) fn write_some<T: Serialize + ?Sized>(&mut self, content: &T) -> Result<(), Error> {
        let encoded = self.write_value(content)?;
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
