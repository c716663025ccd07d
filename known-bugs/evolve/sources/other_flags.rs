#![allow(unused)]
use serde::{Deserialize, Serialize};
use ssc_sdk::Cell;

#[derive(Serialize, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flag {
    Verified,
    #[cfg(feature = "v2")]
    Premium,
    #[cfg(feature = "v2")]
    Beta,
    #[serde(other)]
    Unknown,
}

#[derive(Serialize, Deserialize)]
pub struct Value {
    amount: u64,
    flags: std::collections::BTreeSet<Flag>,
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
            amount: 8,
            flags: [
                Flag::Verified,
                #[cfg(feature = "v2")]
                Flag::Premium,
                #[cfg(all(feature = "v2", not(feature = "control")))]
                Flag::Beta,
            ]
            .into(),
        };
        self.value.overwrite(&value);
    }
    /// Awaits, removes the value, and replies with its total, which is 8 after `put_value` of version 2.
    #[update]
    async fn settle_total(&mut self) -> u64 {
        AccountClient::new("dev/callee").ping().await.unwrap();
        let value = self.value.get().unwrap();
        self.value.clear();
        value.amount
    }
}
