//! The safety properties, checked on everything that honest replicas commit and send.

use std::collections::BTreeMap;

use ssc_consensus::{Message, Rank};
use ssc_types::{Digest, Header, Height, MemberIndex, View};

#[derive(Default)]
pub struct Checker {
    pub committed_headers: BTreeMap<Height, Header>,
    votes: BTreeMap<(MemberIndex, Rank), Digest>,
    highest_votes: BTreeMap<MemberIndex, Rank>,
    timed_out_views: BTreeMap<MemberIndex, View>,
}

impl Checker {
    pub fn check_commit(&mut self, header: &Header) {
        let parent_time = self.committed_headers.get(&(header.height - 1)).map(|parent| parent.time);
        assert!(parent_time <= Some(header.time), "block time decreases at height {}", header.height);
        let expected = self.committed_headers.entry(header.height).or_insert_with(|| header.clone());
        assert_eq!(expected, header, "the log forks at height {}", header.height);
    }

    /// The promises of a signature hold across crashes and wipes.
    pub fn check_sent_message(&mut self, member: MemberIndex, message: &Message) {
        let timed_out_view = self.timed_out_views.get(&member).copied();
        match message {
            Message::Vote { vote, .. } => {
                let rank = vote.block.rank;
                assert!(Some(rank.view) > timed_out_view, "member {member} votes at {rank:?} after its timeout");
                let expected = self.votes.entry((member, rank)).or_insert(vote.block.digest);
                assert_eq!(*expected, vote.block.digest, "member {member} votes twice at {rank:?}");
                let previous = self.highest_votes.insert(member, rank);
                assert!(previous <= Some(rank), "member {member} votes at {rank:?} after {previous:?}");
            }
            Message::Share { view, share: Some(_), .. } => {
                assert!(Some(*view) > timed_out_view, "member {member} signs a share in view {view} after its timeout");
            }
            Message::Timeout { view, .. } => {
                self.timed_out_views.insert(member, timed_out_view.unwrap_or(0).max(*view));
            }
            _ => {}
        }
    }
}
