//! Admitted requests that wait for the next own batch.

use std::collections::VecDeque;

use ssc_types::{Request, RequestId, codec};

use crate::admission::AdmissionRecord;
use crate::batch::estimate_cost_us;
use crate::waiters::Waiter;

/// A request whose signature is not verified yet.
pub(crate) struct QueuedRequest {
    pub waiter: Waiter,
    pub id: RequestId,
    pub request: Request,
    pub record: AdmissionRecord,
    pub size: usize,
    pub cost_us: u64,
}

impl QueuedRequest {
    pub fn new(record: AdmissionRecord, waiter: Waiter, id: RequestId, request: Request) -> Self {
        let size = codec::compute_encoded_size(&request);
        Self { waiter, id, record, size, cost_us: estimate_cost_us(request.count_signatures(), size), request }
    }
}

/// A FIFO whose cost estimate includes bytes, so that bounding the cost bounds both count and size.
#[derive(Default)]
pub(crate) struct RequestQueue {
    requests: VecDeque<QueuedRequest>,
    cost_us: u64,
}

impl RequestQueue {
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn get_cost_us(&self) -> u64 {
        self.cost_us
    }

    pub fn iter_sizes(&self) -> impl Iterator<Item = usize> {
        self.requests.iter().map(|queued| queued.size)
    }

    pub fn push(&mut self, queued: QueuedRequest) {
        self.cost_us += queued.cost_us;
        self.requests.push_back(queued);
    }

    /// Removes the oldest request if the queue would be full even without its newest one.
    pub fn pop_excess(&mut self, max_cost_us: u64) -> Option<QueuedRequest> {
        let is_excessive = self.cost_us - self.requests.back()?.cost_us >= max_cost_us;
        self.requests.pop_front_if(|_| is_excessive).inspect(|queued| self.cost_us -= queued.cost_us)
    }

    /// Removes the oldest requests until they reach `max_cost_us` or `max_size`. The last one may exceed both.
    pub fn take_requests(&mut self, max_cost_us: u64, max_size: usize) -> Vec<QueuedRequest> {
        let (mut cost_us, mut size, mut count) = (0, 0, 0);
        for queued in &self.requests {
            if cost_us >= max_cost_us || size >= max_size {
                break;
            }
            (cost_us, size, count) = (cost_us + queued.cost_us, size + queued.size, count + 1);
        }
        self.cost_us -= cost_us;
        self.requests.drain(..count).collect()
    }
}
