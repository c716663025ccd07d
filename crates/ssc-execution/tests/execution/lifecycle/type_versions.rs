//! Upgrades, undos and suspensions over generated versions of a stored struct.
//!
//! Each field has an identity that the group does not see, and each stored leaf has a unique marker. The oracle is a model
//! of serde's derived decoder: after an accepted upgrade, every marker is read by the field that owns it.

use std::collections::BTreeMap;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use ssc_sdk::schema::{FieldSchema, Node, Schema, StructField};

use super::schema::upload_schema;
use super::*;

const SEED_COUNT: u64 = 300;
const STEP_COUNT: usize = 14;
const SERVICE: &str = "dev/a";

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
}

fn read_record(fields: &[Field], record: &Record) -> Reading {
    let read_field = |field: &Field| match Vec::from_iter(field.names.iter().filter_map(|name| record.get(name)))[..] {
        [] if field.is_required => Reading::Error,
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
        match self.random.random_range(0..11) {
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
                    Reading::Wrong => panic!("seed {seed}: the suspended {fields:?} misreads {record:?}"),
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
