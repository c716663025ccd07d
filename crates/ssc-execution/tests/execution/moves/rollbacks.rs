//! Rollbacks of any group across a move. They may lose the service, but every call ends and no part of the move remains.

use ssc_sdk::CallError;
use ssc_types::*;

use super::*;
use crate::registry::build_payload;

/// The tables of holds and held calls.
const HOLD_TABLES: std::ops::Range<u8> = 0x61..0x63;
/// The tables of retained, outgoing and staged batches.
const BATCH_TABLES: [std::ops::Range<u8>; 2] = [0x46..0x4a, 0x4b..0x50];

impl Cluster {
    fn roll_back_and_repair(&mut self, group: u16, height: Height) {
        let repair = self.roll_back_group(group, height);
        (0..3).for_each(|group| self.run_block(group, Some(build_payload(&[&repair]))));
    }

    fn get_group_height(&self, group: u16) -> Height {
        self.groups[usize::from(group)].replica.executor.get_header().height
    }
}

#[test]
fn calls_end_if_a_rollback_has_made_the_routes_of_their_callee_cyclic() {
    let (mut cluster, [service, callers @ ..]) = Cluster::with_services(build_limits(), [0, 0, 1, 2, 1]);
    // Group 1 forwards calls only after its first move.
    cluster.move_service(&callers[3], 0);
    cluster.drain_work();
    let height = cluster.get_group_height(1);
    cluster.move_service(&service, 1);
    cluster.drain_work();
    cluster.roll_back_and_repair(1, height);
    cluster.run_rounds(10);
    assert_eq!(cluster.find_host(&service), None);
    let submit_call = |caller: &String| {
        cluster.submit_update(caller, "forward", (&service, "append_and_fail", ("call", true, false)))
    };
    let ids = callers.each_ref().map(submit_call);
    cluster.run_rounds(20);
    assert!((0..2).all(|group| cluster.count_keys(group, HOLD_TABLES) > 0));
    cluster.run_rounds(60_000 / BLOCK_INTERVAL_MS);
    assert_eq!([0, 1, 2].map(|group| cluster.count_keys(group, HOLD_TABLES)), [0; 3]);
    for id in ids {
        let result = cluster.wait_for_reply::<Result<Result<(), String>, CallError>>(id);
        assert!(format!("{result:?}").contains("no group hosts"), "{result:?}");
    }
    cluster.drain_work();
}

#[test]
fn no_batch_remains_after_a_rollback_during_a_copy_or_a_handoff() {
    for (group, is_handed_off, is_order_lost) in (0..8).map(|bits| (bits & 1, bits & 2 != 0, bits & 4 != 0)) {
        let (mut cluster, [service, ..]) = Cluster::with_services(build_limits(), [0, 1, 2]);
        let initial_height = cluster.get_group_height(group);
        cluster.start_move(GroupId(0), build_order(build_scope(&service), 1));
        if is_handed_off {
            cluster.wait_for_handoff(&service);
        }
        let is_staged = (0..100).any(|_| {
            cluster.run_rounds((!is_handed_off).into());
            cluster.count_keys(1, 0x4c..0x4d) > 0
        });
        assert!(is_staged, "group 1 has staged no service");
        let height = if is_order_lost { initial_height } else { cluster.get_group_height(group) - 1 };
        cluster.roll_back_and_repair(group, height);
        cluster.drain_work();
        for (index, tables) in (0..3).flat_map(|index| BATCH_TABLES.map(|tables| (index, tables))) {
            let key_count = cluster.count_keys(index, tables);
            assert_eq!(key_count, 0, "group {index}, after a rollback of group {group} to height {height}");
        }
    }
}
