//! The certified reads of management. They change no state.

use std::collections::BTreeSet;

use ssc_types::{
    CallOutcome, Caller, Digest, Inspection, ModuleDescription, PublicKey, RejectionReason, ServiceDescription,
    ServiceName, ServicePage,
};

use super::{CommandError, CommandResult, build_command_error, build_reply, convert_result, reject_unauthorized};
use crate::ExecutionError;
use crate::context::BlockContext;
use crate::cost::{DESCRIPTION_FUEL, OUTCOME_BYTE_FUEL, STATE_ENTRY_FUEL, TASK_FUEL};
use crate::keys::{
    Table, build_controller_prefix, build_record_error, decode_record, join_key, read_required, scan_records,
};
use crate::requests::measure_outcome;

/// The number of services or modules that one page examines.
const PAGE_ENTRY_COUNT: usize = 256;

impl BlockContext<'_> {
    /// Answers `inspection`, and charges it to the budget of the block's queries.
    pub fn run_inspection(
        &mut self,
        sender: &PublicKey,
        inspection: &Inspection,
    ) -> Result<CallOutcome, ExecutionError> {
        let outcome = convert_result(self.evaluate_inspection(sender, inspection))?;
        self.output.statistics.query_fuel_used += TASK_FUEL + measure_outcome(&outcome) * OUTCOME_BYTE_FUEL;
        Ok(outcome)
    }

    fn evaluate_inspection(&mut self, sender: &PublicKey, inspection: &Inspection) -> CommandResult {
        let caller = Caller::User(*sender);
        if let Some(name) = inspection.get_service()
            && !self.may_manage(&caller, name)?
        {
            return Err(CommandError::Outcome(reject_unauthorized(&caller, name)));
        }
        Ok(match inspection {
            Inspection::ListServices { prefix, start } => {
                build_reply(&self.list_services(sender, prefix, start.as_ref())?)
            }
            Inspection::DescribeService(name) => build_reply(&self.describe_service(name)?),
            Inspection::ReadModule(name, module) => {
                let description = self.describe_service(name)?;
                if description.module != *module && description.previous_module != Some(*module) {
                    return Err(build_command_error(
                        RejectionReason::NoSuchModule,
                        format!("{name} does not use module {module}"),
                    ));
                }
                build_reply(&read_required(self.tree, &Table::ModuleCode.build_key(&[self.require_module(module)?]))?)
            }
            Inspection::ReadSnapshot { service, id, cursor } => {
                let (page, visited_count) = self.read_snapshot(service, *id, cursor)?;
                self.output.statistics.query_fuel_used += visited_count as u64 * STATE_ENTRY_FUEL;
                build_reply(&page)
            }
            Inspection::DescribeMove(id) => build_reply(&self.find_move_status(*id)?),
            Inspection::ListRoutes(first_hash) => build_reply(&self.list_routes(*first_hash)),
            Inspection::GetFirstGroupKey(group) => {
                build_reply(&self.state.history.get_first_key(*group).map(|key| key.to_string()))
            }
            Inspection::ListMoves => build_reply(&self.list_moves()),
            Inspection::MeasureSlots(start) => build_reply(&self.measure_slots(sender, start.as_ref())?),
            Inspection::ListModules(after) => build_reply(&self.list_modules(sender, after.as_ref())?),
        })
    }

    /// Visits only names that `sender` may manage, so that the cursor reveals no other. The names of its namespaces are
    /// those at the start of the block, which includes every acknowledged change.
    fn list_services(
        &mut self,
        sender: &PublicKey,
        prefix: &str,
        start: Option<&ServiceName>,
    ) -> CommandResult<ServicePage> {
        let owned_namespaces = self.registry.namespaces.iter().filter(|(_, owners)| owners.contains(sender));
        let owned_ranges =
            owned_namespaces.map(|(namespace, _)| (Table::Service.build_key(&[]), format!("{namespace}/")));
        let mut names = BTreeSet::<ServiceName>::new();
        for (table_prefix, scope) in owned_ranges.chain([(build_controller_prefix(sender), String::new())]) {
            let build_key = |text: &str| join_key(&table_prefix, text.as_bytes());
            let build_end_key = |text: &str| join_key(&build_key(text), &[0xff]);
            let start_key = build_key(prefix.max(&scope).max(start.map_or("", ServiceName::as_str)));
            let end_key = build_end_key(prefix).min(build_end_key(&scope)).max(start_key.clone());
            let mut visited_count = 0;
            scan_records(self.tree, &start_key, &end_key, |key, _| {
                let name = String::from_utf8_lossy(&key[table_prefix.len()..]);
                names.insert(name.parse().map_err(|error| build_record_error(key, error))?);
                visited_count += 1;
                Ok(visited_count <= PAGE_ENTRY_COUNT)
            })?;
            self.output.statistics.query_fuel_used += (1 + visited_count as u64) * STATE_ENTRY_FUEL;
        }
        let (mut names, mut services) = (names.into_iter(), Vec::new());
        for name in names.by_ref().take(PAGE_ENTRY_COUNT) {
            self.output.statistics.query_fuel_used += DESCRIPTION_FUEL;
            if self.state.services.find_service(self.tree, &name)?.is_some()
                && self.may_manage(&Caller::User(*sender), &name)?
            {
                services.push(self.describe_service(&name)?);
            }
        }
        Ok(ServicePage {
            services,
            next: names.next(),
            host_checksum: self.state.moves.routes.compute_checksum(self.group),
        })
    }

    fn describe_service(&mut self, name: &ServiceName) -> CommandResult<ServiceDescription> {
        let service = self.require_service(name)?;
        let metadata = self.read_metadata(&service)?;
        let controllers = metadata.controllers.into_iter().filter(|entry| self.is_valid_controller(entry, name));
        let controllers = controllers.map(|entry| entry.caller).collect();
        Ok(ServiceDescription {
            name: name.clone(),
            group: self.group,
            service_type: self.find_schema(service.module_id)?.unwrap_or_default().service_type,
            module: self.read_module_digest(service.module_id)?,
            previous_module: metadata.previous_module_id.map(|id| self.read_module_digest(id)).transpose()?,
            is_paused: self.state.scheduler.is_paused(name),
            controllers,
            deployed_time_ms: metadata.deployed_time.0,
            storage_bytes: service.storage_bytes,
            timer_count: service.timer_count,
            suspended_bytes: self.state.invocations.get_suspended_bytes(service.id),
            queued_call_count: self.state.scheduler.count_calls(name),
            errors: self.read_error_counts(service.id)?,
        })
    }

    fn list_modules(&mut self, sender: &PublicKey, after: Option<&Digest>) -> CommandResult<Vec<ModuleDescription>> {
        if !self.owns_any_namespace(sender) {
            return Err(build_command_error(RejectionReason::NotAuthorized, format!("key {sender} owns no namespace")));
        }
        let start = after
            .map_or(Table::ModuleId.build_key(&[]), |digest| join_key(&Table::ModuleId.build_digest_key(digest), &[0]));
        let mut ids = Vec::new();
        scan_records(self.tree, &start, &Table::ModuleId.get_end_key(), |key, value| {
            ids.push(decode_record(key, value)?);
            Ok(ids.len() < PAGE_ENTRY_COUNT)
        })?;
        self.output.statistics.query_fuel_used += ids.len() as u64 * DESCRIPTION_FUEL;
        let describe_module = |id| {
            let (module, record) = (self.read_module_digest(id)?, self.read_module_record(id)?);
            let (bytes, reference_count, pins) = (record.bytes, record.reference_count, Vec::from_iter(record.pins));
            Ok(ModuleDescription { module, bytes, reference_count, pins })
        };
        ids.into_iter().map(describe_module).collect()
    }
}
