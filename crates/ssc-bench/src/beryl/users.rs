//! The keys of the users.

use std::num::NonZero;
use std::sync::OnceLock;

use ssc_crypto::SigningKey;

use crate::population::UserIndex;

/// Keys of users beyond this count are derived at each use, which bounds the memory of the generator.
const MAX_CACHED_KEY_COUNT: u32 = 4_000_000;

/// One distinct key per user. The keys are derived from the administrator's secret key, so nobody else can use them.
pub struct UserKeys {
    secret: [u8; 32],
    cache: Vec<OnceLock<SigningKey>>,
}

impl UserKeys {
    /// Creates the keys of `user_count` users without deriving any.
    pub fn new(administrator: &SigningKey, user_count: u32) -> Self {
        let secret = blake3::derive_key("ssc-bench user keys", &administrator.to_seed());
        Self { secret, cache: vec![OnceLock::new(); user_count.min(MAX_CACHED_KEY_COUNT) as usize] }
    }

    /// Fills the cache on all available cores.
    pub fn derive_cached_keys(&self) {
        let thread_count = std::thread::available_parallelism().map_or(1, NonZero::get).min(16);
        let chunk_size = self.cache.len().div_ceil(thread_count).max(1);
        std::thread::scope(|scope| {
            for start in (0..self.cache.len()).step_by(chunk_size) {
                let users = start..(start + chunk_size).min(self.cache.len());
                scope.spawn(move || users.for_each(|user| self.apply_key(user as UserIndex, |_| ())));
            }
        });
    }

    /// Calls `function` with the key of `user`.
    pub fn apply_key<T>(&self, user: UserIndex, function: impl FnOnce(&SigningKey) -> T) -> T {
        let derive_key = || SigningKey::from_seed(blake3::keyed_hash(&self.secret, &user.to_le_bytes()).into());
        match self.cache.get(user as usize) {
            Some(cell) => function(cell.get_or_init(derive_key)),
            None => function(&derive_key()),
        }
    }
}
