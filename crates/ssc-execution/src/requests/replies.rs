//! The outcomes that a block certifies, and their leaves in its reply tree.

use ssc_crypto::HashBatch;
use ssc_types::{Digest, Domain, RequestId, RequestOutcome};

use super::measure_outcome;
use crate::scheduler::task::RequestOrigin;

#[derive(Default)]
pub struct Replies {
    outcomes: Vec<(RequestId, RequestOutcome)>,
    leaves: HashBatch,
    bytes: u64,
}

impl Replies {
    pub fn with_capacity(count: usize) -> Self {
        Self { outcomes: Vec::with_capacity(count), leaves: HashBatch::with_capacity(count), bytes: 0 }
    }

    pub fn get_bytes(&self) -> u64 {
        self.bytes
    }

    pub fn push_reply(&mut self, origin: &RequestOrigin, outcome: RequestOutcome) {
        self.push_hashed_reply(origin, &outcome.compute_digest(), outcome);
    }

    pub fn push_hashed_reply(&mut self, origin: &RequestOrigin, outcome_digest: &Digest, outcome: RequestOutcome) {
        if let RequestOutcome::Completed(outcome) = &outcome {
            self.bytes += measure_outcome(outcome);
        }
        self.leaves
            .push_parts(Domain::Reply, &RequestOutcome::list_leaf_parts(outcome_digest, &origin.id, &origin.nonce));
        self.outcomes.push((origin.id, outcome));
    }

    pub fn into_parts(self) -> (Vec<(RequestId, RequestOutcome)>, Vec<Digest>) {
        (self.outcomes, self.leaves.compute_digests())
    }
}
