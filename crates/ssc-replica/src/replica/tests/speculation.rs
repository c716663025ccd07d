//! Execution before the lock, with a leader that sends member 1 other blocks than it sends the quorum.

use std::cell::Cell;
use std::rc::Rc;

use ssc_consensus::{Block, BlockContent, BlockId};

use super::*;

/// Replaces the block of a proposal by a valid sibling, and returns the ID of that.
fn replace_proposal(message: &mut PeerMessage) -> Option<BlockId> {
    let PeerMessage::Consensus(Message::Proposal { block, .. }) = message else { return None };
    *block = Arc::new(Block::new(BlockContent { time: block.time.add_ms(1), ..BlockContent::clone(block) }));
    Some(block.get_id())
}

fn submit_query(group: &mut Group) {
    let (now, request) = (group.get_now(), group.build_query(0));
    group.replicas[0].handle_client_message(now, ClientId(1), ClientMessage::Submit { tag: 0, request });
}

#[test]
fn block_executes_before_it_is_prepared() {
    let mut group = Group::start();
    group.is_dropped = |_, _, message| matches!(message, PeerMessage::Consensus(Message::Vote { .. }));
    submit_query(&mut group);
    assert!(group.run_until(SECOND / 20, |group| group.execution_counts == [1; 4]), "{:?}", group.execution_counts);
    assert!(group.client_messages.is_empty());
}

#[test]
fn equivocating_leader_costs_one_execution_per_view() {
    let mut group = Group::start();
    group.rewrite_message = Box::new(|_, to, message| _ = (to == 1).then(|| replace_proposal(message)));
    for height in 1..=10 {
        group.commit_blocks(1, 0);
        assert!(group.run_until(SECOND, |group| group.get_height(1) == height), "height {height}");
    }
    assert_eq!((group.execution_counts, group.replicas[1].consensus.get_status().view), ([10, 11, 10, 10], 0));
}

#[test]
fn executed_sibling_of_the_lock_gets_no_share() {
    let mut group = Group::start();
    let (request_count, share_count) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(0)));
    let (counts, mut sibling) = ((request_count.clone(), share_count.clone()), None);
    group.rewrite_message = Box::new(move |from, to, message| match message {
        PeerMessage::Consensus(Message::SignRequest(request) | Message::Prepared { request: Some(request), .. })
            if to == 1 =>
        {
            request.block = sibling.unwrap();
            counts.0.update(|count| count + 1);
        }
        PeerMessage::Consensus(Message::Share { share: Some(_), .. }) if from == 1 => {
            counts.1.update(|count| count + 1)
        }
        _ if to == 1 => sibling = replace_proposal(message).or(sibling),
        _ => {}
    });
    // The leader then needs member 1 as a signer.
    group.is_dropped = |from, _, message| from == 3 && matches!(message, PeerMessage::Consensus(Message::Share { .. }));
    submit_query(&mut group);
    assert!(group.run_until(SECOND, |_| request_count.get() > 0));
    assert!(group.execution_counts[1] > 0);
    assert!(!group.run_until(SECOND / 50, |_| share_count.get() > 0));
}
