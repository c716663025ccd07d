//! Timers that run a method of their service: setting, cancelling and starting them.
//!
//! A timer has a record in [`Table::MethodTimer`] until it starts, and one in [`Table::Timer`] until it is due and
//! becomes a task. It is cancelled by a name that the service chooses, because a [`TimerKey`] changes in an import.

use std::collections::BTreeMap;

use ssc_types::{Bytes, MethodName, StateEntry, StateError, StateRead, Timestamp, codec};

use crate::scheduler::schedule::Schedule;
use crate::scheduler::task::compute_task_bytes;
use crate::scheduler::waits::TimerKey;
use crate::state::keys::{Key, Table, build_record_error, join_key, read_record, read_required};
use crate::state::lineage::Lineage;

/// An upper bound of the size of a stored [`crate::scheduler::task::Task::Timer`].
pub const TIMER_TASK_BYTES: u64 = 32;

/// A schedule starts with the bytes 0 and 1 instead.
const LINEAGE_PREFIX: [u8; 2] = [0, 2];
const UNCHECKED_PREFIX: [u8; 2] = [0, 3];
/// No fuel covers the read of a replaced timer, so the lineage of a larger one counts as unknown.
const MAX_LINEAGE_READ_BYTES: u64 = 4 << 10;

/// The call that a timer makes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MethodTimer {
    pub method: MethodName,
    pub argument: Bytes,
    /// Empty if the timer cannot be cancelled.
    pub name: Bytes,
    /// Present if the timer recurs or has retries. It then has a name.
    pub schedule: Option<Box<Schedule>>,
    /// See [`TimerEffects::set_lineage`].
    pub lineage: Lineage,
    /// Whether it needed a withdrawn module that an export has omitted. Only an import sets it.
    pub is_unchecked: bool,
}

impl MethodTimer {
    pub fn new(name: &[u8], method: MethodName, argument: &[u8]) -> Self {
        let [argument, name] = [argument, name].map(Bytes::copy_from_slice);
        Self { method, argument, name, schedule: None, lineage: Lineage::default(), is_unchecked: false }
    }

    /// Decodes a record of [`Table::MethodTimer`]: the method and the argument, followed by the bytes of the name. A schedule
    /// precedes them after the byte 0, which is the length of no method name. A lineage precedes that after [`LINEAGE_PREFIX`].
    /// [`UNCHECKED_PREFIX`] precedes all.
    pub fn decode(key: &[u8], value: &[u8]) -> Result<Self, StateError> {
        let build_error = |error| build_record_error(key, error);
        let (is_unchecked, value) = value.strip_prefix(&UNCHECKED_PREFIX).map_or((false, value), |value| (true, value));
        let (lineage, value) = match value.strip_prefix(&LINEAGE_PREFIX) {
            Some(value) => postcard::take_from_bytes(value).map_err(build_error)?,
            None => (Lineage::default(), value),
        };
        let (schedule, value) = match value.strip_prefix(&[0]) {
            Some(value) => postcard::take_from_bytes(value).map_err(build_error)?,
            None => (None, value),
        };
        let ((method, argument), name) = postcard::take_from_bytes(value).map_err(build_error)?;
        Ok(Self { method, argument, name: Bytes::copy_from_slice(name), schedule, lineage, is_unchecked })
    }

    pub fn encode(&self) -> Bytes {
        let mut value = Vec::with_capacity(self.method.as_str().len() + self.argument.len() + self.name.len() + 4);
        if self.is_unchecked {
            value.extend_from_slice(&UNCHECKED_PREFIX);
        }
        if self.lineage != Lineage::default() {
            codec::encode_into(&(LINEAGE_PREFIX, self.lineage), &mut value);
        }
        if self.schedule.is_some() {
            codec::encode_into(&(0u8, &self.schedule), &mut value);
        }
        codec::encode_into(&(&self.method, &self.argument), &mut value);
        value.extend_from_slice(&self.name);
        value.into()
    }

    /// Takes over the progress of `previous` and returns `true`, if both recur in the same way.
    fn continue_timer(&mut self, previous: &Self) -> bool {
        self.lineage = previous.lineage;
        let schedules = self.schedule.as_mut().zip(previous.schedule.as_ref());
        schedules.is_some_and(|(schedule, previous)| schedule.continue_schedule(previous))
    }

    /// Returns its record in [`Table::TimerName`], if it has a name.
    pub fn build_name_record(&self, service_id: u64, key: TimerKey) -> Option<(Key, Bytes)> {
        (!self.name.is_empty())
            .then(|| (build_name_key(service_id, &self.name), codec::encode(&(key, self.measure_size()))))
    }

    /// Returns the bytes that it counts against quotas.
    pub fn measure_size(&self) -> u64 {
        let schedule_bytes = self.schedule.as_ref().map_or(0, |schedule| schedule.measure_size());
        compute_task_bytes(self.argument.len() + 2 * self.name.len() + schedule_bytes).into()
    }

    /// Returns its entry in an export at the block time `time`. No export has invocations, so a current run counts as failed.
    pub fn export_entry(self, mut due_time: Timestamp, time: Timestamp) -> Option<StateEntry> {
        let Self { method, argument, name, schedule, lineage: _, is_unchecked: _ } = self;
        Some(match schedule {
            None if name.is_empty() => StateEntry::Timer { due_time, method, argument },
            None => StateEntry::NamedTimer { due_time, method, argument, name },
            Some(mut schedule) => {
                if schedule.run_key.is_some() {
                    due_time = time.add_ms(schedule.finish_run(true, time)?);
                }
                StateEntry::ScheduledTimer { due_time, method, argument, name, schedule: codec::encode(&schedule) }
            }
        })
    }
}

pub fn build_name_key(service_id: u64, name: &[u8]) -> Key {
    join_key(&Table::TimerName.build_key(&[service_id]), name)
}

/// Returns the pending timer `name` and its key.
pub fn find_named_timer(
    state: &impl StateRead,
    service_id: u64,
    name: &[u8],
) -> Result<Option<(TimerKey, MethodTimer)>, StateError> {
    let Some((key, _)) = read_record::<(TimerKey, u64)>(state, &build_name_key(service_id, name))? else {
        return Ok(None);
    };
    let method_key = key.build_method_key(service_id);
    Ok(Some((key, MethodTimer::decode(&method_key, &read_required(state, &method_key)?)?)))
}

#[derive(Debug)]
pub struct CancelledTimer {
    pub key: TimerKey,
    /// Whether it has become a task.
    pub is_queued: bool,
    /// See [`MethodTimer::measure_size`].
    bytes: u64,
}

/// The timers that a transaction has set and cancelled.
#[derive(Debug, Default)]
pub struct TimerEffects {
    pub unnamed: Vec<(TimerKey, MethodTimer)>,
    pub named: BTreeMap<Bytes, (TimerKey, MethodTimer)>,
    /// Stored timers that keep their key, and get another call or other retries.
    pub continued: BTreeMap<Bytes, (TimerKey, MethodTimer)>,
    /// Stored timers, by their key in [`Table::TimerName`].
    pub cancelled: BTreeMap<Key, CancelledTimer>,
    pub growth_bytes: i64,
    /// The size of the stored timers that were read to compare their schedules.
    pub read_bytes: u64,
}

impl TimerEffects {
    pub fn is_empty(&self) -> bool {
        self.unnamed.is_empty() && self.named.is_empty() && self.continued.is_empty() && self.cancelled.is_empty()
    }

    /// Returns by how much a commit changes the number of timers.
    pub fn get_count_change(&self) -> i64 {
        (self.unnamed.len() + self.named.len()) as i64 - self.cancelled.len() as i64
    }

    /// Iterates over the keys in [`Table::MethodTimer`] that a commit deletes or overwrites.
    pub fn iter_deleted_keys(&self, service_id: u64) -> impl Iterator<Item = Key> {
        let keys = self.cancelled.values().map(|timer| timer.key).chain(self.continued.values().map(|(key, _)| *key));
        keys.map(move |key| key.build_method_key(service_id))
    }

    /// Returns the number of cancelled timers that have become tasks.
    pub fn count_cancelled_tasks(&self) -> usize {
        self.cancelled.values().filter(|timer| timer.is_queued).count()
    }

    pub fn iter_new_timers(&self) -> impl Iterator<Item = &MethodTimer> {
        self.unnamed.iter().chain(self.named.values()).chain(self.continued.values()).map(|(_, timer)| timer)
    }

    pub fn iter_new_keys(&mut self) -> impl Iterator<Item = &mut TimerKey> {
        self.unnamed.iter_mut().chain(self.named.values_mut()).map(|(key, _)| key)
    }

    /// Gives the timers the `lineage` of their transaction. One that continues or replaces a stored timer of another lineage gets none.
    pub fn set_lineage(&mut self, state: &impl StateRead, service_id: u64, lineage: Lineage) -> Result<(), StateError> {
        self.unnamed.iter_mut().chain(self.named.values_mut()).for_each(|(_, timer)| timer.lineage = lineage);
        for (_, timer) in self.continued.values_mut().filter(|(_, timer)| timer.lineage != lineage) {
            timer.lineage = Lineage::default();
        }
        for (_, timer) in self.named.values_mut().filter(|_| lineage != Lineage::default()) {
            let Some(replaced) = self.cancelled.get(&build_name_key(service_id, &timer.name)) else { continue };
            let key = replaced.key.build_method_key(service_id);
            let record = if replaced.bytes <= MAX_LINEAGE_READ_BYTES { state.get(&key)? } else { None };
            let stored = record.map(|record| MethodTimer::decode(&key, &record)).transpose()?;
            if stored.is_none_or(|stored| stored.lineage != lineage) {
                timer.lineage = Lineage::default();
            }
        }
        Ok(())
    }

    /// Adds `timer`, whose name no pending timer has.
    pub fn add_timer(&mut self, key: TimerKey, timer: MethodTimer) {
        self.growth_bytes += timer.measure_size() as i64;
        if timer.name.is_empty() {
            self.unnamed.push((key, timer));
        } else {
            self.named.insert(timer.name.clone(), (key, timer));
        }
    }

    /// Lets `timer` continue the pending timer of its name, with its due time and its current run, if both recur in the
    /// same way. Otherwise returns `timer`.
    pub fn continue_timer(
        &mut self,
        state: &impl StateRead,
        service_id: u64,
        mut timer: MethodTimer,
    ) -> Result<Option<MethodTimer>, StateError> {
        let name = timer.name.clone();
        if let Some((_, pending)) = self.named.get_mut(&name).or(self.continued.get_mut(&name)) {
            if !timer.continue_timer(pending) {
                return Ok(Some(timer));
            }
            self.growth_bytes += timer.measure_size() as i64 - pending.measure_size() as i64;
            *pending = timer;
            return Ok(None);
        }
        if self.cancelled.contains_key(&build_name_key(service_id, &name)) {
            return Ok(Some(timer));
        }
        let Some((key, stored)) = find_named_timer(state, service_id, &name)? else { return Ok(Some(timer)) };
        self.read_bytes += stored.measure_size();
        if !timer.continue_timer(&stored) {
            return Ok(Some(timer));
        }
        // The commit of an equal timer can still remove its lineage.
        if timer != stored || stored.lineage != Lineage::default() {
            self.growth_bytes += timer.measure_size() as i64 - stored.measure_size() as i64;
            self.continued.insert(name, (key, timer));
        }
        Ok(None)
    }

    /// Returns whether the timer `name` was pending.
    pub fn cancel_timer(&mut self, state: &impl StateRead, service_id: u64, name: &[u8]) -> Result<bool, StateError> {
        if let Some((_, timer)) = self.named.remove(name) {
            self.growth_bytes -= timer.measure_size() as i64;
            return Ok(true);
        }
        let name_key = build_name_key(service_id, name);
        if self.cancelled.contains_key(&name_key) {
            return Ok(false);
        }
        let Some((key, bytes)) = read_record::<(TimerKey, u64)>(state, &name_key)? else { return Ok(false) };
        let is_queued = state.get(&key.build_key())?.is_none();
        self.cancelled.insert(name_key, CancelledTimer { key, is_queued, bytes });
        self.growth_bytes -= self.continued.remove(name).map_or(bytes, |(_, timer)| timer.measure_size()) as i64;
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn record_without_a_name_has_the_layout_of_version_1() {
        let timer = MethodTimer::decode(&[], b"\x03run\x01\x80").unwrap();
        assert_eq!((timer.method.as_str(), &timer.argument[..], timer.measure_size()), ("run", &b"\x80"[..], 257));
        assert!(timer.name.is_empty());
    }
}
