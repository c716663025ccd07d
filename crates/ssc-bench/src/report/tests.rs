use ssc_types::{GroupId, ReplicaId};

use super::*;
use crate::history::*;
use crate::workload::{FaultKind, FaultScope, Population};

/// Returns 20 s of one read per millisecond, each with a latency of 10 ms unless `modify` changes it.
fn build_history(modify: impl Fn(&mut Operation)) -> History {
    let content = ReadContent::Entries { count: 0, checksum: 0 };
    let mut operations = OperationLog::default();
    for intended_us in (0..20_000_000).step_by(1000) {
        let (outcome, detail) = (Outcome::Completed, Detail::Read(Read { service: 0, sequence: 0, content }));
        let mut operation =
            Operation { class: Some(0), intended_us, send_lag_us: 100, latency_us: 10_000, outcome, detail };
        modify(&mut operation);
        operations.push_operation(&operation);
    }
    let run = RunDescription {
        id: 1,
        shard_count: 1,
        group_sizes: vec![4],
        population: Population { rooms: 1, ..Population::default() },
        name_prefix: "beryl".into(),
        service_groups: vec![GroupId(0)],
        phase_durations_us: vec![20_000_000],
        classes: vec![ClassDescription { phase_index: 0, kind: OperationKind::ReadRoom, name: None }],
    };
    let header = HistoryHeader {
        run,
        initial_state: vec![ServiceAudit::default()],
        final_state: vec![Some(ServiceAudit::default())],
        phase_usage: vec![PhaseUsage { replica_cpu_us: 2_000_000, ..PhaseUsage::default() }],
        ..HistoryHeader::default()
    };
    History { header, operations }
}

#[test]
fn refused_operations_count_as_infinite_latency() {
    for (period_us, is_met, is_p99_finite) in [(1_000_000, true, true), (500_000, false, true), (50_000, false, false)]
    {
        let history = build_history(|operation| {
            if operation.intended_us % period_us == 0 {
                operation.outcome = Outcome::Refused(RefusalCause::Unavailable);
            }
        });
        let report = Report::build(&[history]).unwrap();
        let class = &report.phases[0].operations[0];
        assert_eq!((class.offered, class.refused), (20_000, 20_000_000 / period_us));
        assert_eq!((class.p50_ms, class.p99_ms), (10.0, if is_p99_finite { 10.0 } else { INFINITE_MS }));
        assert_eq!(report.is_objective_met, is_met);
        let error = report.check_objective().err().map(|error| error.to_string());
        assert_eq!(error.as_deref(), (!is_met).then_some("phase 1 misses the latency objective for read_room"));
    }
}

#[test]
fn traffic_is_reported_per_block() {
    let mut history = build_history(|_| {});
    let usage = &mut history.header.phase_usage[0];
    (usage.block_count, usage.slice_count) = (4, 10);
    usage.traffic.to_groups = ssc_types::PacketCounters { packet_count: 12, bytes: 8000 };
    let text = Report::build(&[history]).unwrap().to_string();
    assert!(text.contains("per block: 2.5 slices;") && text.contains("to_groups 3.0 (2.0)"), "{text}");
}

#[test]
fn invalid_run_also_names_its_missed_objective() {
    let history = build_history(|operation| (operation.send_lag_us, operation.latency_us) = (35_000, 900_000));
    let error = Report::build(&[history]).unwrap().check_objective().unwrap_err().to_string();
    assert!(error.contains("the run is invalid") && error.contains("misses the latency objective"), "{error}");
}

#[test]
fn one_unanswered_operation_fails_a_run_without_any_option() {
    for unanswered_count in [0, 1] {
        let history = build_history(|operation| {
            if operation.intended_us < 1000 * unanswered_count {
                operation.outcome = Outcome::Unanswered;
            }
        });
        let result = crate::print_report(&Report::build(&[history]).unwrap(), false, false);
        assert_eq!(result.is_ok(), unanswered_count == 0, "{result:?}");
    }
}

#[test]
fn report_names_the_errors_of_unanswered_operations() {
    let mut history = build_history(|_| {});
    history.header.unanswered_causes.insert("the retention period is over".into(), 2);
    let text = Report::build(&[history]).unwrap().to_string();
    assert!(text.contains("2 operations are unanswered: the retention period is over\n"), "{text}");
}

#[test]
fn shards_merge_and_one_lagging_generator_invalidates_the_run() {
    let mut histories = [build_history(|_| {}), build_history(|operation| operation.send_lag_us = 11_000)];
    for (index, history) in histories.iter_mut().enumerate() {
        (history.header.run.shard_count, history.header.shard_index) = (2, index as u32);
    }
    assert!(Report::build(&histories[..1]).unwrap().is_valid);
    let report = Report::build(&histories).unwrap();
    assert!(report.is_objective_met && report.check_objective().is_err());
    assert!(!report.is_valid && report.is_check_complete);
    assert_eq!((report.phases[0].offered_per_s, report.phases[0].replica_cpu_s), (2000.0, 2.0));
    assert_eq!((report.timeline.len(), report.timeline[3].completed), (20, 2000));
}

#[test]
fn missed_windows_cover_the_late_operations_of_all_shards() {
    let mut histories = [8_000_000, 9_000_000].map(|start_us| {
        build_history(|operation| {
            if (start_us..start_us + 1_000_000).contains(&operation.intended_us) {
                operation.latency_us = 300_000;
            }
        })
    });
    for (index, history) in histories.iter_mut().enumerate() {
        (history.header.run.shard_count, history.header.shard_index) = (2, index as u32);
    }
    // A window of 10,000 operations may contain 100 late ones, which is one step of one shard.
    assert_eq!(Report::build(&histories).unwrap().missed_windows_s, [[3.2, 9.9]]);
    assert!(Report::build(&[build_history(|_| {})]).unwrap().missed_windows_s.is_empty());
}

#[test]
fn recovery_is_measured_from_the_fault_or_from_the_repair_if_quorum_was_lost() {
    // Operations wait from 4 s to 7 s. The repair is at 6 s.
    for (failed_count, origin_s) in [(1, 4.0), (2, 6.0)] {
        let mut history = build_history(|operation| {
            if (4_000_000..7_000_000).contains(&operation.intended_us) {
                operation.latency_us = 7_010_000 - operation.intended_us;
            }
        });
        history.header.faults.push(FaultRecord {
            kind: FaultKind::Kill,
            scope: FaultScope::Leader,
            replicas: (0..failed_count).map(|member| ReplicaId { group: GroupId(0), member }).collect(),
            start_us: 4_000_000,
            injected_us: 4_000_000,
            repair_us: 6_000_000,
            serving_us: Some(6_500_000),
            sync: None,
        });
        let report = Report::build(&[history]).unwrap();
        let fault = &report.faults[0];
        // The window from 6.8 s is the first with at most 1% of its operations above 250 ms.
        assert!((fault.recovery_s.unwrap() - (6.8 - origin_s)).abs() < 1e-9, "{fault:?}");
        assert_eq!((fault.commit_gap_ms, fault.commit_resume_ms), (3001.0, Some(7010.0 - origin_s * 1000.0)));
        assert_eq!((report.violation_count, fault.serving_after_repair_s), (0, Some(0.5)));
    }
}

#[test]
fn operations_that_the_next_fault_delays_do_not_count_against_the_previous_one() {
    let mut history = build_history(|operation| {
        if (11_900_000..13_000_000).contains(&operation.intended_us) {
            operation.latency_us = 2_000_000;
        }
    });
    let build_fault = |start_us| FaultRecord {
        kind: FaultKind::Pause,
        scope: FaultScope::Leader,
        replicas: vec![ReplicaId { group: GroupId(0), member: 0 }],
        start_us,
        injected_us: start_us,
        repair_us: start_us + 1_000_000,
        serving_us: None,
        sync: None,
    };
    history.header.faults = [2_000_000, 12_000_000].map(build_fault).to_vec();
    let recovery_times_s = Report::build(&[history]).unwrap().faults.into_iter().map(|fault| fault.recovery_s);
    assert_eq!(recovery_times_s.collect::<Vec<_>>(), [Some(0.0), Some(1.0)]);
}
