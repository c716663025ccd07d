//! The clients: they send updates, reads and upgrades, and record every certified answer.

use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail};
use rand::prelude::*;
use ssc_client::{
    CertifiedOutcome, Client, ClientError, ClientSettings, PreparedRequest, SigningKey, build_call, encode_cbor,
    load_registry, load_signing_key,
};
use ssc_types::{Action, Bytes, CallOutcome, GroupId, Nonce, ReplicaId, ReplicaStatus, Timestamp};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::checker::ID_STRIDE;
use crate::cluster::CREDIT_COUNT;
use crate::record::{Answer, Operation, OperationKind, Record, Service};
use crate::schema::{Behavior, Delivery, Page, Position, Response, Transfer, VERSION_MARKER};
use crate::{AuditOptions, LIVENESS_TIMEOUT};

const MODULE: &[u8] = include_bytes!("../../../examples/modules/audit-service.wasm");
const VERSION_COUNT: u8 = 3;
const SERVICES_PER_GROUP: usize = 2;
const LIFETIME_MS: u64 = 30_000;

/// A handle that all tasks share.
#[derive(Clone)]
pub struct Workload(Arc<Shared>);

struct Shared {
    /// Two clients, so that a read or a duplicate uses other connections than the update before it.
    clients: [Client; 2],
    key: SigningKey,
    /// The services of group g have the indices 2g and 2g + 1.
    names: Vec<String>,
    record: Mutex<Record>,
    outage_tasks: Mutex<JoinSet<Result<()>>>,
    start_time: Instant,
    last_id: AtomicU64,
    is_stopping: AtomicBool,
}

/// The arguments of an update. The IDs of the transfers are assigned when it is sent.
struct Plan {
    transfers: Vec<Transfer>,
    behavior: Behavior,
    timer_delay_ms: Option<u64>,
    padding_bytes: usize,
    lifetime_ms: u64,
    /// Submit the same signed request again after this delay, whether or not it has an answer.
    duplicate_delay_ms: Option<u64>,
}

impl Workload {
    pub async fn deploy_services(directory: &Path) -> Result<Self> {
        let registry = Arc::new(load_registry(directory.join("cluster/cluster.toml"))?);
        let key = load_signing_key(directory.join("cluster/developer.key"))?;
        let create_client =
            || Client::new(registry.clone(), ClientSettings { max_thread_count: 1, ..Default::default() });
        let mut services = Vec::new();
        for (group, _) in registry.iter_groups() {
            let names = (0..).map(|index| format!("dev/audit-{index}"));
            let names = names.filter(|name| name.parse().is_ok_and(|name| registry.route_service(&name) == group));
            services.extend(names.take(SERVICES_PER_GROUP).map(|name| Service {
                name,
                group: group.0,
                log: Vec::new(),
                balance: 0,
            }));
        }
        let workload = Self(Arc::new(Shared {
            clients: [create_client()?, create_client()?],
            key,
            names: services.iter().map(|service| service.name.clone()).collect(),
            record: Mutex::new(Record { services, ..Record::default() }),
            outage_tasks: Mutex::default(),
            start_time: Instant::now(),
            last_id: AtomicU64::new(0),
            is_stopping: AtomicBool::new(false),
        }));
        let mut tasks = JoinSet::new();
        for service in 0..workload.0.names.len() {
            let workload = workload.clone();
            tasks.spawn(async move {
                let uploads = (0..VERSION_COUNT).map(|version| Action::UploadModule(build_module(version)));
                for action in uploads.chain([workload.build_deployment(service, 0, encode_cbor(&())?)?]) {
                    workload.submit_request(0, workload.sign_request(service, action, 120_000)).await?.get_reply()?;
                }
                anyhow::Ok(())
            });
        }
        join_tasks(tasks).await.context("cannot deploy the services")?;
        Ok(workload)
    }

    pub fn lock_record(&self) -> MutexGuard<'_, Record> {
        self.0.record.lock().unwrap()
    }

    pub fn get_time_us(&self) -> u64 {
        self.0.start_time.elapsed().as_micros() as u64
    }

    pub async fn get_status(&self, id: ReplicaId) -> Result<ReplicaStatus> {
        Ok(timeout(Duration::from_secs(5), self.0.clients[0].get_status(id)).await??)
    }

    /// Starts, for each service, one task that upgrades, two that read and `concurrency` that update.
    pub fn spawn_workers(&self, options: &AuditOptions) -> JoinSet<Result<()>> {
        let mut seeds = StdRng::seed_from_u64(!options.seed);
        let mut workers = JoinSet::new();
        for service in 0..self.0.names.len() {
            for worker in 0..options.concurrency + 3 {
                let (workload, mut random) = (self.clone(), StdRng::from_rng(&mut seeds));
                workers.spawn(async move {
                    while !workload.0.is_stopping.load(SeqCst) {
                        match worker {
                            0 => workload.run_upgrade(service, random.random_range(0..VERSION_COUNT)).await?,
                            1 | 2 => workload.run_read(service).await?,
                            _ => _ = workload.run_update(service, workload.generate_plan(&mut random)).await?,
                        }
                        sleep(Duration::from_millis(random.random_range(0..if worker == 0 { 1000 } else { 10 }))).await;
                    }
                    Ok(())
                });
            }
        }
        workers
    }

    /// Returns when every request has its answer.
    pub async fn stop_workers(&self, workers: JoinSet<Result<()>>) -> Result<()> {
        self.0.is_stopping.store(true, SeqCst);
        let outage_tasks = std::mem::take(&mut *self.0.outage_tasks.lock().unwrap());
        for tasks in [workers, outage_tasks] {
            join_tasks(tasks).await.context("requests have no answer after the last fault")?;
        }
        Ok(())
    }

    /// Completes, in each group except `stopped_group`, an update that calls all those groups. Returns their heights.
    pub async fn probe_groups(&self, stopped_group: Option<u16>) -> Result<Vec<u64>> {
        let services = (0..self.0.names.len()).step_by(SERVICES_PER_GROUP);
        let services = Vec::from_iter(services.filter(|service| Some(get_group(*service).0) != stopped_group));
        let mut tasks = JoinSet::new();
        for &service in &services {
            let (workload, services) = (self.clone(), services.clone());
            tasks.spawn(async move {
                loop {
                    let plan = workload.build_plan(&services, LIFETIME_MS);
                    if let Some(height) = workload.run_update(service, plan).await? {
                        // The read starts directly after the acknowledgement, where a stale state is most likely.
                        return workload.run_read(service).await.map(|()| (service, height));
                    }
                }
            });
        }
        let mut heights = join_tasks(tasks).await.context("a group with quorum completes no update")?;
        heights.sort_unstable();
        Ok(heights.into_iter().map(|(_, height)| height).collect())
    }

    /// Sends `group`, whose workers are blocked, a new read and updates that expire before or after its outage ends.
    pub fn spawn_outage_requests(&self, group: u16) {
        let service = usize::from(group) * SERVICES_PER_GROUP;
        let mut tasks = self.0.outage_tasks.lock().unwrap();
        for lifetime_ms in [100, 500, 2000, LIFETIME_MS] {
            let (workload, plan) = (self.clone(), self.build_plan(&[], lifetime_ms));
            tasks.spawn(async move { workload.run_update(service, plan).await.map(drop) });
        }
        let workload = self.clone();
        tasks.spawn(async move { workload.run_read(service).await });
    }

    /// Appends the unread entries of each log to the record, and returns whether there were any.
    pub async fn read_logs(&self) -> Result<bool> {
        let mut tasks = JoinSet::new();
        for service in 0..self.0.names.len() {
            let workload = self.clone();
            tasks.spawn(async move {
                let old_length = workload.lock_record().services[service].log.len();
                loop {
                    let start_index = workload.lock_record().services[service].log.len() as u64;
                    let page: Page =
                        workload.run_query(0, service, "get_page", &(start_index,)).await?.decode_reply()?;
                    let service = &mut workload.lock_record().services[service];
                    service.log.extend(page.entries);
                    service.balance = page.balance;
                    if service.log.len() as u64 >= page.length {
                        return Ok(service.log.len() > old_length);
                    }
                }
            });
        }
        Ok(join_tasks(tasks).await.context("cannot read the logs")?.contains(&true))
    }

    fn build_plan(&self, callees: &[usize], lifetime_ms: u64) -> Plan {
        let (delivery, behavior) = (Delivery::Awaited, Behavior::Reply);
        let build_transfer =
            |callee: &usize| Transfer { id: 0, callee: self.0.names[*callee].clone(), amount: 1, delivery, behavior };
        let transfers = callees.iter().map(build_transfer).collect();
        Plan { transfers, behavior, timer_delay_ms: None, padding_bytes: 0, lifetime_ms, duplicate_delay_ms: None }
    }

    fn generate_plan(&self, random: &mut StdRng) -> Plan {
        let is_burst = random.random_ratio(1, 50);
        let burst_callee = random.random_range(0..self.0.names.len());
        let transfer_count = if is_burst { CREDIT_COUNT + 10 } else { random.random_range(0..4) };
        let generate_transfer = |_| {
            let callee = if is_burst { burst_callee } else { random.random_range(0..self.0.names.len()) };
            let delivery = match random.random_range(0..20) {
                0 => Delivery::MissingMethod,
                1 => Delivery::MissingService,
                2..5 => Delivery::Deadline(random.random_range(0..100)),
                5..11 => Delivery::OneWay,
                _ => Delivery::Awaited,
            };
            // A one-way call has no response that could trigger a refund.
            let behavior = if delivery == Delivery::OneWay { Behavior::Reply } else { generate_behavior(random) };
            Transfer {
                id: 0,
                callee: self.0.names[callee].clone(),
                amount: random.random_range(1..1000),
                delivery,
                behavior,
            }
        };
        Plan {
            transfers: (0..transfer_count).map(generate_transfer).collect(),
            behavior: generate_behavior(random),
            timer_delay_ms: random.random_ratio(1, 10).then(|| random.random_range(0..2000)),
            padding_bytes: random.random_range(0..4096),
            lifetime_ms: if random.random_ratio(1, 5) { random.random_range(0..100) } else { LIFETIME_MS },
            duplicate_delay_ms: random.random_ratio(1, 5).then(|| random.random_range(0..200)),
        }
    }

    /// Returns the height that certified the outcome, unless the request expired.
    async fn run_update(&self, service: usize, mut plan: Plan) -> Result<Option<u64>> {
        let (id, index) = self.start_operation(service, OperationKind::Update(plan.behavior));
        plan.transfers.iter_mut().zip(id + 1..).for_each(|(transfer, transfer_id)| transfer.id = transfer_id);
        let padding = Bytes::from(vec![(id / ID_STRIDE) as u8; plan.padding_bytes]);
        let arguments = (id, plan.transfers, plan.behavior, plan.timer_delay_ms, padding);
        let action = Action::Update(build_call(&self.0.names[service], "run_request", &arguments)?);
        let request = self.sign_request(service, action, plan.lifetime_ms);
        let submit_duplicate = async {
            let Some(delay_ms) = plan.duplicate_delay_ms else { return Ok(None) };
            sleep(Duration::from_millis(delay_ms)).await;
            self.record_answer(index, self.submit_request(index + 1, request.clone()).await)
        };
        let submit_original = async { self.record_answer(index, self.submit_request(index, request.clone()).await) };
        Ok(tokio::try_join!(submit_original, submit_duplicate)?.0)
    }

    async fn run_upgrade(&self, service: usize, version: u8) -> Result<()> {
        let (id, index) = self.start_operation(service, OperationKind::Upgrade { version });
        let request =
            self.sign_request(service, self.build_deployment(service, version, encode_cbor(&(id,))?)?, LIFETIME_MS);
        for client in 0..2 {
            self.record_answer(index, self.submit_request(client, request.clone()).await)?;
        }
        Ok(())
    }

    async fn run_read(&self, service: usize) -> Result<()> {
        let (_, index) = self.start_operation(service, OperationKind::Read);
        self.record_answer(index, self.run_query(index, service, "get_position", &()).await).map(drop)
    }

    /// Returns the ID of the new operation and its index in the record.
    fn start_operation(&self, service: usize, kind: OperationKind) -> (u64, usize) {
        let id = (self.0.last_id.fetch_add(1, SeqCst) + 1) * ID_STRIDE;
        let operations = &mut self.lock_record().operations;
        operations.push(Operation { id, service, kind, start_us: self.get_time_us(), answers: Vec::new() });
        (id, operations.len() - 1)
    }

    fn record_answer(&self, index: usize, result: Result<CertifiedOutcome, ClientError>) -> Result<Option<u64>> {
        let operation = &mut self.lock_record().operations[index];
        let response = match &result {
            Ok(certified) => match &certified.outcome {
                CallOutcome::Replied(_) if matches!(operation.kind, OperationKind::Upgrade { .. }) => {
                    Response::Deployed
                }
                CallOutcome::Replied(_) => match certified.decode_reply::<Result<Position, ()>>() {
                    Ok(reply) => reply.map_or(Response::ReturnedError, Response::Replied),
                    Err(_) => Response::Undecodable,
                },
                CallOutcome::Rejected(_) => Response::Rejected,
                CallOutcome::Failed(failure) => Response::Failed { has_committed: failure.has_committed },
            },
            Err(ClientError::Expired { .. }) => Response::Expired,
            Err(error) => bail!("{operation:?} failed: {error}"),
        };
        let height = result.ok().map(|certified| certified.height);
        operation.answers.push(Answer { time_us: self.get_time_us(), height, response });
        Ok(height)
    }

    fn build_deployment(&self, service: usize, version: u8, argument: Bytes) -> Result<Action> {
        let module = Client::compute_module_digest(&build_module(version));
        Ok(Action::Deploy { service: self.0.names[service].parse()?, module, argument })
    }

    fn sign_request(&self, service: usize, action: Action, lifetime_ms: u64) -> PreparedRequest {
        let (cluster, expiry) =
            (self.0.clients[0].get_registry().cluster, Timestamp::from(SystemTime::now()).add_ms(lifetime_ms));
        PreparedRequest::new(cluster, get_group(service), Some(&self.0.key), action, Nonce(rand::random()), expiry)
    }

    /// Submits the same signed request until its outcome is certified, as `docs/client.md` prescribes for a payment.
    async fn submit_request(&self, client: usize, request: PreparedRequest) -> Result<CertifiedOutcome, ClientError> {
        loop {
            match self.0.clients[client % 2].submit(request.clone()).await {
                Err(ClientError::Unknown { .. } | ClientError::Unavailable { .. }) => {
                    sleep(Duration::from_millis(50)).await
                }
                result => return result,
            }
        }
    }

    /// `variant` selects the client, and whether the query is signed.
    async fn run_query(
        &self,
        variant: usize,
        service: usize,
        method: &str,
        arguments: &impl serde::Serialize,
    ) -> Result<CertifiedOutcome, ClientError> {
        let (call, key) =
            (build_call(&self.0.names[service], method, arguments)?, (variant % 3 == 2).then_some(&self.0.key));
        loop {
            match self.0.clients[variant % 2].query(key, call.clone()).await {
                Err(ClientError::Unknown { .. } | ClientError::Unavailable { .. } | ClientError::Expired { .. }) => {
                    sleep(Duration::from_millis(50)).await
                }
                result => return result,
            }
        }
    }
}

fn get_group(service: usize) -> GroupId {
    GroupId((service / SERVICES_PER_GROUP) as u16)
}

fn generate_behavior(random: &mut StdRng) -> Behavior {
    match random.random_range(0..30) {
        0 => Behavior::ReplyAfterSleep,
        1 => Behavior::TrapAfterSleep,
        2 | 3 => Behavior::ReturnError,
        4 | 5 => Behavior::Trap,
        _ => Behavior::Reply,
    }
}

/// Returns the module with `version` in its data segment.
fn build_module(version: u8) -> Bytes {
    let mut module = MODULE.to_vec();
    let offset = module.windows(VERSION_MARKER.len()).position(|window| window == VERSION_MARKER);
    module[offset.expect("the module contains VERSION_MARKER") + VERSION_MARKER.len() - 1] = version;
    module.into()
}

async fn join_tasks<T: 'static>(tasks: JoinSet<Result<T>>) -> Result<Vec<T>> {
    let results = timeout(LIVENESS_TIMEOUT, tasks.join_all()).await;
    results.with_context(|| format!("timeout after {LIVENESS_TIMEOUT:?}"))?.into_iter().collect()
}
