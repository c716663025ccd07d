//! A member returns to a group that executes all the time.

use super::catch_up::{ISOLATE_MEMBER, LAGGING_MEMBER, Load};
use super::*;
use crate::sync::catch_up::ReplayMeter;

const BLOCK_DURATION: Duration = Duration::from_millis(50);
const LOAD: Load = Load { interval: Duration::from_millis(10), argument_bytes: 0 };

impl Group {
    /// Returns the number of blocks.
    fn run_load(&mut self, duration: Duration) -> Height {
        let (end_time, height) = (self.time + duration, self.get_height(0));
        while self.time < end_time {
            self.run_load_step(LOAD);
        }
        self.get_height(0) - height
    }

    fn restart_all_members(&mut self) {
        self.running_executions.clear();
        (0..4).for_each(|index| self.reopen_replica(index));
        for (index, peer) in (0..16).map(|pair| (pair / 4, pair % 4)).filter(|(index, peer)| index != peer) {
            let now = self.get_now();
            self.replicas[index].handle_peer_connected(now, build_id(peer));
        }
    }

    fn has_lagging_member_caught_up(&self) -> bool {
        self.replicas[LAGGING_MEMBER].availability.is_serving
            && self.get_height(LAGGING_MEMBER) + 5 >= self.get_height(0)
    }
}

#[test]
fn a_member_catches_up_with_a_saturated_group_by_the_faster_of_replay_and_sync() {
    // Without a checkpoint, the member replays all blocks, and gains a third of the time.
    for (flush_log_bytes, absence, timeout, expects_sync) in [
        (32 << 20, Duration::ZERO, 15 * SECOND, false),
        (32 << 20, 5 * SECOND, 30 * SECOND, false),
        (32 << 10, 30 * SECOND, 15 * SECOND, true),
    ] {
        let mut group = Group::start_with_limits(Limits { flush_log_bytes, ..Limits::default() });
        group.execution_durations = [BLOCK_DURATION; 4];
        let block_count = group.run_load(4 * SECOND);
        group.is_dropped = ISOLATE_MEMBER;
        group.run_load(absence);
        group.is_dropped = |_, _, _| false;
        group.running_executions.retain(|(_, member, _)| *member != LAGGING_MEMBER);
        group.restart_lagging_member();
        group.run_load(timeout);
        let (heights, replica) =
            ([LAGGING_MEMBER, 0].map(|index| group.get_height(index)), &group.replicas[LAGGING_MEMBER]);
        assert!(replica.availability.is_serving && heights[0] + 5 >= heights[1], "{absence:?}: heights {heights:?}");
        assert_eq!(replica.counters.synced_bytes > 0, expects_sync);
        assert!(group.run_load(4 * SECOND) + 2 >= block_count, "the group still idles");
        assert_eq!(group.replicas[0].consensus.get_status().view, 0);
    }
}

#[test]
fn after_a_restart_of_all_members_a_slower_replay_gets_no_idle_time() {
    let block_counts = [BLOCK_DURATION, 2 * BLOCK_DURATION].map(|duration| {
        let mut group = Group::start();
        group.execution_durations = [BLOCK_DURATION; 4];
        group.run_load(4 * SECOND);
        group.execution_durations[LAGGING_MEMBER] = duration;
        group.restart_all_members();
        assert!(group.run_until(5 * SECOND, |group| group.replicas[0].availability.is_serving));
        group.run_load(3 * SECOND)
    });
    assert!(block_counts[1] + 3 >= block_counts[0], "{block_counts:?}");
}

#[test]
fn a_member_that_was_absent_before_a_restart_of_all_members_catches_up() {
    let mut group = Group::start_with_limits(Limits { flush_log_bytes: 32 << 10, ..Limits::default() });
    group.execution_durations = [BLOCK_DURATION; 4];
    let block_count = group.run_load(4 * SECOND);
    group.is_dropped = ISOLATE_MEMBER;
    group.run_load(8 * SECOND);
    group.is_dropped = |_, _, _| false;
    group.restart_all_members();
    // As for a large state, no sync replaces the replay.
    group.replicas[LAGGING_MEMBER].catch_up.replay_meter = Some(ReplayMeter::after_trial(1000 * SECOND));
    group.run_load(30 * SECOND);
    let heights = [LAGGING_MEMBER, 0].map(|index| group.get_height(index));
    assert!(group.has_lagging_member_caught_up(), "heights {heights:?}");
    assert!(group.run_load(4 * SECOND) + 2 >= block_count, "the group still idles");
}

/// Returns the time until a member serves after an absence of 30 s, and the number of its syncs. Each sync empties its cache,
/// which doubles the duration of the next `cold_block_count` blocks.
fn measure_cold_return(cold_block_count: u32) -> (Duration, u32) {
    let mut group = Group::start_with_limits(Limits { flush_log_bytes: 32 << 10, ..Limits::default() });
    group.execution_durations = [BLOCK_DURATION; 4];
    group.run_load(4 * SECOND);
    group.is_dropped = ISOLATE_MEMBER;
    group.run_load(30 * SECOND);
    group.is_dropped = |_, _, _| false;
    group.running_executions.retain(|(_, member, _)| *member != LAGGING_MEMBER);
    group.restart_lagging_member();
    let is_syncing = |group: &Group| group.replicas[LAGGING_MEMBER].state.get_sync_progress().is_some();
    let (start_time, mut executed_count, mut sync_count) = (group.time, 0, 0);
    while !group.has_lagging_member_caught_up() {
        assert!(group.time < start_time + 60 * SECOND, "the member still lags after {sync_count} syncs");
        group.execution_durations[LAGGING_MEMBER] = BLOCK_DURATION * (1 + u32::from(executed_count < cold_block_count));
        let (height, was_syncing) = (group.get_height(LAGGING_MEMBER), is_syncing(&group));
        group.run_load_step(LOAD);
        executed_count += u32::from(group.get_height(LAGGING_MEMBER) > height);
        if was_syncing && !is_syncing(&group) {
            (executed_count, sync_count) = (0, sync_count + 1);
        }
    }
    (group.time - start_time, sync_count)
}

#[test]
fn a_cold_cache_after_a_sync_causes_no_further_sync() {
    for cold_block_count in [100, 200] {
        assert_eq!(measure_cold_return(cold_block_count).1, 1, "{cold_block_count} cold blocks");
    }
}

/// The expected failure of cold-return. The member without cold blocks is the control.
#[test]
#[should_panic(expected = "with 150 cold blocks")]
fn a_member_serves_within_15_s_after_an_absence_of_30_s() {
    for cold_block_count in [0, 150] {
        let (duration, _) = measure_cold_return(cold_block_count);
        assert!(duration <= 15 * SECOND, "with {cold_block_count} cold blocks, the member serves after {duration:?}");
    }
}

#[test]
fn a_member_that_is_only_slower_gets_no_idle_time() {
    let block_counts = [BLOCK_DURATION, BLOCK_DURATION * 5 / 4].map(|duration| {
        let mut group = Group::start();
        // The credit of the first connections expires.
        group.run_until(6 * SECOND, |_| false);
        group.execution_durations = [BLOCK_DURATION, BLOCK_DURATION, BLOCK_DURATION, duration];
        let block_count = group.run_load(15 * SECOND);
        assert_eq!(group.replicas[LAGGING_MEMBER].is_catching_up(), duration > BLOCK_DURATION);
        block_count
    });
    assert!(block_counts[1] + 3 >= block_counts[0], "{block_counts:?}");
}

#[test]
fn a_member_that_has_logged_many_more_blocks_than_it_can_execute_syncs() {
    let mut group = Group::start_with_limits(Limits { flush_log_bytes: 32 << 10, ..Limits::default() });
    group.execution_durations = [BLOCK_DURATION, BLOCK_DURATION, BLOCK_DURATION, 4 * BLOCK_DURATION];
    group.run_load(30 * SECOND);
    let has_caught_up = group.run_until(15 * SECOND, |group| group.get_height(LAGGING_MEMBER) >= group.get_height(0));
    assert!(has_caught_up, "heights {:?}", [LAGGING_MEMBER, 0].map(|index| group.get_height(index)));
}

#[test]
fn a_sync_that_does_not_end_gives_way_to_the_replay() {
    let mut group = Group::start_with_limits(Limits { flush_log_bytes: 32 << 10, ..Limits::default() });
    group.replicas[LAGGING_MEMBER].config.settings.sync.max_duplicate_bytes = 0;
    group.execution_durations = [BLOCK_DURATION; 4];
    group.run_load(8 * SECOND);
    group.is_dropped = ISOLATE_MEMBER;
    group.run_load(15 * SECOND);
    group.is_dropped = |_, _, message| matches!(message, PeerMessage::SyncResponse(response) if matches!(response.part, ssc_store::BlobPart::Chunk { .. }));
    group.running_executions.retain(|(_, member, _)| *member != LAGGING_MEMBER);
    group.restart_lagging_member();
    let is_syncing = |group: &Group| group.replicas[LAGGING_MEMBER].state.get_sync_progress().is_some();
    assert!(group.run_until(5 * SECOND, is_syncing));
    assert!(group.run_until(45 * SECOND, |group| group.get_height(LAGGING_MEMBER) >= group.get_height(0)));
    assert!(group.replicas[LAGGING_MEMBER].counters.synced_bytes > 0);
}

#[test]
fn a_member_that_lags_neither_verifies_nor_fetches_until_the_group_needs_it() {
    let mut group = Group::start();
    group.execution_durations = [BLOCK_DURATION, BLOCK_DURATION, BLOCK_DURATION, BLOCK_DURATION * 5 / 4];
    while group.get_height(0) < group.get_height(LAGGING_MEMBER) + 8 {
        group.run_load_step(LOAD);
    }
    group.is_dropped = |_, _, message| matches!(message, PeerMessage::GetBatches { .. });
    let (verification_count, height) = (group.verification_counts[LAGGING_MEMBER], group.get_height(LAGGING_MEMBER));
    for tag in 0..10 {
        // Only a verification or a certificate proves a batch of the leader.
        let (now, request) = (group.get_now(), group.build_query(0));
        group.replicas[0].handle_client_message(now, ClientId(1), ClientMessage::Submit { tag, request });
        group.run_load(SECOND / 10);
    }
    assert_eq!((group.verification_counts[LAGGING_MEMBER], group.dropped_message_count), (verification_count, 0));
    assert!(group.get_height(LAGGING_MEMBER) >= height + 15);

    group.is_dropped = |sender, recipient, _| sender == 2 || recipient == 2;
    assert!(group.run_load(2 * SECOND) >= 10);
}

#[test]
fn a_member_catches_up_with_a_group_whose_blocks_wait_for_checkpoints() {
    let mut group = Group::start_with_limits(Limits { flush_log_bytes: 32 << 10, ..Limits::default() });
    group.flush_durations = [SECOND / 2; 4];
    group.run_load(4 * SECOND);
    group.is_dropped = ISOLATE_MEMBER;
    group.run_load(30 * SECOND);
    group.is_dropped = |_, _, _| false;
    group.running_executions.retain(|(_, member, _)| *member != LAGGING_MEMBER);
    group.restart_lagging_member();
    let deadline = group.time + 20 * SECOND;
    while !group.replicas[LAGGING_MEMBER].availability.is_serving
        || group.get_height(LAGGING_MEMBER) + 3 < group.get_height(0)
    {
        assert!(group.time < deadline, "heights {:?}", [LAGGING_MEMBER, 0].map(|index| group.get_height(index)));
        group.run_load(SECOND / 10);
    }
    assert!(group.replicas[LAGGING_MEMBER].counters.synced_bytes > 0);
}

/// The expected failure of paused-members. The member of equal speed is the control.
#[test]
#[should_panic(expected = "with blocks of 62.5ms on its slowest member")]
fn the_loss_of_a_member_does_not_stall_a_group_whose_slowest_member_lags() {
    for duration in [BLOCK_DURATION, BLOCK_DURATION * 5 / 4] {
        let mut group = Group::start();
        group.run_until(6 * SECOND, |_| false);
        group.execution_durations = [BLOCK_DURATION, BLOCK_DURATION, BLOCK_DURATION, duration];
        group.run_load(10 * SECOND);
        group.is_dropped = |sender, recipient, _| sender == 2 || recipient == 2;
        let (start_time, height) = (group.time, group.get_height(0));
        let lag = height - group.get_height(LAGGING_MEMBER);
        while group.get_height(0) < height + 3 && group.time < start_time + 30 * SECOND {
            group.run_load_step(LOAD);
        }
        let stall = group.time - start_time;
        assert!(
            stall < SECOND,
            "with blocks of {duration:?} on its slowest member, a lag of {lag} stalls for {stall:?}"
        );
    }
}
