//! Estimates which services have the highest load, from a sample of the tasks and queries. No header depends on it.
//!
//! The first entries of a block are all sampled, and later ones with a probability that falls with their index, so a
//! block of n entries takes about 3 ln n samples. The probability is also at least proportional to the fuel of the entry,
//! so rare expensive entries add no noise. Each sample is weighted by the inverse of its probability, which makes the
//! estimate unbiased wherever in a block a service runs.

use std::cmp::Reverse;

use foldhash::HashMap;
use ssc_types::{ServiceLoad, ServiceName, Timestamp, compute_load};

/// The number of leading entries of a block that are always sampled.
const EXACT_ENTRY_COUNT: u64 = 4;
/// An entry with this much fuel is always sampled.
const EXACT_FUEL: u64 = 1 << 19;
/// Rates cover the current window and the one before it.
const WINDOW_MS: u64 = 2500;
/// At this size, the table keeps only the half with the highest load.
const MAX_SERVICE_COUNT: usize = 1024;

#[derive(Clone, Copy, Default)]
struct Usage {
    fuel: u64,
    transaction_count: u64,
    sent_call_count: u64,
}

impl Usage {
    fn compute_load(&self) -> u64 {
        compute_load(self.fuel, self.transaction_count, self.sent_call_count)
    }
}

/// The sample of one block.
#[derive(Default)]
pub struct LoadSample {
    entry_count: u64,
    /// The calls since the last entry.
    sent_call_count: u64,
    entries: Vec<(ServiceName, Usage)>,
}

impl LoadSample {
    /// Counts calls for the next entry.
    pub fn add_sent_calls(&mut self, count: u64) {
        self.sent_call_count += count;
    }

    /// Observes a task or a query of `service` in the block at `time`.
    pub fn observe_entry(&mut self, time: Timestamp, service: &ServiceName, fuel: u64) {
        let weight = (1 + self.entry_count / EXACT_ENTRY_COUNT).next_power_of_two();
        let weight = weight.min(1 << fuel.leading_zeros().saturating_sub(EXACT_FUEL.leading_zeros()));
        self.entry_count += 1;
        let sent_call_count = std::mem::take(&mut self.sent_call_count) * weight;
        if mix_bits(time.0 << 20 ^ self.entry_count) & (weight - 1) == 0 {
            self.entries
                .push((service.clone(), Usage { fuel: fuel * weight, transaction_count: weight, sent_call_count }));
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
                entries.select_nth_unstable_by_key(MAX_SERVICE_COUNT / 2, |(_, [a, b])| {
                    Reverse(a.compute_load() + b.compute_load())
                });
                self.usages.extend(entries.into_iter().take(MAX_SERVICE_COUNT / 2));
            }
            let [current, _] = self.usages.entry(service).or_default();
            current.fuel += usage.fuel;
            current.transaction_count += usage.transaction_count;
            current.sent_call_count += usage.sent_call_count;
        }
    }

    /// Returns the usage from the start of the previous window until `now`, highest load first, without `queued_call_count`.
    pub fn list_services(&self, now: Timestamp) -> Vec<ServiceLoad> {
        let window_count = 2u64.saturating_sub((now.0 / WINDOW_MS).saturating_sub(self.window_index)) as usize;
        let build_load = |(service, usages): (&ServiceName, &[Usage; 2])| ServiceLoad {
            service: service.clone(),
            duration_ms: WINDOW_MS + now.0 % WINDOW_MS,
            fuel: usages[..window_count].iter().map(|usage| usage.fuel).sum(),
            transaction_count: usages[..window_count].iter().map(|usage| usage.transaction_count).sum(),
            sent_call_count: usages[..window_count].iter().map(|usage| usage.sent_call_count).sum(),
            queued_call_count: 0,
        };
        let mut loads = Vec::from_iter(self.usages.iter().map(build_load).filter(|load| load.transaction_count > 0));
        loads.sort_unstable_by(|a, b| (b.compute_load(), &a.service).cmp(&(a.compute_load(), &b.service)));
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
        for time in (0..2 * WINDOW_MS).step_by(5).map(Timestamp) {
            let mut sample = LoadSample::default();
            for index in 0..100 {
                sample.observe_entry(time, &format!("a/{}/{index}", time.0).parse().unwrap(), 1000);
            }
            // A fair scheduler runs the tasks of a hot service last.
            for _ in 0..100 {
                sample.add_sent_calls(2);
                sample.observe_entry(time, &hot_service, 500);
            }
            sample_count += sample.entries.len();
            table.add_sample(time, sample);
            assert!(table.usages.len() <= MAX_SERVICE_COUNT);
        }
        assert!(sample_count < 16_000, "{sample_count} of 200,000 entries were sampled");
        let load = &table.list_services(Timestamp(2 * WINDOW_MS - 1))[0];
        assert_eq!(load.service, hot_service);
        assert!((90_000..110_000).contains(&load.transaction_count) && load.fuel == 500 * load.transaction_count);
        assert_eq!(load.sent_call_count, 2 * load.transaction_count);
        assert!((45_000..55_000).contains(&table.list_services(Timestamp(2 * WINDOW_MS))[0].transaction_count));
        assert_eq!(table.list_services(Timestamp(3 * WINDOW_MS)), []);
    }
}
