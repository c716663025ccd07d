//! A write-through cache of the storage of services, which changes no result.
//!
//! A page holds all entries of a key range, so it answers gets, absent keys and scans without a search of the memtables
//! and runs. Loading one costs as much as several reads of the state tree, so misses pay for loads: a large share of
//! them while the cache has room, and a small share once it is full. A range is thus loaded with a probability
//! proportional to its use, and uniform reads of a large state lose little. Pages are evicted by the CLOCK algorithm.

mod page;

use std::collections::VecDeque;
use std::ops::{ControlFlow, Range};

use page::{Page, RowValue};
pub use page::{RowHint, is_large_value};
use ssc_runtime::StorageValue;
use ssc_types::{Direction, KeySelector, ScanVisitor, StateError, StateRead, prefetch_value, select_all};

use crate::state::keys::{Key, build_storage_end, build_storage_key, read_required};
use crate::state::services::Service;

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
const MAX_PREFETCHED_PAGE_COUNT: usize = 2;
/// After this many consecutive empty pages a scan continues in the state tree, which skips any number of deletions at once.
const MAX_EMPTY_PAGE_COUNT: usize = 8;
/// A scan prefetches this many rows ahead.
const SCAN_LOOKAHEAD_COUNT: usize = 6;

/// The storage of one service in the state tree.
struct KeySpace<'a, State> {
    state: &'a State,
    service_id: u64,
    /// It affects only which pages are loaded.
    storage_bytes: u64,
}

impl<State: StateRead> KeySpace<'_, State> {
    fn get_prefix_length(&self) -> usize {
        2 + (self.service_id | 1).ilog2() as usize / 7
    }

    fn build_key(&self, key: &[u8]) -> Key {
        build_storage_key(self.service_id, key)
    }

    fn scan_tree(&self, range: KeyRange, select: &mut KeySelector, visit: &mut ScanVisitor) -> Result<(), StateError> {
        let end = range.end.map_or_else(|| build_storage_end(self.service_id), |end| self.build_key(end));
        let prefix_length = self.get_prefix_length();
        self.state.scan_selected(
            &self.build_key(range.start),
            &end,
            range.direction,
            &mut |key| select(&key[prefix_length..]),
            &mut |key, value| visit(&key[prefix_length..], value),
        )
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

/// The memory of the row caches of many services. Each worker has a share of it.
#[derive(Debug, Default)]
#[repr(align(128))]
pub struct CacheBudget {
    capacity_bytes: i64,
    size_bytes: i64,
    /// The service and the start of each page, in the order in which the eviction visits them.
    eviction_queue: VecDeque<(u64, Box<[u8]>)>,
    load_credit_bytes: i64,
    /// The size with which a share was lent.
    lent_bytes: i64,
    /// The number of reads that needed the state tree, since a user has reset it.
    pub miss_count: u64,
    /// The number of reads of all guests, since a user has reset it.
    pub read_count: u64,
}

impl CacheBudget {
    pub fn new(capacity_bytes: u64) -> Self {
        Self { capacity_bytes: capacity_bytes as i64, ..Self::default() }
    }

    /// Gives `share` one of `share_count` equal parts, until [`Self::merge_share`].
    pub fn lend_share(&self, share: &mut Self, share_count: usize) {
        share.capacity_bytes = self.capacity_bytes / share_count as i64;
        share.size_bytes = self.size_bytes / share_count as i64;
        share.lent_bytes = share.size_bytes;
    }

    /// Accounts for the pages that `share` has loaded and changed.
    pub fn merge_share(&mut self, share: &mut Self) {
        self.size_bytes += share.size_bytes - share.lent_bytes;
        self.read_count += std::mem::take(&mut share.read_count);
        self.eviction_queue.append(&mut share.eviction_queue);
    }

    /// Returns the service whose [`RowCache::evict_page`] must be called next, while the capacity is exceeded.
    #[inline]
    pub fn find_eviction_candidate(&self) -> Option<u64> {
        self.eviction_queue.front().filter(|_| self.size_bytes > self.capacity_bytes).map(|(service_id, _)| *service_id)
    }

    /// Stops accounting for the pages of `caches`, which are keyed by service ID.
    pub fn release_caches(&mut self, caches: &foldhash::HashMap<u64, RowCache>) {
        self.size_bytes -= caches.values().flat_map(|cache| &cache.pages).map(Page::compute_memory_bytes).sum::<i64>();
        self.eviction_queue.retain(|(service_id, _)| !caches.contains_key(service_id));
    }

    /// Returns whether a page may be loaded: the misses have paid for the earlier loads, and the pages that await
    /// their eviction are few.
    fn pay_for_miss(&mut self) -> bool {
        self.miss_count += 1;
        let is_filling = self.size_bytes + (PAGE_BYTES as i64) < self.capacity_bytes - self.capacity_bytes / 8;
        self.load_credit_bytes += if is_filling { FILLING_MISS_CREDIT_BYTES } else { FULL_MISS_CREDIT_BYTES };
        self.load_credit_bytes > 0 && self.size_bytes < self.capacity_bytes + self.capacity_bytes / 32
    }
}

/// The cached pages of one service.
#[derive(Debug, Default)]
pub struct RowCache {
    /// Disjoint, and in key order.
    pages: Vec<Page>,
}

impl RowCache {
    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    /// Loads what [`Self::prefetch_pages`] reads into the CPU cache.
    pub fn prefetch_page_headers(&self) {
        prefetch_value(self.get_prefetched_pages());
    }

    pub fn prefetch_pages(&self) {
        self.get_prefetched_pages().iter().for_each(Page::prefetch_contents);
    }

    /// Returns all pages, unless there are too many to guess which is used next.
    fn get_prefetched_pages(&self) -> &[Page] {
        if self.pages.len() <= MAX_PREFETCHED_PAGE_COUNT { &self.pages } else { &[] }
    }

    /// Mirrors a write to the state tree. `None` is a deletion.
    pub fn set_value(
        &mut self,
        budget: &mut CacheBudget,
        service_id: u64,
        (key, hint): (&[u8], RowHint),
        value: Option<&[u8]>,
    ) {
        let Ok(index) = build_range_from(key).locate_page(&self.pages) else { return };
        let page = &mut self.pages[index];
        budget.size_bytes -= page.compute_memory_bytes();
        page.set_value(key, hint, value);
        let is_oversized = page.get_row_count() > PAGE_ROW_COUNT * 3 / 2 || page.get_live_bytes() > 2 * PAGE_BYTES;
        let upper = is_oversized.then(|| page.split_off_half());
        budget.size_bytes += page.compute_memory_bytes();
        if let Some(upper) = upper {
            self.insert_page(budget, service_id, index + 1, upper);
        }
    }

    /// Gives `keys` the values that they have in the state tree.
    pub fn restore_values<'a>(
        &mut self,
        state: &impl StateRead,
        budget: &mut CacheBudget,
        service_id: u64,
        keys: impl Iterator<Item = &'a [u8]>,
    ) -> Result<(), StateError> {
        for key in keys {
            let value = state.get(&build_storage_key(service_id, key))?;
            self.set_value(budget, service_id, (key, RowHint::default()), value.as_deref());
        }
        Ok(())
    }

    /// Removes the page of [`CacheBudget::find_eviction_candidate`], or queues it again if it was used.
    pub fn evict_page(&mut self, budget: &mut CacheBudget) {
        let (service_id, start) = budget.eviction_queue.pop_front().expect("there is a candidate");
        let index = build_range_from(&start).locate_page(&self.pages).expect("a page contains its start");
        if std::mem::take(&mut self.pages[index].is_referenced) {
            return budget.eviction_queue.push_back((service_id, start));
        }
        budget.size_bytes -= self.pages.remove(index).compute_memory_bytes();
        if 4 * self.pages.len() < self.pages.capacity() {
            self.pages.shrink_to_fit();
        }
    }

    fn insert_page(&mut self, budget: &mut CacheBudget, service_id: u64, index: usize, page: Page) {
        budget.size_bytes += page.compute_memory_bytes();
        budget.eviction_queue.push_back((service_id, page.start.clone()));
        if self.pages.is_empty() {
            self.pages.reserve_exact(1);
        }
        self.pages.insert(index, page);
    }

    #[inline]
    fn find_or_load_page(
        &mut self,
        budget: &mut CacheBudget,
        space: &KeySpace<impl StateRead>,
        range: KeyRange,
    ) -> Result<Option<&mut Page>, StateError> {
        let mut location = range.locate_page(&self.pages);
        if let Err(index) = location
            && budget.pay_for_miss()
        {
            self.load_page(budget, space, range, index)?;
            location = range.locate_page(&self.pages);
        }
        Ok(location.ok().map(|index| {
            let page = &mut self.pages[index];
            page.is_referenced = true;
            page
        }))
    }

    /// Loads a page from the gap before the page at `index`, in which `missed` begins.
    #[cold]
    fn load_page(
        &mut self,
        budget: &mut CacheBudget,
        space: &KeySpace<impl StateRead>,
        missed: KeyRange,
        index: usize,
    ) -> Result<(), StateError> {
        let (lower, upper) = self.pages.split_at(index);
        let start = lower.last().and_then(|page| page.end.as_deref()).unwrap_or_default();
        let end = upper.first().map(|page| &*page.start);
        let range = match missed.direction {
            _ if space.storage_bytes <= SMALL_SERVICE_BYTES => KeyRange { start, end, direction: Direction::Forward },
            Direction::Forward => KeyRange { end, ..missed },
            Direction::Reverse => KeyRange { start, ..missed },
        };
        let (page, read_bytes) = read_page(space, range)?;
        budget.load_credit_bytes = budget.load_credit_bytes.min(0) - LOAD_COST_BYTES - read_bytes as i64;
        self.insert_page(budget, space.service_id, index, page);
        Ok(())
    }
}

/// Reads the storage of one service in the state tree through its row cache.
pub struct RowReader<'a, State> {
    space: KeySpace<'a, State>,
    cache: &'a mut RowCache,
    budget: &'a mut CacheBudget,
    /// Whether some of the rows may be dead, or records of an erasure.
    pub is_erasing: bool,
}

impl<'a, State: StateRead> RowReader<'a, State> {
    pub fn new(state: &'a State, service: &Service, cache: &'a mut RowCache, budget: &'a mut CacheBudget) -> Self {
        Self {
            space: KeySpace { state, service_id: service.id, storage_bytes: service.storage_bytes },
            cache,
            budget,
            is_erasing: service.is_erasing,
        }
    }

    pub fn add_read_count(&mut self, read_count: u64) {
        self.budget.read_count += read_count;
    }

    /// Returns by how much a key in the state tree is longer than the service's key.
    pub fn get_prefix_length(&self) -> usize {
        self.space.get_prefix_length()
    }

    #[inline]
    pub fn get_value(&mut self, key: &[u8]) -> Result<(Option<StorageValue<'_>>, RowHint), StateError> {
        let page = self.cache.find_or_load_page(self.budget, &self.space, build_range_from(key))?;
        Ok(match page.map(|page| page.read_value(key)) {
            Some(None) => (None, RowHint::default()),
            Some(Some((RowValue::Inline(value), hint))) => (Some(StorageValue::Borrowed(value)), hint),
            value @ (Some(Some((RowValue::Large, _))) | None) => {
                self.budget.miss_count += u64::from(value.is_some());
                (self.space.state.get(&self.space.build_key(key))?.map(StorageValue::Shared), RowHint::default())
            }
        })
    }

    #[inline]
    pub fn get_value_length(&mut self, key: &[u8]) -> Result<(Option<usize>, RowHint), StateError> {
        Ok(match self.cache.find_or_load_page(self.budget, &self.space, build_range_from(key))? {
            Some(page) => page.find_value_length(key),
            None => (self.space.state.get(&self.space.build_key(key))?.map(|value| value.len()), RowHint::default()),
        })
    }

    /// Visits the entries of `range` that `select` accepts. From the first uncached key on, it scans the state tree.
    pub fn scan_values(
        &mut self,
        range: KeyRange,
        select: &mut KeySelector,
        visit: &mut ScanVisitor,
    ) -> Result<(), StateError> {
        let (mut position, mut empty_page_count) = (None::<Key>, 0);
        loop {
            let remainder = match (&position, range.direction) {
                (None, _) => range,
                (Some(start), Direction::Forward) => KeyRange { start, ..range },
                (Some(end), Direction::Reverse) => KeyRange { end: Some(end), ..range },
            };
            if remainder.is_empty() {
                return Ok(());
            }
            let Some(page) = self.cache.find_or_load_page(self.budget, &self.space, remainder)? else {
                return self.space.scan_tree(remainder, select, visit);
            };
            empty_page_count = if page.get_row_count() == 0 { empty_page_count + 1 } else { 0 };
            if empty_page_count > MAX_EMPTY_PAGE_COUNT {
                self.budget.miss_count += 1;
                return self.space.scan_tree(remainder, select, visit);
            }
            match scan_page(&self.space, page, remainder, select, visit)? {
                Some(bound) => position = Some(Key::from_slice(bound)),
                None => return Ok(()),
            }
        }
    }
}

/// Returns the page at which `range` begins, and the number of bytes that were read for it.
fn read_page(space: &KeySpace<impl StateRead>, range: KeyRange) -> Result<(Page, usize), StateError> {
    let expected_bytes = space.storage_bytes.min(PAGE_BYTES as u64 * 9 / 8) as usize;
    let (mut page, mut read_bytes) = (Page::new(range.start, range.end, expected_bytes), 0);
    space.scan_tree(range, &mut select_all, &mut |key, value| {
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
    space: &KeySpace<impl StateRead>,
    page: &'a Page,
    range: KeyRange,
    select: &mut KeySelector,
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
        let selection = if is_outside { ControlFlow::Break(()) } else { select(key) };
        let flow = match value {
            _ if selection != ControlFlow::Continue(true) => selection.map_continue(drop),
            RowValue::Inline(value) => visit(key, value),
            RowValue::Large => visit(key, &read_required(space.state, &space.build_key(key))?),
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
    fn scan_visits_a_bounded_number_of_empty_pages() {
        let (mut state, budget, cache) =
            (MemoryState::default(), &mut CacheBudget::new(1 << 30), &mut RowCache::default());
        let (service, keys) =
            (Service { id: 1, ..Service::default() }, Vec::from_iter((0..1000).map(u16::to_be_bytes)));
        keys.iter().for_each(|key| state.put(&build_storage_key(service.id, key), vec![1].into()));
        for key in keys.iter().cycle().take(3 * keys.len()) {
            RowReader::new(&state, &service, cache, budget).get_value(key).unwrap();
        }
        for key in keys.iter().filter(|key| **key != keys[500]) {
            state.delete(&build_storage_key(service.id, key));
            cache.set_value(budget, service.id, (key, RowHint::default()), None);
        }
        assert!(cache.pages.len() >= keys.len() / PAGE_ROW_COUNT);
        for direction in [Direction::Forward, Direction::Reverse] {
            cache.pages.iter_mut().for_each(|page| page.is_referenced = false);
            let (mut reader, range) =
                (RowReader::new(&state, &service, cache, budget), KeyRange { start: &[], end: None, direction });
            let entries = collect_entries(2, |visit| reader.scan_values(range, &mut select_all, visit).unwrap());
            assert_eq!(entries, [(keys[500].to_vec(), vec![1])]);
            let visited_count = cache.pages.iter().filter(|page| page.is_referenced).count();
            assert!(visited_count < 20, "a scan has visited {visited_count} pages, {direction:?}");
        }
    }

    #[test]
    fn reads_match_the_state_and_memory_stays_within_any_capacity() {
        for seed in 0..200 {
            let random = &mut ChaCha8Rng::seed_from_u64(seed);
            let (mut state, budget) = (MemoryState::default(), &mut CacheBudget::new(1 << random.random_range(8..20)));
            let mut caches: [RowCache; 3] = Default::default();
            for step in 0..1000 {
                let (id, storage_bytes) = (random.random_range(127..130), random.random_range(0..1 << 19));
                let (service, cache) =
                    (Service { id, storage_bytes, ..Service::default() }, &mut caches[id as usize % 3]);
                let (key, end) = (draw_key(random), Some(draw_key(random)).filter(|_| random.random()));
                let (tree_key, hint) = (build_storage_key(id, &key), RowHint(random.random_range(0..3)));
                let expected = state.get(&tree_key).unwrap();
                budget.load_credit_bytes = if random.random_ratio(1, 8) { 0 } else { budget.load_credit_bytes };
                let mut reader = RowReader::new(&state, &service, cache, budget);
                assert_eq!(reader.get_prefix_length(), tree_key.len() - key.len());
                match random.random_range(0..8) {
                    0 => {
                        state.delete(&tree_key);
                        cache.set_value(budget, id, (&key, hint), None);
                    }
                    1..4 => {
                        let value = vec![step as u8; random.random_range(0..3) << random.random_range(0..13)];
                        cache.set_value(budget, id, (&key, hint), Some(&value));
                        state.put(&tree_key, value.into());
                    }
                    4 => assert_eq!(reader.get_value(&key).unwrap().0.as_deref(), expected.as_deref(), "seed {seed}"),
                    5 => {
                        let (length, _) = reader.get_value_length(&key).unwrap();
                        assert_eq!(length, expected.map(|value| value.len()), "seed {seed}");
                    }
                    choice => {
                        let direction = if choice == 6 { Direction::Forward } else { Direction::Reverse };
                        let range = KeyRange { start: &key, end: end.as_deref(), direction };
                        let max_count = random.random_range(1..40);
                        assert_eq!(
                            collect_entries(max_count, |visit| reader
                                .scan_values(range, &mut select_all, visit)
                                .unwrap()),
                            collect_entries(max_count, |visit| reader
                                .space
                                .scan_tree(range, &mut select_all, visit)
                                .unwrap()),
                            "seed {seed}"
                        );
                    }
                }
                while let Some(id) = budget.find_eviction_candidate() {
                    caches[id as usize % 3].evict_page(budget);
                }
                let size_bytes: i64 =
                    caches.iter().flat_map(|cache| &cache.pages).map(Page::compute_memory_bytes).sum();
                assert!(size_bytes == budget.size_bytes && size_bytes <= budget.capacity_bytes, "seed {seed}");
            }
        }
    }
}
