//! Streams over links on which a slice takes longer than the takeover timeout.

use ssc_messaging::ExchangeSettings;
use ssc_types::{GroupId, ReplicaId};

use crate::network::{Fault, Network};

const BACKLOG_BYTES: usize = 8_000_000;
/// Pairs of a bandwidth in bytes per second and a message size.
const WORKLOADS: [(usize, usize); 3] = [(1_250_000, 1_000_000), (125_000, 1_000_000), (250_000, 10_000)];
/// Each link may carry a copy of the stream, and a takeover repeats a window.
const MAX_COPY_COUNT: usize = 8;

/// Sends a backlog from each of `source_groups`, which must drain in the time that [`MAX_COPY_COUNT`] copies take.
fn drain_backlog(network: &mut Network, workload: (usize, usize), source_groups: &[u16], case: &str) {
    let (link_bytes_per_s, message_bytes) = workload;
    network.link_bytes_per_s = Some(link_bytes_per_s);
    let message_count = BACKLOG_BYTES / message_bytes;
    for &source in source_groups {
        (0..message_count).for_each(|_| network.push_message(source, 1 - source, &vec![0; message_bytes]));
    }
    let deadline_ms = network.time_ms + (1000 * MAX_COPY_COUNT * BACKLOG_BYTES / link_bytes_per_s) as u64;
    while source_groups.iter().any(|&source| network.count_inducted(source, 1 - source) < message_count) {
        assert!(network.time_ms < deadline_ms, "{case}, workload {workload:?} from groups {source_groups:?}");
        network.run_for(100);
    }
}

#[test]
fn backlog_drains_over_a_slow_link() {
    for sizes in [[4, 4], [4, 1], [1, 4], [7, 4]] {
        for workload in WORKLOADS {
            for source_groups in [&[0][..], &[0, 1]] {
                let mut network = Network::new(&sizes, ExchangeSettings::default());
                drain_backlog(&mut network, workload, source_groups, &format!("sizes {sizes:?}"));
            }
        }
    }
}

#[test]
fn single_slow_link_carries_each_message_once() {
    for workload in WORKLOADS {
        let mut network = Network::new(&[1, 1], ExchangeSettings::default());
        drain_backlog(&mut network, workload, &[0], "sizes [1, 1]");
        assert!(network.sent_slice_bytes < BACKLOG_BYTES / 10 * 11, "{workload:?}: {}", network.sent_slice_bytes);
    }
}

#[test]
fn faulty_server_does_not_stop_a_slow_stream() {
    for fault in [Fault::Silent, Fault::ForgingMessages, Fault::ForgingSignatures, Fault::Announcing] {
        for (sizes, member) in [([4, 1], 1), ([4, 1], 2), ([4, 4], 1)] {
            let mut network = Network::new(&sizes, ExchangeSettings::default());
            network.set_fault(ReplicaId { group: GroupId(0), member }, fault);
            drain_backlog(&mut network, WORKLOADS[0], &[0], &format!("sizes {sizes:?}, member {member} {fault:?}"));
        }
    }
}
