//! Upgrades, undos and suspensions over generated versions of a stored struct.
//!
//! Each field has an identity that the group does not see, and each stored leaf has a unique marker. The oracle is a model
//! of serde's derived decoder: after an accepted upgrade, every marker is read by the field that owns it.
//!
//! Tagged enums, validated fields and named arguments need real decoders, so their versions are those of a module.

use std::collections::BTreeMap;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use serde_json::{Value, json};
use ssc_sdk::schema::{FieldSchema, Node, Schema, StructField};

use super::deployment_checks::assert_conflict;
use super::pending_work::{remove_parameter_types, run_expiring_deploy};
use super::schema::{build_schema_module, upload_schema};
use super::*;

const SEED_COUNT: u64 = 300;
const STEP_COUNT: usize = 14;
pub const SERVICE: &str = "dev/a";

#[derive(Clone, Debug, PartialEq)]
struct Field {
    identity: u64,
    /// The written name, followed by the aliases.
    names: Vec<String>,
    is_required: bool,
    content: Content,
}

#[derive(Clone, Debug, PartialEq)]
enum Content {
    Unsigned(u8),
    Struct(Vec<Field>),
}

#[derive(Clone, Debug, Serialize)]
#[serde(untagged)]
enum Item {
    Marker(u64),
    Struct(Record),
}

#[derive(Clone, Debug, Serialize)]
#[serde(transparent)]
struct Entry {
    /// The identity of the field that wrote it.
    #[serde(skip)]
    owner: u64,
    item: Item,
}

type Record = BTreeMap<String, Entry>;

/// How a type reads a record, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Reading {
    Exact,
    Wrong,
    Error,
    MissingField,
}

fn read_record(fields: &[Field], record: &Record) -> Reading {
    let read_field = |field: &Field| match Vec::from_iter(field.names.iter().filter_map(|name| record.get(name)))[..] {
        [] if field.is_required => Reading::MissingField,
        [] if record.values().any(|entry| entry.owner == field.identity) => Reading::Wrong,
        [] => Reading::Exact,
        [entry] => match (&field.content, &entry.item) {
            (Content::Unsigned(bits), Item::Marker(marker)) if marker.ilog2() < u32::from(*bits) => Reading::Exact,
            (Content::Struct(fields), Item::Struct(record)) => read_record(fields, record),
            _ => Reading::Error,
        },
        _ => Reading::Error,
    };
    fields.iter().map(read_field).max().unwrap_or(Reading::Exact)
}

/// What the manual promises about an edit.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Promise {
    Accepted,
    AcceptedWithoutSuspension,
    None,
}

struct Generator {
    random: ChaCha8Rng,
    last_number: u64,
    /// The names of the fields that edits have removed.
    removed_names: Vec<String>,
}

impl Generator {
    fn allocate_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    fn generate_field(&mut self, depth: usize) -> Field {
        let content = match depth < 2 && self.random.random_bool(0.3) {
            true => Content::Struct(vec![self.generate_field(depth + 1), self.generate_field(depth + 1)]),
            false => Content::Unsigned(*[32, 64].choose(&mut self.random).unwrap()),
        };
        let identity = self.allocate_number();
        Field { identity, names: vec![format!("f{identity}")], is_required: self.random.random_bool(0.3), content }
    }

    fn edit_struct(&mut self, fields: &mut Vec<Field>) -> Promise {
        let (index, new_name) = (self.random.random_range(0..fields.len()), format!("f{}", self.allocate_number()));
        let (field_count, field) = (fields.len(), &mut fields[index]);
        if let Content::Struct(fields) = &mut field.content
            && self.random.random()
        {
            return self.edit_struct(fields);
        }
        match self.random.random_range(0..13) {
            0 => {
                fields.push(Field { is_required: false, ..self.generate_field(1) });
                return Promise::Accepted;
            }
            1..=3 if field.names.len() > 1 => drop(field.names.pop()),
            1..=4 => {
                field.names.insert(0, new_name);
                return Promise::AcceptedWithoutSuspension;
            }
            5 => field.names[0] = new_name,
            6 => field.is_required = !field.is_required,
            7 => field.content = Content::Unsigned(if field.content == Content::Unsigned(32) { 64 } else { 32 }),
            8 | 9 if field_count > 1 => {
                self.removed_names.push(fields.remove(index).names.remove(0));
                if self.random.random() {
                    self.add_removed_name(fields);
                }
            }
            11 => {
                field.names.push(new_name);
                return Promise::Accepted;
            }
            12 => field.names.rotate_right(1),
            _ => self.add_removed_name(fields),
        }
        Promise::None
    }

    fn add_removed_name(&mut self, fields: &mut [Field]) {
        let name = self.removed_names.pop().filter(|name| fields.iter().all(|field| !field.names.contains(name)));
        fields[0].names.extend(name);
    }

    /// Writes new markers as the SDK does: an optional field may be omitted, and unknown fields stay.
    fn write_record(&mut self, fields: &[Field], record: &mut Record) {
        for field in fields {
            let stored = Vec::from_iter(field.names.iter().filter_map(|name| record.remove(name))).pop();
            let item = match (&field.content, stored.map(|entry| entry.item)) {
                _ if !field.is_required && self.random.random_bool(0.2) => continue,
                (Content::Unsigned(bits), _) => {
                    Item::Marker(self.allocate_number() << self.random.random_range(0..bits - 16))
                }
                (Content::Struct(fields), stored) => {
                    let mut record = if let Some(Item::Struct(record)) = stored { record } else { Record::new() };
                    self.write_record(fields, &mut record);
                    Item::Struct(record)
                }
            };
            record.insert(field.names[0].clone(), Entry { owner: field.identity, item });
        }
    }
}

fn add_struct_node(fields: &[Field], nodes: &mut Vec<Node>) {
    let index = nodes.len();
    nodes.push(Node::Any);
    let add_field = |field: &Field| {
        let node = nodes.len();
        match &field.content {
            Content::Unsigned(bits) => nodes.push(Node::Unsigned(*bits)),
            Content::Struct(fields) => add_struct_node(fields, nodes),
        }
        StructField { names: field.names.clone(), node, is_required: field.is_required }
    };
    nodes[index] = Node::Struct(fields.iter().map(add_field).collect(), false);
}

fn deploy_version(cluster: &mut Cluster, fields: &[Field]) -> RequestOutcome {
    let mut format = FieldSchema::default();
    add_struct_node(fields, &mut format.nodes);
    let module = upload_schema(cluster, &Schema { fields: vec![("data\0".into(), format)], ..Schema::default() });
    cluster.run_deploy(SERVICE, module)
}

/// Returns the number of accepted upgrades.
fn run_seed(seed: u64) -> usize {
    let mut generator =
        Generator { random: ChaCha8Rng::seed_from_u64(seed), last_number: 0, removed_names: Vec::new() };
    let (mut cluster, mut record) = (Cluster::new(1, build_limits()), Record::new());
    let mut versions = vec![vec![generator.generate_field(0), generator.generate_field(0)]];
    let mut suspended_versions = Vec::new();
    let store_record = |cluster: &mut Cluster, generator: &mut Generator, fields: &[Field], record: &mut Record| {
        generator.write_record(fields, record);
        cluster.call_update::<()>(SERVICE, "put", &*record);
    };
    decode_reply::<()>(&deploy_version(&mut cluster, &versions[0]));
    store_record(&mut cluster, &mut generator, &versions[0], &mut record);
    for _ in 0..STEP_COUNT {
        let mut fields = versions.last().unwrap().clone();
        if generator.random.random_bool(0.2) {
            cluster.submit_update(SERVICE, "sleep", ());
            suspended_versions.push(fields.clone());
        }
        let mut promise = Promise::None;
        match generator.random.random_range(0..6) {
            0 => fields = versions[versions.len().saturating_sub(2)].clone(),
            _ => promise = generator.edit_struct(&mut fields),
        }
        let outcome = deploy_version(&mut cluster, &fields);
        if matches!(outcome, RequestOutcome::Completed(CallOutcome::Replied(_))) {
            versions.push(fields);
        } else {
            let is_excused = promise == Promise::AcceptedWithoutSuspension && !suspended_versions.is_empty();
            assert!(
                promise == Promise::None || is_excused,
                "seed {seed}: {outcome:?} for {fields:?} after {versions:?}"
            );
        }
        let deployed = versions.last().unwrap();
        assert_eq!(read_record(deployed, &record), Reading::Exact, "seed {seed}: {record:?} with {versions:?}");
        if generator.random.random_bool(0.4) {
            store_record(&mut cluster, &mut generator, deployed, &mut record);
        }
        if generator.random.random_bool(0.4) {
            cluster.time = cluster.time.add_ms(60_000);
            cluster.drain_work();
            for fields in suspended_versions.drain(..) {
                match read_record(&fields, &record) {
                    Reading::Exact => store_record(&mut cluster, &mut generator, &fields, &mut record),
                    Reading::Wrong | Reading::MissingField => {
                        panic!("seed {seed}: the suspended {fields:?} misreads {record:?}")
                    }
                    Reading::Error => {}
                }
            }
            assert_eq!(read_record(deployed, &record), Reading::Exact, "seed {seed}: {record:?} with {versions:?}");
        }
    }
    versions.len() - 1
}

#[test]
fn accepted_upgrade_keeps_each_marker_with_its_field_and_ordinary_edits_are_accepted() {
    let (accepted_count, step_count) = ((0..SEED_COUNT).map(run_seed).sum(), SEED_COUNT as usize * STEP_COUNT);
    assert!((step_count / 3..step_count * 9 / 10).contains(&accepted_count), "{accepted_count} of {step_count}");
}

#[test]
fn new_optional_fields_are_accepted_beyond_the_size_limit_of_the_recorded_formats() {
    let mut cluster = Cluster::new(1, build_limits());
    let build_field = |identity| Field {
        identity,
        names: vec![format!("f{identity}")],
        is_required: false,
        content: Content::Unsigned(8),
    };
    for field_count in 500..520 {
        decode_reply::<()>(&deploy_version(&mut cluster, &Vec::from_iter((0..field_count).map(build_field))));
        cluster.call_update::<()>(SERVICE, "put", Record::new());
    }
}

#[test]
fn alias_that_no_version_has_written_is_removed_without_a_scan() {
    let mut cluster = Cluster::new(1, build_limits());
    for names in [&["text"][..], &["text", "body"], &["text"]] {
        let names = names.iter().map(|name| name.to_string()).collect();
        let field = Field { identity: 1, names, is_required: true, content: Content::Unsigned(8) };
        decode_reply::<()>(&deploy_version(&mut cluster, &[field]));
        // During a suspension, the stored values cannot decide.
        cluster.submit_update(SERVICE, "sleep", ());
    }
}

fn deploy_field_names(cluster: &mut Cluster, names: &[&str]) -> RequestOutcome {
    let names = names.iter().map(|name| name.to_string()).collect();
    deploy_version(cluster, &[Field { identity: 1, names, is_required: false, content: Content::Unsigned(64) }])
}

#[test]
fn alias_that_an_opaque_format_may_have_written_needs_a_complete_scan() {
    let mut cluster = Cluster::new(1, build_limits());
    let format = FieldSchema { nodes: vec![Node::Any], ..FieldSchema::default() };
    let module = upload_schema(&mut cluster, &Schema { fields: vec![("data\0".into(), format)], ..Schema::default() });
    cluster.force_deploy(SERVICE, module);
    cluster.call_update::<()>(SERVICE, "put", json!({"cents": 500, "author": 1}));
    decode_reply::<()>(&deploy_field_names(&mut cluster, &["cents", "amount"]));
    // During a suspension, the stored values cannot decide.
    cluster.submit_update(SERVICE, "sleep", ());
    let outcome = deploy_field_names(&mut cluster, &["cents"]);
    assert!(format!("{outcome:?}").contains("was stored as `amount`"), "{outcome:?}");
}

#[test]
fn alias_that_a_serializer_has_written_cannot_be_removed() {
    let mut cluster = Cluster::new(1, build_limits());
    decode_reply::<()>(&deploy_field_names(&mut cluster, &["amount"]));
    decode_reply::<()>(&deploy_field_names(&mut cluster, &["amount", "cents"]));
    cluster.call_update::<()>(SERVICE, "put", json!({"cents": 500}));
    let outcome = deploy_field_names(&mut cluster, &["amount"]);
    assert!(format!("{outcome:?}").contains("was stored as `cents`"), "{outcome:?}");
}

/// The patches that give [`ORDERS_V1`] the second version of its types, and another parameter name.
pub const TYPE_PATCH: [&[u8]; 2] = [b"transfer type version 1", b"transfer type version 2"];
const NAME_PATCH: [&[u8]; 2] = [b"transfer_index", b"transfer_count"];
/// The patch after which the SDK finds a valid sample for the name of a payee.
const NAME_RULE_PATCH: [&[u8]; 2] = [b"payee name rule 1", b"payee name rule 2"];

pub fn patch_module(original: &[u8], [old, new]: [&[u8]; 2]) -> &'static [u8] {
    let mut wasm = original.to_vec();
    for offset in (0..wasm.len()).filter(|offset| original[*offset..].starts_with(old)) {
        wasm[offset..][..new.len()].copy_from_slice(new);
    }
    assert!(wasm != original);
    wasm.leak()
}

pub fn upload_patched_module(cluster: &mut Cluster, patch: [&[u8]; 2]) -> Digest {
    cluster.upload_module(patch_module(ORDERS_V1, patch))
}

pub fn start_transfers() -> Cluster {
    let mut cluster = Cluster::new(1, Limits { reclaim_delay_ms: 86_400_000, ..build_limits() });
    cluster.deploy_services(&[SERVICE.into()], ORDERS_V1, ());
    cluster
}

fn build_batch(ids: std::ops::Range<u64>) -> Value {
    json!({"type": "Batch", "items": BTreeMap::from_iter(ids.map(|id| (id, json!({"id": id}))))})
}

/// Returns a transfer with `marker` as each version of its type encodes it. The second version may not represent it.
fn generate_transfer(random: &mut ChaCha8Rng, marker: u64) -> [Option<Value>; 2] {
    let build_split = |currency: &str| Some(json!({"type": "Split", "shares": {currency: marker}}));
    match random.random_range(0..10) {
        0 => [build_split("Pound"), None],
        1 => [Some(json!({"type": "Rate", "value": marker as f64 + 0.1})), None],
        2 => ["Euro"; 2].map(build_split),
        3 | 4 => ["amount", "cents"].map(|name| Some(json!({"type": "Open", name: marker}))),
        5 | 6 => ["amount", "cents"].map(|name| Some(json!({"type": "Fee", name: marker, "tax": 1}))),
        7 => [(); 2].map(|()| Some(json!({"type": "Tip", "rank": marker, "tax": 1}))),
        _ => {
            let old = build_batch(marker..marker + random.random_range(1..40));
            let mut new = old.clone();
            new["items"].as_object_mut().unwrap().values_mut().for_each(|item| item["comment"] = Value::Null);
            [Some(old), Some(new)]
        }
    }
}

/// Returns whether the upgrade is accepted, and whether the suspended invocation is aborted.
fn run_opaque_seed(cluster: &mut Cluster, [original, retyped, renamed]: [Digest; 3], seed: u64) -> (bool, bool) {
    let [stored_id, timer_id, source_id, target_id, timeout_id, prefetched_id] = [1u64, 2, 3, 4, 5, 6];
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    cluster.submit_delete(SERVICE);
    cluster.force_deploy(SERVICE, original);
    let [is_stored, has_timer, is_named, is_suspended, is_scan]: [bool; 5] = random.random();
    let (changes_types, mut expected) = (random.random_bool(0.8), BTreeMap::new());
    let mut start_transfer = |id: u64, transfer: &Option<Value>| {
        cluster.call_update::<Result<(), Value>>(SERVICE, "start_transfer", (id, transfer, is_named)).unwrap()
    };
    start_transfer(timeout_id, &None);
    if has_timer {
        start_transfer(timer_id, &expected.entry(timer_id).or_insert(generate_transfer(random, 100))[0]);
    }
    if is_stored {
        let transfer = &expected.entry(stored_id).or_insert(generate_transfer(random, 200))[0];
        cluster.call_update::<()>(SERVICE, "set_transfer", (stored_id, transfer));
    }
    let suspended =
        is_suspended.then(|| cluster.submit_update(SERVICE, "copy_transfer", (source_id, target_id, is_scan)));
    let outcome = cluster.run_deploy(SERVICE, if changes_types { retyped } else { renamed });
    let is_accepted = matches!(outcome, RequestOutcome::Completed(CallOutcome::Replied(_)));
    let is_renamed = |transfer: &[Option<Value>; 2]| transfer[0].as_ref().unwrap().get("amount").is_some();
    let is_type_change_unsafe = expected.values().any(|transfer| transfer[1].is_none())
        || (is_suspended && expected.get(&stored_id).is_some_and(is_renamed));
    assert_eq!(
        !is_accepted,
        if changes_types { is_type_change_unsafe } else { is_named || is_suspended },
        "seed {seed}: {outcome:?}"
    );
    let (version, mut is_aborted) = (usize::from(is_accepted && changes_types), false);
    if let Some(suspended) = suspended {
        let mut transfers = std::iter::repeat_with(|| generate_transfer(random, 300));
        let transfer = transfers.find(|transfer| transfer[1].is_some()).unwrap();
        cluster.call_update::<()>(SERVICE, "set_transfer", (source_id, &transfer[version]));
        let prefetched = json!({"type": "Open", ["amount", "cents"][version]: 1});
        cluster.call_update::<()>(SERVICE, "set_transfer", (prefetched_id, prefetched));
        cluster.time = cluster.time.add_ms(10_000);
        is_aborted = version == 1 && is_renamed(&transfer);
        match cluster.wait_for_outcome(suspended) {
            outcome if is_aborted => assert!(format!("{outcome:?}").contains("misreads"), "seed {seed}: {outcome:?}"),
            _ => drop(expected.insert(target_id, transfer)),
        }
    }
    cluster.time = cluster.time.add_ms(20_000);
    cluster.drain_work();
    assert_eq!(cluster.call_query::<Vec<u64>>(SERVICE, "list_expired_ids", ()), [timeout_id], "seed {seed}");
    for id in [stored_id, timer_id, target_id] {
        let actual: Option<Value> = cluster.call_query(SERVICE, "get_transfer", (id,));
        assert_eq!(actual, expected.get(&id).and_then(|transfer| transfer[version].clone()), "seed {seed}, ID {id}");
    }
    (is_accepted, is_aborted)
}

#[test]
fn opaque_value_or_named_argument_arrives_unchanged_unless_its_upgrade_or_transaction_fails() {
    let mut cluster = start_transfers();
    let [retyped, renamed] = [TYPE_PATCH, NAME_PATCH].map(|patch| upload_patched_module(&mut cluster, patch));
    let modules = [cluster.upload_module(ORDERS_V1), retyped, renamed];
    let results = Vec::from_iter((0..SEED_COUNT).map(|seed| run_opaque_seed(&mut cluster, modules, seed)));
    cluster.verify_replay(0);
    assert!([(false, false), (true, false), (true, true)].iter().all(|result| results.contains(result)));
}

#[test]
fn resumed_transaction_fails_exactly_if_it_decodes_a_renamed_variant() {
    const ENTRY_COUNT: usize = 24;
    let mut cluster = start_transfers();
    let [original, retyped] = [cluster.upload_module(ORDERS_V1), upload_patched_module(&mut cluster, TYPE_PATCH)];
    let mut abort_count = 0;
    for seed in 0..60 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        cluster.submit_delete(SERVICE);
        cluster.force_deploy(SERVICE, original);
        let renamed_id = random.random_range(0..ENTRY_COUNT);
        let scans = [(); 2].map(|()| (random.random::<bool>(), random.random_range(0..ENTRY_COUNT * 2 / 3)));
        let suspended = cluster.submit_update(SERVICE, "scan_statuses", ([renamed_id], scans));
        decode_reply::<()>(&cluster.run_deploy(SERVICE, retyped));
        for id in 0..ENTRY_COUNT {
            let statuses = ["Paid", if id == renamed_id { "Unpaid" } else { "Refunded" }];
            cluster.submit_update(SERVICE, "set_statuses", (id, statuses));
        }
        cluster.run_rounds(3);
        cluster.time = cluster.time.add_ms(10_000);
        let outcome = cluster.wait_for_outcome(suspended);
        let get_position = |is_reverse| if is_reverse { ENTRY_COUNT - 1 - renamed_id } else { renamed_id };
        if scans.iter().any(|(is_reverse, count)| get_position(*is_reverse) < *count) {
            assert!(format!("{outcome:?}").contains("misreads"), "seed {seed}: {outcome:?}");
            abort_count += 1;
        } else {
            assert_eq!(decode_reply::<usize>(&outcome), 1 + scans[0].1 + scans[1].1, "seed {seed}");
        }
    }
    assert!((10..50).contains(&abort_count), "{abort_count}");
}

#[test]
fn optional_field_is_added_to_thousands_of_structs_in_one_opaque_value() {
    let mut cluster = Cluster::new(1, Limits { max_transaction_fuel: 1 << 30, ..build_limits() });
    cluster.deploy_services(&[SERVICE.into()], ORDERS_V1, ());
    cluster.call_update::<()>(SERVICE, "set_transfer", (0, build_batch(0..5000)));
    let suspended = cluster.submit_update(SERVICE, "copy_transfer", (0, 1, false));
    let module = upload_patched_module(&mut cluster, TYPE_PATCH);
    decode_reply::<()>(&cluster.run_deploy(SERVICE, module));
    cluster.time = cluster.time.add_ms(10_000);
    cluster.wait_for_reply::<()>(suspended);
}

#[test]
fn field_beside_an_opaque_type_is_removed_unless_that_type_loses_data() {
    let upgrade_receipts = |currency: &str| {
        let mut cluster = start_transfers();
        let transfers = ["Euro", currency].map(|currency| json!({"type": "Split", "shares": {currency: 1}}));
        cluster.call_update::<()>(SERVICE, "set_receipts", (transfers,));
        let module = upload_patched_module(&mut cluster, TYPE_PATCH);
        cluster.run_deploy(SERVICE, module)
    };
    decode_reply::<()>(&upgrade_receipts("Euro"));
    assert_conflict(
        upgrade_receipts("Pound"),
        "`receipts` holds a value of which the module ignores or changes a part",
    );
}

#[test]
fn removed_default_beside_a_validated_field_needs_every_value_to_decode() {
    for (page_count, audience_count) in [(1, 0), (100, 0), (100, 1), (100, 40)] {
        let with_sample = patch_module(ORDERS_V1, NAME_RULE_PATCH);
        for (wasm, expected) in [(ORDERS_V1, "loses its default"), (with_sample, "requires the field `account_ids`")] {
            let mut cluster = Cluster::new(1, Limits { reclaim_delay_ms: 86_400_000, ..build_limits() });
            cluster.deploy_services(&[SERVICE.into()], wasm, ());
            cluster.is_recording = false;
            (0..audience_count).for_each(|id| cluster.call_update(SERVICE, "set_audience", (id, 100_000)));
            let payee = json!({"name": "payee", "account_ids": vec![1; 1000]});
            for page in 0..page_count {
                cluster.call_update::<()>(SERVICE, "set_payees", (page * 50, (page + 1) * 50, &payee));
            }
            if page_count > 1 {
                cluster.call_update::<()>(SERVICE, "set_payees", (9000, 9001, json!({"name": "payee"})));
            }
            let [unchanged, changed] =
                [NAME_PATCH, TYPE_PATCH].map(|patch| cluster.upload_module(patch_module(wasm, patch)));
            decode_reply::<()>(&cluster.run_deploy(SERVICE, unchanged));
            match cluster.run_deploy(SERVICE, changed) {
                outcome if page_count == 1 => decode_reply(&outcome),
                outcome if wasm == ORDERS_V1 => assert_conflict(outcome, expected),
                outcome => assert!(format!("{outcome:?}").contains(expected), "{outcome:?}"),
            }
        }
    }
}

#[test]
fn module_that_panics_on_a_sample_is_deployed() {
    let mut cluster = start_transfers();
    cluster.call_update::<()>(SERVICE, "set_payees", (0, 1, json!({"name": "payee"})));
    let module = upload_patched_module(&mut cluster, [NAME_RULE_PATCH[0], b"payee name rule 3"]);
    decode_reply::<()>(&cluster.run_deploy(SERVICE, module));
}

#[test]
fn last_of_many_opaque_timers_is_decoded() {
    for seed in 0..7 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut cluster = start_transfers();
        cluster.is_recording = false;
        for page in 0..200 {
            let batch = build_batch(page * 20..(page + 1) * 20);
            cluster.call_update::<()>(SERVICE, "schedule_transfers", (page * 30, (page + 1) * 30, batch));
        }
        schedule_notes(&mut cluster);
        let build_split = |currency: &str| Some(json!({"type": "Split", "shares": {currency: 100}}));
        cluster.call_update::<()>(SERVICE, "schedule_transfers", (5, 6, build_split("Euro")));
        let mut transfers = std::iter::repeat_with(|| generate_transfer(random, 100));
        let [transfer, read] = match seed {
            6 => [build_split("Pound"), None],
            _ => transfers.find(|transfer| transfer[1].is_some() == (seed % 3 == 0)).unwrap(),
        };
        cluster.call_update::<()>(SERVICE, "schedule_transfers", (5, 6, transfer));
        let module = upload_patched_module(&mut cluster, TYPE_PATCH);
        let (id, mut max_block_fuel) = (cluster.submit_deploy(SERVICE, module, ()), 0);
        while !cluster.outcomes.contains_key(&id) {
            cluster.run_rounds(1);
            max_block_fuel = max_block_fuel.max(cluster.groups[0].statistics.fuel_used);
        }
        match cluster.wait_for_outcome(id) {
            outcome if read.is_some() => decode_reply(&outcome),
            outcome => assert_conflict(outcome, "would read its argument as another value"),
        }
        assert!((1..1_000_000_000).contains(&max_block_fuel), "seed {seed}: {max_block_fuel}");
    }
}

/// Sets 3,000 timers with 4,000 distinct map keys, which an upgrade decodes in several blocks.
pub fn schedule_notes(cluster: &mut Cluster) {
    for page in 0..100 {
        let shares = BTreeMap::from_iter((page * 40..(page + 1) * 40).map(|id| (format!("user{id}"), 1)));
        let note = json!({"type": "Note", "shares": shares});
        cluster.call_update::<()>(SERVICE, "schedule_transfers", (page * 30, (page + 1) * 30, note));
    }
}

/// Starts an upgrade of the types, and runs `interrupt` between two steps of its timer scan.
fn interrupt_timer_scan(interrupt: impl FnOnce(&mut Cluster)) -> (Cluster, RequestOutcome) {
    let mut cluster = start_transfers();
    schedule_notes(&mut cluster);
    let module = upload_patched_module(&mut cluster, TYPE_PATCH);
    let id = cluster.submit_deploy(SERVICE, module, ());
    cluster.run_rounds(1);
    assert!(!cluster.outcomes.contains_key(&id));
    interrupt(&mut cluster);
    let outcome = cluster.wait_for_outcome(id);
    cluster.verify_replay(0);
    (cluster, outcome)
}

#[test]
fn timer_that_is_set_before_the_cursor_of_a_scan_is_decoded() {
    for (currency, is_accepted) in [("Euro", true), ("Pound", false)] {
        let (_, outcome) = interrupt_timer_scan(|cluster| {
            let argument = (1, json!({"type": "Split", "shares": {currency: 100}}), false);
            cluster.call_update::<Result<(), Value>>(SERVICE, "start_transfer", argument).unwrap();
        });
        match is_accepted {
            true => decode_reply(&outcome),
            false => assert_conflict(outcome, "would read its argument as another value"),
        }
    }
}

#[test]
fn objection_of_a_scan_refuses_the_upgrade_after_many_newer_timers() {
    let (_, outcome) = interrupt_timer_scan(|cluster| {
        let item_ids = Vec::from_iter(0..1000);
        for start_id in (0..8000).step_by(20) {
            cluster.submit_update(SERVICE, "schedule_quantities", (start_id, start_id + 20, &item_ids, 1));
        }
        cluster.submit_update(SERVICE, "schedule_quantities", (8000, 8001, &item_ids, 0));
    });
    assert_conflict(outcome, "expected a nonzero u32");
}

#[test]
fn upgrade_does_not_override_a_command_that_ran_during_its_timer_scan() {
    let interruptions: [fn(&mut Cluster); 2] = [
        |cluster| _ = cluster.submit_delete(SERVICE),
        |cluster| _ = cluster.submit_deploy(SERVICE, Digest::hash_parts(ssc_types::Domain::Module, &[ORDERS_V1]), ()),
    ];
    for interrupt in interruptions {
        assert_conflict(interrupt_timer_scan(interrupt).1, "was deployed or deleted");
    }
}

#[test]
fn repeated_upgrade_succeeds_during_a_timer_scan() {
    let module = Digest::hash_parts(ssc_types::Domain::Module, &[patch_module(ORDERS_V1, TYPE_PATCH)]);
    let mut second_id = None;
    let (mut cluster, outcome) =
        interrupt_timer_scan(|cluster| second_id = Some(cluster.submit_deploy(SERVICE, module, ())));
    decode_reply::<()>(&outcome);
    cluster.wait_for_reply::<()>(second_id.unwrap());
}

#[test]
fn upgrade_decodes_the_timers_that_an_expired_scan_has_not_reached() {
    let mut cluster = start_transfers();
    schedule_notes(&mut cluster);
    cluster.call_update::<()>(SERVICE, "schedule_transfers", (5, 6, json!({"type": "Split", "shares": {"Pound": 1}})));
    let module = upload_patched_module(&mut cluster, TYPE_PATCH);
    assert_conflict(run_expiring_deploy(&mut cluster, SERVICE, module), "would read its argument as another value");
}

/// Suspends `method` on `wasm`, upgrades its types and runs `store_values`. Returns whether it is aborted for a misread.
fn is_resumption_aborted(
    wasm: &'static [u8],
    (method, argument): (&str, Vec<u64>),
    store_values: impl FnOnce(&mut Cluster),
) -> bool {
    let mut cluster = Cluster::new(1, Limits { max_transaction_fuel: 1 << 30, ..build_limits() });
    cluster.is_recording = false;
    cluster.deploy_services(&[SERVICE.into()], wasm, ());
    let suspended = cluster.submit_update(SERVICE, method, argument);
    let module = cluster.upload_module(patch_module(wasm, TYPE_PATCH));
    decode_reply::<()>(&cluster.run_deploy(SERVICE, module));
    store_values(&mut cluster);
    cluster.time = cluster.time.add_ms(10_000);
    match cluster.wait_for_outcome(suspended) {
        RequestOutcome::Completed(CallOutcome::Replied(_)) => false,
        outcome => {
            assert!(format!("{outcome:?}").contains("misreads"), "{outcome:?}");
            true
        }
    }
}

fn is_transfer_misread(transfer: Value) -> bool {
    let store_values = |cluster: &mut Cluster| cluster.call_update(SERVICE, "set_transfer", (1, transfer));
    is_resumption_aborted(ORDERS_V1, ("remove_transfer", vec![1]), store_values)
}

#[test]
fn resumed_transaction_fails_if_a_renamed_field_selects_a_fallback() {
    assert!(is_transfer_misread(json!({"type": "Sale", "offer": {"cents": 500}})));
    assert!(is_transfer_misread(json!({"type": "Invoice", "cents": 500})));
    assert!(!is_transfer_misread(json!({"type": "Sale", "offer": {}})));
    assert!(!is_transfer_misread(json!({"type": "Invoice"})));
}

#[test]
fn resumed_transaction_may_skip_a_new_required_field() {
    assert!(!is_transfer_misread(json!({"type": "Card", "cents": 500, "fee": 1})));
}

#[test]
fn renamed_variant_is_found_exactly_in_a_large_read() {
    for (last_status, expected) in [("Paid", false), ("Unpaid", true)] {
        let store_values = |cluster: &mut Cluster| {
            (0..45).for_each(|id| cluster.call_update(SERVICE, "set_document", (id, "Paid", "Low", 500_000)));
            cluster.call_update(SERVICE, "set_document", (45, last_status, "Low", 0))
        };
        assert_eq!(is_resumption_aborted(ORDERS_V1, ("sum_document_bytes", vec![]), store_values), expected);
    }
}

#[test]
fn new_variant_differs_from_a_renamed_one_with_the_sdk_of_version_2() {
    let wasm = &*remove_parameter_types(ORDERS_V1).leak();
    for (status, priority, expected) in [("Paid", "High", false), ("Unpaid", "Low", true), ("Unpaid", "High", true)] {
        let store_values =
            |cluster: &mut Cluster| cluster.call_update(SERVICE, "set_document", (0, status, priority, 1));
        assert_eq!(is_resumption_aborted(wasm, ("sum_document_bytes", vec![]), store_values), expected, "{status}");
    }
}

#[test]
fn renamed_variant_is_found_beside_another_enum_with_its_names() {
    let wasm = &*remove_parameter_types(ORDERS_V1).leak();
    for (status, reminder, expected) in
        [("Unpaid", "Unpaid", true), ("Unpaid", "Open", true), ("Paid", "Unpaid", false)]
    {
        let store_values =
            |cluster: &mut Cluster| cluster.call_update(SERVICE, "set_document", (0, status, "Low", 1, reminder));
        let is_aborted = is_resumption_aborted(wasm, ("sum_document_bytes", vec![]), store_values);
        assert_eq!(is_aborted, expected, "{status}, {reminder}");
    }
}

#[test]
fn check_of_a_resumed_transaction_takes_little_fuel_if_no_type_has_changed() {
    let mut cluster = start_transfers();
    let transfers = [build_booking(true), build_auction(5), json!({"type": "Sale", "offer": {"amount": 1}})];
    cluster.call_update::<()>(SERVICE, "set_transfer", (0, json!({"type": "Bundle", "transfers": transfers})));
    let suspended = Vec::from_iter((1..=10).map(|id| cluster.submit_update(SERVICE, "copy_transfer", (0, id, false))));
    let module = super::pending_work::upload_copy(&mut cluster, ORDERS_V1);
    decode_reply::<()>(&cluster.run_deploy(SERVICE, module));
    let start_fuel = cluster.sum_statistic(|statistics| statistics.fuel_used);
    cluster.time = cluster.time.add_ms(10_000);
    suspended.iter().for_each(|id| cluster.wait_for_reply::<()>(*id));
    let fuel = (cluster.sum_statistic(|statistics| statistics.fuel_used) - start_fuel) / suspended.len() as u64;
    // It takes 0.6 million, and 8.5 million if each transaction compares the untagged variants of both modules.
    assert!(fuel < 3_000_000, "each resumed transaction has used {fuel} fuel");
}

#[test]
fn stricter_validation_is_accepted_if_a_stored_instance_proves_the_default() {
    let mut cluster = Cluster::new(1, Limits { reclaim_delay_ms: 86_400_000, ..build_limits() });
    cluster.deploy_services(&[SERVICE.into()], patch_module(ORDERS_V1, NAME_RULE_PATCH), ());
    cluster.is_recording = false;
    let payee = json!({"name": "payee", "account_ids": vec![1; 1000]});
    for page in 0..100 {
        cluster.call_update::<()>(SERVICE, "set_payees", (page * 50, (page + 1) * 50, &payee));
    }
    let [without_default, with_default] =
        [TYPE_PATCH, NAME_PATCH].map(|patch| upload_patched_module(&mut cluster, patch));
    let outcome = cluster.run_deploy(SERVICE, without_default);
    assert!(format!("{outcome:?}").contains("requires the field `account_ids`"), "{outcome:?}");
    decode_reply::<()>(&cluster.run_deploy(SERVICE, with_default));
}

#[test]
fn resumed_transaction_fails_if_a_catch_all_variant_reads_a_renamed_field() {
    assert!(is_transfer_misread(json!({"type": "Bid", "offer": {"cents": 500}})));
    assert!(!is_transfer_misread(json!({"type": "Bid", "offer": {"points": 500}})));
}

#[test]
fn resumed_transaction_fails_if_it_omits_a_renamed_field() {
    assert!(is_transfer_misread(json!({"type": "Debit", "cents": 500})));
    assert!(!is_transfer_misread(json!({"type": "Debit"})));
}

#[test]
#[should_panic(expected = "the invocation has read None for 500 and committed")]
fn resumed_transaction_fails_if_it_omits_a_renamed_field_beside_a_flattened_field() {
    let is_aborted = is_transfer_misread(json!({"type": "Credit", "cents": 500}));
    assert!(is_aborted, "the invocation has read None for 500 and committed");
}

#[test]
fn variants_with_equal_keys_do_not_share_a_fallback_probe() {
    let [gift, invoice] = ["Gift", "Invoice"].map(|tag| json!({"type": tag, "cents": 500}));
    assert!(!is_transfer_misread(json!({"type": "Bundle", "transfers": [gift, gift]})));
    assert!(is_transfer_misread(json!({"type": "Bundle", "transfers": [gift, invoice]})));
    let store_values = |cluster: &mut Cluster| {
        cluster.call_update::<()>(SERVICE, "set_transfer", (1, gift));
        cluster.call_update::<()>(SERVICE, "set_transfer", (2, invoice));
    };
    assert!(is_resumption_aborted(ORDERS_V1, ("count_transfers", vec![]), store_values));
}

#[test]
fn last_value_of_a_large_read_is_checked() {
    for (tag, expected) in [("Gift", false), ("Invoice", true)] {
        let store_values = |cluster: &mut Cluster| {
            (0..150).for_each(|id| cluster.call_update(SERVICE, "set_transfer", (id, build_batch(0..1000))));
            cluster.call_update::<()>(SERVICE, "set_transfer", (150, json!({"type": tag, "cents": 500})));
        };
        assert_eq!(is_resumption_aborted(ORDERS_V1, ("count_transfers", vec![]), store_values), expected);
    }
}

/// Returns a booking whose last posting is a deposit if `has_deposit`. The second version reads that as a refund.
fn build_booking(has_deposit: bool) -> Value {
    let refund = json!({"amount": 5, "order": 1});
    json!({"type": "Booking", "postings": [refund, if has_deposit { json!({"amount": 100}) } else { refund.clone() }]})
}

fn build_auction(amount: u64) -> Value {
    json!({"type": "Auction", "offers": [{"amount": 2, "note": "a"}, {"amount": amount}]})
}

#[test]
fn upgrade_may_not_change_the_untagged_variant_of_a_value_or_a_timer() {
    for has_deposit in [false, true] {
        let booking = build_booking(has_deposit);
        for (method, argument, expected) in [
            ("set_transfer", json!([1, booking]), "`Deposit` to `Refund`"),
            ("schedule_transfers", json!([1, 2, booking]), "as another value"),
        ] {
            let mut cluster = start_transfers();
            cluster.call_update::<()>(SERVICE, method, argument);
            let module = upload_patched_module(&mut cluster, TYPE_PATCH);
            match cluster.run_deploy(SERVICE, module) {
                outcome if has_deposit => assert_conflict(outcome, expected),
                outcome => decode_reply(&outcome),
            }
            cluster.verify_replay(0);
        }
    }
}

#[test]
fn rollback_may_not_read_a_value_as_a_catch_all_variant() {
    for amount in [5, 5_000_000_000] {
        let mut cluster = start_transfers();
        let [narrow, wide] = [cluster.upload_module(ORDERS_V1), upload_patched_module(&mut cluster, TYPE_PATCH)];
        decode_reply::<()>(&cluster.run_deploy(SERVICE, wide));
        cluster.call_update::<()>(SERVICE, "set_transfer", (1, build_auction(amount)));
        match cluster.run_deploy(SERVICE, narrow) {
            outcome if amount == 5 => decode_reply(&outcome),
            outcome => assert_conflict(outcome, "`struct NotedPrice` to `a map`"),
        }
    }
}

#[test]
#[should_panic(expected = "the misread has committed")]
fn resumed_transaction_fails_if_a_catch_all_reads_only_a_later_element() {
    assert!(!is_transfer_misread(build_auction(5)));
    assert!(is_transfer_misread(build_auction(5_000_000_000)), "the misread has committed");
}

#[test]
fn resumed_transaction_may_skip_a_field_and_miss_another_outside_an_opaque_type() {
    // Each case has the versions that are deployed before and during the suspension, and the version that writes.
    for (versions, writer) in [([&[1, 2, 3][..], &[2]], 1), ([&[1], &[2, 3]], 3)] {
        let mut cluster = start_transfers();
        let deploy_versions = |cluster: &mut Cluster, versions: &[u8]| {
            for &version in versions {
                if version > 1 {
                    let text = format!("statement version {version}");
                    let module = upload_patched_module(cluster, [b"statement version 1", text.as_bytes()]);
                    decode_reply::<()>(&cluster.run_deploy(SERVICE, module));
                }
                if version == writer {
                    let encoded = ssc_sdk::cbor::encode(&json!({"payment": {"type": "Cash"}, "legacy": 1, "note": 2}));
                    cluster.call_update::<()>(SERVICE, "set_statement", (ssc_sdk::Bytes(encoded),));
                }
            }
        };
        deploy_versions(&mut cluster, versions[0]);
        let suspended = cluster.submit_update(SERVICE, "read_statement", ());
        deploy_versions(&mut cluster, versions[1]);
        cluster.time = cluster.time.add_ms(10_000);
        cluster.wait_for_reply::<()>(suspended);
    }
}

/// Stores or schedules `valid_count` carts of 1,000 distinct IDs and then `last_cart`.
fn create_carts(method: &str, valid_count: u64, last_cart: Value) -> Cluster {
    let mut cluster = start_transfers();
    cluster.is_recording = false;
    let valid_cart = json!([Vec::from_iter(0..1000), [2, 1], 1]);
    for start_id in (0..valid_count).step_by(20) {
        cluster.call_update::<()>(SERVICE, method, (start_id, valid_count.min(start_id + 20), &valid_cart));
    }
    cluster.call_update::<()>(SERVICE, method, (valid_count, valid_count + 1, last_cart));
    cluster
}

/// Upgrades the lists of [`create_carts`] to sets.
fn upgrade_carts(method: &str, valid_count: u64, last_cart: Value) -> RequestOutcome {
    let mut cluster = create_carts(method, valid_count, last_cart);
    let module = cluster.upload_module(patch_module(ORDERS_V1, TYPE_PATCH));
    cluster.run_deploy(SERVICE, module)
}

#[test]
fn set_may_not_drop_duplicates_that_also_lose_a_field() {
    assert_conflict(upgrade_carts("set_carts", 1, json!([[], [1, 1], 1])), "duplicates");
    decode_reply::<()>(&upgrade_carts("set_carts", 1, json!([[], [2, 1], 1])));
}

#[test]
fn set_may_not_drop_duplicates_beyond_the_decoding_budget() {
    assert_conflict(upgrade_carts("set_carts", 2000, json!([[1, 1], [], 1])), "duplicates");
}

#[test]
fn set_may_not_drop_duplicates_beyond_the_decoding_budget_after_the_sdk_of_version_2() {
    let (mut cluster, wasm) = (start_transfers(), patch_module(ORDERS_V1, TYPE_PATCH));
    cluster.deploy_services(&["dev/b".into()], wasm, ());
    let mut schema = cluster.call_query::<Schema>("dev/b", "__schema", ());
    schema.fields.iter_mut().for_each(|(_, field)| field.set_nodes.clear());
    let old_wasm = patch_module(&build_schema_module(&schema), [b"___parameters", b"___xarameters"]);
    for seed in 0..4 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut item_ids = Vec::from_iter((0..random.random_range(1..100)).rev());
        item_ids.extend((seed > 0).then(|| random.random_range(0..item_ids.len())));
        let mut cluster = create_carts("set_carts", 2000, json!([item_ids, [], 1]));
        let [old_module, module] = [old_wasm, wasm].map(|wasm| cluster.upload_module(wasm));
        cluster.force_deploy(SERVICE, old_module);
        match cluster.run_deploy(SERVICE, module) {
            outcome if seed > 0 => assert_conflict(outcome, "a list with duplicates"),
            outcome => decode_reply(&outcome),
        }
    }
}

#[test]
fn set_may_not_drop_duplicates_of_a_pending_argument() {
    assert_conflict(upgrade_carts("schedule_carts", 1, json!([[1, 1], [], 1])), "as another value");
    decode_reply::<()>(&upgrade_carts("schedule_carts", 1, json!([[2, 1], [], 1])));
}

/// Sets many timers with compatible types. Returns a module whose validation refuses only the last of them.
pub fn schedule_invalid_quantity() -> (Cluster, Digest) {
    let mut cluster = start_transfers();
    cluster.is_recording = false;
    for start_id in (0..10_000).step_by(10) {
        cluster.call_update::<()>(SERVICE, "schedule_quantities", (start_id, start_id + 10, vec![1; 3000], 1));
    }
    cluster.call_update::<()>(SERVICE, "schedule_quantities", (0, 1, [0; 0], 0));
    let module = upload_patched_module(&mut cluster, TYPE_PATCH);
    (cluster, module)
}

#[test]
fn stricter_validation_of_the_last_of_many_timers_refuses_the_upgrade() {
    let (mut cluster, module) = schedule_invalid_quantity();
    assert_conflict(cluster.run_deploy(SERVICE, module), "expected a nonzero u32");
}

#[test]
fn stricter_validation_of_a_timer_beyond_an_expired_scan_refuses_the_upgrade() {
    let (mut cluster, module) = schedule_invalid_quantity();
    assert_conflict(run_expiring_deploy(&mut cluster, SERVICE, module), "expected a nonzero u32");
}

#[test]
fn value_that_a_stricter_validation_refuses_is_neither_read_nor_replaced() {
    let (mut cluster, cart) = (start_transfers(), json!([[1], [], 0]));
    cluster.call_update::<()>(SERVICE, "set_carts", (0, 1, &cart));
    // A forced upgrade decodes no value, like one whose budget ends before this value.
    let module = upload_patched_module(&mut cluster, TYPE_PATCH);
    cluster.force_deploy(SERVICE, module);
    let ids =
        [cluster.submit_update(SERVICE, "get_cart", (0,)), cluster.submit_update(SERVICE, "change_quantity", (0, 1))];
    for id in ids {
        let outcome = cluster.wait_for_outcome(id);
        assert!(format!("{outcome:?}").contains("cannot decode a stored value"), "{outcome:?}");
    }
    let original = cluster.upload_module(ORDERS_V1);
    cluster.force_deploy(SERVICE, original);
    assert_eq!(cluster.call_query::<Value>(SERVICE, "get_cart", (0,)), cart);
}
