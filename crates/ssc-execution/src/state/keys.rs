//! The layout of the state tree. The prefixes 0x10 to 0x2f belong to `ssc-messaging`. Protocol version 3 has also used
//! 0x39, 0x4e and 0x72.
//!
//! Values are postcard encodings. Numbers in keys are big-endian, except for the service ID in a storage key.

use serde::de::DeserializeOwned;
use smallvec::SmallVec;
use ssc_types::{Bytes, Digest, PublicKey, RequestId, ServiceName, StateError, StateRead, Timestamp, codec};

/// A key that usually needs no allocation.
pub type Key = SmallVec<[u8; 64]>;

/// The first byte of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Table {
    /// The counters of the group.
    Counters = 0x01,
    /// Name → service record.
    Service = 0x02,
    /// Digest → module ID.
    ModuleId = 0x03,
    /// Module ID → digest.
    ModuleDigest = 0x04,
    /// Module ID → Wasm.
    ModuleCode = 0x05,
    /// Expiry, request ID → a request record that is in no chunk.
    Request = 0x06,
    /// Expiry, request ID → an outcome that is too large for its request record.
    LargeOutcome = 0x07,
    /// Expiry, request ID → nothing, for a signed query or lookup that was answered and is in no chunk.
    AnsweredRead = 0x08,
    /// Expiry, request ID → the idempotency key that the request holds, until it completes.
    IdempotentRequest = 0x0b,
    /// Service ID, event index modulo `max_retained_event_count` → event.
    Event = 0x0d,
    /// Service ID, or nothing for missing services → when its quota of anonymous updates is unused again. It expires.
    HttpQuota = 0x0e,
    /// Name hash → the start indices that can refer to the events of an earlier service of that name, or of any name in its bucket.
    AmbiguousIndices = 0x74,
    /// Nothing → the number of those records that belong to a single name, unless it is 0.
    AmbiguousIndexCount = 0xb3,
    /// Index → a record of the registry, in the order of execution.
    Registry = 0x0f,
    /// 0 → the key generation in progress. 1 → the newest completed one. 2 → the handover of a frozen state.
    KeyGeneration = 0x70,
    /// Nothing → the limits that were lowered. Invocation ID → the sequence of its timer, if that has earlier limits.
    EarlierLimits = 0x77,
    /// Nothing → the times of the group. 1 → the jumps of its timer time. 2 → the cursor in a backlog of timers. 3 → the next service
    /// ID that gets a turn in it.
    Clock = 0x71,
    /// Nothing → the costs that the members have reported.
    ReportedCosts = 0x84,
    /// What limits the writes of accepted work on full disks.
    DiskPressure = 0x79,
    /// Name → that name, if its tasks wait while blocks repay the write debt.
    WriteDebtor = 0xa7,
    /// Nothing → what the stages of a block must repay before their next step.
    StageDebt = 0xd4,
    /// Nothing → the disk space that the members have reported.
    Disk = 0x7a,
    /// Nothing → the size of all retained outcomes. Name → the size of the large replies of that service.
    OutcomeUsage = 0x7b,
    /// Bucket, index → a chunk of request records. Nothing → the last expiry of a migrated record.
    RequestChunk = 0x7c,
    /// The same for signed reads that were answered.
    AnsweredReadChunk = 0x7d,
    /// The clock of the scheduler, while it has queues. 1 → the size of the queued calls of each source group.
    SchedulerClock = 0x30,
    /// Name → the queue of a service.
    Queue = 0x31,
    /// Lane serial, segment index → tasks.
    Segment = 0x32,
    /// Service ID, invocation ID → invocation.
    Invocation = 0x33,
    /// Invocation ID, delta index → the slots that changed in one block.
    Delta = 0x34,
    /// Invocation ID, handle → a large outcome, or a large continuation for handle 0. With bit 31, the request of an external call.
    Blob = 0x35,
    /// Due time, sequence → timer.
    Timer = 0x36,
    /// Service ID → the key of the next invocation of a deleted service to abort.
    AbortingService = 0x37,
    /// Service ID → the next key of a deleted service to delete.
    ErasingService = 0x38,
    /// Group → the windows for the calls from and to that group, unless both are full and were never changed.
    CallWindow = 0x43,
    /// 0, settlement ID → a batch that has moved here and is not settled. 1, host, settlement ID → the names to confirm.
    Settlement = 0x44,
    /// The origin of an inducted tail call → that origin, and where the copy of its outcome goes.
    ShortcutTarget = 0x42,
    /// Name → that name, while the first queued call of that service waits for the end of an arrival.
    WaitingQueue = 0x45,
    /// Group, invocation ID → the service and the key of an invocation that resumes once the stream to that group has space.
    DeferredResume = 0x3a,
    /// Service ID → the number of its queued tasks whose timers were cancelled, unless it is 0.
    CancelledTimerCount = 0x3b,
    /// Sequence → the task of a timer that waits for disk space. Nothing → the range of those that are retried next.
    WaitingTimer = 0x9c,
    /// Service ID → its name, from the first wait of one of its timers until the erasure of the service.
    WaitingTimerService = 0x9d,
    /// Lane serial, segment index → the earliest start deadline in that segment, and the name of its service.
    SegmentDeadline = 0x3c,
    /// Name → that name, if its service may have a pending erasure. Nothing → the name whose turn was last.
    Erasure = 0x3d,
    /// Nothing → the draws with which the next coin starts, after a coin that has not taken all.
    DrawCursor = 0x90,
    /// Expiry, request ID → the calls that a request with a large reply has leased. It expires.
    LeaseReceipt = 0x91,
    /// Module ID → why its schema query has failed.
    SchemaFailure = 0x92,
    /// Nothing → the last scrub of the group.
    Scrub = 0x85,
    /// Nothing → what that scrub awaits before its merge.
    ScrubStep = 0x8b,
    /// Nothing → the incoming batches that this scrub has not awaited, if there are any.
    ScrubOmissions = 0x8c,
    /// Name → the balance of fuel between the resumptions and the other lanes of its queue, unless it is 0.
    StartShare = 0x3e,
    /// Service ID, due time, sequence → the method and the argument of a timer that has not started.
    MethodTimer = 0x3f,
    /// Service ID, due time, sequence of a sleep that has not fired → nothing. Sleeps of protocol version 3 have no record.
    Sleep = 0x5e,
    /// Service ID as LEB128, key → value.
    Storage = 0x40,
    /// Service ID, name → the key and the size of a named timer that has not started.
    TimerName = 0x69,
    /// Service ID → its error counts, if any is not 0.
    ErrorCounts = 0x6a,
    /// Service ID or 0 for the group, section, suffix → the idempotency keys and their accounting.
    Idempotency = 0x5c,
    /// Expiry, request ID → which devices may look up an update that a device has signed. Nothing → the last expiry of a migrated request.
    DelegatedUpdate = 0x5d,
    /// Service ID → the number and size of its log lines. Service ID, index in the ring → line. The audit ring follows those keys.
    Log = 0x68,
    /// Service ID → its controllers, previous module and storage formats.
    Metadata = 0x50,
    /// Module ID → its size, references and pins.
    Module = 0x51,
    /// Module ID, namespace → nothing, if that namespace may use the module.
    ModuleAccess = 0x59,
    /// Module ID → its storage schema, from its first deployment on.
    ModuleSchema = 0x52,
    /// Time of the last change, sequence → an unused module or an unfinished import.
    Retention = 0x53,
    /// Snapshot ID → snapshot.
    Snapshot = 0x54,
    /// Snapshot ID, key → the value that the key had at the time of the snapshot.
    Preimage = 0x55,
    /// Name → an unfinished import.
    Import = 0x56,
    /// Service ID of an unfinished import → why its module cannot read one of its values, if there is one.
    UnfitImport = 0x9a,
    /// Public key, name → nothing, for each service of which that key is a controller.
    Controlled = 0x57,
    /// Service ID → what the events of a deleted service count against the capacity, until they are erased.
    DeletedEventBytes = 0x58,
    /// Name → the progress of an upgrade that takes several blocks.
    PendingUpgrade = 0x5a,
    /// Module ID → the signatures of an undeclared module, from its first port on.
    InferredInterface = 0x5b,
    /// Settlement ID → an unconfirmed call fence.
    CallFence = 0x5f,
    /// First name hash → group. It is empty until a route has changed.
    Route = 0x60,
    /// Sequence → calls that wait for a fence.
    Hold = 0x61,
    /// Hash of the callee, sequence → a held call.
    HeldCall = 0x62,
    /// Start deadline, key of a held call → nothing.
    CallDeadline = 0x73,
    /// Group, service ID, invocation ID, handle → where the response from that group goes.
    Relay = 0x63,
    /// Request ID → that ID and the relay for the outcome of a request that another group has accepted.
    ForeignRequest = 0x64,
    /// The groups to which each group moves names.
    Trust = 0x65,
    /// Group, sequence → a part of an incomplete message of a move. `u64::MAX`, group, index → the same of a repaired stream.
    Fragment = 0x66,
    /// First and last name hash → nothing, while those names may move to this group.
    MovePermit = 0x67,
    /// Move ID → an unfinished move out of this group.
    OutgoingMove = 0x48,
    /// Move ID → the services of its current batch. Move ID, 0 → its last reservation for a handoff. Move ID, 1 → its last
    /// conditions. Move ID, 2 → the last service ID at the acceptance of that batch.
    MoveMembers = 0x49,
    /// Move ID → its last status.
    EndedMove = 0x4a,
    /// Source, batch ID → a batch that moves to this group.
    IncomingBatch = 0x4b,
    /// Source, batch ID, service ID in the source → the ID and the size of what is staged for that service.
    StagedService = 0x4c,
    /// Service ID → the next idempotency key of a moved service whose retention has yet to stop or to resume.
    StagedKeyCursor = 0x4d,
    /// Destination, batch ID, offset, index → a fragment of a message that a repaired stream must repeat.
    RetainedMessage = 0x4f,
    /// Source, batch ID → the conditions that this group has accepted for that batch.
    IncomingConditions = 0x47,
    /// Destination, batch ID → the state of a batch that was handed off, until its installation is confirmed. Service ID →
    /// the outgoing batch that has stopped the retention of its idempotency keys.
    RetainedBatch = 0x46,
    /// Hash of a caller, hash of a callee → nothing, if a call has ended with an unknown outcome since the last move of the caller.
    EndedCall = 0x6d,
    /// Source, batch ID → the names of each batch that this group has installed. Source → the unanswered batches of its last repair.
    InstalledBatch = 0x6e,
    /// Name hash → nothing, for a name that was moved to this group singly, before the slots around it.
    SingleName = 0x6f,
    /// Nothing → the groups that have been sent the route pages of this group.
    RoutePublication = 0x6b,
    /// Group, page index → the newest route page of that group, with its stream proof.
    RouteCertificate = 0x6c,
    /// Module digest, namespace → nothing, if that pin was recently removed. It expires.
    RemovedPin = 0x76,
    /// Service ID → the keys that serve its endpoints, unless it has none.
    Worker = 0x80,
    /// Sequence → the pending request of a worker that waits for external calls.
    WorkerPoll = 0x81,
    /// One key: the closed groups that this group has handled.
    Closures = 0x8e,
}

impl Table {
    /// Returns the prefix followed by `numbers`.
    #[inline]
    pub fn build_key(self, numbers: &[u64]) -> Key {
        let mut bytes = [self as u8; _];
        for (index, number) in numbers.iter().enumerate() {
            bytes[1 + 8 * index..][..8].copy_from_slice(&number.to_be_bytes());
        }
        Key::from_buf_and_len(bytes, 1 + 8 * numbers.len())
    }

    /// Returns the exclusive end of all keys of this table.
    pub fn get_end_key(self) -> [u8; 1] {
        [self as u8 + 1]
    }

    /// Returns the prefix followed by `name`.
    pub fn build_name_key(self, name: &ServiceName) -> Key {
        join_key(&[self as u8], name.as_str().as_bytes())
    }

    /// Returns the prefix followed by `digest`.
    pub fn build_digest_key(self, digest: &Digest) -> Key {
        join_key(&[self as u8], &digest.0)
    }

    /// Returns the key of a request. Ordering by expiry keeps records that expire together in the same files.
    #[inline]
    pub fn build_request_key(self, expiry: Timestamp, id: &RequestId) -> Key {
        let read_word = |index: usize| u64::from_be_bytes(id.0.as_chunks().0[index]);
        self.build_key(&[expiry.0, read_word(0), read_word(1), read_word(2), read_word(3)])
    }
}

/// Returns `prefix` followed by `suffix`.
pub fn join_key(prefix: &[u8], suffix: &[u8]) -> Key {
    let mut key = Key::from_slice(prefix);
    key.extend_from_slice(suffix);
    key
}

/// Returns the number at `index` of a key from [`Table::build_key`].
pub fn read_key_number(key: &[u8], index: usize) -> u64 {
    u64::from_be_bytes(*key[1 + 8 * index..].first_chunk().expect("the key was built from numbers"))
}

/// Returns the prefix of the names of the services that `key` controls.
pub fn build_controller_prefix(key: &PublicKey) -> Key {
    join_key(&[Table::Controlled as u8], &key.0)
}

/// Returns the prefix of all storage keys of a service.
pub fn build_storage_prefix(mut service_id: u64) -> Key {
    let mut key = Table::Storage.build_key(&[]);
    while service_id >= 0x80 {
        key.push(service_id as u8 | 0x80);
        service_id >>= 7;
    }
    key.push(service_id as u8);
    key
}

/// Returns the ID of the service to whose storage `key` belongs.
pub fn parse_storage_owner(key: &[u8]) -> Option<u64> {
    Some(postcard::take_from_bytes(key.strip_prefix(&[Table::Storage as u8])?).ok()?.0)
}

/// Returns the key in the state tree of the storage key `key` of a service.
pub fn build_storage_key(service_id: u64, key: &[u8]) -> Key {
    let mut tree_key = build_storage_prefix(service_id);
    tree_key.extend_from_slice(key);
    tree_key
}

/// Returns the exclusive end of all storage keys of a service.
pub fn build_storage_end(service_id: u64) -> Key {
    let mut key = build_storage_prefix(service_id);
    *key.last_mut().expect("a prefix is not empty") += 1;
    key
}

/// Returns the error for a record that passed the store's checksum and is not what execution wrote.
pub fn build_record_error(key: &[u8], cause: impl std::fmt::Display) -> StateError {
    StateError::Io(format!("invalid record at key {key:02x?}: {cause}"))
}

/// Decodes the `value` of `key`.
pub fn decode_record<T: DeserializeOwned>(key: &[u8], value: &[u8]) -> Result<T, StateError> {
    codec::decode(value).map_err(|error| build_record_error(key, error))
}

/// Reads and decodes the value of `key`.
pub fn read_record<T: DeserializeOwned>(state: &impl StateRead, key: &[u8]) -> Result<Option<T>, StateError> {
    state.get(key)?.map(|value| decode_record(key, &value)).transpose()
}

/// Reads the value of `key`, to which another record refers.
pub fn read_required(state: &impl StateRead, key: &[u8]) -> Result<Bytes, StateError> {
    state.get(key)?.ok_or_else(|| build_record_error(key, "it is missing"))
}

/// Calls `visit` for each entry with `start <= key < end` until it returns `false` or an error.
pub fn scan_records(
    state: &impl StateRead,
    start: &[u8],
    end: &[u8],
    mut visit: impl FnMut(&[u8], &[u8]) -> Result<bool, StateError>,
) -> Result<(), StateError> {
    let mut result = Ok(true);
    state.scan(start, end, ssc_types::Direction::Forward, &mut |key, value| {
        result = visit(key, value);
        if result == Ok(true) { std::ops::ControlFlow::Continue(()) } else { std::ops::ControlFlow::Break(()) }
    })?;
    result.map(drop)
}
