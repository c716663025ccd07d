//! Creates and recycles segment files.

use super::format::encode_segment_header;
use crate::StoreError;
use crate::file_system::{Directory, NamedFile, SYNC_INTERVAL_BYTES};

/// The prefix of segments that are being prepared or wait for recycling. They are not part of the log.
pub(super) const SPARE_PREFIX: &str = "spare-";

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
