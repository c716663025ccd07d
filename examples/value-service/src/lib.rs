//! Stores and forwards values of every declared type, for the round-trip tests. It admits every account.

mod model;

use std::collections::BTreeMap;

use ssc_sdk::{Bytes, BytesRef, CallError, Cell, Log, Map, ServiceName, Uuid, emit_event, get_service_name};

use crate::model::Value;

#[derive(Default, ssc_sdk::Value)]
#[value(closed)]
pub struct Comment {
    replies: Vec<Comment>,
}

#[derive(ssc_sdk::Value)]
pub struct Line {
    id: u32,
    price: u32,
    quantity: u32,
    tax: u32,
    unknown: ssc_sdk::UnknownFields,
}

#[derive(serde::Serialize, serde::Deserialize)]
pub struct Sample {
    time_ms: u64,
    value: u32,
    label: String,
}

/// A way in which a value leaves an invocation.
#[derive(ssc_sdk::Value)]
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
    Reply,
}

#[ssc_sdk::service]
pub struct ValueService {
    write_count: Cell<u64>,
    cell: Cell<Value>,
    map: Map<u8, Value>,
    log: Log<Value>,
    comment: Cell<Comment>,
    lines: Cell<Vec<Line>>,
    samples: Cell<ssc_sdk::Encoded<Vec<Sample>>>,
}

#[ssc_sdk::service]
impl ValueService {
    /// Refuses the nil ID, and an empty text with the default ID.
    #[authorize]
    fn authorize(&self, request: ssc_sdk::Request) -> bool {
        let is_empty = || request.get_parameter::<String>("text").is_some_and(|text| text.is_empty());
        !request.get_parameter::<Uuid>("id").is_some_and(|id| id.is_nil() || (id.is_max() && is_empty()))
    }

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

    /// Increments the write count, and then sends `list_count` nested lists, each of two levels, to `destination`.
    #[update]
    fn write_value(&mut self, list_count: u32, destination: Destination) -> Option<Value> {
        self.write_count.update(|count| *count += 1);
        let value = (0..list_count).fold(Value::UnitVariant, |value, _| Value::List(vec![value]));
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
            Destination::Reply => return Some(value),
        }
        None
    }

    /// Decodes the serde type in `value`, and encodes it again.
    #[query]
    fn reencode_value(&self, value: Value) -> Result<Value, String> {
        let Value::Buffered(encoded) = value else { return Ok(value) };
        let reencoded = encoded.decode_value().and_then(|tagged| ssc_sdk::Encoded::new(&tagged));
        reencoded.map(Value::Buffered).map_err(|error| error.to_string())
    }

    #[update]
    fn append_sample(&mut self) {
        let mut samples = self.samples.get().unwrap_or_default().decode_value().unwrap();
        samples.push(Sample { time_ms: 0, value: 0, label: String::new() });
        self.samples.overwrite(&ssc_sdk::Encoded::new(&samples).unwrap());
    }

    /// Returns its parameters after a suspension.
    #[update]
    async fn echo_parameters(
        &self,
        text: &str,
        #[value(name = "bytes")] payload: BytesRef<'_>,
        #[value(default = Uuid::max())] id: Uuid,
    ) -> (String, Bytes, u128) {
        ssc_sdk::sleep(0).await.unwrap();
        (text.into(), payload.into(), id.as_u128())
    }

    /// Sets a timer whose argument has another type than the parameter of its method.
    #[update]
    fn set_mismatched_timer(&self) {
        #[derive(ssc_sdk::Value)]
        struct BorrowedComment<'a> {
            replies: &'a str,
        }
        ssc_sdk::set_timer("set_comment", (BorrowedComment { replies: "none" },), 0).unwrap();
    }

    /// Sends borrowed values in each way, which must compile.
    #[update]
    fn send_borrowed_values(&self, text: String) -> &'static str {
        emit_event(&vec![text.as_str()]);
        let arguments = (text.as_str(), text.as_bytes());
        ssc_sdk::send(get_service_name(), "no_method", arguments).unwrap();
        "sent"
    }

    /// Updates the write count as a version of the service would that stores it in a `u8`, after it has exceeded that.
    #[update]
    fn set_narrow_count(&mut self) {
        self.write_count.set(&256);
        <Cell<u8> as ssc_sdk::storage::Field>::open("write_count\0").update(|count| *count = 1);
    }

    #[query]
    fn get_write_count(&self) -> u64 {
        self.write_count.get().unwrap_or(0)
    }

    #[update]
    fn reverse_lines(&mut self) {
        self.lines.update(|lines| lines.reverse());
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
