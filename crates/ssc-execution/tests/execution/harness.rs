//! A cluster of one executor per group, in which every block is certified at once.

use std::collections::HashMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use serde::de::DeserializeOwned;
use ssc_execution::{BlockInput, BlockStatistics, ExecutedBlock, ExecutionError, Executor, Payload, TimeQuality};
use ssc_messaging::{CertifiedStreams, Slice};
use ssc_store::{MemoryFileSystem, StateTree, TreeSettings};
use ssc_types::*;

pub const TEST_SERVICE: &[u8] = include_bytes!("../../../../examples/modules/test-service.wasm");
pub const OPERATOR_SEED: [u8; 32] = [9; 32];
pub const OWNER: PublicKey = PublicKey([1; 32]);
pub const USER: PublicKey = PublicKey([2; 32]);
pub const BLOCK_INTERVAL_MS: u64 = 25;
/// One such read makes a replica disk-bound for dozens of blocks.
pub const SLOW_READ_DURATION: Duration = Duration::from_millis(100);

/// Returns the default limits, with frequent checkpoints.
pub fn build_limits() -> Limits {
    Limits { flush_bytes: 32 << 10, ..Limits::default() }
}

/// Returns the seeds that `SSC_EXECUTION_SEEDS` selects, or the first `default_count`.
pub fn read_seeds(default_count: u64) -> std::ops::Range<u64> {
    let Ok(seeds) = std::env::var("SSC_EXECUTION_SEEDS") else { return 0..default_count };
    let (start, end) = seeds.split_once("..").expect("SSC_EXECUTION_SEEDS has the form A..B");
    start.parse().unwrap()..end.parse().unwrap()
}

/// Returns `wasm` with an empty custom section, which gives it another digest for each `version`.
pub fn copy_module(wasm: &[u8], version: u8) -> &'static [u8] {
    [wasm, &[0, 2, 1, b'0' + version]].concat().leak()
}

pub fn encode_cbor(value: &impl Serialize) -> Bytes {
    ssc_sdk::cbor::encode(value).into()
}

pub fn build_call(service: &str, method: &str, arguments: impl Serialize) -> MethodCall {
    MethodCall { service: service.parse().unwrap(), method: method.parse().unwrap(), argument: encode_cbor(&arguments) }
}

#[track_caller]
pub fn decode_reply<T: DeserializeOwned>(outcome: &RequestOutcome) -> T {
    let RequestOutcome::Completed(CallOutcome::Replied(value)) = outcome else { panic!("no reply: {outcome:?}") };
    ssc_sdk::cbor::decode(value).unwrap()
}

#[track_caller]
pub fn expect_failure(outcome: &RequestOutcome) -> (FailureReason, bool) {
    let RequestOutcome::Completed(CallOutcome::Failed(failure)) = outcome else { panic!("no failure: {outcome:?}") };
    (failure.reason, failure.has_committed)
}

#[track_caller]
pub fn expect_rejection(outcome: &RequestOutcome) -> RejectionReason {
    let RequestOutcome::Completed(CallOutcome::Rejected(rejection)) = outcome else {
        panic!("no rejection: {outcome:?}")
    };
    rejection.reason
}

/// An executor and its disk.
pub struct Replica {
    pub executor: Executor,
    pub file_system: MemoryFileSystem,
    /// The quality of the time of the next blocks.
    pub time_quality: TimeQuality,
    has_checks: bool,
}

/// The number of blocks between two comparisons of the state in memory with the stored one.
pub static STATE_CHECK_INTERVAL: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| {
    std::env::var("SSC_STATE_CHECK_INTERVAL").map_or(7, |text| text.parse().expect("it is a number of blocks"))
});

impl Replica {
    pub fn open(registry: &Arc<Registry>, group: GroupId, file_system: MemoryFileSystem) -> Self {
        Self::open_with(registry, group, file_system, TreeSettings::default())
    }

    pub fn open_with(
        registry: &Arc<Registry>,
        group: GroupId,
        file_system: MemoryFileSystem,
        settings: TreeSettings,
    ) -> Self {
        let tree = StateTree::open(Arc::new(file_system.clone()), settings, &registry.limits).unwrap();
        let mut executor = Executor::open(registry.clone(), group, tree).unwrap();
        executor.set_block_checks(true);
        Self { executor, file_system, time_quality: TimeQuality::Exact, has_checks: true }
    }

    /// Turns off the checks that a released replica does not make.
    #[allow(dead_code, reason = "only the benchmark calls it")]
    pub fn disable_checks(&mut self) {
        self.has_checks = false;
        self.executor.set_block_checks(false);
    }

    /// Executes `payload`, or a block that executes nothing.
    pub fn execute_block(&mut self, time: Timestamp, payload: Option<&Payload>) -> ExecutedBlock {
        self.try_execute_block(time, payload).unwrap()
    }

    pub fn try_execute_block(
        &mut self,
        time: Timestamp,
        payload: Option<&Payload>,
    ) -> Result<ExecutedBlock, ExecutionError> {
        self.run_block(time, payload, None)
    }

    /// Replays the block if its `reply_root` is given.
    pub fn run_block(
        &mut self,
        time: Timestamp,
        payload: Option<&Payload>,
        reply_root: Option<Digest>,
    ) -> Result<ExecutedBlock, ExecutionError> {
        let input = BlockInput {
            epoch: 0,
            view: 0,
            height: self.executor.get_header().height + 1,
            time,
            time_quality: self.time_quality,
            block_digest: Digest::hash_value(Domain::Block, &time),
            log_bytes: 100,
            executes_nothing: payload.is_none(),
            payloads: payload.as_slice(),
        };
        self.executor.set_state_check(self.has_checks && input.height.is_multiple_of(*STATE_CHECK_INTERVAL));
        match reply_root {
            Some(reply_root) => self.executor.replay_block(&input, reply_root),
            None => self.executor.execute_block(&input),
        }
    }

    pub fn commit_block(&mut self, header: &Header) {
        self.executor.commit_block(header);
        while let Some(job) = self.executor.get_tree_mut().poll_job() {
            self.executor.get_tree_mut().handle_job_result(job.run()).unwrap();
        }
    }
}

struct RecordedBlock {
    payload: Option<Payload>,
    wall_time: Timestamp,
    time_quality: TimeQuality,
    header: Header,
    statistics: BlockStatistics,
    next_work_time: Option<Timestamp>,
}

pub struct TestGroup {
    pub replica: Replica,
    /// The content of the next block.
    pub payload: Payload,
    /// Whether the group makes no blocks and serves no slices.
    pub is_down: bool,
    /// How far its clocks are ahead of [`Cluster::time`].
    pub clock_offset_ms: u64,
    /// The statistics of the last block.
    pub statistics: BlockStatistics,
    streams: Option<CertifiedStreams>,
    blocks: Vec<RecordedBlock>,
}

pub struct Cluster {
    pub registry: Arc<Registry>,
    pub groups: Vec<TestGroup>,
    pub time: Timestamp,
    /// The leaves of each request, oldest first.
    pub outcomes: HashMap<RequestId, Vec<RequestOutcome>>,
    /// The requests of the leaves of all recorded blocks, in their order.
    pub answered_ids: Vec<RequestId>,
    pub max_slice_bytes: usize,
    /// The source and the destination of a stream that delivers no slice.
    pub stalled_stream: Option<(GroupId, GroupId)>,
    /// Whether blocks are kept for [`Self::verify_replay`].
    pub is_recording: bool,
    request_count: u128,
}

impl TestGroup {
    fn new(replica: Replica) -> Self {
        let (payload, statistics) = Default::default();
        Self { replica, payload, is_down: false, clock_offset_ms: 0, statistics, streams: None, blocks: Vec::new() }
    }

    /// Executes all recorded blocks on the fresh `replica`, and compares the results.
    pub fn verify_replica(&self, replica: &mut Replica) {
        for expected in &self.blocks {
            let block = replica.execute_block(expected.wall_time, expected.payload.as_ref());
            assert_eq!((&block.header, block.statistics), (&expected.header, expected.statistics));
            replica.commit_block(&block.header);
        }
    }

    pub fn count_queue_entries(&self, name: &str) -> u64 {
        self.replica.executor.list_queues().into_iter().find(|queue| queue.name == name).unwrap().count.unwrap()
    }
}

impl Cluster {
    pub fn new(group_count: usize, limits: Limits) -> Self {
        Self::with_genesis_version(group_count, limits, PROTOCOL_VERSION)
    }

    pub fn with_genesis_version(group_count: usize, limits: Limits, protocol_version: u32) -> Self {
        let (mut registry, _) = ssc_crypto::deal_cluster(&vec![1; group_count], |id| id.to_string(), [3; 32]);
        registry.namespaces.extend(["dev", "beryl"].map(|namespace| (namespace.to_owned(), vec![OWNER])));
        (registry.limits, registry.protocol_version) = (limits, protocol_version);
        registry.operators = Operators::new([ssc_crypto::SigningKey::from_seed(OPERATOR_SEED).get_public_key()]);
        registry.validate().unwrap();
        let registry = Arc::new(registry);
        let groups = registry
            .iter_groups()
            .map(|(group, _)| TestGroup::new(Replica::open(&registry, group, MemoryFileSystem::new())));
        let (groups, time, outcomes) = (groups.collect(), Timestamp(1_000_000), HashMap::new());
        Self {
            registry,
            groups,
            time,
            outcomes,
            answered_ids: Vec::new(),
            max_slice_bytes: usize::MAX,
            stalled_stream: None,
            is_recording: true,
            request_count: 0,
        }
    }

    /// Starts the next group in the registry of group 0. Afterwards [`Self::registry`] is no genesis, so nothing can be replayed.
    pub fn start_added_group(&mut self) {
        let (history, group) = (self.groups[0].replica.executor.get_history(), GroupId(self.groups.len() as u16));
        self.registry = history.get_registry().clone();
        let file_system = MemoryFileSystem::new();
        let tree = StateTree::open(Arc::new(file_system.clone()), TreeSettings::default(), &self.registry.limits);
        let executor = Executor::open(history.build_genesis(group).unwrap(), group, tree.unwrap()).unwrap();
        self.groups.push(TestGroup::new(Replica {
            executor,
            file_system,
            time_quality: TimeQuality::Exact,
            has_checks: true,
        }));
    }

    /// Returns a cluster with one test service in each of `service_groups`, and their names.
    pub fn with_services<const N: usize>(limits: Limits, service_groups: [u16; N]) -> (Self, [String; N]) {
        Self::with_module(limits, service_groups, TEST_SERVICE)
    }

    pub fn with_module<const N: usize>(
        limits: Limits,
        service_groups: [u16; N],
        wasm: &'static [u8],
    ) -> (Self, [String; N]) {
        let mut cluster = Self::new(usize::from(*service_groups.iter().max().unwrap()) + 1, limits);
        let names = std::array::from_fn(|index| cluster.find_name(service_groups[index], &format!("dev/s{index}")));
        cluster.deploy_services(&names, wasm, ());
        (cluster, names)
    }

    /// Returns a name that starts with `prefix` and belongs to `group`.
    pub fn find_name(&self, group: u16, prefix: &str) -> String {
        (0..).map(|index| format!("{prefix}/{index}")).find(|name| self.route_name(name) == GroupId(group)).unwrap()
    }

    /// Returns the host of `name`, or the group of its slot while it is handed off.
    pub fn route_name(&self, name: &str) -> GroupId {
        self.find_host(name).unwrap_or_else(|| self.registry.route_service(&name.parse().unwrap()))
    }

    pub fn find_host(&self, name: &str) -> Option<GroupId> {
        let hash = name.parse::<ServiceName>().unwrap().compute_hash();
        let is_host = |group: &GroupId| {
            self.groups[group.to_index()]
                .replica
                .executor
                .get_routes()
                .is_some_and(|routes| routes.route_hash(hash) == *group)
        };
        let mut hosts = (0..self.groups.len() as u16).map(GroupId).filter(is_host);
        hosts.next().inspect(|host| assert_eq!(hosts.next(), None, "group {host} also hosts {name}"))
    }

    pub fn build_request(&mut self, sender: Option<PublicKey>, action: Action) -> Request {
        self.request_count += 1;
        let authentication = sender.map(|sender| Authentication::new(sender, Signature::default()));
        Request {
            nonce: Nonce(self.request_count.to_le_bytes()),
            expiry: self.time.add_ms(10_000),
            action,
            authentication,
        }
    }

    pub fn submit_request(&mut self, group: GroupId, request: &Request) -> RequestId {
        let id = request.compute_id(self.registry.cluster, group);
        self.groups[group.to_index()].payload.requests.push((id, request.clone()));
        id
    }

    pub fn submit_action(&mut self, group: GroupId, sender: Option<PublicKey>, action: Action) -> RequestId {
        let mut request = self.build_request(sender, action);
        request.expiry = request.expiry.add_ms(self.groups[group.to_index()].clock_offset_ms);
        self.submit_request(group, &request)
    }

    pub fn submit_update(&mut self, service: &str, method: &str, arguments: impl Serialize) -> RequestId {
        self.submit_action(self.route_name(service), Some(USER), Action::Update(build_call(service, method, arguments)))
    }

    pub fn submit_query(&mut self, service: &str, method: &str, arguments: impl Serialize) -> RequestId {
        self.submit_action(self.route_name(service), None, Action::Query(build_call(service, method, arguments)))
    }

    pub fn submit_deploy(&mut self, service: &str, module: Digest, arguments: impl Serialize) -> RequestId {
        let action = Action::Deploy { service: service.parse().unwrap(), module, argument: encode_cbor(&arguments) };
        self.submit_action(self.route_name(service), Some(OWNER), action)
    }

    pub fn submit_forced_deploy(&mut self, service: &str, module: Digest, arguments: impl Serialize) -> RequestId {
        let upgrade = Upgrade { breaks_interface: true, ..Upgrade::new(module, encode_cbor(&arguments)) };
        let action = Action::Manage { service: service.parse().unwrap(), command: Command::ForceDeploy(upgrade) };
        self.submit_action(self.route_name(service), Some(OWNER), action)
    }

    /// Submits a forced deletion.
    pub fn submit_delete(&mut self, service: &str) -> RequestId {
        let action = Action::Manage { service: service.parse().unwrap(), command: Command::ForceDelete };
        self.submit_action(self.route_name(service), Some(OWNER), action)
    }

    /// Uploads `wasm` to all groups.
    pub fn upload_module(&mut self, wasm: &'static [u8]) -> Digest {
        let ids: Vec<_> = (0..self.groups.len() as u16)
            .map(|group| self.submit_action(GroupId(group), Some(OWNER), Action::UploadModule(wasm.into())))
            .collect();
        ids.into_iter().for_each(|id| self.wait_for_reply(id));
        Digest::hash_parts(Domain::Module, &[wasm])
    }

    pub fn deploy_services(&mut self, names: &[String], wasm: &'static [u8], arguments: impl Serialize) {
        let module = self.upload_module(wasm);
        for names in names.chunks(10_000) {
            let ids: Vec<_> = names.iter().map(|name| self.submit_deploy(name, module, &arguments)).collect();
            ids.into_iter().for_each(|id| _ = self.wait_for_reply::<serde::de::IgnoredAny>(id));
        }
    }

    /// Runs rounds until the request has a leaf, and removes and returns that leaf.
    #[track_caller]
    pub fn wait_for_outcome(&mut self, id: RequestId) -> RequestOutcome {
        for _ in 0..20_000 {
            if let Some(mut outcomes) = self.outcomes.remove(&id) {
                assert_eq!(outcomes.len(), 1, "{outcomes:?}");
                return outcomes.remove(0);
            }
            self.run_rounds(1);
        }
        panic!("request {id} has no outcome");
    }

    #[track_caller]
    pub fn wait_for_reply<T: DeserializeOwned>(&mut self, id: RequestId) -> T {
        decode_reply(&self.wait_for_outcome(id))
    }

    #[track_caller]
    pub fn run_request(&mut self, group: GroupId, request: &Request) -> RequestOutcome {
        let id = self.submit_request(group, request);
        self.wait_for_outcome(id)
    }

    #[track_caller]
    pub fn run_update(&mut self, service: &str, method: &str, arguments: impl Serialize) -> RequestOutcome {
        let id = self.submit_update(service, method, arguments);
        self.wait_for_outcome(id)
    }

    #[track_caller]
    pub fn call_update<T: DeserializeOwned>(&mut self, service: &str, method: &str, arguments: impl Serialize) -> T {
        decode_reply(&self.run_update(service, method, arguments))
    }

    #[track_caller]
    pub fn call_query<T: DeserializeOwned>(&mut self, service: &str, method: &str, arguments: impl Serialize) -> T {
        let id = self.submit_query(service, method, arguments);
        self.wait_for_reply(id)
    }

    /// Returns the lines of a test service after the one that `init` appends.
    pub fn list_lines(&mut self, service: &str) -> Vec<String> {
        self.call_query::<Vec<String>>(service, "list_lines", ()).split_off(1)
    }

    /// Returns `get_time_ms()` of a test service.
    pub fn read_service_time_ms(&mut self, service: &str) -> u64 {
        #[derive(serde::Deserialize)]
        struct Context {
            time_ms: u64,
        }
        self.call_query::<Context>(service, "get_context", ()).time_ms
    }

    /// Returns a slice from each running group that has news for `destination`.
    pub fn pull_slices(&self, destination: GroupId) -> Vec<Slice> {
        let inducted = self.groups[destination.to_index()].replica.executor.get_stream_snapshot();
        let sources =
            (0..).map(GroupId).zip(&self.groups).filter(|(source, group)| *source != destination && !group.is_down);
        let pull_slice = |(source, group): (GroupId, &TestGroup)| {
            let (executor, start_index) = (&group.replica.executor, inducted.get_inducted_index(source));
            let head = *executor.get_stream_snapshot().get_head(destination);
            let (continuity, own_continuity) = (head.continuity, inducted.get_head(source).continuity);
            let has_news = head.end_index > start_index
                || head.ack_index > inducted.get_acknowledged_index(source)
                || continuity.fault.is_some();
            let is_open = own_continuity.generation == continuity.generation && own_continuity.fault.is_none();
            let streams = group.streams.as_ref().filter(|_| has_news && is_open)?;
            let start_index = start_index.clamp(continuity.acknowledged_index, head.end_index);
            Some(
                streams
                    .build_slice(executor.get_tree(), destination, start_index, self.max_slice_bytes)
                    .unwrap()
                    .unwrap()
                    .0,
            )
        };
        sources
            .filter(|(source, _)| self.stalled_stream != Some((*source, destination)))
            .filter_map(pull_slice)
            .collect()
    }

    /// Advances the time and adds the available slices to the next block of each running group.
    pub fn start_round(&mut self) {
        self.time = self.time.add_ms(BLOCK_INTERVAL_MS);
        for index in 0..self.groups.len() {
            if !self.groups[index].is_down {
                let slices = self.pull_slices(GroupId(index as u16));
                self.groups[index].payload.slices.extend(slices);
            }
        }
    }

    /// Lets each running group make one block per round, but only if it has input or announces work.
    pub fn run_rounds(&mut self, round_count: u64) {
        for _ in 0..round_count {
            self.start_round();
            for index in 0..self.groups.len() {
                let TestGroup { replica, payload, is_down, .. } = &mut self.groups[index];
                let has_work = replica.executor.get_next_work_time().is_some_and(|time| time <= self.time);
                if !*is_down && (has_work || !payload.requests.is_empty() || !payload.slices.is_empty()) {
                    let payload = std::mem::take(payload);
                    self.run_block(index, Some(payload));
                }
            }
        }
    }

    pub fn run_block(&mut self, index: usize, payload: Option<Payload>) {
        let group = &mut self.groups[index];
        let block = group.replica.execute_block(self.time.add_ms(group.clock_offset_ms), payload.as_ref());
        self.certify_block(index, payload, block);
    }

    pub fn certify_block(&mut self, index: usize, payload: Option<Payload>, block: ExecutedBlock) {
        let ExecutedBlock { header, replies, streams, statistics, .. } = block;
        let group = &mut self.groups[index];
        group.replica.commit_block(&header);
        let certificate = Certificate { header: header.clone(), signature: Signature::default() };
        group.streams = Some(CertifiedStreams::new(&self.registry, GroupId(index as u16), &certificate, streams));
        group.statistics = statistics;
        for (id, outcome) in replies {
            self.outcomes.entry(id).or_default().push(outcome);
            self.answered_ids.extend(self.is_recording.then_some(id));
        }
        if self.is_recording {
            let next_work_time = group.replica.executor.get_next_work_time();
            let (wall_time, time_quality) = (self.time.add_ms(group.clock_offset_ms), group.replica.time_quality);
            group.blocks.push(RecordedBlock { payload, wall_time, time_quality, header, statistics, next_work_time });
        }
    }

    /// Makes a group lose its certified blocks above `height`, as more than f restored members do.
    pub fn restore_group(&mut self, index: usize, height: Height) {
        let blocks = std::mem::take(&mut self.groups[index].blocks);
        self.groups[index].replica = Replica::open(&self.registry, GroupId(index as u16), MemoryFileSystem::new());
        let current_time = self.time;
        for RecordedBlock { payload, wall_time, .. } in blocks.into_iter().take(height as usize) {
            self.time = wall_time;
            let block = self.groups[index].replica.execute_block(wall_time, payload.as_ref());
            self.certify_block(index, payload, ExecutedBlock { replies: Vec::new(), ..block });
        }
        self.time = current_time;
    }

    /// Iterates over the header and the statistics of all recorded blocks.
    pub fn iter_blocks(&self) -> impl Iterator<Item = (&Header, &BlockStatistics)> {
        self.groups.iter().flat_map(|group| &group.blocks).map(|block| (&block.header, &block.statistics))
    }

    /// Returns the sum of a statistic over all recorded blocks.
    pub fn sum_statistic(&self, get_value: impl Fn(&BlockStatistics) -> u64) -> u64 {
        self.iter_blocks().map(|(_, statistics)| get_value(statistics)).sum()
    }

    /// Runs until no group has work, then checks that no queue, invocation, timer, credit or message remains.
    pub fn drain_work(&mut self) {
        let is_idle = |group: &TestGroup| group.replica.executor.get_next_work_time().is_none();
        let mut idle_round_count = 0;
        for _ in 0..50_000 {
            self.run_rounds(1);
            idle_round_count = if self.groups.iter().all(is_idle) { idle_round_count + 1 } else { 0 };
            if idle_round_count == 2 {
                break;
            }
        }
        for group in &self.groups {
            let executor = &group.replica.executor;
            assert!(is_idle(group), "{:?}", group.statistics);
            assert_eq!(executor.get_stream_snapshot().count_unacknowledged_messages(), 0);
            assert_eq!((group.statistics.open_call_count, group.statistics.queued_request_bytes), (0, 0));
            assert!(!executor.has_open_invocations());
            assert_eq!(["timers", "suspended_invocations"].map(|queue| group.count_queue_entries(queue)), [0, 0]);
            let mut reject_key = |key: &[u8], _: &[u8]| -> ControlFlow<()> { panic!("key {key:02x?} remains") };
            executor.get_tree().scan(&[0x30], &[0x40], Direction::Forward, &mut reject_key).unwrap();
        }
    }

    /// Replays all blocks on fresh replicas that roll back forks and restart at random, and compares the results.
    /// They vary their thread counts, their cache sizes and the speed of their disks, and shuffle the work of their threads.
    pub fn verify_replay(&self, seed: u64) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        for (group, TestGroup { blocks, .. }) in (0..).map(GroupId).zip(&self.groups) {
            let mut replica = Replica::open(&self.registry, group, MemoryFileSystem::new());
            let mut restart_heights: Vec<_> = (0..3).map(|_| random.random_range(0..=blocks.len() as u64)).collect();
            restart_heights.sort_unstable();
            while let Some(expected) = blocks.get(replica.executor.get_header().height as usize) {
                let parent = replica.executor.get_header().clone();
                if restart_heights.first() == Some(&parent.height) {
                    restart_heights.remove(0);
                    drop(replica.executor);
                    let cache_bytes = [256 << 20, 0, 32 << 10][((seed + parent.height) % 3) as usize];
                    let settings = TreeSettings { cache_bytes, ..TreeSettings::default() };
                    replica = Replica::open_with(&self.registry, group, replica.file_system, settings);
                    continue;
                }
                replica.executor.set_thread_count([4, 1, 2, 3][((seed + parent.height / 16) % 4) as usize]);
                replica.executor.set_shuffle_seed(Some(seed << 32 | parent.height << 16));
                replica
                    .file_system
                    .set_read_duration(((seed + parent.height / 40) % 3 == 1).then_some(SLOW_READ_DURATION));
                if random.random_bool(0.3) {
                    for _ in 0..random.random_range(0..3) {
                        let fork = &blocks[(parent.height as usize + random.random_range(0..4)).min(blocks.len() - 1)];
                        if replica.executor.is_ready_for_block() {
                            replica.execute_block(expected.wall_time.add_ms(100), fork.payload.as_ref());
                        }
                    }
                    replica.executor.roll_back(&parent).unwrap();
                }
                let (time, reply_root) = (expected.wall_time, expected.header.reply_root);
                replica.time_quality = expected.time_quality;
                if replica.executor.is_ready_for_block() {
                    let replayed = replica.run_block(time, expected.payload.as_ref(), Some(reply_root)).unwrap();
                    assert_eq!(replayed.header, expected.header, "seed {seed}, group {group}");
                    replica.executor.roll_back(&parent).unwrap();
                }
                let block = replica.execute_block(time, expected.payload.as_ref());
                assert_eq!(block.header, expected.header, "seed {seed}, group {group}");
                assert_eq!(block.statistics, expected.statistics);
                assert_eq!(replica.executor.get_next_work_time(), expected.next_work_time);
                replica.commit_block(&block.header);
            }
        }
    }

    /// The last step of a test: checks for leaks and for determinism.
    pub fn finish_test(mut self) {
        self.drain_work();
        self.verify_replay(0);
    }
}
