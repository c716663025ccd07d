//! The postponement of the timers and sleeps that were set before a jump of timer time which a correction has reverted.
//!
//! Timer time never decreases, so it keeps a jump that block time has taken back. A timer that was set before that jump
//! is therefore due by the later of block time and of the timer time without the jump. Later timers are due by timer time,
//! because they would otherwise wait for the length of the jump.
//!
//! The jumps divide the sequence numbers of timers into ranges. An earlier range is postponed at least as much as a later one.

use serde::{Deserialize, Serialize};
use ssc_store::StateTree;
use ssc_types::{StateError, StateWrite, Timestamp};

use crate::scheduler::waits::TimerKey;
use crate::state::clock::GroupClock;
use crate::state::keys::{Key, Table, read_record};

/// Beyond this count, the two closest jumps merge. A correction then postpones the timers between them by the first one too.
const MAX_JUMP_COUNT: usize = 32;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TimerJump {
    /// The last sequence number that was allocated before the jump.
    last_sequence: u64,
    /// [`GroupClock::compute_unserved_ms`] before the jump, or the confirmed part of the gaps if that is more.
    unserved_ms: u64,
    /// Not after the first timer with a higher sequence number. `None` if there is no such timer.
    first_later_timer: Option<TimerKey>,
}

/// The jumps that a correction has reverted or may still revert. Both `last_sequence` and `unserved_ms` increase with the index.
#[derive(Debug, Default)]
pub struct TimerJumps {
    jumps: Vec<TimerJump>,
    is_stored: bool,
}

/// The timers from one sequence number on, none of which is postponed by more than `postponement_ms`.
pub struct TimerRange {
    pub first_sequence: u64,
    pub postponement_ms: u64,
    /// Not after the first of these timers. `None` if there is none.
    pub first_timer: Option<TimerKey>,
}

fn build_record_key() -> Key {
    Table::Clock.build_key(&[1])
}

impl TimerJumps {
    pub fn load(tree: &StateTree) -> Result<Self, StateError> {
        let jumps = read_record(tree, &build_record_key())?;
        Ok(Self { is_stored: jumps.is_some(), jumps: jumps.unwrap_or_default() })
    }

    pub fn write_record(&mut self, tree: &mut StateTree) {
        if !self.jumps.is_empty() {
            tree.put_record(&build_record_key(), &self.jumps, false);
        } else if self.is_stored {
            tree.delete(&build_record_key());
        }
        self.is_stored = !self.jumps.is_empty();
    }

    /// Records a jump between the clocks `previous` and `current`, and removes the jumps that can postpone nothing anymore.
    pub fn begin_block(&mut self, previous: &GroupClock, current: &GroupClock, last_sequence: u64) {
        let (jumps, unserved_ms) = (&mut self.jumps, previous.compute_unserved_ms());
        if current.compute_unserved_ms() > unserved_ms {
            jumps.push(TimerJump { last_sequence, unserved_ms, first_later_timer: None });
        }
        let confirmed_ms = current.confirmed_time.get_ms_since(current.served_time);
        jumps.iter_mut().for_each(|jump| jump.unserved_ms = jump.unserved_ms.max(confirmed_ms));
        let mut next_unserved_ms = current.compute_unserved_ms();
        for index in (0..jumps.len()).rev() {
            if jumps[index].unserved_ms >= next_unserved_ms {
                jumps.remove(index);
            } else {
                next_unserved_ms = jumps[index].unserved_ms;
            }
        }
        if jumps.len() > MAX_JUMP_COUNT {
            let index = (1..jumps.len()).min_by_key(|index| jumps[*index].unserved_ms - jumps[index - 1].unserved_ms);
            let index = index.expect("there are several jumps");
            jumps[index].unserved_ms = jumps[index - 1].unserved_ms;
            jumps.remove(index - 1);
        }
    }

    pub fn insert_timer(&mut self, key: TimerKey) {
        for jump in self.jumps.iter_mut().filter(|jump| jump.last_sequence < key.sequence) {
            jump.first_later_timer = Some(jump.first_later_timer.map_or(key, |first| first.min(key)));
        }
    }

    /// Returns the timer time at which the timer `key` fires, given the present lead of `clock`.
    pub fn compute_due_time(&self, clock: &GroupClock, key: TimerKey) -> Timestamp {
        let index = self.jumps.partition_point(|jump| jump.last_sequence < key.sequence);
        key.due_time.add_ms(self.compute_postponement_ms(clock, index))
    }

    /// Returns the postponement of the timers between the jumps `index - 1` and `index`.
    fn compute_postponement_ms(&self, clock: &GroupClock, index: usize) -> u64 {
        let Some(jump) = self.jumps.get(index) else { return 0 };
        clock
            .compute_unserved_ms()
            .saturating_sub(jump.unserved_ms)
            .min(clock.timer_time.get_ms_since(clock.block_time))
    }

    pub fn count_ranges(&self) -> usize {
        self.jumps.len() + 1
    }

    /// Returns the timers after the first `index` jumps. `first_timer` is not after any timer.
    pub fn get_range(&self, clock: &GroupClock, first_timer: Option<TimerKey>, index: usize) -> TimerRange {
        let postponement_ms = self.compute_postponement_ms(clock, index);
        let Some(jump) = index.checked_sub(1).map(|index| self.jumps[index]) else {
            return TimerRange { first_sequence: 0, postponement_ms, first_timer };
        };
        let first_timer = first_timer.zip(jump.first_later_timer).map(|(first, first_later)| first.max(first_later));
        TimerRange { first_sequence: jump.last_sequence + 1, postponement_ms, first_timer }
    }

    /// Records that the range `index`, which is not 0, has no timer before `first_timer`.
    pub fn set_first_timer(&mut self, index: usize, first_timer: Option<TimerKey>) {
        self.jumps[index - 1].first_later_timer = first_timer;
    }

    /// Returns a timer time that is not after the one at which the next timer fires.
    pub fn find_next_due_time(&self, clock: &GroupClock, first_timer: Option<TimerKey>) -> Option<Timestamp> {
        let ranges = (0..self.count_ranges()).map(|index| self.get_range(clock, first_timer, index));
        ranges.filter_map(|range| Some(range.first_timer?.due_time.add_ms(range.postponement_ms))).min()
    }
}
