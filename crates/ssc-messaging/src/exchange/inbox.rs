//! The slices of one stream between their arrival at a puller and their certified induction.
//!
//! The inbox runs ahead of the certified state: it checks each slice against the frontier after the earlier ones, so
//! slices are pipelined over several batches. Signatures are verified later, together with the batch.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ssc_crypto::verify_signature;
use ssc_types::{MonotonicTime, Signature, SignedStatement};

use super::{ExchangeError, ExchangeSettings};
use crate::accumulator::Frontier;
use crate::snapshot::IncomingState;
use crate::{MessageList, Slice, StreamIndex};

/// How much of a stream is known: its messages, and its acknowledgement of the reverse stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Progress {
    pub end_index: StreamIndex,
    pub ack_index: StreamIndex,
}

impl Progress {
    pub fn covers(self, other: Self) -> bool {
        self.end_index >= other.end_index && self.ack_index >= other.ack_index
    }
}

/// A slice that waits for a batch.
#[derive(Debug)]
struct QueuedSlice {
    slice: Slice,
    progress: Progress,
    /// The part of the window that the slices merged into it use.
    window_bytes: usize,
}

/// A slice in an own batch.
#[derive(Debug)]
struct BatchedSlice {
    signature: Signature,
    progress: Progress,
    window_bytes: usize,
    batch_time: MonotonicTime,
}

#[derive(Debug, Default)]
pub(super) struct Inbox {
    certified: Arc<IncomingState>,
    /// Covers the inducted, batched and queued messages. `None` stands for the frontier of `certified`.
    frontier: Option<Frontier>,
    ack_index: StreamIndex,
    queued: VecDeque<QueuedSlice>,
    batched: VecDeque<BatchedSlice>,
    /// The part of the window that `queued` and `batched` use.
    pub held_bytes: usize,
    /// The part of the window that is free again, and that the server has not been told of. It is negative while the
    /// server counts on a part that slices of an earlier subscription use.
    pub released_bytes: i64,
    /// A batched slice whose latency is being measured. It survives a reset, so that a timeout hides no latency.
    latency_sample: Option<(Progress, MonotonicTime)>,
    /// A verified head that may prove a rollback. It is batched once, outside the window.
    pub conflicting_head: Option<Box<Slice>>,
}

impl Inbox {
    pub fn get_certified_progress(&self) -> Progress {
        Progress { end_index: self.certified.frontier.get_end_index(), ack_index: self.certified.ack_index }
    }

    fn get_frontier(&self) -> &Frontier {
        self.frontier.as_ref().unwrap_or(&self.certified.frontier)
    }

    pub fn get_received_progress(&self) -> Progress {
        Progress { end_index: self.get_frontier().get_end_index(), ack_index: self.ack_index }
    }

    pub fn get_inducted_bytes(&self) -> u64 {
        self.certified.inducted_bytes
    }

    pub fn has_queued_slices(&self) -> bool {
        !self.queued.is_empty() || self.conflicting_head.is_some()
    }

    pub fn get_oldest_batch_time(&self) -> Option<MonotonicTime> {
        self.batched.front().map(|slice| slice.batch_time)
    }

    pub fn has_batched_slice(&self, slice: &Slice) -> bool {
        self.batched.iter().any(|batched| batched.signature == slice.signature)
    }

    /// Releases the slices that `certified` covers. Returns the latency of a slice, if one was being measured.
    pub fn handle_certified(&mut self, now: MonotonicTime, certified: &Arc<IncomingState>) -> Option<Duration> {
        self.certified = certified.clone();
        let progress = self.get_certified_progress();
        let mut released_bytes = 0;
        while let Some(slice) = self.batched.pop_front_if(|slice| progress.covers(slice.progress)) {
            released_bytes += slice.window_bytes;
        }
        while let Some(slice) = self.queued.pop_front_if(|slice| progress.covers(slice.progress)) {
            released_bytes += slice.window_bytes;
        }
        self.held_bytes -= released_bytes;
        self.released_bytes += released_bytes as i64;
        self.frontier.take_if(|frontier| self.held_bytes == 0 || progress.end_index >= frontier.get_end_index());
        self.ack_index = self.ack_index.max(progress.ack_index);
        self.latency_sample.take_if(|(sample, _)| progress.covers(*sample)).map(|(_, time)| now.saturating_sub(time))
    }

    /// Drops all slices and returns to the certified state.
    pub fn reset(&mut self) {
        *self = Self {
            ack_index: self.certified.ack_index,
            certified: self.certified.clone(),
            latency_sample: self.latency_sample,
            conflicting_head: self.conflicting_head.take(),
            ..Self::default()
        };
    }

    /// Like [`Self::reset`], after a forged slice, whose progress may never be certified.
    pub fn discard_forged_slices(&mut self) {
        self.latency_sample = None;
        self.reset();
    }

    /// Checks the messages of `slice` and queues what is new in it.
    pub fn push_slice(&mut self, mut slice: Slice, settings: &ExchangeSettings) -> Result<(), ExchangeError> {
        if self.held_bytes as i64 + self.released_bytes.min(0) >= settings.window_bytes as i64 {
            return Err(ExchangeError::WindowExceeded(settings.window_bytes));
        }
        let mut window_bytes = slice.get_size_bytes();
        match slice.verify_new_messages(self.get_frontier())? {
            Some((messages, frontier)) => {
                (slice.start_index, slice.messages) = (self.get_frontier().get_end_index(), messages);
                self.frontier = Some(frontier);
            }
            None if slice.head.ack_index > self.ack_index => {
                (slice.start_index, slice.messages) = (slice.head.end_index, MessageList::default());
                slice.range_proof.clear();
            }
            None => {
                self.released_bytes += window_bytes as i64;
                return Ok(());
            }
        }
        self.held_bytes += window_bytes;
        self.ack_index = self.ack_index.max(slice.head.ack_index);
        if let Some(previous) = self.queued.pop_back_if(|previous| can_merge(previous, &slice, settings)) {
            window_bytes += previous.window_bytes;
            if !previous.slice.messages.get_encoding().is_empty() {
                let mut messages = Vec::from(previous.slice.messages.into_encoding());
                messages.extend_from_slice(slice.messages.get_encoding());
                (slice.start_index, slice.messages) = (previous.slice.start_index, MessageList::new(messages));
            }
        }
        self.queued.push_back(QueuedSlice { slice, progress: self.get_received_progress(), window_bytes });
        Ok(())
    }

    /// Queues a slice of an earlier subscription if it continues the stream and the window has room.
    ///
    /// Its signature `signed` is verified here, because a failure in the batch would count against the current server.
    pub fn push_late_slice(
        &mut self,
        slice: Slice,
        signed: &SignedStatement,
        settings: &ExchangeSettings,
    ) -> Result<(), ExchangeError> {
        let indices = slice.start_index..slice.compute_stop_index()?;
        if indices.contains(&self.get_frontier().get_end_index()) && self.held_bytes < settings.window_bytes {
            if !verify_signature(signed) {
                return Err(ExchangeError::InvalidSignature);
            }
            let size_bytes = slice.get_size_bytes();
            // A mismatch may be the fault of the current server, whose signatures are not verified yet.
            if self.push_slice(slice, settings).is_ok() {
                self.released_bytes -= size_bytes as i64;
            }
        }
        Ok(())
    }

    /// Returns the oldest queued slice for a batch, if it has at most `max_bytes`.
    pub fn take_slice(&mut self, now: MonotonicTime, max_bytes: usize) -> Option<Slice> {
        if let Some(head) = self.conflicting_head.take_if(|head| head.get_size_bytes() <= max_bytes) {
            return Some(*head);
        }
        let QueuedSlice { slice, progress, window_bytes } =
            self.queued.pop_front_if(|queued| queued.slice.get_size_bytes() <= max_bytes)?;
        self.batched.push_back(BatchedSlice { signature: slice.signature, progress, window_bytes, batch_time: now });
        self.latency_sample.get_or_insert((progress, now));
        Some(slice)
    }
}

/// Returns whether the certificate and the range proof of `slice` also prove all of `previous`.
fn can_merge(previous: &QueuedSlice, slice: &Slice, settings: &ExchangeSettings) -> bool {
    let (previous_bytes, new_bytes) =
        (previous.slice.messages.get_encoding().len(), slice.messages.get_encoding().len());
    let is_contiguous = new_bytes > 0 && previous.progress.end_index == slice.start_index;
    slice.head.ack_index >= previous.slice.head.ack_index
        && (previous_bytes == 0 || is_contiguous && previous_bytes + new_bytes <= settings.max_slice_bytes)
}
