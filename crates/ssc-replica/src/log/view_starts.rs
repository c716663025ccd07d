//! The first certified block of each recent view, which the log keeps when it trims those blocks.
//!
//! A leader resigns after a restart, so a history that continues from old copies begins with a new view. These blocks
//! therefore show a fork at any later height.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use ssc_consensus::{Block, BlockId};
use ssc_types::Height;

const MAX_VIEW_COUNT: usize = 256;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ViewStarts(BTreeMap<Height, BlockId>);

impl ViewStarts {
    /// Returns the ID of `block` if no ancestor but the genesis has its view.
    pub fn find_start(block: &Block) -> Option<BlockId> {
        (block.parent_view < block.view || block.height == 1).then(|| block.get_id())
    }

    /// Adds a certified result of [`Self::find_start`].
    pub fn extend_starts(&mut self, start: Option<BlockId>) {
        self.0.extend(start.map(|start| (start.rank.height, start)));
        if self.0.len() > MAX_VIEW_COUNT {
            self.0.pop_first();
        }
    }

    pub fn get_newest_start(&self) -> Option<BlockId> {
        self.0.last_key_value().map(|(_, start)| *start)
    }

    /// Returns the newest start at or below `height`, and the oldest one above it.
    pub fn iter_adjacent_starts(&self, height: Height) -> impl Iterator<Item = BlockId> {
        let above = self.0.range(height.saturating_add(1)..).next();
        self.0.range(..=height).next_back().into_iter().chain(above).map(|(_, start)| *start)
    }

    /// Returns whether the view of `start` begins with another block.
    pub fn has_other_start(&self, start: BlockId) -> bool {
        self.iter_adjacent_starts(start.rank.height).any(|own| own.rank.view == start.rank.view && own != start)
    }
}
