//! What a device key may do for its account. Everything that is not listed here needs the account key.

use ssc_types::{
    CallOutcome, Caller, RejectionReason, Request, RequestId, RequestOutcome, StateError, Timestamp, UnknownReason,
};

use crate::block::context::BlockContext;
use crate::state::outcomes::build_rejection;

/// Returns the rejection of `request` if its delegation has expired by the wall clocks, whose steps block time ignores.
pub fn reject_expired_delegation(context: &BlockContext, request: &Request) -> Option<CallOutcome> {
    let (expiry, wall_time) = (request.get_delegation()?.terms.expiry, context.state.clock.wall_time);
    (context.time <= request.expiry && expiry < wall_time).then(|| {
        let message =
            format!("the delegation expired at {} ms; the clocks of the replicas show {} ms", expiry.0, wall_time.0);
        build_rejection(RejectionReason::NotAuthorized, message)
    })
}

/// Returns what `lookup` may learn of the `outcome` of the request `id`, which expires at `expiry`. Every device may learn
/// that the request was rejected, because a withheld outcome would tell that it has run.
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
    Ok(match completion {
        _ if may_look_up => outcome,
        CallOutcome::Rejected(rejection) => RequestOutcome::Completed(build_rejection(
            rejection.reason,
            format!("{:?}; the account key gets the message", rejection.reason),
        )),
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
