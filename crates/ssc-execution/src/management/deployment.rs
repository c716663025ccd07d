//! Creating and upgrading a service. Either takes effect if and only if `init` or `post_upgrade` commits.

use ssc_runtime::Entry;
use ssc_types::{Caller, Digest, RejectionReason, ServiceName, Upgrade};

use super::deployment_checks::ModuleChange;
use super::{CommandResult, Controller, Metadata, build_command_error, check_controllers, fail_storage_full};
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
}

impl BlockContext<'_> {
    pub(super) fn deploy_service(&mut self, deployment: Deployment, upgrade: &Upgrade) -> CommandResult<()> {
        if upgrade.expected_module.is_none() && self.state.services.find_service(self.tree, deployment.name)?.is_none()
        {
            return self.create_service(deployment, &upgrade.module, &upgrade.argument, Vec::new());
        }
        self.upgrade_service(deployment, upgrade)
    }

    pub(super) fn create_service(
        &mut self,
        deployment: Deployment,
        module: &Digest,
        argument: &[u8],
        controllers: Vec<Caller>,
    ) -> CommandResult<()> {
        let name = deployment.name;
        self.require_free_name(name)?;
        let grantor = self.find_owner_key(&deployment.caller, name);
        let controllers = Vec::from_iter(controllers.into_iter().map(|caller| Controller { caller, grantor }));
        check_controllers(&controllers)?;
        let module_id = self.require_module(module)?;
        let formats = self.load_schema(name, module_id)?.formats;
        if !deployment.is_forced {
            self.check_creation(name, module_id, argument)?;
        }
        let metadata = Metadata { controllers, deployed_time: self.time, formats, ..Metadata::default() };
        self.check_capacity(metadata.measure_records(), false).map_err(fail_storage_full)?;
        let service = self.allocate_service(module_id);
        if self.run_deployment(deployment, service, Entry::Init, argument)? {
            self.acquire_module(module_id)?;
            self.index_controllers(name, &metadata.controllers, true);
            self.write_metadata(&service, &metadata, 0);
        }
        Ok(())
    }

    pub(super) fn upgrade_service(&mut self, deployment: Deployment, upgrade: &Upgrade) -> CommandResult<()> {
        let name = deployment.name;
        let service = self.require_service(name)?;
        let current_module = self.read_module_digest(service.module_id)?;
        if let Some(expected) = upgrade.expected_module.filter(|expected| *expected != current_module) {
            let message = format!("service {name} runs module {current_module}; expected {expected}");
            return Err(build_command_error(RejectionReason::Conflict, message));
        }
        let module_id = self.require_module(&upgrade.module)?;
        let mut metadata = self.read_metadata(&service)?;
        let old_bytes = metadata.measure_records();
        let (old_schema, new_schema) = (self.load_schema(name, service.module_id)?, self.load_schema(name, module_id)?);
        let change = ModuleChange { name, service, module_id, old_schema, new_schema };
        self.check_upgrade(&change, upgrade, &mut metadata.formats, deployment.is_forced)?;
        // An upgrade can be what frees storage.
        self.check_capacity(metadata.measure_records() - old_bytes, true).map_err(fail_storage_full)?;
        if !self.run_deployment(deployment, Service { module_id, ..service }, Entry::PostUpgrade, &upgrade.argument)? {
            return Ok(());
        }
        if module_id != service.module_id {
            self.acquire_module(module_id)?;
            if let Some(older_module_id) = metadata.previous_module_id.replace(service.module_id) {
                self.release_module(older_module_id)?;
            }
        }
        metadata.deployed_time = self.time;
        self.write_metadata(&service, &metadata, old_bytes);
        Ok(())
    }

    /// Runs `entry` and sends its outcome. Returns whether it has committed, and so has stored `service`.
    fn run_deployment(
        &mut self,
        Deployment { name, origin, caller, depth, .. }: Deployment,
        service: Service,
        entry: Entry,
        argument: &[u8],
    ) -> CommandResult<bool> {
        self.charge_fuel(DEPLOYMENT_FUEL);
        let frame = Frame { origin, caller, module_id: service.module_id, depth, await_count: 0 };
        Ok(self.start_invocation(Step { name, service, frame, entry, argument })?)
    }
}
