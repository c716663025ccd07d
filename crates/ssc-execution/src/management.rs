//! The lifecycle of services: who may manage them, and the dispatch of their commands.
//!
//! A command is a task in the queue of its service, so it is ordered with that service's requests. It is authorized
//! when it runs.

mod deployment;
mod deployment_checks;
mod export;
mod import;
mod inspection;
mod module_store;
mod moving;
mod retention;
mod schema;
mod slot_usage;
mod timer_check;

use serde::{Deserialize, Serialize};
use ssc_types::{
    Bytes, CallOutcome, Caller, Command, Digest, FailureReason, FieldFormat, MAX_CONTROLLER_COUNT, MethodName,
    PublicKey, RejectionReason, ServiceName, StateError, StateWrite, Timestamp, Upgrade, codec,
};

use self::deployment::Deployment;
use self::import::Replacement;
pub use self::moving::{MovedModule, MovedRecords};
use crate::ExecutionError;
use crate::context::BlockContext;
use crate::cost::{CONTROLLER_BYTES, DATA_BYTE_FUEL, SERVICE_OVERHEAD_BYTES};
use crate::keys::{Table, build_controller_prefix, decode_record, join_key, read_required};
use crate::requests::build_rejection;
use crate::services::Service;
use crate::task::Origin;
use crate::transaction::{build_failure, reject_missing_service};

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
struct Metadata {
    controllers: Vec<Controller>,
    previous_module_id: Option<u64>,
    deployed_time: Timestamp,
    /// Every format in which a stored value may have been written.
    formats: Vec<FieldFormat>,
    /// The checksum of the import that created the service.
    import_checksum: Option<Digest>,
}

impl Metadata {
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

fn build_upgrade(module: Digest, argument: Bytes) -> Upgrade {
    Upgrade { module, argument, expected_module: None, unchecked_fields: Vec::new() }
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
            "upgrade" => Command::Upgrade(build_upgrade(module, argument)),
            "force_upgrade" => return Some(Self::ForceUpgrade(build_upgrade(module, argument))),
            "force_delete" => Command::ForceDelete,
            "delete" => return Some(Self::Delete),
            _ => return None,
        }))
    }
}

impl BlockContext<'_> {
    /// Returns whether `caller` may manage and inspect the service `name`, which need not exist.
    ///
    /// The owners of its namespace and its controllers may. A service may also take a free name below its own.
    pub fn may_manage(&mut self, caller: &Caller, name: &ServiceName) -> Result<bool, StateError> {
        if self.find_owner_key(caller, name).is_some() {
            return Ok(true);
        }
        Ok(match (self.state.services.find_service(self.tree, name)?, caller) {
            (Some(service), _) => self.find_controller(&self.read_metadata(&service)?, caller, name).is_some(),
            (None, Caller::Service(parent)) => {
                name.as_str().strip_prefix(parent.as_str()).is_some_and(|suffix| suffix.starts_with('/'))
            }
            (None, _) => false,
        })
    }

    /// Returns the key of `caller` if it owns the namespace of `name`.
    fn find_owner_key(&self, caller: &Caller, name: &ServiceName) -> Option<PublicKey> {
        let Caller::User(key) = caller else { return None };
        self.registry.is_namespace_owner(name.get_namespace(), key).then_some(*key)
    }

    fn is_valid_controller(&self, controller: &Controller, name: &ServiceName) -> bool {
        controller.grantor.is_none_or(|key| self.registry.is_namespace_owner(name.get_namespace(), &key))
    }

    fn find_controller<'a>(
        &self,
        metadata: &'a Metadata,
        caller: &Caller,
        name: &ServiceName,
    ) -> Option<&'a Controller> {
        metadata.controllers.iter().find(|entry| entry.caller == *caller && self.is_valid_controller(entry, name))
    }

    /// Runs `instruction` and sends its outcome. `depth` is that of the call which carries it.
    pub fn run_instruction(
        &mut self,
        name: &ServiceName,
        origin: Origin,
        caller: Caller,
        depth: u32,
        instruction: Instruction,
    ) -> Result<(), ExecutionError> {
        // Commands read the storage of their service from the state tree.
        self.state.service_states.flush_writes(self.tree)?;
        if !self.may_manage(&caller, name)? {
            return Ok(self.send_outcome(origin, reject_unauthorized(&caller, name))?);
        }
        let is_forced =
            matches!(instruction, Instruction::ForceUpgrade(_) | Instruction::Command(Command::ForceDeploy(_)));
        let deployment = Deployment { name, origin, caller, depth, is_forced };
        // The invocation of `init` or `post_upgrade` sends its own outcome.
        let result = match instruction {
            Instruction::Deploy(module, argument) => {
                self.deploy_service(deployment, &build_upgrade(module, argument)).map(|()| None)
            }
            Instruction::ForceUpgrade(upgrade) => self.upgrade_service(deployment, &upgrade).map(|()| None),
            Instruction::Delete => self.require_no_work(name).and_then(|()| self.delete_service(name)).map(Some),
            Instruction::Command(command) => self.run_command(deployment, command),
        };
        if let Some(result) = result.transpose() {
            self.send_outcome(origin, convert_result(result)?)?;
        }
        Ok(())
    }

    fn run_command(&mut self, deployment: Deployment, command: Command) -> CommandResult<Option<CallOutcome>> {
        let name = deployment.name;
        let result = match command {
            Command::Create { module, argument, controllers } => {
                return self.create_service(deployment, &module, &argument, controllers).map(|()| None);
            }
            Command::Upgrade(upgrade) => return self.upgrade_service(deployment, &upgrade).map(|()| None),
            Command::ForceDeploy(upgrade) => return self.deploy_service(deployment, &upgrade).map(|()| None),
            Command::ForceDelete => self.delete_service(name),
            Command::UploadModule(wasm) => Ok(self.upload_module(&wasm)?),
            Command::Pause => self.set_paused(name, true),
            Command::Resume => self.set_paused(name, false),
            Command::SetController { controller, is_controller } => {
                self.set_controller(name, &deployment.caller, controller, is_controller)
            }
            Command::StartExport { allows_incomplete } => self.start_export(name, allows_incomplete),
            Command::FinishExport(id) => self.finish_export(name, id),
            Command::StartImport(plan) => self.start_import(name, plan),
            Command::ImportPage { checksum, index, entries } => self.import_page(name, &checksum, index, &entries),
            Command::FinishImport { checksum, may_replace, is_paused } => {
                let replacement = if may_replace { Replacement::Checked } else { Replacement::Forbidden };
                self.finish_import(name, &checksum, replacement, is_paused)
            }
            Command::ForceImport { checksum, is_paused } => {
                self.finish_import(name, &checksum, Replacement::Forced, is_paused)
            }
            Command::CancelImport => self.cancel_import(name),
        };
        result.map(Some)
    }

    fn set_paused(&mut self, name: &ServiceName, is_paused: bool) -> CommandResult {
        self.require_service(name)?;
        self.state.scheduler.set_paused(name, is_paused);
        Ok(SUCCESS)
    }

    fn set_controller(
        &mut self,
        name: &ServiceName,
        sender: &Caller,
        caller: Caller,
        is_controller: bool,
    ) -> CommandResult {
        let service = self.require_service(name)?;
        let mut metadata = self.read_metadata(&service)?;
        let old_bytes = metadata.measure_records();
        let grantor =
            self.find_owner_key(sender, name).or_else(|| self.find_controller(&metadata, sender, name)?.grantor);
        let is_removed = |other: &mut Controller| other.caller == caller || !self.is_valid_controller(other, name);
        let removed = Vec::from_iter(metadata.controllers.extract_if(.., is_removed));
        let added = is_controller.then_some(Controller { caller, grantor });
        metadata.controllers.extend(added.clone());
        check_controllers(&metadata.controllers)?;
        self.check_capacity(metadata.measure_records() - old_bytes, true).map_err(fail_storage_full)?;
        self.index_controllers(name, &removed, false);
        self.index_controllers(name, added.as_slice(), true);
        self.write_metadata(&service, &metadata, old_bytes);
        Ok(SUCCESS)
    }

    /// Rejects the command if removing the service `name` would discard work that it has accepted.
    fn require_no_work(&mut self, name: &ServiceName) -> CommandResult<()> {
        let service = self.require_service(name)?;
        let amounts = [
            ("queued calls", "queued_call_count", self.state.scheduler.get_call_count(name)),
            ("suspended invocations", "suspended_bytes", self.state.invocations.get_suspended_bytes(service.id)),
            ("timers or sleeps", "timer_count", service.timer_count),
        ];
        let work = amounts.iter().filter(|(.., amount)| *amount > 0);
        let work = Vec::from_iter(work.map(|(kind, property, amount)| format!("{kind} ({property} = {amount})")));
        if work.is_empty() {
            return Ok(());
        }
        let work = work.join(" and ");
        let message = format!("service {name} has {work}; let that work finish, or discard it with --force");
        Err(build_command_error(RejectionReason::Conflict, message))
    }

    /// Removes the name at once. Later blocks abort the service's invocations and delete its storage.
    fn delete_service(&mut self, name: &ServiceName) -> CommandResult {
        let service = self.require_service(name)?;
        self.remove_service(name, &service)?;
        self.state.scheduler.set_paused(name, false);
        Ok(SUCCESS)
    }

    /// Removes the records of a service that is deleted or has moved, and starts to erase its state.
    pub fn remove_service(&mut self, name: &ServiceName, service: &Service) -> Result<(), StateError> {
        let metadata = self.read_metadata(service)?;
        self.add_group_bytes(-metadata.measure_records());
        let Metadata { controllers, previous_module_id, .. } = metadata;
        self.index_controllers(name, &controllers, false);
        for module_id in [service.module_id].into_iter().chain(previous_module_id) {
            self.release_module(module_id)?;
        }
        self.tree.delete(&Table::Metadata.build_key(&[service.id]));
        self.tree.delete(&Table::ErrorCounts.build_key(&[service.id]));
        self.state.services.set_service(name, None);
        self.output.events.end_subscriptions(name, *service);
        self.start_reclaiming(service);
        Ok(())
    }

    fn require_service(&mut self, name: &ServiceName) -> CommandResult<Service> {
        let service = self.state.services.find_service(self.tree, name)?;
        service.ok_or_else(|| CommandError::Outcome(reject_missing_service(name)))
    }

    fn require_free_name(&mut self, name: &ServiceName) -> CommandResult<()> {
        match self.state.services.find_service(self.tree, name)? {
            Some(_) => Err(build_command_error(RejectionReason::Conflict, format!("service {name} already exists"))),
            None => Ok(()),
        }
    }

    pub fn allocate_service(&mut self, module_id: u64) -> Service {
        self.state.counters.last_service_id += 1;
        Service { id: self.state.counters.last_service_id, module_id, ..Service::default() }
    }

    /// Adds the service `name` to the listings of the keys among `controllers`, or removes it.
    fn index_controllers(&mut self, name: &ServiceName, controllers: &[Controller], is_controller: bool) {
        for controller in controllers {
            let Caller::User(key) = &controller.caller else { continue };
            let key = join_key(&build_controller_prefix(key), name.as_str().as_bytes());
            if is_controller { self.tree.put(&key, Bytes::new()) } else { self.tree.delete(&key) }
        }
    }

    fn read_metadata(&self, service: &Service) -> Result<Metadata, StateError> {
        let key = Table::Metadata.build_key(&[service.id]);
        decode_record(&key, &read_required(self.tree, &key)?)
    }

    /// Replaces metadata whose records counted `old_bytes`.
    fn write_metadata(&mut self, service: &Service, metadata: &Metadata, old_bytes: i64) {
        self.add_group_bytes(metadata.measure_records() - old_bytes);
        let value = codec::encode(metadata);
        self.charge_fuel(value.len() as u64 * DATA_BYTE_FUEL);
        self.tree.put(&Table::Metadata.build_key(&[service.id]), value);
    }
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
