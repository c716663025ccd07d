//! A group on one small file system, which is mounted in a private namespace.

use std::io::BufRead;
use std::process::Command;

use serde_json::json;
use ssc_types::Limits;

use crate::harness::{Cluster, Process, SSC, TEST_MODULE, build_command, wait_until};

/// Moves the data directories to a file system of 40 MiB, and keeps the namespace while the directory exists.
const MOUNT_SCRIPT: &str = "mv .ssc/data initial && mkdir .ssc/data && mount -t tmpfs -o size=40m ssc .ssc/data \
    && cp -a initial/. .ssc/data && echo mounted && while [ -d initial ]; do sleep 0.1; done";

struct SmallDiskCluster {
    namespace_holder: Process,
    cluster: Cluster,
}

impl SmallDiskCluster {
    fn create(member_count: usize, limits: Limits) -> Self {
        let status = Command::new("unshare").args(["-rm", "true"]).status();
        assert!(
            status.is_ok_and(|status| status.success()),
            "this test needs user namespaces, and `unshare -rm` fails"
        );
        let cluster = Cluster::prepare();
        cluster.create_directory(&[member_count], limits);
        let mut command = build_command("unshare", &cluster.get_path(""));
        let mut namespace_holder = Process::spawn(command.args(["-rm", "sh", "-c", MOUNT_SCRIPT]));
        assert_eq!(namespace_holder.take_stdout().lines().next().unwrap().unwrap(), "mounted");
        Self { namespace_holder, cluster }
    }

    fn spawn_process(&self, program: &str, arguments: &str) -> Process {
        let (directory, pid) = (self.cluster.get_path(""), self.namespace_holder.get_id().to_string());
        let mut command = build_command("nsenter", &directory);
        command.args(["-t", &pid, "-U", "-m", "-w", "--preserve-credentials", program]).args(arguments.split(' '));
        Process::spawn(&mut command)
    }

    fn start_replicas(&self) -> [Process; 4] {
        [0, 1, 2, 3].map(|member| {
            self.spawn_process(SSC, &format!("node run --cluster .ssc/cluster.toml --replica 0.{member}"))
        })
    }

    fn wait_for_phase(&self, phase: &str) {
        wait_until(phase, || self.cluster.fetch_statuses(0).iter().all(|status| status["phase"] == phase));
    }
}

#[test]
fn replicas_on_one_small_file_system_refuse_growth_and_wait_when_it_is_full() {
    let fixture = SmallDiskCluster::create(4, Limits { flush_bytes: 1 << 20, ..Limits::default() });
    let (cluster, replicas) = (&fixture.cluster, fixture.start_replicas());
    fixture.wait_for_phase("serving");
    let [large, small] = ["large", "small"].map(|name| cluster.deploy(name, 0, TEST_MODULE));
    let line = json!(["x".repeat(100_000)]);
    let refusal =
        (0..100).map(|_| large.run("call", "append", line.clone())).find(|output| output.exit_code != Some(0));
    let refusal = refusal.expect("a write is refused").parse_json(5).to_string();
    assert!(refusal.contains("the disks of the group are full"), "{refusal}");
    assert!(large.query("get_line_count", json!([])).as_u64() > Some(2));
    cluster.run_line(&format!("delete {}", large.name)).parse_json(0);
    wait_until("writes resume", || small.run("call", "append", json!(["first"])).exit_code == Some(0));

    drop(replicas);
    // A start deletes unlisted files. With these links that frees no space, so the disk stays full.
    for member in 0..4 {
        let arguments = format!("-al .ssc/data/0.{member} .ssc/data/links{member}");
        assert_eq!(fixture.spawn_process("cp", &arguments).wait_for_exit().exit_code, Some(0));
    }
    fixture.spawn_process("dd", "if=/dev/zero of=.ssc/data/other bs=64k status=none").wait_for_exit();
    let _replicas = fixture.start_replicas();
    fixture.wait_for_phase("disk_full");
    let arguments = "-r .ssc/data/other .ssc/data/links0 .ssc/data/links1 .ssc/data/links2 .ssc/data/links3";
    assert_eq!(fixture.spawn_process("rm", arguments).wait_for_exit().exit_code, Some(0));
    // Each replica may be preparing a log segment of 4 MiB.
    assert_eq!(fixture.spawn_process("mount", "-o remount,size=56m .ssc/data").wait_for_exit().exit_code, Some(0));
    fixture.wait_for_phase("serving");
    assert_eq!(small.list_lines(), ["first"]);
}

#[test]
fn pinned_log_takes_only_a_part_of_the_spare_space() {
    let fixture = SmallDiskCluster::create(1, Limits::default());
    assert_eq!(fixture.spawn_process("mount", "-o remount,size=80m .ssc/data").wait_for_exit().exit_code, Some(0));
    let _replica = fixture.spawn_process(SSC, "node run --cluster .ssc/cluster.toml --replica 0.0");
    fixture.wait_for_phase("serving");
    let logged_megabytes = crate::backup::measure_pinned_log_megabytes(&fixture.cluster);
    assert!(logged_megabytes.is_some_and(|count| count < 45), "{logged_megabytes:?}");
}
