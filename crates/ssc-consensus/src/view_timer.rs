//! The timer after which a follower suspects the leader. It runs while a certificate is expected.

use std::time::Duration;

use ssc_types::{MonotonicTime, MovingAverage};

use crate::ConsensusSettings;

/// The view timeout is at least this multiple of the mean wait for a certificate.
const WAIT_MULTIPLE: u32 = 6;
/// Adaptation alone raises the view timeout at most by this factor, because a slow leader controls the mean wait.
const MAX_ADAPTATION_FACTOR: u32 = 8;
/// The other members may take this multiple of the own execution time for a block.
pub(crate) const EXECUTION_MULTIPLE: u32 = 2;

pub(crate) struct ViewTimer {
    min_timeout: Duration,
    max_timeout: Duration,
    mean_wait: MovingAverage,
    /// Views that ended although their leader was connected. It decays as blocks execute.
    failed_view_count: u32,
    run: Option<Run>,
}

struct Run {
    start: MonotonicTime,
    deadline: MonotonicTime,
    may_extend: bool,
}

impl ViewTimer {
    pub fn new(settings: &ConsensusSettings) -> Self {
        Self {
            min_timeout: settings.min_view_timeout,
            max_timeout: settings.max_view_timeout,
            mean_wait: MovingAverage::default(),
            failed_view_count: 0,
            run: None,
        }
    }

    /// Returns the adapted timeout, doubled for each failed view after the first.
    pub fn get_timeout(&self) -> Duration {
        let adapted = (self.mean_wait.get_mean() * WAIT_MULTIPLE)
            .clamp(self.min_timeout, self.min_timeout * MAX_ADAPTATION_FACTOR);
        (adapted * self.get_backoff_factor()).min(self.max_timeout)
    }

    pub fn get_backoff_factor(&self) -> u32 {
        1 << self.failed_view_count.saturating_sub(1)
    }

    pub fn get_deadline(&self) -> Option<MonotonicTime> {
        self.run.as_ref().map(|run| run.deadline)
    }

    pub fn get_wait(&self, now: MonotonicTime) -> Duration {
        self.run.as_ref().map_or(Duration::ZERO, |run| now.saturating_sub(run.start))
    }

    pub fn has_expired(&self, now: MonotonicTime) -> bool {
        self.get_deadline().is_some_and(|deadline| deadline <= now)
    }

    /// Starts or stops the timer. If this process itself was stalled past the deadline, the certificate may be
    /// waiting in its socket, so the deadline is extended once.
    pub fn update(&mut self, now: MonotonicTime, expects_certificate: bool) {
        let timeout = self.get_timeout();
        match &mut self.run {
            _ if !expects_certificate => self.run = None,
            None => self.run = Some(Run { start: now, deadline: now + timeout, may_extend: true }),
            Some(run) if run.may_extend && run.deadline <= now => {
                run.may_extend = false;
                if now > run.deadline + self.min_timeout / 8 {
                    run.deadline = now + self.min_timeout / 4;
                }
            }
            Some(_) => {}
        }
    }

    /// Postpones the deadline after this replica has executed a block for `duration`.
    pub fn exclude_execution(&mut self, duration: Duration) {
        if let Some(run) = self.run.as_mut().filter(|run| run.may_extend) {
            run.deadline += duration * EXECUTION_MULTIPLE;
        }
    }

    /// An empty first block does not end the backoff: the timeout may still be too short for a full block.
    pub fn handle_certificate(&mut self, now: MonotonicTime, is_first_of_view: bool) {
        if self.run.is_some() {
            self.mean_wait.add_sample(self.get_wait(now).min(self.get_timeout()));
        }
        if !is_first_of_view {
            self.failed_view_count /= 2;
        }
        self.run = None;
    }

    /// Makes the timer expire within the minimum timeout. The backoff of later views stays.
    pub fn shorten_run(&mut self, now: MonotonicTime) {
        let deadline = now + self.min_timeout;
        let run = self.run.get_or_insert(Run { start: now, deadline, may_extend: true });
        run.deadline = run.deadline.min(deadline);
    }

    pub fn handle_view_change(&mut self, backs_off: bool) {
        self.failed_view_count = (self.failed_view_count + u32::from(backs_off)).min(16);
        self.run = None;
    }
}
