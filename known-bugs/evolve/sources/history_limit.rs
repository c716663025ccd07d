#![allow(unused)]
use serde::{Deserialize, Serialize};
use ssc_sdk::Cell;

fn serialize_history<S: serde::Serializer>(
    history: &[u64],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(
        history
            .iter()
            .take(if cfg!(feature = "v1") { 5 } else { 10 }),
    )
}

#[derive(Serialize, Deserialize)]
pub struct Value {
    #[serde(serialize_with = "serialize_history")]
    history: Vec<u64>,
    #[cfg(not(feature = "control"))]
    labels: std::collections::BTreeMap<String, String>,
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
            history: vec![1; 8],
            #[cfg(not(feature = "control"))]
            labels: [].into(),
        };
        self.value.overwrite(&value);
    }
    /// Awaits, removes the value, and replies with its total, which is 8 after `put_value` of version 2.
    #[update]
    async fn settle_total(&mut self) -> u64 {
        AccountClient::new("dev/callee").ping().await.unwrap();
        let value = self.value.get().unwrap();
        self.value.clear();
        value.history.iter().sum()
    }
}
