//! Rows whose keys are scattered over the key space.

use ssc_sdk::{Bytes, Cell, Map, get_time_ms, set_timer, sleep};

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
    /// The number of rows that the ended chains of timers have found.
    found_count: Cell<u64>,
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

    /// Like `read_rows`, but each key depends on the previous value.
    #[query]
    fn follow_rows(&self, seed: u64, count: u64, row_count: u64) -> u64 {
        let read_next = |index: &u64| {
            let value = self.rows.get(&draw_keys(*index, 1, row_count).next()?)?;
            Some(index + value.len() as u64)
        };
        std::iter::successors(read_next(&seed), read_next).take(count as usize).count() as u64
    }

    #[update]
    fn read_rows_in_update(&self, seed: u64, count: u64, row_count: u64) -> u64 {
        self.read_rows(seed, count, row_count)
    }

    /// Alternately sleeps and reads until `end_ms`, and returns the number of rows that it has found.
    #[update]
    async fn read_rows_after_awaits(&self, mut seed: u64, count: u64, row_count: u64, end_ms: u64) -> u64 {
        let mut found_count = 0;
        while sleep(0).await.is_ok() && get_time_ms() < end_ms {
            found_count += self.read_rows(seed, count, row_count);
            seed += 1;
        }
        found_count
    }

    /// Reads, and sets a timer that continues until `end_ms`.
    #[update]
    fn read_rows_in_timers(&mut self, seed: u64, count: u64, row_count: u64, end_ms: u64, found_count: u64) {
        if get_time_ms() >= end_ms {
            return self.found_count.update(|total_count| *total_count += found_count);
        }
        let found_count = found_count + self.read_rows(seed, count, row_count);
        set_timer("read_rows_in_timers", (seed + 1, count, row_count, end_ms, found_count), 0).expect("it is accepted");
    }

    #[update]
    fn take_found_count(&mut self) -> u64 {
        self.found_count.update(std::mem::take)
    }

    fn write_rows(&mut self, keys: impl Iterator<Item = u64>, value_bytes: u32) {
        let value = Bytes::from(vec![get_time_ms() as u8; value_bytes as usize]);
        keys.for_each(|key| self.rows.overwrite(&key, &value));
    }
}
