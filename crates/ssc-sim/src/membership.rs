//! The operator, who replaces members, and the part of the transport that follows the registry.

use std::sync::Arc;
use std::time::Duration;

use ssc_crypto::{KeyGenerationPhase, RegistryHistory, SigningKey, sign_changes};
use ssc_replica::{KeyFallback, MemberKeys, Replica, ReplicaConfig};
use ssc_store::FileSystem;
use ssc_types::{
    Epoch, Group, GroupId, Member, MemberChange, MemberIndex, Registry, RegistryChange, RegistryRecord, Replacement,
    ReplicaId,
};

use crate::byzantine::{Adversary, Behaviour};
use crate::checker::{Property, Violation, check_key_file, require};
use crate::event::{Event, ProcessIndex};
use crate::fault::{Fault, Repair};
use crate::process::{DiskDamage, Input, Process};
use crate::simulation::Simulation;

/// The interval at which the operator exchanges records with a replica while a replacement is in progress.
const OPERATOR_INTERVAL: Duration = Duration::from_millis(100);
/// How long the operator lets a key generation wait for a faulty member before it replaces that member.
const BLOCKED_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a handover without other faults may pause commits.
const MAX_HANDOVER_PAUSE: Duration = Duration::from_secs(2);

pub struct Operator {
    /// All records that the operator has signed or seen.
    pub history: RegistryHistory,
    is_polling: bool,
    /// Each process that a replacement has named, with the group and the epoch of that replacement.
    candidates: Vec<(ProcessIndex, (GroupId, Epoch))>,
    /// Each size that a resize has named, with its group and epoch.
    pub candidate_sizes: Vec<(usize, (GroupId, Epoch))>,
}

impl Operator {
    pub fn new(history: RegistryHistory) -> Self {
        Self { history, is_polling: false, candidates: Vec::new(), candidate_sizes: Vec::new() }
    }

    /// Iterates over the processes that the next handover of `group` can make members. They include those of a cancelled
    /// or superseded replacement, because the group may certify its handover before it orders the later update.
    pub fn iter_candidates(&self, group: GroupId) -> impl Iterator<Item = ProcessIndex> {
        let current_scope = (group, self.get_group(group).epoch);
        self.candidates.iter().filter_map(move |&(index, scope)| (scope == current_scope).then_some(index))
    }

    /// Iterates over the size of `group`, and those that its next handover can give it.
    pub fn iter_candidate_sizes(&self, group: GroupId) -> impl Iterator<Item = usize> {
        let Group { epoch, ref members, .. } = *self.get_group(group);
        let sizes =
            self.candidate_sizes.iter().filter_map(move |&(size, scope)| (scope == (group, epoch)).then_some(size));
        sizes.chain([members.len()])
    }

    /// Returns the registry with which a client that follows the handovers verifies the replies of `group` in `epoch`.
    pub fn build_registry_at(&self, group: GroupId, epoch: Epoch) -> Arc<Registry> {
        let mut history = RegistryHistory::from(self.history.build_genesis(group).expect("the group exists"));
        for certificate in self.history.iter_handovers(group).take(epoch as usize) {
            history.restore_record(RegistryRecord::Handover(group, certificate.clone()).into());
        }
        history.get_registry().clone()
    }

    pub fn get_group(&self, group: GroupId) -> &Group {
        &self.history.get_registry().groups[group.to_index()]
    }

    fn has_open_replacement(&self) -> bool {
        self.history.get_registry().groups.iter().any(|group| group.next_members.is_some())
    }
}

impl Process {
    /// Returns the ID under which this process accepts `other`, whose key it looks up in its newest registry.
    pub fn authenticate_peer(&self, other: &Self) -> Option<ReplicaId> {
        let (own_id, other_id, key) = (self.config.id, other.config.id, other.config.keys.identity.get_public_key());
        let mut peers = self.history.get_registry().get_group(other_id.group)?.iter_peers();
        let id = ReplicaId { member: peers.find(|(_, member)| member.key == key)?.0, ..other_id };
        (own_id != other_id && (id == other_id || id.group == own_id.group)).then_some(id)
    }
}

impl Simulation {
    /// Schedules the membership changes of the fault phase.
    pub fn schedule_membership_changes(&mut self) {
        for _ in 0..self.scenario.membership_change_count {
            let delay = self.random.draw_up_to(self.scenario.fault_phase_duration * 3 / 4);
            self.queue.schedule_after(delay, Event::ChangeMembers);
        }
    }

    /// Replaces up to f members of a random group. An unfinished replacement is usually awaited, or else superseded.
    pub fn change_members(&mut self) {
        if !self.is_fault_phase {
            return;
        }
        let group = self.processes[self.random.draw_index(self.processes.len())].config.id.group;
        let entry = self.operator.get_group(group).clone();
        if entry.next_members.is_some() {
            if self.random.draw_bool(0.95) {
                return self.queue.schedule_after(2 * OPERATOR_INTERVAL, Event::ChangeMembers);
            } else if self.random.draw_bool(0.5) {
                self.count_occurrence("cancelled_replacement");
                return self.sign_change(RegistryChange::CancelReplacement { group, epoch: entry.epoch });
            }
        }
        let probability = self.scenario.resize_probability;
        if probability > 0.0 && self.random.draw_bool(probability) {
            if !self.resize_group(group) {
                self.queue.schedule_after(OPERATOR_INTERVAL, Event::ChangeMembers);
            }
            return;
        }
        let mut members = if self.random.draw_bool(0.7) { self.list_faulty_members(group) } else { Vec::new() };
        let member_count = if self.random.draw_bool(0.1) { 0 } else { entry.get_fault_tolerance() };
        while members.len() < member_count && (members.is_empty() || self.random.draw_bool(0.7)) {
            let member = self.random.draw_index(entry.members.len()) as MemberIndex;
            if !members.contains(&member) {
                members.push(member);
            }
        }
        let change = self.start_joining_members(group, &members);
        let excused_members = self.draw_excused_members(&change);
        self.sign_change(RegistryChange::ChangeMembers(MemberChange { excused_members, ..change }));
    }

    pub fn find_process(&self, member: &Member) -> ProcessIndex {
        let has_key = |process: &Process| process.config.keys.identity.get_public_key() == member.key;
        self.processes.iter().position(has_key).expect("every member has a process")
    }

    pub fn list_faulty_members(&self, group: GroupId) -> Vec<MemberIndex> {
        let members = (0..).zip(&self.operator.get_group(group).members);
        members
            .filter(|(_, member)| self.processes[self.find_process(member)].is_faulty())
            .map(|entry| entry.0)
            .collect()
    }

    fn replace_members(&mut self, group: GroupId, members: &[MemberIndex]) {
        let change = self.start_joining_members(group, members);
        self.sign_change(RegistryChange::ChangeMembers(change));
    }

    /// Starts a joining process for each of `members`, and returns the change that names them. In the fault phase, the old
    /// one may die or the new one be faulty.
    pub fn start_joining_members(&mut self, group: GroupId, members: &[MemberIndex]) -> MemberChange {
        tracing::info!(time = ?self.queue.get_time(), %group, ?members, "the operator replaces members");
        let (entry, mut replacements) = (self.operator.get_group(group).clone(), Vec::new());
        for &index in members {
            let old_member = entry.members.get(usize::from(index));
            let old_process = self.find_process(old_member.unwrap_or(&entry.members[0]));
            let may_fail = self.is_fault_phase && self.tolerates_faults(group, Some(index), None);
            let may_die = may_fail && old_member.is_some() && self.processes[old_process].adversary.is_none();
            if may_die && self.random.draw_bool(0.5) {
                self.count_occurrence("replaced_dead_member");
                self.cut_power(old_process);
                self.processes[old_process].is_destroyed = true;
            }
            let identity = SigningKey::from_seed(self.random.draw_bytes());
            let member = Member { key: identity.get_public_key(), address: format!("joiner:{}", self.processes.len()) };
            replacements.push(Replacement { index, member });
            let adversary = (may_fail && self.random.draw_bool(0.2)).then(|| {
                self.count_occurrence("byzantine_joiner");
                let behaviour = self.random.draw_item(&Behaviour::ALL);
                Adversary::new(
                    &mut self.random,
                    behaviour,
                    identity.clone(),
                    ssc_types::Scope { group, ..self.scenario.registry.get_scope(GroupId(0)) },
                )
            });
            let keys = MemberKeys::from_identity(identity);
            let id = ReplicaId { group, member: index };
            let config = ReplicaConfig { id, keys, ..self.processes[old_process].config.clone() };
            let twin = adversary.as_ref().and_then(Adversary::create_twin);
            for adversary in twin.map(Some).into_iter().chain([adversary]) {
                let mut process = Process::new(config.clone(), adversary);
                process.history = self.operator.history.clone();
                self.operator.candidates.push((self.processes.len(), (group, entry.epoch)));
                self.processes.push(process);
                let delay = self.random.draw_duration_ms(1, 500);
                self.queue.schedule_after(delay, Event::Repair(Repair::Restart(self.processes.len() - 1)));
            }
        }
        MemberChange { replacements, ..MemberChange::new(group, entry.epoch) }
    }

    pub fn sign_change(&mut self, change: RegistryChange) {
        self.sign_changes(vec![change]);
    }

    pub fn sign_changes(&mut self, changes: Vec<RegistryChange>) {
        let keys = std::slice::from_ref(&self.scenario.user_key);
        let record = sign_changes(self.operator.history.get_registry(), changes, keys);
        assert_eq!(self.operator.history.add_record(record), Ok(true), "the operator signs valid updates");
        if !std::mem::replace(&mut self.operator.is_polling, true) {
            self.queue.schedule_after(Duration::ZERO, Event::PollRegistry);
        }
    }

    /// Gives the records of the operator to one replica, if that lacks an update. They spread from there.
    pub fn poll_registry(&mut self) {
        let index = self.random.draw_index(self.processes.len());
        if self.processes[index].history.get_position().version < self.operator.history.get_position().version {
            self.push_input(index, Input::History(self.operator.history.clone()));
        }
        self.queue.schedule_after(OPERATOR_INTERVAL, Event::PollRegistry);
    }

    /// Passes on the `history` of an honest `sender`, as the transport does even before it authenticates either side.
    pub fn gossip_records(&mut self, sender: ProcessIndex, recipient: ProcessIndex, history: RegistryHistory) {
        let known = self.processes[recipient].history.get_position();
        if self.processes[sender].adversary.is_none() && !known.covers(history.get_position()) {
            self.push_input(recipient, Input::History(history));
        }
    }

    /// Follows the history of the replica of process `index`, as its node does. Returns whether it has changed.
    pub fn follow_history(&mut self, index: ProcessIndex, history: &RegistryHistory) -> Result<bool, Violation> {
        if Arc::ptr_eq(self.processes[index].history.get_registry(), history.get_registry()) {
            return Ok(false);
        }
        self.processes[index].history = history.clone();
        self.schedule_connection_update(self.scenario.network_delay);
        let records = Vec::from_iter(history.iter_missing(self.operator.history.get_position()).cloned());
        for record in records {
            let member_counts =
                Vec::from_iter(self.operator.history.get_registry().groups.iter().map(|group| group.members.len()));
            assert_eq!(self.operator.history.add_record(record.clone()), Ok(true), "replicas hold valid records");
            let RegistryRecord::Handover(group, certificate) = &*record else { continue };
            let handover = certificate.header.handover.as_ref().expect("the record has a handover");
            tracing::info!(%group, epoch = certificate.header.epoch + 1, height = handover.height, "handover");
            self.count_occurrence("handover");
            if certificate.header.is_upgrade() {
                self.count_occurrence("upgrade");
                self.check_upgrade(&certificate.header, &handover.members)?;
            }
            if handover.members.len() != member_counts[group.to_index()] {
                self.count_occurrence(&format!(
                    "resize_{}_to_{}",
                    member_counts[group.to_index()],
                    handover.members.len()
                ));
            }
            if certificate.header.height > handover.height {
                self.count_occurrence("handover_proved_by_descendant");
            }
            for process in handover.members.iter().map(|member| &self.processes[self.find_process(member)]) {
                let pending = process.config.keys.pending_secret.as_ref();
                require!(
                    !process.is_correct()
                        || process.excusal_epoch.is_some_and(|epoch| epoch >= certificate.header.epoch)
                        || pending.is_some_and(|pending| pending.epoch == certificate.header.epoch + 1),
                    Property::Membership,
                    "group {group} hands over to a key whose secret replica {} has not stored",
                    process.config.id
                );
            }
        }
        Ok(true)
    }

    /// May cut the power of a leader that has just formed a handover certificate, before anybody else has it. A later
    /// view must then prove the handover block by a descendant.
    pub fn lose_first_handover(&mut self, index: ProcessIndex, replica: &Replica) -> bool {
        let group = self.processes[index].config.id.group;
        let is_lost = self.is_fault_phase
            && replica.get_history().get_registry().get_scope(group).epoch > self.operator.get_group(group).epoch
            && self.random.draw_bool(2.0 * self.scenario.membership_fault_probability);
        if is_lost {
            self.start_fault(Fault::PowerLoss, index);
        }
        is_lost
    }

    /// Stores `keys` in the key file if it `is_writable`, or else in `fallback`. Process `index` may lose power just before
    /// or after that.
    pub fn save_keys(
        &mut self,
        index: ProcessIndex,
        fallback: &mut KeyFallback,
        keys: MemberKeys,
        is_writable: bool,
    ) -> Result<(), Violation> {
        check_key_file(self.processes[index].config.id, &keys)?;
        let mut loses_power = self.is_fault_phase && self.random.draw_bool(self.scenario.membership_fault_probability);
        if !loses_power || self.random.draw_bool(0.5) {
            let process = &mut self.processes[index];
            fallback.record_key_file_write(&keys, is_writable);
            if is_writable {
                process.outdated_key_file = None;
                process.has_damaged_key_fallback = false;
            } else {
                process.outdated_key_file.get_or_insert_with(|| process.config.keys.clone());
                process.has_used_key_fallback = true;
                match fallback.save_keys(&keys) {
                    Ok(()) => {
                        process.has_damaged_key_fallback = false;
                        // Every second process can overwrite the file that it cannot replace.
                        if let Some(old_keys) = process.outdated_key_file.as_mut().filter(|_| index.is_multiple_of(2))
                            && let Some(erased_keys) = old_keys.remove_ended_secrets(&keys)
                        {
                            *old_keys = erased_keys;
                        }
                    }
                    Err(_) => loses_power = true,
                }
            }
            process.adversary.iter_mut().for_each(|adversary| adversary.scope.epoch = keys.handovers.len() as Epoch);
            process.key_backups.push(std::mem::replace(&mut process.config.keys, keys));
        }
        if !is_writable {
            self.count_occurrence("unwritable_key_file");
        }
        if loses_power {
            self.count_occurrence("power_loss_at_key_change");
            self.start_fault(Fault::PowerLoss, index);
        }
        Ok(())
    }

    /// May start an enabled fault soon, because process `index` has seen the key generation advance.
    pub fn handle_key_generation_step(&mut self, index: ProcessIndex, replica: &Replica) {
        if let Some(transcript) = replica.get_key_generation().map(|attempt| &attempt.transcript) {
            if !transcript.list_faulty_members().is_empty() {
                self.count_occurrence("dealer_complaint");
            }
            // The next blocks may be the handover block and its descendants.
            if transcript.get_phase() == KeyGenerationPhase::Confirming
                && self.random.draw_bool(2.0 * self.scenario.membership_fault_probability)
            {
                let faults = [Fault::PowerLossAfterSigning, Fault::PartitionAfterCertificate];
                self.processes[index].armed_fault = Some(self.random.draw_item(&faults));
            }
        }
        if !self.scenario.faults.is_empty() && self.random.draw_bool(self.scenario.membership_fault_probability / 2.0) {
            let (fault, delay) =
                (self.random.draw_item(&self.scenario.faults), self.random.draw_up_to(8 * self.scenario.network_delay));
            self.queue.schedule_after(delay, Event::StartFault(fault, index));
        }
    }

    /// Restores a key file from before the key generation, if the process has a secret to lose.
    pub fn lose_pending_secret(&mut self, target: ProcessIndex) -> Option<Repair> {
        let has_budget = self.has_fault_budget(target);
        let process = &mut self.processes[target];
        process.config.keys.pending_secret.take_if(|_| has_budget)?;
        // `stop_process` restores `outdated_key_file`, which cannot decrypt `fallback-keys` without its secret.
        if let Some(keys) = &mut process.outdated_key_file {
            process.has_damaged_key_fallback |= keys.pending_secret.take().is_some();
        } else if process.running.is_none() {
            // An earlier stop has restored it already.
            let names = process.disk.list_files().unwrap_or_default();
            process.has_damaged_key_fallback |= names.iter().any(|name| name == "fallback-keys");
        }
        process.disk_damage = DiskDamage::Altered;
        self.stop_process(target);
        Some(Repair::Restart(target))
    }

    /// Replaces the key file of the stopped process `target` with any earlier one.
    pub fn restore_old_keys(&mut self, target: ProcessIndex) {
        let process = &mut self.processes[target];
        if !process.key_backups.is_empty() && process.adversary.is_none() {
            // Without its secret, the member recovers again after the next handover, as with `Fault::LostSecret`.
            if process.config.keys.pending_secret.is_some() {
                process.disk_damage = DiskDamage::Altered;
            }
            let keys = process.key_backups[self.random.draw_index(process.key_backups.len())].clone();
            process.key_backups.push(std::mem::replace(&mut process.config.keys, keys));
            self.count_occurrence("restored_key_file");
        }
    }

    /// Returns whether process `index` is neither a member nor a joining member.
    pub fn is_retired(&self, index: ProcessIndex) -> bool {
        let ReplicaConfig { id, keys, .. } = &self.processes[index].config;
        let key = keys.identity.get_public_key();
        self.operator.get_group(id.group).iter_peers().all(|(_, member)| member.key != key)
    }

    /// Replaces the leader of a healthy group or resizes that group, and checks how long the new epoch takes to certify its first block.
    pub fn check_handover_pause(&mut self) -> Result<(), Violation> {
        let group = GroupId(self.random.draw_index(self.scenario.registry.groups.len()) as u16);
        let (entry, processes) = (self.operator.get_group(group).clone(), self.list_group_processes(group));
        if !self.operator.is_polling || entry.members.len() == 1 || !self.list_faulty_members(group).is_empty() {
            return Ok(());
        }
        self.count_occurrence("handover_pause_check");
        let leader = self.get_status(processes[0]).expect("all members run").leader;
        if self.scenario.resize_probability == 0.0 || !(0..10).any(|_| self.resize_group(group)) {
            self.replace_members(group, &[leader]);
        }
        self.wait_until(Property::Membership, "the replacement of a leader", |simulation| {
            simulation.operator.get_group(group).epoch > entry.epoch
        })?;
        let certificate = self.operator.history.iter_handovers(group).next_back();
        let (height, start_time) = (certificate.expect("the epoch has ended").header.height, self.queue.get_time());
        self.wait_until(Property::Membership, "the first certificate of an epoch", |simulation| {
            simulation.replica_checker.get_certified_height(group) > height
        })?;
        let pause = self.queue.get_time() - start_time;
        require!(pause < MAX_HANDOVER_PAUSE, Property::Membership, "the handover of group {group} took {pause:?}");
        self.wait_for_convergence()
    }

    /// Waits for the open replacements, which only a faulty next member that is not excused may block. Then it replaces the faulty members
    /// of each group that is blocked, has a destroyed member, or has a member without a share.
    pub fn finish_replacements(&mut self) -> Result<(), Violation> {
        if !self.operator.is_polling {
            return Ok(());
        }
        for _ in 0..3 {
            self.run_for(BLOCKED_TIMEOUT)?;
            self.wait_until(Property::Membership, "the replacements", |simulation| {
                simulation.operator.history.get_registry().groups.iter().all(|group| {
                    let is_blocking = |(index, member)| {
                        !group.excused_members.contains(&index)
                            && simulation.processes[simulation.find_process(member)].is_faulty()
                    };
                    group.next_members.as_ref().is_none_or(|members| (0..).zip(members).any(is_blocking))
                })
            })?;
            let registry = self.operator.history.get_registry().clone();
            for (id, group) in registry.iter_active_groups() {
                let mut processes = group.members.iter().map(|member| &self.processes[self.find_process(member)]);
                let needs_repair =
                    processes.any(|Process { config: ReplicaConfig { keys, .. }, is_destroyed, .. }| {
                        let is_current = keys.handovers.len() == group.epoch as usize;
                        *is_destroyed || (keys.pending_secret.is_none() && !(is_current && keys.group_share.is_some()))
                    });
                if needs_repair || group.next_members.is_some() {
                    self.count_occurrence("replacement_after_the_faults");
                    self.replace_members(id, &self.list_faulty_members(id));
                }
            }
            if !self.operator.has_open_replacement() {
                break;
            }
        }
        self.wait_until(Property::Membership, "the last replacements", |simulation| {
            !simulation.operator.has_open_replacement()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn faulty_joiner_of_a_cancelled_replacement_uses_the_fault_budget() {
        let group = GroupId(0);
        let has_four_members = |simulation: &Simulation| simulation.operator.get_group(group).members.len() == 4;
        let mut simulations = (0..100).map(Simulation::new).filter(has_four_members);
        let mut simulation = simulations.find(|simulation| simulation.list_faulty_members(group).is_empty()).unwrap();
        let target = simulation.list_group_processes(group)[3];
        simulation.is_fault_phase = false;
        simulation.replace_members(group, &[2]);
        simulation.sign_change(RegistryChange::CancelReplacement { group, epoch: 0 });
        assert!(simulation.has_fault_budget(target));
        simulation.processes.last_mut().unwrap().is_destroyed = true;
        assert!(!simulation.has_fault_budget(target));
    }
}
