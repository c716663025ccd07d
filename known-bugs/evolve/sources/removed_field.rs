#![allow(unused)]
use serde::{Deserialize, Serialize};
use ssc_sdk::Cell;
use std::collections::BTreeMap;

#[derive(Serialize, Deserialize, Debug, PartialEq, Eq, PartialOrd, Ord, Default)]
pub struct Line {
    amount: i64,
    #[cfg(any(feature = "v1", feature = "control"))]
    channel: u32,
    #[cfg(all(feature = "v2", feature = "control"))]
    note: Option<u32>,
}
#[derive(Serialize, Deserialize, Debug, PartialEq, Eq, PartialOrd, Ord, Default)]
pub struct Value {
    balance: i64,
    lines: Vec<Line>,
}

#[ssc_sdk::service]
pub struct Account {
    value: Cell<Value>,
}

#[ssc_sdk::service]
impl Account {
    #[update]
    fn ping(&mut self) {}
    #[update]
    fn add_amount(&mut self, kind: String, amount: i64) {
        self.value.update(|value| match &*kind {
            "deposit" => {
                value.balance += amount;
                value.lines.push(Line { amount, ..Default::default() })
            }
            _ => panic!("unknown kind {kind}"),
        })
    }
    #[query]
    fn get_total(&self) -> i64 {
        let value = self.value.get().unwrap_or_default();
        value.balance
    }
    /// Debits, awaits, and refunds.
    #[update]
    async fn transfer_amount(&mut self, amount: i64) {
        self.value.update(|value| value.balance -= amount);
        _ = AccountClient::new("dev/callee").ping().await;
        self.value.update(|value| value.balance += amount);
    }
}
