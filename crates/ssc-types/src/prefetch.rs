//! Hints to the CPU cache. Misses that are requested together overlap; dependent ones take over 100 ns each.

const CACHE_LINE_BYTES: usize = 64;

/// Starts to load the memory of `value`, without waiting for it. It does nothing on processors other than x86-64.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    let misalignment = start.addr() % CACHE_LINE_BYTES;
    for offset in (0..misalignment + size_of_val(value)).step_by(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_sub(misalignment).wrapping_add(offset));
    }
}

#[cfg(target_arch = "x86_64")]
#[inline]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: Every x86-64 processor has the instruction, and it accesses no memory that a program can observe.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_: *const i8) {}
