//! The imports that Beryl's measured methods use.

use std::ops::Range;

use smallvec::SmallVec;
use ssc_runtime::{Handle, HandleResult, Host, HostError, OutgoingCall, StorageValue};
use ssc_types::{Bytes, CallOutcome, Caller, Direction, MethodName, Refusal, ScanVisitor, ServiceName, Timestamp};

use crate::storage::{Table, WriteLog};

/// The untaken reply of each call of an invocation, by handle.
pub type Results = SmallVec<[Option<Bytes>; 1]>;
type Refusable<T> = Result<Result<T, Refusal>, HostError>;

pub struct Service {
    pub name: ServiceName,
    pub module_index: usize,
    pub table: Table,
}

pub struct Call {
    pub service: ServiceName,
    pub method: MethodName,
    /// A range of [`Calls::arguments`].
    pub argument: Range<usize>,
    pub invocation_index: usize,
    pub handle: usize,
}

/// The calls that have not started.
#[derive(Default)]
pub struct Calls {
    pub entries: Vec<Call>,
    pub arguments: Vec<u8>,
}

pub struct TransactionHost<'a> {
    pub service: &'a Service,
    pub caller: &'a Caller,
    pub argument: &'a [u8],
    pub writes: &'a mut WriteLog,
    pub calls: &'a mut Calls,
    /// The index that the invocation gets if it suspends.
    pub invocation_index: usize,
    pub results: &'a mut Results,
}

/// Defines methods that the workload does not reach.
macro_rules! define_unsupported {
    ($($name:ident($receiver:ty $(, $parameter:ty)*) -> $result:ty;)*) => {
        $(fn $name(self: $receiver $(, _: $parameter)*) -> $result {
            panic!("the minimal executor does not support {}", stringify!($name))
        })*
    };
}

impl Host for TransactionHost<'_> {
    fn get_argument(&self) -> &[u8] {
        self.argument
    }

    fn get_caller(&self) -> &Caller {
        self.caller
    }

    fn get_service_name(&self) -> &ServiceName {
        &self.service.name
    }

    fn get_value(&mut self, key: &[u8]) -> Result<Option<StorageValue<'_>>, HostError> {
        let table = &self.service.table;
        let value = self.writes.find_pending_value(key).or_else(|| Some(&table.rows[table.find_row(key).ok()?].value));
        Ok(value.filter(|value| !value.is_empty()).map(StorageValue::Borrowed))
    }

    fn put_value(&mut self, key: &[u8], value: &[u8]) -> Result<usize, HostError> {
        self.writes.add_write(key, value);
        Ok(0)
    }

    fn delete_value(&mut self, key: &[u8]) -> Result<usize, HostError> {
        self.put_value(key, &[])
    }

    /// Only queries scan, so no write is pending.
    fn scan_values(
        &mut self,
        start: &[u8],
        end: Option<&[u8]>,
        direction: Direction,
        visit: &mut ScanVisitor,
    ) -> Result<(), HostError> {
        assert_eq!(direction, Direction::Forward);
        let (Ok(index) | Err(index)) = self.service.table.find_row(start);
        let mut rows = self.service.table.rows[index..].iter().take_while(|row| end.is_none_or(|end| *row.key < *end));
        let _ = rows.try_for_each(|row| visit(&row.key, &row.value));
        Ok(())
    }

    fn start_call(&mut self, call: OutgoingCall<'_>) -> Refusable<Handle> {
        let OutgoingCall { service, method, argument, .. } = call;
        let (start, handle) = (self.calls.arguments.len(), self.results.len());
        self.calls.arguments.extend_from_slice(argument);
        let argument = start..self.calls.arguments.len();
        self.calls.entries.push(Call { service, method, argument, invocation_index: self.invocation_index, handle });
        self.results.push(None);
        Ok(Ok(handle as Handle))
    }

    fn take_result(&mut self, handle: Handle) -> Result<Option<HandleResult>, HostError> {
        Ok(self.results[handle as usize].take().map(|reply| HandleResult::Outcome(CallOutcome::Replied(reply))))
    }

    fn has_been_subscribed(&self) -> bool {
        false
    }

    define_unsupported! {
        get_time(&Self) -> Timestamp;
        get_one_way_failure_count(&Self) -> u64;
        get_credit(&mut Self, &ServiceName) -> Result<u32, HostError>;
        wait_for_credit(&mut Self, ServiceName, u32, u64) -> Refusable<Handle>;
        start_sleep(&mut Self, u64) -> Refusable<Handle>;
        set_timer(&mut Self, &[u8], MethodName, &[u8], u64) -> Refusable<()>;
        cancel_timer(&mut Self, &[u8]) -> Result<bool, HostError>;
        drop_handle(&mut Self, Handle) -> Result<(), HostError>;
        emit_event(&mut Self, &[u8]) -> u64;
        revoke_subscriptions(&mut Self) -> ();
        write_log(&mut Self, &str) -> ();
    }
}
