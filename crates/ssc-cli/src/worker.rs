//! `ssc worker`.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use serde_json::json;
use ssc_client::SigningKey;
use ssc_node::{BearerToken, MonitoredProcess, serve_monitoring};
use ssc_types::ReplicaPhase;
use ssc_worker::{Endpoint, Worker, WorkerMetrics, load_endpoints};
use tokio::net::TcpListener;

use crate::cluster::ClusterArguments;
use crate::output::{ExitStatus, Printer, print_diagnostic};
use crate::signal::StopSignals;

#[derive(Args)]
pub struct WorkerArguments {
    /// The TOML file with the URL, the secrets and the services of each endpoint
    #[arg(value_name = "CONFIG")]
    config: PathBuf,
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The key that `ssc service add-worker` has registered [default: developer.key beside the cluster file]
    #[arg(long, env = "SSC_KEY", value_name = "FILE")]
    key: Option<PathBuf>,
    /// Serve /metrics and /healthz at this port
    #[arg(long, value_name = "PORT")]
    metrics_port: Option<u16>,
    /// The IP address of that listener
    #[arg(long, value_name = "IP", default_value = "127.0.0.1", requires = "metrics_port")]
    metrics_ip: IpAddr,
    /// The bearer token of /metrics, which is created if it is missing [default: metrics.token beside the cluster file]
    #[arg(long, value_name = "FILE", requires = "metrics_port")]
    metrics_token_file: Option<PathBuf>,
}

struct MonitoredWorker(WorkerMetrics);

impl MonitoredProcess for MonitoredWorker {
    async fn fetch_metrics(&self) -> Result<String, &'static str> {
        Ok(self.0.encode_text())
    }

    async fn fetch_phase(&self) -> Result<ReplicaPhase, &'static str> {
        Ok(ReplicaPhase::Serving)
    }
}

/// Serves the metrics of `worker` if `arguments` has a port, and returns their URL.
async fn start_metrics_server(arguments: &WorkerArguments, worker: &Worker) -> Result<Option<String>> {
    let Some(port) = arguments.metrics_port else { return Ok(None) };
    let default_path = || arguments.cluster.get_path().with_file_name("metrics.token");
    let token = BearerToken::load_or_create(&arguments.metrics_token_file.clone().unwrap_or_else(default_path))?;
    let address = SocketAddr::from((arguments.metrics_ip, port));
    let listener = TcpListener::bind(address).await.with_context(|| format!("cannot serve metrics at {address}"))?;
    let url = format!("http://{}/metrics", listener.local_addr()?);
    tokio::spawn(serve_monitoring(listener, token, MonitoredWorker(worker.get_metrics())));
    Ok(Some(url))
}

pub fn create_worker(endpoints: Vec<Endpoint>, cluster: &ClusterArguments, key: SigningKey) -> Result<Worker> {
    let print_warning = |message: &str| print_diagnostic(format_args!("worker: {message}"));
    Worker::new(endpoints, key, |settings| cluster.create_client(settings), print_warning)
}

pub async fn run_worker(arguments: WorkerArguments, printer: Printer) -> Result<ExitStatus> {
    let mut signals = StopSignals::install()?;
    let (endpoints, key) = (load_endpoints(&arguments.config)?, arguments.cluster.load_key(&arguments.key)?);
    let (endpoint_count, public_key) = (endpoints.len(), key.get_public_key());
    let worker = create_worker(endpoints, &arguments.cluster, key)?;
    let metrics_url = start_metrics_server(&arguments, &worker).await?;
    let metrics_field = metrics_url.as_ref().map(|url| format!(" metrics={url}")).unwrap_or_default();
    printer.print_result(
        &json!({ "event": "ready", "endpoint_count": endpoint_count, "key": public_key, "metrics_url": metrics_url }),
        format!("ready: endpoints={endpoint_count} key={public_key}{metrics_field}"),
    );
    worker.serve_calls(signals.wait_for_signal()).await;
    printer.print_result(&json!({ "event": "stopped" }), "stopped");
    Ok(ExitStatus::Success)
}
