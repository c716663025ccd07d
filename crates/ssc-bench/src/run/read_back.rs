//! The reads of the final audit, which show that the stored data, and not only the checksums, survived the run.

use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use indicatif::ProgressBar;
use rand::SeedableRng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use smallvec::smallvec;

use crate::beryl::{Deployment, retry_request};
use crate::history::{Detail, History, Operation, PageKey, Update, UpdateAction};
use crate::population::{ServiceIndex, ServiceType};
use crate::schedule::PlannedOperation;
use crate::tasks::run_concurrently;
use crate::workload::OperationKind;

const MAX_PAGE_COUNT: usize = 10_000;
/// Bounds the size of the sampled pages if they are large.
const MAX_SAMPLE_BYTES: usize = 128 << 20;
const CONCURRENCY: usize = 1024;

/// Appends to `history` a read of the latest entries of every timeline, and of a sample of the pages that it wrote.
/// Services that did not answer the final audit are skipped. `start` is the start of the first phase.
pub async fn read_back_data(
    deployment: &Arc<Deployment>,
    history: &mut History,
    start: Instant,
    progress: &ProgressBar,
) -> Result<()> {
    let population = &deployment.population;
    let timelines = population.get_services(ServiceType::Feed).start..population.get_service_count();
    let mut reads: Vec<_> =
        timelines.map(|service| plan_read(OperationKind::ReadRoom, service, PageKey::default())).collect();
    reads.extend(sample_written_pages(history));
    reads.retain(|read| history.header.final_state[read.path[0] as usize].is_some());
    progress.set_length(reads.len() as u64);
    let run_read = |read: PlannedOperation| {
        let (deployment, initial_sequence) =
            (deployment.clone(), history.header.initial_state[read.path[0] as usize].sequence);
        async move {
            let (call, intended_us) = (deployment.build_operation_call(&read, 0), start.elapsed().as_micros() as u64);
            let outcome = retry_request(|| deployment.client.query(None, call.clone())).await?;
            let (outcome, detail) = deployment.interpret_outcome(&read, 0, &outcome, initial_sequence);
            let latency_us = start.elapsed().as_micros() as u64 - intended_us;
            Ok(Operation { class: None, intended_us, send_lag_us: 0, latency_us, outcome, detail })
        }
    };
    let operations = run_concurrently(reads.into_iter().map(run_read), CONCURRENCY, progress).await?;
    history.operations.append_log(operations.iter().collect());
    Ok(())
}

fn sample_written_pages(history: &History) -> impl Iterator<Item = PlannedOperation> + use<> {
    let pages = history.operations.iter_operations().filter_map(|operation| match operation.detail {
        Detail::Update(Update { action: UpdateAction::SetProfile(page), steps, id }) => {
            Some((steps[0].service, page, id))
        }
        _ => None,
    });
    let sample = pages.choose_multiple(&mut ChaCha8Rng::seed_from_u64(history.header.run.id), MAX_PAGE_COUNT);
    sample.into_iter().scan(0, |total_bytes, (service, page, id)| {
        *total_bytes += crate::beryl::payload::get_payload_size(id);
        (*total_bytes <= MAX_SAMPLE_BYTES).then(|| plan_read(OperationKind::ReadProfile, service, page))
    })
}

fn plan_read(kind: OperationKind, service: ServiceIndex, page: PageKey) -> PlannedOperation {
    let path = smallvec![service];
    PlannedOperation {
        intended_us: 0,
        class: 0,
        kind,
        path,
        page,
        recipient: 0,
        amount: 0,
        uses_tail_call: false,
        payload_bytes: 0,
    }
}
