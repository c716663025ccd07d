//! The job that verifies admitted requests and received slices, and encodes the valid ones as an own batch.

use std::sync::Arc;

use ssc_crypto::find_invalid_signatures;
use ssc_execution::Payload;
use ssc_messaging::Slice;
use ssc_types::{ClusterId, GroupId, MonotonicTime, RequestId};

use crate::dissemination::batch::{Batch, collect_statements, estimate_cost_us};
use crate::ingress::admission::BatchedRequests;
use crate::ingress::request_queue::QueuedRequest;
use crate::ingress::waiters::{ServiceHash, Waiter};

pub(crate) struct OwnBatchJob {
    pub cluster: ClusterId,
    pub group: GroupId,
    pub serial_number: u64,
    pub requests: Vec<QueuedRequest>,
    pub slices: Vec<Slice>,
}

pub(crate) struct CheckedRequest {
    pub id: RequestId,
    pub service: Option<ServiceHash>,
    pub waiter: Waiter,
    pub admission_time: MonotonicTime,
    pub size: usize,
    pub is_valid: bool,
}

pub(crate) struct OwnBatchResult {
    /// `None` if no entry is valid.
    pub batch: Option<Arc<Batch>>,
    pub batched_requests: Option<BatchedRequests>,
    pub requests: Vec<CheckedRequest>,
    pub invalid_slices: Vec<Slice>,
}

impl OwnBatchJob {
    pub fn compute_cost_us(&self) -> u64 {
        self.requests.iter().map(|queued| queued.cost_us).sum::<u64>() + estimate_cost_us(self.slices.len() as u64, 0)
    }

    pub fn run(self) -> OwnBatchResult {
        let Self { cluster, group, serial_number, requests, slices } = self;
        let cost_us = requests.iter().map(|queued| queued.cost_us).sum();
        let size = requests.iter().map(|queued| queued.size).sum();
        let split_request = |QueuedRequest { id, waiter, admission_time, size, request, .. }| {
            let service = ServiceHash::from_action(&request.action);
            (CheckedRequest { id, service, waiter, admission_time, size, is_valid: false }, (id, request))
        };
        let (mut checked_requests, requests): (Vec<_>, _) = requests.into_iter().map(split_request).unzip();
        let mut payload = Payload { requests, slices, ..Payload::default() };
        let mut statements = Vec::new();
        assert!(
            collect_statements(&payload, cluster, group, &mut statements),
            "the exchange returned a malformed slice"
        );
        let invalid_indices = find_invalid_signatures(&statements);
        let mut verdicts = (0..).map(|index| invalid_indices.binary_search(&index).is_err());

        let mut remaining_requests = checked_requests.iter_mut();
        payload.requests.retain(|(_, request)| {
            let checked = remaining_requests.next().expect("one waiter per request");
            let signature_count = request.count_signatures() as usize;
            checked.is_valid =
                verdicts.by_ref().take(signature_count).filter(|is_valid| *is_valid).count() == signature_count;
            checked.is_valid
        });
        let invalid_slices = payload.slices.extract_if(.., |_| verdicts.next() != Some(true)).collect();
        let has_entries = !payload.requests.is_empty() || !payload.slices.is_empty();
        let batch = has_entries.then(|| Arc::new(Batch::encode(serial_number, payload)));
        let batched_requests = (batch.as_ref().filter(|_| !checked_requests.is_empty())).map(|batch| BatchedRequests {
            digest: batch.digest,
            cost_us,
            size,
        });
        OwnBatchResult { batch, batched_requests, requests: checked_requests, invalid_slices }
    }
}
