//! Jobs pause only while they are ahead of the blocks.

use std::cell::Cell;
use std::sync::Arc;

use ssc_store::{BlockInfo, MemoryFileSystem, StateTree, TreeSettings};
use ssc_types::{Limits, StateWrite, Timestamp};

thread_local! {
    static PAUSE_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// Writes a hundredth of a memtable.
fn apply_block(tree: &mut StateTree) {
    let height = tree.get_height() + 1;
    tree.begin_block(BlockInfo { height, time: Timestamp(height), log_bytes: 0, executes_nothing: false });
    (0..40).for_each(|index| tree.put(&(40 * height + index).to_be_bytes(), vec![0; 896].into()));
    tree.finish_block();
    tree.commit_block(height, Default::default());
}

/// Returns the pauses of a flush that starts `delay_block_count` blocks after its checkpoint was taken.
fn count_flush_pauses(delay_block_count: u64) -> u64 {
    let settings = TreeSettings { sleep: Some(|_| PAUSE_COUNT.set(PAUSE_COUNT.get() + 1)), ..TreeSettings::default() };
    let limits = Limits { flush_bytes: 4_000_000, ..Limits::default() };
    let mut tree = StateTree::open(Arc::new(MemoryFileSystem::new()), settings, &limits).unwrap();
    (0..100 + delay_block_count).for_each(|_| apply_block(&mut tree));
    tree.poll_job().unwrap().run();
    PAUSE_COUNT.take()
}

#[test]
fn flush_pauses_a_bounded_number_of_times_per_block_and_never_while_it_lags() {
    assert_eq!([0, 30].map(count_flush_pauses), [50, 0]);
}
