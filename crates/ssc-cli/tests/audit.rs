//! A short run of the black-box audit. `scripts/audit` runs a long one.

use ssc_audit::{AuditOptions, run_audit};

#[test]
fn every_kind_of_fault_keeps_the_promises_and_planted_violations_are_caught() {
    let ssc = env!("CARGO_BIN_EXE_ssc").into();
    let options =
        AuditOptions { ssc, seed: 1, duration_s: 0, max_hold_ms: 1000, groups: 3, replicas: 4, concurrency: 6 };
    run_audit(&options).unwrap();
}
