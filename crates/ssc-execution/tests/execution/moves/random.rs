//! Random moves of callers and callees under load, while groups and single streams stall.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ssc_sdk::CallError;
use ssc_types::*;

use super::*;

const GROUP_COUNT: u16 = 4;
const ROUND_COUNT: usize = 500;

/// An update, and the lines that it adds to the service `target` if it runs.
struct Update {
    group: GroupId,
    request: Request,
    target: String,
    lines: Vec<String>,
}

struct Workload {
    cluster: Cluster,
    random: ChaCha8Rng,
    services: Vec<String>,
    updates: Vec<Update>,
    /// By source and destination.
    stalled_streams: BTreeSet<(GroupId, GroupId)>,
    hosts: Vec<GroupId>,
    move_count: usize,
}

impl Workload {
    fn choose_service(&mut self) -> String {
        self.services.choose(&mut self.random).unwrap().clone()
    }

    fn choose_group(&mut self) -> GroupId {
        GroupId(self.random.random_range(0..GROUP_COUNT))
    }

    /// Updates go only to a running host, so those of one service run in the order of their numbers.
    fn submit_update(&mut self) {
        let (service, peer, number) = (self.choose_service(), self.choose_service(), self.updates.len());
        let Some(group) =
            self.cluster.find_host(&service).filter(|group| !self.cluster.groups[group.to_index()].is_down)
        else {
            return;
        };
        let delay_ms = self.random.random_range(0..2000);
        let (call, target, lines) = match self.random.random_range(0..12) {
            0 => (build_call(&service, "append_after_sleep", ("slept", delay_ms)), service, vec!["slept".into()]),
            1 => (build_call(&service, "set_timers", (delay_ms, false)), service, vec!["timer".into()]),
            2 => {
                let lines = (0..3).map(|index| index.to_string()).collect();
                (build_call(&service, "send_with_credit", (&peer, 3)), peer, lines)
            }
            3 => (build_call(&service, "send_reserved", (&peer, 64, 1)), peer, vec!["x".into()]),
            4 => (build_call(&service, "count_hops", ([&peer, &service, &self.choose_service()],)), peer, Vec::new()),
            _ => {
                let text = format!("{service} {number}");
                (build_call(&service, "forward", (&peer, "append_and_fail", (&text, true, false))), peer, vec![text; 2])
            }
        };
        let mut request = self.cluster.build_request(Some(USER), Action::Update(call));
        request.expiry = self.cluster.time.add_ms(100_000);
        self.cluster.submit_request(group, &request);
        self.updates.push(Update { group, request, target, lines });
    }

    fn submit_move(&mut self) {
        let (service, destination) = (self.choose_service(), self.choose_group());
        let slot = service.parse::<ServiceName>().unwrap().compute_slot();
        let scope = match self.random.random_range(0..40_000) {
            0..20_000 => build_scope(&service),
            width => MoveScope::Slots { first: slot.saturating_sub(width / 2), last: slot.saturating_add(width / 3) },
        };
        let max_bytes_per_second = 1 << self.random.random_range(19..30);
        let order = MoveOrder { max_bytes_per_second, ..build_order(scope.clone(), destination.0) };
        self.cluster.submit_action(destination, Some(get_operator()), Action::PermitMove(scope));
        self.cluster.submit_action(self.cluster.route_name(&service), Some(get_operator()), Action::StartMove(order));
    }

    fn submit_command(&mut self, service: &str, command: Command) {
        let action = Action::Manage { service: service.parse().unwrap(), command };
        self.cluster.submit_action(self.cluster.route_name(service), Some(OWNER), action);
    }

    fn run_round(&mut self) {
        (0..self.random.random_range(0..8)).for_each(|_| self.submit_update());
        let (service, stream) = (self.choose_service(), (self.choose_group(), self.choose_group()));
        match self.random.random_range(0..40) {
            0..12 => self.submit_move(),
            12 => self.submit_command(&service, Command::Pause),
            13..22 => self.submit_command(&service, Command::Resume),
            22..30 => self.cluster.groups[stream.0.to_index()].is_down = self.random.random_bool(0.1),
            _ => {
                if let Some(Update { group, request, .. }) = self.updates.choose(&mut self.random) {
                    self.cluster.submit_request(*group, request);
                }
            }
        }
        if !self.stalled_streams.remove(&stream) && self.random.random_bool(0.2) {
            self.stalled_streams.insert(stream);
        }
        self.cluster.start_round();
        for index in 0..self.cluster.groups.len() {
            if !self.cluster.groups[index].is_down {
                let mut payload = std::mem::take(&mut self.cluster.groups[index].payload);
                payload
                    .slices
                    .retain(|slice| !self.stalled_streams.contains(&(slice.get_source(), GroupId(index as u16))));
                self.cluster.run_block(index, Some(payload));
            }
        }
        for (service, host) in self.services.iter().zip(&mut self.hosts) {
            let next_host = self.cluster.find_host(service).unwrap_or(*host);
            self.move_count += usize::from(std::mem::replace(host, next_host) != next_host);
        }
    }

    fn check_lines(&mut self) {
        let mut expected_lines = BTreeMap::<_, Vec<_>>::new();
        for Update { group, request, target, lines } in &self.updates {
            let outcomes = &self.cluster.outcomes[&request.compute_id(self.cluster.registry.cluster, *group)];
            assert!(outcomes.iter().all(|outcome| *outcome == outcomes[0]), "{outcomes:?}");
            match (&outcomes[0], request.action.get_call().unwrap().method.as_str()) {
                (RequestOutcome::Moved(_), _) => continue,
                (outcome @ RequestOutcome::Completed(CallOutcome::Rejected(_)), _) => {
                    assert_eq!(expect_rejection(outcome), RejectionReason::ServicePaused);
                    continue;
                }
                (outcome, "forward") => assert_eq!(
                    decode_reply::<Result<Result<(), String>, CallError>>(outcome),
                    Ok(Err(lines[0].clone()))
                ),
                (outcome, "count_hops") => assert_eq!(decode_reply::<Result<u32, CallError>>(outcome), Ok(3)),
                (outcome, _) => _ = decode_reply::<serde::de::IgnoredAny>(outcome),
            }
            expected_lines.entry(target.clone()).or_default().extend(lines.iter().cloned());
        }
        for service in &self.services {
            let mut lines = self.cluster.list_lines(service);
            let (mut last_numbers, mut started_calls) = (BTreeMap::new(), BTreeSet::new());
            for (caller, number) in
                lines.iter().filter(|line| line.starts_with("dev/")).filter_map(|line| line.split_once(' '))
            {
                let number: usize = number.parse().unwrap();
                if started_calls.insert(number) {
                    let previous = last_numbers.insert(caller, number);
                    assert!(
                        previous < Some(number),
                        "{service} ran call {previous:?} of {caller} before call {number}"
                    );
                }
            }
            let mut expected_lines = expected_lines.remove(service).unwrap_or_default();
            lines.retain(|line| !line.starts_with("Service("));
            [&mut lines, &mut expected_lines].into_iter().for_each(|lines| lines.sort_unstable());
            assert!(lines == expected_lines, "{service} has {} lines; expected {}", lines.len(), expected_lines.len());
        }
    }
}

/// Returns the number of times that a service has changed its host under load.
fn run_seed(seed: u64) -> usize {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    // No outage is long enough for a refusal, so every call must be accepted.
    let limits = Limits {
        acknowledgement_timeout_ms: 100_000,
        max_block_fuel: *[100_000, 200_000, 100_000_000].choose(&mut random).unwrap(),
        ..build_limits()
    };
    let (mut cluster, services) = Cluster::with_services(limits, [0, 0, 1, 2, 3]);
    cluster.max_slice_bytes = *[2000, usize::MAX].choose(&mut random).unwrap();
    let hosts = services.iter().map(|service| cluster.route_name(service)).collect();
    let (updates, stalled_streams, move_count) = Default::default();
    let mut workload =
        Workload { cluster, random, services: services.into(), updates, stalled_streams, hosts, move_count };
    (0..ROUND_COUNT).for_each(|_| workload.run_round());

    workload.cluster.groups.iter_mut().for_each(|group| group.is_down = false);
    workload.cluster.run_rounds(1);
    for round in 0.. {
        assert!(round < 5000, "a move is stuck");
        if (0..GROUP_COUNT).all(|group| workload.cluster.count_keys(group.into(), 0x48..0x49) == 0)
            && workload.services.iter().all(|service| workload.cluster.find_host(service).is_some())
        {
            break;
        }
        workload.cluster.run_rounds(1);
    }
    workload.services.clone().iter().for_each(|service| workload.submit_command(service, Command::Resume));
    workload.cluster.drain_work();
    // A request that was answered with a route stays without an effect, even where its service has returned.
    workload.updates.iter().for_each(|update| _ = workload.cluster.submit_request(update.group, &update.request));
    workload.cluster.drain_work();
    workload.check_lines();
    workload.cluster.finish_move_test(&workload.services);
    workload.move_count
}

#[test]
fn random_moves_keep_calls_in_order_and_run_everything_once() {
    let seeds = read_seeds(3);
    let move_count: usize = seeds.clone().inspect(|seed| println!("seed {seed}")).map(run_seed).sum();
    println!("{move_count} moves");
    assert!(move_count >= 5 * seeds.count(), "only {move_count} moves have completed under load");
}
