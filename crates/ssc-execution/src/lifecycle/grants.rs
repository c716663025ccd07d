//! The services whose controllers or workers lapse if an owner leaves their namespace.

use ssc_types::{PublicKey, ServiceName, ServicePage};

use super::CommandResult;
use super::access::{read_metadata, require_operator};
use super::inspection::PAGE_ENTRY_COUNT;
use super::workers::read_workers;
use crate::block::context::BlockContext;
use crate::moves::parse_service_key;
use crate::resources::cost::STATE_ENTRY_FUEL;
use crate::state::keys::{Table, join_key, scan_records};
use crate::state::services::Service;

/// The records of a service, of its controllers and of its workers.
const RECORDS_PER_SERVICE: u64 = 3;

pub(super) fn list_grants(
    context: &mut BlockContext,
    sender: &PublicKey,
    (namespace, owner): (&str, &PublicKey),
    start: Option<&ServiceName>,
) -> CommandResult<ServicePage<ServiceName>> {
    if !context.registry.is_namespace_owner(namespace, sender) {
        require_operator(context.registry, sender)?;
    }
    let prefix = format!("{namespace}/");
    let build_key = |text: &str| join_key(&Table::Service.build_key(&[]), text.as_bytes());
    let start_key = build_key(start.map_or("", ServiceName::as_str).max(&prefix));
    let end_key = join_key(&build_key(&prefix), &[0xff]).max(start_key.clone());
    let (mut candidates, mut next) = (Vec::new(), None);
    scan_records(context.tree, &start_key, &end_key, |key, _| {
        let name = parse_service_key(key)?;
        if candidates.len() == PAGE_ENTRY_COUNT {
            next = Some(name);
            return Ok(false);
        }
        candidates.push(name);
        Ok(true)
    })?;
    context.output.statistics.query_fuel_used += candidates.len() as u64 * RECORDS_PER_SERVICE * STATE_ENTRY_FUEL;
    let mut services = Vec::new();
    for name in candidates {
        // The table lacks the changes of this block.
        let Some(Service { id, .. }) = context.state.services.find_service(context.tree, &name)? else { continue };
        let worker_grants = read_workers(context.tree, id)?.into_iter().map(|worker| worker.grant);
        let mut grants = read_metadata(context.tree, id)?.controllers.into_iter().chain(worker_grants);
        services.extend(grants.any(|grant| grant.grantor == Some(*owner)).then_some(name));
    }
    Ok(ServicePage { services, next, host_checksum: context.state.moves.routes.compute_checksum(context.group) })
}
