//! Messages that may wait for a later slice.

use std::time::Duration;

use ssc_messaging::{CertifiedStreams, ExchangeSettings};
use ssc_types::{GroupId, MemoryState};

use crate::group::create_groups;
use crate::network::Network;

/// The time from a message to its induction if nothing delays it.
const DELIVERY_MS: u64 = 50;
/// The default of `max_linger_interval`, which is below eight induction latencies here.
const LINGER_MS: u64 = 150;

/// Returns two groups that have just exchanged a slice, and that linger like groups with many peers.
fn create_busy_network() -> Network {
    let settings = ExchangeSettings { linger_interval_per_group: Duration::from_secs(1), ..Default::default() };
    let mut network = Network::new(&[4, 4], settings);
    // The estimate of the induction latency starts at zero.
    for _ in 0..10 {
        network.push_message(1, 0, b"sample");
        network.run_for(DELIVERY_MS);
    }
    network.push_message(0, 1, b"starts the interval");
    network.run_for(10);
    network
}

/// Sends `messages` in one block, and returns the time until the induction of the last.
fn measure_delivery_ms(network: &mut Network, messages: &[(&[u8], bool)]) -> u64 {
    let start_ms = network.time_ms;
    messages.iter().for_each(|&(message, may_linger)| network.push_message_with_hint(0, 1, message, may_linger));
    while network.count_inducted(0, 1) <= messages.len() && network.time_ms < start_ms + 10_000 {
        network.run_for(10);
    }
    network.time_ms - start_ms
}

#[test]
fn lingering_messages_of_many_blocks_share_a_slice() {
    let mut network = create_busy_network();
    let slice_count = network.batched_slice_count;
    for _ in 0..100 {
        network.push_message_with_hint(0, 1, b"call", true);
        network.push_message_with_hint(1, 0, b"response", true);
        network.run_for(10);
    }
    network.run_for(LINGER_MS + DELIVERY_MS);
    assert_eq!((network.count_inducted(0, 1), network.count_inducted(1, 0)), (101, 110));
    assert!(network.batched_slice_count - slice_count <= 20, "{} slices", network.batched_slice_count - slice_count);
    network.run_for(1000);
    assert!(network.is_drained() && network.exchanges.values().all(|exchange| exchange.get_next_deadline().is_none()));
}

#[test]
fn only_small_messages_on_a_busy_stream_wait_and_they_delay_no_other() {
    assert_eq!(measure_delivery_ms(&mut create_busy_network(), &[(b"post", true)]), DELIVERY_MS + LINGER_MS - 10);
    assert_eq!(measure_delivery_ms(&mut create_busy_network(), &[(b"post", true), (b"payment", false)]), DELIVERY_MS);
    assert_eq!(measure_delivery_ms(&mut create_busy_network(), &[(&[0; 20_000], true)]), DELIVERY_MS);
    let mut idle_network = create_busy_network();
    idle_network.run_for(LINGER_MS);
    assert_eq!(measure_delivery_ms(&mut idle_network, &[(b"post", true)]), DELIVERY_MS);
}

#[test]
fn lingering_messages_are_served_while_the_executor_holds_the_state() {
    let group = &mut create_groups(&[1, 1])[0];
    for index in 0..12 {
        group.streams.push_message_with_hint(GroupId(1), &[0; 500], false, index < 11);
        group.certify_block(index);
    }
    let streams = CertifiedStreams::new(&group.registry, group.id, &group.certificate, group.streams.get_snapshot());
    let slice = streams.build_slice(&MemoryState::default(), GroupId(1), 0, usize::MAX).unwrap();
    assert_eq!(slice.map(|(_, stop_index)| stop_index), Some(12));
}
