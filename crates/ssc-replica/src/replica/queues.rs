//! The occupancy of the queues. It is computed on request, so it costs nothing per operation.

use ssc_types::{MemberIndex, QueueStatus};

use super::Replica;

impl Replica {
    pub(super) fn list_queues(&self) -> Vec<QueueStatus> {
        let members = 0..self.config.get_group().members.len() as MemberIndex;
        let pooled_batches = members.flat_map(|member| self.pool.iter_sender(member));
        let unverified_sizes = self.unverified_batches.iter_entries().map(|entry| entry.batch.encoded.len());
        let block_sizes = self.window.blocks.values().map(|entry| entry.list.compute_size() as usize);
        let mut queues = vec![
            QueueStatus::from_sizes("admitted_requests", self.clients.request_queue.iter_sizes()),
            QueueStatus::from_count("waiting_clients", self.clients.waiters.get_count() as u64),
            QueueStatus::from_count("event_leases", self.clients.subscribers.get_lease_count() as u64),
            QueueStatus::from_bytes("received_slices", self.exchange.compute_held_bytes()),
            QueueStatus::from_sizes("unverified_batches", unverified_sizes),
            QueueStatus::from_sizes("pooled_batches", pooled_batches.map(|pooled| pooled.batch.encoded.len())),
            QueueStatus::from_count("consensus_blocks", self.consensus.get_status().uncommitted_block_count as u64),
            QueueStatus::from_sizes("unapplied_blocks", block_sizes),
            QueueStatus::from_count("unsynced_messages", self.log_writer.get_held_message_count() as u64),
            QueueStatus::from_bytes("log_buffer", self.log.log.get_buffered_bytes() as u64),
            QueueStatus::from_bytes("sync_buffer", self.state.get_sync_buffered_bytes() as u64),
            QueueStatus::from_count(QueueStatus::REPEATED_BLOCKS, self.repeated_block_count),
        ];
        if let Some(pipeline) = self.state.get_pipeline() {
            queues.push(QueueStatus::from_count("executed_blocks", pipeline.get_executed_count() as u64));
            let locked_height = self.consensus.get_safety_record().lock.get_rank().height;
            let unexecuted_count = locked_height.saturating_sub(pipeline.executor.get_status().header.height);
            queues.push(QueueStatus::from_count(QueueStatus::UNEXECUTED_BLOCKS, unexecuted_count));
        }
        queues
    }
}
