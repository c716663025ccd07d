//! A minimal replica around consensus: a log that loses its unsynced end in a crash, and execution by hashing.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ssc_consensus::{Block, Consensus, Message, Recipient, SafetyRecord};
use ssc_crypto::RandomSource;
use ssc_types::{Certificate, Digest, Header, Height, MemberIndex};

use crate::byzantine::Behaviour;

#[derive(Clone)]
#[expect(clippy::large_enum_variant, reason = "a test log holds few records")]
pub enum Record {
    Safety(SafetyRecord),
    Block(Arc<Block>),
    Commit(Vec<Arc<Block>>, Certificate),
}

/// The state that a crash destroys.
pub struct Process {
    pub consensus: Consensus,
    /// Each message waits until the log is synced up to its length.
    pub held_messages: VecDeque<(usize, Recipient, Message)>,
    pub is_syncing: bool,
    pub is_catching_up: bool,
    pub wake_time: Option<Duration>,
    /// The headers of the executed blocks above the committed ones.
    pub overlay: BTreeMap<Digest, Header>,
    pub execution_end: Duration,
}

pub struct Node {
    pub member: MemberIndex,
    pub behaviour: Behaviour,
    /// Whether its disk was replaced by an older copy, which counts as a fault for the rest of the run.
    pub is_rolled_back: bool,
    pub clock_offset_ms: i64,
    pub create_random_source: fn([u8; 32]) -> RandomSource,
    pub pause_end: Duration,
    pub extra_execution_time: Duration,
    /// If it is not zero, the execution of a block takes this long, and the node handles no input meanwhile.
    pub blocking_execution_time: Duration,
    /// Counts the starts, so that the events of an earlier process are dropped.
    pub start_count: u32,
    pub process: Option<Process>,
    pub log: Vec<Record>,
    pub synced_length: usize,
    pub committed_blocks: Vec<Arc<Block>>,
    pub certificate: Option<Certificate>,
}

impl Node {
    pub fn new(member: MemberIndex, behaviour: Behaviour) -> Self {
        Self {
            member,
            behaviour,
            is_rolled_back: false,
            clock_offset_ms: 0,
            create_random_source: RandomSource::from_seed,
            pause_end: Duration::ZERO,
            extra_execution_time: Duration::ZERO,
            blocking_execution_time: Duration::ZERO,
            start_count: 0,
            process: None,
            log: vec![Record::Safety(SafetyRecord::create_initial())],
            synced_length: 1,
            committed_blocks: Vec::new(),
            certificate: None,
        }
    }

    pub fn get_root(&self) -> Header {
        let genesis = || Header { block_digest: Digest([1; 32]), ..Header::default() };
        self.certificate.as_ref().map_or_else(genesis, |certificate| certificate.header.clone())
    }

    pub fn get_height(&self) -> Height {
        self.committed_blocks.len() as Height
    }

    pub fn find_safety_record(&self) -> Option<SafetyRecord> {
        self.log
            .iter()
            .rev()
            .find_map(|record| if let Record::Safety(safety) = record { Some(safety.clone()) } else { None })
    }

    pub fn iter_stored_blocks(&self) -> impl DoubleEndedIterator<Item = &Arc<Block>> {
        self.log.iter().filter_map(|record| if let Record::Block(block) = record { Some(block) } else { None })
    }

    pub fn has_payload(&self, block: &Block) -> bool {
        let is_block = |other: &Arc<Block>| other.get_digest() == block.get_digest();
        self.committed_blocks.get(block.height as usize - 1).is_some_and(is_block)
            || self.iter_stored_blocks().rev().any(is_block)
    }

    /// Ends the process, and keeps the first `length` records of the log.
    pub fn truncate_log(&mut self, length: usize) {
        self.process = None;
        self.log.truncate(length);
        self.synced_length = length;
        self.committed_blocks.clear();
        self.certificate = None;
        for record in &self.log {
            if let Record::Commit(blocks, certificate) = record {
                self.committed_blocks.extend_from_slice(blocks);
                self.certificate = Some(certificate.clone());
            }
        }
    }
}

pub fn compute_header(parent: &Header, block: &Block) -> Header {
    assert_eq!((block.parent_digest, block.height), (parent.block_digest, parent.height + 1), "the chain is broken");
    Header {
        epoch: block.epoch,
        view: block.view,
        height: block.height,
        time: block.time.max(parent.time),
        block_digest: block.get_digest(),
        parent_header_digest: parent.compute_digest(),
        ..Header::default()
    }
}
