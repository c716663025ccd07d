//! The outstanding operations of one thread of the generator.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::{FuturesUnordered, StreamExt};
use slab::Slab;
use ssc_client::{ClientError, Completion, Hops, PreparedRequest, RequestQueue};

use super::{Attempt, Counts, Generator, MAX_LOOKUP_COUNT, UncertifiedUpdate};
use crate::beryl::operations::build_detail;
use crate::history::{Effect, OperationLog, Outcome};
use crate::schedule::PlannedOperation;

/// A declined request is sent again after each of these delays, which leave time to meet the latency objective.
const RESEND_DELAYS_US: [u64; 3] = [20_000, 40_000, 80_000];
/// After a request was given up, others to its group are not resent for this long, so overload is not amplified.
const RESEND_PAUSE_US: u64 = 250_000;

/// Waits for the next hop of an operation. The flag tells whether it follows its service.
type HopFuture<'a> = BoxFuture<'a, (Completion<usize>, Box<Hops>, bool)>;

struct OutstandingOperation {
    attempt: Attempt,
    /// How often the current request was sent again.
    resend_count: usize,
    hops: Option<Box<Hops>>,
}

/// Sends operations and records their outcomes. Dropping it records the outstanding ones as unanswered.
pub struct Sender<'a> {
    generator: &'a Generator,
    outstanding: Slab<OutstandingOperation>,
    /// The requests, each with its key in `outstanding`.
    requests: RequestQueue<usize>,
    /// For each resend delay, the declined requests in the order of their resend times.
    declined: [VecDeque<(u64, PreparedRequest, usize)>; RESEND_DELAYS_US.len()],
    /// The operations whose service has moved.
    moved: FuturesUnordered<HopFuture<'a>>,
    log: OperationLog,
    /// The operations that are not in the counts of the generator yet.
    counts: Counts,
}

impl<'a> Sender<'a> {
    pub fn new(generator: &'a Generator) -> Self {
        Self {
            generator,
            outstanding: Slab::new(),
            requests: RequestQueue::new(generator.client.clone()),
            declined: Default::default(),
            moved: FuturesUnordered::new(),
            log: OperationLog::default(),
            counts: Counts::default(),
        }
    }

    pub fn get_outstanding_count(&self) -> usize {
        self.outstanding.len()
    }

    /// Signs `operations` and sends them together. The send lag of each includes the time to sign all.
    pub fn start_operations(&mut self, operations: impl Iterator<Item = PlannedOperation>) {
        let generator = self.generator;
        let keys = Vec::from_iter(operations.map(|planned| {
            let attempt = Attempt { id: generator.ids.issue_id(planned.payload_bytes), planned, send_lag_us: 0 };
            self.outstanding.insert(OutstandingOperation { attempt, resend_count: 0, hops: None })
        }));
        for &key in &keys {
            self.requests.push_request(generator.prepare_request(&self.outstanding[key].attempt), key);
        }
        self.counts.started_count += keys.len() as u64;
        let now_us = generator.get_time_us();
        for key in keys {
            let attempt = &mut self.outstanding[key].attempt;
            attempt.send_lag_us = now_us - attempt.planned.intended_us;
        }
        // The checker requires a read to see all that was acknowledged before its recorded send time, so that time must
        // not be later than the real one.
        self.requests.flush_requests();
    }

    /// Returns the time after the start at which [`Self::poll_operations`] resends the next request.
    pub fn get_resend_time(&self) -> Option<Duration> {
        self.declined.iter().filter_map(|requests| Some(Duration::from_micros(requests.front()?.0))).min()
    }

    /// Resends the requests that are due, and ends at most `max_count` operations. Returns whether more may be ready.
    pub fn poll_operations(&mut self, context: &mut Context<'_>, max_count: u64) -> bool {
        let now_us = self.generator.get_time_us();
        for requests in &mut self.declined {
            let due_count = requests.iter().take_while(|(time_us, ..)| *time_us <= now_us).count();
            requests.drain(..due_count).for_each(|(_, request, key)| self.requests.push_request(request, key));
        }
        let mut has_more = true;
        while has_more && self.counts.ended_count < max_count {
            has_more = self.poll_moved_operation(context) || self.poll_request(context);
        }
        if self.counts != Counts::default() {
            self.generator.lock_records().counts.add_counts(std::mem::take(&mut self.counts));
        }
        has_more
    }

    /// Returns whether it has handled a result.
    fn poll_request(&mut self, context: &mut Context<'_>) -> bool {
        let Poll::Ready(Some(completion)) = self.requests.poll_completion(context) else { return false };
        match completion.result {
            Err(ClientError::Unavailable { .. }) => self.handle_decline(completion),
            Err(ClientError::Moved { .. }) => {
                let mut hops = self.outstanding[completion.value].hops.take().unwrap_or_default();
                let client = &self.generator.client;
                self.moved.push(Box::pin(async move {
                    let should_follow = client.wait_for_next_hop(&mut hops).await;
                    (completion, hops, should_follow)
                }));
            }
            _ => self.record_operation(completion),
        }
        true
    }

    /// Returns whether it has continued an operation.
    fn poll_moved_operation(&mut self, context: &mut Context<'_>) -> bool {
        if self.moved.is_empty() {
            return false;
        }
        let Poll::Ready(Some((completion, hops, should_follow))) = self.moved.poll_next_unpin(context) else {
            return false;
        };
        if should_follow {
            let operation = &mut self.outstanding[completion.value];
            (operation.hops, operation.resend_count) = (Some(hops), 0);
            self.requests.push_request(self.generator.prepare_request(&operation.attempt), completion.value);
        } else {
            self.record_operation(completion);
        }
        true
    }

    fn handle_decline(&mut self, completion: Completion<usize>) {
        let pause_end_us = &self.generator.resend_pause_ends_us[completion.request.get_group().to_index()];
        let (now_us, count) = (self.generator.get_time_us(), &mut self.outstanding[completion.value].resend_count);
        if *count < RESEND_DELAYS_US.len() && now_us >= pause_end_us.load(Ordering::Relaxed) {
            self.declined[*count].push_back((now_us + RESEND_DELAYS_US[*count], completion.request, completion.value));
            *count += 1;
        } else {
            pause_end_us.store(now_us + RESEND_PAUSE_US, Ordering::Relaxed);
            self.record_operation(completion);
        }
    }

    fn record_operation(&mut self, Completion { request, value: key, result }: Completion<usize>) {
        let attempt = self.outstanding.remove(key).attempt;
        let (outcome, detail) = self.generator.interpret_result(&attempt, &result);
        let record = self.generator.build_record(&attempt, outcome, detail);
        self.counts.ended_count += 1;
        self.counts.completed_count += u64::from(outcome == Outcome::Completed);
        self.counts.refused_count += u64::from(matches!(outcome, Outcome::Refused(_)));
        if matches!(
            result,
            Err(ClientError::Unavailable { .. }
                | ClientError::Unknown { .. }
                | ClientError::ClockSkew { has_expired: false, .. })
        ) && !attempt.planned.kind.is_read()
        {
            let (group, reference) = (request.get_group(), request.get_reference());
            let updates = &mut self.generator.lock_records().uncertified;
            if updates.len() < MAX_LOOKUP_COUNT {
                return updates.push(UncertifiedUpdate { attempt, record, group, reference });
            }
        }
        self.log.push_operation(&record);
    }
}

impl Drop for Sender<'_> {
    fn drop(&mut self) {
        for OutstandingOperation { attempt, .. } in self.outstanding.drain() {
            self.generator.count_unanswered("no result arrived within --drain-timeout-s".into());
            let detail = build_detail(&attempt.planned, attempt.id, Effect::Unknown);
            self.log.push_operation(&self.generator.build_record(&attempt, Outcome::Unanswered, detail));
        }
        self.generator.lock_records().log.append_log(std::mem::take(&mut self.log));
    }
}
