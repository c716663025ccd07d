//! The log that a replica keeps for backups, and the jobs that read for them. The state tree keeps their files.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ssc_store::{FileSystem, MAX_PIN_COUNT, OpenStateFile, StoreError};
use ssc_types::{
    AdminError, AdminReply, BACKUP_PART_BYTES, Bytes, CheckpointId, Digest, Height, MonotonicTime, ServerMessage, codec,
};

use crate::ingress::client_sink::{ClientFrame, ClientId};

/// How long the log after a pinned checkpoint is kept after the pin or the last read of the log.
const LOG_TIMEOUT: Duration = Duration::from_secs(45);
/// A check reads the index of the whole retained log.
const LOG_CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct BackupPins {
    /// The checkpoints after which the log stays, oldest first.
    pins: VecDeque<CheckpointId>,
    log_expiry: MonotonicTime,
    next_log_check_time: MonotonicTime,
    /// The number of [`BackupJob`]s whose result has not arrived.
    pub job_count: usize,
}

impl BackupPins {
    pub fn is_empty(&self) -> bool {
        self.pins.is_empty()
    }

    pub fn insert_pin(&mut self, now: MonotonicTime, checkpoint: CheckpointId) {
        self.pins.push_back(checkpoint);
        self.pins.drain(..self.pins.len().saturating_sub(MAX_PIN_COUNT));
        self.renew_log(now);
    }

    pub fn renew_log(&mut self, now: MonotonicTime) {
        self.log_expiry = now + LOG_TIMEOUT;
    }

    /// Lowers `height`, above which the log keeps all blocks, to the pinned checkpoints while a backup reads the log.
    pub fn limit_retention_height(&self, now: MonotonicTime, height: Height) -> Height {
        self.pins.iter().filter(|_| now < self.log_expiry).map(|checkpoint| checkpoint.height).fold(height, Ord::min)
    }

    /// Lets the log be trimmed past each pinned checkpoint for whose height `is_log_too_large` holds.
    pub fn release_large_logs(&mut self, now: MonotonicTime, is_log_too_large: impl Fn(Height) -> bool) {
        if (self.next_log_check_time..self.log_expiry).contains(&now) {
            self.next_log_check_time = now + LOG_CHECK_INTERVAL;
            self.pins.retain(|checkpoint| !is_log_too_large(checkpoint.height));
        }
    }

    pub fn remove_pin(&mut self, checkpoint: CheckpointId) {
        if let Some(index) = self.pins.iter().position(|pinned| *pinned == checkpoint) {
            self.pins.remove(index);
        }
    }

    /// Removes all pins if no backup reads the log.
    pub fn remove_ended_pins(&mut self, now: MonotonicTime) {
        if now >= self.log_expiry {
            self.pins.clear();
        }
    }
}

pub(crate) enum BackupTask {
    /// It passes through the lane to keep the order of the answers.
    Answer(ClientId, Result<Bytes, AdminError>),
    ReadFile {
        client: ClientId,
        digest: Digest,
        offset: u64,
    },
}

pub(crate) struct BackupJob {
    pub file_system: Arc<dyn FileSystem>,
    pub task: BackupTask,
}

pub(crate) fn describe_error(error: impl std::error::Error) -> AdminError {
    AdminError::Failed(error.to_string())
}

impl BackupJob {
    pub fn run(self) -> ClientFrame {
        let (client, data) = match self.task {
            BackupTask::Answer(client, data) => (client, data),
            BackupTask::ReadFile { client, digest, offset } => match OpenStateFile::open(self.file_system, digest) {
                Err(StoreError::CorruptFile(_)) => (client, Ok(Bytes::new())),
                file => {
                    (client, file.and_then(|file| file.read_part(offset, BACKUP_PART_BYTES)).map_err(describe_error))
                }
            },
        };
        let message = codec::encode(&ServerMessage::Admin(data.map(AdminReply::Data)));
        (client, message)
    }
}
