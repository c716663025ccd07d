//! `ssc dashboard`: one page with the health of a cluster.
//!
//! The process polls the replicas with the admin key, at one rate however many pages are open. A page needs the token
//! in the fragment of its URL, which a browser sends to no server by itself.

mod snapshot;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use axum::body::Bytes;
use axum::http::{HeaderMap, StatusCode, header};
use axum::routing::get;
use clap::Args;
use serde_json::json;
use ssc_node::BearerToken;
use tokio::net::TcpListener;
use tokio::sync::watch;

use self::snapshot::SnapshotBuilder;
use crate::health::{AdminArguments, Inspector};
use crate::output::{ExitStatus, Printer};
use crate::signal::StopSignals;

/// Path, media type and content.
const ASSETS: [(&str, &str, &str); 3] = [
    ("/", "text/html; charset=utf-8", include_str!("dashboard/index.html")),
    ("/style.css", "text/css; charset=utf-8", include_str!("dashboard/style.css")),
    ("/app.js", "text/javascript; charset=utf-8", include_str!("dashboard/app.js")),
];
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; \
                                       frame-ancestors 'none'; require-trusted-types-for 'script'";
const POLL_INTERVAL: Duration = Duration::from_secs(2);
const POLL_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Args)]
pub struct DashboardArguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// The loopback address to listen on; reach it from another host through a tunnel or a TLS proxy
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7380", value_parser = parse_loopback_address)]
    listen: SocketAddr,
    /// The token of the page, which is created if it is missing [default: a new token at each start]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
}

fn parse_loopback_address(text: &str) -> Result<SocketAddr> {
    let address: SocketAddr = text.parse()?;
    anyhow::ensure!(address.ip().is_loopback(), "expected a loopback address, because the dashboard has no TLS");
    Ok(address)
}

pub async fn run_dashboard(arguments: DashboardArguments, printer: Printer) -> Result<ExitStatus> {
    let (mut signals, inspector) = (StopSignals::install()?, arguments.admin.create_inspector(true)?);
    let token =
        arguments.token_file.map_or_else(|| Ok(BearerToken::generate()), |path| BearerToken::load_or_create(&path))?;
    let address = arguments.listen;
    let listener = TcpListener::bind(address).await;
    let listener = listener.with_context(|| format!("cannot listen at {address}; choose another with --listen"))?;
    let url = format!("http://{}/#{}", listener.local_addr()?, token.expose_secret());

    let mut builder = SnapshotBuilder::default();
    let (sender, snapshots) = watch::channel(poll_cluster(&inspector, &mut builder).await?);
    tokio::spawn(axum::serve(listener, build_router(token, snapshots)).into_future());
    printer.print_result(&json!({ "event": "ready", "dashboard": url }), format_args!("Open {url} in a browser."));
    loop {
        tokio::select! {
            () = tokio::time::sleep(POLL_INTERVAL) => {}
            () = signals.wait_for_signal() => break,
        }
        sender.send_replace(poll_cluster(&inspector, &mut builder).await?);
    }
    printer.print_result(&json!({ "event": "stopped" }), "stopped");
    Ok(ExitStatus::Success)
}

async fn poll_cluster(inspector: &Inspector, builder: &mut SnapshotBuilder) -> Result<Bytes> {
    let (report, streams) = inspector.collect_report(POLL_TIMEOUT).await?;
    Ok(serde_json::to_vec(&builder.build_snapshot(&report, &streams))?.into())
}

fn build_router(token: BearerToken, snapshots: watch::Receiver<Bytes>) -> Router {
    let build_headers = |media_type| {
        [
            (header::CONTENT_TYPE, media_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::CACHE_CONTROL, "no-store"),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        ]
    };
    let get_snapshot = move |headers: HeaderMap| async move {
        match token.is_authorized(&headers) {
            true => Ok((build_headers("application/json"), snapshots.borrow().clone())),
            false => Err((StatusCode::UNAUTHORIZED, [(header::WWW_AUTHENTICATE, "Bearer")])),
        }
    };
    let router = Router::new().route("/snapshot.json", get(get_snapshot));
    ASSETS.into_iter().fold(router, |router, (path, media_type, content)| {
        router.route(path, get((build_headers(media_type), content)))
    })
}
