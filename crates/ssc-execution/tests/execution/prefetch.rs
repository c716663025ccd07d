//! Probing a block overlaps its reads from the disk, and changes no header.

use ssc_store::MemoryFileSystem;
use ssc_types::*;

use crate::harness::*;

const SERVICE_COUNT: usize = 400;

#[test]
fn reads_of_updates_calls_and_queries_are_prefetched_without_effects() {
    let mut cluster = Cluster::new(1, build_limits());
    let names = Vec::from_iter((0..SERVICE_COUNT).map(|index| format!("dev/cold/{index}")));
    cluster.deploy_services(&names, TEST_SERVICE, ());
    for names in names.chunks(10) {
        for name in names {
            cluster.submit_update(name, "replace_blob", (Bytes::from(vec![1; 2000]),));
            cluster.submit_update(name, "append", ("x".repeat(2000),));
        }
        cluster.run_rounds(1);
    }
    let payloads = Vec::from_iter(names[..SERVICE_COUNT / 2].chunks(50).map(|names| {
        for names in names.chunks(5) {
            cluster.submit_update(&names[0], "replace_blob", (Bytes::new(),));
            cluster.submit_update(&names[1], "append_to_all", (&names[2..4], 2));
            cluster.submit_query(&names[4], "list_lines", ());
        }
        std::mem::take(&mut cluster.groups[0].payload)
    }));

    let snapshot = cluster.groups[0].replica.file_system.take_snapshot();
    let run_blocks = |has_page_cache: bool| {
        let file_system = MemoryFileSystem::new();
        file_system.restore_snapshot(&snapshot);
        file_system.set_page_cache(has_page_cache);
        let mut replica = Replica::open(&cluster.registry, GroupId(0), file_system);
        let headers = payloads.iter().map(|payload| replica.execute_block(cluster.time, Some(payload)).header);
        (Vec::from_iter(headers), replica.executor.get_tree().get_statistics())
    };
    let ((expected_headers, cached), (headers, cold)) = (run_blocks(true), run_blocks(false));
    assert_eq!(headers, expected_headers);
    assert_eq!(cached.prefetched_block_count, 0);
    // The first block is not probed. Each service of the other three reads at least one block.
    assert!(cold.prefetched_block_count >= 150, "{cold:?}");
}
