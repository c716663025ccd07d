//! The routes that a client has learned from certified outcomes, and the delays while it follows them.

use std::collections::BTreeSet;
use std::future::pending;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, PoisonError};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use ssc_types::{
    AUTHORIZATION_METHOD, Action, Bytes, GroupId, HashRange, MethodCall, RequestOutcome, Route, ServiceName, Timestamp,
};
use tokio::sync::{SemaphorePermit, oneshot};

use super::Client;
use crate::request::generate_nonce;
use crate::session::{OperationResult, Responders};
use crate::worker::Command;
use crate::{CertifiedRoutePage, PreparedRequest};

/// An outdated route costs a few hops. More occur only while a handoff travels and each group names the other.
const IMMEDIATE_HOP_COUNT: u32 = 3;
const INITIAL_DELAY: Duration = Duration::from_millis(5);
const MAX_DELAY: Duration = Duration::from_millis(500);
/// A step that another one may have to follow gets the timeout divided by this.
const STEP_TIMEOUT_DIVISOR: u32 = 4;
/// Each of the two optional delays of a hop gets at most the remaining time divided by this, so no number of hops exhausts it.
const HOP_DELAY_DIVISOR: u32 = 32;
/// How long a group has to answer before the client also asks the other groups for its routes.
const ROUTE_PAGE_DELAY: Duration = Duration::from_millis(250);

/// What a client has found out about a name from one group, or from the certified routes of that group.
#[derive(Clone)]
enum RouteStep {
    Hosted,
    Moved(GroupId),
    /// The group has not answered, and this page leads to another one.
    Published(GroupId, Arc<CertifiedRoutePage>),
    Unknown,
}

/// Clears its flag if it is dropped before it has been emptied.
struct ClearOnDrop<'a>(Option<&'a AtomicBool>);

impl Drop for ClearOnDrop<'_> {
    fn drop(&mut self) {
        self.0.inspect(|flag| flag.store(false, Relaxed));
    }
}

/// The hops of one operation after [`ssc_types::RequestOutcome::Moved`].
#[derive(Debug, Default)]
pub struct Hops {
    count: u32,
    start_time: Option<Instant>,
}

/// Returns `delay`, shortened so that later hops and the request have time before `deadline`.
pub(super) fn limit_hop_delay(delay: Duration, deadline: Instant) -> Duration {
    delay.min(deadline.saturating_duration_since(Instant::now()) / HOP_DELAY_DIVISOR)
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

    /// Returns the output of `answer`. Dropping the future may be the timeout of the caller, so the next operation for `group` then
    /// checks its route, like the first one.
    pub(super) async fn wait_for_answer<T>(&self, group: GroupId, answer: impl Future<Output = T>) -> T {
        let mut guard = ClearOnDrop(self.0.health.get(group.to_index()).map(|health| &health.has_answered));
        let output = answer.await;
        guard.0.take();
        output
    }

    fn has_failed(&self, group: GroupId) -> bool {
        self.0.health.get(group.to_index()).is_some_and(|health| health.has_failed.load(Relaxed))
    }

    pub(super) fn has_answered(&self, group: GroupId) -> bool {
        self.0.health.get(group.to_index()).is_some_and(|health| health.has_answered.load(Relaxed))
    }

    /// Returns the service of `action` and a permit to check its route, if `group` has failed and has such a permit left.
    pub(super) fn start_route_check(
        &self,
        action: &Action,
        group: GroupId,
    ) -> Option<(ServiceName, SemaphorePermit<'_>)> {
        let service = action.get_service().filter(|_| self.has_failed(group))?;
        let permit = self.0.health[group.to_index()].route_checks.try_acquire().ok()?;
        Some((service.clone(), permit))
    }

    /// Returns the service of `action` if its route must be checked before the client signs `action` for `group`.
    ///
    /// Only `group` can prove that an update which was sent to it never runs, so the first one waits until that group answers.
    pub(super) fn find_service_to_check<'a>(&self, action: &'a Action, group: GroupId) -> Option<&'a ServiceName> {
        let is_first_update = !action.is_read() && !self.has_answered(group);
        action.get_service().filter(|_| is_first_update || self.has_failed(group))
    }

    /// Returns the group for `service` instead of `group`, which may be unable to report that the service has left it.
    ///
    /// It follows the routes from the group to which the name hashes, unless a `group` that has neither answered nor failed
    /// knows one. The learned route stays unless they pass `group` or end at a host, so an outage of that first group costs no route.
    pub(super) async fn check_route(&self, service: &ServiceName, group: GroupId, deadline: Instant) -> GroupId {
        let is_single_group = || self.get_current_registry().groups.len() == 1;
        if is_single_group() {
            // The cluster may have grown since its file was written.
            self.run_until_deadline(self.compute_step_deadline(deadline), self.fetch_member_records(GroupId(0), |_| 1))
                .await;
            if is_single_group() {
                return group;
            }
        }
        let is_new_group = !self.has_answered(group) && !self.has_failed(group) && self.route_service(service) == group;
        let slot_group = self.0.registry.route_service(service);
        let mut host = if is_new_group { group } else { slot_group };
        let mut may_restart = host != slot_group;
        let (mut visited_groups, mut is_hosted) = (BTreeSet::new(), false);
        while !is_hosted && visited_groups.insert(host) {
            // Only a hop without a result times out, so the length of a route does not matter.
            let step = self.find_next_step(service, host, host == group, deadline);
            match self.run_until_deadline(self.compute_step_deadline(deadline), step).await {
                Some(RouteStep::Moved(next_group) | RouteStep::Published(next_group, _)) => host = next_group,
                Some(RouteStep::Hosted) => is_hosted = true,
                Some(RouteStep::Unknown) if host == group && std::mem::take(&mut may_restart) => {
                    (host, visited_groups) = (slot_group, BTreeSet::new());
                }
                Some(RouteStep::Unknown) | None => break,
            }
        }
        if host == group || !(is_hosted || visited_groups.contains(&group)) {
            return group;
        }
        self.learn_route(group, Route { group: host, range: HashRange::from_hash(service.compute_hash()) });
        host
    }

    /// Returns the certificate of a route from `group` to another group for `service`, for a third party. It is empty if
    /// `group` answers itself, and `None` if the client gets neither an answer nor a certificate.
    pub async fn find_route_certificate(&self, service: &ServiceName, group: GroupId) -> Option<Bytes> {
        let deadline = self.compute_deadline();
        let step = self.run_until_deadline(deadline, self.find_next_step(service, group, true, deadline)).await?;
        // The third party cannot verify the update that names the successor, so it gets the last routes of the group.
        if self.get_current_registry().is_retired(group) {
            return Some(self.fetch_route_page(group, service.compute_hash()).await?.certificate.clone());
        }
        match step {
            RouteStep::Published(_, certified) => Some(certified.certificate.clone()),
            RouteStep::Hosted | RouteStep::Moved(_) => Some(Bytes::new()),
            RouteStep::Unknown => None,
        }
    }

    /// Asks `group` about `service`, and the other groups for the routes of `group` if that fails or is slow. `is_default` tells
    /// that the request goes to `group` unless it has another route, so its answer is not awaited without one.
    async fn find_next_step(
        &self,
        service: &ServiceName,
        group: GroupId,
        is_default: bool,
        deadline: Instant,
    ) -> RouteStep {
        let follow_page = async {
            let hash = service.compute_hash();
            let certified = self.fetch_route_page_for_hop(group, hash, deadline).await;
            // The search may have brought the retirement, after which the discarded key shares must not sign a route.
            if let registry = self.get_current_registry()
                && registry.is_retired(group)
            {
                let successor = registry.resolve_group(group);
                self.learn_route(group, Route { group: successor, range: HashRange::ALL });
                return Some(RouteStep::Moved(successor));
            }
            let certified = certified?;
            let route = certified.page.find_route(hash)?;
            self.discover_route(group, route, deadline).await;
            (route.group != group && self.knows_group(route.group))
                .then_some(RouteStep::Published(route.group, certified))
        }
        .shared();
        let follow_page_after_delay = async {
            if !self.has_failed(group) {
                self.wait_for_duration(limit_hop_delay(ROUTE_PAGE_DELAY, deadline)).await;
            }
            match follow_page.clone().await {
                Some(step) => step,
                None if is_default => RouteStep::Unknown,
                None => pending().await,
            }
        };
        let result = tokio::select! {
            biased;
            step = follow_page_after_delay => return step,
            result = self.probe_route(service, group, deadline) => result,
        };
        match result.map(|certified| certified.outcome) {
            Ok(RequestOutcome::Moved(route)) if self.knows_group(route.group) => RouteStep::Moved(route.group),
            Ok(RequestOutcome::Moved(_)) => RouteStep::Unknown,
            Ok(_) => RouteStep::Hosted,
            Err(_) => follow_page.await.unwrap_or(RouteStep::Unknown),
        }
    }

    /// Sends `group` a query for `service` that has expired, so it does not run. A group checks the route first.
    async fn probe_route(&self, service: &ServiceName, group: GroupId, deadline: Instant) -> OperationResult {
        let method = AUTHORIZATION_METHOD.parse().expect("the name is valid");
        let action = Action::Query(MethodCall { service: service.clone(), method, argument: Bytes::new() });
        let probe = PreparedRequest::new(self.0.registry.cluster, group, None, action, generate_nonce(), Timestamp(0));
        self.run_operation(probe.with_flow(self.2), None, Responders::default(), deadline).await
    }

    /// Checks the route of `service` after each step, and early if `group` has not answered. Returns its first other group.
    pub(super) async fn wait_for_route_change(
        &self,
        service: &ServiceName,
        group: GroupId,
        deadline: Instant,
    ) -> GroupId {
        let step_duration = self.0.settings.timeout / STEP_TIMEOUT_DIVISOR;
        let mut delay = if self.has_answered(group) { step_duration } else { step_duration.min(ROUTE_PAGE_DELAY) };
        loop {
            self.wait_for_duration(std::mem::replace(&mut delay, step_duration)).await;
            let host = self.check_route(service, group, deadline).await;
            if host != group {
                return host;
            }
        }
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
