//! `ssc bench` and `ssc check` against real replica processes.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::LazyLock;
use std::time::Duration;

use serde_json::Value;
use ssc_bench::history::{Detail, History};
use ssc_client::{Client, ClientSettings};
use ssc_cluster::{ClusterDirectory, LocalCluster, LocalClusterOptions};
use ssc_types::{GroupId, Limits, ReplicaId};
use tempfile::TempDir;
use tokio::sync::{Semaphore, SemaphorePermit};

const SSC: &str = env!("CARGO_BIN_EXE_ssc");
const READY_TIMEOUT: Duration = Duration::from_secs(120);
const CORES_PER_TEST: usize = 4;
/// Each test runs a whole cluster and a generator, so a small machine runs one at a time.
static CLUSTER_PERMITS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new((std::thread::available_parallelism().unwrap().get() / CORES_PER_TEST).max(1)));

/// At 2 groups: 200 users, 6 profiles, 6 feeds, 4 rooms, 1 payments service, and 200 operations/s of every kind.
const WORKLOAD: &str = r#"
seed = 7
population = { users = 6000, profiles = 180, feeds = 180, rooms = 120, payments = 1, preload_bytes_per_service = 8192 }

[[phase]]
duration_s = 1
rate = 6000
operation = [
    { kind = "set_profile", weight = 10, zipf = 0.8, payload_bytes = [0, 4096] },
    { kind = "chat_direct", weight = 10, zipf = 0.8, payload_bytes = [32, 4096] },
    { kind = "chat", weight = 10, hot_fraction = 0.5, payload_bytes = [32, 4096] },
    { kind = "transfer", weight = 10, zipf = 0.8, payload_bytes = [16, 64] },
    { kind = "post", weight = 10, zipf = 0.8, payload_bytes = [32, 2048], fanout = [1, 100] },
    { kind = "read_profile", weight = 10, zipf = 0.8 },
    { kind = "read_feed", weight = 10 },
    { kind = "read_room", weight = 10 },
]
"#;

struct Fixture {
    directory: TempDir,
    workload: PathBuf,
    _permit: SemaphorePermit<'static>,
}

impl Fixture {
    fn new(extra_tables: &str) -> Self {
        let permit = block_on(CLUSTER_PERMITS.acquire()).unwrap();
        let directory = TempDir::new().unwrap();
        let workload = directory.path().join("workload.toml");
        std::fs::write(&workload, format!("{WORKLOAD}{extra_tables}")).unwrap();
        Self { directory, workload, _permit: permit }
    }

    /// Returns `ssc bench` with the space-separated `options`, to run in the directory of the fixture.
    fn build_bench(&self, options: &str) -> Command {
        let mut command = self.build_command("bench");
        command.arg(&self.workload).args(options.split_whitespace());
        command
    }

    fn build_command(&self, name: &str) -> Command {
        let mut command = Command::new(SSC);
        command.current_dir(&self.directory).args([name, "--json"]).stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    /// Starts 2 groups of 4, which `--cluster cluster/cluster.toml` names.
    fn start_cluster(&self) -> LocalCluster {
        self.start_cluster_with(LocalClusterOptions::default())
    }

    fn start_cluster_with(&self, options: LocalClusterOptions) -> LocalCluster {
        let directory =
            ClusterDirectory::create(self.directory.path().join("cluster"), &[4, 4], 0, Limits::default()).unwrap();
        let cluster = LocalCluster::start(SSC, directory, options).unwrap();
        block_on(cluster.wait_until_ready(READY_TIMEOUT)).unwrap();
        cluster
    }
}

fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(future)
}

fn parse_report(output: &Output) -> Value {
    let (stdout, stderr) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    serde_json::from_str(stdout.lines().last().unwrap_or_else(|| panic!("no report: {stderr}"))).unwrap()
}

/// Returns the report of a run that succeeded without a violation or an unanswered operation.
fn expect_clean_run(output: Output) -> Value {
    let (report, stderr) = (parse_report(&output), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{stderr}");
    for field in ["violation_count", "unanswered_count", "unknown_update_count"] {
        assert_eq!(report[field], 0, "{field}: {stderr}");
    }
    report
}

/// A wipe is skipped if the load ends before the previous one has recovered. Then this repeats the run with a longer load. Each must be clean.
fn run_all_wipes(fixture: &Fixture, options: &str) -> Value {
    let run_bench = |scale| {
        let output = fixture.build_bench(&format!("{options} --duration-scale {scale}")).output().unwrap();
        let is_skipped = String::from_utf8_lossy(&output.stderr).contains("is skipped, because the phases have ended");
        Some(expect_clean_run(output)).filter(|_| !is_skipped)
    };
    [8, 24, 72].into_iter().find_map(run_bench).expect("the first wipe has not recovered in 72 s")
}

fn sum_classes(report: &Value, field: &str) -> u64 {
    let classes = report["phases"].as_array().unwrap().iter().flat_map(|phase| phase["operations"].as_array().unwrap());
    classes.map(|class| class[field].as_u64().unwrap()).sum()
}

/// Returns when `bench` has printed the line `step`. Its further progress goes to the output of the test.
fn wait_for_step(bench: &mut Child, step: &str) {
    let mut lines = BufReader::new(bench.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(
        lines.by_ref().inspect(|line| eprintln!("{line}")).any(|line| line == step),
        "ssc bench ended before {step}"
    );
    std::thread::spawn(move || lines.for_each(|line| eprintln!("{line}")));
}

/// Writes a copy of the history at `path` that lacks one acknowledged update.
fn remove_one_update(path: &Path, copy: &Path) {
    let mut history = History::load_file(path).unwrap();
    let mut operations: Vec<_> = history.operations.iter_operations().collect();
    let is_update = |operation: &ssc_bench::history::Operation| {
        matches!(operation.detail, Detail::Update(_)) && operation.iter_executing_services().next().is_some()
    };
    operations.remove(operations.iter().position(is_update).unwrap());
    history.operations = operations.iter().collect();
    history.write_file(std::fs::File::create(copy).unwrap()).unwrap();
}

#[test]
fn local_run_reports_every_field_and_its_history_checks() {
    let fixture = Fixture::new(
        r#"
        [[phase]]
        duration_s = 1
        rate = 150
        operation = [
            { kind = "chat", weight = 1, payload_bytes = [524288, 524288] },
            { kind = "post", weight = 1, payload_bytes = [524288, 524288], fanout = [2, 2] },
        ]
        "#,
    );
    let options =
        "--groups 2 --replicas 1 --hot-group-replicas 4 --duration-scale 2 --history run.history --data-dir data";
    let report = expect_clean_run(fixture.build_bench(options).output().unwrap());
    assert_eq!([&report["groups"], &report["replicas"], &report["process_count"]], [2, 4, 5]);
    assert!(report["max_replica_rss_bytes"].as_u64().unwrap() > 0);
    assert_eq!(report["timeline"].as_array().unwrap().len(), 4);
    for field in ["updates_per_s", "reads_per_s", "cross_group_messages_per_s", "replica_cpu_s", "send_lag_p99_ms"] {
        assert!(report["phases"][0][field].as_f64().unwrap() > 0.0, "{field}: {report}");
    }
    for class in report["phases"].as_array().unwrap().iter().flat_map(|phase| phase["operations"].as_array().unwrap()) {
        assert!(class["completed"].as_u64().unwrap() > 0, "{class}");
        assert!(["p50_ms", "p99_ms", "max_ms"].iter().all(|field| class[field].as_f64().unwrap() > 0.0), "{class}");
    }
    assert_eq!(std::fs::read_dir(fixture.directory.path().join("data")).unwrap().count(), 0);

    assert_eq!(expect_clean_run(fixture.build_command("check").arg("run.history").output().unwrap()), report);
    remove_one_update(&fixture.directory.path().join("run.history"), &fixture.directory.path().join("bad.history"));
    let output = fixture.build_command("check").arg("bad.history").output().unwrap();
    assert!(!output.status.success());
    assert!(parse_report(&output)["violation_counts"]["extra_execution"].as_u64().unwrap() > 0);
}

#[test]
fn faults_of_every_kind_cause_no_violation() {
    let faults = [
        (1, "kill", "leader", "hottest"),
        (4, "pause", "f_replicas", "all"),
        (7, "partition", "quorum", "one"),
        (11, "kill", "group", "all"),
        (16, "wipe", "leader", "one"),
    ];
    let format_fault = |(at_s, kind, scope, groups)| {
        format!(
            "[[fault]]\nat_s = {}\nduration_s = 0.1\nkind = {kind:?}\nscope = {scope:?}\ngroups = {groups:?}\n",
            f64::from(at_s) / 20.0
        )
    };
    let fixture = Fixture::new(&faults.map(format_fault).concat());
    let report = expect_clean_run(fixture.build_bench("--groups 2 --replicas 4 --duration-scale 20").output().unwrap());
    let reported_faults = report["faults"].as_array().unwrap();
    let replica_counts: Vec<_> =
        reported_faults.iter().map(|fault| fault["replicas"].as_array().unwrap().len()).collect();
    assert_eq!(replica_counts, [1, 2, 2, 8, 1]);
    assert!(reported_faults.iter().all(|fault| fault["serving_after_repair_s"].is_number()), "{reported_faults:?}");
    assert!(report["phases"][0]["view_change_count"].as_u64().unwrap() > 0);
    assert!(sum_classes(&report, "completed") > 0);
}

#[test]
fn leaders_with_a_slow_cpu_or_a_one_way_cut_are_replaced() {
    let faults = [
        (0.05, "kind = 'slow_cpu'\nfraction = 0.9\nstall_ms = 90"),
        (0.3, "kind = 'packet_loss'\nfraction = 1\ndirection = 'inbound'"),
        (0.55, "kind = 'packet_loss'\nfraction = 1\ndirection = 'outbound'"),
        (0.8, "kind = 'packet_loss'\nfraction = 0.1"),
    ];
    let format_fault =
        |(at_s, keys)| format!("[[fault]]\nat_s = {at_s}\nduration_s = 0.15\nscope = 'leader'\n{keys}\n");
    let fixture = Fixture::new(&faults.map(format_fault).concat());
    let report = expect_clean_run(fixture.build_bench("--groups 2 --replicas 4 --duration-scale 20").output().unwrap());
    assert!(report["phases"][0]["view_change_count"].as_u64().unwrap() >= 3, "{report}");
}

#[test]
fn replacing_the_leaders_twice_loses_and_duplicates_nothing() {
    let format_fault = |at_s| {
        format!(
            "[[fault]]\nat_s = {at_s}\nduration_s = 0.01\nkind = \"replace\"\nscope = \"leader\"\ngroups = \"all\"\n"
        )
    };
    let fixture = Fixture::new(&[0.1, 0.5].map(format_fault).concat());
    let report = run_all_wipes(&fixture, "--groups 2 --replicas 4");
    let faults = report["faults"].as_array().unwrap();
    assert_eq!(faults.len(), 2);
    for fault in faults {
        println!("{}: commits paused for {} ms", fault["replicas"], fault["commit_gap_ms"]);
        // A new member has no key share, so it serves only after a handover.
        assert!(
            fault["replicas"].as_array().unwrap().len() == 2 && fault["serving_after_repair_s"].is_number(),
            "{fault}"
        );
    }
    assert!(report["phases"][0]["cross_group_messages_per_s"].as_f64().unwrap() > 0.0, "{report}");
}

#[test]
fn overlapping_wipes_never_leave_more_than_f_replicas_without_a_disk() {
    let fault = "[[fault]]\nat_s = 0.05\nduration_s = 0.05\nkind = \"wipe\"\nscope = \"f_replicas\"\n";
    let fixture = Fixture::new(&fault.repeat(2));
    let report = run_all_wipes(&fixture, "--groups 1 --replicas 4");
    let faults = report["faults"].as_array().unwrap();
    assert!(
        faults.iter().all(|fault| fault["is_quorum_lost"] == false && fault["serving_after_repair_s"].is_number()),
        "{faults:?}"
    );
}

#[test]
fn killing_a_leader_and_then_every_process_loses_and_duplicates_nothing() {
    let fixture = Fixture::new("");
    let cluster = fixture.start_cluster();
    let client = Client::new(cluster.get_registry().clone(), ClientSettings::default()).unwrap();
    let mut bench = fixture.build_bench("--cluster cluster/cluster.toml --duration-scale 10").spawn().unwrap();
    wait_for_step(&mut bench, "running");

    std::thread::sleep(Duration::from_secs(1));
    let group = GroupId(0);
    let member = block_on(client.get_status(ReplicaId { group, member: 0 })).unwrap().leader;
    cluster.kill(ReplicaId { group, member }).unwrap();
    std::thread::sleep(Duration::from_secs(2));
    let replicas: Vec<_> = cluster.get_registry().iter_replicas().map(|(replica, _)| replica).collect();
    replicas.iter().for_each(|replica| cluster.kill(*replica).unwrap());
    std::thread::sleep(Duration::from_secs(1));
    replicas.iter().for_each(|replica| cluster.restart(*replica).unwrap());

    let report = expect_clean_run(bench.wait_with_output().unwrap());
    assert!(sum_classes(&report, "completed") > 0 && sum_classes(&report, "refused") > 0, "{report}");
    cluster.check_processes().unwrap();
}

#[test]
fn replicas_with_different_thread_counts_agree_on_every_header() {
    let fixture = Fixture::new("");
    let replicas = [0, 1].map(|group| [0, 1, 2, 3].map(|member| ReplicaId { group: GroupId(group), member })).concat();
    let thread_counts = replicas.iter().map(|replica| (*replica, 1 << replica.member)).collect();
    let cluster = fixture.start_cluster_with(LocalClusterOptions { thread_counts, ..Default::default() });
    expect_clean_run(fixture.build_bench("--cluster cluster/cluster.toml --rate-scale 10").output().unwrap());

    // A replica applies a block only if its own header is the certified one.
    let client = Client::new(cluster.get_registry().clone(), ClientSettings::default()).unwrap();
    let wait_for_height = async |replica: ReplicaId| {
        let height = client.get_status(ReplicaId { member: 0, ..replica }).await.unwrap().height;
        while client.get_status(replica).await.unwrap().height < height {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    block_on(async {
        for replica in replicas {
            tokio::time::timeout(READY_TIMEOUT, wait_for_height(replica)).await.unwrap();
            let log = std::fs::read_to_string(cluster.get_directory().get_log_path(replica)).unwrap();
            assert!(log.contains(&format!("thread_count={}", 1 << replica.member)), "{log}");
        }
        cluster.wait_until_ready(READY_TIMEOUT).await.unwrap();
    });
}

#[test]
fn shards_share_repeated_runs_on_one_cluster_and_their_histories_merge() {
    let fixture = Fixture::new("");
    let cluster = fixture.start_cluster();
    for run in ["first", "second"] {
        let start_shard = |shard| {
            let options = format!("--cluster cluster/cluster.toml --shard {shard}/2 --history {run}-{shard}.history");
            fixture.build_bench(&options).spawn().unwrap()
        };
        let reports = [1, 0].map(start_shard).map(|shard| expect_clean_run(shard.wait_with_output().unwrap()));
        assert!(reports.iter().all(|report| report["is_check_complete"] == false));
        let histories = [0, 1].map(|shard| format!("{run}-{shard}.history"));
        let merged = expect_clean_run(fixture.build_command("check").args(histories).output().unwrap());
        assert_eq!(merged["is_check_complete"], true);
        assert_eq!(
            sum_classes(&merged, "offered"),
            reports.iter().map(|report| sum_classes(report, "offered")).sum::<u64>()
        );
    }
    let output = fixture.build_command("check").args(["first-0.history", "second-1.history"]).output().unwrap();
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("different runs"));
    cluster.check_processes().unwrap();
}

#[test]
fn bad_input_is_an_error_that_names_its_cause() {
    let fault = "[[fault]]\nat_s = 0\nduration_s = 1\nkind = \"kill\"\nscope = \"leader\"";
    let wipe = fault.replace("kill", "wipe").replace("leader", "quorum");
    for (extra_tables, options, expected) in [
        (wipe.as_str(), "--replicas 4", "wipes 2 of 4 replicas; a group that loses more than f = 1 disks halts"),
        ("[[phase]]\nduration = 1", "", "unknown field `duration`"),
        (fault, "--cluster cluster.toml", "needs the processes of a local cluster"),
        ("", "--shard 1/2", "--shard needs --cluster"),
        ("", "--replicas 5", "expected one of [1, 4, 7, 10, 13]"),
        ("", "--rate-scale 0", "expected a number above 0"),
        ("", "--cluster missing.toml", "missing.toml"),
        ("", "--history missing/run.history", "cannot create the history file"),
    ] {
        let output = Fixture::new(extra_tables).build_bench(options).output().unwrap();
        let message = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        assert!(!output.status.success() && message.contains(expected), "{message}");
    }
}

#[test]
fn balancer_settles_in_a_checked_warm_up_unless_it_is_disabled() {
    let fixture = Fixture::new("");
    for (option, expected_run_count, has_balancer) in [("", 2, true), ("--no-balancer", 1, false)] {
        let output = fixture.build_bench(&format!("--groups 2 --replicas 1 {option}")).output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr).into_owned();
        assert_eq!(stderr.lines().filter(|line| *line == "checking").count(), expected_run_count, "{stderr}");
        assert_eq!(stderr.contains("balancer: balanced"), has_balancer, "{stderr}");
        assert!((150..250).contains(&sum_classes(&expect_clean_run(output), "offered")));
    }
}
