//! What clients, HTTP callers and the provider have seen, and what a copy of the service has stored.

use std::collections::BTreeMap;
use std::time::Instant;

use serde::Deserialize;

/// The constants of `examples/shop-service`.
pub const IMAGE_BYTES: u64 = 1_200_000;
pub const CHUNK_BYTES: u64 = 50_000;
pub const NOTE_COUNT: usize = 3000;
pub const TICK_INTERVAL_MS: u64 = 200;

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Order {
    pub request: String,
    pub charge: String,
    pub deadline_ms: u64,
    pub has_signal: bool,
    pub coupon: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub struct Delivery {
    pub run_count: u64,
    pub time_ms: u64,
}

/// A request to the provider.
#[derive(Clone, Debug)]
pub struct Attempt {
    pub path: String,
    pub body: String,
    pub idempotency_key: String,
    pub has_secret: bool,
    /// The status and the body of its response.
    pub response: String,
}

/// One HTTP request to a gateway, which its sender never repeats.
#[derive(Clone, Debug)]
pub struct Webhook {
    /// The order and the number of the request.
    pub key: (u64, u64),
    pub has_valid_signature: bool,
    pub status: Option<u16>,
    pub end_time: Instant,
}

/// A response to a GET of the image with the status 200, 206 or 304.
#[derive(Clone, Debug)]
pub struct Download {
    /// The version that was acknowledged before its start, and the newest one that was sent before its end.
    pub version_bounds: (u64, u64),
    pub requested_range: Option<(u64, u64)>,
    pub cached_version: Option<u64>,
    pub status: u16,
    pub version: u64,
    pub content_range: Option<String>,
    /// Each run of equal bytes, with its length.
    pub byte_runs: Vec<(u8, u64)>,
    /// Whether the body has ended without an error.
    pub is_complete: bool,
}

#[derive(Clone, Debug)]
pub struct NoteRead {
    /// The generation that was acknowledged before its start.
    pub min_generation: u64,
    /// The reply of `describe_notes`.
    pub reply: (u64, u64, u64),
}

#[derive(Clone, Default)]
pub struct History {
    /// The reply to each order, and when it arrived.
    pub orders: BTreeMap<u64, (Order, Instant)>,
    pub attempts: Vec<Attempt>,
    pub webhooks: Vec<Webhook>,
    pub downloads: Vec<Download>,
    pub note_reads: Vec<NoteRead>,
    /// When each generation of the notes was acknowledged.
    pub generation_times: Vec<Instant>,
}

/// The rows of a service without open orders.
#[derive(Clone)]
pub struct StoredState {
    /// It has all that was acknowledged before this time.
    pub cut_time: Instant,
    /// Whether it was restored from a backup under load, so that it may lack or repeat what happened after `cut_time`.
    pub is_restored: bool,
    pub orders: BTreeMap<u64, Order>,
    pub deliveries: BTreeMap<(u64, u64), Delivery>,
    pub pending_signal_counts: BTreeMap<u64, u64>,
    pub notes: Vec<((u64, u64), String)>,
    pub note_log: Vec<String>,
    pub first_event: String,
    pub timer_start_ms: u64,
    /// The block time of each run, and the number of other active runs.
    pub ticks: Vec<(u64, u64)>,
    /// The files that have an erased note after a scrub.
    pub unscrubbed_files: Vec<String>,
}
