//! Byzantine replicas. Each runs the production code behind an adversary that holds its keys and rewrites its traffic.

use std::sync::Arc;

use ssc_consensus::{
    Block, BlockContent, Lock, Message, Progress, Vote, build_timeout_statement, build_vote_statement,
};
use ssc_crypto::{KeyGeneration, KeyGenerationMessage, KeyGenerationPhase, SigningKey};
use ssc_messaging::{MessageList, Slice, StreamMessage};
use ssc_replica::{BatchList, BatchReference, PeerMessage, ReplicaConfig};
use ssc_store::BlobPart;
use ssc_types::{Bytes, Digest, ReplicaId, Request, RequestOutcome, Scope, ServerMessage, codec};

use crate::event::ProcessIndex;
use crate::random::Random;
use crate::simulation::Simulation;

const MAX_REPLAY_SAMPLE_SIZE: usize = 256;

/// How a Byzantine replica deviates from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behaviour {
    /// Two processes with the same keys and separate disks, each connected to some of the other replicas.
    Twin,
    /// Proposes different blocks to different peers, and understates its lock when it times out.
    Equivocator,
    /// Stays connected and drops its messages.
    Mute,
    /// Votes, and withholds its signature shares and the certificates that it aggregates.
    ShareWithholder,
    /// Sends invalid signature shares.
    ShareCorrupter,
    /// Serves no slices and orders none, while it stays subscribed.
    SliceWithholder,
    /// Alters the slices that it serves and orders, and signs false acknowledgements with its own key.
    SliceForger,
    /// Ignores requests for state chunks, blocks and batches.
    ChunkWithholder,
    /// Answers requests for state chunks, blocks and batches with altered data.
    ChunkForger,
    /// Ignores the batches of half of its peers, and so leaves them out of its blocks.
    Censor,
    /// Runs with a clock that is wrong by seconds to days.
    ClockSkewer,
    /// Tells starting peers that nothing has happened, and lagging peers that its log is trimmed.
    ProgressForger,
    /// Alters the outcomes that it sends to clients.
    ReplyForger,
    /// Starts its views from a stale parent, and proposes blocks with wrong times and oversized batches.
    InvalidProposer,
    /// Corrupts the bytes of any message, and sets its integers to extreme values.
    Fuzzer,
    /// Sends its earlier messages again, also to other recipients.
    Replayer,
    /// Deals a share of the next group key that one member cannot decrypt.
    FalseDealer,
    /// Forges the requests and slices of its batches, and attests those batches.
    FalseAttester,
}

impl Behaviour {
    #[rustfmt::skip]
    pub const ALL: [Self; 18] = [
        Self::Twin, Self::Equivocator, Self::Mute, Self::ShareWithholder, Self::ShareCorrupter, Self::SliceWithholder,
        Self::SliceForger, Self::ChunkWithholder, Self::ChunkForger, Self::Censor, Self::ClockSkewer, Self::ProgressForger,
        Self::ReplyForger, Self::InvalidProposer, Self::Fuzzer, Self::Replayer, Self::FalseDealer, Self::FalseAttester,
    ];
}

/// Controls the traffic of one process.
#[derive(Clone)]
pub struct Adversary {
    pub behaviour: Behaviour,
    key: SigningKey,
    pub scope: Scope,
    /// The share of its opportunities in which it deviates.
    deviation_probability: f64,
    clock_offset_ms: i64,
    /// Bit i is set if process i connects to this process and not to its twin.
    visibility_mask: u64,
    /// A sample of the messages that it has sent.
    sent_messages: Vec<Bytes>,
    /// The last certificate that it has sent in a progress report.
    stale_lock: Lock,
    /// The last batch that it has sent with invalid signatures.
    forged_batch_digest: Option<Digest>,
}

impl Adversary {
    pub fn new(random: &mut Random, behaviour: Behaviour, key: SigningKey, scope: Scope) -> Self {
        let clock_offset_ms = random.draw_scaled(1000, 1 << 28) as i64 * random.draw_item(&[-1, 1]);
        Self {
            behaviour,
            key,
            scope,
            deviation_probability: random.draw_item(&[0.2, 0.7, 1.0, 1.0]),
            clock_offset_ms: if behaviour == Behaviour::ClockSkewer { clock_offset_ms } else { 0 },
            visibility_mask: if behaviour == Behaviour::Twin { random.draw_u64() } else { u64::MAX },
            sent_messages: Vec::new(),
            stale_lock: Lock::Genesis,
            forged_batch_digest: None,
        }
    }

    /// Returns the adversary of the second process of a twin.
    pub fn create_twin(&self) -> Option<Self> {
        (self.behaviour == Behaviour::Twin).then(|| Self { visibility_mask: !self.visibility_mask, ..self.clone() })
    }

    pub fn get_clock_offset_ms(&self) -> i64 {
        self.clock_offset_ms
    }

    pub fn is_visible_to(&self, process: ProcessIndex) -> bool {
        self.visibility_mask >> process & 1 == 1
    }

    /// Returns whether the process never sees `message` from `sender`.
    pub fn should_ignore(&self, sender: ReplicaId, message: &[u8]) -> bool {
        let decode_message = || codec::decode(message).ok();
        match self.behaviour {
            Behaviour::Censor => {
                sender.member % 2 == 1
                    && matches!(decode_message(), Some(PeerMessage::Batch(_) | PeerMessage::BatchPart(_)))
            }
            Behaviour::SliceWithholder => {
                matches!(decode_message(), Some(PeerMessage::Stream(StreamMessage::Slice { .. })))
            }
            _ => false,
        }
    }

    /// Returns what `recipient` receives instead of `message`.
    pub fn rewrite_message(
        &mut self,
        random: &mut Random,
        recipient: ReplicaId,
        mut message: PeerMessage,
    ) -> Option<Bytes> {
        use Behaviour::*;
        use PeerMessage::{Batch, Blocks, Consensus, Stream, SyncResponse};
        match (self.behaviour, &mut message) {
            _ if !random.draw_bool(self.deviation_probability) => {}
            (Mute, _)
            | (
                ShareWithholder,
                Consensus(Message::Share { .. } | Message::Certified(_)) | PeerMessage::CoinShare { .. },
            )
            | (
                SliceWithholder,
                Stream(StreamMessage::Slice { .. } | StreamMessage::Probe { .. } | StreamMessage::ProbeReply(_)),
            )
            | (ChunkWithholder, SyncResponse(_) | Blocks { .. } | Batch(_) | Consensus(Message::Blocks(_))) => {
                return None;
            }
            (Fuzzer, _) if random.draw_bool(0.1) => return Some(fuzz_bytes(random, &codec::encode(&message))),
            // These behaviours have no other use for their batches.
            (Replayer | ReplyForger | ProgressForger | ShareWithholder | ShareCorrupter, Batch(batch))
                if let Some(copy) = copy_anonymous_updates(batch) =>
            {
                *batch = copy
            }
            (Replayer, _) => return Some(self.replay_message(random, codec::encode(&message))),
            (InvalidProposer, Consensus(message)) => self.alter_proposal(message),
            (FalseAttester, Batch(batch)) => {
                *batch = rewrite_batch(batch, |_, requests, slices| {
                    requests.iter_mut().for_each(|request| request.nonce.0[0] ^= 1);
                    slices.iter_mut().for_each(|slice| slice.head.ack_index += 1);
                });
                self.forged_batch_digest = Some(Digest(blake3::hash(batch).into()));
            }
            (FalseAttester, PeerMessage::Attestation(_) | PeerMessage::Ready(_) | PeerMessage::Load(_)) => {
                message = PeerMessage::Attestation(self.forged_batch_digest.as_slice().repeat(5));
            }
            (SliceForger, Batch(batch)) => *batch = self.forge_batch(batch),
            (SliceForger, Stream(StreamMessage::Slice { slice, .. })) if random.draw_bool(0.3) => {
                self.forge_acknowledgement(slice);
            }
            (Equivocator, Consensus(message)) => self.equivocate(random, recipient, message),
            (ShareCorrupter, PeerMessage::CoinShare { share, .. }) => share.points[1][random.draw_index(32)] ^= 1,
            (ShareCorrupter, Consensus(Message::Share { share: Some(share), .. })) => {
                share.0[random.draw_index(32)] ^= 1
            }
            (SliceForger, Stream(StreamMessage::Slice { slice, .. } | StreamMessage::Probe { head: slice, .. })) => {
                forge_slice(random, slice);
            }
            // A forged chunk list makes the requester avoid this replica before it asks for any chunk.
            (ChunkForger, SyncResponse(ssc_store::SyncResponse { part: BlobPart::ChunkList(_), .. }))
                if random.draw_bool(0.9) => {}
            (ChunkForger, SyncResponse(ssc_store::SyncResponse { data: Some(data), .. }) | Batch(data)) => {
                *data = corrupt_bytes(random, data);
            }
            (ChunkForger, Blocks { blocks, .. }) => {
                let index = random.draw_index(blocks.len());
                blocks[index] = alter_block(random, &blocks[index]);
            }
            (ProgressForger, Consensus(Message::ProbeResponse { progress, vote, .. })) => {
                **progress = Progress { certificate: None, lock: Lock::Genesis, timeout_certificate: None };
                *vote = None;
            }
            (ProgressForger, Blocks { blocks, .. }) => message = PeerMessage::Trimmed { height: blocks[0].height },
            _ => {}
        }
        Some(codec::encode(&message))
    }

    fn replay_message(&mut self, random: &mut Random, message: Bytes) -> Bytes {
        if self.sent_messages.len() == MAX_REPLAY_SAMPLE_SIZE {
            self.sent_messages.swap_remove(random.draw_index(MAX_REPLAY_SAMPLE_SIZE));
        }
        self.sent_messages.push(message.clone());
        if random.draw_bool(0.2) {
            self.sent_messages[random.draw_index(self.sent_messages.len())].clone()
        } else {
            message
        }
    }

    /// The change depends on the block alone, so that all recipients get the same one and can form a quorum.
    fn alter_proposal(&mut self, message: &mut Message) {
        match message {
            Message::Progress { progress, .. } => {
                self.stale_lock = progress
                    .certificate
                    .clone()
                    .map_or(Lock::Genesis, |certificate| Lock::Certified(certificate.into()));
            }
            Message::Proposal { block, justification } => {
                let mut content = BlockContent::clone(block);
                match (justification, self.stale_lock.get_block(), block.get_digest().0[0] % 8) {
                    (Some(justification), Some(parent), _) => {
                        justification.parent = self.stale_lock.clone();
                        (content.parent_view, content.parent_digest) = (parent.rank.view, parent.digest);
                        content.height = parent.rank.height + 1;
                    }
                    (.., 0) => content.time.0 = u64::MAX,
                    (.., 1) => content.time.0 -= 1000,
                    (.., 2) => {
                        let oversized = BatchReference { digest: block.get_digest(), size: u32::MAX };
                        content.payload = BatchList { batches: vec![oversized], ..Default::default() }.encode();
                    }
                    _ => {}
                }
                *block = Arc::new(Block::new(content));
            }
            _ => {}
        }
    }

    fn equivocate(&self, random: &mut Random, recipient: ReplicaId, message: &mut Message) {
        match message {
            Message::Proposal { block, .. } if recipient.member.is_multiple_of(3) => {
                *block = alter_block(random, block)
            }
            Message::Timeout { view, lock, signature } => {
                *lock = Lock::Genesis;
                *signature = self.key.sign(&build_timeout_statement(&self.scope, *view, lock.get_rank()));
            }
            Message::Vote { vote: Vote { block, signature }, .. } if random.draw_bool(0.3) => {
                block.digest.0[0] ^= u8::from(random.draw_bool(0.5));
                *signature = self.key.sign(&build_vote_statement(&self.scope, block));
                block.rank.view += u64::from(random.draw_bool(0.5));
            }
            _ => {}
        }
    }

    /// Acknowledges one more message in `slice`, under a valid signature by the adversary's own key.
    fn forge_acknowledgement(&self, slice: &mut Slice) {
        slice.head.ack_index += 1;
        let signed = slice.get_signed_statement(self.scope.cluster, slice.head.destination);
        slice.signature = self.key.sign(&signed.expect("the production code builds well-formed slices").statement);
        slice.key = self.key.get_public_key();
    }

    /// Alters each slice so that its signature is valid and only induction can refuse it.
    fn forge_batch(&self, batch: &[u8]) -> Bytes {
        rewrite_batch(batch, |serial_number, _, slices| {
            for slice in slices {
                if slice.messages.get_encoding().len() > 8 && serial_number.is_multiple_of(2) {
                    let mut messages = slice.messages.get_encoding().to_vec();
                    messages[slice.messages.get_encoding().len() - 8] ^= 1;
                    slice.messages = MessageList::new(messages);
                } else {
                    self.forge_acknowledgement(slice);
                }
            }
        })
    }

    /// Replaces the own dealing, if `message` ends with it, by one that encrypts a share with the wrong key.
    pub fn corrupt_dealing(&self, config: &ReplicaConfig, transcript: &KeyGeneration, message: Bytes) -> Bytes {
        let is_due = self.behaviour == Behaviour::FalseDealer && transcript.get_phase() == KeyGenerationPhase::Dealing;
        let Some(pending) = config.keys.pending_secret.as_ref().filter(|_| is_due) else { return message };
        let build_dealing = |transcript| Some(codec::encode(&pending.secret.build_message(transcript, &self.key)?));
        let dealing = build_dealing(transcript);
        let Some(prefix) = dealing.and_then(|dealing| message.strip_suffix(&dealing[..])) else { return message };
        let mut altered = serde_json::to_value(transcript).expect("a transcript has a JSON form");
        let dealer = usize::from(config.id.member);
        let recipient = (dealer + 1) % transcript.get_members().len();
        // An excused member announces no keys.
        let Some(key) = altered.pointer_mut(&format!("/announcements/{recipient}/{dealer}")) else { return message };
        *key = serde_json::json!(vec![9; 32]);
        let altered = serde_json::from_value(altered).expect("the altered key has the same form");
        [prefix, &build_dealing(&altered).expect("the dealer still owes its dealing")].concat().into()
    }

    /// Returns what a client receives instead of the encoded `reply`.
    pub fn rewrite_reply(&self, random: &mut Random, reply: Bytes) -> Bytes {
        match codec::decode(&reply) {
            Ok(ServerMessage::Replies(mut replies)) if self.behaviour == Behaviour::ReplyForger => {
                let index = random.draw_index(replies.replies.len());
                match random.draw_index(3) {
                    0 => replies.replies[index].outcome = RequestOutcome::Expired,
                    1 => replies.replies[index].tag ^= 1,
                    _ => replies.header.height += 1,
                }
                codec::encode(&ServerMessage::Replies(replies))
            }
            _ => reply,
        }
    }
}

type ControlMessages = (
    Vec<ssc_types::RegistryRecord>,
    Option<KeyGenerationMessage>,
    Option<ssc_replica::DiskReport>,
    Vec<ssc_crypto::CoinProof>,
);
type BatchContent = (u64, Vec<Request>, Vec<Slice>, ControlMessages);

/// Returns `batch` after `alter_entries` has got its serial number, requests and slices.
fn rewrite_batch(batch: &[u8], alter_entries: impl FnOnce(u64, &mut Vec<Request>, &mut [Slice])) -> Bytes {
    let (serial_number, mut requests, mut slices, rest): BatchContent =
        codec::decode(batch).expect("a batch is a serial number, requests, slices and control messages");
    alter_entries(serial_number, &mut requests, &mut slices);
    codec::encode(&(serial_number, requests, slices, rest))
}

/// Returns `batch` with a valid copy of each of its anonymous updates, if it has any.
fn copy_anonymous_updates(batch: &[u8]) -> Option<Bytes> {
    let altered = rewrite_batch(batch, |_, requests, _| {
        let mut copies = requests.clone();
        copies.retain(|request| request.get_sender().is_none() && !request.action.is_read());
        copies.iter_mut().for_each(|request| request.nonce.0[0] ^= 1);
        requests.extend(copies);
    });
    (altered.len() > batch.len()).then_some(altered)
}

/// Returns the requests in the encoded `message`, if that is a well-formed batch.
pub fn list_requests(message: &[u8]) -> Vec<Request> {
    let Ok(PeerMessage::Batch(batch)) = codec::decode(message) else { return Vec::new() };
    codec::decode::<BatchContent>(&batch).map(|(_, requests, ..)| requests).unwrap_or_default()
}

fn corrupt_bytes(random: &mut Random, bytes: &[u8]) -> Bytes {
    let mut bytes = bytes.to_vec();
    match random.draw_index(4) {
        _ if bytes.is_empty() => bytes.push(0),
        0 => bytes.truncate(random.draw_index(bytes.len())),
        1 => bytes.push(0),
        _ => {
            let index = random.draw_index(bytes.len());
            bytes[index] ^= 1 << random.draw_index(8);
        }
    }
    bytes.into()
}

/// Corrupts `bytes`, or replaces one of the first varints, which hold views, heights and indices, by an extreme value.
fn fuzz_bytes(random: &mut Random, bytes: &[u8]) -> Bytes {
    if random.draw_bool(0.3) {
        return corrupt_bytes(random, bytes);
    }
    let start = random.draw_scaled(1, bytes.len() as u64) as usize % bytes.len();
    let length = bytes[start..].iter().position(|byte| byte & 0x80 == 0).map_or(1, |index| index + 1);
    let value = codec::encode(&random.draw_item(&[0, 1, 100, u64::from(u32::MAX), u64::MAX - 1, u64::MAX, u64::MAX]));
    [&bytes[..start], &value, &bytes[start + length..]].concat().into()
}

/// Returns another block of the same rank and parent.
fn alter_block(random: &mut Random, block: &Block) -> Arc<Block> {
    let mut content = BlockContent::clone(block);
    let mut list: BatchList = codec::decode(&content.payload).unwrap_or_default();
    match random.draw_index(4) {
        0 => list.batches.reverse(),
        1 => list.batches.extend_from_within(..),
        2 => _ = list.batches.pop(),
        _ => {}
    }
    content.time = content.time.add_ms(1);
    content.payload = codec::encode(&list);
    Arc::new(Block::new(content))
}

fn forge_slice(random: &mut Random, slice: &mut Slice) {
    match random.draw_index(7) {
        0 => slice.messages = MessageList::new(corrupt_bytes(random, slice.messages.get_encoding())),
        1 => slice.messages = MessageList::default(),
        2 => slice.start_index ^= 1,
        3 => slice.head.ack_index += 1,
        4 => slice.head.end_index += 1,
        5 => slice.head.destination.0 ^= 1,
        _ => slice.body_digest.0[0] ^= 1,
    }
}

impl Simulation {
    /// Moves some replicas from each twin to the other.
    pub fn reassign_twins(&mut self) {
        let moved_mask = self.random.draw_u64() & self.random.draw_u64();
        let adversaries = self.processes.iter_mut().filter_map(|process| process.adversary.as_mut());
        adversaries
            .filter(|adversary| adversary.behaviour == Behaviour::Twin)
            .for_each(|twin| twin.visibility_mask ^= moved_mask);
    }
}
