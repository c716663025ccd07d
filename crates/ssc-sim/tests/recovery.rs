//! Outdated key files, transient read errors and rollbacks of a quorum. `SSC_RECOVERY_SEEDS=A..B` selects the seeds.

use std::collections::BTreeSet;

use ssc_sim::{SeedRange, SeedReport, run_group_rollback_seed, run_recovery_seed};

/// Checks that no seed has a violation, and that some seed reaches each of `expected_occurrences`.
fn check_seeds(run_seed: fn(u64) -> SeedReport, expected_occurrences: &[&str]) {
    let SeedRange(seeds) = std::env::var("SSC_RECOVERY_SEEDS").as_deref().unwrap_or("0..32").parse().unwrap();
    let reports = Vec::from_iter(seeds.map(run_seed));
    let violations =
        Vec::from_iter(reports.iter().filter_map(|report| Some((report.seed, report.violation.as_ref()?))));
    assert!(violations.is_empty(), "{violations:#?}");
    let names =
        BTreeSet::from_iter(reports.iter().flat_map(|report| report.occurrence_counts.keys().map(String::as_str)));
    for name in expected_occurrences {
        assert!(names.contains(name), "no seed reaches {name}");
    }
}

#[test]
fn groups_recover_from_outdated_key_files_and_read_errors() {
    check_seeds(run_recovery_seed, &["restored_key_file", "GroupReadErrors", "recovery"]);
}

#[test]
fn blocks_that_a_rollback_has_lost_never_replace_the_new_history() {
    check_seeds(run_group_rollback_seed, &["longer_lost_history", "shorter_lost_history", "state_sync"]);
}
