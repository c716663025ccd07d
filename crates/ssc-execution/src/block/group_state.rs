//! The in-memory structures of a group. Between blocks they are a function of the state tree.

mod open_calls;
mod registry;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use ssc_messaging::{CreditWaiters, Credits, Streams};
use ssc_store::StateTree;
use ssc_types::{
    GroupId, Limits, MAX_UPGRADE_PAUSE_MS, Registry, RouteTable, StateError, StateRead, StateWrite, Timestamp,
};

pub use self::open_calls::OpenCalls;
use crate::block::call_windows::CallWindows;
use crate::block::disk_space::DiskState;
use crate::calls::call_deadlines::CallDeadlines;
use crate::calls::draws::Draws;
use crate::calls::invocation_table::InvocationTable;
use crate::calls::shortcut::ShortcutTargets;
use crate::calls::timed_waits::TimedWaits;
use crate::calls::wire::Outbox;
use crate::calls::worker_polls::WorkerPolls;
use crate::guest::host::CallLedgers;
use crate::guest::modules::ResidentModules;
use crate::guest::service_state::ServiceStates;
use crate::lifecycle::{PendingUpgrades, TypeCache};
use crate::resources::reported_costs::ReportedCosts;
use crate::resources::scrub::ScrubState;
use crate::resources::work_limits::EarlierLimits;
use crate::scheduler::Scheduler;
use crate::scheduler::postponement::TimerJumps;
use crate::scheduler::task::LaneId;
use crate::scheduler::waits::TimerKey;
use crate::state::clock::GroupClock;
use crate::state::description::{DescribeState, StateDescription, describe_fields};
use crate::state::keys::{Table, decode_record};
use crate::state::protocol_version::{FrozenState, strip_version};
use crate::state::services::ServiceTable;

/// The one record that every block rewrites.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    pub last_sequence: u64,
    pub last_service_id: u64,
    pub last_module_id: u64,
    /// The size of all storage entries, timers and modules.
    pub storage_bytes: u64,
    /// Not after the first timer. `None` if there is no timer.
    pub first_timer: Option<TimerKey>,
    /// Sleeps that are not due, and timers whose method has not started.
    pub timer_count: u64,
    /// Deleted services that are not fully reclaimed.
    pub deleted_service_count: u64,
    /// Not after the first entry of [`Table::Retention`]. `None` if it has none.
    pub first_retention_time: Option<Timestamp>,
    /// The timer time of the last block that executed.
    pub block_time: Timestamp,
    /// The timer time of the last block that followed a gap in the blocks of this group.
    pub gap_end_time: Timestamp,
    /// The groups to which calls are refused.
    pub unavailable_groups: BTreeSet<GroupId>,
    pub resident_modules: ResidentModules,
}

impl Counters {
    /// Returns a new number for an invocation, a timer or a wait.
    pub fn allocate_sequence(&mut self) -> u64 {
        self.allocate_sequences(1) + 1
    }

    /// Allocates `count` numbers, and returns the predecessor of the first.
    pub fn allocate_sequences(&mut self, count: u64) -> u64 {
        self.last_sequence += count;
        self.last_sequence - count
    }
}

pub struct GroupState {
    /// The version of the executor. The registry in the state has it only once a block has ordered the handover.
    pub protocol_version: u32,
    pub frozen: Option<FrozenState>,
    pub history: ssc_crypto::RegistryHistory,
    pub key_generations: crate::block::key_generation::KeyGenerations,
    pub counters: Counters,
    pub earlier_limits: EarlierLimits,
    pub clock: GroupClock,
    pub timer_jumps: TimerJumps,
    pub disk: DiskState,
    pub scrub: ScrubState,
    pub costs: ReportedCosts,
    pub requests: crate::requests::RequestLedger,
    pub services: ServiceTable,
    pub scheduler: Scheduler,
    pub upgrades: PendingUpgrades,
    pub types: TypeCache,
    pub invocations: InvocationTable,
    pub credits: Credits,
    pub waiters: CreditWaiters,
    pub timed_waits: TimedWaits,
    pub draws: Draws,
    pub worker_polls: WorkerPolls,
    pub streams: Streams,
    pub outbox: Outbox,
    pub shortcut_targets: ShortcutTargets,
    pub call_windows: CallWindows,
    pub call_deadlines: CallDeadlines,
    pub moves: crate::moves::Moves,
    /// All that guests write. The other fields are the ledgers of the group.
    pub service_states: ServiceStates,
    #[cfg(feature = "injection")]
    pub injections: Option<crate::Injections>,
}

impl GroupState {
    /// Rebuilds all structures, in time proportional to the number of backlogged services, and without `open_calls` to
    /// that of the invocations.
    pub fn load(
        genesis: &ssc_crypto::Genesis,
        (group, protocol_version): (GroupId, u32),
        tree: &StateTree,
        open_calls: Option<OpenCalls>,
    ) -> Result<Self, StateError> {
        let key = Table::Counters.build_key(&[]);
        // The version comes first, because another version may have another layout.
        let decode_counters = |value: &[u8]| decode_record(&key, strip_version(&key, value, protocol_version)?);
        let counters = tree.get(&key)?.map_or_else(|| Ok(Counters::default()), |value| decode_counters(&value))?;
        let history = self::registry::load_history(genesis, tree, protocol_version)?;
        let registry = &history.get_registry().clone();
        let OpenCalls { invocations, credits, waiters, timed_waits, draws } =
            open_calls.map_or_else(|| OpenCalls::load(registry, tree), Ok)?;
        Ok(Self {
            protocol_version,
            frozen: FrozenState::load(tree)?,
            history,
            key_generations: crate::block::key_generation::KeyGenerations::load(tree)?,
            clock: GroupClock::load(tree, counters.block_time)?,
            timer_jumps: TimerJumps::load(tree)?,
            counters,
            earlier_limits: EarlierLimits::load(tree)?,
            disk: DiskState::load(tree)?,
            scrub: ScrubState::load(tree)?,
            costs: ReportedCosts::load(tree, &registry.groups[group.to_index()])?,
            requests: crate::requests::RequestLedger::load(tree)?,
            services: ServiceTable::load(tree)?,
            scheduler: Scheduler::load(tree)?,
            upgrades: PendingUpgrades::load(tree)?,
            types: TypeCache::default(),
            invocations,
            credits,
            waiters,
            timed_waits,
            draws,
            worker_polls: WorkerPolls::load(tree)?,
            streams: Streams::load(registry, group, tree)?,
            service_states: ServiceStates::new(tree.get_reserved_cache_bytes()),
            #[cfg(feature = "injection")]
            injections: None,
            outbox: Outbox::new(registry.groups.len()),
            shortcut_targets: ShortcutTargets::load(tree)?,
            call_windows: CallWindows::load(tree, registry.groups.len())?,
            call_deadlines: CallDeadlines::load(tree)?,
            moves: crate::moves::Moves::load(registry, tree)?,
        })
    }

    /// Returns the parts that a running guest can reach.
    pub fn split_for_guest(&mut self) -> (&mut ServiceStates, CallLedgers<'_>, &RouteTable) {
        let ledgers = CallLedgers {
            credits: &mut self.credits,
            waiters: &self.waiters,
            timed_waits: &self.timed_waits,
            unavailable_groups: &self.counters.unavailable_groups,
            #[cfg(feature = "injection")]
            injections: self.injections.as_ref(),
        };
        (&mut self.service_states, ledgers, &self.moves.routes)
    }

    /// Writes everything that the block changed, except for the streams.
    pub fn write_changes(&mut self, tree: &mut StateTree, limits: &Limits) {
        self.outbox.finish_block(&mut self.streams);
        self.scheduler.finish_block(tree, limits.max_block_fuel);
        self.invocations.finish_block(tree);
        self.shortcut_targets.finish_block(tree);
        self.services.finish_block(tree);
        self.upgrades.finish_block(tree);
        self.types = TypeCache::default();
        self.clock.write_record(tree);
        self.timer_jumps.write_record(tree);
        tree.put_record(&Table::Counters.build_key(&[]), &(self.protocol_version, &self.counters), false);
    }

    /// Marks the groups that have left a message unacknowledged for too long, and clears the others.
    ///
    /// Acknowledgements cannot arrive while this group makes no blocks, so the timeout restarts after such a gap.
    pub fn update_unavailable_groups(&mut self, registry: &Registry, time: Timestamp) {
        let (counters, timeout_ms) = (&mut self.counters, registry.limits.acknowledgement_timeout_ms);
        if time.get_ms_since(counters.block_time) > timeout_ms.div_ceil(2) {
            counters.gap_end_time = time;
        }
        counters.block_time = time;
        let streams = &self.streams;
        let is_late = |group: &GroupId| {
            streams.get_oldest_unacknowledged_time(*group).is_some_and(|oldest| time.get_ms_since(oldest) >= timeout_ms)
        };
        counters.unavailable_groups.retain(|group| is_late(group) || streams.get_fault(*group).is_some());
        if time.get_ms_since(counters.gap_end_time) >= timeout_ms {
            let is_overdue = |group: &GroupId| {
                let age_ms =
                    streams.get_oldest_unacknowledged_time(*group).map_or(0, |oldest| time.get_ms_since(oldest));
                age_ms >= timeout_ms + MAX_UPGRADE_PAUSE_MS
                    || !may_be_upgrading(&self.history, *group, self.clock.block_time)
            };
            counters
                .unavailable_groups
                .extend(registry.iter_groups().map(|(group, _)| group).filter(is_late).filter(is_overdue));
        }
    }

    /// Returns whether an upgrade needs only further blocks to hand over.
    pub fn is_ending_version(&self) -> bool {
        self.frozen.is_some() || (self.key_generations.has_waiting_key() && !self.moves.has_unfinished_batch())
    }

    /// Returns whether new draws wait for the next key of `group`. Only then can they delay its handover.
    pub fn postpones_draws(&self, group: &ssc_types::Group) -> bool {
        self.key_generations.has_waiting_key() && !(group.next_release.is_some() && self.moves.has_unfinished_batch())
    }

    /// Advances the timer time to `time`, by at most `max_advance_ms`. The pending timers are postponed, so none fires early.
    pub fn advance_timer_time(&mut self, time: Timestamp, max_advance_ms: u64) {
        let previous = self.clock;
        self.clock.advance_timer_time(time, max_advance_ms);
        self.timer_jumps.begin_block(&previous, &self.clock, self.counters.last_sequence);
    }

    /// Returns the block time at which the timer `key` fires.
    pub fn compute_due_block_time(&self, key: TimerKey) -> Timestamp {
        self.clock.convert_to_block_time(self.timer_jumps.compute_due_time(&self.clock, key))
    }

    /// Returns the timer time at which a block without batches has work.
    pub fn compute_next_work_time(&self, registry: &Registry, own_group: GroupId) -> Option<Timestamp> {
        let (counters, limits) = (&self.counters, &registry.limits);
        let is_blocked = |lane_id| {
            lane_id == LaneId::Upgrade || is_lane_blocked(&self.streams, &self.disk, limits, own_group, lane_id)
        };
        let needs_coin = !self.draws.is_empty()
            && !self.postpones_draws(&registry.groups[own_group.to_index()])
            && self.draws.iter_assignable_draws(registry.groups[own_group.to_index()].key).next().is_some();
        if counters.deleted_service_count > 0
            || needs_coin
            || self.services.has_erasing_services
            || self.is_ending_version()
            || self.moves.iter_uninformed_peers(registry, own_group).next().is_some()
            || self.disk.has_runnable_resumption(&self.streams, limits)
        {
            return Some(counters.block_time);
        }
        let mut cooldown_end_time = None;
        for service in self.scheduler.iter_runnable_services(is_blocked) {
            cooldown_end_time = self.costs.find_cooldown_end(service, counters.block_time);
            if cooldown_end_time.is_none() {
                return Some(counters.block_time);
            }
        }
        // While an acknowledgement is outstanding, blocks must follow without a gap for its timeout to run.
        let awaits_acknowledgement = registry.iter_groups().any(|(group, _)| {
            self.streams.get_oldest_unacknowledged_time(group).is_some()
                && !counters.unavailable_groups.contains(&group)
        });
        let deadlines =
            [self.scheduler.get_next_deadline(), self.call_deadlines.get_first_entry().map(|(time, _)| time)];
        // A start deadline beyond the longest timer stands for none.
        let expiry_time =
            deadlines.into_iter().flatten().min().map(|time| self.clock.convert_to_timer_time(time.add_ms(1)));
        [
            awaits_acknowledgement.then(|| counters.block_time.add_ms(limits.acknowledgement_timeout_ms.div_ceil(3))),
            self.timer_jumps.find_next_due_time(&self.clock, counters.first_timer.filter(|_| counters.timer_count > 0)),
            self.waiters.get_next_deadline(),
            self.worker_polls.compute_next_work_time(&self.timed_waits),
            cooldown_end_time,
            self.upgrades.compute_next_work_time(&self.invocations, counters.block_time),
            expiry_time.filter(|time| time.get_ms_since(counters.block_time) <= limits.max_timer_delay_ms),
            self.streams.get_next_ack_deadline(),
            self.moves.get_next_work_time(),
            self.scrub.get_next_work_time(counters.block_time),
        ]
        .into_iter()
        .flatten()
        .min()
    }
}

/// Returns whether `group` may be in the pause of its upgrade at `block_time`.
fn may_be_upgrading(history: &ssc_crypto::RegistryHistory, group: GroupId, block_time: Timestamp) -> bool {
    history.get_registry().groups[group.to_index()].next_release.is_some()
        || history.find_upgrade(group).is_some_and(|header| block_time.get_ms_since(header.time) < MAX_UPGRADE_PAUSE_MS)
}

/// Returns whether so many responses to the source of the lane `id` are unacknowledged that none of its calls may start.
#[inline]
pub fn is_lane_blocked(streams: &Streams, disk: &DiskState, limits: &Limits, own_group: GroupId, id: LaneId) -> bool {
    let (group, max_bytes) = match id {
        LaneId::Calls(group) => (group, limits.max_unacknowledged_response_bytes),
        // The calls from all groups wait behind a sealed lane, so only the disks stop it.
        LaneId::SealedGroupCalls(_, group) => (group, u64::MAX),
        _ => return false,
    };
    group != own_group
        && (streams.get_unacknowledged_response_bytes(group) >= max_bytes
            || !disk.has_response_space(streams, limits, group))
}

impl DescribeState for GroupState {
    fn describe_state(&self, description: &mut StateDescription) -> Result<(), StateError> {
        describe_fields!(
            description,
            GroupState = self,
            loaded: [
                protocol_version, frozen, key_generations, counters, earlier_limits, clock, timer_jumps, scrub, waiters,
                draws, worker_polls, call_windows, call_deadlines
            ],
            nested: [
                disk, costs, requests, services, scheduler, upgrades, invocations, timed_waits, shortcut_targets, moves
            ],
            custom: [history, credits, streams],
            local: [outbox, types, service_states, #[cfg(feature = "injection")] injections],
        );
        description.add_value("GroupState.history", (history.get_registry(), history.get_records().len()));
        description.add_value("GroupState.credits", credits.describe_usage());
        description.add_value("GroupState.streams", streams.describe_stored_state());
        Ok(())
    }
}
