//! The recovery of the key share of a member that was excused from the key generation, or whose key file is from before a
//! handover.
//!
//! The member may have voted with the share that it lost. Its safety record therefore says that it is recovering before it
//! asks for the share, and it votes only after its rejoin (M4).

use std::collections::BTreeSet;
use std::time::Duration;

use rand::seq::IteratorRandom;
use ssc_crypto::{
    GroupKeyShare, RecoveryHelper, RecoveryKeys, ShareContribution, ShareRecovery, ShareRequest, SigningKey,
};
use ssc_store::LogPosition;
use ssc_types::{GroupId, MemberIndex, MonotonicTime, Now, Registry};

use super::Replica;
use crate::dissemination::message::PeerMessage;
use crate::error::ReplicaError;

/// The interval between two attempts, each with random helpers.
const ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);
/// A contribution takes as long as serving this many bytes.
const CONTRIBUTION_COST_BYTES: usize = 1 << 20;

/// The progress of the recovery in the current epoch.
#[derive(Default)]
pub(super) struct LostShare {
    /// The end of the log after the safety record that says that the replica is recovering.
    log_position: Option<LogPosition>,
    attempt: Option<ShareRecovery>,
    next_attempt_time: MonotonicTime,
    pub recovered_share: Option<GroupKeyShare>,
    /// The part of this replica in the recoveries of other members.
    helper: RecoveryHelper,
}

fn build_recovery_keys<'a>(registry: &Registry, group: GroupId, identity: &'a SigningKey) -> RecoveryKeys<'a> {
    let members = registry.groups[group.to_index()].members.iter().map(|member| member.key).collect();
    RecoveryKeys { scope: registry.get_scope(group), members, identity }
}

impl Replica {
    pub(super) fn run_share_recovery(&mut self, now: Now) -> Result<(), ReplicaError> {
        let (keys, group) = (&self.config.keys, self.get_newest_group());
        if keys.group_share.is_some()
            || keys.pending_secret.as_ref().is_some_and(|pending| pending.epoch == group.epoch)
            || group.epoch != self.get_epoch()
            || !self.has_own_key(&group.members)
        {
            return Ok(());
        }
        let (group_key, helper_count) = (group.key, group.get_quorum_size());
        if self.membership.lost_share.log_position.is_none() {
            tracing::warn!(
                epoch = self.get_epoch(),
                "the key file lacks the key share; the replica recovers it from its peers"
            );
            self.consensus.mark_lost_key_share();
            self.run_consensus(now)?;
        }
        if self.log.log.get_synced_end()
            < *self.membership.lost_share.log_position.get_or_insert(self.log.log.get_end())
            || !self.check_due(now, self.membership.lost_share.next_attempt_time)
        {
            return Ok(());
        }
        let peers =
            Vec::from_iter(self.membership.peer_epochs.keys().copied().filter(|peer| self.is_in_own_epoch(*peer)));
        let transcript = self.state.get_executor_status().and_then(|status| status.find_key_generation(&group_key));
        let Some(transcript) = transcript.filter(|_| peers.len() >= helper_count) else { return Ok(()) };
        let helpers = BTreeSet::from_iter(peers.into_iter().choose_multiple(&mut self.random, helper_count));
        let keys =
            build_recovery_keys(self.get_history().get_registry(), self.config.id.group, &self.config.keys.identity);
        self.membership.lost_share.attempt =
            ShareRecovery::new(&keys, transcript, helpers.clone(), &mut self.membership.participation.secret_source);
        if let Some(attempt) = &self.membership.lost_share.attempt {
            let message = PeerMessage::ShareRequest(Box::new(attempt.get_request().clone()));
            helpers.into_iter().for_each(|helper| self.outbox.send_member(helper, &message));
        }
        self.membership.lost_share.next_attempt_time = now.monotonic + ATTEMPT_INTERVAL;
        self.wake_at(self.membership.lost_share.next_attempt_time);
        Ok(())
    }

    pub(super) fn serve_share_request(&mut self, now: Now, member: MemberIndex, request: &ShareRequest) {
        self.serve_budgets[usize::from(member)].charge_item(now.monotonic, CONTRIBUTION_COST_BYTES);
        let keys =
            build_recovery_keys(self.get_history().get_registry(), self.config.id.group, &self.config.keys.identity);
        let group_key = self.get_newest_group().key;
        let Some(share) = self.config.keys.group_share.as_ref().filter(|share| share.get_group_key() == group_key)
        else {
            return;
        };
        let generator = &mut self.membership.participation.secret_source;
        for (recipient, contribution) in
            self.membership.lost_share.helper.handle_request(&keys, share, request, generator)
        {
            self.outbox.send_member(recipient, &PeerMessage::ShareContribution(contribution));
        }
    }

    pub(super) fn handle_share_contribution(
        &mut self,
        now: Now,
        helper: MemberIndex,
        contribution: &ShareContribution,
    ) {
        self.serve_budgets[usize::from(helper)].charge_item(now.monotonic, CONTRIBUTION_COST_BYTES);
        let keys =
            build_recovery_keys(self.get_history().get_registry(), self.config.id.group, &self.config.keys.identity);
        let group_key = self.get_newest_group().key;
        if let Some(share) = self.config.keys.group_share.as_ref().filter(|share| share.get_group_key() == group_key) {
            if let Some((member, sigma)) =
                self.membership.lost_share.helper.handle_delta(&keys, share, helper, contribution)
            {
                self.outbox.send_member(member, &PeerMessage::ShareContribution(sigma));
            }
        } else if let Some(attempt) = &mut self.membership.lost_share.attempt
            && let Some(share) = attempt.handle_sigma(&keys, helper, contribution)
        {
            self.membership.lost_share.recovered_share = Some(share);
            self.wake_at(now.monotonic);
        }
    }
}
