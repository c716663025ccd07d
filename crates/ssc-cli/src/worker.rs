//! `ssc worker`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use serde_json::json;
use ssc_client::{ClientSettings, SigningKey};
use ssc_worker::{Endpoint, Worker, load_endpoints};

use crate::cluster::ClusterArguments;
use crate::metrics::{MetricsArguments, format_metrics_field};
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
    #[command(flatten)]
    metrics: MetricsArguments,
}

pub fn create_worker(endpoints: Vec<Endpoint>, cluster: &ClusterArguments, key: SigningKey) -> Result<Worker> {
    let print_warning = |message: &str| print_diagnostic(format_args!("worker: {message}"));
    Worker::new(endpoints, key, cluster.create_client(ClientSettings::default())?, print_warning)
}

pub async fn run_worker(arguments: WorkerArguments, printer: Printer) -> Result<ExitStatus> {
    let mut signals = StopSignals::install()?;
    let (endpoints, key) = (load_endpoints(&arguments.config)?, arguments.cluster.load_key(&arguments.key)?);
    let (endpoint_count, public_key) = (endpoints.len(), key.get_public_key());
    let worker = create_worker(endpoints, &arguments.cluster, key)?;
    let metrics = worker.get_metrics();
    let metrics_url = arguments.metrics.start_server(&arguments.cluster, move || metrics.encode_text()).await?;
    let metrics_field = format_metrics_field(metrics_url.as_deref());
    printer.print_result(
        &json!({ "event": "ready", "endpoint_count": endpoint_count, "key": public_key, "metrics_url": metrics_url }),
        format!("ready: endpoints={endpoint_count} key={public_key}{metrics_field}"),
    );
    worker.serve_calls(signals.wait_for_signal()).await;
    printer.print_result(&json!({ "event": "stopped" }), "stopped");
    Ok(ExitStatus::Success)
}
