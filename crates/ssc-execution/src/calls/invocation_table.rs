//! The storage of invocations, behind a bounded write-back cache.
//!
//! A transaction rewrites the *base* record of its invocation. The responses of a later block are appended as one
//! *delta*, so that a joined fan-out costs work linear in its size. Large continuations and outcomes are *blobs* under
//! their own keys, so that handling a response never reads them.
//!
//! The cache is bounded within a block too. Changed entries are written once they have [`MAX_UNWRITTEN_SLOT_COUNT`] slots, which depends
//! on the block alone. Any load may evict the other entries.
//!
//! **Invariant:** an event that no budget can postpone decodes no large suspended invocation, because its eviction leaves a *partial*
//! entry with the slots that such events complete. Results and charges are those of a whole entry.

use std::collections::BTreeMap;

use foldhash::HashMap;
use smallvec::SmallVec;
use ssc_runtime::Handle;
use ssc_store::StateTree;
use ssc_types::{Height, ServiceName, StateError, StateRead, StateWrite, codec, prefetch_value};

use crate::calls::invocation::{CONTINUATION_HANDLE, Invocation, SlotState};
use crate::calls::suspended_totals::SuspendedTotals;
use crate::scheduler::task::InvocationKey;
use crate::state::description::{DescribeState, StateDescription, describe_fields};
use crate::state::keys::{Key, Table, decode_record, read_key_number, read_record, scan_records};

const MAX_INLINE_CONTINUATION_BYTES: usize = 4 << 10;
const MAX_INLINE_OUTCOME_BYTES: usize = 128;
/// The number of deltas from which the base is rewritten instead.
const MAX_DELTA_COUNT: u64 = 64;
/// A block rewrites large invocations for their deltas until they have this many slots. The others get a further delta.
const MAX_REWRITTEN_SLOT_COUNT: u64 = 1 << 17;
const MAX_CACHE_BYTES: usize = 16 << 20;
/// The partial entries have this much beside it, which holds all open calls that the default credits permit.
const MAX_PARTIAL_BYTES: usize = 64 << 20;
/// Four times the default of `group_credit_count`, so that fan-outs whose responses alternate do not evict each other.
const MAX_UNWRITTEN_SLOT_COUNT: u64 = 1 << 20;
/// An invocation with more slots is *large*.
const MAX_SMALL_SLOT_COUNT: usize = 64;
const MAX_PREFETCHED_SLOT_COUNT: usize = 16;
const MAX_PREFETCHED_CONTINUATION_BYTES: usize = 1 << 10;

pub fn build_blob_key(key: InvocationKey, handle: Handle) -> Key {
    Table::Blob.build_key(&[key.invocation_id, handle.into()])
}

/// Returns the key of the request of the external call `handle`. No handle has its highest bit set.
pub fn build_request_key(key: InvocationKey, handle: Handle) -> Key {
    build_blob_key(key, handle | 1 << 31)
}

fn build_base_key(key: InvocationKey) -> Key {
    Table::Invocation.build_key(&[key.service_id, key.invocation_id])
}

/// Decodes the `base` record of an invocation and applies its deltas, without the cache.
pub fn read_invocation(state: &impl StateRead, key: InvocationKey, base: &[u8]) -> Result<Invocation, StateError> {
    Ok(InvocationEntry::read(state, key, base)?.invocation)
}

/// An invocation and the state of its records.
#[derive(Debug)]
pub struct InvocationEntry {
    pub invocation: Invocation,
    deltas: std::ops::Range<u64>,
    is_stored: bool,
    is_base_changed: bool,
    changed_handles: SmallVec<[Handle; 4]>,
    /// Its part of [`InvocationTable::cache_bytes`], or of [`InvocationTable::partial_bytes`].
    cache_bytes: usize,
    /// The number of slots that a partial entry lacks. It lacks the continuation too.
    omitted_slot_count: Option<usize>,
}

impl InvocationEntry {
    pub fn new(invocation: Invocation) -> Box<Self> {
        let changed_handles = SmallVec::new();
        Box::new(Self {
            invocation,
            deltas: 0..0,
            is_stored: false,
            is_base_changed: false,
            changed_handles,
            cache_bytes: 0,
            omitted_slot_count: None,
        })
    }

    fn read(state: &impl StateRead, key: InvocationKey, base: &[u8]) -> Result<Box<Self>, StateError> {
        let (first_delta, invocation) = decode_record(&build_base_key(key), base)?;
        let mut entry = Self::new(invocation);
        entry.is_stored = true;
        entry.deltas = first_delta..first_delta;
        while let Some(delta) = read_record::<Vec<(Handle, SlotState)>>(
            state,
            &Table::Delta.build_key(&[key.invocation_id, entry.deltas.end]),
        )? {
            for (handle, slot_state) in delta {
                entry.invocation.complete_slot(handle, slot_state);
            }
            entry.deltas.end += 1;
        }
        Ok(entry)
    }

    /// Returns whether it has an unwritten change, and is therefore cached on every replica.
    pub fn is_changed(&self) -> bool {
        self.is_base_changed || !self.changed_handles.is_empty()
    }

    fn is_partial(&self) -> bool {
        self.omitted_slot_count.is_some()
    }

    fn count_slots(&self) -> usize {
        self.invocation.slots.entries.len() + self.omitted_slot_count.unwrap_or(0)
    }

    /// Makes an unchanged entry partial. Returns `false` if nothing of it is worth keeping.
    fn make_partial(&mut self) -> bool {
        let slot_count = self.count_slots();
        let Invocation { suspension: Some(suspension), slots, .. } = &mut self.invocation else { return false };
        if slot_count <= MAX_SMALL_SLOT_COUNT {
            return false;
        }
        suspension.continuation = None;
        slots.entries.retain(|slot| slot.state.awaits_event());
        slots.entries.shrink_to_fit();
        self.omitted_slot_count = Some(slot_count - slots.entries.len());
        !slots.entries.is_empty()
    }

    /// Makes an unchanged entry partial and adds its size to `partial_bytes`. Returns `false` if it must leave the cache instead.
    fn admit_partial(&mut self, partial_bytes: &mut usize) -> bool {
        if !self.make_partial() {
            return false;
        }
        self.cache_bytes = self.estimate_bytes();
        let has_capacity = *partial_bytes + self.cache_bytes <= MAX_PARTIAL_BYTES;
        *partial_bytes += if has_capacity { self.cache_bytes } else { 0 };
        has_capacity
    }

    /// Repeats the unwritten changes of the entry `partial` of the same invocation.
    fn copy_changes(&mut self, mut partial: Self) {
        for &handle in &partial.changed_handles {
            let slot = partial.invocation.slots.find_slot(handle).expect("a changed slot is not omitted");
            self.invocation.complete_slot(handle, slot.state.clone());
        }
        self.changed_handles = partial.changed_handles;
    }

    /// Returns an upper bound for the memory of the entry once its blobs are stored.
    fn estimate_bytes(&self) -> usize {
        let continuation = self.invocation.suspension.as_ref().and_then(|suspension| suspension.continuation.as_ref());
        let shortcuts = self.invocation.slots.entries.iter().filter_map(|slot| slot.state.get_shortcut());
        size_of::<Self>()
            + continuation.map_or(0, |continuation| continuation.len())
            + self.invocation.slots.entries.capacity() * (64 + MAX_INLINE_OUTCOME_BYTES)
            + shortcuts.map(|shortcut| shortcut.get_bytes().len()).sum::<usize>()
    }

    fn delete_deltas(&mut self, state: &mut impl StateWrite, key: InvocationKey) {
        for index in &mut self.deltas {
            state.delete(&Table::Delta.build_key(&[key.invocation_id, index]));
        }
    }

    fn write(&mut self, state: &mut impl StateWrite, key: InvocationKey) {
        let mut delta = SmallVec::<[_; 4]>::new();
        let needs_compaction = self.invocation.needs_compaction();
        if needs_compaction {
            self.invocation.slots.entries.retain(|slot| slot.state != SlotState::Released);
            self.invocation.slots.entries.shrink_to_fit();
        }
        let writes_base = self.is_base_changed || needs_compaction;
        for handle in std::mem::take(&mut self.changed_handles) {
            let Some(slot) = self.invocation.slots.find_slot(handle) else { continue };
            if let SlotState::Outcome(outcome) = &slot.state
                && codec::compute_encoded_size(outcome) > MAX_INLINE_OUTCOME_BYTES
            {
                state.put_new(&build_blob_key(key, handle), codec::encode(outcome));
                slot.state = SlotState::StoredOutcome { bytes: slot.state.get_outcome_bytes() };
            }
            if !writes_base {
                delta.push((handle, slot.state.clone()));
            }
        }
        if writes_base {
            self.write_base(state, key);
        } else {
            state.put_record(&Table::Delta.build_key(&[key.invocation_id, self.deltas.end]), &delta, true);
            self.deltas.end += 1;
        }
    }

    fn write_base(&mut self, state: &mut impl StateWrite, key: InvocationKey) {
        assert!(!self.is_partial(), "the entry of {key:?} lacks slots");
        if let Some(suspension) = &mut self.invocation.suspension
            && let Some(continuation) =
                suspension.continuation.take_if(|bytes| bytes.len() > MAX_INLINE_CONTINUATION_BYTES)
        {
            state.put_new(&build_blob_key(key, CONTINUATION_HANDLE), continuation);
        }
        self.delete_deltas(state, key);
        state.put_record(&build_base_key(key), &(self.deltas.end, &self.invocation), !self.is_stored);
        self.is_stored = true;
        self.is_base_changed = false;
    }
}

/// The invocations of a group.
#[derive(Debug, Default)]
pub struct InvocationTable {
    suspended: SuspendedTotals,
    /// The number of slots of each large suspended invocation, by its ID.
    large_slot_counts: BTreeMap<u64, u32>,
    cache: HashMap<InvocationKey, Box<InvocationEntry>>,
    cache_bytes: usize,
    /// The part of `cache_bytes` that the last eviction of this block could not remove.
    pinned_bytes: usize,
    partial_bytes: usize,
    /// The slots of the large invocations that this block rewrites for their deltas.
    rewritten_slot_count: u64,
    decoded_slot_count: u64,
    changed_keys: Vec<InvocationKey>,
    /// The slots of the invocations that have changed since the last write.
    unwritten_slot_count: u64,
    /// The `changed_keys` of each uncommitted block.
    uncommitted_keys: Vec<(Height, Vec<InvocationKey>)>,
}

impl InvocationTable {
    /// Opens the table, and visits every stored invocation.
    pub fn load(state: &impl StateRead, mut visit: impl FnMut(InvocationKey, &Invocation)) -> Result<Self, StateError> {
        let mut table = Self::default();
        scan_records(state, &Table::Invocation.build_key(&[]), &Table::Invocation.get_end_key(), |key, base| {
            let key = InvocationKey { service_id: read_key_number(key, 0), invocation_id: read_key_number(key, 1) };
            let entry = InvocationEntry::read(state, key, base)?;
            table.index_invocation(key, &entry.invocation);
            visit(key, &entry.invocation);
            table.insert_partial_entry(key, entry);
            Ok(true)
        })?;
        Ok(table)
    }

    fn insert_partial_entry(&mut self, key: InvocationKey, mut entry: Box<InvocationEntry>) {
        if entry.admit_partial(&mut self.partial_bytes) {
            self.cache.insert(key, entry);
        }
    }

    /// Returns the number of slots that misses of the cache have decoded. No result may depend on it.
    pub fn get_decoded_slot_count(&self) -> u64 {
        self.decoded_slot_count
    }

    /// Adds `invocation` to what the table knows without a load.
    #[inline]
    fn index_invocation(&mut self, key: InvocationKey, invocation: &Invocation) {
        self.suspended.add_invocation(key.service_id, invocation);
        if invocation.slots.entries.len() > MAX_SMALL_SLOT_COUNT && invocation.suspension.is_some() {
            self.large_slot_counts.insert(key.invocation_id, invocation.slots.entries.len() as u32);
        }
    }

    /// Returns the number of slots of the suspended invocation `key`, if it is large.
    #[inline]
    pub fn count_large_slots(&self, key: InvocationKey) -> Option<u32> {
        self.large_slot_counts.get(&key.invocation_id).copied()
    }

    /// Returns the number and the size of all suspended invocations.
    pub fn measure_suspended(&self) -> (u64, u64) {
        (self.suspended.get_invocation_count(), self.suspended.get_total_bytes())
    }

    /// Returns the size of all suspended invocations.
    pub fn get_total_suspended_bytes(&self) -> u64 {
        self.suspended.get_total_bytes()
    }

    /// Returns the size of the suspended invocations of the service `service_id`.
    pub fn get_suspended_bytes(&self, service_id: u64) -> u64 {
        self.suspended.get_service_bytes(service_id)
    }

    /// Returns the highest [`Self::get_suspended_bytes`] of all services.
    pub fn find_max_suspended_bytes(&self) -> u64 {
        self.suspended.find_max_service_bytes()
    }

    /// Returns whether an invocation of the service `service_id` is suspended on `module_id`.
    pub fn has_suspended_module(&self, service_id: u64, module_id: u64) -> bool {
        self.suspended.iter_modules(service_id).any(|id| id == module_id)
    }

    /// Returns whether a run of the scheduled timer `timer_name` of the service `service_id` is suspended.
    pub fn has_timer_run(&self, service_id: u64, timer_name: &ssc_types::Bytes) -> bool {
        self.suspended.has_timer_run(service_id, timer_name)
    }

    /// Iterates over the modules on which invocations of the service `service_id` are suspended, in a local order.
    pub fn iter_suspended_modules(&self, service_id: u64) -> impl Iterator<Item = u64> {
        self.suspended.iter_modules(service_id)
    }

    /// Starts to load the entry of the invocation `key` into the CPU cache.
    #[inline]
    pub fn prefetch_entry(&self, key: InvocationKey) {
        self.cache.get(&key).inspect(|entry| prefetch_value::<InvocationEntry>(entry));
    }

    /// Loads the invocations `keys` into the CPU cache, so that their misses overlap. With a handle, it loads only that slot,
    /// and otherwise all slots and the continuation.
    pub fn prefetch_invocations(&self, keys: impl Iterator<Item = (InvocationKey, Option<Handle>)>) {
        let entries: SmallVec<[_; 16]> =
            keys.filter_map(|(key, handle)| Some((&**self.cache.get(&key)?, handle))).collect();
        entries.iter().for_each(|(entry, _)| prefetch_value(*entry));
        for (InvocationEntry { invocation: Invocation { slots, suspension, .. }, .. }, handle) in entries {
            if let Some(handle) = handle {
                let offset = slots.last_handle.wrapping_sub(handle) as usize;
                slots.entries.iter().nth_back(offset).into_iter().for_each(prefetch_value);
            } else if let Some(continuation) =
                suspension.as_ref().and_then(|suspension| suspension.continuation.as_ref())
            {
                prefetch_value(&slots.entries[..slots.entries.len().min(MAX_PREFETCHED_SLOT_COUNT)]);
                prefetch_value(&continuation[..continuation.len().min(MAX_PREFETCHED_CONTINUATION_BYTES)]);
            }
        }
    }

    /// Returns the name under which the service `service_id` has run its invocations, if it has any. It may be deleted.
    pub fn find_service_name(
        &self,
        state: &impl StateRead,
        service_id: u64,
    ) -> Result<Option<ServiceName>, StateError> {
        let [start, end] = [service_id, service_id + 1].map(|id| Table::Invocation.build_key(&[id]));
        let mut name = None;
        scan_records(state, &start, &end, |key, base| {
            name = Some(decode_record::<(u64, Invocation)>(key, base)?.1.service);
            Ok(false)
        })?;
        // The invocations of the current block are not stored yet.
        let keys = self.changed_keys.iter().filter(|key| key.service_id == service_id);
        Ok(name.or_else(|| {
            keys.filter_map(|key| self.cache.get(key)).map(|entry| entry.invocation.service.clone()).next()
        }))
    }

    /// Returns an invocation for inspection. Changes must go through the other methods.
    pub fn find_invocation(
        &mut self,
        state: &impl StateRead,
        key: InvocationKey,
    ) -> Result<Option<&mut Invocation>, StateError> {
        Ok(self.find_entry(state, key, false)?.map(|entry| &mut entry.invocation))
    }

    /// Like [`Self::find_invocation`], but the result may have only the slots that [await an event](SlotState::awaits_event).
    pub fn find_partial_invocation(
        &mut self,
        state: &impl StateRead,
        key: InvocationKey,
    ) -> Result<Option<&mut Invocation>, StateError> {
        Ok(self.find_entry(state, key, true)?.map(|entry| &mut entry.invocation))
    }

    #[inline]
    fn find_entry(
        &mut self,
        state: &impl StateRead,
        key: InvocationKey,
        accepts_partial: bool,
    ) -> Result<Option<&mut InvocationEntry>, StateError> {
        use std::collections::hash_map::Entry;
        let is_usable = |entry: &InvocationEntry| accepts_partial || !entry.is_partial();
        if self.cache_bytes > self.pinned_bytes + MAX_CACHE_BYTES
            && !self.cache.get(&key).is_some_and(|entry| is_usable(entry))
        {
            self.evict_unchanged_entries();
        }
        let cached = match self.cache.entry(key) {
            Entry::Occupied(occupied) if is_usable(occupied.get()) => return Ok(Some(occupied.into_mut())),
            cached => cached,
        };
        let Some(base) = state.get(&build_base_key(key))? else { return Ok(None) };
        let mut entry = InvocationEntry::read(state, key, &base)?;
        entry.cache_bytes = entry.estimate_bytes();
        self.cache_bytes += entry.cache_bytes;
        self.decoded_slot_count += entry.count_slots() as u64;
        Ok(Some(match cached {
            Entry::Vacant(vacant) => vacant.insert(entry),
            Entry::Occupied(mut occupied) => {
                let partial = occupied.insert(entry);
                self.partial_bytes -= partial.cache_bytes;
                occupied.get_mut().copy_changes(*partial);
                occupied.into_mut()
            }
        }))
    }

    #[cold]
    fn evict_unchanged_entries(&mut self) {
        self.cache.retain(|_, entry| {
            entry.is_changed() || entry.is_partial() || {
                self.cache_bytes -= entry.cache_bytes;
                entry.admit_partial(&mut self.partial_bytes)
            }
        });
        self.pinned_bytes = self.cache_bytes;
    }

    /// Counts `slot_count` changed slots, and writes all changed entries if they have too many.
    #[inline]
    fn add_unwritten_slots(&mut self, state: &mut impl StateWrite, slot_count: u64) {
        self.unwritten_slot_count += slot_count;
        if self.unwritten_slot_count > MAX_UNWRITTEN_SLOT_COUNT {
            self.write_entries(state);
        }
    }

    /// Completes a slot of the invocation that [`Self::find_partial_invocation`] has just returned. Returns the
    /// service if the invocation has become runnable, and the number of its slots if it had no unwritten change.
    pub fn complete_slot(
        &mut self,
        state: &mut impl StateWrite,
        key: InvocationKey,
        handle: Handle,
        slot_state: SlotState,
    ) -> Result<(Option<ServiceName>, u64), StateError> {
        let mut entry = &mut **self.cache.get_mut(&key).expect("the invocation was just found");
        let slot_count = if entry.is_changed() { 0 } else { entry.count_slots() as u64 };
        let is_large = slot_count > MAX_SMALL_SLOT_COUNT as u64;
        let rewrites_base = !entry.is_changed()
            && entry.deltas.end - entry.deltas.start >= MAX_DELTA_COUNT
            && (!is_large || self.rewritten_slot_count < MAX_REWRITTEN_SLOT_COUNT);
        self.rewritten_slot_count += if rewrites_base && is_large { slot_count } else { 0 };
        if entry.is_partial() && (rewrites_base || entry.invocation.slots.find_slot(handle).is_none()) {
            self.find_entry(state, key, false)?;
            entry = self.cache.get_mut(&key).expect("the invocation is cached");
        }
        let previous_bytes = entry.invocation.get_suspended_bytes();
        let is_runnable = entry.invocation.complete_slot(handle, slot_state);
        self.suspended.resize_invocation(key.service_id, previous_bytes, entry.invocation.get_suspended_bytes());
        if entry.invocation.is_finished() {
            let entry = self.cache.remove(&key).expect("the invocation is cached");
            self.put_entry(state, key, entry);
            return Ok((None, slot_count));
        }
        if !entry.is_changed() {
            self.changed_keys.push(key);
        }
        entry.is_base_changed |= rewrites_base;
        if entry.changed_handles.last() != Some(&handle) {
            entry.changed_handles.push(handle);
        }
        let service = is_runnable.then(|| entry.invocation.service.clone());
        self.add_unwritten_slots(state, slot_count);
        Ok((service, slot_count))
    }

    /// Removes a suspended invocation for the duration of a transaction. [`Self::put_entry`] must follow.
    pub fn take_suspended(
        &mut self,
        state: &impl StateRead,
        key: InvocationKey,
    ) -> Result<Option<Box<InvocationEntry>>, StateError> {
        let is_suspended = self.find_invocation(state, key)?.is_some_and(|invocation| invocation.suspension.is_some());
        let entry = is_suspended.then(|| self.cache.remove(&key)).flatten();
        Ok(entry.inspect(|entry| {
            self.suspended.remove_invocation(key.service_id, &entry.invocation);
            if entry.invocation.slots.entries.len() > MAX_SMALL_SLOT_COUNT {
                self.large_slot_counts.remove(&key.invocation_id);
            }
        }))
    }

    /// Deletes the base record and the deltas of an invocation, whatever its slots hold.
    pub fn remove_invocation(&mut self, state: &mut impl StateWrite, key: InvocationKey) -> Result<(), StateError> {
        if let Some(mut entry) = self.take_suspended(state, key)?.or_else(|| self.cache.remove(&key)) {
            (entry.invocation.suspension, entry.invocation.slots) = Default::default();
            self.put_entry(state, key, entry);
        }
        Ok(())
    }

    /// Inserts a new or changed invocation, or deletes its records if it is finished.
    pub fn put_entry(&mut self, state: &mut impl StateWrite, key: InvocationKey, mut entry: Box<InvocationEntry>) {
        if !entry.is_changed() {
            self.changed_keys.push(key);
        }
        if entry.invocation.is_finished() {
            self.cache_bytes -= entry.cache_bytes;
            if entry.is_stored {
                entry.delete_deltas(state, key);
                state.delete(&build_base_key(key));
            }
            return;
        }
        entry.is_base_changed = true;
        self.index_invocation(key, &entry.invocation);
        let slot_count = entry.invocation.slots.entries.len() as u64;
        self.cache.insert(key, entry);
        self.add_unwritten_slots(state, slot_count);
    }

    /// Returns the distinct invocations that the blocks after `height` changed.
    pub fn take_keys_changed_after(&mut self, height: Height) -> Vec<InvocationKey> {
        let blocks = self.uncommitted_keys.extract_if(.., |(block_height, _)| *block_height > height);
        let mut keys = Vec::from_iter(blocks.flat_map(|(_, keys)| keys));
        keys.sort_unstable_by_key(|key| (key.service_id, key.invocation_id));
        keys.dedup();
        keys
    }

    /// Removes an invocation from the cache and the totals, but not from `state`.
    pub fn unload_invocation(
        &mut self,
        state: &impl StateRead,
        key: InvocationKey,
    ) -> Result<Option<Invocation>, StateError> {
        let entry = self.take_suspended(state, key)?.or_else(|| self.cache.remove(&key));
        Ok(entry.inspect(|entry| self.cache_bytes -= entry.cache_bytes).map(|entry| entry.invocation))
    }

    /// Reverses [`Self::unload_invocation`], and visits the record that `state` has now.
    pub fn reload_invocation(
        &mut self,
        state: &impl StateRead,
        key: InvocationKey,
        visit: impl FnOnce(InvocationKey, &Invocation),
    ) -> Result<(), StateError> {
        let Some(base) = state.get(&build_base_key(key))? else { return Ok(()) };
        let entry = InvocationEntry::read(state, key, &base)?;
        self.index_invocation(key, &entry.invocation);
        visit(key, &entry.invocation);
        self.insert_partial_entry(key, entry);
        Ok(())
    }

    pub fn commit_block(&mut self, height: Height) {
        self.uncommitted_keys.retain(|(block_height, _)| *block_height > height);
    }

    /// The keys stay in `changed_keys`, because the entry of a running transaction is outside the cache.
    fn write_entries(&mut self, state: &mut impl StateWrite) {
        for &key in &self.changed_keys {
            let Some(entry) = self.cache.get_mut(&key).filter(|entry| entry.is_changed()) else { continue };
            entry.write(state, key);
            if entry.is_partial() {
                self.partial_bytes -= entry.cache_bytes;
                if !entry.admit_partial(&mut self.partial_bytes) {
                    self.cache.remove(&key);
                }
                continue;
            }
            self.cache_bytes -= entry.cache_bytes;
            entry.cache_bytes = entry.estimate_bytes();
            self.cache_bytes += entry.cache_bytes;
        }
        if self.cache_bytes > MAX_CACHE_BYTES {
            self.evict_unchanged_entries();
        }
        (self.unwritten_slot_count, self.pinned_bytes) = (0, 0);
    }

    pub fn finish_block(&mut self, state: &mut StateTree) {
        self.write_entries(state);
        self.rewritten_slot_count = 0;
        self.uncommitted_keys.push((state.get_height(), self.changed_keys.split_off(0)));
    }
}

impl DescribeState for InvocationTable {
    fn describe_state(&self, description: &mut StateDescription) -> Result<(), StateError> {
        describe_fields!(
            description,
            InvocationTable = self,
            loaded: [changed_keys, large_slot_counts, unwritten_slot_count, rewritten_slot_count],
            nested: [suspended],
            custom: [cache],
            local: [cache_bytes, pinned_bytes, partial_bytes, decoded_slot_count, uncommitted_keys],
        );
        let format_entry = |entry: &InvocationEntry| {
            let InvocationEntry {
                invocation,
                deltas,
                is_stored,
                is_base_changed,
                changed_handles,
                cache_bytes: _,
                omitted_slot_count,
            } = entry;
            format!("{:?}", (invocation, deltas, is_stored, is_base_changed, changed_handles, omitted_slot_count))
        };
        // The order of the reads changes the caches of the state tree, and so the course of a simulation.
        let mut entries = Vec::from_iter(cache);
        entries.sort_unstable_by_key(|(key, _)| (key.service_id, key.invocation_id));
        for (&key, entry) in entries {
            let base = description.tree.get(&build_base_key(key))?;
            let mut stored = base.map(|base| InvocationEntry::read(description.tree, key, &base)).transpose()?;
            stored.iter_mut().filter(|_| entry.is_partial()).for_each(|stored| _ = stored.make_partial());
            description.check_cached(
                "InvocationTable.cache",
                Some(format_entry(entry)),
                stored.as_deref().map(format_entry),
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use ssc_store::{BlockInfo, MemoryFileSystem, TreeSettings};
    use ssc_types::{Limits, Timestamp};

    use super::*;
    use crate::calls::invocation::Slots;

    #[test]
    fn cache_stays_bounded_within_a_block_that_changes_many_large_invocations() {
        const SLOT_COUNT: u32 = 16_000;
        let file_system = std::sync::Arc::new(MemoryFileSystem::new());
        let mut tree = StateTree::open(file_system, TreeSettings::default(), &Limits::default()).unwrap();
        tree.begin_block(BlockInfo { height: 1, time: Timestamp(1), log_bytes: 0, executes_nothing: false });
        let (mut table, mut slots) = (InvocationTable::default(), Slots::default());
        (0..SLOT_COUNT).for_each(|_| _ = slots.push_slot(SlotState::Draw(None), false));
        let keys = Vec::from_iter((1..=100).map(|invocation_id| InvocationKey { service_id: 1, invocation_id }));
        let assert_bounded =
            |table: &InvocationTable| assert!(table.cache.len() <= 75, "{} entries", table.cache.len());
        for key in &keys {
            let invocation = Invocation { service: "dev/a".parse().unwrap(), suspension: None, slots: slots.clone() };
            table.put_entry(&mut tree, *key, InvocationEntry::new(invocation));
            assert_bounded(&table);
        }
        for (handle, key) in [1, 2].into_iter().flat_map(|handle| keys.iter().map(move |key| (handle, *key))) {
            table.find_invocation(&tree, key).unwrap().unwrap();
            table.complete_slot(&mut tree, key, handle, SlotState::Ready).unwrap();
            assert_bounded(&table);
        }
        table.finish_block(&mut tree);
        let mut table = InvocationTable::default();
        for key in keys {
            let slots = &table.find_invocation(&tree, key).unwrap().unwrap().slots;
            assert_eq!(slots.entries.iter().filter(|slot| slot.state.is_ready()).count(), 2);
            assert_bounded(&table);
        }
    }
}
