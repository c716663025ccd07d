//! Random writes by several versions of a type. Each leaf has a unique marker, which shows whose data it is.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fmt::Debug;
use std::hash::Hash;

use proptest::prelude::Rng;
use proptest::test_runner::{RngAlgorithm, TestRng};
use serde::{Deserialize, Serialize};

use super::tests::rewrite;
use crate::cbor;
use crate::storage::Value;

macro_rules! derive_traits {
    ($($item:item)*) => {
        $(#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)] $item)*
    };
}

/// Defines a float with `Ord` and `Hash`.
macro_rules! define_float {
    ($name:ident($bits:ty), $float:ty, $float_name:literal) => {
        derive_traits! { #[derive(Default)] #[serde(from = $float_name, into = $float_name)] struct $name($bits); }
        impl From<$float> for $name {
            fn from(value: $float) -> Self {
                Self(value.to_bits())
            }
        }
        impl From<$name> for $float {
            fn from(value: $name) -> Self {
                Self::from_bits(value.0)
            }
        }
    };
}
define_float!(Wide(u64), f64, "f64");
define_float!(Narrow(u32), f32, "f32");

derive_traits! {
    #[derive(Default)]
    struct Details { #[serde(default)] account: u64, is_dark: bool }
    #[derive(Default)]
    struct FewerDetails { is_dark: bool }
    #[derive(Default)]
    struct MoreDetails { #[serde(default)] note: Option<u64>, account: u64, is_dark: bool }

    #[derive(Default)]
    enum Status { #[default] Open, #[serde(alias = "Returned")] Refunded }
    #[derive(Default)]
    enum RenamedStatus { #[default] Open, #[serde(alias = "Refunded")] Returned }
    #[derive(Default)]
    enum OtherStatus { #[default] Open, #[serde(other)] Unknown }

    enum Currency { #[serde(alias = "Eur")] Euro, Usd, Chf }
    enum RenamedCurrency { Usd, #[serde(alias = "Euro")] Eur, Chf }
    enum State<R> { Pending(R), Paid(R) }

    #[derive(Default)]
    struct Plain<D, F, S> { #[serde(alias = "settings")] details: D, ratio: F, status: S, id: u64, #[serde(alias = "sums")] amounts: (u64, u64) }
    #[derive(Default)]
    struct Renamed<D, F, S> { id: u64, #[serde(rename = "settings", alias = "details")] details: D, ratio: F, status: S, #[serde(rename = "sums", alias = "amounts")] amounts: (u64, u64) }
    #[derive(Default)]
    struct Flattened<D, F, S> { id: u64, amounts: (u64, u64), #[serde(flatten)] others: Others<D, F, S> }
    #[derive(Default)]
    struct Others<D, F, S> { details: D, ratio: F, status: S }

    #[serde(tag = "kind")]
    enum Tagged<T> { Only { content: T } }
    struct Wrapper<R> { attempt_count: u8, #[serde(flatten)] record: R }
}

type StoredRecord = Plain<Details, Wide, Status>;

trait Record: Value + Clone + Debug + Default + Ord + Hash {
    fn get_leaves(&mut self) -> (&mut u64, &mut (u64, u64));
}

macro_rules! implement_record {
    ($($name:ident)*) => {
        $(impl<D, F, S> Record for $name<D, F, S> where Self: Value + Clone + Debug + Default + Ord + Hash {
            fn get_leaves(&mut self) -> (&mut u64, &mut (u64, u64)) {
                (&mut self.id, &mut self.amounts)
            }
        })*
    };
}
implement_record!(Plain Renamed Flattened);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Document<K: Ord, R: Ord + Hash> {
    count: u64,
    list: Vec<R>,
    array: [R; 2],
    set: BTreeSet<R>,
    hash_set: HashSet<R>,
    map: BTreeMap<K, R>,
    pair: (R, Option<R>),
    state: State<R>,
    wrapper: Wrapper<R>,
}

impl Document<Currency, StoredRecord> {
    fn list_records(&self) -> impl Iterator<Item = &StoredRecord> {
        let (State::Pending(order) | State::Paid(order)) = &self.state;
        let collections = self.list.iter().chain(&self.array).chain(&self.set).chain(&self.hash_set);
        collections.chain(self.map.values()).chain([&self.pair.0, order, &self.wrapper.record]).chain(&self.pair.1)
    }
}

struct Generator {
    random: TestRng,
    marker_count: u64,
}

/// The operations with a lower index must succeed with every version.
const UNAMBIGUOUS_OPERATION_COUNT: u32 = 9;
const OPERATION_COUNT: u32 = 20;

impl Generator {
    fn generate_marker(&mut self) -> u64 {
        self.marker_count += 1;
        u64::from(self.random.next_u32()) << 10 | self.marker_count
    }

    fn generate_record<R: Record>(&mut self) -> R {
        let mut record = R::default();
        let (id, amounts) = record.get_leaves();
        (*id, *amounts) = (self.generate_marker(), (self.generate_marker(), self.generate_marker()));
        record
    }

    fn generate_document(&mut self) -> Document<Currency, StoredRecord> {
        let mut generate = || StoredRecord {
            details: Details { account: self.generate_marker(), is_dark: false },
            ratio: Wide::from(self.generate_marker() as f64 + 0.5),
            status: if self.random.next_u32().is_multiple_of(2) { Status::Open } else { Status::Refunded },
            ..self.generate_record()
        };
        Document {
            count: 0,
            list: (0..4).map(|_| generate()).collect(),
            array: [generate(), generate()],
            set: (0..3).map(|_| generate()).collect(),
            hash_set: (0..3).map(|_| generate()).collect(),
            map: [(Currency::Euro, generate()), (Currency::Usd, generate())].into(),
            pair: (generate(), Some(generate())),
            state: State::Pending(generate()),
            wrapper: Wrapper { attempt_count: 0, record: generate() },
        }
    }

    fn change_record(&mut self, record: &mut impl Record) {
        let amounts = record.get_leaves().1;
        *amounts =
            (amounts.1, if self.random.next_u32().is_multiple_of(2) { amounts.0 } else { self.generate_marker() });
    }

    fn apply_operation<R: Record>(&mut self, operation: u32, document: &mut Document<RenamedCurrency, R>) {
        let Document { count, list, array, set, hash_set, map, pair, state, wrapper } = document;
        let (State::Pending(order) | State::Paid(order)) = state;
        match operation {
            0 => *count += 1,
            1 => list.reverse(),
            2 => list.insert(0, self.generate_record()),
            3 => drop(list.remove(0)),
            4 => map.values_mut().for_each(|record| self.change_record(record)),
            5 => drop(map.pop_last()),
            6 => self.change_record(&mut pair.0),
            7 => pair.1 = None,
            8 => self.change_record(order),
            9 | 10 => {
                let records = if operation == 9 { &mut list[..] } else { array };
                records.iter_mut().for_each(|record| self.change_record(record));
                records.swap(0, records.len() - 1);
            }
            11 => list[0] = self.generate_record(),
            12 => *state = State::Paid(order.clone()),
            13 => list.extend(pair.1.take()),
            14 => drop(map.pop_first().map(|(_, record)| map.insert(RenamedCurrency::Chf, record))),
            15 => drop((set.pop_first(), hash_set.insert(self.generate_record()))),
            16 => drop(set.insert(self.generate_record())),
            17 => wrapper.record = list.remove(0),
            18 => std::mem::swap(&mut wrapper.record, &mut pair.0),
            _ => pair.1.iter_mut().for_each(|second| std::mem::swap(&mut pair.0, second)),
        }
    }
}

fn check_version<R: Record>(is_lossless: bool) {
    for seed in 0..3 * OPERATION_COUNT {
        let random = TestRng::from_seed(RngAlgorithm::ChaCha, &[seed as u8; 32]);
        let mut generator = Generator { random, marker_count: 0 };
        let stored = generator.generate_document();
        let mut operations = vec![seed % OPERATION_COUNT];
        operations.extend((0..seed / OPERATION_COUNT).map(|_| generator.random.next_u32() % OPERATION_COUNT));
        let case = format!("{}, seed {seed}, operations {operations:?}", std::any::type_name::<R>());

        let mut written: Document<RenamedCurrency, R> = cbor::decode(&cbor::encode(&stored)).unwrap();
        operations.iter().for_each(|operation| generator.apply_operation(*operation, &mut written));
        let result = if generator.random.next_u32().is_multiple_of(2) {
            rewrite(&stored, |document| *document = written.clone())
        } else {
            rewrite(&Tagged::Only { content: stored.clone() }, |Tagged::Only { content }| *content = written.clone())
                .map(|Tagged::Only { content }| content)
        };
        let merged = match result {
            Ok(merged) => merged,
            Err(error) => {
                let may_fail = !is_lossless && seed >= UNAMBIGUOUS_OPERATION_COUNT;
                assert!(may_fail && error.to_string().contains("use overwrite"), "{case}: {error}");
                continue;
            }
        };
        assert_eq!(cbor::decode(&cbor::encode(&merged)), Ok(written), "{case}");
        let default = StoredRecord::default();
        for record in merged.list_records() {
            let owner = stored.list_records().find(|owner| owner.id == record.id).unwrap_or(&default);
            assert_eq!(*record, StoredRecord { id: record.id, amounts: record.amounts, ..owner.clone() }, "{case}");
        }
    }
}

macro_rules! check_versions {
    ($record:ident) => {
        check_version::<$record<Details, Wide, Status>>(true);
        check_version::<$record<MoreDetails, Wide, RenamedStatus>>(true);
        check_version::<$record<FewerDetails, Wide, Status>>(false);
        check_version::<$record<Details, Narrow, RenamedStatus>>(false);
        check_version::<$record<MoreDetails, Wide, OtherStatus>>(false);
        check_version::<$record<FewerDetails, Narrow, OtherStatus>>(false);
    };
}

#[test]
fn write_of_a_plain_type_changes_only_what_the_code_changed() {
    check_versions!(Plain);
}

#[test]
fn write_of_a_type_with_aliases_changes_only_what_the_code_changed() {
    check_versions!(Renamed);
}

#[test]
fn write_of_a_flattened_type_changes_only_what_the_code_changed() {
    check_versions!(Flattened);
}

#[test]
fn omitted_struct_keeps_its_unknown_fields_or_the_write_fails() {
    fn is_default(details: &FewerDetails) -> bool {
        !details.is_dark
    }
    derive_traits! {
        struct Profile { id: u64, details: Details }
        struct Omitting { id: u64, #[serde(default, skip_serializing_if = "is_default")] details: FewerDetails }
    }
    let stored = Profile { id: 1, details: Details { account: 7, is_dark: false } };
    assert_eq!(rewrite(&stored, |profile: &mut Omitting| profile.id = 2), Ok(Profile { id: 2, ..stored.clone() }));
    let error = rewrite(&stored, |profile: &mut Omitting| profile.details.is_dark = true).unwrap_err();
    assert!(error.to_string().contains("a field that the type omitted"), "{error}");
}

#[test]
fn set_elements_with_permuted_tuples_keep_their_unknown_fields() {
    derive_traits! {
        struct Booking { guest: u64, seat: (u8, u8) }
        struct Seat { seat: (u8, u8) }
    }
    let bookings = BTreeSet::from([Booking { guest: 1, seat: (2, 1) }, Booking { guest: 2, seat: (1, 2) }]);
    assert_eq!(rewrite(&(0, bookings.clone()), |show: &mut (u8, BTreeSet<Seat>)| show.0 = 1), Ok((1, bookings)));
}

#[test]
fn permuted_tuple_under_a_renamed_key_is_written() {
    let reserve =
        |balances: &mut BTreeMap<RenamedCurrency, (u8, u8)>| _ = balances.insert(RenamedCurrency::Eur, (0, 100));
    let rewritten = rewrite(&BTreeMap::from([(Currency::Euro, (100, 0))]), reserve);
    assert_eq!(rewritten, Ok([(Currency::Euro, (0, 100))].into()));
}
