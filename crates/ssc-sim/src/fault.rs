//! The faults of the environment, and their repair.
//!
//! Any number of replicas may crash, lose power, pause or be cut off. Byzantine replicas and replicas with a wiped,
//! rolled-back or corrupted disk are together at most f per group.

use std::collections::BTreeSet;
use std::time::Duration;

use ssc_consensus::Message;
use ssc_replica::PeerMessage;
use ssc_store::{FileSystem, MemorySnapshot};
use ssc_types::{GroupId, MemberIndex, compute_fault_tolerance};

use crate::checker::Violation;
use crate::event::{Event, ProcessIndex};
use crate::process::DiskDamage;
use crate::simulation::Simulation;

/// The largest error of the clock of a replica that is not Byzantine.
pub const MAX_CLOCK_JUMP_MS: u64 = 4000;
/// The largest error of a clock outside a jump.
const MAX_CLOCK_SKEW_MS: u64 = 40;

/// A kind of fault. Each run enables a random subset.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Crash,
    PowerLoss,
    GroupPowerLoss,
    ClusterPowerLoss,
    Pause,
    Isolation,
    Partition,
    OneWayPartition,
    ConnectionReset,
    SlowNetwork,
    SlowDisk,
    ClockJump,
    InterruptedWrite,
    FailedSync,
    FullDisk,
    Wipe,
    Rollback,
    BitFlip,
    /// The replica loses power right after it sends a signed statement, and restarts quickly.
    PowerLossAfterSigning,
    /// A partition starts while a prepare certificate or a certificate is in transit, so only some replicas get it.
    PartitionAfterCertificate,
    /// The replica is down for long enough that its peers trim their logs.
    LongCrash,
    /// The key file is restored from a backup that lacks the secret of the key generation.
    LostSecret,
    /// The disk is lost, and the key file is restored from a backup of any age. Only recovery seeds enable it.
    WipeWithOldKeys,
    /// No replica of a group can read its state files for a while. Only recovery seeds enable it.
    GroupReadErrors,
}

impl Fault {
    #[rustfmt::skip]
    pub const ALL: [Self; 22] = [
        Self::Crash, Self::PowerLoss, Self::GroupPowerLoss, Self::ClusterPowerLoss, Self::Pause, Self::Isolation,
        Self::Partition, Self::OneWayPartition, Self::ConnectionReset, Self::SlowNetwork, Self::SlowDisk,
        Self::ClockJump, Self::InterruptedWrite, Self::FailedSync, Self::FullDisk, Self::Wipe, Self::Rollback,
        Self::BitFlip, Self::PowerLossAfterSigning, Self::PartitionAfterCertificate, Self::LongCrash,
        Self::LostSecret,
    ];
}

/// Ends a fault.
#[derive(Clone, Copy, Debug)]
pub enum Repair {
    Restart(ProcessIndex),
    Resume(ProcessIndex),
    RemovePartition(u64),
    RestoreSpeed(ProcessIndex),
    RestoreReads(ProcessIndex),
    SynchronizeClock(ProcessIndex),
}

impl Simulation {
    pub fn list_group_processes(&self, group: GroupId) -> Vec<ProcessIndex> {
        let is_in_group = |&index: &usize| self.processes[index].config.id.group == group && !self.is_retired(index);
        (0..self.processes.len()).filter(is_in_group).collect()
    }

    /// Returns a random process, or half of the time the leader that it follows.
    fn draw_target(&mut self) -> ProcessIndex {
        let index = self.random.draw_index(self.processes.len());
        let leader = self.get_status(index).filter(|_| self.random.draw_bool(0.5)).and_then(|status| {
            let mut processes = self.list_group_processes(status.replica.group).into_iter();
            processes.find(|&process| self.processes[process].config.id.member == status.leader)
        });
        leader.unwrap_or(index)
    }

    /// Injects one of the enabled faults, and schedules its repair and the next fault.
    pub fn inject_fault(&mut self) {
        if !self.is_fault_phase || self.scenario.faults.is_empty() {
            return;
        }
        self.queue.schedule_after(self.random.draw_up_to(2 * self.scenario.mean_fault_interval), Event::InjectFault);
        self.reassign_twins();
        let backup_target = self.random.draw_index(self.processes.len());
        self.processes[backup_target].backup = Some(self.processes[backup_target].disk.take_snapshot());
        self.processes[backup_target].has_damaged_key_fallback_in_backup =
            self.processes[backup_target].has_damaged_key_fallback;

        let (fault, target) = (self.random.draw_item(&self.scenario.faults), self.draw_target());
        if matches!(fault, Fault::PowerLossAfterSigning | Fault::PartitionAfterCertificate) {
            self.processes[target].armed_fault = Some(fault);
        } else {
            self.start_fault(fault, target);
        }
    }

    /// Schedules the armed fault of process `index`, if sending `message` triggers it.
    pub fn check_armed_fault(&mut self, index: ProcessIndex, message: &PeerMessage) {
        let (Some(fault), PeerMessage::Consensus(message)) = (self.processes[index].armed_fault, message) else {
            return;
        };
        let is_triggered = match message {
            Message::Vote { .. } | Message::Share { .. } | Message::Timeout { .. } => {
                fault == Fault::PowerLossAfterSigning
            }
            Message::Proposal { .. } | Message::Prepared { .. } | Message::Certified(_) => true,
            _ => false,
        };
        if is_triggered && self.random.draw_bool(0.3) {
            self.processes[index].armed_fault = None;
            self.queue.schedule_after(
                self.random.draw_up_to(2 * self.scenario.network_delay),
                Event::StartFault(fault, index),
            );
        }
    }

    /// Applies `fault` and schedules its repair.
    pub fn start_fault(&mut self, fault: Fault, target: ProcessIndex) {
        if !self.is_fault_phase {
            return;
        }
        tracing::info!(time = ?self.queue.get_time(), ?fault, replica = %self.processes[target].config.id, "fault");
        let repairs = self.apply_fault(fault, target);
        if !repairs.is_empty() {
            self.count_occurrence(&format!("{fault:?}"));
        }
        let (min_duration_ms, max_duration_ms) = match fault {
            Fault::PowerLossAfterSigning => (1, 100),
            Fault::LongCrash => (2000, 10_000),
            _ => (10, self.scenario.max_fault_duration_ms),
        };
        for repair in repairs {
            self.queue
                .schedule_after(self.random.draw_duration_ms(min_duration_ms, max_duration_ms), Event::Repair(repair));
        }
    }

    /// Returns the repairs of `fault`, or none if it does not apply.
    fn apply_fault(&mut self, fault: Fault, target: ProcessIndex) -> Vec<Repair> {
        let process = &mut self.processes[target];
        let group = process.config.id.group;
        let repair = match fault {
            Fault::Crash | Fault::LongCrash => {
                self.stop_process(target);
                Repair::Restart(target)
            }
            Fault::PowerLoss | Fault::PowerLossAfterSigning => return self.cut_power_of(vec![target]),
            Fault::GroupPowerLoss => return self.cut_power_of(self.list_group_processes(group)),
            Fault::ClusterPowerLoss => return self.cut_power_of((0..self.processes.len()).collect()),
            Fault::Pause => {
                process.is_paused = process.running.is_some();
                Repair::Resume(target)
            }
            Fault::Isolation | Fault::Partition | Fault::OneWayPartition | Fault::PartitionAfterCertificate => {
                self.add_partition(fault, target)
            }
            Fault::ConnectionReset => {
                let mut connections = self.network.list_open_connections();
                connections.retain(|_| self.random.draw_bool(0.3));
                connections.into_iter().for_each(|connection| self.close_connection(connection));
                self.count_occurrence("ConnectionReset");
                return Vec::new();
            }
            Fault::SlowNetwork => {
                process.extra_network_delay = self.random.draw_duration_ms(10, 1000);
                Repair::RestoreSpeed(target)
            }
            Fault::SlowDisk => {
                process.extra_disk_delay = self.random.draw_duration_ms(10, 500);
                Repair::RestoreSpeed(target)
            }
            Fault::ClockJump => {
                process.clock_offset_ms =
                    self.random.draw_scaled(50, MAX_CLOCK_JUMP_MS) as i64 * self.random.draw_item(&[-1, 1]);
                Repair::SynchronizeClock(target)
            }
            Fault::InterruptedWrite | Fault::FailedSync | Fault::FullDisk => {
                process.is_disk_failing = true;
                match fault {
                    Fault::InterruptedWrite => process.disk.fail_after(Some(self.random.draw_scaled(1, 40) - 1)),
                    Fault::FailedSync => process.disk.set_sync_failing(true),
                    _ => process
                        .disk
                        .set_capacity(Some(process.disk.get_used_bytes() + self.random.draw_scaled(1, 20_000))),
                }
                Repair::Restart(target)
            }
            Fault::LostSecret => return self.lose_pending_secret(target).into_iter().collect(),
            Fault::WipeWithOldKeys => {
                let repair = self.damage_disk(Fault::Wipe, target);
                return repair.inspect(|_| self.restore_old_keys(target)).into_iter().collect();
            }
            Fault::GroupReadErrors => {
                let processes = self.list_group_processes(group);
                processes.iter().for_each(|&index| self.processes[index].disk.set_state_reads_failing(true));
                return processes.into_iter().map(Repair::RestoreReads).collect();
            }
            Fault::Wipe | Fault::Rollback | Fault::BitFlip => {
                return self.damage_disk(fault, target).into_iter().collect();
            }
        };
        vec![repair]
    }

    /// Stops the process and loses a random part of its unsynced writes.
    pub fn cut_power(&mut self, index: ProcessIndex) {
        self.stop_process(index);
        self.processes[index].has_power = false;
        self.processes[index].disk.lose_power(self.random.draw_u64());
    }

    fn cut_power_of(&mut self, processes: Vec<ProcessIndex>) -> Vec<Repair> {
        processes.iter().for_each(|&index| self.cut_power(index));
        processes.into_iter().map(Repair::Restart).collect()
    }

    fn add_partition(&mut self, fault: Fault, target: ProcessIndex) -> Repair {
        let side_probability = if fault == Fault::Isolation { 0.0 } else { self.random.draw_item(&[0.0, 0.3, 0.5]) };
        let (mut senders, mut recipients): (Vec<_>, Vec<_>) =
            (0..self.processes.len()).partition(|&index| index == target || self.random.draw_bool(side_probability));
        if self.random.draw_bool(0.5) {
            std::mem::swap(&mut senders, &mut recipients);
        }
        // Some paths may stay clear, so that reachability is not transitive.
        let blocked_probability = if fault == Fault::Isolation { 1.0 } else { self.random.draw_item(&[0.6, 1.0]) };
        let mut pairs = BTreeSet::new();
        for (&sender, &recipient) in senders.iter().flat_map(|sender| std::iter::repeat(sender).zip(&recipients)) {
            if self.random.draw_bool(blocked_probability) {
                pairs.insert((sender, recipient));
                pairs.extend((fault != Fault::OneWayPartition).then_some((recipient, sender)));
            }
        }
        tracing::debug!(?pairs, "blocked processes");
        let id = self.random.draw_u64();
        self.network.partitions.insert(id, pairs);
        Repair::RemovePartition(id)
    }

    /// Returns whether `target` may become faulty without exceeding the f faults of its group.
    pub fn has_fault_budget(&self, target: ProcessIndex) -> bool {
        let id = self.processes[target].config.id;
        // The checkers still watch the processes of a retired group, whose size the registry has lost.
        !self.operator.get_group(id.group).is_retired() && self.tolerates_faults(id.group, Some(id.member), None)
    }

    /// Returns whether `group` has at most f faults if `added_member` becomes one, in each size that its next handover can give it
    /// and in `added_size`.
    pub fn tolerates_faults(
        &self,
        group: GroupId,
        added_member: Option<MemberIndex>,
        added_size: Option<usize>,
    ) -> bool {
        let indices = self.list_group_processes(group).into_iter().chain(self.operator.iter_candidates(group));
        let processes = indices.map(|index| &self.processes[index]);
        let faulty = processes.filter(|process| process.uses_fault_budget());
        let members: BTreeSet<_> = faulty.map(|process| process.config.id.member).chain(added_member).collect();
        let mut sizes = self.operator.iter_candidate_sizes(group).chain(added_size);
        sizes.all(|size| members.range(..size as MemberIndex).count() <= compute_fault_tolerance(size))
    }

    fn damage_disk(&mut self, fault: Fault, target: ProcessIndex) -> Option<Repair> {
        if !self.has_fault_budget(target) {
            return None;
        }
        let process = &mut self.processes[target];
        if fault == Fault::BitFlip {
            let names = process.disk.list_files().ok().filter(|names| !names.is_empty())?;
            for _ in 0..self.random.draw_scaled(1, 8) {
                // Low offsets are more likely, because the end of a log segment is unused.
                let (name, bit_index) =
                    (&names[self.random.draw_index(names.len())], self.random.draw_scaled(1, 1 << 20));
                tracing::info!(name, bit_index, "bit flip");
                process.disk.flip_bit(name, bit_index);
                process.has_damaged_key_fallback |= name == "fallback-keys";
            }
            process.disk_damage = DiskDamage::Altered;
            if self.random.draw_bool(0.5) {
                self.stop_process(target);
            }
        } else {
            let (contents, damage) = match fault {
                Fault::Wipe => (MemorySnapshot::default(), DiskDamage::Wiped),
                _ => (process.backup.clone()?, DiskDamage::Altered),
            };
            process.disk_damage = process.disk_damage.max(damage);
            process.disk.restore_snapshot(&contents);
            process.has_damaged_key_fallback = fault != Fault::Wipe && process.has_damaged_key_fallback_in_backup;
            process.history = process.config.registry.clone().into();
            // A joining member shares its ID with the member that it replaces, and has signed nothing.
            if process.config.keys.group_share.is_some() {
                process.needs_rejoin |= fault == Fault::Wipe;
                self.replica_checker.record_disk_loss(process.config.id, process.get_epoch());
            }
            self.stop_process(target);
        }
        Some(Repair::Restart(target))
    }

    pub fn apply_repair(&mut self, repair: Repair) -> Result<(), Violation> {
        tracing::debug!(time = ?self.queue.get_time(), ?repair, "repair");
        match repair {
            Repair::Restart(index) => {
                let process = &mut self.processes[index];
                process.disk.fail_after(None);
                process.disk.set_sync_failing(false);
                process.disk.set_capacity(None);
                // A running replica may have yet to handle the result of a failed job.
                process.is_disk_failing &= process.running.is_some();
                self.start_process(index)?;
            }
            Repair::Resume(index) => {
                self.processes[index].is_paused = false;
                self.schedule_step(index, Duration::ZERO);
            }
            Repair::RemovePartition(id) => _ = self.network.partitions.remove(&id),
            Repair::RestoreSpeed(index) => {
                let process = &mut self.processes[index];
                (process.extra_network_delay, process.extra_disk_delay) = (Duration::ZERO, Duration::ZERO);
            }
            Repair::RestoreReads(index) => self.processes[index].disk.set_state_reads_failing(false),
            Repair::SynchronizeClock(index) => {
                let skew_ms = self.random.draw_scaled(1, MAX_CLOCK_SKEW_MS) as i64 * self.random.draw_item(&[-1, 1]);
                self.processes[index].clock_offset_ms = skew_ms;
            }
        }
        Ok(())
    }

    /// Starts all processes and ends all faults. Byzantine replicas stay Byzantine.
    pub fn repair_all(&mut self) -> Result<(), Violation> {
        self.is_fault_phase = false;
        self.network.partitions.clear();
        for index in 0..self.processes.len() {
            for repair in
                [Repair::SynchronizeClock, Repair::RestoreSpeed, Repair::RestoreReads, Repair::Restart, Repair::Resume]
            {
                self.apply_repair(repair(index))?;
            }
        }
        Ok(())
    }
}
