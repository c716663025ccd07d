//! When a server holds messages back, so that one slice carries those of several blocks.
//!
//! A slice costs a packet, a proof and a signature whatever it holds, and one fan-out makes a block send one to most groups.
//! Execution marks the messages that may *linger*. The marks are hints of one replica: no state and no header has them.

use std::time::Duration;

use ssc_types::MonotonicTime;

use crate::StreamIndex;
use crate::snapshot::PairSnapshot;

/// A slice is due once the messages that it carries or acknowledges have this size.
pub(crate) const MAX_LINGERING_BYTES: u64 = 16 << 10;

/// The marks of one outgoing stream. All messages are urgent that were read from the state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Urgency {
    /// The index after the last message that must not linger.
    pub urgent_end_index: StreamIndex,
    /// The index after the last message that may linger.
    pub lingering_end_index: StreamIndex,
    /// The size of the messages since the stream was read from the state.
    pushed_bytes: u64,
}

impl Urgency {
    /// Records the message of `size` bytes that precedes `end_index`.
    pub fn record_message(&mut self, end_index: StreamIndex, size: usize, may_linger: bool) {
        *(if may_linger { &mut self.lingering_end_index } else { &mut self.urgent_end_index }) = end_index;
        self.pushed_bytes += size as u64;
    }
}

/// The last slice of a subscription, which has reached the head of the stream.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LastSlice {
    send_time: MonotonicTime,
    /// The result of [`measure_traffic`] then.
    traffic_bytes: u64,
}

fn measure_traffic(pair: &PairSnapshot) -> u64 {
    pair.urgency.pushed_bytes + pair.incoming.inducted_bytes
}

impl LastSlice {
    pub fn new(send_time: MonotonicTime, pair: &PairSnapshot) -> Self {
        Self { send_time, traffic_bytes: measure_traffic(pair) }
    }

    /// Returns until when the messages of `pair` from `next_index` on linger, if there are some and all of them may.
    pub fn find_linger_deadline(
        self,
        pair: &PairSnapshot,
        next_index: StreamIndex,
        interval: Duration,
    ) -> Option<MonotonicTime> {
        ((pair.urgency.urgent_end_index..pair.head.end_index).contains(&next_index)
            && measure_traffic(pair).abs_diff(self.traffic_bytes) < MAX_LINGERING_BYTES)
            .then(|| self.send_time + interval)
    }
}
