//! One executor per group. Every block is certified at once, and its slices reach the other groups in the same round.

use std::cell::OnceCell;
use std::collections::HashMap;
use std::rc::Rc;
use std::sync::{Arc, Mutex};

use ssc_crypto::{CoinProof, GroupKeyShare, ReplicaKeys};
use ssc_execution::{BlockInput, ExecutedBlock, Executor, Injections, ModuleCache, Payload};
use ssc_messaging::{CertifiedStreams, Slice};
use ssc_store::{MemoryFileSystem, StateTree, TreeSettings};
use ssc_types::{
    Action, Certificate, Digest, GroupId, Nonce, Registry, Request, RequestId, RequestOutcome, Signature, Timestamp,
};

use crate::sender::Sender;

/// The number of rounds without a change of the time after which services count as looping forever.
const MAX_ROUND_COUNT: usize = 100_000;
/// What a block counts against `flush_log_bytes`.
const BLOCK_LOG_BYTES: u64 = 1 << 10;

/// Receives the outcome of a request.
pub type OutcomeCell = Rc<OnceCell<RequestOutcome>>;

/// Executes with compiled modules that all groups and tests share, because compiling takes longer than most tests.
fn execute_block(executor: &mut Executor, input: &BlockInput) -> ExecutedBlock {
    /// At most one per thread that has run a block at the same time.
    static IDLE_CACHES: Mutex<Vec<ModuleCache>> = Mutex::new(Vec::new());
    let lock_caches = || IDLE_CACHES.lock().expect("no holder of the lock panics");
    let idle_cache = lock_caches().pop();
    let mut cache = idle_cache.unwrap_or_else(|| ModuleCache::new().expect("each executor has started an engine"));
    executor.swap_module_cache(&mut cache);
    let result = executor.execute_block(input);
    executor.swap_module_cache(&mut cache);
    lock_caches().push(cache);
    result.unwrap_or_else(|error| panic!("cannot execute a block: {error}"))
}

pub struct Group {
    executor: Executor,
    /// The only share of the group key, with which it reveals its coins.
    key_share: GroupKeyShare,
    /// Whether the group makes no blocks and serves no slices.
    pub is_paused: bool,
    /// The requests for the next block. They get their expiry there, so none expires during a pause.
    submissions: Vec<(Sender, Action, OutcomeCell)>,
    streams: Option<CertifiedStreams>,
}

pub struct Groups {
    pub registry: Arc<Registry>,
    pub time: Timestamp,
    pub injections: Injections,
    groups: Vec<Group>,
    outcomes: HashMap<RequestId, OutcomeCell>,
    request_count: u128,
}

impl Groups {
    pub fn new(registry: Registry, keys: Vec<Vec<ReplicaKeys>>, time: Timestamp) -> Self {
        let registry = Arc::new(registry);
        let injections = Injections::default();
        let open_group = |(group, _): (GroupId, _)| {
            let tree = StateTree::open(Arc::new(MemoryFileSystem::new()), TreeSettings::default(), &registry.limits);
            let executor = Executor::open(registry.clone(), group, tree.expect("an empty state opens"));
            let mut executor = executor.unwrap_or_else(|error| panic!("cannot start group {group}: {error}"));
            executor.set_injections(injections.clone());
            let key_share = keys[group.to_index()][0].group_share.clone();
            Group { executor, key_share, is_paused: false, submissions: Vec::new(), streams: None }
        };
        let groups = registry.iter_groups().map(open_group).collect();
        Self { registry, time, injections, groups, outcomes: HashMap::new(), request_count: 0 }
    }

    #[track_caller]
    pub fn get_group_mut(&mut self, group: GroupId) -> &mut Group {
        let group_count = self.groups.len();
        assert!(group.to_index() < group_count, "there is no group {group}; group_count is {group_count}");
        &mut self.groups[group.to_index()]
    }

    /// Submits a request and runs until no group has work.
    pub fn run_request(&mut self, group: GroupId, sender: Sender, action: Action) -> OutcomeCell {
        let outcome = OutcomeCell::default();
        self.get_group_mut(group).submissions.push((sender, action, outcome.clone()));
        self.run_until_idle();
        outcome
    }

    /// Stops at each time up to `end_time` at which a group has work, until `should_continue` returns false.
    pub fn advance_time(&mut self, end_time: Timestamp, should_continue: impl Fn() -> bool) {
        while self.time < end_time && should_continue() {
            let running_groups = self.groups.iter().filter(|group| !group.is_paused);
            let work_times = running_groups.filter_map(|group| group.executor.get_next_work_time());
            self.time = work_times.fold(end_time, Timestamp::min).max(self.time);
            self.run_until_idle();
        }
    }

    pub fn run_until_idle(&mut self) {
        for _ in 0..MAX_ROUND_COUNT {
            let mut has_run = false;
            for group in (0..self.groups.len() as u16).map(GroupId) {
                has_run |= self.run_block_if_needed(group);
            }
            if !has_run {
                return;
            }
        }
        panic!("the cluster has work after {MAX_ROUND_COUNT} rounds; a service loops through calls or 0 ms timers");
    }

    fn pull_slices(&self, destination: GroupId) -> Vec<Slice> {
        let inducted = self.groups[destination.to_index()].executor.get_stream_snapshot();
        let pull_slice = |(source, group): (GroupId, &Group)| {
            let streams = group.streams.as_ref().filter(|_| source != destination && !group.is_paused)?;
            let head = *group.executor.get_stream_snapshot().get_head(destination);
            let start_index = inducted.get_inducted_index(source);
            if head.end_index == start_index && head.ack_index == inducted.get_acknowledged_index(source) {
                return None;
            }
            let slice = streams.build_slice(group.executor.get_tree(), destination, start_index, usize::MAX);
            Some(slice.expect("a state in memory is readable")?.0)
        };
        (0..).map(GroupId).zip(&self.groups).filter_map(pull_slice).collect()
    }

    fn take_requests(&mut self, group: GroupId) -> Vec<(RequestId, Request)> {
        let submissions = std::mem::take(&mut self.get_group_mut(group).submissions);
        let build_request = |(sender, action, outcome): (Sender, _, _)| {
            self.request_count += 1;
            let authentication = sender.build_authentication(&action, self.time);
            let request =
                Request { nonce: Nonce(self.request_count.to_le_bytes()), expiry: self.time, action, authentication };
            let id = request.compute_id(self.registry.cluster, group);
            self.outcomes.insert(id, outcome);
            (id, request)
        };
        submissions.into_iter().map(build_request).collect()
    }

    fn run_block_if_needed(&mut self, id: GroupId) -> bool {
        if self.get_group_mut(id).is_paused {
            return false;
        }
        let mut payload = Payload::default();
        (payload.requests, payload.slices) = (self.take_requests(id), self.pull_slices(id));
        let Group { executor, key_share, streams: certified_streams, .. } = &mut self.groups[id.to_index()];
        let has_work = executor.get_next_work_time().is_some_and(|time| time <= self.time);
        let coin_ids = executor.list_pending_coins().into_iter().map(|coin| coin.id);
        payload.coins = coin_ids.map(|id| CoinProof { id, shares: vec![key_share.create_coin_share(&id)] }).collect();
        if !has_work && payload.requests.is_empty() && payload.slices.is_empty() && payload.coins.is_empty() {
            return false;
        }
        let input = BlockInput {
            epoch: 0,
            view: 0,
            height: executor.get_header().height + 1,
            time: self.time,
            time_quality: ssc_execution::TimeQuality::Exact,
            block_digest: Digest::default(),
            log_bytes: BLOCK_LOG_BYTES,
            executes_nothing: false,
            payloads: &[&payload],
        };
        let ExecutedBlock { header, replies, streams, logs, .. } = execute_block(executor, &input);
        executor.commit_block(&header);
        while let Some(job) = executor.get_tree_mut().poll_job() {
            executor.get_tree_mut().handle_job_result(job.run()).expect("a state in memory is writable");
        }
        let certificate = Certificate { header, signature: Signature::default() };
        *certified_streams = Some(CertifiedStreams::new(&self.registry, id, &certificate, streams));
        for line in logs {
            println!("[{}] {}", line.service, line.message.escape_debug());
        }
        for (request_id, outcome) in replies {
            self.outcomes.remove(&request_id).expect("a request has one outcome").get_or_init(|| outcome);
        }
        true
    }
}
