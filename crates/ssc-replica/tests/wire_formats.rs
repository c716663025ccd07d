//! Pins the layout of every message, and of the log records that hold parts of messages.
//!
//! The encoding has no names or tags, so the order and the types of fields and variants are the format. The fixture is
//! traced from the `Deserialize` implementations; `scripts/update-fixtures` rewrites it.

use serde_reflection::{Format, FormatHolder, Samples, Tracer, TracerConfig};
use ssc_types::*;

#[test]
fn message_layouts_are_unchanged() {
    let config = TracerConfig::default().record_samples_for_structs(true);
    let mut tracer = Tracer::new(config.default_borrowed_str_value("a/b").default_string_value("a".into()));
    let call = MethodCall { service: "a/b".parse().unwrap(), method: "a".parse().unwrap(), argument: Bytes::new() };
    let mut samples = Samples::new();
    tracer.trace_value(&mut samples, &call).unwrap();
    let (method, argument, name) = (call.method.clone(), Bytes::new(), Bytes::new());
    tracer
        .trace_value(&mut samples, &StateEntry::NamedTimer { due_time: Timestamp(0), method, argument, name })
        .unwrap();
    let (method, [argument, name, schedule]) = (call.method.clone(), Default::default());
    let timer = StateEntry::ScheduledTimer { due_time: Timestamp(0), method, argument, name, schedule };
    tracer.trace_value(&mut samples, &timer).unwrap();
    let timer = StateEntry::Timer { due_time: Timestamp(0), method: call.method, argument: Bytes::new() };
    tracer.trace_value(&mut samples, &[timer, StateEntry::Value { key: Bytes::new(), value: Bytes::new() }]).unwrap();
    macro_rules! trace_types {
        ($($name:ty),* $(,)?) => { $(tracer.trace_type::<$name>(&samples).expect(stringify!($name));)* };
    }
    // Tracing finds all structures by itself, and names any enumeration that is missing here.
    trace_types! {
        ClientMessage, Action, Command, Inspection, MoveScope,
        DiagnosticQuery, InvocationOrigin, Caller, AdminCommand, DrainStep, BackupCommand,
        ServerMessage, DeclineReason, RequestOutcome, CallOutcome, RejectionReason, FailureReason, UnknownReason,
        ReplicaPhase, AdminReply, AdminError, AdminRole, Result<AdminReply, AdminError>,
        WorkerCommand, AttemptResult, TrialStatus, RegistryRecord, RegistryChange, RegistryPosition, StreamFault,
        ssc_replica::PeerMessage, ssc_replica::BatchList, ssc_messaging::StreamMessage, ssc_store::BlobPart,
        ssc_consensus::Message, ssc_consensus::Lock, ssc_consensus::SafetyRecord, ssc_crypto::KeyGenerationMessage,
    }
    // This enumeration is private, so each of its variants is reached through the message.
    while tracer.check_incomplete_enum("Body").is_some() {
        trace_types! { ssc_crypto::KeyGenerationMessage }
    }
    let layouts = tracer.registry().unwrap();
    // A further list needs `deserialize_list`, and a case in `Request::measure_list_bytes`.
    let (mut names, mut list_owners) = (vec!["Request".to_owned()], Vec::new());
    for index in 0.. {
        let Some(name) = names.get(index).cloned() else { break };
        let mut visit_format = |format: &Format| {
            match format {
                Format::TypeName(other) if !names.contains(other) => names.push(other.clone()),
                Format::Seq(_) | Format::Map { .. } => list_owners.push(name.clone()),
                _ => {}
            }
            Ok(())
        };
        layouts[&name].visit(&mut visit_format).unwrap();
    }
    assert_eq!(list_owners, ["Command", "Inspection", "DiagnosticQuery", "Upgrade", "ImportPlan", "WorkerCommand"]);
    let lines = layouts.iter().map(|(name, layout)| format!("{name} {}\n", serde_json::to_string(layout).unwrap()));
    expect_test::expect_file!["wire_formats.txt"].assert_eq(&String::from_iter(lines));
}
