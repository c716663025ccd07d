//! The cases with many subscribers.

use std::io::Write;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ssc_client::build_call;
use ssc_types::{GroupId, ReplicaId};
use tokio::task::JoinSet;
use tokio::time::{interval, sleep};

use crate::cluster::{Cluster, Process, build_service_name};
use crate::histogram::Histogram;
use crate::subscribers::{Report, get_wall_time_ms};

const SUBSCRIBERS_PER_GATEWAY: usize = 10_000;
const CONNECTIONS_PER_S: usize = 5000;
const MAX_UPDATES_PER_S: u32 = 100;
const PADDING_BYTES: usize = 100;

#[derive(clap::Args)]
pub struct FanOutOptions {
    subscriber_count: usize,
    /// The events per second of each phase
    #[arg(required = true)]
    rates: Vec<u32>,
    #[arg(long, default_value_t = 10)]
    duration_s: u32,
    /// The cores of the gateways, as for taskset
    #[arg(long)]
    gateway_cores: Option<String>,
}

#[derive(clap::Args)]
pub struct LeaseOptions {
    /// Each has one subscriber for each of 10,000 services
    gateway_count: usize,
    #[arg(long, default_value_t = 30)]
    duration_s: u64,
}

/// Gateways, each with a process of subscribers.
struct Audience {
    subscribers: Vec<Process>,
    gateways: Vec<Process>,
    empty_memory_bytes: f64,
}

impl Audience {
    /// Returns once all subscribers are admitted.
    async fn connect(cluster: &Cluster, count: usize, service_count: usize, cores: Option<&str>) -> Result<Self> {
        let gateway_count = count.div_ceil(SUBSCRIBERS_PER_GATEWAY);
        let mut audience = Self { subscribers: Vec::new(), gateways: Vec::new(), empty_memory_bytes: 0.0 };
        for index in 0..gateway_count {
            let (gateway, address) = cluster.start_gateway(cores)?;
            audience.empty_memory_bytes += gateway.read_memory_bytes("RssAnon");
            audience.gateways.push(gateway);
            let numbers = [(count + index) / gateway_count, service_count, 1000 * count / CONNECTIONS_PER_S];
            let mut command = Command::new(std::env::current_exe()?);
            command.args(["subscribe", &address.to_string()]).args(numbers.map(|number| number.to_string()));
            audience.subscribers.push(Process::start(&mut command)?);
        }
        let (start_time, mut start_count) = (Instant::now(), 0);
        while start_count < count as u64 {
            ensure!(start_time.elapsed().as_secs() < 120, "only {start_count} of {count} subscribers are admitted");
            sleep(Duration::from_millis(500)).await;
            start_count += audience.take_report()?.start_count;
        }
        Ok(audience)
    }

    fn take_report(&mut self) -> Result<Report> {
        let mut total = Report::default();
        for process in &mut self.subscribers {
            writeln!(process.child.stdin.as_mut().expect("it is piped"))?;
            let report: Report = process.read_json()?;
            total.latencies.add_histogram(&report.latencies);
            total.start_count += report.start_count;
            total.close_count += report.close_count;
            total.gap_count += report.gap_count;
        }
        Ok(total)
    }

    fn read_cpu_s(&self) -> f64 {
        self.gateways.iter().map(Process::read_cpu_s).sum()
    }

    fn read_added_memory_bytes(&self) -> f64 {
        self.gateways.iter().map(|gateway| gateway.read_memory_bytes("RssAnon")).sum::<f64>() - self.empty_memory_bytes
    }
}

/// Returns the number of the events and the latencies of their updates.
async fn emit_events(cluster: &Cluster, events_per_s: u32, duration_s: u32) -> Result<(u64, Histogram)> {
    let updates_per_s = events_per_s.min(MAX_UPDATES_PER_S);
    let (event_count, mut timer) = (events_per_s / updates_per_s, interval(Duration::from_secs(1) / updates_per_s));
    let (mut updates, mut latencies) = (JoinSet::new(), Histogram::default());
    for _ in 0..updates_per_s * duration_s {
        let send_time = timer.tick().await;
        let text = format!("T{}{}", get_wall_time_ms(), "x".repeat(PADDING_BYTES));
        let call = build_call(&build_service_name(0), "emit_events", &(text, 1, event_count))?;
        let (client, key) = (cluster.client.clone(), cluster.key.clone());
        updates.spawn(async move {
            client.update(&key, call).await?.get_reply()?;
            anyhow::Ok(send_time.elapsed())
        });
    }
    for latency in updates.join_all().await {
        latencies.add_samples(latency?.as_millis() as usize, 1);
    }
    Ok((u64::from(event_count) * latencies.count_samples(), latencies))
}

pub async fn measure_fan_out(options: FanOutOptions) -> Result<()> {
    let (cluster, count) = (Cluster::start(4, None, 1).await?, options.subscriber_count);
    let mut audience = Audience::connect(&cluster, count, 1, options.gateway_cores.as_deref()).await?;
    for events_per_s in options.rates {
        let start_cpu_s = audience.read_cpu_s();
        let (event_count, update_latencies) = emit_events(&cluster, events_per_s, options.duration_s).await?;
        sleep(Duration::from_secs(1)).await;
        let Report { latencies, close_count, gap_count, .. } = audience.take_report()?;
        let (cpu_s, delivery_count) = (audience.read_cpu_s() - start_cpu_s, latencies.count_samples());
        println!(
            "{count} subscribers, {events_per_s} events/s: {} undelivered after 1 s, {gap_count} gaps, {close_count} closes, {}; \
             {:.2} µs per delivery, {:.2} cores, {:.1} KB per subscriber; updates {}",
            (event_count * count as u64).saturating_sub(delivery_count),
            latencies.describe_percentiles(),
            1e6 * cpu_s / delivery_count as f64,
            cpu_s / f64::from(options.duration_s),
            audience.read_added_memory_bytes() / 1e3 / count as f64,
            update_latencies.describe_percentiles(),
        );
    }
    Ok(())
}

pub async fn measure_leases(options: LeaseOptions) -> Result<()> {
    let cluster = Cluster::start(1, None, SUBSCRIBERS_PER_GATEWAY).await?;
    let count = options.gateway_count * SUBSCRIBERS_PER_GATEWAY;
    let audience = Audience::connect(&cluster, count, SUBSCRIBERS_PER_GATEWAY, None).await?;
    let read_counters = async || {
        let status = cluster.client.get_details(ReplicaId { group: GroupId(0), member: 0 }).await?;
        anyhow::Ok([status.counters.transaction_count as f64, cluster.supervisor.read_cpu_s(), audience.read_cpu_s()])
    };
    for _ in 0..options.duration_s / 10 {
        let start = read_counters().await?;
        let (_, latencies) = emit_events(&cluster, 10, 10).await?;
        let end = read_counters().await?;
        let [requests_per_s, replica_cores, gateway_cores] = [0, 1, 2].map(|index| (end[index] - start[index]) / 10.0);
        println!(
            "{count} subscribers: {requests_per_s:.0} requests/s, replica {replica_cores:.2} cores, gateways {gateway_cores:.2} cores, \
             {:.1} KB per subscriber; updates {}",
            audience.read_added_memory_bytes() / 1e3 / count as f64,
            latencies.describe_percentiles(),
        );
    }
    Ok(())
}
