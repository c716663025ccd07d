//! The calls of one service to one endpoint: waiting, leasing and reporting.
//!
//! One lease and one report are in progress at a time, so both grow into batches under load. A call holds a permit from
//! its lease to its certified report, which bounds the memory. Large responses can wait for their report for longer than a lease
//! lasts. The leases of those that will be reported soon are renewed, and the other calls are left to other workers.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use ssc_client::{CertifiedOutcome, Client, ManagementError, ReplyError, SigningKey};
use ssc_types::{
    Attempt, AttemptResult, LeasedCall, MAX_ATTEMPT_CAUSE_BYTES, MAX_PAYLOAD_BYTES, MAX_WORKER_BATCH_LENGTH,
    MIN_PACED_REQUEST_BYTES, MovedLeases, ServiceName, WorkerCommand, WorkerRequest, codec,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};

use crate::Endpoint;
use crate::metrics::{EndpointMetrics, WorkerMetrics};

/// How long one request waits for calls, at f + 1 members.
pub const WAIT_DURATION: Duration = Duration::from_secs(5);
const ERROR_DELAY: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// Renewals keep a call from other workers for at most this many leases, and for half of its remaining time.
const MAX_HELD_LEASE_COUNT: u32 = 3;
/// The smallest report of each upload client. A report waits behind those of other services only if they have at most four times its size.
pub const MIN_UPLOAD_BYTES: [usize; 4] = [MIN_PACED_REQUEST_BYTES, 32 << 10, 128 << 10, 512 << 10];

/// What all queues of a worker share. The clients are siblings, because only `waiting_client` is never idle.
pub struct Connection {
    pub client: Client,
    pub waiting_client: Client,
    /// One for each size class. A connection delivers in order, so a report shares one only with reports of a similar size.
    pub upload_clients: Vec<Client>,
    pub key: SigningKey,
    pub metrics: WorkerMetrics,
    pub print_warning: Box<dyn Fn(&str) + Send + Sync>,
}

impl Connection {
    fn select_report_client(&self, report_bytes: usize) -> &Client {
        let index = MIN_UPLOAD_BYTES.iter().rposition(|min_bytes| report_bytes >= *min_bytes);
        index.map_or(&self.client, |index| &self.upload_clients[index])
    }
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
    /// No renewal lasts beyond this time.
    renewal_deadline: Instant,
    /// When the call has timed out, unless its group has stalled.
    timeout_time: Instant,
    _permit: OwnedSemaphorePermit,
}

/// Returns the next report and its size, and moves its attempts to the front of `pending`. It takes each attempt that still fits, so
/// a small one does not wait for the large responses before it.
fn select_report(pending: &mut Vec<FinishedAttempt>) -> (Vec<Attempt>, usize) {
    // The length of the list takes at most 2 bytes.
    let (mut attempts, mut report_bytes) = (Vec::new(), 2);
    let selected = Vec::from_iter(pending.extract_if(.., |FinishedAttempt { attempt, .. }| {
        let next_bytes = report_bytes + codec::compute_encoded_size(attempt);
        let is_selected = next_bytes <= MAX_PAYLOAD_BYTES && attempts.len() < MAX_WORKER_BATCH_LENGTH;
        if is_selected {
            attempts.push(attempt.clone());
            report_bytes = next_bytes;
        }
        is_selected
    }));
    pending.splice(..0, selected);
    (attempts, report_bytes)
}

/// Returns the attempts that renew leases of `lease_duration` in `pending`, once one has lasted for half of that. An
/// [`AttemptResult::Retry`] does that, because the group accepts a response under any lease.
///
/// It skips the first `reported_count`, and each response that reports of `report_duration` would not deliver by its deadline.
fn build_renewals(
    pending: &mut [FinishedAttempt],
    reported_count: usize,
    now: Instant,
    [lease_duration, report_duration]: [Duration; 2],
) -> Vec<Attempt> {
    let mut queued_bytes = 0;
    let is_renewable = |(index, finished): &(usize, &mut FinishedAttempt)| {
        queued_bytes += codec::compute_encoded_size(&finished.attempt);
        let report_time = now + report_duration * queued_bytes.div_ceil(MAX_PAYLOAD_BYTES) as u32;
        *index >= reported_count
            && matches!(finished.attempt.result, AttemptResult::Response(_))
            && report_time.max(finished.lease_time + lease_duration) < finished.renewal_deadline
    };
    let renewable = Vec::from_iter(pending.iter_mut().enumerate().filter(is_renewable).map(|(_, finished)| finished));
    if renewable.iter().all(|finished| now - finished.lease_time < lease_duration / 2) {
        return Vec::new();
    }
    // Younger leases join, so that few reports are renewals.
    let due = renewable.into_iter().filter(|finished| now - finished.lease_time >= lease_duration / 4);
    let build_renewal = |finished: &mut FinishedAttempt| {
        finished.lease_time = now;
        let delay_ms = lease_duration.min(finished.renewal_deadline - now).as_millis() as u32;
        Attempt {
            result: AttemptResult::Retry { delay_ms, cause: "its response waits for a report".into() },
            ..finished.attempt
        }
    };
    due.take(MAX_WORKER_BATCH_LENGTH).map(build_renewal).collect()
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
            let (reply_time, max_held_duration) =
                (Instant::now(), MAX_HELD_LEASE_COUNT * self.endpoint.get_lease_duration());
            let finish_attempt = move |attempt, remaining_duration: Duration, permit| FinishedAttempt {
                attempt,
                lease_time,
                renewal_deadline: lease_time + max_held_duration.min(remaining_duration / 2),
                timeout_time: reply_time + remaining_duration,
                _permit: permit,
            };
            for (attempt, permit) in unsent_attempts.into_iter().zip(std::iter::from_fn(|| permits.split(1))) {
                self.metrics.leased_call_count.inc();
                _ = attempts.send(finish_attempt(attempt, max_held_duration, permit));
            }
            expects_calls = calls.len() >= max_count.min(2) as usize;
            for (call, permit) in calls.into_iter().zip(std::iter::from_fn(|| permits.split(1))) {
                self.metrics.leased_call_count.inc();
                let (queue, attempts) = (self.clone(), attempts.clone());
                tokio::spawn(async move {
                    let remaining_duration = Duration::from_millis(call.remaining_ms);
                    _ = attempts.send(finish_attempt(queue.run_attempt(call).await, remaining_duration, permit));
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
        let (mut pending, mut report_duration) = (Vec::new(), Duration::ZERO);
        while !pending.is_empty() || receiver.recv_many(&mut pending, MAX_WORKER_BATCH_LENGTH).await > 0 {
            pending.extend(std::iter::from_fn(|| receiver.try_recv().ok()));
            let now = Instant::now();
            // The responses of calls that have timed out get the remaining room of one report, so they delay no later call for long.
            let has_timed_out = |finished: &FinishedAttempt| {
                finished.timeout_time <= now && matches!(finished.attempt.result, AttemptResult::Response(_))
            };
            pending.sort_by_key(has_timed_out);
            let (attempts, report_bytes) = select_report(&mut pending);
            let attempt_count = attempts.len();
            let durations = [self.endpoint.get_lease_duration(), report_duration];
            let renewals = build_renewals(&mut pending, attempt_count, now, durations);
            if !renewals.is_empty() {
                // An error costs at most further attempts of these calls.
                _ = self.send_report(&self.connection.client, renewals).await;
            }
            let (start_time, client) = (Instant::now(), self.connection.select_report_client(report_bytes));
            // A report can be repeated, and a rejected one would be rejected again.
            if !matches!(self.send_report(client, attempts).await, Err(ManagementError::Client(_))) {
                let previous_count = pending.len();
                pending.drain(..attempt_count);
                pending.retain(|finished| !has_timed_out(finished));
                self.metrics.leased_call_count.dec_by((previous_count - pending.len()) as i64);
            }
            report_duration = start_time.elapsed();
        }
    }

    async fn send_report(&self, client: &Client, attempts: Vec<Attempt>) -> Result<(), ManagementError> {
        self.run_command(client, WorkerCommand::Report(attempts), |outcome| outcome.decode_reply()).await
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

    fn build_finished_attempt(index: u8, size_bytes: usize, lease_time: Instant, deadline: Instant) -> FinishedAttempt {
        let result = AttemptResult::Response(vec![0; size_bytes].into());
        FinishedAttempt {
            attempt: Attempt { id: ExternalCallId([index; 16]), lease_number: 1, result },
            lease_time,
            renewal_deadline: deadline,
            timeout_time: deadline,
            _permit: Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap(),
        }
    }

    #[test]
    fn report_takes_the_oldest_attempts_and_the_later_ones_that_fit() {
        let (sizes, now) = ([500_000, 500_000, 500_000, 10, 900_000, 10], Instant::now());
        let mut pending =
            Vec::from_iter((0..).zip(sizes).map(|(index, size)| build_finished_attempt(index, size, now, now)));
        for expected_indices in [&[0, 1, 3, 5][..], &[2], &[4]] {
            let attempts = select_report(&mut pending).0;
            assert_eq!(Vec::from_iter(attempts.iter().map(|attempt| attempt.id.0[0])), expected_indices);
            assert!(pending.drain(..attempts.len()).map(|finished| finished.attempt).eq(attempts));
        }
    }

    /// The expected failure of etch-1.
    #[test]
    #[should_panic(expected = "shares the connections of the largest responses")]
    fn burst_of_small_responses_stays_below_the_largest_size_class() {
        let now = Instant::now();
        let mut pending = Vec::from_iter((0..200).map(|index| build_finished_attempt(index, 12_000, now, now)));
        let report_bytes = select_report(&mut pending).1;
        assert!(
            MIN_UPLOAD_BYTES.iter().any(|min_bytes| report_bytes < *min_bytes),
            "a report of {report_bytes} bytes shares the connections of the largest responses"
        );
    }

    #[test]
    fn only_responses_that_will_be_reported_by_their_deadline_are_renewed_and_not_beyond_it() {
        let (lease_time, lease_duration) = (Instant::now(), Duration::from_secs(13));
        // The deadline, the duration of a report and the age, and the number and the delay of the renewals.
        for (deadline_s, report_ms, age_s, expected_count, expected_delay_ms) in
            [(39, 100, 7, 98, 13_000), (39, 100, 6, 0, 0), (18, 2000, 7, 8, 11_000), (13, 100, 7, 0, 0)]
        {
            let renewal_deadline = lease_time + Duration::from_secs(deadline_s);
            let build_attempt = |index| build_finished_attempt(index, 500_000, lease_time, renewal_deadline);
            let (mut pending, now) =
                (Vec::from_iter((0..100).map(build_attempt)), lease_time + Duration::from_secs(age_s));
            let durations = [lease_duration, Duration::from_millis(report_ms)];
            let renewals = build_renewals(&mut pending, 2, now, durations);
            assert!(
                renewals.iter().map(|renewal| renewal.id.0[0]).eq(2..2 + expected_count),
                "{deadline_s} s: {renewals:?}"
            );
            let has_delay = |renewal: &Attempt| matches!(renewal.result, AttemptResult::Retry { delay_ms, .. } if delay_ms == expected_delay_ms);
            assert!(renewals.iter().all(has_delay) && build_renewals(&mut pending, 2, now, durations).is_empty());
        }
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
