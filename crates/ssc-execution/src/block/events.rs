//! The events of services: their retention, their leaves in the reply tree, and the grants of subscriptions.
//!
//! Each service has a ring of `max_retained_event_count` entries, which expire after `event_retention_ms`. The state
//! knows no subscriber: a grant is a read, and the replica that delivers it forwards the leaves of later blocks.

use std::collections::BTreeMap;

use ssc_types::{
    Action, CallOutcome, Digest, Domain, Event, EventBatch, EventGeneration, EventIndex, Grant, Registry,
    RejectionReason, Request, RequestId, ServiceHead, ServiceName, StateError, StateWrite, SubscriptionRequest,
    Timestamp, codec,
};

use crate::block::context::BlockContext;
use crate::guest::event_effects::EventEffects;
use crate::state::erasure::{PurgedEvents, build_purge_key};
use crate::state::event_head::EventHead;
use crate::state::keys::{Key, Table, build_storage_key, read_record};
use crate::state::outcomes::build_rejection;
use crate::state::restoration::compute_service_id_offset;
use crate::state::ring_usage::RingUsage;
use crate::state::services::Service;

/// The size at which a leaf or the backlog of a grant is full.
const FULL_BATCH_BYTES: usize = 256 << 10;
/// What an event counts beside its value, so that a full batch has at most 1,024 events.
const EVENT_OVERHEAD_BYTES: usize = 256;
/// Reading one retained event.
const EVENT_READ_FUEL: u64 = 1_000;
/// CBOR `true`.
const ADMITTING_REPLY: &[u8] = &[0xf5];

/// A leaf of the reply tree that holds events.
#[derive(Clone, Debug)]
pub struct EventLeaf {
    /// The index of the leaf.
    pub leaf_index: u32,
    /// The service.
    pub service: ServiceName,
    /// The events. A batch without events ends all leases of the service.
    pub batch: EventBatch,
}

/// The right of the sender of a request to the events of later blocks.
#[derive(Clone, Debug)]
pub struct Lease {
    /// The subscription request.
    pub request_id: RequestId,
    /// The service.
    pub service: ServiceName,
    /// The last block time that it covers.
    pub end_time: Timestamp,
}

#[derive(Debug, Default)]
struct ServiceBatches {
    batches: Vec<EventBatch>,
    last_batch_bytes: usize,
    /// Whether the block has revoked the subscriptions, so that no subscriber may see its events without a new grant.
    is_revoked: bool,
}

/// The events and leases of the current block.
#[derive(Debug, Default)]
pub struct BlockEvents {
    services: BTreeMap<ServiceName, ServiceBatches>,
    pub leases: Vec<Lease>,
}

impl BlockEvents {
    /// Appends a leaf for each batch to `leaves`.
    pub fn append_leaves(&mut self, registry: &Registry, leaves: &mut Vec<Digest>) -> Vec<EventLeaf> {
        let mut event_leaves = Vec::new();
        for (service, ServiceBatches { batches, .. }) in std::mem::take(&mut self.services) {
            for mut batch in batches {
                batch.generation.service_id += compute_service_id_offset(registry);
                leaves.push(batch.compute_leaf(&service));
                event_leaves.push(EventLeaf { leaf_index: leaves.len() as u32 - 1, service: service.clone(), batch });
            }
        }
        event_leaves
    }

    fn push_event(&mut self, name: &ServiceName, service: &Service, event: Event) {
        let entry = self.services.entry(name.clone()).or_default();
        if entry.is_revoked {
            return;
        }
        if entry.batches.is_empty() || entry.last_batch_bytes >= FULL_BATCH_BYTES {
            entry.batches.push(create_batch(service, service.events.next_index));
            entry.last_batch_bytes = 0;
        }
        entry.last_batch_bytes += event.value.len() + EVENT_OVERHEAD_BYTES;
        entry.batches.last_mut().expect("a batch is open").events.push(event);
    }

    /// Ends the leases of a service that is deleted or replaced, so that its subscribers learn of that at once.
    pub fn end_subscriptions(&mut self, name: &ServiceName, mut service: Service) {
        service.events.revocation_count += 1;
        self.revoke_leases(name, &service);
    }

    /// Replaces the events of `service` in this block with a batch that ends its leases.
    pub fn revoke_leases(&mut self, name: &ServiceName, service: &Service) {
        if service.events.has_been_subscribed {
            let batches = vec![create_batch(service, service.events.next_index)];
            self.services.insert(name.clone(), ServiceBatches { batches, last_batch_bytes: 0, is_revoked: true });
        }
    }
}

fn create_batch(service: &Service, first_index: EventIndex) -> EventBatch {
    let generation =
        EventGeneration { service_id: service.get_public_id(), revocation_count: service.events.revocation_count };
    EventBatch { generation, first_index, events: Vec::new() }
}

impl BlockContext<'_> {
    /// Returns what the events of `service` count once `effects` have committed.
    pub fn compute_event_usage(&self, service: &Service, effects: &EventEffects) -> RingUsage {
        let EventHead { next_index, mut usage, last_expiry, .. } = service.events;
        if !effects.values.is_empty() && last_expiry < self.state.clock.served_time {
            usage = RingUsage::default();
        }
        for (index, value) in (next_index..).zip(&effects.values) {
            usage.add_record(index, self.limits.max_retained_event_count, value.len());
        }
        usage
    }

    /// Stores the events of a transaction that commits, and advances the head in `service`.
    pub fn commit_events(&mut self, name: &ServiceName, service: &mut Service, effects: EventEffects) {
        if effects.revokes_subscriptions {
            service.events.revocation_count += 1;
            self.output.events.revoke_leases(name, service);
        }
        if effects.values.is_empty() {
            return;
        }
        let (usage, expiry) = (self.compute_event_usage(service, &effects), self.compute_event_expiry());
        self.add_group_bytes(usage.compute_growth_bytes(&service.events.usage));
        (service.events.usage, service.events.last_expiry) = (usage, expiry);
        for value in effects.values {
            let event = Event { time: self.time, value };
            let key = self.build_event_key(service, service.events.next_index);
            self.tree.put_expiring(&key, codec::encode(&event), expiry);
            if service.events.has_been_subscribed {
                self.output.events.push_event(name, service, event);
            }
            service.events.next_index += 1;
        }
    }

    /// Returns the keys of the events that `effects` replace in the ring of `service`.
    pub fn list_replaced_event_keys(&self, service: &Service, effects: &EventEffects) -> Vec<Key> {
        let indices = (service.events.next_index..).take(effects.values.len());
        let replacing_indices = indices.filter(|index| *index >= self.limits.max_retained_event_count);
        replacing_indices.map(|index| self.build_event_key(service, index)).collect()
    }

    /// Gives a staged `service` a public ID that its source, which may be in any group of any cluster, does not have. It lies
    /// above the counters of groups, and below the offset of a restored cluster.
    pub fn assign_import_id(&self, service: &mut Service) {
        let digest = Digest::hash_value(
            Domain::Genesis,
            &("import ID", self.registry.cluster, self.group, service.id, self.time),
        );
        let random_bits = u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"));
        service.events.original_service_id = 1 << 50 | random_bits >> 14;
    }

    /// Makes the events of a staged `service` continue those of `head`. The retention of imported events starts now.
    pub fn import_event_head(&self, service: &mut Service, head: &ServiceHead) {
        service.events.next_index = head.next_event_index;
        service.events.has_been_subscribed = head.has_been_subscribed;
        service.events.last_expiry = self.compute_event_expiry();
    }

    /// Returns the head with which a service continues in this group. Its previous group has ended its leases.
    pub fn continue_events(&self, previous: &Service) -> EventHead {
        EventHead {
            revocation_count: previous.events.revocation_count + 1,
            last_expiry: self.compute_event_expiry(),
            original_service_id: previous.get_public_id(),
            ..previous.events
        }
    }

    /// Stores an event that the usage of the staged `service` already counts.
    pub fn import_event(&mut self, service: &Service, index: EventIndex, event: &Event) {
        self.tree.put_expiring(&self.build_event_key(service, index), codec::encode(event), service.events.last_expiry);
    }

    fn compute_event_expiry(&self) -> Timestamp {
        self.state.clock.served_time.add_ms(self.limits.event_retention_ms)
    }

    /// Returns the outcome of a subscription request whose authorization method has the outcome `authorization`.
    pub fn decide_subscription(
        &mut self,
        request_id: RequestId,
        request: &Request,
        subscription: &SubscriptionRequest,
        authorization: CallOutcome,
    ) -> Result<CallOutcome, StateError> {
        let name = &subscription.authorization.service;
        match &authorization {
            CallOutcome::Replied(value) if value == ADMITTING_REPLY => {}
            CallOutcome::Replied(_) => {
                let message = format!("service {name} does not admit the caller as a subscriber");
                return Ok(build_rejection(RejectionReason::NotAuthorized, message));
            }
            _ => return Ok(authorization),
        }
        let mut service = self.state.services.find_service(self.tree, name)?.expect("the service has replied");
        if !std::mem::replace(&mut service.events.has_been_subscribed, true) {
            self.state.services.set_service(name, Some(service));
            // Replicas may still hold the leases of an earlier service of this name.
            self.output.events.revoke_leases(name, &service);
        }
        let is_ambiguous = match (&request.action, subscription.start_index) {
            (Action::SubscribeWithoutServiceId(_), Some(index)) => self.is_index_ambiguous(name, index)?,
            _ => false,
        };
        let mut backlog = if is_ambiguous {
            create_batch(&service, 0)
        } else {
            self.read_backlog(&service, subscription.start_index)?
        };
        backlog.generation.service_id += compute_service_id_offset(self.registry);
        let lease_end = (!is_ambiguous && backlog.get_end_index() == service.events.next_index).then(|| {
            // Subscribers that arrive together renew at different times.
            let lease_ms = self.limits.subscription_lease_ms;
            let end_time = self.time.add_ms(lease_ms - lease_ms * u64::from(request_id.0[0]) / 1024);
            request.get_delegation().map_or(end_time, |delegation| end_time.min(delegation.terms.expiry))
        });
        if let Some(end_time) = lease_end {
            self.output.events.leases.push(Lease { request_id, service: name.clone(), end_time });
        }
        Ok(CallOutcome::Replied(codec::encode(&Grant { lease_end, backlog })))
    }

    fn read_backlog(&mut self, service: &Service, start_index: Option<EventIndex>) -> Result<EventBatch, StateError> {
        let end_index = service.events.next_index;
        let mut ring_start_index = end_index.saturating_sub(self.limits.max_retained_event_count);
        if service.is_erasing {
            let purged_events = read_record(self.tree, &build_storage_key(service.id, &build_purge_key()))?;
            ring_start_index = purged_events.map_or(0, |events: PurgedEvents| events.end).max(ring_start_index);
        }
        let start_index = start_index.unwrap_or(end_index).clamp(ring_start_index, end_index);
        let mut batch = create_batch(service, start_index);
        let mut batch_bytes = 0;
        while batch.get_end_index() < end_index && batch_bytes < FULL_BATCH_BYTES {
            match self.read_event(service, batch.get_end_index())? {
                Some(event) => {
                    batch_bytes += event.value.len() + EVENT_OVERHEAD_BYTES;
                    batch.events.push(event);
                }
                None => batch = create_batch(service, self.find_retained_index(service, batch.get_end_index() + 1)?),
            }
        }
        Ok(batch)
    }

    /// Returns the first retained index from `start_index` on. Events expire in the order of their indices.
    fn find_retained_index(
        &mut self,
        service: &Service,
        mut start_index: EventIndex,
    ) -> Result<EventIndex, StateError> {
        let mut end_index = service.events.next_index;
        while start_index < end_index {
            let index = start_index.midpoint(end_index);
            match self.read_event(service, index)? {
                Some(_) => end_index = index,
                None => start_index = index + 1,
            }
        }
        Ok(start_index)
    }

    fn read_event(&mut self, service: &Service, index: EventIndex) -> Result<Option<Event>, StateError> {
        self.output.statistics.query_fuel_used += EVENT_READ_FUEL;
        read_record(self.tree, &self.build_event_key(service, index))
    }

    pub fn build_event_key(&self, service: &Service, index: EventIndex) -> Key {
        Table::Event.build_key(&[service.id, index % self.limits.max_retained_event_count])
    }
}
