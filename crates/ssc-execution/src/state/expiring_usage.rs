//! The size or the number of records that expire, in buckets of time.

use serde::{Deserialize, Serialize};
use ssc_types::Timestamp;

/// The number of buckets per retention period.
const BUCKET_COUNT: u64 = 24;

/// The amounts that expire up to each time, in increasing order of time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ExpiringUsage {
    buckets: Vec<(Timestamp, u64)>,
}

impl ExpiringUsage {
    pub fn get_total(&self) -> u64 {
        self.buckets.iter().map(|(_, amount)| amount).sum()
    }

    pub fn remove_expired(&mut self, time: Timestamp) {
        self.buckets.retain(|(end_time, _)| *end_time >= time);
    }

    /// Counts `amount` until `expiry`, which is at most `retention_ms` ahead.
    pub fn add_amount(&mut self, amount: u64, expiry: Timestamp, retention_ms: u64) {
        let end_time = Timestamp(expiry.0.next_multiple_of(retention_ms.div_ceil(BUCKET_COUNT)));
        match self.buckets.binary_search_by_key(&end_time, |(time, _)| *time) {
            Ok(index) => self.buckets[index].1 += amount,
            Err(index) => self.buckets.insert(index, (end_time, amount)),
        }
    }

    /// Returns the lifetime after `time` and the amount of each bucket.
    pub fn list_amounts(&self, time: Timestamp) -> Vec<(u64, u64)> {
        self.buckets.iter().map(|(end_time, amount)| (end_time.get_ms_since(time), *amount)).collect()
    }

    /// Adds each of `amounts` to the bucket nearest to its lifetime after `time`. Rounding up would extend it in every move.
    pub fn add_moved_amounts(&mut self, amounts: &[(u64, u64)], time: Timestamp, retention_ms: u64) {
        for (lifetime_ms, amount) in amounts {
            let lifetime_ms = lifetime_ms.saturating_sub(retention_ms.div_ceil(BUCKET_COUNT) / 2).min(retention_ms);
            self.add_amount(*amount, time.add_ms(lifetime_ms), retention_ms);
        }
    }

    /// Removes the amounts of `part`, which were also added to this sum.
    pub fn subtract_usage(&mut self, part: &Self) {
        for (part_time, part_amount) in &part.buckets {
            if let Some((_, amount)) = self.buckets.iter_mut().find(|(end_time, _)| end_time >= part_time) {
                *amount = amount.saturating_sub(*part_amount);
            }
        }
    }

    /// Returns the time after which nothing counts.
    pub fn get_end_time(&self) -> Option<Timestamp> {
        self.buckets.last().map(|(end_time, _)| *end_time)
    }
}
