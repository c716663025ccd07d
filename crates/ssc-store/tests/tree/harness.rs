//! A reference history of random blocks, and a replica that executes it with random job timing.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ssc_store::{BlockInfo, BlockSummary, FileSystem, MemoryFileSystem, StateTree, StoreError, TreeJob, TreeSettings};
use ssc_types::{Direction, Height, Limits, MemoryState, StateError, StateRead, StateWrite, Timestamp};

pub const MAX_UNCOMMITTED_BLOCKS: u64 = 4;
pub const MAX_KEY: &[u8] = &[0xff; 4];

pub type Entries = Vec<(Vec<u8>, Vec<u8>)>;

#[derive(Clone)]
pub enum Operation {
    Put(Bytes),
    PutNew(Bytes),
    PutExpiring(Bytes, Timestamp),
    Delete,
}

#[derive(Clone)]
pub struct Block {
    pub info: BlockInfo,
    pub writes: Vec<(Vec<u8>, Operation)>,
}

pub fn apply_write(state: &mut impl StateWrite, key: &[u8], operation: &Operation) {
    match operation.clone() {
        Operation::Put(value) => state.put(key, value),
        Operation::PutNew(value) => state.put_new(key, value),
        Operation::PutExpiring(value, expiry) => state.put_expiring(key, value, expiry),
        Operation::Delete => state.delete(key),
    }
}

pub fn generate_value(random: &mut ChaCha8Rng, length: usize) -> Bytes {
    let mut value = vec![0; length];
    random.fill(&mut value[..]);
    value.into()
}

/// Returns a hot, cold, long, short or increasing key.
pub fn generate_key(random: &mut ChaCha8Rng, height: Height) -> Vec<u8> {
    match random.random_range(0..10) {
        0..2 => vec![1, random.random_range(0..8)],
        2..5 => [&[2][..], &random.random_range(0..3000u16).to_be_bytes()].concat(),
        5 => [&[3; 150][..], &[random.random()]].concat(),
        6 => (0..random.random_range(0..4)).map(|_| random.random_range(0..4)).collect(),
        _ => [&[4][..], &(height - random.random_range(0..=height.min(2))).to_be_bytes(), &[random.random_range(0..4)]]
            .concat(),
    }
}

/// Generates the block at `height`, and applies it to `state`.
pub fn generate_block(random: &mut ChaCha8Rng, height: Height, state: &mut MemoryState) -> Block {
    // The pauses let block time take and name checkpoints.
    let (time, executes_nothing) = (Timestamp(10 * height + 100_000 * (height / 70)), random.random_bool(0.05));
    state.set_time(time);
    let mut writes = Vec::new();
    for _ in 0..if executes_nothing { 0 } else { random.random_range(0..24) } {
        let length = if random.random_bool(0.01) { 3000 } else { random.random_range(0..60) };
        let (key, value) = (generate_key(random, height), generate_value(random, length));
        let operation = match random.random_range(0..10) {
            0..2 => Operation::Delete,
            2..4 => Operation::PutExpiring(value, time.add_ms(10 * random.random_range(0..60))),
            4..7 if state.get(&key).unwrap().is_none() => Operation::PutNew(value),
            _ => Operation::Put(value),
        };
        apply_write(state, &key, &operation);
        writes.push((key, operation));
    }
    Block { info: BlockInfo { height, time, log_bytes: random.random_range(0..2000), executes_nothing }, writes }
}

pub fn scan_entries(
    state: &impl StateRead,
    start: &[u8],
    end: &[u8],
    direction: Direction,
    limit: usize,
) -> Result<Entries, StateError> {
    let mut entries = Vec::new();
    state.scan(start, end, direction, &mut |key, value| {
        entries.push((key.to_vec(), value.to_vec()));
        if entries.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    Ok(entries)
}

pub fn scan_all(state: &impl StateRead) -> Result<Entries, StateError> {
    scan_entries(state, &[], MAX_KEY, Direction::Forward, usize::MAX)
}

/// Compares random gets and scans.
pub fn compare_reads(tree: &StateTree, expected: &MemoryState, random: &mut ChaCha8Rng) {
    for _ in 0..4 {
        let (start, end) = (generate_key(random, tree.get_height()), generate_key(random, tree.get_height()));
        assert_eq!(tree.get(&start), expected.get(&start), "key {start:?}");
        let direction = if random.random() { Direction::Forward } else { Direction::Reverse };
        let limit = random.random_range(1..30);
        assert_eq!(
            scan_entries(tree, &start, &end, direction, limit),
            scan_entries(expected, &start, &end, direction, limit),
            "{direction:?} scan of {start:?}..{end:?}"
        );
    }
}

pub struct Replica {
    pub file_system: MemoryFileSystem,
    pub tree: StateTree,
    pub limits: Limits,
    pub random: ChaCha8Rng,
    pub jobs: Vec<TreeJob>,
}

impl Replica {
    pub fn open(file_system: &MemoryFileSystem, limits: &Limits, seed: u64) -> Result<Self, StoreError> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let cache_bytes = [0, 10_000, 1 << 20][random.random_range(0..3)];
        let settings = TreeSettings {
            cache_bytes,
            metadata_bytes: cache_bytes / 2,
            max_open_files: random.random_range(1..50),
            ..TreeSettings::default()
        };
        let tree = StateTree::open(Arc::new(file_system.clone()), settings, limits)?;
        Ok(Self { file_system: file_system.clone(), tree, limits: limits.clone(), random, jobs: Vec::new() })
    }

    /// Runs one job, chosen at random. Returns false if there is none.
    pub fn run_job(&mut self) -> Result<bool, StoreError> {
        self.jobs.extend(std::iter::from_fn(|| self.tree.poll_job()));
        if self.jobs.is_empty() {
            return Ok(false);
        }
        let job = self.jobs.swap_remove(self.random.random_range(0..self.jobs.len()));
        self.tree.handle_job_result(job.run()).map(|()| true)
    }

    pub fn run_all_jobs(&mut self) -> Result<(), StoreError> {
        while self.run_job()? {}
        Ok(())
    }

    /// Begins `block` and applies its writes, after running only the jobs that it needs.
    pub fn begin_block(&mut self, block: &Block) -> Result<(), StoreError> {
        while !block.info.executes_nothing && !self.tree.is_ready_for_block() {
            assert!(self.run_job()?, "block {} waits, but no job is runnable", block.info.height);
        }
        self.tree.begin_block(block.info);
        block.writes.iter().for_each(|(key, operation)| apply_write(&mut self.tree, key, operation));
        Ok(())
    }

    fn get_schedule(&self) -> (u64, Option<Timestamp>) {
        (self.tree.get_file_bytes(), self.tree.get_next_work_time())
    }

    pub fn commit_up_to(&mut self, height: Height) {
        for height in self.tree.get_committed_height() + 1..=height {
            self.tree.commit_block(height, height.to_string().into());
        }
    }

    /// Executes and commits `block`, and runs all jobs.
    pub fn apply_block(&mut self, block: &Block) -> Result<BlockSummary, StoreError> {
        self.begin_block(block)?;
        let summary = self.tree.finish_block();
        self.commit_up_to(block.info.height);
        self.run_all_jobs().map(|()| summary)
    }

    /// Executes `history` up to `height` with late commits and jobs, and checks each summary.
    pub fn replay(&mut self, history: &History, height: Height) -> Result<(), StoreError> {
        let job_probability = [0.0, 0.3, 0.9][self.random.random_range(0..3)];
        for height in self.tree.get_height() + 1..=height {
            self.begin_block(&history.blocks[height as usize - 1])?;
            assert_eq!(self.tree.finish_block(), history.summaries[height as usize - 1], "height {height}");
            assert_eq!(self.get_schedule(), history.schedules[height as usize - 1], "height {height}");
            let lag = self.random.random_range(0..MAX_UNCOMMITTED_BLOCKS);
            self.commit_up_to(height.saturating_sub(lag));
            while self.random.random_bool(job_probability) && self.run_job()? {}
        }
        Ok(())
    }

    /// Replays all of `history`, and checks the state and the files.
    pub fn finish_history(&mut self, history: &History) {
        self.replay(history, history.get_height()).unwrap();
        self.commit_up_to(history.get_height());
        self.run_all_jobs().unwrap();
        assert_eq!(scan_all(&self.tree), scan_all(&history.state));
        assert_eq!(self.tree.get_durable_checkpoint(), history.summaries.last().unwrap().checkpoint);
        for (name, contents) in read_state_files(&self.file_system) {
            assert!(history.files.get(&name) == Some(&contents), "{name} differs from the reference");
        }
    }
}

pub fn read_state_files(file_system: &MemoryFileSystem) -> BTreeMap<String, Vec<u8>> {
    let names = file_system.list_files().unwrap().into_iter().filter(|name| name.starts_with("state-"));
    names
        .map(|name| {
            let file = file_system.open_file(&name).unwrap();
            let mut contents = vec![0; file.get_length().unwrap() as usize];
            file.read_at(0, &mut contents).unwrap();
            (name, contents)
        })
        .collect()
}

/// Blocks, and what a replica that commits and runs jobs at once computes from them.
pub struct History {
    pub limits: Limits,
    pub blocks: Vec<Block>,
    pub summaries: Vec<BlockSummary>,
    /// The disk usage and the next work time after each block.
    pub schedules: Vec<(u64, Option<Timestamp>)>,
    pub state: MemoryState,
    /// Every state file that ever existed.
    pub files: BTreeMap<String, Vec<u8>>,
}

impl History {
    pub fn generate(seed: u64, block_count: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let limits = Limits {
            flush_bytes: 1 << random.random_range(10..16),
            flush_log_bytes: 1 << random.random_range(12..16),
            ..Limits::default()
        };
        let mut replica = Replica::open(&MemoryFileSystem::new(), &limits, seed).unwrap();
        let mut history = Self {
            limits,
            blocks: Vec::new(),
            summaries: Vec::new(),
            schedules: Vec::new(),
            state: MemoryState::default(),
            files: BTreeMap::new(),
        };
        for height in 1..=block_count {
            let block = generate_block(&mut random, height, &mut history.state);
            let written_bytes = replica.tree.get_statistics().written_bytes;
            history.summaries.push(replica.apply_block(&block).unwrap());
            history.schedules.push(replica.get_schedule());
            history.blocks.push(block);
            compare_reads(&replica.tree, &history.state, &mut random);
            if replica.tree.get_statistics().written_bytes != written_bytes || height == block_count {
                history.files.extend(read_state_files(&replica.file_system));
            }
        }
        history
    }

    pub fn get_height(&self) -> Height {
        self.blocks.len() as Height
    }

    pub fn advance_state(&self, state: &mut MemoryState, height: Height) {
        let block = &self.blocks[height as usize - 1];
        state.set_time(block.info.time);
        block.writes.iter().for_each(|(key, operation)| apply_write(state, key, operation));
    }

    pub fn compute_state(&self, height: Height) -> MemoryState {
        let mut state = MemoryState::default();
        (1..=height).for_each(|height| self.advance_state(&mut state, height));
        state
    }
}
