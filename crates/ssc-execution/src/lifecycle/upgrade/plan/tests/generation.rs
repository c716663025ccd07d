//! Small random schemas and their values. They share a few names, so that versions collide often.

use std::collections::{BTreeMap, BTreeSet};

use rand::prelude::*;
use serde::{Serialize, Serializer};
use ssc_value::schema::*;

const MEMBER_NAMES: [&str; 3] = ["a", "b", "c"];
const PREFIXES: [&str; 3] = ["p\0", "q\0", "r\0"];

/// A value with the contents of its slots. A variant with content is a map with one entry.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(untagged)]
pub enum Item {
    Null,
    Integer(i64),
    Name(String),
    Array(Vec<Item>),
    Map(BTreeMap<String, Item>),
    /// An `array` struct, with the names of its elements. They are not encoded.
    #[serde(serialize_with = "serialize_elements")]
    Fields(Vec<(String, Item)>),
    /// A field that is absent or null, with the default that a module has read for it. It is encoded as null.
    #[serde(serialize_with = "serialize_null")]
    Absent(Option<Vec<u8>>),
}

fn serialize_elements<S: Serializer>(fields: &[(String, Item)], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(fields.iter().map(|(_, element)| element))
}

fn serialize_null<S: Serializer>(_: &impl Sized, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_unit()
}

impl Item {
    pub fn encode(&self) -> Vec<u8> {
        ssc_value::cbor::encode(self)
    }
}

fn add_node(schema: &mut Schema, node: Node) -> NodeIndex {
    schema.nodes.push(node);
    schema.nodes.len() - 1
}

fn choose_definition(random: &mut impl Rng, schema: &Schema, end_index: NodeIndex) -> Option<NodeIndex> {
    (0..end_index).filter(|index| matches!(schema.nodes[*index], Node::Struct(_) | Node::Enum(_))).choose(random)
}

/// Returns a type that contains only the definitions before `end_index`.
fn generate_type(random: &mut impl Rng, schema: &mut Schema, end_index: NodeIndex) -> NodeIndex {
    let definition = choose_definition(random, schema, end_index).filter(|_| random.random_bool(0.4));
    let integer = [Node::Unsigned(8), Node::Unsigned(16), Node::Signed(16)].choose(random).unwrap();
    let content = definition.unwrap_or_else(|| add_node(schema, integer.clone()));
    match random.random_range(0..10) {
        0..4 => add_node(schema, Node::Option(content)),
        4 => add_node(schema, Node::List(content)),
        5 if definition.is_none() => add_node(schema, Node::Set(content)),
        5 => add_node(schema, Node::Tuple(vec![content; 2])),
        _ => content,
    }
}

/// Adds a member to the definition `index`, or replaces one.
fn set_member(random: &mut impl Rng, schema: &mut Schema, index: NodeIndex) {
    let (name, node) = (MEMBER_NAMES.choose(random).unwrap().to_string(), generate_type(random, schema, index));
    let has_default = matches!(schema.nodes[node], Node::Unsigned(_) | Node::Signed(_)) && random.random_bool(0.75);
    match &mut schema.nodes[index] {
        Node::Struct(Struct { fields, .. }) => {
            fields.retain(|field| field.name != name);
            fields.push(Field { name, node, default: has_default.then(|| vec![random.random_bool(0.3).into()]) });
        }
        Node::Enum(Enum { variants, .. }) => {
            variants.retain(|variant| variant.name != name);
            variants.push(Variant { name, content: random.random_bool(0.8).then_some(node) });
        }
        node => unreachable!("{node:?} is no definition"),
    }
}

fn set_storage_field(schema: &mut Schema, prefix: &str, node: NodeIndex) {
    schema.storage_fields.retain(|field| field.prefix != prefix);
    schema.storage_fields.push(StorageField { prefix: prefix.into(), key_layout: KeyLayout::default(), node });
    schema.storage_fields.sort_by_key(|field| field.prefix.clone());
}

pub fn generate_schema(random: &mut impl Rng) -> Schema {
    let mut schema = Schema::default();
    for _ in 0..*[1, 1, 3].choose(random).unwrap() {
        let (name, is_open) = ("Type".to_owned(), random.random_bool(0.75));
        let layout = if is_open {
            StructLayout::Open
        } else {
            *[StructLayout::Closed, StructLayout::Array].choose(random).unwrap()
        };
        let node = match random.random_bool(0.7) {
            true => Node::Struct(Struct { name, layout, fields: Vec::new() }),
            false => Node::Enum(Enum { name, slot_name: is_open.then(|| "Unknown".into()), variants: Vec::new() }),
        };
        let index = add_node(&mut schema, node);
        (0..random.random_range(1..3)).for_each(|_| set_member(random, &mut schema, index));
    }
    for prefix in &PREFIXES[..2] {
        let node = choose_definition(random, &schema, schema.nodes.len()).unwrap();
        set_storage_field(&mut schema, prefix, node);
    }
    schema
}

pub fn mutate_schema(random: &mut impl Rng, mut schema: Schema) -> Schema {
    for _ in 0..random.random_range(1..3) {
        let (prefix, field) = (PREFIXES.choose(random).unwrap(), schema.storage_fields.choose(random).unwrap().clone());
        let index =
            choose_definition(random, &schema, field.node).filter(|_| random.random_bool(0.4)).unwrap_or(field.node);
        match (random.random_range(0..100), &mut schema.nodes[index]) {
            (0..12, _) => {
                let copy = schema.nodes[field.node].clone();
                let index = add_node(&mut schema, copy);
                set_member(random, &mut schema, index);
                set_storage_field(&mut schema, &field.prefix, index);
            }
            (55..75, Node::Struct(Struct { fields, .. })) if fields.len() > 1 => {
                _ = fields.remove(random.random_range(0..fields.len()))
            }
            (55..75, Node::Enum(Enum { variants, .. })) if variants.len() > 1 => _ = variants.pop(),
            (75..82, Node::Struct(Struct { layout, .. })) => {
                *layout = if *layout == StructLayout::Open { StructLayout::Closed } else { StructLayout::Open };
            }
            (75..82, Node::Enum(Enum { slot_name, .. })) => *slot_name = slot_name.is_none().then(|| "Unknown".into()),
            (82..92, _) => set_storage_field(&mut schema, prefix, field.node),
            (92.., _) if schema.storage_fields.len() > 1 => schema.storage_fields.retain(|other| *other != field),
            _ => set_member(random, &mut schema, index),
        }
    }
    schema
}

/// Returns one of few schemas with only open structs of optional integers. Many of them can be live together.
pub fn generate_open_schema(random: &mut impl Rng) -> Schema {
    let mut schema = Schema {
        nodes: vec![Node::Unsigned(8), Node::Signed(16), Node::Option(0), Node::Option(1)],
        ..Schema::default()
    };
    for _ in 0..2 {
        let names = MEMBER_NAMES[..2].iter().filter(|_| random.random_bool(0.4));
        let build_field = |name: &&str| Field { name: name.to_string(), node: 2, default: None };
        let mut fields = Vec::from_iter(names.map(build_field));
        fields.iter_mut().for_each(|field| field.node += usize::from(random.random_bool(0.3)));
        add_node(&mut schema, Node::Struct(Struct { name: "Type".into(), layout: StructLayout::Open, fields }));
    }
    for prefix in PREFIXES.iter().chain(&PREFIXES).choose_multiple(random, 3) {
        set_storage_field(&mut schema, prefix, random.random_range(4..6));
    }
    schema
}

/// Returns one of few schemas in which a struct may contain another, so that a slot can hold a value that had a slot itself.
pub fn generate_nested_schema(random: &mut impl Rng) -> Schema {
    let nodes = vec![Node::Unsigned(8), Node::Signed(16), Node::Option(0), Node::Option(1)];
    let mut schema = Schema { nodes, ..Schema::default() };
    let mut members = vec![("a", random.random_range(2..4))];
    for _ in 0..2 {
        members.retain(|_| random.random_bool(0.6));
        let fields = members.into_iter().map(|(name, node)| Field { name: name.into(), node, default: None }).collect();
        let layout = if random.random_bool(0.9) { StructLayout::Open } else { StructLayout::Closed };
        let index = add_node(&mut schema, Node::Struct(Struct { name: "Type".into(), layout, fields }));
        set_storage_field(&mut schema, PREFIXES[0], index);
        members = vec![("b", add_node(&mut schema, Node::Option(index))), ("c", random.random_range(2..4))];
    }
    schema
}

pub fn generate_item(random: &mut impl Rng, schema: &Schema, index: NodeIndex) -> Item {
    match &schema.nodes[index] {
        Node::Unsigned(bits) => Item::Integer(*[0, 1, (1 << bits) - 1].choose(random).unwrap()),
        Node::Signed(_) => Item::Integer(random.random_range(-1..2)),
        Node::Option(_) if random.random_bool(0.3) => Item::Null,
        Node::Option(content) => generate_item(random, schema, *content),
        node @ (Node::List(element) | Node::Set(element)) => {
            let elements = (0..random.random_range(0..3)).map(|_| generate_item(random, schema, *element));
            Item::Array(if let Node::Set(_) = node {
                BTreeSet::from_iter(elements).into_iter().collect()
            } else {
                elements.collect()
            })
        }
        Node::Struct(Struct { layout, fields, .. }) => {
            let members = fields.iter().map(|field| (field.name.clone(), generate_item(random, schema, field.node)));
            if *layout == StructLayout::Array { Item::Fields(members.collect()) } else { Item::Map(members.collect()) }
        }
        Node::Enum(definition) => match definition.variants.choose(random).unwrap().clone() {
            Variant { name, content: Some(content) } => {
                Item::Map([(name, generate_item(random, schema, content))].into())
            }
            Variant { name, content: None } => Item::Name(name),
        },
        node => {
            Item::Array(node.list_children().into_iter().map(|child| generate_item(random, schema, child)).collect())
        }
    }
}

/// Calls `visit` with the type and the content of `item` and of each part of it that is in no slot.
pub fn visit_parts(schema: &Schema, index: NodeIndex, item: &mut Item, visit: &mut impl FnMut(NodeIndex, &mut Item)) {
    visit(index, item);
    let node = &schema.nodes[index];
    match (node, item) {
        (_, Item::Null | Item::Absent(_)) | (Node::Set(_), _) => {}
        (Node::Option(content), item) => visit_parts(schema, *content, item, visit),
        (_, item @ (Item::Array(_) | Item::Fields(_))) => {
            let elements: Vec<_> = match item {
                Item::Array(elements) => elements.iter_mut().collect(),
                Item::Fields(fields) => fields.iter_mut().map(|(_, element)| element).collect(),
                _ => unreachable!(),
            };
            for (element, child) in elements.into_iter().zip(node.list_children().into_iter().cycle()) {
                if !matches!(element, Item::Null | Item::Absent(_)) {
                    visit_parts(schema, child, element, visit);
                }
            }
        }
        (_, Item::Map(members)) => {
            for (name, member) in members {
                let child = match node {
                    Node::Struct(Struct { fields, .. }) => {
                        fields.iter().find(|field| field.name == *name).map(|field| field.node)
                    }
                    Node::Enum(Enum { variants, .. }) => {
                        variants.iter().find_map(|variant| variant.content.filter(|_| variant.name == *name))
                    }
                    _ => None,
                };
                child.into_iter().for_each(|child| visit_parts(schema, child, member, visit));
            }
        }
        _ => {}
    }
}

/// Checks that the type `index` reads each field of `value` under the name, and with the default, that it was first read with.
/// It records those in `value`. A type that reads a struct as something else has declared that it has no fields.
pub fn confirm_meaning(schema: &Schema, index: NodeIndex, value: &mut Item) -> Result<(), String> {
    let mut result = Ok(());
    visit_parts(schema, index, value, &mut |index, item| {
        let members = match (&schema.nodes[index], &mut *item) {
            (Node::Struct(definition), Item::Map(members)) => {
                definition.fields.iter().for_each(|field| _ = members.entry(field.name.clone()).or_insert(Item::Null));
                let find_field = |name: &String| definition.fields.iter().find(|field| field.name == *name);
                Vec::from_iter(members.iter_mut().filter_map(|(name, member)| Some((find_field(name)?, member))))
            }
            (Node::Struct(definition), Item::Fields(elements)) => {
                elements.resize(elements.len().max(definition.fields.len()), (String::new(), Item::Null));
                for (field, (name, element)) in definition.fields.iter().zip(elements.iter_mut()) {
                    match element {
                        _ if field.name == *name => {}
                        Item::Null | Item::Absent(_) => (*name, *element) = (field.name.clone(), Item::Null),
                        _ => result = Err(format!("`{name}` is read as `{}`", field.name)),
                    }
                }
                definition.fields.iter().zip(elements.iter_mut().map(|(_, element)| element)).collect()
            }
            (Node::List(_) | Node::Set(_) | Node::Tuple(_), Item::Fields(elements)) => {
                *item = Item::Array(elements.drain(..).map(|(_, element)| element).collect());
                return;
            }
            _ => return,
        };
        for (field, member) in members {
            match member {
                Item::Null => *member = Item::Absent(field.default.clone()),
                Item::Absent(default) if *default != field.default => {
                    result = Err(format!("the absent `{}` was {default:?}, and is {:?}", field.name, field.default));
                }
                _ => {}
            }
        }
    });
    result
}
