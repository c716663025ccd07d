//! Lets the due timers and sleeps of a service overtake a backlog of other services.
//!
//! [`Table::Timer`] has one order for the whole group. While more timers are due than a block fires, it also searches the
//! newest due ones, and a window that advances through the backlog faster than that drains. In each, the services with
//! the fewest timers fire first.
//!
//! **Invariant:** no timer or sleep overtakes one of its own service, except a sleep whose end resumes no invocation.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use ssc_store::StateTree;
use ssc_types::{Direction, StateError, StateRead, StateWrite, Timestamp};

use super::waits::{Timer, TimerKey};
use crate::state::keys::{Table, decode_record, read_record, scan_records};

/// The numbers of timers that a block examines in the advancing window, and among the newest ones.
const WINDOW_TIMER_COUNT: usize = 16_384;
const NEWEST_TIMER_COUNT: usize = 2048;
/// A service with this many queued timers that have overtaken the backlog gets no further ones.
const MAX_QUEUED_TIMER_COUNT: usize = 16;

/// Takes up to `max_count` timers out of the due order, and returns them. No timer is before `first_timer`, and `may_fire` holds for
/// none after `time`.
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
    for (direction, count) in [(Direction::Forward, WINDOW_TIMER_COUNT), (Direction::Reverse, NEWEST_TIMER_COUNT)] {
        let timers = read_timers(tree, cursor..end, direction, count)?;
        if let Some((key, _)) = timers.last().filter(|_| direction == Direction::Forward) {
            cursor = TimerKey { sequence: key.sequence + 1, ..*key };
            tree.put_record(&cursor_key, &cursor, false);
        }
        let mut budget = max_count / 2;
        for (service_id, timers) in group_by_service(timers) {
            let Some(remaining_budget) = budget.checked_sub(timers.len()) else { break };
            budget = remaining_budget;
            if !has_pending_timer(tree, service_id, first_timer..timers[0].0)? {
                let due_timers = timers.into_iter().take_while(|(key, timer)| may_fire(*key, timer));
                taken_timers.extend(due_timers.inspect(|(key, timer)| timer.delete_records(tree, *key)));
            }
        }
    }
    Ok(taken_timers)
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

/// Returns whether the service may have a timer or a sleep in `range` that has not fired.
fn has_pending_timer(tree: &StateTree, service_id: u64, range: Range<TimerKey>) -> Result<bool, StateError> {
    let (mut is_found, mut queued_count) = (false, 0);
    scan_records(tree, &range.start.build_sleep_key(service_id), &range.end.build_sleep_key(service_id), |_, _| {
        is_found = true;
        Ok(false)
    })?;
    scan_records(
        tree,
        &range.start.build_method_key(service_id),
        &range.end.build_method_key(service_id),
        |key, _| {
            queued_count += 1;
            is_found |=
                queued_count == MAX_QUEUED_TIMER_COUNT || tree.get(&TimerKey::from_key(key, 1).build_key())?.is_some();
            Ok(!is_found)
        },
    )?;
    Ok(is_found)
}
