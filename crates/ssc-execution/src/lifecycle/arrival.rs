//! Keeps the commands that depend on the whole queue of a service from running while a part of it still follows a handoff.

use ssc_types::{Caller, Command, RequestOutcome, ServiceName, StateError, UnknownReason};

use super::{Instruction, may_manage};
use crate::block::context::BlockContext;
use crate::moves::{is_deleted_name_reserved, reserve_deleted_name};
use crate::scheduler::task::{QueuedCall, RequestOrigin};

impl Instruction {
    /// Returns whether it deletes, replaces, exports or upgrades an existing service.
    fn depends_on_queue(&self) -> bool {
        let Self::Command(command) = self else { return true };
        !matches!(
            command,
            Command::Create { .. }
                | Command::UploadModule(_)
                | Command::Pause
                | Command::Resume
                | Command::SetController { .. }
                | Command::SetWorker { .. }
                | Command::FinishExport(_)
                | Command::StartImport(_)
                | Command::ImportPage { .. }
                | Command::CancelImport
        )
    }
}

/// Returns whether `instruction` must not run before the previous host of `name` has forwarded all calls.
fn must_await_arrival(
    context: &mut BlockContext,
    name: &ServiceName,
    caller: &Caller,
    instruction: &Instruction,
) -> Result<bool, StateError> {
    if !context.state.moves.is_arriving(name) || !may_manage(context, caller, name)? {
        return Ok(false);
    }
    Ok(match context.state.services.find_service(context.tree, name)? {
        Some(_) => instruction.depends_on_queue(),
        None => is_deleted_name_reserved(context, name)?,
    })
}

/// Forgets the request `origin` and returns `true`, if its `instruction` needs calls that have yet to arrive. Its client sends it again.
pub fn withdraw_during_arrival(
    context: &mut BlockContext,
    name: &ServiceName,
    origin: RequestOrigin,
    caller: &Caller,
    instruction: &Instruction,
) -> Result<bool, StateError> {
    let must_wait = must_await_arrival(context, name, caller, instruction)?;
    // It rejects all calls anyway, also those that arrive later.
    if must_wait && matches!(instruction, Instruction::Command(Command::ForceDelete)) {
        reserve_deleted_name(context, name);
        return Ok(false);
    }
    if must_wait {
        context.state.requests.remove_request(&origin);
        context.output.replies.push_reply(&origin, RequestOutcome::Unknown(UnknownReason::ServiceMoving));
    }
    Ok(must_wait)
}

/// Makes the running `call` and all later calls to `name` wait and returns `true`, if its `instruction` needs calls that have yet
/// to arrive.
pub fn delay_during_arrival(
    context: &mut BlockContext,
    name: &ServiceName,
    call: &QueuedCall,
    instruction: &Instruction,
) -> Result<bool, StateError> {
    let must_wait = must_await_arrival(context, name, &Caller::Service(call.caller.clone()), instruction)?;
    if must_wait {
        context.state.scheduler.return_call(context.tree, name, call.clone())?;
        context.state.scheduler.stop_calls(context.tree, name);
    }
    Ok(must_wait)
}
