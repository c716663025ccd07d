//! What the schema query shows of the fields of an `Encoded<T>` that `skip_serializing_if` omits. An upgrade compares that.

use std::cell::Cell;
use std::collections::{BTreeMap, HashMap};
use std::num::NonZeroU8;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use ssc_value::cbor::{self, OmittedValues, UNKNOWN_OMISSION_PREFIX};
use ssc_value::{Encode, Encoded, schema};

#[derive(Serialize, Deserialize)]
struct Order<const TAX: u8> {
    #[serde(default = "get_tax::<TAX>", skip_serializing_if = "is_tax::<TAX>")]
    tax: u8,
}

fn get_tax<const TAX: u8>() -> u8 {
    TAX
}

fn is_tax<const TAX: u8>(tax: &u8) -> bool {
    *tax == TAX
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

fn reencode_item<T: Serialize + DeserializeOwned>(item: &Value) -> Result<Value, String> {
    let result = OmittedValues::default().reencode_item::<T>(&cbor::encode(item));
    result.map(|bytes| cbor::decode(&bytes).unwrap()).map_err(cbor::Error::into_message)
}

/// Returns the result of the schema query for an empty map.
fn query_empty_map<T: Serialize + DeserializeOwned>() -> Result<Value, String> {
    let mut writer = schema::SchemaWriter::new("Service");
    Encoded::<T>::describe_type(&mut writer);
    let reply = writer.into_reply(|| b"\x82\x81\x82\x00\x41\xa0\xf4".to_vec());
    cbor::decode::<Vec<Result<&[u8], String>>>(&reply).unwrap().remove(0).map(|bytes| cbor::decode(bytes).unwrap())
}

#[test]
fn schema_query_shows_the_change_of_a_default_that_both_modules_omit() {
    assert_eq!(query_empty_map::<Order<19>>(), Ok(json!({"tax": 19})));
    assert_eq!(query_empty_map::<Order<0>>(), Ok(json!({"tax": 0})));
    assert!(query_empty_map::<Order<200>>().unwrap_err().starts_with(&format!("{UNKNOWN_OMISSION_PREFIX} `tax`")));
}

#[test]
fn fields_of_one_name_do_not_share_an_omitted_value() {
    macro_rules! define_sale {
        ($name:ident, $($attribute:tt)*) => {
            #[derive(Serialize, Deserialize)]
            #[serde($($attribute)*)]
            enum $name {
                Gift {
                    #[serde(default, skip_serializing_if = "Option::is_none")]
                    tax: Option<u8>,
                    donor: u8,
                },
                Sale {
                    #[serde(default = "get_tax::<19>", skip_serializing_if = "is_tax::<19>")]
                    tax: u8,
                    buyer: u8,
                },
            }
        };
    }
    define_sale!(Untagged, untagged);
    define_sale!(Adjacent, tag = "t", content = "c");
    let (gift, sale, complete_sale) = (json!({"donor": 1}), json!({"buyer": 1}), json!({"buyer": 1, "tax": 19}));
    assert_eq!(reencode_item::<Vec<Untagged>>(&json!([gift, sale, gift])), Ok(json!([gift, complete_sale, gift])));
    let build_pair = |sale| json!([{"t": "Gift", "c": gift}, {"t": "Sale", "c": sale}]);
    assert_eq!(reencode_item::<Vec<Adjacent>>(&build_pair(sale)), Ok(build_pair(complete_sale)));
    assert_eq!(reencode_item::<(Order<19>, Option<Order<0>>)>(&json!([{}, {}])), Ok(json!([{"tax": 19}, {"tax": 0}])));

    #[derive(Serialize, Deserialize)]
    #[serde(tag = "type")]
    enum Tagged {
        Gift {
            #[serde(default, skip_serializing_if = "Option::is_none")]
            tax: Option<u8>,
        },
        Sale {
            #[serde(default = "get_tax::<19>", skip_serializing_if = "is_tax::<19>")]
            tax: u8,
        },
        Old(Order<7>),
        New(Order<8>),
    }
    let stored = json!([{"type": "Gift"}, {"type": "Sale"}, {"type": "Gift"}, {"type": "Old"}, {"type": "New"}]);
    let taxes = reencode_item::<Vec<Tagged>>(&stored).unwrap();
    assert_eq!([0, 1, 2, 3, 4].map(|index| taxes[index]["tax"].as_u64()), [None, Some(19), None, Some(7), Some(8)]);
}

#[test]
fn default_is_shown_although_null_reads_as_it_and_is_unknown_in_a_tuple() {
    fn read_tax<'a, D: serde::Deserializer<'a>>(deserializer: D) -> Result<u8, D::Error> {
        Option::deserialize(deserializer).map(|tax| tax.unwrap_or(19))
    }
    #[derive(Serialize, Deserialize)]
    struct LenientOrder {
        #[serde(default = "get_tax::<19>", skip_serializing_if = "is_tax::<19>", deserialize_with = "read_tax")]
        tax: u8,
    }
    #[derive(Serialize, Deserialize)]
    struct OmittingTuple(u8, #[serde(default = "get_tax::<19>", skip_serializing_if = "is_tax::<19>")] u8);
    #[derive(Serialize, Deserialize)]
    struct ExtendedTuple(u8, #[serde(default = "get_tax::<19>")] u8);
    assert_eq!(query_empty_map::<LenientOrder>(), Ok(json!({"tax": 19})));
    assert!(reencode_item::<OmittingTuple>(&json!([1])).unwrap_err().starts_with(UNKNOWN_OMISSION_PREFIX));
    assert_eq!(reencode_item::<OmittingTuple>(&json!([1, 7])), Ok(json!([1, 7])));
    assert_eq!(reencode_item::<ExtendedTuple>(&json!([1])), Ok(json!([1, 19])));
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
enum Color {
    #[default]
    Red,
    #[serde(other)]
    Unknown,
}
#[derive(Serialize, Deserialize)]
struct Label {
    #[serde(default, skip_serializing_if = "is_default")]
    color: Color,
}

#[test]
fn omitted_variant_is_found_in_an_enum_that_accepts_any_name() {
    assert_eq!(query_empty_map::<Label>(), Ok(json!({"color": "Red"})));
}

#[test]
fn omitted_struct_is_unknown_because_an_empty_map_hides_its_defaults() {
    #[derive(Default, PartialEq, Serialize, Deserialize)]
    #[serde(default)]
    struct Rates {
        tax: u8,
    }
    #[derive(Default, PartialEq, Serialize, Deserialize)]
    #[serde(default, deny_unknown_fields)]
    struct StrictRates {
        tax: u8,
    }
    #[derive(Serialize, Deserialize)]
    struct Invoice<T: Default + PartialEq> {
        #[serde(default, skip_serializing_if = "is_default")]
        rates: T,
    }
    for result in [query_empty_map::<Invoice<Rates>>(), query_empty_map::<Invoice<StrictRates>>()] {
        assert!(result.unwrap_err().starts_with(UNKNOWN_OMISSION_PREFIX));
    }
    assert_eq!(query_empty_map::<Invoice<BTreeMap<String, Option<u8>>>>(), Ok(json!({"rates": {}})));
}

/// Omits the default of `T`.
#[derive(Serialize, Deserialize)]
struct Row<T: Default + PartialEq> {
    #[serde(default, skip_serializing_if = "is_default")]
    value: T,
}

/// Serde decodes the content from its buffer.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Buffered<T> {
    Content(T),
}

#[track_caller]
fn assert_unknown_omission<T: Serialize + DeserializeOwned>() {
    let result = query_empty_map::<T>();
    assert!(result.as_ref().is_err_and(|cause| cause.starts_with(UNKNOWN_OMISSION_PREFIX)), "{result:?}");
}

#[test]
fn omitted_catch_all_variant_is_shown_by_its_name_or_is_unknown() {
    #[derive(Default, PartialEq, Serialize, Deserialize)]
    enum Status {
        Paid,
        #[default]
        #[serde(other)]
        Open,
    }
    assert_eq!(query_empty_map::<Row<Status>>(), Ok(json!({"value": "Open"})));
    assert_unknown_omission::<Buffered<Row<Status>>>();
}

#[test]
fn zero_or_empty_candidate_is_no_value_of_a_field_with_a_decoding_function() {
    fn read_tax<'a, D: serde::Deserializer<'a>, const TAX: u8>(deserializer: D) -> Result<u8, D::Error> {
        u8::deserialize(deserializer).map(|tax| if tax == 0 { TAX } else { tax })
    }
    #[derive(Serialize, Deserialize)]
    struct LenientOrder<const TAX: u8> {
        #[serde(default = "get_tax::<TAX>", skip_serializing_if = "is_tax::<TAX>")]
        #[serde(deserialize_with = "read_tax::<_, TAX>")]
        tax: u8,
    }
    assert_eq!(query_empty_map::<LenientOrder<19>>(), Ok(json!({"tax": 19})));
    assert_unknown_omission::<LenientOrder<200>>();
}

#[test]
fn invalid_candidate_is_no_value_of_a_field_that_reads_it_as_the_default() {
    fn read_tax<'a, D: serde::Deserializer<'a>, const TAX: u8>(deserializer: D) -> Result<u8, D::Error> {
        let tax = Value::deserialize(deserializer).ok().and_then(|value| u8::deserialize(value).ok());
        Ok(tax.filter(|tax| *tax >= 5).unwrap_or(TAX))
    }
    #[derive(Serialize, Deserialize)]
    struct LenientOrder<const TAX: u8> {
        #[serde(default = "get_tax::<TAX>", skip_serializing_if = "is_tax::<TAX>")]
        #[serde(deserialize_with = "read_tax::<_, TAX>")]
        tax: u8,
    }
    assert_unknown_omission::<LenientOrder<200>>();
    assert_unknown_omission::<Buffered<LenientOrder<200>>>();
}

#[test]
fn omitted_tuple_is_unknown_because_an_empty_array_hides_its_defaults() {
    #[derive(Default, PartialEq, Serialize, Deserialize)]
    #[serde(default)]
    struct Taxes(u8, u8);
    assert_unknown_omission::<Row<Taxes>>();
}

#[test]
fn empty_map_is_no_value_of_a_struct_in_or_below_an_untagged_enum() {
    #[derive(Default, PartialEq, Serialize, Deserialize)]
    #[serde(default, deny_unknown_fields)]
    struct Taxes {
        tax: u8,
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Policy {
        Fixed(Taxes),
        Named(BTreeMap<String, Option<u8>>),
    }
    impl Default for Policy {
        fn default() -> Self {
            Self::Fixed(Taxes::default())
        }
    }
    assert_unknown_omission::<Buffered<Row<Taxes>>>();
    assert_unknown_omission::<Row<Policy>>();
    assert_eq!(query_empty_map::<Buffered<Row<BTreeMap<String, u8>>>>(), Ok(json!({"value": {}})));
    assert_eq!(query_empty_map::<Row<BTreeMap<String, Option<u8>>>>(), Ok(json!({"value": {}})));
}

/// Accepts each item that `T` refuses.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum CatchAll<T, U = Value> {
    Content(T),
    Other(U),
}

#[test]
fn empty_map_is_no_value_of_a_struct_for_any_error_text_or_catch_all_variant() {
    #[derive(Default, PartialEq, Serialize, Deserialize)]
    #[serde(default, deny_unknown_fields)]
    struct Taxes {
        tax: u8,
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(untagged, expecting = "a row")]
    enum Described<T> {
        Content(T),
    }
    impl<T: Default> Default for Described<T> {
        fn default() -> Self {
            Self::Content(T::default())
        }
    }
    #[derive(Default, PartialEq, Serialize, Deserialize)]
    struct Extensible {
        #[serde(default)]
        tax: u8,
        #[serde(flatten)]
        others: BTreeMap<String, u8>,
    }
    #[derive(Serialize, Deserialize)]
    struct OtherRow {
        value: Value,
    }
    assert_unknown_omission::<Described<Row<Taxes>>>();
    assert_unknown_omission::<Row<Described<Taxes>>>();
    assert_unknown_omission::<CatchAll<Row<Taxes>>>();
    assert_unknown_omission::<CatchAll<Row<Taxes>, OtherRow>>();
    assert_unknown_omission::<Row<Extensible>>();
}

/// No candidate decodes as this type.
#[derive(PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Point {
    x: u8,
}

#[test]
fn omitted_standard_map_is_found() {
    for result in [
        query_empty_map::<Row<BTreeMap<String, Point>>>(),
        query_empty_map::<Row<BTreeMap<(u8, u8), [u8; 2]>>>(),
        query_empty_map::<Row<HashMap<Point, Option<Point>>>>(),
        query_empty_map::<Row<serde_json::Map<String, Value>>>(),
        query_empty_map::<CatchAll<Row<HashMap<u64, String>>>>(),
    ] {
        assert_eq!(result, Ok(json!({"value": {}})));
    }
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Newtype<T>(T);

#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
struct Transparent<T>(T);

#[derive(Serialize, Deserialize)]
#[serde(tag = "type")]
enum Tagged<T> {
    Content(T),
}

/// Returns the omitted field of a [`Row`] in a tagged enum.
fn query_tagged_row<T: Default + PartialEq + Serialize + DeserializeOwned>() -> Result<Value, String> {
    reencode_item::<Tagged<Row<T>>>(&json!({"type": "Content"})).map(|item| item["value"].clone())
}

#[test]
fn omitted_map_is_found_in_a_wrapper_and_in_a_tagged_enum() {
    #[track_caller]
    fn assert_map_is_found<M: Default + PartialEq + Serialize + DeserializeOwned>() {
        let expected = Ok(json!({"value": {}}));
        assert_eq!(query_empty_map::<Row<Newtype<M>>>(), expected);
        assert_eq!(query_empty_map::<Row<Transparent<M>>>(), expected);
        assert_eq!(query_empty_map::<Row<Box<M>>>(), expected);
        assert_eq!(query_empty_map::<Row<Arc<Newtype<Transparent<M>>>>>(), expected);
        assert_eq!(query_tagged_row::<M>(), Ok(json!({})));
        assert_eq!(query_tagged_row::<Box<M>>(), Ok(json!({})));
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Line {
        x: Point,
        ends: [Point; 2],
        tags: Vec<String>,
        weights: BTreeMap<String, f64>,
        width: (NonZeroU8, Priority),
        is_closed: bool,
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    enum Shape {
        Circle { center: Point, radius: f32 },
        Dot(Point),
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(tag = "type")]
    enum Event {
        Click { position: Point },
    }
    #[derive(PartialEq, Eq, Hash, Serialize, Deserialize)]
    enum Region {
        North,
    }
    assert_map_is_found::<BTreeMap<String, String>>();
    assert_map_is_found::<BTreeMap<String, Point>>();
    assert_map_is_found::<BTreeMap<u64, Line>>();
    assert_map_is_found::<HashMap<Region, (Shape, Event)>>();
}

#[test]
fn empty_map_is_no_value_of_a_wrapper_that_reads_it_as_its_default() {
    type Points = BTreeMap<String, Point>;
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(from = "Points")]
    struct Origins(Points);
    impl Default for Origins {
        fn default() -> Self {
            Self(Points::from([("origin".into(), Point { x: 19 })]))
        }
    }
    impl From<Points> for Origins {
        fn from(points: Points) -> Self {
            if points.is_empty() { Self::default() } else { Self(points) }
        }
    }
    #[derive(Default, PartialEq, Serialize, Deserialize)]
    struct Extensible {
        #[serde(flatten)]
        others: Points,
        #[serde(default, skip_serializing_if = "is_default")]
        tax: u8,
    }
    #[derive(Default, PartialEq, Serialize, Deserialize)]
    #[serde(default, expecting = "a map")]
    struct Taxes {
        #[serde(rename = "", skip_serializing_if = "is_default")]
        tax: u8,
    }
    #[track_caller]
    fn assert_always_unknown<T: Default + PartialEq + Serialize + DeserializeOwned>() {
        assert_unknown_omission::<Row<T>>();
        assert_unknown_omission::<Row<Box<T>>>();
        assert_unknown_omission::<Row<Transparent<T>>>();
        assert!(query_tagged_row::<T>().unwrap_err().starts_with(UNKNOWN_OMISSION_PREFIX));
    }
    assert_always_unknown::<Origins>();
    assert_always_unknown::<Extensible>();
    assert_always_unknown::<Taxes>();
}

#[test]
fn empty_map_is_no_value_of_a_buffered_map_whose_decoding_function_adds_an_entry() {
    fn read_points<'a, D: serde::Deserializer<'a>>(deserializer: D) -> Result<BTreeMap<String, Point>, D::Error> {
        let mut points = BTreeMap::deserialize(deserializer)?;
        points.extend(get_default_points());
        Ok(points)
    }
    fn get_default_points() -> BTreeMap<String, Point> {
        BTreeMap::from([("origin".into(), Point { x: 19 })])
    }
    fn has_default_points(points: &BTreeMap<String, Point>) -> bool {
        *points == get_default_points()
    }
    #[derive(Serialize, Deserialize)]
    struct Path {
        #[serde(default = "get_default_points", skip_serializing_if = "has_default_points")]
        #[serde(deserialize_with = "read_points")]
        points: BTreeMap<String, Point>,
    }
    let result = reencode_item::<Tagged<Path>>(&json!({"type": "Content"}));
    assert!(result.unwrap_err().starts_with(UNKNOWN_OMISSION_PREFIX));
}

/// An expected failure of lintel-1. Within serde's buffer, this wrapper looks like one that reads an empty map as its default.
#[test]
#[should_panic(expected = "omits an unknown value of the field `value`")]
fn omitted_map_is_found_in_a_wrapper_within_a_tagged_enum() {
    assert_eq!(query_tagged_row::<Newtype<BTreeMap<String, u8>>>(), Ok(json!({})));
}

#[test]
fn null_is_the_value_of_a_custom_type_only_if_that_encodes_it_again() {
    #[derive(Default, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Limit {
        #[default]
        Unlimited,
        Count(u32),
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(from = "Option<u8>")]
    struct Tax(Option<u8>);
    impl Default for Tax {
        fn default() -> Self {
            Self(Some(200))
        }
    }
    impl From<Option<u8>> for Tax {
        fn from(tax: Option<u8>) -> Self {
            Self(tax.or(Self::default().0))
        }
    }
    assert_eq!(query_empty_map::<Row<Limit>>(), Ok(json!({})));
    assert_eq!(query_empty_map::<Row<Newtype<Option<u8>>>>(), Ok(json!({})));
    assert_unknown_omission::<Row<Tax>>();
}

/// An expected failure of rivet-5. No error shows the names of the variants.
#[test]
#[should_panic(expected = "omits an unknown value of the field `value`")]
fn omitted_unit_variant_of_a_partly_untagged_enum_is_found() {
    #[derive(Default, PartialEq, Serialize, Deserialize)]
    enum Status {
        #[default]
        Open,
        #[serde(untagged)]
        Other(String),
    }
    assert_eq!(query_empty_map::<Row<Status>>(), Ok(json!({"value": "Open"})));
}

/// An expected failure of rivet-5. The tag alone also decodes as a struct variant whose fields all have defaults.
#[test]
#[should_panic(expected = "omits an unknown value of the field `value`")]
fn omitted_unit_variant_of_a_tagged_enum_is_found() {
    #[derive(Default, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "type")]
    enum Method {
        #[default]
        Cash,
        Card {
            number: u64,
        },
    }
    assert_eq!(query_empty_map::<Row<Method>>(), Ok(json!({"value": {"type": "Cash"}})));
}

#[test]
fn candidate_that_selects_another_untagged_variant_is_no_value() {
    #[derive(Serialize, Deserialize)]
    #[serde(untagged)]
    enum Sale {
        Taxed {
            #[serde(default = "get_tax::<19>", skip_serializing_if = "is_tax::<19>")]
            tax: u8,
        },
        Noted {
            #[serde(default, skip_serializing_if = "Option::is_none")]
            note: Option<String>,
        },
    }
    assert_eq!(query_empty_map::<Sale>(), Ok(json!({"tax": 19})));
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Rate<const RATE: u8>(NonZeroU8);

impl<const RATE: u8> Default for Rate<RATE> {
    fn default() -> Self {
        Self(NonZeroU8::new(RATE).unwrap())
    }
}

#[test]
fn omitted_integer_is_found_although_zero_does_not_decode() {
    assert_eq!(query_empty_map::<Row<Rate<19>>>(), Ok(json!({"value": 19})));
}

#[test]
fn null_is_no_value_of_a_field_that_is_no_option() {
    fn read_rate<'a, D: serde::Deserializer<'a>, const RATE: u8>(deserializer: D) -> Result<Rate<RATE>, D::Error> {
        Option::deserialize(deserializer).map(Option::unwrap_or_default)
    }
    #[derive(Serialize, Deserialize)]
    struct NullableRow<const RATE: u8> {
        #[serde(default, skip_serializing_if = "is_default", deserialize_with = "read_rate")]
        value: Rate<RATE>,
    }
    assert_eq!(query_empty_map::<NullableRow<19>>(), Ok(json!({"value": 19})));
    assert_eq!(query_empty_map::<Buffered<NullableRow<19>>>(), Ok(json!({"value": 19})));
    assert_unknown_omission::<NullableRow<200>>();
    assert_unknown_omission::<Buffered<NullableRow<200>>>();
    assert_eq!(query_empty_map::<CatchAll<NullableRow<19>>>(), Ok(json!({"value": 19})));
    assert_unknown_omission::<CatchAll<NullableRow<200>>>();
}

#[test]
fn content_of_an_omitted_option_is_not_decoded() {
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(from = "u8")]
    struct Side;
    impl From<u8> for Side {
        fn from(code: u8) -> Self {
            panic!("the code {code} was never stored")
        }
    }
    assert_eq!(query_empty_map::<Row<Option<Side>>>(), Ok(json!({})));
}

#[test]
fn common_omitted_values_take_few_decodes() {
    thread_local!(static DECODE_COUNT: Cell<usize> = const { Cell::new(0) });
    #[derive(Serialize)]
    struct Counted<T>(T);
    impl<'a, T: Deserialize<'a>> Deserialize<'a> for Counted<T> {
        fn deserialize<D: serde::Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
            DECODE_COUNT.set(DECODE_COUNT.get() + 1);
            T::deserialize(deserializer).map(Self)
        }
    }
    /// The counts exclude the decodes of the stored and the pruned item.
    #[track_caller]
    fn assert_candidate_counts<T: Default + PartialEq + Serialize + DeserializeOwned>(
        expected: Value,
        counts: [usize; 2],
    ) {
        assert_eq!(reencode_item::<Counted<Row<T>>>(&json!({})).as_ref(), Ok(&expected));
        let direct_count = DECODE_COUNT.take() - 2;
        assert_eq!(reencode_item::<Counted<Buffered<Row<T>>>>(&json!({})), Ok(expected));
        assert_eq!([direct_count, DECODE_COUNT.take() - 2], counts);
    }
    assert_candidate_counts::<Option<u64>>(json!({}), [1, 2]);
    assert_candidate_counts::<Value>(json!({}), [2, 2]);
    assert_candidate_counts::<u64>(json!({"value": 0}), [2, 2]);
    assert_candidate_counts::<bool>(json!({"value": false}), [3, 3]);
    assert_candidate_counts::<String>(json!({"value": ""}), [6, 6]);
}

#[test]
fn none_is_found_in_an_option_with_encoding_functions() {
    #[derive(Serialize, Deserialize)]
    struct Note {
        #[serde(default, skip_serializing_if = "Option::is_none", with = "Option")]
        text: Option<String>,
    }
    assert_eq!(query_empty_map::<Note>(), Ok(json!({})));
    assert_eq!(query_empty_map::<Buffered<Note>>(), Ok(json!({})));
}

/// Reads zero as its default.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(from = "i16")]
struct Tax<const TAX: i16>(i16);

impl<const TAX: i16> From<i16> for Tax<TAX> {
    fn from(tax: i16) -> Self {
        Self(if tax == 0 { TAX } else { tax })
    }
}

impl<const TAX: i16> Default for Tax<TAX> {
    fn default() -> Self {
        Self(TAX)
    }
}

#[test]
fn schema_query_shows_the_change_of_an_omitted_default_that_its_type_reads_from_zero() {
    assert_eq!(query_empty_map::<Row<Tax<19>>>(), Ok(json!({"value": 19})));
    assert_eq!(query_empty_map::<Row<Tax<7>>>(), Ok(json!({"value": 7})));
    assert_eq!(query_empty_map::<Row<Tax<1>>>(), Ok(json!({"value": 1})));
    assert_eq!(query_empty_map::<Row<Tax<0>>>(), Ok(json!({"value": 0})));
    assert_eq!(query_empty_map::<Row<Tax<-1>>>(), Ok(json!({"value": -1})));
    assert_unknown_omission::<Row<Box<Tax<200>>>>();
    assert_eq!(query_empty_map::<Row<Newtype<u64>>>(), Ok(json!({"value": 0})));
    assert_eq!(query_empty_map::<Row<Newtype<f64>>>(), Ok(json!({"value": 0})));
}

#[test]
fn empty_string_is_no_value_of_a_type_that_reads_it_as_its_default() {
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(from = "String")]
    struct Currency(String);
    impl Default for Currency {
        fn default() -> Self {
            Self("EUR".into())
        }
    }
    impl From<String> for Currency {
        fn from(code: String) -> Self {
            if code.is_empty() { Self::default() } else { Self(code) }
        }
    }
    assert_unknown_omission::<Row<Currency>>();
    assert_eq!(query_empty_map::<Row<Newtype<String>>>(), Ok(json!({"value": ""})));
}

/// An expected failure of flint-5. Within serde's buffer, the decoder cannot tell this zero from that of a newtype.
#[test]
#[should_panic(expected = "both defaults give the same result")]
fn schema_query_shows_the_change_of_a_buffered_default_that_its_type_reads_from_zero() {
    assert_ne!(query_tagged_row::<Tax<19>>(), query_tagged_row::<Tax<7>>(), "both defaults give the same result");
}

/// An expected failure of flint-5. Serde's buffer does not pass on the names of the variants.
#[test]
#[should_panic(expected = "omits an unknown value of the field `color`")]
fn omitted_variant_is_found_in_a_buffered_enum_that_accepts_any_name() {
    assert_eq!(query_empty_map::<Buffered<Label>>(), Ok(json!({"color": "Red"})));
}

/// An expected failure of flint-5. Serde reports no omission in or beside a flattened field.
#[test]
#[should_panic(expected = "both defaults give the same result")]
fn schema_query_shows_the_change_of_an_omitted_default_in_a_flattened_struct() {
    #[derive(Serialize, Deserialize)]
    struct Invoice<const TAX: u8> {
        #[serde(flatten)]
        order: Order<TAX>,
    }
    assert_ne!(query_empty_map::<Invoice<19>>(), query_empty_map::<Invoice<0>>(), "both defaults give the same result");
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
enum Priority {
    Low,
    #[default]
    Normal,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Task {
    #[serde(skip_serializing_if = "Option::is_none")]
    note: Option<String>,
    #[serde(skip_serializing_if = "is_default")]
    priority: Priority,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    steps: Vec<Step>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    subtasks: BTreeMap<String, (u8, Task)>,
    #[serde(skip_serializing_if = "is_default")]
    is_done: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "type")]
enum Step {
    Order(Order<19>),
    Run {
        #[serde(default, skip_serializing_if = "String::is_empty")]
        command: String,
        task: Task,
    },
}

/// Returns a random [`Task`] without its omitted fields, and with those that are not null.
fn generate_task(draw_number: &mut impl FnMut(u64) -> u64, depth: u64) -> [Value; 2] {
    let (mut steps, mut subtasks) = ([json!([]), json!([])], [json!({}), json!({})]);
    for index in 0..draw_number(2 * depth + 1) {
        let (tasks, kind) = (generate_task(draw_number, depth - 1), draw_number(4));
        for (is_complete, task) in tasks.into_iter().enumerate() {
            let step = match (kind, is_complete) {
                (0, _) => {
                    subtasks[is_complete][index.to_string()] = json!([index, task]);
                    continue;
                }
                (1, 0) => json!({"type": "Order"}),
                (1, _) => json!({"type": "Order", "tax": 19}),
                (2, 0) => json!({"type": "Run", "task": task}),
                _ => json!({"type": "Run", "command": if kind == 2 { "" } else { "ls" }, "task": task}),
            };
            steps[is_complete].as_array_mut().unwrap().push(step);
        }
    }
    let (priority, is_done) = (["Low", "Normal"][draw_number(2) as usize], draw_number(2) == 0);
    let defaults = [json!("Normal"), json!([]), json!({}), json!(false)];
    let mut tasks = [0, 1].map(
        |index| json!({"priority": priority, "steps": steps[index], "subtasks": subtasks[index], "is_done": is_done}),
    );
    tasks[0].as_object_mut().unwrap().retain(|_, value| !defaults.contains(value));
    tasks
}

#[test]
fn random_items_are_reencoded_with_all_omitted_values() {
    for seed in 0..500u64 {
        let mut state = seed;
        let mut draw_number = |bound| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
            (state >> 33) % bound
        };
        let [stored, expected] = generate_task(&mut draw_number, 3);
        assert_eq!(reencode_item::<Task>(&stored), Ok(expected), "seed {seed}");
    }
}

#[test]
fn long_collection_is_decoded_once_however_many_candidates_are_tried() {
    thread_local!(static DECODED_COUNT: Cell<usize> = const { Cell::new(0) });
    #[derive(Serialize)]
    struct Sample(u8);
    impl<'a> Deserialize<'a> for Sample {
        fn deserialize<D: serde::Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
            DECODED_COUNT.set(DECODED_COUNT.get() + 1);
            u8::deserialize(deserializer).map(Self)
        }
    }
    let item = json!([vec![1; 1000], vec![json!([1, {}]); 1000]]);
    reencode_item::<(Vec<Sample>, Vec<(Sample, Order<19>)>)>(&item).unwrap();
    assert!(DECODED_COUNT.get() < 2000 + 100, "{} samples were decoded", DECODED_COUNT.get());
}
