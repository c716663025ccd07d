//! Subscriptions to the events of a service.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::Serialize;
use ssc_crypto::SigningKey;
use ssc_transport::compute_backoff;
use ssc_types::{
    AUTHORIZATION_METHOD, Action, Bytes, CertifiedReplies, Event, EventBatch, EventGeneration, EventIndex, MethodCall,
    ServiceName, SubscriptionRequest, Timestamp, codec,
};
use tokio::sync::oneshot;

use super::Client;
use crate::{ClientError, EventLease, PreparedRequest, ReplyError, VerifiedEvents};

/// A replica without capacity ends a lease at once. The subscription then polls, with a backoff between these bounds.
const MIN_POLL_DELAY: Duration = Duration::from_millis(100);
const MAX_POLL_DELAY: Duration = Duration::from_secs(8);
/// A reserved lease is replaced after this time, because the client retains its first batches no longer.
const MAX_RESERVATION_AGE: Duration = Duration::from_secs(10);

/// Returns the encoding of `message` after its length as 4 little-endian bytes, as a gateway streams it.
pub fn encode_frame(message: &impl Serialize) -> Bytes {
    let mut frame = Vec::from((codec::compute_encoded_size(message) as u32).to_le_bytes());
    codec::encode_into(message, &mut frame);
    frame.into()
}

/// Where a subscription starts, and what it presents to the service.
#[derive(Clone, Debug, Default)]
pub struct SubscriptionOptions {
    /// The index of the first event, or `None` for the next one that the service emits.
    pub start_index: Option<EventIndex>,
    /// The [`CertifiedEvent::service_id`] to which `start_index` refers, so that a later service of the same name or a
    /// restore is noticed. Without it, each index that an earlier service of the name may have used is a gap.
    pub service_id: Option<u64>,
    /// The CBOR argument of `authorize_subscription`, or `None` for no parameters.
    pub argument: Option<Bytes>,
}

/// An event that its group has certified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CertifiedEvent {
    /// Its index among the events of the service.
    pub index: EventIndex,
    /// Differs between a deleted service and a later one of the same name, and changes with a restore.
    pub service_id: u64,
    /// The time of the block that emitted it.
    pub time: Timestamp,
    /// Its CBOR value.
    pub value: Bytes,
}

/// Why a subscription has no next event. It continues with the next call of [`Subscription::receive_event`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubscriptionError {
    /// The group certified that the service does not exist, does not admit the caller, or failed to decide.
    #[error("the subscription is not admitted: {0}")]
    Denied(#[from] ReplyError),
    /// The group certified that the next event is not the expected one. The subscription continues at `next_index`.
    #[error("{}", describe_gap(*.expected_index, *.next_index, *.is_new_service))]
    Gap {
        /// The index that the subscriber asked for.
        expected_index: EventIndex,
        /// The index of the next event that it gets.
        next_index: EventIndex,
        /// Whether the service was created again, imported or restored from a backup, and `expected_index` may precede that.
        is_new_service: bool,
    },
    /// The group certified nothing.
    #[error(transparent)]
    Client(#[from] ClientError),
}

fn describe_gap(expected_index: EventIndex, next_index: EventIndex, is_new_service: bool) -> String {
    match (is_new_service, next_index > expected_index) {
        (true, _) => format!(
            "the service was created again, imported or restored from a backup, and its events start at index {next_index}; \
             to resume at index {expected_index} of the current service, pass its service ID with the index"
        ),
        (false, true) => format!("events {expected_index} to {} are no longer retained", next_index - 1),
        (false, false) => format!("the service has not reached index {expected_index}; its next event is {next_index}"),
    }
}

/// The events of one service, in order and without a silent gap. It renews its lease and survives faulty replicas.
pub struct Subscription {
    client: Client,
    key: Option<SigningKey>,
    authorization: MethodCall,
    /// The index of the first of `events`.
    next_index: Option<EventIndex>,
    service_id: Option<u64>,
    events: VecDeque<Event>,
    lease: Option<EventLease>,
    backoff: PollBackoff,
    /// Whether the last grant has ended before the newest event.
    is_lagging: bool,
    reservation: Option<Box<Reservation>>,
}

/// The lease that a lagging subscriber takes at the newest event. Its backlogs then only need to reach a fixed index, however
/// fast the service emits.
struct Reservation {
    generation: EventGeneration,
    lease: EventLease,
    expiry: Instant,
}

/// What [`Subscription::receive_events`] returns.
#[derive(Debug)]
pub enum ReceivedEvents {
    /// An event from the backlog of a grant.
    Single(CertifiedEvent),
    /// The events of a block, which all subscriptions of the client to the service share.
    Shared(Arc<VerifiedEvents>),
}

/// Delays the next grant after consecutive leases that have ended at once, unless the service has revoked them.
#[derive(Default)]
struct PollBackoff {
    generation: EventGeneration,
    grant_time: Option<Instant>,
    short_lease_count: u32,
    retry_time: Option<Instant>,
}

impl PollBackoff {
    fn record_grant(&mut self, now: Instant, generation: EventGeneration, has_lease: bool) {
        // The reserved lease of a lagging subscriber also ends at once if its first batch is evicted.
        if std::mem::replace(&mut self.generation, generation) != generation || !has_lease {
            self.short_lease_count = 0;
        }
        (self.grant_time, self.retry_time) = (Some(now), None);
    }

    fn record_lease_end(&mut self, now: Instant) {
        let is_short = self.grant_time.is_some_and(|time| now < time + MIN_POLL_DELAY);
        self.short_lease_count = if is_short { self.short_lease_count.saturating_add(1) } else { 0 };
        let backoff_count = self.short_lease_count.checked_sub(2);
        self.retry_time = backoff_count.map(|count| now + compute_backoff(MIN_POLL_DELAY, MAX_POLL_DELAY, count));
    }
}

impl Subscription {
    /// Returns the index of the next event, which is known after the first grant.
    pub fn get_next_index(&self) -> Option<EventIndex> {
        self.next_index
    }

    /// Returns the ID of the service, which is known after the first grant.
    pub fn get_service_id(&self) -> Option<u64> {
        self.service_id
    }

    /// Waits for the next event. Dropping the future loses no event.
    pub async fn receive_event(&mut self) -> Result<CertifiedEvent, SubscriptionError> {
        loop {
            match self.receive_events().await? {
                ReceivedEvents::Single(event) => return Ok(event),
                ReceivedEvents::Shared(verified) => {
                    self.next_index = Some(verified.message.batch.first_index);
                    self.events.extend(verified.message.batch.events.iter().cloned());
                }
            }
        }
    }

    /// Like [`Self::receive_event`], but it returns the live events of a block together and without a copy.
    pub async fn receive_events(&mut self) -> Result<ReceivedEvents, SubscriptionError> {
        loop {
            if let Some(event) = self.take_backlog_event() {
                return Ok(ReceivedEvents::Single(event));
            }
            let Some(lease) = &mut self.lease else {
                // The box keeps this large future out of the memory of a waiting subscriber.
                Box::pin(self.request_lease()).await?;
                continue;
            };
            if let Some(verified) = lease.receive_batch().await {
                self.next_index = Some(verified.message.batch.get_end_index());
                return Ok(ReceivedEvents::Shared(verified));
            }
            self.backoff.record_lease_end(lease.get_cancellation_time().unwrap_or_else(Instant::now));
            self.lease = None;
        }
    }

    /// Returns whether the next event is in the backlog of a grant.
    pub fn has_backlog(&self) -> bool {
        !self.events.is_empty()
    }

    /// Returns the memory of the events that [`Self::take_backlog_event`] would return.
    pub fn measure_backlog_bytes(&self) -> usize {
        self.events.capacity() * size_of::<Event>() + self.events.iter().map(|event| event.value.len()).sum::<usize>()
    }

    /// Returns the next event if it is in the backlog of a grant.
    pub fn take_backlog_event(&mut self) -> Option<CertifiedEvent> {
        let (index, service_id) = self.next_index.zip(self.service_id)?;
        let Event { time, value } = self.events.pop_front()?;
        if self.events.is_empty() {
            self.events.shrink_to_fit();
        }
        self.next_index = Some(index + 1);
        Some(CertifiedEvent { index, service_id, time, value })
    }

    /// See [`EventLease::take_ready_batches`]. It takes none while an event of the backlog is next.
    pub fn take_ready_batches(&mut self, accept_batch: impl FnMut(&Arc<VerifiedEvents>) -> bool) {
        if let Some(lease) = self.lease.as_mut().filter(|_| self.events.is_empty()) {
            lease.take_ready_batches(accept_batch);
            self.next_index = Some(lease.get_next_index());
        }
    }

    /// Asks the service for admission, unless the subscription has a lease or events. Without a start index, the
    /// subscription gets every event that is emitted after the first success.
    pub async fn request_lease(&mut self) -> Result<(), SubscriptionError> {
        if self.lease.is_some() || !self.events.is_empty() {
            return Ok(());
        }
        if let Some(retry_time) = self.backoff.retry_time {
            self.client.wait_for_duration(retry_time.saturating_duration_since(Instant::now())).await;
        }
        if self.is_lagging && self.reservation.as_ref().is_none_or(|reservation| Instant::now() >= reservation.expiry) {
            let request = SubscriptionRequest { authorization: self.authorization.clone(), start_index: None };
            let (grant, lease) = self.client.request_grant(self.key.as_ref(), Action::Subscribe(request)).await?;
            let (generation, expiry) = (grant.backlog.generation, Instant::now() + MAX_RESERVATION_AGE);
            self.reservation = lease.map(|lease| Box::new(Reservation { generation, lease, expiry }));
        }
        let (authorization, start_index) = (self.authorization.clone(), self.next_index);
        let request = SubscriptionRequest { authorization, start_index };
        let is_index_unbound = self.service_id.is_none() && start_index.is_some_and(|index| index > 0);
        let action =
            if is_index_unbound { Action::SubscribeWithoutServiceId(request) } else { Action::Subscribe(request) };
        let (mut grant, lease) = self.client.request_grant(self.key.as_ref(), action).await?;
        let is_ambiguous = is_index_unbound && grant.is_index_ambiguous();
        let lease = lease.or_else(|| self.take_reserved_lease(&mut grant.backlog));
        self.is_lagging = lease.is_none() && grant.lease_end.is_none() && !is_ambiguous;
        self.reservation.take_if(|_| !self.is_lagging);
        let EventBatch { generation, first_index, events } = grant.backlog;
        self.backoff.record_grant(Instant::now(), generation, grant.lease_end.is_some());
        let expected_index = start_index.unwrap_or(first_index);
        if self.service_id.replace(generation.service_id).is_some_and(|id| id != generation.service_id) || is_ambiguous
        {
            self.next_index = Some(0);
            return Err(SubscriptionError::Gap { expected_index, next_index: 0, is_new_service: true });
        }
        (self.next_index, self.events, self.lease) = (Some(first_index), events.into(), lease);
        if first_index != expected_index {
            return Err(SubscriptionError::Gap { expected_index, next_index: first_index, is_new_service: false });
        }
        Ok(())
    }

    /// Returns the reserved lease if `backlog` reaches it, and ends `backlog` there.
    fn take_reserved_lease(&mut self, backlog: &mut EventBatch) -> Option<EventLease> {
        let Reservation { generation, lease, .. } = *self.reservation.take_if(|reservation| {
            reservation.generation != backlog.generation
                || reservation.lease.get_next_index() <= backlog.get_end_index()
        })?;
        let event_count =
            lease.get_next_index().checked_sub(backlog.first_index).filter(|_| generation == backlog.generation)?;
        backlog.events.truncate(event_count as usize);
        Some(lease)
    }
}

impl Client {
    /// Returns a subscription to `service`, which sends nothing until it is used. Without `key`, it is anonymous.
    pub fn subscribe(
        &self,
        key: Option<&SigningKey>,
        service: ServiceName,
        options: SubscriptionOptions,
    ) -> Subscription {
        let method = AUTHORIZATION_METHOD.parse().expect("the name is valid");
        let argument = options.argument.unwrap_or(Bytes::from_static(&[0x80]));
        Subscription {
            client: self.clone(),
            key: key.cloned(),
            authorization: MethodCall { service, method, argument },
            next_index: options.start_index,
            service_id: options.service_id,
            events: VecDeque::new(),
            lease: None,
            backoff: PollBackoff::default(),
            is_lagging: false,
            reservation: None,
        }
    }

    /// Like [`Self::relay`], and also returns the lease if `request` is a subscription that is granted one.
    pub async fn relay_subscription(
        &self,
        request: PreparedRequest,
    ) -> Result<(CertifiedReplies, Option<EventLease>), ClientError> {
        let (lease_responder, lease) = oneshot::channel();
        Ok((self.relay_with_lease(request, Some(lease_responder)).await?, lease.await.ok()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of grants in one minute, if each takes 10 ms and its lease lasts `lease_ms`.
    fn count_grants(lease_ms: u64, is_revoked: bool, has_lease: bool) -> u32 {
        let (mut backoff, start_time) = (PollBackoff::default(), Instant::now());
        let (mut now, mut grant_count, mut generation) = (start_time, 0, EventGeneration::default());
        while now < start_time + Duration::from_secs(60) {
            now += Duration::from_millis(10);
            backoff.record_grant(now, generation, has_lease);
            now += Duration::from_millis(lease_ms);
            backoff.record_lease_end(now);
            (now, grant_count) = (backoff.retry_time.unwrap_or(now), grant_count + 1);
            if is_revoked {
                generation.revocation_count += 1;
            }
        }
        grant_count
    }

    #[test]
    fn only_leases_that_end_at_once_without_a_revocation_delay_the_next_grant() {
        assert!((10..30).contains(&count_grants(0, false, true)));
        assert_eq!(count_grants(0, true, true), 6000);
        assert_eq!(count_grants(0, false, false), 6000, "reserved leases delay a lagging subscriber");
        assert_eq!(count_grants(990, false, true), 60);
    }
}
