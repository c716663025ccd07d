//! Version 2 stores each case, and version 1 changes it after `--undo`.
use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use ssc_sdk::Cell;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Order {
    id: u64,
    #[cfg(feature = "v2")]
    #[serde(default)]
    address: Option<String>,
}

fn build_order(id: u64) -> Order {
    Order {
        id,
        #[cfg(feature = "v2")]
        address: Some(format!("address {id}")),
    }
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(tag = "state")]
pub enum TaggedState {
    #[default]
    Idle,
    Active(Order),
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub enum PlainState {
    #[default]
    Idle,
    Active(Order),
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Flattened {
    attempt_count: u8,
    #[serde(flatten)]
    order: Order,
}

#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Transparent(Order);

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Courier<T> {
    current: T,
    queue: Vec<Order>,
}

fn build_courier<T>(current: T) -> Courier<T> {
    Courier { current, queue: vec![build_order(2), build_order(3)] }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub enum Method {
    #[default]
    Card,
    #[cfg(feature = "v2")]
    Wire,
    #[cfg(feature = "v2")]
    Voucher,
    #[serde(other)]
    Unknown,
}

fn list_methods() -> [Method; 2] {
    #[cfg(feature = "v2")]
    return [Method::Wire, Method::Voucher];
    #[cfg(not(feature = "v2"))]
    [Method::Card, Method::Card]
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Payment {
    id: u64,
    method: Method,
}

fn list_payments() -> Vec<Payment> {
    list_methods().into_iter().zip(1..).map(|(method, id)| Payment { id, method }).collect()
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Pair<T> {
    primary: T,
    backup: T,
}

fn swap_pair<T>(pair: &mut Pair<T>) {
    std::mem::swap(&mut pair.primary, &mut pair.backup);
}

fn serialize_valid_payments<S: Serializer>(payments: &[Payment], serializer: S) -> Result<S::Ok, S::Error> {
    payments.iter().filter(|payment| payment.id != 0).collect::<Vec<_>>().serialize(serializer)
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct FilteredQueue {
    #[serde(serialize_with = "serialize_valid_payments")]
    payments: Vec<Payment>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(bound(serialize = "T: Default + PartialEq + Serialize", deserialize = "T: Default + Deserialize<'de>"))]
pub struct Omitted<T> {
    #[serde(default, skip_serializing_if = "is_default")]
    content: T,
}

fn read_null_as_default<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Order, D::Error> {
    Option::deserialize(deserializer).map(Option::unwrap_or_default)
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Nullable {
    #[serde(default, deserialize_with = "read_null_as_default", skip_serializing_if = "is_default")]
    content: Order,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Channels(BTreeMap<String, Order>);

impl Default for Channels {
    fn default() -> Self {
        Self([("main".into(), Order::default())].into())
    }
}

#[ssc_sdk::service]
pub struct Cases {
    tagged: Cell<Courier<TaggedState>>,
    plain: Cell<Courier<PlainState>>,
    flattened: Cell<Courier<Flattened>>,
    transparent: Cell<Courier<Transparent>>,
    tuple_pair: Cell<Pair<(u64, Method)>>,
    struct_pair: Cell<Pair<Payment>>,
    filtered_queue: Cell<FilteredQueue>,
    plain_queue: Cell<Vec<Payment>>,
    omitted_array: Cell<Omitted<[Order; 2]>>,
    omitted_tuple: Cell<Omitted<(Order, Order)>>,
    omitted_map: Cell<Omitted<Channels>>,
    nullable: Cell<Nullable>,
}

#[ssc_sdk::service]
impl Cases {
    #[update]
    fn store_value(&mut self, case: String) {
        let ([first_method, second_method], mut payments) = (list_methods(), list_payments());
        match &*case {
            "tagged" => self.tagged.update(|value| *value = build_courier(TaggedState::Active(build_order(1)))),
            "plain" => self.plain.update(|value| *value = build_courier(PlainState::Active(build_order(1)))),
            "flattened" => self.flattened.update(|value| *value = build_courier(Flattened { attempt_count: 0, order: build_order(1) })),
            "transparent" => self.transparent.update(|value| *value = build_courier(Transparent(build_order(1)))),
            "tuple_pair" => self.tuple_pair.update(|value| *value = Pair { primary: (1, first_method), backup: (2, second_method) }),
            "struct_pair" => self.struct_pair.update(|value| *value = Pair { primary: payments.remove(0), backup: payments.remove(0) }),
            "filtered_queue" => self.filtered_queue.update(|value| value.payments = payments),
            "plain_queue" => self.plain_queue.update(|value| *value = payments),
            "omitted_array" => self.omitted_array.update(|value| value.content = [build_order(1), build_order(0)]),
            "omitted_tuple" => self.omitted_tuple.update(|value| value.content = (build_order(1), build_order(0))),
            "omitted_map" => self.omitted_map.update(|value| value.content.0 = [("main".into(), build_order(0)), ("other".into(), build_order(1))].into()),
            "nullable" => self.nullable.update(|value| value.content = build_order(1)),
            _ => panic!("unknown case {case}"),
        }
    }

    #[update]
    fn ping(&mut self) {}

    #[update]
    async fn change_value_after_call(&mut self, case: String) {
        let (): () = ssc_sdk::call("dev/callee", "ping", ()).await.unwrap();
        self.change_value(case);
    }

    #[update]
    fn change_value(&mut self, case: String) {
        match &*case {
            "tagged" => self.tagged.update(|value| value.current = TaggedState::Active(value.queue.remove(0))),
            "plain" => self.plain.update(|value| value.current = PlainState::Active(value.queue.remove(0))),
            "flattened" => self.flattened.update(|value| value.current.order = value.queue.remove(0)),
            "transparent" => self.transparent.update(|value| value.current.0 = value.queue.remove(0)),
            "tuple_pair" => self.tuple_pair.update(swap_pair),
            "struct_pair" => self.struct_pair.update(swap_pair),
            "filtered_queue" => self.filtered_queue.update(|value| value.payments.reverse()),
            "plain_queue" => self.plain_queue.update(|value| value.reverse()),
            "omitted_array" => self.omitted_array.update(|value| value.content[0].id = 0),
            "omitted_tuple" => self.omitted_tuple.update(|value| value.content.0.id = 0),
            "omitted_map" => self.omitted_map.update(|value| _ = value.content.0.remove("other")),
            "nullable" => self.nullable.update(|value| value.content.id = 0),
            _ => panic!("unknown case {case}"),
        }
    }

    #[query]
    fn format_value(&self, case: String) -> String {
        macro_rules! format_field {
            ($($field:ident),*) => {
                match &*case {
                    $(stringify!($field) => format!("{:?}", self.$field.get().unwrap()),)*
                    _ => panic!("unknown case {case}"),
                }
            };
        }
        format_field!(tagged, plain, flattened, transparent, tuple_pair, struct_pair, filtered_queue, plain_queue, omitted_array, omitted_tuple, omitted_map, nullable)
    }
}
