//! The overload cases, each with a few seeds.

use ssc_sim::{OverloadCase, run_overload_seed};

/// Runs `case`, and checks that it really overloads: each seed must reach `expected_occurrence`.
fn check_case(case: OverloadCase, expected_occurrence: &str) {
    for seed in 0..3 {
        let report = run_overload_seed(case, seed);
        assert_eq!(report.violation, None, "seed {seed}");
        assert!(report.occurrence_counts.contains_key(expected_occurrence), "{report:?}");
    }
}

#[test]
fn hot_service_is_shared_fairly_and_does_not_starve_others() {
    check_case(OverloadCase::HotService, "call_refused");
}

#[test]
fn leader_crash_under_overload_loses_nothing() {
    check_case(OverloadCase::LeaderCrash, "call_refused");
}

#[test]
fn groups_without_quorum_cause_no_refusal_among_healthy_ones() {
    check_case(OverloadCase::LostQuorum, "call_refused");
}

#[test]
fn client_flood_is_declined_and_changes_no_view() {
    check_case(OverloadCase::ClientFlood, "request_declined");
}

#[test]
fn fuel_exhaustion_does_not_starve_other_services() {
    check_case(OverloadCase::FuelBurner, "call_failed");
}

#[test]
fn large_calls_do_not_starve_requests() {
    check_case(OverloadCase::LargeCalls, "call_replied");
}

#[test]
fn call_cycles_with_full_windows_end() {
    check_case(OverloadCase::CallCycles, "call_refused");
}
