//! The commands and inspections with which owners and controllers manage services. Their replies are CBOR.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    CallOutcome, Caller, Digest, Domain, EndpointName, Event, EventIndex, MAX_LIST_BYTES, MAX_MODULE_BYTES,
    MAX_PAYLOAD_BYTES, MethodName, PublicKey, ServiceName, Timestamp, codec,
};

/// The maximum number of controllers of a service.
pub const MAX_CONTROLLER_COUNT: usize = 16;

/// How long an upgrade waits for incompatible suspended invocations, unless [`Upgrade::drain_timeout_ms`] is set.
pub const DEFAULT_DRAIN_TIMEOUT_MS: u64 = 2000;
/// The maximum of [`Upgrade::drain_timeout_ms`].
pub const MAX_DRAIN_TIMEOUT_MS: u64 = 600_000;

/// The maximum size of an encoded [`Inspection`] that has no list. It has room for two storage keys.
pub const MAX_INSPECTION_BYTES: usize = 2048;

/// Changes one service. It runs in order with the service's requests, and replies with null unless stated otherwise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Stores a module in the group of the service.
    UploadModule(Bytes),
    /// Creates the service, which must not exist.
    Create {
        /// The digest of an uploaded module.
        module: Digest,
        /// The CBOR argument of `init`.
        argument: Bytes,
        /// Who may manage the service beside the owners of its namespace.
        #[serde(deserialize_with = "crate::deserialize_list")]
        controllers: Vec<Caller>,
    },
    /// Replaces the module of the service, which must exist.
    Upgrade(Upgrade),
    /// Starts no further invocation: calls and timers wait, and updates are rejected.
    Pause,
    /// Ends a pause.
    Resume,
    /// Adds a controller, or removes it.
    SetController {
        /// A user or a service.
        controller: Caller,
        /// Whether it is a controller afterwards.
        is_controller: bool,
    },
    /// Takes a snapshot, which replaces any earlier one of the service. The reply is a [`SnapshotDescription`].
    StartExport {
        /// Whether to take it even if it cannot contain all of the service, such as queued calls or suspended invocations.
        allows_incomplete: bool,
    },
    /// Releases the snapshot with this ID.
    FinishExport(u64),
    /// Starts to stage a state, or continues the same import. The reply is an [`ImportProgress`].
    StartImport(ImportPlan),
    /// Stages one page of an import. A page that is already staged changes nothing.
    ImportPage {
        /// [`ImportPlan::checksum`].
        checksum: Digest,
        /// The number of earlier pages.
        index: u64,
        /// The encoded [`StateEntry`]s.
        entries: Bytes,
    },
    /// Makes the staged state that of the service, if its pages have this [`ImportPlan::checksum`].
    FinishImport {
        /// [`ImportPlan::checksum`].
        checksum: Digest,
        /// Whether an existing service is deleted. Otherwise it is an error.
        may_replace: bool,
        /// Whether the service starts paused.
        is_paused: bool,
    },
    /// Discards the staged state.
    CancelImport,
    /// Deletes the service even if it has queued calls, timers or suspended invocations.
    ForceDelete,
    /// Upgrades the service even if that hides data or ignores the argument, or if the module is that of another
    /// service. Without [`Upgrade::expected_module`], it creates a service that does not exist.
    ForceDeploy(Upgrade),
    /// Like a replacing [`Self::FinishImport`], even if the service has unfinished work or is another service.
    ForceImport {
        /// [`ImportPlan::checksum`].
        checksum: Digest,
        /// Whether the service starts paused.
        is_paused: bool,
    },
    /// Withdraws the current module by an upgrade after which the service has no previous module.
    Undo {
        /// The upgrade to the previous module.
        upgrade: Upgrade,
        /// Whether it overrides the same checks as [`Self::ForceDeploy`].
        is_forced: bool,
    },
    /// Lets a key serve the external calls of the service to one endpoint, or ends that.
    SetWorker {
        /// The endpoint.
        endpoint: EndpointName,
        /// The key of the worker.
        key: PublicKey,
        /// Whether it is a worker afterwards.
        is_worker: bool,
    },
}

impl Command {
    /// Returns the part that is nearest to a size limit, its size and that limit.
    pub fn measure_size(&self) -> (&'static str, usize, usize) {
        match self {
            Self::UploadModule(wasm) => ("module", wasm.len(), MAX_MODULE_BYTES),
            Self::Create { argument, .. }
            | Self::Upgrade(Upgrade { argument, .. })
            | Self::ForceDeploy(Upgrade { argument, .. })
            | Self::Undo { upgrade: Upgrade { argument, .. }, .. }
                if argument.len() > MAX_PAYLOAD_BYTES =>
            {
                ("argument", argument.len(), MAX_PAYLOAD_BYTES)
            }
            _ if self.measure_list_bytes() > MAX_LIST_BYTES => {
                ("decoded list", self.measure_list_bytes(), MAX_LIST_BYTES)
            }
            _ => ("command", codec::compute_encoded_size(self), MAX_MODULE_BYTES),
        }
    }
}

/// The parameters of [`Command::Upgrade`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upgrade {
    /// The digest of an uploaded module.
    pub module: Digest,
    /// The CBOR argument of `post_upgrade`.
    pub argument: Bytes,
    /// If set, the upgrade is rejected unless the service runs this module.
    pub expected_module: Option<Digest>,
    /// The storage fields that a module without a declared schema may use unchecked, and the paths whose samples are confirmed.
    #[serde(deserialize_with = "crate::deserialize_list")]
    pub unchecked_fields: Vec<String>,
    /// Whether it may remove methods, or change them incompatibly for their callers.
    pub breaks_interface: bool,
    /// Replaces [`DEFAULT_DRAIN_TIMEOUT_MS`].
    pub drain_timeout_ms: Option<u64>,
}

impl Upgrade {
    /// Returns an upgrade without options.
    pub fn new(module: Digest, argument: Bytes) -> Self {
        Self {
            module,
            argument,
            expected_module: None,
            unchecked_fields: Vec::new(),
            breaks_interface: false,
            drain_timeout_ms: None,
        }
    }

    /// Returns [`Command::ForceDeploy`] if `is_forced`, and otherwise [`Command::Upgrade`].
    pub fn into_command(self, is_forced: bool) -> Command {
        if is_forced { Command::ForceDeploy(self) } else { Command::Upgrade(self) }
    }
}

/// What a group knows about the stored data of a service beyond the schema of its module.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FieldFormat {
    /// The prefix of a storage field's keys. It is empty in the entry for the members that slots may hold.
    pub prefix: String,
    /// The CBOR encoding of the key layout, or of those members.
    pub schema: Bytes,
}

impl FieldFormat {
    /// The last format in the export of a service that checks its arguments against its earlier modules. Protocol version 4 would
    /// lose those checks, and refuses this entry as malformed, whichever client sends it.
    pub const ARGUMENT_CHECK_MARKER: Self = Self { prefix: String::new(), schema: Bytes::new() };
}

/// The parameters of [`Command::StartImport`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportPlan {
    /// The digest of an uploaded module.
    pub module: Digest,
    /// [`SnapshotDescription::formats`].
    #[serde(deserialize_with = "crate::deserialize_list")]
    pub formats: Vec<FieldFormat>,
    /// The checksum before the first page.
    pub initial_checksum: Digest,
    /// The checksum after the last page, by [`extend_export_checksum`]. It identifies the import.
    pub checksum: Digest,
    /// Whether the service may exist.
    pub may_replace: bool,
}

/// Returns the checksum of an export after the page `entries`.
pub fn extend_export_checksum(checksum: &Digest, entries: &[u8]) -> Digest {
    Digest::hash_parts(Domain::Export, &[&checksum.0, entries])
}

/// The reply to [`Command::StartImport`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ImportProgress {
    /// This many pages are staged.
    Staged(u64),
    /// The service exists and was created by this import.
    Finished,
}

/// The reply to [`Command::StartExport`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotDescription {
    /// Names the snapshot in its group.
    pub id: u64,
    /// The block time at which it was taken.
    pub time: Timestamp,
    /// The module of the service.
    pub module: Digest,
    /// The formats that the stored values may have.
    pub formats: Vec<FieldFormat>,
    /// Whether invocations were suspended.
    pub has_suspended_invocations: bool,
}

/// A part of the state of a service. An export has the head, events from the newest on, timers by their due time, values
/// by key, idempotency keys and known accounts, in this order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants describe their fields")]
pub enum StateEntry {
    /// A timer that has not started.
    Timer { due_time: Timestamp, method: MethodName, argument: Bytes },
    /// A storage entry.
    Value { key: Bytes, value: Bytes },
    /// What a service has once.
    Head(ServiceHead),
    /// A retained event.
    Event { index: EventIndex, event: Event },
    /// An idempotency key, as the digest of its account, [`Provenance::key_name`] and itself, with the first outcome.
    IdempotencyKey { key_digest: Digest, binding: KeyBinding, outcome: CallOutcome },
    /// An account with a reserved part of `max_idempotency_bytes`.
    KnownAccount(PublicKey),
    /// A timer that has not started and can be cancelled.
    NamedTimer { due_time: Timestamp, method: MethodName, argument: Bytes, name: Bytes },
    /// As [`Self::IdempotencyKey`], for an update that is known to have had no effect.
    KeyWithoutEffects { key_digest: Digest, binding: KeyBinding, outcome: CallOutcome },
    /// A named timer that recurs or has retries. Only execution decodes its `schedule`.
    ScheduledTimer { due_time: Timestamp, method: MethodName, argument: Bytes, name: Bytes, schedule: Bytes },
}

/// The provenance and the counters of an exported service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceHead {
    /// Its `source` is the exported service.
    pub provenance: Provenance,
    /// The index of its next event.
    pub next_event_index: EventIndex,
    /// Whether it has ever admitted a subscriber.
    pub has_been_subscribed: bool,
    /// Its one-way and dropped calls that were rejected or have failed.
    pub one_way_failure_count: u64,
}

impl From<Provenance> for ServiceHead {
    fn from(provenance: Provenance) -> Self {
        Self { provenance, next_event_index: 0, has_been_subscribed: false, one_way_failure_count: 0 }
    }
}

/// Where the state of a service comes from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    /// The service that was exported.
    pub source: ServiceName,
    /// The name in the digests of the idempotency keys, under which the state was first created.
    pub key_name: ServiceName,
    /// A migration keeps the keys that it cannot assign to a service in the group. Those of `key_name` that completed
    /// up to this time belong to the state.
    pub unassigned_key_time: Option<Timestamp>,
}

impl Provenance {
    /// Returns the provenance of a service that was created as `name`.
    pub fn new(name: ServiceName) -> Self {
        Self { source: name.clone(), key_name: name, unassigned_key_time: None }
    }
}

/// Describes the first update with an idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyBinding {
    /// Covers [`Provenance::key_name`], the method and the argument.
    pub call_digest: Digest,
    /// Only protocol versions 2 and 3 have set it.
    device: Option<PublicKey>,
    device_use: DeviceUse,
}

impl KeyBinding {
    /// Returns the binding of an update with `call_digest`.
    pub fn new(call_digest: Digest) -> Self {
        Self { call_digest, device: None, device_use: DeviceUse::Never }
    }

    /// Returns whether an earlier protocol version has started the update, on a module that may import `get_device`.
    pub fn has_undeclared_device_policy(&self) -> bool {
        self.device_use != DeviceUse::Never
    }
}

/// What protocol versions 1 to 3 have recorded about the calls of `get_device`. Their exports and keys contain it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum DeviceUse {
    Never,
    WithoutAwait(Digest),
    WithAwait,
    Unread(Digest),
    Unknown,
    BeforeAwait([u32; 3], Option<Digest>, [u32; 17]),
    AfterAwait,
}

/// A certified read of what a group knows about the services that the sender may manage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Inspection {
    /// Returns a [`ServicePage`].
    ListServices {
        /// The start of the names.
        prefix: String,
        /// [`ServicePage::next`] of the previous page.
        start: Option<ServiceName>,
    },
    /// Returns a [`ServiceDescription`].
    DescribeService(ServiceName),
    /// Returns the current or the previous module of a service as a byte string.
    ReadModule(ServiceName, Digest),
    /// Returns a [`SnapshotPage`].
    ReadSnapshot {
        /// The service.
        service: ServiceName,
        /// [`SnapshotDescription::id`].
        id: u64,
        /// [`SnapshotPage::next`] of the previous page, or empty.
        cursor: Bytes,
    },
    /// Returns the next [`ModuleDescription`]s after this digest; none at the end. The sender must own a namespace.
    ListModules(Option<Digest>),
    /// Returns the [`crate::MoveStatus`] with this ID to any key, or null from a day after the end of that move.
    DescribeMove(u64),
    /// Returns the next [`crate::Route`]s of the group to any key, from the one that contains this hash.
    ListRoutes(u64),
    /// Returns the first key of this group in hexadecimal, or null, to any key. A client that was sent there asks for it.
    GetFirstGroupKey(crate::GroupId),
    /// Returns the [`crate::MoveStatus`] of each unfinished move out of the group, to any key.
    ListMoves,
    /// Returns a [`crate::SlotUsagePage`] to an operator, from this name on.
    MeasureSlots(Option<ServiceName>),
    /// Returns to any key whether the group has inducted a message or an acknowledgement of this group, or may have.
    HasReceivedFrom(crate::GroupId),
    /// Returns to any key the encoded heads of the streams of the group, with their destinations. It omits unused streams.
    ListStreamHeads,
    /// Takes results of [`Self::ListStreamHeads`] for this group, with their sources. Returns to any key the first source
    /// whose head proves a rollback of either group, or null.
    FindBrokenStream(#[serde(deserialize_with = "crate::deserialize_list")] Vec<(crate::GroupId, Bytes)>),
    /// Returns to any key the encoded certificate of the [`crate::RoutePage`] of this other group for this hash, or null.
    GetRouteCertificate(crate::GroupId, u64),
    /// Returns a [`StoragePage`].
    ScanStorage {
        /// The service.
        service: ServiceName,
        /// The lowest key, or [`StoragePage::next`] of the previous page.
        start: Bytes,
        /// The exclusive end of the keys, if there is one.
        end: Option<Bytes>,
    },
    /// Returns to any key the [`crate::RetirementStatus`] of this closed group, which may be the answering one.
    DescribeRetirement(crate::GroupId),
    /// Returns to an operator, or to an owner of the namespace, a [`ServicePage`] of the names of the services with a controller
    /// or a worker that lapses with `owner`. It needs protocol version 5.
    ListGrants {
        /// The namespace.
        namespace: String,
        /// One of its owners.
        owner: PublicKey,
        /// [`ServicePage::next`] of the previous page.
        start: Option<ServiceName>,
    },
}

impl Inspection {
    /// Returns the service whose group must answer, if there is one.
    pub fn get_service(&self) -> Option<&ServiceName> {
        match self {
            Self::DescribeService(service)
            | Self::ReadModule(service, _)
            | Self::ReadSnapshot { service, .. }
            | Self::ScanStorage { service, .. } => Some(service),
            Self::ListServices { .. }
            | Self::ListGrants { .. }
            | Self::ListModules(_)
            | Self::DescribeMove(_)
            | Self::ListRoutes(_)
            | Self::GetFirstGroupKey(_)
            | Self::ListMoves
            | Self::DescribeRetirement(_)
            | Self::MeasureSlots(_)
            | Self::HasReceivedFrom(_)
            | Self::ListStreamHeads
            | Self::FindBrokenStream(_)
            | Self::GetRouteCertificate(..) => None,
        }
    }
}

/// The reply to [`Inspection::ListServices`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServicePage<T = ServiceDescription> {
    /// In the order of their names.
    pub services: Vec<T>,
    /// Where the next page starts, if there is one.
    pub next: Option<ServiceName>,
    /// The [`crate::RouteTable::compute_checksum`] of the names that the group hosts.
    pub host_checksum: u64,
}

/// The state of a service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceDescription {
    /// The name.
    pub name: ServiceName,
    /// The group that hosts it.
    pub group: crate::GroupId,
    /// The name of the service struct, or empty if the module has no schema.
    pub service_type: String,
    /// The module on which invocations start.
    pub module: Digest,
    /// The module before the last upgrade to another one, unless that upgrade was a [`Command::Undo`].
    pub previous_module: Option<Digest>,
    /// Whether it is paused.
    pub is_paused: bool,
    /// Who may manage it beside the owners of its namespace.
    pub controllers: Vec<Caller>,
    /// The endpoint and the key of each registered worker.
    #[serde(default)]
    pub workers: Vec<(EndpointName, PublicKey)>,
    /// The block time of its last deployment or import.
    pub deployed_time_ms: u64,
    /// The size of its storage and timers.
    pub storage_bytes: u64,
    /// Its pending timers and sleeps.
    pub timer_count: u64,
    /// The size of its suspended invocations.
    pub suspended_bytes: u64,
    /// The calls to it that have not started.
    pub queued_call_count: u64,
    /// Its errors that no caller may have seen.
    pub errors: ErrorCounts,
}

/// The errors of a service that no caller may have seen, since its creation or import.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErrorCounts {
    /// The calls, timers and waits that were refused in committed transactions, whether or not it handled that.
    pub refusal_count: u64,
    /// The calls that were never sent, and that it dropped without reading their refusal.
    pub discarded_refusal_count: u64,
    /// The rejections, failures and error replies of its one-way and dropped calls.
    pub discarded_error_count: u64,
    /// The timers whose method was missing, failed or returned an error.
    pub failed_timer_count: u64,
}

/// The reply to [`Inspection::ReadSnapshot`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotPage {
    /// The encoding of a list of [`StateEntry`]s.
    pub entries: Bytes,
    /// Where the next page starts, if there is one.
    pub next: Option<Bytes>,
}

/// The reply to [`Inspection::ScanStorage`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoragePage {
    /// The module of the service.
    pub module: Digest,
    /// The block time at which the service had these entries.
    pub time: Timestamp,
    /// Keys in order, and their values. It can be empty although a page follows.
    pub entries: Vec<(Bytes, Bytes)>,
    /// Where the next page starts, if there is one.
    pub next: Option<Bytes>,
}

/// A module that a group stores.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModuleDescription {
    /// The digest.
    pub module: Digest,
    /// The size.
    pub bytes: u64,
    /// The services that run it or can be rolled back to it, and the imports that name it.
    pub reference_count: u64,
    /// The namespaces that have pinned it.
    pub pins: Vec<String>,
}
