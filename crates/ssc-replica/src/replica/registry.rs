//! The registry records that the replica knows, and their way into the replicated state.
//!
//! Records prove themselves, so connections and streams follow one as soon as it arrives. Execution follows only those
//! that a block has ordered, so each replica submits the records that the certified state lacks.

use std::sync::Arc;
use std::time::Duration;

use ssc_crypto::RegistryHistory;
use ssc_execution::Payload;
use ssc_types::{Certificate, Height, MonotonicTime, Now, Registry};

use super::Replica;
use crate::dissemination::batch::MAX_BATCH_RECORD_COUNT;

/// The interval at which records are submitted again while the certified state lacks them.
const RESUBMISSION_INTERVAL: Duration = Duration::from_secs(1);
/// The maximum number of own uncertified batches with records.
const MAX_RECORD_BATCH_COUNT: usize = 2;

pub(super) struct KnownRegistry {
    history: RegistryHistory,
    /// The records in the state of the newest block that is certified and executed.
    applied: RegistryHistory,
    /// When the records that the certified state lacks are next submitted. `None` if it lacks none.
    submission_time: Option<MonotonicTime>,
}

impl KnownRegistry {
    pub fn new(genesis: ssc_crypto::Genesis, history: RegistryHistory) -> Self {
        Self { history, applied: genesis.into(), submission_time: None }
    }
}

impl Replica {
    /// Returns all verified records that the replica knows. They include those of [`Self::get_applied_registry`].
    pub fn get_history(&self) -> &RegistryHistory {
        &self.registry.history
    }

    /// Returns the registry in the state of the newest certified and executed block.
    pub fn get_applied_registry(&self) -> &Arc<Registry> {
        self.registry.applied.get_registry()
    }

    /// Adds the records of `other` that verify.
    pub fn merge_history(&mut self, now: Now, other: &RegistryHistory) {
        // The node stops a replica whose group is retired.
        if !other.get_registry().is_retired(self.config.id.group) && self.registry.history.merge(other) {
            self.handle_history_change(now);
        }
    }

    /// Adds the `certificate` with which consensus has ended its epoch.
    pub(super) fn add_own_handover(&mut self, now: Now, certificate: Certificate) {
        match self.registry.history.add_trusted_handover(self.config.id.group, certificate) {
            Ok(true) => self.handle_history_change(now),
            Ok(false) => {}
            Err(error) => tracing::warn!("a registry record is refused: {error}"),
        }
    }

    fn handle_history_change(&mut self, now: Now) {
        let registry = self.registry.history.get_registry();
        self.exchange.set_registry(now, registry.clone());
        self.registry.submission_time = Some(now.monotonic);
        self.wake_at(now.monotonic);
    }

    /// Takes over the records of a state that was opened at a checkpoint.
    pub(super) fn follow_opened_state(&mut self, now: Now) {
        if let Some(pipeline) = self.state.get_pipeline().filter(|pipeline| pipeline.peek_executed().is_none())
            && pipeline.executor.get_status().history.get_records().len() > self.registry.applied.get_records().len()
        {
            let (height, history) =
                (pipeline.get_applied_header().height, pipeline.executor.get_status().history.clone());
            self.follow_applied_history(now, height, &history);
        }
    }

    /// Takes over the records of `applied`, the certified state at `height`.
    pub(super) fn follow_applied_history(&mut self, now: Now, height: Height, applied: &RegistryHistory) {
        if applied.get_records().len() <= self.registry.applied.get_records().len() {
            return;
        }
        tracing::info!(height, version = applied.get_registry().version, "the state has a new registry");
        self.registry.applied = applied.clone();
        self.merge_history(now, applied);
        self.registry.submission_time = Some(now.monotonic);
    }

    /// Broadcasts the records that the certified state lacks. They precede the slices that need them.
    pub(super) fn submit_registry_records(&mut self, now: Now) {
        if !self.availability.is_serving || !self.registry.submission_time.is_some_and(|time| self.check_due(now, time))
        {
            return;
        }
        let records = self.registry.history.iter_missing(self.registry.applied.get_position());
        // A faulty group can give the state another chain than the history, and its records must not displace others.
        let records = self.registry.applied.select_valid_records(records, MAX_BATCH_RECORD_COUNT);
        self.registry.submission_time = (!records.is_empty()).then(|| now.monotonic + RESUBMISSION_INTERVAL);

        let own_member = self.config.id.member;
        let batch_count =
            self.pool.iter_sender(own_member).filter(|pooled| !pooled.batch.payload.records.is_empty()).count();
        if !records.is_empty() && batch_count < MAX_RECORD_BATCH_COUNT {
            self.broadcast_payload(now, Payload { records, ..Payload::default() });
        }
        self.wake_at(now.monotonic);
    }
}
