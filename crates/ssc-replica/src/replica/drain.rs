//! Prepares a replica to stop without failing a request. It keeps voting, but neither leads nor admits requests.

use std::time::Duration;

use ssc_types::{AdminError, DeclineReason, DrainStep, Now};

use super::Replica;

/// How long admitted requests may take before their clients are told to ask another member.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_HOLDER_COUNT: usize = 1024;

impl Replica {
    /// Starts a drain that no holder can release, or cancels all drains. A repeated call changes nothing.
    pub fn set_draining(&mut self, now: Now, is_draining: bool) {
        if is_draining {
            self.availability.drain_holders.insert(None);
        } else {
            self.availability.drain_holders.clear();
        }
        self.update_drain_state(now);
    }

    pub(super) fn run_drain_step(&mut self, now: Now, holder: u64, step: DrainStep) -> Result<(), AdminError> {
        let (holders, holder) = (&mut self.availability.drain_holders, Some(holder));
        match step {
            DrainStep::Hold if holders.len() >= MAX_HOLDER_COUNT => {
                return Err(AdminError::Failed(format!("it has {MAX_HOLDER_COUNT} drains; cancel them first")));
            }
            DrainStep::Poll if !holders.contains(&holder) => {
                return Err(AdminError::Failed("a cancellation or a restart has ended the drain".into()));
            }
            DrainStep::Hold | DrainStep::Poll => holders.insert(holder),
            DrainStep::Release => holders.remove(&holder),
        };
        self.update_drain_state(now);
        Ok(())
    }

    fn update_drain_state(&mut self, now: Now) {
        let is_draining = !self.availability.drain_holders.is_empty();
        if self.availability.is_draining() != is_draining {
            tracing::info!(is_draining, "the drain state changed");
            self.availability.drain_deadline = is_draining.then_some(now.monotonic + REQUEST_TIMEOUT);
            self.wake_at(now.monotonic);
        }
    }

    /// Returns whether a drain has handed over all that it can.
    pub fn is_ready_to_stop(&self) -> bool {
        let has_successor = self.config.get_group().members.len() > 1;
        let must_hand_over = has_successor && self.consensus.get_status().leader == self.config.id.member;
        self.availability.is_draining()
            && !(self.availability.is_serving && must_hand_over)
            && !self.clients.has_unanswered_requests()
    }

    pub(super) fn advance_drain(&mut self, now: Now) {
        self.consensus.set_draining(now, self.availability.is_draining());
        if self.availability.drain_deadline.is_some_and(|deadline| self.check_due(now, deadline)) {
            // Unlike `Unavailable`, this reason tells a client that its request may be running.
            self.decline_waiters(Duration::MAX, DeclineReason::WaitExpired);
            self.decline_all_requests();
        }
    }
}
