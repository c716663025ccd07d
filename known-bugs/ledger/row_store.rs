//! Stores rows, and rewrites them in background jobs.
use ssc_sdk::{Bytes, Cell, Map};

#[ssc_sdk::service]
pub struct RowStore {
    rows: Map<(u32, u32), Bytes>,
    names: Map<String, ()>,
    rewrite_count: Cell<u64>,
}

#[ssc_sdk::service]
impl RowStore {
    #[update]
    fn write_rows(&mut self, first: u32, count: u32, row_bytes: u32, fill: u8) {
        let value = Bytes::from(vec![fill; row_bytes as usize]);
        (first..first + count).for_each(|owner| self.rows.overwrite(&(2 * owner, 0), &value));
    }

    #[update]
    fn remove_rows(&mut self, first: u32, count: u32) {
        (first..first + count).for_each(|owner| self.rows.remove(&(2 * owner, 0)));
    }

    #[update]
    fn write_names(&mut self, first: u32, count: u32, is_present: bool) {
        let suffix = "x".repeat(400);
        for index in first..first + count {
            let name = format!("{:08x}{suffix}", index.wrapping_mul(2_654_435_761));
            if is_present { self.names.overwrite(&name, &()) } else { self.names.remove(&name) }
        }
    }

    /// Sets one timer per row.
    #[update]
    fn schedule_rewrites(&mut self, first: u32, count: u32, row_bytes: u32, pass_count: u8, interval_ms: u64) {
        for owner in first..first + count {
            ssc_sdk::set_timer("rewrite_row", (owner, row_bytes, pass_count, interval_ms), interval_ms).expect("the timer is within the limits");
        }
    }

    /// Replaces one row by a value of the same size, `pass_count` times.
    #[update]
    fn rewrite_row(&mut self, owner: u32, row_bytes: u32, pass_count: u8, interval_ms: u64) {
        self.rows.overwrite(&(2 * owner, 0), &Bytes::from(vec![pass_count; row_bytes as usize]));
        self.rewrite_count.update(|count| *count += 1);
        if pass_count > 1 {
            ssc_sdk::set_timer("rewrite_row", (owner, row_bytes, pass_count - 1, interval_ms), interval_ms).expect("the timer is within the limits");
        }
    }

    #[update]
    fn create_report(&mut self, reply_bytes: u32) -> Bytes {
        self.rewrite_count.update(|count| *count += 1);
        Bytes::from(vec![1; reply_bytes as usize])
    }

    /// Returns how many of `owners` have a row.
    #[query]
    fn count_owners(&self, owners: Vec<u32>) -> u32 {
        owners.iter().filter(|owner| self.rows.iter_prefix(*owner).next().is_some()).count() as u32
    }

    #[query]
    fn get_rewrite_count(&self) -> u64 {
        self.rewrite_count.get().unwrap_or(0)
    }
}
