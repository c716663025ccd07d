//! Headers and statistics do not depend on the number of threads or on the order in which they finish.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ssc_execution::SpeculationCounts;
use ssc_store::{MemoryFileSystem, TreeSettings};
use ssc_types::*;

use crate::events::build_subscription;
use crate::harness::*;
use crate::identity::submit_keyed;

const SERVICE_COUNT: usize = 12;
/// The thread count, the shuffle seed and the cache size of each replica that is compared with a serial one.
const VARIANTS: [(usize, Option<u64>, u64); 5] =
    [(3, Some(1), 64 << 20), (2, Some(1 << 32), 32 << 10), (2, None, 64 << 20), (4, None, 64 << 20), (4, None, 0)];

/// Executes the blocks of `cluster` on replicas whose reads wait for the disk, and returns the counts of the first.
pub fn compare_disk_bound_variants(cluster: &Cluster) -> SpeculationCounts {
    [(1, Some(1), 0), (1, None, 32 << 10), (4, None, 0)].map(|(thread_count, shuffle_seed, cache_bytes)| {
        let (settings, file_system) =
            (TreeSettings { cache_bytes, ..TreeSettings::default() }, MemoryFileSystem::new());
        file_system.set_read_duration(Some(SLOW_READ_DURATION));
        let mut replica = Replica::open_with(&cluster.registry, GroupId(0), file_system, settings);
        replica.executor.set_thread_count(thread_count);
        replica.executor.set_shuffle_seed(shuffle_seed);
        cluster.groups[0].verify_replica(&mut replica);
        replica.executor.get_speculation_counts()
    })[0]
}

/// Executes the blocks of `cluster` on all variants, and returns the counts of the first, which are reproducible.
pub fn compare_variants(cluster: &Cluster) -> SpeculationCounts {
    compare_disk_bound_variants(cluster);
    VARIANTS.map(|(thread_count, shuffle_seed, cache_bytes)| {
        let settings = TreeSettings { cache_bytes, ..TreeSettings::default() };
        let mut replica = Replica::open_with(&cluster.registry, GroupId(0), MemoryFileSystem::new(), settings);
        replica.executor.set_thread_count(thread_count);
        replica.executor.set_shuffle_seed(shuffle_seed);
        cluster.groups[0].verify_replica(&mut replica);
        replica.executor.get_speculation_counts()
    })[0]
}

#[test]
fn workers_run_most_transactions_without_a_conflict() {
    let (mut cluster, names) = Cluster::with_services(Limits::default(), [0; SERVICE_COUNT]);
    for _ in 0..10 {
        for (name, peer) in names.iter().zip(names.iter().rev()) {
            cluster.submit_update(name, "append_to_all", (&names[..4], 2));
            cluster.submit_update(name, "emit_events", ("event", 1, 2));
            cluster.submit_update(name, "emit_events", ("event", 1, 3));
            cluster.submit_update(name, "append_and_fail", ("text", false, false));
            cluster.submit_update(name, "count_hops", ([peer, name],));
            (0..4).for_each(|index| _ = cluster.submit_query(name, "read_log", (index,)));
        }
        cluster.run_rounds(1);
    }
    let counts = compare_variants(&cluster);
    let transaction_count = cluster.sum_statistic(|statistics| statistics.transaction_count);
    assert!(
        counts.conflict_count == 0 && 3 * counts.adopted_count > 2 * transaction_count,
        "{counts:?} of {transaction_count}"
    );
}

#[test]
fn exact_scan_passes_a_large_value_that_a_worker_has_written_in_the_same_turn() {
    let (mut cluster, names) = Cluster::with_services(Limits::default(), [0; 2]);
    for _ in 0..10 {
        for name in &names {
            cluster.submit_update(name, "append", ("x".repeat(5000),));
            cluster.submit_update(name, "list_lines", ());
        }
        cluster.run_rounds(1);
    }
    assert!(compare_variants(&cluster).adopted_count > 0);
}

#[test]
fn counters_that_the_turn_of_another_service_changes_are_read_again() {
    // The small blocks leave a backlog, so the rejections of calls share their waves with the reads of the counters.
    let limits = Limits { max_block_fuel: 2_000_000, max_transaction_fuel: 1_000_000, ..build_limits() };
    let (mut cluster, names) = Cluster::with_services(limits, [0; SERVICE_COUNT]);
    for _ in 0..100 {
        for (name, peer) in names.iter().zip(names.iter().rev()) {
            cluster.submit_update(name, "send_one_way", (peer, "missing"));
            cluster.submit_update(name, "get_one_way_failure_count", ());
        }
    }
    cluster.drain_work();
    let counts = compare_variants(&cluster);
    assert!(counts.conflict_count > 0 && counts.adopted_count > 0, "{counts:?}");
}

#[test]
fn services_that_compete_for_shared_limits_get_the_results_of_one_thread() {
    let limits = Limits {
        max_block_fuel: 6_000_000,
        max_transaction_fuel: 1_000_000,
        group_credit_count: 60,
        max_credit_waiter_count: 6,
        max_service_timer_count: 6,
        max_suspended_bytes: 30_000,
        service_storage_bytes: 8_000,
        ..build_limits()
    };
    let (mut cluster, names) = Cluster::with_services(limits, [0; SERVICE_COUNT]);
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    for index in 0..1500 {
        let [name, peer] = [(); 2].map(|()| names.choose(random).unwrap());
        let text = "x".repeat(random.random_range(0..3) << random.random_range(0..12));
        match random.random_range(0..64) {
            0 => cluster.submit_update(name, "loop_forever", ()),
            1 => cluster.submit_delete(&names[0]),
            2 | 3 => cluster.submit_forced_deploy(
                &names[index % 2],
                Digest::hash_parts(Domain::Module, &[TEST_SERVICE]),
                ((),),
            ),
            4 => cluster.submit_command(OWNER, name, Command::StartExport { allows_incomplete: true }),
            5 | 6 => cluster.submit_action(GroupId(0), None, build_subscription(name, None)),
            7..10 => cluster.submit_update(name, "send_with_credit", (peer, 3)),
            10..13 => cluster.submit_update(name, "get_credit", (peer,)),
            13..16 => cluster.submit_update(name, "send_one_way", (peer, "missing")),
            16..19 => cluster.submit_update(name, "get_one_way_failure_count", ()),
            19..23 => cluster.submit_update(name, "set_timers", (30, random.random_bool(0.3))),
            23..28 => cluster.submit_update(name, "emit_events", (&text, 1, 1)),
            28..33 => {
                submit_keyed(&mut cluster, USER, &(index % 3).to_string(), &build_call(name, "append", ("keyed",)))
            }
            33..40 => cluster.submit_update(name, "append_to_all", ([peer, name], 4)),
            40..46 => cluster.submit_update(name, "append_and_fail", (&text, random.random::<bool>(), index % 3 == 0)),
            46..54 => cluster.submit_update(name, "append", (&text,)),
            _ => cluster.submit_query(name, "list_lines", ()),
        };
        cluster.run_rounds((index % 100 == 99).into());
    }
    cluster.drain_work();
    let outcomes = format!("{:?}", cluster.outcomes);
    for cause in ["StorageFull", "max_suspended_bytes"] {
        assert!(outcomes.contains(cause), "no transaction has failed with {cause}");
    }
    assert!(cluster.sum_statistic(|statistics| statistics.refused_call_count) > 0);
    let counts = compare_variants(&cluster);
    assert!(counts.conflict_count > 20 && counts.adopted_count > 200, "{counts:?}");
}

#[test]
fn block_after_a_rollback_without_caches_uses_no_worker() {
    let (mut cluster, names) = Cluster::with_services(Limits::default(), [0; 2]);
    names.iter().for_each(|name| _ = cluster.submit_update(name, "append", ("line",)));
    names.iter().for_each(|name| _ = cluster.submit_query(name, "list_lines", ()));
    let TestGroup { replica, payload, .. } = &mut cluster.groups[0];
    replica.executor.set_thread_count(4);
    replica.executor.set_shuffle_seed(Some(1));
    let parent = replica.executor.get_header().clone();
    let [first, second, third] = [false, true, false].map(|is_serial| {
        let executor = &mut replica.executor;
        if is_serial { executor.roll_back_without_caches(&parent) } else { executor.roll_back(&parent) }.unwrap();
        let start_count = executor.get_speculation_counts().adopted_count;
        let header = replica.execute_block(cluster.time, Some(payload)).header;
        assert_eq!(replica.executor.get_speculation_counts().adopted_count == start_count, is_serial);
        header
    });
    assert_eq!([&first, &first], [&second, &third]);
}
