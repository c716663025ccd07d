#![allow(unused)]
use serde::{Deserialize, Serialize};
use ssc_sdk::Cell;
use std::collections::BTreeMap;

/// Version 2 renames `Pro` to `Plus`. Version 3 removes the alias, and adds another `Pro`.
#[derive(Serialize, Deserialize, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Plan {
    #[cfg(any(feature = "v1"))]
    Pro,
    #[cfg(any(feature = "v2", feature = "v3"))]
    #[cfg_attr(any(feature = "v2"), serde(alias = "Pro"))]
    Plus,
    #[cfg(all(feature = "v3", not(feature = "control")))]
    Pro,
}
pub type Value = Vec<(Plan, i64)>;
#[cfg(any(feature = "v1"))]
const ORIGINAL_PLAN: Plan = Plan::Pro;
#[cfg(any(feature = "v2", feature = "v3"))]
const ORIGINAL_PLAN: Plan = Plan::Plus;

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
            "deposit" => value.push((ORIGINAL_PLAN, amount)),
            _ => panic!("unknown kind {kind}"),
        })
    }
    #[query]
    fn get_total(&self) -> i64 {
        let value = self.value.get().unwrap_or_default();
        value.iter().filter(|entry| entry.0 == ORIGINAL_PLAN).map(|entry| entry.1).sum()
    }
}
