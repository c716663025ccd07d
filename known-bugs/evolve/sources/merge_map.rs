use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use ssc_sdk::Map;

#[derive(Serialize, Deserialize, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    #[cfg(feature = "v1")]
    Bonus,
    #[cfg_attr(not(feature = "v1"), serde(alias = "Bonus"))]
    Promotion,
}
#[derive(Serialize, Deserialize, Clone)]
pub struct Record {
    amounts: BTreeMap<Kind, u64>,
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
    fn put_records(&mut self, start_id: u64, end_id: u64, record: Record) {
        (start_id..end_id).for_each(|id| self.records.overwrite(&id, &record));
    }
}
