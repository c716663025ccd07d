//! A corrupt state file stops the block and never becomes the result of a service.

use ssc_execution::ExecutionError;
use ssc_store::{FileSystem, MemoryFileSystem};
use ssc_types::*;

use crate::harness::*;

#[test]
fn block_that_reads_a_corrupt_file_has_no_effect_and_can_be_repeated() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    cluster.submit_update(&service, "append_after_sleep", ("suspended", 1_000_000));
    for _ in 0..40 {
        cluster.run_update(&service, "replace_blob", (Bytes::from(vec![1; 20_000]),));
    }
    cluster.submit_update(&service, "append_to_all", ([&service], 3));
    cluster.submit_update(&service, "replace_blob", (Bytes::new(),));
    let payload = std::mem::take(&mut cluster.groups[0].payload);
    let snapshot = cluster.groups[0].replica.file_system.take_snapshot();
    let open_replica = || {
        let file_system = MemoryFileSystem::new();
        file_system.restore_snapshot(&snapshot);
        Replica::open(&cluster.registry, GroupId(0), file_system)
    };
    let expected = open_replica().execute_block(cluster.time, Some(&payload)).header;

    let mut replica = open_replica();
    let (parent, file_system) = (replica.executor.get_header().clone(), replica.file_system.clone());
    let flip_bits = || {
        for name in file_system.list_files().unwrap() {
            (0..400).for_each(|index| _ = file_system.flip_bit(&name, index * 8009));
        }
    };
    flip_bits();
    for _ in 0..2 {
        let error = replica.try_execute_block(cluster.time, Some(&payload)).unwrap_err();
        assert!(matches!(error, ExecutionError::State(StateError::CorruptFile(_))), "{error}");
        assert_eq!((replica.executor.get_header(), replica.executor.get_tree().get_height()), (&parent, parent.height));
    }
    flip_bits();
    replica.executor.get_tree_mut().handle_file_repaired();
    assert_eq!(replica.execute_block(cluster.time, Some(&payload)).header, expected);
}
