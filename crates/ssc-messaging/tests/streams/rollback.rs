//! Groups that continue from an older state.

use ssc_messaging::{CertifiedStreams, ExchangeSettings, SliceError, Streams};
use ssc_types::{Bytes, GroupId, StreamFault};

use crate::group::{TestGroup, create_groups};
use crate::network::Network;

fn list_faults(network: &Network) -> [Option<StreamFault>; 2] {
    [0, 1].map(|group| network.groups[group].streams.get_fault(GroupId(1 - group as u16)))
}

fn push_messages(network: &mut Network, counts: [usize; 2], message: &[u8]) {
    for (source, count) in (0..).zip(counts) {
        (0..count).for_each(|_| network.push_message(source, 1 - source, message));
    }
}

#[test]
fn both_groups_stop_after_any_rollback_and_continue_in_a_new_generation() {
    for restored_groups in [0..1, 0..2] {
        for lost_counts in [[2, 0], [0, 2], [2, 2]] {
            for new_counts in [[0, 0], [1, 0], [2, 0], [3, 0], [0, 1], [2, 2], [5, 5]] {
                let case = format!("{restored_groups:?} {lost_counts:?} {new_counts:?}");
                let mut network = Network::new(&[4, 4], ExchangeSettings::default());
                // Each group has a copy from another time.
                let states = [0, 1].map(|group| {
                    push_messages(&mut network, lost_counts, b"old");
                    network.run_for(500);
                    network.groups[group].state.clone()
                });
                restored_groups.clone().zip(states).for_each(|(group, state)| network.restore_group(group, state));
                push_messages(&mut network, new_counts, b"new");
                network.run_for(3000);
                let expected = [Some(StreamFault::OwnRollback), Some(StreamFault::PeerRollback)];
                assert_eq!(list_faults(&network), expected, "{case}");
                assert!(network.inducted.values().flatten().all(|message| message == "old"), "{case}");

                network.inducted.clear();
                for group in 0..2 {
                    network.start_generation(group, 1 - group, 2);
                    network.push_message(group, 1 - group, b"repaired");
                    network.run_for(500);
                }
                assert_eq!((network.count_inducted(0, 1), network.count_inducted(1, 0)), (1, 1), "{case}");
                assert!(network.is_drained() && list_faults(&network) == [None; 2], "{case}");
            }
        }
    }
}

#[test]
fn a_rollback_that_no_peer_has_seen_breaks_no_stream() {
    let mut network = Network::new(&[4, 4], ExchangeSettings::default());
    push_messages(&mut network, [2, 2], b"old");
    network.run_for(500);
    let state = network.groups[0].state.clone();
    // The acknowledgement of this message is not yet due.
    push_messages(&mut network, [0, 1], b"inducted again");
    network.run_for(100);
    network.restore_group(0, state);
    network.inducted.clear();
    network.run_for(3000);
    assert_eq!((list_faults(&network), network.count_inducted(1, 0)), ([None; 2], 1));
    assert!(network.is_drained());
}

#[test]
fn an_overtaken_slice_is_inducted_only_if_it_acknowledges_the_own_history() {
    for is_forked in [false, true] {
        let [mut caller, mut callee]: [TestGroup; 2] = create_groups(&[1; 2]).try_into().ok().unwrap();
        let run_call = |caller: &mut TestGroup, callee: &mut TestGroup, index: u64, call: &str| {
            caller.streams.push_message(callee.id, call, false);
            caller.certify_block(0);
            callee.induct_slice(&caller.build_slice(callee.id, index, 100), 0).unwrap();
            callee.streams.push_message(caller.id, call, true);
            callee.certify_block(0);
        };
        run_call(&mut caller, &mut callee, 0, "first");
        let overtaken = callee.build_slice(caller.id, 0, 100);
        if is_forked {
            for group in [&mut caller, &mut callee] {
                group.state = Default::default();
                group.streams = Streams::load(&group.registry, group.id, &group.state).unwrap();
            }
            run_call(&mut caller, &mut callee, 0, "other");
        }
        run_call(&mut caller, &mut callee, 1, "second");
        caller.induct_slice(&callee.build_slice(caller.id, 2, 0), 0).unwrap();
        caller.certify_block(0);
        caller.streams = Streams::load(&caller.registry, caller.id, &caller.state).unwrap();
        let expected =
            if is_forked { Err(SliceError::Broken(StreamFault::OwnRollback)) } else { Ok(vec!["first".into()]) };
        assert_eq!(caller.induct_slice(&overtaken, 0), expected);
    }
}

#[test]
fn an_uncertified_repair_does_not_change_the_messages_under_the_certified_head() {
    let (mut source, peer) = (create_groups(&[1; 2]).remove(0), GroupId(1));
    source.streams.push_message(peer, "old", false);
    source.certify_block(0);
    let loaded = Streams::load(&source.registry, source.id, &source.state).unwrap();
    let snapshots = [source.streams.get_snapshot(), loaded.get_snapshot()];
    source.streams.start_generation(&mut source.state, peer, 2);
    source.streams.push_message(peer, "new", false);
    source.streams.finish_block(&mut source.state, Default::default()).unwrap();
    for (snapshot, expected) in snapshots.into_iter().zip([Some(vec!["old".into()]), None]) {
        let streams = CertifiedStreams::new(&source.registry, source.id, &source.certificate, snapshot);
        let slice = streams.build_slice(&source.state, peer, 0, 100).unwrap();
        assert_eq!(slice.map(|(slice, _)| Vec::<Bytes>::from_iter(slice.messages)), expected);
    }
}
