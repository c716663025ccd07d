//! The keys of a member across epochs.

pub(crate) mod coin_collector;
pub(crate) mod key_fallback;
pub(crate) mod member_keys;
pub(crate) mod release_trials;
