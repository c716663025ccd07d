//! Invocations that an earlier protocol version has suspended.

use ssc_types::StateError;

use crate::context::BlockContext;
use crate::keys::{Table, read_record};
use crate::task::InvocationKey;

impl BlockContext<'_> {
    /// Returns the module that was deployed at the migration, if the invocation `key` was suspended then.
    pub fn find_migrated_module(&self, key: InvocationKey) -> Result<Option<u64>, StateError> {
        let record = read_record::<(u64, u64)>(self.tree, &Table::MigratedInvocations.build_key(&[key.service_id]))?;
        Ok(record.filter(|(last_id, _)| key.invocation_id <= *last_id).map(|(_, module_id)| module_id))
    }
}
