//! Strict decoding discards no part of its input.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use ssc_value::cbor::{Reader, Reencode, decode, encode};

#[derive(Serialize, Deserialize)]
struct Details {
    #[serde(alias = "memo", skip_serializing_if = "Option::is_none")]
    note: Option<String>,
    ratio: Option<f32>,
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "kind")]
enum Operation {
    Deposit { details: Option<Details>, note: Option<String> },
    Close {},
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Untagged {
    Counted { count: u8 },
    Other(Details),
}

#[derive(Serialize, Deserialize)]
struct Flattened<T> {
    id: u8,
    #[serde(flatten)]
    others: T,
}

fn find_error<T: DeserializeOwned>(input: &[u8], reencode: Reencode<T>) -> Option<String> {
    assert!(decode::<T>(input).is_ok() && Reader::new(input).read_value_strictly(reencode, || false).is_ok());
    Reader::new(input).read_value_strictly(reencode, || true).err().map(|error| error.into_message())
}

/// Checks `input` both with and without the `Serialize` implementation of `T`.
#[track_caller]
fn assert_unknown_field<T: Serialize + DeserializeOwned>(input: Value, expected: Option<&str>) {
    let expected = expected.map(|name| format!("unknown field `{name}`"));
    assert_eq!(find_error::<T>(&encode(&input), |value| Some(encode(value))), expected);
    assert_eq!(find_error::<T>(&encode(&input), |_| None), expected);
}

#[test]
fn unknown_field_is_named_at_any_depth() {
    assert_unknown_field::<BTreeMap<String, Vec<Details>>>(json!({"a": [{}, {"nte": "x"}]}), Some("nte"));
    assert_unknown_field::<Operation>(json!({"kind": "Deposit", "nte": null}), Some("nte"));
    assert_unknown_field::<Operation>(json!({"kind": "Deposit", "details": {"nte": "x"}}), Some("nte"));
    let details = json!({"note": "x", "ratio": 1, "a": 1, "b": 2, "c": 3});
    assert_unknown_field::<Operation>(json!({"kind": "Deposit", "detail": details}), Some("detail"));
    assert_unknown_field::<Untagged>(json!({"cont": 1}), Some("cont"));
    assert_unknown_field::<Untagged>(json!({"count": 1, "note": "x"}), Some("note"));
    assert_unknown_field::<Flattened<Details>>(json!({"id": 1, "nte": "x"}), Some("nte"));
    assert_unknown_field::<Flattened<Option<Details>>>(json!({"id": 1, "nte": "x"}), Some("nte"));
    let operations = json!([{"kind": "Deposit", "note": "x"}, {"kind": "Close", "note": "x"}]);
    assert_unknown_field::<Vec<Operation>>(operations, Some("note"));
}

#[test]
fn unknown_field_is_found_in_a_large_input() {
    let mut operations = vec![json!({"kind": "Deposit", "note": "x"}); 10_000];
    operations.push(json!({"kind": "Deposit", "nte": "x"}));
    assert_unknown_field::<Vec<Operation>>(operations.into(), Some("nte"));
}

#[test]
fn aliases_omitted_fields_and_open_maps_are_accepted() {
    assert_unknown_field::<Operation>(json!({"kind": "Deposit", "details": {"memo": "x", "ratio": -3}}), None);
    assert_unknown_field::<Operation>(json!({"kind": "Deposit", "details": {"note": null, "ratio": 0.1}}), None);
    assert_unknown_field::<Result<Vec<Untagged>, ()>>(json!({"Ok": [{"memo": "x"}]}), None);
    assert_unknown_field::<Vec<Untagged>>(json!([{"count": 1}, {"memo": "x"}]), None);
    assert_unknown_field::<Flattened<Option<Details>>>(json!({"id": 1, "memo": "x"}), None);
    assert_unknown_field::<Flattened<BTreeMap<String, Value>>>(json!({"id": 1, "a": {"b": [{"c": 1e300}]}}), None);
}

#[test]
fn duplicate_keys_and_overflowing_floats_are_errors() {
    let error = find_error::<BTreeMap<u8, u8>>(b"\xa3\x01\x00\x02\x00\x01\x05", |_| None);
    assert_eq!(error.unwrap(), "duplicate key in entry 2 of a map");
    let input = encode(&json!({"kind": "Deposit", "details": {"ratio": 1e39}}));
    assert_eq!(
        find_error::<Operation>(&input, |value| Some(encode(value))).unwrap(),
        "a number is out of range for f32"
    );
}
