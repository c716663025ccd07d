//! The public status of a replica, and the commands that need authentication.

use ssc_types::{
    AdminCommand, AdminError, AdminIdentity, AdminReply, MemberIndex, Now, PublicKey, RecoveryStatus, ReplicaDetails,
    ReplicaPhase, ReplicaStatus, ServiceName, SyncProgress,
};

use super::Replica;
use crate::pipeline::{ExecutorReport, Pipeline};

/// The number of services that one replica reports.
const MAX_HOT_SERVICE_COUNT: usize = 32;
const MAX_REPORTED_HEADER_COUNT: usize = 16;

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
        let is_own_key = registry.get_member(self.config.id).is_some_and(|member| member.key == identity.key);
        match command {
            AdminCommand::GetDetails => {
                let is_visible = |service: &ServiceName| identity.may_inspect_service(&registry, service);
                Ok(AdminReply::Details(Box::new(self.build_details(now, is_visible))))
            }
            AdminCommand::GetRecoveryStatus => Ok(AdminReply::RecoveryStatus(RecoveryStatus {
                is_forced: self.consensus.is_forced(),
                unconfirmed_checkpoint_count: self.count_unconfirmed_start_checkpoints() as u64,
            })),
            // The driver owns the key file, and completes the reply.
            AdminCommand::GetKeyFileStatus => Ok(AdminReply::KeyFileStatus(Default::default())),
            AdminCommand::GetExecutedHeaders => {
                let headers = self.state.get_pipeline().into_iter().flat_map(Pipeline::iter_locked_headers);
                Ok(AdminReply::ExecutedHeaders(headers.take(MAX_REPORTED_HEADER_COUNT).cloned().collect()))
            }
            AdminCommand::TryNextRelease { trial_id } => Ok(self.poll_commanded_trial(trial_id)),
            AdminCommand::Scrub { height } => Ok(AdminReply::Progress { is_finished: self.poll_scrub(height) }),
            AdminCommand::SetDraining(false) => {
                self.approvals.withdraw_approvals(&AdminCommand::SetDraining(true));
                self.set_draining(now, false);
                Ok(AdminReply::Progress { is_finished: false })
            }
            AdminCommand::SetDraining(true) => {
                // One operator may poll a drain that the threshold has started. The hold of a host's command is no such drain.
                if !is_own_key && !self.availability.drain_holders.contains(&None) {
                    if !self.approvals.add_approval(now.monotonic, &registry.operators, identity.key, &command) {
                        return Ok(AdminReply::Progress { is_finished: false });
                    }
                    self.approvals.withdraw_approvals(&command);
                    self.check_remaining_quorum()?;
                }
                self.set_draining(now, true);
                Ok(AdminReply::Progress { is_finished: self.is_ready_to_stop() })
            }
            AdminCommand::Drain { .. } if !is_own_key => {
                Err(AdminError::Failed("the command needs the key of the replica itself".into()))
            }
            AdminCommand::Drain { holder, step } => {
                self.run_drain_step(now, holder, step)?;
                Ok(AdminReply::Progress { is_finished: self.is_ready_to_stop() })
            }
            AdminCommand::ForceRejoin { ref survivors } => {
                let member_count = self.config.get_group().members.len();
                if survivors.len() > member_count {
                    return Err(AdminError::Failed(format!("expected at most {member_count} survivors")));
                }
                if is_own_key || self.approvals.add_approval(now.monotonic, &registry.operators, identity.key, &command)
                {
                    let result = self.consensus.force_rejoin(now, survivors);
                    result.map_err(|error| AdminError::Failed(error.to_string()))?;
                    self.membership.trusted_survivors.clone_from(survivors);
                }
                let is_finished = !self.consensus.get_safety_record().is_recovering;
                if is_finished {
                    self.approvals.clear_approvals();
                }
                Ok(AdminReply::Progress { is_finished })
            }
        }
    }

    /// Checks that a quorum of peers is connected and not on standby, which a draining peer is.
    fn check_remaining_quorum(&self) -> Result<(), AdminError> {
        let (group, leader) = (self.config.get_group(), self.consensus.get_status().leader);
        let is_serving = |member: &&MemberIndex| {
            usize::from(**member) < group.members.len()
                && (**member == leader || !self.load_balancer.is_lagging(**member))
        };
        let serving_count = self.outbox.get_connected_peers().iter().filter(is_serving).count();
        let quorum_size = group.get_quorum_size();
        if serving_count < quorum_size {
            return Err(AdminError::Failed(format!(
                "refused to drain: the group needs {quorum_size} serving members and would keep {serving_count}"
            )));
        }
        Ok(())
    }

    /// Returns what any client may learn about the replica.
    pub fn get_status(&self, now: Now) -> ReplicaStatus {
        let (registry, consensus) = (self.get_applied_registry(), self.consensus.get_status());
        let pipeline = self.state.get_pipeline();
        let background = pipeline.map(|pipeline| pipeline.executor.get_background_status());
        let applied = pipeline.map(Pipeline::get_applied_header);
        ReplicaStatus {
            replica: self.config.id,
            phase: match self.get_phase(now) {
                ReplicaPhase::Serving if self.availability.is_draining() => ReplicaPhase::Draining,
                phase => phase,
            },
            epoch: self.get_history().get_registry().get_scope(self.config.id.group).epoch,
            member_count: self.config.get_group().members.len() as u8,
            awaited_members: self.list_awaited_members(),
            view: consensus.view,
            leader: consensus.leader,
            height: applied.map_or(0, |header| header.height),
            block_time: applied.map(|header| header.time).unwrap_or_default(),
            time: now.wall,
            clock: self.get_clock_status(),
            checkpoint_height: background.map_or(0, |status| status.checkpoint_height),
            connected_peers: self.outbox.get_connected_peers().to_vec(),
            broken_streams: self.get_stream_snapshot().map(|streams| streams.list_broken_streams()).unwrap_or_default(),
            state_bytes: background.map_or(0, |status| status.table_bytes),
            sync: self.state.get_sync_progress().or_else(|| {
                let insufficient_rates = self.catch_up.lag_monitor.insufficient_rates;
                insufficient_rates.map(|_| SyncProgress { insufficient_rates, ..SyncProgress::default() })
            }),
            registry_version: registry.version,
            protocol_version: self.config.protocol_version,
        }
    }

    /// Returns the details of the replica, without service names and without the fields that describe its process.
    pub fn get_details(&self, now: Now) -> ReplicaDetails {
        self.build_details(now, |_| false)
    }

    fn build_details(&self, now: Now, is_visible: impl Fn(&ServiceName) -> bool) -> ReplicaDetails {
        let status = self.state.get_executor_status();
        let ExecutorReport { queues, streams, mut hot_services } =
            self.state.get_pipeline().map(|pipeline| pipeline.executor.build_report(now)).unwrap_or_default();
        hot_services.retain(|load| is_visible(&load.service));
        hot_services.truncate(MAX_HOT_SERVICE_COUNT);
        ReplicaDetails {
            counters: self.counters,
            durations: self.durations,
            admission_percent: self.clients.admission.get_queue_percent(now.monotonic),
            storage_bytes: status.map_or(0, |status| status.storage_bytes),
            storage_limit_bytes: self.get_applied_registry().limits.group_storage_bytes,
            disk_required_bytes: status.map_or(0, |status| status.required_disk_bytes),
            disk_capacity_bytes: status.map_or(0, |status| status.disk_capacity_bytes),
            steal_percent: self.load_balancer.get_steal_percent(),
            leader_stream_count: self.leader_streams.get_pair_count().saturating_sub(1),
            read_fuel: status.map_or(0, |status| status.get_group_costs().read_fuel),
            slow_service_count: status.map_or(0, |status| status.get_group_costs().slow_services.len() as u64),
            queues: [self.list_queues(), queues].concat(),
            streams,
            hot_services,
            ..ReplicaDetails::from(self.get_status(now))
        }
    }
}
