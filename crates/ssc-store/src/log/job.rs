//! The I/O of the log, as jobs.

use bytes::Bytes;

use super::LogPosition;
use super::recovery::DAMAGE_MARKER_NAME;
use super::segment::{Segment, format_spare_name, prepare_segment};
use crate::StoreError;
use crate::file_system::{Directory, NamedFile};

/// Blocking I/O of the log. Pass its result to [`super::Log::handle_job_result`].
pub struct LogJob(pub(super) Task);

/// The result of a [`LogJob`].
pub struct LogJobResult(pub(super) Result<Output, StoreError>);

pub(super) enum Task {
    Write {
        writes: Vec<(NamedFile, u64, Bytes)>,
        files_to_sync: Vec<NamedFile>,
        synced_end: Option<LogPosition>,
        /// Set if the damage marker is to be removed after the sync.
        damaged_directory: Option<Directory>,
    },
    Prepare {
        directory: Directory,
        sequence: u64,
        salt: u64,
        capacity: u64,
        recycled: Option<NamedFile>,
    },
    Trim {
        directory: Directory,
        segment: Segment,
        should_recycle: bool,
    },
    /// Deletes a recycled file.
    Remove {
        directory: Directory,
        file: NamedFile,
    },
}

pub(super) enum Output {
    Written { synced_end: Option<LogPosition> },
    Prepared(Segment),
    Trimmed { recycled: Option<NamedFile> },
}

impl LogJob {
    /// Performs the I/O.
    pub fn run(self) -> LogJobResult {
        LogJobResult(self.0.run())
    }
}

impl Task {
    fn run(self) -> Result<Output, StoreError> {
        match self {
            Self::Write { writes, files_to_sync, synced_end, damaged_directory } => {
                writes.iter().try_for_each(|(file, offset, data)| file.write_at(*offset, data))?;
                files_to_sync.iter().try_for_each(NamedFile::sync)?;
                if let Some(directory) = damaged_directory {
                    directory.remove_file(DAMAGE_MARKER_NAME)?;
                    directory.sync()?;
                }
                Ok(Output::Written { synced_end })
            }
            Self::Prepare { directory, sequence, salt, capacity, recycled } => {
                prepare_segment(&directory, sequence, salt, capacity, recycled).map(Output::Prepared)
            }
            Self::Remove { directory, file } => {
                directory.remove_file(file.get_name())?;
                directory.sync().map(|()| Output::Trimmed { recycled: None })
            }
            Self::Trim { directory, segment, should_recycle } => {
                let recycled = if should_recycle {
                    Some(segment.file.rename_to(&directory, &format_spare_name(segment.sequence))?)
                } else {
                    directory.remove_file(segment.file.get_name())?;
                    None
                };
                // Segments disappear one at a time, so a power loss leaves no gap between the remaining ones.
                directory.sync()?;
                Ok(Output::Trimmed { recycled })
            }
        }
    }
}
