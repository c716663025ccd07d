//! Figures about the state after the newest executed block. They are computed on request.

use ssc_types::{QueueStatus, ServiceLoad, StreamStatus, Timestamp};

use super::Executor;
use crate::block::group_state::GroupState;

impl Executor {
    /// Measures the queues.
    pub fn list_queues(&self) -> Vec<QueueStatus> {
        let Some(GroupState {
            counters,
            scheduler,
            invocations,
            credits,
            waiters,
            timed_waits,
            draws,
            worker_polls,
            streams,
            requests,
            ..
        }) = &self.state
        else {
            return Vec::new();
        };
        let response_bytes =
            self.get_registry().iter_groups().map(|(group, _)| streams.get_unacknowledged_response_bytes(group));
        vec![
            QueueStatus::from_count("backlogged_services", scheduler.get_active_count()),
            QueueStatus::from_bytes("accepted_requests", scheduler.get_request_bytes()),
            QueueStatus::new("inducted_calls", scheduler.measure_calls()),
            QueueStatus::from_count("timers", counters.timer_count),
            QueueStatus::new("suspended_invocations", invocations.measure_suspended()),
            QueueStatus::new("open_calls", (credits.count_open_calls(), credits.compute_open_bytes())),
            QueueStatus::from_count("credit_waiters", waiters.get_count() as u64),
            QueueStatus::from_count("signal_waiters", timed_waits.get_signal_wait_count()),
            QueueStatus::from_count("external_calls", timed_waits.get_external_call_count()),
            QueueStatus::from_count("draws", draws.count_draws()),
            QueueStatus::from_count("waiting_workers", worker_polls.get_count() as u64),
            QueueStatus::from_count("unacknowledged_messages", self.streams.count_unacknowledged_messages()),
            QueueStatus::from_bytes("unacknowledged_responses", response_bytes.sum()),
            QueueStatus::from_count("deleted_services", counters.deleted_service_count),
            QueueStatus::from_bytes("retained_outcomes", requests.usage.get_bytes()),
            QueueStatus::from_bytes("memtables", self.tree.get_statistics().memtable_bytes),
            QueueStatus::from_bytes("state_cache", self.tree.get_statistics().cached_bytes),
        ]
    }

    /// Returns the number of slots that misses of the cache of invocations have decoded since the state was loaded.
    pub fn get_decoded_slot_count(&self) -> u64 {
        self.state.as_ref().map_or(0, |state| state.invocations.get_decoded_slot_count())
    }

    /// Returns the fuel of the schema queries that blocks have run, because no [`crate::CompileJob`] had.
    pub fn get_blocking_schema_fuel(&self) -> u64 {
        self.modules.get_blocking_schema_fuel()
    }

    /// Returns the streams from and to each group with which a message was ever exchanged.
    pub fn list_streams(&self, now: Timestamp) -> Vec<StreamStatus> {
        let Some(GroupState { counters, streams, moves, .. }) = &self.state else { return Vec::new() };
        let now = self.clock.estimate_timer_time(now);
        let statuses = self.get_registry().iter_groups().map(|(peer, _)| StreamStatus {
            peer,
            generation: streams.get_generation(peer),
            sent_count: self.streams.get_head(peer).end_index,
            acknowledged_count: self.streams.get_acknowledged_index(peer),
            inducted_count: self.streams.get_inducted_index(peer),
            lag_ms: streams.get_oldest_unacknowledged_time(peer).map_or(0, |time| now.get_ms_since(time)),
            refuses_calls: counters.unavailable_groups.contains(&peer),
            unsettled_move_count: moves.count_unsettled_batches(peer),
        });
        statuses
            .filter(|status| {
                status.sent_count > 0 || status.inducted_count > 0 || status.generation > 0 || status.refuses_calls
            })
            .collect()
    }

    /// Returns the services with the highest load in the 2.5 to 5 s before `now`, in decreasing order.
    pub fn list_hot_services(&self, now: Timestamp) -> Vec<ServiceLoad> {
        let Some(GroupState { scheduler, .. }) = &self.state else { return Vec::new() };
        let now = self.clock.estimate_timer_time(now);
        let loads = self.load_table.list_services(now).into_iter();
        loads.map(|load| ServiceLoad { queued_call_count: scheduler.get_call_count(&load.service), ..load }).collect()
    }

    /// Returns the disk space that each replica needs for the group to accept growth.
    pub fn compute_required_disk_bytes(&self) -> u64 {
        let capacity_bytes = self.compute_disk_capacity_bytes();
        self.state.as_ref().map_or(0, |state| state.compute_required_disk_bytes(&self.tree, self.group, capacity_bytes))
    }

    /// Returns the disk space that the group assumes for each replica.
    pub fn compute_disk_capacity_bytes(&self) -> u64 {
        let group = &self.get_registry().groups[self.group.to_index()];
        self.state.as_ref().map_or(0, |state| state.disk.capacities.compute_group_bytes(group))
    }

    /// Returns what counts against `group_storage_bytes`.
    pub fn get_storage_bytes(&self) -> u64 {
        self.state.as_ref().map_or(0, |state| state.counters.storage_bytes)
    }
}
