//! All that a seed fixes before the run starts: the cluster, its limits, its delays and the enabled faults.
//!
//! Limits are drawn from ranges that reach far below their defaults, so that backpressure, checkpoints, log trimming
//! and state sync occur within seconds.

use std::sync::Arc;
use std::time::Duration;

use ssc_crypto::{Genesis, ReplicaKeys, SigningKey, deal_cluster};
use ssc_replica::{JobLane, ReplicaConfig, ReplicaSettings};
use ssc_types::{GroupId, Limits, Operators, Registry, ReplicaId, ServiceName};

use crate::byzantine::{Adversary, Behaviour};
use crate::cpu::Cpu;
use crate::fault::Fault;
use crate::guest::ServiceIndex;
use crate::process::Process;
use crate::random::Random;

/// The group sizes of the clusters, with their weights. Signatures dominate the cost, so large groups are rare.
#[rustfmt::skip]
const CLUSTERS: [(&[usize], usize); 10] = [
    (&[4], 20), (&[4, 1], 25), (&[1, 4, 1], 12), (&[4, 4], 18), (&[1, 1, 1, 1], 5), (&[7], 6), (&[7, 1], 6), (&[4, 7, 1], 5),
    (&[4, 4, 4], 2), (&[13, 1], 1),
];

#[derive(Debug)]
pub struct Scenario {
    pub registry: Arc<Registry>,
    /// Owns the namespace, signs all requests, and is the one operator key.
    pub user_key: SigningKey,
    /// The permanent services, then one transient service per group, which clients delete and deploy again.
    /// Transient services call only each other, so the journals of the permanent ones are complete.
    pub services: Vec<ServiceName>,
    pub permanent_service_count: usize,
    pub transient_service_probability: f64,
    pub operation_count: u64,
    /// The probability that an operation does not share its start time with the previous one.
    pub burst_start_probability: f64,
    pub max_padding_bytes: u64,
    pub fault_phase_duration: Duration,
    pub faults: Vec<Fault>,
    pub mean_fault_interval: Duration,
    pub max_fault_duration_ms: u64,
    /// If set, the only fault of the environment is that this group loses its quorum.
    pub outage_group: Option<GroupId>,
    pub moves: crate::moves::MovePlan,
    /// How often the operator adds groups during the next fault phase.
    pub growth_count: usize,
    /// How often the operator replaces members during the fault phase.
    pub membership_change_count: usize,
    /// The probability that such a change excuses members from the key generation.
    pub excusal_probability: f64,
    /// Whether the operator upgrades all groups, starting in the fault phase.
    pub has_upgrade: bool,
    /// Whether the operator scrubs all groups, starting in the fault phase.
    pub has_scrub: bool,
    /// The probability that such a change resizes the group.
    pub resize_probability: f64,
    /// The probability of a fault at each step of a key generation or a handover.
    pub membership_fault_probability: f64,
    /// The minimum one-way delay.
    pub network_delay: Duration,
    /// The share of messages that take up to 1.5 s longer during the fault phase.
    pub delay_spike_probability: f64,
    /// The maximum delay between an input and the step that handles it.
    pub step_delay: Duration,
    /// The maximum duration of a job, by lane.
    pub job_delays: [Duration; JobLane::ALL.len()],
}

impl Scenario {
    /// Returns a scenario and its processes, which are initialized and not started.
    pub fn generate(random: &mut Random) -> (Self, Vec<Process>) {
        let clusters: Vec<_> =
            CLUSTERS.iter().flat_map(|&(sizes, weight)| std::iter::repeat_n(sizes, weight)).collect();
        let group_sizes = random.draw_item(&clusters);
        let (mut registry, keys) = deal_cluster(group_sizes, |replica| replica.to_string(), random.draw_bytes());
        let user_key = SigningKey::from_seed(random.draw_bytes());
        registry.namespaces.insert("sim".to_owned(), vec![user_key.get_public_key()]);
        registry.operators = Operators::new([user_key.get_public_key()]);
        registry.limits = draw_limits(random);
        let fault_probability = random.draw_item(&[0.15, 0.4, 1.0]);
        let has_outage = group_sizes.len() > 1 && random.draw_bool(0.1);
        let services = choose_services(&registry, 1 + random.draw_scaled(1, 3) as usize);
        let scenario = Self {
            permanent_service_count: services.len() - group_sizes.len(),
            services,
            transient_service_probability: random.draw_item(&[0.0, 0.15, 0.4]),
            registry: Arc::new(registry),
            user_key,
            operation_count: random.draw_scaled(20, 200),
            burst_start_probability: random.draw_item(&[0.1, 0.4, 1.0, 1.0]),
            max_padding_bytes: random.draw_item(&[16, 400, 2000]),
            fault_phase_duration: random.draw_duration_ms(1000, 15_000),
            faults: Fault::ALL.into_iter().filter(|_| random.draw_bool(fault_probability)).collect(),
            mean_fault_interval: random.draw_duration_ms(80, 1500),
            max_fault_duration_ms: random.draw_item(&[300, 2000, 4000]),
            outage_group: has_outage.then(|| GroupId(random.draw_index(group_sizes.len()) as u16)),
            moves: Default::default(),
            growth_count: 0,
            membership_change_count: random.draw_item(&[0, 0, 0, 1, 2, 4]),
            excusal_probability: 0.0,
            has_upgrade: false,
            has_scrub: false,
            resize_probability: 0.0,
            membership_fault_probability: random.draw_item(&[0.0, 0.05, 0.25]),
            network_delay: random.draw_duration_us(100, 30_000),
            delay_spike_probability: random.draw_item(&[0.0, 0.001, 0.02]),
            step_delay: random.draw_duration_us(10, 2000),
            job_delays: JobLane::ALL.map(|lane| match lane {
                JobLane::Log | JobLane::Sync => random.draw_duration_us(100, 20_000),
                JobLane::Flush => random.draw_duration_us(100, 100_000),
                JobLane::Background => random.draw_duration_us(100, 400_000),
                JobLane::Execution => random.draw_duration_us(500, 30_000),
                JobLane::Verification | JobLane::Clients => random.draw_duration_us(50, 3000),
            }),
        };
        let mut processes = scenario.create_processes(random, keys);
        crate::cpu::start_stepping_clock();
        for process in processes.iter_mut().filter(|_| scenario.has_slow_turns()) {
            process.config.settings.cpu_clock = Some(crate::cpu::read_stepping_clock);
        }
        for (index, process) in processes.iter().enumerate().filter(|_| scenario.has_slow_reads()) {
            // The replicas report these durations, and no read waits.
            let duration_ms = [100, 10, 1000, 0][(index + scenario.operation_count as usize) % 4];
            process.disk.set_read_duration(Some(Duration::from_millis(duration_ms)));
        }
        (scenario, processes)
    }

    /// Returns whether the replicas measure up to a second per read. One task then fills a block, or starts a cooldown.
    pub fn has_slow_reads(&self) -> bool {
        self.operation_count.is_multiple_of(3)
    }

    /// Returns whether the replicas measure 20 ms of CPU time per turn.
    pub fn has_slow_turns(&self) -> bool {
        self.operation_count % 4 == 1
    }

    pub fn get_service_group(&self, service: ServiceIndex) -> GroupId {
        self.registry.route_service(&self.services[service])
    }

    pub fn is_transient(&self, service: ServiceIndex) -> bool {
        service >= self.permanent_service_count
    }

    pub fn create_processes(&self, random: &mut Random, keys: Vec<Vec<ReplicaKeys>>) -> Vec<Process> {
        Self::create_last_groups(random, &self.registry.clone().into(), keys)
    }

    /// Returns the processes of the last groups of `genesis`, which have `keys`.
    pub fn create_last_groups(random: &mut Random, genesis: &Genesis, keys: Vec<Vec<ReplicaKeys>>) -> Vec<Process> {
        let settings = draw_settings(random);
        let mut processes = Vec::new();
        for ((group, entry), keys) in genesis.iter_groups().skip(genesis.groups.len() - keys.len()).zip(keys) {
            let byzantine_count =
                if random.draw_bool(0.6) { random.draw_index(entry.get_fault_tolerance() + 1).max(1) } else { 0 };
            let byzantine_members: Vec<_> = (0..byzantine_count.min(entry.get_fault_tolerance()))
                .map(|_| draw_byzantine_member(random, group, keys.len()))
                .collect();
            for (member, keys) in keys.into_iter().enumerate() {
                let adversary = byzantine_members.contains(&member).then(|| {
                    let behaviour =
                        if random.draw_bool(0.2) { Behaviour::Twin } else { random.draw_item(&Behaviour::ALL) };
                    Adversary::new(random, behaviour, keys.identity.clone(), genesis.get_scope(group))
                });
                let id = ReplicaId { group, member: member as u8 };
                let config = ReplicaConfig {
                    registry: genesis.clone(),
                    id,
                    protocol_version: genesis.get_group_version(group),
                    keys: keys.into(),
                    settings: settings.clone(),
                };
                let twin = adversary.as_ref().and_then(Adversary::create_twin);
                processes.extend(twin.map(|twin| Process::initialize(config.clone(), Some(twin))));
                processes.push(Process::initialize(config, adversary));
            }
        }
        let is_contended = random.draw_bool(0.2);
        processes.iter_mut().for_each(|process| process.cpu = Cpu::generate(random, is_contended));
        processes
    }
}

/// Returns a member that is often one of the first leaders, or one of the first pullers of a stream.
fn draw_byzantine_member(random: &mut Random, group: GroupId, member_count: usize) -> usize {
    let offset_count = random.draw_item(&[2, member_count]);
    (group.to_index() + random.draw_index(offset_count)) % member_count
}

/// Returns `count_per_group` service names for each group, which alternate between the groups.
pub fn choose_services(registry: &Registry, count_per_group: usize) -> Vec<ServiceName> {
    let mut names = (0..).map(|index| format!("sim/{index}").parse().expect("the name is valid"));
    let groups = (0..count_per_group).flat_map(|_| registry.iter_groups());
    groups.filter_map(|(group, _)| names.find(|name| registry.route_service(name) == group)).collect()
}

/// Replaces each field, with a probability of one half, by a value from its range.
macro_rules! randomize_fields {
    ($random:ident, $($field:expr => $minimum:expr, $maximum:expr;)*) => {$(
        if $random.draw_bool(0.5) {
            $field = $random.draw_scaled($minimum, $maximum) as _;
        }
    )*};
}

fn draw_limits(random: &mut Random) -> Limits {
    let mut limits = Limits { flush_bytes: random.draw_scaled(1024, 16 << 10), ..Limits::default() };
    randomize_fields! { random,
        limits.max_request_lifetime_ms => 40_000, 300_000;
        limits.outcome_retention_ms => 1000, 60_000;
        limits.max_block_bytes => 500, 100_000;
        limits.flush_log_bytes => 4000, 200_000;
        limits.max_block_fuel => 10_000, 1_000_000;
        limits.max_block_reply_bytes => 200, 100_000;
        limits.max_queued_request_bytes => 4000, 200_000;
        limits.max_service_timer_count => 1, 16;
        limits.max_http_update_rate => 1, 4;
        limits.max_retained_event_count => 2, 64;
        limits.max_credit_waiter_count => 2, 16;
        limits.callee_credit_count => 2, 64;
        limits.callee_credit_bytes => 2000, 200_000;
        limits.group_credit_count => 4, 256;
        limits.group_credit_bytes => 4000, 400_000;
        limits.acknowledgement_timeout_ms => 500, 10_000;
        limits.max_unacknowledged_response_bytes => 10, 2000;
        limits.stream_ack_delay_ms => 1, 500;
        limits.stream_ack_bytes => 10, 10_000;
    }
    limits.validate().expect("the ranges are valid");
    limits
}

fn draw_settings(random: &mut Random) -> ReplicaSettings {
    let mut settings =
        ReplicaSettings { log_retention_bytes: random.draw_item(&[0, 0, 4000, 1 << 20]), ..Default::default() };
    settings.log.min_segment_bytes = random.draw_scaled(4096, 32 << 10);
    settings.log.max_segment_bytes = settings.log.min_segment_bytes << random.draw_index(3);
    settings.tree.cache_bytes = random.draw_scaled(1024, 1 << 20);
    settings.tree.metadata_bytes = settings.tree.cache_bytes / 2;
    settings.tree.lease_timeout = random.draw_duration_ms(1000, 30_000);
    settings.consensus.min_view_timeout = random.draw_duration_ms(200, 1000);
    settings.consensus.resend_interval = random.draw_duration_ms(200, 500);
    settings.consensus.heartbeat_interval = random.draw_duration_ms(3000, 10_000);
    settings.consensus.broadcasts_votes = settings.consensus.heartbeat_interval.as_millis().is_multiple_of(4);
    (settings.min_attested_signature_count, settings.min_large_batch_signature_count) =
        [(1, 1), (1, 64), (1, 2), (12, 64)][settings.consensus.resend_interval.as_millis() as usize % 4];
    settings.consensus.rejoin_interval = random.draw_duration_ms(500, 5000);
    randomize_fields! { random,
        settings.batch_cost_us => 30, 1000;
        settings.queue_cost_us => 100, 4000;
        settings.max_waiter_count => 16, 256;
        settings.exchange.max_slice_bytes => 20, 4000;
        settings.exchange.window_bytes => 500, 20_000;
        settings.tree.max_open_files => 1, 16;
        settings.tree.lease_bytes => 20_000, 1 << 20;
        settings.sync.max_requests_per_peer => 1, 8;
        settings.sync.max_active_files => 1, 16;
        settings.sync.max_buffered_bytes => 1000, 100_000;
    }
    settings.consensus.max_unapplied_block_count =
        [2, 16, 4096][settings.consensus.rejoin_interval.as_millis() as usize % 3];
    settings.exchange.max_full_mesh_group_count = [0, 128][settings.exchange.window_bytes % 2];
    settings.sync.max_duplicate_bytes = settings.sync.max_buffered_bytes as u64 / 4;
    settings
}
