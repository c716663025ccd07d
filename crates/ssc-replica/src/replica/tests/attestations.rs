//! Batches that only f + 1 members verify.

use ssc_consensus::{Block, BlockContent};

use super::*;

const SIGNATURE_COUNT: usize = 100;

impl Group {
    fn build_signed_query(&mut self) -> Request {
        let mut request = self.build_query(0);
        self.sign_request(&mut request, &self.replicas[0].config.keys.identity);
        request
    }

    fn commit_large_batch(&mut self) -> Duration {
        self.commit_signed_batch(SIGNATURE_COUNT)
    }

    /// Submits one batch to member 1, and returns the time until its replies.
    fn commit_signed_batch(&mut self, signature_count: usize) -> Duration {
        let now = self.get_now();
        self.client_messages.clear();
        for tag in 0..signature_count as u64 {
            let request = self.build_signed_query();
            self.replicas[1].handle_client_message(now, ClientId(1), ClientMessage::Submit { tag, request });
        }
        assert!(
            self.run_until(SECOND, |group| matches!(group.client_messages[..], [(_, ServerMessage::Replies(_)), ..]))
        );
        self.time - now.monotonic
    }
}

/// A forged batch is pooled only if its verification is skipped, which takes two faulty members of four.
#[test]
fn only_the_attestations_of_two_current_members_replace_a_verification() {
    let joining_member = usize::from(JOINING_MEMBER_OFFSET);
    for (attester, attester_epoch, expected_count) in [(3, 0, 0), (joining_member, 0, 0), (2, 9, 0), (2, 0, 1)] {
        let mut group = Group::start();
        let request = Request { nonce: Nonce::default(), ..group.build_signed_query() };
        let requests = vec![(Default::default(), request); SIGNATURE_COUNT];
        let Batch { digest, encoded, .. } = Batch::encode(0, Payload { requests, ..Payload::default() });
        group.is_dropped = |_, _, _| true;
        let now = group.get_now();
        for message in [PeerMessage::Epoch(attester_epoch), PeerMessage::Attestation(vec![digest; 2])] {
            group.replicas[1].handle_peer_message(now, build_id(attester), codec::encode(&message)).unwrap();
        }
        group.deliver_message(&PeerMessage::Batch(encoded));
        assert!(group.run_until(SECOND, |group| group.replicas[1].unverified_batches.iter_entries().count() == 0));
        let pooled = group.replicas[1].pool.get(&digest);
        assert_eq!(pooled.iter().count(), expected_count, "attester {attester} in epoch {attester_epoch}");
    }
}

#[test]
fn a_small_batch_does_not_overtake_a_large_one_of_its_sender() {
    let mut group = Group::start();
    group.is_dropped = |_, _, _| true;
    let digests = [SIGNATURE_COUNT, 1].map(|request_count| {
        let requests = vec![(Default::default(), group.build_signed_query()); request_count];
        let batch = Batch::encode(0, Payload { requests, ..Payload::default() });
        group.deliver_message(&PeerMessage::Batch(batch.encoded));
        batch.digest
    });
    assert!(group.run_until(SECOND, |group| group.replicas[1].unverified_batches.iter_entries().count() == 0));
    assert!(
        Vec::from_iter(group.replicas[1].pool.iter_sender(3).map(|pooled| pooled.batch.digest)).ends_with(&digests)
    );
}

#[test]
fn only_the_verifier_attests_a_large_batch() {
    let mut group = Group::start();
    group.is_dropped = |from, _, message| from != 2 && matches!(message, PeerMessage::Attestation(_));
    (0..3).for_each(|_| _ = group.commit_large_batch());
    assert_eq!(group.dropped_message_count, 0);
}

#[test]
fn a_silent_verifier_delays_batches_briefly_and_is_then_replaced() {
    let mut group = Group::start();
    let healthy_latency = (0..3).map(|_| group.commit_large_batch()).min().unwrap();
    group.is_dropped = |from, _, message| from == 2 && matches!(message, PeerMessage::Attestation(_));
    let latencies = Vec::from_iter((0..40).map(|_| group.commit_large_batch()));
    assert!(latencies[0] > healthy_latency && latencies[0] <= healthy_latency + 6 * STEP_DURATION, "{latencies:?}");
    assert!(latencies[39] <= healthy_latency, "{latencies:?} after {healthy_latency:?}");
}

#[test]
fn only_the_sender_and_the_leader_verify_a_small_batch() {
    let mut group = Group::start();
    group.commit_signed_batch(3);
    group.verification_counts = [0; 4];
    group.is_dropped = |_, _, message| matches!(message, PeerMessage::Attestation(_));
    (0..3).for_each(|_| _ = group.commit_signed_batch(3));
    assert_eq!((group.verification_counts, group.dropped_message_count), ([3, 0, 0, 0], 0));
}

/// A forged batch is pooled only if the leader and another member are both faulty.
#[test]
fn a_proposal_counts_as_the_attestation_of_one_member() {
    for (sender, proposer, expected_count) in [(0, 0, 0), (3, 3, 0), (3, 0, 1)] {
        let mut group = Group::start();
        let request = Request { nonce: Nonce::default(), ..group.build_signed_query() };
        let batch = Batch::encode(0, Payload { requests: vec![(Default::default(), request)], ..Payload::default() });
        let payload = BatchList { batches: vec![batch.get_reference()], ..BatchList::default() }.encode();
        let block = Arc::new(Block::new(BlockContent { payload, ..BlockContent::default() }));
        group.is_dropped = |_, _, _| true;
        let (now, proposal) = (group.get_now(), Message::Proposal { block, justification: None });
        for (member, message) in
            [(proposer, PeerMessage::Consensus(proposal)), (sender, PeerMessage::Batch(batch.encoded))]
        {
            let _ = group.replicas[1].handle_peer_message(now, build_id(member), codec::encode(&message));
        }
        assert!(group.run_until(SECOND, |group| group.replicas[1].unverified_batches.iter_entries().count() == 0));
        let pooled = group.replicas[1].pool.get(&batch.digest);
        assert_eq!(pooled.iter().count(), expected_count, "sender {sender} and proposer {proposer}");
    }
}

#[test]
fn a_batch_that_the_leader_lacks_does_not_delay_the_next_one_of_its_sender() {
    let mut group = Group::start();
    let healthy_latency = (0..3).map(|_| group.commit_signed_batch(3)).min().unwrap();
    let requests = vec![(Default::default(), group.build_signed_query())];
    let message =
        codec::encode(&PeerMessage::Batch(Batch::encode(0, Payload { requests, ..Payload::default() }).encoded));
    let now = group.get_now();
    for replica in &mut group.replicas[2..] {
        replica.handle_peer_message(now, build_id(1), message.clone()).unwrap();
    }
    let latency = group.commit_signed_batch(3);
    assert!(latency <= healthy_latency + 2 * STEP_DURATION, "{latency:?} after {healthy_latency:?}");
}

#[test]
fn a_slow_member_verifies_no_batch_of_the_leader_while_each_quorum_needs_it() {
    for (is_needed, expected_count) in [(false, 1), (true, 0)] {
        let mut group = Group::start();
        if is_needed {
            group.is_dropped = |sender, recipient, _| sender == 2 || recipient == 2;
        }
        group.replicas[3].observe_steal(0.5, 100 * SECOND);
        while group.time < 3 * SECOND {
            group.commit_blocks(1, 0);
        }
        group.run_until(SECOND / 100, |_| false);
        let (now, height) = (group.get_now(), group.get_height(3));
        group.verification_counts = [0; 4];
        for tag in 0..20 {
            let request = group.build_signed_query();
            group.replicas[0].handle_client_message(now, ClientId(1), ClientMessage::Submit { tag, request });
        }
        assert!(group.run_until(SECOND, |group| group.get_height(3) > height));
        assert_eq!([1, 3].map(|index| group.verification_counts[index]), [1, expected_count], "{is_needed}");
    }
}
