//! The shortcut of a tail call. `journal/tail-calls.md` has the reasons.
//!
//! Service A calls B, which ends with a tail call to C. The response travels from C through B's group to A, and only that path
//! releases credits and follows moves and repairs. In addition, A's group gets the two parts of the
//! [reply](crate::guest::tail_reply) directly: a *notice* with the prefix from B's group, and a *copy* of the result from C's.
//!
//! **Invariant:** a reply is joined only from a notice in the stream that would carry the response, and a copy in the stream of
//! the group that this notice names, with the same digest. Either part may be dropped at any time.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use ssc_runtime::Handle;
use ssc_types::{Bytes, Digest, Domain, GroupId, StateError, StateRead, StateWrite};

use crate::scheduler::task::{CallOrigin, InvocationKey};
use crate::state::description::{DescribeState, StateDescription, describe_fields};
use crate::state::keys::{Key, Table, decode_record, scan_records};

/// The maximum size of the prefix in a notice, and of the result in a copy.
pub const MAX_REPLY_PART_BYTES: usize = 1 << 10;
/// The maximum number of targets that outlast the block of their induction.
const MAX_STORED_TARGET_COUNT: usize = 4096;

/// Identifies a tail call in all histories of a cluster. After a rollback, its origin alone could be that of another call.
pub type TailCallDigest = [u8; 16];

/// `block_digest` covers all ancestors of the block, so it determines the content of the call `origin`.
pub fn compute_tail_call_digest(block_digest: &Digest, origin: CallOrigin) -> TailCallDigest {
    let digest = Digest::hash_value(Domain::TailCall, &(block_digest, origin));
    *digest.0.first_chunk().expect("a Digest is longer than a TailCallDigest")
}

/// The open call of A to which the notice and the copy of the tail call `digest` go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShortcutTarget {
    pub group: GroupId,
    pub invocation: InvocationKey,
    pub handle: Handle,
    pub digest: TailCallDigest,
}

/// A notice or a copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplyPart {
    /// The group to which the tail call was sent.
    pub callee_group: GroupId,
    pub digest: TailCallDigest,
    pub bytes: Bytes,
}

/// What an open call has received before its response.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shortcut {
    Notice(ReplyPart),
    /// A copy can overtake its notice, which is in another stream.
    Copy(ReplyPart),
    /// The joined reply. It is empty once the guest has taken or dropped it.
    Reply(Bytes),
}

impl Shortcut {
    pub fn get_bytes(&self) -> &Bytes {
        let (Self::Notice(ReplyPart { bytes, .. }) | Self::Copy(ReplyPart { bytes, .. }) | Self::Reply(bytes)) = self;
        bytes
    }

    /// Returns whether the group `source` may send this for an open call that awaits its response from `response_group`.
    pub fn is_valid_from(&self, source: GroupId, response_group: GroupId) -> bool {
        let expected_source = match self {
            Self::Notice(_) => response_group,
            Self::Copy(copy) => copy.callee_group,
            Self::Reply(_) => return false,
        };
        source == expected_source && self.get_bytes().len() <= MAX_REPLY_PART_BYTES
    }

    /// Returns the successor of `stored` after this valid part, or `None` if this part is dropped.
    pub fn join_part(self, stored: Option<&Self>) -> Option<Self> {
        match (stored, &self) {
            (Some(Self::Notice(notice)), Self::Copy(copy)) | (Some(Self::Copy(copy)), Self::Notice(notice))
                if (notice.callee_group, notice.digest) == (copy.callee_group, copy.digest) =>
            {
                Some(Self::Reply([&notice.bytes[..], &copy.bytes].concat().into()))
            }
            (None | Some(Self::Copy(_)), _) => Some(self),
            (Some(Self::Notice(_) | Self::Reply(_)), _) => None,
        }
    }
}

/// The targets of the inducted tail calls that have no response yet. Most get it in the same block, and are never stored.
#[derive(Debug, Default)]
pub struct ShortcutTargets {
    new_targets: HashMap<CallOrigin, ShortcutTarget>,
    stored_targets: HashMap<CallOrigin, ShortcutTarget>,
}

fn build_target_key(CallOrigin { group, invocation, handle, is_one_way, generation }: CallOrigin) -> Key {
    let numbers =
        [group.0.into(), generation, invocation.invocation_id, invocation.service_id, handle.into(), is_one_way.into()];
    Table::ShortcutTarget.build_key(&numbers)
}

impl ShortcutTargets {
    pub fn load(state: &impl StateRead) -> Result<Self, StateError> {
        let (mut targets, table) = (Self::default(), Table::ShortcutTarget);
        scan_records(state, &table.build_key(&[]), &table.get_end_key(), |key, value| {
            let (origin, target) = decode_record(key, value)?;
            targets.stored_targets.insert(origin, target);
            Ok(true)
        })?;
        Ok(targets)
    }

    pub fn insert_target(&mut self, origin: CallOrigin, target: ShortcutTarget) {
        self.new_targets.insert(origin, target);
    }

    /// Removes the target of the call `origin`, which is being answered.
    #[inline]
    pub fn take_target(&mut self, state: &mut impl StateWrite, origin: CallOrigin) -> Option<ShortcutTarget> {
        if self.new_targets.is_empty() && self.stored_targets.is_empty() {
            return None;
        }
        let target = self.new_targets.remove(&origin);
        target.or_else(|| self.stored_targets.remove(&origin).inspect(|_| state.delete(&build_target_key(origin))))
    }

    /// Stores the remaining targets of the block up to [`MAX_STORED_TARGET_COUNT`], and drops the others.
    pub fn finish_block(&mut self, state: &mut impl StateWrite) {
        let mut entries = Vec::from_iter(self.new_targets.drain().map(|entry| (build_target_key(entry.0), entry)));
        entries.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        entries.truncate(MAX_STORED_TARGET_COUNT.saturating_sub(self.stored_targets.len()));
        for (key, (origin, target)) in entries {
            let is_new = self.stored_targets.insert(origin, target).is_none();
            state.put_record(&key, &(origin, target), is_new);
        }
    }
}

impl DescribeState for ShortcutTargets {
    fn describe_state(&self, description: &mut StateDescription) -> Result<(), StateError> {
        describe_fields!(
            description,
            ShortcutTargets = self,
            loaded: [new_targets],
            custom: [stored_targets],
        );
        description.add_unordered("ShortcutTargets.stored_targets", stored_targets);
        Ok(())
    }
}
