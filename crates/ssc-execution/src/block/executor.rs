//! The interface of execution to the replica.

pub mod extraction;
mod monitoring;
mod state_check;
mod status;
mod upgrade;

use std::sync::Arc;
use std::time::{Duration, Instant};

use ssc_crypto::{Genesis, MerkleTree, RegistryHistory};
use ssc_messaging::StreamSnapshot;
use ssc_store::{BlockInfo, StateTree};
use ssc_types::{
    Digest, Domain, FROZEN_REPLY_ROOT, GroupId, Header, MIN_CLOCK_STEP_MS, Registry, ServiceName, Timestamp, codec,
};

pub use self::status::ExecutorStatus;
pub use self::upgrade::build_start_header;
use crate::block::context::{BlockContext, BlockOutput};
use crate::block::group_state::{GroupState, OpenCalls};
use crate::block::speculation::{SpeculationCounts, Speculator};
use crate::guest::modules::ModuleCache;
use crate::resources::service_load::LoadTable;
use crate::resources::service_meter::{CpuClock, ServiceMeter, TurnTimer};
use crate::resources::warm_meter::WarmMeter;
use crate::state::clock::GroupClock;
use crate::state::keys::{decode_record, parse_storage_owner};
use crate::{BlockInput, CompileJob, CompileResult, ExecutedBlock, ExecutionError};

/// How long the oldest queued request of a service may wait before replicas should decline further ones.
const MAX_REQUEST_DELAY_MS: u64 = 500;

/// Returns the header at height 0. It binds all of `registry` that determines execution, and no member.
pub fn compute_genesis_header(registry: &Registry, group: GroupId) -> Header {
    let groups: Vec<_> = registry.groups.iter().map(|group| (group.first_slot, group.epoch, group.key)).collect();
    let content = (
        registry.protocol_version,
        registry.cluster,
        group,
        &registry.operators,
        &registry.monitors,
        &registry.namespaces,
        registry.limits.build_digest_input(),
        groups,
    );
    let epoch = registry.get_scope(group).epoch;
    Header { epoch, block_digest: Digest::hash_value(Domain::Genesis, &content), ..Header::default() }
}

/// Executes the blocks of one group on its state tree.
pub struct Executor {
    genesis: Genesis,
    history: RegistryHistory,
    group: GroupId,
    protocol_version: u32,
    is_upgrade_abandoned: bool,
    tree: StateTree,
    modules: ModuleCache,
    speculator: Speculator,
    service_meter: ServiceMeter,
    warm_meter: WarmMeter,
    header: Header,
    /// `None` after a rollback that could not read the state. The next block tries again.
    state: Option<GroupState>,
    streams: Arc<StreamSnapshot>,
    clock: GroupClock,
    /// In timer time.
    next_work_time: Option<Timestamp>,
    load_table: LoadTable,
    /// The height of the last executed block with a registry record.
    last_record_height: ssc_types::Height,
    is_state_checked: bool,
    has_block_checks: bool,
}

impl Executor {
    /// Continues from the checkpoint at which `tree` was opened, or from the genesis.
    pub fn open(genesis: impl Into<Genesis>, group: GroupId, tree: StateTree) -> Result<Self, ExecutionError> {
        Self::open_with_version(genesis.into(), (group, crate::get_build_version()), tree)
    }

    /// As [`Self::open`], for a simulator in which the processes have different builds.
    pub fn open_with_version(
        genesis: Genesis,
        (group, protocol_version): (GroupId, u32),
        mut tree: StateTree,
    ) -> Result<Self, ExecutionError> {
        let header = match tree.get_checkpoint_annotation() {
            Some(annotation) => decode_record(b"checkpoint annotation", &annotation)?,
            None => compute_genesis_header(&genesis, group),
        };
        assert_eq!(header.height, tree.get_height(), "the tree must be at its checkpoint");
        let state = GroupState::load(&genesis, (group, protocol_version), &tree, None)?;
        tree.set_frozen(state.frozen.is_some());
        let streams = state.streams.get_snapshot();
        let next_work_time = state.compute_next_work_time(state.history.get_registry(), group);
        let speculator = Speculator::new(&tree);
        Ok(Self {
            history: state.history.clone(),
            clock: state.clock,
            genesis,
            group,
            protocol_version,
            is_upgrade_abandoned: false,
            tree,
            modules: ModuleCache::new()?,
            speculator,
            service_meter: ServiceMeter::default(),
            warm_meter: WarmMeter::default(),
            header,
            state: Some(state),
            streams,
            next_work_time,
            load_table: LoadTable::default(),
            last_record_height: 0,
            is_state_checked: false,
            has_block_checks: false,
        })
    }

    /// Returns the header of the newest executed block.
    pub fn get_header(&self) -> &Header {
        &self.header
    }

    /// Returns the registry after the newest executed block.
    pub fn get_registry(&self) -> &Arc<Registry> {
        self.history.get_registry()
    }

    /// Returns that registry with the records in the state.
    pub fn get_history(&self) -> &RegistryHistory {
        &self.history
    }

    /// Returns the routes after the newest executed block, unless a rollback could not read the state.
    pub fn get_routes(&self) -> Option<&Arc<ssc_types::RouteTable>> {
        self.state.as_ref().map(|state| &state.moves.routes)
    }

    /// Returns the key generation that is in progress after the newest executed block.
    pub fn get_key_generation(&self) -> Option<Arc<crate::KeyGenerationAttempt>> {
        self.state.as_ref()?.key_generations.attempt.clone()
    }

    /// Returns the coins of the current group key for which draws wait after the newest executed block, oldest first.
    pub fn list_pending_coins(&self) -> Vec<crate::Coin> {
        let key = self.get_registry().groups[self.group.to_index()].key;
        self.state.iter().flat_map(|state| state.draws.iter_coins()).filter(|coin| coin.key == key).copied().collect()
    }

    /// Returns the stream heads of the newest executed block.
    pub fn get_stream_snapshot(&self) -> Arc<StreamSnapshot> {
        self.streams.clone()
    }

    /// Returns `false` while the next block that executes must wait for a job of the state tree.
    pub fn is_ready_for_block(&self) -> bool {
        self.tree.is_ready_for_block()
    }

    /// Returns the state tree.
    pub fn get_tree(&self) -> &StateTree {
        &self.tree
    }

    /// Returns the state tree, for its jobs and for state sync. Only the executor may change its content.
    pub fn get_tree_mut(&mut self) -> &mut StateTree {
        &mut self.tree
    }

    /// Returns the wall time from which a block without batches has work. A time in the past means now.
    pub fn get_next_work_time(&self) -> Option<Timestamp> {
        self.next_work_time.map(|time| self.clock.estimate_wall_time(time.get_ms_since(self.clock.timer_time)))
    }

    /// Returns how the block time relates to the wall clocks after the newest executed block.
    pub fn get_clock_status(&self) -> ssc_types::ClockStatus {
        self.clock.get_status()
    }

    /// Returns whether a credit is in use or an invocation is suspended.
    pub fn has_open_invocations(&self) -> bool {
        self.state.as_ref().is_none_or(|state| {
            state.credits.count_open_calls() > 0 || state.invocations.get_total_suspended_bytes() > 0
        })
    }

    /// Returns [`Self::get_next_work_time`], or an earlier time at which the state tree needs blocks to reclaim space.
    pub fn get_next_block_time(&self) -> Option<Timestamp> {
        let tree_time = self.tree.get_next_work_time();
        let tree_time = tree_time.map(|time| self.clock.estimate_wall_time(time.get_ms_since(self.clock.served_time)));
        self.get_next_work_time().into_iter().chain(tree_time).min()
    }

    /// Returns whether further updates for `service` would wait long or be answered as overloaded.
    pub fn is_service_backlogged(&self, service: &ServiceName) -> bool {
        let Some(GroupState { scheduler, .. }) = &self.state else { return false };
        !scheduler.has_request_capacity(service, self.get_registry().limits.max_queued_request_bytes)
            || scheduler
                .get_oldest_request_time(service)
                .is_some_and(|time| self.header.time.get_ms_since(time) > MAX_REQUEST_DELAY_MS)
    }

    /// Executes the child of the newest executed block. After an error, the executor is as it was before.
    pub fn execute_block(&mut self, input: &BlockInput) -> Result<ExecutedBlock, ExecutionError> {
        self.run_block(input, None)
    }

    /// As [`Self::execute_block`], for a block whose certified header has `reply_root` and whose replies nobody needs.
    ///
    /// The result has no replies. Public queries are skipped where that changes no state.
    pub fn replay_block(&mut self, input: &BlockInput, reply_root: Digest) -> Result<ExecutedBlock, ExecutionError> {
        self.run_block(input, Some(reply_root))
    }

    fn run_block(&mut self, input: &BlockInput, reply_root: Option<Digest>) -> Result<ExecutedBlock, ExecutionError> {
        let parent = &self.header;
        assert_eq!(input.height, parent.height + 1, "blocks execute in order");
        if self.state.is_none() {
            self.load_state(None)?;
        }
        // The descendants of a handover block in its epoch only prove it (M1).
        let mut handover = self.header.handover.clone().filter(|_| self.header.epoch == input.epoch);
        let BlockInput { height, log_bytes, .. } = *input;
        let executes_nothing = input.executes_nothing || handover.is_some();
        let clock = self.compute_next_clock(input);
        let is_frozen = self.state.as_ref().is_some_and(|state| state.frozen.is_some());
        if !executes_nothing && self.tree.is_handover_due() {
            handover = self.build_upgrade_handover(input);
        }
        let served_time = if executes_nothing || is_frozen { self.clock.served_time } else { clock.served_time };
        self.tree.begin_block(BlockInfo { height, time: served_time, log_bytes, executes_nothing });
        let (executes_nothing, previous_registry) = (executes_nothing || is_frozen, self.get_registry().clone());
        if input.payloads.iter().any(|payload| !payload.records.is_empty()) {
            self.last_record_height = height;
        }
        let mut output = BlockOutput {
            turn_times: self.service_meter.begin_block(clock.timer_time),
            warm_meter: std::mem::take(&mut self.warm_meter),
            is_reuse_checked: self.has_block_checks,
            ..BlockOutput::default()
        };
        let (start_time, timer) = (Instant::now(), self.service_meter.clock.map(TurnTimer::start));
        if !executes_nothing && let Err(error) = self.apply_block(input, clock, reply_root.is_none(), &mut output) {
            // The first error is the cause. If the reload fails too, the next block repeats it.
            self.state = None;
            let _ = self.roll_back(&self.header.clone());
            return Err(error);
        }
        if !executes_nothing {
            handover =
                self.advance_key_generation(&BlockInput { time: clock.timer_time, ..*input }, &previous_registry);
            let disk = &mut self.state.as_mut().expect("the block has executed").disk;
            disk.finish_block(&mut self.tree, &self.history.get_registry().limits);
        }
        let summary = self.tree.finish_block();
        if !executes_nothing && self.has_block_checks {
            self.assert_writes_are_counted();
        }
        self.modules.finish_block();
        if self.modules.is_preloading() || self.state.as_ref().is_some_and(GroupState::is_ending_version) {
            self.tree.skip_job_pauses();
        }
        let read_count =
            self.state.as_mut().map_or(0, |state| std::mem::take(&mut state.service_states.rows.budget.read_count));
        self.speculator.disk_meter.observe_block(
            self.tree.get_disk_wait_ns(),
            output.statistics.transaction_count,
            read_count,
            &previous_registry.limits,
        );
        self.speculator.disk_meter.observe_query_reads(output.query_read_count, &previous_registry.limits);
        self.speculator.disk_meter.sample_disk(&mut self.tree, self.clock.timer_time);
        self.speculator.finish_block(self.clock.timer_time, &output, &mut self.modules);
        let BlockOutput { replies, mut events, statistics, logs, load_sample, turn_times, warm_meter, .. } = output;
        self.warm_meter = warm_meter;
        self.warm_meter.finish_block(self.clock.timer_time, |service| {
            self.state.as_ref().is_some_and(|state| state.scheduler.has_runnable_work(service))
        });
        let duration = match timer {
            // A simulation must not depend on the real time.
            _ if self.speculator.pool.shuffle_seed.is_some() => Duration::from_secs(1),
            // All turns have run on this thread. A wait for a core must not start the timing of each one.
            Some(timer) if !self.speculator.has_workers() => {
                Duration::from_nanos(timer.measure_time().compute_total_ns())
            }
            _ => start_time.elapsed(),
        };
        self.service_meter.finish_block(
            clock.timer_time,
            duration,
            statistics.fuel_used + statistics.query_fuel_used,
            turn_times,
            &previous_registry.limits,
        );
        self.load_table.add_sample(self.clock.timer_time, load_sample);
        let (replies, mut leaves) = if reply_root.is_none() { replies.into_parts() } else { Default::default() };
        let event_leaves = if reply_root.is_none() {
            events.append_leaves(self.history.get_registry(), &mut leaves)
        } else {
            Vec::new()
        };
        let reply_tree = MerkleTree::new(leaves);
        self.header = Header {
            epoch: input.epoch,
            view: input.view,
            height,
            time: clock.block_time,
            block_digest: input.block_digest,
            parent_header_digest: self.header.compute_digest(),
            state_digest: summary.state_digest,
            checkpoint: summary.checkpoint,
            reply_root: is_frozen.then_some(FROZEN_REPLY_ROOT).or(reply_root).unwrap_or_else(|| reply_tree.get_root()),
            stream_root: self.streams.get_root(),
            handover,
        };
        if self.is_state_checked {
            self.assert_state_is_stored();
        }
        Ok(ExecutedBlock {
            header: self.header.clone(),
            replies,
            events: event_leaves,
            leases: events.leases,
            clock: self.get_clock_status(),
            reply_tree,
            streams: self.streams.clone(),
            history: self.history.clone(),
            key_generation: self.get_key_generation(),
            statistics,
            logs,
        })
    }

    /// A parent that executed nothing has left its reading only in its header.
    fn compute_next_clock(&self, input: &BlockInput) -> GroupClock {
        let is_parent_ahead = self.header.time > self.clock.block_time
            && (1..MIN_CLOCK_STEP_MS).contains(&self.header.time.get_ms_since(input.time));
        self.clock.compute_next(if is_parent_ahead { self.header.time } else { input.time }, input.time_quality)
    }

    /// Makes an executed block final. Blocks are committed in order, once a certificate covers them.
    pub fn commit_block(&mut self, header: &Header) {
        self.tree.commit_block(header.height, codec::encode(header));
        self.state.iter_mut().for_each(|state| state.invocations.commit_block(header.height));
    }

    /// Discards the uncommitted blocks after `header`, which is the header of an executed block.
    ///
    /// The cached rows stay, except those of the services that the discarded blocks created or wrote.
    pub fn roll_back(&mut self, header: &Header) -> Result<(), ExecutionError> {
        let previous = self.state.take().map(
            |GroupState { invocations, credits, waiters, timed_waits, draws, counters, service_states, .. }| {
                (OpenCalls { invocations, credits, waiters, timed_waits, draws }, (counters, service_states))
            },
        );
        let (mut open_calls, previous) = previous.unzip();
        let unloaded_keys = open_calls.as_mut().and_then(|calls| calls.unload_changes(&self.tree, header.height).ok());
        let mut written_ids = foldhash::HashSet::default();
        self.tree.roll_back_and_visit_keys(header.height, |key| written_ids.extend(parse_storage_owner(key)));
        self.header = header.clone();
        self.modules.clear_ids();
        // A registry record can change the windows of the credits. After a read error, the full load reports it.
        open_calls.take_if(|calls| {
            header.height < self.last_record_height
                || unloaded_keys.is_none_or(|keys| calls.reload_invocations(&self.tree, keys).is_err())
        });
        self.load_state(open_calls)?;
        if let Some((state, (counters, service_states))) = self.state.as_mut().zip(previous) {
            // These IDs are allocated again, and an import writes its rows to the state tree alone.
            written_ids.extend(state.counters.last_service_id + 1..=counters.last_service_id);
            state.service_states.inherit_rows(service_states, written_ids);
        }
        Ok(())
    }

    /// As [`Self::roll_back`], but loads the whole state again with empty caches, and runs the next block on one thread.
    pub fn roll_back_without_caches(&mut self, header: &Header) -> Result<(), ExecutionError> {
        (self.state, self.speculator.is_suspended) = (None, true);
        self.roll_back(header)
    }

    /// Sets the number of threads that run the guests of large blocks, the calling one included. It changes no result.
    pub fn set_thread_count(&mut self, count: usize) {
        self.speculator.pool.set_thread_count(count);
    }

    /// With a seed, no thread is started: the calling one does the work of all in a shuffled order, in any block.
    pub fn set_shuffle_seed(&mut self, seed: Option<u64>) {
        self.speculator.pool.shuffle_seed = seed;
    }

    /// Returns what the threads have contributed since the executor was opened.
    pub fn get_speculation_counts(&self) -> SpeculationCounts {
        self.speculator.counts
    }

    /// Returns whether an uploaded module is being loaded, for which a block that deploys it would have to wait.
    pub fn is_preloading(&self) -> bool {
        self.modules.is_preloading()
    }

    /// Sets the clock with which the replica finds the services that take longer than their fuel.
    pub fn set_cpu_clock(&mut self, clock: Option<CpuClock>) {
        self.service_meter.clock = clock;
    }

    /// Returns whether recent blocks have waited for the disk, so that the next one should not run on an event loop.
    pub fn is_disk_bound(&self) -> bool {
        self.speculator.is_disk_bound(&self.tree)
    }

    /// Returns a module to compile in the background, which makes its deployment faster.
    pub fn poll_compile_job(&mut self) -> Option<CompileJob> {
        self.modules.poll_compile_job()
    }

    /// Sets the memory and the code cache for the modules that are loaded from now on.
    pub fn configure_modules(&mut self, settings: &crate::ModuleSettings) {
        self.modules.apply_settings(settings);
    }

    /// Records the end of a [`CompileJob`].
    pub fn handle_compile_result(&mut self, result: CompileResult) {
        self.modules.handle_compile_result(result);
    }

    /// Exchanges the loaded modules with `cache`, so that several executors can share one. This changes no result.
    pub fn swap_module_cache(&mut self, cache: &mut ModuleCache) {
        std::mem::swap(&mut self.modules, cache);
        self.modules.clear_ids();
    }

    /// Applies `injections` to the calls of this group, until a rollback.
    #[cfg(feature = "injection")]
    pub fn set_injections(&mut self, injections: crate::Injections) {
        self.state.as_mut().expect("the state is loaded").injections = Some(injections);
    }

    fn load_state(&mut self, open_calls: Option<OpenCalls>) -> Result<(), ExecutionError> {
        let state = self.state.insert(GroupState::load(
            &self.genesis,
            (self.group, self.protocol_version),
            &self.tree,
            open_calls,
        )?);
        self.streams = state.streams.get_snapshot();
        self.clock = state.clock;
        self.history = state.history.clone();
        self.next_work_time = state.compute_next_work_time(self.history.get_registry(), self.group);
        Ok(())
    }

    fn apply_block(
        &mut self,
        input: &BlockInput,
        clock: GroupClock,
        needs_replies: bool,
        output: &mut BlockOutput,
    ) -> Result<(), ExecutionError> {
        let Self { group, tree, modules, speculator, state, .. } = self;
        let state = state.as_mut().expect("the state is loaded before a block");
        let (group, time) = (*group, clock.block_time);
        state.timer_jumps.begin_block(&state.clock, &clock, state.counters.last_sequence);
        state.clock = clock;
        state.outbox.begin_block(&input.block_digest);
        state.apply_registry_records(tree, self.group, input.payloads)?;
        let registry = &state.history.get_registry().clone();
        #[cfg(feature = "test-release")]
        let registry = &crate::block::test_release::adapt_limits(state.protocol_version, registry);
        let mut context =
            BlockContext { registry, limits: &registry.limits, group, time, tree, state, modules, output };
        #[cfg(feature = "test-release")]
        crate::block::test_release::send_greetings(&mut context)?;
        crate::block::phases::execute_payloads(
            &mut context,
            speculator,
            input,
            needs_replies,
            self.is_upgrade_abandoned,
        )?;
        self.streams = state.streams.finish_block(tree, state.clock.timer_time)?;
        self.clock = state.clock;
        self.history = state.history.clone();
        self.next_work_time = state.compute_next_work_time(registry, group);
        Ok(())
    }
}
