//! The libFuzzer entry point of [`ssc_fuzz::execution`].
#![no_main]

use ssc_fuzz::execution::{build_seeds, check_input};

libfuzzer_sys::fuzz_target!(init: ssc_fuzz::write_seeds(build_seeds), |input: &[u8]| check_input(input));
