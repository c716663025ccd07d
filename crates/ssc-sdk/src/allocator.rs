//! The guest allocator: a bump pointer and one free list per power of two.
//!
//! The host resets memory after every invocation, so the allocator does not coalesce. It reuses the most recently
//! freed block first, which keeps the dirty memory small. A continuation holds the bytes that differ from the initial
//! memory, so an invocation that can suspend zeroes what it frees.

use std::alloc::Layout;
use std::ptr;

const MIN_BLOCK_BYTES: usize = 16;
/// Blocks range from 16 bytes to 1 GiB.
const CLASS_COUNT: usize = 27;

/// Makes the memory up to an address accessible. Returns the new end of the heap, or `None` if that is impossible.
type GrowMemory = fn(required_end: usize) -> Option<usize>;

#[repr(C)]
struct Heap {
    /// The start of the memory that is neither allocated nor in a free list. It is aligned for the smallest block.
    top: *mut u8,
    /// The end of the memory that is known to be accessible.
    end: *mut u8,
    is_zeroing: bool,
    /// The first word of a free block points to the next one.
    free_lists: [*mut u8; CLASS_COUNT],
}

/// Returns the class of the smallest block that holds `size` bytes.
#[inline]
fn compute_class(size: usize) -> usize {
    (usize::BITS - MIN_BLOCK_BYTES.ilog2()).wrapping_sub((size.max(MIN_BLOCK_BYTES) - 1).leading_zeros()) as usize
}

impl Heap {
    const fn new(start: *mut u8, end: *mut u8) -> Self {
        Self { top: start, end, is_zeroing: false, free_lists: [ptr::null_mut(); CLASS_COUNT] }
    }

    /// Moves `top` to the end of a block of `class` at `block`.
    #[inline]
    fn extend_top(&mut self, block: *mut u8, class: usize, grow_memory: GrowMemory) -> Option<*mut u8> {
        let block_end = block.addr().checked_add(MIN_BLOCK_BYTES << class)?;
        if block_end > self.end.addr() {
            self.end = block.with_addr(grow_memory(block_end)?);
        }
        self.top = block.with_addr(block_end);
        Some(block)
    }

    /// Returns a block with the alignment of the smallest one, unless the memory must grow for it.
    #[inline(always)]
    fn take_block(&mut self, size: usize) -> Option<*mut u8> {
        let class = compute_class(size);
        let free_list = self.free_lists.get_mut(class)?;
        let block = *free_list;
        if !block.is_null() {
            // SAFETY: a block in a free list is unused, aligned, and starts with the link to the next one.
            *free_list = unsafe { block.cast::<*mut u8>().replace(ptr::null_mut()) };
            return Some(block);
        }
        let (block, block_bytes) = (self.top, MIN_BLOCK_BYTES << class);
        if self.end.addr().wrapping_sub(block.addr()) < block_bytes {
            return None;
        }
        self.top = block.wrapping_add(block_bytes);
        Some(block)
    }

    fn allocate(&mut self, layout: Layout, grow_memory: GrowMemory) -> Option<*mut u8> {
        let (class, mask) = (compute_class(layout.size()), layout.align() - 1);
        let free_block = *self.free_lists.get(class)?;
        if !free_block.is_null() && free_block.addr() & mask == 0 {
            return self.take_block(layout.size());
        }
        self.extend_top(self.top.with_addr(self.top.addr().checked_add(mask)? & !mask), class, grow_memory)
    }

    /// # Safety
    ///
    /// `block` is allocated from this heap with `size` bytes, and is not used afterwards.
    #[inline]
    unsafe fn deallocate(&mut self, block: *mut u8, size: usize) {
        if self.is_zeroing {
            // SAFETY: the block has `size` bytes.
            unsafe { block.write_bytes(0, size) };
        }
        let class = compute_class(size);
        if block.wrapping_add(MIN_BLOCK_BYTES.wrapping_shl(class as u32)) == self.top {
            self.top = block;
        } else if let Some(free_list) = self.free_lists.get_mut(class) {
            // SAFETY: every block has the size and alignment of at least one pointer.
            unsafe { block.cast::<*mut u8>().write(std::mem::replace(free_list, block)) };
        }
    }

    /// # Safety
    ///
    /// `block` is allocated from this heap with `layout`.
    unsafe fn reallocate(
        &mut self,
        block: *mut u8,
        layout: Layout,
        new_size: usize,
        grow_memory: GrowMemory,
    ) -> Option<*mut u8> {
        let (class, new_class) = (compute_class(layout.size()), compute_class(new_size));
        let is_last = block.addr() + (MIN_BLOCK_BYTES << class) == self.top.addr();
        // A free block has priority over growth in place, or a loop that regrows a buffer would never reuse one.
        if class == new_class || (is_last && self.free_lists.get(new_class)?.is_null()) {
            if self.is_zeroing && new_size < layout.size() {
                // SAFETY: the range is the part of the block that the caller gives up.
                unsafe { block.add(new_size).write_bytes(0, layout.size() - new_size) };
            }
            return if class == new_class { Some(block) } else { self.extend_top(block, new_class, grow_memory) };
        }
        let new_block = self.allocate(Layout::from_size_align(new_size, layout.align()).ok()?, grow_memory)?;
        // SAFETY: both blocks are allocated, so they are disjoint, and each has at least the copied length.
        unsafe {
            ptr::copy_nonoverlapping(block, new_block, layout.size().min(new_size));
            self.deallocate(block, layout.size());
        }
        Some(new_block)
    }
}

#[cfg(target_arch = "wasm32")]
pub use global::enable_zeroing;

#[cfg(target_arch = "wasm32")]
mod global {
    use std::alloc::{GlobalAlloc, Layout};
    use std::arch::wasm32;
    use std::cell::UnsafeCell;

    use super::{Heap, MIN_BLOCK_BYTES};

    const PAGE_BYTES: usize = 1 << 16;

    unsafe extern "C" {
        /// The linker places it after the stack and the static data, at a multiple of 16.
        static mut __heap_base: u8;
        /// The end of the initial memory.
        static mut __heap_end: u8;
    }

    #[repr(align(64))]
    struct Allocator(UnsafeCell<Heap>);

    // SAFETY: a service has one thread.
    unsafe impl Sync for Allocator {}

    #[global_allocator]
    static ALLOCATOR: Allocator = Allocator(UnsafeCell::new(Heap::new(&raw mut __heap_base, &raw mut __heap_end)));

    /// Zeroes all memory that is freed from now on.
    pub fn enable_zeroing() {
        // SAFETY: a service has one thread, and no method of the heap is running.
        unsafe { (*ALLOCATOR.0.get()).is_zeroing = true };
    }

    #[inline(never)]
    fn grow_memory(required_end: usize) -> Option<usize> {
        let (page_count, required_page_count) = (wasm32::memory_size::<0>(), required_end.div_ceil(PAGE_BYTES));
        if required_page_count > page_count && wasm32::memory_grow::<0>(required_page_count - page_count) == usize::MAX
        {
            return None;
        }
        page_count.max(required_page_count).checked_mul(PAGE_BYTES)
    }

    /// Reports the cause, which the trap that follows a null pointer would not.
    #[cold]
    fn abort_out_of_memory() -> *mut u8 {
        crate::host::abort("out of memory: the invocation exceeds its memory limit");
    }

    #[cold]
    #[inline(never)]
    fn allocate_block(layout: Layout) -> *mut u8 {
        // SAFETY: a service has one thread, and no method of the heap is running.
        unsafe { (*ALLOCATOR.0.get()).allocate(layout, grow_memory) }.unwrap_or_else(abort_out_of_memory)
    }

    /// Every block has the alignment that nearly all types need, so this function has no code for it.
    #[inline(never)]
    fn allocate_bytes(size: usize) -> *mut u8 {
        // SAFETY: as in `allocate_block`, and `size` is that of a layout.
        unsafe {
            (*ALLOCATOR.0.get())
                .take_block(size)
                .unwrap_or_else(|| allocate_block(Layout::from_size_align_unchecked(size, 1)))
        }
    }

    // SAFETY: `Heap` returns disjoint blocks of the requested size and alignment. A service has one thread and the
    // methods of `Heap` do not allocate, so each has exclusive access.
    unsafe impl GlobalAlloc for Allocator {
        #[inline]
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            if layout.align() <= MIN_BLOCK_BYTES { allocate_bytes(layout.size()) } else { allocate_block(layout) }
        }

        #[inline(never)]
        unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
            // SAFETY: the caller guarantees that `block` is allocated with `layout`.
            unsafe { (*self.0.get()).deallocate(block, layout.size()) }
        }

        #[inline(never)]
        unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
            // SAFETY: the caller guarantees that `block` is allocated with `layout`.
            unsafe { (*self.0.get()).reallocate(block, layout, new_size, grow_memory) }
                .unwrap_or_else(abort_out_of_memory)
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const ARENA_BYTES: usize = 1 << 22;

    fn create_heap(arena: &mut [u8]) -> Heap {
        let std::ops::Range { start, end } = arena.as_mut_ptr_range();
        Heap { is_zeroing: true, ..Heap::new(start.map_addr(|address| address.next_multiple_of(MIN_BLOCK_BYTES)), end) }
    }

    fn refuse_growth(_: usize) -> Option<usize> {
        None
    }

    proptest! {
        #[test]
        fn blocks_keep_their_content_and_freed_blocks_keep_only_a_link(
            operations in prop::collection::vec((0..3u8, 1..3000usize, 0..8u32, any::<prop::sample::Index>()), 1..200)
        ) {
            let mut arena = vec![0u8; ARENA_BYTES];
            let mut heap = create_heap(&mut arena);
            let mut blocks: Vec<(*mut u8, Layout, u8)> = Vec::new();
            // SAFETY: every access stays within a live block of the arena.
            unsafe {
                for (number, (kind, size, alignment_bits, index)) in operations.into_iter().enumerate() {
                    let mut layout = Layout::from_size_align(size, 1 << alignment_bits).unwrap();
                    let block = if kind == 0 || blocks.is_empty() {
                        heap.allocate(layout, refuse_growth).unwrap()
                    } else {
                        let (block, old_layout, fill) = blocks.swap_remove(index.index(blocks.len()));
                        prop_assert_eq!(std::slice::from_raw_parts(block, old_layout.size()), vec![fill; old_layout.size()]);
                        if kind == 1 {
                            heap.deallocate(block, old_layout.size());
                            continue;
                        }
                        layout = Layout::from_size_align(size, old_layout.align()).unwrap();
                        let block = heap.reallocate(block, old_layout, size, refuse_growth).unwrap();
                        let kept_bytes = size.min(old_layout.size());
                        prop_assert_eq!(std::slice::from_raw_parts(block, kept_bytes), vec![fill; kept_bytes]);
                        block
                    };
                    prop_assert_eq!(block.addr() % layout.align(), 0);
                    block.write_bytes(number as u8 + 1, size);
                    blocks.push((block, layout, number as u8 + 1));
                }
                for (block, layout, _) in blocks {
                    heap.deallocate(block, layout.size());
                }
                for mut block in heap.free_lists {
                    while !block.is_null() {
                        block = block.cast::<*mut u8>().replace(ptr::null_mut());
                    }
                }
            }
            prop_assert!(arena == vec![0; ARENA_BYTES]);
        }
    }

    #[test]
    fn a_loop_that_regrows_a_buffer_reuses_memory() {
        let mut arena = vec![0u8; 1 << 16];
        let mut heap = create_heap(&mut arena);
        let small = Layout::new::<[u8; 16]>();
        for _ in 0..1000 {
            let buffer = heap.allocate(small, refuse_growth).unwrap();
            // SAFETY: `buffer` is allocated with `small`, and then with 4096 bytes.
            unsafe {
                let buffer = heap.reallocate(buffer, small, 4096, refuse_growth).unwrap();
                heap.allocate(Layout::new::<[u8; 32]>(), refuse_growth).unwrap();
                heap.deallocate(buffer, 4096);
            }
        }
        assert_eq!(heap.allocate(Layout::new::<[u8; 1 << 16]>(), refuse_growth), None);
    }
}
