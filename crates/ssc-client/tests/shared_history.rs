//! How registry records reach the I/O threads that have no connection, against mock replicas.

#[allow(dead_code, reason = "other tests use the other behaviours")]
mod mock;

use std::time::Duration;

use mock::{start_cluster, wait_until};
use ssc_client::{Client, ClientSettings};
use ssc_types::{GroupId, ReplicaId};

async fn poll_status_until(client: &Client, group: GroupId, is_done: impl Fn() -> bool) {
    let poll_status = async {
        loop {
            _ = client.get_status(ReplicaId { group, member: 0 }).await;
        }
    };
    let description = format!("the client and group {group} exchange the update");
    tokio::select! {
        () = poll_status => {}
        () = wait_until(&description, is_done) => {}
    }
}

/// The mock groups exchange no records, so group 1 gets those of group 0 only from the thread of `select_client` that connects to it.
async fn check_record_propagation(max_thread_count: usize, select_client: fn(&Client) -> Client) {
    let (registry, groups) = start_cluster(&[1, 1], Duration::from_millis(1));
    let client = Client::new(registry.into(), ClientSettings { max_thread_count, ..Default::default() }).unwrap();
    let mut idle_client = select_client(&client);
    for version in 2..=3 {
        groups[0].lock_script().disconnect_clients_and_update_registry();
        poll_status_until(&client, GroupId(0), || client.get_current_registry().version == version).await;
        poll_status_until(&idle_client, GroupId(1), || {
            groups[1].lock_script().history.get_registry().version == version
        })
        .await;
        // A sibling may also start from a history that has records.
        idle_client = select_client(&client);
    }
}

#[tokio::test]
async fn idle_thread_gets_the_records_of_another_thread() {
    check_record_propagation(2, Client::clone).await;
}

#[tokio::test]
async fn idle_client_gets_the_records_of_its_sibling() {
    check_record_propagation(1, |client| client.create_sibling(ClientSettings::default()).unwrap()).await;
}
