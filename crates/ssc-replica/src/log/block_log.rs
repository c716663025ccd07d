//! The records of the log, and an index of its blocks.
//!
//! Blocks, their batches, certificates and the safety record share one log, so that one `fdatasync` covers a vote and
//! all that it promises. The newest safety record is never trimmed. At or below the certified height the index holds
//! exactly one block per height, without gaps; above it, it holds the blocks of all forks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use ssc_consensus::{Block, BlockId, SafetyRecord};
use ssc_store::{FileSystem, Log, LogPosition, LogRecovery, LogSettings};
use ssc_types::{Bytes, Certificate, ClusterId, Digest, Header, Height, ReplicaId, codec};

use crate::config::ReplicaConfig;
use crate::dissemination::batch::Batch;
use crate::error::ReplicaError;
use crate::log::logged_block::LoggedBlock;
use crate::log::peer_votes::PeerVotes;
use crate::log::view_starts::ViewStarts;

/// An upgrade keeps the log, so a build must read that of the previous protocol version.
const FORMAT_VERSION: u32 = 4;
/// The size of the unwritten records at which no batches are appended.
const FULL_BUFFER_BYTES: usize = 16 << 20;

/// The height and digest of a block.
pub(crate) type BlockKey = (Height, Digest);

pub(crate) fn get_block_key(block: &Block) -> BlockKey {
    (block.height, block.get_digest())
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Owner {
    format_version: u32,
    cluster: ClusterId,
    replica: ReplicaId,
}

impl Owner {
    fn new(cluster: ClusterId, replica: ReplicaId) -> Self {
        Self { format_version: FORMAT_VERSION, cluster, replica }
    }
}

#[derive(Serialize, Deserialize)]
enum Record {
    Safety(Owner, Box<SafetyRecord>),
    Block(Arc<Block>),
    Batches(BlockKey, Vec<Bytes>),
    Certificate(Box<Certificate>),
    /// Precedes a trim, with what the replica still needs of the trimmed records. A log without a lock or a certified block
    /// has none, so that `ssc-v4 migrate --cancel` can tell.
    Summary(ViewStarts, PeerVotes),
    /// The replica was initialized with the state of a restore or a migration, so it never starts from the genesis.
    InitialState,
    /// An operator has forced the rejoin of the replica at this certified height.
    ForcedRejoin(Height),
    /// A certified block has a rejoin that the replica has signed since it was forced.
    CertifiedRejoin,
}

/// The records of one block. They are appended in the order of the fields, except that a certificate may precede the
/// batches.
struct Location {
    parent_digest: Digest,
    /// Set if the block is the first one of its view.
    view_start: Option<BlockId>,
    block: LogPosition,
    batches: Option<LogPosition>,
    certificate: Option<LogPosition>,
    /// The size of the records.
    size: u64,
}

/// What consensus resumes from.
pub(crate) struct RecoveredLog {
    /// `None` if the log is missing or damaged.
    pub safety: Option<SafetyRecord>,
    /// The newest certified header whose ancestors down to the checkpoint are all in the log.
    pub root: Header,
    pub highest_certificate: Option<Certificate>,
    /// The blocks above both whose batches are in the log.
    pub uncertified_blocks: Vec<Arc<Block>>,
    /// Whether the log was created beside a state. A trim drops that record, but follows a certificate.
    pub has_initial_state: bool,
}

pub(crate) struct BlockLog {
    pub log: Log,
    owner: Owner,
    index: BTreeMap<BlockKey, Location>,
    certified_height: Height,
    /// Whether the newest appended safety record has `is_recovering` set.
    pub is_recovering: bool,
    /// The end of the safety record that last cleared `is_recovering`.
    recovery_end: Option<LogPosition>,
    /// That of the newest [`Record::ForcedRejoin`], unless a [`Record::CertifiedRejoin`] follows it.
    forced_rejoin_height: Option<Height>,
    pub view_starts: ViewStarts,
    pub peer_votes: PeerVotes,
}

impl BlockLog {
    /// Creates a log that holds the initial safety record.
    pub fn create(file_system: Arc<dyn FileSystem>, config: &ReplicaConfig) -> Result<(), ReplicaError> {
        let seed = blake3::derive_key("ssc 2027-01 salt of the first log segment", &config.keys.identity.to_seed());
        let has_initial_state = ssc_store::has_readable_checkpoint(file_system.clone());
        let (mut log, recovery) = Log::open(file_system, LogSettings { seed, ..config.settings.log }, |_, _| {})?;
        if recovery != LogRecovery::Missing {
            return Err(ReplicaError::AlreadyInitialized);
        }
        if has_initial_state {
            log.append(&[&codec::encode(&Record::InitialState)]);
        }
        log.append(&[&codec::encode(&Record::Safety(
            Owner::new(config.registry.cluster, config.id),
            Box::new(SafetyRecord::create_initial()),
        ))]);
        let job = log.take_write_job(true).expect("a record is buffered");
        Ok(log.handle_job_result(job.run())?)
    }

    /// Checks that [`Self::open`] would accept each record of the log, and writes nothing.
    pub fn check_records(file_system: Arc<dyn FileSystem>, config: &ReplicaConfig) -> Result<(), ReplicaError> {
        let (mut scan, mut result) = (Scan::new(Owner::new(config.registry.cluster, config.id)), Ok(()));
        ssc_store::scan_log(file_system, |position, bytes| {
            if result.is_ok() {
                result = scan.add_record(position, &bytes);
            }
        })?;
        result
    }

    /// Opens the log of a replica whose state is at the header `checkpoint`.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        cluster: ClusterId,
        replica: ReplicaId,
        settings: LogSettings,
        checkpoint: &Header,
    ) -> Result<(Self, RecoveredLog), ReplicaError> {
        let owner = Owner::new(cluster, replica);
        let mut scan = Scan::new(owner);
        let mut scan_result = Ok(());
        let (log, recovery) = Log::open(file_system, settings, |position, bytes| {
            if scan_result.is_ok() {
                scan_result = scan.add_record(position, &bytes);
            }
        })?;
        scan_result?;
        if recovery == LogRecovery::Damaged {
            tracing::warn!("the log is damaged; the replica repairs it from its peers before it votes");
        }
        let safety = scan.safety.filter(|_| recovery == LogRecovery::Intact);
        let mut block_log = Self {
            log,
            owner,
            index: scan.index,
            certified_height: 0,
            is_recovering: false,
            recovery_end: None,
            forced_rejoin_height: scan.forced_rejoin_height,
            view_starts: scan.view_starts,
            peer_votes: scan.peer_votes,
        };
        let root = block_log.recover_chain(checkpoint)?;
        let highest_certificate = scan.highest_certificate;
        let highest_height = highest_certificate.as_ref().map_or(0, |certificate| certificate.header.height);
        let uncertified = block_log.index.range((root.height.max(highest_height) + 1, Digest::default())..);
        let uncertified_blocks = uncertified
            .filter(|(_, location)| location.batches.is_some())
            .map(|(&key, _)| block_log.read_block(key))
            .collect::<Result<_, _>>()?;
        Ok((
            block_log,
            RecoveredLog {
                safety,
                root,
                highest_certificate,
                uncertified_blocks,
                has_initial_state: scan.has_initial_state,
            },
        ))
    }

    /// Finds the newest certified descendant of `checkpoint`, and removes all else at or below it from the index.
    pub fn recover_chain(&mut self, checkpoint: &Header) -> Result<Header, ReplicaError> {
        let mut root_key = (checkpoint.height, checkpoint.block_digest);
        let mut descendants = BTreeSet::from([root_key]);
        for (&key, location) in self.index.range((checkpoint.height + 1, Digest::default())..) {
            if descendants.contains(&(key.0 - 1, location.parent_digest)) {
                descendants.insert(key);
                root_key = if location.certificate.is_some() { key } else { root_key };
            }
        }
        let mut index = self.index.split_off(&(root_key.0 + 1, Digest::default()));
        let mut key = root_key;
        while let Some(location) = self.index.remove(&key) {
            let parent_key = (key.0 - 1, location.parent_digest);
            self.view_starts.extend_starts(location.view_start);
            index.insert(key, location);
            key = parent_key;
        }
        (self.index, self.certified_height) = (index, root_key.0);
        Ok(self.read_certificate(root_key)?.map_or_else(|| checkpoint.clone(), |certificate| certificate.header))
    }

    pub fn get_certified_height(&self) -> Height {
        self.certified_height
    }

    /// Returns whether the certified block at `height` has been trimmed or skipped by a state sync.
    pub fn is_trimmed(&self, height: Height) -> bool {
        height <= self.certified_height && self.find_certified_key(height).is_none()
    }

    pub fn find_certified_key(&self, height: Height) -> Option<BlockKey> {
        // Every round of the event loop asks for uncertified heights, which need no search of the index.
        if height > self.certified_height {
            return None;
        }
        let (&key, _) = self.index.range((height, Digest::default())..).next()?;
        (key.0 == height).then_some(key)
    }

    /// Returns the digest of the certified block at `height`, if the log has that block or its child.
    pub fn find_certified_digest(&self, height: Height) -> Option<Digest> {
        let find_parent_digest = || Some(self.index[&self.find_certified_key(height.checked_add(1)?)?].parent_digest);
        self.find_certified_key(height).map(|(_, digest)| digest).or_else(find_parent_digest).filter(|_| height > 0)
    }

    /// Returns whether the disk is too far behind for more batches. The other members form a quorum without this
    /// replica, so nothing else slows their blocks down to the speed of its disk.
    pub fn is_buffer_full(&self) -> bool {
        self.log.get_buffered_bytes() >= FULL_BUFFER_BYTES
    }

    /// Returns whether the records of the certified blocks above `height` have more than `max_bytes`.
    pub fn exceeds_size_above(&self, height: Height, max_bytes: u64) -> bool {
        let blocks = self.index.range((height + 1, Digest::default())..);
        let mut total_bytes = 0;
        blocks.take_while(|(key, _)| key.0 <= self.certified_height).any(|(_, location)| {
            total_bytes += location.size;
            total_bytes > max_bytes
        })
    }

    pub fn has_batches(&self, key: BlockKey) -> bool {
        self.index.get(&key).is_some_and(|location| location.batches.is_some())
    }

    /// Returns whether the log has the certified block at `height` with its batches.
    pub fn can_replay_block(&self, height: Height) -> bool {
        self.find_certified_key(height).is_some_and(|key| self.has_batches(key))
    }

    pub fn can_replay_blocks(&self, mut heights: std::ops::RangeInclusive<Height>) -> bool {
        heights.all(|height| self.can_replay_block(height))
    }

    /// Returns the last of the consecutive heights from `first_height` on at which a block has its batches. It need not be
    /// certified, because no block counts as such while the checkpoint is unreadable.
    pub fn find_last_stored_height(&self, first_height: Height) -> Option<Height> {
        let is_stored = |height: &Height| {
            let blocks = self.index.range((*height, Digest::default())..);
            blocks.take_while(|(key, _)| key.0 == *height).any(|(_, location)| location.batches.is_some())
        };
        (first_height..Height::MAX).take_while(is_stored).last()
    }

    fn append_record(&mut self, record: &Record) {
        let size = codec::compute_encoded_size(record);
        let position = self.log.append_with(size, |buffer| codec::encode_into(record, buffer));
        index_record(&mut self.index, record, position, size);
    }

    pub fn append_safety(&mut self, safety: SafetyRecord) {
        let was_recovering = std::mem::replace(&mut self.is_recovering, safety.is_recovering);
        match (was_recovering, self.is_recovering) {
            (false, true) => tracing::warn!("the safety record is lost or stale; no vote until a rejoin is certified"),
            (true, false) => tracing::info!(view = safety.view, "the recovery has ended"),
            _ => {}
        }
        self.peer_votes.record_lock(&safety);
        self.append_record(&Record::Safety(self.owner, Box::new(safety)));
        if was_recovering {
            self.recovery_end = Some(self.log.get_end());
        }
    }

    /// Records a change of [`ssc_consensus::Consensus::is_forced`]. It must precede the safety record that ends the recovery.
    pub fn set_forced(&mut self, is_forced: bool) {
        if self.is_forced() != is_forced {
            self.forced_rejoin_height = is_forced.then_some(self.certified_height);
            self.append_record(&self.forced_rejoin_height.map_or(Record::CertifiedRejoin, Record::ForcedRejoin));
        }
    }

    pub fn is_forced(&self) -> bool {
        self.forced_rejoin_height.is_some()
    }

    /// Returns whether a crash now could leave the replica recovering, so that it still counts as one of the f faults.
    pub fn may_restart_recovering(&self) -> bool {
        self.is_recovering || self.recovery_end.is_some_and(|end| self.log.get_synced_end() < end)
    }

    fn append_block(&mut self, block: &Arc<Block>) {
        if !self.index.contains_key(&get_block_key(block)) {
            self.append_record(&Record::Block(block.clone()));
        }
    }

    /// Appends `block` and its batches, unless they are in the log.
    pub fn append_batches(&mut self, block: &Arc<Block>, batches: Vec<Bytes>) {
        self.append_block(block);
        if !self.has_batches(get_block_key(block)) {
            self.append_record(&Record::Batches(get_block_key(block), batches));
        }
    }

    /// Extends the certified chain by `blocks`, the last of which has `certificate` or is a handover block.
    pub fn append_certified(&mut self, blocks: &[Arc<Block>], certificate: Option<Certificate>) {
        for block in blocks {
            assert_eq!(block.height, self.certified_height + 1, "certified blocks must be consecutive");
            self.append_block(block);
            let same_height = (block.height, Digest::default())..(block.height + 1, Digest::default());
            self.index.extract_if(same_height, |key, _| key.1 != block.get_digest()).for_each(drop);
            self.certified_height = block.height;
            self.view_starts.extend_starts(ViewStarts::find_start(block));
        }
        if let Some(certificate) = certificate {
            self.append_record(&Record::Certificate(Box::new(certificate)));
        }
    }

    /// Forgets all blocks up to `height`, to which a state sync has moved the replica.
    pub fn skip_to(&mut self, height: Height) {
        self.index = self.index.split_off(&(height + 1, Digest::default()));
        self.certified_height = self.certified_height.max(height);
    }

    fn read_record(&self, position: LogPosition) -> Result<Record, ReplicaError> {
        decode_record(&self.log.read(position)?)
    }

    /// Reads a block that is in the index.
    pub fn read_block(&self, key: BlockKey) -> Result<Arc<Block>, ReplicaError> {
        match self.read_record(self.index[&key].block)? {
            Record::Block(block) => Ok(block),
            _ => unreachable!("the index of block {key:?} points to another record"),
        }
    }

    pub fn read_batches(&self, key: BlockKey) -> Result<Option<Vec<Bytes>>, ReplicaError> {
        let Some(position) = self.index.get(&key).and_then(|location| location.batches) else { return Ok(None) };
        match self.read_record(position)? {
            Record::Batches(_, batches) => Ok(Some(batches)),
            _ => unreachable!("the index of the batches of block {key:?} points to another record"),
        }
    }

    /// Returns the batches of a block, or none if they are not in the log.
    pub fn decode_batches(&self, key: BlockKey) -> Result<Vec<Arc<Batch>>, ReplicaError> {
        let (cluster, group) = (self.owner.cluster, self.owner.replica.group);
        let batches = self.read_batches(key)?.into_iter().flatten();
        batches
            .map(|encoded| Batch::decode(Batch::compute_digest(&encoded), encoded, cluster, group).map(Arc::new))
            .collect::<Result<_, _>>()
            .map_err(|error| ReplicaError::UnsupportedLog(error.to_string()))
    }

    /// Returns the certified block at `height`, unless it is trimmed. Its batches may be missing.
    pub fn read_certified_block(&self, height: Height) -> Result<Option<LoggedBlock>, ReplicaError> {
        let Some(key) = self.find_certified_key(height) else { return Ok(None) };
        let batches = self.read_batches(key)?.unwrap_or_default();
        Ok(Some(LoggedBlock { block: self.read_block(key)?, batches, certificate: self.read_certificate(key)? }))
    }

    pub fn read_certificate(&self, key: BlockKey) -> Result<Option<Certificate>, ReplicaError> {
        let Some(position) = self.index.get(&key).and_then(|location| location.certificate) else { return Ok(None) };
        match self.read_record(position)? {
            Record::Certificate(certificate) => Ok(Some(*certificate)),
            _ => unreachable!("the index of the certificate of block {key:?} points to another record"),
        }
    }

    /// Trims the blocks up to `height`, except the newest `retention_bytes` of them. Returns whether any was trimmed.
    pub fn trim(&mut self, height: Height, retention_bytes: u64, safety: SafetyRecord) -> bool {
        let mut retained_bytes = 0;
        let last_trimmed = self.index.range(..(height, Digest::default())).rev().find(|(_, location)| {
            retained_bytes += location.size;
            retained_bytes > retention_bytes
        });
        let last_height = last_trimmed.map(|(&(height, _), _)| height);
        if let Some(last_height) = last_height {
            self.index = self.index.split_off(&(last_height + 1, Digest::default()));
        }
        let first_needed = self.index.values().map(|location| location.block).fold(self.log.get_end(), Ord::min);
        // The trim takes effect only once these copies are durable.
        if self.view_starts.get_newest_start().is_some() || !self.peer_votes.is_empty() {
            self.append_record(&Record::Summary(self.view_starts.clone(), self.peer_votes.clone()));
        }
        if let Some(height) = self.forced_rejoin_height {
            self.append_record(&Record::ForcedRejoin(height));
        }
        self.append_safety(safety);
        self.log.trim_before(first_needed);
        last_height.is_some()
    }
}

fn decode_record(bytes: &[u8]) -> Result<Record, ReplicaError> {
    codec::decode(bytes).map_err(|error| ReplicaError::UnsupportedLog(error.to_string()))
}

/// Adds a record to `index`. Batches and certificates of blocks that are not in the index are ignored.
fn index_record(index: &mut BTreeMap<BlockKey, Location>, record: &Record, position: LogPosition, size: usize) {
    let key = match record {
        Record::Safety(..)
        | Record::Summary(..)
        | Record::InitialState
        | Record::ForcedRejoin(_)
        | Record::CertifiedRejoin => return,
        Record::Block(block) => {
            let (parent_digest, view_start) = (block.parent_digest, ViewStarts::find_start(block));
            let location =
                Location { parent_digest, view_start, block: position, batches: None, certificate: None, size: 0 };
            index.entry(get_block_key(block)).or_insert(location);
            get_block_key(block)
        }
        Record::Batches(key, _) => *key,
        Record::Certificate(certificate) => (certificate.header.height, certificate.header.block_digest),
    };
    let Some(location) = index.get_mut(&key) else { return };
    location.size += size as u64;
    match record {
        Record::Batches(..) => location.batches = Some(position),
        Record::Certificate(_) => location.certificate = Some(position),
        Record::Safety(..)
        | Record::Block(_)
        | Record::Summary(..)
        | Record::InitialState
        | Record::ForcedRejoin(_)
        | Record::CertifiedRejoin => {}
    }
}

/// The state of the scan at start-up.
struct Scan {
    owner: Owner,
    index: BTreeMap<BlockKey, Location>,
    safety: Option<SafetyRecord>,
    highest_certificate: Option<Certificate>,
    view_starts: ViewStarts,
    peer_votes: PeerVotes,
    has_initial_state: bool,
    forced_rejoin_height: Option<Height>,
}

impl Scan {
    fn new(owner: Owner) -> Self {
        let (index, view_starts, peer_votes) = Default::default();
        Self {
            owner,
            index,
            safety: None,
            highest_certificate: None,
            view_starts,
            peer_votes,
            has_initial_state: false,
            forced_rejoin_height: None,
        }
    }

    fn add_record(&mut self, position: LogPosition, bytes: &[u8]) -> Result<(), ReplicaError> {
        let record = decode_record(bytes)?;
        index_record(&mut self.index, &record, position, bytes.len());
        match record {
            Record::Safety(owner, safety) if owner == self.owner => {
                self.peer_votes.record_lock(&safety);
                self.safety = Some(*safety);
            }
            Record::Safety(Owner { format_version: FORMAT_VERSION, cluster, replica }, _) => {
                return Err(ReplicaError::ForeignDirectory { cluster, replica });
            }
            Record::Safety(Owner { format_version, .. }, _) => {
                return Err(ReplicaError::UnsupportedLog(format!(
                    "version {format_version}, expected {FORMAT_VERSION}"
                )));
            }
            Record::Certificate(certificate) => self.highest_certificate = Some(*certificate),
            Record::Summary(view_starts, peer_votes) => (self.view_starts, self.peer_votes) = (view_starts, peer_votes),
            Record::InitialState => self.has_initial_state = true,
            Record::ForcedRejoin(height) => self.forced_rejoin_height = Some(height),
            Record::CertifiedRejoin => self.forced_rejoin_height = None,
            Record::Block(_) | Record::Batches(..) => {}
        }
        Ok(())
    }
}
