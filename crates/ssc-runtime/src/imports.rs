//! The functions of the guest ABI. Each checks its input and charges fuel before it reaches the host.

mod timed_waits;

use std::ops::ControlFlow;
use std::str::FromStr;

use ssc_types::{
    Bytes, CallOutcome, Caller, Direction, MAX_EVENT_BYTES, MAX_PAYLOAD_BYTES, MAX_SERVICE_NAME_BYTES, Refusal,
    ServiceName, Timestamp,
};
use wasmtime::{Engine, Linker};

use self::timed_waits::{call_external, send_signal, take_signal, wait_for_signal};
use crate::guest::{
    Guest, Interruption, PendingResult, RequestedEnd, Span, StoreState, check_limit, create_trap, run_import,
};
use crate::signatures::verify_signature;
use crate::{
    Handle, HandleResult, MAX_KEY_BYTES, MAX_MEMORY_BYTES, MAX_MESSAGE_BYTES, MAX_REPLY_PREFIX_BYTES, MAX_SCAN_BYTES,
    MAX_TIMER_NAME_BYTES, MAX_VALUE_BYTES, MAX_WAIT_HANDLES, OutgoingCall, PAGE_BYTES, WaitMode, abi, fuel,
};

type ImportResult<T> = Result<T, Interruption>;

/// What `storage_get`, `take_result` and `memory.grow` return if they have no value.
const NO_VALUE: i32 = -1;
const ONE_WAY_FLAG: u32 = 1;

/// Returns a linker with all imports of a rewritten module.
pub fn create_linker(engine: &Engine) -> wasmtime::Result<Linker<StoreState>> {
    let mut linker = Linker::new(engine);
    // `[address, length]` stands for two `i32` parameters that the method receives as one `Span`.
    macro_rules! define_imports {
        ($($name:ident($([$address:ident, $length:ident]),* ; $($scalar:ident: $type:ty),* $(; [$destination:ident, $capacity:ident])?);)*) => {$(
            linker.func_wrap(
                abi::IMPORT_MODULE,
                stringify!($name),
                |mut caller: wasmtime::Caller<'_, StoreState>,
                 $($address: u32, $length: u32,)* $($scalar: $type,)* $($destination: u32, $capacity: u32)?| {
                    run_import(&mut caller, |guest| {
                        $name(guest, $(Span::new($address, $length),)* $($scalar,)* $(Span::new($destination, $capacity))?)
                    })
                },
            )?;
        )*};
    }
    define_imports! {
        get_argument([destination, capacity];);
        get_caller([destination, capacity];);
        get_device([destination, capacity];);
        get_method([destination, capacity];);
        get_service_name([destination, capacity];);
        get_time_ms(;);
        get_block_time_ms(;);
        copy_result(; destination: u32);
        storage_get([key, key_length], [destination, capacity];);
        storage_put([key, key_length], [value, value_length];);
        storage_delete([key, key_length];);
        storage_delete_range([start, start_length], [end, end_length];);
        storage_scan([start, start_length], [end, end_length]; max_count: u32, is_reverse: u32; [destination, capacity]);
        call([service, service_length], [method, method_length], [argument, length]; flags: u32, deadline_ms: u64);
        get_one_way_failure_count(;);
        get_credit([service, service_length];);
        wait_for_credit([service, service_length]; argument_bytes: u32, timeout_ms: u64);
        sleep(; duration_ms: u64);
        set_timer([method, method_length], [argument, argument_length]; delay_ms: u64);
        set_named_timer([name, name_length], [method, method_length], [argument, argument_length]; delay_ms: u64);
        set_scheduled_timer([name, name_length], [method, method_length], [argument, length], [schedule, schedule_length]; delay_ms: u64);
        cancel_timer([name, name_length];);
        send_signal([name, name_length];);
        take_signal([name, name_length];);
        wait_for_signal([name, name_length]; timeout_ms: u64);
        call_external([endpoint, endpoint_length], [request, request_length]; timeout_ms: u64);
        draw_random_bytes(;);
        discard_refusal(;);
        emit_event([value, value_length];);
        purge_events(; end_index: u64);
        has_been_subscribed(;);
        revoke_subscriptions(;);
        take_result(; handle: u32; [destination, capacity]);
        drop_handle(; handle: u32);
        suspend(; handles: u32, handle_count: u32, mode: u32);
        reply([value, value_length]; is_error: u32);
        reply_with_call([prefix, prefix_length]; handle: u32);
        verify_signature([key, key_length], [message, message_length], [signature, length]; algorithm: u32);
        log([message, message_length];);
        abort([message, message_length];);
        grow_memory(; added_pages: u32);
    }
    Ok(linker)
}

/// Replaces `memory.grow`. Only the rewrite imports it.
fn grow_memory(guest: &mut Guest, added_pages: u32) -> ImportResult<i32> {
    let old_pages = guest.instance.memory.get_bytes().len() / PAGE_BYTES;
    let new_pages = old_pages + added_pages as usize;
    if new_pages > guest.instance.declared_max_pages as usize {
        return Ok(NO_VALUE);
    }
    if added_pages > 0 {
        check_limit("the memory size in bytes", new_pages * PAGE_BYTES, MAX_MEMORY_BYTES)?;
        guest.fuel.charge_cost(fuel::GROW + u64::from(added_pages) * fuel::GROWN_PAGE)?;
        guest.instance.memory.set_size(new_pages * PAGE_BYTES)?;
    }
    Ok(old_pages as i32)
}

fn get_argument(guest: &mut Guest, destination: Span) -> ImportResult<i32> {
    let argument = guest.host.get_argument();
    guest.fuel.charge_cost(fuel::compute_copy_cost(argument.len()))?;
    if !destination.write_to(&mut guest.instance.memory, argument)? {
        *guest.pending_result = Some(PendingResult::Argument);
    }
    Ok(argument.len() as i32)
}

fn get_caller(guest: &mut Guest, destination: Span) -> ImportResult<i32> {
    let (tag, identity): (u8, &[u8]) = match guest.host.get_caller() {
        Caller::Anonymous => (0, &[]),
        Caller::User(key) | Caller::Device { account: key, .. } => (1, &key.0),
        Caller::Service(name) => (2, name.as_str().as_bytes()),
    };
    set_buffer(&mut guest.instance.buffer, &[tag], identity);
    guest.return_buffer(destination)
}

fn get_device(guest: &mut Guest, destination: Span) -> ImportResult<i32> {
    let Caller::Device { device, .. } = guest.host.get_caller() else { return Ok(NO_VALUE) };
    set_buffer(&mut guest.instance.buffer, &[], &device.0);
    guest.return_buffer(destination)
}

fn get_method(guest: &mut Guest, destination: Span) -> ImportResult<i32> {
    let Some(method) = guest.host.get_requested_method() else { return Ok(NO_VALUE) };
    set_buffer(&mut guest.instance.buffer, &[], method.as_str().as_bytes());
    guest.return_buffer(destination)
}

fn get_service_name(guest: &mut Guest, destination: Span) -> ImportResult<i32> {
    set_buffer(&mut guest.instance.buffer, &[], guest.host.get_service_name().as_str().as_bytes());
    guest.return_buffer(destination)
}

fn get_time_ms(guest: &mut Guest) -> ImportResult<u64> {
    Ok(guest.host.get_time().0)
}

fn get_block_time_ms(guest: &mut Guest) -> ImportResult<u64> {
    Ok(guest.host.get_block_time().0)
}

fn copy_result(guest: &mut Guest, destination: u32) -> ImportResult<()> {
    let pending = guest.pending_result.take();
    let value = match &pending {
        Some(PendingResult::Argument) => guest.host.get_argument(),
        Some(PendingResult::Buffer) => &guest.instance.pending_buffer,
        Some(PendingResult::Value(value)) => value,
        None => return Err(create_trap("copy_result was called without a pending result")),
    };
    Span::new(destination, u32::MAX).write_to(&mut guest.instance.memory, value).map(drop)
}

fn check_key(key: Span) -> ImportResult<()> {
    check_limit("the key size in bytes", key.length as usize, MAX_KEY_BYTES)
}

fn storage_get(guest: &mut Guest, key: Span, destination: Span) -> ImportResult<i32> {
    check_key(key)?;
    guest.fuel.charge_cost(fuel::STORAGE_READ)?;
    let Some(value) = guest.host.get_value(key.read_from(&guest.instance.memory)?)? else { return Ok(NO_VALUE) };
    let length = value.len();
    guest.fuel.charge_cost(fuel::compute_copy_cost(length))?;
    if !destination.write_to(&mut guest.instance.memory, &value)? {
        *guest.pending_result = Some(PendingResult::Value(value.into_bytes()));
    }
    Ok(length as i32)
}

fn storage_put(guest: &mut Guest, key: Span, value: Span) -> ImportResult<()> {
    guest.require_update("storage_put")?;
    check_key(key)?;
    check_limit("the value size in bytes", value.length as usize, MAX_VALUE_BYTES)?;
    guest.fuel.charge_cost(fuel::STORAGE_WRITE + fuel::compute_store_cost((key.length + value.length) as usize))?;
    let memory = &guest.instance.memory;
    let read_bytes = guest.host.put_value(key.read_from(memory)?, value.read_from(memory)?)?;
    guest.fuel.charge_cost(fuel::compute_copy_cost(read_bytes))
}

fn storage_delete(guest: &mut Guest, key: Span) -> ImportResult<()> {
    guest.require_update("storage_delete")?;
    check_key(key)?;
    guest.fuel.charge_cost(fuel::STORAGE_WRITE + fuel::compute_store_cost(key.length as usize))?;
    let read_bytes = guest.host.delete_value(key.read_from(&guest.instance.memory)?)?;
    guest.fuel.charge_cost(fuel::compute_copy_cost(read_bytes))
}

fn check_bounds(start: Span, end: Span) -> ImportResult<()> {
    // The successor of a key of the maximum size is one byte longer.
    check_limit("the size of a scan bound in bytes", start.length.max(end.length) as usize, MAX_KEY_BYTES + 1)
}

fn storage_delete_range(guest: &mut Guest, start: Span, end: Span) -> ImportResult<()> {
    guest.require_update("storage_delete_range")?;
    check_bounds(start, end)?;
    guest.fuel.charge_cost(fuel::SCAN + fuel::STORAGE_WRITE)?;
    let memory = &guest.instance.memory;
    let (start, end) = (start.read_from(memory)?, Some(end.read_from(memory)?).filter(|end| !end.is_empty()));
    if end.is_some_and(|end| end <= start) {
        return Ok(());
    }
    let (row_count, bytes) = guest.host.delete_range(start, end)?;
    guest.fuel.charge_cost(row_count as u64 * fuel::STORAGE_WRITE + fuel::compute_store_cost(bytes))
}

fn purge_events(guest: &mut Guest, end_index: u64) -> ImportResult<()> {
    guest.require_update("purge_events")?;
    guest.fuel.charge_cost(fuel::SCAN + fuel::STORAGE_WRITE)?;
    Ok(guest.host.purge_events(end_index)?)
}

fn storage_scan(
    guest: &mut Guest,
    start: Span,
    end: Span,
    max_count: u32,
    is_reverse: u32,
    destination: Span,
) -> ImportResult<i32> {
    check_bounds(start, end)?;
    guest.fuel.charge_cost(if max_count == 0 { fuel::SCANNED_ENTRY } else { fuel::SCAN })?;
    let (memory, buffer) = (&guest.instance.memory, &mut guest.instance.buffer);
    let (start, end) = (start.read_from(memory)?, Some(end.read_from(memory)?).filter(|end| !end.is_empty()));
    buffer.clear();
    let has_keys = end.is_none_or(|end| start < end);
    if has_keys && max_count != 0 {
        let direction = if is_reverse == 0 { Direction::Forward } else { Direction::Reverse };
        let (mut entry_count, mut charge_result) = (0, Ok(()));
        guest.host.scan_values(start, end, direction, &mut |key, value| {
            buffer.extend_from_slice(&(key.len() as u32).to_le_bytes());
            buffer.extend_from_slice(&(value.len() as u32).to_le_bytes());
            buffer.extend_from_slice(key);
            buffer.extend_from_slice(value);
            entry_count += 1;
            charge_result = guest.fuel.charge_cost(fuel::SCANNED_ENTRY);
            let is_within_limits = entry_count < max_count && buffer.len() < MAX_SCAN_BYTES && charge_result.is_ok();
            if is_within_limits { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        charge_result?;
    }
    guest.return_buffer(destination)
}

/// Returns the service or method name in `span`, or `None` if it is invalid.
fn parse_name<Name: FromStr>(guest: &Guest, span: Span) -> ImportResult<Option<Name>> {
    let bytes = Some(span.read_from(&guest.instance.memory)?).filter(|bytes| bytes.len() <= MAX_SERVICE_NAME_BYTES);
    Ok(bytes.and_then(|bytes| str::from_utf8(bytes).ok()?.parse().ok()))
}

/// Returns the value of an import that can be refused, and reports a refusal with the `names` that the import got.
fn encode_handle(guest: &mut Guest, import_name: &str, names: &[Span], result: Result<Handle, Refusal>) -> i32 {
    match result {
        Ok(handle) => i32::try_from(handle).unwrap_or_else(|_| panic!("the host returned handle {handle}")),
        Err(refusal) => {
            report_refusal(guest, import_name, names, refusal);
            -(refusal as i32)
        }
    }
}

#[cold]
fn report_refusal(guest: &mut Guest, import_name: &str, names: &[Span], refusal: Refusal) {
    let names = std::fmt::from_fn(|formatter| {
        let mut names = names.iter().filter_map(|name| name.read_from(&guest.instance.memory).ok());
        names.try_for_each(|name| {
            write!(formatter, " {}", name[..name.len().min(MAX_SERVICE_NAME_BYTES)].escape_ascii())
        })
    });
    guest.host.observe_refusal(format_args!("{import_name}{names}"), refusal);
}

/// Charges for a message, and returns whether its argument is within the size limit.
fn charge_message(guest: &mut Guest, import_name: &str, argument_bytes: u32) -> ImportResult<bool> {
    guest.require_update(import_name)?;
    let sent_bytes = Some(argument_bytes as usize).filter(|&bytes| bytes <= MAX_PAYLOAD_BYTES);
    guest.fuel.charge_cost(fuel::MESSAGE + fuel::compute_store_cost(sent_bytes.unwrap_or(0)))?;
    Ok(sent_bytes.is_some())
}

fn call(
    guest: &mut Guest,
    service: Span,
    method: Span,
    argument: Span,
    flags: u32,
    deadline_ms: u64,
) -> ImportResult<i32> {
    let encode_result = |guest: &mut Guest, result| encode_handle(guest, "call", &[service, method], result);
    if !charge_message(guest, "call", argument.length)? {
        return Ok(encode_result(guest, Err(Refusal::ArgumentTooLarge)));
    }
    if flags & !ONE_WAY_FLAG != 0 {
        return Err(create_trap(format!("call got the unknown flags {flags:#x}")));
    }
    let (Some(service), Some(method)) = (parse_name(guest, service)?, parse_name(guest, method)?) else {
        return Ok(encode_result(guest, Err(Refusal::InvalidName)));
    };
    let is_one_way = flags == ONE_WAY_FLAG;
    let start_deadline = (deadline_ms != 0).then_some(Timestamp(deadline_ms));
    let argument = argument.read_from(&guest.instance.memory)?;
    let result = guest.host.start_call(OutgoingCall { service, method, argument, is_one_way, start_deadline })?;
    Ok(encode_result(guest, result.map(|handle| if is_one_way { 0 } else { handle })))
}

fn get_one_way_failure_count(guest: &mut Guest) -> ImportResult<u64> {
    Ok(guest.host.get_one_way_failure_count())
}

fn get_credit(guest: &mut Guest, service: Span) -> ImportResult<u32> {
    guest.fuel.charge_cost(fuel::LOOKUP)?;
    let Some(service) = parse_name::<ServiceName>(guest, service)? else { return Ok(0) };
    Ok(guest.host.get_credit(&service)?.min(i32::MAX as u32))
}

fn wait_for_credit(guest: &mut Guest, service: Span, argument_bytes: u32, timeout_ms: u64) -> ImportResult<i32> {
    charge_message(guest, "wait_for_credit", 0)?;
    let result = match parse_name(guest, service)? {
        _ if argument_bytes as usize > MAX_PAYLOAD_BYTES => Err(Refusal::ArgumentTooLarge),
        Some(service) => guest.host.wait_for_credit(service, argument_bytes, timeout_ms)?,
        None => Err(Refusal::InvalidName),
    };
    Ok(encode_handle(guest, "wait_for_credit", &[service], result))
}

fn sleep(guest: &mut Guest, duration_ms: u64) -> ImportResult<i32> {
    charge_message(guest, "sleep", 0)?;
    let result = guest.host.start_sleep(duration_ms)?;
    Ok(encode_handle(guest, "sleep", &[], result))
}

fn draw_random_bytes(guest: &mut Guest) -> ImportResult<i32> {
    charge_message(guest, "draw_random_bytes", 0)?;
    let result = guest.host.draw_random_bytes();
    Ok(encode_handle(guest, "draw_random_bytes", &[], result))
}

fn set_timer(guest: &mut Guest, method: Span, argument: Span, delay_ms: u64) -> ImportResult<i32> {
    start_timer(guest, None, method, argument, None, delay_ms)
}

fn set_named_timer(guest: &mut Guest, name: Span, method: Span, argument: Span, delay_ms: u64) -> ImportResult<i32> {
    charge_timer_name(guest, "set_named_timer", name)?;
    start_timer(guest, Some(name), method, argument, None, delay_ms)
}

fn set_scheduled_timer(
    guest: &mut Guest,
    name: Span,
    method: Span,
    argument: Span,
    schedule: Span,
    delay_ms: u64,
) -> ImportResult<i32> {
    charge_timer_name(guest, "set_scheduled_timer", name)?;
    guest.fuel.charge_cost(fuel::SCHEDULE)?;
    start_timer(guest, Some(name), method, argument, Some(schedule), delay_ms)
}

fn start_timer(
    guest: &mut Guest,
    name: Option<Span>,
    method: Span,
    argument: Span,
    schedule: Option<Span>,
    delay_ms: u64,
) -> ImportResult<i32> {
    let has_valid_name = name.is_none_or(|name| (1..=MAX_TIMER_NAME_BYTES).contains(&(name.length as usize)));
    let result = if !charge_message(guest, "set_timer", argument.length)? {
        Err(Refusal::ArgumentTooLarge)
    } else if let Some(method) = parse_name(guest, method)?.filter(|_| has_valid_name) {
        let memory = &guest.instance.memory;
        let name = name.map_or(Ok(&[][..]), |name| name.read_from(memory))?;
        let argument = argument.read_from(memory)?;
        let result = match schedule {
            Some(schedule) => {
                guest.host.set_scheduled_timer(name, method, argument, schedule.read_from(memory)?, delay_ms)
            }
            None => guest.host.set_timer(name, method, argument, delay_ms),
        };
        result?.map(|()| 0)
    } else {
        Err(Refusal::InvalidName)
    };
    Ok(encode_handle(guest, "set_timer", &[method], result))
}

fn cancel_timer(guest: &mut Guest, name: Span) -> ImportResult<u32> {
    charge_timer_name(guest, "cancel_timer", name)?;
    let name = name.read_from(&guest.instance.memory)?;
    Ok((name.len() <= MAX_TIMER_NAME_BYTES && guest.host.cancel_timer(name)?).into())
}

/// Charges for finding the timer `name` and for deleting its three records.
fn charge_timer_name(guest: &mut Guest, import_name: &str, name: Span) -> ImportResult<()> {
    guest.require_update(import_name)?;
    let name_cost = fuel::compute_store_cost(MAX_TIMER_NAME_BYTES.min(name.length as usize));
    guest.fuel.charge_cost(2 * fuel::STORAGE_READ + 3 * fuel::STORAGE_WRITE + name_cost)
}

fn discard_refusal(guest: &mut Guest) -> ImportResult<()> {
    guest.host.observe_discarded_refusal();
    Ok(())
}

fn emit_event(guest: &mut Guest, value: Span) -> ImportResult<u64> {
    guest.require_update("emit_event")?;
    check_limit("the event size in bytes", value.length as usize, MAX_EVENT_BYTES)?;
    guest.fuel.charge_cost(fuel::MESSAGE + u64::from(value.length) * fuel::EVENT_BYTE)?;
    Ok(guest.host.emit_event(value.read_from(&guest.instance.memory)?))
}

fn has_been_subscribed(guest: &mut Guest) -> ImportResult<u32> {
    Ok(guest.host.has_been_subscribed().into())
}

fn revoke_subscriptions(guest: &mut Guest) -> ImportResult<()> {
    charge_message(guest, "revoke_subscriptions", 0)?;
    guest.host.revoke_subscriptions();
    Ok(())
}

fn take_result(guest: &mut Guest, handle: Handle, destination: Span) -> ImportResult<i32> {
    let Some(result) = guest.host.take_result(handle)? else { return Ok(NO_VALUE) };
    let buffer = &mut guest.instance.buffer;
    match result {
        HandleResult::Outcome(CallOutcome::Replied(value)) => set_buffer(buffer, &[0], &value),
        HandleResult::Outcome(CallOutcome::Rejected(rejection)) => {
            set_buffer(buffer, &[1, rejection.reason as u8], rejection.message.as_bytes());
        }
        HandleResult::Outcome(CallOutcome::Failed(failure)) => {
            set_buffer(buffer, &[2, failure.reason as u8, failure.has_committed.into()], failure.message.as_bytes());
        }
        HandleResult::Refused(refusal) => set_buffer(buffer, &[3, refusal as u8], &[]),
        HandleResult::Ready => set_buffer(buffer, &[4], &[]),
    }
    guest.return_buffer(destination)
}

fn drop_handle(guest: &mut Guest, handle: Handle) -> ImportResult<()> {
    Ok(guest.host.drop_handle(handle)?)
}

fn request_end(guest: &mut Guest, end: RequestedEnd) -> ImportResult<()> {
    match guest.requested_end.replace(end) {
        None => Ok(()),
        Some(_) => Err(create_trap("reply or suspend was called twice in one transaction")),
    }
}

fn suspend(guest: &mut Guest, handles_address: u32, handle_count: u32, mode: u32) -> ImportResult<()> {
    guest.require_update("suspend")?;
    check_limit("the number of awaited handles", handle_count as usize, MAX_WAIT_HANDLES)?;
    guest.fuel.charge_cost(u64::from(handle_count) * fuel::WAIT_HANDLE)?;
    if handle_count == 0 {
        return Err(create_trap("the invocation suspended without waiting for anything"));
    }
    if !guest.instance.can_resume {
        return Err(create_trap("the invocation suspended, but the module does not export ssc_resume"));
    }
    let mode = match mode {
        0 => WaitMode::All,
        1 => WaitMode::Any,
        _ => return Err(create_trap(format!("suspend got the unknown mode {mode}"))),
    };
    let encoded = Span::new(handles_address, 4 * handle_count).read_from(&guest.instance.memory)?;
    guest.instance.handles = encoded.as_chunks().0.iter().copied().map(Handle::from_le_bytes).collect();
    request_end(guest, RequestedEnd::Suspend { mode })
}

fn reply(guest: &mut Guest, value: Span, is_error: u32) -> ImportResult<()> {
    check_limit("the reply size in bytes", value.length as usize, MAX_PAYLOAD_BYTES)?;
    guest.fuel.charge_cost(fuel::compute_store_cost(value.length as usize))?;
    guest.instance.reply = Bytes::copy_from_slice(value.read_from(&guest.instance.memory)?);
    request_end(guest, RequestedEnd::Reply { is_error: is_error != 0 })
}

fn reply_with_call(guest: &mut Guest, prefix: Span, handle: Handle) -> ImportResult<()> {
    guest.require_update("reply_with_call")?;
    check_limit("the size in bytes of the value of a tail call", prefix.length as usize, MAX_REPLY_PREFIX_BYTES)?;
    if prefix.length == 0 {
        return Err(create_trap("reply_with_call got an empty prefix, so an error of the call would be the reply"));
    }
    guest.fuel.charge_cost(fuel::compute_store_cost(prefix.length as usize))?;
    guest.instance.reply = Bytes::copy_from_slice(prefix.read_from(&guest.instance.memory)?);
    request_end(guest, RequestedEnd::TailCall { handle })
}

/// Returns the text in `span` with invalid UTF-8 replaced, truncated to [`MAX_MESSAGE_BYTES`].
fn read_message(guest: &Guest, span: Span) -> ImportResult<String> {
    let span = Span::new(span.address, span.length.min(MAX_MESSAGE_BYTES as u32));
    let mut message = String::from_utf8_lossy(span.read_from(&guest.instance.memory)?).into_owned();
    message.truncate(message.floor_char_boundary(MAX_MESSAGE_BYTES));
    Ok(message)
}

fn log(guest: &mut Guest, message: Span) -> ImportResult<()> {
    let message = read_message(guest, message)?;
    guest.fuel.charge_cost(fuel::LOOKUP + fuel::compute_store_cost(message.len()))?;
    guest.host.write_log(&message);
    Ok(())
}

fn abort(guest: &mut Guest, message: Span) -> ImportResult<()> {
    Err(create_trap(read_message(guest, message)?))
}

fn set_buffer(buffer: &mut Vec<u8>, prefix: &[u8], content: &[u8]) {
    buffer.clear();
    buffer.extend_from_slice(prefix);
    buffer.extend_from_slice(content);
}
