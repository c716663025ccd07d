//! Huge pages for the dense parts of a busy heap. The accesses of a replica are scattered, so with small pages most of
//! its cache misses are also TLB misses; see `journal/huge-pages.md`.
//!
//! Huge pages at fault time would add tens of MiB to an idle replica, and could stall a block for a compaction. So the heap
//! has small pages, and another thread *collapses* each aligned range that is mostly resident. That needs Linux 6.1.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

const HUGE_PAGE_BYTES: usize = 2 << 20;
const PAGES_PER_RANGE: usize = HUGE_PAGE_BYTES / (4 << 10);
/// A collapse makes the other pages resident too, so it adds at most a third to the memory of a range.
const MIN_RESIDENT_PAGE_COUNT: usize = PAGES_PER_RANGE * 3 / 4;
/// The thread uses at most one core divided by this. In a virtual machine, a collapse can take 5 ms.
const CPU_TIME_DIVISOR: u32 = 50;
/// The kernel splits a huge page when a part is freed, and does not report that. So a range is collapsed again, after
/// a number of passes that doubles within these bounds. A range whose content is short-lived thus costs little.
const MIN_REPEAT_PASS_COUNT: u64 = 16;
const MAX_REPEAT_PASS_COUNT: u64 = 256;

/// Returns the addresses of each arena of mimalloc.
pub(crate) fn iter_arenas() -> impl Iterator<Item = Range<usize>> {
    unsafe extern "C" {
        /// Part of the public header of mimalloc 2, which the bindings omit.
        fn mi_arena_area(arena: std::ffi::c_int, size: *mut usize) -> *mut std::ffi::c_void;
    }
    (1..).map_while(|arena| {
        let mut size = 0;
        // SAFETY: the function returns null for an arena that does not exist.
        let start = unsafe { mi_arena_area(arena, &mut size) }.addr();
        (start != 0).then_some(start..start + size)
    })
}

/// The handle of the thread, which starts with the first pass and ends after this value is dropped.
#[derive(Default)]
pub struct HugePageCollapser(std::cell::OnceCell<SyncSender<()>>);

impl HugePageCollapser {
    /// Starts a pass over the heap, unless one is running or the administrator has disabled transparent huge pages.
    pub fn request_pass(&self) {
        let sender = self.0.get_or_init(|| {
            let (sender, requests) = sync_channel(1);
            let run_passes = move || {
                let mut collapsed_ranges = CollapsedRanges::default();
                for () in requests.iter().take_while(|()| are_huge_pages_enabled()) {
                    collapsed_ranges.run_pass(iter_arenas(), collapse_range_and_pause);
                }
            };
            // Without the thread, the heap keeps its small pages.
            let _ = std::thread::Builder::new().name("ssc-huge-pages".into()).spawn(run_passes);
            sender
        });
        let _ = sender.try_send(());
    }
}

fn are_huge_pages_enabled() -> bool {
    std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled").is_ok_and(|modes| !modes.contains("[never]"))
}

#[derive(Default)]
struct CollapsedRanges {
    pass_index: u64,
    /// By address, the passes in which a collapsed range is skipped.
    skipped_passes: BTreeMap<usize, Range<u64>>,
}

impl CollapsedRanges {
    /// Passes the address of each dense range in `areas` to `collapse_range`, unless an earlier pass has recently done so.
    fn run_pass(&mut self, areas: impl Iterator<Item = Range<usize>>, mut collapse_range: impl FnMut(usize)) {
        self.pass_index += 1;
        let indices = areas.flat_map(|area| area.start.div_ceil(HUGE_PAGE_BYTES)..area.end / HUGE_PAGE_BYTES);
        for address in indices.map(|index| index * HUGE_PAGE_BYTES) {
            let skipped = self.skipped_passes.get(&address).cloned().unwrap_or_default();
            if !skipped.contains(&self.pass_index) && count_resident_pages(address) >= MIN_RESIDENT_PAGE_COUNT {
                let pass_count =
                    (2 * (skipped.end - skipped.start)).clamp(MIN_REPEAT_PASS_COUNT, MAX_REPEAT_PASS_COUNT);
                self.skipped_passes.insert(address, self.pass_index..self.pass_index + pass_count);
                collapse_range(address);
            }
        }
    }
}

/// With pages above 4 KiB, the result is at most half of [`PAGES_PER_RANGE`].
fn count_resident_pages(address: usize) -> usize {
    let mut flags = [0u8; PAGES_PER_RANGE];
    // SAFETY: `flags` has a byte for each page of the range, which the call does not access.
    unsafe { libc::mincore(std::ptr::without_provenance_mut(address), HUGE_PAGE_BYTES, flags.as_mut_ptr().cast()) };
    flags.iter().filter(|flag| **flag & 1 == 1).count()
}

fn collapse_range_and_pause(address: usize) {
    const MADV_COLLAPSE: std::ffi::c_int = 25;
    let measure_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let start_time = measure_cpu_time();
    // SAFETY: the advice changes no content. After a failure, the range keeps its small pages.
    unsafe { libc::madvise(std::ptr::without_provenance_mut(address), HUGE_PAGE_BYTES, MADV_COLLAPSE) };
    std::thread::sleep((measure_cpu_time() - start_time) * CPU_TIME_DIVISOR);
}

#[cfg(all(test, target_os = "linux", target_arch = "x86_64"))]
mod tests {
    use super::*;

    #[test]
    fn only_dense_ranges_are_collapsed_and_keep_their_content() {
        let (size_bytes, flags) = (4 * HUGE_PAGE_BYTES, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
        // SAFETY: the mapping is new, and is never removed.
        let memory = unsafe {
            let start = libc::mmap(std::ptr::null_mut(), size_bytes, libc::PROT_READ | libc::PROT_WRITE, flags, -1, 0);
            assert_ne!(start, libc::MAP_FAILED);
            libc::madvise(start, size_bytes, libc::MADV_NOHUGEPAGE);
            std::slice::from_raw_parts_mut(start.cast::<u8>(), size_bytes)
        };
        let area = memory.as_ptr().addr()..memory.as_ptr().addr() + size_bytes;
        let offset = area.start.next_multiple_of(HUGE_PAGE_BYTES) - area.start;
        let (sparse_offset, dense_offset) = (offset, offset + HUGE_PAGE_BYTES);
        memory[sparse_offset..][..HUGE_PAGE_BYTES / 2].fill(1);
        memory[dense_offset..][..HUGE_PAGE_BYTES * 3 / 4].fill(2);
        let (mut ranges, mut addresses) = (CollapsedRanges::default(), Vec::new());
        for _ in 0..=3 * MIN_REPEAT_PASS_COUNT {
            ranges.run_pass([area.clone()].into_iter(), |address| addresses.push(address));
        }
        assert_eq!(addresses, [area.start + dense_offset; 3]);

        let heap = vec![3u8; size_bytes];
        assert!(iter_arenas().any(|arena| arena.contains(&heap.as_ptr().addr())), "the heap is in no arena");
        collapse_range_and_pause(heap.as_ptr().addr().next_multiple_of(HUGE_PAGE_BYTES));
        assert!(std::hint::black_box(heap).iter().all(|byte| *byte == 3));
    }
}
