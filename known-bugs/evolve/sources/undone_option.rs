#![allow(unused)]
use serde::{Deserialize, Serialize};
use ssc_sdk::Cell;
use std::collections::BTreeMap;

#[derive(Serialize, Deserialize, Debug, PartialEq, Eq, PartialOrd, Ord, Default)]
#[cfg_attr(not(feature = "control"), serde(tag = "type"))]
pub enum Status {
    #[default]
    Open,
    Closed {
        time_ms: u64,
    },
}
#[derive(Serialize, Deserialize, Debug, PartialEq, Eq, PartialOrd, Ord, Default)]
pub struct Value {
    balance: i64,
    status: Status,
    #[cfg(any(feature = "v1"))]
    legacy: Option<u64>,
    #[cfg(any(feature = "v3"))]
    note: Option<u64>,
}

#[ssc_sdk::service]
pub struct Account {
    value: Cell<Value>,
    reserved: Cell<i64>,
}

#[ssc_sdk::service]
impl Account {
    #[update]
    fn ping(&mut self) {}
    #[update]
    fn add_amount(&mut self, kind: String, amount: i64) {
        self.value.update(|value| match &*kind {
            "deposit" => value.balance += amount,
            _ => panic!("unknown kind {kind}"),
        })
    }
    #[query]
    fn get_total(&self) -> i64 {
        let value = self.value.get().unwrap_or_default();
        value.balance - self.reserved.get().unwrap_or(0)
    }
    /// Debits, awaits, and refunds.
    #[update]
    async fn transfer_amount(&mut self, amount: i64) {
        self.reserved.update(|reserved| *reserved += amount);
        _ = AccountClient::new("dev/callee").ping().await;
        self.value.update(|value| value.balance += amount);
    }
}
