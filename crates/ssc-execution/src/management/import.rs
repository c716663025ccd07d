//! Imports. Pages are staged under a service ID that no name refers to, so nothing can run on a partial state.
//!
//! The last command compares the checksum of the staged pages with the announced one, and binds the name in one step.

use serde::{Deserialize, Serialize};
use ssc_runtime::{MAX_KEY_BYTES, MAX_TIMER_NAME_BYTES, MAX_VALUE_BYTES};
use ssc_types::{
    Bytes, Digest, ImportPlan, ImportProgress, MAX_EVENT_BYTES, MAX_PAYLOAD_BYTES, RejectionReason, ServiceName,
    StateEntry, StateError, StateRead, StateWrite, Timestamp, codec, extend_export_checksum,
};

use super::retention::{Retained, Retention};
use super::{
    CommandError, CommandResult, Metadata, SUCCESS, build_command_error, build_reply, fail_storage_full,
    measure_records,
};
use crate::context::BlockContext;
use crate::cost::{DATA_BYTE_FUEL, STATE_ENTRY_FUEL};
use crate::keys::{Table, build_storage_prefix, join_key, read_record};
use crate::requests::measure_outcome;
use crate::services::Service;
use crate::storage::compute_entry_bytes;
use crate::timers::MethodTimer;
use crate::waits::{Timer, TimerKey};

/// Bounds the work of one page. An export has at most 12,288 entries per page.
const MAX_PAGE_ENTRY_COUNT: usize = 16_384;
/// Keeps an imported counter from overflowing, and exact in JavaScript.
const MAX_COUNTER: u64 = 1 << 52;

#[derive(Debug, Serialize, Deserialize)]
struct Import {
    plan: ImportPlan,
    service: Service,
    page_count: u64,
    /// The checksum of the staged pages.
    checksum: Digest,
    last_key: Option<Bytes>,
    /// The staged timers, which are not scheduled yet.
    timers: Vec<TimerKey>,
    changed_time: Timestamp,
}

/// What an import does to an existing service of its name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Replacement {
    Forbidden,
    /// It replaces that service if the export is its own, and if it has no unfinished work.
    Checked,
    Forced,
}

fn reject_page(cause: impl std::fmt::Display) -> CommandError {
    build_command_error(RejectionReason::InvalidRequest, format!("invalid page of an import: {cause}"))
}

impl BlockContext<'_> {
    pub(super) fn start_import(&mut self, name: &ServiceName, plan: ImportPlan) -> CommandResult {
        if !plan.may_replace {
            if let Some(service) = self.state.services.find_service(self.tree, name)?
                && self.read_metadata(&service)?.import_checksum == Some(plan.checksum)
            {
                return Ok(build_reply(&ImportProgress::Finished));
            }
            self.require_free_name(name)?;
        }
        let earlier_import = self.find_import(name)?;
        // The checksum does not bind the module or the formats, which another key may have chosen.
        if let Some(import) = &earlier_import
            && import.plan == (ImportPlan { may_replace: import.plan.may_replace, ..plan.clone() })
        {
            return Ok(build_reply(&ImportProgress::Staged(import.page_count)));
        }
        super::schema::check_formats(&plan.formats)
            .map_err(|cause| build_command_error(RejectionReason::InvalidRequest, cause))?;
        let module_id = self.require_module(&plan.module)?;
        self.load_schema(name, module_id)?;
        let record_bytes = measure_records(&plan.formats);
        self.check_capacity(record_bytes, false).map_err(fail_storage_full)?;
        if let Some(import) = earlier_import {
            self.discard_import(name, import)?;
        }
        self.add_group_bytes(record_bytes);
        self.acquire_module(module_id)?;
        let service = self.allocate_service(module_id);
        self.schedule_reclaim(self.state.clock.served_time, &Retained::Import(name.clone(), service.id));
        let (checksum, changed_time) = (plan.initial_checksum, self.state.clock.served_time);
        let import =
            Import { plan, service, page_count: 0, checksum, last_key: None, timers: Vec::new(), changed_time };
        self.tree.put(&Table::Import.build_name_key(name), codec::encode(&import));
        Ok(build_reply(&ImportProgress::Staged(0)))
    }

    pub(super) fn import_page(
        &mut self,
        name: &ServiceName,
        checksum: &Digest,
        index: u64,
        page: &[u8],
    ) -> CommandResult {
        let mut import = self.require_import(name, checksum)?;
        if index < import.page_count {
            return Ok(SUCCESS);
        }
        if index > import.page_count {
            return Err(reject_page(format_args!("its index is {index}; expected {}", import.page_count)));
        }
        self.charge_fuel(2 * page.len() as u64 * DATA_BYTE_FUEL);
        if !postcard::take_from_bytes(page).is_ok_and(|(count, _): (usize, _)| count <= MAX_PAGE_ENTRY_COUNT) {
            return Err(reject_page(format_args!("expected at most {MAX_PAGE_ENTRY_COUNT} entries")));
        }
        let entries: Vec<StateEntry> = codec::decode(page).map_err(reject_page)?;
        self.charge_fuel(entries.len() as u64 * STATE_ENTRY_FUEL);
        let (mut writes, mut growth_bytes) = (Vec::new(), 0);
        let storage_prefix = build_storage_prefix(import.service.id);
        // The entries that are stored once the whole page is known to fit.
        let (mut deferred_entries, mut key_bytes) = (Vec::new(), 0);
        let old_service = import.service;
        let mut timer_names = std::collections::BTreeSet::new();
        for (entry_index, entry) in entries.into_iter().enumerate() {
            let timer_name = if let StateEntry::NamedTimer { name, .. } = &entry { name.clone() } else { Bytes::new() };
            match entry {
                StateEntry::Head(ref head) => {
                    if (index, entry_index) != (0, 0)
                        || head.next_event_index.max(head.one_way_failure_count) > MAX_COUNTER
                    {
                        return Err(reject_page(format_args!(
                            "a head is not first, or has a counter over {MAX_COUNTER}"
                        )));
                    }
                    import.service.one_way_failure_count = head.one_way_failure_count;
                    self.import_event_head(&mut import.service, head);
                    deferred_entries.push(entry);
                }
                StateEntry::Event { index, ref event } => {
                    let events = &mut import.service.events;
                    if index >= events.next_index || event.value.len() > MAX_EVENT_BYTES {
                        return Err(reject_page(format_args!("event {index} is too large or follows the newest one")));
                    }
                    if events.next_index - index <= self.limits.max_retained_event_count {
                        events.usage.add_to_current_pass(event.value.len());
                        deferred_entries.push(entry);
                    }
                }
                StateEntry::IdempotencyKey { ref outcome, .. } => {
                    if measure_outcome(outcome) > MAX_PAYLOAD_BYTES as u64 {
                        return Err(reject_page("the outcome of an idempotency key is too large"));
                    }
                    key_bytes += Self::measure_key(outcome);
                    deferred_entries.push(entry);
                }
                StateEntry::KnownAccount(_) => deferred_entries.push(entry),
                StateEntry::Timer { due_time, method, argument }
                | StateEntry::NamedTimer { due_time, method, argument, .. } => {
                    let max_count = self.limits.max_service_timer_count;
                    if argument.len() > MAX_PAYLOAD_BYTES || import.timers.len() as u64 >= max_count {
                        return Err(reject_page(format_args!("a timer is too large, or there are over {max_count}")));
                    }
                    let due_time = due_time.min(self.time.add_ms(self.limits.max_timer_delay_ms));
                    let due_time = self.state.clock.convert_to_timer_time(due_time);
                    let key = TimerKey { due_time, sequence: self.state.counters.allocate_sequence() };
                    import.timers.push(key);
                    let timer = MethodTimer { method, argument, name: timer_name };
                    growth_bytes += timer.measure_size();
                    writes.push((key.build_method_key(import.service.id), timer.encode()));
                    if let Some((name_key, value)) = timer.build_name_record(import.service.id, key) {
                        if timer.name.len() > MAX_TIMER_NAME_BYTES
                            || !timer_names.insert(timer.name)
                            || self.tree.get(&name_key)?.is_some()
                        {
                            return Err(reject_page("the name of a timer is too long or not unique"));
                        }
                        writes.push((name_key, value));
                    }
                }
                StateEntry::Value { key, value } => {
                    if key.len() > MAX_KEY_BYTES
                        || value.len() > MAX_VALUE_BYTES
                        || import.last_key.as_ref() >= Some(&key)
                    {
                        return Err(reject_page("an entry is too large or out of order"));
                    }
                    let tree_key = join_key(&storage_prefix, &key);
                    growth_bytes += compute_entry_bytes(&tree_key, &value);
                    import.last_key = Some(key);
                    writes.push((tree_key, value));
                }
            }
        }
        // An exported service may have used the headroom of suspended invocations.
        let event_bytes = import.service.events.usage.compute_growth_bytes(&old_service.events.usage);
        self.check_growth(&old_service, growth_bytes as i64 + event_bytes, true).map_err(fail_storage_full)?;
        self.check_disk_growth((growth_bytes + key_bytes) as i64 + event_bytes).map_err(fail_storage_full)?;
        if key_bytes > 0 {
            self.charge_imported_keys(old_service.id, key_bytes)?.map_err(fail_storage_full)?;
        }
        self.add_group_bytes(event_bytes);
        deferred_entries.into_iter().try_for_each(|entry| self.store_deferred_entry(&import.service, entry))?;
        writes.into_iter().for_each(|(key, value)| self.tree.put_new(&key, value));
        self.state.counters.storage_bytes += growth_bytes;
        import.service.storage_bytes += growth_bytes;
        import.checksum = extend_export_checksum(&import.checksum, page);
        (import.page_count, import.changed_time) = (index + 1, self.state.clock.served_time);
        self.tree.put(&Table::Import.build_name_key(name), codec::encode(&import));
        Ok(SUCCESS)
    }

    fn store_deferred_entry(&mut self, service: &Service, entry: StateEntry) -> Result<(), StateError> {
        match entry {
            StateEntry::Head(head) => self.write_provenance(service.id, &head.provenance),
            StateEntry::Event { index, event } => self.import_event(service, index, &event),
            StateEntry::IdempotencyKey { key_digest, binding, outcome } => {
                self.import_key(service.id, &key_digest, binding, outcome);
            }
            StateEntry::KnownAccount(account) => self.import_known_account(service.id, &account)?,
            _ => unreachable!("{entry:?} is not deferred"),
        }
        Ok(())
    }

    pub(super) fn finish_import(
        &mut self,
        name: &ServiceName,
        checksum: &Digest,
        replacement: Replacement,
        is_paused: bool,
    ) -> CommandResult {
        let import = self.require_import(name, checksum)?;
        if import.checksum != *checksum {
            let message = format!("the {} staged pages do not have the checksum {checksum}", import.page_count);
            return Err(build_command_error(RejectionReason::InvalidRequest, message));
        }
        let mut controllers = Vec::new();
        if replacement != Replacement::Forbidden
            && let Some(replaced) = self.state.services.find_service(self.tree, name)?
        {
            if replacement == Replacement::Checked {
                self.require_same_service(name, &replaced, &import)?;
                self.require_no_work(name)?;
            }
            controllers = self.read_metadata(&replaced)?.controllers;
            self.delete_service(name)?;
        }
        self.require_free_name(name)?;
        self.close_import(name, &import);
        let service = Service { timer_count: import.timers.len() as u64, ..import.service };
        self.state.services.set_service(name, Some(service));
        self.state.scheduler.set_paused(name, is_paused);
        // Replicas may still hold the leases of an earlier service of this name.
        self.output.events.revoke_leases(name, &service);
        let (formats, deployed_time, import_checksum) = (import.plan.formats, self.time, Some(*checksum));
        self.index_controllers(name, &controllers, true);
        self.write_metadata(
            &service,
            &Metadata { controllers, previous_module_id: None, deployed_time, formats, import_checksum },
            0,
        );
        Ok(SUCCESS)
    }

    /// Rejects `import` unless it has created `replaced`, or is the export of a service with its name and type.
    fn require_same_service(&self, name: &ServiceName, replaced: &Service, import: &Import) -> CommandResult<()> {
        if self.read_metadata(replaced)?.import_checksum == Some(import.checksum) {
            return Ok(());
        }
        let old_type = self.find_schema(replaced.module_id)?.unwrap_or_default().service_type;
        let new_type = self.find_schema(import.service.module_id)?.unwrap_or_default().service_type;
        let cause = match self.find_provenance(import.service.id)? {
            None => "does not name its service".to_owned(),
            Some(provenance) if provenance.source != *name => format!("is that of the service {}", provenance.source),
            Some(_) if old_type != new_type => format!("has the service type {new_type:?} instead of {old_type:?}"),
            Some(_) => return Ok(()),
        };
        let message = format!("the export {cause}; check the file, or replace {name} with --force");
        Err(build_command_error(RejectionReason::Conflict, message))
    }

    pub(super) fn cancel_import(&mut self, name: &ServiceName) -> CommandResult {
        if let Some(import) = self.find_import(name)? {
            self.discard_import(name, import)?;
        }
        Ok(SUCCESS)
    }

    /// Discards the import with the service ID `id` if it has had no page for long enough.
    pub(super) fn reclaim_import(&mut self, name: &ServiceName, id: u64) -> Result<Retention, StateError> {
        match self.find_import(name)?.filter(|import| import.service.id == id) {
            Some(import) if !self.is_reclaim_due(import.changed_time) => Ok(Retention::Since(import.changed_time)),
            Some(import) => self.discard_import(name, import).map(|()| Retention::Ended),
            None => Ok(Retention::Ended),
        }
    }

    /// Treats the staged state as a deleted service, whose timers do nothing but free their space.
    fn discard_import(&mut self, name: &ServiceName, import: Import) -> Result<(), StateError> {
        self.close_import(name, &import);
        self.start_reclaiming(&import.service);
        self.release_module(import.service.module_id)
    }

    fn close_import(&mut self, name: &ServiceName, import: &Import) {
        self.tree.delete(&Table::Import.build_name_key(name));
        self.add_group_bytes(-measure_records(&import.plan.formats));
        self.charge_fuel(import.timers.len() as u64 * STATE_ENTRY_FUEL);
        for key in &import.timers {
            self.insert_timer(*key, &Timer::Method(name.clone(), import.service.id));
        }
    }

    fn find_import(&self, name: &ServiceName) -> Result<Option<Import>, StateError> {
        read_record(self.tree, &Table::Import.build_name_key(name))
    }

    fn require_import(&self, name: &ServiceName, checksum: &Digest) -> CommandResult<Import> {
        self.find_import(name)?.filter(|import| import.plan.checksum == *checksum).ok_or_else(|| {
            build_command_error(
                RejectionReason::Conflict,
                format!("the import into {name} was finished, cancelled or replaced"),
            )
        })
    }
}
