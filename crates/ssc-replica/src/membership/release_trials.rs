//! The trials of the next binary. One runs at a time, and each requester gets one that has started after its request.

use std::collections::VecDeque;

use ssc_types::{Height, MonotonicTime, Release};

/// The number of requesters whose results are kept.
const MAX_RESULT_COUNT: usize = 8;

/// Who has asked for a trial.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Requester {
    /// The attempt of the key generation that has started at this height.
    Attempt(Height),
    /// The admin command with this trial ID.
    Command(u64),
}

pub(crate) struct TrialResult {
    requester: Requester,
    pub end_time: MonotonicTime,
    pub release: Result<Release, String>,
}

#[derive(Default)]
pub(crate) struct ReleaseTrials {
    running: Option<Requester>,
    results: VecDeque<TrialResult>,
}

impl ReleaseTrials {
    pub fn find_result(&self, requester: Requester) -> Option<&TrialResult> {
        self.results.iter().rfind(|result| result.requester == requester)
    }

    /// Returns whether a trial for `requester` starts, because no other one runs.
    pub fn try_start(&mut self, requester: Requester) -> bool {
        self.running.is_none().then(|| self.running = Some(requester)).is_some()
    }

    pub fn finish_trial(&mut self, end_time: MonotonicTime, release: Result<Release, String>) {
        let Some(requester) = self.running.take() else { return };
        if self.results.len() == MAX_RESULT_COUNT {
            self.results.pop_front();
        }
        self.results.push_back(TrialResult { requester, end_time, release });
    }
}
