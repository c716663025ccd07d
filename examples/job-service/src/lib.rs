//! Exposes scheduled timers and erasure to the tests.

use ssc_sdk::{Cell, Log, Map, Refusal, Schedule, Value, get_time_ms};

type Rows = Vec<(u32, u32)>;

/// How a run ends while the service is failing.
#[derive(Clone, Copy, Value)]
#[value(closed)]
pub enum Failure {
    Panic,
    Error,
    EndlessLoop,
}

/// A step of `change_rows`. A range excludes its end.
#[derive(Value)]
#[value(closed)]
pub enum Step {
    /// The range, the distance between its keys, and their value.
    Fill(u32, u32, u32, u32),
    Remove(u32),
    RemoveRange(u32, u32),
    Get(u32),
    /// The range, the limit, and whether the scan is in reverse.
    Scan(u32, u32, u32, bool),
}

#[ssc_sdk::service]
pub struct Jobs {
    /// The tag and the start time of each run that has committed a transaction.
    runs: Log<(u64, u64)>,
    failure: Cell<Option<Failure>>,
    rows: Map<u32, u32>,
}

#[ssc_sdk::service]
impl Jobs {
    /// Sets the timer `job`. With a `cron` expression, `delay_ms` and `is_recurring` have no effect.
    #[update]
    fn set_job(
        &self,
        timing: (u64, bool),
        cron: Option<String>,
        retry_count: u32,
        run: (u64, Option<u64>),
    ) -> Result<(), Refusal> {
        let schedule = match (cron, timing) {
            (Some(expression), _) => Schedule::from_cron("job", expression),
            (None, (interval_ms, true)) => Schedule::from_interval_ms("job", interval_ms),
            (None, (delay_ms, false)) => Schedule::from_delay_ms("job", delay_ms),
        };
        JobsClient::from(schedule.with_retries(retry_count, 100, 200)).run_job(run.0, run.1)
    }

    #[update]
    fn set_missing_job(&self, interval_ms: u64) -> Result<(), Refusal> {
        Schedule::from_interval_ms("job", interval_ms).set_timer("missing_method", ())
    }

    #[update]
    fn cancel_job(&self) -> bool {
        ssc_sdk::cancel_timer("job")
    }

    #[update]
    fn set_failure(&mut self, failure: Option<Failure>) {
        self.failure.set(&failure);
    }

    #[update]
    async fn run_job(&mut self, tag: u64, sleep_ms: Option<u64>) -> Result<(), String> {
        self.runs.append(&(tag, get_time_ms()));
        if let Some(sleep_ms) = sleep_ms {
            ssc_sdk::sleep(sleep_ms).await.expect("the sleep is accepted");
        }
        match self.failure.get().flatten() {
            None => Ok(()),
            Some(Failure::Panic) => panic!("planned panic"),
            Some(Failure::Error) => Err("planned error".into()),
            Some(Failure::EndlessLoop) => loop {
                get_time_ms();
            },
        }
    }

    /// Returns the rows that the steps have read, as an error unless `should_commit`.
    #[update]
    fn change_rows(&mut self, steps: Vec<Step>, should_commit: bool) -> Result<Rows, Rows> {
        let mut rows = Vec::new();
        for step in steps {
            match step {
                Step::Fill(start, end, distance, value) => {
                    (start..end).step_by(distance as usize).for_each(|key| self.rows.insert(&key, &value));
                }
                Step::Remove(key) => self.rows.remove(&key),
                Step::RemoveRange(start, end) => self.rows.remove_range(start..end),
                Step::Get(key) => rows.extend(self.rows.get(&key).map(|value| (key, value))),
                Step::Scan(start, end, limit, is_reverse) => rows.extend(self.scan_rows(start, end, limit, is_reverse)),
            }
        }
        if should_commit { Ok(rows) } else { Err(rows) }
    }

    #[query]
    fn scan_rows(&self, start: u32, end: u32, limit: u32, is_reverse: bool) -> Rows {
        let range = self.rows.iter_range(start..end).with_limit(limit);
        if is_reverse { range.rev().collect() } else { range.collect() }
    }

    /// Emits `count` events whose values are their indices from `first_index` on, and then purges those before `purge_index`.
    #[update]
    fn change_events(&self, first_index: u64, count: u64, purge_index: Option<u64>) {
        (first_index..first_index + count).for_each(|index| assert_eq!(ssc_sdk::emit_event(&index), index));
        purge_index.into_iter().for_each(ssc_sdk::purge_events_before);
    }

    #[query]
    fn authorize_subscription(&self) -> bool {
        true
    }

    #[query]
    fn list_runs(&self) -> Vec<(u64, u64)> {
        self.runs.iter().map(|(_, run)| run).collect()
    }
}
