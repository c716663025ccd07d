//! Moving services and slots to other groups.

use std::time::Duration;

use ssc_crypto::SigningKey;
use ssc_types::{
    Action, GroupId, HashRanges, Inspection, MoveOrder, MovePhase, MoveScope, MoveStatus, RetirementError, Route,
};

use crate::{Client, ClientError, ManagementError};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Client {
    /// Starts a move, or finds the same unfinished one. The groups then complete it without the client.
    ///
    /// A range of slots leaves `source`. A service leaves its host, whatever `source` is.
    pub async fn start_move(
        &self,
        key: &SigningKey,
        source: GroupId,
        order: &MoveOrder,
    ) -> Result<MoveStatus, ManagementError> {
        let permission = self.run_action(key, order.destination, Action::PermitMove(order.scope.clone())).await;
        // The outcome of that request is unknown then, but no move has started.
        if self.get_current_registry().is_retired(order.destination) {
            return Err(ClientError::Invalid(RetirementError::Retired(order.destination).to_string()).into());
        }
        permission?.get_reply()?;
        Ok(self.run_action(key, source, Action::StartMove(order.clone())).await?.decode_reply()?)
    }

    /// Like [`Self::start_move`], but waits until the move has finished or failed, and passes each status to `observe`.
    /// An error after the first status concerns a poll, and the move continues.
    pub async fn run_move(
        &self,
        key: &SigningKey,
        source: GroupId,
        order: &MoveOrder,
        mut observe: impl FnMut(&MoveStatus),
    ) -> Result<MoveStatus, ManagementError> {
        let mut status = self.start_move(key, source, order).await?;
        while !status.has_ended() {
            observe(&status);
            self.wait_for_duration(POLL_INTERVAL).await;
            let MoveStatus { id, source, .. } = status;
            let next: Option<_> = match self.run_inspection(key, source, Inspection::DescribeMove(id)).await {
                // A stall of `source` has outlasted the poll, which says nothing about the move.
                Err(ManagementError::Client(ClientError::Expired { .. })) => continue,
                result => result?,
            };
            status = next.ok_or_else(|| ClientError::Internal(format!("group {source} has forgotten move {id}")))?;
        }
        if let (MovePhase::Finished, MoveScope::Service(_)) = (&status.phase, &order.scope) {
            self.learn_route(status.source, Route { group: order.destination, range: order.scope.compute_range() });
        }
        Ok(status)
    }

    /// Returns the names that `group` hosts. Any key may ask.
    pub async fn list_hosted_names(&self, key: &SigningKey, group: GroupId) -> Result<HashRanges, ManagementError> {
        let (mut routes, mut next_hash) = (Vec::<Route>::new(), Some(0));
        while let Some(hash) = next_hash {
            let page: Vec<Route> = self.run_inspection(key, group, Inspection::ListRoutes(hash)).await?;
            next_hash = page.last().and_then(|route| route.range.last.checked_add(1));
            page.iter().filter(|route| route.group != group).for_each(|route| self.learn_route(group, *route));
            routes.extend(page.into_iter().filter(|route| route.group == group));
        }

        Ok(routes.into_iter().map(|route| route.range).collect())
    }
}
