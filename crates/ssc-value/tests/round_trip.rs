//! What is encoded decodes to an equal value, or the encoding fails.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt::Debug;
use std::net::Ipv4Addr;

use proptest::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};
use ssc_value::Bytes;
use ssc_value::cbor::{
    Error, MAX_DEPTH, Reader, Writer, check_decoding, decode, decode_unambiguously, encode, encode_checked,
    encode_for_client, try_encode,
};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind")]
enum Tagged<T> {
    Only { content: T },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Untagged<A, B> {
    First(A),
    Second(B),
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Flattened<T> {
    id: u8,
    #[serde(flatten)]
    others: BTreeMap<String, T>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
struct Transparent(Option<u8>);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Chain(Option<Box<Chain>>);

fn parse_text<'de, D: Deserializer<'de>, const PART: char>(input: D) -> Result<String, D::Error> {
    String::deserialize(input).ok().filter(|text| text.contains(PART)).ok_or_else(|| serde::de::Error::custom(PART))
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Contact {
    Email(#[serde(deserialize_with = "parse_text::<_, '@'>")] String),
    Url(#[serde(deserialize_with = "parse_text::<_, '/'>")] String),
}

#[track_caller]
fn assert_round_trip<T: Debug + PartialEq + Serialize + DeserializeOwned>(value: T) {
    let reply = encode_for_client(&value).unwrap();
    assert_eq!(reply, Writer::for_client().write_value(&value).unwrap().bytes);
    assert_eq!(decode::<T>(&reply).as_ref(), Ok(&value));
    assert_eq!(decode_unambiguously::<T>(&encode(&value)).as_ref(), Ok(&value));
    assert_eq!(read_parameter::<T>(&encode(&value)).as_ref(), Ok(&value));
    assert_eq!(decode(&encode_checked(&value, MAX_DEPTH).unwrap().into_bytes()), Ok(value));
}

#[track_caller]
fn assert_refusal<T: Serialize + DeserializeOwned>(value: T, expected: &str) {
    let message = encode_checked(&value, MAX_DEPTH).map(drop).unwrap_err().into_message();
    assert!(message.contains(expected), "{message}");
    assert_eq!(encode_for_client(&value).unwrap_err().into_message(), message);
}

fn read_parameter<T: Serialize + DeserializeOwned>(encoded: &[u8]) -> Result<T, Error> {
    Reader::new(encoded).read_value_strictly(|value| Some(value), || false)
}

/// Checks `value` as a generated client does for a parameter of the type `T`.
fn check_parameter<T: Serialize + DeserializeOwned>(value: impl Serialize) -> Result<(), Error> {
    check_decoding::<T>(Writer::default().write_value(&value)?)?.map_or(Ok(()), |decoded| decoded.check_value(&value))
}

#[track_caller]
fn assert_receiver_refusal<T: Serialize + DeserializeOwned>(value: T, requires_serialize: bool) {
    let is_refused = |result: Result<T, Error>| result.is_err_and(|error| error.to_string().contains("two variants"));
    assert!(is_refused(read_parameter(&encode(&value))));
    assert!(requires_serialize || is_refused(decode_unambiguously(&encode(&value))));
}

#[test]
#[expect(unreachable_patterns, reason = "the derived decoders match a name twice")]
fn variant_with_the_serde_name_of_an_earlier_one_is_refused() {
    macro_rules! assert_second_variants_refused {
        ($($representation:meta),*) => {{
            #[derive(Serialize, Deserialize)]
            #[serde($($representation),*)]
            enum Short {
                First,
                #[serde(rename = "First")]
                Second,
            }
            #[derive(Debug, PartialEq, Serialize, Deserialize)]
            #[serde($($representation),*)]
            enum Long {
                #[serde(alias = "Debit", alias = "a", alias = "b", alias = "c", alias = "d")]
                Credit { amount: u8 },
                Debit { amount: u8 },
                Add(BTreeMap<String, u8>),
                #[serde(rename = "Add")]
                Remove(BTreeMap<String, u8>),
            }
            assert_refusal(Short::Second, "same serde name");
            assert_refusal(vec![Short::First, Short::Second], "same serde name");
            assert_refusal(Tagged::Only { content: Short::Second }, "same serde name");
            assert_refusal(Some(Long::Debit { amount: 1 }), "same serde name");
            assert_refusal([Long::Remove(BTreeMap::new())], "same serde name");
            [Long::Credit { amount: 1 }, Long::Add(BTreeMap::new())]
        }};
    }
    assert_round_trip(assert_second_variants_refused!());
    assert_round_trip(assert_second_variants_refused!(tag = "kind", content = "content"));
    assert_second_variants_refused!(tag = "kind");
}

#[test]
fn nested_options_round_trip_in_any_position() {
    for value in [None, Some(None), Some(Some(None)), Some(Some(Some(())))] {
        assert_round_trip((value, BTreeMap::from([(value, [value])]), Ok::<_, ()>(value)));
        assert_round_trip(Tagged::Only { content: value });
        assert_round_trip(Untagged::<u8, _>::Second(value));
        assert_round_trip(Flattened { id: 1, others: [("a".into(), value)].into() });
    }
    assert_round_trip([None, Some(Transparent(None)), Some(Transparent(Some(1)))]);
    assert_eq!(encode(&(Some(Some(())), Some(Some(1)))), b"\x82\xd8\x7a\xd8\x7a\xf6\x01");
}

#[test]
fn field_that_tells_null_from_absent_round_trips() {
    fn wrap_in_some<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Option<u8>>, D::Error> {
        Deserialize::deserialize(input).map(Some)
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Patch {
        #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "wrap_in_some")]
        wrapped: Option<Option<u8>>,
        plain: Option<Option<u8>>,
    }
    for value in [None, Some(None), Some(Some(1))] {
        assert_round_trip(Patch { wrapped: value, plain: value });
    }
}

#[test]
fn asymmetric_decoder_gets_exactly_the_values_that_it_preserves() {
    fn wrap_in_some<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Option<u8>>, D::Error> {
        Deserialize::deserialize(input).map(Some)
    }
    fn sort_elements<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<u8>, D::Error> {
        std::collections::BinaryHeap::deserialize(input).map(|heap| heap.into_sorted_vec())
    }
    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    enum Status {
        Paid,
        #[serde(rename(serialize = "Paid"))]
        Refunded,
    }
    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    struct Patch {
        #[serde(default, deserialize_with = "wrap_in_some")]
        email: Option<Option<u8>>,
        #[serde(deserialize_with = "sort_elements")]
        scores: Vec<u8>,
        status: Status,
    }
    fn check_value<T: Debug + PartialEq + Serialize + DeserializeOwned>(value: T) {
        if decode(&encode(&value)).as_ref() == Ok(&value) {
            assert_round_trip(value);
        } else {
            assert_refusal(value, "it would");
        }
    }
    for email in [None, Some(None), Some(Some(1))] {
        for scores in [vec![], vec![2, 3], vec![3, 2]] {
            for status in [Status::Paid, Status::Refunded] {
                let patch = Patch { email, scores: scores.clone(), status };
                check_value(vec![(4, Some(patch.clone()))]);
                check_value(Tagged::Only { content: patch.clone() });
                check_value(HashMap::<u8, _>::from_iter((5..25).map(|key| (key, patch.clone()))));
                check_value(patch);
            }
        }
    }
}

#[test]
fn tuple_that_omits_an_element_is_refused() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct PriceRange(
        #[serde(default, skip_serializing_if = "Option::is_none")] Option<u32>,
        #[serde(default, skip_serializing_if = "Option::is_none")] Option<u32>,
    );
    assert_round_trip(PriceRange(Some(1), Some(500)));
    assert_refusal([PriceRange(None, Some(500))], "a tuple omits an element");
    assert_round_trip(Tagged::Only { content: (PriceRange(Some(1), Some(500)), [1, 2], Some((3, 4))) });
    assert_round_trip((Tagged::Only { content: 1 }, PriceRange(Some(1), Some(500))));
    assert_round_trip([Untagged::<u8, _>::Second(PriceRange(Some(1), Some(500)))]);
    assert_refusal(Tagged::Only { content: PriceRange(None, Some(500)) }, "a tuple omits an element");
    assert_refusal([Untagged::<u8, _>::Second(PriceRange(None, Some(500)))], "a tuple omits an element");
}

#[test]
#[expect(unreachable_patterns, reason = "the derived decoder matches a name twice")]
fn nested_variant_with_the_serializer_calls_of_an_earlier_one_is_refused() {
    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "type")]
    enum Status {
        Paid,
        #[serde(rename = "Paid")]
        Refunded,
        #[serde(other)]
        Unknown,
    }
    fn check_variants<T: Clone + Debug + PartialEq + Serialize + DeserializeOwned>(preserved: T, changed: T) {
        assert_round_trip((vec![preserved.clone()], BTreeMap::from([(1, preserved.clone())])));
        assert!(check_parameter::<T>(&preserved).is_ok() && check_parameter::<T>(&changed).is_err());
        assert_refusal(vec![preserved, changed.clone()], "different value");
        assert_refusal(BTreeMap::from([(1, changed.clone())]), "different value");
        assert_refusal(Some((1, Ok::<_, ()>(changed))), "different value");
    }
    check_variants(Contact::Url("a/b".into()), Contact::Url("a/@b".into()));
    check_variants(Status::Paid, Status::Refunded);
}

/// A known issue: no call of a serializer or deserializer has the sized type of the content of an `Option`.
#[test]
#[should_panic(expected = "the write was accepted")]
fn overlapping_variant_within_an_option_is_refused() {
    assert!(encode_checked(&Some(Contact::Url("a/@b".into())), MAX_DEPTH).is_err(), "the write was accepted");
}

#[test]
fn slice_is_accepted_for_a_recursive_vec_parameter() {
    #[derive(Serialize, Deserialize)]
    struct Tree(Tagged<u8>, Vec<Tree>);
    let build_tree = |children| Tree(Tagged::Only { content: 1 }, children);
    assert_eq!(check_parameter::<Vec<Tree>>(&[build_tree(vec![build_tree(Vec::new())])][..]), Ok(()));
}

#[test]
fn value_beside_a_byte_slice_is_checked() {
    let check = |number| encode_checked(&(&[1u8, 2][..], Untagged::<u8, u64>::Second(number)), MAX_DEPTH).is_ok();
    assert!(check(256) && !check(5));
}

#[test]
fn char_is_text_for_a_client_and_a_code_point_in_storage() {
    assert_eq!(ssc_value::cbor::encode_for_client(&['a']), Ok(encode(&["a"])));
    assert_eq!(encode_checked(&['a'], MAX_DEPTH).unwrap().into_bytes(), encode(&[97]));
}

#[test]
fn byte_comparison_finds_a_difference_at_any_index() {
    for length in 0..200 {
        let left = vec![1; length];
        assert!(ssc_value::cbor::are_bytes_equal(&left, &left.clone()));
        for index in 0..length {
            let mut right = left.clone();
            right[index] = 0;
            assert!(!ssc_value::cbor::are_bytes_equal(&left, &right), "index {index} of {length}");
        }
    }
}

#[test]
fn value_that_would_not_decode_is_refused() {
    #[derive(Serialize, Deserialize)]
    struct Required {
        #[serde(skip_serializing_if = "Vec::is_empty")]
        tags: Vec<u8>,
    }
    assert_refusal(Tagged::Only { content: 1u128 }, "u128 is not supported");
    assert_refusal([Untagged::<bool, _>::Second(i128::MIN)], "did not match any variant");
    assert_refusal(Flattened { id: 1, others: [("a".into(), -1i128)].into() }, "i128 is not supported");
    // Only a client gets a `char` as text, which serde's buffer reads.
    let character = Tagged::Only { content: 'a' };
    let message = encode_checked(&character, MAX_DEPTH).map(drop).unwrap_err().into_message();
    assert!(message.contains("expected a character"), "{message}");
    assert_eq!(decode(&encode_for_client(&character).unwrap()), Ok(character));
    assert_refusal(Tagged::Only { content: Ipv4Addr::LOCALHOST }, "expected IPv4 address");
    assert_refusal(Flattened { id: 1, others: [("id".into(), 2)].into() }, "duplicate field `id`");
    assert_refusal(Required { tags: Vec::new() }, "missing field `tags`");
}

#[test]
fn value_that_would_change_is_refused() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Short {
        #[serde(default, skip_serializing_if = "Clone::clone")]
        is_set: bool,
    }
    #[derive(Serialize, Deserialize)]
    struct Email(String);
    assert_round_trip(Short { is_set: false });
    assert_refusal(Short { is_set: true }, "different value");
    assert_refusal([Untagged::<u8, u64>::Second(5)], "different value");
    assert_refusal([Untagged::<f64, u128>::Second(u128::MAX)], "different value");
    assert_refusal([Untagged::<String, _>::Second(Email("a".into()))], "different value");
    assert_refusal([Untagged::<String, _>::Second(Bytes(b"a".into()))], "different value");
    assert_refusal([Untagged::<Short, _>::Second(Tagged::Only { content: 1 })], "different value");
    assert_refusal(Untagged::<u8, u8>::Second(5), "different value");
}

#[test]
fn variants_with_the_same_encoding_are_refused_in_any_position() {
    #[derive(Serialize, Deserialize)]
    struct Newtype<T>(T);
    fn assert_ambiguity<T: Serialize + DeserializeOwned>(build: fn() -> T) {
        let (build, expected) = (|| Untagged::<T, T>::Second(build()), "two variants of the untagged enum");
        assert_refusal(Some(build()), expected);
        assert_refusal(Box::new(build()), expected);
        assert_refusal(Newtype(build()), expected);
        assert_refusal(Ok::<_, ()>(vec![(1, build()), (2, build())]), expected);
        assert_refusal(Tagged::Only { content: Box::new(build()) }, expected);
        assert_refusal(Flattened { id: 1, others: [("a".into(), build())].into() }, expected);
        assert_refusal([Untagged::<bool, _>::Second(build())], expected);
        assert!(check_decoding::<Untagged<T, T>>(Writer::default().write_value(&build()).unwrap()).is_err());
        assert_receiver_refusal(build(), false);
        assert_receiver_refusal(Newtype(Some(Box::new(build()))), false);
        assert_receiver_refusal(Ok::<_, ()>(vec![(Untagged::<u8, bool>::First(1), Some(build()))]), false);
        assert_receiver_refusal(Tagged::Only { content: build() }, true);
        assert_receiver_refusal(Flattened { id: 1, others: [("a".into(), build())].into() }, true);
    }
    assert_ambiguity(|| "a".to_string());
    assert_ambiguity(|| 5u64);
    assert_ambiguity(|| Some(1.5));
    assert_ambiguity(|| Bytes(vec![1]));
    assert_ambiguity(|| vec![1, 2]);
    assert_ambiguity(|| (1, "a".to_string()));
    assert_ambiguity(|| BTreeMap::from([("a".to_string(), 1)]));
    assert_ambiguity(|| Newtype(1));
    assert_ambiguity(|| Tagged::Only { content: 1 });
    assert_ambiguity(|| Variant::Unit);
    assert_refusal([Untagged::<Vec<u8>, Vec<String>>::Second(Vec::new())], "two variants");
}

#[test]
fn enum_with_a_custom_error_message_is_refused_only_for_equal_variants() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged, expecting = "a contact")]
    enum Described<A, B> {
        First(A),
        Second(B),
    }
    let (build, expected) = (|| Described::<String, String>::Second("1".into()), "two variants of the untagged enum");
    assert_refusal(Some(build()), expected);
    assert_refusal(vec![(1, build()), (2, build())], expected);
    assert_refusal(Tagged::Only { content: build() }, expected);
    assert_refusal(Flattened { id: 1, others: [("a".into(), build())].into() }, expected);
    assert_round_trip(vec![Described::First(1u8), Described::Second("1".to_string())]);
    // Both variants start with an item of one type, and differ after it.
    assert_round_trip([Described::<_, (Transparent, bool)>::First((Transparent(Some(1)), 2u8))]);
    assert_round_trip([Described::<(Transparent, u8), _>::Second((Transparent(Some(1)), true))]);
}

#[test]
fn equal_unit_tuple_and_struct_variants_are_refused() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Change {
        Open,
        Close,
        Move(u8, u8),
        Resize(u8, u8),
        Credit { amount: u8, note: String },
        Debit { amount: u8, note: String },
        Rename(String),
    }
    for change in [Change::Close, Change::Resize(1, 2), Change::Debit { amount: 1, note: "a".into() }] {
        assert_refusal([change], "two variants");
    }
    assert_round_trip([Change::Rename("a".into())]);
}

#[test]
fn variants_that_differ_in_their_content_round_trip() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(try_from = "String")]
    struct Prefixed<const PREFIX: char>(String);
    impl<const PREFIX: char> TryFrom<String> for Prefixed<PREFIX> {
        type Error = String;

        fn try_from(text: String) -> Result<Self, String> {
            if text.starts_with(PREFIX) { Ok(Self(text)) } else { Err(format!("expected the prefix {PREFIX}")) }
        }
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Shape {
        Circle { name: String, parts: Vec<Shape>, radius: u8 },
        Square { name: String, parts: Vec<Shape>, side: u8 },
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Lookup {
        Id { id: u8 },
        Version { name: String, version: u8 },
        Latest { name: String },
    }
    assert_round_trip([Lookup::Id { id: 1 }]);
    let build_square = |parts| Shape::Square { name: "a".into(), parts, side: 1 };
    assert_round_trip([build_square(vec![build_square(Vec::new()), build_square(Vec::new())])]);
    assert_round_trip([Untagged::<Prefixed<'@'>, Prefixed<'+'>>::Second(Prefixed("+1".into()))]);
    assert_round_trip([Untagged::First(vec![1]), Untagged::Second(vec!["a".to_string()])]);
    assert_round_trip([Untagged::First(Variant::Unit), Untagged::Second(Ok::<u8, u8>(1))]);
    assert_round_trip([Untagged::First((1, 2)), Untagged::Second((true, 2))]);
    assert_round_trip([(); 3].map(|()| Untagged::<u8, _>::Second(serde_json::json!({ "a": [null] }))));
}

#[test]
fn optional_newtype_after_untagged_enums_round_trips() {
    type Number = Untagged<u8, Untagged<u64, f64>>;
    let numbers = [Untagged::Second(1.5), Untagged::Second(2.5), Untagged::First(256)].map(Number::Second);
    assert_round_trip((numbers, Some(Transparent(None))));
}

#[test]
fn hash_tables_and_nan_are_not_mistaken_for_changes() {
    let content = (HashSet::<u32>::from_iter(0..50), HashMap::<u8, u8>::from_iter((0..50).zip(1..)));
    assert_round_trip(Box::new(content.clone()));
    assert_round_trip(Tagged::Only { content });
    assert!(encode_checked(&[f32::from_bits(0x7f80_0001)], MAX_DEPTH).is_ok());
    assert!(encode_checked(&Tagged::Only { content: f32::from_bits(0x7f80_0001) }, MAX_DEPTH).is_ok());
}

#[test]
fn encoder_and_decoder_have_the_same_depth_limit() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Tree {
        Leaf(u128),
        Branch(Box<Tree>),
    }
    let build_chain = |depth| (0..depth).fold(Chain(None), |chain, _| Chain(Some(chain.into())));
    let build_tree = |depth| (1..depth).fold(Tree::Leaf(u128::MAX), |tree, _| Tree::Branch(tree.into()));
    assert_round_trip(build_chain(MAX_DEPTH));
    assert_round_trip(build_tree(MAX_DEPTH));
    assert!(Reader::new(&encode(&build_tree(MAX_DEPTH))).read_item().is_ok());
    assert!(try_encode(&build_chain(MAX_DEPTH + 1)).is_err() && try_encode(&build_tree(MAX_DEPTH + 1)).is_err());
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Variant {
    Unit,
    Tuple(u128, i128, i64),
    Struct { bytes: Bytes },
}

proptest! {
    /// Version 1 of the SDK encoded with `minicbor-serde`.
    #[test]
    fn encoding_equals_that_of_version_1(
        scalars: (bool, u8, u16, u32, u64, (i8, i16, i32), f32, f64, char, ()),
        containers: (Option<String>, Vec<Result<(), u8>>, BTreeMap<(u8, char), [u16; 2]>),
        wide: (u128, i128),
        shift in 0..128,
        bytes: Vec<u8>,
    ) {
        let tuple = Variant::Tuple(wide.0 >> shift, wide.1 >> shift, (wide.1 >> shift) as i64);
        let variants = [Variant::Unit, tuple, Variant::Struct { bytes: bytes.into() }];
        let flattened = Flattened { id: 1, others: [("a".into(), Tagged::Only { content: scalars.4 })].into() };
        let value = (scalars, containers, variants, flattened);
        let mut serializer = minicbor_serde::Serializer::new(Vec::new());
        value.serialize(serializer.serialize_unit_as_null(true)).unwrap();
        prop_assert_eq!(encode(&value), serializer.into_encoder().into_writer());
        assert_round_trip(value);
    }
}

#[test]
fn untagged_tuple_variants_are_ambiguous_only_at_one_length() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Position {
        Planar(i32, i32),
        Spatial(i32, i32, i32),
        Rectangle(i32, i32, i32, i32),
        Line(i32, i32, i32, i32),
    }
    assert_round_trip(Position::Planar(1, 2));
    assert_round_trip(vec![Some(Position::Spatial(1, 2, 3)), Some(Position::Planar(1, 2))]);
    assert_refusal(Some(Position::Line(1, 2, 3, 4)), "two variants");
    assert_refusal([Some(Position::Planar(1, 2)), Some(Position::Line(1, 2, 3, 4))], "two variants");
    assert_receiver_refusal([Position::Planar(1, 2), Position::Line(1, 2, 3, 4)], false);
}

/// See journal/bug-unions-8-shared-field-refused-as-ambiguous.md.
#[test]
#[should_panic(expected = "two variants of the untagged enum")]
fn untagged_field_that_an_earlier_variant_reads_as_an_integer_round_trips() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Message {
        Legacy { id: u64, code: u32 },
        Request { id: Untagged<u64, String>, method: String },
        Response { id: Untagged<u64, String>, result: u32 },
    }
    assert_round_trip([Message::Request { id: Untagged::Second("a".into()), method: "m".into() }]);
}
