//! Measures the CPU time of `execute_block` on Beryl's services, without signatures, consensus, network or background jobs.
//!
//! Usage: `cargo run --release -p ssc-execution --example beryl -- [GROUP_COUNT [CASE [THREAD_COUNT [BLOCK_FACTOR]]]]`,
//! where `CASE` is one of [`CASES`], `extremes` or `growth`, and `BLOCK_FACTOR` multiplies the operations per block.
//! `scripts/compare_executors.py` drives the case `lockstep`.

#[path = "../tests/execution/harness.rs"]
#[expect(dead_code, reason = "the tests use more of the harness")]
mod harness;
#[path = "support/workload.rs"]
mod workload;

use std::ops::Bound;
use std::time::{Duration, Instant};

use harness::{BLOCK_INTERVAL_MS, Cluster, OWNER, Replica, TEST_SERVICE, USER, build_call, decode_reply};
use ssc_execution::{ExecutedBlock, Payload};
use ssc_types::{AUTHORIZATION_METHOD, Action, Bytes, Limits, SubscriptionRequest, Timestamp};
use workload::{CASES, FEED, MODULES, ROUND_COUNT, SERVICE_COUNT_PER_ROLE_AND_GROUP, Workload, measure_cpu_time};

/// The allocator of the `ssc` binary.
#[global_allocator]
static ALLOCATOR: ssc_allocator::Allocator = ssc_allocator::Allocator;

struct Benchmark {
    cluster: Cluster,
    workload: Workload,
}

#[derive(Default)]
struct Totals {
    /// The CPU time of the calling thread.
    elapsed: Duration,
    wall_time: Duration,
    /// The CPU time of commits, flushes and merges.
    commit_time: Duration,
    operation_count: u64,
    transaction_count: u64,
    fuel: u64,
    message_count: u64,
    slice_bytes: usize,
}

/// Does the work of an execution job. A profiler can select the samples below this function.
#[inline(never)]
fn execute_measured_block(replica: &mut Replica, time: Timestamp, payload: &Payload) -> ExecutedBlock {
    let block = replica.execute_block(time, Some(payload));
    std::hint::black_box(replica.executor.build_status());
    block
}

impl Benchmark {
    fn new(group_count: u32, service_factor: u32) -> Self {
        let mut cluster = Cluster::new(group_count as usize, Limits::default());
        cluster.is_recording = false;
        for group in &mut cluster.groups {
            group.replica.disable_checks();
            group.replica.executor.set_cpu_clock(Some(measure_cpu_time));
        }
        let service_count = SERVICE_COUNT_PER_ROLE_AND_GROUP * group_count * service_factor;
        let workload = Workload::new(USER, service_count);
        let start = Instant::now();
        for (role, wasm, arguments) in MODULES {
            cluster.deploy_services(&workload.list_names(role), wasm, arguments);
        }
        println!("{} services deployed in {:.2?}, compilation included", 3 * service_count + 1, start.elapsed());
        for (index, name) in workload.list_names("profile").into_iter().enumerate() {
            let call = build_call(&name, "mint", ([Bytes::copy_from_slice(&USER.0)], 1u64 << 40));
            cluster.submit_action(cluster.route_name(&name), Some(OWNER), Action::Update(call));
            cluster.run_rounds((index % 1000 == 999).into());
        }
        Self { cluster, workload }
    }

    /// Stores `page_count` pages in each profile service, and spreads the operations over them.
    fn import_pages(&mut self, page_count: u32) {
        self.workload.page_count = page_count;
        let (user, data) = (Bytes::copy_from_slice(&USER.0), Bytes::from(vec![b'x'; 300]));
        for (index, first_page) in (0..self.workload.service_count)
            .flat_map(|index| (0..page_count).step_by(640).map(move |page| (index, page)))
        {
            let pages =
                Vec::from_iter((first_page..page_count.min(first_page + 640)).map(|page| (&user, page, 0, &data)));
            let name = format!("beryl/profile/{index}");
            let action = Action::Update(build_call(&name, "import_pages", (pages,)));
            self.cluster.submit_action(self.cluster.route_name(&name), Some(OWNER), action);
            self.run_round(&mut Totals::default());
        }
    }

    fn submit_operation(&mut self, case: &str) {
        let (sender, action) = self.workload.draw_operation(case);
        let (Action::Update(call) | Action::Query(call)) = &action else { panic!("{action:?} has no method") };
        self.cluster.submit_action(self.cluster.registry.route_service(&call.service), sender, action);
    }

    fn run_round(&mut self, totals: &mut Totals) {
        self.cluster.start_round();
        for index in 0..self.cluster.groups.len() {
            let group = &mut self.cluster.groups[index];
            let payload = std::mem::take(&mut group.payload);
            let (start_time, start) = (measure_cpu_time(), Instant::now());
            let block = execute_measured_block(&mut group.replica, self.cluster.time, &payload);
            totals.elapsed += measure_cpu_time() - start_time;
            totals.wall_time += start.elapsed();
            let statistics = block.statistics;
            assert_eq!(statistics.refused_call_count, 0);
            totals.operation_count += block.replies.len() as u64;
            totals.transaction_count += statistics.transaction_count;
            totals.fuel += statistics.fuel_used + statistics.query_fuel_used;
            totals.message_count += statistics.inducted_message_count;
            totals.slice_bytes += payload.slices.iter().map(|slice| slice.get_size_bytes()).sum::<usize>();
            while let Some(job) = group.replica.executor.poll_compile_job() {
                group.replica.executor.handle_compile_result(job.run());
            }
            let start_time = measure_cpu_time();
            self.cluster.certify_block(index, None, block);
            totals.commit_time += measure_cpu_time() - start_time;
        }
        for (_, outcomes) in self.cluster.outcomes.drain() {
            decode_reply::<serde::de::IgnoredAny>(&outcomes[0]);
        }
    }

    fn subscribe_to_rooms(&mut self) {
        for room in (0..self.workload.service_count).map(|index| format!("beryl/room/{index}")) {
            let authorization = build_call(&room, AUTHORIZATION_METHOD, ());
            let action = Action::Subscribe(SubscriptionRequest { authorization, start_index: None });
            let id = self.cluster.submit_action(self.cluster.route_name(&room), None, action);
            self.cluster.wait_for_outcome(id);
        }
    }

    fn submit_round(&mut self, case: &str, operation_count_per_block: u32) {
        let group_count = self.cluster.groups.len() as u32;
        // One service receives all of these, so their rate must not grow with the cluster.
        let scale = if matches!(case, "hot_room" | "transfer") { group_count.min(5) } else { group_count };
        (0..operation_count_per_block * scale).for_each(|_| self.submit_operation(case));
    }

    /// Runs one round for each line of stdin, which is `CASE` or `CASE:OPERATIONS_PER_BLOCK`, and prints its CPU time in nanoseconds.
    fn run_lockstep(&mut self) {
        for line in std::io::stdin().lines().map(Result::unwrap) {
            let (name, count) = line.split_once(':').map_or((&*line, None), |(name, count)| (name, Some(count)));
            let (case, default_count, _) = CASES.iter().find(|(case, ..)| *case == name).expect("the line is a case");
            let operation_count = count.map_or(*default_count, |text| text.parse().expect("the count is a number"));
            let mut totals = Totals::default();
            self.submit_round(case, operation_count);
            self.run_round(&mut totals);
            println!("{}", totals.elapsed.as_nanos());
        }
    }

    fn run_case(&mut self, case: &str, operation_count_per_block: u32) -> Totals {
        if case == "chat_events" {
            self.subscribe_to_rooms();
        }
        let mut totals = Totals::default();
        for _ in 0..ROUND_COUNT {
            self.submit_round(case, operation_count_per_block);
            self.run_round(&mut totals);
        }
        (0..12).for_each(|_| self.run_round(&mut totals));
        totals
    }

    /// Measures updates that each scan 10,000 of the 200,000 entries of `service`.
    fn run_long_scans(&mut self, service: &str) {
        self.cluster.outcomes.clear();
        let starts = (0..200_000u32).step_by(10_000);
        for start in starts.clone() {
            self.cluster.call_update::<()>(service, "set_numbers", (Vec::from_iter(start..start + 10_000), 1));
        }
        let mut totals = Totals::default();
        for start in starts {
            let bounds = (Bound::Included(start), Bound::<u32>::Unbounded);
            self.cluster.submit_update(service, "scan_numbers", (bounds.0, bounds.1, [false], Some(10_000)));
            self.run_round(&mut totals);
        }
        println!("scan of 10,000 entries: {:.1?}, {} fuel", totals.elapsed / 20, totals.fuel / 20);
    }

    /// Measures the blocks that take longest, and a rollback with many suspended invocations.
    fn run_extremes(&mut self) {
        let names = Vec::from_iter((self.workload.service_count..10_000).map(|index| format!("beryl/feed/{index}")));
        self.cluster.deploy_services(&names, FEED, (64,));
        self.cluster.outcomes.clear();
        let mut totals = Totals::default();
        for _ in 0..20 {
            let arguments = (0, Vec::from_iter(0..10_000), Bytes::from(vec![b'x'; 280]));
            self.cluster.submit_update("beryl/feed/0", "post", arguments);
            (0..9).for_each(|_| self.run_round(&mut totals));
        }
        println!("post to 10,000 feeds: {:.1?}, {} fuel", totals.elapsed / 20, totals.fuel / 20);

        let burner = self.cluster.find_name(0, "dev/burner");
        self.cluster.deploy_services(std::slice::from_ref(&burner), TEST_SERVICE, ());
        self.cluster.submit_update(&burner, "loop_forever", ());
        let start = Instant::now();
        self.cluster.run_rounds(1);
        println!("block with a transaction that runs out of fuel: {:.1?}", start.elapsed());

        self.run_long_scans(&burner);

        for _ in 0..50 {
            (0..1000).for_each(|_| _ = self.cluster.submit_update(&burner, "append_after_sleep", ("", 1_000_000)));
            self.cluster.run_rounds(1);
        }
        let executor = &mut self.cluster.groups[0].replica.executor;
        let start = Instant::now();
        executor.roll_back(&executor.get_header().clone()).unwrap();
        println!("rollback with 50,000 suspended invocations: {:.1?}", start.elapsed());
    }
}

/// Compares the mix `peak` on clusters that each differ in one respect from the first. They take turns, so the load
/// of the host affects all alike.
fn measure_growth(group_count: u32) {
    // Request records expire after at most 600 s.
    let variants = [(1, 64, 0), (10, 64, 0), (100, 64, 0), (1, 640, 0), (1, 6400, 0), (1, 64, 120), (1, 64, 900)];
    let mut benchmarks = variants.map(|(service_factor, page_count, uptime_s)| {
        let mut benchmark = Benchmark::new(group_count, service_factor);
        benchmark.import_pages(if service_factor == 1 { page_count } else { 1 });
        benchmark.workload.page_count = page_count;
        for _ in 0..uptime_s * 1000 / (u64::from(ROUND_COUNT) * BLOCK_INTERVAL_MS) {
            benchmark.run_case("peak", 100);
        }
        (0..4).for_each(|_| _ = benchmark.run_case("peak", 375));
        (benchmark, Duration::ZERO, 0)
    });
    for _ in 0..10 {
        for (benchmark, time, operation_count) in &mut benchmarks {
            let totals = benchmark.run_case("peak", 375);
            *time += totals.elapsed + totals.commit_time;
            *operation_count += totals.operation_count;
        }
    }
    println!("services  uptime s  state MB  us/operation, with flushes and merges");
    for (benchmark, time, operation_count) in benchmarks {
        let executor = &benchmark.cluster.groups[0].replica.executor;
        println!(
            "{:8} {:9} {:9} {:13.2}",
            3 * benchmark.workload.service_count + 1,
            executor.get_header().height * BLOCK_INTERVAL_MS / 1000,
            executor.get_tree().get_statistics().table_bytes / 1_000_000,
            time.as_secs_f64() * 1e6 / operation_count as f64,
        );
    }
}

fn main() {
    let _cache = ssc_allocator::ThreadCache::enable();
    let mut arguments = std::env::args().skip(1);
    let group_count = arguments.next().map_or(4, |text| text.parse().expect("GROUP_COUNT is a number"));
    let selected_case = arguments.next();
    if selected_case.as_deref() == Some("growth") {
        return measure_growth(group_count);
    }
    let [thread_count, block_factor]: [u32; 2] =
        [(); 2].map(|()| arguments.next().map_or(1, |text| text.parse().expect("the argument is a number")));
    let mut benchmark = Benchmark::new(group_count, 1);
    for group in &mut benchmark.cluster.groups {
        group.replica.executor.set_thread_count(thread_count as usize);
    }
    if selected_case.as_deref() == Some("lockstep") {
        return benchmark.run_lockstep();
    }
    (0..2).for_each(|_| _ = benchmark.run_case("peak", 375));
    println!("case          us/operation  us/transaction  fuel/transaction  slice bytes/message  wall us/operation");
    for (case, operation_count, _) in CASES {
        if selected_case.as_deref().is_some_and(|selected| selected != case) {
            continue;
        }
        let totals = benchmark.run_case(case, operation_count * block_factor);
        let elapsed_us = totals.elapsed.as_secs_f64() * 1e6;
        println!(
            "{case:13} {:12.2} {:15.2} {:17} {:20} {:18.2}",
            elapsed_us / totals.operation_count as f64,
            elapsed_us / totals.transaction_count as f64,
            totals.fuel / totals.transaction_count,
            (totals.slice_bytes as u64).checked_div(totals.message_count).unwrap_or(0),
            totals.wall_time.as_secs_f64() * 1e6 / totals.operation_count as f64,
        );
    }
    if thread_count > 1 {
        println!("{:?}", benchmark.cluster.groups[0].replica.executor.get_speculation_counts());
    }
    if selected_case.is_none_or(|selected| selected == "extremes") {
        benchmark.run_extremes();
    }
}
