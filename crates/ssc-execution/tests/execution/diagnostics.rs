//! Logs, the search for unfinished invocations, and aborts.

use serde::de::DeserializeOwned;
use ssc_types::*;

use crate::harness::*;

/// Logs as many lines as its argument has bytes, each "line". `fail` then aborts with "cause".
const LOGGER: &str = r#"(module
  (import "ssc" "get_argument" (func $get_argument (param i32 i32) (result i32)))
  (import "ssc" "log" (func $log (param i32 i32)))
  (import "ssc" "abort" (func $abort (param i32 i32)))
  (import "ssc" "reply" (func $reply (param i32 i32 i32)))
  (memory (export "memory") 1)
  (data (i32.const 0) "linecause\f6")
  (func $log_lines (local $count i32)
    (local.set $count (call $get_argument (i32.const 0) (i32.const 0)))
    (loop
      (call $log (i32.const 0) (i32.const 4))
      (br_if 0 (local.tee $count (i32.sub (local.get $count) (i32.const 1))))))
  (func (export "ssc_query_read") (export "ssc_update_write")
    (call $log_lines) (call $reply (i32.const 9) (i32.const 1) (i32.const 0)))
  (func (export "ssc_update_fail") (call $log_lines) (call $abort (i32.const 4) (i32.const 5))))"#;

fn run_query(cluster: &mut Cluster, group: GroupId, sender: PublicKey, query: DiagnosticQuery) -> RequestOutcome {
    let request = cluster.build_request(Some(sender), Action::Diagnose(query));
    cluster.run_request(group, &request)
}

#[track_caller]
fn decode_page<T: DeserializeOwned>(outcome: RequestOutcome) -> T {
    let RequestOutcome::Completed(CallOutcome::Replied(value)) = outcome else { panic!("no page: {outcome:?}") };
    codec::decode(&value).unwrap()
}

fn read_log(cluster: &mut Cluster, name: &str, start_index: u64) -> LogPage {
    let query = DiagnosticQuery::Log { service: name.parse().unwrap(), start_index };
    decode_page(run_query(cluster, cluster.route_name(name), OWNER, query))
}

/// Returns the reports of all pages, and the number of pages.
fn collect_pages(
    cluster: &mut Cluster,
    group: GroupId,
    build_query: impl Fn(Bytes) -> DiagnosticQuery,
) -> (Vec<InvocationReport>, usize) {
    let (mut reports, mut page_count, mut next_cursor) = (Vec::new(), 0, Some(Bytes::new()));
    while let Some(cursor) = next_cursor {
        let page: InvocationPage = decode_page(run_query(cluster, group, OWNER, build_query(cursor)));
        reports.extend(page.reports);
        (page_count, next_cursor) = (page_count + 1, page.next_cursor);
    }
    (reports, page_count)
}

pub fn list_invocations(cluster: &mut Cluster, name: &str) -> Vec<InvocationReport> {
    let build_query = |cursor| DiagnosticQuery::Invocations { service: name.parse().unwrap(), cursor };
    collect_pages(cluster, cluster.route_name(name), build_query).0
}

fn trace_origin(cluster: &mut Cluster, group: u16, origin: InvocationOrigin) -> (Vec<InvocationReport>, usize) {
    collect_pages(cluster, GroupId(group), |cursor| DiagnosticQuery::Trace { origins: vec![origin], cursor })
}

#[track_caller]
fn get_suspension(report: &InvocationReport) -> (u64, &[InvocationWait]) {
    let InvocationProgress::Suspended { id, waits, .. } = &report.progress else { panic!("{report:?}") };
    (*id, waits)
}

pub fn run_abort(cluster: &mut Cluster, sender: PublicKey, name: &str, invocation: u64) -> RequestOutcome {
    let request = cluster.build_request(Some(sender), Action::Abort { service: name.parse().unwrap(), invocation });
    cluster.run_request(cluster.route_name(name), &request)
}

fn count_log_records(cluster: &Cluster) -> usize {
    let mut record_count = 0;
    let mut count_record = |_: &[u8], _: &[u8]| {
        record_count += 1;
        std::ops::ControlFlow::Continue(())
    };
    cluster.groups[0]
        .replica
        .executor
        .get_tree()
        .scan(&[0x68], &[0x69], Direction::Forward, &mut count_record)
        .unwrap();
    record_count
}

#[test]
fn log_survives_a_trap_is_bounded_and_goes_with_its_service() {
    let (mut cluster, name) = (Cluster::new(1, build_limits()), "dev/logger");
    cluster.deploy_services(&[name.into()], wat::parse_str(LOGGER).unwrap().leak(), ());
    cluster.call_query::<()>(name, "read", ());
    assert_eq!(count_log_records(&cluster), 0, "a public query must not change the state");

    assert_eq!(expect_failure(&cluster.run_update(name, "fail", ())), (FailureReason::Trapped, false));
    let signed_query = cluster.submit_action(GroupId(0), Some(USER), Action::Query(build_call(name, "read", ())));
    cluster.wait_for_reply::<()>(signed_query);
    let lines = read_log(&mut cluster, name, 0).entries.into_iter().map(|entry| (entry.text, entry.is_failure));
    assert_eq!(Vec::from_iter(lines), [("line".into(), false), ("cause".into(), true), ("line".into(), false)]);

    // The argument has 2,000 bytes.
    let _ = cluster.run_update(name, "fail", "x".repeat(1997));
    let page = read_log(&mut cluster, name, 1);
    assert_eq!((page.start_index, page.entries.len() as u64), (2004 - MAX_LOG_LINE_COUNT, MAX_LOG_LINE_COUNT));
    assert_eq!(read_log(&mut cluster, name, 2003).entries, page.entries[511..]);
    assert!(page.entries[511].is_failure && read_log(&mut cluster, name, u64::MAX).entries.is_empty());
    assert_eq!(count_log_records(&cluster) as u64, MAX_LOG_LINE_COUNT + 1);

    cluster.submit_delete(name);
    cluster.drain_work();
    assert_eq!(count_log_records(&cluster), 0);
    cluster.finish_test();
}

#[test]
fn only_a_manager_reads_or_aborts_and_nobody_replays_a_read() {
    let (mut cluster, [name, other]) = Cluster::with_services(build_limits(), [0, 0]);
    let (group, service) = (GroupId(0), name.parse::<ServiceName>().unwrap());
    let request_id = cluster.submit_update(&name, "append_after_sleep", ("text", 1000));
    let id = get_suspension(&list_invocations(&mut cluster, &name)[0]).0;
    let log_query = DiagnosticQuery::Log { service: service.clone(), start_index: 0 };
    for query in [log_query.clone(), DiagnosticQuery::Invocations { service, cursor: Bytes::new() }] {
        assert_eq!(expect_rejection(&run_query(&mut cluster, group, USER, query)), RejectionReason::NotAuthorized);
    }
    let origins = vec![InvocationOrigin::Request(request_id)];
    let trace = DiagnosticQuery::Trace { origins: origins.clone(), cursor: Bytes::new() };
    let page: InvocationPage = decode_page(run_query(&mut cluster, group, USER, trace));
    assert_eq!(page, InvocationPage { unauthorized_origins: origins, ..Default::default() });
    assert_eq!(expect_rejection(&run_abort(&mut cluster, USER, &name, id)), RejectionReason::NotAuthorized);
    assert_eq!(expect_rejection(&run_abort(&mut cluster, OWNER, &other, id)), RejectionReason::InvalidRequest);

    // Neither a cursor nor its absence leads to the invocations of another service.
    for cursor in [&[][..], &[0x33], &[0xff; 9]] {
        let query = DiagnosticQuery::Invocations { service: other.parse().unwrap(), cursor: cursor.to_vec().into() };
        assert_eq!(decode_page::<InvocationPage>(run_query(&mut cluster, group, OWNER, query)), Default::default());
    }
    let oversized = DiagnosticQuery::Trace { origins: vec![InvocationOrigin::Timer; 65], cursor: Bytes::new() };
    assert_eq!(expect_rejection(&run_query(&mut cluster, group, OWNER, oversized)), RejectionReason::InvalidRequest);

    let request = cluster.build_request(Some(OWNER), Action::Diagnose(log_query));
    decode_page::<LogPage>(cluster.run_request(group, &request));
    assert_eq!(cluster.run_request(group, &request), RequestOutcome::Unknown(UnknownReason::Replayed));
    assert_eq!(cluster.wait_for_reply::<u64>(request_id), 1);
    cluster.finish_test();
}

#[test]
fn aborted_invocation_fails_once_and_its_open_call_keeps_its_credit_until_the_response() {
    let (mut cluster, [first, second, third]) = Cluster::with_services(build_limits(), [0, 1, 2]);
    cluster.groups[2].is_down = true;
    let request_id = cluster.submit_update(&first, "count_hops", ([&second, &third],));
    cluster.run_rounds(3);

    let root = trace_origin(&mut cluster, 0, InvocationOrigin::Request(request_id)).0.remove(0);
    let (invocation, &[InvocationWait::Call { handle, group: GroupId(1), .. }]) = get_suspension(&root) else {
        panic!("{root:?}")
    };
    let child =
        trace_origin(&mut cluster, 1, InvocationOrigin::Call { group: GroupId(0), invocation, handle }).0.remove(0);
    assert_eq!((child.service.as_str(), child.method.as_ref().unwrap().as_str()), (&*second, "count_hops"));
    let (id, [InvocationWait::Call { group: GroupId(2), unacknowledged: Some(call), .. }]) = get_suspension(&child)
    else {
        panic!("{child:?}")
    };
    assert_eq!(call.service.as_str(), third);

    decode_reply::<()>(&run_abort(&mut cluster, OWNER, &second, id));
    let reply = cluster.wait_for_reply::<Result<u32, ssc_sdk::CallError>>(request_id);
    let Err(ssc_sdk::CallError::Failed(failure)) = reply else { panic!("{reply:?}") };
    assert_eq!((failure.reason, failure.has_committed), (ssc_sdk::FailureReason::Aborted, true));
    assert_eq!(expect_rejection(&run_abort(&mut cluster, OWNER, &second, id)), RejectionReason::InvalidRequest);
    assert_eq!(list_invocations(&mut cluster, &second), []);
    assert_eq!(read_log(&mut cluster, &second, 0).entries[0].text, failure.message);
    assert_eq!([0, 1].map(|group| cluster.groups[group].statistics.open_call_count), [0, 1]);

    cluster.groups[2].is_down = false;
    cluster.drain_work();
    assert!(!cluster.outcomes.contains_key(&request_id), "the request has a second outcome");
    cluster.finish_test();
}

#[test]
fn abort_releases_sleeps_and_waits_for_credit() {
    let limits = Limits { max_service_timer_count: 1, callee_credit_count: 8, ..build_limits() };
    let (mut cluster, [name, peer]) = Cluster::with_services(limits, [0, 1]);
    cluster.groups[1].is_down = true;
    let sleeper = cluster.submit_update(&name, "append_after_sleep", ("aborted", 3_000_000));
    let waiter = cluster.submit_update(&name, "send_with_credit", (&peer, 100));
    let reports = list_invocations(&mut cluster, &name);
    let suspensions = Vec::from_iter(reports.iter().map(get_suspension));
    assert!(matches!(suspensions[..], [(_, [InvocationWait::Sleep { .. }]), (_, [InvocationWait::Credit { .. }])]));
    for ((id, _), request_id) in suspensions.into_iter().zip([sleeper, waiter]) {
        decode_reply::<()>(&run_abort(&mut cluster, OWNER, &name, id));
        assert_eq!(expect_failure(&cluster.wait_for_outcome(request_id)), (FailureReason::Aborted, true));
    }
    let sent_count = cluster.groups[0].statistics.open_call_count;
    assert_eq!(cluster.call_update::<u64>(&name, "append_after_sleep", ("the only timer", 0)), 1);
    cluster.groups[1].is_down = false;
    cluster.drain_work();
    assert!(sent_count > 0 && cluster.list_lines(&peer).len() as u64 == sent_count);
    cluster.finish_test();
}

#[test]
fn trace_finds_a_queued_request_and_not_one_that_has_left_its_segment() {
    let (mut cluster, [name]) = Cluster::with_services(Limits { max_block_fuel: 1, ..build_limits() }, [0]);
    let ids = Vec::from_iter((0..8).map(|index| cluster.submit_update(&name, "append", (index.to_string(),))));
    cluster.run_rounds(2);
    let report = trace_origin(&mut cluster, 0, InvocationOrigin::Request(ids[7])).0.remove(0);
    assert!(
        matches!(report.progress, InvocationProgress::Queued { accepted_time: Some(_), is_paused: false }),
        "{report:?}"
    );
    assert_eq!((report.service.as_str(), report.method.unwrap().as_str()), (&*name, "append"));
    assert_eq!(trace_origin(&mut cluster, 0, InvocationOrigin::Request(ids[1])).0, []);
    cluster.finish_test();
}

#[test]
fn trace_finds_calls_to_a_paused_service_in_its_queue_record_and_in_segments() {
    let (mut cluster, [name, peer]) = Cluster::with_services(build_limits(), [0, 0]);
    let pause_action = |command| Action::Manage { service: peer.parse().unwrap(), command };
    cluster.submit_action(GroupId(0), Some(OWNER), pause_action(Command::Pause));
    for call_count in 1..=3 {
        cluster.run_rounds(1);
        cluster.submit_update(&name, "count_hops", ([&peer],));
        let callers = list_invocations(&mut cluster, &name);
        assert_eq!(callers.len(), call_count);
        for caller in callers {
            let origin = InvocationOrigin::Call { group: GroupId(0), invocation: get_suspension(&caller).0, handle: 1 };
            let reports = trace_origin(&mut cluster, 0, origin).0;
            let expected = (&*peer, &InvocationProgress::Queued { accepted_time: None, is_paused: true });
            assert_eq!(
                Vec::from_iter(reports.iter().map(|report| (report.service.as_str(), &report.progress))),
                [expected]
            );
        }
    }
    cluster.submit_action(GroupId(0), Some(OWNER), pause_action(Command::Resume));
    cluster.finish_test();
}

#[test]
fn searches_continue_across_pages() {
    let (mut cluster, [name]) = Cluster::with_services(Limits::default(), [0]);
    let ids = Vec::from_iter((0..6000).map(|_| cluster.submit_update(&name, "append_after_sleep", ("", 60_000))));
    cluster.run_rounds(10);
    let (reports, page_count) = trace_origin(&mut cluster, 0, InvocationOrigin::Request(ids[5999]));
    assert!(reports.len() == 1 && page_count > 1, "{reports:?} in {page_count} pages");
    let origins = list_invocations(&mut cluster, &name).into_iter().map(|report| report.origin);
    assert!(origins.eq(ids.into_iter().map(InvocationOrigin::Request)));
}

#[test]
fn trace_cursor_names_no_service() {
    let mut cluster = Cluster::new(1, Limits { max_block_fuel: 1, ..Limits::default() });
    let ids = Vec::from_iter((0..9000).map(|index| cluster.submit_update(&format!("dev/secret{index}"), "append", ())));
    cluster.run_rounds(1);
    let query = DiagnosticQuery::Trace { origins: vec![InvocationOrigin::Timer], cursor: Bytes::new() };
    let cursor = decode_page::<InvocationPage>(run_query(&mut cluster, GroupId(0), USER, query)).next_cursor.unwrap();
    assert!(cursor[0] == 0x31 && !String::from_utf8_lossy(&cursor).contains("secret"), "{cursor:?}");
    for id in &ids[8990..] {
        assert_eq!(trace_origin(&mut cluster, 0, InvocationOrigin::Request(*id)).0.len(), 1);
    }
}

#[test]
fn failed_requests_do_not_overwrite_the_record_of_an_abort() {
    let (mut cluster, [name, _]) = Cluster::with_services(build_limits(), [0, 1]);
    let mut expected_entries = Vec::new();
    for destination in [1, 0] {
        cluster.submit_update(&name, "append_after_sleep", ("text", 600_000));
        let id = get_suspension(&list_invocations(&mut cluster, &name)[0]).0;
        decode_reply::<()>(&run_abort(&mut cluster, OWNER, &name, id));
        let page = read_log(&mut cluster, &name, 0);
        let abort_index = page.start_index + page.entries.len() as u64 - 1;
        expected_entries.push((abort_index, page.entries.last().unwrap().clone()));
        for _ in 0..MAX_LOG_LINE_COUNT {
            cluster.submit_update(&name, "append_and_fail", ("text", false, true));
        }
        cluster.drain_work();
        cluster.move_service(&name, destination);
        assert!(read_log(&mut cluster, &name, 0).start_index > abort_index);
        let (group, query) = (GroupId(destination), DiagnosticQuery::AuditLog { service: name.parse().unwrap() });
        assert_eq!(
            expect_rejection(&run_query(&mut cluster, group, USER, query.clone())),
            RejectionReason::NotAuthorized
        );
        assert_eq!(decode_page::<AuditLog>(run_query(&mut cluster, group, OWNER, query)).entries, expected_entries);
    }
    assert!(expected_entries.iter().all(|(_, entry)| entry.text.contains(&format!("aborted by key {OWNER}"))));
    cluster.submit_delete(&name);
    cluster.drain_work();
    assert_eq!(count_log_records(&cluster), 0);
    cluster.finish_test();
}
