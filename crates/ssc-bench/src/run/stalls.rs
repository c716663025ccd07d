//! A slow CPU, as stalls of a process at random times. Steal time and CPU quotas act in the same way.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ssc_cluster::LocalCluster;
use ssc_types::ReplicaId;

use crate::schedule::sample_log_uniform;
use crate::workload::{Fault, Range};

const DEFAULT_STALL_MS: Range = Range { min: 20, max: 200 };

/// Suspends each of `replicas` for the fraction of `fault` until `end_time`. They all run again when it returns.
pub async fn inject_stalls(
    cluster: &Arc<LocalCluster>,
    replicas: &[ReplicaId],
    fault: &Fault,
    end_time: Instant,
    random: &mut ChaCha8Rng,
) -> Result<()> {
    let (fraction, stall_ms) = (fault.fraction.unwrap_or(0.0), fault.stall_ms.unwrap_or(DEFAULT_STALL_MS));
    let sleep_for_s = async |duration_s: f64| {
        let remaining_s = end_time.saturating_duration_since(Instant::now()).as_secs_f64();
        tokio::time::sleep(Duration::from_secs_f64(duration_s.min(remaining_s))).await;
        duration_s < remaining_s
    };
    let set_paused = async |replica: ReplicaId, is_paused: bool| {
        let (cluster, change) = (cluster.clone(), if is_paused { LocalCluster::pause } else { LocalCluster::resume });
        anyhow::Ok(tokio::task::spawn_blocking(move || change(&cluster, replica)).await??)
    };
    let stall_replica = async |replica: ReplicaId, mut random: ChaCha8Rng| {
        let mut draw_stall_s = || f64::from(sample_log_uniform(stall_ms, &mut random)) / 1e3;
        while sleep_for_s(draw_stall_s() * (1.0 - fraction) / fraction).await {
            set_paused(replica, true).await?;
            sleep_for_s(draw_stall_s()).await;
            set_paused(replica, false).await?;
        }
        anyhow::Ok(())
    };
    let tasks = replicas.iter().map(|&replica| stall_replica(replica, ChaCha8Rng::seed_from_u64(random.random())));
    futures_util::future::try_join_all(tasks).await.map(drop)
}
