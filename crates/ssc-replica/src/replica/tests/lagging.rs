//! A member that executes blocks after their certificates skips the replies that none of its clients needs.

use ssc_execution::Lease;

use super::*;

const LAGGING_MEMBER: usize = 3;
const BLOCK_COUNT: usize = 6;

/// Certifies [`BLOCK_COUNT`] blocks with one query each, of which [`LAGGING_MEMBER`] has started only the first.
fn start_lagging_group() -> Group {
    let mut group = Group::start();
    group.execution_durations[LAGGING_MEMBER] = SECOND / 2;
    group.commit_blocks(BLOCK_COUNT, 0);
    assert_eq!(group.get_height(LAGGING_MEMBER), 0);
    assert!(group.replicas[LAGGING_MEMBER].availability.is_serving);
    group.execution_durations[LAGGING_MEMBER] = Duration::ZERO;
    group.client_messages.clear();
    group
}

/// Lets [`LAGGING_MEMBER`] catch up, and returns how many of the queries it has run.
fn count_executed_queries(group: &mut Group) -> u64 {
    assert!(group.run_until(SECOND, |group| group.get_height(LAGGING_MEMBER) == group.get_height(0)));
    let query_fuel = group.replicas[0].counters.fuel_used / group.get_height(0);
    group.replicas[LAGGING_MEMBER].counters.fuel_used / query_fuel
}

fn insert_lease(group: &mut Group) {
    let (service, end_time) = ("test/room".parse().unwrap(), group.get_now().wall.add_ms(60_000));
    let replica = &mut group.replicas[LAGGING_MEMBER];
    let lease = Lease { request_id: Default::default(), service, end_time };
    replica.clients.subscribers.insert_lease(&mut replica.outbox, ClientId(2), &lease);
}

#[test]
fn member_without_clients_skips_the_queries_of_certified_blocks() {
    assert_eq!(count_executed_queries(&mut start_lagging_group()), 1);
}

#[test]
fn member_with_a_subscriber_runs_all_queries_and_keeps_the_lease() {
    let mut group = start_lagging_group();
    insert_lease(&mut group);
    assert_eq!(count_executed_queries(&mut group), BLOCK_COUNT as u64);
    assert_eq!(group.replicas[LAGGING_MEMBER].clients.subscribers.get_lease_count(), 1);
}

#[test]
fn clients_that_arrive_during_a_block_without_replies_get_a_reply_or_the_end_of_their_lease() {
    let mut group = start_lagging_group();
    group.execution_durations[LAGGING_MEMBER] = 4 * STEP_DURATION;
    assert!(group.run_until(SECOND, |group| group.get_height(LAGGING_MEMBER) == 2));
    insert_lease(&mut group);
    let (now, request) = (group.get_now(), group.build_query(0));
    group.replicas[LAGGING_MEMBER].handle_client_message(now, ClientId(3), ClientMessage::Submit { tag: 0, request });
    assert!(group.run_until(SECOND, |group| group.client_messages.len() >= 2), "{:?}", group.client_messages);
    assert!(
        matches!(
            group.client_messages[..2],
            [(ClientId(2), ServerMessage::LeasesEnded(_)), (ClientId(3), ServerMessage::Replies(_))]
        ),
        "{:?}",
        group.client_messages
    );
}
