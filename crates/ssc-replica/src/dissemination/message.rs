//! Messages between replicas.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use ssc_consensus::{Block, BlockId};
use ssc_crypto::{KeyGenerationMessage, ShareContribution, ShareRequest};
use ssc_messaging::StreamMessage;
use ssc_store::{SyncRequest, SyncResponse};
use ssc_types::{Bytes, Certificate, CheckpointId, Digest, Epoch, Height};

use crate::dissemination::paced_batches::BatchPart;
use crate::dissemination::send_window::PartAcknowledgement;
use ssc_consensus::Rank;
use ssc_types::Timestamp;

/// Messages of one priority are delivered in order. A high-priority message may overtake a bulk one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Consensus, batches and slices.
    High,
    /// Catch-up and state sync.
    Bulk,
}

/// What a member tells its peers about itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadReport {
    /// The mean wait of a message for the end of a round of its event loop.
    pub response_delay_us: u32,
    /// By sender, the mean delay of the messages that it receives, beyond the shortest one.
    pub link_delays_us: Vec<u32>,
    /// Whether it lags or drains.
    pub is_lagging: bool,
    /// Whether it responds much slower than its peers.
    pub is_slow: bool,
    /// The pause between blocks that it uses as the leader.
    pub pause_us: u32,
    /// Whether its disk has recently limited its batches.
    pub is_disk_slow: bool,
    /// The number of pairs of streams that it carries as the leader.
    pub carried_pair_count: u16,
    /// The thousandths of the CPU time of its host that the hypervisor has recently withheld.
    pub steal_permille: u16,
    /// The part of the time since its previous measurement in which it was busy.
    pub busy_percent: u8,
    /// By receiver, the decayed counts of the packets that it has sent and lost, in tenths.
    pub packet_counts: Vec<(u32, u32)>,
}

impl LoadReport {
    pub(crate) fn can_lead(&self) -> bool {
        !self.is_slow && !self.is_lagging
    }
}

/// The newest blocks of a member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HistoryTip {
    /// Its highest certified block, and the time of that block.
    pub(crate) certified: Option<(BlockId, Timestamp)>,
    pub(crate) lock: (Epoch, Rank),
}

/// A message between two replicas. All but [`Self::Stream`] stay within a group.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a box would cost an allocation per slice")]
pub enum PeerMessage {
    /// Ordering and certification.
    Consensus(ssc_consensus::Message),
    /// Subscriptions and slices between groups.
    Stream(StreamMessage),
    /// An encoded batch, broadcast by its origin or sent on request.
    Batch(#[serde(deserialize_with = "ssc_types::codec::deserialize_shared")] Bytes),
    /// Tells the leader of a batch that has waited for long.
    OfferBatch {
        /// The batch.
        digest: Digest,
        /// The sender's certified height. No block that it has seen up to there contains the batch.
        certified_height: Height,
    },
    /// Asks for batches.
    GetBatches {
        /// The height and digest of the block that names them, if one does.
        block: Option<(Height, Digest)>,
        /// The batches.
        digests: Vec<Digest>,
    },
    /// Asks for certified blocks.
    GetBlocks {
        /// The first height.
        start_height: Height,
    },
    /// Consecutive certified blocks without their batches.
    Blocks {
        /// The blocks.
        blocks: Vec<Arc<Block>>,
        /// The certificates of those that have one, by increasing height. The last block has one, or is a handover block.
        certificates: Vec<Certificate>,
    },
    /// The sender's log no longer holds the requested block.
    Trimmed {
        /// The requested height.
        height: Height,
    },
    /// Asks for a part of a checkpoint.
    SyncRequest(SyncRequest),
    /// A part of a checkpoint.
    SyncResponse(SyncResponse),
    /// Asks for a [`Self::Pong`] with the same number.
    Ping(u64),
    /// Answers a [`Self::Ping`].
    Pong(u64),
    /// The following consensus messages of this connection belong to this epoch.
    Epoch(Epoch),
    /// The newest certificate, for a peer that takes no part in consensus.
    Certificate(Box<Certificate>),
    /// A joining member asks a member to put its message into a batch.
    KeyGeneration(Box<KeyGenerationMessage>),
    /// The load of the sender.
    Load(LoadReport),
    /// Tells the leader that the sender has sent its batch, if it has one, for the block after this height.
    Ready(Height),
    /// Asks for a contribution to the key share that the sender has lost.
    ShareRequest(Box<ShareRequest>),
    /// Answers a [`Self::ShareRequest`].
    ShareContribution(ShareContribution),
    /// The sender has verified the batches with these digests.
    Attestation(Vec<Digest>),
    /// The first message of a connection within a group. It also answers a [`Self::TipRequest`], and is never answered itself.
    HistoryTip(HistoryTip),
    /// The [`Self::HistoryTip`] of the recipient is not on the certified chain of the sender.
    Forked,
    /// The sender has adopted this tip without the proposals that lead to it.
    TipUpdate(HistoryTip),
    /// The sender starts from this checkpoint of a restore or a migration, which no certificate names yet.
    StartCheckpoint(CheckpointId),
    /// Precedes a [`Self::HistoryTip`]: the newest certified block of the sender that is the first one of a view.
    ViewStart(BlockId),
    /// The recipient starts from another genesis than the sender.
    OtherGenesis,
    /// Starts the exchange of tips again on a connection that is open or forked. The tip of the sender follows.
    TipRequest,
    /// The monotonic time of the sender, in microseconds, when it sent the messages before this one.
    SendTime(u64),
    /// A part of a batch that its origin paces.
    BatchPart(BatchPart),
    /// Answers a [`Self::BatchPart`].
    PartAcknowledgement(PartAcknowledgement),
    /// The sender's share of a coin for which draws wait.
    CoinShare {
        /// The certified block that has assigned the coin, for traces.
        height: Height,
        /// The coin.
        id: ssc_crypto::CoinId,
        /// The share.
        share: Box<ssc_crypto::CoinShare>,
    },
    /// The sender replays the blocks that it has missed, and has applied this height.
    CatchingUp(Height),
}

impl PeerMessage {
    /// Returns whether a joining member needs the message to follow the group and to generate the next key.
    pub(crate) fn is_open_to_joining_member(&self) -> bool {
        matches!(self, Self::GetBatches { .. } | Self::GetBlocks { .. } | Self::SyncRequest(_) | Self::KeyGeneration(_))
            || matches!(self, Self::HistoryTip(_) | Self::TipUpdate(_) | Self::TipRequest | Self::ViewStart(_))
            || matches!(self, Self::Forked | Self::OtherGenesis)
    }

    /// Batches share the priority of consensus, because a vote waits for them, and a proposal that overtook the
    /// leader's own batch would cause a fetch.
    pub(crate) fn get_priority(&self) -> Priority {
        match self {
            Self::SyncResponse(_) | Self::Blocks { .. } => Priority::Bulk,
            _ => Priority::High,
        }
    }
}
