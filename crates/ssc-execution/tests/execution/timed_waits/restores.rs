//! External calls in a restored cluster.

use std::sync::Arc;

use ssc_types::PROTOCOL_VERSION;
use ssc_value::schema::{Schema, SchemaWriter};

use super::*;
use crate::program::Operand::*;
use crate::program::{
    Instruction, assert_replied, build_declared_guest, build_interval, build_program_call, encode_programs,
};
use crate::registry::{build_payload, sign_change};

/// The first byte of the result of a call.
const REJECTED: u8 = 1;
const FAILED: u8 = 2;

/// Returns a restored cluster whose backup has the requests of its first 10 s, and a service in each of its groups.
/// `versions` are the protocol version that has created the first cluster, and that of its last complete upgrade.
fn create_restored_cluster(versions: (u32, Option<u32>)) -> (Cluster, [String; 2]) {
    let (protocol_version, activated_version) = versions;
    let mut cluster = Cluster::new(2, Limits { max_call_depth: 2, ..build_limits() });
    let max_request_expiry = cluster.time.add_ms(10_000 + cluster.registry.limits.max_request_lifetime_ms);
    let restored_from = Some(Restoration { backup: Digest::default(), version: 1, max_request_expiry });
    let mut registry =
        Registry { restored_from, protocol_version, activated_version, ..Registry::clone(&cluster.registry) };
    registry.groups.iter_mut().for_each(|group| group.protocol_version = Some(PROTOCOL_VERSION));
    cluster.registry = Arc::new(registry);
    (0..2).for_each(|index| cluster.restore_group(index, 0));
    let services = cluster.deploy_program_services();
    cluster.move_service(&services[1], 1);
    (cluster, services)
}

fn read_result(cluster: &mut Cluster, service: &str) -> u8 {
    let program =
        [Instruction::new("storage_get", ["result".into(), Buffer]), Instruction::new("reply", [Buffer, Number(0)])];
    let call = build_program_call(service, "read", encode_programs(&[], &program));
    let id = cluster.submit_action(cluster.route_name(service), Some(USER), Action::Query(call));
    let outcome = cluster.wait_for_outcome(id);
    let RequestOutcome::Completed(CallOutcome::Replied(result)) = outcome else { panic!("no reply: {outcome:?}") };
    result[0]
}

fn build_suspension() -> Instruction {
    Instruction::new("suspend", [Handles(1), Number(0)])
}

/// Returns a program that stores the result of an external call, which no worker sends.
fn build_external_call() -> Vec<Instruction> {
    vec![
        Instruction::new("call_external", ["cards".into(), "charge".into(), Number(100)]),
        build_suspension(),
        Instruction::new("take_result", [LastHandle, Number(600_000), Number(1000)]),
        Instruction::new("storage_put", ["result".into(), Buffer]),
    ]
}

fn build_schedule(program: &[Instruction]) -> Instruction {
    let argument = Data(encode_programs(&[], program));
    Instruction::new(
        "set_scheduled_timer",
        ["job".into(), "run".into(), argument, build_interval(20_000), Number(11_000)],
    )
}

#[test]
fn only_work_that_has_begun_after_the_backup_gets_a_rejection() {
    let cases = [
        ((5, None), true, FAILED),
        ((5, None), false, REJECTED),
        ((4, Some(5)), true, FAILED),
        ((4, Some(5)), false, REJECTED),
        // Until all groups have version 5, no work can carry a mark.
        ((4, None), true, FAILED),
        ((4, None), false, FAILED),
    ];
    for (versions, is_in_backup, expected) in cases {
        for path in [&["sleep"][..], &["timer"], &["schedule"], &["sleep", "call"], &["timer", "call", "timer"]] {
            let (mut cluster, services) = create_restored_cluster(versions);
            let program = path.iter().rfold(build_external_call(), |program, step| {
                let (argument, delay) = (Data(encode_programs(&[], &program)), Number(11_000));
                match *step {
                    "sleep" => [vec![Instruction::new("sleep", [delay]), build_suspension()], program].concat(),
                    "timer" => vec![Instruction::new("set_timer", ["run".into(), argument, delay])],
                    "schedule" => vec![build_schedule(&program)],
                    _ => {
                        let operands = [services[1].as_str().into(), "run".into(), argument, Number(1), Number(0)];
                        vec![Instruction::new("call", operands)]
                    }
                }
            });
            cluster.time = cluster.time.add_ms(if is_in_backup { 0 } else { 10_000 });
            cluster.submit_program(&services[0], &program);
            cluster.run_rounds(24_000 / BLOCK_INTERVAL_MS);
            let service = &services[usize::from(path.contains(&"call"))];
            assert_eq!(read_result(&mut cluster, service), expected, "{versions:?} {path:?}");
            if path == ["schedule"] {
                cluster.run_rounds(10_000 / BLOCK_INTERVAL_MS);
                assert_eq!(read_result(&mut cluster, service), expected, "{versions:?}: a later occurrence");
            }
        }
    }
}

#[test]
fn schedule_that_work_of_the_backup_has_set_again_gets_no_rejection() {
    for new_program in [Vec::new(), build_external_call()] {
        let (mut cluster, [service, _]) = create_restored_cluster((5, None));
        let sleep = Instruction::new("sleep", [Number(15_000)]);
        cluster.submit_program(&service, &[sleep, build_suspension(), build_schedule(&build_external_call())]);
        cluster.run_rounds(11_000 / BLOCK_INTERVAL_MS);
        cluster.submit_program(&service, &[build_schedule(&new_program)]);
        cluster.run_rounds(13_000 / BLOCK_INTERVAL_MS);
        assert_eq!(read_result(&mut cluster, &service), FAILED, "{} instructions", new_program.len());
    }
}

/// mallet-4. The old cluster may have run the stored timer, so its replacement may repeat that run.
#[test]
fn timer_that_replaces_one_of_the_backup_gets_no_rejection() {
    let build_timer = |interval_ms: Option<u64>, delay_ms| {
        let operands = vec!["job".into(), "run".into(), Data(encode_programs(&[], &build_external_call()))];
        let schedule = Vec::from_iter(interval_ms.map(build_interval));
        let import = if interval_ms.is_some() { "set_scheduled_timer" } else { "set_named_timer" };
        Instruction::new(import, [operands, schedule, vec![Number(delay_ms)]].concat())
    };
    let cancellation = || Instruction::new("cancel_timer", ["job".into()]);
    for (first_interval_ms, interval_ms) in
        [(None, None), (None, Some(50_000)), (Some(60_000), None), (Some(60_000), Some(50_000))]
    {
        let timer = || build_timer(interval_ms, 1000);
        let cases = [
            (true, vec![vec![timer()]], FAILED),
            (true, vec![vec![timer(), timer()]], FAILED),
            (true, vec![vec![timer()], vec![timer()]], FAILED),
            (true, vec![vec![cancellation(), timer()]], FAILED),
            (true, vec![vec![cancellation()], vec![timer()]], REJECTED),
            (false, vec![vec![timer()]], REJECTED),
        ];
        for (index, (is_in_backup, programs, expected)) in cases.into_iter().enumerate() {
            let (mut cluster, [service, _]) = create_restored_cluster((5, None));
            cluster.time = cluster.time.add_ms(if is_in_backup { 0 } else { 10_000 });
            cluster.run_program(&service, &[build_timer(first_interval_ms, 30_000)]);
            cluster.time = cluster.time.add_ms(10_000);
            programs.iter().for_each(|program| cluster.run_program(&service, program));
            cluster.run_rounds(3000 / BLOCK_INTERVAL_MS);
            let result = read_result(&mut cluster, &service);
            assert_eq!(result, expected, "case {index}, from the interval {first_interval_ms:?} to {interval_ms:?}");
            cluster.verify_replay(index as u64);
        }
    }
}

fn build_guest_with_field<T: ssc_sdk::Encode>() -> &'static [u8] {
    let mut writer = SchemaWriter::new("Job");
    writer.begin_storage_field("field", "", &[] as &[(&str, usize)]);
    T::describe_type(&mut writer);
    build_declared_guest(&Schema::decode(&writer.into_bytes()).unwrap()).leak()
}

/// A new update runs in each block of the drain. Equal commands share an upgrade, and take turns to run its steps.
#[test]
fn upgrade_of_the_backup_gets_no_rejection_whichever_command_ends_its_drain() {
    let (old_wasm, wasm) = (build_guest_with_field::<u8>(), build_guest_with_field::<String>());
    let timer = ["run".into(), Data(encode_programs(&[], &build_external_call())), Number(0)];
    let argument = encode_programs(&[], &[Instruction::new("set_timer", timer)]);
    let cases = [(true, false, FAILED), (true, true, FAILED), (false, false, REJECTED)];
    for ((is_in_backup, is_repeated, expected), offset) in cases.into_iter().flat_map(|case| [(case, 0), (case, 1)]) {
        let (mut cluster, [service, neighbour]) = create_restored_cluster((5, None));
        cluster.move_service(&neighbour, 0);
        let first_upgrade = Upgrade::new(cluster.upload_module(old_wasm), encode_programs(&[], &[]));
        let unchecked_fields = vec!["field".into()];
        let command = Command::ForceDeploy(Upgrade { unchecked_fields, ..first_upgrade });
        assert_replied(&cluster.run_command(&service, command));
        let upgrade =
            Upgrade { drain_timeout_ms: Some(60_000), ..Upgrade::new(cluster.upload_module(wasm), argument.clone()) };
        cluster.time = cluster.time.add_ms(if is_in_backup { 0 } else { 10_000 });
        let sleep = Instruction::new("sleep", [Number(12_000 + offset * BLOCK_INTERVAL_MS)]);
        cluster.submit_program(&service, &[sleep, build_suspension()]);
        cluster.run_rounds(2);
        let mut ids = vec![cluster.submit_command(OWNER, &service, Command::Upgrade(upgrade.clone()))];
        cluster.run_rounds(11_000 / BLOCK_INTERVAL_MS);
        assert_eq!(cluster.outcomes.get(&ids[0]), None, "the upgrade needs no drain");
        ids.extend(is_repeated.then(|| cluster.submit_command(OWNER, &service, Command::Upgrade(upgrade))));
        for _ in 0..3000 / BLOCK_INTERVAL_MS {
            cluster.submit_program(&neighbour, &[]);
            cluster.run_rounds(1);
        }
        ids.into_iter().for_each(|id| assert_replied(&cluster.wait_for_outcome(id)));
        let result = read_result(&mut cluster, &service);
        assert_eq!(result, expected, "is_in_backup {is_in_backup}, is_repeated {is_repeated}, offset {offset}");
    }
}

/// caliper-2. A request of the backup can stay queued until after the change.
#[test]
fn changed_request_lifetime_does_not_change_which_requests_are_new() {
    for (is_in_backup, lifetime_factor, expected) in [(true, 2.0, FAILED), (false, 0.9, REJECTED)] {
        let (mut cluster, [service, _]) = create_restored_cluster((5, None));
        let value = (cluster.registry.limits.max_request_lifetime_ms as f64 * lifetime_factor) as u64;
        let change = RegistryChange::SetLimit { name: "max_request_lifetime_ms".into(), value };
        cluster.run_block(0, Some(build_payload(&[&sign_change(&cluster.registry, change)])));
        cluster.time = cluster.time.add_ms(if is_in_backup { 0 } else { 10_000 });
        cluster.run_program(&service, &build_external_call());
        assert_eq!(read_result(&mut cluster, &service), expected, "max_request_lifetime_ms = {value}");
    }
}

/// caliper-6. The overdue timers of a backup run at once, so they can exceed a limit that the old cluster never reached.
#[test]
fn call_of_the_backup_beyond_the_limit_of_timers_fails_instead_of_being_refused() {
    for is_in_backup in [true, false] {
        let (mut cluster, [service, _]) = create_restored_cluster((5, None));
        let change = RegistryChange::SetLimit { name: "max_service_timer_count".into(), value: 1 };
        cluster.run_block(0, Some(build_payload(&[&sign_change(&cluster.registry, change)])));
        cluster.time = cluster.time.add_ms(if is_in_backup { 0 } else { 10_000 });
        let program = [vec![Instruction::new("sleep", [Number(60_000)])], build_external_call()].concat();
        let id = cluster.submit_program(&service, &program);
        let outcome = cluster.wait_for_outcome(id);
        if is_in_backup {
            assert_replied(&outcome);
            assert_eq!(read_result(&mut cluster, &service), FAILED);
        } else {
            // The guest awaits the refusal as if it were a handle.
            assert_eq!(expect_failure(&outcome), (FailureReason::Trapped, false));
        }
        assert_eq!(cluster.sum_statistic(|statistics| statistics.refused_call_count), 1);
        cluster.verify_replay(0);
    }
}

/// They have the registry of the old cluster, so they would take the work of the backup for new work.
#[test]
fn blocks_of_a_restore_run_no_task_and_end_no_external_call() {
    let mut cluster = Cluster::new(2, build_limits());
    let [service, _] = cluster.deploy_program_services();
    cluster.submit_program(&service, &build_external_call());
    cluster.run_rounds(1);
    cluster.submit_program(&service, &[]);
    let group = cluster.route_name(&service).to_index();
    let transaction_count = cluster.sum_statistic(|statistics| statistics.transaction_count);
    assert_eq!(cluster.groups[group].count_queue_entries("timers"), 1);
    cluster.groups[group].replica.executor.abandon_upgrade();
    cluster.time = cluster.time.add_ms(1000);
    cluster.run_rounds(3);
    assert_eq!(cluster.sum_statistic(|statistics| statistics.transaction_count), transaction_count);
    assert_eq!(cluster.groups[group].count_queue_entries("timers"), 1);
}
