//! Outdated key files and transient read errors. `SSC_RECOVERY_SEEDS=A..B` selects the seeds.

use std::collections::BTreeSet;

use ssc_sim::{SeedRange, run_recovery_seed};

#[test]
fn groups_recover_from_outdated_key_files_and_read_errors() {
    let SeedRange(seeds) = std::env::var("SSC_RECOVERY_SEEDS").as_deref().unwrap_or("0..32").parse().unwrap();
    let reports = Vec::from_iter(seeds.map(run_recovery_seed));
    let violations =
        Vec::from_iter(reports.iter().filter_map(|report| Some((report.seed, report.violation.as_ref()?))));
    assert!(violations.is_empty(), "{violations:#?}");
    let names =
        BTreeSet::from_iter(reports.iter().flat_map(|report| report.occurrence_counts.keys().map(String::as_str)));
    for name in ["restored_key_file", "GroupReadErrors", "recovery"] {
        assert!(names.contains(name), "no seed reaches {name}");
    }
}
