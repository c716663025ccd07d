//! Backups under faults, and the clusters that are restored from them.

use std::collections::BTreeSet;

use ssc_sim::{SeedRange, run_backup_seed};

#[test]
fn restored_clusters_keep_all_promises_of_their_backups() {
    let SeedRange(seeds) = std::env::var("SSC_BACKUP_SEEDS").as_deref().unwrap_or("0..12").parse().unwrap();
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let reports =
        ssc_backup::run_in_threads(&Vec::from_iter(seeds), thread_count, |seed| Ok(run_backup_seed(*seed))).unwrap();
    let failures = Vec::from_iter(reports.iter().filter_map(|report| Some((report.seed, report.violation.as_ref()?))));
    assert!(failures.is_empty(), "{failures:#?}");
    let names =
        BTreeSet::from_iter(reports.iter().flat_map(|report| report.occurrence_counts.keys().map(String::as_str)));
    for name in
        ["backup_under_faults", "unfinished_backup", "backup_retry", "forged_backup_answer", "interrupted_restore"]
    {
        assert!(names.contains(name), "no seed reaches {name}");
    }
}
