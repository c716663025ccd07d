//! Votes that the leader collects against votes that go to all members, in simulated time.

use std::time::Duration;

use ssc_consensus::ConsensusSettings;

use crate::byzantine::Behaviour;
use crate::cluster::Cluster;
use crate::network::Delays;
use crate::scenarios::commit_blocks;

const BLOCK_COUNT: u32 = 50;
const TIMEOUT: Duration = Duration::from_secs(60);

struct Measurement {
    /// The mean time from a proposal until half of the followers have committed it, with one block at a time.
    latency: Duration,
    /// The mean time per block while the leader always has work.
    interval: Duration,
    message_count: usize,
}

fn measure_blocks(behaviours: &[Behaviour], round_trip: Duration, broadcasts_votes: bool) -> Measurement {
    // The mean of a delay is 3/4 of its bound.
    let delays = Delays { network: round_trip * 2 / 3, ..Delays::LOCAL };
    let settings = ConsensusSettings { broadcasts_votes, ..ConsensusSettings::default() };
    let mut cluster = Cluster::start(behaviours, settings, delays, 1);
    commit_blocks(&mut cluster, 20, TIMEOUT);
    let mut total_latency = Duration::ZERO;
    for _ in 0..BLOCK_COUNT {
        cluster.run_for(2 * round_trip + Duration::from_millis(5));
        let start = cluster.time;
        cluster.submit_work(1);
        assert!(cluster.run_until(TIMEOUT, |cluster| {
            cluster.nodes.iter().filter(|node| node.get_height() == cluster.target_height).count()
                > behaviours.len() / 2
        }));
        total_latency += cluster.time - start;
    }
    cluster.run_for(2 * round_trip + Duration::from_millis(5));
    let (start, start_count) = (cluster.time, cluster.message_count);
    commit_blocks(&mut cluster, BLOCK_COUNT.into(), TIMEOUT);
    let interval = (cluster.time - start) / BLOCK_COUNT;
    cluster.run_for(2 * round_trip + Duration::from_millis(5));
    assert_eq!(cluster.get_status(0).unwrap().view, 0);
    let message_count = (cluster.message_count - start_count).div_ceil(BLOCK_COUNT as usize);
    Measurement { latency: total_latency / BLOCK_COUNT, interval, message_count }
}

/// Prints the table of `journal/vote-collection.md` under `--nocapture`.
#[test]
fn broadcast_votes_save_latency_on_slow_networks_and_cost_messages() {
    for (member_count, faulty_count) in [(4, 0), (7, 0), (13, 0), (7, 2)] {
        let mut behaviours = vec![Behaviour::Honest; member_count];
        behaviours[1..=faulty_count].fill(Behaviour::WithholdShares);
        for round_trip in [100, 20_000, 80_000].map(Duration::from_micros) {
            let [leader, all] =
                [false, true].map(|broadcasts_votes| measure_blocks(&behaviours, round_trip, broadcasts_votes));
            println!(
                "| {member_count} | {faulty_count} | {round_trip:?} | {:.2?} | {:.2?} | {:.2?} | {:.2?} | {} | {} |",
                leader.latency, all.latency, leader.interval, all.interval, leader.message_count, all.message_count
            );
            assert!(all.message_count > leader.message_count);
            assert!(round_trip < Duration::from_millis(20) || all.latency + round_trip / 4 < leader.latency);
        }
    }
}
