//! The phase that deduplicates the requests of a block, and queues the new ones that change state.

use foldhash::{HashSet, HashSetExt};
use ssc_types::{
    Action, Bytes, Caller, PublicKey, RejectionReason, Request, RequestOutcome, StateError, UnknownReason, codec,
    has_wrong_signer, prefetch_value, validate_request,
};

use crate::Payload;
use crate::block::abort::accept_abort;
use crate::block::context::BlockContext;
use crate::guest::service_state::PREFETCHED_SERVICE_COUNT;
use crate::lifecycle::{list_owned_namespaces, may_manage, pin_module, reject_unauthorized, upload_module};
use crate::moves::{find_foreign_route, run_move_action};
use crate::requests::delegation::{build_caller, reject_expired_delegation};
use crate::requests::http_quota::HttpQuota;
use crate::requests::idempotency::qualify_expiry;
use crate::scheduler::task::{Operation, QueuedRequest, RequestOrigin, Task};
use crate::state::outcomes::build_rejection;

/// The requests of a block that are answered after the tasks have run.
#[derive(Default)]
pub struct Admission<'a> {
    /// Queries, lookups and duplicates of completed requests.
    pub reads: Vec<(RequestOrigin, &'a Request)>,
    pub diagnostic_queries: Vec<(RequestOrigin, &'a Request)>,
}

impl<'a> Admission<'a> {
    pub fn admit_requests(context: &mut BlockContext, payloads: &[&'a Payload]) -> Result<Self, StateError> {
        let request_count = payloads.iter().map(|payload| payload.requests.len()).sum();
        let mut seen_ids = HashSet::with_capacity(request_count);
        let mut admission = Self { reads: Vec::with_capacity(request_count), ..Self::default() };
        for requests in payloads.iter().flat_map(|payload| payload.requests.chunks(PREFETCHED_SERVICE_COUNT)) {
            prefetch_value(requests);
            let names = requests.iter().filter_map(|(_, request)| request.action.get_service());
            names.for_each(|name| _ = context.state.services.prefetch_service(name));
            for (id, request) in
                requests.iter().filter(|(id, request)| !has_wrong_signer(request) && seen_ids.insert(id))
            {
                let origin = RequestOrigin {
                    id: *id,
                    nonce: request.nonce,
                    expiry: request.expiry,
                    holds_idempotency_key: false,
                };
                admission.admit_request(context, origin, request)?;
            }
        }
        Ok(admission)
    }

    fn admit_request(
        &mut self,
        context: &mut BlockContext,
        origin: RequestOrigin,
        request: &'a Request,
    ) -> Result<(), StateError> {
        // An invalid request is invalid in every block, and a read has no effect, so these rejections need no record.
        let rejection = match validate_request(request) {
            Err(error) => Some(build_rejection(RejectionReason::InvalidRequest, error.to_string())),
            Ok(()) if request.action.is_read() && context.time <= request.expiry => {
                reject_expired_delegation(context, request.get_delegation().map(|delegation| delegation.terms.expiry))
            }
            Ok(()) => None,
        };
        if let Some(outcome) = rejection {
            let outcome = match request.action {
                // Any other outcome would be read as that of the request which the lookup names.
                Action::Lookup(_) => RequestOutcome::Unknown(UnknownReason::NotReceived),
                _ => RequestOutcome::Completed(outcome),
            };
            context.output.replies.push_reply(&origin, outcome);
            return Ok(());
        }
        // Clients may or may not share a step of the replicas' clocks. A request from such a step keeps its outcome.
        if origin.expiry.get_ms_since(context.time.max(context.state.clock.wall_time))
            > context.limits.max_request_lifetime_ms
            && (request.action.is_read() || context.state.requests.find_completion(context.tree, &origin)?.is_none())
        {
            context.output.replies.push_reply(&origin, RequestOutcome::Unknown(UnknownReason::ExpiryTooLate));
            return Ok(());
        }
        if request.action.is_read()
            && let Some(route) = find_foreign_route(context, &request.action)
        {
            context.output.replies.push_reply(&origin, RequestOutcome::Moved(route));
            return Ok(());
        }
        if let Action::Diagnose(_) = request.action {
            self.diagnostic_queries.push((origin, request));
            return Ok(());
        }
        if request.action.is_read() {
            self.reads.push((origin, request));
            return Ok(());
        }
        match context.state.requests.find_completion(context.tree, &origin)? {
            Some(false) => {}
            Some(true) => self.reads.push((origin, request)),
            None if context.time > origin.expiry => {
                let outcome = context.state.requests.record_absence(origin.expiry, &origin.id);
                let outcome = qualify_expiry(context, request, outcome)?;
                context.output.replies.push_reply(&origin, outcome);
            }
            None => accept_request(context, origin, request)?,
        }
        Ok(())
    }
}

/// Queues a new request, or answers it at once.
fn accept_request(context: &mut BlockContext, origin: RequestOrigin, request: &Request) -> Result<(), StateError> {
    let Some(sender) = request.get_sender() else { return accept_anonymous_update(context, origin, &request.action) };
    context.state.requests.insert_request(&origin);
    // Owners can still delete and repair their services.
    if !context.state.requests.usage.has_capacity(
        !matches!(request.action, Action::Update(_) | Action::Worker(_)) && context.owns_any_namespace(sender),
    ) {
        context.withdraw_request(&origin);
        return Ok(());
    }
    if let Some(route) = find_foreign_route(context, &request.action) {
        context.complete_moved_request(&origin, route);
        return Ok(());
    }
    let (service, operation, argument) = match &request.action {
        Action::Update(call) => {
            let (method, key) = (call.method.clone(), request.get_idempotency_key().cloned());
            let operation = match (request.get_delegation(), key) {
                (Some(delegation), key) => Operation::DelegatedUpdate(method, Box::new((key, delegation.terms.expiry))),
                (None, Some(key)) => Operation::KeyedUpdate(method, Box::new(key)),
                (None, None) => Operation::Update(method),
            };
            (&call.service, operation, call.argument.clone())
        }
        Action::Deploy { service, module, argument } => (service, Operation::Deploy(*module), argument.clone()),
        Action::Delete(service) => (service, Operation::Delete, Bytes::new()),
        Action::UploadModule(wasm) => return accept_upload(context, &origin, sender, None, wasm),
        Action::UploadNamespaceModule { namespace, wasm } => {
            return accept_upload(context, &origin, sender, Some(namespace), wasm);
        }
        Action::Manage { service, command } => (service, Operation::Manage, codec::encode(command)),
        Action::PinModule { module, namespace, is_pinned } => {
            let outcome = pin_module(context, sender, module, namespace, *is_pinned)?;
            context.complete_request(&origin, outcome);
            return Ok(());
        }
        Action::PermitMove(_) | Action::StartMove(_) => {
            let outcome = run_move_action(context, sender, &request.action)?;
            context.complete_request(&origin, outcome);
            return Ok(());
        }
        Action::Worker(request) => return context.accept_worker_request(&origin, sender, request),
        Action::Scrub { .. } | Action::HostedScrub { .. } if !context.registry.operators.keys.contains(sender) => {
            let outcome = build_rejection(RejectionReason::NotAuthorized, format!("key {sender} is no operator"));
            context.complete_request(&origin, outcome);
            return Ok(());
        }
        Action::Scrub { is_new } => {
            let phase = context.poll_full_scrub(*is_new);
            context.complete_request(&origin, crate::lifecycle::build_reply(&phase));
            return Ok(());
        }
        Action::HostedScrub { is_new } => {
            let reply = context.poll_hosted_scrub(*is_new);
            context.complete_request(&origin, crate::lifecycle::build_reply(&reply));
            return Ok(());
        }
        Action::Abort { service, invocation } => {
            return accept_abort(context, &origin, sender, service, *invocation);
        }
        Action::Query(_)
        | Action::Lookup(_)
        | Action::Diagnose(_)
        | Action::Subscribe(_)
        | Action::SubscribeWithoutServiceId(_)
        | Action::Inspect(_) => {
            unreachable!("reads are not accepted")
        }
    };
    let is_management = operation.get_method().is_none();
    if is_management && !may_manage(context, &Caller::User(*sender), service)? {
        context.complete_request(&origin, reject_unauthorized(&Caller::User(*sender), service));
        return Ok(());
    }
    // A flood of updates must not keep out the command that pauses or repairs their service.
    let max_bytes = context.limits.max_queued_request_bytes * if is_management { 2 } else { 1 };
    if !context.state.scheduler.has_request_capacity(service, max_bytes) {
        context.withdraw_request(&origin);
        return Ok(());
    }
    let request =
        QueuedRequest { origin, caller: build_caller(request), accepted_time: context.time, operation, argument };
    if let Caller::Device { device, .. } = &request.caller {
        context.state.requests.delegated_updates.insert_update(&origin, service, **device);
    }
    context.state.scheduler.push_task(service, Task::Request(Box::new(request)));
    Ok(())
}

/// Completes an upload in this block, so that it precedes every deployment that is ordered after it. Without `namespace`,
/// it is for all namespaces of `sender`.
fn accept_upload(
    context: &mut BlockContext,
    origin: &RequestOrigin,
    sender: &PublicKey,
    namespace: Option<&String>,
    wasm: &[u8],
) -> Result<(), StateError> {
    let mut namespaces = list_owned_namespaces(context, &Caller::User(*sender));
    namespaces.retain(|owned| namespace.is_none_or(|namespace| namespace == owned));
    if namespaces.is_empty() {
        let message = match namespace {
            Some(namespace) => format!("key {sender} does not own the namespace {namespace}"),
            None => format!("key {sender} owns no namespace"),
        };
        context.complete_request(origin, build_rejection(RejectionReason::NotAuthorized, message));
    } else if context.output.statistics.fuel_used >= context.limits.max_block_fuel {
        context.withdraw_request(origin);
    } else {
        let outcome = upload_module(context, wasm, &namespaces)?;
        context.complete_request(origin, outcome);
    }
    Ok(())
}

/// Queues a new unsigned update within its quota, or answers it at once.
#[cold]
fn accept_anonymous_update(
    context: &mut BlockContext,
    origin: RequestOrigin,
    action: &Action,
) -> Result<(), StateError> {
    let Action::Update(call) = action else { unreachable!("a valid unsigned request is a read or an update") };
    if context.state.requests.usage.is_below_half()
        && let Some(route) = find_foreign_route(context, action)
    {
        context.state.requests.insert_request(&origin);
        context.complete_moved_request(&origin, route);
        return Ok(());
    }
    let service_id = context.state.services.find_service(context.tree, &call.service)?.map(|service| service.id);
    let quota = HttpQuota {
        limits: context.limits,
        scheduler: &context.state.scheduler,
        outcomes: &context.state.requests.usage,
    };
    if !quota.admit_update(context.tree, service_id, call)? {
        context.output.statistics.refused_http_update_count += 1;
        context.output.replies.push_reply(&origin, RequestOutcome::Unknown(UnknownReason::HttpQuotaExceeded));
        return Ok(());
    }
    context.output.statistics.http_update_count += 1;
    context.state.requests.insert_request(&origin);
    let (operation, argument) = (Operation::Update(call.method.clone()), call.argument.clone());
    let request = QueuedRequest { origin, caller: Caller::Anonymous, accepted_time: context.time, operation, argument };
    context.state.scheduler.push_task(&call.service, Task::Request(Box::new(request)));
    Ok(())
}
