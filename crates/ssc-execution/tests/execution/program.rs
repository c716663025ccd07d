//! A guest that calls the imports that its argument lists. It is generated from the table of the runtime, so it has them all.
//!
//! The argument starts with the addresses of the instructions of the hook and of the method. An instruction has 12 words of 8 bytes:
//! the index of its import, a marker to log, the number of its repetitions, and the parameters.

use std::fmt::Write;
use std::sync::LazyLock;

use ssc_runtime::IMPORTS;
use ssc_types::*;

use crate::harness::*;

const INSTRUCTION_BYTES: usize = 96;
/// The digest of all results so far.
const CHECKSUM_ADDRESS: u64 = 500_000;
const COUNTER_ADDRESS: u64 = 500_008;
const MARKER_ADDRESS: u64 = 500_016;
/// The handles so far, of which the newest is at the lowest address.
const HANDLE_END_ADDRESS: u64 = 600_000;
const BUFFER_ADDRESS: u64 = 600_000;
pub const HANDLE_IMPORTS: [&str; 6] =
    ["call", "wait_for_credit", "sleep", "wait_for_signal", "call_external", "draw_random_bytes"];
/// These end the transaction. After `suspend`, the next one continues with the next instruction.
pub const FINAL_IMPORTS: [&str; 4] = ["suspend", "reply", "reply_with_call", "abort"];

/// The guest without and with an authorization hook.
pub static GUESTS: LazyLock<[Vec<u8>; 2]> = LazyLock::new(|| [false, true].map(|has_hook| build_guest(has_hook, "")));

/// Returns a guest without a hook that declares `schema`.
pub fn build_declared_guest(schema: &ssc_value::schema::Schema) -> Vec<u8> {
    let encoded = schema.encode();
    let data = String::from_iter(encoded.iter().map(|byte| format!("\\{byte:02x}")));
    let reply = format!("(call $reply (i32.const 0) (i32.const {}) (i32.const 0))", encoded.len());
    build_guest(false, &format!(r#"(data (i32.const 0) "{data}") (func (export "ssc_query___schema") {reply})"#))
}

fn build_guest(has_hook: bool, additions: &str) -> Vec<u8> {
    let (mut imports, mut cases) = (String::new(), String::new());
    for (index, (name, parameters, results)) in IMPORTS.iter().enumerate() {
        let [parameter_types, result_type] =
            [parameters, results].map(|types| String::from_iter(types.iter().map(|kind| format!(" {kind}"))));
        writeln!(imports, r#"(import "ssc" "{name}" (func ${name} (param{parameter_types}) (result{result_type})))"#)
            .unwrap();
        let operands = String::from_iter(parameters.iter().zip((24..).step_by(8)).map(|(kind, offset)| {
            let operand = format!("({kind}.load offset={offset} (local.get $address))");
            if kind.to_string() == "i32" { format!("(call $resolve_operand {operand})") } else { operand }
        }));
        let call = format!("(call ${name} {operands})");
        let statement = match &result_type[..] {
            _ if FINAL_IMPORTS.contains(name) => format!("{call} (return)"),
            _ if HANDLE_IMPORTS.contains(name) => format!("(call $push_handle {call})"),
            " i32" => format!("(call $mix_result (i64.extend_i32_s {call}))"),
            " i64" => format!("(call $mix_result {call})"),
            _ => call,
        };
        writeln!(cases, "(if (i32.eq (i32.load (local.get $address)) (i32.const {index})) (then {statement}))")
            .unwrap();
    }
    let hook = if has_hook { r#"(func (export "ssc_authorize") (call $start_program (i32.const 0)))"# } else { "" };
    let source = format!(
        r#"(module {imports}
          (memory (export "memory") 11)
          (global $next_address (mut i32) (i32.const 0))
          (global $handle_address (mut i32) (i32.const {HANDLE_END_ADDRESS}))
          (func $mix_result (param $result i64)
            (i64.store (i32.const {CHECKSUM_ADDRESS}) (i64.mul (i64.const 0x100000001b3) (i64.add (local.get $result)
              (i64.add (i64.load (i32.const {CHECKSUM_ADDRESS})) (i64.load (i32.const {BUFFER_ADDRESS})))))))
          (func $push_handle (param $handle i32)
            (call $mix_result (i64.extend_i32_s (local.get $handle)))
            (global.set $handle_address (i32.sub (global.get $handle_address) (i32.const 4)))
            (i32.store (global.get $handle_address) (local.get $handle)))
          (func $resolve_operand (param $operand i32) (result i32)
            (if (i32.eq (local.get $operand) (i32.const -1)) (then (return (i32.load (global.get $handle_address)))))
            (select (global.get $handle_address) (local.get $operand) (i32.eq (local.get $operand) (i32.const -2))))
          (func $run_instructions (export "ssc_resume") (local $address i32) (local $count i32)
            (loop $next_instruction
              (local.set $address (global.get $next_address))
              (global.set $next_address (i32.add (local.get $address) (i32.const {INSTRUCTION_BYTES})))
              (if (i32.load offset=8 (local.get $address)) (then
                (i32.store (i32.const {MARKER_ADDRESS}) (i32.xor (i32.load offset=8 (local.get $address)) (i32.const -1)))
                (call $log (i32.const {MARKER_ADDRESS}) (i32.const 4))))
              (local.set $count (i32.const 0))
              (loop $next_repetition
                (i32.store8 (i32.const {COUNTER_ADDRESS}) (i32.shr_u (local.get $count) (i32.const 8)))
                (i32.store8 offset=1 (i32.const {COUNTER_ADDRESS}) (local.get $count))
                {cases}
                (local.set $count (i32.add (local.get $count) (i32.const 1)))
                (br_if $next_repetition (i32.lt_u (local.get $count) (i32.load offset=16 (local.get $address)))))
              (br $next_instruction)))
          (func $start_program (param $header_address i32)
            (drop (call $get_argument (i32.const 0) (i32.const {CHECKSUM_ADDRESS})))
            (global.set $next_address (i32.load (local.get $header_address)))
            (call $run_instructions))
          {hook} {additions}
          (func $start_method (export "ssc_update_run") (export "ssc_update___http_update") (export "ssc_query_read")
            (export "ssc_query_{AUTHORIZATION_METHOD}") (export "ssc_init") (export "ssc_post_upgrade")
            (call $start_program (i32.const 4))))"#
    );
    wat::parse_str(source).unwrap()
}

/// One or two parameters of an import.
#[derive(Clone, Debug)]
pub enum Operand {
    Number(u64),
    /// Their address and length.
    Data(Bytes),
    /// The address and the capacity of a destination.
    Buffer,
    /// The address and this length of arbitrary bytes.
    Filler(u64),
    /// The address and this length of the index of the repetition, as 2 big-endian bytes that zeros follow.
    Counter(u64),
    /// The address and the length of the digest of all results.
    Checksum,
    LastHandle,
    /// The address of this many handles, the newest first, and that number.
    Handles(u64),
}

impl From<&str> for Operand {
    fn from(text: &str) -> Self {
        Self::Data(Bytes::copy_from_slice(text.as_bytes()))
    }
}

#[derive(Clone, Debug)]
pub struct Instruction {
    pub import: &'static str,
    pub operands: Vec<Operand>,
    pub repetition_count: u64,
    /// The guest logs it first. The argument has its complement, so these bytes appear only once the instruction starts.
    pub marker: Option<[u8; 4]>,
}

impl Instruction {
    pub fn new(import: &'static str, operands: impl Into<Vec<Operand>>) -> Self {
        Self { import, operands: operands.into(), repetition_count: 1, marker: None }
    }

    pub fn with_repetitions(self, repetition_count: u64) -> Self {
        Self { repetition_count, ..self }
    }

    /// Returns its words, and appends its data to `argument`.
    fn encode_words(&self, argument: &mut Vec<u8>) -> Vec<u8> {
        let index = IMPORTS.iter().position(|(name, ..)| *name == self.import).unwrap();
        let marker = self.marker.map_or(0, |marker| !u32::from_le_bytes(marker));
        let mut words = vec![index as u64, marker.into(), self.repetition_count];
        for operand in &self.operands {
            match operand {
                Operand::Number(number) => words.push(*number),
                Operand::Data(data) => {
                    words.extend([argument.len() as u64, data.len() as u64]);
                    argument.extend(data);
                }
                Operand::Buffer => words.extend([BUFFER_ADDRESS, 64]),
                Operand::Filler(length) => words.extend([0, *length]),
                Operand::Counter(length) => words.extend([COUNTER_ADDRESS, *length]),
                Operand::Checksum => words.extend([CHECKSUM_ADDRESS, 8]),
                Operand::LastHandle => words.push(u64::MAX),
                Operand::Handles(count) => words.extend([u64::MAX - 1, *count]),
            }
        }
        assert_eq!(words.len() - 3, IMPORTS[index].1.len(), "{self:?}");
        words.resize(INSTRUCTION_BYTES / 8, 0);
        words.into_iter().flat_map(u64::to_le_bytes).collect()
    }
}

/// Returns an argument whose hook runs `hook` and admits it, and whose method runs `method` and replies with the checksum.
pub fn encode_programs(hook: &[Instruction], method: &[Instruction]) -> Bytes {
    let mut argument = vec![0; 8];
    let replies = [Operand::Data(Bytes::from_static(&[0xf5])), Operand::Checksum];
    for (index, (instructions, reply)) in [hook, method].into_iter().zip(replies).enumerate() {
        let reply = Instruction::new("reply", [reply, Operand::Number(0)]);
        let words = instructions.iter().chain([&reply]).flat_map(|instruction| instruction.encode_words(&mut argument));
        let (words, address) = (Vec::from_iter(words), argument.len() as u32);
        argument[4 * index..][..4].copy_from_slice(&address.to_le_bytes());
        argument.extend(words);
    }
    argument.into()
}

/// Returns the operand of `set_scheduled_timer` for a timer that recurs every `interval_ms`.
pub fn build_interval(interval_ms: u64) -> Operand {
    Operand::Data([1, interval_ms, 0, 0, 0].map(u64::to_le_bytes).concat().into())
}

pub fn build_program_call(service: &str, method: &str, argument: Bytes) -> MethodCall {
    MethodCall { argument, ..build_call(service, method, ()) }
}

#[track_caller]
pub fn assert_replied(outcome: &RequestOutcome) {
    assert!(matches!(outcome, RequestOutcome::Completed(CallOutcome::Replied(_))), "no reply: {outcome:?}");
}

impl Cluster {
    /// Creates `N` services in group 0, of which those with an odd index have a hook.
    pub fn deploy_program_services<const N: usize>(&mut self) -> [String; N] {
        let modules = GUESTS.each_ref().map(|wasm| self.upload_module(wasm));
        std::array::from_fn(|index| {
            let name = self.find_name(0, &format!("dev/program{index}"));
            let (service, module, argument) = (name.parse().unwrap(), modules[index % 2], encode_programs(&[], &[]));
            let id = self.submit_action(GroupId(0), Some(OWNER), Action::Deploy { service, module, argument });
            assert_replied(&self.wait_for_outcome(id));
            name
        })
    }

    pub fn submit_program(&mut self, service: &str, method: &[Instruction]) -> RequestId {
        let call = build_program_call(service, "run", encode_programs(&[], method));
        self.submit_action(self.route_name(service), Some(USER), Action::Update(call))
    }

    /// Runs an update that must reply.
    #[track_caller]
    pub fn run_program(&mut self, service: &str, method: &[Instruction]) {
        let id = self.submit_program(service, method);
        assert_replied(&self.wait_for_outcome(id));
    }
}
