//! The capacity that the members report for their disks, and the bounds on retained outcomes.

use ssc_crypto::SigningKey;
use ssc_execution::{Costs, DiskReport, UNLIMITED_CAPACITY_BYTES};
use ssc_types::*;

use crate::harness::*;

const STORAGE_FULL: (FailureReason, bool) = (FailureReason::StorageFull, false);
const OVERLOADED: RequestOutcome = RequestOutcome::Unknown(UnknownReason::Overloaded);

impl Cluster {
    fn sign_report(&self, group: usize, capacity_bytes: u64) -> DiskReport {
        self.sign_measurements(group, capacity_bytes, Costs::default())
    }

    fn sign_measurements(&self, group: usize, capacity_bytes: u64, costs: Costs) -> DiskReport {
        let (_, keys) = ssc_crypto::deal_cluster(&vec![1; self.groups.len()], |id| id.to_string(), [3; 32]);
        let height = self.groups[group].replica.executor.get_header().height;
        let (identity, group) = (&keys[group][0].identity, GroupId(group as u16));
        DiskReport::sign(identity, self.registry.cluster, group, height, capacity_bytes, costs)
    }

    pub fn set_read_fuel(&mut self, group: usize, read_fuel: u64) {
        self.set_costs(group, Costs { read_fuel, ..Costs::default() });
    }

    pub fn set_capacity_and_costs(&mut self, capacity_bytes: u64, costs: Costs) {
        self.order_report(0, self.sign_measurements(0, capacity_bytes, costs));
    }

    pub fn set_costs(&mut self, group: usize, costs: Costs) {
        self.order_report(group, self.sign_measurements(group, UNLIMITED_CAPACITY_BYTES, costs));
    }

    /// Orders `report`, and returns the capacity of `group`.
    fn order_report(&mut self, group: usize, report: DiskReport) -> u64 {
        self.run_block(
            group,
            Some(ssc_execution::Payload { disk_report: Some(Box::new(report)), ..Default::default() }),
        );
        self.groups[group].replica.executor.compute_disk_capacity_bytes()
    }

    pub fn set_group_capacity(&mut self, group: usize, capacity_bytes: u64) {
        assert_eq!(self.order_report(group, self.sign_report(group, capacity_bytes)), capacity_bytes);
    }

    pub fn set_capacity(&mut self, capacity_bytes: u64) {
        self.set_group_capacity(0, capacity_bytes);
    }
}

#[test]
fn forged_foreign_and_replayed_reports_change_nothing() {
    let (mut cluster, _) = Cluster::with_services(build_limits(), [0]);
    let (early, mut forged) = (cluster.sign_report(0, 1), cluster.sign_report(0, 2));
    forged.capacity.capacity_bytes = 3;
    let foreign =
        DiskReport::sign(&SigningKey::from_seed([7; 32]), cluster.registry.cluster, GroupId(0), 1, 4, Costs::default());
    let mut altered = cluster.sign_report(0, 5);
    altered.costs.read_fuel = 5000;
    for report in [forged, foreign, altered] {
        assert_eq!(cluster.order_report(0, report), UNLIMITED_CAPACITY_BYTES);
    }
    cluster.set_capacity(1 << 30);
    assert_eq!(cluster.order_report(0, early), 1 << 30);
    assert_eq!(cluster.order_report(0, cluster.sign_report(0, u64::MAX)), UNLIMITED_CAPACITY_BYTES);
    cluster.finish_test();
}

#[test]
fn growth_is_refused_at_the_capacity_and_resumes_after_a_deletion() {
    let (mut cluster, [large, small]) = Cluster::with_services(build_limits(), [0, 0]);
    cluster.set_capacity(16 << 20);
    let line = "x".repeat(50_000);
    let mut outcomes = (0..100).map(|_| cluster.run_update(&large, "append", (&line,)));
    let refusal =
        outcomes.find(|outcome| !matches!(outcome, RequestOutcome::Completed(CallOutcome::Replied(_)))).unwrap();
    assert!(format!("{refusal:?}").contains("the disks of the group are full"), "{refusal:?}");
    assert_eq!(expect_failure(&cluster.run_update(&small, "append", (&line,))), STORAGE_FULL);
    assert!(cluster.call_query::<u64>(&large, "get_line_count", ()) > 20);
    cluster.submit_delete(&large);
    cluster.drain_work();
    cluster.call_update::<u64>(&small, "append", (&line,));
    cluster.finish_test();
}

#[test]
fn started_work_and_deletions_finish_without_any_space() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    let refund = cluster.submit_update(&service, "append_after_sleep", ("refund", 1000));
    let large = cluster.submit_update(&service, "append_after_sleep", ("x".repeat(100_000), 1000));
    cluster.submit_update(&service, "set_timers", (1000, false));
    cluster.run_rounds(1);
    cluster.set_capacity(0);
    assert_eq!(expect_failure(&cluster.run_update(&service, "append", ("new",))), STORAGE_FULL);
    assert_eq!(expect_failure(&cluster.run_update(&service, "append_after_sleep", ("new", 1))), STORAGE_FULL);
    cluster.call_update::<()>(&service, "clear_count", ());
    cluster.wait_for_reply::<u64>(refund);
    assert_eq!(expect_failure(&cluster.wait_for_outcome(large)), (FailureReason::StorageFull, true));
    cluster.drain_work();
    let lines = cluster.list_lines(&service);
    assert!(lines.contains(&"refund".into()) && lines.contains(&"timer".into()), "{lines:?}");
    // The records of refused requests are bounded too.
    assert!((0..1000).any(|_| cluster.run_update(&service, "append", ("new",)) == OVERLOADED));
    cluster.finish_test();
}

#[test]
fn calls_to_a_paused_service_are_refused_before_they_fill_the_disks() {
    let (mut cluster, [callee, caller]) = Cluster::with_services(build_limits(), [0, 1]);
    cluster.set_capacity(8 << 20);
    cluster.call_command::<()>(&callee, Command::Pause);
    let arguments = (&callee, "append_and_fail", ("x".repeat(200_000), false, false));
    let ids = Vec::from_iter((0..60).map(|_| {
        cluster.run_rounds(2);
        cluster.submit_update(&caller, "forward", &arguments)
    }));
    cluster.run_rounds(10);
    let file_bytes = cluster.groups[0].replica.executor.get_tree().get_file_bytes();
    assert!(file_bytes < 7 << 20, "the state has {file_bytes} bytes");
    let result: Result<Result<(), String>, ssc_sdk::CallError> = cluster.call_update(&caller, "forward", &arguments);
    assert_eq!(result, Err(ssc_sdk::CallError::Refused(ssc_sdk::Refusal::NoCredit)));

    cluster.call_command::<()>(&callee, Command::Resume);
    let results: Vec<Result<Result<(), String>, ssc_sdk::CallError>> =
        ids.into_iter().map(|id| cluster.wait_for_reply(id)).collect();
    let errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
    // The first call exceeds the window of 112 KiB.
    assert_eq!(errors.len(), 59);
    assert!(errors.iter().all(|error| matches!(error, ssc_sdk::CallError::Refused(_))), "{errors:?}");
    cluster.finish_test();
}

#[test]
fn unpins_of_missing_modules_need_space_for_growth() {
    let (mut cluster, _) = Cluster::with_services(build_limits(), [0]);
    let unpin_module = |cluster: &mut Cluster, module| {
        let action = Action::PinModule { module, namespace: "dev".into(), is_pinned: false };
        let id = cluster.submit_action(GroupId(0), Some(OWNER), action);
        cluster.wait_for_outcome(id)
    };
    assert_eq!(expect_rejection(&unpin_module(&mut cluster, Digest([1; 32]))), RejectionReason::NoSuchModule);
    cluster.set_capacity(0);
    assert_eq!(expect_failure(&unpin_module(&mut cluster, Digest([2; 32]))), STORAGE_FULL);
    decode_reply::<()>(&unpin_module(&mut cluster, Digest::hash_parts(Domain::Module, &[TEST_SERVICE])));
    assert_eq!(cluster.count_keys(0, 0x76..0x77), 2);
    cluster.finish_test();
}

#[test]
fn queue_of_a_slow_service_stops_growing_on_full_disks() {
    let (mut cluster, [callee, caller]) = Cluster::with_services(build_limits(), [0, 1]);
    cluster.set_capacity(0);
    (0..30).for_each(|_| _ = cluster.submit_update(&caller, "send_one_way", (&callee, "loop_forever")));
    let start_bytes = cluster.groups[0].replica.executor.get_tree().get_file_bytes();
    for _ in 0..10 {
        cluster.submit_update(&caller, "forward", (&callee, "append_and_fail", ("x".repeat(200_000), false, false)));
        cluster.run_rounds(1);
    }
    let growth_bytes = cluster.groups[0].replica.executor.get_tree().get_file_bytes() - start_bytes;
    assert!((200_000..500_000).contains(&growth_bytes), "the state has grown by {growth_bytes} bytes");
    cluster.finish_test();
}

#[test]
fn large_replies_of_one_service_are_bounded_until_they_expire() {
    let small_limits = [
        Limits { max_outcome_bytes: 16 << 20, ..build_limits() },
        Limits { group_storage_bytes: 16 << 20, ..build_limits() },
        Limits { service_storage_bytes: 4 << 20, ..build_limits() },
    ];
    for limits in small_limits {
        let (mut cluster, [first, second]) = Cluster::with_services(
            Limits { outcome_retention_ms: 1000, max_request_lifetime_ms: 10_000, ..limits },
            [0, 0],
        );
        // The method replies its argument as an error, so it stores nothing.
        let is_accepted = |cluster: &mut Cluster, service: &str| {
            let outcome = cluster.run_update(service, "append_and_fail", ("x".repeat(500_000), false, false));
            let is_replied = matches!(outcome, RequestOutcome::Completed(CallOutcome::Replied(_)));
            assert!(is_replied || expect_failure(&outcome) == STORAGE_FULL);
            is_replied
        };
        assert_eq!((0..12).filter(|_| is_accepted(&mut cluster, &first)).count(), 8);
        assert!(is_accepted(&mut cluster, &second));
        cluster.call_update::<u64>(&first, "append", ("small",));
        cluster.run_rounds(20_000 / BLOCK_INTERVAL_MS);
        assert!(is_accepted(&mut cluster, &first));
        cluster.finish_test();
    }
}

#[test]
fn updates_wait_at_max_outcome_bytes_and_reads_and_deletions_do_not() {
    let (mut cluster, [service]) = Cluster::with_services(Limits { max_outcome_bytes: 4000, ..build_limits() }, [0]);
    let count = (0..100).take_while(|_| cluster.run_update(&service, "append", ("x",)) != OVERLOADED).count();
    assert!((50..64).contains(&count), "{count} updates ran");
    assert_eq!(cluster.list_lines(&service).iter().filter(|line| *line == "x").count(), count);
    let deletion = cluster.submit_delete(&service);
    assert!(matches!(cluster.wait_for_outcome(deletion), RequestOutcome::Completed(CallOutcome::Replied(_))));
    cluster.finish_test();
}
