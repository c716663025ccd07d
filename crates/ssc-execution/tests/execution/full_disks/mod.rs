//! No workload makes the state outgrow small disks, and none makes a group drop an accepted call.

mod counting;
mod deletions;
mod isolation;
mod random;
mod releases;
mod scenarios;
mod settlement;
mod stages;
mod timers;
mod windows;

use ssc_types::*;

use crate::harness::*;

const CAPACITY_BYTES: u64 = 32 << 20;
/// The space for the log, which these tests do not write.
const LOG_BYTES: u64 = CAPACITY_BYTES / 16;
/// With their log and merges, files of 22.7 MiB need [`CAPACITY_BYTES`]. The rest is for the allowances.
const MAX_FILE_BYTES: u64 = 25 << 20;
const VALUE_BYTES: u32 = 200_000;

/// The argument of each method of `guest.wat`.
#[derive(Clone, Copy, Debug, Default)]
struct Parameters<'a> {
    call_count: u32,
    /// The size of a reply or of a stored value.
    value_bytes: u32,
    /// The callee awaits only if this is not 0.
    callee_delay_ms: u32,
    caller_delay_ms: u32,
    padding_bytes: u32,
    is_one_way: bool,
    /// The key of a value. The guest replaces it by the sequence number of each call.
    key: u32,
    /// The difference between the keys of consecutive rows.
    key_step: u32,
    start_deadline: Option<Timestamp>,
    /// A service, or the method of a timer.
    callee: &'a str,
}

impl Parameters<'_> {
    fn build_call(self, service: &str, method: &str) -> MethodCall {
        let Self { call_count, value_bytes, callee_delay_ms, caller_delay_ms, padding_bytes, key, callee, .. } = self;
        let (flags, length) = (self.is_one_way.into(), callee.len() as u32);
        let fields = [call_count, value_bytes, callee_delay_ms, caller_delay_ms, padding_bytes, flags, key, length];
        let mut argument = [fields.map(u32::to_le_bytes).as_flattened(), callee.as_bytes()].concat();
        argument.resize(60, 0);
        argument.extend(self.key_step.to_le_bytes());
        argument.extend(self.start_deadline.iter().flat_map(|time| time.0.to_le_bytes()));
        MethodCall { argument: argument.into(), ..build_call(service, method, ()) }
    }
}

/// The reply of `send_calls`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct CallCounts {
    accepted: u32,
    replied: u32,
    /// Those that failed with `StorageFull`, with and without `has_committed`.
    failed_after_commit: u32,
    failed_before_commit: u32,
}

impl CallCounts {
    #[track_caller]
    fn from_outcome(outcome: &RequestOutcome) -> Self {
        let [accepted, replied, failed_after_commit, failed_before_commit] = decode_counters(outcome);
        Self { accepted, replied, failed_after_commit, failed_before_commit }
    }
}

#[track_caller]
fn decode_counters<const N: usize>(outcome: &RequestOutcome) -> [u32; N] {
    let RequestOutcome::Completed(CallOutcome::Replied(value)) = outcome else { panic!("no reply: {outcome:?}") };
    std::array::from_fn(|index| u32::from_le_bytes(value.as_chunks().0[index]))
}

fn is_replied(outcome: &RequestOutcome) -> bool {
    matches!(outcome, RequestOutcome::Completed(CallOutcome::Replied(_)))
}

/// Returns a cluster with one guest in each of `service_groups`. Each guest has called each, so no later call grows its storage.
fn start_cluster<const N: usize>(service_groups: [u16; N], small_groups: &[usize]) -> (Cluster, [String; N]) {
    let limits = Limits {
        flush_bytes: CAPACITY_BYTES / 128,
        flush_log_bytes: CAPACITY_BYTES / 64,
        max_unacknowledged_response_bytes: 2 << 20,
        outcome_retention_ms: 1000,
        ..Limits::default()
    };
    let wasm = wat::parse_str(include_str!("guest.wat")).unwrap().leak();
    let mut cluster = Cluster::new(usize::from(*service_groups.iter().max().unwrap()) + 1, limits);
    let services = std::array::from_fn(|index| cluster.find_name(service_groups[index], &format!("dev/s{index}")));
    cluster.deploy_services(&services, wasm, ());
    for (caller, callee) in services.iter().flat_map(|caller| services.iter().map(move |callee| (caller, callee))) {
        let id = cluster.submit_guest_update(caller, "send_calls", Parameters { callee, ..Default::default() });
        cluster.expect_all_replies(id, 1);
    }
    small_groups.iter().for_each(|group| cluster.set_group_capacity(*group, CAPACITY_BYTES));
    // The grants and their confirmations arrive.
    cluster.run_rounds(2);
    (cluster, services)
}

impl Cluster {
    fn submit_guest_update(&mut self, service: &str, method: &str, parameters: Parameters) -> RequestId {
        self.submit_action(self.route_name(service), Some(USER), Action::Update(parameters.build_call(service, method)))
    }

    /// Lets each running group make a block in each round, so that it also merges, and checks the size of its state.
    #[track_caller]
    fn run_checked_rounds(&mut self, round_count: u64) {
        for _ in 0..round_count {
            self.start_round();
            for index in 0..self.groups.len() {
                if !self.groups[index].is_down {
                    let payload = std::mem::take(&mut self.groups[index].payload);
                    self.run_block(index, Some(payload));
                }
                let Replica { executor, file_system, .. } = &self.groups[index].replica;
                let (file_bytes, used_bytes) = (executor.get_tree().get_file_bytes(), file_system.get_used_bytes());
                assert!(
                    (file_bytes <= MAX_FILE_BYTES && used_bytes + LOG_BYTES <= CAPACITY_BYTES)
                        || executor.compute_disk_capacity_bytes() > CAPACITY_BYTES,
                    "group {index} has a state of {file_bytes} bytes in a directory of {used_bytes}: {:?}",
                    executor.list_queues()
                );
            }
        }
    }

    #[track_caller]
    fn wait_for_checked_outcome(&mut self, id: RequestId) -> RequestOutcome {
        for _ in 0..20_000 {
            if self.outcomes.contains_key(&id) {
                return self.wait_for_outcome(id);
            }
            self.run_checked_rounds(1);
        }
        let queues = Vec::from_iter(self.groups.iter().map(|group| group.replica.executor.list_queues()));
        panic!("request {id} has no outcome: {queues:?}");
    }

    #[track_caller]
    fn run_guest_update(&mut self, service: &str, method: &str, parameters: Parameters) -> RequestOutcome {
        let id = self.submit_guest_update(service, method, parameters);
        self.wait_for_checked_outcome(id)
    }

    /// Waits for the `send_calls` with `id`, all of whose `expected_count` calls must have their reply.
    #[track_caller]
    fn expect_all_replies(&mut self, id: RequestId, expected_count: u32) {
        let expected = CallCounts { accepted: expected_count, replied: expected_count, ..Default::default() };
        assert_eq!(CallCounts::from_outcome(&self.wait_for_checked_outcome(id)), expected);
    }

    /// Returns how many of `call_count` one-way calls were accepted.
    fn send_one_way_calls(&mut self, caller: &str, callee: &str, call_count: u32, padding_bytes: u32) -> u32 {
        let parameters = Parameters { callee, call_count, padding_bytes, is_one_way: true, ..Default::default() };
        let outcome = self.run_guest_update(caller, "send_calls", parameters);
        if is_replied(&outcome) { CallCounts::from_outcome(&outcome).accepted } else { 0 }
    }

    /// Pauses `callee`, and sends it calls until `caller` gets no credit. Returns their number.
    fn fill_paused_queue(&mut self, caller: &str, callee: &str) -> u32 {
        self.call_command::<()>(callee, Command::Pause);
        let accepted_count = self.send_one_way_calls(caller, callee, 70, VALUE_BYTES);
        assert!((1..70).contains(&accepted_count), "{accepted_count} calls were accepted");
        self.run_checked_rounds(5);
        assert_eq!(self.describe_moved_service(callee).queued_call_count, u64::from(accepted_count));
        accepted_count
    }

    /// Queues all calls of a `send_calls` in group 0, whose disks are large until they have arrived.
    fn queue_before_shrinking(&mut self, caller: &str, parameters: Parameters) -> RequestId {
        self.set_group_capacity(0, 1 << 40);
        self.run_checked_rounds(2);
        let id = self.submit_guest_update(caller, "send_calls", parameters);
        self.run_checked_rounds(2);
        self.set_group_capacity(0, CAPACITY_BYTES);
        id
    }

    /// Returns whether `service` has stored [`VALUE_BYTES`] under `key`.
    fn write_value(&mut self, service: &str, key: u32) -> bool {
        let parameters = Parameters { key, value_bytes: VALUE_BYTES, ..Default::default() };
        is_replied(&self.run_guest_update(service, "write_value", parameters))
    }

    /// Writes values until the group refuses growth, and returns their number.
    fn fill_storage(&mut self, service: &str) -> u32 {
        (0..).take_while(|key| self.write_value(service, *key)).count() as u32
    }

    /// Returns the number of calls that `service` has run, which must have been in order.
    #[track_caller]
    fn count_runs(&mut self, service: &str) -> u32 {
        let id = self.submit_query(service, "get_runs", ());
        let [run_count, reordered_count] = decode_counters(&self.wait_for_checked_outcome(id));
        assert_eq!(reordered_count, 0, "{service} has run calls twice or out of order");
        run_count
    }
}
