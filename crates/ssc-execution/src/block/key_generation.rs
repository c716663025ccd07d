//! The key generation of the next epoch as replicated state, and the handover that completes it.
//!
//! Blocks order the messages, so all members see one transcript. No phase is ever closed without a member: a faulty
//! leader could otherwise leave f honest members without a share, and the new key without an honest quorum. Only the
//! operators can excuse members.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use ssc_crypto::{KeyGeneration, KeyGenerationPhase};
use ssc_store::StateTree;
use ssc_types::{
    Digest, Domain, Epoch, Group, GroupId, Handover, Height, Member, PublicKey, Registry, Scope, StateError,
    StateWrite, Timestamp, codec,
};

use crate::BlockInput;
use crate::state::keys::{Key, Table, read_record};

/// The block time without a new message after which an attempt starts again, for a member that has lost its secret.
const ATTEMPT_TIMEOUT_MS: u64 = 30_000;

/// A key generation that is in progress.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyGenerationAttempt {
    /// The epoch whose key it generates.
    pub epoch: Epoch,
    /// The block that started it.
    pub start_height: Height,
    /// The time of the block that last changed it.
    pub progress_time: Timestamp,
    /// The messages so far.
    pub transcript: KeyGeneration,
}

impl KeyGenerationAttempt {
    fn new(scope: Scope, group: &Group, members: &[Member], input: &BlockInput) -> Self {
        let context = Digest::hash_value(Domain::KeyGeneration, &("attempt", input.height));
        let transcript = KeyGeneration::new(scope, context, members.iter().map(|member| member.key).collect())
            .with_excused_members(&group.excused_members);
        Self { epoch: scope.epoch, start_height: input.height, progress_time: input.time, transcript }
    }

    /// The first phase has no timeout, because it lasts as long as the state sync of a joining member.
    fn can_continue(&self, group: &Group, members: &[Member], time: Timestamp) -> bool {
        let is_live = match self.transcript.get_phase() {
            KeyGenerationPhase::Announcing => true,
            KeyGenerationPhase::Failed => false,
            _ => time.get_ms_since(self.progress_time) < ATTEMPT_TIMEOUT_MS,
        };
        is_live
            && self.transcript.get_members().iter().eq(members.iter().map(|member| &member.key))
            && self.transcript.iter_excused_members().eq(&group.excused_members)
    }
}

#[derive(Debug)]
pub struct KeyGenerations {
    pub attempt: Option<Arc<KeyGenerationAttempt>>,
    /// The newest generated key and its transcript, from which a member that missed the handover derives its share.
    pub completed: Option<Arc<(PublicKey, KeyGeneration)>>,
}

fn build_attempt_key() -> Key {
    Table::KeyGeneration.build_key(&[0])
}

fn build_completed_key() -> Key {
    Table::KeyGeneration.build_key(&[1])
}

impl KeyGenerations {
    pub fn load(tree: &StateTree) -> Result<Self, StateError> {
        Ok(Self {
            attempt: read_record(tree, &build_attempt_key())?,
            completed: read_record(tree, &build_completed_key())?,
        })
    }

    /// Applies the messages of a block, and returns the handover if they complete the key. An invalid one is a no-op.
    /// A complete key waits for a block in which `may_finish` returns true.
    pub fn apply_block(
        &mut self,
        tree: &mut StateTree,
        registry: &Registry,
        group: GroupId,
        input: &BlockInput,
        may_finish: impl FnOnce(&mut StateTree) -> bool,
    ) -> Option<Handover> {
        let entry = &registry.groups[group.to_index()];
        // The record of a handover enters the registry only after the next epoch has begun.
        let Some(members) = entry.next_members.as_ref().filter(|_| entry.epoch == input.epoch) else {
            self.remove_attempt(tree);
            return None;
        };
        self.attempt.take_if(|attempt| !attempt.can_continue(entry, members, input.time));
        let mut has_changed = self.attempt.is_none();
        let scope = Scope { epoch: input.epoch + 1, ..registry.get_scope(group) };
        let attempt =
            self.attempt.get_or_insert_with(|| KeyGenerationAttempt::new(scope, entry, members, input).into());
        for message in input.payloads.iter().filter_map(|payload| payload.key_generation.as_deref()) {
            let attempt = Arc::make_mut(attempt);
            if attempt.transcript.add_message(message).is_ok() {
                (attempt.progress_time, has_changed) = (input.time, true);
            }
        }
        let Some(key) = attempt.transcript.get_group_key().filter(|_| may_finish(tree)) else {
            if has_changed {
                tree.put(&build_attempt_key(), codec::encode(attempt));
            }
            return None;
        };
        let completed = self.completed.insert(Arc::new((key, attempt.transcript.clone())));
        tree.put(&build_completed_key(), codec::encode(completed));
        self.remove_attempt(tree);
        let BlockInput { height, view, block_digest, .. } = *input;
        Some(Handover { height, view, block_digest, key, members: members.clone() })
    }

    /// Returns whether the attempt has generated its key.
    pub fn has_waiting_key(&self) -> bool {
        self.attempt.as_ref().is_some_and(|attempt| attempt.transcript.get_group_key().is_some())
    }

    pub fn remove_attempt(&mut self, tree: &mut StateTree) {
        if self.attempt.take().is_some() {
            tree.delete(&build_attempt_key());
        }
    }
}
