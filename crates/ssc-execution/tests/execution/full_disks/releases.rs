//! One block releases a bounded part of the calls that a move has held.

use super::*;
use crate::moves::build_order;

/// Returns the size of the records of held calls in group 1.
fn measure_held_bytes(cluster: &Cluster) -> u64 {
    let mut bytes = 0;
    let mut add_record = |_: &[u8], value: &[u8]| {
        bytes += value.len() as u64;
        std::ops::ControlFlow::Continue(())
    };
    cluster.groups[1].replica.executor.get_tree().scan(&[0x62], &[0x63], Direction::Forward, &mut add_record).unwrap();
    bytes
}

#[test]
fn calls_of_other_groups_to_arriving_services_are_released_in_bounded_parts_and_in_order() {
    let limits = Limits { group_credit_bytes: 32 << 20, callee_credit_bytes: 4 << 20, ..Limits::default() };
    let max_bytes = limits.group_credit_bytes / 8;
    let wasm = wat::parse_str(include_str!("guest.wat")).unwrap().leak();
    let (mut cluster, services) = Cluster::with_module(limits, [1, 2, 3, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0], wasm);
    let (callers, callees) = services.split_at(3);
    let scope = MoveScope::Slots { first: 0, last: cluster.registry.groups[1].first_slot - 1 };
    let status = cluster.start_move(GroupId(0), build_order(scope, 1));
    cluster.wait_for_handoff(&callees[0]);
    // The source forwards the fences of groups 2 and 3, and fails before that of the destination arrives.
    cluster.stalled_stream = Some((GroupId(1), GroupId(0)));
    cluster.run_rounds(10);
    (cluster.groups[0].is_down, cluster.stalled_stream) = (true, None);
    let mut expected_counts = vec![0; callees.len()];
    for caller in callers[1..].iter().cycle().take(8) {
        for (callee, expected_count) in callees.iter().zip(&mut expected_counts) {
            *expected_count += cluster.send_one_way_calls(caller, callee, 1, VALUE_BYTES);
        }
    }
    cluster.run_rounds(2);
    let mut held_bytes = measure_held_bytes(&cluster);
    assert!(held_bytes > 3 * max_bytes, "only {held_bytes} bytes of calls are held");

    cluster.groups[0].is_down = false;
    let mut later_calls = Vec::new();
    for round_index in 0..50 {
        // These calls must not overtake the held ones, whether their callee is released or not.
        for (index, callee) in callees.iter().enumerate() {
            let parameters = Parameters { callee, call_count: 1, is_one_way: true, ..Default::default() };
            later_calls.push((index, cluster.submit_guest_update(&callers[round_index % 3], "send_calls", parameters)));
        }
        cluster.run_rounds(1);
        let previous_bytes = std::mem::replace(&mut held_bytes, measure_held_bytes(&cluster));
        let released_bytes = previous_bytes.saturating_sub(held_bytes);
        assert!(
            released_bytes <= max_bytes,
            "one block has released {released_bytes} bytes; expected at most {max_bytes}"
        );
    }
    assert_eq!(held_bytes, 0);
    for (index, id) in later_calls {
        expected_counts[index] += CallCounts::from_outcome(&cluster.wait_for_outcome(id)).accepted;
    }
    assert_eq!(cluster.wait_for_move(&status, MoveStatus::has_ended).phase, MovePhase::Finished);
    cluster.drain_work();
    assert_eq!(Vec::from_iter(callees.iter().map(|callee| cluster.count_runs(callee))), expected_counts);
    cluster.finish_test();
}
