//! The certified reads of management. They change no state.

use std::collections::BTreeSet;

use ssc_messaging::StreamHead;
use ssc_types::{
    Bytes, CallOutcome, Caller, Digest, GroupId, Inspection, ModuleDescription, PublicKey, RejectionReason,
    ServiceDescription, ServiceName, ServicePage, codec,
};

use super::access::{is_valid_controller, read_metadata};
use super::export::{read_snapshot, scan_storage};
use super::grants::list_grants;
use super::module_access::{has_module_access, list_owned_namespaces};
use super::module_store::{read_module_digest, read_module_record, require_module};
use super::schema::read_service_type;
use super::slot_usage::measure_slots;
use super::workers::list_workers;
use super::{
    CommandError, CommandResult, build_command_error, build_reply, convert_result, may_manage, reject_unauthorized,
    require_service,
};
use crate::ExecutionError;
use crate::block::context::BlockContext;
use crate::moves::{describe_retirement, find_move_status, find_route_certificate, list_moves, list_routes};
use crate::resources::cost::{DESCRIPTION_FUEL, OUTCOME_BYTE_FUEL, STATE_ENTRY_FUEL, TASK_FUEL};
use crate::state::keys::{
    Table, build_controller_prefix, build_record_error, decode_record, join_key, read_required, scan_records,
};
use crate::state::outcomes::measure_outcome;

/// The number of services or modules that one page examines.
pub(super) const PAGE_ENTRY_COUNT: usize = 256;

/// Answers `inspection`, and charges it to the budget of the block's queries.
pub fn run_inspection(
    context: &mut BlockContext,
    sender: &PublicKey,
    inspection: &Inspection,
) -> Result<CallOutcome, ExecutionError> {
    let outcome = convert_result(evaluate_inspection(context, sender, inspection))?;
    context.output.statistics.query_fuel_used += TASK_FUEL + measure_outcome(&outcome) * OUTCOME_BYTE_FUEL;
    Ok(outcome)
}

fn evaluate_inspection(context: &mut BlockContext, sender: &PublicKey, inspection: &Inspection) -> CommandResult {
    let caller = Caller::User(*sender);
    if let Some(name) = inspection.get_service()
        && !may_manage(context, &caller, name)?
    {
        return Err(CommandError::Outcome(reject_unauthorized(&caller, name)));
    }
    Ok(match inspection {
        Inspection::ListServices { prefix, start } => {
            build_reply(&list_services(context, sender, prefix, start.as_ref())?)
        }
        Inspection::ListGrants { namespace, owner, start } => {
            build_reply(&list_grants(context, sender, (namespace, owner), start.as_ref())?)
        }
        Inspection::DescribeService(name) => build_reply(&describe_service(context, name)?),
        Inspection::ReadModule(name, module) => {
            let description = describe_service(context, name)?;
            if description.module != *module && description.previous_module != Some(*module) {
                return Err(build_command_error(
                    RejectionReason::NoSuchModule,
                    format!("{name} does not use module {module}"),
                ));
            }
            build_reply(&read_required(
                context.tree,
                &Table::ModuleCode.build_key(&[require_module(context, module)?]),
            )?)
        }
        Inspection::ReadSnapshot { service, id, cursor } => {
            let (page, visited_count) = read_snapshot(context, service, *id, cursor)?;
            context.output.statistics.query_fuel_used += visited_count as u64 * STATE_ENTRY_FUEL;
            build_reply(&page)
        }
        Inspection::ScanStorage { service, start, end } => {
            let (page, visited_count) = scan_storage(context, service, start, end.as_deref())?;
            context.output.statistics.query_fuel_used += visited_count as u64 * STATE_ENTRY_FUEL;
            build_reply(&page)
        }
        Inspection::DescribeMove(id) => build_reply(&find_move_status(context, *id)?),
        Inspection::ListRoutes(first_hash) => build_reply(&list_routes(context, *first_hash)),
        Inspection::GetFirstGroupKey(group) => {
            build_reply(&context.state.history.get_first_key(*group).map(|key| key.to_string()))
        }
        Inspection::GetRouteCertificate(source, hash) => build_reply(&find_route_certificate(context, *source, *hash)?),
        Inspection::DescribeRetirement(group) => {
            context.output.statistics.query_fuel_used += (4 + context.registry.groups.len() as u64) * STATE_ENTRY_FUEL;
            build_reply(&describe_retirement(context, *group)?)
        }
        Inspection::ListMoves => build_reply(&list_moves(context)),
        Inspection::MeasureSlots(start) => build_reply(&measure_slots(context, sender, start.as_ref())?),
        Inspection::HasReceivedFrom(peer) => build_reply(&has_received_from(context, *peer)),
        Inspection::ListStreamHeads => build_reply(&list_stream_heads(context)),
        Inspection::FindBrokenStream(heads) => build_reply(&find_broken_stream(context, heads)),
        Inspection::ListModules(after) => build_reply(&list_modules(context, sender, after.as_ref())?),
    })
}

/// A repair resets the indices of the streams, so any repair counts.
fn has_received_from(context: &BlockContext, peer: GroupId) -> bool {
    let (streams, snapshot) = (&context.state.streams, context.state.streams.get_snapshot());
    context.registry.get_group(peer).is_some()
        && (snapshot.get_inducted_index(peer) > 0
            || snapshot.get_acknowledged_index(peer) > 0
            || streams.get_generation(peer) > 0)
}

/// Returns the heads of the previous block. They are certified whenever the reply of this block is.
fn list_stream_heads(context: &mut BlockContext) -> Vec<(GroupId, Bytes)> {
    context.output.statistics.query_fuel_used += context.registry.groups.len() as u64 * STATE_ENTRY_FUEL;
    let snapshot = context.state.streams.get_snapshot();
    let peers = context.registry.iter_groups().map(|(peer, _)| peer).filter(|peer| snapshot.has_group(*peer));
    let heads = peers.map(|peer| snapshot.get_head(peer));
    let is_used =
        |head: &&StreamHead| head.end_index > 0 || head.ack_index > 0 || head.continuity != Default::default();
    heads.filter(is_used).map(|head| (head.destination, codec::encode(head))).collect()
}

/// A malformed head counts as a broken stream.
fn find_broken_stream(context: &mut BlockContext, heads: &[(GroupId, Bytes)]) -> Option<GroupId> {
    context.output.statistics.query_fuel_used += heads.len() as u64 * STATE_ENTRY_FUEL;
    let is_broken = |(source, head): &&(GroupId, Bytes)| {
        codec::decode(head).ok().is_none_or(|head| context.state.streams.is_broken_by(*source, &head))
    };
    heads.iter().find(is_broken).map(|(source, _)| *source)
}

/// Visits only names that `sender` may manage, so that the cursor reveals no other. The names of its namespaces are
/// those at the start of the block, which includes every acknowledged change.
fn list_services(
    context: &mut BlockContext,
    sender: &PublicKey,
    prefix: &str,
    start: Option<&ServiceName>,
) -> CommandResult<ServicePage> {
    let owned_namespaces = context.registry.namespaces.iter().filter(|(_, owners)| owners.contains(sender));
    let owned_ranges = owned_namespaces.map(|(namespace, _)| (Table::Service.build_key(&[]), format!("{namespace}/")));
    let mut names = BTreeSet::<ServiceName>::new();
    for (table_prefix, scope) in owned_ranges.chain([(build_controller_prefix(sender), String::new())]) {
        let build_key = |text: &str| join_key(&table_prefix, text.as_bytes());
        let build_end_key = |text: &str| join_key(&build_key(text), &[0xff]);
        let start_key = build_key(prefix.max(&scope).max(start.map_or("", ServiceName::as_str)));
        let end_key = build_end_key(prefix).min(build_end_key(&scope)).max(start_key.clone());
        let mut visited_count = 0;
        scan_records(context.tree, &start_key, &end_key, |key, _| {
            let name = String::from_utf8_lossy(&key[table_prefix.len()..]);
            names.insert(name.parse().map_err(|error| build_record_error(key, error))?);
            visited_count += 1;
            Ok(visited_count <= PAGE_ENTRY_COUNT)
        })?;
        context.output.statistics.query_fuel_used += (1 + visited_count as u64) * STATE_ENTRY_FUEL;
    }
    let (mut names, mut services) = (names.into_iter(), Vec::new());
    for name in names.by_ref().take(PAGE_ENTRY_COUNT) {
        context.output.statistics.query_fuel_used += DESCRIPTION_FUEL;
        if context.state.services.find_service(context.tree, &name)?.is_some()
            && may_manage(context, &Caller::User(*sender), &name)?
        {
            services.push(describe_service(context, &name)?);
        }
    }
    Ok(ServicePage {
        services,
        next: names.next(),
        host_checksum: context.state.moves.routes.compute_checksum(context.group),
    })
}

fn describe_service(context: &mut BlockContext, name: &ServiceName) -> CommandResult<ServiceDescription> {
    let service = require_service(context, name)?;
    let metadata = read_metadata(context.tree, service.id)?;
    let controllers =
        metadata.controllers.into_iter().filter(|entry| is_valid_controller(context.registry, entry, name));
    let controllers = controllers.map(|entry| entry.caller).collect();
    Ok(ServiceDescription {
        name: name.clone(),
        group: context.group,
        service_type: read_service_type(context.tree, service.module_id)?,
        module: read_module_digest(context, service.module_id)?,
        previous_module: metadata.previous_module_id.map(|id| read_module_digest(context, id)).transpose()?,
        is_paused: context.state.scheduler.is_paused(name),
        controllers,
        workers: list_workers(context.registry, context.tree, (name, service.id))?,
        deployed_time_ms: metadata.deployed_time.0,
        storage_bytes: service.storage_bytes,
        timer_count: service.timer_count,
        suspended_bytes: context.state.invocations.get_suspended_bytes(service.id),
        queued_call_count: context.state.scheduler.get_call_count(name),
        errors: context.read_error_counts(service.id)?,
    })
}

fn list_modules(
    context: &mut BlockContext,
    sender: &PublicKey,
    after: Option<&Digest>,
) -> CommandResult<Vec<ModuleDescription>> {
    if !context.owns_any_namespace(sender) {
        return Err(build_command_error(RejectionReason::NotAuthorized, format!("key {sender} owns no namespace")));
    }
    let start = after
        .map_or(Table::ModuleId.build_key(&[]), |digest| join_key(&Table::ModuleId.build_digest_key(digest), &[0]));
    let namespaces = list_owned_namespaces(context, &Caller::User(*sender));
    let (mut ids, mut visited_count) = (Vec::new(), 0);
    // An empty page ends the listing, and a cursor would reveal the digest of another namespace.
    scan_records(context.tree, &start, &Table::ModuleId.get_end_key(), |key, value| {
        let id = decode_record(key, value)?;
        ids.extend(has_module_access(context, id, &namespaces)?.then_some(id));
        visited_count += 1;
        Ok(ids.len() < PAGE_ENTRY_COUNT)
    })?;
    context.output.statistics.query_fuel_used += visited_count * DESCRIPTION_FUEL;
    let describe_module = |id| {
        let (module, record) = (read_module_digest(context, id)?, read_module_record(context, id)?);
        let (bytes, reference_count, pins) = (record.bytes, record.reference_count, Vec::from_iter(record.pins));
        Ok(ModuleDescription { module, bytes, reference_count, pins })
    };
    ids.into_iter().map(describe_module).collect()
}
