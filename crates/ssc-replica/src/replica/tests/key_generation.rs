//! A faulty leader has left a message of an earlier key generation in the pool of a member.

use ssc_crypto::{KeyGeneration, KeyGenerationSecret, SigningKey};
use ssc_types::{Operators, RegistryChange, RegistryRecord, RegistryUpdate, SignedUpdate};

use super::*;

#[test]
fn uncertified_message_of_an_earlier_key_generation_does_not_block_a_handover() {
    let operator = SigningKey::from_seed([7; 32]);
    let mut group = Group::start_with_operators(Limits::default(), Operators::new([operator.get_public_key()]));
    group.is_dropped = |_, _, message| matches!(message, PeerMessage::OfferBatch { .. });
    let (now, replica) = (group.get_now(), &mut group.replicas[1]);
    let members = replica.config.get_group().members.iter().map(|member| member.key).collect();
    let earlier_generation = KeyGeneration::new(Default::default(), Default::default(), members);
    let message =
        KeyGenerationSecret::from_seed([1; 32]).build_message(&earlier_generation, &replica.config.keys.identity);
    let batch = Batch::encode(0, Payload { key_generation: Some(Box::new(message.unwrap())), ..Payload::default() });
    replica.pool.insert(now.monotonic, 1, Arc::new(batch));

    let mut history = replica.get_history().clone();
    let change = RegistryChange::ReplaceMembers { group: GroupId(0), epoch: 0, replacements: Vec::new() };
    let update = RegistryUpdate::new(history.get_registry(), vec![change]);
    let signatures = [(operator.get_public_key(), operator.sign(&update.build_statement()))].into();
    history.add_record(Arc::new(RegistryRecord::Update(SignedUpdate { update, signatures }))).unwrap();
    group.replicas.iter_mut().for_each(|replica| replica.merge_history(now, &history));
    assert!(group.run_until(5 * SECOND, |group| group.replicas[1].get_epoch() == 1));
}
