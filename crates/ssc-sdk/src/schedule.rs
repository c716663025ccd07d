//! Timers that recur or have retries.

use crate::timer::encode_argument;
use crate::{Delivery, Encode, Refusal, host};

/// When a named timer runs, and how it is retried. `NameClient::from(schedule).method(..)` sets the timer, and replaces a
/// pending timer of that name. If that one has the same interval or expression, it keeps its due time.
///
/// The timer stays pending until [`cancel_timer`](crate::cancel_timer) or its last run, whatever its runs do. Its runs never
/// overlap. The transaction fails if the schedule is invalid.
#[derive(Clone, Debug)]
#[must_use = "a schedule sets no timer by itself"]
pub struct Schedule {
    name: String,
    delay_ms: u64,
    /// The kind, the interval, the number of retries, the first backoff and the longest one.
    words: [u64; 5],
    expression: String,
}

impl Schedule {
    /// Returns the schedule of one run after `delay_ms`.
    pub fn from_delay_ms(name: impl Into<String>, delay_ms: u64) -> Self {
        Self { name: name.into(), delay_ms, words: [0; 5], expression: String::new() }
    }

    /// Returns the schedule of a run at each multiple of `interval_ms` from now.
    pub fn from_interval_ms(name: impl Into<String>, interval_ms: u64) -> Self {
        Self { words: [1, interval_ms, 0, 0, 0], ..Self::from_delay_ms(name, interval_ms) }
    }

    /// Returns the schedule of a run at each match of a cron `expression` in UTC: minute, hour, day, month and weekday.
    pub fn from_cron(name: impl Into<String>, expression: impl Into<String>) -> Self {
        Self { words: [2, 0, 0, 0, 0], expression: expression.into(), ..Self::from_delay_ms(name, 0) }
    }

    /// Repeats a run that fails or returns `Err`, up to `max_count` times. The delay starts at `initial_backoff_ms`, and
    /// doubles up to `max_backoff_ms`. What the failed run has committed before an await stays.
    pub fn with_retries(mut self, max_count: u32, initial_backoff_ms: u64, max_backoff_ms: u64) -> Self {
        self.words[2..].copy_from_slice(&[max_count.into(), initial_backoff_ms, max_backoff_ms]);
        self
    }

    /// Sets the timer for the update `method` with the tuple `arguments`, without a typed client.
    pub fn set_timer(&self, method: &str, arguments: impl Encode) -> Result<(), Refusal> {
        self.deliver::<()>(method, &encode_argument(method, &arguments))
    }
}

impl Delivery for Schedule {
    type Output<T> = Result<(), Refusal>;

    fn deliver<T>(&self, method: &str, argument: &[u8]) -> Result<(), Refusal> {
        let schedule = [self.words.map(u64::to_le_bytes).as_flattened(), self.expression.as_bytes()].concat();
        Refusal::check_status(host::set_scheduled_timer(&self.name, method, argument, &schedule, self.delay_ms))
            .map(drop)
    }
}
