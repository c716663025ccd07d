//! The pause in which all members of a group restart, because the group has handed over to the next protocol version, or in
//! which they wait for the new members of any other handover.
//!
//! Their closed connections and declines then show neither a failure nor an overload. So operations wait for the group
//! also with `fail_fast`, and are repeated soon and without tokens. A member sends the handover before either.
//! A session without a connection learns of it from the other groups.

use std::time::{Duration, Instant, SystemTime};

use ssc_crypto::RegistryHistory;
use ssc_types::Timestamp;

use super::Session;

/// How long the members may take to restart.
const RESTART_TIMEOUT: Duration = Duration::from_millis(ssc_types::MAX_UPGRADE_PAUSE_MS);
/// How long the other members may take after the first one has replied.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the first operation of an idle session waits for the records of another group, if no member is connected.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// During a restart, each backoff doubles at most this often.
pub(super) const MAX_RESTART_BACKOFF_COUNT: u32 = 1;

#[derive(Default)]
pub(super) struct Restart {
    end_time: Option<Instant>,
    last_operation_time: Option<Instant>,
    /// Until then, the registry may lack an upgrade.
    probe_end_time: Option<Instant>,
}

impl Restart {
    pub(super) fn record_operation(&mut self, now: Instant) {
        if self.last_operation_time.replace(now).is_none_or(|time| now >= time + RESTART_TIMEOUT) {
            self.probe_end_time = Some(now + PROBE_TIMEOUT);
        }
    }

    pub(super) fn record_reply(&mut self, now: Instant) {
        self.end_time = self.end_time.filter(|time| now < *time).map(|time| time.min(now + STRAGGLER_TIMEOUT));
    }

    pub(super) fn is_active(&self, now: Instant) -> bool {
        self.end_time.is_some_and(|time| now < time)
    }
}

impl Session {
    /// Notes the last upgrade of the group in `history`. A connected member reports it at once. Otherwise it may be old, and
    /// the time of its header counts.
    pub(crate) fn record_upgrade(&mut self, now: Instant, history: &RegistryHistory) {
        let Some(header) = history.find_upgrade(self.group) else { return };
        let age_ms =
            if self.has_connection() { 0 } else { Timestamp::from(SystemTime::now()).get_ms_since(header.time) };
        self.restart.end_time =
            RESTART_TIMEOUT.checked_sub(Duration::from_millis(age_ms)).map(|duration| now + duration);
    }

    /// Notes a handover that a connected member has reported. The members decline requests until a quorum is in the new epoch.
    pub(super) fn record_handover(&mut self, now: Instant) {
        if self.has_connection() {
            self.restart.end_time = Some(now + RESTART_TIMEOUT);
        }
    }

    fn has_connection(&self) -> bool {
        self.members.iter().any(|member| member.is_connected)
    }

    fn has_pending_upgrade(&self) -> bool {
        self.registry.groups[self.group.to_index()].next_release.is_some()
    }

    /// Returns whether an operation fails instead of waiting for the group. The other groups learn of a handover late, so
    /// without a connection a pending upgrade counts as a restart.
    pub(super) fn fails_fast(&self, now: Instant) -> bool {
        let awaits_probe = self.registry.groups.len() > 1 && self.restart.probe_end_time.is_some_and(|time| now < time);
        let may_be_restarting = (self.has_pending_upgrade() || awaits_probe) && !self.has_connection();
        self.settings.fail_fast && !self.restart.is_active(now) && !may_be_restarting
    }

    /// Returns whether an operation of `age` that was never sent has waited long enough for a connection.
    pub(super) fn has_connect_timeout(&self, now: Instant, age: Duration) -> bool {
        let is_restarting = self.has_pending_upgrade() || self.restart.is_active(now);
        let timeout = self.settings.connect_timeout + if is_restarting { RESTART_TIMEOUT } else { Duration::ZERO };
        age >= timeout && !self.has_connection()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ssc_transport::{Endpoint, EventKind};
    use ssc_types::GroupId;

    use super::*;
    use crate::group_health::GroupHealth;

    #[test]
    fn event_of_a_dropped_member_is_ignored_during_a_restart() {
        let (mut registry, now) = (ssc_crypto::deal_cluster(&[7], |_| "127.0.0.1:1".into(), [1; 32]).0, Instant::now());
        let mut endpoint = Endpoint::new(registry.clone(), None, Default::default()).unwrap();
        let mut session =
            Session::new(registry.clone().into(), Arc::default(), GroupHealth::create_table(), GroupId(0), now);
        session.restart.end_time = Some(now + RESTART_TIMEOUT);
        registry.groups[0].members.truncate(4);
        session.set_registry(now, &mut endpoint, registry.into());
        session.handle_event(now, &mut endpoint, 6, EventKind::Connected);
        assert!(!session.has_connection());
    }

    #[test]
    fn handover_suspends_fail_fast_until_the_group_has_replied() {
        let (mut registry, now) = (ssc_crypto::deal_cluster(&[4], |_| "127.0.0.1:1".into(), [1; 32]).0, Instant::now());
        let mut endpoint = Endpoint::new(registry.clone(), None, Default::default()).unwrap();
        let settings = crate::ClientSettings { fail_fast: true, ..Default::default() };
        let mut session =
            Session::new(registry.clone().into(), settings.into(), GroupHealth::create_table(), GroupId(0), now);
        session.handle_event(now, &mut endpoint, 0, EventKind::Connected);
        assert!(session.fails_fast(now));
        registry.groups[0].epoch += 1;
        session.set_registry(now, &mut endpoint, registry.into());
        assert!(!session.fails_fast(now + STRAGGLER_TIMEOUT));
        session.restart.record_reply(now);
        assert!(session.fails_fast(now + STRAGGLER_TIMEOUT));
    }
}
