//! Groups that lose certified blocks, and the repair of their streams.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ssc_messaging::Slice;
use ssc_sdk::{CallError, Refusal};
use ssc_types::*;

use crate::harness::*;
use crate::registry::{build_payload, sign_change};

type Forwarded = Result<Result<(), String>, CallError>;

/// Submits a call to which `callee` responds with `text`, one block after it has started.
fn submit_echo(cluster: &mut Cluster, caller: &str, callee: &str, text: &str) -> RequestId {
    cluster.submit_update(caller, "forward", (callee, "append_and_fail", (text, true, false)))
}

fn call_echo(cluster: &mut Cluster, caller: &str, callee: &str, text: &str) -> Forwarded {
    let id = submit_echo(cluster, caller, callee, text);
    cluster.wait_for_reply(id)
}

fn get_height(cluster: &Cluster, group: usize) -> Height {
    cluster.groups[group].replica.executor.get_header().height
}

fn list_faults(cluster: &Cluster) -> Vec<StreamFault> {
    let streams =
        cluster.groups.iter().flat_map(|group| group.replica.executor.get_stream_snapshot().list_broken_streams());
    streams.map(|stream| stream.fault).collect()
}

fn sign_repair(registry: &Registry) -> RegistryRecord {
    sign_change(registry, RegistryChange::RepairStreams { group: GroupId(0), peers: vec![GroupId(1)] })
}

fn is_unknown_outcome<T>(result: &Result<T, CallError>) -> bool {
    let expected = ssc_sdk::FailureReason::OUTCOME_UNKNOWN;
    matches!(result, Err(error @ CallError::Failed(failure)) if failure.reason == expected && error.may_have_committed())
}

#[test]
fn a_call_after_a_rollback_of_its_group_never_gets_the_response_to_a_lost_call() {
    for new_text in ["new", "lost"] {
        let (mut cluster, [caller, callee]) = Cluster::with_services(build_limits(), [0, 1]);
        let height = get_height(&cluster, 0);
        submit_echo(&mut cluster, &caller, &callee, "lost");
        cluster.run_rounds(3);
        cluster.restore_group(0, height);
        cluster.groups[1].is_down = true;
        let id = submit_echo(&mut cluster, &caller, &callee, new_text);
        cluster.run_rounds(1);
        cluster.groups[1].is_down = false;
        cluster.run_rounds(50);
        assert_eq!(cluster.outcomes.get(&id), None);
        assert_eq!(list_faults(&cluster), [StreamFault::OwnRollback, StreamFault::PeerRollback]);
        for (caller, callee) in [(&caller, &callee), (&callee, &caller)] {
            assert_eq!(call_echo(&mut cluster, caller, callee, "refused"), Err(Refusal::GroupUnavailable.into()));
        }

        let repair = sign_repair(&cluster.registry);
        (0..2).for_each(|group| cluster.run_block(group, Some(build_payload(&[&repair]))));
        assert!(is_unknown_outcome(&cluster.wait_for_reply::<Forwarded>(id)));
        assert_eq!(call_echo(&mut cluster, &caller, &callee, "repaired"), Ok(Err("repaired".into())));
        assert_eq!(cluster.list_lines(&callee), ["lost", "lost", "repaired", "repaired"]);
        cluster.finish_test();
    }
}

#[test]
fn a_rollback_of_the_callee_is_found_without_traffic_and_the_repair_ends_its_lost_calls() {
    let (mut cluster, [caller, callee, other]) = Cluster::with_services(build_limits(), [0, 1, 2]);
    let height = get_height(&cluster, 1);
    let [lost_id, other_id] =
        [&callee, &other].map(|callee| cluster.submit_update(&caller, "collect_unordered", (callee, [5000])));
    cluster.run_rounds(20);
    cluster.restore_group(1, height);
    cluster.run_rounds(5);
    assert_eq!(list_faults(&cluster), [StreamFault::PeerRollback, StreamFault::OwnRollback]);
    let repair = sign_repair(&cluster.registry);
    (0..3).for_each(|group| cluster.run_block(group, Some(build_payload(&[&repair]))));
    assert_eq!(cluster.wait_for_reply::<Vec<u64>>(lost_id), [u64::MAX]);
    assert_eq!(cluster.wait_for_reply::<Vec<u64>>(other_id), [5000]);
    cluster.finish_test();
}

#[test]
fn a_lost_call_that_ends_after_the_repair_does_not_answer_the_call_that_reuses_its_id() {
    // The repair allocates IDs too, so both calls have the same ID for only one of these counts.
    for lost_id_count in 0..4 {
        let (mut cluster, [caller, callee]) = Cluster::with_services(build_limits(), [0, 1]);
        let height = get_height(&cluster, 0);
        for _ in 0..lost_id_count {
            assert_eq!(cluster.call_update::<Result<u32, CallError>>(&caller, "count_hops", ([&caller],)), Ok(1));
        }
        cluster.submit_update(&caller, "call_with_timeout", (&callee, 1000, 9000));
        cluster.run_rounds(5);
        cluster.restore_group(0, height);
        let repair = sign_repair(&cluster.registry);
        (0..2).for_each(|group| cluster.run_block(group, Some(build_payload(&[&repair]))));
        // The lost call appends line 1.
        assert_eq!(cluster.call_update::<Option<u64>>(&caller, "call_with_timeout", (&callee, 2000, 9000)), Some(2));
        cluster.finish_test();
    }
}

/// Two groups that call each other, and a faulty member that batches old slices.
struct RandomRun {
    cluster: Cluster,
    services: [String; 2],
    random: ChaCha8Rng,
    registry: Registry,
    repairs: Vec<RegistryRecord>,
    /// By destination.
    old_slices: [Vec<Slice>; 2],
    /// The text of each request, and its group and height unless a rollback has lost it.
    requests: BTreeMap<RequestId, (String, Option<(usize, Height)>)>,
}

impl RandomRun {
    fn new(seed: u64) -> Self {
        let (cluster, services) = Cluster::with_services(build_limits(), [0, 1]);
        let (registry, random) = (Registry::clone(&cluster.registry), ChaCha8Rng::seed_from_u64(seed));
        let (repairs, old_slices, requests) = Default::default();
        Self { cluster, services, random, registry, repairs, old_slices, requests }
    }

    fn add_repair(&mut self) {
        let repair = sign_repair(&self.registry);
        self.registry.apply_record(&repair);
        self.repairs.push(repair);
    }

    fn apply_repairs(&mut self, group: usize) {
        self.cluster.run_block(group, Some(build_payload(&Vec::from_iter(&self.repairs))));
    }

    fn run_round(&mut self) {
        self.run_groups(0..2);
    }

    /// Runs one round in which at most `groups` make blocks and serve slices.
    fn run_groups(&mut self, groups: std::ops::Range<usize>) {
        let Self { cluster, services, random, old_slices, requests, .. } = self;
        cluster.max_slice_bytes = if random.random_bool(0.5) { 0 } else { usize::MAX };
        for (group, old_slices) in old_slices.iter_mut().enumerate() {
            old_slices.extend(cluster.pull_slices(GroupId(group as u16)));
            cluster.groups[group].is_down = !groups.contains(&group) || random.random_bool(0.3);
            if cluster.groups[group].is_down {
                continue;
            }
            if groups.len() == 2 && !old_slices.is_empty() && random.random_bool(0.3) {
                let index = random.random_range(old_slices.len().saturating_sub(8)..old_slices.len());
                cluster.groups[group].payload.slices.push(old_slices[index].clone());
            }
            if random.random_bool(0.5) {
                let text = format!("call {}", requests.len());
                let id = submit_echo(cluster, &services[group], &services[1 - group], &text);
                requests.insert(id, (text, Some((group, get_height(cluster, group) + 1))));
            }
        }
        cluster.run_rounds(1);
    }

    fn restore_group(&mut self, group: usize, min_height: Height) {
        let height = get_height(&self.cluster, group).saturating_sub(self.random.random_range(1..8)).max(min_height);
        self.cluster.restore_group(group, height);
        for (_, position) in self.requests.values_mut() {
            position.take_if(|position| position.0 == group && position.1 > height);
        }
        // The group may reuse the lost indices before it hears from its peer.
        (0..self.random.random_range(0..16)).for_each(|_| self.run_groups(group..group + 1));
    }

    /// Repairs the streams only if a group reports a fault, and checks each outcome. Returns how many were unknown.
    fn check_outcomes(mut self, seed: u64) -> usize {
        self.cluster.groups.iter_mut().for_each(|group| group.is_down = false);
        self.cluster.max_slice_bytes = usize::MAX;
        (0..2).for_each(|group| self.apply_repairs(group));
        self.cluster.run_rounds(30);
        if !list_faults(&self.cluster).is_empty() {
            assert_eq!(list_faults(&self.cluster).len(), 2, "seed {seed}: both groups stop");
            self.add_repair();
            (0..2).for_each(|group| self.apply_repairs(group));
        }
        self.cluster.drain_work();
        let mut unknown_count = 0;
        for (id, (text, position)) in self.requests {
            let outcomes = self.cluster.outcomes.remove(&id).unwrap_or_default();
            assert!(position.is_none() || !outcomes.is_empty(), "seed {seed}: {text} has no outcome");
            for result in outcomes.iter().map(decode_reply::<Forwarded>) {
                unknown_count += usize::from(is_unknown_outcome(&result));
                let expected = [Ok(Err(text.clone())), Err(Refusal::GroupUnavailable.into())];
                assert!(
                    is_unknown_outcome(&result) || expected.contains(&result),
                    "seed {seed}: {text} got {result:?}"
                );
            }
        }
        unknown_count
    }
}

/// Runs `inspection` in a block of `group` that has no slices.
fn run_inspection<T: serde::de::DeserializeOwned>(cluster: &mut Cluster, group: u16, inspection: Inspection) -> T {
    let request = cluster.build_request(Some(USER), Action::Inspect(inspection));
    let id = cluster.submit_request(GroupId(group), &request);
    let requests = std::mem::take(&mut cluster.groups[usize::from(group)].payload).requests;
    cluster.run_block(group.into(), Some(ssc_execution::Payload { requests, ..Default::default() }));
    decode_reply(&cluster.outcomes[&id][0])
}

/// Returns the head that each of two groups has from the other one.
fn list_incoming_heads(cluster: &mut Cluster) -> [Vec<(GroupId, Bytes)>; 2] {
    [1, 0].map(|source| {
        let heads: Vec<(GroupId, Bytes)> = run_inspection(cluster, source, Inspection::ListStreamHeads);
        heads.into_iter().map(|(_, head)| (GroupId(source), head)).collect()
    })
}

fn has_broken_stream(cluster: &mut Cluster, incoming_heads: [Vec<(GroupId, Bytes)>; 2]) -> bool {
    (0..).zip(incoming_heads).any(|(group, heads)| {
        run_inspection::<Option<GroupId>>(cluster, group, Inspection::FindBrokenStream(heads)).is_some()
    })
}

#[test]
fn comparison_of_heads_finds_a_rollback_before_any_slice_does() {
    // With new calls, the group reuses the indices of its lost messages.
    for (group, new_call_count) in [(0, 0), (1, 0), (0, 1), (0, 5), (1, 5)] {
        let (mut cluster, services) = Cluster::with_services(build_limits(), [0, 1]);
        let height = get_height(&cluster, group);
        call_echo(&mut cluster, &services[0], &services[1], "lost").unwrap().unwrap_err();
        cluster.drain_work();
        cluster.restore_group(group, height);
        cluster.groups[1 - group].is_down = true;
        for _ in 0..new_call_count {
            submit_echo(&mut cluster, &services[group], &services[1 - group], "new");
            cluster.run_rounds(1);
        }
        let heads = list_incoming_heads(&mut cluster);
        assert!(has_broken_stream(&mut cluster, heads), "group {group}, {new_call_count} new calls");
        assert_eq!(list_faults(&cluster), []);
    }
}

#[test]
fn comparison_of_outdated_heads_finds_no_rollback() {
    let mut run = RandomRun::new(0);
    for round_count in (0..8).cycle().take(64) {
        let heads = list_incoming_heads(&mut run.cluster);
        (0..round_count).for_each(|_| run.run_round());
        assert!(!has_broken_stream(&mut run.cluster, heads));
    }
}

#[test]
fn replayed_slices_break_no_stream() {
    for seed in 0..4 {
        let mut run = RandomRun::new(seed);
        (0..300).for_each(|_| run.run_round());
        assert_eq!(list_faults(&run.cluster), []);
        assert_eq!(run.check_outcomes(seed), 0);
    }
}

#[test]
fn random_rollbacks_and_repairs_give_each_call_its_own_response_or_an_unknown_outcome() {
    let seed_count = std::env::var("SSC_ROLLBACK_SEED_COUNT").map_or(12, |count| count.parse().unwrap());
    let mut unknown_count = 0;
    for seed in 0..seed_count {
        let mut run = RandomRun::new(seed);
        let min_height = get_height(&run.cluster, 0);
        for _ in 0..3 {
            for _ in 0..run.random.random_range(1..15) {
                run.run_round();
                if let group @ ..2 = run.random.random_range(0..4) {
                    run.apply_repairs(group);
                }
            }
            let groups = [0..1, 1..2, 0..2][run.random.random_range(0..3)].clone();
            groups.for_each(|group| run.restore_group(group, min_height));
            (0..run.random.random_range(0..15)).for_each(|_| run.run_round());
            if run.random.random_bool(0.7) {
                run.add_repair();
            }
        }
        if seed == 0 {
            run.cluster.verify_replay(seed);
        }
        unknown_count += run.check_outcomes(seed);
    }
    assert!(unknown_count > 0, "no repair has ended a call");
}

#[test]
fn inspections_of_a_backup_need_no_capacity_for_outcomes() {
    let (mut cluster, [_]) = Cluster::with_services(Limits { max_outcome_bytes: 4000, ..build_limits() }, [0]);
    let mut is_overloaded = |inspection| {
        let id = cluster.submit_action(GroupId(0), Some(USER), Action::Inspect(inspection));
        cluster.wait_for_outcome(id) == RequestOutcome::Unknown(UnknownReason::Overloaded)
    };
    assert!((0..100).any(|_| is_overloaded(Inspection::ListModules(None))));
    assert!(!is_overloaded(Inspection::ListStreamHeads));
    assert!(!is_overloaded(Inspection::FindBrokenStream(Vec::new())));
    assert!(!is_overloaded(Inspection::HasReceivedFrom(GroupId(0))));
    assert!(is_overloaded(Inspection::ListModules(None)));
}

#[test]
fn one_inspection_takes_a_head_of_every_group() {
    let (mut cluster, [_]) = Cluster::with_services(build_limits(), [0]);
    let mut is_valid = |head_count| {
        let inspection = Inspection::FindBrokenStream(vec![(GroupId(1000), vec![0; 128].into()); head_count]);
        ssc_execution::validate_request(&cluster.build_request(Some(USER), Action::Inspect(inspection))).is_ok()
    };
    assert!(is_valid(MAX_GROUP_COUNT));
    assert!(!is_valid(8 * MAX_GROUP_COUNT));
}
