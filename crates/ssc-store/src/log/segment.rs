//! Creates, reads and recycles segment files.

use std::ops::Range;

use super::format::encode_segment_header;
use crate::StoreError;
use crate::file_system::{Directory, NamedFile, SYNC_INTERVAL_BYTES};

/// The prefix of segments that are being prepared or wait for recycling. They are not part of the log.
const SPARE_PREFIX: &str = "spare-";
/// The unit in which the kernel reads a file.
const PAGE_BYTES: usize = 4096;
/// A segment may have this many unreadable pages, and one in this many.
const MAX_UNREADABLE_PAGE_COUNT: usize = 16;
const READ_RETRY_COUNT: usize = 3;

#[derive(Clone)]
pub(super) struct Segment {
    pub sequence: u64,
    pub salt: u64,
    /// The bytes that can be written without a metadata update.
    pub capacity: u64,
    pub file: NamedFile,
}

pub(super) fn format_segment_name(sequence: u64) -> String {
    format!("log-{sequence:016x}")
}

pub(super) fn parse_segment_name(name: &str) -> Option<u64> {
    u64::from_str_radix(name.strip_prefix("log-")?, 16).ok().filter(|sequence| format_segment_name(*sequence) == name)
}

pub(super) fn format_spare_name(sequence: u64) -> String {
    format!("{SPARE_PREFIX}{sequence:016x}")
}

/// Returns whether `name` is that of a segment that is being prepared or waits for recycling.
pub fn is_spare_name(name: &str) -> bool {
    let sequence = name.strip_prefix(SPARE_PREFIX).and_then(|text| u64::from_str_radix(text, 16).ok());
    sequence.is_some_and(|sequence| format_spare_name(sequence) == name)
}

/// Returns the contents of a segment, with zeros for its unreadable pages, and the ranges of those pages.
///
/// The log is cut at such a page, so a read error that may be transient, and may hit all members, stays an error: a page
/// counts as lost only if it fails repeatedly while almost all others are readable.
pub(super) fn read_segment(file: &NamedFile) -> Result<(Vec<u8>, Vec<Range<usize>>), StoreError> {
    let error = match file.read_all() {
        Ok(data) => return Ok((data, Vec::new())),
        Err(error) => error,
    };
    let (mut data, mut unreadable_pages) = (vec![0; file.get_length()? as usize], Vec::new());
    let max_page_count = MAX_UNREADABLE_PAGE_COUNT.min(data.len() / PAGE_BYTES / MAX_UNREADABLE_PAGE_COUNT);
    for (offset, page) in (0..).step_by(PAGE_BYTES).zip(data.chunks_mut(PAGE_BYTES)) {
        if !file.read_into(offset as u64, page)? {
            unreadable_pages.push(offset..offset + page.len());
            if unreadable_pages.len() > max_page_count {
                return Err(error);
            }
        }
    }
    for _ in 0..READ_RETRY_COUNT {
        for page in std::mem::take(&mut unreadable_pages) {
            if !file.read_into(page.start as u64, &mut data[page.clone()])? {
                data[page.clone()].fill(0);
                unreadable_pages.push(page);
            }
        }
    }
    Ok((data, unreadable_pages))
}

/// Overwrites the bytes from `start` to `end` with zeros.
pub(super) fn write_zeros(file: &NamedFile, start: u64, end: u64) -> Result<(), StoreError> {
    // Small writes keep the page cache's folios small. A later append dirties, and syncs, a whole folio.
    static ZEROS: [u8; 16 << 10] = [0; 16 << 10];
    for offset in (start..end).step_by(ZEROS.len()) {
        file.write_at(offset, &ZEROS[..ZEROS.len().min((end - offset) as usize)])?;
        if offset > start && (offset - start).is_multiple_of(SYNC_INTERVAL_BYTES) {
            file.sync()?;
        }
    }
    Ok(())
}

/// Durably creates segment `sequence`, from `recycled` if given, and otherwise from `capacity` zeros.
pub(super) fn prepare_segment(
    directory: &Directory,
    sequence: u64,
    salt: u64,
    capacity: u64,
    recycled: Option<NamedFile>,
) -> Result<Segment, StoreError> {
    let file = match recycled {
        Some(file) => file,
        None => directory.create_file(&format_spare_name(sequence))?,
    };
    write_zeros(&file, file.get_length()?, capacity)?;
    file.write_at(0, &encode_segment_header(sequence, salt))?;
    file.sync()?;
    let file = file.rename_to(directory, &format_segment_name(sequence))?;
    directory.sync()?;
    Ok(Segment { sequence, salt, capacity: file.get_length()?, file })
}
