//! Deletes dead rows and purged events in bounded steps; see [`crate::state::erasure`]. The services take turns.

use std::collections::BTreeSet;

use ssc_types::{Event, ServiceName, StateError, StateRead, StateWrite};

use crate::block::context::BlockContext;
use crate::guest::storage::{STEP_COST_BYTES, StorageEffects, StorageView, compute_entry_bytes};
use crate::lifecycle::export::save_erased_preimages;
use crate::lifecycle::reclaim::{STAGE_BUDGET_BYTES, read_page};
use crate::resources::cost::ENTRY_COST_BYTES;
use crate::state::erasure::{PurgedEvents, RESERVED_PREFIX};
use crate::state::keys::{Key, Table, build_storage_prefix, decode_record, join_key, read_record, scan_records};
use crate::state::ring_usage::RingUsage;
use crate::state::services::Service;

impl BlockContext<'_> {
    pub fn erase_dead_entries(&mut self) -> Result<(), StateError> {
        if !self.state.services.has_erasing_services || self.compute_stage_budget_bytes() == 0 {
            return Ok(());
        }
        let (cursor_key, mut budget_bytes) = (Table::Erasure.build_key(&[]), STAGE_BUDGET_BYTES);
        let (mut last_name, mut first_skipped_name) = (read_record(self.tree, &cursor_key)?, None);
        while budget_bytes > 0 {
            let next_name = self.find_erasing_service(last_name.as_ref())?;
            let next_name = if next_name.is_some() { next_name } else { self.find_erasing_service(None)? };
            let previous_name = std::mem::replace(&mut last_name, next_name);
            let has_full_budget = budget_bytes == STAGE_BUDGET_BYTES;
            let Some(name) = &last_name else { break };
            budget_bytes = budget_bytes.saturating_sub(STEP_COST_BYTES);
            if self.state.moves.is_throttled(name) {
                if first_skipped_name.as_ref() == Some(name) {
                    break;
                }
                first_skipped_name.get_or_insert_with(|| name.clone());
                continue;
            }
            first_skipped_name = None;
            let service = self.state.services.find_service(self.tree, name)?.filter(|service| service.is_erasing);
            if service.map_or(Ok(true), |service| self.erase_service_entries(name, service, &mut budget_bytes))? {
                self.tree.delete(&Table::Erasure.build_name_key(name));
            } else if budget_bytes == 0 && !has_full_budget {
                // It keeps its turn. Otherwise it could get only what another service leaves of each step.
                last_name = previous_name;
            }
        }
        match &last_name {
            Some(name) => self.tree.put_record(&cursor_key, name, false),
            None => self.tree.delete(&cursor_key),
        }
        self.state.services.has_erasing_services = last_name.is_some();
        Ok(())
    }

    /// Erases the dead entries of `name` that the tasks of this block can have added, and more in each step of the stages. It must
    /// follow the tasks. So calling it in each block leaves the service without one at the end of some block, however much it keeps removing.
    pub fn drain_dead_entries(&mut self, name: &ServiceName) -> Result<(), StateError> {
        let mut budget_bytes = self.compute_drain_budget_bytes(name)?;
        self.erase_within_budget(name, &mut budget_bytes).map(drop)
    }

    /// As [`Self::drain_dead_entries`], for each service after `last_name` with an ID up to `last_service_id` in turn. It advances
    /// `last_name` past those without a dead entry, and returns whether none remains.
    pub fn drain_erasing_services(
        &mut self,
        last_service_id: u64,
        last_name: &mut Option<ServiceName>,
    ) -> Result<bool, StateError> {
        let mut remaining_bytes = None;
        while let Some(name) = self.find_erasing_service(last_name.as_ref())? {
            let mut budget_bytes = remaining_bytes.map_or_else(|| self.compute_drain_budget_bytes(&name), Ok)?;
            let service = self.state.services.find_service(self.tree, &name)?;
            let is_awaited = service.is_some_and(|service| service.id <= last_service_id);
            if budget_bytes == 0 || (is_awaited && !self.erase_within_budget(&name, &mut budget_bytes)?) {
                return Ok(false);
            }
            (*last_name, remaining_bytes) = (Some(name), Some(budget_bytes.saturating_sub(STEP_COST_BYTES)));
        }
        Ok(true)
    }

    /// Returns the usual budget of a block, plus what it takes to erase the rows and events that this block has stored for `name`.
    fn compute_drain_budget_bytes(&mut self, name: &ServiceName) -> Result<u64, StateError> {
        if self.compute_task_budget_bytes() == 0 {
            return Ok(0);
        }
        let usual_bytes = if self.compute_stage_budget_bytes() == 0 { 0 } else { STAGE_BUDGET_BYTES };
        let service = self.state.services.find_service(self.tree, name)?.filter(|service| service.is_erasing);
        let Some(service) = service else { return Ok(usual_bytes) };
        let (prefixes, mut keys) =
            ([build_storage_prefix(service.id), Table::Event.build_key(&[service.id])], BTreeSet::new());
        self.tree.visit_written_keys(|key| {
            keys.extend(prefixes.iter().any(|prefix| key.starts_with(prefix)).then(|| Key::from_slice(key)))
        });
        keys.iter().try_fold(usual_bytes, |budget_bytes, key| {
            let is_tombstone = key[prefixes[0].len().min(key.len())..].starts_with(&RESERVED_PREFIX);
            let cost_bytes = if is_tombstone { STEP_COST_BYTES } else { ENTRY_COST_BYTES };
            let entry_bytes = self.tree.get(key)?.map(|value| compute_entry_bytes(key, &value) + cost_bytes);
            Ok(budget_bytes + entry_bytes.unwrap_or(0))
        })
    }

    /// Returns whether `name` has no dead entry.
    fn erase_within_budget(&mut self, name: &ServiceName, budget_bytes: &mut u64) -> Result<bool, StateError> {
        while let Some(service) =
            self.state.services.find_service(self.tree, name)?.filter(|service| service.is_erasing)
        {
            if *budget_bytes == 0 || self.state.moves.is_throttled(name) {
                return Ok(false);
            }
            self.erase_service_entries(name, service, budget_bytes)?;
        }
        Ok(true)
    }

    fn find_erasing_service(&self, last_name: Option<&ServiceName>) -> Result<Option<ServiceName>, StateError> {
        let last_key =
            last_name.map_or_else(|| Table::Erasure.build_key(&[]), |name| Table::Erasure.build_name_key(name));
        let mut name = None;
        scan_records(self.tree, &join_key(&last_key, &[0]), &Table::Erasure.get_end_key(), |key, value| {
            name = Some(decode_record(key, value)?);
            Ok(false)
        })?;
        Ok(name)
    }

    /// Returns whether nothing remains to erase.
    fn erase_service_entries(
        &mut self,
        name: &ServiceName,
        mut service: Service,
        budget_bytes: &mut u64,
    ) -> Result<bool, StateError> {
        let (has_tombstones, purged_events) = self.change_storage(&mut service, |storage| {
            let has_tombstones = storage.erase_dead_rows(budget_bytes)?;
            Ok((has_tombstones, if has_tombstones { None } else { storage.read_purged_events()? }))
        })?;
        service.is_erasing = has_tombstones;
        if let Some(events) = purged_events {
            let events = self.erase_purged_events(&mut service, events, budget_bytes)?;
            service.is_erasing = !events.is_empty();
            self.change_storage(&mut service, |storage| storage.write_purged_events(events))?;
        }
        self.state.services.set_service(name, Some(service));
        Ok(!service.is_erasing)
    }

    /// Deletes the oldest of `events` up to the end of the ring, and returns the rest.
    fn erase_purged_events(
        &mut self,
        service: &mut Service,
        events: PurgedEvents,
        budget_bytes: &mut u64,
    ) -> Result<PurgedEvents, StateError> {
        let ring_length = self.limits.max_retained_event_count;
        let start_index = events.start.max(service.events.next_index.saturating_sub(ring_length)).min(events.end);
        let pass_index = start_index - start_index % ring_length;
        let end_index = events.end.min(pass_index + ring_length);
        let [start, end] =
            [start_index, end_index].map(|index| Table::Event.build_key(&[service.id, index - pass_index]));
        let page = read_page(self, &start, &end, budget_bytes)?;
        let keys: Vec<Key> = page.entries.into_iter().map(|(key, _)| key).collect();
        if service.snapshot_id != 0 {
            save_erased_preimages(self, service, keys.clone())?;
        }
        let (mut usage, is_current_pass) =
            (service.events.usage, pass_index + ring_length >= service.events.next_index);
        for key in &keys {
            let event: Option<Event> = read_record(self.tree, key)?;
            event.inspect(|event| usage.remove_record(is_current_pass, event.value.len()));
            self.tree.delete(key);
        }
        let next_index =
            page.next_key.map_or(end_index, |key| pass_index + crate::state::keys::read_key_number(&key, 1));
        if next_index == service.events.next_index {
            usage = RingUsage::default();
        } else if is_current_pass || next_index == pass_index + ring_length {
            usage.clear_previous_pass();
        }
        self.add_group_bytes(usage.compute_growth_bytes(&service.events.usage));
        service.events.usage = usage;
        Ok(next_index..events.end)
    }

    /// Runs `change` on the storage of `service` like a transaction, and commits it.
    fn change_storage<T>(
        &mut self,
        service: &mut Service,
        change: impl FnOnce(&mut StorageView<ssc_store::StateTree>) -> Result<T, StateError>,
    ) -> Result<T, StateError> {
        self.state.service_states.activate_service(self.tree, service.id)?;
        let mut storage = self.state.service_states.begin_transaction(&*self.tree, service)?;
        let result = change(&mut storage)?;
        let effects @ StorageEffects { growth_bytes, key_bytes, .. } = &storage.effects.clone();
        if service.snapshot_id != 0 {
            let keys = self.state.service_states.list_written_keys(effects);
            save_erased_preimages(self, service, keys)?;
        }
        self.state.service_states.commit_writes(effects);
        self.state.service_states.flush_writes(self.tree)?;
        self.add_write_debt(*key_bytes, self.compute_write_budget_bytes());
        self.add_group_bytes(*growth_bytes);
        service.storage_bytes = service.storage_bytes.strict_add_signed(*growth_bytes);
        Ok(result)
    }
}
