//! The limit of the accepted connections that are in their handshake. Further ones wait in the backlog of the kernel.
//!
//! **Invariant:** sockets that stall pause accepting for at most [`MAX_BACKLOG_TICKS`], whatever their number. After that, and
//! until the backlog is empty, each accepted connection replaces one of them: the oldest of the addresses that have the most.
//! A socket that has sent its ClientHello counts only once most handshakes have stalled, so a burst of distant clients loses none.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::Endpoint;
use crate::ConnectionId;

/// A shorter burst of connections closes no socket.
const MAX_BACKLOG_TICKS: u32 = 2;

impl Endpoint {
    pub(super) fn is_at_handshake_limit(&self) -> bool {
        self.handshake_count >= self.settings.max_handshake_count
    }

    /// Records whether most handshakes have stalled during the current backlog. Call it at each tick.
    pub(super) fn detect_stalled_handshakes(&mut self) {
        if self.backlog_ticks > 0 && !self.has_stalled_handshakes {
            let stalled = self
                .connections
                .values()
                .filter(|entry| entry.awaits_handshake() && entry.silent_ticks >= MAX_BACKLOG_TICKS);
            self.has_stalled_handshakes = stalled.count() > self.settings.max_handshake_count / 2;
        }
    }

    /// Returns the sockets that a new connection may replace, the first one last. The newest ones keep half of the limit, so
    /// that a client has time to answer.
    pub(super) fn list_replaceable_sockets(&self) -> Vec<ConnectionId> {
        if self.backlog_ticks < MAX_BACKLOG_TICKS {
            return Vec::new();
        }
        let sockets = self.connections.iter().filter(|(_, connection)| {
            connection.is_silent() || (self.has_stalled_handshakes && connection.awaits_handshake())
        });
        let mut sockets = Vec::from_iter(sockets.map(|(id, connection)| (*id, connection.source_ip)));
        let mut socket_counts = BTreeMap::<_, usize>::new();
        sockets.iter().for_each(|(_, ip)| *socket_counts.entry(*ip).or_default() += 1);
        sockets.sort_unstable_by_key(|(id, _)| Reverse(id.0));
        let old_sockets = sockets.into_iter().skip(self.settings.max_handshake_count / 2);
        let max_count = old_sockets.clone().map(|(_, ip)| socket_counts[&ip]).max().unwrap_or(0);
        old_sockets.filter(|(_, ip)| 2 * socket_counts[ip] > max_count).map(|(id, _)| id).collect()
    }
}
