//! Clock steps that only some members have seen.

use super::*;

#[test]
fn one_leader_cannot_hold_block_time_back_after_an_outage() {
    let mut group = Group::start();
    group.commit_blocks(1, 0);
    group.run_until(SECOND / 10, |_| false);
    group.time += 7200 * SECOND;
    // The leader has started with a clock that was an hour behind, and is correct now.
    let now = group.get_now();
    group.replicas[0].step_detector = Default::default();
    group.replicas[0]
        .step_detector
        .observe_clocks(Now { wall: now.wall.add_offset_ms(-3_600_000), ..now }, Timestamp(0));
    assert!(group.replicas[0].step_detector.observe_clocks(now, Timestamp(0)), "the leader reports no step");

    let height = group.get_height(1);
    assert!(group.run_until(20 * SECOND, |group| group.get_height(1) > height));
    let lag_ms = now.wall.get_ms_since(group.replicas[1].get_status(group.get_now()).block_time);
    assert_eq!(lag_ms, 0);
}

const DAY_MS: u64 = 86_400_000;

impl Group {
    /// Lets the members `indices` forget their clock readings, as a restart does.
    fn forget_clock_step(&mut self, indices: std::ops::Range<usize>) {
        self.replicas[indices].iter_mut().for_each(|replica| replica.step_detector = Default::default());
    }

    /// Waits for further blocks, and returns whether their time has followed the step.
    fn is_step_adopted(&mut self) -> bool {
        let height = self.get_height(3);
        assert!(self.run_until(90 * SECOND, |group| group.get_height(3) > height + 1), "no block commits");
        self.get_now().wall.get_ms_since(self.replicas[3].get_status(self.get_now()).block_time) < DAY_MS / 2
    }
}

#[test]
fn group_adopts_a_clock_step_only_after_a_quorum_has_restarted() {
    for has_marked_block in [false, true] {
        let mut group = Group::start();
        group.commit_blocks(1, 0);
        group.clock_step_ms = DAY_MS;
        assert!(!has_marked_block || !group.is_step_adopted());
        for restarted_count in [1, 2, 4] {
            group.forget_clock_step(0..restarted_count);
            assert_eq!(group.is_step_adopted(), restarted_count == 4, "{restarted_count} members have restarted");
        }
    }
}

#[test]
fn group_commits_if_neither_those_that_have_seen_a_step_nor_the_others_are_a_quorum() {
    let mut group = Group::start();
    group.commit_blocks(1, 0);
    group.clock_step_ms = DAY_MS;
    group.forget_clock_step(0..2);
    assert!(group.is_step_adopted());
}

#[test]
fn clock_check_of_a_new_member_follows_a_backward_step_that_block_time_ignores() {
    let mut group = Group::start();
    group.commit_blocks(1, 0);
    for step_ms in [35_000, 0] {
        group.clock_step_ms = step_ms;
        assert!(group.is_step_adopted());
    }
    let now = group.get_now();
    let stale_time = group.replicas[3].get_status(now).get_block_wall_time();
    assert!(stale_time.get_ms_since(now.wall) > 10_000, "the state has followed the step");
    assert!(group.replicas[3].check_own_clock(now));
    assert!(!group.replicas[3].check_own_clock(Now { wall: stale_time, ..now }));
}

#[test]
fn refusal_of_a_clock_step_ends_the_view_despite_a_long_view_timeout() {
    // The leader of the view with the longest timeout has seen the step in one case, and not in the other.
    for restarted_members in [0..2, 2..4] {
        let mut group = Group::start();
        group.commit_blocks(1, 0);
        group.is_dropped = |_, _, message| matches!(message, PeerMessage::Consensus(Message::Vote { .. }));
        let get_view = |group: &Group| group.replicas[3].consensus.get_status().view;
        assert!(group.run_until(60 * SECOND, |group| get_view(group) == 5));
        group.clock_step_ms = DAY_MS;
        group.forget_clock_step(restarted_members.clone());
        assert!(group.run_until(60 * SECOND, |group| get_view(group) == 6));
        group.is_dropped = |_, _, _| false;
        let height = group.get_height(3);
        assert!(group.run_until(15 * SECOND, |group| group.get_height(3) > height), "{restarted_members:?}");
    }
}
