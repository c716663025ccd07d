//! Idempotency keys and devices that the service refuses.

mod generated;

use rand::prelude::*;
use ssc_types::*;

use crate::harness::*;
use crate::identity::{build_terms, build_with_options};

const SERVICE: &str = "dev/bank";
const ACCOUNT_KEY: Option<PublicKey> = None;
const PHONE: Option<PublicKey> = Some(build_key_with_zero_byte(3));
const LAPTOP: Option<PublicKey> = Some(PublicKey([4; 32]));
const TABLET: Option<PublicKey> = Some(build_key_with_zero_byte(5));
const PAID: RequestOutcome = RequestOutcome::Completed(CallOutcome::Replied(Bytes::from_static(&[1])));
const WITHHELD: RequestOutcome = RequestOutcome::Unknown(UnknownReason::OutcomeWithheld);
const EARLY_CHECKS: [&str; 3] = ["refuse_with_error", "refuse_with_value", "refuse_with_trap"];

const fn build_key_with_zero_byte(other_byte: u8) -> PublicKey {
    let mut bytes = [other_byte; 32];
    bytes[16] = 0;
    PublicKey(bytes)
}

fn start_cluster() -> Cluster {
    let mut cluster = Cluster::new(1, build_limits());
    cluster.deploy_services(&[SERVICE.into()], wat::parse_str(include_str!("device_guest.wat")).unwrap().leak(), ());
    cluster
}

/// The idempotency key is the name of the method. The report of a loss has none.
fn build_request_from(cluster: &mut Cluster, device: Option<PublicKey>, method: &str) -> Request {
    let terms = device.map(|device| DelegationTerms { device, ..build_terms(cluster, USER) });
    let delegation = terms.map(|terms| Delegation { terms, signature: Signature::default() });
    let options = RequestOptions {
        delegation,
        idempotency_key: method.parse().ok().filter(|_| !["insert_lost_device", "report_own_loss"].contains(&method)),
    };
    let action = Action::Update(build_call(SERVICE, method, ()));
    build_with_options(cluster, device.unwrap_or(USER), action, options)
}

fn submit_from(cluster: &mut Cluster, device: Option<PublicKey>, method: &str) -> RequestId {
    let request = build_request_from(cluster, device, method);
    cluster.submit_request(GroupId(0), &request)
}

fn run_from(cluster: &mut Cluster, device: Option<PublicKey>, method: &str) -> RequestOutcome {
    let id = submit_from(cluster, device, method);
    cluster.wait_for_outcome(id)
}

#[test]
fn refused_device_gets_no_stored_reply() {
    for method in
        EARLY_CHECKS.into_iter().chain(["refuse_after_funds_check", "refuse_after_await", "read_before_await"])
    {
        for first_signer in [PHONE, ACCOUNT_KEY] {
            let mut cluster = start_cluster();
            run_from(&mut cluster, TABLET, "report_own_loss");
            let [first, concurrent] = [first_signer, TABLET].map(|device| submit_from(&mut cluster, device, method));
            assert_eq!(cluster.wait_for_outcome(first), PAID);
            assert_eq!(cluster.wait_for_outcome(concurrent), WITHHELD, "{method}");
            assert_eq!(run_from(&mut cluster, TABLET, method), WITHHELD, "{method}");
            assert_eq!(run_from(&mut cluster, ACCOUNT_KEY, method), PAID, "{method}");
            // No trial reaches a late check.
            let expected = if first_signer.is_some() && method.starts_with("refuse_after") { WITHHELD } else { PAID };
            assert_eq!(run_from(&mut cluster, first_signer, method), expected, "{method}");
            run_from(&mut cluster, PHONE, "report_own_loss");
            assert_eq!(run_from(&mut cluster, PHONE, method), WITHHELD, "{method}");
            cluster.finish_test();
        }
    }
}

#[test]
fn other_device_gets_the_reply_and_the_first_one_loses_it_when_it_is_refused() {
    for method in EARLY_CHECKS {
        let mut cluster = start_cluster();
        assert_eq!(run_from(&mut cluster, PHONE, method), PAID, "{method}");
        assert_eq!(run_from(&mut cluster, LAPTOP, method), PAID, "{method}");
        run_from(&mut cluster, ACCOUNT_KEY, "add_funds");
        for device in [PHONE, LAPTOP] {
            assert_eq!(run_from(&mut cluster, device, method), PAID, "{method}");
        }
        run_from(&mut cluster, PHONE, "report_own_loss");
        assert_eq!(run_from(&mut cluster, PHONE, method), WITHHELD, "{method}");
        assert_eq!(run_from(&mut cluster, ACCOUNT_KEY, method), PAID, "{method}");
        cluster.finish_test();
    }
}

#[test]
fn exactly_the_admitted_devices_get_the_outcome_of_a_method_that_checks_first() {
    let methods = ["look_up_and_withdraw", "look_up_and_await", "look_up_and_record_attempt"];
    for seed in read_seeds(12) {
        let (mut cluster, mut random) = (start_cluster(), StdRng::seed_from_u64(seed));
        let (signers, mut lost_devices) = ([ACCOUNT_KEY, PHONE, LAPTOP, TABLET], Vec::new());
        for method in methods {
            let ids = [(); 3].map(|()| submit_from(&mut cluster, *signers.choose(&mut random).unwrap(), method));
            assert_eq!(ids.map(|id| cluster.wait_for_outcome(id)), [PAID; 3], "seed {seed}, {method}");
        }
        for _ in 0..40 {
            let (signer, method) = (*signers.choose(&mut random).unwrap(), *methods.choose(&mut random).unwrap());
            if signer.is_some() && random.random_bool(0.08) {
                run_from(&mut cluster, signer, "insert_lost_device");
                lost_devices.push(signer);
            }
            let expected = if lost_devices.contains(&signer) { WITHHELD } else { PAID };
            assert_eq!(run_from(&mut cluster, signer, method), expected, "seed {seed}, {method}, {signer:?}");
        }
        cluster.finish_test();
    }
}

#[test]
fn refusal_that_equals_the_reply_of_the_account_key_releases_no_outcome() {
    for (method, expected) in [("redeem_after_check", PAID), ("redeem_with_equal_reads", WITHHELD)] {
        let mut cluster = start_cluster();
        run_from(&mut cluster, PHONE, "report_own_loss");
        assert_eq!(run_from(&mut cluster, LAPTOP, method), PAID, "{method}");
        assert_eq!(run_from(&mut cluster, PHONE, method), WITHHELD, "{method}");
        assert_eq!(run_from(&mut cluster, TABLET, method), expected, "{method}");
        run_from(&mut cluster, LAPTOP, "report_own_loss");
        assert_eq!(run_from(&mut cluster, LAPTOP, method), WITHHELD, "{method}");
        cluster.finish_test();
    }
}

#[test]
fn counter_per_device_withholds_the_outcome_only_from_a_lost_device() {
    for (method, first_signer) in
        [("count_and_withdraw", PHONE), ("count_and_await", PHONE), ("count_and_record_attempt", ACCOUNT_KEY)]
    {
        let mut cluster = start_cluster();
        for signer in [first_signer, PHONE, LAPTOP] {
            assert_eq!(run_from(&mut cluster, signer, method), PAID, "{method}, {signer:?}");
        }
        run_from(&mut cluster, PHONE, "insert_lost_device");
        assert_eq!([PHONE, LAPTOP].map(|device| run_from(&mut cluster, device, method)), [WITHHELD, PAID], "{method}");
        cluster.finish_test();
    }
}

#[test]
fn device_whose_entry_the_update_rewrites_gets_the_outcome_only_while_it_has_that_entry() {
    for (method, attempt_count) in [("pay_if_registered", 1), ("pay_if_registered_or_account_key", 2)] {
        let mut cluster = start_cluster();
        run_from(&mut cluster, PHONE, "register_device");
        (0..attempt_count).for_each(|_| assert_eq!(run_from(&mut cluster, PHONE, method), PAID, "{method}"));
        run_from(&mut cluster, PHONE, "revoke_device");
        assert_eq!([PHONE, TABLET].map(|device| run_from(&mut cluster, device, method)), [WITHHELD; 2], "{method}");
        cluster.finish_test();
    }
}

#[test]
fn method_that_only_records_the_device_gives_its_boolean_to_every_device() {
    let mut cluster = start_cluster();
    let expected = RequestOutcome::Completed(CallOutcome::Replied(encode_cbor(&true)));
    for signer in [PHONE, PHONE, LAPTOP] {
        assert_eq!(run_from(&mut cluster, signer, "add_like"), expected, "{signer:?}");
    }
    cluster.finish_test();
}

/// A known issue: the entry could also hold a refusal on which the method acts after its await.
#[test]
#[should_panic(expected = "the counter has withheld the outcome")]
fn other_device_with_an_existing_counter_gets_the_outcome() {
    let mut cluster = start_cluster();
    run_from(&mut cluster, LAPTOP, "count_and_record_attempt");
    assert_eq!(run_from(&mut cluster, PHONE, "count_and_await"), PAID);
    assert_eq!(run_from(&mut cluster, LAPTOP, "count_and_await"), PAID, "the counter has withheld the outcome");
}

#[test]
fn other_device_gets_the_outcome_after_a_stored_value_refuses_the_first_signer() {
    for method in ["refuse_with_error", "refuse_with_value", "redeem_after_check"] {
        let mut cluster = start_cluster();
        assert_eq!(run_from(&mut cluster, PHONE, method), PAID, "{method}");
        run_from(&mut cluster, PHONE, "report_own_loss");
        assert_eq!([PHONE, LAPTOP].map(|device| run_from(&mut cluster, device, method)), [WITHHELD, PAID], "{method}");
        cluster.finish_test();
    }
}

#[test]
fn withheld_outcome_stays_withheld_for_a_duplicate_and_a_lookup() {
    let mut cluster = start_cluster();
    run_from(&mut cluster, PHONE, "refuse_with_error");
    run_from(&mut cluster, PHONE, "report_own_loss");
    let retry = build_request_from(&mut cluster, PHONE, "refuse_with_error");
    let lookup = cluster.build_request(Some(USER), Action::Lookup(retry.compute_reference()));
    assert_eq!([&retry, &retry, &lookup].map(|request| cluster.run_request(GroupId(0), request)), [WITHHELD; 3]);
    cluster.finish_test();
}

/// A known issue: a refusal that commits looks like any other effect, which must not run twice.
#[test]
#[should_panic(expected = "the refusal has used up the key")]
fn refused_device_cannot_occupy_a_key_by_a_recorded_refusal() {
    let (mut cluster, method) = (start_cluster(), "look_up_and_record_attempt");
    run_from(&mut cluster, TABLET, "insert_lost_device");
    run_from(&mut cluster, TABLET, method);
    assert_eq!(run_from(&mut cluster, ACCOUNT_KEY, method), PAID, "the refusal has used up the key");
}

#[test]
fn refused_device_cannot_occupy_a_key() {
    for method in EARLY_CHECKS {
        let mut cluster = start_cluster();
        run_from(&mut cluster, TABLET, "report_own_loss");
        assert_ne!(run_from(&mut cluster, TABLET, method), PAID);
        assert_eq!(run_from(&mut cluster, PHONE, method), PAID, "{method}");
        cluster.finish_test();
    }
}

#[test]
fn device_that_is_refused_like_every_other_signer_gets_no_stored_reply() {
    for method in ["admit_phone_once", "admit_phone_once_and_record_attempts"] {
        let mut cluster = start_cluster();
        assert_eq!(run_from(&mut cluster, PHONE, method), PAID, "{method}");
        for device in [TABLET, PHONE] {
            assert_eq!(run_from(&mut cluster, device, method), WITHHELD, "{method}");
        }
        assert_eq!(run_from(&mut cluster, ACCOUNT_KEY, method), PAID, "{method}");
        cluster.finish_test();
    }
}

#[test]
fn device_check_that_an_upgrade_adds_after_an_await_covers_earlier_keys() {
    let (mut cluster, source) = (Cluster::new(1, build_limits()), include_str!("device_guest.wat"));
    let unchecked_source = source.replace("(if (call $is_lost) (then (return", "(if (i32.const 0) (then (return");
    cluster.deploy_services(&[SERVICE.into()], wat::parse_str(unchecked_source).unwrap().leak(), ());
    for device in [PHONE, TABLET] {
        assert_eq!(run_from(&mut cluster, device, "refuse_after_await"), PAID);
    }
    cluster.deploy_services(&[SERVICE.into()], wat::parse_str(source).unwrap().leak(), ());
    run_from(&mut cluster, TABLET, "report_own_loss");
    assert_eq!(run_from(&mut cluster, TABLET, "refuse_after_await"), WITHHELD);
    cluster.finish_test();
}

#[test]
fn only_keyed_updates_are_traced_and_their_trace_is_bounded_and_charged() {
    let source = r#"(module
      (import "ssc" "get_device" (func $get_device (param i32 i32) (result i32)))
      (import "ssc" "storage_get" (func $get (param i32 i32 i32 i32) (result i32)))
      (import "ssc" "storage_put" (func $put (param i32 i32 i32 i32)))
      (import "ssc" "reply" (func $reply (param i32 i32 i32)))
      (memory (export "memory") 16)
      (data (i32.const 0) "\01")
      (func (export "ssc_update_read_rows") (export "ssc_update_report_own_loss") (local $index i32)
        (call $put (i32.const 0) (i32.const 1) (i32.const 0) (i32.const 1000000))
        (loop $next
          (drop (call $get (i32.const 0) (i32.const 1) (i32.const 0) (i32.const 0)))
          (br_if $next (i32.lt_u (local.tee $index (i32.add (local.get $index) (i32.const 1))) (i32.const 50))))
        (call $reply (i32.const 0) (i32.const 1) (i32.const 0))))"#;
    let mut cluster = Cluster::new(1, build_limits());
    cluster.deploy_services(&[SERVICE.into()], wat::parse_str(source).unwrap().leak(), ());
    let [_, unkeyed_fuel, keyed_fuel] = ["report_own_loss", "report_own_loss", "read_rows"].map(|method| {
        let start_fuel = cluster.sum_statistic(|statistics| statistics.fuel_used);
        assert_eq!(run_from(&mut cluster, PHONE, method), PAID);
        cluster.sum_statistic(|statistics| statistics.fuel_used) - start_fuel
    });
    assert!(
        (8 << 20..9 << 20).contains(&(keyed_fuel - unkeyed_fuel)),
        "{keyed_fuel} with a key, {unkeyed_fuel} without"
    );
    assert_eq!(run_from(&mut cluster, PHONE, "read_rows"), PAID);
    cluster.finish_test();
}

#[test]
fn suspension_that_exceeds_a_limit_keeps_the_key_of_an_admitted_device() {
    for method in ["look_up_and_await", "count_and_await"] {
        for first_signer in [ACCOUNT_KEY, PHONE] {
            let mut cluster = start_cluster();
            run_from(&mut cluster, TABLET, "insert_lost_device");
            cluster.set_limit("max_suspended_bytes", 1);
            let refusal = RequestOutcome::Completed(CallOutcome::Replied(Bytes::from_static(&[2])));
            assert_eq!(run_from(&mut cluster, TABLET, method), refusal, "{method}");
            let outcome = run_from(&mut cluster, first_signer, method);
            let RequestOutcome::Completed(CallOutcome::Failed(failure)) = &outcome else { panic!("{outcome:?}") };
            assert_eq!(failure.reason, FailureReason::LimitExceeded);
            cluster.set_limit("max_suspended_bytes", 1 << 30);
            assert_eq!(run_from(&mut cluster, PHONE, "read_before_await"), PAID);
            for signer in [PHONE, LAPTOP, ACCOUNT_KEY] {
                assert_eq!(run_from(&mut cluster, signer, method), outcome, "{method}, {first_signer:?}, {signer:?}");
            }
            assert_eq!(run_from(&mut cluster, TABLET, method), WITHHELD, "{method}");
            cluster.finish_test();
        }
    }
}
