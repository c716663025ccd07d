//! One FIFO of tasks: stored segments, followed by the newest tasks.
//!
//! A segment whose calls have all expired is deleted, which leaves a gap in the indices. The last segment always exists.

use std::collections::VecDeque;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use ssc_types::{Bytes, Direction, StateError, StateRead, StateWrite, Timestamp, codec};

use crate::scheduler::task::{CallOrigin, LaneId, QueuedCall, Task};
use crate::state::keys::{Table, build_record_error, read_key_number, read_required};

/// The size at which a segment is closed.
const SEGMENT_BYTES: usize = 16 << 10;
/// A lone task of at most this size stays in the record of its queue. A large fan-out leaves one at each callee.
const MAX_INLINE_TASK_BYTES: usize = 512;
/// The number of segments whose tasks may be decoded before they run.
const MAX_DECODED_SEGMENT_COUNT: u64 = 4;

/// The serial of a lane, and the index of one of its segments.
pub type SegmentId = [u64; 2];

/// The result of [`Lane::take_expired_calls`].
#[derive(Default)]
pub struct SegmentExpiry {
    pub calls: Vec<QueuedCall>,
    /// The earliest start deadline that remains in the segment.
    pub next_deadline: Option<Timestamp>,
    pub written_bytes: u64,
}

/// Returns the first stored segment of the lane `serial` among `indices`, in `direction`.
fn find_segment(
    state: &impl StateRead,
    serial: u64,
    indices: std::ops::Range<u64>,
    direction: Direction,
) -> Result<Option<u64>, StateError> {
    let ([start, end], mut found) =
        ([indices.start, indices.end].map(|index| Table::Segment.build_key(&[serial, index])), None);
    state.scan(&start, &end, direction, &mut |key, _| {
        found = Some(read_key_number(key, 1));
        ControlFlow::Break(())
    })?;
    Ok(found)
}

/// Decodes each stored task of a lane once.
#[derive(Debug, Default)]
struct SegmentReader {
    /// The segment index and the offset of the next task to decode.
    position: (u64, usize),
    /// That segment, if it has been read.
    segment: Option<Bytes>,
    /// The first tasks of the lane, and the position after each.
    tasks: VecDeque<Task>,
    end_positions: VecDeque<(u64, usize)>,
}

impl SegmentReader {
    /// Reads the segment at `position`, or the first one after a gap.
    fn read_segment(&mut self, state: &impl StateRead, serial: u64) -> Result<Bytes, StateError> {
        let segment_index = self.position.0;
        if let Some(segment) = state.get(&Table::Segment.build_key(&[serial, segment_index]))? {
            return Ok(segment);
        }
        self.position.0 =
            find_segment(state, serial, segment_index..u64::MAX, Direction::Forward)?.unwrap_or(segment_index);
        read_required(state, &Table::Segment.build_key(&[serial, self.position.0]))
    }

    fn decode_task(&mut self, state: &impl StateRead, serial: u64) -> Result<(), StateError> {
        let segment = self.segment.take().map_or_else(|| self.read_segment(state, serial), Ok)?;
        let (segment_index, offset_bytes) = self.position;
        let key = Table::Segment.build_key(&[serial, segment_index]);
        let (task, remainder) = postcard::take_from_bytes(segment.get(offset_bytes..).unwrap_or_default())
            .map_err(|error| build_record_error(&key, error))?;
        if remainder.is_empty() {
            self.position = (segment_index + 1, 0);
        } else {
            self.position.1 = segment.len() - remainder.len();
            self.segment = Some(segment);
        }
        self.tasks.push_back(task);
        self.end_positions.push_back(self.position);
        Ok(())
    }
}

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
    /// What the current block has read of the segments.
    #[serde(skip)]
    reader: Option<Box<SegmentReader>>,
    /// The tasks after the segments. Between blocks, at most one short task.
    tail: VecDeque<Task>,
    /// The number of tasks at the end of the tail that wait for the next wave.
    #[serde(skip)]
    deferred_count: usize,
}

/// Identifies a stored call across blocks. Its offset cannot, because an expiry rewrites a segment and may free its index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneBookmark {
    segment_id: SegmentId,
    origin: CallOrigin,
}

/// Reads the tasks of a lane without taking them.
pub struct LaneCursor {
    serial: u64,
    end_segment: u64,
    reader: SegmentReader,
    tail: VecDeque<Task>,
    bookmark: Option<LaneBookmark>,
}

impl LaneCursor {
    pub fn new(lane: &Lane) -> Self {
        let reader = SegmentReader { position: (lane.first_segment, lane.offset_bytes), ..SegmentReader::default() };
        Self { serial: lane.serial, end_segment: lane.end_segment, reader, tail: lane.tail.clone(), bookmark: None }
    }

    /// Moves a new cursor behind the call of one of `bookmarks`, if the lane still has that call.
    pub fn seek_bookmark(&mut self, state: &impl StateRead, bookmarks: &[LaneBookmark]) -> Result<(), StateError> {
        let start = self.reader.position;
        let is_in_lane = |LaneBookmark { segment_id: [serial, index], .. }: &&LaneBookmark| {
            *serial == self.serial && (start.0..self.end_segment).contains(index)
        };
        let Some(&bookmark) = bookmarks.iter().find(is_in_lane) else { return Ok(()) };
        let segment_index = bookmark.segment_id[1];
        self.reader.position = start.max((segment_index, 0));
        while self.reader.position.0 == segment_index {
            self.read_task(state)?;
            if self.bookmark == Some(bookmark) {
                return Ok(());
            }
        }
        (self.reader, self.bookmark) = (SegmentReader { position: start, ..SegmentReader::default() }, None);
        Ok(())
    }

    /// Returns the last stored call before the cursor.
    pub fn get_bookmark(&self) -> Option<LaneBookmark> {
        self.bookmark
    }

    /// Returns whether only the last task of the tail remains.
    pub fn has_one_task(&self) -> bool {
        self.reader.position.0 == self.end_segment && self.tail.len() == 1
    }

    pub fn is_at_end(&self) -> bool {
        self.reader.position.0 == self.end_segment && self.tail.is_empty()
    }

    pub fn read_task(&mut self, state: &impl StateRead) -> Result<Option<Task>, StateError> {
        if self.reader.position.0 == self.end_segment {
            return Ok(self.tail.pop_front());
        }
        self.reader.decode_task(state, self.serial)?;
        self.reader.end_positions.clear();
        let (task, (segment_index, offset_bytes)) = (self.reader.tasks.pop_front(), self.reader.position);
        if let Some(Task::Call(call)) = &task {
            let segment_id = [self.serial, segment_index - u64::from(offset_bytes == 0)];
            self.bookmark = Some(LaneBookmark { segment_id, origin: call.origin });
        }
        Ok(task)
    }
}

impl Lane {
    #[inline]
    pub fn new(id: LaneId) -> Self {
        Self { id, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.first_segment == self.end_segment && self.tail.is_empty()
    }

    pub fn iter_tail(&self) -> impl Iterator<Item = &Task> + Clone {
        self.tail.iter()
    }

    /// Returns whether the task at `offset_bytes` of a stored segment is in this lane and has not been taken.
    pub fn holds_task(&self, serial: u64, segment_index: u64, offset_bytes: usize) -> bool {
        let positions = (self.first_segment, self.offset_bytes)..(self.end_segment, 0);
        self.serial == serial && positions.contains(&(segment_index, offset_bytes))
    }

    /// Returns whether `id` lies within the stored segments of this lane.
    pub fn holds_segment(&self, [serial, segment_index]: SegmentId) -> bool {
        self.serial == serial && (self.first_segment..self.end_segment).contains(&segment_index)
    }

    /// Returns whether a task was queued before the current wave.
    pub fn has_wave_task(&self) -> bool {
        self.first_segment < self.end_segment || self.tail.len() > self.deferred_count
    }

    /// Decodes stored tasks until about `task_count` of them are in memory. Returns the size of the new arguments.
    pub fn decode_tasks(&mut self, state: &impl StateRead, task_count: usize) -> Result<usize, StateError> {
        let mut decoded_bytes = 0;
        if self.has_segments() {
            let position = (self.first_segment, self.offset_bytes);
            let reader = self.reader.get_or_insert_with(|| Box::new(SegmentReader { position, ..Default::default() }));
            let end_segment = self.end_segment.min(self.first_segment + MAX_DECODED_SEGMENT_COUNT);
            while reader.tasks.len() < task_count && reader.position.0 < end_segment {
                reader.decode_task(state, self.serial)?;
                decoded_bytes += reader.tasks.back().map_or(0, |task| task.get_argument().len());
            }
        }
        Ok(decoded_bytes)
    }

    pub fn has_segments(&self) -> bool {
        self.first_segment < self.end_segment
    }

    /// Iterates over the tasks that were queued before the current wave, up to the first that is not in memory.
    pub fn iter_wave_tasks(&self) -> impl Iterator<Item = &Task> {
        let next_segment = self.reader.as_ref().map_or(self.first_segment, |reader| reader.position.0);
        let tail_count = if next_segment == self.end_segment { self.tail.len() - self.deferred_count } else { 0 };
        self.reader.iter().flat_map(|reader| &reader.tasks).chain(self.tail.range(..tail_count))
    }

    /// Takes the decoded tasks and the tail.
    pub fn take_buffers(&mut self) -> [VecDeque<Task>; 2] {
        let decoded_tasks = self.reader.as_mut().map(|reader| std::mem::take(&mut reader.tasks));
        [decoded_tasks.unwrap_or_default(), std::mem::take(&mut self.tail)]
    }

    /// Puts the result of [`Self::take_buffers`] before the tasks that were pushed since.
    pub fn restore_buffers(&mut self, [decoded_tasks, tail]: [VecDeque<Task>; 2]) {
        if let Some(reader) = &mut self.reader {
            reader.tasks = decoded_tasks;
        }
        let mut later_tasks = std::mem::replace(&mut self.tail, tail);
        self.tail.append(&mut later_tasks);
    }

    /// Frees what the block has read of the segments.
    pub fn drop_reader(&mut self) {
        self.reader = None;
    }

    pub fn take_deferred_count(&mut self) -> usize {
        std::mem::take(&mut self.deferred_count)
    }

    #[inline]
    pub fn push_task(&mut self, task: Task, is_deferred: bool) {
        self.tail.push_back(task);
        self.deferred_count += usize::from(is_deferred);
    }

    /// Reverts the [`Self::pop_task`] that has returned `task`.
    pub fn return_task(&mut self, state: &mut impl StateWrite, task: Task) -> Result<(), StateError> {
        if !self.has_segments() {
            self.tail.push_front(task);
            return Ok(());
        }
        self.drop_reader();
        let mut buffer = Vec::new();
        codec::encode_into(&task, &mut buffer);
        // At offset 0, the task has ended a segment, which is deleted.
        self.first_segment -= u64::from(self.offset_bytes == 0);
        let key = Table::Segment.build_key(&[self.serial, self.first_segment]);
        if self.offset_bytes > 0 {
            buffer.extend_from_slice(&read_required(state, &key)?[std::mem::take(&mut self.offset_bytes)..]);
        }
        state.put(&key, buffer.into());
        Ok(())
    }

    /// Returns the task that [`Self::pop_task`] takes next.
    pub fn peek_task(&mut self, state: &impl StateRead) -> Result<&Task, StateError> {
        self.decode_tasks(state, 1)?;
        Ok(self.reader.iter().flat_map(|reader| &reader.tasks).chain(&self.tail).next().expect("a lane is not empty"))
    }

    #[inline]
    pub fn pop_task(&mut self, state: &mut impl StateWrite) -> Result<Task, StateError> {
        if self.first_segment == self.end_segment {
            self.deferred_count = self.deferred_count.min(self.tail.len() - 1);
            return Ok(self.tail.pop_front().expect("a lane is not empty"));
        }
        self.decode_tasks(state, 1)?;
        let reader = self.reader.as_mut().expect("the lane has segments");
        let (task, position) =
            reader.tasks.pop_front().zip(reader.end_positions.pop_front()).expect("a task is decoded");
        if let (next_segment, 0) = position {
            state.delete(&Table::Segment.build_key(&[self.serial, next_segment - 1]));
        }
        (self.first_segment, self.offset_bytes) = position;
        Ok(task)
    }

    /// Removes the calls whose start deadline is before `time` from a stored segment. No task of the lane may be lent.
    pub fn take_expired_calls(
        &mut self,
        state: &mut impl StateWrite,
        segment_index: u64,
        time: Timestamp,
    ) -> Result<SegmentExpiry, StateError> {
        self.drop_reader();
        let is_first = segment_index == self.first_segment;
        let position = (segment_index, if is_first { self.offset_bytes } else { 0 });
        let mut reader = SegmentReader { position, ..SegmentReader::default() };
        while reader.position.0 == segment_index {
            reader.decode_task(state, self.serial)?;
        }
        let (mut expiry, mut buffer) = (SegmentExpiry::default(), Vec::new());
        for task in reader.tasks {
            match (task.get_start_deadline(), task) {
                (Some(deadline), Task::Call(call)) if deadline < time => expiry.calls.push(*call),
                (deadline, task) => {
                    expiry.next_deadline = expiry.next_deadline.into_iter().chain(deadline).min();
                    codec::encode_into(&task, &mut buffer);
                }
            }
        }
        if expiry.calls.is_empty() {
            return Ok(expiry);
        }
        if is_first {
            self.offset_bytes = 0;
        }
        let key = Table::Segment.build_key(&[self.serial, segment_index]);
        expiry.written_bytes = (key.len() + buffer.len()) as u64;
        if !buffer.is_empty() {
            state.put(&key, buffer.into());
            return Ok(expiry);
        }
        state.delete(&key);
        if segment_index + 1 == self.end_segment {
            match find_segment(state, self.serial, self.first_segment..segment_index, Direction::Reverse)? {
                Some(last_index) => self.end_segment = last_index + 1,
                None => self.first_segment = self.end_segment,
            }
        } else if is_first {
            self.first_segment += 1;
        }
        Ok(expiry)
    }

    /// Moves the tail to segments, unless it is a lone short task without a deadline, and frees all other memory. Appends the
    /// earliest start deadline of each new segment to `deadlines`.
    pub fn write_segments(
        &mut self,
        state: &mut impl StateWrite,
        next_serial: &mut u64,
        deadlines: &mut Vec<(SegmentId, Timestamp)>,
    ) {
        self.drop_reader();
        if self.first_segment == self.end_segment
            && let [task] = self.tail.make_contiguous()
            && task.get_start_deadline().is_none()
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
        let mut tasks = std::mem::take(&mut self.tail).into_iter().peekable();
        let (mut buffer, mut deadline) = (Vec::new(), None);
        while let Some(task) = tasks.next() {
            codec::encode_into(&task, &mut buffer);
            deadline = deadline.into_iter().chain(task.get_start_deadline()).min();
            // An expiry rewrites its segment, which must then not hold a large task.
            let is_last =
                tasks.peek().is_none_or(|next| deadline.is_some() && next.get_argument().len() >= SEGMENT_BYTES);
            if buffer.len() >= SEGMENT_BYTES || is_last {
                deadlines.extend(deadline.take().map(|deadline| ([self.serial, self.end_segment], deadline)));
                let key = Table::Segment.build_key(&[self.serial, self.end_segment]);
                state.put_new(&key, Bytes::copy_from_slice(&buffer));
                self.end_segment += 1;
                buffer.clear();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use ssc_types::{GroupId, MemoryState};

    use super::*;
    use crate::scheduler::task::{CallPayload, InvocationKey};

    fn build_call(id: u64, argument_bytes: usize, start_deadline: Option<Timestamp>) -> Task {
        let invocation = InvocationKey { service_id: 1, invocation_id: id };
        let origin = CallOrigin { group: GroupId(0), invocation, handle: 1, is_one_way: false, generation: 0 };
        let payload =
            CallPayload { method: "run".parse().unwrap(), argument: vec![0; argument_bytes].into(), start_deadline };
        Task::Call(Box::new(QueuedCall { origin, caller: "a/b".parse().unwrap(), depth: 1, payload }))
    }

    fn get_id(task: &Task) -> u64 {
        let Task::Call(call) = task else { panic!("{task:?} is no call") };
        call.origin.invocation.invocation_id
    }

    #[test]
    fn bookmark_skips_only_calls_that_were_read_and_returned_task_stays_first() {
        let mut skipped_count = 0;
        for seed in 0..100 {
            let random = &mut ChaCha8Rng::seed_from_u64(seed);
            let (mut lane, mut state, mut next_serial) = (Lane::default(), MemoryState::default(), 0);
            let (mut expected_ids, mut read_ids, mut bookmark) = (VecDeque::new(), BTreeSet::new(), None);
            for id in 0..400 {
                match random.random_range(0..10) {
                    operation if operation < 4 || lane.is_empty() => {
                        if lane.is_empty() {
                            lane = Lane::default();
                        }
                        let deadline = random.random_bool(0.5).then_some(Timestamp(0));
                        lane.push_task(build_call(id, random.random_range(0..9000), deadline), false);
                        expected_ids.push_back(id);
                    }
                    4 => lane.write_segments(&mut state, &mut next_serial, &mut Vec::new()),
                    5 => assert_eq!(Some(get_id(&lane.pop_task(&mut state).unwrap())), expected_ids.pop_front()),
                    6 => {
                        let task = lane.pop_task(&mut state).unwrap();
                        lane.return_task(&mut state, task).unwrap();
                    }
                    7 if lane.has_segments() => {
                        let indices = lane.first_segment..random.random_range(lane.first_segment..lane.end_segment) + 1;
                        if let Some(index) = find_segment(&state, lane.serial, indices, Direction::Reverse).unwrap() {
                            let calls = lane.take_expired_calls(&mut state, index, Timestamp(1)).unwrap().calls;
                            expected_ids
                                .retain(|id| calls.iter().all(|call| call.origin.invocation.invocation_id != *id));
                        }
                    }
                    _ => {
                        let mut cursor = LaneCursor::new(&lane);
                        cursor.seek_bookmark(&state, bookmark.as_slice()).unwrap();
                        let mut ids = Vec::new();
                        for _ in 0..random.random_range(0..8) {
                            ids.extend(cursor.read_task(&state).unwrap().as_ref().map(get_id));
                        }
                        read_ids.extend(ids.iter().copied());
                        bookmark = cursor.get_bookmark();
                        while !cursor.is_at_end() {
                            ids.push(get_id(&cursor.read_task(&state).unwrap().unwrap()));
                        }
                        let (skipped, remaining) = {
                            let skipped_count = expected_ids.len() - ids.len();
                            expected_ids.make_contiguous().split_at(skipped_count)
                        };
                        assert_eq!(ids, remaining, "seed {seed}");
                        assert!(skipped.iter().all(|id| read_ids.contains(id)), "seed {seed}");
                        skipped_count += skipped.len();
                    }
                }
            }
        }
        assert!(skipped_count > 10_000, "{skipped_count}");
    }
}
