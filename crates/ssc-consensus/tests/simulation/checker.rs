//! The safety properties, checked on everything that honest replicas commit and send.

use std::collections::BTreeMap;

use ssc_consensus::{Block, Message, Rank};
use ssc_types::{Digest, Header, Height, MemberIndex, Timestamp, View};

/// The default `max_clock_skew`, plus the largest offset of an honest clock.
const MAX_TIME_LEAD_MS: u64 = 5000 + 2000;

#[derive(Default)]
pub struct Checker {
    pub committed_headers: BTreeMap<Height, Header>,
    votes: BTreeMap<(MemberIndex, Rank), Digest>,
    highest_votes: BTreeMap<MemberIndex, Rank>,
    timed_out_views: BTreeMap<MemberIndex, View>,
    /// By view and attempt, the lowest block that was requested. Twins use the same attempt IDs for different blocks.
    requested_ranks: BTreeMap<(View, u64), Rank>,
    highest_shares: BTreeMap<MemberIndex, Rank>,
    /// The wiped members whose rejoin is not yet committed, with the nonces that they have sent since the wipe.
    rejoin_nonces: BTreeMap<MemberIndex, Vec<[u8; 16]>>,
}

impl Checker {
    pub fn record_wipe(&mut self, member: MemberIndex) {
        self.rejoin_nonces.insert(member, Vec::new());
    }

    /// The member may now contradict what it signed before its wipe, so it counts as one of the f faults.
    pub fn record_forced_rejoin(&mut self, member: MemberIndex) {
        self.rejoin_nonces.remove(&member);
        self.votes.retain(|(voter, _), _| *voter != member);
        self.highest_votes.remove(&member);
        self.timed_out_views.remove(&member);
        self.highest_shares.remove(&member);
    }

    pub fn record_sign_request(&mut self, message: &Message) {
        if let Message::Prepared { request: Some(request), .. } | Message::SignRequest(request) = message {
            let rank = request.block.rank;
            let lowest_rank = self.requested_ranks.entry((rank.view, request.attempt_id)).or_insert(rank);
            *lowest_rank = rank.min(*lowest_rank);
        }
    }

    pub fn check_commit(&mut self, block: &Block, header: &Header, true_time: Timestamp) {
        self.rejoin_nonces.retain(|_, nonces| !block.rejoins.iter().any(|rejoin| nonces.contains(&rejoin.nonce)));
        let lead_ms = block.time.get_ms_since(true_time);
        assert!(lead_ms <= MAX_TIME_LEAD_MS, "the time of block {} is {lead_ms} ms ahead", header.height);
        let expected = self.committed_headers.entry(header.height).or_insert_with(|| header.clone());
        assert_eq!(expected, header, "the log forks at height {}", header.height);
    }

    /// The promises of a signature hold across crashes and wipes.
    pub fn check_sent_message(&mut self, member: MemberIndex, message: &Message) {
        let timed_out_view = self.timed_out_views.get(&member).copied();
        if let Some(nonces) = self.rejoin_nonces.get_mut(&member) {
            match message {
                Message::Rejoin(rejoin) if rejoin.member == member => nonces.push(rejoin.nonce),
                Message::Proposal { .. }
                | Message::Vote { .. }
                | Message::Share { share: Some(_), .. }
                | Message::Timeout { .. } => {
                    panic!("member {member} sends {message:?} before its rejoin is committed")
                }
                _ => {}
            }
        }
        match message {
            Message::Vote { vote, .. } => {
                let rank = vote.block.rank;
                assert!(Some(rank.view) > timed_out_view, "member {member} votes at {rank:?} after its timeout");
                let expected = self.votes.entry((member, rank)).or_insert(vote.block.digest);
                assert_eq!(*expected, vote.block.digest, "member {member} votes twice at {rank:?}");
                let previous = self.highest_votes.insert(member, rank);
                assert!(previous <= Some(rank), "member {member} votes at {rank:?} after {previous:?}");
            }
            Message::Share { view, attempt_id, share: Some(_), .. } => {
                let rank = self.requested_ranks.get(&(*view, *attempt_id)).copied().unwrap_or_default();
                let highest_share = self.highest_shares.entry(member).or_default();
                *highest_share = rank.max(*highest_share);
                assert!(Some(*view) > timed_out_view, "member {member} signs a share in view {view} after its timeout");
            }
            Message::Timeout { view, lock, .. } => {
                let (lock_rank, share_rank) = (lock.get_rank(), self.highest_shares.get(&member).copied());
                assert!(
                    Some(lock_rank) >= share_rank,
                    "member {member} reports {lock_rank:?} after a share for {share_rank:?}"
                );
                self.timed_out_views.insert(member, timed_out_view.unwrap_or(0).max(*view));
            }
            _ => {}
        }
    }
}
