//! One FIFO of tasks: stored segments, followed by the newest tasks.

use std::borrow::Cow;
use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use ssc_types::{Bytes, StateError, StateRead, StateWrite, codec};

use crate::keys::{Table, build_record_error, read_required};
use crate::task::{LaneId, Task};

/// The size at which a segment is closed.
const SEGMENT_BYTES: usize = 16 << 10;
/// A lone task of at most this size stays in the record of its queue. A large fan-out leaves one at each callee.
const MAX_INLINE_TASK_BYTES: usize = 512;

/// A FIFO that is never empty between operations of the scheduler.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Lane {
    pub id: LaneId,
    /// Names the segments. It is assigned when the first one is written.
    serial: u64,
    first_segment: u64,
    end_segment: u64,
    /// The consumed part of the first segment.
    offset_bytes: usize,
    /// The first segment, if the current block has read it.
    #[serde(skip)]
    head: Option<Bytes>,
    /// The tasks after the segments. Between blocks, at most one short task.
    tail: VecDeque<Task>,
    /// The number of tasks at the end of the tail that wait for the next wave.
    #[serde(skip)]
    deferred_count: usize,
}

impl Lane {
    /// Returns an empty lane that reuses `buffer`, which is empty.
    pub fn new(id: LaneId, buffer: VecDeque<Task>) -> Self {
        Self { id, tail: buffer, ..Self::default() }
    }

    pub fn into_buffer(self) -> VecDeque<Task> {
        self.tail
    }

    pub fn is_empty(&self) -> bool {
        self.first_segment == self.end_segment && self.tail.is_empty()
    }

    pub fn iter_tail(&self) -> impl Iterator<Item = &Task> {
        self.tail.iter()
    }

    /// Returns whether the task at `offset_bytes` of a stored segment is in this lane and has not been taken.
    pub fn holds_task(&self, serial: u64, segment_index: u64, offset_bytes: usize) -> bool {
        let positions = (self.first_segment, self.offset_bytes)..(self.end_segment, 0);
        self.serial == serial && positions.contains(&(segment_index, offset_bytes))
    }

    /// Returns whether a task was queued before the current wave.
    pub fn has_wave_task(&self) -> bool {
        self.first_segment < self.end_segment || self.tail.len() > self.deferred_count
    }

    /// Iterates over the tasks that were queued before the current wave, up to a read error.
    pub fn iter_wave_tasks<'a>(&'a self, state: &'a impl StateRead) -> impl Iterator<Item = Cow<'a, Task>> {
        let mut cursor = Self { head: self.head.clone(), tail: VecDeque::new(), ..*self };
        let mut tail = self.tail.range(..self.tail.len() - self.deferred_count);
        std::iter::from_fn(move || {
            if cursor.is_empty() {
                tail.next().map(Cow::Borrowed)
            } else {
                cursor.read_stored_task(state).ok().map(Cow::Owned)
            }
        })
    }

    pub fn take_tail(&mut self) -> VecDeque<Task> {
        std::mem::take(&mut self.tail)
    }

    /// Puts the result of [`Self::take_tail`] before the tasks that were pushed since.
    pub fn restore_tail(&mut self, tail: VecDeque<Task>) {
        let mut later_tasks = std::mem::replace(&mut self.tail, tail);
        self.tail.append(&mut later_tasks);
    }

    pub fn take_deferred_count(&mut self) -> usize {
        std::mem::take(&mut self.deferred_count)
    }

    #[inline]
    pub fn push_task(&mut self, task: Task, is_deferred: bool) {
        self.tail.push_back(task);
        self.deferred_count += usize::from(is_deferred);
    }

    #[inline]
    pub fn pop_task(&mut self, state: &mut impl StateWrite) -> Result<Task, StateError> {
        if self.first_segment == self.end_segment {
            return Ok(self.tail.pop_front().expect("a lane is not empty"));
        }
        let task = self.read_stored_task(state)?;
        if self.offset_bytes == 0 {
            state.delete(&Table::Segment.build_key(&[self.serial, self.first_segment - 1]));
        }
        Ok(task)
    }

    /// Advances past the first task of the segments, and returns it.
    fn read_stored_task(&mut self, state: &impl StateRead) -> Result<Task, StateError> {
        let key = Table::Segment.build_key(&[self.serial, self.first_segment]);
        let segment = match self.head.take() {
            Some(segment) => segment,
            None => read_required(state, &key)?,
        };
        let (task, remainder) = postcard::take_from_bytes(segment.get(self.offset_bytes..).unwrap_or_default())
            .map_err(|error| build_record_error(&key, error))?;
        if remainder.is_empty() {
            self.first_segment += 1;
            self.offset_bytes = 0;
        } else {
            self.offset_bytes = segment.len() - remainder.len();
            self.head = Some(segment);
        }
        Ok(task)
    }

    /// Moves the tail to segments, unless it is a lone short task, and frees all other memory.
    pub fn write_segments(&mut self, state: &mut impl StateWrite, next_serial: &mut u64) {
        self.head = None;
        if self.first_segment == self.end_segment
            && let [task] = self.tail.make_contiguous()
            && codec::compute_encoded_size(task) <= MAX_INLINE_TASK_BYTES
        {
            // The argument may be a slice of a batch, which must not stay in memory.
            self.tail = [codec::decode(&codec::encode(task)).expect("a task decodes from its encoding")].into();
            return;
        }
        if self.end_segment == 0 {
            self.serial = *next_serial;
            *next_serial += 1;
        }
        let mut tasks = std::mem::take(&mut self.tail).into_iter();
        let mut buffer = Vec::new();
        while let Some(task) = tasks.next() {
            codec::encode_into(&task, &mut buffer);
            if buffer.len() >= SEGMENT_BYTES || tasks.len() == 0 {
                let key = Table::Segment.build_key(&[self.serial, self.end_segment]);
                state.put_new(&key, Bytes::copy_from_slice(&buffer));
                self.end_segment += 1;
                buffer.clear();
            }
        }
    }
}
