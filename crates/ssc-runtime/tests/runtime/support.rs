//! A host that records its calls, and guests written in WAT.

use std::collections::BTreeMap;

use ssc_runtime::{
    Compiler, End, Entry, Handle, HandleResult, Host, HostError, Module, OutgoingCall, Runtime, StorageValue,
    Transaction,
};
use ssc_types::{
    Bytes, Caller, Direction, FailureReason, MemoryState, MethodName, Refusal, ScanVisitor, ServiceName, StateError,
    StateRead, StateWrite, Timestamp,
};

pub const FUEL_LIMIT: u64 = 100_000_000;

const IMPORTS: &str = r#"
  (import "ssc" "get_argument" (func $get_argument (param i32 i32) (result i32)))
  (import "ssc" "get_caller" (func $get_caller (param i32 i32) (result i32)))
  (import "ssc" "get_service_name" (func $get_service_name (param i32 i32) (result i32)))
  (import "ssc" "get_block_time_ms" (func $get_block_time_ms (result i64)))
  (import "ssc" "get_time_ms" (func $get_time_ms (result i64)))
  (import "ssc" "copy_result" (func $copy_result (param i32)))
  (import "ssc" "storage_get" (func $storage_get (param i32 i32 i32 i32) (result i32)))
  (import "ssc" "storage_put" (func $storage_put (param i32 i32 i32 i32)))
  (import "ssc" "storage_delete" (func $storage_delete (param i32 i32)))
  (import "ssc" "storage_scan" (func $storage_scan (param i32 i32 i32 i32 i32 i32 i32 i32) (result i32)))
  (import "ssc" "call" (func $call (param i32 i32 i32 i32 i32 i32 i32 i64) (result i32)))
  (import "ssc" "get_credit" (func $get_credit (param i32 i32) (result i32)))
  (import "ssc" "wait_for_credit" (func $wait_for_credit (param i32 i32 i32 i64) (result i32)))
  (import "ssc" "sleep" (func $sleep (param i64) (result i32)))
  (import "ssc" "set_timer" (func $set_timer (param i32 i32 i32 i32 i64) (result i32)))
  (import "ssc" "take_result" (func $take_result (param i32 i32 i32) (result i32)))
  (import "ssc" "drop_handle" (func $drop_handle (param i32)))
  (import "ssc" "suspend" (func $suspend (param i32 i32 i32)))
  (import "ssc" "reply" (func $reply (param i32 i32 i32)))
  (import "ssc" "log" (func $log (param i32 i32)))
  (import "ssc" "abort" (func $abort (param i32 i32)))
  (func $reply_range (param i32 i32) (call $reply (local.get 0) (local.get 1) (i32.const 0)))
  (func $reply_i32 (param i32) (i32.store (i32.const 0) (local.get 0)) (call $reply_range (i32.const 0) (i32.const 4)))
  (func $reply_i64 (param i64) (i64.store (i32.const 0) (local.get 0)) (call $reply_range (i32.const 0) (i32.const 8)))
"#;

#[derive(Clone, Debug, PartialEq)]
pub struct TestHost {
    pub argument: Vec<u8>,
    pub caller: Caller,
    pub service_name: ServiceName,
    pub state: MemoryState,
    /// One line for each call, wait, timer, dropped handle and log line.
    pub events: Vec<String>,
    pub results: BTreeMap<Handle, HandleResult>,
    pub refusal: Option<Refusal>,
    pub storage_error: Option<HostError>,
}

impl Default for TestHost {
    fn default() -> Self {
        Self {
            argument: Vec::new(),
            caller: Caller::Anonymous,
            service_name: "test/guest".parse().unwrap(),
            state: MemoryState::default(),
            events: Vec::new(),
            results: BTreeMap::new(),
            refusal: None,
            storage_error: None,
        }
    }
}

impl TestHost {
    fn open_handle(&mut self, event: String) -> Result<Result<Handle, Refusal>, HostError> {
        self.events.push(event);
        Ok(self.refusal.map_or(Ok(self.events.len() as Handle), Err))
    }

    fn get_state(&mut self) -> Result<&mut MemoryState, HostError> {
        self.storage_error.clone().map_or(Ok(&mut self.state), Err)
    }
}

impl Host for TestHost {
    fn get_argument(&self) -> &[u8] {
        &self.argument
    }

    fn get_caller(&self) -> &Caller {
        &self.caller
    }

    fn get_service_name(&self) -> &ServiceName {
        &self.service_name
    }

    fn get_time(&self) -> Timestamp {
        Timestamp(1_800_000_000_000)
    }

    fn get_block_time(&self) -> Timestamp {
        Timestamp(1_700_000_000_000)
    }

    fn get_value(&mut self, key: &[u8]) -> Result<Option<StorageValue<'_>>, HostError> {
        Ok(self.get_state()?.get(key)?.map(StorageValue::Shared))
    }

    fn put_value(&mut self, key: &[u8], value: &[u8]) -> Result<usize, HostError> {
        self.get_state().map(|state| state.put(key, Bytes::copy_from_slice(value))).map(|()| 0)
    }

    fn delete_value(&mut self, key: &[u8]) -> Result<usize, HostError> {
        self.get_state().map(|state| state.delete(key)).map(|()| 0)
    }

    fn scan_values(
        &mut self,
        start: &[u8],
        end: Option<&[u8]>,
        direction: Direction,
        visit: &mut ScanVisitor,
    ) -> Result<(), HostError> {
        self.get_state()?.scan(start, end.unwrap_or(&[0xff; 513]), direction, visit).map_err(StateError::into)
    }

    fn start_call(&mut self, call: OutgoingCall<'_>) -> Result<Result<Handle, Refusal>, HostError> {
        let OutgoingCall { service, method, argument, is_one_way, start_deadline } = call;
        self.open_handle(format!("call {service} {method} {} {is_one_way} {start_deadline:?}", argument.escape_ascii()))
    }

    fn get_one_way_failure_count(&self) -> u64 {
        0
    }

    fn get_credit(&mut self, service: &ServiceName) -> Result<u32, HostError> {
        Ok(service.as_str().len() as u32)
    }

    fn wait_for_credit(
        &mut self,
        service: ServiceName,
        argument_bytes: u32,
        timeout_ms: u64,
    ) -> Result<Result<Handle, Refusal>, HostError> {
        self.open_handle(format!("wait_for_credit {service} {argument_bytes} {timeout_ms}"))
    }

    fn start_sleep(&mut self, duration_ms: u64) -> Result<Result<Handle, Refusal>, HostError> {
        self.open_handle(format!("sleep {duration_ms}"))
    }

    fn cancel_timer(&mut self, _: &[u8]) -> Result<bool, HostError> {
        Ok(false)
    }

    fn set_timer(
        &mut self,
        _: &[u8],
        method: MethodName,
        argument: &[u8],
        delay_ms: u64,
    ) -> Result<Result<(), Refusal>, HostError> {
        Ok(self.open_handle(format!("set_timer {method} {} {delay_ms}", argument.escape_ascii()))?.map(drop))
    }

    fn take_result(&mut self, handle: Handle) -> Result<Option<HandleResult>, HostError> {
        Ok(self.results.remove(&handle))
    }

    fn drop_handle(&mut self, handle: Handle) -> Result<(), HostError> {
        self.events.push(format!("drop_handle {handle}"));
        Ok(())
    }

    fn emit_event(&mut self, _: &[u8]) -> u64 {
        0
    }

    fn has_been_subscribed(&self) -> bool {
        false
    }

    fn revoke_subscriptions(&mut self) {}

    fn write_log(&mut self, message: &str) {
        self.events.push(format!("log {message}"));
    }
}

/// Returns a module with all imports, the `$reply_*` helpers, a memory of `page_count` pages, and `fields`.
pub fn build_wasm(page_count: u32, fields: &str) -> Vec<u8> {
    wat::parse_str(format!(r#"(module {IMPORTS} (memory (export "memory") {page_count}) {fields})"#)).unwrap()
}

/// A module under both compilers. Every run asserts that they agree on the result, the fuel and the effects.
pub struct TestGuest {
    pub runtime: Runtime,
    pub modules: [Module; 2],
    pub host: TestHost,
    pub fuel_limit: u64,
}

impl TestGuest {
    pub fn load_wasm(wasm: &[u8]) -> Self {
        let runtime = Runtime::new().unwrap();
        let modules =
            [Compiler::Winch, Compiler::Cranelift].map(|compiler| runtime.load_module_with(wasm, compiler).unwrap());
        assert!(modules[0].has_code(), "Winch failed on a valid module");
        Self { runtime, modules, host: TestHost::default(), fuel_limit: FUEL_LIMIT }
    }

    pub fn load_fields(fields: &str) -> Self {
        Self::load_wasm(&build_wasm(1, fields))
    }

    pub fn run_entry(&mut self, entry: Entry) -> Transaction {
        let mut other_host = self.host.clone();
        let first = self.runtime.run(&mut self.modules[0], entry, self.fuel_limit, &mut self.host).unwrap();
        let second = self.runtime.run(&mut self.modules[1], entry, self.fuel_limit, &mut other_host).unwrap();
        assert_eq!(first, second, "Winch and Cranelift disagree");
        assert_eq!(self.host, other_host);
        assert!(first.fuel_used <= self.fuel_limit);
        first
    }

    pub fn run_method(&mut self, name: &str) -> Transaction {
        self.run_entry(Entry::Method(self.modules[0].find_method(name).expect(name)))
    }
}

#[track_caller]
pub fn get_reply(transaction: Transaction) -> Vec<u8> {
    match transaction.end {
        End::Replied { value, is_error: false } => value.to_vec(),
        other => panic!("expected a reply, got {other:?}"),
    }
}

#[track_caller]
pub fn get_i32_reply(transaction: Transaction) -> i32 {
    i32::from_le_bytes(get_reply(transaction).try_into().unwrap())
}

#[track_caller]
pub fn get_continuation(transaction: Transaction) -> Bytes {
    match transaction.end {
        End::Suspended { continuation, .. } => continuation,
        other => panic!("expected a suspension, got {other:?}"),
    }
}

#[track_caller]
pub fn assert_failure(transaction: Transaction, expected_reason: FailureReason, expected_message: &str) {
    assert_eq!(transaction.end, End::Failed { reason: expected_reason, message: expected_message.into() });
}
