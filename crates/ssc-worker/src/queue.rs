//! The calls of one service to one endpoint: waiting, leasing and reporting.
//!
//! One lease and one report are in progress at a time, so both grow into batches under load. A call holds a permit from
//! its lease to its certified report, which bounds the memory. Large responses can wait for their report for longer than a lease
//! lasts, so their leases are renewed, and no worker sends those calls again.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use ssc_client::{CertifiedOutcome, Client, ManagementError, ReplyError, SigningKey};
use ssc_types::{
    Attempt, AttemptResult, LeasedCall, MAX_ATTEMPT_CAUSE_BYTES, MAX_PAYLOAD_BYTES, MAX_WORKER_BATCH_LENGTH,
    MovedLeases, ServiceName, WorkerCommand, WorkerRequest, codec,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};

use crate::Endpoint;
use crate::metrics::{EndpointMetrics, WorkerMetrics};

/// How long one request waits for calls, at f + 1 members.
pub const WAIT_DURATION: Duration = Duration::from_secs(5);
const ERROR_DELAY: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// What all queues of a worker share.
pub struct Connection {
    pub client: Client,
    pub waiting_client: Client,
    pub key: SigningKey,
    pub metrics: WorkerMetrics,
    pub print_warning: Box<dyn Fn(&str) + Send + Sync>,
}

#[derive(Clone, Copy)]
enum WarningKind {
    Cluster,
    Server,
}

pub struct CallQueue {
    connection: Arc<Connection>,
    endpoint: Arc<Endpoint>,
    service: ServiceName,
    metrics: EndpointMetrics,
    /// By [`WarningKind`].
    warning_times: Mutex<[Option<Instant>; 2]>,
}

struct FinishedAttempt {
    attempt: Attempt,
    /// When its lease was requested or last renewed.
    lease_time: Instant,
    _permit: OwnedSemaphorePermit,
}

/// Returns the calls of a lease, and the attempts to report for those whose requests have moved with their service.
fn decode_lease(outcome: &CertifiedOutcome) -> Result<(Vec<LeasedCall>, Vec<Attempt>), ReplyError> {
    match outcome.decode_reply::<MovedLeases>() {
        Ok(leases) => Ok((Vec::new(), leases.into_attempts().collect())),
        Err(_) => Ok((outcome.decode_reply()?, Vec::new())),
    }
}

impl CallQueue {
    pub fn new(connection: Arc<Connection>, endpoint: Arc<Endpoint>, service: ServiceName) -> Self {
        let metrics = connection.metrics.add_endpoint(&endpoint.name);
        Self { connection, endpoint, service, metrics, warning_times: Mutex::default() }
    }

    /// Returns once `is_stopping` is set and all its attempts are reported.
    pub async fn serve_calls(self: Arc<Self>, is_stopping: watch::Receiver<bool>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        tokio::join!(self.lease_calls(sender, is_stopping), self.report_attempts(receiver));
    }

    async fn lease_calls(
        self: &Arc<Self>,
        attempts: mpsc::UnboundedSender<FinishedAttempt>,
        mut is_stopping: watch::Receiver<bool>,
    ) {
        let (semaphore, mut expects_calls) = (Arc::new(Semaphore::new(self.endpoint.max_concurrency)), true);
        loop {
            let prepare_lease = async {
                if !expects_calls {
                    self.wait_for_calls().await;
                }
                semaphore.clone().acquire_owned().await.expect("the semaphore stays open")
            };
            // The request for a lease is never abandoned, because its calls would wait until it expires.
            let mut permits = tokio::select! {
                biased;
                _ = is_stopping.wait_for(|is_stopping| *is_stopping) => return,
                permit = prepare_lease => permit,
            };
            let extra_count = semaphore.available_permits().min(MAX_WORKER_BATCH_LENGTH - 1) as u32;
            permits
                .merge(semaphore.clone().try_acquire_many_owned(extra_count).expect("only this loop acquires permits"));
            let (max_count, duration_ms) = (1 + extra_count, self.endpoint.get_lease_duration().as_millis() as u64);
            let (command, lease_time) = (WorkerCommand::Lease { max_count, duration_ms }, Instant::now());
            let (calls, unsent_attempts) =
                self.run_command(&self.connection.client, command, decode_lease).await.unwrap_or_default();
            for (attempt, permit) in unsent_attempts.into_iter().zip(std::iter::from_fn(|| permits.split(1))) {
                self.metrics.leased_call_count.inc();
                _ = attempts.send(FinishedAttempt { attempt, lease_time, _permit: permit });
            }
            expects_calls = calls.len() >= max_count.min(2) as usize;
            for (call, permit) in calls.into_iter().zip(std::iter::from_fn(|| permits.split(1))) {
                self.metrics.leased_call_count.inc();
                let (queue, attempts) = (self.clone(), attempts.clone());
                tokio::spawn(async move {
                    let attempt = queue.run_attempt(call).await;
                    _ = attempts.send(FinishedAttempt { attempt, lease_time, _permit: permit });
                });
            }
        }
    }

    /// Returns once a call is available, or after an error, because a lease may still succeed.
    async fn wait_for_calls(&self) {
        let command = WorkerCommand::WaitForCalls(WAIT_DURATION.as_millis() as u64);
        while let Ok(false) =
            self.run_command(&self.connection.waiting_client, command.clone(), |outcome| outcome.decode_reply()).await
        {
        }
    }

    async fn run_attempt(&self, call: LeasedCall) -> Attempt {
        let start_time = Instant::now();
        let mut result = self.endpoint.send_call(&call).await;
        self.metrics.record_attempt(&result, start_time.elapsed());
        if let AttemptResult::Retry { cause, .. }
        | AttemptResult::InvalidRequest(cause)
        | AttemptResult::InvalidResponse(cause) = &mut result
        {
            *cause = cause[..cause.floor_char_boundary(MAX_ATTEMPT_CAUSE_BYTES)].into();
            let message = format_args!("attempt {} of the call {}: {cause}", call.lease_number, call.id);
            self.print_warning(WarningKind::Server, message);
        }
        Attempt { id: call.id, lease_number: call.lease_number, result }
    }

    async fn report_attempts(&self, mut receiver: mpsc::UnboundedReceiver<FinishedAttempt>) {
        let mut pending = Vec::new();
        while !pending.is_empty() || receiver.recv_many(&mut pending, MAX_WORKER_BATCH_LENGTH).await > 0 {
            pending.extend(std::iter::from_fn(|| receiver.try_recv().ok()));
            // The length of the list takes at most 2 bytes.
            let mut report_bytes = 2;
            let attempts =
                pending.iter().take(MAX_WORKER_BATCH_LENGTH).map(|finished| &finished.attempt).take_while(|attempt| {
                    report_bytes += codec::compute_encoded_size(attempt);
                    report_bytes <= MAX_PAYLOAD_BYTES
                });
            let attempts = Vec::from_iter(attempts.cloned());
            let attempt_count = attempts.len();
            self.renew_leases(&mut pending[attempt_count..]).await;
            // A report can be repeated, and a rejected one would be rejected again.
            if !matches!(self.send_report(attempts).await, Err(ManagementError::Client(_))) {
                pending.drain(..attempt_count);
                self.metrics.leased_call_count.dec_by(attempt_count as i64);
            }
        }
    }

    /// Renews the leases of the `waiting` responses once one has lasted for half of its duration. An [`AttemptResult::Retry`]
    /// does that, because the group accepts a response under any lease.
    async fn renew_leases(&self, waiting: &mut [FinishedAttempt]) {
        let (now, duration) = (Instant::now(), self.endpoint.get_lease_duration());
        let is_due = |finished: &FinishedAttempt, min_age| {
            now - finished.lease_time >= min_age && matches!(finished.attempt.result, AttemptResult::Response(_))
        };
        if !waiting.iter().any(|finished| is_due(finished, duration / 2)) {
            return;
        }
        // Younger leases join, so that few reports are renewals.
        let due = waiting.iter_mut().filter(|finished| is_due(finished, duration / 4)).take(MAX_WORKER_BATCH_LENGTH);
        let renewals = due.map(|finished| {
            finished.lease_time = now;
            let (delay_ms, cause) = (duration.as_millis() as u32, "its response waits for a report".into());
            Attempt { result: AttemptResult::Retry { delay_ms, cause }, ..finished.attempt }
        });
        // An error costs at most further attempts of these calls.
        _ = self.send_report(renewals.collect()).await;
    }

    async fn send_report(&self, attempts: Vec<Attempt>) -> Result<(), ManagementError> {
        self.run_command(&self.connection.client, WorkerCommand::Report(attempts), |outcome| outcome.decode_reply())
            .await
    }

    /// Returns the reply to `command`, or its error after a warning and a delay.
    async fn run_command<T>(
        &self,
        client: &Client,
        command: WorkerCommand,
        decode_reply: fn(&CertifiedOutcome) -> Result<T, ReplyError>,
    ) -> Result<T, ManagementError> {
        let request = WorkerRequest { service: self.service.clone(), endpoint: self.endpoint.name.clone(), command };
        let result =
            async { Ok(decode_reply(&client.run_worker_request(&self.connection.key, request).await?)?) }.await;
        if let Err(error) = &result {
            self.metrics.cluster_error_count.inc();
            self.print_warning(WarningKind::Cluster, format_args!("{error}"));
            tokio::time::sleep(ERROR_DELAY).await;
        }
        result
    }

    fn print_warning(&self, kind: WarningKind, message: std::fmt::Arguments) {
        let last_time = &mut self.warning_times.lock().expect("no holder of the lock panics")[kind as usize];
        if last_time.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
            *last_time = Some(Instant::now());
            (self.connection.print_warning)(&format!("endpoint {} of {}: {message}", self.endpoint.name, self.service));
        }
    }
}

#[cfg(test)]
mod tests {
    use ssc_types::{Bytes, CallOutcome, ExternalCallId, GroupId, Timestamp};

    use super::*;

    fn decode_value(value: &impl serde::Serialize) -> (Vec<LeasedCall>, Vec<Attempt>) {
        let outcome = CallOutcome::Replied(ssc_client::encode_cbor(value).unwrap());
        decode_lease(&CertifiedOutcome { outcome, group: GroupId(0), height: 1, time: Timestamp(0) }).unwrap()
    }

    #[test]
    fn moved_leases_are_reported_and_other_leases_are_sent() {
        let id = ExternalCallId([1; 16]);
        for call_count in 0..3 {
            let calls = vec![LeasedCall { id, lease_number: 2, remaining_ms: 9, request: Bytes::new() }; call_count];
            assert_eq!(decode_value(&calls), (calls, Vec::new()));
        }
        let (calls, attempts) = decode_value(&MovedLeases { leases: vec![(id, 2)] });
        assert!(calls.is_empty());
        assert!(matches!(
            attempts[..],
            [Attempt { lease_number: 2, result: AttemptResult::Retry { delay_ms: 0, .. }, .. }]
        ));
    }
}
