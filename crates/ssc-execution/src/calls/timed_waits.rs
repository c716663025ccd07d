//! Waits for signals and external calls: slots that end at an event or at their timeout.
//!
//! The slot is the only stored record of a wait, beside its timer and the blob of its request. So a wait moves, ends and
//! is restored with its invocation. [`TimedWaits`] is an index in memory that follows from the slots.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use ssc_runtime::Handle;
use ssc_types::{
    Bytes, CallOutcome, ClusterId, EndpointName, ExternalCallId, FailureReason, InvocationWait, Refusal, Registry,
    RejectionReason, Timestamp,
};

use crate::scheduler::task::InvocationKey;
use crate::state::description::{DescribeState, StateDescription, describe_fields};
use crate::state::outcomes::{build_failure, build_rejection};

/// A signal wakes all waiters for its name, so this bounds the work of one signal.
pub const MAX_SIGNAL_WAITER_COUNT: usize = 256;

/// What a wait is for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WaitSubject {
    /// A signal of this name.
    Signal(Bytes),
    External(ExternalCall),
}

/// An external call without a result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExternalCall {
    pub endpoint: EndpointName,
    /// Present until its transaction commits, which assigns `id` and stores the request in the blob of the slot.
    pub new_request: Option<Bytes>,
    pub request_bytes: u32,
    pub id: ExternalCallId,
    /// The [mark](compute_call_mark) of the cluster that has committed the call. It is 0 if the call [descends from a backup](crate::state::lineage).
    pub cluster: ClusterId,
    pub lease_count: u32,
    /// The timer time from which it can be leased.
    pub available_time: Timestamp,
    /// Why the last reported attempt had no result.
    pub last_cause: Option<Box<str>>,
}

impl WaitSubject {
    /// Returns what diagnostic queries report about a wait that times out at the block time `deadline`.
    pub fn describe_wait(&self, deadline: Timestamp) -> InvocationWait {
        match self {
            Self::Signal(name) => InvocationWait::Signal { name: name.clone(), deadline },
            Self::External(call) => InvocationWait::ExternalCall {
                endpoint: call.endpoint.clone(),
                lease_count: call.lease_count,
                last_cause: call.last_cause.as_deref().map(String::from),
                deadline,
            },
        }
    }

    /// Returns what it counts against `max_suspended_bytes` beside its slot.
    pub fn measure_size(&self) -> u64 {
        match self {
            Self::Signal(name) => name.len() as u64,
            Self::External(call) => u64::from(call.request_bytes) + ssc_types::MAX_ATTEMPT_CAUSE_BYTES as u64,
        }
    }
}

/// Returns the [`ExternalCall::cluster`] of new work in the cluster of `registry`. In a restored cluster it is not the ID, which
/// version 4 stores also for the work of the backup.
pub fn compute_call_mark(registry: &Registry) -> ClusterId {
    if registry.restored_from.is_some() { ClusterId(registry.cluster.0.map(|byte| !byte)) } else { registry.cluster }
}

impl ExternalCall {
    /// Returns the outcome of the call if it ends without a response in the cluster of `registry`. The holders of `unused_lease_count` of
    /// its leases have sent nothing.
    ///
    /// A rejection proves that no server has received the request. The cluster from which this one was restored may have
    /// granted leases, or made the same call, after the backup.
    pub fn build_error(
        &self,
        registry: &Registry,
        unused_lease_count: u32,
        reason: RejectionReason,
        cause: &str,
    ) -> CallOutcome {
        let Self { endpoint, id, .. } = self;
        if self.lease_count == unused_lease_count && self.cluster == compute_call_mark(registry) {
            return build_rejection(reason, format!("the call to the endpoint {endpoint} was not sent: {cause}"));
        }
        let message = format!("the endpoint {endpoint} may have received the call {id}: {cause}");
        build_failure(FailureReason::OutcomeUnknown, true, message)
    }

    /// Returns the outcome of the call at its timeout in the cluster of `registry`.
    pub fn build_timeout(&self, registry: &Registry) -> CallOutcome {
        let cause = match (&self.last_cause, self.lease_count) {
            (Some(cause), count) => format!("it timed out after {count} leases; the last reported error is: {cause}"),
            (None, 0) if self.cluster != compute_call_mark(registry) => {
                "it timed out after a restore of the cluster".into()
            }
            (None, 0) => "no worker leased it before its timeout; check that `ssc worker` serves this endpoint".into(),
            (None, count) => format!("it timed out after {count} leases, of which no worker reported a result"),
        };
        self.build_error(registry, 0, RejectionReason::DeadlinePassed, &cause)
    }
}

/// A slot within the invocations of one service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SlotAddress {
    pub invocation_id: u64,
    pub handle: Handle,
}

impl SlotAddress {
    pub fn new(key: InvocationKey, handle: Handle) -> Self {
        Self { invocation_id: key.invocation_id, handle }
    }

    pub fn build_key(self, service_id: u64) -> InvocationKey {
        InvocationKey { service_id, invocation_id: self.invocation_id }
    }
}

#[derive(Debug, Default)]
struct ServiceWaits {
    count: u64,
    /// By name, and then by the sequence number of the timer.
    signals: BTreeMap<Bytes, BTreeMap<u64, SlotAddress>>,
    /// By endpoint: the available time and the sequence number of the timer of each call.
    queues: BTreeMap<EndpointName, BTreeSet<(Timestamp, u64, SlotAddress)>>,
    calls: BTreeMap<ExternalCallId, SlotAddress>,
}

/// The timed waits of a group.
#[derive(Debug, Default)]
pub struct TimedWaits {
    services: HashMap<u64, ServiceWaits>,
    signal_wait_count: u64,
    external_call_count: u64,
}

impl TimedWaits {
    /// Adds the wait in the slot `handle` of the invocation `key`, whose timer has `sequence`.
    pub fn insert_wait(&mut self, key: InvocationKey, handle: Handle, sequence: u64, subject: &WaitSubject) {
        let (waits, address) = (self.services.entry(key.service_id).or_default(), SlotAddress::new(key, handle));
        waits.count += 1;
        match subject {
            WaitSubject::Signal(name) => {
                self.signal_wait_count += 1;
                waits.signals.entry(name.clone()).or_default().insert(sequence, address);
            }
            WaitSubject::External(call) => {
                self.external_call_count += 1;
                waits.queues.entry(call.endpoint.clone()).or_default().insert((call.available_time, sequence, address));
                waits.calls.insert(call.id, address);
            }
        }
    }

    /// Reverses [`Self::insert_wait`] with the same arguments.
    pub fn remove_wait(&mut self, key: InvocationKey, handle: Handle, sequence: u64, subject: &WaitSubject) {
        let waits = self.services.get_mut(&key.service_id).expect("the wait is indexed");
        let was_indexed = match subject {
            WaitSubject::Signal(name) => {
                self.signal_wait_count -= 1;
                let waiters = waits.signals.get_mut(name).expect("the wait is indexed");
                let was_indexed = waiters.remove(&sequence).is_some();
                if waiters.is_empty() {
                    waits.signals.remove(name);
                }
                was_indexed
            }
            WaitSubject::External(call) => {
                self.external_call_count -= 1;
                waits.calls.remove(&call.id);
                let queue = waits.queues.get_mut(&call.endpoint).expect("the call is indexed");
                let was_indexed = queue.remove(&(call.available_time, sequence, SlotAddress::new(key, handle)));
                if queue.is_empty() {
                    waits.queues.remove(&call.endpoint);
                }
                was_indexed
            }
        };
        assert!(was_indexed, "handle {handle} of {key:?} is not indexed");
        waits.count -= 1;
        if waits.count == 0 {
            self.services.remove(&key.service_id);
        }
    }

    /// Refuses a further wait of a transaction that has `new_count` already, unless its service holds fewer than remain
    /// unused of `max_count`.
    pub fn check_capacity(&self, service_id: u64, new_count: u64, max_count: u64) -> Result<(), Refusal> {
        let service_count = self.services.get(&service_id).map_or(0, |waits| waits.count) + new_count;
        let used_count = self.signal_wait_count + self.external_call_count + new_count;
        if service_count < max_count.saturating_sub(used_count) { Ok(()) } else { Err(Refusal::NoCredit) }
    }

    /// Iterates over the waiters of a service for the signal `name`, oldest first.
    pub fn iter_signal_waiters(&self, service_id: u64, name: &[u8]) -> impl ExactSizeIterator<Item = SlotAddress> {
        let waiters = self.services.get(&service_id).and_then(|waits| waits.signals.get(name));
        waiters.map(BTreeMap::values).unwrap_or_default().copied()
    }

    /// Iterates over the calls of a service to `endpoint` with their available times, earliest first.
    pub fn iter_calls(
        &self,
        service_id: u64,
        endpoint: &EndpointName,
    ) -> impl Iterator<Item = (Timestamp, SlotAddress)> {
        let queue = self.services.get(&service_id).and_then(|waits| waits.queues.get(endpoint));
        queue.into_iter().flatten().map(|(time, _, address)| (*time, *address))
    }

    pub fn find_call(&self, service_id: u64, id: &ExternalCallId) -> Option<SlotAddress> {
        self.services.get(&service_id)?.calls.get(id).copied()
    }

    pub fn get_signal_wait_count(&self) -> u64 {
        self.signal_wait_count
    }

    pub fn get_external_call_count(&self) -> u64 {
        self.external_call_count
    }
}

impl DescribeState for TimedWaits {
    fn describe_state(&self, description: &mut StateDescription) -> Result<(), ssc_types::StateError> {
        describe_fields!(
            description,
            TimedWaits = self,
            loaded: [signal_wait_count, external_call_count],
            custom: [services],
        );
        description.add_unordered("TimedWaits.services", services);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use ssc_types::{Digest, Restoration};

    use super::*;

    #[test]
    fn call_that_version_4_has_stored_is_rejected_only_if_the_cluster_is_not_restored() {
        let mut registry = ssc_crypto::deal_cluster(&[1], |id| id.to_string(), [3; 32]).0;
        let call = ExternalCall {
            endpoint: "cards".parse().unwrap(),
            new_request: None,
            request_bytes: 0,
            id: ExternalCallId::default(),
            cluster: registry.cluster,
            lease_count: 0,
            available_time: Timestamp(0),
            last_cause: None,
        };
        assert!(matches!(call.build_timeout(&registry), CallOutcome::Rejected(_)));
        registry.restored_from =
            Some(Restoration { backup: Digest::default(), version: 1, max_request_expiry: Timestamp(0) });
        assert!(matches!(call.build_timeout(&registry), CallOutcome::Failed(_)));
    }
}
