//! Recovery from a damaged data directory, and its repair by a state sync with a Byzantine peer.
//!
//! Damage is random, as that of a disk is. It does not forge checksums.

use std::ops::ControlFlow;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use ssc_store::*;
use ssc_types::{Bytes, CheckpointId, Direction, Limits, StateError, StateRead, StateWrite, Timestamp, codec};

use crate::record::{encode_record, split_records};

/// The content is a file index, an offset of 2 bytes, and the bytes to XOR into the file.
const FLIP_BITS: u8 = 0;
/// The same, but a third of the file is zeroed.
const ZERO_RANGE: u8 = 1;
const TRUNCATE: u8 = 2;
const REMOVE: u8 = 3;
const MAKE_UNREADABLE: u8 = 4;
/// Overwrites a file with the bytes at the same offset of the first log segment.
const COPY_STALE_RECORDS: u8 = 5;
/// The content is an offset of 2 bytes, and the bytes to XOR into the next encoded response of the Byzantine peer.
const CORRUPT_RESPONSE: u8 = 6;
const KIND_COUNT: u8 = 7;

const LOG_SETTINGS: LogSettings = LogSettings {
    min_segment_bytes: 1 << 10,
    max_segment_bytes: 2 << 10,
    seed: [5; 32],
    may_erase_unreadable_pages: false,
};

type Entries = Vec<(Vec<u8>, Vec<u8>)>;

/// An intact directory, and what it holds.
struct Fixture {
    file_system: MemoryFileSystem,
    records: Vec<Bytes>,
    checkpoint: CheckpointId,
    entries: Entries,
}

static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let file_system = MemoryFileSystem::new();
    let (mut log, ..) = open_log(&file_system);
    let records: Vec<Bytes> = (0..40).map(|index| vec![index; 1 + usize::from(index) * 37 % 200].into()).collect();
    records.iter().for_each(|record| append_record(&mut log, record));
    let mut tree = open_tree(&file_system);
    for height in 1..=60u8 {
        let time = Timestamp(height.into());
        tree.begin_block(BlockInfo { height: height.into(), time, log_bytes: 0, executes_nothing: false });
        (0..4).for_each(|index| tree.put(&[index, height], vec![height; 50].into()));
        tree.put_expiring(&[4, height], Bytes::new(), time.add_ms(20));
        tree.delete(&[0, height / 2]);
        tree.finish_block();
        tree.commit_block(height.into(), Bytes::new());
        while let Some(job) = tree.poll_job() {
            tree.handle_job_result(job.run()).unwrap();
        }
    }
    let tree = open_tree(&file_system);
    Fixture { checkpoint: tree.get_durable_checkpoint(), entries: scan_entries(&tree).unwrap(), records, file_system }
});

fn open_log(file_system: &MemoryFileSystem) -> (Log, LogRecovery, Vec<Bytes>) {
    let mut records = Vec::new();
    let (log, recovery) =
        Log::open(Arc::new(file_system.clone()), LOG_SETTINGS, |_, record| records.push(record)).unwrap();
    (log, recovery, records)
}

fn append_record(log: &mut Log, record: &[u8]) {
    log.append(&[record]);
    while let Some(job) = log.take_write_job(true).or_else(|| log.take_maintenance_job()) {
        log.handle_job_result(job.run()).unwrap();
    }
}

fn build_limits() -> Limits {
    Limits { flush_bytes: 4 << 10, ..Limits::default() }
}

fn open_tree(file_system: &MemoryFileSystem) -> StateTree {
    let settings =
        TreeSettings { cache_bytes: 16 << 10, metadata_bytes: 6 << 10, max_open_files: 8, ..TreeSettings::default() };
    StateTree::open(Arc::new(file_system.clone()), settings, &build_limits()).unwrap()
}

fn scan_entries(tree: &StateTree) -> Result<Entries, StateError> {
    let mut entries = Vec::new();
    tree.scan(&[], &[0xff], Direction::Forward, &mut |key, value| {
        entries.push((key.to_vec(), value.to_vec()));
        ControlFlow::Continue(())
    })?;
    Ok(entries)
}

fn read_file(file_system: &MemoryFileSystem, name: &str) -> Option<Vec<u8>> {
    let file = file_system.open_file(name).ok()?;
    let mut data = vec![0; file.get_length().unwrap() as usize];
    file.read_at(0, &mut data).ok().map(|()| data)
}

fn flip_bits(data: &mut [u8], offset: usize, mask: &[u8]) {
    data.iter_mut().skip(offset).zip(mask).for_each(|(byte, mask)| *byte ^= mask);
}

fn damage_file(file_system: &MemoryFileSystem, kind: u8, content: &[u8]) -> Option<()> {
    let (&[index, low, high], mask) = content.split_first_chunk()?;
    let names = FIXTURE.file_system.list_files().unwrap();
    let name = &names[usize::from(index) % names.len()];
    let mut data = read_file(file_system, name)?;
    let (length, offset) = (data.len(), usize::from(u16::from_le_bytes([low, high])).checked_rem(data.len())?);
    match kind {
        FLIP_BITS => flip_bits(&mut data, offset, mask),
        ZERO_RANGE => data[offset..length.min(offset + length / 3)].fill(0),
        TRUNCATE => data.truncate(offset),
        REMOVE => return file_system.remove_file(name).ok(),
        // An unreadable log stops the start, since the error may be transient and recovery erases what it cuts off.
        MAKE_UNREADABLE if name.starts_with("log-") => return None,
        MAKE_UNREADABLE => return file_system.make_sector_unreadable(name, offset as u64).ok(),
        COPY_STALE_RECORDS => {
            let segment = read_file(&FIXTURE.file_system, names.iter().find(|name| name.starts_with("log-"))?)?;
            data.iter_mut().zip(segment).skip(offset).for_each(|(byte, stale)| *byte = stale);
        }
        _ => return None,
    }
    file_system.create_file(name).unwrap().write_at(0, &data).ok()
}

/// The log yields consecutive original records, and after an append exactly those and the new one.
fn check_log(file_system: &MemoryFileSystem) {
    let (mut log, _, mut records) = open_log(file_system);
    let start = records.first().map_or(0, |record| usize::from(record[0]));
    assert!(FIXTURE.records[start..].starts_with(&records), "{records:?}");
    records.push(Bytes::from_static(b"appended"));
    append_record(&mut log, &records[records.len() - 1]);
    let (_, recovery, reopened_records) = open_log(file_system);
    assert_eq!((recovery, reopened_records), (LogRecovery::Intact, records));
}

/// Reads return the right value or name a corrupt file.
fn check_reads(tree: &StateTree) {
    let gets =
        FIXTURE.entries.iter().map(|(key, value)| tree.get(key).map(|actual| assert_eq!(actual.unwrap(), value)));
    for result in gets.chain([scan_entries(tree).map(|entries| assert_eq!(entries, FIXTURE.entries))]) {
        assert!(matches!(result, Ok(()) | Err(StateError::CorruptFile(_))), "{result:?}");
    }
}

/// Peer 0 corrupts its responses with `corruptions`, and peer 1 is honest.
fn run_sync<'a>(file_system: &MemoryFileSystem, mut corruptions: impl Iterator<Item = &'a [u8]>) {
    let mut sync =
        StateSync::new(Arc::new(file_system.clone()), FIXTURE.checkpoint, SyncSettings::default(), &build_limits());
    for now in (0..1000).map(|index| Duration::from_millis(100) * index) {
        for peer in 0..2 {
            while let Some(request) = sync.poll_request(peer, now) {
                let mut response =
                    codec::encode(&ServeJob::new(Arc::new(FIXTURE.file_system.clone()), request.part).run()).to_vec();
                if peer == 0
                    && let Some((offset, mask)) = corruptions.next().and_then(<[u8]>::split_first_chunk)
                {
                    let offset = usize::from(u16::from_le_bytes(*offset)) % response.len();
                    flip_bits(&mut response, offset, mask);
                }
                codec::decode(&response).into_iter().for_each(|response| sync.handle_response(peer, now, response));
            }
        }
        while let Some(job) = sync.poll_job() {
            sync.handle_job_result(now, job.run()).unwrap();
        }
        if sync.is_complete() {
            return;
        }
    }
    panic!("the sync is stuck at {:?}", sync.get_progress());
}

/// Checks that no damage gives wrong data or prevents a start, and that a sync repairs the state.
pub fn check_input(input: &[u8]) {
    let file_system = MemoryFileSystem::new();
    file_system.restore_snapshot(&FIXTURE.file_system.take_snapshot());
    let iter_records = || split_records(input).take(40).map(|(kind, content)| (kind % KIND_COUNT, content));
    iter_records().for_each(|(kind, content)| _ = damage_file(&file_system, kind, content));
    check_log(&file_system);
    let tree = open_tree(&file_system);
    if tree.get_height() > 0 {
        check_reads(&tree);
    }
    run_sync(&file_system, iter_records().filter(|(kind, _)| *kind == CORRUPT_RESPONSE).map(|(_, content)| content));
    assert_eq!(scan_entries(&open_tree(&file_system)).unwrap(), FIXTURE.entries);
}

/// Returns each kind of damage to each file, with a wrong response.
pub fn build_seeds() -> Vec<Vec<u8>> {
    let file_count = FIXTURE.file_system.list_files().unwrap().len() as u8;
    let build_seed =
        |kind, index| [encode_record(kind, &[index, 40, 1, 1]), encode_record(CORRUPT_RESPONSE, &[50, 0, 1])].concat();
    (0..file_count).flat_map(|index| (0..CORRUPT_RESPONSE).map(move |kind| build_seed(kind, index))).collect()
}
