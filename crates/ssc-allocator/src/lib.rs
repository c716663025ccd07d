//! The global allocator: mimalloc, behind an optional cache of small blocks per thread.
//!
//! mimalloc reuses a freed block only after all other free blocks of its page, and finds each through a link in the
//! previous one. In a large heap most allocations therefore miss the CPU cache. A [`ThreadCache`] returns the most
//! recently freed block of a size class, and accesses no block. See `journal/execution-speed.md`.

mod huge_pages;

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::{self, NonNull};

use mimalloc::MiMalloc;

pub use crate::huge_pages::HugePageCollapser;

/// The size and the alignment of the smallest class.
const MIN_CLASS_BYTES: usize = 16;
const MAX_CLASS_BYTES: usize = 4 << 10;
/// Sizes are multiples of [`MIN_CLASS_BYTES`], with at most four per power of two.
const CLASS_COUNT: usize = 28;
/// A cache holds at most this many blocks and bytes of each class, which is 5.4 MiB in total.
const MAX_CACHED_BLOCK_COUNT: usize = 2048;
const MAX_CACHED_BYTES: usize = 256 << 10;
/// `mi_option_purge_delay` of mimalloc 2, which the bindings omit.
const PURGE_DELAY_OPTION: libmimalloc_sys::mi_option_t = 15;

const CLASS_BYTES: [usize; CLASS_COUNT] = {
    let (mut sizes, mut class) = ([MIN_CLASS_BYTES; CLASS_COUNT], 1);
    while class < CLASS_COUNT {
        let step = (1 << sizes[class - 1].ilog2()) / 4;
        sizes[class] = sizes[class - 1] + if step > MIN_CLASS_BYTES { step } else { MIN_CLASS_BYTES };
        class += 1;
    }
    assert!(sizes[CLASS_COUNT - 1] == MAX_CLASS_BYTES);
    sizes
};

/// The smallest class that holds a size, by that size in units of [`MIN_CLASS_BYTES`].
static CLASSES: [u8; MAX_CLASS_BYTES / MIN_CLASS_BYTES + 1] = {
    let (mut classes, mut index) = ([0; MAX_CLASS_BYTES / MIN_CLASS_BYTES + 1], 1);
    while index < classes.len() {
        classes[index] =
            classes[index - 1] + (index * MIN_CLASS_BYTES > CLASS_BYTES[classes[index - 1] as usize]) as u8;
        index += 1;
    }
    classes
};

/// The free blocks of each class, the most recent one last. The vectors never grow.
type FreeBlocks = [Vec<*mut u8>; CLASS_COUNT];

thread_local! {
    /// The blocks of the thread's [`ThreadCache`], or null.
    static FREE_BLOCKS: Cell<*mut FreeBlocks> = const { Cell::new(ptr::null_mut()) };
}

#[inline]
fn find_class(layout: Layout) -> Option<usize> {
    let class = *CLASSES.get(layout.size().div_ceil(MIN_CLASS_BYTES))?;
    (layout.align() <= MIN_CLASS_BYTES).then_some(class.into())
}

/// Returns what mimalloc allocates for `layout`. Every thread rounds up, so any thread can cache any block.
#[inline]
fn round_layout(layout: Layout) -> Layout {
    find_class(layout).map_or(layout, get_class_layout)
}

#[inline]
fn get_class_layout(class: usize) -> Layout {
    // SAFETY: the alignment is a power of two, and the size is small.
    unsafe { Layout::from_size_align_unchecked(CLASS_BYTES[class], MIN_CLASS_BYTES) }
}

/// Returns the result of `access` on the cached blocks for `layout`, if the thread caches any.
///
/// # Safety
///
/// `access` must neither allocate nor free memory.
#[inline]
unsafe fn access_free_blocks<T>(layout: Layout, access: impl FnOnce(&mut Vec<*mut u8>) -> Option<T>) -> Option<T> {
    // SAFETY: a `ThreadCache` of this thread keeps the pointer valid, and `access` does not reenter this function.
    access(&mut unsafe { FREE_BLOCKS.get().as_mut() }?[find_class(layout)?])
}

/// Takes the most recent of `blocks`, and starts to load the next one, whose first write would miss the CPU cache and the TLB.
#[inline]
fn pop_block(blocks: &mut Vec<*mut u8>) -> Option<*mut u8> {
    let block = blocks.pop();
    #[cfg(target_arch = "x86_64")]
    if let Some(next_block) = blocks.last() {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: every x86-64 processor has the instruction, and it accesses no memory that a program can observe.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(next_block.cast()) }
    }
    block
}

/// The allocator for `#[global_allocator]`.
pub struct Allocator;

// SAFETY: every block comes from mimalloc with `round_layout`, which all layouts of a class share. A cached block is
// unused, and is in one cache once.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: a pop does not allocate, and the rounded size is not zero.
        unsafe { access_free_blocks(layout, pop_block).unwrap_or_else(|| MiMalloc.alloc(round_layout(layout))) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the rounded size is not zero.
        unsafe { MiMalloc.alloc_zeroed(round_layout(layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let push_block = |blocks: &mut Vec<_>| (blocks.len() < blocks.capacity()).then(|| blocks.push(block));
        // SAFETY: a push within the capacity does not allocate, and the caller guarantees that `block` has `layout`.
        unsafe {
            access_free_blocks(layout, push_block).unwrap_or_else(|| MiMalloc.dealloc(block, round_layout(layout)))
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `block` has `layout`, and that `new_size` is valid for its alignment.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (find_class(layout), find_class(new_layout)) {
                (None, None) => MiMalloc.realloc(block, layout, new_size),
                (class, new_class) if class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        ptr::copy_nonoverlapping(block, new_block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

/// Makes [`Allocator`] cache the small blocks that the current thread frees, until this value is dropped.
pub struct ThreadCache(NonNull<FreeBlocks>);

impl ThreadCache {
    /// Enables the cache.
    ///
    /// # Panics
    ///
    /// If the thread already has one.
    #[must_use = "dropping the value disables the cache"]
    pub fn enable() -> Self {
        assert!(FREE_BLOCKS.get().is_null(), "the thread already has an allocation cache");
        let blocks = CLASS_BYTES.map(|bytes| Vec::with_capacity(MAX_CACHED_BLOCK_COUNT.min(MAX_CACHED_BYTES / bytes)));
        let blocks = NonNull::from(Box::leak(Box::new(blocks)));
        FREE_BLOCKS.set(blocks.as_ptr());
        Self(blocks)
    }
}

impl Drop for ThreadCache {
    fn drop(&mut self) {
        free_cached_blocks();
        FREE_BLOCKS.set(ptr::null_mut());
        // SAFETY: the pointer is that of a leaked box. This value is not `Send`, so its only other copy is cleared.
        drop(unsafe { Box::from_raw(self.0.as_ptr()) });
    }
}

fn free_cached_blocks() {
    for layout in (0..CLASS_COUNT).map(get_class_layout) {
        // SAFETY: a pop does not allocate.
        while let Some(block) = unsafe { access_free_blocks(layout, Vec::pop) } {
            // SAFETY: a cached block is unused, and comes from mimalloc with the layout of its class.
            unsafe { MiMalloc.dealloc(block, layout) };
        }
    }
}

/// Makes mimalloc keep free memory for several blocks. With its default of 10 ms, each block pays the page faults of its
/// large buffers again; see `journal/ingress.md`. Call it before other threads start.
pub fn extend_purge_delay() {
    const PURGE_DELAY_MS: std::ffi::c_long = 250;
    // SAFETY: the option exists, and the function stores one integer.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY_OPTION, PURGE_DELAY_MS) }
}

/// Asks Linux for huge pages for the first GiB of the heap, and stops the return of free memory, which would split them.
/// This trades memory for fewer TLB misses; see `journal/ingress.md`. Call it before other threads start.
pub fn enable_huge_pages() {
    #[cfg(target_os = "linux")]
    if let Some(arena) = huge_pages::iter_arenas().next() {
        const NO_PURGE: std::ffi::c_long = -1;
        // SAFETY: an arena is a mapping of this process, the advice changes no content, and the option exists.
        unsafe {
            if libc::madvise(ptr::without_provenance_mut(arena.start), arena.len(), libc::MADV_HUGEPAGE) == 0 {
                libmimalloc_sys::mi_option_set(PURGE_DELAY_OPTION, NO_PURGE);
            }
        }
    }
}

/// Returns the free memory of the current thread to the operating system. mimalloc does so only during later
/// allocations, so an idle process would keep the garbage of its last burst of work.
pub fn release_free_memory() {
    free_cached_blocks();
    // SAFETY: the function has no precondition.
    unsafe { libmimalloc_sys::mi_collect(true) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[global_allocator]
    static ALLOCATOR: Allocator = Allocator;

    #[test]
    fn rounded_layout_holds_the_layout_and_wastes_at_most_a_quarter() {
        for (size, alignment) in (1..2 * MAX_CLASS_BYTES).flat_map(|size| [1, 16, 64].map(|bytes| (size, bytes))) {
            let rounded = round_layout(Layout::from_size_align(size, alignment).unwrap());
            assert!(rounded.align() >= alignment && (size..size + size / 4 + 16).contains(&rounded.size()), "{size}");
        }
    }

    #[test]
    fn most_recently_freed_block_is_reused_first() {
        let _cache = ThreadCache::enable();
        let [first, second] = [100, 110].map(Vec::<u8>::with_capacity);
        let addresses = [second.as_ptr(), first.as_ptr()];
        drop((first, second));
        let reused = [112, 97].map(Vec::<u8>::with_capacity);
        assert_eq!(reused.each_ref().map(|block| block.as_ptr()), addresses);
    }

    #[test]
    fn blocks_keep_their_content_across_classes_threads_and_a_full_cache() {
        let build_blocks = || Vec::from_iter((0..20_000).map(|index| vec![index as u8; index % 5000]));
        let mut blocks = std::thread::spawn(build_blocks).join().unwrap();
        let cache = ThreadCache::enable();
        for round in 1..5 {
            for (index, block) in blocks.iter_mut().enumerate() {
                block.resize(index * 37 * round % 6000, index as u8);
                block.shrink_to_fit();
            }
            assert!(blocks.iter().enumerate().all(|(index, block)| *block == vec![index as u8; block.len()]));
        }
        drop(blocks.split_off(10_000));
        release_free_memory();
        drop(blocks.split_off(5000));
        drop(cache);
        assert!(blocks.iter().enumerate().all(|(index, block)| *block == vec![index as u8; block.len()]));
    }
}
