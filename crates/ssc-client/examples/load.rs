//! Measures the cost of the client per operation, against a mock of 60 groups of 7 in a child process.
//!
//! Usage: `cargo run --release -p ssc-client --example load -- [RATE] [MAX_COALESCING_DELAY_US]`. A third of the
//! operations are signed updates, and the others are public queries. The counters need Linux.

#[path = "../tests/mock/mod.rs"]
mod mock;

use std::alloc::{GlobalAlloc, Layout, System};
use std::io::{Read, Write};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use ssc_client::{Client, ClientSettings, SigningKey, build_call};
use ssc_types::{Bytes, MethodCall, codec};
use tokio::task::JoinSet;

const BLOCK_INTERVAL: Duration = Duration::from_millis(25);

static ALLOCATION_COUNT: AtomicU64 = AtomicU64::new(0);

struct CountingAllocator;

// SAFETY: every call is forwarded to the system allocator.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATION_COUNT.fetch_add(1, Ordering::Relaxed);
        // SAFETY: the caller upholds the contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller upholds the contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

/// Returns the allocations, and the CPU microseconds and context switches of the I/O threads and of all threads.
fn read_counters() -> [f64; 5] {
    let mut counters = [ALLOCATION_COUNT.load(Ordering::Relaxed) as f64, 0.0, 0.0, 0.0, 0.0];
    for task in std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let read_file = |name| std::fs::read_to_string(task.path().join(name)).unwrap_or_default();
        let fields: Vec<f64> = read_file("schedstat").split_whitespace().flat_map(str::parse).collect();
        let offsets = if read_file("comm").trim() == "ssc-client" { &[1, 3][..] } else { &[3] };
        for offset in offsets.iter().filter(|_| fields.len() == 3) {
            counters[*offset] += fields[0] / 1000.0;
            counters[offset + 1] += fields[2];
        }
    }
    counters
}

async fn run_load(client: &Client, calls: &[MethodCall], rate: f64, duration: Duration) -> Vec<Duration> {
    let (key, start_time, mut tasks, mut latencies) =
        (SigningKey::generate(), Instant::now(), JoinSet::new(), Vec::new());
    let mut sent_count = 0;
    while start_time.elapsed() < duration {
        while (sent_count as f64) < start_time.elapsed().min(duration).as_secs_f64() * rate {
            let (client, call) = (client.clone(), calls[sent_count % calls.len()].clone());
            let (key, send_time) = ((sent_count % 3 == 0).then(|| key.clone()), Instant::now());
            tasks.spawn(async move {
                let outcome = match key {
                    Some(key) => client.update(&key, call).await,
                    None => client.query(None, call).await,
                };
                outcome.map(|_| send_time.elapsed()).unwrap()
            });
            sent_count += 1;
        }
        latencies.extend(std::iter::from_fn(|| tasks.try_join_next()).map(Result::unwrap));
        tokio::time::sleep(Duration::from_micros(100)).await;
    }
    latencies.extend(tasks.join_all().await);
    latencies
}

fn serve_mock_cluster() {
    let (registry, groups) = mock::start_cluster(&[7; 60], BLOCK_INTERVAL);
    groups.iter().for_each(|group| group.lock_script().attempts = None);
    let registry = codec::encode(&registry);
    std::io::stdout().write_all(&[&registry.len().to_le_bytes()[..], &registry].concat()).unwrap();
    std::io::stdout().flush().unwrap();
    let _ = std::io::stdin().read(&mut [0]);
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    if arguments.get(1).is_some_and(|argument| argument == "serve") {
        return serve_mock_cluster();
    }
    let rate = arguments.get(1).map_or(100_000.0, |text| text.parse().expect("RATE is a number"));
    let mut settings = ClientSettings::default();
    if let Some(text) = arguments.get(2) {
        settings.max_coalescing_delay = Duration::from_micros(text.parse().expect("the delay is an integer"));
    }
    let mut command = Command::new(std::env::current_exe().unwrap());
    let mut server = command.arg("serve").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (mut output, mut length) = (server.stdout.take().unwrap(), [0; size_of::<usize>()]);
    output.read_exact(&mut length).unwrap();
    let mut registry = vec![0; usize::from_le_bytes(length)];
    output.read_exact(&mut registry).unwrap();
    let client = Client::new(codec::decode(&registry).unwrap(), settings).unwrap();

    let argument = Bytes::from(vec![1; 100]);
    let calls =
        Vec::from_iter((0..10_000).map(|index| build_call(&format!("dev/{index}"), "echo", &argument).unwrap()));
    run_load(&client, &calls, rate, Duration::from_secs(1)).await;
    let before = read_counters();
    let mut latencies = run_load(&client, &calls, rate, Duration::from_secs(5)).await;
    let after = read_counters();
    latencies.sort_unstable();
    let count = latencies.len();
    print!(
        "{count} operations, p50 {:.1?}, p99 {:.1?}; per operation:",
        latencies[count / 2],
        latencies[count * 99 / 100]
    );
    for (index, name) in
        ["allocations", "us I/O threads", "switches I/O threads", "us total", "switches total"].iter().enumerate()
    {
        print!(" {:.3} {name};", (after[index] - before[index]) / count as f64);
    }
    println!();
    server.wait().unwrap();
}
