//! Runs the query `__schema` of a module without a cluster.

use anyhow::{Context, Result, bail, ensure};
use ssc_runtime::{End, Entry, Handle, HandleResult, Host, HostError, OutgoingCall, Runtime, StorageValue};
use ssc_types::{Caller, Direction, FailureReason, Limits, MethodName, Refusal, ScanVisitor, ServiceName, Timestamp};
use ssc_value::schema::{SCHEMA_METHOD, Schema};

const UNDECLARED_MESSAGE: &str = "it declares no types; rebuild it with the SDK of this version, or call it without bindings \
    through `buildCall`";

pub fn query_schema(wasm: &[u8]) -> Result<Schema> {
    let runtime = Runtime::new()?;
    let mut module = runtime.load_module(wasm).map_err(anyhow::Error::msg)?;
    let entry = Entry::Method(module.find_method(SCHEMA_METHOD).context(UNDECLARED_MESSAGE)?);
    let mut host = StatelessHost("schema/query".parse()?);
    match runtime.run(&mut module, entry, Limits::default().max_transaction_fuel, &mut host)?.end {
        End::Replied { value, .. } => {
            ensure!(Schema::is_declared(&value), UNDECLARED_MESSAGE);
            Ok(Schema::decode(&value)?)
        }
        End::Failed { message, .. } => bail!("its query {SCHEMA_METHOD} failed: {message}"),
        End::Suspended { .. } | End::TailCall { .. } => bail!("its method {SCHEMA_METHOD} is not a query"),
    }
}

/// Fails every import that needs a group.
struct StatelessHost(ServiceName);

type HostResult<T> = Result<T, HostError>;

fn refuse_import<T>() -> HostResult<T> {
    Err(HostError::Trap(FailureReason::Trapped, "a schema may not depend on storage or calls".into()))
}

impl Host for StatelessHost {
    fn get_argument(&self) -> &[u8] {
        &[0x80]
    }

    fn get_caller(&self) -> &Caller {
        &Caller::Anonymous
    }

    fn get_service_name(&self) -> &ServiceName {
        &self.0
    }

    fn get_time(&self) -> Timestamp {
        Timestamp(0)
    }

    fn get_value(&mut self, _: &[u8]) -> HostResult<Option<StorageValue<'_>>> {
        refuse_import()
    }

    fn put_value(&mut self, _: &[u8], _: &[u8]) -> HostResult<usize> {
        refuse_import()
    }

    fn delete_value(&mut self, _: &[u8]) -> HostResult<usize> {
        refuse_import()
    }

    fn scan_values(&mut self, _: &[u8], _: Option<&[u8]>, _: Direction, _: &mut ScanVisitor) -> HostResult<()> {
        refuse_import()
    }

    fn start_call(&mut self, _: OutgoingCall) -> HostResult<Result<Handle, Refusal>> {
        refuse_import()
    }

    fn get_one_way_failure_count(&self) -> u64 {
        0
    }

    fn get_credit(&mut self, _: &ServiceName) -> HostResult<u32> {
        refuse_import()
    }

    fn wait_for_credit(&mut self, _: ServiceName, _: u32, _: u64) -> HostResult<Result<Handle, Refusal>> {
        refuse_import()
    }

    fn start_sleep(&mut self, _: u64) -> HostResult<Result<Handle, Refusal>> {
        refuse_import()
    }

    fn set_timer(&mut self, _: &[u8], _: MethodName, _: &[u8], _: u64) -> HostResult<Result<(), Refusal>> {
        refuse_import()
    }

    fn cancel_timer(&mut self, _: &[u8]) -> HostResult<bool> {
        refuse_import()
    }

    fn emit_event(&mut self, _: &[u8]) -> u64 {
        0
    }

    fn has_been_subscribed(&self) -> bool {
        false
    }

    fn revoke_subscriptions(&mut self) {}

    fn take_result(&mut self, _: Handle) -> HostResult<Option<HandleResult>> {
        refuse_import()
    }

    fn drop_handle(&mut self, _: Handle) -> HostResult<()> {
        refuse_import()
    }

    fn write_log(&mut self, _: &str) {}
}
