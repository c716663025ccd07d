//! Measures Beryl's transactions under both compilers, with a host that keeps its state in a `BTreeMap`.
//!
//! Usage: `cargo bench -p ssc-runtime --bench beryl [-- FILTER]`, where the filter matches `compiler/case`.

mod support;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::Serialize;
use ssc_runtime::{CodeCache, Compiler, End, Entry, Module, Runtime};
use ssc_types::{Bytes, Caller, PublicKey};

use crate::support::BenchHost;

const FUEL_LIMIT: u64 = 1_000_000_000;
const ROUND_COUNT: usize = 15;
const ROUND_DURATION: Duration = Duration::from_millis(20);
const USER: [u8; 32] = [7; 32];

struct Service {
    runtime: Runtime,
    compiler: Compiler,
    module: Module,
    host: BenchHost,
}

impl Service {
    fn deploy(runtime: &Runtime, compiler: Compiler, role: &str, argument: &impl Serialize) -> Self {
        let wasm = read_module(role);
        let start = Instant::now();
        let mut module = runtime.load_module_with(&wasm, compiler).unwrap();
        println!("{compiler:?}: loaded {role} ({} KB) in {:.0?}", wasm.len() / 1000, start.elapsed());
        let mut host = BenchHost::new(&format!("beryl/{role}/1"), Caller::User(PublicKey(USER)));
        (host.argument, host.response) = (encode_cbor(argument), encode_cbor(&Ok::<u64, ()>(1000)).into());
        runtime.run(&mut module, Entry::Init, FUEL_LIMIT, &mut host).unwrap();
        Self { runtime: runtime.clone(), compiler, module, host }
    }

    /// Runs an invocation to its reply, and returns its fuel and the size of its last continuation.
    fn run_invocation(&mut self, method: &str) -> (u64, usize) {
        (self.host.handle_count, self.host.ready_count) = (0, 0);
        let start = Entry::Method(self.module.find_method(method).expect(method));
        let (mut fuel, mut suspended) = (0, None::<Bytes>);
        loop {
            let entry = suspended.as_deref().map_or(start, Entry::Resume);
            let transaction = self.runtime.run(&mut self.module, entry, FUEL_LIMIT, &mut self.host).unwrap();
            fuel += transaction.fuel_used;
            match transaction.end {
                End::Replied { is_error: false, .. } => return (fuel, suspended.map_or(0, |bytes| bytes.len())),
                End::Suspended { continuation, .. } => suspended = Some(continuation),
                other => panic!("{method} ended with {other:?}"),
            }
            self.host.ready_count = self.host.handle_count;
        }
    }

    fn measure_case(&mut self, case: &str, argument: &impl Serialize) {
        let (name, method) = (format!("{:?}/{case}", self.compiler), case.split(' ').next().unwrap());
        self.host.argument = encode_cbor(argument);
        let (fuel, continuation_bytes) = (0..20).map(|_| self.run_invocation(method)).last().unwrap();
        if std::env::args().skip(1).any(|filter| !filter.starts_with('-') && !name.contains(&filter)) {
            return;
        }
        let mut times_us = [(); ROUND_COUNT].map(|()| {
            let (start, mut count) = (Instant::now(), 0);
            while start.elapsed() < ROUND_DURATION {
                (0..16).for_each(|_| _ = self.run_invocation(method));
                count += 16;
            }
            start.elapsed().as_secs_f64() * 1e6 / f64::from(count)
        });
        times_us.sort_by(f64::total_cmp);
        let [best, median, worst] = [0, ROUND_COUNT / 2, ROUND_COUNT - 1].map(|index| times_us[index]);
        println!(
            "{name:<32}{median:>8.2} us ({best:.2} to {worst:.2}), {fuel} fuel, {continuation_bytes} B continuation"
        );
    }
}

fn read_module(role: &str) -> Vec<u8> {
    let path = format!("{}/../../examples/beryl/modules/{role}.wasm", env!("CARGO_MANIFEST_DIR"));
    std::fs::read(&path).expect(&path)
}

/// Measures the load of a module from the code cache, while 300 others are loaded.
fn measure_reload(role: &str) {
    let (directory, wasm, mut runtime) = (tempfile::tempdir().unwrap(), read_module(role), Runtime::new().unwrap());
    runtime.set_code_cache(Some(CodeCache::open(&directory.path().join("code")).unwrap().into()));
    let mut modules = Vec::from_iter((0..300).map(|_| runtime.load_module(&wasm).unwrap()));
    let start = Instant::now();
    modules.iter_mut().for_each(|module| *module = runtime.load_module(&wasm).unwrap());
    println!("reloaded {role} in {:.2?}, for {} fuel", start.elapsed() / 300, modules[0].get_load_cost().reload_fuel);
}

fn encode_cbor(value: &impl Serialize) -> Vec<u8> {
    ssc_sdk::cbor::encode(value)
}

fn create_text(byte_count: usize) -> ssc_sdk::Bytes {
    vec![b'x'; byte_count].into()
}

fn print_resident_memory(stage: &str) {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let lines = status.lines().filter(|line| line.starts_with("Rss") || line.starts_with("VmHWM"));
    println!("{stage}: {}", lines.flat_map(str::split_whitespace).collect::<Vec<_>>().join(" "));
}

fn main() {
    let (runtime, user, text) = (Runtime::new().unwrap(), ssc_sdk::PublicKey(USER), create_text(200));
    print_resident_memory("start");
    for compiler in [Compiler::Winch, Compiler::Cranelift] {
        let mut profile = Service::deploy(&runtime, compiler, "profile", &());
        let [mut room, mut feed, _payments] =
            ["room", "feed", "payments"].map(|role| Service::deploy(&runtime, compiler, role, &(100,)));
        print_resident_memory("4 modules loaded");

        profile.measure_case("get_head", &());
        profile.measure_case("set_profile", &(1u64 << 40, 0, &text));
        profile.measure_case("get_profile", &(user, 0));
        profile.measure_case("send_chat", &(1u64 << 40, 12, &text));
        profile.measure_case("mint", &(vec![user], 1u64 << 30));
        profile.host.response = encode_cbor(&Ok::<_, ()>((5, BTreeMap::from([("Applied", 6)])))).into();
        profile.measure_case("transfer", &(1u64 << 40, 3, 4, user, 1, create_text(32)));
        room.measure_case("send_message", &(1u64 << 40, &text));
        room.measure_case("get_latest", &());
        feed.measure_case("post (75 calls)", &(1u64 << 40, (0..75).collect::<Vec<u32>>(), &text));
        feed.host.caller = Caller::Service("beryl/feed/2".parse().unwrap());
        feed.measure_case("deliver_post", &((9, 1u64 << 40, user, (), 200, &text),));
        room.measure_case("send_message (512 KiB)", &(1u64 << 40, create_text(512 << 10)));
    }
    measure_reload("profile");
}
