//! The routes of a group, as other groups store them for the time when it has no quorum.
//!
//! A group that has successors sends the pages of its route table to each group that has exchanged successors with it. The
//! receiver stores the newest message of each page with its stream proof, so a client can verify it with the sender's key alone.
//!
//! A page is sent when the group starts or stops hosting one of its names. All pages that differ from the slots are sent to a new
//! peer, after a repair, and under each new key. A route that has changed otherwise still leads to a later host.
//!
//! A closed group sends all pages. After its retirement, they guide the clients that cannot verify an update of the registry. Its
//! successor passes them on to the groups that were added later.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use ssc_messaging::{MessageCertificate, Slice, StreamIndex};
use ssc_types::{
    Bytes, GroupId, HashRange, HashRanges, Registry, RoutePage, RoutePageIndex, RouteTable, Scope, Slot, StateError,
    StateWrite, codec,
};

use super::holds::refresh_routes;
use super::messages::{MoveMessage, send_move_message};
use super::{Moves, read_records};
use crate::block::context::BlockContext;
use crate::resources::cost::{DATA_BYTE_FUEL, STATE_ENTRY_FUEL};
use crate::state::keys::{Key, Table, read_key_number, read_record};

/// Keeps a page within one stream message and one reply. The limit of the route table is the same, so no page reaches it
/// unless concurrent moves have exceeded that.
const MAX_PAGE_ROUTE_COUNT: usize = 1 << 16;

/// A group of an earlier version drops a [`MoveMessage::RetiredPage`].
const FIRST_FORWARDING_VERSION: u32 = 5;
/// The verification of one signature.
const CERTIFICATE_FUEL: u64 = 100_000;

/// Which groups have been sent the pages of this group.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct RoutePublication {
    /// The result of [`compute_publication_round`] when `peers` were sent all pages.
    cluster_epoch: (ssc_types::ClusterId, ssc_types::Epoch),
    peers: BTreeSet<GroupId>,
    /// The [`RoutePage::version`] of the last page.
    version: u64,
}

/// Returns what changes with each key of `group` and with each complete upgrade, after which peers accept further messages.
fn compute_publication_round(registry: &Registry, group: GroupId) -> (ssc_types::ClusterId, ssc_types::Epoch) {
    let Scope { cluster, epoch, .. } = registry.get_scope(group);
    (cluster, epoch + ssc_types::Epoch::from(registry.get_protocol_version()))
}

impl Moves {
    /// Iterates over the groups that lack the pages of `own_group` under its current key.
    pub fn iter_uninformed_peers(&self, registry: &Registry, own_group: GroupId) -> impl Iterator<Item = GroupId> {
        let RoutePublication { cluster_epoch, peers, .. } = &self.publication;
        let is_current = *cluster_epoch == compute_publication_round(registry, own_group);
        self.trust.iter_page_receivers(own_group).filter(move |peer| !(is_current && peers.contains(peer)))
    }
}

/// Sends all pages that differ from the slots to the groups that lack them.
pub(super) fn publish_all_routes(context: &mut BlockContext) -> Result<(), StateError> {
    let peers = Vec::from_iter(context.state.moves.iter_uninformed_peers(context.registry, context.group));
    if peers.is_empty() {
        return Ok(());
    }
    let is_closed = super::retirement::is_closed(context, context.group);
    let moves = &mut context.state.moves;
    moves.publication.cluster_epoch = compute_publication_round(context.registry, context.group);
    moves.publication.peers.extend(&peers);
    let slot_routes = RouteTable::from_registry(context.registry);
    let indices = Vec::from_iter(RoutePageIndex::iter_overlapping(HashRange::ALL).filter(|index| {
        let names = index.get_range().into();
        is_closed || moves.routes.split_by_group(&names) != slot_routes.split_by_group(&names)
    }));
    send_pages(context, indices, &peers);
    forward_retired_pages(context, &peers)
}

/// Sends the pages of the retired groups that this one succeeds to those `peers` that may have been added too late for them.
fn forward_retired_pages(context: &mut BlockContext, peers: &[GroupId]) -> Result<(), StateError> {
    let (registry, own_group) = (context.registry, context.group);
    if registry.get_protocol_version() < FIRST_FORWARDING_VERSION {
        return Ok(());
    }
    for (source, entry) in registry.iter_groups().filter(|(id, _)| registry.resolve_group(*id) == own_group) {
        let Some(retirement) = &entry.retirement else { continue };
        let last_known_group = source.max(registry.route_slot(Slot::MAX));
        let last_known_group = retirement.destinations.iter().copied().fold(last_known_group, GroupId::max);
        let receivers =
            Vec::from_iter(peers.iter().filter(|peer| **peer > last_known_group && !registry.is_retired(**peer)));
        if receivers.is_empty() {
            continue;
        }
        for (_, certificate) in read_records(context.tree, Table::RouteCertificate, &[source.0.into()])? {
            let message = MoveMessage::RetiredPage(source, Box::new(certificate));
            for peer in &receivers {
                let bytes = send_move_message(context, **peer, &message);
                context.charge_fuel(STATE_ENTRY_FUEL + bytes * DATA_BYTE_FUEL);
            }
        }
    }
    Ok(())
}

/// Stores `certificate` if it has a page of the retired group `source` that is newer than the stored one.
pub(super) fn store_retired_page(
    context: &mut BlockContext,
    source: GroupId,
    certificate: &MessageCertificate,
) -> Result<(), StateError> {
    let decode_page =
        |certificate: &MessageCertificate| RoutePage::decode_message(certificate.get_unverified_message()?);
    let Some(page) = decode_page(certificate).filter(|_| context.registry.is_retired(source)) else { return Ok(()) };
    context.charge_fuel(STATE_ENTRY_FUEL + CERTIFICATE_FUEL);
    let key = build_certificate_key(source, page.get_index());
    let stored_page = read_record(context.tree, &key)?.as_ref().and_then(decode_page);
    if stored_page.is_none_or(|stored_page| stored_page.version < page.version)
        && certificate.verify_message(context.registry, source).is_some()
    {
        context.tree.put_record(&key, certificate, false);
    }
    Ok(())
}

/// Sends the pages of `names`, which this group has just handed off or installed.
pub(super) fn publish_routes(context: &mut BlockContext, names: &HashRanges) {
    let peers = Vec::from_iter(context.state.moves.trust.iter_page_receivers(context.group));
    let indices = names.get_ranges().iter().flat_map(|range| RoutePageIndex::iter_overlapping(*range));
    if !peers.is_empty() {
        send_pages(context, BTreeSet::from_iter(indices), &peers);
    }
}

/// Makes this block send all pages to `peer`, whose stream a repair has discarded.
pub(super) fn reset_publication(context: &mut BlockContext, peer: GroupId) {
    context.state.moves.publication.peers.remove(&peer);
}

/// Makes this block send all pages to all groups.
pub(super) fn restart_publication(context: &mut BlockContext) {
    context.state.moves.publication.peers.clear();
}

fn send_pages(context: &mut BlockContext, indices: impl IntoIterator<Item = RoutePageIndex>, peers: &[GroupId]) {
    for index in indices {
        context.state.moves.publication.version += 1;
        let message = build_page(context, index).encode_message();
        let bytes = (message.len() * peers.len()) as u64;
        context.charge_fuel(bytes * DATA_BYTE_FUEL);
        context.state.disk.add_written_bytes(bytes);
        peers.iter().for_each(|peer| context.state.streams.push_message(*peer, &message, false));
    }
    context.tree.put_record(&Table::RoutePublication.build_key(&[]), &context.state.moves.publication, false);
}

fn build_page(context: &BlockContext, index: RoutePageIndex) -> RoutePage {
    let (range, moves) = (index.get_range(), &context.state.moves);
    let routes = moves.routes.iter_routes(range.first).take_while(|route| route.range.first <= range.last);
    let routes = Vec::from_iter(routes.take(MAX_PAGE_ROUTE_COUNT));
    let find_first_key = |group| Some((group, context.state.history.get_first_key(group)?));
    RoutePage {
        epoch: context.registry.get_scope(context.group).epoch,
        version: moves.publication.version,
        starts: routes.iter().map(|route| (route.range.first.max(range.first), route.group)).collect(),
        last_hash: routes.last().map_or(range.last, |route| route.range.last.min(range.last)),
        first_keys: routes.iter().filter_map(|route| find_first_key(route.group)).collect(),
    }
}

/// The stream index of the newest message of each page in one slice. Each proof costs a pass over the slice.
#[derive(Default)]
pub struct InductedPages(BTreeMap<RoutePageIndex, StreamIndex>);

impl InductedPages {
    /// Handles the `message` at `message_index` of `slice`, which starts with [`ssc_types::ROUTE_PAGE_TAG`].
    #[cold]
    pub fn induct_page(&mut self, context: &mut BlockContext, slice: &Slice, message_index: u64, message: &[u8]) {
        context.charge_fuel(message.len() as u64 * DATA_BYTE_FUEL);
        let Some(page) = RoutePage::decode_message(message) else { return };
        follow_page(context, slice.source, &page);
        // The source sends the page again in the epoch of the slice.
        if page.epoch == slice.epoch {
            self.0.insert(page.get_index(), message_index);
        }
    }

    /// Stores the pages with their proofs, before the induction of `slice` finishes.
    pub fn store_certificates(self, context: &mut BlockContext, slice: &Slice) {
        for (page_index, message_index) in self.0 {
            let certificate = context.state.streams.build_message_certificate(slice, message_index);
            context.charge_fuel(STATE_ENTRY_FUEL + slice.messages.get_encoding().len() as u64 * DATA_BYTE_FUEL);
            context.state.disk.add_written_bytes(codec::compute_encoded_size(&certificate) as u64);
            context.tree.put_record(&build_certificate_key(slice.source, page_index), &certificate, false);
        }
    }
}

/// Refreshes the routes that lead to `peer`, if its `page` leads on to a third group. An added group has missed the redirects
/// of earlier moves, and must not need `peer` for its first call.
fn follow_page(context: &mut BlockContext, peer: GroupId, page: &RoutePage) {
    // A route to this group is that of names whose handoff to `peer` may be in transit.
    let routes = page.iter_routes().filter(|route| route.group != peer && route.group != context.group);
    let names = context.state.moves.routes.select_hashes(&routes.map(|route| route.range).collect(), peer);
    if !names.is_empty() {
        refresh_routes(context, peer, &names);
    }
}

/// Repeats [`follow_page`] for the pages that have arrived while this group could not refresh a route.
pub(super) fn follow_stored_pages(context: &mut BlockContext) -> Result<(), StateError> {
    for (key, certificate) in read_records::<MessageCertificate>(context.tree, Table::RouteCertificate, &[])? {
        context.charge_fuel(STATE_ENTRY_FUEL);
        if let Some(page) = certificate.get_unverified_message().and_then(RoutePage::decode_message) {
            follow_page(context, GroupId(read_key_number(&key, 0) as u16), &page);
        }
    }
    Ok(())
}

/// Returns the encoded certificate of the newest page of `source` that contains `hash`.
pub fn find_route_certificate(context: &BlockContext, source: GroupId, hash: u64) -> Result<Option<Bytes>, StateError> {
    let key = build_certificate_key(source, RoutePageIndex::from_hash(hash));
    Ok(read_record::<MessageCertificate>(context.tree, &key)?.map(|certificate| codec::encode(&certificate)))
}

fn build_certificate_key(source: GroupId, index: RoutePageIndex) -> Key {
    Table::RouteCertificate.build_key(&[source.0.into(), index.0])
}
