//! The query with which a module describes its types.
//!
//! **Invariant:** its result and its fuel are a function of the module alone. So the job that compiles an uploaded module also runs
//! it, and the block of the deployment only charges it.

use ssc_runtime::{
    End, Entry, Handle, HandleResult, Host, HostError, MethodKind, Module, OutgoingCall, Runtime, RuntimeError,
    StorageValue,
};
use ssc_types::{Bytes, Caller, Direction, FailureReason, MethodName, Refusal, ScanVisitor, ServiceName, Timestamp};
use ssc_value::schema::{SCHEMA_METHOD, Schema};

/// The fuel limit of the query.
pub const SCHEMA_QUERY_FUEL: u64 = 500_000_000;
/// Its second attempt gets what the first has left, and at least this.
const MIN_SECOND_QUERY_FUEL: u64 = 50_000_000;
/// The samples of an undeclared module may read the time, and subtract from it.
const SAMPLE_TIME: Timestamp = Timestamp(1 << 41);

#[derive(Debug, PartialEq, Eq)]
pub struct SchemaQueryResult {
    /// The reply, `None` if the module lacks the query, or the cause of its failure.
    pub reply: Result<Option<Bytes>, String>,
    pub fuel: u64,
}

pub fn query_schema(runtime: &Runtime, module: &mut Module) -> Result<SchemaQueryResult, RuntimeError> {
    let Some(method) = module.find_method(SCHEMA_METHOD).filter(|method| method.kind == MethodKind::Query) else {
        return Ok(SchemaQueryResult { reply: Ok(None), fuel: 0 });
    };
    let (mut first_cause, mut fuel) = (None, 0);
    // With the parameter `true`, the SDK of version 3 omits the samples on which a type may panic.
    for argument in [&[0x80][..], &[0x81, 0xf5]] {
        let fuel_limit = SCHEMA_QUERY_FUEL.saturating_sub(fuel).max(MIN_SECOND_QUERY_FUEL);
        let name = "schema/sample".parse::<ServiceName>().expect("the name is valid");
        let mut host = SchemaHost { argument, caller: Caller::Service(name.clone()), name, is_constant: true.into() };
        let transaction = runtime.run(module, Entry::Method(method), fuel_limit, &mut host)?;
        fuel += transaction.fuel_used;
        first_cause.get_or_insert(match transaction.end {
            End::Replied { value, .. } if host.is_constant.get() || !Schema::is_declared(&value) => {
                return Ok(SchemaQueryResult { reply: Ok(Some(value)), fuel });
            }
            End::Failed { message, .. } => message,
            _ => "a default must be a constant, but one logs or reads the time, the caller or the service".into(),
        });
    }
    Ok(SchemaQueryResult { reply: Err(first_cause.expect("the query has run")), fuel })
}

/// Gives fixed answers: those of a service without storage, subscribers or credit.
struct SchemaHost {
    argument: &'static [u8],
    name: ServiceName,
    caller: Caller,
    /// Whether the guest has used nothing but its argument.
    is_constant: std::cell::Cell<bool>,
}

impl SchemaHost {
    fn return_answer<T>(&self, answer: T) -> T {
        self.is_constant.set(false);
        answer
    }
}

/// The runtime traps a query before it calls an import that has an effect, and no handle is open.
fn reject_import<T>() -> Result<T, HostError> {
    Err(HostError::Trap(FailureReason::Trapped, format!("the query {SCHEMA_METHOD} has no effects and no handles")))
}

impl Host for SchemaHost {
    fn get_argument(&self) -> &[u8] {
        self.argument
    }

    fn get_caller(&self) -> &Caller {
        self.return_answer(&self.caller)
    }

    fn get_service_name(&self) -> &ServiceName {
        self.return_answer(&self.name)
    }

    fn get_time(&self) -> Timestamp {
        self.return_answer(SAMPLE_TIME)
    }

    fn get_value(&mut self, _: &[u8]) -> Result<Option<StorageValue<'_>>, HostError> {
        self.return_answer(Ok(None))
    }

    fn scan_values(&mut self, _: &[u8], _: Option<&[u8]>, _: Direction, _: &mut ScanVisitor) -> Result<(), HostError> {
        self.return_answer(Ok(()))
    }

    fn get_one_way_failure_count(&self) -> u64 {
        self.return_answer(0)
    }

    fn get_credit(&mut self, _: &ServiceName) -> Result<u32, HostError> {
        self.return_answer(Ok(0))
    }

    fn has_been_subscribed(&self) -> bool {
        self.return_answer(false)
    }

    fn write_log(&mut self, _: &str) {
        self.return_answer(());
    }

    fn put_value(&mut self, _: &[u8], _: &[u8]) -> Result<usize, HostError> {
        reject_import()
    }

    fn delete_value(&mut self, _: &[u8]) -> Result<usize, HostError> {
        reject_import()
    }

    fn start_call(&mut self, _: OutgoingCall<'_>) -> Result<Result<Handle, Refusal>, HostError> {
        reject_import()
    }

    fn wait_for_credit(&mut self, _: ServiceName, _: u32, _: u64) -> Result<Result<Handle, Refusal>, HostError> {
        reject_import()
    }

    fn start_sleep(&mut self, _: u64) -> Result<Result<Handle, Refusal>, HostError> {
        reject_import()
    }

    fn set_timer(&mut self, _: &[u8], _: MethodName, _: &[u8], _: u64) -> Result<Result<(), Refusal>, HostError> {
        reject_import()
    }

    fn cancel_timer(&mut self, _: &[u8]) -> Result<bool, HostError> {
        reject_import()
    }

    fn take_result(&mut self, _: Handle) -> Result<Option<HandleResult>, HostError> {
        reject_import()
    }

    fn drop_handle(&mut self, _: Handle) -> Result<(), HostError> {
        reject_import()
    }

    fn emit_event(&mut self, _: &[u8]) -> u64 {
        self.return_answer(0)
    }

    fn revoke_subscriptions(&mut self) {
        self.return_answer(());
    }
}
