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
use ssc_types::{
    Bytes, Direction, GroupId, Registry, StateError, StateRead, StateWrite, StreamFault, StreamGeneration, Timestamp,
    prefetch_value,
};

use crate::accumulator::Frontier;
use crate::continuity::truncate_accumulator;
use crate::lingering::{MAX_LINGERING_BYTES, Urgency};
use crate::record::{decode_entry, write_entry};
use crate::segment::{SegmentBuilder, SegmentSummary, build_segment_key, decode_segment};
use crate::snapshot::{IncomingState, OutgoingState, PairSnapshot, PendingAck};
use crate::{
    Continuity, HeadId, MAX_MESSAGE_BYTES, MessageList, Slice, SliceError, StreamHead, StreamIndex, StreamSnapshot,
};

/// The first key byte of the [`OutgoingState`] of a peer group. A new format takes a new prefix.
pub(crate) const OUTGOING_PREFIX: u8 = 0x10;
/// The first key byte of the [`IncomingState`] of a peer group.
pub(crate) const INCOMING_PREFIX: u8 = 0x11;
/// The first key byte of the [`PendingAck`] of a peer group. Protocol version 3 has also used 0x14.
pub(crate) const PENDING_ACK_PREFIX: u8 = 0x13;
/// How many segments of earlier blocks a snapshot caches. A replica can apply three blocks before it serves the first.
const MIN_INHERITED_SEGMENT_COUNT: usize = 2;
/// The same for the small segments of a stream that has had lingering messages.
const MAX_INHERITED_SEGMENT_COUNT: usize = 16;

/// The generation of the streams with a retired group. They stay empty.
pub const RETIRED_GENERATION: StreamGeneration = StreamGeneration::MAX;

/// Why a slice is not inducted.
pub type InductionError = SliceError;

fn build_key(prefix: u8, peer: GroupId) -> [u8; 3] {
    let [high, low] = peer.0.to_be_bytes();
    [prefix, high, low]
}

fn read_entry<B: DeserializeOwned, E: DeserializeOwned + Default>(
    state: &impl StateRead,
    prefix: u8,
    peer: GroupId,
) -> Result<Option<(B, E)>, StateError> {
    let key = build_key(prefix, peer);
    state.get(&key)?.map(|value| decode_entry(&key, &value)).transpose()
}

/// Returns the generation of the streams with `peer` in `state`.
pub(crate) fn read_generation(state: &impl StateRead, peer: GroupId) -> Result<StreamGeneration, StateError> {
    let entry: Option<(OutgoingState, Continuity)> = read_entry(state, OUTGOING_PREFIX, peer)?;
    Ok(entry.unwrap_or_default().1.generation)
}

/// Both streams between this group and one peer group, including the changes of the current block.
#[derive(Clone, Debug, Default)]
struct Pair {
    outgoing: Arc<OutgoingState>,
    incoming: Arc<IncomingState>,
    pending_ack: Option<PendingAck>,
    /// The value of `pending_ack` in the state.
    stored_pending_ack: Option<PendingAck>,
    /// The segments that were unacknowledged before the current block, oldest first.
    segments: VecDeque<SegmentSummary>,
    /// The number of leading `segments` that the current block acknowledged.
    acknowledged_segment_count: usize,
    new_segments: Vec<SegmentBuilder>,
    unacknowledged_bytes: u64,
    unacknowledged_response_bytes: u64,
    urgency: Urgency,
    is_changed: bool,
}

impl Pair {
    fn load(state: &impl StateRead, peer: GroupId) -> Result<Self, StateError> {
        let pending_ack = read_entry(state, PENDING_ACK_PREFIX, peer)?.map(|(ack, ())| ack);
        let (outgoing, continuity) = read_entry(state, OUTGOING_PREFIX, peer)?.unwrap_or_default();
        let (incoming, history) = read_entry(state, INCOMING_PREFIX, peer)?.unwrap_or_default();
        let mut pair = Self {
            outgoing: Arc::new(OutgoingState { continuity, ..outgoing }),
            incoming: Arc::new(IncomingState { history, ..incoming }),
            pending_ack,
            stored_pending_ack: pending_ack,
            ..Self::default()
        };
        let end_index = pair.outgoing.frontier.get_end_index();
        pair.urgency.urgent_end_index = end_index;
        if pair.incoming.ack_index < end_index {
            let mut summaries = Vec::new();
            let (start_key, end_key) = (build_segment_key(peer, 0), build_segment_key(peer, end_index));
            state.scan(&start_key, &end_key, Direction::Forward, &mut |key, value| {
                summaries.push(decode_segment(key, value).map(|segment| segment.summary));
                ControlFlow::Continue(())
            })?;
            pair.segments = summaries.into_iter().collect::<Result<_, _>>()?;
            pair.unacknowledged_bytes = pair.segments.iter().map(|segment| segment.message_bytes).sum();
            pair.unacknowledged_response_bytes = pair.segments.iter().map(|segment| segment.response_bytes).sum();
        }
        Ok(pair)
    }

    fn get_oldest_segment(&self) -> Option<&SegmentSummary> {
        self.segments.get(self.acknowledged_segment_count)
    }

    /// Checks that `head` proves no rollback of either group, given the end index of the own stream in the previous block.
    fn check_peer_head(&self, own_end_index: StreamIndex, head: &StreamHead) -> Result<(), SliceError> {
        let fault = self.incoming.find_fault(own_end_index, head);
        fault.map_or_else(|| self.check_inducted_head(head), |fault| Err(SliceError::Broken(fault)))
    }

    /// Checks that the own stream has had the head that `head` acknowledges, which does not lie beyond its end.
    fn check_inducted_head(&self, head: &StreamHead) -> Result<(), SliceError> {
        let (end_index, deleted_heads) = (head.get_inducted_end_index(), &self.incoming.history.acknowledged_heads);
        let segment = self.segments.get(self.segments.partition_point(|segment| segment.end_index < end_index));
        let own_digest = match segment.filter(|segment| segment.start_index < end_index) {
            Some(segment) => segment.digest,
            None if end_index == 0 => None,
            None if deleted_heads.first().is_some_and(|(oldest_index, _)| end_index < *oldest_index) => {
                return Err(SliceError::OutdatedAck(head.ack_index));
            }
            None => deleted_heads.iter().find(|(index, _)| *index >= end_index).and_then(|(_, digest)| *digest),
        };
        if own_digest.is_some() && own_digest != head.continuity.inducted_head.map(|head| head.digest) {
            return Err(SliceError::Broken(StreamFault::OwnRollback));
        }
        Ok(())
    }

    /// Acknowledges the segments below `head.ack_index`, which is the highest acknowledgement so far.
    fn apply_ack(&mut self, head: &StreamHead) {
        let incoming = Arc::make_mut(&mut self.incoming);
        (incoming.ack_index, incoming.history.ack_end_index) = (head.ack_index, Some(head.end_index));
        let segments = self.segments.range(self.acknowledged_segment_count..);
        for segment in segments.take_while(|segment| segment.end_index <= head.ack_index) {
            incoming.history.acknowledged_heads.push((segment.end_index, segment.digest));
            self.unacknowledged_bytes -= segment.message_bytes;
            self.unacknowledged_response_bytes -= segment.response_bytes;
            self.acknowledged_segment_count += 1;
        }
    }

    /// Returns how many cached segments of `previous` a server may have yet to send.
    fn count_inherited_segments(&self, previous: &PairSnapshot) -> usize {
        let may_linger = self.urgency.lingering_end_index > self.incoming.ack_index;
        let segments = previous.recent_segments.iter().rev().take(self.segments.len().min(MAX_INHERITED_SEGMENT_COUNT));
        let mut older_bytes = 0;
        let is_inherited = |(age, (_, messages)): &(usize, &(_, Bytes))| {
            *age < MIN_INHERITED_SEGMENT_COUNT || {
                older_bytes += messages.len() as u64;
                may_linger && older_bytes < MAX_LINGERING_BYTES
            }
        };
        segments.enumerate().take_while(is_inherited).count()
    }

    /// Writes the changes of the block, and returns the successor of `previous`.
    fn write_changes(&mut self, state: &mut impl StateWrite, previous: &PairSnapshot, time: Timestamp) -> PairSnapshot {
        let peer = previous.head.destination;
        let acknowledged_segments = self.segments.drain(..std::mem::take(&mut self.acknowledged_segment_count));
        acknowledged_segments.for_each(|segment| state.delete(&build_segment_key(peer, segment.start_index)));
        let has_new_messages = !self.new_segments.is_empty();
        let keeps_accumulator =
            !has_new_messages && self.outgoing.continuity.generation == previous.head.continuity.generation;
        let accumulator =
            if keeps_accumulator { previous.head.accumulator } else { self.outgoing.frontier.compute_accumulator() };
        let cached_count = self.count_inherited_segments(previous);
        let mut recent_segments = Vec::with_capacity(cached_count + self.new_segments.len());
        recent_segments.extend_from_slice(&previous.recent_segments[previous.recent_segments.len() - cached_count..]);
        for mut segment in self.new_segments.drain(..) {
            segment.summary.digest.get_or_insert(truncate_accumulator(&accumulator));
            segment.summary.time = time;
            self.segments.push_back(segment.summary);
            recent_segments.push(segment.write_segment(state, peer));
        }
        if self.pending_ack.take_if(|ack| has_new_messages || ack.deadline <= time).is_some() {
            let outgoing = Arc::make_mut(&mut self.outgoing);
            outgoing.ack_index = self.incoming.frontier.get_end_index();
            outgoing.continuity.inducted_head = self.incoming.history.inducted_head;
        }
        let key = build_key(PENDING_ACK_PREFIX, peer);
        match (std::mem::replace(&mut self.stored_pending_ack, self.pending_ack), self.pending_ack) {
            (stored, pending) if stored == pending => {}
            (_, None) => state.delete(&key),
            (stored, Some(ack)) => state.put_record(&key, &ack, stored.is_none()),
        }
        // The previous snapshot shares both states, so every change has replaced the allocation.
        if !Arc::ptr_eq(&self.incoming, &previous.incoming) {
            write_entry(state, &build_key(INCOMING_PREFIX, peer), (&self.incoming, &self.incoming.history), false);
        }
        if !Arc::ptr_eq(&self.outgoing, &previous.outgoing) {
            write_entry(state, &build_key(OUTGOING_PREFIX, peer), (&self.outgoing, &self.outgoing.continuity), false);
        }
        let head = self.outgoing.build_head(peer, accumulator, &self.incoming);
        self.is_changed = false;
        PairSnapshot {
            outgoing: self.outgoing.clone(),
            head,
            incoming: self.incoming.clone(),
            unacknowledged_bytes: self.unacknowledged_bytes,
            urgency: self.urgency,
            recent_segments,
        }
    }
}

/// The verified new messages of a slice, between [`Streams::begin_induction`] and [`Streams::finish_induction`].
#[derive(Debug)]
pub struct Induction {
    /// The messages, in order.
    pub messages: MessageList,
    /// The index of the first of `messages`.
    pub start_index: StreamIndex,
    source: GroupId,
    head: HeadId,
    /// The frontier after all of `messages`.
    frontier: Frontier,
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
        let (pairs, changed_peers, ack_deadlines, snapshot) = Default::default();
        let mut streams = Self { own_group, pairs, changed_peers, ack_deadlines, snapshot };
        streams.add_groups(registry, state).map(|()| streams)
    }

    /// Returns all that must equal the result of [`Self::load`] between two blocks. Urgency and cached segments are local.
    pub fn describe_stored_state(&self) -> impl std::fmt::Debug + use<> {
        let Self { own_group, pairs, changed_peers, ack_deadlines, snapshot } = self.clone();
        let pairs = Vec::from_iter(pairs.into_iter().map(|pair| Pair { urgency: Urgency::default(), ..pair }));
        let describe_snapshot = |pair: &Arc<PairSnapshot>| PairSnapshot {
            urgency: Urgency::default(),
            recent_segments: Vec::new(),
            ..PairSnapshot::clone(pair)
        };
        let snapshots = Vec::from_iter(snapshot.pairs.iter().map(describe_snapshot));
        (own_group, pairs, changed_peers, ack_deadlines, snapshots, snapshot.get_root())
    }

    /// Reads the streams with the groups that `registry` has gained. Each adds a leaf under the stream root.
    pub fn add_groups(&mut self, registry: &Registry, state: &impl StateRead) -> Result<(), StateError> {
        let StreamSnapshot { pairs: snapshots, tree } = Arc::make_mut(&mut self.snapshot);
        for (peer, _) in registry.iter_groups().skip(self.pairs.len()) {
            let pair = Pair::load(state, peer)?;
            self.ack_deadlines.extend(pair.pending_ack.map(|ack| (ack.deadline, peer)));
            let (outgoing, incoming) = (pair.outgoing.clone(), pair.incoming.clone());
            let head = outgoing.build_head(peer, outgoing.frontier.compute_accumulator(), &incoming);
            snapshots.push(Arc::new(PairSnapshot {
                head,
                outgoing,
                incoming,
                unacknowledged_bytes: pair.unacknowledged_bytes,
                urgency: pair.urgency,
                recent_segments: Vec::new(),
            }));
            self.pairs.push(pair);
        }
        *tree = MerkleTree::new(snapshots.iter().map(|pair| pair.head.compute_leaf()).collect());
        Ok(())
    }

    /// Starts to load all that a change of the streams with `peers` reads. Each pass follows the pointers that the previous
    /// one has requested, so the cache misses of different peers overlap.
    pub fn prefetch_pairs(&self, peers: impl Iterator<Item = GroupId> + Clone) {
        let pairs =
            peers.filter_map(|peer| self.pairs.get(peer.to_index()).zip(self.snapshot.pairs.get(peer.to_index())));
        for (pair, snapshot) in pairs.clone() {
            prefetch_value(pair);
            prefetch_value(&**snapshot);
        }
        for (pair, _) in pairs.clone() {
            prefetch_value(&*pair.outgoing);
            prefetch_value(&*pair.incoming);
            pair.segments.front().into_iter().chain(pair.segments.back()).for_each(prefetch_value);
        }
        for (pair, snapshot) in pairs {
            pair.outgoing.frontier.prefetch_roots();
            pair.incoming.frontier.prefetch_roots();
            prefetch_value(&pair.incoming.history.acknowledged_heads[..]);
            prefetch_value(&snapshot.recent_segments[..]);
        }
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
        self.push_message_with_hint(destination, message.as_ref(), is_response, false);
    }

    /// As [`Self::push_message`]. If `may_linger`, a server may hold the message back for a later slice.
    pub fn push_message_with_hint(
        &mut self,
        destination: GroupId,
        message: &[u8],
        is_response: bool,
        may_linger: bool,
    ) {
        assert_ne!(destination, self.own_group, "a group has no stream to itself");
        assert!(message.len() <= MAX_MESSAGE_BYTES, "message of {} bytes to group {destination}", message.len());
        if self.get_generation(destination) == RETIRED_GENERATION {
            return;
        }
        let pair = self.mark_changed(destination);
        let frontier = &mut Arc::make_mut(&mut pair.outgoing).frontier;
        if pair.new_segments.last().is_none_or(SegmentBuilder::is_full) {
            if let Some(segment) = pair.new_segments.last_mut() {
                segment.summary.digest = Some(truncate_accumulator(&frontier.compute_accumulator()));
            }
            pair.new_segments.push(SegmentBuilder::new(frontier.get_end_index()));
        }
        let response_bytes = if is_response { message.len() as u64 } else { 0 };
        pair.unacknowledged_response_bytes += response_bytes;
        let segment = pair.new_segments.last_mut().expect("a segment is open");
        let previous_bytes = segment.summary.message_bytes;
        segment.push_message(frontier, message, response_bytes);
        pair.unacknowledged_bytes += segment.summary.message_bytes - previous_bytes;
        pair.urgency.record_message(frontier.get_end_index(), message.len(), may_linger);
    }

    /// Calls [`Self::begin_induction`], and inducts and returns all new messages.
    pub fn induct_slice(
        &mut self,
        registry: &Registry,
        slice: &Slice,
        time: Timestamp,
    ) -> Result<MessageList, InductionError> {
        let Some(induction) = self.begin_induction(registry, slice)? else { return Ok(MessageList::default()) };
        let messages = induction.messages.clone();
        self.finish_induction(registry, induction, messages.iter().count() as u64, time);
        Ok(messages)
    }

    /// Applies the acknowledgement of `slice` and returns its messages that were not inducted before, if it has any.
    /// If its head proves a rollback of either group, both streams stop until [`Self::start_generation`].
    ///
    /// The caller must have verified [`Slice::get_signed_statement`] for this group.
    pub fn begin_induction(&mut self, registry: &Registry, slice: &Slice) -> Result<Option<Induction>, InductionError> {
        slice.check_addressing(registry, self.own_group)?;
        let (source, head) = (slice.source, &slice.head);
        let pair = self.pairs.get(source.to_index()).filter(|_| !registry.is_retired(source));
        let pair = pair.ok_or(SliceError::InvalidSource(source))?;
        let Continuity { generation, fault, .. } = pair.outgoing.continuity;
        if head.continuity.generation != generation {
            return Err(SliceError::WrongGeneration { actual: head.continuity.generation, expected: generation });
        }
        if let Some(fault) = fault {
            return Err(SliceError::Broken(fault));
        }
        if let Err(error) = pair.check_peer_head(self.snapshot.get_head(source).end_index, head) {
            if let SliceError::Broken(fault) = error {
                Arc::make_mut(&mut self.mark_changed(source).outgoing).continuity.fault = Some(fault);
            }
            return Err(error);
        }
        let new_messages = slice.verify_new_messages(&pair.incoming.frontier)?;
        let start_index = pair.incoming.frontier.get_end_index();
        if head.ack_index > pair.incoming.ack_index {
            let pair = self.mark_changed(source);
            pair.apply_ack(head);
            Arc::make_mut(&mut pair.incoming).trim_acknowledged_heads();
        }
        Ok(new_messages.map(|(messages, frontier)| Induction {
            messages,
            start_index,
            source,
            head: head.get_id(),
            frontier,
        }))
    }

    /// Returns the proof of the new message at `index` of `slice`, whose induction has begun and not finished.
    pub fn build_message_certificate(&self, slice: &Slice, index: StreamIndex) -> crate::MessageCertificate {
        let frontier = self.pairs[slice.source.to_index()].incoming.frontier.clone();
        crate::MessageCertificate::from_slice(slice, frontier, index)
    }

    /// Returns whether a slice of `source` with `head` would find the streams broken. A head of another generation proves nothing.
    pub fn is_broken_by(&self, source: GroupId, head: &StreamHead) -> bool {
        let Some(pair) = self.pairs.get(source.to_index()) else { return false };
        let result = pair.check_peer_head(self.snapshot.get_head(source).end_index, head);
        head.continuity.generation == pair.outgoing.continuity.generation
            && matches!(result, Err(SliceError::Broken(_)))
    }

    /// Inducts the first `message_count` messages of `induction`, which is the last one that has begun for its source. The
    /// others stay unacknowledged in the source, and a later slice delivers them again.
    pub fn finish_induction(&mut self, registry: &Registry, induction: Induction, message_count: u64, time: Timestamp) {
        if message_count == 0 {
            return;
        }
        let Induction { messages, source, head, frontier, .. } = induction;
        let pair = self.mark_changed(source);
        let incoming = Arc::make_mut(&mut pair.incoming);
        let mut message_bytes = messages.get_encoding().len() as u64;
        if incoming.frontier.get_end_index() + message_count == frontier.get_end_index() {
            incoming.frontier = frontier;
        } else {
            for message in messages.iter().take(message_count as usize) {
                incoming.frontier.push_message(message, |_| {});
            }
            message_bytes -= messages.skip_messages(message_count).get_encoding().len() as u64;
        }
        incoming.history.inducted_head = Some(head);
        incoming.trim_acknowledged_heads();
        incoming.inducted_bytes += message_bytes;
        let deadline = time.add_ms(registry.limits.stream_ack_delay_ms);
        let ack = pair.pending_ack.get_or_insert(PendingAck { deadline, message_bytes: 0 });
        ack.message_bytes += message_bytes;
        if ack.message_bytes >= registry.limits.stream_ack_bytes {
            ack.deadline = time;
        }
    }

    /// Discards both streams with `peer`, and starts empty ones. It must precede all other changes of its block.
    pub fn start_generation(&mut self, state: &mut impl StateWrite, peer: GroupId, generation: StreamGeneration) {
        let pair = self.mark_changed(peer);
        assert!(pair.new_segments.is_empty(), "generation {generation} starts after a message to group {peer}");
        pair.segments.iter().for_each(|segment| state.delete(&build_segment_key(peer, segment.start_index)));
        let continuity = Continuity { generation, ..Continuity::default() };
        let outgoing = Arc::new(OutgoingState { continuity, ..OutgoingState::default() });
        let stored_pending_ack = pair.stored_pending_ack;
        *pair = Pair { outgoing, stored_pending_ack, is_changed: true, ..Pair::default() };
    }

    /// Returns the generation of the streams with `peer`.
    pub fn get_generation(&self, peer: GroupId) -> StreamGeneration {
        self.pairs[peer.to_index()].outgoing.continuity.generation
    }

    /// Returns why the streams with `peer` are stopped, if they are.
    pub fn get_fault(&self, peer: GroupId) -> Option<StreamFault> {
        self.pairs[peer.to_index()].outgoing.continuity.fault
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

    /// Returns the size of the stored messages to `destination`, including those of the current block.
    pub fn get_unacknowledged_bytes(&self, destination: GroupId) -> u64 {
        self.pairs[destination.to_index()].unacknowledged_bytes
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
