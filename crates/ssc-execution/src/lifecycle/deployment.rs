//! Creating and upgrading a service. Either takes effect if and only if `init` or `post_upgrade` commits.

use ssc_runtime::Entry;
use ssc_types::{Caller, Digest, RejectionReason, ServiceName, Upgrade};

use super::access::{find_owner_key, read_metadata};
use super::deployment_checks::{EMPTY_ARGUMENTS, check_deployment_argument};
use super::module_access::{grant_module, require_usable_module};
use super::module_store::{acquire_module, read_module_digest, release_module};
use super::schema::{StorageFormats, load_schema};
use super::upgrade::{UpgradeCommand, finish_upgrade, prepare_upgrade};
use super::{
    CommandResult, Controller, Metadata, SUCCESS, allocate_service, build_command_error, check_controllers,
    fail_storage_full, index_controllers, require_free_name, require_service, write_metadata,
};
use crate::block::context::BlockContext;
use crate::block::transaction::Step;
use crate::calls::invocation::Frame;
use crate::moves::start_call_fence;
use crate::resources::cost::{DATA_BYTE_FUEL, DEPLOYMENT_FUEL};
use crate::scheduler::task::{LaneId, Origin, Task};
use crate::state::lineage::Lineage;
use crate::state::services::Service;

/// Who deploys which service, and where the outcome goes.
pub struct Deployment<'a> {
    pub name: &'a ServiceName,
    pub origin: Origin,
    pub caller: Caller,
    pub depth: u32,
    /// Whether it may hide data, ignore its argument or replace the module of another service.
    pub is_forced: bool,
    /// Whether the replaced module is withdrawn, so that no later undo may return to it.
    pub is_undo: bool,
    /// The request or the call that carries the command.
    pub task: &'a Task,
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
    let formats = StorageFormats::from(load_schema(context, module_id)?.key_layouts).encode();
    let formats = formats.map_err(|cause| build_command_error(RejectionReason::InvalidModule, cause))?;
    check_deployment_argument(context, &deployment, module_id, Entry::Init, argument)?;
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
    let (old_bytes, old_module_ids) = (metadata.measure_records(), metadata.list_module_ids(&service));
    let command = UpgradeCommand { deployment: &deployment, upgrade, service, module_id };
    let command_digest = command.compute_digest();
    let (mut new_service, mut reinterpreted_methods) = (Service { module_id, ..service }, None);
    if module_id == service.module_id {
        check_deployment_argument(context, &deployment, module_id, Entry::PostUpgrade, &upgrade.argument)?;
    } else if let Some(upgrade) = prepare_upgrade(context, command, &metadata.formats)? {
        (metadata.formats, new_service.checks_arguments) = (upgrade.formats, upgrade.checks_arguments);
        reinterpreted_methods = Some(upgrade.reinterpreted_methods);
    } else {
        requeue_command(context, &deployment);
        return Ok(());
    }
    // An upgrade can be what frees storage.
    context.check_capacity(metadata.measure_records() - old_bytes, true).map_err(fail_storage_full)?;
    // A repeated command must not repeat a migration of the data. With an argument, it is forced.
    if module_id == service.module_id && EMPTY_ARGUMENTS.contains(&&upgrade.argument[..]) {
        context.charge_fuel(DEPLOYMENT_FUEL);
        context.send_outcome(deployment.origin, SUCCESS)?;
    } else if !run_deployment(context, deployment, new_service, Entry::PostUpgrade, &upgrade.argument)? {
        return Ok(());
    }
    if let Some(methods) = reinterpreted_methods {
        start_call_fence(context, name, methods)?;
        grant_module(context, module_id, name.get_namespace());
        metadata.previous_module_id = Some(service.module_id).filter(|_| !is_undo);
        metadata.list_module_ids(&new_service).into_iter().try_for_each(|id| acquire_module(context, id))?;
        old_module_ids.into_iter().try_for_each(|id| release_module(context, id))?;
    }
    metadata.deployed_time = context.time;
    write_metadata(context, &service, &metadata, old_bytes);
    finish_upgrade(context, name, command_digest)
}

/// Lets the command of a pending upgrade run again in the next block.
fn requeue_command(context: &mut BlockContext, deployment: &Deployment) {
    let mut task = deployment.task.clone();
    match &mut task {
        Task::Request(_) => {}
        // The call has started in time.
        Task::Call(call) => call.payload.start_deadline = None,
        Task::Resume(_) | Task::Timer(..) => unreachable!("{task:?} carries no command"),
    }
    let bytes = task.get_argument().len() as u64;
    context.charge_fuel(bytes * DATA_BYTE_FUEL);
    context.state.disk.add_written_bytes(bytes);
    context.state.scheduler.push_upgrade_command(deployment.name, task);
}

/// Runs `entry` and sends its outcome. Returns whether it has committed, and so has stored `service`.
fn run_deployment(
    context: &mut BlockContext,
    Deployment { name, origin, caller, mut depth, .. }: Deployment,
    service: Service,
    entry: Entry,
    argument: &[u8],
) -> CommandResult<bool> {
    context.charge_fuel(DEPLOYMENT_FUEL);
    // This command may complete the upgrade of a queued one, which may descend from a backup.
    if context.state.scheduler.has_lane(name, LaneId::Upgrade) {
        (context.output.task_lineage, depth) = (Lineage::default(), Lineage::split_depth(depth).1);
    }
    let frame = Frame { origin, caller, module_id: service.module_id, depth, await_count: 0 };
    Ok(context.start_invocation(Step { name, service, frame, entry, argument })?)
}
