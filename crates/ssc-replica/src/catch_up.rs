//! Decides when to ask which peer for certified blocks, and when the log of the peers no longer suffices.

use std::time::Duration;

use ssc_types::{Height, MemberIndex, MonotonicTime};

const REQUEST_TIMEOUT: Duration = Duration::from_millis(300);
/// How long a replica without progress believes fewer than f + 1 peers that their log is trimmed.
const TRIMMED_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct CatchUp {
    /// Selects the peer. It advances when a request times out, so a peer that answers is asked again.
    rotation: usize,
    /// The deadline of the open request for blocks.
    request_deadline: Option<MonotonicTime>,
    /// The peers that have trimmed a needed block since the last progress, and when the first one said so.
    trimmed_reports: Option<(Vec<MemberIndex>, MonotonicTime)>,
}

impl CatchUp {
    /// Returns the rotation of the peer to ask for blocks now, unless a request is open.
    pub fn start_request(&mut self, now: MonotonicTime) -> Option<usize> {
        match self.request_deadline {
            Some(deadline) if now < deadline => return None,
            Some(_) => self.rotation += 1,
            None => {}
        }
        self.request_deadline = Some(now + REQUEST_TIMEOUT);
        Some(self.rotation)
    }

    /// Ends the open request. If its answer was short, the next request goes to another peer.
    pub fn finish_request(&mut self, is_answer_short: bool) {
        self.request_deadline = None;
        self.rotation += usize::from(is_answer_short);
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.request_deadline
    }

    /// Records that `peer` has trimmed a block above `applied_height`. Returns whether that is news.
    pub fn report_trimmed(
        &mut self,
        now: MonotonicTime,
        peer: MemberIndex,
        height: Height,
        applied_height: Height,
    ) -> bool {
        if height <= applied_height {
            return false;
        }
        let (peers, _) = self.trimmed_reports.get_or_insert_with(|| (Vec::new(), now));
        let is_new = !peers.contains(&peer);
        if is_new {
            peers.push(peer);
        }
        is_new
    }

    /// Records that a block was applied.
    pub fn observe_progress(&mut self) {
        self.trimmed_reports = None;
    }

    /// Returns whether the replica needs a state sync in a group that tolerates `fault_tolerance` faults.
    pub fn is_sync_needed(&self, now: MonotonicTime, fault_tolerance: usize) -> bool {
        self.trimmed_reports
            .as_ref()
            .is_some_and(|(peers, time)| peers.len() > fault_tolerance || now >= *time + TRIMMED_TIMEOUT)
    }
}
