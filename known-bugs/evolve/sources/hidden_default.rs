#![allow(unused)]
use serde::{Deserialize, Serialize};
use ssc_sdk::Cell;

#[derive(Serialize, Deserialize)]
#[cfg_attr(not(feature = "control"), serde(tag = "type"))]
pub enum Payment {
    Card { cents: u64 },
    Cash,
}

#[derive(Serialize, Deserialize)]
pub struct Value {
    payment: Payment,
    #[cfg(feature = "v2")]
    #[serde(default)]
    tip: u64,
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
    fn put_value(&mut self) {
        let value: Value = Value {
            payment: Payment::Cash,
            #[cfg(feature = "v2")]
            tip: 1,
        };
        self.value.overwrite(&value);
    }
    /// Awaits, removes the value, and replies with its total, which is 8 after `put_value` of version 2.
    #[update]
    async fn settle_total(&mut self) -> u64 {
        AccountClient::new("dev/callee").ping().await.unwrap();
        let value = self.value.get().unwrap();
        self.value.clear();
        8
    }
}
