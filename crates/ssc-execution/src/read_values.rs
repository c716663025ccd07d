//! The stored values that a transaction of an earlier module may have decoded.

use std::collections::BTreeMap;
use std::ops::Bound;

use ssc_types::Bytes;

/// The first value that was read under each key, and the number of its reads that the guest has not discarded.
#[derive(Debug, Default)]
pub struct ReadValues(BTreeMap<Vec<u8>, (Bytes, u64)>);

impl ReadValues {
    #[cold]
    pub fn record_read(&mut self, key: &[u8], value: &[u8]) {
        self.0.entry(key.into()).or_insert_with(|| (Bytes::copy_from_slice(value), 0)).1 += 1;
    }

    /// A later scan omits a deleted key, so discarding the range of that scan must not cancel an earlier read of `key`.
    #[cold]
    pub fn record_deletion(&mut self, key: &[u8]) {
        if let Some((_, read_count)) = self.0.get_mut(key) {
            *read_count = u64::MAX / 2;
        }
    }

    /// Cancels one read of each key with `start <= key < end`. Returns the number of those keys.
    #[cold]
    pub fn discard_reads(&mut self, start: &[u8], end: Option<&[u8]>) -> u64 {
        let mut key_count = 0;
        let range = (Bound::Included(start.to_vec()), end.map_or(Bound::Unbounded, |end| Bound::Excluded(end.into())));
        let discarded = self.0.extract_if(range, |_, (_, read_count)| {
            key_count += 1;
            *read_count -= 1;
            *read_count == 0
        });
        discarded.for_each(drop);
        key_count
    }

    pub fn copy_values(&self) -> BTreeMap<Vec<u8>, Bytes> {
        self.0.iter().map(|(key, (value, _))| (key.clone(), value.clone())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn discarded_range_keeps_the_keys_of_other_reads() {
        let mut values = ReadValues::default();
        [b"a", b"b"].into_iter().for_each(|key| values.record_read(key, b""));
        values.record_deletion(b"b");
        [b"a", b"c", b"d"].into_iter().for_each(|key| values.record_read(key, b""));
        assert_eq!(values.discard_reads(b"a", Some(b"d")), 3);
        assert_eq!(Vec::from_iter(values.copy_values().into_keys()), [b"a", b"b", b"d"]);
    }
}
