//! When the log is written and trimmed, and what waits until it is durable.

use std::collections::VecDeque;
use std::time::Duration;

use ssc_consensus::{Message, Recipient};
use ssc_store::{Log, LogJob, LogPosition};
use ssc_types::{Height, MonotonicTime};

use crate::log::block_log::BlockLog;

/// The longest time that a record stays unwritten when no message waits for it.
const MAX_LOG_DELAY: Duration = Duration::from_millis(100);
/// Only a stalled disk lets this many messages wait for it. Further ones are dropped, as by a closed connection.
const MAX_HELD_MESSAGE_COUNT: usize = 4096;

/// A consensus message that waits until the log is durable up to `position`.
struct HeldMessage {
    position: LogPosition,
    recipient: Recipient,
    message: Message,
}

#[derive(Default)]
pub(crate) struct LogWriter {
    held_messages: VecDeque<HeldMessage>,
    /// When the running write started, and its size.
    running_write: Option<(MonotonicTime, usize)>,
    /// The durations of the last two writes.
    write_durations: [Duration; 2],
    /// When the buffered records are written at the latest.
    deadline: Option<MonotonicTime>,
    /// The height up to which the log was last trimmed.
    trimmed_height: Height,
    /// The end of the log when an applied header last named a new checkpoint.
    checkpoint_certificate_end: LogPosition,
}

impl LogWriter {
    /// Keeps `message` until all that is now in `log` is durable.
    pub fn hold_message(&mut self, log: &Log, recipient: Recipient, message: Message) {
        if self.held_messages.len() < MAX_HELD_MESSAGE_COUNT {
            self.held_messages.push_back(HeldMessage { position: log.get_end(), recipient, message });
        }
    }

    pub fn poll_durable_message(&mut self, log: &Log) -> Option<(Recipient, Message)> {
        let held = self.held_messages.pop_front_if(|held| held.position <= log.get_synced_end())?;
        Some((held.recipient, held.message))
    }

    pub fn get_held_message_count(&self) -> usize {
        self.held_messages.len()
    }

    pub fn discard_held_messages(&mut self) {
        self.held_messages.clear();
    }

    /// Makes the next write start as soon as possible.
    pub fn request_write(&mut self, now: MonotonicTime) {
        self.deadline = Some(now);
    }

    fn can_write(&self, log: &Log) -> bool {
        self.running_write.is_none() && log.get_synced_end() != log.get_end()
    }

    /// Returns the write that is due.
    pub fn poll_write(&mut self, now: MonotonicTime, block_log: &mut BlockLog) -> Option<LogJob> {
        if !self.can_write(&block_log.log) {
            return None;
        }
        let deadline = *self.deadline.get_or_insert(now + MAX_LOG_DELAY);
        if self.held_messages.is_empty() && !block_log.is_buffer_full() && now < deadline {
            return None;
        }
        let (size, job) = (block_log.log.get_buffered_bytes(), block_log.log.take_write_job(true)?);
        (self.running_write, self.deadline) = (Some((now, size)), None);
        Some(job)
    }

    /// Returns when [`Self::poll_write`] must be called again.
    pub fn get_next_deadline(&self, log: &Log) -> Option<MonotonicTime> {
        self.deadline.filter(|_| self.can_write(log))
    }

    /// Ends the running write, and returns its size and its duration.
    pub fn finish_write(&mut self, now: MonotonicTime) -> (usize, Duration) {
        let (start_time, size) = self.running_write.take().expect("a write has started");
        self.write_durations = [self.write_durations[1], now - start_time];
        (size, now - start_time)
    }

    /// Returns the duration of the faster of the last two writes. A single one may span a pause of the process.
    pub fn get_write_latency(&self) -> Duration {
        self.write_durations[0].min(self.write_durations[1])
    }

    /// Records that the certificate of a new checkpoint is in `log`.
    pub fn observe_checkpoint_certificate(&mut self, log: &Log) {
        self.checkpoint_certificate_end = log.get_end();
    }

    pub fn is_checkpoint_certificate_durable(&self, log: &Log) -> bool {
        log.get_synced_end() >= self.checkpoint_certificate_end
    }

    /// Records that the log is needed only above `height`, and returns whether that allows a further trim.
    pub fn raise_trimmed_height(&mut self, height: Height) -> bool {
        let is_higher = height > self.trimmed_height;
        self.trimmed_height = self.trimmed_height.max(height);
        is_higher
    }
}
