//! Finds the block for which too few replicas of a group have computed one header.

use std::collections::BTreeMap;
use std::time::Duration;

use ssc_client::Client;
use ssc_types::{AdminCommand, AdminReply, Header, ReplicaPhase, ReplicaStatus};

use super::GroupReport;

/// The first version whose replicas know [`AdminCommand::GetExecutedHeaders`].
const FIRST_PROTOCOL_VERSION: u32 = 5;

/// Returns the uncertified headers of the replica of `status` if it has no quorum, and none after an error.
pub(super) async fn fetch_headers(client: &Client, status: &ReplicaStatus, timeout: Duration) -> Vec<Header> {
    if status.phase != ReplicaPhase::NoQuorum || status.protocol_version < FIRST_PROTOCOL_VERSION {
        return Vec::new();
    }
    let reply =
        tokio::time::timeout(timeout, client.run_admin_command(status.replica, AdminCommand::GetExecutedHeaders));
    if let Ok(Ok(AdminReply::ExecutedHeaders(headers))) = reply.await { headers } else { Vec::new() }
}

/// Describes the first block whose headers differ so that none has a quorum.
pub(super) fn describe_differing_headers(report: &GroupReport) -> Option<String> {
    let mut blocks = BTreeMap::<_, BTreeMap<_, (&Header, Vec<&str>)>>::new();
    for replica in &report.replicas {
        for header in &replica.executed_headers {
            let results = blocks.entry((header.height, header.block_digest)).or_default();
            results.entry(header.compute_digest()).or_insert((header, Vec::new())).1.push(&replica.replica);
        }
    }
    let ((height, _), results) = blocks.into_iter().find(|(_, results)| {
        results.len() > 1 && results.values().all(|(_, names)| names.len() < report.quorum_size)
    })?;
    let mut results = Vec::from_iter(results.into_values());
    results.sort_by(|left, right| left.1.cmp(&right.1));
    let list_parts = |header: &Header| {
        [("state", header.state_digest), ("replies", header.reply_root), ("streams", header.stream_root)]
    };
    let parts = list_parts(results[0].0).into_iter();
    let parts = parts.filter(|part| results.iter().any(|(header, _)| !list_parts(header).contains(part)));
    let parts = String::from_iter(parts.map(|(name, _)| format!(", with different {name}")));
    let sets = Vec::from_iter(results.iter().map(|(_, names)| names.join(" and ")));
    Some(format!(
        "its replicas compute different headers for block {height}{parts}: {}. Compare their binaries and cluster \
         files, and keep their data directories for `ssc replay`",
        sets.join(" against ")
    ))
}
