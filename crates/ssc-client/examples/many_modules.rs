//! Measures uniformly distributed calls to services that each have another module. `experiments/many-modules` has the commands.
//!
//! Usage: `many_modules CLUSTER_DIRECTORY MODULE_COUNT...`.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use rand::Rng;
use serde::de::IgnoredAny;
use ssc_client::{Client, ClientSettings, build_call, load_registry, load_signing_key};

const MODULE: &[u8] = include_bytes!("../../../examples/modules/test-service.wasm");
const SENDER_COUNT: usize = 8;
const CALL_COUNT_PER_UPDATE: usize = 20;
const DURATION: Duration = Duration::from_secs(5);

fn main() {
    let mut arguments = std::env::args().skip(1);
    let directory = PathBuf::from(arguments.next().expect("the first argument is the directory of the cluster"));
    let client =
        Client::new(load_registry(directory.join("cluster.toml")).unwrap().into(), ClientSettings::default()).unwrap();
    let key = load_signing_key(directory.join("developer.key")).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let deploy_service = |name: &str| {
        // A custom section with the name gives the same code another digest.
        let wasm = [MODULE, &[0, name.len() as u8 + 1, name.len() as u8], name.as_bytes()].concat();
        runtime
            .block_on(client.deploy(&key, name.parse().unwrap(), wasm.into(), vec![0x80].into()))
            .unwrap()
            .get_reply()
            .unwrap();
    };
    // Returns the latency of each update of `service`, which calls `call_count` of `module_count` services.
    let send_updates = |service: &str, call_count: usize, module_count: usize| {
        let (end_time, mut latencies) = (Instant::now() + DURATION, Vec::new());
        while Instant::now() < end_time {
            let names = (0..call_count).map(|_| format!("dev/callee/{}", rand::rng().random_range(0..module_count)));
            let (call, start_time) =
                (build_call(service, "append_to_all", &(Vec::from_iter(names), 1)).unwrap(), Instant::now());
            let results: Vec<Result<u64, IgnoredAny>> =
                runtime.block_on(client.update(&key, call)).unwrap().decode_reply().unwrap();
            assert_eq!(results.iter().flatten().count(), call_count, "a call has failed");
            latencies.push(start_time.elapsed());
        }
        latencies
    };
    ["dev/caller", "dev/neighbour"].into_iter().for_each(deploy_service);
    let mut deployed_count = 0;
    for module_count in arguments.map(|text| text.parse().expect("MODULE_COUNT is a number")) {
        (deployed_count..module_count).for_each(|index| deploy_service(&format!("dev/callee/{index}")));
        deployed_count = deployed_count.max(module_count);
        let start_time = Instant::now();
        let (update_count, mut latencies) = std::thread::scope(|scope| {
            let senders = [(); SENDER_COUNT]
                .map(|()| scope.spawn(|| send_updates("dev/caller", CALL_COUNT_PER_UPDATE, module_count)));
            let latencies = send_updates("dev/neighbour", 0, 0);
            (senders.into_iter().map(|sender| sender.join().unwrap().len()).sum::<usize>(), latencies)
        });
        let rate = (update_count * CALL_COUNT_PER_UPDATE) as f64 / start_time.elapsed().as_secs_f64();
        latencies.sort_unstable();
        let [median, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
        println!("{module_count} modules: {rate:.0} calls/s; neighbour p50 {median:.1?}, p99 {p99:.1?}");
    }
}
