//! Registry records for tests, signed with keys that one party holds.

use ssc_types::{
    Certificate, Digest, GroupId, Handover, Header, PublicKey, Purpose, Registry, RegistryChange, RegistryRecord,
    RegistryUpdate, SignedUpdate, Timestamp,
};

use crate::{GroupKeyShare, SigningKey, sign_with_shares};

/// Returns the update that makes `changes` to `registry`, signed by `operators`.
pub fn sign_changes(registry: &Registry, changes: Vec<RegistryChange>, operators: &[SigningKey]) -> RegistryRecord {
    let update = RegistryUpdate::new(registry, changes);
    let signatures = operators.iter().map(|key| (key.get_public_key(), key.sign(&update.build_statement()))).collect();
    RegistryRecord::Update(SignedUpdate { update, signatures })
}

/// Returns the handover of `group` to `key` and its next members, or else its members, signed with `shares`. It is an
/// upgrade if one is pending.
pub fn sign_handover(registry: &Registry, group: GroupId, key: PublicKey, shares: &[GroupKeyShare]) -> RegistryRecord {
    let entry = &registry.groups[group.to_index()];
    let members = entry.next_members.as_ref().unwrap_or(&entry.members).clone();
    let handover = Some(Handover { height: 300, view: 2, block_digest: Digest([1; 32]), key, members });
    let reply_root = if entry.next_release.is_some() { ssc_types::FROZEN_REPLY_ROOT } else { Digest::default() };
    let header = Header {
        epoch: entry.epoch,
        view: 3,
        height: 301,
        time: Timestamp(4),
        handover,
        reply_root,
        ..Header::default()
    };
    let statement = registry.get_scope(group).build_statement(Purpose::Header, &header.compute_digest());
    RegistryRecord::Handover(group, Certificate { header, signature: sign_with_shares(shares, &statement) })
}
