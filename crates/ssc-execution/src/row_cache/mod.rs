//! A write-through cache of the storage of services, which changes no result.
//!
//! A page holds all entries of a key range, so it answers gets, absent keys and scans without a search of the memtables
//! and runs. Loading one costs as much as several reads of the state tree, so misses pay for loads: a large share of
//! them while the cache has room, and a small share once it is full. A range is thus loaded with a probability
//! proportional to its use, and uniform reads of a large state lose little. Pages are evicted by the CLOCK algorithm.

mod page;

use std::collections::VecDeque;
use std::ops::{ControlFlow, Range};

use foldhash::HashMap;
use page::{Page, RowValue};
use smallvec::SmallVec;
use ssc_types::{Bytes, Direction, ScanVisitor, StateError, StateRead, prefetch_value};

use crate::keys::{Key, build_storage_end, build_storage_prefix, join_key, read_required};

/// A load stops at either limit. A page is split at 1.5 times the rows or twice the bytes.
const PAGE_ROW_COUNT: usize = if cfg!(test) { 2 } else { 128 };
const PAGE_BYTES: usize = 32 << 10;
/// A service of at most this size is loaded from its first key on, which gives it the fewest pages.
const SMALL_SERVICE_BYTES: u64 = 128 << 10;
/// What a load costs beside the bytes that it reads.
const LOAD_COST_BYTES: i64 = 8 << 10;
/// What a miss pays towards the next load, while the cache has room and once it is full.
const FILLING_MISS_CREDIT_BYTES: i64 = 8 << 10;
const FULL_MISS_CREDIT_BYTES: i64 = 128;
/// The misses of this many services overlap.
pub const PREFETCHED_SERVICE_COUNT: usize = 16;
const MAX_PREFETCHED_PAGE_COUNT: usize = 2;
/// A scan prefetches this many rows ahead.
const SCAN_LOOKAHEAD_COUNT: usize = 6;

/// Identifies the storage of one service.
#[derive(Clone, Debug)]
pub struct KeySpace {
    service_id: u64,
    storage_bytes: u64,
    may_load_pages: bool,
    prefix: Key,
}

impl KeySpace {
    /// `storage_bytes` affects only which pages are loaded.
    pub fn new(service_id: u64, storage_bytes: u64) -> Self {
        Self { service_id, storage_bytes, may_load_pages: true, prefix: build_storage_prefix(service_id) }
    }

    /// Returns a key space whose misses neither load a page nor pay for one.
    pub fn without_loads(service_id: u64) -> Self {
        Self { may_load_pages: false, ..Self::new(service_id, 0) }
    }

    /// Returns by how much a key in the state tree is longer than the service's key.
    pub fn get_prefix_length(&self) -> usize {
        self.prefix.len()
    }

    /// Returns the key in the state tree of the service's `key`.
    pub fn build_key(&self, key: &[u8]) -> Key {
        join_key(&self.prefix, key)
    }

    fn scan_tree(&self, state: &impl StateRead, range: KeyRange, visit: &mut ScanVisitor) -> Result<(), StateError> {
        let end = range.end.map_or_else(|| build_storage_end(self.service_id), |end| self.build_key(end));
        state.scan(&self.build_key(range.start), &end, range.direction, &mut |key, value| {
            visit(&key[self.prefix.len()..], value)
        })
    }
}

/// The keys of a service with `start <= key < end`, and the order in which they are visited.
#[derive(Clone, Copy, Debug)]
pub struct KeyRange<'a> {
    pub start: &'a [u8],
    /// `None` is the end of the service's keys.
    pub end: Option<&'a [u8]>,
    pub direction: Direction,
}

impl KeyRange<'_> {
    fn is_empty(&self) -> bool {
        self.end.is_some_and(|end| end <= self.start)
    }

    /// Returns the index of the page at which a visit begins, or else the index at which that page belongs.
    fn locate_page(&self, pages: &[Page]) -> Result<usize, usize> {
        let is_forward = self.direction == Direction::Forward;
        let count = match self.end {
            _ if is_forward => pages.partition_point(|page| page.start.is_empty() || *page.start <= *self.start),
            Some(end) => pages.partition_point(|page| *page.start < *end),
            None => pages.len(),
        };
        let is_covered = |index: &usize| match pages[*index].end.as_deref() {
            None => true,
            Some(page_end) if is_forward => self.start < page_end,
            Some(page_end) => self.end.is_some_and(|end| end <= page_end),
        };
        count.checked_sub(1).filter(is_covered).ok_or(count)
    }
}

fn build_range_from(key: &[u8]) -> KeyRange<'_> {
    KeyRange { start: key, end: None, direction: Direction::Forward }
}

/// The cached pages of all services.
#[derive(Debug, Default)]
pub struct RowCache {
    capacity_bytes: usize,
    size_bytes: usize,
    /// The disjoint pages of each service, in key order. Service IDs are never reused.
    services: HashMap<u64, SmallVec<[Page; 1]>>,
    /// The service and the start of each page, in the order in which the eviction visits them.
    eviction_queue: VecDeque<(u64, Box<[u8]>)>,
    load_credit_bytes: i64,
}

impl RowCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { capacity_bytes, ..Self::default() }
    }

    pub fn get_value(
        &mut self,
        state: &impl StateRead,
        space: &KeySpace,
        key: &[u8],
    ) -> Result<Option<Bytes>, StateError> {
        let page = self.find_or_load_page(state, space, build_range_from(key))?;
        match page.map(|page| page.read_value(key)) {
            Some(None) => Ok(None),
            Some(Some(RowValue::Inline(value))) => Ok(Some(Bytes::copy_from_slice(value))),
            Some(Some(RowValue::Large(_))) | None => state.get(&space.build_key(key)),
        }
    }

    pub fn get_value_length(
        &mut self,
        state: &impl StateRead,
        space: &KeySpace,
        key: &[u8],
    ) -> Result<Option<usize>, StateError> {
        Ok(match self.find_or_load_page(state, space, build_range_from(key))? {
            Some(page) => page.find_row(key).map(|index| page.get_row(index).1.get_length()),
            None => state.get(&space.build_key(key))?.map(|value| value.len()),
        })
    }

    /// Visits the entries of `range` until `visit` breaks. From the first uncached key on, it scans `state`.
    pub fn scan_values(
        &mut self,
        state: &impl StateRead,
        space: &KeySpace,
        range: KeyRange,
        visit: &mut ScanVisitor,
    ) -> Result<(), StateError> {
        let mut position: Option<Key> = None;
        loop {
            let remainder = match (&position, range.direction) {
                (None, _) => range,
                (Some(start), Direction::Forward) => KeyRange { start, ..range },
                (Some(end), Direction::Reverse) => KeyRange { end: Some(end), ..range },
            };
            if remainder.is_empty() {
                return Ok(());
            }
            let Some(page) = self.find_or_load_page(state, space, remainder)? else {
                return space.scan_tree(state, remainder, visit);
            };
            match scan_page(state, space, page, remainder, visit)? {
                Some(bound) => position = Some(Key::from_slice(bound)),
                None => return Ok(()),
            }
        }
    }

    /// Loads the pages of services into the CPU cache, unless one has too many to guess which is used next.
    pub fn prefetch_services(&self, service_ids: &[u64]) {
        for ids in service_ids.chunks(PREFETCHED_SERVICE_COUNT) {
            let mut services = [&[][..]; PREFETCHED_SERVICE_COUNT];
            for (pages, id) in services.iter_mut().zip(ids) {
                *pages =
                    Some(self.get_pages(*id)).filter(|pages| pages.len() <= MAX_PREFETCHED_PAGE_COUNT).unwrap_or(&[]);
                prefetch_value(*pages);
            }
            services.into_iter().flatten().for_each(Page::prefetch_contents);
        }
    }

    /// Mirrors a write to the state tree. `None` is a deletion.
    pub fn set_value(&mut self, space: &KeySpace, key: &[u8], value: Option<&[u8]>) {
        let Some(pages) = self.services.get_mut(&space.service_id) else { return };
        let Ok(index) = build_range_from(key).locate_page(pages) else { return };
        let page = &mut pages[index];
        self.size_bytes -= page.compute_memory_bytes();
        page.set_value(key, value);
        let is_oversized = page.get_row_count() > PAGE_ROW_COUNT * 3 / 2 || page.get_live_bytes() > 2 * PAGE_BYTES;
        let upper = is_oversized.then(|| page.split_off_half());
        self.size_bytes += page.compute_memory_bytes();
        if let Some(upper) = upper {
            self.insert_page(space.service_id, index + 1, upper);
        }
        self.evict_pages();
    }

    fn find_or_load_page(
        &mut self,
        state: &impl StateRead,
        space: &KeySpace,
        range: KeyRange,
    ) -> Result<Option<&mut Page>, StateError> {
        let locate_page = |cache: &Self| range.locate_page(cache.get_pages(space.service_id));
        let mut location = locate_page(self);
        if let Err(index) = location
            && space.may_load_pages
            && self.pay_for_miss()
        {
            self.load_page(state, space, range, index)?;
            location = locate_page(self);
        }
        Ok(location.ok().map(|index| {
            let page = &mut self.services.get_mut(&space.service_id).expect("the service has the page")[index];
            page.is_referenced = true;
            page
        }))
    }

    fn get_pages(&self, service_id: u64) -> &[Page] {
        self.services.get(&service_id).map_or(&[], |pages| pages)
    }

    /// Returns whether the misses have paid for the earlier loads.
    fn pay_for_miss(&mut self) -> bool {
        let has_room = self.size_bytes + PAGE_BYTES < self.capacity_bytes - self.capacity_bytes / 8;
        self.load_credit_bytes += if has_room { FILLING_MISS_CREDIT_BYTES } else { FULL_MISS_CREDIT_BYTES };
        self.load_credit_bytes > 0
    }

    /// Loads a page from the gap before the page at `index`, in which `missed` begins.
    fn load_page(
        &mut self,
        state: &impl StateRead,
        space: &KeySpace,
        missed: KeyRange,
        index: usize,
    ) -> Result<(), StateError> {
        let (lower, upper) = self.get_pages(space.service_id).split_at(index);
        let start = lower.last().and_then(|page| page.end.as_deref()).unwrap_or_default();
        let end = upper.first().map(|page| &*page.start);
        let range = match missed.direction {
            _ if space.storage_bytes <= SMALL_SERVICE_BYTES => KeyRange { start, end, direction: Direction::Forward },
            Direction::Forward => KeyRange { end, ..missed },
            Direction::Reverse => KeyRange { start, ..missed },
        };
        let (page, read_bytes) = read_page(state, space, range)?;
        self.load_credit_bytes = self.load_credit_bytes.min(0) - LOAD_COST_BYTES - read_bytes as i64;
        self.insert_page(space.service_id, index, page);
        self.evict_pages();
        Ok(())
    }

    fn insert_page(&mut self, service_id: u64, index: usize, page: Page) {
        self.size_bytes += page.compute_memory_bytes();
        self.eviction_queue.push_back((service_id, page.start.clone()));
        self.services.entry(service_id).or_default().insert(index, page);
    }

    fn evict_pages(&mut self) {
        while self.size_bytes > self.capacity_bytes {
            let (service_id, start) = self.eviction_queue.pop_front().expect("the size is that of the queued pages");
            let pages = self.services.get_mut(&service_id).expect("a queued page is cached");
            let index = build_range_from(&start).locate_page(pages).expect("a page contains its start");
            if std::mem::take(&mut pages[index].is_referenced) {
                self.eviction_queue.push_back((service_id, start));
                continue;
            }
            self.size_bytes -= pages.remove(index).compute_memory_bytes();
            if pages.is_empty() {
                self.services.remove(&service_id);
            } else if 4 * pages.len() < pages.capacity() {
                pages.shrink_to_fit();
            }
        }
    }
}

/// Returns the page at which `range` begins, and the number of bytes that were read for it.
fn read_page(state: &impl StateRead, space: &KeySpace, range: KeyRange) -> Result<(Page, usize), StateError> {
    let expected_bytes = space.storage_bytes.min(PAGE_BYTES as u64 * 9 / 8) as usize;
    let (mut page, mut read_bytes) = (Page::new(range.start, range.end, expected_bytes), 0);
    space.scan_tree(state, range, &mut |key, value| {
        read_bytes += key.len() + value.len();
        page.push_row(key, value);
        if page.get_row_count() < PAGE_ROW_COUNT && read_bytes < PAGE_BYTES {
            return ControlFlow::Continue(());
        }
        match range.direction {
            Direction::Forward => page.end = Some([key, &[0]].concat().into()),
            Direction::Reverse => page.start = key.into(),
        }
        ControlFlow::Break(())
    })?;
    page.finish_load(range.direction == Direction::Reverse);
    Ok((page, read_bytes))
}

/// Visits the rows of `page` in `range`. Returns the bound of the page at which the scan continues, if it does.
fn scan_page<'a>(
    state: &impl StateRead,
    space: &KeySpace,
    page: &'a Page,
    range: KeyRange,
    visit: &mut ScanVisitor,
) -> Result<Option<&'a [u8]>, StateError> {
    let is_forward = range.direction == Direction::Forward;
    let mut indices = match range.end {
        _ if is_forward => page.find_lower_bound(range.start)..page.get_row_count(),
        Some(end) => 0..page.find_lower_bound(end),
        None => 0..page.get_row_count(),
    };
    let take_next = |indices: &mut Range<usize>| if is_forward { indices.next() } else { indices.next_back() };
    let mut lookahead = indices.clone();
    let mut prefetch_next = || take_next(&mut lookahead).inspect(|index| page.prefetch_row(*index));
    (0..SCAN_LOOKAHEAD_COUNT).for_each(|_| _ = prefetch_next());
    while let Some(index) = take_next(&mut indices) {
        prefetch_next();
        let (key, value) = page.get_row(index);
        let is_outside = if is_forward { range.end.is_some_and(|end| end <= key) } else { key < range.start };
        let flow = match value {
            _ if is_outside => ControlFlow::Break(()),
            RowValue::Inline(value) => visit(key, value),
            RowValue::Large(_) => visit(key, &read_required(state, &space.build_key(key))?),
        };
        if flow.is_break() {
            return Ok(None);
        }
    }
    Ok(if is_forward { page.end.as_deref() } else { Some(&page.start) })
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use ssc_types::{MemoryState, StateWrite};

    use super::*;

    fn draw_key(random: &mut ChaCha8Rng) -> Vec<u8> {
        (0..random.random_range(0..4)).map(|_| [0, 1, 0xff][random.random_range(0..3)]).collect()
    }

    fn collect_entries(max_count: usize, scan: impl FnOnce(&mut ScanVisitor)) -> Vec<(Vec<u8>, Vec<u8>)> {
        let mut entries = Vec::new();
        scan(&mut |key, value| {
            entries.push((key.to_vec(), value.to_vec()));
            if entries.len() < max_count { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        entries
    }

    #[test]
    fn reads_match_the_state_and_memory_stays_within_any_capacity() {
        for seed in 0..200 {
            let random = &mut ChaCha8Rng::seed_from_u64(seed);
            let (mut state, mut cache) = (MemoryState::default(), RowCache::new(1 << random.random_range(8..20)));
            for step in 0..1000 {
                let space = KeySpace::new(random.random_range(127..130), random.random_range(0..1 << 19));
                let (key, end) = (draw_key(random), Some(draw_key(random)).filter(|_| random.random()));
                let (tree_key, expected) = (space.build_key(&key), state.get(&space.build_key(&key)).unwrap());
                cache.load_credit_bytes = if random.random_ratio(1, 8) { 0 } else { cache.load_credit_bytes };
                match random.random_range(0..8) {
                    0 => {
                        state.delete(&tree_key);
                        cache.set_value(&space, &key, None);
                    }
                    1..4 => {
                        let value = vec![step as u8; random.random_range(0..3) << random.random_range(0..13)];
                        cache.set_value(&space, &key, Some(&value));
                        state.put(&tree_key, value.into());
                    }
                    4 => assert_eq!(cache.get_value(&state, &space, &key).unwrap(), expected, "seed {seed}"),
                    5 => {
                        let length = cache.get_value_length(&state, &space, &key).unwrap();
                        assert_eq!(length, expected.map(|value| value.len()), "seed {seed}");
                    }
                    choice => {
                        let direction = if choice == 6 { Direction::Forward } else { Direction::Reverse };
                        let range = KeyRange { start: &key, end: end.as_deref(), direction };
                        let max_count = random.random_range(1..40);
                        assert_eq!(
                            collect_entries(max_count, |visit| cache
                                .scan_values(&state, &space, range, visit)
                                .unwrap()),
                            collect_entries(max_count, |visit| space.scan_tree(&state, range, visit).unwrap()),
                            "seed {seed}"
                        );
                    }
                }
                let size_bytes: usize = cache.services.values().flatten().map(Page::compute_memory_bytes).sum();
                assert!(size_bytes == cache.size_bytes && size_bytes <= cache.capacity_bytes, "seed {seed}");
            }
        }
    }
}
