//! Ordered connections that lose messages only when they close.

use std::collections::VecDeque;
use std::time::Duration;

use ssc_types::Bytes;

/// One direction of the connection between two nodes.
#[derive(Clone, Default)]
pub struct Link {
    pub is_open: bool,
    /// A silent link delivers nothing, and neither end is told.
    pub is_silent: bool,
    /// The messages in flight, each with its earliest delivery time.
    pub queue: VecDeque<(Duration, Bytes)>,
}

impl Link {
    pub fn is_usable(&self) -> bool {
        self.is_open && !self.is_silent
    }

    pub fn pop_due_message(&mut self, now: Duration) -> Option<Bytes> {
        let is_usable = self.is_usable();
        self.queue.pop_front_if(|(time, _)| is_usable && *time <= now).map(|(_, message)| message)
    }
}

/// The upper bounds of the simulated delays. Each delay is uniform between half its bound and its bound.
#[derive(Clone, Copy, Debug)]
pub struct Delays {
    pub network: Duration,
    pub disk: Duration,
    pub execution: Duration,
}

impl Delays {
    pub const LOCAL: Self = Self {
        network: Duration::from_micros(200),
        disk: Duration::from_micros(500),
        execution: Duration::from_micros(500),
    };
}
