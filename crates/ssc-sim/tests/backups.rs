//! Backups and growth under faults, and the clusters that are restored from those backups.

use std::collections::BTreeSet;

use ssc_sim::{SeedRange, SeedReport, run_backup_seed, run_growth_seed};

/// Runs the seeds in the environment variable `variable`, which must reach all of `expected_names`.
fn check_seeds(variable: &str, run_seed: fn(u64) -> SeedReport, expected_names: &[&str]) {
    let SeedRange(seeds) = std::env::var(variable).as_deref().unwrap_or("0..12").parse().unwrap();
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let reports = ssc_backup::run_in_threads(&Vec::from_iter(seeds), thread_count, |seed| Ok(run_seed(*seed))).unwrap();
    let failures = Vec::from_iter(reports.iter().filter_map(|report| Some((report.seed, report.violation.as_ref()?))));
    assert!(failures.is_empty(), "{failures:#?}");
    let names =
        BTreeSet::from_iter(reports.iter().flat_map(|report| report.occurrence_counts.keys().map(String::as_str)));
    for name in expected_names {
        assert!(names.contains(name), "no seed reaches {name}");
    }
}

#[test]
fn restored_clusters_keep_all_promises_of_their_backups() {
    let names = [
        "backup_under_faults",
        "unfinished_backup",
        "backup_retry",
        "forged_backup_answer",
        "extraction",
        "interrupted_restore",
    ];
    check_seeds("SSC_BACKUP_SEEDS", run_backup_seed, &names);
}

#[test]
fn growing_clusters_keep_all_promises() {
    let names = [
        "genesis_without_handover",
        "group_ahead_of_update",
        "move_ahead_of_update",
        "moved_slots",
        "interrupted_restore",
    ];
    check_seeds("SSC_GROWTH_SEEDS", run_growth_seed, &names);
}
