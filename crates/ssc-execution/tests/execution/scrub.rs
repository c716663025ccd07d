//! The merge of a scrub.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ssc_store::FileSystem;
use ssc_types::*;

use crate::harness::*;
use crate::moves::{build_order, build_scope};

fn poll_scrub(cluster: &mut Cluster, is_new: bool) -> ScrubPhase {
    let operator = ssc_crypto::SigningKey::from_seed(OPERATOR_SEED).get_public_key();
    let id = cluster.submit_action(GroupId(0), Some(operator), Action::Scrub { is_new });
    decode_reply(&cluster.wait_for_outcome(id))
}

fn is_scrub_finished(cluster: &mut Cluster) -> bool {
    let ScrubPhase::Merged(height) = poll_scrub(cluster, false) else { return false };
    cluster.groups[0].replica.executor.get_tree().has_deleted_files_before(height)
}

fn count_files_with_text(cluster: &Cluster, text: &str) -> usize {
    let file_system = &cluster.groups[0].replica.file_system;
    let has_text = |name: &String| {
        let file = file_system.open_file(name).unwrap();
        let mut bytes = vec![0; file.get_length().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        memchr::memmem::find(&bytes, text.as_bytes()).is_some()
    };
    file_system.list_files().unwrap().into_iter().filter(has_text).count()
}

#[test]
fn scrub_removes_deleted_bytes_from_the_tables_of_an_idle_or_busy_group() {
    for seed in read_seeds(4) {
        let (mut cluster, [kept, deleted]) = Cluster::with_services(build_limits(), [0, 0]);
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut line_count = 0;
        let mut append_line = |cluster: &mut Cluster, random: &mut ChaCha8Rng| {
            line_count += 1;
            cluster.run_update(&kept, "append", ("k".repeat(random.random_range(1..2000)),));
        };
        for index in 0..random.random_range(300..600) {
            append_line(&mut cluster, &mut random);
            if index % 50 == 0 {
                cluster.run_update(&deleted, "append", ("erased line",));
            }
        }
        cluster.submit_delete(&deleted);
        cluster.run_rounds(1);
        assert_eq!(poll_scrub(&mut cluster, true), ScrubPhase::Erasing);
        assert!(count_files_with_text(&cluster, "erased line") > 0);
        let start_time = cluster.time;
        while !is_scrub_finished(&mut cluster) {
            (0..seed % 2 * 10).for_each(|_| append_line(&mut cluster, &mut random));
            cluster.run_rounds(20);
            assert!(cluster.time.get_ms_since(start_time) < 60_000, "seed {seed}");
        }
        assert_eq!(count_files_with_text(&cluster, "erased line"), 0, "seed {seed}");
        assert_eq!(cluster.call_update::<u64>(&kept, "append", ("",)), line_count + 1);
        cluster.finish_test();
    }
}

#[test]
fn scrub_waits_for_the_rows_that_the_source_of_a_move_retains() {
    let (mut cluster, [service, _]) = Cluster::with_services(build_limits(), [0, 1]);
    cluster.call_update::<Option<Bytes>>(&service, "replace_blob", (Bytes::from("erased line"),));
    cluster.start_move(GroupId(0), build_order(build_scope(&service), 1));
    cluster.wait_for_handoff(&service);
    // The source does not learn of the installation.
    cluster.stalled_stream = Some((GroupId(1), GroupId(0)));
    cluster.run_rounds(20);
    cluster.call_update::<Option<Bytes>>(&service, "replace_blob", (Bytes::new(),));
    poll_scrub(&mut cluster, true);
    let start_time = cluster.time;
    while !is_scrub_finished(&mut cluster) {
        cluster.run_rounds(20);
        let duration_ms = cluster.time.get_ms_since(start_time);
        cluster.stalled_stream.take_if(|_| duration_ms > 15_000);
        assert!(duration_ms < 60_000);
    }
    assert_eq!(count_files_with_text(&cluster, "erased line"), 0);
}

#[test]
fn only_an_operator_may_scrub() {
    let mut cluster = Cluster::new(1, build_limits());
    let id = cluster.submit_action(GroupId(0), Some(OWNER), Action::Scrub { is_new: true });
    assert_eq!(expect_rejection(&cluster.wait_for_outcome(id)), RejectionReason::NotAuthorized);
}
