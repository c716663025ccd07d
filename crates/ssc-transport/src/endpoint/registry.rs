//! Following the registry: records from connections and from the owner, and probes that exchange only records.

use std::sync::Arc;

use rand::seq::IteratorRandom;
use ssc_crypto::RegistryHistory;
use ssc_types::{Group, Member, Registry, ReplicaId};

use super::{Endpoint, schedule_flush};
use crate::{ConnectionId, Event, EventKind, TransportError};

const MAX_PROBE_COUNT: usize = 4;
/// An established probe stays open for this many ticks, which is at least one whole tick.
const PROBE_TICKS: u32 = 2;

/// A connection without a key, of which the owner sees no events.
pub(crate) struct Probe {
    pub(crate) connection: ConnectionId,
    /// `None` until it is established.
    remaining_ticks: Option<u32>,
}

impl Endpoint {
    /// Returns the registry that authenticates connections, with its records.
    pub fn get_history(&self) -> &RegistryHistory {
        &self.context.history
    }

    /// Returns whether [`Self::get_history`] has changed since the last call. Call it before handling each event,
    /// because a message may depend on the records that arrived before it.
    pub fn take_history_change(&mut self) -> bool {
        std::mem::take(&mut self.has_history_changed)
    }

    /// Adds the records of `other` that verify. Every connection gets them before any further message.
    pub fn merge_history(&mut self, other: &RegistryHistory) {
        if self.context.history.merge(other) {
            self.follow_history();
        }
    }

    /// Returns how many current members of the local `group` have named its current epoch, or a later one, in a hello.
    pub fn count_informed_members(&self, group: &Group) -> usize {
        let is_informed = |(index, member): &(u8, &Member)| {
            self.context.member_epochs.get(index).is_some_and(|&(key, epoch)| key == member.key && epoch >= group.epoch)
        };
        (0..).zip(&group.members).filter(is_informed).count()
    }

    /// Exchanges records with a random replica, of another group than that of `local` if there is one.
    ///
    /// The probe presents no key and needs none, so it works whatever either side has missed.
    pub fn probe_registry(&mut self, local: ReplicaId) {
        let registry = self.context.history.get_registry();
        let is_candidate =
            |id: &ReplicaId| if registry.groups.len() > 1 { id.group != local.group } else { *id != local };
        let target = registry.iter_replicas().map(|(id, _)| id).filter(is_candidate).choose(&mut rand::rng());
        if let Some(target) = target.filter(|_| self.context.probes.len() < MAX_PROBE_COUNT) {
            let connection = self.allocate_id();
            self.context.probes.push(Probe { connection, remaining_ticks: None });
            self.resolve_dial(connection, target);
        }
    }

    /// Returns whether `event` belongs to a probe.
    pub(super) fn handle_probe_event(&mut self, event: &Event) -> bool {
        let probes = &mut self.context.probes;
        let Some(index) = probes.iter().position(|probe| probe.connection == event.connection) else { return false };
        match event.kind {
            EventKind::Connected => probes[index].remaining_ticks = Some(PROBE_TICKS),
            _ => self.close(event.connection),
        }
        true
    }

    pub(super) fn expire_probes(&mut self) {
        let mut expired = Vec::new();
        for probe in &mut self.context.probes {
            probe.remaining_ticks = probe.remaining_ticks.map(|ticks| ticks - 1);
            expired.extend((probe.remaining_ticks == Some(0)).then_some(probe.connection));
        }
        expired.into_iter().for_each(|connection| self.close(connection));
    }

    /// If the history has new records, sends them on all connections and closes those that they invalidate.
    pub(super) fn follow_history(&mut self) {
        if Arc::ptr_eq(&self.followed_registry, self.context.history.get_registry()) {
            return;
        }
        let previous: Arc<Registry> =
            std::mem::replace(&mut self.followed_registry, self.context.history.get_registry().clone());
        self.has_history_changed = true;
        let mut outdated = Vec::new();
        for (&id, connection) in &mut self.connections {
            schedule_flush(id, connection, &mut self.flush_list);
            let has_moved = |id| previous.get_member(id) != self.followed_registry.get_member(id);
            let is_outdated = match connection.remote {
                Some(_) => !connection.is_still_authentic(&self.context),
                None => !connection.has_hello() && connection.dialed_replica.is_some_and(has_moved),
            };
            outdated.extend(is_outdated.then_some(id));
        }
        for id in outdated {
            // A removed or promoted member learns from the records why its connection ends.
            self.write_connection(id);
            self.fail_connection(id, TransportError::MembershipChanged);
        }
    }
}
