//! The event loop that drives the nodes of one group.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ssc_consensus::{
    Action, Block, Consensus, ConsensusConfig, ConsensusSettings, ConsensusStatus, MAX_UNCERTIFIED_BLOCKS, Message,
    Phase, Rank, Recipient,
};
use ssc_crypto::{ReplicaKeys, deal_cluster};
use ssc_types::{Bytes, Certificate, GroupId, Header, Height, MemberIndex, Now, Registry, Timestamp, codec};

use crate::byzantine::Behaviour;
use crate::checker::Checker;
use crate::network::{Delays, Link};
use crate::node::{Node, Process, Record, compute_header};

pub const START_TIME_MS: i64 = 1_000_000_000;

enum Event {
    Deliver { from: usize },
    Wake,
    Synced { length: usize },
    FetchPayload(Arc<Block>),
    Executed(Box<Header>),
    ExecuteBlocking(Box<Header>),
    Applied(Height),
    CatchUp,
}

pub struct Cluster {
    pub registry: Registry,
    pub keys: Vec<ReplicaKeys>,
    pub settings: ConsensusSettings,
    pub delays: Delays,
    pub generator: ChaCha8Rng,
    pub time: Duration,
    /// The node of each member by its index, followed by the second node of each twin.
    pub nodes: Vec<Node>,
    /// By sending node, then by receiving node.
    pub links: Vec<Vec<Link>>,
    pub checker: Checker,
    pub message_count: usize,
    /// Makes each clock response repeat the time of its request. No clock is then corrected, as on a faulty member.
    pub hides_clock_offsets: bool,
    /// Work exists at a node while it has not committed this height.
    pub target_height: Height,
    /// By time and sequence number: the node, its start count and the event.
    events: BTreeMap<(Duration, u64), (usize, u32, Event)>,
    event_count: u64,
}

impl Cluster {
    /// Starts one node per entry of `behaviours`, and a second one for each twin.
    pub fn start(behaviours: &[Behaviour], settings: ConsensusSettings, delays: Delays, seed: u64) -> Self {
        let (registry, mut keys) = deal_cluster(&[behaviours.len()], |_| String::new(), [1; 32]);
        let members = (0..).zip(behaviours.iter().copied());
        let twins = members.clone().filter(|(_, behaviour)| *behaviour == Behaviour::Twin);
        let nodes: Vec<_> = members.chain(twins).map(|(member, behaviour)| Node::new(member, behaviour)).collect();
        let mut cluster = Self {
            registry,
            keys: keys.remove(0),
            settings,
            delays,
            generator: ChaCha8Rng::seed_from_u64(seed),
            time: Duration::ZERO,
            links: vec![vec![Link::default(); nodes.len()]; nodes.len()],
            nodes,
            checker: Checker::default(),
            message_count: 0,
            hides_clock_offsets: false,
            target_height: 0,
            events: BTreeMap::new(),
            event_count: 0,
        };
        (0..cluster.nodes.len()).for_each(|index| cluster.start_node(index));
        cluster
    }

    pub fn get_now(&self, index: usize) -> Now {
        let wall_ms = START_TIME_MS + self.time.as_millis() as i64 + self.nodes[index].clock_offset_ms;
        Now { monotonic: self.time, wall: Timestamp(wall_ms as u64) }
    }

    pub fn get_status(&self, index: usize) -> Option<ConsensusStatus> {
        Some(self.nodes[index].process.as_ref()?.consensus.get_status())
    }

    pub fn is_active(&self, index: usize) -> bool {
        self.get_status(index).is_some_and(|status| status.phase == Phase::Active)
    }

    pub fn get_committed_height(&self) -> Height {
        self.checker.committed_headers.len() as Height
    }

    pub fn describe_nodes(&self) -> String {
        let describe_node = |(index, node): (usize, &Node)| {
            let safety = node.process.as_ref().map(|process| process.consensus.get_safety_record());
            let safety = safety.map(|record| (record.has_timed_out, record.highest_vote, record.lock.get_rank()));
            format!("node {index}, {:?}: {:?}, {safety:?}\n", node.behaviour, self.get_status(index))
        };
        self.nodes.iter().enumerate().map(describe_node).collect()
    }

    /// Starts the process of a stopped node from its log, and connects it to all running nodes.
    pub fn start_node(&mut self, index: usize) {
        let now = self.get_now(index);
        let node = &mut self.nodes[index];
        let mut safety = node.find_safety_record();
        if let Some(safety) = safety.as_mut().filter(|_| node.behaviour == Behaviour::Twin) {
            (safety.is_recovering, safety.has_timed_out) = (false, false);
            safety.highest_vote = safety.lock.get_rank().max(Rank { view: safety.view.saturating_sub(1), height: 0 });
        }
        let keys = self.keys[usize::from(node.member)].clone();
        let config = ConsensusConfig {
            scope: self.registry.get_scope(GroupId(0)),
            member: node.member,
            group: self.registry.groups[0].clone(),
            identity: keys.identity,
            key_share: Some(keys.group_share),
            past_epochs: Vec::new(),
            settings: self.settings.clone(),
        };
        let (root, certificate) = (node.get_root(), node.certificate.clone());
        let blocks = node.iter_stored_blocks().filter(|block| block.height > root.height).cloned().collect();
        node.start_count += 1;
        node.pause_end = Duration::ZERO;
        let generator = (node.create_random_source)(self.generator.random());
        node.process = Some(Process {
            consensus: Consensus::new(config, &root, certificate, safety, blocks, generator, now),
            held_messages: Default::default(),
            is_syncing: false,
            is_catching_up: false,
            wake_time: None,
            overlay: BTreeMap::new(),
            execution_end: Duration::ZERO,
        });
        self.perform_actions(index);
        (0..self.nodes.len()).for_each(|peer| self.set_connection(index, peer, true));
    }

    /// Ends the process of a node, which keeps the first `log_length` records, and closes its connections.
    pub fn stop_node(&mut self, index: usize, log_length: usize) {
        if log_length == 0 {
            self.checker.record_wipe(self.nodes[index].member);
        }
        self.nodes[index].truncate_log(log_length);
        (0..self.nodes.len()).for_each(|peer| self.set_connection(index, peer, false));
    }

    /// Stops a node by a power loss, which keeps a random prefix of the unsynced records.
    pub fn crash_node(&mut self, index: usize) {
        let log_length = self.generator.random_range(self.nodes[index].synced_length..=self.nodes[index].log.len());
        self.stop_node(index, log_length);
    }

    pub fn set_connection(&mut self, left: usize, right: usize, is_open: bool) {
        let can_open = self.nodes[left].member != self.nodes[right].member
            && [left, right].iter().all(|index| self.nodes[*index].process.is_some());
        if self.links[left][right].is_open == is_open || (is_open && !can_open) {
            return;
        }
        for (from, to) in [(left, right), (right, left)] {
            self.links[from][to].is_open = is_open;
            self.links[from][to].queue.clear();
        }
        for (index, peer) in [(left, right), (right, left)] {
            let (now, member) = (self.get_now(index), self.nodes[peer].member);
            let Some(process) = &mut self.nodes[index].process else { continue };
            match is_open {
                true => process.consensus.handle_peer_connected(now, member),
                false => process.consensus.handle_peer_disconnected(now, member),
            }
            self.schedule_event(Duration::ZERO, index, Event::Wake);
        }
    }

    pub fn set_silent(&mut self, from: usize, to: usize, is_silent: bool) {
        self.links[from][to].is_silent = is_silent;
        self.schedule_event(Duration::ZERO, to, Event::Deliver { from });
    }

    /// Creates work for `block_count` blocks after the highest committed one.
    pub fn submit_work(&mut self, block_count: Height) {
        self.target_height = self.get_committed_height() + block_count;
        (0..self.nodes.len()).for_each(|index| self.schedule_event(Duration::ZERO, index, Event::Wake));
    }

    /// Runs until `is_done` holds or `timeout` has passed, and returns whether it holds.
    pub fn run_until(&mut self, timeout: Duration, is_done: impl Fn(&Self) -> bool) -> bool {
        let deadline = self.time + timeout;
        while !is_done(self) {
            let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= deadline) else {
                self.time = deadline;
                return false;
            };
            let ((time, _), (index, start_count, event)) = entry.remove_entry();
            self.time = time;
            let node = &self.nodes[index];
            if node.process.is_none() || node.start_count != start_count {
                continue;
            }
            if node.pause_end > time {
                self.schedule_event(node.pause_end - time, index, event);
            } else if let Event::ExecuteBlocking(header) = event {
                self.execute_blocking(index, header);
            } else {
                self.handle_event(index, event);
                self.perform_actions(index);
            }
        }
        true
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    fn schedule_event(&mut self, delay: Duration, index: usize, event: Event) {
        self.event_count += 1;
        self.events.insert((self.time + delay, self.event_count), (index, self.nodes[index].start_count, event));
    }

    fn draw_delay(&mut self, bound: Duration) -> Duration {
        self.generator.random_range(bound / 2..=bound)
    }

    fn get_process(&mut self, index: usize) -> &mut Process {
        self.nodes[index].process.as_mut().expect("the node is running")
    }

    fn handle_event(&mut self, index: usize, event: Event) {
        let now = self.get_now(index);
        match event {
            Event::Deliver { from } => {
                while let Some(encoded) = self.links[from][index].pop_due_message(self.time) {
                    let (member, behaviour) = (self.nodes[from].member, self.nodes[from].behaviour);
                    let message = codec::decode(&encoded).expect("a message decodes");
                    let result = self.get_process(index).consensus.handle_message(now, member, message);
                    assert!(result.is_ok() || behaviour != Behaviour::Honest, "node {from} to {index}: {result:?}");
                    self.perform_actions(index);
                }
            }
            Event::Wake => {
                self.get_process(index).wake_time.take_if(|time| *time <= now.monotonic);
                self.get_process(index).consensus.handle_timeout(now);
            }
            Event::Synced { length } => {
                self.nodes[index].synced_length = length;
                self.get_process(index).is_syncing = false;
            }
            Event::FetchPayload(block) => self.fetch_payload(index, block),
            Event::Executed(header) => {
                self.get_process(index).consensus.set_executing(now, false);
                self.get_process(index).consensus.handle_executed(now, &header);
            }
            Event::ExecuteBlocking(_) => unreachable!("no action is performed during a blocking execution"),
            Event::Applied(height) => self.get_process(index).consensus.set_applied_height(now, height),
            Event::CatchUp => self.catch_up(index),
        }
    }

    fn iter_reachable_nodes(&self, index: usize) -> impl Iterator<Item = &Node> {
        let is_reachable =
            move |peer: &usize| self.links[index][*peer].is_usable() && self.links[*peer][index].is_usable();
        (0..self.nodes.len())
            .filter(is_reachable)
            .map(|peer| &self.nodes[peer])
            .filter(|node| node.pause_end <= self.time)
    }

    fn fetch_payload(&mut self, index: usize, block: Arc<Block>) {
        let is_available = block.executes_nothing
            || usize::from(block.payload[0]) == index
            || (self.iter_reachable_nodes(index))
                .any(|node| node.behaviour != Behaviour::WithholdPayloads && node.has_payload(&block));
        if is_available {
            let now = self.get_now(index);
            self.nodes[index].log.push(Record::Block(block.clone()));
            self.get_process(index).consensus.handle_payload_stored(now, block.get_digest());
        } else if block.height > self.nodes[index].get_height() {
            self.schedule_event(self.delays.network.max(Duration::from_millis(20)), index, Event::FetchPayload(block));
        }
    }

    /// Fetches the committed blocks of an honest peer, as a range or, sometimes, as by a state sync.
    fn catch_up(&mut self, index: usize) {
        self.get_process(index).is_catching_up = false;
        let (now, height) = (self.get_now(index), self.nodes[index].get_height());
        let peers = self.iter_reachable_nodes(index).filter(|node| node.behaviour == Behaviour::Honest);
        let Some(peer) = peers.max_by_key(|node| node.get_height()).filter(|node| node.get_height() > height) else {
            return;
        };
        let (blocks, certificate) =
            (peer.committed_blocks[height as usize..].to_vec(), peer.certificate.clone().unwrap());
        if self.generator.random_ratio(1, 4) {
            self.commit_blocks(index, blocks, certificate.clone());
            self.get_process(index).consensus.reset_root(now, &certificate.header);
        } else {
            self.get_process(index).consensus.handle_certified_blocks(now, blocks, certificate).unwrap();
        }
    }

    fn perform_actions(&mut self, index: usize) {
        let now = self.get_now(index);
        loop {
            if let Some(action) = self.get_process(index).consensus.poll_action() {
                self.perform_action(index, action);
                continue;
            }
            let (synced_length, has_work) =
                (self.nodes[index].synced_length, self.nodes[index].get_height() < self.target_height);
            let process = self.get_process(index);
            if let Some((_, to, message)) = process.held_messages.pop_front_if(|held| held.0 <= synced_length) {
                self.send_message(index, to, message);
                continue;
            }
            process.consensus.set_has_work(now, has_work);
            self.propose_block(index);
            let Some(action) = self.get_process(index).consensus.poll_action() else { break };
            self.perform_action(index, action);
        }
        self.schedule_catch_up(index);
        self.schedule_sync_and_wake(index);
    }

    /// Compares the certified height with the committed one, as the replica does.
    fn schedule_catch_up(&mut self, index: usize) {
        let height = self.nodes[index].get_height();
        let process = self.get_process(index);
        if process.consensus.get_certified_height() > height && !std::mem::replace(&mut process.is_catching_up, true) {
            let delay = self.draw_delay(self.delays.network * 2);
            self.schedule_event(delay, index, Event::CatchUp);
        }
    }

    fn propose_block(&mut self, index: usize) {
        let Some(slot) = self.get_process(index).consensus.can_propose() else { return };
        if slot.is_required || slot.parent_height < self.target_height {
            let (now, payload) = (self.get_now(index), [index as u8, self.generator.random(), self.generator.random()]);
            self.get_process(index).consensus.propose(now, Bytes::copy_from_slice(&payload));
        }
    }

    fn schedule_sync_and_wake(&mut self, index: usize) {
        let (length, time) = (self.nodes[index].log.len(), self.time);
        let process = self.get_process(index);
        let starts_sync = !process.held_messages.is_empty() && !std::mem::replace(&mut process.is_syncing, true);
        let deadline = process.consensus.get_next_deadline();
        if let Some(deadline) = deadline.filter(|deadline| process.wake_time.is_none_or(|time| *deadline < time)) {
            process.wake_time = Some(deadline);
            self.schedule_event(deadline.saturating_sub(time), index, Event::Wake);
        }
        if starts_sync {
            let delay = self.draw_delay(self.delays.disk);
            self.schedule_event(delay, index, Event::Synced { length });
        }
    }

    fn perform_action(&mut self, index: usize, action: Action) {
        match action {
            Action::Send { to, message, after_persist: false } => self.send_message(index, to, message),
            Action::Send { to, message, after_persist: true } => {
                let length = self.nodes[index].log.len();
                self.get_process(index).held_messages.push_back((length, to, message));
            }
            Action::Persist(safety) => self.nodes[index].log.push(Record::Safety(safety)),
            Action::StorePayload(block) => self.schedule_event(Duration::ZERO, index, Event::FetchPayload(block)),
            Action::Execute(blocks) => self.execute_blocks(index, &blocks),
            Action::Commit { blocks, certificate } => self.commit_blocks(index, blocks, certificate.unwrap()),
            Action::EndEpoch(_) => unreachable!("no header has a handover"),
        }
    }

    fn execute_blocks(&mut self, index: usize, blocks: &[Arc<Block>]) {
        assert!(blocks.iter().filter(|block| !block.executes_nothing).count() <= MAX_UNCERTIFIED_BLOCKS);
        let mut header = self.nodes[index].get_root();
        for block in blocks {
            assert!(self.nodes[index].has_payload(block), "a block is executed before it is stored");
            header = compute_header(&header, block);
            if self.get_process(index).overlay.insert(block.get_digest(), header.clone()).is_none() {
                if !block.executes_nothing && !self.nodes[index].blocking_execution_time.is_zero() {
                    self.schedule_event(Duration::ZERO, index, Event::ExecuteBlocking(Box::new(header.clone())));
                    continue;
                }
                let bound = if block.executes_nothing { Duration::ZERO } else { self.delays.execution };
                let delay = self.reserve_execution_time(index, bound) + self.nodes[index].extra_execution_time;
                self.schedule_event(delay, index, Event::Executed(Box::new(header.clone())));
            }
        }
    }

    /// Executes a block as a replica with one thread does, which handles no input meanwhile.
    fn execute_blocking(&mut self, index: usize, header: Box<Header>) {
        let (now, duration) = (self.get_now(index), self.nodes[index].blocking_execution_time);
        self.get_process(index).consensus.set_executing(now, true);
        self.nodes[index].pause_end = self.time + duration;
        self.schedule_event(duration, index, Event::Executed(header));
    }

    fn reserve_execution_time(&mut self, index: usize, bound: Duration) -> Duration {
        let (time, duration) = (self.time, self.draw_delay(bound));
        let process = self.get_process(index);
        process.execution_end = process.execution_end.max(time) + duration;
        process.execution_end - time
    }

    fn commit_blocks(&mut self, index: usize, blocks: Vec<Arc<Block>>, certificate: Certificate) {
        let mut header = self.nodes[index].get_root();
        for block in &blocks {
            header = compute_header(&header, block);
            self.checker.check_commit(block, &header, Timestamp(START_TIME_MS as u64 + self.time.as_millis() as u64));
        }
        assert_eq!(header, certificate.header);
        self.get_process(index).overlay.retain(|_, executed| executed.height > header.height);
        let node = &mut self.nodes[index];
        node.committed_blocks.extend_from_slice(&blocks);
        node.certificate = Some(certificate.clone());
        node.log.push(Record::Commit(blocks, certificate));
        let delay = self.reserve_execution_time(index, Duration::ZERO);
        self.schedule_event(delay, index, Event::Applied(header.height));
    }

    fn send_message(&mut self, index: usize, to: Recipient, mut message: Message) {
        if let Message::ClockResponse { request_time, time } = &mut message
            && self.hides_clock_offsets
        {
            *time = *request_time;
        }
        let Node { member, behaviour, is_rolled_back, .. } = self.nodes[index];
        self.checker.record_sign_request(&message);
        if behaviour == Behaviour::Honest && !is_rolled_back {
            self.checker.check_sent_message(member, &message);
        }
        if to == Recipient::Member(member) {
            let now = self.get_now(index);
            return self
                .get_process(index)
                .consensus
                .handle_message(now, member, message)
                .expect("own messages are valid");
        }
        for peer in 0..self.nodes.len() {
            let peer_member: MemberIndex = self.nodes[peer].member;
            if self.links[index][peer].is_open
                && [Recipient::AllPeers, Recipient::Member(peer_member)].contains(&to)
                && let Some(message) = behaviour.alter_message(message.clone(), peer_member, &mut self.generator)
            {
                let delay = self.draw_delay(self.delays.network);
                self.message_count += 1;
                self.links[index][peer].queue.push_back((self.time + delay, codec::encode(&message)));
                self.schedule_event(delay, peer, Event::Deliver { from: index });
            }
        }
    }
}
