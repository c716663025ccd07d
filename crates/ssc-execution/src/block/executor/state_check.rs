//! Checks the invariants of blocks, such as that of [`crate::state::description`], in tests and simulations.

use ssc_types::StateError;

use super::Executor;
use crate::block::group_state::GroupState;
use crate::state::description::StateDescription;

impl Executor {
    /// With `is_enabled`, each block panics unless the state in memory equals the one that a restart would load.
    ///
    /// The check takes as long as that load, and reads through the caches of the state tree. A read error skips it.
    pub fn set_state_check(&mut self, is_enabled: bool) {
        self.is_state_checked = is_enabled;
    }

    /// With `is_enabled`, each hit of the query cache and each result of a worker runs again, and a block panics unless the
    /// outcome, the effects and the cost are equal. It also panics if it has written more bytes than it has counted.
    pub fn set_block_checks(&mut self, is_enabled: bool) {
        self.has_block_checks = is_enabled;
    }

    pub(super) fn assert_writes_are_counted(&mut self) {
        let counted_bytes = self.state.as_ref().map_or(0, |state| state.disk.get_counted_bytes());
        let written_bytes = self.tree.measure_written_bytes();
        assert!(
            written_bytes <= counted_bytes,
            "a block has written {written_bytes} bytes, and counted {counted_bytes}"
        );
    }

    pub(super) fn assert_state_is_stored(&self) {
        if let Some(state) = &self.state
            && let Ok(Some(difference)) = self.find_unstored_state(state)
        {
            panic!("after block {} of group {}, {difference}", self.header.height, self.group);
        }
    }

    fn find_unstored_state(&self, state: &GroupState) -> Result<Option<String>, StateError> {
        let loaded = GroupState::load(&self.genesis, (self.group, self.protocol_version), &self.tree, None)?;
        Ok(StateDescription::new(state, &self.tree)?.find_difference(&StateDescription::new(&loaded, &self.tree)?))
    }
}
