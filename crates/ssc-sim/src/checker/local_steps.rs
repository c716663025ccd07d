//! Checks range removals against the guest's copy of its rows, and the runs of recurring timers against their schedule.

use std::ops::RangeInclusive;

use ssc_types::{EventIndex, MAX_CLOCK_SKEW_MS, RejectionReason};

use super::{Property, Violation, require};
use crate::client::Record;
use crate::guest::{ServiceIndex, decode_words};
use crate::local_steps::{LocalIntent, LocalStep, RecurringTimer};
use crate::workload::Operation;

pub fn check_rows(records: &[Record]) -> Result<(), Violation> {
    for record in records.iter().filter(|record| !record.is_rejected_for(RejectionReason::ServicePaused)) {
        let Operation::LocalStep(LocalStep { intent, .. }) = &record.operation else { continue };
        let words = record.get_reply().map(|reply| decode_words(reply));
        let is_valid = match intent {
            LocalIntent::ChangeRows { should_trap: true, .. } => record.get_failure().is_some(),
            LocalIntent::ChangeRows { .. } | LocalIntent::CompareRows => {
                matches!(words.as_deref(), Some([scanned_count, expected_count, 0]) if scanned_count == expected_count)
            }
            _ => true,
        };
        require!(is_valid, Property::Erasure, "{intent:?} has the counts {words:?}: {:?}", record.get_outcome());
    }
    Ok(())
}

/// Returns the bounds of the first event of `service` that no purge has removed when `read` takes effect.
pub fn compute_purge_bounds(records: &[Record], service: ServiceIndex, read: &Record) -> RangeInclusive<EventIndex> {
    let (mut min_index, mut max_index) = (0, 0);
    for record in records {
        if let Operation::LocalStep(step @ LocalStep { intent: LocalIntent::PurgeEvents { .. }, .. }) =
            &record.operation
            && let Some(reply) = record.get_reply().filter(|_| step.service == service)
        {
            let index = EventIndex::from(decode_words(reply)[0]);
            if record.get_end_time() < read.first_start_time {
                min_index = min_index.max(index);
            }
            if record.first_start_time <= read.get_end_time() {
                max_index = max_index.max(index);
            }
        }
    }
    min_index..=max_index
}

/// `entry` has the number of active runs, its maximum, and the low 32 bits of the block times at which `timer` was set and
/// at which each run committed. While timer time is ahead, a run may precede its occurrence and has the time 0. Returns whether
/// the last run has ended.
///
/// A move changes the phase only if its handoff takes longer than [`MAX_CLOCK_SKEW_MS`], so only between runs that far apart.
pub fn check_timer_runs(timer: RecurringTimer, may_move: bool, entry: &[u8]) -> Result<bool, Violation> {
    let words = decode_words(entry);
    let [active_count, max_active_count, start_ms, ref run_times_ms @ ..] = words[..] else {
        return Err(Violation { property: Property::Timers, message: format!("{timer:?} has stored {entry:?}") });
    };
    require!(max_active_count <= 1, Property::Timers, "{timer:?} had {max_active_count} runs at a time");
    let delays_ms = Vec::from_iter(
        run_times_ms.iter().filter(|time_ms| **time_ms != 0).map(|time_ms| time_ms.wrapping_sub(start_ms)),
    );
    // The first occurrence is one interval after the start.
    let times_ms = [&[0], &delays_ms[..]].concat();
    let series =
        times_ms.chunk_by(|earlier, later| !may_move || u64::from(later.wrapping_sub(*earlier)) <= MAX_CLOCK_SKEW_MS);
    let runs_once_per_occurrence = series.enumerate().all(|(index, times_ms)| {
        (0..if index == 0 { 1 } else { timer.interval_ms }).any(|phase_ms| {
            times_ms
                .iter()
                .map(|time_ms| (time_ms + phase_ms) / timer.interval_ms)
                .is_sorted_by(|earlier, later| earlier < later)
        })
    });
    // Whatever the phases are, occurrences are at least one interval apart, and each follows the previous run.
    let is_spaced = delays_ms.first().is_none_or(|delay_ms| *delay_ms >= timer.interval_ms)
        && (0..delays_ms.len()).all(|index| {
            let earlier_ms = [0].into_iter().chain(delays_ms[..index].iter().copied()).rev();
            (0..).zip(earlier_ms).all(|(count, time_ms)| delays_ms[index] > time_ms + count * timer.interval_ms)
        });
    require!(
        is_spaced && (timer.is_restarted || runs_once_per_occurrence) && run_times_ms.len() <= timer.run_count as usize,
        Property::Timers,
        "{timer:?} has run after {delays_ms:?} ms"
    );
    Ok(active_count == 0 && run_times_ms.len() == timer.run_count as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn occurrence_may_repeat_in_another_phase_only_after_a_delayed_handoff() {
        let timer =
            RecurringTimer { interval_ms: 100, run_count: 4, sleep_ms: 1, max_retry_count: 0, is_restarted: false };
        for (delays_ms, may_move, is_valid) in [
            (&[100, 101][..], true, false),
            (&[100, 250, 290], true, false),
            (&[100, 6010, 6090, 6190], true, true),
            (&[100, 6010, 6090, 6190], false, false),
            (&[100, 6010, 6020, 6105], true, false),
        ] {
            let words = [0u32, 1, 0].iter().chain(delays_ms);
            let entry = Vec::from_iter(words.flat_map(|word| word.to_le_bytes()));
            assert_eq!(check_timer_runs(timer, may_move, &entry).is_ok(), is_valid, "{delays_ms:?}");
        }
    }
}
