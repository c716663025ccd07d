//! Prints the cost per message at both ends of the streams of one group, and the fixed bytes of a slice.

use std::time::{Duration, Instant};

use ssc_messaging::{CertifiedStreams, StreamExchange, Streams};
use ssc_types::{Certificate, GroupId, Header, MemoryState, Now, Registry, ReplicaId, Timestamp, codec};

const MESSAGE: [u8; 200] = [7; 200];
const BLOCK_COUNT: u64 = 2000;
/// Every other group sends to and receives from this one.
const HUB: GroupId = GroupId(0);

struct Group {
    id: GroupId,
    streams: Streams,
    state: MemoryState,
}

impl Group {
    fn finish_block(&mut self, registry: &Registry) -> CertifiedStreams {
        let snapshot = self.streams.finish_block(&mut self.state, Timestamp(0)).unwrap();
        CertifiedStreams::new(registry, self.id, &build_certificate(&snapshot), snapshot)
    }
}

fn build_certificate(snapshot: &ssc_messaging::StreamSnapshot) -> Certificate {
    let header = Header { stream_root: snapshot.get_root(), ..Header::default() };
    Certificate { header, signature: Default::default() }
}

fn measure_streams(group_count: usize, messages_per_slice: u64) {
    let (registry, _) = ssc_crypto::deal_cluster(&vec![7; group_count], |_| String::new(), [0; 32]);
    let create_group = |(id, _)| {
        let state = MemoryState::default();
        Group { id, streams: Streams::load(&registry, id, &state).unwrap(), state }
    };
    let mut peers: Vec<Group> = registry.iter_groups().map(create_group).collect();
    let mut hub = peers.remove(0);
    let ([mut send_time, mut serve_time, mut induct_time, mut step_time], mut fixed_bytes) = ([Duration::ZERO; 4], 0);
    let (now, id) = (Now { monotonic: Duration::ZERO, wall: Timestamp(0) }, ReplicaId { group: HUB, member: 0 });
    let mut exchange = StreamExchange::new(registry.clone().into(), id, Default::default(), now);
    exchange.set_active(now, true);
    for start_index in (0..BLOCK_COUNT).map(|block| block * messages_per_slice) {
        let start = Instant::now();
        for peer in &peers {
            (0..messages_per_slice).for_each(|_| hub.streams.push_message(peer.id, MESSAGE, false));
        }
        let certified = hub.finish_block(&registry);
        send_time += start.elapsed();

        let (start, snapshot) = (Instant::now(), hub.streams.get_snapshot());
        exchange.handle_certified(now, &build_certificate(&snapshot), snapshot);
        exchange.advance(now, &hub.state).unwrap();
        step_time += start.elapsed();

        let start = Instant::now();
        let build_slice =
            |peer: &Group| certified.build_slice(&hub.state, peer.id, start_index, 1 << 20).unwrap().unwrap().0;
        let slices: Vec<_> = peers.iter().map(build_slice).collect();
        serve_time += start.elapsed();
        fixed_bytes = codec::encode(&slices[0]).len() - slices[0].messages.get_encoding().len();

        let mut reverse_slices = Vec::new();
        for (peer, slice) in peers.iter_mut().zip(&slices) {
            peer.streams.induct_slice(&registry, slice, Timestamp(0)).unwrap();
            (0..messages_per_slice).for_each(|_| peer.streams.push_message(HUB, MESSAGE, true));
            let certified = peer.finish_block(&registry);
            reverse_slices.push(certified.build_slice(&peer.state, HUB, start_index, 1 << 20).unwrap().unwrap().0);
        }
        let start = Instant::now();
        for slice in &reverse_slices {
            slice.get_signed_statement(registry.cluster, HUB).unwrap();
            let messages = hub.streams.induct_slice(&registry, slice, Timestamp(0)).unwrap();
            assert_eq!(messages.into_iter().count() as u64, messages_per_slice);
        }
        induct_time += start.elapsed();
    }
    let message_count = (BLOCK_COUNT * messages_per_slice) as f64 * peers.len() as f64;
    let [send_us, serve_us, induct_us, step_us] =
        [send_time, serve_time, induct_time, step_time].map(|time| time.as_secs_f64() * 1e6 / message_count);
    println!(
        "{group_count:6} {messages_per_slice:18} {fixed_bytes:11} {send_us:7.2} {serve_us:8.2} {induct_us:9.2} {step_us:7.2}"
    );
}

fn main() {
    println!("groups messages_per_slice fixed_bytes send_us serve_us induct_us step_us");
    for (group_count, messages_per_slice) in [(4, 100), (6, 20), (60, 1), (60, 2), (60, 20), (142, 2)] {
        measure_streams(group_count, messages_per_slice);
    }
}
