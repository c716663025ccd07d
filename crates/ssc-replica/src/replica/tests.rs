//! Faulty peers and slow disks against a group of 4 replicas whose messages and jobs take no time.

mod attestations;
mod catch_up;
mod clock;
mod divergence;
mod forks;
mod key_generation;
mod lagging;
mod module_loads;
mod recovery;
mod returning;
mod slow_disks;
mod slow_links;
mod speculation;

use ssc_consensus::Message;
use ssc_crypto::deal_cluster;
use ssc_execution::Payload;
use ssc_store::MemoryFileSystem;
use ssc_types::{
    Authentication, ClientMessage, DeclineReason, GroupId, Height, Limits, MemberIndex, MethodCall, Nonce, Registry,
    ReplicaId, Request, ServerMessage, Timestamp, codec,
};

use super::*;
use crate::dissemination::batch::{Batch, BatchList, FULL_BATCH_BYTES, MAX_BLOCK_COST_US};
use crate::dissemination::message::PeerMessage;
use crate::dissemination::unverified_batches::VerificationJob;
use crate::ingress::admission::Admission;
use crate::{ClientId, Job, JobLane};

const OPERATOR_KEYS: [ssc_types::PublicKey; 2] = [ssc_types::PublicKey([1; 32]), ssc_types::PublicKey([2; 32])];
const SECOND: Duration = Duration::from_secs(1);
const STEP_DURATION: Duration = Duration::from_micros(500);

/// Returns whether a message from the first member to the second is lost.
type MessageFilter = fn(usize, usize, &PeerMessage) -> bool;
/// Changes a message from the first member to the second.
type MessageRewriter = Box<dyn FnMut(usize, usize, &mut PeerMessage)>;

struct Group {
    replicas: Vec<Replica>,
    time: MonotonicTime,
    /// By how much all wall clocks have stepped forward.
    clock_step_ms: u64,
    is_dropped: MessageFilter,
    dropped_message_count: usize,
    rewrite_message: MessageRewriter,
    /// By member.
    execution_counts: [usize; 4],
    verification_counts: [usize; 4],
    /// The member whose log writes do not finish, and those writes.
    stalled_disk: Option<(usize, Vec<Job>)>,
    /// If set, it collects all jobs of member 3.
    held_jobs: Option<Vec<Job>>,
    /// By member, how long the execution of a block takes.
    execution_durations: [Duration; 4],
    /// By member, how long each job on the flush lane takes.
    flush_durations: [Duration; 4],
    /// Those executions and jobs, each with its end and its member.
    running_executions: Vec<(MonotonicTime, usize, Job)>,
    may_repeat_blocks: bool,
    request_count: u128,
    client_messages: Vec<(ClientId, ServerMessage)>,
}

fn build_id(index: usize) -> ReplicaId {
    ReplicaId { group: GroupId(0), member: index as MemberIndex }
}

impl Group {
    fn start() -> Self {
        Self::start_with_limits(Limits::default())
    }

    fn start_with_limits(limits: Limits) -> Self {
        Self::start_with_operators(limits, ssc_types::Operators::new(OPERATOR_KEYS))
    }

    fn start_with_operators(limits: Limits, operators: ssc_types::Operators) -> Self {
        Self::start_with_registry(|registry| Registry { limits, operators, ..registry })
    }

    fn start_with_registry(edit_registry: impl FnOnce(Registry) -> Registry) -> Self {
        let (registry, mut keys) = deal_cluster(&[4], |_| String::new(), [1; 32]);
        let registry = Arc::new(edit_registry(registry));
        let mut group = Self {
            replicas: Vec::new(),
            time: Duration::ZERO,
            clock_step_ms: 0,
            is_dropped: |_, _, _| false,
            dropped_message_count: 0,
            rewrite_message: Box::new(|_, _, _| {}),
            execution_counts: [0; 4],
            verification_counts: [0; 4],
            stalled_disk: None,
            held_jobs: None,
            execution_durations: [Duration::ZERO; 4],
            flush_durations: [Duration::ZERO; 4],
            running_executions: Vec::new(),
            may_repeat_blocks: false,
            request_count: 0,
            client_messages: Vec::new(),
        };
        let now = group.get_now();
        for (index, keys) in keys.remove(0).into_iter().enumerate() {
            let config = ReplicaConfig {
                protocol_version: ssc_types::PROTOCOL_VERSION,
                registry: registry.clone().into(),
                id: build_id(index),
                keys: keys.into(),
                settings: Default::default(),
            };
            let disk = Arc::new(MemoryFileSystem::new());
            Replica::initialize(disk.clone(), &config).unwrap();
            let mut replica = Replica::open(config, disk, RandomSource::from_seed([index as u8; 32]), now).unwrap();
            (0..4).filter(|peer| *peer != index).for_each(|peer| replica.handle_peer_connected(now, build_id(peer)));
            group.replicas.push(replica);
        }
        assert!(group.run_until(SECOND, |group| group.replicas.iter().all(|replica| replica.availability.is_serving)));
        group
    }

    fn get_now(&self) -> Now {
        Now { monotonic: self.time, wall: Timestamp(1_000_000 + self.clock_step_ms + self.time.as_millis() as u64) }
    }

    fn get_height(&self, index: usize) -> Height {
        self.replicas[index].get_applied_height().unwrap_or(0)
    }

    fn run_step(&mut self) {
        self.time += STEP_DURATION;
        let now = self.get_now();
        for (_, index, job) in self.running_executions.extract_if(.., |(end_time, ..)| *end_time <= now.monotonic) {
            self.replicas[index].handle_job_result(now, job.run());
        }
        for index in 0..self.replicas.len() {
            self.replicas[index].advance(now).unwrap();
            assert!(
                self.may_repeat_blocks || self.replicas[index].repeated_block_count == 0,
                "member {index} has diverged"
            );
            while let Some(action) = self.replicas[index].poll_action() {
                match (action, &mut self.stalled_disk) {
                    (Action::SendPeer { peer, message, .. }, _) => {
                        let peer = usize::from(peer.member);
                        let mut message = codec::decode(&message).unwrap();
                        (self.rewrite_message)(index, peer, &mut message);
                        if (self.is_dropped)(index, peer, &message) {
                            self.dropped_message_count += 1;
                        } else {
                            self.replicas[peer]
                                .handle_peer_message(now, build_id(index), codec::encode(&message))
                                .unwrap();
                        }
                    }
                    (Action::RunJob(job), Some((stalled, jobs)))
                        if *stalled == index && job.get_lane() == JobLane::Log =>
                    {
                        jobs.push(job);
                    }
                    (Action::RunJob(job), _) if let (3, Some(jobs)) = (index, &mut self.held_jobs) => jobs.push(job),
                    (Action::RunJob(job), _)
                        if job.get_lane() == JobLane::Execution && !self.execution_durations[index].is_zero() =>
                    {
                        self.running_executions.push((self.time + self.execution_durations[index], index, job));
                    }
                    (Action::RunJob(job), _)
                        if job.get_lane() == JobLane::Flush && !self.flush_durations[index].is_zero() =>
                    {
                        self.running_executions.push((self.time + self.flush_durations[index], index, job));
                    }
                    (Action::RunJob(job), _) => {
                        self.execution_counts[index] += usize::from(job.get_lane() == JobLane::Execution);
                        self.verification_counts[index] += usize::from(job.get_lane() == JobLane::Verification);
                        self.replicas[index].handle_job_result(now, job.run());
                    }
                    (Action::TrySaveKeys(_), _) => self.replicas[index].handle_key_save(true),
                    (Action::SendClient { client, message }, _) => {
                        self.client_messages.push((client, codec::decode(&message).unwrap()));
                    }
                    _ => {}
                }
            }
        }
    }

    fn run_until(&mut self, timeout: Duration, is_done: impl Fn(&Self) -> bool) -> bool {
        let deadline = self.time + timeout;
        while !is_done(self) && self.time < deadline {
            self.run_step();
        }
        is_done(self)
    }

    fn build_query(&mut self, argument_bytes: usize) -> Request {
        self.request_count += 1;
        let (service, method) = ("test/absent".parse().unwrap(), "read".parse().unwrap());
        Request {
            nonce: Nonce(self.request_count.to_le_bytes()),
            expiry: self.get_now().wall.add_ms(10_000),
            action: ssc_types::Action::Query(MethodCall { service, method, argument: vec![0; argument_bytes].into() }),
            authentication: None,
        }
    }

    fn sign_request(&self, request: &mut Request, key: &ssc_crypto::SigningKey) {
        let (cluster, sender) = (self.replicas[0].config.registry.cluster, key.get_public_key());
        request.authentication = Some(Authentication::new(sender, Default::default()));
        let statement = request.compute_id(cluster, GroupId(0)).build_statement(cluster, GroupId(0));
        request.authentication = Some(Authentication::new(sender, key.sign(&statement)));
    }

    fn build_batch(&mut self, request: Request) -> Batch {
        Batch::encode(0, Payload { requests: vec![(Default::default(), request)], ..Payload::default() })
    }

    /// Commits `block_count` blocks with one query each, which member 0 receives.
    fn commit_blocks(&mut self, block_count: usize, argument_bytes: usize) {
        for _ in 0..block_count {
            let (height, now, request) = (self.get_height(0), self.get_now(), self.build_query(argument_bytes));
            self.replicas[0].handle_client_message(now, ClientId(1), ClientMessage::Submit { tag: 0, request });
            assert!(self.run_until(SECOND, |group| group.get_height(0) > height), "no block after height {height}");
        }
    }

    /// Hands `message` from member 3 to member 1, and returns the size of the immediate responses.
    fn deliver_message(&mut self, message: &PeerMessage) -> usize {
        let (now, replica) = (self.get_now(), &mut self.replicas[1]);
        replica.handle_peer_message(now, build_id(3), codec::encode(message)).unwrap();
        let get_size = |action| if let Action::SendPeer { message, .. } = action { message.len() } else { 0 };
        std::iter::from_fn(|| replica.poll_action()).map(get_size).sum()
    }
}

#[test]
fn a_flood_of_requests_gets_a_bounded_response_and_the_budget_recovers() {
    let mut group = Group::start();
    group.commit_blocks(1, 1 << 20);
    assert!(group.run_until(SECOND, |group| group.get_height(1) == 1));
    let key = group.replicas[1].log.find_certified_key(1).unwrap();
    let digest = Batch::compute_digest(&group.replicas[1].log.read_batches(key).unwrap().unwrap()[0]);
    for (message, max_response_count) in [
        (PeerMessage::GetBatches { block: Some(key), digests: vec![digest] }, 20),
        (PeerMessage::GetBlocks { start_height: 1 }, 5000),
        (PeerMessage::Ping(1), 9000),
    ] {
        let response_count = (0..2 * max_response_count).filter(|_| group.deliver_message(&message) > 0).count();
        assert!((1..=max_response_count).contains(&response_count), "{response_count} responses to {message:?}");
        group.time += SECOND;
    }
}

#[test]
fn a_flood_of_requests_displaces_neither_another_client_nor_another_service() {
    let other_flow_tag = 1 << ssc_types::FLOW_INDEX_SHIFT;
    for (light_client, light_tag, is_for_one_service) in
        [(2, 0, false), (2, 0, true), (1, 0, true), (1, other_flow_tag, false)]
    {
        let mut group = Group::start();
        let settings = crate::ReplicaSettings { batch_cost_us: 200, queue_cost_us: 4000, ..Default::default() };
        group.replicas[1].clients.admission = Admission::new(&settings, 4);
        let mut submit_query = |client, tag, service: String| {
            let (now, mut request) = (group.get_now(), group.build_query(0));
            let ssc_types::Action::Query(call) = &mut request.action else { unreachable!() };
            call.service = service.parse().unwrap();
            group.replicas[1].handle_client_message(now, ClientId(client), ClientMessage::Submit { tag, request });
        };
        for tag in 1..2000 {
            submit_query(1, tag, format!("test/{}", if is_for_one_service { 0 } else { tag }));
        }
        submit_query(light_client, light_tag, "test/neighbour".into());
        let collect_reply_tags = |group: &Group| {
            let replies = group.client_messages.iter().flat_map(|(_, message)| match message {
                ServerMessage::Replies(replies) => &replies.replies[..],
                _ => &[],
            });
            Vec::from_iter(replies.map(|reply| reply.tag))
        };
        assert!(
            group.run_until(SECOND, |group| collect_reply_tags(group).contains(&light_tag)),
            "client {light_client}"
        );
        let is_flood_queued = !group.replicas[1].clients.request_queue.is_empty();
        assert!(is_flood_queued || (light_client, light_tag) == (1, 0), "the other client waited for the whole flood");
        let reasons = Vec::from_iter(group.client_messages.iter().filter_map(|(_, message)| match message {
            ServerMessage::Declined { reason, .. } => Some(*reason == DeclineReason::ServiceOverloaded),
            _ => None,
        }));
        assert!(reasons.contains(&is_for_one_service) && !reasons.contains(&!is_for_one_service));
    }
}

#[test]
fn a_service_without_outcomes_holds_at_most_half_of_the_waiters() {
    let mut group = Group::start();
    group.replicas[1].config.settings.max_waiter_count = 4;
    let submit_update = |group: &mut Group, service: &str| {
        let (now, mut request) = (group.get_now(), group.build_query(0));
        let call = MethodCall { service: service.parse().unwrap(), ..request.action.get_call().unwrap().clone() };
        request.action = ssc_types::Action::Update(call);
        group.sign_request(&mut request, &group.replicas[1].config.keys.identity);
        group.replicas[1].handle_client_message(now, ClientId(1), ClientMessage::Submit { tag: 0, request });
        group.run_until(SECOND / 20, |_| false);
        group.client_messages.drain(..).find_map(|(_, message)| match message {
            ServerMessage::Declined { reason, .. } => Some(reason),
            _ => None,
        })
    };
    for _ in 0..2 {
        group.is_dropped = |_, _, message| matches!(message, PeerMessage::Consensus(Message::Vote { .. }));
        let reasons = ["test/a", "test/a", "test/a", "test/b"].map(|service| submit_update(&mut group, service));
        assert_eq!(reasons, [None, None, Some(DeclineReason::ServiceOverloaded), None]);
        group.is_dropped = |_, _, _| false;
        assert!(group.run_until(10 * SECOND, |group| !group.replicas[1].clients.has_unanswered_requests()));
        group.client_messages.clear();
        assert!(group.run_until(10 * SECOND, |group| group.replicas[1].pool.is_empty()));
    }
}

#[test]
fn verification_does_not_wait_for_the_batch_of_a_member_on_standby() {
    for is_standby in [false, true] {
        let mut group = Group::start();
        let (now, request) = (group.get_now(), group.build_query(0));
        let batch = group.build_batch(request);
        let replica = &mut group.replicas[1];
        // Every member verifies a batch of the leader.
        replica.handle_peer_message(now, build_id(0), codec::encode(&PeerMessage::Batch(batch.encoded))).unwrap();
        replica.set_cpu_contention(0.1);
        replica.handle_load_report(
            now,
            2,
            crate::LoadReport { is_slow: is_standby, link_delays_us: vec![0; 4], ..Default::default() },
        );
        replica.advance(now).unwrap();
        let is_verification = |action| matches!(action, Action::RunJob(job) if job.get_lane() == JobLane::Verification);
        assert_eq!(std::iter::from_fn(|| replica.poll_action()).any(is_verification), is_standby);
    }
}

#[test]
fn a_repeated_digest_is_served_once() {
    let mut group = Group::start();
    let request = group.build_query(1 << 20);
    let batch = Arc::new(group.build_batch(request));
    group.replicas[1].pool.insert(group.time, 2, batch.clone());
    let response_bytes =
        group.deliver_message(&PeerMessage::GetBatches { block: None, digests: vec![batch.digest; 64] });
    assert_eq!(response_bytes / batch.encoded.len(), 1);
}

#[test]
fn the_sender_of_an_invalid_batch_is_ignored_for_a_while() {
    let mut group = Group::start();
    let sender = group.replicas[3].config.keys.identity.get_public_key();
    for (delay, expected_count) in [(Duration::ZERO, 1), (SECOND, 0), (10 * SECOND, 1)] {
        group.time += delay;
        let authentication = Some(Authentication::new(sender, [1; 64].into()));
        let request = Request { authentication, ..group.build_query(0) };
        let batch = group.build_batch(request);
        group.deliver_message(&PeerMessage::Batch(batch.encoded));
        assert_eq!(group.replicas[1].unverified_batches.iter_entries().count(), expected_count, "after {delay:?}");
        let now = group.get_now();
        let replica = &mut group.replicas[1];
        replica.unverified_batches.expire_waits(now.monotonic, 0, &[]);
        let batches = replica.unverified_batches.start_verification();
        let job = VerificationJob { batches, cluster: replica.config.registry.cluster, group: GroupId(0) };
        replica.handle_verdicts(now, job.run());
    }
}

#[test]
fn an_own_batch_of_the_smallest_slices_and_requests_is_valid() {
    let slice_cost_us = crate::dissemination::batch::estimate_cost_us(1, 0);
    for slice_count in [0, 1000, 2000, FULL_BATCH_BYTES / 216] {
        let request_cost_us = crate::dissemination::batch::limit_request_cost_us(u64::MAX, slice_count);
        let byte_cost_us =
            crate::dissemination::batch::estimate_cost_us(2, crate::dissemination::batch::MAX_BATCH_BYTES);
        assert!(slice_count as u64 * slice_cost_us + request_cost_us + byte_cost_us <= MAX_BLOCK_COST_US);
    }
}

#[test]
fn a_silent_peer_delays_a_catch_up_only_once() {
    let mut group = Group::start();
    group.is_dropped = |from, to, _| from == 3 || to == 3;
    group.commit_blocks(1000, 0);
    group.is_dropped = |_, to, message| to == 1 && matches!(message, PeerMessage::GetBatches { .. });
    group.dropped_message_count = 0;
    group.commit_blocks(1, 0);
    assert!(group.run_until(4 * SECOND, |group| group.get_height(3) > 1000), "height {}", group.get_height(3));
    // The silent peer gets its third of the first window of 64 blocks, and nothing of the later ones.
    assert!(group.dropped_message_count <= 22, "{} requests timed out", group.dropped_message_count);
}

#[test]
fn a_catch_up_fetches_the_certificate_of_every_block() {
    let mut group = Group::start();
    group.is_dropped = |from, to, _| from == 3 || to == 3;
    group.commit_blocks(100, 0);
    group.is_dropped = |_, _, _| false;
    group.commit_blocks(1, 0);
    assert!(group.run_until(SECOND, |group| group.get_height(3) > 100), "height {}", group.get_height(3));
    let log = &group.replicas[3].log;
    for height in 1..=100 {
        assert!(log.read_certificate(log.find_certified_key(height).unwrap()).unwrap().is_some(), "height {height}");
    }
}

#[test]
fn a_stalled_disk_bounds_the_log_buffer_and_the_replica_continues_after_it() {
    let mut group = Group::start();
    group.stalled_disk = Some((3, Vec::new()));
    group.commit_blocks(40, 1 << 20);
    let buffered_bytes = group.replicas[3].log.log.get_buffered_bytes();
    assert!(buffered_bytes < 20 << 20, "{buffered_bytes} bytes are buffered");
    let now = group.get_now();
    for job in group.stalled_disk.take().unwrap().1 {
        group.replicas[3].handle_job_result(now, job.run());
    }
    assert!(group.run_until(5 * SECOND, |group| group.get_height(3) >= 40), "height {}", group.get_height(3));
}

#[test]
fn views_without_a_certificate_leave_no_batches_of_abandoned_blocks_in_memory() {
    let mut group = Group::start();
    group.is_dropped = |_, _, message| matches!(message, PeerMessage::Consensus(Message::Vote { .. }));
    let (now, request) = (group.get_now(), group.build_query(0));
    group.replicas[0].handle_client_message(now, ClientId(1), ClientMessage::Submit { tag: 0, request });
    assert!(group.run_until(10 * SECOND, |group| group.replicas[1].consensus.get_status().view == 3));
    let lists: Vec<&BatchList> = group.replicas[1].window.blocks.values().map(|entry| &entry.list).collect();
    assert!(lists.len() <= 1 && lists.iter().all(|list| list.batches.is_empty()), "{lists:?}");
    group.is_dropped = |_, _, _| false;
    assert!(group.run_until(10 * SECOND, |group| group.replicas.iter().all(|replica| replica.pool.is_empty())));
}

#[test]
fn a_checkpoint_becomes_durable_only_after_its_certificate() {
    let mut group = Group::start_with_limits(Limits { flush_log_bytes: 8192, ..Limits::default() });
    let get_checkpoint_height =
        |group: &Group, index: usize| group.replicas[index].get_status(group.get_now()).checkpoint_height;
    group.stalled_disk = Some((3, Vec::new()));
    group.commit_blocks(14, 0);
    assert!(group.run_until(SECOND, |group| group.get_height(3) == 14 && get_checkpoint_height(group, 1) > 0));
    assert!(!group.run_until(SECOND / 10, |group| get_checkpoint_height(group, 3) > 0));

    let now = group.get_now();
    for job in group.stalled_disk.take().unwrap().1 {
        group.replicas[3].handle_job_result(now, job.run());
    }
    assert!(group.run_until(SECOND, |group| get_checkpoint_height(group, 3) > 0));
}

#[test]
fn remote_drain_needs_a_threshold_of_operators_and_a_remaining_quorum() {
    let mut group = Group::start();
    let send_drain = |group: &mut Group, index: usize, key| {
        let now = group.get_now();
        let result =
            group.replicas[index].handle_admin_command(now, Some(key), ssc_types::AdminCommand::SetDraining(true));
        result.map(|_| group.replicas[index].availability.is_draining()).map_err(|error| error.to_string())
    };
    for index in [2, 2, 3] {
        assert_eq!(send_drain(&mut group, index, OPERATOR_KEYS[0]), Ok(false));
    }
    assert_eq!(send_drain(&mut group, 2, OPERATOR_KEYS[1]), Ok(true));
    assert!(group.run_until(5 * SECOND, |group| group.replicas[3].load_balancer.is_standby(2, 0)));
    let error = send_drain(&mut group, 3, OPERATOR_KEYS[1]).unwrap_err();
    assert!(error.contains("needs 3 serving members and would keep 2"), "{error}");
    assert_eq!(send_drain(&mut group, 3, OPERATOR_KEYS[1]), Ok(false), "the refusal has ended the approvals");
    let own_key = group.replicas[3].config.get_group().members[3].key;
    assert_eq!(send_drain(&mut group, 3, own_key), Ok(true));
}

#[test]
fn a_member_with_a_stalled_disk_serves_but_reports_no_vote() {
    let mut group = Group::start();
    group.commit_blocks(2, 0);
    let start_height = group.get_height(0);
    group.stalled_disk = Some((3, Vec::new()));
    group.commit_blocks(2, 0);
    let (now, client) = (group.get_now(), ClientId(99));
    assert_eq!(group.replicas[3].get_status(now).phase, ssc_types::ReplicaPhase::Serving);
    for index in 0..4 {
        group.replicas[index].handle_client_message(now, client, ClientMessage::GetVotedHeight);
        group.run_step();
        let answer = group.client_messages.iter().rfind(|(recipient, _)| *recipient == client).unwrap();
        let ServerMessage::Admin(Ok(ssc_types::AdminReply::VotedHeight(height))) = answer.1 else {
            panic!("{answer:?}")
        };
        assert_eq!(height > start_height, index != 3, "member {index}");
    }
}

#[test]
fn operators_below_the_threshold_start_and_prolong_no_drain() {
    use ssc_types::{AdminCommand, DrainStep};

    let mut group = Group::start();
    let (now, replica) = (group.get_now(), &mut group.replicas[2]);
    let own_key = replica.config.keys.identity.get_public_key();
    let build_step = |step| (own_key, AdminCommand::Drain { holder: 1, step });
    let commands = [
        build_step(DrainStep::Hold),
        build_step(DrainStep::Release),
        (OPERATOR_KEYS[0], AdminCommand::SetDraining(false)),
        (OPERATOR_KEYS[0], AdminCommand::SetDraining(true)),
        (OPERATOR_KEYS[1], AdminCommand::SetDraining(true)),
    ];
    for sequence in 0..commands.len().pow(5) {
        let indices = [0, 1, 2, 3, 4].map(|position| sequence / commands.len().pow(position) % commands.len());
        let (mut is_held, mut approvals) = (false, [false; 2]);
        for index in [2].into_iter().chain(indices) {
            match index {
                0 | 1 => is_held = index == 0,
                2 => (is_held, approvals) = (false, [false; 2]),
                _ => approvals[index - 3] = true,
            }
            let (key, command) = commands[index].clone();
            replica.handle_admin_command(now, Some(key), command).unwrap();
            assert_eq!(replica.availability.is_draining(), is_held || approvals == [true; 2], "{indices:?}");
        }
    }
}

#[test]
fn a_replica_drains_until_its_last_holder_releases_it() {
    use ssc_types::{AdminCommand, DrainStep};

    let mut group = Group::start();
    let (now, replica) = (group.get_now(), &mut group.replicas[2]);
    let own_key = replica.config.keys.identity.get_public_key();
    let build_step = |holder, step| AdminCommand::Drain { holder, step };
    assert!(replica.handle_admin_command(now, Some(OPERATOR_KEYS[0]), build_step(1, DrainStep::Hold)).is_err());
    for (command, expected) in [
        (build_step(1, DrainStep::Hold), (true, true)),
        (build_step(2, DrainStep::Hold), (true, true)),
        (build_step(2, DrainStep::Release), (true, true)),
        (build_step(1, DrainStep::Poll), (true, true)),
        (build_step(1, DrainStep::Release), (true, false)),
        (build_step(3, DrainStep::Hold), (true, true)),
        (AdminCommand::SetDraining(false), (true, false)),
        (build_step(3, DrainStep::Poll), (false, false)),
        (AdminCommand::SetDraining(true), (true, true)),
        (build_step(3, DrainStep::Release), (true, true)),
    ] {
        let is_ok = replica.handle_admin_command(now, Some(own_key), command.clone()).is_ok();
        assert_eq!((is_ok, replica.availability.is_draining()), expected, "{command:?}");
    }
}
