//! Liveness and cost of the exchange, in simulated time.

use ssc_messaging::ExchangeSettings;
use ssc_types::{GroupId, ReplicaId};

use crate::network::{Fault, Network};

/// Returns the member of `rank` for the pair of groups 0 and 1.
fn get_ranked_member(group: u16, group_size: usize, rank: usize) -> ReplicaId {
    ReplicaId { group: GroupId(group), member: ((1 + rank) % group_size) as u8 }
}

/// Sends one message from group 0 to group 1, and returns the simulated time until its induction.
fn measure_delivery_ms(network: &mut Network) -> u64 {
    let (start_ms, message_count) = (network.time_ms, network.count_inducted(0, 1));
    network.push_message(0, 1, b"payment");
    while network.count_inducted(0, 1) == message_count && network.time_ms < start_ms + 10_000 {
        network.run_for(10);
    }
    assert_eq!(network.inducted[&(0, 1)][message_count..], [&b"payment"[..]]);
    network.time_ms - start_ms
}

#[test]
fn steady_state_uses_one_connection_per_pair_and_one_packet_per_slice() {
    let mut network = Network::new(&[4, 7, 1, 4], ExchangeSettings::default());
    assert_eq!((network.connections.len(), network.packet_count), (6, 12));
    for _ in 0..50 {
        network.push_message(0, 1, b"call");
        network.push_message(1, 0, b"response");
        network.run_for(30);
    }
    network.run_for(1000);
    assert!(network.is_drained());
    assert_eq!((network.count_inducted(0, 1), network.count_inducted(1, 0)), (50, 50));
    assert_eq!(
        (network.packet_count - 12, network.batched_slice_count),
        (102, 102),
        "100 slices and 2 acknowledgements"
    );
    assert_eq!(network.connections.len(), 6);
    assert!(network.exchanges.values().all(|exchange| exchange.get_next_deadline().is_none()));
}

#[test]
fn faulty_replicas_on_both_sides_stall_an_idle_stream_for_less_than_2_s() {
    use Fault::*;
    let faults = [Killed, Silent, Delaying, ForgingMessages, ForgingSignatures, LosingBatches, Announcing];
    for sizes in [[4, 4], [7, 7], [4, 1], [13, 4], [1, 7], [7, 1], [13, 13]] {
        for (fault, first_side) in faults.into_iter().flat_map(|fault| [(fault, 0), (fault, 1)]) {
            let mut network = Network::new(&sizes, ExchangeSettings::default());
            // Each faulty replica is on another link, and all links of low rank are faulty.
            let faulty_sides = [first_side, 1 - first_side].map(|side| vec![side; (sizes[side] - 1) / 3]).concat();
            for (rank, side) in faulty_sides.into_iter().enumerate() {
                network.set_fault(get_ranked_member(side as u16, sizes[side], rank), fault);
            }
            for idle_ms in [0, 6000] {
                network.run_for(idle_ms);
                let delivery_ms = measure_delivery_ms(&mut network);
                assert!(delivery_ms < 2000, "{sizes:?} {fault:?} first on side {first_side}: {delivery_ms} ms");
            }
            network.run_for(2500);
            assert!(network.is_drained(), "{sizes:?} {fault:?} first on side {first_side}");
        }
    }
}

#[test]
fn puller_that_throttles_a_backlog_is_replaced() {
    let mut network = Network::new(&[4, 4], ExchangeSettings::default());
    network.set_fault(get_ranked_member(1, 4, 0), Fault::Throttling);
    (0..8000).for_each(|_| network.push_message(0, 1, &[0; 1000]));
    network.run_for(2000);
    assert_eq!(network.count_inducted(0, 1), 8000);
}

#[test]
fn killed_server_or_puller_is_replaced_at_once() {
    for side in [0, 1] {
        let mut network = Network::new(&[7, 7], ExchangeSettings::default());
        let healthy_ms = measure_delivery_ms(&mut network);
        for rank in [0, 1] {
            network.set_fault(get_ranked_member(side, 7, rank), Fault::Killed);
            let delivery_ms = measure_delivery_ms(&mut network);
            assert!(delivery_ms <= healthy_ms + 30, "{delivery_ms} ms after a kill, {healthy_ms} ms before");
        }
    }
}

#[test]
fn one_backup_takes_over_and_stops_when_the_first_puller_recovers() {
    let mut network = Network::new(&[7, 7], ExchangeSettings::default());
    let healthy_ms = measure_delivery_ms(&mut network);
    let count_slices_per_message = |network: &mut Network| {
        for _ in 0..10 {
            measure_delivery_ms(network);
            network.run_for(600);
        }
        let slice_count = network.batched_slice_count;
        assert_eq!(measure_delivery_ms(network), healthy_ms);
        network.batched_slice_count - slice_count
    };
    network.set_fault(get_ranked_member(1, 7, 0), Fault::Silent);
    assert_eq!(count_slices_per_message(&mut network), 1);
    network.faults.clear();
    assert_eq!(count_slices_per_message(&mut network), 1);
}

#[test]
fn lost_batch_is_pulled_again_from_the_certified_index() {
    let mut network = Network::new(&[1, 1], ExchangeSettings::default());
    network.set_fault(get_ranked_member(1, 1, 0), Fault::LosingBatches);
    for index in 0..6 {
        network.push_message(0, 1, &[index]);
        network.run_for(50);
        network.faults.clear();
    }
    network.run_for(2000);
    assert_eq!(network.inducted[&(0, 1)].concat(), [0, 1, 2, 3, 4, 5]);
}

#[test]
fn stalled_destination_holds_one_window_and_then_drains_the_backlog() {
    let settings = ExchangeSettings { max_slice_bytes: 2000, window_bytes: 8000, ..ExchangeSettings::default() };
    let mut network = Network::new(&[1, 4], settings);
    network.stall_end_ms = network.time_ms + 700;
    for index in 0..70 {
        (0..10).for_each(|_| network.push_message(0, 1, &[index; 50]));
        network.run_for(10);
    }
    assert!(network.packet_count <= 2 + 8000 / 510, "{} packets", network.packet_count);
    network.run_for(3000);
    assert!(network.is_drained());
    assert_eq!(network.inducted[&(0, 1)].concat(), (0..70).flat_map(|index| [index; 500]).collect::<Vec<u8>>());
    assert!(network.batched_slice_count <= 30, "{} slices: queued slices are merged", network.batched_slice_count);
}

#[test]
fn stalled_destination_adds_no_puller_unless_the_stall_lasts() {
    for (stall_ms, has_takeover) in [(1700, false), (4000, true)] {
        let mut network = Network::new(&[7, 7], ExchangeSettings::default());
        network.stall_end_ms = network.time_ms + stall_ms;
        network.push_message(0, 1, b"call");
        network.run_for(100);
        let slice_bytes = network.sent_slice_bytes;
        while network.time_ms < network.stall_end_ms {
            let now = network.get_now();
            let exchanges = network.exchanges.iter_mut().filter(|(id, _)| id.group == GroupId(1));
            exchanges.for_each(|(_, exchange)| exchange.observe_stall(now));
            network.run_for(100);
        }
        assert_eq!(network.sent_slice_bytes > slice_bytes, has_takeover, "{stall_ms} ms");
        network.run_for(100);
        assert_eq!(network.count_inducted(0, 1), 1);
    }
}

#[test]
fn slice_with_a_malformed_proof_reaches_no_batch() {
    let mut network = Network::new(&[7, 7], ExchangeSettings::default());
    measure_delivery_ms(&mut network);
    network.set_fault(get_ranked_member(0, 7, 0), Fault::ForgingProofs);
    assert!(measure_delivery_ms(&mut network) < 800, "the puller has waited for a probe");
}

#[test]
fn backup_keeps_pulling_when_the_first_puller_resends_an_inducted_slice() {
    let mut network = Network::new(&[7, 7], ExchangeSettings::default());
    let (healthy_ms, first_puller) = (measure_delivery_ms(&mut network), get_ranked_member(1, 7, 0));
    let old_slice = network.groups[0].build_slice(GroupId(1), 1, 0);
    network.set_fault(first_puller, Fault::Silent);
    measure_delivery_ms(&mut network);
    network.run_for(15_000);
    assert_eq!(measure_delivery_ms(&mut network), healthy_ms);

    let now = network.get_now();
    for (_, exchange) in network.exchanges.iter_mut().filter(|(id, _)| id.group == first_puller.group) {
        exchange.observe_slice(now, first_puller.member, &old_slice);
    }
    assert_eq!(measure_delivery_ms(&mut network), healthy_ms);
}

#[test]
fn streams_lose_and_repeat_nothing_across_handovers_and_need_no_timeout() {
    // Each run is shorter than the induction timeout.
    for interval in 7..12 {
        let mut network = Network::new(&[4, 7], ExchangeSettings::default());
        let messages = Vec::from_iter((0..50u32).map(u32::to_le_bytes));
        for (index, message) in messages.iter().enumerate() {
            network.push_message(0, 1, message);
            network.push_message(1, 0, message);
            network.run_for(10);
            if index % interval == 5 {
                network.hand_over((index / interval % 2) as u16);
            }
        }
        network.run_for(200);
        for direction in [(0, 1), (1, 0)] {
            assert_eq!(network.inducted[&direction], Vec::from_iter(messages.iter().map(|message| &message[..])));
        }
    }
}

#[test]
fn streams_leave_standby_members_without_a_stall_and_return() {
    let mut network = Network::new(&[7, 7], ExchangeSettings::default());
    let healthy_ms = measure_delivery_ms(&mut network);
    for standby_counts in [[1, 0], [2, 1], [0, 3], [0, 0]] {
        for (id, exchange) in &mut network.exchanges {
            let ranks = 0..standby_counts[id.group.to_index()];
            exchange.set_standby_members(ranks.map(|rank| get_ranked_member(id.group.0, 7, rank).member));
        }
        for _ in 0..40 {
            network.push_message(1, 0, b"response");
            let delivery_ms = measure_delivery_ms(&mut network);
            assert!(delivery_ms <= healthy_ms + 60, "{standby_counts:?}: {delivery_ms} ms instead of {healthy_ms} ms");
            network.run_for(500);
        }
        let [left, right] = [0, 1].map(|group| get_ranked_member(group, 7, standby_counts[usize::from(group)]));
        assert_eq!(Vec::from_iter(network.connections.clone()), [(left, right)], "{standby_counts:?}");
    }
}

#[test]
fn streams_leave_a_silent_member_on_standby_before_the_probe_timeout() {
    for silent_counts in [[1, 0], [2, 0], [1, 1]] {
        let mut network = Network::new(&[7, 7], ExchangeSettings::default());
        let list_silent_members =
            |group: GroupId| (0..silent_counts[group.to_index()]).map(move |rank| get_ranked_member(group.0, 7, rank));
        (0..2).map(GroupId).flat_map(list_silent_members).for_each(|replica| network.set_fault(replica, Fault::Silent));
        network.push_message(0, 1, b"call");
        network.push_message(1, 0, b"response");
        network.run_for(400);
        for (id, exchange) in &mut network.exchanges {
            exchange.set_standby_members(list_silent_members(id.group).map(|replica| replica.member));
        }
        network.run_for(250);
        assert_eq!((network.count_inducted(0, 1), network.count_inducted(1, 0)), (1, 1), "{silent_counts:?}");
    }
}

#[test]
fn redirect_to_a_silent_member_stalls_a_stream_only_once() {
    let mut network = Network::new(&[7, 7], ExchangeSettings::default());
    let healthy_ms = measure_delivery_ms(&mut network);
    network.set_fault(get_ranked_member(0, 7, 1), Fault::Silent);
    for (_, exchange) in network.exchanges.iter_mut().filter(|(id, _)| id.group == GroupId(0)) {
        exchange.set_standby_members([get_ranked_member(0, 7, 0).member].into_iter());
    }
    network.run_for(1000);
    assert!((healthy_ms + 1..2000).contains(&measure_delivery_ms(&mut network)));
    for _ in 0..80 {
        network.run_for(500);
        assert_eq!(measure_delivery_ms(&mut network), healthy_ms);
    }
}

#[test]
fn stream_leaves_the_server_of_a_takeover_once_that_is_on_standby() {
    let mut network = Network::new(&[7, 7], ExchangeSettings::default());
    let healthy_ms = measure_delivery_ms(&mut network);
    let [first_server, second_server] = [0, 1].map(|rank| get_ranked_member(0, 7, rank));
    // The puller that takes over is then the only one.
    [first_server, get_ranked_member(1, 7, 0)].into_iter().for_each(|id| network.set_fault(id, Fault::Silent));
    assert!(measure_delivery_ms(&mut network) > healthy_ms + 400);
    for (id, exchange) in &mut network.exchanges {
        let ranks = 0..[2, 1][id.group.to_index()];
        exchange.set_standby_members(ranks.map(|rank| get_ranked_member(id.group.0, 7, rank).member));
    }
    (0..20).for_each(|_| _ = measure_delivery_ms(&mut network));
    network.set_fault(second_server, Fault::Delaying);
    assert_eq!(measure_delivery_ms(&mut network), healthy_ms);
}

/// Faulty members that vote let a group run ahead of as many honest ones, which then neither pull nor probe.
#[test]
fn stream_drains_while_faulty_and_lagging_members_cover_all_links() {
    for sizes in [[1, 7], [7, 1], [4, 4], [7, 7], [13, 4]] {
        for fault in [Fault::Silent, Fault::ForgingMessages, Fault::LosingBatches] {
            let mut network = Network::new(&sizes, ExchangeSettings::default());
            let (now, mut ranks) = (network.get_now(), 0..);
            for (group, size) in (0..).zip(sizes) {
                for _ in 0..(size - 1) / 3 {
                    let [faulty, lagging] = [(); 2].map(|()| get_ranked_member(group, size, ranks.next().unwrap()));
                    network.set_fault(faulty, fault);
                    network.exchanges.get_mut(&lagging).unwrap().set_active(now, false);
                }
            }
            for expected_count in 1..=2 {
                let deadline_ms = network.time_ms + 70_000;
                network.push_message(0, 1, b"payment");
                while network.count_inducted(0, 1) != expected_count || !network.is_drained() {
                    assert!(network.time_ms < deadline_ms, "{sizes:?} {fault:?}: message {expected_count} is stalled");
                    network.run_for(100);
                }
            }
        }
    }
}

/// With the links of the old sizes, a new member and an old one would both carry a pair, or neither would.
#[test]
fn resized_group_has_the_links_of_a_group_that_started_with_its_size() {
    for (old_size, new_size) in [(4, 7), (7, 4), (7, 13), (13, 7)] {
        let [resized, expected] = [old_size, new_size].map(|size| {
            let mut network = Network::new(&[4, 4, 4, 4, size], ExchangeSettings::default());
            network.resize_group(4, new_size);
            let mut slice_count = 0;
            for _ in 0..30 {
                slice_count = network.batched_slice_count;
                for peer in 0..4 {
                    network.push_message(peer, 4, b"call");
                    network.push_message(4, peer, b"response");
                }
                network.run_for(1000);
                assert!(network.is_drained(), "a stream is stalled after a resize from {size} to {new_size}");
            }
            (network.batched_slice_count - slice_count, network.connections)
        });
        assert_eq!(resized, expected, "after a resize from {old_size} to {new_size}");
    }
}

/// Makes the member of rank 6 on each side carry the pair if its entry of `is_preferred` is set. It is on standby, like a leader.
fn prefer_last_members(network: &mut Network, is_preferred: [bool; 2]) {
    for (id, exchange) in &mut network.exchanges {
        let member = get_ranked_member(id.group.0, 7, 6).member;
        exchange.set_standby_members([member].into_iter());
        exchange.set_preferred_carriers(&[(member, 2 * usize::from(is_preferred[id.group.to_index()]))]);
    }
}

#[test]
fn streams_move_to_and_from_preferred_carriers_without_a_stall_or_a_second_puller() {
    let mut network = Network::new(&[7, 7], ExchangeSettings::default());
    let healthy_ms = measure_delivery_ms(&mut network);
    for is_preferred in [[true, true], [false, true], [true, true], [true, false], [false, false]] {
        prefer_last_members(&mut network, is_preferred);
        let mut slice_count = 0;
        for _ in 0..80 {
            slice_count = network.batched_slice_count;
            network.push_message(1, 0, b"response");
            let delivery_ms = measure_delivery_ms(&mut network);
            assert!(delivery_ms <= healthy_ms + 60, "{is_preferred:?}: {delivery_ms} ms instead of {healthy_ms} ms");
            network.run_for(40);
        }
        assert_eq!(network.batched_slice_count - slice_count, 2, "{is_preferred:?}");
        let [left, right] = [0, 1].map(|side| get_ranked_member(side as u16, 7, 6 * usize::from(is_preferred[side])));
        assert_eq!(Vec::from_iter(network.connections.clone()), [(left, right)], "{is_preferred:?}");
    }
}

#[test]
fn streams_leave_a_silent_preferred_carrier_before_the_probe_timeout() {
    for (is_silent, idle_ms) in [[true, false], [true, true]].into_iter().flat_map(|sides| [(sides, 0), (sides, 2000)])
    {
        let mut network = Network::new(&[7, 7], ExchangeSettings::default());
        prefer_last_members(&mut network, [true; 2]);
        network.run_for(7000);
        for side in (0..2).filter(|side| is_silent[*side]) {
            network.set_fault(get_ranked_member(side as u16, 7, 6), Fault::Silent);
        }
        network.run_for(250);
        prefer_last_members(&mut network, is_silent.map(|is_silent| !is_silent));
        network.run_for(idle_ms);
        network.push_message(1, 0, b"response");
        let delivery_ms = measure_delivery_ms(&mut network);
        assert!(delivery_ms <= 250, "{is_silent:?} after {idle_ms} ms: {delivery_ms} ms");
        assert_eq!(network.count_inducted(1, 0), 1, "{is_silent:?} after {idle_ms} ms");
    }
}

#[test]
fn faulty_preferred_carriers_stall_a_stream_for_less_than_2_s_and_at_most_twice_in_10_s() {
    use Fault::*;
    for fault in [Killed, Silent, Delaying, ForgingMessages, ForgingSignatures, LosingBatches, Announcing] {
        for sides in [&[0][..], &[1], &[0, 1]] {
            let mut network = Network::new(&[7, 7], ExchangeSettings::default());
            prefer_last_members(&mut network, [true; 2]);
            for _ in 0..20 {
                network.push_message(1, 0, b"response");
                measure_delivery_ms(&mut network);
            }
            let (end_ms, mut stall_count) = (network.time_ms + 9000, 0);
            while network.time_ms < end_ms {
                sides.iter().for_each(|&side| network.set_fault(get_ranked_member(side, 7, 6), fault));
                let delivery_ms = measure_delivery_ms(&mut network);
                assert!(delivery_ms < 2000, "{fault:?} on {sides:?}: {delivery_ms} ms");
                stall_count += u32::from(delivery_ms > 400);
                // The carriers resume just long enough to displace their successors.
                network.faults.clear();
                network.run_for(100);
                measure_delivery_ms(&mut network);
            }
            assert!(stall_count <= 2, "{fault:?} on {sides:?}: {stall_count} stalls");
        }
    }
}

#[test]
fn large_cluster_connects_a_pair_at_its_first_message() {
    let healthy_ms = measure_delivery_ms(&mut Network::new(&[7, 7], ExchangeSettings::default()));
    for (fault, max_delivery_ms) in [(None, healthy_ms + 50), (Some(0), 2000), (Some(1), 2000)] {
        let settings = ExchangeSettings { max_full_mesh_group_count: 2, ..ExchangeSettings::default() };
        let mut network = Network::new(&[7, 7, 4], settings);
        assert_eq!((network.connections.len(), network.packet_count), (0, 0));
        fault.inspect(|&side| network.set_fault(get_ranked_member(side, 7, 0), Fault::Silent));
        let delivery_ms = measure_delivery_ms(&mut network);
        assert!(delivery_ms <= max_delivery_ms, "{delivery_ms} ms with a silent member on side {fault:?}");
        network.run_for(2500);
        assert!(network.is_drained() && (fault.is_some() || network.connections.len() == 1));
    }
}

/// The first head that the next carrier announces may be one that the silent carrier has already delivered.
#[test]
fn streams_leave_a_carrier_that_falls_silent_before_an_acknowledgement() {
    for silence_delay_ms in (0..100).step_by(10) {
        let mut network = Network::new(&[7, 7], ExchangeSettings::default());
        prefer_last_members(&mut network, [true; 2]);
        network.run_for(7000);
        network.push_message(0, 1, b"call");
        network.run_for(silence_delay_ms);
        network.set_fault(get_ranked_member(0, 7, 6), Fault::Silent);
        network.run_for(250);
        prefer_last_members(&mut network, [false, true]);
        network.run_for(150);
        let delivery_ms = measure_delivery_ms(&mut network);
        assert!(delivery_ms <= 250, "silent after {silence_delay_ms} ms: {delivery_ms} ms");
    }
}
