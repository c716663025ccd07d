//! The operations of the open-loop load generator. Each builds and signs its request, and records its certified outcome.

mod sender;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::Result;
use indicatif::ProgressBar;
use ssc_client::{CertifiedOutcome, Client, ClientError, PreparedRequest};
use ssc_types::{Action, GroupId, RequestOutcome, RequestReference};

pub use self::sender::Sender;
use crate::beryl::Deployment;
use crate::beryl::operations::{build_detail, describe_refusal};
use crate::beryl::payload::IdSource;
use crate::history::{Detail, Effect, Operation, OperationLog, Outcome, RefusalCause, ServiceAudit};
use crate::schedule::PlannedOperation;
use crate::tasks::run_concurrently;

/// The most updates without a certified outcome that are looked up after the run. Further ones stay unknown.
const MAX_LOOKUP_COUNT: usize = 300_000;
const LOOKUP_CONCURRENCY: usize = 2048;
const LOOKUP_RETRY_DELAY: Duration = Duration::from_millis(200);

/// An operation that has started and is not recorded yet.
struct Attempt {
    planned: PlannedOperation,
    id: u64,
    send_lag_us: u64,
}

/// An update that ended without a certified outcome.
struct UncertifiedUpdate {
    attempt: Attempt,
    /// What the user saw, and when.
    record: Operation,
    group: GroupId,
    reference: RequestReference,
}

/// The numbers of operations so far.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Counts {
    pub started_count: u64,
    pub ended_count: u64,
    pub completed_count: u64,
    pub refused_count: u64,
}

impl Counts {
    fn add_counts(&mut self, other: Self) {
        self.started_count += other.started_count;
        self.ended_count += other.ended_count;
        self.completed_count += other.completed_count;
        self.refused_count += other.refused_count;
    }
}

#[derive(Default)]
struct Records {
    uncertified: Vec<UncertifiedUpdate>,
    log: OperationLog,
    counts: Counts,
    unanswered_causes: BTreeMap<String, u64>,
}

/// Sends operations and records their outcomes.
pub struct Generator {
    deployment: Arc<Deployment>,
    /// Fails fast, so that declined operations do not pile up in the generator and delay later ones.
    client: Client,
    ids: IdSource,
    initial_state: Vec<ServiceAudit>,
    start: Instant,
    /// For each group, the time until which declined requests are not resent.
    resend_pause_ends_us: Vec<AtomicU64>,
    records: Mutex<Records>,
}

impl Generator {
    /// Creates a generator whose first phase begins at `start`.
    pub fn new(
        deployment: Arc<Deployment>,
        client: Client,
        ids: IdSource,
        initial_state: Vec<ServiceAudit>,
        start: Instant,
    ) -> Arc<Self> {
        let resend_pause_ends_us = (0..ssc_types::MAX_GROUP_COUNT).map(|_| AtomicU64::new(0)).collect();
        Arc::new(Self {
            deployment,
            client,
            ids,
            initial_state,
            start,
            resend_pause_ends_us,
            // Growing the vector would copy tens of megabytes while all threads wait for its lock.
            records: Records { uncertified: Vec::with_capacity(MAX_LOOKUP_COUNT), ..Records::default() }.into(),
        })
    }

    fn lock_records(&self) -> MutexGuard<'_, Records> {
        self.records.lock().expect("no holder panics")
    }

    fn get_time_us(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    pub fn get_counts(&self) -> Counts {
        self.lock_records().counts
    }

    fn count_unanswered(&self, cause: String) {
        *self.lock_records().unanswered_causes.entry(cause).or_default() += 1;
    }

    pub fn take_unanswered_causes(&self) -> BTreeMap<String, u64> {
        std::mem::take(&mut self.lock_records().unanswered_causes)
    }

    fn prepare_request(&self, Attempt { planned, id, .. }: &Attempt) -> PreparedRequest {
        let call = self.deployment.build_operation_call(planned, *id);
        let group = self.client.route_service(&call.service);
        if planned.kind.is_read() {
            return self.client.prepare_request(None, group, Action::Query(call));
        }
        let sign_update = |key: &_| self.client.prepare_request(Some(key), group, Action::Update(call));
        self.deployment.user_keys.apply_key(planned.page.user, sign_update)
    }

    fn interpret_result(&self, attempt: &Attempt, result: &Result<CertifiedOutcome, ClientError>) -> (Outcome, Detail) {
        let Attempt { planned, id, .. } = attempt;
        let initial_sequence = self.initial_state[planned.path[0] as usize].sequence;
        match result {
            Ok(certified) => self.deployment.interpret_outcome(planned, *id, &certified.outcome, initial_sequence),
            Err(
                ClientError::Expired { .. }
                | ClientError::Moved { .. }
                | ClientError::ClockSkew { has_expired: true, .. },
            ) => describe_refusal(planned, *id, RefusalCause::Unavailable),
            Err(ClientError::Invalid(_)) => describe_refusal(planned, *id, RefusalCause::Rejected),
            Err(ClientError::Unavailable { .. }) => {
                (Outcome::Refused(RefusalCause::Unavailable), build_detail(planned, *id, Effect::Unknown))
            }
            Err(error) => {
                self.count_unanswered(match error {
                    // Its message has times, so each would be another cause.
                    ClientError::ClockSkew { group, .. } => {
                        format!("the clocks of the generator and of group {group} differ")
                    }
                    error => error.to_string(),
                });
                (Outcome::Unanswered, build_detail(planned, *id, Effect::Unknown))
            }
        }
    }

    fn build_record(&self, attempt: &Attempt, outcome: Outcome, detail: Detail) -> Operation {
        let PlannedOperation { class, intended_us, .. } = attempt.planned;
        let latency_us = self.get_time_us().saturating_sub(intended_us);
        Operation { class: Some(class), intended_us, send_lag_us: attempt.send_lag_us, latency_us, outcome, detail }
    }

    /// Looks up the updates that have no certified outcome, for at most `timeout`, and returns all records.
    ///
    /// They keep the outcome that the user saw. Their proven effect keeps them from hiding a duplicate execution.
    pub async fn finish_records(self: &Arc<Self>, timeout: Duration, progress: &ProgressBar) -> Result<OperationLog> {
        let (updates, deadline) = (std::mem::take(&mut self.lock_records().uncertified), Instant::now() + timeout);
        progress.set_length(updates.len() as u64);
        let resolve_update = |update: UncertifiedUpdate| {
            let this = self.clone();
            async move {
                let lookup = (Instant::now() < deadline)
                    .then(|| tokio::time::timeout_at(deadline.into(), this.look_up_update(&update)));
                let detail = if let Some(lookup) = lookup { lookup.await.ok().flatten() } else { None };
                let mut operation = update.record.clone();
                operation.detail = detail.unwrap_or(operation.detail);
                // The checker takes the reply time as the time at which the execution was observed.
                if operation.iter_executing_services().next().is_some() {
                    operation.latency_us = this.get_time_us() - operation.intended_us;
                }
                this.lock_records().log.push_operation(&operation);
                Ok(())
            }
        };
        run_concurrently(updates.into_iter().map(resolve_update), LOOKUP_CONCURRENCY, progress).await?;
        Ok(std::mem::take(&mut self.lock_records().log))
    }

    /// Returns the proven effect of `update`, or `None` if its group can no longer prove one.
    async fn look_up_update(&self, update: &UncertifiedUpdate) -> Option<Detail> {
        let Attempt { planned, id, .. } = &update.attempt;
        let key = self.deployment.user_keys.apply_key(planned.page.user, Clone::clone);
        loop {
            // Absence is proven only after the expiry.
            let remaining_ms = update.reference.expiry.get_ms_since(std::time::SystemTime::now().into());
            tokio::time::sleep(Duration::from_millis(remaining_ms)).await;
            match self.deployment.client.lookup(&key, update.group, update.reference).await.map(|reply| reply.outcome) {
                Ok(RequestOutcome::Completed(outcome)) => {
                    return Some(self.deployment.interpret_outcome(planned, *id, &outcome, 0).1);
                }
                Ok(RequestOutcome::Expired | RequestOutcome::Moved(_)) => {
                    return Some(build_detail(planned, *id, Effect::NotApplied));
                }
                Ok(RequestOutcome::Unknown(ssc_types::UnknownReason::RetentionPassed)) => return None,
                Ok(_) | Err(_) => tokio::time::sleep(LOOKUP_RETRY_DELAY).await,
            }
        }
    }
}
