//! The trial of the next binary, and the switch to it once the group has handed over to its protocol version.
//!
//! **Invariant:** a replica logs, signs and sends nothing in an epoch of another version than that of its binary.

use std::sync::Arc;
use std::time::Duration;

use ssc_execution::Executor;
use ssc_store::{FileSystem, StateTree};
use ssc_types::{AdminReply, Height, Now, Release, TrialStatus};

use super::Replica;
use crate::action::Action;
use crate::config::ReplicaConfig;
use crate::error::ReplicaError;
use crate::log::block_log::BlockLog;
use crate::membership::release_trials::{ReleaseTrials, Requester};
use crate::pipeline::Command;

/// The time from a failed trial to the next one, in which an operator may have installed the binary.
const TRIAL_RETRY_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Switch {
    #[default]
    NotDue,
    /// The key file has the handover, and the replica finishes its copy of the last checkpoint.
    Checkpointing,
    Requested,
}

#[derive(Default)]
pub(super) struct Upgrade {
    trials: ReleaseTrials,
    switch: Switch,
}

impl Upgrade {
    /// Returns whether the protocol version of the replica has ended.
    pub fn has_ended_version(&self) -> bool {
        self.switch != Switch::NotDue
    }
}

impl Replica {
    /// Checks that the binary of `config` can take over the log and the checkpoint in `file_system` from the previous
    /// protocol version. It may add and delete files there, but changes none. While `may_compile` returns true, it then fills the code cache.
    pub fn try_upgrade(
        config: &ReplicaConfig,
        file_system: Arc<dyn FileSystem>,
        may_compile: impl Fn() -> bool,
    ) -> Result<(), ReplicaError> {
        BlockLog::check_records(file_system.clone(), config)?;
        let tree = StateTree::open(file_system, config.settings.tree.clone(), &config.registry.limits)?;
        if let Some(error) = tree.get_open_error() {
            return Err(ReplicaError::DamagedCheckpoint(error.to_string()));
        }
        let scope = (config.id.group, config.protocol_version);
        Ok(Executor::try_upgrade(&config.registry, scope, tree, &config.settings.modules, may_compile)?)
    }

    /// Handles the result of an [`Action::TryRelease`]: the release that has opened the checkpoint, or why none has.
    pub fn handle_trial_result(&mut self, now: Now, result: Result<Release, String>) {
        match &result {
            Ok(release) => tracing::info!("{release} has passed its trial"),
            Err(cause) => tracing::warn!("the next release has failed its trial: {cause}"),
        }
        self.upgrade.trials.finish_trial(now.monotonic, result);
    }

    fn start_trial(&mut self, requester: Requester) {
        if self.upgrade.trials.try_start(requester) {
            self.outbox.actions.push_back(Action::TryRelease(self.config.protocol_version + 1));
        }
    }

    pub(super) fn poll_commanded_trial(&mut self, trial_id: u64) -> AdminReply {
        let requester = Requester::Command(trial_id);
        let Some(result) = self.upgrade.trials.find_result(requester) else {
            self.start_trial(requester);
            return AdminReply::Trial(TrialStatus::Running);
        };
        AdminReply::Trial(result.release.clone().map_or_else(TrialStatus::Failed, TrialStatus::Passed))
    }

    /// Returns whether the replica may take part in the key generation that has started at `start_height`. That of an
    /// upgrade needs a trial in which exactly the release of the update has passed.
    pub(super) fn check_next_release(&mut self, now: Now, start_height: Height) -> bool {
        let group = &self.get_applied_registry().groups[self.config.id.group.to_index()];
        let Some(expected) = group.next_release.clone() else { return true };
        let result = self.upgrade.trials.find_result(Requester::Attempt(start_height));
        if result.is_some_and(|result| result.release.as_ref() == Ok(&expected)) {
            return true;
        }
        let retry_time = result.map(|result| result.end_time + TRIAL_RETRY_INTERVAL);
        if retry_time.is_none_or(|time| self.check_due(now, time)) {
            self.start_trial(Requester::Attempt(start_height));
        }
        false
    }

    /// Leaves the protocol version if the group has. Returns whether it has, in which case no other step may run.
    pub(super) fn advance_switch(&mut self, now: Now) -> Result<bool, ReplicaError> {
        let group = self.config.id.group;
        let version = self.get_history().get_registry().get_group_version(group);
        if version == self.config.protocol_version || self.upgrade.switch == Switch::Requested {
            return Ok(self.upgrade.has_ended_version());
        }
        let history = self.get_history().clone();
        let checkpoint = history.find_upgrade(group).expect("only an upgrade changes the version").checkpoint;
        // Finishing the own copy is faster than fetching it.
        let is_frozen = self.get_applied_height().is_some_and(|height| height >= checkpoint.height);
        if std::mem::replace(&mut self.upgrade.switch, Switch::Checkpointing) == Switch::NotDue {
            tracing::info!(
                version,
                checkpoint_height = checkpoint.height,
                "the group has handed over to a later version"
            );
            self.config.keys.adopt_handovers(&history, group);
            self.save_keys();
            self.availability.is_serving = false;
            self.decline_all_requests();
            if is_frozen {
                self.send_executor_command(now, Command::PublishLastCheckpoint)?;
            }
        }
        match self.state.get_pipeline_mut().filter(|_| is_frozen) {
            Some(pipeline) if pipeline.executor.get_background_status().checkpoint_height < checkpoint.height => {
                while let Some(job) = pipeline.executor.poll_background_job(true) {
                    self.outbox.run_job(job.into());
                }
            }
            _ => {
                self.upgrade.switch = Switch::Requested;
                self.outbox.actions.push_back(Action::SwitchRelease(version));
            }
        }
        Ok(true)
    }
}
