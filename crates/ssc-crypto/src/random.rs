//! The source of a replica's secret random values.

use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::{CryptoRng, OsRng, RngCore, SeedableRng, TryRngCore, impls};

/// A cryptographic random generator.
pub enum RandomSource {
    /// Asks the operating system for every value, so a copy of the process's memory does not repeat later values.
    /// The function provides [`Self::get_memory_generation`].
    OperatingSystem(fn() -> u64),
    /// A reproducible stream, for simulations and tests. Two signers with one stream reveal their key share.
    Seeded(Box<ChaCha20Rng>),
}

impl RandomSource {
    /// Returns the reproducible stream of `seed`.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self::Seeded(Box::new(ChaCha20Rng::from_seed(seed)))
    }

    /// Returns a number that changes when a copy of this process may hold the values that were drawn so far.
    pub fn get_memory_generation(&self) -> u64 {
        match self {
            Self::OperatingSystem(get_generation) => get_generation(),
            Self::Seeded(_) => 0,
        }
    }

    /// Returns an independent source of the same kind.
    pub fn derive_source(&mut self) -> Self {
        match self {
            Self::OperatingSystem(get_generation) => Self::OperatingSystem(*get_generation),
            Self::Seeded(generator) => Self::Seeded(Box::new(ChaCha20Rng::from_rng(generator))),
        }
    }
}

impl RngCore for RandomSource {
    fn next_u32(&mut self) -> u32 {
        impls::next_u32_via_fill(self)
    }

    fn next_u64(&mut self) -> u64 {
        impls::next_u64_via_fill(self)
    }

    fn fill_bytes(&mut self, bytes: &mut [u8]) {
        match self {
            Self::OperatingSystem(_) => {
                OsRng.try_fill_bytes(bytes).expect("the operating system provides random bytes")
            }
            Self::Seeded(generator) => generator.fill_bytes(bytes),
        }
    }
}

impl CryptoRng for RandomSource {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_seeded_source_repeats_its_values() {
        let draw_value = |mut source: RandomSource| source.derive_source().next_u64();
        assert_eq!(draw_value(RandomSource::from_seed([1; 32])), draw_value(RandomSource::from_seed([1; 32])));
        let create_source = || RandomSource::OperatingSystem(|| 7);
        assert_ne!(draw_value(create_source()), draw_value(create_source()));
        assert_eq!(create_source().derive_source().get_memory_generation(), 7);
    }
}
