//! Serves checkpoints and the log to a backup. Nothing here is replicated, and no block waits for it.

use ssc_store::PinCommand;
use ssc_types::{
    AdminError, BackupCommand, Bytes, Certificate, CheckpointId, Height, MAX_FRAME_BYTES, MAX_RELEASE_DIGEST_COUNT,
    Now, PublicKey, ServerMessage, codec,
};

use super::Replica;
use crate::action::Work;
use crate::admin::backup_pins::{BackupJob, BackupTask, describe_error};
use crate::ingress::client_sink::ClientId;
use crate::ingress::client_sink::{ClientFrame, ClientSink};
use crate::pipeline::Command;

/// The maximum number of commands in progress.
const MAX_JOB_COUNT: usize = 32;
/// The maximum number of pin commands that wait for the end of a block. Further ones are dropped.
const MAX_QUEUED_PIN_COMMAND_COUNT: usize = 256;
/// The log is read on the thread of consensus, so an answer ends at this size, or after this many blocks.
const FULL_LOG_ANSWER_BYTES: usize = ssc_types::BACKUP_PART_BYTES / 2;
const MAX_LOG_ANSWER_BLOCK_COUNT: usize = 256;
/// A pin keeps the log of one checkpoint, and this multiple of what the log retains for lagging members.
const PINNED_LOG_FACTOR: u64 = 4;
/// The required disk space covers the log of this many checkpoints. A pin keeps more only in spare space.
const RESERVED_LOG_CHECKPOINT_COUNT: u64 = 3;
const MIN_LOG_RETENTION_BYTES: u64 = 4 << 20;

impl Replica {
    /// Answers `command` of a client that has proved `key`.
    pub fn handle_backup_command(
        &mut self,
        now: Now,
        client: ClientId,
        key: Option<PublicKey>,
        command: BackupCommand,
    ) {
        let error = if !key.is_some_and(|key| self.get_history().get_registry().may_create_backup(&key)) {
            AdminError::BackupDenied
        } else if self.backup_pins.job_count >= MAX_JOB_COUNT {
            AdminError::Failed(format!("{MAX_JOB_COUNT} backup commands are in progress"))
        } else {
            let task = self.plan_backup_task(now, client, command);
            return self.start_backup_job(task.unwrap_or_else(|error| BackupTask::Answer(client, Err(error))));
        };
        self.outbox.send_client(client, &ServerMessage::Admin(Err(error)));
    }

    fn plan_backup_task(
        &mut self,
        now: Now,
        client: ClientId,
        command: BackupCommand,
    ) -> Result<BackupTask, AdminError> {
        Ok(match command {
            BackupCommand::PinCheckpoint => {
                let certificate = self.read_applied_certificate()?;
                self.backup_pins.insert_pin(now.monotonic, certificate.header.checkpoint);
                self.pin_files(now, certificate.header.checkpoint);
                BackupTask::Answer(client, Ok(codec::encode(&certificate)))
            }
            BackupCommand::PinFiles(checkpoint) => {
                self.pin_files(now, checkpoint);
                BackupTask::Answer(client, Ok(Bytes::new()))
            }
            BackupCommand::ReleaseFiles { digests, .. } if digests.len() > MAX_RELEASE_DIGEST_COUNT => {
                return Err(AdminError::Failed(format!("a release has more than {MAX_RELEASE_DIGEST_COUNT} digests")));
            }
            BackupCommand::ReleaseFiles { checkpoint, digests } => {
                self.change_pins(PinCommand::ReleaseFiles { now: now.monotonic, height: checkpoint.height, digests });
                BackupTask::Answer(client, Ok(Bytes::new()))
            }
            BackupCommand::ReleaseCheckpoint(checkpoint) => {
                self.backup_pins.remove_pin(checkpoint);
                self.change_pins(PinCommand::ReleaseCheckpoint(checkpoint.height));
                BackupTask::Answer(client, Ok(Bytes::new()))
            }
            BackupCommand::ReadFile { digest, offset } => BackupTask::ReadFile { client, digest, offset },
            BackupCommand::ReadLog { start_height, skipped_batch_count } => {
                self.backup_pins.renew_log(now.monotonic);
                BackupTask::Answer(client, self.read_log_range(start_height, skipped_batch_count))
            }
        })
    }

    fn pin_files(&mut self, now: Now, CheckpointId { height, .. }: CheckpointId) {
        let (member_index, member_count) = (self.config.id.member.into(), self.config.get_group().members.len());
        self.change_pins(PinCommand::Pin { now: now.monotonic, height, member_index, member_count });
    }

    /// A replica without an open state keeps no files for backups.
    pub(super) fn change_pins(&mut self, command: PinCommand) {
        if let Some(pipeline) = self.state.get_pipeline_mut()
            && pipeline.executor.count_pin_commands() < MAX_QUEUED_PIN_COMMAND_COUNT
        {
            pipeline.executor.send_command(Command::ChangePins(command));
        }
    }

    fn read_applied_certificate(&self) -> Result<Certificate, AdminError> {
        let header = self.get_applied_header().filter(|_| !self.is_catching_up());
        let certificate =
            header.map_or(Ok(None), |header| self.log.read_certificate((header.height, header.block_digest)));
        certificate.map_err(describe_error)?.ok_or_else(|| AdminError::Failed("the replica is catching up".into()))
    }

    fn read_log_range(&self, start_height: Height, mut skipped_batch_count: usize) -> Result<Bytes, AdminError> {
        let (mut blocks, mut size) = (Vec::new(), 0);
        for height in (start_height..=self.get_applied_height().unwrap_or(0)).take(MAX_LOG_ANSWER_BLOCK_COUNT) {
            let Some(mut block) = self.log.read_certified_block(height).map_err(describe_error)? else {
                return Err(AdminError::Failed(format!(
                    "block {height} has been trimmed from the log; a backup must read faster than the group writes"
                )));
            };
            let batches = std::mem::take(&mut block.batches).into_iter().skip(std::mem::take(&mut skipped_batch_count));
            size += codec::compute_encoded_size(&block);
            for batch in batches {
                size += batch.len();
                block.batches.push(batch);
                if size >= MAX_FRAME_BYTES / 4 {
                    break;
                }
            }
            blocks.push(block);
            if size >= FULL_LOG_ANSWER_BYTES {
                break;
            }
        }
        Ok(codec::encode(&blocks))
    }

    fn start_backup_job(&mut self, task: BackupTask) {
        self.backup_pins.job_count += 1;
        self.outbox.run_job(Work::Backup(BackupJob { file_system: self.file_system.clone(), task }));
    }

    pub(super) fn handle_backup_result(&mut self, frame: ClientFrame) {
        self.backup_pins.job_count -= 1;
        self.outbox.send_frame(frame);
    }

    /// A pin stops keeping the log before the disk is full.
    pub(super) fn close_ended_pins(&mut self, now: Now) {
        self.backup_pins.remove_ended_pins(now.monotonic);
        if !self.backup_pins.is_empty() {
            let retention_bytes = self.compute_log_retention_bytes(now, 0).max(MIN_LOG_RETENTION_BYTES);
            let flush_log_bytes = self.config.registry.limits.flush_log_bytes;
            let reserved_bytes = RESERVED_LOG_CHECKPOINT_COUNT * self.compute_size_scale().scale_bytes(flush_log_bytes);
            let available_bytes = reserved_bytes.saturating_add_signed(self.disk_monitor.compute_spare_bytes());
            let max_bytes = available_bytes.min(PINNED_LOG_FACTOR * retention_bytes + flush_log_bytes);
            self.backup_pins.release_large_logs(now.monotonic, |height| self.log.exceeds_size_above(height, max_bytes));
        }
    }
}
