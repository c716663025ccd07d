//! Uploading modules, and deploying and deleting services.

use ssc_runtime::{Entry, validate_module};
use ssc_types::{
    Bytes, CallOutcome, Caller, Digest, Domain, FailureReason, RejectionReason, ServiceName, StateError, StateRead,
    StateWrite, codec,
};

use crate::ExecutionError;
use crate::context::BlockContext;
use crate::cost::{DATA_BYTE_FUEL, MODULE_BYTE_FUEL};
use crate::invocation::Frame;
use crate::keys::{Table, read_record};
use crate::requests::build_rejection;
use crate::services::Service;
use crate::task::Origin;
use crate::transaction::{Step, build_failure, reject_missing_service};

/// The outcome of a successful upload or deletion: CBOR `null`.
const SUCCESS: CallOutcome = CallOutcome::Replied(Bytes::from_static(&[0xf6]));

impl BlockContext<'_> {
    /// Returns whether `caller` may manage and inspect the service `name`, which need not exist.
    pub fn may_manage(&mut self, caller: &Caller, name: &ServiceName) -> Result<bool, StateError> {
        Ok(matches!(caller, Caller::User(key) if self.registry.is_namespace_owner(name.get_namespace(), key)))
    }

    /// Stores `wasm` unless the group has it.
    pub fn upload_module(&mut self, wasm: &[u8]) -> Result<CallOutcome, StateError> {
        let digest = Digest::hash_parts(Domain::Module, &[wasm]);
        let (id_key, wasm_bytes) = (Table::ModuleId.build_digest_key(&digest), wasm.len() as u64);
        self.charge_fuel(wasm_bytes * DATA_BYTE_FUEL);
        if self.tree.get(&id_key)?.is_some() {
            return Ok(SUCCESS);
        }
        self.charge_fuel(wasm_bytes * MODULE_BYTE_FUEL);
        if let Err(error) = validate_module(wasm) {
            return Ok(build_rejection(RejectionReason::InvalidModule, error.to_string()));
        }
        let (counters, capacity_bytes) = (&mut self.state.counters, self.limits.group_storage_bytes);
        if counters.storage_bytes + wasm_bytes > capacity_bytes {
            let message = format!("the module exceeds the group's storage capacity of {capacity_bytes} bytes");
            return Ok(build_failure(FailureReason::StorageFull, false, message));
        }
        counters.storage_bytes += wasm_bytes;
        counters.last_module_id += 1;
        let id = counters.last_module_id;
        self.tree.put_new(&id_key, codec::encode(&id));
        self.tree.put_new(&Table::ModuleDigest.build_key(&[id]), codec::encode(&digest));
        self.tree.put_new(&Table::ModuleCode.build_key(&[id]), Bytes::copy_from_slice(wasm));
        Ok(SUCCESS)
    }

    /// Creates the service or replaces its module, if and only if `init` or `post_upgrade` commits.
    pub fn deploy_service(
        &mut self,
        name: &ServiceName,
        origin: Origin,
        caller: Caller,
        module: &Digest,
        argument: &[u8],
    ) -> Result<(), ExecutionError> {
        let Some(module_id) = read_record(self.tree, &Table::ModuleId.build_digest_key(module))? else {
            let message = format!("group {} has no module {module}; upload it first", self.group);
            return Ok(self.send_outcome(origin, build_rejection(RejectionReason::NoSuchModule, message))?);
        };
        let (service, entry) = match self.state.services.find_service(self.tree, name)? {
            Some(service) => (Service { module_id, ..service }, Entry::PostUpgrade),
            None => {
                self.state.counters.last_service_id += 1;
                let id = self.state.counters.last_service_id;
                (Service { id, module_id, storage_bytes: 0, timer_count: 0, one_way_failure_count: 0 }, Entry::Init)
            }
        };
        let frame = Frame { origin, caller, module_id, depth: 0, await_count: 0 };
        self.start_invocation(Step { name, service, frame, entry, argument })
    }

    /// Removes the name at once. Later blocks abort the service's invocations and delete its storage.
    pub fn delete_service(&mut self, name: &ServiceName, origin: Origin) -> Result<(), StateError> {
        let Some(service) = self.state.services.find_service(self.tree, name)? else {
            return self.send_outcome(origin, reject_missing_service(name));
        };
        self.state.services.set_service(name, None);
        self.state.counters.deleted_service_count += 1;
        let cursor = Table::Invocation.build_key(&[service.id]);
        self.tree.put_new(&Table::AbortingService.build_key(&[service.id]), Bytes::copy_from_slice(&cursor));
        self.send_outcome(origin, SUCCESS)
    }
}
