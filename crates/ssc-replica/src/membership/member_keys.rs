//! The content of the key file of a replica, which lives outside its data directory.

use serde::{Deserialize, Serialize};
use ssc_crypto::{GroupKeyShare, KeyGenerationSecret, RegistryHistory, ReplicaKeys, SigningKey};
use ssc_types::{Certificate, Epoch, Group, Height, MAX_GROUP_SIZE, ReplicaId};

/// The secrets of a replica, and the epoch to which they belong. Its `Debug` output holds no secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberKeys {
    /// Signs votes and timeouts, and authenticates connections.
    pub identity: SigningKey,
    /// The share of the group key of the current epoch. A member that joins or is removed has none.
    pub group_share: Option<GroupKeyShare>,
    /// The secret from which the next share is derived.
    pub pending_secret: Option<PendingSecret>,
    /// One certificate for each past epoch of the group, oldest first. They prove the current epoch after the old
    /// shares are erased, even if the data directory is lost.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub handovers: Vec<Certificate>,
}

/// The secret of a member in one attempt to generate the key of one epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PendingSecret {
    /// The epoch of the key.
    pub epoch: Epoch,
    /// The block that started the attempt. A key file of version 2 lacks it, and keeps its secret for all attempts.
    #[serde(default)]
    pub start_height: Option<Height>,
    /// The secret.
    pub secret: KeyGenerationSecret,
}

impl MemberKeys {
    /// Returns the keys of a member that has yet to join its group.
    pub fn from_identity(identity: SigningKey) -> Self {
        Self { identity, group_share: None, pending_secret: None, handovers: Vec::new() }
    }

    /// Takes over the handovers of `group` from `history`, which has more of them, and erases the secrets of ended epochs.
    pub fn adopt_handovers(&mut self, history: &RegistryHistory, group: ssc_types::GroupId) {
        self.pending_secret.take_if(|pending| pending.epoch < history.get_registry().get_scope(group).epoch);
        (self.group_share, self.handovers) = (None, history.iter_handovers(group).cloned().collect());
    }

    /// Returns these keys without the secrets of the epochs before that of `later_keys`, or `None` if they have none.
    pub fn remove_ended_secrets(&self, later_keys: &Self) -> Option<Self> {
        let (mut keys, last_handover) = (self.clone(), later_keys.handovers.last()?);
        let share = keys.group_share.take_if(|_| self.handovers.len() < later_keys.handovers.len());
        let secret = keys.pending_secret.take_if(|pending| pending.epoch <= last_handover.header.epoch);
        (share.is_some() || secret.is_some()).then_some(keys)
    }

    /// Returns whether their member may have signed what a log that ends at `certified_height` has forgotten (M4). `group` is
    /// that of their epoch.
    ///
    /// The keys then lack a handover that only the data directory has held. A share is erased in place only after such a
    /// handover, and a secret is stored only after the block that has started its attempt.
    pub(crate) fn may_outdate_log(&self, group: &Group, certified_height: Height) -> bool {
        let (pending, key) = (self.pending_secret.as_ref(), self.identity.get_public_key());
        let lacks_share = self.group_share.is_none()
            && pending.is_none_or(|pending| pending.epoch != group.epoch)
            && group.members.iter().any(|member| member.key == key);
        lacks_share
            || pending
                .is_some_and(|pending| pending.epoch > group.epoch && pending.start_height > Some(certified_height))
    }

    /// Returns the header with which the group has handed over to its current protocol version, if it has.
    pub(crate) fn find_upgrade(&self) -> Option<&ssc_types::Header> {
        self.handovers.iter().map(|certificate| &certificate.header).rfind(|header| header.is_upgrade())
    }

    /// Returns `genesis` with the handovers, or `None` if they or the share do not belong to replica `id` of it.
    pub fn restore_history(&self, genesis: impl Into<RegistryHistory>, id: ReplicaId) -> Option<RegistryHistory> {
        let mut history = genesis.into();
        for certificate in &self.handovers {
            history.add_trusted_handover(id.group, certificate.clone()).ok()?;
        }
        let registry = history.get_registry();
        let expected = (registry.get_member(id).map(|member| member.key), registry.get_group(id.group)?.key, id.member);
        let is_own_share = |share: &GroupKeyShare| {
            (Some(self.identity.get_public_key()), share.get_group_key(), share.get_member()) == expected
        };
        (usize::from(id.member) < MAX_GROUP_SIZE && self.group_share.as_ref().is_none_or(is_own_share))
            .then_some(history)
    }
}

impl From<ReplicaKeys> for MemberKeys {
    fn from(keys: ReplicaKeys) -> Self {
        Self { group_share: Some(keys.group_share), ..Self::from_identity(keys.identity) }
    }
}
