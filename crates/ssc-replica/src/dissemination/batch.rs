//! Batches of requests and slices, and the list of batches that is the payload of a block.
//!
//! A batch is identified by the hash of its bytes. Its validity does not depend on state: it must decode, respect the
//! size limits, and all its signatures must verify.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use ssc_execution::Payload;
use ssc_messaging::Slice;
use ssc_types::{
    Bytes, ClusterId, Digest, GroupId, Limits, MAX_REQUEST_BYTES, RegistryRecord, Request, SignedStatement, codec,
};

/// The size at which a batch is full. One more entry may exceed it.
pub(crate) const FULL_BATCH_BYTES: usize = 512 << 10;
/// The maximum size of a valid batch.
pub(crate) const MAX_BATCH_BYTES: usize = FULL_BATCH_BYTES + MAX_REQUEST_BYTES + 4096;
/// The maximum memory of the lists in the requests of a valid batch. They count towards [`FULL_BATCH_BYTES`].
const MAX_BATCH_LIST_BYTES: usize = FULL_BATCH_BYTES + ssc_types::MAX_LIST_BYTES;
/// The maximum number of batches of a valid block.
pub(crate) const MAX_BLOCK_BATCH_COUNT: usize = 64;
/// The maximum estimated CPU time of a valid block with several batches, and of a valid batch.
pub(crate) const MAX_BLOCK_COST_US: u64 = 100_000;
/// The maximum number of registry records of an own batch.
pub(crate) const MAX_BATCH_RECORD_COUNT: usize = 8;

const _: () = assert!(MAX_BATCH_RECORD_COUNT * ssc_types::MAX_RECORD_BYTES <= FULL_BATCH_BYTES);

/// Execution verifies up to one signature per operator.
const RECORD_COST_US: u64 = 64 * ssc_types::MAX_OPERATOR_COUNT as u64;
/// Execution checks the points of a dealing, or decrypts the shares of the complaints.
const KEY_GENERATION_COST_US: u64 = 5000;
/// Execution verifies one signature.
const DISK_REPORT_COST_US: u64 = 64;
/// Execution verifies each share of a coin. Hashing its ID costs as much.
const COIN_SHARE_COST_US: u64 = 150;
const SIGNED_ENTRY_COST_US: u64 = 24;
const UNSIGNED_ENTRY_COST_US: u64 = 5;
pub(crate) const BYTES_PER_COST_US: u64 = 256;
/// What a block adds to the log and to a replay beside its batches.
const BLOCK_OVERHEAD_BYTES: u64 = 2048;

/// Estimates the CPU time that every replica spends on a request or slice of `size` bytes.
pub(crate) fn estimate_cost_us(signature_count: u64, size: usize) -> u64 {
    UNSIGNED_ENTRY_COST_US.max(signature_count * SIGNED_ENTRY_COST_US) + size as u64 / BYTES_PER_COST_US
}

/// Returns the cost that the requests of an own batch with `slice_count` slices may reach, which is at most
/// `batch_cost_us`. It leaves room for the cost of the bytes and of the last request, so the batch is valid.
pub(crate) fn limit_request_cost_us(batch_cost_us: u64, slice_count: usize) -> u64 {
    let reserved_cost_us = estimate_cost_us(2, MAX_BATCH_BYTES) + slice_count as u64 * SIGNED_ENTRY_COST_US;
    batch_cost_us.min(MAX_BLOCK_COST_US.saturating_sub(reserved_cost_us))
}

/// Why a batch or a list of batches is invalid.
#[derive(Debug, thiserror::Error)]
pub enum BatchError {
    /// The bytes do not decode.
    #[error(transparent)]
    Malformed(#[from] codec::DecodeError),
    /// A size limit is exceeded.
    #[error("{size} bytes in {count} entries exceed the limits")]
    TooLarge {
        /// The total size.
        size: u64,
        /// The number of entries.
        count: usize,
    },
}

/// The wire format. The serial number makes the digest unique when the same entries are submitted again.
#[derive(Deserialize)]
struct BatchContent {
    _serial_number: u64,
    requests: Vec<Request>,
    slices: Vec<Slice>,
    records: Vec<Arc<RegistryRecord>>,
    key_generation: Option<Box<ssc_crypto::KeyGenerationMessage>>,
    disk_report: Option<Box<ssc_execution::DiskReport>>,
    coins: Vec<ssc_crypto::CoinProof>,
}

/// A decoded batch with its bytes.
pub(crate) struct Batch {
    pub digest: Digest,
    pub encoded: Bytes,
    pub payload: Payload,
    pub cost_us: u64,
    pub signature_count: u32,
    /// The size of its slices.
    pub slice_bytes: usize,
}

impl Batch {
    pub fn compute_digest(encoded: &[u8]) -> Digest {
        Digest(blake3::hash(encoded).into())
    }

    /// Encodes an own batch.
    pub fn encode(serial_number: u64, payload: Payload) -> Self {
        let requests: Vec<&Request> = payload.requests.iter().map(|(_, request)| request).collect();
        let Payload { slices, records, key_generation, disk_report, coins, .. } = &payload;
        let encoded = codec::encode(&(serial_number, requests, slices, records, key_generation, disk_report, coins));
        Self::assemble(Self::compute_digest(&encoded), encoded, payload)
    }

    /// Decodes the batch `encoded`, whose hash is `digest`, without verifying its signatures.
    pub fn decode(digest: Digest, encoded: Bytes, cluster: ClusterId, group: GroupId) -> Result<Self, BatchError> {
        let size = encoded.len() as u64;
        if encoded.len() > MAX_BATCH_BYTES {
            return Err(BatchError::TooLarge { size, count: 1 });
        }
        let BatchContent { requests, slices, records, key_generation, disk_report, coins, .. } =
            codec::decode_shared(&encoded)?;
        let count = requests.len() + slices.len() + records.len();
        let list_bytes: usize = requests.iter().map(Request::measure_list_bytes).sum();
        if list_bytes > MAX_BATCH_LIST_BYTES {
            return Err(BatchError::TooLarge { size: size + list_bytes as u64, count });
        }
        let requests = ssc_crypto::compute_request_ids(&requests, cluster, group).into_iter().zip(requests).collect();
        let batch = Self::assemble(
            digest,
            encoded,
            Payload { requests, slices, records, key_generation, disk_report, coins, loaded_module_id: None },
        );
        if batch.cost_us > MAX_BLOCK_COST_US { Err(BatchError::TooLarge { size, count }) } else { Ok(batch) }
    }

    fn assemble(digest: Digest, encoded: Bytes, payload: Payload) -> Self {
        let requests = payload.requests.iter().map(|(_, request)| estimate_cost_us(request.count_signatures(), 0));
        let slice_cost_us = payload.slices.len() as u64 * SIGNED_ENTRY_COST_US;
        let cost_us = requests.sum::<u64>()
            + slice_cost_us
            + payload.records.len() as u64 * RECORD_COST_US
            + u64::from(payload.key_generation.is_some()) * KEY_GENERATION_COST_US
            + u64::from(payload.disk_report.is_some()) * DISK_REPORT_COST_US
            + payload.coins.iter().map(|proof| (1 + proof.shares.len() as u64) * COIN_SHARE_COST_US).sum::<u64>()
            + encoded.len() as u64 / BYTES_PER_COST_US;
        let slice_bytes = payload.slices.iter().map(Slice::get_size_bytes).sum();
        let request_signatures = payload.requests.iter().map(|(_, request)| request.count_signatures() as u32);
        let signature_count = request_signatures.sum::<u32>() + payload.slices.len() as u32;
        Self { digest, encoded, payload, cost_us, signature_count, slice_bytes }
    }

    /// Returns the part of the cost that is not for slices.
    pub fn get_request_cost_us(&self) -> u64 {
        let slice_cost_us = self.payload.slices.len() as u64 * SIGNED_ENTRY_COST_US;
        self.cost_us.saturating_sub(slice_cost_us + self.slice_bytes as u64 / BYTES_PER_COST_US)
    }

    pub fn get_reference(&self) -> BatchReference {
        BatchReference { digest: self.digest, size: self.encoded.len() as u32 }
    }
}

/// Appends the signatures of `payload` to `statements`: those of the signed requests, then one per slice. Returns
/// `false` if a slice is malformed.
pub(crate) fn collect_statements(
    payload: &Payload,
    cluster: ClusterId,
    group: GroupId,
    statements: &mut Vec<SignedStatement>,
) -> bool {
    statements
        .extend(payload.requests.iter().flat_map(|(id, request)| request.iter_signed_statements(cluster, group, id)));
    payload
        .slices
        .iter()
        .all(|slice| slice.get_signed_statement(cluster, group).map(|signed| statements.push(signed)).is_ok())
}

/// Names a batch in a block. The size bounds what a voter fetches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchReference {
    /// The BLAKE3 hash of the batch.
    pub digest: Digest,
    /// Its size in bytes.
    pub size: u32,
}

/// The payload of a block. An empty payload stands for the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchList {
    /// The batches, in execution order.
    pub batches: Vec<BatchReference>,
    /// Whether the leader has seen its wall clock step forward. It is encoded as a trailing byte, and only if set.
    #[serde(skip)]
    pub is_clock_stepped: bool,
    /// See [`Payload::loaded_module_id`]. If it is set, it follows `is_clock_stepped`.
    #[serde(skip)]
    pub loaded_module_id: Option<u64>,
}

impl BatchList {
    /// Returns the payload of a block.
    pub fn encode(&self) -> Bytes {
        match (self.is_clock_stepped, self.loaded_module_id) {
            (false, None) => codec::encode(self),
            (true, None) => codec::encode(&(self, true)),
            (is_clock_stepped, Some(module_id)) => codec::encode(&(self, is_clock_stepped, module_id)),
        }
    }

    /// Decodes the payload of a block and checks it against `limits`.
    pub fn decode(payload: &[u8], limits: &Limits) -> Result<Self, BatchError> {
        let list: Self = codec::decode(payload).or_else(|error| match codec::decode(payload) {
            Ok((batches, true)) => Ok(Self { batches, is_clock_stepped: true, loaded_module_id: None }),
            _ if let Ok((batches, is_clock_stepped, module_id)) = codec::decode(payload) => {
                Ok(Self { batches, is_clock_stepped, loaded_module_id: Some(module_id) })
            }
            _ => Err(error),
        })?;
        let (size, count) = (list.compute_size(), list.batches.len());
        let max_size = if count == 1 { MAX_BATCH_BYTES as u64 } else { limits.max_block_bytes };
        if count > MAX_BLOCK_BATCH_COUNT || size > max_size {
            return Err(BatchError::TooLarge { size, count });
        }
        Ok(list)
    }

    pub(crate) fn compute_size(&self) -> u64 {
        self.batches.iter().map(|batch| u64::from(batch.size)).sum()
    }

    /// Returns the size of the block in the log, as a function of the block alone.
    pub(crate) fn compute_log_bytes(&self) -> u64 {
        BLOCK_OVERHEAD_BYTES + self.compute_size()
    }
}
