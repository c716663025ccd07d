//! Seeded runs with random faults. Safety is checked throughout, and liveness after the faults have healed.

use std::sync::Mutex;
use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ssc_consensus::ConsensusSettings;

use crate::byzantine::Behaviour;
use crate::cluster::Cluster;
use crate::network::Delays;
use crate::node::{Node, Record};

const FAULT_COUNT: usize = 60;

fn draw_duration(generator: &mut impl Rng, min_ms: f64, max_ms: f64) -> Duration {
    Duration::from_secs_f64(generator.random_range(min_ms.ln()..max_ms.ln()).exp() / 1000.0)
}

fn draw_delays(generator: &mut impl Rng, max_ms: f64) -> Delays {
    let [network, disk, execution] = [(); 3].map(|()| draw_duration(generator, 0.1, max_ms));
    Delays { network, disk, execution }
}

fn start_cluster(seed: u64) -> Cluster {
    let mut generator = ChaCha8Rng::seed_from_u64(!seed);
    let member_count = *[1, 4, 4, 4, 4, 4, 4, 4, 4, 4, 7, 7, 7, 7, 10, 13].choose(&mut generator).unwrap();
    let mut behaviours = vec![Behaviour::Honest; member_count];
    for behaviour in &mut behaviours[..generator.random_range(0..=(member_count - 1) / 3)] {
        let choices = if generator.random_ratio(1, 3) { &[Behaviour::Twin][..] } else { &Behaviour::FAULTY };
        *behaviour = *choices.choose(&mut generator).unwrap();
    }
    behaviours.shuffle(&mut generator);
    let settings = ConsensusSettings {
        min_view_timeout: draw_duration(&mut generator, 20.0, 1000.0),
        max_view_timeout: Duration::from_secs(4),
        resend_interval: draw_duration(&mut generator, 50.0, 500.0),
        min_share_timeout: draw_duration(&mut generator, 1.0, 50.0),
        heartbeat_interval: draw_duration(&mut generator, 2000.0, 10_000.0),
        rejoin_interval: draw_duration(&mut generator, 10.0, 5000.0),
        broadcasts_votes: seed % 3 == 2,
        ..ConsensusSettings::default()
    };
    Cluster::start(&behaviours, settings, draw_delays(&mut generator, 50.0), seed)
}

/// A faulty node may violate safety rules. The design tolerates f of them.
fn is_faulty(node: &Node) -> bool {
    node.behaviour != Behaviour::Honest || node.is_rolled_back
}

fn is_recovering(node: &Node) -> bool {
    let mut records = node.log[..node.synced_length].iter().rev();
    let safety = records.find_map(|record| if let Record::Safety(safety) = record { Some(safety) } else { None });
    safety.is_none_or(|safety| safety.is_recovering)
}

/// Returns whether at most f members satisfy `is_counted`, if the member of node `index` counts too.
fn is_within_tolerance(cluster: &Cluster, index: usize, is_counted: impl Fn(&Node) -> bool) -> bool {
    let members = cluster.nodes[..cluster.keys.len()].iter();
    let member_count = members.filter(|node| node.member == cluster.nodes[index].member || is_counted(node)).count();
    member_count <= cluster.registry.groups[0].get_fault_tolerance()
}

fn iter_node_pairs(cluster: &Cluster) -> impl Iterator<Item = (usize, usize)> + use<> {
    let node_count = cluster.nodes.len();
    (0..node_count).flat_map(move |from| (0..node_count).map(move |to| (from, to)))
}

fn heal_network(cluster: &mut Cluster) {
    for (from, to) in iter_node_pairs(cluster) {
        cluster.set_connection(from, to, true);
        cluster.set_silent(from, to, false);
    }
}

fn start_stopped_nodes(cluster: &mut Cluster) {
    for index in 0..cluster.nodes.len() {
        if cluster.nodes[index].process.is_none() {
            cluster.start_node(index);
        }
    }
}

fn partition_network(cluster: &mut Cluster) {
    heal_network(cluster);
    let sides: Vec<bool> = (0..cluster.nodes.len()).map(|_| cluster.generator.random_ratio(1, 3)).collect();
    let kind = cluster.generator.random_range(0..3);
    for (from, to) in iter_node_pairs(cluster).filter(|&(from, to)| sides[from] != sides[to]) {
        match kind {
            0 => cluster.set_connection(from, to, false),
            1 => cluster.set_silent(from, to, true),
            _ => cluster.set_silent(from, to, sides[from]),
        }
    }
}

/// With `checks_liveness`, recovering and faulty members together stay within f. Otherwise each kind alone does.
fn inject_fault(cluster: &mut Cluster, checks_liveness: bool) {
    let [mut index, peer] = [(); 2].map(|()| cluster.generator.random_range(0..cluster.nodes.len()));
    if let Some(status) = cluster.get_status(peer).filter(|_| cluster.generator.random_ratio(1, 3)) {
        index = usize::from(status.leader);
    }
    let may_wipe =
        is_within_tolerance(cluster, index, |node| is_recovering(node) || checks_liveness && is_faulty(node));
    let may_roll_back = is_within_tolerance(cluster, index, |node| is_faulty(node) || is_recovering(node));
    match cluster.generator.random_range(0..24) {
        0..2 => cluster.crash_node(index),
        2..4 => {
            cluster.crash_node(index);
            cluster.start_node(index);
        }
        4 => (0..cluster.nodes.len()).for_each(|index| cluster.crash_node(index)),
        5..7 if may_wipe => cluster.stop_node(index, 0),
        7 if may_roll_back => {
            let log_length = cluster.generator.random_range(0..=cluster.nodes[index].synced_length);
            cluster.nodes[index].is_rolled_back = true;
            cluster.stop_node(index, log_length);
        }
        8..10 => partition_network(cluster),
        10 => cluster.set_connection(index, peer, false),
        11..13 => {
            cluster.set_connection(index, peer, false);
            cluster.set_connection(index, peer, true);
        }
        13 => cluster.nodes[index].pause_end = cluster.time + draw_duration(&mut cluster.generator, 10.0, 3000.0),
        14 => cluster.delays = draw_delays(&mut cluster.generator, 200.0),
        15 => {
            let max_offset_ms = if is_faulty(&cluster.nodes[index]) { 60_000 } else { 2000 };
            cluster.nodes[index].clock_offset_ms = cluster.generator.random_range(-max_offset_ms..max_offset_ms);
        }
        16..19 => heal_network(cluster),
        _ => start_stopped_nodes(cluster),
    }
}

fn run_seed(seed: u64) -> Cluster {
    let mut cluster = start_cluster(seed);
    let checks_liveness = !seed.is_multiple_of(8);
    for _ in 0..FAULT_COUNT {
        let block_count = cluster.generator.random_range(0..6);
        cluster.submit_work(block_count);
        let duration = draw_duration(&mut cluster.generator, 0.5, 2000.0);
        cluster.run_for(duration);
        inject_fault(&mut cluster, checks_liveness);
    }
    start_stopped_nodes(&mut cluster);
    heal_network(&mut cluster);
    cluster.delays = draw_delays(&mut cluster.generator, 50.0);
    for _ in 0..2 {
        cluster.submit_work(5);
        let has_converged = cluster.run_until(Duration::from_secs(60), |cluster| {
            let mut nodes = cluster.nodes.iter().enumerate().filter(|(_, node)| node.behaviour == Behaviour::Honest);
            nodes.all(|(index, node)| cluster.is_active(index) && node.get_height() >= cluster.target_height)
        });
        assert!(has_converged || !checks_liveness, "no convergence after healing:\n{}", cluster.describe_nodes());
    }
    cluster
}

#[test]
fn random_faults_preserve_safety_and_liveness() {
    let range = std::env::var("SSC_CONSENSUS_SEEDS").unwrap_or_else(|_| "0..24".into());
    let (start, end) = range.split_once("..").expect("SSC_CONSENSUS_SEEDS has the form A..B");
    let seeds = Mutex::new(start.parse::<u64>().unwrap()..end.parse().unwrap());
    let take_seed = || seeds.lock().unwrap().next();
    let failed_seeds = Mutex::new(Vec::new());
    let totals = Mutex::new([0; 3]);
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, |count| count.get().min(4)) {
            scope.spawn(|| {
                while let Some(seed) = take_seed() {
                    let Ok(cluster) = std::panic::catch_unwind(|| run_seed(seed)) else {
                        failed_seeds.lock().unwrap().push(seed);
                        continue;
                    };
                    let node = cluster.nodes.iter().max_by_key(|node| node.get_height()).unwrap();
                    let [block_count, view_count, rejoin_count] = &mut *totals.lock().unwrap();
                    *block_count += node.get_height();
                    *view_count += node.get_root().view;
                    *rejoin_count += node.committed_blocks.iter().map(|block| block.rejoins.len() as u64).sum::<u64>();
                }
            });
        }
    });
    println!("blocks, view changes and rejoins: {:?}", totals.into_inner().unwrap());
    assert_eq!(failed_seeds.into_inner().unwrap(), [], "these seeds failed");
}

#[test]
fn a_seed_reproduces_its_run() {
    let [first, second] = [3, 3].map(run_seed);
    assert_eq!(first.checker.committed_headers, second.checker.committed_headers);
    assert_eq!(first.message_count, second.message_count);
}
