//! Backups under the faults of a seed, and a whole further run on a cluster that is restored from one of them.

mod access;

use std::collections::BTreeMap;
use std::num::{NonZeroU64, NonZeroUsize};
use std::sync::Arc;
use std::time::Duration;

use ssc_backup::{
    Backup, BackupSettings, BackupStore, GroupRestore, Progress, ServiceInTransit, check_streams, create_backup,
    prune_backups,
};
use ssc_crypto::deal_cluster;
use ssc_store::MemoryFileSystem;
use ssc_types::{GroupId, Registry, RequestOutcome, StateEntry, UnknownReason, codec};

pub use self::access::BackupAnswers;
use crate::checker::{Property, ReplicaChecker, Violation, require};
use crate::client::Record;
use crate::event::Event;
use crate::guest::{REPLY_HEAD_BYTES, ServiceIndex, decode_entries};
use crate::membership::Operator;
use crate::simulation::Simulation;
use crate::workload::Operation;

const TRANSFER_COUNT: usize = 120;
/// How long a backup of a healthy cluster may take.
const BACKUP_TIMEOUT: Duration = Duration::from_secs(300);

fn build_violation(error: anyhow::Error) -> Violation {
    Violation { property: Property::Backups, message: format!("{error:#}") }
}

/// A complete backup, and when its command started.
struct TimedBackup {
    store: BackupStore,
    backup: Backup,
    progress: Progress,
    start_time: Duration,
}

impl TimedBackup {
    fn select_group(&self, group: GroupId, disk: MemoryFileSystem) -> GroupRestore<'_> {
        let Self { store, backup, progress, .. } = self;
        GroupRestore { store, backup, group, file_system: Arc::new(disk), thread_count: 1, progress }
    }
}

/// The fault that is injected into a backup until its first retry.
#[derive(Clone, Copy)]
enum FirstAttempt {
    Unaltered,
    FailsLogReads,
}

impl Simulation {
    pub fn run_backup_scenario(&mut self) -> Result<(), Violation> {
        self.workload.emits_events = true;
        self.repair_all()?;
        self.deploy_services()?;
        let (store, mut backups) = (BackupStore::create_in_memory(self.scenario.registry.clone()), Vec::new());
        let end_time = self.start_load_and_faults();
        while self.queue.get_time() < end_time {
            let pause = self.random.draw_up_to(self.scenario.fault_phase_duration / 4);
            self.run_for(pause)?;
            let lifetime = self.random.draw_duration_ms(200, 60_000);
            let kill_time = (end_time + Duration::from_secs(5)).min(self.queue.get_time() + lifetime);
            match self.try_backup(&store, kill_time, FirstAttempt::Unaltered)? {
                Ok(backup) => backups.push(backup),
                Err(_) => self.count_occurrence("unfinished_backup"),
            }
        }
        backups.iter().for_each(|_| self.count_occurrence("backup_under_faults"));
        self.repair_all()?;
        self.finish_growth()?;
        self.finish_replacements()?;
        let kill_time = self.queue.get_time() + BACKUP_TIMEOUT;
        backups.push(self.try_backup(&store, kill_time, FirstAttempt::FailsLogReads)?.map_err(build_violation)?);

        backups.drain(..self.random.draw_index(backups.len().div_ceil(2)));
        let kept_count = NonZeroUsize::new(backups.len()).expect("the last backup stays");
        let prune = async |_: &_| prune_backups(&store, kept_count, &Progress::default()).await;
        self.run_backup_client(Duration::MAX, prune)?.transpose().map_err(build_violation)?;
        backups.iter().try_for_each(|backup| self.verify_backup(backup))?;
        let backup = &backups[self.random.draw_index(backups.len().max(2) - 1)];
        let old_records = std::mem::take(&mut self.clients).records;
        self.restore_cluster(backup)?;
        self.inherit_records(old_records, backup.start_time)?;
        self.run_scenario()
    }

    /// Takes a backup of the healthy cluster, and verifies it.
    pub fn check_new_backup(&mut self) -> Result<(), Violation> {
        let store = BackupStore::create_in_memory(self.scenario.registry.clone());
        let kill_time = self.queue.get_time() + BACKUP_TIMEOUT;
        let backup = self.try_backup(&store, kill_time, FirstAttempt::Unaltered)?.map_err(build_violation)?;
        self.verify_backup(&backup)
    }

    fn verify_backup(&mut self, backup: &TimedBackup) -> Result<(), Violation> {
        let groups = (0..).map(GroupId).take(backup.backup.list_heights().len());
        let streams = groups.map(|group| backup.select_group(group, MemoryFileSystem::new()).verify_group());
        streams.collect::<Result<Vec<_>, _>>().and_then(|streams| check_streams(&streams)).map_err(build_violation)?;
        (0..self.scenario.permanent_service_count).try_for_each(|service| self.check_extraction(backup, service))
    }

    /// Checks that the export of `service` from `backup` has each update that was acknowledged before the backup started.
    fn check_extraction(&mut self, backup: &TimedBackup, service: ServiceIndex) -> Result<(), Violation> {
        let read_values = || {
            let open_group = |group| Ok(backup.select_group(group, MemoryFileSystem::new()));
            let mut extraction = backup.backup.extract_service(&self.scenario.services[service], true, open_group)?;
            let mut values = BTreeMap::new();
            while let Some(page) = extraction.read_page()? {
                for entry in codec::decode::<Vec<StateEntry>>(&page)? {
                    let StateEntry::Value { key, value } = entry else { continue };
                    values.insert(key, value);
                }
            }
            anyhow::Ok(values)
        };
        let values = match read_values() {
            Err(error) if error.is::<ServiceInTransit>() => {
                self.count_occurrence("extraction_in_transit");
                return Ok(());
            }
            result => result.map_err(build_violation)?,
        };
        for record in &self.clients.records {
            if let Some((invocation, reply)) = record.operation.get_invocation().zip(record.get_reply())
                && invocation.service == service
                && record.get_end_time() < backup.start_time
            {
                // The second word of a reply is the index of the first journal entry of its invocation.
                let entry = values.get(&reply[REPLY_HEAD_BYTES..][4..8]).and_then(|value| decode_entries(value).pop());
                require!(
                    entry.is_some_and(|entry| entry.id == invocation.id),
                    Property::Backups,
                    "the extracted service lacks {record:?}"
                );
            }
        }
        self.count_occurrence("extraction");
        Ok(())
    }

    /// Returns the end of the load. It has no pauses and exports, because their clients do not survive the restore.
    fn start_load_and_faults(&mut self) -> Duration {
        let (duration, service_count) = (self.scenario.fault_phase_duration, self.scenario.permanent_service_count);
        let mut operations = Vec::new();
        operations.extend(
            (0..self.scenario.operation_count).map(|_| self.workload.draw_operation(&mut self.random, &self.scenario)),
        );
        operations.retain(|operation| !matches!(operation, Operation::Pause(_) | Operation::StartExport { .. }));
        operations.extend(
            (0..TRANSFER_COUNT)
                .map(|index| self.workload.create_transfer(index % service_count, (index + 1) % service_count)),
        );
        for operation in operations {
            let delay = self.random.draw_up_to(duration);
            self.schedule_operation(delay, operation);
        }
        self.schedule_external_calls();
        self.schedule_draws();
        self.schedule_row_changes();
        self.schedule_recurring_timer();
        self.is_fault_phase = true;
        self.schedule_growth();
        self.schedule_membership_changes();
        self.schedule_moves();
        self.queue.schedule_after(self.random.draw_up_to(self.scenario.mean_fault_interval), Event::InjectFault);
        self.queue.get_time() + duration
    }

    fn try_backup(
        &mut self,
        store: &BackupStore,
        kill_time: Duration,
        first_attempt: FirstAttempt,
    ) -> Result<anyhow::Result<TimedBackup>, Violation> {
        let groups = self.operator.history.get_registry().iter_groups();
        let min_heights = Vec::from_iter(
            groups
                .map(|(id, group)| if group.is_retired() { 0 } else { self.replica_checker.get_certified_height(id) }),
        );
        let max_bytes_per_s =
            NonZeroU64::new(self.random.draw_scaled(100_000, 10_000_000)).expect("the rate is positive");
        let settings = BackupSettings { key: self.scenario.user_key.clone(), max_bytes_per_s, is_full: false };
        let (start_time, progress, has_retried) =
            (self.queue.get_time(), Progress::default(), std::cell::Cell::new(false));
        let result = self.run_backup_client(kill_time, async |access| {
            access.fails_log_reads.set(matches!(first_attempt, FirstAttempt::FailsLogReads));
            let report_retry = |_: &_| {
                has_retried.set(true);
                access.fails_log_reads.set(false);
            };
            create_backup(access, store, &settings, &progress, report_retry).await
        })?;
        if has_retried.get() {
            self.count_occurrence("backup_retry");
        }
        if let Some(Ok(backup)) = &result {
            assert!(has_retried.get() || matches!(first_attempt, FirstAttempt::Unaltered), "no log read has failed");
            let heights = backup.list_heights();
            let is_fresh = heights.iter().zip(&min_heights).all(|(height, min_height)| height >= min_height);
            require!(
                is_fresh,
                Property::Backups,
                "a backup ends at heights {heights:?}, but started at {min_heights:?}"
            );
        }
        let result = result.unwrap_or_else(|| Err(anyhow::anyhow!("the backup did not finish by {kill_time:?}")));
        Ok(result.map(|backup| TimedBackup { store: store.clone(), backup, progress, start_time }))
    }

    /// Replaces all processes with those of a new cluster, each of which restores `backup` despite failures of its disk.
    fn restore_cluster(&mut self, backup: &TimedBackup) -> Result<(), Violation> {
        let origin = backup.backup.build_origin();
        let group_sizes = Vec::from_iter(origin.groups.iter().rev().map(|group| group.members.len()));
        let (fresh, keys) = deal_cluster(&group_sizes, |replica| replica.to_string(), self.random.draw_bytes());
        let fresh = Registry { operators: origin.operators.clone(), namespaces: origin.namespaces.clone(), ..fresh };
        self.scenario.registry = Arc::new(origin.build_restored_genesis(fresh));
        self.processes = self.scenario.create_processes(&mut self.random, keys);
        self.operator = Operator::new(self.scenario.registry.clone().into());
        (self.replica_checker, self.network) = (ReplicaChecker::new(group_sizes.len()), Default::default());
        self.queue.clear_events();
        self.queue.skip_wall_time(self.random.draw_item(&[0, 5000, 100 * 86_400_000]));
        let mut checkpoints = BTreeMap::new();
        for index in 0..self.processes.len() {
            let (id, disk) = (self.processes[index].config.id, self.processes[index].disk.clone());
            let restore = backup.select_group(id.group, disk.clone());
            while self.random.draw_bool(0.3) {
                disk.fail_after(Some(self.random.draw_scaled(1, 300)));
                if restore.restore_group(self.scenario.registry.cluster).is_err() {
                    self.count_occurrence("interrupted_restore");
                }
                disk.fail_after(None);
                disk.lose_power(self.random.draw_u64());
            }
            let (checkpoint, _) = restore.restore_group(self.scenario.registry.cluster).map_err(build_violation)?;
            disk.lose_power(self.random.draw_u64());
            let expected = *checkpoints.entry(id.group).or_insert(checkpoint);
            require!(
                checkpoint == expected,
                Property::Backups,
                "replica {id} restored {checkpoint:?}, and a peer {expected:?}"
            );
        }
        self.repair_all()
    }

    /// Binds the restored cluster to all outcomes from before `backup_time`, and sends every keyed update to it again.
    fn inherit_records(&mut self, mut records: Vec<Record>, backup_time: Duration) -> Result<(), Violation> {
        for invocation in self.workload.keyed_updates.clone() {
            self.schedule_operation(Duration::ZERO, Operation::KeyedUpdate { invocation, is_retry: true });
        }
        self.wait_for_operations("the retries in the restored cluster")?;
        let unknown = (RequestOutcome::Unknown(UnknownReason::RetentionPassed), self.queue.get_time());
        for record in
            records.iter_mut().filter(|record| record.completion.as_ref().is_none_or(|(_, time)| *time >= backup_time))
        {
            record.completion = matches!(record.operation, Operation::Update { .. }).then(|| unknown.clone());
        }
        records.retain(|record| record.completion.is_some());
        self.clients.inherited_records = records;
        Ok(())
    }
}
