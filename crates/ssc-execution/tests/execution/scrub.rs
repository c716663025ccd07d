//! The steps and the merge of a scrub.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ssc_store::FileSystem;
use ssc_types::*;

use crate::harness::*;
use crate::lifecycle::erasure::{Step, change_rows, decode_rows, fill_rows};
use crate::lifecycle::export::{decode_pages, read_pages, start_export};
use crate::lifecycle::scheduled_timers::JOB_SERVICE;
use crate::moves::{build_order, build_scope};

pub fn submit_as_operator(cluster: &mut Cluster, group: usize, action: Action) -> RequestId {
    let operator = ssc_crypto::SigningKey::from_seed(OPERATOR_SEED).get_public_key();
    cluster.submit_action(GroupId(group as u16), Some(operator), action)
}

pub fn poll_group_scrub(cluster: &mut Cluster, group: usize, is_new: bool) -> ScrubPhase {
    let id = submit_as_operator(cluster, group, Action::Scrub { is_new });
    cluster.wait_for_reply(id)
}

pub fn is_group_scrubbed(cluster: &mut Cluster, group: usize) -> bool {
    let ScrubPhase::Merged(height) = poll_group_scrub(cluster, group, false) else { return false };
    cluster.groups[group].replica.executor.get_tree().has_deleted_files_before(height)
}

fn poll_scrub(cluster: &mut Cluster, is_new: bool) -> ScrubPhase {
    poll_group_scrub(cluster, 0, is_new)
}

fn is_scrub_finished(cluster: &mut Cluster) -> bool {
    is_group_scrubbed(cluster, 0)
}

/// Runs rounds until the started scrub of `group` has finished.
#[track_caller]
fn wait_for_scrub(cluster: &mut Cluster, group: usize) {
    let is_finished = (0..200).any(|_| {
        cluster.run_rounds(20);
        is_group_scrubbed(cluster, group)
    });
    assert!(is_finished, "the scrub of group {group} is stuck");
}

fn count_files_with_text(cluster: &Cluster, text: &str) -> usize {
    count_files_with_bytes(cluster, 0, text.as_bytes())
}

pub fn count_files_with_bytes(cluster: &Cluster, group: usize, marker: &[u8]) -> usize {
    let file_system = &cluster.groups[group].replica.file_system;
    let has_text = |name: &String| {
        let file = file_system.open_file(name).unwrap();
        let mut bytes = vec![0; file.get_length().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        memchr::memmem::find(&bytes, marker).is_some()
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

/// A value of a row whose encoding occurs nowhere else.
pub const MARKER: u32 = 0xc0de_ad00;

/// Returns two groups whose first service has `row_count` rows with [`MARKER`].
fn create_marked_service(row_count: u32) -> (Cluster, String) {
    let (mut cluster, [service, _]) = Cluster::with_module(build_limits(), [0, 1], JOB_SERVICE);
    for start in (0..row_count).step_by(5000) {
        change_rows(&mut cluster, &service, &[Step::Fill(start, row_count.min(start + 5000), 1, MARKER)]);
    }
    (cluster, service)
}

fn count_marked_files(cluster: &Cluster, group: usize) -> usize {
    count_files_with_bytes(cluster, group, &encode_cbor(&MARKER))
}

#[test]
fn scrub_removes_dead_entries_from_ended_and_open_snapshots() {
    for is_export_finished in [true, false] {
        let (mut cluster, service) = create_marked_service(20_000);
        cluster.call_update::<()>(&service, "change_events", (0, 5000, None::<u64>));
        cluster.submit_update(&service, "change_events", (5000, 10, 4990));
        change_rows(&mut cluster, &service, &[Step::RemoveRange(0, u32::MAX), Step::Fill(19_000, 19_002, 1, 1)]);
        let snapshot = start_export(&mut cluster, &service);
        change_rows(&mut cluster, &service, &[Step::Fill(16_000, 19_001, 1, 2)]);
        cluster.call_update::<()>(&service, "change_events", (5010, 0, 5000));
        cluster.drain_work();
        let pages = read_pages(&mut cluster, &service, snapshot.id, |_| ());
        assert_eq!(decode_rows(&pages), [(19_000, 1), (19_001, 1)]);
        // Only the rows that the service has overwritten have a preimage, and not those that the erasure has deleted.
        assert!((3000..3100).contains(&cluster.count_keys(0, 0x55..0x56)));
        if is_export_finished {
            cluster.call_command::<()>(&service, Command::FinishExport(snapshot.id));
        }
        poll_scrub(&mut cluster, true);
        wait_for_scrub(&mut cluster, 0);
        assert_eq!(count_marked_files(&cluster, 0), 0);
        if is_export_finished {
            assert_eq!(cluster.count_keys(0, 0x55..0x56), 0);
        } else {
            // They are those of 10 events, a row, and the records of the erasure.
            assert!(cluster.count_keys(0, 0x55..0x56) < 20);
            assert_eq!(decode_pages(&read_pages(&mut cluster, &service, snapshot.id, |_| ())), decode_pages(&pages));
        }
        cluster.finish_test();
    }
}

#[test]
fn scrub_keeps_no_preimage_of_what_was_created_and_deleted_after_an_open_snapshot() {
    let (mut cluster, [service]) = Cluster::with_module(build_limits(), [0], JOB_SERVICE);
    fill_rows(&mut cluster, &service, 10);
    let snapshot = start_export(&mut cluster, &service);
    let expected_entries = decode_pages(&read_pages(&mut cluster, &service, snapshot.id, |_| ()));
    for kept_key in [5000, 500] {
        cluster.call_update::<()>(&service, "change_events", (u64::from(kept_key == 500) * 5, 5, u64::MAX));
        let schedule = ((1_000_000, false), None::<String>, 0, (1, None::<u64>));
        cluster.call_update::<Result<(), ()>>(&service, "set_job", schedule).unwrap();
        assert!(cluster.call_update::<bool>(&service, "cancel_job", ()));
        let steps =
            [Step::Fill(100, 1000, 1, 1), Step::RemoveRange(100, 2000), Step::Fill(kept_key, kept_key + 1, 1, 2)];
        change_rows(&mut cluster, &service, &steps);
        poll_scrub(&mut cluster, true);
        wait_for_scrub(&mut cluster, 0);
        // Only the rows that still exist need the statement of their absence.
        assert_eq!(cluster.count_keys(0, 0x55..0x56), if kept_key == 500 { 2 } else { 1 });
        assert_eq!(decode_pages(&read_pages(&mut cluster, &service, snapshot.id, |_| ())), expected_entries);
    }
    cluster.finish_test();
}

#[test]
fn move_sends_neither_the_key_nor_the_value_of_an_earlier_deletion() {
    for is_service_deleted in [false, true] {
        let (mut cluster, service) = create_marked_service(60_000);
        if is_service_deleted {
            // The idempotency key makes the deleted service a member of the batch.
            let call = build_call(&service, "change_rows", ([Step::Remove(0)], true));
            crate::identity::run_keyed(&mut cluster, "key", &call);
            cluster.submit_delete(&service);
        } else {
            change_rows(&mut cluster, &service, &[Step::RemoveRange(0, u32::MAX)]);
        }
        let status = cluster.start_move(GroupId(0), build_order(build_scope(&service), 1));
        while !cluster.describe_move(&status).has_ended() {
            let slices = codec::encode(&cluster.pull_slices(GroupId(1)));
            let has_bytes = |bytes: &[u8]| memchr::memmem::find(&slices, bytes).is_some();
            assert!(!has_bytes(&encode_cbor(&MARKER)) && !has_bytes(b"rows\0\0\0"));
        }
        assert_eq!(cluster.describe_move(&status).phase, MovePhase::Finished);
        cluster.finish_test();
    }
}

/// Starts a slow move of `service` to group 1, and returns once that group has staged rows.
fn start_slow_move(cluster: &mut Cluster, service: &str) {
    let order = MoveOrder { max_bytes_per_second: 1 << 20, ..build_order(build_scope(service), 1) };
    let status = cluster.start_move(GroupId(0), order);
    cluster.wait_for_move(&status, |status| status.copied_bytes > 0);
    cluster.run_rounds(2);
    assert!(cluster.count_keys(1, 0x40..0x41) > 0);
}

#[test]
fn scrub_waits_for_the_pages_of_a_cancelled_move() {
    let (mut cluster, service) = create_marked_service(20_000);
    start_slow_move(&mut cluster, &service);
    cluster.groups[1].is_down = true;
    cluster.run_rounds(4);
    submit_as_operator(&mut cluster, 0, Action::StartMove(build_order(build_scope(&service), 0)));
    change_rows(&mut cluster, &service, &[Step::RemoveRange(0, u32::MAX)]);
    poll_scrub(&mut cluster, true);
    cluster.run_rounds(600);
    cluster.groups[1].is_down = false;
    poll_group_scrub(&mut cluster, 1, true);
    (0..2).for_each(|group| wait_for_scrub(&mut cluster, group));
    assert_eq!([0, 1].map(|group| count_marked_files(&cluster, group)), [0, 0]);
    cluster.finish_test();
}

#[test]
fn scrub_waits_for_the_removal_of_a_large_batch_that_its_source_retains() {
    let (mut cluster, service) = create_marked_service(200_000);
    cluster.start_move(GroupId(0), build_order(build_scope(&service), 1));
    cluster.wait_for_handoff(&service);
    cluster.stalled_stream = Some((GroupId(1), GroupId(0)));
    cluster.run_rounds(2);
    change_rows(&mut cluster, &service, &[Step::RemoveRange(0, u32::MAX)]);
    poll_scrub(&mut cluster, true);
    cluster.run_rounds(200);
    cluster.stalled_stream = None;
    wait_for_scrub(&mut cluster, 0);
    assert_eq!(count_marked_files(&cluster, 0), 0);
}

#[test]
fn only_a_scrub_of_hosted_services_ends_while_the_source_of_a_move_is_down() {
    let (mut cluster, service) = create_marked_service(20_000);
    start_slow_move(&mut cluster, &service);
    cluster.groups[0].is_down = true;
    poll_group_scrub(&mut cluster, 1, true);
    cluster.run_rounds(600);
    assert_eq!(poll_group_scrub(&mut cluster, 1, false), ScrubPhase::Erasing);
    assert_eq!(run_hosted_scrub(&mut cluster, true), [GroupId(0)]);
}

/// Polls a hosted scrub of group 1 until it has finished, in turns with a full one. Returns the sources of its last reply.
fn run_hosted_scrub(cluster: &mut Cluster, is_new: bool) -> Vec<GroupId> {
    let sources = (0..200).find_map(|index| {
        let id = submit_as_operator(cluster, 1, Action::HostedScrub { is_new: is_new && index == 0 });
        let (phase, sources) = cluster.wait_for_reply(id);
        assert_eq!(poll_group_scrub(cluster, 1, false), ScrubPhase::Erasing);
        cluster.run_rounds(20);
        let ScrubPhase::Merged(height) = phase else { return None };
        cluster.groups[1].replica.executor.get_tree().has_deleted_files_before(height).then_some(sources)
    });
    sources.expect("the hosted scrub is stuck")
}

#[test]
fn full_scrub_awaits_the_batches_that_a_hosted_scrub_has_omitted() {
    for is_new in [true, false] {
        let (mut cluster, service) = create_marked_service(20_000);
        start_slow_move(&mut cluster, &service);
        change_rows(&mut cluster, &service, &[Step::RemoveRange(0, u32::MAX)]);
        cluster.groups[0].is_down = true;
        poll_group_scrub(&mut cluster, 1, true);
        assert_eq!(run_hosted_scrub(&mut cluster, is_new), [GroupId(0)]);
        assert!(count_marked_files(&cluster, 1) > 0);
        cluster.groups[0].is_down = false;
        wait_for_scrub(&mut cluster, 1);
        assert_eq!(count_marked_files(&cluster, 1), 0);
        cluster.finish_test();
    }
}

/// The service removes more rows per block than the usual erasure deletes, at increasing keys below its earlier removal.
#[test]
fn scrub_and_move_end_although_a_service_keeps_removing_rows() {
    for is_moving in [false, true] {
        let (mut cluster, [service, _]) = Cluster::with_module(build_limits(), [0, 1], JOB_SERVICE);
        let first_marked_key = 1 << 30;
        fill_rows(&mut cluster, &service, 20_000);
        change_rows(&mut cluster, &service, &[Step::Fill(first_marked_key, first_marked_key + 5000, 1, MARKER)]);
        change_rows(&mut cluster, &service, &[Step::RemoveRange(0, 20_000), Step::RemoveRange(1 << 30, u32::MAX)]);
        let status = is_moving.then(|| cluster.start_move(GroupId(0), build_order(build_scope(&service), 1)));
        let has_progress = (4..40).any(|index| {
            let (start, end) = (index * 5000, (index + 1) * 5000);
            let steps = [Step::Fill(start, end, 1, 0), Step::RemoveRange(start, end)];
            cluster.submit_update(&service, "change_rows", (steps, true));
            match &status {
                Some(status) => cluster.describe_move(status).phase == MovePhase::Finished,
                None => poll_scrub(&mut cluster, index == 4) != ScrubPhase::Erasing,
            }
        });
        assert!(has_progress, "is_moving: {is_moving}");
        if !is_moving {
            wait_for_scrub(&mut cluster, 0);
        }
        assert_eq!(count_marked_files(&cluster, usize::from(is_moving)), 0);
    }
}

#[test]
fn scrub_ends_although_services_keep_being_deleted() {
    let (mut cluster, _) = Cluster::with_module(build_limits(), [0], JOB_SERVICE);
    let module = cluster.upload_module(JOB_SERVICE);
    let has_progress = (0..40).any(|index| {
        cluster.submit_deploy("dev/child", module, ());
        cluster.submit_update("dev/child", "change_rows", ([Step::Fill(0, 3000, 1, 0)], true));
        cluster.submit_delete("dev/child");
        poll_scrub(&mut cluster, index == 0) != ScrubPhase::Erasing
    });
    assert!(has_progress);
}

/// A known issue: the record tells subscribers that a later service of that name reuses event indices.
#[test]
#[should_panic(expected = "the hash of the name remains")]
fn scrub_removes_the_hash_of_a_deleted_name_that_had_events() {
    let (mut cluster, [service]) = Cluster::with_module(build_limits(), [0], JOB_SERVICE);
    cluster.call_update::<()>(&service, "change_events", (0, 1, None::<u64>));
    cluster.submit_delete(&service);
    cluster.drain_work();
    poll_scrub(&mut cluster, true);
    wait_for_scrub(&mut cluster, 0);
    assert_eq!(cluster.count_keys(0, 0x74..0x75), 0, "the hash of the name remains");
}

#[test]
fn only_an_operator_may_scrub() {
    let mut cluster = Cluster::new(1, build_limits());
    for action in [Action::Scrub { is_new: true }, Action::HostedScrub { is_new: true }] {
        let id = cluster.submit_action(GroupId(0), Some(OWNER), action);
        assert_eq!(expect_rejection(&cluster.wait_for_outcome(id)), RejectionReason::NotAuthorized);
    }
}
