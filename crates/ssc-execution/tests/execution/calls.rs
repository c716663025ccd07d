//! Outcomes, order, transactions and timers, within a group and across groups.

use ssc_sdk::{CallError, Refusal};
use ssc_types::*;

use crate::harness::*;

type Forwarded = Result<Result<(), String>, CallError>;

#[test]
fn outcomes_are_the_same_within_and_across_groups() {
    let (mut cluster, [caller, local, remote]) = Cluster::with_services(build_limits(), [0, 0, 1]);
    for callee in [&local, &remote] {
        let missing = cluster.find_name(cluster.route_name(callee).0, "dev/missing");
        let mut forward = |callee: &str, method: &str, text: &str, should_suspend: bool, should_panic: bool| {
            cluster.call_update::<Forwarded>(&caller, "forward", (callee, method, (text, should_suspend, should_panic)))
        };
        assert_eq!(forward(callee, "append_and_fail", "discarded", false, false), Ok(Err("discarded".into())));
        assert_eq!(forward(callee, "append_and_fail", "twice", true, false), Ok(Err("twice".into())));
        for should_suspend in [false, true] {
            let result = forward(callee, "append_and_fail", "once", should_suspend, true);
            assert!(matches!(&result, Err(CallError::Failed(failure)) if failure.has_committed == should_suspend));
        }
        assert!(matches!(forward(callee, "missing", "", false, false), Err(CallError::Rejected(_))));
        assert!(matches!(forward(&missing, "append", "", false, false), Err(CallError::Rejected(_))));
        let result: Result<u64, CallError> = cluster.call_update(&caller, "append_before", (callee, cluster.time.0));
        assert!(matches!(result, Err(CallError::Rejected(rejection)) if rejection.message.contains("deadline")));
        assert_eq!(cluster.list_lines(callee), ["twice", "twice", "once"]);
    }
    cluster.finish_test();
}

#[test]
fn calls_of_all_kinds_run_in_the_order_of_sending() {
    let (mut cluster, [caller, local, remote]) = Cluster::with_services(build_limits(), [0, 0, 1]);
    for callee in [&local, &remote] {
        let result: Result<(u64, u64, ssc_sdk::Caller), CallError> =
            cluster.call_update(&caller, "send_in_order", (callee,));
        assert_eq!(result, Ok((1, 5, ssc_sdk::Caller::Service(caller.as_str().into()))));
        assert_eq!(cluster.list_lines(callee), ["awaited last", "one-way", "dropped", "untyped", "awaited first"]);
    }
    cluster.finish_test();
}

#[test]
fn local_calls_finish_in_one_block_and_depth_is_bounded() {
    let (mut cluster, [first, second]) = Cluster::with_services(Limits { max_call_depth: 4, ..build_limits() }, [0, 0]);
    let id = cluster.submit_update(&first, "count_hops", ([&second, &first, &first, &second],));
    cluster.run_rounds(1);
    assert_eq!(decode_reply::<Result<u32, CallError>>(&cluster.outcomes[&id][0]), Ok(4));
    let result: Result<u32, CallError> = cluster.call_update(&first, "count_hops", ([&second; 5],));
    assert_eq!(result, Err(CallError::Refused(Refusal::LimitExceeded)));
    cluster.finish_test();
}

#[test]
fn fan_out_of_ten_thousand_resumes_once() {
    let mut cluster = Cluster::new(3, Limits { flush_bytes: 1 << 20, ..build_limits() });
    let names: Vec<_> = (0..100).map(|index| format!("dev/feed/{index}")).collect();
    cluster.deploy_services(&names, TEST_SERVICE, ());
    cluster.max_slice_bytes = 1;
    let transaction_count = cluster.sum_statistic(|statistics| statistics.transaction_count);
    let results: Vec<Result<u64, CallError>> = cluster.call_update(&names[0], "append_to_all", (&names, 100));
    assert!(results.into_iter().eq((1..=100).flat_map(|index| vec![Ok(index); 100])));
    assert_eq!(cluster.sum_statistic(|statistics| statistics.transaction_count) - transaction_count, 10_002);
    cluster.finish_test();
}

#[test]
fn fan_out_carries_its_payload_once_per_group() {
    let mut cluster = Cluster::new(2, build_limits());
    let names: Vec<_> = (0..200).map(|index| format!("dev/feed/{index}")).collect();
    cluster.deploy_services(&names, TEST_SERVICE, ());
    let destination = GroupId(1 - cluster.route_name(&names[0]).0);
    let callees: Vec<_> = names.iter().filter(|name| cluster.route_name(name) == destination).collect();
    cluster.submit_update(&names[0], "append_to_all", (&callees, 1));
    cluster.run_rounds(1);
    let slice_bytes = cluster.pull_slices(destination)[0].get_size_bytes();
    assert!(slice_bytes < 450 + 7 * callees.len(), "{slice_bytes} bytes for {} calls", callees.len());
}

#[test]
fn responses_that_arrive_in_many_blocks_are_delivered() {
    let (mut cluster, [caller, callee]) = Cluster::with_services(build_limits(), [0, 1]);
    let durations_ms: Vec<u64> = cluster.call_update(&caller, "collect_unordered", (&callee, [300, 100, 200]));
    assert_eq!(durations_ms, [100, 200, 300]);
    assert_eq!(cluster.call_update::<Option<u64>>(&caller, "call_with_timeout", (&callee, 1000, 100)), None);
    assert!(cluster.call_update::<Option<u64>>(&caller, "call_with_timeout", (&callee, 0, 3_000_000)).is_some());
    cluster.finish_test();

    // One call per block exceeds the number of deltas at which the invocation is rewritten.
    let (mut cluster, [caller, callee]) =
        Cluster::with_services(Limits { max_block_fuel: 1, ..build_limits() }, [0, 1]);
    let results: Vec<Result<u64, CallError>> = cluster.call_update(&caller, "append_to_all", ([&callee], 150));
    assert!(results.into_iter().eq((1..=150).map(Ok)));
    cluster.finish_test();
}

#[test]
fn large_arguments_and_replies_cross_groups() {
    let (mut cluster, [caller, callee]) =
        Cluster::with_services(Limits { max_block_fuel: 1, ..build_limits() }, [0, 1]);
    let text = "x".repeat(MAX_PAYLOAD_BYTES - 100);
    let ids =
        [(); 3].map(|()| cluster.submit_update(&caller, "forward", (&callee, "append_and_fail", (&text, true, false))));
    for id in ids {
        assert!(cluster.wait_for_reply::<Forwarded>(id) == Ok(Err(text.clone())));
    }
    cluster.finish_test();
}

#[test]
fn every_invocation_ends() {
    let limits = Limits { max_await_count: 2, max_handle_count: 4, max_transaction_fuel: 20_000_000, ..build_limits() };
    let (mut cluster, [service]) = Cluster::with_services(limits, [0]);
    assert_eq!(expect_failure(&cluster.run_update(&service, "loop_forever", ())), (FailureReason::OutOfFuel, false));
    let outcome = cluster.run_update(&service, "recurse_forever", ());
    assert_eq!(expect_failure(&outcome), (FailureReason::LimitExceeded, false));
    for method in ["allocate_forever", "await_nothing"] {
        expect_failure(&cluster.run_update(&service, method, ()));
    }
    let outcome = cluster.run_update(&service, "collect_unordered", (&service, [100, 200, 300]));
    assert_eq!(expect_failure(&outcome), (FailureReason::LimitExceeded, true));
    let results: Vec<Result<u64, CallError>> = cluster.call_update(&service, "append_to_all", ([&service], 5));
    assert!(results[3].is_ok() && results[4] == Err(CallError::Refused(Refusal::LimitExceeded)), "{results:?}");
    cluster.finish_test();
}

#[test]
fn timers_commit_with_their_transaction_and_are_bounded() {
    let (mut cluster, [service]) = Cluster::with_services(Limits { max_service_timer_count: 3, ..build_limits() }, [0]);
    let mut set_timers = |delay_ms: u64, should_discard: bool| {
        cluster.call_update::<Result<(), Option<Refusal>>>(&service, "set_timers", (delay_ms, should_discard))
    };
    assert_eq!(set_timers(0, true), Err(None));
    assert_eq!(set_timers(1 << 50, false), Err(Some(Refusal::LimitExceeded)));
    assert_eq!(set_timers(1000, false), Ok(()));
    assert_eq!(set_timers(1000, false), Err(Some(Refusal::LimitExceeded)));
    assert_eq!(cluster.list_lines(&service), [""; 0]);
    cluster.drain_work();
    let lines = cluster.list_lines(&service);
    assert!(lines.len() == 2 && lines[0] == "timer" && lines[1].contains(&service), "{lines:?}");
    assert_eq!(cluster.call_update::<Result<(), Option<Refusal>>>(&service, "set_timers", (0, false)), Ok(()));
    cluster.finish_test();
}

#[test]
fn beryl_post_to_ten_thousand_feeds_fits_the_default_limits() {
    #[derive(serde::Deserialize)]
    struct PostReceipt {
        delivered: Vec<u64>,
    }

    let mut cluster = Cluster::new(2, Limits::default());
    let names: Vec<_> = (0..100).map(|index| format!("beryl/feed/{index}")).collect();
    cluster.deploy_services(&names, include_bytes!("../../../../examples/beryl/modules/feed.wasm"), (10,));
    let targets: Vec<_> = (0..10_000).map(|index| index % 100).collect();
    let receipt: Result<PostReceipt, String> =
        cluster.call_update(&names[0], "post", (1, targets, Bytes::from(vec![0; 280])));
    assert_eq!(receipt.unwrap().delivered.len(), 10_000);
}

#[test]
fn await_loop_reuses_the_memory_that_earlier_batches_have_freed() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    // One batch allocates about 1.5 MiB.
    let arguments = (400, 4000, 100, 1 << 20);
    let range_bytes = cluster.call_update::<Result<usize, Refusal>>(&service, "summarize_batches", arguments).unwrap();
    assert!(range_bytes < 8 << 20, "the kept bytes are spread over {range_bytes} bytes");
}

/// A call runs no hook, so it must not reach a method that only the hook protects.
#[test]
fn call_reaches_no_reserved_method_of_a_module() {
    let module = br#"(module
      (import "ssc" "reply" (func $reply (param i32 i32 i32)))
      (memory (export "memory") 1)
      (data (i32.const 0) "\f5")
      (func $finish (call $reply (i32.const 0) (i32.const 1) (i32.const 0)))
      (export "ssc_query_plain" (func $finish))
      (export "ssc_query___http_query" (func $finish))
      (export "ssc_update___http_update" (func $finish))
      (export "ssc_update___other" (func $finish)))"#;
    let (mut cluster, [caller, _]) = Cluster::with_services(build_limits(), [0, 1]);
    let callees = [0, 1].map(|group| cluster.find_name(group, "dev/callee"));
    cluster.deploy_services(&callees, wat::parse_bytes(module).unwrap().into_owned().leak(), ());
    let mut await_call = |callee: &str, method: &str| {
        cluster.call_update::<Result<bool, CallError>>(&caller, "await_call", (callee, method, [0; 0]))
    };
    for callee in &callees {
        assert_eq!(await_call(callee, "plain"), Ok(true));
    }
    let methods = ["__http_query", "__http_update", "__other"];
    for (callee, method) in
        callees.iter().flat_map(|callee| methods.map(|method| (callee, method))).chain([(&caller, "__schema")])
    {
        let result = await_call(callee, method);
        assert!(
            matches!(&result, Err(CallError::Rejected(rejection)) if rejection.message.contains("reserved")),
            "{method}: {result:?}"
        );
    }
    cluster.finish_test();
}
