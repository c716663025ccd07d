use std::collections::BTreeSet;

use ssc_crypto::SigningKey;
use ssc_types::{Digest, GroupId, PublicKey};

use super::participant::Participant;
use super::transcript::{HostStatement, Message, Transcript};
use super::*;

fn build_host_key(index: usize) -> SigningKey {
    SigningKey::from_seed([index as u8; 32])
}

/// Two groups of 7 on 7 hosts, some of which have two members of one group.
fn build_plan() -> ClusterPlan {
    let user_key = build_host_key(99).get_public_key();
    let mut text = format!("groups = 2\noperator_keys = ['{user_key}']\ndeveloper_keys = ['{user_key}']\n");
    text.extend(
        [4, 3, 3, 1, 1, 1, 1]
            .iter()
            .enumerate()
            .map(|(index, max_replicas)| format!("[[host]]\nname = 'h{index}'\nmax_replicas = {max_replicas}\n")),
    );
    text += "[host_keys]\n";
    text.extend((0..7).map(|index| format!("h{index} = '{}'\n", build_host_key(index).get_public_key())));
    ClusterPlan::new(&toml::from_str(&text).unwrap()).unwrap()
}

/// Returns all messages up to the attestations, in a valid order.
fn run_participants(plan: &ClusterPlan) -> Vec<Message> {
    let create_participant = |index| (Participant::new(plan, build_host_key(index)).unwrap(), BTreeSet::new());
    let mut participants = Vec::from_iter((0..plan.hosts.len()).map(create_participant));
    let (mut transcript, mut messages) = (Transcript::new(plan), Vec::new());
    for _ in 0..5 {
        for (participant, steps) in &mut participants {
            for message in participant.build_messages(&transcript, steps) {
                transcript.add_message(&message).unwrap();
                messages.push(message);
            }
        }
    }
    assert!(participants.iter().all(|(participant, _)| participant.compute_keys(&transcript).is_ok()));
    messages
}

#[test]
fn a_relay_cannot_enroll_its_own_keys() {
    let plan = build_plan();
    let mut transcript = Transcript::new(&plan);
    let statement = HostStatement::Enrollment(vec![PublicKey([1; 32])]);
    let forged = transcript.sign_statement(6, statement.clone(), &build_host_key(99));
    assert_eq!(transcript.add_message(&forged), Err(InitializationError::Signature("h6".into())));
    let message = transcript.sign_statement(6, statement, &build_host_key(6));
    transcript.add_message(&message).unwrap();
    assert_eq!(transcript.add_message(&message), Err(InitializationError::Contradiction("h6".into())));
    assert_eq!(transcript.list_awaited_hosts(), ["h0", "h1", "h2", "h3", "h4", "h5"]);
}

#[test]
fn all_members_must_attest_the_result_of_their_group() {
    let plan = build_plan();
    let mut messages = run_participants(&plan);
    assert_eq!(messages, run_participants(&plan));
    let Some(Message::Host { index, statement: HostStatement::Attestation(results), .. }) = messages.pop() else {
        panic!("the last message is not an attestation");
    };
    // A host of another group sees no key generation of this one.
    let mut transcript = Transcript::new(&plan);
    for message in messages.iter().filter(|message| matches!(message, Message::Host { .. })) {
        transcript.add_message(message).unwrap();
    }
    let (mut other_key, mut other_members) = (results.clone(), results.clone());
    (other_key[0].key, other_members[0].members_digest) = (PublicKey([1; 32]), Digest([1; 32]));
    for (results, is_valid) in [(other_key, false), (other_members, false), (Vec::new(), false), (results, true)] {
        assert!(transcript.get_registry().is_none());
        let message = transcript.sign_statement(index, HostStatement::Attestation(results), &build_host_key(index));
        assert_eq!(transcript.add_message(&message).is_ok(), is_valid);
    }
    assert_eq!(transcript.get_registry().unwrap().get_scope(GroupId(1)).cluster, plan.get_cluster_id());
    let result = Participant::new(&plan, build_host_key(0)).unwrap().compute_keys(&transcript);
    assert_eq!(result.unwrap_err(), InitializationError::UnexpectedMessage);
}
