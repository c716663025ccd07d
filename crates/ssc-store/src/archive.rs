//! The files of a checkpoint as whole values, which a backup reads and a restore writes.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use ssc_types::{CheckpointId, Digest};

use crate::blob::{TEMPORARY_PREFIX, format_blob_name, verify_blob};
use crate::checkpoint::{Checkpoint, write_pointer};
use crate::file_system::{Directory, NamedFile};
use crate::{FileSystem, StoreError};

/// A table or a manifest whose bytes match its digest.
#[derive(Clone)]
pub struct StateFile {
    digest: Digest,
    bytes: Bytes,
    content_length: usize,
}

impl StateFile {
    /// Fails unless `bytes` are exactly the file with `digest`.
    pub fn verify(digest: Digest, bytes: Bytes) -> Result<Self, StoreError> {
        let content_length = verify_blob(&bytes, digest).ok_or(StoreError::CorruptFile(digest))?;
        Ok(Self { digest, bytes, content_length })
    }

    /// Reads and verifies the file with `digest`.
    pub fn read(file_system: Arc<dyn FileSystem>, digest: Digest) -> Result<Self, StoreError> {
        Self::verify(digest, OpenStateFile::open(file_system, digest)?.0.read_all()?.into())
    }

    /// Returns all bytes of the file.
    pub fn get_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns the digest of each distinct table of checkpoint `id`, whose manifest this is, and a length that the file exceeds.
    /// They have the order in which merges replace them: newer levels first, the inputs of a merge before its output, and by key.
    pub fn list_tables(&self, id: CheckpointId) -> Result<Vec<(Digest, u64)>, StoreError> {
        let Checkpoint { manifest, .. } = Checkpoint::decode(id, &self.bytes[..self.content_length])?;
        // Two runs can have a table with the same content.
        let mut digests = BTreeSet::new();
        let tables = manifest.levels.iter().flat_map(|level| {
            let mut inputs = Vec::from_iter(level.merge.iter().flat_map(|merge| &merge.inputs).flatten());
            inputs.sort_by_key(|table| &table.last_key);
            inputs.into_iter().chain(&level.run)
        });
        let tables = tables.filter(|table| digests.insert(table.digest));
        Ok(tables.map(|table| (table.digest, table.get_length())).collect())
    }

    /// Adds the file to a data directory that no state tree has open. It is durable after [`select_checkpoint`].
    pub fn write(&self, file_system: Arc<dyn FileSystem>) -> Result<(), StoreError> {
        let directory = Directory(file_system);
        let file = directory.create_file(&format!("{TEMPORARY_PREFIX}{}", self.digest))?;
        file.write_at(0, &self.bytes)?;
        file.sync()?;
        file.rename_to(&directory, &format_blob_name(self.digest)).map(drop)
    }
}

/// Durably makes `id` the checkpoint at which the state tree of `file_system` opens. Its files must have been written.
pub fn select_checkpoint(file_system: Arc<dyn FileSystem>, id: CheckpointId) -> Result<(), StoreError> {
    let directory = Directory(file_system);
    directory.sync()?;
    write_pointer(&directory, id)
}

/// A handle of a state file, which stays readable after the state tree has deleted it.
#[derive(Clone)]
pub struct OpenStateFile(NamedFile);

impl OpenStateFile {
    /// Opens the file with `digest`.
    pub fn open(file_system: Arc<dyn FileSystem>, digest: Digest) -> Result<Self, StoreError> {
        Directory(file_system).open_file(&format_blob_name(digest))?.map(Self).ok_or(StoreError::CorruptFile(digest))
    }

    /// Returns up to `max_length` bytes from `offset`, unverified. It returns none if the disk has lost them.
    pub fn read_part(&self, offset: u64, max_length: usize) -> Result<Bytes, StoreError> {
        let length = self.0.get_length()?.saturating_sub(offset).min(max_length as u64);
        Ok(self.0.read_range(offset, length as usize)?.unwrap_or_default().into())
    }
}
