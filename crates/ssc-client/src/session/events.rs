//! The live events that the members of one group send, shared by all leases of a service.
//!
//! A member sends the events of a service once per connection, from its grant on. Each batch is verified once and
//! stored once, and a lease is only a cursor. So a slow reader holds no memory: its lease ends when its next batch is
//! evicted. A lease also ends with the member that delivered it, because only that member owes it every batch.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use ssc_types::{Bytes, CertifiedEvents, EventBatch, EventGeneration, EventIndex, Grant, ServiceName, Timestamp};
use tokio::sync::watch;

use crate::encode_frame;

/// How far a reader may fall behind, in time and in the size of the batches of all services of the group.
const MAX_BATCH_AGE: Duration = Duration::from_secs(10);
const MAX_RETAINED_BYTES: usize = 64 << 20;
/// What a batch and each of its events count beside their encoding.
const OVERHEAD_BYTES: usize = 256;
const SWEEP_INTERVAL: Duration = Duration::from_millis(250);

/// Events of one block whose proof the client has verified.
#[derive(Debug)]
pub struct VerifiedEvents {
    /// The events and their proof.
    pub message: CertifiedEvents,
    /// The result of [`encode_frame`] for `message`.
    pub frame: Bytes,
    /// Another encoding of the events, which the first of their readers computes for all.
    pub text: OnceLock<Bytes>,
}

#[derive(Debug, Default)]
struct EventLog {
    generation: EventGeneration,
    /// By first index.
    batches: BTreeMap<EventIndex, Arc<VerifiedEvents>>,
    /// No batch that starts below this index is stored again.
    evicted_end_index: EventIndex,
}

/// The events of one service from a grant on, until the lease ends. Each clone has its own position.
#[derive(Clone, Debug)]
pub struct EventLease {
    log: watch::Receiver<EventLog>,
    generation: EventGeneration,
    next_index: EventIndex,
    end_time: Timestamp,
    /// Closes when the lease has ended. If its member has ended it, the time of that arrives first.
    end_signal: Option<watch::Receiver<Option<Instant>>>,
    cancellation_time: Option<Instant>,
}

impl EventLease {
    /// Returns the batch that follows the previous one without a gap, or `None` if further events need a new grant.
    pub async fn receive_batch(&mut self) -> Option<Arc<VerifiedEvents>> {
        loop {
            let mut batch = None;
            let may_continue =
                self.take_ready_batches(|events| batch.is_none() && batch.replace(events.clone()).is_none());
            if batch.is_some() || !may_continue {
                return batch;
            }
            let end_signal = self.end_signal.as_mut()?;
            tokio::select! {
                Ok(()) = self.log.changed() => {}
                _ = end_signal.changed() => self.cancellation_time = self.end_signal.take().and_then(|signal| *signal.borrow()),
            }
        }
    }

    /// Takes the next batches that have arrived, until `accept_batch` refuses one. It runs under a lock, so it must be short.
    /// Returns `false` if the next batch is known to need a new grant.
    pub fn take_ready_batches(&mut self, mut accept_batch: impl FnMut(&Arc<VerifiedEvents>) -> bool) -> bool {
        let log = self.log.borrow_and_update();
        if log.generation != self.generation || self.next_index < log.evicted_end_index {
            return false;
        }
        while let Some(events) = log.batches.get(&self.next_index) {
            if events.message.header.time > self.end_time {
                return false;
            }
            if !accept_batch(events) {
                break;
            }
            self.next_index = events.message.batch.get_end_index();
        }
        true
    }

    /// Returns when the member has ended the lease. A reader may notice that much later.
    pub(crate) fn get_cancellation_time(&self) -> Option<Instant> {
        self.cancellation_time
    }

    pub(crate) fn get_next_index(&self) -> EventIndex {
        self.next_index
    }
}

struct OpenLease {
    member: usize,
    deadline: Instant,
    end_signal: watch::Sender<Option<Instant>>,
}

#[derive(Default)]
struct EventStream {
    log: watch::Sender<EventLog>,
    leases: Vec<OpenLease>,
}

impl EventStream {
    /// Ends the leases of earlier generations.
    fn advance_generation(&mut self, generation: EventGeneration) {
        if generation > self.log.borrow().generation {
            self.log.send_replace(EventLog { generation, ..EventLog::default() });
            self.leases.clear();
        }
    }
}

struct RetainedBatch {
    time: Instant,
    events: Arc<VerifiedEvents>,
}

/// Counts the message, its frame, and a text of twice that size.
fn measure_batch(events: &VerifiedEvents) -> usize {
    4 * events.frame.len() + (1 + events.message.batch.events.len()) * OVERHEAD_BYTES
}

#[derive(Default)]
pub(super) struct EventStreams {
    streams: HashMap<ServiceName, EventStream>,
    /// The batches of all streams, in the order of their arrival.
    retained: VecDeque<RetainedBatch>,
    retained_bytes: usize,
    next_sweep_time: Option<Instant>,
}

impl EventStreams {
    /// Returns the lease of `grant`, which `member` has delivered from a block with the time `block_time`.
    pub(super) fn open_lease(
        &mut self,
        now: Instant,
        member: usize,
        service: &ServiceName,
        grant: &Grant,
        block_time: Timestamp,
    ) -> Option<EventLease> {
        let (end_time, generation) = (grant.lease_end?, grant.backlog.generation);
        let stream = self.streams.entry(service.clone()).or_default();
        // The ID of an imported service is random, so only a grant tells which service is the current one.
        if generation.service_id != stream.log.borrow().generation.service_id {
            stream.log.send_replace(EventLog::default());
        }
        stream.advance_generation(generation);
        let (sender, receiver) = watch::channel(None);
        let deadline = now + Duration::from_millis(end_time.get_ms_since(block_time));
        stream.leases.push(OpenLease { member, deadline, end_signal: sender });
        self.next_sweep_time.get_or_insert(now + SWEEP_INTERVAL);
        let (log, next_index) = (stream.log.subscribe(), grant.backlog.get_end_index());
        Some(EventLease { log, generation, next_index, end_time, end_signal: Some(receiver), cancellation_time: None })
    }

    /// Returns whether a lease can use the `batch` that `member` has sent, if it is authentic.
    ///
    /// Service IDs have no order, so a batch of another one may be a replay. It ends only the leases of its member.
    pub(super) fn admit_batch(
        &mut self,
        now: Instant,
        member: usize,
        service: &ServiceName,
        batch: &EventBatch,
    ) -> bool {
        let Some(log) = self.streams.get(service).map(|stream| stream.log.borrow()) else { return false };
        let is_new = batch.first_index >= log.evicted_end_index && !log.batches.contains_key(&batch.first_index);
        let generation = log.generation;
        drop(log);
        if batch.generation.service_id != generation.service_id {
            self.end_leases(now, member, Some(service));
            return false;
        }
        batch.generation > generation || (batch.generation == generation && is_new && !batch.events.is_empty())
    }

    /// Stores the verified `message`, which [`Self::admit_batch`] has admitted.
    pub(super) fn insert_batch(&mut self, now: Instant, message: CertifiedEvents) {
        let stream = self.streams.get_mut(&message.service).expect("a needed batch has a stream");
        stream.advance_generation(message.batch.generation);
        if message.batch.events.is_empty() {
            return;
        }
        let events = Arc::new(VerifiedEvents { frame: encode_frame(&message), message, text: OnceLock::new() });
        stream.log.send_modify(|log| _ = log.batches.insert(events.message.batch.first_index, events.clone()));
        self.retained_bytes += measure_batch(&events);
        self.retained.push_back(RetainedBatch { time: now, events });
        self.evict_batches(now);
    }

    fn evict_batches(&mut self, now: Instant) {
        while let Some(RetainedBatch { events, .. }) = self
            .retained
            .pop_front_if(|batch| self.retained_bytes > MAX_RETAINED_BYTES || now > batch.time + MAX_BATCH_AGE)
        {
            self.retained_bytes -= measure_batch(&events);
            let CertifiedEvents { service, batch, .. } = &events.message;
            let Some(stream) = self.streams.get(service) else { continue };
            stream.log.send_if_modified(|log| {
                if log.generation == batch.generation && log.batches.remove(&batch.first_index).is_some() {
                    log.evicted_end_index = log.evicted_end_index.max(batch.get_end_index());
                }
                // A reader that waits for an earlier batch learns of the eviction with the next batch.
                false
            });
        }
    }

    /// Ends the leases that `member` has delivered for `service`, or for all services.
    pub(super) fn end_leases(&mut self, now: Instant, member: usize, service: Option<&ServiceName>) {
        let end_leases = |stream: &mut EventStream| {
            stream
                .leases
                .extract_if(.., |lease| lease.member == member)
                .for_each(|lease| _ = lease.end_signal.send(Some(now)));
        };
        match service {
            Some(service) => self.streams.get_mut(service).into_iter().for_each(end_leases),
            None => self.streams.values_mut().for_each(end_leases),
        }
    }

    /// Removes what has ended, and returns when it must be called again.
    pub(super) fn advance(&mut self, now: Instant) -> Option<Instant> {
        if now >= self.next_sweep_time? {
            self.evict_batches(now);
            self.streams.retain(|_, stream| {
                stream.leases.retain(|lease| now < lease.deadline && !lease.end_signal.is_closed());
                !stream.leases.is_empty()
            });
            self.next_sweep_time = (self.streams.len() + self.retained.len() > 0).then(|| now + SWEEP_INTERVAL);
        }
        self.next_sweep_time
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn grant_of_another_service_id_ends_only_the_earlier_leases() {
        let (mut streams, service) = (EventStreams::default(), "dev/room".parse().unwrap());
        let mut open_lease = |service_id| {
            let generation = EventGeneration { service_id, revocation_count: 0 };
            let backlog = EventBatch { generation, ..EventBatch::default() };
            let grant = Grant { lease_end: Some(Timestamp::default().add_ms(30_000)), backlog };
            streams.open_lease(Instant::now(), 0, &service, &grant, Timestamp::default()).unwrap()
        };
        let mut previous_lease = open_lease(5);
        for service_id in [9, 2, 7, 1] {
            let mut lease = open_lease(service_id);
            assert!(lease.receive_batch().now_or_never().is_none(), "the lease of {service_id} has ended");
            assert!(matches!(previous_lease.receive_batch().now_or_never(), Some(None)));
            previous_lease = lease;
        }
    }

    #[test]
    fn late_reader_learns_when_its_member_has_ended_the_lease() {
        let (mut streams, service, grant_time) = (EventStreams::default(), "dev/room".parse().unwrap(), Instant::now());
        let grant = Grant { lease_end: Some(Timestamp::default().add_ms(30_000)), backlog: EventBatch::default() };
        let mut leases = [0, 1]
            .map(|member| streams.open_lease(grant_time, member, &service, &grant, Timestamp::default()).unwrap());
        streams.end_leases(grant_time, 0, Some(&service));
        assert_eq!(leases.each_mut().map(|lease| lease.receive_batch().now_or_never().is_some()), [true, false]);
        assert_eq!(leases.map(|lease| lease.get_cancellation_time()), [Some(grant_time), None]);
    }

    #[test]
    fn batch_of_another_service_id_ends_only_the_leases_of_its_member() {
        let (mut streams, service, now) = (EventStreams::default(), "dev/room".parse().unwrap(), Instant::now());
        let build_batch = |service_id| EventBatch {
            generation: EventGeneration { service_id, revocation_count: 0 },
            ..EventBatch::default()
        };
        let grant = Grant { lease_end: Some(Timestamp::default().add_ms(30_000)), backlog: build_batch(5) };
        let mut leases =
            [0, 1, 2].map(|member| streams.open_lease(now, member, &service, &grant, Timestamp::default()).unwrap());
        for (member, service_id) in [(0, 9), (1, 2)] {
            assert!(!streams.admit_batch(now, member, &service, &build_batch(service_id)));
        }
        let have_ended = leases.each_mut().map(|lease| lease.receive_batch().now_or_never().is_some());
        assert_eq!(have_ended, [true, true, false]);
    }
}
