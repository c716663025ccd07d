//! `ssc gateway`, and `ssc cluster export`, which prints the keys that its clients trust.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use clap::builder::RangedU64ValueParser;
use serde_json::json;
use ssc_gateway::{AllowedOrigins, ClusterKeys, Gateway, GatewaySettings, ServiceDomain, TlsFiles};
use ssc_types::Registry;

use crate::cluster::ClusterArguments;
use crate::metrics::{MetricsArguments, format_metrics_field};
use crate::output::{ExitStatus, Printer};
use crate::signal::StopSignals;

/// It bounds the concurrent conversions of large values between JSON and CBOR.
const MAX_BLOCKING_THREAD_COUNT: usize = 4;

#[derive(Args)]
pub struct GatewayArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The address to listen on
    #[arg(long, value_name = "IP:PORT", default_value_t = GatewaySettings::default().address)]
    listen: SocketAddr,
    /// Serve HTTPS with this PEM certificate chain
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// The PEM private key of the certificate
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    /// Let web pages of this origin use the gateway, or those of all origins with '*'; repeatable
    #[arg(long, value_name = "ORIGIN")]
    allow_origin: Vec<String>,
    /// Serve the `#[http]` methods of the service a/b at the host a--b.DOMAIN, which is its own origin
    #[arg(long, value_name = "DOMAIN")]
    service_domain: Option<ServiceDomain>,
    /// The requests per second of one client address; 0 for no limit
    #[arg(long, value_name = "N", default_value_t = GatewaySettings::default().rate_limit.map_or(0, u32::from))]
    rate_limit: u32,
    /// Take the client address from the X-Forwarded-For header of this reverse proxy; repeatable
    #[arg(long, value_name = "IP")]
    trusted_proxy: Vec<IpAddr>,
    /// The size limit of a request body
    #[arg(long, value_name = "N", default_value_t = GatewaySettings::default().max_body_bytes)]
    max_body_bytes: usize,
    /// The limit of all connections. Subscribers may use three quarters of them
    #[arg(long, value_name = "N", default_value_t = GatewaySettings::default().max_connection_count,
          value_parser = RangedU64ValueParser::<usize>::new().range(1..=1 << 24))]
    max_connections: usize,
    /// The limit of connections of one client address
    #[arg(long, value_name = "N", default_value_t = GatewaySettings::default().max_client_connection_count,
          value_parser = clap::value_parser!(u32).range(1..))]
    max_client_connections: u32,
    /// How long to wait for a request's headers, its body, its certified outcome and, under load, a blocked write, each
    #[arg(long, value_name = "SECONDS", default_value_t = GatewaySettings::default().timeout.as_secs(),
          value_parser = clap::value_parser!(u64).range(1..=3600))]
    timeout_s: u64,
    /// How long a connection may wait for its next request. It must be at least the idle timeout of a reverse proxy
    #[arg(long, value_name = "SECONDS", default_value_t = GatewaySettings::default().idle_timeout.as_secs(),
          value_parser = clap::value_parser!(u64).range(1..=86_400))]
    idle_timeout_s: u64,
    #[command(flatten)]
    metrics: MetricsArguments,
}

impl GatewayArguments {
    fn into_settings(self) -> GatewaySettings {
        GatewaySettings {
            address: self.listen,
            tls: self.tls_certificate.zip(self.tls_key).map(|(certificate, key)| TlsFiles { certificate, key }),
            allowed_origins: AllowedOrigins::List(self.allow_origin),
            service_domain: self.service_domain,
            rate_limit: NonZeroU32::new(self.rate_limit),
            trusted_proxies: self.trusted_proxy,
            max_body_bytes: self.max_body_bytes,
            max_connection_count: self.max_connections,
            max_client_connection_count: self.max_client_connections,
            timeout: Duration::from_secs(self.timeout_s),
            idle_timeout: Duration::from_secs(self.idle_timeout_s),
            descriptor_limit: ssc_node::raise_descriptor_limit(),
        }
    }
}

pub fn run_gateway(arguments: GatewayArguments, printer: Printer) -> Result<ExitStatus> {
    ssc_node::initialize_logging(None)?;
    let (registry, history) = arguments.cluster.load_history()?;
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.max_blocking_threads(MAX_BLOCKING_THREAD_COUNT).enable_all().build();
    let result = runtime.context("cannot start the asynchronous runtime")?.block_on(async {
        let (cluster, metrics_arguments) = (arguments.cluster.clone(), arguments.metrics.clone());
        let (mut signals, settings) = (StopSignals::install()?, arguments.into_settings());
        if settings.tls.is_none() && !settings.address.ip().is_loopback() {
            tracing::warn!("without --tls-certificate, arguments and replies cross the network in plaintext");
        }
        let gateway = Gateway::bind(registry, settings).await?;
        gateway.merge_history(&history);
        let (url, metrics) = (gateway.get_url(), gateway.get_metrics());
        let metrics_url = metrics_arguments.start_server(&cluster, move || metrics.encode_text()).await?;
        printer.print_result(
            &json!({ "event": "ready", "gateway": url, "metrics_url": metrics_url }),
            format_args!("ready: gateway={url}{}", format_metrics_field(metrics_url.as_deref())),
        );
        tokio::select! {
            _ = gateway.serve_connections() => {}
            () = signals.wait_for_signal() => {}
        }
        printer.print_result(&json!({ "event": "stopped" }), "stopped");
        Ok(ExitStatus::Success)
    });
    ssc_node::flush_log();
    result
}

/// Opens the gateway of a local cluster: on loopback, for pages on loopback, and without a rate limit.
pub async fn bind_local_gateway(registry: Arc<Registry>, port: u16) -> Result<Gateway> {
    ssc_node::initialize_logging(None)?;
    let settings = GatewaySettings {
        address: (Ipv4Addr::LOCALHOST, port).into(),
        allowed_origins: AllowedOrigins::Loopback,
        service_domain: Some("localhost".parse()?),
        rate_limit: None,
        max_client_connection_count: u32::MAX,
        descriptor_limit: ssc_node::raise_descriptor_limit(),
        ..Default::default()
    };
    Ok(Gateway::bind(registry, settings).await?)
}

pub fn run_cluster_export(arguments: ClusterArguments) -> Result<ExitStatus> {
    Printer { is_json: true }.print_json(&ClusterKeys::from(&*arguments.load_registry()?));
    Ok(ExitStatus::Success)
}
