//! One fault per test, with the default settings.

use std::time::Duration;

use ssc_consensus::{ConsensusSettings, Phase, SafetyRecord};
use ssc_types::{GROUP_SIZES, Height};

use crate::byzantine::Behaviour;
use crate::cluster::{Cluster, START_TIME_MS};
use crate::network::Delays;
use crate::node::Record;

const SECOND: Duration = Duration::from_secs(1);

pub fn start_honest_cluster(member_count: usize) -> Cluster {
    let behaviours = vec![Behaviour::Honest; member_count];
    let mut cluster = Cluster::start(&behaviours, ConsensusSettings::default(), Delays::LOCAL, 1);
    commit_blocks(&mut cluster, 5, SECOND);
    cluster.run_for(SECOND / 10);
    cluster
}

#[track_caller]
pub fn commit_blocks(cluster: &mut Cluster, block_count: Height, timeout: Duration) {
    let start = cluster.time;
    cluster.submit_work(block_count);
    let has_committed = cluster.run_until(timeout, |cluster| cluster.get_committed_height() >= cluster.target_height);
    assert!(has_committed, "no commit within {timeout:?}:\n{}", cluster.describe_nodes());
    println!("{block_count} blocks took {:?}", cluster.time - start);
}

fn get_view(cluster: &Cluster, index: usize) -> u64 {
    cluster.get_status(index).unwrap().view
}

fn set_isolated(cluster: &mut Cluster, index: usize, is_isolated: bool) {
    for peer in 0..cluster.nodes.len() {
        cluster.set_silent(index, peer, is_isolated);
        cluster.set_silent(peer, index, is_isolated);
    }
}

#[test]
fn a_block_takes_the_minimum_number_of_messages_at_every_group_size() {
    for member_count in GROUP_SIZES {
        let mut cluster = start_honest_cluster(member_count);
        cluster.message_count = 0;
        commit_blocks(&mut cluster, 20, SECOND);
        cluster.run_for(SECOND);
        let peer_signer_count = cluster.registry.groups[0].get_quorum_size() - 1;
        // A follower that sees the prepare certificate before its own payload is stored does not vote.
        assert!(
            cluster.message_count <= 20 * (4 * (member_count - 1) + peer_signer_count),
            "{}",
            cluster.message_count
        );
        assert!(cluster.nodes.iter().all(|node| node.get_height() == 25 && node.get_root().view == 0));
    }
}

#[test]
fn members_that_lag_cause_no_further_signing_attempt() {
    let mut cluster = start_honest_cluster(7);
    [1, 2].into_iter().for_each(|index| cluster.nodes[index].extra_execution_time = SECOND);
    let consensus = &mut cluster.nodes[0].process.as_mut().unwrap().consensus;
    consensus.set_lagging_members(|member| [1, 2].contains(&member));
    cluster.message_count = 0;
    commit_blocks(&mut cluster, 20, SECOND);
    assert!(cluster.message_count <= 20 * (4 * 6 + 4), "{} messages", cluster.message_count);
}

#[test]
fn an_idle_group_sends_only_heartbeats() {
    let mut cluster = start_honest_cluster(7);
    cluster.message_count = 0;
    cluster.run_for(65 * SECOND);
    assert_eq!((cluster.get_committed_height(), cluster.message_count, get_view(&cluster, 1)), (5 + 6, 6 * 28, 0));
}

#[test]
fn a_killed_leader_and_its_killed_successor_are_replaced_at_once() {
    let mut cluster = start_honest_cluster(7);
    cluster.crash_node(1);
    cluster.submit_work(10);
    cluster.run_for(SECOND / 250);
    cluster.crash_node(0);
    commit_blocks(&mut cluster, 6, SECOND / 20);
    assert_eq!(get_view(&cluster, 2), 2);
}

#[test]
fn a_paused_leader_is_replaced_once_there_is_work_and_then_follows() {
    let mut cluster = start_honest_cluster(7);
    cluster.nodes[0].pause_end = cluster.time + 5 * SECOND;
    cluster.run_for(2 * SECOND);
    assert_eq!(get_view(&cluster, 1), 0);
    commit_blocks(&mut cluster, 3, SECOND * 11 / 10);
    cluster.run_for(cluster.nodes[0].pause_end - cluster.time + SECOND / 10);
    cluster.crash_node(5);
    cluster.crash_node(6);
    commit_blocks(&mut cluster, 3, SECOND / 10);
    assert_eq!(get_view(&cluster, 0), 1);
}

#[test]
fn the_paused_successor_of_a_paused_leader_costs_a_fraction_of_the_view_timeout() {
    let mut cluster = start_honest_cluster(7);
    for index in [0, 1] {
        cluster.nodes[index].pause_end = cluster.time + 5 * SECOND;
    }
    commit_blocks(&mut cluster, 3, SECOND * 14 / 10);
    assert_eq!(get_view(&cluster, 2), 2);
}

#[test]
fn f_leaders_in_a_row_that_are_paused_under_load_are_replaced_within_250_ms() {
    for (member_count, paused_count) in [(7, 2), (13, 4)] {
        let mut cluster = start_honest_cluster(member_count);
        cluster.submit_work(1000);
        cluster.run_for(SECOND / 100);
        (0..paused_count).for_each(|index| cluster.nodes[index].pause_end = cluster.time + 5 * SECOND);
        let is_replaced =
            cluster.run_until(SECOND / 4, |cluster| cluster.nodes[5].get_root().view == paused_count as u64);
        assert!(is_replaced, "{member_count} members");
    }
}

#[test]
fn a_leader_that_is_paused_or_cut_off_under_load_is_replaced_within_250_ms() {
    for (member_count, is_paused) in [(4, true), (4, false), (7, true), (7, false), (13, true)] {
        let mut cluster = start_honest_cluster(member_count);
        cluster.submit_work(1000);
        cluster.run_for(SECOND / 100);
        if is_paused {
            cluster.nodes[0].pause_end = cluster.time + 5 * SECOND;
        } else {
            set_isolated(&mut cluster, 0, true);
        }
        assert!(cluster.run_until(SECOND / 4, |cluster| cluster.nodes[2].get_root().view == 1), "{member_count}");
        cluster.run_for(SECOND / 10);
        assert_eq!(get_view(&cluster, 2), 1);
    }
}

#[test]
fn followers_that_lose_the_leader_one_at_a_time_change_no_view() {
    let mut cluster = start_honest_cluster(4);
    cluster.delays.execution = SECOND / 100;
    cluster.submit_work(1000);
    for follower in 1..4 {
        cluster.set_silent(0, follower, true);
        cluster.run_for(SECOND * 3 / 10);
        cluster.set_silent(0, follower, false);
    }
    cluster.run_for(SECOND / 10);
    assert_eq!(get_view(&cluster, 1), 0);
}

#[test]
fn a_leader_whose_stalls_grow_gradually_or_that_waits_for_disks_keeps_its_view() {
    let mut cluster = start_honest_cluster(4);
    for stall_ms in [150, 300, 600] {
        cluster.nodes[0].pause_end = cluster.time + Duration::from_millis(stall_ms);
        commit_blocks(&mut cluster, 3, SECOND);
    }
    cluster.run_for(15 * SECOND);
    cluster.delays.disk = SECOND * 4 / 10;
    commit_blocks(&mut cluster, 1, SECOND);
    assert_eq!(get_view(&cluster, 1), 0);
}

#[test]
fn a_cut_off_follower_votes_in_the_same_view_after_it_returns() {
    let mut cluster = start_honest_cluster(4);
    set_isolated(&mut cluster, 3, true);
    commit_blocks(&mut cluster, 30, SECOND);
    cluster.run_for(5 * SECOND);
    (0..3).for_each(|peer| cluster.set_connection(3, peer, false));
    set_isolated(&mut cluster, 3, false);
    (0..3).for_each(|peer| cluster.set_connection(3, peer, true));
    cluster.crash_node(2);
    commit_blocks(&mut cluster, 3, SECOND / 20);
    assert_eq!(get_view(&cluster, 3), 0);
}

#[test]
fn faulty_signers_cause_no_view_change_and_little_delay() {
    for behaviour in [
        Behaviour::Honest,
        Behaviour::WithholdShares,
        Behaviour::CorruptShares,
        Behaviour::DeclineShares,
        Behaviour::CorruptVotes,
    ] {
        let mut behaviours = [Behaviour::Honest; 7];
        behaviours[2..4].fill(behaviour);
        let mut cluster = Cluster::start(&behaviours, ConsensusSettings::default(), Delays::LOCAL, 1);
        commit_blocks(&mut cluster, 100, SECOND / 4);
        assert_eq!(get_view(&cluster, 1), 0, "{behaviour:?}");
    }
}

#[test]
fn a_signer_that_answers_ever_later_does_not_raise_the_share_timeout() {
    let mut cluster = start_honest_cluster(4);
    let mut delay = SECOND / 100;
    while delay < SECOND / 2 {
        cluster.nodes[2].extra_execution_time = delay;
        // Member 3 votes last, so the first attempt includes member 2 unless it is penalized.
        cluster.nodes[3].pause_end = cluster.time + SECOND / 200;
        commit_blocks(&mut cluster, 1, SECOND / 20);
        cluster.run_for(SECOND);
        delay += delay / 10;
    }
    assert_eq!(get_view(&cluster, 1), 0);
}

#[test]
fn slow_networks_and_disks_cause_no_view_change() {
    let mut cluster = start_honest_cluster(4);
    for delay_ms in [80, 150, 250, 400, 600] {
        let delay = Duration::from_millis(delay_ms);
        cluster.delays = Delays { network: delay, disk: delay / 2, execution: delay / 2 };
        (0..8).for_each(|_| commit_blocks(&mut cluster, 1, 10 * SECOND));
    }
    assert_eq!(get_view(&cluster, 1), 0);
}

#[test]
fn round_trips_of_20_to_80_ms_cause_no_view_change_under_load_or_after_idle_periods() {
    for one_way_ms in [13, 27, 53] {
        let delays = Delays { network: Duration::from_millis(one_way_ms), disk: SECOND / 100, execution: SECOND / 50 };
        let mut cluster = Cluster::start(&[Behaviour::Honest; 4], ConsensusSettings::default(), delays, 1);
        for _ in 0..3 {
            commit_blocks(&mut cluster, 50, 10 * SECOND);
            cluster.run_for(25 * SECOND);
        }
        assert_eq!(get_view(&cluster, 1), 0, "{one_way_ms}");
    }
}

#[test]
fn a_long_execution_between_short_ones_causes_no_view_change() {
    let mut cluster = start_honest_cluster(4);
    for duration_ms in [400, 1050, 0, 1400, 0, 0, 6000] {
        for (node, percentage) in cluster.nodes.iter_mut().zip([130, 100, 100, 110]) {
            node.blocking_execution_time = Duration::from_millis(duration_ms) * percentage / 100;
        }
        commit_blocks(&mut cluster, 1, 10 * SECOND);
        cluster.run_for(SECOND);
    }
    assert_eq!(get_view(&cluster, 1), 0);
}

#[test]
fn silent_signers_that_reconnect_in_turn_do_not_stall_the_leader() {
    let mut behaviours = [Behaviour::Honest; 7];
    behaviours[1..3].fill(Behaviour::WithholdShares);
    let mut cluster = Cluster::start(&behaviours, ConsensusSettings::default(), Delays::LOCAL, 1);
    cluster.run_for(SECOND / 10);
    // Members 5 and 6 vote last, so the leader prefers the faulty signers unless they are penalized.
    (5..7).for_each(|index| cluster.nodes[index].pause_end = cluster.time + SECOND / 200);
    cluster.submit_work(1);
    for index in [1, 2].into_iter().cycle().take(8) {
        cluster.run_for(SECOND / 100);
        cluster.set_connection(0, index, false);
        cluster.set_connection(0, index, true);
    }
    assert_eq!(cluster.get_committed_height(), 1);
}

#[test]
fn a_group_of_one_keeps_its_view_during_a_replay() {
    let mut cluster = start_honest_cluster(1);
    commit_blocks(&mut cluster, 40, SECOND);
    cluster.run_for(SECOND);
    let now = cluster.get_now(0);
    let consensus = &mut cluster.nodes[0].process.as_mut().unwrap().consensus;
    consensus.set_applied_height(now, 0);
    assert!(!consensus.get_safety_record().has_timed_out);
}

#[test]
fn backoff_outlasts_a_sudden_slowdown() {
    let mut cluster = start_honest_cluster(4);
    cluster.delays = Delays { network: SECOND, disk: 2 * SECOND, execution: 3 * SECOND };
    commit_blocks(&mut cluster, 20, 300 * SECOND);
    assert!(cluster.nodes[0].committed_blocks[5..].iter().filter(|block| !block.executes_nothing).count() >= 10);
}

#[test]
fn a_power_loss_on_all_replicas_keeps_a_certified_block_that_none_has_logged_as_committed() {
    let mut cluster = start_honest_cluster(7);
    commit_blocks(&mut cluster, 1, SECOND);
    (0..7).for_each(|index| cluster.stop_node(index, cluster.nodes[index].synced_length));
    assert!(cluster.nodes.iter().all(|node| node.get_height() == 5));
    (0..7).for_each(|index| cluster.start_node(index));
    commit_blocks(&mut cluster, 2, SECOND / 10);
}

#[test]
fn a_wiped_or_rolled_back_replica_rejoins_in_a_later_view() {
    for (index, log_length) in [(0, 0), (2, 0), (0, 1), (2, 4)] {
        let mut cluster = start_honest_cluster(4);
        cluster.stop_node(index, log_length);
        cluster.start_node(index);
        assert!(cluster.run_until(SECOND, |cluster| cluster.get_status(index).unwrap().phase == Phase::Recovering));
        assert!(cluster.run_until(SECOND / 10, |cluster| cluster.is_active(index)), "{}", cluster.describe_nodes());
        cluster.crash_node(3);
        commit_blocks(&mut cluster, 3, SECOND / 10);
        let mut rejoin_blocks = cluster.nodes[1].committed_blocks.iter().filter(|block| !block.rejoins.is_empty());
        assert!(rejoin_blocks.next().is_some_and(|block| block.view < get_view(&cluster, index)));
        assert_eq!(rejoin_blocks.count(), 0);
    }
}

#[test]
fn rejoins_of_one_member_are_rate_limited() {
    let mut cluster = start_honest_cluster(4);
    for _ in 0..40 {
        cluster.stop_node(3, 0);
        cluster.start_node(3);
        cluster.run_for(SECOND / 10);
    }
    assert_eq!(get_view(&cluster, 0), 1);
    assert!(cluster.run_until(2 * SECOND, |cluster| cluster.is_active(3)));
}

#[test]
fn more_than_f_recovering_replicas_halt_the_group() {
    let mut cluster = start_honest_cluster(4);
    [2, 3].into_iter().for_each(|index| cluster.stop_node(index, 0));
    [2, 3].into_iter().for_each(|index| cluster.start_node(index));
    cluster.submit_work(1);
    cluster.run_for(30 * SECOND);
    assert_eq!((cluster.get_committed_height(), cluster.get_status(3).unwrap().phase), (5, Phase::Recovering));
}

#[test]
fn survivor_of_a_halted_group_executes_its_lock_after_it_has_timed_out() {
    for survivor in 0..4 {
        let mut cluster = start_honest_cluster(4);
        commit_blocks(&mut cluster, 1, SECOND);
        let node = &mut cluster.nodes[survivor];
        let safety = SafetyRecord { has_timed_out: true, ..node.find_safety_record().unwrap() };
        let locked_height = safety.lock.get_rank().height;
        node.log.retain(
            |record| !matches!(record, Record::Commit(_, certificate) if certificate.header.height >= locked_height),
        );
        node.log.push(Record::Safety(safety));
        let log_length = node.log.len();
        (0..4).for_each(|index| cluster.stop_node(index, if index == survivor { log_length } else { 0 }));
        (0..4).for_each(|index| cluster.start_node(index));
        cluster.run_for(5 * SECOND);
        let node = &cluster.nodes[survivor];
        let executed_height = node.process.as_ref().unwrap().overlay.values().map(|header| header.height).max();
        assert_eq!((node.get_height(), executed_height), (locked_height - 1, Some(locked_height)));
    }
}

#[test]
fn skewed_leaders_are_replaced_and_block_time_follows_the_honest_clocks() {
    for hides_clock_offsets in [true, false] {
        let mut cluster = start_honest_cluster(7);
        cluster.hides_clock_offsets = hides_clock_offsets;
        cluster.run_for(8 * SECOND);
        cluster.nodes[0].clock_offset_ms = 3_600_000;
        cluster.nodes[1].clock_offset_ms = -3_600_000;
        commit_blocks(&mut cluster, 3, 3 * SECOND);
        let header = cluster.checker.committed_headers.values().last().unwrap();
        assert_eq!(header.view, 2);
        assert!(header.time.0.abs_diff(START_TIME_MS as u64 + cluster.time.as_millis() as u64) < 100);
    }
}

#[test]
fn a_leader_that_f_plus_one_followers_suspect_is_replaced() {
    let mut cluster = start_honest_cluster(7);
    for (suspects, expected_view) in [(&[1, 2][..], 0), (&[3], 0), (&[4, 5, 6], 1)] {
        for &index in suspects {
            let now = cluster.get_now(index);
            cluster.nodes[index].process.as_mut().unwrap().consensus.suspect_leader(now);
        }
        commit_blocks(&mut cluster, 1, SECOND);
        cluster.run_for(4 * SECOND);
        assert_eq!(get_view(&cluster, 0), expected_view);
    }
}

/// Returns the longest time for which the highest time of the committed blocks has stood still within `duration`.
fn measure_time_stall(cluster: &mut Cluster, duration: Duration) -> Duration {
    let get_time = |cluster: &Cluster| cluster.checker.committed_headers.values().map(|header| header.time).max();
    let (end_time, mut last_change, mut longest_stall) =
        (cluster.time + duration, (get_time(cluster), cluster.time), Duration::ZERO);
    while cluster.time < end_time {
        cluster.run_for(SECOND / 10);
        commit_blocks(cluster, 1, 10 * SECOND);
        longest_stall = longest_stall.max(cluster.time - last_change.1);
        if get_time(cluster) != last_change.0 {
            last_change = (get_time(cluster), cluster.time);
        }
    }
    longest_stall
}

/// Commits blocks for `duration`, and asserts that each takes less than 50 ms and has the right time.
fn assert_block_times(cluster: &mut Cluster, duration: Duration, case: &str) {
    let end_time = cluster.time + duration;
    while cluster.time < end_time {
        let start_time = cluster.time;
        commit_blocks(cluster, 1, 10 * SECOND);
        let block_time = cluster.checker.committed_headers.values().last().unwrap().time;
        let error_ms = block_time.0.abs_diff(START_TIME_MS as u64 + cluster.time.as_millis() as u64);
        let latency = cluster.time - start_time;
        assert!(error_ms < 50 && latency < SECOND / 20, "{case}: a block takes {latency:?} and is {error_ms} ms off");
        cluster.run_for(SECOND / 4);
    }
}

#[test]
fn one_wrong_clock_does_not_slow_the_time_of_blocks() {
    let magnitudes_ms = [0, 300, 3000, 4800, 5500, 11_000, 19_000, 21_000, 3_600_000];
    for offset_ms in magnitudes_ms.into_iter().flat_map(|magnitude_ms| [-magnitude_ms, magnitude_ms]) {
        // Member 0 leads first, and then member 1.
        for (member_count, member, restarts) in
            [(4, 0, false), (4, 1, false), (4, 1, true), (7, 0, false), (7, 1, true)]
        {
            let case = format!("member {member} of {member_count} has an offset of {offset_ms} ms");
            let mut cluster = start_honest_cluster(member_count);
            commit_blocks(&mut cluster, 1, 10 * SECOND);
            cluster.run_for(SECOND);
            cluster.nodes[member].clock_offset_ms = offset_ms;
            if restarts {
                cluster.stop_node(member, cluster.nodes[member].log.len());
                cluster.start_node(member);
            }
            assert_block_times(&mut cluster, 4 * SECOND, &case);
            let now = cluster.get_now(0);
            cluster.nodes[0].process.as_mut().unwrap().consensus.set_draining(now, true);
            assert_block_times(&mut cluster, 8 * SECOND, &case);
            cluster.nodes[member].clock_offset_ms = 0;
            assert_block_times(&mut cluster, 2 * SECOND, &case);
            // A leader resigns if its error is beyond correction.
            assert_eq!(get_view(&cluster, 2), if offset_ms.abs() > 20_000 { 1 + member as u64 } else { 1 }, "{case}");
        }
    }
}

#[test]
fn one_wrong_clock_does_not_stop_the_time_of_blocks() {
    for hides_clock_offsets in [true, false] {
        for (offset_ms, member) in (-11_000..=6000).step_by(500).flat_map(|offset_ms| [(offset_ms, 0), (offset_ms, 1)])
        {
            let mut cluster = start_honest_cluster(4);
            cluster.hides_clock_offsets = hides_clock_offsets;
            cluster.nodes[member].clock_offset_ms = offset_ms;
            // Member 0 leads first, and then member 1.
            for _ in 0..2 {
                let stall = measure_time_stall(&mut cluster, 14 * SECOND);
                assert!(
                    stall < 5 * SECOND / 2,
                    "member {member} has {offset_ms} ms, and the time stands still for {stall:?}"
                );
                let now = cluster.get_now(0);
                cluster.nodes[0].process.as_mut().unwrap().consensus.set_draining(now, true);
            }
        }
    }
}

#[test]
fn slow_clock_of_a_leader_stops_the_time_for_at_most_one_view_change() {
    for hides_clock_offsets in [true, false] {
        for (offset_ms, failed_view_count) in
            (-19_000..=0).step_by(500).flat_map(|offset_ms| [(offset_ms, 0), (offset_ms, 5)])
        {
            let mut cluster = start_honest_cluster(4);
            cluster.hides_clock_offsets = hides_clock_offsets;
            // Views without a quorum of votes raise the view timeout.
            if failed_view_count > 0 {
                cluster.nodes[..2].iter_mut().for_each(|node| node.clock_offset_ms = -60_000);
                cluster.submit_work(1);
                assert!(cluster.run_until(120 * SECOND, |cluster| get_view(cluster, 3) >= failed_view_count));
                cluster.nodes.iter_mut().for_each(|node| node.clock_offset_ms = 0);
                let height = cluster.get_committed_height();
                assert!(cluster.run_until(60 * SECOND, |cluster| cluster.get_committed_height() > height));
            }
            let leader = usize::from(cluster.get_status(3).unwrap().leader);
            cluster.nodes[leader].clock_offset_ms = offset_ms;
            let max_stall = if offset_ms >= -5500 { SECOND / 4 } else { 3 * SECOND / 2 };
            let stall = measure_time_stall(&mut cluster, 14 * SECOND);
            assert!(
                stall < max_stall,
                "at {offset_ms} ms after {failed_view_count} views, the time stands still for {stall:?}"
            );
        }
    }
}

#[test]
fn clocks_that_agree_commit_at_once_after_the_crash_of_a_leader_with_a_fast_clock() {
    for hides_clock_offsets in [true, false] {
        for (fast_offset_ms, slow_offset_ms) in
            [1000, 3000, 4800].into_iter().flat_map(|fast| [-1500, -4000, -4900].map(|slow| (fast, slow)))
        {
            for (slow_member, idle_duration) in
                (1..4).flat_map(|member| [Duration::ZERO, SECOND].map(|idle| (member, idle)))
            {
                let mut cluster = start_honest_cluster(4);
                cluster.hides_clock_offsets = hides_clock_offsets;
                cluster.nodes[0].clock_offset_ms = fast_offset_ms;
                cluster.nodes[slow_member].clock_offset_ms = slow_offset_ms;
                commit_blocks(&mut cluster, 5, SECOND);
                cluster.run_for(idle_duration);
                cluster.crash_node(0);
                let stall = measure_time_stall(&mut cluster, 14 * SECOND);
                assert!(
                    stall < SECOND / 2 && get_view(&cluster, 1) == 1,
                    "member 0 has {fast_offset_ms} ms and member {slow_member} has {slow_offset_ms} ms: {stall:?}\n{}",
                    cluster.describe_nodes()
                );
            }
        }
    }
}

#[test]
fn leader_cannot_increase_the_lead_of_its_blocks_in_small_steps() {
    for hides_clock_offsets in [true, false] {
        for step_ms in [10, 100] {
            let mut cluster = start_honest_cluster(4);
            cluster.hides_clock_offsets = hides_clock_offsets;
            for offset_ms in (4000..8000).step_by(step_ms) {
                cluster.nodes[0].clock_offset_ms = offset_ms;
                commit_blocks(&mut cluster, 1, 10 * SECOND);
                let block_time = cluster.checker.committed_headers.values().map(|header| header.time).max().unwrap();
                let lead_ms = block_time.get_ms_since(cluster.get_now(1).wall);
                assert!(lead_ms <= 5000, "the blocks lead by {lead_ms} ms at an offset of {offset_ms} ms");
            }
        }
    }
}

#[test]
fn group_commits_after_any_backward_step_of_all_clocks() {
    for step_ms in [1000, 4500, 10_000, 19_000, 30_000, 41_000, 3_600_000] {
        let mut cluster = start_honest_cluster(4);
        (0..).zip(&mut cluster.nodes).for_each(|(index, node)| node.clock_offset_ms = -step_ms - 1500 * index);
        for _ in 0..50 {
            cluster.run_for(SECOND);
            commit_blocks(&mut cluster, 1, 10 * SECOND);
        }
    }
}

#[test]
fn group_commits_soon_after_half_of_its_clocks_are_corrected() {
    for (offset_ms, duration_s) in [-30_000, 30_000]
        .into_iter()
        .flat_map(|offset_ms| (75..170).step_by(5).map(move |duration_s| (offset_ms, duration_s)))
    {
        let mut cluster = start_honest_cluster(4);
        cluster.nodes[2..].iter_mut().for_each(|node| node.clock_offset_ms = offset_ms);
        cluster.submit_work(1000);
        cluster.run_for(duration_s * SECOND);
        cluster.nodes[2..].iter_mut().for_each(|node| node.clock_offset_ms = 0);
        let height = cluster.get_committed_height();
        assert!(
            cluster.run_until(5 * SECOND, |cluster| cluster.get_committed_height() > height),
            "{offset_ms} ms for {duration_s} s"
        );
    }
}
