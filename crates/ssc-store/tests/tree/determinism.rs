//! Results, summaries and files depend on the committed blocks alone.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use ssc_store::{MemoryFileSystem, StateTree, TreeSettings};
use ssc_types::MemoryState;

use crate::harness::{History, MAX_UNCOMMITTED_BLOCKS, Replica, compare_reads, generate_block, scan_all};

/// Executes blocks of a fork on top of `state`, possibly leaves the last one unfinished, and rolls them back.
fn execute_fork(replica: &mut Replica, mut state: MemoryState) {
    let base_height = replica.tree.get_height();
    for height in base_height + 1..=replica.tree.get_committed_height() + MAX_UNCOMMITTED_BLOCKS {
        let mut block = generate_block(&mut replica.random, height, &mut state);
        block.info.log_bytes *= replica.random.random_range(1..100);
        replica.begin_block(&block).unwrap();
        compare_reads(&replica.tree, &state, &mut replica.random);
        if replica.random.random_bool(0.2) {
            break;
        }
        replica.tree.finish_block();
        replica.run_job().unwrap();
    }
    replica.tree.roll_back(base_height);
}

#[test]
fn rollbacks_and_job_timing_change_nothing() {
    for seed in 0..12 {
        let history = History::generate(seed, 600);
        let mut replica = Replica::open(&MemoryFileSystem::new(), &history.limits, seed + 1000).unwrap();
        let mut state = MemoryState::default();
        for height in 1..=history.get_height() {
            replica.replay(&history, height).unwrap();
            history.advance_state(&mut state, height);
            if replica.random.random_bool(0.2) {
                execute_fork(&mut replica, state.clone());
            }
            compare_reads(&replica.tree, &state, &mut replica.random);
        }
        replica.finish_history(&history);
    }
}

#[test]
fn jobs_that_overlap_their_reads_write_the_same_files() {
    for seed in 0..6 {
        let (history, file_system) = (History::generate(seed, 600), MemoryFileSystem::new());
        let mut replica = Replica::open(&file_system, &history.limits, seed).unwrap();
        let settings = TreeSettings { read_thread_count: 4, ..TreeSettings::default() };
        replica.tree = StateTree::open(Arc::new(file_system.clone()), settings, &history.limits).unwrap();
        file_system.set_read_duration(Some(Duration::from_secs(1)));
        replica.finish_history(&history);
    }
}

#[test]
fn replay_from_each_checkpoint_reproduces_all_summaries() {
    for seed in 0..6 {
        let history = History::generate(seed, 300);
        let mut replica = Replica::open(&MemoryFileSystem::new(), &history.limits, seed).unwrap();
        let mut checkpoint_count = 0;
        for block in &history.blocks {
            let previous = replica.tree.get_durable_checkpoint();
            replica.apply_block(block).unwrap();
            let checkpoint = replica.tree.get_durable_checkpoint();
            if checkpoint != previous {
                let copy = MemoryFileSystem::new();
                copy.restore_snapshot(&replica.file_system.take_snapshot());
                let mut restarted = Replica::open(&copy, &history.limits, checkpoint.height).unwrap();
                assert_eq!(restarted.tree.get_height(), checkpoint.height);
                assert_eq!(restarted.tree.get_checkpoint_annotation().unwrap(), checkpoint.height.to_string());
                assert_eq!(scan_all(&restarted.tree), scan_all(&history.compute_state(checkpoint.height)));
                restarted.finish_history(&history);
                checkpoint_count += 1;
            }
        }
        assert!(checkpoint_count >= 5, "seed {seed} made only {checkpoint_count} checkpoints");
    }
}
