//! The public status of a replica, and the commands that need authentication.

use ssc_types::{
    AdminCommand, AdminError, AdminIdentity, AdminReply, Now, PublicKey, ReplicaDetails, ReplicaPhase, ReplicaStatus,
    SUPPORTED_PROTOCOL_VERSIONS, ServiceName,
};

use super::Replica;
use crate::pipeline::Pipeline;

impl Replica {
    /// Runs `command` for a client that has proved `key`, if that key has the required role.
    pub fn handle_admin_command(
        &mut self,
        now: Now,
        key: Option<PublicKey>,
        command: AdminCommand,
    ) -> Result<AdminReply, AdminError> {
        let registry = self.get_history().get_registry().clone();
        let identity = AdminIdentity::authorize_command(&registry, self.config.id, key, &command)?;
        match command {
            AdminCommand::GetDetails => {
                let is_visible = |service: &ServiceName| identity.may_inspect_service(&registry, service);
                let pipeline = self.state.get_pipeline();
                let hot_services = pipeline.map(|pipeline| pipeline.executor.list_hot_services(now.wall, is_visible));
                let details =
                    ReplicaDetails { hot_services: hot_services.unwrap_or_default(), ..self.get_details(now) };
                Ok(AdminReply::Details(Box::new(details)))
            }
            AdminCommand::SetDraining(is_draining) => {
                self.set_draining(now, is_draining);
                Ok(AdminReply::Progress { is_finished: self.is_ready_to_stop() })
            }
            AdminCommand::ForceRejoin { survivors } => {
                self.consensus.force_rejoin(now, &survivors).map_err(|error| AdminError::Failed(error.to_string()))?;
                Ok(AdminReply::Progress { is_finished: !self.consensus.get_safety_record().is_recovering })
            }
        }
    }

    /// Returns what any client may learn about the replica.
    pub fn get_status(&self, now: Now) -> ReplicaStatus {
        let (registry, consensus) = (self.get_applied_registry(), self.consensus.get_status());
        let pipeline = self.state.get_pipeline();
        let tree = pipeline.map(|pipeline| pipeline.executor.get_tree());
        let applied = pipeline.map(Pipeline::get_applied_header);
        ReplicaStatus {
            replica: self.config.id,
            phase: match self.get_phase(now) {
                ReplicaPhase::Serving if self.drain_deadline.is_some() => ReplicaPhase::Draining,
                phase => phase,
            },
            epoch: self.get_history().get_registry().get_scope(self.config.id.group).epoch,
            awaited_members: self.list_awaited_members(),
            view: consensus.view,
            leader: consensus.leader,
            height: applied.map_or(0, |header| header.height),
            block_time: applied.map(|header| header.time).unwrap_or_default(),
            time: now.wall,
            checkpoint_height: tree.map_or(0, |tree| tree.get_durable_checkpoint().height),
            connected_peers: self.outbox.get_connected_peers().to_vec(),
            state_bytes: tree.map_or(0, |tree| tree.get_statistics().table_bytes),
            sync: self.state.get_sync_progress(),
            registry_version: registry.version,
            protocol_version: registry.protocol_version,
            supported_protocol_versions: SUPPORTED_PROTOCOL_VERSIONS,
        }
    }

    /// Returns the details of the replica, without service names and without the fields that describe its process.
    pub fn get_details(&self, now: Now) -> ReplicaDetails {
        let executor = self.state.get_pipeline().map(|pipeline| &pipeline.executor);
        ReplicaDetails {
            counters: self.counters,
            durations: self.durations,
            admission_percent: self.admission.get_queue_percent(now.monotonic),
            storage_bytes: executor.map_or(0, |executor| executor.get_storage_bytes()),
            queues: self.list_queues(),
            streams: executor.map(|executor| executor.list_streams(now.wall)).unwrap_or_default(),
            ..ReplicaDetails::from(self.get_status(now))
        }
    }
}
