//! The repair of the streams between two groups, which an update of the registry orders.
//!
//! Each of the two groups applies it by itself. The version of the update is the generation of the new streams, so
//! neither group inducts a slice or delivers a response from the other side of the repair. The retirement of a group is
//! the last repair of its streams.

use std::collections::{BTreeMap, BTreeSet};

use ssc_messaging::RETIRED_GENERATION;
use ssc_types::{FailureReason, GroupId, RegistryRecord, StateError, StreamGeneration};

use crate::Payload;
use crate::block::call_windows::repeat_grant;
use crate::block::context::BlockContext;
use crate::calls::invocation_table::InvocationTable;
use crate::guest::log_buffer::LogBuffer;
use crate::moves::{repair_moves, retire_peer};
use crate::resources::cost::SLOT_FUEL;
use crate::state::outcomes::build_failure;

/// Applies the repairs that the records of this block have added to the registry. It precedes all other steps.
/// Returns whether there was one.
pub fn repair_streams(context: &mut BlockContext, payloads: &[&Payload]) -> Result<bool, StateError> {
    let has_records = payloads.iter().any(|payload| !payload.records.is_empty());
    let mut generations = if has_records { collect_generations(context) } else { BTreeMap::new() };
    let retired_groups = context.registry.iter_groups().filter(|(_, group)| group.is_retired());
    let is_new = |peer: &GroupId| context.state.streams.get_generation(*peer) < RETIRED_GENERATION;
    generations.extend(retired_groups.map(|(peer, _)| peer).filter(is_new).map(|peer| (peer, RETIRED_GENERATION)));
    let mut peers = BTreeSet::new();
    for (peer, generation) in generations {
        if generation > context.state.streams.get_generation(peer) {
            context.state.streams.start_generation(context.tree, peer, generation);
            peers.insert(peer);
        }
    }
    if !peers.is_empty() {
        end_open_calls(context, &peers)?;
        for &peer in &peers {
            repair_moves(context, peer)?;
            context.state.scheduler.source_usage.limit_source(peer, 0);
            repeat_grant(context, peer);
            retire_peer(context, peer)?;
        }
    }
    Ok(!peers.is_empty())
}

/// Returns the version of the newest repair for each peer group that has one.
fn collect_generations(context: &BlockContext) -> BTreeMap<GroupId, StreamGeneration> {
    let mut generations = BTreeMap::new();
    for record in context.state.history.get_records() {
        let RegistryRecord::Update(signed) = &**record else { continue };
        generations.extend(signed.update.iter_repaired_peers(context.group).map(|peer| (peer, signed.update.version)));
    }
    generations.retain(|peer, _| *peer != context.group && context.registry.get_group(*peer).is_some());
    generations
}

/// Ends each open call to one of `peers` with an unknown outcome, and logs that for its service.
fn end_open_calls(context: &mut BlockContext, peers: &BTreeSet<GroupId>) -> Result<(), StateError> {
    let mut callers = Vec::new();
    InvocationTable::load(context.tree, |key, invocation| {
        let calls = Vec::from_iter(invocation.slots.entries.iter().filter_map(|slot| {
            let (callee, _) = slot.state.get_open_call()?;
            peers.contains(&callee.group).then_some((slot.handle, callee.group))
        }));
        if !calls.is_empty() {
            callers.push((key, invocation.service.clone(), calls));
        }
    })?;
    for (key, name, calls) in callers {
        let mut call_counts = BTreeMap::<GroupId, u64>::new();
        for (handle, peer) in calls {
            let message =
                format!("the stream to group {peer} was repaired after a rollback; the call may or may not have run");
            context.deliver_response(peer, key, handle, build_failure(FailureReason::OutcomeUnknown, true, message))?;
            context.charge_fuel(SLOT_FUEL);
            *call_counts.entry(peer).or_default() += 1;
        }
        if context.state.services.find_same_service(context.tree, &name, key.service_id)?.is_none() {
            continue;
        }
        let mut log = LogBuffer::default();
        for (peer, call_count) in call_counts {
            let line = format!(
                "a stream repair ended calls of invocation {} to group {peer} with an unknown outcome (count: {call_count})",
                key.invocation_id
            );
            log.push_line(line, true);
        }
        let log_fuel = context.append_audit_log(key.service_id, log)?;
        context.charge_fuel(log_fuel);
    }
    Ok(())
}
