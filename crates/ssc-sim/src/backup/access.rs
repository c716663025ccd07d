//! Runs the asynchronous code of a backup against the simulated cluster.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use ssc_backup::ClusterAccess;
use ssc_crypto::RegistryHistory;
use ssc_replica::{ClientId, LoggedBlock};
use ssc_types::{
    AdminReply, BackupCommand, BrokenStream, Bytes, GroupId, HeaderSummary, ReplicaId, ServerMessage, codec,
};

use crate::checker::Violation;
use crate::event::ProcessIndex;
use crate::process::Input;
use crate::simulation::Simulation;
use crate::workload::Operation;

/// Each command has its own client from this ID on.
const FIRST_CLIENT_ID: u64 = 1 << 32;
const COMMAND_TIMEOUT: Duration = Duration::from_secs(1);
const BLOCK_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The answers to backup commands that the backup has yet to receive.
#[derive(Default)]
pub struct BackupAnswers {
    command_count: u64,
    messages: BTreeMap<ClientId, Bytes>,
}

impl BackupAnswers {
    pub fn is_recipient(client: ClientId) -> bool {
        client.0 >= FIRST_CLIENT_ID
    }

    pub fn insert_message(&mut self, client: ClientId, message: Bytes) {
        self.messages.insert(client, message);
    }
}

enum Call {
    Certify(GroupId),
    Certifying {
        group: GroupId,
        operation: usize,
    },
    ListBrokenStreams(ReplicaId),
    Command(ReplicaId, BackupCommand),
    Running {
        process: ProcessIndex,
        client: ClientId,
    },
    /// The result, and the time of its arrival.
    Finished(Result<Bytes>, Duration),
}

pub struct SimulatedAccess {
    time: Cell<Duration>,
    history: RefCell<RegistryHistory>,
    call_count: Cell<u64>,
    calls: RefCell<BTreeMap<u64, Call>>,
    /// While it is set, each [`BackupCommand::ReadLog`] fails.
    pub fails_log_reads: Cell<bool>,
}

async fn wait_for_value<T>(mut find_value: impl FnMut() -> Option<T>) -> T {
    std::future::poll_fn(|context| {
        context.waker().wake_by_ref();
        find_value().map_or(Poll::Pending, Poll::Ready)
    })
    .await
}

impl SimulatedAccess {
    async fn run_call(&self, call: Call, timeout: Duration) -> Result<Bytes> {
        let (id, deadline) = (self.call_count.replace(self.call_count.get() + 1), self.time.get() + timeout);
        self.calls.borrow_mut().insert(id, call);
        let has_arrived = || matches!(self.calls.borrow()[&id], Call::Finished(_, time) if time <= self.time.get());
        wait_for_value(|| (has_arrived() || self.time.get() >= deadline).then_some(())).await;
        match self.calls.borrow_mut().remove(&id) {
            Some(Call::Finished(result, _)) => result,
            _ => Err(anyhow!("no answer arrived within {timeout:?}")),
        }
    }
}

impl ClusterAccess for SimulatedAccess {
    fn get_time(&self) -> Duration {
        self.time.get()
    }

    async fn sleep_until(&self, time: Duration) {
        wait_for_value(|| (self.time.get() >= time).then_some(())).await;
    }

    fn get_history(&self) -> RegistryHistory {
        self.history.borrow().clone()
    }

    async fn certify_new_block(&self, group: GroupId) -> Result<HeaderSummary> {
        Ok(codec::decode(&self.run_call(Call::Certify(group), BLOCK_TIMEOUT).await?)?)
    }

    async fn list_broken_streams(&self, replica: ReplicaId) -> Result<Vec<BrokenStream>> {
        Ok(codec::decode(&self.run_call(Call::ListBrokenStreams(replica), COMMAND_TIMEOUT).await?)?)
    }

    /// The simulated clients send no inspections, so a simulated backup compares no heads.
    async fn list_stream_heads(&self, _group: GroupId) -> Result<Vec<(GroupId, Bytes)>> {
        Ok(Vec::new())
    }

    async fn find_broken_stream(&self, _group: GroupId, _heads: Vec<(GroupId, Bytes)>) -> Result<Option<GroupId>> {
        unreachable!("`list_stream_heads` returns no head")
    }

    async fn run_command(&self, replica: ReplicaId, command: BackupCommand) -> Result<Bytes> {
        let is_log_read = matches!(command, BackupCommand::ReadLog { .. });
        ensure!(!(is_log_read && self.fails_log_reads.get()), "injected failure of a log read");
        self.run_call(Call::Command(replica, command), COMMAND_TIMEOUT).await
    }
}

impl Simulation {
    /// Runs the simulation until `command` finishes. Returns `None` if it is killed at `kill_time`.
    pub fn run_backup_client<T>(
        &mut self,
        kill_time: Duration,
        command: impl AsyncFnOnce(&SimulatedAccess) -> T,
    ) -> Result<Option<T>, Violation> {
        let history = RefCell::new(self.scenario.registry.clone().into());
        let access = SimulatedAccess {
            time: Cell::default(),
            history,
            call_count: Cell::default(),
            calls: RefCell::default(),
            fails_log_reads: Cell::default(),
        };
        let mut future = pin!(command(&access));
        while self.queue.get_time() < kill_time {
            access.time.set(self.queue.get_time());
            for process in
                self.processes.iter().filter(|process| process.is_responsive() && process.adversary.is_none())
            {
                access.history.borrow_mut().merge(&process.history);
            }
            if let Poll::Ready(result) = future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                return Ok(Some(result));
            }
            access.calls.borrow_mut().values_mut().for_each(|call| self.advance_call(call, &access.history.borrow()));
            self.run_for(POLL_INTERVAL)?;
        }
        Ok(None)
    }

    fn draw_process(&mut self, history: &RegistryHistory, replica: ReplicaId) -> ProcessIndex {
        let key = history.get_registry().get_member(replica).map(|member| member.key);
        let has_key = |index: &ProcessIndex| Some(self.processes[*index].config.keys.identity.get_public_key()) == key;
        self.random.draw_item(&Vec::from_iter((0..self.processes.len()).filter(has_key)))
    }

    fn advance_call(&mut self, call: &mut Call, history: &RegistryHistory) {
        let time = self.queue.get_time();
        match *call {
            Call::Certify(group) => {
                *call = Call::Certifying { group, operation: self.clients.records.len() };
                // Uneven delays make the fresh heights of the groups inconsistent.
                let delay = self.random.draw_duration_ms(1, 500);
                self.schedule_operation(delay, Operation::UploadModule { group, version: 0 });
            }
            Call::Certifying { group, operation } if self.clients.records[operation].completion.is_some() => {
                let header = self.replica_checker.get_certified_header(group).expect("the group has answered");
                *call = Call::Finished(Ok(codec::encode(&header.summarize())), time);
            }
            Call::ListBrokenStreams(replica) | Call::Command(replica, _)
                if history.get_registry().get_member(replica).is_none() =>
            {
                *call = Call::Finished(Err(anyhow!("replica {replica} is not in the registry")), time);
            }
            Call::ListBrokenStreams(replica) => {
                let process = self.draw_process(history, replica);
                if let Some(status) = self.get_status(process) {
                    *call = Call::Finished(Ok(codec::encode(&status.broken_streams)), time);
                }
            }
            Call::Command(replica, ref command) => {
                let process = self.draw_process(history, replica);
                self.backup_answers.command_count += 1;
                let client = ClientId(FIRST_CLIENT_ID + self.backup_answers.command_count);
                self.push_input(process, Input::BackupCommand(client, command.clone()));
                *call = Call::Running { process, client };
            }
            Call::Running { process, client } if let Some(message) = self.backup_answers.messages.remove(&client) => {
                let result = match codec::decode(&message).expect("replicas encode valid messages") {
                    ServerMessage::Admin(Ok(AdminReply::Data(data))) if self.processes[process].adversary.is_some() => {
                        Ok(self.forge_answer(data))
                    }
                    ServerMessage::Admin(Ok(AdminReply::Data(data))) => Ok(data),
                    message => Err(anyhow!("{message:?}")),
                };
                *call = Call::Finished(result, time + 2 * self.draw_network_delay(process));
            }
            _ => {}
        }
    }

    fn forge_answer(&mut self, data: Bytes) -> Bytes {
        let blocks = codec::decode::<Vec<LoggedBlock>>(&data).ok().filter(|blocks| !blocks.is_empty());
        // A member whose pin is forged is not asked for the log.
        if data.is_empty() || !self.random.draw_bool(if blocks.is_some() { 0.8 } else { 0.2 }) {
            return data;
        }
        self.count_occurrence("forged_backup_answer");
        if let Some(mut blocks) = blocks.filter(|_| self.random.draw_bool(0.9)) {
            let index = self.random.draw_index(blocks.len());
            match self.random.draw_index(8) {
                0 => drop(blocks.remove(index)),
                1 => blocks.truncate(index),
                2 => drop(blocks[index].batches.pop()),
                3..7 => {
                    blocks[index].certificate.iter_mut().for_each(|certificate| certificate.header.reply_root.0[0] ^= 1)
                }
                _ => blocks.iter_mut().rev().skip(1).for_each(|block| block.certificate = None),
            }
            return codec::encode(&blocks);
        }
        let mut bytes = data.to_vec();
        bytes[self.random.draw_index(data.len())] ^= 1;
        bytes.into()
    }
}

#[cfg(test)]
mod tests {
    use ssc_backup::{BackupSettings, BackupStore, Progress, create_backup};
    use ssc_types::{Group, RegistryChange};

    use super::*;

    /// Changes what the simulated cluster reports.
    struct AlteredAccess<'a> {
        access: &'a SimulatedAccess,
        operator_key: ssc_crypto::SigningKey,
        /// The fresh blocks belong to another history than the logs of the members.
        is_forked: bool,
        /// The members below this index report a broken stream.
        broken_count: u8,
        /// The head of a stream to group 0 proves a rollback.
        has_conflicting_head: bool,
        /// This member answers no request for a pin, and the other groups trim their pinned logs during that timeout.
        silent_replica: Option<ReplicaId>,
        is_log_trimmed: Cell<bool>,
        /// This added group has no process. It is retired while the backup waits for its block.
        retiring_group: Option<GroupId>,
    }

    impl AlteredAccess<'_> {
        fn apply_change(&self, change: RegistryChange) {
            let mut history = self.access.history.borrow_mut();
            let record = ssc_crypto::sign_changes(
                history.get_registry(),
                vec![change],
                std::slice::from_ref(&self.operator_key),
            );
            history.restore_record(record.into());
        }
    }

    impl ClusterAccess for AlteredAccess<'_> {
        fn get_time(&self) -> Duration {
            self.access.get_time()
        }

        async fn sleep_until(&self, time: Duration) {
            self.access.sleep_until(time).await;
        }

        fn get_history(&self) -> RegistryHistory {
            self.access.get_history()
        }

        async fn certify_new_block(&self, group: GroupId) -> Result<HeaderSummary> {
            if self.retiring_group == Some(group) {
                self.apply_change(RegistryChange::CloseGroup { group, successor: GroupId(0) });
                self.apply_change(RegistryChange::RetireGroup { group, epoch: 0, retirement: Default::default() });
                anyhow::bail!("group {group} is retired");
            }
            let mut header = self.access.certify_new_block(group).await?;
            header.details_digest.0[0] ^= u8::from(self.is_forked);
            Ok(header)
        }

        async fn list_broken_streams(&self, replica: ReplicaId) -> Result<Vec<BrokenStream>> {
            let stream = BrokenStream {
                peer: GroupId(9),
                fault: ssc_types::StreamFault::PeerRollback,
                generation: Default::default(),
            };
            Ok(Vec::from_iter((replica.member < self.broken_count).then_some(stream)))
        }

        async fn list_stream_heads(&self, _group: GroupId) -> Result<Vec<(GroupId, Bytes)>> {
            Ok(vec![(GroupId(0), Bytes::new())])
        }

        async fn find_broken_stream(&self, _group: GroupId, heads: Vec<(GroupId, Bytes)>) -> Result<Option<GroupId>> {
            Ok(heads.last().map(|(source, _)| *source).filter(|_| self.has_conflicting_head))
        }

        async fn run_command(&self, replica: ReplicaId, command: BackupCommand) -> Result<Bytes> {
            match (&command, self.silent_replica) {
                (BackupCommand::PinCheckpoint, Some(silent)) if silent == replica => {
                    self.is_log_trimmed.set(true);
                    anyhow::bail!("no answer arrived");
                }
                (BackupCommand::ReadLog { .. }, Some(silent)) if silent.group != replica.group => {
                    ensure!(!self.is_log_trimmed.get(), "the block has been trimmed from the log");
                }
                (BackupCommand::ReleaseCheckpoint(_), _) => self.is_log_trimmed.set(false),
                _ => {}
            }
            self.access.run_command(replica, command).await
        }
    }

    fn run_backup(is_forked: bool, broken_count: u8, has_conflicting_head: bool) -> Result<(), String> {
        run_altered_backup(1, |access| {
            (access.is_forked, access.broken_count, access.has_conflicting_head) =
                (is_forked, broken_count, has_conflicting_head);
        })
        .map(drop)
    }

    /// Returns the number of reported retries.
    fn run_altered_backup(
        min_group_count: usize,
        alter_access: impl FnOnce(&mut AlteredAccess),
    ) -> Result<usize, String> {
        let has_tolerance = |simulation: &Simulation| {
            let groups = &simulation.scenario.registry.groups;
            groups.len() >= min_group_count && groups.iter().all(|group| group.members.len() == 4)
        };
        let mut simulation = (0..).map(Simulation::new).find(has_tolerance).unwrap();
        simulation.repair_all().unwrap();
        simulation.deploy_services().unwrap();
        let store = BackupStore::create_in_memory(simulation.scenario.registry.clone());
        let (key, max_bytes_per_s) = (simulation.scenario.user_key.clone(), std::num::NonZeroU64::MAX);
        let settings = BackupSettings { key, max_bytes_per_s, is_full: false };
        let result = simulation.run_backup_client(Duration::MAX, async |access| {
            let mut access = AlteredAccess {
                access,
                operator_key: settings.key.clone(),
                is_forked: false,
                broken_count: 0,
                has_conflicting_head: false,
                silent_replica: None,
                is_log_trimmed: Cell::new(false),
                retiring_group: None,
            };
            alter_access(&mut access);
            let retry_count = Cell::new(0);
            let count_retry = |_: &anyhow::Error| retry_count.set(retry_count.get() + 1);
            create_backup(&access, &store, &settings, &Progress::default(), count_retry)
                .await
                .map(|_| retry_count.get())
        });
        result.unwrap().unwrap().map_err(|error| format!("{error:#}"))
    }

    #[test]
    fn second_attempt_does_not_wait_for_the_silent_member_of_another_group() {
        let silent_replica = Some(ReplicaId { group: GroupId(0), member: 0 });
        let retry_count = run_altered_backup(2, |access| access.silent_replica = silent_replica).unwrap();
        assert_ne!(retry_count, 0, "the first attempt has not met the trimmed log");
    }

    #[test]
    fn backup_is_repeated_if_a_group_is_retired_during_it() {
        let result = run_altered_backup(1, |access| {
            let group = GroupId(access.get_history().get_registry().groups.len() as u16);
            let (other, _) = ssc_crypto::deal_cluster(&[1], |id| format!("added-{id}"), [4; 32]);
            let Group { key, members, .. } = other.groups[0].clone();
            access.apply_change(RegistryChange::AddGroup { group, key, members });
            access.retiring_group = Some(group);
        });
        assert_eq!(result, Ok(0));
    }

    #[test]
    fn backup_copies_no_other_history_than_that_of_the_fresh_block() {
        assert!(run_backup(true, 0, false).unwrap_err().contains("is not the one that the group has just certified"));
    }

    #[test]
    fn backup_is_refused_if_f_plus_one_members_report_a_broken_stream() {
        assert_eq!(run_backup(false, 1, false), Ok(()));
        assert!(run_backup(false, 3, false).unwrap_err().contains("run `ssc stream repair` first"));
    }

    #[test]
    fn backup_is_refused_if_a_head_proves_a_rollback_that_no_member_reports() {
        assert!(run_backup(false, 0, true).unwrap_err().contains("run `ssc stream repair` first"));
    }
}
