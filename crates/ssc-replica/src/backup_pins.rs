//! The checkpoints that a replica keeps readable for backups, and the jobs that read them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ssc_store::{FileSystem, OpenStateFile, StoreError};
use ssc_types::{
    AdminError, AdminReply, BACKUP_PART_BYTES, Bytes, Certificate, CheckpointId, Digest, Height, MonotonicTime,
    ServerMessage, codec,
};

use crate::action::{Action, ClientId};

/// How long a pin lasts after the last read of one of its files.
const PIN_TIMEOUT: Duration = Duration::from_secs(600);
/// How long the log after a pinned checkpoint is kept after the pin or the last read of the log.
const LOG_TIMEOUT: Duration = Duration::from_secs(45);
/// A check reads the index of the whole retained log.
const LOG_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A further pin replaces the oldest one.
pub(crate) const MAX_PIN_COUNT: usize = 2;

pub(crate) struct Pin {
    checkpoint: CheckpointId,
    files: BTreeMap<Digest, OpenStateFile>,
    expiry: MonotonicTime,
    /// Whether the log after the checkpoint has stayed within its bound.
    keeps_log: bool,
}

#[derive(Default)]
pub(crate) struct BackupPins {
    /// Oldest first.
    pins: VecDeque<Pin>,
    log_expiry: MonotonicTime,
    next_log_check_time: MonotonicTime,
    /// The number of [`BackupJob`]s whose result has not arrived.
    pub job_count: usize,
}

impl BackupPins {
    pub fn is_empty(&self) -> bool {
        self.pins.is_empty()
    }

    pub fn insert_pin(&mut self, now: MonotonicTime, pin: Pin) {
        self.pins.push_back(Pin { expiry: now + PIN_TIMEOUT, ..pin });
        self.renew_log(now);
    }

    pub fn renew_log(&mut self, now: MonotonicTime) {
        self.log_expiry = now + LOG_TIMEOUT;
    }

    /// Lowers `height`, above which the log keeps all blocks, to the pinned checkpoints while a backup reads the log.
    pub fn limit_retention_height(&self, now: MonotonicTime, height: Height) -> Height {
        self.pins
            .iter()
            .filter(|pin| pin.keeps_log && now < self.log_expiry)
            .map(|pin| pin.checkpoint.height)
            .fold(height, Ord::min)
    }

    /// Lets the log be trimmed past each pinned checkpoint for whose height `is_log_too_large` holds.
    pub fn release_large_logs(&mut self, now: MonotonicTime, is_log_too_large: impl Fn(Height) -> bool) {
        if (self.next_log_check_time..self.log_expiry).contains(&now) {
            self.next_log_check_time = now + LOG_CHECK_INTERVAL;
            self.pins
                .iter_mut()
                .for_each(|pin| pin.keeps_log = pin.keeps_log && !is_log_too_large(pin.checkpoint.height));
        }
    }

    /// Returns the pinned file with `digest`, and renews the newest pin that has it.
    pub fn find_file(&mut self, now: MonotonicTime, digest: Digest) -> Option<OpenStateFile> {
        self.pins
            .iter_mut()
            .rev()
            .find_map(|pin| pin.files.get(&digest).cloned().inspect(|_| pin.expiry = now + PIN_TIMEOUT))
    }

    pub fn expire_pin(&mut self, checkpoint: CheckpointId) {
        if let Some(pin) = self.pins.iter_mut().find(|pin| pin.checkpoint == checkpoint) {
            pin.expiry = MonotonicTime::ZERO;
        }
    }

    /// Removes a pin that has expired or exceeds the limit, or any pin if `is_disk_short`.
    pub fn poll_ended_pin(&mut self, now: MonotonicTime, is_disk_short: bool) -> Option<Pin> {
        let is_over_limit = is_disk_short || self.pins.len() > MAX_PIN_COUNT;
        self.pins.remove(self.pins.iter().position(|pin| is_over_limit || pin.expiry <= now)?)
    }
}

pub(crate) enum BackupTask {
    /// It passes through the lane to keep the order of the answers.
    Answer(ClientId, Result<Bytes, AdminError>),
    Pin {
        client: ClientId,
        certificate: Box<Certificate>,
        max_file_count: usize,
    },
    ReadFile {
        client: ClientId,
        digest: Digest,
        offset: u64,
        pinned_file: Option<OpenStateFile>,
    },
    /// Closing the last handle of a deleted file frees its space, which takes time.
    Close(Pin),
}

pub(crate) struct BackupJob {
    pub file_system: Arc<dyn FileSystem>,
    pub task: BackupTask,
}

#[derive(Default)]
pub(crate) struct BackupResult {
    pub answer: Option<Action>,
    pub pin: Option<Pin>,
}

pub(crate) fn describe_error(error: impl std::error::Error) -> AdminError {
    AdminError::Failed(error.to_string())
}

impl BackupJob {
    pub fn run(self) -> BackupResult {
        let mut pin = None;
        let (client, data) = match self.task {
            BackupTask::Answer(client, data) => (client, data),
            BackupTask::Pin { client, certificate, max_file_count } => {
                let checkpoint = certificate.header.checkpoint;
                let data = OpenStateFile::open_checkpoint(self.file_system, checkpoint, max_file_count).map(|files| {
                    pin = Some(Pin { checkpoint, files, expiry: MonotonicTime::ZERO, keeps_log: true });
                    codec::encode(&certificate)
                });
                (client, data.map_err(describe_error))
            }
            BackupTask::ReadFile { client, digest, offset, pinned_file } => {
                let file = pinned_file.map_or_else(|| OpenStateFile::open(self.file_system, digest), Ok);
                let file = file.map_err(|error| match error {
                    StoreError::CorruptFile(_) => AdminError::Failed(format!(
                        "a merge has replaced state file {digest}; a member keeps such files for a backup only with spare disk space and descriptors"
                    )),
                    error => describe_error(error),
                });
                (client, file.and_then(|file| file.read_part(offset, BACKUP_PART_BYTES).map_err(describe_error)))
            }
            BackupTask::Close(pin) => {
                drop(pin);
                return BackupResult::default();
            }
        };
        let message = codec::encode(&ServerMessage::Admin(data.map(AdminReply::Data)));
        BackupResult { answer: Some(Action::SendClient { client, message }), pin }
    }
}
