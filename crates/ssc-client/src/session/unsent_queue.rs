//! The operations that wait for their first attempt, in the order of self-clocked fair queueing between their flows.
//!
//! **Invariant:** before an operation of an idle flow, each other flow sends at most the size of that operation, plus one request.

use std::collections::VecDeque;

use ssc_types::FlowIndex;

use super::OperationId;

#[derive(Default)]
pub(super) struct UnsentQueue {
    /// Sorted by their virtual finish times, which count bytes.
    entries: VecDeque<(u64, OperationId)>,
    /// The finish time of the last entry that has left at the front.
    virtual_time: u64,
    /// The finish time of the newest entry of each flow, since the queue was empty.
    finish_times: foldhash::HashMap<FlowIndex, u64>,
}

impl UnsentQueue {
    pub(super) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub(super) fn push_operation(&mut self, id: OperationId, flow: FlowIndex, request_bytes: usize) {
        if self.entries.is_empty() {
            self.finish_times.clear();
        }
        let finish_time = self.finish_times.entry(flow).or_default();
        *finish_time = self.virtual_time.max(*finish_time) + request_bytes as u64;
        let index = self.entries.partition_point(|(time, _)| time <= finish_time);
        self.entries.insert(index, (*finish_time, id));
    }

    /// Returns the first operation, or with `is_last` the last.
    pub(super) fn peek_operation(&self, is_last: bool) -> Option<OperationId> {
        if is_last { self.entries.back() } else { self.entries.front() }.map(|(_, id)| *id)
    }

    /// Removes what [`Self::peek_operation`] returns.
    pub(super) fn pop_operation(&mut self, is_last: bool) {
        if is_last {
            self.entries.pop_back();
        } else if let Some((time, _)) = self.entries.pop_front() {
            self.virtual_time = time;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn light_flow_overtakes_the_backlog_of_a_heavy_flow_and_each_keeps_its_order() {
        let mut queue = UnsentQueue::default();
        (0..10).for_each(|id| queue.push_operation(id, 1, 1 << 20));
        for heavy_id in 0..10 {
            (100..103).for_each(|id| queue.push_operation(id, 2, 200));
            for expected_id in [100, 101, 102, heavy_id] {
                assert_eq!(queue.peek_operation(false), Some(expected_id));
                queue.pop_operation(false);
            }
        }
        assert!(queue.is_empty());
    }
}
