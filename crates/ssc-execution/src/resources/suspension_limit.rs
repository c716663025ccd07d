//! The division of `max_suspended_bytes` among the services of a group.
//!
//! | Bytes of the group | Who may use them |
//! |---|---|
//! | Up to the limit | A new invocation, if its service leaves as much of the limit unused as it holds |
//! | Up to 17/16 of it | A started invocation, if its service holds at most 9/16. So new invocations fail first |
//! | Up to 9/8 of it | A started invocation, if its service leaves as much unused as it holds. So growth leaves room for others |
//!
//! A started invocation that does not grow is always admitted.

/// The suspended bytes of a group and of one of its services, without those of the running invocation.
#[derive(Clone, Copy, Debug)]
pub struct SuspendedUsage {
    pub total_bytes: u64,
    pub service_bytes: u64,
}

impl SuspendedUsage {
    /// Returns whether an invocation may suspend with `bytes`. `previous_bytes` is `None` for a new invocation, and otherwise
    /// the size of its last suspension with only the outcomes that are still untaken. Outcomes arrive without this check, so
    /// an invocation that kept each in its memory could otherwise grow without a limit.
    pub fn admits_suspension(self, max_bytes: u64, bytes: u64, previous_bytes: Option<u64>) -> bool {
        let (total_bytes, service_bytes) = (self.total_bytes + bytes, self.service_bytes + bytes);
        let Some(previous_bytes) = previous_bytes else { return total_bytes + service_bytes <= max_bytes };
        let hard_limit_bytes = max_bytes + max_bytes / 8;
        let reserve_bytes = service_bytes.min(max_bytes / 16);
        bytes <= previous_bytes || (total_bytes + reserve_bytes).max(2 * service_bytes) <= hard_limit_bytes
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const MAX_BYTES: u64 = 32 << 20;
    const INITIAL_BYTES: u64 = 700;

    /// Lets random services suspend `bytes` each until all are refused. Returns the bytes of each service.
    fn fill_group(seed: u64, service_count: usize, bytes: u64, previous_bytes: Option<u64>) -> Vec<u64> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut sizes, mut active_indices) = (vec![0; service_count], Vec::from_iter(0..service_count));
        while !active_indices.is_empty() {
            let position = random.random_range(0..active_indices.len());
            let index = active_indices[position];
            for _ in 0..1 << random.random_range(0..=seed % 12) {
                if !get_usage(&sizes, sizes[index]).admits_suspension(MAX_BYTES, bytes, previous_bytes) {
                    active_indices.swap_remove(position);
                    break;
                }
                sizes[index] += bytes;
            }
        }
        sizes
    }

    fn get_usage(sizes: &[u64], service_bytes: u64) -> SuspendedUsage {
        SuspendedUsage { total_bytes: sizes.iter().sum(), service_bytes }
    }

    #[test]
    fn growth_of_other_services_fails_no_small_started_invocation() {
        for (seed, service_count) in (0..60).zip((1..=5).cycle()) {
            let sizes = fill_group(seed, service_count, 100_000, Some(INITIAL_BYTES));
            let usage = get_usage(&sizes, 0);
            assert!(usage.total_bytes <= MAX_BYTES + MAX_BYTES / 8, "seed {seed}: {sizes:?}");
            let bytes = MAX_BYTES >> (service_count + 3);
            assert!(usage.admits_suspension(MAX_BYTES, bytes, Some(INITIAL_BYTES)), "seed {seed}: {sizes:?}");
            for usage in sizes.iter().map(|size| get_usage(&sizes, *size)) {
                assert!(usage.admits_suspension(MAX_BYTES, 100_000, Some(100_000)), "seed {seed}: {usage:?}");
                assert!(!usage.admits_suspension(MAX_BYTES, 100_000, None), "seed {seed}: {usage:?}");
            }
        }
    }

    #[test]
    fn new_invocations_leave_a_sixteenth_of_the_limit_for_the_growth_of_any_service() {
        for (seed, service_count) in (0..60).zip((1..=20).cycle()) {
            let sizes = fill_group(seed, service_count, 10_000, None);
            for usage in sizes.iter().map(|size| get_usage(&sizes, *size)) {
                let is_admitted = usage.admits_suspension(MAX_BYTES, MAX_BYTES / 16, Some(INITIAL_BYTES));
                assert!(is_admitted, "seed {seed}: {usage:?}");
            }
        }
    }
}
