//! A guest with any schema, whose methods `run` and `run_async` interpret a script. The update `trace` traces its first
//! parameter, and the other ones do nothing.

use serde_json::{Value, json};
use ssc_types::Bytes;

use super::notation::parse_schema;
use crate::harness::encode_cbor;

#[derive(Clone, Debug)]
pub enum Operation {
    /// Writes a key of the storage field `items`.
    Put(u32, Value),
    Delete(u32),
    /// Sets a timer with a delay in milliseconds.
    SetTimer(Invocation, u32),
    Send(String, Invocation),
    Await(String, Invocation),
    Sleep(u32),
    /// Appends this number and the version of the module to the trace of the service.
    Trace(u32),
    EmitEvent(Value),
}

/// A method and its argument.
#[derive(Clone, Debug)]
pub struct Invocation(pub &'static str, pub Bytes);

/// Returns an invocation of the method `act`.
pub fn build_act(argument: Value) -> Invocation {
    Invocation("act", encode_cbor(&argument))
}

/// Returns an invocation of the method `trace`. The first element of `argument` is a number below 24.
pub fn build_trace(argument: Value) -> Invocation {
    Invocation("trace", encode_cbor(&argument))
}

/// Returns an invocation of `run`, or of `run_async` if one of `operations` suspends.
pub fn build_script(operations: impl IntoIterator<Item = Operation>) -> Invocation {
    let (mut script, mut method) = (Vec::new(), "run");
    let build_key = |key: u32| [&b"items\0"[..], &key.to_be_bytes()].concat().into();
    for operation in operations {
        if let Operation::Await(..) | Operation::Sleep(_) = operation {
            method = "run_async";
        }
        let (opcode, spans, number): (u32, Vec<Bytes>, _) = match operation {
            Operation::Put(key, value) => (0, vec![build_key(key), encode_cbor(&value)], None),
            Operation::Delete(key) => (1, vec![build_key(key)], None),
            Operation::SetTimer(Invocation(method, argument), delay_ms) => {
                (2, vec![method.into(), argument], Some(delay_ms))
            }
            Operation::Send(service, Invocation(method, argument)) => {
                (3, vec![service.into(), method.into(), argument], None)
            }
            Operation::Await(service, Invocation(method, argument)) => {
                (4, vec![service.into(), method.into(), argument], None)
            }
            Operation::Sleep(duration_ms) => (5, Vec::new(), Some(duration_ms)),
            Operation::Trace(number) => (6, Vec::new(), Some(number)),
            Operation::EmitEvent(value) => (7, vec![encode_cbor(&value)], None),
        };
        script.extend(opcode.to_le_bytes());
        spans.into_iter().for_each(|span| script.extend((span.len() as u32).to_le_bytes().into_iter().chain(span)));
        script.extend(number.into_iter().flat_map(u32::to_le_bytes));
    }
    Invocation(method, [&[0x81, 0x5a][..], &(script.len() as u32).to_be_bytes(), &script].concat().into())
}

/// Returns an undeclared module with the update `act`, which an earlier SDK describes with `parameters`, `reply` and `definitions`.
/// Its query `__parameters` returns `traced_types`.
pub fn build_described_guest(
    (parameters, reply): (&[(&str, &str)], &str),
    definitions: &[Value],
    traced_types: &[Value],
) -> &'static [u8] {
    let parameters = Vec::from_iter(parameters.iter().map(|(name, text)| json!({"name": name, "type": text})));
    let method = json!({"name": "act", "kind": "update", "is_async": false, "parameters": parameters, "reply": reply});
    let definitions = String::from_iter(definitions.iter().map(|definition| format!("{definition}\n")));
    let fields = Vec::from_iter(traced_types.iter().map(|nodes| json!(["", {"key_layout": "", "nodes": nodes}])));
    let traced = encode_cbor(&json!({"service_type": "", "fields": fields}));
    let additions = format!(
        r#"(@custom "ssc_interface" "{}") (@custom "ssc_types" "{}") (data (i32.const 0x10000) "{}")
           (func (export "ssc_query___parameters") (call $reply (i32.const 0x10000) (i32.const {}) (i32.const 0))))"#,
        escape_bytes(json!({"methods": [method]}).to_string().as_bytes()),
        escape_bytes(definitions.as_bytes()),
        escape_bytes(&traced),
        traced.len()
    );
    let text = build_guest_text("undeclared act(): unit", 0);
    wat::parse_str(text.trim_end().strip_suffix(')').unwrap().to_owned() + &additions).unwrap().leak()
}

fn escape_bytes(bytes: &[u8]) -> String {
    String::from_iter(bytes.iter().map(|byte| format!("\\{byte:02x}")))
}

/// Returns the module `version` with `declarations`. If those start with `undeclared`, it has the schema of an earlier SDK.
/// If they contain `without_timers`, it imports no function that sets one.
pub fn build_guest(declarations: &str, version: u32) -> &'static [u8] {
    wat::parse_str(build_guest_text(declarations, version)).unwrap().leak()
}

fn build_guest_text(declarations: &str, version: u32) -> String {
    let methods = "run(script: bytes): unit, run_async(script: bytes): unit";
    let schema = parse_schema(&format!(
        "{methods} {}",
        declarations.trim_start_matches("undeclared").replace("without_timers", "")
    ));
    let encoded = match declarations.starts_with("undeclared") {
        false => schema.encode().into(),
        true => {
            let fields = schema.storage_fields.iter().map(|field| {
                json!([field.prefix, {"key_layout": field.key_layout.parts, "nodes": ["Any"], "key_names": field.key_layout.names}])
            });
            encode_cbor(&json!({"service_type": schema.service_type, "fields": Vec::from_iter(fields)}))
        }
    };
    let exports = schema.methods[2..].iter().map(|method| format!(r#"(export "ssc_update_{}")"#, method.name));
    let (trace_export, exports): (Vec<_>, Vec<_>) = exports.partition(|export| export.contains("_trace"));
    let text = include_str!("guest.wat")
        .replace("SCHEMA_BYTES", &escape_bytes(&encoded))
        .replace("SCHEMA_LENGTH", &encoded.len().to_string())
        .replace("FURTHER_EXPORTS", &String::from_iter(exports))
        .replace("TRACE_EXPORT", &trace_export.concat())
        .replace("VERSION", &version.to_string());
    match declarations.contains("without_timers") {
        true => text
            .replace(r#"(import "ssc" "set_timer" (func $set_timer (param i32 i32 i32 i32 i64) (result i32)))"#, "")
            .replace(
                "(func $read_number",
                "(func $set_timer (param i32 i32 i32 i32 i64) (result i32) unreachable) (func $read_number",
            ),
        false => text,
    }
}
