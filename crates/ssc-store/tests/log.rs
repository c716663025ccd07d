//! The log under crashes, power losses and disk faults.

use std::sync::Arc;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ssc_store::{FileSystem, Log, LogPosition, LogRecovery, LogSettings, MemoryFileSystem, OsFileSystem, StoreError};

type Records = Vec<(LogPosition, Bytes)>;

const FIRST_SEGMENT: &str = "log-0000000000000000";

fn open_log(file_system: &MemoryFileSystem) -> Result<(Log, LogRecovery, Records), StoreError> {
    let settings = LogSettings { min_segment_bytes: 2048, max_segment_bytes: 8192, ..LogSettings::default() };
    let mut records = Vec::new();
    let (log, recovery) =
        Log::open(Arc::new(file_system.clone()), settings, |position, record| records.push((position, record)))?;
    Ok((log, recovery, records))
}

fn sync_log(log: &mut Log) -> Result<(), StoreError> {
    while let Some(job) = log.take_write_job(true).or_else(|| log.take_maintenance_job()) {
        log.handle_job_result(job.run())?;
    }
    Ok(())
}

/// Appends, writes, syncs and trims at random until the disk fails or the steps are done.
fn run_steps(log: &mut Log, records: &mut Records, trimmed: &mut LogPosition, random: &mut ChaCha8Rng) {
    let mut jobs = Vec::new();
    for _ in 0..random.random_range(0..200) {
        match random.random_range(0..12) {
            // Few distinct records, so that an append after a crash often repeats the record that was torn.
            0..4 => {
                let record = vec![random.random_range(0..2); [0, 472, 472, 1001, 9000][random.random_range(0..5)]];
                records.push((log.append(&[&record[..record.len() / 2], &record[record.len() / 2..]]), record.into()));
            }
            4 | 5 => jobs.extend(log.take_write_job(random.random())),
            6 => jobs.extend(log.take_maintenance_job()),
            7..10 if !jobs.is_empty() => {
                let job = jobs.swap_remove(random.random_range(0..jobs.len()));
                if log.handle_job_result(job.run()).is_err() {
                    return;
                }
            }
            10 if records.len() > 10 => {
                *trimmed = records[records.len() - 10].0.max(*trimmed);
                log.trim_before(*trimmed);
            }
            _ => {
                if let Some((position, record)) = records.iter().rev().nth(random.random_range(0..9))
                    && position >= trimmed
                {
                    assert_eq!(log.read(*position).unwrap(), record);
                }
            }
        }
    }
}

#[test]
fn synced_records_survive_and_cut_records_never_return() {
    // Seed 7225 trims every synced record.
    for seed in (0..300).chain([7225]) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let file_system = MemoryFileSystem::new();
        let (mut expected, mut trimmed, mut synced_end) =
            (Records::new(), LogPosition::default(), LogPosition::default());
        for _ in 0..12 {
            if random.random_bool(0.2) {
                file_system.fail_after(Some(random.random_range(0..6)));
                drop(open_log(&file_system));
                file_system.lose_power(random.random());
            }
            let (mut log, recovery, records) = open_log(&file_system).unwrap();
            assert_ne!(recovery, LogRecovery::Damaged, "seed {seed}");
            let start = match records.first() {
                Some(first) => expected.iter().position(|record| record == first).unwrap(),
                None => expected.partition_point(|(position, _)| *position < trimmed),
            };
            assert_eq!(expected[start..start + records.len()], records, "seed {seed}");
            assert!(expected[..start].iter().all(|(position, _)| *position < trimmed), "seed {seed}");
            assert!(
                expected[start + records.len()..].iter().all(|(position, _)| *position >= synced_end),
                "seed {seed}"
            );

            expected = records;
            trimmed = trimmed.min(log.get_end());
            match random.random_range(0..5) {
                0 => file_system.fail_after(Some(random.random_range(0..30))),
                1 => file_system.set_sync_failing(true),
                2 => file_system.set_capacity(Some(file_system.get_used_bytes() + 3000)),
                _ => {}
            }
            run_steps(&mut log, &mut expected, &mut trimmed, &mut random);
            synced_end = log.get_synced_end();
            file_system.fail_after(None);
            file_system.set_sync_failing(false);
            file_system.set_capacity(None);
            if random.random_bool(0.7) {
                file_system.lose_power(random.random());
            }
        }
    }
}

#[test]
fn damage_is_reported_until_a_new_record_is_synced() {
    let file_system = MemoryFileSystem::new();
    let (mut log, recovery, _) = open_log(&file_system).unwrap();
    assert_eq!(recovery, LogRecovery::Missing);
    for index in 0..40 {
        log.append(&[&[index; 200]]);
        sync_log(&mut log).unwrap();
    }
    let snapshot = file_system.take_snapshot();
    for offset in 0..32 + 8 * 240 + 40 {
        file_system.restore_snapshot(&snapshot);
        file_system.flip_bit(FIRST_SEGMENT, offset * 8);
        assert_eq!(open_log(&file_system).unwrap().1, LogRecovery::Damaged, "offset {offset}");
        file_system.lose_power(offset);
        let (mut log, recovery, records) = open_log(&file_system).unwrap();
        assert_eq!((recovery, records.len() as u64), (LogRecovery::Damaged, offset.saturating_sub(32) / 240));
        log.append(&[b"new"]);
        sync_log(&mut log).unwrap();
        let (_, recovery, new_records) = open_log(&file_system).unwrap();
        assert_eq!((recovery, new_records.len()), (LogRecovery::Intact, records.len() + 1));
    }
    file_system.restore_snapshot(&snapshot);
    file_system.remove_file("log-0000000000000001").unwrap();
    assert_eq!(open_log(&file_system).unwrap().1, LogRecovery::Damaged);
}

/// Opens a log with the default segment size that may erase unreadable pages, and returns the number of its records.
fn open_default_log(file_system: &MemoryFileSystem) -> Result<(Log, LogRecovery, usize), StoreError> {
    let mut record_count = 0;
    let settings = LogSettings { may_erase_unreadable_pages: true, ..LogSettings::default() };
    let (log, recovery) = Log::open(Arc::new(file_system.clone()), settings, |_, _| record_count += 1)?;
    Ok((log, recovery, record_count))
}

/// Returns a disk with 20 synced records, which take 1,040 bytes each from offset 32 on.
fn create_default_log() -> MemoryFileSystem {
    let file_system = MemoryFileSystem::new();
    let (mut log, ..) = open_default_log(&file_system).unwrap();
    for _ in 0..20 {
        log.append(&[&[1; 1000]]);
        sync_log(&mut log).unwrap();
    }
    file_system
}

#[test]
fn unreadable_sector_cuts_the_log_and_is_damage_if_it_may_hide_a_record() {
    for offset in (0..32 << 10).step_by(512) {
        let (file_system, page_offset) = (create_default_log(), offset / 4096 * 4096);
        file_system.make_sector_unreadable(FIRST_SEGMENT, offset as u64).unwrap();
        let expected_recovery = if page_offset <= 32 + 20 * 1040 { LogRecovery::Damaged } else { LogRecovery::Intact };
        let expected_count = (page_offset.max(32_usize) - 32) / 1040;
        for _ in 0..2 {
            let (_, recovery, record_count) = open_default_log(&file_system).unwrap();
            assert_eq!((recovery, record_count), (expected_recovery, expected_count.min(20)), "offset {offset}");
            file_system.lose_power(offset as u64);
        }
    }
}

#[test]
fn unreadable_sector_after_the_last_record_does_not_stop_the_start() {
    for offset in (24 << 10..32 << 10).step_by(4096) {
        let (file_system, mut record_count) = (create_default_log(), 0);
        file_system.make_sector_unreadable(FIRST_SEGMENT, offset).unwrap();
        let (_, recovery) = Log::open(Arc::new(file_system), LogSettings::default(), |_, _| record_count += 1).unwrap();
        assert_eq!((recovery, record_count), (LogRecovery::Intact, 20), "offset {offset}");
    }
}

#[test]
fn an_unreadable_sector_changes_nothing_by_default() {
    // These pages hold the records.
    for offset in (0..24 << 10).step_by(4096) {
        let file_system = create_default_log();
        file_system.make_sector_unreadable(FIRST_SEGMENT, offset).unwrap();
        let (names, written_bytes) = (file_system.list_files().unwrap(), file_system.get_written_bytes());
        // Only this error makes the node ask its peers.
        let error = Log::open(Arc::new(file_system.clone()), LogSettings::default(), |_, _| {}).err();
        assert!(matches!(error, Some(StoreError::UnreadableSegment(_))), "offset {offset}: {error:?}");
        assert_eq!((file_system.list_files().unwrap(), file_system.get_written_bytes()), (names, written_bytes));
    }
}

#[test]
fn many_unreadable_sectors_stop_the_start_and_change_nothing() {
    let file_system = create_default_log();
    (1..6).for_each(|index| file_system.make_sector_unreadable(FIRST_SEGMENT, index * 4096).unwrap());
    let (names, written_bytes) = (file_system.list_files().unwrap(), file_system.get_written_bytes());
    assert!(matches!(open_default_log(&file_system), Err(StoreError::Io { operation: "read", .. })));
    assert_eq!((file_system.list_files().unwrap(), file_system.get_written_bytes()), (names, written_bytes));
}

#[test]
fn read_detects_a_flipped_bit() {
    let file_system = MemoryFileSystem::new();
    let (mut log, ..) = open_log(&file_system).unwrap();
    let position = log.append(&[&[7; 100]]);
    sync_log(&mut log).unwrap();
    file_system.flip_bit(FIRST_SEGMENT, 100 * 8);
    assert!(matches!(log.read(position), Err(StoreError::CorruptRecord(_))));
}

#[test]
fn trimming_bounds_disk_use() {
    let file_system = MemoryFileSystem::new();
    let (mut log, ..) = open_log(&file_system).unwrap();
    let first_position = log.append(&[b"first"]);
    for _ in 0..1000 {
        let position = log.append(&[&[1; 500]]);
        log.trim_before(position);
        sync_log(&mut log).unwrap();
        assert!(file_system.get_used_bytes() <= 3 * 8192);
    }
    assert!(matches!(log.read(first_position), Err(StoreError::TrimmedRecord(_))));
}

#[test]
fn records_survive_reopening_a_real_directory() {
    let directory = tempfile::tempdir().unwrap();
    let file_system = Arc::new(OsFileSystem::open(directory.path()).unwrap());
    let (mut log, _) = Log::open(file_system.clone(), LogSettings::default(), |_, _| ()).unwrap();
    for index in 0..8 {
        log.append(&[&vec![index; 100_000]]);
        sync_log(&mut log).unwrap();
    }
    let mut first_bytes = Vec::new();
    Log::open(file_system, LogSettings::default(), |_, record| first_bytes.push(record[0])).unwrap();
    assert_eq!(first_bytes, [0, 1, 2, 3, 4, 5, 6, 7]);
}
