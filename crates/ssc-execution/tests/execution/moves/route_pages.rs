//! The routes that groups store for each other.

use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ssc_messaging::MessageCertificate;
use ssc_store::MemoryFileSystem;
use ssc_types::*;

use crate::harness::*;
use crate::registry::{build_payload, sign_change};

impl Cluster {
    /// Returns the group to which `source` routes `service`, by the page that `observer` stores.
    pub fn find_published_group(&mut self, observer: GroupId, source: GroupId, service: &str) -> Option<GroupId> {
        let hash = service.parse::<ServiceName>().unwrap().compute_hash();
        let outcome = self.run_as_operator(observer, Action::Inspect(Inspection::GetRouteCertificate(source, hash)));
        let certificate: MessageCertificate = codec::decode(&decode_reply::<Option<Bytes>>(&outcome)?).unwrap();
        Some(RoutePage::decode_message(certificate.get_unverified_message().unwrap())?.find_route(hash)?.group)
    }
}

#[test]
fn pages_in_the_host_lead_to_it_from_the_group_of_the_slot_after_random_moves_and_repairs() {
    for seed in read_seeds(4) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut cluster, services) = Cluster::with_services(build_limits(), [0, 0, 3]);
        for _ in 0..12 {
            let service = &services[random.random_range(0..services.len())];
            let source = cluster.route_name(service);
            let [destination, peer] = [(); 2].map(|()| (source.0 + random.random_range(1..4)) % 4);
            cluster.move_service(service, destination);
            if random.random_bool(0.3) {
                let change = RegistryChange::RepairStreams { group: source, peers: vec![GroupId(peer)] };
                let repair = sign_change(cluster.groups[0].replica.executor.get_registry(), change);
                (0..4).for_each(|group| cluster.run_block(group, Some(build_payload(&[&repair]))));
            }
            cluster.drain_work();
            for service in &services {
                let (host, slot_group) =
                    (cluster.route_name(service), cluster.registry.route_service(&service.parse().unwrap()));
                let find_next = |group: &GroupId| cluster.find_published_group(host, *group, service);
                let path = Vec::from_iter(std::iter::successors(Some(slot_group), find_next).take(5));
                assert!(path.contains(&host), "seed {seed}: {service} is in group {host}; the pages give {path:?}");
            }
        }
        cluster.finish_move_test(&services);
    }
}

#[test]
fn page_that_a_repair_discards_is_sent_again() {
    let (mut cluster, [service, _]) = Cluster::with_services(build_limits(), [0, 2]);
    [1, 0].into_iter().for_each(|destination| cluster.move_service(&service, destination));
    cluster.drain_work();
    assert_eq!(cluster.find_published_group(GroupId(2), GroupId(0), &service), Some(GroupId(0)));
    cluster.groups[2].is_down = true;
    cluster.move_service(&service, 1);
    let change = RegistryChange::RepairStreams { group: GroupId(0), peers: vec![GroupId(2)] };
    let repair = sign_change(&cluster.registry, change);
    (0..3).for_each(|group| cluster.run_block(group, Some(build_payload(&[&repair]))));
    cluster.groups[2].is_down = false;
    cluster.drain_work();
    assert_eq!(cluster.find_published_group(GroupId(2), GroupId(0), &service), Some(GroupId(1)));
    cluster.finish_test();
}

/// Returns a cluster whose group 3 has never run, with a callee in group 0 and a caller in group 2.
fn build_cluster_with_unstarted_group() -> (Cluster, [String; 2]) {
    let mut cluster = Cluster::new(4, build_limits());
    // A group without slots behaves like an added one.
    Arc::make_mut(&mut cluster.registry).groups[3].first_slot = 0;
    for (index, group) in (0..).zip(&mut cluster.groups) {
        group.replica = Replica::open(&cluster.registry, GroupId(index), MemoryFileSystem::new());
    }
    let services = [0, 2].map(|group| cluster.find_name(group, "dev/s"));
    cluster.deploy_services(&services, TEST_SERVICE, ());
    cluster.groups[3].is_down = true;
    (cluster, services)
}

#[test]
fn caller_in_a_group_that_started_after_a_move_does_not_need_the_original_group() {
    let (mut cluster, services) = build_cluster_with_unstarted_group();
    let [callee, caller] = &services;
    cluster.move_service(callee, 1);
    cluster.groups[3].is_down = false;
    cluster.move_service(caller, 3);
    cluster.drain_work();

    cluster.groups[0].is_down = true;
    cluster.run_update(caller, "append_to_all", ([callee], 1));
    assert_eq!(cluster.list_lines(callee), ["0"]);
    cluster.groups[0].is_down = false;
    cluster.finish_test();
}

/// Only the announcement of group 1 lets group 3 trust a fence answer of group 2. An earlier answer would be discarded.
#[test]
fn added_group_refreshes_its_routes_once_a_delayed_announcement_arrives() {
    let (mut cluster, services) = build_cluster_with_unstarted_group();
    let [callee, caller] = &services;
    [1, 2].into_iter().for_each(|destination| cluster.move_service(callee, destination));
    cluster.groups[3].is_down = false;
    for _ in 0..20 {
        cluster.start_round();
        cluster.groups[3].payload.slices.retain(|slice| slice.get_source() != GroupId(1));
        for index in 0..cluster.groups.len() {
            let payload = std::mem::take(&mut cluster.groups[index].payload);
            cluster.run_block(index, Some(payload));
        }
    }
    cluster.run_rounds(20);
    cluster.move_service(caller, 3);

    cluster.groups[0].is_down = true;
    cluster.submit_update(caller, "append_to_all", ([callee], 1));
    cluster.run_rounds(400);
    assert_eq!(cluster.list_lines(callee), ["0"], "group 3 has not refreshed the route of {callee}");
    cluster.groups[0].is_down = false;
    cluster.finish_test();
}

/// See journal/bugs/known-12b-caller-that-missed-a-move-needs-the-old-group.md.
#[test]
#[should_panic(expected = "the call waits for the original group")]
fn caller_in_a_group_that_was_down_during_a_move_does_not_need_the_original_group() {
    let (mut cluster, [callee, caller]) = Cluster::with_services(build_limits(), [0, 2]);
    // A move does not start while a group is down.
    cluster.start_move(GroupId(0), super::build_order(super::build_scope(&callee), 1));
    cluster.wait_for_handoff(&callee);
    cluster.groups[2].is_down = true;
    cluster.run_rounds(50);
    assert_eq!(cluster.route_name(&callee), GroupId(1));
    cluster.groups[0].is_down = true;
    cluster.groups[2].is_down = false;
    cluster.run_rounds(50);
    cluster.submit_update(&caller, "append_to_all", ([&callee], 1));
    cluster.run_rounds(200);
    assert_eq!(cluster.list_lines(&callee), ["0"], "the call waits for the original group");
}
