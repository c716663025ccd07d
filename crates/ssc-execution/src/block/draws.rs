//! Assigns coins to draws at the end of a block, and completes the draws of the coins that a block proves.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use ssc_crypto::CoinId;
use ssc_types::{Digest, Domain, Epoch, StateError, StateWrite};

use crate::Payload;
use crate::block::context::BlockContext;
use crate::calls::draws::{Coin, DrawAddress};
use crate::calls::invocation::SlotState;
use crate::resources::cost::STATE_ENTRY_FUEL;
use crate::state::keys::{Table, read_record};

/// One block completes all draws of a coin.
const MAX_COIN_DRAW_COUNT: usize = 8192;
/// The head of a CBOR byte string of 32 bytes.
const VALUE_HEAD: [u8; 2] = [0x58, 32];

/// Where the next coin continues, while more draws wait than one coin takes.
#[derive(Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DrawCursor {
    service_id: u64,
    /// The next invocation of each service that the last coin has visited and not finished.
    invocation_ids: BTreeMap<u64, u64>,
}

impl BlockContext<'_> {
    /// A proof that is invalid, or for which no draw waits, changes nothing.
    #[inline]
    pub(super) fn apply_coin_proofs(&mut self, payloads: &[&Payload]) -> Result<(), StateError> {
        if self.state.draws.is_empty() {
            return Ok(());
        }
        for proof in payloads.iter().flat_map(|payload| &payload.coins) {
            let Some(coin) = self.state.draws.iter_coins().find(|coin| coin.id == proof.id).copied() else { continue };
            let Some(value) = proof.compute_value(&coin.key) else { continue };
            for address in Vec::from_iter(self.state.draws.iter_draws(Some(&coin))) {
                let (service_id, slot) = address;
                let bytes =
                    Digest::hash_value(Domain::Coin, &("draw", value, service_id, slot.invocation_id, slot.handle));
                self.output.statistics.draw_count += 1;
                let state = SlotState::DrawnValue([&VALUE_HEAD[..], &bytes.0].concat().into());
                self.replace_draw(address, Some(&coin), state)?;
            }
        }
        Ok(())
    }

    /// Gives the coin of this block of `epoch` to the draws without one, except those that a handover or a handoff postpones.
    #[inline]
    pub(super) fn assign_coin(&mut self, epoch: Epoch) -> Result<(), StateError> {
        let group = &self.registry.groups[self.group.to_index()];
        // The key of a new epoch enters the registry in one of its first blocks.
        if self.state.draws.is_empty() || self.state.postpones_draws(group) || group.epoch != epoch {
            return Ok(());
        }
        let (height, block_digest) = (self.tree.get_height(), self.state.outbox.get_block_digest());
        let id =
            Digest::hash_value(Domain::Coin, &("id", self.registry.cluster, self.group, epoch, height, block_digest));
        let coin = Coin { height, id: CoinId(id), key: group.key };
        let mut assignable = self.state.draws.iter_assignable_draws(group.key).peekable();
        if assignable.peek().is_none() {
            return Ok(());
        }
        let mut draws =
            Vec::from_iter(assignable.take(MAX_COIN_DRAW_COUNT).take_while(|(old_coin, _)| old_coin.is_some()));
        draws.extend(self.select_draws(MAX_COIN_DRAW_COUNT - draws.len())?.into_iter().map(|address| (None, address)));
        for (old_coin, address) in draws {
            self.output.statistics.reassigned_draw_count += u64::from(old_coin.is_some());
            self.replace_draw(address, old_coin.as_ref(), SlotState::Draw(Some(Box::new(coin))))?;
        }
        Ok(())
    }

    /// Returns up to `max_count` draws without a coin. The services take turns with one draw each, and the invocations of a
    /// service with all their draws.
    fn select_draws(&mut self, max_count: usize) -> Result<Vec<DrawAddress>, StateError> {
        let (cursor_key, mut budget) = (Table::DrawCursor.build_key(&[]), self.create_load_budget());
        let (cursor, draws) =
            (read_record::<DrawCursor>(self.tree, &cursor_key)?.unwrap_or_default(), &self.state.draws);
        let mut service_ids = draws
            .iter_unassigned_services(cursor.service_id)
            .filter(|id| !self.output.leaving_service_ids.contains(id));
        let mut turns = Vec::from_iter(service_ids.by_ref().take(max_count).map(|id| {
            let start_id = cursor.invocation_ids.get(&id).copied().unwrap_or(0);
            (id, start_id, draws.iter_unassigned_draws(id, start_id))
        }));
        let (mut addresses, mut invocation_ids, mut postponed_id) = (Vec::new(), BTreeMap::new(), None);
        while !turns.is_empty() {
            turns.retain_mut(|(service_id, next_id, draws)| {
                let Some(address @ (_, slot)) = draws.next() else { return false };
                let is_full = addresses.len() == max_count;
                if is_full || !budget.admit_invocation(&self.state.invocations, slot.build_key(*service_id)) {
                    invocation_ids.insert(*service_id, *next_id);
                    postponed_id = postponed_id.or(Some(*service_id));
                    return false;
                }
                addresses.push(address);
                *next_id = slot.invocation_id + 1;
                true
            });
        }
        // A service whose large invocation has found no budget precedes those that this coin has not visited.
        let unserved_id = postponed_id.filter(|id| addresses.iter().all(|address| address.0 != *id));
        let service_id = unserved_id.or(service_ids.next()).or(postponed_id).unwrap_or(0);
        match (DrawCursor { service_id, invocation_ids }) {
            next if next == cursor => {}
            next if next == DrawCursor::default() => self.tree.delete(&cursor_key),
            next => self.tree.put_record(&cursor_key, &next, false),
        }
        Ok(addresses)
    }

    fn replace_draw(&mut self, address: DrawAddress, coin: Option<&Coin>, state: SlotState) -> Result<(), StateError> {
        let (key, handle) = (address.1.build_key(address.0), address.1.handle);
        self.charge_fuel(STATE_ENTRY_FUEL);
        self.state.draws.remove_draw(key, handle, coin);
        if let SlotState::Draw(coin) = &state {
            self.state.draws.insert_draw(key, handle, coin.as_deref());
        }
        self.complete_wait(key, handle, state).map(drop)
    }
}
