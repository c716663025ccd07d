//! Pins the disk formats and the compaction plan. A change here needs a new format version.

use std::sync::Arc;

use expect_test::expect;
use ssc_store::{BlockInfo, FileSystem, Log, LogSettings, MemoryFileSystem, StateTree, TreeSettings};
use ssc_types::{Limits, StateWrite, Timestamp};

fn hash_file(file_system: &MemoryFileSystem, name: &str) -> String {
    let file = file_system.open_file(name).unwrap();
    let mut contents = vec![0; file.get_length().unwrap() as usize];
    file.read_at(0, &mut contents).unwrap();
    blake3::hash(&contents).to_string()
}

#[test]
fn log_format_is_unchanged() {
    let file_system = MemoryFileSystem::new();
    let (mut log, _) = Log::open(Arc::new(file_system.clone()), LogSettings::default(), |_, _| ()).unwrap();
    for record in [&b"first"[..], b"", b"third record"] {
        log.append(&[record]);
        let job = log.take_write_job(true).unwrap();
        log.handle_job_result(job.run()).unwrap();
    }
    expect!["3c9d62813623688371454cdab593f55e0c06d029f3a5a7e61b58ee9159f1ef19"]
        .assert_eq(&hash_file(&file_system, "log-0000000000000000"));
}

#[test]
fn state_digest_and_checkpoint_root_are_unchanged() {
    let file_system = MemoryFileSystem::new();
    let limits = Limits { flush_bytes: 8 << 10, flush_log_bytes: 16 << 10, ..Limits::default() };
    let mut tree = StateTree::open(Arc::new(file_system.clone()), TreeSettings::default(), &limits).unwrap();
    let mut summary = None;
    for height in 1..=2000u64 {
        tree.begin_block(BlockInfo { height, time: Timestamp(height), log_bytes: 100, executes_nothing: false });
        tree.put(format!("a{}", height * 7919 % 1009).as_bytes(), vec![height as u8; height as usize % 300].into());
        tree.put_new(format!("b{height:04}").as_bytes(), "new".into());
        tree.delete(format!("b{:04}", height.saturating_sub(height % 50)).as_bytes());
        tree.put_expiring(format!("c{height:04}").as_bytes(), "expiring".into(), Timestamp(height + 300));
        summary = Some(tree.finish_block());
        tree.commit_block(height, "annotation".into());
        while let Some(job) = tree.poll_job() {
            tree.handle_job_result(job.run()).unwrap();
        }
    }
    let summary = summary.unwrap();
    expect!["e24f6612ea160200a7c56e7c7d6f214bc087c0b67bc6cd9da117002164242e74"]
        .assert_eq(&summary.state_digest.to_string());
    expect!["1a644be7e35d8c5c2ca0afcb24de1b00041c32ce2aa8480c5994369c77367318"]
        .assert_eq(&summary.checkpoint.root.to_string());
    expect!["ce0824e3a17d5447efc6cbd43a0019517e178d2774b3ebf89b3510c4a264c608"]
        .assert_eq(&hash_file(&file_system, "checkpoint"));
}
