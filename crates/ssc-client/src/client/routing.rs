//! The routes that a client has learned from certified outcomes, and the delays while it follows them.

use std::sync::PoisonError;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use ssc_types::{
    AUTHORIZATION_METHOD, Action, Bytes, GroupId, HashRange, MethodCall, RequestOutcome, Route, ServiceName, Timestamp,
};
use tokio::sync::oneshot;

use super::Client;
use crate::request::generate_nonce;
use crate::session::{OperationResult, Responders};
use crate::worker::Command;
use crate::{ClientError, PreparedRequest};

/// An outdated route costs a few hops. More occur only while a handoff travels and each group names the other.
const IMMEDIATE_HOP_COUNT: u32 = 3;
const INITIAL_DELAY: Duration = Duration::from_millis(5);
const MAX_DELAY: Duration = Duration::from_millis(500);
/// A step that another one may have to follow gets the timeout divided by this.
const STEP_TIMEOUT_DIVISOR: u32 = 4;

/// The hops of one operation after [`ssc_types::RequestOutcome::Moved`].
#[derive(Debug, Default)]
pub struct Hops {
    count: u32,
    start_time: Option<Instant>,
}

impl Client {
    /// Returns the group that hosts `service`, as far as the client has learned. It knows a newer route otherwise.
    pub fn route_service(&self, service: &ServiceName) -> GroupId {
        self.0.routes.read().unwrap_or_else(PoisonError::into_inner).route_service(service)
    }

    /// Applies a route that `source` has certified to the names that lead to `source`. So a group with more than f
    /// Byzantine members cannot attract the requests for other groups.
    pub(crate) fn learn_route(&self, source: GroupId, route: Route) {
        let mut routes = self.0.routes.write().unwrap_or_else(PoisonError::into_inner);
        for &range in routes.select_hashes(&route.range.into(), source).get_ranges() {
            routes.set_route(Route { range, ..route });
        }
    }

    /// Like [`Self::learn_route`], after a search for the group of `route` if that is unknown.
    pub(super) async fn discover_route(&self, source: GroupId, route: Route, deadline: Instant) {
        if self.run_until_deadline(deadline, self.discover_group(route.group, source)).await == Some(Some(true)) {
            self.learn_route(source, route);
        }
    }

    /// Records whether `group` has answered the request that has ended with `result`.
    pub(super) fn record_result(&self, group: GroupId, result: &OperationResult) {
        let has_failed = matches!(result, Err(ClientError::Unknown { .. } | ClientError::Unavailable { .. }));
        let flag = &self.0.failed_groups[group.to_index()];
        if flag.load(Relaxed) != has_failed {
            flag.store(has_failed, Relaxed);
        }
    }

    /// Returns the service of `action` if a learned route leads it to `group`, which has not answered its last request.
    pub(super) fn find_service_to_reroute<'a>(&self, action: &'a Action, group: GroupId) -> Option<&'a ServiceName> {
        let has_failed = self.0.failed_groups.get(group.to_index()).is_some_and(|flag| flag.load(Relaxed));
        action.get_service().filter(|service| has_failed && self.0.registry.route_service(service) != group)
    }

    /// Returns the group for `service` instead of the failed `group`, which cannot report that the service has left it.
    ///
    /// It follows the routes from the group to which the name hashes, as a new client does. The learned route stays unless
    /// they end at another group, so an outage of that first group costs no route.
    pub(super) async fn check_route(&self, service: &ServiceName, group: GroupId, deadline: Instant) -> GroupId {
        let method = AUTHORIZATION_METHOD.parse().expect("the name is valid");
        let action = Action::Query(MethodCall { service: service.clone(), method, argument: Bytes::new() });
        let (mut host, deadline) = (self.0.registry.route_service(service), self.compute_step_deadline(deadline));
        for _ in 0..self.get_current_registry().groups.len() {
            if host == group {
                break;
            }
            // The query has expired, so it does not run. A group checks the route first.
            let probe = PreparedRequest::new(
                self.0.registry.cluster,
                host,
                None,
                action.clone(),
                generate_nonce(),
                Timestamp(0),
            );
            let result = self.run_operation(probe.with_flow(self.2), None, Responders::default(), deadline).await;
            match result.map(|certified| certified.outcome) {
                Ok(RequestOutcome::Moved(route)) => host = route.group,
                Ok(_) => {
                    let hash = service.compute_hash();
                    self.learn_route(group, Route { group: host, range: HashRange { first: hash, last: hash } });
                    return host;
                }
                Err(_) => break,
            }
        }
        group
    }

    /// Checks the route of `service` once, after one step. Returns its new group, and stays pending if that is `group`.
    pub(super) async fn wait_for_route_change(
        &self,
        service: &ServiceName,
        group: GroupId,
        deadline: Instant,
    ) -> GroupId {
        self.wait_for_duration(self.0.settings.timeout / STEP_TIMEOUT_DIVISOR).await;
        let host = self.check_route(service, group, deadline).await;
        if host == group { std::future::pending().await } else { host }
    }

    /// Returns the deadline of a step that must leave time for another one before `deadline`.
    pub(super) fn compute_step_deadline(&self, deadline: Instant) -> Instant {
        deadline.min(Instant::now() + self.0.settings.timeout / STEP_TIMEOUT_DIVISOR)
    }

    /// Returns the output of `future`, or `None` at `deadline`.
    pub(super) async fn run_until_deadline<T>(&self, deadline: Instant, future: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            output = future => Some(output),
            () = self.wait_for_duration(deadline.saturating_duration_since(Instant::now())) => None,
        }
    }

    /// Waits until an operation should follow the route of its service. Returns `false` after the client's timeout.
    pub async fn wait_for_next_hop(&self, hops: &mut Hops) -> bool {
        if let Some(delay_count) = hops.count.checked_sub(IMMEDIATE_HOP_COUNT) {
            self.wait_for_duration(MAX_DELAY.min(INITIAL_DELAY * (1 << delay_count.min(8)))).await;
        }
        hops.count += 1;
        hops.start_time.get_or_insert_with(Instant::now).elapsed() < self.0.settings.timeout
    }

    /// Sleeps on an I/O thread, because the runtime of the caller may have no timers.
    pub(crate) async fn wait_for_duration(&self, duration: Duration) {
        let (responder, response) = oneshot::channel();
        self.send_command(GroupId(0), Command::DropAt(Instant::now() + duration, responder));
        let _ = response.await;
    }
}
