//! The types of the records that outlast an upgrade, for the tests that compare them with those of the previous release.

use ssc_messaging::MessageCertificate;
use ssc_runtime::Handle;
use ssc_types::{
    Bytes, CallOutcome, Digest, Event, FormatVisitor, Framing, GroupId, HashRanges, LogEntry, MoveStatus, Provenance,
    PublicKey, RegistryRecord, RequestId, ServiceHead, ServiceName, Timestamp,
};

use crate::block::{call_windows, disk_space, error_reports, service_log};
use crate::calls::invocation::{Invocation, SlotState};
use crate::calls::shortcut;
use crate::calls::wire;
use crate::lifecycle::reused_indices;
use crate::requests::idempotency;
use crate::resources::work_limits;
use crate::scheduler::task::{CallOrigin, InvocationKey, Task};
use crate::scheduler::{postponement, task, waits};
use crate::state::expiring_usage::ExpiringUsage;
use crate::state::keys::Table;
use crate::state::{clock, services};
use crate::*;

fn split_chunk(chunk: &[u8]) -> Vec<&[u8]> {
    requests::record_table::iter_entries(chunk).filter_map(|(_, record)| record).collect()
}

/// Passes the types to `visitor`. It omits those of unfinished moves, for which an upgrade waits.
#[rustfmt::skip]
pub fn visit_record_formats(visitor: &mut impl FormatVisitor) {
    use Framing::{Chunk, Prefix, Sequence, Single};
    macro_rules! visit_enumerations {
        ($($type:ty),+ $(,)?) => { $(visitor.visit_enumeration::<$type>();)+ };
    }
    /// A row has the table, the name and the condition of a part of its keys, the framing and the type.
    macro_rules! visit_tables {
        ($($table:ident $(. $part:ident if |$key:ident| $condition:expr)? => $framing:expr, $type:ty;)+) => {$(
            let is_match = |key: &[u8]| key[0] == Table::$table as u8 $(&& { let $key = key; $condition })?;
            visitor.visit_record::<$type>(concat!(stringify!($table) $(, ".", stringify!($part))?), &is_match, $framing);
        )+};
    }
    visit_enumerations!(
        ssc_types::Caller, ssc_types::RejectionReason, ssc_types::FailureReason, CallOutcome, ssc_types::Refusal,
        ssc_types::RegistryChange, ssc_types::MovePhase, ssc_types::ScrubPhase, crate::resources::scrub::ScrubStep, ssc_types::StreamFault, ssc_types::KeyBinding, ssc_crypto::KeyGenerationPhase,
        task::Origin, task::Operation, task::LaneId, Task, shortcut::Shortcut, calls::timed_waits::WaitSubject, SlotState, idempotency::KeyState, requests::delegated_updates::Readers,
        scheduler::schedule::Recurrence, moves::holds::HoldKind, moves::copy::CopiedTable, moves::messages::SourceMessage, moves::messages::DestinationMessage,
    );
    visit_tables! {
        Counters => Single, (u32, group_state::Counters);
        Service => Single, services::Service;
        ModuleId => Single, u64;
        ModuleDigest => Single, Digest;
        ModuleCode => Prefix, ();
        Request => Single, requests::ledger::RequestRecord;
        LargeOutcome => Single, CallOutcome;
        AnsweredRead => Single, ();
        IdempotentRequest => Single, idempotency::KeyReference;
        Event => Single, Event;
        AmbiguousIndices => Single, reused_indices::AmbiguousIndices;
        AmbiguousIndexCount => Single, u64;
        Registry => Single, RegistryRecord;
        KeyGeneration.attempt if |key| key[8] == 0 => Single, KeyGenerationAttempt;
        KeyGeneration.completed if |key| key[8] == 1 => Single, (PublicKey, ssc_crypto::KeyGeneration);
        KeyGeneration.frozen if |key| key[8] == 2 => Single, state::protocol_version::FrozenState;
        EarlierLimits.list if |key| key.len() == 1 => Single, Vec<(u64, work_limits::WorkLimits)>;
        EarlierLimits.timer if |key| key.len() > 1 => Single, u64;
        Clock.times if |key| key.len() == 1 => Single, clock::GroupClock;
        Clock.jumps if |key| key.get(8) == Some(&1) => Single, Vec<postponement::TimerJump>;
        Clock.cursor if |key| key.get(8) == Some(&2) => Single, waits::TimerKey;
        Clock.service_cursor if |key| key.get(8) == Some(&3) => Single, u64;
        DiskPressure => Single, disk_space::pressure::DiskPressure;
        WriteDebtor => Single, ServiceName;
        StageDebt => Single, disk_space::pressure::StageDebt;
        Disk => Single, disk_space::DiskState;
        OutcomeUsage.group if |key| key.len() == 1 => Single, requests::usage::OutcomeUsage;
        OutcomeUsage.service if |key| key.len() > 1 => Single, ExpiringUsage;
        RequestChunk.expiry if |key| key.len() == 1 => Single, Timestamp;
        RequestChunk.chunk if |key| key.len() > 1 => Chunk(split_chunk), requests::ledger::RequestRecord;
        AnsweredReadChunk.expiry if |key| key.len() == 1 => Single, Timestamp;
        AnsweredReadChunk.chunk if |key| key.len() > 1 => Chunk(split_chunk), ();
        SchedulerClock.clock if |key| key.len() == 1 => Single, scheduler::Clock;
        SchedulerClock.usage if |key| key.len() > 1 => Single, Vec<u64>;
        Queue => Single, scheduler::QueueRecord;
        Segment => Sequence, Task;
        Invocation => Single, (u64, Invocation);
        Delta => Single, Vec<(Handle, SlotState)>;
        Blob.continuation if |key| key.ends_with(&[0; 8]) => Prefix, ();
        Blob.outcome if |key| !key.ends_with(&[0; 8]) && key[13] < 0x80 => Single, CallOutcome;
        Blob.request if |key| key[13] >= 0x80 => Prefix, ();
        Timer => Single, waits::Timer;
        AbortingService => Prefix, ();
        ErasingService => Prefix, ();
        DeferredResume => Single, (ServiceName, InvocationKey);
        CancelledTimerCount => Single, u64;
        WaitingTimer.range if |key| key.len() == 1 => Single, super::waiting_timers::RetryRange;
        WaitingTimer.task if |key| key.len() > 1 => Single, super::waiting_timers::WaitingTimer;
        WaitingTimerService => Single, ServiceName;
        SegmentDeadline => Single, (Timestamp, ServiceName);
        Erasure => Single, ServiceName;
        Scrub => Single, crate::resources::scrub::Scrub;
        ScrubStep => Single, crate::resources::scrub::ScrubStep;
        DrawCursor => Single, super::draws::DrawCursor;
        LeaseReceipt => Single, super::leases::LeaseReceipt;
        SchemaFailure => Single, String;
        StartShare => Single, i64;
        MethodTimer => Prefix, ();
        Storage => Prefix, ();
        TimerName => Single, (waits::TimerKey, u64);
        ErrorCounts => Single, error_reports::ErrorRecord;
        Idempotency.key if |key| key[9] == 0 => Single, idempotency::KeyRecord;
        Idempotency.time if |key| matches!(key[9], 1 | 0x40) => Single, Timestamp;
        Idempotency.usage if |key| matches!(key[9], 2 | 4 | 5) => Single, ExpiringUsage;
        Idempotency.provenance if |key| key[9] == 3 => Single, Provenance;
        Idempotency.unassigned if |key| key[9] == 6 => Single, (Timestamp, Digest, CallOutcome);
        Idempotency.marker if |key| key[9] == 11 => Single, ();
        Idempotency.pace if |key| key[9] == 8 => Single, u128;
        Idempotency.former_name if |key| key[9] == 9 => Single, ServiceName;
        Idempotency.former_state if |key| key[9] == 10 => Single, (ServiceName, u64);
        Idempotency.cursor if |key| key[9] == 0x41 => Single, Option<Bytes>;
        DelegatedUpdate.expiry if |key| key.len() == 1 => Single, Timestamp;
        DelegatedUpdate.pending if |key| key[1..].starts_with(&[0xff; 8]) => Single, (RequestId, requests::delegated_updates::Readers);
        DelegatedUpdate.completed if |key| key.len() > 1 && !key[1..].starts_with(&[0xff; 8]) => Single, requests::delegated_updates::Readers;
        Log.head if |key| key.len() == 9 || key[9..] == ssc_types::MAX_LOG_LINE_COUNT.to_be_bytes() => Single, service_log::LogHead;
        Log.line if |key| key.len() == 17 && key[9..] != ssc_types::MAX_LOG_LINE_COUNT.to_be_bytes() => Single, LogEntry;
        Log.audit_line if |key| key.len() == 25 => Single, (u64, LogEntry);
        Metadata => Single, lifecycle::Metadata;
        Module => Single, lifecycle::module_store::ModuleRecord;
        ModuleAccess => Single, ();
        ModuleSchema => Prefix, (String, Vec<ssc_types::FieldFormat>);
        InferredInterface => Prefix, ();
        Retention => Single, lifecycle::retention::Retained;
        Snapshot.state if |key| key.len() == 9 => Single, lifecycle::export::Snapshot;
        Snapshot.head if |key| key.get(16) == Some(&0) => Single, ServiceHead;
        Snapshot.usage if |key| key.get(16) == Some(&1) => Single, u64;
        Preimage => Single, Option<Bytes>;
        Import => Single, lifecycle::import::Import;
        UnfitImport => Single, String;
        Controlled => Single, ();
        DeletedEventBytes => Single, u64;
        RemovedPin => Single, ();
        CallFence => Single, moves::call_fences::CallFence;
        Route => Single, GroupId;
        Relay => Single, moves::relays::RelayTarget;
        ShortcutTarget => Single, (CallOrigin, shortcut::ShortcutTarget);
        ForeignRequest => Single, (RequestId, CallOrigin);
        Trust => Single, moves::trust::Trust;
        Fragment => Single, Bytes;
        MovePermit => Single, ();
        EndedMove => Single, MoveStatus;
        StagedKeyCursor => Prefix, ();
        EndedCall => Single, ();
        InstalledBatch.repair if |key| key.len() == 9 => Single, std::collections::BTreeMap<u64, HashRanges>;
        InstalledBatch.names if |key| key.len() > 9 => Single, HashRanges;
        SingleName => Single, ();
        RoutePublication => Single, moves::route_pages::RoutePublication;
        RouteCertificate => Single, MessageCertificate;
        Closures => Single, moves::Closures;
        Worker => Single, Vec<lifecycle::workers::Worker>;
        WorkerPoll => Single, calls::worker_polls::WorkerPoll;
        HttpQuota => Single, u64;
        ReportedCosts => Single, resources::reported_costs::Record;
        CallWindow => Single, call_windows::PeerWindows;
        WaitingQueue => Single, ServiceName;
        Sleep => Single, ();
        PendingUpgrade => Single, lifecycle::PendingUpgrade;
        Settlement.batch if |key| key[8] == 0 => Single, moves::settlement::UnsettledBatch;
        Settlement.request if |key| key[8] == 1 => Single, HashRanges;
        Settlement.deleted_name if |key| key[8] == 2 => Single, ServiceName;
        Hold => Single, moves::holds::Hold;
        HeldCall => Single, moves::routes::RoutedCall;
        CallDeadline => Single, ();
        RetainedMessage => Single, Bytes;
        RetainedBatch.staging if |key| key.len() == 9 => Single, u64;
        RetainedBatch.batch if |key| key.len() > 9 => Single, moves::retained_batch::RetainedBatch;
    }
    visitor.visit_record::<(ssc_types::MethodName, Bytes)>("MethodTimer.call", &|_| false, Prefix);
    visitor.visit_record::<scheduler::schedule::Schedule>("MethodTimer.schedule", &|_| false, Prefix);
    ssc_messaging::visit_record_formats(visitor);
    visitor.visit_record::<wire::Item>("Stream.item", &|_| false, Sequence);
    visitor.visit_record::<moves::messages::MoveMessage>("Stream.move", &|_| false, Single);
    visitor.visit_record::<call_windows::WindowMessage>("Stream.window", &|_| false, Single);
}
