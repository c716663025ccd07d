//! Moving names, with their services, between groups. `journal/moving-services.md` describes the protocol.
//!
//! # Invariants
//!
//! - A name has at most one *host*, the group whose own route for it names itself. It has none while a handoff travels.
//! - The source retains the state and the handoff of a batch until the destination confirms its installation.
//! - Any other route names a group that has hosted the name later, so following routes ends at the host.
//! - A path between a caller and a callee is used only after a fence has passed the previous path.
//! - A name moves again only after its last move is settled, so a forwarded call has reserved space in each group that it reaches.

pub mod call_fences;
mod conditions;
pub mod copy;
mod deleted_data;
mod destination;
mod ended_calls;
mod former_states;
mod handoff;
pub mod holds;
mod installation;
mod key_expiry;
pub mod messages;
mod orders;
pub mod relays;
pub mod retained_batch;
mod retirement;
mod retransmission;
pub mod route_pages;
pub mod routes;
pub mod settlement;
mod single_names;
mod source;
mod space;
pub mod trust;
mod write_throttle;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::de::DeserializeOwned;
use ssc_store::StateTree;
use ssc_types::{GroupId, HashRange, Registry, RequestId, RouteTable, StateError, Timestamp};

use self::call_fences::{CallFences, repair_call_fences};
pub use self::call_fences::{is_call_fenced, reject_earlier_argument, start_call_fence};
pub use self::copy::mirror_writes;
pub use self::deleted_data::{drain_next_members, has_outgoing_copy, is_next_member, list_streams_with_copies};
use self::destination::{IncomingBatch, answer_sources, discard_batches};
pub use self::ended_calls::record_ended_call;
use self::holds::Hold;
pub use self::holds::reject_held_call;
pub use self::key_expiry::find_retention_start;
use self::messages::take_fragments;
pub use self::messages::{has_move_message_space, induct_move_message};
pub use self::orders::{find_move_status, list_moves, list_routes, run_move_action};
use self::relays::end_relays;
pub use self::relays::{relay_response, take_foreign_request};
pub use self::retirement::{Closures, describe_retirement, retire_peer};
use self::retransmission::retransmit_messages;
pub use self::route_pages::{InductedPages, find_route_certificate};
use self::route_pages::{RoutePublication, publish_all_routes, reset_publication};
use self::routes::send_redirects;
pub use self::routes::{dispatch_call, find_foreign_route};
use self::settlement::{Settlements, confirm_settlements, repair_settlements};
pub use self::settlement::{count_arrived_bytes, is_deleted_name_reserved, reserve_deleted_name};
use self::source::{OutgoingMove, Stage, fail_moves_to};
pub use self::source::{advance_moves, parse_service_key};
use self::space::measure_held_calls;
use self::trust::{Trust, reset_trust};
pub use self::trust::{may_host_names, may_send_call};
use self::write_throttle::WriteThrottle;
use crate::block::context::BlockContext;
use crate::scheduler::task::CallOrigin;
use crate::state::description::{DescribeState, StateDescription, describe_fields};
use crate::state::keys::{Key, Table, decode_record, read_key_number, read_record, scan_records};

/// The routes of a group and its unfinished moves. Every change is written to the state tree at once.
pub struct Moves {
    /// It changes only before the tasks of a block.
    pub routes: Arc<RouteTable>,
    has_changed_routes: bool,
    holds: BTreeMap<u64, Hold>,
    /// The size of the calls that they keep.
    held_bytes: u64,
    /// The unfinished requests that another group has accepted, each with the relay that awaits its outcome.
    foreign_requests: BTreeMap<RequestId, CallOrigin>,
    trust: Trust,
    publication: RoutePublication,
    outgoing: BTreeMap<u64, OutgoingMove>,
    /// By source and batch ID.
    incoming: BTreeMap<(GroupId, u64), IncomingBatch>,
    settlements: Settlements,
    call_fences: CallFences,
    closures: Closures,
    /// Whether [`Table::StagedKeyCursor`] has an entry.
    has_staged_keys: bool,
    /// The routes along which this block has forwarded the calls of each group.
    redirects: BTreeMap<GroupId, BTreeSet<HashRange>>,
}

/// Returns the keys and the records of `table` whose keys start with `numbers`.
fn read_records<T: DeserializeOwned>(
    tree: &StateTree,
    table: Table,
    numbers: &[u64],
) -> Result<Vec<(Key, T)>, StateError> {
    let (prefix, mut records) = (table.build_key(numbers), Vec::new());
    scan_records(tree, &prefix, &build_prefix_end(&prefix), |key, value| {
        records.push((Key::from_slice(key), decode_record(key, value)?));
        Ok(true)
    })?;
    Ok(records)
}

/// Returns the exclusive end of the keys that start with `prefix`, which starts with a [`Table`].
pub fn build_prefix_end(prefix: &[u8]) -> Key {
    let index = prefix.iter().rposition(|byte| *byte < u8::MAX).expect("no table has the prefix 0xff");
    let mut end = Key::from_slice(&prefix[..=index]);
    end[index] += 1;
    end
}

impl Moves {
    pub fn load(genesis: &Registry, tree: &StateTree) -> Result<Self, StateError> {
        let key_by_id = |key: Key| read_key_number(&key, 0);
        let starts = read_records(tree, Table::Route, &[])?;
        let has_changed_routes = !starts.is_empty();
        let routes = match has_changed_routes {
            true => RouteTable::from_starts(starts.into_iter().map(|(key, group)| (key_by_id(key), group))),
            false => RouteTable::from_registry(genesis),
        };
        let mut outgoing = BTreeMap::new();
        for (_, mut record) in read_records::<OutgoingMove>(tree, Table::OutgoingMove, &[])? {
            let members = read_record(tree, &Table::MoveMembers.build_key(&[record.status.id]))?;
            record.batch.members = members.unwrap_or_default();
            record.batch.throttle = WriteThrottle::load(tree, &record)?;
            outgoing.insert(record.status.id, record);
        }
        let mut incoming = read_records::<IncomingBatch>(tree, Table::IncomingBatch, &[])?;
        for (_, batch) in &mut incoming {
            batch.conditions = read_record(tree, &batch.build_conditions_key())?.unwrap_or_default();
        }
        let holds = read_records(tree, Table::Hold, &[])?;
        let foreign_requests = read_records(tree, Table::ForeignRequest, &[])?;
        let (mut has_staged_keys, cursors) = (false, Table::StagedKeyCursor);
        scan_records(tree, &cursors.build_key(&[]), &cursors.get_end_key(), |_, _| {
            has_staged_keys = true;
            Ok(false)
        })?;
        Ok(Self {
            has_staged_keys,
            routes: routes.into(),
            has_changed_routes,
            held_bytes: measure_held_calls(tree)?,
            holds: holds.into_iter().map(|(key, hold)| (key_by_id(key), hold)).collect(),
            foreign_requests: foreign_requests.into_iter().map(|(_, entry)| entry).collect(),
            trust: read_record(tree, &Table::Trust.build_key(&[]))?.unwrap_or_default(),
            publication: read_record(tree, &Table::RoutePublication.build_key(&[]))?.unwrap_or_default(),
            outgoing,
            incoming: incoming.into_iter().map(|(_, batch)| ((batch.source, batch.id), batch)).collect(),
            settlements: Settlements::load(tree)?,
            call_fences: CallFences::load(tree)?,
            closures: Closures::load(tree)?,
            redirects: BTreeMap::new(),
        })
    }

    /// Returns whether a call from another group may have to be held or forwarded.
    #[inline]
    pub fn may_divert_calls(&self) -> bool {
        self.has_changed_routes
    }

    /// Returns whether any route leads to `host`.
    fn hosts_names(&self, host: GroupId) -> bool {
        self.routes.get_starts().iter().any(|(_, group)| *group == host)
    }

    /// Iterates over the destinations of the moves out of this group that have names to hand off.
    pub fn iter_destinations(&self) -> impl Iterator<Item = GroupId> {
        self.outgoing.values().filter(|outgoing| !outgoing.names.is_empty()).map(|outgoing| outgoing.status.destination)
    }

    /// Returns whether this group has offered a batch and not handed it off.
    pub fn has_open_offer(&self) -> bool {
        self.outgoing.values().any(|outgoing| matches!(outgoing.batch.stage, Stage::Offered | Stage::Copying))
    }

    /// Returns whether a call of this group may have to be held.
    #[inline]
    pub fn has_holds(&self) -> bool {
        !self.holds.is_empty()
    }

    /// Returns the timer time at which a move needs a block.
    pub fn get_next_work_time(&self) -> Option<Timestamp> {
        let conversion_time = self.has_staged_keys.then_some(Timestamp(0));
        let fence_times = self.holds.values().map(Hold::get_next_fence_time);
        let load_times = self.incoming.values().filter_map(IncomingBatch::get_next_work_time);
        let outgoing_times = self.outgoing.values().map(|outgoing| outgoing.next_work_time);
        outgoing_times.chain(fence_times).chain(conversion_time).chain(load_times).min()
    }

    pub fn has_incoming_batch(&self) -> bool {
        !self.incoming.is_empty()
    }

    /// Returns the source and the ID of each batch whose entries this group may have staged, in that order.
    pub fn list_accepted_batches(&self) -> Vec<(GroupId, u64)> {
        self.incoming.iter().filter(|(_, batch)| batch.is_accepted()).map(|(key, _)| *key).collect()
    }

    pub fn has_unfinished_batch(&self) -> bool {
        !self.incoming.is_empty() || !self.outgoing.is_empty()
    }
}

/// Answers the groups whose calls this block has forwarded, and the sources of moves.
pub fn answer_move_peers(context: &mut BlockContext, loaded_module_id: Option<u64>) -> Result<(), StateError> {
    send_redirects(context);
    publish_all_routes(context)?;
    confirm_settlements(context);
    answer_sources(context, loaded_module_id)
}

/// Ends all that relied on the streams with `peer`, which a repair has just discarded, and repeats the handoffs.
pub fn repair_moves(context: &mut BlockContext, peer: GroupId) -> Result<(), StateError> {
    take_fragments(context, peer)?;
    reset_trust(context, peer);
    reset_publication(context, peer);
    fail_moves_to(context, peer)?;
    retransmit_messages(context, peer)?;
    repair_settlements(context, peer);
    repair_call_fences(context, peer);
    discard_batches(context, |batch| batch.source == peer && !batch.is_accepted())?;
    end_relays(context, &[peer.0.into()])
}

impl DescribeState for Moves {
    fn describe_state(&self, description: &mut StateDescription) -> Result<(), StateError> {
        describe_fields!(
            description,
            Moves = self,
            loaded: [
                routes, has_changed_routes, holds, held_bytes, foreign_requests, trust, publication, outgoing, incoming,
                settlements, call_fences, closures, has_staged_keys, redirects
            ],
        );
        Ok(())
    }
}
