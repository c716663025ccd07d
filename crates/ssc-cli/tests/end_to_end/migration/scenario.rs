//! Leaves every kind of unfinished work in a cluster of an old release, and checks that the current one completes it.

use std::fs;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use ssc_client::{PreparedRequest, build_call, decode_cbor, verify_replies};
use ssc_types::{
    Action, Bytes, Command, Digest, GroupId, ImportPlan, Inspection, Provenance, ServiceName, SnapshotDescription,
    SnapshotPage, StateEntry, codec, extend_export_checksum,
};

use super::old_cluster::{OldCluster, Receipt, Release, VERSION_1};
use super::run_shell;
use crate::clock::install_clock_offset;
use crate::harness::{Cluster, Process, Service, TEST_MODULE, wait_until};
use crate::hosts::Hosts;

/// Longer than the retention of idempotency keys from version 2 on, which must not count it.
const OUTAGE_S: i64 = 48 * 3600;
const FAN_OUT_COUNT: usize = 100;
/// The old release is killed before a timer or a sleep of this duration is due.
const DELAY_MS: u64 = 20_000;

/// What a client of the old release has kept.
#[derive(Serialize, Deserialize)]
struct ClientState {
    small_outcome: Receipt,
    large_outcome: Receipt,
    snapshot_id: u64,
    snapshot_time: ssc_types::Timestamp,
    /// The storage in that snapshot, which is also the staged page of the import.
    snapshot_entries: Bytes,
}

struct Services<'a> {
    counters: [Service<'a>; 2],
    /// In group 0. It has the events, the log, the timers and the fan-outs.
    caller: Service<'a>,
    /// One callee of the fan-outs in each group.
    callees: [Service<'a>; 2],
    paused: Service<'a>,
    exported: Service<'a>,
    imported: Service<'a>,
    deleted: Service<'a>,
    /// It has moved to group 1.
    moved: Service<'a>,
    /// It has moved to group 1 while it awaited `paused`, so the response passes a relay.
    relayed: Service<'a>,
    /// It awaits `paused` on a module that an upgrade has replaced.
    replaced: Service<'a>,
}

impl<'a> Services<'a> {
    fn open(cluster: &'a Cluster) -> Self {
        Self {
            counters: [0, 1].map(|group| cluster.open_service("counter", group)),
            caller: cluster.open_service("caller", 0),
            callees: [0, 1].map(|group| cluster.open_service("callee", group)),
            paused: cluster.open_service("paused", 1),
            exported: cluster.open_service("exported", 1),
            imported: cluster.open_service("imported", 1),
            deleted: cluster.open_service("deleted", 0),
            moved: cluster.open_service("moved", 0),
            relayed: cluster.open_service("relayed", 0),
            replaced: cluster.open_service("replaced", 0),
        }
    }
}

fn parse_name(service: &Service) -> ServiceName {
    service.name.parse().unwrap()
}

pub fn build_update(service: &Service, method: &str, argument: &impl serde::Serialize) -> Action {
    Action::Update(build_call(&service.name, method, argument).unwrap())
}

/// Deploys the modules of the released commit, which the old SDK built.
pub fn deploy_services(release: Release, cluster: &Cluster) {
    ["counter", "test-service"].iter().for_each(|name| release.write_module(cluster, name));
    let Services { counters, caller, callees, paused, exported, deleted, .. } = Services::open(cluster);
    let registry = cluster.load_registry();
    let create_service = |service: Service, module: &str| {
        // A growth changes the group to which the name hashes.
        let group = registry.route_service(&parse_name(&service));
        let option = if release == VERSION_1 { String::new() } else { format!(" --group {group}") };
        release.run_line(cluster, &format!("service create {} {module}.wasm{option}", service.name));
    };
    counters.into_iter().for_each(|service| create_service(service, "counter"));
    callees
        .into_iter()
        .chain([caller, paused, exported, deleted])
        .for_each(|service| create_service(service, "test-service"));
}

fn write_retained_state(old: &OldCluster, services: &Services) -> ClientState {
    let (cluster, Services { counters, caller, callees, exported, imported, deleted, .. }) =
        (&old.hosts.cluster, services);
    let release = old.release;
    let small_outcome = old.run_action(1, build_update(&counters[1], "add", &(50,)));
    old.run_action(1, build_update(&callees[1], "replace_blob", &(Bytes::from(vec![7; 2000]),)));
    let large_outcome = old.run_action(1, build_update(&callees[1], "replace_blob", &(Bytes::new(),)));
    old.run_action(0, build_update(caller, "emit_events", &("old event", 1, 2)));
    release
        .build_command(cluster, &format!("call {} append_and_fail [\"old-panic\",false,true]", caller.name))
        .output()
        .unwrap();
    old.run_action(0, build_update(deleted, "set_numbers", &(Vec::from_iter(0..1000), 1)));
    // Their erasure takes several blocks.
    (0..80).for_each(|_| drop(old.run_action(0, build_update(deleted, "emit_events", &("erased", 1, 200)))));
    let controller = release.run_line(cluster, "key generate .ssc/controller.key")["public_key"].take();
    release.run_line(cluster, &format!("service add-controller {} {}", caller.name, controller.as_str().unwrap()));

    old.run_action(1, build_update(exported, "append", &("before the snapshot",)));
    old.run_action(1, build_update(exported, "replace_blob", &(Bytes::from(vec![7; 9000]),)));
    release.run_line(cluster, &format!("service export {} .ssc/old.export", exported.name));
    let manage = |service, command| old.run_action(1, Action::Manage { service: parse_name(service), command });
    let snapshot = manage(exported, Command::StartExport { allows_incomplete: false });
    let SnapshotDescription { id, time, module, formats, .. } = decode_cbor(snapshot.get_reply()).unwrap();
    let read_page = |cursor| -> SnapshotPage {
        let inspection = Inspection::ReadSnapshot { service: parse_name(exported), id, cursor };
        decode_cbor(old.run_action(1, Action::Inspect(inspection)).get_reply()).unwrap()
    };
    let pages = std::iter::successors(Some(read_page(Bytes::new())), |page| page.next.clone().map(read_page));
    let decode_page = |page: SnapshotPage| codec::decode::<Vec<StateEntry>>(&page.entries).unwrap();
    let entries = codec::encode(&Vec::from_iter(pages.flat_map(decode_page)));
    release
        .run_line(cluster, &format!("call {} append [\"after-the-snapshot\"] --idempotency-key late", exported.name));
    old.run_action(1, build_update(exported, "replace_blob", &(Bytes::new(),)));
    let (initial_checksum, checksum) = (Digest::default(), extend_export_checksum(&Digest::default(), &entries));
    manage(
        imported,
        Command::StartImport(ImportPlan { module, formats, initial_checksum, checksum, may_replace: false }),
    );
    manage(imported, Command::ImportPage { checksum, index: 0, entries: entries.clone() });
    ClientState { small_outcome, large_outcome, snapshot_id: id, snapshot_time: time, snapshot_entries: entries }
}

fn write_state_before_outage(release: Release, adds_group: bool) -> Hosts {
    let mut hosts = OldCluster::write_files(release);
    install_clock_offset(&mut hosts.cluster, -OUTAGE_S);
    let old = OldCluster::start(release, hosts);
    let run = |line: String| release.run_line(&old.hosts.cluster, &line);
    if adds_group {
        run("cluster grow --groups 3".into());
        old.hosts.cluster.reserve_added_ports(2);
    }
    deploy_services(release, &old.hosts.cluster);
    let Services { counters, moved, .. } = Services::open(&old.hosts.cluster);
    run(format!("call {} add [100] --idempotency-key first", counters[0].name));
    if release != VERSION_1 {
        run(format!("service create {} counter.wasm --group {}", moved.name, if adds_group { 2 } else { 0 }));
        run(format!("call {} add [5] --idempotency-key moved", moved.name));
        run(format!("service move {} --group 1", moved.name));
    }
    let mut hosts = old.kill_processes();
    hosts.cluster.dev_environment.clear();
    hosts
}

/// Returns the keyed call with which `service` awaits `callee`.
fn build_hop_line(service: &Service, callee: &Service) -> String {
    format!(
        "call {} count_hops [[\"{}\"]] --idempotency-key {}",
        service.name,
        callee.name,
        callee.name.replace('/', "-")
    )
}

fn move_and_upgrade_suspended_services(
    old: &OldCluster,
    Services { caller, callees, paused, relayed, replaced, .. }: &Services,
) {
    let (release, cluster) = (old.release, &old.hosts.cluster);
    let run = |line: String| release.run_line(cluster, &line);
    for (index, service) in [relayed, replaced].into_iter().enumerate() {
        run(format!("service create {} test-service.wasm --group 0", service.name));
        let _caller = Process::spawn(&mut release.build_command(cluster, &build_hop_line(service, paused)));
        wait_until("the call is queued", || {
            run(format!("service describe {}", paused.name))["queued_call_count"] == FAN_OUT_COUNT + index + 1
        });
    }
    // A custom section gives the module another digest.
    run_shell(cluster, "{ cat test-service.wasm; printf '\\0\\2\\0\\0'; } >rebuilt.wasm");
    run(format!("deploy {} rebuilt.wasm", replaced.name));
    run(format!("service move {} --group 1", relayed.name));
    // These calls follow the fences of the move.
    for (source, destination) in [(relayed, caller), (caller, relayed), (relayed, &callees[1]), (&callees[0], relayed)]
    {
        run(build_hop_line(source, destination));
    }
}

/// Returns a killed cluster in which replica 0.3 is behind, replica 1.3 is empty, and group 0 is in epoch 1.
///
/// From version 2 on, a service has moved to group 1. With `adds_group`, it has started in the added group 2.
pub fn write_scenario(release: Release, adds_group: bool) -> Hosts {
    let old = OldCluster::start(release, write_state_before_outage(release, adds_group));
    let (cluster, mut connections) = (&old.hosts.cluster, Vec::new());
    release.run_line(cluster, "registry rotate-key 0");
    let services = Services::open(cluster);
    fs::write(cluster.get_path(".ssc/client-state"), codec::encode(&write_retained_state(&old, &services))).unwrap();
    let Services { counters, caller, callees, paused, deleted, .. } = &services;
    let describe = |service: &Service| release.run_line(cluster, &format!("service describe {}", service.name));

    cluster.kill_replicas(3..4);
    release.run_line(cluster, &format!("service pause {}", paused.name));
    let mut start_update = |action| connections.push(old.send_request(&old.sign_request(0, action)).unwrap());
    start_update(build_update(caller, "append_to_all", &([paused.name.as_str()], FAN_OUT_COUNT)));
    wait_until("the calls are queued", || describe(paused)["queued_call_count"] == FAN_OUT_COUNT);
    if release != VERSION_1 {
        move_and_upgrade_suspended_services(&old, &services);
    }
    release.run_line(cluster, &format!("service pause {}", callees[0].name));
    cluster.kill_replicas(4..8);
    start_update(build_update(caller, "append_to_all", &([callees[0].name.as_str(), &callees[1].name], FAN_OUT_COUNT)));
    let move_line = format!("call {} move_to [\"{}\",30] --idempotency-key move", counters[0].name, counters[1].name);
    let _mover = Process::spawn(&mut release.build_command(cluster, &move_line));
    wait_until("the calls are sent", || {
        release.run_line(cluster, &format!("query {} get_count", counters[0].name))["reply"] == 70
            && describe(&callees[0])["queued_call_count"] == FAN_OUT_COUNT
    });
    release.run_line(cluster, &format!("service resume {}", callees[0].name));
    start_update(build_update(caller, "sleep_with_result", &(&callees[0].name, "list_lines", DELAY_MS)));
    start_update(build_update(caller, "append_after_sleep", &("after the sleep", DELAY_MS)));
    old.run_action(0, build_update(caller, "set_timers", &(DELAY_MS, false)));
    wait_until("the sleeps have started", || describe(caller)["timer_count"] == 4);
    old.run_action(0, Action::Delete(parse_name(deleted)));
    old.run_action(0, build_update(&counters[0], "add", &(1,)));
    let hosts = old.kill_processes();
    run_shell(&hosts.cluster, "rm -r .ssc/data/1.3 .ssc/logs/* .ssc/gateway.url");
    hosts
}

/// Checks the upgraded and running `cluster`.
pub fn check_scenario(release: Release, cluster: &Cluster) {
    let services = Services::open(cluster);
    let Services { counters, caller, callees, paused, deleted, .. } = &services;
    let run = |line: String| cluster.run_line(&line);

    // Calls that were in a stream or a queue run once, in order, and their callers resume.
    let expected_lines = Vec::from_iter((0..FAN_OUT_COUNT).map(|index| index.to_string()));
    let move_line = format!("call {} move_to [\"{}\",30] --idempotency-key move", counters[0].name, counters[1].name);
    assert_eq!(run(move_line).parse_json(0)["reply"], json!({ "Ok": 80 }));
    assert_eq!(run(format!("service describe {}", paused.name)).parse_json(0)["state"], "paused");
    run(format!("service resume {}", paused.name)).parse_json(0);
    wait_until("all invocations and timers finish", || {
        let description = run(format!("service describe {}", caller.name)).parse_json(0);
        description["suspended_bytes"] == 0 && description["timer_count"] == 0
    });
    for service in callees.iter().chain([paused]) {
        assert_eq!(service.list_lines(), expected_lines);
    }
    let lines = caller.list_lines();
    assert!(
        lines.len() == 3 && ["after the sleep", "timer"].iter().all(|line| lines.contains(&line.to_string())),
        "{lines:?}"
    );

    assert_eq!(run(format!("call {} add [100] --idempotency-key first", counters[0].name)).parse_json(0)["reply"], 100);
    assert_eq!(counters.each_ref().map(|counter| counter.query("get_count", json!([]))), [71, 80]);
    assert_eq!(caller.call("emit_events", json!(["new event", 1, 1])), 2);
    let events = run(format!("subscribe {} --from 0 --count 3", caller.name)).stdout;
    assert_eq!(["old event", "new event"].map(|text| events.matches(text).count()), [2, 1], "{events}");
    assert!(run(format!("logs {}", caller.name)).stdout.contains("old-panic"));
    assert_eq!(deleted.run("query", "get_count", json!([])).exit_code, Some(4));
    assert!(run("service list --key .ssc/controller.key".into()).stdout.contains(&caller.name));
    check_client_state(release, cluster, &services);
    if release != VERSION_1 {
        let name = &services.moved.name;
        assert_eq!(run(format!("service describe {name}")).parse_json(0)["group"], 1);
        for service in [&services.relayed, &services.replaced] {
            assert_eq!(run(build_hop_line(service, paused)).parse_json(0)["reply"], json!({ "Ok": 1 }));
        }
        assert_eq!(run(format!("call {name} add [5] --idempotency-key moved")).parse_json(0)["reply"], 5);
    }

    // The stored formats admit an upgrade, and the members can still generate a key. An undeclared module does not show all
    // of its signatures.
    let option = (release.version < 4).then_some("--break-interface");
    cluster
        .run(&Vec::from_iter(["deploy", &caller.name, TEST_MODULE, "--json"].into_iter().chain(option)))
        .parse_json(0);
    run("registry rotate-key 0".into()).parse_json(0);
    let is_current = |status: &Value| status["epoch"] == 3 && status["protocol_version"] == ssc_types::PROTOCOL_VERSION;
    wait_until("all members enter the epoch", || cluster.fetch_statuses(0).iter().all(is_current));
    assert_eq!(counters[1].call("move_to", json!([counters[0].name, 9])), json!({ "Ok": 80 }));
}

fn check_client_state(release: Release, cluster: &Cluster, Services { exported, imported, .. }: &Services) {
    let state: ClientState = codec::decode(&fs::read(cluster.get_path(".ssc/client-state")).unwrap()).unwrap();
    let (client, key, registry, group) =
        (cluster.create_client(), cluster.load_key(), cluster.load_registry(), GroupId(1));
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        for receipt in [&state.small_outcome, &state.large_outcome] {
            let request = PreparedRequest::from_request(registry.cluster, group, receipt.request.clone());
            verify_replies(&registry, group, &receipt.replies, |_| Some((request.get_id(), receipt.request.nonce)))
                .unwrap();
            assert_eq!(client.submit(request).await.unwrap().get_reply().unwrap(), receipt.get_reply());
        }
        let (mut entries, mut next_cursor) = (Vec::<StateEntry>::new(), Some(Bytes::new()));
        while let Some(cursor) = next_cursor {
            let inspection = Inspection::ReadSnapshot { service: parse_name(exported), id: state.snapshot_id, cursor };
            let page: SnapshotPage = client.run_inspection(&key, group, inspection).await.unwrap();
            entries.append(&mut codec::decode(&page.entries).unwrap());
            next_cursor = page.next;
        }
        let provenance =
            Provenance { unassigned_key_time: Some(state.snapshot_time), ..Provenance::new(parse_name(exported)) };
        if release == VERSION_1 {
            assert_eq!(entries.remove(0), StateEntry::Head(provenance.into()));
        } else {
            // The key "late" was used after the client had read the snapshot.
            assert!(matches!(entries.pop(), Some(StateEntry::KnownAccount { .. })));
        }
        assert_eq!(codec::encode(&entries), state.snapshot_entries);
        let checksum = extend_export_checksum(&Digest::default(), &state.snapshot_entries);
        let command = Command::FinishImport { checksum, may_replace: false, is_paused: false };
        client.manage_service(&key, parse_name(imported), command).await.unwrap().get_reply().unwrap();
    });
    let restored = cluster.open_service("restored", 0);
    cluster.run_line(&format!("service import {} .ssc/old.export", restored.name)).parse_json(0);
    assert_eq!([imported.list_lines(), restored.list_lines()], [["before the snapshot"]; 2]);
}
