//! A peer proves a rollback only after the replica has voted again (R4).

use std::time::Duration;

use ssc_consensus::{
    Action, BlockId, Lock, Message, Phase, Progress, Rank, Recipient, Rejoin, Vote, build_rejoin_statement,
    build_vote_statement,
};
use ssc_types::{Digest, GroupId, MemberIndex};

use crate::cluster::Cluster;
use crate::scenarios::{commit_blocks, start_honest_cluster};

const TIMEOUT: Duration = Duration::from_secs(30);
/// The member that is down during the restarts, and holds the forgotten votes.
const WITNESS: MemberIndex = 3;

/// Restarts `members`, certifies blocks with their votes, and then shows each a vote from before the restart.
fn prove_rollbacks_late(members: &[usize]) -> Cluster {
    let mut cluster = restart_members(4, members);
    prove_rollbacks(&mut cluster, members);
    for &index in members {
        assert_eq!(cluster.get_status(index).unwrap().phase, Phase::Recovering, "member {index}");
    }
    cluster
}

fn restart_members(member_count: usize, members: &[usize]) -> Cluster {
    let mut cluster = start_honest_cluster(member_count);
    cluster.crash_node(WITNESS.into());
    for &index in members {
        cluster.crash_node(index);
        cluster.start_node(index);
    }
    commit_blocks(&mut cluster, 5, TIMEOUT);
    cluster.run_for(Duration::from_millis(100));
    cluster
}

fn prove_rollbacks(cluster: &mut Cluster, members: &[usize]) {
    let block = BlockId { rank: Rank { view: 0, height: 6 }, digest: Digest([9; 32]) };
    let statement = build_vote_statement(&cluster.registry.get_scope(GroupId(0)), &block);
    for &index in members {
        let (now, vote) =
            (cluster.get_now(index), Vote { block, signature: cluster.keys[index].identity.sign(&statement) });
        let consensus = &mut cluster.nodes[index].process.as_mut().unwrap().consensus;
        consensus.handle_peer_connected(now, WITNESS);
        let nonce = std::iter::from_fn(|| consensus.poll_action()).find_map(|action| match action {
            Action::Send { to: Recipient::Member(WITNESS), message: Message::Probe { nonce }, .. } => Some(nonce),
            _ => None,
        });
        let progress = Box::new(Progress { certificate: None, lock: Lock::Genesis, timeout_certificate: None });
        let response = Message::ProbeResponse { nonce: nonce.unwrap(), progress, vote: Some(vote) };
        consensus.handle_message(now, WITNESS, response).unwrap();
    }
}

#[test]
fn a_late_proof_stops_the_votes_until_a_rejoin_is_certified() {
    let mut cluster = prove_rollbacks_late(&[1]);
    cluster.checker.record_wipe(1);
    let height = cluster.get_committed_height();
    cluster.submit_work(1);
    cluster.run_for(TIMEOUT);
    assert_eq!(cluster.get_committed_height(), height);
    cluster.start_node(WITNESS.into());
    assert!(cluster.run_until(TIMEOUT, |cluster| cluster.is_active(1)), "{}", cluster.describe_nodes());
}

#[test]
fn late_proofs_for_more_than_f_members_do_not_halt_the_group() {
    for members in [&[1, 2][..], &[0, 1], &[0, 1, 2]] {
        let mut cluster = prove_rollbacks_late(members);
        cluster.start_node(WITNESS.into());
        commit_blocks(&mut cluster, 3, TIMEOUT);
        assert!(cluster.run_until(TIMEOUT, |cluster| (0..4).all(|index| cluster.is_active(index))), "{members:?}");
    }
}

#[test]
fn late_proofs_at_different_times_do_not_halt_a_group_of_seven() {
    for first_count in [1, 2] {
        let mut cluster = restart_members(7, &[0, 1, 2]);
        cluster.crash_node(6);
        let (first_members, other_members) = [0, 1, 2].split_at(first_count);
        for members in [first_members, other_members] {
            prove_rollbacks(&mut cluster, members);
            assert_eq!(cluster.get_status(0).unwrap().phase, Phase::Recovering);
            cluster.submit_work(1);
            cluster.run_for(Duration::from_millis(1100));
        }
        commit_blocks(&mut cluster, 3, TIMEOUT);
    }
}

#[test]
fn rejoin_from_before_a_state_sync_does_not_end_a_recovery() {
    let mut cluster = restart_members(4, &[1]);
    let (now, nonce, height) = (cluster.get_now(1), [7; 16], 1);
    let statement = build_rejoin_statement(&cluster.registry.get_scope(GroupId(0)), &nonce, height);
    let rejoin = Rejoin { member: 2, nonce, height, signature: cluster.keys[2].identity.sign(&statement) };
    let consensus = &mut cluster.nodes[1].process.as_mut().unwrap().consensus;
    consensus.handle_message(now, 2, Message::Rejoin(rejoin)).unwrap();
    // The sync skips the block that has ordered the rejoin.
    let root = consensus.get_highest_certificate().unwrap().header.clone();
    consensus.reset_root(now, &root);
    prove_rollbacks(&mut cluster, &[1]);
    assert_eq!(cluster.get_status(1).unwrap().phase, Phase::Recovering);
}

#[test]
fn recovering_member_repeats_its_rejoin_for_a_probe() {
    let mut cluster = prove_rollbacks_late(&[1]);
    let now = cluster.get_now(1);
    let consensus = &mut cluster.nodes[1].process.as_mut().unwrap().consensus;
    while consensus.poll_action().is_some() {}
    consensus.handle_message(now, 2, Message::Probe { nonce: [7; 16] }).unwrap();
    let mut actions = std::iter::from_fn(|| consensus.poll_action());
    assert!(
        actions
            .any(|action| matches!(action, Action::Send { to: Recipient::Member(2), message: Message::Rejoin(_), .. }))
    );
}
