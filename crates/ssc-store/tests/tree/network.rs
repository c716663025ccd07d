//! Moves the messages of a state sync between a requester and simulated peers.

use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ssc_store::{BlobPart, MemoryFileSystem, StateSync, StoreError, SyncJob, SyncJobResult, SyncResponse};
use ssc_types::{MemberIndex, MonotonicTime};

use crate::harness::Replica;

const TICK: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    Honest,
    /// Flips a bit of each response.
    Corrupting,
    /// Sends the right bytes for another offset.
    Misaddressing,
    /// Claims to have nothing.
    Denying,
    Silent,
    /// Answers just before the timeout.
    Slow,
    /// Often loses its connection, with the open requests.
    Disconnecting,
}

/// All peers answer from the files of one source replica.
pub struct Network {
    pub now: MonotonicTime,
    /// The number of responses that arrive per tick.
    pub responses_per_tick: usize,
    pub received_bytes: u64,
    /// The file system of the requester and its write rate in bytes per second, if that is limited.
    pub disk: Option<(MemoryFileSystem, u64)>,
    /// The round trip and the rate in bytes per second of the link that all peers share, if it is modeled.
    pub link: Option<(Duration, u64)>,
    link_idle_time: MonotonicTime,
    /// The results of the running jobs, with the times at which they end.
    job_results: Vec<(MonotonicTime, SyncJobResult)>,
    disk_idle_time: MonotonicTime,
    behaviors: Vec<Behavior>,
    in_flight: Vec<(MonotonicTime, MemberIndex, SyncResponse)>,
    random: ChaCha8Rng,
}

impl Network {
    pub fn new(behaviors: &[Behavior], seed: u64) -> Self {
        let (behaviors, random) = (behaviors.to_vec(), ChaCha8Rng::seed_from_u64(seed));
        Self {
            now: Duration::ZERO,
            responses_per_tick: usize::MAX,
            received_bytes: 0,
            disk: None,
            link: None,
            link_idle_time: Duration::ZERO,
            job_results: Vec::new(),
            disk_idle_time: Duration::ZERO,
            behaviors,
            in_flight: Vec::new(),
            random,
        }
    }

    pub fn run_tick(&mut self, sync: &mut StateSync, source: &mut Replica) -> Result<(), StoreError> {
        self.now += TICK;
        sync.handle_timeout(self.now);
        let jobs = Vec::from_iter(std::iter::from_fn(|| sync.poll_job()));
        for (peer, behavior) in (0..).zip(self.behaviors.clone()) {
            if behavior == Behavior::Disconnecting && self.random.random_bool(0.3) {
                self.in_flight.retain(|(_, sender, _)| *sender != peer);
                sync.handle_peer_disconnected(peer);
            }
            while let Some(request) = sync.poll_request(peer, self.now) {
                let response = source.tree.serve_sync_request(self.now, 0, request).run();
                self.send_response(peer, behavior, response);
            }
        }
        for (_, peer, response) in
            self.in_flight.extract_if(.., |(time, ..)| *time <= self.now).take(self.responses_per_tick)
        {
            self.received_bytes += response.data.as_ref().map_or(0, |data| data.len() as u64);
            sync.handle_response(peer, self.now, response);
        }
        jobs.into_iter().for_each(|job| self.run_job(job));
        let mut results = self.job_results.extract_if(.., |(end_time, _)| *end_time <= self.now);
        results.try_for_each(|(_, result)| sync.handle_job_result(self.now, result))
    }

    fn run_job(&mut self, job: SyncJob) {
        let compute_busy_ms = || self.disk.as_ref().map_or(0, |(disk, rate)| 1000 * disk.get_written_bytes() / rate);
        let start_ms = compute_busy_ms();
        let result = job.run();
        self.disk_idle_time = self.disk_idle_time.max(self.now) + Duration::from_millis(compute_busy_ms() - start_ms);
        self.job_results.push((self.disk_idle_time, result));
    }

    fn send_response(&mut self, peer: MemberIndex, behavior: Behavior, mut response: SyncResponse) {
        let mut delay = TICK * self.random.random_range(0..3);
        match (behavior, &mut response.part, &mut response.data) {
            (Behavior::Silent, ..) => return,
            (Behavior::Slow, ..) => delay = Duration::from_millis(2900),
            (Behavior::Denying, _, data) => *data = None,
            (Behavior::Corrupting, _, Some(data)) => {
                let mut corrupted = data.to_vec();
                corrupted[self.random.random_range(0..data.len())] ^= 1;
                *data = Bytes::from(corrupted);
            }
            (Behavior::Misaddressing, BlobPart::Chunk { offset, length, .. }, _) => *offset += u64::from(*length),
            _ => {}
        }
        if let Some((round_trip, bytes_per_s)) = self.link {
            let byte_count = response.data.as_ref().map_or(0, |data| data.len() as u64);
            self.link_idle_time =
                self.link_idle_time.max(self.now) + Duration::from_micros(1_000_000 * byte_count / bytes_per_s);
            delay += self.link_idle_time - self.now + round_trip;
        }
        self.in_flight.push((self.now + delay, peer, response));
    }

    pub fn complete_sync(&mut self, sync: &mut StateSync, source: &mut Replica) {
        let deadline = self.now + Duration::from_secs(120);
        while !sync.is_complete() {
            assert!(self.now < deadline, "the sync is stuck at {:?}", sync.get_progress());
            self.run_tick(sync, source).unwrap();
        }
    }
}
