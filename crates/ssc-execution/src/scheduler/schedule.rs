//! When a scheduled timer runs again: its recurrence and its retries. All times here are block times.

use chrono::DateTime;
use croner::Cron;
use croner::parser::{CronParser, Seconds, Year};
use serde::{Deserialize, Serialize};
use ssc_types::Timestamp;

use crate::resources::cost::{CRON_DAY_FUEL, INVALID_SCHEDULE_FUEL};
use crate::scheduler::waits::TimerKey;

const MAX_CRON_BYTES: usize = 128;
/// The Gregorian calendar repeats after 400 years, weekdays included.
const CALENDAR_CYCLE_MS: u64 = 146_097 * 86_400_000;
/// The start of the year 4560. The cron library searches until the year 5000, and no two matches are over 40 years apart.
const SEARCH_START_MS: u64 = 945_978 * 86_400_000;
/// The `run_key` of a timer that is due, and waits for the run of an earlier timer of its name. No timer has the sequence 0.
pub const WAITING_RUN_KEY: TimerKey = TimerKey { due_time: Timestamp(0), sequence: 0 };

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Recurrence {
    Once,
    Interval { interval_ms: u64 },
    Cron(String),
}

/// The recurrence and the retries of a timer, and how far they have advanced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    recurrence: Recurrence,
    max_retry_count: u64,
    initial_backoff_ms: u64,
    max_backoff_ms: u64,
    /// The occurrence that the pending or current run is for. For a late cron run, it may be a later minute before the next match.
    occurrence_time: Timestamp,
    /// The retries of that occurrence so far.
    retry_count: u64,
    /// The key that the timer had when its current run started, or [`WAITING_RUN_KEY`].
    pub run_key: Option<TimerKey>,
}

fn parse_cron(expression: &str) -> Result<Cron, String> {
    if expression.len() > MAX_CRON_BYTES || !expression.is_ascii() {
        return Err(format!("the cron expression is not ASCII text of at most {MAX_CRON_BYTES} bytes"));
    }
    // `*/1` as the day or the weekday means `*`, so the other field decides. The library counts only a plain `*`.
    let has_star = expression.split_whitespace().skip(2).step_by(2).any(|field| field == "*/1");
    let parser =
        CronParser::builder().seconds(Seconds::Disallowed).year(Year::Disallowed).dom_and_dow(has_star).build();
    parser.parse(expression).map_err(|error| format!("invalid cron expression {expression:?}: {error}"))
}

/// Returns the first match of `expression` after `time`.
fn find_cron_time(expression: &str, time: Timestamp) -> Result<Timestamp, String> {
    let cron = parse_cron(expression)?;
    // The same date in the last cycle of the library bounds the search for an expression that never matches.
    let offset_ms = time.0 % CALENDAR_CYCLE_MS + CALENDAR_CYCLE_MS - SEARCH_START_MS % CALENDAR_CYCLE_MS;
    let start_ms = SEARCH_START_MS + offset_ms % CALENDAR_CYCLE_MS;
    let start = DateTime::from_timestamp((start_ms / 1000) as i64, 0).expect("it is before the year 5000");
    let next = cron.find_next_occurrence(&start, false);
    let next = next.map_err(|_| format!("the cron expression {expression:?} matches no date"))?;
    Ok(time.add_ms(next.timestamp_millis() as u64 - start_ms))
}

impl Schedule {
    /// Parses the schedule of `set_scheduled_timer`, whose first occurrence is not before `start_time`.
    pub fn parse(bytes: &[u8], start_time: Timestamp) -> Result<Self, String> {
        let Some((words, expression)) = bytes.split_first_chunk::<40>() else {
            return Err(format!("the schedule has {} bytes; expected at least 40", bytes.len()));
        };
        let [kind, interval_ms, max_retry_count, initial_backoff_ms, max_backoff_ms] =
            std::array::from_fn(|index| u64::from_le_bytes(words.as_chunks().0[index]));
        let recurrence = match (kind, interval_ms, expression) {
            (0, 0, []) => Recurrence::Once,
            (1, _, []) => Recurrence::Interval { interval_ms },
            (2, 0, _) => Recurrence::Cron(
                String::from_utf8_lossy(&expression[..expression.len().min(MAX_CRON_BYTES + 1)]).into(),
            ),
            _ => return Err(format!("the schedule has the unknown kind {kind}, or a part of another kind")),
        };
        let mut schedule = Self {
            recurrence,
            max_retry_count,
            initial_backoff_ms,
            max_backoff_ms,
            occurrence_time: start_time,
            retry_count: 0,
            run_key: None,
        };
        schedule.check_parts()?;
        if let Recurrence::Cron(expression) = &schedule.recurrence {
            schedule.occurrence_time = find_cron_time(expression, start_time)?;
        }
        Ok(schedule)
    }

    /// Checks all parts without a search. A timer whose cron expression matches no date ends after its pending run.
    pub fn check_parts(&self) -> Result<(), String> {
        let Self { initial_backoff_ms, max_backoff_ms, .. } = *self;
        if self.max_retry_count > 0 && !(1..=max_backoff_ms).contains(&initial_backoff_ms) {
            return Err(format!("initial_backoff_ms is {initial_backoff_ms}; expected 1 to {max_backoff_ms}"));
        }
        match &self.recurrence {
            Recurrence::Interval { interval_ms: 0 } => Err("interval_ms is 0".into()),
            Recurrence::Once | Recurrence::Interval { .. } => Ok(()),
            Recurrence::Cron(expression) => parse_cron(expression).map(drop),
        }
    }

    /// Returns the fuel of a search from `start_time` that has found the occurrence `next_time`, or none.
    pub fn compute_search_fuel(&self, start_time: Timestamp, next_time: Option<Timestamp>) -> u64 {
        let Recurrence::Cron(_) = self.recurrence else { return 0 };
        next_time.map_or(INVALID_SCHEDULE_FUEL, |time| time.get_ms_since(start_time) / 86_400_000 * CRON_DAY_FUEL)
    }

    pub fn get_occurrence_time(&self) -> Timestamp {
        self.occurrence_time
    }

    /// Returns the larger of its interval and its longest backoff.
    pub fn get_max_delay_ms(&self) -> u64 {
        let interval_ms = if let Recurrence::Interval { interval_ms } = self.recurrence { interval_ms } else { 0 };
        interval_ms.max(self.max_backoff_ms)
    }

    /// Returns the bytes that it counts against quotas, which no run changes.
    pub fn measure_size(&self) -> usize {
        128 + if let Recurrence::Cron(expression) = &self.recurrence { expression.len() } else { 0 }
    }

    /// Returns the first occurrence after `time`, other than the current one.
    fn find_next_time(&self, time: Timestamp) -> Option<Timestamp> {
        let find_occurrence = |time: Timestamp| match &self.recurrence {
            Recurrence::Once => None,
            &Recurrence::Interval { interval_ms } => {
                let phase_ms = (i128::from(time.0) - i128::from(self.occurrence_time.0)).rem_euclid(interval_ms.into());
                Some(time.add_ms(interval_ms - phase_ms as u64))
            }
            Recurrence::Cron(expression) => find_cron_time(expression, time).ok(),
        };
        // A run precedes its occurrence if block time has stepped back, or if a move has advanced the timer time.
        match find_occurrence(time)? {
            next_time if next_time == self.occurrence_time => find_occurrence(next_time),
            next_time => Some(next_time),
        }
    }

    /// Continues with the first occurrence that `later`, a later state of the same recurring timer, has not started, and returns its
    /// time. Returns `None` if `later` has another recurrence, or none.
    pub fn skip_runs_of(&mut self, later: &Self) -> Option<Timestamp> {
        if self.recurrence != later.recurrence || self.recurrence == Recurrence::Once {
            return None;
        }
        let has_started = later.run_key.is_some_and(|key| key != WAITING_RUN_KEY) || later.retry_count > 0;
        let time = if has_started { later.find_next_time(later.occurrence_time)? } else { later.occurrence_time };
        (self.occurrence_time, self.retry_count) = (time, 0);
        Some(time)
    }

    /// Takes over the progress of `previous` and returns `true`, if both recur in the same way.
    pub fn continue_schedule(&mut self, previous: &Self) -> bool {
        let is_same = self.recurrence != Recurrence::Once && self.recurrence == previous.recurrence;
        if is_same {
            (self.occurrence_time, self.retry_count, self.run_key) =
                (previous.occurrence_time, previous.retry_count, previous.run_key);
        }
        is_same
    }

    /// Postpones the occurrences of an interval by `offset_ms`. Those of a cron expression are calendar times.
    pub fn shift_interval(&mut self, offset_ms: u64) {
        if let Recurrence::Interval { .. } = self.recurrence {
            self.occurrence_time = self.occurrence_time.add_ms(offset_ms);
        }
    }

    /// Makes the last occurrence up to `time` the current one, unless that is earlier.
    fn skip_occurrences(&mut self, time: Timestamp) {
        let period_ms = match self.recurrence {
            Recurrence::Once => return,
            Recurrence::Interval { interval_ms } => interval_ms,
            Recurrence::Cron(_) => 60_000,
        };
        let elapsed_ms = time.get_ms_since(self.occurrence_time);
        self.occurrence_time = self.occurrence_time.add_ms(elapsed_ms - elapsed_ms % period_ms);
    }

    /// Starts the run `key` at `time`, and returns the fuel of its search. A retry that starts after the next occurrence
    /// is the first run of that one.
    pub fn start_run(&mut self, key: TimerKey, time: Timestamp) -> u64 {
        let mut fuel = 0;
        if self.retry_count > 0 {
            let next_time = self.find_next_time(self.occurrence_time);
            fuel = self.compute_search_fuel(self.occurrence_time, next_time);
            if next_time.is_some_and(|next_time| next_time <= time) {
                self.retry_count = 0;
            }
        }
        self.run_key = Some(key);
        fuel
    }

    /// Ends the current run at `time`, and returns the delay until the next one, if there is one.
    pub fn finish_run(&mut self, has_failed: bool, time: Timestamp) -> Option<u64> {
        self.finish_charged_run(has_failed, time, |_| ())
    }

    /// As [`Self::finish_run`], and passes the fuel of its search to `charge_fuel`.
    pub fn finish_charged_run(
        &mut self,
        has_failed: bool,
        time: Timestamp,
        charge_fuel: impl FnOnce(u64),
    ) -> Option<u64> {
        if self.run_key.take() == Some(WAITING_RUN_KEY) {
            return Some(0);
        }
        let next_time = self.find_next_time(time);
        charge_fuel(self.compute_search_fuel(time, next_time));
        let factor = 1 << self.retry_count.min(63);
        let backoff_ms = self.initial_backoff_ms.saturating_mul(factor).min(self.max_backoff_ms);
        let precedes_next_run = next_time.is_none_or(|next_time| time.add_ms(backoff_ms) < next_time);
        if has_failed && self.retry_count < self.max_retry_count && precedes_next_run {
            self.retry_count += 1;
            self.skip_occurrences(time);
            return Some(backoff_ms);
        }
        (self.occurrence_time, self.retry_count) = (next_time?, 0);
        Some(self.occurrence_time.get_ms_since(time))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn parse_time(text: &str) -> Timestamp {
        Timestamp(DateTime::parse_from_rfc3339(text).unwrap().timestamp_millis() as u64)
    }

    fn parse_schedule(words: [u64; 5], expression: &str, start_time: Timestamp) -> Result<Schedule, String> {
        Schedule::parse(&[words.map(u64::to_le_bytes).as_flattened(), expression.as_bytes()].concat(), start_time)
    }

    /// These results are part of the protocol, so another version of the library must keep them.
    #[test]
    fn cron_expressions_match_known_dates() {
        assert_eq!(parse_time("4560-01-01T00:00:00Z").0, SEARCH_START_MS);
        let start_time = parse_time("2027-01-09T06:00:00.001Z");
        for (expression, expected) in [
            ("* * * * *", "2027-01-09T06:01:00Z"),
            ("0 6 * * *", "2027-01-10T06:00:00Z"),
            ("*/20 5-7 * * *", "2027-01-09T06:20:00Z"),
            ("0 0 * * 0", "2027-01-10T00:00:00Z"),
            ("0 0 * * 7", "2027-01-10T00:00:00Z"),
            ("30 9 * mar MON-FRI", "2027-03-01T09:30:00Z"),
            ("0 0 20 * 1", "2027-01-11T00:00:00Z"),
            ("0 0 20 * */1", "2027-01-20T00:00:00Z"),
            ("0 0 */1 * 3", "2027-01-13T00:00:00Z"),
            ("0 0 */2 * 4", "2027-01-11T00:00:00Z"),
            ("0 0 15-21 * */7", "2027-01-10T00:00:00Z"),
            ("0 0 1-31/2 * 4", "2027-01-11T00:00:00Z"),
            ("0 0 L * *", "2027-01-31T00:00:00Z"),
            ("0 0 29 2 *", "2028-02-29T00:00:00Z"),
            ("0 0 * 2 1#5", "2044-02-29T00:00:00Z"),
            (" @monthly\n", "2027-02-01T00:00:00Z"),
        ] {
            assert_eq!(find_cron_time(expression, start_time), Ok(parse_time(expected)), "{expression}");
        }
        let last_time = parse_time("2159-12-31T23:59:59Z");
        assert_eq!(find_cron_time("0 0 29 2 *", last_time), Ok(parse_time("2160-02-29T00:00:00Z")));
    }

    #[test]
    fn invalid_schedule_names_its_cause() {
        for (words, expression, cause) in [
            ([2, 0, 0, 0, 0], "0 0 30 2 *", "matches no date"),
            ([2, 0, 0, 0, 0], "0 0 0 * * *", "5 fields"),
            ([2, 0, 0, 0, 0], "60 * * * *", "invalid cron expression \"60 * * * *\""),
            ([2, 0, 0, 0, 0], &"1,".repeat(100), "at most 128 bytes"),
            ([1, 0, 0, 0, 0], "", "interval_ms is 0"),
            ([1, 5, 0, 0, 0], "* * * * *", "another kind"),
            ([0, 0, 3, 10, 9], "", "initial_backoff_ms is 10; expected 1 to 9"),
        ] {
            let error = parse_schedule(words, expression, Timestamp(0)).unwrap_err();
            assert!(error.contains(cause), "{error}");
        }
    }

    #[test]
    fn imported_schedule_is_checked_without_a_search_and_ends_if_nothing_matches() {
        let schedule = parse_schedule([2, 0, 0, 0, 0], "* * * * *", Timestamp(0)).unwrap();
        let [mut unmatched, invalid] = ["0 0 30 2 *", "60 * * * *"]
            .map(|expression| Schedule { recurrence: Recurrence::Cron(expression.into()), ..schedule.clone() });
        assert!(unmatched.check_parts().is_ok() && invalid.check_parts().is_err());
        let mut charged_fuel = 0;
        assert_eq!(unmatched.finish_charged_run(false, Timestamp(0), |fuel| charged_fuel = fuel), None);
        assert_eq!(charged_fuel, INVALID_SCHEDULE_FUEL);
    }

    #[test]
    fn early_run_does_not_repeat_its_cron_occurrence() {
        let mut schedule = parse_schedule([2, 0, 0, 0, 0], "* * * * *", Timestamp(0)).unwrap();
        assert_eq!(schedule.finish_run(false, Timestamp(59_000)), Some(61_000));
    }

    #[test]
    fn retry_that_starts_after_the_next_occurrence_has_the_retries_of_that_one() {
        for (words, expression) in [([1, 180_000, 2, 1000, 9000], ""), ([2, 0, 2, 1000, 9000], "*/3 * * * *")] {
            let mut schedule = parse_schedule(words, expression, Timestamp(0)).unwrap();
            let delays_ms = [180_000, 240_000, 545_000, 546_000, 548_000].map(|time_ms| {
                schedule.start_run(TimerKey { due_time: Timestamp(time_ms), sequence: 1 }, Timestamp(time_ms));
                schedule.finish_run(true, Timestamp(time_ms)).unwrap()
            });
            assert_eq!(delays_ms, [1000, 2000, 1000, 2000, 172_000], "{expression}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn interval_keeps_its_phase_after_an_early_or_late_run(interval_ms in 1..100u64, end_ms in 700..1300u64) {
            let mut schedule = parse_schedule([1, interval_ms, 0, 0, 0], "", Timestamp(1000)).unwrap();
            let is_occurrence = |time_ms: &u64| *time_ms != 1000 && time_ms.abs_diff(1000).is_multiple_of(interval_ms);
            let delay_ms = schedule.finish_run(false, Timestamp(end_ms)).unwrap();
            prop_assert_eq!(Some(end_ms + delay_ms), (end_ms + 1..).find(is_occurrence));
        }

        /// A panic of the library would stop a group.
        #[test]
        fn any_cron_expression_gives_a_later_minute_or_an_error(
            fields in prop::collection::vec(r"\*|\*|\*|([0-9]{1,3}|[-*/,#?+@LW]|MON|SUN|FEB){1,5}", 5),
            time_ms in 0..1u64 << 52,
        ) {
            if let Ok(next_time) = find_cron_time(&fields.join(" "), Timestamp(time_ms)) {
                prop_assert!(next_time.0 > time_ms && next_time.0 % 60_000 == 0);
            }
        }

        #[test]
        fn interval_keeps_its_phase_and_bounds_its_retries(
            (interval_ms, max_retry_count) in (1..500u64, 0..4u64),
            runs in prop::collection::vec((any::<bool>(), 0..3u64, 0..800u64), 1..40),
        ) {
            let mut time = Timestamp(7);
            let mut schedule = parse_schedule([1, interval_ms, max_retry_count, 10, 25], "", time).unwrap();
            let mut retry_count = 0;
            for (has_failed, scale, duration_ms) in runs {
                schedule.start_run(TimerKey { due_time: time, sequence: 1 }, time);
                time = time.add_ms(duration_ms * (scale / 2));
                let remaining_ms = interval_ms - (time.0 - 7) % interval_ms;
                let backoff_ms = [10, 20, 25, 25][retry_count as usize];
                let is_retry = has_failed && retry_count < max_retry_count && backoff_ms < remaining_ms;
                let delay_ms = if is_retry { backoff_ms } else { remaining_ms };
                prop_assert_eq!(schedule.finish_run(has_failed, time), Some(delay_ms));
                (time, retry_count) = (time.add_ms(delay_ms), if is_retry { retry_count + 1 } else { 0 });
            }
        }
    }
}
