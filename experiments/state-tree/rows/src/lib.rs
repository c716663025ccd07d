//! Rows whose keys are scattered over the key space.

use ssc_sdk::{Bytes, Map};

fn scatter_index(index: u64) -> u64 {
    index.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// Yields the keys of `count` pseudorandom rows among the first `row_count`.
fn draw_keys(seed: u64, count: u64, row_count: u64) -> impl Iterator<Item = u64> {
    let hashes = (seed * count..(seed + 1) * count).map(scatter_index);
    hashes.map(move |hash| scatter_index((scatter_index(hash ^ hash >> 29) >> 16) % row_count))
}

#[ssc_sdk::service]
pub struct Rows {
    rows: Map<u64, Bytes>,
}

#[ssc_sdk::service]
impl Rows {
    #[update]
    fn insert_rows(&mut self, start: u64, count: u64, value_bytes: u32) {
        self.write_rows((start..start + count).map(scatter_index), value_bytes);
    }

    /// The padding makes the log as large as if the client had sent the values.
    #[update]
    fn overwrite_rows(&mut self, seed: u64, count: u64, row_count: u64, value_bytes: u32, _padding: String) {
        self.write_rows(draw_keys(seed, count, row_count), value_bytes);
    }

    #[update]
    fn delete_rows(&mut self, start: u64, count: u64) {
        (start..start + count).for_each(|index| self.rows.remove(&scatter_index(index)));
    }

    /// Returns the number of rows that exist.
    #[query]
    fn read_rows(&self, seed: u64, count: u64, row_count: u64) -> u64 {
        draw_keys(seed, count, row_count).filter(|key| self.rows.get(key).is_some()).count() as u64
    }

    fn write_rows(&mut self, keys: impl Iterator<Item = u64>, value_bytes: u32) {
        let value = Bytes::from(vec![ssc_sdk::get_time_ms() as u8; value_bytes as usize]);
        keys.for_each(|key| self.rows.overwrite(&key, &value));
    }
}
