//! What all replicas of a cluster report, for `ssc status`, `ssc stream list` and `ssc dashboard`.
//!
//! Each replica is asked directly, so a group needs no quorum. None of it is certified.

mod broken_streams;
mod diagnosis;
mod differing_headers;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use clap::Args;
use serde::Serialize;
use ssc_client::{Client, ClientError, ClientSettings};
use ssc_types::{ClusterId, GroupId, ReplicaDetails, ReplicaId, ReplicaStatus, StreamStatus, Timestamp};

pub use self::broken_streams::BrokenPair;
use self::broken_streams::list_broken_pairs;
pub use self::diagnosis::Problem;
use crate::cluster::ClusterArguments;

#[derive(Args)]
pub struct AdminArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The key of a monitor, an operator or a namespace owner [default: developer.key beside the cluster file]
    #[arg(long, env = "SSC_KEY", value_name = "FILE")]
    key: Option<PathBuf>,
}

impl AdminArguments {
    /// Without `needs_key` and without a key, the inspector gets only the public statuses.
    pub fn create_inspector(&self, needs_key: bool) -> Result<Inspector> {
        self.cluster.load_registry()?;
        let admin_key =
            if needs_key { Some(self.cluster.load_key(&self.key)?) } else { self.cluster.find_key(&self.key)? };
        let has_key = admin_key.is_some();
        Ok(Inspector {
            client: self.cluster.create_client(ClientSettings { admin_key, ..Default::default() })?,
            has_key,
        })
    }
}

#[derive(Serialize)]
pub struct ClusterReport {
    pub cluster: ClusterId,
    /// Whether every group is known to have a quorum.
    pub is_available: bool,
    pub broken_streams: Vec<BrokenPair>,
    /// The most severe first.
    pub problems: Vec<Problem>,
    pub groups: Vec<GroupReport>,
}

#[derive(Serialize)]
pub struct GroupReport {
    pub group: GroupId,
    /// The replicas that take part in certifying blocks.
    pub serving_count: usize,
    /// It is 0 for a retired group, which has no replicas.
    pub quorum_size: usize,
    /// `None` if it depends on members that run but do not answer this client.
    pub has_quorum: Option<bool>,
    pub replicas: Vec<ReplicaReport>,
}

#[derive(Default, Serialize)]
pub struct ReplicaReport {
    pub replica: String,
    pub address: String,
    pub status: Option<ReplicaStatus>,
    pub details: Option<Box<ReplicaDetails>>,
    /// Needs a key.
    pub key_file: Option<ssc_types::KeyFileStatus>,
    /// Why `status`, or with a key `details`, is missing.
    pub error: Option<String>,
    /// Whether it has refused the connection at its client limit.
    #[serde(skip)]
    pub is_at_client_limit: bool,
    /// Its uncertified headers, if it has no quorum. They need a key.
    #[serde(skip)]
    pub executed_headers: Vec<ssc_types::Header>,
    /// How far its clock is at least ahead of the local one.
    pub clock_offset_ms: i64,
}

/// The stream from one group to another.
#[derive(Serialize)]
pub struct StreamReport {
    pub source: GroupId,
    pub destination: GroupId,
    pub sent_count: u64,
    /// `None` if no replica of the destination reports.
    pub inducted_count: Option<u64>,
    /// The sent messages whose acknowledgement the source lacks.
    pub backlog: u64,
    /// The age of the oldest of them.
    pub lag_ms: u64,
    /// Whether that age has reached `acknowledgement_timeout_ms`, or the stream is broken.
    pub is_stalled: bool,
    /// Whether a rollback has stopped it until `ssc stream repair`.
    pub is_broken: bool,
    pub refuses_calls: bool,
    /// The batches of moves to the source whose settlement waits for the destination.
    pub unsettled_move_count: u64,
}

pub struct Inspector {
    client: Client,
    has_key: bool,
}

impl Inspector {
    /// `has_key` says whether `client` has an admin key.
    pub fn new(client: Client, has_key: bool) -> Self {
        Self { client, has_key }
    }

    /// Asks all replicas at once, and waits at most `timeout` for each.
    pub async fn collect_report(&self, timeout: Duration) -> Result<(ClusterReport, Vec<StreamReport>)> {
        let registry = self.client.get_history().get_registry().clone();
        let tasks = registry.iter_replicas().map(|(id, member)| {
            tokio::spawn(fetch_report(self.client.clone(), id, member.address.clone(), self.has_key, timeout))
        });
        let mut tasks = Vec::from_iter(tasks).into_iter();
        let mut groups = Vec::new();
        for (id, group) in registry.iter_groups() {
            let mut replicas = Vec::new();
            for task in tasks.by_ref().take(group.members.len()) {
                replicas.push(task.await?);
            }
            groups.push(GroupReport::new(id, group.get_quorum_size().min(replicas.len()), replicas));
        }
        // The replicas have sent newer records, so some of the addresses above may be outdated.
        if registry != *self.client.get_history().get_registry() {
            return Box::pin(self.collect_report(timeout)).await;
        }
        let streams = list_streams(&groups, registry.limits.acknowledgement_timeout_ms);
        let problems = diagnosis::list_problems(&groups, &streams, &registry.limits);
        let is_available = groups.iter().all(|group| group.has_quorum == Some(true));
        let broken_streams = list_broken_pairs(&groups);
        Ok((ClusterReport { cluster: registry.cluster, is_available, broken_streams, problems, groups }, streams))
    }
}

async fn fetch_report(
    client: Client,
    id: ReplicaId,
    address: String,
    has_key: bool,
    timeout: Duration,
) -> ReplicaReport {
    let mut report = ReplicaReport { replica: id.to_string(), address, ..Default::default() };
    let start_time = Timestamp::from(SystemTime::now());
    let mut fetch_status = async || {
        if has_key {
            match client.get_details(id).await {
                Err(ClientError::Admin { error, .. }) => report.error = Some(error.to_string()),
                result => return Ok(report.details.insert(result?.into()).status.clone()),
            }
        }
        client.get_status(id).await
    };
    let retry_status = async {
        match fetch_status().await {
            // The replica may have closed an earlier connection, for example while this process was suspended.
            Err(ClientError::Unreachable { .. }) => fetch_status().await,
            result => result,
        }
    };
    let result = tokio::time::timeout(timeout, retry_status).await;
    report.is_at_client_limit = matches!(&result, Ok(Err(error)) if error.is_client_limit());
    match result {
        Ok(Ok(status)) => {
            let convert = |duration_ms: u64| i64::try_from(duration_ms).unwrap_or(i64::MAX);
            let ahead_ms = convert(status.time.get_ms_since(SystemTime::now().into()));
            report.clock_offset_ms = ahead_ms - convert(start_time.get_ms_since(status.time));
            if report.details.is_some() {
                report.key_file = crate::group_status::fetch_key_file_status(&client, &status).await;
                report.executed_headers = differing_headers::fetch_headers(&client, &status, timeout).await;
            }
            report.status = Some(status);
        }
        Ok(Err(ClientError::Unreachable { cause, .. })) => report.error = Some(cause),
        Ok(Err(error)) => report.error = Some(error.to_string()),
        Err(_) => report.error = Some(format!("no answer within {timeout:?}")),
    }
    report
}

impl GroupReport {
    fn new(group: GroupId, quorum_size: usize, replicas: Vec<ReplicaReport>) -> Self {
        let statuses = replicas.iter().filter_map(|replica| replica.status.as_ref());
        let serving = Vec::from_iter(statuses.filter(|status| status.phase.counts_for_quorum()));
        let may_serve = |(member, replica): &(u8, &ReplicaReport)| {
            let is_connected = serving.iter().any(|status| status.connected_peers.contains(member));
            replica.status.is_none() && (replica.is_at_client_limit || is_connected)
        };
        let (serving_count, unknown_count) = (serving.len(), (0..).zip(&replicas).filter(may_serve).count());
        let has_quorum = serving_count >= quorum_size;
        let is_known = has_quorum || serving_count + unknown_count < quorum_size;
        Self { group, serving_count, quorum_size, has_quorum: is_known.then_some(has_quorum), replicas }
    }

    pub fn is_retired(&self) -> bool {
        self.replicas.is_empty()
    }

    /// Returns the details with the median height among the replicas that have a state, so that neither a lagging
    /// replica nor one that claims a great height speaks for its group.
    pub fn find_details(&self) -> Option<&ReplicaDetails> {
        let details = self.replicas.iter().filter_map(|replica| replica.details.as_deref());
        let mut details = Vec::from_iter(details.filter(|details| details.status.sync.is_none()));
        details.sort_by_key(|details| details.status.height);
        details.get(details.len() / 2).copied()
    }

    /// Each member measures the lag of the stream to `peer` with its own clock.
    fn compute_median_lag_ms(&self, peer: GroupId) -> u64 {
        let details = self.replicas.iter().filter_map(|replica| replica.details.as_deref());
        let streams = details.filter_map(|details| details.streams.iter().find(|stream| stream.peer == peer));
        let mut lags_ms = Vec::from_iter(streams.map(|stream| stream.lag_ms));
        lags_ms.sort_unstable();
        lags_ms.get(lags_ms.len() / 2).copied().unwrap_or(0)
    }
}

/// Returns the streams that have carried a message, in order, as far as their sources report.
fn list_streams(groups: &[GroupReport], timeout_ms: u64) -> Vec<StreamReport> {
    let streams_by_group = Vec::from_iter(groups.iter().map(|group| Some(&group.find_details()?.streams)));
    let ends = list_broken_pairs(groups).into_iter().map(|pair| (pair.rolled_back_group, pair.peer));
    let broken_routes = BTreeSet::from_iter(ends.flat_map(|(group, peer)| [(group, peer), (peer, group)]));
    let build_report = |source: GroupId, stream: &StreamStatus| {
        let reverse_streams = streams_by_group.get(stream.peer.to_index())?;
        let find_count = |streams: &Vec<StreamStatus>| {
            let index = streams.binary_search_by_key(&source, |reverse| reverse.peer);
            index.map_or(0, |index| streams[index].inducted_count)
        };
        let is_broken = broken_routes.contains(&(source, stream.peer));
        let lag_ms = groups.get(source.to_index())?.compute_median_lag_ms(stream.peer);
        (stream.sent_count > 0 || is_broken).then(|| StreamReport {
            source,
            destination: stream.peer,
            sent_count: stream.sent_count,
            inducted_count: reverse_streams.map(find_count),
            backlog: stream.get_backlog(),
            lag_ms,
            is_stalled: is_broken || lag_ms >= timeout_ms,
            is_broken,
            refuses_calls: stream.refuses_calls,
            unsettled_move_count: stream.unsettled_move_count,
        })
    };
    let mut reports = Vec::new();
    for (group, streams) in groups.iter().zip(&streams_by_group) {
        let streams = streams.iter().copied().flatten().take(groups.len());
        reports.extend(streams.filter_map(|stream| build_report(group.group, stream)));
    }
    reports
}
