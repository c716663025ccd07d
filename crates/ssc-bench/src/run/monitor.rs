//! Polls the status of the replicas, and accumulates their resource use across restarts.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use ssc_client::Client;
use ssc_types::{GroupId, Height, QueueStatus, ReplicaDetails, ReplicaId, TrafficCounters, View};
use tokio::task::JoinSet;

use crate::history::PhaseUsage;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// How long a sample waits for a replica that is paused or cut off.
const STATUS_TIMEOUT: Duration = Duration::from_millis(300);
/// The number of data directories that one sample measures, in rotation.
const DIRECTORIES_PER_SAMPLE: usize = 8;

/// The counters of one replica since the start of its process.
#[derive(Clone, Copy)]
struct CounterSample {
    cpu_time_us: u64,
    slice_count: u64,
    traffic: TrafficCounters,
}

impl CounterSample {
    /// Adds the increase since `previous` to `usage`. A counter below its previous value is that of a restarted process.
    fn add_increase(self, previous: Self, usage: &mut PhaseUsage) {
        let compute_increase = |value: u64, previous_value| value.checked_sub(previous_value).unwrap_or(value);
        usage.replica_cpu_us += compute_increase(self.cpu_time_us, previous.cpu_time_us);
        usage.slice_count += compute_increase(self.slice_count, previous.slice_count);
        let routes = self.traffic.list_routes().into_iter().zip(previous.traffic.list_routes());
        for ((_, total), ((_, current), (_, previous))) in usage.traffic.list_routes_mut().into_iter().zip(routes) {
            total.packet_count += compute_increase(current.packet_count, previous.packet_count);
            total.bytes += compute_increase(current.bytes, previous.bytes);
        }
    }
}

#[derive(Default)]
struct Totals {
    counter_samples: BTreeMap<ReplicaId, CounterSample>,
    positions: BTreeMap<GroupId, (View, Height)>,
    usage: PhaseUsage,
    max_rss_bytes: u64,
    /// The time of each sample, and the largest resident memory in it.
    rss_samples: Vec<(Instant, u64)>,
    peak_queues: Vec<QueueStatus>,
    next_directory_index: usize,
}

impl Totals {
    fn add_details(&mut self, ReplicaDetails { status, counters, process, traffic, queues, .. }: &ReplicaDetails) {
        let sample = CounterSample {
            cpu_time_us: process.cpu_time_us,
            slice_count: counters.sent_slice_count,
            traffic: *traffic,
        };
        if let Some(previous) = self.counter_samples.insert(status.replica, sample) {
            sample.add_increase(previous, &mut self.usage);
        }
        let (view, height) = self.positions.entry(status.replica.group).or_insert((status.view, status.height));
        self.usage.view_change_count += status.view.saturating_sub(*view);
        self.usage.block_count += status.height.saturating_sub(*height);
        (*view, *height) = (status.view.max(*view), status.height.max(*height));
        self.usage.max_rss_bytes = self.usage.max_rss_bytes.max(process.max_rss_bytes);
        self.max_rss_bytes = self.max_rss_bytes.max(process.max_rss_bytes);
        for queue in queues {
            match self.peak_queues.iter_mut().find(|peak| peak.name == queue.name) {
                Some(peak) => (peak.count, peak.bytes) = (peak.count.max(queue.count), peak.bytes.max(queue.bytes)),
                None => self.peak_queues.push(queue.clone()),
            }
        }
    }
}

/// Observes all replicas of a cluster.
pub struct Monitor {
    client: Client,
    replicas: Vec<ReplicaId>,
    data_paths: Vec<PathBuf>,
    totals: Mutex<Totals>,
}

impl Monitor {
    pub fn new(client: Client, data_paths: Vec<PathBuf>) -> Arc<Self> {
        let replicas = client.get_registry().iter_replicas().map(|(replica, _)| replica).collect();
        Arc::new(Self { client, replicas, data_paths, totals: Mutex::default() })
    }

    /// Returns the details of those of `replicas` that answer in time.
    pub async fn fetch_details(&self, replicas: impl IntoIterator<Item = ReplicaId>) -> Vec<ReplicaDetails> {
        let mut requests = JoinSet::new();
        for replica in replicas {
            let client = self.client.clone();
            requests.spawn(async move {
                tokio::time::timeout(STATUS_TIMEOUT, client.get_details(replica)).await.ok()?.ok()
            });
        }
        requests.join_all().await.into_iter().flatten().collect()
    }

    /// Samples all replicas, and returns the usage since the previous call.
    pub async fn take_usage(&self) -> PhaseUsage {
        self.sample_replicas().await;
        std::mem::take(&mut self.totals.lock().expect("no holder panics").usage)
    }

    pub fn get_max_rss_bytes(&self) -> u64 {
        self.totals.lock().expect("no holder panics").max_rss_bytes
    }

    pub fn get_peak_queues(&self) -> Vec<QueueStatus> {
        self.totals.lock().expect("no holder panics").peak_queues.clone()
    }

    /// Returns, for each second from `start` to `end`, the largest resident memory in the newest sample up to its end.
    pub fn list_rss_by_second(&self, start: Instant, end: Instant) -> Vec<u64> {
        let samples = &self.totals.lock().expect("no holder panics").rss_samples;
        let find_sample = |second| {
            let count = samples.partition_point(|(time, _)| *time <= start + Duration::from_secs(second));
            samples[..count].last().map_or(0, |(_, rss_bytes)| *rss_bytes)
        };
        (1..=(end - start).as_secs_f64().ceil() as u64).map(find_sample).collect()
    }

    /// Returns the usage of each phase of a run that starts at `start`, after the last one has ended.
    pub async fn measure_phases(self: Arc<Self>, start: Instant, phase_ends_us: Vec<u64>) -> Vec<PhaseUsage> {
        let (mut usages, mut previous_cpu_us) = (Vec::new(), get_process_cpu_us());
        for end in phase_ends_us.into_iter().map(|end_us| start + Duration::from_micros(end_us)) {
            while Instant::now() + SAMPLE_INTERVAL + STATUS_TIMEOUT < end {
                tokio::time::sleep(SAMPLE_INTERVAL).await;
                self.sample_replicas().await;
            }
            tokio::time::sleep_until(end.into()).await;
            let cpu_us = get_process_cpu_us();
            usages.push(PhaseUsage { generator_cpu_us: cpu_us - previous_cpu_us, ..self.take_usage().await });
            previous_cpu_us = cpu_us;
        }
        usages
    }

    async fn sample_replicas(&self) {
        let samples = self.fetch_details(self.replicas.iter().copied()).await;
        let first_index = self.totals.lock().expect("no holder panics").next_directory_index;
        let paths = self.data_paths.iter().cycle().skip(first_index);
        let paths = Vec::from_iter(paths.take(DIRECTORIES_PER_SAMPLE.min(self.data_paths.len())).cloned());
        let sizes = tokio::task::spawn_blocking(move || paths.iter().map(|path| measure_directory_bytes(path)).max());
        let disk_bytes = sizes.await.ok().flatten().unwrap_or(0);

        let mut totals = self.totals.lock().expect("no holder panics");
        totals.next_directory_index = (first_index + DIRECTORIES_PER_SAMPLE) % self.data_paths.len().max(1);
        totals.usage.max_disk_bytes = totals.usage.max_disk_bytes.max(disk_bytes);
        samples.iter().for_each(|details| totals.add_details(details));
        if let Some(rss_bytes) = samples.iter().map(|details| details.process.rss_bytes).max() {
            totals.rss_samples.push((Instant::now(), rss_bytes));
        }
    }
}

/// Returns the total length of the files in `path`, ignoring those that are deleted meanwhile.
fn measure_directory_bytes(path: &Path) -> u64 {
    let entries = std::fs::read_dir(path).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.metadata().ok()).map(|metadata| metadata.len()).sum()
}

fn get_process_cpu_us() -> u64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}
