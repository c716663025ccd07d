//! The default credits in a queueing model of one source group, beside the simpler schemes of `journal/credits.md`.
//!
//! `cargo test -p ssc-messaging --test credits -- --nocapture` prints the comparison.

use std::collections::{BTreeMap, VecDeque};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ssc_messaging::{Callee, CreditWait, CreditWaiter, CreditWaiters, Credits, Grant};
use ssc_types::{GroupId, Limits, Registry, Timestamp};

const CALL_BYTES: u32 = 256 + 300;
const ROUND_TRIP_MS: u64 = 150;

fn build_registry(group_count: usize, limits: Limits) -> Registry {
    let (registry, _) = ssc_crypto::deal_cluster(&[1], |id| id.to_string(), [0; 32]);
    Registry { groups: vec![registry.groups[0].clone(); group_count], limits, ..registry }
}

fn build_callee(name_hash: u64) -> Callee {
    Callee { group: GroupId(0), name_hash }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Scheme {
    /// 256 calls per callee and 1,024 per group, whatever the size of the cluster.
    Constant,
    /// The default budgets divided among the sources, first come first served.
    Divided,
    /// `Divided`, plus the reserve for callees without open calls.
    DividedWithReserve,
    /// [`Credits`].
    DynamicThreshold,
}

/// Calls at `rate_per_s`, spread evenly over callers and callees.
struct Flow {
    rate_per_s: u64,
    callers: std::ops::Range<u64>,
    callees: std::ops::Range<u64>,
}

/// Runs `flows` for 10 s and returns the refused percentage of the last one. Each callee answers in order, at most
/// `get_capacity(callee, time_ms)` calls per millisecond.
fn measure_refusals(scheme: Scheme, group_count: u64, flows: &[Flow], get_capacity: fn(u64, u64) -> usize) -> f64 {
    let limits = Limits::default();
    let (callee_window, group_window) = match scheme {
        Scheme::Constant => (256, 1024),
        _ => (limits.callee_credit_count / group_count, limits.group_credit_count / group_count),
    };
    let mut credits = Credits::new(&build_registry(group_count as usize, limits));
    let mut queues = BTreeMap::<u64, VecDeque<(u64, u64)>>::new();
    let mut refused_count = 0;
    for time_ms in 0..10_000 {
        for (&callee, queue) in &mut queues {
            for _ in 0..get_capacity(callee, time_ms) {
                let Some((caller, _)) = queue.pop_front_if(|(_, due_ms)| *due_ms <= time_ms) else { break };
                credits.release_credit(build_callee(callee), caller, CALL_BYTES);
            }
        }
        let mut open_count: u64 = queues.values().map(|queue| queue.len() as u64).sum();
        for (flow_index, Flow { rate_per_s, callers, callees }) in flows.iter().enumerate() {
            for index in time_ms * rate_per_s / 1000..(time_ms + 1) * rate_per_s / 1000 {
                let [caller, callee] = [callers, callees].map(|range| range.start + index % (range.end - range.start));
                let queue = queues.entry(callee).or_default();
                let is_accepted = match scheme {
                    Scheme::DynamicThreshold => {
                        let has_credit = credits.has_credit(build_callee(callee), caller);
                        assert_eq!(has_credit, credits.count_available(build_callee(callee), caller) > 0);
                        has_credit
                    }
                    Scheme::DividedWithReserve if queue.is_empty() => open_count < group_window * 5 / 4,
                    _ => (queue.len() as u64) < callee_window && open_count < group_window,
                };
                if is_accepted {
                    credits.acquire_credit(build_callee(callee), caller, CALL_BYTES);
                    queue.push_back((caller, time_ms + ROUND_TRIP_MS));
                    open_count += 1;
                } else if flow_index == flows.len() - 1 {
                    refused_count += 1;
                }
            }
        }
    }
    refused_count as f64 * 10.0 / flows[flows.len() - 1].rate_per_s as f64
}

fn compare_schemes(case: &str, group_count: u64, flows: &[Flow], get_capacity: fn(u64, u64) -> usize) {
    let percentages = [Scheme::Constant, Scheme::Divided, Scheme::DividedWithReserve, Scheme::DynamicThreshold]
        .map(|scheme| (scheme, measure_refusals(scheme, group_count, flows, get_capacity)));
    println!("{case}, {group_count} groups, % refused: {percentages:.1?}");
    assert_eq!(percentages[3].1, 0.0, "{case}");
}

#[test]
fn stall_of_one_second_refuses_nothing() {
    for group_count in [2, 6, 60, 142] {
        // Ten times Beryl's calls per group, and the hot room's share from this source.
        let background = Flow { rate_per_s: 16_667 / group_count, callers: 0..600, callees: 1..600 };
        let hot_room = Flow { rate_per_s: 20_000 / (group_count - 1), callers: 0..266, callees: 0..1 };
        let get_capacity = |_, time_ms| if (5000..6000).contains(&time_ms) { 0 } else { 100 };
        let mut flows = [background, hot_room];
        compare_schemes("hot room during a stall", group_count, &flows, get_capacity);
        flows.reverse();
        compare_schemes("10x traffic during a stall", group_count, &flows, get_capacity);
    }
}

#[test]
fn stalled_callees_leave_credit_for_their_neighbours() {
    let flows = [
        Flow { rate_per_s: 4000, callers: 0..266, callees: 0..8 },
        Flow { rate_per_s: 200, callers: 0..266, callees: 8..9 },
    ];
    compare_schemes("neighbour of 8 stalled callees", 60, &flows, |callee, _| if callee < 8 { 0 } else { 100 });
}

#[test]
fn heavy_caller_leaves_credit_for_light_callers() {
    let flows = [
        Flow { rate_per_s: 5000, callers: 0..1, callees: 0..1 },
        Flow { rate_per_s: 50, callers: 1..20, callees: 0..1 },
    ];
    compare_schemes("light callers beside a heavy one", 60, &flows, |_, _| 1);
}

#[test]
fn available_count_is_exact_and_windows_bound_calls_and_bytes() {
    let limits =
        Limits { callee_credit_count: 50, group_credit_count: 200, group_credit_bytes: 400_000, ..Limits::default() };
    let registry = build_registry(1, limits);
    for (bytes, expected_count) in [(1, 250), (10_000, 13)] {
        let mut credits = Credits::new(&registry);
        let mut calls = Vec::new();
        for (callee, caller) in (0..1000).map(|index| (build_callee(index / 3), index % 3)) {
            let (available_count, start_count) = (credits.count_available(callee, caller), calls.len());
            while credits.count_available(callee, caller) > 0 {
                credits.acquire_credit(callee, caller, bytes);
                calls.push((callee, caller));
            }
            assert!(bytes > 1 || available_count == (calls.len() - start_count) as u64);
        }
        assert_eq!(credits.count_open_calls(), expected_count);
        calls.into_iter().for_each(|(callee, caller)| credits.release_credit(callee, caller, bytes));
        assert_eq!(credits, Credits::new(&registry));
    }
}

#[test]
fn waiters_get_credit_in_order_unless_their_caller_has_its_share() {
    let mut credits = Credits::new(&build_registry(1, Limits { callee_credit_count: 10, ..Limits::default() }));
    let (mut waiters, callee) = (CreditWaiters::default(), build_callee(0));
    for (sequence, caller) in (0..).zip([[1; 9].as_slice(), &[3, 2, 4]].concat()) {
        let wait = CreditWait { callee, bytes: 1, sequence, deadline: Timestamp(100 - sequence) };
        waiters.insert_waiter(CreditWaiter { wait, caller, invocation: 0, handle: 0 });
    }
    let granted = waiters.grant_credits(callee, &mut credits).0;
    assert!(granted.iter().map(|waiter| waiter.wait.sequence).eq([0, 1, 2, 3, 4, 5, 6, 7, 9, 10]));
    assert_eq!(waiters.get_next_deadline(), Some(Timestamp(89)));
    assert_eq!(waiters.pop_expired(Timestamp(90)).map(|waiter| waiter.caller), Some(4));
    assert_eq!((waiters.pop_expired(Timestamp(90)), waiters.count_waiters(callee)), (None, (1, 1)));
}

#[test]
fn open_calls_outlast_the_smaller_windows_of_a_grown_cluster() {
    let limits = Limits { callee_credit_count: 100, ..Limits::default() };
    let (mut credits, grown_registry) = (Credits::new(&build_registry(1, limits.clone())), build_registry(4, limits));
    let (callee, open_count) = (build_callee(1), credits.count_available(build_callee(1), 1));
    (0..open_count).for_each(|_| credits.acquire_credit(callee, 1, CALL_BYTES));
    credits.apply_registry(&grown_registry);
    assert_eq!((open_count, credits.count_available(callee, 1)), (80, 0));
    assert_eq!(credits.count_available(Callee { group: GroupId(3), name_hash: 2 }, 1), 20);
    (0..open_count).for_each(|_| credits.release_credit(callee, 1, CALL_BYTES));
    assert_eq!(credits, Credits::new(&grown_registry));
}

#[test]
fn open_calls_never_exceed_what_their_destination_reserves() {
    for seed in 0..200 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut credits = Credits::new(&build_registry([2, 60, 500][seed as usize % 3], Limits::default()));
        let window_bytes = 1 << random.random_range(14..30);
        let max_bytes = credits.compute_max_open_bytes(window_bytes);
        let bytes = random.random_range(0..16 << 10);
        credits.set_grant(
            GroupId(0),
            Grant { window_bytes, moved_caller_bytes: bytes, largest_moved_call_bytes: bytes, exempt_bytes: 0 },
        );
        let max_call_bytes = ssc_types::MAX_PAYLOAD_BYTES as u32 + 256;
        assert!(credits.accepts_call(build_callee(0), 0, max_call_bytes), "seed {seed}");
        for _ in 0..5000 {
            let (callee, caller) = (build_callee(random.random_range(0..1000)), random.random_range(0..10));
            let bytes = max_call_bytes >> random.random_range(0..13);
            if credits.accepts_call(callee, caller, bytes) {
                credits.acquire_credit(callee, caller, bytes);
            }
        }
        let expected_range = window_bytes.min(credits.get_full_window_bytes())..=max_bytes;
        assert!(expected_range.contains(&credits.get_open_bytes(GroupId(0))), "seed {seed}");
    }
}

#[test]
fn retired_groups_have_no_share_of_the_byte_credits() {
    let mut registry = build_registry(8, Limits::default());
    registry.groups[4..].iter_mut().for_each(|group| group.retirement = Some(Default::default()));
    for (protocol_version, part_count) in [(4, 8), (5, 4)] {
        let mut credits = Credits::new(&build_registry(8, Limits::default()));
        registry.protocol_version = protocol_version;
        credits.apply_registry(&registry);
        let (budget_bytes, expected_bytes) =
            (registry.limits.group_credit_bytes, registry.limits.group_credit_bytes / part_count);
        assert_eq!([credits.get_full_window_bytes(), credits.divide_among_sources(budget_bytes)], [expected_bytes; 2]);
    }
}
