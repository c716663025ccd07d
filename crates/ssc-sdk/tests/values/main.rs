//! Tests of `#[derive(Value)]` and its codec.

mod compile_errors;
mod decoding;
mod definitions;
mod model;
mod mutation;
mod omitted_fields;
mod properties;
mod slots;
mod versions;

use ssc_sdk::Encode;
use ssc_value::schema::{NodeIndex, Schema, SchemaWriter};

/// Returns the schema that a module would declare for `T`, and the node of `T`.
fn describe_type<T: Encode>() -> (Schema, NodeIndex) {
    let mut writer = SchemaWriter::new("Test");
    writer.begin_exported_type();
    T::describe_type(&mut writer);
    let schema = Schema::decode(&writer.into_bytes()).unwrap();
    let node = schema.exported_types[0];
    (schema, node)
}

/// Returns the encoding of a JSON literal.
macro_rules! encode_json {
    ($($json:tt)*) => {
        ssc_sdk::cbor::encode(&serde_json::json!($($json)*))
    };
}

use encode_json;
