//! Copies and verifies the files of the pinned checkpoint of one group.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use ssc_store::StateFile;
use ssc_types::{BACKUP_PART_BYTES, BackupCommand, CheckpointId, Digest};

use crate::ClusterAccess;
use crate::create::Destination;
use crate::source::GroupSource;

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
        // The pin expires while only the store is read, so the tables that need it come first.
        self.copy_tables(missing_tables).await?;
        let find_damage =
            async |(digest, length)| (!self.destination.reuse_file(digest, length).await).then_some((digest, length));
        let results: Vec<_> = stream::iter(listed_tables).map(find_damage).buffered(MIN_WORKER_COUNT).collect().await;
        self.copy_tables(results.into_iter().flatten().collect()).await?;
        Ok(size_bytes)
    }

    async fn copy_tables(&self, tables: Vec<(Digest, u64)>) -> Result<()> {
        let queue = RefCell::new(VecDeque::from(tables));
        let workers =
            (0..self.source.member_count.max(MIN_WORKER_COUNT)).map(|rotation| self.run_worker(rotation, &queue));
        let failed_tables = try_join_all(workers).await?.concat();
        for (digest, length) in failed_tables.into_iter().chain(queue.take()) {
            self.copy_from_any_member(digest, length).await?;
        }
        Ok(())
    }

    /// Copies tables of `queue` from the member at `rotation`, and returns those for which that has failed.
    async fn run_worker(
        &self,
        rotation: usize,
        queue: &RefCell<VecDeque<(Digest, u64)>>,
    ) -> Result<Vec<(Digest, u64)>> {
        let (mut failed_tables, mut failure_count) = (Vec::new(), 0);
        let take_table = || queue.borrow_mut().pop_front();
        while failure_count < MAX_FAILURE_COUNT
            && let Some((digest, length)) = take_table()
        {
            let _permit = self.destination.file_permits.acquire().await?;
            if let Ok(file) = self.fetch_file(rotation, digest, length).await {
                self.destination.write_file(digest, file.get_bytes().clone()).await?;
                failure_count = 0;
            } else {
                failed_tables.push((digest, length));
                failure_count += 1;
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

    async fn fetch_file(&self, rotation: usize, digest: Digest, min_length: u64) -> Result<StateFile> {
        let read_part = |offset: u64| {
            let expected_bytes = min_length.saturating_sub(offset).min(BACKUP_PART_BYTES as u64);
            self.source.run_command(rotation, BackupCommand::ReadFile { digest, offset }, expected_bytes)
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
