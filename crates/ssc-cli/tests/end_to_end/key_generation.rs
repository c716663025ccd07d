//! `ssc cluster init`: the hosts generate their keys, and the coordinator only relays.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{COUNTER_MODULE, Process, wait_until};
use crate::hosts::Hosts;

/// Adds the keys of a developer, an operator and all hosts to the inventory.
pub fn prepare_hosts() -> Hosts {
    let hosts = Hosts::prepare();
    fs::create_dir(hosts.cluster.get_path(".ssc")).unwrap();
    let mut inventory = fs::read_to_string(hosts.cluster.get_path("inventory.toml")).unwrap() + "[host_keys]\n";
    for role in ["developer", "operator"] {
        let key = hosts.cluster.run(&["key", "generate", &format!(".ssc/{role}.key")]).stdout;
        inventory.insert_str(0, &format!("{role}_keys = ['{}']\n", key.trim()));
    }
    for host in 0..4 {
        let (name, path) = (format!("h{host}"), format!(".ssc/hosts/h{host}/cluster.toml"));
        let [line, repeated_line] =
            [(); 2].map(|()| hosts.cluster.run(&["node", "keygen", "--host", &name, "--cluster", &path]).stdout);
        assert_eq!(line, repeated_line);
        inventory += &line;
    }
    fs::write(hosts.cluster.get_path("inventory.toml"), inventory).unwrap();
    hosts
}

pub fn start_command(hosts: &Hosts, log_name: &str, arguments: &[&str]) -> Process {
    let log_file = File::create(hosts.cluster.get_path(log_name)).unwrap();
    Process::spawn(hosts.cluster.build_command().args(arguments).arg("--json").stderr(log_file))
}

fn start_coordinator(hosts: &Hosts, inventory: &str) -> Process {
    let arguments = ["cluster", "init", inventory, "--output-dir", "public", "--listen", &hosts.coordinator_address];
    start_command(hosts, "coordinator.log", &arguments)
}

fn start_participant(hosts: &Hosts, host: usize) -> Process {
    let (path, address) = (format!(".ssc/hosts/h{host}/cluster.toml"), &hosts.coordinator_address);
    let arguments = ["node", "init", "--cluster", &path, "--inventory", "inventory.toml", "--coordinator", address];
    start_command(hosts, &format!("init{host}.log"), &arguments)
}

pub fn wait_for_log(hosts: &Hosts, log_name: &str, text: &str) {
    wait_until(text, || fs::read_to_string(hosts.cluster.get_path(log_name)).unwrap().contains(text));
}

#[test]
fn hosts_generate_their_keys_in_any_order_and_across_interruptions() {
    let hosts = prepare_hosts();
    let mut participants = Vec::from([3, 0, 2].map(|host| start_participant(&hosts, host)));
    wait_for_log(&hosts, "init2.log", "waiting for the coordinator");
    let coordinator = start_coordinator(&hosts, "inventory.toml");
    wait_for_log(&hosts, "init2.log", "connected");
    participants.pop().unwrap().stop(Signal::KILL);
    // The key generation starts once host 1 is enrolled, and stalls without host 2.
    participants.push(start_participant(&hosts, 1));
    wait_for_log(&hosts, "init1.log", "connected");
    coordinator.stop(Signal::KILL);
    let coordinator = start_coordinator(&hosts, "inventory.toml");
    participants.push(start_participant(&hosts, 2));

    let fingerprint = coordinator.wait_for_exit().parse_json(0)["fingerprint"].take();
    assert!(fingerprint.is_string());
    for participant in participants {
        assert_eq!(participant.wait_for_exit().parse_json(0)["fingerprint"], fingerprint);
    }
    assert_eq!(start_coordinator(&hosts, "inventory.toml").wait_for_exit().parse_json(0)["fingerprint"], fingerprint);
    let repeated_report = start_participant(&hosts, 0).wait_for_exit().parse_json(0);
    assert_eq!(repeated_report, json!({ "fingerprint": fingerprint, "replicas": {} }));

    let list_paths =
        |path: &str| fs::read_dir(hosts.cluster.get_path(path)).unwrap().map(|entry| entry.unwrap().path());
    let public_files = Vec::from_iter(list_paths("public").flat_map(|path| fs::read(path).unwrap()));
    let public_hex = hex::encode(&public_files) + &String::from_utf8_lossy(&public_files);
    let key_paths = Vec::from_iter((0..4).flat_map(|host| list_paths(&format!(".ssc/hosts/h{host}/keys"))));
    assert_eq!(key_paths.len(), 8, "{key_paths:?}");
    for path in key_paths {
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        let text = fs::read_to_string(path).unwrap();
        let lines = text.lines().filter(|line| line.starts_with("identity =") || line.starts_with("secret ="));
        let is_public = Vec::from_iter(lines.map(|line| public_hex.contains(line.split('"').nth(1).unwrap())));
        assert_eq!(is_public, [false; 2]);
    }

    fs::copy(hosts.cluster.get_path("public/cluster.toml"), hosts.cluster.get_path(".ssc/cluster.toml")).unwrap();
    let mut processes = Vec::from_iter((0..3).map(|host| hosts.start_host(host)));
    let counters = [0, 1].map(|group| hosts.cluster.deploy("counter", group, COUNTER_MODULE));
    // Each share takes part in one of the two quorums.
    processes[0] = hosts.start_host(3);
    counters.iter().for_each(|counter| assert_eq!(counter.call("add", json!([1])), 1));
}

#[test]
fn a_host_trusts_only_its_own_inventory_and_private_key_files() {
    let hosts = prepare_hosts();
    let cluster = &hosts.cluster;
    let inventory = fs::read_to_string(cluster.get_path("inventory.toml")).unwrap();
    let find_key = |name: &str| inventory.split_once(name).unwrap().1[..64].to_owned();
    let (host_key, developer_key) = (find_key("\"h3\" = \""), find_key("developer_keys = ['"));
    fs::write(cluster.get_path("other.toml"), inventory.replace(&host_key, &developer_key)).unwrap();
    let coordinator = start_coordinator(&hosts, "other.toml");
    let report = start_participant(&hosts, 0).wait_for_exit().parse_json(1);
    assert!(report["error"].as_str().unwrap().contains("another inventory"), "{report}");
    drop(coordinator);

    for (text, expected_error) in [
        (inventory.replace("\"h3\"", "\"h9\""), "no key of host h3"),
        (inventory.replace(&host_key, &find_key("\"h1\" = \"")), "hosts h1 and h3 have the same key"),
        (inventory.replace("operator_keys", "#"), "operator_keys is empty"),
    ] {
        fs::write(cluster.get_path("other.toml"), text).unwrap();
        let arguments = ["cluster", "init", "other.toml", "--listen", &hosts.coordinator_address];
        cluster.run(&arguments).assert_error(1, expected_error);
    }

    let path = cluster.get_path(".ssc/hosts/h0/keys/host.key");
    let secret = fs::read_to_string(&path).unwrap().rsplit('"').nth(1).unwrap().to_owned();
    fs::write(&path, format!("{secret} = 1")).unwrap();
    let output = hosts.run_on_host(0, &["node", "keygen", "--host", "h0"]);
    output.assert_error(1, "host.key:1: unknown field");
    assert!(!format!("{output:?}").contains(&secret[..16]), "{output:?}");
    fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
    hosts.run_on_host(0, &["node", "keygen", "--host", "h0"]).assert_error(1, "has mode 0640");
}
