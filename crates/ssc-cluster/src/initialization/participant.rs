//! The part of one host.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

use ssc_client::{FileError, load_registry, load_signing_key, save_registry, save_secret_file, save_signing_key};
use ssc_crypto::{KeyGenerationPhase, KeyGenerationSecret, ReplicaKeys, SigningKey};
use ssc_node::{build_key_path, create_directory, load_replica_keys};
use ssc_transport::compute_backoff;
use ssc_types::{PublicKey, Registry, ReplicaId, codec};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use super::connection::{Hello, encode_frame, exchange_hellos, read_frame};
use super::transcript::{HostStatement, Message, Transcript};
use super::{ClusterPlan, InitializationError, compute_fingerprint};
use crate::ClusterError;
use crate::host_directory::create_permit;

const INITIAL_REDIAL_DELAY: Duration = Duration::from_millis(50);
const MAX_REDIAL_DELAY: Duration = Duration::from_secs(2);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a host that has its files tries to confirm that. The coordinator may have its confirmation and have ended.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(15);

pub(crate) fn build_host_key_path(cluster_path: &Path) -> PathBuf {
    cluster_path.with_file_name("keys/host.key")
}

/// Creates the host key beside the future cluster file at `cluster_path`, unless it exists, and returns its public key.
pub fn create_host_key(cluster_path: &Path) -> Result<PublicKey, ClusterError> {
    let path = build_host_key_path(cluster_path);
    if !path.exists() {
        if cluster_path.exists() {
            return Err(ClusterError::AlreadyExists(cluster_path.into()));
        }
        create_directory(&cluster_path.with_file_name(""), 0o777)?;
        create_directory(&cluster_path.with_file_name("keys"), 0o700)?;
        save_signing_key(&path, &SigningKey::generate())?;
    }
    Ok(load_signing_key(path)?.get_public_key())
}

/// Generates the keys of this host with the others, and writes them and the cluster file at `cluster_path`.
///
/// It waits for the coordinator at `address` and for all other hosts, and tells `report_progress` why it waits. If it
/// has succeeded before, it only returns the registry.
pub async fn take_part_in_initialization(
    plan: &ClusterPlan,
    cluster_path: &Path,
    address: &str,
    report_progress: impl Fn(String),
) -> Result<Registry, ClusterError> {
    take_part_with_key(plan, cluster_path, build_host_key_path(cluster_path), address, report_progress).await
}

/// As [`take_part_in_initialization`], with the host key at `key_path`.
pub(crate) async fn take_part_with_key(
    plan: &ClusterPlan,
    cluster_path: &Path,
    key_path: PathBuf,
    address: &str,
    report_progress: impl Fn(String),
) -> Result<Registry, ClusterError> {
    let existing_registry = cluster_path.exists().then(|| load_registry(cluster_path)).transpose()?;
    if existing_registry.as_ref().is_some_and(|registry| registry.cluster != plan.get_cluster_id()) {
        return Err(ClusterError::AlreadyExists(cluster_path.into()));
    }
    if !key_path.exists() {
        let cause = "the host key does not exist; run `ssc node keygen`, and add its output to the inventory";
        return Ok(existing_registry.ok_or_else(|| FileError::new(&key_path, cause))?);
    }
    let host_key = load_signing_key(&key_path)?;
    let cause = format!("no host with a replica has the key {} in [host_keys]", host_key.get_public_key());
    let participant = Participant::new(plan, host_key).ok_or_else(|| FileError::new(&key_path, cause))?;
    let (mut last_cause, mut completion_deadline) = (String::new(), None);
    for failure_count in 0.. {
        match participant.run_session(address, cluster_path, &report_progress).await {
            Ok(result) => return result,
            Err(error) if error.to_string() == last_cause => {}
            Err(error) => {
                last_cause = error.to_string();
                report_progress(format!("waiting for the coordinator at {address}: {error}"));
            }
        }
        if cluster_path.exists()
            && *completion_deadline.get_or_insert(Instant::now() + COMPLETION_TIMEOUT) < Instant::now()
        {
            report_progress("this host has its keys, and continues without the coordinator".into());
            break;
        }
        tokio::time::sleep(compute_backoff(INITIAL_REDIAL_DELAY, MAX_REDIAL_DELAY, failure_count)).await;
    }
    Ok(load_registry(cluster_path)?)
}

pub(super) struct Participant<'a> {
    plan: &'a ClusterPlan,
    host_index: usize,
    host_key: SigningKey,
    replicas: Vec<(ReplicaId, SigningKey, KeyGenerationSecret)>,
}

/// The steps for which a session has built its message.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Step {
    Enrollment,
    KeyGeneration(ReplicaId, KeyGenerationPhase),
    Attestation,
    Completion,
}

impl<'a> Participant<'a> {
    pub fn new(plan: &'a ClusterPlan, host_key: SigningKey) -> Option<Self> {
        let host_index = plan.hosts.iter().position(|host| host.key == host_key.get_public_key())?;
        let derive_secrets = |&id: &ReplicaId| {
            let material = codec::encode(&(host_key.to_seed(), plan.digest, id));
            let identity = SigningKey::from_seed(blake3::derive_key("ssc1 replica identity", &material));
            (id, identity, KeyGenerationSecret::from_seed(blake3::derive_key("ssc1 key generation secret", &material)))
        };
        let replicas = plan.hosts[host_index].replicas.iter().map(derive_secrets).collect();
        Some(Self { plan, host_index, host_key, replicas })
    }

    /// Returns the messages up to the attestation that are due after `transcript` and are not among `steps`.
    pub fn build_messages(&self, transcript: &Transcript, steps: &mut BTreeSet<Step>) -> Vec<Message> {
        let sign_statement = |statement| transcript.sign_statement(self.host_index, statement, &self.host_key);
        let mut messages = Vec::new();
        if steps.insert(Step::Enrollment) {
            let keys = self.replicas.iter().map(|(_, identity, _)| identity.get_public_key());
            messages.push(sign_statement(HostStatement::Enrollment(keys.collect())));
        }
        let mut is_complete = true;
        for (id, identity, secret) in &self.replicas {
            let generation = transcript.get_generation(id.group);
            is_complete &= generation.is_some_and(|generation| generation.get_phase() == KeyGenerationPhase::Complete);
            if let Some(generation) = generation
                && steps.insert(Step::KeyGeneration(*id, generation.get_phase()))
                && let Some(message) = secret.build_message(generation, identity)
            {
                messages.push(Message::KeyGeneration(id.group, Box::new(message)));
            }
        }
        if is_complete && steps.insert(Step::Attestation) {
            let results = self.replicas.iter().filter_map(|(id, ..)| transcript.compute_group_result(id.group));
            messages.push(sign_statement(HostStatement::Attestation(results.collect())));
        }
        messages
    }

    /// Returns the keys of each replica, from a `transcript` that has a registry.
    pub fn compute_keys(&self, transcript: &Transcript) -> Result<Vec<(ReplicaId, ReplicaKeys)>, InitializationError> {
        let compute_replica_keys = |(id, identity, secret): &(ReplicaId, SigningKey, KeyGenerationSecret)| {
            let group_share = secret.compute_key_share(transcript.get_generation(id.group)?, id.member)?;
            let group_key = transcript.get_registry()?.get_group(id.group)?.key;
            (group_share.get_group_key() == group_key)
                .then(|| (*id, ReplicaKeys { identity: identity.clone(), group_share }))
        };
        // The coordinator can send the attestations and withhold the key generation.
        self.replicas
            .iter()
            .map(compute_replica_keys)
            .collect::<Option<_>>()
            .ok_or(InitializationError::UnexpectedMessage)
    }

    /// Follows the transcript from its start. The outer error is one of the connection, and the inner one is final.
    async fn run_session(
        &self,
        address: &str,
        cluster_path: &Path,
        report_progress: &impl Fn(String),
    ) -> io::Result<Result<Registry, ClusterError>> {
        let stream = match tokio::time::timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await? {
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                return Ok(Err(ClusterError::from_system(format!("use {address:?} as HOST:PORT"), error)));
            }
            result => result?,
        };
        let hello = Hello { plan_digest: self.plan.digest, host_index: self.host_index };
        let (hello, mut reader, mut writer) = exchange_hellos(stream, hello).await?;
        if hello.plan_digest != self.plan.digest {
            return Ok(Err(InitializationError::PlanMismatch.into()));
        }
        report_progress(format!("connected to the coordinator at {address}; waiting for the other hosts"));
        let (mut transcript, mut steps) = (Transcript::new(self.plan), BTreeSet::new());
        loop {
            let mut messages = self.build_messages(&transcript, &mut steps);
            if let Some(registry) = transcript.get_registry() {
                if steps.insert(Step::Completion) {
                    if let Err(error) = self.save_files(&transcript, registry, cluster_path) {
                        return Ok(Err(error));
                    }
                    let statement = HostStatement::Completion { fingerprint: compute_fingerprint(registry) };
                    messages.push(transcript.sign_statement(self.host_index, statement, &self.host_key));
                } else if transcript.has_completed(self.host_index) {
                    return Ok(Ok(registry.clone()));
                }
            }
            writer.write_all(&Vec::from_iter(messages.iter().flat_map(encode_frame))).await?;
            if let Err(error) = transcript.add_message(&read_frame(&mut reader).await?) {
                return Ok(Err(error.into()));
            }
        }
    }

    /// The cluster file marks a complete directory. Until it exists no replica can start, so stale files are unused.
    fn save_files(
        &self,
        transcript: &Transcript,
        registry: &Registry,
        cluster_path: &Path,
    ) -> Result<(), ClusterError> {
        let directory = cluster_path.with_file_name("");
        if cluster_path.exists() {
            let check_keys = |&(id, ..): &(ReplicaId, _, _)| {
                load_replica_keys(registry, cluster_path, id, &build_key_path(&directory, id)).map(drop)
            };
            if load_registry(cluster_path)? != *registry {
                return Err(ClusterError::AlreadyExists(cluster_path.into()));
            }
            return Ok(self.replicas.iter().try_for_each(check_keys)?);
        }
        create_permit(&directory)?;
        for (id, keys) in self.compute_keys(transcript)? {
            let path = build_key_path(&directory, id);
            let _ = fs::remove_file(&path);
            save_secret_file(&path, &keys)?;
        }
        Ok(save_registry(cluster_path, registry)?)
    }
}
