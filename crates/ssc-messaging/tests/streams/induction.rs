//! Slices, induction and acknowledgements.

use std::ops::ControlFlow;

use proptest::prelude::*;
use ssc_messaging::{MAX_MESSAGE_BYTES, MessageList, Slice, SliceError, Streams};
use ssc_types::{Bytes, Digest, Direction, GroupId, StateRead, StateWrite, Timestamp, codec};

use crate::group::{TestGroup, create_groups};

const SOURCE: GroupId = GroupId(0);
const DESTINATION: GroupId = GroupId(1);

fn create_three_groups() -> [TestGroup; 3] {
    create_groups(&[1; 3]).try_into().ok().unwrap()
}

fn count_entries(group: &TestGroup) -> usize {
    let mut entry_count = 0;
    let mut count_entry = |_: &[u8], _: &[u8]| {
        entry_count += 1;
        ControlFlow::Continue(())
    };
    group.state.scan(&[], &[0xff], Direction::Forward, &mut count_entry).unwrap();
    entry_count
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn any_prefix_is_verifiable_and_overlaps_deliver_once(
        blocks in prop::collection::vec(prop::collection::vec(prop_oneof![9 => 0..40usize, 1 => 0..70_000usize], 0..30), 1..12),
        max_bytes in 0..400usize,
        overlap in 0..4u64,
    ) {
        let [mut source, mut destination, _] = create_three_groups();
        let (mut expected, mut actual) = (Vec::new(), Vec::new());
        for sizes in blocks {
            for size in sizes {
                expected.push(Bytes::from(vec![expected.len() as u8; size]));
                source.streams.push_message(DESTINATION, expected.last().unwrap(), size % 2 == 0);
            }
            source.certify_block(0);
        }
        let loaded = Streams::load(&source.registry, SOURCE, &source.state).unwrap();
        prop_assert_eq!(loaded.get_snapshot(), source.streams.get_snapshot());
        prop_assert_eq!(
            loaded.get_unacknowledged_response_bytes(DESTINATION),
            source.streams.get_unacknowledged_response_bytes(DESTINATION)
        );
        while actual.len() < expected.len() {
            for start_index in [(actual.len() as u64).saturating_sub(overlap), actual.len() as u64] {
                let slice = source.build_slice(DESTINATION, start_index, max_bytes);
                prop_assert!(slice.messages.get_encoding().len() <= max_bytes || slice.messages.count_messages() == Some(1));
                prop_assert!(codec::encode(&slice).len() <= slice.get_size_bytes());
                let (mut other_streams, hashed_slice) = (destination.streams.clone(), slice.clone());
                hashed_slice.precompute_digests();
                other_streams.induct_slice(&destination.registry, &hashed_slice, Timestamp(0)).unwrap();
                actual.extend(destination.induct_slice(&slice, 0).unwrap());
                prop_assert_eq!(format!("{other_streams:?}"), format!("{:?}", destination.streams));
                prop_assert_eq!(destination.induct_slice(&slice, 0), Ok(Vec::new()));
            }
        }
        prop_assert_eq!(actual, expected);
    }
}

#[test]
fn no_corrupted_byte_changes_what_is_inducted() {
    let [mut source, mut destination, _] = create_three_groups();
    (0..11u8).for_each(|index| source.streams.push_message(DESTINATION, [index; 3], false));
    source.certify_block(0);
    let slice = source.build_slice(DESTINATION, 0, 12);
    let (encoding, initial_streams) = (codec::encode(&slice), destination.streams.clone());
    assert!(destination.has_valid_signature(&slice) && !slice.range_proof.is_empty());
    let expected = destination.induct_slice(&slice, 0).unwrap();
    for (offset, mask) in (0..encoding.len()).flat_map(|offset| [(offset, 1), (offset, 0x80)]) {
        let mut corrupted = encoding.to_vec();
        corrupted[offset] ^= mask;
        let Ok(forged) = codec::decode::<Slice>(&corrupted) else { continue };
        destination.streams = initial_streams.clone();
        if destination.has_valid_signature(&forged) {
            match destination.induct_slice(&forged, 0) {
                Ok(actual) => assert_eq!(actual, expected, "offset {offset}"),
                Err(_) => assert_eq!(destination.induct_slice(&slice, 0), Ok(expected.clone()), "offset {offset}"),
            }
        }
    }
}

#[test]
fn misaddressed_and_forged_slices_name_their_error() {
    let [mut source, mut destination, mut third] = create_three_groups();
    for group in [&mut source, &mut third] {
        (0..3u8).for_each(|index| group.streams.push_message(DESTINATION, [index, group.id.0 as u8], false));
        group.certify_block(0);
    }
    let slice = source.build_slice(DESTINATION, 0, 100);
    assert!(!third.has_valid_signature(&slice));
    assert_eq!(
        third.induct_slice(&slice, 0),
        Err(SliceError::WrongDestination { actual: DESTINATION, expected: third.id })
    );
    let foreign = third.build_slice(DESTINATION, 0, 100);
    let cases = [
        (Slice { source: SOURCE, ..foreign.clone() }, SliceError::WrongKey(SOURCE, 0)),
        (Slice { epoch: 1, ..slice.clone() }, SliceError::WrongKey(SOURCE, 1)),
        (Slice { source: GroupId(9), ..slice.clone() }, SliceError::InvalidSource(GroupId(9))),
        (Slice { source: DESTINATION, ..slice.clone() }, SliceError::InvalidSource(DESTINATION)),
        (Slice { messages: foreign.messages, ..slice.clone() }, SliceError::WrongAccumulator(0)),
        (Slice { start_index: u64::MAX, ..slice.clone() }, SliceError::MalformedMessages(3)),
        (Slice { messages: MessageList::new(vec![0; 2 << 20]), ..slice.clone() }, SliceError::TooLarge),
        (source.build_slice(DESTINATION, 1, 100), SliceError::Gap { actual: 1, expected: 0 }),
    ];
    for (forged, expected) in cases {
        assert_eq!(destination.induct_slice(&forged, 0), Err(expected));
    }
    destination.certify_block(0);
    assert_eq!(count_entries(&destination), 0);
}

#[test]
fn delayed_acknowledgement_frees_storage_and_is_not_acknowledged() {
    let [mut source, mut destination, _] = create_three_groups();
    for time_ms in [10, 20] {
        source.streams.push_message(DESTINATION, [0; 100], true);
        source.certify_block(time_ms);
    }
    assert_eq!(source.streams.get_oldest_unacknowledged_time(DESTINATION), Some(Timestamp(10)));
    assert_eq!((source.streams.get_unacknowledged_response_bytes(DESTINATION), count_entries(&source)), (200, 3));
    destination.induct_slice(&source.build_slice(DESTINATION, 0, 1000), 100).unwrap();
    destination.certify_block(100);
    destination.streams = Streams::load(&destination.registry, DESTINATION, &destination.state).unwrap();
    assert_eq!(destination.streams.get_next_ack_deadline(), Some(Timestamp(350)));
    destination.certify_block(349);
    assert_eq!(destination.build_slice(SOURCE, 0, 0).head.ack_index, 0);
    destination.certify_block(350);

    source.induct_slice(&destination.build_slice(SOURCE, 0, 0), 400).unwrap();
    source.certify_block(400);
    assert_eq!(source.streams.get_oldest_unacknowledged_time(DESTINATION), None);
    assert_eq!((source.streams.get_unacknowledged_response_bytes(DESTINATION), count_entries(&source)), (0, 2));
    let head = source.build_slice(DESTINATION, 2, 0).head;
    assert_eq!((head.end_index, head.ack_index, head.continuity.acknowledged_index), (2, 0, 2));
    assert_eq!((source.streams.get_next_ack_deadline(), destination.streams.get_next_ack_deadline()), (None, None));
}

#[test]
fn reverse_traffic_or_the_byte_threshold_publishes_the_acknowledgement_at_once() {
    for (message_bytes, has_reverse_traffic) in [(10, true), (MAX_MESSAGE_BYTES, false)] {
        let [mut source, mut destination, _] = create_three_groups();
        source.streams.push_message(DESTINATION, vec![0; message_bytes], false);
        source.certify_block(0);
        destination.induct_slice(&source.build_slice(DESTINATION, 0, 0), 0).unwrap();
        if has_reverse_traffic {
            destination.streams.push_message(SOURCE, [], true);
        }
        destination.certify_block(0);
        assert_eq!(destination.build_slice(SOURCE, 0, 0).head.ack_index, 1);
        assert_eq!(destination.streams.get_next_ack_deadline(), None);
    }
}

/// Reduces each entry of `group` to its base value, which is all that a migrated state has.
fn remove_extensions(group: &mut TestGroup) {
    fn take_base<'a, T: serde::Deserialize<'a>>(value: &'a [u8]) -> Bytes {
        Bytes::copy_from_slice(&value[..value.len() - postcard::take_from_bytes::<T>(value).unwrap().1.len()])
    }
    let previous_state = std::mem::take(&mut group.state);
    let mut copy_entry = |key: &[u8], value: &[u8]| {
        let base = match key[0] {
            0x10 => take_base::<(u64, Vec<Digest>, u64)>(value),
            0x11 => take_base::<(u64, Vec<Digest>, u64, u64)>(value),
            0x12 => take_base::<([u64; 4], &[u8], &[u8])>(value),
            0x13 => take_base::<(u64, u64)>(value),
            // A migrated state retains no acknowledged segment.
            0x14 => return ControlFlow::Continue(()),
            prefix => panic!("the key prefix {prefix:#x} has no known base value"),
        };
        group.state.put(key, base);
        ControlFlow::Continue(())
    };
    previous_state.scan(&[], &[0xff], Direction::Forward, &mut copy_entry).unwrap();
    group.streams = Streams::load(&group.registry, group.id, &group.state).unwrap();
    group.certify_block(0);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn streams_continue_from_entries_without_extensions(
        steps in prop::collection::vec((0..2usize, 0..4u64, prop::option::of(0..8usize)), 1..30),
        migration_step in 0..15usize,
    ) {
        let (mut groups, mut sent_counts, mut inducted_counts) = (create_groups(&[1; 2]), [0; 2], [0; 2]);
        let final_steps = [0, 1].map(|index| (index, 0, Some(1000)));
        for (step, (index, message_count, max_bytes)) in steps.into_iter().chain(final_steps).enumerate() {
            if step == migration_step {
                groups.iter_mut().for_each(remove_extensions);
            }
            let (own, peer) = (groups[index].id, groups[1 - index].id);
            if let Some(max_bytes) = max_bytes.filter(|_| groups[1 - index].certificate.header.height > 0) {
                let slice = groups[1 - index].build_slice(own, inducted_counts[index], max_bytes);
                inducted_counts[index] += groups[index].induct_slice(&slice, 0).unwrap().len() as u64;
            }
            (0..message_count).for_each(|_| groups[index].streams.push_message(peer, [step as u8], false));
            sent_counts[1 - index] += message_count;
            groups[index].certify_block(0);
        }
        prop_assert_eq!(inducted_counts, sent_counts);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(16))]

    #[test]
    fn each_new_message_of_a_slice_has_a_certificate_for_a_third_party(
        message_count in 1..40u8,
        max_bytes in 0..100usize,
        overlap in 0..4u64,
    ) {
        let [mut source, mut destination, _] = create_three_groups();
        (0..message_count).for_each(|index| source.streams.push_message(DESTINATION, [index; 3], false));
        source.certify_block(0);
        let (registry, mut next_index) = (source.registry.clone(), 0_u64);
        while next_index < message_count.into() {
            let overlap = if max_bytes < 20 { 0 } else { overlap };
            let slice = source.build_slice(DESTINATION, next_index.saturating_sub(overlap), max_bytes);
            let induction = destination.streams.begin_induction(&registry, &slice).unwrap().unwrap();
            let new_count = induction.messages.count_messages().unwrap();
            for index in next_index..next_index + new_count {
                let certificate = destination.streams.build_message_certificate(&slice, index);
                prop_assert_eq!(certificate.verify_message(&registry, SOURCE), Some(&[index as u8; 3][..]));
                prop_assert_eq!(certificate.verify_message(&registry, DESTINATION), None);
            }
            destination.streams.finish_induction(&registry, induction, new_count, Timestamp(0));
            next_index += new_count;
        }
    }
}
