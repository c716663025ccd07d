#![allow(unused)]
use serde::{Deserialize, Serialize};
use ssc_sdk::Cell;
use std::collections::BTreeMap;

#[derive(Serialize, Deserialize, Debug, PartialEq, Eq, PartialOrd, Ord, Default)]
pub struct Product {
    sku: u32,
    #[cfg(any(feature = "v2"))]
    size: Option<u32>,
}
pub type Value = BTreeMap<Product, i64>;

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
            "first" => *value.entry(Product { sku: 1, ..Default::default() }).or_default() += amount,
            #[cfg(any(feature = "v2"))]
            "same_sku" => *value.entry(Product { sku: 1, size: Some(4) }).or_default() += amount,
            #[cfg(any(feature = "v2"))]
            "other_sku" => *value.entry(Product { sku: 2, size: Some(4) }).or_default() += amount,
            _ => panic!("unknown kind {kind}"),
        })
    }
    #[query]
    fn get_total(&self) -> i64 {
        let value = self.value.get().unwrap_or_default();
        value.values().sum()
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
