//! Checkpoints adapt to the disks of a group, and do not coincide with those of other groups.

use ssc_store::{BlockInfo, MemoryFileSystem};
use ssc_types::{GroupId, Height, Limits, Timestamp};

use crate::harness::{Block, Operation, Replica};

const FLUSH_BYTES: u64 = 100_000;

/// Returns the heights of the checkpoints among 500 blocks that each write a hundredth of `flush_bytes`.
fn list_checkpoints(group: u16, capacity_bytes: u64, block_interval_ms: u64) -> Vec<Height> {
    let limits = Limits { flush_bytes: FLUSH_BYTES, ..Limits::default() };
    let mut replica = Replica::open(&MemoryFileSystem::new(), &limits, 0).unwrap();
    let mut heights = Vec::from_iter((1..=500u64).map(|height| {
        let info =
            BlockInfo { height, time: Timestamp(height * block_interval_ms), log_bytes: 0, executes_nothing: false };
        let writes = vec![(height.to_be_bytes().to_vec(), Operation::Put(vec![0; 896].into()))];
        replica.begin_block(&Block { info, writes }).unwrap();
        replica.tree.adapt_checkpoints(GroupId(group), capacity_bytes);
        let summary = replica.tree.finish_block();
        replica.commit_up_to(height);
        summary.checkpoint.height
    }));
    heights.dedup();
    heights.split_off(1)
}

#[test]
fn checkpoints_shrink_with_the_disks() {
    assert_eq!(list_checkpoints(0, u64::MAX, 1)[..2], [100, 200]);
    assert_eq!(list_checkpoints(0, 32 * FLUSH_BYTES, 1)[..2], [25, 50]);
}

#[test]
fn groups_with_equal_writes_take_checkpoints_at_different_times() {
    // The size of the writes causes the checkpoints in the first case, and block time in the second.
    for block_interval_ms in [1, 200] {
        let mut heights = Vec::from_iter((0..4).flat_map(|group| list_checkpoints(group, u64::MAX, block_interval_ms)));
        heights.retain(|height| *height > 200);
        heights.sort_unstable();
        assert!(heights.len() >= 8 && heights.is_sorted_by(|first, second| first + 5 <= *second), "{heights:?}");
    }
}
