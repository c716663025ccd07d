//! A fixed set of seeds.

use ssc_sim::{SeedRange, run_seed, run_seeds};

#[test]
fn fixed_seeds_keep_all_promises_and_reach_the_rare_states() {
    let names = ["state_sync", "recovery", "disk_error_exit", "call_refused", "call_rejected", "call_failed", "Twin"];
    let membership_names = [
        "handover_proved_by_descendant",
        "late_key_share",
        "replaced_dead_member",
        "power_loss_at_key_change",
        "unwritable_key_file",
    ];
    let workload_names = [
        "keyed_retry",
        "anonymous_update",
        "http_quota_exceeded",
        "shortcut_reply",
        "payment_before_revocation",
        "refused_device",
        "withheld_outcome",
        "signal_taken",
        "draw",
        "recurring_timer",
        "copied_anonymous_update",
        "external_response",
        "external_rejection",
        "external_unknown",
        "move_copying",
        "move_installing",
        "move_cancelled",
        "moved_name",
        "moved_slots",
        "moved_from_outage",
        "deletion_during_move",
        "move_across_clock_step",
        "followed_route",
        "update_while_paused",
        "event_backlog",
        "event_gap",
        "live_events",
        "export_refused",
        "drain_timeout",
        "import",
        "imported_key",
        "imported_key_of_suspended_update",
    ];
    let clock_names = ["ForwardClockStep", "BackwardClockStep", "LongOutage", "block_time_corrected"];
    let controller_names = [
        "leader_streams",
        "pacing",
        "standby",
        "resignation",
        "reduced_window",
        "read_fuel",
        "slow_service",
        "slow_service_check",
    ];
    let mut missing_names = [&names[..], &controller_names, &workload_names, &membership_names, &clock_names].concat();
    // Any change of timing alters the later draws of a seed, so the first range misses a state at some commits.
    for seeds in [0..48, 48..96, 96..144] {
        let report = run_seeds(seeds, None, |_| {});
        assert_eq!(report.failures, []);
        missing_names.retain(|name| !report.occurrence_counts.contains_key(*name));
        if missing_names.is_empty() {
            return;
        }
    }
    panic!("no seed reaches {missing_names:?}");
}

#[test]
fn seed_reproduces_its_run() {
    for seed in 100..103 {
        assert_eq!(run_seed(seed), run_seed(seed));
    }
}

#[test]
fn seed_ranges_are_validated() {
    assert_eq!("3..5".parse(), Ok(SeedRange(3..5)));
    assert_eq!("7".parse(), Ok(SeedRange(7..8)));
    for text in ["", "5..5", "5..3", "..3", "a", "18446744073709551615"] {
        assert!(text.parse::<SeedRange>().is_err(), "{text}");
    }
}

/// These seeds have slow reads and a small `max_block_fuel`.
#[test]
fn operations_finish_in_time_with_slow_reads() {
    for seed in [1_006_052, 1_006_216, 1_005_789, 1_005_027] {
        assert_eq!(run_seed(seed).violation, None, "seed {seed}");
    }
}

/// The expected failure of seed-9102395.
#[test]
#[should_panic(expected = "recovers with an intact disk")]
fn joining_member_that_crashes_in_a_sync_needs_no_rejoin() {
    assert_eq!(run_seed(9_102_395).violation, None);
}
