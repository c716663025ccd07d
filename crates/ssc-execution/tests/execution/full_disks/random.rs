//! Random workloads on small disks: large calls and replies in cycles, pauses, exports, moves and outages.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::identity::submit_keyed;
use crate::moves::{build_order, build_scope};

const GROUP_COUNT: usize = 3;
const STEP_COUNT: usize = 120;
/// A probe follows the earlier messages of two streams, whose slices may have only 256 KiB.
const MAX_PROBE_ROUND_COUNT: usize = 200;

/// A `send_calls` that was submitted.
struct FanOut {
    id: RequestId,
    callee_index: usize,
    is_one_way: bool,
    has_callee_await: bool,
}

struct Workload {
    cluster: Cluster,
    services: [String; 6],
    random: ChaCha8Rng,
    fan_outs: Vec<FanOut>,
    deletion_ids: Vec<RequestId>,
}

impl Cluster {
    /// Runs until all streams are acknowledged and, if `includes_queues`, no service has a backlog.
    pub(super) fn wait_until_drained(&mut self, includes_queues: bool) {
        let is_drained = (0..5000).any(|_| {
            self.run_checked_rounds(1);
            self.groups.iter().all(|group| {
                group.replica.executor.get_stream_snapshot().count_unacknowledged_messages() == 0
                    && !(includes_queues && group.statistics.backlogged_service_count > 0)
            })
        });
        assert!(is_drained, "a stream or a queue has stopped");
    }

    /// Sends one call between each pair of `probes`, and returns the number of replies. If `has_backlog`, a call may be
    /// refused while its own stream has unacknowledged messages, because a fan-out can take the share of that stream.
    fn run_probes(&mut self, probes: &[String], has_backlog: bool) -> u32 {
        let mut reply_count = 0;
        for (caller, callee) in probes.iter().flat_map(|caller| probes.iter().map(move |callee| (caller, callee))) {
            let (source, destination) = (self.route_name(caller).to_index(), self.route_name(callee));
            let is_stream_busy = |cluster: &Self| {
                let streams = cluster.groups[source].replica.executor.get_stream_snapshot();
                streams.get_acknowledged_index(destination) < streams.get_head(destination).end_index
            };
            let id = self.submit_guest_update(caller, "send_calls", Parameters { callee, ..Default::default() });
            let mut was_stream_busy = false;
            let round_count = (1..=MAX_PROBE_ROUND_COUNT).find(|_| {
                was_stream_busy = is_stream_busy(self);
                self.run_checked_rounds(1);
                self.outcomes.contains_key(&id)
            });
            assert!(round_count.is_some(), "the call from {caller} to {callee} waits");
            let outcome = self.wait_for_checked_outcome(id);
            if !is_replied(&outcome) {
                assert_eq!(expect_failure(&outcome), (FailureReason::StorageFull, false));
                continue;
            }
            let CallCounts { accepted, replied, .. } = CallCounts::from_outcome(&outcome);
            let may_refuse = has_backlog && (was_stream_busy || is_stream_busy(self));
            assert_eq!(replied, if may_refuse { accepted } else { 1 }, "{caller} calls {callee}");
            reply_count += replied;
        }
        reply_count
    }
}

impl Workload {
    fn submit_fan_out(&mut self, caller: &str) {
        let random = &mut self.random;
        let (call_count, max_bytes) =
            *[(100, VALUE_BYTES), (20, VALUE_BYTES), (1000, 900), (500, 20_000)].choose(random).unwrap();
        let (callee_index, is_one_way) = (random.random_range(0..self.services.len()), random.random_bool(0.3));
        let has_callee_await = !is_one_way && random.random_bool(0.4);
        let parameters = Parameters {
            call_count: random.random_range(1..=call_count),
            value_bytes: *[0, max_bytes, max_bytes].choose(random).unwrap(),
            callee_delay_ms: if has_callee_await { random.random_range(1..2000) } else { 0 },
            caller_delay_ms: random.random_range(0..3000),
            padding_bytes: *[0, max_bytes].choose(random).unwrap(),
            is_one_way,
            callee: &self.services[callee_index],
            ..Default::default()
        };
        let id = self.cluster.submit_guest_update(caller, "send_calls", parameters);
        self.fan_outs.push(FanOut { id, callee_index, is_one_way, has_callee_await });
    }

    fn run_step(&mut self) {
        let service = self.services.choose(&mut self.random).unwrap().clone();
        let Self { cluster, random, .. } = self;
        let large_value = Parameters { value_bytes: VALUE_BYTES, ..Default::default() };
        match random.random_range(0..20) {
            0..3 => (0..random.random_range(1..40)).for_each(|key| {
                cluster.submit_guest_update(&service, "write_value", Parameters { key, ..large_value });
            }),
            3 if !cluster.groups[cluster.route_name(&service).to_index()].is_down => {
                self.deletion_ids.extend((0..random.random_range(1..40)).map(|key| {
                    cluster.submit_guest_update(&service, "delete_value", Parameters { key, ..large_value })
                }))
            }
            4 => (0..random.random_range(1..30)).for_each(|_| {
                let call = Parameters { callee_delay_ms: 500, ..large_value }.build_call(&service, "serve_call");
                submit_keyed(cluster, USER, &random.random_range(0..8).to_string(), &call);
                cluster.submit_action(cluster.route_name(&service), Some(USER), Action::Update(call));
            }),
            5 => _ = cluster.submit_command(OWNER, &service, Command::Pause),
            6..8 => _ = cluster.submit_command(OWNER, &service, Command::Resume),
            8 => _ = cluster.submit_command(OWNER, &service, Command::StartExport { allows_incomplete: true }),
            9..11 => {
                let order = build_order(build_scope(&service), random.random_range(0..GROUP_COUNT as u16));
                cluster.submit_action(order.destination, Some(OWNER), Action::PermitMove(order.scope.clone()));
                cluster.submit_action(cluster.route_name(&service), Some(OWNER), Action::StartMove(order));
            }
            11..13 => {
                let stopped_index = random.random_range(0..2 * GROUP_COUNT);
                cluster.groups.iter_mut().enumerate().for_each(|(index, group)| group.is_down = index == stopped_index);
            }
            _ => self.submit_fan_out(&service),
        }
        let round_count = *[1, 2, 10, 20, 200].choose(&mut self.random).unwrap();
        self.cluster.run_checked_rounds(round_count);
    }

    /// Ends the outages, and checks that the pauses then stop no stream and no call between the `probes`, before, while and
    /// after the backlogs drain. Returns the number of the calls after that.
    fn check_isolation(&mut self, probes: &[String]) -> u32 {
        let cluster = &mut self.cluster;
        cluster.groups.iter_mut().for_each(|group| group.is_down = false);
        cluster.run_probes(probes, true);
        cluster.wait_until_drained(false);
        cluster.run_probes(probes, true);
        cluster.wait_until_drained(true);
        cluster.run_probes(probes, false)
    }

    /// Ends the outages and the pauses.
    fn end_faults(&mut self) {
        self.cluster.groups.iter_mut().for_each(|group| group.is_down = false);
        for _ in 0..10 {
            for service in &self.services {
                self.cluster.submit_command(OWNER, service, Command::Resume);
            }
            self.cluster.run_checked_rounds(200);
        }
    }

    /// Checks that each deletion has run, and that each accepted call has one response, which tells whether it has run.
    fn check_outcomes(&mut self, mut expected_counts: [u32; 6]) {
        for id in &self.deletion_ids {
            match self.cluster.wait_for_checked_outcome(*id) {
                RequestOutcome::Moved(_) | RequestOutcome::Completed(CallOutcome::Replied(_)) => {}
                outcome => assert_eq!(expect_rejection(&outcome), RejectionReason::ServicePaused),
            }
        }
        for &FanOut { id, callee_index, is_one_way, has_callee_await } in &self.fan_outs {
            let outcome = self.cluster.wait_for_checked_outcome(id);
            if let RequestOutcome::Completed(CallOutcome::Failed(_)) = outcome {
                assert_eq!(expect_failure(&outcome), (FailureReason::StorageFull, false));
            }
            if !is_replied(&outcome) {
                continue;
            }
            let counts = CallCounts::from_outcome(&outcome);
            let committed_count =
                if is_one_way { counts.accepted } else { counts.replied + counts.failed_after_commit };
            // Only a call that would suspend needs space to commit.
            let failed_count = if has_callee_await { counts.failed_before_commit } else { 0 };
            assert_eq!(committed_count + failed_count, counts.accepted, "{counts:?}");
            expected_counts[callee_index] += committed_count;
        }
        self.cluster.drain_work();
        assert_eq!(self.services.each_ref().map(|service| self.cluster.count_runs(service)), expected_counts);
    }
}

#[test]
fn random_workloads_fit_small_disks_and_lose_no_call() {
    // In seed 18, a group whose files exceed its disks is the source of a move.
    for seed in read_seeds(6).chain([18]) {
        println!("seed {seed}");
        let (mut cluster, services) = start_cluster([0, 0, 1, 1, 2, 2], &[0, 1, 2][..1 + seed as usize % GROUP_COUNT]);
        let previous_counts = services.each_ref().map(|service| cluster.count_runs(service));
        let (random, fan_outs, deletion_ids) = (ChaCha8Rng::seed_from_u64(seed), Vec::new(), Vec::new());
        let mut workload = Workload { cluster, services, random, fan_outs, deletion_ids };
        (0..STEP_COUNT).for_each(|_| workload.run_step());
        workload.end_faults();
        workload.check_outcomes(previous_counts);
        workload.cluster.verify_replay(seed);
    }
}

#[test]
fn calls_that_wait_for_random_pauses_delay_no_other_call() {
    // In seed 7, a move is confirmed while its keys wait for space.
    for seed in read_seeds(3).chain([7, 17]) {
        println!("seed {seed}");
        let (mut cluster, [services @ .., first, second, third]) =
            start_cluster([0, 0, 1, 1, 2, 2, 0, 1, 2], &[0, 1, 2][..1 + seed as usize % GROUP_COUNT]);
        cluster.max_slice_bytes = [256 << 10, usize::MAX][seed as usize % 2];
        let previous_counts = services.each_ref().map(|service| cluster.count_runs(service));
        let (random, fan_outs, deletion_ids) = (ChaCha8Rng::seed_from_u64(seed), Vec::new(), Vec::new());
        let (mut workload, probes) =
            (Workload { cluster, services, random, fan_outs, deletion_ids }, [first, second, third]);
        let mut probe_count = 0;
        for _ in 0..4 {
            for service in workload.services.clone() {
                let command = if workload.random.random_bool(0.6) { Command::Pause } else { Command::Resume };
                workload.cluster.submit_command(OWNER, &service, command);
            }
            (0..STEP_COUNT / 4).for_each(|_| workload.run_step());
            probe_count += workload.check_isolation(&probes);
        }
        assert!(probe_count >= 9, "only {probe_count} probes have run");
        workload.end_faults();
        workload.check_outcomes(previous_counts);
        workload.cluster.verify_replay(seed);
    }
}

#[test]
fn small_steps_of_started_invocations_wait_for_disk_space() {
    const INVOCATION_COUNT: u32 = 300;
    for seed in 0..3 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut cluster, [store, service]) = start_cluster([0, 0], &[0]);
        let invocations = Vec::from_iter((0..INVOCATION_COUNT).map(|key| {
            let (call_count, value_bytes) = (random.random_range(0..4), random.random_range(0..60_000));
            let caller_delay_ms = random.random_range(20_000..21_000);
            let parameters = Parameters { key, call_count, value_bytes, caller_delay_ms, ..Default::default() };
            (cluster.submit_guest_update(&service, "write_later", parameters), call_count)
        }));
        let end_time = cluster.time.add_ms(25_000);
        let value_count = cluster.fill_storage(&store);
        while cluster.time < end_time {
            cluster.run_checked_rounds(1);
        }
        let ended_count = invocations.iter().filter(|(id, _)| cluster.outcomes.contains_key(id)).count();
        assert!((1..invocations.len()).contains(&ended_count), "seed {seed}: {ended_count} invocations have ended");
        for key in 0..value_count {
            let parameters = Parameters { key, ..Default::default() };
            assert!(is_replied(&cluster.run_guest_update(&store, "delete_value", parameters)), "seed {seed}");
        }
        for (id, call_count) in invocations {
            assert_eq!(decode_counters(&cluster.wait_for_checked_outcome(id)), [call_count + 1], "seed {seed}");
        }
        cluster.finish_test();
    }
}
