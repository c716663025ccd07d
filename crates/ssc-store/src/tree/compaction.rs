//! Writes the tables of flushes and merge steps. Their bytes depend only on a manifest and a memtable.

use std::sync::Arc;

use bytes::Bytes;
use ssc_types::{Direction, Timestamp};

use super::memtable::Memtable;
use super::merging_cursor::{MergingCursor, Source};
use crate::StoreError;
use crate::blob::StagedBlob;
use crate::checkpoint::{Level, Manifest};
use crate::file_system::Directory;
use crate::job_scope::JobToken;
use crate::table::{Entry, Geometry, Run, RunCursor, Table, TableReader, TableWriter, compute_lower_bound};

/// What an entry takes in a table beyond its key and value, on average.
const ENTRY_OVERHEAD_BYTES: usize = 8;
/// Garbage is read and not written, so it counts towards a step at this fraction of its size.
const GARBAGE_COST_DIVISOR: usize = 4;
/// One pass of a sort over an entry takes about as long as writing this many bytes.
const SORT_COST_BYTES: usize = 16;

/// The tables that a flush or a merge step adds to a run.
#[derive(Clone, Default)]
pub(crate) struct RunExtension {
    pub tables: Run,
    pub staged_blobs: Vec<StagedBlob>,
    /// The key at which the merge continues, or `None` if the run is complete.
    pub next_key: Option<Bytes>,
}

impl RunExtension {
    /// Yields the tables that are not inputs of the merge.
    pub fn iter_written_tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.tables.iter().filter(|table| self.staged_blobs.iter().any(|blob| blob.digest == table.digest))
    }
}

struct RunWriter<'a> {
    directory: &'a Directory,
    geometry: Geometry,
    label: String,
    time: Timestamp,
    older_levels: &'a [Level],
    table: Option<TableWriter>,
    extension: RunExtension,
}

impl<'a> RunWriter<'a> {
    fn new(
        directory: &'a Directory,
        geometry: Geometry,
        label: String,
        time: Timestamp,
        older_levels: &'a [Level],
    ) -> Self {
        Self { directory, geometry, label, time, older_levels, table: None, extension: RunExtension::default() }
    }

    /// Tables below this size are not worth a file of their own.
    fn get_min_table_bytes(&self) -> u64 {
        self.geometry.table_bytes / 8
    }

    fn add_entry(&mut self, key: &[u8], mut entry: Entry) -> Result<(), StoreError> {
        if entry.get_live_value(self.time).is_none() {
            if self.older_levels.iter().all(|level| level.iter_candidates(key).next().is_none()) {
                return Ok(());
            }
            entry = Entry::TOMBSTONE;
        }
        if let Some(table) = &self.table {
            // The first byte of a key names its kind. Kinds whose keys increase over time then get tables that
            // overlap nothing older, so they need neither rewriting nor tombstones.
            let is_same_kind = table.get_last_key().first() == key.first();
            if table.get_length() >= if is_same_kind { self.geometry.table_bytes } else { self.get_min_table_bytes() } {
                self.finish_table()?;
            }
        }
        let table = match &mut self.table {
            Some(table) => table,
            None => {
                let label = format!("{}-{}", self.label, self.extension.tables.len());
                self.table.insert(TableWriter::create(self.directory, &label, self.geometry)?)
            }
        };
        table.add_entry(key, entry)
    }

    fn finish_table(&mut self) -> Result<(), StoreError> {
        if let Some(writer) = self.table.take() {
            let (table, blob) = writer.finish()?;
            self.extension.tables.push(Arc::new(table));
            self.extension.staged_blobs.push(blob);
        }
        Ok(())
    }

    fn finish(mut self, next_key: Option<Bytes>) -> Result<RunExtension, StoreError> {
        self.finish_table()?;
        Ok(RunExtension { next_key, ..self.extension })
    }
}

fn measure_entry(key: &[u8], entry: Entry) -> usize {
    key.len() + entry.value.map_or(0, <[u8]>::len) + ENTRY_OVERHEAD_BYTES
}

/// Writes `memtable`, which holds the writes after `manifest` up to block time `time`.
pub(super) fn flush_memtable(
    directory: &Directory,
    geometry: Geometry,
    manifest: &Manifest,
    memtable: &Memtable,
    time: Timestamp,
    token: &JobToken,
) -> Result<RunExtension, StoreError> {
    let mut writer = RunWriter::new(directory, geometry, "flush".to_owned(), time, &manifest.levels);
    let mut progress = token.track_progress();
    for (key, entry) in memtable.sort_entries(&mut |count| progress.add_work((count * SORT_COST_BYTES) as u64)) {
        progress.add_bytes(measure_entry(key, entry) as u64);
        if token.is_cancelled() {
            return Ok(RunExtension::default());
        }
        writer.add_entry(key, entry)?;
    }
    writer.finish(None)
}

/// Runs the step that `manifest` lists for the merge of level `level_index`.
pub(crate) fn run_merge_step(
    directory: &Directory,
    geometry: Geometry,
    manifest: &Manifest,
    level_index: usize,
    token: &JobToken,
) -> Result<RunExtension, StoreError> {
    let merge = manifest.levels[level_index].merge.as_ref().expect("steps are planned only for merges");
    let geometry = geometry.scale_tables(manifest.forecast.size_scale);
    let reader = TableReader::new(directory.clone(), 0, 2 * merge.inputs.len());
    let mut sources = Vec::new();
    for run in &merge.inputs {
        let lower_bound = compute_lower_bound(run, &merge.next_key);
        let cursor = RunCursor::seek(&reader, run, lower_bound, Direction::Forward)?;
        sources.extend(cursor.map(|cursor| Source::Run { cursor, lower_bound }));
    }
    let mut cursor = MergingCursor::new(sources, Direction::Forward).into_eager()?;
    let (time, older_levels) = (manifest.chain.time, &manifest.levels[level_index + 1..]);
    let mut writer = RunWriter::new(directory, geometry, format!("merge-{level_index}"), time, older_levels);
    let min_table_bytes = writer.get_min_table_bytes();
    let is_reusable = |table: &Table| table.get_length() >= min_table_bytes && table.earliest_garbage_time > time;
    let (mut live_bytes, mut garbage_bytes) = (0, 0);
    let mut progress = token.track_progress();
    while !token.is_cancelled() {
        if let Some(table) = cursor.take_whole_table(is_reusable)? {
            writer.finish_table()?;
            writer.extension.tables.push(table.clone());
            continue;
        }
        let Some((key, entry)) = cursor.get_current() else { return writer.finish(None) };
        if (live_bytes + garbage_bytes / GARBAGE_COST_DIVISOR) as u64 >= manifest.step_bytes {
            return writer.finish(Some(Bytes::copy_from_slice(key)));
        }
        writer.add_entry(key, entry)?;
        let counter = if entry.get_live_value(time).is_some() { &mut live_bytes } else { &mut garbage_bytes };
        *counter += measure_entry(key, entry);
        progress.add_bytes(measure_entry(key, entry) as u64);
        let shadowed_bytes = cursor.advance()?;
        garbage_bytes += shadowed_bytes;
        progress.add_work((shadowed_bytes / GARBAGE_COST_DIVISOR) as u64);
    }
    Ok(RunExtension::default())
}
