//! Nodes with few descriptors, little address space, or a log that nobody reads.

use std::io::{ErrorKind, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use ssc_types::Limits;

use crate::harness::{Cluster, Process, SSC, build_command, wait_until};

const RUN_ARGUMENTS: [&str; 4] = ["node", "run", "--cluster", ".ssc/cluster.toml"];

fn create_cluster() -> Cluster {
    let cluster = Cluster::prepare();
    cluster.create_directory(&[1], Limits::default());
    cluster
}

/// Returns the reading end of a stream whose buffer is full, and its blocking writing end.
fn create_full_stream() -> (UnixStream, OwnedFd) {
    let (reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    assert_eq!(
        std::iter::repeat_with(|| writer.write(b"\n")).find_map(Result::err).unwrap().kind(),
        ErrorKind::WouldBlock
    );
    writer.set_nonblocking(false).unwrap();
    (reader, writer.into())
}

#[test]
fn node_serves_and_exits_while_its_standard_error_is_full() {
    let cluster = create_cluster();
    for (options, expected_exit_code) in [(&["--replica", "0.0"][..], 0), (&[], 0), (&["--replica", "0.9"], 1)] {
        let (reader, writer) = create_full_stream();
        let node = Process::spawn(cluster.build_command().args(RUN_ARGUMENTS).args(options).stderr(writer));
        // After a failure the stream closes first, so that the node can stop.
        let _reader = reader;
        if expected_exit_code == 0 {
            wait_until("the replica serves", || cluster.fetch_statuses(0)[0]["phase"] == "serving");
            kill_process(Pid::from_raw(node.get_id() as i32).unwrap(), Signal::TERM).unwrap();
        }
        assert_eq!(node.wait_for_exit().exit_code, Some(expected_exit_code), "{options:?}");
    }
}

#[test]
fn replica_refuses_a_limit_under_which_it_could_crash_later() {
    let cluster = create_cluster();
    for (limit, expected_text) in [("-n 128", "ulimit -n"), ("-v 33554432", "ulimit -v")] {
        let mut command = build_command("sh", &cluster.get_path(""));
        command.args(["-c", &format!(r#"ulimit {limit} && exec "$@""#), "sh", SSC]).args(RUN_ARGUMENTS);
        let node = Process::spawn(command.args(["--replica", "0.0"]).stderr(Stdio::piped()));
        node.wait_for_exit().assert_error(1, expected_text);
    }
}
