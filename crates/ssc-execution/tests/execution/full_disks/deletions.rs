//! A forced deletion rejects the same calls, whatever moves, outages and full disks precede it.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::moves::{SERVICE_MOVING, build_order, build_scope};

fn compute_guest_digest() -> Digest {
    Digest::hash_parts(Domain::Module, &[&wat::parse_str(include_str!("guest.wat")).unwrap()])
}

impl Cluster {
    /// Makes `parent` send the lifecycle call `method` to `child`, and returns whether that was accepted.
    fn send_lifecycle_call(&mut self, parent: &str, child: &str, method: &str) -> bool {
        let parameters = Parameters { callee: child, value_bytes: method.len() as u32, ..Default::default() };
        let mut call = parameters.build_call(parent, "manage_child");
        call.argument = [&call.argument[..], &compute_guest_digest().0, &[0x80], method.as_bytes()].concat().into();
        let id = self.submit_action(self.route_name(parent), Some(USER), Action::Update(call));
        let outcome = self.wait_for_checked_outcome(id);
        is_replied(&outcome) && CallCounts::from_outcome(&outcome).accepted == 1
    }

    fn create_paused_child(&mut self, parent: &str, group: u16) -> String {
        let child = self.find_name(group, &format!("{parent}/child"));
        assert!(self.send_lifecycle_call(parent, &child, "__create"));
        self.run_checked_rounds(5);
        self.call_command::<()>(&child, Command::Pause);
        child
    }

    fn deploy_guest(&mut self, service: &str) {
        let id = self.submit_deploy(service, compute_guest_digest(), ());
        self.wait_for_reply::<serde::de::IgnoredAny>(id);
    }

    /// Returns whether `service` was deleted. Otherwise, it has just moved.
    fn try_forced_deletion(&mut self, service: &str) -> bool {
        let outcome = self.run_command(service, Command::ForceDelete);
        assert!(is_replied(&outcome) || matches!(outcome, RequestOutcome::Moved(_)), "{outcome:?}");
        is_replied(&outcome)
    }

    /// Moves `service` up to its installation in `destination`. Its queued calls follow with one message per block.
    pub fn start_arrival(&mut self, service: &str, destination: u16) {
        self.start_move(self.route_name(service), build_order(build_scope(service), destination));
        self.max_slice_bytes = 1;
        let is_installed = (0..1000).any(|_| {
            self.run_rounds(1);
            self.find_host(service) == Some(GroupId(destination))
        });
        assert!(is_installed, "group {destination} has not installed {service}");
    }

    #[track_caller]
    fn expect_final_runs(mut self, service: &str, expected_count: u32) {
        self.groups.iter_mut().for_each(|group| group.is_down = false);
        self.drain_work();
        assert_eq!(self.count_runs(service), expected_count);
        self.finish_test();
    }
}

#[test]
fn calls_behind_a_creation_run_although_their_caller_has_moved_since() {
    let (mut cluster, [_, _, parent, _]) = start_cluster([0, 1, 2, 3], &[0]);
    let child = cluster.create_paused_child(&parent, 1);
    assert_eq!(cluster.send_one_way_calls(&parent, &child, 26, 7000), 26);
    cluster.move_service(&child, 0);
    assert!(cluster.send_lifecycle_call(&parent, &child, "__create"));
    cluster.move_service(&parent, 3);
    assert_eq!(cluster.send_one_way_calls(&parent, &child, 5, 0), 5);
    cluster.run_checked_rounds(10);
    cluster.call_command::<()>(&child, Command::ForceDelete);
    cluster.expect_final_runs(&child, 5);
}

#[test]
fn moved_calls_are_rejected_while_their_source_and_the_previous_host_are_down() {
    let (mut cluster, [callee, neighbour, _, caller]) = start_cluster([0, 0, 1, 2], &[0]);
    [1, 0].into_iter().for_each(|destination| cluster.move_service(&callee, destination));
    cluster.fill_storage(&neighbour);
    cluster.fill_paused_queue(&caller, &callee);
    cluster.groups[2].is_down = true;
    cluster.move_service(&callee, 1);
    cluster.groups[0].is_down = true;
    let id = cluster.submit_action(GroupId(1), Some(OWNER), Action::Delete(callee.parse().unwrap()));
    assert_eq!(expect_rejection(&cluster.wait_for_checked_outcome(id)), RejectionReason::Conflict);
    cluster.call_command::<()>(&callee, Command::ForceDelete);
    cluster.deploy_guest(&callee);
    cluster.expect_final_runs(&callee, 0);
}

#[test]
fn calls_of_a_caller_that_has_moved_twice_are_rejected_while_its_group_is_down() {
    let (mut cluster, [callee, neighbour, _, caller, _]) = start_cluster([0, 0, 1, 2, 3], &[0]);
    cluster.call_command::<()>(&callee, Command::Pause);
    assert_eq!(cluster.send_one_way_calls(&caller, &callee, 3, 1000), 3);
    cluster.fill_paused_queue(&caller, &neighbour);
    [1, 3].into_iter().for_each(|destination| cluster.move_service(&caller, destination));
    assert_eq!(cluster.send_one_way_calls(&caller, &callee, 5, 0), 5);
    cluster.run_checked_rounds(10);
    cluster.groups[3].is_down = true;
    cluster.call_command::<()>(&callee, Command::ForceDelete);
    cluster.deploy_guest(&callee);
    cluster.call_command::<()>(&neighbour, Command::Resume);
    cluster.expect_final_runs(&callee, 0);
}

#[test]
fn creation_exempts_no_call_of_another_service() {
    for (caller_group, is_moved) in [(2, false), (2, true), (1, false)] {
        let (mut cluster, [_, parent, caller, _]) = start_cluster([0, 1, caller_group, 2], &[]);
        let child = cluster.create_paused_child(&parent, 0);
        assert_eq!([&caller, &parent].map(|sender| cluster.send_one_way_calls(sender, &child, 5, 0)), [5, 5]);
        assert!(cluster.send_lifecycle_call(&parent, &child, "__create"));
        assert_eq!([&caller, &parent].map(|sender| cluster.send_one_way_calls(sender, &child, 3, 0)), [3, 3]);
        cluster.run_checked_rounds(5);
        if is_moved {
            cluster.move_service(&child, 1);
        }
        cluster.call_command::<()>(&child, Command::ForceDelete);
        cluster.expect_final_runs(&child, 3);
    }
}

#[test]
fn calls_that_expire_during_a_move_do_not_count_as_queued() {
    for delay_ms in [0, 500, 1000, 2000] {
        let (mut cluster, [_, callee, caller]) = start_cluster([0, 1, 2], &[0]);
        cluster.call_command::<()>(&callee, Command::Pause);
        let expected_count =
            cluster.count_runs(&callee) + cluster.send_one_way_calls(&caller, &callee, 26, VALUE_BYTES);
        let start_deadline = Some(cluster.time.add_ms(delay_ms));
        let calls = Parameters { callee: &callee, call_count: 100, start_deadline, ..Default::default() };
        let id = cluster.submit_guest_update(&caller, "send_calls", calls);
        cluster.start_arrival(&callee, 0);
        let counts = CallCounts::from_outcome(&cluster.wait_for_checked_outcome(id));
        assert_eq!(counts, CallCounts { accepted: 100, ..Default::default() });
        cluster.wait_until_drained(false);
        assert_eq!(cluster.describe_moved_service(&callee).queued_call_count, 26);
        cluster.call_command::<()>(&callee, Command::Resume);
        cluster.expect_final_runs(&callee, expected_count);
    }
}

#[test]
fn lifecycle_call_waits_without_blocks_until_the_queue_behind_it_has_arrived() {
    for (method, expected_count) in [("__delete", 5), ("__force_delete", 0)] {
        let (mut cluster, [_, parent]) = start_cluster([0, 1], &[]);
        let child = cluster.create_paused_child(&parent, 1);
        assert!(cluster.send_lifecycle_call(&parent, &child, method));
        assert_eq!(cluster.send_one_way_calls(&parent, &child, 5, VALUE_BYTES), 5);
        cluster.start_arrival(&child, 0);
        cluster.run_rounds(1);
        cluster.groups[1].is_down = true;
        cluster.call_command::<()>(&child, Command::Resume);
        cluster.run_checked_rounds(200);
        assert_eq!(cluster.describe_moved_service(&child).queued_call_count, 1);
        assert!(cluster.groups[0].replica.executor.get_next_work_time() > Some(cluster.time));
        assert_eq!(cluster.run_command(&child, Command::StartExport { allows_incomplete: false }), SERVICE_MOVING);
        cluster.groups[1].is_down = false;
        cluster.drain_work();
        cluster.deploy_guest(&child);
        cluster.expect_final_runs(&child, expected_count);
    }
}

#[test]
fn forced_deletion_needs_no_previous_host_and_no_arriving_call_reaches_a_successor() {
    let (mut cluster, [_, callee, caller]) = start_cluster([0, 1, 1], &[]);
    cluster.call_command::<()>(&callee, Command::Pause);
    assert_eq!(cluster.send_one_way_calls(&caller, &callee, 5, VALUE_BYTES), 5);
    cluster.start_arrival(&callee, 0);
    cluster.groups[1].is_down = true;
    assert!(cluster.try_forced_deletion(&callee));
    let outcomes = std::iter::repeat_with(|| {
        let id = cluster.submit_deploy(&callee, compute_guest_digest(), ());
        let outcome = cluster.wait_for_checked_outcome(id);
        cluster.groups[1].is_down = false;
        outcome
    });
    let wait_count = outcomes.take(1000).take_while(|outcome| *outcome == SERVICE_MOVING).count();
    assert!((1..1000).contains(&wait_count), "the creation has waited {wait_count} times");
    cluster.expect_final_runs(&callee, 0);
}

#[test]
fn end_of_an_arrival_leaves_no_queue_of_a_deleted_service() {
    for call_count in [3, 4, 5] {
        let (mut cluster, [_, callee, caller]) = start_cluster([0, 1, 1], &[]);
        cluster.call_command::<()>(&callee, Command::Pause);
        assert_eq!(cluster.send_one_way_calls(&caller, &callee, call_count, VALUE_BYTES), call_count);
        cluster.start_arrival(&callee, 0);
        cluster.groups[1].is_down = true;
        assert!(cluster.try_forced_deletion(&callee));
        cluster.groups[1].is_down = false;
        // The harness compares the state in memory with the stored one.
        cluster.run_checked_rounds(200);
        let queues = cluster.groups[0].replica.executor.list_queues();
        let backlog = queues.iter().find(|queue| queue.name == "backlogged_services").unwrap();
        assert_eq!(backlog.count, Some(0));
    }
}

const GROUP_COUNT: usize = 4;

/// Deletes and creates `child` repeatedly. It is paused meanwhile, so its next state must run exactly the calls of its parent
/// that follow a creation.
struct Workload {
    cluster: Cluster,
    /// The first is the parent.
    callers: [String; 3],
    child: String,
    random: ChaCha8Rng,
    conflict_count: usize,
    refusal_count: usize,
}

impl Workload {
    fn is_reachable(&self, service: &str) -> bool {
        self.cluster.find_host(service).is_some_and(|host| !self.cluster.groups[host.to_index()].is_down)
    }

    /// Starts a move, or replaces the group that is down.
    fn inject_fault(&mut self) {
        let Self { cluster, random, .. } = self;
        if random.random_bool(0.25) {
            let stopped_index = random.random_range(0..3 * GROUP_COUNT);
            cluster.groups.iter_mut().enumerate().for_each(|(index, group)| group.is_down = index == stopped_index);
            return;
        }
        let service = if random.random() { &self.child } else { self.callers.choose(random).unwrap() };
        let order = build_order(build_scope(service), random.random_range(0..GROUP_COUNT as u16));
        cluster.submit_action(order.destination, Some(OWNER), Action::PermitMove(order.scope.clone()));
        cluster.submit_action(cluster.route_name(service), Some(OWNER), Action::StartMove(order));
    }

    /// Sends calls until all accepted ones are queued. Returns the number of those behind a creation, if there is one.
    fn queue_calls(&mut self) -> Option<u32> {
        let (mut queued_count, mut later_count) = (0, None);
        for _ in 0..20 {
            self.inject_fault();
            self.cluster.run_checked_rounds(self.random.random_range(1..15));
            let caller_index = self.random.random_range(0..self.callers.len());
            let (caller, call_count) = (&self.callers[caller_index], self.random.random_range(1..8));
            if !self.is_reachable(caller) {
                continue;
            }
            if caller_index == 0 && later_count.is_none() && self.random.random_bool(0.3) {
                later_count = self.cluster.send_lifecycle_call(caller, &self.child, "__create").then_some(0);
                continue;
            }
            let padding_bytes = *[0, 20_000, 50_000].choose(&mut self.random).unwrap();
            let accepted_count = self.cluster.send_one_way_calls(caller, &self.child, call_count, padding_bytes);
            self.refusal_count += usize::from(accepted_count < call_count);
            queued_count += accepted_count;
            later_count = later_count.map(|count| count + if caller_index == 0 { accepted_count } else { 0 });
        }
        self.cluster.groups.iter_mut().for_each(|group| group.is_down = false);
        let expected_count = u64::from(queued_count) + u64::from(later_count.is_some());
        let is_queued = (0..2000).any(|_| {
            self.cluster.run_checked_rounds(1);
            self.cluster.groups.iter().any(|group| group.count_queue_entries("inducted_calls") == expected_count)
        });
        assert!(is_queued, "some of the {expected_count} accepted calls have not reached their queue");
        later_count
    }

    /// Deletes the child in a random block of further faults.
    fn delete_child(&mut self) {
        let (first_host, first_round) = (self.cluster.find_host(&self.child), self.random.random_range(0..200));
        for round in 0..5000 {
            if round % 8 == 0 {
                self.inject_fault();
            }
            let is_due = round >= first_round || self.cluster.find_host(&self.child) != first_host;
            if !is_due || !self.is_reachable(&self.child) {
                self.cluster.run_checked_rounds(1);
            } else if self.cluster.try_forced_deletion(&self.child) {
                return;
            }
        }
        panic!("{} cannot be deleted", self.child);
    }

    fn run_episode(&mut self) {
        let later_count = self.queue_calls();
        // A creation needs space.
        self.cluster.set_group_capacity(0, 2 * CAPACITY_BYTES);
        self.delete_child();
        while later_count.is_none() {
            if self.is_reachable(&self.child) {
                let id = self.cluster.submit_deploy(&self.child, compute_guest_digest(), ());
                match self.cluster.wait_for_checked_outcome(id) {
                    RequestOutcome::Moved(_) => {}
                    outcome if outcome == SERVICE_MOVING => self.conflict_count += 1,
                    outcome if is_replied(&outcome) => break,
                    outcome => panic!("the creation has ended with {outcome:?}"),
                }
            }
            self.cluster.groups.iter_mut().for_each(|group| group.is_down = false);
            self.cluster.run_checked_rounds(1);
        }
        self.cluster.groups.iter_mut().for_each(|group| group.is_down = false);
        self.cluster.drain_work();
        assert_eq!(self.cluster.count_runs(&self.child), later_count.unwrap_or(0));
        self.cluster.call_command::<()>(&self.child, Command::Pause);
        self.cluster.set_group_capacity(0, CAPACITY_BYTES);
    }
}

#[test]
fn random_forced_deletions_reject_all_queued_calls_but_those_behind_a_creation() {
    let (mut conflict_count, mut refusal_count) = (0, 0);
    for seed in read_seeds(4) {
        println!("seed {seed}");
        let (mut cluster, [store, callers @ .., _]) =
            start_cluster([0, 1, 1, 2, 3], &[0, 1, 2][..1 + seed as usize % 3]);
        let child = cluster.create_paused_child(&callers[0], 0);
        if seed % 2 == 0 {
            cluster.fill_storage(&store);
        }
        cluster.max_slice_bytes = 30_000;
        let random = ChaCha8Rng::seed_from_u64(seed);
        let mut workload = Workload { cluster, callers, child, random, conflict_count, refusal_count };
        (0..5).for_each(|_| workload.run_episode());
        (conflict_count, refusal_count) = (workload.conflict_count, workload.refusal_count);
        assert!((0..GROUP_COUNT).all(|group| workload.cluster.count_keys(group, 0x44..0x46) == 0));
        workload.cluster.verify_replay(seed);
    }
    assert!(conflict_count > 0 && refusal_count > 0, "{conflict_count} conflicts and {refusal_count} refusals");
}
