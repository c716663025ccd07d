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

/// Like [`build_guest`], for `encoded` items below 24. It re-encodes each as at most `max_item`, and traps on 23.
pub fn build_reencoding_guest(declarations: &str, version: u32, max_item: u8) -> &'static [u8] {
    let query = format!(
        r#"(func (export "ssc_query___schema") (local $end i32) (local $input i32) (local $output i32) (local $item i32)
          (local.set $end (i32.add (i32.const 0x3ffff) (call $get_argument (i32.const 0x40000) (i32.const 0x20000))))
          (if (i32.eq (local.get $end) (i32.const 0x40000)) (then (return (call $describe_schema))))
          (local.set $input (i32.add (i32.const 0x40002)
            (i32.add (i32.ge_u (i32.load8_u (i32.const 0x40001)) (i32.const 0x98)) (i32.eq (i32.load8_u (i32.const 0x40001)) (i32.const 0x99)))))
          (i32.store8 (i32.const 0x60000) (i32.const 0x9f))
          (local.set $output (i32.const 0x60001))
          (loop $next
            (local.set $item (i32.load8_u offset=3 (local.get $input)))
            (if (i32.eq (local.get $item) (i32.const 23)) (then unreachable))
            (i64.store (local.get $output) (i64.const 0xff00416b4f62a1))
            (i32.store8 offset=5 (local.get $output)
              (select (local.get $item) (i32.const {max_item}) (i32.lt_u (local.get $item) (i32.const {max_item}))))
            (local.set $output (i32.add (local.get $output) (i32.const 6)))
            (br_if $next (i32.lt_u (local.tee $input (i32.add (local.get $input) (i32.const 4))) (local.get $end))))
          (call $reply (i32.const 0x60000) (i32.sub (local.get $output) (i32.const 0x5ffff)) (i32.const 0)))
        (func $describe_schema"#
    );
    replace_schema_query(declarations, version, &query)
}

/// Like [`build_guest`], for one `encoded` item, which it re-encodes as itself. It runs out of fuel for the checks of a write.
pub fn build_slow_writer(declarations: &str, version: u32) -> &'static [u8] {
    let query = r#"(func (export "ssc_query___schema") (local $length i32)
          (local.set $length (call $get_argument (i32.const 0x40000) (i32.const 0x20000)))
          (if (i32.eq (local.get $length) (i32.const 1)) (then (return (call $describe_schema))))
          (loop $check (br_if $check (i32.eq (i32.load8_u offset=0x3ffff (local.get $length)) (i32.const 0xf5))))
          (i64.store (i32.const 0x3fffc) (i64.const 0x6b4f62a181000000))
          (call $reply (i32.const 0x3ffff) (local.get $length) (i32.const 0)))
        (func $describe_schema"#;
    replace_schema_query(declarations, version, query)
}

/// Like [`build_guest`], for one `encoded` item, whose re-encoding has `result`.
pub fn build_constant_reencoder(declarations: &str, version: u32, result: Result<Value, &str>) -> &'static [u8] {
    let reply = encode_cbor(&[result.map(|item| ssc_value::Bytes(encode_cbor(&item).to_vec()))]);
    let query = format!(
        r#"(data (i32.const 0x60000) "{}")
        (func (export "ssc_query___schema")
          (if (i32.eq (call $get_argument (i32.const 0x40000) (i32.const 0x20000)) (i32.const 1)) (then (return (call $describe_schema))))
          (call $reply (i32.const 0x60000) (i32.const {}) (i32.const 0)))
        (func $describe_schema"#,
        escape_bytes(&reply),
        reply.len()
    );
    replace_schema_query(declarations, version, &query)
}

fn replace_schema_query(declarations: &str, version: u32, query: &str) -> &'static [u8] {
    let text = build_guest_text(declarations, version).replace(r#"(func (export "ssc_query___schema")"#, query);
    wat::parse_str(text).unwrap().leak()
}

fn escape_bytes(bytes: &[u8]) -> String {
    String::from_iter(bytes.iter().map(|byte| format!("\\{byte:02x}")))
}

/// Returns the module `version` with `declarations`. If those start with `undeclared`, it has the schema of an earlier SDK.
/// If they contain `without_timers`, it imports no function that sets one. With `with_schedules`, each timer is hourly, under one name.
/// With `with_deadlines`, each one-way call has a start deadline that never passes.
pub fn build_guest(declarations: &str, version: u32) -> &'static [u8] {
    wat::parse_str(build_guest_text(declarations, version)).unwrap().leak()
}

fn build_guest_text(declarations: &str, version: u32) -> String {
    let methods = "run(script: bytes): unit, run_async(script: bytes): unit";
    let schema = parse_schema(&format!(
        "{methods} {}",
        declarations
            .trim_start_matches("undeclared")
            .replace("without_timers", "")
            .replace("with_schedules", "")
            .replace("with_deadlines", "")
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
        .replace("START_DEADLINE_MS", if declarations.contains("with_deadlines") { "4_000_000_000_000" } else { "0" })
        .replace("VERSION", &version.to_string());
    match declarations.contains("without_timers") {
        true => text
            .replace(r#"(import "ssc" "set_timer" (func $set_timer (param i32 i32 i32 i32 i64) (result i32)))"#, "")
            .replace(
                "(func $read_number",
                "(func $set_timer (param i32 i32 i32 i32 i64) (result i32) unreachable) (func $read_number",
            ),
        false if declarations.contains("with_schedules") => text
            .replace(r#""set_timer" (func $set_timer (param"#, r#""set_scheduled_timer" (func $set_schedule (param i32 i32 i32 i32"#)
            .replace(
                "(func $read_number",
                r#"(data (i32.const 64) "\01\00\00\00\00\00\00\00\80\ee\36")
                (func $set_timer (param i32 i32 i32 i32 i64) (result i32)
                  (call $set_schedule (i32.const 1) (i32.const 5) (local.get 0) (local.get 1) (local.get 2) (local.get 3)
                    (i32.const 64) (i32.const 40) (local.get 4)))
                (func $read_number"#,
            ),
        false => text,
    }
}
