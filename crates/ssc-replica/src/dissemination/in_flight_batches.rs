//! The large batches that a connection has yet to deliver.
//!
//! A connection delivers its messages in order or closes. A second copy of a batch that is in flight cannot arrive sooner,
//! and delays the votes behind it. A `Ping` therefore follows each large batch, and the batch is not sent on that
//! connection again before the `Pong`.

use std::collections::{BTreeMap, VecDeque};

use ssc_types::{Digest, JOINING_MEMBER_OFFSET, MemberIndex};

/// Smaller batches are not tracked, which saves two messages each.
const MIN_BATCH_BYTES: usize = 32 << 10;
/// The tracked batches per peer. The oldest one is forgotten beyond that.
const MAX_BATCH_COUNT: usize = 256;

/// Returns the serial number of the `Ping` after a batch of `size` bytes, if it needs one. A joining member cannot answer it.
pub(crate) fn compute_ping_number(peer: MemberIndex, digest: &Digest, size: usize) -> Option<u64> {
    let is_tracked = size >= MIN_BATCH_BYTES && peer < JOINING_MEMBER_OFFSET;
    digest.0.first_chunk().filter(|_| is_tracked).map(|prefix| u64::from_le_bytes(*prefix))
}

/// By peer, the serial numbers of the unanswered pings, oldest first.
#[derive(Default)]
pub(crate) struct InFlightBatches(BTreeMap<MemberIndex, VecDeque<u64>>);

impl InFlightBatches {
    /// Records the batch with `ping_number`. Returns `false` if it is already in flight to `peer`.
    pub fn insert_batch(&mut self, peer: MemberIndex, ping_number: u64) -> bool {
        let ping_numbers = self.0.entry(peer).or_default();
        if ping_numbers.contains(&ping_number) {
            return false;
        }
        if ping_numbers.len() == MAX_BATCH_COUNT {
            ping_numbers.pop_front();
        }
        ping_numbers.push_back(ping_number);
        true
    }

    pub fn handle_pong(&mut self, peer: MemberIndex, ping_number: u64) {
        self.0.entry(peer).and_modify(|ping_numbers| ping_numbers.retain(|other| *other != ping_number));
    }

    pub fn reset_peer(&mut self, peer: MemberIndex) {
        self.0.remove(&peer);
    }
}
