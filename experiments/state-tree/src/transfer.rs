//! State sync between two real directories. Channels stand in for the network.

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::Result;
use ssc_store::{OsFileSystem, ServeJob, StateSync, SyncJob, SyncJobResult, SyncResponse, SyncSettings};

use crate::engine::Tree;

const PEER_COUNT: u8 = 6;

enum Event {
    Response(u8, SyncResponse),
    JobResult(SyncJobResult),
}

fn spawn_lane<T: Send + 'static>(
    events: mpsc::Sender<Event>,
    run: impl Fn(T) -> Event + Send + 'static,
) -> mpsc::Sender<T> {
    let (sender, jobs) = mpsc::channel();
    std::thread::spawn(move || jobs.into_iter().all(|job| events.send(run(job)).is_ok()));
    sender
}

/// Brings the directory `path` to the durable checkpoint of `source`, and prints the figures.
pub fn sync_directory(source: &mut Tree, path: &Path) -> Result<()> {
    source.wait_until_idle()?;
    let (event_sender, events) = mpsc::channel();
    let serve_lane = spawn_lane(event_sender.clone(), |(peer, job): (u8, ServeJob)| Event::Response(peer, job.run()));
    let sync_lane = spawn_lane(event_sender, |job: SyncJob| Event::JobResult(job.run()));
    let mut sync = StateSync::new(
        Arc::new(OsFileSystem::open(path)?),
        source.tree.get_durable_checkpoint(),
        SyncSettings::default(),
        &ssc_types::Limits::default(),
    );
    let start = Instant::now();
    while !sync.is_complete() {
        for peer in 0..PEER_COUNT {
            while let Some(request) = sync.poll_request(peer, start.elapsed()) {
                let job = source.tree.serve_sync_request(start.elapsed(), 0, request);
                serve_lane.send((peer, job)).expect("the lane outlives the sync");
            }
        }
        if let Some(job) = sync.poll_job() {
            sync_lane.send(job).expect("the lane outlives the sync");
        }
        match events.recv_timeout(Duration::from_millis(100)) {
            Ok(Event::Response(peer, response)) => sync.handle_response(peer, start.elapsed(), response),
            Ok(Event::JobResult(result)) => sync.handle_job_result(start.elapsed(), result)?,
            Err(_) => {}
        }
    }
    let (fetched_mb, total_mb) = (sync.get_fetched_bytes() as f64 / 1e6, sync.get_progress().total_bytes as f64 / 1e6);
    let (elapsed_s, percent) = (start.elapsed().as_secs_f64(), 100.0 * fetched_mb / total_mb);
    println!(
        "fetched {fetched_mb:.0} of {total_mb:.0} MB ({percent:.1}%) in {elapsed_s:.2} s, {:.0} MB/s",
        fetched_mb / elapsed_s
    );
    Ok(())
}
