//! The space that timers take and free.

use super::*;
use crate::registry::{build_payload, sign_change};

fn build_timers(method: &str, call_count: u32, callee_delay_ms: u32) -> Parameters<'_> {
    Parameters { callee: method, call_count, callee_delay_ms, ..Default::default() }
}

impl Cluster {
    /// Runs checked rounds at long intervals for `duration_ms`.
    fn run_sparse_rounds(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms.div_ceil(200) {
            self.time = self.time.add_ms(200 - BLOCK_INTERVAL_MS);
            self.run_checked_rounds(1);
        }
    }

    /// Runs until each timer of `service`, which must all be due, has run or waits for space.
    fn wait_until_timers_wait(&mut self, service: &str) {
        let mut previous_count = u64::MAX;
        while std::mem::replace(&mut previous_count, self.describe_moved_service(service).timer_count) != previous_count
        {
            self.run_checked_rounds(400);
        }
    }
}

#[test]
fn small_timers_wait_for_disk_space_and_run_once() {
    use rand::{Rng, SeedableRng};
    for seed in read_seeds(3) {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let (mut cluster, [store, service, _]) = start_cluster([0, 0, 1], &[0]);
        let value_bytes = random.random_range(if seed % 4 < 2 { 45_000..60_000 } else { 70_000..VALUE_BYTES });
        let timer_count = random.random_range(11_000_000..13_000_000) / value_bytes;
        let parameters = Parameters { value_bytes, ..build_timers("write_value", timer_count, 20_000) };
        let (start_bytes, due_time) =
            (cluster.describe_moved_service(&service).storage_bytes, cluster.time.add_ms(21_000));
        assert!(is_replied(&cluster.run_guest_update(&service, "set_timers", parameters)));
        let value_count = cluster.fill_storage(&store);
        cluster.run_sparse_rounds(due_time.get_ms_since(cluster.time));
        cluster.wait_until_timers_wait(&service);
        // Each waiting timer is repeated at least once without space.
        cluster.run_sparse_rounds(65_000);
        assert_eq!(cluster.sum_statistic(|statistics| statistics.failed_timer_count), 0, "seed {seed}");
        let waiting_count = cluster.describe_moved_service(&service).timer_count;
        assert!((1..timer_count.into()).contains(&waiting_count), "seed {seed}: {waiting_count} timers wait");
        if seed % 2 == 1 {
            cluster.move_service(&service, 1);
        } else {
            for key in 0..value_count {
                let parameters = Parameters { key, ..Default::default() };
                assert!(is_replied(&cluster.run_guest_update(&store, "delete_value", parameters)), "seed {seed}");
            }
        }
        let has_drained = (0..20).any(|_| {
            cluster.run_sparse_rounds(30_000);
            cluster.describe_moved_service(&service).timer_count == 0
        });
        let written_count =
            (cluster.describe_moved_service(&service).storage_bytes - start_bytes) / u64::from(value_bytes);
        assert_eq!((has_drained, written_count), (true, timer_count.into()), "seed {seed}");
        cluster.verify_replay(seed);
        cluster.finish_test();
    }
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
        cluster.wait_until_timers_wait(&writer);
        cluster.run_checked_rounds(200);
        assert_eq!(cluster.sum_statistic(|statistics| statistics.failed_timer_count), 0);
        let [periodic_count, waiting_count] =
            [&service, &writer].map(|name| cluster.describe_moved_service(name).timer_count);
        assert!(periodic_count == 1 && waiting_count > 0, "{periodic_count} and {waiting_count} timers");
        let start_count = cluster.sum_statistic(|statistics| statistics.transaction_count);
        cluster.run_checked_rounds(200);
        assert!(
            cluster.sum_statistic(|statistics| statistics.transaction_count) >= start_count + 5,
            "the periodic timer waits"
        );
        cluster.submit_delete(&service);
        cluster.submit_delete(&writer);
        cluster.finish_test();
    }
}
