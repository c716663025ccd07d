//! Admitted requests that wait for an own batch.
//!
//! The queue has one FIFO per *flow*. Flows take turns by estimated cost, which includes bytes, and a flow may hold as
//! much as is unused, so a heavy one neither delays nor displaces a light one. A flow is one client connection, or the
//! part of it with one [`FlowIndex`]. During an overload,
//! its requests for the *dominant* service, which gets most of the requests, are a second flow.

use std::collections::VecDeque;

use foldhash::HashMap;
use ssc_types::{
    FlowIndex, MAX_PAYLOAD_BYTES, MIN_PACED_REQUEST_BYTES, MonotonicTime, Request, RequestId, ServiceName,
};

use crate::dissemination::batch::estimate_cost_us;
use crate::ingress::client_sink::ClientId;
use crate::ingress::waiters::Waiter;

/// The cost that a flow may send in one turn.
const TURN_COST_US: i64 = 100;
/// Bounds the memory of large requests, whatever cost a flow may hold.
const MAX_FLOW_BYTES: u64 = 10 << 20;
/// The lead over all other services at which a service is dominant, and the highest lead, in requests.
const DOMINANT_LEAD: u32 = 64;
const MAX_LEAD: u32 = 4 * DOMINANT_LEAD;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct FlowId {
    pub client: ClientId,
    pub index: FlowIndex,
    pub is_for_dominant_service: bool,
    /// Large requests wait for the links too, so they must not take the capacity for the small ones of their client.
    pub is_large: bool,
}

/// A request whose signature is not verified yet.
pub(crate) struct QueuedRequest {
    pub waiter: Waiter,
    pub id: RequestId,
    pub request: Request,
    pub admission_time: MonotonicTime,
    pub size: usize,
    pub cost_us: u64,
}

impl QueuedRequest {
    pub fn is_paced(&self) -> bool {
        self.size >= MIN_PACED_REQUEST_BYTES
    }

    pub fn new(admission_time: MonotonicTime, waiter: Waiter, id: RequestId, request: Request) -> Self {
        let size = request.measure_queued_bytes();
        Self { waiter, id, admission_time, size, cost_us: estimate_cost_us(request.count_signatures(), size), request }
    }
}

#[derive(Default)]
struct Flow {
    requests: VecDeque<QueuedRequest>,
    cost_us: u64,
    size: u64,
    /// What remains of its turn. It is negative after a request that costs more.
    allowance_us: i64,
}

#[derive(Default)]
pub(crate) struct RequestQueue {
    flows: HashMap<FlowId, Flow>,
    /// The keys of `flows`, in the order of their turns. No flow is empty.
    turns: VecDeque<FlowId>,
    cost_us: u64,
    size: u64,
    paced_count: usize,
    /// No request was admitted before this time.
    min_admission_time: MonotonicTime,
    /// The candidate of a Boyer-Moore majority vote over the arriving requests, and its lead.
    majority: Option<(ServiceName, u32)>,
}

impl RequestQueue {
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn get_cost_us(&self) -> u64 {
        self.cost_us
    }

    pub fn iter_sizes(&self) -> impl Iterator<Item = usize> {
        self.turns.iter().flat_map(|id| &self.flows[id].requests).map(|queued| queued.size)
    }

    pub fn find_min_admission_time(&self) -> Option<MonotonicTime> {
        self.flows.values().map(|flow| flow.requests[0].admission_time).min()
    }

    /// Counts a request for `service`, and returns whether that service is dominant.
    pub fn observe_service(&mut self, service: &ServiceName) -> bool {
        match &mut self.majority {
            Some((candidate, lead)) if candidate == service => {
                *lead = MAX_LEAD.min(*lead + 1);
                return *lead >= DOMINANT_LEAD;
            }
            Some((_, lead @ 1..)) => *lead -= 1,
            majority => *majority = Some((service.clone(), 1)),
        }
        false
    }

    /// Returns whether flow `id` may add a request. One flow can hold `max_flow_cost_us`, and all together twice that.
    fn has_capacity(&self, id: FlowId, max_flow_cost_us: u64) -> bool {
        let is_within_limit = |total: u64, limit: u64, get_amount: fn(&Flow) -> u64| {
            total < limit || total + self.flows.get(&id).map_or(0, get_amount) < limit.saturating_mul(2)
        };
        is_within_limit(self.cost_us, max_flow_cost_us, |flow| flow.cost_us)
            && is_within_limit(self.size, MAX_FLOW_BYTES, |flow| flow.size)
    }

    /// Like [`Self::has_capacity`] for the limit `max_flow_cost_us` of an overload, which a single request of another flow can
    /// exceed. So a flow that would have capacity if no other held more than it does only needs it at `full_flow_cost_us`.
    pub fn admits_request(&self, id: FlowId, max_flow_cost_us: u64, full_flow_cost_us: u64) -> bool {
        let is_within_share = || {
            let flow_cost_us = self.flows.get(&id).map_or(0, |flow| flow.cost_us);
            (self.flows.len() as u64 + 1) * flow_cost_us < self.raise_shared_cost_us(max_flow_cost_us.saturating_mul(2))
        };
        self.has_capacity(id, max_flow_cost_us) || is_within_share() && self.has_capacity(id, full_flow_cost_us)
    }

    /// Returns the cost that the flows share. One large request may exceed `cost_us`, so beside one they share the cost of the largest.
    fn raise_shared_cost_us(&self, cost_us: u64) -> u64 {
        if self.has_paced_request() { cost_us.max(estimate_cost_us(1, MAX_PAYLOAD_BYTES)) } else { cost_us }
    }

    pub fn push_request(&mut self, id: FlowId, queued: QueuedRequest) {
        if self.is_empty() {
            self.min_admission_time = queued.admission_time;
        }
        let flow = self.flows.entry(id).or_default();
        if flow.requests.is_empty() {
            self.turns.push_back(id);
        }
        self.cost_us += queued.cost_us;
        flow.cost_us += queued.cost_us;
        self.size += queued.size as u64;
        flow.size += queued.size as u64;
        self.paced_count += usize::from(queued.is_paced());
        flow.requests.push_back(queued);
    }

    /// Removes the requests that were admitted before `time`. Unless `includes_paced`, a paced request shields the rest of its flow.
    ///
    /// A flow that fits its share of a batch of `batch_cost_us` loses none. It has waited only for the batches of others.
    pub fn remove_expired(
        &mut self,
        time: MonotonicTime,
        includes_paced: bool,
        batch_cost_us: u64,
    ) -> Vec<(FlowId, Waiter)> {
        let mut expired = Vec::new();
        if time <= self.min_admission_time {
            return expired;
        }
        let share_us = self.raise_shared_cost_us(batch_cost_us) / self.turns.len().max(1) as u64;
        self.turns.retain(|id| {
            let flow = self.flows.get_mut(id).expect("each turn has a flow");
            if flow.cost_us <= share_us {
                return true;
            }
            let is_expired =
                |queued: &mut QueuedRequest| queued.admission_time < time && (includes_paced || !queued.is_paced());
            while let Some(queued) = flow.requests.pop_front_if(is_expired) {
                self.cost_us -= queued.cost_us;
                flow.cost_us -= queued.cost_us;
                self.size -= queued.size as u64;
                flow.size -= queued.size as u64;
                self.paced_count -= usize::from(queued.is_paced());
                expired.push((*id, queued.waiter));
            }
            !flow.requests.is_empty() || self.flows.remove(id).is_none()
        });
        self.min_admission_time = self.find_min_admission_time().unwrap_or(time);
        expired
    }

    /// Removes the paced requests that `is_ordered`, and returns their waiters.
    pub fn remove_ordered_copies(&mut self, is_ordered: impl Fn(&RequestId) -> bool) -> Vec<Waiter> {
        let is_copy = |queued: &QueuedRequest| queued.is_paced() && is_ordered(&queued.id);
        Vec::from_iter(self.take_selected_requests(u64::MAX, usize::MAX, is_copy).iter().map(|queued| queued.waiter))
    }

    pub fn has_paced_request(&self) -> bool {
        self.paced_count > 0
    }

    pub fn has_unpaced_request(&self) -> bool {
        self.iter_sizes().any(|size| size < MIN_PACED_REQUEST_BYTES)
    }

    /// Removes requests until they reach `max_cost_us` or `max_size`. The last one may exceed both.
    pub fn take_requests(&mut self, max_cost_us: u64, max_size: usize) -> Vec<QueuedRequest> {
        self.take_selected_requests(max_cost_us, max_size, |_| true)
    }

    /// As [`Self::take_requests`], among the requests that `is_selected`. A flow without one keeps its turn.
    pub fn take_selected_requests(
        &mut self,
        max_cost_us: u64,
        max_size: usize,
        is_selected: impl Fn(&QueuedRequest) -> bool,
    ) -> Vec<QueuedRequest> {
        let mut skipped_flows = Vec::new();
        let (mut requests, mut cost_us, mut size) = (Vec::new(), 0, 0);
        while cost_us < max_cost_us
            && size < max_size
            && let Some(id) = self.turns.pop_front()
        {
            let flow = self.flows.get_mut(&id).expect("each turn has a flow");
            if !flow.requests.iter().any(&is_selected) {
                skipped_flows.push(id);
                continue;
            }
            flow.allowance_us = flow.allowance_us.min(0) + TURN_COST_US;
            while (flow.allowance_us > 0 && cost_us < max_cost_us && size < max_size)
                && let Some(queued) =
                    flow.requests.iter().position(&is_selected).and_then(|index| flow.requests.remove(index))
            {
                (cost_us, size) = (cost_us + queued.cost_us, size + queued.size);
                flow.cost_us -= queued.cost_us;
                flow.size -= queued.size as u64;
                flow.allowance_us -= queued.cost_us as i64;
                self.paced_count -= usize::from(queued.is_paced());
                requests.push(queued);
            }
            if flow.requests.is_empty() {
                self.flows.remove(&id);
            } else {
                self.turns.push_back(id);
            }
        }
        skipped_flows.into_iter().rev().for_each(|id| self.turns.push_front(id));
        self.cost_us -= cost_us;
        self.size -= size as u64;
        requests
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use ssc_execution::Payload;
    use ssc_types::{Action, Caller, Command, GroupId, MethodCall, Nonce, Timestamp};

    use super::*;
    use crate::dissemination::batch::{Batch, FULL_BATCH_BYTES};

    const MAX_FLOW_COST_US: u64 = 10_000;

    /// Offers `count` queries of `client`, and returns how many are admitted.
    fn offer_queries(
        queue: &mut RequestQueue,
        time_ms: u64,
        client: u64,
        count: usize,
        argument_bytes: usize,
    ) -> usize {
        let (service, method) = ("test/a".parse().unwrap(), "read".parse().unwrap());
        let action = Action::Query(MethodCall { service, method, argument: vec![0; argument_bytes].into() });
        let request = Request { nonce: Nonce([0; 16]), expiry: Timestamp(0), action, authentication: None };
        let id = FlowId { client: ClientId(client), index: 0, is_for_dominant_service: false, is_large: false };
        let offer_query = |_: &usize| {
            let has_capacity = queue.has_capacity(id, MAX_FLOW_COST_US);
            if has_capacity {
                let (time, waiter) = (Duration::from_millis(time_ms), Waiter { client: id.client, tag: 0 });
                queue.push_request(id, QueuedRequest::new(time, waiter, RequestId::default(), request.clone()));
            }
            has_capacity
        };
        (0..count).filter(offer_query).count()
    }

    #[test]
    fn flow_counts_the_memory_of_decoded_lists() {
        let controllers = vec![Caller::Anonymous; 8000];
        let list_bytes = size_of_val(&controllers[..]) as u64;
        let command = Command::Create { module: Default::default(), argument: Default::default(), controllers };
        let action = Action::Manage { service: "test/a".parse().unwrap(), command };
        let request = Request { nonce: Nonce([0; 16]), expiry: Timestamp(0), action, authentication: None };
        let id = FlowId { client: ClientId(1), index: 0, is_for_dominant_service: false, is_large: false };
        let (mut queue, mut memory_bytes) = (RequestQueue::default(), 0);
        while queue.has_capacity(id, u64::MAX) {
            assert!(memory_bytes < MAX_FLOW_BYTES, "the flow holds {memory_bytes} bytes");
            let waiter = Waiter { client: id.client, tag: 0 };
            queue.push_request(id, QueuedRequest::new(Duration::ZERO, waiter, RequestId::default(), request.clone()));
            memory_bytes += list_bytes;
        }
        // An own batch is valid. One with more of these requests is not, although its encoding is short.
        for (max_size, expected) in [(FULL_BATCH_BYTES, true), (usize::MAX, false)] {
            let requests =
                queue.take_requests(u64::MAX, max_size).into_iter().map(|queued| (queued.id, queued.request));
            let batch = Batch::encode(0, Payload { requests: requests.collect(), ..Payload::default() });
            assert_eq!(Batch::decode(batch.digest, batch.encoded, Default::default(), GroupId(0)).is_ok(), expected);
        }
    }

    #[test]
    fn size_of_a_flow_is_limited_at_any_cost_limit_until_its_requests_leave() {
        let mut queue = RequestQueue::default();
        offer_queries(&mut queue, 0, 1, 10, 1 << 20);
        let [heavy, light] = [1, 2].map(|client| FlowId {
            client: ClientId(client),
            index: 0,
            is_for_dominant_service: false,
            is_large: false,
        });
        let request = queue.take_requests(1, 1).remove(0).request;
        while queue.has_capacity(heavy, u64::MAX) {
            let waiter = Waiter { client: heavy.client, tag: 0 };
            queue
                .push_request(heavy, QueuedRequest::new(Duration::ZERO, waiter, RequestId::default(), request.clone()));
            assert!(queue.iter_sizes().count() <= 10);
        }
        assert!(queue.has_capacity(light, u64::MAX));
        assert!(queue.remove_expired(Duration::MAX, false, 0).is_empty());
        queue.remove_expired(Duration::MAX, true, 0);
        assert_eq!(queue.size, 0);
    }

    #[test]
    fn heavy_clients_neither_displace_nor_delay_a_light_one() {
        for argument_bytes in [0, 100_000] {
            let mut queue = RequestQueue::default();
            (1..=3).for_each(|client| assert!(offer_queries(&mut queue, 0, client, 5000, argument_bytes) < 5000));
            assert_eq!(offer_queries(&mut queue, 0, 4, 40, 0), 40);
            assert!(queue.get_cost_us() < 2 * MAX_FLOW_COST_US);
            let batch = queue.take_requests(2000, usize::MAX);
            assert_eq!(batch.iter().filter(|queued| queued.waiter.client == ClientId(4)).count(), 40);
            queue.take_requests(u64::MAX, usize::MAX);
            assert!(queue.is_empty() && queue.flows.is_empty() && queue.get_cost_us() == 0);
        }
    }

    #[test]
    fn requests_above_the_limit_of_an_overload_leave_a_light_flow_its_share() {
        const OVERLOAD_COST_US: u64 = 350;
        let build_id =
            |client| FlowId { client: ClientId(client), index: 0, is_for_dominant_service: false, is_large: false };
        for (heavy_count, expected_light_count) in [(1, 275), (3, 165), (11, 0)] {
            let mut queue = RequestQueue::default();
            (1..=heavy_count).for_each(|client| assert_eq!(offer_queries(&mut queue, 0, client, 1, 500_000), 1));
            let mut light_count = 0;
            while queue.admits_request(build_id(0), OVERLOAD_COST_US, MAX_FLOW_COST_US) {
                light_count += offer_queries(&mut queue, 0, 0, 1, 0);
            }
            assert_eq!(light_count, expected_light_count);
            assert!(!queue.admits_request(build_id(1), OVERLOAD_COST_US, MAX_FLOW_COST_US));
            let expired = queue.remove_expired(Duration::MAX, true, OVERLOAD_COST_US);
            assert!(expired.iter().all(|(flow, _)| *flow != build_id(0)));
        }
    }

    #[test]
    fn only_old_requests_expire() {
        let mut queue = RequestQueue::default();
        for (time_ms, client) in [(1, 1), (1, 2), (5, 2)] {
            offer_queries(&mut queue, time_ms, client, 10, 0);
        }
        assert_eq!(queue.remove_expired(Duration::from_millis(5), false, 0).len(), 20);
        assert_eq!((queue.flows.len(), queue.iter_sizes().count(), queue.get_cost_us()), (1, 10, 50));
    }

    #[test]
    fn light_flow_does_not_expire_behind_the_batches_of_a_heavy_one() {
        let mut queue = RequestQueue::default();
        offer_queries(&mut queue, 0, 1, 1000, 0);
        offer_queries(&mut queue, 0, 2, 20, 0);
        let expired = queue.remove_expired(Duration::from_secs(1), true, 500);
        assert!(expired.len() == 1000 && expired.iter().all(|(flow, _)| flow.client == ClientId(1)));
        assert_eq!(queue.take_requests(500, usize::MAX).len(), 20);
    }

    #[test]
    fn service_is_dominant_while_it_gets_most_requests() {
        let mut queue = RequestQueue::default();
        let names: Vec<ServiceName> = (0..3).map(|index| format!("test/{index}").parse().unwrap()).collect();
        for (pattern, expected) in
            [(&[0, 1, 2][..], None), (&[1, 0, 0], Some(0)), (&[0, 2, 2], Some(2)), (&[0, 1], None)]
        {
            pattern.iter().cycle().take(3000).for_each(|&index| _ = queue.observe_service(&names[index]));
            assert_eq!((0..3).find(|&index| queue.observe_service(&names[index])), expected, "{pattern:?}");
        }
    }
}
