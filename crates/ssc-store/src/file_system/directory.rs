//! Wrappers of [`FileSystem`] and [`File`] whose errors name the operation and the file.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use super::{File, FileSystem};
use crate::error::{IoContext, StoreError};

/// Linux reports an unreadable sector as `EIO`, and some file systems a failed checksum as `EBADMSG`.
const UNREADABLE_DATA_ERRNOS: [i32; 2] = [5, 74];

#[derive(Clone)]
pub(crate) struct Directory(pub Arc<dyn FileSystem>);

impl Directory {
    pub fn create_file(&self, name: &str) -> Result<NamedFile, StoreError> {
        Ok(NamedFile { file: self.0.create_file(name).add_context("create", name)?, name: name.into() })
    }

    /// Returns `None` if the file does not exist.
    pub fn open_file(&self, name: &str) -> Result<Option<NamedFile>, StoreError> {
        match self.0.open_file(name) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            result => Ok(Some(NamedFile { file: result.add_context("open", name)?, name: name.into() })),
        }
    }

    pub fn list_files(&self) -> Result<Vec<String>, StoreError> {
        self.0.list_files().add_context("list", "the files")
    }

    pub fn rename_file(&self, from: &str, to: &str) -> Result<(), StoreError> {
        self.0.rename_file(from, to).add_context("rename", from)
    }

    /// Succeeds if the file does not exist.
    pub fn remove_file(&self, name: &str) -> Result<(), StoreError> {
        match self.0.remove_file(name) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.add_context("remove", name),
        }
    }

    pub fn sync(&self) -> Result<(), StoreError> {
        self.0.sync_directory().add_context("sync", "the file names")
    }
}

#[derive(Clone)]
pub(crate) struct NamedFile {
    file: Arc<dyn File>,
    name: Arc<str>,
}

impl NamedFile {
    pub fn get_name(&self) -> &str {
        &self.name
    }

    pub fn get_length(&self) -> Result<u64, StoreError> {
        self.file.get_length().add_context("get the length of", &self.name)
    }

    /// Fills `buffer` from `offset`. Returns false if the file ends first, or if the disk has lost the data.
    pub fn read_into(&self, offset: u64, buffer: &mut [u8]) -> Result<bool, StoreError> {
        match self.file.read_at(offset, buffer) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(false),
            Err(error) if error.raw_os_error().is_some_and(|errno| UNREADABLE_DATA_ERRNOS.contains(&errno)) => {
                Ok(false)
            }
            result => result.map(|()| true).add_context("read", &self.name),
        }
    }

    /// See [`File::try_read_at`].
    pub fn try_read_into(&self, offset: u64, buffer: &mut [u8]) -> Option<bool> {
        self.file.try_read_at(offset, buffer)
    }

    pub fn prefetch_range(&self, range: std::ops::Range<u64>) {
        self.file.prefetch_range(range);
    }

    /// Returns the result and the duration of [`Self::read_into`].
    pub fn measure_read_into(&self, offset: u64, buffer: &mut [u8]) -> (Result<bool, StoreError>, Duration) {
        let mut result = Ok(false);
        let duration = self.file.measure_read(&mut || result = self.read_into(offset, buffer));
        (result, duration)
    }

    /// Returns `None` where [`Self::read_into`] returns false.
    pub fn read_range(&self, offset: u64, length: usize) -> Result<Option<Vec<u8>>, StoreError> {
        let mut buffer = vec![0; length];
        Ok(self.read_into(offset, &mut buffer)?.then_some(buffer))
    }

    pub fn read_all(&self) -> Result<Vec<u8>, StoreError> {
        let mut buffer = vec![0; self.get_length()? as usize];
        self.file.read_at(0, &mut buffer).add_context("read", &self.name)?;
        Ok(buffer)
    }

    pub fn write_at(&self, offset: u64, data: &[u8]) -> Result<(), StoreError> {
        self.file.write_at(offset, data).add_context("write", &self.name)
    }

    pub fn sync(&self) -> Result<(), StoreError> {
        self.file.sync().add_context("sync", &self.name)
    }

    /// Renames the file in `directory`, and keeps it open.
    pub fn rename_to(self, directory: &Directory, name: &str) -> Result<Self, StoreError> {
        directory.rename_file(&self.name, name)?;
        Ok(Self { file: self.file, name: name.into() })
    }
}
