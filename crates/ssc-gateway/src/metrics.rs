//! The metrics of a gateway. They name no service and no client.

use axum::http::StatusCode;
use prometheus_client::encoding::text;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;

/// What a request is for.
#[derive(Clone, Copy)]
pub(crate) enum Route {
    Gateway,
    HttpQuery,
    HttpUpdate,
}

/// The counters of a gateway. Clones share their values.
#[derive(Clone)]
pub struct GatewayMetrics {
    responses: Family<[(&'static str, &'static str); 2], Counter>,
    /// The series of `responses`, by [`Route`] and by the first digit of the status from 2 on.
    response_counts: [[Counter; 4]; 3],
    pub(crate) aborted_body_count: Counter,
}

impl GatewayMetrics {
    pub(crate) fn new() -> Self {
        let responses = Family::<_, Counter>::default();
        let response_counts = ["gateway", "http_query", "http_update"].map(|route| {
            ["2xx", "3xx", "4xx", "5xx"]
                .map(|status| responses.get_or_create_owned(&[("route", route), ("status", status)]))
        });
        Self { responses, response_counts, aborted_body_count: Counter::default() }
    }

    pub(crate) fn count_response(&self, route: Route, status: StatusCode) {
        self.response_counts[route as usize][usize::from(status.as_u16() / 100).clamp(2, 5) - 2].inc();
    }

    /// Returns the metrics in the OpenMetrics text format.
    pub fn encode_text(&self) -> String {
        let (mut registry, mut body) = (Registry::with_prefix("ssc_gateway"), String::new());
        registry.register("responses", "Responses by route and status", self.responses.clone());
        registry.register("aborted_bodies", "Bodies of services that ended early", self.aborted_body_count.clone());
        text::encode(&mut body, &registry).expect("a string accepts all writes");
        body
    }
}
