//! The imports for signals and external calls.
//!
//! The number of pending signals of a name is an entry in the storage of the service. So it commits with its transaction,
//! counts against the storage limits, and is part of moves and exports. The host only wakes the waiters.

use ssc_types::{MAX_EXTERNAL_PAYLOAD_BYTES, Refusal};

use super::{ImportResult, charge_message, encode_handle, parse_name};
use crate::guest::{Guest, Span};
use crate::{MAX_SIGNAL_NAME_BYTES, SIGNAL_KEY_PREFIX, fuel};

/// The first byte of an unsigned CBOR integer of 8 bytes.
const COUNT_HEAD: u8 = 0x1b;

/// The storage entry of one signal name.
struct SignalEntry {
    key: Vec<u8>,
    count: u64,
}

impl SignalEntry {
    /// Returns `None` if `name` is invalid. A value that the guest has written in another format counts as 0.
    fn read(guest: &mut Guest, name: Span) -> ImportResult<Option<Self>> {
        if !(1..=MAX_SIGNAL_NAME_BYTES).contains(&(name.length as usize)) {
            return Ok(None);
        }
        guest.fuel.charge_cost(fuel::STORAGE_READ + fuel::compute_store_cost(name.length as usize))?;
        let key = [SIGNAL_KEY_PREFIX, name.read_from(&guest.instance.memory)?].concat();
        let value = guest.host.get_value(&key)?;
        let value = value.as_deref().unwrap_or_default();
        guest.fuel.charge_cost(fuel::compute_copy_cost(value.len()))?;
        let count = value.strip_prefix(&[COUNT_HEAD]).and_then(|bytes| bytes.try_into().ok());
        Ok(Some(Self { count: count.map_or(0, u64::from_be_bytes), key }))
    }

    fn get_name(&self) -> &[u8] {
        &self.key[SIGNAL_KEY_PREFIX.len()..]
    }

    fn write_count(&self, guest: &mut Guest, count: u64) -> ImportResult<()> {
        let mut value = [COUNT_HEAD; 9];
        value[1..].copy_from_slice(&count.to_be_bytes());
        guest.fuel.charge_cost(fuel::STORAGE_WRITE + fuel::compute_store_cost(self.key.len() + value.len()))?;
        match count {
            0 => guest.host.delete_value(&self.key)?,
            _ => guest.host.put_value(&self.key, &value)?,
        };
        Ok(())
    }
}

pub(super) fn send_signal(guest: &mut Guest, name: Span) -> ImportResult<i32> {
    charge_message(guest, "send_signal", 0)?;
    let Some(entry) = SignalEntry::read(guest, name)? else {
        return Ok(encode_handle(guest, "send_signal", &[name], Err(Refusal::InvalidName)));
    };
    entry.write_count(guest, entry.count.saturating_add(1))?;
    guest.host.wake_signal_waiters(entry.get_name());
    Ok(0)
}

pub(super) fn take_signal(guest: &mut Guest, name: Span) -> ImportResult<u32> {
    guest.require_update("take_signal")?;
    let Some(entry) = SignalEntry::read(guest, name)?.filter(|entry| entry.count > 0) else { return Ok(0) };
    entry.write_count(guest, entry.count - 1).map(|()| 1)
}

pub(super) fn wait_for_signal(guest: &mut Guest, name: Span, timeout_ms: u64) -> ImportResult<i32> {
    charge_message(guest, "wait_for_signal", 0)?;
    let result = match SignalEntry::read(guest, name)? {
        Some(entry) => guest.host.wait_for_signal(entry.get_name(), entry.count > 0, timeout_ms),
        None => Err(Refusal::InvalidName),
    };
    Ok(encode_handle(guest, "wait_for_signal", &[name], result))
}

pub(super) fn call_external(guest: &mut Guest, endpoint: Span, request: Span, timeout_ms: u64) -> ImportResult<i32> {
    charge_message(guest, "call_external", request.length)?;
    let result = match parse_name(guest, endpoint)? {
        _ if request.length as usize > MAX_EXTERNAL_PAYLOAD_BYTES => Err(Refusal::ArgumentTooLarge),
        Some(endpoint) => guest.host.call_external(endpoint, request.read_from(&guest.instance.memory)?, timeout_ms),
        None => Err(Refusal::InvalidName),
    };
    Ok(encode_handle(guest, "call_external", &[endpoint], result))
}
