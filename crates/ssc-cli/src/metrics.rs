//! The monitoring listener of a worker or a gateway.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use ssc_node::{BearerToken, MonitoredProcess, serve_monitoring};
use ssc_types::ReplicaPhase;
use tokio::net::TcpListener;

use crate::cluster::ClusterArguments;

#[derive(Args, Clone)]
pub struct MetricsArguments {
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

/// A process that serves as long as it runs. The field encodes its metrics.
struct StatelessProcess<F>(F);

impl<F: Fn() -> String + Send + Sync + 'static> MonitoredProcess for StatelessProcess<F> {
    async fn fetch_metrics(&self) -> Result<String, &'static str> {
        Ok(self.0())
    }

    async fn fetch_phase(&self) -> Result<ReplicaPhase, &'static str> {
        Ok(ReplicaPhase::Serving)
    }
}

impl MetricsArguments {
    /// Serves the results of `encode_metrics` if there is a port, and returns their URL.
    pub async fn start_server(
        &self,
        cluster: &ClusterArguments,
        encode_metrics: impl Fn() -> String + Send + Sync + 'static,
    ) -> Result<Option<String>> {
        let Some(port) = self.metrics_port else { return Ok(None) };
        let default_path = || cluster.get_path().with_file_name("metrics.token");
        let token = BearerToken::load_or_create(&self.metrics_token_file.clone().unwrap_or_else(default_path))?;
        let address = SocketAddr::from((self.metrics_ip, port));
        let listener =
            TcpListener::bind(address).await.with_context(|| format!("cannot serve metrics at {address}"))?;
        let url = format!("http://{}/metrics", listener.local_addr()?);
        tokio::spawn(serve_monitoring(listener, token, StatelessProcess(encode_metrics)));
        Ok(Some(url))
    }
}

/// Returns the field of the line `ready:` for `metrics_url`.
pub fn format_metrics_field(metrics_url: Option<&str>) -> String {
    metrics_url.map(|url| format!(" metrics={url}")).unwrap_or_default()
}
