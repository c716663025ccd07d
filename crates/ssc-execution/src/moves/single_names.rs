//! The names that were moved singly to a group whose slots have followed them.
//!
//! A route of one hash is the only record of a single move. It merges with the slots around it when they arrive, so the
//! group records it then, and leaves it out when those slots move on.

use ssc_types::{Bytes, HashRange, HashRanges, StateError, StateWrite};

use super::build_prefix_end;
use crate::block::context::BlockContext;
use crate::state::keys::{Table, read_key_number, scan_records};

/// Records the single names of this group whose routes will merge with those of `names`.
pub(super) fn record_single_names(context: &mut BlockContext, names: &HashRanges) {
    let neighbours =
        names.get_ranges().iter().flat_map(|range| [range.first.checked_sub(1), range.last.checked_add(1)]);
    for hash in neighbours.flatten() {
        let route = context.state.moves.routes.find_route(hash);
        if (route.group, route.range) == (context.group, HashRange::from_hash(hash)) {
            context.tree.put(&Table::SingleName.build_key(&[hash]), Bytes::new());
        }
    }
}

/// Returns the recorded names in `range`.
pub(super) fn list_single_names(context: &BlockContext, range: HashRange) -> Result<HashRanges, StateError> {
    let [start, last] = [range.first, range.last].map(|hash| Table::SingleName.build_key(&[hash]));
    let mut ranges = Vec::new();
    scan_records(context.tree, &start, &build_prefix_end(&last), |key, _| {
        ranges.push(HashRange::from_hash(read_key_number(key, 0)));
        Ok(true)
    })?;
    Ok(ranges.into())
}

/// Deletes the records of `names`, which leave this group.
pub(super) fn remove_single_names(context: &mut BlockContext, names: &HashRanges) -> Result<(), StateError> {
    for range in names.get_ranges() {
        for single in list_single_names(context, *range)?.get_ranges() {
            context.tree.delete(&Table::SingleName.build_key(&[single.first]));
        }
    }
    Ok(())
}
