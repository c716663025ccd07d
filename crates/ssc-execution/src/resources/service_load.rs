//! Estimates which services use the most fuel, from a sample of the tasks and queries. No header depends on it.
//!
//! The first entries of a block are all sampled, and later ones with a probability that falls with their index, so a
//! block of n entries takes about 3 ln n samples. The probability is also at least proportional to the fuel of the entry,
//! so rare expensive entries add no noise. Each sample is weighted by the inverse of its probability, which makes the
//! estimate unbiased wherever in a block a service runs.

use std::cmp::Reverse;

use foldhash::HashMap;
use ssc_types::{ServiceLoad, ServiceName, Timestamp};

/// The number of leading entries of a block that are always sampled.
const EXACT_ENTRY_COUNT: u64 = 4;
/// An entry with this much fuel is always sampled.
const EXACT_FUEL: u64 = 1 << 19;
/// Rates cover the current window and the one before it.
const WINDOW_MS: u64 = 5000;
/// At this size, the table keeps only the half with the most fuel.
const MAX_SERVICE_COUNT: usize = 1024;

#[derive(Clone, Copy, Default)]
struct Usage {
    fuel: u64,
    transaction_count: u64,
}

/// The sample of one block.
#[derive(Default)]
pub struct LoadSample {
    entry_count: u64,
    entries: Vec<(ServiceName, Usage)>,
}

impl LoadSample {
    /// Observes a task or a query of `service` in the block at `time`.
    pub fn observe_entry(&mut self, time: Timestamp, service: &ServiceName, fuel: u64) {
        let weight = (1 + self.entry_count / EXACT_ENTRY_COUNT).next_power_of_two();
        let weight = weight.min(1 << fuel.leading_zeros().saturating_sub(EXACT_FUEL.leading_zeros()));
        self.entry_count += 1;
        if mix_bits(time.0 << 20 ^ self.entry_count) & (weight - 1) == 0 {
            self.entries.push((service.clone(), Usage { fuel: fuel * weight, transaction_count: weight }));
        }
    }
}

/// The finalizer of SplitMix64.
fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

/// The recent usage of each sampled service.
#[derive(Default)]
pub struct LoadTable {
    /// The block time of the newest sample, divided by [`WINDOW_MS`].
    window_index: u64,
    /// In that window and in the one before it.
    usages: HashMap<ServiceName, [Usage; 2]>,
}

impl LoadTable {
    pub fn add_sample(&mut self, time: Timestamp, sample: LoadSample) {
        if let elapsed_count @ 1.. = (time.0 / WINDOW_MS).saturating_sub(self.window_index) {
            self.window_index += elapsed_count;
            self.usages.retain(|_, usages| {
                *usages = [Usage::default(), usages[0]];
                elapsed_count == 1 && usages[1].transaction_count > 0
            });
        }
        for (service, usage) in sample.entries {
            if self.usages.len() >= MAX_SERVICE_COUNT {
                let mut entries = Vec::from_iter(self.usages.drain());
                entries.select_nth_unstable_by_key(MAX_SERVICE_COUNT / 2, |(_, [a, b])| Reverse(a.fuel + b.fuel));
                self.usages.extend(entries.into_iter().take(MAX_SERVICE_COUNT / 2));
            }
            let [current, _] = self.usages.entry(service).or_default();
            current.fuel += usage.fuel;
            current.transaction_count += usage.transaction_count;
        }
    }

    /// Returns the usage from the start of the previous window until `now`, highest fuel first, without `queued_call_count`.
    pub fn list_services(&self, now: Timestamp) -> Vec<ServiceLoad> {
        let window_count = 2u64.saturating_sub((now.0 / WINDOW_MS).saturating_sub(self.window_index)) as usize;
        let build_load = |(service, usages): (&ServiceName, &[Usage; 2])| ServiceLoad {
            service: service.clone(),
            duration_ms: WINDOW_MS + now.0 % WINDOW_MS,
            fuel: usages[..window_count].iter().map(|usage| usage.fuel).sum(),
            transaction_count: usages[..window_count].iter().map(|usage| usage.transaction_count).sum(),
            queued_call_count: 0,
        };
        let mut loads = Vec::from_iter(self.usages.iter().map(build_load).filter(|load| load.transaction_count > 0));
        loads.sort_unstable_by(|a, b| (b.fuel, &a.service).cmp(&(a.fuel, &b.service)));
        loads
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn expensive_entry_is_exact_wherever_it_runs() {
        let (mut sample, service) = (LoadSample::default(), "a/b".parse().unwrap());
        (0..1000).for_each(|_| sample.observe_entry(Timestamp(1), &service, 0));
        sample.observe_entry(Timestamp(1), &service, EXACT_FUEL);
        assert_eq!(sample.entries.iter().map(|(_, usage)| usage.fuel).sum::<u64>(), EXACT_FUEL);
    }

    #[test]
    fn hot_service_among_many_is_estimated_within_a_tenth_and_expires() {
        let (mut table, hot_service) = (LoadTable::default(), "a/hot".parse::<ServiceName>().unwrap());
        let mut sample_count = 0;
        for time in (0..2 * WINDOW_MS).step_by(10).map(Timestamp) {
            let mut sample = LoadSample::default();
            for index in 0..100 {
                sample.observe_entry(time, &format!("a/{}/{index}", time.0).parse().unwrap(), 1000);
            }
            // A fair scheduler runs the tasks of a hot service last.
            (0..100).for_each(|_| sample.observe_entry(time, &hot_service, 500));
            sample_count += sample.entries.len();
            table.add_sample(time, sample);
            assert!(table.usages.len() <= MAX_SERVICE_COUNT);
        }
        assert!(sample_count < 16_000, "{sample_count} of 200,000 entries were sampled");
        let load = &table.list_services(Timestamp(2 * WINDOW_MS - 1))[0];
        assert_eq!(load.service, hot_service);
        assert!((90_000..110_000).contains(&load.transaction_count) && load.fuel == 500 * load.transaction_count);
        assert!((45_000..55_000).contains(&table.list_services(Timestamp(2 * WINDOW_MS))[0].transaction_count));
        assert_eq!(table.list_services(Timestamp(3 * WINDOW_MS)), []);
    }
}
