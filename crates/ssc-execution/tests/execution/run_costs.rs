//! The host work of a guest is charged and bounded in every context.

use ssc_store::MemoryFileSystem;
use ssc_types::*;

use crate::harness::*;
use crate::program::Operand::*;
use crate::program::*;
use crate::threads::compare_variants;

const TOMBSTONE_COUNT: u64 = 6_000;
/// Half of the fuel of passing all tombstones. The blocks of a test erase fewer than the other half.
const MIN_SCAN_FUEL: u64 = TOMBSTONE_COUNT * 1_500;

fn build_scan() -> Instruction {
    Instruction::new("storage_scan", ["".into(), "".into(), Number(60_000), Number(0), Buffer])
}

/// Returns a cluster and a service with a hook and [`TOMBSTONE_COUNT`] range tombstones. With `keeps_rows`, a row follows each.
fn create_tombstones(keeps_rows: bool) -> (Cluster, String) {
    let mut cluster = Cluster::new(1, build_limits());
    let [_, service] = cluster.deploy_program_services();
    let put_rows = |length| Instruction::new("storage_put", [Counter(length), Filler(0)]);
    cluster.run_program(&service, &[put_rows(2).with_repetitions(TOMBSTONE_COUNT)]);
    let program = [
        Instruction::new("storage_delete_range", ["".into(), "".into()]),
        put_rows(3).with_repetitions(TOMBSTONE_COUNT),
        Instruction::new("storage_delete", [Counter(3)]).with_repetitions(if keeps_rows { 1 } else { TOMBSTONE_COUNT }),
    ];
    cluster.run_program(&service, &program);
    (cluster, service)
}

#[test]
fn queries_hooks_and_subscriptions_pay_for_the_tombstones_that_they_pass() {
    let (mut cluster, service) = create_tombstones(false);
    let [in_hook, in_method] = [encode_programs(&[build_scan()], &[]), encode_programs(&[], &[build_scan()])];
    let authorization = build_program_call(&service, AUTHORIZATION_METHOD, in_method.clone());
    for action in [
        Action::Query(build_program_call(&service, "read", in_method.clone())),
        Action::Query(build_program_call(&service, "read", in_hook.clone())),
        Action::Subscribe(SubscriptionRequest { authorization, start_index: None }),
        Action::Update(build_program_call(&service, "run", in_method)),
        Action::Update(build_program_call(&service, "run", in_hook)),
    ] {
        let id = cluster.submit_action(GroupId(0), Some(USER), action);
        cluster.wait_for_outcome(id);
        let statistics = cluster.groups[0].statistics;
        assert!(statistics.fuel_used + statistics.query_fuel_used > MIN_SCAN_FUEL, "{statistics:?}");
    }
    compare_variants(&cluster);
}

#[test]
fn first_pass_defers_a_query_that_passes_many_tombstones() {
    let (mut cluster, service) = create_tombstones(false);
    let [long_id, short_id] = [&[build_scan()][..], &[]].map(|program| {
        let call = build_program_call(&service, "read", encode_programs(&[], program));
        cluster.submit_action(GroupId(0), None, Action::Query(call))
    });
    [long_id, short_id].into_iter().for_each(|id| assert_replied(&cluster.wait_for_outcome(id)));
    assert!(cluster.answered_ids.ends_with(&[short_id, long_id]));
}

#[test]
fn transaction_passes_a_bounded_number_of_tombstones_between_rows() {
    let (mut cluster, service) = create_tombstones(true);
    cluster.run_program(&service, &[build_scan().with_repetitions(10)]);
    let id = cluster.submit_program(&service, &[build_scan().with_repetitions(20)]);
    assert_eq!(expect_failure(&cluster.wait_for_outcome(id)), (FailureReason::LimitExceeded, false));
}

#[test]
fn failed_schema_query_runs_once_per_module() {
    let mut cluster = Cluster::new(1, build_limits());
    let source = r#"(module (memory (export "memory") 1) (func (export "ssc_query___schema") (loop (br 0))))"#;
    let module = cluster.upload_module(wat::parse_str(source).unwrap().leak());
    let start_fuel = cluster.sum_statistic(|statistics| statistics.fuel_used);
    let [first, second] = ["dev/first", "dev/second"].map(|name| {
        let id = cluster.submit_deploy(name, module, ());
        cluster.wait_for_outcome(id)
    });
    assert_eq!((expect_rejection(&first), &first), (RejectionReason::InvalidModule, &second));
    let fuel = cluster.sum_statistic(|statistics| statistics.fuel_used) - start_fuel;
    assert!((500_000_000..560_000_000).contains(&fuel), "{fuel} fuel");
}

#[test]
fn search_of_a_cron_expression_is_charged_by_its_days() {
    let mut cluster = Cluster::new(1, build_limits());
    let [service] = cluster.deploy_program_services();
    // From 1970 on, the first matches are 1 day and 14 years later.
    let [daily, rare] = ["0 0 * * *", "0 0 29 2 +3"].map(|expression| {
        let schedule = [[2u64, 0, 0, 0, 0].map(u64::to_le_bytes).as_flattened(), expression.as_bytes()].concat();
        let operands = ["job".into(), "run".into(), Data(encode_programs(&[], &[])), Data(schedule.into()), Number(0)];
        cluster.run_program(&service, &[Instruction::new("set_scheduled_timer", operands)]);
        let setting_fuel = cluster.groups[0].statistics.fuel_used;
        cluster.time = cluster.time.add_ms(if expression.ends_with('*') { 86_400_000 } else { 15 * 365 * 86_400_000 });
        cluster.run_rounds(1);
        [setting_fuel, cluster.groups[0].statistics.fuel_used]
    });
    assert!(rare[0] > daily[0] + 200_000 && rare[1] > daily[1] + 200_000, "{daily:?} and {rare:?}");
}

#[test]
fn no_block_runs_the_schema_query_of_a_compiled_upload() {
    let imports =
        r#"(import "ssc" "log" (func $log (param i32 i32))) (import "ssc" "get_time_ms" (func $time (result i64)))"#;
    let mut cluster = Cluster::new(1, Limits::default());
    for (body, runs_job) in [
        ("(loop (br 0))", true),
        ("(drop (call $time)) (call $log (i32.const 0) (i32.const 1)) (loop (br 0))", true),
        ("(nop) (loop (br 0))", false),
    ] {
        let source =
            format!(r#"(module {imports} (memory (export "memory") 1) (func (export "ssc_query___schema") {body}))"#);
        let module = cluster.upload_module(wat::parse_str(source).unwrap().leak());
        let executor = &mut cluster.groups[0].replica.executor;
        if runs_job {
            let job = executor.poll_compile_job().unwrap();
            executor.handle_compile_result(job.run());
        }
        let id = cluster.submit_deploy("dev/first", module, ());
        assert_eq!(expect_rejection(&cluster.wait_for_outcome(id)), RejectionReason::InvalidModule);
        let fuel = cluster.groups[0].replica.executor.get_blocking_schema_fuel();
        assert_eq!(fuel > 0, !runs_job, "blocks have run {fuel} fuel for {body}");
    }
    // This replica runs no job.
    cluster.groups[0].verify_replica(&mut Replica::open(&cluster.registry, GroupId(0), MemoryFileSystem::new()));
}
