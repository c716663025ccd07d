//! Messages that a faulty peer crafts, handed to one replica of a group of 4 that has committed 5 blocks in view 0.

use std::sync::Arc;

use ssc_consensus::*;
use ssc_crypto::{NonceCommitment, RandomSource};
use ssc_types::{Bytes, Digest, GroupId, Header, MemberIndex, View};

use crate::cluster::Cluster;
use crate::node::compute_header;
use crate::scenarios::start_honest_cluster;

const TARGET: usize = 3;

struct Fixture {
    cluster: Cluster,
    root: Header,
}

impl Fixture {
    fn new() -> Self {
        let cluster = start_honest_cluster(4);
        Self { root: cluster.nodes[TARGET].get_root(), cluster }
    }

    fn get_consensus(&mut self) -> &mut Consensus {
        &mut self.cluster.nodes[TARGET].process.as_mut().unwrap().consensus
    }

    /// Returns the messages that the target sends in response. Payloads are stored at once.
    fn deliver(&mut self, from: MemberIndex, message: Message) -> Result<Vec<Message>, MessageError> {
        let now = self.cluster.get_now(TARGET);
        let consensus = self.get_consensus();
        consensus.handle_message(now, from, message)?;
        let mut messages = Vec::new();
        while let Some(action) = consensus.poll_action() {
            match action {
                Action::Send { message, .. } => messages.push(message),
                Action::StorePayload(block) => consensus.handle_payload_stored(now, block.get_digest()),
                _ => {}
            }
        }
        Ok(messages)
    }

    /// Returns whether the target votes for `block`.
    fn propose(&mut self, block: &Arc<Block>, justification: Option<Justification>) -> Result<bool, MessageError> {
        let message = Message::Proposal { block: block.clone(), justification: justification.map(Box::new) };
        let messages = self.deliver((block.view % 4) as MemberIndex, message)?;
        Ok(messages.iter().any(|message| matches!(message, Message::Vote { vote, .. } if vote.block == block.get_id())))
    }

    fn build_block(&self, view: View, parent: BlockId, payload: u8) -> Arc<Block> {
        Arc::new(Block::new(BlockContent {
            view,
            height: parent.rank.height + 1,
            parent_view: parent.rank.view,
            parent_digest: parent.digest,
            time: self.cluster.get_now(TARGET).wall,
            executes_nothing: parent.rank.view < view,
            payload: Bytes::from(vec![payload]),
            ..BlockContent::default()
        }))
    }

    fn sign_prepare_certificate(&self, block: BlockId) -> PrepareCertificate {
        let statement = build_vote_statement(&self.cluster.registry.get_scope(GroupId(0)), &block);
        let signatures = (0..3).zip(&self.cluster.keys).map(|(member, keys)| (member, keys.identity.sign(&statement)));
        PrepareCertificate { block, signatures: signatures.collect() }
    }

    fn prepare(&mut self, block: &Block, request: Option<SignRequest>) -> Vec<Message> {
        self.deliver(0, Message::Prepared { certificate: self.sign_prepare_certificate(block.get_id()), request })
            .unwrap()
    }

    fn sign_justification(&self, ended_view: View, lock_rank: Rank, parent: BlockId) -> Option<Justification> {
        let statement = build_timeout_statement(&self.cluster.registry.get_scope(GroupId(0)), ended_view, lock_rank);
        let timeouts = (0..3).zip(&self.cluster.keys);
        let timeouts = timeouts.map(|(member, keys)| SignedTimeout {
            member,
            lock_rank,
            signature: keys.identity.sign(&statement),
        });
        let timeout_certificate = TimeoutCertificate { view: ended_view, timeouts: timeouts.collect() };
        Some(Justification { timeout_certificate, parent: Lock::Prepared(self.sign_prepare_certificate(parent)) })
    }
}

#[test]
fn forged_certificates_are_refused() {
    let mut fixture = Fixture::new();
    let block = fixture.build_block(0, (&fixture.root).into(), 0);
    let alterations: [fn(&mut PrepareCertificate); 5] = [
        |certificate| certificate.signatures.truncate(2),
        |certificate| certificate.signatures[1] = certificate.signatures[0],
        |certificate| certificate.signatures[2].0 = 3,
        |certificate| certificate.signatures[2].0 = 200,
        |certificate| certificate.block.rank.view = View::MAX,
    ];
    for alter in alterations {
        let mut certificate = fixture.sign_prepare_certificate(block.get_id());
        alter(&mut certificate);
        assert!(fixture.deliver(0, Message::Prepared { certificate, request: None }).is_err());
    }
    let mut certificate = fixture.cluster.nodes[TARGET].certificate.clone().unwrap();
    certificate.header = compute_header(&fixture.root, &block);
    let expected = Err(MessageError::InvalidSignature { kind: "certificate" });
    assert_eq!(fixture.deliver(0, Message::Certified(Box::new(certificate.clone()))).map(drop), expected);
    let now = fixture.cluster.get_now(TARGET);
    assert_eq!(fixture.get_consensus().handle_certified_blocks(now, vec![block], certificate.clone()), expected);
    let result = fixture.get_consensus().handle_certified_blocks(now, Vec::new(), certificate);
    assert_eq!(result, Err(MessageError::BrokenChain { root_height: 5, certified_height: 6 }));
    assert_eq!(fixture.get_consensus().get_safety_record().lock.get_rank(), Rank { view: 0, height: 5 });
}

#[test]
fn a_replica_votes_once_per_rank_and_only_on_a_prepared_parent() {
    let mut fixture = Fixture::new();
    let [first, second] = [0, 1].map(|payload| fixture.build_block(0, (&fixture.root).into(), payload));
    let message = Message::Proposal { block: first.clone(), justification: None };
    assert_eq!(fixture.deliver(1, message), Err(MessageError::NotLeader { member: 1, view: 0 }));
    assert_eq!(fixture.propose(&first, None), Ok(true));
    assert_eq!(fixture.propose(&second, None), Ok(false));
    assert_eq!(fixture.propose(&fixture.build_block(0, first.get_id(), 0), None), Ok(false));
}

#[test]
fn a_replica_votes_only_for_a_time_near_its_clock() {
    for (offset_ms, expects_vote) in [(5000, true), (5001, false), (-5000, true), (-20_001, false)] {
        let mut fixture = Fixture::new();
        let mut content = BlockContent::clone(&fixture.build_block(0, (&fixture.root).into(), 0));
        content.time = content.time.add_offset_ms(offset_ms);
        assert_eq!(fixture.propose(&Arc::new(Block::new(content)), None), Ok(expects_vote), "offset_ms = {offset_ms}");
    }
}

#[test]
fn a_replica_votes_for_at_most_three_uncertified_blocks() {
    let mut fixture = Fixture::new();
    let mut parent = BlockId::from(&fixture.root);
    for index in 0..100 {
        let block = fixture.build_block(0, parent, 0);
        assert_eq!(fixture.propose(&block, None), Ok(index < MAX_UNCERTIFIED_BLOCKS));
        fixture.prepare(&block, None);
        parent = block.get_id();
    }
    assert!(fixture.get_consensus().get_status().uncommitted_block_count <= 12);
}

#[test]
fn the_first_block_of_a_view_needs_a_parent_as_high_as_every_lock_and_must_be_the_first_vote() {
    let mut fixture = Fixture::new();
    let root = BlockId::from(&fixture.root);
    let locked = fixture.build_block(0, root, 0);
    assert_eq!(fixture.propose(&locked, None), Ok(true));
    let (low, high) = (fixture.build_block(1, root, 0), fixture.build_block(1, locked.get_id(), 0));
    assert!(fixture.propose(&low, None).is_err());
    assert!(fixture.propose(&low, fixture.sign_justification(0, locked.get_rank(), root)).is_err());
    assert!(fixture.propose(&low, fixture.sign_justification(1, root.rank, root)).is_err());
    assert_eq!(fixture.propose(&low, fixture.sign_justification(0, root.rank, root)), Ok(true));

    // Only the safety record remembers the first vote after a restart.
    let safety = fixture.get_consensus().get_safety_record().clone();
    let log = &mut fixture.cluster.nodes[TARGET].log;
    log.extend([crate::node::Record::Block(locked.clone()), crate::node::Record::Safety(safety)]);
    let log_length = log.len();
    fixture.cluster.stop_node(TARGET, log_length);
    fixture.cluster.start_node(TARGET);
    assert!(fixture.cluster.run_until(std::time::Duration::from_secs(1), |cluster| cluster.is_active(TARGET)));
    assert_eq!(fixture.propose(&high, fixture.sign_justification(0, root.rank, locked.get_id())), Ok(false));
}

#[test]
fn a_nonce_signs_once_and_an_unknown_commitment_is_declined() {
    let mut fixture = Fixture::new();
    let block = fixture.build_block(0, (&fixture.root).into(), 0);
    fixture.propose(&block, None).unwrap();
    fixture.prepare(&block, None);
    let (now, header) = (fixture.cluster.get_now(TARGET), compute_header(&fixture.root, &block));
    fixture.get_consensus().handle_executed(now, &header);
    let messages = fixture.deliver(0, Message::CommitmentRequest { view: 0 }).unwrap();
    let [Message::Commitments { commitments, .. }] = &messages[..] else { panic!("unexpected {messages:?}") };
    for (attempt_id, expects_share) in [(100, true), (101, false)] {
        let commitments = vec![(0, commitments[attempt_id % 2]), (1, commitments[2]), (3, commitments[3])];
        let request = SignRequest { attempt_id: attempt_id as u64, block: block.get_id(), commitments };
        let messages = fixture.deliver(0, Message::SignRequest(request)).unwrap();
        let [Message::Share { share, commitment: Some(_), .. }] = &messages[..] else {
            panic!("unexpected {messages:?}")
        };
        assert_eq!(share.is_some(), expects_share);
    }
}

#[test]
fn second_header_of_a_block_gets_no_share() {
    let [expected_share, share] = [1, 2].map(|header_count| {
        let mut fixture = Fixture::new();
        let block = fixture.build_block(0, (&fixture.root).into(), 0);
        fixture.propose(&block, None).unwrap();
        fixture.prepare(&block, None);
        let (now, mut header) = (fixture.cluster.get_now(TARGET), compute_header(&fixture.root, &block));
        for _ in 0..header_count {
            fixture.get_consensus().handle_executed(now, &header);
            header.reply_root.0[0] ^= 1;
        }
        let messages = fixture.deliver(0, Message::CommitmentRequest { view: 0 }).unwrap();
        let [Message::Commitments { commitments, .. }] = &messages[..] else { panic!("unexpected {messages:?}") };
        let commitments = vec![(0, commitments[0]), (1, commitments[1]), (3, commitments[3])];
        let request = SignRequest { attempt_id: 100, block: block.get_id(), commitments };
        let messages = fixture.deliver(0, Message::SignRequest(request)).unwrap();
        let [Message::Share { share: Some(share), .. }] = &messages[..] else { panic!("unexpected {messages:?}") };
        *share
    });
    assert_eq!(share, expected_share);
}

#[test]
fn nonces_end_with_the_connection_to_the_leader() {
    assert_nonces_end(|fixture| {
        let now = fixture.cluster.get_now(TARGET);
        fixture.get_consensus().handle_peer_connected(now, 0);
    });
}

#[test]
fn nonces_end_when_a_snapshot_is_resumed_at_another_time() {
    for step_ms in [3000, -3000] {
        assert_nonces_end(|fixture| fixture.cluster.nodes[TARGET].clock_offset_ms += step_ms);
    }
}

#[test]
fn nonces_end_when_a_snapshot_is_resumed_with_its_old_clocks() {
    assert_nonces_end(|_| MEMORY_GENERATION.set(MEMORY_GENERATION.get() + 1));
}

thread_local!(static MEMORY_GENERATION: std::cell::Cell<u64> = const { std::cell::Cell::new(0) });

fn assert_nonces_end(interrupt: impl FnOnce(&mut Fixture)) {
    let mut fixture = Fixture::new();
    let cluster = &mut fixture.cluster;
    cluster.nodes[TARGET].create_random_source = |_| RandomSource::OperatingSystem(|| MEMORY_GENERATION.get());
    cluster.stop_node(TARGET, cluster.nodes[TARGET].log.len());
    cluster.start_node(TARGET);
    assert!(cluster.run_until(std::time::Duration::from_secs(1), |cluster| cluster.is_active(TARGET)));
    let block = fixture.build_block(0, (&fixture.root).into(), 0);
    fixture.propose(&block, None).unwrap();
    fixture.prepare(&block, None);
    let (now, header) = (fixture.cluster.get_now(TARGET), compute_header(&fixture.root, &block));
    fixture.get_consensus().handle_executed(now, &header);
    let messages = fixture.deliver(0, Message::CommitmentRequest { view: 0 }).unwrap();
    let [Message::Commitments { commitments, .. }] = &messages[..] else { panic!("unexpected {messages:?}") };
    interrupt(&mut fixture);
    let commitments = vec![(0, commitments[0]), (1, commitments[1]), (3, commitments[3])];
    let request = SignRequest { attempt_id: 100, block: block.get_id(), commitments };
    let messages = fixture.deliver(0, Message::SignRequest(request)).unwrap();
    assert!(matches!(messages.last(), Some(Message::Share { share: None, .. })), "{messages:?}");
}

#[test]
fn floods_of_requests_far_views_and_unrequested_blocks_leave_no_state_and_get_few_responses() {
    let mut fixture = Fixture::new();
    let mut response_count = 0;
    for index in 0..1000 {
        let parent = BlockId { rank: Rank { view: index * 4, height: 5 + index }, digest: Digest([9; 32]) };
        let block = fixture.build_block(index * 4, parent, 0);
        let commitments = vec![NonceCommitment::default(); 100];
        for message in [
            Message::Suspicion { view: View::MAX - index },
            Message::Timeout { view: View::MAX - index, lock: Lock::Genesis, signature: Default::default() },
            Message::Vote { vote: Vote { block: parent, signature: Default::default() }, commitments },
            Message::BlockRequest { block: parent, certified_height: 0 },
            Message::CommitmentRequest { view: 0 },
            Message::Probe { nonce: [0; 16] },
            Message::Blocks(vec![block.clone()]),
            Message::Proposal { block, justification: None },
        ] {
            response_count += fixture.deliver(0, message).map_or(0, |messages| messages.len());
        }
    }
    let status = fixture.get_consensus().get_status();
    assert_eq!((status.view, status.uncommitted_block_count), (0, 0));
    assert!(response_count <= 100, "{response_count} responses");
}

#[test]
fn a_forgotten_vote_starts_a_recovery_even_if_a_certificate_supersedes_it() {
    for height in [1, 6] {
        let mut fixture = Fixture::new();
        let block = BlockId { rank: Rank { view: 0, height }, digest: Digest([7; 32]) };
        let statement = build_vote_statement(&fixture.cluster.registry.get_scope(GroupId(0)), &block);
        let mut certificate = fixture.sign_prepare_certificate(block);
        certificate.signatures[2] = (TARGET as MemberIndex, fixture.cluster.keys[TARGET].identity.sign(&statement));
        let mut justification = fixture.sign_justification(0, block.rank, block).unwrap();
        justification.parent = Lock::Prepared(certificate);
        fixture.propose(&fixture.build_block(1, block, 0), Some(justification)).unwrap();
        assert_eq!(fixture.get_consensus().get_status().phase, Phase::Recovering, "height {height}");
    }
}
