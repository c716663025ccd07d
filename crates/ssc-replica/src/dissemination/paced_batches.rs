//! The broadcast of batches of large requests or slices, which must not delay the votes on a slow link.
//!
//! The origin sends such a batch in *parts*, under a [window](super::send_window) per peer. So no queue in the kernel or the
//! network grows long, and other messages pass between the parts.
//!
//! It withholds the last part, which is empty, until all peers have acknowledged the others, or shortly after a quorum has. The batch thus appears at all
//! members at once, like a small one, and no timer of a fetch, an offer or a view runs during the transfer. A batch that fits the
//! windows leaves at once. Receivers rely on none of this, so a faulty origin can do no more than with a whole batch.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use ssc_types::{Bytes, MemberIndex, MonotonicTime};

use super::batch::{Batch, BatchReference, FULL_BATCH_BYTES, MAX_BATCH_BYTES};
use super::send_window::{PartAcknowledgement, PartStamp, SendWindow};

/// The least sum of the windows of all peers. It takes 20 ms at 5 Mbit/s.
const MIN_TOTAL_WINDOW_BYTES: usize = 12 << 10;
/// A batch of up to this size leaves at once on an empty link, whatever the window.
const MAX_UNWINDOWED_BATCH_BYTES: usize = 12 << 10;
const MIN_PART_BYTES: usize = 2 << 10;
const PARTS_PER_WINDOW: usize = 4;
/// A batch is full at this many windows, so that its first request does not wait for seconds behind the others.
const WINDOWS_PER_BATCH: usize = 16;
/// A late peer gets the rest of a batch at once if that is at most this multiple of the window of the quorum. Otherwise it fetches the batch.
const MAX_BURST_WINDOW_COUNT: usize = 4;
/// While the last f peers acknowledge a part this often, they may delay a batch by twice the time that the quorum took.
/// It exceeds the queue that uploads of clients cause on a slow link, because the fetch of a skipped peer would lengthen that queue.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
/// For this long after a part, the messages of its sender may be late because of the transfer.
const RECEIVING_DURATION: Duration = Duration::from_millis(500);
/// A batch that does not fit the windows starts with a probe if the last one is older than this.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// If no part could be sent for this long, the rest of the batch leaves at once.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// That timeout is this long while a peer has acknowledged a part as recently, because the stall is then probably a queue.
const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(3);

/// Consecutive bytes of an encoded batch. An empty one at offset 0 measures the delay of the link.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BatchPart {
    /// The number of bytes before them.
    pub offset: u32,
    /// The bytes.
    pub bytes: Bytes,
    /// Whether they end the batch.
    pub is_last: bool,
    /// What the acknowledgement repeats.
    pub stamp: PartStamp,
}

/// The step of the current own batch.
#[derive(Clone, Copy, PartialEq)]
enum Phase {
    /// No part has left. If a probe is due, it waits until a quorum has acknowledged the earlier batches.
    Starting,
    /// It waits until a quorum has acknowledged the probe.
    Probing,
    Sending,
}

/// The state of the connection to one peer.
#[derive(Default)]
struct Link {
    window: SendWindow,
    /// Of the current own batch.
    sent_bytes: usize,
    /// The parts of the current batch of the peer.
    received: Vec<u8>,
    /// When the last part of a batch in several parts arrived.
    last_part_time: Option<MonotonicTime>,
    last_acknowledgement_time: Option<MonotonicTime>,
}

impl Link {
    fn take_part(&mut self, now: MonotonicTime, encoded: &Bytes, size: usize) -> BatchPart {
        let offset = self.sent_bytes;
        self.sent_bytes += size;
        BatchPart {
            offset: offset as u32,
            bytes: encoded.slice(offset..self.sent_bytes),
            is_last: false,
            stamp: self.window.record_part(now, size),
        }
    }

    /// Returns whether the window holds the whole batch, or the peer has acknowledged all of it.
    fn is_ready(&self, encoded: &Bytes, max_window_bytes: usize) -> bool {
        let unacknowledged_bytes = self.window.get_unacknowledged_bytes();
        let window_bytes = self.window.get_size().min(max_window_bytes);
        match self.sent_bytes {
            0 => unacknowledged_bytes + encoded.len() <= window_bytes.max(MAX_UNWINDOWED_BATCH_BYTES),
            sent_bytes => sent_bytes == encoded.len() && unacknowledged_bytes == 0,
        }
    }

    /// Returns the next part that fits the window, except the last one.
    fn poll_part(&mut self, now: MonotonicTime, encoded: &Bytes, max_window_bytes: usize) -> Option<BatchPart> {
        let window_bytes = self.window.get_size().min(max_window_bytes);
        let size = (window_bytes / PARTS_PER_WINDOW).max(MIN_PART_BYTES).min(encoded.len() - self.sent_bytes);
        let fits = self.window.get_unacknowledged_bytes() + size <= window_bytes;
        (size > 0 && fits && !self.is_ready(encoded, max_window_bytes)).then(|| self.take_part(now, encoded, size))
    }
}

/// The paced batches of this replica and of its peers. `T` is what the owner needs once a batch has left.
pub(crate) struct PacedBatches<T> {
    links: BTreeMap<MemberIndex, Link>,
    /// The first one is being sent.
    queue: VecDeque<(Bytes, T)>,
    /// The largest window that a quorum has. It limits the others, which f liars or the order in a shared queue can inflate.
    quorum_window_bytes: usize,
    phase: Phase,
    next_probe_time: MonotonicTime,
    start_time: MonotonicTime,
    last_part_time: MonotonicTime,
    /// Set once a quorum is due to get the last part.
    quorum_time: Option<MonotonicTime>,
    /// When the unacknowledged parts were last so many that they could cause a queue.
    queue_time: MonotonicTime,
    round_duration: Duration,
}

impl<T> PacedBatches<T> {
    pub fn new() -> Self {
        Self {
            links: BTreeMap::new(),
            queue: VecDeque::new(),
            quorum_window_bytes: 0,
            phase: Phase::Starting,
            next_probe_time: Duration::ZERO,
            start_time: Duration::ZERO,
            last_part_time: Duration::ZERO,
            quorum_time: None,
            queue_time: Duration::ZERO,
            round_duration: Duration::ZERO,
        }
    }

    pub fn is_sending(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Iterates over the contexts of the own batches that have yet to leave.
    pub fn iter_contexts(&self) -> impl Iterator<Item = &T> {
        self.queue.iter().map(|(_, context)| context)
    }

    /// Returns whether `peer` sends or has just sent a batch in several parts, which explains a delay of its messages.
    pub fn is_receiving(&self, now: MonotonicTime, peer: MemberIndex) -> bool {
        self.links.get(&peer).is_some_and(|link| {
            !link.received.is_empty() || link.last_part_time.is_some_and(|time| now < time + RECEIVING_DURATION)
        })
    }

    /// Records the duration of a round of the event loop.
    pub fn observe_round(&mut self, duration: Duration) {
        self.round_duration = duration;
    }

    /// Returns the size at which the next batch is full.
    pub fn get_full_batch_bytes(&self) -> usize {
        (WINDOWS_PER_BATCH * self.quorum_window_bytes.max(MIN_PART_BYTES)).min(FULL_BATCH_BYTES)
    }

    pub fn push_batch(&mut self, now: MonotonicTime, encoded: Bytes, context: T) {
        if self.queue.is_empty() {
            (self.start_time, self.last_part_time) = (now, now);
        }
        self.queue.push_back((encoded, context));
    }

    /// Forgets the connection to `peer`. On the next one, the current batch starts again.
    pub fn remove_peer(&mut self, peer: MemberIndex) {
        self.links.remove(&peer);
    }

    /// Returns when the current batch ends whatever the peers have acknowledged.
    pub fn get_deadline(&self) -> Option<MonotonicTime> {
        let (encoded, _) = self.queue.front()?;
        let Some(quorum_time) = self.quorum_time else {
            let acknowledgement_time = self.links.values().filter_map(|link| link.last_acknowledgement_time).max();
            let deadline = acknowledgement_time.map(|time| time.min(self.last_part_time) + MAX_STALL_TIMEOUT);
            return deadline.max(Some(self.last_part_time + STALL_TIMEOUT));
        };
        let late_links = self.links.values().filter(|link| !link.is_ready(encoded, self.quorum_window_bytes));
        let progress_time = late_links.filter_map(|link| link.last_acknowledgement_time).max();
        let max_time = quorum_time + 2 * quorum_time.saturating_sub(self.start_time);
        Some(progress_time.map_or(quorum_time, |time| max_time.min(time + PROGRESS_INTERVAL)))
    }

    /// Sends the parts that are due. If they end a batch, returns its context and the peers that get all of it.
    pub fn send_parts(
        &mut self,
        now: MonotonicTime,
        peers: &[MemberIndex],
        quorum_size: usize,
        mut send_part: impl FnMut(MemberIndex, BatchPart),
    ) -> Option<(T, Vec<MemberIndex>)> {
        let encoded = self.queue.front()?.0.clone();
        for &peer in peers {
            let min_window_bytes = (MIN_TOTAL_WINDOW_BYTES / peers.len()).max(MIN_PART_BYTES);
            self.links.entry(peer).or_default().window.update_size(now, min_window_bytes);
        }
        let count_links = |links: &BTreeMap<_, Link>, is_counted: &dyn Fn(&Link) -> bool| {
            peers.iter().filter(|peer| is_counted(&links[*peer])).count()
        };
        let quorum_peer_count = (quorum_size - 1).min(peers.len());
        let mut window_sizes = Vec::from_iter(peers.iter().map(|peer| self.links[peer].window.get_size()));
        window_sizes.sort_unstable();
        self.quorum_window_bytes =
            window_sizes.get(peers.len() - quorum_peer_count).copied().unwrap_or(MAX_BATCH_BYTES);
        let ready_count = count_links(&self.links, &|link| link.is_ready(&encoded, self.quorum_window_bytes));
        let is_drained =
            count_links(&self.links, &|link| link.window.get_unacknowledged_bytes() == 0) >= quorum_peer_count;
        self.phase = match self.phase {
            Phase::Starting if ready_count >= quorum_peer_count || now < self.next_probe_time => Phase::Sending,
            Phase::Starting if is_drained => {
                (self.next_probe_time, self.last_part_time) = (now + PROBE_INTERVAL, now);
                for &peer in peers {
                    let stamp = self.links.entry(peer).or_default().window.record_probe(now);
                    send_part(peer, BatchPart { stamp, ..BatchPart::default() });
                }
                Phase::Probing
            }
            Phase::Probing if is_drained => Phase::Sending,
            phase => phase,
        };
        if ready_count >= quorum_peer_count && self.quorum_time.is_none() {
            // The quorum leaves the own link to the late peers, whose fetch would not be paced.
            self.links.values_mut().for_each(|link| link.window.update_size(now, self.quorum_window_bytes));
            self.quorum_time = Some(now);
        }
        for &peer in peers.iter().filter(|_| self.phase == Phase::Sending) {
            while let Some(part) =
                self.links.entry(peer).or_default().poll_part(now, &encoded, self.quorum_window_bytes)
            {
                self.last_part_time = now;
                send_part(peer, part);
            }
        }
        self.observe_queues(now);
        if ready_count < peers.len() && self.get_deadline() > Some(now) {
            return None;
        }
        let recipients = self.send_last_parts(now, peers, &encoded, send_part);
        (self.phase, self.start_time, self.last_part_time, self.quorum_time) = (Phase::Starting, now, now, None);
        self.queue.pop_front().map(|(_, context)| (context, recipients))
    }

    /// Records whether more than the smallest windows is unacknowledged. The bytes to a silent peer have left the shared links.
    fn observe_queues(&mut self, now: MonotonicTime) {
        let is_active =
            |link: &&Link| link.last_acknowledgement_time.is_some_and(|time| now < time + PROGRESS_INTERVAL);
        let bytes: usize =
            self.links.values().filter(is_active).map(|link| link.window.get_unacknowledged_bytes()).sum();
        if bytes > MIN_TOTAL_WINDOW_BYTES.max(self.links.len() * MIN_PART_BYTES) {
            self.queue_time = now;
        }
    }

    /// Returns the peers that get the rest of `encoded`. The others get an empty part, which discards their incomplete batch.
    fn send_last_parts(
        &mut self,
        now: MonotonicTime,
        peers: &[MemberIndex],
        encoded: &Bytes,
        mut send_part: impl FnMut(MemberIndex, BatchPart),
    ) -> Vec<MemberIndex> {
        let max_burst_bytes = MAX_BURST_WINDOW_COUNT * self.quorum_window_bytes.max(MAX_UNWINDOWED_BATCH_BYTES);
        let mut recipients = Vec::new();
        for &peer in peers {
            let link = self.links.entry(peer).or_default();
            let size = encoded.len() - link.sent_bytes;
            if size <= max_burst_bytes || self.quorum_time.is_none() {
                send_part(peer, BatchPart { is_last: true, ..link.take_part(now, encoded, size) });
                recipients.push(peer);
            } else {
                send_part(peer, BatchPart { stamp: link.window.record_part(now, 0), ..BatchPart::default() });
            }
        }
        self.links.values_mut().for_each(|link| link.sent_bytes = 0);
        recipients
    }

    pub fn handle_acknowledgement(&mut self, now: MonotonicTime, peer: MemberIndex, message: PartAcknowledgement) {
        let is_peer_sending = self.is_receiving(now, peer);
        self.observe_queues(now);
        if let Some(link) = self.links.get_mut(&peer) {
            link.last_acknowledgement_time = Some(now);
            link.window.handle_acknowledgement(now, message, self.round_duration, is_peer_sending, self.queue_time);
        }
    }

    pub fn build_acknowledgement(&self, now: MonotonicTime, part: &BatchPart) -> PartAcknowledgement {
        let round_duration_us = self.round_duration.as_micros().try_into().unwrap_or(u32::MAX);
        PartAcknowledgement { stamp: part.stamp, arrival_time_us: now.as_micros() as u64, round_duration_us }
    }

    /// Returns the batch with `reference` and its origin, if only its last part is missing.
    pub fn take_withheld_batch(&mut self, reference: &BatchReference) -> Option<(MemberIndex, Bytes)> {
        let (peer, link) = self.links.iter_mut().find(|(_, link)| {
            link.received.len() == reference.size as usize && Batch::compute_digest(&link.received) == reference.digest
        })?;
        Some((*peer, std::mem::take(&mut link.received).into_boxed_slice().into()))
    }

    /// Returns the encoded batch of `peer` if `part` completes it. A gap or an excessive size discards the batch.
    pub fn handle_part(&mut self, now: MonotonicTime, peer: MemberIndex, part: BatchPart) -> Option<Bytes> {
        let link = self.links.entry(peer).or_default();
        let mut received = std::mem::take(&mut link.received);
        if part.offset == 0 && (part.is_last || part.bytes.is_empty()) {
            return part.is_last.then_some(part.bytes);
        }
        link.last_part_time = Some(now);
        received.truncate(part.offset as usize);
        if received.len() != part.offset as usize || received.len() + part.bytes.len() > MAX_BATCH_BYTES {
            return None;
        }
        received.extend_from_slice(&part.bytes);
        if part.is_last {
            return Some(received.into_boxed_slice().into());
        }
        link.received = received;
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEERS: [MemberIndex; 3] = [1, 2, 3];

    /// Peers on fast links. Those up to `last_peer` acknowledge all parts after `distance` and a round of `round_duration`.
    struct FastPeers {
        origin: PacedBatches<()>,
        receiver: PacedBatches<()>,
        time: MonotonicTime,
        distance: Duration,
        last_peer: MemberIndex,
    }

    impl FastPeers {
        /// Returns the number of batches that `parts` complete.
        fn deliver_parts(&mut self, parts: Vec<(MemberIndex, BatchPart)>) -> usize {
            self.time += self.distance + self.receiver.round_duration;
            let deliver_part = |(peer, part)| {
                if peer <= self.last_peer {
                    self.origin.handle_acknowledgement(
                        self.time,
                        peer,
                        self.receiver.build_acknowledgement(self.time, &part),
                    );
                }
                self.receiver.handle_part(self.time, peer, part)
            };
            parts.into_iter().filter_map(deliver_part).inspect(|encoded| assert_eq!(encoded.len(), 1 << 20)).count()
        }

        /// Returns the round trips before the last part of a batch of 1 MiB leaves.
        fn count_round_trips(&mut self) -> usize {
            self.origin.push_batch(self.time, vec![7; 1 << 20].into(), ());
            let send_parts = |_| {
                let mut parts = Vec::new();
                let result = self.origin.send_parts(self.time, &PEERS, 3, |peer, part| parts.push((peer, part)));
                assert_eq!(self.deliver_parts(parts), if result.is_some() { PEERS.len() } else { 0 });
                result.is_some()
            };
            (0..).position(send_parts).unwrap()
        }
    }

    #[test]
    fn neither_distance_nor_busy_or_silent_peers_limit_the_window() {
        for (distance_ms, round_ms, last_peer) in [(1, 0, 3), (1, 0, 2), (1, 200, 3), (30, 0, 3), (300, 0, 2)] {
            let (origin, mut receiver) = (PacedBatches::new(), PacedBatches::new());
            receiver.observe_round(Duration::from_millis(round_ms));
            let distance = Duration::from_millis(distance_ms);
            let mut peers = FastPeers { origin, receiver, time: Duration::ZERO, distance, last_peer };
            // The second series follows a change of the route.
            for _ in 0..2 {
                let counts = [(); 20].map(|()| peers.count_round_trips());
                assert!(counts[0] <= 10 && counts[2..] == [0; 18], "{distance_ms} ms: {counts:?}");
                peers.distance += Duration::from_millis(100);
                peers.time += 10 * PROBE_INTERVAL;
            }
        }
    }

    #[test]
    fn unreported_stalls_of_the_peers_do_not_shrink_the_window() {
        let (origin, receiver, distance) = (PacedBatches::new(), PacedBatches::new(), Duration::from_millis(1));
        let mut peers = FastPeers { origin, receiver, time: Duration::ZERO, distance, last_peer: 3 };
        (0..3).for_each(|_| _ = peers.count_round_trips());
        for stall_ms in [90, 40, 120, 60, 0].repeat(20) {
            peers.distance = distance + Duration::from_millis(stall_ms);
            assert_eq!(peers.count_round_trips(), 0);
        }
    }

    /// Returns how long a batch of 1 MiB takes to 6 peers, over ordered links whose delays `draw_delay_ms` gives.
    fn measure_transfer(mut draw_delay_ms: impl FnMut() -> u64) -> Duration {
        let (mut origin, receiver, peers) = (PacedBatches::new(), PacedBatches::<()>::new(), [1, 2, 3, 4, 5, 6]);
        let (mut now, mut arrival_times, mut acknowledgements) = (Duration::ZERO, [[Duration::ZERO; 2]; 7], Vec::new());
        origin.push_batch(now, vec![7; 1 << 20].into(), ());
        loop {
            let send_part = |peer: MemberIndex, part| {
                let [forward_time, reverse_time] = &mut arrival_times[usize::from(peer)];
                *forward_time = (now + Duration::from_millis(draw_delay_ms())).max(*forward_time);
                *reverse_time = (*forward_time + Duration::from_millis(draw_delay_ms())).max(*reverse_time);
                acknowledgements.push((*reverse_time, peer, receiver.build_acknowledgement(*forward_time, &part)));
            };
            if origin.send_parts(now, &peers, 5, send_part).is_some() {
                return now;
            }
            now += Duration::from_millis(1);
            for (_, peer, message) in acknowledgements.extract_if(.., |(time, ..)| *time <= now) {
                origin.handle_acknowledgement(now, peer, message);
            }
        }
    }

    #[test]
    fn jitter_does_not_limit_the_window() {
        use rand::{Rng, SeedableRng};
        for (min_ms, max_ms) in [(1, 20), (30, 50), (20, 60), (20, 80), (1, 60), (1, 120), (20, 200), (100, 300)] {
            for seed in 0..20 {
                let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
                let duration = measure_transfer(|| random.random_range(min_ms..=max_ms));
                let round_trip_count = duration.as_millis() as u64 / (2 * max_ms);
                assert!(round_trip_count <= 30, "{min_ms} to {max_ms} ms, seed {seed}: {round_trip_count} round trips");
            }
        }
    }

    #[test]
    fn parts_with_a_gap_or_beyond_the_size_limit_are_discarded() {
        let mut batches = PacedBatches::<()>::new();
        let mut handle_part = |offset, size, is_last| {
            batches.handle_part(
                Duration::ZERO,
                1,
                BatchPart { offset, bytes: vec![0; size].into(), is_last, stamp: PartStamp::default() },
            )
        };
        for (offset, size, is_complete) in
            [(11, 1, false), (10, MAX_BATCH_BYTES, false), (u32::MAX, 1, false), (10, 1, true)]
        {
            assert_eq!(handle_part(0, 10, false), None);
            assert_eq!(handle_part(offset, size, true).is_some(), is_complete, "{size} bytes at {offset}");
        }
    }
}
