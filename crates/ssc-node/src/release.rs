//! The binaries of later protocol versions: their trial, and the switch to one.
//!
//! The binary of version N is the file `ssc-vN` in the release directory. It gets the command line of this process, so
//! a service manager that starts an earlier binary needs no change. **The variables and the files of a trial are frozen.**

use std::ffi::OsString;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, sync_channel};
use std::time::{Duration, Instant};

use ssc_client::{Client, ClientSettings, FileError};
use ssc_crypto::RegistryHistory;
use ssc_replica::{KeyFallback, MemberKeys, Replica, ReplicaConfig, ReplicaError, get_build_version};
use ssc_store::{OsFileSystem, is_blob_name, is_log_name};
use ssc_transport::Waker;
use ssc_types::Release;

use crate::data_directory::check_upgradable_version;
use crate::write_check::check_data_directory;
use crate::{NodeArguments, NodeError, get_execution_fingerprint};

/// The protocol version that the started binary must have. Without it, a misnamed binary would start itself for ever.
const VERSION_VARIABLE: &str = "SSC_EXPECTED_VERSION";
/// Makes the started binary open the checkpoint in this directory, write [`FINGERPRINT_NAME`] there, and exit.
const TRIAL_VARIABLE: &str = "SSC_TRIAL_DIRECTORY";
const FINGERPRINT_NAME: &str = "fingerprint";
/// The subdirectory of the data directory for a trial.
const TRIAL_NAME: &str = "trial";
const TRIAL_TIMEOUT: Duration = Duration::from_secs(60);
/// A trial shares the cores of a replica that serves.
const TRIAL_NICE_INCREMENT: i32 = 10;
const TRIAL_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_COPY_ATTEMPT_COUNT: usize = 8;
/// The end of the output of a failed trial that its result quotes.
const MAX_QUOTED_BYTES: usize = 1024;

/// Fails if an earlier binary has started this one as that of another version.
pub(crate) fn check_expected_version() -> Result<(), FileError> {
    let version = get_build_version();
    match std::env::var(VERSION_VARIABLE) {
        Ok(expected) if expected != version.to_string() => Err(FileError::new(
            &std::env::current_exe().unwrap_or_default(),
            format_args!("the binary has protocol version {version}; expected version {expected}"),
        )),
        _ => Ok(()),
    }
}

/// Returns the directory of the trial, if this process was started for one.
pub(crate) fn find_trial_path() -> Option<PathBuf> {
    std::env::var_os(TRIAL_VARIABLE).map(PathBuf::from)
}

/// Reads all files of the running replica at `data_path` that a start needs, and converts the checkpoint at `path`.
///
/// The handover is irreversible, so whatever can refuse a start must refuse here.
pub(crate) fn run_requested_trial(config: &mut ReplicaConfig, data_path: &Path, path: &Path) -> Result<(), FileError> {
    crate::process::lower_thread_priority(TRIAL_NICE_INCREMENT);
    let build_error = |error| FileError::new(data_path, error);
    check_upgradable_version(data_path).map_err(build_error)?;
    link_files(data_path, path, |name| is_log_name(name) || name == KeyFallback::FILE_NAME).map_err(build_error)?;
    let file_system = Arc::new(OsFileSystem::open(path).map_err(|error| FileError::new(path, error))?);
    check_data_directory(path, &*file_system)?;
    let fallback_keys = KeyFallback::new(file_system.clone(), &config.keys).load_keys();
    fallback_keys.map_err(|error| FileError::new(&data_path.join(KeyFallback::FILE_NAME), error))?;
    config.settings.modules.code_cache = crate::code_directory::open_code_cache(data_path, config.id);
    let deadline = Instant::now() + TRIAL_TIMEOUT / 2;
    Replica::try_upgrade(config, file_system, || Instant::now() < deadline)
        .map_err(|error| FileError::new(path, error))?;
    let fingerprint = format!("{:016x}", get_execution_fingerprint());
    fs::write(path.join(FINGERPRINT_NAME), fingerprint).map_err(|error| FileError::new(path, error))
}

/// Gives the keys of `config` the handover to the version of this binary, if they lack it. Returns whether they did.
///
/// The operator may have replaced the binary of a member that was down during the upgrade, so it asks the cluster.
pub(crate) fn adopt_upgrade(config: &mut ReplicaConfig, history: &RegistryHistory) -> Result<bool, NodeError> {
    let (id, build_version) = (config.id, config.protocol_version);
    let get_version = |history: &RegistryHistory| history.get_registry().get_group_version(id.group);
    if find_key_version(&config.keys, config) >= build_version {
        return Ok(false);
    }
    let mut history = history.clone();
    if get_version(&history) < build_version {
        fetch_records(&mut history).map_err(|cause| NodeError::from_system("fetch the registry", cause))?;
    }
    match get_version(&history) {
        group_version if group_version < build_version => {
            Err(NodeError::Replica(ReplicaError::OtherVersion { group_version, build_version }))
        }
        _ => {
            config.keys.adopt_handovers(&history, id.group);
            Ok(true)
        }
    }
}

/// Returns the protocol version of the epoch of `keys`.
pub(crate) fn find_key_version(keys: &MemberKeys, ReplicaConfig { registry, id, .. }: &ReplicaConfig) -> u32 {
    let upgrades = keys.handovers.iter().filter(|certificate| certificate.header.is_upgrade());
    registry.get_group_version(id.group) + upgrades.count() as u32
}

pub(crate) fn fetch_records(history: &mut RegistryHistory) -> io::Result<()> {
    let settings = ClientSettings { max_thread_count: 1, ..Default::default() };
    let client = Client::new(history.get_registry().clone(), settings).map_err(io::Error::other)?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(client.fetch_registry());
    history.merge(&client.get_history());
    Ok(())
}

/// Starts the binaries of other versions.
#[derive(Clone)]
pub(crate) struct Releases {
    directory: PathBuf,
    arguments: Vec<OsString>,
}

impl Releases {
    pub(crate) fn new(arguments: &NodeArguments) -> Self {
        let find_own_directory = || std::env::current_exe().unwrap_or_default().with_file_name("");
        // A path without a slash would be searched in PATH.
        let directory = Path::new(".").join(arguments.release_dir.clone().unwrap_or_else(find_own_directory));
        Self { directory, arguments: std::env::args_os().skip(1).collect() }
    }

    fn build_path(&self, version: u32) -> PathBuf {
        self.directory.join(format!("ssc-v{version}"))
    }

    fn build_command(&self, version: u32) -> Command {
        let mut command = Command::new(self.build_path(version));
        command.args(&self.arguments).env(VERSION_VARIABLE, version.to_string());
        command
    }

    /// Replaces this process by the binary of `version`. It returns only if that fails.
    pub(crate) fn switch_to(&self, version: u32) -> NodeError {
        let path = self.build_path(version);
        tracing::info!("the group runs protocol version {version}; executing {}", path.display());
        crate::flush_log();
        let error = self.build_command(version).exec();
        FileError::new(
            &path,
            format_args!("the group runs protocol version {version}, whose binary does not start: {error}"),
        )
        .into()
    }

    /// Returns the release that has opened a copy of the checkpoint at `data_path`.
    fn run_trial(&self, version: u32, data_path: &Path) -> Result<Release, String> {
        let (trial_path, binary_path) = (data_path.join(TRIAL_NAME), self.build_path(version));
        let result = link_checkpoint(data_path, &trial_path)
            .map_err(|error| format!("cannot link the checkpoint into {}: {error}", trial_path.display()))
            .and_then(|()| {
                let fingerprint = self.run_trial_process(version, &trial_path);
                fingerprint.map_err(|error| format!("{}: {error}", binary_path.display()))
            });
        remove_trial_directory(data_path);
        result.map(|fingerprint| Release { protocol_version: version, fingerprint })
    }

    fn run_trial_process(&self, version: u32, trial_path: &Path) -> io::Result<String> {
        let log_path = trial_path.join("output");
        let mut command = self.build_command(version);
        command.env(TRIAL_VARIABLE, trial_path).stdin(Stdio::null()).stdout(Stdio::null());
        let (mut child, deadline) =
            (command.stderr(fs::File::create(&log_path)?).spawn()?, Instant::now() + TRIAL_TIMEOUT);
        let status = loop {
            match child.try_wait()? {
                Some(status) => break status,
                None if Instant::now() < deadline => std::thread::sleep(TRIAL_POLL_INTERVAL),
                None => {
                    child.kill().and_then(|()| child.wait())?;
                    return Err(io::Error::other(format!("it has not opened the checkpoint within {TRIAL_TIMEOUT:?}")));
                }
            }
        };
        match fs::read_to_string(trial_path.join(FINGERPRINT_NAME)) {
            Ok(fingerprint) if status.success() => Ok(fingerprint),
            _ => {
                let output = fs::read(log_path)?;
                let output = String::from_utf8_lossy(&output[output.len().saturating_sub(MAX_QUOTED_BYTES)..]);
                Err(io::Error::other(format!("it has not opened the checkpoint ({status}): {}", output.trim())))
            }
        }
    }
}

/// Returns whether this process only runs a trial, for the replica that has started it.
pub fn is_trial_process() -> bool {
    find_trial_path().is_some()
}

/// Deletes the links of a trial, which would keep obsolete state files on the disk.
pub(crate) fn remove_trial_directory(data_path: &Path) {
    match fs::remove_dir_all(data_path.join(TRIAL_NAME)) {
        Err(error) if error.kind() != ErrorKind::NotFound => {
            tracing::warn!("cannot delete the files of a trial: {error}")
        }
        _ => {}
    }
}

fn ignore_missing<T>(error: io::Error) -> io::Result<Option<T>> {
    if error.kind() == ErrorKind::NotFound { Ok(None) } else { Err(error) }
}

/// Links the selected files of the running replica into `trial_path`, unless it has just deleted them.
fn link_files(data_path: &Path, trial_path: &Path, is_selected: fn(&str) -> bool) -> io::Result<()> {
    for entry in fs::read_dir(data_path)? {
        let name = entry?.file_name();
        if is_selected(&name.to_string_lossy()) {
            fs::hard_link(data_path.join(&name), trial_path.join(&name)).map(Some).or_else(ignore_missing)?;
        }
    }
    Ok(())
}

/// Gives `trial_path` the durable checkpoint of the running replica. It has all files of that checkpoint if the pointer is
/// the same before and after the links are made.
fn link_checkpoint(data_path: &Path, trial_path: &Path) -> io::Result<()> {
    let read_pointer = || fs::read(data_path.join("checkpoint")).map(Some).or_else(ignore_missing);
    for _ in 0..MAX_COPY_ATTEMPT_COUNT {
        remove_trial_directory(data_path);
        fs::create_dir(trial_path)?;
        let Some(pointer) = read_pointer()? else { return Ok(()) };
        link_files(data_path, trial_path, is_blob_name)?;
        if read_pointer()?.as_ref() == Some(&pointer) {
            return fs::write(trial_path.join("checkpoint"), pointer);
        }
    }
    Err(io::Error::other(format!("the checkpoint has changed during {MAX_COPY_ATTEMPT_COUNT} attempts")))
}

/// The trial that the replica has asked for.
pub(crate) struct TrialRunner {
    releases: Releases,
    receiver: Option<Receiver<Result<Release, String>>>,
}

impl TrialRunner {
    pub(crate) fn new(releases: Releases) -> Self {
        Self { releases, receiver: None }
    }

    pub(crate) fn start_trial(&mut self, version: u32, data_path: PathBuf, waker: Arc<Waker>) {
        let ((sender, receiver), releases) = (sync_channel(1), self.releases.clone());
        let (thread_sender, thread_waker) = (sender.clone(), waker.clone());
        let thread = std::thread::Builder::new().name("ssc-trial".into()).spawn(move || {
            let _ = thread_sender.send(releases.run_trial(version, &data_path));
            let _ = thread_waker.wake();
        });
        if let Err(error) = thread {
            let _ = sender.send(Err(format!("cannot start a thread: {error}")));
            let _ = waker.wake();
        }
        self.receiver = Some(receiver);
    }

    pub(crate) fn poll_result(&mut self) -> Option<Result<Release, String>> {
        let result = self.receiver.as_ref()?.try_recv().ok()?;
        self.receiver = None;
        Some(result)
    }
}
