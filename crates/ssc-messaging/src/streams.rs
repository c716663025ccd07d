//! The replicated half of streams: sending, induction and acknowledgement inside block execution.
//!
//! Induction advances the receiver's frontier in the same state transition that consumes the messages, so the index
//! alone gives exactly-once delivery. The acknowledgement is a field of the reverse stream's head, not a message, so it
//! is never acknowledged itself. It is published with the next reverse message, after `stream_ack_bytes`, or after
//! `stream_ack_delay_ms`, whichever comes first.

use std::collections::{BTreeSet, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use ssc_crypto::MerkleTree;
use ssc_types::{Direction, GroupId, Registry, StateError, StateRead, StateWrite, Timestamp, codec};

use crate::segment::{Segment, SegmentBuilder, SegmentSummary, build_segment_key, decode_entry};
use crate::snapshot::{IncomingState, OutgoingState, PairSnapshot, PendingAck};
use crate::{MAX_MESSAGE_BYTES, MessageList, Slice, SliceError, StreamSnapshot};

/// The first key byte of the [`OutgoingState`] of a peer group. A new format takes a new prefix.
const OUTGOING_PREFIX: u8 = 0x10;
/// The first key byte of the [`IncomingState`] of a peer group.
const INCOMING_PREFIX: u8 = 0x11;
/// The first key byte of the [`PendingAck`] of a peer group.
const PENDING_ACK_PREFIX: u8 = 0x13;

/// Why the induction of a slice is a no-op.
pub type InductionError = SliceError;

fn build_key(prefix: u8, peer: GroupId) -> [u8; 3] {
    let [high, low] = peer.0.to_be_bytes();
    [prefix, high, low]
}

fn read_entry<T: DeserializeOwned>(state: &impl StateRead, prefix: u8, peer: GroupId) -> Result<Option<T>, StateError> {
    let key = build_key(prefix, peer);
    state.get(&key)?.map(|value| decode_entry(&key, &value)).transpose()
}

/// Both streams between this group and one peer group, including the changes of the current block.
#[derive(Clone, Debug, Default)]
struct Pair {
    outgoing: Arc<OutgoingState>,
    incoming: Arc<IncomingState>,
    pending_ack: Option<PendingAck>,
    /// The value of `pending_ack` in the state.
    stored_pending_ack: Option<PendingAck>,
    /// The stored segments, oldest first.
    segments: VecDeque<SegmentSummary>,
    /// The number of leading `segments` that the current block acknowledged.
    acknowledged_segment_count: usize,
    new_segments: Vec<SegmentBuilder>,
    unacknowledged_response_bytes: u64,
    is_changed: bool,
}

impl Pair {
    fn load(state: &impl StateRead, peer: GroupId) -> Result<Self, StateError> {
        let pending_ack = read_entry(state, PENDING_ACK_PREFIX, peer)?;
        let mut pair = Self {
            outgoing: read_entry(state, OUTGOING_PREFIX, peer)?.unwrap_or_default(),
            incoming: read_entry(state, INCOMING_PREFIX, peer)?.unwrap_or_default(),
            pending_ack,
            stored_pending_ack: pending_ack,
            ..Self::default()
        };
        let end_index = pair.outgoing.frontier.get_end_index();
        if pair.incoming.ack_index < end_index {
            let mut summaries = Vec::new();
            let (start_key, end_key) = (build_segment_key(peer, 0), build_segment_key(peer, end_index));
            state.scan(&start_key, &end_key, Direction::Forward, &mut |key, value| {
                summaries.push(decode_entry(key, value).map(|segment: Segment| segment.summary));
                ControlFlow::Continue(())
            })?;
            pair.segments = summaries.into_iter().collect::<Result<_, _>>()?;
            pair.unacknowledged_response_bytes = pair.segments.iter().map(|segment| segment.response_bytes).sum();
        }
        Ok(pair)
    }

    fn get_oldest_segment(&self) -> Option<&SegmentSummary> {
        self.segments.get(self.acknowledged_segment_count)
    }

    /// Writes the changes of the block, and returns the successor of `previous`.
    fn write_changes(&mut self, state: &mut impl StateWrite, previous: &PairSnapshot, time: Timestamp) -> PairSnapshot {
        let peer = previous.head.destination;
        for segment in self.segments.drain(..std::mem::take(&mut self.acknowledged_segment_count)) {
            state.delete(&build_segment_key(peer, segment.start_index));
        }
        let has_new_messages = !self.new_segments.is_empty();
        for mut segment in self.new_segments.drain(..) {
            segment.summary.time = time;
            state.put_new(&build_segment_key(peer, segment.summary.start_index), segment.encode_segment());
            self.segments.push_back(segment.summary);
        }
        if self.pending_ack.take_if(|ack| has_new_messages || ack.deadline <= time).is_some() {
            Arc::make_mut(&mut self.outgoing).ack_index = self.incoming.frontier.get_end_index();
        }
        let key = build_key(PENDING_ACK_PREFIX, peer);
        match (std::mem::replace(&mut self.stored_pending_ack, self.pending_ack), self.pending_ack) {
            (stored, pending) if stored == pending => {}
            (_, None) => state.delete(&key),
            (None, Some(ack)) => state.put_new(&key, codec::encode(&ack)),
            (Some(_), Some(ack)) => state.put(&key, codec::encode(&ack)),
        }
        // The previous snapshot shares both states, so every change has replaced the allocation.
        if !Arc::ptr_eq(&self.incoming, &previous.incoming) {
            state.put(&build_key(INCOMING_PREFIX, peer), codec::encode(&self.incoming));
        }
        let mut head = previous.head;
        if !Arc::ptr_eq(&self.outgoing, &previous.outgoing) {
            state.put(&build_key(OUTGOING_PREFIX, peer), codec::encode(&self.outgoing));
            head = self.outgoing.compute_head(peer);
        }
        self.is_changed = false;
        PairSnapshot { outgoing: self.outgoing.clone(), head, incoming: self.incoming.clone() }
    }
}

/// The streams of one group: a cache of their replicated state, which must be loaded again after a rollback.
#[derive(Clone, Debug)]
pub struct Streams {
    own_group: GroupId,
    /// By peer group. The entry of the own group stays empty.
    pairs: Vec<Pair>,
    changed_peers: Vec<GroupId>,
    ack_deadlines: BTreeSet<(Timestamp, GroupId)>,
    snapshot: Arc<StreamSnapshot>,
}

impl Streams {
    /// Reads the streams of `own_group` from `state`, between two blocks.
    pub fn load(registry: &Registry, own_group: GroupId, state: &impl StateRead) -> Result<Self, StateError> {
        let (mut pairs, mut snapshots, mut ack_deadlines) = (Vec::new(), Vec::new(), BTreeSet::new());
        for (peer, _) in registry.iter_groups() {
            let pair = Pair::load(state, peer)?;
            ack_deadlines.extend(pair.pending_ack.map(|ack| (ack.deadline, peer)));
            let (outgoing, incoming) = (pair.outgoing.clone(), pair.incoming.clone());
            snapshots.push(Arc::new(PairSnapshot { head: outgoing.compute_head(peer), outgoing, incoming }));
            pairs.push(pair);
        }
        let tree = MerkleTree::new(snapshots.iter().map(|pair| pair.head.compute_leaf()).collect());
        let snapshot = Arc::new(StreamSnapshot { pairs: snapshots, tree });
        Ok(Self { own_group, pairs, changed_peers: Vec::new(), ack_deadlines, snapshot })
    }

    fn mark_changed(&mut self, peer: GroupId) -> &mut Pair {
        let pair = &mut self.pairs[peer.to_index()];
        if !std::mem::replace(&mut pair.is_changed, true) {
            self.changed_peers.push(peer);
        }
        pair
    }

    /// Appends `message`, of at most [`MAX_MESSAGE_BYTES`], to the stream to `destination`, another group.
    pub fn push_message(&mut self, destination: GroupId, message: impl AsRef<[u8]>, is_response: bool) {
        let message = message.as_ref();
        assert_ne!(destination, self.own_group, "a group has no stream to itself");
        assert!(message.len() <= MAX_MESSAGE_BYTES, "message of {} bytes to group {destination}", message.len());
        let pair = self.mark_changed(destination);
        let frontier = &mut Arc::make_mut(&mut pair.outgoing).frontier;
        if pair.new_segments.last().is_none_or(SegmentBuilder::is_full) {
            pair.new_segments.push(SegmentBuilder::new(frontier.get_end_index()));
        }
        let response_bytes = if is_response { message.len() as u64 } else { 0 };
        pair.unacknowledged_response_bytes += response_bytes;
        pair.new_segments.last_mut().expect("a segment is open").push_message(frontier, message, response_bytes);
    }

    /// Applies the acknowledgement of `slice` and returns its messages that were not inducted before, in order.
    ///
    /// The caller must have verified [`Slice::get_signed_statement`] for this group.
    pub fn induct_slice(
        &mut self,
        registry: &Registry,
        slice: &Slice,
        time: Timestamp,
    ) -> Result<MessageList, InductionError> {
        slice.check_addressing(registry, self.own_group)?;
        let (source, ack_index) = (slice.source, slice.head.ack_index);
        let pair = self.pairs.get(source.to_index()).ok_or(SliceError::InvalidSource(source))?;
        if ack_index > self.snapshot.get_head(source).end_index {
            return Err(SliceError::AckBeyondEnd(ack_index));
        }
        let new_messages = slice.verify_new_messages(&pair.incoming.frontier)?;
        if ack_index > pair.incoming.ack_index {
            let pair = self.mark_changed(source);
            Arc::make_mut(&mut pair.incoming).ack_index = ack_index;
            while let Some(segment) = pair.get_oldest_segment().filter(|segment| segment.end_index <= ack_index) {
                pair.unacknowledged_response_bytes -= segment.response_bytes;
                pair.acknowledged_segment_count += 1;
            }
        }
        let Some((messages, frontier)) = new_messages else { return Ok(MessageList::default()) };
        let message_bytes = messages.0.len() as u64;
        let pair = self.mark_changed(source);
        let inducted_bytes = pair.incoming.inducted_bytes + message_bytes;
        pair.incoming = Arc::new(IncomingState { frontier, ack_index: pair.incoming.ack_index, inducted_bytes });
        let deadline = time.add_ms(registry.limits.stream_ack_delay_ms);
        let ack = pair.pending_ack.get_or_insert(PendingAck { deadline, message_bytes: 0 });
        ack.message_bytes += message_bytes;
        if ack.message_bytes >= registry.limits.stream_ack_bytes {
            ack.deadline = time;
        }
        Ok(messages)
    }

    /// Publishes the acknowledgements that are due, writes the changed streams and returns the new snapshot.
    pub fn finish_block(
        &mut self,
        state: &mut impl StateWrite,
        time: Timestamp,
    ) -> Result<Arc<StreamSnapshot>, StateError> {
        while let Some(&(_, peer)) = self.ack_deadlines.first().filter(|(deadline, _)| *deadline <= time) {
            self.ack_deadlines.pop_first();
            self.mark_changed(peer);
        }
        if self.changed_peers.is_empty() {
            return Ok(self.get_snapshot());
        }
        let snapshot = Arc::make_mut(&mut self.snapshot);
        let mut leaves = Vec::with_capacity(self.changed_peers.len());
        for peer in self.changed_peers.drain(..) {
            let (pair, previous) = (&mut self.pairs[peer.to_index()], &mut snapshot.pairs[peer.to_index()]);
            if let Some(ack) = pair.stored_pending_ack {
                self.ack_deadlines.remove(&(ack.deadline, peer));
            }
            let next = pair.write_changes(state, previous, time);
            self.ack_deadlines.extend(pair.pending_ack.map(|ack| (ack.deadline, peer)));
            if next.head != previous.head {
                leaves.push((peer.0.into(), next.head.compute_leaf()));
            }
            *previous = Arc::new(next);
        }
        snapshot.tree.set_leaves(&leaves);
        Ok(self.get_snapshot())
    }

    /// Returns the snapshot of the last finished block.
    pub fn get_snapshot(&self) -> Arc<StreamSnapshot> {
        self.snapshot.clone()
    }

    /// Returns the size of the stored responses to `destination`, including those of the current block.
    pub fn get_unacknowledged_response_bytes(&self, destination: GroupId) -> u64 {
        self.pairs[destination.to_index()].unacknowledged_response_bytes
    }

    /// Returns the time of the oldest finished block with a message that `destination` has not acknowledged.
    pub fn get_oldest_unacknowledged_time(&self, destination: GroupId) -> Option<Timestamp> {
        self.pairs[destination.to_index()].get_oldest_segment().map(|segment| segment.time)
    }

    /// Returns the block time at which an otherwise empty block publishes an acknowledgement.
    pub fn get_next_ack_deadline(&self) -> Option<Timestamp> {
        self.ack_deadlines.first().map(|&(deadline, _)| deadline)
    }
}
