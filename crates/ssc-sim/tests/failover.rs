//! The latency while many groups lose members or change their leaders, in simulated time.

use std::time::Duration;

use ssc_sim::{FailoverCase, FailoverFault, FailoverFigures, run_failover_seed};

const SECOND: Duration = Duration::from_secs(1);
const SMALL_CASE: FailoverCase = FailoverCase {
    group_count: 4,
    slow_host_count: 0,
    fault: FailoverFault::None,
    warm_up_duration: Duration::from_secs(7),
    fault_duration: Duration::from_secs(2),
    recovery_duration: Duration::ZERO,
};

#[test]
fn resignation_costs_one_handshake_per_peer_group() {
    let figures = run_failover_seed(FailoverCase { fault: FailoverFault::Resignations(1), ..SMALL_CASE }, 0).unwrap();
    let counts = ["view_change", "handshake"].map(|name| figures.occurrence_counts[name]);
    assert_eq!(counts, [1, SMALL_CASE.group_count as u64 - 1]);
}

/// Prints the latencies of `case` by the start of their updates.
fn print_timeline(case: FailoverCase, seed_count: u64) {
    let threads = Vec::from_iter((0..seed_count).map(|seed| std::thread::spawn(move || run_failover_seed(case, seed))));
    let mut total = FailoverFigures::default();
    for figures in threads.into_iter().map(|thread| thread.join().unwrap().unwrap()) {
        println!("{} refused calls; {:?}", figures.refused_call_count, figures.occurrence_counts);
        total.updates.extend(figures.updates);
    }
    for index in 0..(case.fault_duration + case.recovery_duration).as_millis() as u32 / 500 {
        let latencies = total.collect_latencies(SECOND * index / 2..SECOND * (index + 1) / 2);
        let percentiles = [50, 90, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100].as_millis());
        println!("{:4.1} s: p50, p90, p99, max in ms: {percentiles:?}", f64::from(index) / 2.0);
    }
}

#[test]
#[ignore = "prints the figures of journal/paused-members.md"]
fn measure_paused_members() {
    for slow_host_count in [0, 3] {
        let (fault, fault_duration, recovery_duration) = (FailoverFault::PausedMembers, 7 * SECOND, 3 * SECOND);
        let case =
            FailoverCase { group_count: 14, slow_host_count, fault, fault_duration, recovery_duration, ..SMALL_CASE };
        print_timeline(case, 3);
    }
}

#[test]
#[ignore = "prints the figures of journal/resignations.md"]
fn measure_resignations() {
    let fault = FailoverFault::Resignations(10);
    print_timeline(FailoverCase { group_count: 60, fault, warm_up_duration: 2 * SECOND, ..SMALL_CASE }, 1);
}
