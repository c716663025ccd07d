//! Random workloads under random small limits, with outages, deletions, pauses, upgrades, snapshots, imports,
//! controllers, idempotency keys, device keys, events, aborts, forks and restarts.
//!
//! `SSC_EXECUTION_SEEDS=A..B` selects the seeds.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ssc_sdk::CallError;
use ssc_types::*;

use crate::events::build_subscription;
use crate::harness::*;
use crate::identity::{build_delegated, build_terms, submit_keyed};

fn draw_limits(random: &mut ChaCha8Rng) -> Limits {
    let mut choose = |values: &[u64]| *values.choose(random).unwrap();
    Limits {
        flush_bytes: choose(&[4 << 10, 64 << 10]),
        max_block_fuel: choose(&[1, 60_000, 300_000, 40_000_000]),
        max_transaction_fuel: choose(&[400_000, 2_000_000]),
        max_block_reply_bytes: choose(&[1, 2000, 1 << 20]),
        max_queued_request_bytes: choose(&[4000, 1 << 20]),
        max_await_count: choose(&[3, 1000]),
        max_handle_count: choose(&[5, 1000]),
        max_wait_ms: choose(&[200, 5000]),
        max_service_timer_count: choose(&[4, 1000]),
        max_credit_waiter_count: choose(&[3, 1000]),
        callee_credit_count: choose(&[3, 24, 1000]),
        callee_credit_bytes: choose(&[8000, 1 << 20]),
        group_credit_count: choose(&[12, 1000]),
        acknowledgement_timeout_ms: choose(&[300, 3000]),
        max_unacknowledged_response_bytes: choose(&[1, 500, 1 << 20]),
        stream_ack_delay_ms: choose(&[1, 100]),
        max_idempotency_bytes: choose(&[3000, 1 << 30]),
        max_retained_event_count: choose(&[3, 1000]),
        event_retention_ms: choose(&[300, 60_000]),
        reclaim_delay_ms: 200,
        ..Limits::default()
    }
}

/// An update that makes a service append a unique `text`, directly or by a call. Its outcome tells how often it did.
struct TracedCall {
    /// Its requests, which share an idempotency key if there are several.
    ids: Vec<RequestId>,
    call: MethodCall,
    has_idempotency_key: bool,
    text: String,
    should_suspend: bool,
    should_panic: bool,
}

impl TracedCall {
    fn is_aborted_by_deletion(&self, outcome: &RequestOutcome) -> bool {
        let text = format!("service {} was deleted", self.call.service);
        matches!(outcome, RequestOutcome::Completed(CallOutcome::Failed(failure)) if failure.message.contains(&text))
    }

    /// Returns how many lines one run with `outcome` may have appended.
    fn compute_line_counts(&self, outcome: &RequestOutcome) -> RangeInclusive<u32> {
        let is_forwarded = self.call.method.as_str() == "forward";
        let count_lines = |result: Result<(), String>| match result {
            Err(text) if text == self.text && !self.should_panic => 2 * u32::from(self.should_suspend),
            // The sleep was refused, so the error discarded the first transaction.
            _ => 0,
        };
        let count = match outcome {
            RequestOutcome::Completed(CallOutcome::Replied(_)) if is_forwarded => match decode_reply(outcome) {
                Ok(result) => count_lines(result),
                Err(CallError::Failed(failure)) => failure.has_committed.into(),
                Err(_) => 0,
            },
            RequestOutcome::Completed(CallOutcome::Replied(_)) => count_lines(decode_reply(outcome)),
            // The call of a failed run commits one line at its suspension, and another unless it panics.
            RequestOutcome::Completed(CallOutcome::Failed(failure)) if failure.has_committed && is_forwarded => {
                return 0..=u32::from(self.should_suspend) * (2 - u32::from(self.should_panic));
            }
            RequestOutcome::Completed(CallOutcome::Failed(failure)) => failure.has_committed.into(),
            _ => 0,
        };
        count..=count
    }
}

fn has_run(outcome: &RequestOutcome) -> bool {
    match outcome {
        RequestOutcome::Completed(CallOutcome::Failed(failure)) => {
            failure.has_committed || failure.reason != FailureReason::StorageFull
        }
        outcome => matches!(outcome, RequestOutcome::Completed(CallOutcome::Replied(_))),
    }
}

struct Workload {
    cluster: Cluster,
    random: ChaCha8Rng,
    module: &'static [u8],
    /// The first four are never deleted.
    names: [String; 6],
    ids: Vec<RequestId>,
    traced_calls: Vec<TracedCall>,
    /// The commands that delete or replace a service, each with its name.
    deletions: Vec<(String, RequestId)>,
    /// The queries for suspended invocations that have no answer yet.
    listing_ids: Vec<RequestId>,
}

/// Returns the commands that replace a service with one that has a timer and a value.
fn build_import(wasm: &[u8], due_time: Timestamp, is_paused: bool) -> [Command; 4] {
    let entries = codec::encode(&vec![
        StateEntry::Timer { due_time, method: "append".parse().unwrap(), argument: encode_cbor(&("imported",)) },
        StateEntry::Value { key: vec![1].into(), value: vec![2].into() },
    ]);
    let (module, initial_checksum) = (Digest::hash_parts(Domain::Module, &[wasm]), Digest::default());
    let checksum = extend_export_checksum(&initial_checksum, &entries);
    [
        Command::StartImport(ImportPlan { module, formats: Vec::new(), initial_checksum, checksum, may_replace: true }),
        Command::ImportPage { checksum, index: 0, entries },
        Command::FinishImport { checksum, may_replace: true, is_paused },
        Command::CancelImport,
    ]
}

impl Workload {
    fn submit_operation(&mut self) {
        let Self { cluster, random, names, .. } = self;
        let [service, peer] = [(); 2].map(|()| names.choose(random).unwrap());
        let peers: Vec<_> = (0..random.random_range(1..6)).map(|_| names.choose(random).unwrap()).collect();
        let durations_ms: [u64; 3] = std::array::from_fn(|_| random.random_range(0..200));
        let keyed_calls = self.traced_calls.iter_mut().rev().filter(|traced| traced.has_idempotency_key);
        let retried_call = keyed_calls.take(random.random_range(1..6)).last();
        let id = match random.random_range(0..38) {
            0 => {
                let name = &names[random.random_range(4..6)];
                let id = cluster.submit_delete(name);
                self.deletions.push((name.clone(), id));
                id
            }
            1..3 => {
                // A custom section gives the same code another digest.
                let wasm = Bytes::from([self.module, &[0, 2, 1, random.random_range(b'a'..b'd')]].concat());
                let module = Digest::hash_parts(Domain::Module, &[&wasm]);
                cluster.submit_action(cluster.route_name(service), Some(OWNER), Action::UploadModule(wasm));
                cluster.submit_deploy(service, module, ())
            }
            3 => cluster.submit_update(service, "loop_forever", ()),
            4..8 => cluster.submit_update(service, "append_to_all", (peers, random.random_range(1..5))),
            8..11 => cluster.submit_update(service, "count_hops", (peers,)),
            11..14 => cluster.submit_update(service, "send_with_credit", (peer, random.random_range(1..12))),
            14..16 => cluster.submit_update(service, "collect_unordered", (peer, durations_ms)),
            16..18 => cluster.submit_update(service, "call_with_timeout", (peer, durations_ms[0], durations_ms[1])),
            18 => cluster.submit_update(service, "set_timers", (durations_ms[0], random.random_bool(0.2))),
            19 => cluster.submit_update(service, "send_in_order", (peer,)),
            20 => cluster.submit_query(service, "get_line_count", ()),
            21 => cluster.submit_command(OWNER, service, Command::Pause),
            22..25 => cluster.submit_command(OWNER, service, Command::Resume),
            25 => cluster.submit_command(OWNER, service, Command::StartExport { allows_incomplete: true }),
            26..29 if let Some(traced) = retried_call => {
                let id = submit_keyed(cluster, USER, &traced.text[..traced.text.len().min(16)], &traced.call);
                traced.ids.push(id);
                id
            }
            _ => {
                let text = format!("traced {} {}", self.ids.len(), "x".repeat(*[0, 300, 5000].choose(random).unwrap()));
                let (should_suspend, should_panic) = (random.random_bool(0.8), random.random_bool(0.3));
                let (callee, arguments) = (names[..4].choose(random).unwrap(), (&text, should_suspend, should_panic));
                let has_idempotency_key = random.random_bool(0.5);
                let call = match has_idempotency_key && random.random_bool(0.5) {
                    true => build_call(callee, "append_and_fail", arguments),
                    false => build_call(service, "forward", (callee, "append_and_fail", arguments)),
                };
                let id = match has_idempotency_key {
                    true => submit_keyed(cluster, USER, &text[..text.len().min(16)], &call),
                    false => {
                        cluster.submit_action(cluster.route_name(service), Some(USER), Action::Update(call.clone()))
                    }
                };
                let ids = vec![id];
                self.traced_calls.push(TracedCall {
                    ids,
                    call,
                    has_idempotency_key,
                    text,
                    should_suspend,
                    should_panic,
                });
                id
            }
        };
        self.ids.push(id);
    }

    /// Submits operations that append no traced line.
    fn submit_untraced_operations(&mut self) {
        let Self { cluster, random, names, ids, .. } = self;
        let [service, peer] = [(); 2].map(|()| names.choose(random).unwrap());
        let (group, name) = (cluster.route_name(service), service.parse::<ServiceName>().unwrap());
        let sender = [None, Some(USER), Some(OWNER)][random.random_range(0..3)];
        let subscription = build_subscription(service, Some(random.random_range(0..10)));
        let id = match random.random_range(0..12) {
            0 => cluster.submit_update(service, "emit_events", ("event", 1, random.random_range(1..5))),
            1 => cluster.submit_update(service, "deny_subscribers", ([ssc_sdk::Caller::Anonymous], "revoked")),
            2 => cluster.submit_action(group, sender, subscription),
            3 => {
                let request = build_delegated(cluster, &build_terms(cluster, USER), subscription);
                cluster.submit_request(group, &request)
            }
            4 | 5 => cluster.submit_update(service, "send_one_way", (peer, "missing")),
            6 => {
                let command = Command::SetController { controller: Caller::User(USER), is_controller: random.random() };
                cluster.submit_command(OWNER, service, command)
            }
            7 => {
                cluster.submit_command(USER, service, [Command::Pause, Command::Resume].choose(random).unwrap().clone())
            }
            8 => {
                let inspection = Inspection::ListServices { prefix: "dev/".into(), start: None };
                cluster.submit_action(group, sender, Action::Inspect(inspection))
            }
            9 => {
                let query = DiagnosticQuery::Log { service: name, start_index: 0 };
                cluster.submit_action(group, sender, Action::Diagnose(query))
            }
            _ => {
                let service = &names[random.random_range(4..6)];
                let commands =
                    build_import(self.module, cluster.time.add_ms(random.random_range(0..300)), random.random());
                let commands = commands.into_iter().filter(|_| random.random_bool(0.8));
                return ids.extend(commands.map(|command| {
                    let is_replacement = matches!(command, Command::FinishImport { .. });
                    let id = cluster.submit_command(OWNER, service, command);
                    self.deletions.extend(is_replacement.then(|| (service.clone(), id)));
                    id
                }));
            }
        };
        // The query cache needs a query that is repeated in several blocks.
        ids.extend([id, cluster.submit_query(&names[0], "get_one_way_failure_count", ())]);
    }

    /// Aborts the oldest invocation of each answered listing, twice, and submits a new listing and a trace.
    fn submit_diagnostics(&mut self, round: usize) {
        let Self { cluster, names, ids, listing_ids, .. } = self;
        let mut reports = Vec::new();
        listing_ids.retain(|id| {
            if let Some([RequestOutcome::Completed(CallOutcome::Replied(page))]) =
                cluster.outcomes.get(id).map(Vec::as_slice)
            {
                reports.extend(codec::decode::<InvocationPage>(page).unwrap().reports.into_iter().take(1));
            }
            !cluster.outcomes.contains_key(id)
        });
        let mut submit_action = |name: &str, action| {
            ids.push(cluster.submit_action(cluster.route_name(name), Some(OWNER), action));
            ids[ids.len() - 1]
        };
        for InvocationReport { service, progress, origin, .. } in reports {
            let InvocationProgress::Suspended { id: invocation, .. } = progress else { panic!("{progress:?}") };
            (0..2).for_each(|_| {
                _ = submit_action(service.as_str(), Action::Abort { service: service.clone(), invocation })
            });
            submit_action(
                service.as_str(),
                Action::Diagnose(DiagnosticQuery::Trace { origins: vec![origin], cursor: Bytes::new() }),
            );
        }
        if round.is_multiple_of(5) {
            let name = &names[round % names.len()];
            let query = DiagnosticQuery::Invocations { service: name.parse().unwrap(), cursor: Bytes::new() };
            listing_ids.push(submit_action(name, Action::Diagnose(query)));
        }
    }

    /// Checks that each traced call had exactly the effects that its outcome claims.
    fn verify_traced_calls(&mut self) {
        let mut line_counts = HashMap::<String, u32>::new();
        for name in &self.names[..4] {
            for index in 0..self.cluster.call_query(name, "get_line_count", ()) {
                let (_, line, _): (u64, String, Vec<(u64, String)>) =
                    self.cluster.call_query(name, "read_log", (index,));
                *line_counts.entry(line).or_default() += 1;
            }
        }
        let answer_indices = HashMap::<_, _>::from_iter(self.cluster.answered_ids.iter().zip(0_usize..));
        let get_outcome = |id: &RequestId| &self.cluster.outcomes[id][0];
        for call in &self.traced_calls {
            let deletions = self.deletions.iter().filter(|(name, id)| {
                name == call.call.service.as_str()
                    && matches!(get_outcome(id), RequestOutcome::Completed(CallOutcome::Replied(_)))
            });
            // A deletion ends only the keys without effects. The abort of a run is answered after its deletion.
            let (discarded_ids, answered_ids): (Vec<_>, Vec<_>) =
                (call.ids.iter().filter(|id| has_run(get_outcome(id))))
                    .partition(|id| format!("{:?}", get_outcome(id)).contains("was deleted or replaced"));
            let mut runs = HashMap::<usize, Vec<&RequestOutcome>>::new();
            for id in answered_ids {
                let deletion_count =
                    deletions.clone().filter(|(_, other)| answer_indices[other] < answer_indices[id]).count();
                let run_index = deletion_count.checked_sub(call.is_aborted_by_deletion(get_outcome(id)).into());
                runs.entry(run_index.expect("an abort follows its deletion")).or_default().push(get_outcome(id));
            }
            for id in discarded_ids {
                assert_eq!(expect_failure(get_outcome(id)), (FailureReason::Aborted, true));
                let deletion_count =
                    deletions.clone().filter(|(_, other)| answer_indices[other] < answer_indices[id]).count();
                let follows_effect = runs.iter().any(|(run_index, outcomes)| {
                    // The call that `forward` sends is an effect, even if it writes no line.
                    let has_effect =
                        call.call.method.as_str() == "forward" || *call.compute_line_counts(outcomes[0]).end() > 0;
                    *run_index < deletion_count && has_effect
                });
                assert!(follows_effect, "{}: no run with an effect precedes a deletion: {runs:?}", call.text);
            }
            let mut expected_counts = 0..=0;
            for outcomes in runs.values() {
                // A full table does not keep a large outcome.
                let is_repeated =
                    |other: &&RequestOutcome| *other == outcomes[0] || format!("{other:?}").contains("not kept");
                assert!(outcomes.iter().all(is_repeated), "{outcomes:?}");
                let counts = call.compute_line_counts(outcomes[0]);
                assert!(*expected_counts.start() == 0 || *counts.start() == 0, "two runs had an effect: {runs:?}");
                expected_counts = expected_counts.start() + counts.start()..=expected_counts.end() + counts.end();
            }
            let line_count = line_counts.get(&call.text).copied().unwrap_or(0);
            assert!(expected_counts.contains(&line_count), "{line_count} lines after {runs:?}");
        }
    }
}

/// `module` is a build of the test service. The first seeds determine the fingerprint of the execution rules, so once
/// a protocol version is released, a change of the workload must leave them as they are.
pub fn run_seed(seed: u64, module: &'static [u8]) -> Cluster {
    println!("seed {seed}");
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let (cluster, names) = Cluster::with_module(draw_limits(&mut random), [0, 0, 1, 2, 0, 1], module);
    let mut workload = Workload {
        cluster,
        random,
        module,
        names,
        ids: Vec::new(),
        traced_calls: Vec::new(),
        deletions: Vec::new(),
        listing_ids: Vec::new(),
    };
    for round in 0..120 {
        workload.submit_diagnostics(round);
        (0..workload.random.random_range(0..5)).for_each(|_| workload.submit_operation());
        workload.submit_untraced_operations();
        let Workload { cluster, random, names, .. } = &mut workload;
        cluster.max_slice_bytes = *[1, usize::MAX].choose(random).unwrap();
        for index in 0..3 {
            let is_down = &mut cluster.groups[index].is_down;
            *is_down = random.random_bool(if *is_down { 0.9 } else { 0.02 });
            if random.random_bool(0.03) {
                cluster.run_block(index, None);
            }
            if seed % 2 == 1 && round % 30 == 10 && !cluster.groups[index].is_down {
                let read_fuel = [2_000, 0, 2_000_000, 30_000][(round / 30 + index) % 4];
                let slow_services =
                    vec![(names[round / 30].parse().unwrap(), ssc_execution::Slowdown::new(32, read_fuel))];
                let warm_service_ids = Vec::from_iter((round as u64 / 30 % 2..20).step_by(2));
                let min_query_read_fuel = [50_000, 0, 0][round / 30 % 3];
                cluster.set_costs(
                    index,
                    ssc_execution::Costs {
                        read_fuel,
                        min_query_read_fuel,
                        warm_service_ids,
                        slow_services,
                        ..Default::default()
                    },
                );
            }
        }
        cluster.run_rounds(1);
    }
    workload.cluster.groups.iter_mut().for_each(|group| group.is_down = false);
    for name in &workload.names {
        for command in [Command::CancelImport, Command::Resume] {
            while workload.cluster.run_command(name, command.clone())
                == RequestOutcome::Unknown(UnknownReason::Overloaded)
            {}
        }
    }
    workload.cluster.drain_work();
    for id in &workload.ids {
        assert_eq!(workload.cluster.outcomes.get(id).map(Vec::len), Some(1), "leaves of request {id}");
    }
    workload.cluster.verify_replay(seed);
    workload.verify_traced_calls();

    workload.names.iter().for_each(|name| _ = workload.cluster.submit_delete(name));
    workload.cluster.drain_work();
    workload.cluster.time = workload.cluster.time.add_ms(400);
    for index in 0..3 {
        (0..2).for_each(|_| workload.cluster.run_block(index, Some(Default::default())));
        assert_eq!(workload.cluster.groups[index].statistics.storage_bytes, 0);
    }
    workload.cluster
}

#[test]
fn random_workloads_run_exactly_once_and_replay_identically() {
    read_seeds(6).for_each(|seed| drop(run_seed(seed, TEST_SERVICE)));
}
