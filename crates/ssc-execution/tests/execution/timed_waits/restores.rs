//! External calls in a restored cluster.

use std::sync::Arc;

use ssc_types::PROTOCOL_VERSION;

use super::*;
use crate::program::Operand::*;
use crate::program::{Instruction, build_interval, build_program_call, encode_programs};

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
