//! Slices that a faulty replica or a faulty group produces. The messages here also pin the wire format.

use rand::{Rng, SeedableRng};
use ssc_execution::Payload;
use ssc_messaging::{CertifiedStreams, Slice, Streams};
use ssc_sdk::CallError;
use ssc_types::*;

use crate::harness::*;

/// Returns a slice in which group 2 sends `messages` to group 0.
pub fn build_slice(registry: &Registry, messages: &[Bytes]) -> Slice {
    let mut state = MemoryState::default();
    let mut streams = Streams::load(registry, GroupId(2), &state).unwrap();
    messages.iter().for_each(|message| streams.push_message(GroupId(0), message, false));
    let snapshot = streams.finish_block(&mut state, Timestamp(1)).unwrap();
    let header = Header { stream_root: snapshot.get_root(), ..Header::default() };
    let certified =
        CertifiedStreams::new(registry, GroupId(2), &Certificate { header, signature: Signature::default() }, snapshot);
    certified.build_slice(&state, GroupId(0), 0, usize::MAX).unwrap().unwrap().0
}

fn encode_call(caller: &str, callee: &str, text: &str) -> Bytes {
    let caller_item = (0u8, (1u64, 1u64), (0u8, caller), 1u32, false);
    let payload_item = (1u8, "append", encode_cbor(&(text,)), None::<u64>);
    codec::encode(&(caller_item, payload_item, (2u8, 1u32, (0u8, callee))))
}

fn encode_response(invocation_id: u64) -> Bytes {
    codec::encode(&((3u8, 1u64, invocation_id), (4u8, 1u32, CallOutcome::Replied(encode_cbor(&999)))))
}

#[test]
fn foreign_callers_unmatched_responses_and_repeated_slices_change_nothing() {
    let (mut cluster, [service, callee, faulty]) = Cluster::with_services(build_limits(), [0, 1, 2]);
    cluster.groups[1].is_down = true;
    cluster.groups[2].is_down = true;
    let id = cluster.submit_update(&service, "append_to_all", ([&callee], 1));
    cluster.run_rounds(1);
    let mut messages = vec![encode_call(&callee, &service, "impersonated"), encode_call(&faulty, &service, "genuine")];
    messages.extend((0..10).map(encode_response));
    let slice = build_slice(&cluster.registry, &messages);
    for (group, expected_count) in [(0, 12), (0, 0), (1, 0)] {
        cluster.run_block(group, Some(Payload { slices: vec![slice.clone(); 2], ..Payload::default() }));
        assert_eq!(cluster.groups[group].statistics.inducted_message_count, expected_count);
    }
    assert_eq!(cluster.list_lines(&service), ["genuine"]);
    cluster.groups[1].is_down = false;
    assert_eq!(cluster.wait_for_reply::<Vec<Result<u64, CallError>>>(id), [Ok(1)]);
}

#[test]
fn malformed_messages_do_not_fail_the_block() {
    let (mut cluster, [service, faulty]) = Cluster::with_services(build_limits(), [0, 2]);
    cluster.groups[2].is_down = true;
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let original = [encode_call(&faulty, &service, "text"), encode_response(1)].concat();
    let mutate_message = |_| {
        let mut message = original.repeat(2);
        for _ in 0..random.random_range(1..4) {
            message[random.random_range(0..2 * original.len())] = random.random::<u8>() >> random.random_range(0..8);
        }
        message.truncate(random.random_range(0..4 * original.len()));
        Bytes::from(message)
    };
    let slices = vec![build_slice(&cluster.registry, &(0..5000).map(mutate_message).collect::<Vec<_>>())];
    cluster.run_block(0, Some(Payload { slices, ..Payload::default() }));
    assert!(cluster.groups[0].statistics.inducted_message_count > 1000);
    cluster.run_rounds(10);
    cluster.verify_replay(0);
}
