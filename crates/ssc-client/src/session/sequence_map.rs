//! A map for keys from a counter. Requests start and end nearly in order, so values with adjacent keys share a chunk of
//! memory. In a hash table, each access would miss the CPU cache.

use std::collections::hash_map::Entry;

use foldhash::HashMap;

/// A value that outlives its neighbours keeps the memory of this many.
const CHUNK_LENGTH: u64 = 8;

struct Chunk<T> {
    value_count: usize,
    values: Box<[Option<T>; CHUNK_LENGTH as usize]>,
}

pub(super) struct SequenceMap<T> {
    chunks: HashMap<u64, Chunk<T>>,
    value_count: usize,
}

impl<T> Default for SequenceMap<T> {
    fn default() -> Self {
        Self { chunks: HashMap::default(), value_count: 0 }
    }
}

impl<T> SequenceMap<T> {
    pub(super) fn len(&self) -> usize {
        self.value_count
    }

    pub(super) fn is_empty(&self) -> bool {
        self.value_count == 0
    }

    pub(super) fn get(&self, key: &u64) -> Option<&T> {
        self.chunks.get(&(key / CHUNK_LENGTH))?.values[(key % CHUNK_LENGTH) as usize].as_ref()
    }

    pub(super) fn get_mut(&mut self, key: &u64) -> Option<&mut T> {
        self.chunks.get_mut(&(key / CHUNK_LENGTH))?.values[(key % CHUNK_LENGTH) as usize].as_mut()
    }

    pub(super) fn insert(&mut self, key: u64, value: T) {
        let create_chunk = || Chunk { value_count: 0, values: Box::new([const { None }; _]) };
        let chunk = self.chunks.entry(key / CHUNK_LENGTH).or_insert_with(create_chunk);
        if chunk.values[(key % CHUNK_LENGTH) as usize].replace(value).is_none() {
            chunk.value_count += 1;
            self.value_count += 1;
        }
    }

    pub(super) fn remove(&mut self, key: &u64) -> Option<T> {
        let Entry::Occupied(mut entry) = self.chunks.entry(key / CHUNK_LENGTH) else { return None };
        let chunk = entry.get_mut();
        let value = chunk.values[(key % CHUNK_LENGTH) as usize].take()?;
        chunk.value_count -= 1;
        self.value_count -= 1;
        if chunk.value_count == 0 {
            entry.remove();
        }
        Some(value)
    }

    /// Frees the part of the table that `capacity` consecutive keys do not need.
    pub(super) fn shrink_to(&mut self, capacity: usize) {
        self.chunks.shrink_to(capacity.div_ceil(CHUNK_LENGTH as usize).max(2 * self.chunks.len()));
    }

    /// Iterates over the keys and values in any order.
    pub(super) fn iter(&self) -> impl Iterator<Item = (u64, &T)> {
        self.chunks.iter().flat_map(|(index, chunk)| {
            let entries = (0..CHUNK_LENGTH).zip(chunk.values.iter());
            entries.filter_map(move |(offset, value)| Some((index * CHUNK_LENGTH + offset, value.as_ref()?)))
        })
    }
}

impl<T> std::ops::Index<&u64> for SequenceMap<T> {
    type Output = T;

    fn index(&self, key: &u64) -> &T {
        self.get(key).unwrap_or_else(|| panic!("key {key} is not in the map"))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn map_matches_its_model(steps in prop::collection::vec((-20..20i64, any::<Option<u8>>()), 0..300)) {
            let (mut map, mut model) = (SequenceMap::default(), BTreeMap::new());
            for (key, value) in steps.into_iter().map(|(key, value)| (key as u64, value)) {
                if let Some(value) = value {
                    map.insert(key, value);
                    model.insert(key, value);
                } else {
                    prop_assert_eq!(map.remove(&key), model.remove(&key));
                }
                prop_assert_eq!((map.get(&key), map.len()), (model.get(&key), model.len()));
            }
            prop_assert_eq!(map.chunks.len(), BTreeSet::from_iter(model.keys().map(|key| key / CHUNK_LENGTH)).len());
            prop_assert_eq!(BTreeMap::from_iter(map.iter().map(|(key, value)| (key, *value))), model);
        }
    }
}
