//! External calls in a restored cluster.

use std::sync::Arc;

use super::*;
use crate::program::Operand::*;
use crate::program::{Instruction, build_interval, build_program_call, encode_programs};

/// The first byte of the result of a call.
const REJECTED: u8 = 1;
const FAILED: u8 = 2;

/// Returns a restored cluster whose backup has the requests of its first 10 s, and a service in each of its groups.
fn create_restored_cluster() -> (Cluster, [String; 2]) {
    let mut cluster = Cluster::new(2, Limits { max_call_depth: 2, ..build_limits() });
    let max_request_expiry = cluster.time.add_ms(10_000 + cluster.registry.limits.max_request_lifetime_ms);
    let restored_from = Some(Restoration { backup: Digest::default(), version: 1, max_request_expiry });
    cluster.registry = Arc::new(Registry { restored_from, ..Registry::clone(&cluster.registry) });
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

#[test]
fn only_work_that_has_begun_after_the_backup_gets_a_rejection() {
    let suspend = || Instruction::new("suspend", [Handles(1), Number(0)]);
    let call_external = [
        Instruction::new("call_external", ["cards".into(), "charge".into(), Number(100)]),
        suspend(),
        Instruction::new("take_result", [LastHandle, Number(600_000), Number(1000)]),
        Instruction::new("storage_put", ["result".into(), Buffer]),
    ];
    for (is_in_backup, expected) in [(true, FAILED), (false, REJECTED)] {
        for path in [&["sleep"][..], &["timer"], &["schedule"], &["sleep", "call"], &["timer", "call", "timer"]] {
            let (mut cluster, services) = create_restored_cluster();
            let program = path.iter().rfold(call_external.to_vec(), |program, step| {
                let (argument, delay) = (Data(encode_programs(&[], &program)), Number(11_000));
                match *step {
                    "sleep" => [vec![Instruction::new("sleep", [delay]), suspend()], program].concat(),
                    "timer" => vec![Instruction::new("set_timer", ["run".into(), argument, delay])],
                    "schedule" => {
                        let operands = ["job".into(), "run".into(), argument, build_interval(20_000), delay];
                        vec![Instruction::new("set_scheduled_timer", operands)]
                    }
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
            assert_eq!(read_result(&mut cluster, service), expected, "{path:?}");
            if path == ["schedule"] {
                cluster.run_rounds(10_000 / BLOCK_INTERVAL_MS);
                assert_eq!(read_result(&mut cluster, service), REJECTED, "the old cluster had no later occurrence");
            }
        }
    }
}
