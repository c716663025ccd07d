//! Collects the shares of the pending coins of a group. A share is verified only when this member must submit a proof.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ssc_crypto::{CoinId, CoinProof, CoinShare, GroupKeyShare};
use ssc_execution::MAX_PENDING_COIN_COUNT;
use ssc_types::{MemberIndex, MonotonicTime};

/// After this time, a member sends its share again, and submits the proof even if it does not lead.
pub const RESEND_INTERVAL: Duration = Duration::from_millis(200);
/// A share can arrive before the certificate of its block.
const MAX_RECEIVED_SHARE_COUNT: usize = 4 * MAX_PENDING_COIN_COUNT;

struct PendingCoin {
    start_time: MonotonicTime,
    send_time: MonotonicTime,
    own_share: CoinShare,
    /// The first share of each member that was checked, or `None` if it was invalid.
    checked_shares: BTreeMap<MemberIndex, Option<CoinShare>>,
}

#[derive(Default)]
pub struct CoinCollector {
    /// The newest shares of each member, unverified.
    received_shares: BTreeMap<MemberIndex, VecDeque<(CoinId, CoinShare)>>,
    coins: BTreeMap<CoinId, PendingCoin>,
}

impl CoinCollector {
    pub fn handle_share(&mut self, sender: MemberIndex, id: CoinId, share: CoinShare) {
        let shares = self.received_shares.entry(sender).or_default();
        if share.member == sender && shares.iter().all(|(other_id, _)| *other_id != id) {
            shares.truncate(MAX_RECEIVED_SHARE_COUNT - 1);
            shares.push_front((id, share));
        }
    }

    /// Makes `ids` the pending coins, whose blocks must be certified.
    pub fn set_coins(&mut self, now: MonotonicTime, ids: &[CoinId], key_share: &GroupKeyShare) {
        self.coins.retain(|id, _| ids.contains(id));
        for id in ids {
            self.coins.entry(*id).or_insert_with(|| {
                let own_share = key_share.create_coin_share(id);
                let checked_shares = BTreeMap::from([(own_share.member, Some(own_share))]);
                PendingCoin { start_time: now, send_time: now, own_share, checked_shares }
            });
        }
    }

    /// Returns an own share that is due to be broadcast.
    pub fn poll_share(&mut self, now: MonotonicTime) -> Option<(CoinId, CoinShare)> {
        let (id, coin) = self.coins.iter_mut().find(|(_, coin)| coin.send_time <= now)?;
        coin.send_time = now + RESEND_INTERVAL;
        Some((*id, coin.own_share))
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.coins.values().map(|coin| coin.send_time).min()
    }

    /// Returns the proof of the coin `id` if it has been pending since `max_start_time` and 2f + 1 shares are valid.
    pub fn build_proof(
        &mut self,
        id: CoinId,
        max_start_time: MonotonicTime,
        key_share: &GroupKeyShare,
    ) -> Option<CoinProof> {
        let checked_shares =
            &mut self.coins.get_mut(&id).filter(|coin| coin.start_time <= max_start_time)?.checked_shares;
        let mut received_shares =
            self.received_shares.values().filter_map(|shares| shares.iter().find(|entry| entry.0 == id));
        while checked_shares.values().flatten().count() < key_share.get_threshold() {
            let (_, share) = received_shares.next()?;
            checked_shares
                .entry(share.member)
                .or_insert_with(|| key_share.is_valid_coin_share(&id, share).then_some(*share));
        }
        Some(CoinProof { id, shares: checked_shares.values().flatten().copied().collect() })
    }
}

#[cfg(test)]
mod tests {
    use ssc_types::Digest;

    use super::*;

    #[test]
    fn faulty_member_neither_spoils_a_proof_nor_displaces_other_shares() {
        let ((key, shares), id) = (ssc_crypto::deal_group_key(4, [0; 32]), CoinId(Digest([255; 32])));
        let (mut collector, now) = (CoinCollector::default(), Duration::from_secs(1));
        collector.handle_share(2, id, shares[2].create_coin_share(&id));
        for other_id in (0..100).map(|byte| CoinId(Digest([byte; 32]))) {
            collector.handle_share(1, other_id, shares[1].create_coin_share(&other_id));
        }
        let false_share = shares[1].create_coin_share(&CoinId(Digest([0; 32])));
        collector.handle_share(1, id, CoinShare { member: 3, ..false_share });
        collector.handle_share(1, id, false_share);
        assert_eq!(collector.received_shares[&1].len(), MAX_RECEIVED_SHARE_COUNT);
        assert_eq!((collector.poll_share(now), collector.build_proof(id, now, &shares[0])), (None, None));

        collector.set_coins(now, &[id], &shares[0]);
        assert!(collector.poll_share(now).is_some() && collector.poll_share(now).is_none());
        assert_eq!(collector.build_proof(id, now, &shares[0]), None);
        collector.handle_share(3, id, shares[3].create_coin_share(&id));
        assert_eq!(collector.build_proof(id, now - RESEND_INTERVAL, &shares[0]), None);
        assert!(collector.build_proof(id, now, &shares[0]).unwrap().compute_value(&key).is_some());
    }
}
