//! The operations for a retired group. The registry states what that group would have answered.

use ssc_types::{Action, HashRange, RequestOutcome, Route};

use super::{Session, Submission};
use crate::{CertifiedOutcome, ClientError};

impl Session {
    /// Ends all operations. It must precede the removal of the members.
    pub(super) fn finish_retired_operations(&mut self, registry: &ssc_types::Registry) {
        for id in Vec::from_iter(self.operations.iter().map(|(id, _)| id)) {
            let result = build_retired_result(registry, &self.get_operation(id).submission);
            self.finish_operation(id, result);
        }
    }
}

/// Returns the result of `submission`, whose group `registry` retires.
pub(super) fn build_retired_result(registry: &ssc_types::Registry, submission: &Submission) -> super::OperationResult {
    let (group, reference) = (submission.request.get_group(), submission.request.get_reference());
    let retirement = registry.groups[group.to_index()].retirement.as_ref().expect("the group is retired");
    let (action, time) = (&submission.request.get_request().action, retirement.max_request_expiry);
    if action.get_service().is_some() && (action.is_read() || reference.expiry > time) {
        let route = Route { group: registry.resolve_group(group), range: HashRange::ALL };
        Ok(CertifiedOutcome { outcome: RequestOutcome::Moved(route), group, height: 0, time })
    } else if action.is_read() && !matches!(action, Action::Lookup(_)) {
        Err(ClientError::Invalid(format!("group {group} is retired")))
    } else {
        Err(ClientError::Unknown { group, reference, cause: "it is retired, and retains no outcome".into() })
    }
}
