//! Blocking work on several threads.

use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::Result;

/// The threads may compile and execute Wasm.
const STACK_BYTES: usize = 8 << 20;

/// Returns the results of `run` for all `items` in order, on up to `thread_count` threads. No item starts after an error.
pub fn run_in_threads<T: Sync, R: Send>(
    items: &[T],
    thread_count: usize,
    run: impl Fn(&T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let next_index = AtomicUsize::new(0);
    let run_items = || -> Result<Vec<(usize, R)>> {
        let indices = std::iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed));
        let results = indices.map_while(|index| Some(run(items.get(index)?).map(|result| (index, result))));
        results.collect::<Result<_>>().inspect_err(|_| next_index.store(items.len(), Ordering::Relaxed))
    };
    std::thread::scope(|scope| {
        let start_thread = |_| std::thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, run_items);
        let mut results = Vec::new();
        for thread in Vec::from_iter((0..thread_count.min(items.len())).map(start_thread)) {
            results.extend(thread?.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?);
        }
        results.sort_by_key(|(index, _)| *index);
        Ok(results.into_iter().map(|(_, result)| result).collect())
    })
}
