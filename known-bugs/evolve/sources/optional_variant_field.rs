#![allow(unused)]
use serde::{Deserialize, Serialize};
use ssc_sdk::Cell;

#[derive(Serialize, Deserialize)]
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
#[derive(Serialize, Deserialize)]
#[serde(tag = "type")]
pub enum Value {
    Booked {
        #[serde(flatten)]
        entry: Entry,
    },
}

#[ssc_sdk::service]
pub struct Account {
    value: Cell<Value>,
}

#[ssc_sdk::service]
impl Account {
    #[update]
    fn set_deposit(&mut self, amount: i64) {
        self.value.set(&Value::Booked { entry: Entry::Deposit { amount } })
    }
    #[query]
    fn get_total(&self) -> i64 {
        match self.value.get() {
            Some(Value::Booked { entry: Entry::Refund { amount, .. } }) => -amount,
            Some(Value::Booked { entry: Entry::Deposit { amount } }) => amount,
            None => 0,
        }
    }
}
