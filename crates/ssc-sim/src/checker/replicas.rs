//! Checks the headers that replicas apply and the statements that they sign, while the run is in progress.

use std::collections::BTreeMap;

use ssc_consensus::{BlockId, Message, Rank};
use ssc_replica::PeerMessage;
use ssc_types::{Digest, Epoch, GroupId, Header, HeaderSummary, Height, ReplicaId, Timestamp, View, codec};

use super::{Property, Violation, require};

/// How far block time may be ahead: the clock error of an honest voter plus the skew that it tolerates.
const MAX_BLOCK_TIME_LEAD_MS: u64 = 10_000;

/// What one replica has signed in one epoch, over all its restarts.
#[derive(Clone, Default)]
struct SignedHistory {
    highest_vote: BlockId,
    /// The view and the lock of its highest timeout.
    highest_timeout: Option<(View, Rank)>,
    /// The certified height of its group when it last lost its disk.
    disk_loss_height: Height,
    /// The view of its highest vote when it last lost its disk.
    disk_loss_view: Option<View>,
    /// The blocks of the sign requests that were sent to it, by view and attempt. `None` if two differed.
    requested_blocks: BTreeMap<(View, u64), Option<Rank>>,
    /// The highest block for which it has signed a share.
    highest_share: Rank,
}

#[derive(Clone, Default)]
pub struct ReplicaChecker {
    /// The applied headers, by group.
    headers: Vec<BTreeMap<Height, Header>>,
    signed: BTreeMap<(ReplicaId, Epoch), SignedHistory>,
    /// The rank of the parent of each proposed first block of a view, by the digest of that block.
    parent_ranks: BTreeMap<Digest, Rank>,
    clock_step: Option<ClockStep>,
}

/// The last clock step, whose correction may move block time back. A replica can apply its blocks long after its end.
#[derive(Clone)]
struct ClockStep {
    /// Whether it may have moved block time ahead.
    allows_time_lead: bool,
    /// The certified height of each group at its start.
    start_heights: Vec<Height>,
    /// The same at its end.
    end_heights: Option<Vec<Height>>,
}

impl ClockStep {
    fn contains_block(&self, group: GroupId, height: Height) -> bool {
        let is_later =
            |heights: &[Height]| heights.get(group.to_index()).is_none_or(|last_height| height > *last_height);
        is_later(&self.start_heights) && !self.end_heights.as_deref().is_some_and(is_later)
    }
}

impl ReplicaChecker {
    pub fn new(group_count: usize) -> Self {
        Self { headers: vec![BTreeMap::new(); group_count], ..Self::default() }
    }

    pub fn add_group(&mut self) {
        self.headers.push(BTreeMap::new());
    }

    pub fn start_clock_step(&mut self, allows_time_lead: bool) {
        self.clock_step =
            Some(ClockStep { allows_time_lead, start_heights: self.list_certified_heights(), end_heights: None });
    }

    pub fn finish_clock_step(&mut self) {
        let heights = self.list_certified_heights();
        if let Some(step) = &mut self.clock_step {
            step.end_heights.get_or_insert(heights);
        }
    }

    fn list_certified_heights(&self) -> Vec<Height> {
        (0..self.headers.len()).map(|index| self.get_certified_height(GroupId(index as _))).collect()
    }

    /// Returns the highest height that a replica of `group` has applied.
    pub fn get_certified_height(&self, group: GroupId) -> Height {
        self.headers[group.to_index()].last_key_value().map_or(0, |(&height, _)| height)
    }

    pub fn get_certified_header(&self, group: GroupId) -> Option<&Header> {
        self.headers[group.to_index()].values().next_back()
    }

    pub fn count_blocks(&self) -> u64 {
        (0..self.headers.len()).map(|index| self.get_certified_height(GroupId(index as u16))).sum()
    }

    pub fn record_disk_loss(&mut self, replica: ReplicaId, epoch: Epoch) {
        let certified_height = self.get_certified_height(replica.group);
        let signed = self.signed.entry((replica, epoch)).or_default();
        signed.disk_loss_height = certified_height;
        signed.disk_loss_view = (signed.highest_vote != BlockId::default()).then_some(signed.highest_vote.rank.view);
    }

    /// Records what the encoded `message` asks `recipient` to sign.
    pub fn record_delivery(&mut self, recipient: ReplicaId, epoch: Epoch, message: &[u8]) {
        let Ok(PeerMessage::Consensus(message)) = codec::decode(message) else { return };
        match message {
            Message::Proposal { block, justification: Some(_) } => {
                self.parent_ranks.insert(block.get_digest(), block.get_parent_id().rank);
            }
            Message::SignRequest(request) | Message::Prepared { request: Some(request), .. } => {
                let (blocks, rank) =
                    (&mut self.signed.entry((recipient, epoch)).or_default().requested_blocks, request.block.rank);
                blocks.entry((rank.view, request.attempt_id)).or_insert(Some(rank)).take_if(|known| *known != rank);
            }
            _ => {}
        }
    }

    /// Checks that the first block of a view, for which `replica` votes, extends all that earlier views certified.
    fn check_parent(&self, replica: ReplicaId, epoch: Epoch, block: BlockId) -> Result<(), Violation> {
        let Some(&parent_rank) = self.parent_ranks.get(&block.digest) else { return Ok(()) };
        let header = self.headers[replica.group.to_index()]
            .values()
            .rfind(|header| header.epoch <= epoch && header.view < block.rank.view);
        let certified_rank = header.map(BlockId::from).unwrap_or_default().rank;
        require!(
            parent_rank >= certified_rank,
            Property::Agreement,
            "replica {replica} voted for {block:?}, whose parent {parent_rank:?} is below the certified {certified_rank:?}"
        );
        Ok(())
    }

    /// Checks that the header that `replica` has applied lies on the one chain of its group.
    pub fn check_header(&mut self, replica: ReplicaId, header: &Header, true_time: Timestamp) -> Result<(), Violation> {
        let headers = &mut self.headers[replica.group.to_index()];
        if let Some(known) = headers.get(&header.height) {
            require!(
                known == header,
                Property::Agreement,
                "replica {replica} applied {header:?}, and another {known:?}"
            );
            return Ok(());
        }
        let find_step =
            |header: &Header| self.clock_step.as_ref().filter(|step| step.contains_block(replica.group, header.height));
        let parent = header.height.checked_sub(1).and_then(|height| headers.get(&height));
        for (parent, child) in
            parent.zip(Some(header)).into_iter().chain(Some(header).zip(headers.get(&(header.height + 1))))
        {
            // The next version starts from the last state, and has its own header for the block of the handover.
            if child.is_upgrade() {
                let is_linked =
                    parent.is_frozen() && (parent.checkpoint, parent.epoch) == (child.checkpoint, child.epoch);
                require!(is_linked, Property::Agreement, "{child:?} does not hand over the state of {parent:?}");
                let origin = headers.get(&child.checkpoint.height);
                let is_linked = origin.is_none_or(|origin| {
                    (child.parent_header_digest, child.time) == (origin.compute_digest(), origin.time)
                });
                require!(is_linked, Property::Agreement, "{child:?} does not extend its checkpoint {origin:?}");
                continue;
            }
            let is_linked = child.parent_header_digest == parent.compute_digest()
                && child.epoch == parent.epoch + Epoch::from(parent.handover.is_some());
            require!(
                is_linked,
                Property::Agreement,
                "in group {}, {child:?} does not extend {parent:?}",
                replica.group
            );
            require!(
                child.time >= parent.time || find_step(child).is_some(),
                Property::BlockTime,
                "{child:?} is earlier than {parent:?}"
            );
        }
        let lead_ms = header.time.get_ms_since(true_time);
        require!(
            lead_ms <= MAX_BLOCK_TIME_LEAD_MS || find_step(header).is_some_and(|step| step.allows_time_lead),
            Property::BlockTime,
            "{header:?} is {lead_ms} ms ahead"
        );
        tracing::debug!(view = header.view, height = header.height, "a new block is certified");
        headers.insert(header.height, header.clone());
        Ok(())
    }

    /// Checks the header under which a client has verified replies.
    pub fn check_summary(&self, group: GroupId, summary: &HeaderSummary) -> Result<(), Violation> {
        let known = self.headers[group.to_index()].get(&summary.height);
        let is_consistent = known.is_none_or(|header| header.summarize() == *summary);
        require!(is_consistent, Property::Agreement, "group {group} certified {summary:?} and {known:?}");
        Ok(())
    }

    /// Checks a message of a correct replica against all that it has signed, also before it lost its disk.
    pub fn check_message(&mut self, replica: ReplicaId, epoch: Epoch, message: &PeerMessage) -> Result<(), Violation> {
        let PeerMessage::Consensus(message) = message else { return Ok(()) };
        let signed = self.signed.entry((replica, epoch)).or_default();
        let highest_timeout = signed.highest_timeout;
        let is_open = |view: View| highest_timeout.is_none_or(|(timeout_view, _)| view > timeout_view);
        match message {
            Message::Vote { vote, .. } if vote.block != signed.highest_vote => {
                let (block, previous) = (vote.block, signed.highest_vote);
                require!(
                    block.rank > previous.rank && is_open(block.rank.view),
                    Property::Recovery,
                    "replica {replica} voted for {block:?} after {previous:?} and the timeout {highest_timeout:?}"
                );
                require!(
                    block.rank.height > signed.disk_loss_height && Some(block.rank.view) > signed.disk_loss_view,
                    Property::Recovery,
                    "replica {replica} voted for {block:?} after it lost its disk at height {} in view {:?}",
                    signed.disk_loss_height,
                    signed.disk_loss_view
                );
                signed.highest_vote = block;
                self.check_parent(replica, epoch, block)?;
            }
            Message::Share { view, attempt_id, share: Some(_), .. } => {
                let rank = signed.requested_blocks.get(&(*view, *attempt_id)).copied().flatten();
                signed.highest_share = signed.highest_share.max(rank.unwrap_or_default());
                require!(
                    is_open(*view),
                    Property::Recovery,
                    "replica {replica} signed a share after it timed out of view {view}"
                );
            }
            Message::Timeout { view, lock, .. } => {
                let timeout = (*view, lock.get_rank());
                require!(
                    highest_timeout.is_none_or(|(view, lock_rank)| timeout.0 >= view && timeout.1 >= lock_rank),
                    Property::Recovery,
                    "replica {replica} sent the timeout {timeout:?} after {highest_timeout:?}"
                );
                require!(
                    timeout.1 >= signed.highest_share,
                    Property::Recovery,
                    "replica {replica} sent the timeout {timeout:?} after a share for {:?}",
                    signed.highest_share
                );
                signed.highest_timeout = Some(timeout);
            }
            _ => {}
        }
        Ok(())
    }
}
