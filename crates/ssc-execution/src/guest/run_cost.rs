//! What one run of a guest costs its block.
//!
//! **Invariant:** tasks, queries, hooks, schema queries and workers all take their charge from [`RunCost::new`]. It names every
//! counter of the host, so a new one does not compile until it has a price.

use std::ops::Add;

use ssc_runtime::End;

use crate::guest::storage::StorageEffects;
use crate::resources::cost::TOMBSTONE_SEARCH_FUEL;

/// The result of one run of a guest. Its effects are in its transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GuestRun {
    pub end: End,
    pub cost: RunCost,
}

/// It depends on no cache and no thread.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RunCost {
    /// The fuel of the guest, and of the host work that its fuel limit does not cover because the guest cannot predict it.
    pub fuel: u64,
    /// Each costs the read fuel of the block that uses the result.
    pub read_count: u64,
}

impl RunCost {
    #[inline]
    pub(super) fn new(guest_fuel: u64, storage: &StorageEffects, schedule_fuel: u64) -> Self {
        let StorageEffects {
            read_count,
            tombstone_search_count,
            // The fuel of the guest covers its writes.
            write_range: _,
            growth_bytes: _,
            written_bytes: _,
            key_bytes: _,
            purge_bytes: _,
            starts_erasure: _,
        } = *storage;
        let host_fuel = schedule_fuel + u64::from(tombstone_search_count) * TOMBSTONE_SEARCH_FUEL;
        Self { fuel: guest_fuel + host_fuel, read_count }
    }

    /// Returns the whole charge in a block in which each read costs `read_fuel`.
    #[inline]
    pub fn compute_total_fuel(self, read_fuel: u64) -> u64 {
        self.fuel + self.read_count * read_fuel
    }
}

impl Add for RunCost {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { fuel: self.fuel + other.fuel, read_count: self.read_count + other.read_count }
    }
}
