//! Converts between JSON and CBOR without a schema and without loss.
//!
//! | CBOR | JSON |
//! |---|---|
//! | Integer or bignum of up to 128 bits | A number without a fraction or exponent |
//! | Finite float | Any other number, or `-0`. One whose digits the float does not keep is an error |
//! | Byte string | `{"$bytes": "HEX"}` |
//! | Map with a key that is not text, a duplicate key, or only one key that starts with `$` | `{"$map": [[KEY, VALUE], ...]}` |
//! | The tag of a `Some` whose content is null or has that tag | `{"$some": CONTENT}` |
//! | Any other tag, simple value or float, or malformed CBOR | `{"$cbor": "HEX"}` |

mod event;
mod from_cbor;
mod outcome;
mod to_cbor;

pub use event::JsonEvent;
pub use from_cbor::convert_to_json;
pub use outcome::Outcome;
pub use to_cbor::convert_to_cbor;

/// Bounds the recursion over input from users and services.
const MAX_DEPTH: usize = ssc_value::cbor::MAX_DEPTH as usize;

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn both_directions_match_known_encodings() {
        for (json, cbor) in [
            ("18446744073709551615", "1bffffffffffffffff"),
            ("-18446744073709551616", "3bffffffffffffffff"),
            ("18446744073709551616", "c249010000000000000000"),
            ("-170141183460469231731687303715884105728", "c3507fffffffffffffffffffffffffffffff"),
            (r#"{"$some":{"$some":null}}"#, "d87ad87af6"),
            ("1.0", "fb3ff0000000000000"),
            ("-0.0", "fb8000000000000000"),
            ("1e300", "fb7e37e43c8800759c"),
            (r#"[null,true,"é\n"]"#, "83f6f563c3a90a"),
            (r#"{"b":1,"a":{"$bytes":"00ff"}}"#, "a261620161614200ff"),
            (r#"{"$map":[[1,2],[[],3]]}"#, "a201028003"),
            (r#"{"$map":[["$bytes","00"]]}"#, "a166246279746573623030"),
            (r#"{"$map":[["a",1],["a",2]]}"#, "a2616101616102"),
            (r#"[{"$cbor":"f97e00"},{"$cbor":"c101"},{"$cbor":"f7"}]"#, "83f97e00c101f7"),
        ] {
            assert_eq!(hex::encode(convert_to_cbor(json).unwrap()), cbor, "{json}");
            assert_eq!(convert_to_json(&hex::decode(cbor).unwrap()).get(), json);
        }
    }

    #[test]
    fn malformed_or_deep_cbor_is_shown_as_hexadecimal() {
        for cbor in [vec![], vec![0x82, 1], vec![1, 1], vec![0x61, 0xff], vec![0xff], vec![0x81; 100_000]] {
            assert_eq!(convert_to_json(&cbor).get(), format!(r#"{{"$cbor":"{}"}}"#, hex::encode(&cbor)));
        }
    }

    #[test]
    fn item_without_a_json_form_does_not_hide_its_neighbours() {
        for item in ["61ff".into(), "c18161ff".into(), "d87a".repeat(200) + "f6", "81".repeat(200) + "00"] {
            let cbor = hex::decode(format!("8301{item}02")).unwrap();
            let json = convert_to_json(&cbor).get().to_owned();
            assert!(json.starts_with("[1,") && json.ends_with(",2]"), "{json}");
        }
    }

    #[test]
    fn invalid_json_gets_an_error_that_names_the_cause() {
        for (json, expected) in [
            ("[1,", "line 1 column 3"),
            ("1e999", "out of range"),
            (&"9".repeat(400), "out of range"),
            ("12345678901234567.89", "would change to 1.2345678901234568e16"),
            ("9007199254740993.0", "would change to 9007199254740992.0"),
            ("1234567890123456.75", "would change to 1234567890123456.8"),
            ("0.1234567890123456789", "would change"),
            ("340282366920938463463374607431768211456", "would change"),
            ("-1e-400", "would change to -0.0"),
            (r#"{"$bytes":"00","$bytes":"01"}"#, "duplicate key"),
            (r#"[{"a":1,"\u0061":2}]"#, "duplicate key"),
            (r#""\ud800""#, "escape"),
            ("[1] [2]", "trailing characters"),
            (r#"{"$bytes":"xyz"}"#, "hexadecimal"),
            (r#"{"$byte":"00"}"#, "unknown form"),
            (r#"{"$map":[[1]]}"#, "[KEY, VALUE]"),
            (r#"{"a":1,"a":2}"#, "duplicate key"),
            (r#"[{"$cbor":"0101"}]"#, "one CBOR item"),
            (&format!("{}{}", "[".repeat(200), "]".repeat(200)), "nested"),
        ] {
            let message = format!("{:#}", convert_to_cbor(json).unwrap_err());
            assert!(message.contains(expected), "{json}: {message}");
        }
    }

    /// Generates CBOR in the form that `convert_to_cbor` writes.
    fn generate_cbor() -> impl Strategy<Value = Vec<u8>> {
        let leaf = prop_oneof![
            any::<i128>().prop_map(|value| ssc_value::cbor::encode(&value)),
            any::<i64>().prop_map(|value| ssc_value::cbor::encode(&value)),
            any::<u64>().prop_map(|bits| ssc_value::cbor::encode(&f64::from_bits(bits))),
            prop_oneof![any::<String>(), "\\$(bytes|map|cbor)", "[ab]"].prop_map(|text| ssc_value::cbor::encode(&text)),
            any::<Vec<u8>>().prop_map(|bytes| ssc_value::cbor::encode(&ssc_value::Bytes(bytes))),
        ];
        leaf.prop_recursive(4, 32, 6, |item| {
            (prop::collection::vec(item, 0..6), any::<bool>()).prop_map(|(items, is_map)| {
                let length = items.len() as u8;
                let head = if is_map && length.is_multiple_of(2) { 0xa0 + length / 2 } else { 0x80 + length };
                [vec![head], items.concat()].concat()
            })
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(2000))]
        #[test]
        fn float_that_another_library_prints_keeps_its_value(
            value in prop_oneof![prop::num::f64::NORMAL, (1u64 << 50..1 << 53).prop_map(|quarters| quarters as f64 / 4.0)]
        ) {
            let text = serde_json::to_string(&value).unwrap();
            let padded_text = if text.contains('e') { text.to_uppercase() } else { format!("{text}0000") };
            for text in [text, padded_text] {
                prop_assert_eq!(convert_to_cbor(&text).unwrap(), [&[0xfb][..], &value.to_be_bytes()].concat());
            }
        }

        #[test]
        fn cbor_survives_a_round_trip(cbor in generate_cbor()) {
            prop_assert_eq!(convert_to_cbor(convert_to_json(&cbor).get()).unwrap(), cbor);
        }
    }
}
