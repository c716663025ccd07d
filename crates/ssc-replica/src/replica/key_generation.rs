//! This replica's part in the key generation that its certified state holds.
//!
//! All messages of a member derive from one stored secret and the transcript, so a restart repeats them. A message
//! travels in a batch of its own. A joining member may not send batches, so the members do that for it.
//!
//! **Invariant:** a member sends a message only after it has replaced its key file in that phase. A member that could not
//! store its next share thus delays the handover and keeps serving, instead of stopping at the handover.

use std::sync::Arc;
use std::time::Duration;

use ssc_crypto::{KeyGenerationMessage, KeyGenerationPhase, KeyGenerationSecret, RandomSource};
use ssc_execution::{KeyGenerationAttempt, Payload};
use ssc_store::LogPosition;
use ssc_types::{Height, JOINING_MEMBER_OFFSET, MemberIndex, MonotonicTime, Now, Timestamp};

use super::Replica;
use crate::action::Action;
use crate::dissemination::message::PeerMessage;
use crate::membership::member_keys::PendingSecret;

/// The interval at which a message is sent again until the certified transcript has it.
const RESEND_INTERVAL: Duration = Duration::from_millis(200);
/// The check of a message takes as long as serving this many bytes.
const CHECK_COST_BYTES: usize = 1 << 20;

pub(super) struct Participation {
    pub secret_source: RandomSource,
    /// The start height of the attempt, and the end of the log when this process first owed a message of it.
    log_position: Option<(Height, LogPosition)>,
    /// The clock reading in the newest block that has committed during this process. The state ignores a small decrease of it.
    pub newest_block_time: Option<Timestamp>,
    /// Whether the log of the process says that its clock delays the key generation.
    has_reported_clock: bool,
    /// The attempt and the phase of `message`.
    step: Option<(Height, KeyGenerationPhase)>,
    message: Option<KeyGenerationMessage>,
    /// Whether the key file was replaced during `step`.
    has_saved_keys: bool,
    send_time: MonotonicTime,
}

impl Participation {
    pub fn new(secret_source: RandomSource) -> Self {
        Self {
            secret_source,
            log_position: None,
            newest_block_time: None,
            has_reported_clock: false,
            step: None,
            message: None,
            has_saved_keys: false,
            send_time: Duration::ZERO,
        }
    }
}

impl Replica {
    /// Returns the key generation that is in progress in the certified state.
    pub fn get_key_generation(&self) -> Option<&Arc<KeyGenerationAttempt>> {
        self.state
            .get_pipeline()?
            .applied_key_generation
            .as_ref()
            .filter(|attempt| attempt.epoch == self.get_epoch() + 1)
    }

    /// Returns the next members whose message the key generation awaits. It is empty if none is in progress.
    pub fn list_awaited_members(&self) -> Vec<MemberIndex> {
        self.get_key_generation().map(|attempt| attempt.transcript.list_missing_members()).unwrap_or_default()
    }

    /// Sends the message that this replica owes. It waits while it lags, so that it is ready at the handover.
    pub(super) fn run_key_generation(&mut self, now: Now) {
        let Some(attempt) = self.get_key_generation().filter(|_| !self.is_catching_up()).cloned() else { return };
        let (keys, member) = (&self.config.keys, self.config.id.member);
        if attempt.transcript.get_members().get(usize::from(member)) != Some(&keys.identity.get_public_key())
            || !attempt.transcript.list_missing_members().contains(&member)
            || keys.pending_secret.as_ref().is_some_and(|pending| pending.epoch < attempt.epoch)
        {
            return;
        }
        if !self.check_next_release(now, attempt.start_height) {
            return;
        }
        // An empty data directory may be a lost one, unless the first share derives from a secret that is not drawn yet.
        if self.consensus.get_safety_record().is_recovering
            && self.needs_new_secret(&attempt)
            && !self.has_own_key(&self.get_newest_group().members)
        {
            self.consensus.mark_new_member();
            self.membership.participation.log_position = None;
            return;
        }
        // A replica that held a share and no durable safety record would be recovering after a power loss. So would one whose
        // log lacks the start of the attempt that its key file names.
        let position = &mut self.membership.participation.log_position;
        position.take_if(|(start_height, _)| *start_height != attempt.start_height);
        if self.log.log.get_synced_end() < position.get_or_insert((attempt.start_height, self.log.log.get_end())).1 {
            return self.log_writer.request_write(now.monotonic);
        }
        if !self.has_own_key(&self.get_newest_group().members) && !self.check_own_clock(now) {
            return;
        }
        let step = Some((attempt.start_height, attempt.transcript.get_phase()));
        if self.membership.participation.step != step {
            self.membership.participation.message = self.build_key_generation_message(&attempt);
            (self.membership.participation.step, self.membership.participation.send_time) = (step, now.monotonic);
            self.membership.participation.has_saved_keys = false;
        }
        let Some(message) = self.membership.participation.message.clone() else { return };
        if !self.check_due(now, self.membership.participation.send_time) {
            return;
        }
        self.membership.participation.send_time = now.monotonic + RESEND_INTERVAL;
        self.wake_at(self.membership.participation.send_time);
        if !self.membership.participation.has_saved_keys {
            self.outbox.actions.push_back(Action::TrySaveKeys(Box::new(self.config.keys.clone())));
        } else if self.has_own_key(&self.get_newest_group().members) {
            self.submit_key_generation_message(now, Box::new(message));
        } else {
            self.outbox.broadcast(&PeerMessage::KeyGeneration(Box::new(message)));
        }
    }

    /// Returns whether the clock of this joining member would let it vote for the newest block. Nobody else can check that
    /// before the handover, which may need its vote. In an idle group, the next heartbeat decides.
    pub(super) fn check_own_clock(&mut self, now: Now) -> bool {
        let block_time = self.membership.participation.newest_block_time;
        let block_time = block_time.unwrap_or_else(|| self.get_status(now).get_block_wall_time());
        let difference_ms = block_time.0.abs_diff(now.wall.0);
        let is_close = Duration::from_millis(difference_ms) <= self.config.settings.consensus.max_clock_skew;
        if !is_close && !std::mem::replace(&mut self.membership.participation.has_reported_clock, true) {
            tracing::warn!(
                difference_ms,
                "the key generation waits for a block whose time agrees with the clock of this host"
            );
        }
        is_close
    }

    /// Handles the result of an [`Action::TrySaveKeys`]. Call it before the next [`Self::advance`].
    pub fn handle_key_save(&mut self, is_saved: bool) {
        self.membership.participation.has_saved_keys = is_saved;
        if is_saved {
            let send_time = self.membership.participation.send_time.saturating_sub(RESEND_INTERVAL);
            self.membership.participation.send_time = send_time;
            self.wake_at(send_time);
        }
    }

    /// Each attempt has its own secret, so a copy of the key file from after a cancelled one yields no later share.
    fn needs_new_secret(&self, attempt: &KeyGenerationAttempt) -> bool {
        let pending = self.config.keys.pending_secret.as_ref();
        pending.is_none_or(|pending| pending.start_height.is_some_and(|height| height < attempt.start_height))
    }

    fn build_key_generation_message(&mut self, attempt: &KeyGenerationAttempt) -> Option<KeyGenerationMessage> {
        let KeyGenerationAttempt { epoch, start_height, ref transcript, .. } = *attempt;
        if self.needs_new_secret(attempt) {
            let secret = KeyGenerationSecret::generate(&mut self.membership.participation.secret_source);
            self.config.keys.pending_secret = Some(PendingSecret { epoch, start_height: Some(start_height), secret });
        }
        let keys = &self.config.keys;
        let message = keys.pending_secret.as_ref()?.secret.build_message(transcript, &keys.identity);
        match &message {
            Some(message) => tracing::info!(epoch, start_height, phase = ?message.get_phase(), "key generation"),
            None => tracing::warn!(epoch, "the key file lacks the secret of the key generation; it will start again"),
        }
        message
    }

    /// Submits the valid message of the joining member `peer`.
    pub(super) fn relay_key_generation_message(
        &mut self,
        now: Now,
        peer: MemberIndex,
        message: Box<KeyGenerationMessage>,
    ) {
        if peer.checked_sub(JOINING_MEMBER_OFFSET) != Some(message.sender) {
            return;
        }
        self.serve_budgets[usize::from(peer)].charge_item(now.monotonic, CHECK_COST_BYTES);
        if self.get_key_generation().is_some_and(|attempt| attempt.transcript.check_message(&message).is_ok()) {
            self.submit_key_generation_message(now, message);
        }
    }

    /// Broadcasts a batch with `message`, unless an own batch with a current message of that sender is uncertified. A
    /// faulty leader can leave one of an earlier attempt uncertified for ever.
    fn submit_key_generation_message(&mut self, now: Now, message: Box<KeyGenerationMessage>) {
        let Some(attempt) = self.get_key_generation() else { return };
        let is_pending = self
            .pool
            .iter_sender(self.config.id.member)
            .filter_map(|pooled| pooled.batch.payload.key_generation.as_deref())
            .any(|pending| pending.sender == message.sender && attempt.transcript.check_message(pending).is_ok());
        if !is_pending {
            self.broadcast_payload(now, Payload { key_generation: Some(message), ..Payload::default() });
        }
    }
}
