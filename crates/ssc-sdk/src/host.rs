//! The imports of the guest ABI, behind safe functions.

use std::borrow::Cow;
use std::mem::MaybeUninit;

/// Stack space for a value that is decoded at once. It needs no allocation, and no zeroing for a continuation.
///
/// A function that has one must not be inlined, or it would enlarge each frame of a recursive caller.
pub type InputBuffer = MaybeUninit<[u8; 1280]>;

/// Like [`InputBuffer`], for an encoding that the host copies at once.
pub type OutputBuffer = MaybeUninit<[u8; 2048]>;

/// The first allocation for a value of unknown length. A longer value costs a second host call.
const INITIAL_CAPACITY: usize = 128;

macro_rules! declare_imports {
    ($(fn $name:ident($($parameter:ident: $parameter_type:ty),*) $(-> $result:ty)?;)*) => {
        #[cfg(target_arch = "wasm32")]
        mod import {
            use super::{Destination, Source};

            #[link(wasm_import_module = "ssc")]
            unsafe extern "C" {
                $(pub fn $name($($parameter: $parameter_type),*) $(-> $result)?;)*
            }
        }

        #[cfg(not(target_arch = "wasm32"))]
        #[expect(clippy::too_many_arguments, reason = "the ABI passes each slice as two arguments")]
        mod import {
            use super::{Destination, Source};

            $(pub unsafe fn $name($(_: $parameter_type),*) $(-> $result)? {
                panic!(concat!("the host function ", stringify!($name), " exists only in a deployed wasm32 module"))
            })*
        }
    };
}

type Source = *const u8;
type Destination = *mut u8;

declare_imports! {
    fn get_argument(destination: Destination, capacity: usize) -> i32;
    fn get_caller(destination: Destination, capacity: usize) -> i32;
    fn get_device(destination: Destination, capacity: usize) -> i32;
    fn get_method(destination: Destination, capacity: usize) -> i32;
    fn get_service_name(destination: Destination, capacity: usize) -> i32;
    fn get_time_ms() -> i64;
    fn get_block_time_ms() -> i64;
    fn get_one_way_failure_count() -> i64;
    fn copy_result(destination: Destination);
    fn storage_get(key: Source, key_length: usize, destination: Destination, capacity: usize) -> i32;
    fn storage_put(key: Source, key_length: usize, value: Source, value_length: usize);
    fn storage_delete(key: Source, key_length: usize);
    fn storage_delete_range(start: Source, start_length: usize, end: Source, end_length: usize);
    fn storage_scan(
        start: Source, start_length: usize, end: Source, end_length: usize, max_count: u32, is_reverse: u32,
        destination: Destination, capacity: usize
    ) -> i32;
    fn call(
        service: Source, service_length: usize, method: Source, method_length: usize, argument: Source,
        argument_length: usize, flags: u32, start_deadline_ms: i64
    ) -> i32;
    fn get_credit(service: Source, service_length: usize) -> u32;
    fn wait_for_credit(service: Source, service_length: usize, argument_bytes: usize, timeout_ms: i64) -> i32;
    fn sleep(duration_ms: i64) -> i32;
    fn set_timer(method: Source, method_length: usize, argument: Source, argument_length: usize, delay_ms: i64) -> i32;
    fn set_named_timer(
        name: Source, name_length: usize, method: Source, method_length: usize, argument: Source,
        argument_length: usize, delay_ms: i64
    ) -> i32;
    fn set_scheduled_timer(
        name: Source, name_length: usize, method: Source, method_length: usize, argument: Source,
        argument_length: usize, schedule: Source, schedule_length: usize, delay_ms: i64
    ) -> i32;
    fn cancel_timer(name: Source, name_length: usize) -> u32;
    fn send_signal(name: Source, name_length: usize) -> i32;
    fn take_signal(name: Source, name_length: usize) -> u32;
    fn wait_for_signal(name: Source, name_length: usize, timeout_ms: i64) -> i32;
    fn call_external(endpoint: Source, endpoint_length: usize, request: Source, length: usize, timeout_ms: i64) -> i32;
    fn draw_random_bytes() -> i32;
    fn discard_refusal();
    fn emit_event(value: Source, length: usize) -> i64;
    fn purge_events(end_index: i64);
    fn has_been_subscribed() -> u32;
    fn revoke_subscriptions();
    fn take_result(handle: u32, destination: Destination, capacity: usize) -> i32;
    fn drop_handle(handle: u32);
    fn suspend(handles: *const u32, count: usize, mode: u32);
    fn reply(value: Source, length: usize, is_error: u32);
    fn reply_with_call(prefix: Source, length: usize, handle: u32);
    fn verify_signature(
        key: Source, key_length: usize, message: Source, message_length: usize, signature: Source,
        signature_length: usize, algorithm: u32
    ) -> i32;
    fn log(message: Source, length: usize);
    fn abort(message: Source, length: usize);
}

/// The condition on which a suspended invocation resumes.
#[derive(Clone, Copy)]
pub enum ResumeMode {
    AllReady = 0,
    AnyReady = 1,
}

/// Returns the value of an import that takes `(destination, capacity)`, or `None` if it returns a negative length.
///
/// # Safety
///
/// `fetch` returns the length of the value, and writes the whole value to `destination` if it fits.
#[inline]
unsafe fn read_value(capacity: usize, fetch: impl FnOnce(Destination, usize) -> i32) -> Option<Vec<u8>> {
    let mut value = Vec::with_capacity(capacity);
    let length = usize::try_from(fetch(value.as_mut_ptr(), capacity)).ok()?;
    if length > capacity {
        drop(value);
        // SAFETY: the value has not fit, so it is pending.
        return Some(unsafe { copy_pending_value(length) });
    }
    // SAFETY: `fetch` has initialized `length` bytes.
    unsafe { value.set_len(length) };
    Some(value)
}

/// Like [`read_value`], but borrows a value that fits into `buffer`.
///
/// # Safety
///
/// As for [`read_value`].
#[inline(always)]
unsafe fn borrow_value(
    buffer: &mut InputBuffer,
    fetch: impl FnOnce(Destination, usize) -> i32,
) -> Option<Cow<'_, [u8]>> {
    let length = usize::try_from(fetch(buffer.as_mut_ptr().cast(), size_of::<InputBuffer>())).ok()?;
    // SAFETY: `fetch` has initialized `length` bytes of `buffer`, or the value is pending.
    Some(unsafe {
        if length <= size_of::<InputBuffer>() {
            Cow::Borrowed(std::slice::from_raw_parts(buffer.as_ptr().cast(), length))
        } else {
            Cow::Owned(copy_pending_value(length))
        }
    })
}

/// # Safety
///
/// The host has a pending value of `length` bytes.
#[inline(never)]
unsafe fn copy_pending_value(length: usize) -> Vec<u8> {
    let mut value = Vec::with_capacity(length);
    // SAFETY: the allocation has `length` bytes, which the import initializes.
    unsafe {
        import::copy_result(value.as_mut_ptr());
        value.set_len(length);
    }
    value
}

/// The ABI passes times as `i64`.
fn saturate_ms(time_ms: u64) -> i64 {
    i64::try_from(time_ms).unwrap_or(i64::MAX)
}

/// Returns the CBOR argument of the invocation.
#[inline]
pub fn get_argument(buffer: &mut InputBuffer) -> Cow<'_, [u8]> {
    // SAFETY: the import follows the protocol of `read_value`.
    unsafe { borrow_value(buffer, |buffer, capacity| import::get_argument(buffer, capacity)) }.unwrap_or_default()
}

#[inline]
pub fn get_caller(buffer: &mut InputBuffer) -> Cow<'_, [u8]> {
    // SAFETY: the import follows the protocol of `read_value`.
    unsafe { borrow_value(buffer, |buffer, capacity| import::get_caller(buffer, capacity)) }.unwrap_or_default()
}

pub fn get_device() -> Option<Vec<u8>> {
    // SAFETY: the import follows the protocol of `read_value`.
    unsafe { read_value(32, |buffer, capacity| import::get_device(buffer, capacity)) }
}

pub fn get_method() -> Vec<u8> {
    // SAFETY: the import follows the protocol of `read_value`.
    unsafe { read_value(64, |buffer, capacity| import::get_method(buffer, capacity)) }.unwrap_or_default()
}

pub fn emit_event(value: &[u8]) -> u64 {
    // SAFETY: the import only reads `value`.
    unsafe { import::emit_event(value.as_ptr(), value.len()) as u64 }
}

pub fn has_been_subscribed() -> bool {
    // SAFETY: the import accesses no memory.
    unsafe { import::has_been_subscribed() != 0 }
}

pub fn revoke_subscriptions() {
    // SAFETY: the import accesses no memory.
    unsafe { import::revoke_subscriptions() }
}

pub fn get_service_name() -> Vec<u8> {
    // SAFETY: the import follows the protocol of `read_value`.
    unsafe { read_value(32, |buffer, capacity| import::get_service_name(buffer, capacity)) }.unwrap_or_default()
}

pub fn get_block_time_ms() -> u64 {
    // SAFETY: the import accesses no memory.
    unsafe { import::get_block_time_ms() as u64 }
}

pub fn get_time_ms() -> u64 {
    // SAFETY: the import accesses no memory.
    unsafe { import::get_time_ms() as u64 }
}

#[inline]
pub fn get_value<'a>(key: &[u8], buffer: &'a mut InputBuffer) -> Option<Cow<'a, [u8]>> {
    // SAFETY: the import reads `key` and follows the protocol of `read_value`.
    unsafe { borrow_value(buffer, |buffer, capacity| import::storage_get(key.as_ptr(), key.len(), buffer, capacity)) }
}

pub fn has_value(key: &[u8]) -> bool {
    // SAFETY: the import reads `key`, and writes nothing because the capacity is 0.
    unsafe { import::storage_get(key.as_ptr(), key.len(), std::ptr::dangling_mut(), 0) >= 0 }
}

pub fn put_value(key: &[u8], value: &[u8]) {
    // SAFETY: the import only reads the two slices.
    unsafe { import::storage_put(key.as_ptr(), key.len(), value.as_ptr(), value.len()) }
}

pub fn delete_value(key: &[u8]) {
    // SAFETY: the import only reads `key`.
    unsafe { import::storage_delete(key.as_ptr(), key.len()) }
}

pub fn delete_range(start: &[u8], end: &[u8]) {
    // SAFETY: the import only reads the two slices.
    unsafe { import::storage_delete_range(start.as_ptr(), start.len(), end.as_ptr(), end.len()) }
}

pub fn purge_events(end_index: u64) {
    // SAFETY: the import accesses no memory.
    unsafe { import::purge_events(end_index as i64) }
}

/// Returns entries with `start <= key < end`, each as key length, value length (both `u32le`), key and value.
pub fn scan_values(start: &[u8], end: &[u8], max_count: u32, is_reverse: bool) -> Vec<u8> {
    // SAFETY: the import reads the two slices and follows the protocol of `read_value`.
    unsafe {
        read_value(INITIAL_CAPACITY, |buffer, capacity| {
            let (start_length, end_length, is_reverse) = (start.len(), end.len(), u32::from(is_reverse));
            let (start, end) = (start.as_ptr(), end.as_ptr());
            import::storage_scan(start, start_length, end, end_length, max_count, is_reverse, buffer, capacity)
        })
    }
    .unwrap_or_default()
}

/// Returns a handle, or a negated refusal code. A `start_deadline_ms` of 0 means no deadline.
pub fn call(service: &str, method: &str, argument: &[u8], is_one_way: bool, start_deadline_ms: u64) -> i32 {
    // SAFETY: the import only reads the three slices.
    unsafe {
        import::call(
            service.as_ptr(),
            service.len(),
            method.as_ptr(),
            method.len(),
            argument.as_ptr(),
            argument.len(),
            is_one_way.into(),
            saturate_ms(start_deadline_ms),
        )
    }
}

pub fn get_one_way_failure_count() -> u64 {
    // SAFETY: the import accesses no memory.
    unsafe { import::get_one_way_failure_count() as u64 }
}

pub fn get_credit(service: &str) -> u32 {
    // SAFETY: the import only reads `service`.
    unsafe { import::get_credit(service.as_ptr(), service.len()) }
}

pub fn wait_for_credit(service: &str, argument_bytes: usize, timeout_ms: u64) -> i32 {
    // SAFETY: the import only reads `service`.
    unsafe { import::wait_for_credit(service.as_ptr(), service.len(), argument_bytes, saturate_ms(timeout_ms)) }
}

pub fn sleep(duration_ms: u64) -> i32 {
    // SAFETY: the import accesses no memory.
    unsafe { import::sleep(saturate_ms(duration_ms)) }
}

pub fn set_timer(method: &str, argument: &[u8], delay_ms: u64) -> i32 {
    // SAFETY: the import only reads the two slices.
    unsafe {
        import::set_timer(method.as_ptr(), method.len(), argument.as_ptr(), argument.len(), saturate_ms(delay_ms))
    }
}

pub fn set_named_timer(name: &str, method: &str, argument: &[u8], delay_ms: u64) -> i32 {
    // SAFETY: the import only reads the three slices.
    unsafe {
        import::set_named_timer(
            name.as_ptr(),
            name.len(),
            method.as_ptr(),
            method.len(),
            argument.as_ptr(),
            argument.len(),
            saturate_ms(delay_ms),
        )
    }
}

pub fn set_scheduled_timer(name: &str, method: &str, argument: &[u8], schedule: &[u8], delay_ms: u64) -> i32 {
    // SAFETY: the import only reads the four slices.
    unsafe {
        import::set_scheduled_timer(
            name.as_ptr(),
            name.len(),
            method.as_ptr(),
            method.len(),
            argument.as_ptr(),
            argument.len(),
            schedule.as_ptr(),
            schedule.len(),
            saturate_ms(delay_ms),
        )
    }
}

pub fn cancel_timer(name: &str) -> bool {
    // SAFETY: the import only reads `name`.
    unsafe { import::cancel_timer(name.as_ptr(), name.len()) != 0 }
}

pub fn send_signal(name: &str) -> i32 {
    // SAFETY: the import only reads `name`.
    unsafe { import::send_signal(name.as_ptr(), name.len()) }
}

pub fn take_signal(name: &str) -> bool {
    // SAFETY: the import only reads `name`.
    unsafe { import::take_signal(name.as_ptr(), name.len()) != 0 }
}

pub fn wait_for_signal(name: &str, timeout_ms: u64) -> i32 {
    // SAFETY: the import only reads `name`.
    unsafe { import::wait_for_signal(name.as_ptr(), name.len(), saturate_ms(timeout_ms)) }
}

pub fn call_external(endpoint: &str, request: &[u8], timeout_ms: u64) -> i32 {
    // SAFETY: the import only reads the two slices.
    unsafe {
        import::call_external(
            endpoint.as_ptr(),
            endpoint.len(),
            request.as_ptr(),
            request.len(),
            saturate_ms(timeout_ms),
        )
    }
}

pub fn draw_random_bytes() -> i32 {
    // SAFETY: the import accesses no memory.
    unsafe { import::draw_random_bytes() }
}

pub fn discard_refusal() {
    // SAFETY: the import accesses no memory.
    unsafe { import::discard_refusal() }
}

/// Returns the encoded result of `handle` and closes it, or `None` if it is not ready.
pub fn take_result(handle: u32, buffer: &mut InputBuffer) -> Option<Cow<'_, [u8]>> {
    // SAFETY: the import follows the protocol of `read_value`.
    unsafe { borrow_value(buffer, |buffer, capacity| import::take_result(handle, buffer, capacity)) }
}

pub fn drop_handle(handle: u32) {
    // SAFETY: the import accesses no memory.
    unsafe { import::drop_handle(handle) }
}

pub fn suspend(handles: &[u32], mode: ResumeMode) {
    // SAFETY: the import only reads `handles`.
    unsafe { import::suspend(handles.as_ptr(), handles.len(), mode as u32) }
}

pub fn reply(value: &[u8], is_error: bool) {
    // SAFETY: the import only reads `value`.
    unsafe { import::reply(value.as_ptr(), value.len(), is_error.into()) }
}

pub fn reply_with_call(prefix: &[u8], handle: u32) {
    // SAFETY: the import only reads `prefix`.
    unsafe { import::reply_with_call(prefix.as_ptr(), prefix.len(), handle) }
}

/// Returns 1 for a valid signature, 0 for an invalid one and -1 for an invalid key.
pub fn verify_signature(algorithm: u32, key: &[u8], message: &[u8], signature: &[u8]) -> i32 {
    // SAFETY: the import only reads the three slices.
    unsafe {
        import::verify_signature(
            key.as_ptr(),
            key.len(),
            message.as_ptr(),
            message.len(),
            signature.as_ptr(),
            signature.len(),
            algorithm,
        )
    }
}

pub fn write_log(message: &str) {
    // SAFETY: the import only reads `message`.
    unsafe { import::log(message.as_ptr(), message.len()) }
}

/// Fails the invocation with `message`.
#[cold]
pub fn abort(message: &str) -> ! {
    // SAFETY: the import only reads `message`.
    unsafe { import::abort(message.as_ptr(), message.len()) };
    std::process::abort()
}
