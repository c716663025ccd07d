//! Reads the custom sections `ssc_interface` and `ssc_types` of a module.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use wasmparser::{Parser, Payload};

const FORMAT_VERSION: u32 = 1;

/// The type that the compiler found for each path, or 0 if it is not described. Modules before version 3 have `None`.
pub type TypeIds = Option<BTreeMap<String, u64>>;

#[derive(Deserialize)]
pub struct Interface {
    version: u32,
    pub service: String,
    pub methods: Vec<Method>,
    pub type_ids: TypeIds,
}

#[derive(Deserialize)]
pub struct Method {
    pub name: String,
    pub kind: String,
    pub parameters: Vec<Field>,
    pub reply: String,
    pub documentation: String,
}

#[derive(Clone, Deserialize, PartialEq)]
pub struct Field {
    pub name: String,
    #[serde(rename = "type")]
    pub rust_type: String,
    #[serde(default)]
    pub aliases: Vec<String>,
    pub default: Option<FieldDefault>,
}

/// The value of a missing field.
#[derive(Clone, Copy, Deserialize, PartialEq)]
#[serde(rename_all = "snake_case")]
pub enum FieldDefault {
    /// The `Default` of its type.
    Type,
    /// The result of a function, which bindings cannot run.
    Custom,
}

#[derive(Clone, Deserialize, PartialEq)]
pub struct Definition {
    pub name: String,
    #[serde(default)]
    pub documentation: String,
    pub shape: Shape,
    #[serde(default)]
    pub derives_default: bool,
    pub id: Option<u64>,
    pub type_ids: TypeIds,
}

#[derive(Clone, Deserialize, PartialEq)]
#[serde(rename_all = "snake_case")]
pub enum Shape {
    Alias(String),
    Struct(Vec<Field>),
    TupleStruct(Vec<Field>),
    Enum(Vec<Variant>),
}

#[derive(Clone, Deserialize, PartialEq)]
pub struct Variant {
    pub name: String,
    pub shape: Option<Shape>,
    #[serde(default)]
    pub aliases: Vec<String>,
    #[serde(default)]
    pub is_default: bool,
}

pub fn parse_definitions(lines: &[u8]) -> Result<Vec<Definition>> {
    let definitions = serde_json::Deserializer::from_slice(lines).into_iter().collect::<Result<_, _>>();
    definitions.context("invalid section ssc_types")
}

pub fn read_description(wasm: &[u8]) -> Result<(Interface, Vec<Definition>)> {
    let (mut interface, mut definitions) = (None::<Interface>, Vec::new());
    for payload in Parser::new(0).parse_all(wasm) {
        let Payload::CustomSection(section) = payload.context("it is not a Wasm module")? else { continue };
        match section.name() {
            "ssc_interface" => {
                interface = Some(serde_json::from_slice(section.data()).context("invalid section ssc_interface")?);
            }
            "ssc_types" => definitions.extend(parse_definitions(section.data())?),
            _ => {}
        }
    }
    let interface = interface.context("it has no section ssc_interface, which #[ssc_sdk::service] writes")?;
    ensure!(
        interface.version == FORMAT_VERSION,
        "its interface has version {}; expected {FORMAT_VERSION}",
        interface.version
    );
    Ok((interface, definitions))
}
