//! What a replica holds for its clients, from the admission of a request to its reply.

use std::collections::VecDeque;

use ssc_types::{DeclineReason, FLOW_INDEX_SHIFT, FlowIndex, MIN_PACED_REQUEST_BYTES, MonotonicTime, Request};

use crate::config::ReplicaSettings;
use crate::ingress::admission::Admission;
use crate::ingress::held_deployments::HeldDeployments;
use crate::ingress::request_queue::{FlowId, RequestQueue};
use crate::ingress::subscribers::Subscribers;
use crate::ingress::waiters::{Waiter, Waiters};

/// The delay that an overloaded replica asks of its clients.
pub(crate) const RETRY_AFTER_MS: u32 = 50;

/// The client of an `Overloaded` replica holds back its requests for all services.
pub(crate) fn get_shedding_reason(flow: FlowId) -> DeclineReason {
    if flow.is_for_dominant_service {
        DeclineReason::ServiceOverloaded
    } else {
        DeclineReason::Overloaded { retry_after_ms: RETRY_AFTER_MS }
    }
}

/// The fields are in the order in which a request passes them.
pub(crate) struct Clients {
    pub admission: Admission,
    pub held_deployments: HeldDeployments,
    pub request_queue: RequestQueue,
    /// The waiters of the dropped copies of large requests, and when they are declined.
    pub copy_waiters: VecDeque<(MonotonicTime, Waiter)>,
    /// The number of running jobs that build own batches.
    pub batch_job_count: usize,
    pub waiters: Waiters,
    /// The number of running jobs that build replies.
    pub reply_job_count: usize,
    pub subscribers: Subscribers,
}

impl Clients {
    pub fn new(settings: &ReplicaSettings, member_count: usize) -> Self {
        Self {
            admission: Admission::new(settings, member_count),
            held_deployments: HeldDeployments::default(),
            request_queue: RequestQueue::default(),
            copy_waiters: VecDeque::new(),
            batch_job_count: 0,
            waiters: Waiters::default(),
            reply_job_count: 0,
            subscribers: Subscribers::default(),
        }
    }

    /// Returns whether a queued or later request has not been answered.
    pub fn has_unanswered_requests(&self) -> bool {
        !self.request_queue.is_empty()
            || self.copy_waiters.len() + self.batch_job_count + self.waiters.get_count() + self.reply_job_count > 0
    }

    /// Returns the flow of `request`, unless the queue of that flow is full.
    pub fn assign_flow(
        &mut self,
        now: MonotonicTime,
        Waiter { client, tag }: Waiter,
        request: &Request,
    ) -> Result<FlowId, DeclineReason> {
        let max_cost_us = self.admission.get_queue_cost_us(now);
        let is_congested = self.admission.is_overloaded(now) || 2 * self.request_queue.get_cost_us() >= max_cost_us;
        let call = request.action.get_call().filter(|_| is_congested);
        let is_for_dominant_service = call.is_some_and(|call| self.request_queue.observe_service(&call.service));
        let is_large = request.action.get_call().is_some_and(|call| call.argument.len() >= MIN_PACED_REQUEST_BYTES);
        let flow = FlowId { client, index: (tag >> FLOW_INDEX_SHIFT) as FlowIndex, is_for_dominant_service, is_large };
        if !self.request_queue.admits_request(flow, max_cost_us, self.admission.get_full_queue_cost_us()) {
            self.admission.observe_full_queue(now);
            return Err(get_shedding_reason(flow));
        }
        Ok(flow)
    }
}
