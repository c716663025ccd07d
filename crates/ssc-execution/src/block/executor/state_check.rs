//! Checks the invariant of [`crate::state::description`] in tests and simulations.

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
