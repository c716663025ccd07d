use serde::{Deserialize, Serialize};
use ssc_sdk::{Cell, Map};

/// Version 2 renames the variant `Open` to `Unpaid`, with an alias.
#[derive(Serialize, Deserialize)]
#[cfg_attr(feature = "control", serde(tag = "type"))]
pub enum Status {
    #[cfg_attr(feature = "v1", serde(rename = "Open"))]
    #[cfg_attr(feature = "v2", serde(alias = "Open"))]
    Unpaid,
    Cancelled,
    #[serde(other)]
    Unknown,
}

#[derive(Serialize, Deserialize)]
pub struct Order {
    status: Status,
    cents: u64,
}

impl Order {
    fn get_cents(&self) -> u64 {
        if matches!(self.status, Status::Unpaid) { self.cents } else { 0 }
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
        self.orders.insert(&id, &Order { status: Status::Unpaid, cents });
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
