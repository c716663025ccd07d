//! The nonces that a replica has committed to in the current view, and its unanswered sign requests (K1, K2).

use std::collections::VecDeque;

use ssc_crypto::{GroupKeyShare, NonceCommitment, RandomSource, SigningNonce};
use ssc_types::Now;

use crate::{MAX_UNCERTIFIED_BLOCKS, SignRequest};

/// The number of commitments that a signer gives a leader in advance: one per block in the pipeline.
pub(crate) const COMMITMENT_BATCH_SIZE: usize = MAX_UNCERTIFIED_BLOCKS + 1;
const MAX_NONCE_COUNT: usize = 4 * COMMITMENT_BATCH_SIZE;
const MAX_PENDING_REQUEST_COUNT: usize = 4 * COMMITMENT_BATCH_SIZE;

/// A longer interval between two inputs, on either clock, may mean that the process was resumed from a memory snapshot.
const MAX_INPUT_GAP_MS: u64 = 2000;

/// A request that waits for the header of its block. It owns its nonce, so no other request can use it.
pub(crate) struct PendingRequest {
    pub request: SignRequest,
    pub nonce: SigningNonce,
}

pub(crate) struct Signer {
    /// `None` in an observer, which signs nothing.
    pub key_share: Option<GroupKeyShare>,
    pub pending_requests: Vec<PendingRequest>,
    /// Whether the leader has been sent commitments in this view and on this connection.
    pub has_sent_commitments: bool,
    generator: RandomSource,
    /// The memory generation of `generator` at the last input.
    memory_generation: u64,
    /// Nonces whose commitments the leader has been sent, oldest first.
    committed_nonces: VecDeque<SigningNonce>,
    /// Nonces whose commitments have not left this replica.
    spare_nonces: Vec<SigningNonce>,
}

impl Signer {
    pub fn new(key_share: Option<GroupKeyShare>, generator: RandomSource) -> Self {
        Self {
            key_share,
            pending_requests: Vec::new(),
            has_sent_commitments: false,
            memory_generation: generator.get_memory_generation(),
            generator,
            committed_nonces: VecDeque::new(),
            spare_nonces: Vec::new(),
        }
    }

    /// Ends all nonces with the view or the connection to its leader, which then forgets their commitments.
    pub fn discard_nonces(&mut self) {
        self.spare_nonces.clear();
        self.pending_requests.clear();
        self.committed_nonces.clear();
        self.has_sent_commitments = false;
    }

    /// Discards all nonces if another copy of this process may have used them between the inputs at `previous` and at
    /// `now`, and returns the attempt IDs of the requests that owned some.
    ///
    /// The input is in memory by now, so two copies that are made after this check compute the same share from it.
    pub fn discard_copied_nonces(&mut self, previous: Now, now: Now) -> Vec<u64> {
        let monotonic_gap_ms = now.monotonic.abs_diff(previous.monotonic).as_millis() as u64;
        let generation = self.generator.get_memory_generation();
        if std::mem::replace(&mut self.memory_generation, generation) == generation
            && monotonic_gap_ms.max(now.wall.0.abs_diff(previous.wall.0)) <= MAX_INPUT_GAP_MS
        {
            return Vec::new();
        }
        let attempt_ids = self.pending_requests.iter().map(|pending| pending.request.attempt_id).collect();
        self.discard_nonces();
        attempt_ids
    }

    pub fn precompute_nonces(&mut self) {
        while self.key_share.is_some() && self.spare_nonces.len() < COMMITMENT_BATCH_SIZE {
            let nonce = self.generate_nonce();
            self.spare_nonces.push(nonce);
        }
    }

    fn generate_nonce(&mut self) -> SigningNonce {
        self.key_share.as_ref().expect("an observer sends no commitments").generate_nonce(&mut self.generator)
    }

    pub fn derive_generator(&mut self) -> RandomSource {
        self.generator.derive_source()
    }

    pub fn create_commitment(&mut self) -> NonceCommitment {
        let nonce = self.spare_nonces.pop().unwrap_or_else(|| self.generate_nonce());
        let commitment = nonce.get_commitment();
        if self.committed_nonces.len() == MAX_NONCE_COUNT {
            self.committed_nonces.pop_front();
        }
        self.committed_nonces.push_back(nonce);
        commitment
    }

    pub fn create_commitment_batch(&mut self) -> Vec<NonceCommitment> {
        self.has_sent_commitments = true;
        (0..COMMITMENT_BATCH_SIZE).map(|_| self.create_commitment()).collect()
    }

    /// Queues `request` with the nonce of `commitment`. Returns false if that nonce is unknown or the queue is full.
    pub fn queue_request(&mut self, request: SignRequest, commitment: &NonceCommitment) -> bool {
        let index = self.committed_nonces.iter().position(|nonce| nonce.get_commitment() == *commitment);
        match index.and_then(|index| self.committed_nonces.remove(index)) {
            Some(nonce) if self.pending_requests.len() < MAX_PENDING_REQUEST_COUNT => {
                self.pending_requests.push(PendingRequest { request, nonce });
                true
            }
            _ => false,
        }
    }
}
