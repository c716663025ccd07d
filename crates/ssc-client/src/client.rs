//! The public operations. They sign on the caller's thread and hand the request to the I/O thread of its group.

mod clock;
mod grants;
mod groups;
pub(crate) mod request_queue;
pub(crate) mod route_certificates;
pub(crate) mod routing;
pub(crate) mod signing;
pub(crate) mod subscription;

use std::sync::Arc;
use std::time::{Duration, Instant};

use ssc_crypto::{RegistryHistory, SigningKey};
use ssc_types::{
    Action, AdminCommand, AdminReply, Bytes, CertifiedReplies, ClientMessage, Delegation, Digest, Domain, FlowIndex,
    GroupId, MAX_MODULE_BYTES, MAX_PAYLOAD_BYTES, MAX_REQUEST_BYTES, MethodCall, Registry, ReplicaDetails, ReplicaId,
    ReplicaStatus, RequestOutcome, RequestReference, RouteTable, ServerMessage, ServiceName, UnknownReason, codec,
};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::capacity::Capacity;
use crate::group_health::{GroupHealth, HealthTable};
use crate::request::compute_nonce_prefix;
use crate::responder::{Responder, build_abandoned_error, build_stop_error};
use crate::session::{OperationResult, Responders, StatusRequest, Submission};
use crate::shared_history::SharedHistory;
use crate::worker::{Command, WorkerHandle};
use crate::{CertifiedOutcome, ClientError, ClientSettings, PreparedRequest};

/// A longer [`ClientSettings::timeout`] could overflow a deadline.
const MAX_TIMEOUT: Duration = Duration::from_secs(u32::MAX as u64);

/// A client of one cluster. Clones share their connections, which open on first use and close with the last clone.
///
/// Dropping the future of an operation stops its retries. A request that was sent may still run.
#[derive(Clone)]
pub struct Client(Arc<Shared>, Option<Arc<Delegation>>, FlowIndex);

struct Shared {
    registry: Arc<Registry>,
    history: SharedHistory,
    settings: ClientSettings,
    workers: Vec<WorkerHandle>,
    capacity: Capacity,
    clock: clock::ClientClock,
    routes: std::sync::RwLock<RouteTable>,
    health: HealthTable,
    route_pages: route_certificates::RoutePageCache,
    grant_requests: grants::GrantRequests,
    /// The last search for an unknown group, unless it found that. It is locked during a search.
    failed_search: tokio::sync::Mutex<Option<groups::FailedSearch>>,
}

impl Client {
    /// Starts the I/O threads. It does not connect yet.
    pub fn new(registry: Arc<Registry>, settings: ClientSettings) -> Result<Self, ClientError> {
        registry.validate().map_err(|error| ClientError::Internal(format!("invalid registry: {error}")))?;
        Self::with_shared_history(registry.clone(), SharedHistory::new(registry.into()), settings)
    }

    /// Returns a client with its own connections and `settings`, and without a delegation. It shares the registry history of this one,
    /// so an idle one knows the members that the other has learned.
    pub fn create_sibling(&self, settings: ClientSettings) -> Result<Self, ClientError> {
        Self::with_shared_history(self.0.registry.clone(), self.0.history.clone(), settings)
    }

    fn with_shared_history(
        registry: Arc<Registry>,
        history: SharedHistory,
        settings: ClientSettings,
    ) -> Result<Self, ClientError> {
        let settings = ClientSettings { timeout: settings.timeout.min(MAX_TIMEOUT), ..settings };
        let capacity = Capacity::new(settings.max_pending_bytes);
        let health = GroupHealth::create_table();
        let workers = (0..settings.max_thread_count.clamp(1, registry.groups.len()))
            .map(|_| {
                WorkerHandle::spawn(
                    registry.clone(),
                    history.clone(),
                    settings.clone(),
                    capacity.clone(),
                    health.clone(),
                )
            })
            .collect::<Result<_, _>>()
            .map_err(|error| ClientError::Internal(format!("cannot start an I/O thread: {error}")))?;
        let clock = clock::ClientClock::new(settings.clock_offset_ms);
        let routes = RouteTable::from_registry(&registry).into();
        let failed_search = Default::default();
        let shared = Shared {
            registry,
            history,
            settings,
            workers,
            capacity,
            clock,
            routes,
            health,
            route_pages: Default::default(),
            grant_requests: Default::default(),
            failed_search,
        };
        Ok(Self(Arc::new(shared), None, 0))
    }

    /// Returns the settings with which the client was created.
    pub fn get_settings(&self) -> &ClientSettings {
        &self.0.settings
    }

    /// Returns whether an I/O thread has failed. The operations of its groups then fail until the client is replaced.
    pub fn has_stopped(&self) -> bool {
        self.0.workers.iter().any(WorkerHandle::has_stopped)
    }

    /// Returns a clone whose new requests are sent in `flow`; see [`PreparedRequest::with_flow`].
    pub fn with_flow(&self, flow: FlowIndex) -> Self {
        Self(self.0.clone(), self.1.clone(), flow)
    }

    /// Returns the current registry, as far as the client has learned it, with the records that lead to it.
    pub fn get_history(&self) -> RegistryHistory {
        self.0.history.get_history()
    }

    /// Adds the records of `history` that verify. Each replica gets those that it lacks before any later request.
    pub fn merge_history(&self, history: &RegistryHistory) {
        self.0.history.merge_history(history);
    }

    /// Returns the registry with which the client was created. [`Self::get_current_registry`] may have more groups.
    pub fn get_registry(&self) -> &Arc<Registry> {
        &self.0.registry
    }

    /// Runs an update method at most once.
    pub async fn update(&self, key: &SigningKey, call: MethodCall) -> Result<CertifiedOutcome, ClientError> {
        self.run_update(key, call, None, |_| {}).await
    }

    /// Runs a query method as a certified read. Without `key`, its caller is anonymous.
    pub async fn query(&self, key: Option<&SigningKey>, call: MethodCall) -> Result<CertifiedOutcome, ClientError> {
        let group = self.route_service(&call.service);
        self.run_read(key, group, Action::Query(call)).await
    }

    /// Stores the module `wasm` in `group`, under the digest that [`Self::compute_module_digest`] returns.
    /// Every namespace that `key` owns may then use it.
    pub async fn upload_module(
        &self,
        key: &SigningKey,
        group: GroupId,
        wasm: Bytes,
    ) -> Result<CertifiedOutcome, ClientError> {
        self.run_action(key, group, Action::UploadModule(wasm)).await
    }

    /// Returns the digest that names the module `wasm`.
    pub fn compute_module_digest(wasm: &[u8]) -> Digest {
        Digest::hash_parts(Domain::Module, &[wasm])
    }

    /// Creates `service` from `wasm`, or replaces its module and keeps its state. It uploads `wasm` only if needed.
    pub async fn deploy(
        &self,
        key: &SigningKey,
        service: ServiceName,
        wasm: Bytes,
        argument: Bytes,
    ) -> Result<CertifiedOutcome, ClientError> {
        let module = Self::compute_module_digest(&wasm);
        self.submit_with_module(key, &service, wasm, Action::Deploy { service: service.clone(), module, argument })
            .await
    }

    /// Like [`Self::deploy`], for a module that the group of `service` already stores.
    pub async fn deploy_uploaded_module(
        &self,
        key: &SigningKey,
        service: ServiceName,
        module: Digest,
        argument: Bytes,
    ) -> Result<CertifiedOutcome, ClientError> {
        let group = self.route_service(&service);
        self.run_action(key, group, Action::Deploy { service, module, argument }).await
    }

    /// Deletes `service` and its state, unless it has queued calls, timers or suspended invocations.
    pub async fn delete(&self, key: &SigningKey, service: ServiceName) -> Result<CertifiedOutcome, ClientError> {
        let group = self.route_service(&service);
        self.run_action(key, group, Action::Delete(service)).await
    }

    /// Returns the certified status of the request that `key` sent to `group`, without running it.
    ///
    /// `Expired` needs a `reference` of a request that a `Client` has prepared for the same account, group and cluster, and is
    /// [`ClientError::Unknown`] otherwise. [`Self::submit`] proves the expiry of any request.
    pub async fn lookup(
        &self,
        key: &SigningKey,
        group: GroupId,
        reference: RequestReference,
    ) -> Result<CertifiedOutcome<RequestOutcome>, ClientError> {
        let deadline = self.compute_deadline();
        if self.is_delegation_untimely(group) {
            self.refresh_correction(key, group, deadline).await;
        }
        let run_lookup = || {
            let request = self.prepare_request(Some(key), group, Action::Lookup(reference));
            self.run_operation(request, Some(key), Responders::default(), deadline)
        };
        let mut status = run_lookup().await?;
        if let RequestOutcome::Unknown(UnknownReason::ExpiryTooLate | UnknownReason::LookupExpired) = status.outcome {
            self.0.clock.set_correction(group, status.time);
            status = run_lookup().await?;
        }
        let account = self.get_account(key);
        let nonce_prefix = compute_nonce_prefix(self.0.registry.cluster, group, &account);
        if status.outcome == RequestOutcome::Expired && !reference.nonce.0.starts_with(&nonce_prefix) {
            let cause = format!(
                "the reference is not known to be of account {account}, this group and this cluster; submit the request again"
            );
            return Err(ClientError::Unknown { group, reference, cause });
        }
        Ok(status)
    }

    /// Returns what `replica` reports about itself. This is not certified.
    pub async fn get_status(&self, replica: ReplicaId) -> Result<ReplicaStatus, ClientError> {
        match self.ask_replica(replica, ClientMessage::GetStatus).await? {
            ServerMessage::Status(status) => Ok(*status),
            _ => Err(build_mismatch_error(replica)),
        }
    }

    /// Returns the height of the last vote that `replica` has sent. It needs protocol version 5 or later.
    pub async fn get_voted_height(&self, replica: ReplicaId) -> Result<ssc_types::Height, ClientError> {
        match self.ask_replica(replica, ClientMessage::GetVotedHeight).await? {
            ServerMessage::Admin(Ok(AdminReply::VotedHeight(height))) => Ok(height),
            ServerMessage::Admin(Err(error)) => Err(ClientError::Admin { replica, error }),
            _ => Err(build_mismatch_error(replica)),
        }
    }

    /// Returns the load, the queues and the streams of `replica`. This needs [`ClientSettings::admin_key`].
    pub async fn get_details(&self, replica: ReplicaId) -> Result<ReplicaDetails, ClientError> {
        match self.run_admin_command(replica, AdminCommand::GetDetails).await? {
            AdminReply::Details(details) => Ok(*details),
            _ => Err(build_mismatch_error(replica)),
        }
    }

    /// Sends `command` to `replica` once, with the role of [`ClientSettings::admin_key`].
    pub async fn run_admin_command(
        &self,
        replica: ReplicaId,
        command: AdminCommand,
    ) -> Result<AdminReply, ClientError> {
        match self.ask_replica(replica, ClientMessage::Admin(command)).await? {
            ServerMessage::Admin(result) => result.map_err(|error| ClientError::Admin { replica, error }),
            _ => Err(build_mismatch_error(replica)),
        }
    }

    /// Sends `command` to `replica` once, with [`ClientSettings::admin_key`]. The caller must verify the result, and send
    /// that replica no status request or admin command meanwhile.
    pub async fn run_backup_command(
        &self,
        replica: ReplicaId,
        command: ssc_types::BackupCommand,
    ) -> Result<Bytes, ClientError> {
        match self.ask_replica(replica, ClientMessage::Backup(command)).await? {
            ServerMessage::Admin(Ok(AdminReply::Data(data))) => Ok(data),
            ServerMessage::Admin(Err(error)) => Err(ClientError::Admin { replica, error }),
            _ => Err(build_mismatch_error(replica)),
        }
    }

    async fn ask_replica(&self, replica: ReplicaId, message: ClientMessage) -> Result<ServerMessage, ClientError> {
        self.discover_group(replica.group, GroupId(0)).await;
        if self.get_current_registry().get_member(replica).is_none() {
            return Err(ClientError::Invalid(format!("replica {replica} is not in the registry")));
        }
        self.ask_known_replica(replica, message).await
    }

    async fn ask_known_replica(
        &self,
        replica: ReplicaId,
        message: ClientMessage,
    ) -> Result<ServerMessage, ClientError> {
        let (responder, response) = oneshot::channel();
        self.send_command(replica.group, Command::GetStatus(replica, Box::new(StatusRequest { message, responder })));
        response.await.map_err(build_worker_error)?
    }

    /// Signs an update for [`Self::submit`], for the group that the client knows. Unlike [`Self::run_update`], it checks no route.
    pub fn prepare_update(&self, key: &SigningKey, call: MethodCall) -> PreparedRequest {
        self.prepare_request(Some(key), self.route_service(&call.service), Action::Update(call))
    }

    /// Gives `action` a random nonce and an expiry, and signs it with `key`, for [`Self::submit`].
    pub fn prepare_request(&self, key: Option<&SigningKey>, group: GroupId, action: Action) -> PreparedRequest {
        self.prepare_keyed_request(key, group, action, None)
    }

    /// Sends `request` until its outcome is certified. Submitting an update again returns its recorded outcome.
    pub async fn submit(&self, request: PreparedRequest) -> Result<CertifiedOutcome, ClientError> {
        let reference = request.get_reference();
        self.require_completion(self.run_prepared(request, self.compute_deadline()).await?, || reference)
    }

    /// Sends `request` for a third party, and returns its verified outcome as the only reply, with tag 0, of a message
    /// that [`crate::verify_replies`] accepts. Any certified outcome is a result, `Expired` and `Unknown` included.
    /// A retired group certifies nothing, so its `Moved` is an error.
    pub async fn relay(&self, request: PreparedRequest) -> Result<CertifiedReplies, ClientError> {
        self.relay_with_lease(request, None).await
    }

    async fn relay_with_lease(
        &self,
        request: PreparedRequest,
        lease: Option<oneshot::Sender<crate::EventLease>>,
    ) -> Result<CertifiedReplies, ClientError> {
        let ((proof_responder, proof), group) = (oneshot::channel(), request.get_group());
        let responders = Responders { proof: Some(proof_responder), lease };
        let certified = self.run_operation(request, None, responders, self.compute_deadline()).await?;
        proof.await.map_err(|error| match certified.outcome {
            RequestOutcome::Moved(route) => ClientError::Moved { group, next_group: route.group },
            _ => build_worker_error(error),
        })
    }

    pub(crate) async fn run_read(
        &self,
        key: Option<&SigningKey>,
        group: GroupId,
        action: Action,
    ) -> Result<CertifiedOutcome, ClientError> {
        Ok(self.run_signed(key, group, action, None, |_| {}).await?.0)
    }

    fn compute_deadline(&self) -> Instant {
        Instant::now() + self.0.settings.timeout
    }

    /// Runs `request` in its group. If that group has failed, it also checks the route for the caller's next request.
    async fn run_prepared(&self, request: PreparedRequest, deadline: Instant) -> OperationResult {
        let group = request.get_group();
        let check = self.start_route_check(&request.get_request().action, group);
        let operation = self.run_operation(request, None, Responders::default(), deadline);
        match check {
            Some((service, _permit)) => {
                Box::pin(futures_util::future::join(operation, self.check_route(&service, group, deadline))).await.0
            }
            None => operation.await,
        }
    }

    /// Converts every outcome but `Completed` to an error. Only an error calls `get_reference`.
    fn require_completion(
        &self,
        certified: CertifiedOutcome<RequestOutcome>,
        get_reference: impl Fn() -> RequestReference,
    ) -> Result<CertifiedOutcome, ClientError> {
        if !matches!(certified.outcome, RequestOutcome::Completed(_)) {
            self.check_clock(get_reference(), &certified)?;
        }
        let CertifiedOutcome { outcome, group, height, time } = certified;
        let cause = match outcome {
            RequestOutcome::Completed(outcome) => return Ok(CertifiedOutcome { outcome, group, height, time }),
            RequestOutcome::Expired => return Err(ClientError::Expired { group }),
            RequestOutcome::Moved(route) => return Err(ClientError::Moved { group, next_group: route.group }),
            RequestOutcome::Pending => "the request is accepted and has not finished".into(),
            RequestOutcome::Unknown(UnknownReason::OutcomeWithheld) => {
                return Err(ClientError::OutcomeWithheld { group });
            }
            RequestOutcome::Unknown(UnknownReason::HttpQuotaExceeded) => {
                return Err(ClientError::HttpQuotaExceeded { group });
            }
            RequestOutcome::Unknown(reason) => reason.to_string(),
        };
        Err(ClientError::Unknown { group, reference: get_reference(), cause })
    }

    /// With `signer`, each attempt after the first is a new request, because a signed read is answered only once.
    async fn run_operation(
        &self,
        request: PreparedRequest,
        signer: Option<&SigningKey>,
        responders: Responders,
        deadline: Instant,
    ) -> OperationResult {
        validate_request(&request).map_err(ClientError::Invalid)?;
        let group = request.get_group();
        if !self.is_decodable(&request) {
            Box::pin(self.require_group(&request, deadline)).await?;
            Box::pin(self.require_version(&request, deadline)).await?;
        }
        let caller_permit = self.acquire_caller_permit(&request)?;
        let (responder, response) = oneshot::channel();
        let (signer, responder) = (signer.cloned().map(Box::new), Responder::Future(responder));
        let submission = Submission { request: request.clone(), signer, responder, responders, deadline, permit: None };
        self.send_command(group, Command::Submit(submission));
        let result = self.wait_for_answer(group, response).await.map_err(|_| build_abandoned_error(&request))?;
        drop(caller_permit);
        if let Ok(CertifiedOutcome { outcome: RequestOutcome::Moved(route), .. }) = result {
            Box::pin(self.discover_route(group, route, deadline)).await;
        }
        result
    }

    /// With `fail_fast`, takes the permit of `request` or fails. Otherwise its I/O thread waits for that permit.
    fn acquire_caller_permit(&self, request: &PreparedRequest) -> Result<Option<OwnedSemaphorePermit>, ClientError> {
        let (capacity, group) = (&self.0.capacity, request.get_group());
        if !self.0.settings.fail_fast {
            return Ok(None);
        }
        if self.0.workers[self.get_worker_index(group)].is_saturated() {
            let cause = "the I/O thread of the client is saturated".into();
            return Err(ClientError::Unavailable { group, reference: request.get_reference(), cause });
        }
        capacity.try_acquire_permit(request).map(Some).ok_or_else(|| capacity.build_exhaustion_error(request))
    }

    fn send_command(&self, group: GroupId, command: Command) {
        self.0.workers[self.get_worker_index(group)].send_commands([command]);
    }

    fn get_worker_index(&self, group: GroupId) -> usize {
        group.to_index() % self.0.workers.len()
    }
}

fn validate_request(request: &PreparedRequest) -> Result<(), String> {
    let (subject, limit) = match &request.get_request().action {
        Action::UploadModule(_) | Action::UploadNamespaceModule { .. } => ("module", MAX_MODULE_BYTES),
        Action::Manage { command, .. } => {
            let (subject, _, limit) = command.measure_size();
            (subject, limit)
        }
        Action::Worker(request) => {
            let (subject, _, limit) = request.command.measure_size();
            (subject, limit)
        }
        _ => ("argument", MAX_PAYLOAD_BYTES),
    };
    match request.get_payload_bytes() {
        size if size > limit => Err(format!("the {subject} has {size} bytes; the limit is {limit} bytes")),
        // A replica closes the connection on a larger frame. The other fields of a call are short.
        _ if request.get_request().action.get_call().is_none()
            && let size = codec::compute_encoded_size(request.get_request())
            && size > MAX_REQUEST_BYTES =>
        {
            Err(format!("the request has {size} bytes; the limit is {MAX_REQUEST_BYTES} bytes"))
        }
        _ => Ok(()),
    }
}

fn build_mismatch_error(replica: ReplicaId) -> ClientError {
    ClientError::Unreachable { replica, cause: "its answer does not match the request".into() }
}

fn build_worker_error(_: oneshot::error::RecvError) -> ClientError {
    build_stop_error()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{RequestQueue, build_call};

    #[tokio::test]
    async fn stopped_thread_leaves_an_update_and_a_lookup_unknown() {
        let registry = ssc_crypto::deal_cluster(&[1], |_| "127.0.0.1:1".into(), [1; 32]).0;
        let client = Client::new(registry.into(), ClientSettings::default()).unwrap();
        let (key, call) = (SigningKey::from_seed([1; 32]), build_call("dev/echo", "echo", &1).unwrap());
        let request = client.prepare_update(&key, call.clone());
        let mut queue = RequestQueue::new(client.clone());
        queue.push_request(request.clone(), ());
        queue.flush_requests();
        let (result, ()) =
            tokio::join!(biased; client.submit(request.clone()), async { client.0.workers[0].stop_thread() });
        for error in [result.unwrap_err(), queue.wait_for_completion().await.unwrap().result.unwrap_err()] {
            let is_expected =
                matches!(error, ClientError::Unknown { reference, .. } if reference == request.get_reference());
            assert!(is_expected, "{error:?}");
        }
        let result = client.lookup(&key, GroupId(0), request.get_reference()).await;
        assert!(matches!(result, Err(ClientError::Unknown { .. })), "{result:?}");
        assert_eq!(client.query(None, call).await, Err(build_stop_error()));
    }
}
