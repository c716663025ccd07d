//! The balancer of a local cluster, and the workload under which it settles.

use std::time::{Duration, Instant};

use anyhow::Result;
use ssc_balancer::Balancer;

use super::cluster::Cluster;
use crate::BenchArguments;
use crate::workload::{Phase, Placement, Workload};

/// Tells the seed of the warm-up from that of the run.
const SEED_MASK: u64 = 0x7761_726d_2d75_7021;
/// The load of a warm-up lasts this much longer than `--warm-up-s` at most, while the last round of moves finishes.
const MAX_ROUND_DURATION_S: f64 = 60.0;

/// Returns the balancer, unless the run has none or depends on the groups to which the names hash.
pub fn create_balancer(arguments: &BenchArguments, workload: &Workload, cluster: &Cluster) -> Result<Option<Balancer>> {
    let places_services =
        |phase: &Phase| !phase.calls.is_empty() || phase.classes.iter().any(|class| class.placement != Placement::Any);
    let is_disabled = arguments.no_balancer
        || cluster.registry.groups.len() == 1
        || arguments.hot_group_replicas.is_some()
        || arguments.hot_group_cores.is_some()
        || workload.phases.iter().any(places_services);
    let Some(key) = cluster.load_operator_key()?.filter(|_| !is_disabled) else { return Ok(None) };
    Ok(Some(Balancer::with_defaults(cluster.registry.clone(), key, |event| eprintln!("balancer: {event}"))?))
}

/// Returns the first phase of `workload` with another seed and without faults.
pub fn build_warm_up(workload: &Workload, duration_s: u32) -> Workload {
    let phase = Phase { duration_s: f64::from(duration_s) + MAX_ROUND_DURATION_S, ..workload.phases[0].clone() };
    Workload {
        seed: workload.seed ^ SEED_MASK,
        population: workload.population,
        phases: vec![phase],
        faults: Vec::new(),
    }
}

/// Returns once the cluster is balanced, or after the first round or measurement that ends after `duration_s`.
pub async fn settle_balancer(balancer: &mut Balancer, duration_s: u32) {
    let deadline = Instant::now() + Duration::from_secs(duration_s.into());
    balancer.run_until(|is_balanced| is_balanced || Instant::now() >= deadline).await;
}
