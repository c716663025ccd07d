//! Steps of the wall clocks of all replicas, and a long outage.

use rustix::process::Signal;
use serde_json::{Value, json};
use ssc_client::build_call;

use crate::backup::{build_restore_line, create_backup};
use crate::harness::{COUNTER_MODULE, Cluster, TEST_MODULE, build_command, wait_until};

const TWO_DAYS_S: i64 = 48 * 3600;

/// Shifts the wall clock of the processes that get the `dev_environment` of `cluster`.
pub fn install_clock_offset(cluster: &mut Cluster, offset_s: i64) {
    let source_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/clock_offset.c");
    let arguments = ["-shared", "-fPIC", "-o", "clock_offset.so", source_path];
    assert!(build_command("cc", &cluster.get_path("")).args(arguments).status().unwrap().success());
    cluster.dev_environment =
        vec![("LD_PRELOAD", cluster.get_path("clock_offset.so")), ("CLOCK_OFFSET_LINK", cluster.get_path("offset"))];
    set_clock_offset(cluster, offset_s);
}

fn start_cluster(offset_s: i64) -> Cluster {
    let mut cluster = Cluster::prepare();
    install_clock_offset(&mut cluster, offset_s);
    cluster.start_dev(&["--groups", "1", "--replicas", "4"]);
    cluster.deploy("counter", 0, COUNTER_MODULE);
    cluster.deploy("timers", 0, TEST_MODULE);
    cluster
}

fn set_clock_offset(cluster: &Cluster, offset_s: i64) {
    std::os::unix::fs::symlink(offset_s.to_string(), cluster.get_path("next_offset")).unwrap();
    std::fs::rename(cluster.get_path("next_offset"), cluster.get_path("offset")).unwrap();
}

/// Adds 1 under the same idempotency key, and returns the report.
#[track_caller]
fn assert_single_execution_of_key(cluster: &Cluster) -> Value {
    let name = cluster.find_name("counter", 0);
    let report = cluster.run(&["call", &name, "add", "[1]", "--idempotency-key=once", "--json"]).parse_json(0);
    assert_eq!(report["reply"], 1);
    report
}

fn count_fired_timers(cluster: &Cluster) -> usize {
    cluster.open_service("timers", 0).list_lines().iter().filter(|line| *line == "timer").count()
}

fn set_timer(cluster: &Cluster, delay_ms: u64) {
    cluster.open_service("timers", 0).call("set_timers", json!([delay_ms, false]));
}

#[test]
fn step_while_running_repeats_nothing_and_fires_no_timer_early() {
    let cluster = start_cluster(0);
    assert_single_execution_of_key(&cluster);
    set_timer(&cluster, 3_600_000);
    for (fired_count, offset_s) in (1..).zip([TWO_DAYS_S, 0, -TWO_DAYS_S, 0]) {
        set_clock_offset(&cluster, offset_s);
        assert_single_execution_of_key(&cluster);
        set_timer(&cluster, 100);
        wait_until("the timer fires", || count_fired_timers(&cluster) >= fired_count);
        assert_eq!(count_fired_timers(&cluster), fired_count);
        cluster.deploy("counter", 0, COUNTER_MODULE);
        wait_until("the status names the step", || {
            cluster.run(&["status"]).stdout.contains("clocks of group 0 stepped")
        });
    }
}

#[test]
fn restore_ignores_a_step_that_its_backup_has_ignored() {
    let old = start_cluster(0);
    set_timer(&old, 3_600_000);
    set_clock_offset(&old, TWO_DAYS_S);
    assert_single_execution_of_key(&old);
    wait_until("the status names the step", || old.run(&["status"]).stdout.contains("clocks of group 0 stepped"));
    let restore_line = build_restore_line(&old, &create_backup(&old)) + " --local .ssc";
    assert_eq!(count_fired_timers(&old), 0);

    let mut new = Cluster::prepare();
    new.run_line(&restore_line).parse_json(0);
    new.start_dev(&[]);
    assert_single_execution_of_key(&new);
    assert_eq!(count_fired_timers(&new), 0);
    set_timer(&new, 100);
    wait_until("the new timer fires", || count_fired_timers(&new) == 1);
}

#[tokio::test]
async fn step_across_a_restart_is_reversible() {
    let mut cluster = start_cluster(0);
    assert_single_execution_of_key(&cluster);
    cluster.stop_dev(Signal::TERM);
    set_clock_offset(&cluster, TWO_DAYS_S);
    cluster.start_dev(&[]);
    assert_single_execution_of_key(&cluster);
    cluster.deploy("counter", 0, COUNTER_MODULE);
    let (client, key) = (cluster.create_client(), cluster.load_key());
    let call = build_call(&cluster.find_name("counter", 0), "add", &(1,)).unwrap();
    assert_eq!(client.update(&key, call.clone()).await.unwrap().decode_reply(), Ok(2));
    // The timer outlasts the correction that the client has learned.
    set_timer(&cluster, 10_500);

    set_clock_offset(&cluster, 0);
    assert_single_execution_of_key(&cluster);
    cluster.deploy("counter", 0, COUNTER_MODULE);
    wait_until("the status names the step", || cluster.run(&["status"]).stdout.contains("clocks of group 0 stepped"));
    wait_until("the timer fires", || count_fired_timers(&cluster) == 1);
    assert_eq!(client.update(&key, call).await.unwrap().decode_reply(), Ok(3));
}

#[test]
fn outage_of_two_days_ends_without_an_operator_and_keeps_outcomes() {
    let mut cluster = start_cluster(0);
    let report = assert_single_execution_of_key(&cluster);
    set_timer(&cluster, 3_600_000);
    cluster.stop_dev(Signal::TERM);
    set_clock_offset(&cluster, TWO_DAYS_S);
    cluster.start_dev(&[]);
    let run_after_outage = |arguments: &[&str]| {
        let output =
            cluster.build_command().envs(cluster.dev_environment.clone()).args(arguments).arg("--json").output();
        crate::harness::Output::from(output.unwrap()).parse_json(0)
    };
    assert_eq!(run_after_outage(&["call", &cluster.find_name("counter", 0), "add", "[1]"])["reply"], 2);
    assert_eq!(run_after_outage(&["lookup", report["reference"].as_str().unwrap()])["reply"], 1);
    assert!(!run_after_outage(&["status"])["problems"].to_string().contains("clock"));
    assert_single_execution_of_key(&cluster);
    assert_eq!(count_fired_timers(&cluster), 1);
}

#[test]
fn call_with_a_fast_clock_names_the_request_that_may_still_run() {
    let mut cluster = Cluster::start(1, 1);
    cluster.run(&["deploy", "dev/counter", COUNTER_MODULE, "--json"]).parse_json(0);
    cluster.run(&["service", "pause", "dev/counter", "--json"]).parse_json(0);
    // Only the command gets the offset, because the replicas have started.
    install_clock_offset(&mut cluster, 3600);
    let arguments = ["call", "dev/counter", "add", "[1]", "--idempotency-key=once", "--json"];
    let output = cluster.build_command().envs(cluster.dev_environment.clone()).args(arguments).output();
    let report = crate::harness::Output::from(output.unwrap()).parse_json(6);
    let lookup = cluster.run(&["lookup", report["reference"].as_str().unwrap(), "--json"]).parse_json(6);
    assert_eq!(lookup["request_id"], report["request_id"]);
}
