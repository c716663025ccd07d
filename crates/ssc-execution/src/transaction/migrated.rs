//! Invocations that an earlier protocol version has suspended.

use ssc_types::StateError;

use crate::context::BlockContext;
use crate::keys::{Table, read_record};
use crate::services::Service;

impl BlockContext<'_> {
    /// Returns whether an earlier version has deployed the module of `service` beside invocation `invocation_id`.
    /// That version promised to finish the invocation, and refused no upgrade for its sake.
    pub(super) fn is_upgrade_before_migration(
        &self,
        service: &Service,
        invocation_id: u64,
    ) -> Result<bool, StateError> {
        let record = read_record::<(u64, u64)>(self.tree, &Table::MigratedInvocations.build_key(&[service.id]))?;
        Ok(record.is_some_and(|(last_id, module_id)| invocation_id <= last_id && module_id == service.module_id))
    }
}
