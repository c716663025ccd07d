//! Writes the log to standard error on a thread of its own, so that a reader that stalls blocks no other thread.

use std::io::{self, Write};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};

/// Further lines are dropped, and counted.
const MAX_QUEUED_LINE_COUNT: usize = 16_384;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(1);

static SENDER: OnceLock<SyncSender<Vec<u8>>> = OnceLock::new();
static UNWRITTEN_LINE_COUNT: AtomicUsize = AtomicUsize::new(0);
static DROPPED_LINE_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Starts the thread that writes the queued lines.
pub(super) fn start_log_thread() -> io::Result<()> {
    let (sender, receiver) = sync_channel(MAX_QUEUED_LINE_COUNT);
    std::thread::Builder::new().name("ssc-log-writer".into()).spawn(move || write_lines(receiver))?;
    SENDER.get_or_init(|| sender);
    Ok(())
}

fn write_lines(receiver: Receiver<Vec<u8>>) {
    for line in receiver {
        let _ = io::stderr().write_all(&line);
        if UNWRITTEN_LINE_COUNT.load(Ordering::SeqCst) < MAX_QUEUED_LINE_COUNT / 2
            && let line_count @ 1.. = DROPPED_LINE_COUNT.swap(0, Ordering::Relaxed)
        {
            tracing::warn!(line_count, "log lines were dropped, because standard error was not read");
        }
        UNWRITTEN_LINE_COUNT.fetch_sub(1, Ordering::SeqCst);
    }
}

/// Queues `line` for standard error, or drops it if the queue is full or logging is not initialized.
pub fn queue_log_line(line: Vec<u8>) {
    UNWRITTEN_LINE_COUNT.fetch_add(1, Ordering::SeqCst);
    if SENDER.get().is_none_or(|sender| sender.try_send(line).is_err()) {
        UNWRITTEN_LINE_COUNT.fetch_sub(1, Ordering::SeqCst);
        DROPPED_LINE_COUNT.fetch_add(1, Ordering::Relaxed);
    }
}

/// Waits up to 1 s until the queued lines are written.
pub fn flush_log() {
    let deadline = Instant::now() + FLUSH_TIMEOUT;
    while UNWRITTEN_LINE_COUNT.load(Ordering::SeqCst) > 0 && Instant::now() < deadline {
        std::thread::sleep(FLUSH_POLL_INTERVAL);
    }
}

/// Queues each write as one line. The subscriber writes each event at once.
pub(super) struct QueueWriter;

impl Write for QueueWriter {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        queue_log_line(buffer.to_vec());
        Ok(buffer.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
