//! Large batches on links that take seconds to carry them.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use super::*;

impl Group {
    /// Diverts the messages that `is_held` selects into the returned list, with their senders and recipients.
    fn hold_messages(&mut self, is_held: MessageFilter) -> Rc<RefCell<Vec<(usize, usize, ssc_types::Bytes)>>> {
        let held_messages = Rc::new(RefCell::new(Vec::new()));
        let messages = held_messages.clone();
        self.rewrite_message = Box::new(move |from, to, message| {
            messages.borrow_mut().extend(is_held(from, to, message).then(|| (from, to, codec::encode(message))));
        });
        self.is_dropped = is_held;
        held_messages
    }
}

#[test]
fn a_batch_is_sent_again_only_after_its_delivery_or_a_new_connection() {
    let mut group = Group::start();
    let (now, request) = (group.get_now(), group.build_query(1 << 20));
    let payload = Payload { requests: vec![(Default::default(), request)], ..Payload::default() };
    group.replicas[1].broadcast_payload(now, payload);
    while group.replicas[1].poll_action().is_some() {}
    let batch = group.replicas[1].pool.iter_sender(1).next().unwrap().batch.clone();
    let count_copies = |group: &mut Group| {
        let message = PeerMessage::GetBatches { block: None, digests: vec![batch.digest] };
        (0..3).map(|_| group.deliver_message(&message) / batch.encoded.len()).sum::<usize>()
    };
    assert_eq!(count_copies(&mut group), 0, "the broadcast is in flight");

    let ping_number =
        crate::dissemination::in_flight_batches::compute_ping_number(3, &batch.digest, batch.encoded.len());
    group.deliver_message(&PeerMessage::Pong(ping_number.unwrap()));
    assert_eq!(count_copies(&mut group), 1, "the peer has dropped the batch");

    group.replicas[1].add_member_connection(now, build_id(3));
    assert_eq!(count_copies(&mut group), 1, "the connection is new");
}

#[test]
fn a_lost_batch_is_fetched_although_its_pong_is_lost() {
    let mut group = Group::start();
    group.is_dropped = |_, _, message| matches!(message, PeerMessage::Batch(_) | PeerMessage::Pong(_));
    let (now, request) = (group.get_now(), group.build_query(1 << 20));
    group.replicas[1].handle_client_message(now, ClientId(1), ClientMessage::Submit { tag: 0, request });
    assert!(group.run_until(SECOND, |group| group.dropped_message_count == 6));
    group.is_dropped = |_, _, _| false;
    assert!(group.run_until(SECOND, |group| group.replicas[1].pool.is_empty()));
}

#[test]
fn a_large_request_outlasts_a_stall_while_a_quorum_is_connected() {
    for is_connected in [true, false] {
        let mut group = Group::start();
        let held_messages = group.hold_messages(|_, to, _| to == 1);
        // This batch stays uncertified, so member 1 still does not serve when it executes the large request.
        let request = group.build_query(0);
        let batch = Arc::new(group.build_batch(request));
        group.replicas[1].pool.insert(group.time, 2, batch);
        for (tag, argument_bytes) in [(0, 0), (1, 1 << 20)] {
            let (now, request) = (group.get_now(), group.build_query(argument_bytes));
            group.replicas[1].handle_client_message(now, ClientId(2), ClientMessage::Submit { tag, request });
        }
        assert!(group.run_until(2 * SECOND, |group| !group.replicas[1].availability.is_serving));
        let now = group.get_now();
        if is_connected {
            for (from, to, message) in held_messages.take() {
                group.replicas[to].handle_peer_message(now, build_id(from), message).unwrap();
            }
        } else {
            (2..4).for_each(|peer| group.replicas[1].handle_peer_disconnected(now, build_id(peer)));
        }
        assert!(group.run_until(SECOND, |group| !group.replicas[1].clients.has_unanswered_requests()));
        let answers = Vec::from_iter(group.client_messages.iter().filter_map(|(_, message)| match message {
            ServerMessage::Declined { tag, reason } => Some((*tag, Some(reason.clone()))),
            ServerMessage::Replies(replies) => Some((replies.replies[0].tag, None)),
            _ => None,
        }));
        let expected_reason = (!is_connected).then_some(DeclineReason::Unavailable);
        assert_eq!(answers, [(0, Some(DeclineReason::Unavailable)), (1, expected_reason)]);
    }
}

/// Gives each follower a request of 1 MB while each member sends 5 Mbit/s. Returns the bytes sent until all have their reply.
fn measure_large_request_traffic() -> usize {
    let mut group = Group::start();
    let sent_messages = group.hold_messages(|_, _, _| true);
    for member in 1..4 {
        let (now, request) = (group.get_now(), group.build_query(1_000_000));
        group.replicas[member].handle_client_message(now, ClientId(1), ClientMessage::Submit { tag: 0, request });
    }
    let (mut links, mut sent_bytes) = ([(); 4].map(|()| VecDeque::new()), 0);
    while group.client_messages.iter().filter(|(_, message)| matches!(message, ServerMessage::Replies(_))).count() < 3 {
        assert!(group.time < 30 * SECOND, "a request has no reply after {sent_bytes} bytes");
        group.run_step();
        for (from, to, message) in sent_messages.take() {
            let start_time = links[from].back().map_or(group.time, |(time, _, _)| group.time.max(*time));
            sent_bytes += message.len();
            links[from].push_back((start_time + SECOND * message.len() as u32 / 625_000, to, message));
        }
        let now = group.get_now();
        for (from, link) in links.iter_mut().enumerate() {
            while let Some((_, to, message)) = link.pop_front_if(|(time, ..)| *time <= now.monotonic) {
                group.replicas[to].handle_peer_message(now, build_id(from), message).unwrap();
            }
        }
    }
    sent_bytes
}

#[test]
fn large_requests_on_slow_links_get_their_replies() {
    measure_large_request_traffic();
}

/// The open part of journal/bugs/notary-2-slow-links-stop-group.md.
#[test]
#[should_panic(expected = "9 MB of batches")]
fn a_batch_in_flight_from_its_origin_is_not_fetched_from_other_members() {
    let sent_bytes = measure_large_request_traffic();
    assert!(sent_bytes < 10_000_000, "{sent_bytes} bytes were sent for 9 MB of batches");
}
