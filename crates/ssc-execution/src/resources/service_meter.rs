//! Finds the services whose turns take much longer than their fuel, such as by misses of the CPU cache or dependent disk reads.
//! A result depends on it only through [reports](crate::resources::reported_costs).
//!
//! The time of a turn is the CPU time of its threads plus their waits for the disk, so preemption makes no service slow.
//! Reading that clock is a system call, so turns are timed only after a block that has exceeded its fuel.

use std::collections::BTreeMap;
use std::time::Duration;

use ssc_types::{ServiceName, Timestamp};

use crate::resources::reported_costs::{MAX_SLOW_SERVICE_COUNT, MAX_SLOWDOWN};

/// All turns are timed for [`TIMING_DURATION_MS`] after a block that exceeds a nanosecond per unit of its fuel by this.
const MIN_EXCESS_DURATION: Duration = Duration::from_millis(30);
const TIMING_DURATION_MS: u64 = 1_000;
/// A block is *evidence* against a service whose turns take this long, at [`MIN_SLOWDOWN`] or more.
const MIN_EVIDENCE_NS: u64 = 10_000_000;
const MIN_SLOWDOWN: u64 = 2;
/// A service is reported after this much evidence in at least two blocks, and until none has come for [`RETENTION_MS`].
const MIN_TOTAL_EVIDENCE_NS: u64 = 100_000_000;
const RETENTION_MS: u64 = 10_000;

/// Returns the CPU time of the calling thread.
pub type CpuClock = fn() -> Duration;

/// Measures the time of a part of a turn on the calling thread.
#[derive(Clone, Copy)]
pub struct TurnTimer {
    clock: CpuClock,
    start_time: Duration,
}

impl TurnTimer {
    pub fn start(clock: CpuClock) -> Self {
        Self { clock, start_time: clock() + ssc_store::get_thread_disk_wait() }
    }

    pub fn measure_ns(self) -> u64 {
        Self::start(self.clock).start_time.saturating_sub(self.start_time).as_nanos() as u64
    }
}

/// The timed turns of one block.
#[derive(Default)]
pub struct TurnTimes {
    clock: Option<CpuClock>,
    times_all_turns: bool,
    /// The nanoseconds and the fuel of each service.
    totals: BTreeMap<ServiceName, (u64, u64)>,
}

impl TurnTimes {
    /// Returns the clock, if the turns of a service with `slowdown` are timed.
    #[inline]
    pub fn find_clock(&self, slowdown: u64) -> Option<CpuClock> {
        self.clock.filter(|_| self.times_all_turns || slowdown > 1)
    }

    #[cold]
    pub fn add_time(&mut self, service: &ServiceName, duration_ns: u64, fuel: u64) {
        let total = self.totals.entry(service.clone()).or_default();
        *total = (total.0 + duration_ns, total.1 + fuel);
    }
}

#[derive(Default)]
struct Suspect {
    /// Each timed block reduces both by a quarter.
    recent_ns: u64,
    recent_fuel: u64,
    /// It counts at most half of [`MIN_TOTAL_EVIDENCE_NS`] per block.
    evidence_ns: u64,
    evidence_time: Timestamp,
    /// It follows the measurement once that differs by more than a third.
    slowdown: u64,
}

/// The measurements of one replica. All times are timer times.
#[derive(Default)]
pub struct ServiceMeter {
    /// Without it, no service is slow.
    pub clock: Option<CpuClock>,
    timing_end_time: Timestamp,
    suspects: BTreeMap<ServiceName, Suspect>,
}

impl ServiceMeter {
    pub fn begin_block(&self, time: Timestamp) -> TurnTimes {
        TurnTimes { clock: self.clock, times_all_turns: time < self.timing_end_time, totals: BTreeMap::new() }
    }

    /// Records a block that has taken `duration` for `fuel`. That is its wall time only if workers have run turns.
    pub fn finish_block(&mut self, time: Timestamp, duration: Duration, fuel: u64, turn_times: TurnTimes) {
        if duration > MIN_EXCESS_DURATION + Duration::from_nanos(fuel) {
            self.timing_end_time = time.add_ms(TIMING_DURATION_MS + 2 * duration.as_millis() as u64);
        }
        self.suspects.retain(|_, suspect| time.get_ms_since(suspect.evidence_time) < RETENTION_MS);
        for (service, (duration_ns, fuel)) in turn_times.totals {
            let duration_ns = duration_ns.min(fuel.saturating_mul(MAX_SLOWDOWN));
            let is_evidence = duration_ns >= MIN_EVIDENCE_NS.max(fuel * MIN_SLOWDOWN);
            if !self.suspects.contains_key(&service) && (!is_evidence || self.suspects.len() == MAX_SLOW_SERVICE_COUNT)
            {
                continue;
            }
            let suspect = self.suspects.entry(service).or_default();
            suspect.recent_ns = suspect.recent_ns - suspect.recent_ns / 4 + duration_ns;
            suspect.recent_fuel = suspect.recent_fuel - suspect.recent_fuel / 4 + fuel;
            if is_evidence {
                suspect.evidence_ns += duration_ns.min(MIN_TOTAL_EVIDENCE_NS / 2);
                suspect.evidence_time = time;
            }
            let slowdown = suspect.recent_ns / suspect.recent_fuel.max(1);
            if slowdown.abs_diff(suspect.slowdown) > suspect.slowdown / 3 {
                suspect.slowdown = slowdown;
            }
        }
    }

    /// Returns the slow services in the order of their names, with their slowdowns.
    pub fn list_slow_services(&self) -> Vec<(ServiceName, u64)> {
        let is_slow =
            |suspect: &Suspect| suspect.evidence_ns >= MIN_TOTAL_EVIDENCE_NS && suspect.slowdown >= MIN_SLOWDOWN;
        let suspects = self.suspects.iter().filter(|(_, suspect)| is_slow(suspect));
        suspects.map(|(name, suspect)| (name.clone(), suspect.slowdown)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn service_is_slow_while_its_turns_repeatedly_exceed_their_fuel() {
        let (mut meter, mut time) =
            (ServiceMeter { clock: Some(Duration::default), ..Default::default() }, Timestamp(0));
        let name = "a/b".parse::<ServiceName>().unwrap();
        for (block_count, duration_ms, fuel, expected_slowdown, is_timed) in [
            (20, 40, 40_000_000, None, false),
            (20, 5, 10_000, None, false),
            // The first block starts the timing, and one timed block proves nothing.
            (2, 140, 20_000_000, None, true),
            (1, 140, 20_000_000, Some(7), true),
            (20, 165, 20_000_000, Some(7), true),
            (20, 20, 20_000_000, None, false),
            (200, 0, 0, None, false),
            (3, 900, 10_000_000, Some(MAX_SLOWDOWN), true),
            (200, 0, 0, None, false),
        ] {
            for _ in 0..block_count {
                time = time.add_ms(100);
                let (mut times, slowdown) =
                    (meter.begin_block(time), meter.list_slow_services().first().map_or(1, |entry| entry.1));
                if fuel > 0 && times.find_clock(slowdown).is_some() {
                    times.add_time(&name, duration_ms * 1_000_000, fuel);
                }
                meter.finish_block(time, Duration::from_millis(duration_ms), fuel, times);
            }
            assert_eq!(meter.list_slow_services().first().map(|entry| entry.1), expected_slowdown, "{duration_ms} ms");
            assert_eq!(meter.begin_block(time).find_clock(1).is_some(), is_timed, "{duration_ms} ms");
        }
    }
}
