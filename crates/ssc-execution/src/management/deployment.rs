//! Creating and upgrading a service. Either takes effect if and only if `init` or `post_upgrade` commits.

use ssc_runtime::Entry;
use ssc_types::{Caller, Digest, RejectionReason, ServiceName, Upgrade};

use super::access::{find_owner_key, read_metadata};
use super::deployment_checks::{EMPTY_ARGUMENTS, ModuleChange, check_creation, check_upgrade};
use super::module_access::{grant_module, require_usable_module};
use super::module_store::{acquire_module, read_module_digest, release_module};
use super::schema::load_schema;
use super::timer_check::ArgumentScan;
use super::{
    CommandResult, Controller, Metadata, SUCCESS, allocate_service, build_command_error, check_controllers,
    fail_storage_full, index_controllers, require_free_name, require_service, write_metadata,
};
use crate::context::BlockContext;
use crate::cost::DEPLOYMENT_FUEL;
use crate::invocation::Frame;
use crate::services::Service;
use crate::task::Origin;
use crate::transaction::Step;

/// Who deploys which service, and where the outcome goes.
pub struct Deployment<'a> {
    pub name: &'a ServiceName,
    pub origin: Origin,
    pub caller: Caller,
    pub depth: u32,
    /// Whether it may abandon data, timers or its argument.
    pub is_forced: bool,
    /// Whether the replaced module is withdrawn, so that no later undo may return to it.
    pub is_undo: bool,
    pub argument_scan: Option<ArgumentScan>,
}

pub(super) fn deploy_service(
    context: &mut BlockContext,
    deployment: Deployment,
    upgrade: &Upgrade,
) -> CommandResult<()> {
    if upgrade.expected_module.is_none()
        && context.state.services.find_service(context.tree, deployment.name)?.is_none()
    {
        return create_service(context, deployment, &upgrade.module, &upgrade.argument, Vec::new());
    }
    upgrade_service(context, deployment, upgrade)
}

pub(super) fn create_service(
    context: &mut BlockContext,
    deployment: Deployment,
    module: &Digest,
    argument: &[u8],
    controllers: Vec<Caller>,
) -> CommandResult<()> {
    let name = deployment.name;
    require_free_name(context, name)?;
    let grantor = find_owner_key(context.registry, &deployment.caller, name);
    let controllers = Vec::from_iter(controllers.into_iter().map(|caller| Controller { caller, grantor }));
    check_controllers(&controllers)?;
    let module_id = require_usable_module(context, module, &deployment.caller, name.get_namespace())?;
    let formats = load_schema(context, name, module_id)?.formats;
    if !deployment.is_forced {
        check_creation(context, name, module_id, argument)?;
    }
    let metadata = Metadata { controllers, deployed_time: context.time, formats, ..Metadata::default() };
    context.check_capacity(metadata.measure_records(), false).map_err(fail_storage_full)?;
    let service = allocate_service(context, module_id);
    if run_deployment(context, deployment, service, Entry::Init, argument)? {
        acquire_module(context, module_id)?;
        grant_module(context, module_id, name.get_namespace());
        index_controllers(context, name, &metadata.controllers, true);
        write_metadata(context, &service, &metadata, 0);
    }
    Ok(())
}

pub(super) fn upgrade_service(
    context: &mut BlockContext,
    deployment: Deployment,
    upgrade: &Upgrade,
) -> CommandResult<()> {
    let Deployment { name, is_undo, .. } = deployment;
    let service = require_service(context, name)?;
    let current_module = read_module_digest(context, service.module_id)?;
    if let Some(expected) = upgrade.expected_module.filter(|expected| *expected != current_module) {
        let message = format!("service {name} runs module {current_module}; expected {expected}");
        return Err(build_command_error(RejectionReason::Conflict, message));
    }
    let module_id = require_usable_module(context, &upgrade.module, &deployment.caller, name.get_namespace())?;
    let mut metadata = read_metadata(context.tree, service.id)?;
    let old_bytes = metadata.measure_records();
    let (old_schema, new_schema) =
        (load_schema(context, name, service.module_id)?, load_schema(context, name, module_id)?);
    let argument_scan = deployment.argument_scan.clone();
    let change = ModuleChange { name, service, module_id, old_schema, new_schema, argument_scan };
    check_upgrade(context, &change, upgrade, &mut metadata.formats, deployment.is_forced)?;
    // An upgrade can be what frees storage.
    context.check_capacity(metadata.measure_records() - old_bytes, true).map_err(fail_storage_full)?;
    // A repeated command must not repeat a migration of the data. With an argument, it is forced.
    if module_id == service.module_id && EMPTY_ARGUMENTS.contains(&&upgrade.argument[..]) {
        context.charge_fuel(DEPLOYMENT_FUEL);
        context.send_outcome(deployment.origin, SUCCESS)?;
    } else if !run_deployment(
        context,
        deployment,
        Service { module_id, ..service },
        Entry::PostUpgrade,
        &upgrade.argument,
    )? {
        return Ok(());
    }
    if module_id != service.module_id {
        acquire_module(context, module_id)?;
        grant_module(context, module_id, name.get_namespace());
        if let Some(older_module_id) = metadata.previous_module_id.replace(service.module_id) {
            release_module(context, older_module_id)?;
        }
        if let Some(undone_module_id) = metadata.previous_module_id.take_if(|_| is_undo) {
            release_module(context, undone_module_id)?;
        }
    }
    metadata.deployed_time = context.time;
    write_metadata(context, &service, &metadata, old_bytes);
    Ok(())
}

/// Runs `entry` and sends its outcome. Returns whether it has committed, and so has stored `service`.
fn run_deployment(
    context: &mut BlockContext,
    Deployment { name, origin, caller, depth, .. }: Deployment,
    service: Service,
    entry: Entry,
    argument: &[u8],
) -> CommandResult<bool> {
    context.charge_fuel(DEPLOYMENT_FUEL);
    let frame = Frame { origin, caller, module_id: service.module_id, depth, await_count: 0 };
    Ok(context.start_invocation(Step { name, service, frame, entry, argument })?)
}
