//! The routes that a client has learned from certified outcomes, and the delays while it follows them.

use std::sync::PoisonError;
use std::time::{Duration, Instant};

use ssc_types::{GroupId, Route, ServiceName};
use tokio::sync::oneshot;

use super::Client;
use crate::worker::Command;

/// An outdated route costs a few hops. More occur only while a handoff travels and each group names the other.
const IMMEDIATE_HOP_COUNT: u32 = 3;
const INITIAL_DELAY: Duration = Duration::from_millis(5);
const MAX_DELAY: Duration = Duration::from_millis(500);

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
    pub(super) async fn discover_route(&self, source: GroupId, route: Route) {
        if self.discover_group(route.group, source).await == Some(true) {
            self.learn_route(source, route);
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
