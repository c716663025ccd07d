//! The names and types of the imports and exports of a guest.

use ssc_types::MethodName;
use wasmparser::ValType::{self, I32, I64};
use wasmparser::{Parser, Payload};

/// The module name of every import.
pub const IMPORT_MODULE: &str = "ssc";
/// Exports with this prefix must be entry points.
pub const EXPORT_PREFIX: &str = "ssc_";
pub const UPDATE_PREFIX: &str = "ssc_update_";
pub const QUERY_PREFIX: &str = "ssc_query_";
pub const AUTHORIZE_EXPORT: &str = "ssc_authorize";
pub const INIT_EXPORT: &str = "ssc_init";
pub const POST_UPGRADE_EXPORT: &str = "ssc_post_upgrade";
pub const RESUME_EXPORT: &str = "ssc_resume";
/// The custom section that describes the methods in JSON.
pub const INTERFACE_SECTION: &str = "ssc_interface";

/// The name, parameters and results of each function that a guest may import.
pub const IMPORTS: &[(&str, &[ValType], &[ValType])] = &[
    ("get_argument", &[I32; 2], &[I32]),
    ("get_caller", &[I32; 2], &[I32]),
    ("get_device", &[I32; 2], &[I32]),
    ("get_method", &[I32; 2], &[I32]),
    ("get_service_name", &[I32; 2], &[I32]),
    ("get_time_ms", &[], &[I64]),
    ("get_block_time_ms", &[], &[I64]),
    ("copy_result", &[I32], &[]),
    ("storage_get", &[I32; 4], &[I32]),
    ("storage_put", &[I32; 4], &[]),
    ("storage_delete", &[I32; 2], &[]),
    ("storage_delete_range", &[I32; 4], &[]),
    ("storage_scan", &[I32; 8], &[I32]),
    ("call", &[I32, I32, I32, I32, I32, I32, I32, I64], &[I32]),
    ("get_one_way_failure_count", &[], &[I64]),
    ("get_credit", &[I32; 2], &[I32]),
    ("wait_for_credit", &[I32, I32, I32, I64], &[I32]),
    ("sleep", &[I64], &[I32]),
    ("set_timer", &[I32, I32, I32, I32, I64], &[I32]),
    ("set_named_timer", &[I32, I32, I32, I32, I32, I32, I64], &[I32]),
    ("set_scheduled_timer", &[I32, I32, I32, I32, I32, I32, I32, I32, I64], &[I32]),
    ("cancel_timer", &[I32; 2], &[I32]),
    ("send_signal", &[I32; 2], &[I32]),
    ("take_signal", &[I32; 2], &[I32]),
    ("wait_for_signal", &[I32, I32, I64], &[I32]),
    ("call_external", &[I32, I32, I32, I32, I64], &[I32]),
    ("draw_random_bytes", &[], &[I32]),
    ("discard_refusal", &[], &[]),
    ("emit_event", &[I32; 2], &[I64]),
    ("purge_events", &[I64], &[]),
    ("has_been_subscribed", &[], &[I32]),
    ("revoke_subscriptions", &[], &[]),
    ("take_result", &[I32; 3], &[I32]),
    ("drop_handle", &[I32], &[]),
    ("suspend", &[I32; 3], &[]),
    ("reply", &[I32; 3], &[]),
    ("reply_with_call", &[I32; 3], &[]),
    ("verify_signature", &[I32; 7], &[I32]),
    ("log", &[I32; 2], &[]),
    ("abort", &[I32; 2], &[]),
];

/// Returns the name of the method with the [index](crate::Method::index) `index`, without loading the valid `wasm`.
pub fn find_method_name(wasm: &[u8], index: u32) -> Option<MethodName> {
    parse_method_name(iter_entry_points(wasm).nth(index as usize)?)
}

/// Iterates over the names of the methods, without loading the valid `wasm`.
pub fn iter_method_names(wasm: &[u8]) -> impl Iterator<Item = MethodName> {
    iter_entry_points(wasm).filter_map(parse_method_name)
}

/// Iterates over the names of the imported functions, without loading the valid `wasm`.
pub fn iter_import_names(wasm: &[u8]) -> impl Iterator<Item = &str> {
    let imports = Parser::new(0).parse_all(wasm).find_map(|payload| match payload {
        Ok(Payload::ImportSection(imports)) => Some(imports.into_imports()),
        _ => None,
    });
    imports.into_iter().flatten().flatten().map(|import| import.name)
}

/// Returns the content of the first custom section `name`, without loading the valid `wasm`.
pub fn find_custom_section<'a>(wasm: &'a [u8], name: &str) -> Option<&'a [u8]> {
    Parser::new(0).parse_all(wasm).find_map(|payload| match payload {
        Ok(Payload::CustomSection(section)) if section.name() == name => Some(section.data()),
        _ => None,
    })
}

/// How a module states which devices it admits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DevicePolicy {
    /// It has no hook and does not import `get_device`, so a device is the same as its account.
    Unrestricted,
    /// It exports `ssc_authorize`.
    Hook,
    /// It imports `get_device` and has no hook, so any of its methods may refuse any device.
    Undeclared,
}

/// Returns the policy of the valid `wasm`, without loading it.
pub fn read_device_policy(wasm: &[u8]) -> DevicePolicy {
    if iter_entry_points(wasm).any(|name| name == AUTHORIZE_EXPORT) {
        DevicePolicy::Hook
    } else if iter_import_names(wasm).any(|name| name == "get_device") {
        DevicePolicy::Undeclared
    } else {
        DevicePolicy::Unrestricted
    }
}

fn iter_entry_points(wasm: &[u8]) -> impl Iterator<Item = &str> {
    let exports = Parser::new(0).parse_all(wasm).find_map(|payload| match payload {
        Ok(Payload::ExportSection(exports)) => Some(exports),
        _ => None,
    });
    exports.into_iter().flatten().flatten().map(|export| export.name).filter(|name| name.starts_with(EXPORT_PREFIX))
}

fn parse_method_name(export_name: &str) -> Option<MethodName> {
    export_name.strip_prefix(UPDATE_PREFIX).or(export_name.strip_prefix(QUERY_PREFIX))?.parse().ok()
}
