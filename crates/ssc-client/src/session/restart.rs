//! The pause in which all members of a group restart, because the group has handed over to the next protocol version.
//!
//! Their closed connections and declines then show neither a failure nor an overload. So operations wait for the group
//! also with `fail_fast`, and are repeated soon and without tokens. A member sends the handover before either.

use std::time::{Duration, Instant};

use super::Session;

/// How long the members may take to restart.
const RESTART_TIMEOUT: Duration = Duration::from_millis(ssc_types::MAX_UPGRADE_PAUSE_MS);
/// How long the other members may take after the first one has replied.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(3);
/// During a restart, each backoff doubles at most this often.
pub(super) const MAX_RESTART_BACKOFF_COUNT: u32 = 1;

#[derive(Default)]
pub(super) struct Restart {
    end_time: Option<Instant>,
}

impl Restart {
    pub(super) fn record_upgrade(&mut self, now: Instant) {
        self.end_time = Some(now + RESTART_TIMEOUT);
    }

    pub(super) fn record_reply(&mut self, now: Instant) {
        self.end_time = self.end_time.filter(|time| now < *time).map(|time| time.min(now + STRAGGLER_TIMEOUT));
    }

    pub(super) fn is_active(&self, now: Instant) -> bool {
        self.end_time.is_some_and(|time| now < time)
    }
}

impl Session {
    /// Returns whether an operation fails instead of waiting for the group. A client without a connection has no way to
    /// learn of the handover, so a pending upgrade then counts as a restart, up to `connect_timeout`.
    pub(super) fn fails_fast(&self, now: Instant) -> bool {
        let may_be_restarting = self.registry.groups[self.group.to_index()].next_release.is_some()
            && !self.members.iter().any(|member| member.is_connected);
        self.settings.fail_fast && !self.restart.is_active(now) && !may_be_restarting
    }
}
