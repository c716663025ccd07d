//! Keep-alives and timeouts. One periodic tick serves all connections, so a message sets no timer.

use std::time::Instant;

use super::Endpoint;
use crate::frame::{Frame, KEEP_ALIVE_CODE};
use crate::settings::{CONTENDED_HANDSHAKE_TICKS, KEEP_ALIVE_TICKS, TIMEOUT_TICKS};
use crate::{Priority, TransportError};

impl Endpoint {
    pub(super) fn handle_tick(&mut self, now: Instant) {
        if now < self.next_tick {
            return;
        }
        let tick_interval = self.settings.tick_interval;
        self.next_tick = now + tick_interval;
        self.has_warned = false;
        self.context.events.shrink_to(1024);

        let is_contended = self.handshake_count >= self.settings.max_handshake_count;
        let (mut idle_connections, mut failures) = (Vec::new(), Vec::new());
        for (&id, connection) in &mut self.connections {
            connection.idle_ticks += 1;
            connection.silent_ticks += 1;
            if connection.remote.is_none() {
                let is_evictable = is_contended && connection.dialed_replica.is_none();
                let limit = if is_evictable { CONTENDED_HANDSHAKE_TICKS } else { TIMEOUT_TICKS };
                if connection.silent_ticks >= limit {
                    failures.push((id, TransportError::HandshakeTimeout(tick_interval * limit)));
                }
            } else if connection.silent_ticks >= TIMEOUT_TICKS && !connection.is_readable {
                failures.push((id, TransportError::KeepAliveTimeout(tick_interval * TIMEOUT_TICKS)));
            } else if connection.idle_ticks >= KEEP_ALIVE_TICKS && !connection.is_write_blocked {
                connection.queue.release_capacity();
                idle_connections.push(id);
            }
        }
        for id in idle_connections {
            self.queue_frame(id, Frame::Control(KEEP_ALIVE_CODE), Priority::High);
        }
        for (id, error) in failures {
            self.fail_connection(id, error);
        }
        self.is_listener_ready |= std::mem::take(&mut self.has_accept_failed);
    }
}
