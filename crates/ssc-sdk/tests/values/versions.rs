//! What `is_subtype` decides for two versions of a type holds for their decoders.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use proptest::prelude::RngExt;
use proptest::test_runner::{RngAlgorithm, TestRng};
use ssc_sdk::codec::{Destination, ValueSource, decode, encode};
use ssc_sdk::{Bytes, Dynamic, PublicKey, UnknownFields, UnknownVariant, Uuid, Value, ValueError, cbor};
use ssc_value::schema::{Node, NodeIndex, Schema, StructLayout, Usage, is_subtype};

use crate::describe_type;

#[derive(Value)]
struct Closed<T> {
    a: T,
}

#[derive(Value)]
struct Open<T> {
    a: T,
    unknown: UnknownFields,
}

#[derive(Value)]
struct ExtendedOpen<T, const DEFAULT: u8> {
    #[value(default = DEFAULT)]
    c: u8,
    b: Option<T>,
    #[value(name = "a")]
    renamed: T,
    unknown: UnknownFields,
}

#[derive(Value)]
#[value(array)]
struct Row<T> {
    a: T,
}

#[derive(Value)]
#[value(array)]
struct ExtendedRow<T> {
    a: T,
    b: Option<T>,
}

#[derive(Value)]
enum ClosedChoice<T> {
    A(T),
}

#[derive(Value)]
enum OpenChoice<T> {
    A(T),
    Unknown(UnknownVariant),
}

#[derive(Value)]
enum ExtendedChoice<T> {
    B,
    C(Vec<Self>),
    A(T),
    Unknown(UnknownVariant),
}

type Reencode = fn(&[u8], ValueSource, Destination) -> Result<Vec<u8>, ValueError>;

struct Version {
    name: &'static str,
    schema: Schema,
    node: NodeIndex,
    reencode: Reencode,
}

impl Version {
    fn new<T: Value>() -> Self {
        let (schema, node) = describe_type::<T>();
        let reencode = |bytes: &[u8], source, destination| encode(&decode::<T>(bytes, source)?, destination);
        Self { name: std::any::type_name::<T>(), schema, node, reencode }
    }

    fn is_subtype_of(&self, reader: &Self, usage: Usage) -> bool {
        is_subtype(self.schema.get_type(self.node), reader.schema.get_type(reader.node), usage)
    }
}

fn list_versions() -> Vec<Version> {
    macro_rules! describe_all {
        ($($version:ty),*) => { vec![$(Version::new::<$version>()),*] };
    }
    describe_all! {
        (), bool, u8, u64, u128, i8, i16, i128, f32, f64, char, String, Bytes, PublicKey, Uuid, Dynamic,
        Option<()>, Option<u8>, Option<i16>, Option<Option<u8>>, Option<Dynamic>,
        Vec<u8>, Vec<Option<i16>>, BTreeSet<u8>, HashSet<Option<u8>>, BTreeSet<BTreeSet<u8>>, BTreeSet<Vec<u8>>, (u8,), [u8; 2],
        BTreeMap<u8, f32>, HashMap<i16, f64>, Result<u8, ()>, Result<i16, Dynamic>,
        Closed<u8>, Closed<Option<u8>>, Open<u8>, Open<i16>, ExtendedOpen<u8, 1>, ExtendedOpen<u8, 2>, Row<u8>, ExtendedRow<u8>,
        ClosedChoice<u8>, OpenChoice<u8>, ExtendedChoice<u8>,
        Vec<Open<OpenChoice<Open<u8>>>>, Vec<ExtendedOpen<ExtendedChoice<ExtendedOpen<u8, 1>>, 1>>
    }
}

/// Returns a value of the type `node`, except that a set or map may have duplicates.
fn generate_item(schema: &Schema, node: NodeIndex, generator: &mut TestRng) -> Vec<u8> {
    let (bits, count) = (generator.random::<i128>() >> generator.random_range(0..3), generator.random_range(0..3u8));
    let mut generate = |node: &NodeIndex| generate_item(schema, *node, generator);
    let join = |head: u8, members: Vec<Vec<u8>>| [vec![head], members.concat()].concat();
    match schema.resolve_node(node) {
        Node::Unit => cbor::NULL.into(),
        Node::Bool => cbor::encode(&(bits < 0)),
        Node::Unsigned(width) => cbor::encode(&(bits as u128 >> (128 - width))),
        Node::Signed(width) => cbor::encode(&(bits >> (128 - width))),
        Node::Float(32) => cbor::encode(&f32::from_bits(bits as u32)),
        Node::Float(_) => cbor::encode(&f64::from_bits(bits as u64)),
        Node::Char => cbor::encode(&char::from(bits as u8)),
        Node::Text => cbor::encode(&"é".repeat(count.into())),
        Node::Bytes(length) => cbor::encode(&Bytes(vec![bits as u8; length.unwrap_or(count.into())])),
        Node::Uuid => cbor::encode(&Uuid::from_u128(bits as u128)),
        Node::Dynamic => cbor::encode(&[None, Some(None), Some(Some(bits as u8))][usize::from(count)]),
        Node::Option(_) if count == 0 => cbor::NULL.into(),
        Node::Option(content) => [b"\xd8\x7a".into(), generate(content)].concat(),
        Node::List(element) | Node::Set(element) => join(0x80 | count, (0..count).map(|_| generate(element)).collect()),
        Node::Map(key, value) => {
            join(0xa0 | count, (0..count).flat_map(|_| [generate(key), generate(value)]).collect())
        }
        Node::Tuple(elements) => join(0x80 | elements.len() as u8, elements.iter().map(generate).collect()),
        Node::Struct(definition) if definition.layout == StructLayout::Array => join(
            0x80 | definition.fields.len() as u8,
            definition.fields.iter().map(|field| generate(&field.node)).collect(),
        ),
        Node::Struct(definition) => {
            let entries = definition.fields.iter().flat_map(|field| [cbor::encode(&field.name), generate(&field.node)]);
            join(0xa0 | definition.fields.len() as u8, entries.collect())
        }
        Node::Enum(definition) => {
            let variant = &definition.variants[bits as usize % definition.variants.len()];
            let name = cbor::encode(&variant.name);
            variant.content.map_or(name.clone(), |content| join(0xa1, vec![name, generate(&content)]))
        }
        Node::Newtype(..) => unreachable!("the node is resolved"),
    }
}

/// Returns stored values of `version`, as its encoder writes them.
fn generate_values(version: &Version) -> Vec<Vec<u8>> {
    let mut generator = TestRng::deterministic_rng(RngAlgorithm::ChaCha);
    let items = (0..100).map(|_| generate_item(&version.schema, version.node, &mut generator));
    let values =
        Vec::from_iter(items.flat_map(|item| (version.reencode)(&item, ValueSource::Storage, Destination::Storage)));
    assert!(values.len() > 50, "{}", version.name);
    values
}

#[test]
fn supertype_decodes_each_value_of_its_subtype() {
    let (versions, mut pair_count) = (list_versions(), 0);
    for (usage, destination, source) in [
        (Usage::Storage, Destination::Storage, ValueSource::Storage),
        (Usage::Parameter, Destination::Argument, ValueSource::Client),
        (Usage::Reply, Destination::Reply, ValueSource::Service),
    ] {
        for writer in &versions {
            let values = generate_values(writer);
            for reader in versions.iter().filter(|reader| writer.is_subtype_of(reader, usage)) {
                pair_count += usize::from(writer.name != reader.name && !reader.name.contains("Dynamic"));
                for value in &values {
                    let bytes = (writer.reencode)(value, ValueSource::Storage, destination).unwrap();
                    let result = (reader.reencode)(&bytes, source, destination);
                    assert!(result.is_ok(), "{usage:?}, {} as {}: {bytes:x?}: {result:?}", writer.name, reader.name);
                }
            }
        }
    }
    assert!(pair_count > 100, "{pair_count}");
}

#[test]
fn mutual_subtypes_store_the_values_of_each_other_without_loss() {
    let (versions, mut pair_count) = (list_versions(), 0);
    for (writer, reader) in versions.iter().flat_map(|writer| versions.iter().map(move |reader| (writer, reader))) {
        if writer.is_subtype_of(reader, Usage::Storage) && reader.is_subtype_of(writer, Usage::Storage) {
            pair_count += usize::from(writer.name != reader.name);
            for value in generate_values(writer) {
                // A message omits the defaults of the reader's own fields, which are in the slots of the writer.
                let stored = (reader.reencode)(&value, ValueSource::Storage, Destination::Storage).unwrap();
                let restored = (writer.reencode)(&stored, ValueSource::Storage, Destination::Argument);
                assert_eq!(restored, Ok(value), "{} through {}", writer.name, reader.name);
            }
        }
    }
    assert!(pair_count >= 8, "{pair_count}");
}

#[test]
fn value_without_its_defaults_is_no_larger_than_before_its_type_gained_optional_fields() {
    use ssc_value::codec::{Destination, ValueSource, decode, encode, encode_without_defaults};

    #[derive(Debug, PartialEq, ssc_sdk::Value)]
    struct Follower {
        note: Option<Option<String>>,
        id: u32,
        #[value(default = 19)]
        tax: u8,
        #[value(default)]
        friends: Vec<Follower>,
        unknown: ssc_sdk::UnknownFields,
    }
    let slot_entries = (0..255).map(|index| (format!("field_{index}"), serde_json::json!(1)));
    let mut wide = serde_json::Map::from_iter(slot_entries);
    wide.insert("id".into(), 1.into());
    let stored = crate::encode_json!([{"id": 1}, {"id": 2, "tax": 0, "friends": [{"id": 3, "note": "text"}]}, wide]);
    let mut followers: Vec<Follower> = decode(&stored, ValueSource::Storage).unwrap();
    assert!(encode(&followers, Destination::Storage).unwrap().len() > stored.len());
    assert_eq!(encode_without_defaults(&followers).unwrap().len(), stored.len());
    followers[0].note = Some(None);
    // Its count of entries falls below 256.
    wide.retain(|name, _| !name.ends_with('7'));
    (0..23).for_each(|index| _ = wide.insert(format!("other_{index}"), 1.into()));
    followers.push(decode(&crate::encode_json!(wide), ValueSource::Storage).unwrap());
    let rewritten = encode_without_defaults(&followers).unwrap();
    assert_eq!(decode::<Vec<Follower>>(&rewritten, ValueSource::Storage).unwrap(), followers);
}
