//! The controllers against a model of a group, in steps of 1 ms.

use std::collections::VecDeque;

use super::*;

const MILLISECOND: Duration = Duration::from_millis(1);
const REPORT_INTERVAL: Duration = Duration::from_millis(100);

struct Member {
    admission: Admission,
    /// The admission time and the cost of the requests of each step.
    queue: VecDeque<(MonotonicTime, u64)>,
    completed_cost_us: u64,
}

/// A batch, the time at which its oldest request was admitted, and its remaining work or its certification time.
struct ModelBatch<T> {
    /// `None` for the messages of other groups.
    member: Option<usize>,
    digest: Digest,
    cost_us: u64,
    admission_time: MonotonicTime,
    progress: T,
}

/// Batches share one CPU in FIFO order, and are certified `network_delay` after it has finished them.
struct Model {
    time: MonotonicTime,
    members: Vec<Member>,
    /// The estimated cost that the CPU finishes in a step.
    capacity_us: u64,
    network_delay: Duration,
    /// By this factor, the members that admit requests are faster than the slowest one of the quorum.
    ingress_speedup: u32,
    /// The cost of the messages that arrive from other groups in each step.
    message_cost_us: u64,
    /// The time for which the CPU has been busy since the last report of its utilization.
    busy_time: Duration,
    running: VecDeque<ModelBatch<u64>>,
    finished: VecDeque<ModelBatch<MonotonicTime>>,
}

#[derive(Debug, Default)]
struct Outcome {
    max_latency_ms: u128,
    /// The same for the messages of other groups.
    max_message_latency_ms: u128,
    declined_cost_us: u64,
    /// The completed cost in percent of the capacity, and the least share of a member in percent of the mean.
    goodput_percent: u64,
    min_share_percent: u64,
}

impl Model {
    fn new(capacity_us: u64, network_delay_ms: u32) -> Self {
        let create_member = |_| Member {
            admission: Admission::new(&ReplicaSettings::default(), 7),
            queue: VecDeque::new(),
            completed_cost_us: 0,
        };
        let mut model = Self {
            time: Duration::from_secs(10),
            members: (0..6).map(create_member).collect(),
            capacity_us,
            network_delay: network_delay_ms * MILLISECOND,
            ingress_speedup: 1,
            message_cost_us: 0,
            busy_time: Duration::ZERO,
            running: VecDeque::new(),
            finished: VecDeque::new(),
        };
        model.run_load(2000, capacity_us / 10);
        model
    }

    /// Offers `offered_us` of estimated cost in each of `duration_ms` steps.
    fn run_load(&mut self, duration_ms: u64, offered_us: u64) -> Outcome {
        let mut outcome = Outcome::default();
        self.members.iter_mut().for_each(|member| member.completed_cost_us = 0);
        for _ in 0..duration_ms {
            self.time += MILLISECOND;
            self.induct_messages();
            self.run_cpu();
            self.report_utilization();
            self.certify_batches(&mut outcome);
            (0..self.members.len()).for_each(|index| self.admit_requests(index, offered_us / 6, &mut outcome));
        }
        let costs = self.members.iter().map(|member| member.completed_cost_us);
        let total_us = costs.clone().sum::<u64>().max(1);
        outcome.goodput_percent = 100 * total_us / (duration_ms * self.capacity_us).max(1);
        outcome.min_share_percent = 600 * costs.min().unwrap() / total_us;
        outcome
    }

    fn induct_messages(&mut self) {
        if let cost_us @ 1.. = self.message_cost_us {
            let (digest, admission_time) = (Digest::default(), self.time);
            self.running.push_back(ModelBatch { member: None, digest, cost_us, admission_time, progress: cost_us });
        }
    }

    /// Reports are sent at commits, so there is none during a stall.
    fn report_utilization(&mut self) {
        if self.time.as_millis().is_multiple_of(REPORT_INTERVAL.as_millis()) && self.capacity_us > 0 {
            let utilization = std::mem::take(&mut self.busy_time).div_duration_f64(REPORT_INTERVAL);
            self.members.iter_mut().for_each(|member| member.admission.set_quorum_utilization(utilization));
        }
    }

    fn run_cpu(&mut self) {
        if self.running.is_empty() || self.capacity_us == 0 {
            return;
        }
        self.busy_time += MILLISECOND;
        let busy_time = MILLISECOND / self.ingress_speedup;
        self.members.iter_mut().for_each(|member| member.admission.observe_busy_time(busy_time));
        let mut remaining_us = self.capacity_us;
        while let Some(batch) = self.running.pop_front_if(|batch| batch.progress <= remaining_us) {
            let ModelBatch { member, digest, cost_us, admission_time, progress } = batch;
            remaining_us -= progress;
            let progress = self.time + self.network_delay;
            self.finished.push_back(ModelBatch { member, digest, cost_us, admission_time, progress });
        }
        self.running.front_mut().into_iter().for_each(|batch| batch.progress -= remaining_us);
    }

    fn certify_batches(&mut self, outcome: &mut Outcome) {
        while let Some(batch) = self.finished.pop_front_if(|batch| batch.progress <= self.time) {
            for Member { admission, queue, .. } in &mut self.members {
                admission.observe_block(self.time, batch.cost_us, queue.front().map(|entry| entry.0));
            }
            let latency_ms = (self.time - batch.admission_time).as_millis();
            let Some(member) = batch.member.map(|index| &mut self.members[index]) else {
                outcome.max_message_latency_ms = outcome.max_message_latency_ms.max(latency_ms);
                continue;
            };
            member.admission.remove_applied(self.time, |digest| *digest == batch.digest);
            member.completed_cost_us += batch.cost_us;
            outcome.max_latency_ms = outcome.max_latency_ms.max(latency_ms);
        }
    }

    fn admit_requests(&mut self, index: usize, offered_us: u64, outcome: &mut Outcome) {
        let (now, Member { admission, queue, .. }) = (self.time, &mut self.members[index]);
        let sum_costs = |queue: &VecDeque<(_, u64)>| queue.iter().map(|entry| entry.1).sum::<u64>();
        queue.push_back((now, offered_us));
        let is_excessive = sum_costs(queue) - offered_us >= admission.get_queue_cost_us(now);
        if let Some((_, cost_us)) = queue.pop_back_if(|_| is_excessive) {
            admission.observe_full_queue(now);
            outcome.declined_cost_us += cost_us;
        }
        let expiry_time = admission.get_expiry_time(now).unwrap_or_default();
        while let Some((_, cost_us)) = queue.pop_front_if(|entry| entry.0 < expiry_time) {
            admission.observe_expiry(now);
            outcome.declined_cost_us += cost_us;
        }
        let Some(&(admission_time, _)) = queue.front().filter(|_| admission.has_batch_capacity()) else { return };
        let is_due = admission.unapplied.last().is_none_or(|batch| now >= batch.send_time + 40 * MILLISECOND);
        if is_due || sum_costs(queue) >= admission.get_batch_cost_us() {
            let mut cost_us = 0;
            while let Some(entry) = queue.pop_front_if(|_| cost_us < admission.get_batch_cost_us()) {
                cost_us += entry.1;
            }
            let digest = Digest(blake3::hash(&now.as_nanos().to_le_bytes()).into());
            admission.insert_batch(now, BatchedRequests { digest, cost_us, size: 0 });
            let member = Some(index);
            self.running.push_back(ModelBatch { member, digest, cost_us, admission_time, progress: cost_us });
        }
    }
}

#[test]
fn overload_keeps_the_goodput_and_short_delays_whatever_the_error_of_the_estimate() {
    for capacity_us in [120, 300, 1200] {
        let mut model = Model::new(capacity_us, 2);
        let start = model.run_load(2000, 5 * capacity_us);
        assert!(start.max_latency_ms < 600 && start.goodput_percent >= 90, "{capacity_us}: {start:?}");
        for _ in 0..3 {
            let steady = model.run_load(10_000, 5 * capacity_us);
            assert!(steady.max_latency_ms < 250 && steady.goodput_percent >= 95, "{capacity_us}: {steady:?}");
            assert!(steady.min_share_percent >= 50, "{capacity_us}: {steady:?}");
        }
        model.run_load(1500, capacity_us * 8 / 10);
        let end = model.run_load(5000, capacity_us * 8 / 10);
        assert!(end.max_latency_ms < 100 && end.declined_cost_us == 0, "{capacity_us}: {end:?}");
        assert!(model.members.iter().all(|member| member.admission.get_queue_percent(model.time) == 100));
    }
}

#[test]
fn group_that_is_much_faster_than_the_estimate_reaches_its_capacity_and_declines_nothing_below_it() {
    for capacity_us in [2400, 6000, 12_000] {
        let (mut model, offered_us) = (Model::new(capacity_us, 20), capacity_us * 9 / 10);
        model.run_load(500, offered_us);
        let steady = model.run_load(3000, offered_us);
        assert!(steady.declined_cost_us == 0 && steady.max_latency_ms < 250, "{capacity_us}: {steady:?}");
        model.capacity_us = 0;
        let stall = model.run_load(250, offered_us);
        model.capacity_us = capacity_us;
        let recovery = model.run_load(2000, capacity_us * 7 / 10);
        assert_eq!((stall.declined_cost_us, recovery.declined_cost_us), (0, 0), "{capacity_us}");
        model.run_load(2000, 3 * capacity_us);
        let overload = model.run_load(3000, 3 * capacity_us);
        assert!(overload.goodput_percent >= 95 && overload.max_latency_ms < 350, "{capacity_us}: {overload:?}");
    }
}

#[test]
fn fast_members_do_not_queue_work_before_a_saturated_quorum() {
    for capacity_us in [120, 300, 1200] {
        let mut model = Model { ingress_speedup: 3, ..Model::new(capacity_us, 2) };
        let start = model.run_load(2000, 2 * capacity_us);
        assert!(start.max_latency_ms < 700 && start.goodput_percent >= 90, "{capacity_us}: {start:?}");
        let steady = model.run_load(5000, 2 * capacity_us);
        assert!(steady.max_latency_ms < 250 && steady.goodput_percent >= 95, "{capacity_us}: {steady:?}");
    }
}

#[test]
fn requests_get_only_the_time_that_the_messages_of_other_groups_leave() {
    for message_percent in [30, 60, 85] {
        let mut model = Model { message_cost_us: 3 * message_percent, ..Model::new(300, 2) };
        // A burst of messages would raise a base delay that ignored them.
        model.message_cost_us *= 3;
        model.run_load(200, 600);
        model.message_cost_us /= 3;
        model.run_load(5000, 600);
        let steady = model.run_load(5000, 600);
        assert!(steady.max_message_latency_ms < 200, "{message_percent}: {steady:?}");
        assert!(steady.goodput_percent + message_percent >= 95, "{message_percent}: {steady:?}");
    }
}

#[test]
fn backlog_of_a_stall_is_not_declined() {
    for (stall_ms, offered_us) in [(100, 270), (250, 270), (500, 240), (1000, 180)] {
        let mut model = Model::new(300, 2);
        model.run_load(1000, offered_us);
        model.capacity_us = 0;
        let stall = model.run_load(stall_ms, offered_us);
        model.capacity_us = 300;
        let recovery = model.run_load(3000, offered_us);
        assert_eq!((stall.declined_cost_us, recovery.declined_cost_us), (0, 0), "{stall_ms}: {recovery:?}");
        assert!(
            model.run_load(1000, offered_us).max_latency_ms < if offered_us == 180 { 50 } else { 100 },
            "{stall_ms}"
        );
    }
}

#[test]
fn backlog_of_a_slow_period_is_not_declined() {
    for (capacity_us, duration_ms) in [(60, 1000), (90, 1500), (150, 2000)] {
        let mut model = Model::new(300, 2);
        model.run_load(10_000, 180);
        model.capacity_us = capacity_us;
        let slow = model.run_load(duration_ms, 180);
        model.capacity_us = 300;
        let recovery = model.run_load(3000, 180);
        assert_eq!((slow.declined_cost_us, recovery.declined_cost_us), (0, 0), "{capacity_us}: {slow:?}");
    }
}

#[test]
fn lasting_slowdown_and_surge_from_a_high_load_are_overloads() {
    for (capacity_us, offered_us, max_start_latency_ms) in [(300, 600, 600), (240, 600, 700), (135, 270, 2000)] {
        let mut model = Model::new(300, 2);
        model.run_load(10_000, 270);
        model.capacity_us = capacity_us;
        let start = model.run_load(10_000, offered_us);
        assert!(start.max_latency_ms < max_start_latency_ms, "{capacity_us}: {start:?}");
        let steady = model.run_load(3000, offered_us);
        assert!(steady.max_latency_ms < 250 && steady.goodput_percent >= 95, "{capacity_us}: {steady:?}");
    }
}

#[test]
fn followers_carry_an_overload_without_the_leader() {
    let mut model = Model::new(1200, 2);
    model.members[0].admission.set_leader(true);
    model.run_load(2000, 6000);
    let steady = model.run_load(2000, 6000);
    assert!(steady.goodput_percent >= 95 && steady.min_share_percent < 70, "{steady:?}");
}

#[test]
fn slow_disks_keep_a_deep_queue_only_while_the_cores_are_not_saturated() {
    for (utilization, is_extended) in [(0.2, true), (0.8, false)] {
        let (mut admission, now) = (Admission::new(&ReplicaSettings::default(), 4), Duration::from_secs(10));
        // The last report is an outlier.
        for utilization in std::iter::repeat_n(utilization, 50).chain([1.0 - utilization]) {
            admission.set_quorum_utilization(utilization);
            admission.observe_block(now, 0, None);
        }
        admission.follow_disks(u64::MAX, true);
        let max_wait = now - admission.get_expiry_time(now).unwrap();
        assert_eq!(max_wait > SLOW_DISK_QUEUE_DELAY, is_extended, "{utilization}: {max_wait:?}");
        admission.observe_expiry(now);
        assert_eq!(admission.get_queue_cost_us(now) == admission.get_full_queue_cost_us(), is_extended);
    }
}

#[test]
fn long_outage_does_not_lengthen_the_waits_of_a_later_overload() {
    let mut model = Model::new(300, 2);
    model.run_load(100, 30);
    model.capacity_us = 0;
    model.run_load(60_000, 6);
    model.capacity_us = 300;
    model.run_load(8000, 30);
    let surge = model.run_load(2000, 1500);
    assert!(surge.max_latency_ms < 600, "{surge:?}");
}

#[test]
fn network_delay_does_not_starve_the_window_even_if_it_rises_during_an_overload() {
    for (initial_delay_ms, min_goodput_percent) in [(150, 95), (2, 70)] {
        let mut model = Model::new(600, initial_delay_ms);
        model.network_delay = 150 * MILLISECOND;
        model.run_load(3000, 3000);
        let outcome = model.run_load(5000, 3000);
        assert!(outcome.goodput_percent >= min_goodput_percent, "{initial_delay_ms}: {outcome:?}");
    }
}

#[test]
fn execution_backlog_shrinks_the_window_until_it_ends() {
    let mut model = Model::new(600, 2);
    model.members.iter_mut().for_each(|member| member.admission.observe_backlog(MAX_BACKLOGGED_SERVICE_COUNT));
    model.run_load(2000, 60);
    assert!(model.members.iter().all(|member| member.admission.scale == MIN_SCALE));
    model.members.iter_mut().for_each(|member| member.admission.observe_backlog(0));
    model.run_load(2000, 60);
    assert!(model.members.iter().all(|member| member.admission.scale >= INITIAL_SCALE * 9 / 10));
}
