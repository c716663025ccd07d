//! Pins the wire format to `docs/protocol.md`.

use ssc_client::{PreparedRequest, SigningKey, build_call, compute_certified_statement, verify_replies};
use ssc_crypto::MerkleTree;
use ssc_types::*;

const PROTOCOL_PAGE: &str = include_str!("../../../docs/protocol.md");
const CLUSTER: ClusterId = ClusterId([0x11; 16]);
const GROUP: GroupId = GroupId(0);
const TAG: RequestTag = 9;

/// Returns the bytes of the test vector `name`, whose further lines are indented.
fn read_vector(name: &str) -> Vec<u8> {
    let (_, vectors) = PROTOCOL_PAGE.split_once("## Test vectors").unwrap();
    let (_, text) = vectors.split_once(&format!("\n{name} ")).unwrap();
    let lines = text.lines().enumerate().take_while(|(index, line)| *index == 0 || line.starts_with(' '));
    hex::decode(String::from_iter(lines.map(|(_, line)| line.trim()))).unwrap()
}

fn assert_vector(name: &str, actual: &[u8]) {
    assert_eq!(hex::encode(actual), hex::encode(read_vector(name)), "test vector {name}");
}

fn build_request() -> PreparedRequest {
    let (key, call) = (SigningKey::from_seed([0x22; 32]), build_call("dev/counter", "add", &(5,)).unwrap());
    PreparedRequest::new(
        CLUSTER,
        GROUP,
        Some(&key),
        Action::Update(call),
        Nonce([0x44; 16]),
        Timestamp(1_800_000_030_000),
    )
}

fn build_registry() -> Registry {
    let mut registry = Registry { cluster: CLUSTER, ..ssc_crypto::deal_cluster(&[1], |_| String::new(), [1; 32]).0 };
    registry.groups[0].key = SigningKey::from_seed([0x33; 32]).get_public_key();
    registry
}

#[test]
fn request_matches_the_test_vectors() {
    let request = build_request();
    assert_vector("slot", &"dev/counter".parse::<ServiceName>().unwrap().compute_slot().to_be_bytes());
    assert_vector("action", &codec::encode(&request.get_request().action));
    assert_vector("action_digest", &request.get_reference().action_digest.0);
    assert_vector("request_id", &request.get_id().0);
    assert_vector("request_statement", &request.get_id().build_statement(CLUSTER, GROUP));
    assert_vector(
        "submit",
        &codec::encode(&ClientMessage::Submit { tag: TAG, request: request.get_request().clone() }),
    );
    assert_vector("submit", &ClientMessage::encode_submit(TAG, request.get_request()));
    assert_vector("get_status", &codec::encode(&ClientMessage::GetStatus));
    let reason = DeclineReason::Overloaded { retry_after_ms: 200 };
    assert_vector("declined", &codec::encode(&ServerMessage::Declined { tag: TAG, reason }));
}

#[test]
fn replies_match_the_test_vectors() {
    let (request, registry) = (build_request(), build_registry());
    let find_request = |tag| (tag == TAG).then_some((request.get_id(), request.get_request().nonce));
    let Ok(ServerMessage::Replies(replies)) = codec::decode(&read_vector("replies")) else {
        panic!("expected replies")
    };
    let outcome = RequestOutcome::Completed(CallOutcome::Replied(vec![5].into()));
    let leaf = outcome.compute_leaf(&request.get_id(), &request.get_request().nonce);
    assert_eq!(replies.replies, [Reply { tag: TAG, leaf_index: 1, outcome }]);
    assert_vector("reply_leaf", &leaf.0);
    assert_vector("reply_root", &MerkleTree::new(vec![Digest([0x55; 32]), leaf, Digest([0x66; 32])]).get_root().0);
    assert_vector("group_key", &registry.groups[0].key.0);
    assert_vector(
        "header_statement",
        &compute_certified_statement(&registry, GROUP, &replies, find_request).unwrap().statement,
    );
    assert_eq!(verify_replies(&registry, GROUP, &replies, find_request), Ok(()));
}

#[test]
fn no_bit_flip_changes_what_verified_replies_assert() {
    let (request, registry, message) = (build_request(), build_registry(), read_vector("replies"));
    let verify_message = |message: &[u8]| {
        let Ok(ServerMessage::Replies(replies)) = codec::decode(message) else { return None };
        let find_request = |tag| (tag == TAG).then_some((request.get_id(), request.get_request().nonce));
        verify_replies(&registry, GROUP, &replies, find_request).ok().map(|()| (replies.header, replies.replies))
    };
    let original = verify_message(&message).unwrap();
    for bit_index in 0..8 * message.len() {
        let mut altered = message.clone();
        altered[bit_index / 8] ^= 1 << (bit_index % 8);
        assert!(verify_message(&altered).is_none_or(|verified| verified == original), "bit {bit_index}");
    }
}

#[test]
fn variants_have_the_documented_numbers() {
    fn list_names<T: serde::de::DeserializeOwned + std::fmt::Debug>() -> String {
        let variants = (0..).map_while(|number: u8| codec::decode::<T>(&[number]).ok());
        Vec::from_iter(variants.map(|variant| format!("{variant:?}"))).join(", ")
    }
    for names in [list_names::<RejectionReason>(), list_names::<FailureReason>(), list_names::<UnknownReason>()] {
        assert!(PROTOCOL_PAGE.contains(&format!("| {names} |")), "docs/protocol.md does not list {names}");
    }
    let (call, service) = (build_call("a/b", "c", &()).unwrap(), "a/b".parse::<ServiceName>().unwrap());
    let deploy = Action::Deploy { service: service.clone(), module: Digest([7; 32]), argument: vec![8].into() };
    let rejection = Rejection { reason: RejectionReason::NoSuchMethod, message: "m".into() };
    let failure = Failure { reason: FailureReason::LimitExceeded, has_committed: true, message: "m".into() };
    for (encoding, expected_prefix) in [
        (codec::encode(&Action::Query(call)), &b"\x01\x03a/b\x01c\x01\xf6"[..]),
        (codec::encode(&Action::Lookup(build_request().get_reference())), b"\x02\x44"),
        (codec::encode(&Action::UploadModule(vec![7].into())), b"\x03\x01\x07"),
        (codec::encode(&deploy), b"\x04\x03a/b\x07"),
        (codec::encode(&Action::Delete(service)), b"\x05\x03a/b"),
        (codec::encode(&RequestOutcome::Completed(CallOutcome::Rejected(rejection))), b"\x00\x01\x01\x01m"),
        (codec::encode(&RequestOutcome::Completed(CallOutcome::Failed(failure))), b"\x00\x02\x02\x01\x01m"),
        (codec::encode(&RequestOutcome::Expired), b"\x01"),
        (codec::encode(&RequestOutcome::Pending), b"\x02"),
        (codec::encode(&RequestOutcome::Unknown(UnknownReason::Replayed)), b"\x03\x03"),
        (codec::encode(&DeclineReason::Unavailable), b"\x01"),
        (codec::encode(&DeclineReason::Invalid("m".into())), b"\x02\x01m"),
    ] {
        assert!(encoding.starts_with(expected_prefix), "{encoding:?} does not start with {expected_prefix:?}");
    }
}
