//! The identity and the timing settings of one replica.

use std::time::Duration;

use ssc_crypto::{GroupKeyShare, SigningKey};
use ssc_types::{Certificate, Group, Height, MemberIndex, PublicKey, Scope};

/// Timing settings. Agreement does not depend on them. All members of a group should use the same values.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConsensusSettings {
    /// The shortest wait for a certificate after which a follower suspects the leader.
    pub min_view_timeout: Duration,
    /// The limit of the view timeout under adaptation and backoff.
    pub max_view_timeout: Duration,
    /// The interval at which probes, suspicions, timeouts and unanswered requests are sent again.
    pub resend_interval: Duration,
    /// The shortest wait for shares after which the leader starts a further signing attempt.
    pub min_share_timeout: Duration,
    /// The interval between the blocks of an idle group.
    pub heartbeat_interval: Duration,
    /// The shortest interval between two ordered rejoins of one member, each of which ends a view.
    pub rejoin_interval: Duration,
    /// How far the time of a block may differ from a voter's clock. A late block may also use one view timeout.
    pub max_clock_skew: Duration,
    /// Whether votes go to all members, and the leader names the signers along with its proposal.
    ///
    /// A block then takes four message delays instead of five, which saves half a round trip. It is off because it
    /// needs about (n - 1)² more messages per block. Turn it on for round trips of 20 ms or more, where blocks are rare
    /// enough for that not to matter. Members with different values interoperate. See `journal/vote-collection.md`.
    pub broadcasts_votes: bool,
    /// How far commits may be ahead of the applied height, which bounds the log of a replica that cannot execute. Later
    /// certified blocks count as missing, and the replica fetches them.
    pub max_unapplied_block_count: Height,
}

impl Default for ConsensusSettings {
    fn default() -> Self {
        Self {
            min_view_timeout: Duration::from_secs(1),
            max_view_timeout: Duration::from_secs(60),
            resend_interval: Duration::from_millis(500),
            min_share_timeout: Duration::from_millis(20),
            heartbeat_interval: Duration::from_secs(10),
            rejoin_interval: Duration::from_secs(5),
            max_clock_skew: Duration::from_millis(ssc_types::MAX_CLOCK_SKEW_MS),
            broadcasts_votes: false,
            max_unapplied_block_count: 4096,
        }
    }
}

/// An epoch that has ended.
#[derive(Clone, Debug)]
pub struct PastEpoch {
    /// Its group key.
    pub key: PublicKey,
    /// A verified certificate of that epoch with a handover.
    pub certificate: Certificate,
}

/// All that a replica knows about itself and its group.
#[derive(Clone, Debug)]
pub struct ConsensusConfig {
    /// The cluster, group and epoch that every statement names.
    pub scope: Scope,
    /// The index of this replica.
    pub member: MemberIndex,
    /// The members and the group key.
    pub group: Group,
    /// The key that signs the votes and timeouts of this replica.
    pub identity: SigningKey,
    /// Its share of the group key. Without one, it only follows certificates.
    pub key_share: Option<GroupKeyShare>,
    /// The earlier epochs, oldest first.
    pub past_epochs: Vec<PastEpoch>,
    /// The timing settings.
    pub settings: ConsensusSettings,
}
