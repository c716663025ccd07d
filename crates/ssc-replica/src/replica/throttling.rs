//! Makes execution wait for the disk or for a returning member, and keeps that time from counting against the leader.

use std::time::Duration;

use ssc_types::Now;

use super::Replica;
use crate::log::block_log::BlockKey;

/// How often a wait is added to the timeouts of consensus, and its estimate is renewed.
const POLL_INTERVAL: Duration = Duration::from_millis(10);

impl Replica {
    /// Returns the next block, unless it must wait for its parent, a checkpoint, the write throttle or the idle time.
    pub(super) fn poll_executable_block(&mut self, now: Now) -> Option<BlockKey> {
        let pipeline = self.state.get_pipeline_mut()?;
        let (backlog, is_ready_for_block) = pipeline.executor.measure_backlog()?;
        let wait = pipeline.disk_wait.take();
        if let Some((start_time, poll_time)) = wait {
            self.consensus.exclude_wait(now.monotonic - poll_time);
            self.observe_disk_wait(now.monotonic - poll_time);
            self.leader_monitor.observe_execution(now.monotonic - start_time);
            self.idle_time.observe_wait(now.monotonic, poll_time);
            self.catch_up.replay_meter.iter_mut().for_each(|meter| meter.observe_disk_wait(now.monotonic - poll_time));
        }
        self.write_throttle.observe_backlog(now.monotonic, backlog);
        let key = self.find_next_block()?;
        // A certified block has passed the throttles of a quorum.
        let is_certified = key.0 <= self.log.get_certified_height();
        let is_disk_ready =
            is_ready_for_block && (is_certified || self.check_due(now, self.write_throttle.compute_execution_time()));
        let is_due = self.window.blocks[&key].block.executes_nothing
            || (is_disk_ready && (is_certified || self.check_due(now, self.idle_time.get_end_time())));
        if !is_due {
            self.counters.throttled_block_count += u64::from(wait.is_none() && !is_disk_ready);
            self.state.get_pipeline_mut()?.disk_wait =
                Some((wait.map_or(now.monotonic, |(start_time, _)| start_time), now.monotonic));
            self.wake_at(now.monotonic + POLL_INTERVAL);
        }
        is_due.then_some(key)
    }
}
