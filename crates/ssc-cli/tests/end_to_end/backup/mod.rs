//! `ssc backup` on running clusters.

mod refusals;
mod s3_server;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};
use ssc_client::{PreparedRequest, SubscriptionError, SubscriptionOptions, build_call, verify_replies};
use ssc_types::{
    BackupCommand, Certificate, GroupId, Limits, MoveOrder, MoveScope, ReplicaId, RequestOutcome, UnknownReason, codec,
};
use tokio::runtime::Runtime;

use crate::harness::{COUNTER_MODULE, Cluster, Process, Service, TEST_MODULE, wait_until};

const TRANSFER_CONCURRENCY: usize = 24;

fn create_runtime() -> Runtime {
    tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap()
}

/// Its groups take checkpoints and trim their logs within a test.
fn start_cluster(group_sizes: &[usize]) -> Cluster {
    Cluster::start_with_limits(
        group_sizes,
        Limits { flush_bytes: 128 << 10, flush_log_bytes: 512 << 10, ..Limits::default() },
    )
}

fn get_backup_id(report: &Value) -> String {
    report["backup"].as_str().unwrap().into()
}

#[track_caller]
pub fn create_backup(cluster: &Cluster) -> String {
    get_backup_id(&cluster.run_line("backup create --store store").parse_json(0))
}

pub fn build_restore_line(source: &Cluster, id: &str) -> String {
    let [store_path, source_path] = ["store", ".ssc/cluster.toml"].map(|path| source.get_path(path));
    format!("backup restore {id} --store {} --source {}", store_path.display(), source_path.display())
}

fn sum_counts(counters: &[Service]) -> u64 {
    counters.iter().map(|counter| counter.query("get_count", json!([])).as_u64().unwrap()).sum()
}

fn describe_service(cluster: &Cluster, service: &Service) -> Value {
    cluster.run_line(&format!("service describe {}", service.name)).parse_json(0)
}

/// Moves money around `counters` until `runtime` is dropped, and returns the number of finished transfers.
fn start_transfers(runtime: &Runtime, cluster: &Cluster, counters: &[Service]) -> Arc<AtomicU64> {
    let (client, key, transfer_count) = (cluster.create_client(), cluster.load_key(), Arc::new(AtomicU64::new(0)));
    for index in 0..TRANSFER_CONCURRENCY {
        let [sender, recipient] = [index, index + 1].map(|index| &counters[index % counters.len()].name);
        let call = build_call(sender, "move_to", &(recipient, 1 + index)).unwrap();
        let (client, key, transfer_count) = (client.clone(), key.clone(), transfer_count.clone());
        runtime.spawn(async move {
            while client.update(&key, call.clone()).await.is_ok() {
                transfer_count.fetch_add(1, Ordering::Relaxed);
            }
        });
    }
    transfer_count
}

#[test]
fn backup_under_load_restores_money_and_unfinished_work_under_a_new_identity() {
    let (mut old, runtime) = (start_cluster(&[4, 4, 1]), create_runtime());
    let counters = [0, 1, 2].map(|group| old.deploy("counter", group, COUNTER_MODULE));
    let build_deposit_line =
        |counter: &Service| format!("call {} add [1000000] --idempotency-key deposit", counter.name);
    counters.iter().for_each(|counter| drop(old.run_line(&build_deposit_line(counter)).parse_json(0)));
    let [caller, callee] = [0, 1].map(|group| old.deploy("service", group, TEST_MODULE));
    old.run_line("registry rotate-key 0").parse_json(0);
    old.kill_replicas(5..6);
    old.run_line(&format!("service pause {}", callee.name)).parse_json(0);
    let fan_out_line =
        format!("call {} append_to_all [[\"{}\"],3] --idempotency-key fan-out", caller.name, callee.name);
    let fan_out = Process::spawn(old.build_command().args(fan_out_line.split(' ')));
    wait_until("the calls are queued", || describe_service(&old, &callee)["queued_call_count"] == 3);
    let transfer_count = start_transfers(&runtime, &old, &counters);
    wait_until("the groups have taken checkpoints", || transfer_count.load(Ordering::Relaxed) > 3000);
    create_backup(&old);

    let settings = ssc_client::ClientSettings { request_lifetime: Duration::from_secs(5), ..Default::default() };
    let (client, key) = (ssc_client::Client::new(old.load_registry().into(), settings).unwrap(), old.load_key());
    let request = client.prepare_update(&key, build_call(&counters[2].name, "add", &(7,)).unwrap());
    let replies = runtime.block_on(client.relay(request.clone())).unwrap();
    caller.call("set_timers", json!([3000, false]));
    let id = create_backup(&old);
    assert_eq!(get_backup_id(&old.run_line("backup verify --store store").parse_json(0)), id);
    counters[0].call("add", json!([500]));
    drop((runtime, fan_out));
    old.stop_dev(Signal::TERM);

    let (mut new, mut delay) = (Cluster::prepare(), Duration::from_millis(5));
    let restore_line = build_restore_line(&old, &id) + " --local .ssc --replicas 4";
    wait_until("a restore finishes before it is killed", || {
        let process = Process::spawn(new.build_command().args(restore_line.split(' ')));
        delay += delay / 2;
        let kill_time = std::time::Instant::now() + delay;
        while std::time::Instant::now() < kill_time {
            std::thread::sleep(Duration::from_millis(1));
            new.hold_port_blocks();
        }
        let exit_code = process.stop(Signal::KILL).exit_code;
        exit_code.inspect(|code| assert_eq!(*code, 0)).is_some()
    });
    new.start_dev(&[]);
    let counters = [0, 1, 2].map(|group| new.open_service("counter", group));
    let [caller, callee] = [0, 1].map(|group| new.open_service("service", group));
    new.run_line(&format!("service resume {}", callee.name)).parse_json(0);
    assert_eq!(new.run_line(&fan_out_line).parse_json(0)["reply"], json!([{ "Ok": 1 }, { "Ok": 2 }, { "Ok": 3 }]));
    assert_eq!(callee.list_lines(), ["0", "1", "2"]);
    assert_eq!(new.run_line(&build_deposit_line(&counters[1])).parse_json(0)["reply"], 1_000_000);
    wait_until("the transfers and the timers finish", || {
        let mut descriptions = counters.iter().chain([&caller]).map(|service| describe_service(&new, service));
        descriptions.all(|description| description["suspended_bytes"] == 0 && description["timer_count"] == 0)
    });
    assert_eq!(sum_counts(&counters), 3_000_007);
    assert_eq!(caller.list_lines().iter().filter(|line| *line == "timer").count(), 1);

    let (runtime, client, registry, group) = (create_runtime(), new.create_client(), new.load_registry(), GroupId(2));
    let find_request = |_| Some((request.get_id(), request.get_request().nonce));
    assert!(verify_replies(&old.load_registry(), group, &replies, find_request).is_ok());
    assert!(verify_replies(&registry, group, &replies, find_request).is_err());
    let replayed = PreparedRequest::from_request(registry.cluster, group, request.get_request().clone());
    let error = runtime.block_on(client.submit(replayed)).unwrap_err().to_string();
    assert!(error.contains("signature"), "{error}");
    let look_up = || runtime.block_on(client.lookup(&key, group, request.get_reference())).unwrap().outcome;
    wait_until("the old request expires", || look_up() != RequestOutcome::Unknown(UnknownReason::NotReceived));
    assert_eq!(look_up(), RequestOutcome::Unknown(UnknownReason::RetentionPassed));

    new.run_line("registry rotate-key 0").parse_json(0);
    counters[0].call("move_to", json!([counters[1].name, 1]));
    assert_eq!(create_backup(&new), get_backup_id(&new.run_line("backup verify --store store").parse_json(0)));
}

#[test]
fn hosts_generate_new_keys_and_restore_from_s3() {
    let (old, hosts, runtime) = (start_cluster(&[1, 1]), crate::key_generation::prepare_hosts(), create_runtime());
    let environment = s3_server::start_s3_server(&runtime);
    let start_command = |cluster: &Cluster, line: &str| {
        let mut command = cluster.build_command();
        command.env_clear().envs(environment.clone()).args(line.split(' ')).args([
            "--json",
            "--store",
            "s3://bucket/a/b",
        ]);
        Process::spawn(&mut command)
    };
    let run_on_old = |line| start_command(&old, line).wait_for_exit().parse_json(0);
    let counters = [0, 1].map(|group| old.deploy("counter", group, COUNTER_MODULE));
    let first_id = get_backup_id(&run_on_old("backup create"));
    (0..20).for_each(|_| drop(counters[0].call("add", json!([1]))));
    let id = get_backup_id(&run_on_old("backup create"));
    assert_eq!(run_on_old("backup prune --keep 1")["deleted_backups"], json!([first_id]));
    assert_eq!(run_on_old("backup list")["backups"], json!([run_on_old("backup verify")]));

    let (new, address) = (&hosts.cluster, &hosts.coordinator_address);
    let source = format!("--source {}", old.get_path(".ssc/cluster.toml").display());
    let coordinator = start_command(
        new,
        &format!("cluster init inventory.toml --output-dir public --listen {address} --restore {id} {source}"),
    );
    let start_restore = |host: usize| {
        let options =
            format!("--cluster .ssc/hosts/h{host}/cluster.toml --inventory inventory.toml --coordinator {address}");
        start_command(new, &format!("backup restore {id} {source} {options}"))
    };
    for process in [0, 1, 2, 3].map(start_restore).into_iter().chain([coordinator]) {
        process.wait_for_exit().parse_json(0);
    }
    std::fs::copy(new.get_path("public/cluster.toml"), new.get_path(".ssc/cluster.toml")).unwrap();
    let _processes = [0, 1, 2].map(|host| hosts.start_host(host));
    assert_eq!(new.open_service("counter", 0).call("move_to", json!([counters[1].name, 20])), json!({ "Ok": 20 }));

    // A host that gets its permit back must not claim that it has never voted.
    std::fs::remove_dir_all(new.get_path(".ssc/hosts/h3/data")).unwrap();
    std::fs::write(new.get_path(".ssc/hosts/h3/keys/uninitialized"), "").unwrap();
    hosts.run_on_host(3, &["node", "init"]).assert_error(1, "run `ssc backup restore` instead");
    let output = start_restore(3).wait_for_exit();
    assert_eq!(output.parse_json(0)["replicas"], json!({ "0.3": "recovers", "1.3": "recovers" }));
    let _process = hosts.start_host(3);
    hosts.wait_until_serving(&[0, 1, 2, 3]);
}

#[test]
fn grown_cluster_is_restored_in_the_middle_of_a_move() {
    let (old, mut new, runtime) = (Cluster::start(1, 1), Cluster::prepare(), create_runtime());
    let counters = ["a", "b", "c", "d", "e", "f"].map(|prefix| old.deploy(prefix, 0, COUNTER_MODULE));
    counters.iter().for_each(|counter| drop(counter.call("add", json!([1_000_000]))));
    let large = old.deploy("large", 0, TEST_MODULE);
    old.run_line("cluster grow --groups 3").parse_json(0);
    (0..6).for_each(|index| {
        drop(large.call("set_new_record", json!([index.to_string(), { "count": index, "note": "x".repeat(900_000) }])))
    });
    start_transfers(&runtime, &old, &counters);
    let destination = (describe_service(&old, &large)["group"].as_u64().unwrap() + 1) % 3;
    let scope = MoveScope::Service(large.name.parse().unwrap());
    let order = MoveOrder { scope, destination: GroupId(destination as u16), max_bytes_per_second: 1 << 20 };
    let (client, key, (sender, statuses)) = (old.create_client(), old.load_key(), std::sync::mpsc::channel());
    runtime.spawn(async move {
        client.run_move(&key, order.destination, &order, |status| drop(sender.send(status.clone()))).await
    });
    assert!(statuses.iter().any(|status| status.copied_bytes > 0));
    let id = create_backup(&old);
    drop(runtime);
    old.run_line("backup verify --store store").parse_json(0);

    new.run_line(&(build_restore_line(&old, &id) + " --local .ssc")).parse_json(0);
    new.start_dev(&[]);
    let query = |service: &Service, call: &str| {
        new.run_line(&format!("query {} {call}", service.name)).parse_json(0)["reply"].take()
    };
    wait_until("the move finishes by itself", || describe_service(&new, &large)["group"] == destination);
    (0..6).for_each(|index| assert_eq!(query(&large, &format!("get_new_record [\"{index}\"]"))["count"], index));
    new.run_line("cluster grow --groups 4").parse_json(0);
    wait_until("the transfers finish", || {
        counters.iter().all(|counter| describe_service(&new, counter)["suspended_bytes"] == 0)
    });
    assert_eq!(counters.iter().map(|counter| query(counter, "get_count").as_u64().unwrap()).sum::<u64>(), 6_000_000);
    assert_eq!(create_backup(&new), get_backup_id(&new.run_line("backup verify --store store").parse_json(0)));
}

#[test]
fn pin_keeps_its_checkpoint_and_its_log_until_it_is_released() {
    let (cluster, runtime) = (start_cluster(&[1]), create_runtime());
    let (service, key) = (cluster.deploy("service", 0, TEST_MODULE), cluster.load_key());
    let admin_key = Some(ssc_client::load_signing_key(cluster.get_path(".ssc/operator.key")).unwrap());
    let settings = ssc_client::ClientSettings { admin_key, ..Default::default() };
    let client = ssc_client::Client::new(cluster.load_registry().into(), settings).unwrap();
    let run_command =
        |command| runtime.block_on(client.run_backup_command(ReplicaId { group: GroupId(0), member: 0 }, command));
    let call = build_call(&service.name, "missing_method", &("x".repeat(1_000_000),)).unwrap();
    let log_megabytes =
        |count| (0..count).for_each(|_| drop(runtime.block_on(client.update(&key, call.clone())).unwrap()));
    log_megabytes(20);
    let certificate: Certificate = codec::decode(&run_command(BackupCommand::PinCheckpoint).unwrap()).unwrap();
    let checkpoint = certificate.header.checkpoint;
    let reads = [
        BackupCommand::ReadFile { digest: checkpoint.root, offset: 0 },
        BackupCommand::ReadLog { start_height: checkpoint.height + 1, skipped_batch_count: 0 },
    ];
    let is_readable = |read: &BackupCommand| run_command(read.clone()).is_ok_and(|data| !data.is_empty());
    // The log stays only while it is read.
    for _ in 0..12 {
        log_megabytes(10);
        assert_eq!(reads.each_ref().map(is_readable), [true; 2]);
    }
    run_command(BackupCommand::ReleaseCheckpoint(checkpoint)).unwrap();
    wait_until("the files and the log are gone", || !reads.iter().any(is_readable));
}

#[test]
fn subscriber_of_the_cluster_before_a_restore_gets_a_gap_and_all_events() {
    let old = Cluster::start(1, 1);
    let service = old.deploy("service", 0, TEST_MODULE);
    service.call("emit_events", json!(["kept", 1, 2]));
    let id = create_backup(&old);
    service.call("emit_events", json!(["lost", 1, 2]));
    let last_event = old.run_line(&format!("subscribe {} --from 3 --count 1", service.name)).parse_json(0);
    let mut service_id = last_event["service_id"].as_u64().unwrap();
    // The second restore of the backup discards the events of the first.
    for _ in 0..2 {
        let (mut new, runtime) = (Cluster::prepare(), create_runtime());
        new.run_line(&(build_restore_line(&old, &id) + " --local .ssc")).parse_json(0);
        new.start_dev(&[]);
        let restored = new.open_service("service", 0);
        restored.call("emit_events", json!(["new", 1, 3]));
        let output = new.run_line(&format!("subscribe {} --from 4 --service-id {service_id} --count 1", service.name));
        assert!(output.exit_code == Some(1) && output.stderr.contains("restored from a backup"), "{}", output.stderr);

        let run_subscription = |cluster: &Cluster, index: u64| {
            cluster.run_line(&format!("subscribe {} --from {index} --count 1", service.name))
        };
        assert_eq!(run_subscription(&new, 0).parse_json(0)["value"], "kept");
        // The old cluster may have deleted the service after the backup, and created it again.
        (1..=3).for_each(|index| run_subscription(&new, index).assert_error(1, "pass its service ID"));

        let options = SubscriptionOptions { start_index: Some(4), service_id: Some(service_id), argument: None };
        let mut subscription = new.create_client().subscribe(None, service.name.parse().unwrap(), options);
        let mut receive_index = || runtime.block_on(subscription.receive_event()).map(|event| event.index);
        assert_eq!(
            receive_index(),
            Err(SubscriptionError::Gap { expected_index: 4, next_index: 0, is_new_service: true })
        );
        (0..5).for_each(|index| assert_eq!(receive_index(), Ok(index)));
        restored.call("emit_events", json!(["live", 1, 1]));
        assert_eq!(receive_index(), Ok(5));
        service_id = subscription.get_service_id().unwrap();
    }
}

/// Returns a client with which the test can send backup commands.
fn create_backup_client(cluster: &Cluster) -> ssc_client::Client {
    let admin_key = Some(ssc_client::load_signing_key(cluster.get_path(".ssc/operator.key")).unwrap());
    ssc_client::Client::new(
        cluster.load_registry().into(),
        ssc_client::ClientSettings { admin_key, ..Default::default() },
    )
    .unwrap()
}

#[test]
fn pin_takes_a_bounded_number_of_descriptors() {
    let (cluster, runtime) = (Cluster::prepare(), create_runtime());
    cluster.create_directory(&[1], Limits { flush_bytes: 16 << 10, ..Limits::default() });
    let script =
        format!("ulimit -n 1024 && exec '{}' node run --cluster .ssc/cluster.toml --replica 0.0", crate::harness::SSC);
    let replica = Process::spawn(crate::harness::build_command("sh", &cluster.get_path("")).args(["-c", &script]));
    wait_until("the replica serves", || cluster.fetch_statuses(0)[0]["phase"] == "serving");
    let (service, client, key) =
        (cluster.deploy("service", 0, TEST_MODULE), create_backup_client(&cluster), cluster.load_key());
    let count_entries = |path: &std::path::Path| std::fs::read_dir(path).unwrap().count();
    let call = build_call(&service.name, "append", &("x".repeat(20_000),)).unwrap();
    let append_values = || (0..400).for_each(|_| drop(runtime.block_on(client.update(&key, call.clone())).unwrap()));
    append_values();
    let count_tables = || {
        let entries = std::fs::read_dir(format!("/proc/{}/fd", replica.get_id())).unwrap();
        let paths = entries.filter_map(|entry| std::fs::read_link(entry.ok()?.path()).ok());
        paths.filter(|path| path.to_string_lossy().contains("/state-")).count()
    };
    wait_until("the replica has 350 tables", || count_entries(&cluster.get_path(".ssc/data/0.0")) > 350);
    let initial_count = count_tables();
    let replica_id = ReplicaId { group: GroupId(0), member: 0 };
    let run_command = |command| runtime.block_on(client.run_backup_command(replica_id, command)).unwrap();
    let checkpoint =
        codec::decode::<Certificate>(&run_command(BackupCommand::PinCheckpoint)).unwrap().header.checkpoint;
    assert!(count_tables() < initial_count + 250, "{initial_count} descriptors have become {}", count_tables());
    append_values();
    let read_file = |digest| run_command(BackupCommand::ReadFile { digest, offset: 0 });
    let manifest = ssc_store::StateFile::verify(checkpoint.root, read_file(checkpoint.root)).unwrap();
    for (digest, _) in manifest.list_tables(checkpoint).unwrap() {
        assert!(!read_file(digest).is_empty(), "pinned table {digest} has been deleted");
    }
    create_backup(&cluster);
    cluster.run_line("backup verify --store store").parse_json(0);
}

/// Pins a checkpoint of replica 0.0, and returns how much the group logs until the block after it is trimmed.
pub fn measure_pinned_log_megabytes(cluster: &Cluster) -> Option<usize> {
    let runtime = create_runtime();
    let (service, client) = (cluster.deploy("counter", 0, COUNTER_MODULE), create_backup_client(cluster));
    let run_command =
        |command| runtime.block_on(client.run_backup_command(ReplicaId { group: GroupId(0), member: 0 }, command));
    let certificate: Certificate = codec::decode(&run_command(BackupCommand::PinCheckpoint).unwrap()).unwrap();
    let read_log =
        BackupCommand::ReadLog { start_height: certificate.header.checkpoint.height + 1, skipped_batch_count: 0 };
    let call = build_call(&service.name, "get_count", &(serde_bytes::ByteBuf::from(vec![0; 1_000_000]),)).unwrap();
    (0..400).find(|_| {
        runtime.block_on(client.query(None, call.clone())).unwrap();
        run_command(read_log.clone()).is_err_and(|error| error.to_string().contains("has been trimmed"))
    })
}

#[test]
fn pin_keeps_a_bounded_log() {
    let logged_megabytes = measure_pinned_log_megabytes(&start_cluster(&[1]));
    // Without the pin the log would keep 32 MiB, and less on a small disk.
    assert!(logged_megabytes.is_some_and(|count| count > 16), "{logged_megabytes:?}");
}
