//! Signals, external calls and draws through the SDK, with the committed service for them.

use ssc_sdk::{CallError, HttpResponse, Refusal, SignalError};
use ssc_test::{Limits, Module, TestCluster, TestService};

const NAME: &str = "dev/external";

type FetchResult = Result<(u16, String), CallError>;
type WaitResult = Result<(), SignalError>;

fn deploy_service(limits: Limits) -> (TestCluster, TestService) {
    let cluster = TestCluster::with_settings(1, &["dev"], limits);
    let module = Module::read(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/modules/external-service.wasm"));
    let service = cluster.deploy(NAME, &module, ());
    (cluster, service)
}

#[test]
fn wait_takes_one_signal_and_outlasts_max_wait_ms() {
    let (cluster, service) = deploy_service(Limits { max_wait_ms: 1000, ..Limits::default() });
    let send_signal = || service.call::<Result<(), Refusal>>("signal", ("a",)).get_reply().unwrap();
    send_signal();
    assert_eq!(service.call::<WaitResult>("wait", ("a", 0)).get_reply(), Ok(()));
    let [first, second] = [(); 2].map(|()| service.call::<WaitResult>("wait", ("a", 5000)));
    cluster.advance_time_ms(4999);
    send_signal();
    assert_eq!((first.get_reply(), second.is_pending()), (Ok(()), true));
    cluster.advance_time_ms(1);
    assert_eq!(second.get_reply(), Err(SignalError::TimedOut));
    assert_eq!(service.call::<WaitResult>("wait", ("", 0)).get_reply(), Err(Refusal::InvalidName.into()));
}

#[test]
fn test_answers_external_calls_as_a_worker_would() {
    let (cluster, service) = deploy_service(Limits::default());
    let fetch = |path: &str| service.call::<FetchResult>("fetch", ("cards", path, 1000));
    let (answered, unanswered) = (fetch("/a"), fetch("/b"));
    let Ok([first, second]) = <[_; 2]>::try_from(cluster.lease_external_calls(NAME, "cards")) else {
        panic!("expected 2 calls")
    };
    assert_eq!([&first.request.path, &second.request.path], ["/a", "/b"]);
    let key = first.idempotency_key.clone();
    first.send_response(HttpResponse::new(503));
    let retry = cluster.lease_external_calls(NAME, "cards").remove(0);
    assert!(retry.idempotency_key == key && second.idempotency_key != key);
    retry.send_response(HttpResponse::new(402).with_body("declined"));
    assert_eq!(answered.get_reply(), Ok((402, "declined".into())));

    let unleased = fetch("/c");
    cluster.advance_time_ms(1000);
    assert_eq!([unanswered, unleased].map(|fetch| fetch.get_reply().unwrap_err().may_have_committed()), [true, false]);
}

#[test]
fn invocation_joins_more_calls_than_one_lease_has() {
    let (cluster, service) = deploy_service(Limits::default());
    let response = service.call::<u64>("fetch_many", ("cards", 40, 100_000));
    cluster.lease_external_calls(NAME, "cards").into_iter().for_each(|call| call.send_response(HttpResponse::new(200)));
    assert_eq!(response.get_reply(), 40);
}

#[test]
fn draws_differ_from_each_other_and_not_between_runs() {
    let draw_values = || {
        deploy_service(Limits::default())
            .1
            .call::<Result<Vec<ssc_sdk::Bytes>, Refusal>>("draw", (2,))
            .get_reply()
            .unwrap()
    };
    let values = draw_values();
    assert!(values[0].len() == 32 && values[0] != values[1] && values == draw_values(), "{values:?}");
}
