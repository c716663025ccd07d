use serde::{Deserialize, Serialize};
use ssc_sdk::Cell;

/// Version 2 adds `fee`, and version 3 removes `channel`.
#[derive(Serialize, Deserialize, Default)]
pub struct Line {
    id: u64,
    amount: u64,
    time_ms: u64,
    #[cfg(not(feature = "v3"))]
    channel: u32,
    #[cfg(feature = "v2")]
    fee: Option<u64>,
}

#[derive(Serialize, Deserialize, Default)]
pub struct Statement {
    balance: i64,
    lines: Vec<Line>,
}

#[ssc_sdk::service]
pub struct Account {
    statement: Cell<Statement>,
}

#[ssc_sdk::service]
impl Account {
    #[update]
    fn ping(&mut self) {}

    #[update]
    fn append_lines(&mut self, count: u64) {
        let build_line = |id| Line { id, amount: 1234, time_ms: 1_700_000_000_000, ..Line::default() };
        self.statement.update(|statement| statement.lines.extend((0..count).map(build_line)));
    }

    #[update]
    fn deposit(&mut self, amount: i64) {
        self.statement.update(|statement| statement.balance += amount);
    }

    /// Debits, awaits, and refunds.
    #[update]
    async fn transfer(&mut self, amount: i64) {
        self.deposit(-amount);
        _ = AccountClient::new("dev/callee").ping().await;
        self.deposit(amount);
    }

    #[query]
    fn get_balance(&self) -> i64 {
        self.statement.get().unwrap_or_default().balance
    }
}
