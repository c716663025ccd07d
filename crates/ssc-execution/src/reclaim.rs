//! The gradual removal of deleted services: first their invocations are aborted, then their storage is deleted.
//!
//! Aborting takes precedence over all storage, so that a large service does not delay the callers of another.

use ssc_types::{Bytes, StateError, StateWrite};

use crate::context::BlockContext;
use crate::keys::{Key, Table, build_storage_end, build_storage_prefix, read_key_number, scan_records};
use crate::storage::compute_entry_bytes;
use crate::task::InvocationKey;

/// The size of the entries that one block visits in each of the two stages.
pub const STAGE_BUDGET_BYTES: u64 = 2 << 20;
/// What visiting an entry counts beside its size.
const ENTRY_COST_BYTES: u64 = 1 << 10;

/// The entries that one step visits, with their sizes, and the key at which the next step starts.
pub struct Page {
    pub entries: Vec<(Key, u64)>,
    pub next_key: Option<Key>,
}

impl BlockContext<'_> {
    /// Starts the removal of the service `service_id`, to which no name refers.
    pub fn start_reclaiming(&mut self, service_id: u64) {
        self.state.counters.deleted_service_count += 1;
        self.advance_cursor(Table::AbortingService, service_id, Some(Table::Invocation.build_key(&[service_id])));
    }

    pub fn reclaim_deleted_services(&mut self) -> Result<(), StateError> {
        if self.state.counters.deleted_service_count == 0 {
            return Ok(());
        }
        let mut budget_bytes = STAGE_BUDGET_BYTES;
        for (service_id, cursor) in self.list_cursors(Table::AbortingService)? {
            let page = self.read_page(&cursor, &Table::Invocation.build_key(&[service_id + 1]), &mut budget_bytes)?;
            for (key, _) in page.entries {
                self.abort_invocation(InvocationKey { service_id, invocation_id: read_key_number(&key, 1) })?;
            }
            if !self.advance_cursor(Table::AbortingService, service_id, page.next_key) {
                break;
            }
            self.advance_cursor(Table::ErasingService, service_id, Some(build_storage_prefix(service_id)));
        }
        let mut budget_bytes = STAGE_BUDGET_BYTES;
        for (service_id, cursor) in self.list_cursors(Table::ErasingService)? {
            let page = self.read_page(&cursor, &build_storage_end(service_id), &mut budget_bytes)?;
            for (key, entry_bytes) in page.entries {
                self.tree.delete(&key);
                self.state.counters.storage_bytes -= entry_bytes;
            }
            if !self.advance_cursor(Table::ErasingService, service_id, page.next_key) {
                break;
            }
            self.state.counters.deleted_service_count -= 1;
            budget_bytes = budget_bytes.saturating_sub(self.delete_log(service_id)? * ENTRY_COST_BYTES);
            if budget_bytes == 0 {
                break;
            }
        }
        Ok(())
    }

    /// Returns the first services in the stage `table`, each with its next key.
    fn list_cursors(&self, table: Table) -> Result<Vec<(u64, Key)>, StateError> {
        let mut cursors = Vec::new();
        scan_records(self.tree, &table.build_key(&[]), &table.get_end_key(), |key, cursor| {
            cursors.push((read_key_number(key, 0), Key::from_slice(cursor)));
            Ok(cursors.len() < 256)
        })?;
        Ok(cursors)
    }

    /// Stores `next_key`, or removes the service from the stage `table` and returns `true` if there is none.
    fn advance_cursor(&mut self, table: Table, service_id: u64, next_key: Option<Key>) -> bool {
        let key = table.build_key(&[service_id]);
        match &next_key {
            Some(next_key) => self.tree.put(&key, Bytes::copy_from_slice(next_key)),
            None => self.tree.delete(&key),
        }
        next_key.is_none()
    }

    pub fn read_page(&self, start: &[u8], end: &[u8], budget_bytes: &mut u64) -> Result<Page, StateError> {
        let mut page = Page { entries: Vec::new(), next_key: None };
        scan_records(self.tree, start, end, |key, value| {
            if *budget_bytes == 0 {
                page.next_key = Some(Key::from_slice(key));
                return Ok(false);
            }
            let entry_bytes = compute_entry_bytes(key, value);
            *budget_bytes = budget_bytes.saturating_sub(entry_bytes + ENTRY_COST_BYTES);
            page.entries.push((Key::from_slice(key), entry_bytes));
            Ok(true)
        })?;
        Ok(page)
    }
}
