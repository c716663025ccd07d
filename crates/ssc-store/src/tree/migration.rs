//! Builds the first checkpoint of a restored cluster, on top of the existing tables.

use bytes::Bytes;
use ssc_types::{CheckpointId, Digest, Direction, Height, Limits, Timestamp};

use super::{BlockInfo, BlockSummary, StateTree, TreeSettings};
use crate::StoreError;
use crate::checkpoint::{ChainState, Checkpoint, Manifest, write_pointer};
use crate::file_system::Directory;
use crate::table::Geometry;

/// Conversions read in key order, so a larger cache gains nothing.
const CACHE_BYTES: u64 = 32 << 20;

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
    /// Begins a migration block after the last block, if that has a sealed checkpoint. The result replaces this tree.
    pub fn begin_migration_at_checkpoint(&self) -> Result<Option<Self>, StoreError> {
        (self.checkpointer.newest.id.height == self.chain.height).then(|| self.reopen_at(self.chain.height)).transpose()
    }

    /// Begins a migration block on the newest checkpoint, as if that were at `height`.
    fn reopen_at(&self, height: Height) -> Result<Self, StoreError> {
        let Manifest { chain, step_bytes, levels, .. } = self.checkpointer.newest.manifest.clone();
        let chain = ChainState { height, named_checkpoint: CheckpointId::default(), ..chain };
        Self::begin_block_after(
            &self.directory,
            &self.limits,
            Manifest { chain, step_bytes, levels, ..Manifest::default() },
        )
    }

    /// Opens the tables of `manifest`, deletes all others, and begins a migration block.
    fn begin_block_after(directory: &Directory, limits: &Limits, manifest: Manifest) -> Result<Self, StoreError> {
        let ChainState { height, time, .. } = manifest.chain;
        write_pointer(directory, Checkpoint::write(directory, manifest, Geometry::new(limits))?.id)?;
        let settings = TreeSettings { cache_bytes: CACHE_BYTES, metadata_bytes: 0, ..TreeSettings::default() };
        let mut tree = Self::open(directory.0.clone(), settings, limits)?;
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

    /// Returns the first entries with `start <= key < end`, up to the one that reaches `page_bytes`.
    pub fn read_entries(&self, start: &[u8], end: &[u8], mut page_bytes: usize) -> Result<Vec<StateEntry>, StoreError> {
        let mut entries = Vec::new();
        for (start, end) in super::access::split_range(start, end) {
            let buffer = self.borrow_buffer(start);
            let mut cursor = self.seek_range(&buffer.memtable, start, end, Direction::Forward)?;
            while let Some((key, entry)) = cursor.get_current().filter(|(key, _)| *key < end && page_bytes > 0) {
                if let Some(value) = entry.get_live_value(self.chain.time) {
                    page_bytes = page_bytes.saturating_sub(key.len() + value.len() + size_of::<StateEntry>());
                    let [key, value] = [key, value].map(Bytes::copy_from_slice);
                    entries.push(StateEntry { key, value, expiry: entry.expiry });
                }
                cursor.advance()?;
            }
        }
        Ok(entries)
    }

    /// Finishes the migration block, and makes its checkpoint the durable one.
    pub fn finish_migration(
        mut self,
        build_annotation: impl FnOnce(BlockSummary) -> Bytes,
    ) -> Result<CheckpointId, StoreError> {
        self.seal_block(build_annotation)?;
        let id = self.checkpointer.newest.id;
        write_pointer(&self.directory, id).map(|()| id)
    }

    fn seal_block(&mut self, build_annotation: impl FnOnce(BlockSummary) -> Bytes) -> Result<(), StoreError> {
        let annotation = build_annotation(self.finish_block());
        self.commit_block(self.chain.height, annotation);
        while self.checkpointer.newest.id.height < self.chain.height {
            let job = self.poll_job().expect("the migration block takes a checkpoint");
            self.handle_job_result(job.run())?;
        }
        Ok(())
    }
}
