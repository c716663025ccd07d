//! Steps of the wall clocks, and outages.

use ssc_execution::{Payload, TimeQuality};
use ssc_types::*;

use crate::harness::*;
use crate::identity::{build_delegated, build_terms, submit_keyed};

const GROUP: GroupId = GroupId(0);
const MINUTE_MS: i64 = 60_000;
const DAY_MS: i64 = 1440 * MINUTE_MS;
const HEARTBEAT_INTERVAL_MS: i64 = 10_000;
const STEPS_MS: [i64; 4] = [2 * MINUTE_MS, 20 * MINUTE_MS, 2 * DAY_MS, 3650 * DAY_MS];

/// A group with heartbeats, in which one request and one update with an idempotency key have run.
struct Fixture {
    cluster: Cluster,
    service: String,
    first_request: (Request, RequestOutcome),
}

impl Fixture {
    fn new() -> Self {
        let mut cluster = Cluster::new(1, build_limits());
        cluster.time = Timestamp(1_800_000_000_000);
        cluster.groups[0].replica.time_quality = TimeQuality::Plausible;
        let service = cluster.find_name(0, "dev/clock");
        cluster.deploy_services(std::slice::from_ref(&service), TEST_SERVICE, ());
        let request = cluster.build_request(Some(USER), Action::Update(build_call(&service, "append", ("first",))));
        let outcome = cluster.run_request(GROUP, &request);
        let mut fixture = Self { cluster, service, first_request: (request, outcome) };
        fixture.assert_single_execution_of_key();
        fixture
    }

    fn step_clock(&mut self, offset_ms: i64, quality: TimeQuality) {
        self.cluster.time = self.cluster.time.add_offset_ms(offset_ms);
        self.cluster.groups[0].replica.time_quality = quality;
        self.cluster.run_block(0, None);
        self.cluster.run_block(0, Some(Payload::default()));
    }

    fn serve_for(&mut self, duration_ms: i64) {
        for _ in 0..duration_ms / HEARTBEAT_INTERVAL_MS {
            self.cluster.time = self.cluster.time.add_offset_ms(HEARTBEAT_INTERVAL_MS);
            self.cluster.run_block(0, Some(Payload::default()));
        }
    }

    /// Returns an update from a client whose clock differs from that of the replicas by `offset_ms`.
    fn build_append(&mut self, line: &str, offset_ms: i64) -> Request {
        let request =
            self.cluster.build_request(Some(USER), Action::Update(build_call(&self.service, "append", (line,))));
        Request { expiry: request.expiry.add_offset_ms(offset_ms), ..request }
    }

    fn run_append(&mut self, line: &str, offset_ms: i64) -> (Request, RequestOutcome) {
        let request = self.build_append(line, offset_ms);
        let outcome = self.cluster.run_request(GROUP, &request);
        (request, outcome)
    }

    fn set_timer(&mut self, delay_ms: i64) {
        decode_reply::<serde::de::IgnoredAny>(&self.cluster.run_update(&self.service, "set_timers", (delay_ms, false)));
    }

    fn count_lines(&mut self, line: &str) -> usize {
        self.cluster.list_lines(&self.service).iter().filter(|other| *other == line).count()
    }

    fn read_service_time_ms(&mut self) -> u64 {
        self.cluster.read_service_time_ms(&self.service)
    }

    fn get_clock_status(&self) -> ClockStatus {
        self.cluster.groups[0].replica.executor.get_clock_status()
    }

    #[track_caller]
    fn assert_same_outcome(&mut self, (request, expected): &(Request, RequestOutcome)) {
        assert_eq!(self.cluster.run_request(GROUP, request), *expected);
    }

    #[track_caller]
    fn assert_single_execution_of_key(&mut self) {
        let id = submit_keyed(&mut self.cluster, USER, "key", &build_call(&self.service, "append", ("keyed",)));
        assert_eq!(self.cluster.wait_for_reply::<u64>(id), 2);
    }
}

#[test]
fn delegation_expires_by_a_forward_step_that_block_time_ignores() {
    let mut fixture = Fixture::new();
    let terms = build_terms(&fixture.cluster, USER);
    let longer_terms = DelegationTerms { expiry: terms.expiry.add_offset_ms(DAY_MS), ..terms.clone() };
    let update = Action::Update(build_call(&fixture.service, "append", ("device",)));
    let query = Action::Query(build_call(&fixture.service, "list_lines", ()));
    let [expired_update, expired_query, valid_update] = [(&terms, &update), (&terms, &query), (&longer_terms, &update)]
        .map(|(terms, action)| build_delegated(&mut fixture.cluster, terms, action.clone()));
    fixture.step_clock(DAY_MS, TimeQuality::SteppedForward);
    for request in [&expired_update, &expired_query] {
        assert_eq!(expect_rejection(&fixture.cluster.run_request(GROUP, request)), RejectionReason::NotAuthorized);
    }
    decode_reply::<u64>(&fixture.cluster.run_request(GROUP, &valid_update));
    fixture.step_clock(-DAY_MS, TimeQuality::Plausible);
    assert_eq!(expect_rejection(&fixture.cluster.run_request(GROUP, &expired_update)), RejectionReason::NotAuthorized);
    assert_eq!(fixture.count_lines("device"), 1);
    fixture.cluster.finish_test();
}

#[test]
fn corrected_forward_step_repeats_nothing_and_freezes_no_timer() {
    for (step_ms, duration_ms) in
        STEPS_MS.into_iter().flat_map(|step_ms| [(step_ms, 10_000), (step_ms, 40 * MINUTE_MS)])
    {
        let mut fixture = Fixture::new();
        fixture.step_clock(step_ms, TimeQuality::Plausible);
        fixture.assert_single_execution_of_key();
        fixture.serve_for(duration_ms);
        let stepped_request = fixture.run_append("stepped", 0);
        let expired_request = fixture.run_append("expired", -step_ms);
        let looked_up = fixture.build_append("expired", -step_ms);
        let lookup = fixture.cluster.build_request(Some(USER), Action::Lookup(looked_up.compute_reference()));
        assert_eq!(fixture.cluster.run_request(GROUP, &lookup), RequestOutcome::Expired);
        assert_eq!(expired_request.1, RequestOutcome::Expired);
        fixture.set_timer(5000);

        fixture.step_clock(-step_ms, TimeQuality::Plausible);
        let status = fixture.get_clock_status();
        assert_eq!((status.block_time_offset_ms, status.recent_step_ms), (0, -step_ms));
        for request in [&stepped_request, &expired_request, &(looked_up, RequestOutcome::Expired)] {
            fixture.assert_same_outcome(request);
        }
        fixture.assert_single_execution_of_key();
        fixture.run_append("corrected", 0);
        fixture.serve_for(10_000);
        assert_eq!(["stepped", "expired", "corrected", "timer"].map(|line| fixture.count_lines(line)), [1, 0, 1, 1]);
        fixture.cluster.finish_test();
    }
}

#[test]
fn time_of_services_never_decreases_and_converges_after_a_correction() {
    let mut fixture = Fixture::new();
    fixture.step_clock(2 * MINUTE_MS, TimeQuality::Plausible);
    let stepped_time_ms = fixture.read_service_time_ms();
    fixture.step_clock(-2 * MINUTE_MS, TimeQuality::Plausible);
    assert!(fixture.read_service_time_ms() > stepped_time_ms);
    let Fixture { cluster, service, .. } = &mut fixture;
    // The method asserts that its time has advanced by the duration of the sleep.
    assert_eq!(cluster.call_update::<u64>(service, "append_after_sleep", ("slept", 200)), 3);
    for (deadline_ms, is_in_time) in [(stepped_time_ms, false), (stepped_time_ms + 10_000, true)] {
        let result: Result<u64, ssc_sdk::CallError> =
            cluster.call_update(service, "append_before", (&service, deadline_ms));
        assert_eq!(result.is_ok(), is_in_time, "{result:?}");
    }
    fixture.serve_for(33 * MINUTE_MS);
    assert_eq!(fixture.read_service_time_ms(), fixture.cluster.time.0);
}

#[test]
fn backward_step_after_an_outage_does_not_advance_timers_by_the_outage_again() {
    let mut fixture = Fixture::new();
    fixture.step_clock(2 * DAY_MS, TimeQuality::Plausible);
    fixture.set_timer(DAY_MS);
    fixture.step_clock(-2 * DAY_MS, TimeQuality::Plausible);
    fixture.step_clock(2 * DAY_MS, TimeQuality::Plausible);
    assert_eq!(fixture.count_lines("timer"), 0);
}

#[test]
fn request_from_a_step_does_not_run_again_when_its_time_arrives() {
    let mut fixture = Fixture::new();
    fixture.step_clock(180 * MINUTE_MS, TimeQuality::Plausible);
    let stepped_request = fixture.run_append("stepped", 0);
    fixture.step_clock(-180 * MINUTE_MS, TimeQuality::Plausible);
    fixture.serve_for(180 * MINUTE_MS);
    fixture.assert_same_outcome(&stepped_request);
    fixture.run_append("new", 0);
    assert_eq!(["stepped", "new"].map(|line| fixture.count_lines(line)), [1, 1]);
    assert_eq!(fixture.get_clock_status().recent_step_ms, 0);
}

#[test]
fn detected_and_backward_steps_serve_correct_clients_and_fire_only_due_timers() {
    let build_steps = |step_ms: i64| [(step_ms, TimeQuality::SteppedForward), (-step_ms, TimeQuality::Plausible)];
    for (step_ms, quality) in STEPS_MS.into_iter().flat_map(build_steps) {
        let mut fixture = Fixture::new();
        [5000, MINUTE_MS].into_iter().for_each(|delay_ms| fixture.set_timer(delay_ms));
        fixture.step_clock(step_ms, quality);
        assert_eq!(fixture.get_clock_status().recent_step_ms, step_ms);
        fixture.serve_for(20_000);
        assert_eq!(decode_reply::<u64>(&fixture.run_append("during", -step_ms).1), 5, "two timers have appended");
        fixture.step_clock(-step_ms, TimeQuality::Plausible);
        fixture.assert_same_outcome(&fixture.first_request.clone());
        fixture.assert_single_execution_of_key();
        assert_eq!((fixture.count_lines("timer"), fixture.get_clock_status().block_time_offset_ms), (1, 0));
        fixture.serve_for(40_000);
        assert_eq!(fixture.count_lines("timer"), 2);
        fixture.cluster.finish_test();
    }
}

#[test]
fn outage_fires_due_timers_and_does_not_count_against_retention() {
    let mut fixture = Fixture::new();
    fixture.set_timer(DAY_MS);
    let unsent_request = (fixture.build_append("unsent", 0), RequestOutcome::Expired);
    fixture.step_clock(2 * DAY_MS, TimeQuality::Plausible);
    assert_eq!((fixture.count_lines("timer"), fixture.get_clock_status().recent_step_ms), (1, 0));
    let (later_request, _) = fixture.run_append("later", 0);
    fixture.serve_for(5 * MINUTE_MS);
    fixture.assert_same_outcome(&fixture.first_request.clone());
    fixture.assert_same_outcome(&unsent_request);
    (0..10).for_each(|_| _ = fixture.run_append("unflushed", 0));

    let next_block_time = fixture.cluster.groups[0].replica.executor.get_next_block_time();
    assert!(next_block_time.unwrap() > fixture.cluster.time, "the state tree schedules its work in served time");

    let forgotten = RequestOutcome::Unknown(UnknownReason::RetentionPassed);
    for duration_ms in [MINUTE_MS, 120 * MINUTE_MS] {
        fixture.serve_for(duration_ms);
        assert_eq!(fixture.cluster.run_request(GROUP, &fixture.first_request.0), forgotten);
        assert_ne!(fixture.cluster.run_request(GROUP, &later_request), RequestOutcome::Expired);
        fixture.assert_single_execution_of_key();
    }
    fixture.cluster.finish_test();
}

#[test]
fn block_time_converges_to_a_permanent_step_without_accepting_a_forgotten_request() {
    for (step_ms, quality) in [(2 * DAY_MS, TimeQuality::SteppedForward), (-20 * MINUTE_MS, TimeQuality::Plausible)] {
        let mut fixture = Fixture::new();
        fixture.serve_for(20 * MINUTE_MS);
        fixture.step_clock(step_ms, quality);
        assert_eq!(fixture.get_clock_status().block_time_offset_ms, -step_ms);
        let outcome = fixture.cluster.run_request(GROUP, &fixture.first_request.0);
        assert_eq!(outcome, RequestOutcome::Unknown(UnknownReason::RetentionPassed));
        fixture.serve_for(61 * MINUTE_MS);
        assert_eq!(fixture.get_clock_status().block_time_offset_ms, 0);
        fixture.assert_single_execution_of_key();
    }
}
