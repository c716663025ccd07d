//! The work outside tasks progresses while blocks repay a write debt, and while a move throttles its service.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::moves::{build_order, build_scope};
use crate::scrub::{poll_group_scrub, submit_as_operator};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Erasure,
    Deletion,
    Scrub,
    Move,
}

/// A client that submits its next update when the previous one has its reply.
#[derive(Default)]
struct SerialClient {
    pending_id: Option<RequestId>,
    reply_count: u32,
}

impl SerialClient {
    fn poll_update(&mut self, cluster: &mut Cluster, service: &str, method: &str, parameters: Parameters) {
        if let Some(id) = self.pending_id {
            if !cluster.outcomes.contains_key(&id) {
                return;
            }
            let outcome = cluster.wait_for_outcome(id);
            assert!(is_replied(&outcome), "{method} has ended with {outcome:?}");
            self.reply_count += 1;
        }
        self.pending_id = Some(cluster.submit_guest_update(service, method, parameters));
    }
}

fn build_rows(key: u32, call_count: u32) -> Parameters<'static> {
    Parameters { key, call_count, key_step: 1, ..Default::default() }
}

impl Cluster {
    fn fill_guest_rows(&mut self, service: &str, row_count: u32, padding_bytes: u32) {
        for key in (0..row_count).step_by(2000) {
            let rows = Parameters { padding_bytes, ..build_rows(key, 2000) };
            assert!(is_replied(&self.run_guest_update(service, "write_rows", rows)));
        }
    }

    fn count_storage_keys(&self) -> usize {
        self.count_keys(0, 0x40..0x41)
    }

    /// Returns the write debt of group 0 if its last block has repaid it.
    fn read_repaid_debt(&self) -> Option<u64> {
        let record = self.groups[0].replica.executor.get_tree().get(&[0x79]).unwrap()?;
        let (_, debt_bytes, is_repaying): (Option<u64>, u64, bool) = codec::decode(&record).unwrap();
        is_repaying.then_some(debt_bytes)
    }

    /// Returns whether the scrub of group 0 has erased all that it awaits.
    fn has_scrub_erased(&mut self) -> bool {
        let id = submit_as_operator(self, 0, Action::Scrub { is_new: false });
        decode_reply::<ScrubPhase>(&self.wait_for_checked_outcome(id)) != ScrubPhase::Erasing
    }
}

/// Each stage needs at least 15 steps, and each large transaction leaves one block without a repayment. Between two steps,
/// the service of a scrub or a move adds more dead rows than they erase.
#[test]
fn no_stage_starves_and_the_debt_falls_while_a_large_writer_renews_it() {
    let large_rows = Parameters { value_bytes: VALUE_BYTES, ..build_rows(0, 15) };
    for (seed, stage) in read_seeds(2)
        .flat_map(|seed| [Stage::Erasure, Stage::Deletion, Stage::Scrub, Stage::Move].map(|stage| (seed, stage)))
    {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut cluster, [writer, service, _]) = start_cluster([0, 0, 1], &[0]);
        let row_count = random.random_range(15..20) * 2000;
        cluster.fill_guest_rows(&service, row_count, random.random_range(0..8));
        let (mut large_client, mut small_client) = (SerialClient::default(), SerialClient::default());
        while large_client.reply_count < 3 {
            large_client.poll_update(&mut cluster, &writer, "write_rows", large_rows);
            cluster.run_checked_rounds(1);
        }
        match stage {
            Stage::Deletion => _ = cluster.submit_delete(&service),
            _ => assert!(is_replied(&cluster.run_guest_update(&service, "replace_rows", build_rows(row_count, 1)))),
        }
        if stage == Stage::Scrub {
            poll_group_scrub(&mut cluster, 0, true);
        }
        let order = build_order(build_scope(&service), 1);
        let status = (stage == Stage::Move).then(|| cluster.start_move(GroupId(0), order));
        let (start_count, mut next_key) = (large_client.reply_count, row_count + 1);
        let mut debt_sizes = Vec::new();
        for round in 0.. {
            large_client.poll_update(&mut cluster, &writer, "write_rows", large_rows);
            let transaction_count = large_client.reply_count - start_count;
            if stage != Stage::Deletion && cluster.find_host(&service) == Some(GroupId(0)) {
                let rows =
                    build_rows(next_key, random.random_range(if stage == Stage::Erasure { 1..20 } else { 70..90 }));
                next_key += rows.call_count;
                match stage {
                    // The move can reject an update.
                    Stage::Move => _ = cluster.submit_guest_update(&service, "replace_rows", rows),
                    _ => small_client.poll_update(&mut cluster, &service, "replace_rows", rows),
                }
            }
            let has_ended = match &status {
                Some(status) => cluster.describe_move(status).phase == MovePhase::Finished,
                None if stage == Stage::Scrub => cluster.has_scrub_erased(),
                None => {
                    cluster.run_checked_rounds(1);
                    round % 16 == 0 && cluster.count_storage_keys() < 2000
                }
            };
            match cluster.read_repaid_debt() {
                Some(debt_bytes) if matches!(stage, Stage::Erasure | Stage::Deletion) => debt_sizes.push(debt_bytes),
                _ => debt_sizes.clear(),
            }
            // A block repays about 10 kB, and a step writes less than 300 kB.
            if let [first_bytes, .., last_bytes] = debt_sizes[..] {
                let max_bytes = first_bytes + 300_000 - 1000 * debt_sizes.len() as u64;
                assert!(last_bytes <= max_bytes, "seed {seed}: {stage:?} does not repay: {debt_sizes:?}");
            }
            let max_count = match stage {
                Stage::Scrub => 3,
                Stage::Move => 6,
                Stage::Erasure | Stage::Deletion => 9,
            };
            assert!(transaction_count <= max_count && round < 5000, "seed {seed}: {stage:?} starves in round {round}");
            if has_ended {
                break;
            }
        }
    }
}

/// The small writer could add more dead rows than the share of the stages erases, and no scrub or move drains its dead rows.
#[test]
fn erasure_keeps_up_with_a_small_writer_while_a_large_writer_renews_the_debt() {
    let large_rows = Parameters { value_bytes: VALUE_BYTES, ..build_rows(0, 40) };
    for seed in read_seeds(2) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut cluster, [writer, service]) = start_cluster([0, 0], &[0]);
        // A repayment must cover more rows than a range removal deletes at once.
        cluster.set_group_capacity(0, 4 * CAPACITY_BYTES);
        let mut next_key = 2000;
        cluster.fill_guest_rows(&service, next_key, 0);
        let (mut large_client, mut small_client) = (SerialClient::default(), SerialClient::default());
        while large_client.reply_count < 3 {
            large_client.poll_update(&mut cluster, &writer, "write_rows", large_rows);
            cluster.run_checked_rounds(1);
        }
        for round in 0..240 {
            large_client.poll_update(&mut cluster, &writer, "write_rows", large_rows);
            let rows = build_rows(next_key, random.random_range(400..750));
            next_key += rows.call_count;
            small_client.poll_update(&mut cluster, &service, "replace_rows", rows);
            cluster.run_checked_rounds(1);
            if round % 16 == 0 {
                let key_count = cluster.count_storage_keys();
                assert!(key_count < 4000, "seed {seed}: {key_count} keys in round {round}");
            }
        }
        let reply_counts = [large_client.reply_count, small_client.reply_count];
        assert!(reply_counts[0] > 3 && reply_counts[1] > 20, "seed {seed}: only {reply_counts:?} updates");
    }
}

/// Each update of the two services adds less than the growth at which they wait, and only every eighth one removes rows.
/// The erasure of such a removal takes most of one step.
#[test]
fn erasure_keeps_up_with_insertions_between_rare_removals() {
    let large_rows = Parameters { value_bytes: VALUE_BYTES, ..build_rows(0, 40) };
    for seed in read_seeds(1) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut cluster, [writer, services @ ..]) = start_cluster([0, 0, 0], &[0]);
        cluster.set_group_capacity(0, 4 * CAPACITY_BYTES);
        let (mut large_client, mut small_clients) = (SerialClient::default(), <[SerialClient; 2]>::default());
        while large_client.reply_count < 3 {
            large_client.poll_update(&mut cluster, &writer, "write_rows", large_rows);
            cluster.run_checked_rounds(1);
        }
        for round in 0..160 {
            large_client.poll_update(&mut cluster, &writer, "write_rows", large_rows);
            for (client, service) in small_clients.iter_mut().zip(&services) {
                let method = if client.reply_count % 8 == 7 { "replace_rows" } else { "write_rows" };
                client.poll_update(
                    &mut cluster,
                    service,
                    method,
                    build_rows(300 * round, random.random_range(200..280)),
                );
            }
            cluster.run_checked_rounds(1);
            if round % 16 == 0 {
                let key_count = cluster.count_storage_keys();
                assert!(key_count < 5500, "seed {seed}: {key_count} keys in round {round}");
            }
        }
        let reply_counts = small_clients.map(|client| client.reply_count);
        assert!(reply_counts.iter().all(|count| *count > 48), "seed {seed}: only {reply_counts:?} updates");
        cluster.verify_replay(seed);
    }
}

/// lintel-2: these updates add no row, so they need not wait for the steps of the erasure.
#[test]
fn small_overwrites_keep_their_rate_during_an_erasure_beside_a_large_writer() {
    let large_rows = Parameters { value_bytes: VALUE_BYTES, ..build_rows(0, 15) };
    let [base_count, reply_count] = [false, true].map(|has_removal| {
        let (mut cluster, [writer, service]) = start_cluster([0, 0], &[0]);
        cluster.fill_guest_rows(&service, 40_000, 0);
        let (mut large_client, mut small_client) = (SerialClient::default(), SerialClient::default());
        while large_client.reply_count < 3 {
            large_client.poll_update(&mut cluster, &writer, "write_rows", large_rows);
            cluster.run_checked_rounds(1);
        }
        if has_removal {
            assert!(is_replied(&cluster.run_guest_update(&service, "replace_rows", build_rows(40_000, 1))));
        }
        for _ in 0..60 {
            large_client.poll_update(&mut cluster, &writer, "write_rows", large_rows);
            small_client.poll_update(&mut cluster, &service, "write_rows", build_rows(40_000, 1));
            cluster.run_checked_rounds(1);
        }
        small_client.reply_count
    });
    assert!(base_count > 40, "only {base_count} updates without a removal");
    assert!(
        10 * reply_count > 9 * base_count,
        "the erasure has slowed its service from {base_count} to {reply_count} updates"
    );
}

/// The destination receives one slice in 8 blocks, and each step of an erasure mirrors over two slices.
#[test]
fn throttle_of_a_move_bounds_the_mirrored_deletions_and_stops_no_scrub() {
    for (seed, stage) in
        read_seeds(1).flat_map(|seed| [Stage::Erasure, Stage::Deletion, Stage::Scrub].map(|stage| (seed, stage)))
    {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut cluster, [service, _]) = start_cluster([0, 1], &[]);
        cluster.is_recording = false;
        cluster.fill_guest_rows(&service, 60_000, random.random_range(450..500));
        let status = cluster.start_move(GroupId(0), build_order(build_scope(&service), 1));
        let mut status = cluster.wait_for_move(&status, |status| status.copied_bytes > 26_000_000);
        match stage {
            Stage::Deletion => _ = cluster.submit_delete(&service),
            _ => _ = cluster.submit_guest_update(&service, "replace_rows", build_rows(60_000, 1)),
        }
        if stage == Stage::Scrub {
            poll_group_scrub(&mut cluster, 0, true);
        }
        cluster.max_slice_bytes = 300_000;
        let mut max_backlog_bytes = 0;
        for round in 0..10_000 {
            cluster.stalled_stream = (round % 8 != 0).then_some((GroupId(0), GroupId(1)));
            status = cluster.describe_move(&status);
            let (tree, mut backlog_bytes) = (cluster.groups[0].replica.executor.get_tree(), 0);
            let visit_message = |_, message: &[u8]| {
                backlog_bytes += message.len();
                true
            };
            ssc_messaging::visit_unacknowledged_messages(tree, GroupId(1), visit_message).unwrap();
            max_backlog_bytes = max_backlog_bytes.max(backlog_bytes);
            if status.has_ended() {
                break;
            }
        }
        assert_eq!(status.phase, MovePhase::Finished, "seed {seed}: {stage:?}");
        // A throttle starts at 8 MiB.
        assert!(
            (8 << 20..12 << 20).contains(&max_backlog_bytes),
            "seed {seed}: {stage:?} has {max_backlog_bytes} bytes in the stream"
        );
        cluster.stalled_stream = None;
        assert!(
            stage != Stage::Scrub || (0..2000).any(|_| cluster.has_scrub_erased()),
            "seed {seed}: the scrub is stuck"
        );
        cluster.drain_work();
        assert!(cluster.count_storage_keys() + cluster.count_keys(1, 0x40..0x41) < 20, "seed {seed}: {stage:?}");
    }
}
