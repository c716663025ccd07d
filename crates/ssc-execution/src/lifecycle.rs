//! The lifecycle of services: who may manage them, and the dispatch of their commands.
//!
//! A command is a task in the queue of its service, so it is ordered with that service's requests. It is authorized
//! when it runs.

mod access;
mod argument_check;
mod arrival;
mod deployment;
mod deployment_checks;
pub mod export;
mod grants;
pub mod import;
mod import_checks;
mod inferred_interface;
mod inspection;
mod module_access;
pub mod module_store;
mod moving;
pub(crate) mod reclaim;
pub mod retention;
pub(crate) mod reused_indices;
mod schema;
mod slot_usage;
mod type_cache;
mod upgrade;
mod withdrawn_modules;
pub mod workers;

use serde::{Deserialize, Serialize};
use ssc_types::{
    Bytes, CallOutcome, Caller, Command, Digest, FailureReason, FieldFormat, MAX_CONTROLLER_COUNT, MethodName,
    PublicKey, RejectionReason, ServiceName, StateError, StateWrite, Timestamp, Upgrade, codec,
};

pub use self::access::is_manager;
use self::access::{find_grantor, find_owner_key, is_valid_controller, read_metadata};
pub use self::argument_check::check_task_argument;
pub use self::arrival::{delay_during_arrival, withdraw_during_arrival};
use self::deployment::{Deployment, create_service, deploy_service, upgrade_service};
use self::export::{finish_export, start_export};
pub use self::export::{read_snapshot, save_preimages, start_extraction};
pub use self::import::discard_imports;
use self::import::{Replacement, cancel_import, finish_import, import_page, start_import};
pub use self::inspection::run_inspection;
pub use self::module_access::list_owned_namespaces;
pub use self::module_store::{acquire_module, pin_module, release_module, upload_module};
pub use self::moving::{
    MovedModule, MovedRecords, install_moved_records, list_pinned_modules, read_moved_module, read_moved_records,
    read_moved_schemas, store_moved_module, store_moved_schema,
};
pub use self::retention::reclaim_unused;
pub use self::type_cache::{TypeCache, load_cached_schema};
pub use self::upgrade::{
    PendingUpgrade, PendingUpgrades, check_timer_during_upgrade, check_transaction_during_upgrade,
    run_task_during_upgrade,
};
use self::upgrade::{discard_pending_upgrade, end_pending_upgrade, reject_superseded_upgrade};
pub use self::workers::is_worker;
use self::workers::{set_worker, write_workers};
use crate::ExecutionError;
use crate::block::context::BlockContext;
use crate::lifecycle::reclaim::start_reclaiming;
use crate::requests::idempotency::open_key_store;
use crate::resources::cost::{CONTROLLER_BYTES, DATA_BYTE_FUEL, SERVICE_OVERHEAD_BYTES};
use crate::scheduler::task::{Origin, Task};
use crate::state::keys::{Table, build_controller_prefix, join_key};
use crate::state::outcomes::{build_failure, build_rejection, reject_missing_service};
use crate::state::services::Service;

/// The outcome of a command without a result: CBOR `null`.
pub const SUCCESS: CallOutcome = CallOutcome::Replied(Bytes::from_static(&[0xf6]));

/// A key or a service that manages one service.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Controller {
    caller: Caller,
    /// The owner that added it, directly or through other controllers. The controller is valid while that key owns the
    /// namespace. `None` for the service that created the service.
    grantor: Option<PublicKey>,
}

/// What only management reads of a service. It is kept apart from [`Service`], which blocks rewrite.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Metadata {
    controllers: Vec<Controller>,
    previous_module_id: Option<u64>,
    deployed_time: Timestamp,
    /// The encoded [`schema::StorageFormats`].
    formats: Vec<FieldFormat>,
    /// The checksum of the import that created the service.
    import_checksum: Option<Digest>,
}

impl Metadata {
    /// Returns the modules to which `service` holds a reference.
    fn list_module_ids(&self, service: &Service) -> Vec<u64> {
        let withdrawn_modules = schema::InterfaceHistory::decode_stored(&self.formats, service).withdrawn_modules;
        let withdrawn_ids = withdrawn_modules.iter().map(|module| module.module_id);
        [service.module_id].into_iter().chain(self.previous_module_id).chain(withdrawn_ids).collect()
    }

    /// Returns what the records of the service count against the capacity.
    fn measure_records(&self) -> i64 {
        measure_records(&self.formats) + (self.controllers.len() as u64 * CONTROLLER_BYTES) as i64
    }
}

/// Returns what the records of a service or an import with `formats` count, without controllers.
fn measure_records(formats: &[FieldFormat]) -> i64 {
    (SERVICE_OVERHEAD_BYTES + codec::encode(&formats).len() as u64) as i64
}

fn fail_storage_full(message: String) -> CommandError {
    CommandError::Outcome(build_failure(FailureReason::StorageFull, false, message))
}

/// What a request or a call asks of the group about one service.
pub enum Instruction {
    /// Creates or upgrades it.
    Deploy(Digest, Bytes),
    /// Unlike [`Command::ForceDeploy`], it never creates the service.
    ForceUpgrade(Upgrade),
    Delete,
    Command(Command),
}

/// Why a command ends early.
pub enum CommandError {
    Outcome(CallOutcome),
    Local(ExecutionError),
}

impl<T: Into<ExecutionError>> From<T> for CommandError {
    fn from(error: T) -> Self {
        Self::Local(error.into())
    }
}

type CommandResult<T = CallOutcome> = Result<T, CommandError>;

fn build_command_error(reason: RejectionReason, message: String) -> CommandError {
    CommandError::Outcome(build_rejection(reason, message))
}

pub fn build_reply(value: &impl Serialize) -> CallOutcome {
    CallOutcome::Replied(ssc_value::cbor::encode(value).into())
}

fn convert_result(result: CommandResult) -> Result<CallOutcome, ExecutionError> {
    match result {
        Ok(outcome) | Err(CommandError::Outcome(outcome)) => Ok(outcome),
        Err(CommandError::Local(error)) => Err(error),
    }
}

fn describe_caller(caller: &Caller) -> String {
    match caller {
        Caller::Anonymous => "an anonymous caller".into(),
        Caller::User(key) => format!("key {key}"),
        Caller::Device { device, .. } => format!("device {device}"),
        Caller::Service(name) => format!("service {name}"),
    }
}

pub fn reject_unauthorized(caller: &Caller, name: &ServiceName) -> CallOutcome {
    let (caller, namespace) = (describe_caller(caller), name.get_namespace());
    let message = format!("{caller} does not own the namespace {namespace} and is no controller of {name}");
    build_rejection(RejectionReason::NotAuthorized, message)
}

impl Instruction {
    /// Returns the instruction of a call to a reserved method. The argument is a module digest followed by CBOR.
    pub fn parse_call(caller: &ServiceName, method: &MethodName, argument: &Bytes) -> Option<Self> {
        let method = method.as_str().strip_prefix("__")?;
        let (module, argument) = match argument.first_chunk() {
            Some(digest) => (Digest(*digest), argument.slice(digest.len()..)),
            None => (Digest::default(), Bytes::new()),
        };
        Some(Self::Command(match method {
            "create" => Command::Create { module, argument, controllers: vec![Caller::Service(caller.clone())] },
            "upgrade" => Command::Upgrade(Upgrade::new(module, argument)),
            "force_upgrade" => {
                return Some(Self::ForceUpgrade(Upgrade { breaks_interface: true, ..Upgrade::new(module, argument) }));
            }
            "force_delete" => Command::ForceDelete,
            "delete" => return Some(Self::Delete),
            _ => return None,
        }))
    }
}

/// Returns whether `caller` may manage and inspect the service `name`, which need not exist.
///
/// The owners of its namespace and its controllers may. A service may also take a free name below its own.
pub fn may_manage(context: &mut BlockContext, caller: &Caller, name: &ServiceName) -> Result<bool, StateError> {
    if find_owner_key(context.registry, caller, name).is_some() {
        return Ok(true);
    }
    Ok(match (context.state.services.find_service(context.tree, name)?, caller) {
        (Some(service), _) => is_manager(context.registry, context.tree, caller, name, service.id)?,
        (None, Caller::Service(parent)) => {
            name.as_str().strip_prefix(parent.as_str()).is_some_and(|suffix| suffix.starts_with('/'))
        }
        (None, _) => false,
    })
}

/// Runs `instruction`, which the request or the call `task` carries. It sends the outcome, unless an upgrade stays pending.
pub fn run_instruction(
    context: &mut BlockContext,
    name: &ServiceName,
    task: &Task,
    instruction: Instruction,
) -> Result<(), ExecutionError> {
    let (origin, caller, depth) = match task {
        Task::Request(request) => (Origin::Request(request.origin), request.caller.clone(), 0),
        Task::Call(call) => (Origin::Call(call.origin), Caller::Service(call.caller.clone()), call.depth),
        Task::Resume(_) | Task::Timer(..) => unreachable!("{task:?} carries no instruction"),
    };
    // Commands read the storage of their service from the state tree.
    context.state.service_states.flush_writes(context.tree)?;
    if !may_manage(context, &caller, name)? {
        return Ok(context.send_outcome(origin, reject_unauthorized(&caller, name))?);
    }
    let is_forced = matches!(instruction, Instruction::ForceUpgrade(_) | Instruction::Command(Command::ForceDeploy(_)));
    let deployment = Deployment { name, origin, caller, depth, is_forced, is_undo: false, task };
    // The invocation of `init` or `post_upgrade` sends its own outcome.
    let result = match instruction {
        Instruction::Deploy(module, argument) => {
            deploy_service(context, deployment, &Upgrade::new(module, argument)).map(|()| None)
        }
        Instruction::ForceUpgrade(upgrade) => upgrade_service(context, deployment, &upgrade).map(|()| None),
        Instruction::Delete => require_no_work(context, name).and_then(|()| delete_service(context, name)).map(Some),
        Instruction::Command(command) => run_command(context, deployment, command),
    };
    if let Some(result) = result.transpose() {
        context.send_outcome(origin, convert_result(result)?)?;
    }
    Ok(())
}

fn run_command(
    context: &mut BlockContext,
    deployment: Deployment,
    command: Command,
) -> CommandResult<Option<CallOutcome>> {
    let name = deployment.name;
    let result = match command {
        Command::Create { module, argument, controllers } => {
            return create_service(context, deployment, &module, &argument, controllers).map(|()| None);
        }
        Command::Upgrade(upgrade) => return upgrade_service(context, deployment, &upgrade).map(|()| None),
        Command::ForceDeploy(upgrade) => return deploy_service(context, deployment, &upgrade).map(|()| None),
        Command::Undo { upgrade, is_forced } => {
            return upgrade_service(context, Deployment { is_forced, is_undo: true, ..deployment }, &upgrade)
                .map(|()| None);
        }
        Command::ForceDelete => delete_service(context, name),
        Command::UploadModule(wasm) => Ok(upload_module(context, &wasm, &[name.get_namespace().to_owned()])?),
        Command::Pause => set_paused(context, name, true),
        Command::Resume => set_paused(context, name, false),
        Command::SetController { controller, is_controller } => {
            set_controller(context, name, &deployment.caller, controller, is_controller)
        }
        Command::SetWorker { endpoint, key, is_worker } => {
            set_worker(context, name, &deployment.caller, (endpoint, key), is_worker)
        }
        Command::StartExport { allows_incomplete } => start_export(context, name, allows_incomplete),
        Command::FinishExport(id) => finish_export(context, name, id),
        Command::StartImport(plan) => start_import(context, name, &deployment.caller, plan),
        Command::ImportPage { checksum, index, entries } => import_page(context, name, &checksum, index, &entries),
        Command::FinishImport { checksum, may_replace, is_paused } => {
            let replacement = if may_replace { Replacement::Checked } else { Replacement::Forbidden };
            finish_import(context, name, &checksum, replacement, is_paused)
        }
        Command::ForceImport { checksum, is_paused } => {
            finish_import(context, name, &checksum, Replacement::Forced, is_paused)
        }
        Command::CancelImport => cancel_import(context, name),
    };
    result.map(Some)
}

fn set_paused(context: &mut BlockContext, name: &ServiceName, is_paused: bool) -> CommandResult {
    require_service(context, name)?;
    context.state.scheduler.set_paused(name, is_paused);
    Ok(SUCCESS)
}

fn set_controller(
    context: &mut BlockContext,
    name: &ServiceName,
    sender: &Caller,
    caller: Caller,
    is_controller: bool,
) -> CommandResult {
    let service = require_service(context, name)?;
    let mut metadata = read_metadata(context.tree, service.id)?;
    let old_bytes = metadata.measure_records();
    let grantor = find_grantor(context.registry, &metadata, sender, name);
    let is_removed =
        |other: &mut Controller| other.caller == caller || !is_valid_controller(context.registry, other, name);
    let removed = Vec::from_iter(metadata.controllers.extract_if(.., is_removed));
    let added = is_controller.then_some(Controller { caller, grantor });
    metadata.controllers.extend(added.clone());
    check_controllers(&metadata.controllers)?;
    context.check_capacity(metadata.measure_records() - old_bytes, true).map_err(fail_storage_full)?;
    index_controllers(context, name, &removed, false);
    index_controllers(context, name, added.as_slice(), true);
    write_metadata(context, &service, &metadata, old_bytes);
    Ok(SUCCESS)
}

/// Describes the work that the service `name` has accepted and not finished, if it has any.
fn describe_pending_work(context: &mut BlockContext, name: &ServiceName) -> CommandResult<Option<String>> {
    let service = require_service(context, name)?;
    let amounts = [
        ("queued calls", "queued_call_count", context.state.scheduler.get_call_count(name)),
        ("suspended invocations", "suspended_bytes", context.state.invocations.get_suspended_bytes(service.id)),
        ("timers or sleeps", "timer_count", service.timer_count),
    ];
    let work = amounts.iter().filter(|(.., amount)| *amount > 0);
    let work = Vec::from_iter(work.map(|(kind, property, amount)| format!("{kind} ({property} = {amount})")));
    Ok((!work.is_empty()).then(|| work.join(" and ")))
}

/// Rejects the command if removing the service `name` would discard work that it has accepted.
fn require_no_work(context: &mut BlockContext, name: &ServiceName) -> CommandResult<()> {
    let Some(work) = describe_pending_work(context, name)? else { return Ok(()) };
    let message = format!("service {name} has {work}; let that work finish, or discard it with --force");
    Err(build_command_error(RejectionReason::Conflict, message))
}

/// Removes the name at once. Later blocks abort the service's invocations and delete its storage.
fn delete_service(context: &mut BlockContext, name: &ServiceName) -> CommandResult {
    let service = require_service(context, name)?;
    end_pending_upgrade(context, name, reject_superseded_upgrade(name))?;
    open_key_store(context).insert_former_state(name, service.id)?;
    context.record_deleted_indices(name, &service)?;
    remove_service(context, name, &service)?;
    start_reclaiming(context, &service);
    context.state.scheduler.set_paused(name, false);
    context.reject_queued_calls(name)?;
    Ok(SUCCESS)
}

/// Removes the records of a service that is deleted or has moved. Its state stays until [`start_reclaiming`].
pub fn remove_service(context: &mut BlockContext, name: &ServiceName, service: &Service) -> Result<(), StateError> {
    let metadata = read_metadata(context.tree, service.id)?;
    context.add_group_bytes(-metadata.measure_records());
    index_controllers(context, name, &metadata.controllers, false);
    for module_id in metadata.list_module_ids(service) {
        release_module(context, module_id)?;
    }
    context.tree.delete(&Table::Metadata.build_key(&[service.id]));
    context.tree.delete(&Table::ErrorCounts.build_key(&[service.id]));
    write_workers(context, service.id, &[])?;
    discard_pending_upgrade(context, name)?;
    context.state.services.set_service(name, None);
    context.output.events.end_subscriptions(name, *service);
    Ok(())
}

fn require_service(context: &mut BlockContext, name: &ServiceName) -> CommandResult<Service> {
    let service = context.state.services.find_service(context.tree, name)?;
    service.ok_or_else(|| CommandError::Outcome(reject_missing_service(name)))
}

fn require_free_name(context: &mut BlockContext, name: &ServiceName) -> CommandResult<()> {
    match context.state.services.find_service(context.tree, name)? {
        Some(_) => Err(build_command_error(RejectionReason::Conflict, format!("service {name} already exists"))),
        None => Ok(()),
    }
}

pub fn allocate_service(context: &mut BlockContext, module_id: u64) -> Service {
    context.state.counters.last_service_id += 1;
    Service { id: context.state.counters.last_service_id, module_id, ..Service::default() }
}

/// Adds the service `name` to the listings of the keys among `controllers`, or removes it.
fn index_controllers(context: &mut BlockContext, name: &ServiceName, controllers: &[Controller], is_controller: bool) {
    for controller in controllers {
        let Caller::User(key) = &controller.caller else { continue };
        let key = join_key(&build_controller_prefix(key), name.as_str().as_bytes());
        if is_controller { context.tree.put(&key, Bytes::new()) } else { context.tree.delete(&key) }
    }
}

/// Replaces metadata whose records counted `old_bytes`.
fn write_metadata(context: &mut BlockContext, service: &Service, metadata: &Metadata, old_bytes: i64) {
    context.add_group_bytes(metadata.measure_records() - old_bytes);
    context.state.types.remove_service(service.id);
    let value = codec::encode(metadata);
    context.charge_fuel(value.len() as u64 * DATA_BYTE_FUEL);
    context.tree.put(&Table::Metadata.build_key(&[service.id]), value);
}

fn check_controllers(controllers: &[Controller]) -> CommandResult<()> {
    for controller in controllers {
        if let Caller::User(key) = controller.caller {
            key.check_order()
                .map_err(|error| build_command_error(RejectionReason::InvalidRequest, error.to_string()))?;
        }
    }
    let is_valid = |controller: &Controller| matches!(controller.caller, Caller::User(_) | Caller::Service(_));
    if controllers.len() > MAX_CONTROLLER_COUNT || !controllers.iter().all(is_valid) {
        let message = format!("a service has at most {MAX_CONTROLLER_COUNT} controllers, each a key or a service");
        return Err(build_command_error(RejectionReason::InvalidRequest, message));
    }
    Ok(())
}
