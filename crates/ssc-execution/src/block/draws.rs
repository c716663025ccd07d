//! Assigns coins to draws at the end of a block, and completes the draws of the coins that a block proves.

use ssc_crypto::CoinId;
use ssc_types::{CallOutcome, Digest, Domain, Epoch, StateError};

use crate::Payload;
use crate::block::context::BlockContext;
use crate::calls::draws::{Coin, DrawAddress};
use crate::calls::invocation::SlotState;
use crate::resources::cost::STATE_ENTRY_FUEL;

/// One block completes all draws of a coin.
const MAX_COIN_DRAW_COUNT: usize = 8192;
/// The head of a CBOR byte string of 32 bytes.
const VALUE_HEAD: [u8; 2] = [0x58, 32];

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
                let outcome = CallOutcome::Replied([&VALUE_HEAD[..], &bytes.0].concat().into());
                self.replace_draw(address, Some(&coin), outcome.into())?;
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
        let draws = self.state.draws.iter_assignable_draws(group.key);
        let draws =
            draws.filter(|(old_coin, (id, _))| old_coin.is_some() || !self.output.leaving_service_ids.contains(id));
        for (old_coin, address) in Vec::from_iter(draws.take(MAX_COIN_DRAW_COUNT)) {
            self.output.statistics.reassigned_draw_count += u64::from(old_coin.is_some());
            self.replace_draw(address, old_coin.as_ref(), SlotState::Draw(Some(Box::new(coin))))?;
        }
        Ok(())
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
