//! The messages of state sync, and the serving side.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use ssc_types::{CheckpointId, Digest};

use crate::blob::{MAX_PART_BYTES, format_blob_name, open_blob};
use crate::file_system::Directory;
use crate::{FileSystem, StoreError};

/// A part of a state file that the requester can verify on arrival.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum BlobPart {
    /// The hashes of the chunks of the file with this digest.
    ChunkList(Digest),
    /// One chunk.
    Chunk {
        /// The digest of the file.
        blob: Digest,
        /// The offset of the chunk in bytes.
        offset: u64,
        /// The length of the chunk in bytes.
        length: u32,
    },
}

impl BlobPart {
    pub(super) fn get_blob(self) -> Digest {
        let (Self::ChunkList(blob) | Self::Chunk { blob, .. }) = self;
        blob
    }
}

/// Asks a member of the same group for a part of a state file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncRequest {
    /// The requested part.
    pub part: BlobPart,
    /// The target, and the checkpoint whose manifest is being fetched. The peer is asked to keep the files and the log
    /// from the older one on.
    pub leases: [Option<CheckpointId>; 2],
}

/// Answers a [`SyncRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncResponse {
    /// The requested part.
    pub part: BlobPart,
    /// Its bytes, or `None` if the peer does not have them.
    pub data: Option<Bytes>,
}

/// Reads the response to a [`SyncRequest`].
pub struct ServeJob {
    directory: Directory,
    part: BlobPart,
}

impl ServeJob {
    /// Returns a job that serves `part` without a lease, for a replica whose state tree is closed.
    pub fn new(file_system: Arc<dyn FileSystem>, part: BlobPart) -> Self {
        Self { directory: Directory(file_system), part }
    }

    /// Reads the part. If that fails, the response says that it is missing and the requester asks another peer.
    pub fn run(self) -> SyncResponse {
        SyncResponse { part: self.part, data: self.read_part().ok().flatten() }
    }

    fn read_part(&self) -> Result<Option<Bytes>, StoreError> {
        match self.part {
            BlobPart::ChunkList(blob) => Ok(Some(open_blob(&self.directory, blob)?.1.get_encoding().clone())),
            BlobPart::Chunk { length, .. } if length as usize > MAX_PART_BYTES => Ok(None),
            BlobPart::Chunk { blob, offset, length } => {
                let Some(file) = self.directory.open_file(&format_blob_name(blob))? else { return Ok(None) };
                Ok(file.read_range(offset, length as usize)?.map(Bytes::from))
            }
        }
    }
}
