//! The operations that services and execution send to the state.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cpu_time::ProcessTime;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;

use crate::engine::Engine;

const VALUE_BYTES: usize = 200;
const OPERATIONS_PER_BLOCK: usize = 500;
const SERVICE_COUNT: u64 = 600;
const LOG_COUNT: u64 = 1000;

fn build_key(kind: u8, service: u64, field: &[u8; 5], index: u64) -> [u8; 16] {
    let mut key = [kind; 16];
    key[1..3].copy_from_slice(&(service as u16).to_le_bytes());
    key[3..8].copy_from_slice(field);
    key[8..].copy_from_slice(&index.to_be_bytes());
    key
}

fn scatter_index(index: u64) -> u64 {
    index.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

fn build_record_key(index: u64) -> [u8; 16] {
    build_key(0x40, index % SERVICE_COUNT, b"pages", scatter_index(index))
}

fn build_log_key(log: u64, index: u64) -> [u8; 16] {
    build_key(0x40, log, b"feeds", index)
}

/// Returns the key of a request record: its expiry, then its ID.
fn build_request_key(index: u64) -> [u8; 41] {
    let mut key = [0x06; 41];
    key[1..9].copy_from_slice(&(index / 25).to_be_bytes());
    key[9..17].copy_from_slice(&scatter_index(index).to_be_bytes());
    key
}

pub struct Traffic<'a> {
    engine: &'a mut dyn Engine,
    key_count: u64,
    random: SmallRng,
    log_lengths: Vec<u64>,
}

impl<'a> Traffic<'a> {
    pub fn new(engine: &'a mut dyn Engine, key_count: u64) -> Self {
        Self { engine, key_count, random: SmallRng::from_os_rng(), log_lengths: vec![0; LOG_COUNT as usize] }
    }

    fn draw_indices(&mut self, count: u64, range: u64, is_skewed: bool) -> Vec<u64> {
        let zipf = Zipf::new(range as f64, if is_skewed { 0.99 } else { 0.0 }).expect("the range is not empty");
        (0..count).map(|_| self.random.sample(zipf) as u64 - 1).collect()
    }

    fn put_random(&mut self, key: &[u8], is_new: bool) -> Result<()> {
        let mut value = [0; VALUE_BYTES];
        self.random.fill(&mut value);
        self.engine.put(key, &value, is_new)
    }

    fn append_entry(&mut self, log: u64) -> Result<()> {
        self.log_lengths[log as usize] += 1;
        self.put_random(&build_log_key(log, self.log_lengths[log as usize]), false)
    }

    /// Prints the wall time of the calling thread and the CPU time of all threads per operation.
    fn measure(&mut self, name: &str, inputs: &[u64], run: impl Fn(&mut Self, u64) -> Result<()>) -> Result<()> {
        let (start, cpu_start, mut slowest_block) = (Instant::now(), ProcessTime::now(), Duration::ZERO);
        for block in inputs.chunks(OPERATIONS_PER_BLOCK) {
            let block_start = Instant::now();
            block.iter().try_for_each(|input| run(self, *input))?;
            self.engine.finish_block()?;
            slowest_block = slowest_block.max(block_start.elapsed());
        }
        let [wall_us, cpu_us] =
            [start.elapsed(), cpu_start.elapsed()].map(|time| time.as_secs_f64() * 1e6 / inputs.len() as f64);
        let (slowest_ms, state) = (slowest_block.as_secs_f64() * 1e3, self.engine.describe_state());
        println!("{name:<20} {wall_us:6.2} us wall {cpu_us:6.2} us CPU  slowest block {slowest_ms:6.1} ms  {state}");
        Ok(())
    }

    /// Writes every key once, and appends to a log after every tenth.
    pub fn load_keys(&mut self) -> Result<()> {
        let inputs: Vec<u64> = (0..self.key_count).collect();
        self.measure("load", &inputs, |traffic, index| {
            traffic.put_random(&build_record_key(index), false)?;
            if index % 10 == 0 { traffic.append_entry(index / 10 % LOG_COUNT) } else { Ok(()) }
        })
    }

    pub fn overwrite_keys(&mut self, name: &str, count: u64, is_skewed: bool) -> Result<()> {
        let inputs = self.draw_indices(count, self.key_count, is_skewed);
        self.measure(name, &inputs, |traffic, index| traffic.put_random(&build_record_key(index), false))
    }

    fn read_keys(&mut self, name: &str, inputs: &[u64]) -> Result<()> {
        self.measure(name, inputs, |traffic, index| {
            ensure!(traffic.engine.get(&build_record_key(index))? == Some(VALUE_BYTES), "key {index} is missing");
            Ok(())
        })
    }

    fn scan_logs(&mut self, name: &str, count: u64, is_skewed: bool) -> Result<()> {
        let inputs = self.draw_indices(count, LOG_COUNT, is_skewed);
        self.measure(name, &inputs, |traffic, log| {
            let entry_count = traffic.engine.scan_latest(&build_log_key(log, 0), &build_log_key(log, u64::MAX), 10)?;
            ensure!(
                entry_count as u64 == traffic.log_lengths[log as usize].min(10),
                "log {log} has {entry_count} entries"
            );
            Ok(())
        })
    }

    pub fn run_all(&mut self, count: u64) -> Result<()> {
        self.load_keys()?;
        self.overwrite_keys("put uniform", 2 * count, false)?;
        self.overwrite_keys("put zipf", 2 * count, true)?;
        for (name, is_skewed) in [("warm-up", false), ("get uniform", false), ("get zipf", true)] {
            let inputs = self.draw_indices(2 * count, self.key_count, is_skewed);
            self.read_keys(name, &inputs)?;
        }
        let inputs = self.draw_indices(count, LOG_COUNT, true);
        self.measure("append zipf", &inputs, Self::append_entry)?;
        self.scan_logs("latest 10 uniform", count / 4, false)?;
        self.scan_logs("latest 10 zipf", count / 4, true)?;
        let inputs: Vec<u64> = (0..count).collect();
        self.measure("request miss + put", &inputs, |traffic, index| {
            ensure!(traffic.engine.get(&build_request_key(index))?.is_none(), "request {index} exists");
            traffic.engine.put(&build_request_key(index), &[0; 40], false)
        })?;
        self.measure("put_new + delete", &inputs, |traffic, index| {
            let build_call_key = |index| build_key(0x33, index % SERVICE_COUNT, b"calls", index);
            traffic.put_random(&build_call_key(index), true)?;
            index.checked_sub(2000).map_or(Ok(()), |earlier| traffic.engine.delete(&build_call_key(earlier)))
        })
    }
}
