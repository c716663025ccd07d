//! Checks that take arbitrary bytes and panic on a defect.
//!
//! Each public module is one target: `check_input` is the check, and `build_seeds` returns valid inputs to mutate.
//! `tests/properties.rs` runs them under proptest, and `scripts/fuzz` under libFuzzer.

pub mod decoders;
pub mod execution;
pub mod replica;
pub mod storage;
pub mod wasm;

mod record;

// These files are private to their crates.
#[allow(dead_code, reason = "only the decoder is checked")]
#[path = "../../crates/ssc-transport/src/frame.rs"]
mod frame;
#[allow(dead_code, reason = "only the decoder is checked")]
#[path = "../../crates/ssc-transport/src/hello.rs"]
mod hello;
#[path = "../../crates/ssc-runtime/tests/runtime/oracle.rs"]
mod oracle;
#[allow(dead_code, reason = "the tests of the runtime use more of it")]
#[path = "../../crates/ssc-runtime/tests/runtime/support.rs"]
mod support;

use ssc_transport::{Remote, TransportError};

/// Writes the seeds into the directory `$SSC_FUZZ_CORPUS`, if that variable is set.
pub fn write_seeds(build_seeds: fn() -> Vec<Vec<u8>>) {
    let Some(directory) = std::env::var_os("SSC_FUZZ_CORPUS").map(std::path::PathBuf::from) else { return };
    for (index, seed) in build_seeds().into_iter().enumerate() {
        std::fs::write(directory.join(format!("seed-{index}")), seed).expect("the corpus directory is writable");
    }
}
