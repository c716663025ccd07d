//! The operator upgrades the groups to the next protocol version, and each process switches to that binary as a node does.
//!
//! With the feature `test-release` of `ssc-execution`, as in `cargo test`, that version has other rules and records.

use std::sync::Arc;
use std::time::Duration;

use ssc_replica::{Replica, ReplicaConfig};
use ssc_store::{MemoryFileSystem, StateTree};
use ssc_types::{GroupId, Header, Member, MemberChange, PROTOCOL_VERSION, RegistryChange, Release};

use crate::checker::{Property, Violation, require};
use crate::event::{Event, ProcessIndex};
use crate::fault::{Fault, Repair};
use crate::process::{DiskDamage, Input, Process};
use crate::simulation::Simulation;

const NEXT_VERSION: u32 = PROTOCOL_VERSION + 1;
/// The interval at which the operator looks for a group that it can upgrade.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

fn build_release(fingerprint: &str) -> Release {
    Release { protocol_version: NEXT_VERSION, fingerprint: fingerprint.into() }
}

impl Process {
    fn copy_disk(&self) -> MemoryFileSystem {
        let copy = MemoryFileSystem::new();
        copy.restore_snapshot(&self.disk.take_snapshot());
        copy
    }

    /// Selects the binary for the newest version that its files show, and gives the key file the handover to that one.
    pub fn select_binary(&mut self) {
        let (ReplicaConfig { registry, id, keys, protocol_version, .. }, history) = (&mut self.config, &self.history);
        let key_history = keys.restore_history(registry.clone(), *id).expect("the keys are those of the replica");
        let key_version = key_history.get_registry().get_group_version(id.group);
        *protocol_version = key_version.max(history.get_registry().get_group_version(id.group));
        if key_version < *protocol_version {
            keys.adopt_handovers(history, id.group);
        }
    }
}

impl Simulation {
    /// Schedules the upgrades of the fault phase.
    pub fn schedule_upgrades(&mut self) {
        if self.scenario.has_upgrade {
            let delay = self.random.draw_up_to(self.scenario.fault_phase_duration / 2);
            self.queue.schedule_after(delay, Event::UpgradeGroup);
        }
    }

    fn list_outdated_groups(&self) -> Vec<GroupId> {
        let registry = self.operator.history.get_registry();
        registry.iter_groups().map(|(id, _)| id).filter(|id| registry.get_group_version(*id) < NEXT_VERSION).collect()
    }

    /// Upgrades a random group. Its pending handover is usually awaited, or else superseded or cancelled.
    pub fn upgrade_random_group(&mut self) {
        let groups = self.list_outdated_groups();
        if !self.is_fault_phase {
            return;
        } else if groups.is_empty() {
            return self.activate_next_version();
        }
        let group = self.random.draw_item(&groups);
        let entry = self.operator.get_group(group).clone();
        if entry.next_members.is_none() || self.random.draw_bool(0.03) {
            self.sign_upgrade(group);
            self.schedule_upgrade_draws(group);
        } else if entry.next_release.is_some() && self.random.draw_bool(0.05) {
            self.count_occurrence("cancelled_upgrade");
            self.sign_change(RegistryChange::CancelReplacement { group, epoch: entry.epoch });
        }
        self.queue.schedule_after(RETRY_INTERVAL, Event::UpgradeGroup);
    }

    fn sign_upgrade(&mut self, group: GroupId) {
        tracing::info!(time = ?self.queue.get_time(), %group, "the operator upgrades a group");
        let epoch = self.operator.get_group(group).epoch;
        let mut change = MemberChange::new(group, epoch);
        if self.is_fault_phase {
            change.excused_members = self.draw_excused_members(&change);
        }
        self.sign_changes(vec![
            RegistryChange::ChangeMembers(change),
            RegistryChange::UpgradeGroup { group, epoch, release: build_release("expected") },
        ]);
    }

    fn activate_next_version(&mut self) {
        if self.operator.history.get_registry().get_protocol_version() < NEXT_VERSION {
            self.count_occurrence("complete_upgrade");
            self.sign_change(RegistryChange::ActivateProtocol { version: NEXT_VERSION });
        }
    }

    /// Upgrades the remaining groups. Each that a faulty member blocks gets a replacement first.
    pub fn finish_upgrades(&mut self) -> Result<(), Violation> {
        if !self.scenario.has_upgrade {
            return Ok(());
        }
        for _ in 0..2 {
            self.list_outdated_groups().into_iter().for_each(|group| self.sign_upgrade(group));
            self.finish_replacements()?;
        }
        let groups = self.list_outdated_groups();
        require!(groups.is_empty(), Property::Membership, "the groups {groups:?} are not upgraded");
        self.activate_next_version();
        Ok(())
    }

    /// Runs the next binary on a copy of the disk. In the fault phase, it may be missing or another build.
    pub fn start_trial(&mut self, index: ProcessIndex, version: u32) -> Result<(), Violation> {
        let process = &self.processes[index];
        let config = ReplicaConfig { protocol_version: version, ..process.config.clone() };
        let mut result =
            Replica::try_upgrade(&config, Arc::new(process.copy_disk()), || true).map_err(|error| error.to_string());
        let is_expected = result.is_ok() || process.is_disk_failing || process.disk_damage != DiskDamage::None;
        require!(is_expected, Property::NoCrash, "the trial of replica {} has failed: {result:?}", config.id);
        let has_wrong_binary = self.is_fault_phase && self.random.draw_bool(0.2);
        if has_wrong_binary {
            self.count_occurrence("failed_trial");
            result = if self.random.draw_bool(0.5) { Err("the binary is missing".into()) } else { result };
        }
        let result = result.map(|()| build_release(if has_wrong_binary { "other" } else { "expected" }));
        let (incarnation, delay) = (self.processes[index].incarnation, self.random.draw_duration_ms(1, 200));
        self.queue.schedule_after(delay, Event::FinishTrial { process: index, incarnation, result });
        Ok(())
    }

    pub fn finish_trial(&mut self, index: ProcessIndex, incarnation: u32, result: Result<Release, String>) {
        let process = &mut self.processes[index];
        if process.incarnation == incarnation {
            process.has_passed_trial |= result == Ok(build_release("expected"));
            self.push_input(index, Input::TrialResult(result));
        }
    }

    /// Checks the `members` of a group whose first certificate of an upgrade has `header`: each has passed a trial unless it
    /// is excused, and a quorum has the checkpoint on its disks unless those are faulty.
    pub fn check_upgrade(&self, header: &Header, members: &[Member]) -> Result<(), Violation> {
        let mut missing_count = 0;
        for process in members.iter().map(|member| &self.processes[self.find_process(member)]) {
            let ReplicaConfig { registry, id, settings, .. } = &process.config;
            let is_prepared = process.has_passed_trial || process.excusal_epoch.is_some() || !process.is_correct();
            require!(is_prepared, Property::Membership, "replica {id} is upgraded without a trial");
            let tree = StateTree::open(Arc::new(process.copy_disk()), settings.tree.clone(), &registry.limits);
            let has_checkpoint = tree.is_ok_and(|tree| tree.get_durable_checkpoint() == header.checkpoint);
            missing_count +=
                usize::from(!has_checkpoint && !process.is_faulty() && process.disk_damage == DiskDamage::None);
        }
        require!(
            3 * missing_count < members.len(),
            Property::Membership,
            "{missing_count} members lack the state of {header:?}"
        );
        Ok(())
    }

    /// Replaces the process by the next binary. The host may lose power first.
    pub fn switch_release(&mut self, index: ProcessIndex) {
        self.count_occurrence("release_switch");
        self.stop_process(index);
        if self.is_fault_phase && self.random.draw_bool(self.scenario.membership_fault_probability) {
            self.cut_power(index);
        }
        self.queue.schedule_after(self.random.draw_duration_ms(1, 300), Event::Repair(Repair::Restart(index)));
    }

    /// May start a fault at process `index`, whose state is frozen.
    pub fn handle_frozen_block(&mut self, index: ProcessIndex) {
        if self.is_fault_phase && self.random.draw_bool(self.scenario.membership_fault_probability / 8.0) {
            self.count_occurrence("fault_while_frozen");
            let fault = self.random.draw_item(&[Fault::PowerLossAfterSigning, Fault::PartitionAfterCertificate]);
            self.processes[index].armed_fault = Some(fault);
        }
    }
}
