//! An append-only log of opaque records in checksummed, preallocated, recycled segments.
//!
//! - A write job is one `pwrite` and at most one `fdatasync`, or two of each where it crosses into a new segment.
//!   Maintenance jobs prepare the next segment ahead, so a write job changes no metadata. If no segment is
//!   prepared, the current one grows instead, which is slower but never blocks.
//! - Every record names the position up to which the log was durable when it was appended. At start, an invalid
//!   record below such a position is damage, and any other invalid record is a torn tail.
//! - Recovery erases everything after the end before it returns, so records that were cut off never reappear.

mod format;
mod job;
mod recovery;
mod segment;

use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use format::{RECORD_HEADER_BYTES, RecordHeader, RecordKind, SEGMENT_HEADER_BYTES, compute_record_size, decode_record};
pub use job::{LogJob, LogJobResult};
use job::{Output, Task};
pub use recovery::{is_log_name, scan_log};
use segment::Segment;
pub use segment::is_spare_name;

use crate::file_system::{Directory, NamedFile};
use crate::{FileSystem, StoreError};

/// The maximum length of a record.
pub const MAX_RECORD_BYTES: usize = 16 << 20;

/// The number of trimmed segments that are kept for recycling.
const MAX_RECYCLED_SEGMENTS: usize = 6;

/// A buffer grows by this much more than a record needs, so that the small records after a large one do not move it.
const SPARE_BUFFER_BYTES: usize = 2 << 10;

/// The position of a record. Later records have greater positions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LogPosition {
    segment: u64,
    offset: u64,
}

impl LogPosition {
    fn at_segment_start(segment: u64) -> Self {
        Self { segment, offset: SEGMENT_HEADER_BYTES as u64 }
    }
}

impl fmt::Display for LogPosition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "offset {} of segment {}", self.offset, self.segment)
    }
}

/// The local settings of a log.
#[derive(Clone, Debug)]
pub struct LogSettings {
    /// The size of the first segment. Each later one is twice as large as its predecessor.
    pub min_segment_bytes: u64,
    /// The size at which segments stop doubling, and are recycled.
    pub max_segment_bytes: u64,
    /// Salts the checksums of new segments. It must be secret, or a client could forge a record inside a payload.
    pub seed: [u8; 32],
    /// Whether recovery cuts the log at an unreadable page instead of failing. Set it only if other copies are known to exist.
    pub may_erase_unreadable_pages: bool,
}

impl Default for LogSettings {
    fn default() -> Self {
        Self {
            min_segment_bytes: 256 << 10,
            max_segment_bytes: 8 << 20,
            seed: [0; 32],
            may_erase_unreadable_pages: false,
        }
    }
}

impl LogSettings {
    fn derive_salt(&self, sequence: u64) -> u64 {
        let hash = blake3::keyed_hash(&self.seed, &sequence.to_le_bytes());
        u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
    }
}

/// What [`Log::open`] found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogRecovery {
    /// The log holds no record.
    Missing,
    /// No record that is known to have been synced is lost. A torn tail has been cut off.
    Intact,
    /// Synced records are lost, and the log has been cut off before the first of them.
    /// Every start reports this until a newly appended record has been synced.
    Damaged,
}

/// The log of one replica.
pub struct Log {
    directory: Directory,
    settings: LogSettings,
    /// Consecutive segments. The last one holds `end`.
    segments: VecDeque<Segment>,
    next_segment: Option<Segment>,
    /// Each with the sequence number that it had.
    recycled_files: Vec<(u64, NamedFile)>,
    /// The segments below this sequence number are left at once, and their files are deleted instead of recycled.
    retired_sequence: u64,
    end: LogPosition,
    synced_end: LogPosition,
    /// The records that no job has taken, in one buffer per segment.
    buffers: Vec<(LogPosition, Vec<u8>)>,
    /// The buffers of the write job in flight.
    buffers_in_flight: Option<Vec<(LogPosition, Bytes)>>,
    is_maintenance_in_flight: bool,
    /// The sequence number of the file that the maintenance job in flight removes or recycles.
    removed_sequence: Option<u64>,
    /// Segments below this sequence number can be removed.
    trimmed_sequence: u64,
    /// A sequence number to trim below, once the log is synced up to the position.
    requested_trim: Option<(u64, LogPosition)>,
    has_damage_marker: bool,
}

impl Log {
    /// Opens or creates the log, and passes each record to `visit` in order. All visited records are durable.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        settings: LogSettings,
        mut visit: impl FnMut(LogPosition, Bytes),
    ) -> Result<(Self, LogRecovery), StoreError> {
        let directory = Directory(file_system);
        let recovered = recovery::recover_log(&directory, &settings, &mut visit)?;
        let log = Self {
            directory,
            settings,
            segments: recovered.segments,
            next_segment: None,
            recycled_files: Vec::new(),
            retired_sequence: 0,
            end: recovered.end,
            synced_end: recovered.end,
            buffers: Vec::new(),
            buffers_in_flight: None,
            is_maintenance_in_flight: false,
            removed_sequence: None,
            trimmed_sequence: 0,
            requested_trim: None,
            has_damage_marker: recovered.recovery == LogRecovery::Damaged,
        };
        Ok((log, recovered.recovery))
    }

    /// Buffers the concatenation of `parts` as one record, and returns its position.
    pub fn append(&mut self, parts: &[&[u8]]) -> LogPosition {
        let length = parts.iter().map(|part| part.len()).sum();
        self.append_with(length, |buffer| parts.iter().for_each(|part| buffer.extend_from_slice(part)))
    }

    /// As [`Self::append`], but without a copy: `write_payload` must append exactly `length` bytes to its argument.
    pub fn append_with(&mut self, length: usize, write_payload: impl FnOnce(&mut Vec<u8>)) -> LogPosition {
        assert!(length <= MAX_RECORD_BYTES, "a record of {length} bytes exceeds {MAX_RECORD_BYTES} bytes");
        let required_capacity = self.end.offset + (compute_record_size(length) + RECORD_HEADER_BYTES) as u64;
        if (required_capacity > self.get_last_segment().capacity || self.end.segment < self.retired_sequence)
            && let Some(segment) = self.next_segment.take()
        {
            self.buffer_record(RecordKind::SegmentEnd, 0, |_| {});
            self.end = LogPosition::at_segment_start(segment.sequence);
            self.segments.push_back(segment);
        }
        self.buffer_record(RecordKind::Data, length, write_payload)
    }

    fn buffer_record(
        &mut self,
        kind: RecordKind,
        length: usize,
        write_payload: impl FnOnce(&mut Vec<u8>),
    ) -> LogPosition {
        let (position, salt, size) = (self.end, self.get_last_segment().salt, compute_record_size(length));
        if self.buffers.last().is_none_or(|(start, _)| start.segment != position.segment) {
            self.buffers.push((position, Vec::new()));
        }
        let (_, buffer) = self.buffers.last_mut().expect("a buffer exists for the last segment");
        let (header_start, payload_start) = (buffer.len(), buffer.len() + RECORD_HEADER_BYTES);
        if buffer.capacity() < header_start + size {
            buffer.reserve(size + SPARE_BUFFER_BYTES);
        }
        buffer.resize(payload_start, 0);
        write_payload(buffer);
        assert_eq!(buffer.len() - payload_start, length, "the payload differs from its announced length");
        let header = RecordHeader::new(kind, &buffer[payload_start..], self.synced_end);
        buffer[header_start..payload_start].copy_from_slice(&header.encode(position, salt));
        buffer.resize(header_start + size, 0);
        self.end.offset += size as u64;
        position
    }

    /// Returns a position above that of every appended record, and not above that of the next one.
    pub fn get_end(&self) -> LogPosition {
        self.end
    }

    /// Returns the position below which all records are durable.
    pub fn get_synced_end(&self) -> LogPosition {
        self.synced_end
    }

    /// Returns the bytes that are appended but not taken by a write job.
    pub fn get_buffered_bytes(&self) -> usize {
        self.buffers.iter().map(|(_, buffer)| buffer.len()).sum()
    }

    /// Returns a job that writes all buffered records and, if `should_sync`, makes the whole log durable.
    /// Returns `None` if a write job is in flight or there is nothing to do.
    pub fn take_write_job(&mut self, should_sync: bool) -> Option<LogJob> {
        let should_sync = should_sync && self.synced_end < self.end;
        if self.buffers_in_flight.is_some() || (self.buffers.is_empty() && !should_sync) {
            return None;
        }
        let buffers: Vec<_> = self.buffers.drain(..).map(|(start, buffer)| (start, Bytes::from(buffer))).collect();
        let get_file = |sequence| self.find_segment(sequence).expect("unsynced segments are not trimmed").file.clone();
        let writes =
            buffers.iter().map(|(start, data)| (get_file(start.segment), start.offset, data.clone())).collect();
        let unsynced_sequences = self.synced_end.segment..=self.end.segment;
        let files_to_sync = if should_sync { unsynced_sequences.map(get_file).collect() } else { Vec::new() };
        let should_remove_marker = should_sync && std::mem::take(&mut self.has_damage_marker);
        self.buffers_in_flight = Some(buffers);
        Some(LogJob(Task::Write {
            writes,
            files_to_sync,
            synced_end: should_sync.then_some(self.end),
            damaged_directory: should_remove_marker.then(|| self.directory.clone()),
        }))
    }

    /// Returns a job that prepares the next segment or removes a trimmed one. It is slow, and should not run on
    /// the thread of the write jobs. Returns `None` if such a job is in flight or there is nothing to do.
    pub fn take_maintenance_job(&mut self) -> Option<LogJob> {
        if self.is_maintenance_in_flight {
            return None;
        }
        self.apply_requested_trim();
        let Segment { sequence: last_sequence, capacity: last_capacity, salt, .. } = *self.get_last_segment();
        // Replicas that share a disk fill their segments in step. The random salt keeps them from preparing in step.
        let preparation_offset = salt % (last_capacity * 3 / 4).max(1);
        let is_preparation_due = self.end.offset >= preparation_offset || last_sequence < self.retired_sequence;
        let task = if let Some((sequence, file)) =
            self.recycled_files.extract_if(.., |(sequence, _)| *sequence < self.retired_sequence).next()
        {
            self.removed_sequence = Some(sequence);
            Task::Remove { directory: self.directory.clone(), file }
        } else if self.next_segment.is_none() && is_preparation_due {
            Task::Prepare {
                directory: self.directory.clone(),
                sequence: last_sequence + 1,
                salt: self.settings.derive_salt(last_sequence + 1),
                capacity: if last_sequence < self.retired_sequence {
                    self.settings.min_segment_bytes
                } else {
                    (2 * last_capacity).min(self.settings.max_segment_bytes)
                },
                recycled: self.recycled_files.pop().map(|(_, file)| file),
            }
        } else {
            let segment = self.segments.pop_front_if(|segment| segment.sequence < self.trimmed_sequence)?;
            let should_recycle = segment.capacity >= self.settings.max_segment_bytes
                && self.recycled_files.len() < MAX_RECYCLED_SEGMENTS;
            self.removed_sequence = Some(segment.sequence);
            Task::Trim { directory: self.directory.clone(), segment, should_recycle }
        };
        self.is_maintenance_in_flight = true;
        Some(LogJob(task))
    }

    /// Handles the result of a job. After an error the log never reports another record as synced, and the
    /// process must stop.
    pub fn handle_job_result(&mut self, result: LogJobResult) -> Result<(), StoreError> {
        match result.0? {
            Output::Written { synced_end } => {
                self.buffers_in_flight = None;
                self.synced_end = synced_end.unwrap_or(self.synced_end);
            }
            Output::Prepared(segment) => {
                self.is_maintenance_in_flight = false;
                self.next_segment = Some(segment);
            }
            Output::Trimmed { recycled } => {
                self.is_maintenance_in_flight = false;
                self.recycled_files.extend(self.removed_sequence.take().zip(recycled));
            }
        }
        Ok(())
    }

    /// Returns the record at `position`, from memory if it is not written yet.
    pub fn read(&self, position: LogPosition) -> Result<Bytes, StoreError> {
        let segment = self.find_segment(position.segment).ok_or(StoreError::TrimmedRecord(position))?;
        let buffered = self.buffers.iter().map(|(start, data)| (start, &data[..]));
        let in_flight = self.buffers_in_flight.iter().flatten().map(|(start, data)| (start, &data[..]));
        let unwritten = buffered.chain(in_flight).find_map(|(start, data)| {
            let offset = position.offset.checked_sub(start.offset).filter(|_| start.segment == position.segment)?;
            data.get(offset as usize..).filter(|remainder| !remainder.is_empty())
        });
        let record = match unwritten {
            Some(data) => decode_record(data, position, segment.salt).map(|(_, payload)| payload.to_vec()),
            None => read_record(segment, position)?,
        };
        record.map(Bytes::from).ok_or(StoreError::CorruptRecord(position))
    }

    /// Allows maintenance jobs to remove the segments that lie wholly before `position`, once everything appended
    /// so far is durable. So a record that must outlive the trim can be appended again just before this call.
    pub fn trim_before(&mut self, position: LogPosition) {
        self.apply_requested_trim();
        let sequence = position.segment.min(self.end.segment);
        if sequence > self.requested_trim.map_or(self.trimmed_sequence, |(requested, _)| requested) {
            self.requested_trim = Some((sequence, self.end));
        }
    }

    /// Makes the log leave all files that exist now, as soon as trims allow. A recycled file keeps its old bytes.
    pub fn retire_segments(&mut self) {
        // The next segment may already be in preparation.
        self.retired_sequence = self.get_last_segment().sequence + 2;
    }

    /// Returns whether a file may remain that existed at the last call of [`Self::retire_segments`].
    pub fn has_retired_segments(&self) -> bool {
        let first_sequence = self.segments.front().expect("the last segment is never trimmed").sequence;
        let sequences = self.recycled_files.iter().map(|(sequence, _)| *sequence);
        sequences.chain([first_sequence]).chain(self.removed_sequence).any(|sequence| sequence < self.retired_sequence)
    }

    fn apply_requested_trim(&mut self) {
        if let Some((sequence, _)) = self.requested_trim.take_if(|(_, end)| *end <= self.synced_end) {
            self.trimmed_sequence = sequence;
        }
    }

    fn get_last_segment(&self) -> &Segment {
        self.segments.back().expect("the last segment is never trimmed")
    }

    fn find_segment(&self, sequence: u64) -> Option<&Segment> {
        self.segments.get(sequence.checked_sub(self.segments.front()?.sequence)? as usize)
    }
}

fn read_record(segment: &Segment, position: LogPosition) -> Result<Option<Vec<u8>>, StoreError> {
    let encoded = segment.file.read_range(position.offset, RECORD_HEADER_BYTES)?;
    let Some(header) = encoded.and_then(|data| RecordHeader::decode(&data, position, segment.salt)) else {
        return Ok(None);
    };
    let payload = segment.file.read_range(position.offset + RECORD_HEADER_BYTES as u64, header.length)?;
    Ok(payload.filter(|payload| header.matches_payload(payload)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryFileSystem;

    #[test]
    fn payload_is_written_in_place_and_not_moved_by_a_small_record() {
        let (mut log, _) = Log::open(Arc::new(MemoryFileSystem::default()), LogSettings::default(), |_, _| {}).unwrap();
        let (payload, mut allocation) = (vec![7; 100_000], None);
        log.append(&[b"block"]);
        let position = log.append_with(payload.len(), |buffer| {
            allocation = Some((buffer.as_ptr(), buffer.capacity()));
            buffer.extend_from_slice(&payload);
        });
        log.append(&[&[1; 1200]]);
        assert_eq!(allocation, log.buffers.last().map(|(_, buffer)| (buffer.as_ptr(), buffer.capacity())));
        assert_eq!(log.read(position).unwrap(), payload);
    }
}
