#![allow(unused)]
use serde::{Deserialize, Serialize};
use ssc_sdk::Cell;
use std::collections::BTreeMap;

#[derive(Serialize, Deserialize, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Price {
    #[cfg(any(feature = "v1"))]
    amount: u32,
    #[cfg(any(feature = "v2"))]
    amount: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    tip: Option<u64>,
}
#[derive(Serialize, Deserialize, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[serde(untagged)]
pub enum Offer {
    Priced(Price),
    Other(BTreeMap<String, u64>),
}
pub type Value = Vec<Offer>;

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
            "tip" => value.push(Offer::Priced(Price { amount: amount as _, tip: Some(1) })),
            "plain" => value.push(Offer::Priced(Price { amount: amount as _, tip: None })),
            _ => panic!("unknown kind {kind}"),
        })
    }
    #[query]
    fn get_total(&self) -> i64 {
        let value = self.value.get().unwrap_or_default();
        value.iter().map(|offer| if let Offer::Priced(price) = offer { price.amount as i64 } else { 0 }).sum()
    }
    /// Awaits, removes the value, and replies with its total.
    #[update]
    async fn settle_total(&mut self) -> i64 {
        _ = AccountClient::new("dev/callee").ping().await;
        let total = self.get_total();
        self.value.clear();
        total
    }
}
