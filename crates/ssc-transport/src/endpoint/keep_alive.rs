//! Keep-alives and timeouts. One periodic tick serves all connections, so a message sets no timer.
//!
//! Ticks and keep-alives are aligned to the wall clock. An idle endpoint then sends all its keep-alives in one wake-up
//! and receives those of its peers in a few, instead of waking for each. A wrong clock loses only that saving.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use super::Endpoint;
use crate::frame::{Frame, KEEP_ALIVE_CODE};
use crate::settings::{CONTENDED_HANDSHAKE_TICKS, KEEP_ALIVE_TICKS, TIMEOUT_TICKS};
use crate::{Priority, TransportError};

/// A dial continues at the next address of its host name after this many ticks without a TCP connection.
const SILENT_ADDRESS_TICKS: u32 = 3;

impl Endpoint {
    pub(super) fn handle_tick(&mut self, now: Instant) {
        if now < self.next_tick {
            return;
        }
        let tick_interval = self.settings.tick_interval;
        let (tick_index, next_tick_delay) = align_tick(tick_interval);
        self.next_tick = now + next_tick_delay;
        // After one tick, the last write may be arbitrarily recent.
        let idle_limit = if tick_index.is_multiple_of(KEEP_ALIVE_TICKS.into()) { 2 } else { KEEP_ALIVE_TICKS + 1 };
        self.has_warned = false;
        self.expire_probes();
        self.pacing.budgets.apply_decay(now);
        self.context.events.shrink_to(1024);

        self.backlog_ticks = self.backlog_ticks.saturating_add(self.is_listener_ready.into());
        let is_contended = self.is_at_handshake_limit();
        let (mut idle_connections, mut silent_dials, mut failures) = (Vec::new(), Vec::new(), Vec::new());
        for (&id, connection) in &mut self.connections {
            connection.idle_ticks += 1;
            connection.granted_credit.iter_mut().for_each(|credit| credit.shrink_window());
            // The remote side cannot send a keep-alive within a message.
            connection.silent_ticks +=
                u32::from(connection.granted_credit.as_ref().is_none_or(|credit| !credit.is_waiting));
            if connection.remote.is_none() {
                let is_evictable = is_contended && connection.dialed_replica.is_none();
                let limit = if is_evictable { CONTENDED_HANDSHAKE_TICKS } else { TIMEOUT_TICKS };
                if connection.silent_ticks >= limit {
                    failures.push((id, TransportError::HandshakeTimeout(tick_interval * limit)));
                } else if connection.dial.is_some() && connection.silent_ticks >= SILENT_ADDRESS_TICKS {
                    silent_dials.push(id);
                }
            } else if connection.silent_ticks >= TIMEOUT_TICKS && !connection.is_readable {
                failures.push((id, TransportError::KeepAliveTimeout(tick_interval * TIMEOUT_TICKS)));
            } else if connection.idle_ticks >= idle_limit && !connection.is_write_blocked {
                connection.queue.release_capacity();
                // A keep-alive cannot interrupt a message, whose credit may wait behind a long reply. One more byte replaces it.
                if connection.queue.get_paced_bytes() > 0 {
                    connection.credit_bytes = connection.credit_bytes.map(|bytes| bytes.max(1));
                }
                idle_connections.push(id);
            }
        }
        self.detect_stalled_handshakes();
        for id in idle_connections {
            self.queue_frame(id, Frame::Control(KEEP_ALIVE_CODE), Priority::High);
        }
        for id in silent_dials {
            self.skip_silent_address(id);
        }
        for (id, error) in failures {
            self.fail_connection(id, error);
        }
        self.is_listener_ready |= std::mem::take(&mut self.has_accept_failed);
    }
}

/// Returns the index of the wall-clock tick that is nearest to the present, and the time until the one after it.
fn align_tick(tick_interval: Duration) -> (u128, Duration) {
    let interval_ns = tick_interval.as_nanos().max(1);
    let time_ns = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
    let tick_index = (time_ns + interval_ns / 2) / interval_ns;
    (tick_index, Duration::from_nanos(((tick_index + 1) * interval_ns - time_ns) as u64))
}
