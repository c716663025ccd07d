//! Runs the `ssc` commands in the `sh` blocks of the manual that need only one machine.
//!
//! `tutorial.rs` runs the `console` blocks, and `documented_commands.rs` of the binary parses all commands.

use std::fs::{self, File};
use std::io::{BufRead, Write};
use std::net::SocketAddr;
use std::process::Command;

use crate::harness::{COUNTER_MODULE, Cluster, Output, Process, ROOT, SSC, build_command, wait_until};
use crate::markdown::{list_current_pages, list_shell_lines, read_page};

/// A command with one of these needs what `ssc dev` does not provide.
const UNAVAILABLE_INPUTS: [&str; 7] = [
    // The files of a deployed host.
    " /",
    "inventory.toml",
    // Other machines, and their histories.
    "example.net",
    "--shard",
    "*.history",
    // The binary of an earlier version.
    "--old-binary",
    // A group that has lost its disks.
    "cluster recover",
];

fn list_ssc_commands(text: &str) -> Vec<String> {
    list_shell_lines(text).into_iter().filter(|line| line.starts_with("ssc ")).collect()
}

fn is_local(command: &str) -> bool {
    let has_placeholder = command.split([' ', '=']).any(|word| word.starts_with(char::is_uppercase));
    !has_placeholder && !UNAVAILABLE_INPUTS.iter().any(|input| command.contains(input))
}

fn build_shell(cluster: &Cluster, command: &str) -> Command {
    let mut shell = build_command("bash", &cluster.get_path(""));
    shell.args(["-c", &format!(r#"PATH="$(dirname "$SSC"):$PATH"; exec {command}"#)]).env("SSC", SSC);
    shell
}

/// Runs `command`, which must succeed, and returns its standard output.
fn run_command(cluster: &Cluster, command: &str) -> String {
    let output = Output::from(build_shell(cluster, command).output().unwrap());
    assert!(output.exit_code == Some(0), "`{command}` failed: {output:#?}");
    output.stdout
}

/// Runs the local commands of `text` in order, beside a new `ssc dev`, and returns their number.
fn run_local_commands(text: &str) -> usize {
    let commands = Vec::from_iter(list_ssc_commands(text).into_iter().filter(|command| is_local(command)));
    if commands.is_empty() {
        return 0;
    }
    let cluster = Cluster::start(2, 4);
    std::os::unix::fs::symlink(format!("{ROOT}/workloads"), cluster.get_path("workloads")).unwrap();
    fs::copy(cluster.get_path(".ssc/operator.key"), cluster.get_path("operator.key")).unwrap();
    for command in &commands {
        println!("$ {command}");
        if command == "ssc dashboard" {
            let mut server = Process::spawn(&mut build_shell(&cluster, &format!("{command} --listen 127.0.0.1:0")));
            let first_line = server.take_stdout().lines().next().unwrap().unwrap();
            assert!(first_line.contains("http://127.0.0.1:"), "{first_line}");
        } else {
            run_command(&cluster, command);
        }
    }
    commands.len()
}

#[test]
fn local_commands_of_the_manual_succeed() {
    let pages = list_current_pages().into_iter().filter(|page| page == "README.md" || page.starts_with("docs/"));
    let command_count: usize = pages.map(|page| run_local_commands(&read_page(&page))).sum();
    assert!(command_count >= 15, "only {command_count} commands were found");
}

#[test]
#[should_panic = "`ssc registry submit missing.toml` failed"]
fn a_planted_command_that_parses_and_cannot_succeed_fails() {
    run_local_commands("```sh\nssc registry show\nssc registry submit missing.toml\n```");
}

/// Uses an inventory with one loopback host, and a temporary directory instead of the root directory.
#[test]
fn the_documented_deployment_serves_and_its_log_replays() {
    let host = Cluster::prepare();
    let (_reservation, ports) = ssc_node::PortReservation::allocate_ports(0, 2).unwrap();
    let [coordinator, replica] = [0, 1].map(|index| SocketAddr::from(([127, 0, 0, 1], ports[index])));
    let text = (read_page("docs/deployment.md") + &read_page("docs/operations.md"))
        .replace(" /", &format!(" {}", host.get_path("").display()))
        .replace("admin.example.net:7399", &coordinator.to_string())
        .replace("0.0.0.0:7399", &coordinator.to_string())
        .replace("0.3", "0.0");
    let commands = list_ssc_commands(&text);
    let find_command = |part: &str| commands.iter().find(|command| command.contains(part)).expect(part);

    let mut inventory = File::create(host.get_path("inventory.toml")).unwrap();
    let key = run_command(&host, "ssc key generate admin.key");
    let (key, port) = (key.trim(), replica.port());
    writeln!(inventory, "groups = 1\nreplicas_per_group = 1\nbase_port = {port}").unwrap();
    writeln!(inventory, "developer_keys = ['{key}']\noperator_keys = ['{key}']").unwrap();
    writeln!(inventory, "[[host]]\nname = 'NAME'\naddress = '127.0.0.1'\n[host_keys]").unwrap();
    write!(inventory, "{}", run_command(&host, find_command("node keygen"))).unwrap();
    let host_process = Process::spawn(&mut build_shell(&host, find_command("node init")));
    let coordinator_process = Process::spawn(&mut build_shell(&host, find_command("cluster init")));
    assert_eq!([host_process, coordinator_process].map(|process| process.wait_for_exit().exit_code), [Some(0); 2]);

    let node = Process::spawn(&mut build_shell(&host, find_command("node run")));
    wait_until("the group serves", || host.run(&["status", "--cluster=cluster/cluster.toml"]).exit_code == Some(0));
    run_command(
        &host,
        &format!("ssc deploy dev/counter '{COUNTER_MODULE}' --cluster=cluster/cluster.toml --key=admin.key"),
    );
    drop(node);

    run_command(&host, find_command("cluster units"));
    run_command(&host, "cp -a var/lib/ssc/0.0 copy");
    for part in ["ssc replay", "--write-trace", "--reference"] {
        run_command(&host, find_command(part));
    }
}
