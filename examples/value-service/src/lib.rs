//! Stores and forwards values of every serde type, for the round-trip tests. It has no authorization.

mod model;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use ssc_sdk::{CallError, Cell, Log, Map, ServiceName, emit_event, get_service_name};

use crate::model::{Fields, Number, Tagged, Value};

#[derive(Default, Serialize, Deserialize)]
pub struct Comment {
    replies: Vec<Comment>,
}

/// Both variants have the same encoding.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub enum Contact {
    Email(String),
    Phone(String),
}

/// A way in which a value leaves an invocation.
#[derive(Deserialize)]
pub enum Destination {
    Cell,
    Map,
    Log,
    Call,
    Timer,
    Event,
    UntypedCall,
    UntypedSend,
    UntypedTimer,
    HelperSend,
    Reply,
}

/// Builds a value that an argument may be unable to carry.
#[derive(Deserialize)]
pub enum Source {
    Flattened(Value),
    Large(u64),
    /// Each list takes two levels.
    NestedLists(u32),
}

impl Source {
    fn build_value(self) -> Value {
        match self {
            Self::Flattened(content) => {
                Value::Buffered(Box::new(Tagged::Flattened { fields: Fields { content, note: None } }))
            }
            Self::Large(number) => Value::Buffered(Box::new(Tagged::Untagged { number: Number::Large(number) })),
            Self::NestedLists(count) => (0..count).fold(Value::UnitVariant, |value, _| Value::List(vec![value])),
        }
    }
}

/// Sends the encoding of a `Contact::Phone` as text, which passes the check of the sender.
fn call_with_phone() -> ssc_sdk::Call<bool> {
    ssc_sdk::call(get_service_name(), "is_phone", ("1",))
}

fn send_from_helper(value: &Value) {
    ssc_sdk::send(get_service_name(), "set_value", (value,)).unwrap();
}

#[ssc_sdk::service]
pub struct ValueService {
    write_count: Cell<u64>,
    cell: Cell<Value>,
    map: Map<u8, Value>,
    log: Log<Value>,
    comment: Cell<Comment>,
}

#[ssc_sdk::service]
impl ValueService {
    #[update]
    fn set_value(&mut self, value: Value) -> Option<Value> {
        self.cell.set(&value);
        self.cell.get()
    }

    #[query]
    fn get_value(&self) -> Option<Value> {
        self.cell.get()
    }

    #[update]
    async fn forward_value(&self, peer: ServiceName, value: Value) -> Result<Option<Value>, CallError> {
        ValueServiceClient::new(peer).set_value(value).await
    }

    /// Increments the write count, and returns it under the key `label`.
    #[update]
    fn label_write_count(&mut self, label: String) -> BTreeMap<String, u64> {
        self.write_count.update(|count| *count += 1);
        [(label, self.get_write_count())].into()
    }

    /// Increments the write count, and then sends the value of `source` to `destination`.
    #[update]
    fn write_value(&mut self, source: Source, destination: Destination) -> Option<Value> {
        self.write_count.update(|count| *count += 1);
        let value = source.build_value();
        match destination {
            Destination::Cell => self.cell.set(&value),
            Destination::Map => self.map.overwrite(&0, &value),
            Destination::Log => _ = self.log.append(&value),
            Destination::Call => ValueServiceClient::new(get_service_name()).into_one_way().set_value(value).unwrap(),
            Destination::Timer => assert!(ValueServiceClient::schedule_after_ms(0).set_value(value).is_ok()),
            Destination::Event => _ = emit_event(&value),
            Destination::UntypedCall => drop(ssc_sdk::call::<()>(get_service_name(), "set_value", (&value,))),
            Destination::UntypedSend => ssc_sdk::send(get_service_name(), "set_values", (&[value][..],)).unwrap(),
            Destination::UntypedTimer => ssc_sdk::set_named_timer("set", "set_value", (value,), 0).unwrap(),
            Destination::HelperSend => send_from_helper(&value),
            Destination::Reply => return Some(value),
        }
        None
    }

    #[query]
    fn build_value(&self, source: Source) -> Value {
        source.build_value()
    }

    /// Sends a `Contact::Phone` to `destination`, which is a call, an event, or else the reply.
    #[update]
    fn send_phone(&self, destination: Destination) -> Vec<Contact> {
        let phone = Contact::Phone("1".into());
        match destination {
            Destination::Call => ValueServiceClient::new(get_service_name()).into_one_way().is_phone(phone).unwrap(),
            Destination::Event => _ = emit_event(&Some(phone)),
            _ => return vec![phone],
        }
        Vec::new()
    }

    #[update]
    async fn send_unchecked_phone(&self) -> Result<bool, CallError> {
        call_with_phone().await
    }

    /// Sets a timer whose argument has another type than the parameter of its method.
    #[update]
    fn set_mismatched_timer(&self) {
        #[derive(Serialize, Deserialize)]
        struct BorrowedComment<'a> {
            replies: &'a str,
        }
        ssc_sdk::set_timer("set_comment", (BorrowedComment { replies: "none" },), 0).unwrap();
    }

    /// Sends borrowed values in each way, which must compile and pass the checks.
    #[update]
    fn send_borrowed_values(&self, text: String) -> &'static str {
        emit_event(&vec![text.as_str()]);
        let arguments = (text.as_str(), text.as_bytes());
        ssc_sdk::send(get_service_name(), "no_method", arguments).unwrap();
        "sent"
    }

    #[query]
    fn is_phone(&self, contact: Contact) -> bool {
        matches!(contact, Contact::Phone(_))
    }

    /// Sets the write count as a version of the service would that stores it in a `u8`, after it has exceeded that.
    #[update]
    fn set_narrow_count(&mut self) {
        self.write_count.set(&256);
        <Cell<u8> as ssc_sdk::storage::Field>::open("write_count\0").set(&1);
    }

    #[query]
    fn get_write_count(&self) -> u64 {
        self.write_count.get().unwrap_or(0)
    }

    /// Makes the stored comment the reply to a new one.
    #[update]
    fn nest_comment(&mut self) {
        self.comment.update(|comment| comment.replies = vec![std::mem::take(comment)]);
    }

    #[update]
    fn set_comment(&mut self, comment: Comment) {
        self.comment.set(&comment);
    }

    /// Calls `set_comment` as a version of the service would whose `Comment` has another field.
    #[update]
    async fn send_newer_comment(&self) -> Result<(), CallError> {
        let comment = BTreeMap::<_, [u8; 0]>::from([("replies", []), ("likes", [])]);
        ssc_sdk::call(get_service_name(), "set_comment", (comment,)).await
    }

    #[query]
    fn list_comments(&self) -> Vec<Comment> {
        self.comment.get().into_iter().collect()
    }
}
