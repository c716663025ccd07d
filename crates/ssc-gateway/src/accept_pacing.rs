//! Accepts connections only as fast as the threads get through their queued work.
//!
//! A saturated gateway that accepts every connection works on each request after its client has left, and a refusal costs
//! too large a part of a request to prevent that. So the open connections come first, and the excess waits in the
//! [backlog](crate::backlog).

use std::time::Duration;

use tokio::time::Instant;

/// If an empty task waits longer than this, one precedes every further connection.
const MAX_IDLE_DELAY: Duration = Duration::from_millis(2);
/// Otherwise one follows this many connections.
const CONNECTIONS_PER_PROBE: u32 = 16;

#[derive(Default)]
pub(crate) struct AcceptPacer {
    /// The connections that may be accepted before the next probe.
    credit: u32,
}

impl AcceptPacer {
    /// Waits until another connection may be accepted.
    pub(crate) async fn wait_for_turn(&mut self) {
        if self.credit == 0 {
            let start_time = Instant::now();
            // It waits behind the other tasks, and its own delay excludes the wake-up of this thread.
            let delay = tokio::spawn(async move { start_time.elapsed() }).await.unwrap_or_default();
            self.credit = if delay > MAX_IDLE_DELAY { 1 } else { CONNECTIONS_PER_PROBE };
        }
        self.credit -= 1;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use super::*;

    #[tokio::test]
    async fn each_connection_waits_for_the_queued_work_and_none_waits_forever() {
        let (mut pacer, finished_count) = (AcceptPacer::default(), Arc::new(AtomicU32::new(0)));
        for expected_count in 1..=2 * CONNECTIONS_PER_PROBE {
            let counter = finished_count.clone();
            tokio::spawn(async move {
                std::thread::sleep(2 * MAX_IDLE_DELAY);
                counter.fetch_add(1, Relaxed);
            });
            pacer.wait_for_turn().await;
            assert_eq!(finished_count.load(Relaxed), expected_count);
        }
    }
}
