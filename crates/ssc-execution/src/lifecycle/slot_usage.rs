//! The certified read with which an operator chooses the slots to move.

use ssc_types::{PublicKey, ServiceName, SlotUsagePage};

use super::CommandResult;
use super::access::require_operator;
use crate::block::context::BlockContext;
use crate::moves::parse_service_key;
use crate::resources::cost::STATE_ENTRY_FUEL;
use crate::state::keys::{Table, decode_record, join_key, scan_records};
use crate::state::services::Service;

/// The number of services in a [`SlotUsagePage`].
const PAGE_SERVICE_COUNT: u64 = 1024;

pub(super) fn measure_slots(
    context: &mut BlockContext,
    sender: &PublicKey,
    start: Option<&ServiceName>,
) -> CommandResult<SlotUsagePage> {
    require_operator(context.registry, sender)?;
    let start_key = join_key(&Table::Service.build_key(&[]), start.map_or("", ServiceName::as_str).as_bytes());
    let (mut page, mut service_count) = (SlotUsagePage::default(), 0);
    scan_records(context.tree, &start_key, &Table::Service.get_end_key(), |key, value| {
        let name = parse_service_key(key)?;
        if service_count == PAGE_SERVICE_COUNT {
            page.next = Some(name);
            return Ok(false);
        }
        let (service, usage) =
            (decode_record::<Service>(key, value)?, page.slots.entry(name.compute_slot()).or_default());
        usage.service_count += 1;
        usage.bytes += service.storage_bytes + service.events.usage.get_bytes();
        service_count += 1;
        Ok(true)
    })?;
    context.output.statistics.query_fuel_used += service_count * STATE_ENTRY_FUEL;
    Ok(page)
}
