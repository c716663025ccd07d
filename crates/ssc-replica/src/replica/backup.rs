//! Serves checkpoints and the log to a backup. Nothing here is replicated, and no block waits for it.

use ssc_types::{
    AdminError, BackupCommand, Bytes, Certificate, Height, MAX_FRAME_BYTES, Now, PublicKey, ServerMessage, codec,
};

use super::Replica;
use crate::action::{ClientId, Work};
use crate::backup_pins::{BackupJob, BackupResult, BackupTask, MAX_PIN_COUNT, describe_error};

/// The maximum number of commands in progress.
const MAX_JOB_COUNT: usize = 32;
/// The log is read on the thread of consensus, so an answer ends at this size, or after this many blocks.
const FULL_LOG_ANSWER_BYTES: usize = ssc_types::BACKUP_PART_BYTES / 2;
const MAX_LOG_ANSWER_BLOCK_COUNT: usize = 256;
/// A pin keeps the log of one checkpoint, and this multiple of what the log retains for lagging members.
const PINNED_LOG_FACTOR: u64 = 4;
const MIN_PINNED_FILE_COUNT: usize = 32;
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
            BackupCommand::PinCheckpoint => BackupTask::Pin {
                client,
                certificate: Box::new(self.read_applied_certificate()?),
                // The pins together take half as many descriptors as the state tree.
                max_file_count: (self.config.settings.tree.max_open_files / (2 * MAX_PIN_COUNT))
                    .max(MIN_PINNED_FILE_COUNT),
            },
            BackupCommand::ReleaseCheckpoint(checkpoint) => {
                self.backup_pins.expire_pin(checkpoint);
                BackupTask::Answer(client, Ok(Bytes::new()))
            }
            BackupCommand::ReadFile { digest, offset } => {
                let pinned_file = self.backup_pins.find_file(now.monotonic, digest);
                BackupTask::ReadFile { client, digest, offset, pinned_file }
            }
            BackupCommand::ReadLog { start_height, skipped_batch_count } => {
                self.backup_pins.renew_log(now.monotonic);
                BackupTask::Answer(client, self.read_log_range(start_height, skipped_batch_count))
            }
        })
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

    pub(super) fn handle_backup_result(&mut self, now: Now, result: BackupResult) {
        self.backup_pins.job_count -= 1;
        self.outbox.actions.extend(result.answer);
        if let Some(pin) = result.pin {
            self.backup_pins.insert_pin(now.monotonic, pin);
        }
    }

    /// A pin keeps the space of deleted files, so it ends before the disk is full.
    pub(super) fn close_ended_pins(&mut self, now: Now) {
        if !self.backup_pins.is_empty() {
            let retention_bytes = self.compute_log_retention_bytes(now, 0).max(MIN_LOG_RETENTION_BYTES);
            let max_bytes = PINNED_LOG_FACTOR * retention_bytes + self.config.registry.limits.flush_log_bytes;
            self.backup_pins.release_large_logs(now.monotonic, |height| self.log.exceeds_size_above(height, max_bytes));
        }
        while !self.backup_pins.is_empty()
            && let Some(pin) = self.backup_pins.poll_ended_pin(now.monotonic, self.disk_monitor.is_space_short())
        {
            self.start_backup_job(BackupTask::Close(pin));
        }
    }
}
