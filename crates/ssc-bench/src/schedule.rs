//! Turns a workload into a seeded sequence of operations with Poisson arrival times.

use anyhow::{Context, Result, ensure};
use rand::seq::index;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::weighted::WeightedAliasIndex;
use rand_distr::{Distribution, Exp1, Zipf};
use smallvec::{SmallVec, smallvec};
use ssc_types::GroupId;

use crate::history::{ClassIndex, PageKey};
use crate::population::{ServiceIndex, ServiceType, UserIndex};
use crate::workload::{OperationClass, OperationKind, Placement, Population, Range, Workload};

const DEFAULT_PAYLOAD_BYTES: Range = Range { min: 32, max: 32 };
const DEFAULT_FANOUT: Range = Range { min: 1, max: 1 };
const MAX_TRANSFER_AMOUNT: u32 = 100;
const HOTTEST_GROUP_SAMPLE_COUNT: usize = 200_000;

/// One operation with all its choices made.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PlannedOperation {
    /// The intended send time, from the start of the first phase.
    pub intended_us: u64,
    /// The class, numbered through all phases.
    pub class: ClassIndex,
    /// The kind of that class.
    pub kind: OperationKind,
    /// The service that receives the request, followed by the callees.
    pub path: SmallVec<[ServiceIndex; 4]>,
    /// The user who signs the update, or whose profile is read, and the page of that profile.
    pub page: PageKey,
    /// The recipient of a transfer.
    pub recipient: UserIndex,
    /// The amount of a transfer.
    pub amount: u32,
    /// Whether the payments service forwards a transfer with a tail call.
    pub uses_tail_call: bool,
    /// The size of the payload.
    pub payload_bytes: u32,
}

struct ClassSampler {
    index: ClassIndex,
    class: OperationClass,
    /// The services to which skew applies, by rank.
    candidates: Vec<ServiceIndex>,
    zipf: Zipf<f64>,
}

struct PhaseSampler {
    end_us: f64,
    rate_per_us: f64,
    mix: Option<WeightedAliasIndex<f64>>,
    classes: Vec<ClassSampler>,
}

/// An iterator over the operations of a run, in the order of their intended send times.
pub struct Schedule {
    population: Population,
    page_count: u32,
    phases: Vec<PhaseSampler>,
    phase_index: usize,
    time_us: f64,
    random: ChaCha8Rng,
}

impl Schedule {
    /// Creates the schedule of `workload`, whose counts, rates and durations are already scaled. `service_groups` maps
    /// each service to its group, and each value of `stream` gives independent choices.
    pub fn new(workload: &Workload, service_groups: &[GroupId], stream: u64) -> Result<Self> {
        let population = workload.population;
        let (mut phases, mut end_us, mut class_count) = (Vec::new(), 0.0, 0);
        for phase in &workload.phases {
            let mut classes = Vec::new();
            for class in &phase.classes {
                classes.push(ClassSampler::new(class_count, class, &population, service_groups)?);
                class_count += 1;
            }
            end_us += phase.duration_s * 1e6;
            let mix = WeightedAliasIndex::new(phase.classes.iter().map(|class| class.weight).collect()).ok();
            phases.push(PhaseSampler { end_us, rate_per_us: phase.rate / 1e6, mix, classes });
        }
        let mut random = ChaCha8Rng::seed_from_u64(workload.seed);
        random.set_stream(stream);
        Ok(Self {
            population,
            page_count: population.get_page_layout().0,
            phases,
            phase_index: 0,
            time_us: 0.0,
            random,
        })
    }

    /// Returns the rate of the phase of the latest operation, in operations per second.
    pub fn get_rate(&self) -> f64 {
        self.phases.get(self.phase_index).map_or(0.0, |phase| phase.rate_per_us * 1e6)
    }

    /// Returns the group that receives the most requests, calls and responses in the phase that contains `time_us`.
    pub fn find_hottest_group(mut self, time_us: u64, service_groups: &[GroupId]) -> GroupId {
        let has_load = |phase: &PhaseSampler| phase.rate_per_us > 0.0;
        let phase_index = (self.phases.iter().position(|phase| has_load(phase) && phase.end_us > time_us as f64))
            .or_else(|| self.phases.iter().rposition(has_load));
        let mut message_counts = vec![0u64; service_groups.iter().max().map_or(0, |group| group.to_index()) + 1];
        self.phase_index = phase_index.unwrap_or(0);
        let mut remaining_count = HOTTEST_GROUP_SAMPLE_COUNT;
        while let Some(operation) = self.sample_operation().filter(|_| remaining_count > 0) {
            remaining_count = remaining_count.saturating_sub(operation.path.len());
            for (index, service) in operation.path.iter().enumerate() {
                message_counts[service_groups[*service as usize].to_index()] += 1;
                if let Some(caller) = get_caller_index(operation.kind, index) {
                    message_counts[service_groups[operation.path[caller] as usize].to_index()] += 1;
                }
            }
        }
        GroupId((0..message_counts.len()).max_by_key(|group| message_counts[*group]).unwrap_or(0) as u16)
    }

    fn sample_operation(&mut self) -> Option<PlannedOperation> {
        let Self { population, random, .. } = self;
        let phase = &self.phases[self.phase_index];
        let sampler = &phase.classes[phase.mix.as_ref()?.sample(random)];
        let (kind, target) = (sampler.class.kind, sampler.sample_service(random));
        let mut user = random.random_range(0..population.users);
        let (mut recipient, mut amount, mut path) = (0, 0, smallvec![target]);
        match kind {
            OperationKind::SetProfile | OperationKind::ReadProfile => {
                user = sample_home_user(population, target, population.profiles, random);
            }
            OperationKind::Chat => path = smallvec![user % population.profiles, target],
            OperationKind::Transfer => {
                recipient = sample_home_user(population, target, population.profiles, random);
                amount = random.random_range(1..=MAX_TRANSFER_AMOUNT);
                let payments = random.random_range(population.get_services(ServiceType::Payments));
                path = smallvec![user % population.profiles, payments, target];
            }
            OperationKind::Post => {
                let feeds = population.get_services(ServiceType::Feed);
                user = sample_home_user(population, target - feeds.start, population.feeds, random);
                let fanout = sample_log_uniform(sampler.class.fanout.unwrap_or(DEFAULT_FANOUT), random);
                let other_count = feeds.len() - 1;
                let others = index::sample(random, other_count, other_count.min(fanout as usize)).into_iter();
                let others = others.map(|index| feeds.start + index as u32);
                path.extend(others.map(|feed| feed + u32::from(feed >= target)));
            }
            OperationKind::ChatDirect | OperationKind::ReadFeed | OperationKind::ReadRoom => {}
        }
        let payload_range = sampler.class.payload_bytes.unwrap_or(DEFAULT_PAYLOAD_BYTES);
        Some(PlannedOperation {
            intended_us: self.time_us as u64,
            class: sampler.index,
            kind,
            path,
            page: PageKey { user, page: random.random_range(0..self.page_count) },
            recipient,
            amount,
            uses_tail_call: sampler.class.tail_call.unwrap_or(true),
            payload_bytes: if kind.is_read() { 0 } else { sample_log_uniform(payload_range, random) },
        })
    }
}

impl Iterator for Schedule {
    type Item = PlannedOperation;

    fn next(&mut self) -> Option<PlannedOperation> {
        loop {
            let phase = self.phases.get(self.phase_index)?;
            self.time_us += self.random.sample::<f64, _>(Exp1) / phase.rate_per_us;
            if self.time_us < phase.end_us {
                return self.sample_operation();
            }
            // Poisson arrivals are memoryless, so the next phase may start a new interval at its start.
            self.time_us = phase.end_us;
            self.phase_index += 1;
        }
    }
}

/// Returns the index in an operation's path of the service that calls the one at `index`, or `None` for the client.
pub fn get_caller_index(kind: OperationKind, index: usize) -> Option<usize> {
    index.checked_sub(1).map(|previous| if kind == OperationKind::Post { 0 } else { previous })
}

impl ClassSampler {
    fn new(index: ClassIndex, class: &OperationClass, population: &Population, groups: &[GroupId]) -> Result<Self> {
        let service_type = match class.kind {
            OperationKind::SetProfile | OperationKind::Transfer | OperationKind::ReadProfile => ServiceType::Profile,
            OperationKind::Post | OperationKind::ReadFeed => ServiceType::Feed,
            OperationKind::Chat | OperationKind::ChatDirect | OperationKind::ReadRoom => ServiceType::Room,
        };
        let hot_room = population.get_services(ServiceType::Room).start;
        let is_in_hot_group = |service: ServiceIndex| groups[service as usize] == groups[hot_room as usize];
        let candidates: Vec<_> = (population.get_services(service_type))
            .filter(|service| match class.placement {
                Placement::Any => true,
                Placement::HotGroup => is_in_hot_group(*service) && *service != hot_room,
                Placement::OtherGroups => !is_in_hot_group(*service),
            })
            .collect();
        ensure!(
            !candidates.is_empty(),
            "the placement of a {} class matches no {service_type:?} service; raise the population or the group count",
            class.kind
        );
        let zipf = Zipf::new(candidates.len() as f64, class.zipf).with_context(|| format!("zipf = {}", class.zipf))?;
        Ok(Self { index, class: class.clone(), candidates, zipf })
    }

    fn sample_service(&self, random: &mut ChaCha8Rng) -> ServiceIndex {
        let rank = if random.random_bool(self.class.hot_fraction) { 0 } else { self.zipf.sample(random) as usize - 1 };
        self.candidates[rank.min(self.candidates.len() - 1)]
    }
}

fn sample_home_user(population: &Population, rank: u32, service_count: u32, random: &mut ChaCha8Rng) -> UserIndex {
    rank + service_count * random.random_range(0..population.count_home_users(rank, service_count))
}

/// Rounds a continuous log-uniform sample. A range that starts at 0 is sampled one higher and shifted down.
pub(crate) fn sample_log_uniform(range: Range, random: &mut ChaCha8Rng) -> u32 {
    let shift = if range.min == 0 { 1.0 } else { 0.0 };
    let (min, max) = (f64::from(range.min) + shift, f64::from(range.max) + shift);
    ((min * (max / min).powf(random.random()) - shift).round() as u32).clamp(range.min, range.max)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a schedule over 10 profiles, 10 feeds and 100 rooms, and their groups, which alternate.
    fn build_schedule(phases: &str, stream: u64) -> (Schedule, Vec<GroupId>) {
        let population = "[population]\nusers = 95\nprofiles = 10\nfeeds = 10\nrooms = 100\npayments = 1";
        let workload = Workload::parse_text(&format!("phase = [{phases}]\n{population}")).unwrap();
        let groups: Vec<_> = (0..121).map(|service| GroupId((service + 1) % 2)).collect();
        (Schedule::new(&workload, &groups, stream).unwrap(), groups)
    }

    fn sample_class(class: &str) -> Vec<PlannedOperation> {
        build_schedule(&format!("{{ duration_s = 1, rate = 20000, operation = [{{ weight = 1, {class} }}] }}"), 0)
            .0
            .collect()
    }

    fn compute_share(operations: &[PlannedOperation], predicate: impl Fn(&PlannedOperation) -> bool) -> f64 {
        operations.iter().filter(|operation| predicate(operation)).count() as f64 / operations.len() as f64
    }

    #[test]
    fn arrivals_are_poisson_seeded_and_follow_the_phases() {
        let phases = r#"
            {duration_s = 2, rate = 10000, operation = [{kind = "chat", weight = 3}, {kind = "read_room", weight = 1}]},
            {duration_s = 1, rate = 0},
            {duration_s = 1, rate = 1000, operation = [{kind = "chat", weight = 1}]},
        "#;
        let operations: Vec<_> = build_schedule(phases, 0).0.collect();
        assert_eq!(operations, build_schedule(phases, 0).0.collect::<Vec<_>>());
        assert_ne!(operations, build_schedule(phases, 1).0.collect::<Vec<_>>());
        let counts = [0, 1, 2].map(|class| operations.iter().filter(|operation| operation.class == class).count());
        assert!(counts[0].abs_diff(15_000) < 500 && counts[1].abs_diff(5000) < 300 && counts[2].abs_diff(1000) < 130);
        assert!(operations.iter().all(|operation| (operation.class == 2) == (operation.intended_us >= 2_000_000)));
        assert!(operations.iter().all(|operation| !(2_000_000..3_000_000).contains(&operation.intended_us)));
        // 1/e of exponential intervals exceed their mean.
        let long_count = operations[..19_000].windows(2).filter(|pair| pair[1].intended_us - pair[0].intended_us > 100);
        assert!((long_count.count() as f64 / 19_000.0 - 0.366).abs() < 0.02);
    }

    #[test]
    fn skew_applies_to_the_documented_service() {
        let chats = sample_class(r#"kind = "chat", zipf = 1.0"#);
        assert!((compute_share(&chats, |chat| chat.path[1] == 20) - 0.193).abs() < 0.015);
        assert!(chats.iter().all(|chat| chat.path[0] == chat.page.user % 10));
        let transfers = sample_class(r#"kind = "transfer", hot_fraction = 0.5"#);
        assert!((compute_share(&transfers, |transfer| transfer.path[2] == 0) - 0.55).abs() < 0.02);
        assert!(
            transfers.iter().all(|transfer| transfer.path[2] == transfer.recipient % 10 && transfer.recipient < 95)
        );
        let neighbours = sample_class(r#"kind = "chat_direct", placement = "hot_group""#);
        assert!(neighbours.iter().all(|chat| chat.path[0] % 2 == 0 && chat.path[0] != 20));
    }

    #[test]
    fn fanout_is_capped_and_targets_are_distinct_other_feeds() {
        for post in sample_class(r#"kind = "post", fanout = [100, 200], payload_bytes = [0, 8]"#) {
            let mut feeds = post.path.to_vec();
            feeds.sort_unstable();
            assert_eq!(feeds, (10..20).collect::<Vec<_>>());
            assert!(post.payload_bytes <= 8);
        }
        let chats = sample_class(r#"kind = "chat", payload_bytes = [100, 10000]"#);
        assert!((compute_share(&chats, |chat| chat.payload_bytes < 1000) - 0.5).abs() < 0.02);
    }

    #[test]
    fn hottest_group_counts_calls() {
        let phase = r#"{ duration_s = 1, rate = 1, operation = [{ kind = "chat", weight = 1, hot_fraction = 1 }] }"#;
        let (schedule, groups) = build_schedule(phase, 0);
        assert_eq!(schedule.find_hottest_group(0, &groups), groups[20]);
    }
}
