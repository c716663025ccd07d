//! Which blocks one replica commits, above all around a handover (M1, M2, M4).

use std::sync::Arc;

use ssc_consensus::{
    Action, Block, BlockContent, BlockId, Consensus, ConsensusConfig, Lock, Message, MessageError, PastEpoch, Progress,
    Rank, SafetyRecord,
};
use ssc_crypto::{RandomSource, ReplicaKeys, deal_cluster, deal_group_key, sign_with_shares};
use ssc_types::{Certificate, Group, GroupId, Handover, Header, Now, Purpose, Registry, Scope};

/// A chain of blocks of epoch 0 in a group of 4. The second one is the handover block.
struct Fixture {
    registry: Registry,
    keys: Vec<ReplicaKeys>,
    blocks: Vec<Arc<Block>>,
}

impl Fixture {
    fn new() -> Self {
        Self::with_block_count(3)
    }

    fn with_block_count(block_count: u64) -> Self {
        let (registry, mut keys) = deal_cluster(&[4], |_| String::new(), [1; 32]);
        let mut blocks: Vec<Arc<Block>> = Vec::new();
        for height in 1..=block_count {
            let parent_digest = blocks.last().map(|parent| parent.get_digest()).unwrap_or_default();
            blocks.push(Arc::new(Block::new(BlockContent { height, parent_digest, ..BlockContent::default() })));
        }
        Self { registry, keys: keys.remove(0), blocks }
    }

    fn build_handover(&self) -> Handover {
        let (key, members) = (deal_group_key(4, [2; 32]).0, self.registry.groups[0].members.clone());
        Handover { height: 2, view: 0, block_digest: self.blocks[1].get_digest(), key, members }
    }

    fn sign_certificate(&self, height: u64, handover: Option<Handover>) -> Certificate {
        let block_digest = self.blocks[height as usize - 1].get_digest();
        let header = Header { height, block_digest, handover, ..Header::default() };
        let statement = self.registry.get_scope(GroupId(0)).build_statement(Purpose::Header, &header.compute_digest());
        Certificate { signature: sign_with_shares(self.keys.iter().map(|keys| &keys.group_share), &statement), header }
    }

    fn build_first_config(&self) -> ConsensusConfig {
        ConsensusConfig {
            scope: self.registry.get_scope(GroupId(0)),
            member: 1,
            group: self.registry.groups[0].clone(),
            identity: self.keys[1].identity.clone(),
            key_share: Some(self.keys[1].group_share.clone()),
            past_epochs: Vec::new(),
            settings: Default::default(),
        }
    }

    /// The descendant at height 3 proves the handover.
    fn build_second_config(&self) -> ConsensusConfig {
        let (first, (key, mut shares)) = (self.build_first_config(), deal_group_key(4, [2; 32]));
        let certificate = self.sign_certificate(3, Some(self.build_handover()));
        ConsensusConfig {
            scope: Scope { epoch: 1, ..first.scope },
            past_epochs: vec![PastEpoch { key: first.group.key, certificate }],
            key_share: Some(shares.remove(1)),
            group: Group { epoch: 1, key, ..first.group },
            ..first
        }
    }
}

fn start_consensus(config: ConsensusConfig, safety: Option<SafetyRecord>, blocks: Vec<Arc<Block>>) -> Consensus {
    Consensus::new(config, &Header::default(), None, safety, blocks, RandomSource::from_seed([3; 32]), Now::default())
}

fn take_commits_and_handovers(consensus: &mut Consensus) -> Vec<Action> {
    let actions = std::iter::from_fn(|| consensus.poll_action());
    actions.filter(|action| matches!(action, Action::Commit { .. } | Action::EndEpoch(_))).collect()
}

#[test]
fn a_descendant_ends_the_epoch_and_only_the_handover_block_commits() {
    let fixture = Fixture::new();
    let initial = Some(SafetyRecord::create_initial());
    let mut consensus = start_consensus(fixture.build_first_config(), initial, fixture.blocks.clone());
    let certificate = fixture.sign_certificate(3, Some(fixture.build_handover()));
    consensus.handle_message(Now::default(), 0, Message::Certified(certificate.clone().into())).unwrap();
    assert_eq!(take_commits_and_handovers(&mut consensus), [Action::EndEpoch(certificate)]);

    consensus.reconfigure(Now::default(), fixture.build_second_config());
    let expected = Action::Commit { blocks: fixture.blocks[..2].to_vec(), certificate: None };
    assert_eq!(take_commits_and_handovers(&mut consensus), [expected]);
    assert_eq!(consensus.get_status().uncommitted_block_count, 0);
}

#[test]
fn a_long_uncertified_chain_commits_without_a_peer() {
    let fixture = Fixture::with_block_count(300);
    let mut consensus = start_consensus(fixture.build_first_config(), None, fixture.blocks.clone());
    consensus.observe_certificate(Now::default(), fixture.sign_certificate(300, None)).unwrap();
    assert_eq!(consensus.get_status().committed_height, 300);
}

#[test]
fn the_old_key_proves_nothing_above_the_handover_block() {
    let (fixture, now) = (Fixture::new(), Now::default());
    let mut consensus = start_consensus(fixture.build_second_config(), None, Vec::new());
    let forged = fixture.sign_certificate(3, None);
    let result = consensus.handle_certified_blocks(now, fixture.blocks.clone(), forged.clone());
    assert_eq!(result, Err(MessageError::InvalidSignature { kind: "past certificate" }));
    assert!(consensus.handle_message(now, 0, Message::Certified(forged.into())).is_err());
    let lock = Lock::Handover(fixture.blocks[2].get_id());
    let progress = Box::new(Progress { certificate: None, lock, timeout_certificate: None });
    assert!(consensus.handle_message(now, 0, Message::Progress { progress, expects_response: false }).is_err());
    consensus.handle_handover_blocks(now, fixture.blocks.clone());
    assert_eq!(consensus.get_status().committed_height, 0);

    consensus.handle_certified_blocks(now, fixture.blocks[..1].to_vec(), fixture.sign_certificate(1, None)).unwrap();
    consensus.handle_handover_blocks(now, fixture.blocks[1..2].to_vec());
    assert_eq!(consensus.get_status().committed_height, 2);
}

#[test]
fn a_new_epoch_is_recovering_unless_an_intact_record_precedes_its_share() {
    let (fixture, initial) = (Fixture::new(), SafetyRecord::create_initial());
    let intact = SafetyRecord { highest_vote: Rank { view: 7, height: 9 }, ..initial.clone() };
    let recovering = SafetyRecord { is_recovering: true, ..intact.clone() };
    for (record, is_intact) in [(Some(initial), true), (Some(intact), true), (Some(recovering), false), (None, false)] {
        for has_share in [false, true] {
            let mut config = fixture.build_second_config();
            config.key_share.take_if(|_| !has_share);
            let lock = Lock::Handover(BlockId::from(&fixture.build_handover()));
            let is_recovering = has_share || !is_intact;
            let expected = SafetyRecord { epoch: 1, lock, is_recovering, ..SafetyRecord::create_initial() };
            let consensus = start_consensus(config, record.clone(), Vec::new());
            assert_eq!(*consensus.get_safety_record(), expected, "{record:?}, has_share: {has_share}");
        }
    }
}
