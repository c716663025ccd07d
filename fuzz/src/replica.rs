//! A running replica that receives arbitrary messages from members, from another group and from a client.
//!
//! The seeds are what the replica receives in a run of the whole group, so mutations reach the code behind the
//! signature checks.

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use ssc_crypto::{RandomSource, ReplicaKeys, SigningKey};
use ssc_messaging::StreamMessage;
use ssc_replica::{Action, ClientId, PeerMessage, Replica, ReplicaConfig, ReplicaSettings};
use ssc_store::{BlobPart, MemoryFileSystem, SyncRequest, SyncResponse};
use ssc_types::*;

use crate::record::{encode_record, split_records};

/// The kinds of records below this one are messages of the member with that index.
const MEMBER_COUNT: u8 = 4;
const FOREIGN_REPLICA: u8 = 4;
pub(crate) const CLIENT: u8 = 5;
/// Advances the time by the first byte of the content, in units of [`TIME_STEP`].
const DELAY: u8 = 6;
const KIND_COUNT: u8 = 7;

const TIME_STEP: Duration = Duration::from_millis(10);
const START_TIME: Timestamp = Timestamp(1_000_000);
const GROUP: GroupId = GroupId(0);

static CLUSTER: LazyLock<(Arc<Registry>, Vec<Vec<ReplicaKeys>>)> = LazyLock::new(|| {
    let (registry, keys) = ssc_crypto::deal_cluster(&[MEMBER_COUNT.into(), 1], |id| id.to_string(), [2; 32]);
    (Arc::new(registry), keys)
});

fn get_sender_id(kind: u8) -> ReplicaId {
    ReplicaId { group: GroupId((kind / MEMBER_COUNT).into()), member: kind % MEMBER_COUNT }
}

struct Driver {
    replica: Replica,
    member: MemberIndex,
    now: Now,
    peer_messages: Vec<(ReplicaId, Bytes)>,
    server_messages: Vec<Bytes>,
}

impl Driver {
    fn start(member: MemberIndex) -> Self {
        let (registry, keys) = &*CLUSTER;
        let mut settings = ReplicaSettings::default();
        (settings.log.min_segment_bytes, settings.tree.cache_bytes) = (4 << 10, 64 << 10);
        let keys = keys[GROUP.to_index()][usize::from(member)].clone();
        let config = ReplicaConfig {
            protocol_version: ssc_types::PROTOCOL_VERSION,
            registry: registry.clone().into(),
            id: get_sender_id(member),
            keys: keys.into(),
            settings,
        };
        let (file_system, now) = (Arc::new(MemoryFileSystem::new()), Now { monotonic: TIME_STEP, wall: START_TIME });
        Replica::initialize(file_system.clone(), &config).unwrap();
        let mut replica = Replica::open(config, file_system, RandomSource::from_seed([member; 32]), now).unwrap();
        for kind in (0..=FOREIGN_REPLICA).filter(|kind| *kind != member) {
            replica.handle_peer_connected(now, get_sender_id(kind));
            let tip = codec::encode(&ssc_replica::PeerMessage::HistoryTip(Default::default()));
            assert_eq!(replica.handle_peer_message(now, get_sender_id(kind), tip).is_ok(), kind != FOREIGN_REPLICA);
        }
        Self { replica, member, now, peer_messages: Vec::new(), server_messages: Vec::new() }
    }

    fn handle_record(&mut self, kind: u8, content: &[u8]) {
        match kind % KIND_COUNT {
            DELAY => {
                self.now.monotonic += TIME_STEP * content.first().map_or(1, |count| u32::from(*count));
                self.now.wall = START_TIME.add_ms(self.now.monotonic.as_millis() as u64);
            }
            CLIENT => {
                let Ok(message) = codec::decode(content) else { return };
                self.replica.handle_client_message(self.now, ClientId(0), message);
            }
            kind if kind == self.member => return,
            kind => {
                _ = self.replica.handle_peer_message(self.now, get_sender_id(kind), Bytes::copy_from_slice(content));
            }
        }
        for _ in 0..1000 {
            self.replica.advance(self.now).expect("no message stops a replica");
            let has_run_job = self.perform_actions();
            if !has_run_job && self.replica.get_next_deadline().is_none_or(|deadline| deadline > self.now.monotonic) {
                return;
            }
        }
        panic!("the replica stays busy without input");
    }

    fn perform_actions(&mut self) -> bool {
        let mut has_run_job = false;
        while let Some(action) = self.replica.poll_action() {
            match action {
                Action::RunJob(job) => {
                    self.replica.handle_job_result(self.now, job.run());
                    has_run_job = true;
                }
                Action::SendPeer { peer, message, .. } => self.peer_messages.push((peer, message)),
                Action::SendClient { message, .. } => self.server_messages.push(message),
                _ => {}
            }
        }
        has_run_job
    }
}

/// Checks that no sequence of messages makes the replica panic, stop or spin. The first byte selects the member.
pub fn check_input(input: &[u8]) {
    let mut records = split_records(input);
    let Some((member, _)) = records.next() else { return };
    let mut driver = Driver::start(member % MEMBER_COUNT);
    records.take(200).for_each(|(kind, content)| driver.handle_record(kind, content));
}

fn build_submission(tag: u64, is_update: bool) -> Bytes {
    let (registry, key) = (&CLUSTER.0, SigningKey::from_seed([3; 32]));
    let mut names = (0..).map(|index| format!("dev/{index}").parse().unwrap());
    let service = names.find(|name| registry.route_service(name) == GROUP).unwrap();
    let call = MethodCall { service, method: "run".parse().unwrap(), argument: Bytes::from_static(&[0x80]) };
    let action = if is_update { ssc_types::Action::Update(call) } else { ssc_types::Action::Query(call) };
    let build_authentication = |signature| Some(Authentication::new(key.get_public_key(), signature));
    let (nonce, expiry) = (Nonce([tag as u8; 16]), START_TIME.add_ms(60_000));
    let mut request = Request { nonce, expiry, action, authentication: build_authentication(Signature::default()) };
    let signature = key.sign(&request.compute_id(registry.cluster, GROUP).build_statement(registry.cluster, GROUP));
    request.authentication = build_authentication(signature);
    codec::encode(&ClientMessage::Submit { tag, request })
}

/// Returns the messages that a short run of honest replicas does not have.
fn build_rare_messages() -> Vec<(u8, PeerMessage)> {
    let (digest, part) = (Digest([1; 32]), BlobPart::Chunk { blob: Digest([1; 32]), offset: 0, length: 10 });
    let slice = crate::execution::build_slice(&CLUSTER.0, &[b"message"], 0);
    let subscription =
        StreamMessage::Subscribe { subscription: 1, generation: 0, next_index: 0, ack_index: 0, window_bytes: 1000 };
    let stream_messages = [
        subscription,
        StreamMessage::ExtendWindow { released_bytes: 10 },
        StreamMessage::Probe { head: slice.clone(), ack_index: 0 },
        StreamMessage::Slice { subscription: 0, slice: slice.clone() },
    ];
    let member_messages = [
        PeerMessage::GetBlocks { start_height: 1 },
        PeerMessage::GetBatches { block: Some((1, digest)), digests: vec![digest] },
        PeerMessage::OfferBatch { digest, certified_height: 1 },
        PeerMessage::Trimmed { height: 9 },
        PeerMessage::BatchPart(ssc_replica::BatchPart { bytes: vec![0; 8].into(), ..Default::default() }),
        PeerMessage::Batch(codec::encode(&(0u64, Vec::<Request>::new(), vec![slice]))),
        PeerMessage::SyncRequest(SyncRequest { part, leases: [None, Some(CheckpointId::default())] }),
        PeerMessage::SyncResponse(SyncResponse { part, data: Some(Bytes::new()) }),
    ];
    let stream_messages = stream_messages.map(|message| (FOREIGN_REPLICA, PeerMessage::Stream(message)));
    member_messages.map(|message| (3, message)).into_iter().chain(stream_messages).collect()
}

/// Runs the group through requests and a view change. Returns the transcript of each member, and the replies.
fn record_run() -> (Vec<Vec<u8>>, Vec<Vec<u8>>) {
    let mut drivers: Vec<_> = (0..MEMBER_COUNT).map(Driver::start).collect();
    let mut transcripts: Vec<_> = (0..MEMBER_COUNT).map(|member| encode_record(member, &[])).collect();
    for round in 0..12 {
        let is_leader_silent = round >= 5;
        let delay = Bytes::from(vec![if is_leader_silent { 60 } else { 1 }]);
        let mut queue: VecDeque<_> = (0..MEMBER_COUNT).map(|member| (member, DELAY, delay.clone())).collect();
        match round {
            1 | 2 | 5 => queue.push_back((1, CLIENT, build_submission(round, round != 2))),
            3 => queue.push_back((1, CLIENT, codec::encode(&ClientMessage::GetStatus))),
            4 => queue.extend(build_rare_messages().iter().map(|(kind, message)| (1, *kind, codec::encode(message)))),
            _ => {}
        }
        while let Some((member, kind, content)) = queue.pop_front() {
            let driver = &mut drivers[usize::from(member)];
            transcripts[usize::from(member)].extend(encode_record(kind, &content));
            driver.handle_record(kind, &content);
            let messages = driver.peer_messages.drain(..);
            let delivered = messages.filter(|(peer, _)| peer.group == GROUP && !(is_leader_silent && member == 0));
            queue.extend(delivered.map(|(peer, message)| (peer.member, member, message)));
        }
    }
    let status = drivers[1].replica.get_status(drivers[1].now);
    assert!(status.view > 0 && status.height > 2, "the run does not reach a view change: {status:?}");
    (transcripts, drivers[1].server_messages.iter().map(|message| message.to_vec()).collect())
}

/// Returns what each member receives in a run of the group.
pub fn build_seeds() -> Vec<Vec<u8>> {
    record_run().0
}

pub(crate) fn list_server_messages() -> Vec<Vec<u8>> {
    record_run().1
}
