//! Manifests, which describe the whole state at one height, and the pointer to the durable one.

use std::sync::Arc;

use bytes::{BufMut, Bytes};
use serde::{Deserialize, Serialize};
use ssc_types::{CheckpointId, Digest, Height, Timestamp, codec};
use xxhash_rust::xxh3::xxh3_64;

use crate::blob::{BlobWriter, TEMPORARY_PREFIX, format_blob_name, list_complete_blobs, read_blob};
use crate::file_system::Directory;
use crate::table::{Geometry, Run, Table, compare_keys, find_table};
use crate::{FileSystem, SizeScale, StoreError};

/// The version of the formats of manifests and tables, and of the flush and compaction plan.
/// A change to any of them changes checkpoint roots, so a group must activate it at an agreed height.
const FORMAT_VERSION: u32 = 2;

const POINTER_NAME: &str = "checkpoint";
/// Marks the blobs beside those of the durable checkpoint as the progress of a state sync. It is empty, or names the
/// target of that sync in the format of the pointer.
pub const SYNC_MARKER_NAME: &str = "syncing";

/// A merge in progress. It advances by one step per checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Merge {
    /// Keys below this one have been merged. Their entries in `inputs` are obsolete.
    pub next_key: Bytes,
    /// Newest first.
    pub inputs: Vec<Run>,
}

/// The writes of one range of heights.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Level {
    /// All entries of the level, or during a merge its output so far.
    pub run: Run,
    pub merge: Option<Merge>,
}

impl Level {
    /// Yields the tables that may hold a current entry for `key`, newest first.
    pub fn iter_candidates<'a>(&'a self, key: &[u8]) -> impl Iterator<Item = &'a Table> {
        let runs = match &self.merge {
            Some(merge) if compare_keys(key, &merge.next_key).is_ge() => &merge.inputs[..],
            _ => std::slice::from_ref(&self.run),
        };
        runs.iter().filter_map(move |run| find_table(run, key))
    }

    pub fn iter_runs(&self) -> impl DoubleEndedIterator<Item = &Run> {
        self.merge.iter().flat_map(|merge| &merge.inputs).chain([&self.run])
    }
}

/// The part of a checkpoint that is known as soon as its block has been executed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChainState {
    pub height: Height,
    pub time: Timestamp,
    pub state_digest: Digest,
    /// The checkpoint that the header at `height` names.
    pub named_checkpoint: CheckpointId,
}

/// What the schedule assumes about a checkpoint until a header names it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Forecast {
    /// The block time from which a header names it, even if little is written.
    pub naming_time: Timestamp,
    /// The size of the tables of its predecessor, plus that of the memtable.
    pub table_bytes: u64,
    /// It applies to the tables of its flush and of its merge steps.
    pub size_scale: SizeScale,
    /// Almost nothing was written since its predecessor.
    pub follows_pause: bool,
}

/// The default is the empty state at height 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub chain: ChainState,
    pub annotation: Bytes,
    /// The bytes that the next step of a merge writes, if it is the only one and its inputs hold no garbage.
    pub step_bytes: u64,
    /// Newest first.
    pub levels: Vec<Level>,
    pub forecast: Forecast,
    /// The block time from which the next checkpoint is due even without writes, to merge or to look for garbage.
    pub review_time: Timestamp,
    /// The length of the newest run if this checkpoint has flushed it, and otherwise 0.
    pub flushed_table_count: u32,
    /// The size of all blocks and tables that a member has written up to this checkpoint.
    pub written_bytes: u64,
}

impl Manifest {
    /// Yields all tables, those of the deepest level first.
    pub fn iter_tables(&self) -> impl DoubleEndedIterator<Item = &Arc<Table>> {
        self.levels.iter().rev().flat_map(|level| level.iter_runs().rev()).flatten()
    }

    /// Returns the tables that hold the writes since the previous checkpoint.
    pub fn get_flushed_tables(&self) -> &[Arc<Table>] {
        self.levels
            .iter()
            .flat_map(Level::iter_runs)
            .next()
            .map_or(&[], |run| &run[..self.flushed_table_count as usize])
    }

    /// Returns the maximum number of runs that a lookup consults.
    pub fn count_runs(&self) -> usize {
        self.levels.iter().map(|level| level.merge.as_ref().map_or(1, |merge| merge.inputs.len())).sum()
    }

    pub fn compute_table_bytes(&self) -> u64 {
        self.iter_tables().map(|table| table.get_length()).sum()
    }
}

#[derive(Debug, Default)]
pub(crate) struct Checkpoint {
    pub id: CheckpointId,
    pub manifest: Manifest,
}

impl Checkpoint {
    /// Reads and verifies the manifest of `id`.
    pub fn read(directory: &Directory, id: CheckpointId) -> Result<Self, StoreError> {
        if id == CheckpointId::default() {
            return Ok(Self::default());
        }
        Self::decode(id, &read_blob(directory, id.root)?)
    }

    /// Reads the checkpoint that a restart opens, and checks that its tables exist.
    pub fn read_durable(directory: &Directory) -> Result<Self, StoreError> {
        let checkpoint = Self::read(directory, read_pointer(directory)?)?;
        let local_blobs = list_complete_blobs(directory)?;
        let missing_table =
            checkpoint.manifest.iter_tables().map(|table| table.digest).find(|digest| !local_blobs.contains(digest));
        missing_table.map_or(Ok(checkpoint), |digest| Err(StoreError::CorruptFile(digest)))
    }

    /// Decodes the verified `content` of the manifest of `id`.
    pub fn decode(id: CheckpointId, content: &[u8]) -> Result<Self, StoreError> {
        let body = strip_version(&format_blob_name(id.root), content)?;
        let manifest = codec::decode::<Manifest>(body).ok().filter(|manifest| manifest.chain.height == id.height);
        Ok(Self { id, manifest: manifest.ok_or(StoreError::CorruptFile(id.root))? })
    }

    /// Stores `manifest` as a blob, whose name is durable after the next sync of `directory`.
    pub fn write(directory: &Directory, manifest: Manifest, geometry: Geometry) -> Result<Self, StoreError> {
        let mut writer = BlobWriter::create(directory, "manifest", geometry.chunk_bytes)?;
        writer.append(&encode_with_version(&manifest))?;
        let blob = writer.finish()?;
        blob.install(directory)?;
        Ok(Self { id: CheckpointId { height: manifest.chain.height, root: blob.digest }, manifest })
    }

    /// Yields the digests of the manifest and of all tables.
    pub fn iter_blobs(&self) -> impl Iterator<Item = Digest> {
        self.manifest.iter_tables().map(|table| table.digest).chain([self.id.root])
    }
}

fn encode_with_version(value: &impl Serialize) -> Vec<u8> {
    let mut buffer = FORMAT_VERSION.to_le_bytes().to_vec();
    codec::encode_into(value, &mut buffer);
    buffer
}

fn strip_version<'a>(name: &str, content: &'a [u8]) -> Result<&'a [u8], StoreError> {
    match content.split_first_chunk().map_or((0, content), |(version, body)| (u32::from_le_bytes(*version), body)) {
        (FORMAT_VERSION, body) => Ok(body),
        (version, _) => Err(StoreError::UnsupportedVersion { name: name.to_owned(), version }),
    }
}

/// Returns the checkpoint that a restart opens.
pub(crate) fn read_pointer(directory: &Directory) -> Result<CheckpointId, StoreError> {
    Ok(read_checkpoint_id(directory, POINTER_NAME)?.unwrap_or_default())
}

/// Returns the target of an unfinished state sync in `file_system`, if its marker names one.
pub fn read_sync_target(file_system: Arc<dyn FileSystem>) -> Result<Option<CheckpointId>, StoreError> {
    match read_checkpoint_id(&Directory(file_system), SYNC_MARKER_NAME) {
        Err(StoreError::CorruptPointer) => Ok(None),
        result => result,
    }
}

fn read_checkpoint_id(directory: &Directory, name: &str) -> Result<Option<CheckpointId>, StoreError> {
    let Some(file) = directory.open_file(name)? else { return Ok(None) };
    let data = file.read_range(0, file.get_length()? as usize)?.unwrap_or_default();
    match data.split_last_chunk() {
        Some((content, checksum)) if xxh3_64(content).to_le_bytes() == *checksum => {
            codec::decode(strip_version(name, content)?).map(Some).map_err(|_| StoreError::CorruptPointer)
        }
        _ => Err(StoreError::CorruptPointer),
    }
}

/// Returns whether `file_system` has a durable checkpoint whose manifest is readable and whose tables exist.
pub fn has_readable_checkpoint(file_system: Arc<dyn FileSystem>) -> bool {
    read_checkpoint_height(file_system) > 0
}

/// Returns the height of that checkpoint, or 0 if there is none.
pub fn read_checkpoint_height(file_system: Arc<dyn FileSystem>) -> Height {
    Checkpoint::read_durable(&Directory(file_system)).map_or(0, |checkpoint| checkpoint.id.height)
}

/// Durably makes a restart open the empty state.
pub(crate) fn remove_pointer(directory: &Directory) -> Result<(), StoreError> {
    directory.remove_file(POINTER_NAME)?;
    directory.sync()
}

/// Atomically and durably makes `id` the checkpoint that a restart opens. Its blobs must be durable.
pub(crate) fn write_pointer(directory: &Directory, id: CheckpointId) -> Result<(), StoreError> {
    write_checkpoint_id(directory, POINTER_NAME, id)?;
    directory.remove_file(SYNC_MARKER_NAME)
}

/// Atomically and durably replaces the file `name` by one that holds `id`.
pub(crate) fn write_checkpoint_id(directory: &Directory, name: &str, id: CheckpointId) -> Result<(), StoreError> {
    let mut content = encode_with_version(&id);
    content.put_u64_le(xxh3_64(&content));
    let file = directory.create_file(&format!("{TEMPORARY_PREFIX}{name}"))?;
    file.write_at(0, &content)?;
    file.sync()?;
    file.rename_to(directory, name)?;
    directory.sync()
}
