//! The number and the size of the suspended invocations. They are not stored: a load of the invocation table rebuilds them.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

use foldhash::HashMap;
use smallvec::SmallVec;
use ssc_types::Bytes;

use crate::calls::invocation::Invocation;
use crate::state::description::{DescribeState, StateDescription, describe_fields};

#[derive(Debug, Default)]
struct ServiceTotals {
    bytes: u64,
    /// Each module on which invocations will resume, with their number.
    module_counts: SmallVec<[(u64, u64); 1]>,
}

#[derive(Debug, Default)]
pub struct SuspendedTotals {
    invocation_count: u64,
    total_bytes: u64,
    /// By service ID. Only a service with a suspended invocation has an entry.
    services: HashMap<u64, ServiceTotals>,
    /// The number of runs of scheduled timers, by service ID and name. Only protocol version 4 has started a second one.
    timer_run_counts: BTreeMap<(u64, Bytes), u64>,
}

impl SuspendedTotals {
    pub fn get_invocation_count(&self) -> u64 {
        self.invocation_count
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.total_bytes
    }

    pub fn get_service_bytes(&self, service_id: u64) -> u64 {
        self.services.get(&service_id).map_or(0, |service| service.bytes)
    }

    pub fn find_max_service_bytes(&self) -> u64 {
        self.services.values().map(|service| service.bytes).max().unwrap_or(0)
    }

    pub fn iter_modules(&self, service_id: u64) -> impl Iterator<Item = u64> {
        self.services.get(&service_id).into_iter().flat_map(|service| &service.module_counts).map(|(id, _)| *id)
    }

    pub fn has_timer_run(&self, service_id: u64, timer_name: &Bytes) -> bool {
        self.timer_run_counts.contains_key(&(service_id, timer_name.clone()))
    }

    /// Counts `invocation` if it is suspended.
    pub fn add_invocation(&mut self, service_id: u64, invocation: &Invocation) {
        let Some(suspension) = &invocation.suspension else { return };
        let service = self.services.entry(service_id).or_default();
        self.invocation_count += 1;
        self.total_bytes += suspension.bytes;
        service.bytes += suspension.bytes;
        if let Some(run) = invocation.slots.get_timer_run() {
            *self.timer_run_counts.entry((service_id, run.timer_name.clone())).or_default() += 1;
        }
        if let Some(module_id) = invocation.get_resumed_module() {
            match service.module_counts.iter_mut().find(|(id, _)| *id == module_id) {
                Some((_, count)) => *count += 1,
                None => service.module_counts.push((module_id, 1)),
            }
        }
    }

    /// Changes the size of a counted invocation from `previous_bytes` to `bytes`.
    pub fn resize_invocation(&mut self, service_id: u64, previous_bytes: u64, bytes: u64) {
        if bytes != previous_bytes {
            let service = self.services.get_mut(&service_id).expect("the service has a suspended invocation");
            service.bytes = service.bytes + bytes - previous_bytes;
            self.total_bytes = self.total_bytes + bytes - previous_bytes;
        }
    }

    /// Reverses [`Self::add_invocation`] for a suspended `invocation`.
    pub fn remove_invocation(&mut self, service_id: u64, invocation: &Invocation) {
        let Entry::Occupied(mut entry) = self.services.entry(service_id) else {
            panic!("service {service_id} has no suspended invocation");
        };
        let (service, bytes) = (entry.get_mut(), invocation.get_suspended_bytes());
        self.invocation_count -= 1;
        self.total_bytes -= bytes;
        service.bytes -= bytes;
        if let Some(run) = invocation.slots.get_timer_run() {
            let key = (service_id, run.timer_name.clone());
            let count = self.timer_run_counts.remove(&key).expect("the run is counted");
            self.timer_run_counts.extend((count > 1).then(|| (key, count - 1)));
        }
        if service.bytes == 0 {
            entry.remove();
        } else if let Some(module_id) = invocation.get_resumed_module() {
            let index = service.module_counts.iter().position(|(id, _)| *id == module_id);
            let index = index.expect("the invocation is counted");
            service.module_counts[index].1 -= 1;
            if service.module_counts[index].1 == 0 {
                service.module_counts.swap_remove(index);
            }
        }
    }
}

impl DescribeState for SuspendedTotals {
    fn describe_state(&self, description: &mut StateDescription) -> Result<(), ssc_types::StateError> {
        describe_fields!(
            description,
            SuspendedTotals = self,
            loaded: [invocation_count, total_bytes, timer_run_counts],
            custom: [services],
        );
        let services = services.iter().map(|(id, ServiceTotals { bytes, module_counts })| {
            (id, bytes, std::collections::BTreeSet::from_iter(module_counts))
        });
        description.add_unordered("SuspendedTotals.services", services);
        Ok(())
    }
}
