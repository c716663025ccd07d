//! Builds the first checkpoint of a protocol version on top of the tables of the previous one.

use std::sync::Arc;

use bytes::Bytes;
use ssc_types::{CheckpointId, Digest, Direction, Header, Limits, Timestamp, codec};

use super::{BlockInfo, BlockSummary, StateTree, TreeSettings};
use crate::blob::read_blob;
use crate::checkpoint::{ChainState, Checkpoint, Manifest, write_pointer};
use crate::file_system::Directory;
use crate::table::Geometry;
use crate::{FileSystem, StoreError};

/// A key with a value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StateEntry {
    /// The key.
    pub key: Bytes,
    /// The value.
    pub value: Bytes,
    /// The time at which the value disappears, or the highest timestamp.
    pub expiry: Timestamp,
}

/// Returns the verified content of the state file with `digest`.
pub fn read_state_file(file_system: Arc<dyn FileSystem>, digest: Digest) -> Result<Vec<u8>, StoreError> {
    read_blob(&Directory(file_system), digest)
}

/// The checkpoint of a migration block is named at once, because a member without it has no log to replay.
pub(super) fn restore_chain(checkpoint: &Checkpoint) -> ChainState {
    let chain = checkpoint.manifest.chain;
    if chain.named_checkpoint.height == chain.height {
        ChainState { named_checkpoint: checkpoint.id, ..chain }
    } else {
        chain
    }
}

impl StateTree {
    /// Opens the tables that `encoded_levels` list, and begins the migration block after `parent`.
    pub fn begin_migration(
        file_system: Arc<dyn FileSystem>,
        limits: &Limits,
        encoded_levels: &[u8],
        parent: &Header,
    ) -> Result<Self, StoreError> {
        let (directory, geometry) = (Directory(file_system.clone()), Geometry::new(limits));
        let Header { height, time, state_digest, checkpoint, .. } = *parent;
        let manifest = Manifest {
            chain: ChainState { height, time, state_digest, ..ChainState::default() },
            step_bytes: geometry.table_bytes,
            levels: codec::decode(encoded_levels).map_err(|_| StoreError::CorruptFile(checkpoint.root))?,
            ..Manifest::default()
        };
        write_pointer(&directory, Checkpoint::write(&directory, manifest, geometry)?.id)?;
        let mut tree = Self::open(file_system, TreeSettings::default(), limits)?;
        tree.open_error.take().map_or(Ok(()), Err)?;
        tree.schedule.name_checkpoint(&tree.checkpointer.newest.manifest);
        // A block of this size takes a checkpoint.
        tree.begin_block(BlockInfo {
            height: height + 1,
            time,
            log_bytes: limits.flush_log_bytes,
            executes_nothing: false,
        });
        tree.chain.named_checkpoint = CheckpointId { height: height + 1, root: Digest::default() };
        Ok(tree)
    }

    /// Returns the entries with `start <= key < end`.
    pub fn read_entries(&self, start: &[u8], end: &[u8]) -> Result<Vec<StateEntry>, StoreError> {
        let (memtable, mut entries) = (self.borrow_memtable(), Vec::new());
        let mut cursor = self.seek_range(&memtable, start, end, Direction::Forward)?;
        while let Some((key, entry)) = cursor.get_current().filter(|(key, _)| *key < end) {
            entries.extend(entry.get_live_value(self.chain.time).map(|value| StateEntry {
                key: Bytes::copy_from_slice(key),
                value: Bytes::copy_from_slice(value),
                expiry: entry.expiry,
            }));
            cursor.advance()?;
        }
        Ok(entries)
    }

    /// Finishes the migration block, and makes its checkpoint the durable one.
    pub fn finish_migration(
        mut self,
        build_annotation: impl FnOnce(BlockSummary) -> Bytes,
    ) -> Result<CheckpointId, StoreError> {
        let annotation = build_annotation(self.finish_block());
        self.commit_block(self.chain.height, annotation);
        while let Some(job) = self.poll_job() {
            self.handle_job_result(job.run())?;
        }
        let id = self.checkpointer.newest.id;
        assert_eq!(id.height, self.chain.height, "the migration block must take a checkpoint");
        write_pointer(&self.directory, id).map(|()| id)
    }
}
