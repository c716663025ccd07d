//! What a replica needs to know about the newest executed block, in a value that outlives the next execution.

use std::sync::Arc;

use foldhash::HashSet;
use ssc_crypto::{KeyGeneration, RegistryHistory};
use ssc_messaging::StreamSnapshot;
use ssc_types::{ClockStatus, Header, PublicKey, ServiceName, Timestamp};

use super::Executor;
use crate::resources::disk_report::MemberCapacities;
use crate::resources::reported_costs::{Costs, ReportedCosts};

/// An immutable summary of the state after one block.
pub struct ExecutorStatus {
    /// The header of the block.
    pub header: Header,
    /// The registry with the records in the state.
    pub history: RegistryHistory,
    /// The stream heads.
    pub streams: Arc<StreamSnapshot>,
    /// How the block time relates to the wall clocks.
    pub clock: ClockStatus,
    /// The value of [`Executor::get_next_block_time`].
    pub next_block_time: Option<Timestamp>,
    /// Whether work is queued, scheduled or open.
    pub has_unfinished_work: bool,
    /// What counts against `group_storage_bytes`.
    pub storage_bytes: u64,
    /// The disk space that each replica needs for the group to accept growth.
    pub required_disk_bytes: u64,
    /// The disk space that the group assumes for each replica.
    pub disk_capacity_bytes: u64,
    /// The ID of the newest stored module, if a move into this group is in progress.
    pub newest_module_id: Option<u64>,
    /// The value of [`Executor::list_pending_coins`].
    pub pending_coins: Vec<crate::Coin>,
    /// The costs that this replica has measured. They are not part of the state.
    pub measured_costs: Costs,
    member_capacities: MemberCapacities,
    reported_costs: ReportedCosts,
    completed_key_generation: Option<Arc<(PublicKey, KeyGeneration)>>,
    /// `None` if all services are backlogged.
    backlogged_services: Option<HashSet<ServiceName>>,
}

impl ExecutorStatus {
    /// Returns whether further updates for `service` would wait long or be answered as overloaded.
    pub fn is_service_backlogged(&self, service: &ServiceName) -> bool {
        self.backlogged_services.as_ref().is_none_or(|services| services.contains(service))
    }

    /// Returns the transcript of the newest completed key generation, if it produced `key`.
    pub fn find_key_generation(&self, key: &PublicKey) -> Option<&KeyGeneration> {
        let (completed_key, transcript) = self.completed_key_generation.as_deref()?;
        (completed_key == key).then_some(transcript)
    }

    /// Returns the costs that blocks are charged.
    pub fn get_group_costs(&self) -> &Costs {
        self.reported_costs.get_group_costs()
    }

    /// Returns whether this replica, which is the member `key`, should report its costs.
    pub fn has_new_costs(&self, key: &PublicKey) -> bool {
        self.reported_costs.find_report(key).unwrap_or(&Costs::default()).is_outdated(&self.measured_costs)
    }

    /// Returns the disk space that the member `key` has reported.
    pub fn get_reported_capacity_bytes(&self, key: &PublicKey) -> u64 {
        self.member_capacities.get_member_bytes(key)
    }
}

impl Executor {
    /// Summarizes the state after the newest executed block, in time proportional to the number of backlogged services.
    pub fn build_status(&self) -> ExecutorStatus {
        let state = self.state.as_ref();
        ExecutorStatus {
            header: self.header.clone(),
            history: self.history.clone(),
            streams: self.streams.clone(),
            clock: self.get_clock_status(),
            next_block_time: self.get_next_block_time(),
            has_unfinished_work: self.next_work_time.is_some() || self.has_open_invocations(),
            storage_bytes: self.get_storage_bytes(),
            required_disk_bytes: self.compute_required_disk_bytes(),
            disk_capacity_bytes: self.compute_disk_capacity_bytes(),
            newest_module_id: state
                .filter(|state| state.moves.has_incoming_batch())
                .map(|state| state.counters.last_module_id),
            pending_coins: self.list_pending_coins(),
            measured_costs: Costs {
                read_fuel: self.speculator.disk_meter.compute_read_fuel(),
                min_query_read_fuel: self.speculator.disk_meter.compute_min_query_read_fuel(),
                warm_service_ids: self.warm_meter.get_warm_service_ids().to_vec(),
                slow_services: self.service_meter.list_slow_services(),
                code_size_percent: self.modules.get_code_size_percent(),
                loaded_module_bytes: self.modules.get_loaded_bytes(),
            },
            reported_costs: state.map(|state| state.costs.clone()).unwrap_or_default(),
            member_capacities: state.map(|state| state.disk.capacities.clone()).unwrap_or_default(),
            completed_key_generation: state.and_then(|state| state.key_generations.completed.clone()),
            backlogged_services: self.collect_backlogged_services(),
        }
    }

    fn collect_backlogged_services(&self) -> Option<HashSet<ServiceName>> {
        let Some(state) = self.state.as_ref().filter(|state| state.scheduler.get_request_bytes() > 0) else {
            return Some(HashSet::default());
        };
        let has_capacity = state.scheduler.get_request_bytes() < self.get_registry().limits.max_queued_request_bytes;
        let services = state.scheduler.iter_services().filter(|service| self.is_service_backlogged(service));
        has_capacity.then(|| services.cloned().collect())
    }
}
