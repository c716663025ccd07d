//! A batch in its destination before the handoff. Entries are *staged* under new service IDs to which no name refers.
//!
//! Only the source decides. So after accepting an offer, the destination stores all that arrives even if it has asked
//! for an abort, which bounds its excess by one window and the writes of one round trip.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use ssc_types::{GroupId, HashRange, HashRanges, StateError, StateRead, StateWrite};

use super::copy::{CopiedEntry, CopiedTable};
use super::messages::{DestinationMessage, MoveMessage, SourceMessage};
use super::read_records;
use crate::context::BlockContext;
use crate::cost::STATE_ENTRY_FUEL;
use crate::keys::{Key, Table, join_key, read_record};
use crate::services::Service;
use crate::storage::compute_entry_bytes;

#[derive(Debug, Serialize, Deserialize)]
pub struct Offer {
    /// That of the permit.
    pub range: HashRange,
    pub names: HashRanges,
    pub storage_bytes: u64,
    pub idempotency_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Receipt {
    /// The size of all messages of the batch that have arrived.
    pub bytes: u64,
    /// Whether a module has been stored since the previous receipt.
    pub has_new_module: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct IncomingBatch {
    pub source: GroupId,
    pub id: u64,
    pub offer: Offer,
    /// The ID in this group for each module ID of the source. The batch holds a reference to each.
    pub module_ids: BTreeMap<u64, u64>,
    receipt: Receipt,
    /// That of the last receipt that was sent. It is 0 until the offer is accepted.
    confirmed_bytes: u64,
    is_refused: bool,
}

impl IncomingBatch {
    fn build_key(&self) -> Key {
        Table::IncomingBatch.build_key(&[self.source.0.into(), self.id])
    }

    pub fn build_staged_key(&self, source_service_id: u64) -> Key {
        Table::StagedService.build_key(&[self.source.0.into(), self.id, source_service_id])
    }
}

impl BlockContext<'_> {
    pub(super) fn handle_source_message(
        &mut self,
        source: GroupId,
        id: u64,
        message: SourceMessage,
        message_bytes: u64,
    ) -> Result<(), StateError> {
        let Some(mut batch) = self.state.moves.incoming.remove(&(source, id)) else {
            let SourceMessage::Offer(offer) = message else { return Ok(()) };
            let (module_ids, receipt) = (BTreeMap::new(), Receipt { bytes: message_bytes, has_new_module: false });
            let batch = IncomingBatch { source, id, offer, module_ids, receipt, confirmed_bytes: 0, is_refused: false };
            return self.handle_offer(batch);
        };
        batch.receipt.bytes += message_bytes;
        let previous_bytes = self.state.counters.storage_bytes;
        match message {
            SourceMessage::Abort => return self.close_batch(batch),
            _ if batch.confirmed_bytes == 0 => {}
            SourceMessage::Offer(_) => {}
            SourceMessage::Module(source_id, module) => match self.store_moved_module(module)? {
                Ok(module_id) => {
                    batch.module_ids.insert(source_id, module_id);
                    batch.receipt.has_new_module |= self.state.counters.storage_bytes > previous_bytes;
                }
                Err(cause) => self.refuse_batch(&mut batch, cause),
            },
            SourceMessage::Entries(entries) => {
                for entries in entries.chunk_by(|left, right| left.service_id == right.service_id) {
                    self.stage_entries(&batch, entries)?;
                }
                // The entries already count, so one more byte tells whether they have fitted.
                if let Err(cause) =
                    self.check_capacity((self.state.counters.storage_bytes > previous_bytes).into(), false)
                {
                    self.refuse_batch(&mut batch, cause);
                }
            }
            SourceMessage::Handoff { services, last_service_id, last_sequence } => {
                // Subscribers compare service IDs, and exports compare the sequence numbers in idempotency keys.
                let counters = &mut self.state.counters;
                counters.last_service_id = counters.last_service_id.max(last_service_id);
                let own_sequence = counters.allocate_sequence();
                counters.allocate_sequences(last_sequence.saturating_sub(own_sequence));
                self.install_batch(&batch, services)?;
                self.write_permit(batch.offer.range);
                self.send_to_source(&batch, DestinationMessage::Installed);
                return self.close_batch(batch);
            }
        }
        self.store_batch(batch);
        Ok(())
    }

    fn handle_offer(&mut self, mut batch: IncomingBatch) -> Result<(), StateError> {
        if let Err(cause) = self.check_offer(&batch)? {
            self.refuse_batch(&mut batch, cause);
        } else {
            self.write_permit(batch.offer.range);
            self.store_batch(batch);
        }
        Ok(())
    }

    fn check_offer(&self, IncomingBatch { offer, .. }: &IncomingBatch) -> Result<Result<(), String>, StateError> {
        let (moves, names) = (&self.state.moves, &offer.names);
        if !self.has_permit(offer.range)? || names.compute_intersection(&offer.range.into()) != *names {
            return Ok(Err("no owner or operator has permitted these names there".into()));
        }
        if !moves.routes.select_hashes(names, self.group).is_empty() {
            return Ok(Err("it already hosts some of these names".into()));
        }
        // The other batches will still bring the rest of their offers.
        let reserved_bytes =
            moves.incoming.values().map(|other| other.offer.storage_bytes.saturating_sub(other.receipt.bytes));
        let growth_bytes = reserved_bytes.fold(offer.storage_bytes, u64::saturating_add).min(1 << 60);
        let result = self.check_capacity(growth_bytes as i64, false);
        Ok(result.and(self.check_imported_keys(offer.idempotency_bytes.min(1 << 60))?))
    }

    fn refuse_batch(&mut self, batch: &mut IncomingBatch, cause: String) {
        if !std::mem::replace(&mut batch.is_refused, true) {
            self.send_to_source(batch, DestinationMessage::Refusal(cause));
        }
    }

    fn send_to_source(&mut self, batch: &IncomingBatch, message: DestinationMessage) {
        self.send_move_message(batch.source, &MoveMessage::Destination(batch.id, message));
    }

    fn store_batch(&mut self, batch: IncomingBatch) {
        self.tree.put_record(&batch.build_key(), &batch, false);
        self.state.moves.incoming.insert((batch.source, batch.id), batch);
    }

    /// Accepts the offers for which this group is ready, and confirms what has arrived.
    pub(super) fn answer_sources(&mut self) {
        let is_due =
            |_: &_, batch: &mut IncomingBatch| batch.receipt.bytes > batch.confirmed_bytes && !batch.is_refused;
        for (_, mut batch) in Vec::from_iter(self.state.moves.incoming.extract_if(.., is_due)) {
            if batch.confirmed_bytes > 0 || self.prepare_routes(&batch) {
                self.send_to_source(&batch, DestinationMessage::Receipt(batch.receipt));
                (batch.confirmed_bytes, batch.receipt.has_new_module) = (batch.receipt.bytes, false);
            }
            self.store_batch(batch);
        }
    }

    /// Returns whether this group sends all calls for the offered names directly to their source, and otherwise works
    /// towards that. Only the source can then redirect them, which it does after the handoff.
    fn prepare_routes(&mut self, batch: &IncomingBatch) -> bool {
        let names = &batch.offer.names;
        if self.exchange_successors().is_some() {
            return false;
        }
        let (own_group, mut stale_routes) = (self.group, self.state.moves.routes.split_by_group(names));
        stale_routes.remove(&batch.source);
        for (peer, names) in stale_routes.iter().filter(|(peer, _)| **peer != own_group) {
            self.refresh_routes(*peer, names);
        }
        stale_routes.is_empty() && self.find_unfinished_hold(names).is_none()
    }

    /// Returns the record that counts what is staged for a service of the source.
    pub(super) fn read_staged_service(&mut self, key: &[u8]) -> Result<Service, StateError> {
        Ok(read_record(self.tree, key)?.unwrap_or_else(|| self.allocate_service(0)))
    }

    /// Stores `entries`, which belong to one service, and counts them as that service would.
    fn stage_entries(&mut self, batch: &IncomingBatch, entries: &[CopiedEntry]) -> Result<(), StateError> {
        self.charge_fuel(entries.len() as u64 * STATE_ENTRY_FUEL);
        let staged_key = batch.build_staged_key(entries[0].service_id);
        let mut staged = self.read_staged_service(&staged_key)?;
        let measure_service = |context: &Self, service: &Service| -> Result<i64, StateError> {
            Ok((service.storage_bytes + service.events.usage.get_bytes() + context.measure_log(service.id)?) as i64)
        };
        let previous_bytes = measure_service(self, &staged)?;
        for CopiedEntry { table, suffix, value, lifetime_ms, .. } in entries {
            let key = join_key(&table.build_prefix(staged.id), suffix);
            if *table == CopiedTable::Storage {
                let measure_entry = |value: Option<&[u8]>| value.map_or(0, |value| compute_entry_bytes(&key, value));
                staged.storage_bytes += measure_entry(value.as_deref());
                staged.storage_bytes -= measure_entry(self.tree.get(&key)?.as_deref());
            } else if let (CopiedTable::Event, Some(value)) = (table, value)
                && self.tree.get(&key)?.is_none()
            {
                staged.events.usage.add_to_current_pass(value.len());
            }
            match (value.clone(), lifetime_ms) {
                (None, _) => self.tree.delete(&key),
                (Some(value), None) => self.tree.put(&key, value),
                (Some(value), Some(ms)) => {
                    self.tree.put_expiring(&key, value, self.state.clock.served_time.add_ms(*ms))
                }
            }
        }
        self.add_group_bytes(measure_service(self, &staged)? - previous_bytes);
        self.tree.put_record(&staged_key, &staged, false);
        Ok(())
    }

    /// Removes a batch, and erases what is still staged for it like the state of deleted services.
    fn close_batch(&mut self, batch: IncomingBatch) -> Result<(), StateError> {
        self.tree.delete(&batch.build_key());
        for (key, staged) in read_records(self.tree, Table::StagedService, &[batch.source.0.into(), batch.id])? {
            self.tree.delete(&key);
            self.start_reclaiming(&staged);
        }
        batch.module_ids.into_values().try_for_each(|id| self.release_module(id))
    }

    pub(super) fn discard_batches_from(&mut self, peer: GroupId) -> Result<(), StateError> {
        let batches = Vec::from_iter(self.state.moves.incoming.extract_if(.., |(source, _), _| *source == peer));
        batches.into_iter().try_for_each(|(_, batch)| self.close_batch(batch))
    }
}
