//! `ssc cluster units`.

use std::fs;

use serde_json::json;

use crate::harness::{COUNTER_MODULE, Output, Process, SSC, build_command, wait_until};
use crate::hosts::Hosts;

#[test]
fn units_are_valid_and_their_commands_run_the_cluster() {
    let hosts = Hosts::create();
    let cluster = &hosts.cluster;
    let mut processes = Vec::new();
    for host in 0..3 {
        let get_path = |path: String| cluster.get_path(&path).to_str().unwrap().to_owned();
        let cluster_path = get_path(format!(".ssc/hosts/h{host}/cluster.toml"));
        let data_path = get_path(format!("100% data {host}"));
        let paths = ["--cluster", &cluster_path, "--data-dir", &data_path, "--json"];
        cluster.run(&[&["node", "init"], &paths[..]].concat()).parse_json(0);
        let arguments = [
            &["cluster", "units", "inventory.toml", "--registry=.ssc/cluster.toml", "--executable", SSC],
            &paths[..],
            &["--", "--cache-bytes=9000000"],
        ];
        assert_eq!(cluster.run(&arguments.concat()).parse_json(0)["units"].as_array().unwrap().len(), 20);

        let read_values = |name: &str, key: &str| {
            let text = fs::read_to_string(cluster.get_path(&format!("units/h{host}/{name}"))).unwrap();
            Vec::from_iter(text.lines().filter_map(|line| line.strip_prefix(key)).map(String::from))
        };
        let mut names = read_values("ssc.target", "Wants=");
        assert_eq!(names.pop().unwrap(), "ssc-balancer.service");
        assert_eq!(names, [0, 1].map(|group| format!("ssc-{group}.{host}.service")));
        assert!(read_values("ssc-time-sync.service", "ExecStart=")[0].contains("NTPSynchronized"));
        for name in &names {
            assert!(
                ["Wants=", "After="].iter().all(|key| read_values(name, key)[0].ends_with(" ssc-time-sync.service"))
            );
            // A private `/dev` would hide the device that shows a resumed memory snapshot.
            let device_settings =
                ["PrivateDevices=", "DevicePolicy=", "DeviceAllow="].map(|key| read_values(name, key));
            assert_eq!(device_settings, [&[][..], &["closed"], &["/dev/vmclock0 r"]]);
            let command = read_values(name, "ExecStart=").remove(0);
            assert!(command.contains("100%% data") && command.ends_with(" --cache-bytes=9000000"), "{command}");
            let script = format!("exec {} 2>/dev/null", command.replace("%%", "%"));
            processes.push(Process::spawn(build_command("sh", &cluster.get_path("")).args(["-c", &script])));
        }
    }
    assert_eq!(cluster.deploy("counter", 1, COUNTER_MODULE).call("add", json!([1])), 1);

    // systemd copies the two credentials into one directory.
    let unit = fs::read_to_string(cluster.get_path("units/h0/ssc-balancer.service")).unwrap();
    assert!(unit.contains("LoadCredential=operator.key:/etc/ssc-balancer/operator.key"), "{unit}");
    let script =
        format!("exec {} >balancer.log", unit.lines().find_map(|line| line.strip_prefix("ExecStart=")).unwrap());
    let mut command = build_command("sh", &cluster.get_path(""));
    let _balancer = Process::spawn(command.args(["-c", &script]).env("CREDENTIALS_DIRECTORY", ".ssc"));
    let read_log = || fs::read_to_string(cluster.get_path("balancer.log")).unwrap_or_default();
    wait_until("the balancer has measured the cluster", || read_log().contains("balanced:"));

    let mut verifier = build_command("systemd-analyze", &cluster.get_path("units/h2"));
    match verifier
        .args(["verify", "./ssc.target", "./ssc-0.2.service", "./ssc-1.2.service", "./ssc-balancer.service"])
        .output()
        .map(Output::from)
    {
        Ok(output) => assert!(output.exit_code == Some(0) && !output.stderr.contains("ssc"), "{output:?}"),
        Err(error) => eprintln!("the units are not verified, because systemd-analyze does not start: {error}"),
    }

    let write_units = |options: &[&str]| {
        cluster.run(&[&["cluster", "units", "inventory.toml", "--registry=.ssc/cluster.toml"], options].concat())
    };
    write_units(&["--data-dir", "data"]).assert_error(2, "expected an absolute path");
    write_units(&["--", "a\nUser=root"]).assert_error(2, "cannot hold the character");
    write_units(&["--metrics-port", "65535"]).assert_error(1, "metrics port of replica 1.0");
    write_units(&["--metrics-port", "9100", "--json"]).parse_json(0);
    assert!(fs::read_to_string(cluster.get_path("units/h3/ssc-1.3.service")).unwrap().contains("--metrics-port=9101"));
}

#[test]
fn units_follow_an_address_that_the_cluster_file_lacks() {
    let cluster = crate::harness::Cluster::start(2, 1);
    let format_host = |name, port| format!("[[host]]\nname = '{name}'\naddress = '127.0.0.1'\nbase_port = {port}\n");
    let inventory =
        format!("groups = 2\nreplicas_per_group = 1\n{}{}", format_host("new", 1), format_host("old", 1024));
    fs::write(cluster.get_path("inventory.toml"), inventory).unwrap();
    cluster.run_line("registry set-address 1.0 127.0.0.1:1").parse_json(0);
    cluster.run_line("cluster units inventory.toml --registry .ssc/cluster.toml").parse_json(0);
    let has_unit = |host| cluster.get_path(&format!("units/{host}/ssc-1.0.service")).exists();
    assert_eq!(["new", "old"].map(has_unit), [true, false]);
}
