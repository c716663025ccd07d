//! `ssc demo --serve`: the Beryl web app on a temporary cluster.
//!
//! The app has its own origin, which serves the page and the cluster keys and grants initial balances with the
//! developer key. The gateway is another origin, and the page trusts nothing that it says.

use std::collections::HashSet;
use std::net::Ipv4Addr;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, anyhow, ensure};
use axum::Router;
use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::routing::{get, put};
use serde_json::json;
use ssc_bench::beryl::get_module;
use ssc_bench::population::ServiceType;
use ssc_client::{Client, ClientSettings, SigningKey, build_call, encode_cbor};
use ssc_cluster::ClusterDirectory;
use ssc_gateway::ClusterKeys;
use ssc_types::{GroupId, PublicKey};
use tokio::net::TcpListener;

use crate::demo::{INITIAL_BALANCE, Service, TIMELINE_CAPACITY, decode_reply, find_service};
use crate::dev::{describe_ready_event, report_exits, start_cluster};
use crate::gateway::bind_local_gateway;
use crate::output::Printer;

/// Path, media type and content. `scripts/build-web` writes `app.js`.
const ASSETS: [(&str, &str, &str); 3] = [
    ("/", "text/html", include_str!("../../../clients/typescript/beryl/index.html")),
    ("/style.css", "text/css", include_str!("../../../clients/typescript/beryl/style.css")),
    ("/app.js", "text/javascript", include_str!("../../../clients/typescript/beryl/bundle/app.js")),
];
const MAX_GRANT_COUNT: usize = 10_000;

struct Grants {
    client: Client,
    developer_key: SigningKey,
    profiles: [Service; 2],
    users: Mutex<HashSet<PublicKey>>,
}

impl Grants {
    /// Mints the initial balance, at most once per user.
    async fn grant_balance(self: Arc<Self>, user: PublicKey) -> Result<()> {
        {
            let users = self.users.lock().expect("no holder of the lock panics");
            if users.contains(&user) {
                return Ok(());
            }
            ensure!(users.len() < MAX_GRANT_COUNT, "the demo has reached its limit of {MAX_GRANT_COUNT} users");
        }
        // The app selects the profile of a user in the same way.
        let profile = &self.profiles[usize::from(user.0[0]) % self.profiles.len()];
        let call = build_call(profile.name.as_str(), "mint", &(vec![ssc_sdk::PublicKey(user.0)], INITIAL_BALANCE))?;
        let outcome = self.client.update_idempotently(&self.developer_key, call, user.to_string().parse()?).await?;
        decode_reply::<Result<(), String>>(&outcome)?.map_err(|error| anyhow!("mint returned {error}"))?;
        self.users.lock().expect("no holder of the lock panics").insert(user);
        Ok(())
    }
}

async fn handle_grant(
    State(grants): State<Arc<Grants>>,
    Path(user): Path<PublicKey>,
) -> Result<(), (StatusCode, String)> {
    // The task finishes even if the page is closed.
    let result = tokio::spawn(grants.grant_balance(user)).await.unwrap_or_else(|error| Err(error.into()));
    result.map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}")))
}

fn build_router(configuration: String, gateway_url: &str, grants: Grants) -> Router {
    let policy = format!(
        "default-src 'self'; connect-src 'self' {gateway_url}; img-src data:; base-uri 'none'; form-action 'none'; \
         frame-ancestors 'none'; require-trusted-types-for 'script'"
    );
    let assets = ASSETS.map(|(path, media_type, content)| (path, media_type, content.to_owned()));
    let mut router = Router::new().route("/grants/{user}", put(handle_grant));
    for (path, media_type, content) in
        assets.into_iter().chain([("/configuration.json", "application/json", configuration)])
    {
        let headers = [
            (header::CONTENT_TYPE, format!("{media_type}; charset=utf-8")),
            (header::CONTENT_SECURITY_POLICY, policy.clone()),
            (header::CACHE_CONTROL, "no-store".into()),
        ];
        router = router.route(path, get((headers, content)));
    }
    router.with_state(Arc::new(grants))
}

/// Returns only an error.
pub async fn serve_app(directory: ClusterDirectory, port: u16, printer: Printer) -> Result<()> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
    let listener = listener.with_context(|| format!("cannot listen on port {port}; choose another with --port"))?;
    let app_url = format!("http://{}", listener.local_addr()?);
    printer.print_text("Starting 3 groups of 7 replicas, and deploying Beryl");
    let cluster = start_cluster(directory).await?;
    let client = Client::new(cluster.get_registry().clone(), ClientSettings::default())?;
    let developer_key = cluster.get_directory().load_developer_key()?;
    let profiles = [0, 2].map(|group| find_service(&client, "profile", GroupId(group)));
    let [room, payments] = ["room", "payments"].map(|role| find_service(&client, role, GroupId(1)));
    for (service, service_type, argument) in [
        (&profiles[0], ServiceType::Profile, vec![]),
        (&profiles[1], ServiceType::Profile, vec![]),
        (&room, ServiceType::Room, vec![TIMELINE_CAPACITY]),
        (&payments, ServiceType::Payments, vec![TIMELINE_CAPACITY]),
    ] {
        let (module, argument) = (get_module(service_type), encode_cbor(&argument)?);
        client.deploy(&developer_key, service.name.clone(), module, argument).await?.get_reply()?;
    }

    let gateway = bind_local_gateway(cluster.get_registry().clone(), 0).await?;
    let gateway_url = gateway.get_url();
    let configuration = json!({
        "cluster_keys": ClusterKeys::from(&**cluster.get_registry()),
        "gateway": gateway_url,
        "profiles": profiles.each_ref().map(|profile| profile.index),
        "room": room.index,
        "payments": payments.index,
    });
    let grants = Grants { client, developer_key, profiles, users: Mutex::default() };
    tokio::spawn(gateway.serve_connections());
    tokio::spawn(axum::serve(listener, build_router(configuration.to_string(), &gateway_url, grants)).into_future());

    let mut event = describe_ready_event(&cluster, &gateway_url);
    event["app"] = app_url.as_str().into();
    printer
        .print_result(&event, format_args!("Open {app_url} in a browser. Ctrl-C stops the demo and deletes its data."));
    let cluster_path = cluster.get_directory().get_cluster_path();
    printer.print_text(format_args!("To see the replicas: ssc status --cluster {}", cluster_path.display()));
    report_exits(cluster).await
}
