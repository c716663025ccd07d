//! The report as text.

use std::fmt::{self, Display, Formatter};

use super::{FaultReport, INFINITE_MS, MAX_SEND_LAG_P99_MS, PhaseReport, Report};

fn format_ms(latency_ms: f64) -> String {
    if latency_ms >= INFINITE_MS { "inf".into() } else { format!("{latency_ms:.1}") }
}

fn format_objective(is_met: bool) -> &'static str {
    if is_met { "met" } else { "MISSED" }
}

fn format_duration(duration: Option<f64>, unit: &str) -> String {
    duration.map_or("not observed".into(), |duration| format!("{duration:.1} {unit}"))
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { groups, process_count, service_count, user_count, setup, .. } = self;
        writeln!(formatter, "{groups} groups, {process_count} replicas, {service_count} services, {user_count} users")?;
        writeln!(
            formatter,
            "cluster start {:.1} s, keys {:.1} s, deploy {:.1} s, preload {:.1} s, drain {:.1} s, audit {:.1} s",
            setup.cluster_start_s,
            setup.key_derivation_s,
            setup.deploy_s,
            setup.preload_s,
            setup.drain_s,
            setup.audit_s
        )?;
        for (index, phase) in self.phases.iter().enumerate() {
            write!(formatter, "\nphase {}: {phase}", index + 1)?;
        }
        for fault in &self.faults {
            write!(formatter, "\n{fault}")?;
        }
        writeln!(formatter)?;
        for [start_s, end_s] in &self.missed_windows_s {
            writeln!(formatter, "the 5 s windows that start from {start_s:.1} s to {end_s:.1} s miss the objective")?;
        }
        for violation in &self.violations {
            writeln!(formatter, "VIOLATION {:?}: {}", violation.kind, violation.message)?;
        }
        if let Some(scale) = self.capacity_rate_scale {
            writeln!(formatter, "highest --rate-scale within the objective: {scale:.3}")?;
        }
        if !self.is_check_complete {
            writeln!(formatter, "partial check: pass the histories of all {} shards to `ssc check`", self.shard_count)?;
        }
        if self.unknown_update_count > 0 {
            writeln!(formatter, "{} updates have an unknown effect", self.unknown_update_count)?;
        }
        for (cause, count) in &self.unanswered_causes {
            writeln!(formatter, "{count} operations are unanswered: {}", cause.escape_debug())?;
        }
        if !self.is_valid {
            writeln!(
                formatter,
                "INVALID RUN: the p99 send lag exceeds {MAX_SEND_LAG_P99_MS} ms; give the generator more cores"
            )?;
        }
        write!(
            formatter,
            "{} violations, {} unanswered, latency objective {}, peak replica memory {:.0} MiB",
            self.violation_count,
            self.unanswered_count,
            format_objective(self.is_objective_met),
            self.max_replica_rss_bytes as f64 / f64::from(1 << 20)
        )
    }
}

impl Display for PhaseReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "{:.1} s, {:.0} offered/s, {:.0} updates/s, {:.0} reads/s, {:.0} cross-group messages/s",
            self.duration_s, self.offered_per_s, self.updates_per_s, self.reads_per_s, self.cross_group_messages_per_s
        )?;
        writeln!(
            formatter,
            "  replicas: {:.2} cores, {:.0} us per operation, {:.0} blocks/s per group, {} view changes",
            self.replica_cpu_s / self.duration_s,
            self.replica_cpu_us_per_operation,
            self.blocks_per_group_per_s,
            self.view_change_count
        )?;
        write!(formatter, "  per block: {:.1} slices; packets (KB)", self.slices_per_block)?;
        for (route, packet_count) in &self.packets_per_block {
            write!(formatter, " {route} {packet_count:.1} ({:.1})", self.bytes_per_block[route] / 1e3)?;
        }
        writeln!(formatter)?;
        let (rss_mib, disk_mib) = (self.max_replica_rss_bytes >> 20, self.max_replica_disk_bytes >> 20);
        match disk_mib {
            0 => writeln!(formatter, "  largest replica: {rss_mib} MiB of memory")?,
            _ => writeln!(formatter, "  largest replica: {rss_mib} MiB of memory, {disk_mib} MiB of disk")?,
        }
        let generator_cores = self.generator_cpu_s / self.duration_s;
        writeln!(formatter, "  generator: {generator_cores:.2} cores, p99 send lag {:.2} ms", self.send_lag_p99_ms)?;
        writeln!(formatter, "  class              offered  completed   refused   p50 ms   p99 ms   max ms  objective")?;
        for class in &self.operations {
            write!(
                formatter,
                "  {:<15} {:>10} {:>10} {:>9} {:>8} {:>8} {:>8}  {}",
                class.name.clone().unwrap_or_else(|| class.kind.to_string()),
                class.offered,
                class.completed,
                class.refused,
                format_ms(class.p50_ms),
                format_ms(class.p99_ms),
                format_ms(class.max_ms),
                format_objective(class.is_objective_met)
            )?;
            if class.refused > 0 {
                write!(
                    formatter,
                    " {:?}, p99 of the completed {:.1} ms",
                    class.refusal_causes, class.completed_p99_ms
                )?;
            }
            writeln!(formatter)?;
        }
        self.calls.iter().try_for_each(|calls| write!(formatter, "{calls}"))
    }
}

impl Display for FaultReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let replicas = if self.replicas.len() > 13 {
            format!("{} replicas", self.replicas.len())
        } else {
            self.replicas.join(" ")
        };
        writeln!(
            formatter,
            "fault: {} {} ({replicas}) from {:.1} s to {:.1} s",
            self.kind, self.scope, self.at_s, self.repair_s
        )?;
        writeln!(
            formatter,
            "  from the {}: commits resume {}, recovery {}",
            if self.is_quorum_lost { "repair" } else { "fault" },
            format_duration(self.commit_resume_ms, "ms"),
            format_duration(self.recovery_s, "s")
        )?;
        writeln!(
            formatter,
            "  longest commit gap {:.0} ms, serving after the repair {}, objective in other groups {} ({} refused)",
            self.commit_gap_ms,
            format_duration(self.serving_after_repair_s, "s"),
            format_objective(self.is_objective_met_elsewhere),
            self.refused_elsewhere
        )?;
        if let Some(time_ms) = self.unavailable_after_ms {
            writeln!(formatter, "  first \"unavailable\" after {time_ms:.0} ms")?;
        }
        let Some(sync) = &self.sync else { return Ok(()) };
        let format_p99 = |p99_ms: Option<f64>| p99_ms.map_or("not observed".into(), format_ms);
        writeln!(
            formatter,
            "  state sync: {:.0} of {:.0} MB in {:.1} s, {:.0} MB/s, {} log trims; p99 ms {} before, {} during",
            sync.fetched_bytes as f64 / 1e6,
            sync.state_bytes as f64 / 1e6,
            sync.duration_s,
            sync.bytes_per_s / 1e6,
            sync.peer_trim_count,
            format_p99(sync.p99_before_ms),
            format_p99(sync.p99_during_ms)
        )
    }
}
