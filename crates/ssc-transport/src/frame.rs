//! Framing of the plaintext stream.
//!
//! A frame starts with a little-endian `u32`. A value from [`FIRST_CONTROL_CODE`] on is a control frame, which has no
//! body. Any other is the length of the body that follows: a registry record if [`RECORD_FLAG`] is set, else a message.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};
use ssc_types::MAX_RECORD_BYTES;

use crate::TransportError;

const RECORD_FLAG: u32 = 0x8000_0000;
const FIRST_CONTROL_CODE: u32 = 0xffff_ff00;
pub(crate) const KEEP_ALIVE_CODE: u32 = FIRST_CONTROL_CODE;
/// The last frame to a client beyond the limit.
pub(crate) const CLIENT_LIMIT_CODE: u32 = FIRST_CONTROL_CODE + 4;
/// Between members: starts a round of the [budgets](crate::bulk_budget), and answers that.
pub(crate) const PROBE_CODE: u32 = FIRST_CONTROL_CODE + 5;
pub(crate) const PROBE_ANSWER_CODE: u32 = FIRST_CONTROL_CODE + 6;
/// To a client or another group: the first grants [`CREDIT_UNIT_BYTES`], and each further one twice as much as its predecessor.
const CREDIT_CODES: std::ops::Range<u32> = FIRST_CONTROL_CODE + 0x10..FIRST_CONTROL_CODE + 0x20;
pub(crate) const CREDIT_UNIT_BYTES: usize = 1 << 10;
/// The bytes at the start of each message that need neither budget nor credit. The others are *paced*.
pub(crate) const UNPACED_BYTES: usize = 8 << 10;

/// Yields the codes that together grant `credit_bytes`.
fn iter_credit_codes(credit_bytes: usize) -> impl Iterator<Item = u32> {
    CREDIT_CODES.filter(move |code| decode_credit_bytes(*code).is_some_and(|bytes| credit_bytes & bytes != 0))
}

pub(crate) fn decode_credit_bytes(code: u32) -> Option<usize> {
    CREDIT_CODES.contains(&code).then(|| CREDIT_UNIT_BYTES << (code - CREDIT_CODES.start))
}

/// The paced bytes that a [`SendQueue`] may emit.
pub(crate) struct Allowance {
    pub(crate) bytes: usize,
    /// If set, only large bulk messages count, and each one leaves whole once `bytes` is positive.
    pub(crate) is_for_member: bool,
    /// Set once a message has had to wait.
    pub(crate) is_exceeded: bool,
}

impl Allowance {
    pub(crate) fn new(bytes: usize, is_for_member: bool) -> Self {
        Self { bytes, is_for_member, is_exceeded: false }
    }

    /// Returns whether the bulk `frame` may start, and charges it if it leaves whole.
    fn admit_bulk_frame(&mut self, frame: &Frame) -> bool {
        let Frame::Message(message) = frame else { return true };
        if self.is_for_member && message.len() > UNPACED_BYTES {
            self.is_exceeded = self.bytes == 0;
            self.bytes = self.bytes.saturating_sub(message.len());
        }
        !self.is_exceeded
    }
}

/// The capacity, in messages, that an empty queue may keep.
const IDLE_QUEUE_CAPACITY: usize = 16;

/// The order in which queued messages are written. Messages of one priority keep their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Overtakes all bulk messages whose transmission has not started.
    High,
    /// Everything else.
    Bulk,
}

/// A control frame with which two replicas manage their one connection. Signals have high priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u32)]
pub enum Signal {
    /// The replica with the lower ID selects this connection as the one of the pair.
    Select = FIRST_CONTROL_CODE + 1,
    /// The sender needs the connection.
    Retain = FIRST_CONTROL_CODE + 2,
    /// The sender no longer needs the connection.
    Release = FIRST_CONTROL_CODE + 3,
}

impl Signal {
    pub(crate) fn from_code(code: u32) -> Option<Self> {
        [Self::Select, Self::Retain, Self::Release].into_iter().find(|signal| *signal as u32 == code)
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Frame {
    Message(Bytes),
    Control(u32),
    Record(Bytes),
}

/// Reassembles frames. Each message gets an allocation of its own, so that retaining it pins no other bytes.
#[derive(Default)]
pub(crate) struct FrameDecoder {
    header: [u8; 4],
    header_length: usize,
    body: Vec<u8>,
    /// The paced bytes of all messages so far.
    pub(crate) paced_bytes: u64,
}

impl FrameDecoder {
    /// Consumes `input` up to the end of the next frame, and returns that frame if it is complete.
    pub(crate) fn decode_frame(&mut self, input: &mut &[u8], limit: usize) -> Result<Option<Frame>, TransportError> {
        let header_part = take_prefix(input, self.header.len() - self.header_length);
        self.header[self.header_length..][..header_part.len()].copy_from_slice(header_part);
        self.header_length += header_part.len();
        if self.header_length < self.header.len() {
            return Ok(None);
        }
        let header = u32::from_le_bytes(self.header);
        if header >= FIRST_CONTROL_CODE {
            self.header_length = 0;
            return Ok(Some(Frame::Control(header)));
        }
        let (size, is_record) = ((header & !RECORD_FLAG) as usize, header & RECORD_FLAG != 0);
        let limit = if is_record { MAX_RECORD_BYTES } else { limit };
        if size > limit {
            return Err(TransportError::FrameTooLarge { size, limit });
        }
        let missing_bytes = size - self.body.len();
        self.body.reserve_exact(missing_bytes);
        let start_length = self.body.len().max(UNPACED_BYTES);
        self.body.extend_from_slice(take_prefix(input, missing_bytes));
        self.paced_bytes += if is_record { 0 } else { self.body.len().saturating_sub(start_length) as u64 };
        if self.body.len() < size {
            return Ok(None);
        }
        self.header_length = 0;
        let body = std::mem::take(&mut self.body).into();
        Ok(Some(if is_record { Frame::Record(body) } else { Frame::Message(body) }))
    }

    /// Returns the size of the allocation for the incomplete message.
    pub(crate) fn get_buffered_bytes(&self) -> usize {
        self.body.capacity()
    }
}

fn take_prefix<'a>(input: &mut &'a [u8], max_length: usize) -> &'a [u8] {
    let (prefix, remainder) = input.split_at(max_length.min(input.len()));
    *input = remainder;
    prefix
}

/// The frames that wait for encryption. A broadcast message is shared between the queues, not copied.
#[derive(Default)]
pub(crate) struct SendQueue {
    /// The remainder of the message whose transmission has started.
    remainder: Bytes,
    /// The size of its paced end.
    paced_bytes: usize,
    high: VecDeque<Frame>,
    bulk: VecDeque<Frame>,
    queued_bytes: usize,
}

impl SendQueue {
    pub(crate) fn push_frame(&mut self, frame: Frame, priority: Priority) {
        if let Frame::Message(message) | Frame::Record(message) = &frame {
            self.queued_bytes += message.len();
        }
        match priority {
            Priority::High => self.high.push_back(frame),
            Priority::Bulk => self.bulk.push_back(frame),
        }
    }

    /// Queues a grant of `credit_bytes` before all other frames.
    pub(crate) fn push_credit(&mut self, credit_bytes: usize) {
        iter_credit_codes(credit_bytes).for_each(|code| self.high.push_front(Frame::Control(code)));
    }

    pub(crate) fn has_queued_credit(&self) -> bool {
        matches!(self.high.front(), Some(Frame::Control(code)) if CREDIT_CODES.contains(code))
    }

    /// Returns the paced bytes of the message whose transmission has started.
    pub(crate) fn get_paced_bytes(&self) -> usize {
        self.paced_bytes
    }

    /// Moves the next bytes of the stream to `output` until it holds about `limit` bytes. Between two frames,
    /// `next_record` comes first. Queued frames stay unless `is_authenticated`.
    pub(crate) fn drain_into(
        &mut self,
        output: &mut Vec<u8>,
        limit: usize,
        is_authenticated: bool,
        allowance: &mut Allowance,
        mut next_record: impl FnMut() -> Option<Bytes>,
    ) {
        while output.len() < limit {
            if !self.remainder.is_empty() {
                let unpaced_bytes = self.remainder.len() - self.paced_bytes;
                let length = (unpaced_bytes + self.paced_bytes.min(allowance.bytes)).min(limit - output.len());
                if length == 0 {
                    return allowance.is_exceeded = true;
                }
                let charged_bytes = length.saturating_sub(unpaced_bytes);
                self.paced_bytes -= charged_bytes;
                allowance.bytes -= charged_bytes;
                output.extend_from_slice(&self.remainder[..length]);
                self.queued_bytes -= length;
                self.remainder.advance(length);
                if self.remainder.is_empty() {
                    self.remainder = Bytes::new();
                }
                continue;
            }
            let record = next_record().inspect(|record| self.queued_bytes += record.len()).map(Frame::Record);
            if record.is_none() && !is_authenticated {
                return;
            }
            let frame = record.or_else(|| self.high.pop_front());
            let header = match frame.or_else(|| self.bulk.pop_front_if(|frame| allowance.admit_bulk_frame(frame))) {
                Some(Frame::Record(record)) => {
                    self.remainder = record;
                    self.remainder.len() as u32 | RECORD_FLAG
                }
                Some(Frame::Control(code)) => code,
                Some(Frame::Message(message)) => {
                    self.paced_bytes =
                        if allowance.is_for_member { 0 } else { message.len().saturating_sub(UNPACED_BYTES) };
                    self.remainder = message;
                    self.remainder.len() as u32
                }
                None => return,
            };
            output.extend_from_slice(&header.to_le_bytes());
        }
    }

    pub(crate) fn get_queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub(crate) fn get_frame_count(&self) -> usize {
        self.high.len() + self.bulk.len()
    }

    pub(crate) fn release_capacity(&mut self) {
        self.high.shrink_to(IDLE_QUEUE_CAPACITY);
        self.bulk.shrink_to(IDLE_QUEUE_CAPACITY);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_message(text: &'static str) -> Frame {
        Frame::Message(text.into())
    }

    #[test]
    fn high_priority_overtakes_bulk_messages_that_have_not_started() {
        for chunk_size in 1..20 {
            let mut queue = SendQueue::default();
            queue.push_frame(build_message("started"), Priority::Bulk);
            queue.push_frame(build_message("waiting"), Priority::Bulk);
            queue.push_frame(build_message(""), Priority::Bulk);
            let mut stream = Vec::new();
            queue.drain_into(&mut stream, 6, true, &mut Allowance::new(usize::MAX, false), || None);
            queue.push_frame(build_message("urgent"), Priority::High);
            queue.push_frame(Frame::Control(KEEP_ALIVE_CODE), Priority::High);
            let mut record = Some(Bytes::from("a long record"));
            queue.drain_into(&mut stream, usize::MAX, true, &mut Allowance::new(usize::MAX, false), || record.take());
            assert_eq!((queue.get_queued_bytes(), queue.get_frame_count()), (0, 0));

            let (mut decoder, mut frames) = (FrameDecoder::default(), Vec::new());
            for mut chunk in stream.chunks(chunk_size) {
                while let Some(frame) = decoder.decode_frame(&mut chunk, 7).unwrap() {
                    frames.push(frame);
                }
            }
            let [started, urgent, waiting, empty] = ["started", "urgent", "waiting", ""].map(build_message);
            assert_eq!(
                frames,
                [
                    started,
                    Frame::Record("a long record".into()),
                    urgent,
                    Frame::Control(KEEP_ALIVE_CODE),
                    waiting,
                    empty
                ]
            );
            assert_eq!(decoder.get_buffered_bytes(), 0);
        }
    }

    #[test]
    fn oversized_frame_is_refused_before_any_allocation() {
        let mut decoder = FrameDecoder::default();
        let error = decoder.decode_frame(&mut &[8, 0, 0, 0, 1][..], 7).unwrap_err();
        assert_eq!(error.to_string(), "a frame of 8 bytes exceeds the limit of 7 bytes");
        assert_eq!(decoder.get_buffered_bytes(), 0);
    }
}
