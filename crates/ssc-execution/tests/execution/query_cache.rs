//! A query that is repeated in later blocks reflects every change, and uses the same fuel as its first run.

use serde::Deserialize;
use ssc_types::*;

use crate::harness::*;

const COUNTER: &[u8] = include_bytes!("../../../../examples/modules/counter.wasm");

#[test]
fn repeated_query_follows_writes_time_deployments_and_deletion() {
    #[derive(Deserialize)]
    struct Context {
        time_ms: u64,
    }
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    let repeat_query = |cluster: &mut Cluster, method: &str| {
        let [first, second, third] = [(); 3].map(|()| {
            let id = cluster.submit_query(&service, method, ());
            (cluster.wait_for_outcome(id), cluster.groups[0].statistics.query_fuel_used)
        });
        assert_eq!([&first, &first], [&second, &third], "{method}");
        first.0
    };
    for expected_count in 1..4 {
        assert_eq!(decode_reply::<u64>(&repeat_query(&mut cluster, "get_line_count")), expected_count);
        cluster.run_update(&service, "append", ("line",));
    }
    for _ in 0..2 {
        assert_eq!(cluster.call_query::<Context>(&service, "get_context", ()).time_ms, cluster.time.0);
    }

    assert_eq!(decode_reply::<u64>(&repeat_query(&mut cluster, "get_line_count")), 4);
    let counter = cluster.upload_module(COUNTER);
    let id = cluster.submit_forced_deploy(&service, counter, ());
    cluster.wait_for_reply::<()>(id);
    assert_eq!(expect_rejection(&repeat_query(&mut cluster, "get_line_count")), RejectionReason::NoSuchMethod);

    let id = cluster.submit_delete(&service);
    cluster.wait_for_reply::<()>(id);
    assert_eq!(expect_rejection(&repeat_query(&mut cluster, "get_line_count")), RejectionReason::NoSuchService);
    cluster.deploy_services(std::slice::from_ref(&service), TEST_SERVICE, ());
    assert_eq!(decode_reply::<u64>(&repeat_query(&mut cluster, "get_line_count")), 1);
    cluster.finish_test();
}

#[test]
fn repeated_query_follows_the_count_of_failed_one_way_calls() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    for expected_count in 0..2 {
        for _ in 0..3 {
            assert_eq!(cluster.call_query::<u64>(&service, "get_one_way_failure_count", ()), expected_count);
        }
        cluster.run_update(&service, "send_one_way", (&service, "missing"));
    }
    cluster.finish_test();
}
