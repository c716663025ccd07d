//! The steps of one [`Replica::advance`], and when the next one is due.
//!
//! The steps follow the data, so that one call takes a certificate to its replies and on to the next proposal.
//!
//! 1. **Order.** Consensus turns the inputs into locks and commits. An epoch that has ended is left at once.
//! 2. **Apply.** Certified blocks release their replies and stream messages, and decide whether the replica serves.
//! 3. **Collect.** Each source of entries runs before the own batch is built.
//! 4. **Propose.** The own batch precedes the `Ready` and the proposal, which then contains it. Consensus runs again to
//!    store the proposal and to vote.
//! 5. **Start jobs.** One log write covers all records of the steps above. The jobs of the state need the executor, so they
//!    precede the execution, which takes it away. On one thread, a vote thus never waits for the execution of its block.

use ssc_messaging::{ExchangeAction, StreamMessage};
use ssc_types::{MonotonicTime, Now};

use super::{Replica, TICK_INTERVAL};
use crate::action::Action;
use crate::dissemination::message::PeerMessage;
use crate::error::ReplicaError;

impl Replica {
    /// Does all work that the inputs so far allow. Call it after each burst of inputs and at
    /// [`Self::get_next_deadline`]. After an error, the replica must not be used again.
    pub fn advance(&mut self, now: Now) -> Result<(), ReplicaError> {
        self.fatal_error.take().map_or(Ok(()), Err)?;
        self.next_deadline = None;
        let queued_action_count = self.outbox.actions.len();
        if self.consensus.get_next_deadline().is_some_and(|deadline| deadline <= now.monotonic) {
            self.consensus.handle_timeout(now);
        }
        self.run_consensus(now)?;
        if self.advance_switch(now)? {
            return Ok(());
        }
        self.end_deferrals(now);
        self.recheck_forked_members(now);
        self.check_abandonment();
        self.follow_opened_state(now);
        self.follow_epoch(now)?;
        self.accept_proved_batches(now);

        self.apply_blocks(now)?;
        self.update_availability(now);
        self.advance_drain(now);
        self.balance_load(now);

        self.run_exchange(now)?;
        self.submit_registry_records(now);
        self.run_key_generation(now);
        self.run_share_recovery(now)?;
        self.reveal_coins(now);
        self.monitor_disk(now);
        self.close_ended_pins(now);

        self.release_eager_batch(now);
        self.decline_dropped_copies(now);
        self.send_batch_parts(now);
        self.send_own_batch(now);
        self.send_ready(now);
        self.propose_block(now);
        self.run_tick(now);
        self.run_consensus(now)?;

        self.start_log_jobs(now);
        self.fetch_missing(now);
        self.run_state_jobs(now)?;
        self.start_verification(now);
        self.start_execution(now)?;
        if self.has_block_to_apply() {
            self.wake_at(now.monotonic);
        } else if self.outbox.actions.len() == queued_action_count {
            self.consensus.precompute_nonces();
        }
        self.outbox.append_send_times(now.monotonic);
        self.fatal_error.take().map_or(Ok(()), Err)
    }

    /// Returns when [`Self::advance`] must be called if no input arrives before.
    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        [self.next_deadline, self.consensus.get_next_deadline(), self.exchange.get_next_deadline()]
            .into_iter()
            .flatten()
            .min()
            .filter(|_| !self.upgrade.has_ended_version())
    }

    pub(super) fn wake_at(&mut self, time: MonotonicTime) {
        self.next_deadline = Some(self.next_deadline.map_or(time, |deadline| deadline.min(time)));
    }

    /// Returns whether `time` has come, and otherwise schedules a wake-up for it.
    pub(super) fn check_due(&mut self, now: Now, time: MonotonicTime) -> bool {
        if now.monotonic < time {
            self.wake_at(time);
        }
        now.monotonic >= time
    }

    pub(super) fn run_exchange(&mut self, now: Now) -> Result<(), ReplicaError> {
        // Without the state, the exchange still runs its timers and serves the messages of the newest blocks.
        let result = match self.state.get_pipeline().and_then(|pipeline| pipeline.executor.get_state()) {
            Some(state) => self.exchange.advance(now, state),
            None => self.exchange.advance(now, &ssc_types::MemoryState::default()),
        };
        self.handle_execution_result(now, result.map_err(Into::into))?;
        while let Some(action) = self.exchange.poll_action() {
            match action {
                ExchangeAction::Connect(peer) => self.outbox.actions.push_back(Action::Connect(peer)),
                ExchangeAction::Disconnect(peer) => self.outbox.actions.push_back(Action::Disconnect(peer)),
                ExchangeAction::Send(peer, message) => {
                    self.counters.sent_slice_count += u64::from(matches!(message, StreamMessage::Slice { .. }));
                    self.outbox.send_replica(peer, &PeerMessage::Stream(message));
                }
            }
        }
        Ok(())
    }

    fn run_tick(&mut self, now: Now) {
        let is_idle = self.pool.is_empty() && self.clients.waiters.get_count() == 0 && !self.has_runnable_work(now);
        if is_idle || !self.check_due(now, self.next_tick_time) {
            return;
        }
        self.next_tick_time = now.monotonic + TICK_INTERVAL;
        self.wake_at(self.next_tick_time);
        self.pool.remove_expired(now.monotonic);
        let reduction = self.clients.waiters.compute_lifetime_reduction(self.config.settings.max_waiter_count);
        self.decline_waiters(now.monotonic + reduction, ssc_types::DeclineReason::WaitExpired);
        self.monitor_leader(now);
    }
}
