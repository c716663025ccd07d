//! Service records, behind a bounded cache that writes each changed record once per block.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use ssc_types::{ServiceName, StateError, StateRead, StateWrite, codec};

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

#[derive(Debug)]
struct CacheEntry {
    /// `None` if the current block deleted the service.
    service: Option<Service>,
    is_changed: bool,
}

/// The services of a group.
#[derive(Debug, Default)]
pub struct ServiceTable {
    cache: HashMap<ServiceName, CacheEntry>,
    changed_names: Vec<ServiceName>,
}

impl ServiceTable {
    pub fn find_service(&mut self, state: &impl StateRead, name: &ServiceName) -> Result<Option<Service>, StateError> {
        if let Some(entry) = self.cache.get(name) {
            return Ok(entry.service);
        }
        let service = read_record(state, &Table::Service.build_name_key(name))?;
        if service.is_some() {
            self.cache.insert(name.clone(), CacheEntry { service, is_changed: false });
        }
        Ok(service)
    }

    /// Returns the ID of the service `name` if it is cached.
    pub fn find_cached_id(&self, name: &ServiceName) -> Option<u64> {
        Some(self.cache.get(name)?.service?.id)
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
        let previous = self.cache.insert(name.clone(), CacheEntry { service, is_changed: true });
        if !previous.is_some_and(|entry| entry.is_changed) {
            self.changed_names.push(name.clone());
        }
    }

    pub fn finish_block(&mut self, state: &mut impl StateWrite) {
        for name in self.changed_names.drain(..) {
            let entry = self.cache.get_mut(&name).expect("a changed service is cached");
            let key = Table::Service.build_name_key(&name);
            entry.is_changed = false;
            match &entry.service {
                Some(service) => state.put(&key, codec::encode(service)),
                None => state.delete(&key),
            }
        }
        if self.cache.len() > MAX_CACHED_SERVICE_COUNT {
            self.cache.clear();
        }
    }
}
