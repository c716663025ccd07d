//! The corrections of the local clock, which are certified block times.
//!
//! An uncertified time could make the client sign a request that stays valid for a year. Each group has its own
//! correction, because the wrong clocks can be those of one group.

use std::collections::BTreeMap;
use std::sync::RwLock;
use std::time::SystemTime;

use ssc_types::{GroupId, Timestamp};

/// The age at which a correction must be certified again, because the wrong clock may have been set since.
const MAX_CORRECTION_AGE_MS: u64 = 10_000;
/// A smaller difference to the block time is latency and needs no correction.
const MIN_CORRECTION_MS: u64 = 1000;

#[derive(Default)]
struct Corrections {
    /// The offset of each group that has certified one, and the local time of that certificate.
    by_group: BTreeMap<GroupId, (i64, Timestamp)>,
    /// The offset of all other groups.
    newest_offset_ms: i64,
}

pub(super) struct ClientClock {
    configured_offset_ms: i64,
    corrections: RwLock<Corrections>,
}

impl ClientClock {
    pub fn new(configured_offset_ms: i64) -> Self {
        Self { configured_offset_ms, corrections: RwLock::default() }
    }

    pub fn read_local_time(&self) -> Timestamp {
        Timestamp::from(SystemTime::now()).add_offset_ms(self.configured_offset_ms)
    }

    /// Returns the local time with the correction of `group`, or else with the newest one.
    pub fn read_corrected_time(&self, group: Option<GroupId>) -> Timestamp {
        self.read_local_time().add_offset_ms(self.get_correction(group).0)
    }

    pub fn is_correction_stale(&self, group: GroupId) -> bool {
        let (offset_ms, correction_time) = self.get_correction(Some(group));
        offset_ms != 0 && self.read_local_time().0.abs_diff(correction_time.0) > MAX_CORRECTION_AGE_MS
    }

    pub fn set_correction(&self, group: GroupId, certified_time: Timestamp) {
        let local_time = self.read_local_time();
        let offset_ms = certified_time.get_offset_ms(local_time);
        let offset_ms = if offset_ms.unsigned_abs() < MIN_CORRECTION_MS { 0 } else { offset_ms };
        let mut corrections = self.corrections.write().expect("no holder of the lock panics");
        corrections.by_group.insert(group, (offset_ms, local_time));
        corrections.newest_offset_ms = offset_ms;
    }

    fn get_correction(&self, group: Option<GroupId>) -> (i64, Timestamp) {
        let corrections = self.corrections.read().expect("no holder of the lock panics");
        let correction = group.and_then(|group| corrections.by_group.get(&group).copied());
        correction.unwrap_or((corrections.newest_offset_ms, Timestamp(0)))
    }
}
