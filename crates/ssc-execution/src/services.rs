//! Service records, behind a bounded cache that writes each changed record at most once per block.

mod size_log;

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use serde::{Deserialize, Serialize};
use ssc_types::{ServiceName, StateError, StateRead, StateWrite, prefetch_value};

use self::size_log::SizeLog;
use crate::keys::{Table, read_record};

const MAX_CACHED_SERVICE_COUNT: usize = 50_000;

/// A deployed service.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Service {
    /// Never reused, so it tells a service from a later one of the same name.
    pub id: u64,
    pub module_id: u64,
    /// The size of its storage entries and timers.
    pub storage_bytes: u64,
    /// Its sleeps, and its timers that have not started.
    pub timer_count: u64,
    /// Its one-way and dropped calls that were rejected or have failed.
    pub one_way_failure_count: u64,
    pub events: crate::events::EventHead,
    /// The snapshot for which its writes save preimages, or 0.
    pub snapshot_id: u64,
}

/// What the current block has changed in the record of a service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Change {
    None,
    Size,
    Record,
}

#[derive(Debug)]
struct CacheEntry {
    name: ServiceName,
    /// `None` if the service has been deleted.
    service: Option<Service>,
    change: Change,
    /// Its index in the size log. Such an entry is never evicted.
    log_index: Option<u32>,
}

impl CacheEntry {
    fn write_record(&mut self, state: &mut impl StateWrite) {
        let key = Table::Service.build_name_key(&self.name);
        self.change = Change::None;
        match &self.service {
            Some(service) => state.put_record(&key, service, false),
            None => state.delete(&key),
        }
    }
}

/// The services of a group.
#[derive(Debug, Default)]
pub struct ServiceTable {
    entries: Vec<CacheEntry>,
    indices: HashTable<u32>,
    hasher: RandomState,
    /// The entry of the last lookup. All lookups of a turn are usually for one service.
    recent_index: usize,
    changed_indices: Vec<usize>,
    size_log: SizeLog,
}

impl ServiceTable {
    #[inline]
    pub fn find_service(&mut self, state: &impl StateRead, name: &ServiceName) -> Result<Option<Service>, StateError> {
        match self.find_index(name) {
            Some(index) => {
                self.recent_index = index;
                Ok(self.entries[index].service)
            }
            None => self.read_service(state, name),
        }
    }

    #[cold]
    fn read_service(&mut self, state: &impl StateRead, name: &ServiceName) -> Result<Option<Service>, StateError> {
        let service = read_record(state, &Table::Service.build_name_key(name))?;
        if service.is_some() {
            self.insert_entry(name, service);
        }
        Ok(service)
    }

    #[inline]
    fn find_index(&self, name: &ServiceName) -> Option<usize> {
        if self.entries.get(self.recent_index).is_some_and(|entry| entry.name == *name) {
            return Some(self.recent_index);
        }
        let is_match = |&index: &u32| self.entries[index as usize].name == *name;
        self.indices.find(self.hasher.hash_one(name), is_match).map(|&index| index as usize)
    }

    fn insert_entry(&mut self, name: &ServiceName, service: Option<Service>) -> usize {
        self.recent_index = self.entries.len();
        self.entries.push(CacheEntry { name: name.clone(), service, change: Change::None, log_index: None });
        let compute_hash = |&index: &u32| self.hasher.hash_one(&self.entries[index as usize].name);
        self.indices.insert_unique(self.hasher.hash_one(name), self.recent_index as u32, compute_hash);
        self.recent_index
    }

    /// Starts to load the entry that is probably that of `name` into the CPU cache, and returns its record.
    pub fn prefetch_service(&self, name: &ServiceName) -> &Option<Service> {
        let Some(&index) = self.indices.find(self.hasher.hash_one(name), |_| true) else { return &None };
        let entry = &self.entries[index as usize];
        prefetch_value(entry);
        &entry.service
    }

    /// Returns the service `name` unless it has been deleted since it had the ID `id`.
    pub fn find_same_service(
        &mut self,
        state: &impl StateRead,
        name: &ServiceName,
        id: u64,
    ) -> Result<Option<Service>, StateError> {
        Ok(self.find_service(state, name)?.filter(|service| service.id == id))
    }

    /// Replaces the record of `name`, or deletes it if `service` is `None`.
    pub fn set_service(&mut self, name: &ServiceName, service: Option<Service>) {
        let index = self.find_index(name).unwrap_or_else(|| self.insert_entry(name, None));
        self.mark_changed(index, Change::Record).service = service;
    }

    /// Changes only the size of the service `name`, which this block has found.
    pub fn set_storage_bytes(&mut self, name: &ServiceName, storage_bytes: u64) {
        let index = self.find_index(name).expect("the service was found in this block");
        let service = self.mark_changed(index, Change::Size).service.as_mut().expect("the service exists");
        service.storage_bytes = storage_bytes;
    }

    fn mark_changed(&mut self, index: usize, change: Change) -> &mut CacheEntry {
        let entry = &mut self.entries[index];
        if entry.change == Change::None {
            self.changed_indices.push(index);
        }
        entry.change = entry.change.max(change);
        entry
    }

    pub fn finish_block(&mut self, state: &mut impl StateWrite) {
        if !self.changed_indices.is_empty() {
            let indices = std::mem::take(&mut self.changed_indices);
            self.write_changes(state, &indices);
            self.changed_indices = indices;
            self.changed_indices.clear();
        }
        if self.entries.len() > MAX_CACHED_SERVICE_COUNT {
            self.evict_entries();
        }
    }

    fn evict_entries(&mut self) {
        let entries = std::mem::take(&mut self.entries);
        self.indices.clear();
        for index in std::mem::take(&mut self.size_log.entry_indices) {
            let index = self.insert_entry(&entries[index].name, entries[index].service);
            self.add_to_log(index);
        }
    }
}
