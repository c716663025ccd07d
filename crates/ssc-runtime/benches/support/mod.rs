//! A host that keeps its state in a `BTreeMap` and accepts every call.

use std::collections::BTreeMap;
use std::ops::Bound;

use ssc_runtime::{Handle, HandleResult, Host, HostError, OutgoingCall, StorageValue};
use ssc_types::{Bytes, CallOutcome, Caller, Direction, MethodName, Refusal, ScanVisitor, ServiceName, Timestamp};

pub struct BenchHost {
    pub argument: Vec<u8>,
    pub caller: Caller,
    pub service_name: ServiceName,
    pub values: BTreeMap<Vec<u8>, Bytes>,
    /// The reply to every call.
    pub response: Bytes,
    /// Handles below this are ready.
    pub ready_count: Handle,
    pub handle_count: Handle,
}

impl BenchHost {
    pub fn new(service_name: &str, caller: Caller) -> Self {
        Self {
            argument: Vec::new(),
            caller,
            service_name: service_name.parse().unwrap(),
            values: BTreeMap::new(),
            response: Bytes::new(),
            ready_count: 0,
            handle_count: 0,
        }
    }
}

impl Host for BenchHost {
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

    fn scan_values(
        &mut self,
        start: &[u8],
        end: Option<&[u8]>,
        direction: Direction,
        visit: &mut ScanVisitor,
    ) -> Result<(), HostError> {
        assert_eq!(direction, Direction::Forward);
        let mut range =
            self.values.range::<[u8], _>((Bound::Included(start), end.map_or(Bound::Unbounded, Bound::Excluded)));
        let _ = range.try_for_each(|(key, value)| visit(key, value));
        Ok(())
    }

    fn start_call(&mut self, _: OutgoingCall<'_>) -> Result<Result<Handle, Refusal>, HostError> {
        self.handle_count += 1;
        Ok(Ok(self.handle_count - 1))
    }

    fn get_one_way_failure_count(&self) -> u64 {
        0
    }

    fn get_credit(&mut self, _: &ServiceName) -> Result<u32, HostError> {
        Ok(u32::MAX)
    }

    fn wait_for_credit(&mut self, _: ServiceName, _: u32, _: u64) -> Result<Result<Handle, Refusal>, HostError> {
        Ok(Err(Refusal::LimitExceeded))
    }

    fn start_sleep(&mut self, _: u64) -> Result<Result<Handle, Refusal>, HostError> {
        Ok(Err(Refusal::LimitExceeded))
    }

    fn cancel_timer(&mut self, _: &[u8]) -> Result<bool, HostError> {
        Ok(false)
    }

    fn set_timer(&mut self, _: &[u8], _: MethodName, _: &[u8], _: u64) -> Result<Result<(), Refusal>, HostError> {
        Ok(Err(Refusal::LimitExceeded))
    }

    fn take_result(&mut self, handle: Handle) -> Result<Option<HandleResult>, HostError> {
        Ok((handle < self.ready_count).then(|| HandleResult::Outcome(CallOutcome::Replied(self.response.clone()))))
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
