//! A member whose header differs from a certificate once.

use super::*;

#[test]
fn member_executes_a_block_again_after_a_transient_difference() {
    for is_executing in [false, true] {
        let mut group = Group::start();
        group.may_repeat_blocks = true;
        group.is_dropped = |_, to, message| to == 3 && matches!(message, PeerMessage::Consensus(Message::Certified(_)));
        group.commit_blocks(1, 0);
        let certificate = group.replicas[0].consensus.get_highest_certificate().unwrap().clone();
        group.replicas[3].state.get_pipeline_mut().unwrap().corrupt_oldest_header();
        if is_executing {
            group.execution_durations[3] = SECOND / 5;
            group.commit_blocks(1, 0);
        }
        let (now, message) = (group.get_now(), PeerMessage::Consensus(Message::Certified(Box::new(certificate))));
        group.replicas[3].handle_peer_message(now, build_id(0), codec::encode(&message)).unwrap();
        group.run_step();
        assert_eq!(group.replicas[3].state.get_pipeline().unwrap().awaits_repetition, is_executing);
        group.is_dropped = |_, _, _| false;
        group.commit_blocks(3, 0);
        assert!(group.run_until(10 * SECOND, |group| group.get_height(3) == group.get_height(0)));
        assert_eq!(Vec::from_iter(group.replicas.iter().map(Replica::get_repeated_block_count)), [0, 0, 0, 1]);
    }
}
