//! The latency objective through gray failures, in simulated time.

use std::time::Duration;

use ssc_sim::{GrayCase, GrayFigures, run_gray_seed};

const GROUP_COUNT: u64 = 4;

/// Checks the objective from 3 s after the fault, and that each group changes its view at most `max_view_change_count` times.
fn check_case(case: GrayCase, max_view_change_count: u64) {
    let figures = run_gray_seed(case, 0).unwrap();
    let (p99, view_change_count) = (figures.get_percentile(99), figures.view_change_count);
    println!("{case:?}: p99 {p99:.0?}, {view_change_count} view changes");
    assert!(p99 <= Duration::from_millis(250), "{case:?}: the p99 is {p99:?}");
    assert!(view_change_count <= GROUP_COUNT * max_view_change_count, "{case:?}: {view_change_count} view changes");
}

#[test]
fn leader_with_a_tenth_of_its_cpu_is_replaced() {
    check_case(GrayCase::SlowCpu(0, 0.9), 1);
}

#[test]
fn follower_with_a_tenth_of_its_cpu_is_avoided() {
    check_case(GrayCase::SlowCpu(1, 0.9), 0);
}

#[test]
fn leader_with_packet_loss_is_replaced() {
    [0.01, 0.2].into_iter().for_each(|fraction| check_case(GrayCase::PacketLoss(0, fraction), 1));
}

#[test]
fn follower_with_packet_loss_is_avoided() {
    [0.01, 0.2].into_iter().for_each(|fraction| check_case(GrayCase::PacketLoss(1, fraction), 0));
}

#[test]
fn leader_with_short_stalls_is_replaced_once_for_its_steal_time() {
    assert_eq!(run_gray_seed(GrayCase::Steal, 0).unwrap().view_change_count, GROUP_COUNT);
}

#[test]
fn f_paused_members_are_avoided() {
    check_case(GrayCase::PausedMembers, 2);
}

#[test]
fn f_followers_with_much_steal_time_are_avoided() {
    check_case(GrayCase::FollowerSteal(2), 0);
}

/// The expected failure of steal-time: each quorum has one of the three followers. The test above is the control.
#[test]
#[should_panic(expected = "FollowerSteal(3): the p99 is")]
fn more_than_f_followers_with_much_steal_time_keep_the_objective() {
    check_case(GrayCase::FollowerSteal(3), 0);
}

/// The expected failure of first-stalls. The tests above, whose slow member stays the same, are the control.
#[test]
#[should_panic(expected = "the first stalls delay")]
fn member_that_has_just_become_slow_delays_no_update() {
    let figures = run_gray_seed(GrayCase::NoisyHosts, 0).unwrap();
    let late_count = figures.latencies.iter().filter(|latency| latency.as_millis() > 250).count();
    assert_eq!(late_count, 0, "the first stalls delay some of {} updates beyond 250 ms", figures.latencies.len());
}

#[test]
#[ignore = "prints the figures of journal/gray-failures.md"]
fn measure_noisy_hosts() {
    let threads =
        Vec::from_iter((0..8).map(|seed| std::thread::spawn(move || run_gray_seed(GrayCase::NoisyHosts, seed))));
    let mut total = GrayFigures::default();
    for figures in threads.into_iter().map(|thread| thread.join().unwrap().unwrap()) {
        print!("{:.0?} ({}), ", figures.get_percentile(99), figures.view_change_count);
        total.latencies.extend(figures.latencies);
        total.view_change_count += figures.view_change_count;
    }
    total.latencies.sort_unstable();
    println!(
        "p50, p90, p99: {:.0?}; {} view changes",
        [50, 90, 99].map(|percent| total.get_percentile(percent)),
        total.view_change_count
    );
}

/// Runs the seeds 1 to 6 of `case`.
fn print_figures(case: GrayCase) {
    let threads = Vec::from_iter((1..=6).map(|seed| std::thread::spawn(move || run_gray_seed(case, seed))));
    let runs = Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap().unwrap()));
    let delays = Vec::from_iter(runs.iter().flat_map(|figures| figures.view_change_delays.iter().copied()));
    let mean_delay = delays.iter().sum::<Duration>() / delays.len().max(1) as u32;
    let p99s = Vec::from_iter(runs.iter().map(|figures| figures.get_percentile(99)));
    println!("{case:?}: {} view changes after a mean of {mean_delay:.2?}; p99 {p99s:.0?}", delays.len());
}

#[test]
#[ignore = "prints the figures of journal/leader-streams.md"]
fn measure_leader_replacement() {
    [GrayCase::SlowCpu(0, 0.2), GrayCase::PacketLoss(0, 0.05)].into_iter().for_each(print_figures);
}

#[test]
#[ignore = "prints the figures of journal/gray-failures.md"]
fn measure_other_rates() {
    for offset in [0, 1] {
        [0.02, 0.1, 0.2].into_iter().for_each(|fraction| print_figures(GrayCase::PacketLoss(offset, fraction)));
        print_figures(GrayCase::SlowCpu(offset, 0.9));
    }
    print_figures(GrayCase::PausedMembers);
}
