//! The stateless decoders. The first byte of an input selects one.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::LazyLock;

use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use ssc_bench::workload::Workload;
use ssc_client::json::{convert_to_cbor, convert_to_json};
use ssc_replica::{BatchList, BatchReference, PeerMessage};
use ssc_types::*;
use ssc_value::schema::{MethodKind, Schema, SchemaWriter, Usage, ValueSource, check_value, is_subtype};

use crate::frame::FrameDecoder;
use crate::hello::{Claim, decode_hello, encode_hello};
use crate::record::split_records;

static REGISTRY: LazyLock<Registry> =
    LazyLock::new(|| ssc_crypto::deal_cluster(&[1, 4], |id| id.to_string(), [1; 32]).0);

struct Decoder {
    check_input: fn(&[u8]),
    build_seeds: fn() -> Vec<Vec<u8>>,
}

const DECODERS: [Decoder; 11] = [
    Decoder { check_input: check_peer_message, build_seeds: || list_recorded_messages(false) },
    Decoder { check_input: check_client_message, build_seeds: || list_recorded_messages(true) },
    Decoder { check_input: check_server_message, build_seeds: crate::replica::list_server_messages },
    Decoder { check_input: check_batch_list, build_seeds: build_batch_lists },
    Decoder { check_input: check_frames, build_seeds: || vec![b"\x03\x02\0\0\0ab\x01\xff\xff\xff\0\0\0\0".into()] },
    Decoder { check_input: check_hello, build_seeds: build_hellos },
    Decoder { check_input: check_cbor, build_seeds: || JSON_SEEDS.map(|text| convert_to_cbor(text).unwrap()).into() },
    Decoder { check_input: check_json, build_seeds: || JSON_SEEDS.map(Vec::from).into() },
    Decoder { check_input: check_workload, build_seeds: || WORKLOAD_SEEDS.map(Vec::from).into() },
    Decoder { check_input: check_cluster_file, build_seeds: || vec![toml::to_string(&*REGISTRY).unwrap().into()] },
    Decoder { check_input: check_schema, build_seeds: || vec![SAMPLE_SCHEMA.encode()] },
];

const JSON_SEEDS: [&str; 4] = [
    r#"{"Record":{"wide":-170141183460469231731687303715884105728,"text":"é\n","entries":{"$map":[[1,null]]}}}"#,
    r#"{"List":["Unit",{"Pair":[18446744073709551615,true]},{"Bytes":{"$bytes":"00ff"}}]}"#,
    r#"[1.5,-0.0,1e300,{"$cbor":"f97e00"},{"$cbor":"9f7f6161ffbf0102ffff"},{"$map":[["a",1],["a",2]]}]"#,
    r#""Unit""#,
];
const WORKLOAD_SEEDS: [&[u8]; 2] =
    [include_bytes!("../../workloads/beryl_peak.toml"), include_bytes!("../../workloads/faults.toml")];

/// Checks that the selected decoder does not panic, and that what it accepts survives a round trip.
pub fn check_input(input: &[u8]) {
    if let Some((&index, content)) = input.split_first() {
        (DECODERS[usize::from(index) % DECODERS.len()].check_input)(content);
    }
}

/// Returns valid inputs of every decoder.
pub fn build_seeds() -> Vec<Vec<u8>> {
    let prefix_seeds = |(index, decoder): (u8, Decoder)| {
        (decoder.build_seeds)().into_iter().map(move |seed| [vec![index], seed].concat())
    };
    (0..).zip(DECODERS).flat_map(prefix_seeds).collect()
}

fn list_recorded_messages(is_from_client: bool) -> Vec<Vec<u8>> {
    let transcripts = crate::replica::build_seeds();
    let records = transcripts.iter().flat_map(|transcript| split_records(transcript));
    records
        .filter(|(kind, _)| (*kind == crate::replica::CLIENT) == is_from_client)
        .map(|record| record.1.into())
        .collect()
}

fn build_batch_lists() -> Vec<Vec<u8>> {
    let batches = vec![BatchReference { digest: Digest([7; 32]), size: 1000 }; 2];
    vec![BatchList { batches, is_clock_stepped: false, loaded_module_id: Some(1) }.encode().into()]
}

fn build_hellos() -> Vec<Vec<u8>> {
    [None, Some(ReplicaId { group: GroupId(0), member: 0 })]
        .map(|id| encode_hello(&REGISTRY.clone().into(), id, (ssc_types::PROTOCOL_VERSION, 1)).into())
        .into()
}

fn check_round_trip<T: Serialize + DeserializeOwned + Debug>(input: &[u8]) -> Option<T> {
    let value: T = codec::decode(input).ok()?;
    let encoded = codec::encode(&value);
    assert_eq!(codec::encode(&codec::decode::<T>(&encoded).unwrap()), encoded, "{value:?}");
    Some(value)
}

fn check_peer_message(input: &[u8]) {
    check_round_trip::<PeerMessage>(input);
}

fn check_client_message(input: &[u8]) {
    if let Some(ClientMessage::Submit { request, .. }) = check_round_trip(input) {
        let _ = ssc_execution::validate_request(&request);
    }
}

fn check_server_message(input: &[u8]) {
    if let Some(ServerMessage::Replies(replies)) = check_round_trip(input) {
        let result = ssc_client::verify_replies(&REGISTRY, GroupId(0), &replies, |_| Some(Default::default()));
        assert!(result.is_err(), "replies that the group never signed verify: {replies:?}");
    }
}

fn check_batch_list(input: &[u8]) {
    if let Ok(list) = BatchList::decode(input, &REGISTRY.limits) {
        let size: u64 = list.batches.iter().map(|batch| u64::from(batch.size)).sum();
        assert!(size <= REGISTRY.limits.max_block_bytes, "{list:?}");
    }
}

/// The frames do not depend on how the stream is split into reads.
fn check_frames(input: &[u8]) {
    const LIMIT_BYTES: usize = 300;
    let Some((&read_bytes, stream)) = input.split_first() else { return };
    let decode_frames = |read_bytes: usize| {
        let (mut decoder, mut frames) = (FrameDecoder::default(), Vec::new());
        for mut chunk in stream.chunks(read_bytes) {
            while let Some(frame) = decoder.decode_frame(&mut chunk, LIMIT_BYTES).transpose() {
                frames.push(frame.ok());
                if frames.last() == Some(&None) {
                    return frames;
                }
            }
            assert!(chunk.is_empty() && decoder.get_buffered_bytes() <= LIMIT_BYTES);
        }
        frames
    };
    assert_eq!(decode_frames(usize::from(read_bytes) + 1), decode_frames(usize::MAX));
}

/// A hello authenticates only the replica whose key was proved.
fn check_hello(input: &[u8]) {
    let (proved_id, member) = REGISTRY.iter_replicas().next().unwrap();
    let Ok(hello) = decode_hello(REGISTRY.cluster, ssc_types::PROTOCOL_VERSION, input) else { return };
    let replica = hello.replica.map(|(id, _)| id);
    if let Ok(crate::Remote::Replica(id)) =
        (Claim { replica, proved_key: Some(member.key), rules: (hello.version, 1) }).authenticate(&REGISTRY, None, None)
    {
        assert_eq!(id, proved_id);
    }
}

#[derive(Debug, PartialEq, Serialize, Deserialize, ssc_sdk::Value)]
enum Sample {
    Unit,
    Pair(u64, bool),
    Bytes(ssc_sdk::Bytes),
    List(Vec<Sample>),
    Record { wide: i128, text: Option<String>, entries: BTreeMap<i32, Option<char>> },
}

static SAMPLE_SCHEMA: LazyLock<Schema> = LazyLock::new(|| {
    let mut writer = SchemaWriter::new("Samples");
    let describe_sample = <Sample as ssc_value::Encode>::describe_type;
    writer.begin_storage_field("samples\0", "u8", &[("index", 0)]);
    describe_sample(&mut writer);
    writer.begin_method(MethodKind::Query, "get_sample", false, 0);
    describe_sample(&mut writer);
    Schema::decode(&writer.into_bytes()).unwrap()
});

fn check_schema(input: &[u8]) {
    let Ok(schema) = Schema::decode(input) else { return };
    let copy = Schema::decode(&schema.encode()).unwrap();
    for (field, copied_field) in schema.storage_fields.iter().zip(&copy.storage_fields) {
        assert!(is_subtype(schema.get_type(field.node), copy.get_type(copied_field.node), Usage::Storage));
    }
}

fn check_cbor(input: &[u8]) {
    for source in [ValueSource::Storage, ValueSource::Service, ValueSource::Client] {
        let is_valid = check_value(&SAMPLE_SCHEMA, SAMPLE_SCHEMA.storage_fields[0].node, input, source).is_ok();
        assert_eq!(ssc_value::codec::decode::<Sample>(input, source).is_ok(), is_valid, "{source:?}");
    }
    let _ = ssc_sdk::cbor::decode::<IgnoredAny>(input);
    let _ = ssc_sdk::cbor::decode::<serde_json::Value>(input);
    if let Ok(sample) = ssc_sdk::cbor::decode::<Sample>(input) {
        assert_eq!(ssc_sdk::cbor::decode::<Sample>(&ssc_sdk::cbor::encode(&sample)).unwrap(), sample);
    }
    let json = convert_to_json(input);
    match convert_to_cbor(json.get()) {
        Ok(cbor) => assert_eq!(convert_to_json(&cbor).get(), json.get()),
        // Only malformed CBOR has no way back.
        Err(error) => assert!(json.get().contains(r#"{"$cbor":"#), "{json}: {error}"),
    }
}

fn check_json(input: &[u8]) {
    if let Some(cbor) = str::from_utf8(input).ok().and_then(|text| convert_to_cbor(text).ok()) {
        check_cbor(&cbor);
    }
}

fn check_workload(input: &[u8]) {
    let Some(workload) = str::from_utf8(input).ok().and_then(|text| Workload::parse_text(text).ok()) else { return };
    for group_count in [1, 60, MAX_GROUP_COUNT] {
        let population = workload.population.scale_to_groups(group_count);
        population.format_service_name("beryl", population.get_service_count() - 1);
        population.get_page_layout();
        population.get_timeline_layout();
    }
}

fn check_cluster_file(input: &[u8]) {
    let Some(registry) = toml::from_slice::<Registry>(input).ok().filter(|registry| registry.validate().is_ok()) else {
        return;
    };
    for slot in [0, 1, Slot::MAX] {
        let group = registry.route_slot(slot);
        assert!(registry.groups[group.to_index()].first_slot <= slot);
        ssc_execution::compute_genesis_header(&registry, group);
    }
    ssc_messaging::Credits::new(&registry);
}
