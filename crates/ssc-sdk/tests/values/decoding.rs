//! Examples of what the decoder accepts, and of its errors.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fmt::Debug;

use serde::{Deserialize, Serialize};
use ssc_sdk::codec::{Destination, ValueSource, decode, encode};
use ssc_sdk::{BytesRef, Dynamic, Encoded, Uuid, Value, cbor, macro_support};
use ssc_value::schema::{self, Node, StepBudget};

use crate::model::Sample;
use crate::{describe_type, encode_json};

#[derive(Debug, PartialEq, Value)]
struct Order {
    lines: Vec<(u8, bool)>,
    #[value(default = "EUR".into())]
    currency: String,
    note: Option<String>,
}

fn get_error<T: Value + Debug>(bytes: &[u8]) -> String {
    decode::<T>(bytes, ValueSource::Client).unwrap_err().to_string()
}

#[test]
fn errors_name_the_path_and_the_cause() {
    for (bytes, expected) in [
        (
            encode_json!({"a": {"lines": [[1, true], [300, true]]}}),
            "at `.a.lines[1][0]`: expected u8, found the integer 300",
        ),
        (encode_json!({"a": {"lines": [[1]]}}), "at `.a.lines[0]`: expected 2 elements, found 1"),
        (encode_json!({"a": {"lines": []}, "b": {}}), "at `.b`: missing field `lines`"),
        (encode_json!({"a": {"nte": 1}}), "at `.a`: unknown field `nte`; the fields are (lines, currency, note)"),
        (encode_json!([]), "expected a map, found an array"),
        (b"\xa1\x61a\xa2\x64note\xf6\x64note\xf6".into(), "at `.a.note`: duplicate field"),
        (
            b"\xa1\x61a\xa1\x64note\x61\xff".into(),
            "at `.a.note`: expected a text string, found a text string that is not UTF-8",
        ),
        (b"\xa0\x00".into(), "1 bytes follow the CBOR value"),
    ] {
        assert_eq!(get_error::<BTreeMap<String, Order>>(&bytes), expected);
    }
    assert_eq!(
        get_error::<Result<u8, u8>>(&encode_json!({"ok": 1})),
        "unknown variant `ok`; the variants are (Ok, Err)"
    );
}

#[test]
fn duplicates_do_not_decode() {
    assert_eq!(get_error::<HashSet<u8>>(b"\x82\x01\x18\x01"), "at `[1]`: duplicate set element 1");
    assert_eq!(get_error::<BTreeSet<BTreeSet<u8>>>(&encode_json!([[1, 2], [2, 1]])), "at `[1]`: duplicate set element");
    assert_eq!(get_error::<HashMap<String, u8>>(b"\xa2\x61a\x01\x61a\x02"), "duplicate map key `a`");
}

#[test]
fn absent_or_null_field_has_the_default_of_the_schema() {
    for bytes in [encode_json!({"lines": []}), encode_json!({"lines": [], "currency": null, "removed": null})] {
        assert_eq!(
            decode(&bytes, ValueSource::Storage),
            Ok(Order { lines: vec![], currency: "EUR".into(), note: None })
        );
    }
    let (schema, node) = describe_type::<Order>();
    let Node::Struct(order) = &schema.nodes[node] else { panic!("{schema:?}") };
    assert_eq!(order.fields[1].default, Some(cbor::encode("EUR")));
}

#[test]
fn hash_tables_are_encoded_in_the_order_of_their_keys() {
    let entries = (0..50u8).map(|key| (key, !key));
    let tables = (HashMap::<_, _>::from_iter(entries.clone()), HashSet::<_>::from_iter(entries.clone()));
    let expected = cbor::encode(&(BTreeMap::from_iter(entries.clone()), Vec::from_iter(entries)));
    assert_eq!(encode(&tables, Destination::Storage), Ok(expected));
}

#[test]
fn text_and_bytes_are_decoded_without_a_copy() {
    #[derive(Value)]
    struct View<'a, T>(&'a str, T);
    let bytes = b"\x82\x61a\x41b";
    let View(text, BytesRef(payload)) = decode(bytes, ValueSource::Storage).unwrap();
    assert!(std::ptr::eq(text.as_bytes(), &bytes[2..3]) && std::ptr::eq(payload, &bytes[4..]));
}

#[test]
fn only_messages_have_conversions() {
    let text = cbor::encode("00000000-0000-0000-0000-00000000000f");
    assert_eq!(decode(&text, ValueSource::Client), Ok(Uuid::from_u128(15)));
    assert!(decode::<Uuid>(&text, ValueSource::Storage).is_err());
    assert_eq!(decode(&cbor::encode(&0.1), ValueSource::Client), Ok(0.1f32));
    assert!(decode::<f32>(&cbor::encode(&0.1), ValueSource::Storage).is_err());
    assert_eq!(encode(&'é', Destination::Reply), Ok(cbor::encode("é")));
}

#[test]
fn nesting_is_limited() {
    let build_lists = |count| (0..count).fold(Sample::Unit, |content, _| Sample::List(vec![content]));
    for (destination, list_count) in [(Destination::Storage, 32), (Destination::Argument, 64), (Destination::Reply, 64)]
    {
        let bytes = encode(&build_lists(list_count), destination).unwrap();
        assert!(decode::<Sample>(&bytes, ValueSource::Service).is_ok());
        let expected = format!("the value is nested more than {} levels deep", 2 * list_count);
        assert_eq!(encode(&[build_lists(list_count)], destination).unwrap_err().to_string(), expected);
        assert_eq!(encode(&[Dynamic::from_bytes(&bytes).unwrap()], destination).unwrap_err().to_string(), expected);
    }
    let bytes = b"\xa1\x64List\x81".repeat(100_000);
    for error in [get_error::<Sample>(&bytes), get_error::<Dynamic>(&bytes)] {
        assert_eq!(error, "the value is nested more than 128 levels deep");
    }
}

#[test]
fn encoded_value_keeps_its_bytes_whatever_its_serde_type_reads() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Entry {
        Deposit { amount: u8 },
    }
    let stored = encode_json!([{"amount": 1, "order": 7}, "other"]);
    let entries: Vec<Encoded<Entry>> = decode(&stored, ValueSource::Storage).unwrap();
    assert_eq!(entries[0].decode_value(), Ok(Entry::Deposit { amount: 1 }));
    assert!(entries[1].decode_value().is_err());
    assert_eq!(encode(&entries, Destination::Storage), Ok(stored));
}

#[test]
fn untagged_field_that_an_earlier_variant_reads_as_an_integer_round_trips() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Id {
        Number(u64),
        Text(String),
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Message {
        Legacy { id: u64, code: u8 },
        Request { id: Id, method: String },
    }
    let message = Message::Request { id: Id::Number(1), method: "get".into() };
    let stored = encode(&Encoded::new(&message).unwrap(), Destination::Storage).unwrap();
    assert_eq!(decode::<Encoded<Message>>(&stored, ValueSource::Storage).unwrap().decode_value(), Ok(message));
}

#[test]
fn encoded_refuses_a_value_that_does_not_decode_to_itself() {
    #[derive(Clone, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Payment {
        Refund { amount: u64, reason: Option<String> },
        Charge { amount: u64, card: String },
        Reversal { amount: u64, reason: Option<String> },
        Small(u8),
        Large(u64),
    }
    #[derive(Serialize, Deserialize)]
    #[serde(tag = "type")]
    enum Posting {
        Payment { payment: Option<Payment> },
        Correction { delta: i128 },
    }
    let refund = Payment::Refund { amount: 1, reason: None };
    let (charge, reversal) =
        (Payment::Charge { amount: 1, card: "4242".into() }, Payment::Reversal { amount: 1, reason: None });
    for (payment, is_valid) in [
        (refund, true),
        (Payment::Small(5), true),
        (Payment::Large(500), true),
        (charge, false),
        (Payment::Large(5), false),
    ] {
        assert_eq!(Encoded::new(&payment).is_ok(), is_valid);
        assert_eq!(Encoded::new(&vec![(1, payment.clone())]).is_ok(), is_valid);
        assert_eq!(Encoded::new(&Posting::Payment { payment: Some(payment) }).is_ok(), is_valid);
    }
    let errors = [Encoded::new(&reversal).unwrap_err(), Encoded::new(&vec![(1, reversal)]).unwrap_err()];
    assert!(errors.iter().all(|error| error.to_string().contains("would decode as a different value")));
    assert!(Encoded::new(&Posting::Correction { delta: -7 }).unwrap_err().to_string().contains("would not decode"));

    let numbers = std::collections::HashSet::<u32>::from_iter(0..100);
    let table = std::collections::HashMap::<_, _>::from_iter((0..20).map(|key| (key, numbers.clone())));
    assert!(Encoded::new(&(table, f64::NAN, std::borrow::Cow::Borrowed("text"), Some(None::<u8>))).is_ok());
}

#[test]
fn schema_query_reencodes_the_items_of_each_encoded_type() {
    let write_schema = || {
        let mut writer = schema::SchemaWriter::new("Service");
        writer.begin_exported_type();
        <(Encoded<u8>, Dynamic, Encoded<f64>) as ssc_sdk::Encode>::describe_type(&mut writer);
        writer
    };
    assert_eq!(schema::Schema::decode(&write_schema().into_reply(|| vec![0x80])).unwrap().encoded_nodes, [1, 3]);
    let reply = write_schema().into_reply(|| b"\x82\x83\x82\x00\x41\x07\x82\x01\x41\x07\x82\x00\x41\xf5\xf4".to_vec());
    let results: Vec<Result<&[u8], String>> = cbor::decode(&reply).unwrap();
    assert_eq!(results[..2], [Ok(&[7][..]), Ok(&cbor::encode(&7.0)[..])]);
    assert!(results[2].is_err());
}

#[test]
fn float_in_a_message_accepts_a_wide_integer_that_converts_exactly() {
    let (schema, node) = describe_type::<f64>();
    let exact = [1 << 64, -(1 << 70), 50_000_000_000_000_000_000, i128::MIN].map(|integer| (integer, true));
    for (integer, is_exact) in exact.into_iter().chain([((1 << 64) + 1, false), (i128::MAX, false)]) {
        for source in [ValueSource::Client, ValueSource::Service, ValueSource::Storage] {
            let (bytes, is_valid) = (cbor::encode(&integer), is_exact && source != ValueSource::Storage);
            assert_eq!(decode::<f64>(&bytes, source).ok(), is_valid.then_some(integer as f64), "{integer}");
            assert_eq!(schema::check_value(&schema, node, &bytes, source).is_ok(), is_valid, "{integer}");
        }
    }
}

#[test]
fn argument_errors_name_the_parameter() {
    #[derive(Value)]
    struct Parameters {
        amount: u8,
        order: Option<Order>,
    }
    let (schema, node) = describe_type::<Parameters>();
    let Node::Struct(parameters) = &schema.nodes[node] else { panic!("{schema:?}") };
    let check_argument = |argument: &[u8]| {
        let result = macro_support::check_argument(argument, &["amount", "order"], |decoder, depth| {
            let (start, mut count) = (decoder.get_remaining_bytes(), decoder.begin_array(2)?);
            assert_eq!(decoder.read_array_field::<u8>(&mut count, depth, start, "amount")?, 1);
            decoder.read_array_field::<Option<Order>>(&mut count, depth, start, "order")?;
            decoder.end_array(count, 2)
        });
        let (source, budget) = (ValueSource::Service, &mut StepBudget::default());
        let host_result = schema::check_argument(&schema, &parameters.fields, None, argument, source, budget);
        assert_eq!(result.is_ok(), host_result.is_ok(), "{argument:x?}");
        result
    };
    for argument in
        [encode_json!([1]), encode_json!([1, null, null]), encode_json!({"amount": 1}), b"\x9f\x01\xff".into()]
    {
        assert_eq!(check_argument(&argument), Ok(()));
    }
    for (argument, expected) in [
        (Vec::new(), "parameter `amount` is missing"),
        (encode_json!({"order": null}), "parameter `amount` is missing"),
        (encode_json!(["x"]), "parameter `amount`: expected u8, found a text string"),
        (encode_json!([1, {}]), "parameter `order`: missing field `lines`"),
        (
            encode_json!({"amount": 1, "order": {"lines": 1}}),
            "parameter `order` at `.lines`: expected an array, found the integer 1",
        ),
        (
            encode_json!([1, null, 3]),
            "expected a map or an array of at most 2 values for the parameters (amount, order)",
        ),
        (encode_json!(1), "expected a map or an array of at most 2 values for the parameters (amount, order)"),
        (encode_json!({"amout": 1}), "unknown parameter `amout`; the parameters are (amount, order)"),
        (b"\xa2\x65order\xf6\x65order\xf6".into(), "duplicate parameter `order`"),
    ] {
        assert_eq!(check_argument(&argument).unwrap_err().to_string(), expected);
    }
}
