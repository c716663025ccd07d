//! The faults that the end-to-end tests cannot produce cheaply.

use ssc_types::{ProcessUsage, ReplicaDetails, ReplicaId, StreamStatus, Timestamp};

use super::*;
use crate::health::list_streams;

fn build_replica(group: u16, member: u8) -> ReplicaDetails {
    let status = ReplicaStatus {
        member_count: 4,
        awaited_members: Vec::new(),
        replica: ReplicaId { group: GroupId(group), member },
        phase: ReplicaPhase::Serving,
        epoch: 0,
        view: 0,
        leader: 0,
        height: 7,
        block_time: Timestamp(1000),
        clock: Default::default(),
        time: Timestamp(1000),
        checkpoint_height: 0,
        connected_peers: (0..4).filter(|peer| *peer != member).collect(),
        broken_streams: Vec::new(),
        state_bytes: 0,
        sync: None,
        registry_version: 1,
        protocol_version: 1,
    };
    let process = ProcessUsage { disk_total_bytes: 100, disk_available_bytes: 50, ..Default::default() };
    ReplicaDetails { process, ..status.into() }
}

/// Returns the problems of two groups of 4, after `change` has seen each member of group 0.
fn diagnose_cluster(change: impl Fn(u8, &mut ReplicaDetails)) -> Vec<String> {
    let build_report = |group, member| {
        let mut details = build_replica(group, member);
        if group == 0 {
            change(member, &mut details);
        }
        let (replica, status) = (format!("{group}.{member}"), Some(details.status.clone()));
        let clock_offset_ms = details.status.time.0 as i64 - 1000;
        ReplicaReport {
            replica,
            address: "a:1".into(),
            status,
            details: Some(details.into()),
            key_file: None,
            error: None,
            is_at_client_limit: false,
            executed_headers: Vec::new(),
            clock_offset_ms,
        }
    };
    let groups = [0, 1]
        .map(|group| GroupReport::new(GroupId(group), 3, (0..4).map(|member| build_report(group, member)).collect()));
    list_problems(&groups, &list_streams(&groups, 3000), &Limits::default()).iter().map(Problem::to_string).collect()
}

#[track_caller]
fn assert_first_problem(expected_text: &str, change: impl Fn(u8, &mut ReplicaDetails)) {
    let problems = diagnose_cluster(change);
    assert!(problems.first().is_some_and(|problem| problem.contains(expected_text)), "{problems:#?}");
}

#[test]
fn repeated_block_is_reported() {
    assert_first_problem("replica 0.2 needed a second execution", |member, details| {
        details.queues.push(QueueStatus::from_count(QueueStatus::REPEATED_BLOCKS, (member == 2).into()));
    });
}

#[test]
fn healthy_cluster_has_no_problem() {
    assert_eq!(diagnose_cluster(|_, _| {}), [""; 0]);
}

#[test]
fn quorum_is_unknown_if_a_serving_member_is_connected_to_the_unreachable_ones() {
    for (connected_peers, expected) in [(vec![1, 2], None), (vec![1], Some(false))] {
        let status = ReplicaStatus { connected_peers, ..build_replica(0, 0).status };
        let replicas = [Some(status), None, None, None].map(|status| ReplicaReport { status, ..Default::default() });
        assert_eq!(GroupReport::new(GroupId(0), 3, replicas.into()).has_quorum, expected);
    }
}

#[test]
fn each_cause_of_a_lost_quorum_is_named() {
    let set_phases = |phase| {
        move |member, details: &mut ReplicaDetails| {
            details.status.phase = if member < 2 { phase } else { ReplicaPhase::NoQuorum };
        }
    };
    assert_first_problem(
        "2 replicas have lost their safety record, more than f = 1",
        set_phases(ReplicaPhase::Recovering),
    );
    assert_first_problem("2 of 4 replicas are up to date", set_phases(ReplicaPhase::Syncing));
    assert_first_problem("Restore 1 of replicas 0.0 and 0.1", set_phases(ReplicaPhase::Diverged));
    assert_first_problem("connected but certify no blocks", set_phases(ReplicaPhase::NoQuorum));
    assert_first_problem("too few are connected to each other", |member, details| {
        (details.status.phase, details.status.connected_peers) = (ReplicaPhase::NoQuorum, vec![member ^ 1]);
    });
}

#[test]
fn faults_of_a_serving_group_are_named() {
    assert_first_problem("loses its quorum at the next failure: 3 of 4", |member, details| {
        details.status.time = Timestamp(if member == 3 { 21_000 } else { 1000 })
    });
    assert_first_problem("group 0 has certified no block for 40 s", |_, details| {
        details.status.time = Timestamp(41_000)
    });
    assert_first_problem("replica 0.0 has a clock that differs by +2.0 s", |_, details| {
        details.status.time = Timestamp(3000)
    });
    assert_first_problem("clocks of group 0 stepped by -60 s", |_, details| {
        details.status.clock.recent_step_ms = -60_000
    });
    assert_first_problem("block time differs from them by -60 s", |_, details| {
        (details.status.time, details.status.clock.block_time_offset_ms) = (Timestamp(61_000), -60_000)
    });
    assert_first_problem("disk that is 95% full", |_, details| {
        (details.process.disk_available_bytes, details.disk_required_bytes, details.disk_capacity_bytes) = (5, 10, 20)
    });
    assert!(diagnose_cluster(|_, details| details.process.disk_available_bytes = 5).is_empty());
    assert_first_problem("needs 110% of its disk space, and refuses", |_, details| {
        (details.disk_required_bytes, details.disk_capacity_bytes) = (11, 10)
    });
    for phase in [ReplicaPhase::Syncing, ReplicaPhase::CatchingUp] {
        let problems = diagnose_cluster(|member, details| {
            let rates = ssc_types::SyncRates { own_bytes_per_s: 10_000_000, group_bytes_per_s: 45_000_000 };
            details.status.sync =
                Some(ssc_types::SyncProgress { insufficient_rates: Some(rates), ..Default::default() });
            details.status.phase = if member == 3 { phase } else { details.status.phase };
        });
        assert!(problems[1].contains("it stores 10.0 MB/s, and each member writes 45.0 MB/s"), "{problems:?}");
    }
    assert_first_problem("awaits next member 0.2", |_, details| details.status.awaited_members = vec![2]);
    assert_first_problem("at most 40% of its request limit", |_, details| details.admission_percent = 40);
    assert_first_problem("100% of group_storage_bytes", |_, details| details.storage_bytes = 1 << 40);
    assert_first_problem("replica 0.0 has no connection to replica 0.3", |_, details| {
        details.status.connected_peers.retain(|peer| *peer != 3);
    });
}

#[test]
fn streams_come_from_the_median_replica_and_invalid_peers_are_ignored() {
    let build_stream = |peer| StreamStatus {
        peer: GroupId(peer),
        generation: 0,
        sent_count: 9,
        acknowledged_count: 4,
        inducted_count: 0,
        lag_ms: 8000,
        refuses_calls: true,
        unsettled_move_count: 1,
    };
    assert_first_problem("streams to group 1 from group 0 are stalled: both ends have a quorum", |_, details| {
        details.streams = vec![build_stream(1), build_stream(999)];
    });
    let problems = diagnose_cluster(|member, details| {
        if member == 0 {
            (details.status.height, details.streams) = (u64::MAX, vec![build_stream(1)]);
        }
    });
    assert_eq!(problems, [""; 0]);
}

#[test]
fn a_broken_stream_counts_once_f_plus_one_members_report_it() {
    let stream =
        ssc_types::BrokenStream { peer: GroupId(1), fault: ssc_types::StreamFault::PeerRollback, generation: 0 };
    let report_below = |end_member: u8| {
        move |member: u8, details: &mut ReplicaDetails| {
            details.status.broken_streams = if member < end_member { vec![stream; 2] } else { Vec::new() };
        }
    };
    assert_eq!(diagnose_cluster(report_below(1)), [""; 0]);
    assert_first_problem("critical: streams between group 1 and group 0 are broken: group 1 was", report_below(2));
}

#[test]
fn source_with_several_stalled_streams_is_one_problem() {
    let groups = [0, 1, 2].map(|group| GroupReport::new(GroupId(group), 0, Vec::new()));
    let streams = [1, 2].map(|destination| StreamReport {
        source: GroupId(0),
        destination: GroupId(destination),
        sent_count: 1,
        inducted_count: None,
        backlog: 1,
        lag_ms: 4000,
        is_stalled: true,
        is_broken: false,
        refuses_calls: false,
        unsettled_move_count: 1,
    });
    let [problem] = &diagnose_streams(&groups, &streams)[..] else { panic!("expected one problem") };
    assert!(problem.message.starts_with("streams from group 0 to groups 1 and 2 are stalled"), "{problem}");
    let [problem] = &diagnose_unsettled_moves(&streams)[..] else { panic!("expected one problem") };
    assert!(problem.message.starts_with("moves to group 0 are unsettled and wait for groups 1 and 2"), "{problem}");
}

#[test]
fn long_lists_are_abbreviated() {
    assert_eq!(format_list("group", 0..142), "groups 0, 1, 2, 3, 4, 5, 6, 7 and 134 more");
}

#[test]
fn one_member_does_not_decide_the_lag_of_a_stream() {
    for (wrong_member, lag_ms, wrong_lag_ms) in (0..4).flat_map(|member| [(member, 50, 3_600_000), (member, 9000, 0)]) {
        let problems = diagnose_cluster(|member, details| {
            details.streams = vec![ssc_types::StreamStatus {
                peer: GroupId(1),
                generation: 0,
                sent_count: 1,
                acknowledged_count: 0,
                inducted_count: 0,
                lag_ms: if member == wrong_member { wrong_lag_ms } else { lag_ms },
                refuses_calls: false,
                unsettled_move_count: 1,
            }];
        });
        assert_eq!(problems.is_empty(), lag_ms < 3000, "member {wrong_member}: {problems:?}");
    }
}
