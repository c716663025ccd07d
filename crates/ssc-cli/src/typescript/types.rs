//! Maps Rust types, as their source names them, to TypeScript types and codecs.

use std::collections::{BTreeMap, BTreeSet};

use super::description::{Definition, Field, Shape, Variant, parse_definitions};
use super::syntax::{format_comment, format_property, is_identifier, quote_text};

/// The serde types of `ssc-sdk`, in the format of the section `ssc_types`.
const SDK_DEFINITIONS: &[u8] = include_bytes!("sdk_types.jsonl");
/// Bounds the recursion over the types of a module.
const MAX_TYPE_BYTES: usize = 1024;
/// Bounds the recursion over aliases, which may form a cycle.
const MAX_ALIAS_DEPTH: u32 = 32;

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

pub struct TypeMapper {
    module_definitions: Vec<Definition>,
    sdk_definitions: Vec<Definition>,
    /// The definitions that are referenced, by TypeScript name.
    used_definitions: BTreeMap<String, Definition>,
    /// The types that became `CborValue`.
    pub unknown_types: BTreeSet<String>,
}

/// Splits `text` at each `separator` outside brackets.
fn split_list(text: &str, separator: char) -> Vec<&str> {
    let mut depth = 0;
    let parts = text.split(|character| {
        depth += i32::from("<([".contains(character)) - i32::from(">)]".contains(character));
        character == separator && depth == 0
    });
    parts.map(str::trim).filter(|part| !part.is_empty()).collect()
}

fn join_bindings(bindings: &[Binding]) -> (String, String) {
    let types = Vec::from_iter(bindings.iter().map(|binding| binding.type_text.as_str()));
    (types.join(", "), Vec::from_iter(bindings.iter().map(|binding| binding.codec.as_str())).join(", "))
}

impl TypeMapper {
    pub fn new(module_definitions: Vec<Definition>) -> Self {
        let sdk_definitions = parse_definitions(SDK_DEFINITIONS).expect("the embedded definitions are valid");
        Self { module_definitions, sdk_definitions, used_definitions: BTreeMap::new(), unknown_types: BTreeSet::new() }
    }

    pub fn map_type(&mut self, rust_type: &str) -> Binding {
        let binding = (rust_type.len() <= MAX_TYPE_BYTES).then(|| self.find_binding(rust_type)).flatten();
        binding.unwrap_or_else(|| {
            self.unknown_types.insert(rust_type.into());
            Binding::new("ssc.CborValue", "any")
        })
    }

    fn map_types(&mut self, rust_types: &[&str]) -> (String, String) {
        join_bindings(&Vec::from_iter(rust_types.iter().map(|rust_type| self.map_type(rust_type))))
    }

    fn map_array(&mut self, element: &str) -> Binding {
        let Binding { type_text, codec } = self.map_type(element);
        Binding::new(format!("Array<{type_text}>"), format!("defineArray({codec})"))
    }

    fn find_binding(&mut self, text: &str) -> Option<Binding> {
        if let Some(content) = text.strip_prefix('(') {
            return Some(match &split_list(content.strip_suffix(')')?, ',')[..] {
                [] => Binding::new("null", "unit"),
                [element] if !content.replace(' ', "").ends_with(",)") => self.map_type(element),
                elements => {
                    let (types, codecs) = self.map_types(elements);
                    Binding::new(format!("[{types}]"), format!("defineTuple({codecs})"))
                }
            });
        }
        if let Some(content) = text.strip_prefix('[') {
            return Some(self.map_array(split_list(content.strip_suffix(']')?, ';').first()?));
        }
        let (path, arguments) = match text.split_once('<') {
            Some((path, arguments)) => (path, split_list(arguments.strip_suffix('>')?, ',')),
            None => (text, Vec::new()),
        };
        let name = path.rsplit("::").next()?;
        if !arguments.is_empty() {
            return self.find_generic_binding(name, &arguments);
        }
        let is_described = self.module_definitions.iter().any(|definition| definition.name == name);
        if is_described && !path.starts_with("ssc_sdk::") {
            // A path does not tell which of two definitions with one name it means.
            let mut definitions = self.module_definitions.iter().filter(|definition| definition.name == name);
            let first = definitions.next()?;
            let is_usable = is_identifier(name) && definitions.all(|other| other.shape == first.shape);
            return is_usable.then(|| first.clone()).map(|definition| self.use_definition(name.into(), definition));
        }
        if let Some(definition) = self.sdk_definitions.iter().find(|definition| definition.name == name) {
            let prefix = if is_described { "Sdk" } else { "" };
            return Some(self.use_definition(format!("{prefix}{name}"), definition.clone()));
        }
        Some(match name {
            "u8" | "u16" | "u32" | "i8" | "i16" | "i32" => Binding::new("number", name),
            "u64" | "u128" | "i64" | "i128" => Binding::new("bigint", name),
            "usize" => Binding::new("number", "u32"),
            "isize" => Binding::new("number", "i32"),
            "f32" | "f64" => Binding::new("number", "float"),
            "bool" => Binding::new("boolean", "bool"),
            "String" | "ServiceName" => Binding::new("string", "text"),
            "Bytes" | "ByteBuf" => Binding::new("Uint8Array", "bytes"),
            "PublicKey" => Binding::new("Uint8Array", "publicKey"),
            _ => return None,
        })
    }

    fn find_generic_binding(&mut self, name: &str, arguments: &[&str]) -> Option<Binding> {
        let (type_name, function) = match (name, arguments) {
            ("Box", [content]) => return Some(self.map_type(content)),
            ("Vec" | "VecDeque" | "BTreeSet" | "HashSet", [element]) => return Some(self.map_array(element)),
            ("Option", [content]) => {
                let Binding { type_text, codec } = self.map_type(content);
                return Some(if self.is_nullable(content, MAX_ALIAS_DEPTH) {
                    let type_text = format!("ssc.codec.NestedOption<{type_text}>");
                    Binding::new(type_text, format!("defineNestedOption({codec})"))
                } else {
                    Binding::new(format!("{type_text} | null"), format!("defineOption({codec})"))
                });
            }
            ("Result", [_, _]) => ("ssc.Result", "defineResult"),
            ("BTreeMap" | "HashMap", [_, _]) => ("Map", "defineMap"),
            _ => return None,
        };
        let (types, codecs) = self.map_types(arguments);
        Some(Binding::new(format!("{type_name}<{types}>"), format!("{function}({codecs})")))
    }

    /// Returns whether `rust_type` is `()` or an option, behind at most `max_depth` aliases, newtypes and boxes.
    fn is_nullable(&self, rust_type: &str, max_depth: u32) -> bool {
        let is_nullable = |content: &str| max_depth > 0 && self.is_nullable(content.trim(), max_depth - 1);
        if let Some(content) = rust_type.strip_prefix('(').and_then(|text| text.strip_suffix(')')) {
            return content.trim().is_empty() || (split_list(content, ',') == [content.trim()] && is_nullable(content));
        }
        let (path, arguments) = rust_type.split_once('<').unwrap_or((rust_type, ""));
        match (path.rsplit("::").next().unwrap_or(path), arguments.strip_suffix('>')) {
            ("Option", Some(_)) => true,
            ("Box", Some(content)) => is_nullable(content),
            (name, _) => (self.module_definitions.iter().find(|definition| definition.name == name))
                .is_some_and(|definition| matches!(&definition.shape, Shape::Alias(content) if is_nullable(content))),
        }
    }

    fn use_definition(&mut self, name: String, definition: Definition) -> Binding {
        self.used_definitions.insert(name.clone(), definition);
        Binding { codec: format!("{name}Codec"), type_text: name }
    }

    fn map_shape(&mut self, shape: &Shape) -> Binding {
        match shape {
            Shape::Alias(rust_type) => self.map_type(rust_type),
            Shape::Struct(fields) => self.map_fields("defineStruct", fields),
            Shape::TupleStruct(fields) => self.map_fields("defineTupleStruct", fields),
            Shape::Enum(variants) => self.map_variants(variants),
        }
    }

    fn map_fields(&mut self, function: &str, fields: &[Field]) -> Binding {
        let (types, codecs) = join_bindings(&Vec::from_iter(fields.iter().map(|field| {
            let (name, Binding { type_text, codec }) = (format_property(&field.name), self.map_type(&field.rust_type));
            Binding { type_text: format!("{name}: {type_text}"), codec: format!("{name}: {codec}") }
        })));
        Binding::new(format!("{{ {types} }}"), format!("{function}({{ {codecs} }})"))
    }

    fn map_variants(&mut self, variants: &[Variant]) -> Binding {
        let (types, codecs): (Vec<_>, Vec<_>) = (variants.iter())
            .map(|variant| {
                match (format_property(&variant.name), variant.shape.as_ref().map(|shape| self.map_shape(shape))) {
                    (name, Some(Binding { type_text, codec })) => {
                        (format!("{{ {name}: {type_text} }}"), format!("{name}: {codec}"))
                    }
                    (name, None) => (quote_text(&variant.name), format!("{name}: null")),
                }
            })
            .unzip();
        let type_text = if types.is_empty() { "never".into() } else { types.join(" | ") };
        Binding::new(type_text, format!("defineEnum({{ {} }})", codecs.join(", ")))
    }

    /// Returns the declarations of all types that the mapped types refer to, in the order of their names.
    pub fn declare_used_types(&mut self) -> String {
        let mut declarations = BTreeMap::new();
        while let Some((name, definition)) = self.used_definitions.pop_first() {
            declarations.entry(name).or_insert_with_key(|name| {
                let Binding { type_text, codec } = self.map_shape(&definition.shape);
                format!(
                    "{}export type {name} = {type_text};\n\
                     export const {name}Codec: ssc.Codec<{name}> = ssc.codec.defer<{name}>(() => {codec});\n\n",
                    format_comment(&definition.documentation, "")
                )
            });
        }
        declarations.into_values().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rust_types_map_to_typescript_types() {
        let definitions = br#"{"name":"Twice","shape":{"alias":"u8"}} {"name":"Twice","shape":{"alias":"u64"}}
            {"name":"Failure","shape":{"alias":"(Option<Box<Failure>>, bool)"}}"#;
        let mut mapper = TypeMapper::new(parse_definitions(definitions).unwrap());
        for (rust_type, expected) in [
            ("Result<(), Option<String>>", "ssc.Result<null, string | null>"),
            ("std::collections::BTreeMap<(u32, i64), [Bytes; 2]>", "Map<[number, bigint], Array<Uint8Array>>"),
            ("(Option<Box<()>>, Option<((),)>)", "[ssc.codec.NestedOption<null>, [null] | null]"),
            ("((u8), (u8, ))", "[number, [number]]"),
            ("(Failure, ssc_sdk::Failure)", "[Failure, SdkFailure]"),
            ("(Twice, Bound<u8>, Vec<)", "[ssc.CborValue, ssc.CborValue, ssc.CborValue]"),
            (&"(".repeat(100_000), "ssc.CborValue"),
        ] {
            assert_eq!(mapper.map_type(rust_type).type_text, expected);
        }
        let declarations = mapper.declare_used_types();
        assert!(declarations.contains("export type Failure = [Failure | null, boolean];"), "{declarations}");
        assert!(declarations.contains("export type FailureReason ="), "{declarations}");
    }
}
