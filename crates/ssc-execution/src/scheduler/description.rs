//! The part of the scheduler that a restart must load again. Queue indices and stalls are local.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use ssc_types::StateError;

use super::{Queue, Scheduler, Status};
use crate::state::description::{DescribeState, StateDescription, describe_fields};

impl DescribeState for Scheduler {
    fn describe_state(&self, description: &mut StateDescription) -> Result<(), StateError> {
        describe_fields!(
            description,
            Scheduler = self,
            loaded: [
                clock, is_clock_stored, stopped_services, source_usage, paused_count, request_bytes, light_fuel, heavy_fuel
            ],
            custom: [queues, indices, heap, arrivals, deadlines, stalled_count, active_count, listed],
            local: [
                free_indices, hasher, wave_times, wave_min_time, wave_active_count, stalled_lanes,
                has_stale_statuses
            ],
        );
        description.add_value("Scheduler.active_count", active_count + stalled_count);
        let deadlines = deadlines.iter().map(|(time, segment_id, index)| (time, segment_id, &queues[*index].service));
        description.add_unordered("Scheduler.deadlines", deadlines);
        // The next block examines the listed queues with a debt. For the others, that has no effect.
        let listed = listed.iter().map(|index| &queues[*index]);
        let indebted = listed.filter(|queue| queue.status == Status::Empty && !queue.record.is_paused);
        description.add_unordered("Scheduler.listed", indebted.map(|queue| &queue.service));

        let mut positions = BTreeSet::from_iter(heap.iter().map(|Reverse(position)| position).chain(arrivals).copied());
        let indices =
            BTreeMap::from_iter(indices.iter().map(|&index| (&queues[index as usize].service, index as usize)));
        for index in indices.into_values() {
            let queue = &queues[index];
            queue.describe_state(description)?;
            let has_position = positions.remove(&(queue.record.virtual_time, queue.record.sequence, index));
            description.add_value("Scheduler.heap", (&queue.service, has_position || queue.status == Status::Stalled));
        }
        description.add_value("Scheduler.heap", positions);
        Ok(())
    }
}

impl DescribeState for Queue {
    fn describe_state(&self, description: &mut StateDescription) -> Result<(), StateError> {
        describe_fields!(
            description,
            Queue = self,
            loaded: [service, record, start_share, deadlines, is_stored, is_changed, has_run_long_task, block_fuel],
            custom: [status],
            local: [name_hash, is_listed],
        );
        description.add_value("Queue.status", if *status == Status::Stalled { &Status::Waiting } else { status });
        Ok(())
    }
}
