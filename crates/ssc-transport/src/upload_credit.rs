//! The credit that a replica has granted to one client or replica of another group, for the paced bytes of its messages.
//!
//! Both are called the client here. The *window* bounds the unused credit. It doubles with each round trip of the client, like that of TCP, so a distant client is not
//! slower than without credit, and a stalled one holds little. Credit is advice: a client that exceeds it harms no more than any flood.

use crate::frame::CREDIT_UNIT_BYTES;

const MIN_WINDOW_BYTES: usize = 16 << 10;
const MAX_WINDOW_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct UploadCredit {
    /// The paced bytes that have arrived.
    pub(crate) received_bytes: u64,
    unused_bytes: usize,
    window_bytes: usize,
    /// Whether the client is in the queue for credit.
    pub(crate) is_waiting: bool,
}

impl UploadCredit {
    /// Records that `received_bytes` have arrived in total, and returns whether the client must join the queue for credit.
    /// `max_window_bytes` is set while the link has a queue.
    pub(crate) fn poll_demand(
        &mut self,
        received_bytes: u64,
        is_uploading: bool,
        max_window_bytes: Option<usize>,
    ) -> bool {
        let new_bytes = (received_bytes - std::mem::replace(&mut self.received_bytes, received_bytes)) as usize;
        self.unused_bytes = self.unused_bytes.saturating_sub(new_bytes);
        self.window_bytes =
            (self.window_bytes + new_bytes).min(max_window_bytes.unwrap_or(MAX_WINDOW_BYTES)).max(MIN_WINDOW_BYTES);
        is_uploading && self.unused_bytes <= self.window_bytes / 2 && !std::mem::replace(&mut self.is_waiting, true)
    }

    /// Halves the window. Once per tick, that keeps it at about the bytes of the last second.
    pub(crate) fn shrink_window(&mut self) {
        self.window_bytes /= 2;
    }

    /// Takes the client out of the queue, and returns its new credit, a multiple of [`CREDIT_UNIT_BYTES`] up to `max_bytes`.
    pub(crate) fn grant_bytes(&mut self, max_bytes: usize) -> usize {
        let bytes = self.window_bytes.max(MIN_WINDOW_BYTES).saturating_sub(self.unused_bytes).min(max_bytes)
            / CREDIT_UNIT_BYTES
            * CREDIT_UNIT_BYTES;
        (self.unused_bytes, self.is_waiting) = (self.unused_bytes + bytes, false);
        bytes
    }
}
