use serde::{Deserialize, Serialize};
use ssc_sdk::Map;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Serialize, Deserialize)]
pub struct Order {
    count: u64,
    #[cfg(feature = "v2")]
    #[serde(default)]
    address: Option<String>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Method {
    Card,
    Cash,
    #[cfg(feature = "v3")]
    Marker,
    #[serde(other)]
    Unknown,
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "type")]
pub enum Entry {
    Paid(Order),
}

#[derive(Serialize, Deserialize)]
pub struct Archived {
    time_ms: u64,
    #[serde(flatten)]
    order: Order,
}

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
pub struct PaidOrder(Order);

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Customer {
    open: Vec<Order>,
    plain: Vec<Order>,
    tagged: Vec<Entry>,
    flattened: Vec<Archived>,
    transparent: Vec<PaidOrder>,
    open_payments: Vec<(u64, Method)>,
    settled_payments: Vec<(u64, Method)>,
    methods: BTreeSet<Method>,
    totals: BTreeMap<Method, u64>,
    subscriptions: BTreeMap<String, Order>,
    #[serde(skip_serializing_if = "Option::is_none")]
    draft: Option<Order>,
    #[serde(skip_serializing_if = "Option::is_none")]
    cancelled_at_ms: Option<u64>,
}

#[ssc_sdk::service]
pub struct Shop {
    customers: Map<String, Customer>,
}

#[ssc_sdk::service]
impl Shop {
    #[update]
    fn set_customer(&mut self, case: String, customer: Customer) {
        self.customers.insert(&case, &customer);
    }

    #[update]
    fn change_customer(&mut self, case: String) {
        self.customers.update(&case, |customer| match case.as_str() {
            "plain" => customer.plain.push(customer.open.remove(0)),
            "tagged" => customer.tagged.push(Entry::Paid(customer.open.remove(0))),
            "flattened" => customer.flattened.push(Archived { time_ms: 1, order: customer.open.remove(0) }),
            "transparent" => customer.transparent.push(PaidOrder(customer.open.remove(0))),
            "tuple" => customer.settled_payments.push(customer.open_payments.remove(0)),
            "set_insert" => drop(customer.methods.insert(Method::Cash)),
            "map_value" => *customer.totals.get_mut(&Method::Card).unwrap() += 1,
            "increment" => customer.subscriptions.values_mut().for_each(|order| order.count += 1),
            "cancel" => (customer.draft, customer.cancelled_at_ms) = (None, Some(1)),
            _ => panic!("unknown case {case}"),
        });
    }

    #[update]
    async fn change_after_call(&mut self, case: String) {
        ShopClient::new("dev/callee").ping().await.unwrap();
        self.change_customer(case);
    }

    #[update]
    fn ping(&self) {}

    #[query]
    fn get_customer(&self, case: String) -> Option<Customer> {
        self.customers.get(&case)
    }
}
