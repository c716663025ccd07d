//! Measures message patterns of the block pipeline on a real network, without the product.
//!
//! Sockets and `fdatasync` are real. Signatures and execution are replaced by spinning for their measured cost.
//! There are no faults, no TLS and no checkpoints, so its tails are optimistic. The traffic has the rates
//! and paths of `beryl_peak.toml`.
//!
//! Arguments are `KEY=VALUE`; see `Config`.
//! Run one process per `slot` in `0..7 * groups`, and one per `generator` in `0..generators`.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::{fs::FileExt, io::AsRawFd};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

const MEMBER_COUNT: usize = 7;
const FOLLOWER_QUORUM: usize = 4;
const ITEM_HEADER_BYTES: usize = 24;
const SLICE_BYTES: u16 = 366;
const NO_CLIENT: u16 = u16::MAX;
const CLASS_NAMES: [&str; 3] = ["local", "chat", "transfer"];

struct Config {
    /// Host i is `host_prefix` followed by i; an empty prefix means loopback.
    host_prefix: String,
    replicas_per_host: usize,
    base_port: usize,
    groups: usize,
    generators: usize,
    rate_scale: f64,
    /// `serial` is the released pattern. `chained` merges all phases into one message each way per block.
    is_chained: bool,
    /// `one_phase` is `serial` with the share on the vote, and all 7 members signing. It has no fallback.
    is_one_phase: bool,
    /// Groups 1 to 3 receive this many times the client operations of any other group.
    hot_factor: f64,
    /// Executes a block after voting for it, instead of on its prepare certificate.
    is_speculative: bool,
    /// Chained only: the least time between two blocks.
    min_round: Duration,
    /// Chained only: every this many rounds carry items. The others only advance the phases of earlier blocks.
    item_rounds: u32,
    /// The least time between two flushes of a generator.
    client_tick: Duration,
    item_cost_us: f64,
    log_directory: String,
    /// Unix times in seconds. Processes connect before `start_s` and exit at `end_s`.
    start_s: f64,
    end_s: f64,
}

fn get_unix_s() -> f64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs_f64()
}

fn spin(cost_us: f64) {
    let end = Instant::now() + Duration::from_secs_f64(cost_us / 1e6);
    while Instant::now() < end {}
}

impl Config {
    /// Rank 0 is the leader. Leaders rotate over the members, so that they spread over the hosts.
    fn get_slot(&self, group: usize, rank: usize) -> usize {
        (group + rank) % MEMBER_COUNT * self.groups + group
    }

    fn connect(&self, slot: usize, own_id: usize) -> TcpStream {
        let address = match self.host_prefix.as_str() {
            "" => format!("127.0.0.1:{}", self.get_port(slot)),
            prefix => format!("{prefix}{}:{}", slot / self.replicas_per_host, self.get_port(slot)),
        };
        loop {
            if let Ok(mut stream) = TcpStream::connect(&address) {
                stream.write_all(&(own_id as u32).to_le_bytes()).unwrap();
                return stream;
            }
            assert!(get_unix_s() < self.start_s, "cannot connect to {address} before start_s");
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    fn get_port(&self, slot: usize) -> usize {
        self.base_port + if self.host_prefix.is_empty() { slot } else { slot % self.replicas_per_host }
    }
}

/// A request, a call or a response. An item with an empty path stands for the certificate of a slice.
#[derive(Clone, Copy, Default)]
struct Item {
    sent_us: u64,
    client: u16,
    size: u16,
    entry_rank: u8,
    step: u8,
    path_length: u8,
    path: [u8; 5],
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Items,
    Batch,
    Proposal,
    Vote,
    Prepared,
    Share,
    Certified,
    Round,
    Ack,
}
const KINDS: [Kind; 9] = [
    Kind::Items,
    Kind::Batch,
    Kind::Proposal,
    Kind::Vote,
    Kind::Prepared,
    Kind::Share,
    Kind::Certified,
    Kind::Round,
    Kind::Ack,
];

struct Message {
    kind: Kind,
    height: u32,
    rank_mask: u8,
    items: Vec<Item>,
}

#[repr(C)]
struct PollDescriptor {
    descriptor: i32,
    events: i16,
    returned_events: i16,
}
#[repr(C)]
struct Timeout {
    seconds: i64,
    nanoseconds: i64,
}
extern "C" {
    fn ppoll(descriptors: *mut PollDescriptor, count: u64, timeout: *const Timeout, mask: *const u8) -> i32;
}

struct Connection {
    stream: TcpStream,
    input: Vec<u8>,
    output: Vec<u8>,
}

#[derive(Default)]
struct Network {
    connections: BTreeMap<usize, Connection>,
    write_count: u64,
}

impl Network {
    fn add(&mut self, id: usize, stream: TcpStream) {
        stream.set_nodelay(true).unwrap();
        stream.set_nonblocking(true).unwrap();
        self.connections.insert(id, Connection { stream, input: Vec::new(), output: Vec::new() });
    }

    fn send(&mut self, id: usize, kind: Kind, height: u32, rank_mask: u8, items: &[Item]) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let output = &mut connection.output;
        let start = output.len();
        output.extend([0, 0, 0, 0, kind as u8, rank_mask]);
        output.extend(height.to_le_bytes());
        output.extend((items.len() as u32).to_le_bytes());
        for item in items {
            let end = output.len() + ITEM_HEADER_BYTES + item.size as usize;
            output.extend(item.sent_us.to_le_bytes());
            output.extend(item.client.to_le_bytes());
            output.extend(item.size.to_le_bytes());
            output.extend([item.entry_rank, item.step, item.path_length]);
            output.extend(item.path);
            output.resize(end, 0);
        }
        let signature_bytes = if kind == Kind::Items { 0 } else { 300 };
        output.resize(output.len() + signature_bytes, 0);
        let length = (output.len() - start) as u32;
        output[start..start + 4].copy_from_slice(&length.to_le_bytes());
    }

    fn flush(&mut self) {
        for connection in self.connections.values_mut().filter(|connection| !connection.output.is_empty()) {
            self.write_count += 1;
            if let Ok(count) = connection.stream.write(&connection.output) {
                connection.output.drain(..count);
            }
        }
    }

    fn receive(&mut self, timeout: Duration, buffer: &mut [u8]) -> Vec<(usize, Message)> {
        let mut descriptors: Vec<_> = self
            .connections
            .values()
            .map(|connection| PollDescriptor {
                descriptor: connection.stream.as_raw_fd(),
                events: if connection.output.is_empty() { 1 } else { 5 },
                returned_events: 0,
            })
            .collect();
        let timeout = Timeout { seconds: 0, nanoseconds: timeout.as_nanos().min(100_000_000) as i64 };
        // SAFETY: both pointers are valid for the call, and the count is the length of `descriptors`.
        unsafe { ppoll(descriptors.as_mut_ptr(), descriptors.len() as u64, &timeout, std::ptr::null()) };
        let (mut messages, mut closed_ids) = (Vec::new(), Vec::new());
        for ((&id, connection), descriptor) in self.connections.iter_mut().zip(&descriptors) {
            if descriptor.returned_events & !4 == 0 {
                continue;
            }
            match connection.stream.read(buffer) {
                Ok(count) if count > 0 => connection.input.extend(&buffer[..count]),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                _ => closed_ids.push(id),
            }
            let mut offset = 0;
            while let Some((length, message)) = decode_message(&connection.input[offset..]) {
                offset += length;
                messages.push((id, message));
            }
            connection.input.drain(..offset);
        }
        self.connections.retain(|id, _| !closed_ids.contains(id));
        messages
    }
}

fn decode_message(input: &[u8]) -> Option<(usize, Message)> {
    let read_u32 = |offset: usize| u32::from_le_bytes(input[offset..offset + 4].try_into().unwrap());
    if input.len() < 14 || input.len() < read_u32(0) as usize {
        return None;
    }
    let mut offset = 14;
    let items = (0..read_u32(10))
        .map(|_| {
            let bytes = &input[offset..];
            let size = u16::from_le_bytes([bytes[10], bytes[11]]);
            offset += ITEM_HEADER_BYTES + size as usize;
            Item {
                sent_us: u64::from_le_bytes(bytes[..8].try_into().unwrap()),
                client: u16::from_le_bytes([bytes[8], bytes[9]]),
                size,
                entry_rank: bytes[12],
                step: bytes[13],
                path_length: bytes[14],
                path: bytes[15..20].try_into().unwrap(),
            }
        })
        .collect();
    Some((
        read_u32(0) as usize,
        Message { kind: KINDS[input[4] as usize], rank_mask: input[5], height: read_u32(6), items },
    ))
}

struct Replica<'a> {
    config: &'a Config,
    network: Network,
    inbox: VecDeque<(usize, Message)>,
    group: usize,
    rank: usize,
    log: std::fs::File,
    log_offset: u64,
    /// Items that are in no batch yet. A chained leader also keeps its followers' items here.
    pending: Vec<Item>,
    blocks: HashMap<u32, Vec<Item>>,
    executed_height: u32,
    /// Serial only: batches by origin, and the proposal that waits for them.
    batches: [Vec<(u32, Vec<Item>)>; MEMBER_COUNT],
    proposal: Option<(u32, u8)>,
    /// Leader only.
    height: u32,
    is_collecting_batches: bool,
    voters: Vec<usize>,
    missing_signers: u8,
    deadline: Option<Instant>,
    round_start: Instant,
}

impl Replica<'_> {
    fn broadcast(&mut self, kind: Kind, height: u32, rank_mask: u8, items: &[Item]) {
        for rank in (0..MEMBER_COUNT).filter(|&rank| rank != self.rank) {
            self.network.send(self.config.get_slot(self.group, rank), kind, height, rank_mask, items);
        }
        self.network.flush();
    }

    fn send_to_leader(&mut self, kind: Kind, height: u32, items: &[Item]) {
        self.network.send(self.config.get_slot(self.group, 0), kind, height, 0, items);
        self.network.flush();
    }

    fn write_log(&mut self, byte_count: usize) {
        let bytes = vec![1; (byte_count + 512).next_multiple_of(4096)];
        self.log_offset = (self.log_offset + bytes.len() as u64) % (8 << 20);
        self.log.write_all_at(&bytes, self.log_offset).unwrap();
        self.log.sync_data().unwrap();
    }

    /// Verifies the signatures of updates and slices, logs the block and signs a vote.
    fn store_block(&mut self, height: u32, items: Vec<Item>) {
        let signature_count = items.iter().filter(|item| item.step == 0 && item.size > 100).count();
        spin(40.0 + 8.0 * signature_count as f64);
        self.write_log(items.iter().map(|item| item.size as usize).sum());
        self.blocks.insert(height, items);
    }

    fn execute_until(&mut self, height: u32) {
        while self.executed_height < height {
            self.executed_height += 1;
            spin(100.0 + self.config.item_cost_us * self.blocks[&self.executed_height].len() as f64);
        }
    }

    /// Verifies the certificate, and queues this replica's slices and replies.
    fn release_block(&mut self, height: u32) {
        let Some(items) = self.blocks.remove(&height) else { return };
        spin(60.0);
        let mut outputs: BTreeMap<usize, Vec<Item>> = BTreeMap::new();
        for mut item in items.into_iter().filter(|item| item.path_length > 0) {
            item.step += 1;
            if item.step == item.path_length {
                if item.client != NO_CLIENT && item.entry_rank as usize == self.rank {
                    outputs.entry(item.client as usize).or_default().push(Item { size: 500, ..item });
                }
                continue;
            }
            let destination = item.path[item.step as usize] as usize;
            if 1 + (self.group + destination) % 6 == self.rank {
                let certificate = Item { size: SLICE_BYTES, ..Item::default() };
                let slice =
                    outputs.entry(self.config.get_slot(destination, self.rank)).or_insert_with(|| vec![certificate]);
                slice.push(Item { size: if item.step == 1 { 120 } else { 8 }, ..item });
            }
        }
        for (id, items) in outputs {
            self.network.send(id, Kind::Items, 0, 0, &items);
        }
    }

    fn get_voter_mask(&self) -> u8 {
        self.voters[..FOLLOWER_QUORUM].iter().map(|rank| 1 << rank).sum()
    }

    fn handle_message(&mut self, id: usize, message: Message) {
        let Message { kind, height, rank_mask, items } = message;
        let sender = (id / self.config.groups + MEMBER_COUNT - self.group % MEMBER_COUNT) % MEMBER_COUNT;
        let is_signer = rank_mask >> self.rank & 1 == 1;
        match kind {
            Kind::Items => self.pending.extend(items),
            Kind::Round => {
                self.store_block(height, items);
                self.execute_until(height - 1);
                if is_signer {
                    spin(150.0)
                }
                let pending = std::mem::take(&mut self.pending);
                self.send_to_leader(Kind::Ack, height, &pending);
                self.release_block(height.saturating_sub(2));
                self.network.flush();
                if self.config.is_speculative {
                    self.execute_until(height)
                }
            }
            Kind::Ack => {
                self.pending.extend(items);
                if height == self.height {
                    self.voters.push(sender);
                    self.missing_signers &= !(1 << sender);
                }
            }
            Kind::Batch => self.batches[sender].push((height, items)),
            Kind::Proposal => self.proposal = Some((height, rank_mask)),
            Kind::Vote if height == self.height => {
                self.voters.push(sender);
                if self.config.is_one_phase {
                    if self.voters.len() == MEMBER_COUNT - 1 {
                        self.certify_serial()
                    }
                } else if self.voters.len() == FOLLOWER_QUORUM {
                    spin(100.0);
                    self.missing_signers = self.get_voter_mask();
                    self.broadcast(Kind::Prepared, height, self.missing_signers, &[]);
                    self.execute_until(height);
                    self.write_log(0);
                }
            }
            Kind::Prepared => {
                self.vote_serial(true);
                self.execute_until(height);
                if is_signer {
                    self.write_log(0);
                    spin(150.0);
                    self.send_to_leader(Kind::Share, height, &[]);
                }
            }
            Kind::Share => {
                self.missing_signers &= !(1 << sender);
                if self.missing_signers == 0 {
                    self.certify_serial()
                }
            }
            Kind::Certified => {
                let batch = std::mem::take(&mut self.pending);
                self.broadcast(Kind::Batch, height + 1, 0, &batch);
                self.batches[self.rank].push((height + 1, batch));
                self.release_block(height);
                self.network.flush();
            }
            Kind::Vote => {}
        }
    }

    fn certify_serial(&mut self) {
        spin(200.0);
        self.broadcast(Kind::Certified, self.height, 0, &[]);
        self.release_block(self.height);
        self.is_collecting_batches = true;
    }

    fn get_batch_mask(&self, height: u32) -> u8 {
        (1..MEMBER_COUNT)
            .filter(|&rank| self.batches[rank].iter().any(|batch| batch.0 == height))
            .map(|rank| 1 << rank)
            .sum()
    }

    /// Votes once the proposal's batches are here. With `must_wait`, reads the sockets until they are.
    fn vote_serial(&mut self, must_wait: bool) {
        let Some((height, rank_mask)) = self.proposal else { return };
        while self.get_batch_mask(height) & rank_mask != rank_mask {
            if !must_wait {
                return;
            }
            if get_unix_s() > self.config.end_s {
                std::process::exit(0)
            }
            for (id, message) in self.network.receive(Duration::from_millis(10), &mut [0; 1 << 16]) {
                if message.kind == Kind::Batch {
                    self.handle_message(id, message)
                } else {
                    self.inbox.push_back((id, message))
                }
            }
        }
        self.proposal = None;
        let mut items = Vec::new();
        for rank in (1..MEMBER_COUNT).filter(|rank| rank_mask >> rank & 1 == 1) {
            let count = self.batches[rank].iter().take_while(|batch| batch.0 <= height).count();
            items.extend(self.batches[rank].drain(..count).flat_map(|batch| batch.1));
        }
        self.store_block(height, items);
        if self.config.is_one_phase {
            self.execute_until(height);
            spin(200.0);
        }
        if self.rank != 0 {
            self.send_to_leader(Kind::Vote, height, &[])
        }
        if self.config.is_speculative {
            self.execute_until(height)
        }
    }

    fn lead_serial(&mut self) {
        let rank_mask = self.get_batch_mask(self.height + 1);
        if !self.is_collecting_batches || (rank_mask.count_ones() as usize) < FOLLOWER_QUORUM {
            return;
        }
        let deadline = *self.deadline.get_or_insert(Instant::now() + Duration::from_millis(2));
        if rank_mask.count_ones() < 6 && Instant::now() < deadline {
            return;
        }
        (self.height, self.deadline, self.is_collecting_batches) = (self.height + 1, None, false);
        self.voters.clear();
        self.broadcast(Kind::Proposal, self.height, rank_mask, &[]);
        self.proposal = Some((self.height, rank_mask));
    }

    /// A round ends with a quorum of votes for its block and the shares of all signers of its parent.
    fn lead_chained(&mut self) {
        if self.voters.len() < FOLLOWER_QUORUM || self.missing_signers != 0 {
            return;
        }
        if Instant::now() < *self.deadline.insert(self.round_start + self.config.min_round) {
            return;
        }
        (self.height, self.deadline, self.round_start) = (self.height + 1, None, Instant::now());
        spin(300.0);
        self.missing_signers = self.get_voter_mask();
        self.voters.clear();
        let items = if self.height.is_multiple_of(self.config.item_rounds) {
            std::mem::take(&mut self.pending)
        } else {
            Vec::new()
        };
        self.broadcast(Kind::Round, self.height, self.missing_signers, &items);
        self.store_block(self.height, items);
        self.execute_until(self.height - u32::from(!self.config.is_speculative));
        self.release_block(self.height.saturating_sub(2));
    }
}

fn run_replica(config: &Config, slot: usize) {
    let group = slot % config.groups;
    let rank = (0..MEMBER_COUNT).find(|&rank| config.get_slot(group, rank) == slot).unwrap();
    let bind_address = if config.host_prefix.is_empty() { "127.0.0.1" } else { "0.0.0.0" };
    let listener = TcpListener::bind((bind_address, config.get_port(slot) as u16)).unwrap();
    let members = (0..MEMBER_COUNT).filter(|&other| other != rank).map(|other| config.get_slot(group, other));
    let carriers = (0..config.groups).filter(|&other| other != group && 1 + (group + other) % 6 == rank);
    let peers: Vec<_> = members.chain(carriers.map(|other| config.get_slot(other, rank))).collect();
    let mut network = Network::default();
    for &peer in peers.iter().filter(|&&peer| peer > slot) {
        network.add(peer, config.connect(peer, slot));
    }
    listener.set_nonblocking(true).unwrap();
    while network.connections.len() < peers.len() + if rank == 0 { 0 } else { config.generators } {
        assert!(get_unix_s() < config.start_s, "slot {slot} lacks connections at start_s");
        let Ok((mut stream, _)) = listener.accept() else {
            std::thread::sleep(Duration::from_millis(1));
            continue;
        };
        let mut id = [0; 4];
        stream.read_exact(&mut id).unwrap();
        network.add(u32::from_le_bytes(id) as usize, stream);
    }
    let log = std::fs::File::create(format!("{}/skeleton-{slot}.log", config.log_directory)).unwrap();
    for index in 0..12 * 256 {
        log.write_all_at(&[0; 4096], index * 4096).unwrap()
    }
    log.sync_all().unwrap();
    let mut replica = Replica {
        config,
        network,
        inbox: VecDeque::new(),
        group,
        rank,
        log,
        log_offset: 0,
        pending: Vec::new(),
        blocks: HashMap::new(),
        executed_height: 0,
        batches: Default::default(),
        proposal: None,
        height: 0,
        is_collecting_batches: false,
        voters: vec![1, 2, 3, 4],
        missing_signers: 0,
        deadline: None,
        round_start: Instant::now(),
    };
    std::thread::sleep(Duration::from_secs_f64((config.start_s - get_unix_s()).max(0.0)));
    if rank == 0 && !config.is_chained {
        replica.certify_serial()
    }
    let mut buffer = vec![0; 1 << 20];
    while get_unix_s() < config.end_s {
        if rank == 0 {
            if config.is_chained {
                replica.lead_chained()
            } else {
                replica.lead_serial()
            }
        }
        replica.vote_serial(false);
        replica.network.flush();
        let timeout =
            replica.deadline.map_or(Duration::MAX, |deadline| deadline.saturating_duration_since(Instant::now()));
        let mut messages = replica.network.receive(timeout, &mut buffer);
        messages.sort_by_key(|(_, message)| !matches!(message.kind, Kind::Items | Kind::Batch));
        replica.inbox.extend(messages);
        while let Some((id, message)) = replica.inbox.pop_front() {
            replica.handle_message(id, message)
        }
    }
    if group == 0 && rank <= 1 {
        let duration_s = config.end_s - config.start_s;
        println!(
            "rank={rank} blocks/s={:.0} writes/s={:.0}",
            replica.executed_height as f64 / duration_s,
            replica.network.write_count as f64 / duration_s
        );
    }
}

fn run_generator(config: &Config, index: usize) {
    let client = MEMBER_COUNT * config.groups + index;
    let mut network = Network::default();
    for offset in 0..config.groups * 6 {
        let slot = config.get_slot((offset / 6 + index) % config.groups, 1 + offset % 6);
        network.add(slot, config.connect(slot, client));
    }
    let mut state = 0x9E37_79B9_7F4A_7C15_u64.wrapping_mul(index as u64 + 1);
    let mut draw = move |bound: usize| {
        state ^= state << 13;
        state ^= state >> 7;
        state ^= state << 17;
        (state >> 11) as usize % bound
    };
    let rate = 1500.0 * config.rate_scale * config.groups as f64 / config.generators as f64;
    let (mut due_s, mut flush_s) = (config.start_s, 0.0);
    let is_measured = |sent_s: f64| sent_s > config.start_s + 2.0 && sent_s < config.end_s - 1.5;
    let (mut latencies_ms, mut offered_counts): ([Vec<f64>; 3], [usize; 3]) = Default::default();
    let mut buffer = vec![0; 1 << 20];
    while get_unix_s() < config.end_s {
        while due_s <= get_unix_s() {
            let index = draw(10 * config.groups + (30.0 * (config.hot_factor - 1.0)) as usize) / 10;
            let group = if index < config.groups { index } else { 1 + draw(3) };
            let (entry_rank, choice) = (1 + draw(6), draw(300));
            let mut draw_other = |excluded: &[usize]| loop {
                let other = draw(config.groups);
                if !excluded.contains(&other) {
                    break other as u8;
                }
            };
            let own = group as u8;
            let mut item = Item {
                sent_us: (due_s * 1e6) as u64,
                client: client as u16,
                size: 400,
                entry_rank: entry_rank as u8,
                ..Item::default()
            };
            let mut items = Vec::new();
            match choice {
                0..=199 => (item.path_length, item.path[0], item.size) = (1, own, 60),
                200..=259 => (item.path_length, item.path[0]) = (1, own),
                260..=263 if group != 0 => (item.path_length, item.path) = (5, [own, 0, draw_other(&[0]), 0, own]),
                _ => (item.path_length, item.path) = (3, [own, draw_other(&[group]), own, 0, 0]),
            }
            if choice >= 286 {
                // The further calls of a post load the streams, and are not timed.
                items.extend((0..21).map(|_| Item {
                    client: NO_CLIENT,
                    size: 0,
                    path: [own, draw_other(&[group]), own, 0, 0],
                    ..item
                }));
            }
            items.push(item);
            network.send(config.get_slot(group, entry_rank), Kind::Items, 0, 0, &items);
            offered_counts[item.path_length as usize / 2] += usize::from(is_measured(item.sent_us as f64 / 1e6));
            due_s -= ((1 + draw(1 << 30)) as f64 / (1 << 30) as f64).ln() / rate;
        }
        if get_unix_s() >= flush_s {
            network.flush();
            flush_s = get_unix_s() + config.client_tick.as_secs_f64();
        }
        std::thread::sleep(Duration::from_micros(200));
        for item in network.receive(Duration::ZERO, &mut buffer).into_iter().flat_map(|(_, message)| message.items) {
            let sent_s = item.sent_us as f64 / 1e6;
            if is_measured(sent_s) {
                latencies_ms[item.path_length as usize / 2].push((get_unix_s() - sent_s) * 1e3)
            }
        }
    }
    for ((name, samples), offered_count) in CLASS_NAMES.iter().zip(&mut latencies_ms).zip(offered_counts) {
        samples.resize(offered_count.max(1), f64::INFINITY);
        samples.sort_by(f64::total_cmp);
        print!("{name}={:.0}/{:.0} ", samples[samples.len() / 2], samples[samples.len() * 99 / 100]);
    }
    println!();
}

fn main() {
    let arguments: HashMap<String, String> = std::env::args()
        .filter_map(|argument| argument.split_once('=').map(|(key, value)| (key.into(), value.into())))
        .collect();
    let get_text = |key: &str, default: &str| arguments.get(key).cloned().unwrap_or(default.into());
    let get_number = |key: &str, default: &str| {
        get_text(key, default).parse::<f64>().unwrap_or_else(|_| panic!("{key} must be a number"))
    };
    let config = Config {
        host_prefix: get_text("host_prefix", ""),
        replicas_per_host: get_number("replicas_per_host", "4") as usize,
        base_port: get_number("base_port", "9000") as usize,
        groups: get_number("groups", "60") as usize,
        generators: get_number("generators", "1") as usize,
        rate_scale: get_number("rate_scale", "1"),
        is_chained: get_text("pattern", "serial") == "chained",
        is_one_phase: get_text("pattern", "serial") == "one_phase",
        hot_factor: get_number("hot_factor", "1"),
        is_speculative: get_number("speculate", "0") > 0.0,
        min_round: Duration::from_secs_f64(get_number("min_round_ms", "0") / 1e3),
        item_rounds: get_number("item_rounds", "1") as u32,
        client_tick: Duration::from_secs_f64(get_number("client_tick_ms", "0") / 1e3),
        item_cost_us: get_number("item_cost_us", "7"),
        log_directory: get_text("log_directory", "."),
        start_s: get_number("start_s", ""),
        end_s: get_number("end_s", ""),
    };
    match arguments.contains_key("generator") {
        true => run_generator(&config, get_number("generator", "") as usize),
        false => run_replica(&config, get_number("slot", "") as usize),
    }
}
