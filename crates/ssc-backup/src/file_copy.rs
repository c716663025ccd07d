//! Copies and verifies the files of the pinned checkpoint of one group.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use ssc_store::StateFile;
use ssc_types::{BACKUP_PART_BYTES, BackupCommand, Bytes, CheckpointId, Digest, PinRank};

use crate::ClusterAccess;
use crate::create::Destination;
use crate::source::{GroupSource, SourceFailure};

/// The number of open requests for one file.
const PART_CONCURRENCY: usize = 4;
/// The number of files in progress in a group of one member, so that reads overlap with writes.
const MIN_WORKER_COUNT: usize = 3;
/// After this many consecutive failures, a member is asked only for the files that no other one has sent.
const MAX_FAILURE_COUNT: usize = 2;
/// By how much a file may exceed its known length. It covers a chunk list, and the manifest of about 10 TB.
const MAX_EXCESS_BYTES: u64 = 128 << 20;
/// How long a member may send such bytes.
const EXCESS_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "merges have replaced state file {0}, and the members lack the disk space to keep such files until they are copied; \
     raise --max-bytes-per-s or add disk space"
)]
struct ReplacedFile(Digest);

/// The tables that no worker has taken yet, in the order in which merges replace them.
struct TableQueue {
    tables: RefCell<VecDeque<(Digest, u64)>>,
    /// A table that no member has. The cut then fails, and the workers copy the tables that the next one most likely shares.
    replaced_file: Cell<Option<ReplacedFile>>,
}

impl TableQueue {
    fn take_table(&self) -> Option<(Digest, u64)> {
        let mut tables = self.tables.borrow_mut();
        if self.replaced_file.get().is_some() { tables.pop_back() } else { tables.pop_front() }
    }
}

pub(crate) struct FileCopy<'a, C> {
    pub source: &'a GroupSource<'a, C>,
    pub destination: &'a Destination<'a>,
    /// Selects the member that has pinned the checkpoint.
    pub pin_rotation: usize,
}

impl<C: ClusterAccess> FileCopy<'_, C> {
    /// Copies the files of `checkpoint` of which the store has no intact copy, and returns the size of all its tables.
    pub async fn copy_checkpoint(&self, checkpoint: CheckpointId) -> Result<u64> {
        if checkpoint.height == 0 {
            return Ok(0);
        }
        let tables = self.copy_from_any_member(checkpoint.root, 0).await?.list_tables(checkpoint)?;
        let size_bytes = tables.iter().map(|(_, length)| length).sum();
        let (missing_tables, listed_tables): (Vec<_>, Vec<_>) =
            tables.into_iter().partition(|&(digest, length)| self.destination.add_file(digest, length));
        self.source.missing_bytes.set(Some(missing_tables.iter().map(|(_, length)| length).sum()));
        // Damage is rare, so the members need not keep the listed tables. If a damaged one is replaced, the next cut pins the others.
        self.source.released_files.borrow_mut().extend(listed_tables.iter().map(|(digest, _)| digest));
        self.copy_tables(missing_tables, true).await?;
        let find_damage =
            async |(digest, length)| (!self.destination.reuse_file(digest, length).await).then_some((digest, length));
        let results: Vec<_> = stream::iter(listed_tables).map(find_damage).buffered(MIN_WORKER_COUNT).collect().await;
        self.copy_tables(results.into_iter().flatten().collect(), false).await?;
        Ok(size_bytes)
    }

    /// If `is_pinned`, each table is released once it is copied.
    async fn copy_tables(&self, tables: Vec<(Digest, u64)>, is_pinned: bool) -> Result<()> {
        let queue = TableQueue { tables: RefCell::new(tables.into()), replaced_file: Cell::default() };
        let release_table = |digest| self.source.released_files.borrow_mut().extend(is_pinned.then_some(digest));
        let workers = (0..self.source.member_count.max(MIN_WORKER_COUNT))
            .map(|rotation| self.run_worker(rotation, &queue, &release_table));
        let failed_tables = try_join_all(workers).await?.concat();
        if let Some(cause) = queue.replaced_file.get() {
            return Err(anyhow!(cause).context(SourceFailure(self.source.group)));
        }
        for (digest, length) in failed_tables.into_iter().chain(queue.tables.take()) {
            self.copy_from_any_member(digest, length).await?;
            release_table(digest);
        }
        Ok(())
    }

    /// Copies tables of `queue` from the member at `rotation`, and returns those for which that has failed.
    async fn run_worker(
        &self,
        rotation: usize,
        queue: &TableQueue,
        release_table: &impl Fn(Digest),
    ) -> Result<Vec<(Digest, u64)>> {
        let (mut failed_tables, mut failure_count) = (Vec::new(), 0);
        while failure_count < MAX_FAILURE_COUNT
            && let Some((digest, length)) = queue.take_table()
        {
            let _permit = self.destination.file_permits.acquire().await?;
            match self.fetch_file(rotation, digest, length).await {
                Ok(file) => {
                    self.destination.write_file(digest, file.get_bytes().clone()).await?;
                    release_table(digest);
                    failure_count = 0;
                }
                Err(error) => {
                    queue.replaced_file.update(|known| known.or(error.downcast_ref().copied()));
                    failed_tables.push((digest, length));
                    failure_count += 1;
                }
            }
        }
        Ok(failed_tables)
    }

    async fn copy_from_any_member(&self, digest: Digest, min_length: u64) -> Result<StateFile> {
        let (_permit, mut rotation) = (self.destination.file_permits.acquire().await?, self.pin_rotation);
        let fetch_file = async |rotation| self.fetch_file(rotation, digest, min_length).await;
        let file = self.source.try_members(&mut rotation, fetch_file).await?;
        self.destination.write_file(digest, file.get_bytes().clone()).await.map(|()| file)
    }

    /// Reads a part that exists in the file from any member but the one at `rotation`, and returns it with that member.
    async fn read_from_other_members(&self, rotation: usize, digest: Digest, offset: u64) -> Result<(usize, Bytes)> {
        let (source, mut errors) = (self.source, Vec::new());
        let mut rotations = Vec::from_iter(rotation + 1..rotation + source.member_count);
        rotations.sort_by_key(|rotation| PinRank::new(digest, rotation % source.member_count, source.member_count));
        for rotation in rotations {
            let replica = source.get_replica(rotation);
            // The rate has been charged for the empty answer.
            match source.cluster.run_command(replica, BackupCommand::ReadFile { digest, offset }).await {
                Ok(part) if part.is_empty() => {}
                Ok(part) => return Ok((rotation, part)),
                Err(cause) => errors.push(cause.context(format!("it lacks state file {digest}, and {replica} fails"))),
            }
        }
        // Up to f members may never answer.
        Err(errors.into_iter().nth((source.member_count - 1) / 3).unwrap_or_else(|| ReplacedFile(digest).into()))
    }

    /// Fetches a file from the member at `rotation`, or from others if that one lacks it.
    async fn fetch_file(&self, rotation: usize, digest: Digest, min_length: u64) -> Result<StateFile> {
        let holder_rotation = Cell::new(rotation);
        let read_part = async |offset: u64| {
            let (rotation, expected_bytes) =
                (holder_rotation.get(), min_length.saturating_sub(offset).min(BACKUP_PART_BYTES as u64));
            let part =
                self.source.run_command(rotation, BackupCommand::ReadFile { digest, offset }, expected_bytes).await?;
            // Beyond `min_length`, an empty part can be the end of the file.
            if !part.is_empty() || offset > min_length {
                return Ok(part);
            }
            let (rotation, part) = self.read_from_other_members(rotation, digest, offset).await?;
            holder_rotation.set(rotation);
            anyhow::Ok(part)
        };
        let mut parts =
            stream::iter((0..=min_length).step_by(BACKUP_PART_BYTES)).map(read_part).buffered(PART_CONCURRENCY);
        let mut bytes = Vec::with_capacity(min_length as usize + min_length as usize / 16);
        let mut deadline = None;
        loop {
            let part = match parts.next().await {
                Some(part) => part?,
                None => {
                    let now = self.source.cluster.get_time();
                    ensure!(now < *deadline.get_or_insert(now + EXCESS_TIMEOUT), "state file {digest} does not end");
                    read_part(bytes.len() as u64).await?
                }
            };
            bytes.extend_from_slice(&part);
            if part.len() != BACKUP_PART_BYTES {
                return Ok(StateFile::verify(digest, bytes.into())?);
            }
            ensure!(bytes.len() as u64 <= min_length + MAX_EXCESS_BYTES, "state file {digest} is too long");
        }
    }
}
