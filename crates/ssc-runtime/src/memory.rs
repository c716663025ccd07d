//! The linear memory of an instance: its size, its dirty lines and its exact reset.
//!
//! The engine cannot shrink a memory, so for the engine it always has the maximum size. The pages above the guest's
//! size are inaccessible, which makes a load or store there trap at no cost to any other access.
//!
//! Between transactions the memory equals the initial image, and the dirty map is zero. During a transaction every
//! changed byte is in a marked line, or in the [`OVERHANG_BYTES`] after one.

use std::ops::Range;
use std::ptr::NonNull;
use std::sync::Arc;

use rustix::mm::{self, MapFlags, MprotectFlags, ProtFlags};

use crate::limits::Limit;
use crate::{MAX_MEMORY_BYTES, PAGE_BYTES, RuntimeError, fuel};

/// The memory that one byte of the dirty map stands for.
pub const LINE_BYTES: usize = 256;
/// Stores whose offsets from one address are in the same window of this size share a write barrier.
pub const WINDOW_BYTES: usize = 192;
/// How far a store may reach beyond the line that its barrier marks: a window, and the width of a store.
const OVERHANG_BYTES: usize = WINDOW_BYTES + 8;
/// The control memory starts with the dirty map, so that a barrier adds no offset. The counters follow it.
pub const DIRTY_MAP_BYTES: usize = MAX_MEMORY_BYTES / LINE_BYTES;
/// From this offset, the control memory has 8 bytes for each mutable global.
pub const GLOBALS_OFFSET: usize = DIRTY_MAP_BYTES + 32;
/// The table index of an indirect call, for its selector, as an `i32`.
pub const CALLEE_OFFSET: usize = GLOBALS_OFFSET + 8 * Limit::GLOBALS.maximum;
pub const CONTROL_BYTES: usize = CALLEE_OFFSET + 4;
/// The dirty map is scanned in chunks of this size, which divides the number of lines in a page.
const SCAN_CHUNK_BYTES: usize = 64;
const PAGE_LINE_COUNT: usize = PAGE_BYTES / LINE_BYTES;
/// The pages of the counters, the page tables of both memories, and the store.
const INSTANCE_OVERHEAD_BYTES: usize = 48 << 10;
/// How much grown memory stays resident after a reset.
pub const RETAINED_GROWN_BYTES: usize = 2 << 20;

/// An `i64` in the control memory. The host would need about 25 ns to access a Wasm global.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Counter {
    /// The remaining fuel. It is negative once the fuel is exhausted.
    Fuel,
    /// The stack that remains for the callee of the next call. It is negative after an overflow.
    Stack,
    /// The size of the guest's memory.
    MemoryBytes,
    /// The fuel that a load costs at that size, beyond its first unit.
    LoadSurcharge,
}

impl Counter {
    pub fn get_offset(self) -> usize {
        DIRTY_MAP_BYTES + self as usize * size_of::<i64>()
    }
}

/// The initial content of a memory.
pub struct MemoryImage {
    /// The content up to the end of the last data segment, padded to whole lines. The rest is zero.
    pub content: Vec<u8>,
    /// The range of `content` that holds all data segments.
    pub data_range: Range<usize>,
    pub size_bytes: usize,
}

impl MemoryImage {
    pub fn new(size_bytes: usize, segments: &[(usize, &[u8])]) -> Self {
        let start = segments.iter().map(|(address, _)| *address).min().unwrap_or(0);
        let end = segments.iter().map(|(address, data)| address + data.len()).max().unwrap_or(0);
        let mut content = vec![0; end.next_multiple_of(LINE_BYTES)];
        for &(address, data) in segments {
            content[address..address + data.len()].copy_from_slice(data);
        }
        Self { content, data_range: start..end, size_bytes }
    }

    /// Returns the prefix of `range` that [`Self::content`] holds. The rest of the range is zero.
    pub fn get_prefix(&self, range: Range<usize>) -> &[u8] {
        &self.content[range.start.min(self.content.len())..range.end.min(self.content.len())]
    }
}

pub struct GuestMemory {
    base: NonNull<u8>,
    control: NonNull<u8>,
    size_bytes: usize,
    /// The grown memory that earlier transactions have left resident.
    retained_bytes: usize,
    image: Arc<MemoryImage>,
    /// The result of [`Self::collect_dirty_ranges`]: sorted, disjoint, and aligned to 8 bytes.
    dirty_ranges: Vec<Range<usize>>,
}

// SAFETY: The pointers refer to the mappings of one store, which owns this value and moves between threads with it.
unsafe impl Send for GuestMemory {}

impl GuestMemory {
    /// Writes the image and protects the pages above it.
    ///
    /// # Safety
    ///
    /// `base` and `control` must be zeroed, page-aligned, private anonymous mappings of [`MAX_MEMORY_BYTES`] and
    /// [`CONTROL_BYTES`]. They must stay valid while the result is used, and nothing else may access them during a
    /// borrow of the result.
    pub unsafe fn new(base: NonNull<u8>, control: NonNull<u8>, image: Arc<MemoryImage>) -> Result<Self, RuntimeError> {
        let mut memory =
            Self { base, control, size_bytes: MAX_MEMORY_BYTES, retained_bytes: 0, image, dirty_ranges: Vec::new() };
        let image = Arc::clone(&memory.image);
        memory.set_size(image.size_bytes)?;
        memory.get_parts().0[image.data_range.clone()].copy_from_slice(&image.content[image.data_range.clone()]);
        Ok(memory)
    }

    pub fn get_counter(&self, counter: Counter) -> i64 {
        // SAFETY: The counters are aligned and within the control memory, by the contract of `new`.
        i64::from_le(unsafe { self.control.add(counter.get_offset()).cast().read() })
    }

    pub fn set_counter(&mut self, counter: Counter, value: i64) {
        // SAFETY: As in `get_counter`.
        unsafe { self.control.add(counter.get_offset()).cast().write(value.to_le()) }
    }

    /// Returns the bits of the mutable globals, in little-endian order and zero-extended.
    pub fn get_globals(&mut self) -> &mut [[u8; 8]; Limit::GLOBALS.maximum] {
        // SAFETY: The range is within the control memory, and `self` is borrowed exclusively.
        unsafe { self.control.add(GLOBALS_OFFSET).cast().as_mut() }
    }

    /// Returns the most memory that can be resident now, between transactions.
    pub fn measure_bytes(&self) -> usize {
        let guest_bytes = self.image.size_bytes + self.retained_bytes;
        guest_bytes + guest_bytes / LINE_BYTES + INSTANCE_OVERHEAD_BYTES
    }

    pub fn get_image(&self) -> &MemoryImage {
        &self.image
    }

    /// Returns the accessible memory.
    pub fn get_bytes(&self) -> &[u8] {
        // SAFETY: The first `size_bytes` are accessible, by the contract of `new` and by `set_size`.
        unsafe { std::slice::from_raw_parts(self.base.as_ptr(), self.size_bytes) }
    }

    /// Returns the accessible memory, its part of the dirty map, the image and the dirty ranges.
    fn get_parts(&mut self) -> (&mut [u8], &mut [u8], &MemoryImage, &mut Vec<Range<usize>>) {
        // SAFETY: As in `get_bytes`. The mappings are distinct, and `self` is borrowed exclusively.
        let (bytes, dirty_map) = unsafe {
            (
                std::slice::from_raw_parts_mut(self.base.as_ptr(), self.size_bytes),
                std::slice::from_raw_parts_mut(self.control.as_ptr(), self.size_bytes / LINE_BYTES),
            )
        };
        (bytes, dirty_map, &self.image, &mut self.dirty_ranges)
    }

    /// Writes `data` at `address` and marks its lines, or returns `None` if the range is out of bounds.
    pub fn write_bytes(&mut self, address: usize, data: &[u8]) -> Option<()> {
        let (bytes, dirty_map, ..) = self.get_parts();
        let end = address.checked_add(data.len())?;
        bytes.get_mut(address..end)?.copy_from_slice(data);
        if !data.is_empty() {
            match &mut dirty_map[address / LINE_BYTES..end.div_ceil(LINE_BYTES)] {
                [mark] => *mark = 1,
                marks => marks.fill(1),
            }
        }
        Some(())
    }

    /// Marks the last line. On some processors, a store across the end writes its first bytes before it traps.
    pub fn mark_last_line(&mut self) {
        if let Some(mark) = self.get_parts().1.last_mut() {
            *mark = 1;
        }
    }

    /// Changes the accessible size to a whole number of pages. Pages that are removed must be zero.
    pub fn set_size(&mut self, size_bytes: usize) -> Result<(), RuntimeError> {
        assert!(size_bytes <= MAX_MEMORY_BYTES, "size_bytes = {size_bytes}");
        if size_bytes == self.size_bytes {
            return Ok(());
        }
        let flags = if size_bytes > self.size_bytes {
            MprotectFlags::READ | MprotectFlags::WRITE
        } else {
            MprotectFlags::empty()
        };
        let (start, length) = (size_bytes.min(self.size_bytes), size_bytes.abs_diff(self.size_bytes));
        // SAFETY: The range is within the mapping, and no reference into it exists.
        unsafe { mm::mprotect(self.base.add(start).as_ptr().cast(), length, flags) }
            .map_err(|error| RuntimeError::Engine(format!("cannot resize a memory to {size_bytes} bytes: {error}")))?;
        self.size_bytes = size_bytes;
        self.set_counter(Counter::MemoryBytes, size_bytes as i64);
        self.set_counter(Counter::LoadSurcharge, size_bytes as i64 >> fuel::LOADED_MEMORY_SHIFT);
        Ok(())
    }

    /// Clears the dirty map, records the ranges that may have changed, and returns the number of marked lines.
    pub fn collect_dirty_ranges(&mut self) -> usize {
        let (bytes, dirty_map, _, ranges) = self.get_parts();
        let mut line_count = 0;
        for (page_index, page) in dirty_map.as_chunks_mut::<PAGE_LINE_COUNT>().0.iter_mut().enumerate() {
            if is_zero(page) {
                continue;
            }
            for (chunk_index, chunk) in page.as_chunks_mut::<SCAN_CHUNK_BYTES>().0.iter_mut().enumerate() {
                if is_zero(chunk) {
                    continue;
                }
                let first_line = page_index * PAGE_LINE_COUNT + chunk_index * SCAN_CHUNK_BYTES;
                // The product gathers the lowest bit of each byte in the highest byte.
                let gather_marks = |word: &[u8; 8]| u64::from_le_bytes(*word).wrapping_mul(0x0102_0408_1020_4080) >> 56;
                let mut marks = chunk.as_chunks().0.iter().rfold(0, |marks, word| marks << 8 | gather_marks(word));
                while marks != 0 {
                    let offset = marks.trailing_zeros() as usize;
                    let (line, run_length) = (first_line + offset, (marks >> offset).trailing_ones() as usize);
                    let (start, end) =
                        (line * LINE_BYTES, bytes.len().min((line + run_length) * LINE_BYTES + OVERHANG_BYTES));
                    match ranges.last_mut() {
                        Some(last) if last.end >= start => last.end = end,
                        _ => ranges.push(start..end),
                    }
                    line_count += run_length;
                    marks &= marks.wrapping_add(1 << offset);
                }
                chunk.fill(0);
            }
        }
        line_count
    }

    pub fn get_dirty_ranges(&self) -> &[Range<usize>] {
        &self.dirty_ranges
    }

    /// Restores the image and its size, after [`Self::collect_dirty_ranges`].
    pub fn reset_to_image(&mut self) -> Result<(), RuntimeError> {
        let (bytes, _, image, ranges) = self.get_parts();
        for range in ranges.drain(..) {
            // Most ranges are in the stack or the heap. Copying their zeros from the image would miss the CPU cache.
            let data_range = range.start.max(image.data_range.start)..range.end.min(image.data_range.end);
            if data_range != range {
                bytes[range].fill(0);
            }
            if !data_range.is_empty() {
                bytes[data_range.clone()].copy_from_slice(&image.content[data_range]);
            }
        }
        let (grown_end, retained_end) = (self.size_bytes, self.image.size_bytes + RETAINED_GROWN_BYTES);
        self.set_size(self.image.size_bytes)?;
        self.retained_bytes = self.retained_bytes.max(grown_end.min(retained_end) - self.image.size_bytes);
        if grown_end > retained_end {
            // SAFETY: The range is an inaccessible, zeroed part of the mapping, and is replaced by the same.
            unsafe {
                let (start, flags) = (self.base.add(retained_end).as_ptr().cast(), MapFlags::PRIVATE | MapFlags::FIXED);
                mm::mmap_anonymous(start, grown_end - retained_end, ProtFlags::empty(), flags)
            }
            .map_err(|error| RuntimeError::Engine(format!("cannot release grown memory: {error}")))?;
        }
        Ok(())
    }
}

fn is_zero<const N: usize>(marks: &[u8; N]) -> bool {
    marks.as_chunks().0.iter().fold(0, |marks, word| marks | u64::from_le_bytes(*word)) == 0
}
