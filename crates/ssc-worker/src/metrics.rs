//! The metrics of a worker, by endpoint. They name no service and no URL.

use std::time::Duration;

use prometheus_client::encoding::text;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use ssc_types::{AttemptResult, EndpointName};

type Labels = Vec<(&'static str, String)>;

/// The metrics of all endpoints of a worker. Clones share their values.
#[derive(Clone)]
pub struct WorkerMetrics {
    attempts: Family<Labels, Counter>,
    attempt_durations: Family<Labels, Histogram>,
    leased_calls: Family<Labels, Gauge>,
    cluster_errors: Family<Labels, Counter>,
}

/// The series of one endpoint.
pub(crate) struct EndpointMetrics {
    /// In the order of [`Self::record_attempt`].
    attempt_counts: [Counter; 4],
    attempt_durations: Histogram,
    pub(crate) leased_call_count: Gauge,
    pub(crate) cluster_error_count: Counter,
}

impl WorkerMetrics {
    pub(crate) fn new() -> Self {
        Self {
            attempts: Family::default(),
            attempt_durations: Family::new_with_constructor(|| Histogram::new(exponential_buckets(0.001, 2.0, 17))),
            leased_calls: Family::default(),
            cluster_errors: Family::default(),
        }
    }

    /// Creates all series of `endpoint`, so that a rate covers their first increase.
    pub(crate) fn add_endpoint(&self, endpoint: &EndpointName) -> EndpointMetrics {
        let labels = vec![("endpoint", endpoint.to_string())];
        let create_counter =
            |result: &str| self.attempts.get_or_create_owned(&[&labels[..], &[("result", result.into())]].concat());
        EndpointMetrics {
            attempt_counts: ["response", "retry", "invalid_request", "invalid_response"].map(create_counter),
            attempt_durations: self.attempt_durations.get_or_create_owned(&labels),
            leased_call_count: self.leased_calls.get_or_create_owned(&labels),
            cluster_error_count: self.cluster_errors.get_or_create_owned(&labels),
        }
    }

    /// Returns the metrics in the OpenMetrics text format.
    pub fn encode_text(&self) -> String {
        let (mut registry, mut body) = (Registry::with_prefix("ssc_worker"), String::new());
        let Self { attempts, attempt_durations, leased_calls, cluster_errors } = self.clone();
        registry.register("attempts", "Finished attempts of external calls", attempts);
        registry.register("attempt_duration_seconds", "The duration of an attempt", attempt_durations);
        registry.register("leased_calls", "Calls that are leased and not reported", leased_calls);
        registry.register("cluster_errors", "Waits, leases and reports that have failed", cluster_errors);
        text::encode(&mut body, &registry).expect("a string accepts all writes");
        body
    }
}

impl EndpointMetrics {
    pub(crate) fn record_attempt(&self, result: &AttemptResult, duration: Duration) {
        let index = match result {
            AttemptResult::Response(_) => 0,
            AttemptResult::Retry { .. } => 1,
            AttemptResult::InvalidRequest(_) => 2,
            AttemptResult::InvalidResponse(_) => 3,
        };
        self.attempt_counts[index].inc();
        self.attempt_durations.observe(duration.as_secs_f64());
    }
}
