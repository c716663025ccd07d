//! Runs the policy on seeded models of clusters, whose members report noisy loads.

use std::cmp::Reverse;
use std::ops::Range;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ssc_types::{ServiceLoad, ServiceName, Slot, SlotUsage, Timestamp};

use super::*;
use crate::group_load::MemberReport;
use crate::slots::SLOT_COUNT;

const SEEDS: Range<u64> = 0..24;
const INTERVAL: Duration = Duration::from_secs(2);
const MOVE_DURATION: Duration = Duration::from_secs(1);
const REPORTED_SERVICE_COUNT: usize = 32;
const GROUP_SIZE: usize = 4;
const QUORUM_SIZE: usize = 3;
/// The load of an average group without dominant services.
const GROUP_LOAD: f64 = 300e6;

struct Service {
    name: ServiceName,
    slot: Slot,
    load: f64,
    bytes: u64,
    /// Its groups so far.
    hosts: Vec<GroupId>,
}

struct Model {
    random: ChaCha8Rng,
    policy: Policy,
    now: Duration,
    group_count: usize,
    hosts: Vec<GroupId>,
    services: Vec<Service>,
    /// The standard deviation of the load of a group in one interval, as a fraction. That of a service is twice as high.
    noise: f64,
    /// Whether one member of each group lies, while an honest one may be silent.
    has_liars: bool,
    capacity_bytes: u64,
    /// Whether every move fails.
    fails_moves: bool,
    rounds: Vec<(Duration, Vec<SlotMove>)>,
}

impl Model {
    /// Returns a cluster whose services have a Zipf distribution of load with `exponent`.
    fn new(seed: u64, group_count: usize, service_count: usize, exponent: f64) -> Self {
        let hosts = (0..SLOT_COUNT).map(|slot| GroupId((slot * group_count / SLOT_COUNT) as u16)).collect();
        let mut model = Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            policy: Policy::new(PlanSettings::default()),
            now: Duration::ZERO,
            group_count,
            hosts,
            services: Vec::new(),
            noise: 0.03,
            has_liars: false,
            capacity_bytes: 1 << 50,
            fails_moves: false,
            rounds: Vec::new(),
        };
        let weights = (1..=service_count).map(|rank| (rank as f64).powf(-exponent));
        let factor = GROUP_LOAD * group_count as f64 / weights.clone().sum::<f64>();
        weights.for_each(|weight| model.add_service(None, weight * factor));
        model
    }

    /// Returns a cluster with a random size, skew and noise, and up to two dominant services.
    fn generate(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(!seed);
        let group_count = *[2, 3, 4, 7, 20, 60].choose(&mut random).unwrap();
        let mut model =
            Self::new(seed, group_count, group_count * random.random_range(20..300), random.random_range(0.0..1.3));
        for _ in 0..random.random_range(0..3) {
            let group = random.random_bool(0.5).then_some(GroupId(0));
            model.add_service(group, GROUP_LOAD * random.random_range(0.3..4.0));
        }
        (model.noise, model.has_liars) = (random.random_range(0.0..0.05), random.random());
        model
    }

    /// Returns a cluster in which each group has 200 services with the same load.
    fn with_even_load(seed: u64, group_count: usize) -> Self {
        let mut model = Self::new(seed, group_count, 0, 0.0);
        for index in 0..200 * group_count {
            model.add_service(Some(GroupId((index / 200) as u16)), GROUP_LOAD / 200.0);
        }
        model
    }

    fn add_service(&mut self, group: Option<GroupId>, load: f64) {
        loop {
            let name: ServiceName = format!("a/{}", self.random.random::<u64>()).parse().unwrap();
            let (slot, host) = (name.compute_slot(), self.hosts[usize::from(name.compute_slot())]);
            if group.is_none_or(|group| group == host) {
                return self.services.push(Service { name, slot, load, bytes: 20_000, hosts: vec![host] });
            }
        }
    }

    fn list_group_services(&self) -> Vec<Vec<&Service>> {
        let mut groups = vec![Vec::new(); self.group_count];
        self.services.iter().for_each(|service| groups[self.hosts[usize::from(service.slot)].to_index()].push(service));
        groups
    }

    fn list_group_loads(&self) -> Vec<f64> {
        self.list_group_services().iter().map(|services| services.iter().map(|service| service.load).sum()).collect()
    }

    fn measure_group(&self, services: &[&Service], random: &mut ChaCha8Rng) -> GroupLoad {
        let mut add_noise = |load: f64, deviation: f64| {
            let normal_value = (0..3).map(|_| random.random_range(-1.0..1.0)).sum::<f64>();
            (load * INTERVAL.as_secs_f64() * (1.0 + deviation * normal_value)) as u64
        };
        let mut hot_services = Vec::from_iter(services.iter().map(|service| ServiceLoad {
            service: service.name.clone(),
            duration_ms: INTERVAL.as_millis() as u64,
            fuel: add_noise(service.load, 2.0 * self.noise),
            transaction_count: 0,
            sent_call_count: 0,
            queued_call_count: 0,
        }));
        hot_services.sort_unstable_by_key(|entry| Reverse(entry.fuel));
        hot_services.truncate(REPORTED_SERVICE_COUNT);
        let storage_bytes = services.iter().map(|service| service.bytes).sum();
        let last = MemberReport {
            time: Timestamp(INTERVAL.as_millis() as u64),
            total_load: add_noise(services.iter().map(|service| service.load).sum(), self.noise),
            hot_services,
            storage_bytes,
            free_bytes: self.capacity_bytes - storage_bytes,
        };
        let first = MemberReport { time: Timestamp(0), total_load: 0, hot_services: Vec::new(), ..last };
        let mut reports = vec![[&first, &last]; random.random_range(QUORUM_SIZE..=GROUP_SIZE)];
        let (false_report, liar_index) = (falsify_report(&last, random), random.random_range(0..reports.len()));
        if self.has_liars {
            reports[liar_index] = [&first, &false_report];
        }
        GroupLoad::from_reports(&reports, QUORUM_SIZE).unwrap()
    }

    fn run_for(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        while self.now < end_time {
            self.now += INTERVAL;
            let mut random = ChaCha8Rng::from_rng(&mut self.random);
            let groups = self.list_group_services();
            let loads = groups.iter().map(|services| self.measure_group(services, &mut random)).collect();
            if let Verdict::Hot(hot_groups) = self.policy.observe_loads(self.now, loads) {
                self.run_round(&hot_groups);
            }
        }
    }

    fn run_round(&mut self, hot_groups: &[GroupId]) {
        let usages = (0..).map(GroupId).zip(self.list_group_services()).map(|(group, services)| {
            let services = services.into_iter().filter(|_| hot_groups.contains(&group));
            services.map(|service| (service.slot, SlotUsage { service_count: 1, bytes: service.bytes })).collect()
        });
        let layout = SlotLayout { hosts: self.hosts.clone(), usages: usages.collect() };
        let moves = Vec::from_iter(self.policy.plan_round(self.now, layout).iter().map(|planned| planned.slots));
        if moves.is_empty() {
            return;
        }
        self.rounds.push((self.now, moves.clone()));
        for slots in moves.iter().filter(|_| !self.fails_moves) {
            assert!(self.hosts[slots.get_indices()].iter().all(|host| *host == slots.source), "{slots}");
            self.hosts[slots.get_indices()].fill(slots.destination);
            let services =
                self.services.iter_mut().filter(|service| slots.get_indices().contains(&service.slot.into()));
            services.for_each(|service| service.hosts.push(slots.destination));
        }
        self.now += MOVE_DURATION;
        self.policy.finish_round(self.now, &moves, if self.fails_moves { &moves } else { &[] });
    }

    fn compute_moved_load(&self) -> f64 {
        self.services.iter().map(|service| service.load * (service.hosts.len() - 1) as f64).sum()
    }

    /// Returns the highest ratio of the load of a group to the least that any placement allows it.
    fn compute_imbalance(&self) -> f64 {
        let mean = self.list_group_loads().iter().sum::<f64>() / self.group_count as f64;
        let ratios = self.list_group_services().into_iter().map(|services| {
            let loads = services.iter().map(|service| service.load);
            loads.clone().sum::<f64>() / loads.fold(mean, f64::max)
        });
        ratios.fold(0.0, f64::max)
    }
}

/// Returns `report` with extreme figures, and with repeated and invented services.
fn falsify_report(report: &MemberReport, random: &mut ChaCha8Rng) -> MemberReport {
    let mut falsify_value = |value: u64| *[0, value / 3, 3 * value, u64::MAX].choose(random).unwrap();
    let mut hot_services = [&report.hot_services[..]; 2].concat();
    for (index, entry) in hot_services.iter_mut().enumerate() {
        (entry.fuel, entry.duration_ms) = (falsify_value(entry.fuel), falsify_value(entry.duration_ms));
        entry.sent_call_count = falsify_value(0);
        if index % 8 == 0 {
            entry.service = "a/invented".parse().unwrap();
        }
    }
    let [total_load, storage_bytes, free_bytes] =
        [report.total_load, report.storage_bytes, report.free_bytes].map(&mut falsify_value);
    let time = Timestamp(falsify_value(report.time.0).max(1));
    MemberReport { time, total_load, hot_services, storage_bytes, free_bytes }
}

#[test]
fn any_skew_is_balanced_within_a_minute_and_noise_then_moves_little() {
    // In seed 282, a destination ends at the tolerance.
    for seed in SEEDS.chain([282]) {
        let mut model = Model::generate(seed);
        model.run_for(Duration::from_secs(60));
        let (imbalance, round_count) = (model.compute_imbalance(), model.rounds.len());
        assert!(imbalance < 1.16, "seed {seed}: imbalance = {imbalance} after {round_count} rounds");
        let early_load = model.compute_moved_load();
        model.run_for(Duration::from_secs(600));
        assert!(model.compute_imbalance() < 1.16, "seed {seed}: imbalance = {}", model.compute_imbalance());
        // A group that is just below the tolerance becomes hot at some time, but only once.
        let late_round_count = model.rounds.len() - round_count;
        assert!(late_round_count <= 2 + model.group_count / 8, "seed {seed}: late_round_count = {late_round_count}");
        let late_fraction = (model.compute_moved_load() - early_load) / model.list_group_loads().iter().sum::<f64>();
        assert!(late_fraction < 0.1, "seed {seed}: late_fraction = {late_fraction} in {:?}", model.rounds);
        for Service { name, hosts, .. } in &model.services {
            let has_returned = (1..hosts.len()).any(|index| hosts[..index].contains(&hosts[index]));
            assert!(!has_returned, "seed {seed}: {name} has been in the groups {hosts:?}");
        }
    }
}

#[test]
fn lying_members_change_no_move() {
    for seed in SEEDS {
        let [honest_rounds, rounds] = [false, true].map(|has_liars| {
            let mut model = Model { has_liars, ..Model::generate(seed) };
            model.run_for(Duration::from_secs(30));
            model.rounds
        });
        assert_eq!(rounds, honest_rounds, "seed {seed}");
    }
}

#[test]
fn noise_bursts_and_negligible_load_move_nothing() {
    for seed in SEEDS {
        let mut model = Model { noise: 0.05, ..Model::with_even_load(seed, 4) };
        for factor in [10.0, 0.1].repeat(10) {
            model.services[..200].iter_mut().for_each(|service| service.load *= factor);
            model.run_for(if factor > 1.0 { 2 * INTERVAL } else { 10 * INTERVAL });
        }
        model.services.truncate(5);
        model.run_for(Duration::from_secs(60));
        assert_eq!(model.rounds, [], "seed {seed}");
    }
}

#[test]
fn dominant_service_stays_and_loses_most_neighbours_in_the_first_round() {
    for seed in SEEDS {
        let mut model = Model::new(seed, 60, 12_000, 0.6);
        model.add_service(Some(GroupId(7)), 0.7 * GROUP_LOAD);
        model.run_for(3 * INTERVAL);
        let load = model.list_group_loads()[7] / GROUP_LOAD;
        assert!(load < 0.9, "seed {seed}: load = {load}");
        model.run_for(Duration::from_secs(30));
        assert_eq!(model.services.last().unwrap().hosts, [GroupId(7)], "seed {seed}");
    }
}

#[test]
fn oscillating_load_is_followed_ever_more_rarely() {
    for period_s in [10, 30, 70, 200] {
        let mut model = Model::with_even_load(period_s, 2);
        for index in 0..7200 / period_s {
            // Whichever services have moved, the load follows the groups.
            for service in &mut model.services {
                let is_hot = u64::from(service.hosts.last().unwrap().0) == index % 2;
                service.load = GROUP_LOAD / 200.0 * if is_hot { 2.0 } else { 1.0 };
            }
            model.run_for(Duration::from_secs(period_s));
        }
        let reversals = model.rounds.windows(2).filter(|rounds| rounds[0].1[0].source != rounds[1].1[0].source);
        let times_s = Vec::from_iter(reversals.map(|rounds| rounds[1].0.as_secs()));
        // Each of the two groups doubles its cooldown six times.
        assert!(times_s.len() <= 12, "period_s = {period_s}: the direction changed at {times_s:?}");
    }
}

#[test]
fn service_returns_if_the_load_has_changed() {
    let mut model = Model::new(1, 2, 0, 0.0);
    [0.5, 1.0].into_iter().for_each(|factor| model.add_service(Some(GroupId(0)), factor * GROUP_LOAD));
    model.add_service(Some(GroupId(1)), 0.1 * GROUP_LOAD);
    model.run_for(2 * MIN_COOLDOWN);
    (model.services[1].load, model.services[2].load) = (0.1 * GROUP_LOAD, GROUP_LOAD);
    model.run_for(2 * MIN_COOLDOWN);
    assert_eq!(model.services[0].hosts, [0, 1, 0].map(GroupId));
}

#[test]
fn rounds_copy_a_bounded_size_and_fill_no_disk() {
    let (service_bytes, capacity_bytes) = (100 << 20, 30_000 << 20);
    let mut model = Model { capacity_bytes, ..Model::with_even_load(1, 3) };
    model.add_service(Some(GroupId(0)), 3.0 * GROUP_LOAD);
    model.services[17].load *= 40.0;
    model.services.iter_mut().for_each(|service| service.bytes = service_bytes);
    model.run_for(3 * INTERVAL);
    let moved_count = model.services.iter().filter(|service| service.hosts.len() > 1).count();
    assert!(moved_count <= 5 && model.services[17].hosts.len() == 2, "moved_count = {moved_count}");
    model.run_for(Duration::from_secs(600));
    let counts = Vec::from_iter(model.list_group_services().iter().map(Vec::len));
    // Three quarters of a disk hold 225 services.
    assert!(counts[1..].iter().all(|count| (220..=225).contains(count)), "{counts:?}");
}

#[test]
fn failed_moves_are_repeated_rarely() {
    let mut model = Model { fails_moves: true, ..Model::with_even_load(1, 3) };
    model.add_service(Some(GroupId(0)), GROUP_LOAD);
    model.run_for(4 * FAILURE_DELAY);
    assert!((2..=8).contains(&model.rounds.len()), "{:?}", model.rounds);
}
