//! Calls that services generate: one callee in the hot group per class, and one source in every other group.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use serde::Serialize;
use ssc_client::Client;
use ssc_types::{Bytes, GroupId, ServiceName, Timestamp, codec};

use crate::beryl::wire::{Head, decode_cbor, encode_cbor, require_reply};
use crate::beryl::{Deployment, NAMESPACE, get_module, retry_request};
use crate::history::{CallRecord, SourceTotals};
use crate::population::ServiceType;
use crate::workload::{CallClass, CallKind, Workload};

const LOAD_MODULE: &[u8] = include_bytes!("../../../../examples/modules/load-service.wasm");
const ROOM_CAPACITY: u32 = 32;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const NO_PARAMETERS: [u8; 0] = [];

/// The argument of `start_plan`.
#[derive(Serialize)]
struct Plan<'a> {
    kind: CallKind,
    callee: &'a str,
    start_ms: u64,
    duration_ms: u64,
    call_count: u64,
    payload_bytes: u32,
}

/// The deployed services of one `[[phase.calls]]` entry.
pub struct CallServices {
    deployment: Arc<Deployment>,
    class: CallClass,
    phase_index: usize,
    /// The start of the phase, from the start of the first one.
    offset_s: f64,
    duration_s: f64,
    callee: ServiceName,
    sources: Vec<ServiceName>,
}

/// Deploys new services for each class of calls in `workload`.
pub async fn deploy_call_services(
    deployment: &Arc<Deployment>,
    workload: &Workload,
    run_id: u64,
) -> Result<Vec<CallServices>> {
    let (mut classes, mut offset_s) = (Vec::new(), 0.0);
    for (phase_index, phase) in workload.phases.iter().enumerate() {
        for class in &phase.calls {
            let (callee, sources) = choose_names(deployment, (run_id, classes.len()));
            let (deployment, class, duration_s) = (deployment.clone(), class.clone(), phase.duration_s);
            classes.push(CallServices { deployment, class, phase_index, offset_s, duration_s, callee, sources });
        }
        offset_s += phase.duration_s;
    }
    if !classes.is_empty() {
        let upload_module = async |group| {
            let (client, key) = (&deployment.client, &deployment.administrator);
            require_reply(retry_request(|| client.upload_module(key, group, Bytes::from_static(LOAD_MODULE))).await?)
        };
        let groups = deployment.client.get_registry().list_open_groups().into_iter();
        try_join_all(groups.map(upload_module)).await.context("cannot upload the load service")?;
    }
    try_join_all(classes.iter().map(CallServices::deploy_services)).await?;
    Ok(classes)
}

/// Returns the callee and the sources. They are named like a room and its profiles, whose calls a room authorizes.
fn choose_names(deployment: &Deployment, seed: impl Serialize) -> (ServiceName, Vec<ServiceName>) {
    let (client, registry) = (&deployment.client, deployment.client.get_registry());
    let hot_group = deployment.service_groups[deployment.population.get_services(ServiceType::Room).start as usize];
    let build_name = |service_type: ServiceType, prefix: &str, rank| -> ServiceName {
        service_type.format_name(prefix, rank).parse().expect("the segments are valid")
    };
    let mut prefixes = (0u32..).map(|salt| {
        let digest = blake3::hash(&codec::encode(&(&seed, salt)));
        let characters = digest.as_bytes()[..5].iter().filter_map(|byte| char::from_digit(u32::from(*byte) % 36, 36));
        format!("{NAMESPACE}/{}", characters.collect::<String>())
    });
    let prefix = prefixes.find(|prefix| client.route_service(&build_name(ServiceType::Room, prefix, 0)) == hot_group);
    let prefix = prefix.expect("the hot group has a slot");
    let find_source = |group: GroupId| {
        let mut names = (0..1 << 20).map(|rank| build_name(ServiceType::Profile, &prefix, rank));
        names.find(|name| client.route_service(name) == group)
    };
    let groups = registry.list_open_groups();
    let sources =
        groups.iter().copied().filter(|group| *group != hot_group || groups.len() == 1).filter_map(find_source);
    (build_name(ServiceType::Room, &prefix, 0), sources.collect())
}

impl CallServices {
    async fn deploy_services(&self) -> Result<()> {
        let (load_module, no_argument) = (Client::compute_module_digest(LOAD_MODULE), encode_cbor(&NO_PARAMETERS));
        let (module, argument) = match self.class.kind {
            CallKind::Room => {
                (Client::compute_module_digest(&get_module(ServiceType::Room)), encode_cbor(&(ROOM_CAPACITY,)))
            }
            _ => (load_module, no_argument.clone()),
        };
        self.deployment.deploy_service(&self.callee, module, argument).await?;
        let deploy_source = |name| self.deployment.deploy_service(name, load_module, no_argument.clone());
        try_join_all(self.sources.iter().map(deploy_source)).await.map(drop)
    }

    /// Makes the sources send during their phase of a run that begins at `start`.
    pub async fn start_sources(&self, start: Instant) -> Result<()> {
        let start_time = SystemTime::now() + start.saturating_duration_since(Instant::now());
        let plan = (Plan {
            kind: self.class.kind,
            callee: self.callee.as_str(),
            start_ms: Timestamp::from(start_time + Duration::from_secs_f64(self.offset_s)).0,
            duration_ms: (self.duration_s * 1e3).ceil() as u64,
            call_count: (self.class.rate * self.duration_s / self.sources.len() as f64).round() as u64,
            payload_bytes: self.class.payload_bytes,
        },);
        let start_source = |name| self.deployment.run_setup_update(name, "start_plan", &plan);
        try_join_all(self.sources.iter().map(start_source)).await.map(drop)
    }

    /// Returns the counts of both sides once all calls are answered, or none has been answered for `timeout`.
    pub async fn collect_record(&self, timeout: Duration) -> Result<CallRecord> {
        let (mut sources, mut deadline) = (Vec::new(), Instant::now() + timeout);
        loop {
            let fetch_totals =
                async |name| decode_cbor(&self.deployment.run_query(name, "get_totals", &NO_PARAMETERS).await?);
            let totals: Vec<SourceTotals> = try_join_all(self.sources.iter().map(fetch_totals)).await?;
            if totals != sources {
                (sources, deadline) = (totals, Instant::now() + timeout);
            }
            if sources.iter().all(|source| source.is_finished && source.count_unanswered() == 0)
                || Instant::now() >= deadline
            {
                break;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let (executed_count, _): Head =
            decode_cbor(&self.deployment.run_query(&self.callee, "get_head", &NO_PARAMETERS).await?)?;
        let CallClass { kind, name, .. } = self.class.clone();
        Ok(CallRecord { phase_index: self.phase_index, kind, name, executed_count, sources })
    }
}
