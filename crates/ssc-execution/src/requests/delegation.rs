//! What a device key may do for its account. Everything that is not listed here needs the account key.

use ssc_types::{
    CallOutcome, Caller, Failure, Rejection, RejectionReason, Request, RequestId, RequestOutcome, StateError,
    Timestamp, UnknownReason,
};

use crate::block::context::BlockContext;
use crate::requests::idempotency::is_refusal;
use crate::state::outcomes::{build_failure, build_rejection};

/// Returns a rejection if the `expiry` of a delegation has passed, by block time or by the wall clocks, whose steps that ignores.
pub fn reject_expired_delegation(context: &BlockContext, expiry: Option<Timestamp>) -> Option<CallOutcome> {
    let time = context.time.max(context.state.clock.wall_time);
    expiry.filter(|expiry| *expiry < time).map(|expiry| {
        let message =
            format!("the delegation expired at {} ms; the clocks of the replicas show {} ms", expiry.0, time.0);
        build_rejection(RejectionReason::NotAuthorized, message)
    })
}

/// Returns what `lookup` may learn of the `outcome` of the request `id`, which expires at `expiry`. Every device may learn
/// that the request was rejected or found no space, because a withheld outcome would tell that it has run.
pub fn restrict_lookup(
    context: &BlockContext,
    lookup: &Request,
    expiry: Timestamp,
    id: &RequestId,
    outcome: RequestOutcome,
) -> Result<RequestOutcome, StateError> {
    let (Some(delegation), RequestOutcome::Completed(completion)) = (lookup.get_delegation(), &outcome) else {
        return Ok(outcome);
    };
    let may_look_up =
        context.state.requests.delegated_updates.may_look_up(context.tree, expiry, id, &delegation.terms)?;
    let build_message = |reason: &dyn std::fmt::Debug| format!("{reason:?}; the account key gets the message");
    Ok(match completion {
        _ if may_look_up => outcome,
        CallOutcome::Rejected(Rejection { reason, .. }) => {
            RequestOutcome::Completed(build_rejection(*reason, build_message(reason)))
        }
        CallOutcome::Failed(Failure { reason, .. }) if is_refusal(completion) => {
            RequestOutcome::Completed(build_failure(*reason, false, build_message(reason)))
        }
        _ => RequestOutcome::Unknown(UnknownReason::OutcomeWithheld),
    })
}

/// Returns who `request` starts an invocation as.
pub fn build_caller(request: &Request) -> Caller {
    match (request.get_sender(), request.get_delegation()) {
        (None, _) => Caller::Anonymous,
        (Some(&account), None) => Caller::User(account),
        (Some(&account), Some(delegation)) => Caller::Device { account, device: Box::new(delegation.terms.device) },
    }
}
