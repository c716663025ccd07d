//! Two groups of 4, each with a member that attacks their streams. Few general seeds make such a member carry a stream.

use std::time::Duration;

use ssc_replica::ReplicaSettings;
use ssc_types::Limits;

use crate::byzantine::{Adversary, Behaviour};
use crate::checker::{Violation, check_history};
use crate::simulation::Simulation;

const GROUP_SIZE: usize = 4;
const TRANSFER_COUNT: u32 = 16;
const TRANSFER_INTERVAL: Duration = Duration::from_millis(25);

impl Simulation {
    /// Any 32 consecutive seeds cover both behaviours on each pair of members.
    pub fn run_stream_attack(&mut self, seed: u64) -> Result<(), Violation> {
        self.replace_cluster(&[GROUP_SIZE; 2], 1, Limits::default(), &ReplicaSettings::default());
        let behaviour = [Behaviour::SliceWithholder, Behaviour::SliceForger][seed as usize % 2];
        let pair_index = seed as usize / 2;
        for index in [pair_index % GROUP_SIZE, GROUP_SIZE + pair_index / GROUP_SIZE % GROUP_SIZE] {
            let config = &self.processes[index].config;
            let (key, scope) = (config.keys.identity.clone(), config.registry.get_scope(config.id.group));
            self.processes[index].adversary = Some(Adversary::new(&mut self.random, behaviour, key, scope));
        }
        self.repair_all()?;
        self.deploy_services()?;
        self.check_stream_delay()?;
        for index in 0..TRANSFER_COUNT {
            let sender = index as usize % 2;
            let operation = self.workload.create_transfer(sender, 1 - sender);
            self.schedule_operation(TRANSFER_INTERVAL * index, operation);
        }
        self.wait_for_operations("the transfers")?;
        self.wait_for_convergence()?;
        self.check_stream_delay()?;
        check_history(&self.collect_history()?)
    }
}
