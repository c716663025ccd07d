//! Timers that recur or have retries.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::export::{build_finish, build_page, build_plan, read_pages};
use super::*;

pub const JOB_SERVICE: &[u8] = include_bytes!("../../../../../examples/modules/job-service.wasm");

struct Jobs {
    cluster: Cluster,
    name: String,
    /// The time of the last [`Self::set_job`].
    start_time: Timestamp,
}

impl Jobs {
    fn new() -> Self {
        let (cluster, [name, _]) = Cluster::with_module(build_limits(), [0, 1], JOB_SERVICE);
        Self { start_time: cluster.time, cluster, name }
    }

    fn set_job(&mut self, timing: (u64, bool), retry_count: u32, run: (u64, Option<u64>)) {
        self.cluster.call_update::<Result<(), ()>>(&self.name, "set_job", (timing, (), retry_count, run)).unwrap();
        self.start_time = self.cluster.time;
    }

    fn set_failure(&mut self, failure: Option<&str>) {
        self.cluster.call_update::<()>(&self.name, "set_failure", (failure,));
    }

    fn cancel_job(&mut self) -> bool {
        self.cluster.call_update(&self.name, "cancel_job", ())
    }

    fn run_until_ms(&mut self, elapsed_ms: u64) {
        self.cluster.run_rounds(self.start_time.add_ms(elapsed_ms).get_ms_since(self.cluster.time) / BLOCK_INTERVAL_MS);
    }

    fn list_runs(&mut self) -> Vec<(u64, u64)> {
        self.cluster.call_query(&self.name, "list_runs", ())
    }

    fn list_run_offsets(&mut self) -> Vec<u64> {
        self.list_runs().iter().map(|(_, time_ms)| time_ms - self.start_time.0).collect()
    }

    fn count_failures(&mut self) -> u64 {
        self.cluster.describe_moved_service(&self.name).errors.failed_timer_count
    }

    fn finish_test(mut self, is_pending: bool) {
        assert_eq!(self.cancel_job(), is_pending);
        self.cluster.finish_test();
    }
}

#[test]
fn no_failure_ends_a_recurring_timer() {
    for failure in ["Panic", "Error", "EndlessLoop"] {
        let mut jobs = Jobs::new();
        jobs.set_failure(Some(failure));
        jobs.set_job((1000, true), 0, (0, None));
        jobs.run_until_ms(2500);
        jobs.set_failure(None);
        jobs.run_until_ms(4500);
        assert_eq!((jobs.list_run_offsets(), jobs.count_failures()), (vec![3000, 4000], 2));
        jobs.finish_test(true);
    }
}

#[test]
fn timer_for_a_missing_method_keeps_failing() {
    let mut jobs = Jobs::new();
    jobs.cluster.run_update(&jobs.name, "set_missing_job", (1000,));
    jobs.run_until_ms(3500);
    assert_eq!(jobs.count_failures(), 3);
    jobs.finish_test(true);
}

#[test]
fn retries_back_off_and_end() {
    for (is_recurring, expected) in
        [(false, vec![1000, 1150, 1400, 1650]), (true, vec![1000, 1150, 1400, 1650, 2000, 2150])]
    {
        let mut jobs = Jobs::new();
        jobs.set_failure(Some("Panic"));
        jobs.set_job((1000, is_recurring), 3, (0, Some(50)));
        jobs.run_until_ms(2300);
        assert_eq!(jobs.list_run_offsets(), expected);
        jobs.finish_test(is_recurring);
    }
}

#[test]
fn success_ends_the_retries() {
    let mut jobs = Jobs::new();
    jobs.set_failure(Some("Error"));
    jobs.set_job((1000, false), 9, (0, None));
    jobs.run_until_ms(1150);
    jobs.set_failure(None);
    jobs.run_until_ms(3000);
    assert_eq!((jobs.list_run_offsets(), jobs.count_failures()), (vec![1300], 2));
    jobs.finish_test(false);
}

#[test]
fn occurrences_in_an_outage_cause_one_run_and_those_in_a_run_none() {
    let mut jobs = Jobs::new();
    jobs.set_job((1000, true), 0, (0, Some(1500)));
    jobs.cluster.time = jobs.start_time.add_ms(100_175);
    jobs.run_until_ms(104_500);
    assert_eq!(jobs.list_run_offsets(), [100_200, 102_000, 104_000]);
    jobs.finish_test(true);
}

#[test]
fn cron_timer_runs_at_its_minutes() {
    let mut jobs = Jobs::new();
    let mut set_cron = |cron| jobs.cluster.run_update(&jobs.name, "set_job", ((0, false), cron, 0, (0, ())));
    set_cron("18-19,21 * * * *");
    let outcome = format!("{:?}", set_cron("0 0 31 4 *"));
    assert!(outcome.contains("timer job: the cron expression") && outcome.contains("matches no date"), "{outcome}");
    jobs.run_until_ms(400_000);
    assert_eq!(jobs.list_runs(), [18, 19, 21].map(|minute| (0, minute * 60_000)));
    jobs.finish_test(true);
}

#[test]
fn interval_beyond_the_limit_is_refused() {
    let mut jobs = Jobs::new();
    let arguments = ((jobs.cluster.registry.limits.max_timer_delay_ms + 1, true), (), 0, (0, ()));
    let result: Result<(), String> = jobs.cluster.call_update(&jobs.name, "set_job", arguments);
    assert_eq!(result, Err("LimitExceeded".into()));
    jobs.finish_test(false);
}

#[test]
fn end_of_a_run_does_not_change_the_timer_that_has_replaced_its_own() {
    let mut jobs = Jobs::new();
    jobs.set_job((100, false), 0, (1, Some(1000)));
    jobs.run_until_ms(200);
    jobs.set_job((2000, false), 0, (2, None));
    jobs.run_until_ms(2500);
    assert_eq!(jobs.list_runs()[1..], [(2, jobs.start_time.0 + 2000)]);
    jobs.finish_test(false);
}

#[test]
fn same_schedule_keeps_the_due_run_and_takes_the_new_argument() {
    for (cron, timing) in [(None, (1000, true)), (Some("* * * * *"), (0, false))] {
        let mut jobs = Jobs::new();
        let set_job = |jobs: &mut Jobs, tag: u64| {
            jobs.cluster.submit_update(&jobs.name, "set_job", (timing, cron, 0, (tag, ())));
            jobs.cluster.run_rounds(1);
        };
        set_job(&mut jobs, 0);
        jobs.cluster.time = jobs.cluster.time.add_ms(if cron.is_some() { 60_000 } else { 0 });
        // The longer tags change the size of the timer.
        (1..=100).for_each(|tag| set_job(&mut jobs, tag));
        let tags = Vec::from_iter(jobs.list_runs().into_iter().map(|(tag, _)| tag));
        let period = 1000 / BLOCK_INTERVAL_MS;
        let expected_count = if cron.is_some() { 1 } else { 100 / period };
        assert_eq!(tags.len() as u64, expected_count, "{tags:?}");
        assert!(cron.is_some() || (1..).zip(&tags).all(|(index, tag)| tag.abs_diff(index * period) <= 1), "{tags:?}");
        jobs.finish_test(true);
    }
}

#[test]
fn same_schedule_keeps_the_pending_retry() {
    let mut jobs = Jobs::new();
    jobs.set_failure(Some("Panic"));
    jobs.set_job((1000, true), 2, (0, Some(50)));
    let start_time = jobs.start_time;
    jobs.run_until_ms(1075);
    jobs.set_job((1000, true), 2, (1, Some(50)));
    jobs.start_time = start_time;
    jobs.run_until_ms(1900);
    assert_eq!(jobs.list_run_offsets(), [1000, 1150, 1400]);
    jobs.finish_test(true);
}

#[test]
fn retry_that_an_outage_delays_past_an_occurrence_has_new_retries() {
    let mut jobs = Jobs::new();
    jobs.set_failure(Some("Panic"));
    jobs.set_job((1000, true), 1, (0, Some(50)));
    jobs.run_until_ms(1075);
    jobs.cluster.time = jobs.start_time.add_ms(2075);
    jobs.run_until_ms(2900);
    assert_eq!(jobs.list_run_offsets(), [1000, 2100, 2250]);
    jobs.finish_test(true);
}

#[test]
fn runs_of_one_name_never_overlap_and_the_last_timer_runs() {
    for seed in read_seeds(12) {
        let (mut jobs, mut random) = (Jobs::new(), ChaCha8Rng::seed_from_u64(seed));
        // The tag of a run is the duration of its sleep.
        let set_job = |jobs: &mut Jobs, random: &mut ChaCha8Rng, sleep_ms| {
            let timing = (random.random_range(1..3) * 100, random.random_bool(0.7));
            jobs.set_job(timing, random.random_range(0..2), (sleep_ms, Some(sleep_ms)));
        };
        for step in 0..24 {
            match random.random_range(0..8) {
                0 => _ = jobs.cancel_job(),
                1 => jobs.cluster.move_service(&jobs.name, 1 - jobs.cluster.route_name(&jobs.name).0),
                2 => jobs.cluster.deploy_services(&[jobs.name.clone()], copy_module(JOB_SERVICE, step % 2), ()),
                _ => set_job(&mut jobs, &mut random, 300 + u64::from(step) * 25),
            }
            jobs.cluster.run_rounds(random.random_range(0..12));
        }
        set_job(&mut jobs, &mut random, 1);
        jobs.run_until_ms(2000);
        let runs = jobs.list_runs();
        assert!(runs.windows(2).all(|pair| pair[0].1 + pair[0].0 <= pair[1].1), "seed {seed}: {runs:?}");
        assert_eq!(runs.last().map(|(tag, _)| *tag), Some(1), "seed {seed}: {runs:?}");
        jobs.cancel_job();
        jobs.cluster.finish_test();
    }
}

#[test]
fn run_lasts_until_the_response_of_its_tail_call_and_fails_with_it() {
    use crate::program::{Instruction, Operand::*, encode_programs};
    let sleep = [Instruction::new("sleep", [Number(2500)]), Instruction::new("suspend", [Handles(1), Number(0)])];
    // The runs of a rejected call are at 1,000, 1,100 and 1,300 ms. A slow call covers the next two occurrences.
    for (method, duration_ms, expected_counts) in [("missing", 1900, (3, 3)), ("run", 4500, (2, 0))] {
        let mut cluster = Cluster::new(1, build_limits());
        let [service, callee] = cluster.deploy_program_services();
        let call = [callee.as_str().into(), method.into(), Data(encode_programs(&[], &sleep)), Number(0), Number(0)];
        let prefix = Data(Bytes::from_static(b"\x82\xf6"));
        let run = [Instruction::new("call", call), Instruction::new("reply_with_call", [prefix, LastHandle])];
        let schedule = Data([1, 1000, 2, 100, 200].map(u64::to_le_bytes).concat().into());
        let operands = ["job".into(), "run".into(), Data(encode_programs(&[], &run)), schedule, Number(1000)];
        cluster.run_program(&service, &[Instruction::new("set_scheduled_timer", operands)]);
        cluster.run_rounds(duration_ms / BLOCK_INTERVAL_MS);
        let call_count = cluster.sum_statistic(|statistics| statistics.sent_call_count);
        assert_eq!((call_count, cluster.sum_statistic(|statistics| statistics.failed_timer_count)), expected_counts);
        cluster.run_program(&service, &[Instruction::new("cancel_timer", ["job".into()])]);
        cluster.finish_test();
    }
}

#[test]
fn run_fails_exactly_if_a_tail_call_that_its_reply_type_declares_has_failed() {
    use ssc_sdk::{CallError, TailCall};
    type Pair = ((), Result<(), CallError>);
    let all_cases = ["refused", "pair", "forwarded", "callee's pair", "callee's refusal"];
    let check_cases = |schema, failing_cases: &[&str]| {
        check_failed_runs(schema, &all_cases.map(|case| (case, if failing_cases.contains(&case) { 3 } else { 0 })))
    };
    check_cases(describe_job::<Result<TailCall<(), Result<TailCall<(), ()>, u8>>, u8>>(true), &all_cases);
    check_cases(describe_job::<TailCall<(), Pair>>(true), &all_cases[..2]);
    check_cases(describe_job::<Pair>(true), &[]);
    // The SDK of version 4 describes a `TailCall` as a pair.
    check_cases(describe_job::<TailCall<(), Pair>>(false), &["refused"]);
    check_cases(describe_job::<Vec<Result<(), CallError>>>(false), &[]);
}

/// The expected failure of dowel-2. The SDK of version 4 describes a `TailCall` like a plain pair.
#[test]
#[should_panic(expected = "forwarded")]
fn run_of_a_module_of_version_4_fails_for_an_error_behind_a_forwarder() {
    check_failed_runs(describe_job::<ssc_sdk::TailCall<(), ssc_sdk::TailCall<(), ()>>>(false), &[("forwarded", 3)]);
}

/// Returns a schema whose update `run` replies with `T`.
fn describe_job<T: ssc_sdk::Encode>(has_marks: bool) -> ssc_value::schema::Schema {
    use ssc_value::schema::{MethodKind, Schema, SchemaWriter};
    let mut writer = SchemaWriter::new("Job");
    writer.begin_method(MethodKind::Update, "run", false, 0);
    T::describe_type(&mut writer);
    let schema = Schema::decode(&writer.into_bytes()).unwrap();
    if has_marks { schema } else { Schema { has_marks, tail_call_nodes: Vec::new(), ..schema } }
}

fn check_failed_runs(schema: ssc_value::schema::Schema, cases: &[(&str, u64)]) {
    let wasm = crate::program::build_declared_guest(&schema).leak();
    use crate::program::{Instruction, Operand::*, encode_programs};
    let build_tail_call = |callee: &str, method: &str, argument| {
        let call = [callee.into(), method.into(), Data(argument), Number(0), Number(0)];
        [
            Instruction::new("call", call),
            Instruction::new("reply_with_call", [Data(Bytes::from_static(b"\x82\xf6")), LastHandle]),
        ]
    };
    let build_reply =
        |reply: &'static [u8]| vec![Instruction::new("reply", [Data(Bytes::from_static(reply)), Number(0)])];
    let (pair, refusal) = (b"\x82\xf6\xa1\x63Err\x00", b"\x82\xf6\xa1\x63Err\xa1\x67Refused\x68NoCredit");
    for &(case, expected_count) in cases {
        let mut cluster = Cluster::new(1, build_limits());
        let ([callee], service) = (cluster.deploy_program_services(), cluster.find_name(0, "dev/job"));
        let (module, argument) = (cluster.upload_module(wasm), encode_programs(&[], &[]));
        let id = cluster.submit_action(
            GroupId(0),
            Some(OWNER),
            Action::Deploy { service: service.parse().unwrap(), module, argument },
        );
        crate::program::assert_replied(&cluster.wait_for_outcome(id));
        let run = match case {
            "forwarded" => build_tail_call(
                &callee,
                "run",
                encode_programs(&[], &build_tail_call(&service, "missing", Bytes::new())),
            )
            .into(),
            // The SDK replies so for a refused `TailCall`.
            "refused" => build_reply(refusal),
            "callee's pair" => build_tail_call(&callee, "run", encode_programs(&[], &build_reply(pair))).into(),
            "callee's refusal" => build_tail_call(&callee, "run", encode_programs(&[], &build_reply(refusal))).into(),
            _ => build_reply(pair),
        };
        let schedule = Data([1, 10_000, 2, 100, 200].map(u64::to_le_bytes).concat().into());
        let operands = ["job".into(), "run".into(), Data(encode_programs(&[], &run)), schedule, Number(1000)];
        cluster.run_program(&service, &[Instruction::new("set_scheduled_timer", operands)]);
        cluster.run_rounds(3000 / BLOCK_INTERVAL_MS);
        assert_eq!(
            cluster.sum_statistic(|statistics| statistics.failed_timer_count),
            expected_count,
            "{case}: {schema:?}"
        );
        cluster.run_program(&service, &[Instruction::new("cancel_timer", ["job".into()])]);
        cluster.finish_test();
    }
}

#[test]
fn no_run_is_early_after_a_move_between_groups_whose_clocks_differ() {
    // The offsets of the clocks of both groups, and the group of the timer before the move.
    for (offsets_ms, group) in [([0, 30_000], 0), ([0, 3000], 0), ([10_000, 0], 0), ([10_000, 0], 1)] {
        let (mut cluster, names) = Cluster::with_module(build_limits(), [0, 1], JOB_SERVICE);
        cluster.groups.iter_mut().zip(offsets_ms).for_each(|(group, offset_ms)| group.clock_offset_ms = offset_ms);
        let mut jobs = Jobs { start_time: cluster.time, cluster, name: names[group].clone() };
        jobs.set_job((45_000, true), 0, (0, None));
        jobs.cluster.move_service(&names[0], 1);
        // Between clocks that agree, the later occurrences follow the clocks of the destination.
        let skew_ms = if offsets_ms[1] <= MAX_CLOCK_SKEW_MS { offsets_ms[1] } else { 0 };
        for (run_count, time_ms) in [45_000, 90_000 - skew_ms].into_iter().enumerate() {
            jobs.run_until_ms(time_ms - 100);
            assert_eq!(jobs.list_runs().len(), run_count, "{offsets_ms:?} in group {group}, after {time_ms} ms");
        }
        jobs.run_until_ms(105_000);
        assert_eq!(jobs.list_runs().len(), 2, "{offsets_ms:?} in group {group}");
        assert!(jobs.cancel_job());
    }
}

#[test]
fn deletion_removes_a_running_timer() {
    let mut jobs = Jobs::new();
    jobs.set_job((100, true), 1, (0, Some(1000)));
    jobs.run_until_ms(200);
    jobs.cluster.submit_delete(&jobs.name);
    jobs.cluster.finish_test();
}

#[test]
fn export_continues_the_schedule() {
    for sleep_ms in [None, Some(900)] {
        let mut jobs = Jobs::new();
        jobs.set_job((1000, true), 0, (0, sleep_ms));
        jobs.run_until_ms(1100);
        let Jobs { cluster, name, .. } = &mut jobs;
        let snapshot =
            cluster.call_command::<SnapshotDescription>(name, Command::StartExport { allows_incomplete: true });
        let pages = read_pages(cluster, name, snapshot.id, |_| ());
        let plan = build_plan(&snapshot, &pages, true);
        cluster.run_command("dev/copy", Command::StartImport(plan.clone()));
        (0..pages.len()).for_each(|index| cluster.call_command("dev/copy", build_page(&plan, &pages, index)));
        cluster.call_command::<()>("dev/copy", build_finish(&plan));
        assert!(jobs.cancel_job());
        jobs.name = "dev/copy".into();
        jobs.run_until_ms(3500);
        assert_eq!(jobs.list_run_offsets(), [1000, 2000, 3000]);
        jobs.finish_test(true);
    }
}

#[test]
fn recurring_timer_survives_random_failures_moves_and_upgrades() {
    for seed in read_seeds(6) {
        let (mut jobs, mut random) = (Jobs::new(), ChaCha8Rng::seed_from_u64(seed));
        let sleep_ms = random.random_range(0..8) * 100;
        jobs.set_job((300, true), random.random_range(0..3), (0, Some(sleep_ms)));
        for step in 0..16 {
            match random.random_range(0..4) {
                0 => jobs.set_failure([None, Some("Panic"), Some("Error")][random.random_range(0..3)]),
                1 => jobs.cluster.move_service(&jobs.name, 1 - jobs.cluster.route_name(&jobs.name).0),
                2 => jobs.cluster.deploy_services(&[jobs.name.clone()], copy_module(JOB_SERVICE, step % 2), ()),
                _ => jobs.cluster.run_rounds(random.random_range(0..40)),
            }
        }
        jobs.cluster.run_rounds(80);
        let offsets = [jobs.list_run_offsets(), vec![jobs.cluster.time.get_ms_since(jobs.start_time)]].concat();
        let gaps = Vec::from_iter(offsets.windows(2).map(|pair| pair[1] - pair[0]));
        assert!(gaps.len() > 1 && gaps.iter().all(|gap| *gap < sleep_ms + 600), "seed {seed}: {offsets:?}");
        assert!(gaps[..gaps.len() - 1].iter().all(|gap| *gap > sleep_ms), "seed {seed}: {offsets:?}");
        jobs.finish_test(true);
    }
}

#[test]
fn replacing_import_needs_a_pause_if_its_overdue_timers_are_too_large_for_one_block() {
    for (timer_count, needs_pause) in [(16u8, false), (17, true)] {
        let mut jobs = Jobs::new();
        jobs.set_job((1000, true), 0, (0, None));
        let (snapshot, mut pages) = super::export::export_pages(&mut jobs.cluster, &jobs.name);
        let mut entries = pages.iter().flat_map(|page| codec::decode::<Vec<StateEntry>>(page).unwrap());
        let timer = entries.find(|entry| matches!(entry, StateEntry::ScheduledTimer { .. })).unwrap();
        pages.extend((0..timer_count).map(|index| {
            let mut timer = timer.clone();
            let StateEntry::ScheduledTimer { name, argument, .. } = &mut timer else { unreachable!() };
            (*name, *argument) = (vec![index].into(), vec![0; 1_000_000].into());
            codec::encode(&vec![timer])
        }));
        let plan = build_plan(&snapshot, &pages, true);
        let run_import = |jobs: &mut Jobs, is_paused| {
            jobs.cluster.run_command(&jobs.name, Command::StartImport(plan.clone()));
            (0..pages.len()).for_each(|index| jobs.cluster.call_command(&jobs.name, build_page(&plan, &pages, index)));
            jobs.cluster.run_command(&jobs.name, Command::ForceImport { checksum: plan.checksum, is_paused })
        };
        // The first import gives each timer a namesake.
        decode_reply::<()>(&run_import(&mut jobs, true));
        jobs.cluster.run_rounds(1000 / BLOCK_INTERVAL_MS);
        let mut outcome = run_import(&mut jobs, false);
        if needs_pause {
            super::deployment_checks::assert_conflict(outcome, "import with --paused");
            outcome = run_import(&mut jobs, true);
        }
        decode_reply::<()>(&outcome);
    }
}

#[test]
fn replacing_import_skips_exactly_the_occurrences_that_the_replaced_service_has_run() {
    for case in ["running", "paused", "cancelled"] {
        let mut jobs = Jobs::new();
        jobs.set_job((1000, true), 0, (0, None));
        let (snapshot, pages) = super::export::export_pages(&mut jobs.cluster, &jobs.name);
        jobs.run_until_ms(2500);
        match case {
            "paused" => jobs.cluster.call_command::<()>(&jobs.name, Command::Pause),
            "cancelled" => assert!(jobs.cancel_job()),
            _ => {}
        }
        jobs.run_until_ms(3500);
        let plan = build_plan(&snapshot, &pages, true);
        jobs.cluster.run_command(&jobs.name, Command::StartImport(plan.clone()));
        (0..pages.len()).for_each(|index| jobs.cluster.call_command(&jobs.name, build_page(&plan, &pages, index)));
        let outcome =
            jobs.cluster.run_command(&jobs.name, Command::ForceImport { checksum: plan.checksum, is_paused: false });
        if case == "cancelled" {
            assert_eq!(expect_rejection(&outcome), RejectionReason::Conflict);
            continue;
        }
        decode_reply::<()>(&outcome);
        jobs.run_until_ms(5500);
        let seconds = Vec::from_iter(jobs.list_run_offsets().iter().map(|offset_ms| offset_ms / 1000));
        assert_eq!(seconds, if case == "paused" { vec![3, 4, 5] } else { vec![4, 5] });
        assert!(jobs.cancel_job());
        jobs.cluster.finish_test();
    }
}
