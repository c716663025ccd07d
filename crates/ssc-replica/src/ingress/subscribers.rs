//! The client connections that get the events of a service. A gateway is one of them, however many clients it has.

use std::collections::BTreeMap;

use ssc_execution::{ExecutedBlock, Lease};
use ssc_types::{CertifiedEvents, ServerMessage, ServiceName, Signature, Timestamp};

use crate::ingress::client_sink::{ClientId, ClientSink};

/// The maximum number of pairs of a service and a connection.
const MAX_LEASE_COUNT: usize = 1 << 17;
/// How often, in block time, the leases of services without events are checked for their end.
const SWEEP_INTERVAL_MS: u64 = 5_000;

#[derive(Default)]
pub(crate) struct Subscribers {
    /// The end of the longest lease of each connection.
    leases: BTreeMap<ServiceName, BTreeMap<ClientId, Timestamp>>,
    lease_count: usize,
    next_sweep_time: Timestamp,
}

impl Subscribers {
    pub fn get_lease_count(&self) -> usize {
        self.lease_count
    }

    /// Forwards the events of later blocks to `client`, or tells it that there is no capacity. Call it after the
    /// grant is sent.
    pub fn insert_lease(&mut self, outbox: &mut impl ClientSink, client: ClientId, lease: &Lease) {
        if let Some(end_time) = self.leases.get_mut(&lease.service).and_then(|clients| clients.get_mut(&client)) {
            *end_time = lease.end_time.max(*end_time);
        } else if self.lease_count < MAX_LEASE_COUNT {
            self.leases.entry(lease.service.clone()).or_default().insert(client, lease.end_time);
            self.lease_count += 1;
        } else {
            outbox.send_client(client, &ServerMessage::LeasesEnded(lease.service.clone()));
        }
    }

    /// Sends the events of `block` to their subscribers. Without `signature`, only a descendant's certificate covers
    /// the block, so the subscribers must get its events with a new grant.
    pub fn send_events(
        &mut self,
        outbox: &mut impl ClientSink,
        block: &mut ExecutedBlock,
        signature: Option<Signature>,
    ) {
        let time = block.header.time;
        if self.next_sweep_time > time.add_ms(SWEEP_INTERVAL_MS + ssc_types::MIN_CLOCK_STEP_MS) {
            // The block time was corrected, so the leases would last too long.
            let mut services = Vec::from_iter(self.leases.keys().cloned());
            services.sort_unstable();
            services.into_iter().for_each(|service| self.end_leases(outbox, service));
            self.next_sweep_time = time;
        }
        if time >= self.next_sweep_time {
            self.next_sweep_time = time.add_ms(SWEEP_INTERVAL_MS);
            self.leases.retain(|_, clients| {
                self.lease_count -= clients.extract_if(.., |_, end_time| *end_time < time).count();
                !clients.is_empty()
            });
        }
        if !block.header.is_frozen() && block.header.reply_root != block.reply_tree.get_root() {
            // The block was replayed without its events, before an ancestor granted the first lease.
            return self.end_all_leases(outbox);
        }
        let mut header = None;
        for leaf in std::mem::take(&mut block.events) {
            let Some(clients) = self.leases.get(&leaf.service) else { continue };
            let (service, is_revocation) = (leaf.service.clone(), leaf.batch.events.is_empty());
            if let Some(signature) = signature {
                let events = CertifiedEvents {
                    header: *header.get_or_insert_with(|| block.header.summarize()),
                    signature,
                    leaf_count: block.reply_tree.get_leaf_count(),
                    leaf_index: leaf.leaf_index,
                    service: leaf.service,
                    batch: leaf.batch,
                    proof: block.reply_tree.build_proof(&[leaf.leaf_index]),
                };
                let recipients = clients.iter().filter(|(_, end_time)| time <= **end_time).map(|(client, _)| *client);
                outbox.send_clients(recipients, &ServerMessage::Events(Box::new(events)));
            }
            if is_revocation || signature.is_none() {
                self.end_leases(outbox, service);
            }
        }
    }

    fn end_leases(&mut self, outbox: &mut impl ClientSink, service: ServiceName) {
        let clients = self.leases.remove(&service).unwrap_or_default();
        self.lease_count -= clients.len();
        outbox.send_clients(clients.into_keys(), &ServerMessage::LeasesEnded(service));
    }

    /// Sends all subscribers to other replicas, because this one may miss or skip blocks.
    pub fn end_all_leases(&mut self, outbox: &mut impl ClientSink) {
        while let Some(service) = self.leases.keys().next().cloned() {
            self.end_leases(outbox, service);
        }
    }
}
