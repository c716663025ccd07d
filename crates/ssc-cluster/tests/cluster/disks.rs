//! Restarts from damaged, old, empty and full disks, and the growth of a data directory.
//!
//! Each test ends with another member killed. The group then certifies nothing unless the restarted replica votes and
//! computes the same headers as its peers.

use std::fs::{self, File};
use std::num::NonZeroU64;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use ssc_client::{build_call, encode_cbor};
use ssc_cluster::LocalClusterOptions;
use ssc_types::{Bytes, Limits, ReplicaId, ReplicaPhase, ReplicaStatus};

use crate::fixture::{Fixture, TIMEOUT, build_member_id};

const TEST_MODULE: &[u8] = include_bytes!("../../../../examples/modules/test-service.wasm");
const SERVICE: &str = "dev/lines";
const LINE_BYTES: usize = 256 << 10;
/// This many lines exceed the log that a replica retains.
const TRIMMING_LINE_COUNT: u64 = 176;

/// A group of 4 with frequent checkpoints, and a service that stores numbered lines.
struct LineGroup {
    fixture: Fixture,
    /// The replica whose disk fails.
    target: ReplicaId,
    line_count: u64,
}

impl LineGroup {
    async fn start(sync_bytes_per_s: Option<NonZeroU64>) -> Self {
        let limits = Limits { flush_bytes: 1 << 20, flush_log_bytes: 1 << 20, ..Limits::default() };
        let options = LocalClusterOptions { cache_bytes: Some(1 << 20), sync_bytes_per_s, ..Default::default() };
        let fixture = Fixture::start_with_limits(&[4], options, limits).await;
        let (module, argument) = (Bytes::from_static(TEST_MODULE), encode_cbor(&(Some(build_line(0)),)).unwrap());
        let outcome = fixture.client.deploy(&fixture.key, SERVICE.parse().unwrap(), module, argument).await;
        outcome.unwrap().get_reply().unwrap();
        Self { fixture, target: build_member_id(1), line_count: 1 }
    }

    async fn append_lines(&mut self, count: u64) {
        for index in self.line_count..self.line_count + count {
            let call = build_call(SERVICE, "append", &(build_line(index),)).unwrap();
            self.fixture.client.update(&self.fixture.key, call).await.unwrap().get_reply().unwrap();
        }
        self.line_count += count;
    }

    /// Waits until the target has applied all that member 0 has.
    async fn wait_for_target(&self) -> ReplicaStatus {
        let height = self.fixture.wait_for_status(build_member_id(0), |_| true).await.height;
        let is_current = |status: &ReplicaStatus| status.phase == ReplicaPhase::Serving && status.height >= height;
        self.fixture.wait_for_status(self.target, is_current).await
    }

    async fn kill_target(&self) {
        self.wait_for_target().await;
        self.fixture.cluster.kill(self.target).unwrap();
    }

    async fn restart_target(&self) -> ReplicaStatus {
        self.fixture.cluster.restart(self.target).unwrap();
        self.wait_for_target().await
    }

    /// Reads every line through a quorum that includes the target.
    async fn verify_target(&mut self) {
        self.fixture.cluster.kill(build_member_id(2)).unwrap();
        self.append_lines(1).await;
        for index in 0..self.line_count {
            let call = build_call(SERVICE, "read_log", &(index,)).unwrap();
            let outcome = self.fixture.client.query(None, call).await.unwrap();
            let (count, line, _): (u64, Option<String>, Vec<(u64, String)>) = outcome.decode_reply().unwrap();
            assert!(count == self.line_count && line == Some(build_line(index)), "line {index} of {count} is wrong");
        }
    }

    fn get_data_path(&self) -> PathBuf {
        self.fixture.cluster.get_directory().get_data_path(self.target)
    }

    /// Returns the sorted paths of the target's files whose names start with `prefix`.
    fn list_files(&self, prefix: &str) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.get_data_path()).unwrap().map(Result::unwrap);
        let entries = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(prefix));
        let mut paths = Vec::from_iter(entries.map(|entry| entry.path()));
        paths.sort();
        paths
    }

    /// Restarts the target, and returns the log of the new process once it includes the change to `Serving`.
    async fn restart_target_and_read_log(&mut self) -> String {
        let log_offset = self.fixture.read_log(self.target).len();
        self.restart_target().await;
        self.fixture.wait_for_log(self.target, log_offset, &["phase=Serving"]).await
    }
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Record {
    count: u32,
    note: String,
}

fn build_line(index: u64) -> String {
    format!("{index:08}").repeat(LINE_BYTES / 8)
}

/// Returns 0 for a file that was just deleted.
fn get_file_length(path: &Path) -> u64 {
    fs::metadata(path).map_or(0, |metadata| metadata.len())
}

fn flip_byte(path: &Path, offset: u64) {
    let (file, mut byte) = (File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[!byte[0]], offset).unwrap();
}

pub async fn torn_log_tail_is_cut_off() {
    let mut group = LineGroup::start(None).await;
    group.append_lines(3).await;
    group.kill_target().await;
    // The last records of the log are followed by half of a further write.
    let is_written = |path: &&PathBuf| fs::read(path).unwrap()[64..].iter().any(|byte| *byte != 0);
    let path = group.list_files("log-").iter().rfind(is_written).unwrap().clone();
    let end = fs::read(&path).unwrap().iter().rposition(|byte| *byte != 0).unwrap() as u64;
    File::options().write(true).open(&path).unwrap().write_all_at(&[0xa5; 3000], end - 20).unwrap();
    group.append_lines(1).await;

    assert!(!group.restart_target_and_read_log().await.contains("the log is damaged"));
    let counters = group.fixture.client.get_details(group.target).await.unwrap().counters;
    assert!(counters.transaction_count <= 2, "the replayed transactions are counted: {counters:?}");
    group.verify_target().await;
}

pub async fn corrupt_log_is_repaired_from_peers() {
    let mut group = LineGroup::start(None).await;
    group.append_lines(12).await;
    group.kill_target().await;
    flip_byte(&group.list_files("log-")[1], 1000);

    assert!(group.restart_target_and_read_log().await.contains("the log is damaged"));
    group.verify_target().await;
}

pub async fn corrupt_state_files_are_repaired_from_peers() {
    // The size selects tables, the manifests or the checkpoint pointer.
    for (prefix, sizes) in [("state-", LINE_BYTES as u64..u64::MAX), ("state-", 0..4096), ("checkpoint", 0..4096)] {
        let mut group = LineGroup::start(None).await;
        group.append_lines(40).await;
        assert!(group.wait_for_target().await.checkpoint_height > 0);
        group.kill_target().await;
        let mut paths = group.list_files(prefix);
        paths.retain(|path| sizes.contains(&get_file_length(path)));
        assert!(!paths.is_empty(), "no file {prefix}* has a size in {sizes:?}");
        paths.iter().for_each(|path| flip_byte(path, get_file_length(path) / 2));

        group.restart_target().await;
        group.verify_target().await;
        group.fixture.wait_for_log(group.target, 0, &["is corrupt", "is damaged"]).await;
    }
}

pub async fn old_disk_rejoins_before_it_votes() {
    let mut group = LineGroup::start(None).await;
    group.append_lines(2).await;
    group.kill_target().await;
    let (data_path, snapshot_path) = (group.get_data_path(), group.get_data_path().with_file_name("snapshot"));
    fs::create_dir(&snapshot_path).unwrap();
    for path in group.list_files("") {
        fs::copy(&path, snapshot_path.join(path.file_name().unwrap())).unwrap();
    }
    group.restart_target().await;
    // Without member 3, every prepare certificate holds a vote of the target.
    group.fixture.cluster.kill(build_member_id(3)).unwrap();
    group.append_lines(12).await;
    group.fixture.cluster.restart(build_member_id(3)).unwrap();
    group.fixture.wait_until_ready().await;
    let view = group.wait_for_target().await.view;
    group.fixture.cluster.wipe(group.target).unwrap();
    fs::rename(snapshot_path, data_path).unwrap();

    let log = group.restart_target_and_read_log().await;
    let offsets = ["is lost or stale", "the recovery has ended", "phase=Serving"].map(|text| log.find(text));
    assert!(offsets[0].is_some() && offsets.is_sorted(), "expected a rejoin before the replica serves: {log}");
    // A rejoin ends the view that orders it. The replica serves once it has timed out, before the next view begins.
    group.fixture.wait_for_status(group.target, |status| status.view > view).await;
    group.verify_target().await;
}

pub async fn state_sync_reports_progress_and_resumes_after_a_kill() {
    let mut group = LineGroup::start(NonZeroU64::new(8 << 20)).await;
    group.append_lines(TRIMMING_LINE_COUNT).await;
    group.fixture.cluster.wipe(group.target).unwrap();
    group.fixture.cluster.restart(group.target).unwrap();
    let is_half_done = |status: &ReplicaStatus| {
        status.sync.is_some_and(|sync| sync.missing_bytes > 0 && 2 * sync.missing_bytes < sync.total_bytes)
    };
    let status = group.fixture.wait_for_status(group.target, is_half_done).await;
    assert_eq!(status.phase, ReplicaPhase::Syncing);

    group.restart_target().await;
    let fetched_bytes = group.fixture.client.get_details(group.target).await.unwrap().counters.synced_bytes;
    let total_bytes = status.sync.unwrap().total_bytes;
    assert!(4 * fetched_bytes < 3 * total_bytes, "the second sync fetched {fetched_bytes} of {total_bytes} bytes");
    group.verify_target().await;
}

#[cfg(target_os = "linux")]
pub async fn full_disk_halts_the_replica_without_a_wrong_answer_until_space_returns() {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};

    let mut group = LineGroup::start(None).await;
    group.append_lines(2).await;
    let cluster = &group.fixture.cluster;
    cluster.kill(build_member_id(3)).unwrap();
    // A write beyond the file size limit fails like one to a full disk, and needs no file system of its own.
    let pid = Pid::from_raw(cluster.get_process_id(group.target).unwrap() as i32);
    prlimit(pid, Resource::Fsize, Rlimit { current: Some(32 << 10), maximum: None }).unwrap();

    let (client, key) = (group.fixture.client.clone(), group.fixture.key.clone());
    let call = build_call(SERVICE, "append", &(build_line(group.line_count),)).unwrap();
    let update = tokio::spawn(async move { client.update(&key, call).await });
    group.fixture.wait_for_status(group.target, |status| status.phase == ReplicaPhase::DiskFull).await;
    group.fixture.wait_for_log(group.target, 0, &["in the data directory: File too large"]).await;
    group.fixture.wait_for_status(build_member_id(0), |status| status.phase == ReplicaPhase::NoQuorum).await;
    assert!(!update.is_finished(), "the update ended although only two replicas stored it");

    prlimit(pid, Resource::Fsize, Rlimit { current: None, maximum: None }).unwrap();
    update.await.unwrap().unwrap().get_reply().unwrap();
    cluster.check_processes().unwrap();
    cluster.restart(build_member_id(3)).unwrap();
    group.line_count += 1;
    group.verify_target().await;
}

pub async fn idle_group_returns_the_space_of_a_deleted_service() {
    let mut group = LineGroup::start(None).await;
    group.append_lines(40).await;
    group.wait_for_target().await;
    let compute_table_bytes = || group.list_files("state-").iter().map(|path| get_file_length(path)).sum::<u64>();
    assert!(compute_table_bytes() > 20 * LINE_BYTES as u64);
    let Fixture { client, key, .. } = &group.fixture;
    client.delete(key, SERVICE.parse().unwrap()).await.unwrap().get_reply().unwrap();
    let deadline = Instant::now() + TIMEOUT;
    // The module stays until its retention ends.
    while compute_table_bytes() > TEST_MODULE.len() as u64 + (16 << 10) {
        assert!(Instant::now() < deadline, "{} bytes of tables remain", compute_table_bytes());
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
}

pub async fn disk_memory_and_replay_stay_flat_at_a_constant_state_size() {
    let group = LineGroup::start(None).await;
    let mut samples = Vec::new();
    // The method replies nothing, because a retained outcome is state too.
    for round in 0..3 {
        for index in 0..TRIMMING_LINE_COUNT {
            let call =
                build_call(SERVICE, "set_new_record", &("key", Record { count: 0, note: build_line(index) })).unwrap();
            group.fixture.client.update(&group.fixture.key, call).await.unwrap().get_reply().unwrap();
        }
        let status = group.wait_for_target().await;
        let replay_block_count = status.height - status.checkpoint_height;
        assert!(
            replay_block_count < TRIMMING_LINE_COUNT / 2,
            "a restart replays {replay_block_count} blocks in round {round}"
        );
        let disk_bytes: u64 = group.list_files("").iter().map(|path| get_file_length(path)).sum();
        let details = group.fixture.client.get_details(group.target).await.unwrap();
        samples.push((disk_bytes, details.process.max_rss_bytes));
    }
    // The two later rounds write 88 MiB.
    let ((first_disk_bytes, first_rss_bytes), (disk_bytes, rss_bytes)) = (samples[0], samples[2]);
    assert!(disk_bytes < first_disk_bytes + (32 << 20) && rss_bytes < first_rss_bytes + (32 << 20), "{samples:?}");
}
