//! Compares the merge of reduced values with that of the complete ones, and counts its work.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fmt::Debug;

use serde::{Deserialize, Serialize};

use super::reduction::{DEFAULT_OPTIONS, Options, merge_reduced};
use super::tests::rewrite;
use super::{keep_unknown_fields, merge_complete, reencode};
use crate::cbor::{self, Error, Fingerprint};
use crate::storage::{Value, reencode_stored};

macro_rules! derive_traits {
    ($($item:item)*) => { $(#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)] $item)* };
}

derive_traits! {
    struct Line { #[serde(default)] channel: u32, id: u32, #[serde(alias = "sum")] amount: u32 }
    struct OldLine { id: u32, amount: u32 }
    struct RenamedLine { id: u32, #[serde(alias = "amount")] sum: u32 }
    struct ReplacedLine { id: u32, amount: u32, #[serde(default)] fee: u32 }
    struct HidingLine { #[serde(default, skip_serializing)] channel: u32, id: u32, amount: u32 }
    struct Statement<C> { balance: u32, lines: C }
}

thread_local! {
    pub(super) static COMPARISON_COUNT: Cell<usize> = const { Cell::new(0) };
    static DECODED_BYTES: Cell<usize> = const { Cell::new(0) };
    pub(super) static HASHED_BYTES: Cell<usize> = const { Cell::new(0) };
    static REDUCTION_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// Asserts that each reduction of `values` for `T` gives what the complete merge does, as `S` reads it.
pub(super) fn check_reductions<S: Value, T: Value>(values: [&[u8]; 3]) {
    let compute_digest = |encoded: &[u8]| reencode::<S>(encoded, false).map(|fingerprint| fingerprint.digest).ok();
    let mut expected = None;
    for options in [DEFAULT_OPTIONS, Options { min_item_bytes: 0, min_entry_count: 3, ..DEFAULT_OPTIONS }] {
        let Some(merged) = merge_reduced(values, reencode::<T>, reencode_stored::<T>, options) else { continue };
        let expected = expected.get_or_insert_with(|| merge_complete(values[0], values[2], reencode::<T>));
        let expected = expected.as_ref().expect("the complete merge must accept the write");
        assert_eq!(compute_digest(&merged), compute_digest(expected.as_deref().unwrap_or(values[2])));
        REDUCTION_COUNT.set(REDUCTION_COUNT.get() + 1);
    }
}

fn build_lines(count: u32) -> impl Iterator<Item = Line> {
    (0..count).map(|id| Line { channel: id % 7, id, amount: 1234 })
}

/// Asserts that the write gives `expected`, and that the merge takes no fingerprint of the complete value.
#[track_caller]
fn check_cost<S: Value + PartialEq, T: Value>(stored: &S, change: impl FnOnce(&mut T), expected: &S) {
    fn count_bytes<T: Value>(encoded: &[u8], is_annotated: bool) -> Result<Fingerprint, Error> {
        DECODED_BYTES.set(DECODED_BYTES.get() + encoded.len());
        reencode::<T>(encoded, is_annotated)
    }
    let stored = cbor::encode(stored);
    let mut value: T = cbor::decode(&stored).unwrap();
    let known = cbor::encode(&value);
    change(&mut value);
    let new = cbor::encode(&value);
    DECODED_BYTES.set(0);
    let merged =
        keep_unknown_fields(&stored, &known, &new, count_bytes::<T>, reencode_stored::<T>).unwrap().unwrap_or(new);
    assert!(cbor::decode::<S>(&merged).unwrap() == *expected);
    assert!(DECODED_BYTES.get() < merged.len() / 2, "decoded {} bytes for {}", DECODED_BYTES.get(), merged.len());
}

#[test]
fn unchanged_entries_are_not_merged() {
    fn check_collection<S: Value + Clone + PartialEq, T: Value>(lines: S) {
        let stored = Statement { balance: 1, lines };
        check_cost(&stored, |value: &mut Statement<T>| value.balance = 2, &Statement { balance: 2, ..stored.clone() });
    }
    let lines = Vec::from_iter(build_lines(2000));
    check_collection::<_, Vec<OldLine>>(lines.clone());
    check_collection::<_, Vec<RenamedLine>>(lines.clone());
    check_collection::<_, Vec<ReplacedLine>>(lines.clone());
    check_collection::<_, Vec<Vec<OldLine>>>(Vec::from_iter(lines.chunks(20).map(<[Line]>::to_vec)));
    check_collection::<_, (u8, Option<Vec<OldLine>>)>((1, Some(lines.clone())));
    let by_name = BTreeMap::from_iter(lines.iter().map(|line| (line.id.to_string(), line.clone())));
    check_collection::<_, HashMap<String, OldLine>>(by_name.clone());
    let with_array: ([Line; 20], _) = (lines[..20].to_vec().try_into().unwrap(), lines.clone());
    check_collection::<_, ([OldLine; 20], Vec<OldLine>)>(with_array);

    let appended = [&lines[..], &[Line::default()]].concat();
    check_cost(&lines, |lines: &mut Vec<OldLine>| lines.push(OldLine::default()), &appended);
    check_cost(&lines, |lines: &mut Vec<OldLine>| _ = lines.remove(0), &lines[1..].to_vec());
    let (mut expected, keys) = (by_name.clone(), ["1", "999"]);
    keys.iter().for_each(|key| expected.get_mut(*key).unwrap().amount += 1);
    let change =
        |lines: &mut BTreeMap<String, OldLine>| keys.iter().for_each(|key| lines.get_mut(*key).unwrap().amount += 1);
    check_cost(&by_name, change, &expected);
}

/// Returns how often the reduction hashes the size of `new`, and how many samples it compares.
fn measure_reduction<T: Value>(stored: &impl Serialize, known: &T, new: &T) -> [usize; 2] {
    let values = [cbor::encode(stored), cbor::encode(known), cbor::encode(new)];
    [&HASHED_BYTES, &COMPARISON_COUNT].iter().for_each(|count| count.set(0));
    merge_reduced(values.each_ref().map(Vec::as_slice), reencode::<T>, reencode_stored::<T>, DEFAULT_OPTIONS);
    [HASHED_BYTES.get() / values[2].len(), COMPARISON_COUNT.get()]
}

#[test]
fn search_for_a_copy_is_linear_in_the_changed_entries() {
    for count in [30, 300] {
        let build_accounts = |balance| {
            let build_account = |id: u64| (id, Statement { balance, lines: vec![(1 << 40) + id; 40] });
            BTreeMap::from_iter((0..count).map(build_account))
        };
        let [known, new] = [1, 2].map(build_accounts);
        let [hash_factor, _] = measure_reduction(&known, &known, &new);
        assert!(hash_factor <= 8, "{count} entries are hashed {hash_factor} times");
    }
}

#[test]
fn search_for_samples_is_linear_in_reordered_texts() {
    let lines = Vec::from_iter((0..1500).map(|index| format!("name {index}")));
    let stored = Statement { balance: 1, lines: Vec::from_iter(lines.iter().rev().cloned()) };
    let [known, new] = [1, 2].map(|balance| Statement { balance, lines: lines.clone() });
    let [_, comparison_count] = measure_reduction(&stored, &known, &new);
    assert!(comparison_count < 10 * lines.len(), "{comparison_count} comparisons");
}

#[test]
fn hidden_field_in_one_of_many_unchanged_elements_is_refused() {
    let lines = Vec::from_iter(build_lines(100).map(|line| Line { channel: (line.id == 50).into(), ..line }));
    assert!(rewrite(&(0, lines), |value: &mut (u32, Vec<HidingLine>)| value.0 += 1).is_err());
}

#[test]
fn move_of_a_struct_with_an_unchanged_collection_is_refused() {
    let current = Statement { balance: 1, lines: Vec::from_iter(build_lines(100)) };
    let archive_statement = |(current, history): &mut (Statement<Vec<OldLine>>, Vec<Statement<Vec<OldLine>>>)| {
        history.push(current.clone());
        current.balance = 0;
    };
    assert!(rewrite(&(current, Vec::<Statement<Vec<Line>>>::new()), archive_statement).is_err());
}

#[test]
fn equal_collections_in_a_hash_table_keep_their_unknown_fields() {
    let build_list = |key: u32| Vec::from_iter(build_lines(400).map(|line| Line { channel: key, ..line }));
    let lists = BTreeMap::from_iter((0..5).map(|key| (key, build_list(key))));
    let (stored, expected) = ((0, lists.clone()), (1, lists));
    check_cost(&stored, |value: &mut (u32, HashMap<u32, Vec<OldLine>>)| value.0 = 1, &expected);
    let [stored, expected] = [0, 1].map(|count| (count, BTreeSet::from([0, 1].map(|key| (key, build_list(key))))));
    // Each decoding of a hash table has another order.
    for _ in 0..20 {
        let rewritten = rewrite(&stored, |value: &mut (u32, HashSet<(u32, Vec<OldLine>)>)| value.0 = 1);
        assert!(rewritten.as_ref() == Ok(&expected));
    }
}

struct Generator(u64);

impl Generator {
    fn generate_number(&mut self, limit: usize) -> usize {
        self.0 = cbor::hash_integer(self.0, 1);
        (self.0 % limit as u64) as usize
    }

    /// Few distinct known values make duplicates, and collections that differ only in unknown data.
    fn generate_statement(&mut self, id_count: usize) -> Statement<Vec<Line>> {
        let (count, is_sequential) = (4 * self.generate_number(5) as u32, self.generate_number(2) == 0);
        let generate_line = |index| {
            let id = if is_sequential { index } else { self.generate_number(id_count) as u32 };
            Line { channel: self.generate_number(1000) as u32, id, amount: 1_000_000 }
        };
        Statement { lines: (0..count).map(generate_line).collect(), balance: self.generate_number(2) as u32 }
    }

    fn change_statement<L: Clone + Default + Ord>(&mut self, statement: &mut Statement<Vec<L>>) {
        let lines = &mut statement.lines;
        let [first, second] = [(); 2].map(|()| self.generate_number(lines.len().max(1)));
        match self.generate_number(if lines.is_empty() { 3 } else { 8 }) {
            0 | 1 => statement.balance ^= 1,
            2 => lines.insert(first, L::default()),
            3 => drop(lines.remove(first)),
            4 => lines.push(lines[first].clone()),
            5 => lines.swap(first, second),
            6 => lines[first] = L::default(),
            _ => lines.truncate(first),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Ledger<L: Ord> {
    current: Statement<Vec<L>>,
    previous: Option<Statement<Vec<L>>>,
    history: Vec<Statement<Vec<L>>>,
    accounts: BTreeMap<u8, Statement<Vec<L>>>,
    archive: BTreeSet<(Vec<L>, u32)>,
}

fn check_random_writes<L: Value + Clone + Debug + Default + Ord>() {
    for seed in 0..1500 {
        let mut generator = Generator(seed);
        let mut generate = || generator.generate_statement([3, 1000][seed as usize % 2]);
        let stored = Ledger {
            current: generate(),
            previous: Some(generate()),
            history: (0..seed % 4).map(|_| generate()).collect(),
            accounts: (0..seed as u8 % 5).map(|key| (key, generate())).collect(),
            archive: (0..seed as u32 % 3).map(|key| (generate().lines, key)).collect(),
        };
        // `rewrite` calls `check_reductions`.
        _ = rewrite(&stored, |Ledger::<L> { current, previous, history, accounts, .. }| {
            for _ in 0..=generator.generate_number(2) {
                match generator.generate_number(10) {
                    0 => history.push(current.clone()),
                    1 => history.reverse(),
                    2 => previous.iter_mut().for_each(|previous| std::mem::swap(previous, current)),
                    3 => *previous = Some(current.clone()),
                    4 => history.iter_mut().for_each(|statement| generator.change_statement(statement)),
                    5 | 6 => accounts.values_mut().take(2).for_each(|statement| generator.change_statement(statement)),
                    _ => generator.change_statement(current),
                }
            }
        });
    }
}

#[test]
fn reduced_merge_agrees_with_the_complete_one() {
    check_random_writes::<OldLine>();
    check_random_writes::<RenamedLine>();
    check_random_writes::<ReplacedLine>();
    check_random_writes::<HidingLine>();
    assert!(REDUCTION_COUNT.get() > 1000, "only {} writes were reduced", REDUCTION_COUNT.get());
}
