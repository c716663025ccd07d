//! The history file: a magic string with the format version, then frames, then an empty frame.
//!
//! A frame is its length (u64, little-endian), its BLAKE3 digest and its bytes. The first frame is the header, and each
//! later one is a chunk of operations.

use std::fs::File;
use std::io::{BufReader, BufWriter, Read, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use ssc_types::codec;

use super::{Detail, History, HistoryHeader, Operation, OperationLog, UpdateAction};

const MAGIC: &[u8] = b"ssc-history-3\n";
/// Bounds the tables that the report allocates per second.
const MAX_TIME_US: u64 = 1 << 42;

impl History {
    /// Writes the history to `file`.
    pub fn write_file(&self, file: File) -> std::io::Result<()> {
        let mut writer = BufWriter::new(file);
        writer.write_all(MAGIC)?;
        let header = codec::encode(&self.header);
        let chunks = self.operations.chunks.iter().map(Vec::as_slice);
        for frame in std::iter::once(&header[..]).chain(chunks).chain([&[][..]]) {
            writer.write_all(&(frame.len() as u64).to_le_bytes())?;
            writer.write_all(blake3::hash(frame).as_bytes())?;
            writer.write_all(frame)?;
        }
        writer.flush()
    }

    /// Reads and validates the history file at `path`.
    pub fn load_file(path: &Path) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open the history file {}", path.display()))?;
        Self::read_frames(&mut BufReader::new(file)).with_context(|| format!("invalid history file {}", path.display()))
    }

    fn read_frames(reader: &mut impl Read) -> Result<Self> {
        let mut magic = Vec::new();
        reader.take(MAGIC.len() as u64).read_to_end(&mut magic)?;
        ensure!(magic == MAGIC, "it does not start with \"ssc-history-3\"; write one with `ssc bench --history FILE`");
        let header: HistoryHeader = codec::decode(&read_frame(reader)?)?;
        header.validate()?;
        let mut operations = OperationLog::default();
        while let Some(chunk) = Some(read_frame(reader)?).filter(|chunk| !chunk.is_empty()) {
            operations.chunks.push(chunk);
        }
        ensure!(reader.read(&mut [0])? == 0, "bytes follow its last frame; pass each history as a separate file");
        for (index, operation) in operations.iter_decoded().enumerate() {
            ensure!(header.is_valid_operation(&operation?), "operation {index} does not match the header");
        }
        Ok(Self { header, operations })
    }
}

fn read_frame(reader: &mut impl Read) -> Result<Vec<u8>> {
    let (mut length, mut digest, mut frame) = ([0; 8], [0; 32], Vec::new());
    reader.read_exact(&mut length).and_then(|()| reader.read_exact(&mut digest)).context("the file is truncated")?;
    reader.take(u64::from_le_bytes(length)).read_to_end(&mut frame)?;
    ensure!(blake3::hash(&frame) == digest, "the file is truncated or corrupt: a frame does not match its digest");
    Ok(frame)
}

impl HistoryHeader {
    fn validate(&self) -> Result<()> {
        let run = &self.run;
        let (service_count, phase_count) = (run.population.get_service_count() as usize, run.phase_durations_us.len());
        let lengths = [run.service_groups.len(), self.initial_state.len(), self.final_state.len()];
        ensure!(lengths == [service_count; 3], "its tables have {lengths:?} services; expected {service_count}");
        ensure!(self.shard_index < run.shard_count, "it is shard {} of {}", self.shard_index, run.shard_count);
        let fault_groups = self.faults.iter().flat_map(|fault| &fault.replicas).map(|replica| &replica.group);
        ensure!(
            run.service_groups.iter().chain(fault_groups).all(|group| group.to_index() < run.group_sizes.len()),
            "it names a group beyond its {} groups",
            run.group_sizes.len()
        );
        ensure!(
            self.phase_usage.len() == phase_count && run.classes.iter().all(|class| class.phase_index < phase_count),
            "its tables do not match its {phase_count} phases"
        );
        let duration_us = run.phase_durations_us.iter().fold(0u64, |sum, duration| sum.saturating_add(*duration));
        ensure!(duration_us < MAX_TIME_US, "its phases last {duration_us} us; expected less than {MAX_TIME_US}");
        Ok(())
    }

    fn is_valid_operation(&self, operation: &Operation) -> bool {
        let is_service = |service: u32| (service as usize) < self.initial_state.len();
        let has_valid_detail = match &operation.detail {
            Detail::Update(update) => {
                let min_step_count = if matches!(update.action, UpdateAction::Transfer(_)) { 3 } else { 1 };
                update.steps.len() >= min_step_count && update.steps.iter().all(|step| is_service(step.service))
            }
            Detail::Read(read) => is_service(read.service),
            Detail::NoResult(service) | Detail::InvalidReply { service, .. } => is_service(*service),
        };
        has_valid_detail
            && operation.class.is_none_or(|class| usize::from(class) < self.run.classes.len())
            && operation.get_reply_time_us() < MAX_TIME_US
    }
}
