//! The format of a continuation: the difference between a suspended instance and its initial state.
//!
//! ```text
//! u8      format version
//! varint  memory size in pages
//! varint  for each mutable global: its bits XOR its initial bits
//! then, for each maximal run of 8-byte words that differ from the initial memory:
//! varint  words since the end of the previous run
//! varint  words in the run
//! bytes   their content
//! ```
//!
//! Varints are unsigned LEB128. The encoding depends on the content of the memory only, not on the dirty lines.

use std::ops::Range;

use wasmparser::BinaryReader;

use crate::memory::GuestMemory;
use crate::{MAX_MEMORY_BYTES, PAGE_BYTES, RuntimeError};

const FORMAT_VERSION: u8 = 1;
const WORD_BYTES: usize = 8;
const MALFORMED: RuntimeError = RuntimeError::InvalidContinuation("it is truncated or belongs to another module");

/// Appends a continuation to `output`. The dirty ranges of `memory` must have been collected.
///
/// The first `shadow_stack_bytes` of the memory are left out.
pub fn encode_continuation(
    memory: &GuestMemory,
    shadow_stack_bytes: usize,
    global_differences: impl Iterator<Item = u64>,
    output: &mut Vec<u8>,
) {
    let bytes = memory.get_bytes();
    output.push(FORMAT_VERSION);
    write_varint(output, (bytes.len() / PAGE_BYTES) as u64);
    global_differences.for_each(|difference| write_varint(output, difference));

    // The word after a dirty range is unchanged, so no run spans two ranges.
    let mut previous_end = 0;
    let first_address = shadow_stack_bytes - shadow_stack_bytes % WORD_BYTES;
    for range in memory.get_dirty_ranges().iter().filter(|range| range.end > first_address) {
        let range = range.start.max(first_address)..range.end;
        visit_changed_runs(&bytes[range.clone()], memory.get_image().get_prefix(range.clone()), |run| {
            let (start, end) = (range.start + run.start, range.start + run.end);
            write_varint(output, ((start - previous_end) / WORD_BYTES) as u64);
            write_varint(output, (run.len() / WORD_BYTES) as u64);
            output.extend_from_slice(&bytes[start..end]);
            previous_end = end;
        });
    }
}

/// Visits the byte range of each run of words in which `current` differs from `initial` padded with zeros.
fn visit_changed_runs(current: &[u8], initial: &[u8], mut visit: impl FnMut(Range<usize>)) {
    let (current, initial) = (current.as_chunks::<WORD_BYTES>().0, initial.as_chunks::<WORD_BYTES>().0);
    // Most runs are short, so a branch per word would often be mispredicted.
    let (mut run_start, mut previous_bit) = (None, 0);
    for (first_index, words) in (0..).step_by(64).zip(current.chunks(64)) {
        let initial = initial.get(first_index..).unwrap_or_default();
        let (compared, rest) = words.split_at(initial.len().min(words.len()));
        let changes = rest.iter().rfold(0u64, |bits, word| bits << 1 | u64::from(*word != [0; WORD_BYTES]));
        let changes =
            compared.iter().zip(initial).rfold(changes, |bits, (word, old)| bits << 1 | u64::from(word != old));
        let mut boundaries = changes ^ (changes << 1 | previous_bit);
        previous_bit = changes >> 63;
        while boundaries != 0 {
            let offset = (first_index + boundaries.trailing_zeros() as usize) * WORD_BYTES;
            match run_start.take() {
                Some(start) => visit(start..offset),
                None => run_start = Some(offset),
            }
            boundaries &= boundaries - 1;
        }
    }
    if let Some(start) = run_start {
        visit(start..size_of_val(current));
    }
}

fn write_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Applies `continuation` to a memory in its initial state, and stores the difference of each mutable global.
pub fn restore_continuation(
    continuation: &[u8],
    memory: &mut GuestMemory,
    global_differences: &mut [u64],
) -> Result<(), RuntimeError> {
    let Some((&FORMAT_VERSION, rest)) = continuation.split_first() else {
        return Err(RuntimeError::InvalidContinuation("its format version is not supported"));
    };
    let mut reader = BinaryReader::new(rest, 0);
    let size_bytes = read_size(&mut reader, PAGE_BYTES)?;
    if size_bytes < memory.get_image().size_bytes {
        return Err(MALFORMED);
    }
    memory.set_size(size_bytes)?;
    for difference in global_differences {
        *difference = reader.read_var_u64().map_err(|_| MALFORMED)?;
    }
    let mut address = 0;
    while !reader.eof() {
        address += read_size(&mut reader, WORD_BYTES)?;
        let length = read_size(&mut reader, WORD_BYTES)?;
        let content = reader.read_bytes(length).map_err(|_| MALFORMED)?;
        memory.write_bytes(address, content).ok_or(MALFORMED)?;
        address += length;
    }
    Ok(())
}

/// Reads a count of units, and returns their size if a memory can hold them.
#[inline]
fn read_size(reader: &mut BinaryReader, unit_bytes: usize) -> Result<usize, RuntimeError> {
    match reader.read_var_u32() {
        Ok(count) if count as usize <= MAX_MEMORY_BYTES / unit_bytes => Ok(count as usize * unit_bytes),
        _ => Err(MALFORMED),
    }
}
