//! The cancellation and replacement of timers.

use super::export::{build_finish, build_page, build_plan, read_pages, start_export};
use super::*;

const SERVICE: &str = "dev/orders";

fn start_service(max_service_timer_count: u64) -> Cluster {
    let mut cluster = Cluster::new(1, Limits { max_service_timer_count, ..build_limits() });
    cluster.deploy_services(&[SERVICE.into()], ORDERS_V1, ());
    cluster
}

fn change_timeouts(cluster: &mut Cluster, service: &str, changes: &[(u64, Option<u64>)]) -> Vec<bool> {
    cluster.call_update::<Result<_, ()>>(service, "change_timeouts", (changes, true)).unwrap()
}

fn list_expired_ids(cluster: &mut Cluster, service: &str) -> Vec<u64> {
    cluster.drain_work();
    cluster.call_query(service, "list_expired_ids", ())
}

#[test]
fn cancellation_frees_the_limit_and_the_storage_at_once() {
    let mut cluster = start_service(10);
    let storage_bytes = cluster.groups[0].statistics.storage_bytes;
    for start_id in (0..200).step_by(10) {
        for delay_ms in [Some(900_000), None] {
            let changes = Vec::from_iter((start_id..start_id + 10).map(|id| (id, delay_ms)));
            assert_eq!(change_timeouts(&mut cluster, SERVICE, &changes), [true; 10]);
        }
    }
    assert_eq!(cluster.groups[0].statistics.storage_bytes, storage_bytes);
    assert_eq!(list_expired_ids(&mut cluster, SERVICE), [0; 0]);
    cluster.finish_test();
}

#[test]
fn changes_of_timers_are_transactional() {
    let mut cluster = start_service(3);
    let changes =
        [(1, Some(1000)), (1, None), (1, None), (2, Some(1000)), (3, Some(1000)), (4, Some(9)), (4, Some(1100))];
    assert_eq!(change_timeouts(&mut cluster, SERVICE, &changes), [true, true, false, true, true, true, true]);
    cluster.run_update(SERVICE, "change_timeouts", ([(2, None), (4, Some(0))], false));
    // At the limit, a timer can be replaced. A refused replacement keeps the pending timer.
    let changes = [(5, Some(0)), (2, Some(2000)), (4, Some(1 << 50)), (3, None), (3, None), (5, Some(0))];
    assert_eq!(change_timeouts(&mut cluster, SERVICE, &changes), [false, true, false, true, false, true]);
    assert_eq!(list_expired_ids(&mut cluster, SERVICE), [5, 4, 2]);
    assert_eq!(change_timeouts(&mut cluster, SERVICE, &[(2, None), (4, None)]), [false; 2]);
    cluster.finish_test();
}

#[test]
fn due_timer_is_cancelled_until_it_starts() {
    let mut cluster = start_service(10);
    change_timeouts(&mut cluster, SERVICE, &[(1, Some(100)), (2, Some(100)), (3, Some(100))]);
    cluster.call_command::<()>(SERVICE, Command::Pause);
    cluster.run_rounds(10);
    cluster.submit_command(OWNER, SERVICE, Command::Resume);
    assert_eq!(change_timeouts(&mut cluster, SERVICE, &[(1, None), (2, None)]), [false, true]);
    assert_eq!(list_expired_ids(&mut cluster, SERVICE), [1, 3]);
    assert_eq!(cluster.describe_service(SERVICE).errors, ErrorCounts::default());
    cluster.finish_test();
}

#[test]
fn export_keeps_the_names_and_the_timers_of_its_instant() {
    let mut cluster = start_service(10);
    change_timeouts(&mut cluster, SERVICE, &[(1, Some(5000)), (2, Some(5000))]);
    let snapshot = start_export(&mut cluster, SERVICE);
    change_timeouts(&mut cluster, SERVICE, &[(1, None), (2, Some(6000)), (3, Some(7000))]);
    let pages = read_pages(&mut cluster, SERVICE, snapshot.id, |_| ());
    let plan = build_plan(&snapshot, &pages, false);
    cluster.run_command("dev/copy", Command::StartImport(plan.clone()));
    (0..pages.len()).for_each(|index| cluster.call_command("dev/copy", build_page(&plan, &pages, index)));
    cluster.call_command::<()>("dev/copy", build_finish(&plan));
    assert_eq!(change_timeouts(&mut cluster, "dev/copy", &[(2, None), (3, None)]), [true, false]);
    assert_eq!([SERVICE, "dev/copy"].map(|name| list_expired_ids(&mut cluster, name)), [vec![2, 3], vec![1]]);
    cluster.finish_test();
}
