//! The connection through which a backup reads a real cluster.

use std::time::Duration;

use anyhow::Result;
use ssc_backup::ClusterAccess;
use ssc_client::{Client, ClientSettings, RegistryHistory, SigningKey};
use ssc_types::{BackupCommand, BrokenStream, Bytes, GroupId, HeaderSummary, Inspection, MonotonicTime, ReplicaId};
use tokio::time::Instant;

use crate::cluster::ClusterArguments;
use crate::registry::Session;

/// It covers several view changes.
const BLOCK_TIMEOUT: Duration = Duration::from_secs(20);

pub struct ClientAccess {
    /// It is connected to all members, so it has the records that any of them knows.
    public_client: Client,
    /// It proves the backup key.
    backup_client: Client,
    start_time: Instant,
}

impl ClientAccess {
    pub async fn connect(cluster: &ClusterArguments, key: &SigningKey) -> Result<Self> {
        let public_client = Session::connect_with_key(cluster, Some(key.clone())).await?.client;
        let settings = ClientSettings { admin_key: Some(key.clone()), ..ClientSettings::default() };
        let backup_client = public_client.create_sibling(settings)?;
        Ok(Self { public_client, backup_client, start_time: Instant::now() })
    }
}

impl ClusterAccess for ClientAccess {
    fn get_time(&self) -> MonotonicTime {
        self.start_time.elapsed()
    }

    async fn sleep_until(&self, time: MonotonicTime) {
        // The timer would round a time in the past up to its next millisecond.
        if time > self.get_time() {
            tokio::time::sleep_until(self.start_time + time).await;
        }
    }

    fn get_history(&self) -> RegistryHistory {
        self.backup_client.get_history()
    }

    async fn certify_new_block(&self, group: GroupId) -> Result<HeaderSummary> {
        crate::group_status::certify_new_block(&self.public_client, group, BLOCK_TIMEOUT).await
    }

    async fn list_broken_streams(&self, replica: ReplicaId) -> Result<Vec<BrokenStream>> {
        Ok(self.public_client.get_status(replica).await?.broken_streams)
    }

    async fn has_received_from(&self, group: GroupId, peer: GroupId) -> Result<bool> {
        Ok(self.public_client.run_inspection(&SigningKey::generate(), group, Inspection::HasReceivedFrom(peer)).await?)
    }

    async fn list_stream_heads(&self, group: GroupId) -> Result<Vec<(GroupId, Bytes)>> {
        Ok(self.public_client.run_inspection(&SigningKey::generate(), group, Inspection::ListStreamHeads).await?)
    }

    async fn find_broken_stream(&self, group: GroupId, heads: Vec<(GroupId, Bytes)>) -> Result<Option<GroupId>> {
        let inspection = Inspection::FindBrokenStream(heads);
        Ok(self.public_client.run_inspection(&SigningKey::generate(), group, inspection).await?)
    }

    async fn run_command(&self, replica: ReplicaId, command: BackupCommand) -> Result<Bytes> {
        Ok(self.backup_client.run_backup_command(replica, command).await?)
    }
}
