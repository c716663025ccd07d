//! The IDs by which the interface of a module tells which type a path names.

/// Returns the FNV-1a hash of `name` and `argument_ids`.
pub const fn compute_type_id(name: &str, mut argument_ids: &[u64]) -> u64 {
    let mut hash = hash_bytes(0xcbf2_9ce4_8422_2325, name.as_bytes());
    while let [id, remaining @ ..] = argument_ids {
        (hash, argument_ids) = (hash_bytes(hash, &id.to_le_bytes()), remaining);
    }
    hash
}

const fn hash_bytes(mut hash: u64, mut bytes: &[u8]) -> u64 {
    while let [byte, remaining @ ..] = bytes {
        (hash, bytes) = ((hash ^ *byte as u64).wrapping_mul(0x100_0000_01b3), remaining);
    }
    hash
}
