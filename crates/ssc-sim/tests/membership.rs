//! Changes of the members of a group under all faults. `SSC_MEMBERSHIP_SEEDS=A..B` selects the seeds, and
//! `SSC_MEMBERSHIP_LOG=info` logs them.

use std::collections::BTreeMap;

use ssc_sim::{SeedRange, SeedReport, run_excusal_seed, run_resize_seed, run_shrink_seed, run_upgrade_seed};

const THREAD_COUNT: usize = 4;

/// Checks that no seed has a violation, and that some seed reaches each of `expected_occurrences`.
fn check_seeds(run_seed: fn(u64) -> SeedReport, expected_occurrences: &[&str]) {
    check_seed_range("0..32", run_seed, expected_occurrences);
}

fn check_seed_range(default_range: &str, run_seed: fn(u64) -> SeedReport, expected_occurrences: &[&str]) {
    let SeedRange(seeds) = std::env::var("SSC_MEMBERSHIP_SEEDS").as_deref().unwrap_or(default_range).parse().unwrap();
    if let Ok(filter) = std::env::var("SSC_MEMBERSHIP_LOG") {
        let _ = tracing_subscriber::fmt().with_env_filter(filter).without_time().with_ansi(false).try_init();
    }
    let reports: Vec<_> = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..THREAD_COUNT).map(|index| {
            let seeds = seeds.clone().skip(index).step_by(THREAD_COUNT);
            scope.spawn(move || Vec::from_iter(seeds.map(run_seed)))
        }));
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    let mut counts = BTreeMap::<&str, u64>::new();
    for (name, count) in reports.iter().flat_map(|report| &report.occurrence_counts) {
        *counts.entry(name).or_default() += count;
    }
    println!("{counts:?}");
    let violations =
        Vec::from_iter(reports.iter().filter_map(|report| Some((report.seed, report.violation.as_ref()?))));
    assert!(violations.is_empty(), "{violations:#?}");
    for name in expected_occurrences {
        assert!(counts.contains_key(name), "no seed reaches {name}");
    }
}

#[test]
fn groups_hand_over_without_their_excused_members() {
    check_seeds(
        run_excusal_seed,
        &["excused_faulty_member", "excused_correct_member", "blocked_replacement", "recovery"],
    );
}

#[test]
fn groups_upgrade_to_a_release_with_other_rules() {
    check_seeds(
        run_upgrade_seed,
        &[
            "upgrade",
            "complete_upgrade",
            "failed_trial",
            "fault_while_frozen",
            "sync_after_upgrade",
            "draw_beside_upgrade",
            "Twin",
        ],
    );
}

#[test]
fn groups_are_resized() {
    check_seeds(
        run_resize_seed,
        &["resize_4_to_7", "resize_7_to_4", "resize_7_to_10", "refused_resize", "byzantine_joiner"],
    );
}

#[test]
fn groups_are_retired() {
    // Each retirement waits for minutes of simulated time.
    check_seed_range(
        "0..12",
        run_shrink_seed,
        &["retirement_under_faults", "followed_retirement", "growth_after_retirement", "repeated_shrink"],
    );
}

#[test]
fn scrub_removes_a_marker_from_all_disks_beside_moves_exports_and_handovers() {
    check_seed_range("0..12", ssc_sim::run_scrub_seed, &["scrub_beside_move", "scrub_beside_export"]);
}
