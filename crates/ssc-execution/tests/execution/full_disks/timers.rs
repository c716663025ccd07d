//! The space that timers take and free.

use super::*;
use crate::registry::{build_payload, sign_change};

fn build_timers(method: &str, call_count: u32, callee_delay_ms: u32) -> Parameters<'_> {
    Parameters { callee: method, call_count, callee_delay_ms, ..Default::default() }
}

#[test]
fn timers_overwrite_values_no_faster_than_merges_remove_the_garbage() {
    for value_bytes in [4000, 20_000] {
        let (mut cluster, [service]) = start_cluster([0], &[0]);
        let parameters = Parameters { value_bytes, ..build_timers("write_value", 12_000_000 / value_bytes, 0) };
        for _ in 0..4 {
            while !is_replied(&cluster.run_guest_update(&service, "set_timers", parameters)) {
                cluster.run_checked_rounds(100);
            }
            while cluster.groups[0].count_queue_entries("timers") > 0 {
                cluster.run_checked_rounds(1);
            }
        }
        assert_eq!(cluster.sum_statistic(|statistics| statistics.failed_timer_count), 0);
        cluster.finish_test();
    }
}

#[test]
fn invocation_fails_before_its_cancelled_timers_fill_the_disks() {
    let (mut cluster, [service, neighbour]) = start_cluster([0, 0], &[0]);
    (0..70).for_each(|key| assert!(cluster.write_value(&neighbour, key)));
    for _ in 0..2 {
        let id = cluster.submit_guest_update(&service, "replace_timers_forever", build_timers("delete_value", 1000, 0));
        cluster.call_command::<()>(&service, Command::Pause);
        cluster.run_checked_rounds(50);
        assert!(!cluster.outcomes.contains_key(&id));
        assert_eq!(expect_failure(&cluster.wait_for_checked_outcome(id)), (FailureReason::StorageFull, true));
        assert!(cluster.write_value(&neighbour, 70));
        cluster.call_command::<()>(&service, Command::Resume);
        cluster.drain_work();
    }
    cluster.finish_test();
}

#[test]
fn deletion_frees_the_space_of_timers_that_are_not_due() {
    let (mut cluster, [service, neighbour]) = start_cluster([0, 0], &[0]);
    let parameters = Parameters { padding_bytes: VALUE_BYTES, ..build_timers("delete_value", 70, u32::MAX) };
    assert!(is_replied(&cluster.run_guest_update(&service, "set_timers", parameters)));
    cluster.submit_delete(&service);
    cluster.run_checked_rounds(2400);
    assert!(cluster.fill_storage(&neighbour) > 70);
    cluster.finish_test();
}

#[test]
fn periodic_timer_continues_above_the_storage_limits() {
    for limit in ["service_storage_bytes", "group_storage_bytes"] {
        let (mut cluster, [service]) = start_cluster([0], &[]);
        assert!(cluster.write_value(&service, 0));
        assert!(is_replied(&cluster.run_guest_update(&service, "set_timers", build_timers("set_timers", 1, 100))));
        let change = RegistryChange::SetLimit { name: limit.into(), value: 100_000 };
        cluster.run_block(0, Some(build_payload(&[&sign_change(&cluster.registry, change)])));
        assert!(!cluster.write_value(&service, 1));
        cluster.run_checked_rounds(100);
        assert_eq!(cluster.groups[0].count_queue_entries("timers"), 1);
        cluster.submit_delete(&service);
        cluster.finish_test();
    }
}

#[test]
fn invocation_of_a_timer_keeps_the_limits_under_which_the_timer_was_set() {
    let (mut cluster, [service]) = start_cluster([0], &[]);
    // Each timer awaits a sleep.
    assert!(is_replied(&cluster.run_guest_update(&service, "set_timers", build_timers("serve_call", 3, 1000))));
    let change =
        sign_change(&cluster.registry, RegistryChange::SetLimit { name: "max_suspended_bytes".into(), value: 1 });
    cluster.run_block(0, Some(build_payload(&[&change])));
    cluster.drain_work();
    assert_eq!(cluster.sum_statistic(|statistics| statistics.failed_timer_count), 0);
    cluster.finish_test();
}

#[test]
fn workers_read_few_more_timers_than_a_wave_runs() {
    let (mut cluster, services) = start_cluster([0; 4], &[]);
    let parameters = Parameters { padding_bytes: VALUE_BYTES, ..build_timers("delete_value", 40, 1000) };
    services.iter().for_each(|service| _ = cluster.submit_guest_update(service, "set_timers", parameters));
    cluster.run_checked_rounds(30);
    cluster.drain_work();
    let [serial_count, parallel_count] = [1, 4].map(|thread_count| {
        let settings = ssc_store::TreeSettings { cache_bytes: 0, ..Default::default() };
        let mut replica =
            Replica::open_with(&cluster.registry, GroupId(0), ssc_store::MemoryFileSystem::new(), settings);
        replica.executor.set_thread_count(thread_count);
        replica.executor.set_shuffle_seed(Some(1));
        cluster.groups[0].verify_replica(&mut replica);
        replica.executor.get_tree().get_statistics().block_read_count
    });
    assert!(serial_count >= 160 && parallel_count < 3 * serial_count, "{serial_count} and {parallel_count} reads");
}

#[test]
fn periodic_timer_continues_after_other_timers_have_filled_the_disks() {
    for padding_bytes in [0, 100_000] {
        let (mut cluster, [service, writer]) = start_cluster([0, 0], &[0]);
        let periodic_timer = Parameters { padding_bytes, ..build_timers("set_timers", 1, 500) };
        assert!(is_replied(&cluster.run_guest_update(&service, "set_timers", periodic_timer)));
        let writes = Parameters { value_bytes: 20_000, ..build_timers("write_value", 1400, 0) };
        assert!(is_replied(&cluster.run_guest_update(&writer, "set_timers", writes)));
        while cluster.groups[0].count_queue_entries("timers") > 1 {
            cluster.run_checked_rounds(1);
        }
        cluster.run_checked_rounds(200);
        assert!(cluster.sum_statistic(|statistics| statistics.failed_timer_count) > 0);
        assert_eq!(cluster.groups[0].count_queue_entries("timers"), 1);
        cluster.submit_delete(&service);
        cluster.finish_test();
    }
}
