//! Faulty replicas. Each runs the production state machine and alters what it sends.

use rand::Rng;
use ssc_consensus::Message;
use ssc_types::MemberIndex;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behaviour {
    Honest,
    /// One of two nodes with the same keys, which together equivocate. It also forgets its promises at a restart.
    Twin,
    WithholdShares,
    CorruptShares,
    DeclineShares,
    CorruptVotes,
    /// Proposes blocks whose payloads nobody can fetch.
    WithholdPayloads,
    /// Sends certificates to member 0 only.
    WithholdCertificates,
    /// Drops a random third of its messages.
    DropMessages,
    /// Sends a suspicion in place of each vote.
    SuspectAlways,
}

impl Behaviour {
    pub const FAULTY: [Self; 9] = [
        Self::Twin,
        Self::WithholdShares,
        Self::CorruptShares,
        Self::DeclineShares,
        Self::CorruptVotes,
        Self::WithholdPayloads,
        Self::WithholdCertificates,
        Self::DropMessages,
        Self::SuspectAlways,
    ];

    pub fn alter_message(self, mut message: Message, to: MemberIndex, generator: &mut impl Rng) -> Option<Message> {
        match (self, &mut message) {
            (Self::WithholdShares, Message::Share { .. }) => return None,
            (Self::CorruptShares, Message::Share { share: Some(share), .. }) => share.0[0] ^= 1,
            (Self::DeclineShares, Message::Share { share, .. }) => *share = None,
            (Self::CorruptVotes, Message::Vote { vote, .. }) => vote.signature = [1; 64].into(),
            (Self::WithholdCertificates, Message::Certified(_)) if to != 0 => return None,
            (Self::WithholdCertificates, Message::Progress { progress, .. }) if to != 0 => progress.certificate = None,
            (Self::DropMessages, _) if generator.random_ratio(1, 3) => return None,
            (Self::SuspectAlways, Message::Vote { vote, .. }) => {
                return Some(Message::Suspicion { view: vote.block.rank.view });
            }
            _ => {}
        }
        Some(message)
    }
}
