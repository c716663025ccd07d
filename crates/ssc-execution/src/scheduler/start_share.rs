//! Divides the fuel of one service between its resumptions and its *starts*, which are the tasks of all other lanes.
//!
//! Resumptions normally run first, which keeps the number of suspended invocations low. But they can refill their own lane
//! without end. So a resumption that overtakes a runnable start adds its fuel to a balance, and from the next block on the
//! starts run first until they have used that balance. Neither side can keep the other from running.

/// While both sides have tasks, the resumptions get this many times the fuel of the starts.
const RESUMPTION_WEIGHT: u64 = 3;

#[derive(Debug, Default)]
pub struct StartShare {
    /// The fuel of the overtaking resumptions, less [`RESUMPTION_WEIGHT`] times that of the starts.
    balance_fuel: i64,
    /// The balance in the state tree, which has no record for 0.
    stored_balance_fuel: i64,
    /// Whether starts precede resumptions. It becomes true only between blocks.
    has_priority: bool,
    /// Whether the running task is a resumption, and whether the other side had a runnable task when it was taken.
    is_resumption: bool,
    is_contended: bool,
}

impl StartShare {
    pub fn new(balance_fuel: i64) -> Self {
        Self { balance_fuel, stored_balance_fuel: balance_fuel, has_priority: balance_fuel > 0, ..Self::default() }
    }

    pub fn has_priority(&self) -> bool {
        self.has_priority
    }

    /// Describes the task to which the next [`Self::charge_fuel`] refers.
    pub fn begin_task(&mut self, is_resumption: bool, is_contended: bool) {
        (self.is_resumption, self.is_contended) = (is_resumption, is_contended);
    }

    /// Accounts for the running task. The starts never owe the resumptions more than `max_block_fuel`.
    pub fn charge_fuel(&mut self, fuel: u64, max_block_fuel: u64) {
        let remaining_fuel = self.balance_fuel.saturating_sub_unsigned(fuel.saturating_mul(RESUMPTION_WEIGHT));
        self.balance_fuel = match (self.is_resumption, self.is_contended) {
            (true, true) => self.balance_fuel.saturating_add_unsigned(fuel),
            (true, false) => 0,
            (false, true) => remaining_fuel.max(0i64.saturating_sub_unsigned(max_block_fuel)),
            (false, false) => remaining_fuel.max(0),
        };
        self.has_priority &= self.balance_fuel > 0;
    }

    /// Returns the balance if it differs from the stored one. A queue without tasks has none.
    pub fn finish_block(&mut self, has_tasks: bool) -> Option<i64> {
        let previous = std::mem::replace(self, Self::new(if has_tasks { self.balance_fuel } else { 0 }));
        (self.balance_fuel != previous.stored_balance_fuel).then_some(self.balance_fuel)
    }
}
