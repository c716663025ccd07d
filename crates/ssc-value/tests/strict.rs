//! Strict decoding discards no part of its input.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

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
    assert_eq!(find_error::<T>(&encode(&input), |value| Some(value)), expected);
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
fn field_of_another_variant_is_found_among_many_that_need_a_probe() {
    let mut operations = vec![json!({"kind": "Deposit", "note": "x", "details": {"memo": "x"}}); 2000];
    assert_unknown_field::<Vec<Operation>>(json!(operations), None);
    for index in [1999, 0] {
        operations[index] = json!({"kind": "Close", "note": "x"});
        let by_name = BTreeMap::from_iter((0..).map(|index| format!("{index:04}")).zip(&operations));
        assert_unknown_field::<Vec<Operation>>(json!(operations), Some("note"));
        assert_unknown_field::<BTreeMap<String, Operation>>(json!(by_name), Some("note"));
        let lists = json!({"id": 1, "a": operations[1..1999], "b": operations});
        assert_unknown_field::<Flattened<BTreeMap<String, Vec<Operation>>>>(lists, Some("note"));
        operations[index] = operations[1].clone();
    }
}

#[test]
fn probes_decode_each_element_a_constant_number_of_times() {
    thread_local!(static DECODE_COUNT: Cell<usize> = const { Cell::new(0) });
    fn count_decoding() {
        DECODE_COUNT.set(DECODE_COUNT.get() + 1);
    }
    #[derive(Deserialize)]
    struct Counted {
        #[serde(skip, default = "count_decoding")]
        _counter: (),
        #[serde(flatten)]
        _content: Untagged,
    }
    let elements = vec![json!([{"memo": "x"}, {"count": 1}]); 500];
    let input = encode(&json!({"id": 1, "a": elements, "b": elements}));
    assert_eq!(find_error::<Flattened<BTreeMap<String, Vec<[Counted; 2]>>>>(&input, |_| None), None);
    assert!(DECODE_COUNT.get() < 10 * 2000, "{} decodings", DECODE_COUNT.get());
}

#[test]
fn field_that_only_a_rejected_variant_reads_is_an_error() {
    #[derive(Serialize, Deserialize)]
    struct Labelled {
        ratio: Option<String>,
        label: Option<String>,
    }
    #[derive(Serialize, Deserialize)]
    #[serde(untagged)]
    enum Either<A, B> {
        First(A),
        Second(B),
    }
    #[track_caller]
    fn assert_rejected_field<T: Serialize + DeserializeOwned>(input: Value, name: &str) {
        let expected = format!("no valid variant or flattened option has the field `{name}`");
        assert_eq!(find_error::<T>(&encode(&input), |_| None).as_ref(), Some(&expected));
        assert_eq!(find_error::<T>(&encode(&input), |value| Some(value)), Some(expected));
    }
    assert_rejected_field::<Untagged>(json!({"count": 300}), "count");
    assert_rejected_field::<Flattened<Option<Details>>>(json!({"id": 1, "ratio": "x"}), "ratio");
    let mut elements = vec![json!({"note": "x"}); 100];
    elements.push(json!({"ratio": "x"}));
    assert_rejected_field::<Either<Vec<Details>, Vec<Labelled>>>(elements.into(), "note");
    let element = json!({"note": "x".repeat(500), "ratio": "x"});
    assert_rejected_field::<[Either<Details, Labelled>; 4]>(vec![element; 4].into(), "note");
}

#[test]
fn unknown_field_is_found_in_a_reordered_set_and_under_any_key() {
    #[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    #[serde(tag = "k")]
    enum Ordered {
        A { note: String },
        B {},
    }
    assert_unknown_field::<BTreeSet<Ordered>>(json!([{"k": "B", "note": "x"}, {"k": "A", "note": "x"}]), Some("note"));
    assert_eq!(find_error::<Ordered>(b"\xa2\x61k\x61B\x07\x01", |_| None).unwrap(), "unknown field 7");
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
    assert_eq!(error.unwrap(), "duplicate key 1");
    let input = encode(&json!({"kind": "Deposit", "details": {"ratio": 1e39}}));
    assert_eq!(find_error::<Operation>(&input, |value| Some(value)).unwrap(), "a number is out of range for f32");
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Currency {
    #[serde(alias = "EUR")]
    Euro,
    Usd,
}
type Prices = BTreeMap<Currency, u8>;

/// A known issue: without `Serialize`, there is no decoded value to compare.
#[test]
#[should_panic(expected = "the argument was accepted")]
fn aliased_key_is_a_duplicate_without_serialize() {
    find_error::<Prices>(&encode(&json!({"Euro": 1, "EUR": 2})), |_| None).expect("the argument was accepted");
}

#[test]
fn two_encodings_of_one_key_are_duplicates() {
    let check_prices =
        |prices| find_error::<(Details, Prices)>(&encode(&json!([{"memo": "x"}, prices])), |value| Some(value));
    assert_eq!(check_prices(json!({"Euro": 1, "EUR": 2})).unwrap(), "duplicate key `EUR`");
    assert_eq!(check_prices(json!({"Usd": 1, "EUR": 2})), None);
    let flattened = encode(&json!({"id": 1, "Euro": 1, "EUR": 2}));
    assert_eq!(find_error::<Flattened<Prices>>(&flattened, |value| Some(value)).unwrap(), "duplicate key `EUR`");
    let error = find_error::<BTreeMap<char, u8>>(b"\xa2\x61a\x01\x18\x61\x02", |value| Some(value));
    assert_eq!(error.unwrap(), "duplicate key `a`");
    assert_eq!(find_error::<BTreeMap<u8, u8>>(b"\xa2\x01\x01\x18\x01\x02", |_| None).unwrap(), "duplicate key 1");
}

#[test]
fn skipped_collection_of_a_tagged_enum_is_an_unknown_field() {
    #[derive(Serialize, Deserialize)]
    #[serde(tag = "type")]
    enum Change {
        Create {
            #[serde(skip_deserializing)]
            tags: Vec<u8>,
        },
    }
    assert_unknown_field::<Change>(json!({"type": "Create", "tags": [1]}), Some("tags"));
}

#[test]
fn tag_of_a_struct_is_not_an_unknown_field() {
    #[derive(Serialize, Deserialize)]
    #[serde(tag = "type")]
    struct Order {
        #[serde(alias = "quantity")]
        count: u8,
    }
    let check_order = |input: Value| find_error::<Order>(&encode(&input), |value| Some(value));
    assert_eq!(check_order(json!({"type": "Order", "count": 1})), None);
    assert_eq!(check_order(json!({"type": "Order", "quantity": 1})), None);
    assert_eq!(check_order(json!({"type": "Refund", "count": 1})).unwrap(), "unknown field `type`");
    assert_eq!(check_order(json!({"a": 1, "count": 1, "type": "Order"})).unwrap(), "unknown field `a`");
}
