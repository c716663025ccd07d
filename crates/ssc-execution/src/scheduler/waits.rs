//! Timers, sleeps and waits for credit.

use serde::{Deserialize, Serialize};
use ssc_runtime::Handle;
use ssc_types::{ServiceName, StateWrite, Timestamp};

use crate::scheduler::task::InvocationKey;
use crate::state::keys::{Key, Table, read_key_number};

/// Orders timers by their due time, then by their creation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TimerKey {
    pub due_time: Timestamp,
    pub sequence: u64,
}

impl TimerKey {
    /// Reads the numbers of `key` from `index` on.
    pub fn from_key(key: &[u8], index: usize) -> Self {
        Self { due_time: Timestamp(read_key_number(key, index)), sequence: read_key_number(key, index + 1) }
    }

    pub fn build_sleep_key(self, service_id: u64) -> Key {
        Table::Sleep.build_key(&[service_id, self.due_time.0, self.sequence])
    }

    pub fn build_key(self) -> Key {
        Table::Timer.build_key(&[self.due_time.0, self.sequence])
    }

    pub fn build_method_key(self, service_id: u64) -> Key {
        Table::MethodTimer.build_key(&[service_id, self.due_time.0, self.sequence])
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Timer {
    Sleep(InvocationKey, Handle),
    /// The name and the ID of the service. The method and its argument are in [`Table::MethodTimer`].
    Method(ServiceName, u64),
    /// Queues the tasks in [`Table::WaitingTimer`] again. It belongs to no service.
    Retry,
}

impl Timer {
    pub fn get_service_id(&self) -> u64 {
        match self {
            Self::Sleep(key, _) => key.service_id,
            Self::Method(_, service_id) => *service_id,
            Self::Retry => 0,
        }
    }

    /// Deletes what `BlockContext::insert_timer` has stored.
    pub fn delete_records(&self, tree: &mut impl StateWrite, key: TimerKey) {
        tree.delete(&key.build_key());
        if let Self::Sleep(invocation, _) = self {
            tree.delete(&key.build_sleep_key(invocation.service_id));
        }
    }
}
