//! Measures an executor that does only the work that the promises need, on the operations of ssc-execution's example
//! `beryl` in one group.
//!
//! Usage: `cargo run --release -p minimal-executor --example minimal -- [CASE]`

mod executor;
mod host;
mod storage;
#[path = "../../../crates/ssc-execution/examples/support/workload.rs"]
mod workload;

use std::time::Duration;

use ssc_runtime::Compiler;
use ssc_types::{Action, Bytes, Caller, Digest, Domain, Nonce, PublicKey, RequestId};

use crate::executor::{Executor, Request};
use crate::workload::{
    CASES, MODULES, ROUND_COUNT, SERVICE_COUNT_PER_ROLE_AND_GROUP, Workload, build_call, measure_cpu_time,
};

#[global_allocator]
static ALLOCATOR: ssc_allocator::Allocator = ssc_allocator::Allocator;

const USER: PublicKey = PublicKey([2; 32]);

struct Benchmark {
    executor: Executor,
    workload: Workload,
    request_count: u128,
}

impl Benchmark {
    fn new(compiler: Compiler) -> Self {
        let workload = Workload::new(USER, SERVICE_COUNT_PER_ROLE_AND_GROUP);
        let mut this = Self { executor: Executor::new(), workload, request_count: 0 };
        for (role, wasm, argument) in MODULES {
            let (names, argument) = (this.workload.list_names(role), ssc_sdk::cbor::encode(argument));
            this.executor.deploy_services(&names, wasm, compiler, &argument, USER);
        }
        for name in this.workload.list_names("profile") {
            let call = build_call(&name, "mint", ([Bytes::copy_from_slice(&USER.0)], 1u64 << 40));
            let request = this.build_request(Some(USER), Action::Update(call));
            this.executor.execute_block(&[request]);
        }
        this
    }

    fn build_request(&mut self, sender: Option<PublicKey>, action: Action) -> Request {
        self.request_count += 1;
        let nonce = Nonce(self.request_count.to_le_bytes());
        let id = RequestId(Digest::hash_parts(Domain::Request, &[&nonce.0]).0);
        Request { id, nonce, caller: sender.map_or(Caller::Anonymous, Caller::User), action }
    }

    fn draw_request(&mut self, case: &str) -> Request {
        let (sender, action) = self.workload.draw_operation(case);
        self.build_request(sender, action)
    }

    /// Returns the CPU time per operation.
    fn run_case(&mut self, case: &str, operation_count_per_block: u32) -> Duration {
        let mut elapsed = Duration::ZERO;
        for _ in 0..ROUND_COUNT {
            let requests = Vec::from_iter((0..operation_count_per_block).map(|_| self.draw_request(case)));
            let start_time = measure_cpu_time();
            let block = std::hint::black_box(self.executor.execute_block(&requests));
            elapsed += measure_cpu_time() - start_time;
            assert_eq!([block.outcomes.len(), block.reply_tree.get_leaves().len()], [requests.len(); 2]);
        }
        elapsed / (ROUND_COUNT * operation_count_per_block)
    }
}

fn main() {
    let _cache = ssc_allocator::ThreadCache::enable();
    let selected_case = std::env::args().nth(1);
    let mut benchmark = Benchmark::new(Compiler::Cranelift);
    (0..2).for_each(|_| _ = benchmark.run_case("peak", 375));
    println!("case          us/operation");
    for (case, operation_count, _) in CASES {
        if case != "chat_events" && selected_case.as_deref().is_none_or(|selected| selected == case) {
            println!("{case:13} {:12.2}", benchmark.run_case(case, operation_count).as_secs_f64() * 1e6);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_updates_get_their_first_outcome() {
        let mut benchmark = Benchmark::new(Compiler::Winch);
        benchmark.run_case("peak", 5);
        let requests = ["set_profile", "transfer", "post"].map(|case| benchmark.draw_request(case));
        let [first, second] = [(); 2].map(|()| benchmark.executor.execute_block(&requests).outcomes);
        assert!(second.len() == 3 && first.iter().all(|outcome| second.contains(outcome)));
    }
}
