//! Finds the services whose turns take much longer than their fuel, such as by misses of the CPU cache or dependent disk reads.
//! A result depends on it only through [reports](crate::resources::reported_costs).
//!
//! The time of a turn is the CPU time of its threads plus their waits for the disk, so preemption makes no service slow.
//! Reading that clock is a system call, so turns are timed only after a block that has exceeded its fuel.

use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::time::Duration;

use ssc_types::{Limits, ServiceName, Timestamp};

use crate::resources::disk_meter::limit_read_fuel;
use crate::resources::reported_costs::{MAX_READ_FUEL, MAX_SLOW_SERVICE_COUNT, MAX_SLOWDOWN, Slowdown};

/// All turns are timed for [`TIMING_DURATION_MS`] after a block that exceeds a nanosecond per unit of its fuel by this.
const MIN_EXCESS_DURATION: Duration = Duration::from_millis(30);
const TIMING_DURATION_MS: u64 = 1_000;
/// A block is *evidence* against a service whose turns take this long, at [`MIN_SLOWDOWN`] or more.
const MIN_EVIDENCE_NS: u64 = 10_000_000;
const MIN_SLOWDOWN: u64 = 2;
/// A service is reported after this much evidence in at least two blocks, and until none has come for [`RETENTION_MS`].
const MIN_TOTAL_EVIDENCE_NS: u64 = 100_000_000;
const RETENTION_MS: u64 = 7_000;

/// Returns the CPU time of the calling thread.
pub type CpuClock = fn() -> Duration;

/// The time of a turn, or of a part of it.
#[derive(Clone, Copy, Default)]
pub struct TurnTime {
    cpu_ns: u64,
    wait_ns: u64,
}

impl TurnTime {
    pub fn compute_total_ns(self) -> u64 {
        self.cpu_ns + self.wait_ns
    }
}

/// What the tasks of a turn have used.
#[derive(Clone, Copy, Default)]
pub struct TurnWork {
    /// Without the read fuel.
    pub fuel: u64,
    /// The storage reads, plus one per task.
    pub read_count: u64,
    /// What the share of a service is charged if it is not slow.
    pub charged_fuel: u64,
}

impl AddAssign for TurnWork {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.fuel += other.fuel;
        self.read_count += other.read_count;
        self.charged_fuel += other.charged_fuel;
    }
}

/// Measures the time of a part of a turn on the calling thread.
#[derive(Clone, Copy)]
pub struct TurnTimer {
    clock: CpuClock,
    start_cpu_time: Duration,
    start_wait: Duration,
}

impl TurnTimer {
    pub fn start(clock: CpuClock) -> Self {
        Self { clock, start_cpu_time: clock(), start_wait: ssc_store::get_thread_disk_wait() }
    }

    pub fn measure_time(self) -> TurnTime {
        let end = Self::start(self.clock);
        TurnTime {
            cpu_ns: end.start_cpu_time.saturating_sub(self.start_cpu_time).as_nanos() as u64,
            wait_ns: (end.start_wait - self.start_wait).as_nanos() as u64,
        }
    }
}

#[derive(Clone, Copy, Default)]
struct TurnTotals {
    time: TurnTime,
    work: TurnWork,
}

impl TurnTotals {
    fn add_turn(&mut self, time: TurnTime, work: TurnWork) {
        self.time.cpu_ns += time.cpu_ns;
        self.time.wait_ns += time.wait_ns;
        self.work += work;
    }

    fn apply_decay(&mut self) {
        let Self { time: TurnTime { cpu_ns, wait_ns }, work: TurnWork { fuel, read_count, charged_fuel } } = self;
        [cpu_ns, wait_ns, fuel, read_count, charged_fuel].into_iter().for_each(|value| *value -= *value / 4);
    }

    fn exceeds_fuel(self) -> bool {
        self.time.compute_total_ns() >= self.work.charged_fuel * MIN_SLOWDOWN
    }
}

/// The timed turns of one block.
#[derive(Default)]
pub struct TurnTimes {
    clock: Option<CpuClock>,
    times_all_turns: bool,
    totals: BTreeMap<ServiceName, TurnTotals>,
}

impl TurnTimes {
    /// Returns the clock, if the turns of a service with `slowdown` are timed.
    #[inline]
    pub fn find_clock(&self, slowdown: Slowdown) -> Option<CpuClock> {
        self.clock.filter(|_| self.times_all_turns || slowdown.is_slow())
    }

    #[cold]
    pub fn add_time(&mut self, service: &ServiceName, time: TurnTime, work: TurnWork) {
        self.totals.entry(service.clone()).or_default().add_turn(time, work);
    }
}

#[derive(Default)]
struct Suspect {
    /// Each timed block reduces them by a quarter.
    recent: TurnTotals,
    /// It counts at most half of [`MIN_TOTAL_EVIDENCE_NS`] per block.
    evidence_ns: u64,
    evidence_time: Timestamp,
    /// It follows the measurement once that changes the estimate of the recent turns by more than a third.
    slowdown: Slowdown,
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
    pub fn finish_block(
        &mut self,
        time: Timestamp,
        duration: Duration,
        fuel: u64,
        turn_times: TurnTimes,
        limits: &Limits,
    ) {
        if duration > MIN_EXCESS_DURATION + Duration::from_nanos(fuel) {
            self.timing_end_time = time.add_ms(TIMING_DURATION_MS + 2 * duration.as_millis() as u64);
        }
        self.suspects.retain(|_, suspect| time.get_ms_since(suspect.evidence_time) < RETENTION_MS);
        let max_read_wait_ns = MAX_SLOWDOWN * limit_read_fuel(MAX_READ_FUEL, limits);
        for (service, mut totals) in turn_times.totals.into_iter().filter(|(_, totals)| totals.work.fuel > 0) {
            totals.time.cpu_ns = totals.time.cpu_ns.min(totals.work.fuel.saturating_mul(MAX_SLOWDOWN));
            totals.time.wait_ns = totals.time.wait_ns.min(totals.work.read_count.saturating_mul(max_read_wait_ns));
            let duration_ns = totals.time.compute_total_ns();
            let is_evidence = duration_ns >= MIN_EVIDENCE_NS && totals.exceeds_fuel();
            if !self.suspects.contains_key(&service) && (!is_evidence || self.suspects.len() == MAX_SLOW_SERVICE_COUNT)
            {
                continue;
            }
            let suspect = self.suspects.entry(service).or_default();
            suspect.recent.apply_decay();
            suspect.recent.add_turn(totals.time, totals.work);
            if is_evidence {
                suspect.evidence_ns += duration_ns.min(MIN_TOTAL_EVIDENCE_NS / 2);
                suspect.evidence_time = time;
            }
            let TurnTotals { time, work } = suspect.recent;
            let slowdown = match suspect.recent.exceeds_fuel() {
                true => Slowdown::new(time.cpu_ns / work.fuel, time.wait_ns / work.read_count),
                false => Slowdown::default(),
            };
            let [previous_ns, measured_ns] =
                [suspect.slowdown, slowdown].map(|slowdown| slowdown.estimate_duration_ns(work.fuel, work.read_count));
            if !slowdown.is_slow() || measured_ns.abs_diff(previous_ns) > previous_ns / 3 {
                suspect.slowdown = slowdown;
            }
        }
    }

    /// Returns the slow services in the order of their names, with their slowdowns.
    pub fn list_slow_services(&self) -> Vec<(ServiceName, Slowdown)> {
        let is_slow = |suspect: &Suspect| suspect.evidence_ns >= MIN_TOTAL_EVIDENCE_NS && suspect.slowdown.is_slow();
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
                let (mut times, slowdown) = (
                    meter.begin_block(time),
                    meter.list_slow_services().first().map(|entry| entry.1).unwrap_or_default(),
                );
                if fuel > 0 && times.find_clock(slowdown).is_some() {
                    let work = TurnWork { fuel, read_count: 1, charged_fuel: fuel };
                    times.add_time(&name, TurnTime { cpu_ns: duration_ms * 1_000_000, wait_ns: 0 }, work);
                }
                meter.finish_block(time, Duration::from_millis(duration_ms), fuel, times, &Limits::default());
            }
            let expected_slowdown = expected_slowdown.map(|ns_per_fuel| Slowdown::new(ns_per_fuel, 0));
            assert_eq!(meter.list_slow_services().first().map(|entry| entry.1), expected_slowdown, "{duration_ms} ms");
            assert_eq!(meter.begin_block(time).find_clock(Slowdown::default()).is_some(), is_timed, "{duration_ms} ms");
        }
    }
}
