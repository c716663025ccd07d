//! What a service keeps when it moves.

use serde::de::IgnoredAny;
use ssc_types::*;

use super::*;

const COUNTER: &[u8] = include_bytes!("../../../../../examples/modules/counter.wasm");

impl Cluster {
    pub fn submit_with_key(&mut self, call: &MethodCall, key: &str) -> RequestId {
        let mut request = self.build_request(Some(USER), Action::Update(call.clone()));
        let options = RequestOptions { delegation: None, idempotency_key: Some(key.parse().unwrap()) };
        request.authentication.as_mut().unwrap().options = Some(options.into());
        self.submit_request(self.route_name(call.service.as_str()), &request)
    }

    fn read_as_owner<T: serde::de::DeserializeOwned>(&mut self, action: Action) -> T {
        let id = self.submit_action(self.route_name(action.get_service().unwrap().as_str()), Some(OWNER), action);
        let RequestOutcome::Completed(CallOutcome::Replied(value)) = self.wait_for_outcome(id) else {
            panic!("no reply")
        };
        codec::decode(&value).unwrap()
    }

    fn read_events_and_log(&mut self, service: &str) -> (EventBatch, LogPage) {
        let authorization = build_call(service, AUTHORIZATION_METHOD, ());
        let grant: Grant =
            self.read_as_owner(Action::Subscribe(SubscriptionRequest { authorization, start_index: Some(0) }));
        let query = DiagnosticQuery::Log { service: service.parse().unwrap(), start_index: 0 };
        (grant.backlog, self.read_as_owner(Action::Diagnose(query)))
    }

    fn run_owner_command(&mut self, service: &str, command: Command) {
        let action = Action::Manage { service: service.parse().unwrap(), command };
        let id = self.submit_action(self.route_name(service), Some(OWNER), action);
        self.wait_for_reply::<IgnoredAny>(id);
    }
}

#[test]
fn service_keeps_its_records_events_log_and_keys_across_repeated_moves() {
    let mut cluster = Cluster::new(3, build_limits());
    let service = cluster.find_name(0, "dev/s");
    // Only the source has the modules.
    for wasm in [COUNTER, TEST_SERVICE] {
        cluster.run_owner_command(&service, Command::UploadModule(wasm.into()));
        let id = cluster.submit_forced_deploy(&service, Digest::hash_parts(Domain::Module, &[wasm]), ());
        cluster.wait_for_reply::<IgnoredAny>(id);
    }
    cluster.call_update::<IgnoredAny>(&service, "emit_events", ("event", 1, 5));
    cluster.run_update(&service, "append_and_fail", ("logged", false, true));
    cluster.call_update::<IgnoredAny>(&service, "send_one_way", ("dev/missing", "append"));
    cluster.call_update::<IgnoredAny>(&service, "set_timers", (60_000, false));
    let call = build_call(&service, "append", ("keyed",));
    let id = cluster.submit_with_key(&call, "key");
    let keyed_outcome = cluster.wait_for_outcome(id);
    cluster.run_owner_command(
        &service,
        Command::SetController { controller: Caller::User(get_operator()), is_controller: true },
    );
    cluster.run_owner_command(&service, Command::Pause);
    let (description, (events, log)) =
        (cluster.describe_moved_service(&service), cluster.read_events_and_log(&service));
    assert_eq!((events.events.len(), description.errors.discarded_error_count, log.entries.is_empty()), (5, 1, false));

    for destination in [1, 2, 0, 1] {
        cluster.move_service(&service, destination);
        assert_eq!(
            cluster.describe_moved_service(&service),
            ServiceDescription { group: GroupId(destination), ..description.clone() }
        );
        let (moved_events, moved_log) = cluster.read_events_and_log(&service);
        assert_eq!((&moved_events.events, &moved_log), (&events.events, &log));
        assert_eq!(moved_events.generation.service_id, events.generation.service_id);
        let id = cluster.submit_with_key(&call, "key");
        assert_eq!(cluster.wait_for_outcome(id), keyed_outcome);
    }
    let id = cluster.submit_action(GroupId(0), None, Action::Query(build_call(&service, "list_lines", ())));
    let range = build_scope(&service).compute_range();
    assert_eq!(cluster.wait_for_outcome(id), RequestOutcome::Moved(Route { group: GroupId(1), range }));

    cluster.run_owner_command(&service, Command::Resume);
    assert_eq!(cluster.list_lines(&service), ["keyed"]);
    cluster.drain_work();
    assert_eq!(cluster.list_lines(&service)[..2], ["keyed", "timer"]);
    cluster.time = cluster.time.add_ms(cluster.registry.limits.event_retention_ms);
    assert_eq!(cluster.read_events_and_log(&service).0.events, []);
    cluster.finish_move_test(&[service]);
}

#[test]
fn suspended_request_and_its_retries_in_every_group_get_one_outcome() {
    let (mut cluster, services) = Cluster::with_services(build_limits(), [0, 2]);
    let (call, mut ids) = (build_call(&services[0], "append_after_sleep", ("once", 20_000)), Vec::new());
    for destination in [1, 0, 1, 2] {
        ids.extend([cluster.submit_with_key(&call, "key"), cluster.submit_with_key(&call, "key")]);
        cluster.move_service(&services[0], destination);
    }
    ids.push(cluster.submit_with_key(&call, "key"));
    assert!(ids.iter().all(|id| !cluster.outcomes.contains_key(id)));
    ids.into_iter().for_each(|id| assert_eq!(cluster.wait_for_reply::<u64>(id), 1));
    assert_eq!(cluster.list_lines(&services[0]), ["once"]);
    cluster.finish_move_test(&services);
}

#[test]
fn writes_deletions_and_new_services_during_the_copy_arrive() {
    let (mut cluster, [service, replaced, other]) = Cluster::with_services(build_limits(), [0, 0, 1]);
    let (created, blob) = (cluster.find_name(0, "dev/created"), Bytes::from(vec![7; 1_000_000]));
    let mut scores = std::collections::BTreeMap::new();
    let mut write_scores = |cluster: &mut Cluster, round: u32| {
        let build_entry =
            |index: u32| (("x".repeat(99), (index * 7919 % 3000) as i32), (!index.is_multiple_of(5)).then_some(index));
        let entries = Vec::from_iter((round * 97..(round + 1) * 97).map(build_entry));
        if let RequestOutcome::Completed(_) = cluster.run_update(&service, "set_scores", (&entries,)) {
            scores.extend(entries);
        }
    };
    (0..30).for_each(|round| write_scores(&mut cluster, round));
    let order = build_order(MoveScope::Slots { first: 0, last: Slot::MAX }, 1);
    let status = cluster.start_move(GroupId(0), MoveOrder { max_bytes_per_second: 300_000, ..order });
    cluster.wait_for_move(&status, |status| status.copied_bytes > 0);
    cluster.call_update::<IgnoredAny>(&service, "replace_blob", (&blob,));
    cluster.submit_delete(&replaced);
    cluster.deploy_services(&[replaced.clone(), created.clone()], TEST_SERVICE, ("new",));
    let round_count = (30..).take_while(|round| {
        write_scores(&mut cluster, *round);
        !cluster.describe_move(&status).has_ended()
    });
    assert!(round_count.count() > 10);

    assert_eq!(cluster.describe_move(&status).service_count, 3);
    let expected_scores = Vec::from_iter(scores.into_iter().filter_map(|(key, value)| Some((key, value?))));
    assert!(
        cluster.call_query::<Vec<((String, i32), u32)>>(&service, "list_scores", (None::<String>,)) == expected_scores
    );
    assert!(cluster.call_update::<Option<Bytes>>(&service, "replace_blob", (Bytes::new(),)) == Some(blob));
    for name in [&replaced, &created] {
        assert_eq!(
            (cluster.route_name(name), cluster.call_query(name, "list_lines", ())),
            (GroupId(1), ["new".to_owned()])
        );
    }
    cluster.finish_move_test(&[service, replaced, created, other]);
}

#[test]
fn slots_move_in_batches_without_a_route_per_service() {
    let mut cluster = Cluster::new(3, Limits::default());
    let names = Vec::from_iter((0..2500).map(|index| cluster.find_name(0, &format!("dev/s{index}"))));
    cluster.deploy_services(&names, COUNTER, ());
    cluster.move_service(&names[0], 2);
    let status = cluster.start_move(GroupId(0), build_order(MoveScope::Slots { first: 0, last: 30_000 }, 1));
    let status = cluster.wait_for_move(&status, MoveStatus::has_ended);
    assert_eq!((status.phase, status.service_count), (MovePhase::Finished, 2499));
    cluster.drain_work();
    assert!(names.iter().enumerate().all(|(index, name)| cluster.route_name(name).0 == if index == 0 { 2 } else { 1 }));
    (0..3).for_each(|group| assert_eq!(cluster.count_keys(group, 0x60..0x61), 4));
    cluster.move_service(&names[0], 1);
    cluster.drain_work();
    (0..3).for_each(|group| assert_eq!(cluster.count_keys(group, 0x60..0x61), 2));
    cluster.is_recording = false;
    names.iter().for_each(|name| _ = cluster.submit_delete(name));
    cluster.finish_move_test(&[]);
}

#[test]
fn singly_moved_service_stays_when_its_slots_arrive_and_leave() {
    let (mut cluster, services) = Cluster::with_services(build_limits(), [0, 0, 1]);
    let move_slots = |cluster: &mut Cluster, source: u16| {
        let order = build_order(MoveScope::Slots { first: 0, last: Slot::MAX / 2 }, 1 - source);
        let status = cluster.start_move(GroupId(source), order);
        assert_eq!(cluster.wait_for_move(&status, MoveStatus::has_ended).phase, MovePhase::Finished);
        [0, 1].map(|index| cluster.route_name(&services[index]).0)
    };
    cluster.move_service(&services[0], 1);
    assert_eq!([0, 1, 0, 1].map(|source| move_slots(&mut cluster, source)), [[1, 1], [1, 0], [1, 1], [1, 0]]);
    // A move to the group of its slot ends that.
    cluster.move_service(&services[0], 0);
    assert_eq!([0, 1].map(|source| move_slots(&mut cluster, source)), [[1, 1], [0, 0]]);
    cluster.finish_move_test(&services);
}

#[test]
fn handoff_discards_only_the_staged_imports_of_its_names() {
    let (mut cluster, services) = Cluster::with_services(build_limits(), [0, 0, 1]);
    let (module, checksum) = (Digest::hash_parts(Domain::Module, &[TEST_SERVICE]), Digest::default());
    let plan =
        ImportPlan { module, formats: Default::default(), initial_checksum: checksum, checksum, may_replace: true };
    let names = [services[0].clone(), services[1].clone(), cluster.find_name(0, "dev/new")];
    for name in &names {
        let action = Action::Manage { service: name.parse().unwrap(), command: Command::StartImport(plan.clone()) };
        let id = cluster.submit_action(GroupId(0), Some(OWNER), action);
        assert_eq!(cluster.wait_for_reply::<ImportProgress>(id), ImportProgress::Staged(0));
    }
    // Each service and each import holds one reference.
    for (name, expected_count) in names.iter().zip([3, 1, 0]) {
        let status = cluster.start_move(GroupId(0), build_order(build_scope(name), 1));
        assert_eq!(cluster.wait_for_move(&status, MoveStatus::has_ended).phase, MovePhase::Finished);
        assert_eq!(cluster.list_group_modules(GroupId(0))[0].reference_count, expected_count);
    }
    cluster.finish_move_test(&services);
}

#[test]
fn move_does_not_restore_a_pin_that_the_destination_has_removed() {
    for has_module in [false, true] {
        let mut cluster = Cluster::new(2, build_limits());
        let module = Digest::hash_parts(Domain::Module, &[TEST_SERVICE]);
        let build_pin =
            |namespace: &str, is_pinned| Action::PinModule { module, namespace: namespace.into(), is_pinned };
        for group in 0..=u16::from(has_module) {
            for action in [Action::UploadModule(TEST_SERVICE.into()), build_pin("dev", true), build_pin("beryl", true)]
            {
                let id = cluster.submit_action(GroupId(group), Some(OWNER), action);
                cluster.wait_for_reply::<()>(id);
            }
        }
        // The same request has yet to reach the source.
        let id = cluster.submit_action(GroupId(1), Some(OWNER), build_pin("dev", false));
        cluster.wait_for_outcome(id);
        let status = cluster.start_move(GroupId(0), build_order(MoveScope::Slots { first: 0, last: Slot::MAX }, 1));
        assert_eq!(cluster.wait_for_move(&status, MoveStatus::has_ended).phase, MovePhase::Finished);
        assert_eq!(cluster.list_group_modules(GroupId(1))[0].pins, ["beryl"]);
        let id = cluster.submit_action(GroupId(1), Some(OWNER), build_pin("dev", true));
        cluster.wait_for_reply::<()>(id);
        assert_eq!(cluster.list_group_modules(GroupId(1))[0].pins, ["beryl", "dev"]);
        cluster.finish_move_test(&[]);
    }
}

#[test]
fn handoff_writes_no_record_per_timer_of_the_imports_that_it_discards() {
    const TIMER_COUNT: usize = 4096;
    let (mut cluster, services) = Cluster::with_services(Limits::default(), [0, 1]);
    let (module, checksum) = (Digest::hash_parts(Domain::Module, &[TEST_SERVICE]), Digest::default());
    let plan =
        ImportPlan { module, formats: Default::default(), initial_checksum: checksum, checksum, may_replace: false };
    let due_time = cluster.time.add_ms(3_600_000);
    let timer = || StateEntry::Timer { due_time, method: "append".parse().unwrap(), argument: Bytes::new() };
    let entries = codec::encode(&Vec::from_iter(std::iter::repeat_with(timer).take(TIMER_COUNT)));
    for index in 0..3 {
        let name = cluster.find_name(0, &format!("dev/import{index}"));
        cluster.call_command::<ImportProgress>(&name, Command::StartImport(plan.clone()));
        cluster.call_command::<()>(&name, Command::ImportPage { checksum, index: 0, entries: entries.clone() });
    }
    let scope = MoveScope::Slots { first: 0, last: cluster.registry.groups[1].first_slot - 1 };
    let status = cluster.start_move(GroupId(0), build_order(scope, 1));
    cluster.wait_for_handoff(&services[0]);
    assert!(cluster.groups[0].count_queue_entries("timers") > TIMER_COUNT as u64);
    assert_eq!(cluster.count_keys(0, 0x36..0x37), 0, "the handoff has scheduled discarded timers");
    assert_eq!(cluster.wait_for_move(&status, MoveStatus::has_ended).phase, MovePhase::Finished);
    cluster.finish_move_test(&services);
}
