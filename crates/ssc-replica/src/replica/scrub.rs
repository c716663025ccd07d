//! The local part of a scrub: the removal of the log and the files that precede a merged checkpoint.

use ssc_types::Height;

use super::Replica;

/// The last scrub that an operator has asked this process for.
pub(super) struct LocalScrub {
    height: Height,
    is_finished: bool,
}

impl Replica {
    /// Returns whether no file holds a block that was logged before this replica reached `height`, or a table of an earlier
    /// checkpoint. It takes further checkpoints until that holds.
    pub(super) fn poll_scrub(&mut self, height: Height) -> bool {
        if self.scrub.as_ref().is_none_or(|scrub| scrub.height < height) {
            if self.state.get_pipeline().is_none_or(|pipeline| pipeline.get_applied_header().height < height) {
                return false;
            }
            self.scrub = Some(LocalScrub { height, is_finished: false });
            self.log.log.retire_segments();
        }
        self.scrub.as_ref().is_some_and(|scrub| scrub.is_finished)
    }

    pub(super) fn update_scrub(&mut self) {
        if let Some(scrub) = self.scrub.as_mut().filter(|scrub| !scrub.is_finished)
            && let Some(pipeline) = self.state.get_pipeline()
        {
            scrub.is_finished =
                !self.log.log.has_retired_segments() && pipeline.executor.has_deleted_files_before(scrub.height);
        }
    }
}
