//! The details of a replica in the text format of Prometheus. A test compares the names with `docs/monitoring.md`.

use std::fmt;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use ssc_types::{Registry, ReplicaDetails, ReplicaPhase};

pub(super) const OPEN_METRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Takes only what never changes from `registry`.
pub(super) fn encode_metrics(registry: &Registry, details: ReplicaDetails) -> String {
    let replica = details.status.replica;
    // `cluster` is a common external label of Prometheus servers.
    let labels = [
        ("cluster_id", registry.cluster.to_string()),
        ("group", replica.group.to_string()),
        ("member", replica.member.to_string()),
    ];
    let labels = labels.into_iter().map(|(name, value)| (name.into(), value.into()));
    let mut metrics = prometheus_client::registry::Registry::with_prefix_and_labels("ssc", labels);
    metrics.register_collector(Box::new(DetailsCollector { details }));
    let mut body = String::new();
    text::encode(&mut body, &metrics).expect("a string accepts all writes");
    body
}

#[derive(Debug)]
struct DetailsCollector {
    details: ReplicaDetails,
}

impl Collector for DetailsCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        self.encode_gauges(&mut encoder)?;
        self.encode_counters(&mut encoder)?;
        self.encode_traffic(&mut encoder)?;
        self.encode_histograms(&mut encoder)?;
        self.encode_families(&mut encoder)
    }
}

fn convert_to_seconds(duration_ms: u64) -> f64 {
    duration_ms as f64 / 1e3
}

impl DetailsCollector {
    fn encode_gauges(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let ReplicaDetails { status, process, admission_percent, storage_bytes, .. } = &self.details;
        let quorum_size = ssc_types::compute_quorum_size(status.member_count.into());
        for (name, help, value) in [
            ("quorum_size", "The members that a certificate needs", quorum_size as u64),
            ("group_size", "The members of the group", status.member_count.into()),
            ("connected_members", "Connected members, itself included", status.connected_peers.len() as u64 + 1),
            ("epoch", "The membership epoch", status.epoch.into()),
            ("view", "The current view", status.view),
            ("leader", "Whether the replica leads that view", (status.leader == status.replica.member).into()),
            ("height", "The highest certified block that is executed", status.height),
            ("checkpoint_height", "The newest durable checkpoint", status.checkpoint_height),
            ("registry_version", "The version of the registry", status.registry_version),
            ("protocol_version", "The protocol version of the binary", status.protocol_version.into()),
            ("admission_percent", "The admission limits, relative to the settings", (*admission_percent).into()),
            (
                "broken_streams",
                "The peer groups whose streams a rollback has broken",
                status.broken_streams.len() as u64,
            ),
            ("state_bytes", "The size of the state files", status.state_bytes),
            ("storage_bytes", "The storage, timers and modules of all services", *storage_bytes),
            ("storage_limit_bytes", "Their limit", self.details.storage_limit_bytes),
            ("disk_required_bytes", "The space for the state, the log and merges", self.details.disk_required_bytes),
            ("disk_capacity_bytes", "Its limit, from the reports of the members", self.details.disk_capacity_bytes),
            ("read_fuel", "What a block is charged for each storage read", self.details.read_fuel),
            ("steal_percent", "The recent steal time of the host", self.details.steal_percent.into()),
            ("leader_streams", "The groups whose streams the leader carries", self.details.leader_stream_count.into()),
            ("slow_services", "The services that take longer than their fuel", self.details.slow_service_count),
            ("sync_total_bytes", "The checkpoint of a state sync", status.sync.map_or(0, |sync| sync.total_bytes)),
            ("sync_missing_bytes", "What a state sync lacks", status.sync.map_or(0, |sync| sync.missing_bytes)),
            ("disk_total_bytes", "The file system of the data directory", process.disk_total_bytes),
            ("disk_available_bytes", "Its available space", process.disk_available_bytes),
            ("resident_bytes", "The resident memory", process.rss_bytes),
        ] {
            encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)?;
        }
        for (name, help, value_ms) in [
            ("block_timestamp_seconds", "The wall time of the applied block", status.get_block_wall_time().0 as i64),
            ("clock_timestamp_seconds", "The wall clock of the replica", status.time.0 as i64),
            ("clock_step_seconds", "The newest step of the group's clocks in an hour", status.clock.recent_step_ms),
            ("block_time_offset_seconds", "The block time minus those clocks", status.clock.block_time_offset_ms),
        ] {
            encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&(value_ms as f64 / 1e3))?;
        }
        Ok(())
    }

    fn encode_counters(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let ReplicaDetails { counters, process, .. } = &self.details;
        for (name, help, value) in [
            ("transactions", "Transactions in certified blocks, queries included", counters.transaction_count),
            ("fuel", "The fuel of certified blocks", counters.fuel_used),
            ("inducted_messages", "Calls and responses from other groups", counters.inducted_message_count),
            ("sent_slices", "Slices that were sent to other groups", counters.sent_slice_count),
            ("refused_calls", "Calls that were refused at the sender", counters.refused_call_count),
            ("failed_one_way_calls", "Rejected or failed one-way calls", counters.failed_one_way_call_count),
            ("discarded_refusals", "Refused calls that were dropped unread", counters.discarded_refusal_count),
            ("discarded_errors", "Errors of one-way and dropped calls", counters.discarded_error_count),
            ("failed_timers", "Timers that could not start or did not succeed", counters.failed_timer_count),
            ("tail_calls", "Invocations that left their reply to a tail call", counters.tail_call_count),
            ("shortcut_replies", "Replies that took the shortcut of a tail call", counters.shortcut_reply_count),
            ("external_calls", "External calls that services made", counters.external_call_count),
            ("external_leases", "Leases of external calls", counters.external_lease_count),
            ("failed_external_calls", "External calls without a response", counters.failed_external_call_count),
            ("draws", "Draws of random bytes that got their value", counters.draw_count),
            ("reassigned_draws", "Draws that were repeated after a restore", counters.reassigned_draw_count),
            ("declined_requests", "Requests that this replica declined", counters.declined_request_count),
            ("shed_requests", "Those that it declined for lack of capacity", counters.shed_request_count),
            ("overloaded_requests", "Requests that blocks answered as overloaded", counters.overloaded_request_count),
            ("http_updates", "Anonymous updates that blocks accepted", counters.http_update_count),
            ("refused_http_updates", "Anonymous updates beyond their quota", counters.refused_http_update_count),
            ("throttled_blocks", "Blocks whose execution waited for the disk", counters.throttled_block_count),
            ("synced_bytes", "State files fetched from peers", counters.synced_bytes),
        ] {
            let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            metric.encode_counter::<NoLabelSet, _, u64>(&value, None)?;
        }
        let mut metric = encoder.encode_descriptor("cpu_seconds", "The CPU time", None, MetricType::Counter)?;
        metric.encode_counter::<NoLabelSet, _, u64>(&(process.cpu_time_us as f64 / 1e6), None)
    }

    fn encode_traffic(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let routes = self.details.traffic.list_routes();
        for (name, help, series) in [
            ("network_packets", "Socket writes or reads", routes.map(|(route, total)| (route, total.packet_count))),
            ("network_bytes", "Their size", routes.map(|(route, total)| (route, total.bytes))),
        ] {
            let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            for (route, value) in series {
                metric.encode_family(&[("route", route)])?.encode_counter::<NoLabelSet, _, u64>(&value, None)?;
            }
        }
        Ok(())
    }

    fn encode_histograms(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let durations = &self.details.durations;
        for (name, help, histogram) in [
            ("request_duration_seconds", "From the admission of a request to its outcome", &durations.request),
            ("execution_duration_seconds", "The execution of a block", &durations.execution),
            ("log_write_duration_seconds", "A write of the log with its fdatasync", &durations.log_write),
            ("event_loop_duration_seconds", "A round of the event loop, without its wait", &durations.event_loop),
        ] {
            // The library encodes the bound `f64::MAX` as `+Inf`.
            let buckets = histogram.iter_buckets();
            let buckets = Vec::from_iter(
                buckets.map(|(bound, count)| (bound.map_or(f64::MAX, |bound| bound.as_secs_f64()), count)),
            );
            let (sum_s, count) = (histogram.sum_us as f64 / 1e6, histogram.bucket_counts.iter().sum());
            let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Histogram)?;
            metric.encode_histogram::<NoLabelSet>(sum_s, count, &buckets, None)?;
        }
        Ok(())
    }

    fn encode_families(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let ReplicaDetails { status, queues, streams, .. } = &self.details;
        let phases = ReplicaPhase::ALL.map(|phase| (phase, f64::from(u8::from(phase == status.phase))));
        encode_family(encoder, "phase", "1 for the current phase", "phase", phases)?;

        let counts = queues.iter().filter_map(|queue| Some((&queue.name, queue.count? as f64)));
        encode_family(encoder, "queue_entries", "The number of entries of a queue", "queue", counts)?;
        let sizes = queues.iter().filter_map(|queue| Some((&queue.name, queue.bytes? as f64)));
        encode_family(encoder, "queue_bytes", "The size of a queue", "queue", sizes)?;

        // Without this filter, the series of a cluster would grow with the square of its groups.
        let streams = streams.iter().filter(|stream| stream.get_backlog() > 0);
        let backlogs = streams.clone().map(|stream| (stream.peer, stream.get_backlog() as f64));
        encode_family(encoder, "stream_backlog_messages", "Unacknowledged messages", "destination", backlogs)?;
        let lags = streams.map(|stream| (stream.peer, convert_to_seconds(stream.lag_ms)));
        encode_family(encoder, "stream_lag_seconds", "The age of the oldest one", "destination", lags)
    }
}

/// Encodes a gauge with one series for each value of `label`.
fn encode_family(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    label: &str,
    series: impl IntoIterator<Item = (impl ToString, f64)>,
) -> fmt::Result {
    let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
    for (label_value, value) in series {
        metric.encode_family(&[(label, label_value.to_string())])?.encode_gauge(&value)?;
    }
    Ok(())
}
