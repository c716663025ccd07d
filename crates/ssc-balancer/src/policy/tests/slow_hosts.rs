//! Groups whose members execute at different speeds.

use super::*;

/// Returns a cluster without dominant services in which a random minority of groups is 1.5 to 2.5 times slower.
fn generate_slow_hosts(seed: u64) -> Model {
    let mut random = ChaCha8Rng::seed_from_u64(!seed);
    let group_count = *[2, 3, 4, 7, 20, 60].choose(&mut random).unwrap();
    let mut model = Model::new(seed, group_count, group_count * 200, random.random_range(0.0..0.5));
    let slow_count = random.random_range(1..=(group_count / 4).max(1));
    model.slowdowns[..slow_count].fill_with(|| random.random_range(1.5..2.5));
    Model { has_liars: random.random(), ..model }
}

#[test]
fn slow_groups_lose_load_within_a_minute_and_none_returns() {
    for seed in SEEDS {
        let mut model = generate_slow_hosts(seed);
        model.run_for(Duration::from_secs(60));
        let (ratio, round_count) = (model.compute_utilization_ratio(), model.rounds.len());
        assert!(ratio < 1.45, "seed {seed}: ratio = {ratio}");
        model.run_for(Duration::from_secs(600));
        assert!(model.compute_utilization_ratio() < 1.3, "seed {seed}: ratio = {}", model.compute_utilization_ratio());
        let late_round_count = model.rounds.len() - round_count;
        assert!(late_round_count <= 3 + model.group_count / 8, "seed {seed}: late_round_count = {late_round_count}");
        model.assert_no_return(seed);
    }
}

#[test]
fn group_loses_load_only_for_more_steal_time_than_the_others() {
    for (steal_percents, expected_ratio) in [([40; 4], 1.0), ([20, 10, 5, 10], 1.0), ([55, 10, 5, 10], 0.5)] {
        let mut model = Model { steal_percents: steal_percents.into(), ..Model::with_even_load(1, 4) };
        model.run_for(Duration::from_secs(300));
        let loads = model.list_group_loads();
        let ratio = 3.0 * loads[0] / loads[1..].iter().sum::<f64>();
        assert!((ratio - expected_ratio).abs() < 0.1, "steal_percents = {steal_percents:?}: ratio = {ratio}");
    }
}

#[test]
fn group_is_as_slow_as_its_quorum() {
    let build_report = |count: u64, execution_time_us| MemberReport {
        time: Timestamp(count),
        total_load: count,
        block_count: count,
        execution_time_us,
        steal_percent: 0,
        hot_services: Vec::new(),
        storage_bytes: 0,
        free_bytes: 0,
    };
    // In the last case, two members are silent, and two lie.
    for (times_us, expected_us) in
        [(&[1, 9, 1, 1, 9, 1, 1][..], 1.0), (&[1, 9, 1, 5, 9, 1, 1], 5.0), (&[u64::MAX, 2, 3, 1, u64::MAX], 3.0)]
    {
        let reports = Vec::from_iter(times_us.iter().map(|time_us| [build_report(0, 0), build_report(1, *time_us)]));
        let load = GroupLoad::from_reports(&Vec::from_iter(reports.iter().map(<[_; 2]>::each_ref)), 5).unwrap();
        let cost = load.block_cost.unwrap();
        assert_eq!([cost.us_per_block, cost.us_per_load], [expected_us; 2], "times_us = {times_us:?}");
    }
}

#[test]
fn execution_times_change_no_move_on_equal_hosts() {
    for seed in SEEDS {
        let [unweighted_rounds, rounds] = [false, true].map(|reports_times| {
            let mut model = Model { reports_times, ..Model::generate(seed) };
            model.run_for(Duration::from_secs(120));
            model.rounds
        });
        assert_eq!(rounds, unweighted_rounds, "seed {seed}");
    }
}

#[test]
fn short_stalls_move_nothing() {
    for seed in SEEDS {
        let mut model = Model::with_even_load(seed, 4);
        for slowdown in [1.0, 10.0].repeat(10) {
            model.slowdowns[0] = slowdown;
            model.run_for(if slowdown > 1.0 { INTERVAL } else { 15 * INTERVAL });
        }
        assert_eq!(model.rounds, [], "seed {seed}");
    }
}

#[test]
fn oscillating_speed_is_followed_ever_more_rarely() {
    for period_s in [10, 30, 70, 200] {
        let mut model = Model::with_even_load(period_s, 2);
        for index in 0..7200 / period_s {
            model.slowdowns = if index % 2 == 0 { vec![2.0, 1.0] } else { vec![1.0, 2.0] };
            model.run_for(Duration::from_secs(period_s));
        }
        let times_s = model.list_reversal_times_s();
        assert!(times_s.len() <= 12, "period_s = {period_s}: the direction changed at {times_s:?}");
    }
}

#[test]
fn recovered_group_gets_load_again() {
    for seed in SEEDS {
        let mut model = Model::with_even_load(seed, 2);
        for slowdown in [2.5, 1.0] {
            model.slowdowns[0] = slowdown;
            model.run_for(Duration::from_secs(300));
            let ratio = model.compute_utilization_ratio();
            assert!(ratio < 1.25, "seed {seed}: ratio = {ratio} at slowdown = {slowdown}");
        }
    }
}

#[test]
fn service_whose_load_is_underestimated_does_not_keep_moving() {
    for seed in SEEDS {
        let mut model = Model::with_even_load(seed, 7);
        model.services[seed as usize].ns_per_load = 150.0;
        model.run_for(Duration::from_secs(1800));
        let (ratio, hosts) = (model.compute_utilization_ratio(), &model.services[seed as usize].hosts);
        assert!(ratio < 1.35 && hosts.len() <= 4, "seed {seed}: ratio = {ratio}, hosts = {hosts:?}");
        assert!(model.rounds.len() <= 12, "seed {seed}: {:?}", model.rounds);
    }
}

/// Runs 60 groups for 10 minutes, while the logarithm of each slowdown has the standard deviation `deviation` and the correlation
/// time `correlation_s`. Returns the mean utilization ratio after the first minute, and the moved fraction of the load.
fn run_drifting_speeds(reports_times: bool, deviation: f64, correlation_s: f64) -> (f64, f64) {
    let mut model = Model { reports_times, ..Model::new(1, 60, 12_000, 0.4) };
    let mut random = ChaCha8Rng::seed_from_u64(5);
    model.slowdowns.fill_with(|| (deviation * sample_normal_value(&mut random)).exp());
    let correlation = (-INTERVAL.as_secs_f64() / correlation_s).exp();
    let step_deviation = deviation * (1.0 - correlation * correlation).sqrt();
    let ratios = Vec::from_iter((0..300).map(|_| {
        for slowdown in &mut model.slowdowns {
            *slowdown = slowdown.powf(correlation) * (step_deviation * sample_normal_value(&mut random)).exp();
        }
        model.run_for(INTERVAL);
        model.compute_utilization_ratio()
    }));
    (ratios[30..].iter().sum::<f64>() / 270.0, model.compute_moved_load() / (60.0 * GROUP_LOAD))
}

#[test]
fn drifting_speeds_are_followed_only_if_they_persist() {
    let (_, moved_fraction) = run_drifting_speeds(true, 0.2, 10.0);
    assert!(moved_fraction < 0.08, "moved_fraction = {moved_fraction}");
    let [unweighted_ratio, ratio] = [false, true].map(|reports_times| run_drifting_speeds(reports_times, 0.3, 120.0).0);
    assert!(ratio < 0.9 * unweighted_ratio, "ratio = {ratio}, unweighted_ratio = {unweighted_ratio}");
}
