//! Bounded concurrency and progress bars for the steps outside the phases.

use std::future::Future;
use std::io::IsTerminal;
use std::time::Duration;

use anyhow::Result;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tokio::task::JoinSet;

/// Runs at most `concurrency` of `tasks` at a time, and returns their values in order, or the first error.
pub async fn run_concurrently<T: Send + 'static>(
    tasks: impl Iterator<Item = impl Future<Output = Result<T>> + Send + 'static>,
    concurrency: usize,
    progress: &ProgressBar,
) -> Result<Vec<T>> {
    let (mut tasks, mut running, mut values) = (tasks.enumerate().fuse(), JoinSet::new(), Vec::new());
    loop {
        for (index, task) in tasks.by_ref().take(concurrency.max(1) - running.len()) {
            running.spawn(async move { task.await.map(|value| (index, value)) });
        }
        let Some(result) = running.join_next().await else { break };
        values.push(result??);
        progress.inc(1);
    }
    values.sort_unstable_by_key(|(index, _)| *index);
    Ok(values.into_iter().map(|(_, value)| value).collect())
}

/// Returns a progress bar for the step `name` on standard error. Without a terminal, it prints only the name.
pub fn start_progress(name: &'static str) -> ProgressBar {
    if !std::io::stderr().is_terminal() {
        eprintln!("{name}");
        return ProgressBar::hidden();
    }
    let style = ProgressStyle::with_template("{prefix:<14} {elapsed:>4} [{bar:24}] {pos}/{len} {wide_msg}");
    let style = style.expect("the template is valid").progress_chars("=> ");
    let progress = ProgressBar::new(0).with_style(style).with_prefix(name).with_finish(ProgressFinish::AndClear);
    progress.enable_steady_tick(Duration::from_millis(200));
    progress
}
