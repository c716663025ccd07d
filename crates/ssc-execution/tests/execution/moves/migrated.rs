//! A stream repair during a handoff that protocol version 2 has sent.

use ssc_execution::{BlockInput, Payload, TimeQuality};
use ssc_types::*;

use super::*;
use crate::registry::build_payload;

/// The tables of retained batches, conditions of batches and retained messages, which version 2 lacks.
const NEW_TABLES: [u8; 3] = [0x46, 0x47, 0x4f];

impl Cluster {
    /// Restarts `group` from a migration block that deletes [`NEW_TABLES`].
    fn delete_new_tables(&mut self, group: usize) {
        let (parent, mut tree) = loop {
            let (payload, executor) = (Payload::default(), &mut self.groups[group].replica.executor);
            if let Some(tree) = executor.get_tree().begin_migration_at_checkpoint().unwrap() {
                break (executor.get_header().clone(), tree);
            }
            // This size makes a checkpoint due.
            let input = BlockInput {
                epoch: 0,
                view: 0,
                height: executor.get_header().height + 1,
                time: self.time,
                time_quality: TimeQuality::Exact,
                block_digest: Digest::default(),
                log_bytes: self.registry.limits.flush_log_bytes,
                executes_nothing: false,
                payloads: &[&payload],
            };
            let block = executor.execute_block(&input).unwrap();
            self.certify_block(group, None, block);
        };
        for table in NEW_TABLES {
            tree.read_entries(&[table], &[table + 1], usize::MAX)
                .unwrap()
                .iter()
                .for_each(|entry| tree.delete(&entry.key));
        }
        let build_annotation = |summary: ssc_store::BlockSummary| {
            let (state_digest, checkpoint) = (summary.state_digest, summary.checkpoint);
            codec::encode(&Header { height: parent.height + 1, state_digest, checkpoint, ..parent })
        };
        tree.finish_migration(build_annotation).unwrap();
        let replica = &mut self.groups[group].replica;
        *replica = Replica::open(&self.registry, GroupId(group as u16), replica.file_system.clone());
    }
}

#[test]
fn repair_keeps_a_service_whose_handoff_version_2_has_sent() {
    // The source learns of the inducted fragments only if it runs meanwhile.
    for (inducted_fragment_count, is_source_down) in (0..3).flat_map(|count| [(count, false), (count, true)]) {
        let (mut cluster, [service, _, peer]) = Cluster::with_services(build_limits(), [0, 1, 2]);
        cluster.is_recording = false;
        // The untaken results give the handoff four fragments.
        cluster.call_update::<u64>(&peer, "append", ("x".repeat(400_000),));
        for _ in 0..8 {
            cluster.submit_update(&service, "sleep_with_result", (&peer, "list_lines", 6_000));
        }
        cluster.call_update::<u64>(&service, "append", ("acknowledged",));
        cluster.submit_update(&service, "append_after_sleep", ("slept", 6_000));
        let status = cluster.start_move(GroupId(0), build_order(build_scope(&service), 1));
        cluster.wait_for_handoff(&service);
        cluster.max_slice_bytes = 200_000;
        while cluster.count_keys(1, 0x66..0x67) < inducted_fragment_count {
            cluster.start_round();
            for group in usize::from(is_source_down)..3 {
                let payload = std::mem::take(&mut cluster.groups[group].payload);
                cluster.run_block(group, Some(payload));
            }
            cluster.groups[0].payload = Payload::default();
        }
        assert_eq!(cluster.find_host(&service), None);
        (0..2).for_each(|group| cluster.delete_new_tables(group));
        let repair = cluster.sign_next_repair();
        (0..2).for_each(|group| cluster.run_block(group, Some(build_payload(&[&repair]))));

        let phase = cluster.wait_for_move(&status, MoveStatus::has_ended).phase;
        assert_eq!(phase, MovePhase::Finished, "{inducted_fragment_count} inducted fragments");
        cluster.drain_work();
        assert_eq!(cluster.list_lines(&service), ["acknowledged", "slept"]);
        assert!((0..2).all(|group| cluster.count_keys(group, 0x4b..0x50) + cluster.count_keys(group, 0x66..0x67) == 0));
    }
}
