//! Large batches on links that take seconds to carry them.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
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
    group.is_dropped = |_, _, message| {
        matches!(
            message,
            PeerMessage::Batch(_)
                | PeerMessage::BatchPart(crate::BatchPart { is_last: true, .. })
                | PeerMessage::Pong(_)
        )
    };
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

/// Large requests at the members of a group, each of which sends through one queue.
#[derive(Debug)]
struct SlowLinkCase {
    /// The members that get the large requests in turn.
    origins: Range<usize>,
    request_count: u64,
    argument_bytes: usize,
    bytes_per_s: u32,
    /// What the token bucket of a queue passes at once.
    burst_bytes: u32,
    /// Further members receive nothing.
    running_count: usize,
}

impl SlowLinkCase {
    /// All running members get small requests in turn.
    fn check_group(&self) {
        const SMALL_CLIENT: ClientId = ClientId(2);
        let mut group = Group::start();
        let sent_messages = group.hold_messages(|_, _, _| true);
        for (tag, member) in (0..self.request_count).zip(self.origins.clone().cycle()) {
            let (now, request) = (group.get_now(), group.build_query(self.argument_bytes));
            group.replicas[member].handle_client_message(now, ClientId(1), ClientMessage::Submit { tag, request });
        }
        let compute_duration = |bytes: usize| SECOND * bytes as u32 / self.bytes_per_s;
        let member_bytes = 3 * self.argument_bytes * (self.request_count as usize).div_ceil(self.origins.len());
        let deadline = SECOND + compute_duration(member_bytes) * 5 / 4;
        let (mut queues, mut idle_times, mut sent_bytes) = ([(); 4].map(|()| VecDeque::new()), [Duration::ZERO; 4], 0);
        let (mut small_send_times, mut large_reply_count) = (BTreeMap::new(), 0);
        for step in 0u64.. {
            if large_reply_count == self.request_count {
                break;
            }
            if step % 200 == 0 {
                let (now, request) = (group.get_now(), group.build_query(0));
                let replica = &mut group.replicas[step as usize / 200 % self.running_count];
                replica.handle_client_message(now, SMALL_CLIENT, ClientMessage::Submit { tag: step, request });
                small_send_times.insert(step, group.time);
            }
            group.run_step();
            for (from, to, message) in sent_messages.take() {
                sent_bytes += message.len();
                idle_times[from] = idle_times[from].max(group.time) + compute_duration(message.len());
                if from.max(to) < self.running_count {
                    queues[from].push_back((idle_times[from], to, message));
                }
            }
            let (now, due_time) = (group.get_now(), group.time + compute_duration(self.burst_bytes as usize));
            for (from, queue) in queues.iter_mut().enumerate() {
                while let Some((_, to, message)) = queue.pop_front_if(|(time, ..)| *time <= due_time) {
                    group.replicas[to].handle_peer_message(now, build_id(from), message).unwrap();
                }
            }
            for (client, message) in group.client_messages.drain(..) {
                match message {
                    ServerMessage::Replies(replies) if client == SMALL_CLIENT => {
                        replies.replies.iter().for_each(|reply| _ = small_send_times.remove(&reply.tag))
                    }
                    ServerMessage::Replies(replies) => large_reply_count += replies.replies.len() as u64,
                    _ => {}
                }
            }
            assert!(group.time < deadline, "{self:?}: {large_reply_count} have a reply after {sent_bytes} bytes");
            let is_timely = small_send_times.values().all(|time| group.time < *time + SECOND);
            assert!(is_timely, "{self:?}: {small_send_times:?} have no reply");
        }
        let views = Vec::from_iter(group.replicas.iter().map(|replica| replica.consensus.get_status().view));
        assert_eq!(views, [0; 4], "{self:?}");
        let max_bytes = self.request_count as usize * self.argument_bytes * 10 / 3;
        assert!(sent_bytes < max_bytes, "{self:?}: {sent_bytes} bytes were sent");
    }
}

#[test]
fn large_requests_on_slow_links_are_sent_once_and_neither_change_a_view_nor_hold_up_small_ones() {
    for (origins, request_count, argument_bytes, bytes_per_s, running_count) in [
        (1..4, 3, 1_000_000, 625_000, 4),
        (0..1, 2, 1_000_000, 625_000, 4),
        (0..4, 10, 1_000_000, 625_000, 4),
        (0..4, 30, 100_000, 625_000, 4),
        (0..4, 200, 10_000, 625_000, 4),
        (1..4, 3, 1_000_000, 250_000, 4),
        (0..4, 40, 1_000_000, 6_250_000, 4),
        (0..3, 3, 1_000_000, 625_000, 3),
        (0..3, 30, 100_000, 625_000, 3),
    ] {
        for burst_bytes in [0, 32_000] {
            let origins = origins.clone();
            SlowLinkCase { origins, request_count, argument_bytes, bytes_per_s, burst_bytes, running_count }
                .check_group();
        }
    }
}

#[test]
fn a_queued_copy_of_a_certified_large_request_is_declined_and_a_later_one_gets_the_outcome() {
    let mut group = Group::start();
    let submit_request = |group: &mut Group, member: usize, tag, request| {
        let now = group.get_now();
        group.replicas[member].handle_client_message(now, ClientId(1), ClientMessage::Submit { tag, request });
    };
    let take_answers = |group: &mut Group| {
        assert!(group.run_until(5 * SECOND, |group| !group.replicas[2].clients.has_unanswered_requests()));
        BTreeMap::from_iter(group.client_messages.drain(..).filter_map(|(_, message)| match message {
            ServerMessage::Declined { tag, reason } => Some((tag, Some(reason))),
            ServerMessage::Replies(replies) => Some((replies.replies[0].tag, None)),
            _ => None,
        }))
    };
    // The transfer of the first request stalls, so the copy stays in the queue of member 2.
    group.is_dropped = |_, to, message| to == 2 && matches!(message, PeerMessage::PartAcknowledgement(_));
    let (first_request, request) = (group.build_query(1 << 20), group.build_query(100_000));
    for (member, tag, request) in [(2, 0, first_request), (2, 1, request.clone()), (1, 2, request.clone())] {
        submit_request(&mut group, member, tag, request);
    }
    assert_eq!(take_answers(&mut group), [(0, None), (1, Some(DeclineReason::WaitExpired)), (2, None)].into());
    submit_request(&mut group, 2, 3, request);
    assert_eq!(take_answers(&mut group), [(3, None)].into());
}

#[test]
fn large_requests_that_wait_for_the_links_leave_capacity_for_the_small_ones_of_their_client() {
    let mut group = Group::start();
    for (tag, argument_bytes) in (0..).zip([1 << 20; 20].into_iter().chain([0])) {
        let (now, request) = (group.get_now(), group.build_query(argument_bytes));
        group.replicas[1].handle_client_message(now, ClientId(1), ClientMessage::Submit { tag, request });
    }
    group.run_step();
    let declined_tags = Vec::from_iter(group.client_messages.iter().filter_map(|(_, message)| match message {
        ServerMessage::Declined { tag, .. } => Some(*tag),
        _ => None,
    }));
    assert_eq!(declined_tags, Vec::from_iter(10..20));
}

#[test]
fn a_batch_whose_last_part_a_proposal_has_overtaken_is_not_fetched() {
    let mut group = Group::start();
    let held_messages = group.hold_messages(|_, to, message| match message {
        PeerMessage::BatchPart(part) => part.is_last && to != 0,
        message => matches!(message, PeerMessage::GetBatches { .. }),
    });
    let (now, request) = (group.get_now(), group.build_query(1 << 20));
    group.replicas[1].handle_client_message(now, ClientId(1), ClientMessage::Submit { tag: 0, request });
    assert!(group.run_until(SECOND, |group| (0..4).all(|member| group.get_height(member) == 1)));
    let (now, held_messages) = (group.get_now(), held_messages.take());
    assert_eq!(Vec::from_iter(held_messages.iter().map(|(from, to, _)| (*from, *to))), [(1, 2), (1, 3)]);
    for (from, to, message) in held_messages {
        group.replicas[to].handle_peer_message(now, build_id(from), message).unwrap();
        assert!(group.replicas[to].pool.is_empty() && !group.replicas[to].pool.is_suspended(group.time, 1));
    }
}

#[test]
fn a_part_of_a_transfer_ends_the_silence_of_its_sender() {
    let mut group = Group::start();
    group.replicas[1].consensus.set_member_silent(3, true);
    group.deliver_message(&PeerMessage::BatchPart(crate::BatchPart::default()));
    assert_eq!(group.replicas[1].consensus.iter_silent_members().count(), 0);
}

#[test]
fn only_the_batches_of_certified_blocks_are_served_with_bulk_priority() {
    let mut group = Group::start();
    group.commit_blocks(1, 100_000);
    group.run_until(SECOND / 10, |_| false);
    let (now, replica) = (group.get_now(), &mut group.replicas[1]);
    let key = replica.log.find_certified_key(1).unwrap();
    let digest = Batch::compute_digest(&replica.log.read_batches(key).unwrap().unwrap()[0]);
    let pooled = Arc::new(Batch::encode(1, Payload::default()));
    replica.pool.insert(now.monotonic, 2, pooled.clone());
    // The ping that follows a large batch must not overtake it.
    for (block, digest, expected) in
        [(Some(key), digest, &[crate::Priority::Bulk; 2][..]), (None, pooled.digest, &[crate::Priority::High])]
    {
        replica.serve_batches(now, 3, block, &[digest]);
        let priorities = std::iter::from_fn(|| replica.poll_action()).filter_map(|action| match action {
            Action::SendPeer { priority, .. } => Some(priority),
            _ => None,
        });
        assert_eq!(Vec::from_iter(priorities), expected);
    }
}

#[test]
fn a_large_batch_without_requests_is_paced_and_holds_back_further_slices() {
    for (argument_bytes, is_paced) in [(100_000, false), (1 << 20, true)] {
        let mut group = Group::start();
        let (now, request) = (group.get_now(), group.build_query(argument_bytes));
        // Only the absence of waiting requests marks a batch of slices.
        let requests = vec![(request.compute_id(group.replicas[1].config.registry.cluster, GroupId(0)), request)];
        let batch = Some(Arc::new(Batch::encode(0, Payload { requests, ..Payload::default() })));
        let (requests, invalid_slices) = (Vec::new(), Vec::new());
        let result =
            crate::ingress::own_batch::OwnBatchResult { batch, batched_requests: None, requests, invalid_slices };
        group.replicas[1].clients.batch_job_count += 1;
        group.replicas[1].handle_own_batch(now, result);
        assert_eq!(group.replicas[1].is_sending_slices(), is_paced);
        assert!(group.run_until(SECOND, |group| (0..4).all(|member| group.get_height(member) == 1)));
        assert!(!group.replicas[1].is_sending_slices());
    }
}

/// The expected failure of the remainder of slow-links. The requests of 10,000 bytes above are the control.
#[test]
#[should_panic(expected = "argument_bytes: 7500")]
fn many_requests_below_the_paced_size_on_slow_links_do_not_hold_up_small_ones() {
    let (origins, bytes_per_s) = (0..4, 625_000);
    SlowLinkCase { origins, request_count: 400, argument_bytes: 7500, bytes_per_s, burst_bytes: 0, running_count: 4 }
        .check_group();
}
