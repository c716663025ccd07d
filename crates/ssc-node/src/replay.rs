//! Finds the first block of a log that executes differently, and the keys that it writes differently.
//!
//! A certificate holds only a digest of the writes. The keys come from a comparison with a *trace*: the headers and the
//! writes of a replay with another build, host or cluster file.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, OpenOptions};
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use ssc_client::{FileError, build_history_path, load_history, merge_history_file};
use ssc_replica::{KeyOwner, LogReplay, ReplayedBlock};
use ssc_store::{RecordedWrite, ScratchFileSystem};
use ssc_types::{ClusterId, GroupId, Header, Height, ReplicaId, ServiceName, codec};

use crate::data_directory::check_directory_version;
use crate::host_layout::build_data_path;
use crate::parse_replica_id;
use crate::process::STACK_BYTES;

const TRACE_MAGIC: [u8; 8] = *b"ssctrc01";
const MAX_REPORTED_KEY_COUNT: usize = 16;

/// The command line of `ssc replay`.
#[derive(Clone, Debug, clap::Args)]
pub struct ReplayArguments {
    /// The cluster file
    #[arg(long, env = "SSC_CLUSTER", value_name = "FILE", default_value = ".ssc/cluster.toml")]
    pub cluster: PathBuf,
    /// The replica whose data directory is replayed
    #[arg(long, value_name = "GROUP.MEMBER", value_parser = parse_replica_id)]
    pub replica: ReplicaId,
    /// That directory, or a copy. It is only read [default: data/GROUP.MEMBER beside the cluster file]
    #[arg(long, value_name = "DIRECTORY")]
    pub data_dir: Option<PathBuf>,
    /// Create this file with the header and the writes of each block. It holds the data of services
    #[arg(long, value_name = "FILE")]
    pub write_trace: Option<PathBuf>,
    /// Compare each block with this trace of a replay with another build, host or cluster file
    #[arg(long, value_name = "FILE")]
    pub reference: Option<PathBuf>,
}

/// The result of a replay.
#[derive(Debug, Default, Serialize)]
pub struct ReplayReport {
    /// The height at which it started.
    pub checkpoint_height: Height,
    /// The last block that it executed.
    pub last_height: Height,
    /// The last block whose header, and so those of its ancestors, equals a certificate.
    pub verified_height: Height,
    /// The first block that differs from its certificate or from the reference.
    pub divergence: Option<Divergence>,
}

/// A block that executes differently.
#[derive(Debug, Serialize)]
pub struct Divergence {
    /// Its height.
    pub height: Height,
    /// The header fields that differ from its certificate, if it has one.
    pub certificate_fields: Option<Vec<String>>,
    /// The header fields that differ from the reference, if that has the block.
    pub reference_fields: Option<Vec<String>>,
    /// The number of keys that it writes differently, or without a reference of all keys that it writes.
    pub key_count: usize,
    /// The first of those, storage entries before other records, and each kind in the order of the writes.
    pub keys: Vec<KeyReport>,
}

/// One key of a [`Divergence`].
#[derive(Debug, Serialize)]
pub struct KeyReport {
    /// The key in the state tree, in hexadecimal.
    pub key: String,
    /// The service whose record or storage entry it is.
    pub service: Option<ServiceName>,
    /// The key of a storage entry within the service, with escapes for bytes that are not printable ASCII.
    pub storage_key: Option<String>,
    /// What this replay wrote.
    pub computed: String,
    /// What the reference wrote.
    pub reference: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct TracedBlock {
    header: Header,
    writes: Vec<RecordedWrite>,
}

/// Replays a data directory up to its first differing block. It needs temporary space for a copy of the log.
pub fn replay_data_directory(arguments: &ReplayArguments) -> Result<ReplayReport, FileError> {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, || run_replay(arguments));
        thread.expect("a thread can start").join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

fn run_replay(arguments: &ReplayArguments) -> Result<ReplayReport, FileError> {
    let (replica, (_, mut history)) = (arguments.replica, load_history(&arguments.cluster)?);
    // The directory may be a copy from another member of an added or upgraded group.
    for member in 0..=ssc_types::MemberIndex::MAX {
        let registry = history.get_registry();
        if registry.get_group(replica.group).is_some()
            && registry.get_group_version(replica.group) >= ssc_replica::get_build_version()
        {
            break;
        }
        let key_path = crate::build_key_path(&arguments.cluster.with_file_name(""), ReplicaId { member, ..replica });
        merge_history_file(&build_history_path(&key_path), &mut history)?;
    }
    let registry = crate::find_replica_genesis(&history, &arguments.cluster, replica)?;
    let default_path = || build_data_path(&arguments.cluster.with_file_name(""), replica);
    let data_path = &arguments.data_dir.clone().unwrap_or_else(default_path);
    check_directory_version(data_path).map_err(|error| FileError::new(data_path, error))?;
    let scratch = tempfile::tempdir().map_err(|error| FileError::new(&std::env::temp_dir(), error))?;
    let file_system =
        ScratchFileSystem::create(data_path, scratch.path()).map_err(|error| FileError::new(data_path, error))?;
    let locate_error = |error| FileError::new(data_path, error);
    let mut replay =
        LogReplay::open(Arc::new(file_system), registry.clone(), replica, history.find_upgrade(replica.group))
            .map_err(locate_error)?;
    let trace_id = (TRACE_MAGIC, registry.cluster, replica.group);
    let mut reference = arguments.reference.as_ref().map(|path| TraceReader::open(path, trace_id)).transpose()?;
    let mut trace = arguments.write_trace.as_ref().map(|path| TraceWriter::create(path, trace_id)).transpose()?;

    let checkpoint_height = replay.get_height();
    let mut report = ReplayReport { checkpoint_height, verified_height: checkpoint_height, ..Default::default() };
    let mut is_compared = false;
    while report.divergence.is_none()
        && let Some(ReplayedBlock { header, certified_header, writes }) =
            replay.execute_next_block().map_err(locate_error)?
    {
        let (height, block) = (header.height, TracedBlock { header, writes });
        trace.as_mut().map_or(Ok(()), |trace| trace.write_record(&block))?;
        let expected = reference.as_mut().map_or(Ok(None), |reference| reference.find_block(height))?;
        is_compared |= expected.is_some();
        let expected_header = expected.as_ref().map(|expected| &expected.header);
        if certified_header.as_ref() == Some(&block.header) {
            report.verified_height = height;
        }
        let headers = [certified_header.as_ref(), expected_header];
        if headers.iter().flatten().any(|header| **header != block.header) {
            let [certificate_fields, reference_fields] =
                headers.map(|header| header.map(|header| list_differing_fields(&block.header, header)));
            let (key_count, keys) = compare_writes(&replay, &block, expected.as_ref()).map_err(locate_error)?;
            report.divergence = Some(Divergence { height, certificate_fields, reference_fields, key_count, keys });
        }
    }
    report.last_height = replay.get_height();
    if report.last_height == checkpoint_height {
        let cause = format!(
            "the log has no complete certified block that follows the checkpoint at height {checkpoint_height}, and its \
             newest certificate has height {}; at height 0, the cluster file must be that of the replica's first start",
            replay.get_highest_certified_height()
        );
        return Err(FileError::new(data_path, cause));
    }
    match reference.filter(|_| !is_compared) {
        Some(reference) => {
            let cause =
                format!("the trace has no block from height {} to {}", checkpoint_height + 1, report.last_height);
            Err(FileError::new(reference.path, cause))
        }
        None => Ok(report),
    }
}

fn list_differing_fields(header: &Header, other: &Header) -> Vec<String> {
    let [header, other] = [header, other].map(|header| serde_json::json!(header));
    let fields = header.as_object().into_iter().flatten();
    fields.filter(|(name, value)| other[name.as_str()] != **value).map(|(name, _)| name.clone()).collect()
}

fn compare_writes(
    replay: &LogReplay,
    block: &TracedBlock,
    expected: Option<&TracedBlock>,
) -> Result<(usize, Vec<KeyReport>), ssc_replica::ReplicaError> {
    let expected_writes = expected.map_or(&[][..], |expected| &expected.writes);
    let [last_writes, last_expected_writes] = [&block.writes[..], expected_writes]
        .map(|writes| BTreeMap::from_iter(writes.iter().map(|write| (&write.key, write))));
    let mut seen_keys = BTreeSet::new();
    let write_indices = 0..block.writes.len().max(expected_writes.len());
    let writes = write_indices.flat_map(|index| [expected_writes.get(index), block.writes.get(index)]);
    let keys = writes.flatten().map(|write| &write.key);
    let mut keys = Vec::from_iter(
        keys.filter(|key| last_writes.get(key) != last_expected_writes.get(key) && seen_keys.insert(*key)),
    );
    keys.sort_by_key(|key| !ssc_replica::is_storage_key(key));
    let mut reports = Vec::new();
    for key in keys.iter().take(MAX_REPORTED_KEY_COUNT) {
        let (service, storage_key) = match replay.find_key_owner(key)? {
            KeyOwner::ServiceRecord(service) => (Some(service), None),
            KeyOwner::Storage(service, key) => (Some(service), Some(key.escape_ascii().to_string())),
            KeyOwner::System => (None, None),
        };
        let computed = describe_write(last_writes.get(key).copied());
        let reference = expected.map(|_| describe_write(last_expected_writes.get(key).copied()));
        reports.push(KeyReport { key: hex::encode(key), service, storage_key, computed, reference });
    }
    Ok((keys.len(), reports))
}

fn describe_write(write: Option<&RecordedWrite>) -> String {
    const MAX_SHOWN_BYTES: usize = 64;
    match write.map(|write| &write.value) {
        None => "no write".into(),
        Some(None) => "deletion".into(),
        Some(Some(value)) if value.len() <= MAX_SHOWN_BYTES => format!("value {}", hex::encode(value)),
        Some(Some(value)) => {
            let (start, digest) = (hex::encode(&value[..MAX_SHOWN_BYTES]), blake3::hash(value).to_hex());
            format!("value {start}... ({} bytes, BLAKE3 {})", value.len(), &digest[..16])
        }
    }
}

type TraceId = ([u8; 8], ClusterId, GroupId);

/// A trace is a [`TraceId`] and then one [`TracedBlock`] per height, each after its length.
struct TraceWriter<'a> {
    path: &'a Path,
    file: BufWriter<File>,
}

impl<'a> TraceWriter<'a> {
    fn create(path: &'a Path, id: TraceId) -> Result<Self, FileError> {
        let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path);
        let mut writer = Self { path, file: BufWriter::new(file.map_err(|error| FileError::new(path, error))?) };
        writer.write_record(&id).map(|()| writer)
    }

    fn write_record(&mut self, record: &impl Serialize) -> Result<(), FileError> {
        let bytes = codec::encode(record);
        let mut write = || {
            self.file.write_all(&(bytes.len() as u64).to_le_bytes())?;
            self.file.write_all(&bytes)?;
            self.file.flush()
        };
        write().map_err(|error| FileError::new(self.path, error))
    }
}

struct TraceReader<'a> {
    path: &'a Path,
    file: BufReader<File>,
    /// A block above the last one that was requested.
    next_block: Option<TracedBlock>,
}

impl<'a> TraceReader<'a> {
    fn open(path: &'a Path, id: TraceId) -> Result<Self, FileError> {
        let file = BufReader::new(File::open(path).map_err(|error| FileError::new(path, error))?);
        let mut reader = Self { path, file, next_block: None };
        if reader.read_record().ok().flatten() != Some(id) {
            return Err(FileError::new(
                path,
                format_args!("this is not a trace of group {} of cluster {}", id.2, id.1),
            ));
        }
        reader.next_block = reader.read_record()?;
        Ok(reader)
    }

    fn find_block(&mut self, height: Height) -> Result<Option<TracedBlock>, FileError> {
        while let Some(block) = self.next_block.take_if(|block| block.header.height <= height) {
            self.next_block = self.read_record()?;
            if block.header.height == height {
                return Ok(Some(block));
            }
        }
        Ok(None)
    }

    fn read_record<T: DeserializeOwned>(&mut self) -> Result<Option<T>, FileError> {
        const MAX_RECORD_BYTES: u64 = 1 << 32;
        let mut read = || {
            if self.file.fill_buf()?.is_empty() {
                return Ok(None);
            }
            let (mut length, mut bytes) = ([0; 8], Vec::new());
            self.file.read_exact(&mut length)?;
            let length = Some(u64::from_le_bytes(length)).filter(|length| *length <= MAX_RECORD_BYTES);
            (&mut self.file).take(length.unwrap_or(0)).read_to_end(&mut bytes)?;
            codec::decode(&bytes).map(Some).map_err(io::Error::other)
        };
        read().map_err(|error: io::Error| FileError::new(self.path, format_args!("cannot read the trace: {error}")))
    }
}
