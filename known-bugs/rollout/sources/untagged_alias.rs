use serde::{Deserialize, Serialize};
use ssc_sdk::{Cell, Map};

/// Version 2 renames `amount` to `cents`, with an alias. The control lacks the second variant.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub enum Order {
    Priced {
        item: String,
        #[cfg_attr(feature = "v1", serde(rename = "amount"))]
        #[cfg_attr(feature = "v2", serde(alias = "amount"))]
        cents: u64,
    },
    #[cfg(not(feature = "control"))]
    Free { item: String },
}

impl Order {
    fn get_cents(&self) -> u64 {
        match self {
            Self::Priced { cents, .. } => *cents,
            #[cfg(not(feature = "control"))]
            Self::Free { .. } => 0,
        }
    }
}

#[ssc_sdk::service]
pub struct Shop {
    orders: Map<u32, Order>,
    paid_cents: Cell<u64>,
}

#[ssc_sdk::service]
impl Shop {
    #[update]
    fn set_order(&mut self, id: u32, cents: u64) {
        self.orders.insert(&id, &Order::Priced { item: "book".into(), cents });
    }

    #[update]
    async fn pay_order(&mut self, id: u32) -> u64 {
        ShopClient::new("dev/callee").ping().await.expect("the call succeeds");
        let cents = self.orders.get(&id).expect("the order exists").get_cents();
        self.orders.remove(&id);
        self.paid_cents.update(|total| *total += cents);
        cents
    }

    #[update]
    fn ping(&self) {}

    #[query]
    fn sum_cents(&self) -> u64 {
        self.paid_cents.get().unwrap_or(0) + self.orders.iter().map(|(_, order)| order.get_cents()).sum::<u64>()
    }
}
