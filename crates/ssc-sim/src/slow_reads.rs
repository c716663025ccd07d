//! Checks that the read fuel does not outlast the slow disks that have caused it.

use std::time::Duration;

use crate::checker::{Property, Violation, require};
use crate::simulation::Simulation;
use crate::workload::Operation;

/// The group gets one query per interval, which would take a measurement over its reads hours to fall.
const QUERY_INTERVAL: Duration = Duration::from_millis(500);
const QUERY_COUNT: u32 = 20;

impl Simulation {
    /// Repairs the slow disks, and requires that a group with little work charges no read fuel 10 s later.
    pub fn check_read_fuel(&mut self) -> Result<(), Violation> {
        if !self.scenario.has_slow_reads() {
            return Ok(());
        }
        let group = self.find_host(0)?;
        self.processes.iter().for_each(|process| process.disk.set_read_duration(None));
        (0..QUERY_COUNT).for_each(|index| self.schedule_operation(QUERY_INTERVAL * index, Operation::Read(0)));
        self.run_for(QUERY_INTERVAL * QUERY_COUNT)?;
        // A replica that has left the group keeps an old state.
        let members = self.processes.iter().enumerate().filter(|(_, process)| process.config.id.group == group);
        let states =
            members.filter_map(|(index, _)| Some((self.get_status(index)?.height, self.get_details(index)?.read_fuel)));
        let read_fuel = states.max().map_or(0, |(_, read_fuel)| read_fuel);
        require!(
            read_fuel == 0,
            Property::Liveness,
            "group {group} charges {read_fuel} per read 10 s after the repair of its disks"
        );
        self.count_occurrence("read_fuel_check");
        self.wait_for_operations("the queries after the repair of the disks")?;
        self.wait_for_convergence()
    }
}
