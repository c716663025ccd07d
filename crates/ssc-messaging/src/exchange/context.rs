//! What the puller and the server of one peer group see of the exchange.

use std::collections::VecDeque;
use std::time::Duration;

use ssc_types::{GroupId, MemberIndex, MonotonicTime, ReplicaId, StreamGeneration};

use super::assignment::Assignment;
use super::{ExchangeAction, ExchangeSettings, StreamMessage};

/// The longest time by which a stall of the own group postpones a timeout.
const MAX_POSTPONEMENT: Duration = Duration::from_secs(2);

/// A set of members of one group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct MemberSet(u16);

impl MemberSet {
    pub const ALL: Self = Self(u16::MAX);

    pub fn contains(self, member: MemberIndex) -> bool {
        self.0 >> member & 1 == 1
    }

    pub fn set(&mut self, member: MemberIndex, is_contained: bool) {
        self.0 = self.0 & !(1 << member) | u16::from(is_contained) << member;
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn subtract(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn iter(self) -> impl Iterator<Item = MemberIndex> {
        (0..(u16::BITS - self.0.leading_zeros()) as MemberIndex).filter(move |&member| self.contains(member))
    }
}

impl FromIterator<MemberIndex> for MemberSet {
    fn from_iter<I: IntoIterator<Item = MemberIndex>>(members: I) -> Self {
        Self(members.into_iter().fold(0, |mask, member| mask | 1 << member))
    }
}

/// The recent time between taking a slice into an own batch and its certified induction.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct InductionLatency {
    estimate: Duration,
    sample_time: MonotonicTime,
}

impl InductionLatency {
    /// Limits the effect of an outage, after which the estimate would otherwise delay takeovers.
    const MAX_AGE: Duration = Duration::from_secs(3);

    pub fn add_sample(&mut self, now: MonotonicTime, sample: Duration) {
        let (estimate, sample) = (self.get_estimate(now), sample.min(Self::MAX_AGE));
        self.estimate = if sample < estimate { (estimate + sample) / 2 } else { (estimate * 3 + sample) / 4 };
        self.sample_time = now;
    }

    pub fn get_estimate(&self, now: MonotonicTime) -> Duration {
        if now > self.sample_time + Self::MAX_AGE { Duration::ZERO } else { self.estimate }
    }
}

/// The inputs and outputs of one step for one peer group.
pub(super) struct Context<'a> {
    pub now: MonotonicTime,
    pub peer: GroupId,
    pub is_active: bool,
    /// The generation of both streams in the certified state.
    pub generation: StreamGeneration,
    /// Whether the certified state has stopped both streams.
    pub is_broken: bool,
    pub settings: &'a ExchangeSettings,
    pub assignment: &'a Assignment,
    /// The connected members of the peer group.
    pub connected_peers: MemberSet,
    /// The members of the own group that are not known to be down.
    pub live_members: MemberSet,
    /// The members of the own group that carry streams only if no other is live.
    pub standby_members: MemberSet,
    /// The member of the own group that comes before all others.
    pub preferred_carrier: Option<MemberIndex>,
    pub induction_latency: Duration,
    /// The time before which a stall of the own group may explain a timeout.
    pub timeout_resume_time: MonotonicTime,
    pub actions: &'a mut VecDeque<ExchangeAction>,
    /// The earliest time at which this peer group needs another step.
    pub deadline: Option<MonotonicTime>,
}

/// The order in which members carry a pair of streams. Their ranks decide within one tier.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum CarrierTier {
    Preferred,
    Regular,
    Standby,
}

impl Context<'_> {
    fn get_tier(&self, member: MemberIndex) -> CarrierTier {
        match self.standby_members.contains(member) {
            _ if self.preferred_carrier == Some(member) => CarrierTier::Preferred,
            false => CarrierTier::Regular,
            true => CarrierTier::Standby,
        }
    }

    /// Returns the position of `member` of the own group among the carriers of this pair.
    pub fn get_priority_rank(&self, member: MemberIndex) -> (CarrierTier, usize) {
        (self.get_tier(member), self.assignment.own_order.get_rank(member))
    }

    /// Returns the live member of the own group that comes first, from `first_member` on if there is one.
    pub fn find_carrier(&self, first_member: Option<MemberIndex>) -> MemberIndex {
        let first_rank = first_member.map(|member| self.get_priority_rank(member));
        let own_member = self.assignment.get_own_member();
        let members = self.assignment.own_order.iter_ranked_members();
        let candidates =
            members.map(|(rank, member)| ((self.get_tier(member), rank), member)).filter(|&(rank, member)| {
                member == own_member || (self.live_members.contains(member) && Some(rank) >= first_rank)
            });
        candidates.min().map_or(own_member, |(_, member)| member)
    }

    pub fn send_message(&mut self, member: MemberIndex, message: StreamMessage) {
        if self.connected_peers.contains(member) {
            self.actions.push_back(ExchangeAction::Send(ReplicaId { group: self.peer, member }, message));
        }
    }

    /// Like [`Self::poll_deadline`], for a wait that only a block of the own group can end.
    pub fn poll_timeout(&mut self, deadline: MonotonicTime) -> bool {
        self.poll_deadline(self.timeout_resume_time.clamp(deadline, deadline + MAX_POSTPONEMENT))
    }

    /// Returns whether `deadline` has passed, and otherwise schedules a step for it.
    pub fn poll_deadline(&mut self, deadline: MonotonicTime) -> bool {
        if deadline > self.now {
            self.deadline = Some(self.deadline.map_or(deadline, |earlier| earlier.min(deadline)));
        }
        deadline <= self.now
    }
}
