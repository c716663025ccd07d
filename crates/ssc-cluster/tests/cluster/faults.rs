//! The faults that a local cluster injects, as a client sees them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use ssc_client::{Client, ClientError, ClientSettings, build_call};
use ssc_cluster::LocalClusterOptions;
use ssc_types::{GroupId, ReplicaPhase, RequestOutcome};
use tokio::task::JoinSet;

use crate::fixture::{Fixture, build_addition, build_member_id};

pub async fn calls_cross_groups_and_survive_a_restart_of_all_processes() {
    let fixture = Fixture::start(&[4, 1], LocalClusterOptions::default()).await;
    let Fixture { cluster, client, key, .. } = &fixture;
    let (sender, recipient) = (fixture.deploy_counter(0).await, fixture.deploy_counter(1).await);
    let addition = client.prepare_update(key, build_addition(&sender, 10));
    let outcome = client.submit(addition.clone()).await.unwrap().outcome;

    for moved_amount in [3, 6] {
        let call = build_call(&sender, "move_to", &(&recipient, 3)).unwrap();
        client.update(key, call).await.unwrap().get_reply().unwrap();
        let replicas = Vec::from_iter(cluster.get_registry().iter_replicas().map(|(replica, _)| replica));
        replicas.iter().for_each(|replica| cluster.kill(*replica).unwrap());
        replicas.iter().for_each(|replica| cluster.restart(*replica).unwrap());

        assert_eq!(client.submit(addition.clone()).await.unwrap().outcome, outcome);
        let lookup = client.lookup(key, GroupId(0), addition.get_reference()).await.unwrap();
        assert_eq!(lookup.outcome, RequestOutcome::Completed(outcome.clone()));
        let signed_read = client.query(Some(key), build_call(&sender, "get_count", &()).unwrap()).await.unwrap();
        assert_eq!(signed_read.decode_reply(), Ok(10 - moved_amount));
        assert_eq!(fixture.get_count(&recipient).await, moved_amount);
    }
}

pub async fn updates_run_once_while_leaders_are_killed_and_paused() {
    let fixture = Arc::new(Fixture::start(&[4], LocalClusterOptions::default()).await);
    let (counter, is_stopping) = (fixture.deploy_counter(0).await, Arc::new(AtomicBool::new(false)));
    let writers = JoinSet::from_iter((0..16).map(|_| {
        let (fixture, counter, is_stopping) = (fixture.clone(), counter.clone(), is_stopping.clone());
        async move {
            let mut counts = Vec::new();
            while !is_stopping.load(Ordering::Relaxed) {
                counts.push(fixture.add_amount(&counter, 1).await);
            }
            counts
        }
    }));
    for is_pause in [false, true, false] {
        fixture.wait_until_ready().await;
        let before = fixture.wait_for_status(build_member_id(0), |status| status.connected_peers.len() == 3).await;
        let (leader, follower) = (build_member_id(before.leader), build_member_id((before.leader + 1) % 4));
        if is_pause { fixture.cluster.pause(leader) } else { fixture.cluster.kill(leader) }.unwrap();
        let after = fixture.wait_for_status(follower, |status| status.view > before.view).await;
        let after = fixture.wait_for_status(follower, |status| status.height > after.height + 10).await;
        if is_pause { fixture.cluster.resume(leader) } else { fixture.cluster.restart(leader) }.unwrap();
        fixture.wait_for_status(leader, |status| status.height > after.height).await;
    }
    is_stopping.store(true, Ordering::Relaxed);
    let mut counts = writers.join_all().await.concat();
    counts.sort_unstable();
    assert!(counts.iter().copied().eq(1..=fixture.get_count(&counter).await), "an update was lost or ran twice");
}

pub async fn partitioned_replica_declines_and_catches_up_after_healing() {
    let fixture = Fixture::start(&[4], LocalClusterOptions { enable_partitions: true, ..Default::default() }).await;
    let counter = fixture.deploy_counter(0).await;
    let (isolated, other) = (build_member_id(0), build_member_id(1));
    // This opens the client connection that the partition spares. The deployment has needed only a quorum.
    fixture.wait_for_status(isolated, |status| status.connected_peers.len() == 3).await;
    fixture.cluster.partition_from_replicas(isolated).unwrap();
    assert_eq!(fixture.add_amount(&counter, 5).await, 5);
    let height = fixture.wait_for_status(other, |status| status.connected_peers.len() == 2).await.height;
    let status = fixture.wait_for_status(isolated, |status| status.connected_peers.is_empty()).await;
    assert!(status.phase != ReplicaPhase::Serving && status.height < height, "{status:?}");

    fixture.cluster.heal(isolated).unwrap();
    fixture.wait_for_status(isolated, |status| status.phase == ReplicaPhase::Serving && status.height >= height).await;
    fixture.cluster.kill(other).unwrap();
    assert_eq!(fixture.add_amount(&counter, 1).await, 6);
}

pub async fn group_without_quorum_is_unavailable_and_then_certifies_expiry() {
    let fixture = Fixture::start(&[4], LocalClusterOptions::default()).await;
    let counter = fixture.deploy_counter(0).await;
    let settings = ClientSettings { fail_fast: true, request_lifetime: Duration::ZERO, ..ClientSettings::default() };
    let client = Client::new(fixture.cluster.get_registry().clone(), settings).unwrap();
    for member in [2, 3] {
        fixture.cluster.kill(build_member_id(member)).unwrap();
    }
    for member in [0, 1] {
        fixture.wait_for_status(build_member_id(member), |status| status.phase == ReplicaPhase::NoQuorum).await;
    }
    let request = client.prepare_update(&fixture.key, build_addition(&counter, 1));
    let result = client.submit(request.clone()).await;
    assert!(matches!(result, Err(ClientError::Unavailable { .. })), "{result:?}");

    tokio::time::sleep(Duration::from_millis(2)).await;
    fixture.cluster.restart(build_member_id(2)).unwrap();
    assert_eq!(fixture.client.submit(request).await, Err(ClientError::Expired { group: GroupId(0) }));
    assert_eq!(fixture.get_count(&counter).await, 0);
}

pub async fn wiped_replica_rejoins() {
    let fixture = Fixture::start(&[4], LocalClusterOptions::default()).await;
    let counter = fixture.deploy_counter(0).await;
    assert_eq!(fixture.add_amount(&counter, 5).await, 5);
    fixture.cluster.wipe(build_member_id(1)).unwrap();
    fixture.cluster.restart(build_member_id(1)).unwrap();
    fixture.wait_until_ready().await;
    fixture.cluster.kill(build_member_id(2)).unwrap();
    assert_eq!(fixture.add_amount(&counter, 1).await, 6);
}

pub async fn partition_silences_a_replica_until_it_heals() {
    let fixture = Fixture::start(&[4], LocalClusterOptions { enable_partitions: true, ..Default::default() }).await;
    let counter = fixture.deploy_counter(0).await;
    let (isolated, other) = (build_member_id(0), build_member_id(1));
    // Only an open connection can time out, and a quorum does not imply this one.
    fixture.wait_for_status(other, |status| status.connected_peers.len() == 3).await;
    fixture.cluster.partition(isolated).unwrap();
    assert!(fixture.client.get_status(isolated).await.is_err());
    assert_eq!(fixture.add_amount(&counter, 5).await, 5);
    fixture.wait_for_status(other, |status| status.connected_peers.len() == 2).await;
    fixture.wait_for_log(other, 0, &["the connection to replica 0.0 ended: nothing was received"]).await;

    fixture.cluster.heal(isolated).unwrap();
    fixture.cluster.kill(other).unwrap();
    assert_eq!(fixture.add_amount(&counter, 1).await, 6);
}
