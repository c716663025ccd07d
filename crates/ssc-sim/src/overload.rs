//! Sustained overload under small limits. Beside all checks of an ordinary run, each case checks that the overload
//! hurts no other service, fills no queue beyond its bound and changes no view.

use std::sync::Arc;
use std::time::Duration;

use ssc_crypto::deal_cluster;
use ssc_replica::{JobLane, MemberKeys, ReplicaConfig, ReplicaSettings};
use ssc_types::{GroupId, Limits, ReplicaId};

use crate::checker::{History, Property, ReplicaChecker, Violation, check_history, require};
use crate::guest::{EntryKind, Invocation, InvocationId, ServiceIndex};
use crate::process::Process;
use crate::scenario::{Scenario, choose_services};
use crate::simulation::Simulation;
use crate::workload::Operation;

/// Group 0 is the hot group. Service `i` and service `GROUP_COUNT + i` are in group `i`.
const GROUP_SIZES: [usize; 6] = [4, 1, 1, 1, 1, 1];
const GROUP_COUNT: usize = GROUP_SIZES.len();
const HOT_SERVICE: ServiceIndex = 0;
const NEIGHBOUR: ServiceIndex = GROUP_COUNT;
/// The groups that lose their quorum, and the first service of each.
const DEAD_GROUPS: [usize; 2] = [4, 5];
const TICK_INTERVAL: Duration = Duration::from_millis(100);
const TICK_COUNT: u32 = 40;
/// The tick at which a fault starts.
const FAULT_TICK: u32 = 10;
const MAX_NEIGHBOUR_LATENCY: Duration = Duration::from_millis(500);
/// How long after a fault, or after the overload by clients, the neighbour may be slower.
const MAX_RECOVERY_DURATION: Duration = Duration::from_secs(2);

/// A kind of overload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OverloadCase {
    /// All other groups call one service faster than it runs.
    HotService,
    /// The same, and the leader of its group crashes.
    LeaderCrash,
    /// A third of the groups has no quorum, and a service that healthy groups call waits for them.
    LostQuorum,
    /// Clients submit more than the group admits, and then stop.
    ClientFlood,
    /// Every call to one service exceeds the fuel limit.
    FuelBurner,
    /// The calls to one service fill every batch and block.
    LargeCalls,
    /// Calls go back and forth between groups while every window is full.
    CallCycles,
}

impl OverloadCase {
    /// Replaces the cluster of `simulation`. Only the order and the delays of its events still depend on the seed.
    pub(crate) fn configure_simulation(self, simulation: &mut Simulation) {
        let limits = Limits {
            max_block_fuel: if matches!(self, Self::LargeCalls | Self::LostQuorum) { 10_000_000 } else { 60_000 },
            max_transaction_fuel: if self == Self::FuelBurner { 150_000 } else { 1_000_000 },
            max_block_bytes: 1 << 20,
            callee_credit_count: 96,
            group_credit_count: 384,
            max_credit_waiter_count: 16,
            ..Limits::default()
        };
        let mut settings = ReplicaSettings::default();
        if self == Self::ClientFlood {
            (settings.batch_cost_us, settings.queue_cost_us) = (50, 200);
        }
        simulation.replace_cluster(&GROUP_SIZES, 2, limits, &settings);
    }
}

impl Simulation {
    /// Replaces the cluster by honest groups with `service_count` services each, and removes all faults.
    pub(crate) fn replace_cluster(
        &mut self,
        group_sizes: &[usize],
        service_count: usize,
        limits: Limits,
        settings: &ReplicaSettings,
    ) {
        let (mut registry, keys) = deal_cluster(group_sizes, |replica| replica.to_string(), self.random.draw_bytes());
        let scenario = &mut self.scenario;
        registry.namespaces = scenario.registry.namespaces.clone();
        registry.limits = limits;
        let services = choose_services(&registry, service_count);
        *scenario = Scenario {
            registry: Arc::new(registry),
            user_key: scenario.user_key.clone(),
            permanent_service_count: services.len(),
            services,
            faults: Vec::new(),
            outage_group: None,
            membership_change_count: 0,
            network_delay: Duration::from_millis(5),
            delay_spike_probability: 0.0,
            step_delay: Duration::from_micros(200),
            job_delays: JobLane::ALL.map(|_| Duration::from_millis(2)),
            moves: Default::default(),
            ..*scenario
        };
        let registry = &scenario.registry;
        let create_process = |((id, _), keys): ((ReplicaId, _), _)| {
            Process::initialize(
                ReplicaConfig {
                    registry: registry.clone().into(),
                    id,
                    protocol_version: ssc_types::PROTOCOL_VERSION,
                    keys: MemberKeys::from(keys),
                    settings: settings.clone(),
                },
                None,
            )
        };
        self.processes = registry.iter_replicas().zip(keys.into_iter().flatten()).map(create_process).collect();
        self.operator.history = registry.clone().into();
        self.clients.avoids_stopped_replicas = true;
        self.replica_checker = ReplicaChecker::new(group_sizes.len());
    }

    pub(crate) fn run_overload(&mut self, case: OverloadCase) -> Result<(), Violation> {
        self.repair_all()?;
        self.deploy_services()?;
        let (start_time, start_view) = (self.queue.get_time(), self.get_status(0).map(|status| status.view));
        let mut protected_ids = Vec::new();
        for tick in 0..2 * TICK_COUNT {
            if tick == FAULT_TICK {
                self.start_overload_fault(case);
            }
            if tick < TICK_COUNT || case == OverloadCase::LostQuorum {
                protected_ids.extend(self.schedule_load(case, tick));
            }
            let invocation = self.workload.create_invocation(NEIGHBOUR);
            self.schedule_operation(Duration::ZERO, Operation::Update { invocation, must_run: true });
            self.run_for(TICK_INTERVAL)?;
            self.check_queue_bounds()?;
        }
        let statuses = Vec::from_iter((0..GROUP_SIZES[0]).filter_map(|index| self.get_status(index)));
        let has_view_change = statuses.iter().any(|status| Some(status.view) != start_view);
        require!(has_view_change == (case == OverloadCase::LeaderCrash), Property::Backpressure, "views: {statuses:?}");
        if (0..GROUP_SIZES[0])
            .filter_map(|index| self.get_details(index))
            .any(|details| details.counters.declined_request_count > 0)
        {
            self.count_occurrence("request_declined");
        }
        self.repair_all()?;
        self.wait_for_operations("the operations of the overload")?;
        self.wait_for_convergence()?;

        let history = self.collect_history()?;
        check_history(&history)?;
        let protection_start_time = match case {
            OverloadCase::LeaderCrash => start_time + FAULT_TICK * TICK_INTERVAL + MAX_RECOVERY_DURATION,
            OverloadCase::ClientFlood => start_time + TICK_COUNT * TICK_INTERVAL + MAX_RECOVERY_DURATION,
            _ => start_time,
        };
        check_neighbour(&history, protection_start_time, &protected_ids)?;
        if matches!(case, OverloadCase::HotService | OverloadCase::LeaderCrash) {
            check_shares(&history)
        } else {
            Ok(())
        }
    }

    fn start_overload_fault(&mut self, case: OverloadCase) {
        let leader = self.get_status(0).map_or(0, |status| usize::from(status.leader));
        let processes = match case {
            OverloadCase::LeaderCrash => vec![leader],
            OverloadCase::LostQuorum => {
                DEAD_GROUPS.map(|group| self.list_group_processes(GroupId(group as u16))).concat()
            }
            _ => Vec::new(),
        };
        processes.into_iter().for_each(|index| self.stop_process(index));
    }

    /// Schedules the updates of one tick, and returns the calls among them that must be accepted.
    fn schedule_load(&mut self, case: OverloadCase, tick: u32) -> Vec<InvocationId> {
        let mut protected_ids = Vec::new();
        for source in 1..GROUP_COUNT {
            let updates = match case {
                OverloadCase::HotService | OverloadCase::LeaderCrash => {
                    vec![self.create_tree(&[(source, 1), (HOT_SERVICE, 20)], 0)]
                }
                OverloadCase::LostQuorum if DEAD_GROUPS.contains(&source) => Vec::new(),
                OverloadCase::LostQuorum => {
                    let healthy = self.create_tree(&[(source, 1), (HOT_SERVICE, 1), (source, 1)], 0);
                    protected_ids.extend([healthy.calls[0].id, healthy.calls[0].calls[0].id]);
                    // At this rate, the calls that wait until the acknowledgement timeout fit in the windows.
                    let path = [(source, 1), (HOT_SERVICE, 1), (DEAD_GROUPS[source % 2], 1)];
                    let waiting = tick.is_multiple_of(6).then(|| self.create_tree(&path, 0));
                    [healthy].into_iter().chain(waiting).collect()
                }
                OverloadCase::ClientFlood if tick < TICK_COUNT - 2 => Vec::new(),
                OverloadCase::ClientFlood => Vec::from_iter((0..20).map(|_| self.create_tree(&[(HOT_SERVICE, 1)], 0))),
                OverloadCase::FuelBurner => {
                    let mut update = self.create_tree(&[(source, 1), (HOT_SERVICE, 1), (NEIGHBOUR, 60)], 0);
                    update.calls[0].should_trap = true;
                    vec![update]
                }
                OverloadCase::LargeCalls => {
                    Vec::from_iter((0..2).map(|_| self.create_tree(&[(source, 1), (HOT_SERVICE, 1)], 90_000)))
                }
                OverloadCase::CallCycles => {
                    let mut update =
                        self.create_tree(&[(source, 1), (HOT_SERVICE, 3), (source, 2), (HOT_SERVICE, 2)], 0);
                    update.calls.iter_mut().for_each(|call| call.wait_ms = 300);
                    vec![update]
                }
            };
            for invocation in updates {
                let delay = self.random.draw_up_to(TICK_INTERVAL);
                self.schedule_operation(delay, Operation::Update { invocation, must_run: true });
            }
        }
        protected_ids
    }

    /// Returns a tree with one level per service of `path`, which its caller calls the given number of times.
    pub(crate) fn create_tree(&mut self, path: &[(ServiceIndex, usize)], leaf_padding_bytes: usize) -> Invocation {
        let mut invocation = self.workload.create_invocation(path[0].0);
        match path.get(1) {
            Some(&(_, count)) => {
                invocation.calls.extend((0..count).map(|_| self.create_tree(&path[1..], leaf_padding_bytes)))
            }
            None => invocation.padding_bytes = leaf_padding_bytes,
        }
        invocation
    }

    fn check_queue_bounds(&self) -> Result<(), Violation> {
        let limits = &self.scenario.registry.limits;
        for details in (0..self.processes.len()).filter_map(|index| self.get_details(index)) {
            for queue in &details.queues {
                let max_count = match queue.name.as_str() {
                    // Each case overloads one callee per group.
                    "inducted_calls" | "open_calls" => limits.callee_credit_count,
                    "credit_waiters" => limits.max_credit_waiter_count,
                    _ => continue,
                };
                let replica = details.status.replica;
                require!(queue.count <= Some(max_count), Property::Backpressure, "replica {replica} has {queue:?}");
            }
        }
        Ok(())
    }
}

/// Checks the latency of the neighbour's updates from `start_time` on, and that none of `protected_ids` was refused.
fn check_neighbour(history: &History, start_time: Duration, protected_ids: &[InvocationId]) -> Result<(), Violation> {
    for record in history.records.iter().filter(|record| record.start_time >= start_time) {
        if let (Operation::Update { invocation, .. }, Some((_, time))) = (&record.operation, &record.completion)
            && invocation.service == NEIGHBOUR
        {
            let (id, latency) = (invocation.id, *time - record.start_time);
            require!(latency <= MAX_NEIGHBOUR_LATENCY, Property::Isolation, "update {id} took {latency:?}");
        }
    }
    let mut entries = history.journals.iter().flatten();
    let refusal = entries.find(|entry| entry.kind == EntryKind::Refused && protected_ids.contains(&entry.id));
    require!(refusal.is_none(), Property::Isolation, "a call between healthy groups was refused: {refusal:?}");
    Ok(())
}

/// Checks that each source got at least half of the mean number of replies.
fn check_shares(history: &History) -> Result<(), Violation> {
    let journals = history.journals[1..GROUP_COUNT].iter();
    let counts =
        Vec::from_iter(journals.map(|journal| journal.iter().filter(|entry| entry.kind == EntryKind::Replied).count()));
    let is_fair = counts.iter().all(|count| 2 * count * counts.len() >= counts.iter().sum());
    require!(is_fair, Property::Backpressure, "the sources got {counts:?} replies");
    Ok(())
}
