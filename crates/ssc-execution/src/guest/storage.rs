//! The view that one transaction has of its service's storage: the write log over the row cache and the state tree.

mod erasure;

use std::cell::RefCell;
use std::ops::{ControlFlow, Range};

pub use erasure::STEP_COST_BYTES;
use ssc_runtime::{HostError, StorageValue};
use ssc_types::{Direction, FailureReason, ScanVisitor, StateError, StateRead, select_all};

use crate::resources::cost::ENTRY_OVERHEAD_BYTES;
use crate::state::keys::Key;
use crate::state::row_cache::{KeyRange, RowHint, RowReader};
use crate::state::write_log::{StoredEntry, WriteLog};

/// How many of its own deletions the scans of one transaction may skip. Fuel covers only the entries they return.
const MAX_SKIPPED_ENTRY_COUNT: u64 = 1 << 19;

/// The size of a block of a table.
const SCANNED_BYTES_PER_READ: u64 = 4 << 10;

/// Returns what an entry counts against quotas, given its key in the state tree.
pub fn compute_entry_bytes(key: &[u8], value: &[u8]) -> u64 {
    (key.len() + value.len() + ENTRY_OVERHEAD_BYTES) as u64
}

/// The writes of one transaction, and the number of its reads.
#[derive(Clone, Debug, Default)]
pub struct StorageEffects {
    /// Their indices in the write log of the service.
    pub write_range: Range<usize>,
    /// By how much they change the size of the storage.
    pub growth_bytes: i64,
    /// The size of the last value of each key.
    pub written_bytes: u64,
    /// The size of their entries without the values, which is also that of a tombstone.
    pub key_bytes: u64,
    /// Its gets, its writes of a key that it has not just read, its scans, and each [`SCANNED_BYTES_PER_READ`] of those.
    /// It depends on no cache.
    pub read_count: u64,
    /// The part of `growth_bytes` that is the record of a purge of events. No quota refuses it.
    pub purge_bytes: i64,
    pub tombstone_search_count: u32,
    /// Whether they may have left a record of an erasure.
    pub starts_erasure: bool,
}

impl StorageEffects {
    pub fn has_writes(&self) -> bool {
        !self.write_range.is_empty()
    }
}

pub struct StorageView<'a, State> {
    rows: RowReader<'a, State>,
    log: &'a mut WriteLog,
    pub effects: StorageEffects,
    /// The last key that was read, other than from the writes of this transaction.
    last_read_key: Key,
    /// The length of its value and its row, which save a search before a write.
    last_read: Option<(Option<usize>, RowHint)>,
    skipped_count: u64,
    /// The size of the tombstones that its writes have written beyond one level each.
    further_split_bytes: usize,
    /// A scan beyond this many searches for a range tombstone ends the guest as out of fuel.
    pub max_search_count: u64,
}

impl<'a, State: StateRead> StorageView<'a, State> {
    /// Begins a transaction after the writes in `log`.
    #[inline]
    pub fn new(rows: RowReader<'a, State>, log: &'a mut WriteLog) -> Self {
        let write_count = log.get_write_count();
        let effects = StorageEffects { write_range: write_count..write_count, ..StorageEffects::default() };
        Self {
            rows,
            log,
            effects,
            last_read_key: Key::new(),
            last_read: None,
            skipped_count: 0,
            further_split_bytes: 0,
            max_search_count: u64::MAX,
        }
    }

    /// Ends the transaction, and returns its effects.
    #[inline]
    pub fn finish_transaction(&mut self) -> StorageEffects {
        self.rows.add_read_count(self.effects.read_count);
        self.effects.clone()
    }

    #[inline]
    pub fn get_value(&mut self, key: &[u8]) -> Result<Option<StorageValue<'_>>, StateError> {
        if self.rows.is_erasing && self.is_dead_key(key)? {
            self.effects.read_count += 1;
            return Ok(None);
        }
        self.get_entry(key)
    }

    /// Reads the value of `key`, even if it is dead.
    fn get_entry(&mut self, key: &[u8]) -> Result<Option<StorageValue<'_>>, StateError> {
        let index = if self.effects.write_range.end == 0 { None } else { self.log.find_key(key).index };
        let (value, hint) = match index {
            Some(index) if index >= self.effects.write_range.start => return Ok(self.log.get_value(index)),
            Some(index) => (self.log.get_value(index), RowHint::default()),
            None => self.rows.get_value(key)?,
        };
        self.effects.read_count += 1;
        self.last_read_key.clear();
        self.last_read_key.extend_from_slice(key);
        self.last_read = Some((value.as_deref().map(<[u8]>::len), hint));
        Ok(value)
    }

    /// Sets the value of `key`, or deletes it if `value` is `None`. Returns the size of the old value if this
    /// transaction has neither written nor just read it, which depends on no cache.
    #[inline]
    pub fn set_value(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<usize, HostError> {
        if self.rows.is_erasing && value.is_some() {
            self.split_tombstone(key)?;
        }
        Ok(self.set_entry(key, value)?)
    }

    /// As [`Self::set_value`], but changes no range tombstone.
    fn set_entry(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<usize, StateError> {
        let lookup = self.log.find_key(key);
        let last_read = self.last_read.filter(|_| self.last_read_key[..] == *key);
        let (old_length, stored) = match lookup.index {
            Some(index) => (self.log.get_value(index).map(|value| value.len()), self.log.get_stored_entry(index)),
            None => {
                let (length, hint) = last_read.map_or_else(|| self.rows.get_value_length(key), Ok)?;
                (length, StoredEntry { exists: length.is_some(), hint })
            }
        };
        self.log.push_write(lookup, key, value, stored);

        let (effects, new_length) = (&mut self.effects, value.map(<[u8]>::len));
        let is_rewrite = lookup.index.is_some_and(|index| index >= effects.write_range.start);
        let fixed_bytes = self.rows.get_prefix_length() + key.len() + ENTRY_OVERHEAD_BYTES;
        let measure_entry = |length: Option<usize>| length.map_or(0, |length| fixed_bytes + length) as i64;
        effects.write_range.end += 1;
        effects.read_count += u64::from(!is_rewrite && last_read.is_none());
        effects.growth_bytes += measure_entry(new_length) - measure_entry(old_length);
        effects.key_bytes += if is_rewrite { 0 } else { fixed_bytes as u64 };
        effects.written_bytes += new_length.unwrap_or(0) as u64;
        effects.written_bytes -= old_length.filter(|_| is_rewrite).unwrap_or(0) as u64;
        Ok(old_length.filter(|_| !is_rewrite && last_read.is_none()).unwrap_or(0))
    }

    /// It stops as soon as the transaction has more than `max_read_count` reads.
    pub fn scan_values(
        &mut self,
        key_range: KeyRange,
        max_read_count: u64,
        visit: &mut ScanVisitor,
    ) -> Result<(), HostError> {
        let max_bytes = max_read_count.saturating_sub(self.effects.read_count).saturating_mul(SCANNED_BYTES_PER_READ);
        let mut scanned_bytes = 0;
        let result = self.scan_rows(key_range, &mut |key, value| {
            scanned_bytes += (key.len() + value.len()) as u64;
            if scanned_bytes < max_bytes { visit(key, value) } else { ControlFlow::Break(()) }
        });
        self.effects.read_count += 1 + scanned_bytes / SCANNED_BYTES_PER_READ;
        result
    }

    fn scan_rows(&mut self, key_range: KeyRange, visit: &mut ScanVisitor) -> Result<(), HostError> {
        if self.rows.is_erasing {
            return self.scan_live_rows(key_range, visit);
        }
        self.scan_entries(key_range, visit)?;
        self.check_skipped_count()
    }

    /// Visits dead rows and the records of an erasure too.
    fn scan_entries(&mut self, key_range: KeyRange, visit: &mut ScanVisitor) -> Result<(), StateError> {
        if self.effects.write_range.end == 0 {
            return self.rows.scan_values(key_range, &mut select_all, visit);
        }
        let (is_forward, mut range) = (key_range.direction == Direction::Forward, self.log.iter_range(key_range));
        let mut writes = std::iter::from_fn(|| if is_forward { range.next() } else { range.next_back() }).peekable();
        // The visitor, and whether it continues.
        let visitor = RefCell::new((visit, ControlFlow::Continue(())));
        let visit_entry = |key: &[u8], value: &[u8]| {
            let (visit, flow) = &mut *visitor.borrow_mut();
            *flow = visit(key, value);
            *flow
        };
        // Visits the writes up to `stored_key`, and returns whether none hides it. No fuel would cover reading a hidden value.
        let mut merge_writes = |stored_key: Option<&[u8]>| {
            let is_next =
                |key: &[u8]| stored_key.is_none_or(|stored| if is_forward { key <= stored } else { key >= stored });
            while let Some((key, index, value)) = writes.next_if(|(key, ..)| is_next(key)) {
                match value {
                    Some(value) => visit_entry(key, &value)?,
                    None => self.skipped_count += u64::from(index >= self.effects.write_range.start),
                }
                if stored_key == Some(key) {
                    return ControlFlow::Continue(false);
                }
            }
            ControlFlow::Continue(true)
        };
        self.rows.scan_values(key_range, &mut |key| merge_writes(Some(key)), &mut &visit_entry)?;
        if visitor.borrow().1.is_continue() {
            let _ = merge_writes(None);
        }
        Ok(())
    }

    fn check_skipped_count(&self) -> Result<(), HostError> {
        if self.skipped_count > MAX_SKIPPED_ENTRY_COUNT {
            let message = format!(
                "scans skipped more than {MAX_SKIPPED_ENTRY_COUNT} entries that the transaction or a range deletion deleted"
            );
            return Err(HostError::Trap(FailureReason::LimitExceeded, message));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;
    use ssc_store::{BlockInfo, MemoryFileSystem, StateTree, TreeSettings};
    use ssc_types::{Bytes, Limits, StateWrite, Timestamp};

    use super::*;
    use crate::guest::service_state::ServiceStates;
    use crate::resources::cost::ENTRY_COST_BYTES;
    use crate::state::erasure::RESERVED_PREFIX;
    use crate::state::keys::{build_storage_key, build_storage_prefix};
    use crate::state::services::Service;

    const DIRECTIONS: [Direction; 2] = [Direction::Forward, Direction::Reverse];

    fn open_tree() -> StateTree {
        let settings = TreeSettings { cache_bytes: 1 << 20, ..TreeSettings::default() };
        let limits = Limits { flush_bytes: 1 << 20, ..Limits::default() };
        let mut tree = StateTree::open(std::sync::Arc::new(MemoryFileSystem::new()), settings, &limits).unwrap();
        tree.begin_block(BlockInfo { height: 1, time: Timestamp(1), log_bytes: 0, executes_nothing: false });
        tree
    }

    fn generate_key() -> impl Strategy<Value = Vec<u8>> {
        prop::collection::vec(prop::sample::select(vec![0, 1, 0xff]), 0..3)
    }

    #[test]
    fn scans_read_no_large_value_that_they_do_not_return() {
        let limits = Limits { flush_bytes: 1 << 20, ..Limits::default() };
        let settings = TreeSettings { cache_bytes: 0, ..TreeSettings::default() };
        let mut tree = StateTree::open(std::sync::Arc::new(MemoryFileSystem::new()), settings, &limits).unwrap();
        for height in 1..20 {
            tree.begin_block(BlockInfo { height, time: Timestamp(height), log_bytes: 0, executes_nothing: false });
            (1..=20).for_each(|key| tree.put(&build_storage_key(height, &[key]), vec![0; 100_000].into()));
            tree.finish_block();
            tree.commit_block(height, Bytes::new());
            while let Some(job) = tree.poll_job() {
                tree.handle_job_result(job.run()).unwrap();
            }
        }
        for (cache_bytes, direction) in
            [0, 1 << 20].into_iter().flat_map(|bytes| DIRECTIONS.map(|value| (bytes, value)))
        {
            let (mut states, service) = (ServiceStates::new(cache_bytes), Service { id: 1, ..Service::default() });
            states.activate_service(&mut tree, service.id).unwrap();
            let mut view = states.begin_transaction(&tree, &service).unwrap();
            // These reads load the pages, if the row cache has space.
            (0..1000).for_each(|index| assert!(view.get_value(&[(index % 22) as u8]).is_ok()));
            // Only key 10 keeps its large value, and the scans end just before it.
            for key in (1..=20).filter(|key| *key != 10) {
                view.set_value(&[key], [9, 11].contains(&key).then_some(b"small")).unwrap();
            }
            let start_count = tree.get_statistics().block_read_count;
            for _ in 0..100 {
                let mut values = Vec::new();
                let mut take_first = |_: &[u8], value: &[u8]| {
                    values.push(value.to_vec());
                    ControlFlow::Break(())
                };
                view.scan_values(KeyRange { start: &[], end: None, direction }, u64::MAX, &mut take_first).unwrap();
                assert_eq!(values, [b"small"]);
            }
            let read_count = tree.get_statistics().block_read_count - start_count;
            assert!(start_count >= 900 && read_count < 10, "{start_count} and {read_count} reads, {direction:?}");
        }
    }

    /// Commits `change` as a transaction. Returns the number of deleted entries that it has passed, in its log and in `tree`.
    fn count_passed_deletions(
        tree: &mut StateTree,
        states: &mut ServiceStates,
        change: impl FnOnce(&mut StorageView<StateTree>),
    ) -> u64 {
        let service = Service { id: 1, is_erasing: true, storage_bytes: 1 << 30, ..Service::default() };
        states.activate_service(tree, service.id).unwrap();
        let start_count = tree.get_statistics().skipped_entry_count;
        let mut view = states.begin_transaction(&*tree, &service).unwrap();
        change(&mut view);
        let (effects, skipped_count) = (view.effects, view.skipped_count);
        states.commit_writes(&effects);
        states.flush_writes(tree).unwrap();
        skipped_count + tree.get_statistics().skipped_entry_count - start_count
    }

    /// Writes `row_count` rows, and removes them more often than there are levels.
    fn fill_all_levels(tree: &mut StateTree, states: &mut ServiceStates, row_count: u32) {
        count_passed_deletions(tree, states, |view| write_numbered_rows(view, 0..row_count, 0).unwrap());
        for _ in 0..10 {
            // The rows keep the tombstone of this level from being rewritten.
            count_passed_deletions(tree, states, |view| {
                view.delete_range_with_limit(&[], None, 0).unwrap();
                write_numbered_rows(view, 0..200, 1).unwrap();
            });
        }
    }

    fn write_numbered_rows(
        view: &mut StorageView<StateTree>,
        mut indices: Range<u32>,
        offset: u32,
    ) -> Result<(), HostError> {
        indices.try_for_each(|index| view.set_value(&(4 * index + offset).to_be_bytes(), Some(b"")).map(drop))
    }

    #[test]
    fn further_levels_add_a_bounded_number_of_writes_to_a_transaction() {
        let (tree, states) = (&mut open_tree(), &mut ServiceStates::new(0));
        fill_all_levels(tree, states, 100_000);
        count_passed_deletions(tree, states, |view| {
            write_numbered_rows(view, 200..30_000, 2).unwrap();
            let result = write_numbered_rows(view, 30_000..100_000, 2);
            assert!(matches!(result, Err(HostError::Trap(FailureReason::LimitExceeded, _))), "{result:?}");
            let write_count = view.effects.write_range.len();
            assert!(
                write_count <= 3 * erasure::MAX_FURTHER_SPLIT_BYTES / RESERVED_PREFIX.len(),
                "{write_count} writes"
            );
        });
    }

    /// The rest of warden-12.
    #[test]
    #[should_panic(expected = "removal 3 has failed")]
    fn range_can_be_removed_and_refilled_repeatedly_before_its_erasure() {
        const ROW_COUNT: u32 = 17_000;
        let (tree, states) = (&mut open_tree(), &mut ServiceStates::new(0));
        for index in 0..4 {
            count_passed_deletions(tree, states, |view| {
                assert!(view.delete_range(&[], None).is_ok(), "removal {index} has failed");
                write_numbered_rows(view, 0..ROW_COUNT, index).unwrap();
            });
        }
    }

    #[test]
    fn repeated_removals_at_most_double_the_searches_of_a_read() {
        const ROW_COUNT: u32 = 2000;
        let (tree, states) = (&mut open_tree(), &mut ServiceStates::new(0));
        fill_all_levels(tree, states, ROW_COUNT);
        count_passed_deletions(tree, states, |view| write_numbered_rows(view, 200..ROW_COUNT, 1).unwrap());
        count_passed_deletions(tree, states, |view| {
            let (range, mut row_count) = (KeyRange { start: &[], end: None, direction: Direction::Forward }, 0);
            let mut count_row = |_: &[u8], _: &[u8]| {
                row_count += 1;
                ControlFlow::Continue(())
            };
            view.scan_values(range, u64::MAX, &mut count_row).unwrap();
            assert_eq!(row_count, ROW_COUNT);
            (0..ROW_COUNT).for_each(|index| assert!(view.get_value(&(4 * index + 1).to_be_bytes()).unwrap().is_some()));
            let search_count = view.effects.tombstone_search_count;
            assert!(search_count <= 2 * 2 * ROW_COUNT + 10, "{search_count} searches");
        });
    }

    #[test]
    fn erasure_and_accesses_pass_deletions_in_proportion_to_their_charge() {
        const ROW_COUNT: u32 = 12_000;
        const ACCESS_COUNT: u32 = 100;
        for (cache_bytes, level_count, budget_bytes) in
            [(0, 1, 1 << 30), (0, 3, 1 << 30), (0, 3, 8 << 20), (1 << 16, 3, 8 << 20), (1 << 30, 3, 8 << 20)]
        {
            let (tree, states) = (&mut open_tree(), &mut ServiceStates::new(cache_bytes));
            let write_rows = |view: &mut StorageView<StateTree>, start: u32, distance: usize| {
                (start..ROW_COUNT)
                    .step_by(distance)
                    .for_each(|key| _ = view.set_value(&key.to_be_bytes(), Some(b"")).unwrap())
            };
            count_passed_deletions(tree, states, |view| write_rows(view, 0, 1));
            for level in 0..level_count {
                count_passed_deletions(tree, states, |view| {
                    view.delete_range_with_limit(&[], None, 100).unwrap();
                    write_rows(view, level, 6);
                });
            }
            // Only the deletion of an entry in a table leaves a marker.
            for height in 1..20 {
                tree.finish_block();
                tree.commit_block(height, Bytes::new());
                while let Some(job) = tree.poll_job() {
                    tree.handle_job_result(job.run()).unwrap();
                }
                let height = height + 1;
                tree.begin_block(BlockInfo { height, time: Timestamp(height), log_bytes: 0, executes_nothing: false });
                tree.put(&build_storage_key(2, &[]), vec![0; 1 << 20].into());
            }
            let mut has_tombstones = true;
            while has_tombstones {
                let mut remaining_bytes = budget_bytes;
                let erasure_count = count_passed_deletions(tree, states, |view| {
                    has_tombstones = view.erase_dead_rows(&mut remaining_bytes).unwrap();
                });
                let charged_count = (budget_bytes - remaining_bytes) / ENTRY_COST_BYTES;
                let access_count = count_passed_deletions(tree, states, |view| {
                    for key in (0..ACCESS_COUNT).map(|index| (index * 7919 % ROW_COUNT).to_be_bytes()) {
                        view.get_value(&key).unwrap();
                        for direction in DIRECTIONS {
                            let range = KeyRange { start: &[], end: Some(&key), direction };
                            view.scan_values(range, u64::MAX, &mut |_, _| ControlFlow::Break(())).unwrap();
                        }
                    }
                });
                let case =
                    format!("{cache_bytes} bytes of cache, {level_count} levels, {charged_count} charged entries");
                assert!(erasure_count <= 2 * charged_count, "{case}: the erasure has passed {erasure_count} deletions");
                // The state tree passes each new deletion once, and then at most 64 per search.
                let max_count = charged_count + u64::from(3 * ACCESS_COUNT * level_count * 64);
                assert!(access_count <= max_count, "{case}: the accesses have passed {access_count} deletions");
            }
            assert!(cache_bytes > 0 || tree.get_statistics().skipped_entry_count > 0, "no scan has passed a marker");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(1000))]

        /// The keys are prefixes and direct successors of each other, and one value fills the eager part of a deletion.
        #[test]
        fn range_deletions_match_an_ordered_map(
            steps in prop::collection::vec((0..12u8, generate_key(), prop::option::of(generate_key())), 1..60),
            max_rewritten_count in prop::sample::select(vec![0, 1, u64::MAX]),
        ) {
            let (mut state, mut model) = (open_tree(), BTreeMap::new());
            let (mut states, service) = (ServiceStates::new(20_000), Service { id: 1, is_erasing: true, ..Service::default() });
            for (index, steps) in steps.chunks(7).enumerate() {
                states.activate_service(&mut state, service.id)?;
                let mut view = states.begin_transaction(&state, &service)?;
                for (kind, start, end) in steps {
                    let end = end.as_deref().filter(|end| start[..] < **end);
                    let is_in_range = |key: &[u8]| start[..] <= *key && end.is_none_or(|end| key < end);
                    match kind {
                        0..7 => {
                            view.set_value(start, Some(&vec![index as u8; 64 << 10]))?;
                            model.insert(start.clone(), index as u8);
                        }
                        7 => {
                            view.set_value(start, None)?;
                            model.remove(start);
                        }
                        8 => drop(view.erase_dead_rows(&mut [1, STEP_COST_BYTES + 1, 1 << 18][index % 3].to_owned())?),
                        _ => {
                            view.delete_range_with_limit(start, end, max_rewritten_count)?;
                            model.retain(|key, _| !is_in_range(key));
                        }
                    }
                    prop_assert_eq!(view.get_value(start)?.map(|value| value[0]), model.get(start).copied());
                    for (direction, is_whole) in DIRECTIONS.into_iter().flat_map(|value| [(value, false), (value, true)]) {
                        let (start, end) = if is_whole { (&[][..], None) } else { (&start[..], end) };
                        let mut rows = Vec::new();
                        view.scan_values(KeyRange { start, end, direction }, u64::MAX, &mut |key, value| {
                            rows.insert(if direction == Direction::Forward { rows.len() } else { 0 }, (key.to_vec(), value[0]));
                            ControlFlow::Continue(())
                        })?;
                        let expected = model.clone().into_iter().filter(|(key, _)| is_whole || is_in_range(key));
                        prop_assert_eq!(rows, Vec::from_iter(expected));
                    }
                }
                let effects = view.effects;
                states.commit_writes(&effects);
                states.flush_writes(&mut state)?;
            }
        }
    }

    proptest! {
        #[test]
        fn view_matches_an_ordered_map(
            transactions in prop::collection::vec(
                (prop::collection::vec((generate_key(), any::<Option<u8>>()), 0..12), 0..4u8),
                1..8,
            ),
            (start, end) in (generate_key(), prop::option::of(generate_key())),
            (is_forward, max_count) in (any::<bool>(), 1..14usize),
        ) {
            let (mut state, mut model, mut size_bytes) = (open_tree(), BTreeMap::new(), 0);
            for other_service_id in [126, 128, 255, 127 + (1 << 14)] {
                state.put(&build_storage_prefix(other_service_id), Bytes::new());
            }
            let (mut states, service) = (ServiceStates::new(20_000), Service { id: 127, ..Service::default() });
            for (writes, ending) in transactions {
                let committed_model = model.clone();
                states.activate_service(&mut state, service.id)?;
                let mut view = states.begin_transaction(&state, &service)?;
                for (key, length) in writes {
                    if length.is_some_and(|length| length % 2 == 0) {
                        prop_assert_eq!(view.get_value(&key)?.map(StorageValue::into_bytes), model.get(&key).cloned());
                    }
                    let value = length.map(|length| Bytes::from(vec![length; usize::from(length) * 20]));
                    view.set_value(&key, value.as_deref())?;
                    match value {
                        Some(value) => model.insert(key, value),
                        None => model.remove(&key),
                    };
                }
                let mut expected: Vec<_> = model.clone().into_iter().collect();
                expected.retain(|(key, _)| *key >= start && end.as_ref().is_none_or(|end| key < end));
                let direction = if is_forward { Direction::Forward } else { Direction::Reverse };
                if !is_forward {
                    expected.reverse();
                }
                expected.truncate(max_count);
                let mut entries = Vec::new();
                view.scan_values(KeyRange { start: &start, end: end.as_deref(), direction }, u64::MAX, &mut |key, value| {
                    entries.push((key.to_vec(), Bytes::copy_from_slice(value)));
                    if entries.len() < max_count { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
                })?;
                prop_assert_eq!(entries, expected);
                let effects = view.effects;
                let expected_bytes: u64 = model.iter().map(|(key, value)| compute_entry_bytes(key, value) + 2).sum();
                prop_assert_eq!(size_bytes + effects.growth_bytes, expected_bytes as i64);
                if ending == 0 {
                    model = committed_model;
                    continue;
                }
                size_bytes += effects.growth_bytes;
                states.commit_writes(&effects);
                if ending == 1 {
                    states.flush_writes(&mut state)?;
                }
            }
        }
    }
}
