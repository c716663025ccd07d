//! An I/O thread with a fixed cost per operation, in simulated time.

use proptest::prelude::*;
use ssc_types::{Action, GroupId, Timestamp};

use super::*;
use crate::build_call;
use crate::request::generate_nonce;
use crate::responder::{Mailbox, Responder};
use crate::session::Responders;

struct SimulatedThread {
    queue: AdmissionQueue,
    request: PreparedRequest,
    mailbox: Arc<Mailbox>,
    now: Instant,
}

impl SimulatedThread {
    fn new(settings: ClientSettings) -> Self {
        let cluster = ssc_crypto::deal_cluster(&[1], |_| "127.0.0.1:1".into(), [1; 32]).0.cluster;
        let action = Action::Query(build_call("dev/counter", "get", &()).unwrap());
        Self {
            queue: AdmissionQueue::new(
                Capacity::new(settings.max_pending_bytes),
                settings.into(),
                Waker::noop().clone(),
            ),
            request: PreparedRequest::new(cluster, GroupId(0), None, action, generate_nonce(), Timestamp(0)),
            mailbox: Arc::default(),
            now: Instant::now(),
        }
    }

    fn push_submissions(&mut self, count: usize) {
        for _ in 0..count {
            self.queue.push_submission(Submission {
                request: self.request.clone(),
                signer: None,
                responder: Responder::for_mailbox(self.mailbox.clone(), 0),
                responders: Responders::default(),
                deadline: self.now + self.queue.settings.timeout,
                permit: None,
            });
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(16))]

    #[test]
    fn overloaded_thread_stays_busy_with_a_bounded_backlog(overload_factor in 2..6usize, cost_us in 4..100u64) {
        let mut thread = SimulatedThread::new(ClientSettings { fail_fast: true, ..Default::default() });
        let round_duration = Duration::from_micros(cost_us) * MAX_ROUND_ADMISSION_COUNT as u32;
        let arrival_count = overload_factor * MAX_ROUND_ADMISSION_COUNT;
        let max_length = arrival_count * (MAX_BACKLOG_DURATION.div_duration_f64(round_duration) as usize + 3);
        for _ in 0..200 {
            if !thread.queue.is_saturated(thread.now) {
                thread.push_submissions(arrival_count);
            }
            prop_assert!(thread.queue.submissions.len() <= max_length);
            prop_assert_eq!(thread.queue.admit_submissions(thread.now, false).len(), MAX_ROUND_ADMISSION_COUNT);
            thread.now += round_duration;
        }
    }

    #[test]
    fn lasting_overload_starts_operations_that_have_not_expired(overload_factor in 2..6usize, permit_count in 1..20usize) {
        let settings = ClientSettings { max_pending_bytes: permit_count * PERMIT_BYTES, ..Default::default() };
        let mut thread = SimulatedThread::new(settings.clone());
        // Each operation holds its permit for one second.
        for _ in 0..300 {
            thread.push_submissions(overload_factor * permit_count);
            thread.queue.remove_expired(thread.now);
            let admitted = thread.queue.admit_submissions(thread.now, false);
            prop_assert_eq!(admitted.len(), permit_count);
            let min_deadline = thread.now + settings.timeout - settings.request_lifetime;
            prop_assert!(admitted.iter().all(|submission| submission.deadline >= min_deadline));
            prop_assert!(thread.queue.submissions.len() <= 60 * overload_factor * permit_count);
            thread.now += Duration::from_secs(1);
        }
    }
}

#[test]
fn burst_after_a_pause_is_no_overload() {
    let mut thread = SimulatedThread::new(ClientSettings { fail_fast: true, ..Default::default() });
    for _ in 0..2 {
        thread.now += 10 * MAX_BACKLOG_DURATION;
        thread.push_submissions(10 * MAX_ROUND_ADMISSION_COUNT);
        while !thread.queue.admit_submissions(thread.now, false).is_empty() {
            thread.now += Duration::from_millis(8);
            assert!(!thread.queue.is_saturated(thread.now));
        }
    }
}

#[test]
fn unread_replies_slow_down_new_operations_without_stopping_them() {
    let mut thread = SimulatedThread::new(ClientSettings::default());
    thread.push_submissions(MAX_ROUND_ADMISSION_COUNT);
    assert_eq!(thread.queue.admit_submissions(thread.now, true).len(), MIN_ROUND_ADMISSION_COUNT);
    assert!(thread.queue.has_backlog());
}
