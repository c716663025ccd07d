//! Bounds the fuel and the continuation sizes of SDK code. Both are deterministic.

use std::collections::BTreeMap;

use serde::Serialize;
use ssc_runtime::{
    End, Entry, Handle, HandleResult, Host, HostError, OutgoingCall, Runtime, StorageValue, Transaction, WaitMode,
};
use ssc_types::{Bytes, Caller, Direction, MethodName, Refusal, ScanVisitor, ServiceName, Timestamp};

const COUNTER: &[u8] = include_bytes!("../../../examples/modules/counter.wasm");
const FEED: &[u8] = include_bytes!("../../../examples/beryl/modules/feed.wasm");
const TEST_SERVICE: &[u8] = include_bytes!("../../../examples/modules/test-service.wasm");
const VALUE_SERVICE: &[u8] = include_bytes!("../../../examples/modules/value-service.wasm");
const PROFILE: &[u8] = include_bytes!("../../../examples/beryl/modules/profile.wasm");

type Accepted<T> = Result<Result<T, Refusal>, HostError>;

/// Accepts every call and sleep, and never answers.
struct TestHost {
    argument: Vec<u8>,
    name: ServiceName,
    values: BTreeMap<Vec<u8>, Bytes>,
    handle_count: Handle,
}

impl TestHost {
    fn open_handle(&mut self) -> Accepted<Handle> {
        self.handle_count += 1;
        Ok(Ok(self.handle_count - 1))
    }
}

impl Host for TestHost {
    fn get_argument(&self) -> &[u8] {
        &self.argument
    }
    fn get_caller(&self) -> &Caller {
        &Caller::User(ssc_types::PublicKey([7; 32]))
    }
    fn get_service_name(&self) -> &ServiceName {
        &self.name
    }
    fn get_time(&self) -> Timestamp {
        Timestamp(0)
    }
    fn get_value(&mut self, key: &[u8]) -> Result<Option<StorageValue<'_>>, HostError> {
        Ok(self.values.get(key).map(|value| StorageValue::Borrowed(value)))
    }
    fn put_value(&mut self, key: &[u8], value: &[u8]) -> Result<usize, HostError> {
        self.values.insert(key.into(), Bytes::copy_from_slice(value));
        Ok(0)
    }
    fn delete_value(&mut self, key: &[u8]) -> Result<usize, HostError> {
        self.values.remove(key);
        Ok(0)
    }
    fn scan_values(&mut self, _: &[u8], _: Option<&[u8]>, _: Direction, _: &mut ScanVisitor) -> Result<(), HostError> {
        panic!("unexpected scan")
    }
    fn start_call(&mut self, _: OutgoingCall) -> Accepted<Handle> {
        self.open_handle()
    }
    fn get_one_way_failure_count(&self) -> u64 {
        0
    }

    fn get_credit(&mut self, _: &ServiceName) -> Result<u32, HostError> {
        Ok(u32::MAX)
    }
    fn wait_for_credit(&mut self, _: ServiceName, _: u32, _: u64) -> Accepted<Handle> {
        self.open_handle()
    }
    fn start_sleep(&mut self, _: u64) -> Accepted<Handle> {
        self.open_handle()
    }
    fn cancel_timer(&mut self, _: &[u8]) -> Result<bool, HostError> {
        Ok(false)
    }

    fn set_timer(&mut self, _: &[u8], _: MethodName, _: &[u8], _: u64) -> Accepted<()> {
        Ok(Ok(()))
    }
    fn take_result(&mut self, _: Handle) -> Result<Option<HandleResult>, HostError> {
        panic!("a result cannot be ready in the first transaction, so asking for it wastes fuel")
    }
    fn drop_handle(&mut self, _: Handle) -> Result<(), HostError> {
        Ok(())
    }
    fn emit_event(&mut self, _: &[u8]) -> u64 {
        0
    }

    fn has_been_subscribed(&self) -> bool {
        false
    }

    fn revoke_subscriptions(&mut self) {}

    fn write_log(&mut self, _: &str) {}
}

fn run_first_transaction(wasm: &[u8], method: &str, arguments: &impl Serialize) -> Transaction {
    let runtime = Runtime::new().unwrap();
    let mut module = runtime.load_module(wasm).unwrap();
    let (argument, name) = (ssc_sdk::cbor::encode(arguments), "dev/a".parse().unwrap());
    let mut host = TestHost { argument, name, values: BTreeMap::new(), handle_count: 0 };
    let entry = Entry::Method(module.find_method(method).unwrap());
    runtime.run(&mut module, entry, u64::MAX >> 8, &mut host).unwrap()
}

/// Returns the size of the continuation and the number of handles that one resume waits for.
fn measure_suspension(wasm: &[u8], method: &str, arguments: &impl Serialize) -> (usize, usize) {
    match run_first_transaction(wasm, method, arguments).end {
        End::Suspended { continuation, handles, mode: WaitMode::All } => (continuation.len(), handles.len()),
        end => panic!("{method} ended with {end:?}"),
    }
}

#[test]
fn a_small_update_takes_little_fuel() {
    let Transaction { fuel_used, end } = run_first_transaction(COUNTER, "add", &(5,));
    assert!(matches!(end, End::Replied { is_error: false, .. }) && fuel_used < 25_000, "{fuel_used} fuel, {end:?}");
}

#[test]
fn largest_post_of_beryl_stays_within_the_transaction_fuel() {
    let runtime = Runtime::new().unwrap();
    let mut module = runtime.load_module(FEED).unwrap();
    let (argument, name) = (ssc_sdk::cbor::encode(&(100,)), "beryl/feed/1".parse().unwrap());
    let mut host = TestHost { argument, name, values: BTreeMap::new(), handle_count: 0 };
    runtime.run(&mut module, Entry::Init, 50_000_000, &mut host).unwrap();
    host.argument = ssc_sdk::cbor::encode(&(u64::MAX, Vec::from_iter(0..10_000), ssc_sdk::Bytes(vec![1; 280])));
    let entry = Entry::Method(module.find_method("post").unwrap());
    let Transaction { end, .. } = runtime.run(&mut module, entry, 50_000_000, &mut host).unwrap();
    assert!(matches!(&end, End::Suspended { handles, .. } if handles.len() == 10_000), "{end:?}");
}

#[test]
fn list_with_unknown_fields_is_reordered_within_the_transaction_fuel() {
    let runtime = Runtime::new().unwrap();
    let mut module = runtime.load_module(VALUE_SERVICE).unwrap();
    let build_line = |id| serde_json::json!({"id": id, "price": 1000, "quantity": 2, "tax": 19, "weight": id});
    let values = BTreeMap::from([(
        b"lines\0".into(),
        ssc_sdk::cbor::encode(&Vec::from_iter((0..15_000).map(build_line))).into(),
    )]);
    let mut host = TestHost { argument: Vec::new(), name: "dev/a".parse().unwrap(), values, handle_count: 0 };
    let entry = Entry::Method(module.find_method("reverse_lines").unwrap());
    let Transaction { end, fuel_used } = runtime.run(&mut module, entry, 50_000_000, &mut host).unwrap();
    assert!(matches!(end, End::Replied { is_error: false, .. }), "{fuel_used} fuel, {end:?}");
    let stored: Vec<serde_json::Value> = ssc_sdk::cbor::decode(&host.values[&b"lines\0"[..]]).unwrap();
    assert!(stored.into_iter().eq((0..15_000).rev().map(build_line)));
}

/// The SDK of version 4, which has no check in `Encoded::new`, rewrites about 9,700 such elements.
#[test]
fn large_encoded_value_is_rewritten_within_the_transaction_fuel() {
    let runtime = Runtime::new().unwrap();
    let mut module = runtime.load_module(VALUE_SERVICE).unwrap();
    let build_sample = |value| serde_json::json!({"time_ms": 1_800_000_000_000u64, "value": value, "label": "sensor"});
    let samples = ssc_sdk::cbor::encode(&Vec::from_iter((0..9_000).map(build_sample)));
    let values = BTreeMap::from([(b"samples\0".into(), samples.into())]);
    let mut host = TestHost { argument: Vec::new(), name: "dev/a".parse().unwrap(), values, handle_count: 0 };
    let entry = Entry::Method(module.find_method("append_sample").unwrap());
    let Transaction { end, fuel_used } = runtime.run(&mut module, entry, 50_000_000, &mut host).unwrap();
    assert!(matches!(end, End::Replied { is_error: false, .. }), "{fuel_used} fuel, {end:?}");
    let stored: Vec<serde_json::Value> = ssc_sdk::cbor::decode(&host.values[&b"samples\0"[..]]).unwrap();
    assert_eq!(stored.len(), 9_001);
}

#[test]
fn only_a_module_with_an_encoded_value_contains_serde() {
    // Each serde decoder has this error message.
    let contains_serde = |wasm: &[u8]| wasm.windows(12).any(|text| text == b"invalid type");
    assert_eq!([PROFILE, TEST_SERVICE, VALUE_SERVICE].map(contains_serde), [false, false, true]);
    assert!(PROFILE.len() < 200_000, "{} bytes", PROFILE.len());
}

#[test]
fn continuations_hold_only_live_memory() {
    for (actual, (max_bytes, handle_count)) in [
        (measure_suspension(COUNTER, "move_to", &("dev/b", 0)), (400, 1)),
        (measure_suspension(TEST_SERVICE, "sleep_without_payload", &(ssc_sdk::Bytes(vec![1; 500_000]),)), (400, 1)),
        (measure_suspension(TEST_SERVICE, "append_to_all", &(["dev/b"], 75)), (1100, 75)),
    ] {
        assert!(
            actual.0 <= max_bytes && actual.1 == handle_count,
            "{actual:?}; expected ({max_bytes}, {handle_count})"
        );
    }
}

#[test]
fn continuations_omit_many_small_freed_values() {
    let (bytes, _) = measure_suspension(TEST_SERVICE, "sleep_without_texts", &(10_000,));
    assert!(bytes <= 700, "the continuation has {bytes} bytes");
}

#[test]
fn a_module_describes_its_interface() {
    let module = Runtime::new().unwrap().load_module(COUNTER).unwrap();
    let interface: serde_json::Value = serde_json::from_str(module.get_interface().unwrap()).unwrap();
    let expected = serde_json::json!({
        "name": "move_to",
        "kind": "update",
        "is_async": true,
        "parameters": [{"name": "recipient", "type": "ServiceName"}, {"name": "amount", "type": "u64"}],
        "reply": "Result<u64, MoveError>",
        "documentation": "Moves `amount` to the counter `recipient` and returns its new count.",
    });
    assert_eq!(interface["methods"][2], expected);
}
