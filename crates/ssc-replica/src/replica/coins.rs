//! This replica's part in revealing the coins for which draws wait.
//!
//! **Invariant:** a share leaves only after the certificate of the block that has assigned its coin.
//!
//! The leader puts 2f + 1 shares into a batch. Each follower does so after a delay, so a leader that withholds a value is
//! suspected like one that leaves out any other batch.

use ssc_execution::Payload;
use ssc_types::Now;

use super::Replica;
use crate::dissemination::message::PeerMessage;
use crate::membership::coin_collector::RESEND_INTERVAL;

impl Replica {
    pub(super) fn reveal_coins(&mut self, now: Now) {
        let Some((pipeline, key_share)) = self.state.get_pipeline().zip(self.config.keys.group_share.as_ref()) else {
            return;
        };
        let coins = &pipeline.executor.get_status().pending_coins;
        if coins.is_empty() || !self.availability.is_serving {
            return;
        }
        let certified_height = pipeline.get_applied_header().height;
        let coins = Vec::from_iter(
            coins.iter().filter(|coin| coin.height <= certified_height && coin.key == key_share.get_group_key()),
        );
        let (collector, member) = (&mut self.coin_collector, self.config.id.member);
        collector.set_coins(now.monotonic, &Vec::from_iter(coins.iter().map(|coin| coin.id)), key_share);
        while let Some((id, share)) = collector.poll_share(now.monotonic) {
            let height = coins.iter().find(|coin| coin.id == id).expect("the coin is pending").height;
            self.outbox.broadcast(&PeerMessage::CoinShare { height, id, share: Box::new(share) });
        }
        let is_leader = self.consensus.get_status().leader == member;
        let max_start_time = if is_leader { Some(now.monotonic) } else { now.monotonic.checked_sub(RESEND_INTERVAL) };
        let is_submitted = |id| {
            self.pool.iter_sender(member).any(|pooled| pooled.batch.payload.coins.iter().any(|proof| proof.id == id))
        };
        let ids = coins.iter().map(|coin| coin.id).filter(|id| !is_submitted(*id));
        let coins = Vec::from_iter(ids.filter_map(|id| collector.build_proof(id, max_start_time?, key_share)));
        if let Some(deadline) = collector.get_next_deadline() {
            self.wake_at(deadline);
        }
        if !coins.is_empty() {
            self.broadcast_payload(now, Payload { coins, ..Payload::default() });
        }
    }
}
