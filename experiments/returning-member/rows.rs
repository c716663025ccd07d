//! Rows that a small request writes or reads in bulk.
use ssc_sdk::Map;

#[ssc_sdk::service]
pub struct Rows {
    rows: Map<u64, String>,
}

fn iter_keys(seed: u64, count: u64, key_count: u64) -> impl Iterator<Item = u64> {
    (0..count).map(move |index| ((seed + index).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20) % key_count)
}

#[ssc_sdk::service]
impl Rows {
    #[update]
    fn write_rows(&mut self, seed: u64, count: u64, key_count: u64, text: String) {
        iter_keys(seed, count, key_count).for_each(|key| self.rows.overwrite(&key, &text));
    }

    #[update]
    fn read_rows(&mut self, seed: u64, count: u64, key_count: u64) -> u64 {
        iter_keys(seed, count, key_count).filter_map(|key| self.rows.get(&key)).count() as u64
    }
}
