//! The digests of many inputs at once. With AVX-512, the library hashes 16 adjacent inputs of equal length together.

use commonware_cryptography::{Hasher as _, Sha256};
use commonware_parallel::Sequential;
use ssc_types::{ClusterId, Digest, Domain, GroupId, Request, RequestId};

/// Collects inputs, whose digests equal those of [`Digest::hash_parts`].
#[derive(Default)]
pub struct HashBatch {
    bytes: Vec<u8>,
    end_offsets: Vec<usize>,
}

impl HashBatch {
    /// Reserves the memory for `count` inputs of two SHA-256 blocks.
    pub fn with_capacity(count: usize) -> Self {
        Self { bytes: Vec::with_capacity(count * 120), end_offsets: Vec::with_capacity(count) }
    }

    /// Adds the input that consists of `domain` and `parts`.
    #[inline(always)]
    pub fn push_parts(&mut self, domain: Domain, parts: &[&[u8]]) {
        self.bytes.push(domain as u8);
        parts.iter().for_each(|part| self.bytes.extend_from_slice(part));
        self.end_offsets.push(self.bytes.len());
    }

    /// Returns the digest of each input.
    pub fn compute_digests(&self) -> Vec<Digest> {
        let mut start = 0;
        let inputs =
            Vec::from_iter(self.end_offsets.iter().map(|&end| &self.bytes[std::mem::replace(&mut start, end)..end]));
        Sha256::hash_many(&inputs, &Sequential).into_iter().map(|digest| Digest(digest.0)).collect()
    }
}

/// Returns [`Request::compute_id`] of each of `requests`.
pub fn compute_request_ids(requests: &[Request], cluster: ClusterId, group: GroupId) -> Vec<RequestId> {
    let mut batch = HashBatch::with_capacity(requests.len());
    for request in requests {
        let push_parts = |parts: &[&[u8]]| batch.push_parts(Domain::Request, parts);
        request.compute_reference().visit_id_parts(cluster, group, request.get_sender(), push_parts);
    }
    batch.compute_digests().into_iter().map(|digest| RequestId(digest.0)).collect()
}

#[cfg(test)]
mod tests {
    use ssc_types::{Action, Authentication, Nonce, PublicKey, Timestamp};

    use super::*;

    #[test]
    fn request_ids_are_the_digests_of_the_encoded_references() {
        let build_request = |index: u8| Request {
            nonce: Nonce([index; 16]),
            expiry: Timestamp(u64::MAX >> (index / 4)),
            action: Action::UploadModule(vec![index; index.into()].into()),
            authentication: (index % 50 > 2).then(|| Authentication::new(PublicKey([index; 32]), Default::default())),
        };
        let (requests, cluster) = (Vec::from_iter((0..=255).map(build_request)), ClusterId([3; 16]));
        for group in [0, 128, u16::MAX].map(GroupId) {
            let expected = requests.iter().map(|request| {
                let content = (cluster, group, request.get_sender(), request.compute_reference());
                RequestId(Digest::hash_value(Domain::Request, &content).0)
            });
            assert_eq!(compute_request_ids(&requests, cluster, group), Vec::from_iter(expected));
        }
    }
}
