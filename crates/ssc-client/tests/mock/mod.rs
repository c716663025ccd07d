//! A mock group on real sockets. Each member has a scripted behaviour, and every method echoes its argument.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use ssc_crypto::{MerkleTree, RegistryHistory, SigningKey, deal_cluster};
use ssc_transport::{ConnectionId, Endpoint, EndpointSettings, EventKind, Priority};
use ssc_types::*;

/// What a member does with a request.
#[derive(Clone, Debug)]
#[allow(dead_code, reason = "the load example uses only `Echo`")]
pub enum Behaviour {
    Echo,
    /// Echoes, and reports to be on standby.
    Standby,
    Certify(RequestOutcome),
    /// Certifies the echo, and then alters the message.
    Forge(fn(&mut CertifiedReplies)),
    Decline(DeclineReason),
    Stall,
    /// Stalls this request and all later ones of its member.
    StallMember,
    /// Echoes only requests below [`MIN_PACED_REQUEST_BYTES`].
    StallLargeRequests,
    /// Echoes after this delay.
    Delay(Duration),
    /// Like `Delay`, but sends bytes meanwhile, as a slow link does during a large reply.
    SlowTransfer(Duration),
    Close,
    SendGarbage,
    /// Does what the function returns for the request.
    Select(fn(&Request) -> Behaviour),
}

pub struct Script {
    /// By member.
    pub behaviours: Vec<Behaviour>,
    /// The next requests get these behaviours instead, last first, whichever member receives them.
    pub next_behaviours: Vec<Behaviour>,
    /// The member and the request of each attempt, or `None` to record nothing.
    pub attempts: Option<Vec<(usize, Request)>>,
    /// If set, the requests that have stalled get the current behaviours of their members. That clears it.
    pub resumes_stalled_requests: bool,
    /// The connection of each entry of `attempts`.
    pub attempt_connections: Vec<ConnectionId>,
    /// The records that the members have received, or get before they read their next request.
    pub history: RegistryHistory,
    /// The member and the ID of each connection that has sent a message.
    connections: HashSet<(usize, ConnectionId)>,
    /// These are closed before the members get new records of `history`.
    closing_connections: Vec<(usize, ConnectionId)>,
}

#[allow(dead_code, reason = "only the tests of registry records use it")]
impl Script {
    /// Adds an update to the registry of this group. A client learns of it only on a new connection.
    pub fn disconnect_clients_and_update_registry(&mut self) {
        self.closing_connections.extend(self.connections.drain());
        let changes = vec![RegistryChange::SetMonitors { keys: vec![SigningKey::generate().get_public_key()] }];
        let (update, key) = (RegistryUpdate::new(self.history.get_registry(), changes), build_operator_key());
        let signatures = [(key.get_public_key(), key.sign(&update.build_statement()))].into();
        self.history.add_record(RegistryRecord::Update(SignedUpdate { update, signatures })).unwrap();
    }
}

fn build_operator_key() -> SigningKey {
    SigningKey::from_seed([1; 32])
}

#[allow(dead_code, reason = "not all tests poll")]
pub async fn wait_until(description: &str, is_done: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_done() {
        assert!(Instant::now() < deadline, "expected within 60 s: {description}");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

pub struct MockGroup {
    script: Arc<Mutex<Script>>,
    is_stopping: Arc<AtomicBool>,
}

impl MockGroup {
    pub fn lock_script(&self) -> MutexGuard<'_, Script> {
        self.script.lock().unwrap()
    }
}

impl Drop for MockGroup {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
    }
}

/// Starts one thread per group, which certifies a block every `block_interval` with the requests of the previous one.
pub fn start_cluster(group_sizes: &[usize], block_interval: Duration) -> (Registry, Vec<MockGroup>) {
    let (mut registry, keys) = deal_cluster(group_sizes, |_| String::new(), rand::random());
    registry.operators = Operators::new([build_operator_key().get_public_key()]);
    let dealt_registry = Arc::new(registry.clone());
    let mut groups = Vec::new();
    for ((id, group), keys) in (0..).map(GroupId).zip(&mut registry.groups).zip(&keys) {
        let mut endpoints = Vec::new();
        for ((member, entry), keys) in (0..).zip(&mut group.members).zip(keys) {
            let identity = Some((ReplicaId { group: id, member }, &keys.identity));
            let mut endpoint = Endpoint::new(dealt_registry.clone(), identity, EndpointSettings::default()).unwrap();
            entry.address = endpoint.listen(([127, 0, 0, 1], 0).into()).unwrap().to_string();
            endpoints.push(endpoint);
        }
        let key = SigningKey::generate();
        group.key = key.get_public_key();
        let script = Script {
            behaviours: vec![Behaviour::Echo; keys.len()],
            next_behaviours: Vec::new(),
            attempts: Some(Vec::new()),
            resumes_stalled_requests: false,
            attempt_connections: Vec::new(),
            history: dealt_registry.clone().into(),
            connections: HashSet::new(),
            closing_connections: Vec::new(),
        };
        let handle = MockGroup { script: Arc::new(script.into()), is_stopping: Arc::default() };
        let (script, is_stopping) = (handle.script.clone(), handle.is_stopping.clone());
        let mut server = Server {
            scope: dealt_registry.get_scope(id),
            key,
            endpoints,
            height: 0,
            leaves: Vec::new(),
            answers: Vec::new(),
            delayed_requests: Vec::new(),
            stalled_requests: Vec::new(),
            slow_transfers: Vec::new(),
        };
        std::thread::spawn(move || {
            while !is_stopping.load(Ordering::Relaxed) {
                server.certify_block();
                server.read_requests(&mut script.lock().unwrap());
                std::thread::sleep(block_interval);
            }
        });
        groups.push(handle);
    }
    (registry, groups)
}

fn build_status(replica: ReplicaId) -> ReplicaStatus {
    ReplicaStatus {
        replica,
        phase: ReplicaPhase::Serving,
        epoch: 0,
        member_count: 4,
        awaited_members: Vec::new(),
        view: 0,
        leader: 0,
        height: 0,
        block_time: Timestamp(0),
        time: Timestamp(0),
        clock: ClockStatus::default(),
        checkpoint_height: 0,
        connected_peers: Vec::new(),
        broken_streams: Vec::new(),
        state_bytes: 0,
        sync: None,
        registry_version: 1,
        protocol_version: PROTOCOL_VERSION,
    }
}

struct Answer {
    destination: (usize, ConnectionId),
    reply: Reply,
    is_standby: bool,
    forge: Option<fn(&mut CertifiedReplies)>,
}

struct Server {
    scope: Scope,
    key: SigningKey,
    endpoints: Vec<Endpoint>,
    height: Height,
    leaves: Vec<Digest>,
    answers: Vec<Answer>,
    delayed_requests: Vec<(Instant, (usize, ConnectionId), RequestTag, Request)>,
    stalled_requests: Vec<((usize, ConnectionId), RequestTag, Request)>,
    /// The end and the destination of each [`Behaviour::SlowTransfer`].
    slow_transfers: Vec<(Instant, (usize, ConnectionId))>,
}

impl Server {
    fn read_requests(&mut self, script: &mut Script) {
        let due_requests = Vec::from_iter(self.delayed_requests.extract_if(.., |(time, ..)| *time <= Instant::now()));
        for (_, destination, tag, request) in due_requests {
            self.handle_request(destination, tag, &request, Behaviour::Echo);
        }
        if std::mem::take(&mut script.resumes_stalled_requests) {
            for (destination, tag, request) in std::mem::take(&mut self.stalled_requests) {
                self.handle_request(destination, tag, &request, script.behaviours[destination.0].clone());
            }
        }
        self.slow_transfers.retain(|(time, _)| *time > Instant::now());
        for (_, (member, connection)) in &self.slow_transfers {
            let message = ServerMessage::LeasesEnded("dev/other".parse().unwrap());
            self.endpoints[*member].send(*connection, codec::encode(&message), Priority::Bulk);
        }
        script.closing_connections.drain(..).for_each(|(member, connection)| self.endpoints[member].close(connection));
        for member in 0..self.endpoints.len() {
            self.endpoints[member].merge_history(&script.history);
            self.endpoints[member].wait(Some(Duration::ZERO)).unwrap();
            while let Some(event) = self.endpoints[member].poll_event() {
                let EventKind::Message(message) = event.kind else { continue };
                script.connections.insert((member, event.connection));
                let message = codec::decode(&message).unwrap();
                if matches!(message, ClientMessage::GetStatus) {
                    let status = build_status(ReplicaId { group: self.scope.group, member: member as MemberIndex });
                    let answer = codec::encode(&ServerMessage::Status(status.into()));
                    self.endpoints[member].send(event.connection, answer, Priority::Bulk);
                } else if matches!(message, ClientMessage::Backup(_)) {
                    let answer = ServerMessage::Admin(Ok(AdminReply::Data(vec![0; BACKUP_PART_BYTES].into())));
                    self.endpoints[member].send(event.connection, codec::encode(&answer), Priority::Bulk);
                } else if let ClientMessage::Submit { tag, request } = message {
                    let behaviour = script.next_behaviours.pop().unwrap_or_else(|| script.behaviours[member].clone());
                    if matches!(behaviour, Behaviour::StallMember) {
                        script.behaviours[member] = Behaviour::Stall;
                    }
                    self.handle_request((member, event.connection), tag, &request, behaviour);
                    if let Some(attempts) = &mut script.attempts {
                        attempts.push((member, request.clone()));
                        script.attempt_connections.push(event.connection);
                    }
                }
            }
            script.history.merge(self.endpoints[member].get_history());
            self.endpoints[member].flush();
        }
    }

    fn handle_request(
        &mut self,
        destination: (usize, ConnectionId),
        tag: RequestTag,
        request: &Request,
        behaviour: Behaviour,
    ) {
        let (endpoint, connection) = (&mut self.endpoints[destination.0], destination.1);
        let echo = RequestOutcome::Completed(CallOutcome::Replied(match &request.action {
            Action::Update(call) | Action::Query(call) => call.argument.clone(),
            _ => Bytes::new(),
        }));
        let is_standby = matches!(behaviour, Behaviour::Standby);
        let (outcome, forge) = match behaviour {
            Behaviour::StallLargeRequests if request.measure_queued_bytes() >= MIN_PACED_REQUEST_BYTES => return,
            Behaviour::Echo | Behaviour::Standby | Behaviour::StallLargeRequests => (echo, None),
            Behaviour::Certify(outcome) => (outcome, None),
            Behaviour::Forge(forge) => (echo, Some(forge)),
            Behaviour::Decline(reason) => {
                return endpoint.send(
                    connection,
                    codec::encode(&ServerMessage::Declined { tag, reason }),
                    Priority::Bulk,
                );
            }
            Behaviour::Stall | Behaviour::StallMember => {
                return self.stalled_requests.push((destination, tag, request.clone()));
            }
            Behaviour::Delay(delay) => {
                return self.delayed_requests.push((Instant::now() + delay, destination, tag, request.clone()));
            }
            Behaviour::SlowTransfer(delay) => {
                self.slow_transfers.push((Instant::now() + delay, destination));
                return self.handle_request(destination, tag, request, Behaviour::Delay(delay));
            }
            Behaviour::Select(select) => return self.handle_request(destination, tag, request, select(request)),
            Behaviour::Close => return endpoint.close(connection),
            Behaviour::SendGarbage => return endpoint.send(connection, vec![0xff; 9].into(), Priority::Bulk),
        };
        let leaf_index = self.leaves.len() as u32;
        self.leaves
            .push(outcome.compute_leaf(&request.compute_id(self.scope.cluster, self.scope.group), &request.nonce));
        self.answers.push(Answer { destination, reply: Reply { tag, leaf_index, outcome }, forge, is_standby });
    }

    fn certify_block(&mut self) {
        if self.answers.is_empty() {
            return;
        }
        // The leaf of another client, so that every proof has a node.
        self.leaves.push(Digest([7; 32]));
        let tree = MerkleTree::new(std::mem::take(&mut self.leaves));
        self.height += 1;
        let header = Header { height: self.height, reply_root: tree.get_root(), ..Header::default() };
        let signature = self.key.sign(&self.scope.build_statement(Purpose::Header, &header.compute_digest()));
        for answers in std::mem::take(&mut self.answers).chunk_by(|left, right| left.destination == right.destination) {
            let replies = Vec::from_iter(answers.iter().map(|answer| answer.reply.clone()));
            let proof = tree.build_proof(&Vec::from_iter(replies.iter().map(|reply| reply.leaf_index)));
            let mut replies = CertifiedReplies {
                header: header.summarize(),
                signature,
                leaf_count: tree.get_leaf_count(),
                replies,
                proof,
            };
            answers[0].forge.inspect(|forge| forge(&mut replies));
            let (member, connection) = answers[0].destination;
            self.endpoints[member].send(connection, codec::encode(&ServerMessage::Replies(replies)), Priority::Bulk);
            if answers[0].is_standby {
                self.endpoints[member].send(connection, codec::encode(&ServerMessage::Standby), Priority::Bulk);
            }
        }
    }
}
