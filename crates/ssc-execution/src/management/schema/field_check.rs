//! Finds the storage fields whose data a new module would abandon although their formats are compatible.
//!
//! A format is *opaque* if it contains [`Node::Any`], as that of an untagged, internally tagged or flattened type does.
//! It stays equal when the type changes, so the new module must decode every stored value. Of any other field it
//! decodes the first page, because no format shows what a `Deserialize` implementation validates.

use std::collections::BTreeMap;

use ssc_runtime::End;
use ssc_types::{Bytes, FieldFormat, ServiceName};
use ssc_value::cbor;
use ssc_value::schema::{CHECK_VALUES_METHOD, FieldSchema, LOG_KEY_LAYOUT, Node, UNDECODABLE_VALUE};

use super::{Budget, CHECK_FUEL, build_field_range, compatibility, decode_format, get_field_name};
use crate::context::BlockContext;
use crate::management::CommandResult;
use crate::management::deployment_checks::{ModuleChange, find_method, read_value_page, run_without_effects};

/// The fuel after which an upgrade decodes no further page of values.
const DECODING_FUEL: u64 = 300_000_000;
const MAX_REPORTED_FIELD_COUNT: usize = 16;

pub(in crate::management) fn list_field_objections(
    context: &mut BlockContext,
    change: &ModuleChange,
    unchecked_fields: &[String],
) -> CommandResult<Vec<String>> {
    let mut fields = BTreeMap::<&str, [Option<&FieldFormat>; 2]>::new();
    for (index, schema) in [&change.old_schema, &change.new_schema].into_iter().enumerate() {
        schema.formats.iter().for_each(|format| fields.entry(&format.prefix).or_default()[index] = Some(format));
    }
    let (max_fuel, mut objections) = (context.output.statistics.fuel_used + DECODING_FUEL, Vec::new());
    for (prefix, formats) in fields {
        let field = get_field_name(prefix);
        if objections.len() < MAX_REPORTED_FIELD_COUNT
            && !unchecked_fields.iter().any(|unchecked| unchecked == field)
            && let Some(cause) = find_field_objection(context, change, prefix, formats, max_fuel)?
        {
            objections.push(format!("the storage field `{}` {cause}", field.escape_debug()));
        }
    }
    Ok(objections)
}

fn find_field_objection(
    context: &mut BlockContext,
    change: &ModuleChange,
    prefix: &str,
    [old, new]: [Option<&FieldFormat>; 2],
    max_fuel: u64,
) -> CommandResult<Option<String>> {
    let Some(reader) = new.and_then(decode_format) else {
        let usage = describe_field_usage(context, change, prefix)?;
        return Ok(usage.map(|usage| format!("{usage}, and the module has no field of that name")));
    };
    if let Some(writer) = old.filter(|_| old != new).and_then(decode_format) {
        let fuel = max_fuel.saturating_sub(context.output.statistics.fuel_used).min(CHECK_FUEL);
        let mut budget = Budget(fuel);
        let renaming = compatibility::find_renamed_field(&reader, &writer, &mut budget);
        context.charge_fuel(fuel - budget.0);
        if let Some(renaming) = renaming
            && let Some(usage) = describe_field_usage(context, change, prefix)?
        {
            return Ok(Some(format!("{usage}, and {renaming}")));
        }
    }
    Ok(find_unread_value(context, change, prefix, &reader, max_fuel)?.map(String::from))
}

/// Returns `None` if the field is empty and the current module will not write to it.
fn describe_field_usage(
    context: &mut BlockContext,
    change: &ModuleChange,
    prefix: &str,
) -> CommandResult<Option<&'static str>> {
    let (start, end) = build_field_range(&change.service, prefix);
    if read_value_page(context, &mut Some(start), &end)?.is_some() {
        return Ok(Some("holds data"));
    }
    let may_write_later = context.state.invocations.get_suspended_bytes(change.service.id) > 0;
    Ok(may_write_later.then_some("may still be written by a suspended invocation"))
}

fn find_unread_value(
    context: &mut BlockContext,
    change: &ModuleChange,
    prefix: &str,
    reader: &FieldSchema,
    max_fuel: u64,
) -> CommandResult<Option<&'static str>> {
    let (start, end) = build_field_range(&change.service, prefix);
    let (is_opaque, mut cursor) = (reader.nodes.contains(&Node::Any), Some(start.clone()));
    let min_loss = if is_opaque { 1 } else { UNDECODABLE_VALUE };
    while is_opaque || context.output.statistics.fuel_used < max_fuel {
        let Some(mut page) = read_value_page(context, &mut cursor, &end)? else { break };
        if is_opaque && context.output.statistics.fuel_used >= max_fuel {
            return Ok(Some("has a type that the schema check cannot see into, and too many values to decode each"));
        }
        page.retain(|(key, _)| reader.key_layout != LOG_KEY_LAYOUT || *key != start);
        let values = Vec::from_iter(page.into_iter().map(|(_, value)| value));
        let Some(losses) = measure_losses(context, change.name, change.module_id, prefix, &values)? else {
            let cause = "has a type that the schema check cannot see into, and the module cannot check its values";
            return Ok(is_opaque.then_some(cause));
        };
        if losses.iter().any(|loss| *loss >= min_loss) {
            let old_losses = measure_losses(context, change.name, change.service.module_id, prefix, &values)?;
            let pairs = losses.into_iter().zip(old_losses.unwrap_or_else(|| vec![0; values.len()]));
            match pairs.filter(|(loss, old_loss)| *loss >= min_loss && loss > old_loss).max() {
                Some((UNDECODABLE_VALUE, _)) => return Ok(Some("holds a value that the module cannot decode")),
                Some(_) => return Ok(Some("holds a value of which the module ignores or changes a part")),
                None => {}
            }
        }
        cursor = cursor.filter(|_| is_opaque);
    }
    Ok(None)
}

/// Returns the reply of [`CHECK_VALUES_METHOD`], or `None` if the module lacks that query or it fails.
fn measure_losses(
    context: &mut BlockContext,
    name: &ServiceName,
    module_id: u64,
    prefix: &str,
    values: &[Bytes],
) -> CommandResult<Option<Vec<u32>>> {
    let Some(method) = find_method(context, module_id, CHECK_VALUES_METHOD)? else { return Ok(None) };
    let (argument, fuel_limit) = (cbor::encode(&(prefix, values)), context.limits.max_transaction_fuel);
    Ok(match run_without_effects(context, name, module_id, method, &argument, fuel_limit)? {
        End::Replied { value, .. } => cbor::decode::<Vec<u32>>(&value).ok().filter(|list| list.len() == values.len()),
        _ => None,
    })
}
