//! Decodes the timers of a service over several blocks, before a request upgrades it.
//!
//! After each step, the request returns to the queue of its service with its [`TimerScan`]. The scan decides nothing: the
//! upgrade is still one transaction, which examines each timer that the scan has not covered.

use serde::{Deserialize, Serialize};
use ssc_types::{Caller, Command, Digest, RejectionReason, ServiceName, Timestamp};

use super::access::read_metadata;
use super::module_access::require_usable_module;
use super::module_store::read_module_digest;
use super::timer_check::{CheckedTimers, extend_checked_timers};
use super::{CommandError, CommandResult, Instruction, build_command_error, may_manage, run_instruction};
use crate::ExecutionError;
use crate::context::BlockContext;
use crate::task::{Operation, Origin, QueuedRequest, Task};
use crate::waits::TimerKey;

/// The fuel after which a step decodes no further timer.
const STEP_FUEL: u64 = 100_000_000;

/// The ID of a service, that of its module and the time of its last deployment.
type DeploymentIdentity = (u64, u64, Timestamp);

/// The progress of a request that upgrades a service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimerScan {
    /// The module of an [`Operation::Deploy`], or `None` for an [`Operation::Manage`].
    pub deployed_module: Option<Digest>,
    replaced_deployment: DeploymentIdentity,
    checked_timers: CheckedTimers,
}

/// Runs `instruction`, which `request` encodes, or one step of its scan. `scan` is the result of the previous step.
pub fn run_requested_instruction(
    context: &mut BlockContext,
    name: &ServiceName,
    request: QueuedRequest,
    instruction: Instruction,
    mut scan: Option<TimerScan>,
) -> Result<(), ExecutionError> {
    let origin = Origin::Request(request.origin);
    match (advance_scan(context, name, &request.caller, &instruction, &mut scan), scan) {
        (Ok(true), Some(scan)) if context.time < request.origin.expiry => {
            let (operation, accepted_time) = (Operation::ScanTimers(Box::new(scan)), context.time);
            context
                .state
                .scheduler
                .push_task(name, Task::Request(QueuedRequest { operation, accepted_time, ..request }));
            Ok(())
        }
        (Ok(_), scan) => {
            run_instruction(context, name, origin, request.caller, 0, instruction, scan.map(|scan| scan.checked_timers))
        }
        (Err(CommandError::Outcome(outcome)), _) => Ok(context.send_outcome(origin, outcome)?),
        (Err(CommandError::Local(error)), _) => Err(error),
    }
}

/// Returns whether the scan needs a further step.
fn advance_scan(
    context: &mut BlockContext,
    name: &ServiceName,
    caller: &Caller,
    instruction: &Instruction,
    scan: &mut Option<TimerScan>,
) -> CommandResult<bool> {
    let (module, deployed_module) = match instruction {
        Instruction::Deploy(module, _) => (module, Some(*module)),
        Instruction::Command(Command::Upgrade(upgrade) | Command::Undo { upgrade, is_forced: false }) => {
            (&upgrade.module, None)
        }
        _ => return Ok(false),
    };
    let service = context.state.services.find_service(context.tree, name)?;
    let service = service.filter(|service| service.timer_count > 0 || scan.is_some());
    if let Some(service) = service
        && read_module_digest(context, service.module_id)? == *module
    {
        return Ok(false);
    }
    let identity = match service {
        Some(service) => Some((service.id, service.module_id, read_metadata(context.tree, service.id)?.deployed_time)),
        None => None,
    };
    // That command was accepted later, so this one must not override it.
    if scan.as_ref().is_some_and(|scan| Some(scan.replaced_deployment) != identity) {
        let message =
            format!("service {name} was deployed or deleted while the timers were checked for module {module}");
        return Err(build_command_error(RejectionReason::Conflict, message));
    }
    let Some((service, replaced_deployment)) = service.zip(identity) else { return Ok(false) };
    if !may_manage(context, caller, name)? {
        return Ok(false);
    }
    let module_id = require_usable_module(context, module, caller, name.get_namespace())?;
    let (end_key, last_sequence) =
        (TimerKey { due_time: Timestamp(0), sequence: 0 }, context.state.counters.last_sequence);
    let checked_timers = CheckedTimers { end_key, last_sequence };
    let scan = scan.get_or_insert(TimerScan { deployed_module, replaced_deployment, checked_timers });
    extend_checked_timers(context, name, &service, module_id, &mut scan.checked_timers, STEP_FUEL)
}
