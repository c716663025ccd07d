#![allow(unused)]
use serde::{Deserialize, Serialize};
use ssc_sdk::Cell;
use std::collections::BTreeMap;

#[derive(Serialize, Deserialize, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[serde(untagged)]
pub enum Entry {
    Refund {
        amount: i64,
        #[cfg(any(feature = "v1"))]
        order: u32,
        #[cfg(any(feature = "v2"))]
        order: Option<u32>,
        #[cfg(feature = "control")]
        reason: u32,
    },
    Deposit {
        amount: i64,
    },
}
pub type Value = Vec<Entry>;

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
            "deposit" => value.push(Entry::Deposit { amount }),
            _ => panic!("unknown kind {kind}"),
        })
    }
    #[query]
    fn get_total(&self) -> i64 {
        let value = self.value.get().unwrap_or_default();
        value
            .iter()
            .map(|entry| match entry {
                Entry::Refund { amount, .. } => -amount,
                Entry::Deposit { amount } => *amount,
            })
            .sum()
    }
}
