#![allow(unused)]
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use ssc_sdk::Map;

#[derive(Deserialize)]
pub struct StoredLabel {
    name: Option<String>,
    #[cfg_attr(feature = "control", serde(skip))]
    title: Option<String>,
}
/// Both versions read either field. The second writes both.
#[derive(Serialize, Deserialize, Clone)]
#[serde(from = "StoredLabel")]
pub struct Label {
    #[serde(skip_serializing_if = "String::is_empty")]
    name: String,
    #[cfg(feature = "v2")]
    title: String,
}

impl From<StoredLabel> for Label {
    fn from(stored: StoredLabel) -> Self {
        let name = stored.name.or(stored.title).unwrap_or_default();
        Self {
            #[cfg(feature = "v2")]
            title: name.clone(),
            name,
        }
    }
}

#[derive(Serialize, Deserialize, Clone)]
#[serde(tag = "kind")]
pub enum Record {
    Item { label: Label },
}

#[ssc_sdk::service]
pub struct Store {
    records: Map<u64, Record>,
}

#[ssc_sdk::service]
impl Store {
    #[update]
    fn ping(&mut self) -> [bool; 2] {
        [cfg!(feature = "v1"), cfg!(feature = "v2")]
    }
    #[update]
    fn put_record(&mut self, record: Record) {
        self.records.overwrite(&0, &record);
    }
    #[update]
    fn schedule_record(&mut self, delay_ms: u64, record: Record) {
        StoreClient::schedule_after_ms(delay_ms).put_record(record).unwrap();
    }
    #[update]
    async fn get_after_call(&mut self) -> Option<Record> {
        StoreClient::new("dev/callee").ping().await.unwrap();
        self.records.get(&0)
    }
    #[query]
    fn get_record(&self) -> Option<Record> {
        self.records.get(&0)
    }
}
