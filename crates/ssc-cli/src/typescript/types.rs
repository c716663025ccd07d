//! Maps the types of a schema to TypeScript types and codecs.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use ssc_value::schema::{Enum, Node, NodeIndex, Schema, Struct, StructLayout, Variant};

use super::names::{Namespace, format_property, is_identifier, quote_text};

/// A longer tuple of one type is an `Array`.
const MAX_TUPLE_LENGTH: usize = 16;

/// A TypeScript type, and an expression for its codec.
pub struct Binding {
    pub type_text: String,
    pub codec: String,
}

impl Binding {
    fn new(type_text: impl Into<String>, codec: impl std::fmt::Display) -> Self {
        Self { type_text: type_text.into(), codec: format!("ssc.codec.{codec}") }
    }
}

/// Returns the types with `separator` between them, and the list of the codecs.
fn join_bindings(bindings: impl Iterator<Item = Binding>, separator: &str) -> (String, String) {
    let (types, codecs): (Vec<_>, Vec<_>) = bindings.map(|binding| (binding.type_text, binding.codec)).unzip();
    (types.join(separator), codecs.join(", "))
}

fn get_source_name(node: &Node) -> Option<&str> {
    match node {
        Node::Newtype(name, _) | Node::Struct(Struct { name, .. }) | Node::Enum(Enum { name, .. }) => {
            (!name.is_empty()).then_some(name)
        }
        _ => None,
    }
}

/// Returns the types in `node`, each with the name of its field or variant if it has one.
fn list_children(node: &Node) -> Vec<(NodeIndex, Option<&str>)> {
    match node {
        Node::Option(child) | Node::List(child) | Node::Set(child) | Node::Newtype(_, child) => vec![(*child, None)],
        Node::Map(key, value) => vec![(*key, None), (*value, None)],
        Node::Tuple(elements) => elements.iter().map(|element| (*element, None)).collect(),
        Node::Struct(Struct { fields, .. }) => fields.iter().map(|field| (field.node, Some(&*field.name))).collect(),
        Node::Enum(Enum { variants, .. }) => {
            variants.iter().filter_map(|variant| Some((variant.content?, Some(&*variant.name)))).collect()
        }
        _ => Vec::new(),
    }
}

/// Returns whether the type at `root` contains itself without a declared type between, so that it cannot be inlined.
fn is_directly_recursive(schema: &Schema, root: NodeIndex) -> bool {
    let (mut pending, mut visited) = (vec![root], BTreeSet::new());
    while let Some(node) = pending.pop().map(|index| &schema.nodes[index]) {
        if get_source_name(node).is_none() || node.split_result().is_some() {
            pending
                .extend(list_children(node).into_iter().map(|(child, _)| child).filter(|&child| visited.insert(child)));
        }
    }
    visited.contains(&root)
}

/// Returns the types that need a declaration by their name in the source, each with the nearest method, field or variant
/// that uses it.
fn find_declared_types(schema: &Schema) -> BTreeMap<&str, Vec<(NodeIndex, &str)>> {
    let mut pending = VecDeque::from_iter(schema.exported_types.iter().map(|&index| (index, "event")));
    for method in schema.methods.iter().filter(|method| method.kind.is_callable()) {
        let indices = method.parameters.iter().map(|parameter| parameter.node).chain([method.reply]);
        pending.extend(indices.map(|index| (index, &*method.name)));
    }
    let (mut types, mut visited) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
    while let Some((index, user)) = pending.pop_front() {
        let node = &schema.nodes[index];
        if !visited.insert(index) {
            continue;
        }
        pending.extend(list_children(node).into_iter().map(|(child, member)| (child, member.unwrap_or(user))));
        if let Some(name) = get_source_name(node)
            && (node.split_result().is_none() || is_directly_recursive(schema, index))
        {
            types.entry(name).or_default().push((index, user));
        }
    }
    types
}

pub struct TypeMapper<'a> {
    schema: &'a Schema,
    /// The TypeScript name of each type that has a declaration.
    names: BTreeMap<NodeIndex, String>,
}

impl<'a> TypeMapper<'a> {
    /// Adds the names of the types to `namespace`.
    ///
    /// If several types have one name, none keeps it, so that a new type cannot change the meaning of that name.
    pub fn new(schema: &'a Schema, namespace: &mut Namespace) -> Self {
        let mut names = BTreeMap::new();
        for (name, types) in find_declared_types(schema) {
            for &(index, user) in &types {
                let name = if types.len() == 1 { name.into() } else { format!("{name}_{user}") };
                names.insert(index, namespace.add_name(if is_identifier(&name) { name } else { "Type".into() }));
            }
        }
        Self { schema, names }
    }

    pub fn map_type(&self, index: NodeIndex) -> Binding {
        let node = &self.schema.nodes[index];
        match (self.names.get(&index), node.split_result()) {
            (Some(name), _) => Binding { type_text: name.clone(), codec: format!("{name}Codec") },
            (None, Some(arguments)) => self.map_generic_type("ssc.Result", "defineResult", &arguments),
            (None, None) => self.map_node(node),
        }
    }

    fn map_types(&self, indices: &[NodeIndex]) -> (String, String) {
        join_bindings(indices.iter().map(|&index| self.map_type(index)), ", ")
    }

    fn map_generic_type(&self, name: &str, function: &str, arguments: &[NodeIndex]) -> Binding {
        let (types, codecs) = self.map_types(arguments);
        Binding::new(format!("{name}<{types}>"), format!("{function}({codecs})"))
    }

    fn map_node(&self, node: &Node) -> Binding {
        let map_integer = |sign: char, bit_count: u8| {
            Binding::new(if bit_count <= 32 { "number" } else { "bigint" }, format!("{sign}{bit_count}"))
        };
        match *node {
            Node::Unit => Binding::new("null", "unit"),
            Node::Bool => Binding::new("boolean", "bool"),
            Node::Unsigned(bit_count) => map_integer('u', bit_count),
            Node::Signed(bit_count) => map_integer('i', bit_count),
            Node::Float(_) => Binding::new("number", "float"),
            Node::Char => Binding::new("string", "char"),
            Node::Text => Binding::new("string", "text"),
            Node::Bytes(None) => Binding::new("Uint8Array", "bytes"),
            Node::Bytes(Some(length)) => Binding::new("Uint8Array", format!("defineFixedBytes({length})")),
            Node::Uuid => Binding::new("string", "uuid"),
            Node::Dynamic => Binding::new("ssc.CborValue", "any"),
            Node::Option(content) if self.schema.is_nullable(content) => {
                self.map_generic_type("ssc.codec.NestedOption", "defineNestedOption", &[content])
            }
            Node::Option(content) => {
                let Binding { type_text, codec } = self.map_type(content);
                Binding::new(format!("{type_text} | null"), format!("defineOption({codec})"))
            }
            Node::List(element) | Node::Set(element) => self.map_generic_type("Array", "defineArray", &[element]),
            Node::Map(key, value) => self.map_generic_type("Map", "defineMap", &[key, value]),
            Node::Tuple(ref elements) => self.map_tuple(elements),
            Node::Newtype(_, content) => self.map_type(content),
            Node::Struct(ref definition) => self.map_struct(definition),
            Node::Enum(ref definition) => self.map_enum(definition),
        }
    }

    fn map_tuple(&self, elements: &[NodeIndex]) -> Binding {
        if elements.len() > MAX_TUPLE_LENGTH && elements.iter().all(|element| *element == elements[0]) {
            let Binding { type_text, codec } = self.map_type(elements[0]);
            return Binding::new(
                format!("Array<{type_text}>"),
                format!("defineFixedArray({codec}, {})", elements.len()),
            );
        }
        let (types, codecs) = self.map_types(elements);
        let function = if self.schema.find_call_reply(elements).is_some() { "defineTailCall" } else { "defineTuple" };
        Binding::new(format!("[{types}]"), format!("{function}({codecs})"))
    }

    fn map_struct(&self, Struct { layout, fields, .. }: &Struct) -> Binding {
        let mut options = Vec::new();
        let properties = fields.iter().enumerate().map(|(index, field)| {
            let (name, Binding { type_text, codec }) = (format_property(&field.name), self.map_type(field.node));
            let default = field.default.as_ref().map(hex::encode);
            let default =
                default.map(|cbor| format!("getDefault: () => ssc.codec.decodeConstant({codec}, \"{cbor}\")"));
            // JavaScript lists the properties whose names are integers first.
            let index = (*layout == StructLayout::Array && fields.iter().any(|field| !is_identifier(&field.name)))
                .then(|| format!("index: {index}"));
            let members = Vec::from_iter(default.into_iter().chain(index));
            options.extend((!members.is_empty()).then(|| format!("{name}: {{ {} }}", members.join(", "))));
            Binding { type_text: format!("{name}: {type_text}"), codec: format!("{name}: {codec}") }
        });
        let (types, codecs) = join_bindings(properties, ", ");
        let function = if *layout == StructLayout::Array { "defineTupleStruct" } else { "defineStruct" };
        let options = if options.is_empty() { String::new() } else { format!(", {{ {} }}", options.join(", ")) };
        Binding::new(format!("{{ {types} }}"), format!("{function}({{ {codecs} }}{options})"))
    }

    fn map_enum(&self, Enum { slot_name, variants, .. }: &Enum) -> Binding {
        let slot = slot_name.clone().map(|name| Variant { name, content: None });
        let alternatives = variants.iter().chain(&slot).map(|variant| {
            let name = format_property(&variant.name);
            match variant.content.map(|content| self.map_type(content)) {
                Some(Binding { type_text, codec }) => {
                    Binding { type_text: format!("{{ {name}: {type_text} }}"), codec: format!("{name}: {codec}") }
                }
                None => Binding { type_text: quote_text(&variant.name), codec: format!("{name}: null") },
            }
        });
        let (types, codecs) = join_bindings(alternatives, " | ");
        let codec = match slot_name {
            Some(name) => format!("defineOpenEnum({{ {codecs} }}, {})", quote_text(name)),
            None => format!("defineEnum({{ {codecs} }})"),
        };
        Binding::new(if types.is_empty() { "never".into() } else { types }, codec)
    }

    /// Returns the declarations of the types and of their codecs, in the order of their names.
    pub fn format_declarations(&self) -> String {
        let indices = BTreeMap::from_iter(self.names.iter().map(|(&index, name)| (name, index)));
        let declarations = indices.into_iter().map(|(name, index)| {
            let Binding { type_text, codec } = self.map_node(&self.schema.nodes[index]);
            format!(
                "export type {name} = {type_text};\n\
                 export const {name}Codec: ssc.Codec<{name}> = ssc.codec.defer<{name}>(() => {codec});\n\n"
            )
        });
        declarations.collect()
    }
}
