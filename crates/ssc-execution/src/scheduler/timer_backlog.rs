//! Lets the due timers and sleeps of a service overtake a backlog of other services.
//!
//! [`Table::Timer`] has one order for the whole group. While more timers are due than a block fires, it also searches the
//! newest due ones, and a window that advances through the backlog faster than that drains. In each, the services with
//! the fewest timers fire first. The services that have timers also take turns, in which each fires an equal share of its first ones.
//!
//! **Invariant:** no timer or sleep overtakes one of its own service, except a sleep whose end resumes no invocation.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use ssc_store::StateTree;
use ssc_types::{Direction, StateError, StateRead, StateWrite, Timestamp};

use super::waits::{Timer, TimerKey};
use crate::state::keys::{Table, decode_record, read_key_number, read_record, scan_records};

/// The numbers of timers that a block examines in the advancing window, and among the newest ones.
const WINDOW_TIMER_COUNT: usize = 16_384;
const NEWEST_TIMER_COUNT: usize = 2048;
/// The number of services that get a turn in one block.
const VISITED_SERVICE_COUNT: usize = 128;
/// A service with this many queued timers that have overtaken the backlog gets no further ones.
const MAX_QUEUED_TIMER_COUNT: usize = 16;

/// Takes up to `max_count` timers out of the due order in each of the three searches, and returns them. No timer is before
/// `first_timer`, and `may_fire` holds for none after `time`.
pub fn take_overtaking_timers(
    tree: &mut StateTree,
    first_timer: TimerKey,
    time: Timestamp,
    mut may_fire: impl FnMut(TimerKey, &Timer) -> bool,
    max_count: usize,
) -> Result<Vec<(TimerKey, Timer)>, StateError> {
    let (cursor_key, end) = (Table::Clock.build_key(&[2]), TimerKey { due_time: time.add_ms(1), sequence: 0 });
    let mut cursor = read_record(tree, &cursor_key)?.unwrap_or(first_timer).max(first_timer);
    let mut taken_timers = Vec::new();
    let mut take_timers = |tree: &mut StateTree, timers: Vec<(TimerKey, Timer)>| {
        let due_timers = timers.into_iter().take_while(|(key, timer)| may_fire(*key, timer));
        taken_timers.extend(due_timers.inspect(|(key, timer)| timer.delete_records(tree, *key)));
    };
    for (direction, count) in [(Direction::Forward, WINDOW_TIMER_COUNT), (Direction::Reverse, NEWEST_TIMER_COUNT)] {
        let timers = read_timers(tree, cursor..end, direction, count)?;
        if let Some((key, _)) = timers.last().filter(|_| direction == Direction::Forward) {
            cursor = TimerKey { sequence: key.sequence + 1, ..*key };
            tree.put_record(&cursor_key, &cursor, false);
        }
        let mut budget = max_count;
        for (service_id, timers) in group_by_service(timers) {
            let Some(remaining_budget) = budget.checked_sub(timers.len()) else { break };
            budget = remaining_budget;
            if list_pending_keys(tree, service_id, first_timer..timers[0].0, 1)?.is_some_and(|keys| keys.is_empty()) {
                take_timers(tree, timers);
            }
        }
    }
    let service_ids = select_service_ids(tree, first_timer, VISITED_SERVICE_COUNT.min(max_count))?;
    for &service_id in &service_ids {
        let keys = list_pending_keys(tree, service_id, first_timer..end, max_count / service_ids.len())?;
        let read_timer = |key: TimerKey| Ok(read_record(tree, &key.build_key())?.map(|timer| (key, timer)));
        let timers = keys.into_iter().flatten().map(read_timer).map_while(Result::transpose);
        let timers = timers.collect::<Result<_, StateError>>()?;
        take_timers(tree, timers);
    }
    Ok(taken_timers)
}

/// Returns up to `max_count` services that have a timer or a sleep, and continues after them in the next block.
fn select_service_ids(tree: &mut StateTree, first_timer: TimerKey, max_count: usize) -> Result<Vec<u64>, StateError> {
    let cursor_key = Table::Clock.build_key(&[3]);
    let (start_id, mut service_ids) = (read_record(tree, &cursor_key)?.unwrap_or(0), Vec::new());
    for table in [Table::MethodTimer, Table::Sleep] {
        let mut next_id = start_id;
        for _ in 0..max_count {
            let mut found_id = None;
            // The keys before `first_timer` are mostly deleted.
            let start = table.build_key(&[next_id, first_timer.due_time.0, first_timer.sequence]);
            scan_records(tree, &start, &table.get_end_key(), |key, _| {
                found_id = Some(read_key_number(key, 0));
                Ok(false)
            })?;
            let Some(service_id) = found_id else { break };
            service_ids.push(service_id);
            next_id = service_id + 1;
        }
    }
    service_ids.sort_unstable();
    service_ids.dedup();
    service_ids.truncate(max_count);
    let next_id = service_ids.get(max_count - 1).map_or(0, |service_id| service_id + 1);
    if next_id != start_id {
        tree.put_record(&cursor_key, &next_id, false);
    }
    Ok(service_ids)
}

/// Returns the first or the last `count` timers in `range`, in their order.
fn read_timers(
    tree: &StateTree,
    range: Range<TimerKey>,
    direction: Direction,
    count: usize,
) -> Result<Vec<(TimerKey, Timer)>, StateError> {
    let mut timers = Vec::new();
    if !range.is_empty() {
        tree.scan(&range.start.build_key(), &range.end.build_key(), direction, &mut |key, value| {
            timers.push(decode_record(key, value).map(|timer| (TimerKey::from_key(key, 0), timer)));
            if timers.len() < count { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
    }
    if direction != Direction::Forward {
        timers.reverse();
    }
    timers.into_iter().collect()
}

/// Returns the timers of each service ID, starting with the service that has the fewest.
fn group_by_service(timers: Vec<(TimerKey, Timer)>) -> Vec<(u64, Vec<(TimerKey, Timer)>)> {
    let mut services = BTreeMap::<u64, Vec<_>>::new();
    timers.into_iter().for_each(|entry| services.entry(entry.1.get_service_id()).or_default().push(entry));
    let mut services = Vec::from_iter(services);
    services.sort_by_key(|(_, timers)| timers.len());
    services
}

/// Returns the first `max_count` timers and sleeps of a service in `range` that have not fired, or `None` if
/// [`MAX_QUEUED_TIMER_COUNT`] queued timers precede them.
fn list_pending_keys(
    tree: &StateTree,
    service_id: u64,
    range: Range<TimerKey>,
    max_count: usize,
) -> Result<Option<Vec<TimerKey>>, StateError> {
    let (mut keys, mut queued_count) = (Vec::new(), 0);
    if range.is_empty() {
        return Ok(Some(keys));
    }
    scan_records(
        tree,
        &range.start.build_method_key(service_id),
        &range.end.build_method_key(service_id),
        |key, _| {
            let key = TimerKey::from_key(key, 1);
            match tree.get(&key.build_key())? {
                Some(_) => keys.push(key),
                None => queued_count += 1,
            }
            Ok(keys.len() < max_count && queued_count < MAX_QUEUED_TIMER_COUNT)
        },
    )?;
    if queued_count == MAX_QUEUED_TIMER_COUNT {
        return Ok(None);
    }
    let end_length = keys.len() + max_count;
    scan_records(tree, &range.start.build_sleep_key(service_id), &range.end.build_sleep_key(service_id), |key, _| {
        keys.push(TimerKey::from_key(key, 1));
        Ok(keys.len() < end_length)
    })?;
    keys.sort_unstable();
    keys.truncate(max_count);
    Ok(Some(keys))
}
