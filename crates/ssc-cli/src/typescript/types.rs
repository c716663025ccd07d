//! Maps Rust types, as their source names them, to TypeScript types and codecs.

use std::collections::{BTreeMap, BTreeSet};

use ssc_sdk::macro_support::compute_type_id;

use super::description::{Definition, Field, FieldDefault, Shape, TypeIds, Variant, parse_definitions};
use super::syntax::{format_comment, format_property, is_identifier, quote_text};

/// The serde types of `ssc-sdk`, in the format of the section `ssc_types`.
const SDK_DEFINITIONS: &[u8] = include_bytes!("sdk_types.jsonl");
/// Bounds the recursion over the types of a module.
const MAX_TYPE_BYTES: usize = 1024;
/// Bounds the recursion over aliases, which may form a cycle.
const MAX_ALIAS_DEPTH: u32 = 32;
/// The expression for a default value that only the Rust code knows.
const UNKNOWN_DEFAULT: &str = "ssc.codec.refuseDefault()";

/// A TypeScript type, and an expression for its codec.
pub struct Binding {
    pub type_text: String,
    pub codec: String,
    /// An expression for the `Default` of the Rust type.
    default_value: String,
}

impl Binding {
    fn new(type_text: impl Into<String>, codec: impl std::fmt::Display) -> Self {
        Self { type_text: type_text.into(), codec: format!("ssc.codec.{codec}"), default_value: UNKNOWN_DEFAULT.into() }
    }

    fn set_default(self, default_value: impl Into<String>) -> Self {
        Self { default_value: default_value.into(), ..self }
    }
}

pub struct TypeMapper {
    module_definitions: Vec<Definition>,
    sdk_definitions: Vec<Definition>,
    /// Those of the interface or the definition whose types are being mapped.
    type_ids: TypeIds,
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

/// Returns the lists of the types, of the codecs and of the default values.
fn join_bindings(bindings: &[Binding]) -> [String; 3] {
    let join_parts = |get_part: fn(&Binding) -> &str| Vec::from_iter(bindings.iter().map(get_part)).join(", ");
    [
        join_parts(|binding| &binding.type_text),
        join_parts(|binding| &binding.codec),
        join_parts(|binding| &binding.default_value),
    ]
}

/// Returns the property for a field or a variant in the `DecodeOptions` of its codec, if it needs one.
fn format_decode_option(name: &str, aliases: &[String], default_value: Option<&str>) -> Option<String> {
    let aliases = (!aliases.is_empty()).then(|| format!("aliases: {}", serde_json::json!(aliases)));
    let default = default_value.map(|value| format!("getDefault: () => {value}"));
    let options = Vec::from_iter(aliases.into_iter().chain(default));
    (!options.is_empty()).then(|| format!("{}: {{ {} }}", format_property(name), options.join(", ")))
}

fn format_codec(function: &str, codecs: &str, options: &[String]) -> String {
    let options = if options.is_empty() { String::new() } else { format!(", {{ {} }}", options.join(", ")) };
    format!("{function}({{ {codecs} }}{options})")
}

impl TypeMapper {
    pub fn new(module_definitions: Vec<Definition>, type_ids: TypeIds) -> Self {
        let sdk_definitions = parse_definitions(SDK_DEFINITIONS).expect("the embedded definitions are valid");
        Self {
            module_definitions,
            sdk_definitions,
            type_ids,
            used_definitions: BTreeMap::new(),
            unknown_types: BTreeSet::new(),
        }
    }

    pub fn map_type(&mut self, rust_type: &str) -> Binding {
        let binding = (rust_type.len() <= MAX_TYPE_BYTES).then(|| self.find_binding(rust_type)).flatten();
        binding.unwrap_or_else(|| {
            self.unknown_types.insert(rust_type.into());
            Binding::new("ssc.CborValue", "any")
        })
    }

    fn map_types(&mut self, rust_types: &[&str]) -> [String; 3] {
        join_bindings(&Vec::from_iter(rust_types.iter().map(|rust_type| self.map_type(rust_type))))
    }

    /// With `is_fixed`, every value has the `default_length`, if that is known.
    fn map_array(&mut self, element: &str, default_length: Option<u32>, is_fixed: bool) -> Binding {
        let Binding { type_text, codec, default_value } = self.map_type(element);
        let codec = match default_length.filter(|_| is_fixed) {
            Some(length) => format!("defineFixedArray({codec}, {length})"),
            None => format!("defineArray({codec})"),
        };
        Binding::new(format!("Array<{type_text}>"), codec).set_default(match default_length {
            Some(0) => "[]".into(),
            Some(length) => format!("Array.from({{ length: {length} }}, () => {default_value})"),
            None => UNKNOWN_DEFAULT.into(),
        })
    }

    fn resolves_to(&self, path: &str, definition: &Definition) -> bool {
        let is_match = |id: &u64| *id != 0 && definition.id == Some(*id);
        self.type_ids.as_ref().is_none_or(|type_ids| type_ids.get(path).is_some_and(is_match))
    }

    /// Returns whether the module records that `text` is not the type `name` of the standard library or the SDK.
    fn shadows_builtin_type(&self, text: &str, name: &str) -> bool {
        let id = self.type_ids.as_ref().and_then(|type_ids| type_ids.get(text));
        // The SDK does not depend on `serde_bytes`, so `ByteBuf` has no ID.
        text != "serde_bytes::ByteBuf" && id.is_some_and(|id| *id != compute_type_id(name, &[]))
    }

    fn find_binding(&mut self, text: &str) -> Option<Binding> {
        if let Some(content) = text.strip_prefix('(') {
            return Some(match &split_list(content.strip_suffix(')')?, ',')[..] {
                [] => Binding::new("null", "unit").set_default("null"),
                [element] if !content.replace(' ', "").ends_with(",)") => self.map_type(element),
                elements => {
                    let [types, codecs, defaults] = self.map_types(elements);
                    Binding::new(format!("[{types}]"), format!("defineTuple({codecs})"))
                        .set_default(format!("[{defaults}]"))
                }
            });
        }
        if let Some(content) = text.strip_prefix('[') {
            let parts = split_list(content.strip_suffix(']')?, ';');
            return Some(self.map_array(parts.first()?, parts.get(1).and_then(|length| length.parse().ok()), true));
        }
        let (path, arguments) = match text.split_once('<') {
            Some((path, arguments)) => (path, split_list(arguments.strip_suffix('>')?, ',')),
            None => (text, Vec::new()),
        };
        let name = path.rsplit("::").next()?;
        if !arguments.is_empty() {
            if self.shadows_builtin_type(text, name) {
                return None;
            }
            return self.find_generic_binding(name, &arguments);
        }
        let definitions = Vec::from_iter(self.module_definitions.iter().filter(|definition| definition.name == name));
        if !path.starts_with("ssc_sdk::")
            && let Some(&definition) = definitions.iter().find(|definition| self.resolves_to(path, definition))
        {
            // All definitions with one name would share one declaration.
            let is_equal = |other: &&Definition| {
                (&other.shape, &other.type_ids, other.derives_default)
                    == (&definition.shape, &definition.type_ids, definition.derives_default)
            };
            let is_usable = is_identifier(name) && definitions.iter().all(is_equal);
            return is_usable
                .then(|| definition.clone())
                .map(|definition| self.use_definition(name.into(), definition));
        }
        if let Some(definition) = self.sdk_definitions.iter().find(|definition| definition.name == name)
            && self.resolves_to(path, definition)
        {
            let prefix = if definitions.is_empty() { "" } else { "Sdk" };
            return Some(self.use_definition(format!("{prefix}{name}"), definition.clone()));
        }
        let (type_text, codec, default_value) = match name {
            _ if self.shadows_builtin_type(path, name) => return None,
            "u8" | "u16" | "u32" | "i8" | "i16" | "i32" => ("number", name, "0"),
            "u64" | "u128" | "i64" | "i128" => ("bigint", name, "BigInt(0)"),
            "usize" => ("number", "u32", "0"),
            "isize" => ("number", "i32", "0"),
            "f32" | "f64" => ("number", "float", "0"),
            "bool" => ("boolean", "bool", "false"),
            "String" | "ServiceName" => ("string", "text", r#""""#),
            "Bytes" | "ByteBuf" => ("Uint8Array", "bytes", "new Uint8Array()"),
            "PublicKey" => ("Uint8Array", "publicKey", "new Uint8Array(32)"),
            _ => return None,
        };
        Some(Binding::new(type_text, codec).set_default(default_value))
    }

    fn find_generic_binding(&mut self, name: &str, arguments: &[&str]) -> Option<Binding> {
        let (type_name, function, default_value) = match (name, arguments) {
            ("Box", [content]) => return Some(self.map_type(content)),
            ("Vec" | "VecDeque" | "BTreeSet" | "HashSet", [element]) => {
                return Some(self.map_array(element, Some(0), false));
            }
            ("Option", [content]) => {
                let Binding { type_text, codec, .. } = self.map_type(content);
                let binding = if self.is_nullable(content, MAX_ALIAS_DEPTH) {
                    let type_text = format!("ssc.codec.NestedOption<{type_text}>");
                    Binding::new(type_text, format!("defineNestedOption({codec})"))
                } else {
                    Binding::new(format!("{type_text} | null"), format!("defineOption({codec})"))
                };
                return Some(binding.set_default("null"));
            }
            ("Result", [_, _]) => ("ssc.Result", "defineResult", UNKNOWN_DEFAULT),
            ("BTreeMap" | "HashMap", [_, _]) => ("Map", "defineMap", "new Map()"),
            _ => return None,
        };
        let [types, codecs, _] = self.map_types(arguments);
        Some(Binding::new(format!("{type_name}<{types}>"), format!("{function}({codecs})")).set_default(default_value))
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
        Binding { codec: format!("{name}Codec"), default_value: format!("create{name}Default()"), type_text: name }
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
        let mut options = Vec::new();
        let [types, codecs, defaults] = join_bindings(&Vec::from_iter(fields.iter().map(|field| {
            let Binding { type_text, codec, default_value } = self.map_type(&field.rust_type);
            let missing_value =
                field.default.map(|kind| if kind == FieldDefault::Type { &*default_value } else { UNKNOWN_DEFAULT });
            options.extend(format_decode_option(&field.name, &field.aliases, missing_value));
            let name = format_property(&field.name);
            let [type_text, codec, default_value] =
                [type_text, codec, default_value].map(|text| format!("{name}: {text}"));
            Binding { type_text, codec, default_value }
        })));
        Binding::new(format!("{{ {types} }}"), format_codec(function, &codecs, &options))
            .set_default(format!("({{ {defaults} }})"))
    }

    fn map_variants(&mut self, variants: &[Variant]) -> Binding {
        let (types, codecs): (Vec<_>, Vec<_>) = (variants.iter())
            .map(|variant| {
                match (format_property(&variant.name), variant.shape.as_ref().map(|shape| self.map_shape(shape))) {
                    (name, Some(Binding { type_text, codec, .. })) => {
                        (format!("{{ {name}: {type_text} }}"), format!("{name}: {codec}"))
                    }
                    (name, None) => (quote_text(&variant.name), format!("{name}: null")),
                }
            })
            .unzip();
        let type_text = if types.is_empty() { "never".into() } else { types.join(" | ") };
        let options = variants.iter().filter_map(|variant| format_decode_option(&variant.name, &variant.aliases, None));
        let default = variants.iter().find(|variant| variant.is_default && variant.shape.is_none());
        Binding::new(type_text, format_codec("defineEnum", &codecs.join(", "), &Vec::from_iter(options)))
            .set_default(default.map_or(UNKNOWN_DEFAULT.into(), |variant| quote_text(&variant.name)))
    }

    /// Returns the declarations of all types that the mapped types refer to, in the order of their names, and then the
    /// functions for the default values that those need.
    pub fn declare_used_types(&mut self) -> String {
        let (mut declarations, mut defaults) = (BTreeMap::new(), Vec::new());
        while let Some((name, definition)) = self.used_definitions.pop_first() {
            declarations.entry(name).or_insert_with_key(|name| {
                self.type_ids = definition.type_ids;
                let Binding { type_text, codec, default_value } = self.map_shape(&definition.shape);
                let default_value = if definition.derives_default { default_value } else { UNKNOWN_DEFAULT.into() };
                defaults.push((format!("create{name}Default()"), default_value));
                format!(
                    "{}export type {name} = {type_text};\n\
                     export const {name}Codec: ssc.Codec<{name}> = ssc.codec.defer<{name}>(() => {codec});\n\n",
                    format_comment(&definition.documentation, "")
                )
            });
        }
        let mut source: String = declarations.into_values().collect();
        while let Some(index) = defaults.iter().position(|(call, _)| source.contains(call)) {
            let (call, value) = defaults.remove(index);
            source += &format!("function {call}: unknown {{\n  return {value};\n}}\n\n");
        }
        source
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rust_types_map_to_typescript_types() {
        let definitions = br#"{"name":"Twice","shape":{"alias":"u8"}} {"name":"Twice","shape":{"alias":"u64"}}
            {"name":"Failure","shape":{"alias":"(Option<Box<Failure>>, bool)"}}"#;
        let mut mapper = TypeMapper::new(parse_definitions(definitions).unwrap(), None);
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
