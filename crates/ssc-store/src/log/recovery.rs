//! Finds the end of the log at start, and tells a torn tail from damage.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::format::{
    RECORD_ALIGNMENT, RecordHeader, RecordKind, SEGMENT_HEADER_BYTES, compute_record_size, decode_record,
    decode_segment_header,
};
use super::segment::{
    Segment, format_segment_name, is_spare_name, parse_segment_name, prepare_segment, read_segment, write_zeros,
};
use super::{LogPosition, LogRecovery, LogSettings};
use crate::file_system::{Directory, NamedFile};
use crate::{FileSystem, StoreError};

/// Exists from the discovery of damage until the next synced append, so that a crash cannot hide the damage.
pub(super) const DAMAGE_MARKER_NAME: &str = "log-damaged";

pub(super) struct RecoveredLog {
    pub segments: VecDeque<Segment>,
    pub end: LogPosition,
    pub recovery: LogRecovery,
}

/// The intact prefix of the log.
struct Prefix {
    segments: VecDeque<Segment>,
    end: LogPosition,
    /// The highest position that a record of the prefix names as synced.
    proven_synced_end: LogPosition,
    has_records: bool,
    unreadable_pages: Vec<(NamedFile, Range<usize>)>,
    /// Whether the record at `end` overlaps an unreadable page, so that it may have been synced.
    is_end_unreadable: bool,
}

struct LoadedSegment {
    segment: Segment,
    data: Vec<u8>,
    unreadable_pages: Vec<Range<usize>>,
}

/// Returns whether `name` is that of a segment of the log, or of its damage marker.
pub fn is_log_name(name: &str) -> bool {
    name == DAMAGE_MARKER_NAME || parse_segment_name(name).is_some()
}

/// Visits the records of the intact prefix of the log. It writes nothing, so another process may have the log open.
pub fn scan_log(file_system: Arc<dyn FileSystem>, mut visit: impl FnMut(LogPosition, Bytes)) -> Result<(), StoreError> {
    let directory = Directory(file_system);
    let first_sequence = directory.list_files()?.iter().find_map(|name| parse_segment_name(name));
    read_prefix(&directory, first_sequence.unwrap_or(0), &mut None, &mut visit).map(drop)
}

pub(super) fn recover_log(
    directory: &Directory,
    settings: &LogSettings,
    visit: &mut dyn FnMut(LogPosition, Bytes),
) -> Result<RecoveredLog, StoreError> {
    let names = directory.list_files()?;
    let sequences: Vec<u64> = names.iter().filter_map(|name| parse_segment_name(name)).collect();
    let mut unreadable_segment = None;
    let mut prefix = read_prefix(directory, sequences.first().copied().unwrap_or(0), &mut unreadable_segment, visit)?;
    let end = prefix.end;
    let has_last_segment = prefix.segments.back().is_some_and(|segment| segment.sequence == end.segment);

    let mut is_damaged = names.iter().any(|name| name == DAMAGE_MARKER_NAME);
    is_damaged |= prefix.is_end_unreadable || (!has_last_segment && !sequences.is_empty());
    for &sequence in sequences.iter().filter(|sequence| **sequence >= end.segment) {
        is_damaged = is_damaged || proves_sync_beyond(directory, sequence, end, &mut unreadable_segment)?;
    }
    if is_damaged {
        // Without damage the end of the log is readable, so an unreadable page hides no record of it.
        if let Some(name) = unreadable_segment.filter(|_| !settings.may_erase_unreadable_pages) {
            return Err(StoreError::UnreadableSegment(name));
        }
        directory.create_file(DAMAGE_MARKER_NAME)?;
        directory.sync()?;
    }

    for name in &names {
        let is_after_end = parse_segment_name(name).is_some_and(|sequence| sequence > end.segment);
        if is_after_end || is_spare_name(name) {
            directory.remove_file(name)?;
        }
    }
    directory.sync()?;
    // A write of the whole page needs no read, and makes the disk replace its sector.
    for (file, page) in &prefix.unreadable_pages {
        write_zeros(file, page.start as u64, page.end as u64)?;
        file.sync()?;
    }
    for segment in prefix.segments.iter().filter(|segment| segment.sequence >= prefix.proven_synced_end.segment) {
        rewrite_tail(segment, prefix.proven_synced_end, end)?;
    }
    if !has_last_segment {
        let salt = settings.derive_salt(end.segment);
        prefix.segments.push_back(prepare_segment(directory, end.segment, salt, settings.min_segment_bytes, None)?);
    }
    let recovery = match (is_damaged, prefix.has_records) {
        (true, _) => LogRecovery::Damaged,
        (false, true) => LogRecovery::Intact,
        (false, false) => LogRecovery::Missing,
    };
    Ok(RecoveredLog { segments: prefix.segments, end, recovery })
}

/// Returns a segment and its contents, or `None` if it is missing or its header is damaged.
/// Stores its name in `unreadable_segment` if it is the first with an unreadable page.
fn load_segment(
    directory: &Directory,
    sequence: u64,
    unreadable_segment: &mut Option<String>,
) -> Result<Option<LoadedSegment>, StoreError> {
    let Some(file) = directory.open_file(&format_segment_name(sequence))? else { return Ok(None) };
    let (data, unreadable_pages) = read_segment(&file)?;
    if !unreadable_pages.is_empty() {
        unreadable_segment.get_or_insert_with(|| file.get_name().to_owned());
    }
    let salt = decode_segment_header(file.get_name(), sequence, &data)?;
    let segment = salt.map(|salt| Segment { sequence, salt, capacity: data.len() as u64, file });
    Ok(segment.map(|segment| LoadedSegment { segment, data, unreadable_pages }))
}

fn read_prefix(
    directory: &Directory,
    first_sequence: u64,
    unreadable_segment: &mut Option<String>,
    visit: &mut dyn FnMut(LogPosition, Bytes),
) -> Result<Prefix, StoreError> {
    let start = LogPosition::at_segment_start(first_sequence);
    let mut prefix = Prefix {
        segments: VecDeque::new(),
        end: start,
        proven_synced_end: start,
        has_records: false,
        unreadable_pages: Vec::new(),
        is_end_unreadable: false,
    };
    'segments: while let Some(loaded) = load_segment(directory, prefix.end.segment, unreadable_segment)? {
        let LoadedSegment { segment, data, unreadable_pages } = loaded;
        let salt = segment.salt;
        prefix.unreadable_pages.extend(unreadable_pages.iter().map(|page| (segment.file.clone(), page.clone())));
        prefix.segments.push_back(segment);
        while let Some((header, payload)) = decode_record(&data[prefix.end.offset as usize..], prefix.end, salt) {
            prefix.proven_synced_end = prefix.proven_synced_end.max(header.synced_end);
            if header.kind == RecordKind::SegmentEnd {
                prefix.end = LogPosition::at_segment_start(prefix.end.segment + 1);
                continue 'segments;
            }
            visit(prefix.end, Bytes::copy_from_slice(payload));
            prefix.has_records = true;
            prefix.end.offset += compute_record_size(header.length) as u64;
        }
        let start = prefix.end.offset as usize;
        let length = RecordHeader::decode(&data[start..], prefix.end, salt).map_or(0, |header| header.length);
        let end = start + compute_record_size(length);
        prefix.is_end_unreadable = unreadable_pages.iter().any(|page| page.start < end && start < page.end);
        break;
    }
    Ok(prefix)
}

/// Returns whether a record in segment `sequence` shows that the log was once durable beyond `end`.
fn proves_sync_beyond(
    directory: &Directory,
    sequence: u64,
    end: LogPosition,
    unreadable_segment: &mut Option<String>,
) -> Result<bool, StoreError> {
    let Some(LoadedSegment { segment, data, .. }) = load_segment(directory, sequence, unreadable_segment)? else {
        return Ok(false);
    };
    let start = if sequence == end.segment { end.offset as usize } else { SEGMENT_HEADER_BYTES };
    Ok((start..data.len()).step_by(RECORD_ALIGNMENT).any(|offset| {
        let position = LogPosition { segment: sequence, offset: offset as u64 };
        RecordHeader::decode(&data[offset..], position, segment.salt).is_some_and(|header| header.synced_end > end)
    }))
}

/// Makes the records of `segment` from `start` to `end` durable, and erases everything after `end`.
///
/// The records are written again because the page cache may hold pages that a failed sync marked as clean.
/// The erasure keeps a record that was cut off from reappearing behind later appends.
fn rewrite_tail(segment: &Segment, start: LogPosition, end: LogPosition) -> Result<(), StoreError> {
    let data = segment.file.read_all()?;
    let start_offset = if segment.sequence == start.segment { start.offset as usize } else { SEGMENT_HEADER_BYTES };
    let end_offset = if segment.sequence == end.segment { end.offset as usize } else { data.len() };
    if start_offset < end_offset {
        segment.file.write_at(start_offset as u64, &data[start_offset..end_offset])?;
    }
    write_zeros(&segment.file, end_offset as u64, data.len() as u64)?;
    segment.file.sync()
}
