//! Measures the disk of the replica, and reports its capacity and its costs to the group when that could change a decision.
//!
//! A measurement follows applied blocks, so an idle replica makes one per heartbeat and sends nothing.

use std::time::Duration;

use ssc_execution::{DiskReport, Payload, UNLIMITED_CAPACITY_BYTES};
use ssc_store::{DiskSpace, PinCommand, SizeScale};
use ssc_types::{Height, MonotonicTime, Now};

use super::Replica;
use crate::action::Work;
use crate::log::log_retention::LogRetention;

/// The interval between measurements, and what it grows by for their cost.
const MIN_INTERVAL: Duration = Duration::from_millis(250);
const INTERVAL_PER_FILE: Duration = Duration::from_millis(1);
const INTERVAL_PER_CLAIM: Duration = Duration::from_millis(20);
/// A change of the capacity or of the required space matters from this fraction of the distance between the two.
const MARGIN_DIVISOR: u64 = 4;
/// A change below this fraction of the required space never matters.
const RESOLUTION_DIVISOR: u64 = 256;

#[derive(Clone, Copy)]
struct Measurement {
    required_bytes: u64,
    capacity_bytes: u64,
}

#[derive(Default)]
pub(super) struct DiskMonitor {
    pub log_retention: LogRetention,
    is_measuring: bool,
    /// The applied height at the start of the newest measurement.
    height: Height,
    /// The applied height in the newest report.
    report_height: Height,
    next_time: MonotonicTime,
    measurement: Option<Measurement>,
    /// Whether `measurement` has yet to be compared with the own report in the state.
    is_report_pending: bool,
    is_group_full: bool,
}

impl DiskMonitor {
    /// Returns a quarter of the capacity beyond the required space. It is negative for a deficit.
    pub fn compute_spare_bytes(&self) -> i64 {
        let surplus_bytes = self.measurement.map_or(0, |space| {
            i64::try_from(space.capacity_bytes).unwrap_or(i64::MAX).saturating_sub_unsigned(space.required_bytes)
        });
        surplus_bytes / 4
    }
}

fn is_significant(change_bytes: u64, capacity_bytes: u64, required_bytes: u64) -> bool {
    change_bytes > (capacity_bytes.abs_diff(required_bytes) / MARGIN_DIVISOR).max(required_bytes / RESOLUTION_DIVISOR)
}

impl Replica {
    /// Returns the factor by which the disks of the group shrink its checkpoints.
    pub(super) fn compute_size_scale(&self) -> SizeScale {
        let capacity_bytes = self.state.get_executor_status().map_or(u64::MAX, |status| status.disk_capacity_bytes);
        SizeScale::from_capacity(&self.config.registry.limits, capacity_bytes)
    }

    /// Returns the size of the log that a trim keeps below the retained checkpoints, whose tables have `table_bytes`.
    pub(super) fn compute_log_retention_bytes(&mut self, now: Now, table_bytes: u64) -> u64 {
        if self.outbox.get_connected_peers().len() + 1 < self.config.get_group().members.len() {
            self.disk_monitor.log_retention.observe_lagging_member(now.monotonic);
        }
        let min_bytes = self.compute_size_scale().scale_bytes(self.config.settings.log_retention_bytes);
        self.disk_monitor.log_retention.compute_bytes(now.monotonic, min_bytes, table_bytes)
    }

    pub(super) fn monitor_disk(&mut self, now: Now) {
        self.write_throttle.set_size_scale(self.compute_size_scale());
        let Some(pipeline) = self.state.get_pipeline().filter(|_| self.availability.is_serving) else { return };
        let (executor, height) = (&pipeline.executor, pipeline.get_applied_header().height);
        let (status, key) = (executor.get_status(), self.config.keys.identity.get_public_key());
        let required_bytes = status.required_disk_bytes;
        let has_new_costs = height > self.disk_monitor.report_height && status.has_new_costs(&key);
        if std::mem::take(&mut self.disk_monitor.is_report_pending) || has_new_costs {
            self.report_disk(now, has_new_costs);
        }
        let DiskMonitor { is_measuring, next_time, measurement, .. } = self.disk_monitor;
        let has_grown = measurement.is_some_and(|previous| {
            let growth_bytes = required_bytes.saturating_sub(previous.required_bytes);
            is_significant(growth_bytes, previous.capacity_bytes, previous.required_bytes)
        });
        // A replica that lacks space looks for it also without blocks.
        let is_needed = height != self.disk_monitor.height
            || measurement.is_some_and(|previous| previous.capacity_bytes < required_bytes);
        if !is_measuring && is_needed && (has_grown || self.check_due(now, next_time)) {
            (self.disk_monitor.is_measuring, self.disk_monitor.height) = (true, height);
            self.outbox.run_job(Work::MeasureDisk(self.file_system.clone(), required_bytes));
        }
    }

    pub(super) fn handle_disk_measurement(
        &mut self,
        now: Now,
        required_bytes: u64,
        space: std::io::Result<Option<DiskSpace>>,
    ) {
        let compute_free_bytes = |space: &DiskSpace| space.compute_capacity_bytes(required_bytes) - space.used_bytes;
        let free_bytes = space.as_ref().map_or(0, |space| space.as_ref().map_or(u64::MAX, compute_free_bytes));
        self.change_pins(PinCommand::SetFreeBytes(free_bytes));
        let monitor = &mut self.disk_monitor;
        (monitor.is_measuring, monitor.next_time) = (false, now.monotonic + MIN_INTERVAL);
        let capacity_bytes = match space {
            Ok(Some(space)) => {
                monitor.next_time +=
                    INTERVAL_PER_FILE * space.file_count as u32 + INTERVAL_PER_CLAIM * space.other_claims.len() as u32;
                space.compute_capacity_bytes(required_bytes).min(UNLIMITED_CAPACITY_BYTES)
            }
            Ok(None) => UNLIMITED_CAPACITY_BYTES,
            Err(error) => {
                monitor.measurement = None;
                return tracing::warn!("cannot measure the space of the data directory: {error}");
            }
        };
        (monitor.measurement, monitor.is_report_pending) = (Some(Measurement { required_bytes, capacity_bytes }), true);
    }

    fn report_disk(&mut self, now: Now, has_new_costs: bool) {
        let Some((pipeline, measurement)) = self.state.get_pipeline().zip(self.disk_monitor.measurement) else {
            return;
        };
        let (Measurement { required_bytes, capacity_bytes }, status) = (measurement, pipeline.executor.get_status());
        let group_capacity_bytes = status.disk_capacity_bytes;
        let is_group_full = required_bytes > group_capacity_bytes;
        match (std::mem::replace(&mut self.disk_monitor.is_group_full, is_group_full), is_group_full) {
            (false, true) => tracing::warn!(required_bytes, group_capacity_bytes, "the disks of the group are full"),
            (true, false) => tracing::info!(required_bytes, group_capacity_bytes, "the disks of the group have space"),
            _ => {}
        }
        let (identity, id) = (&self.config.keys.identity, self.config.id);
        let reported_bytes = status.get_reported_capacity_bytes(&identity.get_public_key());
        let is_in_flight = self.pool.iter_sender(id.member).any(|pooled| pooled.batch.payload.disk_report.is_some());
        let has_new_capacity =
            is_significant(capacity_bytes.abs_diff(reported_bytes), capacity_bytes.min(reported_bytes), required_bytes);
        if !is_in_flight && (has_new_capacity || has_new_costs) {
            let (cluster, height) = (self.config.registry.cluster, pipeline.get_applied_header().height);
            let capacity_bytes = if has_new_capacity { capacity_bytes } else { reported_bytes };
            let report =
                DiskReport::sign(identity, cluster, id.group, height, capacity_bytes, status.measured_costs.clone());
            self.disk_monitor.report_height = height;
            self.broadcast_payload(now, Payload { disk_report: Some(Box::new(report)), ..Payload::default() });
            self.wake_at(now.monotonic);
        }
    }
}
