//! Checks that a key file holds no secret of an epoch that has ended.

use ssc_replica::MemberKeys;
use ssc_types::{Epoch, ReplicaId};

use super::{Property, Violation, require};

pub fn check_key_file(replica: ReplicaId, keys: &MemberKeys) -> Result<(), Violation> {
    let Some(handover) = keys.handovers.last().and_then(|certificate| certificate.header.handover.as_ref()) else {
        return Ok(());
    };
    let epoch = keys.handovers.len() as Epoch;
    let has_old_share = keys.group_share.as_ref().is_some_and(|share| share.get_group_key() != handover.key);
    require!(!has_old_share, Property::Membership, "replica {replica} keeps an old key share in epoch {epoch}");
    let first_needed_epoch = epoch + Epoch::from(keys.group_share.is_some());
    let has_old_secret = keys.pending_secret.as_ref().is_some_and(|pending| pending.epoch < first_needed_epoch);
    require!(!has_old_secret, Property::Membership, "replica {replica} keeps a used secret in epoch {epoch}");
    Ok(())
}
