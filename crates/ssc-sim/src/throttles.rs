//! Checks that no reported cost outlasts the slow disks or the slow turns that have caused it.

use std::collections::BTreeMap;
use std::time::Duration;

use ssc_types::GroupId;

use crate::checker::{Property, Violation, require};
use crate::cpu::stop_stepping_clock;
use crate::simulation::Simulation;
use crate::workload::Operation;

/// Each group gets one query per interval, which would take a measurement over its reads hours to fall.
const QUERY_INTERVAL: Duration = Duration::from_millis(500);
const QUERY_COUNT: u32 = 20;

impl Simulation {
    /// Repairs the slow disks and clocks, and requires that 10 s later no group with little work has a read fuel or a slow service.
    pub fn check_reported_costs(&mut self) -> Result<(), Violation> {
        if !self.scenario.has_slow_reads() && !self.scenario.has_slow_turns() {
            return Ok(());
        }
        let mut services = BTreeMap::new();
        for service in 0..self.scenario.permanent_service_count {
            services.entry(self.find_host(service)?).or_insert(service);
        }
        if services.keys().any(|group| self.get_reported_costs(*group).1 > 0) {
            self.count_occurrence("slow_service_check");
        }
        self.repair_measurements();
        for &service in services.values() {
            (0..QUERY_COUNT)
                .for_each(|index| self.schedule_operation(QUERY_INTERVAL * index, Operation::Read(service)));
        }
        self.run_for(QUERY_INTERVAL * QUERY_COUNT)?;
        for group in services.into_keys() {
            let (read_fuel, slow_service_count) = self.get_reported_costs(group);
            require!(
                (read_fuel, slow_service_count) == (0, 0),
                Property::Liveness,
                "group {group} charges {read_fuel} per read and has {slow_service_count} slow services 10 s after the repair"
            );
        }
        self.count_occurrence("read_fuel_check");
        self.wait_for_operations("the queries after the repair of the disks")?;
        self.wait_for_convergence()
    }

    /// Ends the slow reads and the slow turns, which [`Self::repair_all`] keeps.
    pub fn repair_measurements(&mut self) {
        self.processes.iter().for_each(|process| process.disk.set_read_duration(None));
        stop_stepping_clock();
    }

    /// Returns the read fuel and the number of slow services in the newest state of `group`.
    fn get_reported_costs(&self, group: GroupId) -> (u64, u64) {
        // A replica that has left the group keeps an old state.
        let members = self.processes.iter().enumerate().filter(|(_, process)| process.config.id.group == group);
        let states = members.filter_map(|(index, _)| {
            let details = self.get_details(index)?;
            Some((self.get_status(index)?.height, (details.read_fuel, details.slow_service_count)))
        });
        states.max().unwrap_or_default().1
    }
}
