//! Overlaps the independent reads of one job, once they wait for the disk.

use std::time::Duration;

use parking_lot::Mutex;

use crate::table::get_thread_disk_wait;

/// The calling thread works alone until it has waited this long, which exceeds the cost of starting the others.
const MAX_SERIAL_WAIT: Duration = Duration::from_millis(2);

/// Returns the results of `read_item` in the order of `items`. It uses up to `thread_count` threads, the calling one included.
pub(super) fn map_overlapped<Item: Send, Output: Send>(
    items: Vec<Item>,
    thread_count: usize,
    read_item: impl Fn(Item) -> Output + Sync,
) -> Vec<Output> {
    let (start_wait, mut outputs) = (get_thread_disk_wait(), Vec::from_iter(items.iter().map(|_| None)));
    let queue = Mutex::new(items.into_iter().zip(&mut outputs));
    let read_next = || {
        let entry = queue.lock().next();
        entry.map(|(item, output)| *output = Some(read_item(item))).is_some()
    };
    while get_thread_disk_wait() - start_wait < MAX_SERIAL_WAIT && read_next() {}
    let (drain_queue, remaining_count) = (|| while read_next() {}, queue.lock().len());
    std::thread::scope(|scope| {
        for _ in 1..thread_count.min(remaining_count) {
            // If the operating system refuses a thread, the others do its work.
            let _ = std::thread::Builder::new().name("job-reader".into()).spawn_scoped(scope, drain_queue);
        }
        drain_queue();
    });
    outputs.into_iter().map(|output| output.expect("the queue is empty")).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;
    use crate::table::record_disk_wait;

    #[test]
    fn all_threads_overlap_only_after_a_wait() {
        let thread_ids = map_overlapped(vec![(); 100], 8, |()| std::thread::current().id());
        assert_eq!(thread_ids, [std::thread::current().id(); 100]);
        let barrier = Barrier::new(8);
        let read_item = |item| {
            if item == 0 {
                record_disk_wait(MAX_SERIAL_WAIT)
            } else {
                _ = barrier.wait()
            }
            item
        };
        assert_eq!(map_overlapped(Vec::from_iter(0..=80), 8, read_item), Vec::from_iter(0..=80));
    }
}
