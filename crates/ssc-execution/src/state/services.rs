//! Service records, behind a bounded cache that writes each changed record once per block.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use serde::{Deserialize, Serialize};
use ssc_types::{ServiceName, StateError, StateRead, StateWrite, prefetch_value};

use crate::state::description::{DescribeState, StateDescription, describe_fields};
use crate::state::keys::{Table, read_record, scan_records};

const MAX_CACHED_SERVICE_COUNT: usize = 50_000;

/// A deployed service.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedService", into = "EncodedService")]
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
    pub events: crate::state::event_head::EventHead,
    /// The snapshot for which its writes save preimages, or 0.
    pub snapshot_id: u64,
    /// Whether its storage may have the records of an [erasure](crate::state::erasure).
    pub is_erasing: bool,
    /// Whether its tasks may have arguments for an earlier module, which the deployed one must not get.
    pub checks_arguments: bool,
}

/// The highest bits of `snapshot_id` are [`Service::is_erasing`] and [`Service::checks_arguments`].
#[derive(Serialize, Deserialize)]
#[serde(rename = "Service")]
struct EncodedService {
    id: u64,
    module_id: u64,
    storage_bytes: u64,
    timer_count: u64,
    one_way_failure_count: u64,
    events: crate::state::event_head::EventHead,
    snapshot_id: u64,
}

impl From<Service> for EncodedService {
    fn from(service: Service) -> Self {
        let Service { id, module_id, storage_bytes, timer_count, one_way_failure_count, events, .. } = service;
        let snapshot_id =
            service.snapshot_id | u64::from(service.is_erasing) << 63 | u64::from(service.checks_arguments) << 62;
        Self { id, module_id, storage_bytes, timer_count, one_way_failure_count, events, snapshot_id }
    }
}

impl From<EncodedService> for Service {
    fn from(encoded: EncodedService) -> Self {
        let EncodedService { id, module_id, storage_bytes, timer_count, one_way_failure_count, events, .. } = encoded;
        let snapshot_id = encoded.snapshot_id & (u64::MAX >> 2);
        let [is_erasing, checks_arguments] = [63, 62].map(|bit| encoded.snapshot_id >> bit & 1 == 1);
        Self {
            id,
            module_id,
            storage_bytes,
            timer_count,
            one_way_failure_count,
            events,
            snapshot_id,
            is_erasing,
            checks_arguments,
        }
    }
}

#[derive(Debug)]
struct CacheEntry {
    name: ServiceName,
    /// [`ServiceName::compute_hash`] of `name`.
    name_hash: u64,
    /// `None` if the service has been deleted.
    service: Option<Service>,
    is_changed: bool,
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
    /// Whether [`Table::Erasure`] has an entry.
    pub has_erasing_services: bool,
}

impl ServiceTable {
    pub fn load(state: &impl StateRead) -> Result<Self, StateError> {
        let mut table = Self::default();
        scan_records(state, &Table::Erasure.build_key(&[]), &Table::Erasure.get_end_key(), |_, _| {
            table.has_erasing_services = true;
            Ok(false)
        })?;
        Ok(table)
    }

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

    pub fn is_cached(&self, name: &ServiceName) -> bool {
        self.find_index(name).is_some()
    }

    /// Returns [`ServiceName::compute_hash`] of `name`, which takes no SHA-256 for a cached service.
    #[inline]
    pub fn compute_name_hash(&self, name: &ServiceName) -> u64 {
        self.find_index(name).map_or_else(|| name.compute_hash(), |index| self.entries[index].name_hash)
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
        self.entries.push(CacheEntry {
            name: name.clone(),
            name_hash: name.compute_hash(),
            service,
            is_changed: false,
        });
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
        let entry = &mut self.entries[index];
        entry.service = service;
        if !std::mem::replace(&mut entry.is_changed, true) {
            self.changed_indices.push(index);
        }
    }

    pub fn finish_block(&mut self, state: &mut impl StateWrite) {
        for index in self.changed_indices.drain(..) {
            let entry = &mut self.entries[index];
            let key = Table::Service.build_name_key(&entry.name);
            entry.is_changed = false;
            match &entry.service {
                Some(service) => state.put_record(&key, service, false),
                None => state.delete(&key),
            }
            if entry.service.is_some_and(|service| service.is_erasing) {
                state.put_record(&Table::Erasure.build_name_key(&entry.name), &entry.name, false);
                self.has_erasing_services = true;
            }
        }
        if self.entries.len() > MAX_CACHED_SERVICE_COUNT {
            self.entries.clear();
            self.indices.clear();
        }
    }
}

impl DescribeState for ServiceTable {
    fn describe_state(&self, description: &mut StateDescription) -> Result<(), StateError> {
        describe_fields!(
            description,
            ServiceTable = self,
            loaded: [changed_indices, has_erasing_services],
            custom: [entries],
            local: [indices, hasher, recent_index],
        );
        for CacheEntry { name, name_hash: _, service, is_changed } in entries {
            let stored: Option<Service> = read_record(description.tree, &Table::Service.build_name_key(name))?;
            description.check_cached("ServiceTable.entries", (name, service, is_changed), (name, stored, false));
        }
        Ok(())
    }
}
