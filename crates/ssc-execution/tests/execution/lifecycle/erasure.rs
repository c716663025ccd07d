//! Range deletions and purges of events.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::export::{decode_pages, read_pages, start_export};
use super::scheduled_timers::JOB_SERVICE;
use super::*;
use crate::events::request_grant;

pub type Rows = Vec<(u32, u32)>;

#[derive(Clone, Copy, Debug, serde::Serialize)]
pub enum Step {
    Fill(u32, u32, u32, u32),
    Remove(u32),
    RemoveRange(u32, u32),
    Get(u32),
    Scan(u32, u32, u32, bool),
}

/// Applies `step` to `model`, and returns the rows that it reads.
fn apply_step(model: &mut BTreeMap<u32, u32>, step: Step) -> Rows {
    match step {
        Step::Fill(start, end, distance, value) => {
            model.extend((start..end).step_by(distance as usize).map(|key| (key, value)))
        }
        Step::Remove(key) => drop(model.remove(&key)),
        Step::RemoveRange(start, end) => model.retain(|key, _| !(start..end).contains(key)),
        Step::Get(key) => return Vec::from_iter(model.get(&key).map(|value| (key, *value))),
        Step::Scan(start, end, limit, is_reverse) => {
            let rows = model.range(start..end).map(|(key, value)| (*key, *value));
            return if is_reverse {
                rows.rev().take(limit as usize).collect()
            } else {
                rows.take(limit as usize).collect()
            };
        }
    }
    Vec::new()
}

pub fn change_rows(cluster: &mut Cluster, service: &str, steps: &[Step]) -> Rows {
    cluster.call_update::<Result<Rows, Rows>>(service, "change_rows", (steps, true)).unwrap()
}

pub fn fill_rows(cluster: &mut Cluster, service: &str, count: u32) {
    for start in (0..count).step_by(5000) {
        change_rows(cluster, service, &[Step::Fill(start, count.min(start + 5000), 1, 0)]);
    }
}

pub fn decode_rows(pages: &[Bytes]) -> Rows {
    let decode_row = |entry| {
        let StateEntry::Value { key, value } = entry else { return None };
        let key = key.strip_prefix(b"rows\0").expect("the export has only rows");
        Some((u32::from_be_bytes(key.try_into().unwrap()), ssc_sdk::cbor::decode(&value).unwrap()))
    };
    decode_pages(pages).into_iter().filter_map(decode_row).collect()
}

/// Returns the rows from `start` to `end` that a controller sees.
fn scan_storage(cluster: &mut Cluster, service: &str, start: u32, end: u32) -> Rows {
    let build_key = |key: u32| Bytes::from([&b"rows\0"[..], &key.to_be_bytes()].concat());
    let (mut rows, mut next_key) = (Vec::new(), Some(build_key(start)));
    while let Some(start) = next_key {
        let inspection =
            Inspection::ScanStorage { service: service.parse().unwrap(), start, end: Some(build_key(end)) };
        let page: ssc_types::StoragePage = decode_reply(&cluster.run_inspection(OWNER, inspection));
        let decode_row = |(key, value): &(Bytes, Bytes)| {
            (u32::from_be_bytes(*key.last_chunk().unwrap()), ssc_sdk::cbor::decode(value).unwrap())
        };
        rows.extend(page.entries.iter().map(decode_row));
        next_key = page.next;
    }
    rows
}

#[test]
fn scan_shows_the_current_rows_during_an_erasure_and_an_export() {
    for seed in read_seeds(4) {
        let (mut cluster, [service]) = Cluster::with_module(Limits::default(), [0], JOB_SERVICE);
        let (mut random, mut model, key_count) = (ChaCha8Rng::seed_from_u64(seed), BTreeMap::new(), 60_000);
        fill_rows(&mut cluster, &service, key_count);
        apply_step(&mut model, Step::Fill(0, key_count, 1, 0));
        start_export(&mut cluster, &service);
        for _ in 0..5 {
            let steps = [(); 4].map(|()| generate_step(&mut random, key_count));
            steps.iter().for_each(|step| _ = apply_step(&mut model, *step));
            change_rows(&mut cluster, &service, &steps);
            let (start, end) =
                (random.random_range(0..key_count / 2), random.random_range(key_count / 2..key_count + 9));
            let expected = apply_step(&mut model, Step::Scan(start, end, u32::MAX, false));
            assert!(scan_storage(&mut cluster, &service, start, end) == expected, "seed {seed}: {steps:?}");
            assert_eq!(scan_storage(&mut cluster, &service, end, start), []);
        }
        cluster.finish_test();
    }
}

fn count_rows(cluster: &Cluster) -> usize {
    (0..cluster.groups.len()).map(|group| cluster.count_keys(group, 0x40..0x41)).sum()
}

#[test]
fn range_deletion_has_a_constant_cost_and_frees_a_full_quota() {
    let fuel_counts = [1000, 100_000].map(|row_count| {
        let limits = Limits { service_storage_bytes: 28 * u64::from(row_count), ..Limits::default() };
        let (mut cluster, [service]) = Cluster::with_module(limits, [0], JOB_SERVICE);
        fill_rows(&mut cluster, &service, row_count);
        let outcome = cluster.run_update(&service, "change_rows", ([Step::Fill(row_count, row_count + 1, 1, 0)], true));
        assert_eq!(expect_failure(&outcome).0, FailureReason::StorageFull);
        let steps = [Step::RemoveRange(1, u32::MAX), Step::Scan(0, u32::MAX, 9, true)];
        assert_eq!(change_rows(&mut cluster, &service, &steps), [(0, 0)]);
        let fuel_used = cluster.groups[0].statistics.fuel_used;
        cluster.run_rounds(1);
        assert!(count_rows(&cluster) + 2200 > row_count as usize, "one block has erased too many rows");
        cluster.drain_work();
        assert_eq!((count_rows(&cluster), cluster.describe_service(&service).storage_bytes), (1, 28));
        cluster.finish_test();
        fuel_used
    });
    assert_eq!(fuel_counts[0], fuel_counts[1]);
}

#[test]
fn services_erase_in_turns() {
    let (mut cluster, services) = Cluster::with_module(Limits::default(), [0, 0], JOB_SERVICE);
    for (service, row_count) in services.iter().zip([40_000, 1000]) {
        fill_rows(&mut cluster, service, row_count);
    }
    services.iter().for_each(|service| _ = change_rows(&mut cluster, service, &[Step::RemoveRange(0, u32::MAX)]));
    cluster.run_rounds(2);
    assert_eq!(services.each_ref().map(|service| cluster.describe_service(service).storage_bytes > 0), [true, false]);
    cluster.submit_delete(&services[0]);
    cluster.drain_work();
    assert_eq!((count_rows(&cluster), cluster.count_keys(0, 0x3d..0x3e)), (0, 0));
    cluster.finish_test();
}

fn generate_step(random: &mut ChaCha8Rng, key_count: u32) -> Step {
    // Bounds often coincide.
    let mut draw_key = || (random.random_range(0..=40) * key_count / 40).saturating_sub(random.random_range(0..3));
    let [first, second] = [draw_key(), draw_key()];
    let (start, end) = (first.min(second), first.max(second));
    match random.random_range(0..10) {
        0 => Step::Fill(start, end.min(start + 6000), 1, random.random()),
        1 => Step::Fill(start, end, key_count / 40, random.random()),
        2 => Step::Fill(first, first + random.random_range(1..3), 1, random.random()),
        3 => Step::Remove(first),
        4 | 5 => Step::RemoveRange(start, end),
        6 => Step::Get(first),
        _ => Step::Scan(start, end, random.random_range(1..50), random.random()),
    }
}

#[test]
fn storage_matches_an_ordered_map_through_exports_and_moves() {
    for seed in read_seeds(2) {
        let (mut cluster, [service, _]) = Cluster::with_module(Limits::default(), [0, 1], JOB_SERVICE);
        let (mut random, key_count) = (ChaCha8Rng::seed_from_u64(seed), 12_000);
        let mut model = BTreeMap::new();
        let run_block = |cluster: &mut Cluster, model: &mut BTreeMap<u32, u32>, random: &mut ChaCha8Rng| {
            let requests = Vec::from_iter((0..random.random_range(1..4)).map(|_| {
                let (steps, should_commit) =
                    ([(); 4].map(|()| generate_step(random, key_count)), random.random_bool(0.8));
                let mut copy = model.clone();
                let rows = steps.iter().flat_map(|step| apply_step(&mut copy, *step)).collect();
                *model = if should_commit { copy } else { std::mem::take(model) };
                let id = cluster.submit_update(&service, "change_rows", (steps, should_commit));
                (id, steps, if should_commit { Ok(rows) } else { Err(rows) })
            }));
            for (id, steps, expected) in requests {
                assert_eq!(cluster.wait_for_reply::<Result<Rows, Rows>>(id), expected, "seed {seed}: {steps:?}");
            }
        };
        for round in 0..4 {
            fill_rows(&mut cluster, &service, key_count);
            apply_step(&mut model, Step::Fill(0, key_count, 1, 0));
            let steps = [Step::RemoveRange(100, key_count - 100), Step::Fill(0, key_count, 997, 1)];
            steps.iter().for_each(|step| _ = apply_step(&mut model, *step));
            change_rows(&mut cluster, &service, &steps);
            match round {
                0 => cluster.move_service(&service, 1),
                1 => {
                    let (snapshot, expected) = (start_export(&mut cluster, &service), Vec::from_iter(model.clone()));
                    let change = |cluster: &mut Cluster| run_block(cluster, &mut model, &mut random);
                    assert_eq!(decode_rows(&read_pages(&mut cluster, &service, snapshot.id, change)), expected);
                }
                _ => {}
            }
            for _ in 0..6 {
                run_block(&mut cluster, &mut model, &mut random);
                let rows: Rows = cluster.call_query(&service, "scan_rows", (0, key_count / 2, 300, round % 2 == 0));
                assert_eq!(rows, apply_step(&mut model, Step::Scan(0, key_count / 2, 300, round % 2 == 0)));
            }
        }
        cluster.drain_work();
        assert_eq!(count_rows(&cluster), model.len(), "seed {seed}");
        cluster.verify_replay(seed);
    }
}

#[test]
fn purged_events_leave_grants_and_exports_at_once_and_then_the_state() {
    for seed in read_seeds(6) {
        let limits = Limits { max_retained_event_count: 9000, ..Limits::default() };
        let (mut cluster, [service]) = Cluster::with_module(limits, [0], JOB_SERVICE);
        let (mut random, empty_bytes) = (ChaCha8Rng::seed_from_u64(seed), cluster.groups[0].statistics.storage_bytes);
        let (mut first_index, mut end_index) = (0u64, 0);
        for _ in 0..12 {
            let count = random.random_range(0..6000);
            let purge_index =
                random.random_bool(0.4).then(|| random.random_range(first_index / 2..end_index + count + 99));
            cluster.submit_update(&service, "change_events", (end_index, count, purge_index));
            end_index += count;
            first_index = first_index.max(end_index.saturating_sub(9000)).max(purge_index.unwrap_or(0).min(end_index));
            if random.random() {
                assert_eq!(request_grant(&mut cluster, &service, Some(0)).backlog.first_index, first_index);
                continue;
            }
            let snapshot = start_export(&mut cluster, &service);
            let entries = decode_pages(&read_pages(&mut cluster, &service, snapshot.id, |_| ()));
            let indices = entries[1..].iter().map(|entry| match entry {
                StateEntry::Event { index, event } if event.value == encode_cbor(index) => *index,
                _ => panic!("seed {seed}: {entry:?}"),
            });
            assert!(indices.rev().eq(first_index..end_index), "seed {seed}");
        }
        cluster.drain_work();
        assert_eq!(cluster.count_keys(0, 0x0d..0x0e) as u64, end_index - first_index);
        cluster.call_update::<()>(&service, "change_events", (end_index, 0, u64::MAX));
        cluster.drain_work();
        assert_eq!((cluster.count_keys(0, 0x0d..0x0e), count_rows(&cluster)), (0, 0));
        assert_eq!(cluster.groups[0].statistics.storage_bytes, empty_bytes);
        cluster.verify_replay(seed);
    }
}

#[test]
fn purged_events_stop_counting_and_the_others_keep_counting() {
    for seed in read_seeds(4) {
        let limits = Limits { max_retained_event_count: 300, ..Limits::default() };
        let (mut cluster, [service]) = Cluster::with_module(limits, [0], JOB_SERVICE);
        let (mut random, empty_bytes) = (ChaCha8Rng::seed_from_u64(seed), cluster.groups[0].statistics.storage_bytes);
        let (mut first_index, mut end_index) = (0u64, 0u64);
        for _ in 0..30 {
            let count = [50, 150, 300, random.random_range(0..400)][random.random_range(0..4)];
            let purge_index = (end_index + count).saturating_sub(random.random_range(0..350));
            cluster.call_update::<()>(&service, "change_events", (end_index, count, purge_index));
            cluster.drain_work();
            end_index += count;
            first_index = first_index.max(purge_index).max(end_index.saturating_sub(300));
            let stored_bytes = (first_index..end_index).map(|index| encode_cbor(&index).len() as u64 + 48).sum();
            let counted_bytes = cluster.groups[0].statistics.storage_bytes - empty_bytes;
            // Replaced events count until no event of their pass remains.
            let is_exact = first_index >= end_index.saturating_sub(1) / 300 * 300;
            assert!(counted_bytes >= stored_bytes && (!is_exact || counted_bytes == stored_bytes), "seed {seed}");
        }
    }
}

#[test]
fn range_can_be_removed_again_after_many_writes_among_its_dead_rows() {
    for ending in ["export", "move"] {
        let (mut cluster, [service, _]) = Cluster::with_module(Limits::default(), [0, 1], JOB_SERVICE);
        fill_rows(&mut cluster, &service, 100_000);
        change_rows(&mut cluster, &service, &[Step::RemoveRange(0, u32::MAX)]);
        for start in (64_000..100_000).step_by(6000) {
            change_rows(&mut cluster, &service, &[Step::Fill(start, start + 6000, 2, 1)]);
        }
        change_rows(&mut cluster, &service, &[Step::RemoveRange(0, u32::MAX), Step::Fill(80_000, 80_003, 1, 2)]);
        let (expected, is_reverse) = ([80_000, 80_001, 80_002].map(|key| (key, 2)), ending == "move");
        let mut rows =
            change_rows(&mut cluster, &service, &[Step::Get(90_000), Step::Scan(0, u32::MAX, 9, is_reverse)]);
        rows.sort_unstable();
        assert_eq!(rows, expected);
        if ending == "export" {
            let snapshot = start_export(&mut cluster, &service);
            assert_eq!(scan_storage(&mut cluster, &service, 0, u32::MAX), expected);
            assert_eq!(decode_rows(&read_pages(&mut cluster, &service, snapshot.id, |_| ())), expected);
        } else {
            cluster.move_service(&service, 1);
        }
        cluster.drain_work();
        assert_eq!(count_rows(&cluster), expected.len());
        cluster.verify_replay(1);
    }
}

#[test]
fn export_visits_each_later_tombstone_at_most_once() {
    let [base_fuel, fuel] = [false, true].map(|has_writes| {
        let (mut cluster, [service]) = Cluster::with_module(Limits::default(), [0], JOB_SERVICE);
        fill_rows(&mut cluster, &service, 200_000);
        change_rows(&mut cluster, &service, &[Step::RemoveRange(100_000, u32::MAX)]);
        let snapshot = start_export(&mut cluster, &service);
        if has_writes {
            for start in (188_000..200_000).step_by(6000) {
                change_rows(&mut cluster, &service, &[Step::Fill(start, start + 6000, 2, 1)]);
            }
        } else {
            cluster.run_rounds(2);
        }
        let start_fuel = cluster.sum_statistic(|statistics| statistics.query_fuel_used);
        let rows = decode_rows(&read_pages(&mut cluster, &service, snapshot.id, |_| ()));
        assert!(rows.into_iter().eq((0..100_000).map(|key| (key, 0))));
        cluster.sum_statistic(|statistics| statistics.query_fuel_used) - start_fuel
    });
    // The export visits about 200,000 rows, and the writes add 6,000 tombstones.
    assert!(base_fuel > 0 && fuel < base_fuel * 106 / 100, "the writes raise the fuel from {base_fuel} to {fuel}");
}

#[test]
fn upgrade_ignores_dead_rows() {
    let (mut cluster, [service]) = Cluster::with_module(Limits::default(), [0], JOB_SERVICE);
    // This module has another name for the field, so it would lose the rows.
    let mut wasm = JOB_SERVICE.to_vec();
    memchr::memmem::find_iter(JOB_SERVICE, b"rows\0").for_each(|offset| wasm[offset] = b'c');
    let upgrade = Upgrade::new(cluster.upload_module(wasm.leak()), encode_cbor(&()));
    fill_rows(&mut cluster, &service, 20_000);
    let outcome = cluster.run_command(&service, Command::Upgrade(upgrade.clone()));
    assert!(format!("{outcome:?}").contains("`rows`"), "{outcome:?}");
    change_rows(&mut cluster, &service, &[Step::RemoveRange(0, u32::MAX)]);
    cluster.call_command::<serde::de::IgnoredAny>(&service, Command::Upgrade(upgrade));
    assert!(count_rows(&cluster) > 10_000);
    cluster.finish_test();
}
