//! Pins the fingerprint by which builds with different execution rules refuse each other and each other's logs.

use ssc_types::{Digest, Domain};

use crate::random::run_seed;

/// The test service as version 1 built it, so that a change of the SDK does not change the fingerprint.
const REFERENCE_MODULE: &[u8] = include_bytes!("reference.wasm");
const REFERENCE_SEED_COUNT: u64 = 6;
const FINGERPRINT_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../ssc-node/src/execution_fingerprint.txt");

/// It includes the fuel, because a changed cost alters a header only where it crosses a limit.
fn hash_results(seed: u64) -> Digest {
    let cluster = run_seed(seed, REFERENCE_MODULE);
    let results =
        cluster.iter_blocks().map(|(header, statistics)| (header, statistics.fuel_used, statistics.query_fuel_used));
    Digest::hash_value(Domain::Header, &Vec::from_iter(results))
}

#[test]
fn execution_rules_are_unchanged() {
    let threads = Vec::from_iter((0..REFERENCE_SEED_COUNT).map(|seed| std::thread::spawn(move || hash_results(seed))));
    let digests = Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()));
    let digest = Digest::hash_value(Domain::Header, &digests);
    let line = format!("{}\n", &digest.to_string()[..16]);
    let read_line = || std::fs::read_to_string(FINGERPRINT_PATH).unwrap();
    if std::env::var_os("UPDATE_EXPECT").is_some() && read_line() != line {
        std::fs::write(FINGERPRINT_PATH, &line).unwrap();
    }
    assert_eq!(
        line,
        read_line(),
        "the execution rules have changed; if that is deliberate, run scripts/update-fingerprint"
    );
}
