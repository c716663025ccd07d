use serde::{Deserialize, Serialize};
use ssc_sdk::{Log, Map};

/// Version 2 adds the variant `Gift`.
#[derive(Serialize, Deserialize)]
#[serde(tag = "type")]
pub enum Order {
    Open { cents: u64 },
    #[cfg(feature = "v2")]
    Gift,
    #[cfg(not(feature = "control"))]
    #[serde(other)]
    Unknown,
}

#[ssc_sdk::service]
pub struct Shop {
    orders: Map<u32, Order>,
    journal: Log<String>,
}

#[ssc_sdk::service]
impl Shop {
    #[update]
    fn set_order(&mut self, id: u32, order: Order) {
        self.orders.insert(&id, &order);
    }

    #[update]
    async fn ship_first_order(&mut self) {
        self.journal.append(&"debited".to_string());
        ShopClient::new("dev/callee").ping().await.expect("the call succeeds");
        let (id, _) = self.orders.iter().next().expect("an order exists");
        self.journal.append(&format!("shipped {id}"));
    }

    #[update]
    fn ping(&self) {}
}
