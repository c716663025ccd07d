//! The part of a file system that one replica can count on.

/// The space that no replica has claimed is divided by the number of replicas, or at most by this. A larger divisor would
/// leave a busy replica among many idle ones less than it writes between two measurements.
const MAX_SHARE_DIVISOR: u64 = 4;

/// A measurement of a data directory and its file system.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DiskSpace {
    /// The space that the files of the directory take.
    pub used_bytes: u64,
    /// The number of those files.
    pub file_count: u64,
    /// The space that the process can still use.
    pub available_bytes: u64,
    /// For each other replica on the file system, the part of `available_bytes` that it needs.
    pub other_claims: Vec<u64>,
}

impl DiskSpace {
    /// Returns the size up to which a directory that needs `required_bytes` can grow.
    pub fn compute_capacity_bytes(&self, required_bytes: u64) -> u64 {
        let claim_bytes = required_bytes.saturating_sub(self.used_bytes);
        let total_claim_bytes = self.other_claims.iter().fold(claim_bytes, |sum, bytes| sum.saturating_add(*bytes));
        let share_bytes = match self.available_bytes.checked_sub(total_claim_bytes) {
            Some(unclaimed_bytes) => {
                claim_bytes + unclaimed_bytes / MAX_SHARE_DIVISOR.min(self.other_claims.len() as u64 + 1)
            }
            None => (u128::from(self.available_bytes) * u128::from(claim_bytes) / u128::from(total_claim_bytes)) as u64,
        };
        self.used_bytes.saturating_add(share_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn capacity_covers_the_requirement_only_if_all_claims_fit() {
        for (other_claims, expected) in
            [(vec![], 1100), (vec![200], 650), (vec![0; 99], 575), (vec![700], 400), (vec![1700], 250)]
        {
            let space = DiskSpace { used_bytes: 100, file_count: 1, available_bytes: 1000, other_claims };
            assert_eq!(space.compute_capacity_bytes(400), expected, "{space:?}");
        }
    }
}
