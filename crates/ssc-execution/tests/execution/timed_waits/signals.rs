use super::*;

#[track_caller]
fn expect_signal(cluster: &mut Cluster, id: RequestId) {
    assert_eq!(decode_reply::<i32>(&wait_without_timeout(cluster, id)), 1);
}

#[test]
fn each_signal_ends_one_wait_of_its_name_whichever_comes_first() {
    let (mut cluster, service) = create_cluster(build_limits());
    let empty_bytes = cluster.describe_moved_service(&service).storage_bytes;
    let [first, second, other] = ["a", "a", "b"].map(|name| start_update(&mut cluster, &service, "wait", name));
    for id in [first, second] {
        assert_eq!(cluster.outcomes.get(&id), None);
        cluster.call_update::<i32>(&service, "send", "a");
        expect_signal(&mut cluster, id);
    }
    (0..2).for_each(|_| _ = cluster.call_update::<i32>(&service, "send", "c"));
    assert!(cluster.describe_moved_service(&service).storage_bytes > empty_bytes);
    let id = cluster.submit_update(&service, "wait", "c");
    expect_signal(&mut cluster, id);
    assert_eq!([(); 2].map(|()| cluster.call_update::<i32>(&service, "take", "c")), [1, 0]);
    let id = cluster.submit_update(&service, "wait_and_send", "d");
    expect_signal(&mut cluster, id);
    assert_eq!(cluster.wait_for_reply::<i32>(other), 0);
    let description = cluster.describe_moved_service(&service);
    assert_eq!((description.storage_bytes, description.timer_count), (empty_bytes, 0));
    finish_test(cluster);
}

#[test]
fn discarded_transactions_neither_send_nor_take_a_signal() {
    let (mut cluster, service) = create_cluster(build_limits());
    let [trapping, waiting] = ["wait_and_trap", "wait"].map(|method| start_update(&mut cluster, &service, method, "a"));
    expect_failure(&cluster.run_update(&service, "send_and_trap", "a"));
    cluster.run_rounds(5);
    assert!(!cluster.outcomes.contains_key(&trapping) && !cluster.outcomes.contains_key(&waiting));
    cluster.call_update::<i32>(&service, "send", "a");
    expect_signal(&mut cluster, waiting);
    assert_eq!(expect_failure(&cluster.wait_for_outcome(trapping)), (FailureReason::Trapped, true));
    let id = cluster.submit_query(&service, "take_in_query", "a");
    expect_failure(&cluster.wait_for_outcome(id));
    finish_test(cluster);
}

#[test]
fn signals_and_waiters_survive_a_move_and_an_upgrade() {
    let (mut cluster, service) = create_cluster(build_limits());
    let [waiting, expiring] = ["a", "b"].map(|name| start_update(&mut cluster, &service, "wait", name));
    cluster.call_update::<i32>(&service, "send", "c");
    cluster.move_service(&service, 1);
    upgrade_service(&mut cluster, &service);
    cluster.call_update::<i32>(&service, "send", "a");
    expect_signal(&mut cluster, waiting);
    assert_eq!(cluster.call_update::<i32>(&service, "take", "c"), 1);
    assert_eq!(cluster.wait_for_reply::<i32>(expiring), 0);
    assert_eq!(cluster.describe_moved_service(&service).timer_count, 0);
    finish_test(cluster);
}

#[test]
fn deletion_ends_the_waits_and_leaves_no_signal_to_a_later_service() {
    let (mut cluster, service) = create_cluster(build_limits());
    let waiting = start_update(&mut cluster, &service, "wait", "a");
    cluster.call_update::<i32>(&service, "send", "b");
    cluster.submit_delete(&service);
    assert_eq!(expect_failure(&wait_without_timeout(&mut cluster, waiting)), (FailureReason::Aborted, true));
    cluster.deploy_services(std::slice::from_ref(&service), &GUEST, ());
    assert_eq!(cluster.call_update::<i32>(&service, "take", "b"), 0);
    finish_test(cluster);
}

#[test]
fn long_names_and_too_many_waiters_are_refused() {
    let (mut cluster, service) = create_cluster(build_limits());
    for method in ["send", "wait"] {
        assert_eq!(cluster.call_update::<i32>(&service, method, "n".repeat(255)), -(Refusal::InvalidName as i32));
    }
    let ids = Vec::from_iter((0..257).map(|_| cluster.submit_update(&service, "wait", "a")));
    assert_eq!(cluster.wait_for_reply::<i32>(ids[256]), -(Refusal::LimitExceeded as i32));
    assert_eq!(cluster.groups[0].count_queue_entries("signal_waiters"), 256);
    cluster.call_update::<i32>(&service, "send", "a");
    expect_signal(&mut cluster, ids[0]);
    finish_test(cluster);
}
