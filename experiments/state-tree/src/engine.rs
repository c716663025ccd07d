//! The two engines behind one interface.

use std::hint::black_box;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::{Arc, mpsc};

use anyhow::Result;
use bytes::Bytes;
use ssc_store::{BlockInfo, OsFileSystem, StateTree, TreeJob, TreeJobResult, TreeSettings};
use ssc_types::{Direction, Limits, StateRead, StateWrite, Timestamp};

pub trait Engine {
    fn get(&self, key: &[u8]) -> Result<Option<usize>>;
    /// Reads the last `count` entries of a range, and returns how many there were.
    fn scan_latest(&self, start: &[u8], end: &[u8], count: usize) -> Result<usize>;
    fn put(&mut self, key: &[u8], value: &[u8], is_new: bool) -> Result<()>;
    fn delete(&mut self, key: &[u8]) -> Result<()>;
    fn finish_block(&mut self) -> Result<()>;
    fn describe_state(&self) -> String;
}

/// The state tree, with one thread for urgent jobs and one for merges, as in a node.
pub struct Tree {
    pub tree: StateTree,
    lanes: [mpsc::Sender<TreeJob>; 2],
    results: mpsc::Receiver<TreeJobResult>,
    running_job_count: usize,
}

impl Tree {
    pub fn open(path: &Path, cache_bytes: u64) -> Result<Self> {
        let settings = TreeSettings { cache_bytes, ..TreeSettings::default() };
        let tree = StateTree::open(Arc::new(OsFileSystem::open(path)?), settings, &Limits::default())?;
        let (result_sender, results) = mpsc::channel();
        let lanes = [result_sender.clone(), result_sender].map(|results| {
            let (sender, jobs) = mpsc::channel::<TreeJob>();
            std::thread::spawn(move || jobs.into_iter().all(|job| results.send(job.run()).is_ok()));
            sender
        });
        let mut engine = Self { tree, lanes, results, running_job_count: 0 };
        engine.begin_block()?;
        Ok(engine)
    }

    /// Starts jobs and handles their results, and blocks for as long as `should_wait` returns true.
    fn run_jobs(&mut self, should_wait: impl Fn(&Self) -> bool) -> Result<()> {
        loop {
            while let Some(job) = self.tree.poll_job() {
                self.running_job_count += 1;
                self.lanes[usize::from(job.is_urgent())].send(job).expect("lanes outlive the tree");
            }
            let result = if should_wait(self) { self.results.recv().ok() } else { self.results.try_recv().ok() };
            let Some(result) = result else { return Ok(()) };
            self.running_job_count -= 1;
            self.tree.handle_job_result(result)?;
        }
    }

    pub fn wait_until_idle(&mut self) -> Result<()> {
        self.run_jobs(|engine| engine.running_job_count > 0)
    }

    fn begin_block(&mut self) -> Result<()> {
        self.run_jobs(|engine| !engine.tree.is_ready_for_block())?;
        let height = self.tree.get_height() + 1;
        self.tree.begin_block(BlockInfo { height, time: Timestamp(height), log_bytes: 0, executes_nothing: false });
        Ok(())
    }
}

impl Engine for Tree {
    fn get(&self, key: &[u8]) -> Result<Option<usize>> {
        Ok(self.tree.get(key)?.map(|value| value.len()))
    }

    fn scan_latest(&self, start: &[u8], end: &[u8], count: usize) -> Result<usize> {
        let mut visited_count = 0;
        self.tree.scan(start, end, Direction::Reverse, &mut |key, value| {
            black_box((key, value));
            visited_count += 1;
            if visited_count < count { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        Ok(visited_count)
    }

    fn put(&mut self, key: &[u8], value: &[u8], is_new: bool) -> Result<()> {
        let value = Bytes::copy_from_slice(value);
        if is_new {
            self.tree.put_new(key, value)
        } else {
            self.tree.put(key, value)
        }
        Ok(())
    }

    fn delete(&mut self, key: &[u8]) -> Result<()> {
        self.tree.delete(key);
        Ok(())
    }

    fn finish_block(&mut self) -> Result<()> {
        self.tree.finish_block();
        self.tree.commit_block(self.tree.get_height(), Bytes::new());
        self.begin_block()
    }

    fn describe_state(&self) -> String {
        let statistics = self.tree.get_statistics();
        let (table_mb, written_mb) = (statistics.table_bytes / 1_000_000, statistics.written_bytes / 1_000_000);
        format!("{table_mb} MB in {} runs, {written_mb} MB written", statistics.run_count)
    }
}

/// fjall with the same memtable size and threads, no compression, and a journal that is never synced.
/// Filters and indexes are partitioned on all levels, because whole ones thrash a small cache.
pub struct Fjall {
    _database: fjall::Database,
    keyspace: fjall::Keyspace,
}

impl Fjall {
    pub fn open(path: &Path, cache_bytes: u64) -> Result<Self> {
        let database = fjall::Database::builder(path)
            .cache_size(cache_bytes)
            .worker_threads(2)
            .manual_journal_persist(true)
            .open()?;
        let keyspace = database.keyspace("state", || {
            fjall::KeyspaceCreateOptions::default()
                .max_memtable_size(Limits::default().flush_bytes)
                .manual_journal_persist(true)
                .filter_block_partitioning_policy(fjall::config::PartitioningPolicy::all(true))
                .index_block_partitioning_policy(fjall::config::PartitioningPolicy::all(true))
                .data_block_compression_policy(fjall::config::CompressionPolicy::disabled())
        })?;
        Ok(Self { _database: database, keyspace })
    }
}

impl Engine for Fjall {
    fn get(&self, key: &[u8]) -> Result<Option<usize>> {
        Ok(self.keyspace.get(key)?.map(|value| value.len()))
    }

    fn scan_latest(&self, start: &[u8], end: &[u8], count: usize) -> Result<usize> {
        let mut entries = self.keyspace.range(start..end).rev().take(count);
        entries.try_fold(0, |visited_count, entry| Ok(black_box(entry.into_inner()).map(|_| visited_count + 1)?))
    }

    fn put(&mut self, key: &[u8], value: &[u8], _: bool) -> Result<()> {
        Ok(self.keyspace.insert(key, value)?)
    }

    fn delete(&mut self, key: &[u8]) -> Result<()> {
        Ok(self.keyspace.remove_weak(key)?)
    }

    fn finish_block(&mut self) -> Result<()> {
        Ok(())
    }

    fn describe_state(&self) -> String {
        format!("{} MB", self.keyspace.disk_space() / 1_000_000)
    }
}
