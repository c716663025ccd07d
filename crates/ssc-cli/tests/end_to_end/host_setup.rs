//! Nodes with read-only mounts, another user than the operator, a service manager, or Debian's hosts file.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::harness::{COUNTER_MODULE, Cluster, Output, Process, SSC, build_command, wait_until};
use crate::hosts::Hosts;
use crate::resource_limits::create_cluster;

pub const RUN_LINE: &str = "node run --cluster .ssc/cluster.toml --replica 0.0";

/// Returns a command that runs `script` in new user, mount and network namespaces, with the binary as `$0`.
fn build_isolated_command(cluster: &Cluster, script: &str) -> Command {
    let mut command = build_command("unshare", &cluster.get_path(""));
    command.args(["--map-root-user", "--mount", "--net", "sh", "-ec", script, SSC]);
    command
}

fn run_script(cluster: &Cluster, script: &str) -> String {
    let output = Output::from(build_command("sh", &cluster.get_path("")).args(["-ec", script, SSC]).output().unwrap());
    assert_eq!(output.exit_code, Some(0), "{output:#?}");
    output.stdout
}

pub fn start_replica(cluster: &Cluster) -> Process {
    let process = Process::spawn(cluster.build_command().args(RUN_LINE.split(' ')).stderr(Stdio::piped()));
    fs::copy(cluster.get_path(".ssc/cluster.toml"), cluster.get_path("client.toml")).unwrap();
    wait_until("the replica serves", || cluster.run_line("status --cluster client.toml").exit_code == Some(0));
    process
}

fn spawn_with_mount(cluster: &Cluster, mount_script: &str, member: u8) -> Process {
    let script = format!(r#"{mount_script}; exec "$0" node run --cluster .ssc/cluster.toml --replica 0.{member}"#);
    let mut command = build_command("unshare", &cluster.get_path(""));
    Process::spawn(command.args(["--map-root-user", "--mount", "sh", "-ec", &script, SSC]).stderr(Stdio::piped()))
}

fn build_bind_script(path: &str, option: &str) -> String {
    format!("mount --bind {path} {path}; mount -o remount,bind,{option} {path}")
}

#[test]
fn replica_needs_a_writable_data_directory_and_reports_an_irreplaceable_key_file() {
    let cluster = create_cluster();
    for (path, option, is_unerasable, cause) in
        [(".ssc/keys", "ro", true, "Read-only"), (".ssc/keys/0.0.key", "rw", false, "Device or resource busy")]
    {
        let node = spawn_with_mount(&cluster, &build_bind_script(path, option), 0);
        wait_until("the replica serves", || cluster.run_line("status").exit_code == Some(0));
        let report = cluster.run_line("status").parse_json(0);
        assert!(report["problems"].to_string().contains("replica 0.0 cannot replace its key file"), "{report}");
        assert_eq!(report["groups"][0]["replicas"][0]["key_file"]["is_unerasable"], is_unerasable);
        node.stop(Signal::TERM).assert_error(0, &format!("cannot replace the key file: {cause}"));
    }
    let node = spawn_with_mount(&cluster, &build_bind_script(".ssc/data", "ro"), 0);
    node.wait_for_exit().assert_error(1, "0.0: the replica needs write access");
}

#[test]
fn replica_waits_while_its_data_directory_is_read_only() {
    let cluster = Cluster::prepare();
    cluster.create_directory(&[1], ssc_types::Limits { flush_log_bytes: 8192, ..Default::default() });
    // Without capabilities, the modes apply to root too.
    let mut command = build_command("unshare", &cluster.get_path(""));
    let _node = Process::spawn(command.args(["--user", SSC]).args(RUN_LINE.split(' ')).stderr(Stdio::null()));
    wait_until("the replica serves", || cluster.run_line("status").exit_code == Some(0));
    let counter = cluster.deploy("counter", 0, COUNTER_MODULE);
    let set_mode =
        |mode| fs::set_permissions(cluster.get_path(".ssc/data/0.0"), fs::Permissions::from_mode(mode)).unwrap();
    set_mode(0o500);
    wait_until("the replica halts", || {
        cluster.run(&["call", &counter.name, "add", &json!(["x".repeat(10_000)]).to_string(), "--timeout-s=1"]);
        cluster.fetch_statuses(0)[0]["phase"] == "disk_full"
    });
    set_mode(0o700);
    wait_until("the replica serves again", || cluster.run_line("status").exit_code == Some(0));
    assert_eq!(counter.call("add", json!([1])), 1);
}

#[test]
fn dropped_members_with_full_disks_erase_their_shares_and_exit() {
    let cluster = Cluster::start(1, 7);
    cluster.kill_replicas(5..7);
    let shrink_disk = |member| format!("mount -t tmpfs -o size=512k ssc .ssc/data/0.{member}");
    let scripts = [shrink_disk(5), format!("{}; {}", shrink_disk(6), build_bind_script(".ssc/keys/0.6.key", "rw"))];
    let nodes = [5, 6].map(|member| spawn_with_mount(&cluster, &scripts[usize::from(member - 5)], member));
    wait_until("two members have full disks", || {
        let phases = Vec::from_iter(cluster.fetch_statuses(0).into_iter().map(|mut status| status["phase"].take()));
        phases[..5] == ["serving"; 5] && phases[5..] == ["disk_full"; 2]
    });
    cluster.run_line("cluster resize 0 4").parse_json(0);
    for (member, node) in (5..).zip(nodes) {
        node.wait_for_exit().assert_error(1, "dropped by a resize");
        let text = fs::read_to_string(cluster.get_path(&format!(".ssc/keys/0.{member}.key"))).unwrap();
        assert!(!text.contains("secret"), "member {member} has its share");
    }
}

#[test]
fn member_with_damaged_copies_of_its_handover_starts_without_an_operator() {
    let cluster = Cluster::start(1, 4);
    let (key_path, counter) = (cluster.get_path(".ssc/keys/0.3.key"), cluster.deploy("counter", 0, COUNTER_MODULE));
    let old_keys = fs::read(&key_path).unwrap();
    cluster.run_line("registry rotate-key 0").parse_json(0);
    let wait_for_members = || {
        wait_until("all members serve in epoch 1", || {
            cluster.fetch_statuses(0).iter().all(|status| status["phase"] == "serving" && status["epoch"] == 1)
        })
    };
    wait_for_members();
    cluster.kill_replicas(3..4);
    fs::write(&key_path, old_keys).unwrap();
    let _ = fs::remove_file(cluster.get_path(".ssc/cluster.toml.history"));
    for path in [".ssc/keys/0.3.key.history", ".ssc/data/0.3/fallback-keys"] {
        fs::write(cluster.get_path(path), "damaged").unwrap();
    }
    let _node = cluster.spawn_node("restarted", "run --cluster .ssc/cluster.toml --replica 0.3");
    wait_for_members();
    cluster.kill_replicas(0..1);
    assert_eq!(counter.call("add", json!([1])), 1);
    assert!(!cluster.get_path(".ssc/data/0.3/fallback-keys").exists());
}

#[test]
fn group_serves_while_its_key_files_delay_a_rotation() {
    let cluster = Cluster::start(1, 4);
    let counter = cluster.deploy("counter", 0, COUNTER_MODULE);
    // A directory with the name of the temporary file stops root too.
    let paths = [0, 1, 2, 3].map(|member| cluster.get_path(&format!(".ssc/keys/0.{member}.key.tmp")));
    wait_until("all members have started", || cluster.fetch_statuses(0).iter().all(|status| !status.is_null()));
    paths.iter().for_each(|path| fs::create_dir(path).unwrap());
    let rotation = Process::spawn(cluster.build_command().args(["registry", "rotate-key", "0", "--json"]));
    for member in 0..4 {
        let log_path = cluster.get_path(&format!(".ssc/logs/0.{member}.log"));
        wait_until("the write fails", || {
            fs::read_to_string(&log_path).unwrap().contains("cannot replace the key file")
        });
    }
    assert_eq!(counter.call("add", json!([1])), 1);
    assert_eq!(cluster.fetch_statuses(0)[0]["awaited_members"], json!([0, 1, 2, 3]));
    paths.iter().for_each(|path| fs::remove_dir(path).unwrap());
    rotation.wait_for_exit().parse_json(0);
    assert_eq!(counter.call("add", json!([1])), 2);
}

#[test]
fn group_serves_and_restarts_if_its_key_files_fail_after_the_last_confirmation() {
    let mut cluster = Cluster::start(1, 4);
    let counter = cluster.deploy("counter", 0, COUNTER_MODULE);
    wait_until("all members have started", || cluster.fetch_statuses(0).iter().all(|status| !status.is_null()));
    let build_paths =
        |pattern: &str| ["0", "1", "2", "3"].map(|member| cluster.get_path(&pattern.replace('*', member)));
    let [key_paths, target_paths, temporary_paths, fallback_paths] =
        [".ssc/keys/0.*.key", "*.key", "*.key.tmp", ".ssc/data/0.*/fallback-keys"].map(build_paths);
    // The key path resolves through the name of the temporary file, which each write removes.
    let allow_one_write = |member: usize| symlink(&target_paths[member], &temporary_paths[member]).unwrap();
    for member in 0..4 {
        fs::rename(&key_paths[member], &target_paths[member]).unwrap();
        symlink(&temporary_paths[member], &key_paths[member]).unwrap();
    }
    let rotation = Process::spawn(cluster.build_command().args(["registry", "rotate-key", "0", "--json"]));
    for phase in ["announce", "deal", "confirm"] {
        let files = target_paths.each_ref().map(|path| fs::File::open(path).unwrap());
        (0..4).for_each(allow_one_write);
        wait_until(&format!("all members {phase}"), || files.iter().all(|file| file.metadata().unwrap().nlink() == 0));
    }
    let report = rotation.wait_for_exit().parse_json(0);
    assert!(report["replicas_with_ended_shares"].as_array().is_some_and(|replicas| replicas.len() >= 3), "{report}");
    assert!(cluster.run_line("status").stdout.contains("keeps the key share of an ended epoch"));
    assert_eq!(counter.call("add", json!([1])), 1);
    let has_handover = |path| fs::read_to_string(path).unwrap().contains("handovers");
    wait_until("all members use the fallback", || fallback_paths.iter().all(|path| path.exists()));
    assert!(!target_paths.iter().any(has_handover));

    fs::rename(&target_paths[0], &key_paths[0]).unwrap();
    wait_until("member 0 retries the write", || has_handover(&key_paths[0]) && !fallback_paths[0].exists());
    cluster.stop_dev(Signal::TERM);
    (1..4).for_each(|member| fs::rename(&target_paths[member], &key_paths[member]).unwrap());
    cluster.start_dev(&[]);
    assert_eq!(cluster.open_service("counter", 0).call("add", json!([1])), 2);
    wait_until("the fallback files are deleted", || !fallback_paths.iter().any(|path| path.exists()));
    assert!(key_paths.iter().all(has_handover));
}

#[test]
fn commands_of_operators_do_not_affect_the_restart_of_a_replica() {
    let cluster = create_cluster();
    let (node, history_path) = (start_replica(&cluster), cluster.get_path(".ssc/cluster.toml.history"));
    run_script(&cluster, r#"umask 077; "$0" registry set-limits max_transaction_fuel=200000001"#);
    assert_eq!(history_path.metadata().unwrap().permissions().mode() & 0o777, 0o644);
    fs::remove_file(&history_path).unwrap();
    for line in
        ["registry show", "registry export exported.toml", "cluster export", "status", "stream list", "service list"]
    {
        run_script(&cluster, &format!(r#""$0" {line}"#));
        assert!(!history_path.exists(), "{line}");
    }
    drop(node);
    fs::create_dir(&history_path).unwrap();
    assert!(start_replica(&cluster).stop(Signal::TERM).stderr.contains("skipping .ssc/cluster.toml.history"));
}

#[test]
fn commands_of_root_leave_the_files_to_the_user_of_the_replicas() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped, because only root can act as two users");
    }
    let hosts = Hosts::create();
    let cluster = &hosts.cluster;
    run_script(cluster, "chmod 755 . .ssc .ssc/hosts; chown -R 65534:65534 .ssc/hosts/h0");
    hosts.run_on_host(0, &["node", "keygen", "--host", "h0", "--grow"]).parse_json(0);
    hosts.run_on_host(0, &["node", "init"]).parse_json(0);
    let line = "node run --cluster .ssc/hosts/h0/cluster.toml --replica 0.0 --metrics-port 0";
    let node = Process::spawn(cluster.build_command().args(line.split(' ')).stderr(Stdio::null()));
    wait_until("the replica answers", || !cluster.fetch_statuses(0)[0].is_null());
    drop(node);
    assert_eq!(run_script(cluster, "find .ssc/hosts/h0 ! -uid 65534"), "");
}

#[test]
fn repeated_sigterm_does_not_interrupt_the_drain() {
    let cluster = create_cluster();
    let mut node = start_replica(&cluster);
    // The child stays a zombie until `has_exited` collects it, so its ID is not reused.
    while !node.has_exited() {
        kill_process(Pid::from_raw(node.get_id() as i32).unwrap(), Signal::TERM).unwrap();
        std::thread::sleep(std::time::Duration::from_micros(100));
    }
    let output = node.wait_for_exit();
    assert_eq!(output.exit_code, Some(0), "{output:#?}");
}

#[test]
fn replica_whose_host_name_is_loopback_listens_for_its_remote_peers() {
    let cluster = Cluster::prepare();
    let hosts = String::from_iter((0..4).map(|index| format!("[[host]]\nname = 'h{index}'\n")));
    fs::write(cluster.get_path("inventory.toml"), format!("groups = 1\nreplicas_per_group = 4\n{hosts}")).unwrap();
    fs::write(cluster.get_path("hosts"), "127.0.1.1 h0\n192.0.2.1 h1 h2 h3\n").unwrap();
    cluster.run_line("cluster deal inventory.toml").parse_json(0);
    let script = r#"mount --bind hosts /etc/hosts; export SSC_CLUSTER=cluster/hosts/h0/cluster.toml
        "$0" node init --replacement; exec "$0" node run 2>node.log"#;
    let _node = Process::spawn(&mut build_isolated_command(&cluster, script));
    let read_log = || fs::read_to_string(cluster.get_path("node.log")).unwrap_or_default();
    wait_until("the replica listens", || read_log().contains("listens at"));
    assert!(read_log().contains("listens at 0.0.0.0:"), "{}", read_log());
}
