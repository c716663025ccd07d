//! Random programs use every import in every context. No cache, thread count or read cost may change a header.

use std::collections::BTreeSet;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ssc_runtime::IMPORTS;
use ssc_types::*;

use crate::harness::*;
use crate::program::Operand::*;
use crate::program::*;
use crate::threads::compare_variants;

const SERVICE_COUNT: usize = 6;
const PHASE_COUNT: usize = 9;
const PHASE_BLOCK_COUNT: usize = 14;
/// With these, the first pass allows a query any number of reads, 8 and 2.
const READ_FUELS: [u64; 3] = [0, 2_000, 400_000];
/// More than one block erases.
const ROW_COUNT: u64 = 2_600;

/// What runs an instruction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Context {
    Update,
    Call,
    Timer,
    Resumption,
    Init,
    PostUpgrade,
    UpdateHook,
    QueryHook,
    Query,
    Subscription,
}

const CONTEXTS: [Context; 10] = {
    use Context::*;
    [Update, Call, Timer, Resumption, Init, PostUpgrade, UpdateHook, QueryHook, Query, Subscription]
};

fn build_marker(context: Context, import: &str) -> [u8; 4] {
    let index = IMPORTS.iter().position(|(name, ..)| *name == import).unwrap();
    [b'~', b'a' + context as u8, b'0' + index as u8, b'~']
}

struct Workload {
    cluster: Cluster,
    random: ChaCha8Rng,
    services: [String; SERVICE_COUNT],
    /// The imports after which a query has replied.
    query_imports: Vec<&'static str>,
    unused_imports: BTreeSet<(Context, &'static str)>,
}

impl Workload {
    fn new(seed: u64) -> Self {
        let mut cluster = Cluster::new(1, Limits { max_service_timer_count: 40, ..build_limits() });
        let (services, random) = (cluster.deploy_program_services(), ChaCha8Rng::seed_from_u64(seed));
        let pairs = CONTEXTS.iter().flat_map(|context| IMPORTS.iter().map(|(name, ..)| (*context, *name)));
        let mut workload = Self { cluster, random, services, query_imports: vec![], unused_imports: pairs.collect() };
        for (import, ..) in IMPORTS.iter().filter(|(import, ..)| !FINAL_IMPORTS.contains(import)) {
            let argument = encode_programs(&[], &[workload.generate_instruction(import, 0)]);
            let call = build_program_call(&workload.services[0], "read", argument);
            let id = workload.cluster.submit_action(GroupId(0), None, Action::Query(call));
            if let RequestOutcome::Completed(CallOutcome::Replied(_)) = workload.cluster.wait_for_outcome(id) {
                workload.query_imports.push(import);
            }
        }
        workload.cluster.groups[0].replica.executor.get_tree_mut().record_writes();
        workload
    }

    fn generate_key(&mut self) -> Operand {
        let row_index = *[0, 1, 300, ROW_COUNT - 1, 60_000, 60_001, 60_002].choose(&mut self.random).unwrap();
        Data(Bytes::copy_from_slice(&(row_index as u16).to_be_bytes()))
    }

    /// The programs of its calls and timers start `depth` - 1 further generations.
    fn generate_instruction(&mut self, import: &'static str, depth: u32) -> Instruction {
        let [key, end_key] = [(); 2].map(|()| self.generate_key());
        let service = Operand::from(&self.services.choose(&mut self.random).unwrap()[..]);
        let name = Operand::from(*["a", "b"].choose(&mut self.random).unwrap());
        let (flag, delay) = (Number(self.random.random_range(0..2)), Number(self.random.random_range(0..60)));
        let value = [Checksum, Checksum, Filler(0), Filler(5000)].choose(&mut self.random).unwrap().clone();
        let mut generate_argument = |context| {
            Data(encode_programs(&[], &if depth > 0 { self.generate_program(context, depth - 1) } else { Vec::new() }))
        };
        let operands = match import {
            "get_argument" | "get_caller" | "get_device" | "get_method" | "get_service_name" => vec![Buffer],
            "copy_result" => vec![Number(600_000)],
            "storage_get" => vec![key, Buffer],
            "storage_put" => vec![key, value],
            "storage_delete" => vec![key],
            "storage_delete_range" => vec![key, end_key],
            "storage_scan" => vec![key, end_key, delay, flag, Buffer],
            "call" => vec![service, "run".into(), generate_argument(Context::Call), flag, Number(0)],
            "get_credit" => vec![service],
            "wait_for_credit" => vec![service, Number(10), delay],
            "sleep" | "purge_events" => vec![delay],
            "set_timer" => vec!["run".into(), generate_argument(Context::Timer), delay],
            "set_named_timer" => vec![name, "run".into(), generate_argument(Context::Timer), delay],
            "set_scheduled_timer" => {
                vec![name, "run".into(), generate_argument(Context::Timer), build_interval(700), delay]
            }
            "cancel_timer" | "send_signal" | "take_signal" | "log" | "abort" => vec![name],
            "wait_for_signal" => vec![name, delay],
            "call_external" => vec![name, value, delay],
            "emit_event" => vec![value],
            "take_result" => vec![LastHandle, Buffer],
            "drop_handle" => vec![LastHandle],
            "suspend" => vec![Handles(1), flag],
            "reply" => vec![value, flag],
            "reply_with_call" => vec![Checksum, LastHandle],
            "verify_signature" => vec![Filler(32), name, Filler(64), Number(0)],
            _ => Vec::new(),
        };
        Instruction::new(import, operands)
    }

    /// Some programs start with an import that has not run in their context, and log it. The others can be cached and adopted.
    fn generate_program(&mut self, context: Context, depth: u32) -> Vec<Instruction> {
        let mut program = Vec::new();
        if context == Context::Resumption {
            program.extend(["sleep", "suspend"].map(|import| self.generate_instruction(import, 0)));
        }
        let unused = self.unused_imports.iter().filter(|(other, _)| *other == context).choose(&mut self.random);
        let is_deployment = matches!(context, Context::Init | Context::PostUpgrade);
        if let Some(&(_, import)) = unused.filter(|_| is_deployment || self.random.random_bool(0.4)) {
            let marker = Some(build_marker(context, import));
            program.push(Instruction { marker, ..self.generate_instruction(import, depth) });
        }
        // Programs that only read meet the limits of the first pass in every order of live and dead rows.
        let only_reads = context >= Context::UpdateHook && self.random.random_bool(0.5);
        for _ in 0..self.random.random_range(0..if only_reads { 11 } else { 7 }) {
            let has_handle = program.iter().any(|instruction| HANDLE_IMPORTS.contains(&instruction.import));
            let import = match self.random.random_range(0..10) {
                0..4 => "storage_get",
                4 if only_reads => "storage_scan",
                _ if only_reads => "storage_get",
                4 if has_handle => "suspend",
                _ if context >= Context::UpdateHook => self.query_imports.choose(&mut self.random).unwrap(),
                4 => "call",
                5 => "set_timer",
                _ => IMPORTS.choose(&mut self.random).unwrap().0,
            };
            program.push(self.generate_instruction(import, depth));
        }
        program
    }

    fn generate_action(&mut self, context: Context, service_index: usize) -> Action {
        let hook_context = if context < Context::UpdateHook { Context::UpdateHook } else { Context::QueryHook };
        let argument = encode_programs(&self.generate_program(hook_context, 0), &self.generate_program(context, 2));
        let (name, module) =
            (&self.services[service_index], Digest::hash_parts(Domain::Module, &[&GUESTS[service_index % 2]]));
        match context {
            Context::Init => {
                let service = format!("dev/created/{}", self.random.random::<u32>()).parse().unwrap();
                Action::Deploy { service, module, argument }
            }
            Context::PostUpgrade => {
                let command = Command::ForceDeploy(Upgrade::new(module, argument));
                Action::Manage { service: name.parse().unwrap(), command }
            }
            Context::Query => Action::Query(build_program_call(name, "read", argument)),
            Context::Subscription => {
                let authorization = build_program_call(name, AUTHORIZATION_METHOD, argument);
                Action::Subscribe(SubscriptionRequest { authorization, start_index: None })
            }
            _ => Action::Update(build_program_call(name, "run", argument)),
        }
    }

    /// Runs a block, and notes the imports whose markers it has logged.
    fn run_block(&mut self) {
        self.cluster.start_round();
        let (time, group) = (self.cluster.time, &mut self.cluster.groups[0]);
        let payload = std::mem::take(&mut group.payload);
        let block = group.replica.execute_block(time, Some(&payload));
        let values =
            group.replica.executor.get_tree_mut().take_recorded_writes().into_iter().flat_map(|write| write.value);
        let mut markers = BTreeSet::new();
        for text in values.chain(block.logs.iter().map(|line| line.message.clone().into())) {
            markers.extend(text.array_windows::<4>().filter(|marker| marker[0] == b'~').copied());
        }
        self.unused_imports.retain(|(context, import)| !markers.contains(&build_marker(*context, import)));
        self.cluster.certify_block(0, Some(payload), block);
    }

    /// All services remove their rows, and get the same public queries in each block. Only two of them get further updates.
    fn run_phase(&mut self, read_fuel: u64) {
        self.cluster.set_read_fuel(0, 0);
        let mut queries = Vec::new();
        for index in 0..SERVICE_COUNT {
            let row_count = ROW_COUNT - self.random.random_range(0..1500) * u64::from(index % 3 == 0);
            let fill_rows = Instruction::new("storage_put", [Counter(2), Checksum]).with_repetitions(row_count);
            let remove_rows = Instruction::new("storage_delete_range", ["".into(), "\x40".into()]);
            self.cluster.submit_program(&self.services[index], &[fill_rows, remove_rows]);
            queries.extend((0..8).map(|_| self.generate_action(Context::Query, index)));
        }
        self.run_block();
        self.cluster.set_read_fuel(0, read_fuel);
        let first_index = self.random.random_range(0..SERVICE_COUNT - 1);
        for _ in 0..PHASE_BLOCK_COUNT {
            queries.iter().for_each(|query| _ = self.cluster.submit_action(GroupId(0), None, query.clone()));
            use Context::*;
            for context in
                [Init, PostUpgrade, Subscription, Query, Query, Query, Resumption, Resumption, Update, Update]
            {
                let service_index = first_index + self.random.random_range(0..2);
                let action = self.generate_action(context, service_index);
                self.cluster.submit_action(GroupId(0), Some(OWNER), action);
            }
            self.run_block();
        }
    }
}

#[test]
fn random_programs_have_the_same_headers_on_all_executors() {
    for seed in read_seeds(1) {
        let mut workload = Workload::new(seed);
        READ_FUELS.iter().cycle().take(PHASE_COUNT).for_each(|read_fuel| workload.run_phase(*read_fuel));
        for _ in 0..PHASE_COUNT {
            if !workload.unused_imports.is_empty() {
                workload.run_phase(0);
            }
        }
        assert_eq!(workload.unused_imports, BTreeSet::new(), "seed {seed}: these imports never ran");
        let counts = compare_variants(&workload.cluster);
        assert!(counts.adopted_count > 1000, "seed {seed}: {counts:?}");
        workload.cluster.verify_replay(seed);
    }
}
