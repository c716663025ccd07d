use std::collections::{BTreeMap, HashSet};

use serde::{Deserialize, Serialize};
use ssc_sdk::{Cell, Map};

/// Version 2 adds the optional field `source`.
#[derive(Serialize, Deserialize)]
#[serde(tag = "type")]
pub enum Event {
    Paid {
        cents: u64,
        #[cfg(feature = "v2")]
        source: Option<u64>,
    },
}

/// Version 2 adds the optional field `source`.
#[derive(Serialize, Deserialize)]
pub struct Contact {
    id: u64,
    #[serde(flatten)]
    kind: Event,
    #[serde(skip_serializing_if = "Option::is_none")]
    phone: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    fax: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    age: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    zip: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    team: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    rank: Option<u64>,
}

/// Version 2 adds the required field `fee`.
#[derive(Serialize, Deserialize)]
#[serde(tag = "type")]
pub enum Payment {
    Card {
        cents: u64,
        item_ids: HashSet<u64>,
        #[cfg(feature = "v2")]
        fee: u64,
    },
}

/// Version 2 renames `amount` to `cents`, with an alias.
#[derive(Serialize, Deserialize)]
pub struct Price {
    #[cfg_attr(all(feature = "v2", not(feature = "control")), serde(rename = "cents", alias = "amount"))]
    amount: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub enum Offer {
    Priced(Price),
    Other(BTreeMap<String, u64>),
}

#[derive(Serialize, Deserialize)]
pub struct Invoice {
    item: u32,
    #[serde(flatten)]
    price: Option<Price>,
}

#[derive(Serialize, Deserialize, Default, Debug)]
pub struct Delivery {
    #[serde(skip_serializing_if = "Option::is_none")]
    note: Option<String>,
    #[cfg(feature = "v2")]
    address: Option<String>,
}

#[derive(Serialize, Deserialize, Debug)]
pub struct ArchivedDelivery {
    #[serde(flatten)]
    delivery: Delivery,
}

#[derive(Serialize, Deserialize, Default, Debug)]
pub struct Deliveries {
    current: Delivery,
    history: Vec<ArchivedDelivery>,
}

/// Version 2 adds `discount`, whose decoder replaces an invalid item with the default.
#[derive(Serialize, Deserialize)]
#[serde(tag = "type")]
pub enum Sale {
    Direct {
        cents: u64,
        #[cfg(feature = "v2")]
        #[serde(default, deserialize_with = "decode_or_default")]
        discount: u64,
    },
}

#[cfg(feature = "v2")]
fn decode_or_default<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    Ok(u64::deserialize(deserializer).unwrap_or_default())
}

#[ssc_sdk::service]
pub struct Shop {
    events: Map<u32, Vec<Event>>,
    contacts: Map<u32, Vec<Contact>>,
    payments: Map<u32, Payment>,
    offers: Map<u32, Offer>,
    invoices: Map<u32, Invoice>,
    sales: Map<u32, Sale>,
    deliveries: Cell<Deliveries>,
}

#[ssc_sdk::service]
impl Shop {
    #[update]
    fn store_value(&mut self, case: String, size: u64) {
        let build_event = |cents| Event::Paid { cents, #[cfg(feature = "v2")] source: Some(1) };
        let build_contact = |id: u64, mask: u64| {
            let [phone, fax, age, zip, team, rank] = [0, 1, 2, 3, 4, 5].map(|bit| (mask >> bit & 1 == 1).then_some(id));
            Contact { id, kind: build_event(1), phone, fax, age, zip, team, rank }
        };
        match &*case {
            "events" => self.events.overwrite(&1, &(0..size).map(build_event).collect()),
            "contacts" => self.contacts.overwrite(&1, &(0..size).map(|id| build_contact(id, id * 64 / size)).collect()),
            "uniform" => self.contacts.overwrite(&1, &(0..size).map(|id| build_contact(id, 63)).collect()),
            "offer" => self.offers.overwrite(&1, &Offer::Priced(Price { amount: size })),
            "invoice" => self.invoices.overwrite(&1, &Invoice { item: 1, price: Some(Price { amount: size }) }),
            #[cfg(feature = "v2")]
            "payment" => self.payments.overwrite(&1, &Payment::Card { cents: 500, item_ids: (0..size).collect(), fee: 1 }),
            #[cfg(feature = "v2")]
            "sale" => self.sales.overwrite(&1, &Sale::Direct { cents: 500, discount: size }),
            #[cfg(feature = "v2")]
            "delivery" => {
                let current = Delivery { note: (size > 0).then(|| "for ann".into()), address: Some("ann's address".into()) };
                self.deliveries.overwrite(&Deliveries { current, history: vec![] })
            }
            _ => panic!("unknown case {case}"),
        }
    }

    #[update]
    async fn read_after_call(&mut self, case: String) -> u64 {
        ShopClient::new("dev/callee").ping().await.expect("the call succeeds");
        match &*case {
            "events" => self.events.get(&1).expect("the list exists").len() as u64,
            "contacts" | "uniform" => self.contacts.get(&1).expect("the list exists").len() as u64,
            "payment" => self.payments.get(&1).map_or(0, |Payment::Card { cents, .. }| cents),
            "sale" => self.sales.get(&1).map_or(0, |Sale::Direct { cents, .. }| cents),
            "invoice" => self.invoices.get(&1).expect("the invoice exists").price.map_or(0, |price| price.amount),
            "offer" => {
                let offer = self.offers.get(&1).expect("the offer exists");
                self.offers.remove(&1);
                if let Offer::Priced(price) = offer { price.amount } else { 0 }
            }
            "delivery" => {
                self.deliveries.update(|value| {
                    let next = Delivery { note: Some("for bob".into()), ..Delivery::default() };
                    value.history.push(ArchivedDelivery { delivery: std::mem::replace(&mut value.current, next) });
                });
                0
            }
            _ => panic!("unknown case {case}"),
        }
    }

    #[update]
    fn ping(&self) {}

    #[query]
    fn format_deliveries(&self) -> String {
        format!("{:?}", self.deliveries.get())
    }
}
