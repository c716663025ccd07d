//! The storage sizes that are newer than the records of their services.
//!
//! Most transactions change nothing in the record of their service but its size. A block with many such changes appends
//! them to a log in one write. When the log is full, a *compaction* writes each of its services once and deletes it.

use serde::{Deserialize, Serialize};
use ssc_types::{ServiceName, StateError, StateRead, StateWrite};

use super::{Change, ServiceTable};
use crate::keys::{Table, build_record_error, read_record};

/// A block with fewer changed sizes starts no log, because a record of the log also costs a deletion.
const MIN_CHANGE_COUNT: usize = 8;
/// These bound the time that loading the log takes.
const MAX_RECORD_COUNT: u64 = 512;
const MAX_SERVICE_COUNT: usize = 2048;
const MAX_SIZE_COUNT: usize = 1 << 16;

/// The changes of one block.
#[derive(Default, Serialize, Deserialize)]
struct SizeRecord {
    /// The services that no earlier record names. They get the next indices of the log.
    names: Vec<ServiceName>,
    /// Indices of the log, each with the new size of that service.
    sizes: Vec<(u32, u64)>,
}

#[derive(Debug, Default)]
pub(super) struct SizeLog {
    /// By index of the log, the index of the cache entry.
    pub entry_indices: Vec<usize>,
    record_count: u64,
    size_count: usize,
}

impl ServiceTable {
    /// Opens the table, and caches the services of the log.
    pub fn load(state: &impl StateRead) -> Result<Self, StateError> {
        let mut table = Self::default();
        while let key = Table::SizeLog.build_key(&[table.size_log.record_count])
            && let Some(SizeRecord { names, sizes }) = read_record(state, &key)?
        {
            for name in names {
                let index = table.insert_entry(&name, read_record(state, &Table::Service.build_name_key(&name))?);
                table.add_to_log(index);
            }
            table.size_log.record_count += 1;
            table.size_log.size_count += sizes.len();
            for (log_index, storage_bytes) in sizes {
                let entry = table.entries.get_mut(log_index as usize);
                let entry = entry.ok_or_else(|| build_record_error(&key, format!("index {log_index} has no name")))?;
                entry.service.iter_mut().for_each(|service| service.storage_bytes = storage_bytes);
            }
        }
        Ok(table)
    }

    pub(super) fn add_to_log(&mut self, index: usize) -> u32 {
        self.size_log.entry_indices.push(index);
        *self.entries[index].log_index.insert(self.size_log.entry_indices.len() as u32 - 1)
    }

    /// Stores the changes of the entries `indices`, in the log or in the records of their services.
    pub(super) fn write_changes(&mut self, state: &mut impl StateWrite, indices: &[usize]) {
        let log = &self.size_log;
        let entries = indices.iter().map(|&index| &self.entries[index]).filter(|entry| entry.change == Change::Size);
        let new_count = entries.filter(|entry| entry.log_index.is_none()).count();
        let is_full = log.record_count >= MAX_RECORD_COUNT
            || log.size_count >= MAX_SIZE_COUNT
            || log.entry_indices.len() + new_count > MAX_SERVICE_COUNT;
        if is_full {
            self.compact_log(state);
        } else if log.record_count > 0 || new_count >= MIN_CHANGE_COUNT {
            self.append_record(state, indices);
        }
        for &index in indices {
            if self.entries[index].change != Change::None {
                self.entries[index].write_record(state);
            }
        }
    }

    fn append_record(&mut self, state: &mut impl StateWrite, indices: &[usize]) {
        let mut record = SizeRecord { names: Vec::new(), sizes: Vec::with_capacity(indices.len()) };
        for &index in indices {
            let entry = &mut self.entries[index];
            let storage_bytes = entry.service.as_ref().map_or(0, |service| service.storage_bytes);
            // The log overrides the record of each service that it names, so it also follows all other changes of those.
            match (entry.change, entry.log_index) {
                (Change::Size, _) => entry.change = Change::None,
                (_, Some(_)) => {}
                (_, None) => continue,
            }
            let log_index = entry.log_index.unwrap_or_else(|| {
                record.names.push(self.entries[index].name.clone());
                self.add_to_log(index)
            });
            record.sizes.push((log_index, storage_bytes));
        }
        state.put_record(&Table::SizeLog.build_key(&[self.size_log.record_count]), &record, true);
        self.size_log.record_count += 1;
        self.size_log.size_count += record.sizes.len();
    }

    fn compact_log(&mut self, state: &mut impl StateWrite) {
        let log = std::mem::take(&mut self.size_log);
        (0..log.record_count).for_each(|index| state.delete(&Table::SizeLog.build_key(&[index])));
        for index in log.entry_indices {
            self.entries[index].log_index = None;
            self.entries[index].write_record(state);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use ssc_types::MemoryState;

    use super::*;
    use crate::services::Service;

    #[test]
    fn reloads_and_evictions_change_neither_services_nor_writes() {
        for (service_count, max_change_count) in [(20, 12), (300, 400), (5000, 100)] {
            let mut random = ChaCha8Rng::seed_from_u64(1);
            let names = Vec::from_iter((0..service_count).map(|index| format!("a/{index}").parse().unwrap()));
            let mut expected = vec![Some(Service::default()); service_count];
            let mut replicas: [(ServiceTable, MemoryState); 2] = Default::default();
            for (table, _) in &mut replicas {
                names.iter().for_each(|name| table.set_service(name, expected[0]));
            }
            let mut compaction_count = 0;
            for height in 0..600 {
                for _ in 0..random.random_range(0..max_change_count) {
                    let (index, storage_bytes) = (random.random_range(0..service_count), random.random());
                    if let Some(service) = expected[index].as_mut().filter(|_| random.random_bool(0.9)) {
                        service.storage_bytes = storage_bytes;
                        replicas
                            .iter_mut()
                            .for_each(|(table, _)| table.set_storage_bytes(&names[index], storage_bytes));
                    } else {
                        let service = Service { id: height, storage_bytes, ..Service::default() };
                        expected[index] = random.random_bool(0.7).then_some(service);
                        replicas.iter_mut().for_each(|(table, _)| table.set_service(&names[index], expected[index]));
                    }
                }
                let record_count = replicas[0].0.size_log.record_count;
                replicas.iter_mut().for_each(|(table, state)| table.finish_block(state));
                compaction_count += u32::from(replicas[0].0.size_log.record_count < record_count);
                if height % 30 == 29 {
                    assert!(replicas[0].1 == replicas[1].1, "the states differ at height {height}");
                    replicas[0].0.evict_entries();
                    replicas[1].0 = ServiceTable::load(&replicas[1].1).unwrap();
                    for (table, state) in &mut replicas {
                        let services = names.iter().map(|name| table.find_service(state, name).unwrap());
                        assert!(services.eq(expected.iter().copied()), "wrong service at height {height}");
                    }
                }
            }
            assert!(compaction_count > 0, "no compaction with {service_count} services");
        }
    }
}
