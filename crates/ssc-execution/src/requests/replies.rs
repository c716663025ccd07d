//! The outcomes that a block certifies, and their leaves in its reply tree.

use ssc_crypto::HashBatch;
use ssc_types::{Digest, Domain, RequestId, RequestOutcome};

use crate::scheduler::task::RequestOrigin;
use crate::state::outcomes::measure_outcome;

#[derive(Default)]
pub struct Replies {
    outcomes: Vec<(RequestId, RequestOutcome)>,
    leaves: HashBatch,
    bytes: u64,
    /// The index and the digest of the last outcome that was hashed. Consecutive updates often have the same outcome.
    last_digest: Option<(usize, Digest)>,
}

impl Replies {
    pub fn with_capacity(count: usize) -> Self {
        Self { outcomes: Vec::with_capacity(count), leaves: HashBatch::with_capacity(count), ..Self::default() }
    }

    pub fn get_bytes(&self) -> u64 {
        self.bytes
    }

    pub fn push_reply(&mut self, origin: &RequestOrigin, outcome: RequestOutcome) {
        let last_digest = self.last_digest.filter(|(index, _)| self.outcomes[*index].1 == outcome);
        let digest = last_digest.map_or_else(|| outcome.compute_digest(), |(_, digest)| digest);
        self.last_digest = Some((self.outcomes.len(), digest));
        self.push_hashed_reply(origin, &digest, outcome);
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
