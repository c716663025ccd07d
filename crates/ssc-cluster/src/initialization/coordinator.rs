//! The relay between the hosts. It holds no secret.
//!
//! It appends each new valid message to a file, from which it resumes, and streams that order to every host.

use std::collections::BTreeSet;
use std::fs::OpenOptions;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use ssc_client::{FileError, load_registry, save_registry};
use ssc_node::create_directory;
use ssc_store::LockedFile;
use ssc_types::{GroupId, Registry};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use super::connection::{Hello, encode_frame, exchange_hellos, read_frame};
use super::transcript::{HostStatement, Message, Transcript};
use super::{ClusterPlan, InitializationError};
use crate::ClusterError;
use crate::cluster_directory::CLUSTER_FILE;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
const MAX_NAMED_HOST_COUNT: usize = 8;
/// How long the hosts get to receive the last messages.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The hosts that need a message.
#[derive(Clone, Copy)]
enum Audience {
    All,
    Group(GroupId),
    Host(usize),
}

/// The frames of the accepted messages, in order.
type Frames = Vec<(Audience, Arc<[u8]>)>;

/// Relays messages at `address` until every host has stored its keys, and writes the cluster file under `path`.
pub async fn coordinate_initialization(
    plan: Arc<ClusterPlan>,
    path: &Path,
    address: &str,
    report_progress: impl Fn(String),
) -> Result<Registry, ClusterError> {
    let mut relay = Relay::open(&plan, path).await?;
    let listener = TcpListener::bind(address).await;
    let listener = listener.map_err(|cause| ClusterError::from_system(format!("listen at {address}"), cause))?;
    let (message_sender, mut messages) = mpsc::channel(16);
    let (mut connections, mut progress_timer) = (JoinSet::new(), tokio::time::interval(PROGRESS_INTERVAL));
    let mut last_progress = String::new();
    while !(0..plan.hosts.len()).all(|index| relay.transcript.has_completed(index)) {
        tokio::select! {
            // A host that reconnects may still have its old connection.
            accepted = listener.accept(), if connections.len() < 2 * plan.hosts.len() + 64 => match accepted {
                Ok((stream, remote)) => {
                    let session = serve_host(plan.clone(), stream, message_sender.clone(), relay.frames.subscribe());
                    connections.spawn(async move { (remote, session.await) });
                }
                Err(_) => tokio::time::sleep(ACCEPT_RETRY_DELAY).await,
            },
            Some(Ok((remote, result))) = connections.join_next() => {
                if let Err(error) = result && error.kind() == io::ErrorKind::InvalidData {
                    report_progress(format!("closed the connection from {remote}: {error}"));
                }
            }
            Some(message) = messages.recv() => {
                if let Some(error) = relay.add_message(&message)? {
                    report_progress(format!("ignored a message: {error}"));
                }
            }
            _ = progress_timer.tick() => {
                let progress = describe_awaited_hosts(&relay.transcript.list_awaited_hosts());
                if progress != last_progress {
                    report_progress(progress.clone());
                    last_progress = progress;
                }
            }
        }
    }
    let registry = relay.transcript.get_registry().expect("a completion follows the registry").clone();
    drop(messages);
    let _ = tokio::time::timeout(CLOSE_TIMEOUT, connections.join_all()).await;
    Ok(registry)
}

fn describe_awaited_hosts(names: &[&str]) -> String {
    let suffix = if names.len() > MAX_NAMED_HOST_COUNT { ", ..." } else { "" };
    format!(
        "waiting for {} of the hosts: {}{suffix}",
        names.len(),
        names[..names.len().min(MAX_NAMED_HOST_COUNT)].join(", ")
    )
}

struct Relay<'a> {
    transcript: Transcript<'a>,
    frames: watch::Sender<Frames>,
    known_frames: BTreeSet<Arc<[u8]>>,
    file: LockedFile,
    file_path: PathBuf,
    cluster_path: PathBuf,
}

impl<'a> Relay<'a> {
    async fn open(plan: &'a ClusterPlan, path: &Path) -> Result<Self, ClusterError> {
        let cluster_path = path.join(CLUSTER_FILE);
        if cluster_path.exists() && load_registry(&cluster_path)?.cluster != plan.get_cluster_id() {
            return Err(ClusterError::AlreadyExists(cluster_path));
        }
        create_directory(path, 0o777)?;
        let file_path = path.join(format!("{}.transcript", plan.get_cluster_id()));
        let mut content = Vec::new();
        let mut open_file = || {
            let file = OpenOptions::new().read(true).append(true).create(true).open(&file_path)?;
            let mut file = LockedFile::try_lock(file)?;
            file.read_to_end(&mut content)?;
            io::Result::Ok(file)
        };
        let file = open_file().map_err(|error| FileError::new(&file_path, error))?;
        let (transcript, frames) = (Transcript::new(plan), watch::Sender::default());
        let mut relay = Self { transcript, frames, known_frames: BTreeSet::new(), file, file_path, cluster_path };
        let (mut remainder, mut valid_length) = (&content[..], 0);
        while let Ok(message) = read_frame(&mut remainder).await
            && relay.transcript.add_message(&message).is_ok()
        {
            valid_length = content.len() - remainder.len();
            relay.publish_message(&message, encode_frame(&message).into())?;
        }
        // The hosts send the messages of a torn tail again.
        relay.file.set_len(valid_length as u64).map_err(|error| FileError::new(&relay.file_path, error))?;
        Ok(relay)
    }

    /// Returns why an invalid message is ignored.
    fn add_message(&mut self, message: &Message) -> Result<Option<InitializationError>, ClusterError> {
        let frame = Arc::from(encode_frame(message));
        if self.known_frames.contains(&frame) {
            return Ok(None);
        }
        match self.transcript.add_message(message) {
            Err(error @ (InitializationError::FaultyHost(_) | InitializationError::Registry(_))) => {
                return Err(error.into());
            }
            Err(error) => return Ok(Some(error)),
            Ok(()) => {}
        }
        // Once the registry exists a host can finish, and then never repeats its messages.
        let must_sync = self.transcript.get_registry().is_some();
        let result = self.file.write_all(&frame).and_then(|()| if must_sync { self.file.sync_data() } else { Ok(()) });
        result.map_err(|error| FileError::new(&self.file_path, error))?;
        self.publish_message(message, frame).map(|()| None)
    }

    fn publish_message(&mut self, message: &Message, frame: Arc<[u8]>) -> Result<(), ClusterError> {
        if let Some(registry) = self.transcript.get_registry().filter(|_| !self.cluster_path.exists()) {
            save_registry(&self.cluster_path, registry)?;
        }
        let audience = match message {
            Message::Host { index, statement: HostStatement::Completion { .. }, .. } => Audience::Host(*index),
            Message::Host { .. } => Audience::All,
            Message::KeyGeneration(group, _) => Audience::Group(*group),
        };
        self.known_frames.insert(frame.clone());
        self.frames.send_modify(|frames| frames.push((audience, frame)));
        Ok(())
    }
}

async fn serve_host(
    plan: Arc<ClusterPlan>,
    stream: TcpStream,
    messages: mpsc::Sender<Message>,
    mut frames: watch::Receiver<Frames>,
) -> io::Result<()> {
    let (hello, mut reader, mut writer) =
        exchange_hellos(stream, Hello { plan_digest: plan.digest, host_index: 0 }).await?;
    let host = plan.hosts.get(hello.host_index).filter(|_| hello.plan_digest == plan.digest);
    let host = host.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, InitializationError::PlanMismatch))?;
    let is_needed = |audience: Audience| match audience {
        Audience::All => true,
        Audience::Group(group) => host.replicas.iter().any(|id| id.group == group),
        Audience::Host(index) => index == hello.host_index,
    };
    let receive_messages = async {
        loop {
            let _ = messages.send(read_frame(&mut reader).await?).await;
        }
    };
    let send_frames = async {
        let mut sent_count = 0;
        loop {
            let mut bytes = Vec::new();
            for (audience, frame) in &frames.borrow_and_update()[sent_count..] {
                bytes.extend_from_slice(if is_needed(*audience) { frame } else { &[] });
                sent_count += 1;
            }
            writer.write_all(&bytes).await?;
            frames.changed().await.map_err(io::Error::other)?;
        }
    };
    tokio::select! {
        result = receive_messages => result,
        result = send_frames => result,
    }
}
