//! The removal of deleted bytes from the files of a group.

use serde::{Deserialize, Serialize};

use crate::Height;

/// The reply to [`crate::Action::Scrub`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScrubPhase {
    /// The group deletes the entries of range deletions, purges, deleted services and ended exports, or waits for an earlier move.
    Erasing,
    /// The group merges all its tables.
    Merging {
        /// The last block whose checkpoint, if it has one, starts that merge.
        start_height: Height,
        /// The size of the tables that remain to merge, once that checkpoint is named.
        remaining_bytes: Option<u64>,
    },
    /// No checkpoint from this height on holds what was deleted before the scrub.
    Merged(Height),
}
