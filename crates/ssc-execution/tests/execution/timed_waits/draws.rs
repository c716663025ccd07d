use ssc_crypto::{CoinId, CoinProof, KeyGenerationSecret, ReplicaKeys, SigningKey};

use super::*;
use crate::moves::{build_order, build_scope};
use crate::program::{Instruction, Operand, assert_replied};
use crate::registry::{build_payload, sign_change};

/// Returns the keys of the only member of `group`, as the harness has dealt them.
fn derive_keys(group: usize) -> ReplicaKeys {
    ssc_crypto::deal_cluster(&[1, 1], |id| id.to_string(), [3; 32]).1.remove(group).remove(0)
}

fn build_proof(group: usize, id: CoinId) -> CoinProof {
    CoinProof { id, shares: vec![derive_keys(group).group_share.create_coin_share(&id)] }
}

fn list_coins(cluster: &Cluster, group: usize) -> Vec<CoinId> {
    cluster.groups[group].replica.executor.list_pending_coins().iter().map(|coin| coin.id).collect()
}

/// Runs a block of `group` with the proofs of its pending coins.
fn reveal_coins(cluster: &mut Cluster, group: usize) {
    let mut payload = std::mem::take(&mut cluster.groups[group].payload);
    payload.coins = list_coins(cluster, group).into_iter().map(|id| build_proof(group, id)).collect();
    cluster.run_block(group, Some(payload));
}

/// Completes the next key of group 0.
fn generate_key(cluster: &mut Cluster) {
    let secret = KeyGenerationSecret::generate(&mut <rand_chacha::ChaCha8Rng as rand::SeedableRng>::seed_from_u64(0));
    for _ in 0..3 {
        let attempt = cluster.groups[0].replica.executor.get_key_generation().unwrap();
        let key_generation = secret.build_message(&attempt.transcript, &derive_keys(0).identity).map(Box::new);
        cluster.run_block(0, Some(ssc_execution::Payload { key_generation, ..Default::default() }));
    }
}

#[track_caller]
fn wait_for_bytes(cluster: &mut Cluster, id: RequestId) -> Bytes {
    let outcome = wait_without_timeout(cluster, id);
    let RequestOutcome::Completed(CallOutcome::Replied(result)) = outcome else { panic!("no reply: {outcome:?}") };
    assert!(result.len() == 35 && result.starts_with(&[0, 0x58, 32]), "{result:?}");
    result
}

#[test]
fn draw_ends_only_with_the_proof_of_its_own_coin() {
    let (mut cluster, service) = create_cluster(build_limits());
    let sibling = cluster.submit_update(&service, "draw", "");
    let [first, second] = [(); 2].map(|()| start_update(&mut cluster, &service, "draw", ""));
    let [first_coin, second_coin] = list_coins(&cluster, 0).try_into().unwrap();
    let renamed_proof = CoinProof { id: first_coin, ..build_proof(0, second_coin) };
    let empty_proof = CoinProof { id: first_coin, shares: Vec::new() };
    let coins = vec![
        build_proof(1, first_coin),
        renamed_proof,
        empty_proof,
        build_proof(0, second_coin),
        build_proof(0, second_coin),
    ];
    cluster.time = cluster.time.add_ms(86_400_000);
    cluster.run_block(0, Some(ssc_execution::Payload { coins, ..Default::default() }));
    let second_bytes = wait_for_bytes(&mut cluster, second);
    assert_eq!((list_coins(&cluster, 0), cluster.outcomes.get(&first)), (vec![first_coin], None));
    reveal_coins(&mut cluster, 0);
    let [first_bytes, sibling_bytes] = [first, sibling].map(|id| wait_for_bytes(&mut cluster, id));
    assert!(first_bytes != sibling_bytes && first_bytes != second_bytes);
    finish_test(cluster);
}

#[test]
fn further_draws_wait_for_a_coin_and_a_deletion_ends_them_all() {
    let (mut cluster, service) = create_cluster(build_limits());
    let ids = [(); 10].map(|()| start_update(&mut cluster, &service, "draw", ""));
    assert_eq!(list_coins(&cluster, 0).len(), ssc_execution::MAX_PENDING_COIN_COUNT);
    assert_eq!(cluster.groups[0].replica.executor.get_next_work_time(), None);
    reveal_coins(&mut cluster, 0);
    assert_eq!(list_coins(&cluster, 0).len(), 1);
    wait_for_bytes(&mut cluster, ids[7]);
    cluster.submit_delete(&service);
    assert_eq!(expect_failure(&wait_without_timeout(&mut cluster, ids[9])), (FailureReason::Aborted, true));
    assert_eq!(list_coins(&cluster, 0), []);
    finish_test(cluster);
}

#[test]
fn handoff_waits_for_assigned_draws_and_takes_the_later_ones_along() {
    let (mut cluster, service) = create_cluster(build_limits());
    let first = start_update(&mut cluster, &service, "draw", "");
    let status = cluster.start_move(GroupId(0), build_order(build_scope(&service), 1));
    cluster.run_rounds(200);
    let second = start_update(&mut cluster, &service, "draw", "");
    assert_eq!((cluster.find_host(&service), list_coins(&cluster, 0).len()), (Some(GroupId(0)), 1));
    reveal_coins(&mut cluster, 0);
    assert_eq!(cluster.wait_for_move(&status, MoveStatus::has_ended).phase, MovePhase::Finished);
    assert_eq!([0, 1].map(|group| list_coins(&cluster, group).len()), [0, 1]);
    reveal_coins(&mut cluster, 1);
    assert_ne!(wait_for_bytes(&mut cluster, first), wait_for_bytes(&mut cluster, second));
    assert_eq!(cluster.sum_statistic(|statistics| statistics.reassigned_draw_count), 0);
    finish_test(cluster);
}

#[test]
fn handover_waits_for_assigned_draws_and_postpones_the_later_ones() {
    let (mut cluster, service) = create_cluster(build_limits());
    let first = start_update(&mut cluster, &service, "draw", "");
    let change = RegistryChange::ReplaceMembers { group: GroupId(0), epoch: 0, replacements: Vec::new() };
    cluster.run_block(0, Some(build_payload(&[&sign_change(&cluster.registry, change)])));
    generate_key(&mut cluster);
    start_update(&mut cluster, &service, "draw", "");
    let executor = &cluster.groups[0].replica.executor;
    assert!(executor.get_key_generation().unwrap().transcript.get_group_key().is_some());
    assert_eq!((&executor.get_header().handover, list_coins(&cluster, 0).len()), (&None, 1));
    reveal_coins(&mut cluster, 0);
    assert!(cluster.groups[0].replica.executor.get_header().handover.is_some());
    assert_eq!((list_coins(&cluster, 0), cluster.groups[0].count_queue_entries("draws")), (vec![], 1));
    wait_for_bytes(&mut cluster, first);
    cluster.verify_replay(0);
}

#[test]
fn blocks_of_a_restore_do_not_hand_over_when_the_last_draw_ends() {
    let (mut cluster, service) = create_cluster(build_limits());
    start_update(&mut cluster, &service, "draw", "");
    let change = RegistryChange::ReplaceMembers { group: GroupId(0), epoch: 0, replacements: Vec::new() };
    cluster.run_block(0, Some(build_payload(&[&sign_change(&cluster.registry, change)])));
    generate_key(&mut cluster);
    cluster.groups[0].replica.executor.abandon_upgrade();
    reveal_coins(&mut cluster, 0);
    assert_eq!((&cluster.groups[0].replica.executor.get_header().handover, list_coins(&cluster, 0)), (&None, vec![]));
}

/// Orders the upgrade of group 0, and completes its key generation.
fn start_upgrade(cluster: &mut Cluster) {
    let (group, fingerprint) = (GroupId(0), "0".into());
    let release = ssc_types::Release { protocol_version: ssc_types::PROTOCOL_VERSION + 1, fingerprint };
    let changes = vec![
        RegistryChange::ChangeMembers(ssc_types::MemberChange::new(group, 0)),
        RegistryChange::UpgradeGroup { group, epoch: 0, release },
    ];
    let record = ssc_crypto::sign_changes(&cluster.registry, changes, &[SigningKey::from_seed(OPERATOR_SEED)]);
    cluster.run_block(0, Some(build_payload(&[&record])));
    generate_key(cluster);
}

/// Returns whether group 0 freezes its state while group 1 is down, after a move to that group has reached `phase`.
fn is_frozen_during_outage(phase: MovePhase) -> bool {
    let (mut cluster, service) = create_cluster(build_limits());
    let status = cluster.start_move(GroupId(0), build_order(build_scope(&service), 1));
    match phase {
        MovePhase::Installing => cluster.wait_for_handoff(&service),
        _ => drop(cluster.wait_for_move(&status, |status| status.phase == phase)),
    }
    cluster.groups[1].is_down = true;
    start_upgrade(&mut cluster);
    (0..200).any(|_| {
        cluster.run_block(0, Some(Default::default()));
        cluster.groups[0].replica.executor.get_header().is_frozen()
    })
}

#[test]
fn group_upgrades_while_the_destination_of_a_finished_move_is_down() {
    assert!(is_frozen_during_outage(MovePhase::Finished));
}

/// The expected failure of suspects-15.
#[test]
#[should_panic(expected = "the upgrade waits for group 1")]
fn group_upgrades_while_the_destination_of_its_handoff_is_down() {
    assert!(is_frozen_during_outage(MovePhase::Installing), "the upgrade waits for group 1");
}

#[test]
fn upgrade_that_waits_for_a_move_postpones_no_draw() {
    let (mut cluster, service) = create_cluster(build_limits());
    let order = ssc_types::MoveOrder { max_bytes_per_second: 1024, ..build_order(build_scope(&service), 1) };
    let status = cluster.start_move(GroupId(0), order);
    cluster.wait_for_move(&status, |status| status.phase == MovePhase::Copying);
    cluster.groups[1].is_down = true;
    start_upgrade(&mut cluster);
    let id = start_update(&mut cluster, &service, "draw", "");
    assert!(cluster.groups[0].replica.executor.get_key_generation().unwrap().transcript.get_group_key().is_some());
    assert_eq!(list_coins(&cluster, 0).len(), 1);
    reveal_coins(&mut cluster, 0);
    wait_for_bytes(&mut cluster, id);
    cluster.verify_replay(0);
}

#[test]
fn draws_of_all_services_and_invocations_take_turns() {
    let (mut cluster, _) = create_cluster(Limits::default());
    let [older, newer] = cluster.deploy_program_services();
    let build_round = |draw_count| {
        [
            Instruction::new("draw_random_bytes", []).with_repetitions(draw_count),
            Instruction::new("suspend", [Operand::Handles(draw_count), Operand::Number(0)]),
        ]
    };
    // These fill 12 coins.
    let heavy_ids = Vec::from_iter((0..8).map(|_| cluster.submit_program(&older, &build_round(12_288))));
    while cluster.groups[0].count_queue_entries("suspended_invocations") < 8 {
        cluster.run_rounds(1);
    }
    let [neighbour_id, sibling_id] = [&newer, &older].map(|service| cluster.submit_program(service, &build_round(1)));
    let mut count_blocks = |id| {
        let mut block_count = 0;
        while !cluster.outcomes.contains_key(&id) {
            reveal_coins(&mut cluster, 0);
            block_count += 1;
        }
        assert_replied(&cluster.wait_for_outcome(id));
        block_count
    };
    assert_eq!(count_blocks(neighbour_id), 2);
    assert!(count_blocks(sibling_id) <= 1);
    heavy_ids.into_iter().for_each(|id| _ = count_blocks(id));
    finish_test(cluster);
}

#[test]
fn drawn_value_outlasts_a_full_group_and_a_move() {
    use crate::program::{Instruction, Operand::*};
    let suspend = || Instruction::new("suspend", [Handles(1), Number(0)]);
    for (has_second_await, has_move) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut cluster = Cluster::new(2, Limits { group_storage_bytes: 4 << 20, ..build_limits() });
        let [service, neighbour] = cluster.deploy_program_services();
        let await_sleep = [Instruction::new("sleep", [Number(1)]), suspend()];
        let mut program = vec![
            Instruction::new("draw_random_bytes", []),
            suspend(),
            Instruction::new("take_result", [LastHandle, Buffer]),
        ];
        program.extend(await_sleep.iter().filter(|_| has_second_await).cloned());
        program.push(Instruction::new("storage_put", ["prize".into(), Filler(100_000)]));
        program.push(Instruction::new("reply", [Buffer, Number(0)]));
        let id = cluster.submit_program(&service, &program);
        for index in 0..60 {
            let write = Instruction::new("storage_put", [format!("{index}").as_str().into(), Filler(90_000)]);
            let id = cluster.submit_program(&neighbour, &[&await_sleep[..], &[write]].concat());
            cluster.wait_for_outcome(id);
        }
        reveal_coins(&mut cluster, 0);
        cluster.run_rounds(5000 / BLOCK_INTERVAL_MS);
        assert_eq!((cluster.outcomes.get(&id), list_coins(&cluster, 0)), (None, vec![]));
        if has_move {
            cluster.move_service(&service, 1);
        } else {
            cluster.submit_delete(&neighbour);
        }
        let outcome = cluster.wait_for_outcome(id);
        assert!(
            matches!(&outcome, RequestOutcome::Completed(CallOutcome::Replied(bytes)) if bytes[..3] == [0, 0x58, 32])
        );
        assert_eq!(cluster.sum_statistic(|statistics| statistics.draw_count), 1);
        finish_test(cluster);
    }
}

#[test]
fn drawn_value_waits_for_the_space_of_its_next_suspension_until_a_deletion() {
    use crate::program::{Instruction, Operand::*};
    let mut cluster = Cluster::new(1, Limits { max_suspended_bytes: 1 << 20, ..build_limits() });
    let [service] = cluster.deploy_program_services();
    let suspend = || Instruction::new("suspend", [Handles(1), Number(0)]);
    let calls = Instruction::new("call_external", ["cards".into(), Filler(60_000), Number(100)]).with_repetitions(20);
    let id =
        cluster.submit_program(&service, &[Instruction::new("draw_random_bytes", []), suspend(), calls, suspend()]);
    cluster.run_rounds(2);
    reveal_coins(&mut cluster, 0);
    cluster.run_rounds(5000 / BLOCK_INTERVAL_MS);
    assert_eq!(cluster.outcomes.get(&id), None);
    cluster.submit_delete(&service);
    assert_eq!(expect_failure(&cluster.wait_for_outcome(id)), (FailureReason::Aborted, true));
    finish_test(cluster);
}
