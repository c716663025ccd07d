#![allow(unused)]
use serde::{Deserialize, Serialize};
use ssc_sdk::Cell;
use std::collections::BTreeMap;

#[derive(Serialize, Deserialize, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pocket {
    #[cfg(any(feature = "v1"))]
    Bonus,
    #[cfg_attr(any(feature = "v2"), serde(alias = "Bonus"))]
    Promotion,
    Cash,
}
pub type Value = BTreeMap<Pocket, i64>;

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
            #[cfg(any(feature = "v1"))]
            "bonus" => *value.entry(Pocket::Bonus).or_default() += amount,
            "promotion" => *value.entry(Pocket::Promotion).or_default() += amount,
            "cash" => *value.entry(Pocket::Cash).or_default() += amount,
            _ => panic!("unknown kind {kind}"),
        })
    }
    #[query]
    fn get_total(&self) -> i64 {
        let value = self.value.get().unwrap_or_default();
        value.values().sum()
    }
    /// Moves the value into the argument of a timer.
    #[update]
    fn schedule_restore(&mut self) {
        AccountClient::schedule_after_ms(5000).restore_value(self.value.get().unwrap()).unwrap();
        self.value.clear();
    }
    #[update]
    fn restore_value(&mut self, value: Value) {
        self.value.set(&value)
    }
}
