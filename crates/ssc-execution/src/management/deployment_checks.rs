//! Refuses a deployment that would abandon data, timers or its argument, unless it is forced.
//!
//! The rejection lists the *objections* of all checks, because forcing the deployment overrides all of them.

use std::collections::BTreeSet;

use ssc_runtime::{End, Entry, Method, MethodKind};
use ssc_types::{Bytes, Caller, FieldFormat, MethodName, RejectionReason, ServiceName, Upgrade};

use super::schema::field_check::list_field_objections;
use super::schema::{ModuleSchema, add_formats};
use super::timer_check::{ArgumentScan, list_timer_objections};
use super::{CommandResult, build_command_error};
use crate::context::BlockContext;
use crate::cost::{DATA_BYTE_FUEL, STATE_ENTRY_FUEL};
use crate::host::TransactionState;
use crate::invocation::Slots;
use crate::keys::{Key, Table, read_required, scan_records};
use crate::services::Service;

/// The arguments without a parameter: no bytes, and the CBOR of null, `[]` and `{}`.
pub(super) const EMPTY_ARGUMENTS: [&[u8]; 4] = [&[], &[0xf6], &[0x80], &[0xa0]];
/// A page of values ends at this number of entries or at this size.
pub(super) const PAGE_ENTRY_COUNT: usize = 64;
pub(super) const PAGE_BYTES: u64 = 32 << 10;

/// An upgrade that has not taken effect.
pub struct ModuleChange<'a> {
    pub name: &'a ServiceName,
    /// The service, with its current module.
    pub service: Service,
    /// The new module.
    pub module_id: u64,
    pub old_schema: ModuleSchema,
    pub new_schema: ModuleSchema,
    pub argument_scan: Option<ArgumentScan>,
}

impl ModuleChange<'_> {
    /// Returns the modules, other than the new one, on which invocations of the service are suspended.
    pub fn list_suspended_modules(&self, context: &BlockContext) -> BTreeSet<u64> {
        context.state.invocations.iter_suspended_modules(self.service.id).filter(|id| *id != self.module_id).collect()
    }
}

fn require_no_objection(name: &ServiceName, objections: &[String]) -> CommandResult<()> {
    if objections.is_empty() {
        return Ok(());
    }
    let message = format!("{}; to deploy {name} anyway, use `ssc deploy --force`", objections.join("; "));
    Err(build_command_error(RejectionReason::Conflict, message))
}

fn describe_service_type(schema: &ModuleSchema) -> String {
    if schema.service_type.is_empty() { "unknown".into() } else { format!("`{}`", schema.service_type.escape_debug()) }
}

pub(super) fn check_creation(
    context: &mut BlockContext,
    name: &ServiceName,
    module_id: u64,
    argument: &[u8],
) -> CommandResult<()> {
    require_no_objection(name, find_unused_argument(context, module_id, Entry::Init, argument)?.as_slice())
}

/// Adds the new formats to `history`. A module that cannot read the stored data is refused even if `is_forced`.
pub(super) fn check_upgrade(
    context: &mut BlockContext,
    change: &ModuleChange,
    upgrade: &Upgrade,
    history: &mut Vec<FieldFormat>,
    is_forced: bool,
) -> CommandResult<()> {
    let &ModuleChange { name, service, module_id, .. } = change;
    let compares_modules = !is_forced && module_id != service.module_id;
    let mut objections = Vec::from_iter(if compares_modules { find_other_service(context, change)? } else { None });
    let old_history = history.clone();
    if objections.is_empty() {
        add_formats(context, change, history, &upgrade.unchecked_fields)?;
    }
    if compares_modules {
        objections.extend(list_field_objections(context, change, &old_history, &upgrade.unchecked_fields)?);
        objections.extend(list_timer_objections(context, change)?);
    }
    if !is_forced {
        let is_repeated = module_id == service.module_id && !EMPTY_ARGUMENTS.contains(&&upgrade.argument[..]);
        let cause =
            "nothing receives the argument: the service already runs the module, so post_upgrade would be repeated";
        let unused_argument = find_unused_argument(context, module_id, Entry::PostUpgrade, &upgrade.argument)?;
        objections.extend(unused_argument.or(is_repeated.then(|| cause.into())));
    }
    require_no_objection(name, &objections)
}

fn find_unused_argument(
    context: &mut BlockContext,
    module_id: u64,
    entry: Entry,
    argument: &[u8],
) -> CommandResult<Option<String>> {
    if EMPTY_ARGUMENTS.contains(&argument) {
        return Ok(None);
    }
    context.charge_module_load(module_id)?;
    let (_, module) = context.modules.load_module(context.tree, module_id)?;
    let (is_exported, cause) = match entry {
        Entry::Init => (module.has_init(), "the module has no init method"),
        _ => (module.has_post_upgrade(), "the service exists, and the module has no post_upgrade method"),
    };
    Ok((!is_exported).then(|| format!("nothing receives the argument: {cause}")))
}

/// Two modules are versions of one service if they have the same service type and a common field or method.
fn find_other_service(context: &mut BlockContext, change: &ModuleChange) -> CommandResult<Option<String>> {
    let ModuleChange { old_schema: old, new_schema: new, .. } = change;
    let old_prefixes = BTreeSet::from_iter(old.formats.iter().map(|format| &format.prefix));
    let cause = if old.service_type != new.service_type {
        let (old_type, new_type) = (describe_service_type(old), describe_service_type(new));
        format!("its service type is {new_type}, and that of the deployed module is {old_type}")
    } else if new.formats.iter().any(|format| old_prefixes.contains(&format.prefix)) {
        return Ok(None);
    } else {
        let old_methods = list_methods(context, change.service.module_id)?;
        if old_methods.is_empty() || !old_methods.is_disjoint(&list_methods(context, change.module_id)?) {
            return Ok(None);
        }
        "it has no method and no storage field of the deployed module".into()
    };
    Ok(Some(format!("the module belongs to another service: {cause}")))
}

pub(super) fn read_module_code(context: &mut BlockContext, module_id: u64) -> CommandResult<Bytes> {
    let wasm = read_required(context.tree, &Table::ModuleCode.build_key(&[module_id]))?;
    context.charge_fuel(wasm.len() as u64 * DATA_BYTE_FUEL);
    Ok(wasm)
}

/// Returns the methods of a module, without the reserved ones.
pub(super) fn list_methods(context: &mut BlockContext, module_id: u64) -> CommandResult<BTreeSet<MethodName>> {
    let wasm = read_module_code(context, module_id)?;
    Ok(ssc_runtime::iter_method_names(&wasm).filter(|method| !method.as_str().starts_with("__")).collect())
}

pub(super) fn find_method(context: &mut BlockContext, module_id: u64, method: &str) -> CommandResult<Option<Method>> {
    context.charge_module_load(module_id)?;
    Ok(context.modules.load_module(context.tree, module_id)?.1.find_method(method))
}

/// Returns the next entries before `end` and advances `cursor`, or returns `None` if there are none.
pub(super) fn read_value_page(
    context: &mut BlockContext,
    cursor: &mut Option<Key>,
    end: &[u8],
) -> CommandResult<Option<Vec<(Key, Bytes)>>> {
    let Some(start) = cursor.take() else { return Ok(None) };
    let (mut page, mut page_bytes) = (Vec::new(), 0);
    scan_records(context.tree, &start, end, |key, value| {
        if page.len() == PAGE_ENTRY_COUNT || page_bytes >= PAGE_BYTES {
            *cursor = Some(Key::from_slice(key));
            return Ok(false);
        }
        page_bytes += value.len() as u64;
        page.push((Key::from_slice(key), Bytes::copy_from_slice(value)));
        Ok(true)
    })?;
    context.charge_fuel((1 + page.len() as u64) * STATE_ENTRY_FUEL + page_bytes * DATA_BYTE_FUEL);
    Ok((!page.is_empty()).then_some(page))
}

/// Runs `method` as a query on empty storage, so it ends at its first effect. Its log lines are discarded.
pub(super) fn run_without_effects(
    context: &mut BlockContext,
    name: &ServiceName,
    caller: &Caller,
    module_id: u64,
    method: Method,
    argument: &[u8],
    fuel_limit: u64,
) -> CommandResult<End> {
    let (service, mut slots) = (Service { module_id, ..Service::default() }, Slots::default());
    let mut transaction = TransactionState::new(name, service, caller, argument, &mut slots);
    let entry = Entry::Method(Method { kind: MethodKind::Query, ..method });
    let result = context.run_isolated_guest(entry, fuel_limit, &mut transaction)?;
    context.charge_fuel(result.fuel_used);
    Ok(result.end)
}
