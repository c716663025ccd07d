//! Compares native types. The oracle is the variant names in their `Debug` output.
#![expect(dead_code, reason = "only `Debug` reads the fields")]

use std::fmt::Debug;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::*;

const VARIANT_NAMES: [&str; 10] =
    ["Refund", "Deposit", "Bonus", "Other", "Small", "Large", "Text", "Closed", "Sum", "Product"];

/// Returns the change, and the number of bytes that both types have decoded.
fn find_change<Old: DeserializeOwned, New: DeserializeOwned>(value: &Value) -> (Option<VariantChange>, usize) {
    let mut decoded_bytes = 0;
    let mut trace_values = |module_index: usize, values: &[Bytes], _: &mut Budget| {
        decoded_bytes += values.iter().map(Bytes::len).sum::<usize>();
        let decode = [cbor::decode_once::<Old>, cbor::decode_once::<New>][module_index];
        let inputs = Vec::from_iter(values.iter().map(|value| &value[..]));
        let reply = std::panic::catch_unwind(|| cbor::trace_errors(inputs.into_iter(), decode));
        Ok(parse_traces(reply.map_err(|_| Interruption::QueryFailure)?, values.len()).unwrap())
    };
    let (values, budget) = ([cbor::encode(value).into()], &mut VariantBudget::new(1 << 40));
    match VariantSearch::default().compare_values(&mut trace_values, &values, budget) {
        Ok(()) => (None, decoded_bytes),
        Err(Interruption::Change(change)) => (Some(change), decoded_bytes),
        Err(_) => panic!("the comparison of {value} has failed"),
    }
}

fn list_variants<T: DeserializeOwned + Debug>(value: &Value) -> Vec<String> {
    let text = format!("{:?}", cbor::decode::<T>(&cbor::encode(value)).unwrap());
    let words = text.split(|letter: char| !letter.is_alphabetic() && letter != '"');
    words.filter(|word| VARIANT_NAMES.contains(word)).map(String::from).collect()
}

#[derive(Debug, Deserialize)]
struct Record<T> {
    optional: Option<Box<T>>,
    list: Option<Vec<T>>,
    map: Option<BTreeMap<String, Vec<T>>>,
    pair: Option<(T, T)>,
    result: Option<Result<T, ()>>,
    event: Option<Event<T>>,
    adjacent: Option<Adjacent<T>>,
    envelope: Option<Envelope<T>>,
}

#[derive(Debug, Deserialize)]
#[serde(tag = "_type")]
enum Event<T> {
    Batch { first: T, others: Vec<T> },
}

#[derive(Debug, Deserialize)]
#[serde(tag = "_type", content = "content")]
enum Adjacent<T> {
    Single(T),
}

#[derive(Debug, Deserialize)]
#[serde(untagged)]
enum Envelope<T> {
    Signed { content: T, signature: u8 },
    Plain { content: T },
}

fn generate_record(random: &mut ChaCha8Rng, items: &[Value]) -> Value {
    let mut generate_item = || items.choose(random).unwrap();
    let fields = [
        ("optional", json!(generate_item())),
        ("list", json!([generate_item(), generate_item(), generate_item()])),
        ("map", json!({"a": [generate_item()], "b": [], "c": [generate_item(), generate_item()]})),
        ("pair", json!([generate_item(), generate_item()])),
        ("result", json!({"Ok": generate_item()})),
        ("event", json!({"_type": "Batch", "first": generate_item(), "others": [generate_item(), generate_item()]})),
        ("adjacent", json!({"_type": "Single", "content": generate_item()})),
        ("envelope", json!({"content": generate_item()})),
        ("envelope", json!({"content": generate_item(), "signature": 1})),
    ];
    fields.into_iter().filter(|_| random.random_bool(0.2)).collect()
}

/// Asserts that a change is found in exactly those of `values` that have one, and returns their number.
fn count_changes<Old: DeserializeOwned + Debug, New: DeserializeOwned + Debug>(values: &[Value]) -> usize {
    let has_change = |value: &&Value| {
        let (change, variants) =
            (find_change::<Old, New>(value).0, [list_variants::<Old>(value), list_variants::<New>(value)]);
        assert_eq!(change.is_some(), variants[0] != variants[1], "{change:?} for {variants:?} in {value}");
        change.is_some()
    };
    values.iter().filter(has_change).count()
}

/// Like [`count_changes`], and also checks generated records of `items`.
fn count_nested_changes<Old: DeserializeOwned + Debug, New: DeserializeOwned + Debug>(items: &[Value]) -> usize {
    let records = Vec::from_iter((0..150).map(|seed| generate_record(&mut ChaCha8Rng::seed_from_u64(seed), items)));
    let change_count = count_changes::<Old, New>(items);
    count_changes::<Record<Old>, Record<New>>(&records);
    change_count
}

macro_rules! define_enums {
    ($($name:ident $(<$($parameter:ident),*>)? { $($variants:tt)* })*) => {$(
        #[derive(Debug, Deserialize)]
        #[serde(untagged)]
        enum $name $(<$($parameter),*>)? { $($variants)* }
    )*};
}

define_enums! {
    Entry<A, O> { Refund { amount: A, order: O }, Deposit { amount: A } }
    WithoutOrder<A> { Refund { amount: A }, Deposit { amount: A } }
    WithNote<A, O> { Refund { amount: A, order: O, note: Option<u8> }, Deposit { amount: A, note: Option<u8> } }
    WithBonus<C> { Refund { amount: u32, order: u32 }, Bonus { amount: u32, code: C }, Deposit { amount: u32 } }
    Renamed { Return { amount: u32, order: u32 }, Payment { amount: u32 } }
    Offer<A> { Deposit { amount: A }, Other(Value) }
    Number<S, L> { Small(S), Large(L), Text(String) }
    Reordered { Text(String), Bonus(Vec<u8>), Small(u8), Large(u64) }
    Scalar<T> { Large(T), Other(Value) }
    Binary<S> { Bonus(ssc_value::Bytes), Small(S), Large(u64) }
    Term<A> { Sum { left: Box<Term<A>>, plus: A }, Product { left: Box<Term<A>> }, Small(u8) }
}

#[test]
fn change_of_a_struct_variant_is_found_exactly() {
    let items = [json!({"amount": 100}), json!({"amount": 5, "order": 1})];
    type Original = Entry<u32, u32>;
    assert_eq!(count_nested_changes::<Original, Original>(&items), 0);
    assert_eq!(count_nested_changes::<Original, WithNote<u64, u64>>(&items), 0);
    assert_eq!(count_nested_changes::<Original, WithBonus<u8>>(&items), 0);
    assert_eq!(count_nested_changes::<WithBonus<u8>, Original>(&items), 0);
    assert_eq!(count_nested_changes::<Original, Entry<u32, Option<u32>>>(&items), 1);
    assert_eq!(count_nested_changes::<Entry<u32, Option<u32>>, Original>(&items), 1);
    assert_eq!(count_nested_changes::<Original, WithNote<u32, Option<u32>>>(&items), 1);
    assert_eq!(count_nested_changes::<Original, WithoutOrder<u32>>(&items), 1);
    assert_eq!(count_nested_changes::<Original, WithBonus<Option<u8>>>(&items), 1);
    let expected = VariantChange::Found(["Deposit", "Refund"].map(String::from));
    assert_eq!(find_change::<Original, WithoutOrder<u32>>(&items[0]).0, Some(expected));
}

#[test]
fn renamed_variant_and_untyped_value_are_no_change() {
    let list = json!([{"amount": 100}, {"amount": 5, "order": 1}]);
    assert_eq!(find_change::<Vec<Entry<u32, u32>>, Vec<Renamed>>(&list).0, None);
    assert_eq!(find_change::<Vec<Offer<u32>>, Value>(&list).0, None);
    assert_eq!(find_change::<Value, Vec<Offer<u32>>>(&list).0, None);
}

#[test]
fn change_to_or_from_a_catch_all_is_found_exactly() {
    let items = [json!({"amount": 5}), json!({"amount": 5_000_000_000u64}), json!({"a": [1, "b"], "c": null})];
    assert_eq!(count_nested_changes::<Offer<u64>, Offer<u32>>(&items), 1);
    assert_eq!(count_nested_changes::<Offer<u32>, Offer<u64>>(&items), 1);
    let items = [json!({"amount": [1, 2]}), json!({"amount": [1, 300]})];
    assert_eq!(count_nested_changes::<Offer<Vec<u64>>, Offer<Vec<u8>>>(&items), 1);
}

#[test]
fn change_of_a_newtype_variant_is_found_exactly() {
    let items = [json!(1), json!(300), json!(70_000), json!("a")];
    assert_eq!(count_nested_changes::<Number<u8, u32>, Reordered>(&items), 0);
    assert_eq!(count_nested_changes::<Number<u8, u32>, Number<u16, u32>>(&items), 1);
    assert_eq!(count_nested_changes::<Number<u8, u32>, Number<u32, u64>>(&items), 2);
    assert_eq!(count_nested_changes::<Scalar<u32>, Scalar<u16>>(&items), 1);
    assert_eq!(count_nested_changes::<Binary<u8>, Binary<u16>>(&items[..3]), 1);
}

#[test]
fn errors_of_an_inner_enum_do_not_count_for_the_outer_one() {
    let items = [json!({"amount": 1}), json!({"amount": "a"}), json!({"amount": 300, "order": 1})];
    assert_eq!(count_nested_changes::<Entry<Number<u8, u32>, u8>, Entry<Reordered, u8>>(&items), 0);
    assert_eq!(count_nested_changes::<Entry<Number<u8, u32>, u8>, WithoutOrder<Reordered>>(&items), 2);
    let items = [json!({"left": {"left": 1, "plus": 2}}), json!({"left": {"left": {"left": 1}, "plus": 300}})];
    assert_eq!(count_nested_changes::<Term<u16>, Term<u32>>(&items), 0);
    assert_eq!(count_nested_changes::<Term<u16>, Term<u8>>(&items), 1);
}

#[test]
fn change_of_a_flattened_enum_is_found_exactly() {
    #[derive(Debug, Deserialize)]
    struct Flattened<T> {
        id: Number<u8, u32>,
        #[serde(flatten)]
        entry: T,
    }
    let (deposit, refund) = (json!({"id": "a", "amount": 100}), json!({"id": 1, "amount": 5, "order": 1}));
    let lists = [json!([refund, refund]), json!([refund, deposit])];
    type Original = Vec<Flattened<Entry<u32, u32>>>;
    assert_eq!(count_changes::<Original, Vec<Flattened<WithNote<u64, u32>>>>(&lists), 0);
    assert_eq!(count_changes::<Original, Vec<Flattened<WithBonus<u8>>>>(&lists), 0);
    assert_eq!(count_changes::<Original, Vec<Flattened<Entry<u32, Option<u32>>>>>(&lists), 1);
}

#[test]
fn change_between_a_tagged_and_an_untagged_variant_is_found_exactly() {
    #[derive(Debug, Deserialize)]
    enum OldStatus {
        Open,
        Closed,
        #[serde(untagged)]
        Other(String),
    }
    #[derive(Debug, Deserialize)]
    enum NewStatus {
        Open,
        #[serde(untagged)]
        Other(String),
    }
    assert_eq!(count_nested_changes::<OldStatus, NewStatus>(&["Open", "Closed", "a"].map(Value::from)), 1);
}

#[test]
fn decoded_bytes_are_proportional_to_the_size_of_a_list() {
    let build_entry =
        |id: u32| if id.count_ones() > 6 { json!({"amount": id}) } else { json!({"amount": 1, "order": id}) };
    let lists = Value::from_iter((0..500).map(|id| Value::from_iter((id * 20..id * 20 + 20).map(build_entry))));
    let (change, decoded_bytes) = find_change::<Vec<Vec<Entry<u32, u32>>>, Vec<Vec<WithBonus<u8>>>>(&lists);
    assert_eq!(change, None);
    assert!(decoded_bytes < 6 * cbor::encode(&lists).len(), "{decoded_bytes}");
}

/// A list whose conversion fails with fewer than three elements, or panics if `PANICS`.
#[derive(Debug, Deserialize)]
#[serde(try_from = "Vec<T>")]
struct ValidatedList<T, const PANICS: bool>(Vec<T>);

impl<T, const PANICS: bool> TryFrom<Vec<T>> for ValidatedList<T, PANICS> {
    type Error = &'static str;

    fn try_from(elements: Vec<T>) -> Result<Self, Self::Error> {
        assert!(!PANICS || elements.len() >= 3);
        (elements.len() >= 3).then_some(Self(elements)).ok_or("fewer than 3 elements")
    }
}

/// Returns `length` refunds, with a deposit in place of the one at `deposit_index`.
fn build_entries(length: usize, deposit_index: usize) -> Value {
    let build_entry =
        |index| if index == deposit_index { json!({"amount": 1}) } else { json!({"amount": 1, "order": 1}) };
    (0..length).map(build_entry).collect()
}

fn check_validated_lists<const PANICS: bool>() {
    type List<O, const PANICS: bool> = ValidatedList<Entry<u32, O>, PANICS>;
    let lists = Vec::from_iter((0..=40).flat_map(|index| [build_entries(3, index), build_entries(40, index)]));
    assert_eq!(count_changes::<List<u32, PANICS>, ValidatedList<WithBonus<u8>, PANICS>>(&lists), 0);
    assert_eq!(count_changes::<List<u32, PANICS>, List<Option<u32>, PANICS>>(&lists), 43);
    let list = build_entries(300, 200);
    let (change, decoded_bytes) = find_change::<List<u32, PANICS>, ValidatedList<WithBonus<u8>, PANICS>>(&list);
    assert_eq!(change, None);
    assert!(decoded_bytes < 20 * cbor::encode(&list).len(), "{decoded_bytes}");
}

#[test]
fn list_with_a_minimum_length_is_compared_in_linear_time() {
    check_validated_lists::<false>();
}

#[test]
fn panic_on_a_truncated_list_is_no_change() {
    check_validated_lists::<true>();
}

/// A list of at least `MIN_LENGTH` elements, each with its index. Its conversion fails otherwise, or panics if `PANICS`.
#[derive(Debug, Deserialize)]
#[serde(try_from = "Vec<(usize, T)>")]
struct NumberedList<T, const MIN_LENGTH: usize, const PANICS: bool>(Vec<(usize, T)>);

impl<T, const MIN_LENGTH: usize, const PANICS: bool> TryFrom<Vec<(usize, T)>> for NumberedList<T, MIN_LENGTH, PANICS> {
    type Error = &'static str;

    fn try_from(elements: Vec<(usize, T)>) -> Result<Self, Self::Error> {
        let is_valid = elements.len() >= MIN_LENGTH && elements.iter().map(|element| element.0).eq(0..elements.len());
        assert!(!PANICS || is_valid);
        is_valid.then_some(Self(elements)).ok_or("too few elements, or a wrong index")
    }
}

fn build_numbered_entries(length: usize, deposit_index: usize) -> Value {
    json!(Vec::from_iter(build_entries(length, deposit_index).as_array().unwrap().iter().enumerate()))
}

fn check_numbered_lists<const N: usize, const PANICS: bool>() {
    type Original<const N: usize, const PANICS: bool> = NumberedList<Entry<u32, u32>, N, PANICS>;
    type Extended<C, const N: usize, const PANICS: bool> = NumberedList<WithBonus<C>, N, PANICS>;
    let lists = [0, 1, 2, 6, 39, 40].map(|index| [10, 40].map(|length| build_numbered_entries(length, index))).concat();
    assert_eq!(count_changes::<Original<N, PANICS>, Extended<Option<u8>, N, PANICS>>(&lists), 9);
    assert_eq!(count_changes::<Original<N, PANICS>, Extended<u8, N, PANICS>>(&lists), 0);
    assert_eq!(count_changes::<Original<N, PANICS>, Original<N, PANICS>>(&lists), 0);
    let lists = Vec::from_iter(lists.iter().map(|list| json!({"content": list})));
    assert_eq!(count_changes::<Envelope<Original<N, PANICS>>, Envelope<Extended<Option<u8>, N, PANICS>>>(&lists), 9);
    assert_eq!(count_changes::<Envelope<Original<N, PANICS>>, Envelope<Extended<u8, N, PANICS>>>(&lists), 0);
}

#[test]
fn change_in_a_list_whose_validation_relates_its_elements_is_found_exactly() {
    check_numbered_lists::<2, false>();
    check_numbered_lists::<0, false>();
    check_numbered_lists::<2, true>();
    type List<T> = NumberedList<T, 0, false>;
    let lists = [build_numbered_entries(4, 3), build_numbered_entries(4, 4)];
    assert_eq!(count_nested_changes::<List<Entry<u32, u32>>, List<WithBonus<Option<u8>>>>(&lists), 1);
    assert_eq!(count_nested_changes::<List<Entry<u32, u32>>, List<WithBonus<u8>>>(&lists), 0);
}

#[test]
fn numbered_list_is_compared_in_linear_time() {
    type List<T> = NumberedList<T, 2, false>;
    let list = build_numbered_entries(2000, 1500);
    let (change, decoded_bytes) = find_change::<List<Entry<u32, u32>>, List<WithBonus<u8>>>(&list);
    assert_eq!(change, None);
    assert!(decoded_bytes < 20 * cbor::encode(&list).len(), "{decoded_bytes}");
}

#[test]
fn change_in_a_late_field_of_a_large_tagged_struct_is_found_exactly() {
    #[derive(Debug, Deserialize)]
    #[serde(tag = "_type")]
    enum Profile<T> {
        Public { last: Option<T> },
    }
    let fields = (0..MAX_FIELD_COUNT).map(|index| (format!("field_{index}"), json!(1)));
    let fields = [("_type".into(), json!("Public"))].into_iter().chain(fields);
    let profiles = [fields.chain([("last".into(), json!({"amount": 1}))]).collect()];
    assert_eq!(count_changes::<Profile<Entry<u32, u32>>, Profile<WithBonus<Option<u8>>>>(&profiles), 1);
    assert_eq!(count_changes::<Profile<Entry<u32, u32>>, Profile<WithBonus<u8>>>(&profiles), 0);
}

/// The values of a map whose decoder rejects a key other than the next index before it reads the value.
#[derive(Debug)]
struct NumberedMap<T>(Vec<T>);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for NumberedMap<T> {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self(Vec::new()))
    }
}

impl<'de, T: Deserialize<'de>> serde::de::Visitor<'de> for NumberedMap<T> {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a numbered map")
    }

    fn visit_map<A: serde::de::MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(key) = map.next_key::<String>()? {
            if key.parse() != Ok(self.0.len()) {
                return Err(serde::de::Error::custom("the key is not the next index"));
            }
            self.0.push(map.next_value()?);
        }
        Ok(self)
    }
}

#[test]
fn change_behind_a_rejected_key_is_found_exactly() {
    let maps = [json!({"0": {"amount": 1, "order": 1}, "1": {"amount": 1, "order": 1}, "2": {"amount": 1}})];
    assert_eq!(count_changes::<NumberedMap<Entry<u32, u32>>, NumberedMap<WithBonus<Option<u8>>>>(&maps), 1);
    assert_eq!(count_changes::<NumberedMap<Entry<u32, u32>>, NumberedMap<WithBonus<u8>>>(&maps), 0);
}

define_enums! {
    OneOrMany<T> { One(T), Many(Vec<T>) }
    FlagOrMany<T> { Flag(bool), One(T), Many(Vec<T>) }
    Either<L, R> { Left(L), Right(R) }
}

#[derive(Debug, Deserialize)]
struct Line<T> {
    entry: T,
}

#[test]
fn change_of_an_enum_that_two_variants_contain_is_found_exactly() {
    let items = [json!({"amount": 1}), json!({"amount": 1, "order": 1}), build_entries(2, 1), build_entries(2, 2)];
    type Original = Entry<u32, u32>;
    assert_eq!(count_nested_changes::<OneOrMany<Original>, OneOrMany<Entry<u32, Option<u32>>>>(&items), 2);
    assert_eq!(count_nested_changes::<FlagOrMany<Original>, FlagOrMany<WithoutOrder<u32>>>(&items), 2);
    assert_eq!(count_nested_changes::<OneOrMany<Original>, FlagOrMany<WithBonus<u8>>>(&items), 0);
    assert_eq!(count_nested_changes::<FlagOrMany<Original>, OneOrMany<WithNote<u64, u64>>>(&items), 0);
}

#[test]
fn change_of_a_generic_enum_within_itself_is_found_exactly() {
    #[derive(Debug, Deserialize)]
    struct Refund<O> {
        amount: u32,
        order: O,
    }
    #[derive(Debug, Deserialize)]
    struct Deposit {
        amount: u32,
    }
    type Last<O> = Either<String, Line<Either<Refund<O>, Deposit>>>;
    type First<O> = Either<Line<Either<Refund<O>, Deposit>>, String>;
    let items = [json!("a"), json!({"entry": {"amount": 1}}), json!({"entry": {"amount": 1, "order": 1}})];
    assert_eq!(count_nested_changes::<Last<u32>, Last<Option<u32>>>(&items), 1);
    assert_eq!(count_nested_changes::<First<u32>, First<Option<u32>>>(&items), 1);
    assert_eq!(count_nested_changes::<Last<u32>, First<u64>>(&items), 0);
}

#[test]
fn new_generic_enum_within_itself_is_no_change() {
    let items = [json!({"entry": ["a"]}), json!([{"entry": ["a", "b"]}, {"entry": []}])];
    assert_eq!(count_nested_changes::<OneOrMany<Line<Vec<String>>>, OneOrMany<Line<OneOrMany<String>>>>(&items), 0);
}

/// A text whose decoder rejects a byte string with a custom error, like that of a UUID.
#[derive(Debug)]
struct Identifier;

impl<'de> Deserialize<'de> for Identifier {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_str(Self)
    }
}

impl serde::de::Visitor<'_> for Identifier {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("an identifier")
    }

    fn visit_str<E>(self, _: &str) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_bytes<E: serde::de::Error>(self, _: &[u8]) -> Result<Self, E> {
        Err(E::custom("an identifier has 16 bytes"))
    }
}

#[derive(Debug, Deserialize)]
struct Card<N> {
    number: N,
    #[serde(flatten)]
    audit: Option<Line<u8>>,
}

define_enums! {
    Payment<C> { Deposit(C), Refund { amount: u32 } }
    PaymentWithBonus<C> { Deposit(C), Bonus { code: u8 }, Refund { amount: u32 } }
    Owner<S> { Text(Identifier), Small(S), Large(u64) }
}

#[test]
fn change_of_an_enum_with_a_custom_error_is_found_exactly() {
    assert_eq!(count_nested_changes::<Owner<u8>, Owner<u16>>(&[json!("a"), json!(1), json!(300)]), 1);
    let items = [json!({"entry": 1}), json!({"entry": "a"}), json!({"amount": 1})];
    assert_eq!(count_nested_changes::<Payment<Line<Owner<u8>>>, PaymentWithBonus<Line<Owner<u8>>>>(&items), 0);
}

#[test]
fn error_of_a_validation_does_not_count_as_a_variant() {
    define_enums! {
        OwnerWithBonus { Text(Identifier), Bonus(bool), Small(u8), Large(u64) }
    }
    type List<T> = NumberedList<T, 0, false>;
    let lists = [json!([[0, 1], [1, 1], [2, "a"]]), json!([[0, "a"], [1, "a"], [2, 1], [3, 300]])];
    assert_eq!(count_nested_changes::<List<Owner<u8>>, List<OwnerWithBonus>>(&lists), 0);
    assert_eq!(count_nested_changes::<List<Owner<u8>>, List<Owner<u16>>>(&lists), 1);
}

#[test]
fn error_of_a_flattened_option_does_not_count_as_a_variant() {
    let items = [json!({"number": 1}), json!({"number": 1, "entry": 1}), json!({"amount": 1})];
    assert_eq!(count_nested_changes::<Payment<Card<u32>>, PaymentWithBonus<Card<u32>>>(&items), 0);
    assert_eq!(count_changes::<Payment<Card<u32>>, Payment<Line<Option<u8>>>>(&items[2..]), 1);
}

/// See journal/bug-unions-2-inner-error-counts-as-variant.md.
#[test]
#[should_panic(expected = r#"Found(["Refund", "Bonus"])"#)]
fn error_of_a_flattened_option_after_an_untagged_field_does_not_count_as_a_variant() {
    type Content = Card<Number<u8, u32>>;
    count_changes::<Payment<Content>, PaymentWithBonus<Content>>(&[json!({"number": 1})]);
}

/// See journal/bug-unions-4-nested-enum-changes-variant.md.
#[test]
#[should_panic(expected = r#"None for [["Small"], ["Bonus"]]"#)]
fn change_to_a_new_list_variant_is_found() {
    count_changes::<OneOrMany<Number<u8, u32>>, OneOrMany<Reordered>>(&[json!([1])]);
}

/// See journal/bug-unions-1-reused-struct-name-refused.md.
#[test]
#[should_panic(expected = r#"Found(["struct Config", "struct ConfigV1"])"#)]
fn new_variant_with_the_struct_name_of_an_old_one_is_no_change() {
    mod old {
        #[derive(Debug, serde::Deserialize)]
        pub struct Config {
            url: String,
        }
    }
    #[derive(Debug, Deserialize)]
    struct ConfigV1 {
        url: String,
    }
    #[derive(Debug, Deserialize)]
    struct Config {
        urls: Vec<String>,
    }
    define_enums! {
        Old { Text(String), V1(old::Config) }
        New { Text(String), V1(ConfigV1), V2(Config) }
    }
    count_changes::<Old, New>(&[json!({"url": "a"})]);
}

/// See journal/bug-unions-5-optional-fields-exhaust-variant-check.md.
#[test]
#[should_panic(expected = "each combination of nulls is probed")]
fn decoded_bytes_do_not_depend_on_the_optional_fields_beside_an_enum() {
    let build_line = |mask: u8| -> Value {
        let fields = (0..8).map(|bit| (format!("field_{bit}"), json!((mask >> bit & 1 == 1).then_some(1))));
        fields.chain([("entry".into(), json!("a"))]).collect()
    };
    let lines = Value::from_iter((0..=255).map(build_line));
    let (change, decoded_bytes) = find_change::<Vec<Line<Number<u8, u32>>>, Vec<Line<Reordered>>>(&lines);
    assert_eq!(change, None);
    assert!(decoded_bytes < 6 * cbor::encode(&lines).len(), "each combination of nulls is probed");
}
